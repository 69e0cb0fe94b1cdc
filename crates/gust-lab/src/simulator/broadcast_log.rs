//! The broadcast records on a relay's disk. Every relay stores every channel's, so the disks share
//! one list of records, and each has a bit for every record.

use std::sync::{Arc, RwLock, RwLockWriteGuard};

use gust_log::VerifiedBroadcastRecord;
use gust_swarm::broadcasts::{BroadcastWrite, ClockReadings, StoredBroadcasts};
use gust_wire::RecordId;
use rustc_hash::FxHashMap;

/// Every record that a disk has stored, with the index of its bit. No result depends on the indices.
pub(super) type SharedRecords = Arc<RwLock<RecordIndex>>;
type RecordIndex = FxHashMap<RecordId, (usize, VerifiedBroadcastRecord)>;

pub(super) struct BroadcastLog {
    shared: SharedRecords,
    bits: Vec<u64>,
    readings: ClockReadings,
}

const UNPOISONED: &str = "no code panics while it holds the shared records";

impl BroadcastLog {
    pub fn new(shared: SharedRecords) -> Self {
        Self {
            shared,
            bits: Vec::new(),
            readings: ClockReadings::default(),
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.shared.clone());
    }

    pub fn apply_write(&mut self, write: BroadcastWrite) {
        let mut records = self.shared.read().expect(UNPOISONED);
        for (id, record) in write.records {
            if let Some(record) = record.as_ref().filter(|_| !records.contains_key(&id)) {
                drop(records);
                let mut writable = self.shared.write().expect(UNPOISONED);
                let index = writable.len();
                writable.entry(id).or_insert((index, record.clone()));
                records = RwLockWriteGuard::downgrade(writable);
            }
            if let Some(&(index, _)) = records.get(&id) {
                self.bits.resize(self.bits.len().max(index / 64 + 1), 0);
                self.bits[index / 64] &= !(1 << (index % 64));
                self.bits[index / 64] |= u64::from(record.is_some()) << (index % 64);
            }
        }
        if let Some(readings) = write.readings {
            self.readings = readings;
        }
    }

    pub fn to_stored(&self) -> StoredBroadcasts {
        let is_stored = |index: usize| {
            (self.bits.get(index / 64)).is_some_and(|word| word >> (index % 64) & 1 == 1)
        };
        let records = self.shared.read().expect(UNPOISONED);
        let stored = records.iter().filter(|(_, (index, _))| is_stored(*index));
        StoredBroadcasts {
            records: stored
                .map(|(&id, (_, record))| (id, record.clone()))
                .collect(),
            readings: self.readings.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_broadcast_record, create_session_key, derive_key};
    use gust_log::{BroadcastState, NetworkId};
    use rand::prelude::*;

    use super::*;
    use crate::workload::derive_rng;

    #[test]
    fn log_agrees_with_a_map_through_writes_and_deletions() {
        let key = create_session_key(&derive_key("identity", 0), 1, 1..=100);
        let records = Vec::from_iter((1..=100).map(|sequence| {
            let record = create_broadcast_record(
                &key,
                NetworkId([0; 32]),
                sequence,
                1,
                BroadcastState::Open,
            );
            VerifiedBroadcastRecord::from_own_storage(key.sign_record(record))
        }));
        let mut rng = derive_rng(1, "log", 0);
        let shared = SharedRecords::default();
        let mut disks = [(); 2].map(|_| {
            (
                BroadcastLog::new(shared.clone()),
                StoredBroadcasts::default(),
            )
        });
        for _ in 0..1000 {
            let (log, expected) = disks.choose_mut(&mut rng).unwrap();
            let (record, mut write) =
                (records.choose(&mut rng).unwrap(), BroadcastWrite::default());
            let value = rng.random_bool(0.6).then(|| record.clone());
            write.records.insert(RecordId::from_record(record), value);
            log.apply_write(write.clone());
            expected.apply_write(write);
            assert!(log.to_stored() == *expected);
        }
    }
}
