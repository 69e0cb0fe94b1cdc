//! Bounds the handshakes in progress, so that dials that time out do not add to an overload.
//!
//! The limits count pending dials and not their rate: while dials succeed, as after a partition
//! heals, each slot is free again after two round trips.

use std::time::Duration;

use gust_log::RelayId;
use gust_wire::Instant;
use rustc_hash::FxHashMap;

/// Several round trips on the longest path.
const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout stays below the transport's 10 s.
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// With this many immediate redials pending, one more tests whether a longer timeout helps.
const PROBE_THRESHOLD: usize = 3;
const MIN_BACKOFF: Duration = Duration::from_secs(2);
/// The backoff is at most 32 s.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// How long a timeout makes the next dial of that relay a redial.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
enum DialKind {
    /// To a relay with no recent timeout.
    First,
    /// A redial with no backoff, which detects the end of a partition.
    Immediate,
    /// A redial after the backoff, with a timeout that an overloaded peer can meet.
    Delayed,
}

impl DialKind {
    /// Redials have limits of their own, so that unreachable relays cannot block the others.
    fn max_pending_count(self) -> usize {
        match self {
            Self::First => 256,
            Self::Immediate | Self::Delayed => 32,
        }
    }
}

/// The state of a relay whose latest dial or request timed out.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    timed_out_at: Instant,
    delayed_dial_count: u32,
    next_delayed_dial_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct DialBudget {
    /// The kind and start time of each dial in progress.
    pending: FxHashMap<RelayId, (DialKind, Instant)>,
    /// Indexed by [`DialKind`].
    pending_counts: [usize; 3],
    backoffs: FxHashMap<RelayId, Backoff>,
    /// Of the latest successful dial. Handshakes finish late in an overload, and never in a partition.
    handshake_duration: Duration,
}

impl DialBudget {
    pub fn can_dial(&self, now: Instant, relay: RelayId) -> bool {
        self.select_kind(now, relay).is_some()
    }

    /// Records a dial that [`Self::can_dial`] allowed, and returns its handshake timeout.
    pub fn start_dial(&mut self, now: Instant, relay: RelayId) -> Duration {
        self.end_dial(relay);
        let kind = self.select_kind(now, relay).unwrap_or(DialKind::Delayed);
        self.pending.insert(relay, (kind, now));
        self.pending_counts[kind as usize] += 1;
        if let (DialKind::Delayed, Some(backoff)) = (kind, self.backoffs.get_mut(&relay)) {
            backoff.delayed_dial_count += 1;
            let doublings = backoff.delayed_dial_count.min(MAX_BACKOFF_DOUBLINGS);
            backoff.next_delayed_dial_at =
                now + MAX_HANDSHAKE_TIMEOUT + MIN_BACKOFF * (1 << doublings);
            return MAX_HANDSHAKE_TIMEOUT;
        }
        (self.handshake_duration * 2).clamp(MIN_HANDSHAKE_TIMEOUT, MAX_HANDSHAKE_TIMEOUT)
    }

    /// Frees the slot of the pending dial of `relay`, if there is one.
    pub fn end_dial(&mut self, relay: RelayId) {
        if let Some((kind, _)) = self.pending.remove(&relay) {
            self.pending_counts[kind as usize] -= 1;
        }
    }

    pub fn record_success(&mut self, now: Instant, relay: RelayId) {
        if let Some(&(_, started_at)) = self.pending.get(&relay) {
            self.handshake_duration = now - started_at;
        }
        self.end_dial(relay);
        self.backoffs.remove(&relay);
    }

    /// Records that `relay` left a dial or a request unanswered.
    pub fn record_timeout(&mut self, now: Instant, relay: RelayId) {
        let backoff = self.backoffs.entry(relay).or_insert(Backoff {
            timed_out_at: now,
            delayed_dial_count: 0,
            next_delayed_dial_at: now + MIN_BACKOFF,
        });
        backoff.timed_out_at = now;
    }

    pub fn expire_timeouts(&mut self, now: Instant) {
        self.backoffs
            .retain(|_, backoff| now - backoff.timed_out_at < TIMEOUT_MEMORY);
    }

    fn select_kind(&self, now: Instant, relay: RelayId) -> Option<DialKind> {
        let count_pending = |kind: DialKind| self.pending_counts[kind as usize];
        let find_slot =
            |kind: DialKind| (count_pending(kind) < kind.max_pending_count()).then_some(kind);
        let Some(backoff) = self.backoffs.get(&relay) else {
            return find_slot(DialKind::First);
        };
        let immediate = find_slot(DialKind::Immediate);
        let delayed = find_slot(DialKind::Delayed).filter(|_| now >= backoff.next_delayed_dial_at);
        let needs_probe = count_pending(DialKind::Immediate) >= PROBE_THRESHOLD
            && count_pending(DialKind::Delayed) == 0;
        if needs_probe {
            delayed.or(immediate)
        } else {
            immediate.or(delayed)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gust_log::fixtures::derive_key;

    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Dials every relay that has no link, whenever the budget allows it.
    #[derive(Default)]
    struct Dialer {
        budget: DialBudget,
        now: Instant,
        /// The start time and timeout of each relay's pending dial.
        unconnected: BTreeMap<RelayId, Option<(Instant, Duration)>>,
    }

    impl Dialer {
        fn new(relay_count: u64) -> Self {
            Self {
                unconnected: (0..relay_count)
                    .map(|index| (create_id(index), None))
                    .collect(),
                ..Self::default()
            }
        }

        /// Returns the number of dials.
        fn run_for(&mut self, seconds: u64, handshake_duration: Duration) -> usize {
            let (budget, mut dial_count) = (&mut self.budget, 0);
            for _ in 0..seconds * 10 {
                let now = self.now + STEP;
                self.now = now;
                self.unconnected.retain(|&relay, dial| {
                    match *dial {
                        Some((start, _)) if now - start >= handshake_duration => {
                            budget.record_success(now, relay);
                            return false;
                        }
                        Some((start, timeout)) if now - start >= timeout => {
                            budget.record_timeout(now, relay);
                            budget.end_dial(relay);
                            *dial = None;
                        }
                        None if budget.can_dial(now, relay) => {
                            *dial = Some((now, budget.start_dial(now, relay)));
                            dial_count += 1;
                        }
                        _ => {}
                    }
                    true
                });
            }
            dial_count
        }
    }

    fn create_id(index: u64) -> RelayId {
        derive_key("relay", index).public_key().into()
    }

    #[test]
    fn redials_are_bounded_and_do_not_block_first_dials() {
        let mut dialer = Dialer::new(1000);
        dialer.run_for(20, Duration::MAX);
        let dial_count = dialer.run_for(60, Duration::MAX);
        assert!(dial_count <= 24 * 60, "dial_count is {dial_count}");
        assert!(dialer.budget.can_dial(dialer.now, create_id(1000)));
    }

    #[test]
    fn handshake_timeout_grows_until_slow_handshakes_finish() {
        for relay_count in [5, 200] {
            let mut dialer = Dialer::new(relay_count);
            dialer.run_for(90, Duration::from_secs(5));
            assert_eq!(dialer.unconnected.len(), 0);
        }
    }

    #[test]
    fn backoff_does_not_delay_recovery_after_a_partition() {
        let mut dialer = Dialer::new(200);
        dialer.run_for(120, Duration::MAX);
        dialer.run_for(2, STEP);
        assert_eq!(dialer.unconnected.len(), 0);
    }
}
