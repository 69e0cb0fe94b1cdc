//! The headers that a session has received, played or not. They expose a rival while the homes are
//! unreachable.

use std::collections::VecDeque;

use gust_log::{CLOCK_TOLERANCE_SECONDS, Position, VerifiedHeader};
use gust_wire::Now;

/// About 6 MB: 9 minutes at 30 parts a second.
const MAX_HEADER_COUNT: usize = 16_384;

/// Unrevoked headers in position order, with at most one per position.
#[derive(Debug, Default)]
pub(super) struct HeaderHistory(VecDeque<VerifiedHeader>);

impl HeaderHistory {
    /// Returns the headers that could conflict with one at `position`.
    pub fn iter_neighbours(&self, position: Position) -> impl Iterator<Item = &VerifiedHeader> {
        let (Ok(index) | Err(index)) = self.find_index(position);
        self.0.range(index.saturating_sub(1)..).take(2)
    }

    pub fn contains(&self, header: &VerifiedHeader) -> bool {
        self.find_index(header.position)
            .is_ok_and(|index| self.0[index] == *header)
    }

    /// Of two headers at one position it keeps the higher serial, which is revoked last.
    pub fn insert_header(&mut self, now: Now, header: &VerifiedHeader) {
        match self.find_index(header.position) {
            Ok(index) if self.0[index].serial() < header.serial() => self.0[index] = header.clone(),
            Ok(_) => {}
            Err(index) => self.0.insert(index, header.clone()),
        }
        // A thief can sign any number of headers far ahead of the clock without a conflict.
        let max_sequence = now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS;
        let is_premature = |header: &mut VerifiedHeader| header.position.sequence > max_sequence;
        if self.0.len() == MAX_HEADER_COUNT && self.0.pop_back_if(is_premature).is_none() {
            self.0.pop_front();
        }
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.0.retain(|header| header.serial() >= floor);
    }

    /// Almost every header is above the last, and needs no search.
    fn find_index(&self, position: Position) -> Result<usize, usize> {
        match self.0.back() {
            Some(last) if last.position >= position => {
                self.0.binary_search_by_key(&position, |held| held.position)
            }
            _ => Err(self.0.len()),
        }
    }
}
