//! Adapts fragments to players. Those built on Media Source Extensions stop whenever one declared
//! track has no sample. Files and the signed stream keep exactly what the encoder sent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Fragment;
use super::h264::H264Adapter;
use super::video::VideoAdapter;
use crate::mp4::{Codec, InitSegment, Run, Sample, Track};

/// Audio has stopped once this much video has passed without it. Encoders interleave more tightly.
const AUDIO_TIMEOUT: Duration = Duration::from_secs(1);
/// A shorter time before a fragment's first picture is the offset between its tracks.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(200);
/// HLS players bridge a shorter hole in the audio by themselves.
const MIN_SILENCE_MS: u64 = 100;
/// Bounds the silence in one fragment to about 20 s.
pub(crate) const MAX_SILENT_FRAMES: u64 = 1000;
/// A 20 ms Opus packet with the silence flag (RFC 6716 section 4.3).
const OPUS_SILENCE: (&[u8], u32) = (&[0xf8, 0xff, 0xfe], 960);

#[derive(Debug, Default)]
enum Target {
    #[default]
    Hls,
    MediaSource {
        allows_overlap: bool,
    },
    /// Decoders of single frames. Their player keeps the time, so no hole is filled.
    Decoders(Box<H264Adapter>),
}

/// Declares only tracks that play, changes them only at a keyframe, and fills missing audio with
/// silence.
#[derive(Debug, Default)]
pub struct PlayerAdapter {
    target: Target,
    is_audio_removed: bool,
    video: Option<VideoAdapter>,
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
    /// and Firefox does not. Only then can audio play on under a still picture of HEVC or AV1.
    pub fn for_browser(allows_overlap: bool) -> Self {
        Self {
            target: Target::MediaSource { allows_overlap },
            ..Self::default()
        }
    }

    /// Returns an adapter for [`Fragment::split_frames`]. It marks recovery points and names AAC layouts as
    /// [`Self::for_browser`] does, but delays, retimes and adds no frame.
    pub fn for_decoders() -> Self {
        Self {
            target: Target::Decoders(Box::default()),
            ..Self::default()
        }
    }

    fn is_for_browser(&self) -> bool {
        !matches!(self.target, Target::Hls)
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
        if self.is_for_browser() {
            exclude_pause(&mut fragment);
        }
        if let Some(track) = &init.audio
            && !matches!(self.target, Target::Decoders(_))
        {
            self.fill_audio(&mut fragment, track);
        }
        if self.is_for_browser() {
            self.adapt_video(&mut fragment, &init);
            if let Some((run, track)) = fragment.audio.as_mut().zip(init.audio.as_ref()) {
                prepend_program_config(run, track);
            }
        }
        (fragment.video.is_some() || fragment.audio.is_some()).then_some(fragment)
    }

    /// Declares the audio that `fragment` adds between keyframes, with silence from the keyframe at `start_time` on.
    /// Returns the initialization segment that replaces that keyframe's, which no player may have received.
    #[cfg(not(target_arch = "wasm32"))]
    pub(crate) fn add_late_audio(
        &mut self,
        fragment: &Fragment,
        start_time: Duration,
    ) -> Option<Arc<InitSegment>> {
        let (init, audio) = self.init.as_ref().zip(fragment.init.audio.as_ref())?;
        let has_sync_picture = (fragment.video.as_ref()).is_some_and(|run| run.samples[0].is_sync);
        if init.audio.is_some()
            || init.video != fragment.init.video
            || has_sync_picture
            || fragment.is_discontinuity
        {
            return None;
        }
        self.select_tracks(&fragment.init, true);
        self.audio_end = Some((start_time * audio.timescale).as_secs());
        self.init.clone()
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
            && self.is_for_browser()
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
            self.init = Some(Arc::new(InitSegment::from_tracks(video, audio)));
        }
        is_changed
    }

    fn adapt_video(&mut self, fragment: &mut Fragment, init: &InitSegment) {
        let is_restart = fragment.has_new_init || fragment.is_discontinuity;
        let allows_overlap = match &mut self.target {
            Target::Hls => return,
            Target::MediaSource { allows_overlap } => *allows_overlap,
            Target::Decoders(h264) => {
                if is_restart {
                    **h264 = H264Adapter::default();
                }
                let is_h264 = init
                    .video
                    .as_ref()
                    .is_some_and(|track| track.codec == Codec::H264);
                if let Some(run) = fragment.video.as_mut().filter(|_| is_h264) {
                    let times: Vec<_> = run.list_times().collect();
                    for (sample, (_, time)) in run.samples.iter_mut().zip(times) {
                        h264.adapt_picture(sample, time);
                    }
                }
                return;
            }
        };
        if is_restart {
            self.video = (init.video.as_ref())
                .map(|track| VideoAdapter::new(track, allows_overlap, self.video.as_ref()));
        }
        let Some((adapter, track)) = self.video.as_mut().zip(init.video.as_ref()) else {
            return;
        };
        let audio_end = (self.audio_end.zip(init.audio.as_ref()))
            .map(|(end, audio)| track.convert_time(end, audio));
        fragment.video = adapter.adapt_run(fragment.video.take(), fragment.is_still, audio_end);
    }

    fn fill_audio(&mut self, fragment: &mut Fragment, track: &Track) {
        let video_time = fragment.video.as_ref().zip(fragment.init.video.as_ref());
        let video_time = video_time.map(|(run, video)| {
            [run.start, run.get_end()].map(|time| track.convert_time(time, video))
        });
        let is_continued = self.audio_end.is_some();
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
        let silence = create_silent_sample(track);
        // After a hole of one frame in any track, Media Source Extensions drop video until a keyframe.
        let min_silence_duration = match self.is_for_browser() && is_continued {
            true => u64::from(silence.duration),
            false => MIN_SILENCE_MS * u64::from(track.timescale) / 1000,
        };
        if is_filler || self.is_audio_filled || missing_duration >= min_silence_duration {
            // Audio that resumes inside the silence is too late to be heard.
            while !run.samples.is_empty() && run.start < audio_end {
                run.remove_prefix(1);
            }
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

/// Starts `fragment` at its first picture, or else its first audio, if a pause precedes that. The pause
/// only prolongs the previous picture, which is older than the fragment's capture time.
fn exclude_pause(fragment: &mut Fragment) {
    let video = fragment.video.as_ref().zip(fragment.init.video.as_ref());
    let audio = fragment.audio.as_ref().zip(fragment.init.audio.as_ref());
    if let Some((run, track)) = video.or(audio)
        && let start = Duration::from_secs(run.start) / track.timescale
        && (audio.is_none() || start >= fragment.time.start + MIN_PAUSE_DURATION)
    {
        fragment.time.start = start.clamp(fragment.time.start, fragment.time.end);
    }
}

pub(crate) fn create_silent_sample(track: &Track) -> Sample {
    match &track.codec {
        Codec::Aac(config, _) => Sample::from_audio(
            config.encode_silent_frame().into(),
            config.samples_per_frame,
        ),
        Codec::Opus(Some(mapping)) => {
            // All streams but the last state their length (RFC 6716 appendix B).
            let (header, frame) = OPUS_SILENCE.0.split_at(1);
            let delimited = [header, &[frame.len() as u8], frame].concat();
            let mut packet = delimited.repeat(mapping.stream_count.saturating_sub(1).into());
            packet.extend_from_slice(OPUS_SILENCE.0);
            Sample::from_audio(packet.into(), OPUS_SILENCE.1)
        }
        _ => Sample::from_audio(Bytes::from_static(OPUS_SILENCE.0), OPUS_SILENCE.1),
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
