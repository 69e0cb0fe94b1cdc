//! Takes over the segments that an earlier run left in the spool.
//!
//! A seal cannot be withdrawn, and a file may lack parts that relays have saved. An open segment is
//! therefore sealed only if neither the disk nor the homes show a later part.

use gust_log::SignedHeader;
use gust_wire::Instant;

use super::{Segment, Spool};
use crate::publisher::output::Output;
use crate::{AbandonReason, PublisherEvent, PublisherWarning, SpooledSegment, StoredState};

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
        for content in Vec::from_iter(self.unchecked.extract_if(.., is_superseded)) {
            let segment = Segment {
                is_torn: true,
                is_superseded: true,
                ..Segment::new(content, None, Some(now))
            };
            self.insert_recovered(segment, output);
        }
    }

    /// Seals the unchecked segments, once the homes have reported their heads.
    pub fn seal_unchecked(&mut self, now: Instant, output: &mut Output) {
        for content in std::mem::take(&mut self.unchecked) {
            self.statements.add_segment(&content, output);
            self.statements.request_vouch();
            self.insert_recovered(Segment::new(content, None, Some(now)), output);
        }
    }

    fn insert_recovered(&mut self, segment: Segment, output: &mut Output) {
        let sequence = segment.content.last.position.sequence;
        if segment.is_torn || self.statements.can_seal(&segment.content) {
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
    !content.has_last_part
        && (stored.state.completed_sequence == sequence
            || stored.state.high_water_sequence > sequence + 1
            || stored.segments.iter().any(is_next))
}
