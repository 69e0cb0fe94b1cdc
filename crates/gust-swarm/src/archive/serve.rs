//! Serving listings and segments, with a window that bounds the memory of send queues.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{ChannelId, Hash, Part};
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, Listing, MAX_LISTING_LENGTH, MAX_PENDING_GETS, Priority,
};

use super::read::ReadPurpose;
use super::{Archive, ArchiveContext, ArchiveEvent, MIB};

/// Unacknowledged bytes per connection: 640 Mbit/s at a round trip of 100 ms.
const CONNECTION_WINDOW_BYTES: u64 = 8 * MIB;
/// Unacknowledged bytes over all connections above which each gets one segment at a time, so that
/// slow readers cannot exclude the others.
const SHARED_WINDOW_BYTES: u64 = 64 * MIB;
/// Unacknowledged bytes over all connections above which every request waits.
const MAX_UNACKNOWLEDGED_BYTES: u64 = 256 * MIB;
/// Most allowance that is saved up.
const MAX_ALLOWANCE: i64 = 2 * MIB as i64;
/// A reader that acknowledges no segment for this long is disconnected.
const READER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Readers {
    connections: BTreeMap<ConnectionId, Reader>,
    unacknowledged_bytes: u64,
    /// Bytes that may overtake live viewers. A segment may overdraw it.
    allowance: i64,
}

#[derive(Debug, Default)]
struct Reader {
    queue: VecDeque<Get>,
    /// The length of each segment that is being read or sent, by token.
    transfers: BTreeMap<u64, u64>,
    progressed_at: Instant,
}

#[derive(Debug)]
pub(super) struct Get {
    pub request: u32,
    pub channel: ChannelId,
    pub sequence: u64,
    pub last_hash: Hash,
}

impl Readers {
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(reader) = self.connections.remove(&connection) {
            self.unacknowledged_bytes -= reader.transfers.values().sum::<u64>();
        }
    }

    /// Only a reader's oldest transfer overtakes, so no later one can make its queue drop frames.
    fn choose_priority(&mut self, connection: ConnectionId, token: u64) -> Priority {
        let oldest = self
            .connections
            .get(&connection)
            .and_then(|reader| reader.transfers.first_key_value());
        match oldest {
            Some((&oldest, &length)) if oldest == token && self.allowance > 0 => {
                self.allowance -= length as i64;
                Priority::Relay
            }
            _ => Priority::Bulk,
        }
    }

    /// Removes the next request of `connection`, if the windows allow another transfer.
    fn pop_request(&mut self, connection: ConnectionId) -> Option<Get> {
        let reader = self.connections.get_mut(&connection)?;
        let limit = if reader.transfers.is_empty() {
            MAX_UNACKNOWLEDGED_BYTES
        } else {
            SHARED_WINDOW_BYTES
        };
        let is_open = self.unacknowledged_bytes < limit
            && reader.transfers.values().sum::<u64>() < CONNECTION_WINDOW_BYTES;
        reader.queue.pop_front_if(|_| is_open)
    }

    fn insert_transfer(&mut self, now: Instant, connection: ConnectionId, token: u64, length: u64) {
        let reader = self.connections.entry(connection).or_default();
        if reader.transfers.is_empty() {
            reader.progressed_at = now;
        }
        reader.transfers.insert(token, length);
        self.unacknowledged_bytes += length;
    }
}

impl Archive {
    pub(super) fn send_listing(
        &self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        channel: ChannelId,
        sequences: RangeInclusive<u64>,
    ) {
        let (now, control) = (context.now, context.control);
        let mut listing = Listing {
            channel,
            segments: Vec::new(),
            statements: Vec::new(),
            is_truncated: false,
            pointers: self.placement.find_holders(
                now.instant,
                control.records().roster(),
                channel,
                &sequences,
            ),
            retained_from_sequence: self.compute_retained_from(now),
            is_synchronized: control.is_channel_synchronized(now, channel),
        };

        let entries = if self.is_blocked(context, channel) {
            &[]
        } else {
            self.index.get_range(channel, *sequences.start()..=u64::MAX)
        };
        for variants in entries.chunk_by(|left, right| left.id.sequence == right.id.sequence) {
            listing.is_truncated = listing.segments.len() + variants.len() > MAX_LISTING_LENGTH;
            if listing.is_truncated {
                break;
            }
            listing
                .segments
                .extend(variants.iter().map(|entry| entry.id));
            if variants[0].id.sequence > *sequences.end() {
                break;
            }
        }
        if !self.is_blocked(context, channel) {
            let last_listed = listing.segments.last().map(|id| id.sequence);
            let last_sequence = match last_listed {
                Some(sequence) if listing.is_truncated || sequence > *sequences.end() => sequence,
                _ => *sequences.end(),
            };
            let (listed, floor) = (
                *sequences.start()..=last_sequence,
                control.records().floor(channel),
            );
            listing.statements = self.statements.select_listed(channel, listed, floor);
        }
        context
            .outbox
            .send_control(connection, ArchiveMessage::Listing(Box::new(listing)));
    }

    pub(super) fn handle_get(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        get: Get,
    ) {
        let is_blocked = self.is_blocked(context, get.channel);
        let reader = self.readers.connections.entry(connection).or_default();
        if is_blocked || reader.queue.len() >= MAX_PENDING_GETS {
            return context.outbox.send_control(
                connection,
                ArchiveMessage::NotHeld {
                    request: get.request,
                },
            );
        }
        reader.queue.push_back(get);
        self.start_transfers(context, connection);
    }

    pub(super) fn handle_received(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        token: u64,
    ) {
        if let Some(reader) = self.readers.connections.get_mut(&connection)
            && let Some(length) = reader.transfers.remove(&token)
        {
            reader.progressed_at = context.now.instant;
            self.readers.unacknowledged_bytes -= length;
            self.start_transfers(context, connection);
        }
    }

    /// Answers `request` with `parts`, which is empty if the read failed.
    pub(super) fn send_segment(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        request: u32,
        token: u64,
        parts: &[Part],
    ) {
        if parts.is_empty() {
            context
                .outbox
                .send_control(connection, ArchiveMessage::NotHeld { request });
            self.handle_received(context, connection, token);
        } else if self.readers.connections.contains_key(&connection) {
            self.stats.served_count += 1;
            let priority = self.readers.choose_priority(connection, token);
            for part in parts.iter().cloned() {
                context
                    .outbox
                    .send(connection, ArchiveMessage::Data { request, part }, priority);
            }
            context
                .outbox
                .send(connection, ArchiveMessage::Sent { token }, priority);
        }
    }

    /// Lets `byte_count` more bytes overtake live viewers. Zero withdraws what is left.
    pub(crate) fn grant_reader_allowance(&mut self, byte_count: u64) {
        let limit = if byte_count == 0 { 0 } else { MAX_ALLOWANCE };
        self.readers.allowance = (self.readers.allowance + byte_count as i64).min(limit);
    }

    /// Disconnects unresponsive readers, and resumes those that waited for the shared window.
    pub(super) fn update_readers(&mut self, context: &mut ArchiveContext) {
        self.readers
            .connections
            .retain(|_, reader| !reader.queue.is_empty() || !reader.transfers.is_empty());
        for connection in self.readers.connections.keys().copied().collect::<Vec<_>>() {
            let reader = &self.readers.connections[&connection];
            if !reader.transfers.is_empty()
                && context.now.instant - reader.progressed_at >= READER_TIMEOUT
            {
                self.readers.remove_connection(connection);
                self.events
                    .push_back(ArchiveEvent::Unresponsive(connection));
            } else {
                self.start_transfers(context, connection);
            }
        }
    }

    /// Reading needs no grant, which a relay that lost its control records may lack.
    fn is_blocked(&self, context: &ArchiveContext, channel: ChannelId) -> bool {
        context.control.records().is_denied(channel) || !self.channel_policy.is_allowed(channel)
    }

    fn start_transfers(&mut self, context: &mut ArchiveContext, connection: ConnectionId) {
        while let Some(Get {
            request,
            channel,
            sequence,
            last_hash,
        }) = self.readers.pop_request(connection)
        {
            let Some(entry) = self.index.find_entry(channel, sequence, last_hash) else {
                context
                    .outbox
                    .send_control(connection, ArchiveMessage::NotHeld { request });
                continue;
            };
            let token = self.rng.u64(..);
            self.readers.insert_transfer(
                context.now.instant,
                connection,
                token,
                entry.location.length.into(),
            );
            self.read_segment(
                channel,
                entry,
                ReadPurpose::Serve {
                    connection,
                    request,
                    token,
                },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_transfer_overtakes_live_viewers_until_the_allowance_is_spent() {
        let connection = ConnectionId(1);
        let mut readers = Readers {
            allowance: 1,
            ..Readers::default()
        };
        readers.connections.entry(connection).or_default().transfers = [(7, 100), (8, 100)].into();
        assert_eq!(
            [8, 7, 7].map(|token| readers.choose_priority(connection, token)),
            [Priority::Bulk, Priority::Relay, Priority::Bulk]
        );
    }
}
