//! A channel's rank order, cached to the depth in use, and its division into tiers.

use std::ops::Range;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId};

use crate::control::{ControlPlane, Roster};

/// Each tier is this many times the preceding one. Larger factors overload small homes.
const TIER_FACTOR: usize = 4;

/// A prefix of the rank order. It is valid until the roster changes.
#[derive(Debug, Default)]
pub(super) struct Placement {
    roster_generation: u64,
    /// Indices into the roster, by rank.
    order: Box<[u32]>,
    own_rank: Option<u32>,
}

impl Placement {
    /// Makes the first `depth` ranks current.
    pub fn update(&mut self, control: &ControlPlane, channel: ChannelId, depth: usize) {
        let roster = control.records().roster();
        let depth = get_tier_ranks(get_tier(depth.saturating_sub(1)))
            .end
            .min(roster.len());
        if self.roster_generation == roster.generation() && self.order.len() >= depth {
            return;
        }
        let order = roster.rank_indices(channel, depth.max(self.order.len()));
        let own_index = roster.find_index(control.advertisement().id());
        self.own_rank = order
            .iter()
            .position(|&index| Some(index) == own_index)
            .map(|rank| rank as u32);
        self.order = order.into_iter().map(|index| index as u32).collect();
        self.roster_generation = roster.generation();
    }

    /// Returns this relay's rank, or `usize::MAX` if it is beyond the cached prefix.
    pub fn own_rank(&self) -> usize {
        self.own_rank.map_or(usize::MAX, |rank| rank as usize)
    }

    pub fn is_home(&self) -> bool {
        self.own_rank() < HOME_COUNT
    }

    /// Returns the relays at `ranks`, as far as they are cached.
    pub fn get_relays<'a>(
        &'a self,
        roster: &'a Roster,
        ranks: Range<usize>,
    ) -> impl Iterator<Item = &'a Advertisement> {
        let indices = self.order.iter().take(ranks.end).skip(ranks.start);
        indices.filter_map(|&index| roster.relays().get(index as usize))
    }

    /// Returns whether `relay` is among the first `depth` ranks.
    pub fn is_within(&self, roster: &Roster, relay: RelayId, depth: usize) -> bool {
        let prefix = &self.order[..depth.min(self.order.len())];
        roster
            .find_index(relay)
            .is_some_and(|index| prefix.contains(&(index as u32)))
    }
}

/// Returns the tier of `rank`. Tier 0 holds the homes.
pub(super) fn get_tier(rank: usize) -> usize {
    (rank / HOME_COUNT * (TIER_FACTOR - 1) + 1).ilog(TIER_FACTOR) as usize
}

pub(super) fn get_tier_ranks(tier: usize) -> Range<usize> {
    let size = HOME_COUNT * TIER_FACTOR.pow(tier as u32);
    let start = (size - HOME_COUNT) / (TIER_FACTOR - 1);
    start..start + size
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiers_partition_the_ranks() {
        assert_eq!([0, 1, 2].map(get_tier_ranks), [0..5, 5..25, 25..105]);
        assert!((0..10_000).all(|rank| get_tier_ranks(get_tier(rank)).contains(&rank)));
    }
}
