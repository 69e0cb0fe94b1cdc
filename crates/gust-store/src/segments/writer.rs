//! The writer thread: appends, group fsync, rotation, the quota and expiry.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Receiver;

use gust_log::{Part, Statement};
use gust_swarm::archive::{
    DiskError, DiskRequest, DiskResponse, Location, WriteClass, WriteOptions,
    compute_statement_quota, compute_unreserved_quota,
};
use gust_wire::Shard;

use super::directory::Directory;
use super::format::{
    self, CHECKSUM_LENGTH, CLOCK_FILE_LENGTH, EVICTABLE_PREFIX_LENGTH, FILE_HEADER_LENGTH,
    RECORD_HEADER_LENGTH, RecordHeader,
};
use super::shard_file;
use super::watermark::Watermark;
use crate::WritableFile;

/// Length at which a file is closed early. It bounds the scan after a crash to about a second.
const MAX_FILE_LENGTH: u32 = 512 << 20;
/// Requests per fsync, which bounds the wait of the first one.
const MAX_BATCH_LENGTH: usize = 256;
/// Statements that one expiry verifies, in a few milliseconds.
const MAX_VERIFIED_BYTES: u64 = 4 << 20;
/// Length of an empty segment file and its index.
const FILE_OVERHEAD_BYTES: u64 = (2 * FILE_HEADER_LENGTH + CHECKSUM_LENGTH) as u64;

/// Free space that statements beyond the quota leave to the control records.
const MIN_AVAILABLE_BYTES: u64 = 1 << 20;

/// What expiry and the quota need to know of a segment file.
#[derive(Debug)]
pub(super) struct FileSummary {
    number: u32,
    /// Length of the file, its index and its statements.
    byte_count: u64,
    /// Length of its statements file, or 0 once that is reported as lost.
    pub statements_length: u64,
    has_segments: bool,
    /// Length of its shard file.
    pub shard_bytes: u64,
    /// The files hold only evictable shards and supplementary copies, so a save may take their space.
    pub is_evictable: bool,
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
    /// The required file, and the evictable one.
    active_files: [Option<ActiveFile>; 2],
    next_file_number: u32,
    /// The file whose statements are verified next.
    next_verified_number: u32,
    quota_bytes: Arc<AtomicU64>,
    watermark: Watermark,
    responses: Vec<DiskResponse>,
    buffer: Vec<u8>,
}

struct ActiveFile {
    number: u32,
    file: Box<dyn WritableFile>,
    length: u32,
    headers: Vec<RecordHeader>,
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
    /// The writes that await fsync.
    unsynced_writes: Vec<(u64, Location)>,
    unsynced_statements: Vec<u64>,
    unsynced_shards: Vec<(u64, Location)>,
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

    fn measure_usage(&self) -> u64 {
        measure_files(self.measure_length(), self.headers.len()) + u64::from(self.shards_length)
    }

    fn sync_statements(
        &mut self,
        directory: &Directory,
        responses: &mut Vec<DiskResponse>,
    ) -> bool {
        if !std::mem::take(&mut self.has_unsynced_entries) {
            return true;
        }
        let result = (self.statements.as_mut())
            .map_or(Ok(()), |file| file.sync())
            .map(|()| self.number)
            .map_err(|error| report_error(directory, &error));
        let tokens = self.unsynced_statements.drain(..);
        responses.extend(tokens.map(|token| DiskResponse::StatementWritten { token, result }));
        result.is_ok()
    }

    fn sync_segments(&mut self, directory: &Directory, responses: &mut Vec<DiskResponse>) -> bool {
        if self.unsynced_writes.is_empty() {
            return true;
        }
        let result = self
            .file
            .sync()
            .map_err(|error| report_error(directory, &error));
        if result.is_err() {
            self.headers
                .truncate(self.headers.len() - self.unsynced_writes.len());
        }
        for (token, location) in self.unsynced_writes.drain(..) {
            let result = result.map(|()| location);
            responses.push(DiskResponse::Written { token, result });
        }
        result.is_ok()
    }

    fn sync_shards(&mut self, directory: &Directory, responses: &mut Vec<DiskResponse>) -> bool {
        let Some(file) = self
            .shards
            .as_mut()
            .filter(|_| !self.unsynced_shards.is_empty())
        else {
            return true;
        };
        let result = file.sync().map_err(|error| report_error(directory, &error));
        for (token, location) in self.unsynced_shards.drain(..) {
            let result = result.map(|()| location);
            responses.push(DiskResponse::ShardWritten { token, result });
        }
        result.is_ok()
    }
}

impl FileSummary {
    pub fn new(number: u32, length: u64, headers: &[RecordHeader]) -> Self {
        Self {
            number,
            byte_count: measure_files(length, headers.len()),
            statements_length: 0,
            has_segments: !headers.is_empty(),
            shard_bytes: 0,
            is_evictable: false,
            clock_seconds: headers
                .iter()
                .map(|header| header.clock_seconds)
                .max()
                .unwrap_or(0),
        }
    }

    fn measure_usage(&self) -> u64 {
        self.byte_count + self.shard_bytes
    }
}

impl Writer {
    /// Creates a writer that starts a new file, so that nothing is appended after a torn tail.
    pub fn new(
        directory: Directory,
        closed_files: VecDeque<FileSummary>,
        quota_bytes: Arc<AtomicU64>,
        watermark: Watermark,
    ) -> Self {
        Self {
            directory,
            next_file_number: closed_files.back().map_or(0, |file| file.number + 1),
            next_verified_number: 0,
            closed_files,
            expired_files: Vec::new(),
            active_files: [None, None],
            quota_bytes,
            watermark,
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
                    } => {
                        if let Err(error) =
                            self.append_record(token, &parts, clock_seconds, options)
                        {
                            let result = Err(report_error(&self.directory, &error));
                            self.responses.push(DiskResponse::Written { token, result })
                        }
                    }
                    DiskRequest::WriteStatement {
                        token,
                        clock_seconds,
                        statement,
                        can_use_reserve,
                    } => {
                        if let Err(error) =
                            self.append_statement(token, &statement, clock_seconds, can_use_reserve)
                        {
                            let result = Err(report_error(&self.directory, &error));
                            self.responses
                                .push(DiskResponse::StatementWritten { token, result })
                        }
                    }
                    DiskRequest::WriteShard {
                        token,
                        clock_seconds,
                        shard,
                    } => {
                        if let Err(error) = self.append_shard(token, &shard, clock_seconds) {
                            let result = Err(report_error(&self.directory, &error));
                            self.responses
                                .push(DiskResponse::ShardWritten { token, result })
                        }
                    }
                    DiskRequest::Expire {
                        clock_seconds,
                        cutoff_seconds,
                    } => self.expire_files(clock_seconds, cutoff_seconds),
                    DiskRequest::MarkCaughtUp => self.watermark.incomplete_through_seconds = 0,
                    DiskRequest::WriteOutageLog(log) => {
                        let content = format::encode_outage_log(&log);
                        if let Err(error) = self.directory.write_outage_log(&content) {
                            tracing::warn!(%error, "cannot write the outage log");
                        }
                    }
                    DiskRequest::Read { .. } | DiskRequest::ReadShard { .. } => {
                        unreachable!("reads go to the reader threads")
                    }
                }
            }
            // A busy relay is most likely to be killed during the fsync.
            self.watermark.write_time();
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
            self.watermark.write_time();
        }
        self.close_file();
        self.watermark.write_time();
    }

    fn append_record(
        &mut self,
        token: u64,
        parts: &[Part],
        clock_seconds: u64,
        options: WriteOptions,
    ) -> io::Result<()> {
        self.close_long_file();
        self.close_unreadable_file();
        let is_evictable = options.class.is_evictable();
        let offset = self.active_files[usize::from(is_evictable)]
            .as_ref()
            .map_or(FILE_HEADER_LENGTH as u32, |active| active.length);
        let header = format::encode_record(parts, clock_seconds, offset, &mut self.buffer)
            .ok_or(ErrorKind::InvalidInput)?;
        let save_time = format::encode_save_time(offset, options)?;
        let extra_length = RECORD_HEADER_LENGTH
            + save_time
                .as_ref()
                .map_or(0, |bytes| FILE_HEADER_LENGTH + bytes.len());
        let active = self.take_file(
            u64::from(header.length) + extra_length as u64,
            options.class,
            false,
        )?;
        let active = self.active_files[usize::from(is_evictable)].insert(active);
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
        let location = header.to_stored_segment(active.number).location;
        active.unsynced_writes.push((token, location));
        Ok(())
    }

    fn append_statement(
        &mut self,
        token: u64,
        statement: &Statement,
        clock_seconds: u64,
        can_use_reserve: bool,
    ) -> io::Result<()> {
        let bytes = format::encode_statement(statement, clock_seconds)?;
        self.close_unreadable_file();
        let active = self.take_file(
            (FILE_HEADER_LENGTH + bytes.len()) as u64,
            WriteClass::Required,
            can_use_reserve,
        )?;
        let active = self.active_files[0].insert(active);
        active.clock_seconds = clock_seconds;
        let result = active
            .append_statement(&self.directory, &bytes)
            .map(|()| active.unsynced_statements.push(token));
        result.inspect_err(|_| self.close_file())
    }

    fn append_shard(&mut self, token: u64, shard: &Shard, clock_seconds: u64) -> io::Result<()> {
        let bytes = shard_file::encode_record(shard, clock_seconds)?;
        self.close_long_file();
        self.close_unreadable_file();
        let active = self.take_file(
            (FILE_HEADER_LENGTH + bytes.len()) as u64,
            WriteClass::Supplementary,
            false,
        )?;
        let active = self.active_files[1].insert(active);
        active.clock_seconds = clock_seconds;
        let result = active
            .append_shard(&self.directory, &bytes)
            .map(|location| active.unsynced_shards.push((token, location)));
        result.inspect_err(|_| self.close_file())
    }

    fn close_long_file(&mut self) {
        let is_long =
            |active: &ActiveFile| active.length.max(active.shards_length) >= MAX_FILE_LENGTH;
        if self.iter_active().any(is_long) {
            self.close_file();
        }
    }

    /// A record that is appended to a deleted or unreadable file can never be read.
    fn close_unreadable_file(&mut self) {
        let directory = &self.directory;
        if self.iter_active().any(|active| {
            is_deleted(&directory.get_segment_path(active.number))
                || directory.check_readable(active.number).is_err()
                || active.statements.is_some()
                    && is_deleted(&directory.get_statements_path(active.number))
                || active.shards.is_some() && is_deleted(&directory.get_shards_path(active.number))
        }) {
            self.close_file();
        }
    }

    fn iter_active(&self) -> impl Iterator<Item = &ActiveFile> {
        self.active_files.iter().flatten()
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
    fn take_file(
        &mut self,
        byte_count: u64,
        class: WriteClass,
        can_use_reserve: bool,
    ) -> io::Result<ActiveFile> {
        let compute_limit = |quota_bytes| match can_use_reserve {
            true => quota_bytes,
            false => compute_unreserved_quota(quota_bytes),
        };
        let configured_bytes = self.quota_bytes.load(Relaxed);
        if self.measure_usage() + byte_count + FILE_OVERHEAD_BYTES > compute_limit(configured_bytes)
        {
            self.discount_deleted_files();
        }
        let free_bytes = self
            .directory
            .file_system
            .measure_free_bytes(&self.directory.path);
        let used_bytes = self.measure_usage();
        let quota_bytes = configured_bytes.min(used_bytes.saturating_add(free_bytes));
        let limit_bytes = compute_limit(quota_bytes);
        let required_bytes = used_bytes + byte_count + FILE_OVERHEAD_BYTES;
        let is_evictable = class.is_evictable();
        if is_evictable && required_bytes + EVICTABLE_PREFIX_LENGTH > limit_bytes {
            return Err(io::Error::other(SpaceReserved));
        }
        let has_room = required_bytes <= limit_bytes
            || self.evict_files(required_bytes - limit_bytes)
            || can_use_reserve && self.has_statement_room(quota_bytes, byte_count);
        if !has_room {
            return Err(io::Error::new(
                ErrorKind::QuotaExceeded,
                format!(
                    "the {quota_bytes} bytes that the disk quota and the file system allow are exhausted"
                ),
            ));
        }
        self.active_files[usize::from(is_evictable)]
            .take()
            .map_or_else(|| self.create_file(is_evictable), Ok)
    }

    /// Returns whether a statement of `byte_count` may exceed `quota_bytes`. The allowance is measured on
    /// the files, so a restart does not renew it.
    fn has_statement_room(&self, quota_bytes: u64, byte_count: u64) -> bool {
        let active = (self.active_files[0].iter()).map(|file| {
            (
                !file.headers.is_empty(),
                file.statements_length,
                file.measure_usage(),
            )
        });
        let closed = (self.closed_files.iter().rev())
            .filter(|file| !file.is_evictable)
            .map(|file| {
                (
                    file.has_segments,
                    file.statements_length,
                    file.measure_usage(),
                )
            });
        let used_bytes = self.measure_usage();
        let mut base_bytes = used_bytes;
        for (has_segments, statements_length, file_bytes) in active.chain(closed) {
            if has_segments {
                base_bytes = base_bytes.saturating_sub(statements_length);
                break;
            }
            base_bytes -= file_bytes;
        }
        let Directory {
            file_system, path, ..
        } = &self.directory;
        used_bytes + byte_count + FILE_OVERHEAD_BYTES
            <= compute_statement_quota(quota_bytes, base_bytes)
            && file_system.measure_available_bytes(path) >= MIN_AVAILABLE_BYTES + byte_count
    }

    /// Deletes the oldest evictable files if that frees `byte_count`, and returns whether it did.
    fn evict_files(&mut self, byte_count: u64) -> bool {
        let closed = self.closed_files.iter().filter(|file| file.is_evictable);
        let closed_bytes: u64 = closed.map(FileSummary::measure_usage).sum();
        let active_bytes = self.active_files[1]
            .as_ref()
            .map_or(0, ActiveFile::measure_usage);
        if closed_bytes + active_bytes < byte_count {
            return false;
        }
        if closed_bytes < byte_count {
            // The answers to its writes must precede `Evicted`.
            if !self.sync_writes() {
                self.close_file();
                return false;
            }
            self.finish_file(true);
        }
        let mut freed_bytes = 0;
        self.closed_files.retain(|file| {
            if !file.is_evictable || freed_bytes >= byte_count {
                return true;
            }
            self.responses.push(DiskResponse::Evicted {
                first_file: file.number,
                last_file: file.number,
            });
            let is_removed = self.directory.remove_files(file.number).is_ok();
            freed_bytes += file.measure_usage() * u64::from(is_removed);
            !is_removed
        });
        freed_bytes >= byte_count
    }

    fn create_file(&mut self, is_evictable: bool) -> io::Result<ActiveFile> {
        self.report_lost_statements(0);
        let (number, directory) = (self.next_file_number, &self.directory);
        directory
            .file_system
            .create_directory(&directory.path, 0o777)?;
        // An index can outlive a segment file that was deleted by hand.
        directory.remove_files(number)?;
        let file = directory.create_segment_file(number)?;
        // Repair would replace each unreadable record with another, until the quota is used up.
        if let Err(error) = directory.check_readable(number) {
            return directory.remove_files(number).and(Err(error));
        }
        self.next_file_number += 1;
        let mut active = ActiveFile {
            number,
            file,
            length: FILE_HEADER_LENGTH as u32,
            headers: Vec::new(),
            statements: None,
            statements_length: 0,
            has_unsynced_entries: false,
            shards: None,
            shards_length: 0,
            is_evictable,
            clock_seconds: 0,
            unsynced_writes: Vec::new(),
            unsynced_statements: Vec::new(),
            unsynced_shards: Vec::new(),
        };
        if is_evictable
            && let Err(error) =
                active.append_statement(directory, &format::encode_evictable_marker()?)
        {
            return directory.remove_files(number).and(Err(error));
        }
        Ok(active)
    }

    /// Answers the unsynced writes, and returns false if fsync failed. The file must then be
    /// closed: the kernel may have dropped the pages, and a second fsync would report success.
    fn sync_writes(&mut self) -> bool {
        let (directory, responses) = (&self.directory, &mut self.responses);
        // Statements go first, since the receipt for a shard covers those of its manifest.
        self.active_files
            .iter_mut()
            .flatten()
            .fold(true, |is_synced, active| {
                is_synced
                    & active.sync_statements(directory, responses)
                    & active.sync_segments(directory, responses)
                    & active.sync_shards(directory, responses)
            })
    }

    fn close_file(&mut self) {
        self.sync_writes();
        self.finish_file(false);
        self.finish_file(true);
    }

    /// Writes the index of one active file, whose writes must have been answered.
    fn finish_file(&mut self, is_evictable: bool) {
        if let Some(active) = self.active_files[usize::from(is_evictable)].take() {
            self.directory.write_metadata(
                self.directory.get_index_path(active.number),
                &format::encode_index(&active.headers),
            );
            let mut summary =
                FileSummary::new(active.number, active.measure_length(), &active.headers);
            summary.clock_seconds = summary.clock_seconds.max(active.clock_seconds);
            summary.shard_bytes = active.shards_length.into();
            summary.statements_length = active.statements_length;
            summary.is_evictable = active.is_evictable;
            let index = self
                .closed_files
                .partition_point(|file| file.number < active.number);
            self.closed_files.insert(index, summary);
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
        self.report_lost_statements(MAX_VERIFIED_BYTES);
    }

    /// Checks the length of every statements file, and the content of about `max_read_bytes` of them.
    /// The archive serves statements from memory, so no other read would show their loss before a restart.
    fn report_lost_statements(&mut self, max_read_bytes: u64) {
        let mut read_bytes = 0;
        for file in &mut self.closed_files {
            if file.statements_length == 0 || file.is_evictable {
                continue;
            }
            let path = self.directory.get_statements_path(file.number);
            let mut is_intact = !is_deleted(&self.directory.get_segment_path(file.number))
                && path
                    .metadata()
                    .is_ok_and(|metadata| metadata.len() == file.statements_length);
            if is_intact && read_bytes < max_read_bytes && file.number >= self.next_verified_number
            {
                read_bytes += file.statements_length;
                self.next_verified_number = file.number + 1;
                is_intact =
                    std::fs::read(&path).is_ok_and(|bytes| format::verify_statements(&bytes));
            }
            if !is_intact {
                tracing::warn!(path = %path.display(), "a statements file is deleted or damaged");
                file.statements_length = 0;
                self.responses
                    .push(DiskResponse::StatementsLost { file: file.number });
            }
        }
        if read_bytes < max_read_bytes {
            self.next_verified_number = 0;
        }
    }

    fn measure_usage(&self) -> u64 {
        let active = self.iter_active().map(ActiveFile::measure_usage);
        let closed = self.closed_files.iter().map(FileSummary::measure_usage);
        CLOCK_FILE_LENGTH as u64 + active.chain(closed).sum::<u64>()
    }
}

fn report_error(directory: &Directory, error: &io::Error) -> DiskError {
    if error
        .get_ref()
        .is_some_and(|cause| cause.is::<SpaceReserved>())
    {
        return DiskError::Reserved;
    }
    tracing::warn!(directory = %directory.path.display(), %error, "cannot store a segment");
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskError::Full,
        _ => DiskError::Io,
    }
}

fn is_deleted(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}

/// Returns the length of a segment file and its index.
fn measure_files(length: u64, record_count: usize) -> u64 {
    length + (FILE_HEADER_LENGTH + record_count * RECORD_HEADER_LENGTH + CHECKSUM_LENGTH) as u64
}
