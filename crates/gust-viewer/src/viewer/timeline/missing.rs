//! Lists the parts that are announced but have not arrived.

use std::ops::RangeInclusive;

use gust_log::Position;
use gust_wire::schedule::Want;
use gust_wire::{Instant, Now};

use super::entry::{find_entry_target, iter_eligible};
use super::late::is_late;
use super::{Slot, Timeline, get_broadcast_start};
use crate::{Gap, GapReason};

/// Segments before a known header that are listed one by one. Earlier ones form one range.
const MAX_SPLIT_SEQUENCES: u64 = 5;

/// Returns what is missing between the next position, or the entry point, and the live edge.
pub fn list_wants(timeline: &Timeline, now: Now) -> Vec<Want> {
    let mut ranges: Vec<Want> = Vec::new();
    let first = timeline
        .next_position()
        .or_else(|| find_entry_target(timeline, now));
    let Some((mut expected, edge)) = first.zip(timeline.find_edge(now.instant)) else {
        return ranges;
    };
    let mut is_adjacent = false;
    let slots = timeline.window.iter_from(expected);
    for slot in slots.take_while(|slot| slot.position <= edge.position) {
        let own = slot
            .delivery
            .is_none()
            .then_some(slot.position..=slot.position);
        for positions in split_hole(expected, slot).chain(own) {
            ranges.push(Want {
                positions,
                announced_at: timeline
                    .window
                    .get_announcement_time(now.instant, slot.position),
                length: timeline.measure_part(&slot.header),
                duration: timeline.pace.get_media_duration(slot.header.length),
                is_adjacent: std::mem::replace(&mut is_adjacent, true),
            });
        }
        is_adjacent &= slot.delivery.is_none();
        expected = slot.header.next_position();
    }
    // In a join each new keyframe moves the entry point, which must not restart the timeout.
    if timeline.next_position().is_none()
        && let Some(first) = ranges.first_mut()
    {
        let announced = iter_eligible(timeline, now).map(|slot| slot.seen_at);
        first.announced_at = announced.fold(first.announced_at, Instant::min);
    }
    ranges
}

/// Returns where a relay should start pushing, or `None` for its newest keyframe.
pub fn find_push_start(timeline: &Timeline, now: Now) -> Option<Position> {
    let edge = timeline.find_edge(now.instant);
    let is_current =
        timeline.is_lossless() || edge.is_some_and(|edge| !is_late(timeline, now, &edge.header));
    get_frontier(timeline, now.instant).filter(|_| is_current)
}

/// Returns the position after the highest part that has arrived, where a source continues.
fn get_frontier(timeline: &Timeline, now: Instant) -> Option<Position> {
    let highest = iter_held(timeline, now).next_back();
    highest
        .map(|slot| slot.header.next_position())
        .or(timeline.next_position())
}

/// Returns the slots with unreleased parts, up to the live edge.
fn iter_held(timeline: &Timeline, now: Instant) -> impl DoubleEndedIterator<Item = &Slot> {
    let next = timeline
        .next_position()
        .filter(|_| timeline.window.has_parts());
    let edge = next
        .and_then(|_| timeline.find_edge(now))
        .map(|edge| edge.position);
    let slots = next
        .into_iter()
        .flat_map(|next| timeline.window.iter_from(next));
    slots.filter(move |slot| slot.delivery.is_some() && Some(slot.position) <= edge)
}

/// Returns the ranges from `first` up to the part of `following`, cut at the ends of segments.
fn split_hole(first: Position, following: &Slot) -> impl Iterator<Item = RangeInclusive<Position>> {
    let header = &following.header;
    let last = if header.is_broadcast_start() {
        header
            .previous
            .map_or(Position::default(), |link| link.position)
    } else {
        Gap::from_range(first..following.position, GapReason::Unavailable).last
    };
    // The sequences between two broadcasts do not exist, so they get no range of their own.
    let first_end = last
        .sequence
        .saturating_sub(MAX_SPLIT_SEQUENCES)
        .max(get_broadcast_start(header).sequence.min(last.sequence))
        .max(first.sequence);
    (first_end..=last.sequence)
        .map(move |sequence| {
            let start = if sequence == first_end {
                first
            } else {
                Position::new(sequence, 0)
            };
            start..=last.min(Position::new(sequence, Gap::END_OF_SEGMENT))
        })
        .filter(|positions| !positions.is_empty())
}
