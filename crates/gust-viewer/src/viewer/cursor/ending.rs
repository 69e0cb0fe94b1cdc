//! Decides when a signed end ends the output, and whether that is known to have or name all published video.

use gust_wire::Instant;

use super::catalog::Catalog;
use super::flood_read::FloodRead;
use super::pauses::Pauses;
use super::wait::ANSWER_TIMEOUT;
use crate::viewer::context::Context;
use crate::viewer::timeline::Timeline;
use crate::{GapReason, ViewerEvent, ViewerWarning};

#[derive(Debug, Default)]
pub struct Ending {
    state: EndState,
    /// A gap or a pause may hold video that exists.
    is_unconfirmed: bool,
    /// An earlier end of this session was unconfirmed.
    has_warned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EndState {
    #[default]
    NotReached,
    /// The session passed a signed end then, and finds out whether anything is missing or follows.
    Confirming(Instant),
    Reached,
}

impl Ending {
    pub fn state(&self) -> EndState {
        self.state
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed
    }

    pub fn has_ever_failed(&self) -> bool {
        self.is_unconfirmed || self.has_warned
    }

    pub fn record_uncertain_gap(&mut self) {
        self.is_unconfirmed = true;
    }

    /// Advances the state. A rewind ends only once it `has_searched_tail`.
    pub fn update_state(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        (catalog, flood, pauses): (&Catalog, &FloodRead, &Pauses),
        has_searched_tail: bool,
    ) {
        let (now, next) = (context.now.instant, timeline.next_position());
        // A revocation may have withdrawn an end marker that an unrevoked record confirms.
        if timeline.last_header().is_none()
            && timeline.has_started()
            && let Some(position) = next.or(timeline.uncovered_position())
            && let Some(end) = catalog.find_signed_end(position)
            && (next.is_some() || catalog.find_next_start(position).is_none())
        {
            timeline.skip_to(position, GapReason::Revoked);
            timeline.pass_end(end.serial, context.events);
        }
        let may_continue = timeline.is_lossless() && !timeline.has_passed_final_sequence();
        let since = match self.state {
            _ if !timeline.has_reached_end()
                || may_continue
                    && next
                        .and_then(|next| catalog.find_next_start(next))
                        .is_some() =>
            {
                return self.state = EndState::NotReached;
            }
            EndState::NotReached => now,
            EndState::Confirming(since) => since,
            EndState::Reached => return,
        };
        self.state = EndState::Confirming(since);
        let waited = now - since.max(timeline.released_at());
        let is_open_rewind = may_continue && timeline.is_rewinding();
        // An end from the archive can overtake the links that bring a raid.
        let is_announced =
            !may_continue || timeline.window.has_end() || flood.answered_at() >= Some(since);
        let is_answered = is_announced && (!is_open_rewind || has_searched_tail);
        if !pauses.is_empty() || !is_answered && waited < ANSWER_TIMEOUT {
            return;
        }
        timeline.declare_skips(context.events);
        let has_unknown_gap = timeline.take_unknown_gap() && !timeline.playback().is_player();
        let is_rewind_output = is_open_rewind && !timeline.playback().is_player();
        // No read quorum rules out a later show. A pinned relay could forge one, and may lie in a minority.
        let is_pinned_rewind = is_rewind_output && context.pool.config.is_pinned;
        let now_sequence = context.estimate_unix_ms() / 1000;
        if is_rewind_output
            && is_answered
            && let Some(positions) =
                next.and_then(|next| catalog.find_revoked_shows(next, now_sequence))
        {
            timeline.skip_hole(positions.start, GapReason::Restart, context.events);
            timeline.skip_hole(positions.end, GapReason::Revoked, context.events);
            timeline.declare_skips(context.events);
        }
        if has_unknown_gap || self.is_unconfirmed || !is_answered || is_pinned_rewind {
            self.has_warned = true;
            (context.events).push(ViewerEvent::Warning(ViewerWarning::Unconfirmed));
        }
        (self.state, self.is_unconfirmed) = (EndState::Reached, false);
        timeline.finish_rewind();
    }
}
