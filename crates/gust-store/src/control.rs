//! Durable control records, in a redb database.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use gust_log::ControlRecord;
pub use redb::StorageBackend as ControlStorageBackend;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::{FileSystem, OsFileSystem};

/// Name of the database in the data directory.
pub const CONTROL_FILE_NAME: &str = "control.redb";
/// Version of the table layout and record encoding.
const FORMAT_VERSION: u32 = 1;
/// The relay holds every record in memory and reads the database only at start.
const CACHE_SIZE: usize = 1 << 20;

/// Maps an encoded `OriginKey` to its encoded `ControlRecord`.
const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u32> = TableDefinition::new("metadata");

/// The newest version of every control record, from each authority.
#[derive(Debug)]
pub struct ControlStore {
    /// `None` after a failed write: redb refuses further writes until it is reopened.
    database: Option<Database>,
    /// `None` on an injected backend.
    path: Option<PathBuf>,
    /// The device and inode of the open file.
    file_id: Option<(u64, u64)>,
    /// The records of a deleted or replaced file, until a write succeeds.
    unwritten_records: Vec<ControlRecord>,
    /// Excludes other relays from the directory, also while `database` is closed.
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

impl<E: Into<redb::Error>> From<E> for ControlStoreError {
    fn from(error: E) -> Self {
        match error.into() {
            redb::Error::DatabaseAlreadyOpen => Self::Locked,
            error => Self::Database(error),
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
        let path = directory.join(CONTROL_FILE_NAME);
        let database = match open_or_replace_file(&path) {
            Err(error @ ControlStoreError::Database(_)) => {
                tracing::error!(%error, "control records cannot be stored");
                None
            }
            result => Some(result?),
        };
        Ok(Self {
            database,
            file_id: read_file_id(&path),
            path: Some(path),
            unwritten_records: Vec::new(),
            _directory_lock: Some(directory_lock),
        })
    }

    /// Opens or creates the store on `backend`, for fault injection.
    pub fn open_with_backend(
        backend: impl ControlStorageBackend,
    ) -> Result<Self, ControlStoreError> {
        let database = create_builder().create_with_backend(backend)?;
        Ok(Self {
            database: Some(initialize_database(database)?),
            path: None,
            file_id: None,
            unwritten_records: Vec::new(),
            _directory_lock: None,
        })
    }

    /// Returns every record. A corrupt or unreadable one is skipped, and reconciliation restores it.
    pub fn load_records(&self) -> Result<Vec<ControlRecord>, ControlStoreError> {
        if let Some(database) = &self.database {
            return read_records(database);
        }
        let path = self.path.as_ref().ok_or(redb::Error::PreviousIo)?;
        match std::panic::catch_unwind(|| read_records(&open_memory_copy(path)?)) {
            Err(_) | Ok(Err(ControlStoreError::Database(_))) => {
                tracing::warn!(
                    "{} is unreadable; its records will be fetched from other relays",
                    path.display()
                );
                Ok(Vec::new())
            }
            Ok(result) => result,
        }
    }

    /// Returns whether the database is closed, deleted or replaced, so that the next write must open it.
    pub fn needs_reopening(&self) -> bool {
        self.database.is_none()
            || self
                .path
                .as_ref()
                .is_some_and(|path| self.file_id.is_none() || read_file_id(path) != self.file_id)
    }

    /// Replaces the records with the same origin keys as `records`. They are durable on return.
    pub fn write_records(&mut self, records: &[ControlRecord]) -> Result<(), ControlStoreError> {
        if let (Some(database), Some(path)) = (&self.database, &self.path)
            && self.needs_reopening()
        {
            tracing::warn!(
                "{} was deleted or replaced; writing it again",
                path.display()
            );
            self.unwritten_records = read_records(database)?;
            // The keys of 0.5.0 name no authority, so two rows can have one origin key.
            self.unwritten_records.sort_by_key(ControlRecord::version);
            self.database = None;
        }
        let database = match self.database.take() {
            Some(database) => database,
            None => {
                let path = self.path.as_ref().ok_or(redb::Error::PreviousIo)?;
                let database = open_or_replace_file(path)?;
                self.file_id = read_file_id(path);
                database
            }
        };
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(RECORDS)?;
        for record in self.unwritten_records.iter().chain(records) {
            let (key, authority) = record.origin_key();
            let authority = authority.as_ref().map_or(&[][..], |key| &key.0);
            table.insert(
                &[&key.subject.0[..], &[key.kind.to_byte()], authority].concat()[..],
                &encode_record(record)[..],
            )?;
        }
        drop(table);
        transaction.commit()?;
        (self.database, self.unwritten_records) = (Some(database), Vec::new());
        Ok(())
    }
}

fn read_file_id(path: &Path) -> Option<(u64, u64)> {
    let metadata = path.metadata().ok()?;
    Some((metadata.dev(), metadata.ino()))
}

fn read_records(database: &Database) -> Result<Vec<ControlRecord>, ControlStoreError> {
    let table = database.begin_read()?.open_table(RECORDS)?;
    let mut records = Vec::new();
    for entry in table.iter()? {
        records.extend(decode_record(entry?.1.value()));
    }
    Ok(records)
}

/// redb writes whenever it opens a database that was not closed cleanly, so only a copy opens on a full disk.
fn open_memory_copy(path: &Path) -> Result<Database, ControlStoreError> {
    let (bytes, backend) = (std::fs::read(path)?, InMemoryBackend::new());
    backend.set_len(bytes.len() as u64)?;
    backend.write(0, &bytes)?;
    initialize_database(create_builder().create_with_backend(backend)?)
}

fn open_or_replace_file(path: &Path) -> Result<Database, ControlStoreError> {
    // redb reports some corruption by panicking.
    let database = match std::panic::catch_unwind(|| open_file(path)) {
        Ok(result) if !result.as_ref().is_err_and(is_corruption) => result?,
        _ => {
            tracing::warn!(
                "{} is corrupt; its records will be fetched from other relays",
                path.display()
            );
            std::fs::rename(path, path.with_extension("corrupt"))?;
            open_file(path)?
        }
    };
    OsFileSystem.sync_path(&path.with_file_name("."))?;
    Ok(database)
}

fn open_file(path: &Path) -> Result<Database, ControlStoreError> {
    initialize_database(create_builder().create(path)?)
}

/// Without the check on open, redb follows unverified page numbers and allocates up to 4 GiB for one.
fn create_builder() -> redb::Builder {
    let mut builder = Database::builder();
    builder
        .set_cache_size(CACHE_SIZE)
        .set_check_integrity_on_open(true);
    builder
}

fn initialize_database(database: Database) -> Result<Database, ControlStoreError> {
    let transaction = database.begin_write()?;
    transaction.open_table(RECORDS)?;
    let previous_version = transaction
        .open_table(METADATA)?
        .insert("version", FORMAT_VERSION)?
        .map(|version| version.value());
    if let Some(version) = previous_version.filter(|&version| version != FORMAT_VERSION) {
        return Err(ControlStoreError::UnsupportedVersion(version));
    }
    transaction.commit()?;
    Ok(database)
}

fn is_corruption(error: &ControlStoreError) -> bool {
    match error {
        ControlStoreError::Database(
            redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_),
        ) => true,
        ControlStoreError::Database(redb::Error::Io(error)) => matches!(
            error.kind(),
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof
        ),
        _ => false,
    }
}

/// Prefixes a checksum, since signatures are not checked again at start.
fn encode_record(record: &ControlRecord) -> Vec<u8> {
    let body = postcard::to_vec(record).expect("records contain only types that postcard encodes");
    [&gust_log::Hash::compute(&body).0[..], &body].concat()
}

fn decode_record(bytes: &[u8]) -> Option<ControlRecord> {
    let (checksum, body) = bytes.split_first_chunk()?;
    postcard::from_bytes_exact(body)
        .ok()
        .filter(|_| gust_log::Hash::compute(body).0 == *checksum)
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

    /// Fails a read that is longer than the database, for which redb has already allocated a buffer.
    #[derive(Debug)]
    struct BoundedBackend(InMemoryBackend);

    impl ControlStorageBackend for BoundedBackend {
        fn len(&self) -> Result<u64, redb::BackendError> {
            self.0.len()
        }

        fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), redb::BackendError> {
            assert!(buffer.len() as u64 <= self.len()?, "{}", buffer.len());
            self.0.read(offset, buffer)
        }

        fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
            self.0.set_len(length)
        }

        fn sync_data(&self) -> Result<(), redb::BackendError> {
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
            self.0.write(offset, data)
        }
    }

    #[test]
    fn damaged_page_number_is_detected_before_its_page_is_allocated() {
        let directory = tempfile::TempDir::new().unwrap();
        drop(ControlStore::open(directory.path()).unwrap());
        let bytes = std::fs::read(directory.path().join(CONTROL_FILE_NAME)).unwrap();
        // The definition of this table, which has the page number of its root, follows its name.
        let table_name = b"allocator_state";
        let name_offsets =
            (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(table_name));
        let mut detected_count = 0;
        for offset in name_offsets.flat_map(|offset| offset..offset + 200) {
            let backend = BoundedBackend(InMemoryBackend::new());
            backend.set_len(bytes.len() as u64).unwrap();
            backend.write(0, &bytes).unwrap();
            backend.write(offset as u64, &[0x60]).unwrap();
            let result = ControlStore::open_with_backend(backend);
            detected_count += usize::from(result.is_err_and(|error| is_corruption(&error)));
        }
        assert!(detected_count > 0);
    }

    #[test]
    fn copy_in_memory_has_the_records_of_a_database_that_was_not_closed() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut store = ControlStore::open(directory.path()).unwrap();
        let (_, relay) = create_relay(&derive_key("authority", 0), 0, "a", 1);
        let records = [ControlRecord::Advertisement(relay)];
        store.write_records(&records).unwrap();
        let _open_database = store.database.take();
        assert_eq!(store.load_records().unwrap(), records);
    }
}
