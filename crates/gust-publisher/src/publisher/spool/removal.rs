//! When a file leaves the spool: its segment is spread or past retention, or the spool is full.
//!
//! Every removal goes through [`Spool::remove_segment`], which counts a saved segment that is neither.

use std::time::Duration;

use gust_log::{HOME_COUNT, SAVED_DOMAIN_COUNT, SaveState, count_domains};
use gust_wire::Instant;

use super::segment::{Segment, ShardState};
use super::{Spool, WARNING_DELAY};
use crate::publisher::copy_target::CopyBacklog;
use crate::publisher::homes::{Home, Homes};
use crate::publisher::output::Output;
use crate::publisher::spreading::{MAX_SEGMENT_AGE, Spreading};
use crate::{AbandonReason, DiskRequest, PublisherEvent, PublisherWarning, SpreadFile};

/// Time without progress after which an exit or a full spool no longer waits for saved segments to be spread. It
/// covers a redial of every substitute.
pub(in crate::publisher) const SPREAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A saved segment is offered its spare copies for this long. If it is not spread by then, the streamer is told, at
/// most once in this time.
const MAX_SAVED_AGE: Duration = Duration::from_secs(600);

impl Spool {
    /// Returns the number of saved segments that are in the spool and not spread.
    pub fn count_unspread(&self) -> usize {
        self.iter_unspread().count() + self.unread_count + self.spread_files.count_queued()
    }

    /// Returns the number of saved segments that left the spool before they were spread.
    pub fn dropped_count(&self) -> usize {
        self.dropped_count
    }

    pub fn describe_backlog(&self) -> CopyBacklog {
        let mut segments = self.segments.values();
        CopyBacklog {
            lacks_copies: segments
                .clone()
                .any(|segment| segment.is_saved && segment.lacks_copies(self.redundancy)),
            has_expired_shards: segments.any(|segment| segment.shard_state == ShardState::Expired),
            is_filling: self.byte_count > self.max_bytes / 2,
        }
    }

    fn iter_unspread(&self) -> impl Iterator<Item = &Segment> {
        (self.retained.values().chain(self.segments.values()))
            .filter(|segment| segment.is_reported_saved() && !segment.is_spread(self.redundancy))
    }

    /// Gives `spreading` the saved segments that need shards, takes its results, and removes the files that are done.
    pub fn advance_saved(&mut self, now: Instant, spreading: &mut Spreading, output: &mut Output) {
        for sequence in spreading.take_finished() {
            if let Some(segment) =
                (self.segments.get_mut(&sequence)).or(self.retained.get_mut(&sequence))
            {
                (segment.shard_state, self.spread_at) = (ShardState::Stored, now);
            }
        }
        let first_shard_sequence =
            (self.relay_time_ms / 1000).saturating_sub(MAX_SEGMENT_AGE.as_secs());
        for (&sequence, segment) in self.retained.iter_mut().chain(&mut self.segments) {
            segment.shard_state = match segment.shard_state {
                ShardState::Stored => ShardState::Stored,
                _ if sequence < first_shard_sequence => ShardState::Expired,
                _ if !segment.is_saved || !self.redundancy.uses_shards() => ShardState::Unqueued,
                ShardState::Queued => ShardState::Queued,
                _ => {
                    spreading.add_segment(now, segment.content);
                    ShardState::Queued
                }
            };
        }
        spreading.retain_segments(|sequence| {
            (self.retained.get(&sequence))
                .or(self.segments.get(&sequence))
                .is_some_and(|segment| segment.shard_state == ShardState::Queued)
        });
        let resumed = (self.retained).extract_if(.., |_, segment| {
            segment.shard_state != ShardState::Queued
                || segment.is_past_retention(now, self.expiry_time_ms)
        });
        for (sequence, mut segment) in resumed {
            self.retained_bytes -= segment.content.byte_count;
            self.byte_count += segment.content.byte_count;
            segment.is_overdue = true;
            self.segments.insert(sequence, segment);
        }
        for sequence in self.select_sequences(Segment::is_reported_saved) {
            self.settle_segment(now, sequence, output);
        }
        self.warn_unspread(now, output);
    }

    /// Stops offering the saved segment with `sequence` once it has its copies, and removes it unless it lacks shards.
    pub(super) fn settle_segment(&mut self, now: Instant, sequence: u64, output: &mut Output) {
        let Some(segment) = self.segments.get(&sequence) else {
            return;
        };
        if segment.is_past_retention(now, self.expiry_time_ms) {
            return self.remove_segment(now, sequence, output);
        }
        let target = segment.get_copy_target(self.redundancy);
        let has_copies = match segment.saved_at {
            None => false,
            Some(saved_at) if now - saved_at >= MAX_SAVED_AGE => {
                segment.receipts.len() >= target.required_count
            }
            Some(_) => {
                segment.receipts.len() >= target.preferred_count && segment.trusted_count > 0
            }
        };
        if has_copies && segment.is_spread(self.redundancy) {
            self.spread_at = now;
            self.remove_segment(now, sequence, output);
        } else if has_copies && let Some(segment) = self.take_segment(sequence, output) {
            self.retained_bytes += segment.content.byte_count;
            self.retained.insert(sequence, segment);
        }
    }

    fn warn_unspread(&mut self, now: Instant, output: &mut Output) {
        let is_late = |segment: &Segment| {
            (segment.saved_at).is_some_and(|saved_at| now - saved_at >= MAX_SAVED_AGE)
        };
        if now >= self.next_spread_warning_at
            && (self.dropped_count > self.warned_dropped_count || self.iter_unspread().any(is_late))
        {
            self.next_spread_warning_at = now + MAX_SAVED_AGE;
            self.warned_dropped_count = self.dropped_count;
            let segment_count = self.count_unspread() + self.dropped_count;
            output.emit_warning(PublisherWarning::NotSpread { segment_count });
        }
    }

    /// Removes the spread segments that only wait for spare copies.
    pub(super) fn remove_spread(&mut self, now: Instant, output: &mut Output) {
        for sequence in self.select_sequences(|segment| segment.is_spread(self.redundancy)) {
            self.remove_segment(now, sequence, output);
        }
    }

    /// Makes room in a full spool, which otherwise pauses the input. It drops a segment that is not spread only if
    /// the relays in reach cannot take it, since keeping it would stop the stream, and then a saved one first.
    pub fn evict_segments(&mut self, now: Instant, homes: &Homes, output: &mut Output) {
        if homes.iter_holders(now).next().is_none() {
            self.unreachable_at = now;
        }
        let is_reach_known = self.update_reach(now, homes);
        if self.is_full() {
            self.remove_spread(now, output);
        }
        self.trim_spread_files(output);
        while self.is_full() && is_reach_known {
            let get_sequence = |segment: &Segment| segment.content.last.position.sequence;
            let saved = self
                .iter_unspread()
                .min_by_key(|segment| get_sequence(segment));
            let candidate = (saved
                .filter(|segment| self.is_spreading_stalled(now, segment, homes)))
            .or_else(|| (self.find_stranded(now, homes)).map(|stranded| saved.unwrap_or(stranded)));
            let Some(sequence) = candidate.map(get_sequence) else {
                return;
            };
            self.abandon_segment(now, sequence, AbandonReason::SpoolFull, output);
        }
    }

    /// Returns whether the relays that do not answer are out of reach. On a slow uplink the publisher's own uploads silence
    /// them, so that takes [`SPREAD_TIMEOUT`] without a receipt for an upload. It then holds until the relays in reach change.
    fn update_reach(&mut self, now: Instant, homes: &Homes) -> bool {
        let answering_count = iter_answering(now, homes).count();
        if std::mem::replace(&mut self.answering_count, answering_count) != answering_count {
            self.reach_changed_at = now;
        } else if now - self.reach_changed_at < SPREAD_TIMEOUT {
            self.reach_changed_at = self.reach_changed_at.max(self.upload_receipt_at);
        }
        answering_count >= HOME_COUNT.min(homes.count_known_relays())
            || now - self.reach_changed_at >= SPREAD_TIMEOUT
    }

    /// Returns whether nothing suggests that the saved `segment` will be spread.
    fn is_spreading_stalled(&self, now: Instant, segment: &Segment, homes: &Homes) -> bool {
        let can_gain_copy = segment.lacks_copies(self.redundancy)
            && iter_storing(now, homes).any(|home| !segment.is_held_by(home));
        let progress_at = (self.spread_at.max(self.unreachable_at)).max(match can_gain_copy {
            true => self.upload_receipt_at,
            false => Instant::default(),
        });
        now - progress_at >= SPREAD_TIMEOUT
    }

    /// Returns the oldest segment that the relays in reach cannot save. One that no relay holds counts only if they
    /// all refuse to store, and are at least three.
    fn find_stranded(&self, now: Instant, homes: &Homes) -> Option<&Segment> {
        // Homes return one by one after an outage.
        if now - self.unreachable_at < WARNING_DELAY {
            return None;
        }
        let min_refusing_count = SAVED_DOMAIN_COUNT.min(homes.count_known_relays());
        let domains = Vec::from_iter(iter_storing(now, homes).map(|home| home.relay.domain()));
        let is_refused =
            domains.is_empty() && homes.iter_holders(now).count() >= min_refusing_count;
        self.segments.values().find(|segment| {
            segment.due_at.is_some()
                && !segment.is_withheld
                && (is_refused || !segment.receipts.is_empty())
                && count_domains(segment.iter_domains().chain(domains.iter().copied()))
                    < SAVED_DOMAIN_COUNT
        })
    }

    pub(super) fn abandon_segment(
        &mut self,
        now: Instant,
        sequence: u64,
        reason: AbandonReason,
        output: &mut Output,
    ) {
        if let Some(segment) = self
            .segments
            .get(&sequence)
            .filter(|segment| !segment.is_reported_saved() && !segment.is_torn)
        {
            self.lost_count += 1;
            (self.indexes).resolve_segment(&segment.content, SaveState::Abandoned);
            self.indexes.mark_changed(sequence);
            output.emit_event(PublisherEvent::Abandoned { sequence, reason });
        }
        self.remove_segment(now, sequence, output);
    }

    pub(super) fn remove_segment(&mut self, now: Instant, sequence: u64, output: &mut Output) {
        let retained = (self.retained.remove(&sequence))
            .inspect(|segment| self.retained_bytes -= segment.content.byte_count);
        if let Some(segment) = retained.or_else(|| self.take_segment(sequence, output)) {
            let is_done = segment.is_spread(self.redundancy)
                || segment.is_past_retention(now, self.expiry_time_ms);
            self.dropped_count += usize::from(segment.is_reported_saved() && !is_done);
            if segment.is_spread(self.redundancy)
                && let Some(saved_at) = segment.saved_at
            {
                let saved_at_seconds = (self.relay_time_ms / 1000).max(sequence) + 1;
                let file = SpreadFile {
                    sequence,
                    saved_at_seconds: saved_at_seconds.saturating_sub((now - saved_at).as_secs()),
                    byte_count: segment.content.byte_count,
                };
                self.spread_files.add_file(file, output);
            }
            output.request_disk(DiskRequest::RemoveSegment(sequence));
        }
    }

    /// Takes the segment with `sequence` out of those that are offered.
    fn take_segment(&mut self, sequence: u64, output: &mut Output) -> Option<Segment> {
        let segment = self.segments.remove(&sequence)?;
        self.byte_count -= segment.content.byte_count;
        self.offers.remove_segment(sequence);
        self.vouches.remove_segment(sequence, output);
        Some(segment)
    }
}

/// Returns the relays in reach that have not themselves refused to store. An upload that times out, or that delays
/// their answers, shows only a slow uplink or disk.
fn iter_storing(now: Instant, homes: &Homes) -> impl Iterator<Item = &Home> {
    iter_answering(now, homes)
        .filter(move |home| home.relay.has_storage() && !home.reputation.has_refused(now))
}

fn iter_answering(now: Instant, homes: &Homes) -> impl Iterator<Item = &Home> {
    (homes.iter_accepted_holders()).filter(move |home| home.measure_silence(now) < WARNING_DELAY)
}
