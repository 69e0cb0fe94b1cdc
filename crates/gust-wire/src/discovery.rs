//! What every client's search for a channel's relays has in common.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, PublicKey, RankKey, Rejection, RelayId, compute_storage_order,
};

use crate::MAX_RELAYS_PER_MESSAGE;

/// Relays asked at first. With a fifth of them malicious, 0.03% of searches reach no honest one.
pub const MIN_SEARCH_WIDTH: usize = 5;
/// A search widens at this interval: a handshake and one request on a 250 ms path.
pub const SEARCH_STEP_DURATION: Duration = Duration::from_millis(800);
const SEARCH_WIDTHS: [usize; 3] = [
    MIN_SEARCH_WIDTH,
    4 * MIN_SEARCH_WIDTH,
    MAX_RELAYS_PER_MESSAGE,
];

/// Returns how many relays a search asks at once after `elapsed` without enough answers. A paused
/// relay fails only by a timeout, so a fixed width is too slow when most relays are down.
pub fn compute_search_width(elapsed: Duration) -> usize {
    let step_count = elapsed.as_millis() / SEARCH_STEP_DURATION.as_millis();
    SEARCH_WIDTHS[(step_count as usize).min(SEARCH_WIDTHS.len() - 1)]
}

/// The first [`MAX_RELAYS_PER_MESSAGE`] relays of a channel's storage order, merged from several
/// answers. A relay can omit entries but cannot forge a rank, so one honest answer is enough.
#[derive(Debug)]
pub struct StorageOrder {
    channel: ChannelId,
    authorities: Arc<[PublicKey]>,
    relays: Vec<Advertisement>,
}

impl StorageOrder {
    /// Creates an empty order that accepts relays certified by `authorities`.
    pub fn new(channel: ChannelId, authorities: Arc<[PublicKey]>) -> Self {
        Self {
            channel,
            authorities,
            relays: Vec::new(),
        }
    }

    /// Verifies and ranks the entries of one answer. After an error the order is unchanged.
    pub fn add_relays(&mut self, relays: Vec<Advertisement>) -> Result<(), Rejection> {
        if merge_relays(&mut self.relays, relays, &self.authorities)? {
            let keys: Vec<_> = self
                .iter()
                .map(|relay| RankKey::from(relay.certificate.content()))
                .collect();
            let indices = compute_storage_order(self.channel, &keys, MAX_RELAYS_PER_MESSAGE);
            self.relays = indices.iter().map(|&index| self[index].clone()).collect();
        }
        Ok(())
    }

    /// Removes an expelled relay.
    pub fn remove_relay(&mut self, id: RelayId) {
        self.relays.retain(|relay| relay.id() != id);
    }
}

impl Deref for StorageOrder {
    type Target = [Advertisement];

    fn deref(&self) -> &[Advertisement] {
        &self.relays
    }
}

/// Verifies the entries of one answer that are newer than those in `known`, and moves them to its
/// end. Returns whether there were any.
pub fn merge_relays(
    known: &mut Vec<Advertisement>,
    mut relays: Vec<Advertisement>,
    authorities: &[PublicKey],
) -> Result<bool, Rejection> {
    relays.truncate(MAX_RELAYS_PER_MESSAGE);
    relays.retain(|relay| {
        // While a network changes its authority, honest relays know one that the client does not.
        authorities.contains(&relay.certificate.authority)
            && known
                .iter()
                .all(|entry| entry.id() != relay.id() || relay.replaces(entry))
    });
    for relay in &relays {
        relay.verify(authorities)?;
    }
    let has_changed = !relays.is_empty();
    for relay in relays {
        known.retain(|entry| entry.id() != relay.id());
        known.push(relay);
    }
    Ok(has_changed)
}
