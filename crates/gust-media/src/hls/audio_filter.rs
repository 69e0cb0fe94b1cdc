//! Keeps the audio-only variant free of video, since a player does not expect a new track in it.

use std::sync::Arc;

use crate::{Fragment, InitSegment};

/// Removes the video from the fragments of a stream that has no audio rendition, as after a raid.
#[derive(Debug, Default)]
pub(super) struct AudioFilter {
    /// Stands for the fragments without audio since the last one that was returned.
    skipped: Option<Fragment>,
}

impl AudioFilter {
    /// Returns `fragment` without its video, or `None` if it has no audio sample. A stream without audio is unchanged.
    pub fn filter_fragment(&mut self, mut fragment: Fragment) -> Option<Fragment> {
        if let Some(skipped) = self.skipped.take() {
            if !fragment.is_discontinuity {
                fragment.time.start = skipped.time.start.min(fragment.time.start);
            }
            fragment.has_new_init |= skipped.has_new_init;
            fragment.is_keyframe |= skipped.is_keyframe;
            fragment.is_discontinuity |= skipped.is_discontinuity;
        }
        if fragment.init.video.is_none() || fragment.init.audio.is_none() {
            return Some(fragment);
        }
        fragment.video = None;
        if fragment.audio.is_none() {
            self.skipped = Some(fragment);
            return None;
        }
        fragment.init = Arc::new(InitSegment::from_tracks(None, fragment.init.audio.clone()));
        Some(fragment)
    }
}
