//! The verified branches of one sequence.

use std::ops::Deref;

use gust_log::{
    ConflictProof, Continuity, IDENTITY_SERIAL, MAX_PARTS_PER_SEGMENT, PartHeader, RelayId,
    SignedHeader, Statement, StatementSet, VerifiedHeader, VerifiedPart,
};
use gust_wire::SegmentId;

use super::types::FetchedSegment;

/// Headers of one sequence that are kept for comparison: two branches of the greatest length.
const MAX_HEADER_COUNT: usize = 2 * MAX_PARTS_PER_SEGMENT as usize;

/// Segments of one sequence, none of which is a prefix of another, so that any two conflict.
#[derive(Debug, Default)]
pub(super) struct BranchSet {
    segments: Vec<FetchedSegment>,
    /// The distinct headers that have arrived, those of unfinished downloads included.
    headers: Vec<VerifiedHeader>,
}

impl BranchSet {
    /// Returns whether segment `id`, if it exists, would add a part to the set.
    pub fn needs_segment(&self, id: SegmentId) -> bool {
        !self.iter().any(|branch| branch.has_prefix(id))
    }

    pub fn header_count(&self) -> usize {
        self.headers.len()
    }

    /// Returns the strongest proof that `header` conflicts with an earlier one.
    pub fn compare_header(&mut self, header: VerifiedHeader) -> Option<ConflictProof> {
        if self
            .headers
            .iter()
            .any(|known| known.hash() == header.hash())
        {
            return None;
        }
        let proof = self
            .headers
            .iter()
            .filter_map(|known| ConflictProof::from_headers(known, &header))
            .max_by_key(ConflictProof::lower_serial);
        if self.headers.len() < MAX_HEADER_COUNT {
            self.headers.push(header);
        }
        proof
    }

    /// Adds a segment that the set needs.
    pub fn insert_segment(&mut self, id: SegmentId, parts: Vec<VerifiedPart>, relay: RelayId) {
        let segment = FetchedSegment {
            id,
            parts,
            relay,
            is_link_broken: false,
            is_sealed: false,
            is_revoked: false,
            voucher_serial: None,
            statements: Vec::new(),
            rivals: Vec::new(),
            defect: None,
            has_unsupplied_claim: false,
        };
        self.segments
            .retain(|branch| !segment.has_prefix(branch.id));
        self.segments.push(segment);
    }
}

impl Deref for BranchSet {
    type Target = [FetchedSegment];

    fn deref(&self) -> &[FetchedSegment] {
        &self.segments
    }
}

impl FetchedSegment {
    /// Returns the header of part 0.
    pub fn first_header(&self) -> &SignedHeader {
        &self.parts[0].header
    }

    /// Returns the header of the highest part.
    pub fn last_header(&self) -> &SignedHeader {
        &self.parts[self.parts.len() - 1].header
    }

    pub(super) fn has_prefix(&self, id: SegmentId) -> bool {
        let part = self.parts.get(usize::from(id.last_part));
        part.is_some_and(|part| part.header.hash() == id.last_hash)
    }
}

/// Returns whether `next` continues a broadcast from the sequence of `previous` without linking
/// to it. A new broadcast may link elsewhere, as it does after a revocation.
pub fn is_link_broken(previous: &SignedHeader, next: &SignedHeader) -> bool {
    next.position.sequence <= previous.position.sequence + 1
        && !next.is_broadcast_start()
        && previous.check_continuity(next) != Continuity::Linked
}

/// Like [`is_link_broken`], but the streamer's own broadcast may resume after another that has displaced some of it
/// by an explicit vouch among `statements`. A key that was never exported cannot be a thief's.
pub(super) fn is_splice(
    previous: &SignedHeader,
    next: &SignedHeader,
    statements: &StatementSet,
) -> bool {
    let is_resumed = || {
        may_resume_after(previous, next)
            && (statements.find_vouch(previous.link(), 0)).is_some_and(is_explicit_vouch)
    };
    is_link_broken(previous, next) && !is_resumed()
}

/// Returns whether `next` needs no link to `previous`, given that an explicit vouch names that.
pub(crate) fn may_resume_after(previous: &PartHeader, next: &SignedHeader) -> bool {
    next.broadcast != previous.broadcast
        && next.position.part == 0
        && !next.delegation.may_sign_freshness()
}

pub(crate) fn is_explicit_vouch(statement: &Statement) -> bool {
    statement.is_vouch() && statement.precedence() == (IDENTITY_SERIAL, true)
}
