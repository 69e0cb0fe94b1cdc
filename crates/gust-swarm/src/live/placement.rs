//! A channel's rank order, cached to the depth in use, and its division into tiers.

use std::ops::Range;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId};

use crate::control::{ControlPlane, Roster};

/// Tier 1 has four relays for each home. More would overload small homes.
const FIRST_TIER_SIZE: usize = 4 * HOME_COUNT;
/// Each later tier is this many times the preceding one, among which a child can avoid small parents.
const TIER_FACTOR: usize = 16;

/// Limits the viewers that an inflated weight attracts.
pub(super) const MAX_REACH: usize = 8;
/// Limits a weight to this multiple of the typical one, for the same reason.
pub(super) const MAX_WEIGHT_FACTOR: u64 = 16;

/// A prefix of the rank order. It is valid until the roster changes.
#[derive(Debug, Default)]
pub(super) struct Placement {
    roster_generation: u64,
    /// Indices into the roster, by rank.
    order: Box<[u32]>,
    own_rank: Option<u32>,
    /// The median weight in the first two tiers.
    typical_weight_mbit: u32,
}

impl Placement {
    /// Makes the first `depth` ranks current.
    pub fn update(&mut self, control: &ControlPlane, channel: ChannelId, depth: usize) {
        let roster = control.records().roster();
        // Rounding up makes a growing swarm rank the roster only a few times.
        let min_depth = get_tier_ranks(1).end;
        let depth = (min_depth * depth.div_ceil(min_depth).next_power_of_two()).min(roster.len());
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
        let mut weights: Vec<_> = self
            .get_relays(roster, 0..get_tier_ranks(1).end)
            .map(|relay| relay.certificate.weight_mbit)
            .collect();
        weights.sort_unstable();
        self.typical_weight_mbit = weights.get(weights.len() / 2).copied().unwrap_or(0);
    }

    /// Returns this relay's rank, or `usize::MAX` if it is beyond the cached prefix.
    pub fn own_rank(&self) -> usize {
        self.own_rank.map_or(usize::MAX, |rank| rank as usize)
    }

    /// Returns by what factor a swarm of `width` ranks is wider for `relay` than for a typical one. Ranking caps
    /// weights, so a large relay would otherwise stay mostly idle.
    pub fn compute_reach(&self, relay: &Advertisement, width: usize) -> usize {
        if width <= HOME_COUNT {
            return 1;
        }
        ((relay.certificate.weight_mbit / self.typical_weight_mbit.max(1)) as usize)
            .clamp(1, MAX_REACH)
    }

    /// Returns the capacity that `relay` has for viewers. Serving as a home and a parent takes about
    /// two thirds of the capped weight.
    pub fn compute_viewer_capacity(&self, relay: &Advertisement) -> u64 {
        let typical = u64::from(self.typical_weight_mbit.max(1));
        let weight = u64::from(relay.certificate.weight_mbit).clamp(1, typical * MAX_WEIGHT_FACTOR);
        weight - weight.min(typical) * 2 / 3
    }

    pub fn get_relay<'a>(&self, roster: &'a Roster, rank: usize) -> Option<&'a Advertisement> {
        roster.relays().get(*self.order.get(rank)? as usize)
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
    rank.checked_sub(HOME_COUNT).map_or(0, |offset| {
        (offset / FIRST_TIER_SIZE * (TIER_FACTOR - 1) + 1).ilog(TIER_FACTOR) as usize + 1
    })
}

pub(super) fn get_tier_ranks(tier: usize) -> Range<usize> {
    tier.checked_sub(1).map_or(0..HOME_COUNT, |exponent| {
        let size = FIRST_TIER_SIZE * TIER_FACTOR.pow(exponent as u32);
        let start = HOME_COUNT + (size - FIRST_TIER_SIZE) / (TIER_FACTOR - 1);
        start..start + size
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiers_partition_the_ranks() {
        assert_eq!([0, 1, 2].map(get_tier_ranks), [0..5, 5..25, 25..345]);
        assert!((0..10_000).all(|rank| get_tier_ranks(get_tier(rank)).contains(&rank)));
    }
}
