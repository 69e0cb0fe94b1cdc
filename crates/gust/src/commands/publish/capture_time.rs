//! Capture times for input that waited in its source, a pipe or a socket before it was read.
//!
//! A viewer judges `live` by the signed capture time, so an estimate errs toward the past.
//! `journal/input-age.md` compares the alternatives.

mod byte_stream;
mod container;
mod media_clock;
#[cfg(test)]
mod tests;
mod transport_stream;

use std::ops::Range;
use std::time::Duration;

use gust_net::{Clock, SystemClock};
use gust_wire::Instant;

pub use self::byte_stream::ByteStreamClock;
pub use self::media_clock::{Arrival, MediaClock, PaceDetector};

/// A reader wakes this often, so that a longer wait shows that the process did not run.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Input that waited while the publisher was blocked has been read this long afterwards.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);

/// Reads the clock on which input is dated. A source on another machine goes on during a suspend.
pub fn read_input_clock() -> Instant {
    gust_net::read_boot_clock()
}

/// Converts an `instant` of [`read_input_clock`] to the publisher's clock.
pub fn to_publisher_instant(instant: Instant) -> Instant {
    SystemClock.now().instant - (read_input_clock() - instant)
}

/// Measures the pauses of a reader that polls every [`POLL_INTERVAL`].
#[derive(Debug)]
pub struct PauseTracker {
    polled_at: Instant,
    /// The latest period in which the reader could not run.
    pause: Range<Instant>,
}

impl PauseTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            polled_at: now,
            pause: now..now,
        }
    }

    pub fn record_poll(&mut self, now: Instant) {
        let previous = std::mem::replace(&mut self.polled_at, now);
        if now - previous >= BACKLOG_TIMEOUT {
            if self.pause.is_empty() || previous - self.pause.end >= BACKLOG_TIMEOUT {
                self.pause.start = previous;
            }
            self.pause.end = now;
        }
    }

    /// Returns for how long input that was read at `read_at` may have waited.
    pub fn measure_wait(&self, read_at: Instant) -> Duration {
        match read_at - self.pause.end <= BACKLOG_TIMEOUT {
            true => read_at.min(self.pause.end) - self.pause.start,
            false => Duration::ZERO,
        }
    }
}
