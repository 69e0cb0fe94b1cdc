//! The archive: saving segments, keeping five copies of them, and serving them.
//!
//! [`Archive`] holds the index and makes every decision. A store executes its [`DiskRequest`]s on
//! other threads, so the disk never blocks live delivery. `docs/storage.md` describes the protocol.

mod assembly;
mod disk;
mod index;
mod inventory;
#[cfg(any(test, feature = "fixtures"))]
mod memory_store;
mod placement;
mod proxy;
mod read;
mod repair;
mod replicate;
mod save;
mod serve;
mod settings;
mod statements;

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, ConflictProof, Part, Rejection, RelayId, SignedHeader, Statement};
use gust_wire::{ArchiveMessage, ConnectionId, Input, Instant, Message, Now, Outbox};
use rustc_hash::FxHashMap;

use crate::ChannelPolicy;
use crate::control::ControlPlane;
pub use disk::{DiskError, DiskRequest, DiskResponse, Location, Recovered, StoredSegment};
#[cfg(any(test, feature = "fixtures"))]
pub use memory_store::MemoryStore;
pub use settings::{ArchiveSettings, ArchiveStats, DEFAULT_RETENTION};

const MIB: u64 = 1 << 20;
/// Resolution of the archive's timeouts, the shortest of which is 3 s, and of repair pacing.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Approximate size of a part's signed header and delegation.
const PART_OVERHEAD_BYTES: usize = 400;

/// What the archive borrows from its relay during a call.
#[derive(Debug)]
pub struct ArchiveContext<'a> {
    /// The current time.
    pub now: Now,
    /// The relay's command queue.
    pub outbox: &'a mut Outbox,
    /// The roster, admission and revocation state.
    pub control: &'a ControlPlane,
}

/// What the archive reports to its relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ArchiveEvent {
    /// A header conflicts with a stored one.
    Conflict(ConflictProof),
    /// A message on `connection` was invalid.
    Rejected {
        connection: ConnectionId,
        reason: Rejection,
    },
    /// The peer does not read the segments that it requested. The relay closes the connection.
    Unresponsive(ConnectionId),
}

/// The storage state machine of one relay.
#[derive(Debug)]
pub struct Archive {
    settings: ArchiveSettings,
    own_id: RelayId,
    channel_policy: ChannelPolicy,
    rng: fastrand::Rng,
    index: index::Index,
    placement: placement::Placement,
    saves: save::Saves,
    statements: statements::Statements,
    reads: read::Reads,
    readers: serve::Readers,
    replication: replicate::Replication,
    repairs: repair::Repairs,
    proxy: proxy::Proxy,
    /// The relay that TLS authenticated on each accepted connection.
    accepted_peers: FxHashMap<ConnectionId, RelayId>,
    disk_requests: VecDeque<DiskRequest>,
    events: VecDeque<ArchiveEvent>,
    stats: ArchiveStats,
    started_at: Instant,
    clock_seconds_at_start: u64,
    next_tick_at: Instant,
    next_expiry_at: Instant,
}

impl Archive {
    /// Creates an archive from what its store `recovered`.
    pub fn new(settings: ArchiveSettings, recovered: Recovered, now: Now) -> Self {
        let mut archive = Self {
            own_id: settings.key.public_key().into(),
            channel_policy: ChannelPolicy::default(),
            rng: fastrand::Rng::with_seed(settings.seed),
            index: Default::default(),
            placement: Default::default(),
            saves: Default::default(),
            statements: statements::Statements::new(recovered.statements),
            reads: Default::default(),
            proxy: Default::default(),
            readers: Default::default(),
            replication: Default::default(),
            repairs: repair::Repairs::new(settings.repair_bytes_per_second),
            accepted_peers: FxHashMap::default(),
            disk_requests: VecDeque::new(),
            events: VecDeque::new(),
            stats: ArchiveStats::default(),
            started_at: now.instant,
            clock_seconds_at_start: recovered.clock_seconds,
            next_tick_at: now.instant + TICK_INTERVAL,
            next_expiry_at: now.instant + settings.expiry_interval(),
            settings,
        };
        for StoredSegment {
            channel,
            id,
            location,
        } in recovered.segments
        {
            let offer_until = archive.estimate_retention_end(now, id.sequence);
            archive.insert_entry(
                now,
                channel,
                index::Entry {
                    id,
                    location,
                    is_recovered: true,
                    offer_from: now.instant,
                    offer_until,
                },
            );
        }
        for channel in archive.index.list_channels() {
            archive.load_heads(channel);
        }
        archive
    }

    /// Restricts storage to the channels that the operator allows.
    pub fn set_channel_policy(&mut self, channel_policy: ChannelPolicy) {
        self.channel_policy = channel_policy;
    }

    /// Returns the newest stored header of `channel` whose key `floor` does not revoke.
    pub fn head(&self, channel: ChannelId, floor: u64) -> Option<&SignedHeader> {
        self.index.get_head(channel, floor)
    }

    /// Returns the counters and gauges.
    pub fn stats(&self) -> ArchiveStats {
        ArchiveStats {
            channel_count: self.index.channel_count() as u64,
            segment_count: self.index.segment_count,
            stored_bytes: self.index.stored_bytes,
            ..self.stats
        }
    }

    /// Consumes archive messages and all input on connections that the archive dialled. Returns
    /// any other input.
    pub fn handle_input(&mut self, context: &mut ArchiveContext, input: Input) -> Option<Input> {
        let connection = input.connection();
        let is_dialled =
            self.replication.is_dialled(connection) || self.proxy.is_dialled(connection);
        match input {
            Input::Message {
                message: Message::Archive(message),
                ..
            } => {
                if let Err(reason) = self.handle_message(context, connection, message) {
                    self.events
                        .push_back(ArchiveEvent::Rejected { connection, reason });
                }
                return None;
            }
            Input::Accepted {
                peer: Some(peer), ..
            } => {
                self.accepted_peers.insert(connection, peer);
            }
            Input::Closed { .. } => self.remove_connection(connection),
            _ => {}
        }
        (!is_dialled).then_some(input)
    }

    /// Discards the state of a connection. The relay calls it for each one that it closes itself.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.accepted_peers.remove(&connection).is_some()
            || self.replication.is_dialled(connection)
        {
            self.repairs.remove_connection(connection);
        }
        self.saves.remove_connection(connection);
        self.proxy.remove_connection(connection);
        self.readers.remove_connection(connection);
        self.replication.remove_connection(connection);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, context: &mut ArchiveContext) {
        let now = context.now.instant;
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        self.flush_idle_segments(context);
        self.update_readers(context);
        self.proxy.close_expired(context);
        self.update_replication(context);
        self.update_repairs(context);
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + self.settings.expiry_interval();
            self.placement.remove_expired(now);
            let clock_seconds = self.read_retention_clock(now);
            let lifetime = self
                .settings
                .retention
                .saturating_add(self.settings.expiry_margin());
            let cutoff_seconds = clock_seconds.saturating_sub(lifetime.as_secs());
            self.disk_requests.push_back(DiskRequest::Expire {
                clock_seconds,
                cutoff_seconds,
            });
        }
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ArchiveEvent> {
        self.events.pop_front()
    }

    /// Returns the next request for the store.
    pub fn poll_disk_request(&mut self) -> Option<DiskRequest> {
        self.disk_requests.pop_front()
    }

    /// Processes a response from the store.
    pub fn handle_disk_response(&mut self, context: &mut ArchiveContext, response: DiskResponse) {
        match response {
            DiskResponse::Written { token, result } => self.handle_written(context, token, result),
            DiskResponse::StatementWritten { token, result } => {
                self.handle_statement_written(context, token, result.ok())
            }
            DiskResponse::Read { token, result } => self.handle_read(context, token, result),
            DiskResponse::Expired { last_file } => {
                for channel in self.index.list_channels() {
                    self.index
                        .remove_entries(channel, |location| location.file <= last_file);
                }
                let clock_seconds = self.read_retention_clock(context.now.instant);
                let is_needed = |statement: &Statement| {
                    let entries = self
                        .index
                        .get_range(statement.channel(), statement.sequences());
                    entries
                        .iter()
                        .any(|entry| statement.names_segment(entry.id.link()))
                };
                self.disk_requests.extend(self.statements.expire_files(
                    last_file,
                    clock_seconds,
                    is_needed,
                ));
            }
        }
    }

    fn handle_message(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        message: ArchiveMessage,
    ) -> Result<(), Rejection> {
        match message {
            message if self.proxy.is_dialled(connection) => {
                self.forward_reply(context, connection, message)
            }
            ArchiveMessage::Proxied { relay, message } => {
                self.forward_request(context, connection, relay, (*message).into())
            }
            ArchiveMessage::Store { part, is_final } => {
                self.handle_store(context, connection, part, is_final)?
            }
            ArchiveMessage::Statement(statement) => {
                self.store_statement(context, statement, Some(connection))?
            }
            ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            } => {
                self.send_listing(context, connection, channel, first_sequence..=last_sequence);
            }
            ArchiveMessage::Get {
                request,
                channel,
                sequence,
                last_hash,
            } => {
                self.handle_get(
                    context,
                    connection,
                    serve::Get {
                        request,
                        channel,
                        sequence,
                        last_hash,
                    },
                );
            }
            ArchiveMessage::Received { token } => self.handle_received(context, connection, token),
            ArchiveMessage::Offer(offer) => self.handle_offer(context, connection, &offer)?,
            ArchiveMessage::OfferReply { channel, status } => {
                self.handle_offer_reply(context, connection, channel, status)
            }
            ArchiveMessage::Listing(listing) => {
                self.handle_listing(context, connection, *listing)?
            }
            ArchiveMessage::Data { request, part } => {
                self.handle_data(context, connection, request, part)?
            }
            ArchiveMessage::NotHeld { request } => {
                self.handle_not_held(context, connection, request)
            }
            ArchiveMessage::Sent { token } => context
                .outbox
                .send_control(connection, ArchiveMessage::Received { token }),
            ArchiveMessage::Receipt(_)
            | ArchiveMessage::StatementStored { .. }
            | ArchiveMessage::ProxyFailed { .. }
            | ArchiveMessage::StoreRefused { .. } => {}
        }
        Ok(())
    }

    fn insert_entry(&mut self, now: Now, channel: ChannelId, entry: index::Entry) {
        self.index.insert_entry(channel, entry);
        self.replication
            .add_channel(now.instant, channel, &mut self.rng);
    }

    /// Returns whether both the network and the operator admit `channel`.
    fn is_permitted(&self, control: &ControlPlane, channel: ChannelId) -> bool {
        control.is_admitted(channel) && self.channel_policy.is_allowed(channel)
    }

    /// Returns the lowest sequence within retention, by the wall clock.
    fn compute_retained_from(&self, now: Now) -> u64 {
        (now.unix_ms / 1000).saturating_sub(self.settings.retention.as_secs())
    }

    fn read_retention_clock(&self, now: Instant) -> u64 {
        self.clock_seconds_at_start + (now - self.started_at).as_secs()
    }

    /// Estimates the end of retention for a segment whose save this process did not see. The wall
    /// clock only limits repair here, and deletes nothing.
    fn estimate_retention_end(&self, now: Now, sequence: u64) -> Instant {
        let age = Duration::from_secs((now.unix_ms / 1000).saturating_sub(sequence));
        now.instant + self.settings.retention.saturating_sub(age)
    }
}

/// Returns the approximate size of `part` in memory or on disk.
fn measure_part(part: &Part) -> u64 {
    (PART_OVERHEAD_BYTES + part.payload.len() + part.init.as_ref().map_or(0, |init| init.len()))
        as u64
}
