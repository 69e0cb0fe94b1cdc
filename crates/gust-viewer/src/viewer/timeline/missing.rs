//! Finds the parts that are announced but have not arrived.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;
use gust_wire::{Instant, Now};

use super::{Slot, Timeline, get_broadcast_start, get_keyframe};
use crate::{Gap, GapReason};

/// Segments before a known header that are listed one by one. Earlier ones form one range.
const MAX_SPLIT_SEQUENCES: u64 = 5;
/// A missing part this far behind the edge is more than a transfer in progress.
const MIN_BACKLOG: Duration = Duration::from_millis(1200);
/// Parts assumed in a segment whose end is unknown.
const TYPICAL_PART_COUNT: u32 = 5;

/// One part whose header is known, or the parts of one segment between known headers.
#[derive(Debug)]
pub(in crate::viewer) struct Missing {
    pub positions: RangeInclusive<Position>,
    /// The end of the missing range that this one continues, if no held part is between them.
    pub preceding: Option<Position>,
    /// When a header first showed that these parts exist.
    pub seen_at: Instant,
    /// The length of the part, or of the next known one.
    pub part_length: u32,
    /// Play has not begun, and this is the newest entry point. An earlier one would do as well.
    pub is_entry: bool,
}

impl Missing {
    pub fn estimate_part_count(&self) -> u32 {
        let (first, last) = (self.positions.start(), self.positions.end());
        let part_count = u32::from(last.part.saturating_sub(first.part)) + 1;
        part_count.min(TYPICAL_PART_COUNT)
    }
}

impl Timeline {
    /// Returns what is missing between the next position, or the entry point, and the live edge.
    pub fn list_missing(&self, now: Now) -> Vec<Missing> {
        let mut ranges: Vec<Missing> = Vec::new();
        let first = self.next.or_else(|| self.find_entry_target(now));
        let Some((mut expected, edge)) = first.zip(self.find_edge(now.instant)) else {
            return ranges;
        };
        let mut preceding = None;
        let slots = self.window.iter_from(expected);
        for slot in slots.take_while(|slot| slot.position <= edge.position) {
            let own = slot
                .delivery
                .is_none()
                .then_some(slot.position..=slot.position);
            for positions in split_hole(expected, slot).chain(own) {
                ranges.push(Missing {
                    preceding: preceding.replace(*positions.end()),
                    positions,
                    seen_at: self.get_announcement_time(now.instant, slot.position),
                    part_length: slot.header.length,
                    is_entry: self.next.is_none() && ranges.is_empty(),
                });
            }
            preceding = preceding.filter(|_| slot.delivery.is_none());
            expected = slot.header.next_position();
        }
        // In a join each new keyframe moves the entry point, which must not restart the timeout.
        if self.next.is_none()
            && let Some(first) = ranges.first_mut()
        {
            let announced = self.iter_eligible(now).map(|slot| slot.seen_at);
            first.seen_at = announced.fold(first.seen_at, Instant::min);
        }
        ranges
    }

    /// Returns whether play has begun and awaits a part that is known to exist.
    pub fn is_interrupted(&self, now: Now) -> bool {
        self.last.is_some() && !self.is_rewinding && self.find_awaited(now).is_some()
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

    /// Returns where a relay that has announced `head` should start pushing, or `None` for its newest
    /// keyframe.
    pub fn choose_push_start(&self, now: Now, head: Position) -> Option<Position> {
        let edge = self.find_edge(now.instant);
        if !self.is_lossless() && edge.is_none_or(|edge| self.is_late(now, &edge.header)) {
            return None;
        }
        let frontier = self.get_frontier(now.instant);
        let head = self.window.get_slot(head).filter(|slot| {
            (frontier.is_some() || self.holds_entry_parts(now) && self.is_after_entry(now, head))
                && edge.is_some_and(|edge| slot.position <= edge.position)
        });
        frontier.max(head.map(|slot| slot.header.next_position()))
    }

    /// Returns the earliest announcement that shows that a part which is needed next exists.
    pub fn find_awaited(&self, now: Now) -> Option<&Slot> {
        let Some(missing) = self.get_first_missing() else {
            let (entry, slot) = self.iter_entries(now).next()?;
            let mut later = self.window.iter_from(entry);
            let has_entry = |slot: &Slot| {
                slot.delivery.is_some() && slot.position == get_keyframe(&slot.header)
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
