//! Tracks which media is on display.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use gust_log::PartHeader;
use gust_wire::Instant;

use super::arrivals::{Arrival, Arrivals};
use super::clock::to_millis;
use super::pace::MAX_PART_MS;
use crate::Playback;

/// A longer step between capture times may be an encoder stall, during which one frame stays on
/// display. A shorter one fits in the margin below the promised lag.
const MAX_CONTINUOUS_STEP_MS: i64 = 300;
/// Long steps in 5 s of buffer.
const MAX_STEP_COUNT: usize = 16;
/// Fewer long steps may be one encoder stall, and an empty part that has yet to be overtaken.
const MIN_RECURRING_STEP_COUNT: usize = 3;

/// The capture time of the displayed frame, as each kind of [`Playback`] defines it.
#[derive(Debug)]
pub(super) struct Display {
    pub arrivals: Arrivals,
    playback: Playback,
    /// Capture time of the newest released part, unless it was flushed.
    released_ms: Option<i64>,
    /// `Paced`: the monotonic time of display minus the capture time.
    delay_ms: i64,
    /// `Paced`: the buffered steps between capture times that exceed `MAX_CONTINUOUS_STEP_MS`.
    long_steps: VecDeque<Range<i64>>,
    /// `Reported`: the capture time that the application reported.
    reported_ms: Option<i64>,
}

impl Display {
    pub fn new(playback: Playback) -> Self {
        Self {
            arrivals: Arrivals::default(),
            playback,
            released_ms: None,
            delay_ms: 0,
            long_steps: VecDeque::new(),
            reported_ms: None,
        }
    }

    /// Records the release of a part with media, whose `header` first arrived at `seen_at`.
    pub fn handle_release(&mut self, now: Instant, header: &PartHeader, seen_at: Instant) {
        let capture_ms = header.capture_time_ms as i64;
        let queueing_ms = self.get_queueing_ms(now, header);
        self.arrivals.push_part(Arrival {
            capture_ms,
            seen_at,
            due_at: now + Duration::from_millis(queueing_ms as u64),
        });
        self.delay_ms = to_millis(now) - capture_ms + queueing_ms;
        let previous_ms = self.released_ms.replace(capture_ms).unwrap_or(capture_ms);
        let displayed_ms = to_millis(now) - self.delay_ms;
        // An empty part can overtake media that is still being captured, which then ends the step.
        if let Some(step) = self.long_steps.back_mut()
            && step.end == previous_ms
            && step.contains(&capture_ms)
        {
            step.end = capture_ms;
        }
        self.long_steps.retain(|step| step.end > displayed_ms);
        // A player needs a moment to resume after a stall, even if the part is due at once.
        let is_stall = capture_ms - previous_ms > MAX_PART_MS + MAX_CONTINUOUS_STEP_MS;
        let resumed_ms = capture_ms + if is_stall { MAX_CONTINUOUS_STEP_MS } else { 0 };
        if capture_ms - previous_ms > MAX_CONTINUOUS_STEP_MS && resumed_ms > displayed_ms {
            // Only capture times far ahead of the clock fill the queue. Merging overstates the lag.
            let merged = (self.long_steps.len() >= MAX_STEP_COUNT)
                .then(|| self.long_steps.pop_back())
                .flatten();
            self.long_steps
                .push_back(merged.map_or(previous_ms, |step| step.start)..resumed_ms);
        }
    }

    pub fn handle_report(&mut self, capture_time_ms: u64) {
        self.reported_ms = i64::try_from(capture_time_ms).ok();
    }

    /// Records that the player's buffer is empty.
    pub fn clear_buffer(&mut self) {
        self.released_ms = None;
        self.long_steps.clear();
        self.arrivals = Arrivals::default();
    }

    /// Returns whether the buffer holds several steps of at least `step_ms` between capture times.
    pub fn has_recurring_step(&self, step_ms: i64) -> bool {
        let steps = self.long_steps.iter();
        steps
            .filter(|step| step.end - step.start >= step_ms)
            .count()
            >= MIN_RECURRING_STEP_COUNT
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
            Playback::Lossless | Playback::Streamed => released_ms,
            Playback::Paced => {
                let due_ms = to_millis(now) - self.delay_ms;
                let step = self.long_steps.iter().find(|step| step.contains(&due_ms));
                step.map_or(due_ms, |step| step.start)
            }
            Playback::Reported => self.reported_ms?,
        };
        Some(displayed_ms.min(released_ms))
    }
}
