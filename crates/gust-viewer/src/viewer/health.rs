//! Judges how well the media links follow the live edge.

use std::time::Duration;

use gust_wire::{Instant, Now};

use super::link::SILENCE_TIMEOUT;
use super::timeline::{Timeline, get_edge_distance, get_header_delay_ms};

/// Delay of the next header beyond its capture at which the media links are degraded. At about twice
/// that they are starved.
const DEGRADED_DELAY_MS: i64 = 700;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    /// Headers arrive steadily but late. One more relay is tried at a time.
    Degraded,
    /// A part, a header or a proof is overdue. A join starts so.
    Starved,
}

/// Returns the health, or `None` if there is no live edge. Missing parts count if the session `needs_parts`.
pub(super) fn judge_health(now: Now, timeline: &Timeline, needs_parts: bool) -> Option<Health> {
    let edge = (timeline.find_edge(now.instant))
        .filter(|edge| timeline.clock.is_fresh(now, &edge.header))?;
    let awaited = timeline.find_awaited(now).filter(|_| needs_parts);
    let part_duration = timeline.pace.part_duration();
    // Fresh headers do not end a search: only released parts do, and a trickle does not.
    let is_part_overdue = awaited.is_some_and(|slot| {
        let backlog = get_edge_distance(timeline, now.instant).saturating_sub(part_duration);
        timeline.last_header().is_none()
            || now.instant - timeline.released_at() >= part_duration + SILENCE_TIMEOUT
            || backlog.max(now.instant - slot.seen_at) >= SILENCE_TIMEOUT * 2
    });
    let delay_ms = get_header_delay_ms(timeline, now, &edge.header);
    let is_silent = now.instant - edge.seen_at >= part_duration + SILENCE_TIMEOUT;
    Some(match () {
        () if edge.header.flags.is_end && awaited.is_none() => Health::Healthy,
        () if is_part_overdue || is_silent || delay_ms >= DEGRADED_DELAY_MS * 2 => Health::Starved,
        () if delay_ms >= DEGRADED_DELAY_MS => Health::Degraded,
        () => Health::Healthy,
    })
}

/// Returns when silence would make the media links degraded or starved.
pub(super) fn get_silence_deadline(now: Now, timeline: &Timeline) -> Option<Instant> {
    let edge = timeline.find_edge(now.instant)?;
    let margin_ms = DEGRADED_DELAY_MS - get_header_delay_ms(timeline, now, &edge.header);
    let degraded_at =
        now.instant + Duration::from_millis(margin_ms.max(0) as u64).max(SILENCE_TIMEOUT / 4);
    Some(degraded_at.min(edge.seen_at + timeline.pace.part_duration() + SILENCE_TIMEOUT))
}
