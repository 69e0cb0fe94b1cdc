//! Finds where a live player continues when its next part is late.

use std::time::Duration;

use gust_log::{PartHeader, Position};
use gust_wire::{Instant, Now};

use super::{HOLE_TIMEOUT, SKIP_AGE_MS, Slot, Timeline, get_keyframe};

/// The [`HOLE_TIMEOUT`] of a player that is this far behind, since `SKIP_AGE_MS` would soon cost it all that it holds.
const URGENT_HOLE_TIMEOUT: Duration = Duration::from_millis(300);
const URGENT_AGE_MS: i64 = 4200;

/// Returns the keyframe to which the player skips from `next`. `following` is the first known header from there on.
pub(super) fn find_skip(
    timeline: &Timeline,
    now: Now,
    next: Position,
    following: &Slot,
) -> Option<Position> {
    find_switch_keyframe(timeline, next)
        .or_else(|| find_held_keyframe(timeline, now, following))
        .or_else(|| find_skip_target(timeline, now, next))
        .filter(|&keyframe| keyframe > next)
}

/// Returns the keyframe of a new rendition, once its part is held.
fn find_switch_keyframe(timeline: &Timeline, next: Position) -> Option<Position> {
    let last = timeline
        .last_header()
        .filter(|_| timeline.is_awaiting_keyframe())?;
    let keyframe = timeline.window.iter_from(next).find(|slot| {
        slot.header.broadcast == last.broadcast && timeline.renditions.is_keyframe(&slot.header)
    })?;
    keyframe.delivery.is_some().then_some(keyframe.position)
}

/// Returns the first held keyframe if a player has waited too long for the parts up to `following`.
/// The hole is then probably upstream of every relay.
fn find_held_keyframe(timeline: &Timeline, now: Now, following: &Slot) -> Option<Position> {
    if timeline.next_position() == Some(following.position) && following.delivery.is_some() {
        return None;
    }
    let last = timeline.last_header().filter(|_| !timeline.is_lossless())?;
    let is_urgent = timeline.clock.estimate_age_ms(now, last) > URGENT_AGE_MS;
    let timeout = if is_urgent {
        URGENT_HOLE_TIMEOUT
    } else {
        HOLE_TIMEOUT
    };
    if now.instant - timeline.advanced_at < timeout {
        return None;
    }
    let keyframe = timeline.window.iter_from(following.position).find(|slot| {
        slot.delivery
            .as_ref()
            .is_some_and(|delivery| now.instant - delivery.received_at >= timeout)
            && slot.header.broadcast == last.broadcast
            && slot.position == get_keyframe(&slot.header)
            && timeline.clock.is_fresh(now, &slot.header)
    });
    keyframe.map(|slot| slot.position)
}

/// Returns the newest keyframe if a player has waited too long for `next`.
fn find_skip_target(timeline: &Timeline, now: Now, next: Position) -> Option<Position> {
    let last = timeline.last_header()?;
    let is_late = match timeline.window.get_slot(next) {
        Some(slot) if slot.delivery.is_some() && !timeline.playback.is_player() => return None,
        Some(slot) => is_late(timeline, now, &slot.header),
        // After a skip, `last` no longer dates the part.
        None if timeline.playhead.is_skipping() => {
            now.instant - timeline.advanced_at >= HOLE_TIMEOUT
        }
        None => is_late(timeline, now, last),
    };
    if timeline.is_lossless() || !(is_late || is_stale_target(timeline, now.instant, next)) {
        return None;
    }
    let mut slots = timeline.window.iter_from(next);
    let head = slots.rfind(|slot| timeline.clock.is_fresh(now, &slot.header))?;
    Some(get_keyframe(&head.header))
}

/// Returns whether a skip chose `target` while headers were held up, and they have since caught up.
fn is_stale_target(timeline: &Timeline, now: Instant, target: Position) -> bool {
    timeline.playhead.is_skipping()
        && timeline.get_first_missing() == Some(target)
        && timeline.find_edge(now).is_some_and(|edge| {
            let distance = edge.position.sequence.saturating_sub(target.sequence);
            Duration::from_secs(distance) >= now - timeline.advanced_at + HOLE_TIMEOUT
        })
}

/// Returns whether a player skips the part of `header` instead of waiting for it.
pub(super) fn is_late(timeline: &Timeline, now: Now, header: &PartHeader) -> bool {
    timeline.clock.estimate_age_ms(now, header) > SKIP_AGE_MS
}
