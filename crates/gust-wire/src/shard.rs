//! Wide storage: runs of saved segments, erasure-coded so that any 8 of 24 relays restore them.
//!
//! The encoding is deterministic. A publisher therefore uploads only a signed manifest, and a home
//! that holds the segments produces the same shards. `journal/wide-storage.md` derives the numbers.

#[cfg(feature = "fixtures")]
mod sized;

use std::sync::Arc;

use bytes::Bytes;
use gust_log::{
    ChannelId, Delegated, Hash, MAX_SEQUENCE, NetworkId, NonceTree, Part, PathStep, Record,
    Rejection, RelayId, SessionKey, SessionRecord, Statement, compute_root,
};
use reed_solomon_simd::ReedSolomonEncoder;
use serde::{Deserialize, Serialize};

use crate::SegmentId;

/// Shards of one block. A network with fewer relays keeps only plain copies.
pub const SHARD_COUNT: usize = 24;
/// Ranks that may hold a channel's shards: the homes, the first holders, and their replacements.
pub const SHARD_CANDIDATE_COUNT: usize = SHARD_COUNT + 3 * gust_log::HOME_COUNT;
/// Shards that restore a block.
pub const DATA_SHARD_COUNT: usize = 8;
/// Shards that a block may lack before anyone spends bandwidth on them.
pub const MAX_MISSING_SHARD_COUNT: usize = 3;
/// Longest block. One of its shards then fits a frame, beside the largest manifest.
pub const MAX_BLOCK_LENGTH: usize = DATA_SHARD_COUNT * 200_000;
/// Most segments in one block.
pub const MAX_BLOCK_SEGMENT_COUNT: usize = 64;
/// Most statements in one manifest.
pub const MAX_BLOCK_STATEMENT_COUNT: usize = 12;
/// Most blocks into which one run of segments is cut: enough for the largest segment.
const MAX_STRIPE_COUNT: u8 = 16;

/// Describes one block, and commits to its shards. Its record hash identifies the block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockManifest {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the signer's delegation covers.
    pub delegated_sequence: u64,
    /// What the block holds.
    pub content: BlockContent,
    /// The relay that is to store each shard.
    pub holders: Vec<RelayId>,
    /// Seals, vouches and indexes, which every holder stores as they are.
    pub statements: Vec<Statement>,
    /// Length of the block in bytes.
    pub length: u32,
    /// Root of the Merkle tree over the shards.
    pub root: Hash,
}

/// A run of segments, and the stripe of its encoding that one block holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockContent {
    /// In ascending order of sequence.
    pub segments: Arc<[SegmentId]>,
    /// Index of the stripe.
    pub stripe: u8,
    /// 1, unless the run is longer than [`MAX_BLOCK_LENGTH`].
    pub stripe_count: u8,
}

/// One shard with all that it takes to verify it alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Its block.
    pub manifest: Delegated<BlockManifest>,
    /// Below [`SHARD_COUNT`].
    pub index: u8,
    /// From its leaf to the manifest's root.
    pub path: Arc<[PathStep]>,
    /// The coded bytes.
    pub data: Bytes,
}

/// What a holder keeps in memory of a stored shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the manifest.
    pub block: Hash,
    /// Serial of the key that signed the manifest.
    pub serial: u64,
    /// Index of the shard.
    pub index: u8,
    /// What the block holds.
    pub content: BlockContent,
}

/// States that a relay holds a shard durably. Signed by the relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReceipt {
    /// Hash of the manifest.
    pub block: Hash,
    /// Index of the shard.
    pub index: u8,
}

impl Record for BlockManifest {
    const DOMAIN_TAG: &'static str = "gust/block-manifest";
}

impl Record for ShardReceipt {
    const DOMAIN_TAG: &'static str = "gust/shard-receipt";
}

impl SessionRecord for BlockManifest {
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
        let BlockContent {
            segments,
            stripe,
            stripe_count,
        } = &self.content;
        let is_valid = (1..=MAX_BLOCK_SEGMENT_COUNT).contains(&segments.len())
            && segments.is_sorted_by(|left, right| left.sequence < right.sequence)
            && *self.content.sequences().end() <= MAX_SEQUENCE
            && stripe < stripe_count
            && *stripe_count <= MAX_STRIPE_COUNT
            && self.holders.len() == SHARD_COUNT
            && self.statements.len() <= MAX_BLOCK_STATEMENT_COUNT
            && (1..=MAX_BLOCK_LENGTH).contains(&(self.length as usize));
        is_valid.then_some(()).ok_or(Rejection::Malformed(
            "a field of the block manifest is out of range",
        ))
    }
}

impl BlockContent {
    /// Returns the range from the first segment to the last.
    pub fn sequences(&self) -> std::ops::RangeInclusive<u64> {
        let get_sequence = |id: Option<&SegmentId>| id.map_or(0, |id| id.sequence);
        get_sequence(self.segments.first())..=get_sequence(self.segments.last())
    }
}

/// A block with its manifest.
#[derive(Clone, Debug)]
pub struct Block {
    manifest: Delegated<BlockManifest>,
    stripe: Stripe,
}

/// At most [`MAX_BLOCK_LENGTH`] bytes of the encoding of a run of segments.
#[derive(Clone, Debug)]
enum Stripe {
    Encoded(Bytes),
    #[cfg(feature = "fixtures")]
    Sized(Arc<sized::SizedStripe>),
}

impl Block {
    /// Makes blocks and shards on this thread skip the erasure code and share their bytes, for
    /// simulations. Such a shard has its true length, and does not verify once it is serialized.
    #[cfg(feature = "fixtures")]
    pub fn elide_coding_on_this_thread() {
        sized::IS_ENABLED.set(true);
    }

    /// Signs the blocks of a run of whole `segments`, for `holders`. The first carries `statements`.
    pub fn sign_blocks(
        key: &SessionKey,
        segments: &[Vec<Part>],
        holders: &[RelayId],
        mut statements: Vec<Statement>,
    ) -> Vec<Self> {
        let last_parts = segments.iter().filter_map(|parts| parts.last());
        let ids: Arc<[_]> = last_parts
            .map(|part| SegmentId::from_last_header(&part.header))
            .collect();
        let stripes = encode_stripes(segments);
        let sign_block = |(index, stripe): (u8, &Stripe)| Self {
            manifest: key.sign_record(BlockManifest {
                channel: key.delegation.channel,
                delegation_hash: key.delegation.hash(),
                delegated_sequence: key.delegation.first_sequence,
                content: BlockContent {
                    segments: ids.clone(),
                    stripe: index,
                    stripe_count: stripes.len() as u8,
                },
                holders: holders.to_vec(),
                statements: std::mem::take(&mut statements),
                length: stripe.get_length() as u32,
                root: stripe.compute_root(),
            }),
            stripe: stripe.clone(),
        };
        (0..).zip(&stripes).map(sign_block).collect()
    }

    /// Returns the block of a verified `manifest`, from the `segments` that it names.
    pub fn from_segments(
        manifest: Delegated<BlockManifest>,
        segments: &[Vec<Part>],
    ) -> Option<Self> {
        let stripes = encode_stripes(segments);
        let stripe = stripes.get(usize::from(manifest.content.stripe))?.clone();
        let is_described = stripes.len() == usize::from(manifest.content.stripe_count)
            && stripe.get_length() == manifest.length as usize;
        is_described.then_some(Self { manifest, stripe })
    }

    /// Restores a block from at least [`DATA_SHARD_COUNT`] of its verified shards, all different.
    pub fn from_shards(shards: &[Shard]) -> Option<Self> {
        let manifest = shards.first()?.manifest.clone();
        #[cfg(feature = "fixtures")]
        if sized::IS_ENABLED.get() {
            let stripe = Stripe::Sized(sized::SizedStripe::from_shards(shards)?);
            return Some(Self { manifest, stripe });
        }
        let indexed = shards
            .iter()
            .map(|shard| (usize::from(shard.index), &*shard.data));
        let originals = indexed
            .clone()
            .filter(|(index, _)| *index < DATA_SHARD_COUNT);
        let recovery =
            indexed.filter_map(|(index, data)| Some((index.checked_sub(DATA_SHARD_COUNT)?, data)));
        let mut pieces = reed_solomon_simd::decode(
            DATA_SHARD_COUNT,
            SHARD_COUNT - DATA_SHARD_COUNT,
            originals.clone(),
            recovery,
        )
        .ok()?;
        pieces.extend(originals.map(|(index, data)| (index, data.to_vec())));
        let mut bytes = pieces.into_values().collect::<Vec<_>>().concat();
        bytes.truncate(manifest.length as usize);
        Some(Self {
            manifest,
            stripe: Stripe::Encoded(bytes.into()),
        })
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &Delegated<BlockManifest> {
        &self.manifest
    }

    /// Returns all shards in order, or `None` if the manifest commits to other bytes.
    pub fn to_shards(&self) -> Option<Vec<Shard>> {
        let (root, pieces) = self.stripe.encode_pieces();
        let to_shard = |(index, (path, data))| Shard {
            manifest: self.manifest.clone(),
            index,
            path,
            data,
        };
        (root == self.manifest.root).then(|| (0..).zip(pieces).map(to_shard).collect())
    }

    /// Returns the unverified segments in `blocks`, which are all the stripes of one run, in order.
    pub fn decode_segments(blocks: &[Self]) -> Option<Vec<Vec<Part>>> {
        let mut encoding = Vec::new();
        for block in blocks {
            match &block.stripe {
                Stripe::Encoded(bytes) => encoding.extend_from_slice(bytes),
                #[cfg(feature = "fixtures")]
                Stripe::Sized(stripe) => {
                    let is_whole = blocks.len() == usize::from(block.manifest.content.stripe_count);
                    return is_whole.then(|| stripe.get_segments().to_vec());
                }
            }
        }
        postcard::from_bytes_exact(&encoding).ok()
    }
}

/// The path and the data of one shard.
type Piece = (Arc<[PathStep]>, Bytes);

impl Stripe {
    fn get_length(&self) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            #[cfg(feature = "fixtures")]
            Self::Sized(stripe) => stripe.get_length(),
        }
    }

    fn compute_root(&self) -> Hash {
        match self {
            Self::Encoded(bytes) => encode_shards(bytes, |_, _| {}).root(),
            #[cfg(feature = "fixtures")]
            Self::Sized(stripe) => stripe.get_root(),
        }
    }

    /// Returns the root, and the shards in order.
    fn encode_pieces(&self) -> (Hash, Vec<Piece>) {
        match self {
            Self::Encoded(bytes) => {
                let mut shards = Vec::new();
                let tree = encode_shards(bytes, |data, shared| {
                    shards.push(shared.unwrap_or_else(|| Bytes::copy_from_slice(data)))
                });
                let paths = (0..SHARD_COUNT).map(|index| tree.path(index).collect());
                (tree.root(), paths.zip(shards).collect())
            }
            #[cfg(feature = "fixtures")]
            Self::Sized(stripe) => (stripe.get_root(), stripe.to_pieces()),
        }
    }
}

impl Shard {
    /// Checks that the shard is the one that a key of its channel, valid on `network`, committed to.
    pub fn verify(&self, network: NetworkId) -> Result<(), Rejection> {
        self.manifest.delegation.check_network(network)?;
        self.manifest.verify(self.manifest.channel)?;
        let is_valid = usize::from(self.index) < SHARD_COUNT
            && self.path.len() <= SHARD_COUNT.next_power_of_two().ilog2() as usize
            && self.data.len() == measure_shard(self.manifest.length as usize)
            && self.is_committed();
        is_valid.then_some(()).ok_or(Rejection::Malformed(
            "the shard does not match its manifest",
        ))
    }

    /// Returns what a holder keeps in memory.
    pub fn to_summary(&self) -> ShardSummary {
        ShardSummary {
            channel: self.manifest.channel,
            block: self.manifest.hash(),
            serial: self.manifest.serial(),
            index: self.index,
            content: self.manifest.content.clone(),
        }
    }

    fn is_committed(&self) -> bool {
        #[cfg(feature = "fixtures")]
        if sized::IS_ENABLED.get() {
            return sized::is_committed(self);
        }
        compute_root(hash_leaf(self.index, &self.data), &self.path) == self.manifest.root
    }
}

fn encode_stripes(segments: &[Vec<Part>]) -> Vec<Stripe> {
    #[cfg(feature = "fixtures")]
    if sized::IS_ENABLED.get() {
        let stripes = sized::SizedStripe::from_segments(segments);
        return stripes.into_iter().map(Stripe::Sized).collect();
    }
    let mut bytes = Vec::with_capacity(postcard::serialized_size(segments).unwrap_or(0));
    postcard::to_extend(segments, &mut bytes)
        .expect("parts contain only types that postcard encodes");
    let bytes = Bytes::from(bytes);
    let stripes = bytes.chunks(MAX_BLOCK_LENGTH);
    stripes
        .map(|stripe| Stripe::Encoded(bytes.slice_ref(stripe)))
        .collect()
}

/// The code's output is the same in all its versions only for multiples of 64 bytes.
fn measure_shard(block_length: usize) -> usize {
    block_length.div_ceil(DATA_SHARD_COUNT).next_multiple_of(64)
}

/// Passes each shard of `bytes` to `visit` in order, and returns their tree. An original shard is a
/// slice of `bytes`, unless it is padded.
fn encode_shards(bytes: &Bytes, mut visit: impl FnMut(&[u8], Option<Bytes>)) -> NonceTree {
    const VALID: &str = "the shard counts are supported, and the length is even and positive";
    let shard_length = measure_shard(bytes.len());
    let recovery_count = SHARD_COUNT - DATA_SHARD_COUNT;
    let mut encoder =
        ReedSolomonEncoder::new(DATA_SHARD_COUNT, recovery_count, shard_length).expect(VALID);
    let mut leaves = Vec::new();
    let mut add_shard = |data: &[u8], shared| {
        leaves.push(hash_leaf(leaves.len() as u8, data));
        visit(data, shared);
    };
    for index in 0..DATA_SHARD_COUNT {
        let [start, end] = [index, index + 1].map(|index| bytes.len().min(index * shard_length));
        let mut data = bytes.slice(start..end);
        if data.len() < shard_length {
            data = [&data[..], &vec![0; shard_length - data.len()]]
                .concat()
                .into();
        }
        encoder.add_original_shard(&data).expect(VALID);
        add_shard(&data, Some(data.clone()));
    }
    for data in encoder.encode().expect(VALID).recovery_iter() {
        add_shard(data, None);
    }
    NonceTree::new(leaves).expect("a block has shards")
}

/// The input has 33 bytes and that of an inner node 64, so neither passes for the other.
fn hash_leaf(index: u8, data: &[u8]) -> Hash {
    Hash::compute(&[&[index], &Hash::compute(data).0[..]].concat())
}
