//! A contact's side of a query. It asks the witness by reference, and answers the offer with the
//! result, so it neither receives nor verifies a header that the witness already holds.

use std::collections::hash_map::Entry;
use std::time::Duration;

use gust_wire::{
    CheckpointMessage, ConnectionId, Digest, HeaderReference, Instant, MAX_OFFER_LENGTH,
    OfferEntry, OfferedHeader, Outbox,
};
use rustc_hash::FxHashMap;

/// After this long a contact wants the headers that are still unconfirmed. It covers the interval
/// between offers, a tick and the longest round trip.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1250);
/// Queries that wait for one witness. They leave half of an offer to the relay's own entries.
const MAX_QUERY_COUNT: usize = MAX_OFFER_LENGTH / 2;
/// Entries that share one query. The origins of a group offer a checkpoint within about a second.
const MAX_ORIGIN_COUNT: usize = 256;
/// Wanted headers that are remembered for one witness. Any other is offered by reference again.
const MAX_WANTED_COUNT: usize = 16;

/// An entry of a received offer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub connection: ConnectionId,
    pub offer_id: u32,
    pub index: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EntryStatus {
    Acknowledged,
    Wanted,
    /// The witness is being asked.
    Queried,
}

#[derive(Debug)]
struct Query {
    rank: u8,
    reference: HeaderReference,
    origins: Vec<Origin>,
}

/// The queries for one witness.
#[derive(Debug, Default)]
pub(super) struct QueryQueue {
    queries: Vec<Query>,
    /// Leading queries in the unanswered offer.
    offered_count: usize,
    /// What the witness has lately wanted, the oldest first. The origins will send these headers.
    wanted_digests: Vec<Digest>,
}

impl QueryQueue {
    pub fn is_empty(&self) -> bool {
        self.queries.is_empty()
    }

    /// Returns false if the queue is full.
    pub fn push_query(&mut self, rank: u8, reference: &HeaderReference, origin: Origin) -> bool {
        let is_equal = |query: &&mut Query| query.rank == rank && query.reference == *reference;
        if let Some(query) = self.queries.iter_mut().find(is_equal) {
            let has_room = query.origins.len() < MAX_ORIGIN_COUNT;
            query.origins.extend(has_room.then_some(origin));
            return has_room;
        }
        let has_room = self.queries.len() < MAX_QUERY_COUNT;
        self.queries.extend(has_room.then(|| Query {
            rank,
            reference: reference.clone(),
            origins: vec![origin],
        }));
        has_room
    }

    /// Returns the first entries of an offer to the witness with the salt `witness`.
    pub fn build_entries(&mut self, witness: u32) -> Vec<OfferEntry> {
        self.offered_count = self.queries.len();
        let entries = self.queries.iter().map(|query| OfferEntry {
            rank: query.rank,
            header: OfferedHeader::Query {
                witness,
                reference: query.reference.clone(),
            },
        });
        entries.collect()
    }

    /// Passes the witness's answer to the origins. Returns the flags of the offer's other entries.
    pub fn handle_want<'a>(
        &mut self,
        is_wanted: &'a [bool],
        answers: &mut Answers,
        outbox: &mut Outbox,
    ) -> &'a [bool] {
        let (flags, other_flags) = is_wanted.split_at(std::mem::take(&mut self.offered_count));
        for (query, &is_wanted) in self.queries.drain(..flags.len()).zip(flags) {
            self.wanted_digests
                .extend(is_wanted.then_some(query.reference.digest));
            for origin in query.origins {
                answers.resolve_entry(outbox, origin, is_wanted);
            }
        }
        self.queries.shrink_to_fit();
        let excess_count = self.wanted_digests.len().saturating_sub(MAX_WANTED_COUNT);
        self.wanted_digests.drain(..excess_count);
        other_flags
    }

    /// Returns whether the witness has wanted the header with `digest`, once for each header.
    pub fn take_wanted(&mut self, digest: &Digest) -> bool {
        let old_length = self.wanted_digests.len();
        self.wanted_digests.retain(|wanted| wanted != digest);
        self.wanted_digests.len() < old_length
    }
}

/// The answers that wait for witnesses, at most one for each connection.
#[derive(Debug, Default)]
pub(super) struct Answers(FxHashMap<ConnectionId, Answer>);

#[derive(Debug)]
struct Answer {
    offer_id: u32,
    /// The entries that are wanted, or not yet confirmed.
    indices: Vec<u16>,
    query_count: usize,
    due_at: Instant,
}

impl Answers {
    /// Answers an offer with `indices`, less those of its `query_count` queries that are confirmed.
    pub fn start_answer(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        connection: ConnectionId,
        offer_id: u32,
        indices: Vec<u16>,
        query_count: usize,
    ) {
        let answer = Answer {
            offer_id,
            indices,
            query_count,
            due_at: now + QUERY_TIMEOUT,
        };
        let complete = match query_count {
            0 => Some(answer),
            _ => self.0.insert(connection, answer),
        };
        if let Some(answer) = complete {
            answer.send(outbox, connection);
        }
    }

    pub fn send_overdue(&mut self, now: Instant, outbox: &mut Outbox) {
        for (connection, answer) in self.0.extract_if(|_, answer| now >= answer.due_at) {
            answer.send(outbox, connection);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    fn resolve_entry(&mut self, outbox: &mut Outbox, origin: Origin, is_wanted: bool) {
        let Entry::Occupied(mut entry) = self.0.entry(origin.connection) else {
            return;
        };
        let answer = entry.get_mut();
        if answer.offer_id != origin.offer_id {
            return;
        }
        (answer.indices).retain(|&index| is_wanted || index != origin.index);
        answer.query_count -= 1;
        if answer.query_count == 0 {
            entry.remove().send(outbox, origin.connection);
        }
    }
}

impl Answer {
    fn send(self, outbox: &mut Outbox, connection: ConnectionId) {
        let (id, indices) = (self.offer_id, self.indices);
        outbox.send_control(connection, CheckpointMessage::Want { id, indices });
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};

    use super::*;

    const ORIGIN: Origin = Origin {
        connection: ConnectionId(1),
        offer_id: 0,
        index: 0,
    };

    #[test]
    fn queries_their_origins_and_the_wanted_headers_are_limited() {
        let sequences = 1..=MAX_QUERY_COUNT as u64;
        let key = create_session_key(&derive_key("channel", 0), 1, sequences.clone());
        let parts = create_stream(&key, sequences, 0);
        let references =
            Vec::from_iter(parts.iter().map(|part| HeaderReference::new(&part.header)));
        let mut queue = QueryQueue::default();
        let is_queued = |reference: &&HeaderReference| queue.push_query(0, reference, ORIGIN);
        assert_eq!(references.iter().filter(is_queued).count(), MAX_QUERY_COUNT);
        let is_shared = |_: &usize| queue.push_query(0, &references[0], ORIGIN);
        let shared_count = (0..MAX_ORIGIN_COUNT).filter(is_shared).count();
        assert_eq!(shared_count, MAX_ORIGIN_COUNT - 1);

        let flags = vec![true; queue.build_entries(0).len()];
        queue.handle_want(&flags, &mut Answers::default(), &mut Outbox::default());
        let is_wanted = |reference: &&HeaderReference| queue.take_wanted(&reference.digest);
        let newest = &references[MAX_QUERY_COUNT - MAX_WANTED_COUNT..MAX_QUERY_COUNT];
        assert!(references.iter().filter(is_wanted).eq(newest));
    }
}
