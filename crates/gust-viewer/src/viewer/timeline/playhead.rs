//! The playback position. Plays and gaps cover consecutive positions.

use gust_log::{Continuity, Link, PartHeader, Position, SignedHeader, VerifiedHeader};

use super::get_broadcast_start;
use crate::fetch::may_resume_after;
use crate::viewer::events::EventQueue;
use crate::{Gap, GapReason, ViewerEvent};

#[derive(Debug)]
pub struct Playhead {
    /// The position to release next, or `None` while seeking an entry point at the live edge.
    next: Option<Position>,
    /// The lowest position that no play or gap covers, once the session has a first position.
    uncovered: Option<Position>,
    /// Why the positions from `uncovered` to the next released part are skipped.
    gap_reason: GapReason,
    coverage: Coverage,
    /// The newest passed header, unless it has been revoked or retracted.
    last: Option<VerifiedHeader>,
    /// The same regardless of revocations, unless a gap has followed.
    last_link: Option<Link>,
    /// The [`crate::Play::get_trusted_serial`] of the newest released part.
    last_serial: Option<u64>,
    /// The position after the newest signed end that was passed, and the serial of its key.
    end: Option<(Position, u64)>,
    /// A position at which records or the archive show that the broadcast of `last` has stopped.
    broadcast_end: Option<Position>,
    /// The position after the newest released segment that an explicit vouch names.
    pub vouched_end: Option<Position>,
    /// The viewer was stopped or cut off until this sequence, so it does not know all that lies before it.
    interrupted_sequence: u64,
    /// A revoked key was playing or offered, and no other key has been live since.
    has_revoked_key: bool,
    /// A gap with the reason `Unknown` has been declared since [`Self::take_unknown_gap`].
    has_unknown_gap: bool,
}

/// What plays and gaps have covered so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Coverage {
    /// Nothing, and the time before the first broadcast is no gap.
    LeadIn,
    /// Nothing, and the application named the first position.
    Requested,
    /// The positions from one in this sequence on.
    Started(u64),
}

impl Playhead {
    pub fn new(first: Option<Position>) -> Self {
        Self {
            next: first,
            uncovered: first,
            gap_reason: GapReason::Unavailable,
            coverage: first.map_or(Coverage::LeadIn, |_| Coverage::Requested),
            last: None,
            last_link: None,
            last_serial: None,
            end: None,
            broadcast_end: None,
            vouched_end: None,
            interrupted_sequence: 0,
            has_revoked_key: false,
            has_unknown_gap: false,
        }
    }

    pub fn next_position(&self) -> Option<Position> {
        self.next
    }

    pub fn uncovered_position(&self) -> Option<Position> {
        self.uncovered
    }

    pub fn last_header(&self) -> Option<&VerifiedHeader> {
        self.last.as_ref()
    }

    pub fn last_link(&self) -> Option<Link> {
        self.last_link
    }

    pub fn has_released(&self) -> bool {
        self.last_serial.is_some()
    }

    pub fn has_started(&self) -> bool {
        self.get_first_sequence().is_some()
    }

    /// Returns the sequence of the first play or gap.
    pub fn get_first_sequence(&self) -> Option<u64> {
        match self.coverage {
            Coverage::Started(sequence) => Some(sequence),
            Coverage::LeadIn | Coverage::Requested => None,
        }
    }

    fn cover_position(&mut self, position: Position) {
        self.coverage = Coverage::Started(self.get_first_sequence().unwrap_or(position.sequence));
    }

    pub fn take_unknown_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_unknown_gap)
    }

    pub fn declare_gap(&mut self, gap: Gap, events: &mut EventQueue) {
        self.cover_position(gap.first);
        self.has_unknown_gap |= gap.reason == GapReason::Unknown;
        events.push(ViewerEvent::Gap(gap));
    }

    /// Returns whether `header` follows the last part that was passed, by its own signer's word.
    pub fn is_resumption(&self, header: &SignedHeader) -> bool {
        header.previous.is_some() && header.previous == self.last_link && !header.is_takeover()
    }

    /// Returns the position after the signed end that was passed, unless a part has followed it.
    pub fn get_end(&self) -> Option<Position> {
        self.end.map(|(position, _)| position)
    }

    /// Returns whether a player has given up late parts, and awaits the keyframe after them.
    pub fn is_skipping(&self) -> bool {
        self.gap_reason == GapReason::Late
    }

    /// Returns whether the positions that are being skipped lie between two broadcasts.
    pub fn is_passing_pause(&self) -> bool {
        self.gap_reason == GapReason::Restart
    }

    /// Returns whether only a revoked key has been played or offered since the last revocation.
    pub fn is_stopped_by_revocation(&self) -> bool {
        self.has_revoked_key && self.last.is_none()
    }

    pub fn record_revoked_key(&mut self) {
        self.has_revoked_key = true;
    }

    /// Lets a broadcast start at the next position without a link to the last part. A standby does not know the
    /// segments that its primary uploads later.
    pub fn record_broadcast_end(&mut self) {
        self.broadcast_end = self.next;
    }

    pub fn record_interruption(&mut self, sequence: u64) {
        self.interrupted_sequence = sequence;
    }

    pub fn record_live_state(&mut self) {
        self.has_revoked_key &= self.last.is_none();
    }

    /// Sets the next position. If that is skipped, `uncovered` decides where the gap starts.
    pub fn set_entry(&mut self, position: Position) {
        self.next = Some(position);
    }

    /// Sets the position from which the output is complete.
    pub fn set_start(&mut self, position: Position) {
        (self.next, self.uncovered) = (Some(position), Some(position));
    }

    /// Gives up the position after a revocation. Play continues at an entry point.
    pub fn clear_entry(&mut self) {
        (self.next, self.gap_reason) = (None, GapReason::Revoked);
    }

    /// Makes the next skip a gap, even if nothing was released before it.
    pub fn fix_start(&mut self) {
        self.uncovered = self.uncovered.or(self.next);
    }

    /// Takes back the plays from `position` on, which then join the next gap.
    pub fn uncover_from(&mut self, position: Position) {
        self.uncovered = Some(position);
    }

    /// Takes back the plays from `first` on, which are released again.
    pub fn return_to(&mut self, first: &PartHeader) {
        self.set_start(first.position);
        (self.last, self.last_link, self.end) = (None, first.previous, None);
    }

    /// Moves the next position forward. The gap is declared with the next released part.
    pub fn skip_to(&mut self, position: Position, reason: GapReason) {
        if self.next < Some(position) {
            self.next = Some(position);
            // A gap has one reason, and a later skip must not conceal a revocation.
            if self.gap_reason != GapReason::Revoked || reason == GapReason::Late {
                self.gap_reason = reason;
            }
        }
    }

    /// Skips to `end`. Unlike in [`Self::skip_to`], earlier skips for another reason stay a gap of their own.
    pub fn skip_hole(&mut self, end: Position, reason: GapReason, events: &mut EventQueue) {
        let Some(first) = self.next.filter(|&first| first < end) else {
            return;
        };
        if self.coverage == Coverage::LeadIn && reason != GapReason::Restart {
            self.uncovered = Some(first);
            self.cover_position(first);
        } else if self.gap_reason != reason && self.coverage != Coverage::LeadIn {
            self.declare_gap_before(first, events);
        }
        (self.next, self.gap_reason) = (Some(end), reason);
    }

    /// Declares the video that was skipped so far, without waiting for the next released part.
    pub fn declare_skips(&mut self, events: &mut EventQueue) {
        if let Some(next) = self.next.filter(|_| self.gap_reason != GapReason::Restart) {
            self.declare_gap_before(next, events);
        }
    }

    /// Declares the skips before `end`, which must not be after the next position.
    pub fn declare_gap_before(&mut self, end: Position, events: &mut EventQueue) {
        if let Some(first) = self.uncovered.filter(|&first| first < end) {
            self.declare_gap(Gap::from_range(first..end, self.gap_reason), events);
            (self.uncovered, self.last_link) = (Some(end), None);
            if self.next == Some(end) {
                self.gap_reason = GapReason::Unavailable;
            }
        }
    }

    /// Returns the gaps that precede a release of `header`. A pipe that `is_at_edge` has not asked what they hold.
    pub fn list_gaps(&self, header: &VerifiedHeader, is_at_edge: bool) -> Vec<Gap> {
        let Some(first) = self.uncovered.filter(|&first| first < header.position) else {
            return Vec::new();
        };
        let (is_empty, start) = (
            starts_without_link(header, first),
            get_broadcast_start(header),
        );
        let (reason, end) = match self.gap_reason {
            reason
                if self.coverage == Coverage::LeadIn
                    && (is_empty || reason == GapReason::Restart) =>
            {
                return Vec::new();
            }
            _ if is_at_edge && first.sequence < self.interrupted_sequence => {
                (GapReason::Late, header.position)
            }
            GapReason::Late if is_empty && self.last.is_some() && self.is_resumption(header) => {
                (GapReason::Restart, header.position)
            }
            // The skipped start of the next broadcast is not revoked, and no pause.
            reason @ (GapReason::Revoked | GapReason::Restart) if start > first => (reason, start),
            GapReason::Restart => (GapReason::Unknown, header.position),
            reason => (reason, header.position),
        };
        let gap = Gap {
            superseded_from: Some(start.sequence).filter(|_| {
                self.last.is_none()
                    && self.last_serial < Some(header.serial())
                    && self.last_link.is_some_and(|last| start <= last.position)
            }),
            ..Gap::from_range(first..end, reason)
        };
        let rest_reason = match reason {
            GapReason::Restart if !is_at_edge => GapReason::Unknown,
            _ => GapReason::Late,
        };
        let rest =
            (end < header.position).then(|| Gap::from_range(end..header.position, rest_reason));
        [gap].into_iter().chain(rest).collect()
    }

    /// Moves past `header`, which a key with `serial` has signed or vouches for.
    pub fn advance_past(&mut self, header: VerifiedHeader, serial: u64) {
        let next = header.next_position();
        self.set_start(next);
        self.cover_position(header.position);
        self.gap_reason = GapReason::Unavailable;
        self.end = header.flags.is_end.then_some((next, serial));
        self.last_link = Some(header.link());
        self.last = Some(header);
    }

    /// Records the trusted `serial` of a released part, and returns that of the preceding one.
    pub fn record_release(&mut self, serial: u64) -> Option<u64> {
        self.last_serial.replace(serial)
    }

    /// Declares the skips so far, which include an end that the key with `serial` has signed.
    pub fn pass_end(&mut self, serial: u64, events: &mut EventQueue) {
        if let Some(next) = self.next {
            self.declare_gap_before(next, events);
            self.end = Some((next, serial));
        }
    }

    /// Returns whether the newest released part depends on a key below `floor`, and no revocation has stopped it.
    pub fn is_playing_below(&self, floor: u64) -> bool {
        self.last_serial.is_some_and(|serial| serial < floor) && !self.is_stopped_by_revocation()
    }

    /// Forgets what keys below `floor` have signed. One of them `was_playing`.
    pub fn remove_revoked(&mut self, floor: u64, was_playing: bool) {
        self.last.take_if(|_| was_playing);
        self.end.take_if(|(_, serial)| *serial < floor);
        self.has_revoked_key |= was_playing;
    }

    /// Makes the revocation the reason of the next gap.
    pub fn attribute_gap_to_revocation(&mut self, events: &mut EventQueue) {
        // A hole that was given up earlier keeps its own reason.
        if self.has_released() && self.gap_reason != GapReason::Revoked {
            self.declare_skips(events);
        }
        self.gap_reason = GapReason::Revoked;
    }

    /// Returns whether `header` follows the last released part but belongs to another chain.
    pub fn is_link_broken(&self, header: &SignedHeader) -> bool {
        self.last.as_ref().is_some_and(|last| {
            last.check_continuity(header) == Continuity::Broken && !self.is_unlinked_show(header)
        })
    }

    /// Returns whether `header` would follow a part of another chain with no gap between them.
    pub fn is_splice(&self, header: &SignedHeader) -> bool {
        self.uncovered == Some(header.position)
            && (self.last_link)
                .is_some_and(|link| header.previous != Some(link) && !self.is_unlinked_show(header))
    }

    /// Returns whether `header` starts a broadcast after the end of the playing one, and claims no rival of it, or
    /// resumes the streamer's own after a vouched one.
    fn is_unlinked_show(&self, header: &SignedHeader) -> bool {
        (self.last.as_ref()).is_some_and(|last| {
            (last.flags.is_end || self.broadcast_end == Some(header.position))
                && starts_without_link(header, last.position)
                || self.vouched_end == Some(header.position) && may_resume_after(last, header)
        })
    }
}

/// Returns whether `header` starts a broadcast without a link to any part at `position`, as a new run of
/// the publisher does after a revocation.
fn starts_without_link(header: &PartHeader, position: Position) -> bool {
    header.is_broadcast_start() && header.previous.is_none_or(|link| link.position < position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revocation_keeps_the_reason_of_an_undeclared_gap() {
        let mut events = EventQueue::default();
        let mut playhead = Playhead::new(Some(Position::new(15, 15)));
        playhead.record_release(1);
        playhead.skip_hole(Position::new(16, 0), GapReason::Unknown, &mut events);
        playhead.attribute_gap_to_revocation(&mut events);
        playhead.declare_skips(&mut events);
        assert!(playhead.take_unknown_gap());
    }
}
