//! Converts FLV tags with H.264 and AAC to fragmented MP4, without transcoding and without I/O.

mod codec;
mod flv;
mod mp4;
mod timing;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use codec::{AudioConfig, VideoConfig};
use flv::{Packet, VideoFrame};
pub use flv::{Tag, TagKind};
use mp4::Sample;
use timing::{AudioClock, Timeline, VideoClock};

/// A fragment is cut early at this size: 200 ms at 160 Mbit/s.
const MAX_PENDING_SIZE: usize = 4 << 20;
/// Audio frames kept while video waits for a keyframe: about one second.
const MAX_LEADING_AUDIO_FRAMES: usize = 48;
/// Audio decodes from any frame, but each keyframe chunk repeats the codec init.
const AUDIO_ONLY_KEYFRAME_INTERVAL_MS: u64 = 1000;

/// Why an encoder's stream cannot be carried.
#[derive(Debug, thiserror::Error)]
pub enum TransmuxError {
    /// The video codec is not H.264.
    #[error("video codec {0} is not supported; set the encoder to H.264")]
    VideoCodec(String),
    /// The audio codec is not AAC.
    #[error("audio codec {0} is not supported; set the encoder to AAC")]
    AudioCodec(String),
    /// A sequence header is malformed.
    #[error("invalid decoder configuration: {0}")]
    Config(String),
    /// A tag is shorter than its fields.
    #[error("truncated FLV tag: {0}")]
    Truncated(#[from] bytes::TryGetError),
    /// The samples cannot be represented in MP4.
    #[error("cannot encode MP4: {0}")]
    Mp4(#[from] mp4_atom::Error),
}

/// One fragment, ready to be signed.
#[derive(Debug, Clone)]
pub struct MediaChunk {
    /// One `moof` and its `mdat`.
    pub data: Bytes,
    /// The initialization segment that decodes `data`. It changes only at a keyframe.
    pub init: Bytes,
    /// Playback can start at this chunk.
    pub is_keyframe: bool,
    /// This is the first chunk of an encoder connection, so its timestamps restart.
    pub is_discontinuity: bool,
    /// When the oldest frame of the chunk arrived.
    pub captured_at: Instant,
    /// The decode time of the first frame.
    pub media_time: Duration,
}

/// What the encoder is sending, for status displays.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StreamFormat {
    /// Width and height in pixels, if there is video.
    pub resolution: Option<(u16, u16)>,
    /// Media time between the last two keyframes, or since the last one if that is longer.
    pub keyframe_interval: Duration,
}

/// Transmuxes one encoder connection. Call [`push_tag`](Self::push_tag) or [`flush`](Self::flush),
/// then [`poll_chunk`](Self::poll_chunk) until it returns `None`.
#[derive(Debug, Default)]
pub struct Transmuxer {
    fragment_duration_ms: u64,
    timeline: Timeline,
    video: Track<VideoConfig, VideoClock>,
    audio: Track<AudioConfig, AudioClock>,
    is_waiting_for_keyframe: bool,
    /// The initialization segment of the last keyframe chunk, and the audio that it describes.
    init: Bytes,
    init_audio_config: Option<AudioConfig>,
    fragment_count: u64,
    last_keyframe_ms: Option<u64>,
    keyframe_interval_ms: u64,
    chunks: VecDeque<MediaChunk>,
}

impl Transmuxer {
    /// Creates a transmuxer that cuts a fragment at each keyframe and after `fragment_duration`.
    pub fn new(fragment_duration: Duration) -> Self {
        Self {
            fragment_duration_ms: fragment_duration.as_millis() as u64,
            ..Self::default()
        }
    }

    /// Adds a tag that arrived at `now`. Unknown packet types and additional tracks are ignored.
    pub fn push_tag(&mut self, tag: Tag, now: Instant) -> Result<(), TransmuxError> {
        match flv::parse_tag(tag.kind, tag.body)? {
            Packet::VideoConfig(data) => self.set_video_config(VideoConfig::parse(&data)?),
            Packet::AudioConfig(data) => self.set_audio_config(AudioConfig::parse(data)?),
            Packet::VideoFrame(frame) => self.push_video_frame(frame, tag.timestamp_ms, now),
            Packet::AudioFrame(data) => self.push_audio_frame(data, tag.timestamp_ms, now),
            Packet::Ignored => Ok(()),
        }
    }

    /// Emits every pending frame, for when the encoder pauses or disconnects.
    pub fn flush(&mut self) -> Result<(), TransmuxError> {
        self.cut_fragment(self.video.samples.len())
    }

    /// Returns the next finished chunk.
    pub fn poll_chunk(&mut self) -> Option<MediaChunk> {
        self.chunks.pop_front()
    }

    /// Returns the current format of the stream.
    pub fn get_format(&self) -> StreamFormat {
        StreamFormat {
            resolution: self
                .video
                .config
                .as_ref()
                .map(|config| (config.width, config.height)),
            keyframe_interval: Duration::from_millis(self.keyframe_interval_ms),
        }
    }

    fn set_video_config(&mut self, config: VideoConfig) -> Result<(), TransmuxError> {
        if self.video.config.as_ref() != Some(&config) {
            if self.video.config.is_some() {
                self.flush()?;
            }
            self.video.config = Some(config);
            self.is_waiting_for_keyframe = true;
        }
        Ok(())
    }

    fn set_audio_config(&mut self, config: AudioConfig) -> Result<(), TransmuxError> {
        if self
            .audio
            .config
            .as_ref()
            .is_some_and(|current| *current != config)
        {
            self.flush()?;
            self.audio = Track::default();
        }
        self.audio.config = Some(config);
        Ok(())
    }

    fn push_video_frame(
        &mut self,
        mut frame: VideoFrame,
        timestamp_ms: u32,
        now: Instant,
    ) -> Result<(), TransmuxError> {
        let time_ms = self.timeline.map_timestamp(timestamp_ms);
        let Some(config) = &self.video.config else {
            return Ok(());
        };
        if self.is_waiting_for_keyframe && !frame.is_keyframe {
            return Ok(());
        }
        let mut keyframe_config = None;
        if frame.is_keyframe {
            let (config, data) = config.reconcile_keyframe(frame.data)?;
            (keyframe_config, frame.data) = (Some(config), data);
        }
        let decode_time = self.video.clock.assign_time(time_ms);
        let pending_ms = self.video.end_samples_at(decode_time);
        if frame.is_keyframe || pending_ms >= self.fragment_duration_ms || self.video.is_full() {
            self.flush()?;
        }
        if keyframe_config.is_some() {
            self.video.config = keyframe_config;
            self.is_waiting_for_keyframe = false;
        }
        self.update_keyframe_interval(decode_time, frame.is_keyframe);
        self.video.samples.push(Sample {
            data: frame.data,
            decode_time,
            duration: self.video.clock.get_frame_duration(),
            composition_offset: frame.composition_offset_ms,
            is_sync: frame.is_keyframe,
            received_at: now,
        });
        Ok(())
    }

    fn push_audio_frame(
        &mut self,
        data: Bytes,
        timestamp_ms: u32,
        now: Instant,
    ) -> Result<(), TransmuxError> {
        let time_ms = self.timeline.map_timestamp(timestamp_ms);
        let Some(config) = &self.audio.config else {
            return Ok(());
        };
        let (sample_rate, duration) = (config.sample_rate, config.samples_per_frame.into());
        let decode_time = self.audio.clock.assign_time(time_ms, sample_rate, duration);
        let pending_ms = self.audio.end_samples_at(decode_time) * 1000 / u64::from(sample_rate);
        // With video, its frames drive the cuts, unless the frame rate is very low.
        let factor = if self.video.config.is_some() { 2 } else { 1 };
        if self.is_waiting_for_keyframe {
            if self.audio.samples.len() >= MAX_LEADING_AUDIO_FRAMES || self.audio.is_full() {
                self.audio.samples.remove(0);
            }
        } else if pending_ms >= factor * self.fragment_duration_ms || self.audio.is_full() {
            // The newest video frame stays until its duration is known: after a frame whose
            // duration is too short, browsers discard video up to the next keyframe.
            self.cut_fragment(self.video.samples.len().saturating_sub(1))?;
        }
        self.audio.samples.push(Sample {
            data,
            decode_time,
            duration,
            composition_offset: 0,
            is_sync: true,
            received_at: now,
        });
        Ok(())
    }

    /// Emits the oldest `video_sample_count` video samples and all pending audio.
    fn cut_fragment(&mut self, video_sample_count: usize) -> Result<(), TransmuxError> {
        if self.is_waiting_for_keyframe {
            return Ok(());
        }
        // The first chunk must hold the first keyframe.
        let video_sample_count = match self.fragment_count {
            0 => self.video.samples.len(),
            _ => video_sample_count,
        };
        let video: Vec<Sample> = self.video.samples.drain(..video_sample_count).collect();
        let mut audio = std::mem::take(&mut self.audio.samples);
        let is_keyframe = match self.video.config {
            Some(_) => video.first().is_some_and(|sample| sample.is_sync),
            None => self.select_audio_keyframe(&audio),
        };
        if is_keyframe {
            self.init = mp4::encode_init(self.video.config.as_ref(), self.audio.config.as_ref())?;
            self.init_audio_config = self.audio.config.clone();
        } else if self.init_audio_config != self.audio.config {
            // The audio is undecodable until a keyframe announces its configuration.
            audio.clear();
        }
        let arrivals = video.iter().chain(&audio).map(|sample| sample.received_at);
        let Some(captured_at) = arrivals.min() else {
            return Ok(());
        };
        let media_time_ms = match (video.first(), audio.first().zip(self.audio.config.as_ref())) {
            (None, Some((sample, config))) => {
                sample.decode_time * 1000 / u64::from(config.sample_rate)
            }
            (sample, _) => sample.map_or(0, |sample| sample.decode_time),
        };
        self.fragment_count += 1;
        let tracks = [
            (mp4::VIDEO_TRACK_ID, &video[..]),
            (mp4::AUDIO_TRACK_ID, &audio[..]),
        ];
        self.chunks.push_back(MediaChunk {
            data: mp4::encode_fragment(self.fragment_count as u32, tracks)?,
            init: self.init.clone(),
            is_keyframe,
            is_discontinuity: self.fragment_count == 1,
            captured_at,
            media_time: Duration::from_millis(media_time_ms),
        });
        Ok(())
    }

    /// Decides whether a fragment of an audio-only stream is announced as a keyframe.
    fn select_audio_keyframe(&mut self, samples: &[Sample]) -> bool {
        let (Some(first), Some(config)) = (samples.first(), &self.audio.config) else {
            return false;
        };
        let time_ms = first.decode_time * 1000 / u64::from(config.sample_rate);
        let is_keyframe = self.init_audio_config != self.audio.config
            || self
                .last_keyframe_ms
                .is_none_or(|last| time_ms >= last + AUDIO_ONLY_KEYFRAME_INTERVAL_MS);
        self.update_keyframe_interval(time_ms, is_keyframe);
        is_keyframe
    }

    fn update_keyframe_interval(&mut self, time_ms: u64, is_keyframe: bool) {
        let elapsed_ms = time_ms.saturating_sub(self.last_keyframe_ms.unwrap_or(time_ms));
        if is_keyframe || elapsed_ms > self.keyframe_interval_ms {
            self.keyframe_interval_ms = elapsed_ms;
        }
        if is_keyframe {
            self.last_keyframe_ms = Some(time_ms);
        }
    }
}

/// The configuration and pending samples of one track.
#[derive(Debug)]
struct Track<Config, Clock> {
    config: Option<Config>,
    clock: Clock,
    samples: Vec<Sample>,
}

impl<Config, Clock: Default> Default for Track<Config, Clock> {
    fn default() -> Self {
        Self {
            config: None,
            clock: Clock::default(),
            samples: Vec::new(),
        }
    }
}

impl<Config, Clock> Track<Config, Clock> {
    /// Makes the newest sample last until `time`, and returns the duration of all pending samples.
    fn end_samples_at(&mut self, time: u64) -> u64 {
        if let Some(last) = self.samples.last_mut() {
            last.duration = time - last.decode_time;
        }
        self.samples
            .first()
            .map_or(0, |first| time - first.decode_time)
    }

    fn is_full(&self) -> bool {
        mp4::get_total_size(&self.samples) >= MAX_PENDING_SIZE
    }
}
