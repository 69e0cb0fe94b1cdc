//! The store's directory: its file names, and reads of single records.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gust_log::Part;
use gust_swarm::archive::{DiskError, Location};
use gust_wire::Shard;

use super::format::{
    RECORD_HEADER_LENGTH, decode_index, decode_record, encode_file_header, encode_index,
};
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

    /// Creates a file with a header, and makes its name durable.
    pub fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let mut file = self.file_system.create_file(path)?;
        file.append(&encode_file_header())?;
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

    /// Frees the disk blocks of the records at `locations`, all in `file`, and removes them from its
    /// index. Their headers stay, so that a scan can step over them.
    pub fn release_records(&self, file: u32, locations: &[Location]) -> io::Result<()> {
        let index = fs::read(self.get_index_path(file)).ok();
        if let Some(mut headers) = index.and_then(|bytes| decode_index(&bytes)) {
            headers.retain(|header| {
                locations
                    .binary_search_by_key(&header.offset, |location| location.offset)
                    .is_err()
            });
            self.write_metadata(self.get_index_path(file), &encode_index(&headers));
        }
        let segments = File::options()
            .write(true)
            .open(self.get_segment_path(file))?;
        for location in locations {
            let header_length = RECORD_HEADER_LENGTH as u64;
            punch_hole(
                &segments,
                u64::from(location.offset) + header_length,
                u64::from(location.length) - header_length,
            )?;
        }
        Ok(())
    }

    /// Returns the bytes of segment file `file` that take no disk space.
    pub fn measure_holes(&self, file: u32) -> u64 {
        let metadata = fs::metadata(self.get_segment_path(file));
        metadata.map_or(0, |metadata| {
            metadata.len().saturating_sub(metadata.blocks() * 512)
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

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, offset: u64, length: u64) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, offset, length)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: u64, _: u64) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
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
            ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                DiskError::Corrupt
            }
            _ if error.raw_os_error() == Some(EIO) => DiskError::Corrupt,
            _ => DiskError::Io,
        }
    })
}
