//! The channels that each accepted connection subscribes or publishes to, and who gives way when
//! they fill the channel table.

use std::collections::BTreeMap;

use gust_log::{ChannelId, RelayId};
use gust_wire::ConnectionId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::subscribers::Peer;

/// Channels on one client connection: a wall of players, or a raid in progress.
const MAX_CLIENT_CHANNEL_COUNT: usize = 16;
/// Channels on one relay link. In a small network two relays share every channel.
const MAX_RELAY_CHANNEL_COUNT: usize = 4096;

type Channels = SmallVec<[ChannelId; 1]>;

#[derive(Debug, Default)]
pub(super) struct Memberships {
    channels: FxHashMap<ConnectionId, Channels>,
    /// The peers of those connections that are relays.
    relays: FxHashMap<ConnectionId, RelayId>,
}

impl Memberships {
    pub fn get_channels(&self, connection: ConnectionId) -> &[ChannelId] {
        self.channels.get(&connection).map_or(&[], |ids| ids)
    }

    /// Records that `peer` uses channel `id`, unless that exceeds the limit of its connection.
    pub fn insert(&mut self, peer: Peer, id: ChannelId) -> bool {
        let limit = match peer.relay {
            Some(relay) => {
                self.relays.insert(peer.connection, relay);
                MAX_RELAY_CHANNEL_COUNT
            }
            None => MAX_CLIENT_CHANNEL_COUNT,
        };
        let channels = self.channels.entry(peer.connection).or_default();
        if !channels.contains(&id) {
            if channels.len() >= limit {
                return false;
            }
            channels.push(id);
        }
        true
    }

    pub fn remove(&mut self, connection: ConnectionId, id: ChannelId) {
        if let Some(channels) = self.channels.get_mut(&connection) {
            channels.retain(|channel| *channel != id);
            if channels.is_empty() {
                self.remove_connection(connection);
            }
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) -> Channels {
        self.relays.remove(&connection);
        self.channels.remove(&connection).unwrap_or_default()
    }

    /// Returns the connections with several channels, of which some are idle, in the order of their
    /// eviction. The next is always the largest connection of the holder with the most idle
    /// channels. Each relay is one holder, and so are all clients together.
    pub fn rank_for_eviction(&self, is_idle: impl Fn(ChannelId) -> bool) -> Vec<ConnectionId> {
        let candidates = self.channels.iter().filter(|(_, ids)| ids.len() > 1);
        let mut counts: Vec<(usize, ConnectionId)> = candidates
            .map(|(&connection, ids)| (ids.iter().filter(|&&id| is_idle(id)).count(), connection))
            .filter(|&(idle_count, _)| idle_count > 0)
            .collect();
        counts.sort_unstable();
        // Each count becomes what its holder has left when that connection is its largest.
        let mut totals = BTreeMap::<Option<&RelayId>, usize>::new();
        for (count, connection) in &mut counts {
            let total = totals.entry(self.relays.get(connection)).or_default();
            *total += *count;
            *count = *total;
        }
        counts.sort_unstable();
        counts
            .into_iter()
            .rev()
            .map(|(_, connection)| connection)
            .collect()
    }
}
