//! The first ranks of a channel, which follow the roster without a pass over it for each change.

use gust_log::{
    Advertisement, ChannelId, HOME_COUNT, OrderBound, compute_rank_order, compute_storage_order,
};

use super::Roster;
use super::roster::ChangeKind;

/// Which of a channel's orders is cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OrderKind {
    Rank,
    Storage,
}

/// A prefix of one order of one channel. It is computed again only if a relay joins or leaves within its scores.
#[derive(Debug, Default)]
pub(crate) struct CachedOrder {
    /// The [`Roster::generation`] to which `indices` belong.
    generation: u64,
    bound: OrderBound,
    /// Indices into [`Roster::relays`], by rank.
    indices: Box<[u32]>,
}

impl CachedOrder {
    /// Makes at least the first `count` ranks current, or the whole roster. Returns whether it computed them again.
    pub fn update(
        &mut self,
        roster: &Roster,
        channel: ChannelId,
        kind: OrderKind,
        count: usize,
    ) -> bool {
        if self.indices.len() >= count.min(roster.len()) && self.apply_changes(roster) {
            return false;
        }
        let (keys, count) = (roster.rank_keys(), count.max(self.indices.len()));
        let (order, grouped_count) = match kind {
            OrderKind::Rank => (compute_rank_order(channel, keys, count), HOME_COUNT),
            OrderKind::Storage => (compute_storage_order(channel, keys, count), count),
        };
        *self = Self {
            generation: roster.generation(),
            bound: OrderBound::new(channel, keys, &order, grouped_count),
            indices: order.into_iter().map(|index| index as u32).collect(),
        };
        true
    }

    /// Returns the indices into [`Roster::relays`] as of the last update, by rank.
    pub fn indices(&self) -> &[u32] {
        &self.indices
    }

    /// Returns the relay at `rank`, if that is cached.
    pub fn get_relay<'a>(&self, roster: &'a Roster, rank: usize) -> Option<&'a Advertisement> {
        roster.relays().get(*self.indices.get(rank)? as usize)
    }

    /// Shifts the indices by the roster's changes since the last update. Returns `false` if the order may differ.
    fn apply_changes(&mut self, roster: &Roster) -> bool {
        let Some(changes) = roster.iter_changes(self.generation) else {
            return false;
        };
        for change in changes {
            if self.bound.is_affected_by(&change.key) {
                return false;
            }
            for index in self
                .indices
                .iter_mut()
                .filter(|index| **index >= change.index)
            {
                match change.kind {
                    ChangeKind::Insertion => *index += 1,
                    ChangeKind::Removal => *index -= 1,
                }
            }
        }
        self.generation = roster.generation();
        true
    }
}
