//! The control plane: revocations, conflict proofs and membership.
//!
//! Records flood over an overlay of their own, on connections that carry no media. Digests
//! repair what flooding misses, and a relay that starts or resumes catches up before it serves.

mod cached_order;
mod catch_up;
mod flood;
mod heartbeat;
mod lost_ranks;
mod membership;
mod neighbour;
mod overlay;
mod persist;
mod postponed;
mod preferred;
mod quorum_basis;
mod reconcile;
mod record_set;
mod roster;
mod roster_exchange;
mod roster_table;
#[cfg(test)]
mod tests;
mod tree;
mod ungranted;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, NetworkId, RecordKey, RecordKind, Rejection,
    RelayAdvertisement, RelayId, SecretKey, Signed,
};
use gust_wire::{
    Admission, ConnectionId, ControlMessage, Digest, Input, Instant, MAX_RECORDS_PER_MESSAGE,
    MAX_RELAYS_PER_MESSAGE, Message, Network, Now, Outbox, Priority, RelayHealth, RelayQuery,
    SessionMessage, TokenBucket, measure_frame,
};
use rustc_hash::FxHashMap;

pub(crate) use cached_order::{CachedOrder, OrderKind};
use catch_up::CatchUp;
use flood::{Arrival, FloodState};
pub(crate) use membership::DiskState;
use membership::{Change, Environment, Membership};
pub use membership::{MembershipMarker, UNKNOWN_ADDRESS};
use overlay::Overlay;
use persist::PersistQueue;
use postponed::{PostponedProofs, get_pulled_tree};
pub use quorum_basis::QuorumObstacle;
pub use record_set::RecordSet;
pub use roster::Roster;
use roster_exchange::RosterExchange;
#[cfg(feature = "fixtures")]
pub(crate) use roster_table::Bucket as RosterBucket;
use ungranted::FloorExchange;

use crate::Budgets;

/// Period of link maintenance.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Period of probes, and of digests on a link whose two sets may differ.
const DIGEST_INTERVAL: Duration = Duration::from_secs(1);
/// Period at which other relays' renewals are written to disk.
const RENEWAL_WRITE_INTERVAL: Duration = Duration::from_secs(10);
/// Period of certificate expiry checks. Certificates last a year.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// Records a second that all neighbours together may pull beyond their own allowance: about
/// 8 MB/s, or the whole set of 30,000 channels in 4 s.
const SHARED_ANSWER_RATE: u64 = 20_000;
/// Two replacements of a relay's own roster entry within this time show that another process has its key.
const DUPLICATE_KEY_WINDOW: Duration = Duration::from_secs(10);
/// Deepest index of a storage order that clients can query. The cost is linear in it.
const MAX_STORAGE_ORDER_DEPTH: usize = 256;

/// Relays in one answer to `GetRoster`: 130 KB of usual records, or else a quarter, whose largest records fit in a frame.
const ROSTER_PAGE_LENGTHS: [usize; 2] = [300, 75];
const MAX_ROSTER_PAGE_BYTES: usize = 200_000;

/// The identity and network of a [`ControlPlane`].
#[derive(Clone, Debug)]
pub struct ControlConfig {
    /// The relay's key, for signing its advertisement again with a higher serial.
    pub key: SecretKey,
    /// The relay's certificate and current addresses.
    pub advertisement: Advertisement,
    /// See [`crate::RelaySettings::learned_port`].
    pub learned_port: Option<u16>,
    /// See [`crate::RelaySettings::marker`].
    pub marker: Option<MembershipMarker>,
    /// The authorities, admission policy and bootstrap relays. Its seeds are those that the host has yet
    /// to resolve into bootstrap relays.
    pub network: Network,
    /// Seed of every random choice.
    pub seed: u64,
}

/// What the control plane reports to the relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ControlEvent {
    /// A verified record improved the set.
    RecordAccepted(ControlRecord),
    /// The relay has caught up on every record.
    Synchronized,
    /// The relay has caught up on a channel from [`ControlPlane::request_channel`].
    ChannelSynchronized(ChannelId),
    /// Write `records` durably, then call [`ControlPlane::handle_persisted`] or
    /// [`ControlPlane::handle_persist_failed`] with `batch`.
    Persist {
        batch: u64,
        records: Vec<ControlRecord>,
    },
    /// See [`crate::RelayEvent::WriteMarker`].
    WriteMarker(MembershipMarker),
    /// A peer sent an invalid control message.
    Rejected {
        connection: ConnectionId,
        reason: Rejection,
    },
    /// The control plane closed an accepted connection.
    ConnectionClosed(ConnectionId),
}

/// Holds the record set and keeps it equal to that of every connected honest relay.
#[derive(Debug)]
pub struct ControlPlane {
    key: SecretKey,
    advertisement: Advertisement,
    network: Network,
    records: RecordSet,
    overlay: Overlay,
    flood: FloodState,
    floor_exchange: FloorExchange,
    roster_exchange: RosterExchange,
    membership: Membership,
    persist: PersistQueue,
    /// The relay's own lease, while it recovers from a lost disk.
    unwritten_lease: Option<ControlRecord>,
    /// `None` once synchronized.
    catch_up: Option<CatchUp>,
    postponed: Option<PostponedProofs>,
    /// The relay lost every neighbour while running. It serves on, and catches up on contact.
    is_isolated: bool,
    /// The relay's own entry in the deny list, which the data path checks for every message.
    is_denied: bool,
    is_certificate_superseded: bool,
    /// The last two times at which the set held an entry for this relay with another address.
    displaced_at: [Option<Instant>; 2],
    /// Keys that TLS authenticated on accepted connections.
    authenticated_peers: FxHashMap<ConnectionId, RelayId>,
    shared_answer_budget: TokenBucket,
    health: RelayHealth,
    events: VecDeque<ControlEvent>,
    rng: fastrand::Rng,
    next_update_at: Option<Instant>,
    next_tick_at: Instant,
    next_digest_at: Instant,
    next_expiry_at: Instant,
    next_renewal_write_at: Instant,
}

impl ControlPlane {
    /// Creates an unsynchronized control plane from the `records` on disk.
    pub fn new(config: ControlConfig, mut records: RecordSet, now: Now) -> Self {
        let mut rng = fastrand::Rng::with_seed(config.seed);
        let overlay = Overlay::new(&config.advertisement, &config.network.bootstrap, &mut rng);
        let membership = Membership::new(now, &config, &mut records, rng.fork());
        let ControlConfig {
            key,
            advertisement,
            network,
            ..
        } = config;
        let mut plane = Self {
            overlay,
            floor_exchange: FloorExchange::new(&records),
            roster_exchange: RosterExchange::new(now.instant, network.lease),
            membership,
            is_denied: records.is_denied(advertisement.id()),
            key,
            advertisement,
            network,
            records,
            flood: FloodState::new(),
            persist: PersistQueue::default(),
            unwritten_lease: None,
            catch_up: Some(CatchUp::new(now.instant, false)),
            postponed: None,
            is_isolated: false,
            is_certificate_superseded: false,
            displaced_at: [None; 2],
            authenticated_peers: FxHashMap::default(),
            shared_answer_budget: TokenBucket::new(SHARED_ANSWER_RATE, SHARED_ANSWER_RATE),
            health: RelayHealth::default(),
            events: VecDeque::new(),
            rng,
            next_update_at: None,
            next_tick_at: now.instant,
            next_digest_at: now.instant,
            next_expiry_at: now.instant,
            next_renewal_write_at: now.instant,
        };
        plane.restore_learned_address();
        // No link exists yet, so nothing is sent.
        let outbox = &mut Outbox::default();
        plane.publish_advertisement(now, outbox);
        if plane.disk_state() == DiskState::Lost {
            // It shows the others in that state that this relay runs.
            plane.publish_address(now, outbox, plane.advertisement.address.clone());
        }
        plane
    }

    /// Returns the network, on which a channel's keys must be valid.
    pub fn network_id(&self) -> NetworkId {
        self.network.id()
    }

    /// Replaces the relay's certificate, its bootstrap relays and the authorities, of which none may be missing.
    pub fn apply_config(&mut self, now: Now, outbox: &mut Outbox, config: ControlConfig) {
        self.network.authorities = config.network.authorities;
        self.network.seeds = config.network.seeds;
        self.advertisement = config.advertisement;
        self.restore_learned_address();
        self.is_certificate_superseded = false;
        (self.overlay).set_bootstrap(&self.advertisement, &config.network.bootstrap);
        self.next_expiry_at = now.instant;
        self.publish_advertisement(now, outbox);
        // The entries of a new authority were refused until now.
        self.compare_rosters(outbox);
    }

    fn compare_rosters(&mut self, outbox: &mut Outbox) {
        for connection in self.overlay.established_connections() {
            (self.roster_exchange).compare_tables(outbox, self.records.roster_table(), connection);
        }
    }

    /// Records the source address of an accepted connection on which TLS authenticated a key.
    pub fn record_peer_address(&mut self, connection: ConnectionId, ip: IpAddr) {
        if self.authenticated_peers.contains_key(&connection) {
            self.membership.record_peer_address(connection, ip);
        }
    }

    /// Returns whether the operator has signed this relay's departure since its start.
    pub fn has_departed(&self) -> bool {
        self.membership.has_departed()
    }

    /// Returns whether the relay has just started, and has found that most others were running meanwhile.
    pub fn has_joined_running_network(&self, now: Now) -> bool {
        (self.membership).has_joined_running_network(now, &self.records)
    }

    /// Returns whether no other relay has ranks.
    pub fn is_only_ranked(&self) -> bool {
        self.records
            .roster()
            .ranks_no_other(self.advertisement.id())
    }

    /// Returns whether other relays keep failing to dial this one back.
    pub fn is_unreachable(&self) -> bool {
        self.membership.is_unreachable()
    }

    pub(crate) fn disk_state(&self) -> DiskState {
        self.membership.disk_state()
    }

    /// Replaces the answer to `GetHealth`.
    pub fn set_health(&mut self, health: RelayHealth) {
        self.health = health;
    }

    #[cfg(feature = "fixtures")]
    pub(crate) fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        self.records.share_chunks(shared);
    }

    /// Returns the record set.
    pub fn records(&self) -> &RecordSet {
        &self.records
    }

    /// Returns the floor record, proof and attributes of `channel`, as its subscribers receive them.
    pub fn channel_records(&self, channel: ChannelId) -> Vec<ControlRecord> {
        self.collect_records(channel, &[RecordKind::Floor, RecordKind::Conflict])
    }

    /// Returns this relay's current roster entry.
    pub fn advertisement(&self) -> &Advertisement {
        &self.advertisement
    }

    /// Returns whether a relay at another address keeps signing roster entries with this relay's key, or answers
    /// the dials to its address with that key.
    pub fn has_duplicate_key(&self, now: Instant) -> bool {
        self.displaced_at[0].is_some_and(|instant| now - instant < DUPLICATE_KEY_WINDOW)
            || self.membership.is_address_taken()
    }

    /// Returns whether the roster's certificate has replaced the configured one.
    pub fn is_certificate_superseded(&self) -> bool {
        self.is_certificate_superseded
    }

    /// Returns the number of responsive overlay links.
    pub fn neighbour_count(&self) -> usize {
        self.overlay.responsive_connections().count()
    }

    /// Returns the relay of each responsive overlay link.
    pub fn iter_neighbours(&self) -> impl Iterator<Item = RelayId> {
        let links = self.overlay.links.values();
        links
            .filter(|link| link.is_responsive())
            .filter_map(|link| link.contact.id)
    }

    /// Returns the connection of each responsive overlay link.
    pub fn iter_neighbour_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.overlay.responsive_connections()
    }

    /// Returns whether `connection` is an overlay link whose relay has been authenticated.
    pub fn is_neighbour(&self, connection: ConnectionId) -> bool {
        (self.overlay.links.get(&connection)).is_some_and(|link| link.is_established())
    }

    /// Returns the number of hash-chosen neighbours.
    pub fn count_chosen_neighbours(&self) -> usize {
        self.overlay.count_chosen_neighbours()
    }

    /// Returns the number of hash-chosen neighbours that have sent nothing recently.
    pub fn count_silent_neighbours(&self) -> usize {
        self.overlay.count_silent_neighbours()
    }

    /// Returns whether `domain` is that of this relay or of a responsive neighbour.
    pub fn is_domain_reached(&self, domain: &str) -> bool {
        let mut links = self.overlay.links.values();
        **self.advertisement.domain() == *domain
            || links.any(|link| link.is_responsive() && link.domain.as_deref() == Some(domain))
    }

    /// Returns whether `connection` belongs to the overlay, which applies its own timeouts.
    pub fn is_overlay_connection(&self, connection: ConnectionId) -> bool {
        self.overlay.links.contains_key(&connection)
    }

    /// Returns whether the network lets this relay carry `channel`.
    pub fn is_admitted(&self, channel: ChannelId) -> bool {
        !self.records.is_denied(channel)
            && !self.is_denied
            && (self.network.admission == Admission::Open || self.records.is_granted(channel))
    }

    /// Consumes control messages, roster queries and all input on connections that the control
    /// plane dialled. Returns any other input.
    pub fn handle_input(&mut self, now: Now, outbox: &mut Outbox, input: Input) -> Option<Input> {
        self.detect_pause(now, outbox);
        if self.membership.handle_input(outbox, &input) {
            return None;
        }
        let connection = input.connection();
        let is_dialled = self.is_dialled(connection);
        match input {
            Input::Message {
                message: Message::Control(message),
                ..
            } => {
                self.handle_message(now, outbox, connection, message);
                return None;
            }
            Input::Message {
                message: Message::Session(SessionMessage::GetRelays { query, count }),
                ..
            } => {
                let relays = self.find_relays(query, count.into());
                // Publishers go on saving without the lost roster, but a list of all relays would lack some.
                let is_partial =
                    self.has_lost_state() && matches!(query, RelayQuery::Leased { .. });
                outbox.send_control(
                    connection,
                    SessionMessage::Relays {
                        query,
                        relays,
                        is_synchronized: self.catch_up.is_none()
                            && self.is_member(now)
                            && !is_partial,
                    },
                );
                return None;
            }
            Input::Message {
                message: Message::Session(SessionMessage::Welcome(ref welcome)),
                ..
            } if is_dialled => {
                self.establish_link(now, outbox, connection, welcome.advertisement.clone());
            }
            Input::Connected { peer, .. } => self.handle_connected(outbox, connection, peer),
            Input::Accepted {
                peer: Some(peer), ..
            } => {
                self.authenticated_peers.insert(connection, peer);
            }
            Input::Closed { .. } => {
                self.remove_connection(connection);
                // Redial at once, or a quorum would not wait for this neighbour.
                if is_dialled && self.catch_up.is_some() {
                    self.schedule_update(now);
                }
            }
            _ => {}
        }
        (!is_dialled).then_some(input)
    }

    /// Discards the state of a connection. The relay calls it for each one that it closes itself.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.overlay.remove_link(connection);
        self.authenticated_peers.remove(&connection);
        self.flood.remove_connection(connection);
        self.floor_exchange.remove_connection(connection);
        self.roster_exchange.remove_connection(connection);
        self.membership.remove_connection(connection);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox, budgets: &mut Budgets) {
        self.detect_pause(now, outbox);
        self.verify_postponed_proofs(now, outbox);
        if now.instant < self.next_tick_at {
            if self.next_update_at.is_some() {
                self.update_catch_up(now, outbox, budgets);
            }
            return;
        }
        self.next_tick_at = now.instant + TICK_INTERVAL;
        // A clock at which this relay's own certificate has expired is not trusted to expire others.
        if now.instant >= self.next_expiry_at
            && !self.advertisement.certificate.is_expired(now.unix_ms)
        {
            self.next_expiry_at = now.instant + EXPIRY_INTERVAL;
            self.records.update_expiry(now.unix_ms);
        }
        self.records.update_tier_shape(now.unix_ms);
        // A late relay's neighbours are not silent: their digests wait in its own queues.
        if !budgets.is_late(now.instant) {
            for connection in self.overlay.expire_links(now.instant) {
                self.close_link(outbox, connection);
            }
        }
        let connections: Vec<ConnectionId> = self.overlay.responsive_connections().collect();
        self.is_isolated =
            connections.is_empty() && self.catch_up.is_none() && !self.is_only_relay();
        for connection in connections {
            self.advance_reconciliation(now, outbox, connection);
        }
        self.forward_coalesced(now.instant, outbox);
        self.exchange_ungranted_floors(outbox);
        if (self.membership).redate_future_leases(now, &mut self.records) {
            self.compare_rosters(outbox);
        }
        self.update_catch_up(now, outbox, budgets);
        self.maintain_roster(now, outbox, budgets.is_late(now.instant));
        self.send_digests(now.instant, outbox, budgets.is_late(now.instant));
        if now.instant >= self.next_digest_at {
            self.next_digest_at = now.instant + DIGEST_INTERVAL;
            self.publish_advertisement(now, outbox);
            self.write_marker();
            self.persist.resume_writes();
            self.flood.reset_attribute_limits();
        }
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let batches = self
            .postponed
            .iter()
            .map(|postponed| postponed.next_batch_at);
        batches
            .chain(self.next_update_at)
            .chain([self.next_tick_at])
            .min()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ControlEvent> {
        self.events
            .pop_front()
            .or_else(|| self.persist.poll_write())
    }

    /// Reports that the records of [`ControlEvent::Persist`] are durable.
    pub fn handle_persisted(&mut self, outbox: &mut Outbox, batch: u64) {
        self.persist.complete_write(outbox, batch, true);
    }

    /// Reports that [`ControlEvent::Persist`] failed. The records stay in force and are retried.
    pub fn handle_persist_failed(&mut self, outbox: &mut Outbox, batch: u64) {
        self.persist.complete_write(outbox, batch, false);
    }

    fn handle_message(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        message: ControlMessage,
    ) {
        if let Some(link) = self
            .overlay
            .links
            .get_mut(&connection)
            .filter(|link| link.is_established())
        {
            link.record_message(now.instant);
            if self.is_isolated {
                self.begin_catch_up(now, outbox);
            }
        }
        match message {
            ControlMessage::Records(records) => {
                self.receive_records(now, outbox, connection, &records, Arrival::Pushed);
            }
            ControlMessage::Submit(record) => {
                if let Err(reason) = self.receive_submission(now, outbox, connection, &record) {
                    outbox.send_control(
                        connection,
                        ControlMessage::Refused {
                            key: record.key(),
                            reason,
                        },
                    );
                }
            }
            ControlMessage::GetChannel(channel) => {
                let kinds = [
                    RecordKind::Denial,
                    RecordKind::Grant,
                    RecordKind::Floor,
                    RecordKind::Conflict,
                    RecordKind::Advertisement,
                ];
                let mut records = self.collect_records(channel, &kinds);
                let lease = self.records.get_lease(RelayId(channel.0));
                records.extend(lease.cloned().map(ControlRecord::Lease));
                let is_synchronized =
                    self.is_channel_synchronized(now, channel) && !self.has_lost_state();
                outbox.send_control(
                    connection,
                    ControlMessage::Channel {
                        channel,
                        records,
                        is_synchronized,
                    },
                );
            }
            ControlMessage::Channel {
                channel,
                records,
                is_synchronized,
            } => {
                self.receive_records(now, outbox, connection, &records, Arrival::Reconciled);
                self.handle_channel_answer(now, connection, channel, is_synchronized);
            }
            ControlMessage::GetRelayDenials => {
                // Beyond one message, a publisher's repeated requests each get another sample.
                let denials = self.rng.choose_multiple(
                    self.records.iter_relay_denials().cloned(),
                    MAX_RECORDS_PER_MESSAGE,
                );
                if !denials.is_empty() {
                    outbox.send_control(connection, ControlMessage::Records(denials));
                }
            }
            ControlMessage::GetMembership { after } => {
                let records = self.records.iter_membership(after);
                let page = ControlMessage::Membership {
                    records: records.take(MAX_RECORDS_PER_MESSAGE).cloned().collect(),
                    is_synchronized: self.is_synchronized(now)
                        && self.is_member(now)
                        && !self.has_lost_state(),
                };
                outbox.send_control(connection, page);
            }
            ControlMessage::GetRoster { after } => outbox.send(
                connection,
                self.create_roster_page(now, after),
                Priority::Bulk,
            ),
            ControlMessage::GetHealth => outbox.send_control(
                connection,
                ControlMessage::Health(self.health.clone().into()),
            ),
            ControlMessage::UngrantedFloors(page) => {
                self.receive_ungranted_floors(now, outbox, connection, &page)
            }
            ControlMessage::UngrantedFloorsReceived => self.complete_floor_page(connection),
            ControlMessage::JoinOverlay(relay) => self.handle_join(now, outbox, connection, relay),
            ControlMessage::Digest(digest) => self.handle_digest(now, outbox, connection, digest),
            ControlMessage::Query { session, query } => {
                self.handle_query(now, outbox, connection, session, &query)
            }
            ControlMessage::Answer { session, answer } => {
                self.handle_answer(now, outbox, connection, session, &answer)
            }
            ControlMessage::CompareRoster { .. }
            | ControlMessage::RosterPage { .. }
            | ControlMessage::RosterChanges(_)
            | ControlMessage::GetRosterEntries(_)
            | ControlMessage::RosterEntries(_) => {
                self.handle_roster_message(now, outbox, connection, message)
            }
            ControlMessage::DialBack(address) => {
                if let Some(&neighbour) = self.authenticated_peers.get(&connection) {
                    self.membership.handle_arrival(neighbour, &address);
                    self.close_link(outbox, connection);
                }
            }
            ControlMessage::RequestDialBack(_)
            | ControlMessage::DialBackResult { .. }
            | ControlMessage::ObservedAddress(_) => {
                let (membership, environment) = self.borrow_membership(now, outbox);
                membership.handle_message(environment, connection, message);
            }
            ControlMessage::Stored { .. }
            | ControlMessage::Refused { .. }
            | ControlMessage::Membership { .. }
            | ControlMessage::Roster { .. }
            | ControlMessage::Health(_) => {}
        }
    }

    fn create_roster_page(&self, now: Now, after: Option<RelayId>) -> Message {
        let create_page = |length| {
            let (records, is_last) = self.records.collect_roster_page(after, length);
            Message::from(ControlMessage::Roster {
                records,
                is_last,
                is_synchronized: self.is_synchronized(now)
                    && self.is_member(now)
                    && !self.has_lost_state(),
            })
        };
        let [long_length, short_length] = ROSTER_PAGE_LENGTHS;
        Some(create_page(long_length))
            .filter(|page| measure_frame(page) <= MAX_ROSTER_PAGE_BYTES)
            .unwrap_or_else(|| create_page(short_length))
    }

    fn find_relays(&mut self, query: RelayQuery, count: usize) -> Vec<Advertisement> {
        let (roster, count) = (self.records.roster(), count.min(MAX_RELAYS_PER_MESSAGE));
        match query {
            RelayQuery::Random => roster.sample_relays(&mut self.rng, count, |_| true),
            RelayQuery::RandomReachable(transport) => {
                roster.sample_relays(&mut self.rng, count, |relay| transport.can_reach(relay))
            }
            RelayQuery::Sample { key, transport } => roster.sample_order(key, count, transport),
            RelayQuery::Relay(id) => Vec::from_iter(roster.get(id).cloned()),
            RelayQuery::Leased { after } => {
                let start = (roster.relays()).partition_point(|relay| Some(relay.id()) <= after);
                Vec::from_iter(roster.relays()[start..].iter().take(count).cloned())
            }
            RelayQuery::Registrars(channel) => roster.storage_order(channel, count),
            RelayQuery::StorageOrder { channel, offset } => {
                let depth = (usize::from(offset) + count).min(MAX_STORAGE_ORDER_DEPTH);
                roster
                    .storage_order(channel, depth)
                    .into_iter()
                    .skip(offset.into())
                    .collect()
            }
        }
    }

    fn borrow_membership<'a>(
        &'a mut self,
        now: Now,
        outbox: &'a mut Outbox,
    ) -> (&'a mut Membership, Environment<'a>) {
        let environment = Environment {
            now,
            outbox,
            own: &self.advertisement,
            overlay: &self.overlay,
            records: &self.records,
        };
        (&mut self.membership, environment)
    }

    /// Lets leases lapse, renews this relay's own, and exchanges the changes.
    fn maintain_roster(&mut self, now: Now, outbox: &mut Outbox, is_late: bool) {
        let is_synchronized = self.catch_up.is_none();
        (self.membership).update_majority(now, &mut self.records, is_synchronized);
        (self.membership).expire_dial_backs(now.instant, outbox, is_late);
        if is_synchronized && self.is_member(now) {
            let (membership, environment) = self.borrow_membership(now, outbox);
            match membership.renew_lease(environment, is_late) {
                Some(Change::Lease(lease)) => {
                    let previous = self.records.get_lease(lease.relay);
                    let duration = self.membership.duration();
                    let lease = lease.sign_after(previous, &self.key, duration, now.unix_ms);
                    let record = ControlRecord::Lease(lease);
                    self.accept_record(now, outbox, record, None, Arrival::Pushed);
                }
                Some(Change::Address(address)) => self.publish_address(now, outbox, address),
                None => {}
            }
            let (roster, lease) = (self.records.roster(), self.membership.duration());
            (self.overlay).dial_unranked(now.instant, outbox, &self.advertisement, roster, lease);
        }
        let (exchange, table) = (&mut self.roster_exchange, self.records.roster_table());
        if !is_late {
            exchange.expire_requests(now.instant);
        }
        exchange.answer_requests(now.instant, outbox, table);
        exchange.announce_changes(now.instant, outbox, table);
        exchange.repeat_comparison(now.instant, outbox, table);
        exchange.pull_offers(now.instant, outbox, table, ConnectionId(u64::MAX));
        if now.instant >= self.next_renewal_write_at {
            let interval = self.membership.duration().get_tolerance();
            self.next_renewal_write_at = now.instant + interval.min(RENEWAL_WRITE_INTERVAL);
            self.persist.flush_deferred();
        }
    }

    /// Reports that the relay has caught up on broadcast records.
    pub(crate) fn complete_recovery(&mut self) {
        self.membership.complete_recovery();
    }

    /// Its own lease on the disk tells the next run that the relay has its state.
    fn write_own_lease(&mut self) {
        if !self.disk_state().is_incomplete()
            && let Some(lease) = self.unwritten_lease.take()
        {
            self.persist.push_record(lease);
        }
    }

    /// The marker must never be ahead of an intact data directory.
    fn write_marker(&mut self) {
        self.write_own_lease();
        let lease_key = RecordKey {
            subject: self.advertisement.id().into(),
            kind: RecordKind::Lease,
        };
        if !self.persist.is_pending((lease_key, None)) {
            let marker = (self.membership).poll_marker(&self.advertisement, &self.records);
            self.events.extend(marker.map(ControlEvent::WriteMarker));
        }
    }

    /// Signs and publishes an advertisement of `address`, with a serial of the present time or later.
    fn publish_address(&mut self, now: Now, outbox: &mut Outbox, address: Arc<str>) {
        let serial = self.advertisement.serial.saturating_add(1).max(now.unix_ms);
        self.sign_address(address, serial);
        self.membership.handle_address_change();
        let record = ControlRecord::Advertisement(self.advertisement.clone());
        self.accept_record(now, outbox, record, None, Arrival::Pushed);
    }

    /// Replaces the configured address by the one that the relay has learned before, if it learns its address.
    fn restore_learned_address(&mut self) {
        let held = self
            .records
            .roster_table()
            .get_entry(self.advertisement.id());
        let previous = held.map(|entry| &entry.advertisement.address);
        if let Some(address) = previous.and_then(|address| self.membership.restore_address(address))
        {
            self.sign_address(address, self.advertisement.serial);
        }
    }

    fn sign_address(&mut self, address: Arc<str>, serial: u64) {
        let content = RelayAdvertisement {
            serial,
            address,
            ..self.advertisement.content().clone()
        };
        let fields = self.advertisement.added_fields().clone();
        self.advertisement = Signed::sign_with_fields(content, fields, &self.key);
    }

    /// Makes the set hold this relay's current addresses, above any serial that it issued before
    /// a clock step or disk loss. An unchanged entry is kept, so a restart floods nothing.
    fn publish_advertisement(&mut self, now: Now, outbox: &mut Outbox) {
        let key = ControlRecord::Advertisement(self.advertisement.clone()).key();
        if let Some(ControlRecord::Advertisement(held)) = self.records.get(key) {
            let mut content = RelayAdvertisement {
                serial: held.serial,
                ..self.advertisement.content().clone()
            };
            // The file may come from an old backup.
            if held.certificate.supersedes(&content.certificate) {
                content.certificate = held.certificate.clone();
                self.is_certificate_superseded = true;
            }
            let fields = self.advertisement.added_fields();
            if content == *held.content() && fields == held.added_fields() {
                self.advertisement = held.clone();
                return;
            }
            if content.address != held.address {
                self.displaced_at = [self.displaced_at[1], Some(now.instant)];
                self.membership.handle_address_change();
            }
            content.serial = self.advertisement.serial.max(held.serial.saturating_add(1));
            self.advertisement = Signed::sign_with_fields(content, fields.clone(), &self.key);
        }
        let record = ControlRecord::Advertisement(self.advertisement.clone());
        self.accept_record(now, outbox, record, None, Arrival::Pushed);
    }

    fn is_only_relay(&self) -> bool {
        !self.overlay.has_bootstrap()
            && self.network.seeds.is_empty()
            && self
                .records
                .roster()
                .certified_relays()
                .iter()
                .all(|relay| relay.id() == self.advertisement.id())
    }

    pub(crate) fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.overlay
            .links
            .get(&connection)
            .is_some_and(overlay::Link::is_outbound)
    }

    fn get_pulled_digest(&self) -> Digest {
        get_pulled_tree(self.postponed.as_ref(), &self.records).root_digest()
    }

    fn send_digests(&mut self, now: Instant, outbox: &mut Outbox, is_late: bool) {
        let digest = self.get_pulled_digest();
        let mut connections = self.overlay.select_probes(now, digest, is_late);
        if now >= self.next_digest_at {
            connections.extend(self.overlay.select_unsettled(now, digest));
        }
        let message = ControlMessage::Digest(digest);
        outbox.broadcast(connections.into(), message, Priority::Control);
    }

    fn broadcast_message(&self, outbox: &mut Outbox, message: ControlMessage) {
        outbox.broadcast(
            self.overlay.established_connections().collect(),
            message,
            Priority::Control,
        );
    }
}
