//! The writer thread: appends, group fsync, rotation, the quota and expiry.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Receiver;

use gust_log::{Part, Statement};
use gust_swarm::archive::{
    DiskError, DiskRequest, DiskResponse, Location, WriteClass, WriteOptions, compute_shard_quota,
    compute_unproven_quota,
};
use gust_wire::Shard;

use super::directory::Directory;
use super::format::{
    self, CHECKSUM_LENGTH, CLOCK_FILE_LENGTH, FILE_HEADER_LENGTH, RECORD_HEADER_LENGTH,
    RecordHeader,
};
use super::shard_file;
use crate::WritableFile;

/// Length at which a file is closed early. It bounds the scan after a crash to about a second.
const MAX_FILE_LENGTH: u32 = 512 << 20;
/// Requests per fsync, which bounds the wait of the first one.
const MAX_BATCH_LENGTH: usize = 256;
/// Length of an empty segment file and its index.
const FILE_OVERHEAD_BYTES: u64 = (2 * FILE_HEADER_LENGTH + CHECKSUM_LENGTH) as u64;

/// What expiry and the quota need to know of a segment file.
#[derive(Debug)]
pub(super) struct FileSummary {
    number: u32,
    /// Length of the file, its index and its statements.
    byte_count: u64,
    /// The part of `byte_count` that this run wrote as [`WriteClass::Unproven`].
    unproven_bytes: u64,
    /// Length of its shard file.
    pub shard_bytes: u64,
    /// This run wrote all its shards, as evictable. Others may be all that is left of their segments.
    is_evictable: bool,
    /// The retention clock at the last write.
    pub clock_seconds: u64,
}

/// The cause of a write error that becomes [`DiskError::Reserved`].
#[derive(Debug, thiserror::Error)]
#[error("the remaining space is reserved for saves")]
struct SpaceReserved;

pub(super) struct Writer {
    directory: Directory,
    /// The files that will not grow, oldest first.
    closed_files: VecDeque<FileSummary>,
    /// The files to remove once the archive has been told, so that it does not take them for damaged.
    expired_files: Vec<u32>,
    active_file: Option<ActiveFile>,
    next_file_number: u32,
    quota_bytes: Arc<AtomicU64>,
    /// The writes in `active_file` that await fsync.
    unsynced_writes: Vec<(u64, Location)>,
    /// The same for its statements.
    unsynced_statements: Vec<u64>,
    /// The same for its shards.
    unsynced_shards: Vec<(u64, Location)>,
    responses: Vec<DiskResponse>,
    buffer: Vec<u8>,
}

struct ActiveFile {
    number: u32,
    file: Box<dyn WritableFile>,
    length: u32,
    headers: Vec<RecordHeader>,
    unproven_bytes: u64,
    /// Created with the first statement.
    statements: Option<Box<dyn WritableFile>>,
    statements_length: u64,
    /// A statement or a save time awaits fsync.
    has_unsynced_entries: bool,
    /// Created with the first shard.
    shards: Option<Box<dyn WritableFile>>,
    shards_length: u32,
    is_evictable: bool,
    /// The retention clock at the last statement or shard.
    clock_seconds: u64,
}

impl ActiveFile {
    fn append_statement(&mut self, directory: &Directory, bytes: &[u8]) -> io::Result<()> {
        self.statements_length =
            self.statements_length.max(FILE_HEADER_LENGTH as u64) + bytes.len() as u64;
        self.has_unsynced_entries = true;
        let path = directory.get_statements_path(self.number);
        let file = self
            .statements
            .take()
            .map_or_else(|| directory.create_file(&path), Ok)?;
        self.statements.insert(file).append(bytes)
    }

    fn append_shard(&mut self, directory: &Directory, bytes: &[u8]) -> io::Result<Location> {
        let (offset, length) = (
            self.shards_length.max(FILE_HEADER_LENGTH as u32),
            bytes.len() as u32,
        );
        self.shards_length = offset + length;
        let path = directory.get_shards_path(self.number);
        let file = self
            .shards
            .take()
            .map_or_else(|| directory.create_file(&path), Ok)?;
        self.shards.insert(file).append(bytes)?;
        Ok(Location {
            file: self.number,
            offset,
            length,
        })
    }

    fn measure_length(&self) -> u64 {
        u64::from(self.length) + self.statements_length
    }
}

impl FileSummary {
    pub fn new(number: u32, length: u64, headers: &[RecordHeader]) -> Self {
        Self {
            number,
            byte_count: measure_files(length, headers.len()),
            unproven_bytes: 0,
            shard_bytes: 0,
            is_evictable: false,
            clock_seconds: headers
                .iter()
                .map(|header| header.clock_seconds)
                .max()
                .unwrap_or(0),
        }
    }
}

impl Writer {
    /// Creates a writer that starts a new file, so that nothing is appended after a torn tail.
    pub fn new(
        directory: Directory,
        closed_files: VecDeque<FileSummary>,
        quota_bytes: Arc<AtomicU64>,
    ) -> Self {
        Self {
            directory,
            next_file_number: closed_files.back().map_or(0, |file| file.number + 1),
            closed_files,
            expired_files: Vec::new(),
            active_file: None,
            quota_bytes,
            unsynced_writes: Vec::new(),
            unsynced_statements: Vec::new(),
            unsynced_shards: Vec::new(),
            responses: Vec::new(),
            buffer: Vec::new(),
        }
    }

    /// Runs until `requests` closes. The writes that arrive during one fsync share the next.
    pub fn process_requests(
        mut self,
        requests: &Receiver<DiskRequest>,
        on_response: &dyn Fn(DiskResponse),
    ) {
        while let Ok(first) = requests.recv() {
            for request in std::iter::once(first)
                .chain(requests.try_iter())
                .take(MAX_BATCH_LENGTH)
            {
                match request {
                    DiskRequest::Write {
                        token,
                        clock_seconds,
                        parts,
                        options,
                    } => match self.append_record(&parts, clock_seconds, options) {
                        Ok(location) => self.unsynced_writes.push((token, location)),
                        Err(error) => {
                            let result = Err(self.report_error(&error));
                            self.responses.push(DiskResponse::Written { token, result })
                        }
                    },
                    DiskRequest::WriteStatement {
                        token,
                        clock_seconds,
                        statement,
                    } => match self.append_statement(&statement, clock_seconds) {
                        Ok(()) => self.unsynced_statements.push(token),
                        Err(error) => {
                            let result = Err(self.report_error(&error));
                            self.responses
                                .push(DiskResponse::StatementWritten { token, result })
                        }
                    },
                    DiskRequest::WriteShard {
                        token,
                        clock_seconds,
                        shard,
                        is_evictable,
                    } => match self.append_shard(&shard, clock_seconds, is_evictable) {
                        Ok(location) => self.unsynced_shards.push((token, location)),
                        Err(error) => self.responses.push(DiskResponse::ShardWritten {
                            token,
                            result: Err(self.report_error(&error)),
                        }),
                    },
                    DiskRequest::Expire {
                        clock_seconds,
                        cutoff_seconds,
                    } => self.expire_files(clock_seconds, cutoff_seconds),
                    DiskRequest::Read { .. } | DiskRequest::ReadShard { .. } => {
                        unreachable!("reads go to the reader threads")
                    }
                }
            }
            if !self.sync_writes() {
                self.close_file();
            }
            self.responses.drain(..).for_each(on_response);
            for number in self.expired_files.drain(..) {
                // The next start tries again.
                if let Err(error) = self.directory.remove_files(number) {
                    tracing::warn!(number, %error, "cannot remove an expired segment file");
                }
            }
        }
        self.close_file();
    }

    fn append_record(
        &mut self,
        parts: &[Part],
        clock_seconds: u64,
        options: WriteOptions,
    ) -> io::Result<Location> {
        self.close_long_file();
        self.close_deleted_file();
        let offset = self
            .active_file
            .as_ref()
            .map_or(FILE_HEADER_LENGTH as u32, |active| active.length);
        let header = format::encode_record(parts, clock_seconds, offset, &mut self.buffer)
            .ok_or(ErrorKind::InvalidInput)?;
        let save_time = (options.saved_at_seconds)
            .map(|seconds| format::encode_save_time(offset, seconds))
            .transpose()?;
        let extra_length = RECORD_HEADER_LENGTH
            + save_time
                .as_ref()
                .map_or(0, |bytes| FILE_HEADER_LENGTH + bytes.len());
        let active = self.take_file(
            u64::from(header.length) + extra_length as u64,
            options.class,
        )?;
        let active = self.active_file.insert(active);
        active.length += header.length;
        let result = save_time.map_or(Ok(()), |bytes| {
            active.append_statement(&self.directory, &bytes)
        });
        let result = result.and_then(|()| active.file.append(&self.buffer));
        super::release_large_buffer(&mut self.buffer);
        if let Err(error) = result {
            self.close_file();
            return Err(error);
        }
        active.headers.push(header);
        if options.class == WriteClass::Unproven {
            active.unproven_bytes += u64::from(header.length);
        }
        Ok(header.to_stored_segment(active.number).location)
    }

    fn append_statement(&mut self, statement: &Statement, clock_seconds: u64) -> io::Result<()> {
        let bytes = format::encode_statement(statement, clock_seconds)?;
        self.close_deleted_file();
        let active = self.take_file(
            (FILE_HEADER_LENGTH + bytes.len()) as u64,
            WriteClass::Required,
        )?;
        let active = self.active_file.insert(active);
        active.clock_seconds = clock_seconds;
        let result = active.append_statement(&self.directory, &bytes);
        result.inspect_err(|_| self.close_file())
    }

    fn append_shard(
        &mut self,
        shard: &Shard,
        clock_seconds: u64,
        is_evictable: bool,
    ) -> io::Result<Location> {
        let bytes = shard_file::encode_record(shard, clock_seconds)?;
        self.close_long_file();
        self.close_deleted_file();
        let active = self.take_file(
            (FILE_HEADER_LENGTH + bytes.len()) as u64,
            WriteClass::Supplementary,
        )?;
        let active = self.active_file.insert(active);
        active.clock_seconds = clock_seconds;
        active.is_evictable &= is_evictable;
        let result = active.append_shard(&self.directory, &bytes);
        result.inspect_err(|_| self.close_file())
    }

    fn close_long_file(&mut self) {
        if self
            .active_file
            .as_ref()
            .is_some_and(|active| active.length.max(active.shards_length) >= MAX_FILE_LENGTH)
        {
            self.close_file();
        }
    }

    /// A record that is appended to a deleted file can never be read.
    fn close_deleted_file(&mut self) {
        let (directory, Some(active)) = (&self.directory, &self.active_file) else {
            return;
        };
        if is_deleted(&directory.get_segment_path(active.number))
            || active.statements.is_some()
                && is_deleted(&directory.get_statements_path(active.number))
            || active.shards.is_some() && is_deleted(&directory.get_shards_path(active.number))
        {
            self.close_file();
        }
    }

    /// Returns to the quota the space of files that were deleted by hand.
    fn discount_deleted_files(&mut self) {
        for file in &mut self.closed_files {
            file.byte_count *=
                u64::from(!is_deleted(&self.directory.get_segment_path(file.number)));
            file.shard_bytes *=
                u64::from(!is_deleted(&self.directory.get_shards_path(file.number)));
        }
    }

    /// Takes or creates the active file, if `class` has room for `byte_count` more.
    fn take_file(&mut self, byte_count: u64, class: WriteClass) -> io::Result<ActiveFile> {
        if self.measure_usage() + byte_count + FILE_OVERHEAD_BYTES > self.quota_bytes.load(Relaxed)
        {
            self.discount_deleted_files();
        }
        let free_bytes = self
            .directory
            .file_system
            .measure_free_bytes(&self.directory.path);
        let used_bytes = self.measure_usage();
        let quota_bytes = self
            .quota_bytes
            .load(Relaxed)
            .min(used_bytes.saturating_add(free_bytes));
        let required_bytes = used_bytes + byte_count + FILE_OVERHEAD_BYTES;
        let is_reserved = match class {
            WriteClass::Required => false,
            WriteClass::Supplementary => required_bytes > compute_shard_quota(quota_bytes),
            WriteClass::Unproven => {
                self.measure_unproven() + byte_count > compute_unproven_quota(quota_bytes)
            }
        };
        if is_reserved {
            return Err(io::Error::other(SpaceReserved));
        }
        if required_bytes > quota_bytes && !self.evict_shards(required_bytes - quota_bytes) {
            return Err(io::Error::new(
                ErrorKind::QuotaExceeded,
                format!(
                    "the {quota_bytes} bytes that the disk quota and the file system allow are exhausted"
                ),
            ));
        }
        self.active_file
            .take()
            .map_or_else(|| self.create_file(), Ok)
    }

    /// Deletes the oldest shard files if that frees `byte_count`, and returns whether it did.
    fn evict_shards(&mut self, byte_count: u64) -> bool {
        let active = self.active_file.iter().filter(|active| active.is_evictable);
        let closed = self.closed_files.iter().filter(|file| file.is_evictable);
        let lengths = active
            .map(|active| u64::from(active.shards_length))
            .chain(closed.map(|file| file.shard_bytes));
        if lengths.sum::<u64>() < byte_count {
            return false;
        }
        // Their answers must precede `ShardsEvicted`.
        if !self.sync_shards() {
            self.close_file();
            return false;
        }
        let mut freed_bytes = 0;
        let mut remove_shards = |last_file| {
            let path = self.directory.get_shards_path(last_file);
            self.responses.push(DiskResponse::ShardsEvicted {
                first_file: last_file,
                last_file,
            });
            self.directory.file_system.remove_file(&path).is_ok()
        };
        for file in self
            .closed_files
            .iter_mut()
            .filter(|file| file.is_evictable && file.shard_bytes > 0)
        {
            if freed_bytes < byte_count && remove_shards(file.number) {
                freed_bytes += std::mem::take(&mut file.shard_bytes);
            }
        }
        if let Some(active) = self.active_file.as_mut()
            && active.is_evictable
            && freed_bytes < byte_count
            && remove_shards(active.number)
        {
            active.shards = None;
            freed_bytes += u64::from(std::mem::take(&mut active.shards_length));
        }
        freed_bytes >= byte_count
    }

    fn create_file(&mut self) -> io::Result<ActiveFile> {
        let (number, directory) = (self.next_file_number, &self.directory);
        directory
            .file_system
            .create_directory(&directory.path, 0o777)?;
        // An index can outlive a segment file that was deleted by hand.
        directory.remove_files(number)?;
        let file = directory.create_file(&directory.get_segment_path(number))?;
        self.next_file_number += 1;
        Ok(ActiveFile {
            number,
            file,
            length: FILE_HEADER_LENGTH as u32,
            headers: Vec::new(),
            unproven_bytes: 0,
            statements: None,
            statements_length: 0,
            has_unsynced_entries: false,
            shards: None,
            shards_length: 0,
            is_evictable: true,
            clock_seconds: 0,
        })
    }

    /// Answers the unsynced writes, and returns false if fsync failed. The file must then be
    /// closed: the kernel may have dropped the pages, and a second fsync would report success.
    fn sync_writes(&mut self) -> bool {
        self.sync_statements() & self.sync_segments() & self.sync_shards()
    }

    fn sync_shards(&mut self) -> bool {
        let active = self
            .active_file
            .as_mut()
            .filter(|_| !self.unsynced_shards.is_empty());
        let Some(file) = active.and_then(|active| active.shards.as_mut()) else {
            return true;
        };
        let result = file.sync().map_err(|error| self.report_error(&error));
        for (token, location) in self.unsynced_shards.drain(..) {
            self.responses.push(DiskResponse::ShardWritten {
                token,
                result: result.map(|()| location),
            });
        }
        result.is_ok()
    }

    fn sync_statements(&mut self) -> bool {
        let Some(active) = self
            .active_file
            .as_mut()
            .filter(|active| active.has_unsynced_entries)
        else {
            return true;
        };
        active.has_unsynced_entries = false;
        let result = active
            .statements
            .as_mut()
            .map_or(Ok(()), |file| file.sync());
        let number = active.number;
        let result = result
            .map(|()| number)
            .map_err(|error| self.report_error(&error));
        let tokens = self.unsynced_statements.drain(..);
        self.responses
            .extend(tokens.map(|token| DiskResponse::StatementWritten { token, result }));
        result.is_ok()
    }

    fn sync_segments(&mut self) -> bool {
        let Some(active) = self
            .active_file
            .as_mut()
            .filter(|_| !self.unsynced_writes.is_empty())
        else {
            return true;
        };
        let result = active.file.sync();
        if result.is_err() {
            active
                .headers
                .truncate(active.headers.len() - self.unsynced_writes.len());
        }
        let result = result.map_err(|error| self.report_error(&error));
        for (token, location) in self.unsynced_writes.drain(..) {
            let result = result.map(|()| location);
            self.responses.push(DiskResponse::Written { token, result });
        }
        result.is_ok()
    }

    fn report_error(&self, error: &io::Error) -> DiskError {
        if error
            .get_ref()
            .is_some_and(|cause| cause.is::<SpaceReserved>())
        {
            return DiskError::Reserved;
        }
        tracing::warn!(directory = %self.directory.path.display(), %error, "cannot store a segment");
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskError::Full,
            _ => DiskError::Io,
        }
    }

    fn close_file(&mut self) {
        self.sync_writes();
        if let Some(active) = self.active_file.take() {
            self.directory.write_metadata(
                self.directory.get_index_path(active.number),
                &format::encode_index(&active.headers),
            );
            let mut summary =
                FileSummary::new(active.number, active.measure_length(), &active.headers);
            summary.clock_seconds = summary.clock_seconds.max(active.clock_seconds);
            summary.shard_bytes = active.shards_length.into();
            summary.is_evictable = active.is_evictable;
            summary.unproven_bytes = active.unproven_bytes;
            self.closed_files.push_back(summary);
        }
    }

    fn expire_files(&mut self, clock_seconds: u64, cutoff_seconds: u64) {
        self.close_file();
        if !self.closed_files.is_empty() {
            self.directory.write_metadata(
                self.directory.get_clock_path(),
                &format::encode_clock(clock_seconds),
            );
        }
        let mut last_file = None;
        while let Some(file) = self
            .closed_files
            .front()
            .filter(|file| file.clock_seconds < cutoff_seconds)
        {
            self.expired_files.push(file.number);
            last_file = self.closed_files.pop_front().map(|file| file.number);
        }
        self.responses
            .extend(last_file.map(|last_file| DiskResponse::Expired { last_file }));
    }

    fn measure_unproven(&self) -> u64 {
        let active = self.active_file.iter().map(|active| active.unproven_bytes);
        active
            .chain(self.closed_files.iter().map(|file| file.unproven_bytes))
            .sum()
    }

    fn measure_shards(&self) -> u64 {
        let active_bytes = self
            .active_file
            .as_ref()
            .map_or(0, |active| active.shards_length);
        u64::from(active_bytes)
            + self
                .closed_files
                .iter()
                .map(|file| file.shard_bytes)
                .sum::<u64>()
    }

    fn measure_usage(&self) -> u64 {
        let active_bytes = self.active_file.as_ref().map_or(0, |active| {
            measure_files(active.measure_length(), active.headers.len())
        });
        CLOCK_FILE_LENGTH as u64
            + active_bytes
            + self.measure_shards()
            + self
                .closed_files
                .iter()
                .map(|file| file.byte_count)
                .sum::<u64>()
    }
}

fn is_deleted(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}

/// Returns the length of a segment file and its index.
fn measure_files(length: u64, record_count: usize) -> u64 {
    length + (FILE_HEADER_LENGTH + record_count * RECORD_HEADER_LENGTH + CHECKSUM_LENGTH) as u64
}
