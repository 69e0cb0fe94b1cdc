//! The queue of events that the application has not read.

use std::collections::VecDeque;

use gust_log::{ControlRecord, Rejection, RelayId};

use crate::{Gap, GapReason, Play, ViewerEvent, ViewerState};

/// Capacity kept after a burst. Steady playback queues one event at a time.
const IDLE_CAPACITY: usize = 4;

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    events: VecDeque<ViewerEvent>,
    /// While set, events that are ordered with the media stay queued and the others overtake them.
    pub is_paused: bool,
}

impl EventQueue {
    pub fn push(&mut self, event: ViewerEvent) {
        self.events.push_back(event);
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
        if self.is_paused {
            let index = self
                .events
                .iter()
                .position(|event| !is_media_event(event))?;
            return self.events.remove(index);
        }
        let event = self.events.pop_front();
        if event.is_none() {
            self.events.shrink_to(IDLE_CAPACITY);
        }
        event
    }

    /// Returns the oldest part that the application has not read.
    pub fn find_unread_play(&self) -> Option<&Play> {
        self.events.iter().find_map(|event| match event {
            ViewerEvent::Play(play) => Some(play),
            _ => None,
        })
    }

    /// Replaces each unread part of a key below `floor` by a gap.
    pub fn remove_revoked(&mut self, floor: u64) {
        for event in &mut self.events {
            if let ViewerEvent::Play(Play { part, .. }) = event
                && part.header.serial() < floor
            {
                let (first, next) = (part.header.position, part.header.next_position());
                *event = ViewerEvent::Gap(Gap::from_range(first..next, GapReason::Revoked));
            }
        }
    }

    /// Drops the unread media of a session that has ended.
    pub fn remove_media(&mut self) {
        self.events.retain(|event| !is_media_event(event));
    }
}

fn is_media_event(event: &ViewerEvent) -> bool {
    matches!(
        event,
        ViewerEvent::Play(_) | ViewerEvent::Gap(_) | ViewerEvent::State(ViewerState::Ended)
    )
}
