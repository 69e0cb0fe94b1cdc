//! Decides which part is released next, and declares the gaps between released parts.

mod entry;
mod missing;
mod withdrawal;

use std::time::Duration;

use gust_log::{
    Continuity, Link, MAX_SEQUENCE, PartHeader, Position, RelayId, VerifiedHeader, VerifiedPart,
};
use gust_wire::{Instant, Now};

pub(super) use self::entry::RaidEntry;
use super::backlog::PublisherBacklog;
use super::clock::PublisherClock;
use super::display::Display;
use super::events::EventQueue;
use super::pace::Pace;
use super::renditions::Renditions;
use super::window::{HeldPart, Slot, Window};
use crate::{Gap, GapReason, Play, Playback, StartAt, ViewerConfig, ViewerEvent};

/// `Live` ends at this proven lag. The rest of the promised 5 s covers a late timer.
pub(super) const MAX_LIVE_LAG_MS: i64 = 4800;
/// `Live` begins only below this lag, so that the state does not alternate with every part.
pub(super) const RESUME_LIVE_LAG_MS: i64 = 4650;
/// Unread parts at which their release stops, and held parts at which the download then stops.
pub(super) const MAX_UNREAD_BYTES: usize = 4 << 20;
/// Estimated ages at which a header counts as the live edge. The negative end allows for a slow
/// wall clock before the first proof.
const FRESH_AGE_MS: std::ops::RangeInclusive<i64> = -5000..=4000;
/// A player this far behind skips to the live edge before it stops being live.
const SKIP_AGE_MS: i64 = 4400;
/// Time for failover to supply a missing part. A player that holds a later keyframe then skips there, a
/// recording asks the archive, and a broken backlink that has not become a proof becomes a gap.
pub(super) const HOLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same once it is this far behind, since `SKIP_AGE_MS` would soon cost it all that it holds.
const URGENT_HOLE_TIMEOUT: Duration = Duration::from_millis(300);
const URGENT_AGE_MS: i64 = 4200;
/// A skip must gain at least this much to be worth the discontinuity.
const MIN_SKIP_GAIN_MS: i64 = 800;
/// A live player drops its buffer at this lag. One that resumed just below `RESUME_LIVE_LAG_MS` does
/// not drift that far before its proof is renewed.
const MAX_BUFFERED_LAG_MS: i64 = MAX_LIVE_LAG_MS - 30;
/// Media that a paced player holds during a rewind.
const REWIND_BUFFER_MS: i64 = 2000;
/// A broadcast without an end marker is over once it has been silent this long. Until then a
/// later broadcast is ignored, so that a thief cannot pull viewers off a running one.
const BROADCAST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Relays keep at least 10 s in memory. Beyond this many sequences, only the archive is asked.
const MEMORY_SEQUENCES: u64 = 6;
/// A smaller difference between the relays' clocks and the wall clock may be the delay of their `Welcome`.
pub(super) const MIN_CLOCK_OFFSET_MS: u64 = 2000;

/// The playback position, and the data that decides how it advances.
#[derive(Debug)]
pub(super) struct Timeline {
    pub window: Window,
    pub clock: PublisherClock,
    pub publisher_backlog: PublisherBacklog,
    pub display: Box<Display>,
    pub pace: Pace,
    pub renditions: Box<Renditions>,
    /// The session goes back to the keyframe before its first position.
    pub starts_at_keyframe: bool,
    /// The raid that started the session.
    pub raid_entry: Option<Box<RaidEntry>>,
    /// No later sequence is due.
    pub release_limit: Option<u64>,
    /// How much earlier than usual `Live` ends, because the viewer's timers have run late.
    margin_ms: u16,
    /// The session's state is `Live`.
    is_live: bool,
    playback: Playback,
    started_at: Instant,
    /// The same in Unix milliseconds by the relays' clocks, if they all differ from the wall clock.
    corrected_start_ms: Option<u64>,
    /// When a part was last released, or late ones were skipped.
    advanced_at: Instant,
    /// When a part, and one with media, was last released, and when the release was last paused.
    released_at: Instant,
    media_released_at: Instant,
    paused_at: Option<Instant>,
    /// The reader has been too slow for the download, and has not caught up since.
    is_reader_behind: bool,
    /// A pipe fetches the rest of a show that seems to be over.
    has_ended_backlog: bool,
    /// Since it was last live, the viewer has been stopped or cut off, or has had a backlog.
    may_be_behind: bool,
    /// A revoked key was playing or offered, and no other key has been live since.
    has_revoked_key: bool,
    /// The position to release next, or `None` while seeking an entry point at the live edge.
    next: Option<Position>,
    /// The lowest position that no play or gap covers, once the session has a first position.
    uncovered: Option<Position>,
    /// Why positions between `uncovered` and the next released part are skipped.
    gap_reason: GapReason,
    /// They include video, although that part may start a broadcast with no link to it.
    has_skipped_video: bool,
    /// The newest released header, unless it has been revoked or retracted.
    last: Option<VerifiedHeader>,
    /// The same regardless of revocations.
    last_link: Option<Link>,
    /// The [`Play::get_trusted_serial`] of the newest released part.
    last_serial: Option<u64>,
    /// The earlier ones of parts that may not be displayed yet, each with the capture time at which it changed.
    key_changes: Vec<(u64, i64)>,
    is_rewinding: bool,
    /// A player that seeks by itself chose the start, so nothing is skipped even after it has been live.
    is_replay: bool,
    /// The application named the first sequence.
    has_explicit_start: bool,
}

impl Timeline {
    pub fn new(now: Now, clock: PublisherClock, config: &ViewerConfig, start: StartAt) -> Self {
        let playback = config.playback;
        let first = match start {
            StartAt::Sequence(sequence) => Some(Position::new(sequence.min(MAX_SEQUENCE), 0)),
            StartAt::Live | StartAt::Behind(_) => None,
        };
        Self {
            window: Window::default(),
            clock,
            publisher_backlog: PublisherBacklog::default(),
            display: Box::new(Display::new(playback)),
            playback,
            started_at: now.instant,
            corrected_start_ms: None,
            advanced_at: now.instant,
            released_at: now.instant,
            media_released_at: now.instant,
            paused_at: None,
            is_reader_behind: false,
            has_ended_backlog: false,
            may_be_behind: false,
            has_revoked_key: false,
            next: first,
            uncovered: first,
            gap_reason: GapReason::Unavailable,
            has_skipped_video: false,
            last: None,
            last_link: None,
            last_serial: None,
            key_changes: Vec::new(),
            is_rewinding: start != StartAt::Live,
            is_replay: start != StartAt::Live && playback == Playback::Reported,
            has_explicit_start: first.is_some(),
            pace: Pace::default(),
            renditions: Box::new(Renditions::new(
                config.resolve_rendition(),
                start != StartAt::Live,
            )),
            starts_at_keyframe: match start {
                StartAt::Live => playback == Playback::Lossless,
                StartAt::Behind(_) => !playback.is_player(),
                StartAt::Sequence(_) => false,
            },
            raid_entry: None,
            release_limit: None,
            margin_ms: 0,
            is_live: false,
        }
    }

    /// Releases every part of the window that is due.
    pub fn release_parts(&mut self, now: Now, events: &mut EventQueue) {
        self.end_without_entry(now);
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
            let is_next = position == self.next || self.last.is_none() && missing == self.next;
            self.renditions.observe_part(&held.part, is_next);
        }
        position >= missing
            && self.renditions.is_playable(&held.part)
            && self.window.insert_part(held, position == missing)
            // Before the first position is chosen, any old part would fit.
            && (missing.is_some() || position.is_some_and(|position| self.is_after_entry(now, position)))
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
        self.is_reader_behind |= self.last.is_some()
            && self.next.is_some_and(|next| {
                self.window
                    .iter_from(Position::new(next.sequence + 2, 0))
                    .any(|slot| {
                        (slot.delivery.as_ref())
                            .is_some_and(|held| Some(held.received_at) <= self.paused_at)
                    })
            });
    }

    /// Returns the bytes that relays send for the part of `header`.
    pub fn measure_part(&self, header: &VerifiedHeader) -> u32 {
        (self.renditions.get_selection())
            .map_or(header.length, |selection| header.measure_payload(selection))
    }

    /// Records that the application cannot take parts now.
    pub fn record_pause(&mut self, now: Instant) {
        self.paused_at = Some(now);
        self.is_reader_behind |= self.is_full(now);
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

    /// Sets how much earlier than usual `Live` ends.
    pub fn set_live_margin(&mut self, margin: Duration) {
        self.margin_ms = margin.as_millis() as u16;
    }

    /// Records whether the session is `Live`, which ends a rewind unless it `is_fetching`.
    pub fn set_live(&mut self, is_live: bool, is_fetching: bool) {
        self.is_live = is_live;
        if is_live {
            self.may_be_behind &= is_fetching || self.last.is_none();
            self.is_rewinding &= is_fetching;
            self.is_reader_behind &= is_fetching || self.window.has_parts();
            self.has_revoked_key &= self.last.is_none();
        }
    }

    /// Records that the viewer may have missed parts that no relay announces any more.
    pub fn record_backlog(&mut self) {
        self.may_be_behind = true;
    }

    pub fn record_revoked_key(&mut self) {
        self.has_revoked_key = true;
    }

    /// Returns whether only a revoked key has been played or offered since the last revocation.
    pub fn is_stopped_by_revocation(&self) -> bool {
        self.has_revoked_key && self.last.is_none()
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
        if self.is_rewinding && Some(header.position) < self.uncovered {
            return self.confirm_end(header, voucher_serial);
        }
        if self.is_splice(&header) {
            return self.skip_to(header.next_position(), GapReason::Revoked);
        }
        if !self.renditions.prepare_release(now.instant, &part) {
            return self.skip_to(header.next_position(), GapReason::Late);
        }
        if self.is_played_before_raid(&header) {
            (self.advanced_at, self.released_at) = (now.instant, now.instant);
            self.starts_at_keyframe = false;
            return self.advance_past(header);
        }
        if self.renditions.check_omission(&part) || self.is_undecodable_after_raid(&header) {
            (self.advanced_at, self.released_at) = (now.instant, now.instant);
            return self.skip_omitted(header, events);
        }
        if !self.renditions.is_playable(&part) {
            return self.record_reader_backlog();
        }
        let has_skipped_video = self.has_skipped_video;
        let is_first_since = |first| !has_skipped_video && starts_without_link(&header, first);
        let was_waiting = !self.has_explicit_start && !self.has_released();
        let skipped_from = (self.uncovered)
            .filter(|&first| first < header.position && !(was_waiting && is_first_since(first)));
        let queueing_ms = self.display.get_queueing_ms(now.instant, &header);
        let lag_ms = self.get_time_ms(now, &header) - header.capture_time_ms as i64;
        let is_buffer_stale = !self.is_rewinding
            && header.flags.is_keyframe
            && queueing_ms >= MIN_SKIP_GAIN_MS
            && !self.can_stay_live(lag_ms + queueing_ms);
        if is_buffer_stale || skipped_from.is_some() || header.is_broadcast_start() {
            self.restart_display(events);
        }
        if let Some(first) = skipped_from {
            let is_restart = is_first_since(first)
                && self.last.is_some()
                && self.gap_reason != GapReason::Revoked;
            let reason = if is_restart {
                GapReason::Restart
            } else {
                self.gap_reason
            };
            let start = get_broadcast_start(&header);
            let gap = Gap {
                superseded_from: Some(start.sequence).filter(|_| {
                    self.last.is_none()
                        && self.last_serial < Some(header.serial())
                        && self.last_link.is_some_and(|last| start <= last.position)
                }),
                ..Gap::from_range(first..header.position, reason)
            };
            events.push(ViewerEvent::Gap(gap));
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
        self.record_serial(now.instant, &play);
        let is_late = self.renditions.is_only_rendition_late(&header);
        self.advance_past(header);
        events.push_play(play, is_late);
    }

    /// Skips the part of `header`, which lacks the playing rendition or cannot be decoded.
    fn skip_omitted(&mut self, header: VerifiedHeader, events: &mut EventQueue) {
        self.uncovered = events.retract_withheld().or(self.uncovered);
        self.skip_to(header.next_position(), GapReason::Unavailable);
        if header.flags.is_end {
            self.skip_end(header, events);
        }
    }

    /// Declares the skips so far, which include the end marker `end`, so that the session ends without it.
    pub fn skip_end(&mut self, end: VerifiedHeader, events: &mut EventQueue) {
        if self.next == Some(end.next_position()) {
            self.declare_gap(events);
            self.advance_past(end);
        }
    }

    /// Declares the skip of forked segments, since no later part may ever follow it.
    pub fn declare_disputed_gap(&mut self, events: &mut EventQueue) {
        if self.gap_reason == GapReason::BrokenLink {
            self.declare_gap(events);
        }
    }

    /// Declares the skips so far, without waiting for the next released part.
    pub fn declare_gap(&mut self, events: &mut EventQueue) {
        if let Some(next) = self.next {
            self.declare_gap_before(next, events);
        }
    }

    /// Declares the skips before `end`, which must not be after the next position.
    pub fn declare_gap_before(&mut self, end: Position, events: &mut EventQueue) {
        if let Some(first) = self.uncovered.filter(|&first| first < end) {
            let gap = Gap::from_range(first..end, self.gap_reason);
            events.push(ViewerEvent::Gap(gap));
            (self.uncovered, self.last_link) = (Some(end), None);
            if self.next == Some(end) {
                (self.gap_reason, self.has_skipped_video) = (GapReason::Unavailable, false);
            }
        }
    }

    /// Records that the skips so far include video from `sequence` on. The wait for it is no gap.
    pub fn record_skipped_video(&mut self, sequence: u64) {
        let first = Some(Position::new(sequence, 0));
        if first < self.next
            && !std::mem::replace(&mut self.has_skipped_video, true)
            && !self.has_explicit_start
            && self.last_link.is_none()
            && !self.has_released()
        {
            self.uncovered = self.uncovered.max(first);
        }
    }

    /// Returns whether a player that starts each part at a lag of `lag_ms` stays live. The whole of a
    /// long part counts as being as old as its first frame.
    fn can_stay_live(&self, lag_ms: i64) -> bool {
        let lag_ms = lag_ms + i64::from(self.margin_ms);
        let limit_ms = if self.is_live {
            MAX_BUFFERED_LAG_MS
        } else {
            RESUME_LIVE_LAG_MS
        };
        lag_ms < limit_ms && !self.display.has_recurring_step(MAX_LIVE_LAG_MS - lag_ms)
    }

    /// A paced player would otherwise keep its old delay across the discontinuity.
    fn restart_display(&mut self, events: &mut EventQueue) {
        if self.playback == Playback::Paced && self.last.is_some() {
            events.push(ViewerEvent::Flush);
        }
        self.display.clear_buffer();
    }

    fn advance_past(&mut self, header: VerifiedHeader) {
        if let Some(last) = &self.last
            && last.next_position() == header.position
        {
            self.pace.record_step(last, &header);
        }
        self.next = Some(header.next_position());
        self.uncovered = self.next;
        (self.gap_reason, self.has_skipped_video) = (GapReason::Unavailable, false);
        self.window.discard_before(header.next_position());
        self.last_link = Some(header.link());
        self.last = Some(header);
    }

    /// Moves the next position forward. The gap is declared with the next released part.
    pub fn skip_to(&mut self, position: Position, reason: GapReason) {
        if self.next < Some(position) {
            if self.playback == Playback::Lossless {
                self.uncovered = self.uncovered.or(self.next);
            }
            self.next = Some(position);
            // A gap has one reason, and a later skip must not conceal a revocation.
            if self.gap_reason != GapReason::Revoked || reason == GapReason::Late {
                self.gap_reason = reason;
            }
        }
    }

    /// Undoes the skips since `position`, unless a play or a gap already covers it. Returns whether it did.
    pub fn return_to(&mut self, position: Position) -> bool {
        let is_open = (self.uncovered <= Some(position) || self.is_revoked_end(position))
            && Some(position) <= self.next;
        if is_open {
            (self.next, self.gap_reason) = (Some(position), GapReason::Unavailable);
        }
        is_open
    }

    /// Skips to `oldest`, the first part that the source holds, if a player has stalled anyway.
    pub fn skip_unavailable(&mut self, now: Instant, oldest: Position) {
        if !self.is_live
            && !self.is_lossless()
            && self.last.is_some()
            && self.is_up_to_edge(now, oldest)
        {
            self.advanced_at = now;
            self.skip_to(oldest, GapReason::Late);
        }
    }

    /// Returns whether a player has given up late parts, and awaits the keyframe after them.
    fn is_skipping(&self) -> bool {
        self.gap_reason == GapReason::Late
    }

    /// Returns where play continues after the late parts that have been given up.
    pub fn find_skip_position(&self) -> Option<Position> {
        self.next.filter(|_| self.is_skipping())
    }

    /// Returns the position to release, after giving up on the expected one if that is due.
    fn choose_position(&mut self, now: Now) -> Option<Position> {
        let Some(next) = self.next else {
            return self.choose_entry(now);
        };
        if self.is_stopped_by_revocation() && self.is_ahead_of_stream(now, next) {
            (self.next, self.gap_reason) = (None, GapReason::Revoked);
            return self.choose_entry(now);
        }
        if let Some(slot) = self.window.get_slot(next).filter(|_| !self.has_released())
            && self.enter_at_keyframe(&slot.header.clone())
        {
            return self.next;
        }
        let following = self.window.iter_from(next).next()?;
        if following.position == next && self.is_link_broken(&following.header) {
            if now.instant - following.seen_at >= HOLE_TIMEOUT {
                self.skip_to(following.header.next_position(), GapReason::BrokenLink);
            }
        } else if let Some(start) = self.find_next_broadcast(now.instant, next, following) {
            self.skip_to(start, GapReason::Restart);
        } else if let Some(entry) = self
            .find_switch_keyframe(next)
            .or_else(|| self.find_held_keyframe(now, following))
            .or_else(|| self.find_skip_target(now, next))
            && entry > next
        {
            self.advanced_at = now.instant;
            self.skip_to(entry, GapReason::Late);
        }
        self.next
    }

    /// Returns the start of the broadcast of `following` if the playing one has no part left.
    fn find_next_broadcast(
        &self,
        now: Instant,
        next: Position,
        following: &Slot,
    ) -> Option<Position> {
        let start = get_broadcast_start(&following.header);
        if start <= next || following.position != start {
            return None;
        }
        // A vouch for skipped parts may have arrived since, which only the archive can tell.
        let first = self
            .uncovered
            .filter(|_| self.gap_reason == GapReason::Revoked && self.is_lossless());
        // A new run of the publisher does not link to a revoked key's video.
        let may_have_missed = self.is_lossless()
            && (first.is_some() || self.has_released())
            && (self.may_be_behind
                || (self.publisher_backlog).overlaps_range(next.sequence..=start.sequence - 1));
        let has_parts_left = following.header.previous.map_or(may_have_missed, |link| {
            link.position >= first.unwrap_or(next)
        });
        (!has_parts_left && !self.is_rewinding && self.find_running_head(now).is_none())
            .then_some(start)
    }

    /// Returns the newest header of the playing broadcast, unless that has ended or fallen silent.
    pub fn find_running_head(&self, now: Instant) -> Option<&Slot> {
        let last = self.last.as_ref()?;
        let mut slots = self.window.iter_from(last.position);
        let head = slots.rfind(|slot| slot.header.broadcast == last.broadcast)?;
        (!head.header.flags.is_end && now - head.seen_at < BROADCAST_TIMEOUT).then_some(head)
    }

    /// Returns the header that stands for the live edge. A thief may have signed higher ones.
    pub fn find_edge(&self, now: Instant) -> Option<&Slot> {
        self.find_running_head(now).or(self.window.head())
    }

    /// Returns whether `position` is not in a later broadcast than the one that counts as live.
    pub fn is_up_to_edge(&self, now: Instant, position: Position) -> bool {
        self.find_edge(now)
            .is_some_and(|edge| position <= edge.position)
    }

    /// Returns the sequence of the live edge. A rewind must not stop at a stale head, which one relay
    /// can choose, so it then goes by the wall clock.
    pub fn get_edge_sequence(&self, now: Now) -> u64 {
        let edge = self.find_edge(now.instant);
        let edge = edge.filter(|edge| !self.is_rewinding || self.is_fresh(now, &edge.header));
        edge.map_or(self.clock.get_unix_ms(now.instant) / 1000, |edge| {
            edge.position.sequence
        })
    }

    /// Returns whether the next missing part is too old for a source to supply.
    pub fn is_far_behind(&self, now: Now) -> bool {
        self.get_first_missing()
            .map_or(self.is_rewinding, |missing| {
                self.is_lossless()
                    && (self.is_rewinding || !self.has_reached_end())
                    && missing.sequence + MEMORY_SEQUENCES < self.get_edge_sequence(now)
                    && !self.is_after_newest_keyframe(now, missing)
            })
    }

    /// Returns whether the next position is within the relays' memory of `position`.
    pub fn is_near(&self, position: Position) -> bool {
        (self.next).is_some_and(|next| next.sequence + MEMORY_SEQUENCES >= position.sequence)
    }

    /// Returns when a later broadcast than the playing one first showed at the live edge.
    pub fn find_replacement_time(&self, now: Instant) -> Option<Instant> {
        let next = self.next.filter(|_| !self.is_rewinding)?;
        let edge = &self.find_edge(now)?.header;
        let (position, is_replaced) = match &self.last {
            Some(last) => (last.position, edge.broadcast != last.broadcast),
            None => (next, get_broadcast_start(edge) > next),
        };
        let slots = self.window.iter_from(position);
        let later = slots.filter(|slot| is_replaced && slot.header.broadcast == edge.broadcast);
        later.map(|slot| slot.seen_at).min()
    }

    /// Returns whether the broadcast at the live edge links to a part far beyond the next position.
    pub fn has_linked_backlog(&self, now: Instant) -> bool {
        (self.find_edge(now))
            .and_then(|edge| self.window.get_slot(get_broadcast_start(&edge.header)))
            .and_then(|start| start.header.previous)
            .is_some_and(|link| !self.is_near(link.position))
    }

    /// Returns whether live play continues only at a keyframe of a new rendition.
    pub fn is_awaiting_keyframe(&self) -> bool {
        self.renditions.needs_keyframe()
            && self.renditions.manifest().is_some()
            && self.last.is_some()
            && !self.is_lossless()
    }

    /// Returns that keyframe, once its part is held.
    fn find_switch_keyframe(&self, next: Position) -> Option<Position> {
        let last = self.last.as_ref().filter(|_| self.is_awaiting_keyframe())?;
        let keyframe = self.window.iter_from(next).find(|slot| {
            slot.header.broadcast == last.broadcast && self.renditions.is_keyframe(&slot.header)
        })?;
        keyframe.delivery.is_some().then_some(keyframe.position)
    }

    /// Returns the first held keyframe if a player has waited too long for the parts up to `following`.
    /// The hole is then probably upstream of every relay.
    fn find_held_keyframe(&self, now: Now, following: &Slot) -> Option<Position> {
        if self.next == Some(following.position) && following.delivery.is_some() {
            return None;
        }
        let last = self.last.as_ref().filter(|_| !self.is_lossless())?;
        let is_urgent = self.clock.estimate_age_ms(now, last) > URGENT_AGE_MS;
        let timeout = if is_urgent {
            URGENT_HOLE_TIMEOUT
        } else {
            HOLE_TIMEOUT
        };
        if now.instant - self.advanced_at < timeout {
            return None;
        }
        let keyframe = self.window.iter_from(following.position).find(|slot| {
            slot.delivery
                .as_ref()
                .is_some_and(|delivery| now.instant - delivery.received_at >= timeout)
                && slot.header.broadcast == last.broadcast
                && slot.position == get_keyframe(&slot.header)
                && self.is_fresh(now, &slot.header)
        });
        keyframe.map(|slot| slot.position)
    }

    /// Returns the newest keyframe if a player has waited too long for `next`.
    fn find_skip_target(&self, now: Now, next: Position) -> Option<Position> {
        let last = self.last.as_ref()?;
        let is_late = match self.window.get_slot(next) {
            Some(slot) if slot.delivery.is_some() && !self.playback.is_player() => return None,
            Some(slot) => self.is_late(now, &slot.header),
            // After a skip, `last` no longer dates the part.
            None if self.gap_reason == GapReason::Late => {
                now.instant - self.advanced_at >= HOLE_TIMEOUT
            }
            None => self.is_late(now, last),
        };
        if self.is_lossless() || !(is_late || self.is_stale_target(now.instant, next)) {
            return None;
        }
        let mut slots = self.window.iter_from(next);
        let head = slots.rfind(|slot| self.is_fresh(now, &slot.header))?;
        Some(get_keyframe(&head.header))
    }

    /// Returns whether a skip chose `target` while headers were held up, and they have since caught up.
    fn is_stale_target(&self, now: Instant, target: Position) -> bool {
        self.is_skipping()
            && self.get_first_missing() == Some(target)
            && self.find_edge(now).is_some_and(|edge| {
                let distance = edge.position.sequence.saturating_sub(target.sequence);
                Duration::from_secs(distance) >= now - self.advanced_at + HOLE_TIMEOUT
            })
    }

    /// Returns whether a player skips the part of `header` instead of waiting for it.
    fn is_late(&self, now: Now, header: &PartHeader) -> bool {
        self.clock.estimate_age_ms(now, header) > SKIP_AGE_MS
    }

    /// Returns whether `position` was passed so long ago that its header is no longer held.
    pub fn is_forgotten(&self, position: Position) -> bool {
        Some(position) < self.next
            && self.last.is_some()
            && self.window.get_slot(position).is_none()
    }

    /// Drops what can no longer be an entry point, so that a stale feed cannot fill the window.
    pub fn discard_stale(&mut self, now: Instant) {
        let max_age = Duration::from_millis(*FRESH_AGE_MS.end() as u64);
        if self.next.is_none()
            && let Some(keyframe) = self.window.head().map(|head| get_keyframe(&head.header))
        {
            self.window
                .retain_slots(|slot| slot.position >= keyframe || now - slot.seen_at < max_age);
        }
    }

    /// Returns whether `header` follows the last released part but belongs to another chain.
    pub fn is_link_broken(&self, header: &PartHeader) -> bool {
        let last = self.last.as_ref();
        last.is_some_and(|last| {
            last.check_continuity(header) == Continuity::Broken && !self.is_unlinked_show(header)
        })
    }

    /// Returns whether `header` starts a broadcast after the released end marker, and claims no rival of it.
    fn is_unlinked_show(&self, header: &PartHeader) -> bool {
        (self.last.as_ref())
            .is_some_and(|last| last.flags.is_end && starts_without_link(header, last.position))
    }

    /// Returns whether `header` would follow a part of another chain with no gap between them.
    fn is_splice(&self, header: &PartHeader) -> bool {
        self.uncovered == Some(header.position)
            && self
                .last_link
                .is_some_and(|link| header.previous != Some(link) && !self.is_unlinked_show(header))
    }

    /// Returns `release_limit` once a part has been released.
    pub fn get_release_limit(&self) -> Option<u64> {
        self.last.as_ref().and(self.release_limit)
    }

    /// Returns whether the player has room for `header`. Only a paced rewind or a delayed raid ever waits.
    pub fn is_due(&self, now: Instant, header: &PartHeader) -> bool {
        if (self.get_release_limit()).is_some_and(|limit| header.position.sequence > limit) {
            return false;
        }
        let Some(last) = self.last.as_ref().filter(|_| self.is_rewinding) else {
            return true;
        };
        let is_contiguous = last.next_position() == header.position;
        self.display.get_queueing_ms(now, last) <= if is_contiguous { REWIND_BUFFER_MS } else { 0 }
    }

    /// Returns how long ago the successor of `head` was due to be signed: two part durations
    /// after the capture of `head` began.
    pub fn get_header_delay_ms(&self, now: Now, head: &PartHeader) -> i64 {
        self.clock.estimate_age_ms(now, head) - 2 * self.pace.part_ms()
    }

    pub fn is_fresh(&self, now: Now, header: &PartHeader) -> bool {
        FRESH_AGE_MS.contains(&self.clock.estimate_age_ms(now, header))
    }

    /// Returns the most likely Unix time on the clock of the publisher of `header`.
    pub fn estimate_time_ms(&self, now: Now, header: &PartHeader) -> u64 {
        (header.capture_time_ms).saturating_add_signed(self.clock.estimate_age_ms(now, header))
    }

    /// The same for the publisher of the newest header, else the wall clock.
    pub fn estimate_head_time_ms(&self, now: Now) -> u64 {
        (self.window.head()).map_or(now.unix_ms, |head| self.estimate_time_ms(now, &head.header))
    }

    /// Returns the proven bound on the clock of the broadcast of `header`, else the wall clock.
    pub fn get_time_ms(&self, now: Now, header: &PartHeader) -> i64 {
        let bound_ms = self.clock.get_upper_bound_ms(now.instant, header.broadcast);
        bound_ms.unwrap_or(now.unix_ms as i64)
    }

    /// Returns whether the newest header was stale when it arrived, and its part would only be
    /// skipped. Downloading such a feed keeps an overloaded network overloaded.
    pub fn is_feed_useless(&self, now: Now) -> bool {
        let is_needed = self.is_lossless() && self.next.is_some();
        self.find_edge(now.instant)
            .filter(|_| !is_needed)
            .is_some_and(|edge| {
                let held_ms = (now.instant - edge.seen_at).as_millis() as i64;
                let is_clock_known = now.instant - self.started_at >= BROADCAST_TIMEOUT
                    || !self.clock.needs_proof(now.instant, edge.header.broadcast);
                is_clock_known
                    && self.clock.estimate_age_ms(now, &edge.header) - held_ms > SKIP_AGE_MS
            })
    }

    /// Returns whether late parts are fetched from the archive instead of skipped.
    pub fn is_lossless(&self) -> bool {
        let is_streamed_whole = || {
            self.is_reader_behind
                || self.has_ended_backlog
                || self.last.is_none()
                || self.release_limit.is_some()
                || self
                    .window
                    .head()
                    .is_some_and(|head| head.header.flags.is_end)
        };
        self.is_rewinding
            || self.is_replay
            || self.playback == Playback::Lossless
            || self.playback == Playback::Streamed && is_streamed_whole()
    }

    /// Returns whether an end marker was released and no later header is known.
    pub fn has_reached_end(&self) -> bool {
        self.last.as_ref().is_some_and(|last| {
            last.flags.is_end
                && self
                    .window
                    .head()
                    .is_none_or(|head| head.position <= last.position)
        })
    }

    pub fn playback(&self) -> Playback {
        self.playback
    }

    pub fn is_rewinding(&self) -> bool {
        self.is_rewinding
    }

    pub fn finish_rewind(&mut self) {
        self.is_rewinding = false;
    }

    pub fn next_position(&self) -> Option<Position> {
        self.next
    }

    pub fn has_released(&self) -> bool {
        self.last_serial.is_some()
    }

    pub fn last_header(&self) -> Option<&VerifiedHeader> {
        self.last.as_ref()
    }

    /// Returns the latest time at which the frame at `displayed_ms` can have been captured.
    pub fn get_capture_bound(&self, now: Instant, displayed_ms: i64) -> Option<Instant> {
        let arrivals = &self.display.arrivals;
        arrivals.get_capture_bound(now, displayed_ms, self.pace.part_ms())
    }

    pub fn started_at(&self) -> Instant {
        self.started_at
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

/// Returns whether `header` starts a broadcast without a link to any part at `position`, as a new run of
/// the publisher does after a revocation.
fn starts_without_link(header: &PartHeader, position: Position) -> bool {
    header.is_broadcast_start() && header.previous.is_none_or(|link| link.position < position)
}
