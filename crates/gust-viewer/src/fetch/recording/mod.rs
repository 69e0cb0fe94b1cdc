//! Recordings: self-contained files of signed parts. `docs/storage-formats.md` specifies the format.

mod contents;
mod cut;
mod progress;
mod stream;

use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::RangeInclusive;

use gust_log::{
    BroadcastId, ChannelId, ChannelVerifier, ControlRecord, Hash, Part, Position, Rejection,
    SaveState, SignedBroadcastRecord, SignedHeader, Statement, VerifiedBroadcastRecord,
    VerifiedPart,
};
use gust_wire::MAX_FRAME_LENGTH;
use serde::{Deserialize, Serialize};

pub use self::contents::{RecordingContents, TrustError};
pub use self::cut::cut_recording;
pub use self::progress::{RecordedProgress, ShowError};
pub use self::stream::{RecordingStream, find_part, is_finished, read_tail};
use super::branches::is_splice;

/// The first bytes of a recording. The version follows.
pub const RECORDING_MAGIC: &[u8; 8] = b"GUSTRECD";
/// Version of the recording format. Version 2 lacks `Record` and `Show`, and version 1 also `Statement` and `Omission`.
const RECORDING_VERSION: u8 = 3;
/// Replaces the version while a file may lack its end. No single bit error turns a version into it.
const UNFINISHED_VERSION: u8 = 8;
/// The same for version 2.
const OLD_UNFINISHED_VERSION: u8 = 4;

#[derive(Serialize, Deserialize)]
enum Entry {
    Part(Part),
    /// The channel's floor or proof, as known when the recording was made.
    Control(ControlRecord),
    /// The last entry. Its digest detects the loss of entries at either end of the chain.
    End {
        digest: Hash,
    },
    Statement(Statement),
    /// The segments that the next part links to are omitted. Inside a broadcast, the previous key must be
    /// revoked, or a resumption, record or index before the part must state that they are not saved.
    Omission,
    Record(SignedBroadcastRecord),
    /// The recording has all of this show, by the closed records before this entry.
    Show(BroadcastId),
}

/// Why a recording is not valid. `offset` is that of the entry in the file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum RecordingError {
    #[error(transparent)]
    Io(io::Error),
    #[error("the file is not a Gust recording")]
    UnknownFormat,
    #[error("recording format version {0} is unsupported; expected at most {RECORDING_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the recording is truncated")]
    Truncated,
    #[error("the entry at byte {offset} is invalid: {reason}")]
    InvalidEntry { offset: u64, reason: Rejection },
    #[error("published parts are missing before part {0}")]
    MissingParts(Position),
    #[error("the recording claims to be the whole show {0}, but {1}")]
    Shortened(BroadcastId, ShowError),
}

impl From<io::Error> for RecordingError {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof {
            Self::Truncated
        } else {
            Self::Io(error)
        }
    }
}

/// Writes a recording.
#[derive(Debug)]
pub struct RecordingWriter<W> {
    output: W,
    digest: Hash,
    buffer: Vec<u8>,
    /// The statements that the last segment added, which the next one may repeat.
    recent_statements: Vec<Statement>,
    progress: RecordedProgress,
}

impl<W: Write> RecordingWriter<W> {
    /// Writes the file header.
    pub fn new(output: W) -> io::Result<Self> {
        Self::with_version(output, RECORDING_VERSION)
    }

    /// Writes the header of a file that is valid wherever it ends, until [`Self::mark_finished`].
    pub fn new_unfinished(output: W) -> io::Result<Self> {
        Self::with_version(output, UNFINISHED_VERSION)
    }

    /// Makes the end entry mandatory in `output`, in which it must be durable.
    pub fn mark_finished(mut output: W) -> io::Result<()>
    where
        W: Seek,
    {
        output.rewind()?;
        Self::new(output).map(drop)
    }

    fn with_version(mut output: W, version: u8) -> io::Result<Self> {
        output.write_all(&[&RECORDING_MAGIC[..], &[version]].concat())?;
        Ok(Self {
            output,
            digest: compute_initial_digest(version),
            buffer: Vec::new(),
            recent_statements: Vec::new(),
            progress: RecordedProgress::default(),
        })
    }

    /// Appends the `statements` that differ from those of the previous call.
    pub fn write_statements(&mut self, statements: &[Statement]) -> io::Result<()> {
        let recent = std::mem::replace(&mut self.recent_statements, statements.to_vec());
        statements
            .iter()
            .filter(|statement| !recent.contains(statement))
            .try_for_each(|statement| self.write_entry(&Entry::Statement(statement.clone())))
    }

    /// Declares that signed segments are omitted before the next part. Inside a broadcast, the key of the previous
    /// part must be revoked, or `records` or the statements before the next part must state them as not saved.
    pub fn write_omission(&mut self, records: &[VerifiedBroadcastRecord]) -> io::Result<()> {
        self.write_records(records)?;
        self.write_entry(&Entry::Omission)
    }

    /// Appends `records` as the signed end of the show `id`, if they close it and the parts so far are all of it.
    /// Returns whether they do. Call it after the last part.
    pub fn write_show_end(
        &mut self,
        id: BroadcastId,
        records: &[VerifiedBroadcastRecord],
    ) -> io::Result<bool> {
        let mut progress = self.progress.clone();
        records
            .iter()
            .for_each(|record| progress.add_record(record.clone()));
        let is_whole = matches!(progress.check_show(id), Ok(Some(_)));
        if is_whole {
            self.write_records(records)?;
            self.write_entry(&Entry::Show(id))?;
        }
        Ok(is_whole)
    }

    fn write_records(&mut self, records: &[VerifiedBroadcastRecord]) -> io::Result<()> {
        records.iter().try_for_each(|record| {
            self.progress.add_record(record.clone());
            self.write_entry(&Entry::Record(record.to_signed()))
        })
    }

    /// Returns the bytes that would end the file here.
    fn encode_end(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_entry(
            &Entry::End {
                digest: self.digest,
            },
            &mut bytes,
        );
        bytes
    }

    /// Appends the next part.
    pub fn write_part(&mut self, part: &Part) -> io::Result<()> {
        self.write_entry(&Entry::Part(part.clone()))
    }

    /// Appends the channel's control `records` and the end entry, and returns the output.
    pub fn finish(mut self, records: Vec<ControlRecord>) -> io::Result<W> {
        for record in records {
            self.write_entry(&Entry::Control(record))?;
        }
        self.output.write_all(&self.encode_end())?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_entry(&mut self, entry: &Entry) -> io::Result<()> {
        match entry {
            Entry::Part(part) => self.progress.add_header(&part.header),
            Entry::Statement(statement) => self.progress.add_statement(statement),
            _ => {}
        }
        encode_entry(entry, &mut self.buffer);
        self.digest = extend_digest(self.digest, entry, &self.buffer);
        self.output.write_all(&self.buffer)
    }
}

/// Reads a recording, verifying every byte against the channel's identity key.
#[derive(Debug)]
pub struct RecordingReader<R> {
    input: R,
    version: u8,
    may_lack_end: bool,
    progress: RecordedProgress,
    offset: u64,
    verifier: ChannelVerifier,
    contents: RecordingContents,
    previous: Option<SignedHeader>,
    /// The highest serial before an omission inside a broadcast, which must be revoked, and the part after it.
    inner_omission: Option<(u64, Position)>,
    digest: Hash,
    buffer: Vec<u8>,
    canonical_buffer: Vec<u8>,
}

impl<R: Read> RecordingReader<R> {
    /// Reads the file header.
    pub fn new(mut input: R, channel: ChannelId) -> Result<Self, RecordingError> {
        let mut header = Vec::new();
        input
            .by_ref()
            .take(RECORDING_MAGIC.len() as u64 + 1)
            .read_to_end(&mut header)?;
        let (version, may_lack_end) = match header.strip_prefix(RECORDING_MAGIC) {
            Some(&[version @ 1..=RECORDING_VERSION]) => (version, false),
            Some([UNFINISHED_VERSION]) => (RECORDING_VERSION, true),
            Some([OLD_UNFINISHED_VERSION]) => (2, true),
            Some(&[version]) => return Err(RecordingError::UnsupportedVersion(version)),
            _ => return Err(RecordingError::UnknownFormat),
        };
        Ok(Self {
            input,
            version,
            may_lack_end,
            progress: RecordedProgress::default(),
            offset: header.len() as u64,
            verifier: ChannelVerifier::new(channel),
            contents: RecordingContents::new(channel),
            previous: None,
            inner_omission: None,
            digest: compute_initial_digest(version),
            buffer: Vec::new(),
            canonical_buffer: Vec::new(),
        })
    }

    /// Returns the next part, or `None` at the end entry. Whether its key can be trusted is
    /// known only at the end, from [`Self::into_contents`].
    pub fn read_part(&mut self) -> Result<Option<VerifiedPart>, RecordingError> {
        match self.read_next_part() {
            Err(RecordingError::InvalidEntry { offset, .. })
                if self.may_lack_end && self.is_tail_zeroed()? =>
            {
                (self.offset, self.contents.is_unfinished) = (offset, true);
                Ok(None)
            }
            result => result,
        }
    }

    /// After a power loss, some file systems return zeros for the blocks that were not written.
    fn is_tail_zeroed(&mut self) -> io::Result<bool> {
        if !self.buffer.ends_with(&[0]) {
            return Ok(false);
        }
        let mut bytes = io::BufReader::new(&mut self.input).bytes();
        Ok(bytes
            .find(|byte| !matches!(byte, Ok(0)))
            .transpose()?
            .is_none())
    }

    fn read_next_part(&mut self) -> Result<Option<VerifiedPart>, RecordingError> {
        let mut allows_omission = false;
        loop {
            let offset = self.offset;
            let to_error = |reason| RecordingError::InvalidEntry { offset, reason };
            let result = self.read_entry();
            if self.may_lack_end
                && result
                    .as_ref()
                    .is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof)
            {
                self.offset = offset;
                self.contents.is_unfinished = true;
                return Ok(None);
            }
            let entry = result?.map_err(to_error)?;
            if !matches!(entry, Entry::End { .. }) {
                self.digest = extend_digest(self.digest, &entry, &self.buffer);
            }
            match entry {
                Entry::Part(part) => {
                    let part = self.verify_part(part).map_err(to_error)?;
                    let (header, previous) = (&part.header, self.previous.take());
                    if skips_parts(previous.as_ref(), header) {
                        let (previous, link) = previous
                            .filter(|_| allows_omission)
                            .zip(header.previous.filter(|_| header.position.part == 0))
                            .ok_or(RecordingError::MissingParts(header.position))?;
                        let omitted = previous.position.sequence + 1..=link.position.sequence;
                        if previous.broadcast == header.broadcast {
                            self.check_inner_omission(&omitted, &previous, header);
                        }
                        self.contents.omissions.push(omitted);
                    }
                    self.progress.add_header(header);
                    self.previous = Some(header.clone());
                    if header.position.part == 0 {
                        self.contents.last_segment_offset = offset;
                    }
                    self.contents.add_part(&part);
                    return Ok(Some(part));
                }
                Entry::Omission => allows_omission = true,
                Entry::Statement(statement) => {
                    // The signature of a repeated statement must be valid too.
                    statement
                        .verify(self.verifier.channel())
                        .map_err(to_error)?;
                    self.contents.add_statement(&statement).map_err(to_error)?;
                    self.progress.add_statement(&statement);
                }
                Entry::Record(_) | Entry::Show(_) if self.version < RECORDING_VERSION => {
                    return Err(to_error(Rejection::Malformed(
                        "the entry is newer than the file's version",
                    )));
                }
                Entry::Record(record) if record.channel != self.verifier.channel() => {
                    return Err(to_error(Rejection::WrongChannel));
                }
                Entry::Record(record) => {
                    let network = record.network;
                    let record =
                        VerifiedBroadcastRecord::verify(record, network).map_err(to_error)?;
                    self.progress.add_record(record);
                }
                Entry::Show(id) => {
                    let serial = (self.progress.check_show(id))
                        .map_err(|error| RecordingError::Shortened(id, error))?;
                    self.contents.closed_show = serial.map(|serial| (id, serial));
                }
                Entry::Control(record) => {
                    record
                        .verify(&[])
                        .and_then(|()| self.contents.control.apply_record(&record))
                        .map_err(to_error)?;
                }
                Entry::End { digest } if digest != self.digest => {
                    return Err(to_error(Rejection::Malformed(
                        "the digest does not match the entries",
                    )));
                }
                Entry::End { .. } if self.input.read(&mut [0])? > 0 => {
                    return Err(to_error(Rejection::Malformed("data follows the end entry")));
                }
                Entry::End { .. } => {
                    return match self.inner_omission {
                        Some((serial, position)) if !self.contents.control.is_revoked(serial) => {
                            Err(RecordingError::MissingParts(position))
                        }
                        _ => Ok(None),
                    };
                }
            }
        }
    }

    fn check_inner_omission(
        &mut self,
        omitted: &RangeInclusive<u64>,
        previous: &SignedHeader,
        next: &SignedHeader,
    ) {
        let state = self.progress.find_omitted_state(omitted.clone(), next);
        match state.filter(|_| self.version == RECORDING_VERSION) {
            _ if self.contents.statements.find_resumption(next).is_some() => {}
            Some(state) => self.contents.has_pending_omission |= state == SaveState::Pending,
            None => {
                // Only the end entry checks this omission, and no publisher writes one.
                self.may_lack_end = false;
                self.inner_omission =
                    (self.inner_omission).max(Some((previous.serial(), next.position)));
            }
        }
    }

    /// Returns what has been read.
    pub fn into_contents(self) -> RecordingContents {
        self.contents
    }

    fn verify_part(&mut self, part: Part) -> Result<VerifiedPart, Rejection> {
        let part = self.verifier.verify_part(part)?;
        self.contents
            .control
            .apply_record(&ControlRecord::Delegation(part.header.delegation.clone()))?;
        match &self.previous {
            Some(previous) if part.header.position < previous.next_position() => {
                Err(Rejection::Replayed)
            }
            Some(previous) if is_splice(previous, &part.header, &self.contents.statements) => {
                Err(Rejection::BrokenLink)
            }
            _ => Ok(part),
        }
    }

    /// Only the canonical encoding is accepted, so that no byte of the file can change unnoticed.
    fn read_entry(&mut self) -> io::Result<Result<Entry, Rejection>> {
        let mut prefix = [0; 4];
        self.input.read_exact(&mut prefix)?;
        let length = u32::from_le_bytes(prefix) as usize;
        if length > MAX_FRAME_LENGTH {
            return Ok(Err(Rejection::Oversized));
        }
        self.buffer.resize(prefix.len() + length, 0);
        self.buffer[..prefix.len()].copy_from_slice(&prefix);
        self.input.read_exact(&mut self.buffer[prefix.len()..])?;
        self.offset += self.buffer.len() as u64;
        let entry = postcard::from_bytes_exact(&self.buffer[prefix.len()..])
            .ok()
            .filter(|entry| {
                encode_entry(entry, &mut self.canonical_buffer);
                self.canonical_buffer == self.buffer
            });
        Ok(entry.ok_or(Rejection::Malformed("the entry does not decode")))
    }
}

/// Verifies the recording in `input`, and copies it to `output` with the statements that
/// `sign_statements` returns for its contents.
pub fn append_statements(
    mut input: impl Read + Seek,
    output: impl Write,
    channel: ChannelId,
    sign_statements: impl FnOnce(&RecordingContents) -> Vec<Statement>,
) -> Result<(), RecordingError> {
    let mut reader = RecordingReader::new(&mut input, channel)?;
    let first_offset = reader.offset;
    while reader.read_part()?.is_some() {}
    let mut statements = sign_statements(&reader.contents);
    statements.retain(|statement| !reader.contents.statements.contains(statement));
    for statement in &statements {
        let offset = reader.offset;
        (statement.verify(channel))
            .map_err(|reason| RecordingError::InvalidEntry { offset, reason })?;
    }
    let mut writer = RecordingWriter::with_version(output, reader.version.max(2))?;
    writer.digest = reader.digest;
    let end_length = writer.encode_end().len() * usize::from(!reader.contents.is_unfinished);
    let length = reader.offset - first_offset - end_length as u64;
    input.seek(SeekFrom::Start(first_offset))?;
    io::copy(&mut input.take(length), &mut writer.output)?;
    writer.write_statements(&statements)?;
    writer.finish(Vec::new())?;
    Ok(())
}

/// Returns the channel that the first part of a recording names, without verifying it.
pub fn read_claimed_channel(input: impl Read) -> Result<ChannelId, RecordingError> {
    let mut reader = RecordingReader::new(input, ChannelId([0; 32]))?;
    loop {
        let offset = reader.offset;
        let to_error = |reason| RecordingError::InvalidEntry { offset, reason };
        if let Entry::Part(part) = reader.read_entry()?.map_err(to_error)? {
            return Ok(part.header.channel);
        }
    }
}

/// Returns whether the backlink of `next` names a part that the recording omits.
fn skips_parts(previous: Option<&SignedHeader>, next: &SignedHeader) -> bool {
    match previous {
        None => next.position.part > 0,
        // A crashed publisher may have signed parts of its last segment that no relay received.
        Some(previous) => next
            .previous
            .is_some_and(|link| link.position.sequence > previous.position.sequence),
    }
}

/// Replaces the content of `buffer` with the length prefix and the encoding of `entry`.
fn encode_entry(entry: &Entry, buffer: &mut Vec<u8>) {
    buffer.resize(4, 0);
    postcard::to_extend(entry, &mut *buffer)
        .expect("entries contain only types that postcard encodes");
    let length = buffer.len() as u32 - 4;
    buffer[..4].copy_from_slice(&length.to_le_bytes());
}

/// From version 3 on the digest covers the version, so that no bit error turns a file into one of another.
fn compute_initial_digest(version: u8) -> Hash {
    match version {
        RECORDING_VERSION | UNFINISHED_VERSION => Hash::compute(&[RECORDING_VERSION]),
        _ => Hash::default(),
    }
}

fn extend_digest(digest: Hash, entry: &Entry, encoding: &[u8]) -> Hash {
    let entry_hash = match entry {
        Entry::Part(part) => part.header.hash(),
        _ => Hash::compute(encoding),
    };
    Hash::compute([digest.0, entry_hash.0].as_flattened())
}
