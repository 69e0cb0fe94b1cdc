//! Turns a finished file whose AAC format changes into an unfragmented movie, without moving a sample.
//!
//! MP4 requires a sample entry for each format, and ffmpeg follows several only without fragments. The new sample
//! tables exclude the ADTS headers that kept the file playable while it grew.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};

use crate::clip::{Movie, encode_large_header};
use crate::mp4::boxes::BOX_HEADER_SIZE;
use crate::mp4::{Codec, InitSegment, Track, decode_fragment};

/// From the fragment with this index on, the audio has the format of this track, and ADTS headers.
pub(super) type AudioChange = (u64, Track);

/// Rewrites the output from `header_position` to the current position of `file`, which starts with `header`.
pub(super) fn unfragment_file(
    mut file: &File,
    header_position: u64,
    header: &Bytes,
    changes: &[AudioChange],
) -> io::Result<()> {
    let size = file.stream_position()? - header_position;
    // The descriptor may be write-only.
    let mut reader = BufReader::new(File::open(format!("/dev/fd/{}", file.as_raw_fd()))?);
    let init = InitSegment::parse(header.clone()).map_err(io::Error::other)?;
    let (mut movie, mut offset, mut fragment_index) = (Movie::default(), header.len() as u64, 0);
    reader.seek(SeekFrom::Start(header_position + offset))?;
    while offset < size {
        let fragment = read_fragment(&mut reader)?;
        let change = changes[..changes.partition_point(|change| change.0 <= fragment_index)].last();
        for mut run in decode_fragment(&fragment).map_err(io::Error::other)?.1 {
            let mut track = init
                .find_track(run.track_id)
                .ok_or(io::ErrorKind::InvalidData)?
                .clone();
            if let Some((_, changed)) = change.filter(|_| !track.is_video())
                && let Codec::Aac(config, _) = &changed.codec
            {
                track.sample_entry = changed.sample_entry.clone();
                for sample in &mut run.samples {
                    sample
                        .data
                        .advance(config.measure_adts_prefix().min(sample.data.len()));
                }
            }
            let locate_data = |data: &[u8]| {
                offset
                    + data
                        .as_ptr()
                        .addr()
                        .saturating_sub(fragment.as_ptr().addr()) as u64
            };
            (movie.push_run(&run, &track, |sample| locate_data(&sample.data)))
                .map_err(io::Error::other)?;
        }
        offset += fragment.len() as u64;
        fragment_index += 1;
    }
    let moov = movie.check_durations().and_then(|()| movie.encode_moov(0));
    file.write_all(&moov.map_err(io::Error::other)?)?;
    // Players ignore the second `moov` until this header has turned the first, and every fragment, into media data.
    file.sync_data()?;
    let file_type_size = u64::from(header.clone().get_u32());
    let media_header =
        encode_large_header(b"mdat", size - file_type_size - 2 * BOX_HEADER_SIZE as u64);
    file.write_all_at(&media_header, header_position + file_type_size)
}

/// Reads one `moof` and its `mdat`.
fn read_fragment(reader: &mut impl Read) -> io::Result<Bytes> {
    let mut fragment = Vec::new();
    for _ in 0..2 {
        let mut size = [0; 4];
        reader.read_exact(&mut size)?;
        fragment.extend_from_slice(&size);
        let remaining_size = u32::from_be_bytes(size).saturating_sub(4);
        reader
            .take(remaining_size.into())
            .read_to_end(&mut fragment)?;
    }
    Ok(fragment.into())
}
