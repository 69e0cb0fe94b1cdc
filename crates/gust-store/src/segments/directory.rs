//! The store's directory: its file names, and reads of single records.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gust_log::Part;
use gust_swarm::archive::{DiskError, Location};
use gust_wire::Shard;

use super::format::{decode_record, encode_file_header, encode_segment_file_header};
use super::shard_file;
use crate::{FileSystem, WritableFile};

/// The error number of a read from a bad sector.
const EIO: i32 = 5;

#[derive(Clone, Debug)]
pub(super) struct Directory {
    pub path: PathBuf,
    pub file_system: Arc<dyn FileSystem>,
}

impl Directory {
    /// Creates the directory and its missing ancestors durably.
    pub fn create(path: PathBuf, file_system: Arc<dyn FileSystem>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        file_system.create_directory(&path, 0o777)?;
        Ok(Self { path, file_system })
    }

    pub fn get_segment_path(&self, file: u32) -> PathBuf {
        self.path.join(format!("{file:010}.segments"))
    }

    pub fn get_index_path(&self, file: u32) -> PathBuf {
        self.path.join(format!("{file:010}.index"))
    }

    pub fn get_statements_path(&self, file: u32) -> PathBuf {
        self.path.join(format!("{file:010}.statements"))
    }

    pub fn get_shards_path(&self, file: u32) -> PathBuf {
        self.path.join(format!("{file:010}.shards"))
    }

    /// Version 0.4.0 kept its seals in this file.
    pub fn get_endorsements_path(&self, file: u32) -> PathBuf {
        self.path.join(format!("{file:010}.endorsements"))
    }

    pub fn get_clock_path(&self) -> PathBuf {
        self.path.join("clock")
    }

    pub fn get_outage_log_path(&self) -> PathBuf {
        self.path.with_extension("outages")
    }

    /// Replaces the outage log atomically.
    pub fn write_outage_log(&self, content: &[u8]) -> io::Result<()> {
        let staged_path = self.path.with_extension("outages.tmp");
        let mut file = self.file_system.create_file(&staged_path)?;
        file.append(content)?;
        file.sync()?;
        fs::rename(staged_path, self.get_outage_log_path())?;
        (self.path.parent()).map_or(Ok(()), |parent| self.file_system.sync_path(parent))
    }

    /// Returns the numbers of the segment files in ascending order.
    pub fn list_files(&self) -> io::Result<Vec<u32>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let file = path
                .file_stem()
                .and_then(|stem| stem.to_str()?.parse().ok());
            files.extend(file.filter(|&file| self.get_segment_path(file) == path));
        }
        files.sort_unstable();
        Ok(files)
    }

    /// Creates a statement or shard file with its header, and makes its name durable.
    pub fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        self.create_with_header(path, &encode_file_header())
    }

    /// The same for the segment file with the number `file`.
    pub fn create_segment_file(&self, file: u32) -> io::Result<Box<dyn WritableFile>> {
        self.create_with_header(&self.get_segment_path(file), &encode_segment_file_header())
    }

    fn create_with_header(&self, path: &Path, header: &[u8]) -> io::Result<Box<dyn WritableFile>> {
        let mut file = self.file_system.create_file(path)?;
        file.append(header)?;
        self.file_system.sync_path(&self.path)?;
        Ok(file)
    }

    /// Removes a segment file, its index, its statements and its shards, if they exist.
    pub fn remove_files(&self, file: u32) -> io::Result<()> {
        [
            self.get_shards_path(file),
            self.get_statements_path(file),
            self.get_endorsements_path(file),
            self.get_index_path(file),
            self.get_segment_path(file),
        ]
        .iter()
        .try_for_each(|path| match self.file_system.remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// Writes an index or the clock without fsync. Recovery works without either.
    pub fn write_metadata(&self, path: PathBuf, content: &[u8]) {
        if let Err(error) = self
            .file_system
            .create_file(&path)
            .and_then(|mut file| file.append(content))
        {
            tracing::warn!(path = %path.display(), %error, "cannot write segment store metadata");
        }
    }

    /// Fails if the device or the permissions refuse a read of segment file `file`.
    pub fn check_readable(&self, file: u32) -> io::Result<()> {
        match File::open(self.get_segment_path(file)).and_then(|file| file.read_at(&mut [0], 0)) {
            Err(error)
                if error.kind() == ErrorKind::PermissionDenied
                    || error.raw_os_error() == Some(EIO) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    pub fn read_segment(
        &self,
        location: Location,
        buffer: &mut Vec<u8>,
    ) -> Result<Vec<Part>, DiskError> {
        read_record(
            &self.get_segment_path(location.file),
            location,
            buffer,
            decode_record,
        )
    }

    pub fn read_shard(
        &self,
        location: Location,
        buffer: &mut Vec<u8>,
    ) -> Result<Box<Shard>, DiskError> {
        read_record(
            &self.get_shards_path(location.file),
            location,
            buffer,
            shard_file::decode_record,
        )
    }
}

fn read_record<T>(
    path: &Path,
    location: Location,
    buffer: &mut Vec<u8>,
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Result<T, DiskError> {
    buffer.resize(location.length as usize, 0);
    let result = File::open(path)
        .and_then(|file| file.read_exact_at(buffer, location.offset.into()))
        .and_then(|()| {
            decode(buffer)
                .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "checksum mismatch"))
        });
    result.map_err(|error| {
        tracing::warn!(path = %path.display(), location.offset, %error, "cannot read a record");
        match error.kind() {
            ErrorKind::NotFound
            | ErrorKind::PermissionDenied
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData => DiskError::Corrupt,
            _ if error.raw_os_error() == Some(EIO) => DiskError::Corrupt,
            _ => DiskError::Io,
        }
    })
}
