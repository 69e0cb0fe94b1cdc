//! The queue of events that the application has not read.

use std::collections::VecDeque;

use gust_log::{ControlRecord, Rejection, RelayId};
use gust_wire::Instant;

use super::display::is_placeholder;
use crate::{Gap, GapReason, Play, ViewerEvent, ViewerState};

/// Capacity kept after a burst. Steady playback queues one event at a time.
const IDLE_CAPACITY: usize = 4;

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    /// Each event with the time at which it was queued.
    events: VecDeque<(Instant, ViewerEvent)>,
    /// The time of the viewer's latest input.
    pub now: Instant,
    /// While set, events that are ordered with the media stay queued and the others overtake them.
    pub is_paused: bool,
    /// Capture time of the last media that the application read in this session.
    read_capture_ms: Option<u64>,
}

impl EventQueue {
    pub fn push(&mut self, event: ViewerEvent) {
        self.events.push_back((self.now, event));
    }

    pub fn push_rejection(&mut self, relay: Option<RelayId>, reason: Rejection) {
        self.push(ViewerEvent::Rejected { relay, reason });
    }

    pub fn push_record(&mut self, record: ControlRecord) {
        self.push(match record {
            ControlRecord::Conflict(proof) => ViewerEvent::Conflict(proof),
            record => ViewerEvent::Revocation(record),
        });
    }

    pub fn pop(&mut self) -> Option<ViewerEvent> {
        let Some(index) = self
            .events
            .iter()
            .position(|(_, event)| !self.is_paused || !is_media_event(event))
        else {
            self.events
                .shrink_to(IDLE_CAPACITY.max(self.events.len() * 2));
            return None;
        };
        let (queued_at, mut event) = self.events.remove(index)?;
        if let ViewerEvent::Play(play) = &mut event {
            play.lag_ms += (self.now - queued_at).as_millis() as u64;
            if !is_placeholder(&play.part.header) {
                self.read_capture_ms = Some(play.part.header.capture_time_ms);
            }
        }
        Some(event)
    }

    /// Returns the oldest part that the application has not read.
    pub fn find_unread_play(&self) -> Option<&Play> {
        self.events.iter().find_map(|(_, event)| match event {
            ViewerEvent::Play(play) => Some(play),
            _ => None,
        })
    }

    pub fn count_unread_bytes(&self) -> usize {
        let events = self.events.iter();
        let lengths = events.map(|(_, event)| match event {
            ViewerEvent::Play(play) => play.part.payload.len(),
            _ => 0,
        });
        lengths.sum()
    }

    pub fn read_capture_ms(&self) -> Option<u64> {
        self.read_capture_ms
    }

    /// Replaces each unread part of a key below `floor` by a gap.
    pub fn remove_revoked(&mut self, floor: u64) {
        self.replace_plays(GapReason::Revoked, |serial| serial < floor);
    }

    /// Replaces every unread part by a gap, because the channel has forked.
    pub fn remove_compromised(&mut self) {
        self.replace_plays(GapReason::BrokenLink, |_| true);
    }

    fn replace_plays(&mut self, reason: GapReason, matches_serial: impl Fn(u64) -> bool) {
        for (_, event) in &mut self.events {
            if let ViewerEvent::Play(Play {
                part,
                voucher_serial,
                ..
            }) = event
                && matches_serial(part.header.serial().max(voucher_serial.unwrap_or(0)))
            {
                let (first, next) = (part.header.position, part.header.next_position());
                *event = ViewerEvent::Gap(Gap::from_range(first..next, reason));
            }
        }
    }

    /// Drops the unread media of a session that has ended.
    pub fn remove_media(&mut self) {
        self.events.retain(|(_, event)| !is_media_event(event));
        self.read_capture_ms = None;
    }
}

fn is_media_event(event: &ViewerEvent) -> bool {
    matches!(
        event,
        ViewerEvent::Play(_) | ViewerEvent::Gap(_) | ViewerEvent::State(ViewerState::Ended)
    )
}
