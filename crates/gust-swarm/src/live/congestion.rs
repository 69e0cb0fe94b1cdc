//! Keeps repair from adding to congestion: timeouts that back off, and a budget for requests.

use std::time::Duration;

use gust_wire::{ConnectionId, Instant};

/// The duplicates of one failover arrive within this time, and count once.
const RAISE_INTERVAL: Duration = Duration::from_millis(400);
/// Time without a duplicate after which the timeouts halve.
const DECAY_INTERVAL: Duration = Duration::from_millis(1500);
/// At this level the failover timeout is 4.8 s, and a later part is no longer live.
const MAX_LEVEL: u32 = 5;
/// Levels that one sender can cause, since a malicious one can repeat parts at will.
const LEVELS_PER_SENDER: u32 = 3;
/// Announced parts that earn the repair of one, so repair adds at most a quarter to the traffic.
const PARTS_PER_REPAIR: usize = 4;
/// Repairs that can be saved up: one second of 60 channels, or a minute of one.
const MAX_SAVED_REPAIR_COUNT: usize = 300;
/// How long a relay counts as congested after it has had to give parts up.
const CONGESTION_DURATION: Duration = Duration::from_millis(1500);
/// The share of late parts is smoothed over about this many parts.
const LATE_SHARE_SMOOTHING: u32 = 16;
/// Below this share of late parts, in thousandths, the relay's links are not congested.
const MAX_LATE_PERMILLE: u32 = 125;

/// A requested part that arrives twice was late, not withheld. If that keeps happening, the
/// network is congested, and further requests would only add to the queues.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    level: u32,
    raised_at: Instant,
    /// The senders of duplicates since the level was last zero.
    senders: Vec<ConnectionId>,
}

impl Backoff {
    pub fn record_duplicate(&mut self, now: Instant, sender: ConnectionId) {
        let level = self.get_level(now);
        if level == 0 {
            self.senders.clear();
        }
        if self.senders.len() < MAX_LEVEL as usize && !self.senders.contains(&sender) {
            self.senders.push(sender);
        }
        if now - self.raised_at >= RAISE_INTERVAL {
            let max_level = (self.senders.len() as u32 * LEVELS_PER_SENDER).min(MAX_LEVEL);
            (self.level, self.raised_at) = ((level + 1).min(max_level), now);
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
/// See `journal/repair-budget.md`.
#[derive(Debug, Default)]
pub(crate) struct RepairBudget {
    /// Announcements until the budget is full again.
    debt: usize,
    spent_until: Instant,
    late_permille: u32,
}

/// What a request says about congestion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairCause {
    /// A supplier is overdue, and may still have the parts in its queue.
    Timeout,
    /// No supplier has been asked, or so many that probably none holds the parts.
    Backlog,
}

impl RepairBudget {
    pub(super) fn record_announcement(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// While nearly all parts are prompt, each earns a repair, so that a burst is soon repaid.
    pub(super) fn record_part(&mut self, is_prompt: bool) {
        self.late_permille = (self.late_permille * (LATE_SHARE_SMOOTHING - 1)
            + 1000 * u32::from(!is_prompt))
            / LATE_SHARE_SMOOTHING;
        if is_prompt && self.late_permille < MAX_LATE_PERMILLE {
            self.debt = self.debt.saturating_sub(PARTS_PER_REPAIR);
        }
    }

    /// A request may overdraw the budget, so that one long backlog is never refused by itself.
    /// Backlogs are charged only once timeouts have used half of the budget.
    pub(super) fn try_acquire(
        &mut self,
        now: Instant,
        part_count: usize,
        cause: RepairCause,
    ) -> bool {
        let max_debt = MAX_SAVED_REPAIR_COUNT * PARTS_PER_REPAIR;
        if self.debt >= max_debt {
            self.spent_until = now + CONGESTION_DURATION;
            return false;
        }
        if cause == RepairCause::Timeout || self.debt >= max_debt / 2 {
            self.debt += part_count.min(MAX_SAVED_REPAIR_COUNT / 4) * PARTS_PER_REPAIR;
        }
        true
    }

    pub(super) fn is_spent(&self, now: Instant) -> bool {
        now < self.spent_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_grants(budget: &mut RepairBudget, cause: RepairCause) -> usize {
        (0..1000)
            .filter(|_| budget.try_acquire(Instant::default(), 1, cause))
            .count()
    }

    #[test]
    fn backlogs_are_limited_only_after_timeouts() {
        let mut budget = RepairBudget::default();
        assert_eq!(count_grants(&mut budget, RepairCause::Backlog), 1000);
        for _ in 0..2 {
            assert!(budget.try_acquire(Instant::default(), 75, RepairCause::Timeout));
        }
        assert_eq!(count_grants(&mut budget, RepairCause::Backlog), 150);
    }

    #[test]
    fn prompt_parts_earn_repairs_unless_many_are_late() {
        for (late_period, expected) in [(20, 90..100), (3, 0..5)] {
            let mut budget = RepairBudget::default();
            count_grants(&mut budget, RepairCause::Timeout);
            for index in 0..100 {
                budget.record_part(index % late_period != 0);
            }
            let grant_count = count_grants(&mut budget, RepairCause::Timeout);
            assert!(expected.contains(&grant_count), "{grant_count}");
        }
    }
}
