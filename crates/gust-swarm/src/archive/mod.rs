//! The archive: saving segments, keeping five copies of them, and serving them.
//!
//! [`Archive`] only routes. `catalog` owns what the disk holds, and the state machines `save`,
//! `listing`, `serve`, `replicate`, `repair` and `proxy` each own one protocol. A store executes the
//! [`DiskRequest`]s on other threads. `docs/storage.md` describes the whole.

mod assembly;
mod catalog;
mod coverage;
mod disk;
mod disk_queue;
mod environment;
mod handover;
mod index;
mod inventory;
mod listing;
#[cfg(any(test, feature = "fixtures"))]
mod memory_store;
mod outage_log;
mod placement;
mod proxy;
mod read_demand;
mod reads;
mod rebuild_status;
mod repair;
mod repair_job;
mod repair_rate;
mod repair_window;
mod replica_links;
mod replicate;
mod save;
mod scrub;
mod serve;
mod settings;
mod shards;
mod statements;
mod targets;

pub(crate) use self::serve::Uplink;
use std::collections::VecDeque;

use gust_log::{
    ChannelId, Rejection, RelayId, SignedHeader, Statement, StatementSet, VerifiedPart,
};
use gust_wire::{ArchiveMessage, ConnectionId, Input, Instant, Message, Now, SHARD_COUNT};
use rustc_hash::FxHashMap;

use self::catalog::{Catalog, CatalogEvent, Origin};
pub use self::disk::{
    DiskError, DiskRequest, DiskResponse, Location, Recovered, StoredSegment, WriteClass,
    WriteOptions, compute_statement_quota, compute_unreserved_quota,
};
use self::disk_queue::DiskClass;
use self::environment::Environment;
pub use self::environment::{ArchiveContext, ArchiveEvent};
pub use self::handover::Handover;
#[cfg(any(test, feature = "fixtures"))]
pub use self::memory_store::MemoryStore;
pub use self::outage_log::OutageLog;
use self::placement::Placement;
use self::reads::ReadPurpose;
use self::repair_rate::RepairRate;
use self::serve::Get;
use self::settings::TICK_INTERVAL;
pub use self::settings::{ArchiveSettings, ArchiveStats, DEFAULT_RETENTION};
use self::shards::{SegmentRequest, ShardEntry, ShardIndex, Shards};
use crate::ChannelPolicy;

/// The storage state machine of one relay.
#[derive(Debug)]
pub struct Archive {
    catalog: Catalog,
    shard_index: ShardIndex,
    placement: Placement,
    repair_rate: RepairRate,
    protocols: Protocols,
    rng: fastrand::Rng,
    stats: ArchiveStats,
    events: VecDeque<ArchiveEvent>,
    /// The time of the latest call.
    now: Instant,
    next_tick_at: Instant,
    /// The CPU load at the latest call.
    cpu_percent: u8,
}

#[derive(Debug)]
struct Protocols {
    saves: save::Saves,
    listings: listing::Listings,
    readers: serve::Readers,
    replication: replicate::Replication,
    repairs: repair::Repairs,
    proxy: proxy::Proxy,
    /// The relay that TLS authenticated on each accepted connection.
    accepted_peers: FxHashMap<ConnectionId, RelayId>,
    shards: Shards,
}

impl Archive {
    /// Creates an archive from what its store `recovered`.
    pub fn new(settings: ArchiveSettings, mut recovered: Recovered, now: Now) -> Self {
        recovered.outage_log =
            OutageLog::record_start(&recovered, now.unix_ms / 1000, settings.retention.as_secs());
        let mut shard_index = ShardIndex::default();
        let shards = std::mem::take(&mut recovered.shards);
        let status = rebuild_status::RebuildStatus::new(now, recovered.incomplete_through_seconds);
        let catalog = Catalog::new(settings.clone(), recovered, now);
        for (summary, location) in shards {
            // Version 0.5.0 marked spread blocks with higher indices.
            if usize::from(summary.index) >= SHARD_COUNT {
                continue;
            }
            shard_index.insert_entry(ShardEntry {
                summary,
                location,
                is_recovered: true,
            });
        }
        let mut archive = Self {
            shard_index,
            placement: Placement::new(settings.key.public_key().into()),
            repair_rate: RepairRate::new(settings.compute_paced_rate()),
            protocols: Protocols {
                saves: save::Saves::new(settings.key.clone()),
                listings: Default::default(),
                readers: Default::default(),
                replication: Default::default(),
                repairs: repair::Repairs::new(status, settings.repair_bytes_per_second),
                proxy: Default::default(),
                accepted_peers: FxHashMap::default(),
                shards: Shards::new(&settings),
            },
            rng: fastrand::Rng::with_seed(settings.seed),
            stats: ArchiveStats::default(),
            events: VecDeque::new(),
            now: now.instant,
            next_tick_at: now.instant + TICK_INTERVAL,
            cpu_percent: 0,
            catalog,
        };
        let channels = [
            archive.catalog.index().list_channels(),
            archive.catalog.statements().list_channels(),
        ];
        for channel in channels.concat() {
            (archive.protocols.replication).add_channel(now.instant, channel, &mut archive.rng);
        }
        archive
    }

    /// Restricts storage to the channels that the operator allows.
    pub fn set_channel_policy(&mut self, channel_policy: ChannelPolicy) {
        self.placement.set_policy(channel_policy);
    }

    /// Sets [`ArchiveSettings::memory_bytes`].
    pub fn set_memory_bytes(&mut self, memory_bytes: u64) {
        self.catalog.set_memory_bytes(memory_bytes);
    }

    /// Sets [`ArchiveSettings::buffer_shares`].
    pub fn set_buffer_shares(&mut self, shares: crate::BufferShares) {
        self.catalog.set_buffer_shares(shares);
    }

    /// Ends the refusal of shards and supplementary copies, since the quota may have grown.
    pub fn clear_space_shortage(&mut self) {
        self.catalog.clear_space_shortage();
    }

    /// Returns whether the heads are loaded, so that [`Self::head`] reflects the disk.
    pub fn is_ready(&self) -> bool {
        self.catalog.is_ready()
    }

    /// Returns whether every part that the archive accepted has reached the disk.
    pub fn is_flushed(&self) -> bool {
        !self.protocols.saves.has_live_parts() && !self.catalog.has_pending_writes()
    }

    /// Returns the newest stored header of `channel` whose key `floor` does not revoke.
    pub fn head(&self, channel: ChannelId, floor: u64) -> Option<&SignedHeader> {
        self.catalog.index().get_head(channel, floor)
    }

    /// Returns the lowest stored sequence of `channel`.
    pub fn get_oldest_sequence(&self, channel: ChannelId) -> Option<u64> {
        Some(
            self.catalog
                .index()
                .get_entries(channel)
                .first()?
                .id
                .sequence,
        )
    }

    /// Returns the durable seals and vouches of `channel`.
    pub fn statements(&self, channel: ChannelId) -> Option<&StatementSet> {
        self.catalog.statements().get(channel)
    }

    /// Returns whether a key that `floor` does not revoke vouches for a segment of `channel` up to `last_sequence`.
    pub fn has_vouch(&self, channel: ChannelId, last_sequence: u64, floor: u64) -> bool {
        (self.catalog.statements())
            .iter_range(channel, 0..=last_sequence, floor)
            .any(Statement::is_vouch)
    }

    /// Returns the counters and gauges.
    pub fn stats(&self) -> ArchiveStats {
        let (shard_count, shard_bytes) = self.shard_index.measure_shards();
        self.catalog.index().add_gauges(ArchiveStats {
            shard_count,
            shard_bytes,
            missing_count: self.protocols.repairs.status().count_missing(),
            has_stalled_write: self.catalog.has_stalled_write(self.now),
            has_space_shortage: self.catalog.has_space_shortage(self.now),
            ..self.stats
        })
    }

    /// Returns what a departed relay has yet to hand over.
    pub fn get_handover(&self) -> Handover {
        self.protocols.replication.get_handover(&self.catalog)
    }

    /// Returns whether only a read can show that no stored header conflicts with `header`.
    pub fn needs_comparison(&self, header: &SignedHeader) -> bool {
        self.catalog.needs_comparison(header)
    }

    /// Compares `header` with the stored segments of its sequence. A rival yields
    /// [`ArchiveEvent::Conflict`]. Returns false if a read exceeds a limit.
    pub fn compare_header(&mut self, header: &SignedHeader) -> bool {
        self.catalog.compare_header(header)
    }

    /// Sends the receipts for live segments of `channel` to `connection` until it closes.
    pub fn add_publisher(&mut self, channel: ChannelId, connection: ConnectionId) {
        self.protocols.saves.add_publisher(channel, connection);
    }

    /// Tells the readers what live delivery leaves of the uplink.
    pub(crate) fn grant_reader_allowance(&mut self, uplink: Uplink) {
        self.protocols.readers.update_uplink(uplink);
    }

    /// Returns the bytes a second that readers need of the uplink.
    pub(crate) fn get_read_demand(&self) -> u64 {
        self.protocols.readers.get_demand()
    }

    /// Returns whether `connection` awaits a segment.
    pub fn is_reading(&self, connection: ConnectionId) -> bool {
        self.protocols.readers.contains_connection(connection)
    }

    /// Takes a part of a channel for which the relay is a home. Parts may come in any order.
    pub fn handle_live_part(&mut self, context: &mut ArchiveContext, part: &VerifiedPart) {
        self.run_step(context, |protocols, environment| {
            protocols.saves.handle_live_part(environment, part)
        });
    }

    /// Consumes archive messages and all input on connections that the archive dialled. Returns
    /// any other input.
    pub fn handle_input(&mut self, context: &mut ArchiveContext, input: Input) -> Option<Input> {
        let (connection, protocols) = (input.connection(), &mut self.protocols);
        let is_dialled = protocols.replication.is_dialled(connection)
            || protocols.proxy.is_dialled(connection)
            || protocols.shards.is_dialled(connection);
        match input {
            Input::Message {
                message: Message::Shard(message),
                ..
            } => {
                let peer = protocols.accepted_peers.get(&connection).copied();
                self.run_step(context, |protocols, environment| {
                    let is_relay = peer.is_some_and(|peer| environment.is_repair_source(peer));
                    if let Err(reason) =
                        protocols
                            .shards
                            .handle_message(environment, connection, is_relay, message)
                    {
                        environment
                            .events
                            .push_back(ArchiveEvent::Rejected { connection, reason });
                    }
                });
                return None;
            }
            Input::Message {
                message: Message::Archive(message),
                ..
            } => {
                self.run_step(context, |protocols, environment| {
                    if let Err(reason) = protocols.handle_message(environment, connection, message)
                    {
                        environment
                            .events
                            .push_back(ArchiveEvent::Rejected { connection, reason });
                    }
                });
                return None;
            }
            Input::Accepted {
                peer: Some(peer), ..
            } => drop(protocols.accepted_peers.insert(connection, peer)),
            Input::Closed { .. } => {
                self.remove_connection(connection);
                if is_dialled {
                    self.run_step(context, |_, _| {});
                }
            }
            _ => {}
        }
        (!is_dialled).then_some(input)
    }

    /// Discards the state of a connection. The relay calls it for each one that it closes itself.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        let protocols = &mut self.protocols;
        if protocols.accepted_peers.remove(&connection).is_some()
            || protocols.replication.is_dialled(connection)
        {
            protocols.repairs.remove_connection(connection);
        }
        protocols.saves.remove_connection(connection);
        protocols.shards.remove_connection(connection);
        protocols.listings.remove_connection(connection);
        protocols.proxy.remove_connection(connection);
        protocols.readers.remove_connection(connection);
        protocols.replication.remove_connection(connection);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, context: &mut ArchiveContext) {
        let (now, called_at) = (context.now.instant, self.now);
        if self.find_resume_time().is_some_and(|due_at| now >= due_at) {
            self.run_step(context, |protocols, environment| {
                protocols.repairs.resume_jobs(environment);
                protocols.shards.resume_jobs();
            });
        }
        if self.protocols.readers.can_resume_paced() {
            self.run_step(context, |protocols, environment| {
                protocols.readers.resume_paced(environment)
            });
        }
        if now < self.next_tick_at {
            return;
        }
        // After a pause, the parts that would complete a segment are still unread.
        let was_paused =
            now - self.next_tick_at >= 2 * TICK_INTERVAL && now - called_at >= 2 * TICK_INTERVAL;
        self.next_tick_at = now + TICK_INTERVAL;
        self.catalog.update_membership(context.now, context.control);
        self.run_step(context, |protocols, environment| {
            if !was_paused {
                protocols.saves.handle_tick(environment);
                protocols.proxy.handle_tick(environment);
            }
            protocols.shards.handle_tick(environment);
            protocols.readers.handle_tick(environment);
            protocols.repairs.handle_tick(environment);
            protocols
                .replication
                .handle_tick(environment, &mut protocols.repairs);
            if !environment.budgets.is_recovering(now) {
                environment.catalog.scrub_segments(now);
            }
            environment.catalog.expire_files(environment.now);
        });
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.find_resume_time()
            .into_iter()
            .chain([self.next_tick_at])
            .min()
    }

    /// Returns when a rate limit next lets repair proceed.
    fn find_resume_time(&self) -> Option<Instant> {
        let times = [
            self.repair_rate.poll_timeout(),
            self.protocols.repairs.poll_timeout(),
        ];
        times.into_iter().flatten().min()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ArchiveEvent> {
        self.events.pop_front()
    }

    /// Returns the next request for the store.
    pub fn poll_disk_request(&mut self) -> Option<DiskRequest> {
        self.catalog.poll_disk_request(self.now, self.cpu_percent)
    }

    /// Processes a response from the store.
    pub fn handle_disk_response(&mut self, context: &mut ArchiveContext, response: DiskResponse) {
        self.run_step(context, |protocols, environment| {
            if let Some(response) = protocols.shards.handle_disk_response(environment, response) {
                environment
                    .catalog
                    .handle_disk_response(environment.now, response);
            }
        });
    }

    /// Runs `step`, and then hands each event of the catalog to the protocol that it concerns.
    fn run_step(
        &mut self,
        context: &mut ArchiveContext,
        step: impl FnOnce(&mut Protocols, &mut Environment),
    ) {
        (self.now, self.cpu_percent) = (context.now.instant, context.budgets.cpu_percent());
        let mut environment = Environment {
            now: context.now,
            outbox: context.outbox,
            control: context.control,
            budgets: context.budgets,
            silent_relays: context.silent_relays,
            publisher_keys: context.publisher_keys,
            catalog: &mut self.catalog,
            shards: &mut self.shard_index,
            placement: &mut self.placement,
            repair_rate: &mut self.repair_rate,
            rng: &mut self.rng,
            stats: &mut self.stats,
            events: &mut self.events,
        };
        step(&mut self.protocols, &mut environment);
        while let Some(event) = environment.catalog.poll_event() {
            self.protocols.handle_catalog_event(&mut environment, event);
        }
        let Protocols {
            readers, shards, ..
        } = &mut self.protocols;
        loop {
            while let Some(request) = readers.poll_rebuild_request() {
                shards.request_segment(request);
            }
            let finished = shards.advance_jobs(&mut environment);
            if finished.is_empty() {
                break;
            }
            for (
                SegmentRequest {
                    connection,
                    request,
                    token,
                    ..
                },
                parts,
            ) in finished
            {
                readers.send_segment(&mut environment, connection, request, token, parts);
            }
        }
    }
}

impl Protocols {
    fn handle_message(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        message: ArchiveMessage,
    ) -> Result<(), Rejection> {
        // A relay that repairs pulls over the connection on which it got the offer.
        let is_repair = self.replication.is_dialled(connection);
        let is_supplementary = matches!(message, ArchiveMessage::SupplementaryOffer(_));
        match message {
            message if self.proxy.is_dialled(connection) => {
                self.proxy.forward_reply(environment, connection, message)
            }
            ArchiveMessage::Proxied { relay, message } => {
                self.proxy
                    .forward_request(environment, connection, relay, (*message).into())
            }
            ArchiveMessage::Store { part, is_final } => {
                self.saves
                    .handle_store(environment, connection, part, is_final)?
            }
            ArchiveMessage::Statement(statement) => {
                environment.store_statement(statement, Some(connection))?
            }
            ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            } => self.listings.handle_list(
                environment,
                connection,
                channel,
                first_sequence..=last_sequence,
                is_repair,
                self.repairs.status(),
            ),
            ArchiveMessage::Get {
                request,
                channel,
                sequence,
                last_hash,
                renditions,
            } => {
                let class = if is_repair {
                    DiskClass::Background
                } else {
                    DiskClass::Read
                };
                self.readers.handle_get(
                    environment,
                    connection,
                    (
                        class,
                        is_repair || self.accepted_peers.contains_key(&connection),
                    ),
                    Get {
                        request,
                        channel,
                        sequence,
                        last_hash,
                        renditions,
                    },
                );
            }
            ArchiveMessage::Expedite => self
                .readers
                .handle_expedite(environment.now.instant, connection),
            ArchiveMessage::CancelGet { request } => {
                self.readers.handle_cancel(environment, connection, request)
            }
            ArchiveMessage::Received { token } => {
                self.readers.handle_received(environment, connection, token)
            }
            ArchiveMessage::Offer(offer) | ArchiveMessage::SupplementaryOffer(offer) => {
                let source = self.accepted_peers.get(&connection).copied();
                if is_supplementary
                    && source.is_some_and(|source| environment.is_repair_source(source))
                {
                    self.shards
                        .handle_supplementary_offer(environment, offer.channel);
                }
                self.repairs.handle_offer(
                    environment,
                    connection,
                    source,
                    *offer,
                    is_supplementary,
                )?
            }
            ArchiveMessage::OfferReply {
                channel,
                status,
                partial,
            } => self.replication.handle_offer_reply(
                environment,
                &mut self.repairs,
                connection,
                channel,
                status,
                partial,
            ),
            ArchiveMessage::Listing(listing) => {
                let channel = listing.channel;
                if (self.repairs).handle_listing(environment, connection, *listing)? {
                    self.replication.offer_statements(environment, channel);
                }
            }
            ArchiveMessage::Data { request, part } => {
                self.repairs
                    .handle_data(environment, connection, request, part)?
            }
            ArchiveMessage::NotHeld { request } => {
                self.repairs
                    .handle_not_held(environment, connection, request)
            }
            ArchiveMessage::Busy => self
                .repairs
                .handle_busy(environment.now.instant, connection),
            ArchiveMessage::Sent { token } => environment
                .outbox
                .send_control(connection, ArchiveMessage::Received { token }),
            ArchiveMessage::Receipt(_)
            | ArchiveMessage::StatementStored { .. }
            | ArchiveMessage::Stored { .. }
            | ArchiveMessage::PauseBacklog { .. }
            | ArchiveMessage::ProxyFailed { .. }
            | ArchiveMessage::StoreRefused { .. } => {}
        }
        Ok(())
    }

    fn handle_catalog_event(&mut self, environment: &mut Environment, event: CatalogEvent) {
        match event {
            CatalogEvent::Stored {
                channel,
                id,
                origins,
                is_sealed,
            } => {
                if let [Origin::Repair { .. }] = origins[..] {
                    environment.stats.repaired_count += 1;
                    self.repairs
                        .record_progress(environment.now.instant, channel);
                }
                self.replication
                    .add_channel(environment.now.instant, channel, environment.rng);
                self.listings.announce_segment(environment, channel, id);
                if is_sealed {
                    self.saves.send_receipt(environment, channel, id, &origins);
                }
            }
            CatalogEvent::Refused {
                channel,
                sequence,
                origins,
            } => self
                .saves
                .send_refusal(environment, channel, sequence, &origins),
            CatalogEvent::StatementStored(statement, sender) => {
                let (channel, hash) = (statement.channel(), statement.hash());
                self.replication.offer_statements(environment, channel);
                environment
                    .outbox
                    .send_control(sender, ArchiveMessage::StatementStored { channel, hash });
            }
            CatalogEvent::Read {
                channel,
                purpose,
                parts,
            } => match purpose {
                ReadPurpose::Serve {
                    connection,
                    request,
                    token,
                } => self
                    .readers
                    .send_segment(environment, connection, request, token, parts),
                ReadPurpose::PrepareAudit(audit) => {
                    self.replication
                        .start_round(environment, channel, Some(audit), &parts)
                }
                ReadPurpose::AnswerAudit {
                    connection,
                    nonce,
                    held_blocks,
                } => {
                    let audit_hash =
                        (!parts.is_empty()).then(|| inventory::compute_audit_hash(nonce, &parts));
                    repair::answer_audit(environment, connection, channel, audit_hash, held_blocks)
                }
                ReadPurpose::EncodeBlock(token) => {
                    self.shards.handle_segment(environment, token, parts)
                }
                ReadPurpose::LoadHead
                | ReadPurpose::Scrub
                | ReadPurpose::CompareHeader(_)
                | ReadPurpose::CompareVariants => {}
            },
            CatalogEvent::Corrupt => environment.stats.corrupt_count += 1,
            CatalogEvent::Conflict(proof) => {
                environment.events.push_back(ArchiveEvent::Conflict(proof))
            }
        }
    }
}
