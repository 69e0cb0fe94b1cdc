//! Relates the playback position to the live edge.

use std::time::Duration;

use gust_log::{PartHeader, Position};
use gust_wire::{Instant, Now};

use super::{BROADCAST_TIMEOUT, MEMORY_SEQUENCES, SKIP_AGE_MS, Timeline, entry};

/// Returns whether `position` is not in a later broadcast than the one that counts as live.
pub fn is_up_to_edge(timeline: &Timeline, now: Instant, position: Position) -> bool {
    timeline
        .find_edge(now)
        .is_some_and(|edge| position <= edge.position)
}

/// Returns whether the next missing part is too old for a source to supply.
pub fn is_far_behind(timeline: &Timeline, now: Now) -> bool {
    timeline
        .get_first_missing()
        .map_or(timeline.is_rewinding(), |missing| {
            timeline.is_lossless()
                && (timeline.is_rewinding() || !timeline.has_reached_end())
                && missing.sequence + MEMORY_SEQUENCES < get_edge_sequence(timeline, now)
                && !entry::is_after_newest_keyframe(timeline, now, missing)
        })
}

/// Returns the media time from the last released part to the edge.
pub fn get_edge_distance(timeline: &Timeline, now: Instant) -> Duration {
    let distance_ms = timeline
        .last_header()
        .zip(timeline.find_edge(now))
        .map(|(last, edge)| {
            edge.header
                .capture_time_ms
                .saturating_sub(last.capture_time_ms)
        });
    Duration::from_millis(distance_ms.unwrap_or(0))
}

/// Returns how long ago the successor of `head` was due to be signed: two part durations
/// after the capture of `head` began.
pub fn get_header_delay_ms(timeline: &Timeline, now: Now, head: &PartHeader) -> i64 {
    timeline.clock.estimate_age_ms(now, head) - 2 * timeline.pace.part_ms()
}

/// Returns whether the newest header was stale when it arrived, and its part would only be
/// skipped. Downloading such a feed keeps an overloaded network overloaded.
pub fn is_feed_useless(timeline: &Timeline, now: Now) -> bool {
    let is_needed = timeline.is_lossless() && timeline.next_position().is_some();
    timeline
        .find_edge(now.instant)
        .filter(|_| !is_needed)
        .is_some_and(|edge| {
            let held_ms = (now.instant - edge.seen_at).as_millis() as i64;
            let is_clock_known = now.instant - timeline.started_at() >= BROADCAST_TIMEOUT
                || !timeline
                    .clock
                    .needs_proof(now.instant, edge.header.broadcast);
            is_clock_known
                && timeline.clock.estimate_age_ms(now, &edge.header) - held_ms > SKIP_AGE_MS
        })
}

/// Returns the sequence of the live edge. A rewind must not stop at a stale head, which one relay
/// can choose, so it then goes by the wall clock.
fn get_edge_sequence(timeline: &Timeline, now: Now) -> u64 {
    let edge = timeline.find_edge(now.instant);
    let edge =
        edge.filter(|edge| !timeline.is_rewinding() || timeline.clock.is_fresh(now, &edge.header));
    edge.map_or(timeline.clock.get_unix_ms(now.instant) / 1000, |edge| {
        edge.position.sequence
    })
}

/// Returns whether the newest header is fresh, and no end marker.
pub fn is_running(timeline: &Timeline, now: Now) -> bool {
    (timeline.find_edge(now.instant))
        .is_some_and(|edge| !edge.header.flags.is_end && timeline.clock.is_fresh(now, &edge.header))
}
