//! Limits the bytes a second that the repair of segments and shards downloads.

use std::time::Duration;

use gust_wire::Instant;

use super::settings::TICK_INTERVAL;

#[derive(Debug)]
pub struct RepairRate {
    bytes_per_second: u64,
    /// When the bytes received so far conform to the rate.
    limited_until: Instant,
}

impl RepairRate {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1),
            limited_until: Instant::default(),
        }
    }

    pub fn is_exhausted(&self, now: Instant) -> bool {
        now < self.limited_until
    }

    /// Charges `byte_count` at the configured rate, or at `min_bytes_per_second` if that is higher.
    pub fn charge_bytes(&mut self, now: Instant, byte_count: u64, min_bytes_per_second: u64) {
        // Unused time carries over for one tick, which is how often a limited repair resumes.
        self.limited_until = self.limited_until.max(now - TICK_INTERVAL)
            + compute_transfer_time(byte_count, self.bytes_per_second.max(min_bytes_per_second));
    }
}

pub fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}
