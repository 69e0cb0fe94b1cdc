//! Stands in for the track that a stream lacks when the header of a pipe is written, so that the pipe can carry
//! it later. Players wait for every declared track, so a placeholder has samples: silence, or black pictures.

use bytes::Bytes;

use crate::bits::{encode_golomb, pack_bits};
use crate::h264::{NAL_IDR_SLICE, NAL_PPS, NAL_SPS, add_emulation_prevention, join_units};
use crate::mp4::{Codec, InitSegment, Run, Sample, Track};
use crate::playback::absorb_delay;
use crate::transmux::encode_default_init;

/// AAC-LC at 48 kHz in stereo, which is what most encoders send.
const AAC_CONFIG: [u8; 2] = [0x11, 0x90];
/// In macroblocks: 512x288.
const PICTURE_SIZE: (u32, u32) = (32, 18);
/// Bounds the silence in one fragment to about 20 s.
const MAX_SILENT_FRAME_COUNT: u64 = 1000;

#[derive(Debug)]
pub(super) struct Placeholder {
    is_video: bool,
    /// Repeated in turn. Empty once the stream has supplied a sample.
    samples: Vec<Sample>,
    sample_count: usize,
    /// The decode time up to which the track has samples.
    end_time: u64,
    /// The stream's samples start from here on.
    min_start_time: u64,
}

impl Placeholder {
    /// Returns a placeholder for the other kind of track than `present`, and its track.
    pub fn create_beside(present: &Track) -> (Self, Track) {
        let parameter_sets = encode_parameter_sets();
        let init = encode_default_init(&parameter_sets, &AAC_CONFIG)
            .ok()
            .and_then(|data| InitSegment::parse(data).ok());
        let is_video = !present.is_video();
        let track = (init.and_then(|init| if is_video { init.video } else { init.audio }))
            .and_then(|track| track.replace_id(if present.id == 1 { 2 } else { 1 }).ok())
            .expect("the constant configurations are valid");
        let samples = match &track.codec {
            Codec::Aac(config, _) => vec![Sample::from_audio(
                config.encode_silent_frame().into(),
                config.samples_per_frame,
            )],
            // Consecutive IDR pictures have different IDs.
            _ => Vec::from_iter((0..2).map(|id| {
                let units = [&parameter_sets[..], &[encode_black_slice(id)]].concat();
                Sample::from_audio(join_units(&units).into(), 0)
            })),
        };
        let placeholder = Self {
            is_video,
            samples,
            sample_count: 0,
            end_time: 0,
            min_start_time: 0,
        };
        (placeholder, track)
    }

    pub fn is_video(&self) -> bool {
        self.is_video
    }

    /// Fills `run` up to `end_time` until the stream supplies one. From then on it moves the samples that
    /// overlap the filler.
    pub fn fill_run(&mut self, run: &mut Option<Run>, track_id: u32, end_time: u64) {
        let Some(run) = run else {
            return *run = self.create_filler(track_id, end_time);
        };
        self.samples.clear();
        let delay = self.min_start_time.saturating_sub(run.start);
        if delay > 0 {
            run.start = self.min_start_time;
            let min_offsets =
                Vec::from_iter(run.samples.iter().map(|it| it.composition_offset.min(0)));
            absorb_delay(run, self.is_video, delay.min(i32::MAX as u64) as u32);
            // ffmpeg would delay every later picture by the most negative offset.
            for (sample, min_offset) in run.samples.iter_mut().zip(min_offsets) {
                sample.composition_offset = sample.composition_offset.max(min_offset);
            }
            self.min_start_time = run.get_end();
        }
    }

    fn create_filler(&mut self, track_id: u32, end_time: u64) -> Option<Run> {
        let mut sample = self
            .samples
            .get(self.sample_count.checked_rem(self.samples.len())?)?
            .clone();
        let span = end_time.saturating_sub(self.end_time);
        if self.is_video {
            sample.duration = span.clamp(1, i32::MAX as u64) as u32;
        }
        let duration = u64::from(sample.duration);
        let count = span / duration;
        let skipped_count = count.saturating_sub(if self.is_video {
            1
        } else {
            MAX_SILENT_FRAME_COUNT
        });
        let run = Run {
            track_id,
            start: self.end_time + skipped_count * duration,
            samples: vec![sample; (count - skipped_count) as usize],
        };
        (count > 0).then(|| {
            self.sample_count += 1;
            self.end_time = run.get_end();
            self.min_start_time = self.end_time - duration + 1;
            run
        })
    }
}

/// H.264 sections 7.3.2.1.1 and 7.3.2.2: the Constrained Baseline profile at level 3, without optional syntax.
fn encode_parameter_sets() -> [Bytes; 2] {
    let (zero, stop_bit) = (encode_golomb(0), (1, 1));
    let mut sequence_set = vec![(3, 3), (5, NAL_SPS.into()), (24, 0x42_c0_1e), zero, zero];
    sequence_set.extend([encode_golomb(2), zero, (1, 0)]);
    sequence_set.extend([PICTURE_SIZE.0, PICTURE_SIZE.1].map(|count| encode_golomb(count - 1)));
    sequence_set.extend([(4, 0b1100), stop_bit]);
    let mut picture_set = vec![
        (3, 3),
        (5, NAL_PPS.into()),
        zero,
        zero,
        (2, 0),
        zero,
        zero,
        zero,
    ];
    picture_set.extend([(3, 0), zero, zero, zero, (3, 0), stop_bit]);
    [sequence_set, picture_set].map(|fields| add_emulation_prevention(&pack_bits(fields)))
}

/// Sections 7.3.3 and 7.3.5. The first macroblock is black PCM, and the others predict their mean from it.
fn encode_black_slice(picture_id: u32) -> Bytes {
    const SLICE_TYPE_INTRA: u32 = 7;
    const MACROBLOCK_PCM: u32 = 25;
    const MACROBLOCK_DC_WITHOUT_RESIDUAL: u32 = 3;
    let zero = encode_golomb(0);
    let mut header = vec![
        (3, 3),
        (5, NAL_IDR_SLICE.into()),
        zero,
        encode_golomb(SLICE_TYPE_INTRA),
    ];
    header.extend([
        zero,
        (4, 0),
        encode_golomb(picture_id),
        (2, 0),
        zero,
        encode_golomb(MACROBLOCK_PCM),
    ]);
    let macroblocks = (1..PICTURE_SIZE.0 * PICTURE_SIZE.1).flat_map(|index| {
        // Table 9-5: the code for no coefficients depends on those of the neighbours, which for PCM are 16.
        let token = if index == 1 || index == PICTURE_SIZE.0 {
            (6, 3)
        } else {
            (1, 1)
        };
        [
            encode_golomb(MACROBLOCK_DC_WITHOUT_RESIDUAL),
            zero,
            zero,
            token,
        ]
    });
    let rest = pack_bits(macroblocks.chain([(1, 1)]));
    add_emulation_prevention(&[&pack_bits(header)[..], &[16; 256], &[128; 128], &rest].concat())
}
