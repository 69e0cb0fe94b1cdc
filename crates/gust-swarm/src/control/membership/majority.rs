//! Decides whether this relay is in the majority, and only then lets leases lapse.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{LeaseDuration, LeaseHorizon, LeaseStanding, RECORD_LIFETIME, RelayId};
use gust_wire::Now;

use crate::control::RecordSet;
use crate::control::roster_table::RosterTable;

/// A longer interval between two updates is a pause, which is not running time.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Interval between the remembered horizons, by which a lapse settles late at most.
const HISTORY_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct Majority {
    duration: LeaseDuration,
    own_id: RelayId,
    side: Side,
    /// The figures of the last count.
    pub heard_count: usize,
    pub member_count: usize,
    /// The running time since which the relay has been on that side without a long pause.
    side_since: Duration,
    running_time: Duration,
    updated_at: Now,
    /// The step of the clock and the revision of the roster table at the last count.
    counted_at: Option<(u64, u64)>,
    /// Earlier values of `lapsed_before_seconds`, by running time.
    history: VecDeque<(Duration, u64)>,
    /// The leases at the last step back of the clock, which makes old ones look recent. None of them is heard.
    table_at_step: Option<RosterTable>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    Majority,
    Minority,
}

/// What the leases of the ranked relays say.
#[derive(Default)]
struct Tally {
    member_count: usize,
    heard_count: usize,
    /// The horizon of each member that was heard and of this relay, and whether it was advancing.
    views: Vec<(LeaseHorizon, bool)>,
}

impl Majority {
    /// Restores the horizon from the relay's own lease in `records`.
    pub fn new(
        now: Now,
        duration: LeaseDuration,
        own_id: RelayId,
        records: &mut RecordSet,
    ) -> Self {
        if let Some(horizon) = records.get_lease(own_id).map(|lease| lease.horizon) {
            records.set_horizon(horizon);
        }
        Self {
            duration,
            own_id,
            side: Side::Minority,
            heard_count: 0,
            member_count: 0,
            side_since: Duration::ZERO,
            running_time: Duration::ZERO,
            updated_at: now,
            counted_at: None,
            history: VecDeque::new(),
            table_at_step: (records.get_lease(own_id))
                .filter(|lease| duration.is_in_future(lease.signed_at_seconds, now.unix_ms))
                .map(|_| records.roster_table().clone()),
        }
    }

    pub fn is_in_majority(&self) -> bool {
        self.side == Side::Majority
    }

    /// Returns whether the horizon is current although this relay has run too briefly to advance it. Most relays
    /// have then been running for a whole lease, or were interrupted only for a moment.
    pub fn has_joined_running_network(&self, now: Now, records: &RecordSet) -> bool {
        let lag = (now.unix_ms / 1000).saturating_sub(records.horizon().lapsed_before_seconds);
        self.running_time < self.duration.get_majority_window() && lag <= self.compute_max_lag()
    }

    /// Returns how many seconds a horizon that advances is behind the clock at most.
    fn compute_max_lag(&self) -> u64 {
        self.duration.get_lifetime().as_secs() + 2 * self.duration.get_step_seconds()
    }

    pub fn running_time(&self) -> Duration {
        self.running_time
    }

    /// Advances the running time, and counts the leases if that can change anything. A relay that is not
    /// synchronized lacks renewals, so it leaves the horizon alone.
    pub fn update(&mut self, now: Now, records: &mut RecordSet, is_synchronized: bool) {
        let previous = std::mem::replace(&mut self.updated_at, now);
        self.running_time += (now.instant - previous.instant).min(MAX_UPDATE_INTERVAL);
        let clock_change = Duration::from_millis(now.unix_ms.abs_diff(previous.unix_ms));
        if clock_change > self.duration.get_tolerance() && self.is_in_majority() {
            self.side_since = self.running_time;
        }
        if clock_change > self.duration.get_tolerance() && now.unix_ms < previous.unix_ms {
            self.table_at_step = Some(records.roster_table().clone());
        }
        if !is_synchronized {
            self.counted_at = None;
            return;
        }
        let now_seconds = now.unix_ms / 1000;
        let step = now_seconds / self.duration.get_step_seconds();
        let revision = records.roster_table().revision();
        let is_current = self
            .counted_at
            .is_some_and(|(counted_step, counted_revision)| {
                counted_step == step && (self.is_in_majority() || counted_revision == revision)
            });
        if !is_current {
            self.counted_at = Some((step, revision));
            self.update_horizon(now_seconds, records);
        }
    }

    fn update_horizon(&mut self, now_seconds: u64, records: &mut RecordSet) {
        let lifetime = self.duration.get_lifetime();
        let limit = (now_seconds - now_seconds % self.duration.get_step_seconds())
            .saturating_sub(lifetime.as_secs());
        // A horizon from a clock that was ahead would settle later lapses early.
        (self.history.iter_mut()).for_each(|(_, seconds)| *seconds = limit.min(*seconds));
        let mut tally = self.count_leases(now_seconds, records);
        let (held, median) = (records.horizon(), tally.compute_median_horizon());
        let mut horizon = LeaseHorizon {
            lapsed_before_seconds: (held.lapsed_before_seconds.max(median.lapsed_before_seconds))
                .min(limit),
            settled_before_seconds: (held
                .settled_before_seconds
                .max(median.settled_before_seconds))
            .min(limit),
        };
        if records.set_horizon(horizon) {
            tally = self.count_leases(now_seconds, records);
        }
        let side = tally.get_side();
        (self.heard_count, self.member_count) = (tally.heard_count, tally.member_count);
        if std::mem::replace(&mut self.side, side) != side {
            self.side_since = self.running_time;
        }
        let time_on_side = self.running_time - self.side_since;
        let is_advancing = match side {
            Side::Majority => time_on_side >= lifetime || tally.is_most_advancing(),
            Side::Minority => time_on_side >= self.duration.get_minority_timeout(),
        };
        if side == Side::Majority && time_on_side >= lifetime {
            self.table_at_step = None;
        }
        if is_advancing {
            horizon.lapsed_before_seconds = limit;
        }
        if let Some(settled) = self.record_history(horizon.lapsed_before_seconds) {
            horizon.settled_before_seconds = horizon.settled_before_seconds.max(settled);
        }
        records.set_horizon(horizon);
    }

    /// Remembers `lapsed_before_seconds`, and returns a value of it that is older than any broadcast record.
    fn record_history(&mut self, lapsed_before_seconds: u64) -> Option<u64> {
        let now = self.running_time;
        if (self.history.back()).is_none_or(|&(time, _)| now - time >= HISTORY_INTERVAL) {
            self.history.push_back((now, lapsed_before_seconds));
        }
        let settled = (self.history).pop_front_if(|&mut (time, _)| now - time >= RECORD_LIFETIME);
        settled.map(|(_, seconds)| seconds)
    }

    fn count_leases(&self, now_seconds: u64, records: &RecordSet) -> Tally {
        let window = self.duration.get_majority_window();
        let heard_from_seconds = now_seconds.saturating_sub(window.as_secs());
        let max_lag = self.compute_max_lag();
        let create_view = |horizon: LeaseHorizon, seconds: u64| {
            let lag = seconds.saturating_sub(horizon.lapsed_before_seconds);
            (horizon, lag <= max_lag)
        };
        let mut tally = Tally::default();
        for relay in records.roster().relays() {
            let Some(entry) = records.roster_table().get_entry(relay.id()) else {
                continue;
            };
            match &entry.lease {
                // A relay of a new or upgraded network, which gets one window for its first lease.
                None => tally.member_count += usize::from(self.running_time >= window),
                Some(lease) if lease.standing == LeaseStanding::Member => {
                    tally.member_count += 1;
                    let lease_at_step = (self.table_at_step.as_ref())
                        .and_then(|table| table.get_lease(lease.relay));
                    if entry.get_version().lease >= Some(heard_from_seconds)
                        && lease_at_step != Some(lease)
                    {
                        tally.heard_count += 1;
                        if lease.relay != self.own_id {
                            (tally.views).push(create_view(lease.horizon, lease.signed_at_seconds));
                        }
                    }
                }
                Some(_) => {}
            }
        }
        // Otherwise a single liar would decide for a relay that hears nobody else.
        if records.get_lease(self.own_id).is_some() {
            (tally.views).push(create_view(records.horizon(), now_seconds));
        }
        tally
    }
}

impl Tally {
    fn get_side(&self) -> Side {
        if self.member_count == 0 || 2 * self.heard_count > self.member_count {
            Side::Majority
        } else {
            Side::Minority
        }
    }

    fn is_most_advancing(&self) -> bool {
        let advancing = self.views.iter().filter(|&&(_, is_advancing)| is_advancing);
        2 * advancing.count() > self.views.len()
    }

    /// Returns the horizon that more than half of the views have reached.
    fn compute_median_horizon(&self) -> LeaseHorizon {
        let compute_median = |get_seconds: fn(&LeaseHorizon) -> u64| {
            let mut values = Vec::from_iter(self.views.iter().map(|(view, _)| get_seconds(view)));
            match values.len() {
                0 => 0,
                length => *values.select_nth_unstable((length - 1) / 2).1,
            }
        };
        LeaseHorizon {
            lapsed_before_seconds: compute_median(|view| view.lapsed_before_seconds),
            settled_before_seconds: compute_median(|view| view.settled_before_seconds),
        }
    }
}
