//! Lengthens a feed's timeouts while they fire spuriously, as TCP does with its own.

use std::time::Duration;

use gust_wire::Instant;

/// The duplicates of one failover arrive within this time, and count once.
const RAISE_INTERVAL: Duration = Duration::from_millis(400);
/// Time without a duplicate after which the timeouts halve.
const DECAY_INTERVAL: Duration = Duration::from_millis(1500);
/// At this level the failover timeout is 4.8 s, and a later part is no longer live.
const MAX_LEVEL: u32 = 5;

/// A requested part that arrives twice was late, not withheld. If that keeps happening, the
/// network is congested, and further requests would only add to the queues.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    level: u32,
    raised_at: Instant,
}

impl Backoff {
    pub fn record_duplicate(&mut self, now: Instant) {
        if now - self.raised_at >= RAISE_INTERVAL {
            *self = Self {
                level: (self.get_level(now) + 1).min(MAX_LEVEL),
                raised_at: now,
            };
        }
    }

    /// The first level changes nothing, since one slow source is no sign of congestion.
    pub fn scale_timeout(&self, now: Instant, timeout: Duration) -> Duration {
        timeout * (1 << self.get_level(now).saturating_sub(1))
    }

    fn get_level(&self, now: Instant) -> u32 {
        let decay = (now - self.raised_at).as_millis() / DECAY_INTERVAL.as_millis();
        self.level
            .saturating_sub(decay.min(MAX_LEVEL.into()) as u32)
    }
}
