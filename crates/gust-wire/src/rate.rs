//! A rate limiter on the injected clock.

use std::time::Duration;

use crate::Instant;

const NANOS_PER_SECOND: u128 = 1_000_000_000;

/// A token bucket that starts full.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    rate_per_second: u64,
    burst_nanos: u64,
    /// When the bucket is full again, in nanoseconds since the clock's origin.
    full_at_nanos: u64,
}

impl TokenBucket {
    /// Creates a bucket that gains `rate_per_second` tokens a second and holds at most `burst`.
    pub fn new(rate_per_second: u64, burst: u64) -> Self {
        let rate_per_second = rate_per_second.max(1);
        Self {
            rate_per_second,
            burst_nanos: to_refill_nanos(burst, rate_per_second),
            full_at_nanos: 0,
        }
    }

    /// Changes the rate. The burst and the tokens held change by the same factor.
    pub fn set_rate(&mut self, rate_per_second: u64) {
        self.rate_per_second = rate_per_second.max(1);
    }

    /// Takes `count` tokens if they are available, and returns whether they were.
    pub fn try_acquire(&mut self, now: Instant, count: u64) -> bool {
        let now_nanos = now.as_micros().saturating_mul(1000);
        let full_at_nanos = self
            .full_at_nanos
            .max(now_nanos)
            .saturating_add(to_refill_nanos(count, self.rate_per_second));
        let is_available = full_at_nanos - now_nanos <= self.burst_nanos;
        if is_available {
            self.full_at_nanos = full_at_nanos;
        }
        is_available
    }

    /// Returns when `count` tokens, at most the burst, will be available.
    pub fn available_at(&self, count: u64) -> Instant {
        let nanos = self
            .full_at_nanos
            .saturating_add(to_refill_nanos(count, self.rate_per_second));
        Instant::from_micros(nanos.div_ceil(1000)) - Duration::from_nanos(self.burst_nanos)
    }
}

fn to_refill_nanos(count: u64, rate_per_second: u64) -> u64 {
    (u128::from(count) * NANOS_PER_SECOND / u128::from(rate_per_second))
        .try_into()
        .unwrap_or(u64::MAX)
}
