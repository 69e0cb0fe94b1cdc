//! What has become of a broadcast's segments.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::MAX_SEQUENCE;

/// What the streamer states about one segment. Of two statements, the greater holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SaveState {
    /// No claim: it may be saved already, or later.
    Pending,
    /// The signer has no copy to upload, and knows of no three receipts.
    Abandoned,
    /// Relays in three failure domains have signed a receipt for it.
    Saved,
}

/// The state of each segment that a broadcast is known to have, by its offset from the first.
///
/// The encoding is a list of runs. It is canonical: no run is empty or has its predecessor's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, SaveState)>")]
pub struct Progress(Vec<(u64, SaveState)>);

impl Progress {
    /// Creates the progress of `segment_count` segments that all have `state`.
    pub fn from_run(segment_count: u64, state: SaveState) -> Self {
        let mut progress = Self::default();
        progress.push_run(segment_count, state);
        progress
    }

    /// Returns the number of segments.
    pub fn segment_count(&self) -> u64 {
        self.0.iter().map(|(count, _)| count).sum()
    }

    /// Returns the number of runs of equal state.
    pub fn run_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the offsets and the state of each run, in ascending order.
    pub fn iter_runs(&self) -> impl Iterator<Item = (Range<u64>, SaveState)> {
        self.0.iter().scan(0, |start, &(count, state)| {
            *start += count;
            Some((*start - count..*start, state))
        })
    }

    /// Returns the state of the segment at `offset`, if there is one.
    pub fn get_state(&self, offset: u64) -> Option<SaveState> {
        self.iter_runs()
            .find_map(|(offsets, state)| offsets.contains(&offset).then_some(state))
    }

    /// Returns whether any segment is pending.
    pub fn has_pending(&self) -> bool {
        self.0.iter().any(|(_, state)| *state == SaveState::Pending)
    }

    /// Raises the segment at `offset` to at least `state`. Earlier ones that were not counted become pending.
    pub fn raise_state(&mut self, offset: u64, state: SaveState) {
        let mut update = Self::from_run(offset, SaveState::Pending);
        update.push_run(1, state);
        *self = self.merge(&update);
    }

    /// Returns what both state: the higher count, and each segment's greater state.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let mut sources = [self, other].map(|progress| progress.iter_runs().peekable());
        let (mut merged, mut start) = (Self::default(), 0);
        loop {
            let runs = sources.each_mut().map(|runs| {
                runs.next_if(|(offsets, _)| offsets.end <= start);
                runs.peek().map(|(offsets, state)| (offsets.end, *state))
            });
            let end = runs.iter().flatten().map(|(end, _)| *end).min();
            let state = runs.iter().flatten().map(|(_, state)| *state).max();
            let Some((end, state)) = end.zip(state) else {
                return merged;
            };
            merged.push_run(end - start, state);
            start = end;
        }
    }

    /// Returns a weaker statement of at most `max_run_count` runs, in which the oldest segments are pending.
    #[must_use]
    pub fn limit_runs(&self, max_run_count: usize) -> Self {
        if self.0.len() <= max_run_count {
            return self.clone();
        }
        let joined_count = self.0.len() + 1 - max_run_count.max(1);
        let mut limited = Self::default();
        for (index, &(count, state)) in self.0.iter().enumerate() {
            let is_joined = index < joined_count;
            limited.push_run(count, if is_joined { SaveState::Pending } else { state });
        }
        limited
    }

    /// Returns a weaker statement about at most the first `max_segment_count` segments.
    #[must_use]
    pub fn limit_segments(&self, max_segment_count: u64) -> Self {
        let mut limited = Self::default();
        for (offsets, state) in self.iter_runs() {
            limited.push_run(
                offsets
                    .end
                    .min(max_segment_count)
                    .saturating_sub(offsets.start),
                state,
            );
        }
        limited
    }

    fn push_run(&mut self, count: u64, state: SaveState) {
        match self.0.last_mut() {
            _ if count == 0 => {}
            Some((last_count, last_state)) if *last_state == state => *last_count += count,
            _ => self.0.push((count, state)),
        }
    }
}

impl TryFrom<Vec<(u64, SaveState)>> for Progress {
    type Error = &'static str;

    fn try_from(runs: Vec<(u64, SaveState)>) -> Result<Self, Self::Error> {
        let total = (runs.iter()).fold(0, |total: u64, (count, _)| total.saturating_add(*count));
        let is_canonical = runs.iter().all(|(count, _)| *count > 0)
            && runs.windows(2).all(|pair| pair[0].1 != pair[1].1);
        (is_canonical && total <= MAX_SEQUENCE)
            .then_some(Self(runs))
            .ok_or("a run of segments is empty, repeats a state or exceeds the highest sequence")
    }
}
