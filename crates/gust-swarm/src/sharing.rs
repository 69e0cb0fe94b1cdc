//! Lets the relays of a simulation share the equal chunks of the tables that each holds in full.

use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex, PoisonError};

use gust_log::VerifiedBroadcastRecord;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::control::RosterBucket;

const LOCK_COUNT: usize = 256;

/// The chunks of one round of [`crate::Relay::share_chunks`]. It keeps them alive, so drop it afterwards.
#[derive(Default)]
pub struct SharedChunks {
    pub(crate) records: ChunkPool<Vec<VerifiedBroadcastRecord>>,
    pub(crate) roster: ChunkPool<RosterBucket>,
}

pub(crate) struct ChunkPool<T>([Mutex<FxHashMap<u64, Arc<T>>>; LOCK_COUNT]);

impl<T> Default for ChunkPool<T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl<T: PartialEq> ChunkPool<T> {
    /// Replaces an unshared `chunk` by an equal one. Chunks that differ should differ in `get_key`.
    pub fn share_chunk<K: Hash>(&self, chunk: &mut Arc<T>, get_key: impl FnOnce(&T) -> K) {
        if Arc::strong_count(chunk) > 1 {
            return;
        }
        let hash = FxBuildHasher.hash_one(get_key(chunk));
        let chunks = self.0[(hash >> 32) as usize % LOCK_COUNT].lock();
        let mut chunks = chunks.unwrap_or_else(PoisonError::into_inner);
        let shared = chunks.entry(hash).or_insert_with(|| chunk.clone()).clone();
        drop(chunks);
        if Arc::ptr_eq(&shared, chunk) || shared == *chunk {
            *chunk = shared;
        }
    }
}
