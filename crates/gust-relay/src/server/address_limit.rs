//! Limits the connections from one source address.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};

use gust_wire::ConnectionId;

/// One subscriber usually holds a whole IPv6 /64.
const IPV6_PREFIX_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

/// An address keeps this many connections at the server's limit: those of a relay, or of a household.
const RESERVED_CONNECTION_COUNT: usize = 16;

/// Counts connections by IPv4 address or IPv6 /64. Loopback is exempt.
#[derive(Default)]
pub(super) struct AddressLimiter {
    /// Peers choose the keys, so this map keeps the default collision-resistant hasher.
    connections: HashMap<IpAddr, BTreeSet<ConnectionId>>,
    /// The addresses above [`RESERVED_CONNECTION_COUNT`], by their number of connections.
    largest_holders: BTreeSet<(usize, IpAddr)>,
}

impl AddressLimiter {
    /// Counts connection `id` from `address`, unless that would exceed `limit`.
    pub fn try_acquire(&mut self, address: IpAddr, id: ConnectionId, limit: usize) -> bool {
        self.update_connections(address, |ids| ids.len() < limit.max(1) && ids.insert(id))
            .unwrap_or(true)
    }

    /// Returns whether another connection from `address` would exceed `limit`.
    pub fn is_full(&self, address: IpAddr, limit: usize) -> bool {
        let ids = derive_key(address).and_then(|key| self.connections.get(&key));
        ids.is_some_and(|ids| ids.len() >= limit)
    }

    pub fn release(&mut self, address: IpAddr, id: ConnectionId) {
        self.update_connections(address, |ids| ids.remove(&id));
    }

    /// Returns whether some address would give up a connection for one that has none.
    pub fn has_surplus(&self) -> bool {
        !self.largest_holders.is_empty()
    }

    /// Releases and returns the newest unprotected connection of the address that has the most, if
    /// it still has more than `address` afterwards.
    pub fn release_surplus(
        &mut self,
        address: IpAddr,
        is_protected: impl Fn(ConnectionId) -> bool,
    ) -> Option<ConnectionId> {
        let own_ids = derive_key(address).and_then(|key| self.connections.get(&key));
        let (holder, id) = (self.largest_holders.iter().rev())
            .take_while(|(count, _)| *count > own_ids.map_or(0, BTreeSet::len) + 1)
            .find_map(|&(_, holder)| {
                let mut ids = self.connections[&holder].iter();
                Some((holder, *ids.rfind(|&&id| !is_protected(id))?))
            })?;
        self.release(holder, id);
        Some(id)
    }

    fn update_connections<T>(
        &mut self,
        address: IpAddr,
        update: impl FnOnce(&mut BTreeSet<ConnectionId>) -> T,
    ) -> Option<T> {
        let key = derive_key(address)?;
        let ids = self.connections.entry(key).or_default();
        self.largest_holders.remove(&(ids.len(), key));
        let result = update(ids);
        if ids.len() > RESERVED_CONNECTION_COUNT {
            self.largest_holders.insert((ids.len(), key));
        } else if ids.is_empty() {
            self.connections.remove(&key);
        }
        Some(result)
    }
}

pub(super) fn derive_key(address: IpAddr) -> Option<IpAddr> {
    match address.to_canonical() {
        address if address.is_loopback() => None,
        IpAddr::V6(address) => Some((address & IPV6_PREFIX_MASK).into()),
        address => Some(address),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_applies_per_ipv4_address_and_ipv6_prefix() {
        let mut limiter = AddressLimiter::default();
        for (id, (address, expected)) in (0..).map(ConnectionId).zip([
            ("192.0.2.1", true),
            ("::ffff:192.0.2.1", false),
            ("192.0.2.2", true),
            ("2001:db8::1", true),
            ("2001:db8::2", false),
            ("2001:db8:0:1::1", true),
            ("127.0.0.1", true),
            ("::ffff:127.0.0.1", true),
        ]) {
            assert_eq!(
                limiter.try_acquire(address.parse().unwrap(), id, 1),
                expected,
                "{address}"
            );
        }
        limiter.release("2001:db8::1".parse().unwrap(), ConnectionId(3));
        assert!(limiter.try_acquire("2001:db8::2".parse().unwrap(), ConnectionId(8), 1));
    }
}
