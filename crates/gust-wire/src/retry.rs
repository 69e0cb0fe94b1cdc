//! What a node may spend on recovery: one retry budget, jittered backoff, and its own lateness.
//!
//! An outage affects every node at once, so no reaction to it may multiply a node's work.

use std::time::Duration;

use crate::{Instant, TokenBucket};

/// Limits all the redials, repeated requests and hedges of one node together.
#[derive(Clone, Debug)]
pub struct RetryBudget {
    bucket: TokenBucket,
    retry_count: u64,
}

impl RetryBudget {
    /// Creates a budget of `rate_per_second` retries, with `burst` more for one rejoin.
    pub fn new(rate_per_second: u64, burst: u64) -> Self {
        Self {
            bucket: TokenBucket::new(rate_per_second, burst),
            retry_count: 0,
        }
    }

    /// Changes the rate, and the burst by the same factor, as the node's healthy work changes.
    pub fn set_rate(&mut self, rate_per_second: u64) {
        self.bucket.set_rate(rate_per_second);
    }

    /// Charges one retry if the budget allows it, and returns whether it did.
    pub fn try_acquire(&mut self, now: Instant) -> bool {
        let is_allowed = self.bucket.try_acquire(now, 1);
        self.retry_count += u64::from(is_allowed);
        is_allowed
    }

    /// Returns whether `count` retries are allowed now. Optional work can so leave a reserve.
    pub fn has_capacity(&self, now: Instant, count: u64) -> bool {
        self.bucket.available_at(count) <= now
    }

    /// Returns when the next retry is allowed.
    pub fn available_at(&self) -> Instant {
        self.bucket.available_at(1)
    }

    /// Returns the number of retries charged since creation.
    pub fn retry_count(&self) -> u64 {
        self.retry_count
    }
}

/// Exponential backoff with full jitter, for one peer or request.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    initial: Duration,
    maximum: Duration,
    failure_count: u32,
}

impl Backoff {
    /// Creates a backoff whose window doubles from `initial` to `maximum`.
    pub const fn new(initial: Duration, maximum: Duration) -> Self {
        Self {
            initial,
            maximum,
            failure_count: 0,
        }
    }

    /// Records a failure and returns a delay that is uniform in the current window.
    pub fn draw_delay(&mut self, rng: &mut fastrand::Rng) -> Duration {
        let factor = 2_u32.saturating_pow(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        let window = self.initial.saturating_mul(factor).min(self.maximum);
        window.mul_f64(rng.f64())
    }

    /// Records a success, which restores the initial window.
    pub fn reset(&mut self) {
        self.failure_count = 0;
    }
}

/// Tracks whether a node is itself late. While it is, a peer's silence may only be unread input,
/// so the node suspects no peer (Dadgar et al., "Lifeguard", 2018).
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalHealth {
    late_until: Instant,
}

impl LocalHealth {
    /// A shorter delay is ordinary scheduling noise.
    const MIN_DELAY: Duration = Duration::from_millis(100);
    /// Longest time that one delay is remembered: enough to read what queued during any pause.
    const MAX_GRACE: Duration = Duration::from_secs(2);

    /// Records that the node ran at `now` for work that was due at `due_at`.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant) {
        let delay = now - due_at;
        if delay >= Self::MIN_DELAY {
            self.late_until = self.late_until.max(now + delay.min(Self::MAX_GRACE));
        }
    }

    /// Returns whether timeouts are currently no evidence against a peer.
    pub fn is_late(&self, now: Instant) -> bool {
        now < self.late_until
    }

    /// Returns the earliest time at which a timeout counts against a peer again.
    pub fn late_until(&self) -> Instant {
        self.late_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn the_budget_allows_a_burst_and_then_its_rate() {
        let mut budget = RetryBudget::new(2, 5);
        let start = Instant::default() + SECOND;
        for millis in 0..=10_000 {
            budget.try_acquire(start + Duration::from_millis(millis));
        }
        assert_eq!(budget.retry_count(), 25);
        assert_eq!(budget.available_at(), start + SECOND * 21 / 2);
    }

    #[test]
    fn backoff_delays_fill_a_window_that_doubles_to_the_maximum() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut backoff = Backoff::new(SECOND, SECOND * 4);
        for window in [1, 2, 4, 4].map(|seconds| SECOND * seconds) {
            let delays: Vec<_> = (0..200)
                .map(|_| backoff.clone().draw_delay(&mut rng))
                .collect();
            assert!(delays.iter().all(|delay| *delay <= window));
            assert!(delays.iter().any(|delay| *delay < window / 10));
            assert!(delays.iter().any(|delay| *delay > window * 9 / 10));
            backoff.draw_delay(&mut rng);
        }
        backoff.reset();
        assert!(backoff.draw_delay(&mut rng) <= SECOND);
    }

    #[test]
    fn a_node_is_late_for_a_bounded_time_after_a_pause() {
        let mut health = LocalHealth::default();
        let due_at = Instant::default() + SECOND;
        health.record_wakeup(due_at + SECOND / 100, due_at);
        assert!(!health.is_late(due_at + SECOND / 100));
        let now = due_at + SECOND * 60;
        health.record_wakeup(now, due_at);
        assert!(health.is_late(now + SECOND));
        assert!(!health.is_late(now + SECOND * 2));
    }
}
