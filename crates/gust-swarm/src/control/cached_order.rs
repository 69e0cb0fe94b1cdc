//! The first ranks of a channel, which follow the roster without a pass over it for each change.

use std::ops::Range;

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
    indices: Indices,
}

/// A relay caches the whole order of each popular channel, so a roster of the usual size gets narrow indices.
#[derive(Debug)]
enum Indices {
    Narrow(Box<[u16]>),
    Wide(Box<[u32]>),
}

impl Default for Indices {
    fn default() -> Self {
        Self::Narrow(Box::default())
    }
}

impl Indices {
    fn new(order: &[usize]) -> Self {
        let indices = order.iter();
        match indices.clone().all(|&index| index <= u16::MAX.into()) {
            true => Self::Narrow(indices.map(|&index| index as u16).collect()),
            false => Self::Wide(indices.map(|&index| index as u32).collect()),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Narrow(indices) => indices.len(),
            Self::Wide(indices) => indices.len(),
        }
    }

    fn get(&self, rank: usize) -> Option<usize> {
        match self {
            Self::Narrow(indices) => indices.get(rank).map(|&index| index.into()),
            Self::Wide(indices) => indices.get(rank).map(|&index| index as usize),
        }
    }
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
            indices: Indices::new(&order),
        };
        true
    }

    /// Returns the indices into [`Roster::relays`] as of the last update, for those of `ranks` that are cached.
    pub fn iter_indices(&self, ranks: Range<usize>) -> impl Iterator<Item = usize> {
        ranks.map_while(|rank| self.indices.get(rank))
    }

    /// Returns the relay at `rank`, if that is cached.
    pub fn get_relay<'a>(&self, roster: &'a Roster, rank: usize) -> Option<&'a Advertisement> {
        roster.relays().get(self.indices.get(rank)?)
    }

    /// Shifts the indices by the roster's changes since the last update. Returns `false` if the order may differ.
    fn apply_changes(&mut self, roster: &Roster) -> bool {
        if self.generation == roster.generation() {
            return true;
        }
        let Some(changes) = roster.iter_changes(self.generation) else {
            return false;
        };
        let mut order = Vec::from_iter(self.iter_indices(0..usize::MAX));
        for change in changes {
            if self.bound.is_affected_by(&change.key) {
                return false;
            }
            for index in order
                .iter_mut()
                .filter(|index| **index >= change.index as usize)
            {
                match change.kind {
                    ChangeKind::Insertion => *index += 1,
                    ChangeKind::Removal => *index -= 1,
                }
            }
        }
        (self.generation, self.indices) = (roster.generation(), Indices::new(&order));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indices_of_a_roster_above_65536_relays_are_exact() {
        for order in [[3, 65_535], [3, 65_536]] {
            let indices = Indices::new(&order);
            assert_eq!(
                [0, 1, 2].map(|rank| indices.get(rank)),
                [Some(3), Some(order[1]), None]
            );
        }
    }
}
