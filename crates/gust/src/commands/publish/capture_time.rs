//! Capture times for input that waited in its source, a pipe or a socket before it was read.
//!
//! A viewer judges `live` by the signed capture time, so an estimate errs toward the past.
//! `journal/input-age.md` compares the alternatives.

mod byte_stream;
mod container;
#[cfg(test)]
mod tests;
mod transport_stream;

use std::ops::Range;
use std::time::Duration;

use gust_net::{Clock, SystemClock};
use gust_wire::Instant;

pub use self::byte_stream::ByteStreamClock;

/// A reader wakes this often, so that a longer wait shows that the process did not run.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Input that waited while the publisher was blocked has been read this long afterwards.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
/// Period over which the minimum delay of an encoder's frames is taken.
const DELAY_WINDOW: Duration = Duration::from_millis(1500);
/// A minimum delay that changes by less over three windows is steady.
const MAX_DELAY_CHANGE: Duration = Duration::from_millis(40);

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

    /// Returns for how long input that is read at `now` may have waited.
    pub fn record_poll(&mut self, now: Instant) -> Duration {
        let previous = std::mem::replace(&mut self.polled_at, now);
        if self.pause.is_empty() || previous - self.pause.end >= BACKLOG_TIMEOUT {
            self.pause = previous..previous;
        }
        if now - previous >= BACKLOG_TIMEOUT {
            self.pause.end = now;
        }
        self.pause.end - self.pause.start
    }
}

/// Dates the frames of one encoder connection by their timestamps: a frame is as old as its delay
/// exceeds that of the promptest frame.
#[derive(Debug, Default)]
pub struct MediaClock {
    /// The promptest frame.
    reference: Option<Arrival>,
    /// When this window began, and its promptest frame.
    window: Option<(Instant, Arrival)>,
    /// Those of the two windows before, oldest first.
    previous_promptest: [Option<Arrival>; 2],
}

#[derive(Clone, Copy, Debug)]
struct Arrival {
    instant: Instant,
    media_time: Duration,
}

impl Arrival {
    /// Returns by how much this frame's delay exceeds that of `other`.
    fn measure_excess_delay(self, other: Self) -> Duration {
        (self.instant + other.media_time) - (other.instant + self.media_time)
    }

    fn select_promptest(self, other: Option<Self>) -> Self {
        other
            .filter(|other| !self.measure_excess_delay(*other).is_zero())
            .unwrap_or(self)
    }
}

impl MediaClock {
    /// Creates a clock for which the frame at `media_time` was captured at `instant`.
    pub fn with_reference(instant: Instant, media_time: Duration) -> Self {
        Self {
            reference: Some(Arrival {
                instant,
                media_time,
            }),
            ..Self::default()
        }
    }

    /// Returns the capture time of the frame at `media_time` that arrived at `instant`.
    ///
    /// A backlog either grows or shrinks. A steady delay is therefore clock drift, or an outage that
    /// the timestamps do not show, and is forgotten unless the publisher `is_blocking` the encoder.
    pub fn record_frame(
        &mut self,
        instant: Instant,
        media_time: Duration,
        is_blocking: bool,
    ) -> Instant {
        let frame = Arrival {
            instant,
            media_time,
        };
        if is_blocking {
            (self.window, self.previous_promptest) = Default::default();
        }
        let (started_at, promptest) = self.window.get_or_insert((instant, frame));
        *promptest = frame.select_promptest(Some(*promptest));
        if instant - *started_at >= DELAY_WINDOW {
            let promptest = *promptest;
            self.window = None;
            let previous @ [oldest, newest] = self.previous_promptest;
            self.previous_promptest = [newest, Some(promptest)];
            let has_same_delay = |other: &Arrival| {
                promptest.measure_excess_delay(*other) < MAX_DELAY_CHANGE
                    && other.measure_excess_delay(promptest) < MAX_DELAY_CHANGE
            };
            if oldest.is_some() && previous.iter().flatten().all(has_same_delay) {
                self.reference = Some(promptest);
            }
        }
        let reference = frame.select_promptest(self.reference);
        self.reference = Some(reference);
        instant - frame.measure_excess_delay(reference)
    }
}
