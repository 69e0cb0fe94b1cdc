//! The request window: retrieves every claimed segment that would add to the known branches.
//!
//! A claim is unsigned, so it never justifies omitting another one. It stays pending until a
//! verified segment contains it, or until every relay that made it has failed.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_wire::{ArchiveMessage, Instant, Outbox, SegmentId};

use super::branches::BranchSet;
use super::pipeline::Pipeline;
use super::{FetchMode, FetchedSegment, RangeFetcher};

/// The downloads of the next segment double each time that it takes this long, even if its holders
/// keep sending. Only idle relays are added: if all are busy, the client's own link is the limit.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long a silent relay can delay the wide search, or the first segment.
pub(super) const SEARCH_DELAY: Duration = Duration::from_secs(1);
/// The search widens once this many homes have failed or lack the segment, and none has listed it.
const WIDENING_HOME_COUNT: usize = 2;
/// Parts in the window, which bounds it to 24 MiB, so that it fits in the send queue of a proxy.
const MAX_WINDOW_PARTS: usize = 384;
/// Branches of one sequence beyond which only those that a later key vouches for are requested.
/// A stolen key can sign any number.
const MAX_BRANCH_COUNT: usize = 128;
/// The end of a viewer's range that its source also supplies. It is not requested while an older
/// segment awaits its upload, since that one would then queue behind it.
const LIVE_SEQUENCE_COUNT: u64 = 4;
/// Holders whose round trips differ by less than this take turns.
const ROUND_TRIP_RESOLUTION_MS: u128 = 50;

/// One sequence in the window.
#[derive(Debug, Default)]
pub(super) struct Slot {
    pub branches: BranchSet,
    requested_at: Instant,
    /// Parts that are downloaded or claimed.
    part_count: usize,
    /// Every pending claim is being downloaded from a relay that has not stalled.
    is_covered: bool,
}

impl RangeFetcher {
    /// Sends every request that the current state calls for.
    pub(super) fn advance_window(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.is_finished() {
            return;
        }
        let remaining = self.get_remaining();
        self.fill_window(now, outbox);
        self.search.is_wide = self.search.is_wide || self.needs_wide_search(now);
        self.search.send_requests(now, outbox, &remaining);
        if !self.search.is_wide && self.search.is_settled(self.cursor) && !self.has_supply(now) {
            self.search.is_wide = true;
            self.search.send_requests(now, outbox, &remaining);
        }
        if self.needs_new_search(now) && !self.is_awaiting_publisher(now) {
            self.search.restart(now, outbox, &remaining);
        } else if self.needs_polling(now) {
            self.search.poll_holders(now, outbox, &self.get_window());
        }
    }

    pub(super) fn get_remaining(&self) -> RangeInclusive<u64> {
        self.cursor..=self.last_sequence
    }

    pub(super) fn get_branches(&self, sequence: u64) -> &[FetchedSegment] {
        self.slots.get(&sequence).map_or(&[], |slot| &slot.branches)
    }

    /// Returns the claimed segments of `sequence` that remain to be retrieved.
    pub(super) fn list_pending(&self, sequence: u64) -> Vec<SegmentId> {
        if self.search.config.mode == FetchMode::Playback && self.has_playable_branch(sequence) {
            return Vec::new();
        }
        let slot = self.slots.get(&sequence);
        let holders = self.search.holders.iter();
        let mut pending: Vec<_> = holders
            .filter(|holder| holder.is_usable())
            .flat_map(|holder| holder.get_claims(sequence))
            .filter(|&id| slot.is_none_or(|slot| slot.branches.needs_segment(id)))
            .collect();
        pending.sort_unstable_by(|left, right| right.cmp(left));
        pending.dedup();
        let capacity = MAX_BRANCH_COUNT.saturating_sub(self.get_branches(sequence).len());
        if pending.len() > capacity {
            let is_vouched = |id: &SegmentId| {
                let vouch = self.statements.find_vouch(id.link(), self.control.floor());
                vouch.is_some_and(|vouch| vouch.serial() > id.serial)
            };
            pending.sort_by_cached_key(|id| Reverse(is_vouched(id)));
            pending.truncate(capacity.max(pending.partition_point(is_vouched)));
        }
        pending
    }

    /// Returns the lowest sequence from `sequence` on that is claimed or downloaded.
    pub(super) fn find_next_sequence(&self, sequence: u64) -> Option<u64> {
        let mut slots = self.slots.range(sequence..);
        let downloaded = slots.find(|(_, slot)| !slot.branches.is_empty());
        let claimed = self.search.find_next_claimed(sequence);
        claimed
            .into_iter()
            .chain(downloaded.map(|(&sequence, _)| sequence))
            .min()
    }

    /// Returns whether the publisher is expected to store a segment that the window lacks. A
    /// download does not end the polling, since the first relay to list a segment may send it slowly.
    pub(super) fn needs_polling(&self, now: Instant) -> bool {
        let is_absent = |sequence| {
            !self
                .get_branches(sequence)
                .iter()
                .any(|branch| self.get_judge().has_signed_end(branch))
        };
        self.search.is_wide
            && (self.is_awaiting_publisher(now) || now < self.upload_deadline)
            && self.get_window().any(is_absent)
    }

    fn get_window(&self) -> RangeInclusive<u64> {
        let length = self.search.config.window_segments.max(1) as u64;
        self.cursor
            ..=self
                .cursor
                .saturating_add(length - 1)
                .min(self.last_sequence)
    }

    /// Returns whether to ask substitutes before every home has answered.
    fn needs_wide_search(&self, now: Instant) -> bool {
        self.may_have_remote_branch()
            || !self.has_supply(now)
                && (now < self.upload_deadline
                    || now >= self.search.started_at + SEARCH_DELAY
                        && now >= self.waiting_since + SEARCH_DELAY
                    || self.search.first_sequence == self.cursor
                        && self.search.count_settled_homes() >= WIDENING_HOME_COUNT)
    }

    /// Returns whether a playable segment of the cursor has arrived, or is arriving in time.
    fn has_supply(&self, now: Instant) -> bool {
        self.has_playable_branch(self.cursor)
            || now < self.waiting_since + SEARCH_DELAY + HEDGE_DELAY
                && self.is_downloading_playable(self.cursor)
    }

    /// Returns whether the downloads outpace the stream, and include a playable segment of `sequence`.
    pub(crate) fn is_supplying(&self, now: Instant, sequence: u64) -> bool {
        self.downlink.is_faster_than_stream(now)
            && (self.has_playable_branch(sequence) || self.is_downloading_playable(sequence))
    }

    fn is_downloading_playable(&self, sequence: u64) -> bool {
        self.list_pending(sequence).into_iter().any(|id| {
            id.is_complete && self.get_judge().is_valid(id) && self.has_active_download(id)
        })
    }

    /// A segment beyond the range is requested only to explain a gap or a short segment at its end.
    fn fill_window(&mut self, now: Instant, outbox: &mut Outbox) {
        if std::mem::take(&mut self.needs_rescan) {
            self.slots
                .values_mut()
                .for_each(|slot| slot.is_covered = false);
        }
        let (mut sequence, mut part_count) = (self.cursor, 0);
        let urgent_count = 1 + usize::from(self.needs_truncation_check());
        let mut awaits_upload = false;
        for index in 0..self.search.config.window_segments.max(urgent_count) {
            let is_urgent = index < urgent_count;
            part_count += match self.slots.get(&sequence) {
                Some(slot) if slot.is_covered && !is_urgent => slot.part_count,
                _ => {
                    let is_in_window = |&next: &u64| {
                        is_urgent || next <= self.last_sequence && part_count < MAX_WINDOW_PARTS
                    };
                    let Some(next) = self.find_next_sequence(sequence).filter(is_in_window) else {
                        return;
                    };
                    awaits_upload |= next > sequence && now < self.upload_deadline;
                    if awaits_upload
                        && !is_urgent
                        && self.last_sequence - next < LIVE_SEQUENCE_COUNT
                    {
                        return;
                    }
                    sequence = next;
                    self.request_pending(now, outbox, sequence, is_urgent)
                }
            };
            sequence = sequence.saturating_add(1);
        }
    }

    /// Requests the pending claims of `sequence`, and returns its part count. `is_urgent` means
    /// that the next item depends on it.
    fn request_pending(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        sequence: u64,
        is_urgent: bool,
    ) -> usize {
        let slot = self.slots.entry(sequence).or_insert_with(|| Slot {
            requested_at: now,
            ..Slot::default()
        });
        // A viewer that is catching up cannot wait that long again for each segment of a slow relay.
        let waiting_since = if now < self.upload_deadline {
            slot.requested_at
        } else {
            slot.requested_at.max(self.waiting_since)
        };
        let is_overdue = is_urgent && now >= waiting_since + HEDGE_DELAY;
        let mut part_count = slot.branches.iter().map(|branch| branch.parts.len()).sum();
        // A shortened claim is usually a prefix of a complete one, whose download then resolves it.
        let may_defer = slot.branches.is_empty() && !is_overdue;
        let (mut is_covered, mut has_complete_download) = (true, false);
        for id in self.list_pending(sequence) {
            if may_defer && has_complete_download && !id.is_complete {
                is_covered = false;
                continue;
            }
            let hedge_count = if is_overdue {
                self.find_pipelines(id).count()
            } else {
                0
            };
            for _ in 0..hedge_count {
                if let Some(index) = self.choose_holder(id, Pipeline::is_empty)
                    && self.downlink.try_hedge(now, self.next_request)
                {
                    self.request_segment(now, outbox, index, id);
                }
            }
            while self.needs_download(id, is_urgent)
                && let Some(index) =
                    self.choose_holder(id, |pipeline| self.may_request(pipeline, id, is_urgent))
            {
                self.request_segment(now, outbox, index, id);
            }
            let is_active = self.has_active_download(id);
            is_covered &= is_active;
            has_complete_download |= is_active && id.is_complete;
            part_count += usize::from(id.last_part) + 1;
        }
        let slot = self.slots.entry(sequence).or_default();
        (slot.is_covered, slot.part_count) = (is_covered, part_count);
        part_count
    }

    /// Each stall doubles the downloads of an urgent segment from unproven relays, so that four
    /// withholding holders cost two timeouts. After the rival timeout, every remaining holder is asked.
    fn needs_download(&self, id: SegmentId, is_urgent: bool) -> bool {
        if is_urgent && self.is_rival_wait_over {
            return true;
        }
        let (mut active_count, mut stalled_count) = (0, 0);
        for pipeline in self.find_pipelines(id) {
            if pipeline.is_proven() {
                return false;
            }
            active_count += usize::from(!pipeline.is_stalled);
            stalled_count += usize::from(pipeline.is_stalled);
        }
        active_count == 0 || is_urgent && active_count <= stalled_count
    }

    /// A request cannot be cancelled, so repeating it at a busy relay adds to a congestion that stalls
    /// them all. That is done only if the stalled relays have sent nothing at all.
    fn may_request(&self, pipeline: &Pipeline, id: SegmentId, is_urgent: bool) -> bool {
        let is_first = self.find_pipelines(id).next().is_none();
        let is_withheld = !self.find_pipelines(id).any(|asked| asked.has_sent_part);
        pipeline.has_capacity(is_urgent)
            && (is_first
                || pipeline.is_empty()
                || is_withheld && (is_urgent || pipeline.has_short_queue())
                || is_urgent && self.is_rival_wait_over)
    }

    /// Returns the index of the least loaded eligible holder of `id` that is not yet sending it.
    fn choose_holder(
        &self,
        id: SegmentId,
        is_eligible: impl Fn(&Pipeline) -> bool,
    ) -> Option<usize> {
        let holders = &self.search.holders;
        let candidates = holders.iter().enumerate().filter(|(_, holder)| {
            is_eligible(&holder.pipeline)
                && holder.can_supply(id)
                && !holder.pipeline.is_downloading(id)
        });
        let best = candidates.min_by_key(|(index, holder)| {
            (
                holder.pipeline.is_stalled,
                holder.pipeline.compute_load(),
                holder.round_trip.as_millis() / ROUND_TRIP_RESOLUTION_MS,
                (*index as u64).wrapping_add(id.sequence) % holders.len() as u64,
            )
        });
        best.map(|(index, _)| index)
    }

    fn request_segment(&mut self, now: Instant, outbox: &mut Outbox, index: usize, id: SegmentId) {
        let request = self.next_request;
        self.next_request = request.wrapping_add(1);
        let message = ArchiveMessage::Get {
            request,
            channel: self.control.channel(),
            sequence: id.sequence,
            last_hash: id.last_hash,
        };
        let holder = &mut self.search.holders[index];
        holder.send_message(outbox, message);
        holder.pipeline.start_download(now, request, id);
        self.slots.entry(id.sequence).or_default().requested_at = now;
    }

    fn has_active_download(&self, id: SegmentId) -> bool {
        self.find_pipelines(id).any(|pipeline| !pipeline.is_stalled)
    }

    fn find_pipelines(&self, id: SegmentId) -> impl Iterator<Item = &Pipeline> {
        let pipelines = self.search.holders.iter().map(|holder| &holder.pipeline);
        pipelines.filter(move |pipeline| pipeline.is_downloading(id))
    }
}
