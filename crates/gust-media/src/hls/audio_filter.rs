//! Keeps the audio-only variant free of video, since a player does not expect a new track in it.

use std::sync::Arc;

use crate::mp4::{Run, Track};
use crate::playback::{MAX_SILENT_FRAMES, create_silent_sample};
use crate::{Fragment, InitSegment};

/// Removes the video from the fragments of a stream that has no audio rendition, as after a raid.
#[derive(Debug, Default)]
pub(super) struct AudioFilter {
    /// Stands for the fragments without audio since the last one that was returned.
    skipped: Option<Fragment>,
    /// The last audio track, and the decode time up to which it has samples.
    last_audio: Option<(Track, u64)>,
}

impl AudioFilter {
    /// Returns `fragment` without its video, or `None` if it has no audio sample. A stream without audio
    /// becomes silence in the last format.
    pub fn filter_fragment(&mut self, mut fragment: Fragment) -> Option<Fragment> {
        if let Some(skipped) = self.skipped.take() {
            if !fragment.is_discontinuity {
                fragment.time.start = skipped.time.start.min(fragment.time.start);
            }
            fragment.has_new_init |= skipped.has_new_init;
            fragment.is_keyframe |= skipped.is_keyframe;
            fragment.is_discontinuity |= skipped.is_discontinuity;
        }
        let Some(track) = (fragment.init.audio.clone())
            .or_else(|| self.last_audio.as_ref().map(|(track, _)| track.clone()))
        else {
            return Some(fragment);
        };
        if fragment.init.audio.is_none() {
            fragment.audio = self.create_silence(&fragment);
        }
        fragment.video = None;
        let Some(run) = &fragment.audio else {
            self.skipped = Some(fragment);
            return None;
        };
        self.last_audio = Some((track.clone(), run.get_end()));
        if fragment.init.video.is_some() {
            fragment.init = Arc::new(InitSegment::from_tracks(None, Some(track)));
        }
        Some(fragment)
    }

    /// Returns the silent frames that fit between the last audio and the end of `fragment`.
    fn create_silence(&self, fragment: &Fragment) -> Option<Run> {
        let (track, audio_end) = self.last_audio.as_ref()?;
        let sample = create_silent_sample(track);
        let duration = u64::from(sample.duration);
        let end = (fragment.time.end * track.timescale).as_secs();
        let start = end
            .saturating_sub(MAX_SILENT_FRAMES * duration)
            .max(*audio_end);
        let frame_count = end.saturating_sub(start) / duration;
        (frame_count > 0).then(|| Run {
            track_id: track.id,
            start,
            samples: vec![sample; frame_count as usize],
        })
    }
}
