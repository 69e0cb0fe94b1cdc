//! Takes parts from the archive: for a rewind, and for holes that have left the relays' memory.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{Position, Rejection, RelayId, VerifiedPart};
use gust_wire::{Contact, Input, Instant, Now};

use super::chain_ends::Relevance;
use super::events::EventQueue;
use super::link::Link;
use super::pool::Pool;
use super::session::Session;
use super::timeline::Missing;
use crate::fetch::{FetchConfig, FetchItem, FetchMode, MissingReason, RangeFetcher};
use crate::{GapReason, Playback, StartAt};

/// Relays keep at least 10 s in memory. Within this many sequences of the edge, the source is
/// asked for missing parts; beyond it, only the archive is.
const MEMORY_SEQUENCES: u64 = 6;
/// A segment this many sequences behind the edge is complete, and normally saved.
const SAVED_SEQUENCES: u64 = 2;
/// Time for failover to supply a missing part before the archive is asked too.
const HOLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Fetches that must find a segment missing before it becomes a gap. A publisher that was cut off
/// may still be uploading it, and a holder may be restarting.
const MAX_MISS_COUNT: u8 = 6;
/// Time for a publisher that was cut off to upload its backlog, from when its stream resumes.
/// Meanwhile one fetch polls on open connections: a new fetch takes about ten round trips.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// Time without progress after which the rest of a broadcast is given up for a later one. It covers
/// the upload of a restarted publisher's spool, and leaves time to be live within 5 s.
const TAIL_TIMEOUT: Duration = Duration::from_millis(3300);
/// Shortest interval between two fetches of one range.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Longest interval between searches for the end of a silent broadcast.
const MAX_TAIL_INTERVAL: Duration = Duration::from_secs(60);
/// A fetch keeps its connections through a silence of this length, so that they are ready when the
/// stream resumes. Beyond it the broadcast has probably stopped.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(60);
/// A fetch stays open this long after it last filled a hole. A source that lost one part often loses
/// more, and a new fetch would wait for [`HOLE_TIMEOUT`], dial, and try the malicious holders again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for a head to arrive before a rewind is placed by the wall clock.
const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Time after which a rewind starts behind its unreachable first segments. A search that is then
/// running takes up to 4 s with silent holders, and a rewind is promised to start within 10 s.
const REWIND_START_TIMEOUT: Duration = Duration::from_secs(5);
/// Time after which it also stops waiting for a holder that drips them.
const REWIND_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(7);
/// Segments fetched ahead of a player, and of a file or pipe.
const PLAYER_WINDOW_SEGMENTS: usize = 3;
const LOSSLESS_WINDOW_SEGMENTS: usize = 48;

/// A running fetch.
#[derive(Debug)]
pub(super) struct Backfill {
    fetcher: RangeFetcher,
    started_at: Instant,
    /// The fetch stays open until then, even if no part is missing.
    idle_deadline: Instant,
    /// When stalled holders are dropped, once, if a rewind has yet to start.
    start_deadline: Option<Instant>,
    last_sequence: u64,
    /// The unreleased parts of the current segment, with their relay and voucher.
    parts: VecDeque<(VerifiedPart, RelayId, Option<u64>)>,
    /// The archive lacked a segment that may yet arrive, so the fetch must be repeated.
    needs_retry: bool,
    /// Some relay answered, so a miss is not the viewer's own outage.
    has_answer: bool,
    /// What no reachable relay holds of the playing broadcast is given up, for a later one is live.
    is_tail_overdue: bool,
}

/// A time in which no header of a running broadcast arrives.
#[derive(Debug, Default)]
pub(super) struct Outage {
    is_ongoing: bool,
    ended_at: Instant,
}

impl Session {
    /// Starts, extends or stops the fetch.
    pub fn maintain_backfill(&mut self, now: Now, pool: &mut Pool, events: &mut EventQueue) {
        self.place_rewind(now);
        let Some(missing) = self
            .timeline
            .get_first_missing()
            .filter(|_| self.timeline.is_lossless())
        else {
            return;
        };
        let is_tail_unknown = self.is_tail_unknown(now);
        let mut last_sequence = self.get_saved_sequence(now);
        if is_tail_unknown {
            last_sequence = last_sequence.max((now.unix_ms / 1000).saturating_sub(SAVED_SEQUENCES));
        }
        // The source has yet to take over, so the connections may be needed for the next segment.
        let is_interrupted = self.timeline.has_backlog(now);
        let has_resumed = self.detect_resumption(now);
        let upload_deadline = self.get_upload_deadline(now);
        let is_tail_overdue = self
            .get_tail_deadline(now)
            .is_some_and(|deadline| now.instant >= deadline);
        let Some(backfill) = &mut self.backfill else {
            let is_needed = if is_tail_unknown {
                now.instant >= self.next_backfill_at
            } else {
                self.needs_archive(now)
            };
            if is_needed
                && missing.sequence <= last_sequence
                && !events.is_paused
                && !pool.is_isolated(now.instant)
            {
                self.start_backfill(now, missing.sequence, last_sequence, pool);
            }
            return;
        };
        backfill.fetcher.set_upload_deadline(upload_deadline);
        let silence = (now.instant - self.released_at) * u32::from(is_tail_unknown);
        let is_last_attempt =
            is_tail_overdue && !std::mem::replace(&mut backfill.is_tail_overdue, true);
        let is_retry_due = backfill.needs_retry
            && (is_last_attempt || now.instant - backfill.started_at >= RETRY_INTERVAL);
        let is_exhausted =
            backfill.parts.is_empty() && (backfill.needs_retry || backfill.fetcher.is_finished());
        if is_exhausted && self.timeline.has_reached_end() {
            self.timeline.finish_rewind();
            return self.stop_backfill(pool);
        }
        if backfill.needs_retry && silence >= MAX_OUTAGE_DURATION {
            self.next_backfill_at = now.instant + MAX_TAIL_INTERVAL.min(silence / 8);
            return self.stop_backfill(pool);
        }
        let is_idle = !is_interrupted && now.instant >= backfill.idle_deadline;
        if is_idle && missing.sequence > last_sequence.max(backfill.last_sequence) {
            return self.stop_backfill(pool);
        }
        if last_sequence > backfill.last_sequence {
            backfill.last_sequence = last_sequence;
            backfill
                .fetcher
                .extend_to(now, &mut pool.outbox, last_sequence);
        }
        let contacts = list_connected_relays(pool);
        let outbox = &mut pool.outbox;
        if has_resumed && backfill.parts.is_empty() || is_retry_due {
            (
                backfill.started_at,
                backfill.needs_retry,
                backfill.has_answer,
            ) = (now.instant, false, false);
            backfill.fetcher.retry_from(now, outbox, missing.sequence);
        }
        backfill.fetcher.skip_to(now, outbox, missing.sequence);
        backfill.fetcher.add_bootstrap(now, outbox, contacts);
        if backfill
            .start_deadline
            .take_if(|deadline| now.instant >= *deadline)
            .is_some()
            && self.timeline.last_header().is_none()
        {
            backfill.fetcher.settle_search();
            backfill.fetcher.drop_stalled_holders(now, outbox);
        }
        backfill.fetcher.handle_timeout(now, outbox);
    }

    /// Returns the missing parts to request from live relays. While the fetch supplies the next one,
    /// any further download would share the viewer's link with it, and both would time out.
    pub fn list_live_missing(&self, now: Now) -> Vec<Missing> {
        let mut ranges = self.timeline.list_missing(now);
        if let Some(backfill) = &self.backfill {
            let is_supplied = |missing: &Missing| {
                let sequence = missing.positions.start().sequence;
                backfill.fetcher.is_supplying(now.instant, sequence)
            };
            let is_next_supplied = ranges.first().is_some_and(is_supplied);
            ranges.retain(|missing| !is_next_supplied && !is_supplied(missing));
        }
        ranges
    }

    /// Returns when the fetch next needs [`Self::maintain_backfill`].
    pub fn get_backfill_deadline(&self, now: Instant) -> Option<Instant> {
        let due_at = self.backfill.as_ref()?.fetcher.poll_timeout()?;
        Some(due_at.max(now + Duration::from_millis(1)))
    }

    /// Returns whether headers have just resumed after an outage.
    fn detect_resumption(&mut self, now: Now) -> bool {
        let is_silent = !self.timeline.is_rewinding()
            && self.timeline.find_edge(now.instant).is_some_and(|edge| {
                !edge.header.flags.is_end && now.instant - edge.seen_at >= HOLE_TIMEOUT
            });
        let has_resumed = std::mem::replace(&mut self.outage.is_ongoing, is_silent) && !is_silent;
        if has_resumed {
            (self.outage.ended_at, self.archive_miss_count) = (now.instant, 0);
        }
        has_resumed
    }

    /// Returns when the rest of the playing broadcast is given up, if a later one has replaced it.
    fn get_tail_deadline(&self, now: Now) -> Option<Instant> {
        let last = self
            .timeline
            .last_header()
            .filter(|_| !self.timeline.is_rewinding())?;
        let broadcast = self.timeline.find_edge(now.instant)?.header.broadcast;
        let slots = self.timeline.window.iter_from(last.position);
        let later =
            slots.filter(|slot| broadcast != last.broadcast && slot.header.broadcast == broadcast);
        let seen_at = later.map(|slot| slot.seen_at).min()?;
        Some(seen_at.max(self.released_at).max(self.outage.ended_at) + TAIL_TIMEOUT)
            .filter(|_| !self.outage.is_ongoing)
    }

    /// Returns until when the publisher is expected to upload the next segment.
    fn get_upload_deadline(&self, now: Now) -> Instant {
        if let Some(deadline) = self.get_tail_deadline(now) {
            return deadline;
        }
        let awaited = self.timeline.find_awaited(now);
        match awaited.zip(self.timeline.last_header()) {
            // A broadcast that continues has completed each earlier segment.
            Some((awaited, last))
                if awaited.header.broadcast == last.broadcast
                    && !self.timeline.is_rewinding()
                    && !self.outage.is_ongoing =>
            {
                awaited
                    .seen_at
                    .max(self.released_at)
                    .max(self.outage.ended_at)
                    + UPLOAD_TIMEOUT
            }
            _ => Instant::default(),
        }
    }

    fn place_rewind(&mut self, now: Now) {
        let is_edge_known = self.timeline.window.head().is_some() && self.has_records
            || now.instant - self.timeline.started_at() >= HEAD_TIMEOUT;
        if let StartAt::Behind(duration) = self.start
            && is_edge_known
        {
            let sequence = self
                .get_edge_sequence(now)
                .saturating_sub(duration.as_secs());
            self.timeline
                .skip_to(Position::new(sequence, 0), GapReason::Unavailable);
            self.start = StartAt::Sequence(sequence);
        }
    }

    /// Returns the sequence of the live edge. A rewind must not stop at a stale head, which one
    /// relay can choose, so it then goes by the wall clock.
    fn get_edge_sequence(&self, now: Now) -> u64 {
        let edge = self.timeline.find_edge(now.instant);
        let edge = edge.filter(|edge| {
            !self.timeline.is_rewinding() || self.timeline.is_fresh(now, &edge.header)
        });
        edge.map_or(now.unix_ms / 1000, |edge| edge.position.sequence)
    }

    /// Returns the highest sequence that the archive should hold.
    fn get_saved_sequence(&self, now: Now) -> u64 {
        let edge = self.timeline.find_edge(now.instant);
        let final_edge =
            edge.filter(|edge| (now.instant - edge.seen_at).as_secs() >= SAVED_SEQUENCES);
        let final_sequence = final_edge.map_or(0, |edge| edge.position.sequence);
        self.get_edge_sequence(now)
            .saturating_sub(SAVED_SEQUENCES)
            .max(final_sequence)
    }

    /// Returns whether the broadcast fell silent without an end marker. Its end may have passed while
    /// the relays were down, and then only the archive holds it.
    fn is_tail_unknown(&self, now: Now) -> bool {
        !self.timeline.is_rewinding()
            && self
                .timeline
                .last_header()
                .is_some_and(|last| !last.flags.is_end)
            && now.instant - self.released_at >= HOLE_TIMEOUT * 2
            && self.timeline.find_awaited(now).is_none()
    }

    fn needs_archive(&self, now: Now) -> bool {
        let awaited = self.timeline.find_awaited(now);
        // A relay that has just attached lacks the start of the broadcast.
        let timeout = if self.timeline.last_header().is_some() {
            HOLE_TIMEOUT
        } else {
            HOLE_TIMEOUT / 8
        };
        self.is_far_behind(now)
            || awaited.is_some_and(|slot| now.instant - slot.seen_at >= timeout)
            || self.timeline.has_backlog(now) && now.instant - self.released_at >= timeout
    }

    /// Returns whether the next missing part is too old for a source to supply.
    pub fn is_far_behind(&self, now: Now) -> bool {
        match self.timeline.get_first_missing() {
            Some(missing) => {
                self.timeline.is_lossless()
                    && (self.timeline.is_rewinding() || !self.timeline.has_reached_end())
                    && !self.timeline.is_after_newest_keyframe(now, missing)
                    && missing.sequence + MEMORY_SEQUENCES < self.get_edge_sequence(now)
            }
            None => self.timeline.is_rewinding(),
        }
    }

    fn start_backfill(
        &mut self,
        now: Now,
        first_sequence: u64,
        last_sequence: u64,
        pool: &mut Pool,
    ) {
        let mut config = FetchConfig::new(
            &pool.build_current_config(),
            self.channel(),
            first_sequence..=last_sequence,
        );
        config.mode = FetchMode::Playback;
        config.window_segments = match pool.config.playback {
            Playback::Lossless => LOSSLESS_WINDOW_SEGMENTS,
            Playback::Paced | Playback::Reported => PLAYER_WINDOW_SEGMENTS,
        };
        let mut fetcher = RangeFetcher::new(now, config, pool.rng.u64(..), &mut pool.outbox);
        fetcher.set_upload_deadline(self.get_upload_deadline(now));
        self.backfill = Some(Box::new(Backfill {
            fetcher,
            started_at: now.instant,
            idle_deadline: now.instant,
            start_deadline: self
                .timeline
                .is_rewinding()
                .then(|| now.instant + REWIND_DOWNLOAD_TIMEOUT),
            last_sequence,
            parts: VecDeque::new(),
            needs_retry: false,
            has_answer: false,
            is_tail_overdue: false,
        }));
    }

    pub fn stop_backfill(&mut self, pool: &mut Pool) {
        if let Some(mut backfill) = self.backfill.take() {
            backfill.fetcher.close(&mut pool.outbox);
        }
    }

    pub fn handle_backfill_input(
        &mut self,
        now: Now,
        input: Input,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        let Some(backfill) = &mut self.backfill else {
            return;
        };
        backfill.has_answer |= matches!(input, Input::Message { .. });
        backfill.fetcher.handle_input(now, &mut pool.outbox, input);
        while let Some((relay, reason)) = backfill.fetcher.poll_rejection() {
            events.push_rejection(relay, reason);
        }
        for record in backfill.fetcher.control().to_records() {
            self.spread_record(now, record, pool, events);
        }
    }

    /// Releases the fetched parts that are due, and returns whether there was one.
    pub fn release_saved_parts(
        &mut self,
        now: Now,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> bool {
        let mut has_released = self.release_held_parts(now, events);
        while let Some((part, relay, voucher_serial)) = self.take_saved_part(now, pool) {
            let header = part.to_verified_header();
            self.compare_header(now, &header, Relevance::Saved, pool, events);
            if self.control.is_compromised() || self.timeline.next_position().is_none() {
                self.stop_backfill(pool);
            } else if self
                .control
                .is_revoked(header.serial().max(voucher_serial.unwrap_or(0)))
            {
                self.has_revoked_key = true;
                self.timeline
                    .skip_to(header.next_position(), GapReason::Revoked);
            } else if self.timeline.is_link_broken(&header) {
                events.push_rejection(Some(relay), Rejection::BrokenLink);
                self.request_rival(&header, pool);
                self.timeline
                    .skip_to(header.next_position(), GapReason::BrokenLink);
            } else if Some(header.position) >= self.timeline.next_position() {
                self.timeline
                    .release_part(now, part, relay, voucher_serial, events);
                has_released = true;
            }
            has_released |= self.release_held_parts(now, events);
        }
        has_released
    }

    /// The fetch omits the parts that the window holds, so those must precede the next saved one.
    fn release_held_parts(&mut self, now: Now, events: &mut EventQueue) -> bool {
        self.backfill.is_some()
            && self.timeline.get_first_missing() > self.timeline.next_position()
            && self.timeline.release_parts(now, events)
    }

    fn take_saved_part(
        &mut self,
        now: Now,
        pool: &mut Pool,
    ) -> Option<(VerifiedPart, RelayId, Option<u64>)> {
        self.backfill.as_ref()?;
        let is_replaced = self.get_tail_deadline(now).is_some();
        let backfill = self.backfill.as_mut()?;
        backfill.is_tail_overdue &= is_replaced;
        // The relays that answer during an outage may be cut off from those that hold the segment.
        let is_miss_counted =
            !self.outage.is_ongoing || now.instant - self.released_at >= MAX_OUTAGE_DURATION;
        while backfill.parts.is_empty() && !backfill.needs_retry {
            if backfill.is_tail_overdue && backfill.has_answer {
                self.archive_miss_count = MAX_MISS_COUNT;
                backfill.fetcher.set_upload_deadline(now.instant);
                backfill.fetcher.settle_search();
            }
            match backfill.fetcher.poll_item(now, &mut pool.outbox)? {
                // Homes that were cut off hold a shortened copy of the preceding segment. A new fetch
                // finds the complete one.
                FetchItem::Segment(segment)
                    if self.archive_miss_count < MAX_MISS_COUNT
                        && skips_end_of_segment(&segment.parts, self.timeline.next_position()) =>
                {
                    self.archive_miss_count += u8::from(is_miss_counted);
                    backfill.needs_retry = true;
                }
                FetchItem::Segment(segment) => {
                    if !self.timeline.is_rewinding() {
                        backfill.idle_deadline = now.instant + IDLE_TIMEOUT;
                    }
                    if let Some(relay) = backfill.fetcher.find_advertisement(segment.relay) {
                        pool.add_archive_source(relay);
                    }
                    backfill.parts.extend(
                        segment
                            .parts
                            .into_iter()
                            .map(|part| (part, segment.relay, segment.voucher_serial)),
                    );
                }
                FetchItem::Missing(range) => {
                    let has_successor = range.last_sequence < backfill.last_sequence
                        || self.timeline.find_awaited(now).is_some();
                    self.archive_miss_count = self.archive_miss_count.saturating_add(
                        (is_miss_counted && backfill.has_answer && has_successor).into(),
                    );
                    // Relays stop storing a key's segments when it is revoked.
                    let is_revoked_tail = self.has_revoked_key
                        && self.timeline.last_header().is_none()
                        && has_successor;
                    let is_start_overdue = self.timeline.last_header().is_none()
                        && range.last_sequence < backfill.last_sequence
                        && now.instant - self.timeline.started_at() >= REWIND_START_TIMEOUT;
                    let is_final = self.timeline.is_rewinding()
                        && (range.reason != MissingReason::Unreachable
                            || is_revoked_tail
                            || is_start_overdue)
                        || is_replaced
                            && matches!(
                                range.reason,
                                MissingReason::NeverPublished | MissingReason::Revoked
                            )
                        || self.archive_miss_count >= MAX_MISS_COUNT;
                    backfill.needs_retry = !is_final;
                    // Relays announce no head of a revoked key, but a later segment bounds the range too.
                    let head = self
                        .timeline
                        .window
                        .head()
                        .map(|head| head.position.sequence);
                    let limit = head.or((range.reason != MissingReason::BeyondHead
                        && range.last_sequence < backfill.last_sequence)
                        .then_some(u64::MAX));
                    if let Some(limit) = limit.filter(|_| is_final) {
                        let reason = match range.reason {
                            MissingReason::Revoked => GapReason::Revoked,
                            _ => GapReason::Unavailable,
                        };
                        let sequence = (range.last_sequence + 1).min(limit);
                        self.timeline.skip_to(Position::new(sequence, 0), reason);
                    }
                }
            }
        }
        backfill
            .parts
            .pop_front_if(|(part, ..)| self.timeline.is_due(now.instant, &part.header))
    }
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
