//! A publisher's own record of the segments that it signed. A streamer vouches from this record,
//! never from what relays hold.

use gust_log::{Link, SessionKey, Statement};
use serde::{Deserialize, Serialize};

/// One entry of the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalEntry {
    /// A segment gets no more parts.
    Signed(SignedSegment),
    /// Relays hold the identity key's vouches for every segment up to this sequence.
    VouchedThrough(u64),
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
