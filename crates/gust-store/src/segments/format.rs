//! Encoding of segment, index and statement files, and the clock file. Integers are little-endian.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use gust_log::{ChannelId, Hash, Part, PartDelta, Statement};
use gust_swarm::archive::{Location, OutageLog, StoredSegment, WriteOptions};
use gust_wire::SegmentId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Version of the segment files. Version 1 has no deltas.
pub(super) const SEGMENT_FORMAT_VERSION: u32 = 2;
/// Version of the index, statement, shard and clock files.
const METADATA_FORMAT_VERSION: u32 = 1;
/// Magic, version and checksum.
pub(super) const FILE_HEADER_LENGTH: usize = 16;
pub(super) const RECORD_HEADER_LENGTH: usize = 111;
pub(super) const CHECKSUM_LENGTH: usize = 4;
pub(super) const CLOCK_FILE_LENGTH: usize = FILE_HEADER_LENGTH + 8 + CHECKSUM_LENGTH;
/// Covers the header of a statements file and the entry that marks it as evictable.
pub(super) const EVICTABLE_PREFIX_LENGTH: u64 = 64;
const FILE_MAGIC: &[u8; 8] = b"GUSTSEGS";
/// Starts a save time in a statements file. No statement has this tag, so version 0.5.0 skips the entry.
const SAVE_TIME_TAG: u8 = 127;
/// The same for the age of a record at its write.
const AGE_TAG: u8 = 125;
/// The same for the entry that marks all files of its number as evictable.
const EVICTABLE_TAG: u8 = 126;
const RECORD_MAGIC: &[u8; 4] = b"GREC";
/// Starts the body of a record of version 2. In version 1 this byte belongs to a count of parts, which is never 0.
const DELTA_BODY_TAG: u8 = 0;

#[derive(Serialize, Deserialize)]
enum StoredPart {
    Whole(Part),
    /// It keeps the payload's hash, so that a read need not compute it.
    Delta(PartDelta),
}

/// Describes one record. An index file is a copy of its segment file's record headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RecordHeader {
    pub channel: ChannelId,
    pub id: SegmentId,
    pub clock_seconds: u64,
    /// The record's own offset, so that recovery ignores a record inside a payload.
    pub offset: u32,
    /// Length of the record, this header included.
    pub length: u32,
    pub body_checksum: u32,
}

impl RecordHeader {
    pub fn to_stored_segment(self, file: u32) -> StoredSegment {
        StoredSegment {
            channel: self.channel,
            id: self.id,
            location: Location {
                file,
                offset: self.offset,
                length: self.length,
            },
            saved_at_seconds: None,
            clock_seconds: self.clock_seconds,
            age_seconds: 0,
            is_evictable: false,
        }
    }

    /// Decodes the header that starts `bytes`.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let bytes = bytes
            .get(..RECORD_HEADER_LENGTH)
            .filter(|bytes| bytes.starts_with(RECORD_MAGIC))?;
        let (channel, bytes) = strip_checksum(bytes)?[RECORD_MAGIC.len()..].split_first_chunk()?;
        let (last_hash, mut bytes) = bytes.split_first_chunk()?;
        let header = Self {
            channel: ChannelId(*channel),
            id: SegmentId {
                last_hash: Hash(*last_hash),
                sequence: bytes.get_u64_le(),
                serial: bytes.get_u64_le(),
                is_complete: bytes.get_u8() != 0,
                last_part: bytes.get_u16_le(),
            },
            clock_seconds: bytes.get_u64_le(),
            offset: bytes.get_u32_le(),
            length: bytes.get_u32_le(),
            body_checksum: bytes.get_u32_le(),
        };
        (header.length as usize > RECORD_HEADER_LENGTH).then_some(header)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = [&RECORD_MAGIC[..], &self.channel.0, &self.id.last_hash.0].concat();
        bytes.put_u64_le(self.id.sequence);
        bytes.put_u64_le(self.id.serial);
        bytes.put_u8(self.id.is_complete.into());
        bytes.put_u16_le(self.id.last_part);
        bytes.put_u64_le(self.clock_seconds);
        bytes.put_u32_le(self.offset);
        bytes.put_u32_le(self.length);
        bytes.put_u32_le(self.body_checksum);
        append_checksum(bytes)
    }
}

/// Replaces the content of `buffer` with the record of `parts`. Returns `None` if there are none.
pub(super) fn encode_record(
    parts: &[Part],
    clock_seconds: u64,
    offset: u32,
    buffer: &mut Vec<u8>,
) -> Option<RecordHeader> {
    let last_header = &parts.last()?.header;
    buffer.resize(RECORD_HEADER_LENGTH, 0);
    let predecessors = [None].into_iter().chain(parts.iter().map(Some));
    let stored = parts.iter().zip(predecessors).map(|(part, previous)| {
        match previous
            .is_some_and(|previous| PartDelta::is_expandable(&part.header, &previous.header))
        {
            true => StoredPart::Delta(PartDelta::from_part(part)),
            false => StoredPart::Whole(part.clone()),
        }
    });
    postcard::to_extend(&(DELTA_BODY_TAG, Vec::from_iter(stored)), &mut *buffer).ok()?;
    let header = RecordHeader {
        channel: last_header.channel,
        id: SegmentId::from_last_header(last_header),
        clock_seconds,
        offset,
        length: buffer.len().try_into().ok()?,
        body_checksum: crc32fast::hash(&buffer[RECORD_HEADER_LENGTH..]),
    };
    buffer[..RECORD_HEADER_LENGTH].copy_from_slice(&header.encode());
    Some(header)
}

/// Returns the body of `record` if both checksums match.
pub(super) fn verify_record(record: &[u8]) -> Option<&[u8]> {
    let header = RecordHeader::decode(record)?;
    let body = &record[RECORD_HEADER_LENGTH..];
    (record.len() == header.length as usize && crc32fast::hash(body) == header.body_checksum)
        .then_some(body)
}

pub(super) fn decode_record(record: &[u8]) -> Option<Vec<Part>> {
    let body = verify_record(record)?;
    let Some(entries) = body.strip_prefix(&[DELTA_BODY_TAG]) else {
        return postcard::from_bytes_exact(body).ok();
    };
    let mut parts: Vec<Part> = Vec::new();
    for stored in postcard::from_bytes_exact::<Vec<StoredPart>>(entries).ok()? {
        parts.push(match stored {
            StoredPart::Whole(part) => part,
            StoredPart::Delta(delta) => delta.expand_part(&parts.last()?.header),
        });
    }
    Some(parts)
}

/// Returns the header of every file but a segment file.
pub(super) fn encode_file_header() -> Vec<u8> {
    encode_version(METADATA_FORMAT_VERSION)
}

pub(super) fn encode_segment_file_header() -> Vec<u8> {
    encode_version(SEGMENT_FORMAT_VERSION)
}

fn encode_version(version: u32) -> Vec<u8> {
    append_checksum([&FILE_MAGIC[..], &version.to_le_bytes()].concat())
}

/// Returns the version in the file header that starts `bytes`, unless the header is corrupt.
pub(super) fn decode_file_version(bytes: &[u8]) -> Option<u32> {
    let mut version = strip_checksum(bytes.get(..FILE_HEADER_LENGTH)?)?.strip_prefix(FILE_MAGIC)?;
    Some(version.get_u32_le())
}

pub(super) fn encode_index(headers: &[RecordHeader]) -> Vec<u8> {
    encode_metadata(headers.iter().flat_map(RecordHeader::encode))
}

pub(super) fn decode_index(bytes: &[u8]) -> Option<Vec<RecordHeader>> {
    decode_metadata(bytes)?
        .chunks(RECORD_HEADER_LENGTH)
        .map(RecordHeader::decode)
        .collect()
}

pub(super) fn encode_statement(statement: &Statement, clock_seconds: u64) -> io::Result<Vec<u8>> {
    encode_checked_entry(&(clock_seconds, statement))
}

/// Returns the entries of a statements file that date the save of the record at `offset`, if it needs any.
pub(super) fn encode_save_time(offset: u32, options: WriteOptions) -> io::Result<Option<Vec<u8>>> {
    let age_seconds = (options.age_seconds > 0).then_some(u64::from(options.age_seconds));
    let mut bytes = Vec::new();
    for (seconds, tag) in [
        (options.saved_at_seconds, SAVE_TIME_TAG),
        (age_seconds, AGE_TAG),
    ] {
        if let Some(seconds) = seconds {
            bytes.extend(encode_checked_entry(&(seconds, tag, offset))?);
        }
    }
    Ok((!bytes.is_empty()).then_some(bytes))
}

pub(super) fn encode_evictable_marker() -> io::Result<Vec<u8>> {
    encode_checked_entry(&(0_u64, EVICTABLE_TAG))
}

pub(super) fn has_evictable_marker(bytes: &[u8]) -> bool {
    decode_checked_entries(bytes).any(|entry: (u64, u8)| entry == (0, EVICTABLE_TAG))
}

fn encode_checked_entry(content: &impl Serialize) -> io::Result<Vec<u8>> {
    let entry = postcard::to_vec(content).map_err(io::Error::other)?;
    postcard::to_vec(&Bytes::from(append_checksum(entry))).map_err(io::Error::other)
}

/// Returns the intact statements, each with the retention clock at its write. Verifying their
/// signatures again would add 45 ms to a start for each channel.
pub(super) fn decode_statements(bytes: &[u8]) -> impl Iterator<Item = (u64, Statement)> {
    decode_checked_entries(bytes)
}

/// Returns the save times and the ages in a statements file, by the offset of their record.
pub(super) fn decode_save_times(bytes: &[u8]) -> [BTreeMap<u32, u64>; 2] {
    let entries = Vec::from_iter(decode_checked_entries::<(u64, u8, u32)>(bytes));
    [SAVE_TIME_TAG, AGE_TAG].map(|expected_tag| {
        (entries.iter())
            .filter(|&&(_, tag, _)| tag == expected_tag)
            .map(|&(seconds, _, offset)| (offset, seconds))
            .collect()
    })
}

/// Returns whether the statements file with `bytes` consists of entries that pass their checksums.
pub(super) fn verify_statements(bytes: &[u8]) -> bool {
    let mut rest = bytes.strip_prefix(&*encode_file_header());
    while let Some(bytes @ [_, ..]) = rest {
        let entry = postcard::take_from_bytes::<Bytes>(bytes).ok();
        rest = entry.and_then(|(entry, rest)| strip_checksum(&entry).map(|_| rest));
    }
    rest.is_some()
}

fn decode_checked_entries<T: DeserializeOwned>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let decode_entry = |entry: Bytes| postcard::from_bytes_exact(strip_checksum(&entry)?).ok();
    decode_entries(bytes).into_iter().filter_map(decode_entry)
}

/// Returns the seals in an endorsement file of version 0.4.0. Their signatures serve as checksums.
pub(super) fn decode_endorsements(bytes: &[u8]) -> impl Iterator<Item = Statement> {
    let seals = decode_entries(bytes).into_iter().map(Statement::Seal);
    seals.filter(|seal| seal.verify(seal.channel()).is_ok())
}

/// Returns the entries before the first torn one.
fn decode_entries<T: DeserializeOwned>(bytes: &[u8]) -> Vec<T> {
    let mut bytes = bytes
        .strip_prefix(&*encode_file_header())
        .unwrap_or_default();
    let mut entries = Vec::new();
    while let Ok((entry, rest)) = postcard::take_from_bytes(bytes) {
        entries.push(entry);
        bytes = rest;
    }
    entries
}

pub(super) fn encode_clock(clock_seconds: u64) -> Vec<u8> {
    encode_metadata(clock_seconds.to_le_bytes())
}

pub(super) fn decode_clock(bytes: &[u8]) -> Option<u64> {
    decode_metadata(bytes)?
        .try_into()
        .ok()
        .map(u64::from_le_bytes)
}

pub(super) fn encode_outage_log(log: &OutageLog) -> Vec<u8> {
    let bounds = (log.outages.iter()).flat_map(|outage| [outage.start, outage.end]);
    let fields = [log.started_at_seconds, log.clock_seconds];
    encode_metadata(fields.into_iter().chain(bounds).flat_map(u64::to_le_bytes))
}

pub(super) fn decode_outage_log(bytes: &[u8]) -> Option<OutageLog> {
    let mut pairs = (decode_metadata(bytes)?.as_chunks::<16>().0.iter()).map(|pair| {
        let mut fields = &pair[..];
        (fields.get_u64_le(), fields.get_u64_le())
    });
    let (started_at_seconds, clock_seconds) = pairs.next()?;
    let outages = Vec::from_iter(pairs.map(|(start, end)| start..end));
    (outages.iter().all(|outage| outage.start < outage.end)).then_some(OutageLog {
        started_at_seconds,
        clock_seconds,
        outages,
    })
}

fn encode_metadata(content: impl IntoIterator<Item = u8>) -> Vec<u8> {
    append_checksum(encode_file_header().into_iter().chain(content).collect())
}

fn decode_metadata(bytes: &[u8]) -> Option<&[u8]> {
    strip_checksum(bytes)?.strip_prefix(&*encode_file_header())
}

pub(super) fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

pub(super) fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_LENGTH>()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(content)
}
