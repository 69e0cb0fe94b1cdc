//! Shards as sizes, for simulations: they have their true length, but share one buffer of zeros.
//!
//! A shard's offset in that buffer identifies it, so an altered or misplaced shard is rejected. Its
//! stripe lives as long as any of its shards, and only enough different shards give access to it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use gust_log::{Hash, NonceTree, Part, PathStep};

use super::{DATA_SHARD_COUNT, MAX_BLOCK_LENGTH, Piece, SHARD_COUNT, Shard, measure_shard};

/// The offsets at which the first shard of a stripe can start.
const OFFSET_COUNT: usize = 1 << 20;

static ZEROS: LazyLock<Vec<u8>> =
    LazyLock::new(|| vec![0; OFFSET_COUNT + SHARD_COUNT + measure_shard(MAX_BLOCK_LENGTH)]);
/// For each shard index, a path of the true length.
static PATHS: LazyLock<[Arc<[PathStep]>; SHARD_COUNT]> = LazyLock::new(|| {
    let tree = NonceTree::new(vec![Hash([0; 32]); SHARD_COUNT]).expect("a block has shards");
    std::array::from_fn(|index| tree.path(index).collect())
});
/// The stripes that exist, by root.
static STRIPES: Mutex<BTreeMap<Hash, Weak<SizedStripe>>> = Mutex::new(BTreeMap::new());

thread_local! {
    pub(super) static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
}

/// A stripe that refers to its segments instead of holding their encoding.
#[derive(Debug)]
pub(super) struct SizedStripe {
    root: Hash,
    length: usize,
    segments: Vec<Vec<Part>>,
}

/// Keeps a stripe alive while one of its shards exists.
struct ShardBuffer {
    _stripe: Arc<SizedStripe>,
}

impl SizedStripe {
    /// Cuts `segments` into stripes of the lengths that their encoding would have.
    pub fn from_segments(segments: &[Vec<Part>]) -> Vec<Arc<Self>> {
        let total_length = postcard::serialized_size(segments).unwrap_or(0);
        let hashes = segments.iter().flatten().flat_map(|part| {
            let init_hash = part.init.as_ref().map(|init| init.hash());
            [part.header.hash(), part.payload.hash()]
                .into_iter()
                .chain(init_hash)
        });
        let content_hash = Hash::compute(&Vec::from_iter(hashes.flat_map(|hash| hash.0)));
        let create_stripe = |start: usize| {
            let root = Hash::compute(&[&content_hash.0[..], &start.to_le_bytes()].concat());
            let mut stripes = lock_stripes();
            let entry = stripes.entry(root).or_default();
            entry.upgrade().unwrap_or_else(|| {
                let stripe = Arc::new(Self {
                    root,
                    length: MAX_BLOCK_LENGTH.min(total_length - start),
                    segments: segments.to_vec(),
                });
                *entry = Arc::downgrade(&stripe);
                stripe
            })
        };
        let starts = (0..total_length).step_by(MAX_BLOCK_LENGTH);
        starts.map(create_stripe).collect()
    }

    /// Returns the stripe of verified `shards`, if at least [`DATA_SHARD_COUNT`] differ.
    pub fn from_shards(shards: &[Shard]) -> Option<Arc<Self>> {
        let index_mask = (shards.iter()).fold(0u32, |mask, shard| mask | 1 << shard.index);
        (index_mask.count_ones() as usize >= DATA_SHARD_COUNT).then_some(())?;
        lock_stripes().get(&shards[0].manifest.root)?.upgrade()
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_segments(&self) -> &[Vec<Part>] {
        &self.segments
    }

    /// Returns the path and the data of each shard.
    pub fn to_pieces(self: &Arc<Self>) -> Vec<Piece> {
        let buffer = Bytes::from_owner(ShardBuffer {
            _stripe: self.clone(),
        });
        let create_piece = |(index, path): (usize, &Arc<[PathStep]>)| {
            let offset = compute_offset(self.root, index);
            let data = buffer.slice(offset..offset + measure_shard(self.length));
            (path.clone(), data)
        };
        PATHS.iter().enumerate().map(create_piece).collect()
    }
}

impl Drop for SizedStripe {
    fn drop(&mut self) {
        let mut stripes = lock_stripes();
        // Another thread may have created the stripe again since this one's last reference went.
        if (stripes.get(&self.root)).is_some_and(|stripe| stripe.strong_count() == 0) {
            stripes.remove(&self.root);
        }
    }
}

impl AsRef<[u8]> for ShardBuffer {
    fn as_ref(&self) -> &[u8] {
        &ZEROS
    }
}

/// Returns whether `shard`, whose index is in range, is one that its manifest's stripe produced.
pub(super) fn is_committed(shard: &Shard) -> bool {
    let index = usize::from(shard.index);
    shard.data.as_ptr() == ZEROS[compute_offset(shard.manifest.root, index)..].as_ptr()
        && shard.path == PATHS[index]
}

fn compute_offset(root: Hash, index: usize) -> usize {
    u32::from_le_bytes(root.0.as_chunks().0[0]) as usize % OFFSET_COUNT + index
}

fn lock_stripes() -> MutexGuard<'static, BTreeMap<Hash, Weak<SizedStripe>>> {
    STRIPES
        .lock()
        .expect("no code panics while it holds the stripes")
}
