//! Limits the bytes a second that the repair of segments and shards downloads.

use std::time::Duration;

use gust_wire::Instant;

use super::settings::TICK_INTERVAL;

#[derive(Debug)]
pub struct RepairRate {
    bytes_per_second: u64,
    /// When the bytes received so far conform to the rate.
    limited_until: Instant,
    /// The limit has been exhausted since `resumed_at`.
    is_paused: bool,
    resumed_at: Instant,
}

impl RepairRate {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1),
            limited_until: Instant::default(),
            is_paused: false,
            resumed_at: Instant::default(),
        }
    }

    pub fn is_exhausted(&self, now: Instant) -> bool {
        now < self.limited_until
    }

    /// Charges `byte_count` at the configured rate, or at `min_bytes_per_second` if that is higher.
    pub fn charge_bytes(&mut self, now: Instant, byte_count: u64, min_bytes_per_second: u64) {
        // Unused time carries over only if the timer was late, so that repair starts with no burst.
        let carry_over = TICK_INTERVAL * u32::from(now == self.resumed_at);
        self.limited_until = self.limited_until.max(now - carry_over)
            + compute_transfer_time(byte_count, self.bytes_per_second.max(min_bytes_per_second));
        self.is_paused |= self.is_exhausted(now);
    }

    /// Takes back a charge for `byte_count` that never arrived.
    pub fn refund_bytes(&mut self, byte_count: u64, min_bytes_per_second: u64) {
        self.limited_until = self.limited_until
            - compute_transfer_time(byte_count, self.bytes_per_second.max(min_bytes_per_second));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.is_paused.then_some(self.limited_until)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.is_paused && !self.is_exhausted(now) {
            (self.is_paused, self.resumed_at) = (false, now);
        }
    }
}

pub fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}
