//! How many receipts for plain copies a publisher collects for each segment.

use gust_log::HOME_COUNT;
use gust_wire::{SHARD_COUNT, compute_copy_count};

#[derive(Clone, Copy, Debug)]
pub(super) struct CopyTarget {
    /// With fewer, a segment is not spread, and a stopping publisher waits and then warns.
    pub required_count: usize,
    /// The publisher keeps this many links, and a segment until it has as many receipts.
    pub preferred_count: usize,
}

impl CopyTarget {
    /// Returns the target among `relay_count` relays. From [`SHARD_COUNT`] on, shards replace the copies beyond the fifth.
    pub fn new(relay_count: usize, uses_wide_storage: bool) -> Self {
        let required_count = match uses_wide_storage && relay_count < SHARD_COUNT {
            true => compute_copy_count(relay_count),
            false => compute_copy_count(relay_count).min(HOME_COUNT),
        };
        Self {
            required_count: required_count.min(relay_count),
            preferred_count: required_count.max(HOME_COUNT).min(relay_count),
        }
    }
}
