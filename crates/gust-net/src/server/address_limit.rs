//! Limits the connections from one source address.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{IpAddr, Ipv6Addr};

/// One subscriber usually holds a whole IPv6 /64.
const IPV6_PREFIX_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

/// Counts connections by IPv4 address or IPv6 /64. Loopback is exempt.
#[derive(Default)]
pub(super) struct AddressLimiter {
    /// Peers choose the keys, so this map keeps the default collision-resistant hasher.
    counts: HashMap<IpAddr, usize>,
}

impl AddressLimiter {
    /// Counts a connection from `address`, unless that would exceed `limit`.
    pub fn try_acquire(&mut self, address: IpAddr, limit: usize) -> bool {
        let Some(key) = derive_key(address) else {
            return true;
        };
        let count = self.counts.entry(key).or_default();
        let is_permitted = *count < limit.max(1);
        *count += usize::from(is_permitted);
        is_permitted
    }

    pub fn release(&mut self, address: IpAddr) {
        if let Some(Entry::Occupied(mut count)) =
            derive_key(address).map(|key| self.counts.entry(key))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

fn derive_key(address: IpAddr) -> Option<IpAddr> {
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
        for (address, expected) in [
            ("192.0.2.1", true),
            ("::ffff:192.0.2.1", false),
            ("192.0.2.2", true),
            ("2001:db8::1", true),
            ("2001:db8::2", false),
            ("2001:db8:0:1::1", true),
            ("127.0.0.1", true),
            ("::ffff:127.0.0.1", true),
        ] {
            assert_eq!(
                limiter.try_acquire(address.parse().unwrap(), 1),
                expected,
                "{address}"
            );
        }
        limiter.release("2001:db8::1".parse().unwrap());
        assert!(limiter.try_acquire("2001:db8::2".parse().unwrap(), 1));
    }
}
