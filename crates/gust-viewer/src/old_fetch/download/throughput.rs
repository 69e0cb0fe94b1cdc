//! Measures the rate of all downloads together, over the time in which one is pending.

use std::time::Duration;

use gust_wire::Instant;

/// A measurement ends after this much download time, or this much media.
const SAMPLE_DURATION: Duration = Duration::from_secs(3);
const SAMPLE_MEDIA_DURATION: Duration = Duration::from_secs(20);
/// The rest of a longer interval between parts is an outage, which says nothing about the rate.
const MAX_PART_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Throughput {
    measured_until: Instant,
    byte_count: u64,
    duration: Duration,
    media_duration: Duration,
}

impl Throughput {
    /// Excludes the time before `instant`, in which no part was expected.
    pub fn record_idle(&mut self, instant: Instant) {
        self.measured_until = instant;
    }

    pub fn record_part(&mut self, now: Instant, length: usize, media_duration: Duration) {
        let interval = now - std::mem::replace(&mut self.measured_until, now);
        self.duration += interval.min(MAX_PART_INTERVAL);
        self.byte_count += length as u64;
        self.media_duration += media_duration;
    }

    /// Returns the bytes a second of a complete measurement, and starts the next.
    pub fn take_rate(&mut self) -> Option<u64> {
        if self.duration < SAMPLE_DURATION && self.media_duration < SAMPLE_MEDIA_DURATION {
            return None;
        }
        let sample = std::mem::take(self);
        self.measured_until = sample.measured_until;
        Some(sample.byte_count * 1000 / (sample.duration.as_millis() as u64).max(1))
    }
}
