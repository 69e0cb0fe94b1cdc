//! Wide storage: spreading, gathering and auditing the shards of blocks.

use gust_log::{ChannelId, Delegated, Hash, Signed};

use crate::{BlockManifest, Shard, ShardReceipt};

/// Most shards in one `Listing`.
pub const MAX_SHARD_LISTING_LENGTH: usize = 256;

define_messages! {
    pub enum ShardMessage {
        /// From a publisher: asks a home to encode a block from its own copies, and to `Put` the shards
        /// whose bits are set in `index_mask`. Answered by `Receipts`.
        Spread { manifest: Delegated<BlockManifest>, index_mask: u32 } = 0,
        /// Asks a relay to store a shard. Answered by `Receipts`.
        Put(Box<Shard>) = 1,
        /// The receipts that resulted, once the shards are durable. There are none after a refusal.
        Receipts { block: Hash, receipts: Vec<Signed<ShardReceipt>> } = 2,
        /// Between relays: requests the receiver's shard of a block. Answered by `Data`.
        Get { channel: ChannelId, block: Hash } = 3,
        /// Answers `Get`, without a shard if the relay cannot supply one.
        Data { block: Hash, shard: Option<Box<Shard>> } = 4,
        /// Between relays: asks for the shards whose blocks start at `first_sequence` or later.
        List { channel: ChannelId, first_sequence: u64 } = 5,
        /// Answers `List` with the block and index of the first such shards.
        Listing { channel: ChannelId, shards: Vec<(Hash, u8)> } = 6,
        /// To the relays with plain copies, from whoever has the receipts: the proof that a block is spread.
        Release { manifest: Delegated<BlockManifest>, receipts: Vec<Signed<ShardReceipt>> } = 7,
    }
}
