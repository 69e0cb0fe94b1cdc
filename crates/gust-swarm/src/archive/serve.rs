//! Serves segments. Each reader has a window that follows its speed, so that the rest of its
//! requests wait here, where they cost nothing and can be cancelled. A waiting reader is told so.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, Hash, MAX_PART_LENGTH, Part, RenditionSet};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, MAX_PENDING_GETS, Priority, TokenBucket};

use super::disk_queue::DiskClass;
use super::environment::{ArchiveEvent, Environment};
use super::read_demand::ReadDemand;
use super::reads::ReadPurpose;
use super::shards::SegmentRequest;

/// The largest window of a connection: 640 Mbit/s at a round trip of 100 ms. It starts at an eighth.
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// A window shrinks if a segment takes this long, and a reader that waits this long is sent `Busy`.
const TARGET_DELAY: Duration = Duration::from_secs(1);
/// A reader that acknowledges no segment for this long is disconnected.
const READER_TIMEOUT: Duration = Duration::from_secs(60);
/// The time that each byte of its oldest segment adds to that, so that a link needs 8 kbit/s.
const BYTE_DURATION: Duration = Duration::from_millis(1);
/// While others wait for the shared limit, readers that acknowledge nothing for this long keep only three quarters of it.
pub(super) const CONTENDED_READER_TIMEOUT: Duration = Duration::from_secs(2);
/// Near that limit a client also acknowledges each part that follows this many bytes, which shows that it is only slow.
pub(super) const CHECKPOINT_BYTES: u64 = 32_000;
/// Bytes of one fetch that go before rewinds: its share of ten segments of 6 Mbit/s on five holders.
const MAX_EXPEDITED_BYTES: u64 = 1_500_000;
/// All fetches together then take as much from live viewers as one of them.
const EXPEDITED_BYTES_PER_SECOND: u64 = 250_000;

/// What live delivery leaves of the uplink until the next tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Uplink {
    #[default]
    Spare,
    /// Little. Clients take turns in this many bytes, which go with those of live viewers. A segment that
    /// came after them could wait in the send queue for seconds, where it can be neither cancelled nor moved.
    Scarce(u64),
    /// Nothing, so repair takes turns too, and their segments overtake live viewers.
    Full(u64),
}

#[derive(Debug)]
pub(super) struct Readers {
    expedite_budget: TokenBucket,
    demand: ReadDemand,
    connections: BTreeMap<ConnectionId, Reader>,
    /// The readers with no transfer that wait for the shared limit, longest first.
    starved: VecDeque<ConnectionId>,
    unacknowledged_bytes: u64,
    /// Bytes that may overtake live viewers. A segment may overdraw it.
    allowance: i64,
    uplink: Uplink,
    /// The readers that wait for that allowance, longest first.
    paced: VecDeque<ConnectionId>,
    /// The transfers of segments that must first be rebuilt from shards.
    rebuild_requests: VecDeque<SegmentRequest>,
}

#[derive(Debug)]
struct Reader {
    class: DiskClass,
    queue: VecDeque<Get>,
    /// The segments that are being read or sent, oldest first.
    transfers: VecDeque<Transfer>,
    window_bytes: u64,
    /// The bytes of a client's latest segment, or 0.
    segment_length: u64,
    /// What is left of [`MAX_EXPEDITED_BYTES`].
    expedited_bytes: u64,
    is_starved: bool,
    /// It is in [`Readers::paced`].
    is_paced: bool,
    /// It is no relay, whose proxy would take a checkpoint for the end of a segment.
    takes_checkpoints: bool,
    /// When it last acknowledged a checkpoint.
    checkpointed_at: Instant,
    progressed_at: Instant,
    notified_at: Instant,
}

#[derive(Debug)]
struct Transfer {
    token: u64,
    length: u64,
    renditions: RenditionSet,
    started_at: Instant,
    /// The unacknowledged tokens that were sent between its parts.
    checkpoints: VecDeque<u64>,
    /// Its length has been taken from the allowance.
    is_paced: bool,
}

#[derive(Debug)]
pub(super) struct Get {
    pub request: u32,
    pub channel: ChannelId,
    pub sequence: u64,
    pub last_hash: Hash,
    pub renditions: RenditionSet,
}

impl Reader {
    fn new(now: Instant, class: DiskClass) -> Self {
        Self {
            class,
            queue: VecDeque::new(),
            transfers: VecDeque::new(),
            window_bytes: MAX_WINDOW_BYTES / 8,
            segment_length: 0,
            expedited_bytes: 0,
            is_starved: false,
            is_paced: false,
            takes_checkpoints: false,
            checkpointed_at: Instant::default(),
            progressed_at: now,
            notified_at: now,
        }
    }

    fn measure_transfers(&self) -> u64 {
        self.transfers.iter().map(|transfer| transfer.length).sum()
    }
}

impl Default for Readers {
    fn default() -> Self {
        Self {
            expedite_budget: TokenBucket::new(EXPEDITED_BYTES_PER_SECOND, MAX_EXPEDITED_BYTES),
            demand: ReadDemand::default(),
            connections: BTreeMap::new(),
            starved: VecDeque::new(),
            unacknowledged_bytes: 0,
            allowance: 0,
            uplink: Uplink::Spare,
            paced: VecDeque::new(),
            rebuild_requests: VecDeque::new(),
        }
    }
}

impl Readers {
    pub fn handle_expedite(&mut self, now: Instant, connection: ConnectionId) {
        let reader = self
            .connections
            .entry(connection)
            .or_insert_with(|| Reader::new(now, DiskClass::Read));
        if reader.transfers.is_empty() {
            reader.expedited_bytes = MAX_EXPEDITED_BYTES;
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(reader) = self.connections.remove(&connection) {
            self.unacknowledged_bytes -= reader.measure_transfers();
        }
    }

    pub fn contains_connection(&self, connection: ConnectionId) -> bool {
        self.connections.contains_key(&connection)
    }

    /// Returns the bytes a second that clients need of the uplink.
    pub fn get_demand(&self) -> u64 {
        self.demand.get_rate()
    }

    pub fn poll_rebuild_request(&mut self) -> Option<SegmentRequest> {
        self.rebuild_requests.pop_front()
    }

    pub fn update_uplink(&mut self, uplink: Uplink) {
        self.uplink = uplink;
        self.allowance = match uplink {
            Uplink::Spare => self.allowance.min(0),
            Uplink::Scarce(byte_count) | Uplink::Full(byte_count) => {
                let limit = byte_count.max(MAX_WINDOW_BYTES / 4);
                (self.allowance + byte_count as i64).min(limit as i64)
            }
        };
    }

    pub fn handle_get(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        (class, is_relay): (DiskClass, bool),
        get: Get,
    ) {
        let reader = self
            .connections
            .entry(connection)
            .or_insert_with(|| Reader::new(environment.now.instant, class));
        if environment.placement.is_read_refused(
            environment.control,
            get.channel,
            class == DiskClass::Background,
        ) || reader.queue.len() >= MAX_PENDING_GETS
        {
            return environment.outbox.send_control(
                connection,
                ArchiveMessage::NotHeld {
                    request: get.request,
                },
            );
        }
        reader.takes_checkpoints = !is_relay;
        let index = environment.catalog.index();
        if class == DiskClass::Read
            && reader.segment_length == 0
            && let Some(entry) = index.find_entry(get.channel, get.sequence, get.last_hash)
        {
            reader.segment_length = entry.location.length.into();
        }
        reader.queue.push_back(get);
        self.start_transfers(environment, connection);
    }

    pub fn handle_cancel(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        request: u32,
    ) {
        if let Some(reader) = self.connections.get_mut(&connection)
            && let Some(index) = reader.queue.iter().position(|get| get.request == request)
        {
            reader.queue.remove(index);
            environment
                .outbox
                .send_control(connection, ArchiveMessage::NotHeld { request });
        }
    }

    pub fn handle_received(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        token: u64,
    ) {
        let now = environment.now.instant;
        if let Some(reader) = self.connections.get_mut(&connection)
            && let Some(index) = reader
                .transfers
                .iter()
                .position(|transfer| transfer.token == token)
            && let Some(Transfer {
                length, started_at, ..
            }) = reader.transfers.remove(index)
        {
            reader.progressed_at = now;
            reader.window_bytes = match now - started_at < TARGET_DELAY {
                true => (reader.window_bytes + length).min(MAX_WINDOW_BYTES),
                false => reader.window_bytes.saturating_sub(length),
            };
            self.unacknowledged_bytes -= length;
            self.resume_starved(environment);
            self.resume_paced(environment);
            self.start_transfers(environment, connection);
        } else if let Some(reader) = self.connections.get_mut(&connection)
            && (reader.transfers.iter_mut()).any(|transfer| {
                transfer
                    .checkpoints
                    .pop_front_if(|it| *it == token)
                    .is_some()
            })
        {
            reader.checkpointed_at = now;
        }
    }

    /// Answers `request` with `parts`, which is empty if the read failed.
    pub fn send_segment(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        request: u32,
        token: u64,
        parts: Vec<Part>,
    ) {
        if parts.is_empty() {
            environment
                .outbox
                .send_control(connection, ArchiveMessage::NotHeld { request });
            self.handle_received(environment, connection, token);
        } else if let Some(reader) = self.connections.get_mut(&connection) {
            let transfer = reader
                .transfers
                .iter()
                .find(|transfer| transfer.token == token);
            let renditions = transfer.map_or(RenditionSet::ALL, |transfer| transfer.renditions);
            environment.stats.served_count += 1;
            let parts =
                (parts.into_iter()).map(|part| part.select_renditions(renditions).unwrap_or(part));
            let parts = Vec::from_iter(parts);
            let length = parts.iter().map(|part| part.payload.len() as u64).sum();
            // The charge was for all renditions, and for a rebuilt segment only an upper bound.
            if let Some(transfer) = transfer.filter(|transfer| transfer.is_paced) {
                self.allowance += transfer.length.saturating_sub(length) as i64;
            }
            if reader.class == DiskClass::Read {
                reader.segment_length = length;
                (self.demand).record_segment(environment.now.instant, connection, length);
            }
            let needs_checkpoints = reader.takes_checkpoints
                && self.unacknowledged_bytes > environment.catalog.max_read_bytes() / 4;
            let priority = self.choose_priority(environment.now.instant, connection, token);
            let (mut checkpoints, mut unchecked_bytes) = (VecDeque::new(), 0);
            for part in parts {
                if needs_checkpoints && unchecked_bytes >= CHECKPOINT_BYTES {
                    let token = environment.rng.u64(..);
                    checkpoints.push_back(token);
                    (environment.outbox).send(connection, ArchiveMessage::Sent { token }, priority);
                    unchecked_bytes = 0;
                }
                unchecked_bytes += part.payload.len() as u64;
                environment.outbox.send(
                    connection,
                    ArchiveMessage::Data { request, part },
                    priority,
                );
            }
            environment
                .outbox
                .send(connection, ArchiveMessage::Sent { token }, priority);
            let mut transfers = (self.connections.get_mut(&connection).into_iter())
                .flat_map(|reader| &mut reader.transfers);
            if let Some(transfer) = transfers.find(|transfer| transfer.token == token) {
                transfer.checkpoints = checkpoints;
            }
        }
    }

    /// Tells waiting readers that the relay is busy, and disconnects unresponsive ones.
    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        self.demand.handle_tick(now);
        self.connections.retain(|&connection, reader| {
            let length = reader.transfers.front().map_or(0, |oldest| oldest.length);
            let deadline = reader.progressed_at + READER_TIMEOUT + BYTE_DURATION * length as u32;
            if reader.transfers.is_empty() {
                reader.progressed_at = reader.progressed_at.max(now - TARGET_DELAY);
            } else if now >= environment.budgets.extend_deadline(deadline) {
                self.unacknowledged_bytes -= reader.measure_transfers();
                environment
                    .events
                    .push_back(ArchiveEvent::Unresponsive(connection));
                return false;
            }
            let has_requests = !reader.queue.is_empty() || !reader.transfers.is_empty();
            if has_requests && now - reader.progressed_at.max(reader.notified_at) >= TARGET_DELAY {
                reader.notified_at = now;
                (self.demand).record_segment(now, connection, reader.segment_length);
                environment
                    .outbox
                    .send_control(connection, ArchiveMessage::Busy);
            }
            has_requests
        });
        self.resume_starved(environment);
        self.evict_silent_readers(environment);
    }

    fn is_allowance_awaited(&self) -> bool {
        self.uplink != Uplink::Spare && self.allowance <= 0
    }

    /// Returns whether a reader waits for an allowance that has since been granted.
    pub fn can_resume_paced(&self) -> bool {
        !self.paced.is_empty() && !self.is_allowance_awaited()
    }

    pub fn resume_paced(&mut self, environment: &mut Environment) {
        while !self.is_allowance_awaited()
            && let Some(connection) = self.paced.pop_front()
        {
            if let Some(reader) = self.connections.get_mut(&connection) {
                reader.is_paced = false;
                self.start_transfers(environment, connection);
            }
        }
    }

    /// Makes room for the starved readers. The newest silent readers give way, because on a full
    /// uplink every reader is silent, and evicting the oldest would let no transfer finish.
    fn evict_silent_readers(&mut self, environment: &mut Environment) {
        if self.starved.is_empty() {
            return;
        }
        let (now, budgets) = (environment.now.instant, &environment.budgets);
        let mut silent_readers: Vec<(Instant, ConnectionId, u64)> = (self.connections.iter())
            .filter_map(|(&connection, reader)| {
                let started_at = reader.transfers.front()?.started_at;
                let active_at = started_at.max(reader.checkpointed_at);
                (now >= budgets.extend_deadline(active_at + CONTENDED_READER_TIMEOUT))
                    .then(|| (started_at, connection, reader.measure_transfers()))
            })
            .collect();
        silent_readers.sort_unstable();
        let mut silent_bytes: u64 = silent_readers.iter().map(|&(.., length)| length).sum();
        while silent_bytes > environment.catalog.max_read_bytes() / 4 * 3
            && !self.starved.is_empty()
            && let Some((_, connection, length)) = silent_readers.pop()
        {
            silent_bytes -= length;
            self.remove_connection(connection);
            environment
                .events
                .push_back(ArchiveEvent::Unresponsive(connection));
            self.resume_starved(environment);
        }
    }

    fn resume_starved(&mut self, environment: &mut Environment) {
        while let Some(connection) = self
            .starved
            .pop_front_if(|_| self.unacknowledged_bytes < environment.catalog.max_read_bytes())
        {
            if let Some(reader) = self.connections.get_mut(&connection) {
                reader.is_starved = false;
                self.start_transfers(environment, connection);
            }
        }
    }

    /// Only a reader's oldest transfers overtake, so no later one can make its queue drop frames.
    fn choose_priority(&mut self, now: Instant, connection: ConnectionId, token: u64) -> Priority {
        let mut transfers =
            (self.connections.get(&connection).into_iter()).flat_map(|reader| &reader.transfers);
        if transfers.any(|transfer| transfer.token == token && transfer.is_paced) {
            return match self.uplink {
                Uplink::Full(_) => Priority::Relay,
                _ => Priority::Viewer,
            };
        }
        if let Some(reader) = self.connections.get_mut(&connection)
            && let Some(transfer) = reader
                .transfers
                .iter()
                .find(|transfer| transfer.token == token)
            && let Some(remaining_bytes) =
                std::mem::take(&mut reader.expedited_bytes).checked_sub(transfer.length)
            && self.expedite_budget.try_acquire(now, transfer.length)
        {
            reader.expedited_bytes = remaining_bytes;
            return Priority::Viewer;
        }
        match self
            .connections
            .get(&connection)
            .and_then(|reader| reader.transfers.front())
        {
            Some(oldest) if oldest.token == token && self.allowance > 0 => {
                self.allowance -= oldest.length as i64;
                Priority::Relay
            }
            _ => Priority::Bulk,
        }
    }

    fn start_transfers(&mut self, environment: &mut Environment, connection: ConnectionId) {
        let Some(reader) = self.connections.get_mut(&connection) else {
            return;
        };
        let is_paced = match self.uplink {
            Uplink::Spare => false,
            Uplink::Scarce(_) => reader.class == DiskClass::Read,
            Uplink::Full(_) => true,
        };
        while !reader.queue.is_empty() {
            if is_paced && reader.transfers.iter().any(|transfer| transfer.is_paced) {
                return;
            } else if is_paced && (reader.is_paced || self.allowance <= 0) {
                if !std::mem::replace(&mut reader.is_paced, true) {
                    self.paced.push_back(connection);
                }
                return;
            }
            // Above a quarter of the limit each reader gets one segment, so slow ones cannot exclude the others.
            let is_open = match is_paced || reader.transfers.is_empty() {
                true => self.unacknowledged_bytes < environment.catalog.max_read_bytes(),
                false => {
                    self.unacknowledged_bytes < environment.catalog.max_read_bytes() / 4
                        && reader.measure_transfers() < reader.window_bytes
                }
            };
            let Some(Get {
                request,
                channel,
                sequence,
                last_hash,
                renditions,
            }) = reader.queue.pop_front_if(|_| is_open)
            else {
                break;
            };
            let (token, started_at) = (environment.rng.u64(..), environment.now.instant);
            let length = if let Some(entry) = environment
                .catalog
                .index()
                .find_entry(channel, sequence, last_hash)
            {
                let purpose = ReadPurpose::Serve {
                    connection,
                    request,
                    token,
                };
                environment
                    .catalog
                    .read_segment(reader.class, channel, entry, purpose);
                entry.location.length.into()
            } else if let Some(id) = environment
                .shards
                .iter_segments(channel)
                .find(|id| id.last_hash == last_hash)
            {
                self.rebuild_requests.push_back(SegmentRequest {
                    connection,
                    request,
                    token,
                    channel,
                    id,
                    started_at,
                });
                (u64::from(id.last_part) + 1) * MAX_PART_LENGTH as u64
            } else {
                environment
                    .outbox
                    .send_control(connection, ArchiveMessage::NotHeld { request });
                continue;
            };
            reader.transfers.push_back(Transfer {
                token,
                length,
                renditions,
                started_at,
                checkpoints: VecDeque::new(),
                is_paced,
            });
            self.unacknowledged_bytes += length;
            self.allowance -= length as i64 * i64::from(is_paced);
        }
        if reader.transfers.is_empty()
            && !reader.queue.is_empty()
            && !std::mem::replace(&mut reader.is_starved, true)
        {
            self.starved.push_back(connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_segments_of_a_fetch_go_before_rewinds_within_a_shared_budget() {
        let (mut readers, started_at) = (Readers::default(), Instant::from_micros(60_000_000));
        let priorities = [1, 2].map(ConnectionId).map(|connection| {
            readers.handle_expedite(started_at, connection);
            [0, 1, 2].map(|token| {
                let transfer = Transfer {
                    token,
                    length: 600_000,
                    renditions: RenditionSet::ALL,
                    started_at,
                    checkpoints: VecDeque::new(),
                    is_paced: false,
                };
                readers
                    .connections
                    .get_mut(&connection)
                    .unwrap()
                    .transfers
                    .push_back(transfer);
                readers.choose_priority(started_at, connection, token)
            })
        });
        assert_eq!(
            priorities,
            [
                [Priority::Viewer, Priority::Viewer, Priority::Bulk],
                [Priority::Bulk; 3]
            ]
        );
    }

    #[test]
    fn large_uplink_keeps_its_whole_allowance_for_one_tick() {
        let mut readers = Readers::default();
        (0..2).for_each(|_| readers.update_uplink(Uplink::Scarce(10_000_000)));
        assert_eq!(readers.allowance, 10_000_000);
    }

    #[test]
    fn oldest_transfer_overtakes_live_viewers_until_the_allowance_is_spent() {
        let (connection, started_at) = (ConnectionId(1), Instant::default());
        let mut reader = Reader::new(started_at, DiskClass::Read);
        reader.transfers = [8, 7]
            .map(|token| Transfer {
                token,
                length: 100,
                renditions: RenditionSet::ALL,
                started_at,
                checkpoints: VecDeque::new(),
                is_paced: false,
            })
            .into();
        let mut readers = Readers {
            allowance: 1,
            connections: [(connection, reader)].into(),
            ..Readers::default()
        };
        assert_eq!(
            [7, 8, 8].map(|token| readers.choose_priority(started_at, connection, token)),
            [Priority::Bulk, Priority::Relay, Priority::Bulk]
        );
    }
}
