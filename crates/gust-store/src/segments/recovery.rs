//! Rebuilds the index at start: from index files where they are intact, otherwise by a scan.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use gust_swarm::archive::{Recovered, StoredSegment};

use super::SegmentStoreError;
use super::directory::Directory;
use super::format::{
    self, FILE_HEADER_LENGTH, RECORD_HEADER_LENGTH, RecordHeader, SEGMENT_FORMAT_VERSION,
};
use super::watermark::Watermark;
use super::writer::FileSummary;

pub(super) fn recover_store(
    directory: &Directory,
    watermark: &mut Watermark,
) -> Result<(Recovered, VecDeque<FileSummary>), SegmentStoreError> {
    let clock_seconds = fs::read(directory.get_clock_path())
        .ok()
        .and_then(|bytes| format::decode_clock(&bytes));
    let mut recovered = Recovered {
        clock_seconds: clock_seconds.unwrap_or(0),
        outage_log: fs::read(directory.get_outage_log_path())
            .ok()
            .and_then(|bytes| format::decode_outage_log(&bytes)),
        ..Recovered::default()
    };
    let mut summaries = VecDeque::new();
    for file in directory
        .list_files()
        .map_err(SegmentStoreError::at_path(&directory.path))?
    {
        summaries.push_back(recover_file(directory, file, &mut recovered)?);
    }
    // A file that could not be read may be intact, so it expires no earlier than the next one.
    let mut next_clock_seconds = recovered.clock_seconds;
    for (summary, is_readable) in summaries.iter_mut().rev() {
        if !*is_readable {
            watermark.mark_incomplete();
            summary.clock_seconds = summary.clock_seconds.max(next_clock_seconds);
        } else if summary.clock_seconds > 0 {
            next_clock_seconds = summary.clock_seconds;
        }
    }
    recovered.incomplete_through_seconds = Some(watermark.incomplete_through_seconds);
    Ok((
        recovered,
        summaries.into_iter().map(|(summary, _)| summary).collect(),
    ))
}

/// Adds the content of the files numbered `file` to `recovered`. Returns their summary, and whether
/// all could be read.
fn recover_file(
    directory: &Directory,
    file: u32,
    recovered: &mut Recovered,
) -> Result<(FileSummary, bool), SegmentStoreError> {
    let (path, mut is_readable) = (directory.get_segment_path(file), true);
    let mut report_error = |path: &Path, error: &io::Error| {
        if error.kind() != io::ErrorKind::NotFound {
            is_readable = false;
            tracing::warn!(path = %path.display(), %error, "cannot read a file of the segment store");
        }
    };
    let metadata = fs::metadata(&path).inspect_err(|error| report_error(&path, error));
    let (length, allocated_bytes) =
        metadata.map_or((0, 0), |metadata| (metadata.len(), metadata.blocks() * 512));
    let index = fs::read(directory.get_index_path(file))
        .ok()
        .and_then(|bytes| format::decode_index(&bytes));
    let has_index = index.is_some();
    let mut headers = index.unwrap_or_default();
    if !has_index {
        check_version(&path)?;
        if let Err(error) = rebuild_index(directory, file, &mut headers) {
            report_error(&path, &error);
        }
    }
    let [statements, seals] = [
        directory.get_statements_path(file),
        directory.get_endorsements_path(file),
    ]
    .map(|path| {
        fs::read(&path)
            .inspect_err(|error| report_error(&path, error))
            .unwrap_or_default()
    });
    let (shard_bytes, shards) =
        super::shard_file::scan_file(&directory.get_shards_path(file), file);
    // Version 0.5.0 punched holes in segment files.
    let total_length = length.min(allocated_bytes) + (statements.len() + seals.len()) as u64;
    let mut summary = FileSummary::new(file, total_length, &headers);
    summary.shard_bytes = shard_bytes;
    summary.statements_length = statements.len() as u64;
    summary.is_evictable = format::has_evictable_marker(&statements);
    is_readable &= shard_bytes == 0 || !shards.is_empty();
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
    let [save_times, ages] = format::decode_save_times(&statements);
    recovered.segments.extend(headers.iter().map(|header| {
        StoredSegment {
            saved_at_seconds: save_times.get(&header.offset).copied(),
            age_seconds: ages
                .get(&header.offset)
                .map_or(0, |&seconds| seconds as u32),
            is_evictable: summary.is_evictable,
            ..header.to_stored_segment(file)
        }
    }));
    recovered.clock_seconds = recovered.clock_seconds.max(summary.clock_seconds);
    Ok((summary, is_readable))
}

/// Fails only if the file at `path` has an intact header of another version.
fn check_version(path: &Path) -> Result<(), SegmentStoreError> {
    let mut file_header = [0; FILE_HEADER_LENGTH];
    let result = File::open(path).and_then(|mut file| file.read_exact(&mut file_header));
    match result
        .ok()
        .and_then(|()| format::decode_file_version(&file_header))
    {
        None | Some(1..=SEGMENT_FORMAT_VERSION) => Ok(()),
        Some(version) => Err(SegmentStoreError::UnsupportedVersion {
            path: path.to_owned(),
            version,
        }),
    }
}

/// After an error, `headers` has the records that precede it.
fn rebuild_index(
    directory: &Directory,
    file: u32,
    headers: &mut Vec<RecordHeader>,
) -> io::Result<()> {
    let path = directory.get_segment_path(file);
    let mut reader = BufReader::new(File::open(&path)?);
    reader.seek_relative(FILE_HEADER_LENGTH as i64)?;
    scan_records(&mut reader, fs::metadata(&path)?.len(), headers)?;
    // After a kill, the tails may exist only in the page cache.
    for path in [
        path,
        directory.get_statements_path(file),
        directory.get_shards_path(file),
    ] {
        if path.exists() {
            directory.file_system.sync_path(&path)?;
        }
    }
    directory.write_metadata(
        directory.get_index_path(file),
        &format::encode_index(headers),
    );
    Ok(())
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
