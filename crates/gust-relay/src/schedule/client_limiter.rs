//! Rations new connections while a relay has no CPU time for further viewers.

use gust_wire::{Instant, TokenBucket};

/// Admits a burst of one second at the current rate.
#[derive(Debug)]
pub struct ClientLimiter(TokenBucket);

impl Default for ClientLimiter {
    fn default() -> Self {
        Self(TokenBucket::new(1, 1))
    }
}

impl ClientLimiter {
    /// Returns whether `count` clients without priority get a handshake, given the relay's `rate_per_second`.
    pub fn try_admit(&mut self, now: Instant, rate_per_second: Option<u64>, count: u64) -> bool {
        rate_per_second.is_none_or(|rate| {
            self.0.set_rate(rate);
            self.0.try_acquire(now, count)
        })
    }
}
