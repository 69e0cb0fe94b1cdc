//! Cuts the samples of one video and one audio track into fragments.
//!
//! A fragment is complete once its last frame has arrived. The duration of that picture is then an estimate,
//! and a later fragment reports if it turns out to be a still. `journal/part-length.md` has the alternatives.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::format::{AUDIO_TRACK_ID, TrackFormat, VIDEO_TRACK_ID};
use super::frame::Codec;
use super::picture::{Picture, PictureKind};
use super::timing::{AudioClock, FallbackClock, VideoClock};
use crate::mp4::{Run, Sample};

/// The newest picture is a still once it has had no successor for this long.
pub const STILL_TIMEOUT: Duration = Duration::from_millis(400);
/// A fragment is cut early at this size: 200 ms at 160 Mbit/s.
const MAX_PENDING_SIZE: usize = 4 << 20;
/// The first fragment waits this long for a second track, so that a pipe declares it instead of a placeholder.
const SECOND_TRACK_TIMEOUT_MS: u64 = 1000;
/// It waits this long for a keyframe of video that was joined between two.
const FIRST_KEYFRAME_TIMEOUT_MS: u64 = 5000;
/// It lasts at least this long, since readers align the tracks, and ffmpeg the reordered pictures, by it.
const MIN_FIRST_DURATION_MS: u64 = 200;
/// While pictures arrive, audio waits for the next one for at least this long, so that it needs no fragments of
/// its own from 20 pictures a second on.
const MIN_AUDIO_TIMEOUT_MS: u64 = 70;
/// Timestamps and the frame duration are each rounded to 1 ms.
const ROUNDING_MARGIN_MS: u64 = 2;
/// A picture is taken to be whole once this many, and all, have come in one message each. It is taken to last as
/// long as the shortest of them: a duration that is too long would hide from a browser that B-frames are to come.
const STEP_COUNT: usize = 8;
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
    /// A video run without samples: the last picture of an earlier cut is a still.
    pub still_marker: Option<Run>,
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
    /// When that picture arrived, until it is a still.
    picture_received_at: Option<Instant>,
    /// The intervals between the latest pictures.
    recent_steps_ms: VecDeque<u64>,
    /// The slices of some picture came in several messages.
    has_split_picture: bool,
    has_skipped_picture: bool,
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

    /// Records that a picture has arrived which cannot be decoded.
    pub fn record_skipped_picture(&mut self) {
        self.has_skipped_picture = true;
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
        self.has_split_picture |= picture.kind == PictureKind::Continuation;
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
        let awaits_audio = self.fragment_count == 0
            && self.audio.samples.is_empty()
            && (self.audio.format.is_some()
                || self.video.samples.iter().all(|it| it.sample.is_sync))
            && matches!(&picture.kind, PictureKind::Sync(format) if self.video.format.as_ref() == Some(format));
        // Audio without pictures shares the fragment of the next keyframe.
        if (is_sync && !self.video.samples.is_empty() && !awaits_audio)
            || self.is_complete(pending_ms, self.video_clock.get_frame_duration())
            || self.video.is_full()
        {
            self.flush();
        }
        if let PictureKind::Sync(format) = picture.kind {
            self.video.format = Some(format);
        }
        self.picture_received_at = Some(now);
        if let Some(previous_ms) = self.last_picture_ms.replace(time) {
            self.recent_steps_ms.truncate(STEP_COUNT - 1);
            self.recent_steps_ms.push_front(time - previous_ms);
        }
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
            let is_due = pending_ms >= self.get_audio_timeout_ms()
                && (follows_hole || !self.has_only_first_picture());
            if is_due || self.audio.is_full() {
                self.cut_before_newest_picture();
            }
            self.audio.push_sample(sample, time, now);
        }
    }

    /// Emits the pending samples without waiting for the next frame, if that is expected to start a fragment.
    pub fn cut_complete_fragment(&mut self) {
        // A reader aligns the tracks by the first fragment that it gets, which should have both.
        let is_keyframe = (self.video.samples.first()).is_some_and(|first| first.sample.is_sync);
        if self.fragment_count == 0
            || is_keyframe && self.audio.format.is_some() && self.audio.samples.is_empty()
        {
            return;
        }
        if let Some(duration_ms) = self.estimate_picture_duration()
            && let [first, ..] = &self.video.samples[..]
            && let Some(end_ms) = self.last_picture_ms.map(|time_ms| time_ms + duration_ms)
            && self.is_complete(end_ms - first.decode_time, duration_ms)
        {
            self.video.end_samples_at(end_ms);
            self.flush();
        } else if self.audio.measure_duration_ms() >= self.get_audio_timeout_ms() {
            self.cut_before_newest_picture();
        }
    }

    /// Reports a still, and emits the pending samples, if a picture, or audio without pictures, has had no
    /// successor for [`STILL_TIMEOUT`].
    pub fn handle_timeout(&mut self, now: Instant) {
        let is_overdue = |received_at| now.saturating_duration_since(received_at) >= STILL_TIMEOUT;
        if let Some(received_at) = (self.picture_received_at).take_if(|at| is_overdue(*at)) {
            let newest = self.video.samples.last_mut();
            let is_pending = newest.map(|newest| newest.sample.is_still = true).is_some();
            self.flush();
            if !is_pending {
                self.push_still_marker(received_at);
            }
        } else if self.video.samples.is_empty()
            && (self.audio.samples.last()).is_some_and(|newest| is_overdue(newest.received_at))
        {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.cut_fragment(self.video.samples.len());
    }

    /// Returns whether pictures that last for `pending_ms` leave no room for one of `duration_ms`.
    fn is_complete(&self, pending_ms: u64, duration_ms: u64) -> bool {
        pending_ms > 0 && pending_ms + duration_ms > self.get_cut_duration_ms() + ROUNDING_MARGIN_MS
    }

    fn get_cut_duration_ms(&self) -> u64 {
        let has_both_tracks = !self.video.samples.is_empty() && !self.audio.samples.is_empty();
        self.fragment_duration_ms.max(match self.fragment_count {
            0 if !has_both_tracks => match self.video.samples.first() {
                // The audio starts at the presentation of that picture, which at a low frame rate is seconds later.
                Some(first) => {
                    SECOND_TRACK_TIMEOUT_MS + first.sample.composition_offset.max(0) as u64
                }
                None if self.has_skipped_picture => FIRST_KEYFRAME_TIMEOUT_MS,
                None => SECOND_TRACK_TIMEOUT_MS,
            },
            0 => MIN_FIRST_DURATION_MS,
            _ => 0,
        })
    }

    /// Returns the duration of pending audio that is cut without a picture. While pictures arrive, they drive
    /// the cuts.
    fn get_audio_timeout_ms(&self) -> u64 {
        let duration_ms = self.get_cut_duration_ms();
        match self.picture_received_at {
            Some(_) => (duration_ms + self.fragment_duration_ms).max(MIN_AUDIO_TIMEOUT_MS),
            None => duration_ms,
        }
    }

    /// Returns how long the newest picture lasts, if it may be emitted before its successor arrives. Browsers can
    /// repeat only a picture of H.264, so they must get any other together with the fact that it is a still.
    fn estimate_picture_duration(&self) -> Option<u64> {
        let codec = Codec(self.video.format.as_ref()?.appearance?.codec);
        let is_final = codec == Codec::H264
            && self.recent_steps_ms.len() == STEP_COUNT
            && !self.has_split_picture;
        let steps_ms = self.recent_steps_ms.iter().copied();
        is_final.then(|| steps_ms.fold(self.video_clock.get_frame_duration(), u64::min))
    }

    /// Reports that the emitted picture that arrived at `received_at` is a still.
    fn push_still_marker(&mut self, received_at: Instant) {
        let picture_ms = self.last_picture_ms.unwrap_or(0);
        let [video_format, audio_format] = self.formats.clone();
        self.fragment_count += 1;
        self.cuts.push_back(Cut {
            sequence_number: self.fragment_count as u32,
            video: None,
            audio: None,
            still_marker: Some(Run {
                track_id: VIDEO_TRACK_ID,
                start: picture_ms + self.video_clock.get_frame_duration(),
                samples: Vec::new(),
            }),
            video_format,
            audio_format,
            is_keyframe: false,
            captured_at: received_at + STILL_TIMEOUT,
            media_time: Duration::from_millis(picture_ms) + STILL_TIMEOUT,
        });
    }

    /// The newest pending picture may still get further slices, or turn out to be a still.
    fn cut_before_newest_picture(&mut self) {
        let kept_count = usize::from(!self.has_only_first_picture());
        self.cut_fragment(self.video.samples.len().saturating_sub(kept_count));
    }

    /// The first fragment must not leave that picture behind, since players keep its tracks.
    fn has_only_first_picture(&self) -> bool {
        self.fragment_count == 0 && self.video.samples.len() == 1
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
            still_marker: None,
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

    fn measure_duration_ms(&self) -> u64 {
        let span = self.samples.first().zip(self.get_end());
        let timescale = self.format.as_ref().map_or(1, |format| format.timescale);
        span.map_or(0, |(first, end)| {
            (end - first.decode_time) * 1000 / u64::from(timescale)
        })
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
