//! A redb database of records that other relays can supply again. It outlasts corruption, deletion and a full disk.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{FileSystem, OsFileSystem};

/// Version of the table layout and record encoding.
pub(crate) const FORMAT_VERSION: u32 = 1;
/// The relay holds every record in memory and reads the database only at start.
const CACHE_SIZE: usize = 1 << 20;

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
const METADATA: TableDefinition<&str, u32> = TableDefinition::new("metadata");

/// A key, and a value from [`encode_value`].
pub(crate) type Row = (Vec<u8>, Vec<u8>);

#[derive(Debug)]
pub(crate) struct RowFile {
    /// `None` after a failed write: redb refuses further writes until it is reopened.
    database: Option<Database>,
    /// `None` on an injected backend.
    path: Option<PathBuf>,
    /// The device and inode of the open file.
    file_id: Option<(u64, u64)>,
    /// The rows of a deleted or replaced file, until a write succeeds.
    unwritten_rows: Vec<Row>,
    /// The file was missing, empty or corrupt when it was opened.
    pub is_new: bool,
}

/// A failed operation on a database of records.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum RowFileError {
    #[error("another relay has it open")]
    Locked,
    #[error("it has format version {0} and this program reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("{0}")]
    Database(redb::Error),
}

impl<E: Into<redb::Error>> From<E> for RowFileError {
    fn from(error: E) -> Self {
        match error.into() {
            redb::Error::DatabaseAlreadyOpen => Self::Locked,
            error => Self::Database(error),
        }
    }
}

impl RowFile {
    /// Opens or creates `path`. A corrupt database gets the extension `corrupt` and is replaced by an empty one. One that
    /// cannot be opened, as on a full disk, is opened again by each write.
    pub fn open(path: PathBuf) -> Result<Self, RowFileError> {
        let has_content = path.metadata().is_ok_and(|metadata| metadata.len() > 0);
        let previous_id = read_file_id(&path);
        let database = match open_or_replace_file(&path) {
            Err(error @ RowFileError::Database(_)) => {
                tracing::error!(%error, "records cannot be stored in {}", path.display());
                None
            }
            result => Some(result?),
        };
        Ok(Self {
            database,
            file_id: read_file_id(&path),
            is_new: !has_content || read_file_id(&path) != previous_id,
            path: Some(path),
            unwritten_rows: Vec::new(),
        })
    }

    pub fn open_with_backend(backend: impl StorageBackend) -> Result<Self, RowFileError> {
        let database = create_builder().create_with_backend(backend)?;
        Ok(Self {
            database: Some(initialize_database(database)?),
            path: None,
            file_id: None,
            is_new: false,
            unwritten_rows: Vec::new(),
        })
    }

    /// Returns every row, or none if a database that could not be opened is unreadable too.
    pub fn load_rows(&self) -> Result<Vec<Row>, RowFileError> {
        if let Some(database) = &self.database {
            return read_rows(database);
        }
        let path = self.path.as_ref().ok_or(redb::Error::PreviousIo)?;
        match gust_platform::catch_panic(|| read_rows(&open_memory_copy(path)?)) {
            Err(_) | Ok(Err(RowFileError::Database(_))) => {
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
            || (self.path.as_ref())
                .is_some_and(|path| self.file_id.is_none() || read_file_id(path) != self.file_id)
    }

    /// Writes each key's value, or deletes the key if it has none. The changes are durable on return.
    pub fn write_rows(
        &mut self,
        changes: impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
    ) -> Result<(), RowFileError> {
        if let (Some(database), Some(path)) = (&self.database, &self.path)
            && self.needs_reopening()
        {
            tracing::warn!(
                "{} was deleted or replaced; writing it again",
                path.display()
            );
            self.unwritten_rows = read_rows(database)?;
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
        let mut table = transaction.open_table(ROWS)?;
        for (key, value) in &self.unwritten_rows {
            table.insert(&key[..], &value[..])?;
        }
        for (key, value) in changes {
            match value {
                Some(value) => table.insert(&key[..], &value[..])?,
                None => table.remove(&key[..])?,
            };
        }
        drop(table);
        transaction.commit()?;
        (self.database, self.unwritten_rows) = (Some(database), Vec::new());
        Ok(())
    }
}

/// Prefixes a checksum, since signatures are not checked again at start.
pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_vec(value).expect("records contain only types that postcard encodes");
    [&gust_log::Hash::compute(&body).0[..], &body].concat()
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.split_first_chunk()?;
    postcard::from_bytes_exact(body)
        .ok()
        .filter(|_| gust_log::Hash::compute(body).0 == *checksum)
}

fn read_file_id(path: &Path) -> Option<(u64, u64)> {
    let metadata = path.metadata().ok()?;
    Some((metadata.dev(), metadata.ino()))
}

fn read_rows(database: &Database) -> Result<Vec<Row>, RowFileError> {
    let table = database.begin_read()?.open_table(ROWS)?;
    let mut rows = Vec::new();
    for entry in table.iter()? {
        let (key, value) = entry?;
        rows.push((key.value().to_vec(), value.value().to_vec()));
    }
    Ok(rows)
}

/// redb writes whenever it opens a database that was not closed cleanly, so only a copy opens on a full disk.
fn open_memory_copy(path: &Path) -> Result<Database, RowFileError> {
    let (bytes, backend) = (std::fs::read(path)?, InMemoryBackend::new());
    backend.set_len(bytes.len() as u64)?;
    backend.write(0, &bytes)?;
    initialize_database(create_builder().create_with_backend(backend)?)
}

fn open_or_replace_file(path: &Path) -> Result<Database, RowFileError> {
    // redb reports some corruption by panicking.
    let database = match gust_platform::catch_panic(|| open_file(path)) {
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

fn open_file(path: &Path) -> Result<Database, RowFileError> {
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

fn initialize_database(database: Database) -> Result<Database, RowFileError> {
    let transaction = database.begin_write()?;
    transaction.open_table(ROWS)?;
    let previous_version = transaction
        .open_table(METADATA)?
        .insert("version", FORMAT_VERSION)?
        .map(|version| version.value());
    if let Some(version) = previous_version.filter(|&version| version != FORMAT_VERSION) {
        return Err(RowFileError::UnsupportedVersion(version));
    }
    transaction.commit()?;
    Ok(database)
}

fn is_corruption(error: &RowFileError) -> bool {
    match error {
        RowFileError::Database(redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_)) => true,
        RowFileError::Database(redb::Error::Io(error)) => matches!(
            error.kind(),
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof
        ),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails a read that is longer than the database, for which redb has already allocated a buffer.
    #[derive(Debug)]
    struct BoundedBackend(InMemoryBackend);

    impl StorageBackend for BoundedBackend {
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
        let path = directory.path().join("rows.redb");
        drop(RowFile::open(path.clone()).unwrap());
        let bytes = std::fs::read(path).unwrap();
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
            let result = RowFile::open_with_backend(backend);
            detected_count += usize::from(result.is_err_and(|error| is_corruption(&error)));
        }
        assert!(detected_count > 0);
    }

    #[test]
    fn copy_in_memory_has_the_rows_of_a_database_that_was_not_closed() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut file = RowFile::open(directory.path().join("rows.redb")).unwrap();
        file.write_rows([(vec![1], Some(vec![2]))].into_iter())
            .unwrap();
        let _open_database = file.database.take();
        assert_eq!(file.load_rows().unwrap(), [(vec![1], vec![2])]);
    }
}
