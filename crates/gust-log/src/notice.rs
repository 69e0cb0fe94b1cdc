//! Storage receipts and raid notices.

use serde::{Deserialize, Serialize};

use crate::{ChannelId, Hash, Link, Record, RelayId, SessionRecord};

/// States that a relay holds a segment durably, with its last part or its seal. Signed by the relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageReceipt {
    /// The signer. Its domain comes from its certificate.
    pub relay: RelayId,
    /// The channel.
    pub channel: ChannelId,
    /// The highest stored part. Through the hash chain it covers every earlier part of the
    /// segment, the delegation and the codec init.
    pub last: Link,
}

impl Record for StorageReceipt {
    const DOMAIN_TAG: &'static str = "gust/storage-receipt";
}

/// Sends a channel's viewers to another channel. Signed by a session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaidNotice {
    /// The channel whose viewers move.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// The channel's current sequence. Receivers ignore a notice that is far from the head.
    pub sequence: u64,
    /// The channel that they move to.
    pub target: ChannelId,
}

impl Record for RaidNotice {
    const DOMAIN_TAG: &'static str = "gust/raid-notice";
}

impl SessionRecord for RaidNotice {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }
}
