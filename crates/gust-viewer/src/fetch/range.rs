//! Drives the stages of a fetch, and decides when the sequence at the cursor has a result.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    Advertisement, BroadcastId, BroadcastSet, ChannelControl, ControlRecord, MAX_INDEX_HASH_COUNT,
    Part, Rejection, RelayId, RenditionSet, SAVED_DOMAIN_COUNT, Statement,
};
use gust_wire::{
    ArchiveMessage, ConnectionId, Contact, Input, Instant, Now, Outbox, SEARCH_STEP_DURATION,
    SegmentId,
};

use super::download::{BUSY_TIMEOUT, Downloads, Urgency};
use super::evidence::Evidence;
use super::item::ItemBuilder;
use super::quorum::QuorumRead;
use super::reaction::MissingReason;
use super::search::{Holder, POLL_INTERVAL, RESPONSE_TIMEOUT, Scope, Search};
use super::types::{Bound, FetchConfig, FetchItem, FetchMode, FetchedSegment};
use super::window::{LIVE_SEQUENCE_COUNT, Window};
use crate::viewer::SLOW_LINK_TIMEOUT;

/// How long a silent relay can delay a wider search or the first segment, and the greatest age of the listings behind a gap.
const SEARCH_DELAY: Duration = Duration::from_secs(1);
/// How long a sequence that has a segment waits for further branches. A relay can send a false
/// claim's first parts just often enough to avoid its own timeout, and a fetch is promised in 10 s.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(7);

/// Fetches one range over connections of its own, in an [`Outbox`] that it may share. It never gives up on a
/// sequence: its owner looks at the item, and decides when to move on.
#[derive(Debug)]
pub struct RangeFetcher {
    search: Search,
    quorum: QuorumRead,
    downloads: Downloads,
    window: Window,
    cursor: CursorState,
    /// The start of a fork before the cursor, whose statements are being listed since they decide it.
    probed_fork: Option<u64>,
    /// The starts of the forks that have been listed.
    listed_forks: BTreeSet<u64>,
    /// The first of the missing sequences that directly precede the cursor.
    gap_start: Option<u64>,
    started_at: Now,
    /// When the range was set, or a new part arrived.
    progressed_at: Instant,
    /// When most holders, or the client's link, were last busy.
    busy_at: Instant,
    /// When the client's link was last too slow to complete a message in time.
    saturated_at: Instant,
    /// When the holders of awaited claims were last charged for the wait.
    charged_at: Instant,
    next_tick_at: Option<Instant>,
    received_at: Option<Instant>,
}

/// The wait for the sequence at the cursor.
#[derive(Debug, Default)]
struct CursorState {
    started_at: Instant,
    /// The result so far. `None` if something has changed since.
    item: Option<Option<FetchItem>>,
    /// The wait for further branches has timed out.
    is_rival_wait_over: bool,
    /// A holder has used up its time for claims, so the others are all asked at once.
    has_false_claim: bool,
    /// When it first had a result that a later answer can improve. The relays are polled from then on.
    polled_since: Option<Instant>,
}

impl RangeFetcher {
    /// Starts to fetch the `sequences` of `config`.
    pub fn new(now: Now, config: FetchConfig, seed: u64, outbox: &mut Outbox) -> Self {
        let mut fetcher = Self {
            downloads: Downloads::new(&config),
            window: Window::new(&config.sequences, None),
            search: Search::new(now.instant, config, seed),
            quorum: QuorumRead::new(seed),
            cursor: CursorState {
                started_at: now.instant,
                ..CursorState::default()
            },
            probed_fork: None,
            listed_forks: BTreeSet::new(),
            gap_start: None,
            started_at: now,
            progressed_at: now.instant,
            busy_at: now.instant,
            saturated_at: Instant::default(),
            charged_at: now.instant,
            next_tick_at: None,
            received_at: None,
        };
        if (fetcher.config().bounds).is_some_and(|[first, _]| !matches!(first, Bound::Show(_))) {
            (fetcher.quorum).start_read(now.instant, fetcher.search.config(), outbox);
        }
        fetcher.update_requests(now.instant, outbox);
        fetcher
    }

    /// Returns the first sequence that has not been taken or skipped.
    pub fn get_cursor(&self) -> u64 {
        self.window.cursor()
    }

    /// Returns whether the cursor has passed the end of the range.
    pub fn is_finished(&self) -> bool {
        self.window.get_remaining().is_empty()
    }

    /// Returns whether most relays that hold segments have recently said that they are busy.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.search.holders().is_overloaded(now)
    }

    /// Returns the revocation floor and conflict proof that the relays reported.
    pub fn control(&self) -> &ChannelControl {
        self.evidence().control()
    }

    /// Returns the records that the relays reported, and the indexes from the cursor on.
    pub fn broadcasts(&self) -> &BroadcastSet {
        self.evidence().broadcasts()
    }

    /// Returns the ID of the show to which the range is restricted.
    pub fn show(&self) -> Option<BroadcastId> {
        self.window.show()
    }

    /// Returns whether the latest read of the records has reached a quorum.
    pub fn has_read_quorum(&self) -> bool {
        self.quorum.confirmed_at().is_some()
    }

    /// Returns when that read began.
    pub fn confirmed_at(&self) -> Option<Instant> {
        self.quorum.confirmed_at()
    }

    /// Returns the newest second at which an unrevoked key is known to have signed.
    pub fn find_last_activity(&self) -> Option<u64> {
        self.evidence().find_last_activity()
    }

    /// Returns the holders of the sequence at the cursor that have not answered, or do not send what they list.
    pub fn list_silent_relays(&self) -> Vec<Advertisement> {
        if self.config().is_single_disk() || self.search.holders().is_proxy_blocking() {
            return Vec::new();
        }
        let (cursor, search) = (self.get_cursor(), &self.search);
        let possible = search.list_possible_holders(&(cursor..=cursor), |id| {
            self.window.lacks_segment(search, id)
        });
        let silent = (possible.into_iter())
            .filter(|&(relay, is_silent)| is_silent && !search.holders().is_blocking(relay));
        silent.map(|(relay, _)| relay.clone()).collect()
    }

    /// Returns whether no relay has told how to reach any named holder of the next segment.
    pub(crate) fn lacks_holder_entries(&self) -> bool {
        self.search.lacks_holder_entries()
    }

    /// Returns whether an unrevoked broadcast counts both `sequence` and the next.
    pub(crate) fn is_counted_beyond(&self, sequence: u64) -> bool {
        (self.evidence().iter_covering(sequence))
            .any(|broadcast| !broadcast.is_revoked && broadcast.sequences().end > sequence + 1)
    }

    /// Returns whether a valid segment after `sequence` has been retrieved.
    pub fn has_playable_after(&self, sequence: u64) -> bool {
        self.window.has_valid_after(&self.search, sequence)
    }

    /// Returns how many relays have said that they do not carry the channel.
    pub fn count_blocking_relays(&self) -> usize {
        self.search.holders().count_blocking()
    }

    /// Returns the roster entry of a relay that has answered.
    pub fn find_advertisement(&self, id: RelayId) -> Option<&Advertisement> {
        self.search.holders().find_advertisement(id)
    }

    /// Returns the item at the cursor, unless a search or download for it is running. While it has a defect, the
    /// relays are polled, and it can change. Requests stop once a window of segments is waiting here.
    pub fn peek_item(&mut self, now: Now, outbox: &mut Outbox) -> Option<&FetchItem> {
        if self.cursor.item.is_none() {
            self.cursor.item = Some(self.resolve_item(now.instant, outbox));
        }
        self.cursor.item.as_ref()?.as_ref()
    }

    /// Returns the item of [`Self::peek_item`], and moves the cursor past it.
    pub fn take_item(&mut self, now: Now, outbox: &mut Outbox) -> Option<FetchItem> {
        self.peek_item(now, outbox)?;
        let (cursor, mut item) = (self.get_cursor(), self.cursor.item.take()??);
        match &mut item {
            FetchItem::Segment(segment)
                if !segment.is_revoked && segment.defect != Some(MissingReason::Superseded) =>
            {
                self.window
                    .set_previous(Some(segment.last_header().clone()));
                let gap = self.gap_start.take().map(|sequence| sequence..=cursor);
                let statements = gap
                    .into_iter()
                    .flat_map(|gap| self.evidence().statements().iter_range(gap));
                let is_new = |statement: &&Statement| {
                    statement.is_index() && !segment.statements.contains(statement)
                };
                segment
                    .statements
                    .extend(Vec::from_iter(statements.filter(is_new).cloned()));
            }
            _ => self.gap_start = self.gap_start.or(Some(cursor)),
        }
        self.move_cursor(now.instant, item.get_last_sequence() + 1);
        self.update_requests(now.instant, outbox);
        Some(item)
    }

    /// Reads the channel's records with a quorum. No defect is reported until the read has ended.
    pub fn request_quorum(&mut self, now: Now, outbox: &mut Outbox) {
        (self.quorum).start_read(now.instant, self.search.config(), outbox);
        self.update_requests(now.instant, outbox);
    }

    /// Makes the read that follows a failed one begin at the contacts of `config`.
    pub(crate) fn replace_failed_introducers(&mut self, config: &crate::ViewerConfig) {
        self.quorum.replace_failed_introducers(config);
    }

    /// Counts the records at hand as a read quorum for the sequences up to `sequence`. A viewer's control relays
    /// confirm that for it.
    pub fn accept_flood_read(&mut self, sequence: u64) {
        if self.quorum.accept_flood_read(sequence) {
            self.cursor.item = None;
        }
    }

    /// Returns the next relay that sent something invalid. Each is reported once.
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.search.poll_rejection()
    }

    /// Asks only for `renditions` from now on. A fetch starts with all, which a recording needs.
    pub fn set_renditions(&mut self, renditions: RenditionSet) {
        self.downloads.set_renditions(renditions);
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

    /// Applies the records that a viewer already has, which the first relays to answer may withhold.
    pub fn add_records(&mut self, outbox: &mut Outbox, control: &ChannelControl) {
        for record in control.to_records() {
            // Only a record that was restored from another network fails.
            let _ = self.search.add_record(outbox, record);
        }
        self.cursor.item = None;
    }

    /// The same for broadcast records, indexes and headers. The holders that they name are asked at the next tick.
    pub fn add_broadcasts(&mut self, broadcasts: &BroadcastSet) {
        self.search.evidence_mut().add_broadcasts(broadcasts);
        self.cursor.item = None;
    }

    /// Raises the end of the range to `last_sequence`.
    pub fn extend_to(&mut self, now: Now, outbox: &mut Outbox, last_sequence: u64) {
        if self.is_finished() {
            self.move_cursor(now.instant, self.window.cursor());
        }
        self.window.extend_to(last_sequence);
        self.update_requests(now.instant, outbox);
    }

    /// Moves the cursor to `sequence`, forwards or backwards.
    pub fn skip_to(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        if sequence < self.get_cursor() {
            self.retry_from(now, outbox, sequence);
        } else if sequence > self.get_cursor() {
            self.gap_start = None;
            self.move_cursor(now.instant, sequence);
            self.update_requests(now.instant, outbox);
        }
    }

    /// Searches again from `sequence`, which may have been taken. Unlike a new fetch, it keeps
    /// the connections, the storage order and the record of which relays misbehaved.
    pub fn retry_from(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        if sequence != self.get_cursor() {
            self.window.set_previous(None);
        }
        self.gap_start = None;
        self.move_cursor(now.instant, sequence);
        if !self.is_finished() {
            self.search.restart(now.instant, outbox);
        }
        self.update_requests(now.instant, outbox);
    }

    /// Closes every connection and ends the fetch.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.window.move_cursor(u64::MAX);
        (self.next_tick_at, self.cursor.item) = (None, None);
        self.search.close(outbox);
        self.quorum.close(self.started_at.instant, outbox);
    }

    /// Processes input on a connection that the fetcher opened, and ignores any other.
    pub fn handle_input(&mut self, now: Now, outbox: &mut Outbox, input: Input) {
        let now = now.instant;
        self.downloads.record_message(input.connection());
        let Some(input) = self.quorum.handle_input(now, input, outbox) else {
            return self.update_requests(now, outbox);
        };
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
        self.quorum.handle_partial_frame(now.instant, connection);
        (self.downloads).record_bytes(now.instant, connection, byte_count);
        if !self.downloads.is_downloading(&self.search, connection) {
            self.search.postpone_first_answers(now.instant);
        }
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox) {
        let now = now.instant;
        let Some(due_at) = self.next_tick_at.take_if(|due_at| *due_at <= now) else {
            if self
                .quorum
                .poll_timeout()
                .is_some_and(|due_at| due_at <= now)
            {
                self.update_requests(now, outbox);
            }
            return;
        };
        let is_late = self.excuse_own_delay(now, due_at);
        let is_link_saturated = self.downloads.update_link(now, &mut self.search, outbox);
        if is_link_saturated {
            self.saturated_at = now;
        }
        if self.is_busy(now) || is_link_saturated {
            self.busy_at = now;
        }
        self.search
            .handle_timeout(now, outbox, is_late || is_link_saturated);
        self.window.invalidate_requests();
        self.charge_claims(now);
        self.enforce_rival_timeout(now, outbox);
        self.update_requests(now, outbox);
    }

    /// Returns when a requested part last arrived.
    pub fn received_at(&self) -> Option<Instant> {
        self.received_at
    }

    /// Returns the needed bytes a second of all downloads together, once for each measurement.
    pub fn take_download_rate(&mut self) -> Option<u64> {
        self.downloads.throughput.take_rate()
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self
            .next_tick_at
            .into_iter()
            .chain(self.quorum.poll_timeout()))
        .min()
    }

    /// Returns whether the downloads outpace the stream, and include a playable segment of `sequence`.
    pub fn is_supplying(&self, now: Instant, sequence: u64) -> bool {
        self.downloads.is_faster_than_stream(now)
            && (self.window.has_playable_branch(&self.search, sequence)
                || self.is_playable_pending(sequence, |id| self.downloads.is_pending(id)))
    }

    pub(super) fn config(&self) -> &FetchConfig {
        self.search.config()
    }

    pub(super) fn evidence(&self) -> &Evidence {
        self.search.evidence()
    }

    pub(super) fn quorum(&self) -> &QuorumRead {
        &self.quorum
    }

    pub(super) fn progressed_at(&self) -> Instant {
        self.progressed_at
    }

    /// Returns until when relays that say they are busy are waited for.
    pub(super) fn compute_busy_deadline(&self) -> Instant {
        self.progressed_at + BUSY_TIMEOUT.max(self.config().retry_duration * 20)
    }

    pub(super) fn busy_at(&self) -> Instant {
        self.busy_at
    }

    /// Returns the lower and upper estimate of the time at which the fetch began, by the relays' clocks.
    pub(super) fn estimate_start_sequences(&self) -> (u64, u64) {
        self.search.holders().estimate_sequence(self.started_at)
    }

    /// Returns the highest sequence that can have begun by then. Beside the time of a read quorum, the local clock
    /// adds only the second that rounding can lose, and the sequences that relays list, whose clocks may all be slow.
    pub(super) fn estimate_last_sequence(&self) -> u64 {
        let relay_sequence = self.estimate_start_sequences().1;
        let max_sequence = match self.has_read_quorum() {
            true => (self.search.holders().iter())
                .filter_map(Holder::get_last_claimed_sequence)
                .fold(relay_sequence + 1, u64::max),
            false => u64::MAX,
        };
        (self.started_at.unix_ms / 1000).clamp(relay_sequence, max_sequence)
    }

    /// Returns whether a relay has sent the channel's records, or all have failed.
    pub(super) fn has_records_answer(&self) -> bool {
        self.has_read_quorum()
            || self.search.holders().iter().any(Holder::has_records)
            || self.search.is_settled()
    }

    /// Returns whether an answer that is still possible can change a sequence with `reason`.
    pub(super) fn has_awaited_relay(&self, reason: MissingReason) -> bool {
        let cursor = self.get_cursor();
        !self.search.holders().is_proxy_blocking()
            && (reason == MissingReason::Unreachable
                || self.quorum.can_retry()
                || reason == MissingReason::Unconfirmed && !self.has_denial(cursor))
    }

    /// Replaces the range, and restricts it to `show`.
    pub(super) fn set_range(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        sequences: &RangeInclusive<u64>,
        show: Option<BroadcastId>,
    ) {
        let is_first_range = self.window.show().is_none();
        self.window = Window::new(sequences, show);
        self.retry_from(now, outbox, *sequences.start());
        // A stolen key can sign many shows, so those that are tried later get no further time for retries.
        if is_first_range {
            self.progressed_at = now.instant;
        }
    }

    /// Sends every request that the current state calls for.
    fn update_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        self.cursor.item = None;
        let has_read_ended = self.quorum.advance_read(now, outbox);
        // The read finds the first relays. On a slow link, it also has the link to itself.
        let is_first_request = self.search.holders().is_empty() && self.quorum.is_requested();
        let is_link_fast =
            (self.quorum.answer_delay()).is_some_and(|delay| delay < SEARCH_STEP_DURATION);
        if is_first_request && self.quorum.is_awaited() && !is_link_fast {
            return;
        }
        if let Some(round) = (self.quorum.round()).filter(|_| has_read_ended || is_first_request) {
            self.search
                .add_round(now, round, now - self.started_at.instant);
        }
        // Input that waited out the client's own pause may come before the overdue tick.
        let is_overdue = (self.next_tick_at).is_some_and(|due_at| now >= due_at + SEARCH_DELAY);
        if is_overdue || self.get_cursor() == u64::MAX {
            return;
        }
        self.update_listed_range(now, outbox);
        self.downloads.update_holders(now, &mut self.search, outbox);
        self.downloads
            .cancel_unneeded(now, &mut self.search, outbox, |id| {
                self.window.needs_segment(id)
            });
        if self.search.take_change() {
            self.window.invalidate_requests();
        }
        if !self.is_finished() {
            let urgency = match self.cursor.is_rival_wait_over || self.cursor.has_false_claim {
                true => Urgency::LastChance,
                false => Urgency::Next,
            };
            let stages = (&mut self.search, &mut self.downloads, &mut *outbox);
            self.window.request_segments(now, stages, urgency);
        }
        self.search.send_requests(now, outbox);
        if self.search.scope() == Scope::Holders && self.needs_wide_search(now) {
            self.search.widen_scope(Scope::FirstRanks);
            self.search.send_requests(now, outbox);
        }
        let is_playback = self.config().mode == FetchMode::Playback;
        let is_unclaimed = !is_playback && self.is_cursor_unclaimed();
        if is_unclaimed && !self.quorum.is_requested() {
            self.quorum.start_read(now, self.search.config(), outbox);
        }
        let needs_polling = self.cursor.polled_since.is_some()
            || is_unclaimed && self.search.is_settled()
            || !is_playback && self.is_finished() && self.quorum.can_retry();
        // On a slow link, repeated listings would displace the download.
        if needs_polling && self.saturated_at + SEARCH_DELAY <= now {
            self.search.poll_holders(now, outbox);
            if !is_playback {
                self.quorum.retry_read(now, outbox);
            }
        }
        let interval = match self.downloads.is_empty() {
            false => Some(POLL_INTERVAL / 4),
            true => {
                (needs_polling || self.search.holders().is_searching()).then_some(POLL_INTERVAL / 2)
            }
        };
        self.next_tick_at = interval.map(|interval| self.next_tick_at.unwrap_or(now + interval));
    }

    /// Returns whether the search has widened, and no relay so far offers the sequence at the cursor.
    fn is_cursor_unclaimed(&self) -> bool {
        let cursor = self.get_cursor();
        !self.is_finished()
            && self.search.scope() > Scope::Holders
            && self.window.find_next_sequence(&self.search, cursor) != Some(cursor)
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
            self.search.record_needed_part(index);
            self.progressed_at = now;
        }
        Ok(is_complete)
    }

    /// Lists the remaining range, but first the start of a fork that reaches the cursor.
    fn update_listed_range(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.probed_fork.is_some() && self.search.is_answered(now) {
            self.listed_forks.extend(self.probed_fork.take());
        }
        let (cursor, was_probing) = (self.get_cursor(), self.probed_fork.is_some());
        for fork in (self.search.evidence().forks().iter()).filter(|fork| fork.contains(&cursor)) {
            if fork.start == cursor {
                self.listed_forks.insert(cursor);
            } else if !self.listed_forks.contains(&fork.start) && !self.is_finished() {
                self.probed_fork.get_or_insert(fork.start);
            }
        }
        self.search.set_sequences(match self.probed_fork {
            Some(sequence) => sequence..=sequence + MAX_INDEX_HASH_COUNT as u64,
            None => self.window.get_remaining(),
        });
        if self.probed_fork.is_some() && !was_probing {
            self.search.restart(now, outbox);
        }
    }

    fn move_cursor(&mut self, now: Instant, sequence: u64) {
        self.window.move_cursor(sequence);
        self.probed_fork = None;
        self.search.set_sequences(self.window.get_remaining());
        (self.search.evidence_mut()).remove_before(self.gap_start.unwrap_or(sequence));
        self.cursor = CursorState {
            started_at: now,
            ..CursorState::default()
        };
    }

    /// Returns the item at the cursor, or else sends the requests that it still needs.
    fn resolve_item(&mut self, now: Instant, outbox: &mut Outbox) -> Option<FetchItem> {
        if self.is_finished() {
            return None;
        }
        if let Some(pause) = self.create_builder(now).find_final_pause() {
            return Some(FetchItem::Missing(pause));
        }
        if !self.is_search_over(now) {
            return None;
        }
        let branches = self.window.choose_branch(&self.search, &[]);
        for branch in branches
            .iter()
            .flat_map(|best| best.rivals.iter().chain([best]))
        {
            self.search.evidence_mut().add_branch(branch);
        }
        let mut item = self.create_builder(now).build_item();
        let is_ready = match &mut item {
            FetchItem::Segment(segment)
                if segment.defect.is_none() || segment.is_valid_fragment() =>
            {
                self.confirm_segment(now, outbox, segment)
            }
            _ => true,
        } && (item.get_defect())
            .is_none_or(|reason| self.confirm_defect(now, outbox, reason));
        if !is_ready {
            self.update_requests(now, outbox);
        } else if item.get_defect().is_some() {
            self.cursor.polled_since.get_or_insert(now);
        }
        self.next_tick_at.get_or_insert(now + POLL_INTERVAL / 2);
        is_ready.then_some(item)
    }

    fn create_builder(&self, now: Instant) -> ItemBuilder<'_> {
        let start_sequence = self.estimate_start_sequences().1;
        ItemBuilder {
            window: &self.window,
            search: &self.search,
            has_read_quorum: self.quorum.covers_sequence(self.get_cursor()),
            now,
            start_sequence: self.estimate_last_sequence(),
            clock_sequence: start_sequence + (now - self.started_at.instant).as_secs(),
        }
    }

    /// Returns whether the relays have answered and sent all on which the item at the cursor depends.
    fn is_search_over(&self, now: Instant) -> bool {
        let (search, is_rival_wait_over) = (&self.search, self.cursor.is_rival_wait_over);
        let is_answered = if self.may_have_remote_branch() {
            search.is_settled()
        } else if self.is_cursor_playable() {
            // Malicious relays may answer first, with a thief's segment and no revocation or proof.
            self.window.previous().is_some()
                || search.is_settled()
                || now >= search.started_at() + SLOW_LINK_TIMEOUT
                || search.holders().count_synchronized() >= SAVED_DOMAIN_COUNT
        } else {
            search.is_answered(now)
        };
        (is_answered || is_rival_wait_over)
            && self.probed_fork.is_none()
            && (self.window.list_awaited(search, !is_rival_wait_over)).is_empty()
    }

    /// Returns false while `segment` awaits an answer, and marks it if its key may be revoked.
    fn confirm_segment(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        segment: &mut FetchedSegment,
    ) -> bool {
        let sequence = segment.id.sequence;
        if !self.config().requires_confirmation {
            let is_unconfirmed = self.config().mode == FetchMode::Playback
                && !segment.is_from_identity()
                && !self.quorum.covers_sequence(sequence)
                && self.search.holders().count_synchronized() == 0;
            segment.defect = is_unconfirmed
                .then_some(MissingReason::UnconfirmedKey)
                .or(segment.defect);
            return true;
        }
        if segment.defect.is_some() {
            return true;
        }
        // The vouch of its publisher may have missed the listings.
        if segment.has_automatic_key()
            && segment.voucher_serial.is_none()
            && sequence + LIVE_SEQUENCE_COUNT >= self.estimate_start_sequences().1
            && now < *self.cursor.polled_since.get_or_insert(now) + 3 * POLL_INTERVAL
        {
            return false;
        }
        if segment.is_from_identity() {
            return true;
        }
        if !self.quorum.is_requested() {
            self.quorum.start_read(now, self.search.config(), outbox);
        }
        segment.defect = match segment.may_replace_revoked() {
            true => Some(MissingReason::Forked),
            false => (!self.has_read_quorum()).then_some(MissingReason::UnconfirmedKey),
        };
        // A thief can continue the streamer's broadcast, so the honest holders must have had their turn.
        !self.quorum.is_awaited() && (self.search.is_answered(now) || self.has_denial(sequence))
    }

    /// Returns false while a wider or newer search can still remove the defect.
    fn confirm_defect(&mut self, now: Instant, outbox: &mut Outbox, reason: MissingReason) -> bool {
        let (cursor, is_playback) = (self.get_cursor(), self.config().mode == FetchMode::Playback);
        // Video without a record has only the listings, and the first contacts may conceal its holders.
        let is_missing = reason == MissingReason::Unreachable
            || reason == MissingReason::Unconfirmed && !self.has_denial(cursor)
            || self.window.previous().is_none()
                && self.broadcasts().iter_records().next().is_none();
        let scope = match reason {
            MissingReason::UnconfirmedKey | MissingReason::Forked => return true,
            MissingReason::Unreachable => Scope::AllRanks,
            _ if is_missing && !is_playback => Scope::AllRanks,
            _ if !is_missing && self.is_explained_by_holders() => Scope::Holders,
            _ => Scope::FirstRanks,
        };
        let next_scope = match self.search.scope() {
            Scope::Holders => scope.min(Scope::FirstRanks),
            _ => scope,
        };
        if !is_playback && !self.quorum.is_requested() {
            self.quorum.start_read(now, self.search.config(), outbox);
        }
        if self.search.widen_scope(next_scope) {
            return false;
        }
        if self.search.started_at() + self.get_search_delay() < self.cursor.started_at {
            self.search.restart(now, outbox);
            return false;
        }
        !self.quorum.is_awaited()
            && (!is_missing || self.search.is_settled() || self.cursor.is_rival_wait_over)
    }

    /// After an outage of a publisher, all its viewers lack the same segments. They ask only the holders, unless those
    /// lack a saved one.
    fn is_explained_by_holders(&self) -> bool {
        let config = self.config();
        config.mode == FetchMode::Playback
            && !config.is_pinned
            && self.evidence().is_unsaved_by_records(self.get_cursor())
    }

    fn get_search_delay(&self) -> Duration {
        SEARCH_DELAY.max(self.search.holders().get_usual_delay())
    }

    fn has_denial(&self, sequence: u64) -> bool {
        (self.search).has_denial(&(sequence..=sequence), |id| {
            self.window.lacks_segment(&self.search, id)
        })
    }

    /// Bounds the time for which false claims can keep a fetch from ending.
    fn charge_claims(&mut self, now: Instant) {
        // Busy relays that take turns would otherwise be awaited for ever. A viewer bounds each wait itself.
        let busy_at = match self.config().mode {
            FetchMode::Playback => self.busy_at,
            _ => self.busy_at.min(self.compute_busy_deadline()),
        };
        let stalled_since = (self.progressed_at.max(busy_at)).max(self.charged_at);
        if now >= stalled_since + self.get_search_delay() && !self.is_finished() {
            self.charged_at = now;
            let awaited = self.window.list_awaited(&self.search, true);
            for index in self.downloads.list_owing(&awaited, now) {
                self.search.charge_claim(index, SEARCH_DELAY);
                self.cursor.has_false_claim |= !self.search.holders()[index].is_credible();
            }
        }
    }

    /// After [`RIVAL_TIMEOUT`], drops the relays that delay a sequence which already has a segment,
    /// so that they cannot delay the next one too. Each request gets half of the usual time.
    fn enforce_rival_timeout(&mut self, now: Instant, outbox: &mut Outbox) {
        if now < self.cursor.started_at + RIVAL_TIMEOUT
            || self.downloads.is_saturated(now)
            || self.is_finished()
            || self.cursor.polled_since.is_some()
        {
            return;
        }
        let (cursor, expired_at) = (self.window.cursor(), now - RESPONSE_TIMEOUT / 2);
        self.cursor.is_rival_wait_over = !self.window.get_branches(cursor).is_empty();
        if self.cursor.is_rival_wait_over {
            self.search.fail_unanswered(outbox, expired_at);
        }
        let mut awaited = self
            .window
            .list_awaited(&self.search, !self.cursor.is_rival_wait_over);
        awaited.retain(|id| !self.window.get_branches(id.sequence).is_empty());
        for index in self.downloads.list_owing(&awaited, expired_at) {
            let may_have_only_copy = self.search.holders()[index]
                .get_claims(cursor)
                .next()
                .is_some();
            if self.cursor.is_rival_wait_over || !may_have_only_copy {
                self.search.fail_holder(outbox, index);
            }
        }
    }

    /// Returns whether the client itself was not reading, in which case no relay is blamed.
    fn excuse_own_delay(&mut self, now: Instant, due_at: Instant) -> bool {
        let is_late = now >= due_at + SEARCH_DELAY;
        if is_late {
            let delay = now - due_at;
            (self.cursor.started_at, self.progressed_at) = (now, self.progressed_at + delay);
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

    fn may_have_remote_branch(&self) -> bool {
        self.config().mode == FetchMode::Evidence
            || Window::may_have_rival(&self.search, self.get_cursor())
    }

    /// Returns whether to ask beyond the holders before they have all answered: the next segment is neither here nor
    /// arriving, and they have had their time or two homes have answered without it.
    fn needs_wide_search(&self, now: Instant) -> bool {
        let is_arriving = |id| self.downloads.is_arriving(now, id);
        !self.is_finished()
            && (self.may_have_remote_branch()
                || !self.is_cursor_playable()
                    && !self.is_playable_pending(self.get_cursor(), is_arriving)
                    && !self.is_explained_by_holders()
                    && (self.search.is_settled()
                        || now
                            >= self.search.started_at().max(self.cursor.started_at)
                                + self.get_search_delay()
                        || self.search.count_homes_without(self.get_cursor()) >= 2))
    }
}
