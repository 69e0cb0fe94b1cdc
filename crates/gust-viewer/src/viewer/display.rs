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

/// A live player drops its buffer at this lag. One that resumed just below `RESUME_LIVE_LAG_MS` does
/// not drift that far before its proof is renewed.
const MAX_BUFFERED_LAG_MS: i64 = MAX_LIVE_LAG_MS - 30;
/// A skip must gain at least this much to be worth the discontinuity.
const MIN_SKIP_GAIN_MS: i64 = 800;
/// `Live` ends at this proven lag. The rest of the promised 5 s covers a late timer.
pub(super) const MAX_LIVE_LAG_MS: i64 = 4800;
/// `Live` begins only below this lag, so that the state does not alternate with every part.
pub(super) const RESUME_LIVE_LAG_MS: i64 = 4650;
/// Media that a paced player holds during a rewind.
const REWIND_BUFFER_MS: i64 = 2000;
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
    /// The earlier trusted serials of parts that may not be displayed yet, each with the capture time at which it changed.
    key_changes: Vec<(u64, i64)>,
    /// How much earlier than usual `Live` ends, because the viewer's timers have run late.
    margin_ms: u16,
    /// The session's state is `Live`.
    is_live: bool,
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
            key_changes: Vec::new(),
            margin_ms: 0,
            is_live: false,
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

    /// Records that the part of `header` is the first that does not depend on the key with `previous_serial`.
    pub fn record_key_change(&mut self, now: Instant, previous_serial: u64, header: &PartHeader) {
        let displayed_ms = self.get_capture_time_ms(now);
        (self.key_changes).retain(|&(serial, changed_at_ms)| {
            serial != previous_serial && displayed_ms < Some(changed_at_ms)
        });
        (self.key_changes).push((previous_serial, header.capture_time_ms as i64));
    }

    /// Returns whether parts before the last key change may be buffered, and depend on a key below `floor`.
    pub fn has_earlier_key_below(&self, now: Instant, floor: u64) -> bool {
        let displayed_ms = self.get_capture_time_ms(now);
        (self.key_changes.iter())
            .any(|&(serial, changed_at_ms)| serial < floor && displayed_ms < Some(changed_at_ms))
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

    /// Records that the player has dropped its buffer and its picture.
    pub fn flush_buffer(&mut self) {
        *self = Self {
            margin_ms: self.margin_ms,
            is_live: self.is_live,
            ..Self::new(self.playback)
        };
    }

    pub fn is_live(&self) -> bool {
        self.is_live
    }

    pub fn set_live(&mut self, is_live: bool) {
        self.is_live = is_live;
    }

    /// Sets how much earlier than usual `Live` ends.
    pub fn set_live_margin(&mut self, margin: Duration) {
        self.margin_ms = margin.as_millis() as u16;
    }

    /// Returns whether a live player must drop its buffer for the part of `header`, which is `lag_ms` old. The whole of
    /// a long part counts as being as old as its first frame.
    pub fn is_buffer_stale(&self, now: Instant, header: &PartHeader, lag_ms: i64) -> bool {
        let queueing_ms = self.get_queueing_ms(now, header);
        let lag_ms = lag_ms + queueing_ms + i64::from(self.margin_ms);
        let limit_ms = if self.is_live {
            MAX_BUFFERED_LAG_MS
        } else {
            RESUME_LIVE_LAG_MS
        };
        header.flags.is_keyframe
            && queueing_ms >= MIN_SKIP_GAIN_MS
            && (lag_ms >= limit_ms || self.has_recurring_step(MAX_LIVE_LAG_MS - lag_ms))
    }

    /// Returns whether a rewinding player that has been given `last` can take `header`.
    pub fn has_room(&self, now: Instant, last: &PartHeader, header: &PartHeader) -> bool {
        let is_contiguous = last.next_position() == header.position;
        self.get_queueing_ms(now, last) <= if is_contiguous { REWIND_BUFFER_MS } else { 0 }
    }

    /// Returns whether the buffer holds several steps of at least `step_ms` between capture times.
    fn has_recurring_step(&self, step_ms: i64) -> bool {
        let steps = self.long_steps.iter();
        steps
            .filter(|step| step.end - step.start >= step_ms)
            .count()
            >= MIN_RECURRING_STEP_COUNT
    }

    /// Returns how long `header` would wait in a paced player's buffer if it were released now.
    fn get_queueing_ms(&self, now: Instant, header: &PartHeader) -> i64 {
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
