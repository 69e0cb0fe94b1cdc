//! Chooses where live play begins: at a join, and after a revocation.

use std::time::Duration;

use gust_log::{BroadcastId, PartHeader, Position, SignedHeader, VerifiedHeader};
use gust_wire::Now;

use super::{
    EventQueue, FRESH_AGE_MS, MIN_CLOCK_OFFSET_MS, Slot, Timeline, get_broadcast_start,
    get_keyframe,
};
use crate::{GapReason, Playback};

/// An entry point counts only if a header this close to the newest one names it, so that a replay
/// cannot start the session seconds behind.
const MAX_ENTRY_AGE_MS: u64 = 1000;
/// Once parts have been announced for this long, twice that age is accepted. On a long path each
/// requested entry point would otherwise be too old when it arrives.
const PROMPT_ENTRY_TIMEOUT: Duration = Duration::from_secs(2);
/// After a revocation, the viewer waits this many sequences for the new key to pass the revoked
/// one's position. Beyond that it goes back.
const MAX_WAIT_SEQUENCES: u64 = 5;
/// Relays hold the parts from the newest keyframe on for this long.
const MAX_KEYFRAME_SEQUENCES: u64 = 30;
/// A recording whose join takes longer begins at the time of its start, instead of at the live edge.
const MAX_JOIN_DURATION: Duration = Duration::from_secs(1);
/// A wall clock that is up to this slow does not make a show from before the session's start count as later.
const MAX_SLOW_CLOCK_MS: u64 = 24 * 3600 * 1000;

/// What a session takes over from the one whose raid it follows.
#[derive(Debug)]
pub struct RaidEntry {
    /// The sequence of the notice.
    pub sequence: u64,
    /// The last part of this channel that played before an earlier raid left it.
    pub left_part: Option<(BroadcastId, Position)>,
}

impl Timeline {
    /// Returns whether the part of `header` is not after the last that played before a raid left the channel.
    pub(super) fn is_played_before_raid(&self, header: &PartHeader) -> bool {
        let left_part = self.raid_entry.as_ref().and_then(|entry| entry.left_part);
        left_part.is_some_and(|(broadcast, position)| {
            header.broadcast == broadcast && header.position <= position
        })
    }

    /// Returns whether `header` would be the first part since the return, and needs a keyframe from before it.
    pub(super) fn is_undecodable_after_raid(&self, header: &SignedHeader) -> bool {
        (self.last.as_ref()).is_some_and(|last| self.is_played_before_raid(last))
            && header.keyframe.is_some()
            && self.get_playable_keyframe(header) < header.position
    }

    /// Picks the first entry point whose part has arrived. A broadcast's start is awaited.
    pub(super) fn choose_entry(&mut self, now: Now) -> Option<Position> {
        let (entry, slot) = self.iter_entries(now).next()?;
        if entry == get_broadcast_start(&slot.header) && !self.playback.is_player() {
            self.next = Some(entry);
            return self.next;
        }
        self.find_held_entry(now)
    }

    /// Fixes the entry point of a recording whose join is slow, so that it keeps up with the parts until it
    /// may play them. That is the one that it was shown in time, or else the time of its start.
    pub fn retain_first_entry(&mut self, now: Now) {
        let joined_at = self.started_at + MAX_JOIN_DURATION;
        if !self.is_waiting_recording() || self.next.is_some() || now.instant < joined_at {
            return;
        }
        let slots = self.iter_eligible(now);
        self.next = slots
            .max_by_key(|slot| slot.seen_at < joined_at)
            .map(|slot| {
                let entry = self.get_entry(now, &slot.header);
                let start = self.get_session_start(now, self.estimate_time_ms(now, &slot.header));
                match slot.seen_at < joined_at {
                    true => entry,
                    false => entry.min(start).max(get_broadcast_start(&slot.header)),
                }
            });
    }

    /// Moves a recording that has released nothing back to the time of its own start, if it has missed
    /// video since. `newest` is the highest unrevoked header, which may be stale or expired. A pipe goes
    /// back only if that ends the show, since it then gets no entry point.
    pub fn enter_missed_broadcast(&mut self, now: Now, newest: Option<&SignedHeader>) {
        let is_waiting_pipe =
            self.playback == Playback::Streamed && !self.is_rewinding && self.uncovered.is_none();
        let Some(newest) = newest
            .filter(|newest| self.is_waiting_recording() || is_waiting_pipe && newest.flags.is_end)
        else {
            return;
        };
        let broadcast_start = get_broadcast_start(newest);
        if let Some(slot) = self.window.get_slot(broadcast_start) {
            self.enter_linked_broadcast(now, &slot.header.clone());
        }
        let start = self.get_session_start(now, self.estimate_time_ms(now, newest));
        let has_missed = self.clock.estimate_age_ms(now, newest) > *FRESH_AGE_MS.end()
            && (broadcast_start >= start || newest.position.sequence > start.sequence + 1);
        if self.next.is_none() && has_missed {
            (self.next, self.uncovered) = (Some(start), Some(start));
            self.starts_at_keyframe = true;
        }
    }

    /// The same if `header` starts a broadcast, and links to such video. Returns whether the position moved.
    pub fn enter_linked_broadcast(&mut self, now: Now, header: &PartHeader) -> bool {
        let start = self.get_session_start(now, self.estimate_time_ms(now, header));
        let has_missed = self.is_waiting_recording()
            && header.is_broadcast_start()
            && (header.previous).is_some_and(|link| link.position.sequence > start.sequence + 1);
        if has_missed {
            (self.next, self.uncovered) = (Some(start), Some(start));
        }
        has_missed
    }

    /// The same after a revocation or an outage, when relays may announce no header of the missed video.
    pub fn enter_unannounced_broadcast(&mut self, now: Now) {
        if self.is_waiting_recording() && now.instant - self.started_at >= MAX_JOIN_DURATION {
            let start = self.get_session_start(now, self.clock.get_unix_ms(now.instant));
            (self.next, self.uncovered) = (Some(start), Some(start));
        }
    }

    /// Makes a pipe that was behind at a revocation search the archive, where a vouched end may follow.
    pub fn enter_revoked_backlog(&mut self) {
        if self.playback == Playback::Streamed && self.may_be_behind && self.uncovered.is_some() {
            (self.next, self.has_ended_backlog) = (self.next.or(self.uncovered), true);
        }
    }

    /// Returns a pipe from the backlog of a show that seemed over to the live edge, once a broadcast runs or
    /// relays may not have shown one (`is_carried` is false). A delayed raid keeps it in the backlog.
    pub fn leave_ended_backlog(&mut self, now: Now, is_carried: bool) {
        let is_running =
            |head: &Slot| !head.header.flags.is_end && self.is_fresh(now, &head.header);
        if self.has_ended_backlog
            && self.release_limit.is_none()
            && (!is_carried || self.window.head().is_some_and(is_running))
        {
            self.has_ended_backlog = false;
            if self.is_stopped_by_revocation() && !self.is_rewinding && !self.is_reader_behind {
                (self.next, self.gap_reason) = (None, GapReason::Revoked);
            }
        }
    }

    /// Continues a session that has yet to reach `end`, which no entry point can follow. A pipe fetches the rest.
    /// A player skips it if a revocation has left it without a position.
    pub fn enter_ended_broadcast(&mut self, end: &VerifiedHeader, events: &mut EventQueue) {
        if self.uncovered.is_none_or(|first| first > end.position) {
            return;
        }
        if self.playback == Playback::Streamed {
            self.record_backlog();
            self.enter_revoked_backlog();
        } else if self.playback.is_player() && self.next.is_none() {
            self.skip_to(end.next_position(), GapReason::Revoked);
            self.skip_end(end.clone(), events);
        }
    }

    /// The same as [`Self::enter_unannounced_broadcast`] once the channel has seemed offline for longer than the clock can be wrong, since no relay
    /// announces a broadcast that reached only the archive. Nothing up to `newest` was missed.
    pub fn enter_offline_channel(&mut self, now: Now, newest: Option<&SignedHeader>) {
        if self.is_waiting_recording()
            && self.next.is_none()
            && (now.instant - self.started_at).as_secs() > gust_log::CLOCK_TOLERANCE_SECONDS
        {
            let start = self.get_session_start(now, self.clock.get_unix_ms(now.instant));
            self.next = Some(start).max(newest.map(|header| header.next_position()));
            self.uncovered = self.next;
        }
    }

    /// Moves a recording that would begin with `header` back to the keyframe without which that part cannot
    /// be decoded. Returns whether the position moved.
    pub fn enter_at_keyframe(&mut self, header: &SignedHeader) -> bool {
        let keyframe = get_keyframe(header);
        let has_moved = self.starts_at_keyframe
            && !self.has_released()
            && self.uncovered.or(self.next) == Some(header.position)
            && !self.renditions.is_keyframe(header)
            && keyframe < header.position;
        if has_moved {
            (self.next, self.uncovered) = (Some(keyframe), Some(keyframe));
        }
        has_moved
    }

    /// Sets the `start` of a rewind by a duration. It may precede the show, which is no gap.
    pub fn enter_by_offset(&mut self, start: Position) {
        (self.next, self.uncovered) = (Some(start), Some(start));
    }

    fn is_waiting_recording(&self) -> bool {
        self.playback == Playback::Lossless && !self.is_rewinding && self.uncovered.is_none()
    }

    /// Returns the segment in which the session started, by a clock that now reads `time_ms`.
    pub fn get_session_start(&self, now: Now, time_ms: u64) -> Position {
        Position::new(self.get_start_ms(now, time_ms) / 1000, 0)
    }

    fn get_start_ms(&self, now: Now, time_ms: u64) -> u64 {
        let session_ms = (now.instant - self.started_at).as_millis() as u64;
        (self.corrected_start_ms).unwrap_or(time_ms.saturating_sub(session_ms))
    }

    /// Dates the session's start by relays whose clocks are `offset_ms` ahead of the wall clock. An
    /// offline channel has no freshness proof that could. Returns whether the next position moved.
    pub fn correct_start_time(&mut self, now: Now, offset_ms: i64) -> bool {
        let max_offset_ms = match offset_ms > 0 {
            true => MAX_SLOW_CLOCK_MS,
            false => gust_log::CLOCK_TOLERANCE_SECONDS * 1000,
        };
        let offsets_ms = MIN_CLOCK_OFFSET_MS..=max_offset_ms;
        let wall_ms = self.clock.get_unix_ms(now.instant);
        let previous_start = Some(self.get_session_start(now, wall_ms));
        self.corrected_start_ms = None;
        if offsets_ms.contains(&offset_ms.unsigned_abs()) {
            let time_ms = now.unix_ms.saturating_add_signed(offset_ms);
            self.corrected_start_ms = Some(self.get_start_ms(now, time_ms));
        }
        let start = Some(self.get_session_start(now, wall_ms));
        let has_moved = !self.is_rewinding
            && self.uncovered == previous_start
            && start
                .zip(previous_start)
                .is_some_and(|(new, old)| new.sequence.abs_diff(old.sequence) > 1);
        if has_moved {
            (self.next, self.uncovered) = (start, start);
        }
        has_moved
    }

    /// Returns whether a thief has led the session to `position`, far ahead of the streamer's broadcast.
    pub(super) fn is_ahead_of_stream(&self, now: Now, position: Position) -> bool {
        (self.iter_eligible(now).last())
            .is_some_and(|slot| self.is_far_ahead(now, position, &slot.header))
    }

    /// Returns the entry point to fetch: one whose part has arrived, else the newest.
    pub(super) fn find_entry_target(&self, now: Now) -> Option<Position> {
        self.find_held_entry(now)
            .or_else(|| Some(self.iter_entries(now).last()?.0))
    }

    /// Returns whether `position` is at or after some entry point.
    pub fn is_after_entry(&self, now: Now, position: Position) -> bool {
        self.iter_entries(now).any(|(entry, _)| entry <= position)
    }

    /// Returns whether play cannot begin because the newest keyframe has left the relays' memory.
    pub fn is_awaiting_old_keyframe(&self, now: Now) -> bool {
        self.next.is_none()
            && self.find_held_entry(now).is_none()
            && self.window.head().is_some_and(|head| {
                head.position.sequence - get_keyframe(&head.header).sequence
                    >= MAX_KEYFRAME_SEQUENCES
            })
    }

    /// Passes an end marker that is signed while the session waits for a keyframe, since none can follow.
    pub(super) fn end_without_entry(&mut self, now: Now) {
        if let Some(head) = self.window.head().filter(|head| head.header.flags.is_end)
            && self.playback != Playback::Lossless
            && !self.is_rewinding
            && self.uncovered.is_none()
            && head.position >= self.get_first_eligible(now)
            && self.is_awaiting_old_keyframe(now)
        {
            self.advance_past(head.header.clone());
        }
    }

    /// Returns whether relays still hold `position` for a live join.
    pub fn is_after_newest_keyframe(&self, now: Now, position: Position) -> bool {
        let edge = self.iter_eligible(now).last();
        edge.is_some_and(|edge| get_keyframe(&edge.header) <= position)
    }

    fn find_held_entry(&self, now: Now) -> Option<Position> {
        self.iter_entries(now)
            .map(|(entry, _)| entry)
            .find(|&entry| {
                let slot = self.window.get_slot(entry);
                slot.is_some_and(|slot| slot.delivery.is_some())
            })
    }

    /// Returns the positions at which live play may begin, each with the fresh header that names it.
    pub(super) fn iter_entries(&self, now: Now) -> impl Iterator<Item = (Position, &Slot)> {
        let slots = self.iter_eligible(now);
        let newest_ms = slots.clone().map(|slot| slot.header.capture_time_ms).max();
        let is_overdue = slots
            .clone()
            .any(|slot| now.instant - slot.seen_at >= PROMPT_ENTRY_TIMEOUT);
        let max_age_ms = MAX_ENTRY_AGE_MS * (1 + u64::from(is_overdue));
        slots
            .filter(move |slot| Some(slot.header.capture_time_ms + max_age_ms) >= newest_ms)
            .map(move |slot| (self.get_entry(now, &slot.header), slot))
            .filter(move |(entry, slot)| {
                self.uncovered.is_none_or(|uncovered| {
                    let entry_slot = self.window.get_slot(*entry);
                    *entry >= uncovered
                        && entry_slot.is_none_or(|slot| !self.is_splice(&slot.header))
                        || self.is_far_ahead(now, uncovered, &slot.header)
                })
            })
    }

    /// Returns the fresh headers of the broadcasts that live play may enter.
    pub(super) fn iter_eligible(&self, now: Now) -> impl Iterator<Item = &Slot> + Clone {
        self.window
            .iter_from(self.get_first_eligible(now))
            .filter(move |slot| !self.is_rewinding && self.is_fresh(now, &slot.header))
    }

    /// Returns whether `position` is ahead of both `header` and its clock by more than
    /// `MAX_WAIT_SEQUENCES`. Only a thief signs such a position, so the streamer's are never repeated.
    fn is_far_ahead(&self, now: Now, position: Position, header: &PartHeader) -> bool {
        let age_ms = self.clock.estimate_age_ms(now, header).max(0) as u64;
        let clock_sequence = (header.capture_time_ms + age_ms) / 1000;
        clock_sequence.max(header.position.sequence) + MAX_WAIT_SEQUENCES < position.sequence
    }

    /// Returns the start of the broadcast if the session was waiting for it, else the keyframe.
    fn get_entry(&self, now: Now, header: &SignedHeader) -> Position {
        let start = get_broadcast_start(header);
        let sequence_count = header.position.sequence - start.sequence;
        let waited_seconds = (now.instant - self.started_at).as_secs();
        let is_over = self.release_limit.is_some()
            || (self.window.head()).is_some_and(|head| head.header.flags.is_end);
        let was_waiting = match self.playback {
            // After an outage over a revocation, a pipe resumes at the live edge of a show that continues.
            Playback::Streamed if self.has_released() && !is_over => {
                sequence_count <= MAX_WAIT_SEQUENCES
            }
            Playback::Lossless | Playback::Streamed => sequence_count <= waited_seconds + 1,
            Playback::Paced | Playback::Reported => sequence_count <= waited_seconds.min(1),
        };
        if was_waiting && self.uncovered <= Some(start) {
            start
        } else {
            self.get_playable_keyframe(header)
        }
    }

    /// Returns the position of `header` if the playing rendition has a keyframe there, and otherwise the
    /// stream's keyframe.
    pub(super) fn get_playable_keyframe(&self, header: &SignedHeader) -> Position {
        match self.renditions.is_keyframe(header) {
            true => header.position,
            false => get_keyframe(header),
        }
    }

    /// Returns the position after the newest broadcast that had ended before the session or its raid began.
    fn get_first_eligible(&self, now: Now) -> Position {
        let mut headers = self
            .window
            .iter_from(Position::default())
            .map(|slot| &slot.header);
        let end = headers.rfind(|header| {
            header.flags.is_end
                && (self.raid_entry.as_ref())
                    .is_none_or(|entry| header.position.sequence < entry.sequence)
                && header.capture_time_ms
                    < self.get_start_ms(now, self.estimate_time_ms(now, header))
        });
        end.map(|end| end.next_position()).unwrap_or_default()
    }
}
