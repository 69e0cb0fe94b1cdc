//! Decides when a signed end ends the output, and whether that is known to have or name all published video.

use std::ops::Range;

use gust_log::{ChannelControl, SegmentStatus};
use gust_wire::Instant;

use super::catalog::Catalog;
use super::flood_read::FloodRead;
use super::wait::{ANSWER_TIMEOUT, CLOSE_TIMEOUT, SETTLED_SECONDS};
use crate::viewer::context::Context;
use crate::viewer::timeline::Timeline;
use crate::{ViewerEvent, ViewerWarning};

/// Pauses that are checked at the end. Beyond that, the output is unconfirmed unless the oldest have expired.
const MAX_PAUSE_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub struct Ending {
    state: EndState,
    /// The times before a broadcast that the session passed without waiting for the records that confirm them.
    pauses: Vec<Pause>,
    /// A gap or a pause may hold video that exists.
    is_unconfirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EndState {
    #[default]
    NotReached,
    /// The session passed a signed end then, and finds out whether anything is missing or follows.
    Confirming(Instant),
    Reached,
}

#[derive(Debug)]
pub struct Pause {
    pub sequences: Range<u64>,
    /// It precedes the first played part, so an earlier broadcast that was never closed does not matter.
    pub is_lead_in: bool,
}

impl Pause {
    fn is_confirmed(&self, catalog: &Catalog, control: &ChannelControl, unix_seconds: u64) -> bool {
        let mut statuses = catalog
            .list_statuses(self.sequences.clone(), control, unix_seconds)
            .into_iter();
        statuses.all(|status| match status {
            SegmentStatus::Published(_) | SegmentStatus::Forked => false,
            SegmentStatus::Unknown => self.is_lead_in,
            _ => true,
        })
    }
}

impl Ending {
    pub fn state(&self) -> EndState {
        self.state
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed
    }

    pub fn record_uncertain_gap(&mut self) {
        self.is_unconfirmed = true;
    }

    pub fn add_pause(&mut self, pause: Pause) {
        if self.pauses.len() == MAX_PAUSE_COUNT {
            let age = (pause.sequences.end).saturating_sub(self.pauses.remove(0).sequences.end);
            self.is_unconfirmed |= age < super::catalog::RETENTION.as_secs();
        }
        self.pauses.push(pause);
    }

    /// Advances the state. A rewind ends only once it `has_searched_tail`.
    pub fn update_state(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        (control, catalog, flood): (&ChannelControl, &Catalog, &FloodRead),
        has_searched_tail: bool,
    ) {
        let (now, next) = (context.now.instant, timeline.next_position());
        // A revocation may have withdrawn an end marker that an unrevoked record confirms.
        if timeline.last_header().is_none()
            && timeline.has_started()
            && let Some(end) = next.and_then(|next| catalog.find_signed_end(next))
        {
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
        if !self.pauses.is_empty() && !flood.has_read_since(since) && waited < CLOSE_TIMEOUT {
            return;
        }
        let unix_seconds = context.estimate_unix_ms() / 1000;
        let open_pause =
            (self.pauses.iter()).rfind(|pause| !pause.is_confirmed(catalog, control, unix_seconds));
        let may_get_close =
            open_pause.is_some_and(|pause| unix_seconds < pause.sequences.end + SETTLED_SECONDS);
        if !is_answered && waited < ANSWER_TIMEOUT || may_get_close && waited < CLOSE_TIMEOUT {
            return;
        }
        timeline.declare_skips(context.events);
        if self.is_unconfirmed || open_pause.is_some() || !is_answered {
            (context.events).push(ViewerEvent::Warning(ViewerWarning::Unconfirmed));
        }
        *self = Self {
            state: EndState::Reached,
            ..Self::default()
        };
        timeline.finish_rewind();
    }
}
