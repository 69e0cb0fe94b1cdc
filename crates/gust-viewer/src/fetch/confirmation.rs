//! What a fetch checks beyond signatures before its segments count as the streamer's.

use std::ops::Range;

use gust_log::{CLOCK_TOLERANCE_SECONDS, ConflictProof, IDENTITY_SERIAL};

use super::evidence::Evidence;
use super::types::FetchedSegment;

/// The evidence under which the playable segments of a fetch were released.
#[derive(Debug, Default)]
pub(super) struct ReleaseHistory {
    /// The lowest serial on which the validity of one rests, unless that is the identity key's.
    lowest_serial: Option<u64>,
    /// The version of the conflict proof when the first such segment was released.
    proof_serial: Option<u64>,
    /// From the first released sequence to the last.
    sequences: Option<Range<u64>>,
    /// The forks that were known when they first reached a released sequence.
    fork_count: usize,
}

impl ReleaseHistory {
    pub fn record_segment(&mut self, segment: &FetchedSegment, evidence: &Evidence) {
        let (sequence, earlier_count) = (segment.id.sequence, self.count_forks(evidence));
        self.sequences.get_or_insert(sequence..sequence).end = sequence + 1;
        self.fork_count += self.count_forks(evidence) - earlier_count;
        if segment.is_from_identity() {
            return;
        }
        if self.lowest_serial.is_none() {
            self.proof_serial = evidence.control().proof().map(ConflictProof::lower_serial);
        }
        let serial = segment.id.serial.max(segment.voucher_serial.unwrap_or(0));
        self.lowest_serial = Some(self.lowest_serial.unwrap_or(serial).min(serial));
    }

    /// Returns whether a revocation of session keys would invalidate a released segment.
    pub fn has_revocable_segment(&self) -> bool {
        self.lowest_serial.is_some()
    }

    /// Returns whether `evidence` may change the verdict on a released segment.
    pub fn is_outdated(&self, evidence: &Evidence) -> bool {
        let control = evidence.control();
        self.count_forks(evidence) > self.fork_count
            || self.sequences.is_some() && control.is_revoked(IDENTITY_SERIAL)
            || self.lowest_serial.is_some_and(|serial| {
                control.is_revoked(serial)
                    || control.proof().map(ConflictProof::lower_serial) != self.proof_serial
            })
    }

    fn count_forks(&self, evidence: &Evidence) -> usize {
        let overlaps = |fork: &&Range<u64>| {
            (self.sequences.as_ref())
                .is_some_and(|released| fork.start < released.end && released.start < fork.end)
        };
        evidence.forks().iter().filter(overlaps).count()
    }
}

impl FetchedSegment {
    /// Returns whether only the holder of the identity key can have produced the segment as it is.
    pub(crate) fn is_from_identity(&self) -> bool {
        self.voucher_serial == Some(IDENTITY_SERIAL) && self.is_sealed
            || self.has_automatic_key()
                && self.id.is_complete
                && self.voucher_serial.is_none()
                && !self.is_revoked
    }

    /// Returns whether its key was never exported. Its publisher vouches for each segment once it is stored.
    pub(super) fn has_automatic_key(&self) -> bool {
        !self.first_header().delegation.may_sign_freshness()
    }

    /// Returns whether a revoked rival may be the streamer's saved segment, and this one a thief's. A
    /// revocation does not say which, unless this one's key was issued after it and before the sequence.
    pub(super) fn may_replace_revoked(&self) -> bool {
        // The range of an exported key starts one clock tolerance before its issue.
        let key = &self.first_header().delegation;
        let is_refuted = |rival: &Self| {
            rival.id.serial < key.revocation_floor
                && key.first_sequence + CLOCK_TOLERANCE_SECONDS <= self.id.sequence
        };
        !self.is_from_identity()
            && self.voucher_serial <= Some(self.id.serial)
            && self
                .rivals
                .iter()
                .any(|rival| rival.is_sealed && !is_refuted(rival))
    }
}
