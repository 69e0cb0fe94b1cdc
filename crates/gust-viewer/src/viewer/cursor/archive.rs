//! A running fetch, which follows the session's first missing position.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{BroadcastSet, ChannelControl, Position, RelayId, RenditionSet, VerifiedPart};
use gust_wire::schedule::Want;
use gust_wire::{Contact, Input, Instant, Now};

use super::catalog::Catalog;
use crate::fetch::{
    FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingReason, RangeFetcher,
    is_explicit_vouch,
};
use crate::viewer::events::EventQueue;
use crate::viewer::link::Link;
use crate::viewer::pool::Pool;
use crate::viewer::timeline::{MEMORY_SEQUENCES, Timeline};

/// Segments fetched ahead of a player, and of a file or pipe.
const PLAYER_WINDOW_SEGMENTS: usize = 3;
const LOSSLESS_WINDOW_SEGMENTS: usize = 48;
/// Shortest time between two reads of the registrars.
const QUORUM_INTERVAL: Duration = Duration::from_secs(3);

/// A part from the archive.
#[derive(Debug)]
pub struct SavedPart {
    pub part: VerifiedPart,
    pub relay: RelayId,
    pub voucher_serial: Option<u64>,
    /// Only the holder of the identity key can have produced it, so only a retirement withdraws it.
    pub is_from_identity: bool,
    /// An explicit vouch names it as the last part of its sequence.
    pub is_vouched_end: bool,
}

/// Positions from the first missing one on that the archive does not supply, for one reason.
#[derive(Clone, Copy, Debug)]
pub struct Hole {
    pub start: Position,
    pub end: Position,
    pub reason: MissingReason,
    /// The serial of a valid end marker in it, which is on a branch of an undecided fork.
    pub end_serial: Option<u64>,
}

impl Hole {
    /// Returns whether a publisher or a silent relay may yet supply video here.
    pub fn may_be_filled(self) -> bool {
        use MissingReason::{Pending, Unconfirmed, UnconfirmedKey, Unreachable};
        matches!(
            self.reason,
            Pending | Unconfirmed | UnconfirmedKey | Unreachable
        )
    }

    /// Ends the hole at the first held part, and lets what the live feed has shown override older statements.
    pub fn limit_by(mut self, catalog: &Catalog, timeline: &Timeline) -> Self {
        use MissingReason::{BeyondHead, NeverPublished, Pending, Revoked, Superseded, Unclosed};
        let held = (timeline.window.iter_from(self.start)).find(|slot| slot.delivery.is_some());
        self.end = held.map_or(self.end, |slot| self.end.min(slot.position));
        self.end =
            (catalog.find_raid_after(self.start)).map_or(self.end, |raid| self.end.min(raid));
        // The record of the playing broadcast may not have reached the viewer's relays.
        if matches!(self.reason, NeverPublished | BeyondHead | Revoked)
            && (!timeline.is_rewinding() || timeline.last_header().is_some())
            && catalog.follows_unrecorded(self.start)
        {
            self.reason = Unclosed;
        }
        match catalog.find_published(self.start) {
            Some(first) if first > self.start => self.end = self.end.min(first),
            // The rest of that sequence belongs to a broadcast that the vouch has displaced.
            Some(_) if self.start.part > 0 && timeline.is_vouched_end(self.start) => {
                self.reason = Superseded
            }
            Some(_) if matches!(self.reason, NeverPublished | BeyondHead | Unclosed) => {
                self.reason = Pending
            }
            Some(_) if self.reason == Revoked && catalog.is_unrecorded(self.start) => {
                self.reason = Pending
            }
            _ => {}
        }
        // A raid's broadcast began before its notice, and the live feed has not shown where.
        if catalog.find_raid_after(self.start) == Some(self.end)
            && self.end.sequence > self.start.sequence + MEMORY_SEQUENCES
            && catalog.find_published(self.start).is_none()
            && matches!(self.reason, NeverPublished | BeyondHead | Revoked)
        {
            self.reason = Unclosed;
        }
        self
    }
}

#[derive(Debug)]
pub struct Archive {
    fetcher: RangeFetcher,
    last_sequence: u64,
    /// The unreleased parts of the current segment.
    parts: VecDeque<SavedPart>,
    /// The last part of that segment, and whether it is the whole segment.
    queued: Option<(Position, bool)>,
    /// When the fetch started or last supplied a segment.
    supplied_at: Instant,
    next_quorum_at: Instant,
}

impl Archive {
    pub fn start(
        now: Now,
        sequences: RangeInclusive<u64>,
        renditions: RenditionSet,
        (control, statements): (&ChannelControl, &BroadcastSet),
        pool: &mut Pool,
    ) -> Box<Self> {
        let last_sequence = *sequences.end();
        let mut config =
            FetchConfig::new(&pool.build_current_config(), control.channel(), sequences);
        config.mode = FetchMode::Playback;
        config.window_segments = match pool.config.playback.is_player() {
            true => PLAYER_WINDOW_SEGMENTS,
            false => LOSSLESS_WINDOW_SEGMENTS,
        };
        let mut fetcher = RangeFetcher::new(now, config, pool.rng.u64(..), &mut pool.outbox);
        fetcher.set_renditions(renditions);
        fetcher.add_records(&mut pool.outbox, control);
        fetcher.add_broadcasts(statements);
        Box::new(Self {
            fetcher,
            last_sequence,
            parts: VecDeque::new(),
            queued: None,
            supplied_at: now.instant,
            next_quorum_at: now.instant,
        })
    }

    pub fn fetcher(&self) -> &RangeFetcher {
        &self.fetcher
    }

    pub fn has_read_quorum(&self) -> bool {
        self.fetcher.has_read_quorum()
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn supplied_at(&self) -> Instant {
        self.supplied_at
    }

    pub fn close(&mut self, pool: &mut Pool) {
        self.fetcher.close(&mut pool.outbox);
    }

    pub fn set_renditions(&mut self, renditions: RenditionSet) {
        self.fetcher.set_renditions(renditions);
    }

    /// Returns the bytes a second that the fetch downloads, once for each measurement.
    pub fn take_download_rate(&mut self) -> Option<u64> {
        self.fetcher.take_download_rate()
    }

    /// Passes on what the session has learned. Its control relays confirmed the records at `confirmed_seconds`.
    pub fn add_statements(&mut self, statements: &BroadcastSet, confirmed_seconds: Option<u64>) {
        self.fetcher.add_broadcasts(statements);
        if let Some(unix_seconds) = confirmed_seconds {
            self.fetcher.accept_flood_read(unix_seconds);
        }
    }

    /// Returns whether a quorum has answered a read that began at or after `since`.
    pub fn has_quorum_since(&self, since: Instant) -> bool {
        self.fetcher.confirmed_at() >= Some(since)
    }

    /// Reads the records from the channel's registrars, unless it [`Self::has_quorum_since`] or has just tried.
    pub fn request_quorum(&mut self, now: Now, since: Instant, pool: &mut Pool) {
        if !self.has_quorum_since(since) && now.instant >= self.next_quorum_at {
            self.next_quorum_at = now.instant + QUORUM_INTERVAL.mul_f64(1.0 + pool.rng.f64());
            (self.fetcher).replace_failed_introducers(&pool.build_current_config());
            self.fetcher.request_quorum(now, &mut pool.outbox);
        }
    }

    /// Lists `sequences` again, and dials again the relays that have failed since.
    pub fn repeat_search(&mut self, now: Now, sequences: RangeInclusive<u64>, pool: &mut Pool) {
        self.last_sequence = self.last_sequence.max(*sequences.end());
        self.fetcher
            .extend_to(now, &mut pool.outbox, self.last_sequence);
        self.fetcher
            .retry_from(now, &mut pool.outbox, *sequences.start());
    }

    /// Moves the range to `missing` and `last_sequence`, and runs the timers.
    pub fn maintain_range(
        &mut self,
        now: Now,
        missing: Position,
        last_sequence: u64,
        pool: &mut Pool,
    ) {
        // In a partition, the control relays may be the only ones that a fetch can reach.
        let contacts = (pool.filter_links(Link::is_control))
            .filter_map(|(_, link)| link.advertisement.as_ref())
            .filter_map(|relay| Contact::from_advertisement(relay, pool.config.transport))
            .collect();
        let outbox = &mut pool.outbox;
        if last_sequence > self.last_sequence {
            self.last_sequence = last_sequence;
            self.fetcher.extend_to(now, outbox, last_sequence);
        }
        if missing.sequence > self.fetcher.get_cursor() {
            self.fetcher.skip_to(now, outbox, missing.sequence);
        }
        self.fetcher.add_bootstrap(now, outbox, contacts);
        self.fetcher.handle_timeout(now, outbox);
    }

    pub fn handle_input(
        &mut self,
        now: Now,
        input: Input,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        self.fetcher.handle_input(now, &mut pool.outbox, input);
        while let Some((relay, reason)) = self.fetcher.poll_rejection() {
            events.push_rejection(relay, reason);
        }
    }

    /// Queues the parts of the segment at `missing` once they have arrived, or returns why they do not.
    pub fn poll_hole(&mut self, now: Now, missing: Position, pool: &mut Pool) -> Option<Hole> {
        let create_hole = |last_sequence: u64, reason| Hole {
            start: missing,
            end: Position::new(last_sequence + 1, 0),
            reason,
            end_serial: None,
        };
        match self.parts.front() {
            // The session has moved its position back.
            Some(first) if first.part.header.position > missing => self.discard_parts(),
            Some(_) => return None,
            None => {}
        }
        if let Some((last, true)) = self.queued
            && last.sequence == missing.sequence
            && last < missing
        {
            return Some(create_hole(missing.sequence, MissingReason::NeverPublished));
        }
        if self.fetcher.get_cursor() != missing.sequence {
            self.fetcher
                .skip_to(now, &mut pool.outbox, missing.sequence);
        }
        let segment = match self.fetcher.peek_item(now, &mut pool.outbox)? {
            FetchItem::Missing(range) => {
                return Some(create_hole(range.last_sequence, range.reason));
            }
            FetchItem::Segment(segment) => segment,
        };
        let last = segment.last_header().position;
        let is_new_fragment =
            segment.is_valid_fragment() && last >= missing && self.queued != Some((last, false));
        if let Some(reason) = segment.defect.filter(|_| !is_new_fragment) {
            let is_end = reason == MissingReason::Forked
                && !segment.is_revoked
                && segment.last_header().flags.is_end;
            return Some(Hole {
                end_serial: is_end
                    .then(|| segment.id.serial.max(segment.voucher_serial.unwrap_or(0))),
                ..create_hole(missing.sequence, reason)
            });
        }
        let segment = match segment.defect {
            Some(_) => segment.clone(),
            None => match self.fetcher.take_item(now, &mut pool.outbox)? {
                FetchItem::Segment(segment) => segment,
                FetchItem::Missing(_) => return None,
            },
        };
        self.queue_segment(now.instant, segment, pool);
        None
    }

    fn queue_segment(&mut self, now: Instant, segment: FetchedSegment, pool: &mut Pool) {
        if let Some(relay) = self.fetcher.find_advertisement(segment.relay) {
            pool.add_archive_source(relay);
        }
        self.supplied_at = now;
        self.queued = Some((segment.last_header().position, segment.defect.is_none()));
        let is_from_identity = segment.is_from_identity();
        let vouched_end = (segment.is_sealed && segment.statements.iter().any(is_explicit_vouch))
            .then(|| segment.last_header().position);
        (self.parts).extend(segment.parts.into_iter().map(|part| SavedPart {
            is_vouched_end: Some(part.header.position) == vouched_end,
            part,
            relay: segment.relay,
            voucher_serial: segment.voucher_serial,
            is_from_identity,
        }));
    }

    pub fn discard_parts(&mut self) {
        self.parts.clear();
        self.queued = None;
    }

    pub fn peek_part(&self) -> Option<&SavedPart> {
        self.parts.front()
    }

    pub fn take_part(&mut self) -> Option<SavedPart> {
        self.parts.pop_front()
    }

    /// Removes the `wants` that the fetch supplies. While it supplies the first, any further download
    /// would share the viewer's link with it, so this removes all and returns where the fetch ends.
    pub fn remove_supplied(&self, now: Instant, wants: &mut Vec<Want>) -> Option<Position> {
        let is_supplied =
            |want: &Want| (self.fetcher).is_supplying(now, want.positions.start().sequence);
        let is_next_supplied = wants.first().is_some_and(is_supplied);
        wants.retain(|want| !is_next_supplied && !is_supplied(want));
        is_next_supplied.then_some(Position::new(self.last_sequence + 1, 0))
    }
}
