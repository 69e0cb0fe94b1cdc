//! Fragments: one `moof` and its `mdat`.

use bytes::{BufMut, Bytes};
use mp4_atom::{self as atom};

use super::Mp4Error;
use super::boxes::{BOX_HEADER_SIZE, BoxBody, write_box, write_fields};

/// `sample_depends_on = 2`.
const SYNC_SAMPLE_FLAGS: u32 = 0x0200_0000;
/// `sample_depends_on = 1`.
const DEPENDENT_SAMPLE_FLAGS: u32 = 0x0100_0000 | NON_SYNC_FLAG;
const NON_SYNC_FLAG: u32 = 0x0001_0000;
/// The lowest `sample_degradation_priority` above the default, which players ignore.
const STILL_FLAG: u32 = 1;
const TFHD_DEFAULT_BASE_IS_MOOF: u32 = 0x0002_0000;
const VERSION_1: u32 = 1 << 24;
/// A data offset, and each sample's duration, size, flags and composition offset.
const TRUN_FLAGS: u32 = 0x0f01;

/// One encoded frame. Times are in the timescale of its track.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Sample {
    pub data: Bytes,
    pub duration: u32,
    pub composition_offset: i32,
    pub is_sync: bool,
    /// The picture was published before its successor existed, so it may outlast `duration`.
    pub is_still: bool,
}

impl Sample {
    #[cfg(not(target_arch = "wasm32"))]
    pub fn append_data(&mut self, data: &[u8]) {
        let mut buffer = bytes::BytesMut::from(std::mem::take(&mut self.data));
        buffer.extend_from_slice(data);
        self.data = buffer.freeze();
    }

    pub fn from_audio(data: Bytes, duration: u32) -> Self {
        Self {
            data,
            duration,
            composition_offset: 0,
            is_sync: true,
            is_still: false,
        }
    }
}

/// Consecutive samples of one track.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Run {
    pub track_id: u32,
    /// The decode time of the first sample.
    pub start: u64,
    pub samples: Vec<Sample>,
}

impl Run {
    pub fn get_end(&self) -> u64 {
        let durations = self.samples.iter().map(|sample| u64::from(sample.duration));
        self.start.saturating_add(durations.sum())
    }

    /// Yields the decode time and the presentation time of each sample.
    pub fn list_times(&self) -> impl Iterator<Item = (i64, i64)> {
        let mut end = i64::try_from(self.start).unwrap_or(i64::MAX);
        self.samples.iter().map(move |sample| {
            let start = end;
            end = end.saturating_add(sample.duration.into());
            (
                start,
                start.saturating_add(sample.composition_offset.into()),
            )
        })
    }

    pub fn get_size(&self) -> usize {
        self.samples.iter().map(|sample| sample.data.len()).sum()
    }

    /// Removes the first `sample_count` samples.
    pub fn remove_prefix(&mut self, sample_count: usize) {
        for sample in self.samples.drain(..sample_count) {
            self.start = self.start.saturating_add(sample.duration.into());
        }
    }
}

pub(crate) fn encode_fragment(sequence_number: u32, runs: &[Run]) -> Bytes {
    // Data offsets count from the start of the `moof`, whose size does not depend on their values.
    let data_offset = encode_moof(sequence_number, runs, 0).len() + BOX_HEADER_SIZE;
    let mut output = encode_moof(sequence_number, runs, data_offset);
    output.reserve_exact(BOX_HEADER_SIZE + runs.iter().map(Run::get_size).sum::<usize>());
    write_box(&mut output, b"mdat", |output| {
        for sample in runs.iter().flat_map(|run| &run.samples) {
            output.put_slice(&sample.data);
        }
    });
    output.into()
}

fn encode_moof(sequence_number: u32, runs: &[Run], mut data_offset: usize) -> Vec<u8> {
    let mut output = Vec::new();
    write_box(&mut output, b"moof", |output| {
        write_fields(output, b"mfhd", [0, sequence_number]);
        for run in runs {
            write_box(output, b"traf", |output| {
                write_run(output, run, data_offset)
            });
            data_offset += run.get_size();
        }
    });
    output
}

fn write_run(output: &mut Vec<u8>, run: &Run, data_offset: usize) {
    write_fields(output, b"tfhd", [TFHD_DEFAULT_BASE_IS_MOOF, run.track_id]);
    write_fields(
        output,
        b"tfdt",
        [VERSION_1, (run.start >> 32) as u32, run.start as u32],
    );
    let header = [
        VERSION_1 | TRUN_FLAGS,
        run.samples.len() as u32,
        data_offset as u32,
    ];
    let entries = run.samples.iter().flat_map(|sample| {
        let flags = if sample.is_sync {
            SYNC_SAMPLE_FLAGS
        } else {
            DEPENDENT_SAMPLE_FLAGS
        };
        [
            sample.duration,
            sample.data.len() as u32,
            flags | (u32::from(sample.is_still) * STILL_FLAG),
            sample.composition_offset as u32,
        ]
    });
    write_fields(output, b"trun", header.into_iter().chain(entries));
}

/// Returns the offset of the last sample's duration in a fragment whose first run is `run`.
#[cfg(not(target_arch = "wasm32"))]
pub(super) fn locate_last_duration(run: &Run) -> usize {
    // Its entry of four fields ends the `traf`.
    encode_moof(0, std::slice::from_ref(run), 0).len() - 4 * size_of::<u32>()
}

/// Returns the sequence number and the runs of `fragment`. The samples are slices of it.
pub(crate) fn decode_fragment(fragment: &Bytes) -> Result<(u32, Vec<Run>), Mp4Error> {
    let moof = BoxBody(fragment).find_child(b"moof")?;
    let mut runs: Vec<Run> = Vec::new();
    for track in moof.list_children(b"traf") {
        let run = decode_run(fragment, track)?;
        if runs.len() == 2 || runs.iter().any(|other| other.track_id == run.track_id) {
            return Err(Mp4Error::Unsupported(
                "a fragment has one run for each of two tracks",
            ));
        }
        runs.push(run);
    }
    Ok((moof.decode_child::<atom::Mfhd>()?.sequence_number, runs))
}

fn decode_run(fragment: &Bytes, track: BoxBody) -> Result<Run, Mp4Error> {
    const INCOMPLETE: Mp4Error = Mp4Error::Unsupported("trun must locate and describe each sample");
    let atom::Trun {
        data_offset: Some(data_offset),
        samples: atom::TrunSamples::Explicit(entries),
    } = track.decode_child()?
    else {
        return Err(INCOMPLETE);
    };
    let mut data = fragment.get(data_offset as usize..).ok_or(INCOMPLETE)?;
    let samples = entries.iter().map(|entry| {
        Some(Sample {
            data: fragment.slice_ref(data.split_off(..entry.size? as usize)?),
            duration: entry.duration?,
            composition_offset: entry.cts.unwrap_or(0) as i32,
            is_sync: entry.flags.unwrap_or(0) & NON_SYNC_FLAG == 0,
            is_still: entry.flags.unwrap_or(0) & STILL_FLAG != 0,
        })
    });
    Ok(Run {
        samples: samples.collect::<Option<_>>().ok_or(INCOMPLETE)?,
        track_id: track.decode_child::<atom::Tfhd>()?.track_id,
        start: track.decode_child::<atom::Tfdt>()?.base_media_decode_time,
    })
}
