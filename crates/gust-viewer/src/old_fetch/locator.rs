//! Resolves the bounds of a range that depend on the relays: their time, and the last show.
//!
//! It walks backwards by probing single sequences. The fetch then runs forwards to the present, so a
//! show that the walk missed is still either retrieved or reported as unreachable.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use gust_log::{BroadcastId, MAX_SEQUENCE, SignedHeader};
use gust_wire::Now;

use super::search::Search;
use super::types::{Bound, FetchedSegment, MissingRange, MissingReason};
use super::window::Window;

/// Sequences that are listed for one probe, which is the last of them.
const PROBE_PAGE_LENGTH: u64 = 128;
/// After a revocation, a publisher continues at most this many sequences later.
const MAX_HANDOVER_SEQUENCES: u64 = 2;

#[derive(Debug)]
pub(super) struct Locator {
    bounds: [Bound; 2],
    /// The broadcast whose first segment is probed. Without one, the end of a broadcast is searched for.
    broadcast: Option<BroadcastId>,
    /// The lowest sequence that is known to belong to the show.
    first_sequence: Option<u64>,
    /// The first header of the show's earliest broadcast so far.
    first_header: Option<SignedHeader>,
    /// The unfinished or blocked broadcast before the show, if an earlier run of the publisher signed it.
    pub earlier_run: Option<MissingRange>,
    /// The highest sequence of which a segment was retrieved.
    highest_sequence: u64,
    /// The indices of the holders that claimed the probed sequence, and whether each called it valid.
    claimants: Vec<(usize, bool)>,
    /// The revocation floor when they did.
    claim_floor: u64,
    /// The indices of the holders whose claim was not supplied. They could prolong the walk for ever.
    ignored_holders: BTreeSet<usize>,
}

impl Locator {
    /// The first probe. Its listings name each relay's newest sequence, whatever the local clock says.
    pub const FIRST_PROBE: u64 = MAX_SEQUENCE;

    pub fn new(bounds: [Bound; 2]) -> Self {
        Self {
            bounds,
            broadcast: None,
            first_sequence: None,
            first_header: None,
            earlier_run: None,
            highest_sequence: 0,
            claimants: Vec::new(),
            claim_floor: 0,
            ignored_holders: BTreeSet::new(),
        }
    }

    /// Returns the sequences to list for a probe of `sequence`.
    pub fn get_page(sequence: u64) -> RangeInclusive<u64> {
        sequence.saturating_sub(PROBE_PAGE_LENGTH - 1)..=sequence
    }

    /// Returns whether the probe at the cursor of `window` ends an earlier run of the publisher, whose holders
    /// block the channel. A running publisher keeps its key until that expires or is revoked.
    pub fn is_blocked_run(&self, window: &Window, search: &Search) -> bool {
        let sequence = window.cursor();
        let Some(next) = self.first_header.as_ref().filter(|next| {
            self.broadcast.is_none()
                && next.previous.map(|link| link.position.sequence) == Some(sequence)
        }) else {
            return false;
        };
        let (answers, earlier_serials) = (
            search.answers(),
            next.delegation.revocation_floor..next.serial(),
        );
        window.get_branches(sequence).is_empty()
            && answers.has_quorum(sequence..=sequence, |_| false)
            && answers.is_saved_on_blocking(sequence, earlier_serials)
    }

    /// Takes the result of the probe at the cursor of `window`. Returns the next probe, or the range.
    pub fn handle_probe(
        &mut self,
        started_at: Now,
        window: &Window,
        search: &Search,
    ) -> ControlFlow<RangeInclusive<u64>, u64> {
        if search.config().has_show_bound()
            && let Some(sequence) = self.find_next_probe(window, search)
        {
            return ControlFlow::Continue(sequence);
        }
        let (early_sequence, late_sequence) = search.answers().estimate_sequence(started_at);
        let first_sequence = match self.bounds[0] {
            Bound::Sequence(sequence) => sequence,
            Bound::SecondsAgo(seconds) => early_sequence.saturating_sub(seconds),
            Bound::LastBroadcast => self.first_sequence.unwrap_or(0),
        };
        let last_sequence = match self.bounds[1] {
            Bound::Sequence(sequence) => sequence,
            Bound::SecondsAgo(seconds) => late_sequence.saturating_sub(seconds),
            Bound::LastBroadcast => {
                let unsaved_sequence = search.answers().estimate_first_unsaved(started_at);
                self.highest_sequence
                    .max(unsaved_sequence.saturating_sub(1))
            }
        };
        ControlFlow::Break(first_sequence..=last_sequence)
    }

    /// A show is the newest valid segment's broadcast and those that it links to, back to an end marker
    /// or a restart of the publisher.
    fn find_next_probe(&mut self, window: &Window, search: &Search) -> Option<u64> {
        let (sequence, segment) = (window.cursor(), window.choose_branch(search));
        if self.is_blocked_run(window, search) {
            self.earlier_run = Some(MissingRange {
                first_sequence: sequence,
                last_sequence: sequence,
                reason: MissingReason::BlockedRun,
            });
            return None;
        }
        self.judge_claimants(segment.as_ref(), window, search);
        if let Some(broadcast) = self.broadcast.take() {
            let mut headers = window
                .get_branches(sequence)
                .iter()
                .map(FetchedSegment::first_header);
            self.first_header = headers
                .find(|header| header.broadcast == broadcast)
                .cloned();
            // Without the first segment, which a full spool may have dropped, only the listings lead further back.
            if segment.is_some() {
                return Some(self.first_header.as_ref()?.previous?.position.sequence);
            }
        }
        if let Some(segment) = segment {
            self.highest_sequence = self.highest_sequence.max(sequence);
            let (header, is_predecessor) = (segment.last_header(), self.first_sequence.is_some());
            // A broadcast whose first segment has no signed end saved nothing.
            let is_saved = segment.is_sealed || header.broadcast.first_sequence < sequence;
            if is_predecessor && header.flags.is_end {
                return None;
            } else if let Some(next) = self
                .first_header
                .as_ref()
                .filter(|next| !may_be_same_run(header, next))
            {
                self.first_sequence = Some(next.position.sequence);
                self.earlier_run = Some(MissingRange {
                    first_sequence: header.broadcast.first_sequence,
                    last_sequence: sequence,
                    reason: MissingReason::EarlierRun,
                });
                return None;
            } else if is_predecessor || is_saved && !segment.is_revoked {
                self.broadcast = Some(header.broadcast);
                self.first_sequence = Some(header.broadcast.first_sequence);
                return self.first_sequence;
            }
        } else if let Some(first_sequence) = &mut self.first_sequence {
            if sequence < search.answers().estimate_retained_from() {
                return None;
            }
            *first_sequence = sequence;
        }
        self.select_claim(window, search)
    }

    fn judge_claimants(
        &mut self,
        segment: Option<&FetchedSegment>,
        window: &Window,
        search: &Search,
    ) {
        let is_vouched = window
            .get_judge(search)
            .find_voucher(window.cursor())
            .is_some();
        let has_new_floor = search.control().floor() > self.claim_floor;
        for (index, is_claimed_valid) in self.claimants.drain(..) {
            let is_false = segment.is_none_or(|segment| {
                is_claimed_valid && segment.is_revoked && !is_vouched && !has_new_floor
            });
            self.ignored_holders.extend(is_false.then_some(index));
        }
    }

    /// Returns the highest sequence below the cursor that may have a valid segment.
    fn select_claim(&mut self, window: &Window, search: &Search) -> Option<u64> {
        let (judge, end_sequence) = (window.get_judge(search), window.cursor());
        let page_start = *Self::get_page(end_sequence).start();
        let holders = search.holders().iter().enumerate();
        let claims: Vec<_> = holders
            .filter(|(index, holder)| holder.is_usable() && !self.ignored_holders.contains(index))
            .filter_map(|(index, holder)| {
                let valid = holder
                    .get_claims_from(page_start)
                    .take_while(|id| id.sequence < end_sequence)
                    .filter(|&id| judge.is_valid(id) || judge.find_voucher(id.sequence).is_some())
                    .last();
                let previous = holder
                    .previous_sequence()
                    .filter(|&sequence| sequence < page_start);
                Some((
                    valid.map(|id| id.sequence).or(previous)?,
                    (index, valid.is_some()),
                ))
            })
            .collect();
        let &(highest, _) = claims.iter().max()?;
        let claims = claims
            .into_iter()
            .filter(|&(sequence, _)| sequence == highest);
        self.claimants = claims.map(|(_, claimant)| claimant).collect();
        self.claim_floor = search.control().floor();
        Some(highest)
    }
}

/// A running publisher changes its key at once if that is revoked. Before a pause it completes its
/// segment, and afterwards it keeps its key if that is still valid.
fn may_be_same_run(last: &SignedHeader, next: &SignedHeader) -> bool {
    let sequence = next.position.sequence;
    let is_key_valid = last.delegation.covers_sequence(sequence)
        && last.serial() >= next.delegation.revocation_floor;
    last.delegation_hash == next.delegation_hash
        || last.flags.is_last && !is_key_valid
        || next.previous.is_some_and(|link| {
            !is_key_valid && sequence <= link.position.sequence + MAX_HANDOVER_SEQUENCES
        })
}
