//! Detects the segments that a player skips.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use gust_log::{ChannelId, Position};
use gust_viewer::{Gap, GapReason};

use super::Variant;
use super::playlist::Playlist;

/// Follows the segment requests of the most advanced player. Clones share their state.
#[derive(Clone, Debug, Default)]
pub(super) struct PlayerCursor(Arc<Mutex<CursorState>>);

#[derive(Debug, Default)]
struct CursorState {
    /// The variant index and the number of the latest requested segment.
    requested: Option<(usize, u64)>,
    /// Where that segment starts.
    requested_start: Option<(ChannelId, Position)>,
    /// The start of the next segment, once that has left the playlist. Before any request, that of a fixed start.
    unlisted_position: Option<Position>,
    /// The first segment is due before any request, so a player that starts later has skipped it.
    has_fixed_start: bool,
    gaps: Vec<Gap>,
}

impl PlayerCursor {
    pub fn with_fixed_start() -> Self {
        Self(Arc::new(Mutex::new(CursorState {
            has_fixed_start: true,
            ..CursorState::default()
        })))
    }

    /// Records a request for segment `number` of the variant at `index`, which has `playlist`. It starts at `start`.
    pub fn record_request(
        &self,
        (index, playlist): (usize, &Playlist),
        number: u64,
        start: (ChannelId, Position),
    ) {
        let (channel, position) = start;
        let mut state = self.lock_state();
        let previous = state.requested.filter(|requested| requested.0 == index);
        // Variants number their segments independently, and positions can go back at a raid.
        let is_behind = match previous {
            Some((_, previous)) => number <= previous,
            None => (state.requested_start)
                .is_some_and(|latest| latest.0 == channel && position <= latest.1),
        };
        if is_behind {
            return;
        }
        (state.requested, state.requested_start) = (Some((index, number)), Some(start));
        let listed_position = previous
            .and_then(|(_, previous)| playlist.find_position_after(previous))
            .filter(|&first| first != position);
        if let Some(first) = state.unlisted_position.take().or(listed_position)
            && previous.map_or(number > 0 && first < position, |(_, previous)| {
                previous + 1 < number
            })
        {
            let end = match first < position {
                true => position,
                false => Position::new(first.sequence + 1, 0),
            };
            (state.gaps).push(Gap::from_range(first..end, GapReason::Late));
        }
    }

    /// Records whether the player's next segment is still listed. Call it after adding a part to `variants`.
    pub fn observe_variants(&self, variants: &[Variant]) {
        let mut state = self.lock_state();
        state.unlisted_position = state.unlisted_position.or_else(|| match state.requested {
            Some((index, number)) => variants[index].playlist.find_unlisted_position(number),
            None if state.has_fixed_start => variants.first()?.playlist.find_first_position(),
            None => None,
        });
    }

    /// Returns the variant index and the number of the latest requested segment.
    pub fn get_requested(&self) -> Option<(usize, u64)> {
        self.lock_state().requested
    }

    /// Records that the player misses `range`, if there is a player and the range is not empty.
    pub fn record_gap(&self, range: Range<Position>, reason: GapReason) {
        let mut state = self.lock_state();
        if state.requested.is_some() && !range.is_empty() {
            state.gaps.push(Gap::from_range(range, reason));
        }
    }

    pub fn take_gaps(&self) -> Vec<Gap> {
        std::mem::take(&mut self.lock_state().gaps)
    }

    fn lock_state(&self) -> MutexGuard<'_, CursorState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
