//! Chooses, dials and replaces the neighbours of the control overlay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, LeaseDuration, RelayId};
use gust_wire::{
    ConnectionId, Contact, ControlMessage, Digest, Instant, Outbox, TokenBucket, Transport,
};

use super::heartbeat::Heartbeat;
use super::preferred::PreferredNeighbours;
use super::reconcile::Reconciliation;
use super::{DIGEST_INTERVAL, Roster, TICK_INTERVAL};
use crate::Budgets;

/// Neighbours that a relay dials. As many dial it, which gives a mean degree of 16.
const OUTBOUND_COUNT: usize = 8;
/// Most concurrent dials, reached while searching a small side of a partition.
const MAX_PENDING_DIALS: usize = 64;
/// Outbound links to a relay's own domain during that search. The others join the domains.
const OWN_DOMAIN_LINK_COUNT: usize = OUTBOUND_COUNT / 2;
/// Most accepted neighbours. Only a bootstrap relay of a starting network comes near it.
const MAX_INBOUND_COUNT: usize = 256;
/// A dormant link is closed after this much silence.
const DORMANT_TIMEOUT: Duration = Duration::from_secs(60);
/// Established dormant links to one relay in one direction: one, and an abandoned replacement.
const MAX_DORMANT_COUNT: usize = 2;
/// Covers a handshake and a first answer, three round trips, on a 600 ms path.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a substitute in a long search: the relays may be overloaded rather
/// than unreachable, and an abandoned handshake only adds to their load.
const LONG_DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Substitutes dialled at full width. A search that needs more is long.
const WIDE_SEARCH_LENGTH: usize = 256;
/// Longest random delay between the dials of a long search, which leaves the retry budget to live delivery.
const LONG_SEARCH_WINDOW: Duration = Duration::from_secs(1);
/// Longest random delay between two dials of one address.
const REDIAL_WINDOW: Duration = DIAL_TIMEOUT;
/// How long a relay that sent an invalid record is neither dialled nor accepted.
const BAN_DURATION: Duration = Duration::from_secs(60);
/// Draws of a relay without ranks in each renewal interval: one a minute by default.
const UNRANKED_DIALS_PER_RENEWAL: u32 = 10;
/// Mean time between the dials of all relays together to bootstrap addresses that their roster lacks.
const UNKNOWN_DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// Records a second that each neighbour can always pull, whatever the others request.
const LINK_ANSWER_RATE: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LinkKind {
    /// A hash-chosen neighbour. It is redialled forever, which joins the overlay after a partition.
    Preferred,
    /// A bootstrap relay, or a replacement for an unreachable preferred neighbour.
    Substitute,
    Inbound,
}

#[derive(Debug)]
pub(super) struct Link {
    pub kind: LinkKind,
    pub contact: Contact,
    /// The certified domain, known once the link is established.
    pub domain: Option<Arc<str>>,
    pub heartbeat: Heartbeat,
    /// The link has timed out and is being replaced. It stays open and carries records meanwhile:
    /// between overloaded relays it is slow, but a new handshake is slower.
    pub is_dormant: bool,
    dial_timeout: Duration,
    pub reconciliation: Option<Reconciliation>,
    pub answer_budget: TokenBucket,
}

impl Link {
    fn new(now: Instant, kind: LinkKind, contact: Contact) -> Self {
        let answer_budget = TokenBucket::new(LINK_ANSWER_RATE, LINK_ANSWER_RATE);
        Self {
            kind,
            contact,
            domain: None,
            heartbeat: Heartbeat::new(now),
            is_dormant: false,
            dial_timeout: DIAL_TIMEOUT,
            reconciliation: None,
            answer_budget,
        }
    }

    pub fn is_established(&self) -> bool {
        self.domain.is_some()
    }

    pub fn is_responsive(&self) -> bool {
        self.is_established() && !self.is_dormant
    }

    pub fn record_message(&mut self, now: Instant) {
        self.heartbeat.record_message(now);
        self.is_dormant = false;
    }

    fn has_timed_out(&self, now: Instant) -> bool {
        if self.is_dormant {
            self.heartbeat.measure_silence(now) >= DORMANT_TIMEOUT
        } else if self.is_established() {
            self.heartbeat.has_missed_probe(now)
        } else {
            self.heartbeat.measure_silence(now) >= self.dial_timeout
        }
    }

    /// Returns whether both links lead to one relay in one direction.
    fn is_parallel(&self, other: &Self) -> bool {
        self.is_outbound() == other.is_outbound() && self.contact.id == other.contact.id
    }

    pub fn is_outbound(&self) -> bool {
        self.kind != LinkKind::Inbound
    }
}

#[derive(Debug)]
pub(super) struct Overlay {
    pub links: BTreeMap<ConnectionId, Link>,
    bootstrap: Vec<Contact>,
    /// Those of `bootstrap` that have not been found in the roster, in the order of their next dials.
    unknown_bootstrap: VecDeque<Contact>,
    next_unknown_dial_at: Option<Instant>,
    preferred: PreferredNeighbours,
    next_unranked_dial_at: Instant,
    next_probe_at: Instant,
    redial_at: BTreeMap<Arc<str>, Instant>,
    banned_at: BTreeMap<RelayId, Instant>,
    /// Failed dials since the relay last had all its outbound links.
    failure_count: usize,
    /// Substitutes dialled since then.
    search_length: usize,
    next_search_at: Instant,
    rng: fastrand::Rng,
    /// Roster index of the next substitute.
    cursor: usize,
}

impl Overlay {
    pub fn new(own: &Advertisement, bootstrap: &[Contact], rng: &mut fastrand::Rng) -> Self {
        let bootstrap = shuffle_bootstrap(own, bootstrap, rng);
        Self {
            links: BTreeMap::new(),
            unknown_bootstrap: bootstrap.clone().into(),
            next_unknown_dial_at: None,
            bootstrap,
            preferred: PreferredNeighbours::new(OUTBOUND_COUNT),
            next_unranked_dial_at: Instant::default(),
            next_probe_at: Instant::default(),
            redial_at: BTreeMap::new(),
            banned_at: BTreeMap::new(),
            failure_count: 0,
            search_length: 0,
            next_search_at: Instant::default(),
            rng: rng.fork(),
            cursor: rng.u32(..) as usize,
        }
    }

    pub fn set_bootstrap(&mut self, own: &Advertisement, bootstrap: &[Contact]) {
        self.bootstrap = shuffle_bootstrap(own, bootstrap, &mut self.rng);
        self.unknown_bootstrap = self.bootstrap.clone().into();
    }

    pub fn has_bootstrap(&self) -> bool {
        !self.bootstrap.is_empty()
    }

    pub fn established_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.links
            .iter()
            .filter(|(_, link)| link.is_established())
            .map(|(&connection, _)| connection)
    }

    pub fn responsive_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.links
            .iter()
            .filter(|(_, link)| link.is_responsive())
            .map(|(&connection, _)| connection)
    }

    pub fn count_chosen_neighbours(&self) -> usize {
        self.preferred.contacts().len()
    }

    pub fn count_silent_neighbours(&self) -> usize {
        // A link that was dialled as a bootstrap address can lead to a preferred relay.
        let is_heard = |contact: &Contact| {
            (self.links.values()).any(|link| {
                link.is_outbound() && link.is_responsive() && link.contact.id == contact.id
            })
        };
        let contacts = self.preferred.contacts().iter();
        contacts.filter(|contact| !is_heard(contact)).count()
    }

    /// Returns the links to probe with `digest`: the quietest one each second, and all quiet ones while an
    /// answer is late, unless this relay `is_late` itself.
    pub fn select_probes(
        &mut self,
        now: Instant,
        digest: Digest,
        is_late: bool,
    ) -> Vec<ConnectionId> {
        let is_overdue = |link: &Link| link.is_responsive() && link.heartbeat.is_probe_late(now);
        let probe_count = match !is_late && self.links.values().any(is_overdue) {
            true => usize::MAX,
            false => usize::from(now >= self.next_probe_at),
        };
        let mut quiet = Vec::from_iter((self.links.iter_mut()).filter(|(_, link)| {
            probe_count > 0 && link.is_responsive() && link.heartbeat.can_probe(now)
        }));
        quiet.sort_by_key(|(_, link)| std::cmp::Reverse(link.heartbeat.measure_silence(now)));
        let probed = quiet.into_iter().take(probe_count);
        Vec::from_iter(probed.map(|(&connection, link)| {
            link.heartbeat.record_probe(now, digest);
            self.next_probe_at = now + DIGEST_INTERVAL;
            connection
        }))
    }

    /// Returns the links that have not settled on `digest`, and are due it again.
    pub fn select_unsettled(&mut self, now: Instant, digest: Digest) -> Vec<ConnectionId> {
        Vec::from_iter(self.links.iter_mut().filter_map(|(&connection, link)| {
            (link.is_established() && link.heartbeat.try_repeat(now, digest, link.is_dormant))
                .then_some(connection)
        }))
    }

    /// Makes the links that have timed out dormant, and returns those to close.
    pub fn expire_links(&mut self, now: Instant) -> Vec<ConnectionId> {
        let mut connections: Vec<_> = self.links.keys().copied().collect();
        connections.retain(|&connection| {
            let link = &self.links[&connection];
            if !link.has_timed_out(now) {
                return self.is_needless_replacement(connection, link);
            }
            let is_kept = self.can_become_dormant(link);
            self.links
                .entry(connection)
                .and_modify(|link| link.is_dormant |= is_kept);
            !is_kept
        });
        connections
    }

    fn can_become_dormant(&self, link: &Link) -> bool {
        let limit = if link.is_established() {
            MAX_DORMANT_COUNT
        } else {
            usize::from(link.kind == LinkKind::Preferred)
        };
        let similar = self.links.values().filter(|other| {
            other.is_dormant
                && other.is_parallel(link)
                && other.is_established() == link.is_established()
        });
        !link.is_dormant && similar.count() < limit
    }

    /// Returns whether an older link has recovered. That one stays, since records may be queued on it.
    fn is_needless_replacement(&self, connection: ConnectionId, link: &Link) -> bool {
        link.is_outbound()
            && self
                .links
                .range(..connection)
                .any(|(_, older)| older.is_responsive() && older.is_parallel(link))
    }

    /// Registers an inbound link, unless its relay is banned or there are too many. A relay may
    /// have two, since it redials before this side notices that the old one is dead.
    pub fn accept_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        relay: &Advertisement,
    ) -> bool {
        let inbound = || self.links.values().filter(|link| !link.is_outbound());
        let is_accepted = !self.banned_at.contains_key(&relay.id())
            && inbound().count() < MAX_INBOUND_COUNT
            && inbound()
                .filter(|link| link.contact.id == Some(relay.id()) && !link.is_dormant)
                .count()
                < 2;
        if is_accepted {
            self.links.insert(
                connection,
                Link::new(now, LinkKind::Inbound, Contact::from_relay(relay)),
            );
        }
        is_accepted
    }

    pub fn remove_link(&mut self, connection: ConnectionId) -> Option<Link> {
        let link = self.links.remove(&connection)?;
        self.failure_count += usize::from(!link.is_established());
        // An address may differ from the one that its relay advertises.
        for contact in &mut self.unknown_bootstrap {
            if link.is_outbound() && contact.address == link.contact.address {
                contact.id = contact.id.or(link.contact.id);
            }
        }
        Some(link)
    }

    /// Bans the relay at the other end of `connection`, and returns all its links.
    pub fn ban_neighbour(&mut self, now: Instant, connection: ConnectionId) -> Vec<ConnectionId> {
        let relay = self.links.get(&connection).and_then(|link| link.contact.id);
        self.banned_at.extend(relay.map(|relay| (relay, now)));
        let links = self.links.iter();
        links
            .filter(|&(&other, link)| {
                other == connection || relay.is_some() && link.contact.id == relay
            })
            .map(|(&other, _)| other)
            .collect()
    }

    pub fn is_banned(&self, relay: RelayId) -> bool {
        self.banned_at.contains_key(&relay)
    }

    /// Removes a bootstrap address that turned out to be this relay's own.
    pub fn remove_bootstrap(&mut self, address: &str) {
        self.bootstrap
            .retain(|contact| &*contact.address != address);
        (self.unknown_bootstrap).retain(|contact| &*contact.address != address);
    }

    /// Makes every address dialable at once.
    pub fn reset_backoff(&mut self) {
        self.redial_at.clear();
    }

    /// Now and then dials a relay without ranks, which joins two sides that have let each other lapse.
    /// All relays together dial each such relay about once in an interval, however few there are.
    pub fn dial_unranked(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        own: &Advertisement,
        roster: &Roster,
        lease: LeaseDuration,
    ) {
        if now < self.next_unranked_dial_at {
            return;
        }
        let interval = lease.get_renewal_interval() / UNRANKED_DIALS_PER_RENEWAL;
        self.next_unranked_dial_at = now + interval.mul_f64(2.0 * self.rng.f64());
        if let Some(relay) = self.rng.choice(roster.certified_relays())
            && !roster.is_ranked(relay.id())
            && !(self.links.values()).any(|link| link.contact.id == Some(relay.id()))
            && self.is_dialable(own, &Contact::from_relay(relay))
        {
            self.dial_contact(
                now,
                outbox,
                own,
                Contact::from_relay(relay),
                LinkKind::Substitute,
            );
        }
    }

    /// Dials the preferred neighbours, and substitutes until enough relays answer. Returns the surplus
    /// substitutes to close, among which is none that `is_busy`.
    pub fn maintain_links(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        budgets: &mut Budgets,
        own: &Advertisement,
        roster: &Roster,
        is_busy: impl Fn(ConnectionId) -> bool,
    ) -> Vec<ConnectionId> {
        self.redial_at.retain(|_, &mut redial_at| now < redial_at);
        self.banned_at
            .retain(|_, &mut banned_at| now - banned_at < BAN_DURATION);
        self.update_preferred(now, own.id(), roster);
        for index in 0..self.preferred.contacts().len() {
            let contact = &self.preferred.contacts()[index];
            if self.is_dialable(own, contact) {
                // Control records come first, so these few dials proceed even on an empty budget.
                budgets.try_retry(now);
                self.dial_contact(now, outbox, own, contact.clone(), LinkKind::Preferred);
            }
        }
        let outbound = || {
            self.links
                .values()
                .filter(|link| link.is_outbound() && !link.is_dormant)
        };
        let established_count = outbound().filter(|link| link.is_established()).count();
        if established_count >= OUTBOUND_COUNT {
            (self.failure_count, self.search_length) = (0, 0);
            self.dial_unknown_bootstrap(now, outbox, own, roster);
            return self.list_idle_substitutes(established_count - OUTBOUND_COUNT, is_busy);
        }
        // Each round of failures multiplies the search width, and silent neighbours are the first.
        let is_silent =
            |link: &&Link| link.is_outbound() && link.is_established() && link.is_dormant;
        let silent_count = self.links.values().filter(is_silent).count();
        let width = (OUTBOUND_COUNT - established_count)
            * (silent_count.max(1) + self.failure_count.div_ceil(2));
        let mut dial_count = width
            .min(MAX_PENDING_DIALS)
            .saturating_sub(outbound().count() - established_count);
        if silent_count + self.failure_count > OUTBOUND_COUNT / 2 {
            self.dial_own_domain(now, outbox, budgets, own, roster);
        }
        // After a long absence, only relays that had lapsed may be left.
        let relays = if established_count == 0 && self.failure_count > roster.len() {
            roster.certified_relays()
        } else {
            roster.relays()
        };
        for _ in 0..relays.len() + self.bootstrap.len() {
            if dial_count == 0 || now < self.next_search_at {
                break;
            }
            self.cursor = (self.cursor + 1) % (relays.len() + self.bootstrap.len());
            let contact = match relays.get(self.cursor) {
                Some(relay) => Contact::from_relay(relay),
                None => self.bootstrap[self.cursor - relays.len()].clone(),
            };
            dial_count -= usize::from(self.dial_substitute(now, outbox, budgets, own, contact));
        }
        Vec::new()
    }

    /// Dials the bootstrap relays that the roster lacks, which joins two sides that have never met.
    fn dial_unknown_bootstrap(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        own: &Advertisement,
        roster: &Roster,
    ) {
        if self.next_unknown_dial_at > Some(now) {
            return;
        }
        self.unknown_bootstrap.retain(|contact| match contact.id {
            Some(id) => roster.get(id).is_none(),
            None => {
                !(roster.certified_relays().iter()).any(|relay| relay.address == contact.address)
            }
        });
        let Some(contact) = self.unknown_bootstrap.front().cloned() else {
            return;
        };
        let interval = UNKNOWN_DIAL_INTERVAL * roster.len().max(OUTBOUND_COUNT) as u32;
        let next_dial_at = now + interval.mul_f64(2.0 * self.rng.f64());
        // Relays that start together do not dial together.
        if self.next_unknown_dial_at.replace(next_dial_at).is_some() {
            self.unknown_bootstrap.rotate_left(1);
            if self.is_dialable(own, &contact) {
                self.dial_contact(now, outbox, own, contact, LinkKind::Substitute);
            }
        }
    }

    /// Dials relays that are probably on this side of a partition, however small its share.
    fn dial_own_domain(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        budgets: &mut Budgets,
        own: &Advertisement,
        roster: &Roster,
    ) {
        let is_local = |relay: &Advertisement| relay.domain() == own.domain();
        let links = self
            .links
            .values()
            .filter(|link| link.is_outbound() && !link.is_dormant);
        let relays = links.filter_map(|link| roster.get(link.contact.id?));
        let mut link_count = relays.filter(|relay| is_local(relay)).count();
        let (first, second) = roster.relays().split_at(self.cursor % (roster.len() + 1));
        for relay in second.iter().chain(first).filter(|relay| is_local(relay)) {
            if link_count >= OWN_DOMAIN_LINK_COUNT || now < self.next_search_at {
                return;
            }
            let contact = Contact::from_relay(relay);
            link_count += usize::from(self.dial_substitute(now, outbox, budgets, own, contact));
        }
    }

    fn dial_substitute(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        budgets: &mut Budgets,
        own: &Advertisement,
        contact: Contact,
    ) -> bool {
        if !self.is_dialable(own, &contact) {
            return false;
        }
        if !budgets.try_retry(now) {
            self.next_search_at = now + TICK_INTERVAL;
            return false;
        }
        self.search_length += 1;
        let is_long_search = self.search_length > WIDE_SEARCH_LENGTH;
        if is_long_search {
            self.next_search_at = now + LONG_SEARCH_WINDOW.mul_f64(self.rng.f64());
        }
        let link = self.dial_contact(now, outbox, own, contact, LinkKind::Substitute);
        if is_long_search {
            link.dial_timeout = LONG_DIAL_TIMEOUT;
        }
        true
    }

    fn is_dialable(&self, own: &Advertisement, contact: &Contact) -> bool {
        let is_same_relay = |link: &Link| {
            link.contact.address == contact.address
                || (link.is_established() && link.contact.id == contact.id)
        };
        contact
            .id
            .is_none_or(|id| id != own.id() && !self.banned_at.contains_key(&id))
            && !self.redial_at.contains_key(&contact.address)
            && !(self.links.values())
                .any(|link| link.is_outbound() && !link.is_dormant && is_same_relay(link))
    }

    fn dial_contact(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        own: &Advertisement,
        contact: Contact,
        kind: LinkKind,
    ) -> &mut Link {
        let connection = outbox.connect(contact.clone());
        outbox.send_control(connection, ControlMessage::JoinOverlay(own.clone()));
        let redial_at = now + REDIAL_WINDOW.mul_f64(self.rng.f64());
        self.redial_at.insert(contact.address.clone(), redial_at);
        (self.links.entry(connection)).or_insert(Link::new(now, kind, contact))
    }

    fn list_idle_substitutes(
        &self,
        count: usize,
        is_busy: impl Fn(ConnectionId) -> bool,
    ) -> Vec<ConnectionId> {
        let is_idle_substitute = |(&connection, link): (&ConnectionId, &Link)| {
            link.kind == LinkKind::Substitute
                && link.is_established()
                && link.reconciliation.is_none()
                && !is_busy(connection)
        };
        let idle = self.links.iter().filter(|&entry| is_idle_substitute(entry));
        idle.map(|(&connection, _)| connection)
            .take(count)
            .collect()
    }

    /// Chooses the neighbours from `roster` without the usual delay, and returns whether one of them is new.
    pub fn follow_roster(&mut self, now: Instant, own_id: RelayId, roster: &Roster) -> bool {
        let previous = self.preferred.contacts().to_vec();
        self.preferred.skip_delay(roster);
        self.update_preferred(now, own_id, roster);
        (self.preferred.contacts().iter()).any(|contact| !previous.contains(contact))
    }

    fn update_preferred(&mut self, now: Instant, own_id: RelayId, roster: &Roster) {
        if !self.preferred.update(now, own_id, roster) {
            return;
        }
        for link in self.links.values_mut().filter(|link| link.is_outbound()) {
            let is_preferred = self
                .preferred
                .contacts()
                .iter()
                .any(|contact| contact.id == link.contact.id);
            link.kind = if is_preferred {
                LinkKind::Preferred
            } else {
                LinkKind::Substitute
            };
        }
    }
}

/// Returns the other relays of `bootstrap` that offer TLS, in a random order.
fn shuffle_bootstrap(
    own: &Advertisement,
    bootstrap: &[Contact],
    rng: &mut fastrand::Rng,
) -> Vec<Contact> {
    let mut bootstrap = bootstrap.to_vec();
    bootstrap.retain(|contact| {
        contact.transport() == Transport::Tls
            && contact.id != Some(own.id())
            && contact.address != own.address
    });
    rng.shuffle(&mut bootstrap);
    bootstrap
}
