//! Keeps the roster table equal to the neighbours'. They name the versions that they hold, and the
//! relay pulls each missing record from one of them. See `journal/roster-exchange.md`.
//!
//! The digests of the record tree do not cover the table: with ten renewals a second, they would never be equal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{ControlRecord, LeaseDuration, RelayId};
use gust_wire::{
    ConnectionId, ControlMessage, Instant, MAX_RECORDS_PER_MESSAGE, Outbox, ROSTER_BUCKET_COUNT,
    RelayPrefix, RosterVersion, TokenBucket,
};
use rustc_hash::FxHashMap;

use super::roster_table::{RosterEntry, RosterTable};

/// Relays in one request. Each has two records.
const REQUEST_LENGTH: usize = MAX_RECORDS_PER_MESSAGE / 2;
/// Versions in one announcement, and after which a page takes no further bucket: about 50 KB.
const PAGE_LENGTH: usize = 2048;
/// Versions remembered for one neighbour. A later comparison finds the rest.
const MAX_OFFER_COUNT: usize = 2 * PAGE_LENGTH;
/// After this time, the records of an unanswered request are pulled from other neighbours.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Shortest period at which the relay compares its table with one neighbour's, to repair what it refused or dropped.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// Urgent announcements a second to all neighbours together, and at once. In a joint start each link thus
/// gets a long one every four seconds, and a change still reaches 6,000 relays in about five.
const URGENT_ANNOUNCEMENT_RATE: u64 = 4;
const URGENT_ANNOUNCEMENT_BURST: u64 = 32;
/// A renewal can wait on this many links in a row, and still arrive within the lease's tolerance.
const RENEWAL_HOP_COUNT: u32 = 8;
/// With 16 neighbours, renewals then take one announcement a second.
const MAX_RENEWAL_DELAY: Duration = Duration::from_secs(16);
/// Entries a second that each neighbour can always pull, and that all together can pull beyond that.
const LINK_ANSWER_RATE: u64 = 2 * REQUEST_LENGTH as u64;
const SHARED_ANSWER_RATE: u64 = 10_000;
/// One advertisement in this many seconds is pushed whole as well, which saves a tick and a round trip on each hop.
const PUSH_INTERVAL_SECONDS: u64 = 4;
const PUSH_BURST: u64 = 16;

/// How soon the neighbours must learn of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// It changes no rank, address or majority.
    Routine,
    Urgent,
}

#[derive(Debug)]
pub(super) struct RosterExchange {
    lease: LeaseDuration,
    peers: BTreeMap<ConnectionId, Peer>,
    /// The relays whose entries have changed since the last tick.
    changed: BTreeMap<RelayPrefix, Urgency>,
    /// The neighbour from which each relay's records are being pulled.
    sources: FxHashMap<RelayPrefix, ConnectionId>,
    compared_at: Instant,
    /// An offered record was dropped, refused or withheld since then.
    has_missed_offer: bool,
    comparison_count: usize,
    shared_answer_budget: TokenBucket,
    push_budget: TokenBucket,
    announcement_budget: TokenBucket,
}

#[derive(Debug)]
struct Peer {
    /// Versions that the neighbour holds, and that this relay lacks or has got since the last tick.
    offers: BTreeMap<RelayPrefix, RosterVersion>,
    /// The relays whose entries the neighbour may lack, and the highest urgency among them.
    unannounced: BTreeSet<RelayPrefix>,
    urgency: Urgency,
    announced_at: Option<Instant>,
    comparison: Comparison,
    /// The number of the latest comparison.
    session: u32,
    /// When the request in flight was sent, and its relays.
    request: Option<(Instant, Vec<RelayPrefix>)>,
    /// The neighbour's own requests that wait for the answer budget.
    unanswered_comparison: Option<(u32, Vec<u64>)>,
    unanswered_request: Option<Vec<RosterVersion>>,
    answer_budget: TokenBucket,
}

/// The progress of a pass over a neighbour's table.
#[derive(Debug)]
enum Comparison {
    Complete,
    AwaitingPage {
        first_bucket: usize,
    },
    Pulling {
        relays: Vec<RelayPrefix>,
        next_bucket: usize,
    },
}

impl RosterExchange {
    pub fn new(now: Instant, lease: LeaseDuration) -> Self {
        Self {
            lease,
            peers: BTreeMap::new(),
            changed: BTreeMap::new(),
            sources: FxHashMap::default(),
            compared_at: now,
            has_missed_offer: false,
            announcement_budget: TokenBucket::new(
                URGENT_ANNOUNCEMENT_RATE,
                URGENT_ANNOUNCEMENT_BURST,
            ),
            comparison_count: 0,
            shared_answer_budget: TokenBucket::new(SHARED_ANSWER_RATE, SHARED_ANSWER_RATE),
            push_budget: TokenBucket::new(1, PUSH_BURST * PUSH_INTERVAL_SECONDS),
        }
    }

    pub fn add_neighbour(&mut self, connection: ConnectionId) {
        self.peers.entry(connection).or_insert_with(Peer::new);
    }

    /// Starts a pass over the table of the neighbour on `connection`, in place of any earlier one.
    pub fn compare_tables(
        &mut self,
        outbox: &mut Outbox,
        table: &RosterTable,
        connection: ConnectionId,
    ) {
        let peer = self.peers.entry(connection).or_insert_with(Peer::new);
        peer.session = peer.session.wrapping_add(1);
        peer.request_page(outbox, table, connection, 0);
    }

    /// Returns whether a pass over the table of the neighbour on `connection` is in progress.
    pub fn is_comparing(&self, connection: ConnectionId) -> bool {
        (self.peers.get(&connection))
            .is_some_and(|peer| !matches!(peer.comparison, Comparison::Complete))
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.peers.remove(&connection).is_some() {
            self.sources.retain(|_, source| *source != connection);
        }
    }

    /// Records that the entry of `relay` has changed.
    pub fn record_change(&mut self, relay: RelayId, urgency: Urgency) {
        let held = self.changed.entry(relay.into()).or_insert(urgency);
        *held = urgency.max(*held);
    }

    /// Returns whether one more advertisement may be pushed whole.
    pub fn try_push(&mut self, now: Instant) -> bool {
        self.push_budget.try_acquire(now, PUSH_INTERVAL_SECONDS)
    }

    /// Handles `RosterChanges`.
    pub fn handle_changes(
        &mut self,
        table: &RosterTable,
        connection: ConnectionId,
        versions: &[RosterVersion],
    ) {
        let Some(peer) = self.peers.get_mut(&connection) else {
            return;
        };
        for version in versions.iter().take(MAX_OFFER_COUNT) {
            let held = table.get_version(version.relay);
            if !held.exceeds(version) {
                peer.unannounced.remove(&version.relay);
            }
            if !version.exceeds(&held) && !self.changed.contains_key(&version.relay) {
                continue;
            }
            if peer.offers.len() < MAX_OFFER_COUNT {
                peer.offers.insert(version.relay, *version);
            } else {
                self.has_missed_offer = true;
            }
        }
    }

    /// Handles `RosterPage`.
    pub fn handle_page(
        &mut self,
        table: &RosterTable,
        connection: ConnectionId,
        session: u32,
        versions: &[RosterVersion],
        next_bucket: usize,
    ) {
        self.handle_changes(table, connection, versions);
        if let Some(peer) = self.peers.get_mut(&connection)
            && peer.session == session
            && let Comparison::AwaitingPage { first_bucket } = peer.comparison
        {
            let relays = versions.iter().map(|version| version.relay);
            peer.comparison = Comparison::Pulling {
                relays: relays.take(MAX_OFFER_COUNT).collect(),
                next_bucket: next_bucket.max(first_bucket + 1),
            };
        }
    }

    /// Ends the request that `RosterEntries` answers, after the caller has applied its records. What the
    /// answer lacked is pulled from another neighbour.
    pub fn complete_request(&mut self, table: &RosterTable, connection: ConnectionId) {
        let Some(peer) = self.peers.get_mut(&connection) else {
            return;
        };
        for relay in peer.request.take().map_or(Vec::new(), |(_, relays)| relays) {
            if self.sources.get(&relay) == Some(&connection) {
                self.sources.remove(&relay);
            }
            if peer.is_ahead(table, relay) {
                peer.offers.remove(&relay);
                self.has_missed_offer = true;
            }
        }
    }

    /// Queues `CompareRoster` for [`Self::answer_requests`].
    pub fn handle_comparison(
        &mut self,
        connection: ConnectionId,
        session: u32,
        mut digests: Vec<u64>,
    ) {
        digests.truncate(ROSTER_BUCKET_COUNT);
        digests.shrink_to_fit();
        if let Some(peer) = self.peers.get_mut(&connection) {
            peer.unanswered_comparison = Some((session, digests));
        }
    }

    /// Queues `GetRosterEntries` for [`Self::answer_requests`].
    pub fn handle_request(&mut self, connection: ConnectionId, known: &[RosterVersion]) {
        if let Some(peer) = self.peers.get_mut(&connection) {
            peer.unanswered_request = Some(known.iter().take(REQUEST_LENGTH).copied().collect());
        }
    }

    /// Answers the queued requests that the budgets allow.
    pub fn answer_requests(&mut self, now: Instant, outbox: &mut Outbox, table: &RosterTable) {
        for (&connection, peer) in &mut self.peers {
            let mut try_acquire = |count: usize| {
                peer.answer_budget.try_acquire(now, count as u64)
                    || self.shared_answer_budget.try_acquire(now, count as u64)
            };
            // A full page is as long as two full answers.
            let comparison = &mut peer.unanswered_comparison;
            if let Some((session, digests)) =
                comparison.take_if(|_| try_acquire(2 * REQUEST_LENGTH))
            {
                outbox.send_control(connection, create_page(table, session, &digests));
            }
            let request = &mut peer.unanswered_request;
            if let Some(known) = request.take_if(|known| try_acquire(known.len().max(1))) {
                outbox.send_control(connection, collect_entries(table, &known));
            }
        }
    }

    /// Requests what the neighbours have offered. `last` is asked last, so that a neighbour that offers
    /// records and withholds them cannot stay their source.
    pub fn pull_offers(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        table: &RosterTable,
        last: ConnectionId,
    ) {
        let mut peers: Vec<_> = self.peers.iter_mut().collect();
        let first_index = peers.partition_point(|&(&connection, _)| connection <= last);
        peers.rotate_left(first_index);
        for (&connection, peer) in peers {
            peer.advance_comparison(outbox, table, connection);
            if peer.request.is_some() {
                continue;
            }
            let unclaimed = (peer.offers.values())
                .filter(|offer| !self.sources.contains_key(&offer.relay))
                .map(|offer| (offer, table.get_version(offer.relay)));
            let known: Vec<_> = unclaimed
                .filter_map(|(offer, known)| offer.exceeds(&known).then_some(known))
                .take(REQUEST_LENGTH)
                .collect();
            if !known.is_empty() {
                let relays: Vec<_> = known.iter().map(|version| version.relay).collect();
                (self.sources).extend(relays.iter().map(|&relay| (relay, connection)));
                peer.request = Some((now, relays));
                outbox.send_control(connection, ControlMessage::GetRosterEntries(known));
            }
        }
    }

    /// Lets other neighbours supply the records of the requests that have timed out.
    pub fn expire_requests(&mut self, now: Instant) {
        self.sources.retain(|_, source| {
            let request = self
                .peers
                .get(source)
                .and_then(|peer| peer.request.as_ref());
            request.is_some_and(|&(sent_at, _)| now - sent_at < REQUEST_TIMEOUT)
        });
    }

    /// Announces the changes that are due to the neighbours that have not announced them, the longest waiting first.
    pub fn announce_changes(&mut self, now: Instant, outbox: &mut Outbox, table: &RosterTable) {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let changes =
            Vec::from_iter(changed.map(|(relay, urgency)| (table.get_version(relay), urgency)));
        for peer in self.peers.values_mut() {
            peer.add_changes(table, &changes);
        }
        let delay = (self.lease.get_tolerance() / RENEWAL_HOP_COUNT).min(MAX_RENEWAL_DELAY);
        let mut peers = Vec::from_iter(
            self.peers
                .iter_mut()
                .filter(|(_, peer)| !peer.unannounced.is_empty()),
        );
        peers.sort_by_key(|(_, peer)| peer.announced_at);
        for (&connection, peer) in peers {
            if peer
                .announced_at
                .is_none_or(|instant| now - instant >= delay)
                || peer.urgency == Urgency::Urgent && self.announcement_budget.try_acquire(now, 1)
            {
                (peer.announced_at, peer.urgency) = (Some(now), Urgency::Routine);
                let relays = std::mem::take(&mut peer.unannounced).into_iter();
                let versions = Vec::from_iter(relays.map(|relay| table.get_version(relay)));
                for page in versions.chunks(PAGE_LENGTH) {
                    outbox.send_control(connection, ControlMessage::RosterChanges(page.to_vec()));
                }
            }
        }
    }

    /// Compares the table with the next neighbour's, if that is due. Among thousands of relays, the renewals
    /// on their way make every bucket differ, so it is rare unless an offer was missed.
    pub fn repeat_comparison(&mut self, now: Instant, outbox: &mut Outbox, table: &RosterTable) {
        let interval = match self.has_missed_offer {
            true => MIN_COMPARISON_INTERVAL,
            false => MIN_COMPARISON_INTERVAL.max(self.lease.get_tolerance()),
        };
        if now - self.compared_at >= interval && !self.peers.is_empty() {
            (self.compared_at, self.has_missed_offer) = (now, false);
            self.comparison_count += 1;
            let index = self.comparison_count % self.peers.len();
            if let Some(&connection) = self.peers.keys().nth(index)
                && !self.is_comparing(connection)
            {
                self.compare_tables(outbox, table, connection);
            }
        }
    }
}

impl Peer {
    fn new() -> Self {
        Self {
            offers: BTreeMap::new(),
            unannounced: BTreeSet::new(),
            urgency: Urgency::Routine,
            announced_at: None,
            comparison: Comparison::Complete,
            session: 0,
            request: None,
            unanswered_comparison: None,
            unanswered_request: None,
            answer_budget: TokenBucket::new(LINK_ANSWER_RATE, LINK_ANSWER_RATE),
        }
    }

    /// Queues those of `changes` that the neighbour has not offered, and drops the offers that `table` now covers.
    fn add_changes(&mut self, table: &RosterTable, changes: &[(RosterVersion, Urgency)]) {
        for &(version, urgency) in changes {
            if (self.offers.get(&version.relay)).is_none_or(|offer| version.exceeds(offer)) {
                self.unannounced.insert(version.relay);
                self.urgency = self.urgency.max(urgency);
            } else {
                self.unannounced.remove(&version.relay);
            }
        }
        (self.offers).retain(|&relay, offer| offer.exceeds(&table.get_version(relay)));
    }

    /// Returns whether the neighbour has offered a record of `relay` that `table` lacks.
    fn is_ahead(&self, table: &RosterTable, relay: RelayPrefix) -> bool {
        (self.offers.get(&relay)).is_some_and(|offer| offer.exceeds(&table.get_version(relay)))
    }

    fn request_page(
        &mut self,
        outbox: &mut Outbox,
        table: &RosterTable,
        connection: ConnectionId,
        first_bucket: usize,
    ) {
        let digests = (first_bucket..ROSTER_BUCKET_COUNT).map(|index| table.compute_digest(index));
        outbox.send_control(
            connection,
            ControlMessage::CompareRoster {
                session: self.session,
                digests: digests.collect(),
            },
        );
        self.comparison = Comparison::AwaitingPage { first_bucket };
    }

    /// Continues a comparison once the relay has all that the last page offered.
    fn advance_comparison(
        &mut self,
        outbox: &mut Outbox,
        table: &RosterTable,
        connection: ConnectionId,
    ) {
        match std::mem::replace(&mut self.comparison, Comparison::Complete) {
            Comparison::Pulling {
                mut relays,
                next_bucket,
            } => {
                while (relays.pop_if(|&mut relay| !self.is_ahead(table, relay))).is_some() {}
                if !relays.is_empty() {
                    self.comparison = Comparison::Pulling {
                        relays,
                        next_bucket,
                    };
                } else if next_bucket < ROSTER_BUCKET_COUNT {
                    // The next page must fit beside the offers that only suppress announcements.
                    if self.offers.len() > MAX_OFFER_COUNT / 4 {
                        (self.offers)
                            .retain(|&relay, offer| offer.exceeds(&table.get_version(relay)));
                    }
                    self.request_page(outbox, table, connection, next_bucket);
                }
            }
            comparison => self.comparison = comparison,
        }
    }
}

/// Lists the buckets that differ from `digests`, which are those of the last buckets.
fn create_page(table: &RosterTable, session: u32, digests: &[u64]) -> ControlMessage {
    let (mut versions, mut next_bucket) = (Vec::new(), ROSTER_BUCKET_COUNT - digests.len());
    for &digest in digests {
        if versions.len() >= PAGE_LENGTH {
            break;
        }
        if digest != table.compute_digest(next_bucket) {
            let entries = table.get_bucket(next_bucket).iter();
            versions.extend(entries.map(RosterEntry::get_version));
        }
        next_bucket += 1;
    }
    versions.truncate(MAX_OFFER_COUNT);
    ControlMessage::RosterPage {
        session,
        versions,
        next_bucket: next_bucket as u8,
    }
}

/// Returns the records that are newer than the `known` versions, each advertisement before its lease.
fn collect_entries(table: &RosterTable, known: &[RosterVersion]) -> ControlMessage {
    let mut records = Vec::new();
    for (known, entry) in (known.iter()).filter_map(|known| Some((known, table.get(known.relay)?)))
    {
        let held = entry.get_version();
        if held.advertisement > known.advertisement {
            records.push(ControlRecord::Advertisement(entry.advertisement.clone()));
        }
        if held.lease > known.lease {
            records.extend(entry.lease.clone().map(ControlRecord::Lease));
        }
    }
    ControlMessage::RosterEntries(records)
}
