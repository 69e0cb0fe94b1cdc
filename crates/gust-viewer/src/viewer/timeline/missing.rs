//! Finds the parts that are announced but have not arrived.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;
use gust_wire::schedule::Want;
use gust_wire::{Instant, Now};

use super::{Slot, Timeline, get_broadcast_start};
use crate::{Gap, GapReason};

/// Segments before a known header that are listed one by one. Earlier ones form one range.
const MAX_SPLIT_SEQUENCES: u64 = 5;
/// A missing part this far behind the edge is more than a transfer in progress.
const MIN_BACKLOG: Duration = Duration::from_millis(1200);

impl Timeline {
    /// Returns what is missing between the next position, or the entry point, and the live edge.
    pub fn list_wants(&self, now: Now) -> Vec<Want> {
        let mut ranges: Vec<Want> = Vec::new();
        let first = self.next.or_else(|| self.find_entry_target(now));
        let Some((mut expected, edge)) = first.zip(self.find_edge(now.instant)) else {
            return ranges;
        };
        let mut is_adjacent = false;
        let slots = self.window.iter_from(expected);
        for slot in slots.take_while(|slot| slot.position <= edge.position) {
            let own = slot
                .delivery
                .is_none()
                .then_some(slot.position..=slot.position);
            for positions in split_hole(expected, slot).chain(own) {
                ranges.push(Want {
                    positions,
                    announced_at: self.get_announcement_time(now.instant, slot.position),
                    length: self.measure_part(&slot.header),
                    duration: self.pace.get_media_duration(slot.header.length),
                    is_adjacent: std::mem::replace(&mut is_adjacent, true),
                });
            }
            is_adjacent &= slot.delivery.is_none();
            expected = slot.header.next_position();
        }
        // In a join each new keyframe moves the entry point, which must not restart the timeout.
        if self.next.is_none()
            && let Some(first) = ranges.first_mut()
        {
            let announced = self.iter_eligible(now).map(|slot| slot.seen_at);
            first.announced_at = announced.fold(first.announced_at, Instant::min);
        }
        ranges
    }

    pub fn holds_next_part(&self) -> bool {
        self.get_first_missing() > self.next
    }

    /// Returns whether live play awaits a part and is well behind the edge.
    pub fn has_backlog(&self, now: Now) -> bool {
        !self.is_rewinding
            && self.get_edge_distance(now.instant) >= MIN_BACKLOG
            && self.find_awaited(now).is_some()
    }

    /// Returns the media time from the last released part to the edge.
    pub fn get_edge_distance(&self, now: Instant) -> Duration {
        let distance_ms = self
            .last
            .as_ref()
            .zip(self.find_edge(now))
            .map(|(last, edge)| {
                edge.header
                    .capture_time_ms
                    .saturating_sub(last.capture_time_ms)
            });
        Duration::from_millis(distance_ms.unwrap_or(0))
    }

    /// Returns when a header at or after `position`, of the same broadcast, first arrived.
    pub fn get_announcement_time(&self, now: Instant, position: Position) -> Instant {
        let mut slots = self.window.iter_from(position).peekable();
        let broadcast = slots.peek().map(|slot| slot.header.broadcast);
        slots
            .take_while(|slot| Some(slot.header.broadcast) == broadcast)
            .fold(now, |earliest, slot| earliest.min(slot.seen_at))
    }

    /// Returns where a relay should start pushing, or `None` for its newest keyframe.
    pub fn find_push_start(&self, now: Now) -> Option<Position> {
        let edge = self.find_edge(now.instant);
        let is_current =
            self.is_lossless() || edge.is_some_and(|edge| !self.is_late(now, &edge.header));
        self.get_frontier(now.instant).filter(|_| is_current)
    }

    /// Returns the earliest announcement that shows that a part which is needed next exists.
    pub fn find_awaited(&self, now: Now) -> Option<&Slot> {
        let Some(missing) = self.get_first_missing() else {
            let (entry, slot) = self.iter_entries(now).next()?;
            let mut later = self.window.iter_from(entry);
            let has_entry = |slot: &Slot| {
                slot.delivery.is_some() && slot.position == self.get_playable_keyframe(&slot.header)
            };
            return (!later.any(has_entry)).then_some(slot);
        };
        let slot = self.window.iter_from(missing).next()?;
        let running_head = self.find_running_head(now.instant);
        running_head
            .is_none_or(|head| head.position >= missing)
            .then_some(slot)
    }

    /// Returns the position after the highest part that has arrived, where a source continues.
    fn get_frontier(&self, now: Instant) -> Option<Position> {
        let highest = self.iter_held(now).next_back();
        highest
            .map(|slot| slot.header.next_position())
            .or(self.next)
    }

    /// Returns the slots with unreleased parts, up to the live edge.
    fn iter_held(&self, now: Instant) -> impl DoubleEndedIterator<Item = &Slot> {
        let next = self.next.filter(|_| self.window.has_parts());
        let edge = next
            .and_then(|_| self.find_edge(now))
            .map(|edge| edge.position);
        let slots = next
            .into_iter()
            .flat_map(|next| self.window.iter_from(next));
        slots.filter(move |slot| slot.delivery.is_some() && Some(slot.position) <= edge)
    }

    /// Returns the first position from the next one on whose part has not arrived.
    pub fn get_first_missing(&self) -> Option<Position> {
        let mut position = self.next?;
        for slot in self.window.iter_from(position) {
            if slot.position != position || slot.delivery.is_none() {
                break;
            }
            position = slot.header.next_position();
        }
        Some(position)
    }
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
