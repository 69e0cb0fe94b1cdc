//! Segment indexes: signing them from the publisher's own parts, and sending them to the holders.
//!
//! An index is sent once to each holder, and nothing waits for its acknowledgement. A later index
//! repeats its hashes and progress, and repair copies it between relays.

use std::collections::BTreeMap;
use std::ops::Range;

use gust_log::{
    BroadcastId, Hash, MAX_INDEX_HASH_COUNT, MAX_INDEX_RUN_COUNT, MAX_RECORD_RUN_COUNT, Progress,
    SaveState, SegmentIndex, SessionKey, SignedHeader, Statement,
};
use gust_wire::{ArchiveMessage, ConnectionId};

use crate::publisher::output::Output;
use crate::{PublisherConfig, PublisherEvent, SpooledSegment, StoredState};

/// No batch crosses a multiple of this, so that it lies in one block of the relays' inventories.
const BATCH_LENGTH: u64 = MAX_INDEX_HASH_COUNT as u64;
/// A batch that has been sent is kept for this many sequences, in which its segments may get shards.
const RETAINED_SEQUENCE_COUNT: u64 = 7200;
/// Batches of 36 hours, 4 MiB. Beyond that the oldest is dropped, and its segments get no index.
const MAX_BATCH_COUNT: usize = 2048;

#[derive(Debug)]
pub(in crate::publisher) struct IndexLog {
    key: SessionKey,
    /// The revocation floor.
    floor: u64,
    /// By first sequence.
    batches: BTreeMap<u64, Batch>,
    /// What is known of each broadcast from that of the oldest batch on.
    progress: BTreeMap<BroadcastId, Progress>,
    /// The broadcast that may get more segments.
    running_broadcast: Option<BroadcastId>,
}

/// Consecutive segments of one broadcast.
#[derive(Debug)]
struct Batch {
    broadcast: BroadcastId,
    first_sequence: u64,
    /// Empty for one abandoned segment whose end is unknown.
    last_hashes: Vec<Hash>,
    /// The indexes that have accompanied its segments, in ascending order, each with its recipients.
    /// `None` once the index of the whole batch has replaced them.
    partial_indexes: Option<Vec<(Statement, Vec<ConnectionId>)>>,
}

impl IndexLog {
    pub fn new(config: &PublisherConfig, stored: &StoredState) -> Self {
        let unsettled = stored.state.unsettled_broadcasts.iter();
        Self {
            key: config.credentials.to_statement_key(),
            floor: 0,
            batches: BTreeMap::new(),
            progress: (unsettled.filter(|record| record.network == config.network.id()))
                .map(|record| (record.broadcast, record.progress.clone()))
                .collect(),
            running_broadcast: None,
        }
    }

    pub fn add_header(&mut self, header: &SignedHeader) {
        self.running_broadcast = (!header.flags.is_end).then_some(header.broadcast);
    }

    pub fn set_floor(&mut self, floor: u64) {
        self.floor = floor;
    }

    /// Notes that this run signs no more parts.
    pub fn end_broadcast(&mut self) {
        self.running_broadcast = None;
    }

    /// Records a whole segment that this publisher signed.
    pub fn add_segment(&mut self, content: &SpooledSegment) {
        let sequence = content.last.position.sequence;
        let is_extended = |batch: &&mut Batch| {
            (batch.broadcast, batch.hashed_sequences().end) == (content.broadcast, sequence)
                && batch.partial_indexes.is_some()
                && !sequence.is_multiple_of(BATCH_LENGTH)
        };
        let previous = self.batches.range_mut(..sequence).next_back();
        match previous.map(|(_, batch)| batch).filter(is_extended) {
            Some(batch) => batch.last_hashes.push(content.last.hash),
            None => self.insert_batch(content, vec![content.last.hash]),
        }
        self.raise_state(content, SaveState::Pending);
    }

    /// Records that a segment is saved or abandoned.
    pub fn resolve_segment(&mut self, content: &SpooledSegment, state: SaveState) {
        if self.find_batch(content.last.position.sequence).is_none() {
            self.insert_batch(content, Vec::new());
        }
        self.raise_state(content, state);
    }

    /// Sends an index with the hash of `sequence` on `connection`, unless one has been sent there.
    /// The identity key sends none, since its vouch has that hash and a second write would delay the save.
    ///
    /// All holders get the same index, so that their inventories match. It has every known hash of the batch
    /// that no earlier one has, so a backlog does not double the statements that relays must admit.
    pub fn send_partial_index(
        &mut self,
        sequence: u64,
        connection: ConnectionId,
        output: &mut Output,
    ) {
        let has_vouch = self.key.delegation.is_for_statements();
        let Some(batch) = self.find_batch(sequence).filter(|_| !has_vouch) else {
            return;
        };
        let Some(partial_indexes) = &batch.partial_indexes else {
            return;
        };
        let first_unsigned = (partial_indexes.last()).map_or(batch.first_sequence, |(index, _)| {
            index.sequences().end() + 1
        });
        let unsigned = first_unsigned..batch.hashed_sequences().end;
        let new_index = (unsigned.contains(&sequence))
            .then(|| self.sign_index(batch, unsigned, MAX_RECORD_RUN_COUNT))
            .flatten();
        if let Some(index) = &new_index {
            output.emit_event(PublisherEvent::Stated(index.clone()));
        }
        let first_sequence = batch.first_sequence;
        let batch = self.batches.get_mut(&first_sequence);
        let Some(partial_indexes) = batch.and_then(|batch| batch.partial_indexes.as_mut()) else {
            return;
        };
        partial_indexes.extend(new_index.map(|index| (index, Vec::new())));
        if let Some((index, recipients)) =
            (partial_indexes.iter_mut()).rfind(|(index, _)| index.sequences().contains(&sequence))
            && !recipients.contains(&connection)
            && !index.is_void(self.floor)
        {
            recipients.push(connection);
            (output.outbox).send_control(connection, ArchiveMessage::Statement(index.clone()));
        }
    }

    /// Signs the oldest batch that gets no more segments and for whose sequences `has_unsaved` is false.
    pub fn sign_next_batch(
        &mut self,
        has_unsaved: impl Fn(Range<u64>) -> bool,
    ) -> Option<Statement> {
        let is_due = |batch: &&mut Batch| {
            let sequences = batch.hashed_sequences();
            batch.partial_indexes.is_some()
                && (self.running_broadcast != Some(batch.broadcast)
                    || sequences.end.is_multiple_of(BATCH_LENGTH))
                && !has_unsaved(sequences)
        };
        let batch = self.batches.values_mut().find(is_due)?;
        batch.partial_indexes = None;
        let (first_sequence, sequences) = (batch.first_sequence, batch.hashed_sequences());
        self.sign_index(
            &self.batches[&first_sequence],
            sequences,
            MAX_INDEX_RUN_COUNT,
        )
    }

    /// Signs the indexes of a block with the ascending `sequences`, one for each of their batches.
    pub fn sign_block_indexes(&self, sequences: &[u64]) -> Vec<Statement> {
        let find_start = |&sequence: &u64| Some(self.find_batch(sequence)?.first_sequence);
        let sign_run = |run: &[u64]| {
            let batch = self.find_batch(run[0])?;
            self.sign_index(batch, run[0]..run[run.len() - 1] + 1, MAX_INDEX_RUN_COUNT)
        };
        (sequences.chunk_by(|left, right| find_start(left) == find_start(right)))
            .filter_map(sign_run)
            .collect()
    }

    /// Returns `None` if the key is revoked or has expired at a counted segment, since relays would refuse the index.
    fn sign_index(
        &self,
        batch: &Batch,
        sequences: Range<u64>,
        max_run_count: usize,
    ) -> Option<Statement> {
        let (delegation, progress) = (&self.key.delegation, self.progress.get(&batch.broadcast)?);
        let last_sequence = batch.broadcast.compute_sequences(progress).max()?;
        let [start, end] =
            [sequences.start, sequences.end].map(|bound| (bound - batch.first_sequence) as usize);
        let is_valid = delegation.serial >= self.floor
            && (delegation.is_for_statements() || last_sequence <= delegation.last_sequence);
        is_valid.then(|| {
            Statement::Index(self.key.sign_record(SegmentIndex {
                channel: delegation.channel,
                delegation_hash: delegation.hash(),
                delegated_sequence: delegation.first_sequence,
                broadcast: batch.broadcast,
                progress: progress.limit_runs(max_run_count),
                first_sequence: sequences.start,
                last_hashes: batch.last_hashes[start..end].to_vec(),
            }))
        })
    }

    fn find_batch(&self, sequence: u64) -> Option<&Batch> {
        let (_, batch) = self.batches.range(..=sequence).next_back()?;
        (batch.hashed_sequences().contains(&sequence)).then_some(batch)
    }

    fn insert_batch(&mut self, content: &SpooledSegment, last_hashes: Vec<Hash>) {
        let first_sequence = content.last.position.sequence;
        let expired = ..first_sequence.saturating_sub(RETAINED_SEQUENCE_COUNT);
        let is_sent = |_: &u64, batch: &mut Batch| batch.partial_indexes.is_none();
        self.batches.extract_if(expired, is_sent).for_each(drop);
        if self.batches.len() >= MAX_BATCH_COUNT {
            self.batches.pop_first();
        }
        let batch = Batch {
            broadcast: content.broadcast,
            first_sequence,
            last_hashes,
            partial_indexes: Some(Vec::new()),
        };
        self.batches.insert(first_sequence, batch);
        if let Some(oldest) = self.batches.values().map(|batch| batch.broadcast).min() {
            self.progress = self.progress.split_off(&oldest);
        }
    }

    fn raise_state(&mut self, content: &SpooledSegment, state: SaveState) {
        let sequence = content.last.position.sequence;
        if let Some(offset) = sequence.checked_sub(content.broadcast.first_sequence) {
            let progress = self.progress.entry(content.broadcast).or_default();
            progress.raise_state(offset, state);
            *progress = progress.limit_runs(MAX_INDEX_RUN_COUNT);
        }
    }
}

impl Batch {
    fn hashed_sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.last_hashes.len() as u64
    }
}
