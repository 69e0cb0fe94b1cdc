//! Capture times for input that waited in its source, a pipe or a socket before it was read.
//!
//! A viewer judges `live` by the signed capture time, so an estimate errs toward the past.
//! `journal/input-age.md` compares the alternatives.

use std::time::Duration;

use gust_wire::Instant;

/// Period over which a byte stream is judged to have caught up.
const DRAIN_WINDOW: Duration = Duration::from_millis(250);
/// A reader wakes this often, so that a longer wait shows that the process did not run.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Time constant of a byte stream's average rate.
const RATE_PERIOD_SECONDS: f64 = 30.0;
/// A source that exceeds its average rate by this factor is still sending a backlog.
const BACKLOG_RATE_FACTOR: f64 = 1.5;
/// A backlog remains while the bytes read fall short of the average rate by more than this many seconds.
const MAX_SHORTFALL_SECONDS: f64 = 1.0;
/// A source that has not made up a shortfall for this long has dropped those bytes.
const SHORTFALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Period over which the minimum delay of an encoder's frames is taken.
const DELAY_WINDOW: Duration = Duration::from_secs(2);
/// A minimum delay that changes by less from one window to the next is steady.
const MAX_DELAY_CHANGE: Duration = Duration::from_millis(40);

/// Dates the bytes of a pipe, which carry no timestamps. Once the reader has fallen behind, all bytes
/// date from the last time that it kept up, until the source has sent its backlog.
#[derive(Debug)]
pub struct ByteStreamClock {
    behind_since: Option<Instant>,
    /// Seconds of input that the average rate predicts since `behind_since`, less those read.
    shortfall_seconds: f64,
    /// The average rate at `behind_since`, in bytes per second.
    healthy_rate: f64,
    /// End of the last window in which the pipe was full or a backlog arrived.
    busy_at: Instant,
    window_start: Instant,
    window_bytes: usize,
    /// Time in this window for which the pipe was empty.
    idle_duration: Duration,
    /// Exponentially decayed totals, whose quotient is the average rate.
    total_bytes: f64,
    total_seconds: f64,
}

impl ByteStreamClock {
    pub fn new(now: Instant) -> Self {
        Self {
            behind_since: None,
            shortfall_seconds: 0.0,
            healthy_rate: 0.0,
            busy_at: now,
            window_start: now,
            window_bytes: 0,
            idle_duration: Duration::ZERO,
            total_bytes: 0.0,
            total_seconds: 0.0,
        }
    }

    /// Records a read that waited from `started_at` to `now` for `byte_count` bytes, possibly none.
    /// Returns their capture time.
    pub fn record_read(&mut self, started_at: Instant, now: Instant, byte_count: usize) -> Instant {
        self.idle_duration += (now - started_at).min(POLL_INTERVAL);
        self.window_bytes += byte_count;
        let behind_since = self.behind_since;
        if now - self.window_start >= DRAIN_WINDOW {
            self.close_window(now);
        }
        let is_blocked = now - self.window_start >= self.idle_duration + POLL_INTERVAL;
        let blocked_since = is_blocked.then_some(self.window_start);
        let estimate = behind_since.or(self.behind_since).or(blocked_since);
        estimate.unwrap_or(now)
    }

    fn close_window(&mut self, now: Instant) {
        let duration = now - self.window_start;
        let (seconds, bytes) = (duration.as_secs_f64(), self.window_bytes as f64);
        let decay = (-seconds / RATE_PERIOD_SECONDS).exp();
        self.total_bytes = self.total_bytes * decay + bytes;
        self.total_seconds = self.total_seconds * decay + seconds;
        let is_sending_backlog = self.behind_since.is_some()
            && bytes / seconds > BACKLOG_RATE_FACTOR * self.total_bytes / self.total_seconds;
        let is_busy = self.idle_duration < duration / 2 || is_sending_backlog;
        if is_busy {
            self.busy_at = now;
        }
        if (is_busy || self.behind_since.is_some()) && self.healthy_rate > 0.0 {
            self.shortfall_seconds += seconds - bytes / self.healthy_rate;
        }
        let is_behind = is_busy
            || (self.shortfall_seconds > MAX_SHORTFALL_SECONDS
                && now - self.busy_at < SHORTFALL_TIMEOUT);
        if !is_behind {
            self.shortfall_seconds = 0.0;
            self.healthy_rate = self.total_bytes / self.total_seconds;
        }
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(self.window_start));
        (self.window_start, self.window_bytes) = (now, 0);
        self.idle_duration = Duration::ZERO;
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
    previous_promptest: Option<Arrival>,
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
            (self.window, self.previous_promptest) = (None, None);
        }
        let (started_at, promptest) = self.window.get_or_insert((instant, frame));
        *promptest = frame.select_promptest(Some(*promptest));
        if instant - *started_at >= DELAY_WINDOW {
            let promptest = *promptest;
            self.window = None;
            if let Some(previous) = self.previous_promptest.replace(promptest)
                && promptest.instant - previous.instant >= DELAY_WINDOW / 2
                && promptest.measure_excess_delay(previous) < MAX_DELAY_CHANGE
                && previous.measure_excess_delay(promptest) < MAX_DELAY_CHANGE
            {
                self.reference = Some(promptest);
            }
        }
        let reference = frame.select_promptest(self.reference);
        self.reference = Some(reference);
        instant - frame.measure_excess_delay(reference)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_instant(millis: u64) -> Instant {
        Instant::from_micros((1_000_000 + millis) * 1000)
    }

    /// Returns `(read_ms, true_age_ms, estimated_age_ms)` for a source that captures a unit every 20 ms
    /// for 60 s. The reader stops from 10 s to 20 s, and a backlog leaves at one unit per `step_ms`.
    fn replay_pause(
        step_ms: u64,
        mut estimate: impl FnMut(Instant, Instant, Duration) -> Instant,
    ) -> Vec<(u64, u64, u64)> {
        let mut read_ms = 0;
        let read_unit = |capture_ms: u64| {
            let started_at = to_instant(read_ms);
            read_ms = capture_ms.max(read_ms + step_ms);
            if (10_000..20_000).contains(&read_ms) {
                read_ms = 20_000;
            }
            let now = to_instant(read_ms);
            let age = now - estimate(started_at, now, Duration::from_millis(capture_ms));
            (read_ms, read_ms - capture_ms, age.as_millis() as u64)
        };
        (20..60_000).step_by(20).map(read_unit).collect()
    }

    #[track_caller]
    fn assert_safe_and_recovered(reads: &[(u64, u64, u64)]) {
        let (late_ms, ..) = reads.iter().rfind(|(_, age_ms, _)| *age_ms > 0).unwrap();
        for &(read_ms, age_ms, estimated_ms) in reads {
            assert!(estimated_ms >= age_ms, "{age_ms} ms old at {read_ms} ms");
            let is_healthy = read_ms < 10_000 || read_ms > late_ms + 1000;
            assert!(!is_healthy || estimated_ms == 0, "aged at {read_ms} ms");
        }
    }

    #[test]
    fn bytes_are_never_dated_after_their_capture_whether_the_source_catches_up_fast_or_slowly() {
        for step_ms in [0, 1, 5, 10] {
            let mut clock = ByteStreamClock::new(to_instant(0));
            assert_safe_and_recovered(&replay_pause(step_ms, |started_at, now, _| {
                clock.record_read(started_at, now, 5000)
            }));
        }
    }

    #[test]
    fn frames_are_never_dated_after_their_capture_whether_the_encoder_catches_up_fast_or_slowly() {
        for step_ms in [0, 1, 5, 14] {
            let mut clock = MediaClock::default();
            assert_safe_and_recovered(&replay_pause(step_ms, |_, now, media_time| {
                clock.record_frame(now, media_time, false)
            }));
        }
    }

    #[test]
    fn a_backlog_outlasts_a_pause_of_its_source_and_ends_if_the_source_dropped_it() {
        let mut clock = ByteStreamClock::new(to_instant(0));
        let mut read_ms = 0;
        let mut read_units = |count: u64, wait_ms: u64, byte_count| {
            let mut age = Duration::ZERO;
            for _ in 0..count {
                let (started_at, now) = (to_instant(read_ms), to_instant(read_ms + wait_ms));
                age = now - clock.record_read(started_at, now, byte_count);
                read_ms += wait_ms;
            }
            age
        };
        assert_eq!(read_units(500, 20, 5000), Duration::ZERO);
        read_units(1, 10_000, 5000);
        for _ in 0..4 {
            assert!(read_units(100, 1, 5000) >= Duration::from_secs(10));
            read_units(9, 100, 0);
        }
        assert_eq!(read_units(125, 20, 5000), Duration::ZERO);
    }

    #[test]
    fn a_pipe_that_is_never_empty_ages() {
        let mut clock = ByteStreamClock::new(to_instant(0));
        for now in (200..10_000).step_by(10).map(to_instant) {
            assert_eq!(clock.record_read(now, now, 65_536), to_instant(0));
        }
    }

    #[test]
    fn a_steady_delay_is_forgotten_only_if_the_encoder_is_not_blocked() {
        for (is_blocking, expected_seconds) in [(false, 0), (true, 10)] {
            let mut clock = MediaClock::default();
            let ages = (0..10_000).step_by(200).map(|media_ms| {
                let now = to_instant(media_ms + if media_ms < 2000 { 0 } else { 10_000 });
                now - clock.record_frame(now, Duration::from_millis(media_ms), is_blocking)
            });
            let ages: Vec<_> = ages.collect();
            assert_eq!(ages.last(), Some(&Duration::from_secs(expected_seconds)));
        }
    }
}
