//! A publisher's files: `CHANNEL/state.toml` and `CHANNEL/spool-NETWORK/SEQUENCE.segment`.

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use gust_log::{ChannelId, ChannelVerifier, NetworkId, Part, Position};
use gust_publisher::{
    DiskRequest, DiskResponse, JournalEntry, MemoryDisk, PublisherState, SpooledSegment,
    SpreadFile, StoredState,
};
use gust_viewer::fetch::RecordingWriter;
use gust_wire::{Contact, Network};

use super::journal_files::{JournalWriter, read_journal};
use super::spread_directory::{OrderFile, SpreadDirectory};
use super::sync_thread::{SyncRequest, SyncThread, is_newest_state};
use crate::files::{FileErrorKind, TomlFile};

/// A segment file is this magic, the version, and the postcard encoding of each part. Signatures
/// and hashes take the role of checksums.
const SEGMENT_MAGIC: &[u8; 8] = b"GUSTSPOL";
const SEGMENT_VERSION: u8 = 1;
const SEGMENT_SUFFIX: &str = ".segment";
/// Journal entries that wait for space: about as many as the journal keeps.
pub(super) const MAX_UNWRITTEN_ENTRY_COUNT: usize = 200_000;

impl TomlFile for PublisherState {
    const FORMAT: &'static str = "gust-publisher-state";
}

/// Why a [`super::Publication`] could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum OpenError {
    #[error("another encoder is publishing this channel from the state directory {}", .0.display())]
    Locked(PathBuf),
    #[error("cannot use the state directory {}", .0.display())]
    StateDirectory(PathBuf, #[source] io::Error),
    #[error(
        "the session key was delegated for another network; run `gust key delegate` with this network's file"
    )]
    WrongNetwork,
    #[error("cannot read the system's random source")]
    Random(#[source] io::Error),
}

/// Returns the subdirectory of `state_directory` that holds the files of `channel`.
pub fn get_channel_directory(state_directory: &Path, channel: ChannelId) -> PathBuf {
    state_directory.join(channel.to_string().trim_start_matches("did:key:"))
}

/// Media spooled for a private network must never be offered to another one.
pub(super) fn get_spool_directory(
    state_directory: &Path,
    channel: ChannelId,
    network: NetworkId,
) -> PathBuf {
    get_channel_directory(state_directory, channel).join(format!("spool-{network:.16}"))
}

/// One channel's directory, locked against other processes.
pub(super) struct StateDirectory {
    channel: ChannelId,
    state_path: PathBuf,
    spool_directory: PathBuf,
    spread_directory: SpreadDirectory,
    last_unkept_sequence: u64,
    /// The relays of this run's latest [`OrderFile`].
    written_relays: Option<Vec<Contact>>,
    journal: JournalWriter,
    sync_thread: SyncThread,
    /// Holds the parts that could not be written, so that a full disk loses nothing.
    unwritten: MemoryDisk,
    /// The same for the journal, oldest first.
    unwritten_entries: VecDeque<JournalEntry>,
    /// The segments whose files stay until their entries in `unwritten_entries` are written.
    deferred_removals: Vec<u64>,
    /// The segment whose write failed. Its later parts must not follow a torn record.
    failed_sequence: Option<u64>,
    has_reported_failure: bool,
    has_reported_read_failure: bool,
    _lock: File,
}

impl StateDirectory {
    pub fn open(
        root: &Path,
        channel: ChannelId,
        network: &Network,
    ) -> Result<(Self, StoredState), OpenError> {
        let create_error = |error| OpenError::StateDirectory(root.to_owned(), error);
        let channel_directory = get_channel_directory(root, channel);
        let spool_directory = get_spool_directory(root, channel, network.id());
        gust_platform::create_directory(&channel_directory, 0o700).map_err(create_error)?;
        let lock = File::open(&channel_directory).map_err(create_error)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked(root.to_owned()),
            TryLockError::Error(error) => create_error(error),
        })?;
        let journal = read_journal(root, channel, network.id()).map_err(create_error)?;
        gust_platform::create_directory(&spool_directory, 0o700).map_err(create_error)?;
        let spread_path = channel_directory.join(format!("spread-{:.16}", network.id()));
        gust_platform::create_directory(&spread_path, 0o700).map_err(create_error)?;
        let state_path = channel_directory.join("state.toml");
        let mut directory = Self {
            channel,
            sync_thread: SyncThread::spawn(state_path.clone()),
            state_path,
            spool_directory,
            spread_directory: SpreadDirectory(spread_path),
            last_unkept_sequence: 0,
            written_relays: None,
            journal: JournalWriter::new(root, channel, network.id()),
            unwritten: MemoryDisk::default(),
            unwritten_entries: VecDeque::new(),
            deferred_removals: Vec::new(),
            failed_sequence: None,
            has_reported_failure: false,
            has_reported_read_failure: false,
            _lock: lock,
        };
        let (state, last_unkept_sequence) = directory.read_state().map_err(create_error)?;
        directory.last_unkept_sequence = last_unkept_sequence;
        let stored = StoredState {
            state,
            last_unkept_sequence,
            journal,
            spread_files: (directory.spread_directory.list_files()).map_err(create_error)?,
            ..directory.scan_spool().map_err(create_error)?
        };
        Ok((directory, stored))
    }

    /// Waits until every request is durable, and unlocks the directory.
    pub fn close(mut self) {
        if let Err(error) = self.write_journal() {
            tracing::warn!(%error, "the journal lacks {} entries; after a revocation, their segments can be vouched for only from a recording", self.unwritten_entries.len());
        }
        self.sync_thread.finish_requests();
    }

    /// Executes one request. A failure is logged once, and publishing continues from memory.
    pub fn execute_request(&mut self, request: DiskRequest) -> Option<DiskResponse> {
        let sync_request = match request {
            DiskRequest::WriteState(state) => {
                if self.written_relays.as_ref() != Some(&state.relays) {
                    let order = OrderFile {
                        last_unkept_sequence: self.last_unkept_sequence,
                        relays: self.written_relays.insert(state.relays.clone()).clone(),
                    };
                    let path = self.spread_directory.get_order_path();
                    (self.sync_thread).submit_request(SyncRequest::WriteOrder(path, order));
                }
                Ok(Some(SyncRequest::WriteState(state)))
            }
            DiskRequest::AppendPart(part) => self.append_part(part).map(|()| None),
            DiskRequest::AppendJournal(entry) => {
                if self.unwritten_entries.len() == MAX_UNWRITTEN_ENTRY_COUNT {
                    self.unwritten_entries.pop_front();
                }
                self.unwritten_entries.push_back(entry);
                self.write_journal().map(|()| None)
            }
            DiskRequest::SyncSegment(sequence) => {
                let paths = vec![
                    self.get_segment_path(sequence),
                    self.spool_directory.clone(),
                ];
                Ok(Some(SyncRequest::SyncPaths(paths)))
            }
            DiskRequest::ReadSegment(sequence) => return self.create_response(sequence),
            DiskRequest::KeepSpread(file) => {
                let spool_path = self.get_segment_path(file.sequence);
                if let Err(error) = self.spread_directory.link_file(file, &spool_path) {
                    tracing::debug!(%error, "cannot keep the spread segment {}", file.sequence);
                }
                Ok(None)
            }
            DiskRequest::ReadSpread(file) => return Some(self.read_spread_file(file)),
            DiskRequest::RemoveSpread(file) => {
                // A file that remains is removed by the next run.
                let _ = fs::remove_file(self.spread_directory.get_path(file));
                Ok(None)
            }
            DiskRequest::SetAside(sequences) => {
                self.set_aside(&sequences);
                Ok(None)
            }
            DiskRequest::RemoveSegment(sequence) => {
                self.unwritten.execute_request(request);
                let is_unwritten = self.unwritten_entries.iter().rev().any(|entry| {
                    matches!(entry, JournalEntry::Signed(segment) if segment.last.position.sequence == sequence)
                });
                let path = self.get_segment_path(sequence);
                if is_unwritten && path.exists() {
                    self.deferred_removals.push(sequence);
                    return None;
                }
                Ok(Some(SyncRequest::RemoveFile(path)))
            }
        };
        let result = sync_request
            .map(|request| request.map(|request| self.sync_thread.submit_request(request)));
        if let Err(error) = result
            && !std::mem::replace(&mut self.has_reported_failure, true)
        {
            tracing::warn!(%error, "cannot write {}; unsaved segments stay in memory and will not survive a restart", self.spool_directory.display());
        }
        None
    }

    /// Removes `sequences` from the spool once a recording of them is durable. After a failure the next run tries again.
    fn set_aside(&mut self, sequences: &[u64]) {
        let Some(first_sequence) = sequences.first() else {
            return;
        };
        let last_sequence = sequences.last().unwrap_or(first_sequence);
        let name = format!("unpublished-{first_sequence}-{last_sequence}.gust");
        let path = self.state_path.with_file_name(name);
        match self.write_recording(&path, sequences) {
            Ok(()) => {
                tracing::warn!("the unpublished video is in {}", path.display());
                for &sequence in sequences {
                    self.execute_request(DiskRequest::RemoveSegment(sequence));
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot write {}; its segments stay in the spool", path.display())
            }
        }
    }

    fn write_recording(&mut self, path: &Path, sequences: &[u64]) -> io::Result<()> {
        let directory = path.parent().unwrap_or(path);
        let file = tempfile::NamedTempFile::new_in(directory)?;
        let mut writer = RecordingWriter::new(BufWriter::new(file.as_file()))?;
        let mut previous = None;
        for &sequence in sequences {
            let response = self
                .create_response(sequence)
                .filter(|response| !response.has_failed);
            let response = response
                .ok_or_else(|| io::Error::other(format!("cannot read segment {sequence}")))?;
            for part in response.parts {
                if previous.is_some() && part.header.previous != previous {
                    writer.write_omission(&[])?;
                }
                previous = Some(part.header.link());
                writer.write_part(&part)?;
            }
        }
        writer.finish(Vec::new())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        gust_platform::sync_path(directory)
    }

    fn write_journal(&mut self) -> io::Result<()> {
        while let Some(entry) = self.unwritten_entries.front() {
            let paths = self.journal.append_entry(entry)?;
            self.sync_thread
                .submit_request(SyncRequest::SyncJournal(paths));
            self.unwritten_entries.pop_front();
        }
        for sequence in std::mem::take(&mut self.deferred_removals) {
            (self.sync_thread)
                .submit_request(SyncRequest::RemoveFile(self.get_segment_path(sequence)));
        }
        Ok(())
    }

    fn create_response(&mut self, sequence: u64) -> Option<DiskResponse> {
        let mut response = self
            .unwritten
            .execute_request(DiskRequest::ReadSegment(sequence))?;
        if response
            .parts
            .first()
            .is_some_and(|part| part.header.position.part == 0)
        {
            return Some(response);
        }
        match self.read_segment(sequence) {
            Ok(parts) => response.parts = [parts, response.parts].concat(),
            Err(error) => {
                response.parts.clear();
                response.has_failed = error.kind() != io::ErrorKind::NotFound;
                if !std::mem::replace(&mut self.has_reported_read_failure, true) {
                    tracing::warn!(%error, "cannot read {}", self.get_segment_path(sequence).display());
                }
            }
        }
        Some(response)
    }

    fn read_spread_file(&self, file: SpreadFile) -> DiskResponse {
        let result = self.decode_segment(&self.spread_directory.get_path(file), file.sequence);
        DiskResponse {
            sequence: file.sequence,
            has_failed: (result.as_ref())
                .is_err_and(|error| error.kind() != io::ErrorKind::NotFound),
            parts: result.map(|(parts, _)| parts).unwrap_or_default(),
        }
    }

    /// Returns the state with this network's relays, and [`StoredState::last_unkept_sequence`].
    fn read_state(&self) -> io::Result<(PublisherState, u64)> {
        let mut state = self.read_state_file()?;
        let order = self.spread_directory.read_order(&state);
        // The default, as after a lost file, knows no relays on any network.
        if state.broadcast.is_some() {
            state.relays = order.relays;
        }
        if !state.unsettled_broadcasts.is_empty() && !is_newest_state(&self.state_path)? {
            state.mark_copied();
        }
        Ok((state, order.last_unkept_sequence))
    }

    /// Returns the default only for a missing or damaged file. After any other error it would replace a good one.
    fn read_state_file(&self) -> io::Result<PublisherState> {
        let state = match PublisherState::read_file(&self.state_path) {
            Ok(state) => state,
            Err(error) if error.is_not_found() => PublisherState::default(),
            Err(error) if is_damage(&error.kind) => {
                tracing::warn!("{error}; starting from the relays' state");
                PublisherState::default()
            }
            Err(error) => return Err(io::Error::other(error)),
        };
        if state.is_consistent() {
            return Ok(state);
        }
        tracing::warn!(
            "{} is damaged: its sequences contradict each other; starting from the relays' state",
            self.state_path.display()
        );
        Ok(PublisherState::default())
    }

    fn scan_spool(&self) -> io::Result<StoredState> {
        let mut stored = StoredState::default();
        for entry in fs::read_dir(&self.spool_directory)? {
            let entry = entry?;
            let name = entry.file_name();
            let Some(sequence) = name
                .to_str()
                .and_then(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok())
            else {
                continue;
            };
            let path = entry.path();
            match (self.recover_segment(sequence)).or_else(|_| self.recover_segment(sequence)) {
                Ok(Some(segment)) => {
                    stored.segments.push(segment);
                    continue;
                }
                // It stays until the publisher knows what became of its segment.
                Ok(None) => tracing::warn!("{} holds no valid part", path.display()),
                Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot read {}; it stays for the next run", path.display());
                    stored.failed_sequences.push(sequence);
                }
            }
            stored.unreadable_sequences.push(sequence);
        }
        Ok(stored)
    }

    /// Describes the file of `sequence`, and cuts it after its last valid part, so that downloaded parts can follow.
    fn recover_segment(&self, sequence: u64) -> io::Result<Option<SpooledSegment>> {
        let path = self.get_segment_path(sequence);
        let (parts, torn_offset) = self.decode_segment(&path, sequence)?;
        if let Some(length) = torn_offset {
            File::options().write(true).open(path)?.set_len(length)?;
        }
        Ok(SpooledSegment::from_parts(&parts))
    }

    fn append_part(&mut self, part: Part) -> io::Result<()> {
        let sequence = part.header.position.sequence;
        // A spread segment can return to the spool.
        if part.header.position.part == 0 {
            self.deferred_removals.retain(|&other| other != sequence);
            (self.sync_thread).cancel_removal(&self.get_segment_path(sequence));
        }
        let mut result = Ok(());
        if self.failed_sequence != Some(sequence) {
            result = self
                .write_part(&part)
                .inspect_err(|_| self.failed_sequence = Some(sequence));
        }
        if self.failed_sequence == Some(sequence) {
            self.unwritten
                .execute_request(DiskRequest::AppendPart(part));
        }
        result
    }

    fn write_part(&self, part: &Part) -> io::Result<()> {
        let position = part.header.position;
        let path = self.get_segment_path(position.sequence);
        if position.part > 0 {
            let mut file = File::options().create(true).append(true).open(path)?;
            return file.write_all(&postcard::to_vec(part).map_err(io::Error::other)?);
        }
        // A kill must not leave an empty file, which stands for a lost segment. A full disk does.
        let bytes = postcard::to_vec(&(SEGMENT_MAGIC, SEGMENT_VERSION, part));
        let new_path = self.spool_directory.join("new");
        let result = fs::write(&new_path, bytes.map_err(io::Error::other)?);
        result.and(fs::rename(new_path, path))
    }

    /// Returns the parts that precede the first torn or corrupt one.
    fn read_segment(&self, sequence: u64) -> io::Result<Vec<Part>> {
        Ok((self.decode_segment(&self.get_segment_path(sequence), sequence))?.0)
    }

    /// Also returns the offset of the bytes that follow those parts, if there are any.
    fn decode_segment(&self, path: &Path, sequence: u64) -> io::Result<(Vec<Part>, Option<u64>)> {
        let bytes = fs::read(path)?;
        let mut remaining = match bytes.strip_prefix(SEGMENT_MAGIC) {
            Some([SEGMENT_VERSION, records @ ..]) => records,
            Some([version, ..]) => {
                return Err(io::Error::new(
                    io::ErrorKind::Unsupported,
                    format!(
                        "{} has version {version} and this program reads version {SEGMENT_VERSION}",
                        path.display()
                    ),
                ));
            }
            _ => &[],
        };
        let mut verifier = ChannelVerifier::new(self.channel);
        let mut parts = Vec::new();
        while let Ok((part, rest)) = postcard::take_from_bytes::<Part>(remaining)
            && part.header.position == Position::new(sequence, parts.len() as u16)
            && let Ok(part) = verifier.verify_part(part)
        {
            parts.push(part.to_part());
            remaining = rest;
        }
        // Part 0 is written with the magic.
        let offset = if parts.is_empty() {
            0
        } else {
            bytes.len() - remaining.len()
        };
        Ok((parts, (offset < bytes.len()).then_some(offset as u64)))
    }

    fn get_segment_path(&self, sequence: u64) -> PathBuf {
        self.spool_directory
            .join(format!("{sequence}{SEGMENT_SUFFIX}"))
    }
}

/// Returns whether `kind` shows that no program can read the file.
fn is_damage(kind: &FileErrorKind) -> bool {
    match kind {
        // Bytes that are not UTF-8.
        FileErrorKind::Io(error) => error.kind() == io::ErrorKind::InvalidData,
        FileErrorKind::UnsupportedVersion { found, expected } => {
            !found.parse().is_ok_and(|version: u32| version > *expected)
        }
        _ => true,
    }
}

#[cfg(test)]
// A fuzz target includes this file by its path, which changes where modules are looked for.
#[path = "state_directory/tests.rs"]
mod tests;
