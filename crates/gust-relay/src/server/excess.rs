//! The few connections that a server accepts beyond its limits, so that a revocation still arrives.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use gust_wire::ConnectionId;

use super::address_limit::derive_key;
use gust_transport::HANDSHAKE_TIMEOUT;

pub(super) const MAX_EXCESS_CONNECTION_COUNT: usize = 32;
/// Twice the concurrent connections of one command.
const MAX_COUNT_PER_ADDRESS: usize = 8;
/// Covers a handshake, a request and an fsync. After it a connection gives way to a newer one.
const MIN_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct ExcessConnections {
    /// The oldest first.
    entries: VecDeque<Entry>,
}

struct Entry {
    id: ConnectionId,
    address_key: Option<IpAddr>,
    accepted_at: Instant,
    /// It is within the limit of its address, and so may become an ordinary connection.
    is_counted: bool,
}

impl ExcessConnections {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn has_capacity(&self, now: Instant, address: IpAddr) -> bool {
        let key = derive_key(address);
        let own = (self.entries.iter()).filter(|entry| key.is_some() && entry.address_key == key);
        own.count() < MAX_COUNT_PER_ADDRESS
            && (self.entries.len() < MAX_EXCESS_CONNECTION_COUNT
                || now - self.entries[0].accepted_at >= MIN_LIFETIME)
    }

    /// Adds `id` after [`Self::has_capacity`], and returns the connection that must be closed for it.
    pub fn insert(
        &mut self,
        now: Instant,
        address: IpAddr,
        id: ConnectionId,
        is_counted: bool,
    ) -> Option<ConnectionId> {
        self.entries.push_back(Entry {
            id,
            address_key: derive_key(address),
            accepted_at: now,
            is_counted,
        });
        let is_full = self.entries.len() > MAX_EXCESS_CONNECTION_COUNT;
        Some(self.entries.pop_front_if(|_| is_full)?.id)
    }

    /// Returns whether `id` was an excess connection.
    pub fn remove(&mut self, id: ConnectionId) -> bool {
        let index = self.entries.iter().position(|entry| entry.id == id);
        index.and_then(|index| self.entries.remove(index)).is_some()
    }

    /// Gives the slot of a closed ordinary connection to the oldest lasting one, such as a relay's link.
    pub fn promote_oldest(&mut self, now: Instant) {
        let index = self
            .entries
            .iter()
            .position(|entry| entry.is_counted && now - entry.accepted_at >= HANDSHAKE_TIMEOUT);
        index.and_then(|index| self.entries.remove(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_connections_and_one_address_cannot_take_every_slot() {
        let (mut excess, now) = (ExcessConnections::default(), Instant::now());
        let get_address = |index: u8| IpAddr::from([192, 0, 2, index]);
        for index in 0..32 {
            assert_eq!(excess.has_capacity(now, get_address(0)), index < 8);
            assert!(excess.has_capacity(now, get_address(index / 8)));
            assert_eq!(
                excess.insert(
                    now,
                    get_address(index / 8),
                    ConnectionId(index.into()),
                    true
                ),
                None
            );
        }
        assert!(!excess.has_capacity(now, get_address(9)));
        assert!(excess.has_capacity(now + MIN_LIFETIME, get_address(9)));
        assert_eq!(
            excess.insert(now + MIN_LIFETIME, get_address(9), ConnectionId(32), true),
            Some(ConnectionId(0))
        );
    }
}
