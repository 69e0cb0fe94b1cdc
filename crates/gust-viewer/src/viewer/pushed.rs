//! Remembers which parts a relay has pushed, to tell a replay from a part that it received late.

use gust_log::Position;

/// The first 8 parts of each of the newest 16 segments are remembered.
const PARTS_PER_SEGMENT: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct PushedParts {
    newest_sequence: u64,
    /// One byte for each segment, the newest first.
    segments: [u8; 16],
}

impl PushedParts {
    /// Adds `position`, which is above every earlier one.
    pub fn insert(&mut self, position: Position) {
        let step = position.sequence.saturating_sub(self.newest_sequence);
        let step = step.min(self.segments.len() as u64) as usize;
        self.segments.rotate_right(step);
        self.segments[..step].fill(0);
        self.segments[0] |= get_mask(position);
        self.newest_sequence = position.sequence;
    }

    pub fn contains(&self, position: Position) -> bool {
        let age = self.newest_sequence.checked_sub(position.sequence);
        age.and_then(|age| self.segments.get(usize::try_from(age).ok()?))
            .is_some_and(|segment| segment & get_mask(position) != 0)
    }
}

fn get_mask(position: Position) -> u8 {
    if u64::from(position.part) < PARTS_PER_SEGMENT {
        1 << position.part
    } else {
        0
    }
}
