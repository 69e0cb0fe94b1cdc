//! The thread that writes one of a relay's files, and records whether that works.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// Period at which an idle store that is closed or deleted is opened again.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The time that a save may take.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(10);

/// What a [`StoreThread`] runs.
pub(super) trait StoreWriter: Send + 'static {
    type Job: Send + 'static;

    fn needs_reopening(&self) -> bool;

    /// Writes `job`, or with `None` only opens the store again. Returns whether that succeeded.
    fn write_job(&mut self, job: Option<Self::Job>) -> bool;
}

#[derive(Clone, Copy, Default)]
struct WriteStatus {
    has_failed: bool,
    /// When the write in progress started.
    started_at: Option<Instant>,
}

/// A thread that processes jobs. Dropping it waits until the queued jobs are done, so the store is
/// closed when the server has stopped. The relay bounds its outstanding jobs.
pub(super) struct StoreThread<J> {
    state: Option<(mpsc::Sender<J>, JoinHandle<()>)>,
    status: watch::Receiver<WriteStatus>,
}

impl<J: Send + 'static> StoreThread<J> {
    pub fn spawn(mut writer: impl StoreWriter<Job = J>) -> Self {
        let (sender, jobs) = mpsc::channel();
        let (status_sender, status) = watch::channel(WriteStatus::default());
        let thread = thread::spawn(move || {
            loop {
                let job = match jobs.recv_timeout(STORE_CHECK_INTERVAL) {
                    Ok(job) => Some(job),
                    Err(RecvTimeoutError::Timeout) if writer.needs_reopening() => None,
                    Err(RecvTimeoutError::Timeout) => continue,
                    Err(RecvTimeoutError::Disconnected) => return,
                };
                status_sender.send_modify(|status| status.started_at = Some(Instant::now()));
                status_sender.send_replace(WriteStatus {
                    has_failed: !writer.write_job(job),
                    started_at: None,
                });
            }
        });
        Self {
            state: Some((sender, thread)),
            status,
        }
    }

    pub fn submit_job(&self, job: J) {
        let is_submitted = self
            .state
            .as_ref()
            .is_some_and(|(jobs, _)| jobs.send(job).is_ok());
        // A relay without its store must exit, so that its supervisor restarts it.
        assert!(is_submitted, "a store thread has panicked");
    }

    /// Returns whether the latest write has failed, or hangs.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked_at(Instant::now())
    }

    fn is_blocked_at(&self, now: Instant) -> bool {
        let status = *self.status.borrow();
        status.has_failed || (status.started_at).is_some_and(|at| now - at >= MAX_WRITE_DURATION)
    }
}

impl<J> Drop for StoreThread<J> {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.state.take() {
            drop(jobs);
            // A thread that panicked has already printed its message.
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write lasts until the test sends its result.
    struct ScriptedWriter(mpsc::Receiver<bool>);

    impl StoreWriter for ScriptedWriter {
        type Job = ();

        fn needs_reopening(&self) -> bool {
            false
        }

        fn write_job(&mut self, _: Option<()>) -> bool {
            self.0.recv().unwrap_or(true)
        }
    }

    #[tokio::test]
    async fn failed_or_hanging_write_blocks_the_store_until_one_succeeds() {
        let (sender, receiver) = mpsc::channel();
        let thread = StoreThread::spawn(ScriptedWriter(receiver));
        // A failed assertion drops it before `thread`, which ends the write.
        let (results, mut status) = (sender, thread.status.clone());
        for (was_blocked, is_durable) in [(false, false), (true, true)] {
            thread.submit_job(());
            let started_at = (status.wait_for(|status| status.started_at.is_some()).await)
                .map(|status| status.started_at.unwrap())
                .unwrap();
            assert_eq!(thread.is_blocked_at(started_at), was_blocked);
            assert!(thread.is_blocked_at(started_at + MAX_WRITE_DURATION));
            results.send(is_durable).unwrap();
            (status.wait_for(|status| status.started_at.is_none()).await).unwrap();
            assert_eq!(thread.is_blocked(), !is_durable);
        }
    }
}
