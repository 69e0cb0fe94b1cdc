//! Cuts a range of segments out of a recording.

use std::io::{Read, Seek, Write};
use std::ops::RangeInclusive;

use gust_log::ChannelId;

use super::{Entry, RecordingError, RecordingReader, RecordingWriter};
use crate::keyframe::find_decoding_start;

/// Verifies the recording in `input`, and writes one to `output` that has the sequences which `select_sequences`
/// returns for those of the whole. It starts at the keyframe that precedes them, and keeps every revocation and proof.
/// Returns the sequences that it holds, if any.
pub fn cut_recording(
    mut input: impl Read + Seek,
    output: impl Write,
    channel: ChannelId,
    select_sequences: impl FnOnce(RangeInclusive<u64>) -> RangeInclusive<u64>,
) -> Result<Option<RangeInclusive<u64>>, RecordingError> {
    let mut reader = RecordingReader::new(&mut input, channel)?;
    // Each segment's sequence, and that of the keyframe which its first part needs.
    let mut starts = Vec::new();
    // The last part, and the keyframe that it needs.
    let mut last = None;
    while let Some(part) = reader.read_part()? {
        let (header, position) = (&part.header, part.header.position);
        let start = find_decoding_start(header);
        let is_continued = header.keyframe.is_none() && start < position;
        let keyframe = last
            .filter(|&(link, _)| is_continued && header.previous == Some(link))
            .map_or(start, |(_, keyframe)| keyframe);
        last = Some((header.link(), keyframe));
        if position.part == 0 {
            starts.push((position.sequence, keyframe.sequence));
        }
    }
    let (end_offset, contents) = (reader.offset, reader.contents);
    // The cut is a finished file, in which that segment could no longer be left out. The vouch for the
    // previous segment may lie among its parts.
    if (contents.find_vouched_length())
        .or(contents.find_trusted_length())
        .is_some()
    {
        starts.pop();
    }
    let Some((first, last)) = starts.first().zip(starts.last()) else {
        return Ok(None);
    };
    let (whole_start, selected) = (first.0, select_sequences(first.0..=last.0));
    starts.retain(|(sequence, _)| selected.contains(sequence));
    let Some((first, last)) = starts.first().zip(starts.last()) else {
        return Ok(None);
    };
    let sequences = first.1.max(whole_start)..=last.0;

    input.rewind()?;
    let mut reader = RecordingReader::new(input, channel)?;
    let mut writer = RecordingWriter::new(output)?;
    let mut is_inside = false;
    while reader.offset < end_offset {
        let offset = reader.offset;
        let to_error = |reason| RecordingError::InvalidEntry { offset, reason };
        let entry = reader.read_entry()?.map_err(to_error)?;
        let is_kept = match &entry {
            Entry::Part(part) => {
                is_inside = sequences.contains(&part.header.position.sequence);
                is_inside
            }
            Entry::Statement(statement) => {
                let stated = statement.sequences();
                is_inside || stated.start() <= sequences.end() && sequences.start() <= stated.end()
            }
            // They justify a gap between two parts.
            Entry::Omission | Entry::Record(_) => is_inside,
            Entry::Control(_) | Entry::Show(_) | Entry::End { .. } => false,
        };
        if is_kept {
            writer.write_entry(&entry)?;
        }
    }
    writer.finish(contents.control.to_records())?;
    Ok(Some(sequences))
}
