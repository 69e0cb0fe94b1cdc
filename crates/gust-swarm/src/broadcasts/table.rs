//! The records that a relay holds, and their comparison with a neighbour's.

use gust_log::{ChannelId, MAX_CHANNEL_RECORD_COUNT, NEWEST_RECORD_COUNT, VerifiedBroadcastRecord};
use gust_wire::{Comparison, MAX_COMPARED_RANGE_COUNT, MAX_LISTED_RECORD_COUNT, RecordId};

use crate::sorted_set::{Keyed, SortedSet};

/// Own records in one compared range. A range costs 20 bytes if it is equal, and 12 for each record otherwise.
const RANGE_LENGTH: usize = 32;
/// Most records that one side reads for one comparison.
const MAX_SCANNED_COUNT: usize = 2 * RANGE_LENGTH * MAX_COMPARED_RANGE_COUNT;

/// The highest version of each register. An entry takes 17 bytes, and shares the record itself.
#[derive(Clone, Debug, Default)]
pub(super) struct RecordTable(SortedSet<VerifiedBroadcastRecord>);

/// What an insertion of a record would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Placement {
    /// The table has that version, or one that supersedes it.
    Held,
    /// It takes the place of this older version, or of the lowest record of a full channel.
    Replaces(RecordId),
    Added,
    /// The channel is full of higher records, and of newer broadcasts.
    Excluded,
}

impl Keyed for VerifiedBroadcastRecord {
    type Key = RecordId;
    const MAX_CHUNK_LENGTH: usize = 32;

    fn get_key(&self) -> RecordId {
        RecordId::from_record(self)
    }

    /// Splits at the highest bit in which the IDs differ, so that the chunks do not depend on the order of arrival.
    fn find_split_key(chunk: &[Self]) -> RecordId {
        let [first, last] = [0, chunk.len() - 1].map(|index| {
            let bytes = chunk[index].get_key().0.into_iter();
            bytes.fold(0, |value, byte| value << 8 | u128::from(byte))
        });
        let bit_index = (first ^ last).ilog2();
        let bytes = (last >> bit_index << bit_index).to_be_bytes();
        RecordId(*bytes.last_chunk().expect("an ID has under 16 bytes"))
    }
}

impl RecordTable {
    #[cfg(feature = "fixtures")]
    pub fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        let list_ids =
            |chunk: &Vec<VerifiedBroadcastRecord>| Vec::from_iter(chunk.iter().map(Keyed::get_key));
        (self.0.iter_chunks_mut()).for_each(|chunk| shared.records.share_chunk(chunk, list_ids));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, id: RecordId) -> Option<&VerifiedBroadcastRecord> {
        self.0.get(id)
    }

    pub fn iter_channel(
        &self,
        channel: ChannelId,
    ) -> impl Iterator<Item = (RecordId, &VerifiedBroadcastRecord)> {
        let [lowest, highest] = RecordId::compute_bounds(channel);
        (self
            .iter_from(lowest)
            .take_while(move |&(id, _)| id <= highest))
        .filter(move |(_, record)| record.channel == channel)
    }

    pub fn find_placement(&self, record: &VerifiedBroadcastRecord) -> Placement {
        let held = || self.iter_channel(record.channel);
        if let Some((id, version)) = held().find(|(_, other)| record.has_same_register(other)) {
            return if record.supersedes(version) {
                Placement::Replaces(id)
            } else {
                Placement::Held
            };
        }
        if held().count() < MAX_CHANNEL_RECORD_COUNT {
            return Placement::Added;
        }
        let mut records = Vec::from_iter(held().map(|(_, other)| other).chain([record]));
        records.sort_by_cached_key(|other| (other.broadcast, other.get_retention_order()));
        let older = records.into_iter().rev().skip(NEWEST_RECORD_COUNT);
        (older.min_by_key(|other| other.get_retention_order()))
            .filter(|lowest| !lowest.has_same_register(record))
            .map_or(Placement::Excluded, |lowest| {
                Placement::Replaces(lowest.get_key())
            })
    }

    pub fn insert(&mut self, record: VerifiedBroadcastRecord) {
        self.0.insert(record);
    }

    pub fn remove(&mut self, id: RecordId) {
        self.0.remove(id);
    }

    /// Removes the records that were signed before `horizon_ms`, and returns their IDs.
    pub fn remove_expired(&mut self, horizon_ms: u64) -> Vec<RecordId> {
        let mut ids = Vec::new();
        self.0.retain(|record| {
            let is_expired = record.signed_at_ms < horizon_ms;
            ids.extend(is_expired.then(|| record.get_key()));
            !is_expired
        });
        ids
    }

    /// Returns the last ID and the digest of the ranges that follow `after`.
    pub fn compute_ranges(
        &self,
        after: RecordId,
        since_ms: u64,
        salt: u64,
    ) -> Vec<(RecordId, [u8; 8])> {
        let mut entries = self.iter_after(after).peekable();
        let mut ranges = Vec::new();
        while ranges.len() < MAX_COMPARED_RANGE_COUNT {
            let chunk: Vec<_> = entries.by_ref().take(RANGE_LENGTH).collect();
            let ids = chunk
                .iter()
                .filter(|(_, record)| record.signed_at_ms >= since_ms);
            let digest = compute_digest(salt, ids.map(|(id, _)| *id));
            match chunk.last().zip(entries.peek()) {
                Some(((last, _), _)) => ranges.push((*last, digest)),
                None => return [ranges, vec![(RecordId::MAX, digest)]].concat(),
            }
        }
        ranges
    }

    /// Returns the ID up to which it has compared, and its own IDs in the ranges that differ.
    pub fn list_differences(&self, comparison: &Comparison) -> (RecordId, Vec<RecordId>) {
        let (mut after, mut listed, mut scanned_count) = (comparison.after, Vec::new(), 0);
        for &(last, digest) in comparison.ranges.iter().take(MAX_COMPARED_RANGE_COUNT) {
            if last <= after {
                break;
            }
            let range_start = listed.len();
            for (id, record) in self.iter_after(after).take_while(|&(id, _)| id <= last) {
                listed.extend((record.signed_at_ms >= comparison.since_ms).then_some(id));
                scanned_count += 1;
                if listed.len() == MAX_LISTED_RECORD_COUNT || scanned_count == MAX_SCANNED_COUNT {
                    return (id, listed);
                }
            }
            if compute_digest(comparison.salt, listed[range_start..].iter().copied()) == digest {
                listed.truncate(range_start);
            }
            after = last;
        }
        (after, listed)
    }

    fn iter_from(
        &self,
        first: RecordId,
    ) -> impl Iterator<Item = (RecordId, &VerifiedBroadcastRecord)> {
        (self.0.iter_from(first)).map(|record| (record.get_key(), record))
    }

    fn iter_after(
        &self,
        after: RecordId,
    ) -> impl Iterator<Item = (RecordId, &VerifiedBroadcastRecord)> {
        self.iter_from(after)
            .skip_while(move |&(id, _)| id == after)
    }
}

fn compute_digest(salt: u64, ids: impl Iterator<Item = RecordId>) -> [u8; 8] {
    let bytes = Vec::from_iter(
        salt.to_le_bytes()
            .into_iter()
            .chain(ids.flat_map(|id| id.0)),
    );
    blake3::hash(&bytes).as_bytes().as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gust_log::fixtures::{create_broadcast_record, create_session_key, derive_key};
    use gust_log::{BroadcastState, NetworkId};

    use super::*;

    #[test]
    fn tables_share_every_chunk_whatever_the_order_of_arrival_and_then_change_apart() {
        let mut records = Vec::from_iter((0..300).map(|index| {
            let key = create_session_key(&derive_key("identity", index), 1, 1..=1);
            let record =
                create_broadcast_record(&key, NetworkId([0; 32]), 1, 1, BroadcastState::Open);
            VerifiedBroadcastRecord::from_own_storage(key.sign_record(record))
        }));
        let shared = crate::SharedChunks::default();
        let [mut first, mut second] = [1, 2].map(|seed| {
            fastrand::Rng::with_seed(seed).shuffle(&mut records);
            let mut table = RecordTable::default();
            records
                .iter()
                .for_each(|record| table.insert(record.clone()));
            table.share_chunks(&shared);
            table
        });
        let mut pairs = first.0.iter_chunks_mut().zip(second.0.iter_chunks_mut());
        assert!(pairs.all(|(own, other)| Arc::ptr_eq(own, other)));
        drop(pairs);
        let id = records[0].get_key();
        first.remove(id);
        assert!(first.get(id).is_none() && second.get(id).is_some());
    }
}
