//! Rate limits, as virtual schedules: each charge advances the time at which the limiter is idle.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use gust_wire::Priority;

/// Limit on the backlog, so that a burst of control messages suspends media only briefly.
const MAX_EGRESS_BACKLOG: Duration = Duration::from_secs(1);
/// A connection may send this much of its message rate at once.
const MESSAGE_BURST: Duration = Duration::from_secs(1);

/// The egress bandwidth cap, shared by all workers.
///
/// Each priority may write while the backlog is below its own threshold. Demand at one priority
/// therefore holds the backlog above the thresholds of all lower ones, which serves priorities in
/// order across threads without a lock.
pub(super) struct EgressLimiter {
    /// 0 if there is no cap.
    bytes_per_second: AtomicU64,
    /// A further cap, which has been measured. `u64::MAX` if there is none.
    measured_bytes_per_second: AtomicU64,
    origin: Instant,
    /// Nanoseconds after `origin` at which everything written so far has left at the capped rate.
    idle_time: AtomicU64,
}

impl EgressLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: AtomicU64::new(0),
            measured_bytes_per_second: AtomicU64::new(u64::MAX),
            origin: now,
            idle_time: AtomicU64::new(0),
        }
    }

    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        (self.bytes_per_second).store(bytes_per_second.unwrap_or(0), Relaxed);
    }

    pub fn set_measured_rate(&self, bytes_per_second: Option<u64>) {
        (self.measured_bytes_per_second).store(bytes_per_second.unwrap_or(u64::MAX), Relaxed);
    }

    /// Returns how long a write of `priority` must wait.
    pub fn compute_delay(&self, priority: Priority, now: Instant) -> Duration {
        let threshold = match priority {
            Priority::Control => MAX_EGRESS_BACKLOG,
            Priority::Relay => Duration::from_millis(400),
            // One part interval: a relay below its cap never delays the fan-out of a part.
            Priority::Viewer => Duration::from_millis(250),
            Priority::Bulk => Duration::from_millis(50),
        };
        let idle_time = self.origin + Duration::from_nanos(self.idle_time.load(Relaxed));
        idle_time.saturating_duration_since(now + threshold)
    }

    pub fn record_bytes(&self, byte_count: usize, now: Instant) {
        let rate = match (
            self.bytes_per_second.load(Relaxed),
            self.measured_bytes_per_second.load(Relaxed),
        ) {
            (rate, u64::MAX) => rate,
            (0, measured_rate) => measured_rate,
            (rate, measured_rate) => rate.min(measured_rate),
        };
        let Some(cost) = (byte_count as u64 * 1_000_000_000).checked_div(rate) else {
            return;
        };
        let now = now.saturating_duration_since(self.origin).as_nanos() as u64;
        let latest = now + MAX_EGRESS_BACKLOG.as_nanos() as u64;
        self.idle_time.update(Relaxed, Relaxed, |idle_time| {
            (idle_time.max(now) + cost).min(latest)
        });
    }
}

/// Limits the messages read from one connection. Past the limit reading pauses; nothing is lost.
pub(super) struct MessageLimiter {
    idle_time: Instant,
}

impl MessageLimiter {
    pub fn new(now: Instant) -> Self {
        Self { idle_time: now }
    }

    /// Charges `message_count` messages and returns when reading may resume, if it must pause.
    pub fn record_messages(
        &mut self,
        message_count: usize,
        per_second: u32,
        now: Instant,
    ) -> Option<Instant> {
        let cost = Duration::from_secs(message_count as u64) / per_second;
        self.idle_time = self.idle_time.max(now) + cost;
        (self.idle_time > now + MESSAGE_BURST).then(|| self.idle_time - MESSAGE_BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturated_cap_serves_priorities_in_order() {
        let start = Instant::now();
        let limiter = EgressLimiter::new(start);
        limiter.set_rate(Some(1_000_000));
        // Per millisecond, relays offer 600 bytes; viewers and bulk each offer the whole cap.
        let offers = [
            (Priority::Bulk, 1000),
            (Priority::Viewer, 1000),
            (Priority::Relay, 600),
        ];
        let mut sent_bytes = [0; 3];
        for millisecond in 0..11_000 {
            let now = start + Duration::from_millis(millisecond);
            for (index, (priority, byte_count)) in offers.into_iter().enumerate() {
                if limiter.compute_delay(priority, now).is_zero() {
                    limiter.record_bytes(byte_count, now);
                    sent_bytes[index] += if millisecond < 1000 { 0 } else { byte_count };
                }
            }
            assert!(limiter.compute_delay(Priority::Control, now).is_zero());
        }
        assert_eq!(sent_bytes, [0, 4_000_000, 6_000_000]);
    }

    #[test]
    fn reading_pauses_for_the_messages_beyond_the_burst() {
        let now = Instant::now();
        let mut limiter = MessageLimiter::new(now);
        assert_eq!(limiter.record_messages(100, 100, now), None);
        assert_eq!(
            limiter.record_messages(50, 100, now),
            Some(now + Duration::from_millis(500))
        );
    }
}
