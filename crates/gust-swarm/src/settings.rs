//! The settings of a relay.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, SecretKey};
use gust_wire::Network;

use crate::archive::DEFAULT_RETENTION;
use crate::control::MembershipMarker;

/// Holds 10 s of 50 channels at 2 Mbit/s, the share of a 1 Gbit/s relay at the target scale.
const MIN_DEFAULT_CACHE_BYTES: u64 = 128 * 1024 * 1024;
/// A larger relay carries more channels, but also more viewers of each.
const DEFAULT_CACHE_BYTES_PER_MBIT: u64 = 64_000;

/// The identity, network and limits of a [`crate::Relay`].
#[derive(Clone, Debug)]
pub struct RelaySettings {
    /// The relay's key.
    pub key: SecretKey,
    /// The relay's certificate, TLS address and WebSocket URL.
    pub advertisement: Advertisement,
    /// If set, the relay advertises this port at the IP address from which its neighbours see it dial, in
    /// place of the TLS address of `advertisement`. See [`crate::Relay::record_peer_address`].
    pub learned_port: Option<u16>,
    /// The latest of [`crate::RelayEvent::WriteMarker`], by which a relay that starts detects a lost or restored disk.
    pub marker: Option<MembershipMarker>,
    /// The authorities, admission policy and bootstrap relays.
    pub network: Network,
    /// Seed of every random choice.
    pub seed: u64,
    /// Egress capacity in Mbit/s, which admission control keeps the load below.
    pub bandwidth_mbit: u32,
    /// Limit on the payload bytes that live delivery holds in memory.
    pub cache_bytes: u64,
    /// The memory for the archive's buffers and the channel table, from which their limits follow.
    pub memory_bytes: u64,
    /// How long a stored segment stays fetchable.
    pub retention: Duration,
    /// The channels that the operator carries.
    pub channel_policy: ChannelPolicy,
}

/// The percentages of their limits that a relay's buffers may use. Its host lowers them when memory is short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BufferShares {
    /// For reads and proxying, which can wait.
    pub read_percent: u64,
    /// For live delivery, saves and repair.
    pub other_percent: u64,
}

impl BufferShares {
    /// The whole limits.
    pub const FULL: Self = Self {
        read_percent: 100,
        other_percent: 100,
    };
}

/// An operator's allow list and block list. Control records spread for every channel regardless.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelPolicy {
    /// If present, only these channels are carried and stored.
    pub allowed: Option<BTreeSet<ChannelId>>,
    /// These channels are never carried or stored.
    pub blocked: BTreeSet<ChannelId>,
    /// What the relay has stored of a channel that it no longer carries is not offered to other relays.
    pub withholds_blocked: bool,
}

impl RelaySettings {
    /// Returns the default settings, with the certified weight as the bandwidth.
    pub fn new(key: SecretKey, advertisement: Advertisement, network: Network, seed: u64) -> Self {
        Self {
            bandwidth_mbit: advertisement.certificate.weight_mbit,
            cache_bytes: Self::compute_default_cache_bytes(advertisement.certificate.weight_mbit),
            memory_bytes: 1 << 30,
            key,
            advertisement,
            learned_port: None,
            marker: None,
            network,
            seed,
            retention: DEFAULT_RETENTION,
            channel_policy: ChannelPolicy::default(),
        }
    }

    /// Returns the default of `cache_bytes` for a relay of `bandwidth_mbit`.
    pub fn compute_default_cache_bytes(bandwidth_mbit: u32) -> u64 {
        (u64::from(bandwidth_mbit) * DEFAULT_CACHE_BYTES_PER_MBIT).max(MIN_DEFAULT_CACHE_BYTES)
    }
}

impl ChannelPolicy {
    /// Returns whether the operator carries `channel`.
    pub fn is_allowed(&self, channel: ChannelId) -> bool {
        !self.blocked.contains(&channel)
            && self
                .allowed
                .as_ref()
                .is_none_or(|allowed| allowed.contains(&channel))
    }
}
