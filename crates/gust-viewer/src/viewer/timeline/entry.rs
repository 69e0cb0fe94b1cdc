//! Finds where live play can begin: at a join, and after a revocation.

use std::time::Duration;

use gust_log::{PartHeader, Position, SignedHeader};
use gust_wire::Now;

use super::{MAX_JOIN_DURATION, Slot, Timeline, get_broadcast_start, get_keyframe};
use crate::Playback;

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

/// Returns the entry point of a recording whose join is slow: the one that it was shown in time, or else the time of
/// its start.
pub(super) fn find_first_entry(timeline: &Timeline, now: Now) -> Option<Position> {
    let joined_at = timeline.started_at() + MAX_JOIN_DURATION;
    let slot = iter_eligible(timeline, now).max_by_key(|slot| slot.seen_at < joined_at)?;
    let entry = get_entry(timeline, now, &slot.header);
    let start = timeline.get_session_start(now, timeline.clock.estimate_time_ms(now, &slot.header));
    Some(match slot.seen_at < joined_at {
        true => entry,
        false => entry.min(start).max(get_broadcast_start(&slot.header)),
    })
}

/// Returns whether a thief has led the session to `position`, far ahead of the streamer's broadcast.
pub(super) fn is_ahead_of_stream(timeline: &Timeline, now: Now, position: Position) -> bool {
    (iter_eligible(timeline, now).last())
        .is_some_and(|slot| is_far_ahead(timeline, now, position, &slot.header))
}

/// Returns the entry point to fetch: one whose part has arrived, else the newest.
pub(super) fn find_entry_target(timeline: &Timeline, now: Now) -> Option<Position> {
    find_held_entry(timeline, now).or_else(|| Some(iter_entries(timeline, now).last()?.0))
}

/// Returns whether `position` is at or after some entry point.
pub(super) fn is_after_entry(timeline: &Timeline, now: Now, position: Position) -> bool {
    iter_entries(timeline, now).any(|(entry, _)| entry <= position)
}

/// Returns whether play cannot begin because the newest keyframe has left the relays' memory.
pub fn is_awaiting_old_keyframe(timeline: &Timeline, now: Now) -> bool {
    timeline.next_position().is_none()
        && find_held_entry(timeline, now).is_none()
        && timeline.window.head().is_some_and(|head| {
            head.position.sequence - get_keyframe(&head.header).sequence >= MAX_KEYFRAME_SEQUENCES
        })
}

/// Returns whether relays still hold `position` for a live join.
pub(super) fn is_after_newest_keyframe(timeline: &Timeline, now: Now, position: Position) -> bool {
    let edge = iter_eligible(timeline, now).last();
    edge.is_some_and(|edge| get_keyframe(&edge.header) <= position)
}

pub(super) fn find_held_entry(timeline: &Timeline, now: Now) -> Option<Position> {
    iter_entries(timeline, now)
        .map(|(entry, _)| entry)
        .find(|&entry| {
            let slot = timeline.window.get_slot(entry);
            slot.is_some_and(|slot| slot.delivery.is_some())
        })
}

/// Returns the positions at which live play may begin, each with the fresh header that names it.
pub(super) fn iter_entries(
    timeline: &Timeline,
    now: Now,
) -> impl Iterator<Item = (Position, &Slot)> {
    let slots = iter_eligible(timeline, now);
    let newest_ms = slots.clone().map(|slot| slot.header.capture_time_ms).max();
    let is_overdue = slots
        .clone()
        .any(|slot| now.instant - slot.seen_at >= PROMPT_ENTRY_TIMEOUT);
    let max_age_ms = MAX_ENTRY_AGE_MS * (1 + u64::from(is_overdue));
    slots
        .filter(move |slot| Some(slot.header.capture_time_ms + max_age_ms) >= newest_ms)
        .map(move |slot| (get_entry(timeline, now, &slot.header), slot))
        .filter(move |(entry, slot)| {
            timeline
                .playhead
                .uncovered_position()
                .is_none_or(|uncovered| {
                    let entry_slot = timeline.window.get_slot(*entry);
                    *entry >= uncovered
                        && entry_slot.is_none_or(|slot| !timeline.playhead.is_splice(&slot.header))
                        || is_far_ahead(timeline, now, uncovered, &slot.header)
                })
        })
}

/// Returns the fresh headers of the broadcasts that live play may enter.
pub(super) fn iter_eligible(timeline: &Timeline, now: Now) -> impl Iterator<Item = &Slot> + Clone {
    timeline
        .window
        .iter_from(get_first_eligible(timeline, now))
        .filter(move |slot| !timeline.is_rewinding() && timeline.clock.is_fresh(now, &slot.header))
}

/// Returns whether `position` is ahead of both `header` and its clock by more than
/// `MAX_WAIT_SEQUENCES`. Only a thief signs such a position, so the streamer's are never repeated.
fn is_far_ahead(timeline: &Timeline, now: Now, position: Position, header: &PartHeader) -> bool {
    let age_ms = timeline.clock.estimate_age_ms(now, header).max(0) as u64;
    let clock_sequence = (header.capture_time_ms + age_ms) / 1000;
    clock_sequence.max(header.position.sequence) + MAX_WAIT_SEQUENCES < position.sequence
}

/// Returns the start of the broadcast if the session was waiting for it, else the keyframe.
fn get_entry(timeline: &Timeline, now: Now, header: &SignedHeader) -> Position {
    let start = get_broadcast_start(header);
    let sequence_count = header.position.sequence - start.sequence;
    let waited_seconds = (now.instant - timeline.started_at()).as_secs();
    let is_over = timeline.release_limit.is_some()
        || (timeline.window.head()).is_some_and(|head| head.header.flags.is_end);
    let was_waiting = match timeline.playback {
        // After an outage over a revocation, a pipe resumes at the live edge of a show that continues.
        Playback::Streamed if timeline.has_released() && !is_over => {
            sequence_count <= MAX_WAIT_SEQUENCES
        }
        Playback::Lossless | Playback::Streamed => sequence_count <= waited_seconds + 1,
        Playback::Paced | Playback::Reported => sequence_count <= waited_seconds.min(1),
    };
    if was_waiting && timeline.playhead.uncovered_position() <= Some(start) {
        start
    } else {
        get_playable_keyframe(timeline, header)
    }
}

/// Returns the position of `header` if the playing rendition has a keyframe there, and otherwise the
/// stream's keyframe.
pub(super) fn get_playable_keyframe(timeline: &Timeline, header: &SignedHeader) -> Position {
    match timeline.renditions.is_keyframe(header) {
        true => header.position,
        false => get_keyframe(header),
    }
}

/// Returns the position after the newest broadcast that had ended before the session or its raid began.
pub(super) fn get_first_eligible(timeline: &Timeline, now: Now) -> Position {
    let mut headers = timeline
        .window
        .iter_from(Position::default())
        .map(|slot| &slot.header);
    let end = headers.rfind(|header| {
        header.flags.is_end
            && (timeline.start.get_raid_sequence())
                .is_none_or(|sequence| header.position.sequence < sequence)
            && header.capture_time_ms
                < timeline
                    .start
                    .get_start_ms(now, timeline.clock.estimate_time_ms(now, header))
    });
    end.map(|end| end.next_position()).unwrap_or_default()
}
