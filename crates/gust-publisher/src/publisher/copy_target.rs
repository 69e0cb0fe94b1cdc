//! How many receipts for plain copies a publisher collects for each segment.

use gust_log::{Advertisement, HOME_COUNT};
use gust_wire::{SHARD_COUNT, compute_copy_count};

use crate::discovery::LONG_QUERY_LENGTH;

#[derive(Clone, Copy, Debug)]
pub(super) struct CopyTarget {
    /// With fewer, a segment is not spread.
    pub required_count: usize,
    /// The publisher keeps this many links, and offers a segment until it has as many receipts.
    pub preferred_count: usize,
}

/// What the saved segments in the spool need of further links.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopyBacklog {
    /// One lacks a required copy.
    pub lacks_copies: bool,
    /// One needs plain copies in place of shards that relays would refuse.
    pub has_expired_shards: bool,
    /// The spool is over half full.
    pub is_filling: bool,
}

/// What makes a segment spread in one network. Any relay may lie, and only those with storage can hold it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Redundancy {
    /// The plain copies that outlast a fifth of the roster and two crashes.
    copy_count: usize,
    storing_count: usize,
    /// Relays that are expected and not in the order. They may store.
    unlisted_count: usize,
    uses_wide_storage: bool,
}

impl Redundancy {
    /// `order` is the known start of the storage order, in which relays without storage come last. The roster has
    /// at least `min_relay_count` relays.
    pub fn new(order: &[Advertisement], min_relay_count: usize, uses_wide_storage: bool) -> Self {
        Self {
            // A lookup returns no more entries, so the roster may have any size.
            copy_count: compute_copy_count(match order.len().max(min_relay_count) {
                LONG_QUERY_LENGTH.. => usize::MAX,
                relay_count => relay_count,
            }),
            storing_count: order.iter().filter(|relay| relay.has_storage()).count(),
            unlisted_count: min_relay_count.saturating_sub(order.len()),
            uses_wide_storage,
        }
    }

    pub fn has_unlisted_relays(self) -> bool {
        self.unlisted_count > 0
    }

    pub fn uses_shards(self) -> bool {
        self.uses_wide_storage && self.storing_count >= SHARD_COUNT
    }

    /// If a segment `has_shards`, they replace its copies beyond the fifth. One that every storing relay has is spread.
    pub fn get_copy_target(self, has_shards: bool) -> CopyTarget {
        let required_count = match self.uses_wide_storage && !has_shards {
            true => self.copy_count,
            false => self.copy_count.min(HOME_COUNT),
        };
        let max_count = self.storing_count + self.unlisted_count;
        CopyTarget {
            required_count: required_count.min(max_count),
            preferred_count: required_count.max(HOME_COUNT).min(max_count),
        }
    }
}
