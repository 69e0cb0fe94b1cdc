//! Decides when the branches of the sequence at the cursor are final, and releases it.

use std::cmp::Reverse;
use std::time::Duration;

use gust_log::{SAVED_DOMAIN_COUNT, Statement};
use gust_wire::{Instant, Outbox};

use super::holder::HolderState;
use super::missing::Evidence;
use super::window::SEARCH_DELAY;
use super::{FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason, RangeFetcher};

/// How long a fetch waits for the segments that were being published when it started: one
/// second of media, and the 3 s after which a relay stores a segment that was cut short.
const LIVE_EDGE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a sequence that has a segment waits for further branches. A relay can send a false
/// claim's first parts just often enough to avoid its own timeout, and a fetch is promised in 10 s.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(7);
/// Time that a relay gets for a request even beyond [`RIVAL_TIMEOUT`]. The fetch may have asked
/// only malicious holders of that branch until then.
const MIN_REQUEST_DURATION: Duration = Duration::from_millis(1500);
/// How long such a sequence waits for the next stored one. Each malicious relay can claim a
/// different next sequence, and so gain a further [`MIN_REQUEST_DURATION`].
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(9);

impl RangeFetcher {
    /// Removes the item at the cursor, if it is decided.
    pub(super) fn take_item(&mut self, now: Instant) -> Option<FetchItem> {
        if self.is_finished() || !self.is_decided(now) {
            return None;
        }
        let range = match self.take_segment() {
            Some(segment) => match self.find_defect(&segment) {
                None => {
                    self.move_cursor(now, self.cursor + 1);
                    return Some(FetchItem::Segment(segment));
                }
                Some(reason) => MissingRange {
                    first_sequence: self.cursor,
                    last_sequence: self.cursor,
                    reason,
                },
            },
            None => self.explain_gap(),
        };
        self.move_cursor(now, range.last_sequence + 1);
        Some(FetchItem::Missing(range))
    }

    pub(super) fn move_cursor(&mut self, now: Instant, sequence: u64) {
        (self.cursor, self.waiting_since) = (sequence, now);
        (self.is_rival_wait_over, self.is_successor_wait_over) = (false, false);
        self.slots
            .extract_if(..sequence, |_, _| true)
            .for_each(drop);
        self.statements.remove_before(sequence);
    }

    /// Returns why a recording cannot take `segment`, the best of the sequence at the cursor.
    fn find_defect(&self, segment: &FetchedSegment) -> Option<MissingReason> {
        if self.search.config.mode != FetchMode::Recording
            || segment.is_sealed
            || !segment.rivals.is_empty()
        {
            return None;
        }
        let (judge, last) = (self.get_judge(), segment.last_header());
        let shows_more_parts = |next: &FetchedSegment| {
            let header = next.first_header();
            judge.has_valid_prefix(next)
                && header.broadcast == last.broadcast
                && header.previous != Some(last.link())
        };
        let is_unreachable = self.get_successors().iter().any(shows_more_parts)
            || judge.find_voucher(self.cursor) > segment.voucher_serial
            || self.search.may_be_partitioned();
        Some(match is_unreachable {
            true => MissingReason::Unreachable,
            false => MissingReason::Partial,
        })
    }

    /// After [`RIVAL_TIMEOUT`], disconnects the relays that delay a sequence which already has a
    /// segment, so that they cannot delay the next one too.
    pub(super) fn enforce_rival_timeout(&mut self, now: Instant, outbox: &mut Outbox) {
        let deadline = (self.waiting_since + RIVAL_TIMEOUT).max(self.downlink.busy_until);
        if now < deadline || self.is_finished() || self.is_awaiting_publisher(now) {
            return;
        }
        self.is_rival_wait_over = !self.get_branches(self.cursor).is_empty();
        self.is_successor_wait_over =
            self.is_rival_wait_over && now >= self.waiting_since + SUCCESSOR_TIMEOUT;
        let sequences = [self.cursor]
            .into_iter()
            .chain(self.find_needed_successor());
        let pending: Vec<_> = sequences
            .filter(|&sequence| self.is_rival_wait_over || !self.get_branches(sequence).is_empty())
            .flat_map(|sequence| self.list_pending(sequence))
            .collect();
        let is_expired = |requested_at| now >= requested_at + MIN_REQUEST_DURATION;
        for holder in &mut self.search.holders {
            let may_have_only_copy =
                !self.is_rival_wait_over && holder.get_claims(self.cursor).next().is_some();
            let is_listing_late = self.is_rival_wait_over
                && holder.find_first_unanswered().is_some()
                && is_expired(holder.queried_at);
            let mut request_times = pending
                .iter()
                .filter_map(|&id| holder.pipeline.find_request_time(id));
            if is_listing_late || !may_have_only_copy && request_times.any(is_expired) {
                holder.disconnect(outbox, HolderState::Failed);
                self.needs_rescan = true;
            }
        }
    }

    /// Returns whether substitutes may hold a branch that the homes lack. A channel keeps only one
    /// proof, so the proof does not show which sequences or keys forked.
    pub(super) fn may_have_remote_branch(&self) -> bool {
        let config = &self.search.config;
        match config.mode {
            FetchMode::Playback => false,
            FetchMode::Recording => self.control.proof().is_some(),
            FetchMode::Evidence => true,
        }
    }

    pub(super) fn has_playable_branch(&self, sequence: u64) -> bool {
        let mut branches = self.get_branches(sequence).iter();
        branches.any(|branch| self.get_judge().is_playable(branch))
    }

    /// Returns whether the segment at the cursor may be absent only because it is not yet stored, or
    /// because its homes have just started.
    pub(super) fn is_awaiting_publisher(&self, now: Instant) -> bool {
        let age_seconds = (self.started_at.unix_ms / 1000).checked_sub(self.cursor);
        let branches = self.get_branches(self.cursor);
        let is_catching_up = || {
            self.search.config.mode != FetchMode::Playback && self.search.has_unsynchronized_home()
        };
        let is_too_early = now < self.started_at.instant + LIVE_EDGE_TIMEOUT
            && (branches.is_empty() || self.needs_truncation_check())
            && (age_seconds.is_some_and(|age| age <= LIVE_EDGE_TIMEOUT.as_secs())
                || is_catching_up());
        let is_upload_expected = now < self.upload_deadline
            && branches
                .iter()
                .all(|branch| !self.get_judge().has_signed_end(branch));
        !self.is_finished()
            && (is_too_early || is_upload_expected)
            && !(branches.is_empty() && self.collect_evidence().is_outside_broadcast(self.cursor))
    }

    /// Returns whether only the next sequence can show that the segment at the cursor has further parts.
    pub(super) fn needs_truncation_check(&self) -> bool {
        self.search.config.mode != FetchMode::Playback
            && matches!(self.get_branches(self.cursor), [branch] if !self.get_judge().has_signed_end(branch))
    }

    /// Returns whether published parts are absent from answers that predate the cursor's last move,
    /// and may be stale. The space between two broadcasts needs no second search.
    pub(super) fn needs_new_search(&self, now: Instant) -> bool {
        if self.search.first_sequence == self.cursor || self.has_playable_branch(self.cursor) {
            return false;
        }
        let is_incomplete = match self.get_branches(self.cursor) {
            [] => !self.collect_evidence().is_outside_broadcast(self.cursor),
            // A vouch may have followed, but a long run of revoked segments must not cost a search each.
            branches
                if branches
                    .iter()
                    .any(|branch| self.get_judge().has_signed_end(branch)) =>
            {
                now >= self.search.started_at + SEARCH_DELAY
            }
            _ => true,
        };
        is_incomplete && self.search.is_settled(self.cursor) && !self.has_pending_claims()
    }

    fn is_decided(&self, now: Instant) -> bool {
        let is_search_over =
            if self.has_playable_branch(self.cursor) && !self.may_have_remote_branch() {
                self.has_current_records(now)
            } else {
                self.search.is_wide
                    && self.search.is_settled(self.cursor)
                    && !self.needs_new_search(now)
                    && !self.is_awaiting_publisher(now)
            };
        (is_search_over || self.is_rival_wait_over) && !self.has_pending_claims()
    }

    /// Malicious relays may answer first, with a thief's segment and no revocation or proof.
    fn has_current_records(&self, now: Instant) -> bool {
        let search = &self.search;
        let is_late = now >= search.started_at + SEARCH_DELAY;
        let has_quorum = || search.count_synchronized() >= SAVED_DOMAIN_COUNT;
        self.previous.is_some()
            || search.is_settled(self.cursor)
            || match search.config.mode {
                FetchMode::Playback => is_late || has_quorum(),
                _ => has_quorum() && (is_late || !search.is_awaiting_bootstrap()),
            }
    }

    fn has_pending_claims(&self) -> bool {
        let mut sequences = [self.cursor]
            .into_iter()
            .chain(self.find_needed_successor());
        sequences.any(|sequence| !self.list_pending(sequence).is_empty())
    }

    /// Returns the next stored sequence, if it must explain a gap or a short segment at the cursor.
    fn find_needed_successor(&self) -> Option<u64> {
        let is_needed = self.get_branches(self.cursor).is_empty() || self.needs_truncation_check();
        (is_needed && !self.is_successor_wait_over)
            .then(|| self.find_next_sequence(self.cursor + 1))?
    }

    pub(super) fn get_successors(&self) -> &[FetchedSegment] {
        let sequence = self.find_next_sequence(self.cursor + 1);
        sequence.map_or(&[], |sequence| self.get_branches(sequence))
    }

    fn take_segment(&mut self) -> Option<FetchedSegment> {
        let branches = self.slots.remove(&self.cursor)?.branches;
        let has_unsupplied_claim = self.search.holders.iter().any(|holder| {
            holder.state != HolderState::Banned
                && holder
                    .get_claims(self.cursor)
                    .any(|id| branches.needs_segment(id))
        });
        let mut branches = branches.into_vec();
        for branch in &mut branches {
            branch.has_unsupplied_claim = has_unsupplied_claim;
        }
        let keeps_every_part = self.search.config.mode == FetchMode::Evidence;
        let segment = self.get_judge().choose_branch(branches, keeps_every_part)?;
        if !segment.is_revoked {
            self.previous = Some(segment.last_header().clone());
        }
        Some(segment)
    }

    fn explain_gap(&self) -> MissingRange {
        let evidence = self.collect_evidence();
        let next_sequence = evidence
            .next
            .map_or(u64::MAX, |next| next.position.sequence);
        let end_sequence = next_sequence.min(self.search.find_first_unanswered());
        evidence.explain_range(self.cursor, self.last_sequence.min(end_sequence - 1))
    }

    fn collect_evidence(&self) -> Evidence<'_> {
        // A sequence was never published only if no branch indicates that it was.
        let judge = self.get_judge();
        let next = self.get_successors().iter().max_by_key(|branch| {
            let header = branch.first_header();
            let backlink = header.previous.map(|link| link.position.sequence);
            (
                judge.has_valid_prefix(branch),
                backlink,
                Reverse(header.broadcast.first_sequence),
            )
        });
        let vouches = self.statements.iter_range(self.get_remaining());
        let mut vouched = vouches
            .filter(|statement| {
                matches!(statement, Statement::Vouch(_)) && !statement.is_void(self.control.floor())
            })
            .map(|vouch| *vouch.sequences().start()..vouch.sequences().end() + 1);
        let vouched = vouched.next().map(|first| {
            vouched.fold(first, |run, next| match next.start <= run.end {
                true => run.start..run.end.max(next.end),
                false => run,
            })
        });
        Evidence {
            previous: self.previous.as_ref(),
            next: next.map(FetchedSegment::first_header),
            is_next_revoked: next.is_some_and(|next| !judge.has_valid_prefix(next)),
            vouched,
            retained_from_sequence: self.search.estimate_retained_from(),
            has_home_quorum: self.search.has_home_quorum(),
            may_be_partitioned: self.search.may_be_partitioned(),
            start_sequence: self.started_at.unix_ms / 1000,
        }
    }
}
