//! Rebuilds the index at start: from index files where they are intact, otherwise by a scan.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};

use gust_swarm::archive::Recovered;

use super::SegmentStoreError;
use super::directory::Directory;
use super::format::{
    self, FILE_HEADER_LENGTH, RECORD_HEADER_LENGTH, RecordHeader, SEGMENT_FORMAT_VERSION,
};
use super::writer::FileSummary;

pub(super) fn recover_store(
    directory: &Directory,
) -> Result<(Recovered, VecDeque<FileSummary>), SegmentStoreError> {
    let clock_seconds = fs::read(directory.get_clock_path())
        .ok()
        .and_then(|bytes| format::decode_clock(&bytes));
    let mut recovered = Recovered {
        clock_seconds: clock_seconds.unwrap_or(0),
        ..Recovered::default()
    };
    let mut summaries = VecDeque::new();
    for file in directory
        .list_files()
        .map_err(SegmentStoreError::at_path(&directory.path))?
    {
        let path = directory.get_segment_path(file);
        let length = fs::metadata(&path)
            .map_err(SegmentStoreError::at_path(&path))?
            .len();
        let index = fs::read(directory.get_index_path(file))
            .ok()
            .and_then(|bytes| format::decode_index(&bytes));
        let mut headers = index.map_or_else(|| rebuild_index(directory, file, length), Ok)?;
        let [statements, seals] = [
            Directory::get_statements_path,
            Directory::get_endorsements_path,
        ]
        .map(|get_path| fs::read(get_path(directory, file)).unwrap_or_default());
        let (shard_bytes, shards) =
            super::shard_file::scan_file(&directory.get_shards_path(file), file);
        let total_length = length + (statements.len() + seals.len()) as u64;
        let mut summary = FileSummary::new(file, total_length, &headers);
        summary.shard_bytes = shard_bytes;
        summary.hole_bytes = directory.measure_holes(file);
        for (clock_seconds, shard, location) in shards {
            summary.clock_seconds = summary.clock_seconds.max(clock_seconds);
            recovered.shards.push((shard, location));
        }
        recovered
            .statements
            .extend(format::decode_endorsements(&seals).map(|seal| (file, seal)));
        for (clock_seconds, statement) in format::decode_statements(&statements) {
            summary.clock_seconds = summary.clock_seconds.max(clock_seconds);
            recovered.statements.push((file, statement));
        }
        headers.retain(|header| u64::from(header.offset) + u64::from(header.length) <= length);
        recovered
            .segments
            .extend(headers.iter().map(|header| header.to_stored_segment(file)));
        recovered.clock_seconds = recovered.clock_seconds.max(summary.clock_seconds);
        summaries.push_back(summary);
    }
    Ok((recovered, summaries))
}

fn rebuild_index(
    directory: &Directory,
    file: u32,
    length: u64,
) -> Result<Vec<RecordHeader>, SegmentStoreError> {
    let path = directory.get_segment_path(file);
    let to_error = SegmentStoreError::at_path(&path);
    // After a kill, the tail may exist only in the page cache.
    directory.file_system.sync_path(&path).map_err(&to_error)?;
    let mut reader = BufReader::new(File::open(&path).map_err(&to_error)?);
    let mut file_header = Vec::new();
    reader
        .by_ref()
        .take(FILE_HEADER_LENGTH as u64)
        .read_to_end(&mut file_header)
        .map_err(&to_error)?;
    if let Some(version) = format::decode_file_version(&file_header)
        .filter(|&version| version != SEGMENT_FORMAT_VERSION)
    {
        return Err(SegmentStoreError::UnsupportedVersion {
            path: path.clone(),
            version,
        });
    }
    let mut headers = Vec::new();
    match scan_records(&mut reader, length, &mut headers) {
        Ok(()) => directory.write_metadata(
            directory.get_index_path(file),
            &format::encode_index(&headers),
        ),
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "cannot scan the rest of a segment file")
        }
    }
    Ok(headers)
}

/// Collects the headers of the intact records. It skips a torn tail, and after a corrupt header
/// it searches byte by byte for the next one.
fn scan_records(
    reader: &mut BufReader<File>,
    file_length: u64,
    headers: &mut Vec<RecordHeader>,
) -> io::Result<()> {
    let mut offset = FILE_HEADER_LENGTH as u64;
    let mut record = vec![0; RECORD_HEADER_LENGTH];
    while offset + RECORD_HEADER_LENGTH as u64 <= file_length {
        reader.read_exact(&mut record[..RECORD_HEADER_LENGTH])?;
        let Some(header) =
            RecordHeader::decode(&record).filter(|header| u64::from(header.offset) == offset)
        else {
            reader.seek_relative(1 - RECORD_HEADER_LENGTH as i64)?;
            offset += 1;
            continue;
        };
        offset += u64::from(header.length);
        if offset > file_length {
            break;
        }
        record.resize(header.length as usize, 0);
        reader.read_exact(&mut record[RECORD_HEADER_LENGTH..])?;
        headers.extend(format::verify_record(&record).map(|_| header));
    }
    Ok(())
}
