//! Measures a stream's part duration and mean rate.

use std::time::Duration;

use gust_log::PartHeader;

/// The publisher's default, assumed until two parts have been released.
pub(super) const DEFAULT_PART_MS: i64 = 200;
/// A segment lasts one second.
pub(super) const MAX_PART_MS: i64 = 1000;
/// The mean rate covers between half of this and all of it, which spans a keyframe interval.
const RATE_SPAN_MS: u32 = 20_000;

#[derive(Debug)]
pub(super) struct Pace {
    part_ms: i64,
    span_ms: u32,
    span_bytes: u32,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            part_ms: DEFAULT_PART_MS,
            span_ms: 0,
            span_bytes: 0,
        }
    }
}

impl Pace {
    /// Records two adjacent headers.
    pub fn record_step(&mut self, previous: &PartHeader, header: &PartHeader) {
        let step_ms =
            (header.capture_time_ms as i64 - previous.capture_time_ms as i64).clamp(0, MAX_PART_MS);
        // A decaying maximum, since large parts are split into short ones.
        self.part_ms = step_ms.max(self.part_ms - self.part_ms / 64);
        self.span_ms += step_ms as u32;
        self.span_bytes = self.span_bytes.saturating_add(previous.length);
        if self.span_ms > RATE_SPAN_MS {
            self.span_ms /= 2;
            self.span_bytes /= 2;
        }
    }

    pub fn part_ms(&self) -> i64 {
        self.part_ms
    }

    pub fn part_duration(&self) -> Duration {
        Duration::from_millis(self.part_ms as u64)
    }

    /// Returns how long `length` bytes last at the mean rate.
    pub fn get_media_duration(&self, length: u32) -> Duration {
        let media_ms =
            (u64::from(length) * u64::from(self.span_ms)).checked_div(self.span_bytes.into());
        let media_ms = media_ms
            .filter(|_| self.span_ms > 0)
            .unwrap_or(DEFAULT_PART_MS as u64);
        Duration::from_millis(media_ms.min(MAX_PART_MS as u64))
    }
}
