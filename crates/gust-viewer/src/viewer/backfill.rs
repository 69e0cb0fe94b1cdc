//! Takes parts from the archive: for a rewind, and for holes that have left the relays' memory.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelControl, ControlRecord, Position, RelayId, VerifiedHeader, VerifiedPart,
};
use gust_wire::schedule::Want;
use gust_wire::{Contact, Input, Instant, Now};

use super::events::EventQueue;
use super::hole_timer::{HoleTimer, MAX_OUTAGE_DURATION, UPLOAD_TIMEOUT};
use super::link::{Link, REPLY_TIMEOUT};
use super::pool::Pool;
use super::revoked_range::RevokedRange;
use super::timeline::{HOLE_TIMEOUT, Timeline};
use crate::old_fetch::{
    FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason, RangeFetcher,
    is_direct_continuation,
};
use crate::{GapReason, StallReason, StartAt, ViewerEvent, ViewerWarning};

/// A segment this many sequences behind the edge is complete, and normally saved.
const SAVED_SEQUENCES: u64 = 2;
/// Time for a vouch to follow the revocation that makes it necessary.
const VOUCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Time for relays that store an earlier broadcast to show the head of a running one.
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Segments fetched ahead of a player, and of a file or pipe.
const PLAYER_WINDOW_SEGMENTS: usize = 3;
const LOSSLESS_WINDOW_SEGMENTS: usize = 48;

/// A part from the archive.
#[derive(Debug)]
pub(super) struct SavedPart {
    pub part: VerifiedPart,
    pub relay: RelayId,
    pub voucher_serial: Option<u64>,
}

#[derive(Debug)]
pub(super) struct Backfill {
    /// How far before the edge the session starts, and when the relays first answered, until the edge is known.
    offset: Option<(Duration, Option<Instant>)>,
    fetch: Option<Box<Fetch>>,
    /// When the end of a silent broadcast is next searched for.
    next_search_at: Instant,
    timer: HoleTimer,
    /// Until then, a revoked segment is not skipped, and an end marker is not played.
    vouch_deadline: Instant,
    revoked_range: RevokedRange,
    /// The fetch was stopped only to start again.
    is_restarting: bool,
    /// A relay that has caught up with the network has sent the channel's records.
    has_records: bool,
    /// The position from which a search since the viewer's last outage found nothing saved.
    tail_position: Option<Position>,
    /// The cause of the latest [`ViewerWarning::UnconfirmedEnd`].
    silent_holders: Vec<Advertisement>,
}

#[derive(Debug)]
struct Fetch {
    fetcher: RangeFetcher,
    started_at: Instant,
    searched_at: Instant,
    /// When the session last asked for an item.
    polled_at: Instant,
    /// The session has been paused since the last search, whose listings may lack a vouch.
    is_search_outdated: bool,
    /// It stays open until then, since a source that lost one part often loses more.
    idle_deadline: Instant,
    first_sequence: u64,
    last_sequence: u64,
    /// The unreleased parts of the current segment.
    parts: VecDeque<SavedPart>,
    /// The archive lacked a segment that may yet arrive, so the search must be repeated.
    needs_retry: bool,
    /// Too few relays answered the last search to tell whether the next segment is saved.
    is_inconclusive: bool,
    /// The session waits for the publisher to upload the next segment, or its vouch.
    is_in_backlog: bool,
    /// The key of the next segment may be revoked, since no relay that answers has caught up.
    is_unconfirmed: bool,
    /// The search that found only the start of the last segment. It decides whether the rest is lost.
    fragment_search: Option<SearchState>,
    /// Since when the next part has been an end marker that no link has announced.
    end_held_since: Option<Instant>,
}

/// How far the search for one sequence has come.
#[derive(Clone, Copy, Debug)]
struct SearchState {
    is_conclusive: bool,
    is_overdue: bool,
}

impl Backfill {
    pub fn new(start: StartAt) -> Self {
        Self {
            offset: match start {
                StartAt::Behind(offset) => Some((offset, None)),
                _ => None,
            },
            fetch: None,
            next_search_at: Instant::default(),
            timer: HoleTimer::default(),
            vouch_deadline: Instant::default(),
            revoked_range: RevokedRange::default(),
            is_restarting: false,
            has_records: false,
            tail_position: None,
            silent_holders: Vec::new(),
        }
    }

    pub fn silent_holders(&self) -> &[Advertisement] {
        &self.silent_holders
    }

    pub fn is_running(&self) -> bool {
        self.fetch.is_some()
    }

    /// Returns whether the archive may yet supply parts.
    pub fn may_supply_parts(&self) -> bool {
        self.is_running() || self.is_restarting
    }

    /// Returns whether the session has played all that the archive holds.
    pub fn has_reached_tail(&self, timeline: &Timeline) -> bool {
        match timeline.has_reached_end() {
            true => !(timeline.is_rewinding() && self.may_supply_parts()),
            false => self.tail_position.is_some() && self.tail_position == timeline.next_position(),
        }
    }

    /// Discards what the fetch has read ahead. The next maintenance starts a new one.
    pub fn restart_fetch(&mut self, pool: &mut Pool) {
        self.is_restarting |= self.is_running();
        self.stop_fetch(pool);
    }

    /// Returns the bytes a second that the fetch downloads, once for each measurement.
    pub fn take_download_rate(&mut self) -> Option<u64> {
        self.fetch.as_mut()?.fetcher.take_download_rate()
    }

    /// Returns when the fetch next needs [`Self::maintain_fetch`].
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let due_at = self.fetch.as_ref()?.fetcher.poll_timeout()?;
        Some(due_at.max(now + Duration::from_millis(1)))
    }

    pub fn stop_fetch(&mut self, pool: &mut Pool) {
        if let Some(mut fetch) = self.fetch.take() {
            fetch.fetcher.close(&mut pool.outbox);
        }
    }

    /// Drops the verdicts that a revocation has outdated. A vouch may have come with it, or may follow.
    pub fn handle_revocation(&mut self, now: Instant, timeline: &Timeline, pool: &mut Pool) {
        self.restart_fetch(pool);
        self.next_search_at = now;
        if timeline.has_released() {
            self.vouch_deadline = now + VOUCH_TIMEOUT;
        }
    }

    /// Returns why the archive does not supply the next segment in time.
    pub fn find_stall_reason(&self, now: Instant) -> Option<StallReason> {
        let fetch = self.fetch.as_ref()?;
        // A relay also says that it is busy while its parts queue on the viewer's own link.
        let is_receiving =
            (fetch.fetcher.received_at()).is_some_and(|time| now - time < REPLY_TIMEOUT);
        if fetch.is_in_backlog && !fetch.fetcher.is_busy(now) {
            Some(StallReason::Delayed)
        } else if is_receiving && !fetch.needs_retry && !fetch.is_inconclusive {
            Some(StallReason::SlowConnection)
        } else if fetch.is_unconfirmed {
            Some(StallReason::Unconfirmed)
        } else if fetch.fetcher.is_busy(now) {
            Some(StallReason::RelaysBusy)
        } else {
            fetch
                .is_inconclusive
                .then_some(StallReason::HoldersUnreachable)
        }
    }

    /// Sets the start of a rewind by a duration, once `newest` is fresh or the relays have had time to show a
    /// later header. Call it only after the control links have answered.
    pub fn resolve_offset(
        &mut self,
        now: Now,
        timeline: &mut Timeline,
        newest: Option<&VerifiedHeader>,
    ) {
        let Some((offset, answered_at)) = &mut self.offset else {
            return;
        };
        let is_overdue = now.instant - *answered_at.get_or_insert(now.instant) >= HEAD_TIMEOUT;
        if is_overdue || newest.is_some_and(|head| timeline.is_fresh(now, head)) {
            let time_ms = newest.map_or(now.unix_ms, |head| timeline.estimate_time_ms(now, head));
            let sequence = (timeline.get_session_start(now, time_ms).sequence)
                .min(newest.map_or(u64::MAX, |head| head.position.sequence));
            let start = Position::new(sequence.saturating_sub(offset.as_secs()), 0);
            timeline.enter_by_offset(start);
            self.offset = None;
        }
    }

    /// Starts, extends or stops the fetch.
    pub fn maintain_fetch(
        &mut self,
        now: Now,
        timeline: &mut Timeline,
        control: &ChannelControl,
        pool: &mut Pool,
    ) {
        self.has_records |= (pool.links.iter()).any(|link| link.subscription.has_answered());
        let has_resumed =
            (self.timer).detect_outage(now.instant, timeline, pool.is_isolated(now.instant));
        // The publisher's notices could not arrive. A fetch may reconnect before the links that bring them.
        if self.timer.is_interrupted() {
            self.vouch_deadline = now.instant + VOUCH_TIMEOUT;
            self.tail_position = None;
        }
        let head_sequence = timeline
            .window
            .head()
            .map_or(0, |head| head.position.sequence);
        timeline
            .publisher_backlog
            .expire_notices(now.instant, head_sequence);
        let Some(missing) = timeline
            .get_first_missing()
            .filter(|_| timeline.is_lossless())
        else {
            self.is_restarting = false;
            return self.stop_fetch(pool);
        };
        let is_tail_unknown = is_tail_unknown(now, timeline);
        let last_sequence = get_saved_sequence(now, timeline, is_tail_unknown);
        let is_needed = if is_tail_unknown {
            now.instant >= self.next_search_at
        } else {
            needs_archive(now, timeline, pool)
        };
        let can_start = !timeline.is_paused(now.instant) && !pool.is_isolated(now.instant);
        self.is_restarting &= !can_start;
        if !self.is_running() && is_needed && missing.sequence <= last_sequence && can_start {
            let mut config = FetchConfig::new(
                &pool.build_current_config(),
                control.channel(),
                missing.sequence..=last_sequence,
            );
            config.mode = FetchMode::Playback;
            config.window_segments = if timeline.playback().is_player() {
                PLAYER_WINDOW_SEGMENTS
            } else {
                LOSSLESS_WINDOW_SEGMENTS
            };
            let mut fetcher = RangeFetcher::new(now, config, pool.rng.u64(..), &mut pool.outbox);
            fetcher.set_renditions(timeline.renditions.get_saved_selection());
            fetcher.add_records(&mut pool.outbox, control);
            self.fetch = Some(Box::new(Fetch {
                fetcher,
                searched_at: now.instant,
                polled_at: now.instant,
                is_search_outdated: false,
                idle_deadline: now.instant,
                started_at: now.instant,
                first_sequence: missing.sequence,
                last_sequence,
                parts: VecDeque::new(),
                needs_retry: false,
                is_inconclusive: false,
                is_in_backlog: false,
                is_unconfirmed: false,
                fragment_search: None,
                end_held_since: None,
            }));
        }
        let (upload_deadline, give_up_at) = self.timer.get_deadlines(now, timeline);
        let Some(fetch) = &mut self.fetch else {
            return;
        };
        fetch.fetcher.set_upload_deadline(upload_deadline);
        // The range ended with a fragment, whose rest may yet arrive.
        fetch.needs_retry |= fetch.parts.is_empty()
            && fetch.fetcher.is_finished()
            && missing.sequence <= fetch.last_sequence
            && last_sequence <= fetch.last_sequence;
        let is_newly_overdue = give_up_at
            .is_some_and(|deadline| fetch.searched_at < deadline && deadline <= now.instant);
        let is_retry_due = fetch.needs_retry
            && (is_newly_overdue || now.instant - fetch.searched_at >= HOLE_TIMEOUT / 2);
        let silence = (now.instant - timeline.released_at()) * u32::from(is_tail_unknown);
        // The source has yet to take over a backlog, so the connections may be needed for the next segment.
        let is_idle = !timeline.has_backlog(now) && now.instant >= fetch.idle_deadline;
        if fetch.parts.is_empty()
            && (fetch.needs_retry || fetch.fetcher.is_finished())
            && !fetch.is_inconclusive
            && !fetch.is_unconfirmed
            && !fetch.is_in_backlog
            && timeline.has_reached_end()
        {
            timeline.finish_rewind();
            return self.stop_fetch(pool);
        } else if fetch.needs_retry && silence >= MAX_OUTAGE_DURATION {
            self.next_search_at = now.instant + MAX_OUTAGE_DURATION.min(silence / 8);
            return self.stop_fetch(pool);
        } else if is_idle && missing.sequence > last_sequence.max(fetch.last_sequence) {
            return self.stop_fetch(pool);
        }
        let contacts = list_connected_relays(pool);
        let (fetcher, outbox) = (&mut fetch.fetcher, &mut pool.outbox);
        if last_sequence > fetch.last_sequence {
            fetch.last_sequence = last_sequence;
            fetcher.extend_to(now, outbox, last_sequence);
        }
        if has_resumed && fetch.parts.is_empty() || is_retry_due {
            (fetch.searched_at, fetch.needs_retry) = (now.instant, false);
            (fetch.fragment_search, fetch.is_search_outdated) = (None, false);
            fetcher.retry_from(now, outbox, missing.sequence);
        }
        fetch.first_sequence = fetch.first_sequence.max(missing.sequence);
        fetcher.skip_to(now, outbox, missing.sequence);
        fetcher.add_bootstrap(now, outbox, contacts);
        fetcher.handle_timeout(now, outbox);
    }

    /// Removes the `wants` that the fetch supplies. While it supplies the first, any further download
    /// would share the viewer's link with it, so this removes all and returns where the fetch ends.
    pub fn remove_supplied(&self, now: Instant, wants: &mut Vec<Want>) -> Option<Position> {
        let fetch = self.fetch.as_ref()?;
        let is_supplied = |want: &Want| {
            fetch
                .fetcher
                .is_supplying(now, want.positions.start().sequence)
        };
        let is_next_supplied = wants.first().is_some_and(is_supplied);
        wants.retain(|want| !is_next_supplied && !is_supplied(want));
        is_next_supplied.then_some(Position::new(fetch.last_sequence + 1, 0))
    }

    /// Passes `input` to the fetch, and returns the control records that it knows.
    pub fn handle_input(
        &mut self,
        now: Now,
        input: Input,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Vec<ControlRecord> {
        let Some(fetch) = &mut self.fetch else {
            return Vec::new();
        };
        fetch.fetcher.handle_input(now, &mut pool.outbox, input);
        while let Some((relay, reason)) = fetch.fetcher.poll_rejection() {
            events.push_rejection(relay, reason);
        }
        fetch.fetcher.control().to_records()
    }

    /// Returns the next fetched part if it is due, after skipping what is missing for good.
    pub fn poll_part(
        &mut self,
        now: Now,
        timeline: &mut Timeline,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Option<SavedPart> {
        let fetch = self.fetch.as_mut()?;
        fetch.is_search_outdated |=
            now.instant - std::mem::replace(&mut fetch.polled_at, now.instant) >= HOLE_TIMEOUT;
        // A recording has moved its start back, or held parts have become unplayable.
        if (timeline.get_first_missing())
            .is_some_and(|missing| missing.sequence < fetch.first_sequence)
        {
            self.restart_fetch(pool);
            return None;
        }
        while fetch.parts.is_empty() && !fetch.needs_retry && !fetch.fetcher.is_finished() {
            let (_, give_up_at) = self.timer.get_deadlines(now, timeline);
            let is_overdue = give_up_at.is_some_and(|deadline| now.instant >= deadline);
            let blocked = fetch.fetcher.find_blocked_sequence();
            let is_conclusive = fetch.fetcher.is_conclusive(now.instant) && blocked.is_none();
            if is_overdue && is_conclusive && now.instant - fetch.started_at >= HOLE_TIMEOUT / 2 {
                fetch.fetcher.set_upload_deadline(now.instant);
                fetch.fetcher.settle_search();
            }
            let successor = fetch.fetcher.find_successor();
            let is_successor_start = successor.map(|next| next.is_broadcast_start());
            let is_continued = (timeline.last_header().zip(successor))
                .is_some_and(|(last, next)| is_direct_continuation(last, next))
                || !is_conclusive
                    && is_successor_start == Some(true)
                    && fetch.fetcher.excludes_broadcast(now.instant);
            let may_have_rest = (successor.and_then(|next| next.previous))
                .is_none_or(|link| Some(link.position) >= timeline.get_first_missing());
            let item = fetch.fetcher.poll_item(now, &mut pool.outbox)?;
            // Each repeated search downloads the fragment before a hole again.
            fetch.is_inconclusive &= matches!(&item, FetchItem::Segment(segment)
                if !segment.is_sealed && Some(segment.last_header().position) < timeline.next_position());
            let follows_unsealed_fragment = fetch.fragment_search.is_some();
            // A hole also covers the rest of a preceding fragment, about which its own search shows nothing.
            let fragment_search = fetch.fragment_search.take().filter(|_| may_have_rest);
            let is_rest_absent = fragment_search.is_none_or(|search| search.is_conclusive);
            if let FetchItem::Segment(segment) = &item
                && !segment.is_sealed
            {
                let is_played = Some(segment.last_header().position) < timeline.next_position();
                fetch.fragment_search = Some(SearchState {
                    is_conclusive,
                    is_overdue: is_overdue && is_played,
                });
            }
            self.has_records |= fetch.fetcher.has_records();
            fetch.is_unconfirmed = !self.has_records
                && matches!(&item, FetchItem::Segment(segment) if !segment.is_from_identity());
            let is_announced = is_in_backlog(&item, follows_unsealed_fragment, timeline);
            fetch.is_in_backlog = is_announced
                && !(self.timer).record_inconclusive_search(now.instant, timeline, true);
            if fetch.is_unconfirmed
                || fetch.is_in_backlog
                || is_revoked(&item)
                    && (now.instant < self.vouch_deadline || fetch.is_search_outdated)
            {
                fetch.needs_retry = true;
                break;
            }
            if let Some(position) =
                review_revoked(now.instant, &item, fetch, timeline, &mut self.revoked_range)
                && timeline.return_to(position)
            {
                fetch.first_sequence = fetch.first_sequence.min(position.sequence);
                fetch
                    .fetcher
                    .retry_from(now, &mut pool.outbox, position.sequence);
                continue;
            }
            let missing_sequence = timeline.get_first_missing().map(|missing| missing.sequence);
            let has_successor = is_successor_start.is_some()
                || matches!(&item, FetchItem::Segment(segment) if Some(segment.id.sequence) > missing_sequence);
            if let Some(mut hole) = find_hole(&item, timeline) {
                let blocked_sequence = (blocked.map(|(sequence, _)| sequence))
                    .filter(|&sequence| sequence <= hole.last_sequence);
                if blocked_sequence.is_some() && hole.reason == MissingReason::NeverPublished {
                    hole.reason = MissingReason::Unreachable;
                }
                let is_unobtainable =
                    has_successor && blocked.is_some_and(|(_, is_final)| is_final);
                let is_conclusive = is_conclusive || is_unobtainable;
                let is_tail = !has_successor && timeline.find_awaited(now).is_none();
                // A publisher's link or end marker says nothing of a broadcast that it did not see.
                let is_uncertain = !is_conclusive && timeline.is_rewinding() && !is_continued;
                // A rewind starts without that evidence, and declares a gap instead.
                let may_hide_broadcast = is_uncertain && timeline.has_released();
                let is_final = if may_hide_broadcast && is_tail && timeline.has_reached_end() {
                    fetch.is_inconclusive = true;
                    if self.timer.record_inconclusive_end(now.instant, timeline) {
                        self.silent_holders = fetch.fetcher.silent_relays().to_vec();
                        events.push(ViewerEvent::Warning(ViewerWarning::UnconfirmedEnd));
                        // Only a new fetch drops denied relays from its storage order.
                        self.restart_fetch(pool);
                        return None;
                    }
                    false
                } else if is_rest_absent
                    && !(may_hide_broadcast && hole.reason == MissingReason::NeverPublished)
                    && is_explained(
                        now.instant,
                        &hole,
                        is_successor_start == Some(true),
                        timeline,
                    )
                {
                    true
                } else if is_conclusive && is_rest_absent && !is_tail {
                    fetch.is_in_backlog = timeline.is_rewinding() && !is_overdue;
                    is_overdue && fragment_search.is_none_or(|search| search.is_overdue)
                } else {
                    let is_edge_fresh = (timeline.find_edge(now.instant))
                        .is_some_and(|edge| timeline.is_fresh(now, &edge.header));
                    fetch.is_inconclusive = !is_tail;
                    let has_later_video = has_successor || is_edge_fresh && !is_tail;
                    (self.timer).record_inconclusive_search(now.instant, timeline, has_later_video)
                };
                // An announced hole gets here only when the wait for it has timed out.
                if is_final || is_announced {
                    skip_hole(&hole, has_successor, timeline, events);
                    if hole.reason == MissingReason::Unreachable
                        || hole.reason == MissingReason::NeverPublished
                            && is_uncertain
                            && blocked.is_none()
                    {
                        timeline
                            .record_skipped_video(blocked_sequence.unwrap_or(hole.first_sequence));
                    }
                }
                if is_tail {
                    timeline.declare_disputed_gap(events);
                    self.tail_position =
                        (timeline.get_first_missing()).filter(|_| is_conclusive && is_rest_absent);
                }
                fetch.needs_retry = (timeline.get_first_missing())
                    .is_none_or(|missing| missing.sequence <= hole.last_sequence);
            }
            if let FetchItem::Segment(segment) = item
                && !fetch.needs_retry
            {
                fetch.accept_segment(now.instant, segment, timeline, pool, events);
            }
        }
        // After an outage, a raid notice must have time to precede the end.
        let may_end = fetch.poll_links_before_end(now.instant, timeline, pool)
            && now.instant >= self.vouch_deadline;
        let saved = fetch.parts.pop_front_if(|saved| {
            timeline.is_due(now.instant, &saved.part.header)
                && (may_end || !saved.part.header.flags.is_end)
        })?;
        let is_next = Some(saved.part.header.position) >= timeline.next_position();
        timeline.renditions.observe_part(&saved.part, is_next);
        let is_current = is_next && timeline.renditions.has_init(&saved.part);
        if is_current {
            timeline.renditions.apply_switch(now.instant, &saved.part);
        }
        let renditions = timeline.renditions.get_saved_selection();
        // The rendition or the manifest has changed, so the segments that were read ahead are of no use.
        if is_current && !saved.part.renditions().is_superset(renditions) {
            self.restart_fetch(pool);
            return None;
        }
        fetch.fetcher.set_renditions(renditions);
        Some(saved)
    }
}

impl Fetch {
    /// Returns false while the next part is an end marker, and no link has shown that a raid notice before it
    /// would have arrived. After an outage, new connections to the archive can overtake the links.
    fn poll_links_before_end(
        &mut self,
        now: Instant,
        timeline: &Timeline,
        pool: &mut Pool,
    ) -> bool {
        let head_position = timeline.window.head().map(|head| head.position);
        let is_unannounced_end = self.parts.front().is_some_and(|saved| {
            saved.part.header.flags.is_end && head_position < Some(saved.part.header.position)
        });
        if !is_unannounced_end {
            self.end_held_since = None;
            return true;
        }
        let held_since = *self.end_held_since.get_or_insert(now);
        let is_subscribed =
            |link: &Link| link.subscription.has_answered() || link.subscription.refusal().is_some();
        let has_replied =
            pool.count_links(|link| is_subscribed(link) && link.active_at() >= held_since) > 0;
        for index in 0..pool.links.len() {
            if !has_replied && is_subscribed(&pool.links[index]) {
                pool.ping_link(now, index);
            }
        }
        has_replied
    }

    /// Queues the parts of `segment`, or skips its sequence if no vouch decides the fork there.
    fn accept_segment(
        &mut self,
        now: Instant,
        segment: FetchedSegment,
        timeline: &mut Timeline,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        if !timeline.is_rewinding() {
            self.idle_deadline = now + UPLOAD_TIMEOUT * 2;
        }
        if let Some(relay) = self.fetcher.find_advertisement(segment.relay) {
            pool.add_archive_source(relay);
        }
        if segment.is_disputed && !segment.is_revoked {
            let position = Position::new(segment.id.sequence + 1, 0);
            timeline.skip_to(position, GapReason::BrokenLink);
            if let Some(end) = segment.parts.last().filter(|part| part.header.flags.is_end) {
                timeline.skip_end(end.to_verified_header(), events);
            }
            return;
        }
        let (relay, voucher_serial) = (segment.relay, segment.voucher_serial);
        let parts = segment.parts.into_iter();
        self.parts.extend(parts.map(|part| SavedPart {
            part,
            relay,
            voucher_serial,
        }));
    }
}

fn is_revoked(item: &FetchItem) -> bool {
    match item {
        FetchItem::Segment(segment) => segment.is_revoked,
        FetchItem::Missing(range) => range.reason == MissingReason::Revoked,
    }
}

/// Returns whether `item` is missing or revoked only until the publisher has uploaded its backlog.
fn is_in_backlog(item: &FetchItem, follows_unsealed_fragment: bool, timeline: &Timeline) -> bool {
    let (first_sequence, last_sequence) = match (item, find_hole(item, timeline)) {
        // A sealed fragment has no rest to upload.
        (_, Some(hole)) if hole.reason != MissingReason::Expired => (
            hole.first_sequence * u64::from(!follows_unsealed_fragment),
            hole.last_sequence,
        ),
        (FetchItem::Segment(segment), _) if segment.is_revoked => (0, segment.id.sequence),
        _ => return false,
    };
    timeline.get_first_missing().is_some_and(|missing| {
        (timeline.publisher_backlog)
            .overlaps_range(missing.sequence.max(first_sequence)..=last_sequence)
    })
}

/// Returns where the session searches again for a vouch, before it acts on `item`.
fn review_revoked(
    now: Instant,
    item: &FetchItem,
    fetch: &Fetch,
    timeline: &Timeline,
    revoked_range: &mut RevokedRange,
) -> Option<Position> {
    let (sequence, has_successor) = match item {
        FetchItem::Segment(segment) => (segment.id.sequence, true),
        FetchItem::Missing(range) => (
            range.last_sequence,
            range.last_sequence < fetch.last_sequence || timeline.window.head().is_some(),
        ),
    };
    if is_revoked(item) {
        revoked_range.record_skip(now, timeline.next_position()?);
        return None;
    }
    // A relay announces a new segment without its vouch, which only the next listing carries.
    let needs_recheck = match item {
        FetchItem::Segment(segment) => {
            !timeline.is_rewinding() || fetch.fetcher.control().is_revoked(segment.id.serial)
        }
        FetchItem::Missing(_) => has_successor && !timeline.is_rewinding(),
    };
    let is_segment = matches!(item, FetchItem::Segment(_));
    if is_segment {
        revoked_range.record_segment();
    }
    let position = revoked_range.poll_return(now, sequence, has_successor, needs_recheck);
    if is_segment {
        revoked_range.record_play();
    }
    position
}

/// Returns the needed sequences that `item` shows to be absent or incomplete.
fn find_hole(item: &FetchItem, timeline: &Timeline) -> Option<MissingRange> {
    let segment = match item {
        FetchItem::Missing(range) => return Some(*range),
        FetchItem::Segment(segment) => segment,
    };
    // Homes that were cut off hold a shortened copy of a segment. A new search finds the complete one.
    let missing = timeline.get_first_missing()?;
    let is_in_rest =
        |position: Position| position.sequence == missing.sequence && position >= missing;
    let is_linked = (segment.first_header().previous).is_some_and(|link| is_in_rest(link.position));
    let is_announced = segment.last_header().position < missing
        && segment.id.sequence == missing.sequence
        && (timeline.window.head()).is_some_and(|head| is_in_rest(head.position));
    (is_linked || is_announced).then_some(MissingRange {
        first_sequence: missing.sequence,
        last_sequence: missing.sequence,
        reason: MissingReason::Unreachable,
    })
}

/// Returns whether nothing of `hole` can arrive later. Only the link of a broadcast's first part, if that
/// follows (`is_successor_start`), proves where the earlier one ended. A thief's broadcast explains
/// nothing of one that runs.
fn is_explained(
    now: Instant,
    hole: &MissingRange,
    is_successor_start: bool,
    timeline: &Timeline,
) -> bool {
    let is_absent = match hole.reason {
        MissingReason::NeverPublished => is_successor_start,
        MissingReason::Revoked | MissingReason::Expired => true,
        _ => false,
    };
    is_absent && (timeline.is_rewinding() || timeline.find_running_head(now).is_none())
}

/// Skips `hole`, but no part that is held. Unless a saved segment follows (`has_successor`), the head
/// bounds it.
fn skip_hole(
    hole: &MissingRange,
    has_successor: bool,
    timeline: &mut Timeline,
    events: &mut EventQueue,
) {
    let Some(missing) = timeline.get_first_missing() else {
        return;
    };
    let reason = match hole.reason {
        MissingReason::Revoked => GapReason::Revoked,
        _ => GapReason::Unavailable,
    };
    let end = Position::new(hole.last_sequence + 1, 0);
    let held = (timeline.window.iter_from(missing))
        .find_map(|slot| slot.delivery.is_some().then_some(slot.position));
    let head = timeline.window.head().map(|head| head.header.clone());
    match (held.filter(|&position| position < end), head) {
        (Some(position), _) => timeline.skip_to(position, reason),
        _ if has_successor => timeline.skip_to(end, reason),
        (_, Some(head)) if head.flags.is_end && (missing..end).contains(&head.position) => {
            timeline.skip_to(head.next_position(), reason);
            timeline.skip_end(head, events);
        }
        (_, Some(head)) => {
            timeline.skip_to(end.min(Position::new(head.position.sequence, 0)), reason)
        }
        (_, None) if hole.reason == MissingReason::Expired => timeline.skip_to(end, reason),
        (_, None) => {}
    }
}

/// Returns the highest sequence that the archive should hold.
fn get_saved_sequence(now: Now, timeline: &Timeline, is_tail_unknown: bool) -> u64 {
    let clock_sequence =
        timeline.clock.get_unix_ms(now.instant) / 1000 * u64::from(is_tail_unknown);
    let edge = timeline.find_edge(now.instant);
    let final_edge = edge.filter(|edge| (now.instant - edge.seen_at).as_secs() >= SAVED_SEQUENCES);
    (timeline.get_edge_sequence(now).max(clock_sequence))
        .saturating_sub(SAVED_SEQUENCES)
        .max(final_edge.map_or(0, |edge| edge.position.sequence))
        .max(edge.map_or(0, |edge| {
            edge.header.broadcast.first_sequence.saturating_sub(1)
        }))
}

/// Returns whether the broadcast fell silent without an end marker. Its end may have passed while the
/// relays were down, or its key may be revoked or expired, and then only the archive holds it.
fn is_tail_unknown(now: Now, timeline: &Timeline) -> bool {
    !timeline.is_rewinding()
        && timeline.last_header().is_none_or(|last| !last.flags.is_end)
        && now.instant - timeline.released_at() >= HOLE_TIMEOUT * 2
        && timeline.find_awaited(now).is_none()
}

fn needs_archive(now: Now, timeline: &Timeline, pool: &Pool) -> bool {
    // A relay that has just attached lacks the start of the broadcast.
    let timeout = match (timeline.last_header(), pool.find_source()) {
        (Some(_), _) => HOLE_TIMEOUT,
        (None, Some(index)) => {
            HOLE_TIMEOUT.min(HOLE_TIMEOUT / 8 + pool.links[index].round_trip() * 2)
        }
        (None, None) => HOLE_TIMEOUT / 8,
    };
    timeline.is_far_behind(now)
        || timeline
            .find_awaited(now)
            .is_some_and(|slot| now.instant - slot.seen_at >= timeout)
        || timeline.has_backlog(now) && now.instant - timeline.released_at() >= timeout
}

/// Returns the control relays. In a partition, they may be the only ones that a fetch can reach.
fn list_connected_relays(pool: &Pool) -> Vec<Contact> {
    pool.filter_links(Link::is_control)
        .filter_map(|(_, link)| link.advertisement.as_ref())
        .filter_map(|relay| Contact::from_advertisement(relay, pool.config.transport))
        .collect()
}
