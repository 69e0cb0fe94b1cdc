//! The request window: which segments to request from whom, and which to release.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Continuity, SAVED_DOMAIN_COUNT, SignedHeader};
use gust_wire::{ArchiveMessage, Instant, Outbox, SegmentDownload, SegmentId};

use super::holder::Holder;
use super::missing::Evidence;
use super::{FetchItem, FetchedSegment, LIVE_EDGE_TIMEOUT, RangeFetcher, TICK_INTERVAL};

/// The next segment is also requested from a further holder each time that it takes this long.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long a silent relay can delay the wide search, or the first segment.
const SEARCH_DELAY: Duration = Duration::from_secs(1);
/// Parts in the window, which bounds it to 24 MiB, so that it fits in the send queue of a proxy.
const MAX_WINDOW_PARTS: usize = 384;
/// A fault weighs as much as this many pending downloads when a holder is chosen.
const FAULT_WEIGHT: usize = 16;

/// One sequence in the window.
#[derive(Debug, Default)]
pub(super) struct Slot {
    pub segments: Vec<FetchedSegment>,
    requested_at: Instant,
    part_count: usize,
}

impl RangeFetcher {
    /// Sends every request that the current state calls for.
    pub(super) fn advance_window(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.is_finished() {
            return;
        }
        let remaining = self.get_remaining();
        // In a fork, the homes' segment may be the rival of one that only substitutes hold.
        self.search.is_wide |= self.control.is_compromised() || self.may_be_forked(self.cursor);
        self.search.send_requests(now, outbox, &remaining);
        self.fill_window(now, outbox);
        let is_awaiting_download = self.is_awaiting_download();
        let is_overdue = now >= self.released_at + SEARCH_DELAY + HEDGE_DELAY;
        if self.has_final_segment(self.cursor) || (is_awaiting_download && !is_overdue) {
            return;
        }
        if !self.search.is_wide
            && (self.search.is_settled() || now >= self.search.started_at + SEARCH_DELAY)
        {
            self.search.is_wide = true;
            self.search.send_requests(now, outbox, &remaining);
        }
        let is_poll_due = self.is_awaiting_publisher(now)
            && self.search.is_wide
            && now >= self.search.started_at + 2 * TICK_INTERVAL;
        if !is_awaiting_download && (is_poll_due || self.needs_new_search()) {
            self.search.restart(now, outbox, &remaining);
        }
        if now < self.upload_deadline && self.is_awaiting_publisher(now) {
            self.search.refresh_listings(now, outbox, &remaining);
        }
    }

    /// Removes the item at the cursor, if it is decided.
    pub(super) fn take_item(&mut self, now: Instant) -> Option<FetchItem> {
        let search = &self.search;
        let is_decided = if self.has_final_segment(self.cursor) {
            // A malicious relay may answer first, with a revoked segment and no revocation.
            let has_enough_answers = search.count_synchronized() >= SAVED_DOMAIN_COUNT
                || self.previous.is_some()
                || now >= search.started_at + SEARCH_DELAY;
            search.is_settled() || (has_enough_answers && self.control.proof().is_none())
        } else {
            search.is_wide
                && search.is_settled()
                && !self.is_awaiting_download()
                && !self.is_awaiting_successor()
                && !self.needs_new_search()
                && !self.is_awaiting_publisher(now)
        };
        if self.is_finished() || !is_decided {
            return None;
        }
        let segments = self.slots.remove(&self.cursor).unwrap_or_default().segments;
        let Some(segment) = self
            .choose_segment(segments)
            .filter(|segment| !self.is_truncated(segment))
        else {
            let evidence = self.collect_evidence();
            let last_sequence = evidence
                .next
                .map_or(u64::MAX, |next| next.position.sequence - 1)
                .min(self.last_sequence);
            let range = evidence.explain_range(self.cursor, last_sequence);
            self.cursor = range.last_sequence + 1;
            self.slots = self.slots.split_off(&self.cursor);
            return Some(FetchItem::Missing(range));
        };
        self.previous = segment.parts.last().map(|part| part.header.clone());
        self.was_disputed = segment.is_disputed;
        self.cursor += 1;
        self.released_at = now;
        Some(FetchItem::Segment(segment))
    }

    /// Returns whether the segment at the cursor may be absent only because it is not yet stored.
    pub(super) fn is_awaiting_publisher(&self, now: Instant) -> bool {
        let age_seconds = (self.started_at.unix_ms / 1000).checked_sub(self.cursor);
        let segments = self.get_segments(self.cursor);
        let is_at_live_edge = now < self.started_at.instant + LIVE_EDGE_TIMEOUT
            && age_seconds.is_some_and(|age| age <= LIVE_EDGE_TIMEOUT.as_secs())
            && segments.is_empty();
        let is_upload_expected =
            now < self.upload_deadline && segments.iter().all(|segment| !segment.id.is_complete);
        !self.is_finished()
            && (is_at_live_edge || is_upload_expected)
            && !(segments.is_empty() && self.collect_evidence().is_outside_broadcast(self.cursor))
    }

    pub(super) fn get_remaining(&self) -> RangeInclusive<u64> {
        self.cursor..=self.last_sequence
    }

    /// A segment beyond the range is requested only to explain a gap or a short segment at its end.
    fn fill_window(&mut self, now: Instant, outbox: &mut Outbox) {
        let (mut next_sequence, mut part_count) = (self.cursor, 0);
        let needs_rescan = std::mem::take(&mut self.needs_rescan);
        for index in 0..self.search.config.window_segments.max(1) {
            if let Some(slot) = self
                .slots
                .get(&next_sequence)
                .filter(|_| index > 0 && !needs_rescan)
            {
                part_count += slot.part_count;
                next_sequence = next_sequence.saturating_add(1);
                continue;
            }
            let is_in_window = |&sequence: &u64| {
                index == 0
                    || (index == 1 && self.needs_successor())
                    || (sequence <= self.last_sequence && part_count < MAX_WINDOW_PARTS)
            };
            let Some(sequence) = self.find_next_sequence(next_sequence).filter(is_in_window) else {
                return;
            };
            if !self.has_final_segment(sequence) {
                let is_overdue = index == 0
                    && self.slots.get(&sequence).is_some_and(|slot| {
                        now >= slot.requested_at.max(self.released_at) + HEDGE_DELAY
                    });
                let is_covered = self
                    .find_downloaders(sequence)
                    .enumerate()
                    .any(|(index, holder)| index > 0 || holder.fault_count == 0);
                if is_overdue || !is_covered {
                    self.request_segment(now, outbox, sequence);
                }
            }
            part_count += self.slots.get(&sequence).map_or(0, |slot| slot.part_count);
            next_sequence = sequence.saturating_add(1);
        }
    }

    /// Requests the best segment of `sequence` from its least busy holder, if it is an improvement.
    fn request_segment(&mut self, now: Instant, outbox: &mut Outbox, sequence: u64) {
        let holders = self
            .search
            .holders
            .iter()
            .enumerate()
            .filter(|(_, holder)| !holder.is_downloading(sequence));
        let candidates = holders.flat_map(|(index, holder)| {
            let load = Reverse(holder.downloads.len() + holder.fault_count * FAULT_WEIGHT);
            let claims = holder.get_claims(sequence);
            claims
                .filter(|&id| self.is_improvement(id))
                .map(move |id| (id, load, index))
        });
        // Equally busy holders take turns.
        let rotate_index = |index: usize| {
            (index + sequence as usize % self.search.holders.len()) % self.search.holders.len()
        };
        let Some((id, _, index)) = candidates
            .max_by_key(|&(id, load, index)| (self.rank_segment(id), load, rotate_index(index)))
        else {
            return;
        };
        let request = self.next_request;
        self.next_request = request.wrapping_add(1);
        let holder = &mut self.search.holders[index];
        holder.send_request(
            now,
            outbox,
            ArchiveMessage::Get {
                request,
                channel: self.control.channel(),
                sequence,
                last_hash: id.last_hash,
            },
        );
        holder.downloads.insert(request, SegmentDownload::new(id));
        let slot = self.slots.entry(sequence).or_default();
        (slot.requested_at, slot.part_count) = (now, usize::from(id.last_part) + 1);
    }

    /// Returns the lowest sequence from `sequence` on that is claimed or downloaded.
    fn find_next_sequence(&self, sequence: u64) -> Option<u64> {
        let downloaded = self
            .find_next_segment(sequence)
            .map(|segment| segment.id.sequence);
        downloaded
            .into_iter()
            .chain(self.search.find_next_claimed(sequence))
            .min()
    }

    fn find_next_segment(&self, sequence: u64) -> Option<&FetchedSegment> {
        self.slots
            .range(sequence..)
            .find_map(|(_, slot)| slot.segments.iter().max_by_key(|segment| segment.id))
    }

    /// Returns the holders that are sending an improvement for `sequence`.
    fn find_downloaders(&self, sequence: u64) -> impl Iterator<Item = &Holder> {
        self.search.holders.iter().filter(move |holder| {
            holder.downloads.values().any(|download| {
                download.id().sequence == sequence && self.is_improvement(download.id())
            })
        })
    }

    /// Returns whether segment `id` could replace or dispute those that are downloaded.
    fn is_improvement(&self, id: SegmentId) -> bool {
        let segments = self.get_segments(id.sequence);
        // With both branches complete, a shortened segment is not worth a malicious holder's delay.
        let has_both_branches = segments
            .iter()
            .filter(|segment| segment.id.is_complete)
            .count()
            >= 2;
        segments.iter().all(|segment| {
            segment.id != id
                && (id.is_complete
                    && (self.search.config.prefers_rival || !self.control.is_revoked(id.serial))
                    || self.may_be_forked(id.sequence) && (id.is_complete || !has_both_branches)
                    || self.breaks_link(segment)
                    || self.rank_segment(id) > self.rank_segment(segment.id))
        })
    }

    /// Returns whether the conflict proof implicates every downloaded segment of `sequence`.
    fn may_be_forked(&self, sequence: u64) -> bool {
        let serial = self
            .get_segments(sequence)
            .iter()
            .map(|segment| segment.id.serial)
            .max();
        self.control
            .proof()
            .zip(serial)
            .is_some_and(|(proof, serial)| {
                serial <= proof.first.serial().max(proof.second.serial())
            })
    }

    /// Returns whether only the next segment can show that the one at the cursor was cut short by
    /// its publisher, and not by the loss of its holders.
    fn needs_successor(&self) -> bool {
        let segments = self.get_segments(self.cursor);
        !self.search.config.allows_truncation
            && !segments.is_empty()
            && segments.iter().all(|segment| !segment.id.is_complete)
    }

    fn is_awaiting_successor(&self) -> bool {
        self.needs_successor()
            && self
                .find_next_sequence(self.cursor + 1)
                .is_some_and(|sequence| {
                    self.get_segments(sequence).is_empty()
                        && self.find_downloaders(sequence).next().is_some()
                })
    }

    /// A broadcast that went on has completed each earlier segment.
    fn is_truncated(&self, segment: &FetchedSegment) -> bool {
        !self.search.config.allows_truncation
            && !segment.id.is_complete
            && self.find_next_segment(self.cursor).is_some_and(|next| {
                next.parts[0].header.broadcast == segment.parts[0].header.broadcast
            })
    }

    fn is_awaiting_download(&self) -> bool {
        self.find_next_sequence(self.cursor)
            .is_some_and(|sequence| {
                !self.has_final_segment(sequence)
                    && self.find_downloaders(sequence).next().is_some()
            })
    }

    /// Returns whether the cursor has moved since the relays were last asked, so that their
    /// answers may be stale. The space between two broadcasts needs no second search.
    fn needs_new_search(&self) -> bool {
        self.search.first_sequence != self.cursor
            && self.get_segments(self.cursor).is_empty()
            && !self.collect_evidence().is_outside_broadcast(self.cursor)
    }

    /// Returns whether `sequence` has a segment so good that no other is worth waiting for.
    fn has_final_segment(&self, sequence: u64) -> bool {
        self.get_segments(sequence).iter().any(|segment| {
            let mut claims = self
                .search
                .holders
                .iter()
                .flat_map(|holder| holder.get_claims(sequence));
            segment.id.is_complete
                && !self.control.is_revoked(segment.id.serial)
                && !self.breaks_link(segment)
                && !claims.any(|id| self.is_improvement(id))
        })
    }

    fn get_segments(&self, sequence: u64) -> &[FetchedSegment] {
        self.slots.get(&sequence).map_or(&[], |slot| &slot.segments)
    }

    /// Orders the segments of one sequence. Votes are counted only once a fork is proven.
    pub(super) fn rank_segment(&self, id: SegmentId) -> impl Ord + use<> {
        let extent = if id.is_complete {
            u16::MAX
        } else {
            id.last_part
        };
        let votes = self.control.proof().map(|_| self.search.count_votes(id));
        (!self.control.is_revoked(id.serial), extent, votes, id)
    }

    pub(super) fn breaks_link(&self, segment: &FetchedSegment) -> bool {
        self.previous
            .as_ref()
            .is_some_and(|previous| is_link_broken(previous, &segment.parts[0].header))
    }

    fn collect_evidence(&self) -> Evidence<'_> {
        Evidence {
            previous: self.previous.as_ref(),
            next: self
                .find_next_segment(self.cursor)
                .map(|segment| &segment.parts[0].header),
            retained_from_sequence: self.search.estimate_retained_from(),
            has_home_quorum: self.search.has_home_quorum(),
            has_silent_home: self.search.count_homes().1 > 0,
            live_from_sequence: (self.started_at.unix_ms / 1000)
                .saturating_sub(LIVE_EDGE_TIMEOUT.as_secs()),
        }
    }
}

/// Returns whether `next` continues a broadcast from the sequence of `previous` without linking
/// to it. A new broadcast may link elsewhere, as it does after a revocation.
pub fn is_link_broken(previous: &SignedHeader, next: &SignedHeader) -> bool {
    next.position.sequence <= previous.position.sequence + 1
        && !next.is_broadcast_start()
        && previous.check_continuity(next) != Continuity::Linked
}
