//! Reads a recording from any of its parts on, as a player does with ranges of a file on a web server.

use std::collections::VecDeque;

use gust_log::{ChannelId, ChannelVerifier, Rejection, VerifiedHeader, VerifiedPart};
use gust_wire::MAX_FRAME_LENGTH;

use super::{
    Entry, RECORDING_MAGIC, RecordingContents, RecordingError, RecordingReader, TrustError,
    UNFINISHED_VERSION,
};

/// The length of an entry.
const PREFIX_LENGTH: usize = 4;
/// The prefix, the entry's variant and the header's version precede the channel of a part.
const CHANNEL_OFFSET: usize = PREFIX_LENGTH + 2;
/// Segments of a revoked key that are held while their vouch may follow. A publisher vouches within seconds.
const MAX_HELD_SEGMENT_COUNT: usize = 16;

/// Verifies consecutive bytes of a recording, and releases the parts whose keys can be trusted.
///
/// It cannot check the claims about the whole file: its digest, its signed end and the grounds of an omission.
#[derive(Debug)]
pub struct RecordingStream {
    /// Its input ends with a part whenever it is read.
    reader: RecordingReader<VecDeque<u8>>,
    /// The start of an entry.
    incomplete: Vec<u8>,
    held: VecDeque<VerifiedPart>,
    /// The last whole entry is the end entry.
    is_at_end: bool,
}

/// Returns whether the recording that starts with `head` is marked as finished, and so must have its end entry.
pub fn is_finished(head: &[u8], channel: ChannelId) -> Result<bool, RecordingError> {
    Ok(!RecordingReader::new(head, channel)?.may_lack_end)
}

/// Returns the offset in `bytes` and the header of the first whole entry with an authentic part of `channel`.
pub fn find_part(bytes: &[u8], channel: ChannelId) -> Option<(usize, VerifiedHeader)> {
    let candidates = bytes.get(CHANNEL_OFFSET..)?.windows(channel.0.len());
    let mut offsets = (candidates.enumerate()).filter(|(_, key)| **key == channel.0);
    offsets.find_map(|(offset, _)| {
        let Entry::Part(part) = decode_entry(&bytes[offset..]).ok()??.0 else {
            return None;
        };
        let header = ChannelVerifier::new(channel).verify_header(part.header);
        Some((offset, header.ok()?))
    })
}

/// Adds the revocations, proofs and vouches in the last `bytes` of a recording to `contents`, and returns the
/// sequence of its last part. Without a part in `bytes`, more of them are needed. If the file [`is_finished`], they
/// must end with its end entry, since revocations come just before that.
pub fn read_tail(
    bytes: &[u8],
    is_finished: bool,
    contents: &mut RecordingContents,
) -> Result<Option<u64>, Rejection> {
    let channel = contents.control.channel();
    let Some((mut offset, mut last)) = find_part(bytes, channel) else {
        return Ok(None);
    };
    // The file of a killed publisher ends anywhere.
    let mut is_at_end = false;
    while let Ok(Some((entry, length))) = decode_entry(&bytes[offset..]) {
        offset += length;
        is_at_end = matches!(entry, Entry::End { .. }) && offset == bytes.len();
        match entry {
            Entry::Part(part) => {
                let verifier = &mut ChannelVerifier::new(channel);
                last = verifier.verify_header(part.header).unwrap_or(last);
            }
            Entry::Control(record) => _ = contents.control.apply_record(&record)?,
            Entry::Statement(statement) => _ = contents.add_statement(&statement)?,
            _ => {}
        }
    }
    if is_finished && !is_at_end {
        return Err(Rejection::Malformed("the recording is cut or damaged"));
    }
    let delegation = gust_log::ControlRecord::Delegation(last.delegation.clone());
    contents.control.apply_record(&delegation)?;
    Ok(Some(last.position.sequence))
}

/// Returns the first entry of `bytes` and its length, if it is whole.
fn decode_entry(bytes: &[u8]) -> Result<Option<(Entry, usize)>, Rejection> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(*prefix) as usize;
    if length > MAX_FRAME_LENGTH {
        return Err(Rejection::Oversized);
    }
    let entry = rest.get(..length).map(postcard::from_bytes_exact);
    let entry =
        (entry.transpose()).map_err(|_| Rejection::Malformed("the entry does not decode"))?;
    Ok(entry.map(|entry| (entry, PREFIX_LENGTH + length)))
}

impl RecordingStream {
    /// Starts at the entry at `offset` of the file, with the revocations and vouches of `known`.
    pub fn new(known: &RecordingContents, offset: u64) -> Result<Self, RecordingError> {
        let header = RECORDING_MAGIC.iter().copied().chain([UNFINISHED_VERSION]);
        let mut reader = RecordingReader::new(header.collect(), known.control.channel())?;
        (reader.contents, reader.offset) = (known.clone(), offset);
        Ok(Self {
            reader,
            incomplete: Vec::new(),
            held: VecDeque::new(),
            is_at_end: false,
        })
    }

    /// Verifies the next `bytes` of the file. Parts before the first start of a segment are skipped.
    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<(), RecordingError> {
        let buffer = [&std::mem::take(&mut self.incomplete), bytes].concat();
        let mut rest = &buffer[..];
        loop {
            let offset = self.reader.offset + self.reader.input.len() as u64;
            let (entry, length) = match decode_entry(rest) {
                Ok(Some(decoded)) => decoded,
                // After a power loss, an unfinished file may end with zeros.
                Err(reason) if rest.last() != Some(&0) || rest.len() > 2 * MAX_FRAME_LENGTH => {
                    return Err(RecordingError::InvalidEntry { offset, reason });
                }
                Ok(None) | Err(_) => break,
            };
            let encoding;
            (encoding, rest) = rest.split_at(length);
            self.is_at_end = matches!(entry, Entry::End { .. });
            let is_started = self.reader.previous.is_some();
            match entry {
                Entry::Part(part) if is_started || part.header.position.part == 0 => {
                    self.reader.input.extend(encoding);
                    self.held.extend(self.reader.read_next_part()?);
                }
                Entry::Statement(statement) => {
                    (self.reader.contents.add_statement(&statement))
                        .map_err(|reason| RecordingError::InvalidEntry { offset, reason })?;
                    self.reader.offset += length as u64;
                }
                // One that the next part follows is all that the reader needs.
                Entry::Omission if self.reader.input.is_empty() => {
                    self.reader.input.extend(encoding)
                }
                _ => self.reader.offset += length as u64,
            }
        }
        self.incomplete = rest.to_vec();
        Ok(())
    }

    /// Fails unless the bytes so far end with the end entry. A damaged length can hide all entries after it.
    pub fn check_end(&self) -> Result<(), RecordingError> {
        let is_whole = self.is_at_end && self.incomplete.is_empty();
        is_whole.then_some(()).ok_or(RecordingError::Truncated)
    }

    /// Returns the next part that can be trusted. With `is_ended`, no vouch can follow.
    pub fn poll_part(&mut self, is_ended: bool) -> Result<Option<VerifiedPart>, TrustError> {
        let Some(sequence) = self.held.front().map(|part| part.header.position.sequence) else {
            return Ok(None);
        };
        let contents = &mut self.reader.contents;
        contents.segments.retain(|id| id.sequence >= sequence);
        match (contents.iter_untrusted().next(), &contents.segments[..]) {
            (Some(id), _) if id.sequence > sequence => Ok(self.held.pop_front()),
            (None, _) => Ok(self.held.pop_front()),
            // A killed publisher could not vouch for its last segment.
            (_, [last]) if !last.is_complete => Ok(None),
            (_, held) if !is_ended && held.len() <= MAX_HELD_SEGMENT_COUNT => Ok(None),
            _ => contents.check_trust().map(|()| None),
        }
    }
}
