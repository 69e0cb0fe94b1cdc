//! The shard file beside a segment file: a file header, then one record for each shard.
//!
//! A record is the lengths of its summary and its shard (`u32` each), the summary, a checksum of
//! those, and the shard. The shard has no checksum, since its manifest verifies every byte.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use bytes::{Buf, BufMut};
use gust_swarm::archive::Location;
use gust_wire::{MAX_FRAME_LENGTH, Shard, ShardSummary};

use super::format::{
    CHECKSUM_LENGTH, FILE_HEADER_LENGTH, append_checksum, encode_file_header, strip_checksum,
};

const LENGTHS_LENGTH: usize = 8;

pub(super) fn encode_record(shard: &Shard, clock_seconds: u64) -> io::Result<Vec<u8>> {
    let summary =
        postcard::to_vec(&(clock_seconds, shard.to_summary())).map_err(io::Error::other)?;
    let body = postcard::to_vec(shard).map_err(io::Error::other)?;
    let mut bytes =
        Vec::with_capacity(LENGTHS_LENGTH + summary.len() + CHECKSUM_LENGTH + body.len());
    bytes.put_u32_le(summary.len() as u32);
    bytes.put_u32_le(body.len() as u32);
    bytes.extend(summary);
    let mut bytes = append_checksum(bytes);
    bytes.extend(body);
    Ok(bytes)
}

pub(super) fn decode_record(mut record: &[u8]) -> Option<Box<Shard>> {
    let summary_length = record.try_get_u32_le().ok()? as usize;
    postcard::from_bytes_exact(record.get(size_of::<u32>() + summary_length + CHECKSUM_LENGTH..)?)
        .ok()
}

/// Returns the file's length, and its records up to the first torn one, each with its write time.
/// Only the summaries are read.
pub(super) fn scan_file(path: &Path, file: u32) -> (u64, Vec<(u64, ShardSummary, Location)>) {
    let mut records = Vec::new();
    let length = path.metadata().map_or(0, |metadata| metadata.len());
    if let Err(error) = scan_records(path, file, length, &mut records)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot scan the rest of a shard file");
    }
    (length, records)
}

fn scan_records(
    path: &Path,
    file: u32,
    file_length: u64,
    records: &mut Vec<(u64, ShardSummary, Location)>,
) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(1024, File::open(path)?);
    let mut bytes = vec![0; FILE_HEADER_LENGTH];
    reader.read_exact(&mut bytes)?;
    if bytes != encode_file_header() {
        return Err(io::Error::other(
            "the file header is corrupt or of another version",
        ));
    }
    let mut offset = FILE_HEADER_LENGTH as u64;
    while offset < file_length {
        bytes.resize(LENGTHS_LENGTH, 0);
        reader.read_exact(&mut bytes)?;
        let mut lengths = &*bytes;
        let (summary_length, body_length) = (lengths.get_u32_le(), lengths.get_u32_le());
        bytes.resize(
            LENGTHS_LENGTH + MAX_FRAME_LENGTH.min(summary_length as usize) + CHECKSUM_LENGTH,
            0,
        );
        reader.read_exact(&mut bytes[LENGTHS_LENGTH..])?;
        let length = bytes.len() as u64 + u64::from(body_length);
        let (clock_seconds, summary) = strip_checksum(&bytes)
            .filter(|_| offset + length <= file_length.min(u32::MAX.into()))
            .and_then(|bytes| postcard::from_bytes_exact(&bytes[LENGTHS_LENGTH..]).ok())
            .ok_or_else(|| io::Error::other("a record is torn or corrupt"))?;
        records.push((
            clock_seconds,
            summary,
            Location {
                file,
                offset: offset as u32,
                length: length as u32,
            },
        ));
        reader.seek_relative(body_length.into())?;
        offset += length;
    }
    Ok(())
}
