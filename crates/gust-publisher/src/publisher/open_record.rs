//! The relays that an open record names. Only they can show whether its encoder is still connected.

use gust_log::{Advertisement, BroadcastId, HOME_COUNT, RelayId, VerifiedBroadcastRecord};
use gust_wire::Instant;

use super::homes::Home;

#[derive(Debug)]
pub(super) struct OpenRecord {
    pub broadcast: BroadcastId,
    /// The five that rank first, which the encoder delivers to.
    pub homes: Vec<RelayId>,
    /// When the start learnt of the broadcast.
    pub seen_at: Instant,
}

impl OpenRecord {
    pub fn new(
        record: &VerifiedBroadcastRecord,
        order: &[Advertisement],
        seen_at: Instant,
    ) -> Self {
        let mut homes = record.holders.clone();
        homes.sort_by_cached_key(|&id| order.iter().take_while(|relay| relay.id() != id).count());
        homes.truncate(HOME_COUNT);
        Self {
            broadcast: record.broadcast,
            homes,
            seen_at,
        }
    }

    /// Returns whether `informed` includes most of the homes.
    pub fn is_observed_by<'a>(&self, informed: impl Iterator<Item = &'a Home>) -> bool {
        let observers = informed.filter(|home| self.homes.contains(&home.relay.id()));
        observers.count() > self.homes.len() / 2
    }
}
