//! Saving, fetching and repair of segments.

use std::time::Duration;

use gust_log::{ChannelId, Hash, Part, RelayId, RenditionSet, Signed, Statement, StorageReceipt};
use serde::{Deserialize, Serialize};

use crate::SegmentId;

/// Most segments in one [`Listing`], which then takes about 55 KB.
pub const MAX_LISTING_LENGTH: usize = 1024;
/// Fewest sequences in a truncated [`Listing`]. One key's indexes about that many always fit.
pub const MIN_LISTING_PAGE_LENGTH: usize = 128;
/// Most bytes of statements in a [`Listing`] of [`MAX_LISTING_LENGTH`] segments.
pub const MAX_LISTING_STATEMENT_BYTES: usize = 160 * 1024;
/// How long after a `List` a relay announces further segments by `Stored`.
pub const LISTING_WATCH_DURATION: Duration = Duration::from_secs(16);
/// Most unanswered `Get` requests on one connection.
pub const MAX_PENDING_GETS: usize = 128;
/// Sequences covered by one [`InventoryBlock`].
pub const INVENTORY_BLOCK_LENGTH: u64 = 64;
/// Most blocks in one [`Offer`]: 72 hours of one channel.
pub const MAX_INVENTORY_BLOCKS: usize = 4096;

define_messages! {
    pub enum ArchiveMessage {
        /// Sent to a publisher once a sealed segment is durable, whether its parts came live or by `Store`.
        Receipt(Signed<StorageReceipt>) = 0,
        /// Offers one part of a segment outside live delivery. Parts come in order from part 0, and
        /// `is_final` marks the highest one that exists.
        Store { part: Part, is_final: bool } = 1,
        /// The relay will issue no receipt for the segment.
        StoreRefused { channel: ChannelId, sequence: u64 } = 2,
        /// Asks which segments of an inclusive range the relay holds. Answered by `Listing`.
        List {
            channel: ChannelId,
            first_sequence: u64,
            last_sequence: u64,
        } = 3,
        /// Answers `List`.
        Listing(Box<Listing>) = 4,
        /// Requests a segment. Answered by a `Data` for each part and then `Sent`, or by `NotHeld`.
        Get {
            request: u32,
            channel: ChannelId,
            sequence: u64,
            last_hash: Hash,
            /// What each part must carry. A relay may send more.
            renditions: RenditionSet,
        } = 5,
        /// One part of the answer to `Get`.
        Data { request: u32, part: Part } = 6,
        /// Follows a segment's parts, and for a client also single ones while memory is scarce. The receiver
        /// returns the random `token` in `Received`.
        Sent { token: u64 } = 7,
        /// Proves that a segment has left the relay's send queue, which frees its window.
        Received { token: u64 } = 8,
        /// The relay cannot supply the segment of `request`.
        NotHeld { request: u32 } = 9,
        /// A holder's inventory, from which the receiver repairs its own. Answered by `OfferReply`.
        Offer(Box<Offer>) = 10,
        /// Answers `Offer`.
        OfferReply {
            channel: ChannelId,
            status: ReplicaStatus,
            /// With `Refused`: what a relay that has no room for the rest holds of the offer.
            partial: Option<Box<PartialReplica>>,
        } = 11,
        /// From a client: a request to forward to `relay`. From the proxy: an answer of `relay`.
        Proxied {
            relay: RelayId,
            message: Box<FetchMessage>,
        } = 12,
        /// The pending requests for `relay` will not be answered.
        ProxyFailed { relay: RelayId } = 13,
        /// Asks the relay to store a seal, vouch or index. A segment without a last part gets no receipt
        /// without a seal or index, and `Store` is refused for a revoked key's segment without a vouch or index.
        Statement(Statement) = 15,
        /// The statement with the record hash `hash` is durable. A refusal has no answer.
        StatementStored { channel: ChannelId, hash: Hash } = 16,
        /// Withdraws a `Get`. If the relay has not started on it, it answers `NotHeld`.
        CancelGet { request: u32 } = 17,
        /// The relay has no capacity for the pending `Get` requests yet. They stay queued.
        Busy = 18,
        /// Adds a segment to the latest `Listing` on this connection.
        Stored { channel: ChannelId, id: SegmentId } = 19,
        /// The relay is short of CPU or downlink. For `delay_ms`, upload only segments that are still current.
        PauseBacklog { delay_ms: u16 } = 20,
        /// An `Offer` to a relay beyond the five copies, which stores only the segments of which it
        /// holds no shard. Answered by `OfferReply`.
        SupplementaryOffer(Box<Offer>) = 21,
        /// Precedes the `Get` requests of a fetch, whose first segments go before those of rewinds.
        Expedite = 22,
    }
}

/// A relay's unverified claim of what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub channel: ChannelId,
    /// The segments in the range and those of the first held sequence after it, in ascending
    /// order of sequence.
    pub segments: Vec<SegmentId>,
    /// The listed sequences that the relay would have to rebuild from shards, in ascending order.
    pub coded_sequences: Vec<u64>,
    /// The statements that name a listed sequence or another of the range.
    pub statements: Vec<Statement>,
    /// The highest held sequence below the range.
    pub previous_sequence: Option<u64>,
    /// The range holds more segments, all with higher sequences than those listed. They or their statements do not fit.
    pub is_truncated: bool,
    /// By the running time of the relay's network, lower sequences are past retention.
    pub retained_from_sequence: u64,
    /// If false, the absence of a segment means nothing.
    pub is_synchronized: bool,
    /// The relay has just started, or repair is still refilling it. Up to this sequence it may lack
    /// segments that it acknowledged.
    pub rebuilding_through_sequence: Option<u64>,
    /// For a relay that repairs: for how long relays have retained each of `segments`, in running time. Otherwise empty.
    pub save_ages_seconds: Vec<u64>,
    /// The Unix time at which the relay's process started.
    pub started_at_sequence: u64,
    /// The relay does not carry the channel, so a further rank is searched in its place.
    pub is_blocked: bool,
}

impl Listing {
    /// Returns whether the relay would have listed a segment of `sequence` that it acknowledged.
    pub fn shows_absence_of(&self, sequence: u64) -> bool {
        self.is_synchronized && self.rebuilding_through_sequence < Some(sequence)
    }
}

/// A holder's inventory of one channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub channel: ChannelId,
    /// The non-empty blocks, in ascending order.
    pub blocks: Vec<InventoryBlock>,
    /// A test that the receiver still has the bytes of one segment.
    pub audit: Option<Audit>,
}

/// Summarizes the segments of [`INVENTORY_BLOCK_LENGTH`] consecutive sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryBlock {
    /// A multiple of [`INVENTORY_BLOCK_LENGTH`].
    pub first_sequence: u64,
    /// Bit `i` is set if the block includes `first_sequence + i`.
    pub sequence_mask: u64,
    /// XOR of the first eight bytes, little-endian, of each included segment's `last_hash`.
    pub digest: u64,
    /// The same for the record hashes of the valid statements that start in the block.
    pub statement_digest: u64,
}

/// Requests the hash of payload samples that `nonce` selects from one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub sequence: u64,
    pub last_hash: Hash,
    pub nonce: u64,
}

/// Whether the receiver of an [`Offer`] counts as one of the channel's five copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaStatus {
    /// It holds every offered sequence. `audit_hash` answers the audit, if it holds that segment.
    Complete { audit_hash: Option<Hash> },
    /// It is fetching the sequences that it lacks.
    Repairing { missing_count: u32 },
    /// It is full, failing or unsynchronized, or does not store the channel.
    Refused,
}

/// The part of an [`Offer`] for which its receiver counts as a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialReplica {
    /// The receiver's own summary of the offered sequences.
    pub blocks: Vec<InventoryBlock>,
    /// Answers the audit, if it holds that segment.
    pub audit_hash: Option<Hash>,
}

/// The [`ArchiveMessage`]s that a proxy forwards. It is a separate type so that messages cannot nest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchMessage {
    List {
        channel: ChannelId,
        first_sequence: u64,
        last_sequence: u64,
    },
    Listing(Box<Listing>),
    Get {
        request: u32,
        channel: ChannelId,
        sequence: u64,
        last_hash: Hash,
        renditions: RenditionSet,
    },
    Data {
        request: u32,
        part: Part,
    },
    Sent {
        token: u64,
    },
    Received {
        token: u64,
    },
    NotHeld {
        request: u32,
    },
    CancelGet {
        request: u32,
    },
    Busy {},
    Stored {
        channel: ChannelId,
        id: SegmentId,
    },
}

macro_rules! impl_fetch_conversions {
    ($($variant:ident $fields:tt),*) => {
        impl From<FetchMessage> for ArchiveMessage {
            fn from(message: FetchMessage) -> Self {
                match message {
                    $(FetchMessage::$variant $fields => Self::$variant $fields,)*
                }
            }
        }

        impl TryFrom<ArchiveMessage> for FetchMessage {
            type Error = ArchiveMessage;

            fn try_from(message: ArchiveMessage) -> Result<Self, ArchiveMessage> {
                match message {
                    $(ArchiveMessage::$variant $fields => Ok(Self::$variant $fields),)*
                    message => Err(message),
                }
            }
        }
    };
}

impl_fetch_conversions! {
    List { channel, first_sequence, last_sequence },
    Listing(listing),
    Get { request, channel, sequence, last_hash, renditions },
    Data { request, part },
    Sent { token },
    Received { token },
    NotHeld { request },
    CancelGet { request },
    Busy {},
    Stored { channel, id }
}
