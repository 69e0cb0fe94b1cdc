//! The broadcast records on a relay's disk. Every relay stores every channel's, so each takes only
//! a pointer until a restart reads them.

use gust_log::VerifiedBroadcastRecord;
use gust_swarm::broadcasts::{BroadcastWrite, ClockReadings, StoredBroadcasts};
use gust_wire::RecordId;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(super) struct BroadcastLog {
    records: Vec<VerifiedBroadcastRecord>,
    /// Those of `records` that have been deleted since the last compaction.
    deleted_ids: FxHashSet<RecordId>,
    readings: ClockReadings,
}

impl BroadcastLog {
    pub fn apply_write(&mut self, write: BroadcastWrite) {
        self.records.reserve_exact(write.records.len());
        for (id, record) in write.records {
            match record {
                Some(record) => {
                    self.deleted_ids.remove(&id);
                    self.records.push(record);
                }
                None => drop(self.deleted_ids.insert(id)),
            }
        }
        if self.deleted_ids.len() > self.records.len() / 8 {
            let deleted_ids = std::mem::take(&mut self.deleted_ids);
            (self.records).retain(|record| !deleted_ids.contains(&RecordId::from_record(record)));
        }
        if let Some(readings) = write.readings {
            self.readings = readings;
        }
    }

    pub fn to_stored(&self) -> StoredBroadcasts {
        let entries =
            (self.records.iter()).map(|record| (RecordId::from_record(record), record.clone()));
        StoredBroadcasts {
            records: (entries.filter(|(id, _)| !self.deleted_ids.contains(id))).collect(),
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
        let records = Vec::from_iter((1..=40).map(|sequence| {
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
        let (mut log, mut expected) = (BroadcastLog::default(), StoredBroadcasts::default());
        for _ in 0..500 {
            let (record, mut write) =
                (records.choose(&mut rng).unwrap(), BroadcastWrite::default());
            let value = rng.random_bool(0.6).then(|| record.clone());
            write.records.insert(RecordId::from_record(record), value);
            log.apply_write(write.clone());
            expected.apply_write(write);
            assert!(log.to_stored() == expected);
        }
    }
}
