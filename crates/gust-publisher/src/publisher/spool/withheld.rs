//! The segments that were signed while the publisher was cut off.
//!
//! They have no journal entry, which is how the next run recognizes them, and why `gust key vouch` omits them.

use gust_log::BroadcastId;

use super::Spool;
use crate::publisher::output::Output;
use crate::{AbandonReason, DiskRequest, PublisherEvent};

impl Spool {
    /// Returns each withheld sequence with its broadcast, which for an unreadable file may be `last_broadcast`.
    pub fn iter_withheld(
        &self,
        last_broadcast: Option<BroadcastId>,
    ) -> impl Iterator<Item = (u64, BroadcastId)> {
        let segments = self.segments.values().filter(|segment| segment.is_withheld);
        let lost = (self.lost.iter()).filter_map(move |(&sequence, loss)| {
            let broadcast =
                last_broadcast.filter(|broadcast| broadcast.first_sequence <= sequence)?;
            (!loss.is_released).then_some((sequence, broadcast))
        });
        (segments
            .map(|segment| &segment.content)
            .chain(&self.unchecked))
        .map(|content| (content.last.position.sequence, content.broadcast))
        .chain(lost)
    }

    pub fn release_withheld(&mut self, output: &mut Output) {
        for (&sequence, segment) in &mut self.segments {
            if std::mem::take(&mut segment.is_withheld) && segment.due_at.is_some() {
                self.vouches.add_segment(&segment.content, output);
                self.indexes.add_segment(&segment.content);
                if segment.is_overdue {
                    self.indexes.mark_changed(sequence);
                }
            }
        }
    }

    /// Moves the segments from `first_sequence` on to a local recording, and returns their number.
    pub fn set_aside(&mut self, first_sequence: u64, output: &mut Output) -> usize {
        let segments = self.segments.split_off(&first_sequence);
        self.byte_count -=
            (segments.values().map(|segment| segment.content.byte_count)).sum::<u64>();
        let unchecked = (self.unchecked).extract_if(.., |content| {
            content.last.position.sequence >= first_sequence
        });
        let mut sequences = Vec::from_iter(unchecked.map(|content| content.last.position.sequence));
        sequences.extend(segments.into_keys());
        let mut abandoned = self.lost.split_off(&first_sequence);
        for (&sequence, loss) in &abandoned {
            if loss.prefix.is_none() && !loss.has_read_failed {
                output.request_disk(DiskRequest::RemoveSegment(sequence));
            }
        }
        let prefixes = abandoned.values().filter_map(|loss| loss.prefix);
        sequences.extend(prefixes.map(|content| content.last.position.sequence));
        sequences.sort_unstable();
        abandoned.extend(
            sequences
                .iter()
                .map(|&sequence| (sequence, Default::default())),
        );
        self.lost_count += abandoned.len();
        for sequence in abandoned.into_keys() {
            let reason = AbandonReason::TakenOver;
            output.emit_event(PublisherEvent::Abandoned { sequence, reason });
        }
        self.indexes.end_broadcast();
        let segment_count = sequences.len();
        output.request_disk(DiskRequest::SetAside(sequences));
        segment_count
    }
}
