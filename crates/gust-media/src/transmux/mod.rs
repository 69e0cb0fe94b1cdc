//! Converts an encoder's frames to fragmented MP4, without transcoding and without I/O.
//!
//! ```text
//! frame -> lookahead -> video, audio (samples) -> timeline -> interleaver -> fragmenter (cuts) -> renditions
//! ```

mod access_unit;
mod appearance;
mod audio;
mod av1;
mod colour_info;
mod flv;
mod format;
mod fragmenter;
mod frame;
mod h264;
mod hevc;
mod interleaver;
mod keyframe;
mod lookahead;
mod nal;
mod opus;
mod picture;
mod picture_timer;
mod renditions;
mod report;
mod timeline;
mod timing;
mod video;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::aac::AacConfig;
use crate::mp4::{Run, encode_fragment};
pub use access_unit::{PictureStart, UnitClassifier, UnitRole};
pub use appearance::{Appearance, Overrides};
use audio::AudioParser;
pub use flv::{Tag, parse_tag, unwrap_flv_timestamp};
use format::{TrackFormat, VIDEO_TRACK_ID, encode_formats};
use fragmenter::Fragmenter;
pub use fragmenter::{STILL_TIMEOUT, StreamFormat};
pub use frame::{Codec, Content, Frame, TrackKind};
use interleaver::{Interleaver, Media, TimedMedia};
use keyframe::KeyframeScheduler;
use lookahead::Lookahead;
pub use nal::convert_start_codes;
pub use opus::get_opus_duration;
use picture::{PictureKind, TimedPicture};
pub use renditions::{
    DEFAULT_RENDITION_TIMEOUT, MediaChunk, PROCESS_TIMEOUT_FACTOR, TRANSCODER_QUEUE_CAPACITY,
    compute_target_rate,
};
use renditions::{RenditionMuxer, TrackSource};
use report::Warnings;
pub use report::{TransmuxError, TransmuxWarning};
use timeline::Timeline;
use video::VideoParser;

/// By the sampling frequency index of AAC.
pub const AAC_SAMPLE_RATES: [u32; 13] = crate::aac::SAMPLE_RATES;
/// Most renditions that a transcoder may add.
pub const MAX_TRANSCODED_COUNT: usize = renditions::MAX_SECONDARY_COUNT;

/// Frames that wait for a late sequence header: about one second.
const MAX_WAITING_FRAMES: usize = 40;
const MAX_WAITING_SIZE: usize = 16 << 20;
/// The track that Enhanced RTMP recommends as the default.
const DEFAULT_TRACK_ID: u8 = 0;

/// Transmuxes one encoder connection. After each call that takes input, call
/// [`poll_chunk`](Self::poll_chunk) and [`poll_warning`](Self::poll_warning) until they return `None`.
#[derive(Debug, Default)]
pub struct Transmuxer {
    video: VideoParser,
    audio: AudioParser,
    /// By [`TrackKind`]: the main track, which is the first to arrive. For audio, the default track replaces it.
    track_ids: [Option<u8>; 2],
    /// By [`TrackKind`]: frames whose decoder configuration has not arrived.
    waiting_frames: [Vec<Arrival>; 2],
    /// By [`TrackKind`]: a frame that arrived before its time, and waits for its successor.
    early_arrivals: [Option<Arrival>; 2],
    skipped_picture_count: usize,
    /// When the newest picture of the main track arrived.
    picture_received_at: Option<Instant>,
    keyframes: KeyframeScheduler,
    lookahead: Lookahead,
    timeline: Timeline,
    interleaver: Interleaver,
    /// The latest time at which all video waited for lagging audio to catch up.
    video_held_at: Option<Instant>,
    fragmenter: Fragmenter,
    secondary_parsers: BTreeMap<TrackSource, VideoParser>,
    /// Frames of further tracks that precede the first of the main track.
    early_frames: Vec<Arrival>,
    /// The heights that the source has exceeded, in that order, and the other configured ones.
    transcoded_heights: Vec<u16>,
    unreached_heights: Vec<u16>,
    source_pictures: VecDeque<SourcePicture>,
    muxer: RenditionMuxer,
    warnings: Warnings,
    /// That of a frame which a timeout has released. The next frame returns it.
    deferred_error: Option<TransmuxError>,
}

/// A picture of the main track, as input for a transcoder.
#[derive(Debug)]
pub struct SourcePicture {
    /// The initialization segment of the video alone.
    pub init: Bytes,
    /// A fragment with this picture.
    pub fragment: Bytes,
    /// That of its track.
    pub appearance: Appearance,
    /// Decoding can start here.
    pub is_sync: bool,
    /// The decode time.
    pub time_ms: u64,
    /// The presentation time.
    pub presented_at_ms: u64,
    /// It needs no earlier picture, and neither do those that follow it. A recovery point or an open group does.
    pub is_independent: bool,
    /// The renditions to produce.
    pub heights: Vec<u16>,
}

#[derive(Debug)]
struct Arrival {
    frame: Frame,
    received_at: Instant,
}

impl Transmuxer {
    /// Creates a transmuxer that cuts a fragment before each keyframe, and as soon as another picture
    /// would make it longer than `fragment_duration`.
    pub fn new(fragment_duration: Duration) -> Self {
        Self {
            fragmenter: Fragmenter::new(fragment_duration),
            ..Self::default()
        }
    }

    /// Makes the stream wait for transcoded renditions of these heights, from the first keyframe that is higher.
    pub fn configure_renditions(&mut self, heights: &[u16], timeout: Duration) {
        self.muxer.set_timeout(timeout);
        self.unreached_heights = heights.to_vec();
    }

    /// States that the timestamps of all tracks have one base, even if the tracks start seconds apart.
    pub fn declare_shared_clock(&mut self) {
        self.timeline.declare_shared_clock();
    }

    /// States that another stream follows, such as the next file of a playlist. Its clock may be another.
    pub fn declare_join(&mut self) -> Result<(), TransmuxError> {
        self.route_arrivals(None)?;
        self.timeline.declare_join();
        Ok(())
    }

    /// Returns whether to ask the encoder for a keyframe now: at the start, after a loss, and every 2 s.
    pub fn poll_keyframe_request(&mut self, now: Instant) -> bool {
        self.keyframes.poll_request(now)
    }

    /// Returns the next picture for the transcoders.
    pub fn poll_source_picture(&mut self) -> Option<SourcePicture> {
        self.source_pictures.pop_front()
    }

    /// Adds the output of the transcoder for `height`, which has the times of its input.
    pub fn push_transcoded(
        &mut self,
        height: u16,
        output: Result<(Frame, Overrides), String>,
        now: Instant,
    ) {
        let result = output.and_then(|(frame, overrides)| {
            let parser = self
                .secondary_parsers
                .entry(TrackSource::Transcoder(height));
            parser.or_default().set_overrides(overrides);
            let reference_ms = self.fragmenter.get_last_picture_ms().unwrap_or(0);
            let time_ms = unwrap_flv_timestamp(frame.timestamp_ms, reference_ms);
            let result =
                self.push_secondary(TrackSource::Transcoder(height), &frame, Some(time_ms));
            result.map_err(|error| error.to_string())
        });
        if let Err(cause) = result {
            self.warnings
                .add_warning(TransmuxWarning::TranscoderFailed(height, cause));
        }
        self.encode_cuts(Some(now));
    }

    /// Returns whether input should pause until the transcoders have caught up.
    pub fn is_backlogged(&self) -> bool {
        !self.transcoded_heights.is_empty() && self.muxer.is_backlogged()
    }

    /// Reports that the consumer of the chunks has blocked all input for `duration`.
    pub fn excuse_delay(&mut self, duration: Duration) {
        self.muxer.excuse_delay(duration);
    }

    /// Adds the frames of an FLV tag that arrived at `now`. A malformed tag is skipped with a warning.
    pub fn push_tag(&mut self, tag: Tag, now: Instant) -> Result<(), TransmuxError> {
        match parse_tag(&tag) {
            Ok(frames) => (frames.into_iter()).try_for_each(|frame| self.push_frame(frame, now)),
            Err(error) => error
                .into_warning(tag.kind)
                .map(|warning| self.add_warning(warning)),
        }
    }

    /// Adds a warning of the ingest protocol, unless it has been reported.
    pub fn add_warning(&mut self, warning: TransmuxWarning) {
        self.warnings.add_warning(warning);
    }

    /// Adds a frame that arrived at `now`. A malformed frame is skipped with a warning.
    pub fn push_frame(&mut self, frame: Frame, now: Instant) -> Result<(), TransmuxError> {
        let kind = frame.kind;
        if frame.follows_loss {
            self.add_warning(TransmuxWarning::LostData(kind.get_name()));
        }
        if !(frame.data.is_empty() && frame.content.is_coded()) {
            self.lookahead.push_arrival(Arrival {
                frame,
                received_at: now,
            });
        }
        let result = self.route_arrivals(Some(now));
        self.handle_timeout(now);
        if self.timeline.has_different_bases() {
            self.warnings
                .add_warning(TransmuxWarning::DifferentTimeBases);
        }
        if self.timeline.has_withheld_track(now) {
            self.warnings.add_warning(TransmuxWarning::WithheldTrack);
        }
        if let Some(kind) = self.interleaver.get_lagging_kind() {
            self.warnings
                .add_warning(TransmuxWarning::LaggingTrack(kind.get_name()));
        }
        if self.fragmenter.has_stuck_timestamps() {
            self.warnings.add_warning(TransmuxWarning::StuckTimestamps);
        }
        if self.fragmenter.has_sparse_audio() {
            self.warnings.add_warning(TransmuxWarning::SparseAudio);
        }
        result
    }

    /// Emits the frames that have waited too long for a successor. Call it while no frame arrives.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.deferred_error = self.route_arrivals(Some(now)).err();
        if self
            .picture_received_at
            .is_some_and(|instant| now >= instant + STILL_TIMEOUT)
        {
            self.push_waiting_pictures();
        }
        self.release_frames(Some(now));
        // The transcoders get no input meanwhile.
        let held_at = self.interleaver.is_realigning_video().then_some(now);
        if let Some(previous_at) = std::mem::replace(&mut self.video_held_at, held_at) {
            self.excuse_delay(now.saturating_duration_since(previous_at));
        }
        // The successor of a delayed picture has already arrived.
        if self.interleaver.get_lagging_kind() != Some(TrackKind::Audio) {
            self.fragmenter.handle_timeout(now);
        }
        // Further tracks are matched to the exact span of each cut.
        if !self.muxer.has_tracks() {
            self.fragmenter.cut_complete_fragment();
        }
        self.encode_cuts(Some(now));
    }

    /// Emits every pending frame, at the end of the stream.
    pub fn flush(&mut self) {
        if self.route_arrivals(None).is_err() {
            self.add_warning(TransmuxWarning::MalformedFrame("audio or video"));
        }
        for kind in [TrackKind::Audio, TrackKind::Video] {
            if let Some(early) = self.early_arrivals[kind as usize].take()
                && self.convert_arrival(kind, early).is_err()
            {
                (self.warnings).add_warning(TransmuxWarning::MalformedFrame(kind.get_name()));
            }
            if !self.waiting_frames[kind as usize].is_empty() {
                self.warnings
                    .add_warning(TransmuxWarning::MissingConfig(kind.get_name()));
            }
        }
        self.push_waiting_pictures();
        self.release_frames(None);
        self.fragmenter.flush();
        self.encode_cuts(None);
    }

    /// Returns the next finished chunk.
    pub fn poll_chunk(&mut self) -> Option<MediaChunk> {
        self.muxer.poll_chunk()
    }

    /// Returns the next warning for the streamer.
    pub fn poll_warning(&mut self) -> Option<TransmuxWarning> {
        self.warnings.poll_warning()
    }

    /// Returns the current format of the stream.
    pub fn get_format(&self) -> StreamFormat {
        self.fragmenter.get_format()
    }

    fn encode_cuts(&mut self, now: Option<Instant>) {
        while let Some(cut) = self.fragmenter.poll_cut() {
            let cut_at = now.unwrap_or(cut.captured_at);
            self.muxer.push_cut(cut, cut_at);
        }
        self.muxer.encode_cuts(now, &mut self.warnings);
    }

    fn push_secondary_arrival(&mut self, arrival: Arrival) -> Result<(), TransmuxError> {
        let time_ms = self
            .timeline
            .follow_video(arrival.frame.track_id, arrival.frame.timestamp_ms);
        if arrival.frame.content.is_coded()
            && time_ms.is_none()
            && self.early_frames.len() < MAX_WAITING_FRAMES
        {
            self.early_frames.push(arrival);
            return Ok(());
        }
        self.push_secondary(
            TrackSource::Encoder(arrival.frame.track_id),
            &arrival.frame,
            time_ms,
        )
    }

    fn push_secondary(
        &mut self,
        source: TrackSource,
        frame: &Frame,
        time_ms: Option<u64>,
    ) -> Result<(), TransmuxError> {
        let parser = self.secondary_parsers.entry(source).or_default();
        let mut pictures = parser.push_frame(frame, &mut self.warnings)?;
        pictures.retain(|picture| !picture.data.is_empty());
        if let Some(time_ms) = time_ms {
            let pictures = parser.time_pictures(pictures, time_ms, frame);
            self.muxer.push_pictures(source, pictures);
        }
        Ok(())
    }

    /// Queues the newest picture for the transcoders. A keyframe adds the renditions that are lower than it.
    fn queue_source_picture(&mut self) {
        let Some((format, time_ms, sample)) = self.fragmenter.get_newest_picture() else {
            return;
        };
        let Some(appearance) = format.appearance else {
            return;
        };
        self.unreached_heights.retain(|&height| {
            let is_lower = height < appearance.geometry.get_display_size().1;
            if !is_lower {
                self.warnings
                    .add_warning(TransmuxWarning::NeedlessRendition(height));
            } else if self.muxer.declare_track(TrackSource::Transcoder(height)) {
                self.transcoded_heights.push(height);
            }
            !is_lower
        });
        if self.transcoded_heights.is_empty() {
            return;
        }
        // A picture is queued again with each further slice, and replaces the incomplete one.
        self.source_pictures
            .pop_back_if(|previous| previous.time_ms == time_ms);
        let run = Run {
            track_id: VIDEO_TRACK_ID,
            start: time_ms,
            samples: vec![sample.clone()],
        };
        self.source_pictures.push_back(SourcePicture {
            init: encode_formats(Some(format), None),
            fragment: encode_fragment(1, &[run]),
            appearance,
            is_sync: sample.is_sync,
            time_ms,
            presented_at_ms: time_ms.saturating_add_signed(sample.composition_offset.into()),
            is_independent: sample.is_sync && nal::is_idr(Codec(appearance.codec), &sample.data),
            heights: self.transcoded_heights.clone(),
        });
    }

    /// Routes the frames that need not wait in the lookahead, or without `now` all.
    fn route_arrivals(&mut self, now: Option<Instant>) -> Result<(), TransmuxError> {
        self.deferred_error.take().map_or(Ok(()), Err)?;
        while let Some(Arrival { frame, received_at }) = self.lookahead.get_oldest_arrival() {
            // A frame of either track must not establish a new clock ahead of one that waits for its successor.
            let is_main = self.track_ids[frame.kind as usize].is_none_or(|id| id == frame.track_id);
            let received_at = *received_at;
            for kind in [TrackKind::Audio, TrackKind::Video] {
                if let Some(early) = self.early_arrivals[kind as usize].take_if(|_| is_main)
                    && let Err(error) = self.convert_arrival(
                        kind,
                        Arrival {
                            received_at,
                            ..early
                        },
                    )
                {
                    self.add_warning(error.into_warning(kind)?);
                }
            }
            let Some(arrival) =
                (self.lookahead).poll_arrival(&mut self.timeline, self.track_ids, now)
            else {
                break;
            };
            let kind = arrival.frame.kind;
            if let Err(error) = self.route_arrival(arrival) {
                self.add_warning(error.into_warning(kind)?);
            }
        }
        Ok(())
    }

    fn route_arrival(&mut self, arrival: Arrival) -> Result<(), TransmuxError> {
        let Frame { kind, track_id, .. } = arrival.frame;
        if (kind, track_id) == (TrackKind::Audio, DEFAULT_TRACK_ID) {
            self.select_default_audio();
        }
        if *self.track_ids[kind as usize].get_or_insert(track_id) != track_id {
            if kind == TrackKind::Video && self.muxer.declare_track(TrackSource::Encoder(track_id))
            {
                return self.push_secondary_arrival(arrival);
            }
            self.warnings
                .add_warning(TransmuxWarning::ExtraTrack(kind.get_name(), track_id));
            return Ok(());
        }
        let is_coded = arrival.frame.content.is_coded();
        if is_coded
            && (self.timeline).is_early(kind, arrival.frame.timestamp_ms, arrival.received_at)
        {
            self.early_arrivals[kind as usize] = Some(arrival);
            return Ok(());
        }
        self.convert_arrival(kind, arrival)
    }

    fn select_default_audio(&mut self) {
        let index = TrackKind::Audio as usize;
        if let Some(track_id) = self.track_ids[index].take_if(|id| *id != DEFAULT_TRACK_ID) {
            (self.warnings).add_warning(TransmuxWarning::ExtraTrack("audio", track_id));
            (
                self.audio,
                self.waiting_frames[index],
                self.early_arrivals[index],
            ) = Default::default();
        }
    }

    fn convert_arrival(&mut self, kind: TrackKind, arrival: Arrival) -> Result<(), TransmuxError> {
        let is_config = !arrival.frame.content.is_coded();
        if self.convert_frame(kind, &arrival)? {
            return match is_config {
                true => self.convert_waiting_frames(kind),
                false => Ok(()),
            };
        }
        let waiting_frames = &mut self.waiting_frames[kind as usize];
        waiting_frames.push(arrival);
        let size: usize = waiting_frames
            .iter()
            .map(|arrival| arrival.frame.data.len())
            .sum();
        if let [first, .., last] = &waiting_frames[..]
            && (waiting_frames.len() >= MAX_WAITING_FRAMES || size > MAX_WAITING_SIZE)
        {
            if last.frame.codec == Codec::AAC {
                let span_ms = last
                    .frame
                    .timestamp_ms
                    .wrapping_sub(first.frame.timestamp_ms);
                let interval_ms = f64::from(span_ms) / (waiting_frames.len() - 1) as f64;
                self.audio
                    .guess_aac_config(&last.frame.data, interval_ms, &mut self.warnings)?;
                return self.convert_waiting_frames(kind);
            }
            self.warnings
                .add_warning(TransmuxWarning::MissingConfig(kind.get_name()));
            waiting_frames.clear();
        }
        Ok(())
    }

    fn convert_waiting_frames(&mut self, kind: TrackKind) -> Result<(), TransmuxError> {
        for arrival in std::mem::take(&mut self.waiting_frames[kind as usize]) {
            if !self.convert_frame(kind, &arrival)? {
                self.waiting_frames[kind as usize].push(arrival);
            }
        }
        Ok(())
    }

    /// Returns `false` if the frame needs a decoder configuration that has not arrived.
    fn convert_frame(&mut self, kind: TrackKind, arrival: &Arrival) -> Result<bool, TransmuxError> {
        match kind {
            TrackKind::Video => self.convert_video(arrival),
            TrackKind::Audio => self.convert_audio(arrival),
        }
    }

    fn convert_video(&mut self, arrival: &Arrival) -> Result<bool, TransmuxError> {
        if arrival.frame.content.is_coded() {
            self.keyframes.record_frame(arrival.frame.follows_loss);
        }
        let pictures = self.video.push_frame(&arrival.frame, &mut self.warnings)?;
        if pictures
            .iter()
            .any(|picture| picture.kind == PictureKind::Unconfigured)
        {
            self.fragmenter.record_skipped_picture();
            return Ok(false);
        }
        if pictures.is_empty() {
            if !self.fragmenter.has_picture() {
                self.fragmenter
                    .declare_video(self.video.get_declared_format());
            }
            return Ok(true);
        }
        self.waiting_frames[TrackKind::Video as usize].clear();
        let now = *self.picture_received_at.insert(arrival.received_at);
        let time_ms = match arrival.frame.has_timestamp {
            true => {
                (self.timeline).map_timestamp(TrackKind::Video, arrival.frame.timestamp_ms, now)
            }
            false => 0,
        };
        self.timeline.record_presentation(&arrival.frame);
        let pictures = self.video.time_pictures(pictures, time_ms, &arrival.frame);
        self.push_pictures(pictures, now);
        if self.fragmenter.has_picture() {
            for arrival in std::mem::take(&mut self.early_frames) {
                self.push_secondary_arrival(arrival)?;
            }
        }
        Ok(true)
    }

    /// Stops waiting for the timestamp that follows a message of several pictures.
    fn push_waiting_pictures(&mut self) {
        for (&source, parser) in &mut self.secondary_parsers {
            self.muxer.push_pictures(source, parser.take_waiting());
        }
        if let Some(received_at) = self.picture_received_at.take() {
            let pictures = self.video.take_waiting();
            self.push_pictures(pictures, received_at);
        }
    }

    fn push_pictures(&mut self, pictures: Vec<TimedPicture>, received_at: Instant) {
        for timed in pictures {
            self.keyframes.record_picture(&timed);
            self.push_media(
                Media::Video(timed.picture, timed.offset_ms),
                timed.time_ms,
                received_at,
            );
        }
    }

    fn convert_audio(&mut self, arrival: &Arrival) -> Result<bool, TransmuxError> {
        let Some(samples) = self.audio.push_frame(&arrival.frame, &mut self.warnings)? else {
            return Ok(false);
        };
        let (Some(format), now) = (self.audio.get_format(), arrival.received_at) else {
            return Ok(true);
        };
        if !samples.is_empty() {
            let time_ms =
                self.timeline
                    .map_timestamp(TrackKind::Audio, arrival.frame.timestamp_ms, now);
            self.push_media(Media::Audio(format.clone(), samples), time_ms, now);
        } else if self.interleaver.get_lagging_kind().is_none() {
            self.fragmenter.set_audio_format(format);
        }
        Ok(true)
    }

    fn push_media(&mut self, media: Media, time_ms: u64, received_at: Instant) {
        self.interleaver.push_frame(TimedMedia {
            media,
            time_ms,
            received_at,
        });
        self.release_frames(Some(received_at));
    }

    fn release_frames(&mut self, now: Option<Instant>) {
        while let Some(frame) = self.interleaver.poll_frame(now) {
            let has_started = self.fragmenter.has_picture();
            match frame.media {
                Media::Audio(format, samples) => {
                    self.fragmenter.set_audio_format(&format);
                    self.fragmenter
                        .push_audio(samples, frame.time_ms, frame.received_at);
                }
                Media::Video(picture, offset_ms)
                    if has_started || matches!(picture.kind, PictureKind::Sync(_)) =>
                {
                    self.fragmenter.push_picture(
                        picture,
                        frame.time_ms,
                        offset_ms,
                        frame.received_at,
                    );
                    self.queue_source_picture();
                }
                Media::Video(..) => {
                    self.fragmenter.record_skipped_picture();
                    self.skipped_picture_count += 1;
                    if self.skipped_picture_count == MAX_WAITING_FRAMES {
                        self.warnings.add_warning(TransmuxWarning::MissingKeyframe);
                    }
                }
            }
        }
    }
}

/// Returns the initialization segment of H.264 with `parameter_sets`, and of AAC with the `AudioSpecificConfig`
/// `aac_config`.
pub(crate) fn encode_default_init(
    parameter_sets: &[Bytes],
    aac_config: &[u8],
) -> Result<Bytes, TransmuxError> {
    let video = h264::H264Parser::default().build_format(parameter_sets, &Overrides::default())?;
    let config =
        AacConfig::parse(aac_config).ok_or(TransmuxError::InvalidConfig("AAC configuration"))?;
    let audio = TrackFormat::from_aac(&config, aac_config)?;
    Ok(encode_formats(Some(&video), Some(&audio)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transcoder_is_not_late_while_its_input_waits_for_lagging_audio() {
        let arguments = "-v error -f lavfi -i testsrc2=s=64x64 -f lavfi -i sine -t 9 -c:v libx264 -bf 0 -c:a aac -f flv -";
        let output = std::process::Command::new("ffmpeg")
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let mut file = Bytes::from(output.stdout).slice(13..);
        let mut tags = Vec::from_iter(std::iter::from_fn(|| Tag::take_from(&mut file)));
        let get_arrival_ms =
            |tag: &Tag| tag.timestamp_ms + 3000 * u32::from(tag.kind == TrackKind::Audio);
        tags.sort_by_key(get_arrival_ms);
        let (mut transmuxer, start) = (Transmuxer::new(Duration::from_millis(200)), Instant::now());
        transmuxer.configure_renditions(&[32], DEFAULT_RENDITION_TIMEOUT);
        // The transcoder returns each picture once it has been given seven more.
        let video = tags.iter().filter(|tag| tag.kind == TrackKind::Video);
        let mut outputs = std::iter::repeat_n(None, 6).chain(video.map(Some));
        for tag in tags.iter().filter(|tag| get_arrival_ms(tag) < 9000) {
            let now = start + Duration::from_millis(get_arrival_ms(tag).into());
            transmuxer.push_tag(tag.clone(), now).unwrap();
            while transmuxer.poll_source_picture().is_some() {
                for frame in outputs
                    .next()
                    .flatten()
                    .into_iter()
                    .flat_map(|tag| parse_tag(tag).unwrap())
                {
                    transmuxer.push_transcoded(32, Ok((frame, Overrides::default())), now);
                }
            }
        }
        let warnings = Vec::from_iter(std::iter::from_fn(|| transmuxer.poll_warning()));
        assert_eq!(warnings, [TransmuxWarning::LaggingTrack("audio")]);
    }
}
