//! Broadcast records: registration and reading by clients, and their exchange between neighbours.

use gust_log::{ChannelId, ControlRecord, Hash, RelayId, SignedBroadcastRecord};
use serde::{Deserialize, Serialize};

/// Most records in one `Register`.
pub const MAX_REGISTERED_RECORD_COUNT: usize = 8;
/// Most IDs in one `Want`. Its answer takes about 17 KB, which is all that a revocation can queue behind on a link.
pub const MAX_WANTED_RECORD_COUNT: usize = 32;
/// Most IDs in one `Offer` or `Differences`.
pub const MAX_LISTED_RECORD_COUNT: usize = 1024;
/// Most ranges in one [`Comparison`].
pub const MAX_COMPARED_RANGE_COUNT: usize = 64;

define_messages! {
    pub enum BroadcastMessage {
        /// Asks a relay to store and flood records of `channel`. Answered by `Registered`.
        Register {
            channel: ChannelId,
            records: Vec<SignedBroadcastRecord>,
        } = 0,
        /// If it confirms, the relay durably holds each of the records, or a version that supersedes it.
        Registered(RegistrarAnswer) = 1,
        /// Requests a channel's records.
        GetRecords(RecordRequest) = 2,
        /// Answers `GetRecords`, with the channel's floor and proof. Unless it confirms, there may be more.
        Records {
            request_id: u32,
            answer: RegistrarAnswer,
            records: Vec<SignedBroadcastRecord>,
            control_records: Vec<ControlRecord>,
        } = 3,
        /// Between neighbours, like all that follow. Answered by `Differences`, after which offers begin.
        Compare(Comparison) = 4,
        /// The sender's IDs in the compared ranges that differ, above `after` and up to `last`. A sender
        /// that started without its earlier records, and has yet to catch up, sets `is_partial`.
        Differences {
            after: RecordId,
            last: RecordId,
            ids: Vec<RecordId>,
            is_partial: bool,
        } = 5,
        /// Records that the sender has newly accepted.
        Offer(Vec<RecordId>) = 6,
        /// Requests offered or listed records. One `Want` or `Compare` is outstanding on a link.
        Want(Vec<RecordId>) = 7,
        /// Answers `Want` with those that the sender still has.
        Delivery(Vec<SignedBroadcastRecord>) = 8,
        /// From a publisher to a holder of its video, which stores the record even beyond the limits of the flood.
        Keep(SignedBroadcastRecord) = 9,
        /// The record with this hash, or a version that supersedes it, is durable. A refusal has no answer.
        Kept(Hash) = 10,
    }
}

/// A client's request for the records of a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRequest {
    pub channel: ChannelId,
    /// The answer repeats it.
    pub request_id: u32,
    /// Records that the answer omits. Only the first [`gust_log::MAX_CHANNEL_RECORD_COUNT`] count.
    pub known_ids: Vec<RecordId>,
    /// Otherwise the answer lists no registrars.
    pub needs_registrars: bool,
}

impl From<ChannelId> for RecordRequest {
    /// Requests every record and the registrars.
    fn from(channel: ChannelId) -> Self {
        Self {
            channel,
            request_id: 0,
            known_ids: Vec::new(),
            needs_registrars: true,
        }
    }
}

/// A relay's part in a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistrarAnswer {
    /// The channel's registrars, as the relay sees them.
    pub registrars: Vec<RelayId>,
    /// Why the answer does not count. `None` confirms.
    pub refusal: Option<RegistrarRefusal>,
}

/// Why a relay confirms no registration, or does not know whether it has all records of a channel.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum RegistrarRefusal {
    #[error("relays have not caught up, or reach too few others")]
    Unknown,
    #[error("relays are busy, or over a limit on records")]
    Overloaded,
    #[error("relays cannot write to their disks")]
    StorageFailed,
    #[error("the network does not admit the channel")]
    NotAdmitted,
    #[error("the record's key is revoked")]
    Revoked,
    #[error("the record's time is too far from the relays' clocks")]
    WrongTime,
    #[error("relays cannot verify the record")]
    Invalid,
}

/// Names one version of a record: 4 bytes of its channel and 8 of its hash. A channel's IDs sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId(pub [u8; 12]);

/// Digests of the sender's records in consecutive ranges of IDs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// Records that were signed earlier are left out on both sides.
    pub since_ms: u64,
    /// The sender has caught up, and so needs no answer from a relay that has not.
    pub is_synchronized: bool,
    /// Keys the digests, so that nobody can prepare records that cancel another's ID.
    pub salt: u64,
    /// The first range starts above this.
    pub after: RecordId,
    /// The last ID and the digest of each range.
    pub ranges: Vec<(RecordId, [u8; 8])>,
}

impl RecordId {
    /// Below the ID of every record.
    pub const MIN: Self = Self([0; 12]);
    /// The highest ID.
    pub const MAX: Self = Self([u8::MAX; 12]);

    /// Returns the ID of `record`.
    pub fn from_record(record: &SignedBroadcastRecord) -> Self {
        Self::from_prefixes(record.channel, record.hash().0.as_chunks().0[0])
    }

    /// Returns the lowest and the highest ID that a record of `channel` can have.
    pub fn compute_bounds(channel: ChannelId) -> [Self; 2] {
        [0, u8::MAX].map(|byte| Self::from_prefixes(channel, [byte; 8]))
    }

    fn from_prefixes(channel: ChannelId, hash_prefix: [u8; 8]) -> Self {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&channel.0[..4]);
        bytes[4..].copy_from_slice(&hash_prefix);
        Self(bytes)
    }
}
