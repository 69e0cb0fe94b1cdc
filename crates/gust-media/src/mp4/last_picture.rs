//! Corrects the duration of a fragment's last picture, which the publisher may have had to estimate.
//!
//! The next `tfdt` states the true time, but some players only add up durations, and Media Source Extensions
//! discard video up to the next keyframe after a picture whose duration is too short.

use super::fragment::locate_last_duration;
use super::{Run, Track};

/// A picture that lasts this long is a still, and keeps the duration of one frame.
const MAX_DURATION_MS: u64 = 400;

/// The last picture that was written to an output.
#[derive(Debug, Clone, Copy)]
pub(crate) struct LastPicture {
    duration_offset: u64,
    decode_time: u64,
    duration: u32,
}

impl LastPicture {
    /// Describes the last sample of `run`, the first run of a fragment that is written at `fragment_offset`.
    pub fn locate(run: &Run, fragment_offset: u64) -> Option<Self> {
        let duration = run.samples.last()?.duration;
        Some(Self {
            duration_offset: fragment_offset + locate_last_duration(run) as u64,
            decode_time: run.get_end().saturating_sub(duration.into()),
            duration,
        })
    }

    /// Returns the offset and the bytes to overwrite, if the picture does not last until `next` of `track`.
    pub fn compute_patch(self, next: &Run, track: &Track) -> Option<(u64, [u8; 4])> {
        let max_duration = MAX_DURATION_MS * u64::from(track.timescale) / 1000;
        let duration = next.start.saturating_sub(self.decode_time);
        ((1..max_duration).contains(&duration) && duration != u64::from(self.duration))
            .then_some((self.duration_offset, (duration as u32).to_be_bytes()))
    }
}
