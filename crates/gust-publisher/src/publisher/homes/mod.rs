//! Links to the channel's homes, and the walk along the storage order that replaces failed ones.
//!
//! A silent link stays open and is sent nothing more, so a relay that was only paused resumes
//! without a handshake. A second connection replaces it if that completes first.

mod dialer;
mod home;
mod reputation;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    Advertisement, HOME_COUNT, RelayId, SAVED_DOMAIN_COUNT, SEARCHED_RANK_COUNT, SessionKey,
    count_domains,
};
use gust_wire::{ConnectionId, IngestMessage, Instant, Outbox, RetryBudget};
use smallvec::SmallVec;

pub(super) use self::dialer::LinkFailure;
use self::dialer::{Attempt, Dialer};
use self::home::SUBSTITUTE_PENALTY;
pub(super) use self::home::{Home, Role};
use self::reputation::Reputation;
use super::copy_target::{CopyBacklog, Redundancy};
use super::output::Output;
use crate::PublisherPhase;
use crate::discovery::REQUEST_TIMEOUT;

/// A relay that neither answers nor accepts for this long gets a substitute.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// Time for the silent links to answer after a new connection has shown that an outage is over.
const RESUME_DELAY: Duration = Duration::from_millis(100);
/// Most links, each of which costs one header per part. Only a missing domain gets further ones.
const MAX_LINK_COUNT: usize = 12;
/// Pending dials that count as one home while most homes are out of reach, as most relays then are,
/// and as one copy after the end of the broadcast.
const PARTITION_DIAL_FACTOR: usize = 3;
/// Relays that answer and do not store, after which a broadcast seeks no further copy. The cause is then
/// most likely an overload or the homes.
const MAX_STORAGE_FAILURE_COUNT: usize = 3;
/// A link stays this long after it is no longer needed, to deliver its receipts.
const SURPLUS_DURATION: Duration = Duration::from_secs(2);
/// Homes added when the stream does not reach other relays, and how long they stay.
const EXTRA_HOME_STEP: usize = 2;
const EXTRA_HOME_DURATION: Duration = Duration::from_secs(600);
/// For this long before and after an outage, relays that pass nothing on are taken to be overloaded.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// All links to homes. Only the methods that name holders also return the links with [`Role::Storage`].
#[derive(Debug)]
pub(super) struct Homes {
    /// Proves to each relay that the link is the publisher's.
    key: SessionKey,
    /// See [`crate::PublisherConfig::uses_wide_storage`].
    uses_wide_storage: bool,
    redundancy: Redundancy,
    /// The roster's size as of earlier runs and the network file, until a quorum has confirmed the order.
    min_relay_count: usize,
    /// The length of the bootstrap list until then. It may name relays that have left, so it only adds copies.
    bootstrap_count: usize,
    backlog: CopyBacklog,
    links: Vec<Home>,
    dialer: Dialer,
    /// The storage order as of the last walk, and the relays that the walk needed.
    order: Vec<RelayId>,
    needed: BTreeMap<RelayId, Role>,
    /// Those of relays without a link.
    reputations: BTreeMap<RelayId, Reputation>,
    /// The relays of `order` that have ever accepted the channel.
    acceptors: BTreeSet<RelayId>,
    extra_count: usize,
    extra_until: Instant,
    /// When the network was last in reach, unless it has never been.
    reachable_at: Option<Instant>,
    /// The latest outage, extended at both ends.
    recovery: Range<Instant>,
    phase: PublisherPhase,
}

impl Homes {
    pub fn new(key: SessionKey, uses_wide_storage: bool, rng: Rng) -> Self {
        Self {
            key,
            uses_wide_storage,
            redundancy: Redundancy::default(),
            min_relay_count: 0,
            bootstrap_count: 0,
            backlog: CopyBacklog::default(),
            links: Vec::new(),
            dialer: Dialer::new(rng),
            order: Vec::new(),
            needed: BTreeMap::new(),
            reputations: BTreeMap::new(),
            acceptors: BTreeSet::new(),
            extra_count: 0,
            extra_until: Instant::default(),
            reachable_at: None,
            recovery: Range::default(),
            phase: PublisherPhase::Starting,
        }
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Home> {
        (self.get_holder(connection)).filter(|home| home.role() == Role::Delivery)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Home> {
        (self.get_holder_mut(connection)).filter(|home| home.role() == Role::Delivery)
    }

    pub fn iter_accepted(&self) -> impl Iterator<Item = &Home> {
        (self.iter_accepted_holders()).filter(|home| home.role() == Role::Delivery)
    }

    pub fn iter_accepted_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        (self.iter_accepted_holders_mut()).filter(|home| home.role() == Role::Delivery)
    }

    pub fn iter_delivery_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        (self.links.iter_mut()).filter(|home| home.role() == Role::Delivery)
    }

    pub fn iter_responsive(&self, now: Instant) -> impl Iterator<Item = &Home> + Clone {
        (self.iter_holders(now)).filter(|home| home.role() == Role::Delivery)
    }

    pub fn get_holder(&self, connection: ConnectionId) -> Option<&Home> {
        self.links.iter().find(|home| home.connection == connection)
    }

    pub fn get_holder_mut(&mut self, connection: ConnectionId) -> Option<&mut Home> {
        (self.links.iter_mut()).find(|home| home.connection == connection)
    }

    pub fn iter_accepted_holders(&self) -> impl Iterator<Item = &Home> {
        self.links.iter().filter(|home| home.is_accepted())
    }

    pub fn iter_accepted_holders_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        self.links.iter_mut().filter(|home| home.is_accepted())
    }

    /// Returns the responsive links of both roles.
    pub fn iter_holders(&self, now: Instant) -> impl Iterator<Item = &Home> + Clone {
        (self.links.iter()).filter(move |home| home.is_responsive(now))
    }

    pub fn count_known_relays(&self) -> usize {
        self.order.len()
    }

    /// Returns the redundancy as of the last walk.
    pub fn redundancy(&self) -> Redundancy {
        self.redundancy
    }

    pub fn set_min_relay_count(&mut self, relay_count: usize, bootstrap_count: usize) {
        self.min_relay_count = relay_count;
        self.bootstrap_count = bootstrap_count;
    }

    /// Returns whether the order lacks expected relays, which colluders may have omitted in a partition.
    pub fn is_order_short(&self) -> bool {
        self.order.len() < self.min_relay_count
    }

    pub fn set_backlog(&mut self, backlog: CopyBacklog) {
        self.backlog = backlog;
    }

    pub fn set_phase(&mut self, phase: PublisherPhase) {
        self.phase = phase;
    }

    /// Returns the latest failure of each relay that has stored nothing since.
    pub fn iter_failures(&self) -> impl Iterator<Item = LinkFailure> {
        self.dialer.iter_failures()
    }

    /// Returns whether refusals show more than that some operators block the channel: all ranks were tried,
    /// none is only busy, and most relays that had accepted it, if any, now refuse too.
    pub fn is_denial_conclusive(&self, is_order_truncated: bool) -> bool {
        let get_failure = |&relay: &RelayId| self.dialer.get_failure(relay);
        let is_excluded = |relay| !matches!(get_failure(relay), None | Some(LinkFailure::Busy(_)));
        let failures = self.acceptors.iter().filter_map(get_failure);
        let denial_count = failures
            .filter(|&failure| failure == LinkFailure::NotAdmitted)
            .count();
        !is_order_truncated
            && self.order.iter().all(is_excluded)
            && (self.acceptors.is_empty() || 2 * denial_count > self.acceptors.len())
    }

    /// Returns whether most of the five homes are out of reach, or one of them and every third
    /// domain, as they are in a partition.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        let responsive = self.iter_responsive(now);
        let home_count = responsive.clone().filter(|home| !home.is_substitute());
        let home_count = home_count.count();
        let domain_count = count_domains(responsive.map(|home| home.relay.domain()));
        home_count <= HOME_COUNT / 2 || home_count < HOME_COUNT && domain_count < SAVED_DOMAIN_COUNT
    }

    /// Returns whether an outage is in progress or has only just ended.
    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.recovery.end
    }

    /// Returns whether relays should be spared short parts: most homes lack CPU time, or have an outage to catch
    /// up on. Two colluders cannot add that delay. See `journal/long-parts-under-load.md`.
    pub fn needs_long_parts(&self, now: Instant) -> bool {
        let responsive = self.iter_responsive(now);
        let min_busy_count = responsive.clone().count().clamp(1, HOME_COUNT / 2 + 1);
        self.is_recovering(now) || responsive.filter(|home| home.is_busy).count() >= min_busy_count
    }

    /// Raises the number of homes, because the present ones do not pass the stream on. If the new
    /// ones then have to request parts, the push moves from `primary` straight to them.
    pub fn add_extra_homes(&mut self, now: Instant, primary: Option<ConnectionId>) {
        self.extra_count = (self.extra_count + EXTRA_HOME_STEP).min(HOME_COUNT);
        self.extra_until = now + EXTRA_HOME_DURATION;
        for home in self.iter_accepted_mut() {
            if Some(home.connection) != primary {
                let delay = home.reputation.delay() + 2 * SUBSTITUTE_PENALTY;
                home.reputation.set_delay(now, delay);
            }
        }
    }

    pub fn handle_connected(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) {
        self.dialer.handle_connected(now, connection);
        self.open_links(now, outbox);
    }

    /// The first acceptance after an outage suggests that the homes are back too. Their pending
    /// attempts start over, since TCP repeats a SYN only after seconds.
    pub fn handle_accepted(&mut self, now: Instant, connection: ConnectionId, outbox: &mut Outbox) {
        if self.iter_responsive(now).next().is_none() {
            let homes = &self.order[..self.order.len().min(HOME_COUNT)];
            let is_stale = |attempt: &Attempt| {
                homes.contains(&attempt.relay.id())
                    && attempt.is_retry
                    && attempt.connected_at.is_none()
                    && Some(attempt.opened_at)
                        < self
                            .links
                            .iter()
                            .find(|home| home.connection == connection)
                            .map(Home::opened_at)
            };
            for attempt in self.dialer.take_attempts(is_stale) {
                outbox.close(attempt.connection);
            }
            for &relay in homes {
                self.dialer.expedite_retry(now, relay);
            }
        }
        let channel = self.key.delegation.channel;
        if let Some(home) = self.get_holder_mut(connection) {
            home.accept(now);
            if home.role() == Role::Storage {
                outbox.send_control(connection, IngestMessage::Follow(channel));
            }
            let relay = home.relay.id();
            self.acceptors.insert(relay);
        }
    }

    /// Clears the failures of a relay that has stored a segment.
    pub fn clear_failures(&mut self, relay: RelayId) {
        self.dialer.retain_failures(|other| other != relay);
    }

    /// Does not count `duration`, for which the publisher itself did not run, against any relay.
    pub fn excuse_silence(&mut self, duration: Duration) {
        let links = self.links.iter_mut();
        links.for_each(|home| home.excuse_silence(duration));
    }

    /// Closes a link or an attempt, and delays the next attempt to reach its relay.
    pub fn fail_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        failure: LinkFailure,
        outbox: &mut Outbox,
    ) {
        let mut relay = self.get_holder(connection).map(|home| home.relay.id());
        (self.dialer).close_idle_connections(|_, idle| idle == connection, outbox);
        self.remove_links(now, |home| home.connection == connection, outbox);
        let is_match = |attempt: &Attempt| attempt.connection == connection;
        for attempt in self.dialer.take_attempts(is_match) {
            outbox.close(connection);
            relay = Some(attempt.relay.id());
        }
        if let Some(relay) = relay {
            let rank = self.find_rank(relay);
            self.dialer.record_failure(now, relay, rank, failure);
        }
    }

    /// Delays the next attempt to reach a relay that has answered that it is busy. A link that it has never accepted
    /// stays open for that attempt, since handshakes would take the CPU time that the relay lacks.
    pub fn handle_busy(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        retry_after: Duration,
        outbox: &mut Outbox,
    ) {
        let failure = LinkFailure::Busy(retry_after);
        let is_new = |home: &mut Home| home.connection == connection && !home.is_accepted();
        let Some(home) = self.links.extract_if(.., is_new).next() else {
            return self.fail_link(now, connection, failure, outbox);
        };
        let relay = home.relay.id();
        self.reputations.insert(relay, home.reputation);
        (self.dialer).keep_connection(relay, connection, home.round_trip(), outbox);
        (self.dialer).record_failure(now, relay, self.find_rank(relay), failure);
    }

    /// Closes the link to an expelled relay, so that its receipts no longer count.
    pub fn remove_relay(&mut self, now: Instant, relay: RelayId, outbox: &mut Outbox) {
        self.needed.remove(&relay);
        self.remove_links(now, |home| home.relay.id() == relay, outbox);
    }

    /// Closes the links that the last walk did not need, so that their receipts no longer count.
    pub fn close_surplus_links(&mut self, now: Instant, outbox: &mut Outbox) {
        let needed = self.needed.clone();
        self.remove_links(now, |home| !needed.contains_key(&home.relay.id()), outbox);
    }

    pub fn close_links(&mut self, now: Instant, outbox: &mut Outbox) {
        self.remove_links(now, |_| true, outbox);
        for attempt in self.dialer.take_attempts(|_| true) {
            outbox.close(attempt.connection);
        }
        self.dialer.close_idle_connections(|_, _| true, outbox);
        self.dialer.retain_failures(|_| false);
    }

    /// Keeps links to the first relays of `order`, as far as it takes for five in three domains to
    /// work, and to `other_homes`. Returns whether `order` is long enough for that.
    pub fn maintain_links(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        other_homes: &[RelayId],
        budget: &mut RetryBudget,
        output: &mut Output,
    ) -> bool {
        let outbox = &mut output.outbox;
        self.order = order.iter().map(|relay| relay.id()).collect();
        let min_relay_count = self.min_relay_count.max(self.bootstrap_count);
        self.redundancy = Redundancy::new(order, min_relay_count, self.uses_wide_storage);
        let is_expired =
            |home: &&Home| !home.is_accepted() && home.measure_silence(now) >= REQUEST_TIMEOUT;
        while let Some(connection) = (self.links.iter().find(is_expired))
            .map(|home| home.connection)
            .or(self.dialer.find_expired(now))
        {
            self.fail_link(now, connection, LinkFailure::Transient, outbox);
        }
        self.track_outage(now);
        for index in 0..self.links.len() {
            // The first answers to a lookup may have omitted the relays that rank above it.
            let rank = self.find_rank(self.links[index].relay.id());
            let home = &mut self.links[index];
            home.set_rank(rank);
            // Its certified domain may have changed.
            if let Some(relay) = order.get(rank).filter(|relay| relay.replaces(&home.relay)) {
                home.relay = relay.clone();
            }
            home.reputation.expire_evidence(now);
            // A home that lacks the parts has nothing to acknowledge, and is not silent for that.
            if home.is_accepted() && home.measure_silence(now) >= SILENCE_TIMEOUT / 2 {
                home.send_ping(now, now, outbox);
            }
        }
        if self.iter_responsive(now).next().is_none() {
            self.dialer
                .poll_homes(now, &self.order[..order.len().min(HOME_COUNT)]);
        }
        self.extra_count *= usize::from(now < self.extra_until);
        let is_sufficient = self.walk_order(now, order, budget, output)
            && other_homes.iter().all(|id| self.order.contains(id));
        for relay in order
            .iter()
            .filter(|relay| other_homes.contains(&relay.id()))
        {
            self.needed.insert(relay.id(), Role::Delivery);
            match (self.links.iter_mut()).find(|home| home.relay.id() == relay.id()) {
                Some(home) => {
                    home.assign_delivery(now, self.key.delegation.channel, &mut output.outbox)
                }
                None => _ = self.dialer.dial_relay(now, relay, budget, output),
            }
        }
        self.add_storage_links(now, order, budget, output);
        self.open_links(now, &mut output.outbox);
        let is_surplus = |home: &Home| now - home.needed_at() >= SURPLUS_DURATION;
        self.remove_links(now, is_surplus, &mut output.outbox);
        let is_unneeded = |id, _| !self.needed.contains_key(&id);
        (self.dialer).close_idle_connections(is_unneeded, &mut output.outbox);
        self.dialer.retain_failures(|id| self.order.contains(&id));
        self.reputations.retain(|id, _| self.order.contains(id));
        self.acceptors.retain(|id| self.order.contains(id));
        is_sufficient
    }

    /// A suspicion keeps substitutes for minutes. After an outage every channel would have some.
    fn track_outage(&mut self, now: Instant) {
        // Three colluders cannot feign either sign.
        let slow_count = self
            .iter_accepted()
            .filter(|home| home.is_slow(now))
            .count();
        if self.iter_responsive(now).count() > 1 && slow_count < HOME_COUNT - 1 {
            self.reachable_at = Some(now);
        } else if let Some(reachable_at) = self.reachable_at {
            if !self.is_recovering(now) {
                self.recovery.start = reachable_at - RECOVERY_DURATION;
            }
            self.recovery.end = now + RECOVERY_DURATION;
        }
        if self.is_recovering(now) {
            if self.extra_until >= self.recovery.start + EXTRA_HOME_DURATION {
                self.extra_count = 0;
            }
            let linked = self.links.iter_mut().map(|home| &mut home.reputation);
            for reputation in linked.chain(self.reputations.values_mut()) {
                reputation.forget_suspicion(self.recovery.start);
            }
        }
    }

    /// Relays that failed are retried but not counted, so the stream returns to the top ranks,
    /// where the swarm looks for it, without waiting for them.
    fn walk_order(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        budget: &mut RetryBudget,
        output: &mut Output,
    ) -> bool {
        let is_cut_off = self.iter_responsive(now).count() < SAVED_DOMAIN_COUNT;
        let mut quorum = Quorum::default();
        let (mut link_count, mut pending_count) = (0, 0);
        let (mut has_busy_home, mut has_full_substitute) = (false, false);
        self.needed.clear();
        for (rank, relay) in order.iter().enumerate() {
            // One suspected home is tolerated, since replacing it would add a copy of the stream to
            // half of all channels. Suspicion adds only relays where the swarm looks first.
            let suspected_count = quorum.suspected_count * usize::from(rank < 2 * HOME_COUNT);
            let target_count = HOME_COUNT + self.extra_count.max(suspected_count.saturating_sub(1));
            let needs_count = quorum.relay_count < target_count && link_count < MAX_LINK_COUNT;
            // If the first relays answer and none stores, the next ones are most likely overloaded too.
            let is_overloaded =
                has_busy_home || !is_cut_off && link_count > HOME_COUNT && quorum.relay_count == 0;
            if !needs_count && quorum.has_enough_domains()
                || link_count >= MAX_LINK_COUNT + HOME_COUNT
                || is_overloaded && rank >= 2 * HOME_COUNT
                || has_full_substitute && rank >= SEARCHED_RANK_COUNT
            {
                return true;
            }
            if !needs_count && quorum.expected_domains.contains(&relay.domain()) {
                continue;
            }
            let linked = self.links.iter().find(|home| home.relay.id() == relay.id());
            let reputation = linked
                .map(|home| &home.reputation)
                .or(self.reputations.get(&relay.id()));
            // Only a storage order that exceeds the limit on links needs those of full relays closed.
            if rank >= HOME_COUNT
                && order.len() > 2 * HOME_COUNT
                && reputation.is_some_and(|reputation| reputation.is_full(now))
            {
                has_full_substitute = true;
                continue;
            }
            // If the surviving homes withhold the stream, it waits for this one's substitute.
            let has_missed_ping = linked.is_some_and(|home| {
                let peers = self.links.iter();
                peers.filter(|peer| home.has_missed_ping(now, peer)).count() >= 2
            });
            self.needed.insert(relay.id(), Role::Delivery);
            let mut link = (self.links.iter_mut()).find(|home| home.relay.id() == relay.id());
            link.iter_mut().for_each(|home| {
                home.assign_delivery(now, self.key.delegation.channel, &mut output.outbox)
            });
            link_count += usize::from(link.is_some());
            let is_recent = |opened_at| now - opened_at < SILENCE_TIMEOUT;
            let is_pending = match &link {
                Some(home) if home.measure_silence(now) < REQUEST_TIMEOUT => {
                    !home.is_accepted() && is_recent(home.opened_at())
                }
                // TCP recovers slowly from an outage.
                _ => (self.dialer.dial_relay(now, relay, budget, output)).is_some_and(|attempt| {
                    link.is_none() && !attempt.is_retry && is_recent(attempt.opened_at)
                }),
            };
            let usable = link.filter(|home| {
                !has_missed_ping && home.is_responsive(now) && home.reputation.is_storing(now)
            });
            pending_count += usize::from(is_pending);
            if usable.is_some() || is_pending && rank < HOME_COUNT {
                quorum.relay_count += 1;
                quorum.expected_domains.push(relay.domain());
                quorum.confirmed_domains.push(relay.domain());
                quorum.suspected_count +=
                    usize::from(usable.is_some_and(|home| home.reputation.is_suspected()));
            } else if self.dialer.is_busy(relay.id()) && rank < HOME_COUNT {
                // A channel costs the network twice as much away from its homes, so a busy home gets
                // a substitute only for its domain, and only a near one.
                quorum.relay_count += 1;
                has_busy_home = true;
            } else if is_pending && (!is_cut_off || pending_count % PARTITION_DIAL_FACTOR == 0) {
                quorum.relay_count += 1;
                quorum.expected_domains.push(relay.domain());
            }
        }
        quorum.relay_count >= HOME_COUNT && quorum.has_enough_domains()
    }

    /// Links further relays with [`Role::Storage`], until the preferred copies have links. During the broadcast they
    /// are only the copies beyond the fifth, and none is added in an outage. After it, or once copies fill the spool, they also
    /// replace busy homes.
    fn add_storage_links(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        budget: &mut RetryBudget,
        output: &mut Output,
    ) {
        let has_ended = match self.phase {
            PublisherPhase::Stopped => return,
            PublisherPhase::Starting if !self.backlog.lacks_copies => return,
            PublisherPhase::Starting | PublisherPhase::Live => {
                self.backlog.lacks_copies && self.backlog.is_filling
            }
            PublisherPhase::Saving => true,
        };
        let is_usable = |home: &Home| home.is_responsive(now) && home.reputation.is_storing(now);
        let usable_count = (self.links.iter())
            .filter(|home| is_usable(home) && self.needed.contains_key(&home.relay.id()))
            .count();
        let home_count = usable_count.max(HOME_COUNT * usize::from(!has_ended));
        let has_shards = self.redundancy.uses_shards() && !self.backlog.has_expired_shards;
        let target = self.redundancy.get_copy_target(has_shards);
        let mut missing_count = target.preferred_count.saturating_sub(home_count);
        let can_dial = self.iter_responsive(now).count() >= SAVED_DOMAIN_COUNT
            && (has_ended || !self.is_recovering(now));
        let (mut pending_count, mut failure_count) = (0, 0);
        for relay in order {
            let id = relay.id();
            if missing_count == 0 || failure_count >= MAX_STORAGE_FAILURE_COUNT && !has_ended {
                return;
            }
            let link = self.links.iter_mut().find(|home| home.relay.id() == id);
            let reputation =
                (link.as_ref().map(|home| &home.reputation)).or(self.reputations.get(&id));
            if self.needed.contains_key(&id)
                || reputation.is_some_and(|reputation| reputation.is_full(now))
            {
                continue;
            }
            self.needed.insert(id, Role::Storage);
            failure_count += usize::from(self.dialer.is_busy(id));
            let link = link.filter(|home| !can_dial || home.measure_silence(now) < REQUEST_TIMEOUT);
            let is_recent = |opened_at| now - opened_at < SILENCE_TIMEOUT;
            let is_pending = match link {
                Some(home) => {
                    // A former substitute delivers for as long as it would have stayed open.
                    if home.role() == Role::Storage || now - home.needed_at() >= SURPLUS_DURATION {
                        home.assign_storage(now, self.key.delegation.channel, &mut output.outbox);
                    }
                    missing_count -= usize::from(is_usable(home));
                    failure_count += usize::from(home.is_responsive(now) && !is_usable(home));
                    !home.is_accepted() && is_recent(home.opened_at())
                }
                None => {
                    can_dial
                        && (self.dialer.dial_relay(now, relay, budget, output)).is_some_and(
                            |attempt| !attempt.is_retry && is_recent(attempt.opened_at),
                        )
                }
            };
            pending_count += usize::from(is_pending);
            missing_count -= usize::from(
                is_pending && (!has_ended || pending_count % PARTITION_DIAL_FACTOR == 0),
            );
        }
    }

    /// Asks the connected relays to act as homes, unless the reason for dialling them has passed.
    /// `Publish` makes a relay fetch the channel, which after an outage all would do for all channels.
    fn open_links(&mut self, now: Instant, outbox: &mut Outbox) {
        let has_silent_link = self.iter_accepted().any(|home| !home.is_responsive(now));
        let connected_by = now - RESUME_DELAY * u32::from(has_silent_link);
        let is_due = |attempt: &Attempt| {
            attempt
                .connected_at
                .is_some_and(|instant| instant <= connected_by)
        };
        for attempt in self.dialer.take_attempts(is_due) {
            let (id, connection) = (attempt.relay.id(), attempt.connection);
            let is_linked = self.iter_holders(now).any(|home| home.relay.id() == id);
            let Some(&role) = self.needed.get(&id).filter(|_| !is_linked) else {
                outbox.close(connection);
                continue;
            };
            self.remove_links(now, |home| home.relay.id() == id, outbox);
            let reputation = self.reputations.remove(&id).unwrap_or_default();
            self.links.push(Home::new(
                now,
                attempt,
                role,
                self.find_rank(id),
                reputation,
            ));
            let proof = self.key.sign_publisher_proof(id);
            outbox.send_control(connection, IngestMessage::Authenticate(proof));
            outbox.send_control(
                connection,
                IngestMessage::Publish(self.key.delegation.channel),
            );
        }
    }

    fn find_rank(&self, relay: RelayId) -> usize {
        let rank = self.order.iter().position(|other| *other == relay);
        rank.unwrap_or(self.order.len())
    }

    fn remove_links(
        &mut self,
        now: Instant,
        predicate: impl Fn(&Home) -> bool,
        outbox: &mut Outbox,
    ) {
        for mut home in self.links.extract_if(.., |home| predicate(home)) {
            outbox.close(home.connection);
            if home.measure_silence(now) >= SILENCE_TIMEOUT {
                home.reputation.forget_outage();
            }
            self.reputations.insert(home.relay.id(), home.reputation);
        }
    }
}

/// The relays that a walk along the storage order has counted so far.
#[derive(Default)]
struct Quorum<'a> {
    relay_count: usize,
    expected_domains: SmallVec<[&'a Arc<str>; 16]>,
    /// Those without the substitutes that have not accepted yet. A partition hides whole
    /// domains, so a missing one is sought in all other domains at once.
    confirmed_domains: SmallVec<[&'a Arc<str>; 16]>,
    suspected_count: usize,
}

impl Quorum<'_> {
    fn has_enough_domains(&self) -> bool {
        count_domains(self.confirmed_domains.iter().copied()) >= SAVED_DOMAIN_COUNT
    }
}
