//! Finds the video at a requested capture time. A session starts at a sequence, which may lie between
//! keyframes or inside an outage, so a seek may restart it at an earlier one.

use gust_log::SignedHeader;

use crate::shows::ShowList;

/// Media further than this from the target does not cover it.
pub const MAX_DISTANCE_MS: u64 = 1500;
/// A backward seek into an outage lands this long before it.
const OUTAGE_LEAD_MS: u64 = 10_000;
/// Encoders send keyframes more often, so an older one precedes an outage.
const MAX_KEYFRAME_AGE_MS: u64 = 60_000;
/// The first step back in search of a keyframe, which is the usual interval between them.
const KEYFRAME_STEP_MS: u64 = 2000;
/// Most outages that one seek crosses.
const MAX_RESTART_COUNT: u32 = 12;

pub struct Seek {
    target_ms: u64,
    /// The oldest stored time, if the user moves backward. Otherwise an outage is crossed forward.
    lower_bound_ms: Option<u64>,
    restart_count: u32,
    has_sought_keyframe: bool,
    /// Where the session starts, until it has played a part.
    session_start_ms: Option<u64>,
    /// The newest media up to the target.
    media_time_ms: Option<u64>,
}

pub enum SeekStep {
    /// The part precedes the target, and is needed only to decode it.
    Preroll,
    /// Discard everything, and watch from this sequence.
    Restart(u64),
    /// The target is covered, or nothing is closer to it.
    Done,
}

impl Seek {
    pub fn new(target_ms: u64, lower_bound: Option<u64>) -> Self {
        Self {
            target_ms,
            lower_bound_ms: lower_bound.map(|sequence| sequence.saturating_mul(1000)),
            restart_count: 0,
            has_sought_keyframe: false,
            session_start_ms: Some(target_ms / 1000 * 1000),
            media_time_ms: None,
        }
    }

    /// Returns the time that the seek now aims at.
    pub fn target_ms(&self) -> u64 {
        self.target_ms
    }

    /// Takes the header of each part that the session plays.
    pub fn handle_part(
        &mut self,
        header: &SignedHeader,
        has_media: bool,
        shows: &ShowList,
    ) -> SeekStep {
        let keyframe_ms = header.keyframe.map(|position| position.sequence * 1000);
        if !std::mem::replace(&mut self.has_sought_keyframe, true)
            && let Some(keyframe_ms) =
                keyframe_ms.filter(|&time_ms| time_ms / 1000 < self.target_ms / 1000)
        {
            if has_media || keyframe_ms + MAX_KEYFRAME_AGE_MS > self.target_ms {
                self.session_start_ms = Some(keyframe_ms);
                return SeekStep::Restart(keyframe_ms / 1000);
            }
            return self.cross_outage(Some(keyframe_ms));
        }
        // The timeline counts sequences, and input that waited was captured before its sequence.
        let time_ms = (header.capture_time_ms).max(header.position.sequence.saturating_mul(1000));
        // A session with renditions skips to the next keyframe, whose header does not name the one before.
        if let Some(start_ms) = self.session_start_ms.take()
            && header.rendition_count() > 0
            && time_ms >= self.target_ms
            && (header.previous).is_some_and(|link| link.position.sequence >= start_ms / 1000)
            && self.target_ms - start_ms < MAX_KEYFRAME_AGE_MS
            && let Some(start_ms) =
                start_ms.checked_sub(KEYFRAME_STEP_MS.max(self.target_ms - start_ms))
        {
            self.session_start_ms = Some(start_ms);
            return SeekStep::Restart(start_ms / 1000);
        }
        if time_ms < self.target_ms && !header.flags.is_end {
            self.media_time_ms = has_media.then_some(time_ms).or(self.media_time_ms);
            return SeekStep::Preroll;
        }
        let is_near = |time_ms: u64| time_ms.abs_diff(self.target_ms) <= MAX_DISTANCE_MS;
        if (has_media && is_near(time_ms)) || self.media_time_ms.is_some_and(is_near) {
            return SeekStep::Done;
        }
        let previous_ms = header.previous.map(|link| link.position.sequence * 1000);
        let recorded_ms = (shows.find_previous_end(self.target_ms / 1000)).map(|end| end * 1000);
        let linked_ms = previous_ms.filter(|&time_ms| time_ms < self.target_ms);
        self.cross_outage(self.media_time_ms.or(linked_ms).or(recorded_ms))
    }

    /// `start_ms` is when the outage at the target began, if that is known.
    fn cross_outage(&mut self, start_ms: Option<u64>) -> SeekStep {
        let Some((start_ms, lower_bound_ms)) =
            start_ms.zip(self.lower_bound_ms).filter(|&(_, bound_ms)| {
                bound_ms < self.target_ms && self.restart_count < MAX_RESTART_COUNT
            })
        else {
            return SeekStep::Done;
        };
        let sequence = start_ms.saturating_sub(OUTAGE_LEAD_MS).max(lower_bound_ms) / 1000;
        *self = Self {
            restart_count: self.restart_count + 1,
            ..Self::new(sequence * 1000, Some(lower_bound_ms / 1000))
        };
        SeekStep::Restart(sequence)
    }
}
