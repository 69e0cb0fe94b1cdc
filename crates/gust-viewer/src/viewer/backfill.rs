//! Takes parts from the archive: for a rewind, and for holes that have left the relays' memory.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelControl, ControlRecord, Position, RelayId, VerifiedPart};
use gust_wire::schedule::Want;
use gust_wire::{Contact, Input, Instant, Now};

use super::events::EventQueue;
use super::link::Link;
use super::pool::Pool;
use super::revoked_range::RevokedRange;
use super::timeline::{HOLE_TIMEOUT, Timeline};
use crate::fetch::{FetchConfig, FetchItem, FetchMode, MissingRange, MissingReason, RangeFetcher};
use crate::{GapReason, StartAt};

/// A segment this many sequences behind the edge is complete, and normally saved.
const SAVED_SEQUENCES: u64 = 2;
/// Time for a publisher that was cut off to upload the next segment, from when its stream resumes.
/// Meanwhile one fetch polls on open connections. After twice as long the segment becomes a gap, and an
/// idle fetch is closed. A rewind starts behind its unreachable first segments after this time.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Time without progress after which the rest of a broadcast is given up for a later one. It covers
/// the upload of a restarted publisher's spool, and leaves time to be live within 5 s.
const TAIL_TIMEOUT: Duration = Duration::from_millis(3300);
/// A fetch keeps its connections through a silence of this length, so that they are ready when the
/// stream resumes. Beyond it the broadcast has probably stopped.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(60);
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
    /// How far before the edge the session starts, until the edge is known.
    offset: Option<Duration>,
    fetch: Option<Box<Fetch>>,
    /// When the end of a silent broadcast is next searched for.
    next_search_at: Instant,
    /// No header of a running broadcast arrives, and when that last ended.
    is_outage: bool,
    resumed_at: Instant,
    revoked_range: RevokedRange,
}

#[derive(Debug)]
struct Fetch {
    fetcher: RangeFetcher,
    searched_at: Instant,
    /// It stays open until then, since a source that lost one part often loses more.
    idle_deadline: Instant,
    /// When stalled holders are dropped, once, if a rewind has yet to start.
    start_deadline: Option<Instant>,
    last_sequence: u64,
    /// The unreleased parts of the current segment.
    parts: VecDeque<SavedPart>,
    /// The archive lacked a segment that may yet arrive, so the search must be repeated.
    needs_retry: bool,
    /// Some relay answered, so a miss is not the viewer's own outage.
    has_answer: bool,
    /// The current search is the last for the next segment.
    is_last_search: bool,
}

impl Backfill {
    pub fn new(start: StartAt) -> Self {
        Self {
            offset: match start {
                StartAt::Behind(offset) => Some(offset),
                _ => None,
            },
            fetch: None,
            next_search_at: Instant::default(),
            is_outage: false,
            resumed_at: Instant::default(),
            revoked_range: RevokedRange::default(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.fetch.is_some()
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

    /// Starts, extends or stops the fetch.
    pub fn maintain_fetch(
        &mut self,
        now: Now,
        timeline: &mut Timeline,
        control: &ChannelControl,
        has_records: bool,
        pool: &mut Pool,
    ) {
        let is_edge_known = timeline.window.has_slots() && has_records
            || now.instant - timeline.started_at() >= HOLE_TIMEOUT;
        if let Some(offset) = self.offset.take_if(|_| is_edge_known) {
            let sequence = timeline
                .get_edge_sequence(now)
                .saturating_sub(offset.as_secs());
            timeline.skip_to(Position::new(sequence, 0), GapReason::Unavailable);
        }
        let Some(missing) = timeline
            .get_first_missing()
            .filter(|_| timeline.is_lossless())
        else {
            return self.stop_fetch(pool);
        };
        let has_resumed = self.detect_resumption(now.instant, timeline);
        let is_tail_unknown = is_tail_unknown(now, timeline);
        let last_sequence = get_saved_sequence(now, timeline, is_tail_unknown);
        let is_needed = if is_tail_unknown {
            now.instant >= self.next_search_at
        } else {
            needs_archive(now, timeline)
        };
        if !self.is_running()
            && is_needed
            && missing.sequence <= last_sequence
            && !timeline.is_paused(now.instant)
            && !pool.is_isolated(now.instant)
        {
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
            self.fetch = Some(Box::new(Fetch {
                fetcher: RangeFetcher::new(now, config, pool.rng.u64(..), &mut pool.outbox),
                searched_at: now.instant,
                idle_deadline: now.instant,
                start_deadline: timeline
                    .is_rewinding()
                    .then(|| now.instant + UPLOAD_TIMEOUT + HOLE_TIMEOUT),
                last_sequence,
                parts: VecDeque::new(),
                needs_retry: false,
                has_answer: false,
                is_last_search: false,
            }));
        }
        let (upload_deadline, give_up_at) = self.get_deadlines(now, timeline);
        let Some(fetch) = &mut self.fetch else {
            return;
        };
        fetch.fetcher.set_upload_deadline(upload_deadline);
        let is_overdue = give_up_at.is_some_and(|deadline| now.instant >= deadline);
        let is_last_search =
            !std::mem::replace(&mut fetch.is_last_search, is_overdue) && is_overdue;
        let is_retry_due = fetch.needs_retry
            && (is_last_search || now.instant - fetch.searched_at >= HOLE_TIMEOUT / 2);
        let silence = (now.instant - timeline.released_at()) * u32::from(is_tail_unknown);
        // The source has yet to take over a backlog, so the connections may be needed for the next segment.
        let is_idle = !timeline.has_backlog(now) && now.instant >= fetch.idle_deadline;
        if fetch.parts.is_empty()
            && (fetch.needs_retry || fetch.fetcher.is_finished())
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
            (fetch.searched_at, fetch.needs_retry, fetch.has_answer) = (now.instant, false, false);
            fetcher.retry_from(now, outbox, missing.sequence);
        }
        fetcher.skip_to(now, outbox, missing.sequence);
        fetcher.add_bootstrap(now, outbox, contacts);
        if fetch
            .start_deadline
            .take_if(|deadline| now.instant >= *deadline)
            .is_some()
            && timeline.last_header().is_none()
        {
            fetcher.settle_search();
            fetcher.drop_stalled_holders(now, outbox);
        }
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
        fetch.has_answer |= matches!(input, Input::Message { .. });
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
    ) -> Option<SavedPart> {
        self.fetch.as_ref()?;
        let (_, give_up_at) = self.get_deadlines(now, timeline);
        let fetch = self.fetch.as_mut()?;
        fetch.is_last_search &= give_up_at.is_some_and(|deadline| now.instant >= deadline);
        let is_giving_up = fetch.is_last_search && fetch.has_answer;
        while fetch.parts.is_empty() && !fetch.needs_retry {
            if is_giving_up {
                fetch.fetcher.set_upload_deadline(now.instant);
                fetch.fetcher.settle_search();
            }
            let item = fetch.fetcher.poll_item(now, &mut pool.outbox)?;
            if timeline.is_rewinding()
                && let Some(position) =
                    review_revoked(now.instant, &item, fetch, timeline, &mut self.revoked_range)
                && timeline.return_to(position)
            {
                fetch
                    .fetcher
                    .retry_from(now, &mut pool.outbox, position.sequence);
                continue;
            }
            match item {
                // Homes that were cut off hold a shortened copy of the preceding segment. A new search
                // finds the complete one.
                FetchItem::Segment(segment)
                    if !is_giving_up
                        && skips_end_of_segment(&segment.parts, timeline.next_position()) =>
                {
                    fetch.needs_retry = true
                }
                FetchItem::Segment(segment) => {
                    if !timeline.is_rewinding() {
                        fetch.idle_deadline = now.instant + UPLOAD_TIMEOUT * 2;
                    }
                    if let Some(relay) = fetch.fetcher.find_advertisement(segment.relay) {
                        pool.add_archive_source(relay);
                    }
                    let (relay, voucher_serial) = (segment.relay, segment.voucher_serial);
                    let parts = segment.parts.into_iter();
                    fetch.parts.extend(parts.map(|part| SavedPart {
                        part,
                        relay,
                        voucher_serial,
                    }));
                }
                FetchItem::Missing(range) => {
                    let has_later = range.last_sequence < fetch.last_sequence;
                    fetch.needs_retry =
                        !skip_missing_range(now, &range, has_later, is_giving_up, timeline);
                }
            }
        }
        let saved = fetch
            .parts
            .pop_front_if(|saved| timeline.is_due(now.instant, &saved.part.header))?;
        let renditions = timeline.renditions.get_saved_selection(&saved.part);
        // The choice or the manifest has changed. The next fetch starts with every rendition.
        if !saved.part.renditions().is_superset(renditions) {
            self.stop_fetch(pool);
            return None;
        }
        if timeline.is_rewinding() && saved.part.header.rendition_count() > 0 {
            fetch.fetcher.set_renditions(renditions);
        }
        Some(saved)
    }

    /// Returns whether headers have just resumed after an outage.
    fn detect_resumption(&mut self, now: Instant, timeline: &Timeline) -> bool {
        let is_silent = !timeline.is_rewinding()
            && (timeline.find_edge(now)).is_some_and(|edge| {
                !edge.header.flags.is_end && now - edge.seen_at >= HOLE_TIMEOUT
            });
        let has_resumed = std::mem::replace(&mut self.is_outage, is_silent) && !is_silent;
        if has_resumed {
            self.resumed_at = now;
        }
        has_resumed
    }

    /// Returns until when the publisher is expected to upload the next segment, and when that is given up.
    fn get_deadlines(&self, now: Now, timeline: &Timeline) -> (Instant, Option<Instant>) {
        let progress_at = timeline.released_at().max(self.resumed_at);
        // The relays that answer during an outage may be cut off from those that hold the segment.
        if self.is_outage || timeline.is_rewinding() {
            let timeout = if self.is_outage {
                MAX_OUTAGE_DURATION
            } else {
                UPLOAD_TIMEOUT * 2
            };
            return (Instant::default(), Some(progress_at + timeout));
        }
        if let Some(replaced_at) = timeline.find_replacement_time(now.instant) {
            let deadline = progress_at.max(replaced_at) + TAIL_TIMEOUT;
            return (deadline, Some(deadline));
        }
        // A broadcast that continues has completed each earlier segment.
        let awaited_at = timeline
            .find_awaited(now)
            .map(|awaited| awaited.seen_at.max(progress_at));
        let upload_deadline = awaited_at
            .filter(|_| timeline.last_header().is_some())
            .map(|time| time + UPLOAD_TIMEOUT);
        (
            upload_deadline.unwrap_or_default(),
            awaited_at.map(|time| time + UPLOAD_TIMEOUT * 2),
        )
    }
}

/// Returns where a rewind searches again for a vouch, before it acts on `item`.
fn review_revoked(
    now: Instant,
    item: &FetchItem,
    fetch: &Fetch,
    timeline: &Timeline,
    revoked_range: &mut RevokedRange,
) -> Option<Position> {
    let (sequence, is_revoked, has_successor) = match item {
        FetchItem::Segment(segment) => (segment.id.sequence, segment.is_revoked, true),
        FetchItem::Missing(range) => (
            range.last_sequence,
            range.reason == MissingReason::Revoked,
            range.last_sequence < fetch.last_sequence || timeline.window.head().is_some(),
        ),
    };
    if is_revoked {
        revoked_range.record_skip(now, timeline.next_position()?);
        return None;
    }
    let position = revoked_range.poll_return(now, sequence, has_successor);
    if matches!(item, FetchItem::Segment(_)) {
        revoked_range.record_play();
    }
    position
}

/// Skips `range` if it will not arrive, and returns whether it did. The fetch `has_later` sequences.
fn skip_missing_range(
    now: Now,
    range: &MissingRange,
    has_later: bool,
    is_giving_up: bool,
    timeline: &mut Timeline,
) -> bool {
    let has_successor = has_later || timeline.find_awaited(now).is_some();
    let is_start_overdue =
        timeline.last_header().is_none() && now.instant - timeline.started_at() >= UPLOAD_TIMEOUT;
    let is_final = match range.reason {
        _ if is_giving_up && has_successor => true,
        // Relays stop storing a key's segments when it is revoked.
        MissingReason::Unreachable => {
            timeline.is_rewinding()
                && (timeline.is_stopped_by_revocation() && has_successor
                    || is_start_overdue && has_later)
        }
        MissingReason::NeverPublished | MissingReason::Revoked => {
            timeline.is_rewinding() || timeline.find_replacement_time(now.instant).is_some()
        }
        _ => timeline.is_rewinding(),
    };
    // Relays announce no head of a revoked key, but a later segment bounds the range too.
    let head = timeline.window.head().map(|head| head.position.sequence);
    let limit =
        head.or((range.reason != MissingReason::BeyondHead && has_later).then_some(u64::MAX));
    if let Some(limit) = limit.filter(|_| is_final) {
        let reason = match range.reason {
            MissingReason::Revoked => GapReason::Revoked,
            _ => GapReason::Unavailable,
        };
        timeline.skip_to(
            Position::new((range.last_sequence + 1).min(limit), 0),
            reason,
        );
    }
    is_final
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
}

/// Returns whether the broadcast fell silent without an end marker. Its end may have passed while the
/// relays were down, and then only the archive holds it.
fn is_tail_unknown(now: Now, timeline: &Timeline) -> bool {
    !timeline.is_rewinding()
        && timeline
            .last_header()
            .is_some_and(|last| !last.flags.is_end)
        && now.instant - timeline.released_at() >= HOLE_TIMEOUT * 2
        && timeline.find_awaited(now).is_none()
}

fn needs_archive(now: Now, timeline: &Timeline) -> bool {
    // A relay that has just attached lacks the start of the broadcast.
    let timeout = HOLE_TIMEOUT
        / if timeline.last_header().is_some() {
            1
        } else {
            8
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

/// Returns whether the first of `parts` links to an unreleased part of the segment of `next`.
fn skips_end_of_segment(parts: &[VerifiedPart], next: Option<Position>) -> bool {
    let previous = parts.first().and_then(|part| part.header.previous);
    previous.zip(next).is_some_and(|(link, next)| {
        link.position.sequence == next.sequence && link.position >= next
    })
}
