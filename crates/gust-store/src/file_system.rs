//! The operations by which the segment store changes its disk, injectable for fault emulation.
//! Reads use the operating system directly.

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

/// Free space that segments leave on their file system, or an eighth of a smaller one.
const MAX_RESERVED_BYTES: u64 = 64 << 20;

/// Creates and removes files.
pub trait FileSystem: Debug + Send + Sync {
    /// Creates an empty file at `path`, replacing any existing one.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>>;
    /// Removes the file at `path`.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Makes the content of the existing file or directory at `path` durable.
    fn sync_path(&self, path: &Path) -> io::Result<()>;

    /// Returns the bytes that segments may still take on the file system of `path`. The rest is
    /// reserved for control records and logs.
    fn measure_free_bytes(&self, path: &Path) -> u64 {
        measure_space(path).map_or(u64::MAX, |[free_bytes, total_bytes]| {
            free_bytes.saturating_sub(MAX_RESERVED_BYTES.min(total_bytes / 8))
        })
    }

    /// Returns all the bytes that are free on the file system of `path`.
    fn measure_available_bytes(&self, path: &Path) -> u64 {
        measure_space(path).map_or(u64::MAX, |[free_bytes, _]| free_bytes)
    }

    /// Creates the directory at `path` and its missing ancestors durably, with permissions `mode`.
    fn create_directory(&self, path: &Path, mode: u32) -> io::Result<()> {
        gust_platform::create_directory_with(path, mode, |parent| self.sync_path(parent))
    }
}

/// Returns the free and the total bytes of the file system of `path`, if it reports them.
fn measure_space(path: &Path) -> Option<[u64; 2]> {
    let statistics = rustix::fs::statvfs(path).ok()?;
    let sizes = [statistics.f_bavail, statistics.f_blocks]
        .map(|block_count| block_count.saturating_mul(statistics.f_frsize));
    (statistics.f_blocks > 0).then_some(sizes)
}

/// An append-only file.
pub trait WritableFile: Send {
    /// Appends all of `bytes`. After an error, any prefix of them may have been written.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// Makes the appended bytes durable.
    fn sync(&mut self) -> io::Result<()>;
}

/// The real file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(File::create(path)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        std::fs::remove_file(path)
    }

    fn sync_path(&self, path: &Path) -> io::Result<()> {
        gust_platform::sync_path(path)
    }
}

impl WritableFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}
