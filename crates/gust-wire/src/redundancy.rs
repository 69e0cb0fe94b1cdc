//! How many copies or shards outlast a colluding fifth of the relays and two crashes.

use gust_log::SAVED_DOMAIN_COUNT;

use crate::DATA_SHARD_COUNT;

/// Most plain copies. With a fifth of the relays colluding, ten of twelve do for 5 channels in a million.
const MAX_COPY_COUNT: usize = 12;

/// Returns the number of plain copies of which one remains, among `relay_count` relays.
pub fn compute_copy_count(relay_count: usize) -> usize {
    (relay_count / 5 + SAVED_DOMAIN_COUNT).min(MAX_COPY_COUNT)
}

/// Returns the number of shards of which [`DATA_SHARD_COUNT`] remain, among `relay_count` relays.
pub fn compute_min_shard_count(relay_count: usize) -> usize {
    DATA_SHARD_COUNT - 1 + compute_copy_count(relay_count)
}
