//! Splits a fragment into the input of decoders that take single frames, as WebCodecs does.

use bytes::Bytes;

use super::Fragment;
use crate::mp4::{Codec, Run, Track};

const OPUS_SAMPLE_RATE: u32 = 48_000;

/// The frames of one track, in decode order.
#[derive(Debug, Clone)]
pub struct TrackFrames {
    /// The RFC 6381 name, such as `avc1.64001f`.
    pub codec: String,
    /// The `avcC` or `hvcC` record, or the `AudioSpecificConfig` of AAC.
    pub description: Option<Bytes>,
    /// What the frames decode to.
    pub format: FrameFormat,
    /// Never empty.
    pub frames: Vec<EncodedFrame>,
}

/// The shape of decoded frames.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FrameFormat {
    /// Pictures.
    Video {
        /// The width and height in pixels.
        coded_size: (u16, u16),
        /// The relative width and height of one pixel.
        pixel_aspect: (u32, u32),
    },
    /// Sound. A decoder may find that HE-AAC has twice the rate or channels.
    Audio {
        /// In hertz.
        sample_rate: u32,
        /// At least 1 in a valid stream.
        channel_count: u32,
    },
}

/// One picture, or one frame of sound. Times are microseconds on the timeline of its fragment.
#[derive(Debug, Clone)]
pub struct EncodedFrame {
    /// In the form that MP4 stores.
    pub data: Bytes,
    /// When it is presented.
    pub time_us: i64,
    /// When a decoder with no delay of its own needs it.
    pub decode_time_us: i64,
    /// Decoding can start at it.
    pub is_key: bool,
}

impl Fragment {
    /// Returns the frames of the video track and of the audio track.
    pub fn split_frames(&self) -> [Option<TrackFrames>; 2] {
        [
            (&self.video, &self.init.video),
            (&self.audio, &self.init.audio),
        ]
        .map(|(run, track)| Some(split_run(run.as_ref()?, track.as_ref()?)))
    }
}

fn split_run(run: &Run, track: &Track) -> TrackFrames {
    let convert_to_us = |time: i64| (time as f64 * 1e6 / f64::from(track.timescale)).round() as i64;
    let frames = run.list_times().zip(&run.samples);
    let frames = frames.map(|((decode_time, time), sample)| EncodedFrame {
        data: sample.data.clone(),
        time_us: convert_to_us(time),
        decode_time_us: convert_to_us(decode_time),
        is_key: sample.is_sync,
    });
    let format = match (&track.codec, track.geometry) {
        (_, Some(geometry)) => FrameFormat::Video {
            coded_size: geometry.coded_size,
            pixel_aspect: geometry.pixel_aspect.unwrap_or((1, 1)),
        },
        (Codec::Aac(config, _), _) => FrameFormat::Audio {
            sample_rate: config.sample_rate,
            channel_count: config.get_channel_count(),
        },
        _ => FrameFormat::Audio {
            sample_rate: OPUS_SAMPLE_RATE,
            channel_count: track.get_entry_channel_count(),
        },
    };
    TrackFrames {
        codec: track.codec_name.clone(),
        description: track.find_decoder_record(),
        format,
        frames: frames.collect(),
    }
}
