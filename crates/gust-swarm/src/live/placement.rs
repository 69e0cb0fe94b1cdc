//! A channel's rank order, cached to the depth in use, and the ranks that should carry it.

use std::ops::Range;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, MAX_SAMPLE_WEIGHT_MBIT, RelayId};

use crate::control::{CachedOrder, ControlPlane, OrderKind, Roster};

/// Random relays to which each viewer subscribes. They make a relay's subscribers a sample of the
/// audience.
const SUBSCRIPTIONS_PER_VIEWER: usize = 5;
/// Viewers for each relay beyond the homes that carries a channel. Relay-to-relay traffic is about
/// its inverse. The homes alone serve one and a half times as many.
const VIEWERS_PER_CARRIER: usize = 100;
/// Limits the viewers that an inflated weight attracts.
pub(super) const MAX_REACH: usize = 8;
/// Limits a weight to this multiple of the typical one, for the same reason.
pub(super) const MAX_WEIGHT_FACTOR: u64 = 16;

/// A prefix of the rank order. It is valid until the roster changes.
#[derive(Debug, Default)]
pub(super) struct Placement {
    order: CachedOrder,
    own_rank: Option<u32>,
    /// The median weight in the first two tiers.
    typical_weight_mbit: u32,
}

impl Placement {
    /// Makes the first `depth` ranks current.
    pub fn update(&mut self, control: &ControlPlane, channel: ChannelId, depth: usize) {
        let roster = control.records().roster();
        // Rounding up makes a growing swarm rank the roster only a few times.
        let min_depth = roster.tier_shape().get_ranks(1).end;
        let depth = (min_depth * depth.div_ceil(min_depth).next_power_of_two()).min(roster.len());
        if !self.order.update(roster, channel, OrderKind::Rank, depth) {
            return;
        }
        let own_index = roster.find_index(control.advertisement().id());
        self.own_rank = (self.order.iter_indices(0..usize::MAX))
            .position(|index| Some(index) == own_index)
            .map(|rank| rank as u32);
        let mut weights: Vec<_> = self
            .get_relays(roster, 0..roster.tier_shape().get_ranks(1).end)
            .map(|relay| relay.weight_mbit())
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
        ((relay.weight_mbit() / self.typical_weight_mbit.max(1)) as usize).clamp(1, MAX_REACH)
    }

    /// Returns the capacity that `relay` has for viewers. Serving as a home and a parent takes about
    /// two thirds of the capped weight.
    pub fn compute_viewer_capacity(&self, relay: &Advertisement) -> u64 {
        let typical = u64::from(self.typical_weight_mbit.max(1));
        let weight = u64::from(relay.weight_mbit()).clamp(1, typical * MAX_WEIGHT_FACTOR);
        weight - weight.min(typical) * 2 / 3
    }

    /// Returns how many ranks should carry a channel of which this relay sees `viewer_count` viewers.
    /// The first of them is no evidence: without it the relay would not consider the channel.
    pub fn compute_swarm_width(&self, control: &ControlPlane, viewer_count: usize) -> usize {
        let relay_count = control.records().roster().len();
        // Fewer viewers choose a small relay.
        let [typical_weight, own_weight] = [
            self.typical_weight_mbit,
            control.advertisement().weight_mbit(),
        ]
        .map(|weight| weight.clamp(1, MAX_SAMPLE_WEIGHT_MBIT) as usize);
        let audience =
            viewer_count.saturating_sub(1) * relay_count * typical_weight.max(own_weight)
                / (own_weight * SUBSCRIPTIONS_PER_VIEWER);
        convert_audience(audience).min(relay_count.max(HOME_COUNT))
    }

    pub fn get_relay<'a>(&self, roster: &'a Roster, rank: usize) -> Option<&'a Advertisement> {
        self.order.get_relay(roster, rank)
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
        (self.order.iter_indices(ranks)).filter_map(|index| roster.relays().get(index))
    }

    /// Returns whether `relay` is among the first `depth` ranks.
    pub fn is_within(&self, roster: &Roster, relay: RelayId, depth: usize) -> bool {
        roster.find_index(relay).is_some_and(|index| {
            self.order
                .iter_indices(0..depth)
                .any(|other| other == index)
        })
    }
}

/// Converts a number of viewers to the ranks that should serve them.
pub(super) fn convert_audience(audience: usize) -> usize {
    HOME_COUNT
        + audience
            .saturating_sub(VIEWERS_PER_CARRIER * 3 / 2)
            .div_ceil(VIEWERS_PER_CARRIER)
}
