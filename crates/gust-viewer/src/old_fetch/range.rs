//! Drives the stages of a fetch, and decides when the sequence at the cursor is final.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelControl, ControlRecord, Part, Rejection, RelayId, RenditionSet,
    SAVED_DOMAIN_COUNT,
};
use gust_wire::{ArchiveMessage, ConnectionId, Contact, Input, Instant, Now, Outbox, SegmentId};

use super::confirmation::ReleaseHistory;
use super::download::{BUSY_TIMEOUT, Downloads, Urgency};
use super::locator::Locator;
use super::missing::Evidence;
use super::search::{Holder, POLL_INTERVAL, RESPONSE_TIMEOUT, Search};
use super::types::{
    Bound, FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason,
};
use super::window::{LIVE_SEQUENCE_COUNT, Window};

/// How long a silent relay can delay the wide search, or the first segment.
const SEARCH_DELAY: Duration = Duration::from_secs(1);
/// How long a sequence that has a segment waits for further branches. A relay can send a false
/// claim's first parts just often enough to avoid its own timeout, and a fetch is promised in 10 s.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(7);

/// Fetches one range over connections of its own, in an [`Outbox`] that it may share.
#[derive(Debug)]
pub struct RangeFetcher {
    search: Search,
    downloads: Downloads,
    window: Window,
    /// Present until the bounds are resolved. Meanwhile the window holds the probed sequence.
    locator: Option<Locator>,
    sequences: RangeInclusive<u64>,
    /// The item that precedes those of the range.
    earlier_run: Option<MissingRange>,
    history: ReleaseHistory,
    silent_relays: Vec<Advertisement>,
    /// The cursor at which the relays were last asked again for records and vouches.
    refreshed_sequence: Option<u64>,
    /// The locator has used up the time for retries.
    is_retry_exhausted: bool,
    started_at: Now,
    /// When the fetch began to wait for the sequence at the cursor.
    waiting_since: Instant,
    /// When it last released a segment or received a new part.
    released_at: Instant,
    /// When most holders, or the client's link, were last busy.
    busy_at: Instant,
    /// The wait for further branches of the sequence at the cursor has timed out.
    is_rival_wait_over: bool,
    /// That sequence is unreachable so far, and the relays are polled for it.
    is_retrying: bool,
    /// Until then, the relays are polled for a segment that is absent or partial.
    upload_deadline: Instant,
    next_tick_at: Option<Instant>,
    received_at: Option<Instant>,
}

impl RangeFetcher {
    /// Starts the fetch that `config` describes.
    pub fn new(now: Now, config: FetchConfig, seed: u64, outbox: &mut Outbox) -> Self {
        let sequences = match config.bounds {
            Some(_) => Locator::FIRST_PROBE..=Locator::FIRST_PROBE,
            None => config.sequences.clone(),
        };
        let mut fetcher = Self {
            downloads: Downloads::new(&config),
            window: Window::new(&sequences),
            locator: config.bounds.map(Locator::new),
            sequences,
            earlier_run: None,
            history: ReleaseHistory::default(),
            silent_relays: Vec::new(),
            refreshed_sequence: None,
            is_retry_exhausted: false,
            search: Search::new(now.instant, config, seed),
            started_at: now,
            waiting_since: now.instant,
            released_at: now.instant,
            busy_at: now.instant,
            is_rival_wait_over: false,
            is_retrying: false,
            upload_deadline: now.instant,
            next_tick_at: None,
            received_at: None,
        };
        fetcher.update_requests(now.instant, outbox);
        fetcher
    }

    /// Returns whether every sequence of the range has been released.
    pub fn is_finished(&self) -> bool {
        self.window.get_remaining().is_empty()
    }

    /// Returns whether most relays that hold segments have recently said that they are busy.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.search.answers().is_overloaded(now)
    }

    /// Returns the initial range, once its bounds are resolved.
    pub fn sequences(&self) -> Option<RangeInclusive<u64>> {
        self.locator.is_none().then(|| self.sequences.clone())
    }

    /// Returns whether a released segment may be revoked, because no synchronized relay has sent the records.
    pub fn lacks_records(&self) -> bool {
        self.history.has_revocable_segment() && !self.has_records()
    }

    /// Returns whether a synchronized relay has answered the latest request for the channel's records.
    pub(crate) fn has_records(&self) -> bool {
        self.search.answers().has_records()
    }

    /// Returns whether a revocation or proof has arrived after a segment that it may concern. A new fetch
    /// with [`FetchConfig::records`] judges those again.
    pub fn is_outdated(&self) -> bool {
        self.history.is_outdated(self.control())
    }

    /// Returns the revocation floor and conflict proof that the relays reported.
    pub fn control(&self) -> &ChannelControl {
        self.search.control()
    }

    /// Returns the relays that had not answered for the latest item that was missing or unconfirmed.
    pub fn silent_relays(&self) -> &[Advertisement] {
        &self.silent_relays
    }

    /// Returns how many relays have said that they do not carry the channel.
    pub fn count_blocking_relays(&self) -> usize {
        self.search.answers().count_blocking()
    }

    /// Returns the roster entry of a relay that has answered.
    pub fn find_advertisement(&self, id: RelayId) -> Option<&Advertisement> {
        let mut relays = self.search.holders().iter().flat_map(Holder::relay);
        relays.find(|relay| relay.id() == id)
    }

    /// Returns the next item in order. Requests stop once a window of segments is waiting here.
    pub fn poll_item(&mut self, now: Now, outbox: &mut Outbox) -> Option<FetchItem> {
        while !self.is_finished() && self.is_decided(now.instant) {
            let mut item = None;
            match self.locator {
                Some(_) => self.finish_probe(now.instant, outbox),
                None => item = self.take_item(now.instant, outbox),
            }
            self.update_requests(now.instant, outbox);
            if item.is_some() || self.is_retrying {
                return item;
            }
        }
        None
    }

    /// Returns the next relay that sent something invalid. Each is reported once.
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.search.poll_rejection()
    }

    /// Asks only for `renditions` from now on. A fetch starts with all, which a recording needs.
    pub fn set_renditions(&mut self, renditions: RenditionSet) {
        self.downloads.set_renditions(renditions);
    }

    /// Polls the relays until `deadline` for segments that are absent or partial, because the
    /// publisher is expected to upload them.
    pub fn set_upload_deadline(&mut self, deadline: Instant) {
        self.upload_deadline = deadline;
    }

    /// Also asks the relays of `contacts`, if none so far has supplied or lists the next sequence.
    pub fn add_bootstrap(&mut self, now: Now, outbox: &mut Outbox, contacts: Vec<Contact>) {
        let cursor = self.window.cursor();
        if !self.is_finished()
            && self.window.find_next_sequence(&self.search, cursor) != Some(cursor)
        {
            for contact in contacts {
                self.search.add_bootstrap(now.instant, outbox, contact);
            }
            self.update_requests(now.instant, outbox);
        }
    }

    /// Stops waiting for the relays that have yet to answer. Listed segments are still retrieved.
    pub fn settle_search(&mut self) {
        self.search.settle();
    }

    /// Applies the records that a viewer already has, which the first relays to answer may withhold.
    pub(crate) fn add_records(&mut self, outbox: &mut Outbox, control: &ChannelControl) {
        for record in control.to_records() {
            // Only a record that was restored from another network fails.
            let _ = self.search.add_record(outbox, record);
        }
    }

    /// Returns whether the next sequence cannot be saved unless a relay that answers holds it.
    pub(crate) fn is_conclusive(&self, now: Instant) -> bool {
        (self.search.answers()).is_conclusive(now, self.window.cursor())
    }

    /// Returns the first sequence of the gap at the cursor that relays hold and do not serve because they block
    /// the channel, and whether no other relay may hold any of the gap.
    pub(crate) fn find_blocked_sequence(&self) -> Option<(u64, bool)> {
        let answers = Some(self.search.answers()).filter(|answers| answers.count_blocking() > 0)?;
        let sequences = self.window.cursor()..=self.window.find_gap_end(&self.search);
        let sequence = answers.find_blocked_sequence(sequences.clone())?;
        Some((sequence, answers.is_blocked_by_all_holders(sequences)))
    }

    /// Returns whether the gap at the cursor holds no saved broadcast that a wait could reveal.
    pub(crate) fn excludes_broadcast(&self, now: Instant) -> bool {
        let sequences = self.window.cursor()..=self.window.find_gap_end(&self.search);
        self.search.answers().excludes_broadcast(now, sequences)
    }

    /// Returns the first header of the retrieved segment that follows the next sequence.
    pub(crate) fn find_successor(&self) -> Option<&gust_log::SignedHeader> {
        self.collect_evidence().next
    }

    /// Raises the end of the range to `last_sequence`.
    pub fn extend_to(&mut self, now: Now, outbox: &mut Outbox, last_sequence: u64) {
        if self.is_finished() {
            self.move_cursor(now.instant, self.window.cursor());
        }
        self.window.extend_to(last_sequence);
        self.update_requests(now.instant, outbox);
    }

    /// Omits the unreleased sequences below `sequence`.
    pub fn skip_to(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        if sequence > self.window.cursor() {
            self.move_cursor(now.instant, sequence);
            self.update_requests(now.instant, outbox);
        }
    }

    /// Searches again from `sequence`, which may have been released. Unlike a new fetch, it keeps
    /// the connections, the storage order and the record of which relays misbehaved.
    pub fn retry_from(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        self.move_cursor(now.instant, sequence);
        self.window.set_previous(None);
        if !self.is_finished() {
            self.search.restart(now.instant, outbox);
        }
        self.update_requests(now.instant, outbox);
    }

    /// Closes every connection and ends the fetch.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.window.move_cursor(u64::MAX);
        self.next_tick_at = None;
        self.search.close(outbox);
    }

    /// Processes input on a connection that the fetcher opened, and ignores any other.
    pub fn handle_input(&mut self, now: Now, outbox: &mut Outbox, input: Input) {
        let now = now.instant;
        self.downloads.record_message(input.connection());
        match self.search.handle_input(now, outbox, input) {
            Some((index, ArchiveMessage::Data { request, part })) => {
                match self.handle_part(now, outbox, index, request, part) {
                    Ok(false) => return,
                    Ok(true) => {}
                    Err(rejection) => self.search.ban_holder(outbox, index, rejection),
                }
            }
            Some((index, ArchiveMessage::Sent { token })) => {
                return self
                    .search
                    .send_message(outbox, index, ArchiveMessage::Received { token });
            }
            Some((index, ArchiveMessage::NotHeld { request })) => {
                self.downloads
                    .handle_refusal(now, &mut self.search, index, request)
            }
            _ if !self.search.has_changed() => return,
            _ => {}
        }
        self.update_requests(now, outbox);
    }

    /// See [`gust_wire::Node::handle_partial_frame`].
    pub fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, byte_count: usize) {
        (self.downloads).record_bytes(now.instant, connection, byte_count);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox) {
        let now = now.instant;
        let Some(due_at) = self.next_tick_at.take_if(|due_at| *due_at <= now) else {
            return;
        };
        let is_late = self.excuse_own_delay(now, due_at);
        let is_link_saturated = self.downloads.update_link(now, &mut self.search, outbox);
        if self.is_busy(now) || is_link_saturated {
            self.busy_at = now;
        }
        self.search
            .handle_timeout(now, outbox, is_late || is_link_saturated);
        self.window.invalidate_requests();
        self.enforce_rival_timeout(now, outbox);
        self.update_requests(now, outbox);
    }

    /// Returns when a requested part last arrived.
    pub(crate) fn received_at(&self) -> Option<Instant> {
        self.received_at
    }

    /// Returns the needed bytes a second of all downloads together, once for each measurement.
    pub(crate) fn take_download_rate(&mut self) -> Option<u64> {
        self.downloads.throughput.take_rate()
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick_at
    }

    /// Returns whether the downloads outpace the stream, and include a playable segment of `sequence`.
    pub(crate) fn is_supplying(&self, now: Instant, sequence: u64) -> bool {
        self.downloads.is_faster_than_stream(now)
            && (self.window.has_playable_branch(&self.search, sequence)
                || self.is_playable_pending(sequence, |id| self.downloads.is_pending(id)))
    }

    /// Sends every request that the current state calls for.
    fn update_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        self.update_listed_range();
        // Input that waited out the client's own pause may come before the overdue tick.
        if self
            .next_tick_at
            .is_some_and(|due_at| now >= due_at + SEARCH_DELAY)
        {
            return;
        }
        self.downloads.update_holders(now, &mut self.search, outbox);
        self.downloads
            .cancel_unneeded(&mut self.search, outbox, |id| self.window.needs_segment(id));
        if self.search.take_change() {
            self.window.invalidate_requests();
        }
        let mut needs_polling = false;
        if !self.is_finished() {
            let urgency = if self.is_rival_wait_over {
                Urgency::LastChance
            } else {
                Urgency::Next
            };
            let stages = (&mut self.search, &mut self.downloads, &mut *outbox);
            self.window
                .request_segments(now, stages, urgency, now < self.upload_deadline);
            self.search.send_requests(now, outbox);
            if !self.search.is_wide() && self.needs_wide_search(now) {
                self.search.widen();
                self.search.send_requests(now, outbox);
            }
            needs_polling = self.needs_polling(now);
            if self.needs_new_search(now) && !self.is_awaiting_publisher(now) {
                self.search.restart(now, outbox);
            } else if needs_polling {
                self.search.poll_holders(now, outbox);
            }
        }
        let interval = match self.downloads.is_empty() {
            false => Some(POLL_INTERVAL / 4),
            true => {
                (needs_polling || self.search.answers().is_searching()).then_some(POLL_INTERVAL / 2)
            }
        };
        self.next_tick_at = interval.map(|interval| self.next_tick_at.unwrap_or(now + interval));
    }

    /// Verifies one part, and returns whether it completed a segment.
    fn handle_part(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        index: usize,
        request: u32,
        part: Part,
    ) -> Result<bool, Rejection> {
        let part = self
            .downloads
            .handle_part(now, index, request, part, |id| {
                self.window.needs_segment(id)
            })?;
        let Some((part, relay)) =
            part.zip(self.search.holders()[index].relay().map(|relay| relay.id()))
        else {
            return Ok(false);
        };
        self.received_at = Some(now);
        let is_complete = part.parts.is_some();
        self.search.record_part(now, index, is_complete);
        // A proxy sends the parts of all holders through one queue. One that withholds fails once the
        // others have delivered the window.
        self.downloads
            .extend_timeouts_of(now, &self.search.list_queued_with(index));
        self.search.add_record(
            outbox,
            ControlRecord::Delegation(part.header.delegation.clone()),
        )?;
        let (sequence, part_count) = (part.id.sequence, self.window.count_parts(part.id.sequence));
        if let Some(proof) = self.window.insert_part(part, relay) {
            self.search
                .add_record(outbox, ControlRecord::Conflict(proof))?;
        }
        if self.window.count_parts(sequence) > part_count {
            self.downloads.record_needed_part();
            self.released_at = now;
        }
        Ok(is_complete)
    }

    fn update_listed_range(&mut self) {
        self.search.set_sequences(match self.locator {
            Some(_) => Locator::get_page(self.window.cursor()),
            None => self.window.get_remaining(),
        });
    }

    /// Passes the probed sequence to the locator, unless its absence is uncertain and may be retried.
    fn finish_probe(&mut self, now: Instant, outbox: &mut Outbox) {
        let cursor = self.window.cursor();
        let is_uncertain = match self.search.config().has_show_bound() {
            true => {
                self.window.get_branches(cursor).is_empty()
                    && !self.window.has_quorum(&self.search, cursor)
                    && !(self.locator.as_ref())
                        .is_some_and(|locator| locator.is_blocked_run(&self.window, &self.search))
            }
            false => self
                .search
                .holders()
                .iter()
                .all(|holder| holder.relay().is_none()),
        };
        self.is_retrying = is_uncertain && now < self.compute_retry_deadline(now);
        let Some(locator) = self.locator.as_mut().filter(|_| !self.is_retrying) else {
            return;
        };
        let sequences = match locator.handle_probe(self.started_at, &self.window, &self.search) {
            ControlFlow::Continue(sequence) => sequence..=sequence,
            ControlFlow::Break(sequences) => {
                let starts_with_show =
                    matches!(self.search.config().bounds, Some([Bound::LastBroadcast, _]));
                self.earlier_run = locator.earlier_run.filter(|_| starts_with_show);
                (self.locator, self.sequences) = (None, sequences.clone());
                sequences
            }
        };
        self.is_retry_exhausted |= is_uncertain;
        (self.window, self.released_at) = (Window::new(&sequences), now);
        self.move_cursor(now, *sequences.start());
        if !self.is_finished() {
            self.search.restart(now, outbox);
        }
    }

    fn move_cursor(&mut self, now: Instant, sequence: u64) {
        self.window.move_cursor(sequence);
        self.update_listed_range();
        self.search.remove_passed_statements();
        (
            self.waiting_since,
            self.is_rival_wait_over,
            self.is_retrying,
        ) = (now, false, false);
    }

    /// Removes the item at the cursor, unless it is unreachable and may still be retried.
    fn take_item(&mut self, now: Instant, outbox: &mut Outbox) -> Option<FetchItem> {
        if let Some(range) = self.earlier_run.take() {
            return Some(FetchItem::Missing(range));
        }
        let cursor = self.window.cursor();
        let mut segment = self.window.choose_branch(&self.search);
        if let Some(segment) = segment.as_mut().filter(|segment| !segment.is_sealed) {
            segment.is_sealed = self.is_sealed_by_link(now, segment);
        }
        let missing = match &segment {
            None => Some(self.explain_gap(now)),
            Some(segment) => self.find_defect(now, segment).map(|reason| MissingRange {
                first_sequence: cursor,
                last_sequence: cursor,
                reason,
            }),
        };
        let last_sequence = missing.map_or(cursor, |range| range.last_sequence);
        let mut needs_retry =
            missing.is_some_and(|range| range.reason == MissingReason::Unreachable);
        if self.search.config().requires_confirmation && !needs_retry {
            let is_last = last_sequence == *self.window.get_remaining().end();
            let mut awaits_vouch = false;
            if let Some(segment) = segment.as_mut().filter(|_| missing.is_none()) {
                segment.is_disputed |= segment.may_replace_revoked();
                segment.is_unconfirmed =
                    !segment.is_from_identity() && !self.window.has_quorum(&self.search, cursor);
                (needs_retry, awaits_vouch) =
                    (segment.is_unconfirmed, self.awaits_vouch(now, segment));
                self.history.record_segment(segment, self.search.control());
            }
            if needs_retry {
                self.search.widen();
            } else if (is_last || awaits_vouch)
                && self.refreshed_sequence.replace(cursor) != Some(cursor)
            {
                (self.waiting_since, self.is_rival_wait_over) = (now, false);
                self.search.restart(now, outbox);
                return None;
            }
            needs_retry |= awaits_vouch || is_last && self.lacks_records();
        }
        self.is_retrying = needs_retry && now < self.compute_retry_deadline(now);
        if self.is_retrying {
            return None;
        }
        if missing.is_some() || needs_retry {
            self.silent_relays = self.search.answers().list_silent(cursor..=last_sequence);
        }
        if let Some(segment) = segment.as_ref().filter(|segment| !segment.is_revoked) {
            self.window
                .set_previous(Some(segment.last_header().clone()));
        }
        self.move_cursor(now, last_sequence + 1);
        if let Some(range) = missing {
            return Some(FetchItem::Missing(range));
        }
        if !needs_retry {
            self.released_at = now;
        }
        segment.map(FetchItem::Segment)
    }

    /// Returns whether `segment` is so new that the vouch of its publisher may have missed the listings.
    fn awaits_vouch(&self, now: Instant, segment: &FetchedSegment) -> bool {
        segment.has_automatic_key()
            && segment.voucher_serial.is_none()
            && segment.id.sequence + LIVE_SEQUENCE_COUNT >= self.estimate_start_sequence()
            && (self.refreshed_sequence != Some(segment.id.sequence)
                || now < self.waiting_since + 3 * POLL_INTERVAL)
    }

    /// Returns the time at which the fetch began, by the relays' clocks.
    fn estimate_start_sequence(&self) -> u64 {
        self.search.answers().estimate_sequence(self.started_at).1
    }

    /// Relays that say they are busy are waited for longer than silent ones.
    fn compute_retry_deadline(&self, now: Instant) -> Instant {
        let duration = self.search.config().retry_duration;
        let busy_deadline = self.released_at + BUSY_TIMEOUT.max(duration * 20);
        if self.is_retry_exhausted || self.search.answers().is_proxy_blocking() {
            self.released_at
        } else if self.is_busy(now) {
            busy_deadline
        } else {
            busy_deadline.min(self.released_at.max(self.busy_at) + duration)
        }
    }

    /// Version 0.4.0, whose keys have no added fields, saved fragments without a seal. One ends where the
    /// next broadcast links to it, if every home has answered and no relay knows of more.
    fn is_sealed_by_link(&self, now: Instant, fragment: &FetchedSegment) -> bool {
        let (judge, last) = (self.window.get_judge(&self.search), fragment.last_header());
        let links_to_end = |next: &FetchedSegment| {
            let header = next.first_header();
            judge.has_valid_prefix(next)
                && header.is_broadcast_start()
                && header.previous == Some(last.link())
                && [last, header]
                    .iter()
                    .all(|header| header.delegation.added_fields().is_empty())
        };
        self.search.config().requires_confirmation
            && !fragment.has_unsupplied_claim
            && self
                .window
                .get_successors(&self.search)
                .iter()
                .any(links_to_end)
            && self.search.answers().has_every_home()
            && self.find_defect(now, fragment) == Some(MissingReason::Partial)
    }

    /// Returns why a recording cannot take `segment`, the best of the sequence at the cursor.
    fn find_defect(&self, now: Instant, segment: &FetchedSegment) -> Option<MissingReason> {
        if self.search.config().mode != FetchMode::Recording
            || segment.is_sealed
            || !segment.rivals.is_empty()
        {
            return None;
        }
        let (judge, last) = (self.window.get_judge(&self.search), segment.last_header());
        let shows_more_parts = |next: &FetchedSegment| {
            let header = next.first_header();
            judge.has_valid_prefix(next)
                && header.broadcast == last.broadcast
                && header.previous != Some(last.link())
        };
        let has_more_parts = self
            .window
            .get_successors(&self.search)
            .iter()
            .any(shows_more_parts)
            || judge.find_voucher(segment.id.sequence) > segment.voucher_serial;
        let sequence = segment.id.sequence;
        Some(if has_more_parts && self.is_unsaved_tail(now, sequence) {
            MissingReason::NotStored
        } else if has_more_parts
            || !self.window.has_quorum(&self.search, sequence)
            || !self.search.answers().has_tail_witnesses(sequence)
        {
            MissingReason::Unreachable
        } else {
            MissingReason::Partial
        })
    }

    fn explain_gap(&self, now: Instant) -> MissingRange {
        let last_sequence = self.window.find_gap_end(&self.search);
        let evidence = self.collect_evidence();
        let mut range = evidence.explain_range(self.window.cursor(), last_sequence);
        if range.reason == MissingReason::Unreachable
            && (evidence.is_abandoned() || self.is_unsaved_tail(now, range.last_sequence))
        {
            range.reason = MissingReason::NotStored;
        }
        range
    }

    /// A publisher that was killed or revoked may never upload what it signed last. That must not make
    /// the video around it unavailable. A range without a show bound omits only the few sequences up to
    /// `sequence` that were in transit, once the next broadcast has had time to upload them.
    fn is_unsaved_tail(&self, now: Instant, sequence: u64) -> bool {
        let (config, evidence) = (self.search.config(), self.collect_evidence());
        let upload_sequence = evidence
            .next
            .map_or(sequence, |next| next.position.sequence);
        let clock_sequence =
            self.estimate_start_sequence() + (now - self.started_at.instant).as_secs();
        let is_lost_in_transit = config.requires_confirmation
            && sequence - self.window.cursor() < LIVE_SEQUENCE_COUNT
            && upload_sequence + 2 * LIVE_SEQUENCE_COUNT <= clock_sequence;
        (config.has_show_bound() || is_lost_in_transit) && evidence.is_unsaved_tail(sequence)
    }

    fn collect_evidence(&self) -> Evidence<'_> {
        let start_sequence = self
            .search
            .answers()
            .estimate_first_unsaved(self.started_at);
        self.window.collect_evidence(&self.search, start_sequence)
    }

    fn is_decided(&self, now: Instant) -> bool {
        let is_search_over = if self.is_cursor_playable() && !self.may_have_remote_branch() {
            self.has_current_records(now)
        } else {
            self.search.is_wide()
                && self.search.is_settled()
                && !self.needs_new_search(now)
                && !self.is_awaiting_publisher(now)
        };
        (is_search_over || self.is_rival_wait_over)
            && self
                .window
                .list_awaited(
                    &self.search,
                    !self.is_rival_wait_over && self.locator.is_none(),
                )
                .is_empty()
    }

    /// Malicious relays may answer first, with a thief's segment and no revocation or proof.
    fn has_current_records(&self, now: Instant) -> bool {
        let search = &self.search;
        if self.refreshed_sequence == Some(self.window.cursor()) {
            return search.is_settled();
        }
        let is_late = now >= search.start().0 + SEARCH_DELAY;
        let has_quorum = || search.answers().count_synchronized() >= SAVED_DOMAIN_COUNT;
        self.window.has_previous()
            || search.is_settled()
            || match search.config().mode {
                FetchMode::Playback => is_late || has_quorum(),
                _ => has_quorum() && (is_late || !search.answers().is_awaiting_bootstrap()),
            }
    }

    /// After [`RIVAL_TIMEOUT`], drops the relays that delay a sequence which already has a segment,
    /// so that they cannot delay the next one too. Each request gets half of the usual time.
    fn enforce_rival_timeout(&mut self, now: Instant, outbox: &mut Outbox) {
        if now < self.waiting_since + RIVAL_TIMEOUT
            || self.downloads.is_saturated(now)
            || self.is_finished()
            || self.is_retrying
            || self.is_awaiting_publisher(now)
        {
            return;
        }
        let (cursor, expired_at) = (self.window.cursor(), now - RESPONSE_TIMEOUT / 2);
        self.is_rival_wait_over = !self.window.get_branches(cursor).is_empty();
        if self.is_rival_wait_over {
            self.search.fail_unanswered(outbox, expired_at);
        }
        let mut awaited = self
            .window
            .list_awaited(&self.search, !self.is_rival_wait_over);
        awaited.retain(|id| !self.window.get_branches(id.sequence).is_empty());
        for index in self.downloads.list_owing(&awaited, expired_at) {
            let may_have_only_copy = self.search.holders()[index]
                .get_claims(cursor)
                .next()
                .is_some();
            if self.is_rival_wait_over || !may_have_only_copy {
                self.search.fail_holder(outbox, index);
            }
        }
    }

    /// Returns whether the client itself was not reading, in which case no relay is blamed.
    fn excuse_own_delay(&mut self, now: Instant, due_at: Instant) -> bool {
        let is_late = now >= due_at + SEARCH_DELAY;
        if is_late {
            let delay = now - due_at;
            (self.waiting_since, self.released_at) = (now, self.released_at + delay);
            self.downloads.restart_timers(now);
        }
        is_late
    }

    fn is_cursor_playable(&self) -> bool {
        self.window
            .has_playable_branch(&self.search, self.window.cursor())
    }

    fn is_playable_pending(&self, sequence: u64, predicate: impl Fn(SegmentId) -> bool) -> bool {
        let judge = self.window.get_judge(&self.search);
        let mut pending = self.window.list_pending(&self.search, sequence).into_iter();
        pending.any(|id| id.is_complete && judge.is_valid(id) && predicate(id))
    }

    /// Returns whether substitutes may hold a branch that the homes lack. A channel keeps only one
    /// proof, so the proof does not show which sequences or keys forked.
    fn may_have_remote_branch(&self) -> bool {
        self.search.config().mode == FetchMode::Evidence || self.control().proof().is_some()
    }

    /// Returns whether to ask beyond the homes: the next segment is neither here nor arriving, and
    /// the homes have had their time or two of them have answered without it.
    fn needs_wide_search(&self, now: Instant) -> bool {
        let (cursor, (started_at, first_sequence)) = (self.window.cursor(), self.search.start());
        let is_arriving = |id| self.downloads.is_arriving(now, id);
        self.locator.is_some()
            || self.may_have_remote_branch()
            || !self.is_cursor_playable()
                && !self.is_playable_pending(cursor, is_arriving)
                && (now < self.upload_deadline
                    || self.search.is_settled()
                    || now >= started_at.max(self.waiting_since) + SEARCH_DELAY
                    || first_sequence == cursor && self.search.answers().count_settled_homes() >= 2)
    }

    /// Returns whether a segment that the window lacks may yet be stored, or a holder may return. A
    /// download does not end the polling, since the first relay to list a segment may send it slowly.
    fn needs_polling(&self, now: Instant) -> bool {
        let mut sequences = self
            .window
            .get_remaining()
            .take(self.search.config().window_segments.max(1));
        self.is_retrying && now < self.compute_retry_deadline(now) + POLL_INTERVAL
            || self.search.is_wide()
                && (now < self.upload_deadline || self.is_awaiting_publisher(now))
                && sequences.any(|sequence| !self.window.has_sealed_branch(&self.search, sequence))
    }

    /// Returns whether the segment at the cursor may be absent only because it is not yet stored, or
    /// because its homes have just started.
    fn is_awaiting_publisher(&self, now: Instant) -> bool {
        let cursor = self.window.cursor();
        let get_age_seconds = || self.estimate_start_sequence().checked_sub(cursor);
        let is_catching_up = || {
            self.search.config().mode != FetchMode::Playback
                && self.search.answers().has_unsynchronized_home()
        };
        let is_too_early = || {
            now < self.started_at.instant + Duration::from_secs(LIVE_SEQUENCE_COUNT)
                && self.window.needs_successor(&self.search)
                && (get_age_seconds().is_some_and(|age| age <= LIVE_SEQUENCE_COUNT)
                    || is_catching_up())
        };
        !self.is_finished()
            && self.locator.is_none()
            && !self.window.has_sealed_branch(&self.search, cursor)
            && (now < self.upload_deadline || is_too_early())
            && !self.is_outside_broadcast()
    }

    /// Returns whether the answers predate the cursor's last move, and lack a playable segment that
    /// may since have been stored or vouched for.
    fn needs_new_search(&self, now: Instant) -> bool {
        let (cursor, (started_at, first_sequence)) = (self.window.cursor(), self.search.start());
        first_sequence != cursor
 && self.locator.is_none()
            && !self.is_cursor_playable()
            // A long run of revoked segments must not cost a search each.
            && (!self.window.has_sealed_branch(&self.search, cursor) || now >= started_at + SEARCH_DELAY)
            && self.search.is_settled()
            && !self.is_outside_broadcast()
            && self.window.list_awaited(&self.search, true).is_empty()
    }

    fn is_outside_broadcast(&self) -> bool {
        let cursor = self.window.cursor();
        self.window.get_branches(cursor).is_empty()
            && self.collect_evidence().is_outside_broadcast(cursor)
    }
}
