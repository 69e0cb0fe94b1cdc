//! The headers and unreleased parts near the playback position.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use gust_log::{Advertisement, Position, VerifiedHeader, VerifiedPart};
use gust_wire::Instant;

/// Released headers are kept for comparison with a slower relay's: those of this much media, within these counts.
const RETAINED_DURATION_MS: u64 = 1400;
const RETAINED_HEADER_COUNTS: RangeInclusive<usize> = 7..=48;
/// Most headers without a part: the released ones, and 4 s of a 12 Mbit/s stream. Parts repeat the evicted ones.
const MAX_HEADER_COUNT: usize = 150;
/// Capacity kept after a burst.
const IDLE_CAPACITY: usize = 16;
/// Most unreleased parts, and their most bytes: a keyframe interval of 12 s at 20 Mbit/s.
const MAX_PART_COUNT: usize = 1024;
const MAX_HELD_BYTES: usize = 32 << 20;

/// Verified, unrevoked headers in position order, with at most one per position.
#[derive(Debug, Default)]
pub(super) struct Window {
    slots: VecDeque<Slot>,
    part_count: usize,
    held_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Slot {
    /// A copy of the header's position, so that searches follow no pointers.
    pub position: Position,
    pub header: VerifiedHeader,
    /// When any relay first sent this header, or a thinned standby would have.
    pub seen_at: Instant,
    pub delivery: Option<HeldPart>,
}

/// A part and the relay that sent it.
#[derive(Debug)]
pub(super) struct HeldPart {
    pub part: VerifiedPart,
    pub relay: Advertisement,
    pub received_at: Instant,
}

impl Window {
    /// Returns the headers that could conflict with one at `position`.
    pub fn iter_neighbours(&self, position: Position) -> impl Iterator<Item = &VerifiedHeader> {
        let index = self.find_index(position);
        let slots = self
            .slots
            .range(index.saturating_sub(1)..self.slots.len().min(index + 1));
        slots.map(|slot| &slot.header)
    }

    /// Stores `header` unless its position is taken.
    pub fn insert_header(&mut self, now: Instant, header: &VerifiedHeader) {
        let position = header.position;
        let index = self.find_index(position);
        if self
            .slots
            .get(index)
            .is_some_and(|slot| slot.position == position)
        {
            return;
        }
        let slot = Slot {
            position,
            header: header.clone(),
            seen_at: now,
            delivery: None,
        };
        self.slots.insert(index, slot);
        if self.slots.len() - self.part_count > MAX_HEADER_COUNT {
            self.evict_header(index);
        }
    }

    /// Sets [`Slot::seen_at`] at `position` to `seen_at`, if that is earlier.
    pub fn backdate_header(&mut self, position: Position, seen_at: Instant) {
        let index = self.find_index(position);
        if let Some(slot) = (self.slots.get_mut(index)).filter(|slot| slot.position == position) {
            slot.seen_at = slot.seen_at.min(seen_at);
        }
    }

    /// Keeps the lowest headers, which date the wait for the next part, the highest, and the one at
    /// `new_index`, whose part may be about to be attached.
    fn evict_header(&mut self, new_index: usize) {
        let indices = 0..self.slots.len();
        let mut indices =
            indices.filter(|&index| index != new_index && self.slots[index].delivery.is_none());
        if let Some(index) = indices.nth(MAX_HEADER_COUNT / 2) {
            self.slots.remove(index);
        }
    }

    /// Attaches a part to its stored header, and returns whether that had none. A full window accepts
    /// only the part that `is_next`.
    pub fn insert_part(&mut self, delivery: HeldPart, is_next: bool) -> bool {
        let is_full = self.part_count >= MAX_PART_COUNT || self.held_bytes >= MAX_HELD_BYTES;
        let index = self.find_index(delivery.part.header.position);
        if let Some(slot) = self.slots.get_mut(index)
            && slot.header.record == delivery.part.header.record
            && slot.delivery.is_none()
            && (is_next || !is_full)
        {
            self.part_count += 1;
            self.held_bytes += delivery.part.payload.len();
            slot.delivery = Some(delivery);
            return true;
        }
        false
    }

    /// Removes the part at `position`, keeping its header.
    pub fn take_part(&mut self, position: Position) -> Option<HeldPart> {
        let index = self.find_index(position);
        let slot = self.slots.get_mut(index)?;
        let delivery = slot.delivery.take_if(|_| slot.position == position)?;
        self.part_count -= 1;
        self.held_bytes -= delivery.part.payload.len();
        Some(delivery)
    }

    /// Drops the slots before `position`, except the newest few.
    pub fn discard_before(&mut self, position: Position) {
        let released_count = self.find_index(position);
        let get_time_ms = |index: usize| self.slots[index].header.capture_time_ms;
        let is_old = |&index: &usize| {
            released_count - index > *RETAINED_HEADER_COUNTS.end()
                || get_time_ms(index) + RETAINED_DURATION_MS <= get_time_ms(released_count - 1)
        };
        let max_count = released_count.saturating_sub(*RETAINED_HEADER_COUNTS.start());
        for _ in 0..(0..max_count).take_while(is_old).count() {
            if let Some(delivery) = self.slots.pop_front().and_then(|slot| slot.delivery) {
                self.part_count -= 1;
                self.held_bytes -= delivery.part.payload.len();
            }
        }
        if self.slots.len() * 4 < self.slots.capacity() {
            self.slots.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Keeps only the slots for which `predicate` holds.
    pub fn retain_slots(&mut self, predicate: impl Fn(&Slot) -> bool) {
        self.slots.retain(predicate);
        self.retain_parts(|_| true);
    }

    /// Keeps only the parts for which `predicate` holds, and every header.
    pub fn retain_parts(&mut self, predicate: impl Fn(&VerifiedPart) -> bool) {
        for slot in &mut self.slots {
            slot.delivery.take_if(|held| !predicate(&held.part));
        }
        let deliveries = self.slots.iter().filter_map(|slot| slot.delivery.as_ref());
        self.part_count = deliveries.clone().count();
        self.held_bytes = deliveries.map(|delivery| delivery.part.payload.len()).sum();
    }

    pub fn get_slot(&self, position: Position) -> Option<&Slot> {
        let slot = self.slots.get(self.find_index(position))?;
        (slot.position == position).then_some(slot)
    }

    /// Returns the slots at and after `position`.
    pub fn iter_from(&self, position: Position) -> impl DoubleEndedIterator<Item = &Slot> + Clone {
        self.slots.range(self.find_index(position)..)
    }

    /// Returns when a header at or after `position`, of the same broadcast, first arrived.
    pub fn get_announcement_time(&self, now: Instant, position: Position) -> Instant {
        let mut slots = self.iter_from(position).peekable();
        let broadcast = slots.peek().map(|slot| slot.header.broadcast);
        slots
            .take_while(|slot| Some(slot.header.broadcast) == broadcast)
            .fold(now, |earliest, slot| earliest.min(slot.seen_at))
    }

    /// Returns the slot with the highest position.
    pub fn head(&self) -> Option<&Slot> {
        self.slots.back()
    }

    /// Returns whether that slot has an end marker.
    pub fn has_end(&self) -> bool {
        self.head().is_some_and(|head| head.header.flags.is_end)
    }

    pub fn has_slots(&self) -> bool {
        !self.slots.is_empty()
    }

    pub fn has_parts(&self) -> bool {
        self.part_count > 0
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Returns the index of the first slot at or after `position`, which is usually near the end.
    fn find_index(&self, position: Position) -> usize {
        let before = self.slots.iter().rposition(|slot| slot.position < position);
        before.map_or(0, |index| index + 1)
    }
}

#[cfg(test)]
mod tests {
    use gust_log::ChannelVerifier;
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};

    use super::*;

    #[test]
    fn full_window_keeps_a_new_header_at_any_position() {
        let key = create_session_key(&derive_key("identity", 0), 1, 1000..=1600);
        let mut verifier = ChannelVerifier::new(key.delegation.channel);
        let headers: Vec<_> = create_stream(&key, 1000..=1030, 0)
            .into_iter()
            .map(|part| verifier.verify_header(part.header).unwrap())
            .collect();
        let mut window = Window::default();
        for header in headers.iter().chain(&headers) {
            window.insert_header(Instant::default(), header);
            assert!(window.get_slot(header.position).is_some());
            assert!(window.slots.len() <= MAX_HEADER_COUNT);
        }
    }
}
