//! Converts FLV tags to fragmented MP4, without transcoding and without I/O.
//!
//! ```text
//! flv (packets) -> video, audio (samples) -> timing (one timeline) -> fragmenter (chunks)
//! ```

mod audio;
mod flv;
mod format;
mod fragmenter;
mod h264;
mod picture;
mod report;
mod timing;
mod video;

use std::time::{Duration, Instant};

use audio::AudioParser;
use flv::{Content, Packet};
pub use flv::{Tag, TagKind};
use fragmenter::Fragmenter;
pub(crate) use fragmenter::STILL_TIMEOUT;
pub use fragmenter::{MediaChunk, StreamFormat};
use picture::PictureKind;
use report::Warnings;
pub use report::{TransmuxError, TransmuxWarning};
use timing::Timeline;
use video::VideoParser;

/// Frames that wait for a late sequence header: about one second.
const MAX_WAITING_FRAMES: usize = 40;
const MAX_WAITING_SIZE: usize = 16 << 20;

/// Transmuxes one encoder connection. After each call that takes input, call
/// [`poll_chunk`](Self::poll_chunk) and [`poll_warning`](Self::poll_warning) until they return `None`.
#[derive(Debug, Default)]
pub struct Transmuxer {
    video: VideoParser,
    audio: AudioParser,
    /// By [`TagKind`]: the track that is carried, which is the first to arrive.
    track_ids: [Option<u8>; 2],
    /// By [`TagKind`]: frames whose decoder configuration has not arrived.
    waiting_frames: [Vec<Arrival>; 2],
    skipped_picture_count: usize,
    timeline: Timeline,
    fragmenter: Fragmenter,
    warnings: Warnings,
}

#[derive(Debug)]
struct Arrival {
    packet: Packet,
    timestamp_ms: u32,
    received_at: Instant,
}

impl Transmuxer {
    /// Creates a transmuxer that cuts a fragment at each keyframe and after `fragment_duration`.
    pub fn new(fragment_duration: Duration) -> Self {
        Self {
            fragmenter: Fragmenter::new(fragment_duration),
            ..Self::default()
        }
    }

    /// Adds a tag that arrived at `now`. A malformed tag is skipped with a warning.
    pub fn push_tag(&mut self, tag: Tag, now: Instant) -> Result<(), TransmuxError> {
        let result = flv::parse_tag(&tag).and_then(|packets| {
            packets.into_iter().try_for_each(|packet| {
                self.push_packet(
                    tag.kind,
                    Arrival {
                        packet,
                        timestamp_ms: tag.timestamp_ms,
                        received_at: now,
                    },
                )
            })
        });
        self.fragmenter.handle_timeout(now);
        if self.timeline.has_different_bases() {
            self.warnings
                .add_warning(TransmuxWarning::DifferentTimeBases);
        }
        if let Err(TransmuxError::Truncated(_)) = result {
            self.warnings
                .add_warning(TransmuxWarning::MalformedTag(get_kind_name(tag.kind)));
            return Ok(());
        }
        result
    }

    /// Emits the frames that have waited too long for a successor. Call it while no tag arrives.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.fragmenter.handle_timeout(now);
    }

    /// Emits every pending frame, at the end of the stream.
    pub fn flush(&mut self) {
        for kind in [TagKind::Audio, TagKind::Video] {
            if !self.waiting_frames[kind as usize].is_empty() {
                self.warnings
                    .add_warning(TransmuxWarning::MissingConfig(get_kind_name(kind)));
            }
        }
        self.fragmenter.flush();
    }

    /// Returns the next finished chunk.
    pub fn poll_chunk(&mut self) -> Option<MediaChunk> {
        self.fragmenter.poll_chunk()
    }

    /// Returns the next warning for the streamer.
    pub fn poll_warning(&mut self) -> Option<TransmuxWarning> {
        self.warnings.poll_warning()
    }

    /// Returns the current format of the stream.
    pub fn get_format(&self) -> StreamFormat {
        self.fragmenter.get_format()
    }

    fn push_packet(&mut self, kind: TagKind, arrival: Arrival) -> Result<(), TransmuxError> {
        let track_id = arrival.packet.track_id;
        if *self.track_ids[kind as usize].get_or_insert(track_id) != track_id {
            self.warnings
                .add_warning(TransmuxWarning::ExtraTrack(get_kind_name(kind), track_id));
            return Ok(());
        }
        let is_config = arrival.packet.content == Content::Config;
        if self.convert_packet(kind, &arrival)? {
            return match is_config {
                true => self.convert_waiting_frames(kind),
                false => Ok(()),
            };
        }
        let waiting_frames = &mut self.waiting_frames[kind as usize];
        waiting_frames.push(arrival);
        let size: usize = waiting_frames
            .iter()
            .map(|frame| frame.packet.data.len())
            .sum();
        if let [first, .., last] = &waiting_frames[..]
            && (waiting_frames.len() >= MAX_WAITING_FRAMES || size > MAX_WAITING_SIZE)
        {
            if &last.packet.codec == b"mp4a" {
                let span_ms = last.timestamp_ms.wrapping_sub(first.timestamp_ms);
                let interval_ms = f64::from(span_ms) / (waiting_frames.len() - 1) as f64;
                self.audio
                    .guess_aac_config(&last.packet.data, interval_ms, &mut self.warnings)?;
                return self.convert_waiting_frames(kind);
            }
            self.warnings
                .add_warning(TransmuxWarning::MissingConfig(get_kind_name(kind)));
            waiting_frames.clear();
        }
        Ok(())
    }

    fn convert_waiting_frames(&mut self, kind: TagKind) -> Result<(), TransmuxError> {
        for arrival in std::mem::take(&mut self.waiting_frames[kind as usize]) {
            if !self.convert_packet(kind, &arrival)? {
                self.waiting_frames[kind as usize].push(arrival);
            }
        }
        Ok(())
    }

    /// Returns `false` if the packet needs a decoder configuration that has not arrived.
    fn convert_packet(&mut self, kind: TagKind, arrival: &Arrival) -> Result<bool, TransmuxError> {
        match kind {
            TagKind::Video => self.convert_video(arrival),
            TagKind::Audio => self.convert_audio(arrival),
        }
    }

    fn convert_video(&mut self, arrival: &Arrival) -> Result<bool, TransmuxError> {
        let picture = self
            .video
            .push_packet(&arrival.packet, &mut self.warnings)?;
        let has_started = self.fragmenter.has_picture();
        let offset_ms = match (&picture.kind, arrival.packet.content) {
            (PictureKind::Unconfigured, _) => return Ok(false),
            (PictureKind::Absent, _) | (_, Content::Config) => {
                if !has_started {
                    self.fragmenter
                        .declare_video(self.video.get_declared_format());
                }
                return Ok(true);
            }
            (
                _,
                Content::Frame {
                    composition_offset_ms,
                    ..
                },
            ) => composition_offset_ms,
        };
        self.waiting_frames[TagKind::Video as usize].clear();
        let time_ms =
            self.timeline
                .map_timestamp(TagKind::Video, arrival.timestamp_ms, arrival.received_at);
        if has_started || matches!(picture.kind, PictureKind::Sync(_)) {
            self.fragmenter
                .push_picture(picture, time_ms, offset_ms, arrival.received_at);
        } else {
            self.skipped_picture_count += 1;
            if self.skipped_picture_count == MAX_WAITING_FRAMES {
                self.warnings.add_warning(TransmuxWarning::MissingKeyframe);
            }
        }
        Ok(true)
    }

    fn convert_audio(&mut self, arrival: &Arrival) -> Result<bool, TransmuxError> {
        let samples = self
            .audio
            .push_packet(&arrival.packet, &mut self.warnings)?;
        if let Some(format) = self.audio.get_format() {
            self.fragmenter.set_audio_format(format);
        }
        let Some(samples) = samples else {
            return Ok(false);
        };
        if !samples.is_empty() {
            let time_ms = self.timeline.map_timestamp(
                TagKind::Audio,
                arrival.timestamp_ms,
                arrival.received_at,
            );
            self.fragmenter
                .push_audio(samples, time_ms, arrival.received_at);
        }
        Ok(true)
    }
}

fn get_kind_name(kind: TagKind) -> &'static str {
    match kind {
        TagKind::Audio => "audio",
        TagKind::Video => "video",
    }
}
