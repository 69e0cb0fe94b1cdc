//! Storage receipts and raid notices.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, Delegated, Hash, Link, NetworkId, Record, Rejection,
    RelayId, SessionRecord,
};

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

/// Most ranges in a [`BacklogNotice`].
pub const MAX_BACKLOG_RANGE_COUNT: usize = 16;
/// Seconds for which a [`BacklogNotice`] counts after its arrival.
pub const BACKLOG_NOTICE_SECONDS: u64 = 10;

/// Names the segments that a publisher is still uploading or vouching for, so that a viewer does not take
/// them for lost or revoked. Signed by the key that signs its vouches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogNotice {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the delegation covers.
    pub delegated_sequence: u64,
    /// The publisher's clock. It rises with each notice.
    pub unix_seconds: u64,
    /// The first and last sequence of each range.
    pub ranges: Vec<(u64, u64)>,
}

impl Record for BacklogNotice {
    const DOMAIN_TAG: &'static str = "gust/backlog-notice";
}

impl SessionRecord for BacklogNotice {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.delegated_sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        ensure(
            self.ranges.len() <= MAX_BACKLOG_RANGE_COUNT,
            Rejection::Oversized,
        )
    }
}

impl Delegated<BacklogNotice> {
    /// Orders notices by their delegation's serial, then by time.
    pub fn get_version(&self) -> (u64, u64) {
        (self.serial(), self.unix_seconds)
    }

    /// Checks that a key of `channel` on `network`, at or above `floor`, signed the notice near `unix_ms`.
    pub fn verify_current(
        &self,
        channel: ChannelId,
        network: NetworkId,
        floor: u64,
        unix_ms: u64,
    ) -> Result<(), Rejection> {
        ensure(
            self.unix_seconds.abs_diff(unix_ms / 1000) <= CLOCK_TOLERANCE_SECONDS,
            Rejection::Replayed,
        )?;
        ensure(self.serial() >= floor, Rejection::Revoked)?;
        self.verify(channel)?;
        self.delegation.check_network(network)
    }
}
