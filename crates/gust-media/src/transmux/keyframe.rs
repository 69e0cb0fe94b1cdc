//! Recovers video after a loss, and decides when to ask the encoder for a keyframe.

use std::time::{Duration, Instant};

use super::picture::{PictureKind, TimedPicture};

/// A viewer joins at a keyframe, and a WebRTC encoder sends one only on request.
const KEYFRAME_INTERVAL_MS: u64 = 2000;
/// A request can be lost, or ignored: libwebrtc answers at most one in 300 ms.
const REQUEST_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Removes the pictures of one track that refer to lost data. A browser stops at a decoding error.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) enum LossFilter {
    #[default]
    Passing,
    AwaitingKeyframe,
    /// In an open group of pictures, those presented before this time refer to the previous group.
    SkippingUntil(i64),
}

impl LossFilter {
    pub fn filter_pictures(&mut self, pictures: &mut Vec<TimedPicture>) {
        pictures.retain(|timed| {
            let presented_at_ms = timed.time_ms as i64 + i64::from(timed.offset_ms);
            let is_sync = matches!(timed.picture.kind, PictureKind::Sync(_));
            match *self {
                Self::AwaitingKeyframe if is_sync => *self = Self::SkippingUntil(presented_at_ms),
                Self::AwaitingKeyframe => return false,
                Self::SkippingUntil(_) if is_sync => *self = Self::Passing,
                Self::SkippingUntil(time_ms) => return presented_at_ms >= time_ms,
                Self::Passing => {}
            }
            true
        });
    }
}

#[derive(Debug, Default)]
pub(super) struct KeyframeScheduler {
    /// The time of the keyframe on which the newest pictures depend, if they can be decoded.
    keyframe_ms: Option<u64>,
    newest_ms: Option<u64>,
    requested_at: Option<Instant>,
}

impl KeyframeScheduler {
    /// Records a frame of the main track, before any of its pictures.
    pub fn record_frame(&mut self, follows_loss: bool) {
        self.newest_ms.get_or_insert(0);
        self.keyframe_ms.take_if(|_| follows_loss);
    }

    pub fn record_picture(&mut self, timed: &TimedPicture) {
        self.newest_ms = Some(timed.time_ms);
        if let PictureKind::Sync(_) = timed.picture.kind {
            (self.keyframe_ms, self.requested_at) = (self.newest_ms, None);
        }
    }

    pub fn poll_request(&mut self, now: Instant) -> bool {
        let is_needed = self.newest_ms.is_some_and(|newest_ms| {
            (self.keyframe_ms).is_none_or(|time_ms| newest_ms >= time_ms + KEYFRAME_INTERVAL_MS)
        });
        let is_due = is_needed
            && (self.requested_at).is_none_or(|instant| now >= instant + REQUEST_RETRY_INTERVAL);
        if is_due {
            self.requested_at = Some(now);
        }
        is_due
    }
}
