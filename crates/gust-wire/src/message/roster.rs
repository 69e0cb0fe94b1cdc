//! The types in the control messages that exchange roster entries and check their addresses.

use gust_log::RelayId;
use serde::{Deserialize, Serialize};

/// Buckets into which the first bits of the relay IDs divide the roster.
pub const ROSTER_BUCKET_COUNT: usize = 64;

/// The first 80 bits of a relay's ID. Matching one of 30,000 relays takes 2^65 keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelayPrefix(pub [u8; 10]);

impl From<RelayId> for RelayPrefix {
    fn from(id: RelayId) -> Self {
        Self(id.0.as_chunks().0[0])
    }
}

impl RelayPrefix {
    /// Returns the index of the relay's bucket, below [`ROSTER_BUCKET_COUNT`].
    pub fn get_bucket_index(self) -> usize {
        usize::from(self.0[0]) * ROSTER_BUCKET_COUNT / 256
    }
}

/// The versions of one relay's records that the sender holds. A missing record has version `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterVersion {
    /// The relay.
    pub relay: RelayPrefix,
    /// The serial of its advertisement.
    pub advertisement: Option<u64>,
    /// The signing time of its lease.
    pub lease: Option<u64>,
}

impl RosterVersion {
    /// Returns whether either record is newer than that of `other`.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.advertisement > other.advertisement || self.lease > other.lease
    }
}

/// The result of a dial-back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DialBackOutcome {
    /// The relay completed a handshake at its address.
    Reached,
    /// The dial failed or timed out, or another key answered.
    Failed,
    /// No verdict: either side was busy, or the roster has no such relay.
    Declined,
}

/// A relay's own account of its condition, at most a few seconds old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayHealth {
    /// The labels of `/readyz`.
    pub problems: Vec<String>,
    /// The egress up to which it admits subscriptions.
    pub capacity_bytes_per_second: u64,
    /// Its present egress.
    pub sent_bytes_per_second: u64,
    /// The share of its CPU that established connections take.
    pub cpu_percent: u8,
    /// Viewers that receive payloads.
    pub viewer_count: u64,
    /// Channels that it carries.
    pub channel_count: u64,
    /// The size of its segments and shards.
    pub stored_bytes: u64,
    /// The quota for those.
    pub disk_limit_bytes: u64,
}
