//! Standard error, which never fails or blocks the command: a thread writes it from a bounded queue.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget};

/// Replaces the standard macro in this crate, since that one blocks, and panics on a write error.
macro_rules! eprintln {
    ($($argument:tt)*) => {
        $crate::diagnostics::queue_message((format!($($argument)*) + "\n").into())
    };
}

/// Limit on unwritten messages, in bytes. Further ones are dropped and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Time for each remaining message at exit. The reader may never take it.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_REFRESH_RATE: u8 = 20;

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    messages: VecDeque::new(),
    unwritten_bytes: 0,
    dropped_count: 0,
});
static QUEUE_CHANGED: Condvar = Condvar::new();

struct Queue {
    messages: VecDeque<Vec<u8>>,
    /// Includes the message that is being written.
    unwritten_bytes: usize,
    dropped_count: u64,
}

impl Queue {
    fn push(&mut self, message: Vec<u8>) {
        self.unwritten_bytes += measure_message(&message);
        self.messages.push_back(message);
    }
}

/// Queues each write for standard error.
#[derive(Debug)]
pub struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        queue_message(bytes.to_vec());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsRawFd for QueuedStderr {
    fn as_raw_fd(&self) -> RawFd {
        io::stderr().as_raw_fd()
    }
}

/// Waits on drop until the queue is written, or its reader has stopped.
#[must_use]
pub struct FlushGuard(());

impl Drop for FlushGuard {
    fn drop(&mut self) {
        let mut queue = lock_queue();
        while let previous_bytes @ 1.. = queue.unwritten_bytes {
            let result;
            (queue, result) = QUEUE_CHANGED
                .wait_timeout_while(queue, FLUSH_TIMEOUT, |queue| {
                    queue.unwritten_bytes >= previous_bytes
                })
                .unwrap_or_else(PoisonError::into_inner);
            if result.timed_out() {
                return;
            }
        }
    }
}

/// Starts the thread that writes standard error.
pub fn start_writer() -> FlushGuard {
    std::thread::spawn(|| {
        loop {
            let message = QUEUE_CHANGED
                .wait_while(lock_queue(), |queue| queue.messages.is_empty())
                .unwrap_or_else(PoisonError::into_inner)
                .messages
                .pop_front()
                .unwrap_or_default();
            // A failure to write standard error cannot be reported.
            let _ = io::stderr().write_all(&message);
            let mut queue = lock_queue();
            queue.unwritten_bytes -= measure_message(&message);
            if queue.messages.is_empty()
                && let count @ 1.. = std::mem::take(&mut queue.dropped_count)
            {
                queue.push(format!("({count} unread messages were dropped)\n").into());
            }
            QUEUE_CHANGED.notify_all();
        }
    });
    FlushGuard(())
}

/// Makes a panic in any task or thread exit with code 1, unless [`gust_platform::catch_panic`] handles it.
/// Otherwise the process would run on without that task, or take its closed channel for the end of input.
pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::capture();
        let backtrace = match backtrace.status() {
            std::backtrace::BacktraceStatus::Captured => format!("\n{backtrace}"),
            _ => String::new(),
        };
        if gust_platform::is_panic_caught() {
            return tracing::warn!("{panic}{backtrace}");
        }
        eprintln!("error: {panic}{backtrace}");
        drop(FlushGuard(()));
        std::process::exit(1);
    }));
}

/// Queues `message` for standard error, or drops it if the queue is full.
pub fn queue_message(message: Vec<u8>) {
    let mut queue = lock_queue();
    if queue.unwritten_bytes < MAX_QUEUED_BYTES {
        queue.push(message);
        QUEUE_CHANGED.notify_all();
    } else {
        queue.dropped_count += 1;
    }
}

/// Creates a bar of `length`, or a spinner. It is hidden unless standard error is a terminal.
pub fn create_progress_bar(length: Option<u64>) -> ProgressBar {
    let terminal = console::Term::read_write_pair(io::stdin(), QueuedStderr);
    let target = ProgressDrawTarget::term(terminal, PROGRESS_REFRESH_RATE);
    let bar = ProgressBar::with_draw_target(length, target);
    match length {
        Some(_) => bar,
        None => bar.with_style(indicatif::ProgressStyle::default_spinner()),
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn measure_message(message: &[u8]) -> usize {
    message.len() + size_of::<Vec<u8>>()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD_VARIABLE: &str = "GUST_TEST_PANIC_CHILD";

    #[tokio::test]
    async fn a_panic_in_a_task_ends_the_process_unless_it_is_caught() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let _flush_guard = start_writer();
            install_panic_hook();
            let caught = gust_platform::catch_future_panic(async { panic!("first task") });
            assert!(tokio::spawn(caught).await.unwrap().is_err());
            return drop(tokio::spawn(async { panic!("second task") }).await);
        }
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["a_panic_in_a_task_ends_the_process", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains("second task"));
    }
}
