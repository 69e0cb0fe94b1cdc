//! Estimates how long one connection takes to deliver bytes.

use std::time::Duration;

/// A peer can inflate its round trip to earn longer deadlines, so the estimate is capped.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(450);
/// TCP's initial congestion window. It grows by the bytes delivered.
pub const INITIAL_WINDOW_BYTES: u64 = 14_600;
/// A window of this size no longer limits a live stream.
const FULL_WINDOW_BYTES: u64 = 256 << 10;
/// Each sample of the delivery rate discounts the earlier ones by one part in this many.
const RATE_SAMPLE_COUNT: u32 = 12;

/// The round trip, congestion window and delivery rate of one peer.
#[derive(Clone, Copy, Debug)]
pub struct PeerEstimate {
    round_trip: Duration,
    window_bytes: u64,
    sampled_bytes: u64,
    sampled_duration: Duration,
}

impl PeerEstimate {
    /// Creates the estimate of a connection that has delivered nothing.
    pub fn new(round_trip: Duration) -> Self {
        Self {
            round_trip: round_trip.min(MAX_ROUND_TRIP),
            window_bytes: INITIAL_WINDOW_BYTES,
            sampled_bytes: 0,
            sampled_duration: Duration::ZERO,
        }
    }

    /// Records the time from a request to its short reply.
    pub fn record_round_trip(&mut self, sample: Duration) {
        self.round_trip = (self.round_trip + sample.min(MAX_ROUND_TRIP)) / 2;
    }

    /// Records `byte_count` delivered bytes. They sample the rate if they were queued behind earlier
    /// ones, and `interval` is the time since those arrived.
    pub fn record_delivery(&mut self, byte_count: u64, interval: Option<Duration>) {
        self.window_bytes = (self.window_bytes + byte_count).min(FULL_WINDOW_BYTES);
        let Some(interval) = interval else {
            return;
        };
        self.sampled_bytes -= self.sampled_bytes / u64::from(RATE_SAMPLE_COUNT);
        self.sampled_duration -= self.sampled_duration / RATE_SAMPLE_COUNT;
        self.sampled_bytes = self.sampled_bytes.saturating_add(byte_count);
        self.sampled_duration += interval.max(Duration::from_micros(100));
    }

    /// Returns the bytes that the peer can send in one round trip.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// Returns the smoothed round trip.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the bytes a second that the peer delivered while it had a queue.
    pub fn delivery_rate(&self) -> Option<u64> {
        let micros = self.sampled_duration.as_micros();
        let rate = (u128::from(self.sampled_bytes) * 1_000_000).checked_div(micros)?;
        u64::try_from(rate).ok()
    }

    /// Returns the round trips from a request to the last of `byte_count` bytes, on a fast path.
    pub fn estimate_latency(&self, byte_count: u64) -> Duration {
        let window_count = byte_count.div_ceil(self.window_bytes).max(1);
        self.round_trip * (window_count.ilog2() + 1)
    }

    /// Returns the time for `byte_count` bytes at the delivery rate, or zero if that is unknown.
    pub fn estimate_transfer(&self, byte_count: u64) -> Duration {
        let micros = byte_count
            .saturating_mul(1_000_000)
            .checked_div(self.delivery_rate().unwrap_or(0));
        Duration::from_micros(micros.unwrap_or(0))
    }

    /// Returns the time from a request to the last of `byte_count` bytes, those in flight included.
    pub fn estimate_duration(&self, byte_count: u64) -> Duration {
        self.estimate_latency(byte_count)
            .max(self.round_trip + self.estimate_transfer(byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    #[test]
    fn slow_start_costs_round_trips_until_the_window_has_grown() {
        let mut estimate = PeerEstimate::new(ROUND_TRIP);
        assert_eq!(estimate.estimate_duration(10_000), ROUND_TRIP);
        assert_eq!(estimate.estimate_duration(50_000), ROUND_TRIP * 3);
        estimate.record_delivery(50_000, None);
        assert_eq!(estimate.estimate_duration(50_000), ROUND_TRIP);
    }

    #[test]
    fn rate_follows_a_link_that_slows_down() {
        let mut estimate = PeerEstimate::new(ROUND_TRIP);
        assert_eq!(estimate.delivery_rate(), None);
        for interval_ms in [10, 100] {
            for _ in 0..50 {
                estimate.record_delivery(50_000, Some(Duration::from_millis(interval_ms)));
            }
            let expected = 50_000_000 / interval_ms;
            assert!(estimate.delivery_rate().unwrap().abs_diff(expected) < expected / 10);
        }
        assert!(estimate.estimate_duration(500_000) > Duration::from_secs(1));
    }
}
