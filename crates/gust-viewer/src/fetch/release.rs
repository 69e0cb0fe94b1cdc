//! Decides when the branches of the sequence at the cursor are final, and releases it.

use std::cmp::Reverse;
use std::time::Duration;

use gust_log::SAVED_DOMAIN_COUNT;
use gust_wire::{Instant, Outbox};

use super::choice::{Candidate, breaks_link, choose_branch};
use super::holder::{Holder, HolderState};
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
        let keeps_truncated = self.search.config.mode != FetchMode::Recording;
        let is_unusable =
            |segment: &FetchedSegment| segment.is_truncated && segment.rivals.is_empty();
        let range = match self.take_segment() {
            Some(segment) if keeps_truncated || !is_unusable(&segment) => {
                self.move_cursor(now, self.cursor + 1);
                return Some(FetchItem::Segment(segment));
            }
            Some(_) => MissingRange {
                first_sequence: self.cursor,
                last_sequence: self.cursor,
                reason: MissingReason::Unreachable,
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
            FetchMode::Recording => config.prefers_rival || self.control.proof().is_some(),
            FetchMode::Evidence => true,
        }
    }

    pub(super) fn has_playable_branch(&self, sequence: u64) -> bool {
        self.get_branches(sequence).iter().any(|branch| {
            branch.id.is_complete
                && !self.control.is_revoked(branch.id.serial)
                && !breaks_link(&self.chain_ends.released, branch)
        })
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
            && branches
                .iter()
                .all(|branch| self.needs_truncation_check() && self.is_truncated(branch))
            && (age_seconds.is_some_and(|age| age <= LIVE_EDGE_TIMEOUT.as_secs())
                || is_catching_up());
        let is_upload_expected = now < self.upload_deadline
            && branches
                .iter()
                .all(|branch| !branch.id.is_complete && !self.is_endorsed(branch));
        !self.is_finished()
            && (is_too_early || is_upload_expected)
            && !(branches.is_empty() && self.collect_evidence().is_outside_broadcast(self.cursor))
    }

    /// Returns whether only the next sequence can show that a segment at the cursor was cut short by
    /// its publisher, and not by the loss of its holders.
    pub(super) fn needs_truncation_check(&self) -> bool {
        self.search.config.mode != FetchMode::Playback
            && self
                .get_branches(self.cursor)
                .iter()
                .any(|branch| !branch.id.is_complete)
    }

    /// Returns whether published parts are absent from answers that predate the cursor's last move,
    /// and may be stale. The space between two broadcasts needs no second search.
    pub(super) fn needs_new_search(&self) -> bool {
        if self.search.first_sequence == self.cursor || self.has_playable_branch(self.cursor) {
            return false;
        }
        let is_incomplete = match self.get_branches(self.cursor) {
            [] => !self.collect_evidence().is_outside_broadcast(self.cursor),
            branches => branches.iter().any(|branch| self.is_truncated(branch)),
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
                    && !self.needs_new_search()
                    && !self.is_awaiting_publisher(now)
            };
        (is_search_over || self.is_rival_wait_over) && !self.has_pending_claims()
    }

    /// Malicious relays may answer first, with a thief's segment and no revocation or proof.
    fn has_current_records(&self, now: Instant) -> bool {
        let search = &self.search;
        let is_late = now >= search.started_at + SEARCH_DELAY;
        let has_quorum = || search.count_synchronized() >= SAVED_DOMAIN_COUNT;
        self.chain_ends.released.is_some()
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
        let branches = self.get_branches(self.cursor).iter();
        let truncations: Vec<_> = branches.map(|branch| self.is_truncated(branch)).collect();
        let branches = self.slots.remove(&self.cursor)?.branches;
        let has_unsupplied_claim = self.search.holders.iter().any(|holder| {
            holder.state != HolderState::Banned
                && holder
                    .get_claims(self.cursor)
                    .any(|id| branches.needs_segment(id))
        });
        let candidates = std::iter::zip(branches.into_vec(), truncations)
            .map(|(segment, is_truncated)| Candidate {
                votes: self.search.count_votes(segment.id),
                segment: FetchedSegment {
                    is_truncated,
                    has_unsupplied_claim,
                    ..segment
                },
            })
            .collect();
        let (segment, chain_ends) = choose_branch(
            candidates,
            &self.chain_ends,
            &self.control,
            &self.search.config,
        )?;
        self.chain_ends = chain_ends;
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
        let headers = self
            .get_successors()
            .iter()
            .map(FetchedSegment::first_header);
        let next = headers.max_by_key(|header| {
            let backlink = header.previous.map(|link| link.position.sequence);
            (backlink, Reverse(header.broadcast.first_sequence))
        });
        Evidence {
            previous: self.chain_ends.released.as_ref(),
            next,
            retained_from_sequence: self.search.estimate_retained_from(),
            has_home_quorum: self.search.has_home_quorum(),
            has_silent_home: self.search.has_silent_home(),
            may_be_partitioned: self.search.may_conceal_save(Holder::is_unreachable),
            start_sequence: self.started_at.unix_ms / 1000,
            live_from_sequence: (self.started_at.unix_ms / 1000)
                .saturating_sub(LIVE_EDGE_TIMEOUT.as_secs()),
        }
    }
}
