//! Durable control records, in a redb database.

use std::fs::{File, TryLockError};
use std::path::Path;

use gust_log::ControlRecord;
pub use redb::StorageBackend as ControlStorageBackend;

use crate::row_file::{FORMAT_VERSION, RowFile, RowFileError, decode_value, encode_value};
use crate::{FileSystem, OsFileSystem};

/// Name of the database in the data directory.
pub const CONTROL_FILE_NAME: &str = "control.redb";

/// The newest version of every control record, from each authority.
#[derive(Debug)]
pub struct ControlStore {
    /// Maps an encoded `OriginKey` to its encoded `ControlRecord`.
    file: RowFile,
    /// Excludes other relays from the directory, also while the database is closed.
    _directory_lock: Option<File>,
}

/// A failed operation on the control store.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ControlStoreError {
    #[error("{CONTROL_FILE_NAME} is locked: another relay uses this data directory")]
    Locked,
    #[error(
        "{CONTROL_FILE_NAME} has format version {0} and this program reads version {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("cannot access {CONTROL_FILE_NAME}: {0}")]
    Database(redb::Error),
}

impl<E: Into<RowFileError>> From<E> for ControlStoreError {
    fn from(error: E) -> Self {
        match error.into() {
            RowFileError::Locked => Self::Locked,
            RowFileError::UnsupportedVersion(version) => Self::UnsupportedVersion(version),
            RowFileError::Database(error) => Self::Database(error),
        }
    }
}

impl ControlStore {
    /// Opens or creates the store in `directory`. A corrupt database is renamed to
    /// `control.corrupt` and replaced by an empty one, which the relay fills from its peers. One that
    /// cannot be opened, as on a full disk, is opened again by each write.
    pub fn open(directory: &Path) -> Result<Self, ControlStoreError> {
        OsFileSystem.create_directory(directory, 0o777)?;
        let directory_lock = File::open(directory)?;
        if let Err(TryLockError::WouldBlock) = directory_lock.try_lock() {
            return Err(ControlStoreError::Locked);
        }
        Ok(Self {
            file: RowFile::open(directory.join(CONTROL_FILE_NAME))?,
            _directory_lock: Some(directory_lock),
        })
    }

    /// Opens or creates the store on `backend`, for fault injection.
    pub fn open_with_backend(
        backend: impl ControlStorageBackend,
    ) -> Result<Self, ControlStoreError> {
        Ok(Self {
            file: RowFile::open_with_backend(backend)?,
            _directory_lock: None,
        })
    }

    /// Returns every record. A corrupt or unreadable one is skipped, and reconciliation restores it.
    pub fn load_records(&self) -> Result<Vec<ControlRecord>, ControlStoreError> {
        let rows = self.file.load_rows()?.into_iter();
        Ok(rows.filter_map(|(_, value)| decode_value(&value)).collect())
    }

    /// Returns whether the database is closed, deleted or replaced, so that the next write must open it.
    pub fn needs_reopening(&self) -> bool {
        self.file.needs_reopening()
    }

    /// Replaces the records with the same origin keys as `records`. They are durable on return.
    pub fn write_records(&mut self, records: &[ControlRecord]) -> Result<(), ControlStoreError> {
        let rows = (records.iter()).map(|record| (encode_key(record), Some(encode_value(record))));
        Ok(self.file.write_rows(rows)?)
    }

    /// Deletes every advertisement and lease. That is durable on return.
    pub fn delete_roster(&mut self) -> Result<(), ControlStoreError> {
        let mut records = self.load_records()?;
        records.retain(|record| {
            matches!(
                record,
                ControlRecord::Advertisement(_) | ControlRecord::Lease(_)
            )
        });
        Ok(self
            .file
            .write_rows(records.iter().map(|record| (encode_key(record), None)))?)
    }
}

fn encode_key(record: &ControlRecord) -> Vec<u8> {
    let (key, authority) = record.origin_key();
    let authority = authority.as_ref().map_or(&[][..], |key| &key.0);
    [&key.subject.0[..], &[key.kind.to_byte()], authority].concat()
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_relay, derive_key};

    use super::*;

    #[test]
    fn write_after_a_deletion_restores_the_file_with_every_record() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut store = ControlStore::open(directory.path()).unwrap();
        for index in 0..2 {
            std::fs::remove_file(directory.path().join(CONTROL_FILE_NAME)).unwrap();
            let (_, relay) = create_relay(&derive_key("authority", 0), index, "a", 1);
            store
                .write_records(&[ControlRecord::Advertisement(relay)])
                .unwrap();
        }
        drop(store);
        let store = ControlStore::open(directory.path()).unwrap();
        assert_eq!(store.load_records().unwrap().len(), 2);
    }

    #[test]
    fn write_after_a_replacement_by_an_older_copy_keeps_every_record() {
        let directory = tempfile::TempDir::new().unwrap();
        let [path, backup_path] =
            [CONTROL_FILE_NAME, "backup"].map(|name| directory.path().join(name));
        let [first, second] = [0, 1].map(|index| {
            ControlRecord::Advertisement(create_relay(&derive_key("authority", 0), index, "a", 1).1)
        });
        let mut store = ControlStore::open(directory.path()).unwrap();
        std::fs::copy(&path, &backup_path).unwrap();
        store.write_records(&[first]).unwrap();
        std::fs::rename(&backup_path, &path).unwrap();
        store.write_records(&[second]).unwrap();
        assert!(!store.needs_reopening());
        drop(store);
        let store = ControlStore::open(directory.path()).unwrap();
        assert_eq!(store.load_records().unwrap().len(), 2);
    }
}
