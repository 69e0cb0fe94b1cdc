//! Gathers the evidence on the push home from the recent parts, and replaces it.

use std::time::Duration;

use gust_wire::{ConnectionId, Instant, Outbox};

use super::entry::{TransferKind, judge_forwarding};
use super::{COPY_INTERVAL, COPY_TIMEOUT, Delivery, iter_pushed};
use crate::publisher::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, Homes};
use crate::publisher::push_home::{
    Forwarding, PushHome, WITHHOLDING_PENALTY, is_answering, rank_candidate,
};

/// No part has spread for this long only if the first failover has failed too.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(900);
/// Most that slow forwarding extends the timeouts of a push home.
const MAX_SPREAD_TIME: Duration = Duration::from_secs(1);
/// An acknowledgement that is this much later than a round trip suggests a failover.
const PING_DELAY: Duration = Duration::from_millis(100);
/// After an outage a substitute may accept first. The swarm looks for the stream at the homes, so
/// the push waits this long for one that has connected.
const HOME_ACCEPTANCE_TIMEOUT: Duration = Duration::from_millis(300);
/// Round trips in which TCP slow start delivers the first 200 KB of a backlog.
const BACKLOG_ROUND_TRIP_COUNT: u32 = 4;
/// Longest wait for a nearer home. Relays that restart together accept within this time.
const MAX_NEARER_HOME_DELAY: Duration = Duration::from_millis(500);
/// Time for the other homes to accept after the first has returned, so that the best one is chosen.
const RETURN_DELAY: Duration = Duration::from_millis(300);

impl Delivery {
    /// Returns how long the newest part took to spread. If all homes are overloaded, the next push
    /// home is as slow as the last, and must not be replaced for that.
    pub(super) fn measure_spread_time(&self) -> Duration {
        let mut times = self
            .entries
            .iter()
            .filter_map(|entry| Some(entry.spread?.seen_at - entry.held_since?));
        times.next_back().unwrap_or_default().min(MAX_SPREAD_TIME)
    }

    /// Returns whether homes acknowledge the parts but pass none on. If they did (`was_starved`), that
    /// lasts until a push home is proven: the parts may spread only through the added substitutes.
    pub fn is_starved(&self, now: Instant, was_starved: bool) -> bool {
        if was_starved
            && self
                .push_home
                .as_ref()
                .is_some_and(|home| !home.is_proven(now))
        {
            return true;
        }
        let spread_times = self.entries.iter().filter_map(|entry| entry.spread);
        let spread_at = spread_times.map(|spread| spread.seen_at).max();
        self.push_home.is_some()
            && self.entries.iter().any(|entry| {
                entry.held_since > spread_at
                    && entry
                        .held_since
                        .is_some_and(|instant| now - instant >= STARVATION_TIMEOUT)
            })
    }

    /// Returns whether the homes may still be moving to a new push home.
    pub fn is_in_handover(&self, now: Instant) -> bool {
        let push_home = self.push_home.as_ref();
        push_home.is_some_and(|push_home| !push_home.is_established(now))
    }

    /// Pings every home once when the push home falls silent, so that a failover chooses among the
    /// running ones. Their acknowledgements do not tell: the most distant home's arrive last.
    pub(super) fn ping_candidates(&self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        let Some(push_home) = self
            .push_home
            .as_ref()
            .and_then(|push_home| homes.get(push_home.connection))
        else {
            return;
        };
        let iter_pushes = || iter_pushed(&self.entries, push_home.connection).map(|(_, push)| push);
        let Some(oldest) = iter_pushes().find(|push| push.acknowledged_at.is_none()) else {
            return;
        };
        let silent_since = iter_pushes()
            .filter_map(|push| push.acknowledged_at)
            .fold(oldest.sent_at, Instant::max);
        if now - silent_since < push_home.estimate_round_trip() + PING_DELAY {
            return;
        }
        for home in homes.iter_accepted_mut() {
            if home
                .latest_ping
                .is_none_or(|ping| ping.sent_at < silent_since)
            {
                home.send_ping(now, outbox);
            }
        }
    }

    /// Replaces the push home if it is missing, faulty, suspected or slower than another home.
    pub(super) fn update_push_home(&mut self, now: Instant, homes: &mut Homes) {
        let is_working = self.check_push_home(now, homes);
        let current = self.push_home.as_ref();
        if is_working
            && let Some(home) = current.and_then(|current| find_returned_home(now, current, homes))
        {
            home.awaiting_since = None;
            self.push_home = Some(PushHome::new(now, home, current));
            return;
        }
        let is_suspected = current
            .and_then(|push_home| homes.get(push_home.connection))
            .is_some_and(|home| home.reputation.is_suspected());
        if is_working && !is_suspected && !current.is_some_and(PushHome::is_late) {
            return;
        }
        let is_eligible = |home: &&Home| {
            let is_faster = current.is_some_and(|push_home| push_home.is_slower_than(home));
            let is_healthy =
                !home.is_substitute() && home.is_faultless() && !home.reputation.is_slow();
            !is_working || is_healthy && (is_suspected || is_faster)
        };
        let candidates = homes.iter_responsive(now).filter(is_eligible);
        let best = candidates.min_by_key(|home| {
            (
                home.reputation.is_slow(),
                rank_candidate(now, home, judge_forwarding(&self.entries, now, home)),
            )
        });
        let is_new_substitute = |home: &Home| {
            home.is_substitute() && home.accepted_at > Some(now - HOME_ACCEPTANCE_TIMEOUT)
        };
        let is_premature = current.is_none()
            && best.is_some_and(|home| {
                is_new_substitute(home) && homes.has_connecting_home()
                    || awaits_nearer_home(now, home, homes)
            });
        if is_premature || is_working && best.is_none() {
            return;
        }
        self.push_home = best.map(|home| PushHome::new(now, home, current));
        if best.is_some_and(Home::is_substitute) {
            // The substitute must stay for as long as the homes that it bypasses are not retried.
            for home in homes.iter_accepted_mut() {
                if judge_forwarding(&self.entries, now, home) == Forwarding::NotSeen {
                    home.reputation.record_suspicion(now);
                }
            }
        }
    }

    /// Returns whether the push home works, and records its fault if it does not.
    fn check_push_home(&mut self, now: Instant, homes: &mut Homes) -> bool {
        let Some(connection) = self.push_home.as_ref().map(|home| home.connection) else {
            return false;
        };
        let delivered_sent_at = self.find_latest_delivery();
        let overtaken_at = self.find_overtaking_time(now, connection);
        let iter_peers = || {
            homes
                .iter_responsive(now)
                .filter(|home| home.connection != connection)
        };
        let has_answering_peer = iter_peers().any(|home| is_answering(now, home));
        let is_on_trial = self
            .push_home
            .as_ref()
            .is_some_and(|home| home.is_on_trial(now));
        let has_forwarding_peer = is_on_trial
            && iter_peers().any(|home| {
                !home.reputation.is_slow()
                    && !home.reputation.is_suspected()
                    && judge_forwarding(&self.entries, now, home) == Forwarding::Seen
            });
        let spread_time = self.measure_spread_time();
        let peer_round_trip = iter_peers()
            .map(Home::estimate_round_trip)
            .min()
            .unwrap_or_default();
        let has_peers_since = iter_peers()
            .filter_map(|home| home.accepted_at)
            .min()
            .unwrap_or(now);
        let (Some(push_home), Some(home)) = (&mut self.push_home, homes.get_mut(connection)) else {
            return false;
        };
        let mut oldest_sent_at = None;
        for (entry, push) in iter_pushed(&self.entries, connection) {
            match push.acknowledged_at {
                None => oldest_sent_at = oldest_sent_at.or(Some(push.sent_at)),
                // The homes that were sent a copy cannot show that this part spread.
                Some(instant)
                    if entry.holders.len() > 1 && push_home.has_forwarded_since(instant) => {}
                Some(instant) if instant > has_peers_since && entry.spread.is_none() => {
                    let is_overtaken = Some(instant) < overtaken_at;
                    let spread_time = peer_round_trip.max(spread_time * u32::from(!is_overtaken));
                    push_home.check_forwarding(now, instant, spread_time, is_overtaken)
                }
                Some(_) => {}
            }
        }
        // Each acknowledgement opens the window for an instant.
        let is_window_full = self
            .window_full_at
            .is_some_and(|instant| now - instant < COPY_INTERVAL);
        let is_outpaced = |sent_at| Some(sent_at + COPY_TIMEOUT) <= delivered_sent_at;
        if oldest_sent_at.is_some_and(is_outpaced) {
            push_home.reset_backoff();
        }
        push_home.check_progress(
            now,
            oldest_sent_at,
            is_window_full,
            has_answering_peer,
            home,
        );
        if has_forwarding_peer && judge_forwarding(&self.entries, now, home) != Forwarding::Seen {
            push_home.end_trial();
        }
        let is_working = home.is_responsive(now) && !push_home.is_faulty();
        push_home.update_reputation(now, is_working, &mut home.reputation);
        if !is_working && has_answering_peer && push_home.is_behind() {
            home.reputation.set_slow(now, true);
        }
        is_working
    }

    /// Returns the latest time at which a home other than `connection` was sent a part that it has
    /// since passed on.
    fn find_overtaking_time(&self, now: Instant, connection: ConnectionId) -> Option<Instant> {
        let times = self.entries.iter().filter_map(|entry| {
            let spread = entry
                .spread
                .filter(|spread| now - spread.seen_at >= COPY_INTERVAL)?;
            let forwarder = spread.forwarder.filter(|&other| other != connection)?;
            // A hedged part may just as well have spread from the push home, late.
            let transfer = entry.find_transfer(forwarder)?;
            (transfer.kind != TransferKind::Hedge).then_some(transfer.sent_at)
        });
        times.max()
    }
}

/// Returns a home to take the push from a substitute, if most of the homes in reach have returned and
/// get no parts. After a partition they need seconds to find a substitute deep in the storage order.
fn find_returned_home<'a>(
    now: Instant,
    current: &PushHome,
    homes: &'a mut Homes,
) -> Option<&'a mut Home> {
    homes
        .get(current.connection)
        .filter(|home| home.is_substitute())?;
    let iter_homes = || {
        let accepted = homes.iter_accepted();
        accepted.filter(|home| !home.is_substitute() && !home.reputation.is_suspected())
    };
    let returned = || {
        iter_homes().filter(|home| {
            home.supplied_at.is_none()
                && !home.was_push_home
                && home.accepted_at <= Some(now - RETURN_DELAY)
        })
    };
    let supplied =
        iter_homes().filter(|home| home.supplied_at > Some(now - ACKNOWLEDGEMENT_TIMEOUT));
    if returned().count() <= supplied.count() {
        return None;
    }
    let best = returned()
        .filter(|home| {
            !home.is_draining
                && !home.reputation.is_slow()
                && home.reputation.fault_count() < WITHHOLDING_PENALTY
        })
        .min_by_key(|home| rank_candidate(now, home, Forwarding::Untested))?;
    homes.get_mut(best.connection)
}

/// Returns whether a home that has yet to accept would still take a backlog sooner than `home`.
fn awaits_nearer_home(now: Instant, home: &Home, homes: &Homes) -> bool {
    homes
        .find_connecting_round_trip()
        .is_some_and(|round_trip| {
            let gain =
                home.estimate_round_trip().saturating_sub(round_trip) * BACKLOG_ROUND_TRIP_COUNT;
            home.accepted_at > Some(now - gain.min(MAX_NEARER_HOME_DELAY))
        })
}
