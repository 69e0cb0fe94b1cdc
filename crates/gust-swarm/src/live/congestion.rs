//! Keeps repair from adding to congestion: timeouts that back off, and a budget for requests.

use std::time::Duration;

use gust_wire::Instant;

/// The duplicates of one failover arrive within this time, and count once.
const RAISE_INTERVAL: Duration = Duration::from_millis(400);
/// Time without a duplicate after which the timeouts halve.
const DECAY_INTERVAL: Duration = Duration::from_millis(1500);
/// At this level the failover timeout is 4.8 s, and a later part is no longer live.
const MAX_LEVEL: u32 = 5;
/// Announced parts that earn the repair of one, so repair adds at most a quarter to the traffic.
const PARTS_PER_REPAIR: usize = 4;
/// Repairs that can be saved up: one second of 60 channels, or a minute of one.
const MAX_SAVED_REPAIR_COUNT: usize = 300;
/// How long a relay counts as congested after it has had to give parts up.
const CONGESTION_DURATION: Duration = Duration::from_millis(1500);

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

/// Limits the parts that all of a relay's feeds request, like a retry budget in an RPC client.
#[derive(Debug, Default)]
pub(crate) struct RepairBudget {
    /// Announcements until the budget is full again.
    debt: usize,
    spent_until: Instant,
}

impl RepairBudget {
    pub(super) fn record_announcement(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// A request may overdraw the budget, so that one long backlog is never refused by itself.
    pub(super) fn try_acquire(&mut self, now: Instant, part_count: usize) -> bool {
        let is_available = self.debt < MAX_SAVED_REPAIR_COUNT * PARTS_PER_REPAIR;
        if is_available {
            self.debt += part_count.min(MAX_SAVED_REPAIR_COUNT / 4) * PARTS_PER_REPAIR;
        } else {
            self.spent_until = now + CONGESTION_DURATION;
        }
        is_available
    }

    pub(super) fn is_spent(&self, now: Instant) -> bool {
        now < self.spent_until
    }
}
