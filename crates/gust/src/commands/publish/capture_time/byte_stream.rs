//! Dates the bytes of a pipe.
//!
//! Input is at most as old as the time for which the reader did not keep up. After that a source
//! either sends its backlog, however slowly, or has dropped it. The timestamps of a container show which.
//! For other formats the rate of bytes has to.

use std::time::Duration;

use gust_wire::Instant;

use super::container::ContainerClock;
use super::{Arrival, MediaClock, POLL_INTERVAL};

/// Period over which the reader is judged to keep up.
const DRAIN_WINDOW: Duration = Duration::from_millis(250);
/// Time constant of the average rate.
const RATE_PERIOD_SECONDS: f64 = 30.0;
/// An average over a shorter time is not used.
const MIN_RATE_SECONDS: f64 = 2.0;
/// A source that exceeds its average rate by this factor is emptying its buffers.
const BACKLOG_RATE_FACTOR: f64 = 1.5;
/// A backlog of at most this many seconds has ended.
const MAX_SHORTFALL_SECONDS: f64 = 1.0;
/// Period over which a backlog must shrink. It spans a long keyframe interval.
const PROGRESS_PERIOD: Duration = Duration::from_secs(10);
/// A source that makes up less in that period has dropped its backlog. `ffmpeg -re` makes up 0.5 s.
const MIN_PROGRESS_SECONDS: f64 = 0.2;
/// The period starts over once the reader has been blocked for this much of it.
const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(2);
/// Margin on an age that is estimated from the rate of bytes.
const ESTIMATE_FACTOR: f64 = 2.0;

#[derive(Debug)]
pub struct ByteStreamClock {
    backlog: Option<Backlog>,
    window_start: Instant,
    window_bytes: usize,
    /// Time in this window for which the pipe was empty.
    idle_duration: Duration,
    /// Exponentially decayed totals of the windows without a backlog, whose quotient is the average rate.
    total_bytes: f64,
    total_seconds: f64,
    clock_reader: ContainerClock,
    media_clock: MediaClock,
    /// The newest timestamp of the container.
    timestamp: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug)]
struct Timestamp {
    media_time: Duration,
    read_at: Instant,
    captured_at: Instant,
}

#[derive(Debug, Default)]
struct Backlog {
    /// The time for which the reader did not keep up.
    max_age: Duration,
    /// Seconds of input that the source has yet to make up.
    shortfall_seconds: f64,
    /// The source has been back near its average rate since the reader was last blocked.
    has_drained: bool,
    /// The lowest shortfall of the previous period and of this one. Unlike the latest, it does not
    /// depend on the time since a keyframe.
    previous_min_seconds: f64,
    min_seconds: f64,
    /// This period's time by state of the reader.
    blocked_duration: Duration,
    unblocked_duration: Duration,
}

impl ByteStreamClock {
    /// No unread input is older than `kept_up_at`.
    pub fn new(kept_up_at: Instant) -> Self {
        Self {
            backlog: None,
            window_start: kept_up_at,
            window_bytes: 0,
            idle_duration: Duration::ZERO,
            total_bytes: 0.0,
            total_seconds: 0.0,
            clock_reader: ContainerClock::default(),
            media_clock: MediaClock::default(),
            timestamp: None,
        }
    }

    /// Records a read that waited from `started_at` to `now` for `bytes`, possibly none. Returns their
    /// capture time.
    pub fn record_read(&mut self, started_at: Instant, now: Instant, bytes: &[u8]) -> Instant {
        self.idle_duration += (now - started_at).min(POLL_INTERVAL);
        self.window_bytes += bytes.len();
        let is_blocked = now - self.window_start >= self.idle_duration + POLL_INTERVAL;
        let mut estimate = match self.backlog.is_some() || is_blocked {
            true => self.window_start - self.estimate_age(),
            false => now,
        };
        if let Some(media_time) = self.clock_reader.read_clock(bytes) {
            match self.timestamp {
                None => self.media_clock = MediaClock::with_reference(estimate, Duration::ZERO),
                Some(previous) => estimate = estimate.max(previous.captured_at),
            }
            let frame = Arrival {
                instant: now,
                media_time,
                // An empty pipe has no backlog of its own.
                is_paced: true,
            };
            self.timestamp = Some(Timestamp {
                media_time,
                read_at: now,
                captured_at: self.media_clock.record_frame(frame, is_blocked),
            });
        }
        if now - self.window_start >= DRAIN_WINDOW {
            self.close_window(now);
        }
        estimate
    }

    /// Returns the age of the input at the start of this window.
    fn estimate_age(&self) -> Duration {
        self.backlog.as_ref().map_or(Duration::ZERO, |backlog| {
            let seconds = match backlog.has_drained {
                true => backlog.shortfall_seconds * ESTIMATE_FACTOR,
                false => f64::INFINITY,
            };
            Duration::try_from_secs_f64(seconds)
                .map_or(backlog.max_age, |age| age.min(backlog.max_age))
        })
    }

    fn close_window(&mut self, now: Instant) {
        let duration = now - self.window_start;
        let (seconds, bytes) = (duration.as_secs_f64(), self.window_bytes as f64);
        let is_blocked = self.idle_duration < duration / 2;
        // Without an average rate, no progress can be shown.
        let input_seconds = match self.total_seconds >= MIN_RATE_SECONDS && self.total_bytes >= 1.0
        {
            true => bytes * self.total_seconds / self.total_bytes,
            false if is_blocked => 0.0,
            false => seconds,
        };
        if is_blocked || self.backlog.is_some() {
            let backlog = self.backlog.get_or_insert_default();
            backlog.shortfall_seconds = match self.timestamp {
                Some(timestamp) => (now - timestamp.captured_at).as_secs_f64(),
                None => backlog.shortfall_seconds + seconds - input_seconds,
            };
            let is_fast = input_seconds > BACKLOG_RATE_FACTOR * seconds;
            self.backlog
                .take_if(|backlog| !backlog.record_window(duration, is_blocked, is_fast));
        } else {
            let decay = (-seconds / RATE_PERIOD_SECONDS).exp();
            self.total_bytes = self.total_bytes * decay + bytes;
            // The time before the source starts says nothing about its rate.
            if self.total_bytes > 0.0 {
                self.total_seconds = self.total_seconds * decay + seconds;
            }
        }
        if let Some(timestamp) = self.timestamp.as_mut().filter(|_| self.backlog.is_none()) {
            timestamp.captured_at = timestamp.read_at;
            self.media_clock = MediaClock::with_reference(timestamp.read_at, timestamp.media_time);
        }
        (self.window_start, self.window_bytes) = (now, 0);
        self.idle_duration = Duration::ZERO;
    }
}

impl Backlog {
    /// Returns whether the backlog remains after a window of `duration`.
    fn record_window(&mut self, duration: Duration, is_blocked: bool, is_fast: bool) -> bool {
        if is_blocked {
            self.max_age += duration;
            self.blocked_duration += duration;
        } else {
            self.unblocked_duration += duration;
        }
        if self.blocked_duration >= MAX_BLOCKED_DURATION {
            self.has_drained = false;
            self.start_period();
        }
        if !self.has_drained {
            // A rate that stays high for longer than any backlog could is a change of bitrate.
            let max_duration = self.max_age.div_f64(BACKLOG_RATE_FACTOR - 1.0);
            self.has_drained = !is_blocked && (!is_fast || self.unblocked_duration >= max_duration);
            if !self.has_drained {
                return true;
            }
            self.start_period();
        }
        self.min_seconds = self.min_seconds.min(self.shortfall_seconds);
        if self.unblocked_duration >= PROGRESS_PERIOD {
            let min_seconds = self.min_seconds;
            if self.previous_min_seconds - min_seconds < MIN_PROGRESS_SECONDS {
                return false;
            }
            self.start_period();
            self.previous_min_seconds = min_seconds;
        }
        is_blocked || self.shortfall_seconds > MAX_SHORTFALL_SECONDS
    }

    fn start_period(&mut self) {
        [self.previous_min_seconds, self.min_seconds] = [self.shortfall_seconds; 2];
        (self.blocked_duration, self.unblocked_duration) = Default::default();
    }
}
