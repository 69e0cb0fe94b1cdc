//! Takes over the segments that an earlier run left in the spool.
//!
//! A seal cannot be withdrawn, and a file may lack parts that relays have saved. An open segment is
//! therefore sealed only if neither the disk nor the homes show a later part.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Rejection, RenditionSet, SAVED_DOMAIN_COUNT, SignedHeader};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Listing};

use super::{Segment, Spool};
use crate::publisher::homes::Homes;
use crate::publisher::output::Output;
use crate::{AbandonReason, PublisherEvent, PublisherWarning, SpooledSegment, StoredState};

/// Interval at which the homes are asked what they hold of the unchecked segments.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// After this many queries three answers, or all of fewer, are enough.
const QUORUM_QUERY_COUNT: u32 = 4;
/// Homes that neither answer nor prove their claim delay a seal by at most this many queries.
const MAX_QUERY_COUNT: u32 = 20;

/// The least `--spool-mib` that an earlier run can have had.
const SMALLEST_SPOOL_BYTES: u64 = 16 << 20;

/// The progress of asking the homes about the unchecked segments.
#[derive(Debug, Default)]
pub(super) struct SealCheck {
    /// For each link that has answered, whether it claims a longer segment.
    claims: BTreeMap<ConnectionId, bool>,
    next_query_at: Instant,
    query_count: u32,
}

impl Spool {
    pub(super) fn recover_segments(
        &mut self,
        now: Instant,
        stored: &StoredState,
        output: &mut Output,
    ) {
        for &sequence in &stored.unreadable_sequences {
            self.lost_count += 1;
            let reason = AbandonReason::Unreadable;
            output.emit_event(PublisherEvent::Abandoned { sequence, reason });
        }
        let mut contents = stored.segments.clone();
        contents.sort_by_key(|content| content.last.position);
        self.has_lost_tail = stored.unreadable_sequences.iter().max().copied()
            > contents
                .last()
                .map(|content| content.last.position.sequence);
        // A spool that was full may have dropped its oldest segments. Those that left from between
        // two others were lost, or were saved and may have expired since.
        let byte_count: u64 = contents.iter().map(|content| content.byte_count).sum();
        let has_lost_start =
            self.lost_count > 0 || byte_count > self.max_bytes.min(SMALLEST_SPOOL_BYTES) / 2;
        let mut previous_sequence = None;
        self.resumed_sequences = (contents
            .iter()
            .map(|content| content.last.position.sequence))
        .filter(|&sequence| {
            (previous_sequence.replace(sequence))
                .map_or(has_lost_start, |previous| previous + 1 < sequence)
        })
        .collect();
        for content in contents {
            let segment = Segment {
                is_torn: is_torn(&content, stored),
                ..Segment::new(content, None, Some(now))
            };
            if !segment.is_torn
                && stored
                    .journal
                    .find_segment(content.last.position.sequence)
                    .is_none()
            {
                if !content.has_last_part {
                    self.unchecked.push(content);
                    continue;
                }
                self.statements.add_segment(&content, output);
            }
            self.insert_recovered(segment, output);
        }
    }

    /// Compares the unchecked segments with the verified `head` of a home.
    pub fn compare_head(&mut self, now: Instant, head: &SignedHeader, output: &mut Output) {
        let is_superseded = |content: &mut SpooledSegment| {
            content.last.position.sequence >= head.broadcast.first_sequence
                && content.last.position < head.position
        };
        self.mark_superseded(now, is_superseded, output);
    }

    /// Requests the segment that a home claims to be longer, since only a signed part shows that.
    pub fn handle_listing(
        &mut self,
        connection: ConnectionId,
        listing: &Listing,
        output: &mut Output,
    ) {
        let find_longer = |content: &SpooledSegment| {
            let own = content.last.position;
            listing
                .segments
                .iter()
                .map(|id| id.link())
                .find(|last| own.sequence == last.position.sequence && own < last.position)
        };
        let longer: Vec<_> = self.unchecked.iter().filter_map(find_longer).collect();
        if self
            .seal_check
            .claims
            .insert(connection, !longer.is_empty())
            .is_some()
        {
            return;
        }
        for last in longer {
            let request = ArchiveMessage::Get {
                request: 0,
                channel: self.channel,
                sequence: last.position.sequence,
                last_hash: last.hash,
                renditions: RenditionSet::ALL,
            };
            output.outbox.send_control(connection, request);
        }
    }

    /// Compares the unchecked segments with the `header` of a stored part, whose key may be revoked.
    pub fn compare_stored(
        &mut self,
        now: Instant,
        header: &SignedHeader,
        output: &mut Output,
    ) -> Result<(), Rejection> {
        let is_superseded = |content: &mut SpooledSegment| {
            header.position.part > 0 && header.previous == Some(content.last)
        };
        if self.unchecked.iter_mut().any(is_superseded) {
            header.verify(self.channel)?;
            self.mark_superseded(now, is_superseded, output);
        }
        Ok(())
    }

    fn mark_superseded(
        &mut self,
        now: Instant,
        is_superseded: impl FnMut(&mut SpooledSegment) -> bool,
        output: &mut Output,
    ) {
        for content in Vec::from_iter(self.unchecked.extract_if(.., is_superseded)) {
            let segment = Segment {
                is_torn: true,
                is_superseded: true,
                ..Segment::new(content, None, Some(now))
            };
            self.insert_recovered(segment, output);
        }
    }

    /// Asks the homes for their listings, and seals the unchecked segments once none shows a longer one.
    pub fn seal_unchecked(&mut self, now: Instant, homes: &Homes, output: &mut Output) {
        let (Some(first), Some(last)) = (self.unchecked.first(), self.unchecked.last()) else {
            return;
        };
        let check = &mut self.seal_check;
        let connections = homes.iter_responsive(now).map(|home| home.connection);
        let (answered, unanswered): (Vec<_>, Vec<_>) =
            connections.partition(|connection| check.claims.contains_key(connection));
        if answered.is_empty() && unanswered.is_empty() {
            return;
        }
        if now >= check.next_query_at {
            (check.next_query_at, check.query_count) =
                (now + QUERY_INTERVAL, check.query_count + 1);
            for &connection in &unanswered {
                let request = ArchiveMessage::List {
                    channel: self.channel,
                    first_sequence: first.last.position.sequence,
                    last_sequence: last.last.position.sequence,
                };
                output.outbox.send_control(connection, request);
            }
        }
        let (has_all, has_enough) = (unanswered.is_empty(), answered.len() >= SAVED_DOMAIN_COUNT);
        let has_quorum = has_all && has_enough
            || (has_all || has_enough) && check.query_count >= QUORUM_QUERY_COUNT;
        let is_undisputed = has_quorum && !check.claims.values().any(|&is_longer| is_longer);
        if !is_undisputed && check.query_count < MAX_QUERY_COUNT {
            return;
        }
        for content in std::mem::take(&mut self.unchecked) {
            self.statements.add_segment(&content, output);
            self.statements.request_vouch();
            self.insert_recovered(Segment::new(content, None, Some(now)), output);
        }
    }

    fn insert_recovered(&mut self, segment: Segment, output: &mut Output) {
        let sequence = segment.content.last.position.sequence;
        if segment.is_torn || self.statements.can_seal(&segment.content) {
            if !segment.is_torn {
                self.indexes.add_segment(&segment.content);
            }
            self.byte_count += segment.content.byte_count;
            self.segments.insert(sequence, segment);
        } else {
            self.lost_count += 1;
            output.emit_warning(PublisherWarning::NeedsNewerKey { sequence });
        }
    }
}

/// Returns whether an earlier run signed, or may have signed, more of a segment than its file holds.
fn is_torn(content: &SpooledSegment, stored: &StoredState) -> bool {
    let sequence = content.last.position.sequence;
    if let Some(signed) = stored.journal.find_segment(sequence) {
        return signed.last != content.last;
    }
    let is_next = |other: &SpooledSegment| other.last.position.sequence == sequence + 1;
    let is_newest_broadcast = stored
        .state
        .broadcast
        .is_none_or(|broadcast| broadcast.first_sequence <= sequence);
    !content.has_last_part
        && (stored.state.completed_sequence == sequence
            || is_newest_broadcast && stored.state.high_water_sequence > sequence + 1
            || stored.segments.iter().any(is_next))
}
