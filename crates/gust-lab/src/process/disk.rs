//! Emulates power loss and a full disk on a real file system.
//!
//! The relay process appends an undo entry to a journal before each change, and a marker after
//! each sync. Once the process is dead, its supervisor undoes the changes that no sync covers.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use gust_store::{
    BROADCAST_FILE_NAME, BroadcastStore, CONTROL_FILE_NAME, ControlStorageBackend, ControlStore,
    FileSystem, OsFileSystem, WritableFile,
};
use redb::BackendError;
use serde::{Deserialize, Serialize};

pub const DATA_DIRECTORY_NAME: &str = "gust-lab-data";
const JOURNAL_FILE_NAME: &str = "undo-journal";

#[derive(Serialize, Deserialize)]
enum Change {
    Created,
    /// Before a write, the file had `length` bytes, and `content` at `offset`.
    Written {
        length: u64,
        offset: u64,
        content: Vec<u8>,
    },
    Synced,
}

#[derive(Clone, Debug)]
pub struct EmulatedDisk {
    journal: Arc<File>,
    /// The `disk_full` events in force.
    full_count: Arc<AtomicI32>,
}

#[derive(Debug)]
struct JournaledFile {
    disk: EmulatedDisk,
    path: PathBuf,
    file: File,
}

impl EmulatedDisk {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let journal = File::options()
            .append(true)
            .create(true)
            .open(directory.join(JOURNAL_FILE_NAME))?;
        Ok(Self {
            journal: Arc::new(journal),
            full_count: Arc::default(),
        })
    }

    pub fn set_full(&self, is_starting: bool) {
        self.full_count
            .fetch_add(if is_starting { 1 } else { -1 }, Relaxed);
    }

    pub fn open_control_store(&self, data_directory: &Path) -> anyhow::Result<ControlStore> {
        Ok(ControlStore::open_with_backend(self.open_file(
            &data_directory.join(CONTROL_FILE_NAME),
            false,
        )?)?)
    }

    pub fn open_broadcast_store(&self, data_directory: &Path) -> anyhow::Result<BroadcastStore> {
        let file = self.open_file(&data_directory.join(BROADCAST_FILE_NAME), false)?;
        Ok(BroadcastStore::open_with_backend(file)?)
    }

    fn open_file(&self, path: &Path, truncates: bool) -> io::Result<JournaledFile> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(truncates)
            .open(path)?;
        Ok(JournaledFile {
            disk: self.clone(),
            path: path.to_owned(),
            file,
        })
    }

    fn record_change(&self, path: &Path, change: Change) -> io::Result<()> {
        (&*self.journal).write_all(&postcard::to_vec(&(path, change)).map_err(io::Error::other)?)
    }

    fn check_space(&self) -> io::Result<()> {
        if self.full_count.load(Relaxed) > 0 {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }
}

impl FileSystem for EmulatedDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        self.check_space()?;
        self.record_change(path, Change::Created)?;
        Ok(Box::new(self.open_file(path, true)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn sync_path(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.sync_path(path)?;
        self.record_change(path, Change::Synced)
    }
}

impl JournaledFile {
    /// Journals the bytes from `offset` to `end` before they change. A full disk refuses growth.
    fn prepare_change(&self, offset: u64, end: u64) -> io::Result<()> {
        let length = self.len()?;
        if end > length {
            self.disk.check_space()?;
        }
        let mut content = vec![0; end.min(length).saturating_sub(offset) as usize];
        self.file.read_exact_at(&mut content, offset)?;
        self.disk.record_change(
            &self.path,
            Change::Written {
                length,
                offset,
                content,
            },
        )
    }
}

impl WritableFile for JournaledFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        Ok(self.write(self.len()?, bytes)?)
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(self.sync_data()?)
    }
}

impl ControlStorageBackend for JournaledFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_exact_at(buffer, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.prepare_change(length, length.max(self.len()?))?;
        Ok(self.file.set_len(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()?;
        Ok(self.disk.record_change(&self.path, Change::Synced)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.prepare_change(offset, offset + bytes.len() as u64)?;
        Ok(self.file.write_all_at(bytes, offset)?)
    }
}

/// Undoes every unsynced change of the dead relay in `directory`.
pub fn discard_unsynced_writes(directory: &Path) -> io::Result<()> {
    let journal_path = directory.join(JOURNAL_FILE_NAME);
    let journal = ignore_not_found(fs::read(&journal_path))?;
    let mut remaining = journal.as_slice();
    let mut unsynced = Vec::<(PathBuf, Change)>::new();
    // The last entry may be incomplete, in which case its change was not made.
    while let Ok(((path, change), rest)) = postcard::take_from_bytes::<(PathBuf, Change)>(remaining)
    {
        remaining = rest;
        match change {
            // A new file needs a sync of its directory, and its content a sync of the file.
            Change::Synced => unsynced.retain(|(changed_path, change)| match change {
                Change::Created => changed_path.parent() != Some(&path),
                _ => *changed_path != path,
            }),
            change => unsynced.push((path, change)),
        }
    }
    for (path, change) in unsynced.iter().rev() {
        ignore_not_found(undo_change(path, change))?;
    }
    ignore_not_found(fs::remove_file(journal_path))
}

fn undo_change(path: &Path, change: &Change) -> io::Result<()> {
    let Change::Written {
        length,
        offset,
        content,
    } = change
    else {
        return fs::remove_file(path);
    };
    let file = File::options().write(true).open(path)?;
    file.write_all_at(content, *offset)?;
    file.set_len(*length)
}

/// Deletes the data of the dead relay in `directory`.
pub fn destroy_disk(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(directory.join(DATA_DIRECTORY_NAME)))?;
    ignore_not_found(fs::remove_file(directory.join(JOURNAL_FILE_NAME)))
}

fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_keeps_only_synced_changes() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let [appended, overwritten, unlinked] =
            ["a", "b", "c"].map(|name| directory.path().join(name));
        let disk = EmulatedDisk::open(directory.path())?;
        let mut file = disk.create_file(&appended)?;
        disk.sync_path(directory.path())?;
        file.append(b"synced")?;
        file.sync()?;
        file.append(b" unsynced")?;

        let file = disk.open_file(&overwritten, false)?;
        file.write(0, b"original")?;
        file.sync_data()?;
        file.write(2, b"replacement")?;
        file.set_len(1)?;

        let mut file = disk.create_file(&unlinked)?;
        file.append(b"synced, but its directory is not")?;
        file.sync()?;

        discard_unsynced_writes(directory.path())?;
        assert_eq!(fs::read(appended)?, b"synced");
        assert_eq!(fs::read(overwritten)?, b"original");
        assert!(!unlinked.exists());
        Ok(())
    }

    #[test]
    fn full_disk_refuses_growth_until_the_fault_ends() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let disk = EmulatedDisk::open(directory.path())?;
        let mut file = disk.create_file(&directory.path().join("a"))?;
        disk.set_full(true);
        assert_eq!(
            file.append(b"x").unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
        disk.set_full(false);
        file.append(b"x")
    }
}
