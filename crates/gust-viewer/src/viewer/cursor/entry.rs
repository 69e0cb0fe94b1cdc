//! Gives a session a position when the live edge does not lead to all video that it is due.

use std::time::Duration;

use gust_log::{BroadcastState, Position, VerifiedHeader};
use gust_wire::{Instant, Now};

use super::catalog::Catalog;
use super::flood_read::FloodRead;
use crate::viewer::context::Context;
use crate::viewer::timeline::{MAX_JOIN_DURATION, MEMORY_SEQUENCES, Timeline, is_running};
use crate::{GapReason, Playback, StartAt};

/// Time for relays that store an earlier broadcast to show the head of a running one.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);

/// What a session that began at `start` knows.
pub struct Entry<'a> {
    pub start: StartAt,
    /// When the first relay answered the subscription.
    pub answered_at: Option<Instant>,
    pub catalog: &'a Catalog,
    pub flood: &'a FloodRead,
}

impl Entry<'_> {
    pub fn update_position(&self, context: &mut Context, timeline: &mut Timeline) {
        let (now, is_waiting) = (context.now, timeline.uncovered_position().is_none());
        match (timeline.playback(), self.start) {
            (_, StartAt::Behind(offset)) if is_waiting => {
                self.enter_by_offset(now, offset, timeline)
            }
            (_, StartAt::Show(id)) => {
                let end = timeline.last_header().filter(|last| last.flags.is_end);
                let sequence = end.map(|end| end.position.sequence);
                timeline.set_final_sequence(sequence.or_else(|| self.catalog.find_show_end(id)));
            }
            _ if timeline.is_rewinding() => {}
            (Playback::Lossless, _) => self.retain_start(now, timeline),
            (Playback::Streamed, _) => {
                self.retain_start(now, timeline);
                let is_over = timeline.has_delayed_raid() || self.is_show_over(now, timeline);
                if is_over && is_waiting && timeline.find_enterable_broadcast(now).is_none() {
                    self.enter_at_start(now, timeline);
                }
                let first = timeline.uncovered_position().filter(|_| is_over);
                timeline
                    .set_remainder(first.is_some_and(|first| self.catalog.has_video_from(first)));
            }
            (Playback::Paced | Playback::Reported, _) => {
                if let Some(end) = self
                    .find_missed_end(now, timeline)
                    .filter(|_| self.flood.is_current())
                {
                    timeline.skip_to(end.next_position(), GapReason::Revoked);
                    timeline.pass_end(end.serial(), context.events);
                }
            }
        }
    }

    /// Returns the end marker of the newest broadcast, if a revocation has left the session without a position before it.
    pub fn find_missed_end(&self, now: Now, timeline: &Timeline) -> Option<&VerifiedHeader> {
        let first =
            (timeline.uncovered_position()).filter(|_| timeline.next_position().is_none())?;
        self.catalog.find_head().filter(|end| {
            first <= end.position
                && self.catalog.find_signed_end(end.next_position()).is_some()
                && self.catalog.find_next_start(end.next_position()).is_none()
                && !timeline.clock.is_fresh(now, end)
        })
    }

    /// Sets the start of a rewind by a duration, once the head is known or the relays have had time to show it.
    fn enter_by_offset(&self, now: Now, offset: Duration, timeline: &mut Timeline) {
        let is_closed = self.flood.confirmed_at().is_some()
            && (self.catalog.find_newest())
                .is_some_and(|newest| newest.state >= BroadcastState::Aborted);
        if is_closed
            || (self.catalog.find_head()).is_some_and(|head| timeline.clock.is_fresh(now, head))
            || (self.answered_at).is_some_and(|instant| now.instant - instant >= HEAD_TIMEOUT)
        {
            let start = self.estimate_start(now, timeline);
            let sequence =
                (start.sequence).min(self.catalog.find_last_sequence().unwrap_or(u64::MAX));
            timeline.enter_at(Position::new(sequence.saturating_sub(offset.as_secs()), 0));
        }
    }

    /// Keeps an output with a fixed start from following the live edge while its join is slow or paused.
    fn retain_start(&self, now: Now, timeline: &mut Timeline) {
        if timeline.has_fixed_start()
            && timeline.uncovered_position().is_none()
            && now.instant - timeline.started_at() >= MAX_JOIN_DURATION
        {
            self.enter_at_start(now, timeline);
            timeline.retain_first_entry(now);
        }
    }

    /// Moves a session that has played nothing back to the time of its start, if it may have missed video since.
    fn enter_at_start(&self, now: Now, timeline: &mut Timeline) {
        let time_ms = self.estimate_time_ms(now, timeline);
        let (start, running) = (
            timeline.get_session_start(now, time_ms),
            timeline.find_enterable_broadcast(now),
        );
        let has_unobserved_start = running.map(|id| id.first_sequence).is_some_and(|sequence| {
            sequence > start.sequence + 1
                && (!self.flood.is_current() || sequence + MEMORY_SEQUENCES < time_ms / 1000)
        });
        if (has_unobserved_start || self.catalog.has_missed_video(start, running))
            && timeline.next_position().is_none_or(|next| next > start)
        {
            timeline.enter_at(start);
        }
    }

    /// Returns the segment in which the session started.
    pub fn estimate_start(&self, now: Now, timeline: &Timeline) -> Position {
        timeline.get_session_start(now, self.estimate_time_ms(now, timeline))
    }

    fn estimate_time_ms(&self, now: Now, timeline: &Timeline) -> u64 {
        let clock = &timeline.clock;
        (self.catalog.find_head()).map_or(clock.get_unix_ms(now.instant), |head| {
            clock.estimate_time_ms(now, head)
        })
    }

    /// Returns whether no broadcast runs, and the newest has ended its show or has a revoked key.
    fn is_show_over(&self, now: Now, timeline: &Timeline) -> bool {
        !is_running(timeline, now)
            && (timeline.window.has_end() || self.flood.is_current())
            && self.catalog.is_newest_over()
    }
}
