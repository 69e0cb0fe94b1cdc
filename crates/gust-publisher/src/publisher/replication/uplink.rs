//! Sizes parts and windows by the recent rate of uploads.
//!
//! Deadlines and silence are judged by whole parts. A part that a slow uplink cannot carry within its
//! deadline would be taken for lost, and uploaded again beside itself.

use std::time::Duration;

use gust_log::MAX_PART_LENGTH;
use gust_wire::Instant;

use super::SIGNIFICANT_DELAY;

/// Shorter parts would spend much of the uplink on headers.
const MIN_PART_LIMIT: usize = 8 * 1024;
/// A part is no longer than the uplink carries in this time.
const PART_UPLOAD_DURATION: Duration = Duration::from_millis(200);
/// The upload time of a shorter part is mostly noise.
const MIN_SAMPLE_BYTES: usize = 4 * 1024;
/// The largest base window of a link: a keyframe of a 20 Mbit/s stream.
const MAX_WINDOW_BYTES: usize = 512 * 1024;
/// The base window of a link that may be slow, so that parts do not expire in its socket.
const PROBING_WINDOW_BYTES: usize = 128 * 1024;
const MIN_WINDOW_BYTES: usize = 64 * 1024;
/// A base window holds what the uplink carries in this time.
const QUEUE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct UploadRate {
    total_bytes: usize,
    /// Decaying sums over the recent uploads.
    byte_count: usize,
    duration: Duration,
    /// When any link last acknowledged an upload.
    acknowledged_at: Instant,
}

impl UploadRate {
    /// Records the first upload of a part that took `upload_time` beyond its round trip.
    pub fn record_upload(&mut self, now: Instant, byte_count: usize, upload_time: Duration) {
        if byte_count >= MIN_SAMPLE_BYTES {
            let interval = now - std::mem::replace(&mut self.acknowledged_at, now);
            // A prompt upload shows that an earlier delay has passed.
            let quarters = if upload_time < SIGNIFICANT_DELAY {
                1
            } else {
                3
            };
            self.total_bytes = self.total_bytes.saturating_add(byte_count);
            self.byte_count = self.byte_count * 3 / 4 + byte_count;
            self.duration = self.duration * quarters / 4 + upload_time.min(interval);
        }
    }

    /// Returns the time to upload `byte_count` bytes, which is zero before the first sample.
    pub fn estimate_duration(&self, byte_count: usize) -> Duration {
        (self.duration).mul_f64(byte_count as f64 / self.byte_count.max(1) as f64)
    }

    /// Returns the greatest length of the next part, while `queued_bytes` of input wait.
    pub fn compute_part_limit(&self, queued_bytes: usize) -> usize {
        let byte_count = match self.estimate_bytes(PART_UPLOAD_DURATION) {
            _ if queued_bytes <= MAX_PART_LENGTH => MAX_PART_LENGTH,
            // A shaped link passes a first burst at any rate.
            byte_count if queued_bytes > MAX_WINDOW_BYTES => byte_count.min(self.total_bytes),
            byte_count => byte_count,
        };
        byte_count.clamp(MIN_PART_LIMIT, MAX_PART_LENGTH)
    }

    /// Returns the unacknowledged bytes that a link may always have.
    pub fn compute_base_window(&self, is_probing: bool) -> usize {
        let max_bytes =
            PROBING_WINDOW_BYTES.saturating_add(self.total_bytes * usize::from(!is_probing));
        (self.estimate_bytes(QUEUE_DURATION).min(max_bytes))
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    fn estimate_bytes(&self, duration: Duration) -> usize {
        let byte_count =
            (self.byte_count as u128 * duration.as_micros()).checked_div(self.duration.as_micros());
        byte_count
            .and_then(|count| count.try_into().ok())
            .unwrap_or(usize::MAX)
    }
}
