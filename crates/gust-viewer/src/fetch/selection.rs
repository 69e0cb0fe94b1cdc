//! Turns the bounds of a fetch into sequences, from the channel's records and the relays' time.

use std::ops::RangeInclusive;

use gust_log::{BroadcastId, BroadcastState, IDENTITY_SERIAL, Show};

use super::types::Bound;

/// The shows and the time from which a range is chosen.
pub(super) struct Selector {
    /// Newest first.
    pub shows: Vec<Show>,
    /// The lower and upper estimate of the sequence at the start of the fetch.
    pub start_sequences: (u64, u64),
    /// The lowest sequence that cannot have been saved by then.
    pub unsaved_sequence: u64,
}

impl Selector {
    pub fn find_show(&self, id: BroadcastId) -> Option<&Show> {
        self.shows.iter().find(|show| show.id() == id)
    }

    /// Returns the show that follows `id` in the order of `shows`.
    pub fn find_previous_show(&self, id: BroadcastId) -> Option<&Show> {
        self.shows.iter().skip_while(|show| show.id() != id).nth(1)
    }

    /// Returns `None` if a bound names a show that has no record.
    pub fn resolve_bounds(&self, [first, last]: [Bound; 2]) -> Option<RangeInclusive<u64>> {
        let (early_sequence, late_sequence) = self.start_sequences;
        let newest = (self.shows.iter().find(|show| !show.is_revoked())).or(self.shows.first());
        let first_sequence = match first {
            Bound::Sequence(sequence) => sequence,
            Bound::SecondsAgo(seconds) => early_sequence.saturating_sub(seconds),
            Bound::LastBroadcast => newest?.id().first_sequence,
            Bound::Show(id) => self.find_show(id)?.id().first_sequence,
        };
        let last_sequence = match last {
            Bound::Sequence(sequence) => sequence,
            Bound::SecondsAgo(seconds) => late_sequence.saturating_sub(seconds),
            Bound::LastBroadcast => *self.compute_range(newest?).end(),
            Bound::Show(id) => *self.compute_range(self.find_show(id)?).end(),
        };
        Some(first_sequence..=last_sequence)
    }

    /// A show without an end marker may reach the next one or the present. A stolen key's show ends no other key's.
    pub fn compute_range(&self, show: &Show) -> RangeInclusive<u64> {
        let first_sequence = show.id().first_sequence;
        let counted_sequence = show.last_sequence().unwrap_or(first_sequence);
        let has_identity = |show: &Show| {
            (show.broadcasts().iter()).any(|broadcast| broadcast.record.serial() == IDENTITY_SERIAL)
        };
        if (show.broadcasts().last())
            .is_some_and(|last| last.state == BroadcastState::Ended && !last.is_revoked)
        {
            return first_sequence..=counted_sequence;
        }
        let later_starts = (self.shows.iter())
            .filter(|later| !later.is_revoked() && (has_identity(later) || !has_identity(show)))
            .map(|later| later.id().first_sequence)
            .filter(|&sequence| sequence > counted_sequence);
        let end_sequence = later_starts.fold(self.unsaved_sequence, u64::min);
        first_sequence..=counted_sequence.max(end_sequence.saturating_sub(1))
    }
}
