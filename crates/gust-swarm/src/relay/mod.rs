//! The relay: sessions, and the routing of input to the state machines that it composes.

mod offenders;
mod sessions;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ControlRecord, Rejection, RelayId, VerifiedBroadcastRecord,
};
use gust_wire::{
    BroadcastMessage, CheckpointMessage, CloseReason, Command, ConnectionId, ControlMessage,
    IngestMessage, Input, Instant, LiveMessage, MAX_CHAIN_END_COUNT, Message, Node, Now, Priority,
    SessionMessage, TokenBucket, Welcome, measure_frame,
};

use crate::archive::{ArchiveEvent, ArchiveStats, DiskRequest, DiskResponse, Handover, Recovered};
use crate::broadcasts::{BroadcastWrite, Broadcasts, StoredBroadcasts};
use crate::context::Context;
use crate::control::{ControlEvent, MembershipMarker, RecordSet};
use crate::directory::Directory;
use crate::links::LinkFailure;
use crate::live::{Live, Peer};
use crate::witness::{Witness, WitnessEvent};
use crate::{ChannelStats, RelaySettings, RelayStats};

use offenders::Offenders;
use sessions::Sessions;

/// Period of link probes, idle checks and retries.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Introductions a second, about 2% of a core, beyond which a relay says that a crowd is joining.
const CALM_INTRODUCTION_RATE: u64 = 50;
/// The server's side of a TCP and TLS handshake.
const HANDSHAKE_BYTES: usize = 1000;
/// Longest drain. Peers that have not moved by then fail over as after a crash.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// What a relay reports to its host.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum RelayEvent {
    /// Write `records` durably, then call [`Relay::handle_persisted`] with `batch`.
    Persist {
        batch: u64,
        records: Vec<ControlRecord>,
    },
    /// Write this outside the data directory, and pass it as [`RelaySettings::marker`] at the next start.
    WriteMarker(MembershipMarker),
    /// A verified record improved the record set.
    RecordAccepted(ControlRecord),
}

/// A relay. After each call that takes `&mut self`, the host drains [`Node::poll_command`],
/// [`Relay::poll_event`], [`Relay::poll_disk_request`] and [`Relay::poll_broadcast_write`].
#[derive(Debug)]
pub struct Relay {
    context: Context,
    sessions: Sessions,
    offenders: Offenders,
    /// The failure domain that the connected peers know.
    announced_domain: Arc<str>,
    /// The connected peers were told that the relay has lost its records.
    has_announced_loss: bool,
    introduction_budget: TokenBucket,
    live: Live,
    witness: Witness,
    broadcasts: Broadcasts,
    directory: Directory,
    events: VecDeque<RelayEvent>,
    next_tick_at: Instant,
    drain_deadline: Option<Instant>,
}

impl Relay {
    /// Creates a relay from the control `records` and the `recovered` segments on its disk.
    pub fn new(
        settings: RelaySettings,
        records: RecordSet,
        recovered: Recovered,
        now: Now,
    ) -> Self {
        let live = Live::new(&settings);
        let mut context = Context::new(settings, records, recovered, now);
        let mut relay = Self {
            announced_domain: context.control.advertisement().domain().clone(),
            has_announced_loss: context.control.has_lost_state(),
            witness: Witness::new(context.rng.u64(..)),
            broadcasts: Broadcasts::new(now.instant, context.rng.clone().fork()),
            directory: Directory::default(),
            context,
            sessions: Sessions::default(),
            offenders: Offenders::default(),
            introduction_budget: TokenBucket::new(CALM_INTRODUCTION_RATE, CALM_INTRODUCTION_RATE),
            live,
            events: VecDeque::new(),
            next_tick_at: now.instant,
            drain_deadline: None,
        };
        relay.process_events();
        relay
    }

    /// Returns the connections a second that the host may accept from clients without priority, if CPU
    /// time is short. It refuses the others at once.
    pub fn get_client_rate(&self) -> Option<u64> {
        self.live.get_client_rate()
    }

    /// Returns the floor and proof of the channel whose ID starts with `prefix`, for a client that is refused.
    pub fn list_refusal_records(&self, prefix: &[u8]) -> Vec<ControlRecord> {
        (self.records().find_subject(prefix)).map_or_else(Vec::new, |subject| {
            self.context.control.channel_records(subject.into())
        })
    }

    /// Gives a new relay the broadcast records on its disk.
    #[must_use]
    pub fn with_broadcasts(mut self, stored: StoredBroadcasts) -> Self {
        (self.broadcasts).load_stored(stored, self.context.now.instant);
        self
    }

    /// Replaces the certificate, the limits and the channel policy, and adds authorities. The other
    /// settings must be unchanged or are ignored.
    pub fn apply_settings(&mut self, now: Now, settings: RelaySettings) {
        self.advance_time(now);
        self.live.set_limits(&settings);
        self.context.apply_settings(settings);
        self.live.drop_uncarriable(&mut self.context);
        self.process_events();
    }

    /// Replaces only [`RelaySettings::bandwidth_mbit`] and [`RelaySettings::cache_bytes`], which sends nothing.
    pub fn set_capacity(&mut self, bandwidth_mbit: u32, cache_bytes: u64) {
        self.live.set_capacity(bandwidth_mbit, cache_bytes);
    }

    /// Scales the limits of the archive's buffers. What they hold already stays.
    pub fn set_buffer_shares(&mut self, shares: crate::BufferShares) {
        self.context.archive.set_buffer_shares(shares);
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.events.pop_front()
    }

    /// Reports whether the records of [`RelayEvent::Persist`] are durable.
    pub fn handle_persisted(&mut self, now: Now, batch: u64, is_durable: bool) {
        self.advance_time(now);
        let Context {
            control, outbox, ..
        } = &mut self.context;
        if is_durable {
            control.handle_persisted(outbox, batch);
        } else {
            control.handle_persist_failed(outbox, batch);
        }
        self.process_events();
    }

    /// Returns the next write for the store of broadcast records. At most one is outstanding.
    pub fn poll_broadcast_write(&mut self) -> Option<BroadcastWrite> {
        self.broadcasts.poll_write(self.context.now.instant)
    }

    /// Reports whether the outstanding [`BroadcastWrite`] is durable.
    pub fn handle_broadcast_write(&mut self, now: Now, is_durable: bool) {
        self.advance_time(now);
        (self.broadcasts).complete_write(&mut self.context.borrow_for_broadcasts(), is_durable);
    }

    /// Returns the broadcast records of `channel`.
    pub fn iter_broadcast_records(
        &self,
        channel: ChannelId,
    ) -> impl Iterator<Item = &VerifiedBroadcastRecord> {
        self.broadcasts.iter_records(channel)
    }

    /// Returns the next request for the segment store.
    pub fn poll_disk_request(&mut self) -> Option<DiskRequest> {
        self.context.archive.poll_disk_request()
    }

    /// Processes a response from the segment store.
    pub fn handle_disk_response(&mut self, now: Now, response: DiskResponse) {
        self.advance_time(now);
        let (archive, mut context) = self.context.borrow_archive();
        let was_ready = archive.is_ready();
        archive.handle_disk_response(&mut context, response);
        if !was_ready && archive.is_ready() {
            self.live.resume_deferred(&mut self.context);
        }
        self.process_events();
    }

    /// Shares memory with the other relays of a simulation that are given `shared`. No behaviour changes.
    #[cfg(feature = "fixtures")]
    pub fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        self.context.control.share_chunks(shared);
        self.broadcasts.share_chunks(shared);
    }

    /// Returns the archive's counters and gauges.
    pub fn archive_stats(&self) -> ArchiveStats {
        self.context.archive.stats()
    }

    /// Returns the control records and the roster.
    pub fn records(&self) -> &RecordSet {
        self.context.control.records()
    }

    /// Returns this relay's roster entry.
    pub fn advertisement(&self) -> &Advertisement {
        self.context.control.advertisement()
    }

    /// Returns whether the relay has caught up on control records and is not draining.
    pub fn is_ready(&self, now: Now) -> bool {
        self.context.control.is_synchronized(now) && !self.context.is_draining
    }

    /// Returns whether the relay ignores its configured certificate for a later one with another domain.
    pub fn is_certificate_superseded(&self) -> bool {
        self.context.control.is_certificate_superseded()
    }

    /// Reports the source address of a connection, right after its [`Input::Accepted`]. Neighbours learn
    /// their public addresses from it.
    pub fn record_peer_address(&mut self, connection: ConnectionId, ip: IpAddr) {
        self.context.control.record_peer_address(connection, ip);
    }

    /// If the operator has signed the relay's departure, returns what it has yet to hand over.
    pub fn get_handover(&self) -> Option<Handover> {
        (self.context.control.has_departed()).then(|| self.context.archive.get_handover())
    }

    /// Sets what the relay tells `gust network status`, most of which only its host knows.
    pub fn set_health(&mut self, health: gust_wire::RelayHealth) {
        self.context.control.set_health(health);
    }

    /// Returns whether other relays keep failing to dial this one at its advertised address.
    pub fn is_unreachable(&self) -> bool {
        self.context.control.is_unreachable()
    }

    /// Returns whether the relay has recent renewals from half or fewer of the members.
    pub fn is_in_minority(&self, now: Now) -> bool {
        self.context.control.is_in_minority(now)
    }

    /// Returns whether the relay has lost its data directory, and has found no relay that has the earlier state.
    pub fn has_lost_state(&self) -> bool {
        self.context.control.has_lost_state()
    }

    /// Returns whether the relay may count toward a quorum of the first ranks of `channel`.
    pub fn has_quorum_basis(&self, now: Now, channel: ChannelId) -> bool {
        self.context.control.has_quorum_basis(now, channel)
    }

    /// Returns why the relay counts toward no quorum, for all channels or for a noticeable share of them.
    pub fn find_quorum_obstacle(&self, now: Now) -> Option<crate::control::QuorumObstacle> {
        self.context.control.find_quorum_obstacle(now)
    }

    /// Returns whether another relay runs with this relay's key.
    pub fn has_duplicate_key(&self, now: Now) -> bool {
        self.context.control.has_duplicate_key(now.instant)
    }

    /// Returns whether `connection` is a roster relay's, or one of a channel's few publisher links.
    pub fn is_relay_or_publisher(&self, connection: ConnectionId) -> bool {
        let key = self.sessions.get_key(connection);
        key.is_some_and(|key| self.records().roster().get(key).is_some())
            || self.live.is_publisher(connection)
    }

    /// Tells every peer to move elsewhere, and refuses new subscriptions.
    pub fn begin_drain(&mut self, now: Now) {
        if !std::mem::replace(&mut self.context.is_draining, true) {
            self.drain_deadline = Some(now.instant + DRAIN_TIMEOUT);
            self.context.outbox.broadcast(
                self.sessions.connections().collect(),
                SessionMessage::Draining,
                Priority::Control,
            );
        }
    }

    /// Returns whether a drain has finished or timed out.
    pub fn is_drained(&self) -> bool {
        self.drain_deadline.is_some_and(|deadline| {
            self.context.now.instant >= deadline
                || !self.live.has_media_peers() && self.context.archive.is_flushed()
        })
    }

    /// Records the share of the CPU that established connections use, which limits admission.
    pub fn handle_cpu_load(&mut self, percent: u8) {
        self.context.budgets.record_cpu_load(percent);
        let now = self.context.now.instant;
        // Catching up fills the CPU, but says nothing about how many viewers the relay can serve.
        if !self.context.budgets.is_catching_up(now) {
            self.live.record_cpu_load(now, percent);
        }
    }

    /// Sets the bytes a second that the uplink has been measured to carry. They apply if fewer than configured.
    pub fn set_uplink_limit(&mut self, bytes_per_second: Option<u64>) {
        self.live.set_uplink_limit(bytes_per_second);
    }

    /// Records that the oldest unhandled input has waited for `delay`.
    pub fn handle_input_delay(&mut self, now: Now, delay: Duration) {
        self.context
            .budgets
            .record_wakeup(now.instant, now.instant - delay);
    }

    /// Returns the counters and gauges.
    pub fn stats(&self) -> RelayStats {
        let silent_relays = self.sessions.iter_silent_relays(self.context.now.instant);
        let roster = self.records().roster();
        self.live.add_gauges(
            silent_relays,
            RelayStats {
                roster_size: roster.len(),
                unranked_count: roster.certified_relays().len() - roster.len(),
                neighbour_count: self.context.control.neighbour_count(),
                chosen_neighbour_count: self.context.control.count_chosen_neighbours(),
                silent_neighbour_count: self.context.control.count_silent_neighbours(),
                clock_offset_ms: self.context.clock.get_offset_ms(),
                record_count: self.records().record_count(),
                broadcast_record_count: self.broadcasts.record_count(),
                has_all_broadcast_records: self.broadcasts.is_synchronized(),
                connection_count: self.sessions.len(),
                retries_total: self.context.budgets.retry_count(),
                offenders: self.offenders.to_vec(),
                ..self.context.stats.clone()
            },
        )
    }

    /// Returns the carried channels, sorted by ID.
    pub fn channel_stats(&self) -> Vec<ChannelStats> {
        let silent_relays = self.sessions.iter_silent_relays(self.context.now.instant);
        self.live.channel_stats(silent_relays, &self.context)
    }

    /// Passes every header to fork detection, since no other handler has to accept it.
    fn handle_message(&mut self, connection: ConnectionId, message: Message) {
        if let Message::Live(LiveMessage::ShowBatch { headers, .. }) = message {
            if headers.len() > MAX_CHAIN_END_COUNT {
                return self
                    .context
                    .record_result(connection, Err(Rejection::Oversized));
            }
            for header in headers {
                self.handle_message(connection, LiveMessage::Show(header).into());
            }
            return;
        }
        let header = message.header().cloned();
        if header.is_some() {
            self.live.record_received(measure_frame(&message));
        }
        let network = self.context.control.network_id();
        if let Some(Err(reason)) = header
            .as_ref()
            .map(|header| header.delegation.check_network(network))
        {
            return self.context.record_result(connection, Err(reason));
        }
        let handle_header = match &message {
            Message::Live(LiveMessage::Compare(_)) if self.context.links.contains(connection) => {
                Witness::handle_tip
            }
            Message::Live(LiveMessage::Show(_)) => Witness::handle_shown,
            _ => Witness::handle_delivery,
        };
        self.dispatch_message(connection, message);
        if let Some(header) = header {
            let environment = &mut self.context.borrow_for_witness();
            let result = handle_header(&mut self.witness, environment, connection, &header);
            if !(self.context.offenders.iter()).any(|offence| offence.0 == connection) {
                self.context.record_result(connection, result);
            }
        }
    }

    /// Input comes before the overdue tick after a pause, so every call checks for lateness.
    fn advance_time(&mut self, now: Now) {
        self.context.now = self.context.clock.advance_time(now);
        self.context
            .budgets
            .record_wakeup(now.instant, self.next_tick_at);
    }

    fn dispatch_message(&mut self, connection: ConnectionId, message: Message) {
        let Context {
            now, links, stats, ..
        } = &mut self.context;
        let is_link = links.record_activity(now.instant, connection);
        let Some(peer) = self
            .sessions
            .admit_message(now.instant, connection, &message)
        else {
            stats.rate_limited_total += 1;
            return;
        };
        if let Message::Broadcast(message) = message {
            return self.handle_broadcast_message(connection, message);
        }
        let Some(Input::Message { message, .. }) = self.context.offer_input(Input::Message {
            connection,
            message,
        }) else {
            return;
        };
        if !is_link && !self.sessions.contains(connection) {
            return;
        }
        if self.sessions.detect_swarm_link(peer, &message)
            && let Some(percent) = self.live.get_load_report()
        {
            (self.context.outbox).send_control(connection, SessionMessage::Load { percent });
        }
        match message {
            Message::Session(message) => self.handle_session_message(peer, message),
            Message::Checkpoint(CheckpointMessage::Offer { id, entries })
                if peer.relay.is_some() =>
            {
                let environment = &mut self.context.borrow_for_witness();
                let result = self
                    .witness
                    .handle_offer(environment, connection, id, &entries);
                self.context.record_result(connection, result);
            }
            Message::Checkpoint(CheckpointMessage::Want { id, indices }) => {
                let environment = &mut self.context.borrow_for_witness();
                self.witness
                    .handle_want(environment, connection, id, &indices)
            }
            Message::Checkpoint(CheckpointMessage::Undelivered(entries)) if is_link => {
                let environment = &mut self.context.borrow_for_witness();
                self.witness.handle_undelivered(environment, &entries);
            }
            Message::Live(LiveMessage::Show(_) | LiveMessage::Compare(_)) => {}
            // Requests belong on accepted connections, which have a session and its limits.
            Message::Live(
                LiveMessage::Subscribe(_)
                | LiveMessage::SelectRenditions { .. }
                | LiveMessage::GetParts { .. }
                | LiveMessage::Challenge { .. },
            )
            | Message::Ingest(_)
                if is_link => {}
            Message::Directory(_) if is_link => {}
            Message::Directory(message) => {
                let Self {
                    context,
                    broadcasts,
                    live,
                    ..
                } = self;
                let result =
                    (self.directory).handle_message(context, broadcasts, live, connection, message);
                context.record_result(connection, result);
            }
            Message::Ingest(IngestMessage::Authenticate(proof)) => {
                let context = &mut self.context;
                let result =
                    (context.publisher_keys).handle_proof(&context.control, connection, &proof);
                context.record_result(connection, result);
            }
            message => self.live.handle_message(&mut self.context, peer, message),
        }
    }

    fn handle_broadcast_message(&mut self, connection: ConnectionId, message: BroadcastMessage) {
        let context = &mut self.context;
        if let BroadcastMessage::Keep(record) = message {
            if context.is_holder_for(
                connection,
                self.sessions.get_key(connection),
                record.channel,
            ) {
                let environment = context.borrow_for_broadcasts();
                let result = (self.broadcasts).keep_record(&environment, connection, record);
                context.record_result(connection, result);
            }
            return;
        }
        let is_request = matches!(
            message,
            BroadcastMessage::Register { .. } | BroadcastMessage::GetRecords(_)
        );
        // Requests belong on accepted connections, which have a session and its limits.
        if is_request && !self.sessions.contains(connection) {
            return;
        }
        match (self.broadcasts).handle_message(
            &mut context.borrow_for_broadcasts(),
            connection,
            message,
        ) {
            Err(reason) if !is_request => {
                (context.control).reject_peer(context.now, &mut context.outbox, connection, reason)
            }
            result => context.record_result(connection, result),
        }
    }

    fn handle_session_message(
        &mut self,
        Peer {
            connection, relay, ..
        }: Peer,
        message: SessionMessage,
    ) {
        let context = &mut self.context;
        match message {
            SessionMessage::Hello(relay) => {
                let result = self.handle_hello(connection, relay);
                self.context.record_result(connection, result);
            }
            SessionMessage::Ping => context.outbox.send_control(
                connection,
                SessionMessage::Pong {
                    unix_ms: context.clock.get_system_now().unix_ms,
                },
            ),
            SessionMessage::Pong { .. } => {
                context.links.handle_pong(context.now.instant, connection);
            }
            SessionMessage::Introduced { candidate_count } => {
                let relay_count = context.control.records().roster().len();
                if context.rng.usize(..relay_count.max(1)) >= candidate_count.into() {
                    self.sessions.mark_surplus(connection);
                }
                if !self
                    .introduction_budget
                    .try_acquire(context.now.instant, connection.get_weight() as u64)
                {
                    context
                        .outbox
                        .send_control(connection, SessionMessage::Crowded);
                }
            }
            SessionMessage::Load { percent } => {
                if let Some(relay) = relay.or_else(|| context.links.get_relay(connection)) {
                    self.live
                        .record_peer_load(context.now.instant, relay, percent);
                }
            }
            SessionMessage::Draining if context.links.contains(connection) => {
                self.close_connection(connection, LinkFailure::Unreachable)
            }
            _ => {}
        }
    }

    /// The advertisement admits a relay that the roster has not heard of yet.
    fn handle_hello(
        &mut self,
        connection: ConnectionId,
        relay: Advertisement,
    ) -> Result<(), Rejection> {
        let id = relay.id();
        if self.sessions.get_key(connection) != Some(id) {
            return Err(Rejection::WrongRelay);
        }
        self.context
            .submit_record(ControlRecord::Advertisement(relay));
        self.records()
            .roster()
            .get(id)
            .ok_or(Rejection::NotAdmitted)?;
        self.sessions.promote_to_relay(connection);
        Ok(())
    }

    fn handle_connection_input(&mut self, input: Input) {
        let context = &mut self.context;
        match context.offer_input(input) {
            Some(Input::Accepted { connection, peer }) => {
                self.sessions.insert(context.now.instant, connection, peer);
                self.live
                    .record_overhead(HANDSHAKE_BYTES * connection.get_weight());
                let welcome = Welcome {
                    advertisement: context.control.advertisement().clone(),
                    unix_ms: context.clock.get_system_now().unix_ms,
                };
                context
                    .outbox
                    .send_control(connection, SessionMessage::Welcome(welcome));
                if self.has_announced_loss {
                    (context.outbox).send_control(connection, SessionMessage::LostState(true));
                }
                if context.is_draining {
                    context
                        .outbox
                        .send_control(connection, SessionMessage::Draining);
                }
            }
            Some(Input::Connected { connection, .. }) => {
                self.live.handle_connected(context, connection)
            }
            Some(Input::Overflowed { connection }) => self
                .sessions
                .record_overflow(context.now.instant, connection),
            Some(Input::Closed {
                connection,
                reason: CloseReason::InvalidFrame(reason),
            }) => {
                context.stats.count_rejection(reason);
                self.record_offence(connection, reason);
                self.remove_connection(connection, LinkFailure::Misbehaviour);
            }
            Some(Input::Closed {
                connection,
                reason: CloseReason::Busy { retry_after },
            }) => self.remove_connection(connection, LinkFailure::Busy(retry_after)),
            Some(Input::Closed { connection, .. }) => {
                self.remove_connection(connection, LinkFailure::Unreachable)
            }
            Some(Input::Message { .. }) | None => {}
        }
    }

    fn handle_tick(&mut self) {
        if self.context.control.has_departed() {
            self.begin_drain(self.context.now);
            // It keeps running for its handover, so no exit closes these links.
            let is_drained = self.is_drained();
            let publishers = (self.sessions.connections())
                .filter(|&connection| is_drained && self.live.is_publisher(connection));
            for connection in Vec::from_iter(publishers) {
                self.close_connection(connection, LinkFailure::Unreachable);
            }
        }
        let now = self.context.now.instant;
        self.live.handle_tick(&mut self.context, TICK_INTERVAL);
        let Context {
            links,
            budgets,
            outbox,
            ..
        } = &mut self.context;
        for connection in links.check_liveness(now, budgets, outbox) {
            self.close_connection(connection, LinkFailure::Unreachable);
        }
        self.announce_recovery();
        self.context.update_clock();
        self.witness
            .handle_tick(&mut self.context.borrow_for_witness());
        (self.broadcasts).handle_tick(&mut self.context.borrow_for_broadcasts());
        if self.broadcasts.is_synchronized() {
            self.context.control.complete_recovery();
        }
        (self.directory).handle_tick(&self.context, &mut self.broadcasts);
        if let Some(percent) = self.live.poll_load_report(now) {
            self.context.outbox.broadcast(
                self.sessions.swarm_connections().collect(),
                SessionMessage::Load { percent },
                Priority::Control,
            );
        }
        while let Some(connection) = self.sessions.pop_overflowed(now) {
            self.live.handle_overflow(&mut self.context, connection);
        }
        while let Some(connection) = self.sessions.pop_idle(now, |connection| {
            self.live.is_in_use(connection)
                || self.context.archive.is_reading(connection)
                || self.context.control.is_overlay_connection(connection)
        }) {
            self.close_connection(connection, LinkFailure::Unreachable);
        }
    }

    /// Tells every peer once the lost records are back. Subscribers have received them by then.
    fn announce_recovery(&mut self) {
        if self.has_announced_loss && !self.has_lost_state() && self.is_ready(self.context.now) {
            self.has_announced_loss = false;
            self.context.outbox.broadcast(
                self.sessions.connections().collect(),
                SessionMessage::LostState(false),
                Priority::Control,
            );
        }
    }

    /// Tells every peer of a changed domain, since a publisher counts receipts by it.
    fn announce_domain(&mut self) {
        let own = self.context.control.advertisement();
        if *own.domain() != self.announced_domain {
            self.announced_domain = own.domain().clone();
            self.context.outbox.broadcast(
                self.sessions.connections().collect(),
                ControlMessage::Records(vec![ControlRecord::Advertisement(own.clone())]),
                Priority::Control,
            );
        }
    }

    /// Names the peer of `connection` if it is a certified relay. A viewer's address is never kept.
    fn record_offence(&mut self, connection: ConnectionId, reason: Rejection) {
        let peer =
            (self.sessions.get_key(connection)).or(self.offenders.get_dialled_peer(connection));
        let roster = self.context.control.records().roster();
        if reason.is_misbehaviour()
            && let Some(relay) = peer.and_then(|peer| roster.get(peer))
        {
            (self.offenders).record_offence(self.context.now.unix_ms, relay, reason);
        }
    }

    fn expel_relay(&mut self, relay: RelayId) {
        let connections = self
            .sessions
            .relay_connections()
            .filter(|&connection| self.sessions.get_key(connection) == Some(relay));
        for connection in connections.collect::<Vec<_>>() {
            self.close_connection(connection, LinkFailure::Misbehaviour);
        }
    }

    /// Tells the publishers of a relay's `denial`, since they count receipts, and that relay may hide it.
    fn announce_denial(&mut self, denial: &ControlRecord) {
        let key = gust_log::RecordKey {
            kind: gust_log::RecordKind::Advertisement,
            ..denial.key()
        };
        if self.context.control.records().get(key).is_some() {
            let connections = self.context.publisher_keys.iter_connections().collect();
            let message = gust_wire::ControlMessage::Records(vec![denial.clone()]);
            (self.context.outbox).broadcast(connections, message, gust_wire::Priority::Control);
        }
    }

    fn close_connection(&mut self, connection: ConnectionId, failure: LinkFailure) {
        // A link is closed when it is removed.
        if !self.context.links.contains(connection) {
            self.context.outbox.close(connection);
        }
        self.context.control.remove_connection(connection);
        self.remove_connection(connection, failure);
    }

    fn remove_connection(&mut self, connection: ConnectionId, failure: LinkFailure) {
        self.sessions.remove(connection);
        self.witness.remove_connection(connection);
        self.directory.remove_connection(connection);
        self.context.publisher_keys.remove_connection(connection);
        self.context.archive.remove_connection(connection);
        self.live.close_link(&mut self.context, connection, failure);
        self.live.remove_connection(&mut self.context, connection);
    }

    /// Applies what the call in progress has left for the other state machines.
    fn process_events(&mut self) {
        for connection in self.live.evict_connections(&mut self.context) {
            self.close_connection(connection, LinkFailure::Unreachable);
        }
        loop {
            if let Some(event) = self.context.control.poll_event() {
                self.handle_control_event(event);
            } else if let Some(event) = self.context.archive.poll_event() {
                self.handle_archive_event(event);
            } else if let Some(event) = self.witness.poll_event() {
                match event {
                    WitnessEvent::Conflict => self.context.stats.conflicts_total += 1,
                    WitnessEvent::Witnessed(header) => {
                        self.live.notify_publishers(&mut self.context, header)
                    }
                }
            } else if let Some((connection, reason)) = self.context.offenders.pop() {
                self.record_offence(connection, reason);
                self.close_connection(connection, LinkFailure::Misbehaviour);
            } else {
                return;
            }
        }
    }

    fn handle_archive_event(&mut self, event: ArchiveEvent) {
        match event {
            ArchiveEvent::Conflict(proof) => self.context.submit_proof(proof),
            ArchiveEvent::Rejected { connection, reason } => {
                self.context.record_result(connection, Err(reason))
            }
            ArchiveEvent::HandedOver {
                connection,
                channel,
            } => (self.broadcasts).hand_over_records(&mut self.context.outbox, connection, channel),
            ArchiveEvent::Unresponsive(connection) => {
                self.close_connection(connection, LinkFailure::Unreachable)
            }
        }
    }

    fn handle_control_event(&mut self, event: ControlEvent) {
        match event {
            ControlEvent::RecordAccepted(record) => {
                self.live.handle_record(&mut self.context, &record);
                if !matches!(
                    record,
                    ControlRecord::Advertisement(_) | ControlRecord::Lease(_)
                ) {
                    let channel = record.key().subject.into();
                    (self.directory).update_channel(&self.context, &self.broadcasts, channel);
                }
                if let ControlRecord::Denial(denial) = &record
                    && denial.is_denied
                {
                    self.expel_relay(denial.subject.into());
                    self.announce_denial(&record);
                }
                self.announce_domain();
                self.events.push_back(RelayEvent::RecordAccepted(record));
            }
            ControlEvent::Synchronized => {
                // Its peers have been searching meanwhile, and all relays may have started together.
                self.context
                    .budgets
                    .record_congestion(self.context.now.instant);
                self.live.resume_deferred(&mut self.context)
            }
            ControlEvent::ChannelSynchronized(channel) => {
                self.live.resume_channel(&mut self.context, channel)
            }
            ControlEvent::Persist { batch, records } => self
                .events
                .push_back(RelayEvent::Persist { batch, records }),
            ControlEvent::WriteMarker(marker) => {
                self.events.push_back(RelayEvent::WriteMarker(marker))
            }
            ControlEvent::Rejected { connection, reason } => {
                self.context.stats.count_rejection(reason);
                self.record_offence(connection, reason);
            }
            ControlEvent::ConnectionClosed(connection) => {
                self.remove_connection(connection, LinkFailure::Unreachable)
            }
        }
    }
}

impl Node for Relay {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.advance_time(now);
        let health = self.context.budgets.health();
        (self.context.silent_relays).record_input(now.instant, health, &input);
        self.offenders.record_input(&input);
        let closed = matches!(input, Input::Closed { .. }).then(|| input.connection());
        match input {
            Input::Message {
                connection,
                message,
            } => self.handle_message(connection, message),
            input => self.handle_connection_input(input),
        }
        self.process_events();
        if let Some(connection) = closed {
            self.offenders.remove_connection(connection);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        self.advance_time(now);
        self.context.control.handle_timeout(
            now,
            &mut self.context.outbox,
            &mut self.context.budgets,
        );
        self.process_events();
        if now.instant >= self.next_tick_at {
            self.next_tick_at = now.instant + TICK_INTERVAL;
            self.handle_tick();
        }
        self.live.handle_timeout(&mut self.context);
        let (archive, mut context) = self.context.borrow_archive();
        archive.handle_timeout(&mut context);
        self.process_events();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.context.control.poll_timeout(),
            self.context.archive.poll_timeout(),
            self.live.poll_timeout(),
        ];
        Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(self.next_tick_at, Instant::min),
        )
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.context.outbox.poll_command()?;
        self.context.silent_relays.record_command(&command);
        self.offenders.record_command(&command);
        if let Command::Send {
            connection,
            message,
            priority: Priority::Control,
        } = &command
        {
            self.live
                .record_overhead(measure_frame(message) * connection.get_weight());
        }
        Some(command)
    }
}
