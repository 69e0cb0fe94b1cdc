//! Cuts the samples of one video and one audio track into fragments.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::format::{AUDIO_TRACK_ID, TrackFormat, VIDEO_TRACK_ID};
use super::picture::{Picture, PictureKind};
use super::timing::{AudioClock, FallbackClock, VideoClock};
use crate::mp4::{Run, Sample};

/// The newest picture is published this long after its arrival, even if none has followed.
pub const STILL_TIMEOUT: Duration = Duration::from_millis(400);
/// A fragment is cut early at this size: 200 ms at 160 Mbit/s.
const MAX_PENDING_SIZE: usize = 4 << 20;
/// The first fragment waits this long for a second track, so that a pipe declares it instead of a placeholder.
const SECOND_TRACK_TIMEOUT_MS: u64 = 1000;
/// Audio decodes from any frame, but each keyframe chunk repeats the codec init.
const AUDIO_ONLY_KEYFRAME_INTERVAL_MS: u64 = 1000;
/// After this much audio without a picture, new viewers start with the audio alone.
const VIDEO_TIMEOUT_MS: u64 = 30_000;

/// The samples of one fragment.
#[derive(Debug)]
pub(super) struct Cut {
    /// Counts from 1.
    pub sequence_number: u32,
    pub video: Option<Run>,
    pub audio: Option<Run>,
    /// The formats change only at a keyframe.
    pub video_format: Option<TrackFormat>,
    pub audio_format: Option<TrackFormat>,
    pub is_keyframe: bool,
    pub captured_at: Instant,
    pub media_time: Duration,
}

impl Cut {
    /// Returns whether its first picture is a sync picture.
    pub fn has_sync_picture(&self) -> bool {
        self.video
            .as_ref()
            .is_some_and(|run| run.samples[0].is_sync)
    }
}

/// What the encoder is sending, for status displays.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StreamFormat {
    /// The displayed width and height, if there is video.
    pub resolution: Option<(u16, u16)>,
    /// Media time between the last two keyframes, or since the last one if that is longer.
    pub keyframe_interval: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Fragmenter {
    fragment_duration_ms: u64,
    video: PendingTrack,
    video_clock: VideoClock,
    fallback_clock: FallbackClock,
    audio: PendingTrack,
    audio_clock: AudioClock,
    /// The formats of the last cut.
    formats: [Option<TrackFormat>; 2],
    fragment_count: u64,
    last_picture_ms: Option<u64>,
    last_keyframe_ms: Option<u64>,
    keyframe_interval_ms: u64,
    cuts: VecDeque<Cut>,
}

impl Fragmenter {
    pub fn new(fragment_duration: Duration) -> Self {
        Self {
            fragment_duration_ms: fragment_duration.as_millis() as u64,
            ..Self::default()
        }
    }

    pub fn poll_cut(&mut self) -> Option<Cut> {
        self.cuts.pop_front()
    }

    pub fn get_format(&self) -> StreamFormat {
        StreamFormat {
            resolution: self
                .video
                .format
                .as_ref()
                .and_then(TrackFormat::get_resolution),
            keyframe_interval: Duration::from_millis(self.keyframe_interval_ms),
        }
    }

    pub fn get_last_picture_ms(&self) -> Option<u64> {
        self.last_picture_ms
    }

    pub fn has_stuck_timestamps(&self) -> bool {
        self.fallback_clock.is_stuck()
    }

    pub fn has_sparse_audio(&self) -> bool {
        self.audio_clock.is_sparse()
    }

    pub fn has_picture(&self) -> bool {
        self.last_picture_ms.is_some()
    }

    /// Returns the format, the decode time and the sample of the picture that was pushed last.
    pub fn get_newest_picture(&self) -> Option<(&TrackFormat, u64, &Sample)> {
        let newest = self.video.samples.last()?;
        Some((
            self.video.format.as_ref()?,
            newest.decode_time,
            &newest.sample,
        ))
    }

    /// Declares a video track whose first keyframe has not arrived.
    pub fn declare_video(&mut self, format: Option<TrackFormat>) {
        self.video.format = format;
    }

    pub fn set_audio_format(&mut self, format: &TrackFormat) {
        if self
            .audio
            .format
            .as_ref()
            .is_some_and(|current| current != format)
        {
            if !self.audio.samples.is_empty() {
                self.cut_before_newest_picture();
            }
            self.audio_clock = AudioClock::default();
        }
        self.audio.format = Some(format.clone());
    }

    /// Adds a picture. The first must be a sync picture.
    pub fn push_picture(&mut self, picture: Picture, time_ms: u64, offset_ms: i32, now: Instant) {
        if picture.kind == PictureKind::Continuation
            && self.video.extend_newest_sample(&picture.data)
        {
            return;
        }
        let is_bidirectional = picture.kind
            == PictureKind::Dependent {
                is_bidirectional: true,
            };
        let time_ms = self.fallback_clock.correct_time(time_ms, now);
        let (time, composition_offset) =
            self.video_clock
                .assign_time(time_ms, offset_ms, is_bidirectional);
        let pending_ms = self.video.end_samples_at(time);
        let is_sync = matches!(picture.kind, PictureKind::Sync(_));
        // Audio that precedes the first picture shares its fragment.
        if (is_sync && self.has_picture())
            || pending_ms >= self.get_cut_duration_ms()
            || self.video.is_full()
        {
            self.flush();
        }
        if let PictureKind::Sync(format) = picture.kind {
            self.video.format = Some(format);
        }
        self.last_picture_ms = Some(time);
        self.update_keyframe_interval(time, is_sync);
        let duration = self.video_clock.get_frame_duration() as u32;
        let sample = Sample {
            data: picture.data.into(),
            duration,
            composition_offset,
            is_sync,
            is_still: false,
        };
        self.video.push_sample(sample, time, now);
    }

    /// Adds the consecutive frames of one message, in the format that was last set.
    pub fn push_audio(&mut self, samples: Vec<Sample>, time_ms: u64, now: Instant) {
        let Some(sample_rate) = self.audio.format.as_ref().map(|format| format.timescale) else {
            return;
        };
        let mut stated_time = time_ms * u64::from(sample_rate) / 1000;
        for sample in samples {
            let time =
                self.audio_clock
                    .assign_time(stated_time, sample_rate, sample.duration.into());
            self.fallback_clock
                .record_audio(time * 1000 / u64::from(sample_rate), now);
            stated_time += u64::from(sample.duration);
            // After a hole, the frame starts a new run: a long sample would hide the hole.
            let follows_hole = self.audio.get_end().is_some_and(|end| time > end);
            let pending_ms = if follows_hole {
                u64::MAX
            } else {
                self.audio.end_samples_at(time) * 1000 / u64::from(sample_rate)
            };
            // While pictures are pending, they drive the cuts.
            let margin_ms = if self.video.samples.is_empty() {
                0
            } else {
                self.fragment_duration_ms
            };
            if pending_ms >= self.get_cut_duration_ms() + margin_ms || self.audio.is_full() {
                self.cut_before_newest_picture();
            }
            self.audio.push_sample(sample, time, now);
        }
    }

    /// Emits the pending samples if a picture, or audio without pictures, has had no successor for
    /// [`STILL_TIMEOUT`].
    pub fn handle_timeout(&mut self, now: Instant) {
        let is_overdue = |pending: &PendingSample| {
            now.saturating_duration_since(pending.received_at) >= STILL_TIMEOUT
        };
        if self
            .video
            .samples
            .last()
            .or(self.audio.samples.last())
            .is_some_and(is_overdue)
        {
            if let Some(newest) = self.video.samples.last_mut() {
                newest.sample.is_still = true;
            }
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.cut_fragment(self.video.samples.len());
    }

    fn get_cut_duration_ms(&self) -> u64 {
        let has_both_tracks = self.video.format.is_some() && self.audio.format.is_some();
        match self.fragment_count == 0 && !has_both_tracks {
            true => self.fragment_duration_ms.max(SECOND_TRACK_TIMEOUT_MS),
            false => self.fragment_duration_ms,
        }
    }

    /// The newest picture stays until its duration is known: after a picture whose duration is too
    /// short, browsers discard video up to the next keyframe.
    fn cut_before_newest_picture(&mut self) {
        self.cut_fragment(self.video.samples.len().saturating_sub(1));
    }

    /// Emits the oldest `picture_count` pictures and all pending audio.
    fn cut_fragment(&mut self, picture_count: usize) {
        let video = self.video.take_run(VIDEO_TRACK_ID, picture_count);
        let audio = self
            .audio
            .take_run(AUDIO_TRACK_ID, self.audio.samples.len());
        let Some(captured_at) = video
            .iter()
            .chain(&audio)
            .map(|&(_, received_at)| received_at)
            .min()
        else {
            return;
        };
        let formats = [self.video.format.clone(), self.audio.format.clone()];
        let is_keyframe = match (&video, &audio) {
            (Some((run, _)), _) => run.samples[0].is_sync,
            (None, run) => run
                .as_ref()
                .is_some_and(|(run, _)| self.select_audio_keyframe(run)),
        } || formats != self.formats;
        self.formats = formats.clone();
        self.fragment_count += 1;
        let ([video_format, audio_format], [video, audio]) =
            (formats, [video, audio].map(|run| run.map(|(run, _)| run)));
        let media_time_ms = video
            .as_ref()
            .or(audio.as_ref())
            .map_or(0, |run| self.convert_start_to_ms(run));
        self.cuts.push_back(Cut {
            sequence_number: self.fragment_count as u32,
            video,
            audio,
            video_format,
            audio_format,
            is_keyframe,
            captured_at,
            media_time: Duration::from_millis(media_time_ms),
        });
    }

    /// Decides whether a fragment without a picture is announced as a keyframe.
    fn select_audio_keyframe(&mut self, run: &Run) -> bool {
        let time_ms = self.convert_start_to_ms(run);
        let has_passed = |last_ms: Option<u64>, duration_ms| {
            last_ms.is_none_or(|last_ms| time_ms >= last_ms + duration_ms)
        };
        let is_keyframe = has_passed(self.last_picture_ms, VIDEO_TIMEOUT_MS)
            && has_passed(self.last_keyframe_ms, AUDIO_ONLY_KEYFRAME_INTERVAL_MS);
        self.update_keyframe_interval(time_ms, is_keyframe);
        is_keyframe
    }

    fn convert_start_to_ms(&self, run: &Run) -> u64 {
        let track = if run.track_id == VIDEO_TRACK_ID {
            &self.video
        } else {
            &self.audio
        };
        run.start * 1000 / u64::from(track.format.as_ref().map_or(1, |format| format.timescale))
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

#[derive(Debug, Default)]
struct PendingTrack {
    format: Option<TrackFormat>,
    samples: Vec<PendingSample>,
    size: usize,
}

#[derive(Debug)]
struct PendingSample {
    sample: Sample,
    decode_time: u64,
    received_at: Instant,
}

impl PendingTrack {
    fn push_sample(&mut self, sample: Sample, decode_time: u64, received_at: Instant) {
        self.size += size_of::<PendingSample>() + sample.data.len();
        self.samples.push(PendingSample {
            sample,
            decode_time,
            received_at,
        });
    }

    /// Returns `false` if there is no pending sample, or no space.
    fn extend_newest_sample(&mut self, data: &[u8]) -> bool {
        let is_full = self.is_full();
        let Some(newest) = self.samples.last_mut().filter(|_| !is_full) else {
            return false;
        };
        newest.sample.append_data(data);
        self.size += data.len();
        true
    }

    fn get_end(&self) -> Option<u64> {
        let newest = self.samples.last()?;
        Some(newest.decode_time + u64::from(newest.sample.duration))
    }

    /// Makes the newest sample last until `time`, and returns the duration of all pending samples.
    fn end_samples_at(&mut self, time: u64) -> u64 {
        if let Some(newest) = self.samples.last_mut() {
            newest.sample.duration = (time - newest.decode_time).try_into().unwrap_or(u32::MAX);
        }
        self.samples
            .first()
            .map_or(0, |first| time - first.decode_time)
    }

    fn is_full(&self) -> bool {
        self.size >= MAX_PENDING_SIZE
    }

    /// Removes the oldest `sample_count` samples, and returns them with the first one's arrival.
    fn take_run(&mut self, track_id: u32, sample_count: usize) -> Option<(Run, Instant)> {
        let &PendingSample {
            decode_time: start,
            received_at,
            ..
        } = self.samples[..sample_count].first()?;
        let samples = self
            .samples
            .drain(..sample_count)
            .map(|pending| pending.sample)
            .collect();
        let run = Run {
            track_id,
            start,
            samples,
        };
        self.size -= size_of::<PendingSample>() * sample_count + run.get_size();
        Some((run, received_at))
    }
}
