//! Tracks which media is on display.

use gust_log::PartHeader;
use gust_wire::Instant;

use super::clock::to_millis;
use crate::Playback;

/// The capture time of the displayed frame, as each kind of [`Playback`] defines it.
#[derive(Debug)]
pub(super) struct Display {
    playback: Playback,
    /// Capture time of the newest released part, unless it was flushed.
    released_ms: Option<i64>,
    /// `Paced`: the monotonic time of display minus the capture time.
    delay_ms: i64,
    /// `Reported`: the capture time that the application reported.
    reported_ms: Option<i64>,
}

impl Display {
    pub fn new(playback: Playback) -> Self {
        Self {
            playback,
            released_ms: None,
            delay_ms: 0,
            reported_ms: None,
        }
    }

    pub fn handle_release(&mut self, now: Instant, header: &PartHeader) {
        let capture_ms = header.capture_time_ms as i64;
        self.delay_ms = to_millis(now) - capture_ms + self.get_queueing_ms(now, header);
        self.released_ms = Some(capture_ms);
    }

    pub fn handle_report(&mut self, capture_time_ms: u64) {
        self.reported_ms = i64::try_from(capture_time_ms).ok();
    }

    /// Records that the player's buffer is empty.
    pub fn clear_buffer(&mut self) {
        self.released_ms = None;
    }

    /// Returns how long `header` would wait in a paced player's buffer if it were released now.
    pub fn get_queueing_ms(&self, now: Instant, header: &PartHeader) -> i64 {
        if self.playback != Playback::Paced || self.released_ms.is_none() {
            return 0;
        }
        (header.capture_time_ms as i64 + self.delay_ms - to_millis(now)).max(0)
    }

    /// Returns a lower bound on the capture time of the displayed frame.
    pub fn get_capture_time_ms(&self, now: Instant) -> Option<i64> {
        let released_ms = self.released_ms?;
        let displayed_ms = match self.playback {
            Playback::Lossless => released_ms,
            Playback::Paced => to_millis(now) - self.delay_ms,
            Playback::Reported => self.reported_ms?,
        };
        Some(displayed_ms.min(released_ms))
    }
}
