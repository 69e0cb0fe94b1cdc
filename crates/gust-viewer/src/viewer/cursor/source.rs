//! Decides when the holders are asked for the first missing position.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{ChannelControl, Position};
use gust_wire::{Instant, LISTING_WATCH_DURATION, Now};

use super::archive::{Archive, Hole};
use super::catalog::Catalog;
use super::flood_read::FloodRead;
use crate::viewer::context::Context;
use crate::viewer::pool::Pool;
use crate::viewer::timeline::{HOLE_TIMEOUT, Timeline, is_far_behind, is_running};

/// A segment this many sequences behind the edge is complete, and normally saved.
const SAVED_SEQUENCES: u64 = 2;
/// A fetch that has caught up stays open for this long, since a source that lost one part often loses more.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A fetch waits for this long for video that nothing follows, and then pauses for as long.
const TAIL_TIMEOUT: Duration = Duration::from_secs(60);
/// One in this many maintenances of a silent session connects to the holders.
const STANDBY_SPREAD: u8 = 8;

/// Where the first missing position is expected from.
#[derive(Debug)]
pub enum Source {
    Feed,
    Archive(Box<Archive>),
    Exhausted(Box<Exhausted>),
}

/// The archive had nothing to play.
#[derive(Debug)]
pub struct Exhausted {
    /// What [`Catalog::find_end`] was.
    catalog_end: Option<Position>,
    retry_at: Option<Instant>,
    /// While the publisher may return with a backlog, the holders stay connected and announce what they store.
    standby: Option<Box<Archive>>,
}

impl Source {
    pub fn get_archive(&self) -> Option<&Archive> {
        match self {
            Self::Archive(archive) => Some(archive),
            _ => None,
        }
    }

    fn take_archive(&mut self) -> Option<Box<Archive>> {
        match std::mem::replace(self, Self::Feed) {
            Self::Feed => None,
            Self::Archive(archive) => Some(archive),
            Self::Exhausted(exhausted) => exhausted.standby,
        }
    }

    pub fn get_archive_mut(&mut self) -> Option<&mut Archive> {
        match self {
            Self::Feed => None,
            Self::Archive(archive) => Some(archive),
            Self::Exhausted(exhausted) => exhausted.standby.as_deref_mut(),
        }
    }

    pub fn start(
        context: &mut Context,
        sequences: RangeInclusive<u64>,
        timeline: &Timeline,
        (control, catalog): (&ChannelControl, &Catalog),
    ) -> Self {
        let renditions = timeline.renditions.get_saved_selection();
        let known = (control, &catalog.merge_statements());
        Self::Archive(Archive::start(
            context.now,
            sequences,
            renditions,
            known,
            context.pool,
        ))
    }

    pub fn close(&mut self, pool: &mut Pool) {
        if let Some(mut archive) = self.take_archive() {
            archive.close(pool);
        }
    }

    /// Makes an exhausted search due again.
    pub fn schedule_search(&mut self, now: Instant) {
        if let Self::Exhausted(exhausted) = self {
            exhausted.retry_at = Some(now);
        }
    }

    /// Leaves the exhausted state, and returns whether it was in it.
    pub fn resume_search(&mut self) -> bool {
        let is_exhausted = matches!(self, Self::Exhausted(_));
        if is_exhausted {
            *self = self.take_archive().map_or(Self::Feed, Self::Archive);
        }
        is_exhausted
    }

    /// Starts, suspends, resumes or stops the fetch. Returns whether that has outdated its last hole.
    pub fn update_state(&mut self, context: &mut Context, need: &Need) -> bool {
        let (
            now,
            Need {
                timeline,
                missing,
                catalog,
                ..
            },
        ) = (context.now, *need);
        let sequences = missing.sequence..=need.get_saved_sequence(now);
        match self {
            _ if timeline.is_paused(now.instant) || context.pool.is_isolated(now.instant) => {}
            Self::Feed if sequences.is_empty() || !need.needs_archive(context) => {}
            Self::Feed => {
                *self = Self::start(context, sequences, timeline, (need.control, catalog))
            }
            Self::Exhausted(exhausted) => {
                if need.tail.is_none()
                    || exhausted.catalog_end != catalog.find_end()
                    || exhausted
                        .retry_at
                        .is_some_and(|due_at| now.instant >= due_at)
                {
                    if let Some(archive) = &mut exhausted.standby {
                        archive.repeat_search(now, sequences, context.pool);
                    }
                    return self.resume_search();
                }
            }
            Self::Archive(archive) => {
                let idle_duration = now.instant - archive.supplied_at();
                let may_be_filled =
                    |hole: Hole| hole.may_be_filled() || catalog.has_video_from(missing);
                if sequences.is_empty()
                    && missing.sequence > archive.last_sequence()
                    && !timeline.has_backlog(now)
                    && (timeline.is_rewinding() || idle_duration >= IDLE_TIMEOUT)
                {
                    self.close(context.pool);
                    return true;
                } else if let Some(may_be_filled) = need.tail.map(may_be_filled)
                    && (!may_be_filled || idle_duration >= TAIL_TIMEOUT)
                {
                    self.suspend_search(context, need, may_be_filled);
                }
            }
        }
        false
    }

    /// Stops polling the holders. If the hole `may_be_filled` without a new header or record, they are asked again later.
    fn suspend_search(&mut self, context: &mut Context, need: &Need, may_be_filled: bool) {
        let now = context.now.instant;
        let mut retry_at = Some(now + LISTING_WATCH_DURATION * 3 / 4);
        if !is_publisher_missing(now, need.timeline) {
            self.close(context.pool);
            retry_at = may_be_filled.then_some(now + TAIL_TIMEOUT);
        }
        *self = Self::Exhausted(Box::new(Exhausted {
            catalog_end: need.catalog.find_end(),
            retry_at,
            standby: self.take_archive(),
        }));
    }
}

/// What a lossless session lacks, and what it knows about that.
#[derive(Clone, Copy)]
pub struct Need<'a> {
    pub missing: Position,
    /// The hole there, if nothing that could be played follows it.
    pub tail: Option<Hole>,
    /// The session has passed a signed end, and finds out whether anything follows.
    pub is_ending: bool,
    pub timeline: &'a Timeline,
    pub control: &'a ChannelControl,
    pub catalog: &'a Catalog,
    pub flood: &'a FloodRead,
}

impl Need<'_> {
    /// Returns the highest sequence that the archive should hold.
    pub fn get_saved_sequence(&self, now: Now) -> u64 {
        let Self {
            timeline, missing, ..
        } = *self;
        match timeline
            .find_edge(now.instant)
            .filter(|_| is_running(timeline, now))
        {
            Some(edge) => {
                let is_complete = (now.instant - edge.seen_at).as_secs() >= SAVED_SEQUENCES;
                (edge
                    .position
                    .sequence
                    .saturating_sub(SAVED_SEQUENCES * u64::from(!is_complete)))
                .max(edge.header.broadcast.first_sequence.saturating_sub(1))
            }
            None => (timeline.clock.get_unix_ms(now.instant) / 1000)
                .saturating_sub(SAVED_SEQUENCES)
                .max(self.catalog.find_last_sequence().unwrap_or(0))
                .max(missing.sequence * u64::from(self.is_ending)),
        }
    }

    /// Returns whether the live feed has had its time for `missing`, and the archive may hold it.
    fn needs_archive(&self, context: &mut Context) -> bool {
        let (
            now,
            Self {
                timeline, missing, ..
            },
        ) = (context.now, *self);
        // A relay that has just attached lacks the start of the broadcast.
        let timeout = match (timeline.last_header(), context.pool.find_source()) {
            (Some(_), _) => HOLE_TIMEOUT,
            (None, Some(index)) => {
                HOLE_TIMEOUT.min(HOLE_TIMEOUT / 8 + context.pool.links[index].round_trip() * 2)
            }
            (None, None) => HOLE_TIMEOUT / 8,
        };
        let stalled_duration = now.instant - timeline.released_at();
        match timeline.find_awaited(now) {
            _ if timeline.is_rewinding()
                && (is_far_behind(timeline, now) || !is_running(timeline, now)) =>
            {
                true
            }
            // The records may show that nothing lies before that broadcast.
            _ if let Some(first) = timeline.find_restart(now.instant) => {
                !self.flood.is_reading_since(now.instant, first.seen_at)
            }
            Some(slot) => {
                is_far_behind(timeline, now)
                    || now.instant - slot.seen_at >= timeout
                    || timeline.has_backlog(now) && stalled_duration >= timeout
            }
            None if timeline.find_running_head(now.instant).is_some() => false,
            None if self.catalog.has_video_from(missing) => stalled_duration >= timeout,
            None if stalled_duration < HOLE_TIMEOUT * 2 => false,
            // An audience's handshakes must neither coincide nor delay the backlog.
            None => {
                self.flood.has_missed_headers(timeline)
                    || is_publisher_missing(now.instant, timeline)
                        && context.pool.rng.u8(..STANDBY_SPREAD) == 0
            }
        }
    }
}

/// Returns whether the playing broadcast has stopped without an end so recently that its publisher may be cut off.
fn is_publisher_missing(now: Instant, timeline: &Timeline) -> bool {
    timeline
        .last_header()
        .is_some_and(|last| !last.flags.is_end)
        && now - timeline.released_at() < TAIL_TIMEOUT
}
