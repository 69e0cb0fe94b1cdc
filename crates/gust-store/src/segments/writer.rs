//! The writer thread: appends, group fsync, rotation, the quota and expiry.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::mpsc::Receiver;

use gust_log::{Delegated, Part, StorageEndorsement};
use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse, Location};

use super::directory::Directory;
use super::format::{
    self, CHECKSUM_LENGTH, CLOCK_FILE_LENGTH, FILE_HEADER_LENGTH, RECORD_HEADER_LENGTH,
    RecordHeader,
};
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
    /// Length of the file, its index and its endorsements.
    byte_count: u64,
    /// The retention clock at the last write.
    pub clock_seconds: u64,
}

pub(super) struct Writer {
    directory: Directory,
    /// The files that will not grow, oldest first.
    sealed_files: VecDeque<FileSummary>,
    active_file: Option<ActiveFile>,
    next_file_number: u32,
    quota_bytes: u64,
    /// The writes in `active_file` that await fsync.
    unsynced_writes: Vec<(u64, Location)>,
    responses: Vec<DiskResponse>,
    buffer: Vec<u8>,
}

struct ActiveFile {
    number: u32,
    file: Box<dyn WritableFile>,
    length: u32,
    headers: Vec<RecordHeader>,
    /// Created with the first endorsement.
    endorsements: Option<Box<dyn WritableFile>>,
    endorsements_length: u64,
    has_unsynced_endorsements: bool,
}

impl ActiveFile {
    fn append_endorsement(&mut self, directory: &Directory, bytes: &[u8]) -> io::Result<()> {
        self.endorsements_length =
            self.endorsements_length.max(FILE_HEADER_LENGTH as u64) + bytes.len() as u64;
        let path = directory.get_endorsements_path(self.number);
        let file = self
            .endorsements
            .take()
            .map_or_else(|| directory.create_file(&path), Ok)?;
        self.has_unsynced_endorsements = true;
        self.endorsements.insert(file).append(bytes)
    }

    /// A failure is only logged, since other holders repeat the endorsements.
    fn sync_endorsements(&mut self) {
        if std::mem::take(&mut self.has_unsynced_endorsements)
            && let Some(Err(error)) = self.endorsements.as_mut().map(|file| file.sync())
        {
            tracing::warn!(%error, "cannot sync the endorsements");
        }
    }

    fn measure_length(&self) -> u64 {
        u64::from(self.length) + self.endorsements_length
    }
}

impl FileSummary {
    pub fn new(number: u32, length: u64, headers: &[RecordHeader]) -> Self {
        Self {
            number,
            byte_count: measure_files(length, headers.len()),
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
        sealed_files: VecDeque<FileSummary>,
        quota_bytes: u64,
    ) -> Self {
        Self {
            directory,
            next_file_number: sealed_files.back().map_or(0, |file| file.number + 1),
            sealed_files,
            active_file: None,
            quota_bytes,
            unsynced_writes: Vec::new(),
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
                    } => match self.append_record(&parts, clock_seconds) {
                        Ok(location) => self.unsynced_writes.push((token, location)),
                        Err(error) => self.fail_write(token, &error),
                    },
                    DiskRequest::WriteEndorsement(endorsement) => {
                        if let Err(error) = self.append_endorsement(&endorsement) {
                            tracing::warn!(%error, "cannot store an endorsement");
                        }
                    }
                    DiskRequest::Expire {
                        clock_seconds,
                        cutoff_seconds,
                    } => self.expire_files(clock_seconds, cutoff_seconds),
                    DiskRequest::Read { .. } => unreachable!("reads go to the reader threads"),
                }
            }
            if !self.sync_writes() {
                self.seal_file();
            }
            self.responses.drain(..).for_each(on_response);
        }
        self.seal_file();
    }

    fn append_record(&mut self, parts: &[Part], clock_seconds: u64) -> io::Result<Location> {
        if self
            .active_file
            .as_ref()
            .is_some_and(|active| active.length >= MAX_FILE_LENGTH)
        {
            self.seal_file();
        }
        let offset = self
            .active_file
            .as_ref()
            .map_or(FILE_HEADER_LENGTH as u32, |active| active.length);
        let header = format::encode_record(parts, clock_seconds, offset, &mut self.buffer)
            .ok_or(ErrorKind::InvalidInput)?;
        let active = self.take_file(u64::from(header.length) + RECORD_HEADER_LENGTH as u64)?;
        let active = self.active_file.insert(active);
        active.length += header.length;
        if let Err(error) = active.file.append(&self.buffer) {
            self.seal_file();
            return Err(error);
        }
        active.headers.push(header);
        Ok(header.to_stored_segment(active.number).location)
    }

    /// Files expire in order, so the active one outlasts the endorsed fragment.
    fn append_endorsement(
        &mut self,
        endorsement: &Delegated<StorageEndorsement>,
    ) -> io::Result<()> {
        let bytes = postcard::to_vec(endorsement).map_err(io::Error::other)?;
        let active = self.take_file((FILE_HEADER_LENGTH + bytes.len()) as u64)?;
        let result = self
            .active_file
            .insert(active)
            .append_endorsement(&self.directory, &bytes);
        result.inspect_err(|_| self.seal_file())
    }

    /// Takes or creates the active file, if the quota has room for `byte_count` more.
    fn take_file(&mut self, byte_count: u64) -> io::Result<ActiveFile> {
        if self.measure_usage() + byte_count + FILE_OVERHEAD_BYTES > self.quota_bytes {
            return Err(io::Error::new(
                ErrorKind::QuotaExceeded,
                format!("the disk quota of {} bytes is exhausted", self.quota_bytes),
            ));
        }
        self.active_file
            .take()
            .map_or_else(|| self.create_file(), Ok)
    }

    fn create_file(&mut self) -> io::Result<ActiveFile> {
        let (number, directory) = (self.next_file_number, &self.directory);
        // An index can outlive a segment file that was deleted by hand.
        directory.remove_files(number)?;
        let file = directory.create_file(&directory.get_segment_path(number))?;
        self.next_file_number += 1;
        Ok(ActiveFile {
            number,
            file,
            length: FILE_HEADER_LENGTH as u32,
            headers: Vec::new(),
            endorsements: None,
            endorsements_length: 0,
            has_unsynced_endorsements: false,
        })
    }

    /// Answers the unsynced writes, and returns false if fsync failed. The file must then be
    /// sealed: the kernel may have dropped the pages, and a second fsync would report success.
    fn sync_writes(&mut self) -> bool {
        self.active_file
            .iter_mut()
            .for_each(ActiveFile::sync_endorsements);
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
        for (token, location) in std::mem::take(&mut self.unsynced_writes) {
            match &result {
                Ok(()) => self.responses.push(DiskResponse::Written {
                    token,
                    result: Ok(location),
                }),
                Err(error) => self.fail_write(token, error),
            }
        }
        result.is_ok()
    }

    fn fail_write(&mut self, token: u64, error: &io::Error) {
        tracing::warn!(directory = %self.directory.path.display(), %error, "cannot store a segment");
        let is_full = matches!(
            error.kind(),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
        );
        self.responses.push(DiskResponse::Written {
            token,
            result: Err(if is_full {
                DiskError::Full
            } else {
                DiskError::Io
            }),
        });
    }

    fn seal_file(&mut self) {
        self.sync_writes();
        if let Some(active) = self.active_file.take() {
            self.directory.write_metadata(
                self.directory.get_index_path(active.number),
                &format::encode_index(&active.headers),
            );
            self.sealed_files.push_back(FileSummary::new(
                active.number,
                active.measure_length(),
                &active.headers,
            ));
        }
    }

    fn expire_files(&mut self, clock_seconds: u64, cutoff_seconds: u64) {
        self.seal_file();
        if !self.sealed_files.is_empty() {
            self.directory.write_metadata(
                self.directory.get_clock_path(),
                &format::encode_clock(clock_seconds),
            );
        }
        let mut last_file = None;
        while let Some(file) = self
            .sealed_files
            .front()
            .filter(|file| file.clock_seconds < cutoff_seconds)
        {
            if let Err(error) = self.directory.remove_files(file.number) {
                tracing::warn!(file.number, %error, "cannot remove an expired segment file");
                break;
            }
            last_file = self.sealed_files.pop_front().map(|file| file.number);
        }
        self.responses
            .extend(last_file.map(|last_file| DiskResponse::Expired { last_file }));
    }

    fn measure_usage(&self) -> u64 {
        let active_bytes = self.active_file.as_ref().map_or(0, |active| {
            measure_files(active.measure_length(), active.headers.len())
        });
        CLOCK_FILE_LENGTH as u64
            + active_bytes
            + self
                .sealed_files
                .iter()
                .map(|file| file.byte_count)
                .sum::<u64>()
    }
}

/// Returns the length of a segment file and its index.
fn measure_files(length: u64, record_count: usize) -> u64 {
    length + (FILE_HEADER_LENGTH + record_count * RECORD_HEADER_LENGTH + CHECKSUM_LENGTH) as u64
}
