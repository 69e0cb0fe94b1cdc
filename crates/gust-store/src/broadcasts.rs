//! Durable broadcast records, in a redb database of their own.

use std::path::Path;

use gust_log::VerifiedBroadcastRecord;
use gust_swarm::broadcasts::{BroadcastWrite, StoredBroadcasts};
use gust_wire::RecordId;

use crate::ControlStorageBackend;
use crate::row_file::{RowFile, RowFileError, decode_value, encode_value};

/// Name of the database in the data directory.
pub const BROADCAST_FILE_NAME: &str = "broadcasts.redb";
/// The key of the clock readings. Every other key is a record's ID.
const READINGS_KEY: &[u8] = b"clock";

/// The broadcast records that a relay holds, and the clock readings that age them.
#[derive(Debug)]
pub struct BroadcastStore(RowFile);

/// A failed operation on the store of broadcast records.
#[derive(Debug, thiserror::Error)]
#[error("cannot access {BROADCAST_FILE_NAME}: {0}")]
pub struct BroadcastStoreError(#[from] RowFileError);

impl BroadcastStore {
    /// Opens or creates the store in `directory`, which a [`crate::ControlStore`] has created and locked. It treats
    /// damage as that store does.
    pub fn open(directory: &Path) -> Result<Self, BroadcastStoreError> {
        Ok(Self(RowFile::open(directory.join(BROADCAST_FILE_NAME))?))
    }

    /// Opens or creates the store on `backend`, for fault injection.
    pub fn open_with_backend(
        backend: impl ControlStorageBackend,
    ) -> Result<Self, BroadcastStoreError> {
        Ok(Self(RowFile::open_with_backend(backend)?))
    }

    /// Returns whether [`Self::open`] found no earlier content: the file was missing, corrupt or unreadable.
    pub fn is_new(&self) -> bool {
        self.0.is_new
            || self.0.needs_reopening() && self.0.load_rows().is_ok_and(|rows| rows.is_empty())
    }

    /// Returns whether the database is closed, deleted or replaced. An empty write then opens it again.
    pub fn needs_reopening(&self) -> bool {
        self.0.needs_reopening()
    }

    /// Returns the content. A corrupt record is skipped, and the relay's catch-up restores it.
    pub fn load_stored(&self) -> Result<StoredBroadcasts, BroadcastStoreError> {
        let mut stored = StoredBroadcasts::default();
        for (key, value) in self.0.load_rows()? {
            if key == READINGS_KEY {
                stored.readings = decode_value::<Vec<u64>>(&value).unwrap_or_default().into();
            } else if let Some(record) = decode_value(&value) {
                let id = RecordId::from_record(&record);
                (stored.records).insert(id, VerifiedBroadcastRecord::from_own_storage(record));
            }
        }
        Ok(stored)
    }

    /// Applies `write`, which is durable on return.
    pub fn apply_write(&mut self, write: &BroadcastWrite) -> Result<(), BroadcastStoreError> {
        let records = write.records.iter().map(|(id, record)| {
            (
                id.0.to_vec(),
                record.as_ref().map(|record| encode_value(&**record)),
            )
        });
        let readings = (write.readings.iter()).map(|readings| {
            (
                READINGS_KEY.to_vec(),
                Some(encode_value(&readings.to_vec())),
            )
        });
        Ok(self.0.write_rows(records.chain(readings))?)
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_broadcast_record, derive_key};
    use gust_log::{BroadcastState, NetworkId, SessionKey};

    use super::*;

    #[test]
    fn records_deletions_and_readings_outlast_a_deleted_file_and_a_restart() {
        let directory = tempfile::TempDir::new().unwrap();
        let key = SessionKey::from_identity(&derive_key("identity", 0));
        let [first, second, third] = [1, 2, 3].map(|sequence| {
            let content = create_broadcast_record(
                &key,
                NetworkId([0; 32]),
                sequence,
                0,
                BroadcastState::Open,
            );
            let record = VerifiedBroadcastRecord::from_own_storage(key.sign_record(content));
            (RecordId::from_record(&record), Some(record))
        });
        let writes = [
            BroadcastWrite {
                records: [first.clone(), second].into(),
                readings: Some(vec![7, 8].into()),
            },
            BroadcastWrite {
                records: [(first.0, None), third].into(),
                readings: None,
            },
        ];
        let mut store = BroadcastStore::open(directory.path()).unwrap();
        let mut expected = StoredBroadcasts::default();
        for write in writes {
            std::fs::remove_file(directory.path().join(BROADCAST_FILE_NAME)).unwrap();
            store.apply_write(&write).unwrap();
            expected.apply_write(write);
        }
        drop(store);
        let stored = BroadcastStore::open(directory.path())
            .unwrap()
            .load_stored()
            .unwrap();
        assert_eq!((stored.records.len(), stored), (2, expected));
    }
}
