//! Derives the state that a session reports.

use std::time::Duration;

use gust_wire::{Instant, Now};

use super::events::EventQueue;
use super::handover::Handover;
use super::session::Session;
use crate::{Play, Playback, ViewerEvent, ViewerState};

/// `Live` ends at this proven lag. The rest of the promised 5 s covers a late timer.
pub(super) const MAX_LIVE_LAG_MS: i64 = 4800;
/// `Live` begins only below this lag, so that the state does not alternate with every part.
pub(super) const RESUME_LIVE_LAG_MS: i64 = 4650;
/// `Starting` lasts this long, and `Rewind` this long after its last part.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(4700);

impl Session {
    /// Emits the state if it changed. While it is `Live`, returns the earliest time that can end.
    pub fn update_state(&mut self, now: Now, events: &mut EventQueue) -> Option<Instant> {
        if let Some(displayed_ms) = self.get_displayed_ms(now.instant, events) {
            self.timeline
                .display
                .arrivals
                .remove_displayed(displayed_ms);
        }
        let margin_ms = self.timer_lag.get_margin(now.instant).as_millis() as i64;
        let limit_ms = match self.state {
            ViewerState::Live => MAX_LIVE_LAG_MS,
            _ => RESUME_LIVE_LAG_MS,
        };
        let proven_lag_ms = self.get_proven_lag_ms(now, events);
        let live_lag_ms = proven_lag_ms
            .or_else(|| self.get_handover_lag_ms(now.instant, events))
            .map(|lag_ms| lag_ms + margin_ms)
            .filter(|&lag_ms| lag_ms < limit_ms);
        let state = self.compute_state(now.instant, live_lag_ms.is_some(), events);
        if std::mem::replace(&mut self.state, state) != state {
            events.push(ViewerEvent::State(state));
        }
        self.timeline.is_live = state == ViewerState::Live;
        if proven_lag_ms.is_some() || state != ViewerState::Live {
            self.handover = None;
        }
        let lag_ms = live_lag_ms.filter(|_| state == ViewerState::Live)?;
        if self.backfill.is_none() {
            self.timeline.finish_rewind();
        }
        self.has_revoked_key &= self.timeline.last_header().is_none();
        Some(now.instant + Duration::from_millis((MAX_LIVE_LAG_MS - lag_ms) as u64))
    }

    fn compute_state(&self, now: Instant, is_live: bool, events: &EventQueue) -> ViewerState {
        let timeline = &self.timeline;
        let last = timeline.last_header();
        let has_ended = timeline.has_reached_end()
            && self.backfill.is_none()
            && self.find_unread_play(events).is_none();
        let is_starting =
            self.state == ViewerState::Starting && now - timeline.started_at() < PROGRESS_TIMEOUT;
        if self.control.is_compromised() {
            ViewerState::Compromised
        } else if has_ended {
            ViewerState::Ended
        } else if is_live {
            ViewerState::Live
        } else if (timeline.is_rewinding()
            || self.state == ViewerState::Rewind && timeline.has_reached_end())
            && last.is_some()
            && now - timeline.media_released_at < PROGRESS_TIMEOUT
        {
            ViewerState::Rewind
        } else if is_starting {
            ViewerState::Starting
        } else if self.has_revoked_key && last.is_none() {
            ViewerState::Revoked
        } else {
            ViewerState::Stalled
        }
    }

    /// Media counts as no newer than its key's expiry or its header's arrival, since a thief who
    /// continues a proven broadcast can sign any capture time.
    fn get_proven_lag_ms(&self, now: Now, events: &EventQueue) -> Option<i64> {
        let last = self.timeline.last_header()?;
        let broadcast = last.broadcast;
        let expiry_ms = (last.delegation.last_sequence as i64 + 1) * 1000;
        let bound_ms = self
            .timeline
            .clock
            .get_upper_bound_ms(now.instant, broadcast)?;
        let displayed_ms = self.get_displayed_ms(now.instant, events)?;
        let captured_at = self.timeline.get_capture_bound(now.instant, displayed_ms)?;
        let lag_ms = bound_ms - displayed_ms.min(expiry_ms);
        Some(lag_ms.max((now.instant - captured_at).as_millis() as i64))
    }

    /// Records the frame on display, before a revocation drops the buffer.
    pub fn start_handover(&mut self, now: Instant, events: &EventQueue) {
        // A player that reports its frames blanks the picture at a flush.
        if self.state == ViewerState::Live
            && self.timeline.playback() != Playback::Reported
            && let Some(broadcast) = self.timeline.last_header().map(|last| last.broadcast)
            && let Some(displayed_ms) = self.get_displayed_ms(now, events)
            && let Some(captured_at) = self.timeline.get_capture_bound(now, displayed_ms)
            && self
                .timeline
                .clock
                .get_upper_bound_ms(now, broadcast)
                .is_some()
        {
            self.handover = Some(Box::new(Handover {
                broadcast,
                capture_time_ms: displayed_ms,
                captured_at,
                started_at: now,
            }));
        }
    }

    fn get_handover_lag_ms(&self, now: Instant, events: &EventQueue) -> Option<i64> {
        let handover = self.handover.as_ref()?;
        let displayed_ms = self.get_displayed_ms(now, events);
        handover.get_lag_ms(now, &self.timeline.clock, displayed_ms)
    }

    /// Returns the age of the displayed frame: proven if possible, else by the wall clock.
    pub fn get_display_lag_ms(&self, now: Now, events: &EventQueue) -> Option<i64> {
        let time_ms = self.timeline.get_time_ms(now, self.timeline.last_header()?);
        Some(time_ms - self.get_displayed_ms(now.instant, events)?)
    }

    fn get_displayed_ms(&self, now: Instant, events: &EventQueue) -> Option<i64> {
        let displayed_ms = self.timeline.display.get_capture_time_ms(now)?;
        let unread = self.find_unread_play(events);
        // The unread part does not date the output before the gap, and `Live` would overtake both.
        if unread.is_some() && self.state != ViewerState::Live && events.has_gap_before_play() {
            return None;
        }
        Some(unread.map_or(displayed_ms, |play| {
            displayed_ms.min(play.part.header.capture_time_ms as i64)
        }))
    }

    /// Returns the oldest released part that a file, a pipe or a paused player has not taken.
    fn find_unread_play<'a>(&self, events: &'a EventQueue) -> Option<&'a Play> {
        let is_counted = events.is_paused || self.timeline.playback() == Playback::Lossless;
        is_counted.then(|| events.find_unread_play()).flatten()
    }

    /// Reading the queued parts can change the state, but passes no time to the viewer.
    pub fn get_drain_deadline(&self, now: Instant, events: &EventQueue) -> Option<Instant> {
        let may_change =
            self.state != ViewerState::Live || self.timeline.last_header()?.flags.is_end;
        (may_change && !events.is_paused && self.find_unread_play(events).is_some())
            .then(|| now + Duration::from_millis(1))
    }
}
