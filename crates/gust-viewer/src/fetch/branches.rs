//! Chooses among the conflicting segments of one sequence.

use std::collections::{BTreeMap, BTreeSet};

use gust_log::{ChannelControl, ConflictProof, Hash, is_conflict};
use gust_wire::SegmentId;

use super::{FetchedSegment, RangeFetcher};

impl RangeFetcher {
    /// Returns the best of one sequence's `segments`, with its rivals.
    pub(super) fn choose_segment(
        &self,
        mut segments: Vec<FetchedSegment>,
    ) -> Option<FetchedSegment> {
        for segment in &mut segments {
            segment.is_link_broken = self.breaks_link(segment);
        }
        segments.sort_by_key(|segment| {
            (
                !self.control.is_revoked(segment.id.serial),
                !segment.is_link_broken,
                self.rank_segment(segment.id),
            )
        });
        let mut best = segments.pop()?;
        if let Some(index) = self.find_preferred_rival(&best, &segments) {
            std::mem::swap(&mut best, &mut segments[index]);
        }
        segments.retain(|other| {
            self.can_dispute(other.id.serial, &best) && best.find_conflict(other).is_some()
        });
        best.rivals = segments;
        best.is_disputed = !best.rivals.is_empty() || self.has_proven_rival(&best);
        Some(best)
    }

    /// Returns the index in `others` of the best rival, if one is requested and `best` does not
    /// already continue one.
    fn find_preferred_rival(
        &self,
        best: &FetchedSegment,
        others: &[FetchedSegment],
    ) -> Option<usize> {
        let index = others
            .iter()
            .rposition(|other| best.find_conflict(other).is_some())?;
        let is_on_rival = self.was_disputed && !best.is_link_broken && others[index].is_link_broken;
        let config = &self.search.config;
        let is_avoided =
            |segment: &FetchedSegment| config.avoided_headers.contains(&segment.id.last_hash);
        let is_preferred = is_avoided(best) || !is_on_rival && !is_avoided(&others[index]);
        (config.prefers_rival && is_preferred).then_some(index)
    }

    fn has_proven_rival(&self, segment: &FetchedSegment) -> bool {
        let proven_headers = self
            .control
            .proof()
            .into_iter()
            .flat_map(|proof| [&proof.first, &proof.second]);
        proven_headers
            .filter(|header| self.can_dispute(header.serial(), segment))
            .any(|header| {
                segment
                    .parts
                    .iter()
                    .any(|part| is_conflict(&part.header, header))
            })
    }

    /// A revoked key disputes nothing that an unrevoked key signed.
    fn can_dispute(&self, serial: u64, segment: &FetchedSegment) -> bool {
        !self.control.is_revoked(serial) || self.control.is_revoked(segment.id.serial)
    }
}

impl FetchedSegment {
    pub(super) fn find_conflict(&self, other: &Self) -> Option<ConflictProof> {
        self.parts
            .iter()
            .zip(&other.parts)
            .find_map(|(first, second)| {
                ConflictProof::from_headers(
                    &first.to_verified_header(),
                    &second.to_verified_header(),
                )
            })
    }
}

/// Follows the branches of a fork to a key that is neither revoked nor implicated in the proof.
/// That key's hash chain vouches for one of them.
#[derive(Debug, Default)]
pub struct BranchTracer {
    /// Each segment by its last hash, with the hash that it continues.
    segments: BTreeMap<Hash, (SegmentId, Option<Hash>)>,
}

impl BranchTracer {
    /// Adds the next sequence, starting with a forked one. Once the trace has ended, returns the
    /// segments that are vouched for, which are none if every branch ended first.
    pub fn push_segment(
        &mut self,
        segment: &FetchedSegment,
        control: &ChannelControl,
    ) -> Option<BTreeSet<SegmentId>> {
        let highest_implicated = control
            .proof()
            .map(|proof| proof.first.serial().max(proof.second.serial()));
        let old_count = self.segments.len();
        for branch in segment.rivals.iter().chain([segment]) {
            let (id, first) = (branch.id, &branch.parts[0].header);
            // A new broadcast links to whichever head the relays reported, which may be a thief's.
            let previous = first
                .previous
                .filter(|_| !first.is_broadcast_start())
                .map(|link| link.hash);
            if old_count > 0 && previous.is_none_or(|hash| !self.segments.contains_key(&hash)) {
                continue;
            }
            self.segments.insert(id.last_hash, (id, previous));
            if highest_implicated.is_some_and(|serial| id.serial > serial)
                && !control.is_revoked(id.serial)
            {
                let chain = std::iter::successors(Some((id, previous)), |(_, previous)| {
                    self.segments.get(&(*previous)?).copied()
                });
                return Some(chain.map(|(id, _)| id).collect());
            }
        }
        (self.segments.len() == old_count).then(BTreeSet::new)
    }
}
