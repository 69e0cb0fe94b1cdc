//! The sequences between the consumer and the newest request, with their verified branches.
//!
//! A claim is unsigned, so it never justifies omitting another one. It stays pending until a
//! verified segment contains it, or until every relay that made it has failed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::{BroadcastId, ConflictProof, MAX_SEQUENCE, RelayId, SignedHeader};
use gust_wire::{Instant, Outbox, SegmentId};

use super::branches::BranchSet;
use super::download::{Downloads, ReceivedPart, Urgency};
use super::search::Search;
use super::types::{FetchMode, FetchedSegment};
use super::verdict::Judge;

/// Parts in the window, which bounds it to 24 MiB, so that it fits in the send queue of a proxy.
const MAX_WINDOW_PARTS: usize = 384;
/// Branches of one sequence beyond which only those that a later key vouches for are requested.
/// A stolen key can sign any number.
const MAX_BRANCH_COUNT: usize = 128;
/// The newest sequences, which may still be on their way to the relays: one second of media, and
/// the 3 s after which a relay stores a segment that was cut short.
pub const LIVE_SEQUENCE_COUNT: u64 = 4;

#[derive(Debug)]
pub struct Window {
    /// The first sequence that has not been released.
    cursor: u64,
    last_sequence: u64,
    slots: BTreeMap<u64, Slot>,
    /// The last valid header that was released.
    previous: Option<SignedHeader>,
    /// Only this show is fetched.
    show: Option<BroadcastId>,
}

#[derive(Debug, Default)]
struct Slot {
    branches: BranchSet,
    /// The parts that are downloaded or claimed, if every pending claim has been requested.
    requested_part_count: Option<usize>,
}

impl Window {
    pub fn new(sequences: &RangeInclusive<u64>, show: Option<BroadcastId>) -> Self {
        Self {
            cursor: *sequences.start(),
            last_sequence: MAX_SEQUENCE.min(*sequences.end()),
            slots: BTreeMap::new(),
            previous: None,
            show,
        }
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// Returns the sequences that have not been released.
    pub fn get_remaining(&self) -> RangeInclusive<u64> {
        self.cursor..=self.last_sequence
    }

    pub fn show(&self) -> Option<BroadcastId> {
        self.show
    }

    pub fn previous(&self) -> Option<&SignedHeader> {
        self.previous.as_ref()
    }

    pub fn set_previous(&mut self, header: Option<SignedHeader>) {
        self.previous = header;
    }

    pub fn move_cursor(&mut self, sequence: u64) {
        self.cursor = sequence;
        self.slots
            .extract_if(..sequence, |_, _| true)
            .for_each(drop);
    }

    pub fn extend_to(&mut self, last_sequence: u64) {
        self.last_sequence = last_sequence.clamp(self.last_sequence, MAX_SEQUENCE);
    }

    pub fn get_judge<'a>(&'a self, search: &'a Search) -> Judge<'a> {
        Judge {
            control: search.evidence().control(),
            statements: search.evidence().statements(),
            lost: &[],
            previous: self.previous.as_ref(),
        }
    }

    pub fn get_branches(&self, sequence: u64) -> &[FetchedSegment] {
        self.slots.get(&sequence).map_or(&[], |slot| &slot.branches)
    }

    /// Returns the branches of the next stored sequence after the cursor.
    fn get_successors(&self, search: &Search) -> &[FetchedSegment] {
        let sequence = self.find_next_sequence(search, self.cursor + 1);
        sequence.map_or(&[], |sequence| self.get_branches(sequence))
    }

    pub fn has_playable_branch(&self, search: &Search, sequence: u64) -> bool {
        self.get_branches(sequence)
            .iter()
            .any(|branch| self.get_judge(search).is_playable(branch))
    }

    pub fn has_valid_after(&self, search: &Search, sequence: u64) -> bool {
        let later = self.slots.range(sequence.saturating_add(1)..);
        (later.flat_map(|(_, slot)| slot.branches.iter()))
            .any(|branch| self.get_judge(search).has_valid_prefix(branch))
    }

    pub fn has_sealed_branch(&self, search: &Search, sequence: u64) -> bool {
        self.get_branches(sequence)
            .iter()
            .any(|branch| self.get_judge(search).has_signed_end(branch))
    }

    /// Returns whether substitutes may hold a branch of `sequence` that the homes lack. A channel keeps only one
    /// proof, so the proof does not show which sequences or keys forked.
    pub fn may_have_rival(search: &Search, sequence: u64) -> bool {
        let evidence = search.evidence();
        evidence.control().proof().is_some()
            || evidence.forks().iter().any(|fork| fork.contains(&sequence))
            || evidence.has_rival_hashes(sequence)
    }

    /// Returns whether the item at the cursor would depend on segment `id`, if a relay supplied it.
    pub fn lacks_segment(&self, search: &Search, id: SegmentId) -> bool {
        self.is_relevant(search, id)
            && (self.slots.get(&id.sequence)).is_none_or(|slot| slot.branches.needs_segment(id))
    }

    /// A viewer and the fetch of a show do not download what a record already explains as revoked.
    fn is_relevant(&self, search: &Search, id: SegmentId) -> bool {
        let evidence = search.evidence();
        !evidence.control().is_revoked(id.serial)
            || search.config().mode != FetchMode::Playback && self.show.is_none()
            || self.get_judge(search).find_voucher(id.sequence).is_some()
            || !evidence.has_revoked_record(id.sequence)
    }

    /// Returns whether segment `id` would add a part to the window.
    pub fn needs_segment(&self, id: SegmentId) -> bool {
        self.slots
            .get(&id.sequence)
            .is_some_and(|slot| slot.branches.needs_segment(id))
    }

    /// Returns whether the next stored sequence must explain a gap or a partial segment at the cursor.
    pub fn needs_successor(&self, search: &Search) -> bool {
        match self.get_branches(self.cursor) {
            [] => true,
            [_] => {
                search.config().mode == FetchMode::Recording
                    && !self.has_sealed_branch(search, self.cursor)
            }
            _ => false,
        }
    }

    /// Returns the claimed segments on which the item at the cursor depends.
    pub fn list_awaited(&self, search: &Search, includes_successor: bool) -> Vec<SegmentId> {
        let mut awaited = self.list_pending(search, self.cursor);
        if includes_successor
            && self.needs_successor(search)
            && let Some(successor) = self.find_next_sequence(search, self.cursor + 1)
        {
            awaited.extend(self.list_pending(search, successor));
        }
        let credible = search
            .holders()
            .iter()
            .filter(|holder| holder.is_credible());
        awaited.retain(|&id| credible.clone().any(|holder| holder.can_supply(id)));
        awaited
    }

    /// Returns the claimed segments of `sequence` that remain to be retrieved.
    pub fn list_pending(&self, search: &Search, sequence: u64) -> Vec<SegmentId> {
        if search.config().mode == FetchMode::Playback
            && !Self::may_have_rival(search, sequence)
            && self.has_playable_branch(search, sequence)
        {
            return Vec::new();
        }
        let slot = self.slots.get(&sequence);
        let usable = search.holders().iter().filter(|holder| holder.is_usable());
        let mut pending: Vec<_> = usable
            .flat_map(|holder| holder.get_claims(sequence))
            .filter(|&id| slot.is_none_or(|slot| slot.branches.needs_segment(id)))
            .collect();
        if self.get_branches(sequence).is_empty()
            && !pending.iter().any(|&id| self.is_relevant(search, id))
        {
            return Vec::new();
        }
        pending.sort_unstable_by(|left, right| right.cmp(left));
        pending.dedup();
        let capacity = MAX_BRANCH_COUNT.saturating_sub(self.get_branches(sequence).len());
        if pending.len() > capacity {
            let is_vouched = |id: &SegmentId| {
                let evidence = search.evidence();
                let vouch =
                    (evidence.statements()).find_vouch(id.link(), evidence.control().floor());
                vouch.is_some_and(|vouch| vouch.serial() > id.serial)
            };
            pending.sort_by_cached_key(|id| Reverse(is_vouched(id)));
            pending.truncate(capacity.max(pending.partition_point(is_vouched)));
        }
        pending
    }

    /// Returns the lowest sequence from `sequence` on that is claimed or downloaded.
    pub fn find_next_sequence(&self, search: &Search, sequence: u64) -> Option<u64> {
        let downloaded = self
            .slots
            .range(sequence..)
            .find(|(_, slot)| !slot.branches.is_empty());
        let usable = search.holders().iter().filter(|holder| holder.is_usable());
        let claimed = usable.filter_map(|holder| {
            let mut claims = (holder.get_claims_from(sequence))
                .take_while(|id| holder.is_credible() || id.sequence == self.cursor);
            Some(claims.find(|&id| self.is_relevant(search, id))?.sequence)
        });
        claimed
            .chain(downloaded.map(|(&sequence, _)| sequence))
            .min()
    }

    /// Makes the next [`Self::request_segments`] review every request.
    pub fn invalidate_requests(&mut self) {
        self.slots
            .values_mut()
            .for_each(|slot| slot.requested_part_count = None);
    }

    /// Requests the pending claims in the window. `urgency` is that of the item at the cursor. While
    /// a viewer lacks an older segment, the newest ones are left to its live source, since that segment
    /// would queue behind them.
    pub fn request_segments(
        &mut self,
        now: Instant,
        (search, downloads, outbox): (&mut Search, &mut Downloads, &mut Outbox),
        urgency: Urgency,
    ) {
        let has_cursor_branch = !self.get_branches(self.cursor).is_empty();
        let urgent_count = 1 + usize::from(has_cursor_branch && self.needs_successor(search));
        let (mut sequence, mut part_count, mut has_hole) = (self.cursor, 0, false);
        for index in 0..search.config().window_segments.max(urgent_count) {
            let is_urgent = index < urgent_count;
            part_count += match self
                .slots
                .get(&sequence)
                .and_then(|slot| slot.requested_part_count)
            {
                Some(requested_count) if !is_urgent => requested_count,
                _ => {
                    let Some(next) = self.find_next_sequence(search, sequence) else {
                        return;
                    };
                    has_hole |= next > sequence && search.config().mode == FetchMode::Playback;
                    let reserved_count = LIVE_SEQUENCE_COUNT * u64::from(has_hole);
                    if !is_urgent
                        && (next.saturating_add(reserved_count) > self.last_sequence
                            || part_count >= MAX_WINDOW_PARTS)
                    {
                        return;
                    }
                    sequence = next;
                    let urgency = if is_urgent {
                        urgency
                    } else {
                        Urgency::Prefetch
                    };
                    self.request_pending(now, (search, downloads, outbox), sequence, urgency)
                }
            };
            sequence = sequence.saturating_add(1);
        }
    }

    /// Returns how many distinct parts of `sequence` have arrived.
    pub fn count_parts(&self, sequence: u64) -> usize {
        self.slots
            .get(&sequence)
            .map_or(0, |slot| slot.branches.header_count())
    }

    /// Adds a part from `relay`, and returns the proof if it conflicts with an earlier one.
    pub fn insert_part(&mut self, part: ReceivedPart, relay: RelayId) -> Option<ConflictProof> {
        let branches = &mut self.slots.get_mut(&part.id.sequence)?.branches;
        if let Some(parts) = part.parts.filter(|_| branches.needs_segment(part.id)) {
            branches.insert_segment(part.id, parts, relay);
        }
        branches.compare_header(part.header)
    }

    /// Returns the best branch of the sequence at the cursor, with the others as its rivals.
    pub fn choose_branch(&self, search: &Search, lost: &[BroadcastId]) -> Option<FetchedSegment> {
        let holders = search.holders().iter().filter(|holder| !holder.is_banned());
        let has_unsupplied_claim = holders
            .flat_map(|holder| holder.get_claims(self.cursor))
            .any(|id| self.needs_segment(id));
        let mut branches = self.get_branches(self.cursor).to_vec();
        for branch in &mut branches {
            branch.has_unsupplied_claim = has_unsupplied_claim;
        }
        Judge {
            lost,
            ..self.get_judge(search)
        }
        .choose_branch(branches, search.config().mode == FetchMode::Evidence)
    }

    /// Returns the last sequence of the gap at the cursor, as far as the relays that are not late at `now` have answered.
    pub fn find_gap_end(&self, search: &Search, now: Instant) -> u64 {
        let next_sequence = self.find_next_sequence(search, self.cursor + 1);
        let end_sequence = next_sequence
            .unwrap_or(u64::MAX)
            .min(search.holders().find_listed_end(now));
        (end_sequence.saturating_sub(1).min(self.last_sequence)).max(self.cursor)
    }

    /// Returns the branch after the cursor that indicates most of what was published before it, a valid one first.
    pub fn select_successor(&self, search: &Search) -> Option<&FetchedSegment> {
        let judge = self.get_judge(search);
        self.get_successors(search).iter().max_by_key(|branch| {
            let header = branch.first_header();
            let backlink = header.previous.map(|link| link.position.sequence);
            (
                judge.has_valid_prefix(branch),
                backlink,
                Reverse(header.broadcast.first_sequence),
            )
        })
    }

    /// Requests the pending claims of `sequence`, and returns its part count.
    fn request_pending(
        &mut self,
        now: Instant,
        (search, downloads, outbox): (&mut Search, &mut Downloads, &mut Outbox),
        sequence: u64,
        urgency: Urgency,
    ) -> usize {
        let pending = self.list_pending(search, sequence);
        let slot = self.slots.entry(sequence).or_default();
        let mut part_count = slot.branches.iter().map(|branch| branch.parts.len()).sum();
        let (mut is_requested, mut has_complete_download) = (true, false);
        for id in pending {
            // A shortened claim is usually a prefix of a complete one, whose download then resolves it.
            let is_deferred =
                has_complete_download && !id.is_complete && urgency == Urgency::Prefetch;
            let is_pending =
                !is_deferred && downloads.request_segment(now, search, outbox, id, urgency);
            is_requested &= is_pending;
            has_complete_download |= is_pending && id.is_complete;
            part_count += usize::from(id.last_part) + 1;
        }
        slot.requested_part_count = is_requested.then_some(part_count);
        part_count
    }
}
