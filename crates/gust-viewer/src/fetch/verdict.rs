//! Judges the branches of one sequence by signatures alone: no listing, silence or timing counts.

use std::cmp::Reverse;

use gust_log::{
    BroadcastId, ChannelControl, SignedHeader, Statement, StatementSet, VerifiedPart, is_conflict,
};
use gust_wire::SegmentId;

use super::branches::is_splice;
use super::reaction::MissingReason;
use super::types::FetchedSegment;

/// The signed facts against which branches are judged.
#[derive(Clone, Copy)]
pub(super) struct Judge<'a> {
    pub control: &'a ChannelControl,
    pub statements: &'a StatementSet,
    /// The last header of the preceding sequence.
    pub previous: Option<&'a SignedHeader>,
    /// The broadcasts that have lost a fork by this sequence.
    pub lost: &'a [BroadcastId],
}

impl Judge<'_> {
    /// Returns whether `branch` is whole, valid and linked, so that playback needs no other.
    pub fn is_playable(&self, branch: &FetchedSegment) -> bool {
        self.find_valid_length(branch)
            .is_some_and(|length| self.is_sealed(branch, length))
            && !self.breaks_link(branch)
            && !self.is_other_vouched(branch)
    }

    /// Returns whether the end of `branch`, or of a prefix, is signed.
    pub fn has_signed_end(&self, branch: &FetchedSegment) -> bool {
        (1..=branch.parts.len()).any(|length| self.is_sealed(branch, length))
    }

    /// Returns whether an unrevoked key signed or vouches for segment `id`.
    pub fn is_valid(&self, id: SegmentId) -> bool {
        let floor = self.control.floor();
        id.serial >= floor || self.statements.find_vouch(id.link(), floor).is_some()
    }

    /// Returns whether an unrevoked key signed or vouches for `branch` or a prefix.
    pub fn has_valid_prefix(&self, branch: &FetchedSegment) -> bool {
        self.find_valid_length(branch).is_some()
    }

    /// Returns the highest serial that vouches for any segment of `sequence`.
    pub fn find_voucher(&self, sequence: u64) -> Option<u64> {
        self.statements
            .iter_range(sequence..=sequence)
            .filter(|statement| statement.is_vouch())
            .map(Statement::serial)
            .filter(|&serial| !self.control.is_revoked(serial))
            .max()
    }

    /// Returns the best of `branches` with the others as its rivals. Unless `keeps_every_part`, each
    /// ends where the streamer said that it does.
    pub fn choose_branch(
        &self,
        mut branches: Vec<FetchedSegment>,
        keeps_every_part: bool,
    ) -> Option<FetchedSegment> {
        for branch in &mut branches {
            if let Some(length) = self.find_valid_length(branch).filter(|_| !keeps_every_part) {
                branch.parts.truncate(length);
                branch.id = SegmentId::from_last_header(branch.last_header());
            }
            self.annotate_branch(branch);
        }
        // A key that may have signed one of the branches cannot decide between them.
        let implicated = branches.iter().map(|branch| branch.id.serial).max()?;
        let get_decider = |branch: &FetchedSegment| {
            let vouch = self
                .statements
                .find_vouch(branch.id.link(), self.control.floor());
            (vouch.map(Statement::precedence)).filter(|&(serial, _)| serial > implicated)
        };
        branches.sort_by_key(|branch| {
            let (is_valid, is_linked) = (!branch.is_revoked, !branch.is_link_broken);
            Reverse((
                is_valid,
                !self.has_lost(branch.first_header()),
                get_decider(branch),
                branch.is_sealed,
                branch.id.is_complete,
                is_linked,
                branch.id,
            ))
        });
        branches.dedup_by_key(|branch| branch.id);
        let mut segment = branches.remove(0);
        let is_decided = branches.iter().map(get_decider).max().flatten() < get_decider(&segment);
        segment.rivals = branches;
        segment.defect = if segment.is_revoked {
            Some(MissingReason::Revoked)
        } else if self.has_lost(segment.first_header()) {
            Some(MissingReason::Superseded)
        } else {
            (!is_decided && self.is_disputed(&segment)).then_some(MissingReason::Forked)
        };
        Some(segment)
    }

    fn has_lost(&self, header: &SignedHeader) -> bool {
        self.lost.contains(&header.broadcast)
    }

    fn annotate_branch(&self, branch: &mut FetchedSegment) {
        let (id, floor) = (branch.id, self.control.floor());
        let seal =
            (self.statements.find_signed_end(id.link(), id.serial)).filter(|_| !id.is_complete);
        let vouch = self.statements.find_vouch(id.link(), floor);
        branch.is_sealed = id.is_complete || seal.is_some();
        branch.is_revoked = !self.is_valid(id);
        branch.is_link_broken = self.breaks_link(branch);
        branch.voucher_serial = vouch.map(Statement::serial);
        let resumption = self.statements.find_resumption(branch.first_header());
        branch.statements = seal
            .into_iter()
            .chain(resumption)
            .chain(vouch.filter(|&vouch| Some(vouch) != seal))
            .cloned()
            .collect();
    }

    /// Returns the part count of the longest valid prefix, preferring one whose end is signed.
    fn find_valid_length(&self, branch: &FetchedSegment) -> Option<usize> {
        let get_id = |length: usize| SegmentId::from_last_header(&branch.parts[length - 1].header);
        let mut lengths = (1..=branch.parts.len())
            .rev()
            .filter(|&length| self.is_valid(get_id(length)));
        let longest = lengths.clone().next();
        lengths
            .find(|&length| self.is_sealed(branch, length))
            .or(longest)
    }

    fn is_sealed(&self, branch: &FetchedSegment, length: usize) -> bool {
        let last = &branch.parts[length - 1].header;
        last.flags.is_last
            || self
                .statements
                .find_signed_end(last.link(), last.serial())
                .is_some()
    }

    fn breaks_link(&self, branch: &FetchedSegment) -> bool {
        self.previous
            .is_some_and(|previous| is_splice(previous, branch.first_header(), self.statements))
    }

    /// Returns whether a newer key than that of `segment`, or its broadcast's index, names another branch and none names it.
    fn is_other_vouched(&self, segment: &FetchedSegment) -> bool {
        let (id, broadcast) = (segment.id, segment.first_header().broadcast);
        let statements = (self.statements.iter_range(id.sequence..=id.sequence))
            .filter(|statement| !statement.is_void(self.control.floor()))
            .filter(|statement| match statement {
                Statement::Index(index) if index.broadcast == broadcast => {
                    index.serial() >= id.serial && index.get_hash(id.sequence).is_some()
                }
                Statement::Index(index) if self.lost.contains(&index.broadcast) => false,
                _ => statement.is_vouch() && statement.serial() > id.serial,
            })
            .map(|statement| {
                let is_named = |part: &VerifiedPart| statement.names_segment(part.header.link());
                (statement.serial(), segment.parts.iter().any(is_named))
            });
        statements.max().is_some_and(|(_, is_named)| !is_named)
    }

    /// A revoked key and a lost broadcast dispute nothing. A channel keeps only one proof, so while it is
    /// compromised, a listed branch disputes a segment even if nobody supplies it.
    fn is_disputed(&self, segment: &FetchedSegment) -> bool {
        let headers = segment.parts.iter().map(|part| &part.header);
        let proven = self.control.proof().into_iter();
        let proven_rivals = proven
            .flat_map(|proof| [&proof.first, &proof.second])
            .filter(|rival| headers.clone().any(|header| is_conflict(header, rival)))
            .filter(|rival| !self.control.is_revoked(rival.serial()));
        let rivals = segment.rivals.iter().filter(|rival| !rival.is_revoked);
        (proven_rivals.chain(rivals.map(FetchedSegment::first_header)))
            .any(|rival| !self.has_lost(rival))
            || segment.is_sealed && self.is_other_vouched(segment)
            || segment.has_unsupplied_claim && self.control.is_compromised() && self.lost.is_empty()
    }
}
