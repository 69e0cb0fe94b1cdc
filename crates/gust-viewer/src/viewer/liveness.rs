//! Derives the state that a session reports.

use std::time::Duration;

use gust_wire::{Instant, Now};

use super::cursor::Cursor;
use super::display::{MAX_LIVE_LAG_MS, RESUME_LIVE_LAG_MS};
use super::events::EventQueue;
use super::handover::Handover;
use super::timeline::Timeline;
use super::timer_lag::TimerLag;
use crate::{Play, Playback, ViewerEvent, ViewerState};

/// `Starting` lasts this long, and `Rewind` this long after its last part.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(RESUME_LIVE_LAG_MS as u64);

#[derive(Debug)]
pub(super) struct Liveness {
    state: ViewerState,
    timer_lag: TimerLag,
    /// Set from a revocation until the next broadcast is proven or the state stops being `Live`.
    handover: Option<Box<Handover>>,
}

impl Liveness {
    pub fn new() -> Self {
        Self {
            state: ViewerState::Starting,
            timer_lag: TimerLag::default(),
            handover: None,
        }
    }

    pub fn state(&self) -> ViewerState {
        self.state
    }

    /// Records that the viewer ran at `now`, with its timer set to `due_at`.
    pub fn record_wakeup(&mut self, now: Instant, due_at: Instant, timeline: &mut Timeline) {
        self.timer_lag.record_wakeup(now, due_at);
        timeline
            .display
            .set_live_margin(self.timer_lag.get_margin(now));
    }

    /// Emits the state if it changed, and returns when it may next change by itself.
    pub fn update_state(
        &mut self,
        now: Now,
        timeline: &mut Timeline,
        is_compromised: bool,
        cursor: &Cursor,
        events: &mut EventQueue,
    ) -> Option<Instant> {
        let displayed_ms = self.get_displayed_ms(now.instant, timeline, events);
        if let Some(displayed_ms) = displayed_ms {
            timeline.display.arrivals.remove_displayed(displayed_ms);
        }
        let margin_ms = self.timer_lag.get_margin(now.instant).as_millis() as i64;
        let limit_ms = match self.state {
            ViewerState::Live => MAX_LIVE_LAG_MS,
            _ => RESUME_LIVE_LAG_MS,
        };
        let proven_lag_ms =
            displayed_ms.and_then(|time_ms| get_proven_lag_ms(now.instant, timeline, time_ms));
        let lag_ms = proven_lag_ms
            .or_else(|| {
                self.handover
                    .as_ref()?
                    .get_lag_ms(now.instant, &timeline.clock, displayed_ms)
            })
            .map(|lag_ms| lag_ms + margin_ms)
            .filter(|&lag_ms| lag_ms < limit_ms);
        let has_unread_play = find_unread_play(timeline, events).is_some();
        let state = if is_compromised {
            ViewerState::Compromised
        } else if cursor.has_ended() && !has_unread_play {
            ViewerState::Ended
        } else if lag_ms.is_some() {
            ViewerState::Live
        } else {
            self.find_other_state(now.instant, timeline)
        };
        if std::mem::replace(&mut self.state, state) != state {
            events.push(ViewerEvent::State(state));
        }
        let is_live = state == ViewerState::Live;
        timeline.set_live(is_live, cursor.is_fetching());
        if proven_lag_ms.is_some() || !is_live {
            self.handover = None;
        }
        // Reading the queued parts can change the state, but passes no time to the viewer.
        if has_unread_play && !events.is_paused && (!is_live || cursor.has_ended()) {
            return Some(now.instant + Duration::from_millis(1));
        }
        let lag_ms = lag_ms.filter(|_| is_live)?;
        Some(now.instant + Duration::from_millis((MAX_LIVE_LAG_MS - lag_ms) as u64))
    }

    fn find_other_state(&self, now: Instant, timeline: &Timeline) -> ViewerState {
        let is_rewinding = timeline.is_rewinding()
            || self.state == ViewerState::Rewind && timeline.has_reached_end();
        if is_rewinding
            && timeline.last_header().is_some()
            && now - timeline.media_released_at() < PROGRESS_TIMEOUT
        {
            ViewerState::Rewind
        } else if self.state == ViewerState::Starting
            && now - timeline.started_at() < PROGRESS_TIMEOUT
        {
            ViewerState::Starting
        } else if timeline.is_stopped_by_revocation() {
            ViewerState::Revoked
        } else {
            ViewerState::Stalled
        }
    }

    /// Records the frame on display, before a revocation drops the buffer.
    pub fn start_handover(&mut self, now: Instant, timeline: &Timeline, events: &EventQueue) {
        // A player that reports its frames blanks the picture at a flush.
        if self.state == ViewerState::Live
            && timeline.playback() != Playback::Reported
            && let Some(broadcast) = timeline.last_header().map(|last| last.broadcast)
            && let Some(displayed_ms) = self.get_displayed_ms(now, timeline, events)
            && let Some(captured_at) = get_capture_bound(now, timeline, displayed_ms)
            && timeline.clock.get_upper_bound_ms(now, broadcast).is_some()
        {
            self.handover = Some(Box::new(Handover {
                broadcast,
                capture_time_ms: displayed_ms,
                captured_at,
                started_at: now,
            }));
        }
    }

    /// Forgets that frame, which a conflict proof shows may be a thief's.
    pub fn cancel_handover(&mut self) {
        self.handover = None;
    }

    /// Returns whether honest relays may have no header to send: after an end marker or a revocation.
    pub fn is_between_broadcasts(&self, now: Instant) -> bool {
        self.state == ViewerState::Ended
            || (self.handover.as_ref()).is_some_and(|handover| handover.is_awaiting_broadcast(now))
    }

    /// Returns the age of the displayed frame: proven if possible, else by the wall clock.
    pub fn get_display_lag_ms(
        &self,
        now: Now,
        timeline: &Timeline,
        events: &EventQueue,
    ) -> Option<i64> {
        let time_ms = timeline.clock.get_time_ms(now, timeline.last_header()?);
        Some(time_ms - self.get_displayed_ms(now.instant, timeline, events)?)
    }

    fn get_displayed_ms(
        &self,
        now: Instant,
        timeline: &Timeline,
        events: &EventQueue,
    ) -> Option<i64> {
        let displayed_ms = timeline.display.get_capture_time_ms(now)?;
        let Some(unread) = find_unread_play(timeline, events) else {
            return Some(displayed_ms);
        };
        // The output ends at the media that was read. After a gap or an encoder stall that is much older
        // than the unread part, and after a thief's capture times it may be newer.
        let output_ms = (events.read_capture_ms()?).min(unread.part.header.capture_time_ms);
        Some(displayed_ms.min(output_ms as i64))
    }
}

/// Media counts as no newer than its key's expiry or its header's arrival, since a thief who continues
/// a proven broadcast can sign any capture time.
fn get_proven_lag_ms(now: Instant, timeline: &Timeline, displayed_ms: i64) -> Option<i64> {
    let last = timeline.last_header()?;
    let expiry_ms = (last.delegation.last_sequence as i64 + 1) * 1000;
    let bound_ms = timeline.clock.get_upper_bound_ms(now, last.broadcast)?;
    let captured_at = get_capture_bound(now, timeline, displayed_ms)?;
    Some((bound_ms - displayed_ms.min(expiry_ms)).max((now - captured_at).as_millis() as i64))
}

/// Returns the latest time at which the frame at `displayed_ms` can have been captured.
fn get_capture_bound(now: Instant, timeline: &Timeline, displayed_ms: i64) -> Option<Instant> {
    (timeline.display.arrivals).get_capture_bound(now, displayed_ms, timeline.pace.part_ms())
}

/// Returns the oldest released part that a file, a pipe or a paused player has not taken.
fn find_unread_play<'a>(timeline: &Timeline, events: &'a EventQueue) -> Option<&'a Play> {
    let is_counted = events.is_paused || !timeline.playback().is_player();
    is_counted.then(|| events.find_unread_play()).flatten()
}
