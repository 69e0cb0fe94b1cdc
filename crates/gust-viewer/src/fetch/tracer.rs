//! Finds the branch of a fork that a later key continues.

use std::collections::{BTreeMap, BTreeSet};

use gust_log::{ChannelControl, Hash};
use gust_wire::SegmentId;

use super::FetchedSegment;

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
