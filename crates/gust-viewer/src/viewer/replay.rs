//! Tells a relay's replay from a part that it received late. An honest relay can trail the others,
//! but announces in rising order and pushes each part once.

use gust_log::Position;

/// Successive subscriptions can overlap by this many sequences without a replay being reported.
const MAX_REORDER_SEQUENCES: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct ReplayFilter {
    highest_header: Position,
    highest_part: Position,
    /// The first 8 parts of each of the newest 16 segments that were pushed in order, the newest first.
    segments: [u8; 16],
}

impl ReplayFilter {
    /// Records a header, and returns whether it is far behind an earlier one.
    pub fn insert_header(&mut self, position: Position) -> bool {
        self.highest_header = self.highest_header.max(position);
        position.sequence + MAX_REORDER_SEQUENCES < self.highest_header.sequence
    }

    /// Records a pushed part, and returns whether the relay pushed it seconds ago too.
    pub fn insert_part(&mut self, position: Position) -> bool {
        let mask = 1u8.checked_shl(position.part.into()).unwrap_or(0);
        if position <= self.highest_part {
            let age = self.highest_part.sequence - position.sequence;
            let segment = usize::try_from(age)
                .ok()
                .and_then(|age| self.segments.get(age));
            return age > MAX_REORDER_SEQUENCES
                && segment.is_some_and(|segment| segment & mask != 0);
        }
        let step = (position.sequence - self.highest_part.sequence).min(self.segments.len() as u64);
        self.segments.rotate_right(step as usize);
        self.segments[..step as usize].fill(0);
        self.segments[0] |= mask;
        self.highest_part = position;
        false
    }
}
