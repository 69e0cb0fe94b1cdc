//! Measures a stream's part duration and mean rate.

use std::time::Duration;

use gust_log::PartHeader;

/// Assumed until three parts have been released.
const DEFAULT_PART_MS: i16 = 200;
/// So is this rate, 1 Mbit/s, for a part that would last longer at it.
const DEFAULT_BYTES_PER_MS: u64 = 125;
/// A segment lasts one second.
pub(super) const MAX_PART_MS: i64 = 1000;
/// The mean rate covers between half of this and all of it, which spans a keyframe interval.
const RATE_SPAN_MS: u32 = 20_000;
/// Until the mean rate covers this long, its largest picture is spread over it.
const KEYFRAME_INTERVAL_MS: u64 = 2000;

#[derive(Debug)]
pub(super) struct Pace {
    part_ms: i16,
    /// The latest step between capture times. It is too long if the next one goes back: an empty part
    /// can overtake media that is still being captured.
    pending_step_ms: i16,
    span_ms: u32,
    span_bytes: u32,
    /// The KiB with the latest capture time, and the most that any capture time has had.
    burst_kib: u16,
    max_burst_kib: u16,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            part_ms: DEFAULT_PART_MS,
            pending_step_ms: 0,
            span_ms: 0,
            span_bytes: 0,
            burst_kib: 0,
            max_burst_kib: 0,
        }
    }
}

impl Pace {
    /// Records two adjacent headers.
    pub fn record_step(&mut self, previous: &PartHeader, header: &PartHeader) {
        let step_ms = (header.capture_time_ms as i64 - previous.capture_time_ms as i64)
            .clamp(-MAX_PART_MS, MAX_PART_MS) as i16;
        let final_step_ms = std::mem::replace(&mut self.pending_step_ms, step_ms) + step_ms.min(0);
        // A decaying maximum, since large parts are split into short ones.
        self.part_ms = final_step_ms.max(self.part_ms - self.part_ms / 64);
        self.burst_kib = (self.burst_kib).saturating_add((previous.length >> 10) as u16);
        self.max_burst_kib = self.max_burst_kib.max(self.burst_kib);
        self.burst_kib *= u16::from(step_ms == 0);
        self.span_ms = self.span_ms.saturating_add_signed(step_ms.into());
        self.span_bytes = self.span_bytes.saturating_add(previous.length);
        if self.span_ms > RATE_SPAN_MS {
            self.span_ms /= 2;
            self.span_bytes /= 2;
        }
    }

    pub fn part_ms(&self) -> i64 {
        self.part_ms.into()
    }

    pub fn part_duration(&self) -> Duration {
        Duration::from_millis(self.part_ms as u64)
    }

    /// Returns how long `length` bytes last at the mean rate.
    pub fn get_media_duration(&self, length: u32) -> Duration {
        // A keyframe must not stand for the whole stream.
        let (span_ms, max_bytes) = (u64::from(self.span_ms), u64::from(self.max_burst_kib) << 10);
        let usual_bytes = u64::from(self.span_bytes).saturating_sub(max_bytes)
            * u64::from(self.pending_step_ms.unsigned_abs())
            / span_ms.max(1);
        let excess_bytes = max_bytes.saturating_sub(usual_bytes * 3)
            * KEYFRAME_INTERVAL_MS.saturating_sub(span_ms)
            / KEYFRAME_INTERVAL_MS;
        let span_bytes = u64::from(self.span_bytes).saturating_sub(excess_bytes);
        let media_ms = (u64::from(length) * span_ms).checked_div(span_bytes);
        // The margin covers the rounding of `max_bytes`.
        let has_second_picture = u64::from(self.span_bytes) > max_bytes * 33 / 32;
        let media_ms = media_ms
            .filter(|_| self.span_ms > 0 && has_second_picture)
            .unwrap_or((DEFAULT_PART_MS as u64).max(u64::from(length) / DEFAULT_BYTES_PER_MS));
        Duration::from_millis(media_ms.min(MAX_PART_MS as u64))
    }
}
