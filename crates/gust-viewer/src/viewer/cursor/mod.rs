//! The playback cursor: decides what a session does about video that the live feed does not bring.
//!
//! The [`catalog`] knows what the streamer has signed, and the [`archive`] what holders supply. For each hole,
//! [`select_reaction`] says whether to skip it, name it or [`wait`]. A session that follows the live edge does none of this.

mod archive;
mod catalog;
mod ending;
mod entry;
mod flood_read;
mod pauses;
mod source;
mod wait;

use std::ops::Range;
use std::time::Duration;

use gust_log::{
    ChannelControl, ControlRecord, Position, Rejection, SegmentStatus, Show, VerifiedHeader,
};
use gust_wire::schedule::Want;
use gust_wire::{ArchiveMessage, BroadcastMessage, ConnectionId, Input, Instant, Message, Now};

pub(super) use self::archive::SavedPart;
use self::archive::{Archive, Hole};
use self::catalog::Catalog;
use self::ending::{EndState, Ending};
use self::entry::Entry;
use self::flood_read::{FloodRead, ReadDemand};
use self::pauses::Pauses;
use self::source::{Need, Source};
use self::wait::{Circumstances, UPLOAD_TIMEOUT, VOUCH_TIMEOUT, Wait};
use super::context::Context;
use super::key_gate::KeyGate;
use super::link::{Link, REPLY_TIMEOUT};
use super::pool::Pool;
use super::timeline::{HOLE_TIMEOUT, MEMORY_SEQUENCES, Timeline, is_running};
use crate::fetch::{Action, MissingReason, OutputKind, select_reaction};
use crate::{GapReason, Playback, StallReason, StartAt, ViewerEvent};

/// The relays' time, by which a session dates its start and its reads, can be wrong by this many seconds.
const CLOCK_ERROR_SECONDS: u64 = 2;
/// A file is incomplete if it is stopped while a published part is this many sequences ahead of it.
const MAX_STOP_LAG_SEQUENCES: u64 = 3;

#[derive(Debug)]
pub(super) struct Cursor {
    start: StartAt,
    catalog: Catalog,
    flood: FloodRead,
    source: Source,
    wait: Option<Box<Wait>>,
    ending: Ending,
    pauses: Pauses,
    /// The session started live, and the time before its first output is not among `pauses` yet.
    has_lead_in: bool,
    /// When the first relay answered the subscription.
    answered_at: Option<Instant>,
    revoked_at: Option<Instant>,
    /// The position at which a rewind has video whose key is not allowed, and since when it has had such video.
    withheld: Option<(Position, Instant)>,
    /// The application has ended the output, and awaits [`Self::get_confirmation`].
    is_stopped: bool,
}

impl Cursor {
    pub fn new(control: &ChannelControl, start: StartAt) -> Self {
        Self {
            start,
            catalog: Catalog::new(control.channel(), control.floor()),
            flood: FloodRead::default(),
            source: Source::Feed,
            wait: None,
            ending: Ending::default(),
            pauses: Pauses::default(),
            has_lead_in: start == StartAt::Live,
            answered_at: None,
            revoked_at: None,
            withheld: None,
            is_stopped: false,
        }
    }

    /// Takes over the records of the `previous` session, if that was of this channel, and what its output lacks, if
    /// this one `continues_output`.
    pub fn inherit_state(&mut self, previous: &Self, continues_output: bool) {
        let _ = (self.catalog).insert_records(previous.catalog.records().iter_records());
        if continues_output && previous.ending.is_unconfirmed() {
            self.ending.record_uncertain_gap();
        }
    }

    /// Returns the channel's shows, once there is a record or a relay has answered.
    pub fn list_shows(&self) -> Option<Vec<Show>> {
        Some(self.catalog.list_shows())
            .filter(|shows| !shows.is_empty() || self.flood.answered_at().is_some())
    }

    /// Returns whether an unrevoked record closes the broadcast of `header` after that part.
    pub fn is_closed_after(&self, header: &VerifiedHeader) -> bool {
        self.catalog.is_closed_after(header)
    }

    pub fn is_fetching(&self) -> bool {
        self.source.get_archive().is_some()
    }

    /// Returns whether the session has passed a signed end, and knows all that it can about it.
    pub fn has_ended(&self) -> bool {
        self.ending.state() == EndState::Reached
    }

    /// Returns when the fetch next needs [`Self::maintain_source`].
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let archive = self.source.get_archive();
        let fetch_due_at = archive.and_then(|archive| archive.fetcher().poll_timeout());
        let due_at = fetch_due_at
            .into_iter()
            .chain(self.pauses.poll_timeout())
            .min()?;
        Some(due_at.max(now + Duration::from_millis(1)))
    }

    /// See [`Archive::remove_supplied`].
    pub fn remove_supplied(&self, now: Instant, wants: &mut Vec<Want>) -> Option<Position> {
        self.source.get_archive()?.remove_supplied(now, wants)
    }

    pub fn take_download_rate(&mut self) -> Option<u64> {
        self.source.get_archive_mut()?.take_download_rate()
    }

    /// Takes an authentic header that is not ahead of the clock.
    pub fn record_header(&mut self, now: Instant, header: &VerifiedHeader) {
        if header.is_broadcast_start() || header.flags.is_end {
            self.flood.reset_interval(now);
        }
        self.catalog.insert_header(header);
    }

    /// Takes a relay's stored head of a revoked key. One that rose while the viewer watched was signed too late.
    pub fn record_revoked_head(&mut self, head: &VerifiedHeader, timeline: &Timeline) {
        if !timeline.has_released()
            || timeline.is_rewinding()
            || self.flood.interrupted_at() >= Some(timeline.released_at())
        {
            self.catalog.insert_header(head);
        }
    }

    /// Records that the viewer was stopped or cut off until `now`.
    pub fn record_interruption(&mut self, now: Instant) {
        self.flood.record_interruption(now);
        self.source.schedule_search(now);
    }

    /// Drops the verdicts that a revocation or a conflict proof has outdated.
    pub fn handle_trust_change(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        control: &ChannelControl,
    ) {
        let now = context.now.instant;
        self.catalog.set_floor(control.floor());
        self.flood.reset_interval(now);
        self.revoked_at = Some(now).filter(|_| timeline.has_released());
        self.restart_fetch(context, timeline, control);
    }

    /// Handles a relay's answer to a request for records.
    pub fn handle_records(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: BroadcastMessage,
    ) -> Result<(), Rejection> {
        if let BroadcastMessage::Records {
            request_id,
            answer,
            records,
            ..
        } = message
            && self.flood.is_awaited(connection, request_id)
        {
            let is_first = self.flood.answered_at().is_none();
            let has_new_record =
                (self.catalog).insert_signed(records, context.pool.config.network_id)?;
            self.flood.record_answer(connection, &answer, context.pool);
            if let Some(archive) = self.source.get_archive_mut().filter(|_| has_new_record) {
                archive.add_statements(self.catalog.records(), None);
            }
            if has_new_record || is_first {
                report_shows(context);
            }
        }
        Ok(())
    }

    /// Passes `input` to the fetch, and returns the control records that it knows.
    pub fn handle_fetch_input(
        &mut self,
        context: &mut Context,
        input: Input,
    ) -> Vec<ControlRecord> {
        let Some(input) = (self.pauses).handle_input(context.now.instant, input, context.pool)
        else {
            return Vec::new();
        };
        if let Input::Message {
            message: Message::Archive(ArchiveMessage::Stored { .. }),
            ..
        } = input
            && self.source.resume_search()
        {
            self.wait = None;
        }
        let Some(archive) = self.source.get_archive_mut() else {
            return Vec::new();
        };
        archive.handle_input(context.now, input, context.pool, context.events);
        archive.fetcher().control().to_records()
    }

    pub fn close_connections(&mut self, pool: &mut Pool) {
        self.stop_fetch(pool);
        self.pauses.close_connections(pool);
    }

    fn stop_fetch(&mut self, pool: &mut Pool) {
        self.source.close(pool);
        self.wait = None;
    }

    /// Discards what the fetch has read ahead.
    fn restart_fetch(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        control: &ChannelControl,
    ) {
        let last_sequence = self.source.get_archive().map(Archive::last_sequence);
        self.stop_fetch(context.pool);
        if let Some((missing, last_sequence)) = timeline.get_first_missing().zip(last_sequence) {
            let sequences = missing.sequence..=last_sequence;
            self.source = Source::start(context, sequences, timeline, (control, &self.catalog));
        }
    }

    fn create_entry(&self) -> Entry<'_> {
        Entry {
            start: self.start,
            answered_at: self.answered_at,
            catalog: &self.catalog,
            flood: &self.flood,
        }
    }

    /// Gives the session a position, if it has missed video that it is due.
    pub fn update_entry(&mut self, context: &mut Context, timeline: &mut Timeline) {
        if self.answered_at.is_none() && context.pool.links.iter().any(Link::has_replied) {
            self.answered_at = Some(context.now.instant);
        }
        self.limit_revoked_gap(context, timeline);
        self.create_entry().update_position(context, timeline);
    }

    /// Ends a pipe's `revoked` gap at the revocation, if it did not see the next broadcast begin. It may have missed
    /// others too, so the rest is `late`. All of it is, if the revocation arrived only after that start.
    fn limit_revoked_gap(&mut self, context: &mut Context, timeline: &mut Timeline) {
        let (now, now_sequence) = (context.now.instant, context.estimate_unix_ms() / 1000);
        if timeline.playback() == Playback::Streamed
            && timeline.is_stopped_by_revocation()
            && timeline.next_position().is_none()
            && let Some(revoked_at) = self.revoked_at
            && let Some(head) = timeline.window.head()
            && let start_sequence = head.header.broadcast.first_sequence
            && let revoked_sequence = now_sequence - (now - revoked_at).as_secs()
        {
            let released_sequence = now_sequence - (now - timeline.released_at()).as_secs();
            if start_sequence > revoked_sequence + MEMORY_SEQUENCES
                && head.position.sequence > start_sequence + MEMORY_SEQUENCES
            {
                timeline.declare_gap_before(Position::new(revoked_sequence + 1, 0), context.events);
            } else if !(released_sequence + MEMORY_SEQUENCES + 1..revoked_sequence - 1)
                .contains(&start_sequence)
            {
                return;
            }
            self.revoked_at = None;
            timeline.record_interruption(now_sequence);
        }
    }

    /// Returns whether a pause that the session has passed awaits its check.
    pub fn has_unchecked_pause(&self) -> bool {
        !self.pauses.is_empty()
    }

    /// Makes the output unconfirmed, because it lacks video that may yet be saved.
    pub fn record_uncertain_gap(&mut self) {
        self.ending.record_uncertain_gap();
    }

    /// Ends the output at the playback position, and starts to find out whether it is complete up to there.
    pub fn stop_output(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        control: &ChannelControl,
    ) {
        let is_at_hole = (self.wait.as_ref())
            .is_some_and(|wait| wait.is_blocking() && wait.hole.reason.is_failure());
        // The parts that the application has not read never reach the output.
        let unread = (context.events.find_unread_play()).map(|play| play.part.header.position);
        let is_behind = unread.or(timeline.next_position()).is_some_and(|next| {
            let first = Position::new(next.sequence + MAX_STOP_LAG_SEQUENCES, 0);
            self.catalog.find_published(first).is_some()
                || timeline
                    .last_header()
                    .is_some_and(|last| last.position >= first)
        });
        let is_file = timeline.playback() == Playback::Lossless;
        if is_at_hole || is_file && (is_behind || control.is_compromised()) {
            self.ending.record_uncertain_gap();
        } else if is_file && !is_running(timeline, context.now) {
            self.record_silence(context, timeline);
        }
        self.is_stopped = true;
    }

    /// Adds the time since a stopped file's position to the pauses. A viewer that is cut off sees no header either.
    fn record_silence(&mut self, context: &mut Context, timeline: &Timeline) {
        let (now, next) = (context.now, timeline.next_position());
        let first = next.unwrap_or_else(|| self.create_entry().estimate_start(now, timeline));
        let sequences = first.sequence + MAX_STOP_LAG_SEQUENCES..context.estimate_unix_ms() / 1000;
        if next.is_none() && timeline.is_rewinding()
            || !sequences.is_empty() && context.pool.is_isolated(now.instant)
        {
            self.ending.record_uncertain_gap();
        }
        self.pauses.add_pause(context, sequences);
    }

    /// Returns whether the stopped output lacks no saved video, once its pauses are checked.
    pub fn get_confirmation(&self) -> Option<bool> {
        let has_failed = self.ending.has_ever_failed();
        (has_failed || self.pauses.is_empty()).then_some(!has_failed)
    }

    /// Adds the time for which a file has waited to the pauses, once its output has begun.
    fn record_lead_in(&mut self, context: &mut Context, timeline: &Timeline) {
        if let Some(first_sequence) = timeline.get_first_sequence()
            && std::mem::take(&mut self.has_lead_in)
            && timeline.playback() == Playback::Lossless
        {
            let start = self.create_entry().estimate_start(context.now, timeline);
            let sequences = start.sequence + CLOCK_ERROR_SECONDS..first_sequence;
            self.pauses.add_lead_in(context, sequences);
        }
    }

    /// Finds out whether the output is complete, at a signed end or before it follows the raid at `raid_sequence`.
    pub fn update_ending(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        control: &ChannelControl,
        raid_sequence: Option<u64>,
    ) {
        self.record_lead_in(context, timeline);
        (self.catalog).set_raid_sequence(raid_sequence.filter(|_| timeline.is_complete_output()));
        if raid_sequence.is_some()
            || self.is_stopped
            || timeline.has_reached_end() && !timeline.is_rewinding()
            || self.ending.state() != EndState::NotReached
        {
            (self.pauses).start_check(context.now.instant, context.pool);
        }
        (self.pauses).advance_check(context, &mut self.catalog, (control, &self.flood));
        if self.pauses.take_failure()
            || timeline.take_unknown_gap() && !timeline.playback().is_player()
        {
            self.ending.record_uncertain_gap();
        }
        // A read quorum counts only together with the records that it brought.
        if timeline.has_reached_end() {
            self.import_fetched_records(context);
        }
        let has_searched_tail = self.find_tail(timeline).is_some()
            && (!needs_quorum(context, timeline)
                || self
                    .source
                    .get_archive()
                    .is_some_and(Archive::has_read_quorum));
        (self.ending).update_state(
            context,
            timeline,
            (&self.catalog, &self.flood, &self.pauses),
            has_searched_tail,
        );
    }

    /// Returns the hole at the playback position, if nothing that could be played follows it.
    fn find_tail(&self, timeline: &Timeline) -> Option<Hole> {
        let hole = self.wait.as_ref().filter(|wait| !wait.is_blocking())?.hole;
        (Some(hole.start) == timeline.next_position()).then_some(hole)
    }

    /// Reads the records that are needed, and starts, extends or stops the fetch.
    pub fn maintain_source(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        control: &ChannelControl,
    ) {
        let now = context.now;
        let demand = self.find_demand(now, timeline);
        (self.flood).poll_read(
            now.instant,
            demand,
            (control.channel(), self.catalog.records()),
            context.pool,
        );
        let is_needed =
            timeline.is_lossless() && !self.has_ended() && !timeline.has_passed_final_sequence();
        let Some(missing) = timeline.get_first_missing().filter(|_| is_needed) else {
            return self.stop_fetch(context.pool);
        };
        let is_ending = self.ending.state() != EndState::NotReached;
        let need = Need {
            missing,
            tail: self.find_tail(timeline).filter(|_| !is_ending),
            is_ending,
            timeline,
            control,
            catalog: &self.catalog,
            flood: &self.flood,
        };
        let last_sequence = need.get_saved_sequence(now);
        if self.source.update_state(context, &need) {
            self.wait = None;
        }
        self.update_archive(context, timeline, missing, last_sequence);
    }

    fn import_fetched_records(&mut self, context: &mut Context) {
        if let Source::Archive(archive) = &self.source
            && let records = archive.fetcher().broadcasts().iter_records()
            && self.catalog.insert_records(records) == Ok(true)
        {
            report_shows(context);
        }
    }

    /// Exchanges records with the fetch, and moves its range.
    fn update_archive(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        missing: Position,
        last_sequence: u64,
    ) {
        self.import_fetched_records(context);
        let Source::Archive(archive) = &mut self.source else {
            return;
        };
        let (now, needs_quorum) = (context.now, needs_quorum(context, timeline));
        let to_seconds = |instant: Instant| {
            (context.estimate_unix_ms() - (now.instant - instant).as_millis() as u64) / 1000
        };
        let confirmed_at = self.flood.confirmed_at().filter(|_| !needs_quorum);
        archive.add_statements(
            &self.catalog.merge_statements(),
            confirmed_at.map(to_seconds),
        );
        let unconfirmed = (self.wait.as_ref().map(|wait| wait.hole))
            .filter(|hole| hole.reason == MissingReason::Unconfirmed);
        let may_end = self.ending.state() != EndState::NotReached || self.catalog.is_newest_over();
        if needs_quorum && (unconfirmed.is_some() || may_end) {
            let since = unconfirmed
                .filter(|_| self.wait.as_ref().is_some_and(|wait| wait.is_blocking()))
                .map_or(Instant::default(), |hole| compute_end_time(context, hole));
            archive.request_quorum(now, since, context.pool);
        }
        archive.maintain_range(now, missing, last_sequence, context.pool);
    }

    fn find_demand(&self, now: Now, timeline: &Timeline) -> Option<ReadDemand> {
        let is_silent = !is_running(timeline, now)
            && now.instant - timeline.released_at().max(self.answered_at?) >= HOLE_TIMEOUT / 2;
        let needs_poll = match timeline.playback() {
            Playback::Lossless | Playback::Streamed => is_silent,
            Playback::Reported => {
                let headers = [timeline.last_header(), self.catalog.find_head()];
                is_silent || (headers.into_iter().flatten()).any(|it| self.catalog.lacks_record(it))
            }
            Playback::Paced => self.create_entry().find_missed_end(now, timeline).is_some(),
        };
        match (self.ending.state(), &self.wait) {
            _ if let Some(since) = self.pauses.checking_since() => Some(ReadDemand::Confirm(since)),
            (EndState::Confirming(since), _) => Some(ReadDemand::Confirm(since)),
            (_, Some(wait)) if self.is_fetching() => Some(ReadDemand::Confirm(wait.get_start())),
            _ if timeline.is_rewinding() && self.flood.confirmed_at().is_none() => {
                Some(ReadDemand::Confirm(timeline.started_at()))
            }
            _ if let Some(first) = timeline
                .find_restart(now.instant)
                .filter(|_| timeline.is_lossless()) =>
            {
                Some(ReadDemand::Confirm(first.seen_at))
            }
            _ => needs_poll.then_some(ReadDemand::Poll),
        }
    }

    /// Returns whether the session may yet get video that follows its position and precedes the live feed.
    pub fn may_supply_video(&self, now: Now, timeline: &Timeline) -> bool {
        let Some(next) = timeline.next_position().filter(|_| timeline.is_lossless()) else {
            return !timeline.playback().is_player()
                && !is_running(timeline, now)
                && self.flood.is_catching_up(now.instant);
        };
        !self.has_ended()
            && self.find_tail(timeline).map_or_else(
                || {
                    self.is_fetching()
                        || timeline.is_rewinding()
                        || self.flood.has_missed_headers(timeline)
                        || self.catalog.has_video_from(next)
                },
                Hole::may_be_filled,
            )
    }

    /// Passes the time before a new broadcast. A lossless session does so only if neither the live feed nor the records
    /// show video in it. The records that close the previous broadcast come seconds later, so they are checked at the end.
    pub fn pass_pause(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        control: &ChannelControl,
    ) -> bool {
        let now = context.now.instant;
        let Some((start, first)) = timeline.next_position().zip(timeline.find_restart(now)) else {
            return false;
        };
        let is_stated = timeline.is_resumption(&first.header)
            || (timeline.last_header())
                .is_none_or(|last| self.catalog.is_closed_before(last, start));
        if timeline.is_lossless() && !self.may_pass_pause(context, timeline, control, is_stated) {
            return false;
        }
        let end = first.position;
        let reason = match is_stated {
            true => GapReason::Restart,
            false => GapReason::Unknown,
        };
        self.record_pause(context, timeline, start..end, reason);
        timeline.skip_pause(end, reason, context.events);
        true
    }

    /// Remembers a `restart` gap over `positions` for the check. A player claims nothing about what it skips.
    fn record_pause(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        positions: Range<Position>,
        reason: GapReason,
    ) {
        if reason == GapReason::Restart
            && timeline.has_started()
            && !timeline.playback().is_player()
        {
            let first_sequence = positions.start.sequence + u64::from(positions.start.part > 0);
            self.pauses
                .add_pause(context, first_sequence..positions.end.sequence);
        }
    }

    /// Returns whether the archive need not be asked for the time before the next broadcast. The end of the playing one
    /// `is_stated` by its signer, or unknown.
    fn may_pass_pause(
        &self,
        context: &Context,
        timeline: &Timeline,
        control: &ChannelControl,
        is_stated: bool,
    ) -> bool {
        let now = context.now.instant;
        let Some((start, first)) = (timeline.next_position().zip(timeline.find_restart(now)))
            .filter(|_| !self.flood.is_catching_up(now))
            .filter(|(start, first)| !self.catalog.has_video(*start..first.position))
        else {
            return false;
        };
        let (end, unix_seconds) = (first.position, context.estimate_unix_ms() / 1000);
        let is_observed = (self.flood.interrupted_at())
            .is_none_or(|instant| unix_seconds < start.sequence + (now - instant).as_secs());
        let is_read = self.flood.confirmed_at().is_some() && self.flood.is_current();
        // A run that does not link to its predecessor may yet upload that one's spool.
        let has_open_predecessor =
            timeline.has_released() && timeline.last_header().is_none_or(|last| !last.flags.is_end);
        let mut statuses = self
            .catalog
            .list_statuses(start.sequence..end.sequence, control, unix_seconds)
            .into_iter();
        // A primary that has only just supplied its backlog is about to state the rest.
        let is_behind = timeline.playback() == Playback::Lossless
            && !timeline.is_rewinding()
            && now - first.seen_at >= UPLOAD_TIMEOUT;
        timeline.is_successor(&first.header) && (is_stated || !is_behind)
            || is_stated
                && statuses.all(|status| match status {
                    SegmentStatus::NotPublished if is_read => true,
                    SegmentStatus::Revoked => is_observed,
                    _ => is_observed && !has_open_predecessor,
                })
    }

    /// Returns the next saved part if it is due, after passing the holes before it. `gate` or a read quorum must
    /// allow its key.
    pub fn poll_part(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        control: &ChannelControl,
        gate: &KeyGate,
    ) -> Option<SavedPart> {
        let now = context.now;
        while let Source::Archive(archive) = &mut self.source
            && let Some(hole) = archive.poll_hole(now, timeline.get_first_missing()?, context.pool)
            && !timeline.holds_next_part()
            && self.react_to_hole(context, timeline, hole)
        {}
        let needs_quorum = needs_quorum(context, timeline);
        let archive = self.source.get_archive_mut()?;
        let saved = archive.peek_part()?;
        let is_allowed = gate.allows_saved_key(&saved.part.header.delegation)
            || saved.is_from_identity && gate.has_records();
        if !(is_allowed || needs_quorum && archive.has_read_quorum()) {
            if needs_quorum {
                archive.request_quorum(now, Instant::default(), context.pool);
            }
            if !timeline.holds_next_part() && self.skip_withheld(context, timeline, gate) {
                self.source.get_archive_mut()?.discard_parts();
            }
            return None;
        }
        if !timeline.is_due(now.instant, &saved.part.header) {
            return None;
        }
        let saved = archive.take_part()?;
        let is_next = Some(saved.part.header.position) >= timeline.next_position();
        timeline.renditions.observe_part(&saved.part, is_next);
        let is_current = is_next && timeline.renditions.has_init(&saved.part);
        if is_current {
            timeline.renditions.apply_switch(now.instant, &saved.part);
        }
        let renditions = timeline.renditions.get_saved_selection();
        // The rendition or the manifest has changed, so the segments that were read ahead are of no use.
        if is_current && !saved.part.renditions().is_superset(renditions) {
            self.restart_fetch(context, timeline, control);
            return None;
        }
        archive.set_renditions(renditions);
        self.wait.take_if(|_| is_next);
        Some(saved)
    }

    /// Waits for `gate` to allow the key of a rewind's next segment. Returns whether the gap timeout has skipped that.
    pub fn skip_withheld(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        gate: &KeyGate,
    ) -> bool {
        let is_withheld = timeline.is_rewinding() && gate.is_overdue();
        let Some(next) = timeline.next_position().filter(|_| is_withheld) else {
            return false;
        };
        let now = context.now.instant;
        self.withheld.take_if(|(position, _)| *position != next);
        let (position, since) = self.withheld.get_or_insert((next, now));
        if now - *since < context.pool.config.gap_timeout {
            return false;
        }
        *position = Position::new(next.sequence + 1, 0);
        self.ending.record_uncertain_gap();
        timeline.skip_hole(*position, GapReason::Unknown, context.events);
        timeline.window.discard_before(*position);
        if let Some(end) = self.catalog.find_signed_end(*position) {
            timeline.pass_end(end.serial, context.events);
        }
        true
    }

    /// Applies the table to `hole`, and returns whether the session has passed it.
    fn react_to_hole(
        &mut self,
        context: &mut Context,
        timeline: &mut Timeline,
        hole: Hole,
    ) -> bool {
        let Source::Archive(archive) = &self.source else {
            return false;
        };
        let (now, fetcher) = (context.now.instant, archive.fetcher());
        let (mut hole, needs_quorum) = (
            hole.limit_by(&self.catalog, timeline),
            needs_quorum(context, timeline),
        );
        // A read tells nothing about the shows that began after it.
        if needs_quorum
            && hole.reason == MissingReason::NeverPublished
            && hole.start.part == 0
            && archive.has_read_quorum()
            && !archive.has_quorum_since(compute_end_time(context, hole))
        {
            hole.reason = MissingReason::Unconfirmed;
        }
        // After a revocation, a broadcast links to nothing. Only its record tells whether its show began earlier.
        if needs_quorum
            && matches!(
                hole.reason,
                MissingReason::NeverPublished | MissingReason::BeyondHead
            )
            && self
                .catalog
                .lacks_record_after_revocation(hole.start, context.estimate_unix_ms() / 1000)
        {
            hole.reason = MissingReason::Unclosed;
        }
        let output = match timeline.playback() {
            _ if timeline.is_rewinding() => OutputKind::Rewind,
            Playback::Lossless => OutputKind::File,
            _ => OutputKind::Pipe,
        };
        let reaction = select_reaction(Some(hole.reason), output);
        let signed_end =
            (self.catalog.find_signed_end(hole.end).map(|end| end.serial)).or(hole.end_serial);
        let is_after_end = timeline.last_header().is_some_and(|last| last.flags.is_end);
        let is_followed = signed_end.is_some()
            || self.catalog.find_raid_after(hole.start).is_some()
            || fetcher.has_playable_after(hole.end.sequence - 1)
            || self.catalog.find_published(hole.end).is_some()
            || matches!(
                hole.reason,
                MissingReason::Forked | MissingReason::Superseded
            )
            || hole.reason == MissingReason::Expired && !is_after_end;
        let restarted_at = timeline
            .released_at()
            .max(self.flood.interrupted_at().unwrap_or_default());
        let max_timeout = context.pool.config.gap_timeout;
        let timeout = is_followed.then(|| match reaction.wait {
            None => Duration::ZERO,
            Some(_) => wait::compute_timeout(
                hole,
                &Circumstances {
                    catalog: &self.catalog,
                    unix_seconds: context.estimate_unix_ms() / 1000,
                    has_silent_holder: fetcher.is_busy(now)
                        || fetcher.lacks_holder_entries()
                        || !fetcher.list_silent_relays().is_empty(),
                    has_backlog: fetcher.is_counted_beyond(hole.start.sequence),
                    is_rewinding: timeline.is_rewinding(),
                    is_file: timeline.playback() == Playback::Lossless,
                    max_timeout,
                },
            ),
        });
        let wait = Wait::update(
            self.wait.as_deref().copied(),
            now,
            restarted_at,
            hole,
            timeout,
        );
        // Retention takes a sequence off the awaited hole each second, which must not restart the wait for the rest.
        let is_expired_prefix = hole.reason == MissingReason::Expired
            && (self.wait.as_ref()).is_some_and(|previous| previous.hole.end > hole.end);
        if !is_expired_prefix {
            self.wait = Some(Box::new(wait));
        }
        let may_get_vouch = hole.reason == MissingReason::Revoked
            && (self.revoked_at).is_some_and(|instant| now - instant < VOUCH_TIMEOUT);
        // The record of an open broadcast may count none of the video at which a rewind starts.
        if hole.reason == MissingReason::Revoked
            && (timeline.is_rewinding() || self.catalog.has_video(hole.start..hole.end))
        {
            timeline.record_revoked_key();
        }
        if !wait.is_over(now, max_timeout) || may_get_vouch {
            if !wait.is_blocking() {
                timeline.declare_skips(context.events);
            }
            return false;
        }
        if hole.reason.is_failure() {
            self.ending.record_uncertain_gap();
        }
        let reason = match reaction.action {
            // The branch that won has ended, so the output lacks nothing.
            Action::Gap if hole.reason == MissingReason::Superseded && is_after_end => {
                GapReason::Restart
            }
            Action::Gap => wait::get_gap_reason(hole, &self.catalog),
            Action::Play | Action::Skip | Action::Exit => GapReason::Restart,
        };
        if !needs_quorum && hole.reason != MissingReason::Superseded {
            self.record_pause(context, timeline, hole.start..hole.end, reason);
        }
        timeline.skip_hole(hole.end, reason, context.events);
        if let Some(serial) = signed_end {
            timeline.pass_end(serial, context.events);
        }
        true
    }

    /// Returns why the archive does not supply the next segment in time.
    pub fn find_stall_reason(&self, now: Instant, timeline: &Timeline) -> Option<StallReason> {
        if (self.withheld).is_some_and(|(position, _)| Some(position) == timeline.next_position()) {
            return Some(StallReason::Unconfirmed);
        }
        let fetcher = self.source.get_archive()?.fetcher();
        let hole = (self.wait.as_ref().map(|wait| wait.hole))
            .filter(|hole| Some(hole.start) == timeline.next_position());
        // A relay also says that it is busy while its parts queue on the viewer's own link.
        let is_receiving = (fetcher.received_at()).is_some_and(|time| now - time < REPLY_TIMEOUT);
        match hole.map(|hole| hole.reason) {
            None if is_receiving => Some(StallReason::SlowConnection),
            Some(MissingReason::UnconfirmedKey) => Some(StallReason::Unconfirmed),
            _ if fetcher.is_busy(now) => Some(StallReason::RelaysBusy),
            Some(MissingReason::Unconfirmed | MissingReason::Unreachable)
                if !fetcher.list_silent_relays().is_empty() =>
            {
                Some(StallReason::HoldersUnreachable)
            }
            Some(MissingReason::Unconfirmed) => Some(StallReason::Unconfirmed),
            _ => (self.wait.as_ref())
                .is_some_and(|wait| hole.is_some() && wait.is_blocking())
                .then_some(StallReason::Delayed),
        }
    }
}

/// Returns whether an unknown range or an end needs the registrars. A session that follows the live feed or a raid has
/// many others beside it, and is not cut off from the publisher.
fn needs_quorum(context: &Context, timeline: &Timeline) -> bool {
    timeline.is_rewinding()
        && !timeline.playback().is_player()
        && !timeline.is_after_raid()
        && !context.pool.config.is_pinned
}

/// Returns the earliest time at which the sequences of `hole` can have been over, or the present.
fn compute_end_time(context: &Context, hole: Hole) -> Instant {
    let age_seconds = (context.estimate_unix_ms() / 1000).saturating_sub(hole.end.sequence);
    context.now.instant - Duration::from_secs(age_seconds + CLOCK_ERROR_SECONDS)
}

fn report_shows(context: &mut Context) {
    if context.pool.config.playback == Playback::Reported {
        context.events.push(ViewerEvent::Shows);
    }
}
