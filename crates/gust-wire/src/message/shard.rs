//! Wide storage: spreading, gathering and auditing the shards of blocks.

use gust_log::{ChannelId, Delegated, Hash, Signed};

use crate::{BlockManifest, Shard, ShardReceipt};

/// Most blocks in one `List`.
pub const MAX_SHARD_LISTING_LENGTH: usize = 32;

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
        /// Between relays: asks which shard the receiver holds of each block, named by first sequence and hash.
        List { channel: ChannelId, blocks: Vec<(u64, Hash)> } = 5,
        /// Answers `List` in the same order, and says whether the relay would store another shard.
        Listing {
            channel: ChannelId,
            indices: Vec<Option<u8>>,
            has_capacity: bool,
            /// The relay's plain copies: the first sequence and the mask of each inventory block.
            plain_masks: Vec<(u64, u64)>,
        } = 6,
    }
}
