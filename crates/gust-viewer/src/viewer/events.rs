//! The queue of events that the application has not read.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{BroadcastId, ControlRecord, Position, Rejection, RelayId, VerifiedHeader};
use gust_wire::Instant;

use crate::{Gap, GapReason, Play, ViewerEvent, ViewerState};

/// Capacity kept after a burst. Steady playback queues one event at a time.
const IDLE_CAPACITY: usize = 4;
/// The publisher decides within 3 s and one fragment whether it omits a late rendition.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// The broadcast and position of the last part that it read.
    read_part: Option<(BroadcastId, Position)>,
    /// How many of the newest plays are withheld. They lack the media of a late rendition, and become a gap if
    /// the publisher omits it. A position that was played could not join a gap.
    withheld_count: u16,
}

impl EventQueue {
    pub fn push(&mut self, event: ViewerEvent) {
        if is_media_event(&event) || matches!(event, ViewerEvent::Flush) {
            self.withheld_count = 0;
        }
        self.events.push_back((self.now, event));
    }

    /// Adds `play`, and withholds it if its rendition `is_late`, or was late and still has no media.
    pub fn push_play(&mut self, play: Play, is_late: bool) {
        let header = &play.part.header;
        let previous_count = self
            .find_withheld_index()
            .map_or(0, |_| self.withheld_count);
        let is_withheld =
            !header.flags.is_end && (is_late || (previous_count > 0 && header.length == 0));
        self.push(ViewerEvent::Play(play));
        self.withheld_count = previous_count.wrapping_add(1) * u16::from(is_withheld);
    }

    /// Removes the withheld plays, and returns the position of the first.
    pub fn retract_withheld(&mut self) -> Option<Position> {
        let mut first = None;
        for entry in self.events.split_off(self.find_withheld_index()?) {
            match entry {
                (_, ViewerEvent::Play(play)) => first = first.or(Some(play.part.header.position)),
                other => self.events.push_back(other),
            }
        }
        self.withheld_count = 0;
        first
    }

    /// Returns the index of the first withheld play, unless it has timed out.
    fn find_withheld_index(&self) -> Option<usize> {
        let (index, &(queued_at, _)) = (self.events.iter().enumerate())
            .filter(|(_, (_, event))| matches!(event, ViewerEvent::Play(_)))
            .nth_back(self.withheld_count.checked_sub(1)?.into())?;
        (self.now < queued_at + WITHHOLDING_TIMEOUT).then_some(index)
    }

    /// Reports a rejection. It names `relay` unless an honest one forwards such messages too.
    pub fn push_rejection(&mut self, relay: Option<RelayId>, reason: Rejection) {
        let relay = relay.filter(|_| reason.is_misbehaviour());
        self.push(ViewerEvent::Rejected { relay, reason });
    }

    pub fn push_record(&mut self, record: ControlRecord) {
        self.push(match record {
            ControlRecord::Conflict(proof) => ViewerEvent::Conflict(proof),
            record => ViewerEvent::Revocation(record),
        });
    }

    pub fn pop(&mut self) -> Option<ViewerEvent> {
        let withheld_index = self.find_withheld_index().unwrap_or(usize::MAX);
        let is_readable = |(index, (_, event)): (usize, &(Instant, ViewerEvent))| {
            !is_media_event(event)
                || (!self.is_paused && index < withheld_index)
                || matches!(event, ViewerEvent::Gap(_)) && self.is_last_before_raid(index)
        };
        let Some(index) = self.events.iter().enumerate().position(is_readable) else {
            self.events
                .shrink_to(IDLE_CAPACITY.max(self.events.len() * 2));
            return None;
        };
        let (queued_at, mut event) = self.events.remove(index)?;
        if let ViewerEvent::Play(play) = &mut event {
            play.lag_ms += (self.now - queued_at).as_millis() as u64;
            if play.has_media() {
                self.read_capture_ms = Some(play.part.header.capture_time_ms);
            }
            self.read_part = Some((play.part.header.broadcast, play.part.header.position));
        }
        Some(event)
    }

    /// Returns whether a raid follows the event at `index`, and no unread part precedes it. Following the raid
    /// discards the queue, so such a gap is read first, also while paused.
    fn is_last_before_raid(&self, index: usize) -> bool {
        let events = || self.events.iter().map(|(_, event)| event);
        !(events().take(index)).any(|event| matches!(event, ViewerEvent::Play(_)))
            && (events().skip(index)).any(|event| matches!(event, ViewerEvent::Raid { .. }))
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

    pub fn get_read_part(&self) -> Option<(BroadcastId, Position)> {
        self.read_part
    }

    /// Replaces by a gap each unread part whose [`Play::get_trusted_serial`] is below `floor`.
    pub fn replace_plays(&mut self, floor: u64, reason: GapReason) {
        self.withheld_count = 0;
        for (_, event) in &mut self.events {
            if let ViewerEvent::Play(play) = event
                && play.get_trusted_serial() < floor
            {
                let header = &play.part.header;
                *event = ViewerEvent::Gap(Gap::from_range(
                    header.position..header.next_position(),
                    reason,
                ));
            }
        }
    }

    /// Removes the unread media from the first such part on, and returns that part's header.
    pub fn retract_plays(&mut self, floor: u64) -> Option<VerifiedHeader> {
        self.withheld_count = 0;
        let mut first = None;
        self.events.retain(|(_, event)| {
            if let ViewerEvent::Play(play) = event
                && play.get_trusted_serial() < floor
            {
                first.get_or_insert_with(|| play.part.to_verified_header());
            }
            first.is_none() || !is_media_event(event)
        });
        first
    }

    /// Drops the unread media of a session that has ended, and the raid that followed it.
    pub fn remove_media(&mut self) {
        self.events.retain(|(_, event)| {
            !is_media_event(event) && !matches!(event, ViewerEvent::Raid { .. })
        });
        (self.read_capture_ms, self.read_part, self.withheld_count) = (None, None, 0);
    }
}

fn is_media_event(event: &ViewerEvent) -> bool {
    matches!(
        event,
        ViewerEvent::Play(_) | ViewerEvent::Gap(_) | ViewerEvent::State(ViewerState::Ended)
    )
}
