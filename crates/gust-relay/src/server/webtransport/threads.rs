//! The threads that packetize, encrypt and retransmit for QUIC connections.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::server::cpu_load::LoadGauge;

/// Connections that each thread holds before another starts.
const CONNECTIONS_PER_THREAD: usize = 256;
/// Lets a thread that is stopped send the close packets of its connections.
const STOP_DELAY: Duration = Duration::from_millis(5);

/// Starts threads as connections arrive. Dropping it stops them, and closes the socket.
pub(super) struct QuicThreads {
    threads: Mutex<Vec<QuicThread>>,
    max_count: usize,
}

struct QuicThread {
    /// Each connection holds one reference.
    runtime: Arc<Handle>,
    load: LoadGauge,
    sampled_busy_time: Duration,
    stop_sender: oneshot::Sender<()>,
    handle: JoinHandle<()>,
}

impl QuicThreads {
    pub fn start(max_count: usize) -> io::Result<Self> {
        let threads = Mutex::new(vec![QuicThread::spawn(0)?]);
        Ok(Self { threads, max_count })
    }

    /// Returns the runtime with the fewest connections. It counts one more until the result is dropped.
    pub fn assign_runtime(&self) -> Arc<Handle> {
        let mut threads = self.lock_threads();
        let count_connections = |thread: &&QuicThread| Arc::strong_count(&thread.runtime) - 1;
        let is_occupied = |thread| count_connections(&thread) >= CONNECTIONS_PER_THREAD;
        if threads.len() < self.max_count && threads.iter().all(is_occupied) {
            match QuicThread::spawn(threads.len()) {
                Ok(thread) => threads.push(thread),
                Err(error) => tracing::warn!(%error, "cannot start another QUIC thread"),
            }
        }
        let thread = threads.iter().min_by_key(count_connections);
        Arc::clone(&thread.expect("the first thread always exists").runtime)
    }

    /// Samples the `elapsed` time since the last call. Returns the busy share of the scarcer resource: these
    /// threads, or the cores, of which the server's other threads take `other_share`.
    pub fn update_cpu_load(&self, elapsed: Duration, other_share: f64) -> f64 {
        let mut threads = self.lock_threads();
        let shares = threads.iter_mut().map(|thread| {
            let total = thread.runtime.metrics().worker_total_busy_duration(0);
            let earlier = std::mem::replace(&mut thread.sampled_busy_time, total);
            thread.load.record_busy_time(total.saturating_sub(earlier));
            thread.load.update_share(elapsed)
        });
        let sum: f64 = shares.sum();
        (other_share + sum / self.max_count as f64)
            .clamp((sum / threads.len() as f64).min(1.0), 1.0)
    }

    fn lock_threads(&self) -> MutexGuard<'_, Vec<QuicThread>> {
        self.threads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl QuicThread {
    fn spawn(index: usize) -> io::Result<Self> {
        let (runtime_sender, runtime_receiver) = std::sync::mpsc::channel();
        let (stop_sender, stop_receiver) = oneshot::channel();
        // The caller may be in a runtime, where another must not be dropped.
        let run_tasks = move || match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(async {
                let _ = runtime_sender.send(Ok(Handle::current()));
                let _ = stop_receiver.await;
                tokio::time::sleep(STOP_DELAY).await;
            }),
            Err(error) => drop(runtime_sender.send(Err(error))),
        };
        // A panic in the libraries' tasks ends one session. `accept_stream` reports the end of the endpoint's task.
        let handle = (thread::Builder::new().name(format!("gust-quic-{index}")))
            .spawn(|| gust_platform::catch_panic(run_tasks).unwrap_or_default())?;
        Ok(Self {
            runtime: Arc::new(runtime_receiver.recv().map_err(io::Error::other)??),
            load: LoadGauge::default(),
            sampled_busy_time: Duration::ZERO,
            stop_sender,
            handle,
        })
    }
}

impl Drop for QuicThreads {
    fn drop(&mut self) {
        let threads = std::mem::take(&mut *self.lock_threads());
        let stop_thread = |thread: QuicThread| {
            drop(thread.stop_sender);
            thread.handle
        };
        for handle in Vec::from_iter(threads.into_iter().map(stop_thread)) {
            // A thread that panicked has already printed its message.
            let _ = handle.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_start_as_connections_arrive_and_their_busy_time_is_load() {
        let threads = QuicThreads::start(2).unwrap();
        let mut runtimes =
            Vec::from_iter((0..CONNECTIONS_PER_THREAD).map(|_| threads.assign_runtime()));
        assert_eq!(threads.lock_threads().len(), 1);
        runtimes.extend((0..2 * CONNECTIONS_PER_THREAD).map(|_| threads.assign_runtime()));
        assert_eq!(threads.lock_threads().len(), 2);

        let busy_time = Duration::from_millis(200);
        runtimes[0].spawn(async move { thread::sleep(busy_time) });
        while runtimes[0].metrics().worker_total_busy_duration(0) < busy_time {
            thread::sleep(Duration::from_millis(10));
        }
        assert!(threads.update_cpu_load(busy_time, 0.5) > 0.6);
    }
}
