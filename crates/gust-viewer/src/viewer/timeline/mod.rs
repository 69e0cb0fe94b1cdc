//! Releases parts in order, and declares the gaps between them.
//!
//! The [`Timeline`] knows only the live feed. The [`super::cursor`] decides what a lossless session does about
//! video that the feed lacks.

mod edge;
mod entry;
mod late;
mod missing;
mod playhead;
mod start;

use std::time::Duration;

use gust_log::{
    BroadcastId, MAX_SEQUENCE, PartHeader, Position, RelayId, SignedHeader, VerifiedHeader,
    VerifiedPart,
};
use gust_wire::{Instant, Now};

pub(super) use self::edge::{
    get_edge_distance, get_header_delay_ms, is_far_behind, is_feed_useless, is_running,
    is_up_to_edge,
};
pub(super) use self::entry::is_awaiting_old_keyframe;
use self::entry::{get_playable_keyframe, iter_eligible, iter_entries};
pub(super) use self::missing::{find_push_start, list_wants};
use self::playhead::Playhead;
use self::start::SessionStart;
pub(super) use self::start::{MIN_CLOCK_OFFSET_MS, RaidEntry};
use super::clock::{FRESH_AGE_MS, PublisherClock};
use super::display::Display;
use super::events::EventQueue;
use super::pace::Pace;
use super::renditions::Renditions;
use super::window::{HeldPart, Slot, Window};
use crate::keyframe::find_decoding_start;
use crate::{GapReason, Play, Playback, StartAt, ViewerConfig, ViewerEvent};

/// Unread parts at which their release stops, and held parts at which the download then stops.
pub(super) const MAX_UNREAD_BYTES: usize = 4 << 20;
/// A player this far behind skips to the live edge before it stops being live.
const SKIP_AGE_MS: i64 = 4400;
/// Time for failover to supply a missing part. A player that holds a later keyframe then skips there, a
/// recording asks the archive, and a broken backlink that has not become a proof becomes a gap.
pub(super) const HOLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A broadcast without an end marker is over once it has been silent this long. Until then a
/// later broadcast is ignored, so that a thief cannot pull viewers off a running one.
const BROADCAST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Relays keep at least 10 s in memory. Beyond this many sequences, only the archive is asked.
pub(super) const MEMORY_SEQUENCES: u64 = 6;
/// A missing part this far behind the edge is more than a transfer in progress.
const MIN_BACKLOG: Duration = Duration::from_millis(1200);
/// A recording whose join takes longer begins at the time of its start, instead of at the live edge.
pub(super) const MAX_JOIN_DURATION: Duration = Duration::from_secs(1);

/// The playback position, and the live feed around it.
#[derive(Debug)]
pub(super) struct Timeline {
    pub window: Window,
    pub clock: PublisherClock,
    pub display: Box<Display>,
    pub pace: Pace,
    pub renditions: Box<Renditions>,
    start: SessionStart,
    playhead: Playhead,
    playback: Playback,
    mode: Mode,
    /// No later sequence is due, until a raid has been reported.
    release_limit: Option<u64>,
    /// No later sequence is ever due.
    final_sequence: Option<u64>,
    /// When a part was last released, or late ones were skipped.
    advanced_at: Instant,
    /// When a part, and one with media, was last released, and when the release was last paused.
    released_at: Instant,
    media_released_at: Instant,
    paused_at: Option<Instant>,
}

/// Why the session may be behind the live edge. In any mode but `Edge` it skips nothing that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Edge,
    /// It started in the past, and has not been live.
    Rewind,
    /// A player that seeks by itself started in the past, and has been live since.
    Replay,
    /// The reader of a pipe has been too slow for the download, and has not caught up since.
    SlowReader,
    /// A pipe gets the rest of a show that is over.
    Remainder,
}

impl Timeline {
    pub fn new(now: Now, clock: PublisherClock, config: &ViewerConfig, start: StartAt) -> Self {
        let playback = config.playback;
        let (first_sequence, needs_keyframe) = match start {
            StartAt::Live => (None, playback == Playback::Lossless),
            StartAt::Behind(_) => (None, !playback.is_player()),
            StartAt::Sequence(sequence) => (Some(sequence), false),
            StartAt::KeyframeBefore(sequence) => (Some(sequence), !playback.is_player()),
            StartAt::Show(show) => (Some(show.first_sequence), false),
        };
        let first = first_sequence.map(|sequence| Position::new(sequence.min(MAX_SEQUENCE), 0));
        let is_rewind = start != StartAt::Live;
        Self {
            window: Window::default(),
            clock,
            display: Box::new(Display::new(playback)),
            pace: Pace::default(),
            renditions: Box::new(Renditions::new(config.resolve_rendition(), is_rewind)),
            start: SessionStart::new(now.instant, needs_keyframe),
            playhead: Playhead::new(first),
            playback,
            mode: if is_rewind { Mode::Rewind } else { Mode::Edge },
            release_limit: None,
            final_sequence: None,
            advanced_at: now.instant,
            released_at: now.instant,
            media_released_at: now.instant,
            paused_at: None,
        }
    }

    /// Releases every part of the window that is due.
    pub fn release_parts(&mut self, now: Now, events: &mut EventQueue) {
        self.end_without_entry(now, events);
        while let Some(position) = self.choose_position(now)
            && let Some(slot) = self.window.get_slot(position)
            && !self.is_link_broken(&slot.header)
            && self.is_due(now.instant, &slot.header)
            && let Some(delivery) = self.window.take_part(position)
        {
            self.release_part(now, delivery.part, delivery.relay.id(), None, events);
        }
    }

    /// Holds `held` unless its position has passed or is held, and returns whether it was needed.
    pub fn insert_part(&mut self, now: Now, held: HeldPart) -> bool {
        let (position, missing) = (Some(held.part.header.position), self.get_first_missing());
        if position >= missing {
            // A session that keeps its position at a revocation may receive parts of a much later show.
            let is_entering = self.last_header().is_none()
                && (!self.has_released() || self.next_position().is_none());
            let is_next =
                position == self.next_position() || is_entering && missing == self.next_position();
            self.renditions.observe_part(&held.part, is_next);
        }
        position >= missing
            && self.renditions.is_playable(&held.part)
            && self.window.insert_part(held, position == missing)
            // Before the first position is chosen, any old part would fit.
            && (missing.is_some() || position.is_some_and(|position| entry::is_after_entry(self, now, position)))
    }

    /// Drops the held parts that a change of rendition has made unplayable. Returns whether there was
    /// such a change, after which the parts on their way are unplayable too.
    pub fn apply_rendition_change(&mut self) -> bool {
        let has_changed = self.renditions.take_refetch();
        if has_changed {
            self.record_reader_backlog();
            self.window
                .retain_parts(|part| self.renditions.is_playable(part));
        }
        has_changed
    }

    /// Makes a pipe fetch again, instead of skip, the seconds that it holds for its reader.
    fn record_reader_backlog(&mut self) {
        let is_held = |slot: &Slot| {
            (slot.delivery.as_ref()).is_some_and(|held| Some(held.received_at) <= self.paused_at)
        };
        if let Some(next) = self
            .next_position()
            .filter(|_| self.last_header().is_some())
            && (self.window.iter_from(Position::new(next.sequence + 2, 0))).any(is_held)
        {
            self.record_slow_reader();
        }
    }

    fn record_slow_reader(&mut self) {
        if self.playback == Playback::Streamed && self.mode != Mode::Rewind {
            self.mode = Mode::SlowReader;
        }
    }

    /// Returns the bytes that relays send for the part of `header`.
    pub fn measure_part(&self, header: &VerifiedHeader) -> u32 {
        (self.renditions.get_selection())
            .map_or(header.length, |selection| header.measure_payload(selection))
    }

    /// Records that the application cannot take parts now.
    pub fn record_pause(&mut self, now: Instant) {
        self.paused_at = Some(now);
        if self.is_full(now) {
            self.record_slow_reader();
        }
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        self.paused_at == Some(now)
    }

    /// Returns whether the download must wait for the application.
    pub fn is_full(&self, now: Instant) -> bool {
        self.is_paused(now) && self.window.held_bytes() >= MAX_UNREAD_BYTES
    }

    /// Returns when a part was last released, or the release was last paused.
    pub fn released_at(&self) -> Instant {
        self.released_at.max(self.paused_at.unwrap_or_default())
    }

    /// Returns the same for parts with media.
    pub fn media_released_at(&self) -> Instant {
        self.media_released_at
            .max(self.paused_at.unwrap_or_default())
    }

    /// Records whether the session is `Live`, which ends a rewind unless it `is_fetching`.
    pub fn set_live(&mut self, is_live: bool, is_fetching: bool) {
        self.display.set_live(is_live);
        if is_live {
            self.playhead.record_live_state();
            match self.mode {
                _ if is_fetching => {}
                Mode::Rewind => self.finish_rewind(),
                Mode::SlowReader if !self.window.has_parts() => self.mode = Mode::Edge,
                _ => {}
            }
        }
    }

    pub fn finish_rewind(&mut self) {
        if self.mode == Mode::Rewind && self.final_sequence.is_none() {
            self.mode = match self.playback {
                Playback::Reported => Mode::Replay,
                Playback::Streamed if self.window.has_parts() => Mode::SlowReader,
                _ => Mode::Edge,
            };
        }
    }

    /// Sets whether a pipe fetches the rest of a show that is over, instead of waiting for the live edge.
    pub fn set_remainder(&mut self, has_remainder: bool) {
        match (self.mode, has_remainder) {
            (Mode::Edge, true) => self.mode = Mode::Remainder,
            (Mode::Remainder, false) => {
                self.mode = Mode::Edge;
                if !self.has_started() {
                    self.playhead = Playhead::new(None);
                } else if self.is_stopped_by_revocation() && !self.has_reached_end() {
                    self.playhead.clear_entry();
                }
            }
            _ => {}
        }
        if let (Mode::Remainder, None, Some(first)) =
            (self.mode, self.next_position(), self.uncovered_position())
        {
            self.playhead.set_entry(first);
        }
    }

    pub fn set_release_limit(&mut self, sequence: Option<u64>) {
        self.release_limit = sequence;
    }

    pub fn set_final_sequence(&mut self, sequence: Option<u64>) {
        self.final_sequence = sequence;
    }

    pub fn record_raid(&mut self, raid: RaidEntry, is_late: bool) {
        self.start.record_raid(raid, is_late);
    }

    /// See [`Playhead::record_broadcast_end`].
    pub fn record_broadcast_end(&mut self) {
        self.playhead.record_broadcast_end();
    }

    /// Records that an explicit vouch names the part before `position` as the last of its sequence.
    pub fn record_vouched_end(&mut self, position: Position) {
        self.playhead.vouched_end = Some(position);
    }

    pub fn is_vouched_end(&self, position: Position) -> bool {
        self.playhead.vouched_end == Some(position)
    }

    /// Records that the viewer was stopped or cut off until `sequence`.
    pub fn record_interruption(&mut self, sequence: u64) {
        self.playhead.record_interruption(sequence);
    }

    pub fn record_revoked_key(&mut self) {
        self.playhead.record_revoked_key();
    }

    pub fn is_stopped_by_revocation(&self) -> bool {
        self.playhead.is_stopped_by_revocation()
    }

    /// Releases `part`, which is unrevoked or vouched for, and not before the next position.
    pub fn release_part(
        &mut self,
        now: Now,
        part: VerifiedPart,
        relay: RelayId,
        voucher_serial: Option<u64>,
        events: &mut EventQueue,
    ) {
        let header = part.to_verified_header();
        let serial = header.serial().max(voucher_serial.unwrap_or(0));
        if self.playhead.is_splice(&header) {
            return self.skip_to(header.next_position(), GapReason::Revoked);
        }
        if !self.renditions.prepare_release(now.instant, &part) {
            return self.skip_to(header.next_position(), GapReason::Late);
        }
        if self.start.is_played_before_raid(&header) {
            (self.advanced_at, self.released_at) = (now.instant, now.instant);
            self.start.set_needs_keyframe(false);
            return self.advance_past(header, serial);
        }
        if self.renditions.check_omission(&part) || self.is_undecodable_after_raid(&header) {
            (self.advanced_at, self.released_at) = (now.instant, now.instant);
            return self.skip_omitted(header, serial, events);
        }
        if !self.renditions.is_playable(&part) {
            return self.record_reader_backlog();
        }
        let is_at_edge = self.playback == Playback::Streamed && self.mode == Mode::Edge;
        let gaps = self.playhead.list_gaps(&header, is_at_edge);
        let lag_ms = self.clock.get_time_ms(now, &header) - header.capture_time_ms as i64;
        let is_buffer_stale =
            !self.is_rewinding() && self.display.is_buffer_stale(now.instant, &header, lag_ms);
        let is_discontinuous = (self.last_header()).is_some_and(|last| {
            last.next_position() != header.position || last.broadcast != header.broadcast
        });
        if is_buffer_stale || !gaps.is_empty() || is_discontinuous || header.is_broadcast_start() {
            // A paced player would otherwise keep its old delay across the discontinuity.
            if self.playback == Playback::Paced && self.last_header().is_some() {
                events.push(ViewerEvent::Flush);
            }
            self.display.clear_buffer();
        }
        for gap in gaps {
            self.playhead.declare_gap(gap, events);
        }
        (self.advanced_at, self.released_at) = (now.instant, now.instant);
        let play = Play {
            rendition: self.renditions.to_played(&part),
            part,
            relay,
            lag_ms: lag_ms.max(0) as u64,
            voucher_serial,
        };
        if play.has_media() {
            self.media_released_at = now.instant;
            let slot = self.window.get_slot(header.position);
            let seen_at = slot.map_or(now.instant, |slot| slot.seen_at);
            self.display.handle_release(now.instant, &header, seen_at);
        }
        if let Some(previous) = self
            .playhead
            .record_release(serial)
            .filter(|&last| last != serial)
        {
            self.display
                .record_key_change(now.instant, previous, &header);
        }
        let is_late = self.renditions.is_only_rendition_late(&header);
        self.advance_past(header, serial);
        events.push_play(play, is_late);
    }

    /// Returns whether `header` would be the first part since a return raid, and needs a keyframe from before it.
    fn is_undecodable_after_raid(&self, header: &SignedHeader) -> bool {
        (self.last_header()).is_some_and(|last| self.start.is_played_before_raid(last))
            && header.keyframe.is_some()
            && get_playable_keyframe(self, header) < header.position
    }

    /// Skips the part of `header`, which lacks the playing rendition or cannot be decoded.
    fn skip_omitted(&mut self, header: VerifiedHeader, serial: u64, events: &mut EventQueue) {
        if let Some(first) = events.retract_withheld() {
            self.playhead.uncover_from(first);
        }
        self.skip_to(header.next_position(), GapReason::Unavailable);
        if header.flags.is_end {
            self.pass_end(serial, events);
        }
    }

    /// Ends the broadcast at the next position, without playing the end that the key with `serial` has signed.
    pub fn pass_end(&mut self, serial: u64, events: &mut EventQueue) {
        self.playhead.pass_end(serial, events);
    }

    /// See [`Playhead::skip_hole`].
    pub fn skip_hole(&mut self, end: Position, reason: GapReason, events: &mut EventQueue) {
        self.playhead.skip_hole(end, reason, events);
    }

    /// Skips to the start of a broadcast at `position`, after any hole before it.
    pub fn skip_pause(&mut self, position: Position, reason: GapReason, events: &mut EventQueue) {
        if self.is_lossless() && self.next_position() > self.uncovered_position() {
            return self.skip_hole(position, reason, events);
        }
        self.playhead.skip_to(position, reason);
    }

    /// Returns whether a gap with the reason `Unknown` has been declared since the last call.
    pub fn take_unknown_gap(&mut self) -> bool {
        self.playhead.take_unknown_gap()
    }

    pub fn declare_skips(&mut self, events: &mut EventQueue) {
        self.playhead.declare_skips(events);
    }

    pub fn declare_gap_before(&mut self, end: Position, events: &mut EventQueue) {
        self.playhead.declare_gap_before(end, events);
    }

    fn advance_past(&mut self, header: VerifiedHeader, serial: u64) {
        if let Some(last) = self.playhead.last_header()
            && last.next_position() == header.position
        {
            self.pace.record_step(last, &header);
        }
        self.window.discard_before(header.next_position());
        self.playhead.advance_past(header, serial);
    }

    /// Moves the next position forward. The gap is declared with the next released part.
    pub fn skip_to(&mut self, position: Position, reason: GapReason) {
        if self.has_fixed_start() && self.next_position() < Some(position) {
            self.playhead.fix_start();
        }
        self.playhead.skip_to(position, reason);
    }

    /// Skips to `oldest`, the first part that the source holds, if a player has stalled anyway.
    pub fn skip_unavailable(&mut self, now: Instant, oldest: Position) {
        if !self.display.is_live()
            && !self.is_lossless()
            && self.last_header().is_some()
            && is_up_to_edge(self, now, oldest)
        {
            self.advanced_at = now;
            self.skip_to(oldest, GapReason::Late);
        }
    }

    /// Returns where play continues after the late parts that have been given up.
    pub fn find_skip_position(&self) -> Option<Position> {
        self.next_position().filter(|_| self.playhead.is_skipping())
    }

    /// Returns the position to release, after giving up on the expected one if that is due.
    fn choose_position(&mut self, now: Now) -> Option<Position> {
        let Some(next) = self.next_position() else {
            return self.choose_entry(now);
        };
        if self.is_stopped_by_revocation() && entry::is_ahead_of_stream(self, now, next) {
            self.playhead.clear_entry();
            return self.choose_entry(now);
        }
        if let Some(slot) = self.window.get_slot(next).filter(|_| !self.has_released())
            && self.enter_at_keyframe(&slot.header.clone())
        {
            return self.next_position();
        }
        let following = self.window.iter_from(next).next()?;
        if following.position == next && self.is_link_broken(&following.header) {
            if now.instant - following.seen_at >= HOLE_TIMEOUT {
                let header = following.header.clone();
                // As for a saved part: a standby cannot link to what its primary uploads later.
                if self.is_lossless() && header.is_broadcast_start() {
                    self.record_broadcast_end();
                }
                if self.is_link_broken(&header) {
                    self.skip_to(header.next_position(), GapReason::BrokenLink);
                }
            }
        } else if (self.is_lossless() || self.find_restart(now.instant).is_none())
            && let Some(keyframe) = late::find_skip(self, now, next, following)
        {
            self.advanced_at = now.instant;
            self.skip_to(keyframe, GapReason::Late);
        }
        self.next_position()
    }

    /// Returns the first header of a later broadcast, if the playing one has stopped and that links to no part left.
    pub fn find_restart(&self, now: Instant) -> Option<&Slot> {
        let next = self.next_position()?;
        let slot = self.window.iter_from(next).next()?;
        let header = &slot.header;
        (header.position > next
            && header.is_broadcast_start()
            && header.previous.is_none_or(|link| link.position < next)
            && !self.is_rewinding()
            && self.find_running_head(now).is_none())
        .then_some(slot)
    }

    /// Returns whether `header` links to the last part that was passed.
    pub fn is_successor(&self, header: &PartHeader) -> bool {
        header.previous.is_some() && header.previous == self.playhead.last_link()
    }

    /// See [`Playhead::is_resumption`].
    pub fn is_resumption(&self, header: &SignedHeader) -> bool {
        self.playhead.is_resumption(header)
    }

    /// Picks the first entry point whose part has arrived. A broadcast's start is awaited.
    fn choose_entry(&mut self, now: Now) -> Option<Position> {
        let (entry, slot) = iter_entries(self, now).next()?;
        if entry == get_broadcast_start(&slot.header) && !self.playback.is_player() {
            self.playhead.set_entry(entry);
            return Some(entry);
        }
        entry::find_held_entry(self, now)
    }

    /// Fixes the entry point of a recording whose join is slow, so that it keeps up with the parts until it
    /// may play them.
    pub fn retain_first_entry(&mut self, now: Now) {
        if self.next_position().is_none()
            && let Some(entry) = entry::find_first_entry(self, now)
        {
            self.playhead.set_entry(entry);
        }
    }

    /// Returns the broadcast that live play can enter.
    pub fn find_enterable_broadcast(&self, now: Now) -> Option<BroadcastId> {
        Some(iter_eligible(self, now).last()?.header.broadcast)
    }

    /// Makes the output complete from `start`, which may precede the show or follow a keyframe.
    pub fn enter_at(&mut self, start: Position) {
        self.playhead.set_start(start);
        self.start.set_needs_keyframe(!self.playback.is_player());
    }

    /// Moves a recording that would begin with `header` back to the keyframe without which that part cannot
    /// be decoded. Returns whether the position moved.
    pub fn enter_at_keyframe(&mut self, header: &SignedHeader) -> bool {
        let keyframe = find_decoding_start(header);
        let first = self.uncovered_position().or(self.next_position());
        let has_moved = self.start.needs_keyframe()
            && !self.has_started()
            && (first == Some(header.position) || self.playhead.is_passing_pause())
            && !self.renditions.is_keyframe(header)
            && Some(keyframe) < first;
        if has_moved {
            self.playhead.set_start(keyframe);
        }
        has_moved
    }

    /// Passes an end marker that is signed while the session waits for a keyframe, since none can follow.
    fn end_without_entry(&mut self, now: Now, events: &mut EventQueue) {
        if let Some(head) = self.window.head().filter(|head| head.header.flags.is_end)
            && self.playback != Playback::Lossless
            && !self.is_rewinding()
            && self.uncovered_position().is_none()
            && head.position >= entry::get_first_eligible(self, now)
            && is_awaiting_old_keyframe(self, now)
        {
            let (end, serial) = (head.header.next_position(), head.header.serial());
            self.playhead.set_start(end);
            self.pass_end(serial, events);
        }
    }

    /// Returns the segment in which the session started, by a clock that now reads `time_ms`.
    pub fn get_session_start(&self, now: Now, time_ms: u64) -> Position {
        Position::new(self.start.get_start_ms(now, time_ms) / 1000, 0)
    }

    /// Dates the session's start by relays whose clocks are `offset_ms` ahead of the wall clock, and moves a
    /// position that was derived from it.
    pub fn correct_start_time(&mut self, now: Now, offset_ms: i64) {
        let wall_ms = self.clock.get_unix_ms(now.instant);
        let previous = self.get_session_start(now, wall_ms);
        self.start.correct_time(now, offset_ms);
        let start = self.get_session_start(now, wall_ms);
        if !self.is_rewinding()
            && self.uncovered_position() == Some(previous)
            && start.sequence.abs_diff(previous.sequence) > 1
        {
            self.playhead.set_start(start);
        }
    }

    /// Drops everything that depends on a key below `floor`. A lossless session keeps its position, because a vouch
    /// may make those parts playable again.
    pub fn remove_revoked(&mut self, now: Instant, floor: u64, events: &mut EventQueue) {
        let was_playing = self.playhead.is_playing_below(floor);
        let keeps_position = self.withdraw_unread(floor, GapReason::Revoked, events);
        (self.window).retain_slots(|slot| slot.header.serial() >= floor);
        self.clock.remove_revoked(floor);
        self.playhead.remove_revoked(floor, was_playing);
        if was_playing || self.display.has_earlier_key_below(now, floor) {
            self.flush_display(events);
        }
        if self.last_header().is_none() && !self.is_rewinding() {
            match keeps_position && self.uncovered_position().is_some() {
                true => self.playhead.attribute_gap_to_revocation(events),
                false => self.playhead.clear_entry(),
            }
        }
    }

    /// Drops what is not displayed yet, because the channel has forked.
    pub fn remove_compromised(&mut self, events: &mut EventQueue) {
        self.withdraw_unread(u64::MAX, GapReason::BrokenLink, events);
        self.flush_display(events);
    }

    /// Withdraws the unread parts that depend on a key below `floor`. Returns whether the session keeps its
    /// position, which then goes back to the first of them. Otherwise they become gaps with `reason`.
    fn withdraw_unread(&mut self, floor: u64, reason: GapReason, events: &mut EventQueue) -> bool {
        if self.last_header().is_some() && self.has_reader_backlog(events) {
            self.record_slow_reader();
        }
        let keeps_position = self.playback == Playback::Lossless || self.mode != Mode::Edge;
        if !keeps_position {
            events.replace_plays(floor, reason);
        } else if let Some(first) = events.retract_plays(floor) {
            self.playhead.return_to(&first);
        }
        keeps_position
    }

    /// Returns whether the application has paused with more than the current and the next segment unread.
    fn has_reader_backlog(&self, events: &EventQueue) -> bool {
        let unread = (events.find_unread_play()).map(|play| play.part.header.position);
        events.is_paused
            && (unread
                .or(self.next_position())
                .zip(self.get_first_missing()))
            .is_some_and(|(first, missing)| first.sequence + 1 < missing.sequence)
    }

    fn flush_display(&mut self, events: &mut EventQueue) {
        events.push(ViewerEvent::Flush);
        self.display.flush_buffer();
    }

    /// Returns the newest header of the playing broadcast, unless that has ended or fallen silent.
    pub fn find_running_head(&self, now: Instant) -> Option<&Slot> {
        let last = self.last_header()?;
        let mut slots = self.window.iter_from(last.position);
        let head = slots.rfind(|slot| slot.header.broadcast == last.broadcast)?;
        (!head.header.flags.is_end && now - head.seen_at < BROADCAST_TIMEOUT).then_some(head)
    }

    /// Returns the header that stands for the live edge. A thief may have signed higher ones.
    pub fn find_edge(&self, now: Instant) -> Option<&Slot> {
        self.find_running_head(now).or(self.window.head())
    }

    /// Returns whether live play continues only at a keyframe of a new rendition.
    pub fn is_awaiting_keyframe(&self) -> bool {
        self.renditions.needs_keyframe()
            && self.renditions.manifest().is_some()
            && self.last_header().is_some()
            && !self.is_lossless()
    }

    /// Returns whether `position` was passed so long ago that its header is no longer held.
    pub fn is_forgotten(&self, position: Position) -> bool {
        Some(position) < self.next_position()
            && self.last_header().is_some()
            && self.window.get_slot(position).is_none()
    }

    /// Drops what can no longer be an entry point, so that a stale feed cannot fill the window.
    pub fn discard_stale(&mut self, now: Instant) {
        let max_age = Duration::from_millis(*FRESH_AGE_MS.end() as u64);
        if self.next_position().is_none()
            && let Some(keyframe) = self.window.head().map(|head| get_keyframe(&head.header))
        {
            self.window
                .retain_slots(|slot| slot.position >= keyframe || now - slot.seen_at < max_age);
        }
    }

    pub fn holds_next_part(&self) -> bool {
        self.get_first_missing() > self.next_position()
    }

    /// Returns whether live play awaits a part and is well behind the edge.
    pub fn has_backlog(&self, now: Now) -> bool {
        !self.is_rewinding()
            && get_edge_distance(self, now.instant) >= MIN_BACKLOG
            && self.find_awaited(now).is_some()
    }

    /// Returns the earliest announcement that shows that a part which is needed next exists.
    pub fn find_awaited(&self, now: Now) -> Option<&Slot> {
        let Some(missing) = self.get_first_missing() else {
            let (entry, slot) = iter_entries(self, now).next()?;
            let mut later = self.window.iter_from(entry);
            let has_entry = |slot: &Slot| {
                slot.delivery.is_some()
                    && slot.position == get_playable_keyframe(self, &slot.header)
            };
            return (!later.any(has_entry)).then_some(slot);
        };
        let slot = self.window.iter_from(missing).next()?;
        let running_head = self.find_running_head(now.instant);
        running_head
            .is_none_or(|head| head.position >= missing)
            .then_some(slot)
    }

    /// Returns the first position from the next one on whose part has not arrived.
    pub fn get_first_missing(&self) -> Option<Position> {
        let mut position = self.next_position()?;
        for slot in self.window.iter_from(position) {
            if slot.position != position || slot.delivery.is_none() {
                break;
            }
            position = slot.header.next_position();
        }
        Some(position)
    }

    /// Returns whether `header` follows the last released part but belongs to another chain.
    pub fn is_link_broken(&self, header: &SignedHeader) -> bool {
        self.playhead.is_link_broken(header)
    }

    /// Returns the last sequence that is due before a raid, once a part has been released.
    pub fn get_release_limit(&self) -> Option<u64> {
        self.last_header().and(self.release_limit)
    }

    pub fn has_delayed_raid(&self) -> bool {
        self.release_limit.is_some()
    }

    /// Returns whether the player has room for `header`. Only a paced rewind or a delayed raid ever waits.
    pub fn is_due(&self, now: Instant, header: &PartHeader) -> bool {
        let limits = [self.get_release_limit(), self.final_sequence];
        if (limits.into_iter().flatten()).any(|limit| header.position.sequence > limit) {
            return false;
        }
        (self.last_header().filter(|_| self.is_rewinding()))
            .is_none_or(|last| self.display.has_room(now, last, header))
    }

    /// The same for the publisher of the newest header, else the wall clock.
    pub fn estimate_head_time_ms(&self, now: Now) -> u64 {
        (self.window.head()).map_or(now.unix_ms, |head| {
            self.clock.estimate_time_ms(now, &head.header)
        })
    }

    /// Returns whether late parts are fetched from the archive instead of skipped.
    pub fn is_lossless(&self) -> bool {
        self.mode != Mode::Edge
            || self.playback == Playback::Lossless
            || self.playback == Playback::Streamed
                && (self.last_header().is_none() || self.has_delayed_raid())
    }

    /// Returns whether the output has or names all video, also that before a raid.
    pub fn is_complete_output(&self) -> bool {
        self.playback == Playback::Lossless || self.is_rewinding() && !self.playback.is_player()
    }

    /// Returns whether a signed end was passed, and no later header is known or due.
    pub fn has_reached_end(&self) -> bool {
        let is_last = |end| self.window.head().is_none_or(|head| head.position < end);
        self.playhead.get_end().is_some_and(is_last) || self.has_passed_final_sequence()
    }

    pub fn has_passed_final_sequence(&self) -> bool {
        (self.final_sequence.zip(self.next_position()))
            .is_some_and(|(sequence, next)| next.sequence > sequence)
    }

    /// Returns whether a play or a gap has covered any position.
    pub fn has_started(&self) -> bool {
        self.playhead.has_started()
    }

    /// Returns the sequence of the first play or gap.
    pub fn get_first_sequence(&self) -> Option<u64> {
        self.playhead.get_first_sequence()
    }

    pub fn playback(&self) -> Playback {
        self.playback
    }

    pub fn is_rewinding(&self) -> bool {
        self.mode == Mode::Rewind
    }

    /// Returns whether the output has or names the video from the session's start on, however late it begins.
    pub fn has_fixed_start(&self) -> bool {
        self.playback == Playback::Lossless
            || self.playback == Playback::Streamed && self.is_after_raid()
    }

    pub fn is_after_raid(&self) -> bool {
        self.start.get_raid_sequence().is_some()
    }

    pub fn next_position(&self) -> Option<Position> {
        self.playhead.next_position()
    }

    /// Returns the lowest position that no play or gap covers, once the session has a first position.
    pub fn uncovered_position(&self) -> Option<Position> {
        self.playhead.uncovered_position()
    }

    pub fn has_released(&self) -> bool {
        self.playhead.has_released()
    }

    pub fn last_header(&self) -> Option<&VerifiedHeader> {
        self.playhead.last_header()
    }

    pub fn started_at(&self) -> Instant {
        self.start.started_at()
    }
}

fn get_broadcast_start(header: &PartHeader) -> Position {
    Position::new(header.broadcast.first_sequence, 0)
}

/// A stream without keyframes can be entered at any segment.
fn get_keyframe(header: &PartHeader) -> Position {
    let segment_start = Position::new(header.position.sequence, 0);
    header.keyframe.unwrap_or(segment_start)
}
