//! Dates buffered media by the arrival of its headers. A thief who continues a proven broadcast can
//! sign any capture time, but a part was complete when its header arrived.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::Instant;

/// Over 5 s of buffer at 25 Mbit/s. Beyond it the oldest part is dropped.
const MAX_PART_COUNT: usize = 256;

/// The released parts from the displayed one on, in release order.
#[derive(Debug, Default)]
pub(super) struct Arrivals(VecDeque<Arrival>);

#[derive(Debug)]
pub(super) struct Arrival {
    pub capture_ms: i64,
    /// When the header first arrived.
    pub seen_at: Instant,
    /// The earliest time at which the part's first frame is displayed.
    pub due_at: Instant,
}

impl Arrivals {
    pub fn push_part(&mut self, arrival: Arrival) {
        if self.0.len() == MAX_PART_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(arrival);
    }

    /// Removes the parts before the one that contains the frame at `displayed_ms`.
    pub fn remove_displayed(&mut self, displayed_ms: i64) {
        self.0.drain(..self.find_index(displayed_ms));
    }

    /// Returns the latest time at which the frame at `displayed_ms` can have been captured.
    pub fn get_capture_bound(
        &self,
        now: Instant,
        displayed_ms: i64,
        part_ms: i64,
    ) -> Option<Instant> {
        let index = self.find_index(displayed_ms);
        let part = self.0.get(index)?;
        let duration_ms = self.0.get(index + 1).map_or(part_ms, |next| {
            (next.capture_ms - part.capture_ms).clamp(0, part_ms)
        });
        let remainder = Duration::from_millis(duration_ms as u64).saturating_sub(now - part.due_at);
        Some(part.seen_at - remainder)
    }

    fn find_index(&self, displayed_ms: i64) -> usize {
        let successors = self.0.iter().skip(1);
        successors
            .take_while(|part| part.capture_ms <= displayed_ms)
            .count()
    }
}
