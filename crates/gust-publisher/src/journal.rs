//! A publisher's own record of the segments that it signed. A streamer vouches from this record,
//! never from what relays hold.

use std::collections::BTreeMap;

use gust_log::{
    BroadcastId, BroadcastRecord, BroadcastState, Link, MAX_RECORD_RUN_COUNT, RECORD_LIFETIME,
    RECORD_RENEWAL_INTERVAL, SaveState, SessionKey, SignedBroadcastRecord, Statement,
    VerifiedBroadcastRecord,
};
use serde::{Deserialize, Serialize};

/// Most broadcasts that another key countersigns at once. Relays admit twice as many versions.
const MAX_COUNTERSIGNED_COUNT: usize = 32;

/// One entry of the record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalEntry {
    /// A segment gets no more parts.
    Signed(SignedSegment),
    /// Relays hold the identity key's vouches for every segment up to this sequence.
    VouchedThrough(u64),
    /// A version of a broadcast's record was signed.
    Recorded(Box<BroadcastRecord>),
}

/// A whole segment that this publisher signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedSegment {
    /// Its highest part.
    pub last: Link,
    /// Whether that is flagged as the last. If not, a seal must say that it is.
    pub has_last_part: bool,
    /// Serial of the key that signed it.
    pub key_serial: u64,
    /// The publisher held the identity key, and not only an exported one.
    pub has_identity: bool,
}

/// The entries that a publisher's disk holds.
#[derive(Clone, Debug, Default)]
pub struct Journal {
    /// In ascending order of sequence.
    segments: Vec<SignedSegment>,
    vouched_sequence: Option<u64>,
    /// The last version of each.
    records: BTreeMap<BroadcastId, BroadcastRecord>,
}

impl Journal {
    /// Adds `entry`. Of two segments with one sequence, the first stays.
    pub fn apply_entry(&mut self, entry: JournalEntry) {
        match entry {
            JournalEntry::Signed(segment) => {
                if let Err(index) = self.find_index(segment.last.position.sequence) {
                    self.segments.insert(index, segment);
                }
            }
            JournalEntry::VouchedThrough(sequence) => {
                self.vouched_sequence = self.vouched_sequence.max(Some(sequence))
            }
            JournalEntry::Recorded(record) => _ = self.records.insert(record.broadcast, *record),
        }
    }

    /// Returns every segment, in ascending order.
    pub fn segments(&self) -> &[SignedSegment] {
        &self.segments
    }

    /// Returns the segments that the identity key is not known to have vouched for.
    pub fn get_unvouched(&self) -> &[SignedSegment] {
        &self.segments[self.count_vouched()..]
    }

    /// Returns the records of the newest broadcasts whose segments relays may hold at `unix_ms`, and are all selected.
    /// One of a crashed run also counts the segments that followed its last version.
    pub fn list_records(
        &self,
        unix_ms: u64,
        is_selected: impl Fn(&SignedSegment) -> bool,
    ) -> Vec<BroadcastRecord> {
        let max_age = RECORD_LIFETIME - RECORD_RENEWAL_INTERVAL;
        let min_sequence = (unix_ms / 1000).saturating_sub(max_age.as_secs());
        let (mut records, mut end_sequence) = (Vec::new(), u64::MAX);
        for record in self.records.values().rev() {
            let first_sequence = record.broadcast.first_sequence;
            let start = self
                .find_index(first_sequence)
                .unwrap_or_else(|index| index);
            let counted = record.broadcast.compute_sequences(&record.progress);
            let (mut next_sequence, limit) = (
                counted.end,
                std::mem::replace(&mut end_sequence, first_sequence),
            );
            let segments = Vec::from_iter(self.segments[start..].iter().take_while(|segment| {
                let sequence = segment.last.position.sequence;
                let is_next = record.state == BroadcastState::Open
                    && sequence == next_sequence
                    && sequence < limit;
                next_sequence += u64::from(is_next);
                sequence < next_sequence
            }));
            if next_sequence > min_sequence
                && let Some(last) = segments.last()
                && segments.iter().copied().all(&is_selected)
            {
                let mut record = record.clone();
                (record.progress)
                    .raise_state(next_sequence - 1 - first_sequence, SaveState::Pending);
                if !last.has_identity {
                    cut_unvouched(&mut record, last.last.position.sequence + 1);
                }
                record.progress = record.progress.limit_runs(MAX_RECORD_RUN_COUNT);
                records.push(record);
            }
        }
        records.truncate(MAX_COUNTERSIGNED_COUNT);
        records.reverse();
        records
    }

    /// Signs [`Self::list_records`] with `key`, so that the revocation of their first signer spares them. One that `key`
    /// cannot speak for is omitted.
    pub fn sign_records(
        &self,
        key: &SessionKey,
        unix_ms: u64,
        is_selected: impl Fn(&SignedSegment) -> bool,
    ) -> Vec<SignedBroadcastRecord> {
        let sign_record = |record: BroadcastRecord| {
            let network = record.network;
            let record = key.sign_record(BroadcastRecord {
                delegation_hash: key.delegation.hash(),
                delegated_sequence: key.delegation.first_sequence,
                // This machine's clock is unchecked, and the record need not outlast the one that it countersigns.
                signed_at_ms: ((record.broadcast.compute_sequences(&record.progress).end - 1)
                    * 1000)
                    .max(record.signed_at_ms),
                ..record
            });
            VerifiedBroadcastRecord::verify(record.clone(), network)
                .is_ok()
                .then_some(record)
        };
        (self.list_records(unix_ms, is_selected).into_iter())
            .filter_map(sign_record)
            .collect()
    }

    /// Returns the sequence from which `key` cannot vouch, if the journal ends with a segment of an older exported key.
    pub(crate) fn find_vouch_end(&self, key: &SessionKey) -> Option<u64> {
        let last = self.segments.last()?;
        (!last.has_identity && last.key_serial < key.delegation.serial)
            .then(|| last.last.position.sequence + 1)
    }

    pub(crate) fn has_record(&self, broadcast: BroadcastId) -> bool {
        self.records.contains_key(&broadcast)
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &BroadcastRecord> {
        self.records.values()
    }

    pub(crate) fn find_record(&self, broadcast: BroadcastId) -> Option<&BroadcastRecord> {
        self.records.get(&broadcast)
    }

    pub(crate) fn find_segment(&self, sequence: u64) -> Option<&SignedSegment> {
        Some(&self.segments[self.find_index(sequence).ok()?])
    }

    /// Drops the vouched segments below `sequence`.
    pub(crate) fn remove_vouched(&mut self, sequence: u64) {
        let count = self.find_index(sequence).unwrap_or_else(|index| index);
        self.segments.drain(..count.min(self.count_vouched()));
    }

    fn count_vouched(&self) -> usize {
        self.segments.partition_point(|segment| {
            Some(segment.last.position.sequence) <= self.vouched_sequence
        })
    }

    fn find_index(&self, sequence: u64) -> Result<usize, usize> {
        self.segments
            .binary_search_by_key(&sequence, |segment| segment.last.position.sequence)
    }
}

/// Makes `record` open and end before `end_sequence` if it has a saved segment from there on.
///
/// A restored journal lacks the last segments that holders report. After their key's revocation, a newer key's record
/// would otherwise make readers search in vain for saved segments that have no vouch.
pub(crate) fn cut_unvouched(record: &mut BroadcastRecord, end_sequence: u64) {
    let segment_count = end_sequence.saturating_sub(record.broadcast.first_sequence);
    let is_cut = (record.progress.iter_runs())
        .any(|(offsets, state)| state == SaveState::Saved && offsets.end > segment_count);
    if is_cut {
        record.progress = record.progress.limit_segments(segment_count);
        record.state = BroadcastState::Open;
    }
}

impl SignedSegment {
    /// Vouches for `segments`, and seals those without a last part.
    pub fn sign_statements(key: &SessionKey, segments: &[Self]) -> Vec<Statement> {
        let links: Vec<_> = segments.iter().map(|segment| segment.last).collect();
        let seals = segments.iter().filter(|segment| !segment.has_last_part);
        seals
            .map(|segment| Statement::sign_seal(key, segment.last))
            .chain(Statement::sign_vouches(key, &links))
            .collect()
    }
}
