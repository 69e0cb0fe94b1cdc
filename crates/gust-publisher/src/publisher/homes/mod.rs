//! Links to the channel's homes, and the walk along the storage order that replaces failed ones.

mod home;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{ConnectionId, Contact, IngestMessage, Instant, Outbox};
use smallvec::SmallVec;

pub(super) use self::home::Home;
use super::push_home::WITHHOLDING_PENALTY;
use super::reputation::Reputation;

/// Most accepted links. Each costs one header per part.
const MAX_ACCEPTED_COUNT: usize = 2 * HOME_COUNT + EXTRA_HOME_STEP;
/// Further links for relays of a missing domain, since the others may all be in two domains.
const DOMAIN_RESERVE_COUNT: usize = 4;
/// Substitutes that are no longer needed stay only while there are at most this many links.
const MAX_LINGERING_LINK_COUNT: usize = HOME_COUNT + 2;
/// A relay that has not accepted after this long gets a substitute.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Substitutes dialled for each missing home when most homes are out of reach, as most other
/// relays then are.
const PARTITION_DIAL_FACTOR: usize = 3;
/// A home that acknowledges nothing for this long gets a substitute. It exceeds a home's failover
/// timeout plus two round trips.
pub(super) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(1200);
/// Time for a substitute to subscribe to the homes and fetch the recent segments from them.
pub(super) const TAKEOVER_DURATION: Duration = Duration::from_millis(1500);
/// A substitute stays this long after it is no longer needed, to deliver its receipts.
const SURPLUS_DURATION: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(125);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// While no relay has accepted, the five homes are redialled after this delay, up to this
/// many failures each. Every viewer is then waiting for the publisher.
const OUTAGE_RETRY_DELAY: Duration = Duration::from_millis(400);
const MAX_OUTAGE_RETRY_COUNT: u32 = 75;
/// A relay that sent an invalid message is not dialled for this long.
const BAN_DURATION: Duration = Duration::from_secs(30);
/// Homes added when the stream does not reach other relays, and how long they stay.
const EXTRA_HOME_STEP: usize = 2;
const EXTRA_HOME_DURATION: Duration = Duration::from_secs(600);
/// Usable homes that must be free of suspicion. One suspected home is tolerated, because replacing
/// it would add a copy of the stream to half of all channels.
const MIN_TRUSTED_COUNT: usize = HOME_COUNT - 1;
/// Suspicion adds only relays within this depth, where the swarm looks first.
const MAX_TRUSTED_DEPTH: usize = 2 * HOME_COUNT;

/// Why a link is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkFailure {
    /// It ended, timed out or was refused for a reason that may pass.
    Transient,
    NotAdmitted,
    InvalidMessage,
}

#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    retry_at: Instant,
    failure_count: u32,
    /// The relay said that the channel is not admitted.
    is_denied: bool,
    /// It failed as a home, so it keeps its substitute until it has stored a segment.
    needs_receipt: bool,
}

/// The relays that a walk along the storage order has counted so far.
#[derive(Default)]
struct Quorum<'a> {
    domains: SmallVec<[&'a Arc<str>; 16]>,
    /// `domains` without the substitutes that have not accepted yet. A partition hides whole
    /// domains, so a missing one is sought in all other domains at once.
    confirmed_domains: SmallVec<[&'a Arc<str>; 16]>,
    suspected_count: usize,
}

impl Quorum<'_> {
    fn has_enough_domains(&self) -> bool {
        count_domains(self.confirmed_domains.iter().copied()) >= SAVED_DOMAIN_COUNT
    }

    fn is_complete(&self, target_count: usize) -> bool {
        self.domains.len() >= target_count && self.has_enough_domains()
    }

    fn needs_relay(&self, relay: &Advertisement, target_count: usize) -> bool {
        self.domains.len() < target_count
            || !self.domains.contains(&relay.domain()) && !self.has_enough_domains()
    }
}

/// All links to homes.
#[derive(Debug)]
pub(super) struct Homes {
    channel: ChannelId,
    /// Homes acknowledge parts but pass none on, so substitutes may soon be needed.
    pub is_starved: bool,
    links: Vec<Home>,
    /// Those of relays without a link.
    reputations: BTreeMap<RelayId, Reputation>,
    backoffs: BTreeMap<RelayId, Backoff>,
    extra_count: usize,
    extra_until: Instant,
}

impl Homes {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            is_starved: false,
            links: Vec::new(),
            reputations: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            extra_count: 0,
            extra_until: Instant::default(),
        }
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Home> {
        self.links.iter().find(|home| home.connection == connection)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Home> {
        self.links
            .iter_mut()
            .find(|home| home.connection == connection)
    }

    pub fn iter_accepted(&self) -> impl Iterator<Item = &Home> {
        self.links.iter().filter(|home| home.is_accepted())
    }

    pub fn iter_accepted_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        self.links.iter_mut().filter(|home| home.is_accepted())
    }

    pub fn iter_responsive(&self, now: Instant) -> impl Iterator<Item = &Home> {
        self.links
            .iter()
            .filter(move |home| home.is_responsive(now))
    }

    /// Returns whether most of the five homes are out of reach, or one of them and every third
    /// domain, as they are in a partition.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        let home_count = self
            .iter_responsive(now)
            .filter(|home| !home.is_substitute())
            .count();
        let domain_count = count_domains(self.iter_responsive(now).map(|home| home.relay.domain()));
        home_count <= HOME_COUNT / 2 || home_count < HOME_COUNT && domain_count < SAVED_DOMAIN_COUNT
    }

    /// Returns whether one of the five homes has completed its handshake and has yet to accept.
    pub fn has_connecting_home(&self) -> bool {
        self.links
            .iter()
            .any(|home| !home.is_substitute() && home.connected_at.is_some() && !home.is_accepted())
    }

    /// Returns the shortest round trip among those homes, unless they are suspected.
    pub fn find_connecting_round_trip(&self) -> Option<Duration> {
        let links = self.links.iter();
        links
            .filter(|home| {
                !home.is_substitute() && !home.is_accepted() && !home.reputation.is_suspected()
            })
            .filter_map(|home| Some((home.connected_at? - home.opened_at) / 2))
            .min()
    }

    /// Returns how many relays said that the channel is not admitted.
    pub fn denial_count(&self) -> usize {
        self.backoffs
            .values()
            .filter(|backoff| backoff.is_denied)
            .count()
    }

    /// Raises the number of homes, because the present ones do not pass the stream on. If the new
    /// ones then have to request parts, the push moves straight to them.
    pub fn add_extra_homes(&mut self, now: Instant) {
        self.extra_count = (self.extra_count + EXTRA_HOME_STEP).min(HOME_COUNT);
        self.extra_until = now + EXTRA_HOME_DURATION;
        self.iter_accepted_mut()
            .for_each(|home| home.reputation.add_faults(now, WITHHOLDING_PENALTY));
    }

    /// Clears the failures of a relay that has stored a segment.
    pub fn clear_backoff(&mut self, relay: RelayId) {
        self.backoffs.remove(&relay);
    }

    /// Closes a link, and delays the next attempt to reach its relay.
    pub fn fail_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        failure: LinkFailure,
        outbox: &mut Outbox,
    ) {
        let is_outage = failure == LinkFailure::Transient && self.iter_accepted().next().is_none();
        for mut home in self
            .links
            .extract_if(.., |home| home.connection == connection)
        {
            outbox.close(connection);
            // An unreachable relay leaves uploads unacknowledged too, but is fast once it is back.
            if now - home.last_message_at >= ACKNOWLEDGEMENT_TIMEOUT * 2 {
                home.reputation.set_slow(now, false);
            }
            self.reputations.insert(home.relay.id(), home.reputation);
            let backoff = self.backoffs.entry(home.relay.id()).or_default();
            backoff.failure_count += 1;
            backoff.is_denied = failure == LinkFailure::NotAdmitted;
            backoff.needs_receipt |= home.is_accepted();
            let is_urgent = is_outage
                && !home.is_substitute()
                && backoff.failure_count <= MAX_OUTAGE_RETRY_COUNT;
            backoff.retry_at = now
                + match failure {
                    LinkFailure::InvalidMessage => BAN_DURATION,
                    _ if is_urgent && backoff.failure_count > 1 => OUTAGE_RETRY_DELAY,
                    _ => MIN_RETRY_DELAY
                        .saturating_mul(2u32.saturating_pow(backoff.failure_count))
                        .min(MAX_RETRY_DELAY),
                };
        }
    }

    /// Closes the link to an expelled relay, so that its receipts no longer count.
    pub fn remove_relay(&mut self, relay: RelayId, outbox: &mut Outbox) {
        for home in self.links.extract_if(.., |home| home.relay.id() == relay) {
            outbox.close(home.connection);
        }
    }

    pub fn close_links(&mut self, outbox: &mut Outbox) {
        self.links
            .drain(..)
            .for_each(|home| outbox.close(home.connection));
        self.backoffs.clear();
    }

    /// Keeps links to the first relays of `order`, as far as it takes for five in three domains to
    /// work. Returns whether `order` is long enough for that.
    pub fn maintain_links(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        is_saturated: bool,
        outbox: &mut Outbox,
    ) -> bool {
        while let Some(home) = self.links.iter().find(|home| home.is_expired(now)) {
            self.fail_link(now, home.connection, LinkFailure::Transient, outbox);
        }
        for home in &mut self.links {
            home.reputation.expire_evidence(now);
            // The first answers to a lookup may have omitted the relays that rank above it.
            let rank = order.iter().position(|relay| relay.id() == home.relay.id());
            home.rank = rank.unwrap_or(order.len());
        }
        if now >= self.extra_until {
            self.extra_count = 0;
        }
        let is_sufficient = self.walk_order(now, order, is_saturated, outbox);
        self.close_surplus_links(now, outbox);
        let is_listed = |id: &RelayId| order.iter().any(|relay| relay.id() == *id);
        self.backoffs.retain(|id, _| is_listed(id));
        self.reputations.retain(|id, _| is_listed(id));
        is_sufficient
    }

    /// A link that works stays until those that replace it do. So does a recent dial, since a slow
    /// home alternates between usable and not.
    fn close_surplus_links(&mut self, now: Instant, outbox: &mut Outbox) {
        self.links
            .sort_by_key(|home| (now - home.needed_at, home.rank));
        let is_working = |home: &Home| home.has_sent_receipt && home.is_responsive(now);
        let needed = self.links.iter().filter(|home| home.needed_at == now);
        let is_replaced = needed.filter(|home| is_working(home)).count() >= SAVED_DOMAIN_COUNT;
        let mut link_count = 0;
        let is_surplus = |home: &mut Home| {
            link_count += usize::from(home.is_accepted());
            let may_linger = match home.accepted_at {
                None => now - home.opened_at < HEDGE_DELAY,
                Some(_) => {
                    home.has_offer
                        || link_count <= MAX_LINGERING_LINK_COUNT
                        || is_working(home) && !is_replaced
                }
            };
            home.needed_at < now && !may_linger || now - home.needed_at >= SURPLUS_DURATION
        };
        for home in self.links.extract_if(.., is_surplus) {
            outbox.close(home.connection);
            self.reputations.insert(home.relay.id(), home.reputation);
        }
    }

    /// Relays that failed are retried but not counted, so the stream returns to the top ranks,
    /// where the swarm looks for it, without waiting for them.
    fn walk_order(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        is_saturated: bool,
        outbox: &mut Outbox,
    ) -> bool {
        let starved_count = EXTRA_HOME_STEP * usize::from(self.is_starved && !is_saturated);
        let base_count = HOME_COUNT + self.extra_count.max(starved_count);
        let mut quorum = Quorum::default();
        let (mut accepted_count, mut pending_count) = (0, 0);
        let is_cut_off = self.iter_responsive(now).count() < SAVED_DOMAIN_COUNT;
        for (rank, relay) in order.iter().enumerate() {
            let target_count = match rank {
                _ if accepted_count >= MAX_ACCEPTED_COUNT => 0,
                ..MAX_TRUSTED_DEPTH => base_count.max(MIN_TRUSTED_COUNT + quorum.suspected_count),
                _ => base_count,
            };
            if quorum.is_complete(target_count)
                || accepted_count == MAX_ACCEPTED_COUNT + DOMAIN_RESERVE_COUNT
            {
                return true;
            }
            if !quorum.needs_relay(relay, target_count) {
                continue;
            }
            let needs_receipt = self
                .backoffs
                .get(&relay.id())
                .is_some_and(|backoff| backoff.needs_receipt);
            let Some(home) = self.find_or_dial(now, relay, outbox) else {
                continue;
            };
            (home.rank, home.needed_at) = (rank, now);
            accepted_count += usize::from(home.is_accepted());
            let is_expected =
                !home.is_accepted() && !home.is_redialled && now - home.opened_at < HEDGE_DELAY;
            // Late receipts say nothing about a home while the uplink is saturated.
            let is_usable = home.is_responsive(now)
                && !home.is_refusing(now)
                && (is_saturated || home.is_storing(now) && !needs_receipt);
            pending_count += usize::from(is_expected);
            let is_counted =
                !is_cut_off || rank < HOME_COUNT || pending_count % PARTITION_DIAL_FACTOR == 0;
            if is_expected && is_counted || is_usable {
                quorum.domains.push(relay.domain());
                quorum.suspected_count += usize::from(home.reputation.is_suspected());
            }
            if is_expected && rank < HOME_COUNT || is_usable {
                quorum.confirmed_domains.push(relay.domain());
            }
        }
        quorum.is_complete(base_count)
    }

    fn find_or_dial(
        &mut self,
        now: Instant,
        relay: &Advertisement,
        outbox: &mut Outbox,
    ) -> Option<&mut Home> {
        if let Some(index) = self
            .links
            .iter()
            .position(|home| home.relay.id() == relay.id())
        {
            return self.links.get_mut(index);
        }
        let backoff = self.backoffs.get(&relay.id()).copied().unwrap_or_default();
        if now < backoff.retry_at {
            return None;
        }
        let connection = outbox.connect(Contact::from_relay(relay));
        outbox.send_control(connection, IngestMessage::Publish(self.channel));
        let reputation = self.reputations.remove(&relay.id()).unwrap_or_default();
        let is_redialled = backoff.failure_count > 0;
        self.links
            .push(Home::new(now, relay, connection, reputation, is_redialled));
        self.links.last_mut()
    }
}
