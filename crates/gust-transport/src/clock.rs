//! The source of the time passed to state machines.

use std::future::poll_fn;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::{self, Duration, SystemTime};

use gust_wire::{Instant, Now};

use crate::virtual_host::get_current_host;

/// A monotonic clock and a wall clock. Tests replace it to skew or step the wall clock.
pub trait Clock: Send + Sync {
    /// Reads both clocks.
    fn now(&self) -> Now;
}

/// The operating system's clocks. Instants are comparable across the whole process.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

static ORIGIN: LazyLock<time::Instant> = LazyLock::new(time::Instant::now);

/// The first reading: one day, so that subtracting a timeout from an instant does not saturate.
const INITIAL_INSTANT: Instant = Instant::from_micros(86_400_000_000);

impl Clock for SystemClock {
    fn now(&self) -> Now {
        if let Some(host) = get_current_host() {
            return host.now();
        }
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now {
            instant: read_monotonic_clock(),
            unix_ms: unix_time.as_millis() as u64,
        }
    }
}

/// Like [`SystemClock`], but its instants count a suspend of the machine.
pub struct BootClock;

impl Clock for BootClock {
    fn now(&self) -> Now {
        if let Some(host) = get_current_host() {
            return host.now();
        }
        Now {
            instant: read_boot_clock(),
            ..SystemClock.now()
        }
    }
}

/// Reads a monotonic clock that counts a suspend of the machine.
pub fn read_boot_clock() -> Instant {
    INITIAL_INSTANT + gust_platform::read_boot_time()
}

/// Reads the monotonic clock of [`SystemClock`].
pub fn read_monotonic_clock() -> Instant {
    INITIAL_INSTANT + ORIGIN.elapsed()
}

/// Waits for `duration` of [`SystemClock`]. Unlike tokio's timers, it also works on a virtual host.
pub async fn sleep(duration: Duration) {
    let Some(deadline) = get_current_host().map(|host| host.now().instant + duration) else {
        return tokio::time::sleep(duration).await;
    };
    poll_fn(|_| match get_current_host() {
        Some(host) if host.now().instant < deadline => {
            host.set_timer(deadline);
            Poll::Pending
        }
        _ => Poll::Ready(()),
    })
    .await;
}
