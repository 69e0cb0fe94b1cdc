//! A sorted set that stores nothing but its items. A `BTreeMap` takes half as much again for unused
//! slots, and a copy of each key.

use std::sync::Arc;

use crate::growth::ReserveOne;

/// An item from which its key can be computed cheaply.
pub(crate) trait Keyed: Clone {
    type Key: Copy + Ord;
    /// A longer chunk is split, which bounds the cost of an insertion.
    const MAX_CHUNK_LENGTH: usize = 128;

    fn get_key(&self) -> Self::Key;

    /// Returns where to split a full `chunk`: above its first key, and not above its last.
    fn find_split_key(chunk: &[Self]) -> Self::Key {
        chunk[chunk.len() / 2].get_key()
    }
}

/// Has at most one item for each key.
#[derive(Clone, Debug)]
pub(crate) struct SortedSet<T: Keyed> {
    /// Copied on write. No chunk is empty.
    chunks: Vec<Arc<Vec<T>>>,
    /// For each chunk, a key that is above those of earlier chunks and not above any of its own.
    lower_bounds: Vec<T::Key>,
    length: usize,
}

impl<T: Keyed> Default for SortedSet<T> {
    fn default() -> Self {
        Self {
            chunks: Vec::new(),
            lower_bounds: Vec::new(),
            length: 0,
        }
    }
}

impl<T: Keyed> SortedSet<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get(&self, key: T::Key) -> Option<&T> {
        let (chunk_index, found) = self.find_key(key);
        found.ok().map(|index| &self.chunks[chunk_index][index])
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    /// Returns the items whose keys are at least `key`.
    pub fn iter_from(&self, key: T::Key) -> impl Iterator<Item = &T> {
        let (chunk_index, Ok(index) | Err(index)) = self.find_key(key);
        let mut chunks = self.chunks[chunk_index..].iter();
        let first = chunks.next().map_or(&[][..], |chunk| &chunk[index..]);
        first.iter().chain(chunks.flat_map(|chunk| chunk.iter()))
    }

    /// Replaces the item with the same key, if there is one.
    pub fn insert(&mut self, item: T) {
        let key = item.get_key();
        if self.is_empty() {
            (self.chunks, self.lower_bounds) = (vec![Arc::default()], vec![key]);
        }
        let (chunk_index, found) = self.find_key(key);
        let chunk = Arc::make_mut(&mut self.chunks[chunk_index]);
        match found {
            Ok(index) => chunk[index] = item,
            Err(index) => {
                chunk.reserve_one();
                chunk.insert(index, item);
                self.length += 1;
                self.lower_bounds[0] = self.lower_bounds[0].min(key);
            }
        }
        if chunk.len() > T::MAX_CHUNK_LENGTH {
            let split_key = T::find_split_key(chunk);
            let upper = chunk.split_off(chunk.partition_point(|item| item.get_key() < split_key));
            chunk.shrink_to_fit();
            self.lower_bounds.insert(chunk_index + 1, split_key);
            self.chunks.insert(chunk_index + 1, upper.into());
        }
    }

    /// Returns whether the set had an item with `key`.
    pub fn remove(&mut self, key: T::Key) -> bool {
        let (chunk_index, Ok(index)) = self.find_key(key) else {
            return false;
        };
        Arc::make_mut(&mut self.chunks[chunk_index]).remove(index);
        self.length -= 1;
        self.compact_chunk(chunk_index);
        true
    }

    #[cfg(feature = "fixtures")]
    pub fn iter_chunks_mut(&mut self) -> impl Iterator<Item = &mut Arc<Vec<T>>> {
        self.chunks.iter_mut()
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        for chunk in &mut self.chunks {
            // A chunk that loses nothing stays shared.
            if let Some(index) = chunk.iter().position(|item| !is_kept(item)) {
                let chunk = Arc::make_mut(chunk);
                chunk.remove(index);
                chunk
                    .extract_if(index.., |item| !is_kept(item))
                    .for_each(drop);
            }
        }
        self.length = self.chunks.iter().map(|chunk| chunk.len()).sum();
        (0..self.chunks.len())
            .rev()
            .for_each(|index| self.compact_chunk(index));
    }

    /// Returns the chunk that has or would get `key`, and the result of a search in it.
    fn find_key(&self, key: T::Key) -> (usize, Result<usize, usize>) {
        let end = self.lower_bounds.partition_point(|&bound| bound <= key);
        let index = end.saturating_sub(1);
        let chunk = self.chunks.get(index).map_or(&[][..], |chunk| chunk);
        (index, chunk.binary_search_by_key(&key, T::get_key))
    }

    /// Frees what removals have left unused in the chunk at `index`.
    fn compact_chunk(&mut self, index: usize) {
        let chunk = &mut self.chunks[index];
        if chunk.is_empty() {
            self.chunks.remove(index);
            self.lower_bounds.remove(index);
        } else if chunk.capacity() > chunk.len() * 3 / 2 {
            Arc::make_mut(chunk).shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    impl Keyed for (u16, u32) {
        type Key = u16;

        fn get_key(&self) -> u16 {
            self.0
        }
    }

    #[test]
    fn set_agrees_with_a_map_while_it_grows_and_empties() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut set, mut expected) = (SortedSet::default(), BTreeMap::new());
        for step in 0..60_000 {
            let key = rng.u16(..2000);
            if step % 7000 == 6999 {
                set.retain(|item: &(u16, u32)| item.0 < key);
                expected.retain(|&other, _| other < key);
            } else if step / 20_000 != 1 && rng.u8(..4) > 0 {
                set.insert((key, step));
                expected.insert(key, step);
            } else {
                assert_eq!(set.remove(key), expected.remove(&key).is_some());
            }
            let key = rng.u16(..2000);
            assert_eq!(set.len(), expected.len());
            assert_eq!(set.get(key).map(|item| &item.1), expected.get(&key));
            if step % 50 == 0 {
                let expected_items = expected.range(key..).map(|(&key, &step)| (key, step));
                assert!(set.iter_from(key).copied().eq(expected_items));
            }
        }
    }
}
