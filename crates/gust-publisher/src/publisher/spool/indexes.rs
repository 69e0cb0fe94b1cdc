//! Segment indexes, which are signed from the publisher's own parts.
//!
//! A receipt counts only with a partial index that has its segment's hash. Nothing waits for the others:
//! a later index repeats their progress, and repair copies them between relays.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use gust_log::{
    BroadcastId, Hash, MAX_INDEX_HASH_COUNT, MAX_INDEX_RUN_COUNT, MAX_RECORD_RUN_COUNT, Progress,
    SaveState, SegmentIndex, SessionKey, SignedHeader, Statement,
};
use gust_wire::Instant;

use crate::publisher::output::Output;
use crate::{PublisherConfig, PublisherEvent, SpooledSegment, StoredState};

/// No batch crosses a multiple of this, so that it lies in one block of the relays' inventories.
const BATCH_LENGTH: u64 = MAX_INDEX_HASH_COUNT as u64;
/// A batch that has been sent is kept for this many sequences, in which its segments may get shards.
const RETAINED_SEQUENCE_COUNT: u64 = 7200;
/// Batches of 36 hours, 4 MiB. Beyond that the oldest is dropped, and its segments get no index.
const MAX_BATCH_COUNT: usize = 2048;
/// Shortest time between indexes that state only progress.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Most of those in one batch, so that they leave the holders room for the partial indexes.
const MAX_PROGRESS_INDEX_COUNT: u32 = 16;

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
    next_progress_at: Instant,
    /// The exported key has expired, so relays refuse its indexes.
    is_key_expired: bool,
}

/// Consecutive segments of one broadcast.
#[derive(Debug)]
struct Batch {
    broadcast: BroadcastId,
    first_sequence: u64,
    /// Empty for one abandoned segment whose end is unknown.
    last_hashes: Vec<Hash>,
    /// The indexes that accompany its segments, in ascending order. `None` once the index of the whole batch has
    /// replaced them.
    partial_indexes: Option<Vec<Statement>>,
    /// The lowest sequence whose state readers should learn before the batch is complete.
    changed_sequence: Option<u64>,
    progress_index_count: u32,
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
            next_progress_at: Instant::default(),
            is_key_expired: false,
        }
    }

    pub fn add_header(&mut self, header: &SignedHeader) {
        self.running_broadcast = (!header.flags.is_end).then_some(header.broadcast);
    }

    pub fn set_floor(&mut self, floor: u64) {
        self.floor = floor;
    }

    pub fn set_time(&mut self, unix_ms: u64) {
        let delegation = &self.key.delegation;
        self.is_key_expired = !delegation.is_for_statements() && delegation.is_expired(unix_ms);
    }

    /// Returns whether relays take indexes of this key. If not, a receipt must count without one.
    pub fn is_key_valid(&self) -> bool {
        !self.is_key_expired && self.key.delegation.serial >= self.floor
    }

    /// Returns whether relays accept the end of `content` with this key's index.
    pub fn can_state_end(&self, content: &SpooledSegment) -> bool {
        content.has_last_part || content.key_serial <= self.key.delegation.serial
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

    /// Records a saved segment that goes to other relays, which need its indexes again.
    pub fn restore_segment(&mut self, content: &SpooledSegment) {
        match self.find_batch_mut(content.last.position.sequence) {
            Some(batch) => _ = batch.partial_indexes.get_or_insert_default(),
            None => self.add_segment(content),
        }
        self.raise_state(content, SaveState::Saved);
    }

    /// Records that a segment is saved or abandoned.
    pub fn resolve_segment(&mut self, content: &SpooledSegment, state: SaveState) {
        if self.find_batch(content.last.position.sequence).is_none() {
            self.insert_batch(content, Vec::new());
        }
        self.raise_state(content, state);
    }

    /// Adds what an earlier run has stated about `broadcast`.
    pub fn merge_progress(&mut self, broadcast: BroadcastId, stated: &Progress) {
        if let Some(progress) = self.progress.get_mut(&broadcast) {
            *progress = progress.merge(stated).limit_runs(MAX_INDEX_RUN_COUNT);
        }
    }

    /// Makes [`Self::sign_progress`] state what has become of `sequence`.
    pub fn mark_changed(&mut self, sequence: u64) {
        if let Some(batch) = self.find_batch_mut(sequence) {
            let changed = batch.changed_sequence.get_or_insert(sequence);
            *changed = sequence.min(*changed);
        }
    }

    /// Returns the index with the hash of `sequence`, which is signed on first use.
    ///
    /// All holders get the same index, so that their inventories match. It has every known hash of the batch
    /// that no earlier one has, so a backlog does not double the statements that relays must admit.
    pub fn sign_partial_index(&mut self, sequence: u64, output: &mut Output) -> Option<Statement> {
        let batch = self.find_batch(sequence)?;
        let partial_indexes = batch.partial_indexes.as_ref()?;
        let has_hash = |index: &&Statement| index.sequences().contains(&sequence);
        if let Some(index) = partial_indexes.iter().rfind(has_hash) {
            return Some(index.clone());
        }
        let first_unsigned = (partial_indexes.last())
            .map_or(batch.first_sequence, |index| index.sequences().end() + 1);
        let unsigned = first_unsigned..batch.hashed_sequences().end;
        let index = self.sign_index(batch, unsigned, MAX_RECORD_RUN_COUNT)?;
        (self.find_batch_mut(sequence)?.partial_indexes.as_mut()?).push(index.clone());
        output.emit_event(PublisherEvent::Stated(index.clone()));
        Some(index)
    }

    /// Signs an index without hashes at the lowest sequence of [`Self::mark_changed`], if one is due.
    pub fn sign_progress(&mut self, now: Instant) -> Option<Statement> {
        let mut batches = self.batches.values_mut().filter(|batch| {
            batch.partial_indexes.is_some() && batch.progress_index_count < MAX_PROGRESS_INDEX_COUNT
        });
        if now < self.next_progress_at {
            return None;
        }
        let (sequence, batch) =
            batches.find_map(|batch| Some((batch.changed_sequence.take()?, batch)))?;
        batch.progress_index_count += 1;
        self.next_progress_at = now + PROGRESS_INTERVAL;
        let batch = self.find_batch(sequence)?;
        self.sign_index(batch, sequence..sequence, MAX_RECORD_RUN_COUNT)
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
        let is_valid = self.is_key_valid()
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

    fn find_batch_mut(&mut self, sequence: u64) -> Option<&mut Batch> {
        let first_sequence = self.find_batch(sequence)?.first_sequence;
        self.batches.get_mut(&first_sequence)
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
            changed_sequence: None,
            progress_index_count: 0,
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
