//! Where a browser learns its first relays.

use gust_wire::{KnownPeers, Network, SeedList, Transport};

use crate::peer_cache;

/// The link's relays, the seed lists and the peer cache.
pub struct RelaySources {
    pub network: Network,
    pub seed_lists: Vec<String>,
    pub page_key: u8,
}

impl RelaySources {
    /// Returns the peers of the lists and the cache, unless no source names a relay for `transport`.
    pub fn load_peers(&self, transport: Transport) -> Option<KnownPeers> {
        let id = self.network.id();
        let seeded = (self.seed_lists.iter()).map(|text| SeedList::parse(id, transport, text));
        let peers = KnownPeers {
            cached: peer_cache::load_peers(id),
            seeded: seeded.filter(|list| !list.is_empty()).collect(),
            page_key: self.page_key,
        };
        let mut others = peers.cached.iter().chain(&self.network.bootstrap);
        (!peers.seeded.is_empty() || others.any(|relay| transport.can_dial(relay))).then_some(peers)
    }
}
