//! Finds the parts that are announced but have not arrived.

use gust_log::Position;
use gust_wire::{Instant, Now};

use super::{Slot, Timeline, get_keyframe};

impl Timeline {
    /// Returns the earliest announcement that shows that a part which is needed next exists.
    pub fn find_awaited(&self, now: Now) -> Option<&Slot> {
        self.find_announcement(now, self.get_first_missing())
    }

    /// The same for the parts that the source must push.
    pub fn find_unpushed(&self, now: Now) -> Option<&Slot> {
        self.find_announcement(now, self.get_frontier(now.instant))
    }

    fn find_announcement(&self, now: Now, missing: Option<Position>) -> Option<&Slot> {
        let Some(missing) = missing else {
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

    /// Returns the first position of each hole, with the slot of the part that follows it.
    pub fn iter_holes(&self, now: Instant) -> impl Iterator<Item = (Position, &Slot)> {
        let mut expected = self.next.unwrap_or_default();
        self.iter_held(now).filter_map(move |slot| {
            let first = std::mem::replace(&mut expected, slot.header.next_position());
            (first < slot.position).then_some((first, slot))
        })
    }

    /// Returns the position after the highest part that has arrived, where a source continues.
    pub fn get_frontier(&self, now: Instant) -> Option<Position> {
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
