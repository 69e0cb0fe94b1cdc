//! Adapts fragments to players built on Media Source Extensions, which stop whenever one declared
//! track has no sample. Files and the signed stream keep exactly what the encoder sent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Fragment;
use crate::mp4::{Codec, InitSegment, Run, Sample, Track};

/// Audio has stopped once this much video has passed without it. Encoders interleave more tightly.
const AUDIO_TIMEOUT: Duration = Duration::from_secs(1);
/// Players bridge a shorter hole in the audio by themselves.
const MIN_SILENCE_MS: u64 = 100;
/// Bounds the silence in one fragment to about 20 s.
const MAX_SILENT_FRAMES: u64 = 1000;
/// A still picture lasts until the next one replaces it, or this long.
const STILL_PICTURE_SECONDS: u32 = 3600;
/// H.264 encoders put at most 16 B-frames between two other pictures.
const MAX_DEFERRED_PICTURES: usize = 17;
/// Covers the rounding of timestamps, in ticks.
const REORDER_MARGIN: i64 = 2;
/// A 20 ms Opus packet with the silence flag (RFC 6716 section 4.3).
const OPUS_SILENCE: (&[u8], u32) = (&[0xf8, 0xff, 0xfe], 960);

/// Declares only tracks that play, changes them only at a keyframe, and fills missing audio with
/// silence.
#[derive(Debug, Default)]
pub struct PlayerAdapter {
    is_for_browser: bool,
    is_audio_removed: bool,
    allows_overlap: bool,
    /// Pictures that wait for those presented before them.
    deferred_video: Option<Run>,
    /// The composition offset of the last sync picture.
    reorder_delay: i32,
    /// The decode and presentation times up to which video has been emitted, unless it is held.
    video_ends: Option<(u64, u64)>,
    init: Option<Arc<InitSegment>>,
    /// The audio track of the stream from which that of `init` was derived.
    source_audio: Option<Track>,
    /// The decode time up to which audio has been emitted.
    audio_end: Option<u64>,
    time_without_audio: Duration,
    is_audio_filled: bool,
}

impl PlayerAdapter {
    /// Returns an adapter that also closes holes in the video, marks recovery points, and names a
    /// standard layout for AAC with a program config element. HLS players would misread these.
    ///
    /// `allows_overlap` says that the browser tolerates pictures that overlap in time, as Chromium does
    /// and Firefox does not. Only then can audio play on under a still picture.
    pub fn for_browser(allows_overlap: bool) -> Self {
        Self {
            is_for_browser: true,
            allows_overlap,
            ..Self::default()
        }
    }

    /// Omits the audio of a stream with video from its next keyframe on, for a player that cannot
    /// decode it.
    pub fn set_audio_removed(&mut self, is_removed: bool) {
        self.is_audio_removed = is_removed;
    }

    /// Returns `fragment` as the player needs it, or `None` if nothing in it can be played.
    pub fn adapt_fragment(&mut self, mut fragment: Fragment) -> Option<Fragment> {
        let has_sync_picture = fragment
            .video
            .as_ref()
            .is_some_and(|run| run.samples[0].is_sync);
        let is_video_playing = fragment.init.video.is_some()
            && self.init.as_ref().is_some_and(|init| init.video.is_some());
        fragment.is_keyframe = has_sync_picture
            || fragment.is_discontinuity
            || (fragment.is_keyframe && !is_video_playing);
        fragment.has_new_init =
            fragment.is_keyframe && self.select_tracks(&fragment.init, has_sync_picture);
        let init = self.init.clone()?;
        let is_audio_declared = init.audio.is_some() && fragment.init.audio == self.source_audio;
        fragment.audio = fragment.audio.filter(|_| is_audio_declared);
        fragment.video = fragment
            .video
            .filter(|run| Some(run.track_id) == init.video.as_ref().map(|track| track.id));
        fragment.init = init.clone();
        if let Some(track) = &init.audio {
            self.fill_audio(&mut fragment, track);
        }
        if self.is_for_browser && !self.allows_overlap {
            self.defer_reordered_pictures(&mut fragment);
        }
        if self.is_for_browser {
            if let Some((run, track)) = fragment.video.as_mut().zip(init.video.as_ref()) {
                self.bridge_video(run, track);
                let samples = run.samples.iter_mut();
                samples
                    .filter(|sample| sample.is_sync && track.codec == Codec::H264)
                    .for_each(mark_recovery_point);
            }
            if let Some((run, track)) = fragment.audio.as_mut().zip(init.audio.as_ref()) {
                prepend_program_config(run, track);
            }
        }
        (fragment.video.is_some() || fragment.audio.is_some()).then_some(fragment)
    }

    /// Returns whether the initialization segment changed.
    fn select_tracks(&mut self, source: &InitSegment, has_video: bool) -> bool {
        let video = source.video.clone().filter(|_| has_video);
        let mut audio = source
            .audio
            .clone()
            .filter(|_| !(self.is_audio_removed && has_video));
        if audio != self.source_audio {
            (self.source_audio, self.audio_end) = (audio.clone(), None);
        }
        if let Some(Track {
            codec: Codec::Aac(config, offset),
            data,
            ..
        }) = &mut audio
            && self.is_for_browser
            && !config.program_config.is_empty()
        {
            // Chromium refuses channel configuration 0, but follows the element in each frame.
            let mut patched = data.to_vec();
            config.write_standard_layout(&mut patched[*offset..]);
            *data = patched.into();
        }
        let is_changed = self
            .init
            .as_ref()
            .is_none_or(|init| init.video != video || init.audio != audio);
        if is_changed {
            self.video_ends = self.video_ends.filter(|_| has_video);
            self.init = Some(Arc::new(InitSegment::from_tracks(video, audio)));
        }
        is_changed
    }

    /// Firefox loses pictures that are appended after a picture that is presented later, so a picture
    /// waits for the B-frames that precede it.
    fn defer_reordered_pictures(&mut self, fragment: &mut Fragment) {
        if fragment.has_new_init || fragment.is_discontinuity {
            self.deferred_video = None;
        }
        let Some(mut run) = fragment.video.take() else {
            return;
        };
        if run.samples[0].is_sync {
            self.reorder_delay = run.samples[0].composition_offset;
        }
        let mut anchor_index = 0;
        if let Some(mut deferred) = self.deferred_video.take() {
            let hole = u32::try_from(run.start.saturating_sub(deferred.get_end())).unwrap_or(0);
            deferred
                .samples
                .last_mut()
                .into_iter()
                .for_each(|last| last.duration = last.duration.saturating_add(hole));
            deferred.samples.append(&mut run.samples);
            run = deferred;
        }
        let (mut time, mut latest_time, mut anchor_start) = (0_i64, i64::MIN, 0);
        for (index, sample) in run.samples.iter().enumerate() {
            if time + i64::from(sample.composition_offset) > latest_time {
                (latest_time, anchor_index, anchor_start) =
                    (time + i64::from(sample.composition_offset), index, time);
            }
            time += i64::from(sample.duration);
        }
        let is_complete = latest_time + REORDER_MARGIN < time + i64::from(self.reorder_delay);
        if !is_complete
            && !run.samples[anchor_index].is_sync
            && run.samples.len() - anchor_index <= MAX_DEFERRED_PICTURES
        {
            let samples = run.samples.split_off(anchor_index);
            self.deferred_video = Some(Run {
                start: run.start.saturating_add_signed(anchor_start),
                samples,
                ..run
            });
        }
        fragment.video = Some(run).filter(|run| !run.samples.is_empty());
    }

    /// Browsers stop at a hole in the video, or discard it up to the next keyframe.
    fn bridge_video(&mut self, run: &mut Run, track: &Track) {
        if let Some((decode_end, presentation_end)) = self.video_ends {
            let first = &mut run.samples[0];
            let hole = match first.is_sync {
                true => run
                    .start
                    .saturating_add_signed(first.composition_offset.into())
                    .saturating_sub(presentation_end),
                false => run.start.saturating_sub(decode_end),
            };
            let hole = hole
                .min(run.start)
                .min(u64::from(u32::MAX - first.duration));
            run.start -= hole;
            first.duration += hole as u32;
            if !first.is_sync {
                // It may be reordered, so it keeps its presentation time.
                first.composition_offset = first
                    .composition_offset
                    .saturating_add_unsigned(hole as u32);
            }
        }
        let (mut time, mut presentation_end) =
            (run.start, self.video_ends.map_or(0, |ends| ends.1));
        for sample in &run.samples {
            time = time.saturating_add(sample.duration.into());
            presentation_end =
                presentation_end.max(time.saturating_add_signed(sample.composition_offset.into()));
        }
        self.video_ends = Some((time, presentation_end));
        if let Some(last) = run
            .samples
            .last_mut()
            .filter(|last| last.is_still && self.allows_overlap)
        {
            last.duration = STILL_PICTURE_SECONDS.saturating_mul(track.timescale);
            self.video_ends = None;
        }
    }

    fn fill_audio(&mut self, fragment: &mut Fragment, track: &Track) {
        let video_time = fragment.video.as_ref().zip(fragment.init.video.as_ref());
        let video_time = video_time.map(|(run, video)| {
            [run.start, run.get_end()].map(|time| track.convert_time(time, video))
        });
        self.audio_end = self.audio_end.or(video_time.map(|[start, _]| start));
        let mut run = match (fragment.audio.take(), video_time) {
            (Some(run), _) => {
                self.time_without_audio = Duration::ZERO;
                run
            }
            (None, Some([_, video_end])) => {
                self.time_without_audio += fragment.time.end - fragment.time.start;
                if self.time_without_audio < AUDIO_TIMEOUT {
                    return;
                }
                Run {
                    track_id: track.id,
                    start: video_end,
                    samples: Vec::new(),
                }
            }
            (None, None) => return,
        };
        let is_filler = run.samples.is_empty();
        let audio_end = self.audio_end.unwrap_or(run.start);
        let missing_duration = run.start.saturating_sub(audio_end);
        if is_filler
            || self.is_audio_filled
            || missing_duration >= MIN_SILENCE_MS * u64::from(track.timescale) / 1000
        {
            // Audio that resumes inside the silence is too late to be heard.
            while !run.samples.is_empty() && run.start < audio_end {
                run.remove_prefix(1);
            }
            let silence = create_silent_sample(track);
            let frame_count =
                (missing_duration / u64::from(silence.duration)).min(MAX_SILENT_FRAMES);
            let start = run.start - frame_count * u64::from(silence.duration);
            // Filler frames stay contiguous; the remainder precedes real audio.
            run.start = if is_filler && frame_count < MAX_SILENT_FRAMES {
                audio_end
            } else {
                start
            };
            run.samples
                .splice(..0, std::iter::repeat_n(silence, frame_count as usize));
        }
        if !run.samples.is_empty() {
            self.is_audio_filled = is_filler;
            self.audio_end = Some(run.get_end());
            fragment.audio = Some(run);
        }
    }
}

fn create_silent_sample(track: &Track) -> Sample {
    match &track.codec {
        Codec::Aac(config, _) => Sample::from_audio(
            config.encode_silent_frame().into(),
            config.samples_per_frame,
        ),
        _ => Sample::from_audio(Bytes::from_static(OPUS_SILENCE.0), OPUS_SILENCE.1),
    }
}

/// Chromium starts only at an IDR picture or at a recovery point with no delay. With intra refresh
/// the picture then fills in over one refresh period.
fn mark_recovery_point(sample: &mut Sample) {
    const RECOVERY_POINT_UNIT: &[u8] = &[0, 0, 0, 5, 6, 6, 1, 0xc4, 0x80];
    const NON_IDR_SLICE: u8 = 1;
    let mut rest = &sample.data[..];
    while let Some((&[length @ .., header], _)) = rest.split_first_chunk::<5>() {
        if header & 0x1f == NON_IDR_SLICE {
            let prefix = &sample.data[..sample.data.len() - rest.len()];
            sample.data = [prefix, RECOVERY_POINT_UNIT, rest].concat().into();
            return;
        }
        rest = rest[4..]
            .get(u32::from_be_bytes(length) as usize..)
            .unwrap_or_default();
    }
}

fn prepend_program_config(run: &mut Run, track: &Track) {
    if let Codec::Aac(config, _) = &track.codec
        && !config.program_config.is_empty()
    {
        for sample in &mut run.samples {
            sample.data = [&config.program_config, &sample.data[..]].concat().into();
        }
    }
}
