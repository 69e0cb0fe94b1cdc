//! Fetches a range of saved segments from untrusted relays, and reads and writes recordings.

mod branches;
mod holder;
mod missing;
mod recording;
mod search;
mod types;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{
    ChannelControl, ChannelVerifier, ControlRecord, MAX_SEQUENCE, Part, Rejection, RelayId,
    SignedHeader,
};
use gust_wire::{
    ArchiveMessage, CloseReason, Command, ConnectionId, ControlMessage, Input, Instant, Message,
    Node, Now, Outbox, SessionMessage,
};

pub use branches::BranchTracer;
use holder::HolderState;
pub use recording::{RecordingError, RecordingReader, RecordingWriter};
use search::Search;
pub use types::{FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason};
pub use window::is_link_broken;

/// Resolution of the timeouts while a request is pending.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A tick this late means that the client itself was not reading, so no relay is blamed.
const MAX_TICK_LATENESS: Duration = Duration::from_secs(1);
/// How long a fetch waits for the segments that were being published when it started: one
/// second of media, and the 3 s after which a relay stores a segment that was cut short.
const LIVE_EDGE_TIMEOUT: Duration = Duration::from_secs(4);
/// Faults after which a relay's remaining claims are discarded.
const MAX_FAULT_COUNT: usize = 8;

/// Fetches one range over connections of its own, in an [`Outbox`] that it may share.
#[derive(Debug)]
pub struct RangeFetcher {
    search: Search,
    verifier: ChannelVerifier,
    control: ChannelControl,
    /// The first sequence that has not been released.
    cursor: u64,
    last_sequence: u64,
    slots: BTreeMap<u64, window::Slot>,
    /// Claims, holders or the time have changed, so requests within the window may need repeating.
    needs_rescan: bool,
    /// The last header of the last released segment, and when it was released.
    previous: Option<SignedHeader>,
    released_at: Instant,
    was_disputed: bool,
    started_at: Now,
    /// Until then, the relays are polled for a segment that is absent or shortened.
    upload_deadline: Instant,
    rejections: VecDeque<(Option<RelayId>, Rejection)>,
    next_request: u32,
    next_tick_at: Option<Instant>,
}

impl RangeFetcher {
    /// Starts the fetch that `config` describes.
    pub fn new(now: Now, config: FetchConfig, seed: u64, outbox: &mut Outbox) -> Self {
        let mut fetcher = Self {
            verifier: ChannelVerifier::new(config.channel),
            control: ChannelControl::new(config.channel),
            cursor: *config.sequences.start(),
            last_sequence: MAX_SEQUENCE.min(*config.sequences.end()),
            search: Search::new(now.instant, config, seed),
            slots: BTreeMap::new(),
            needs_rescan: false,
            previous: None,
            released_at: now.instant,
            was_disputed: false,
            started_at: now,
            upload_deadline: now.instant,
            rejections: VecDeque::new(),
            next_request: 0,
            next_tick_at: None,
        };
        fetcher.update_requests(now, outbox);
        fetcher
    }

    /// Returns whether every sequence of the range has been released.
    pub fn is_finished(&self) -> bool {
        self.cursor > self.last_sequence
    }

    /// Returns the revocation floor and conflict proof that the relays reported.
    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    /// Returns the next item in order. Requests stop once a window of segments is waiting here.
    pub fn poll_item(&mut self, now: Now, outbox: &mut Outbox) -> Option<FetchItem> {
        let item = self.take_item(now.instant)?;
        self.update_requests(now, outbox);
        Some(item)
    }

    /// Returns the next relay that sent something invalid. Each is reported once.
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.rejections.pop_front()
    }

    /// Polls the relays until `deadline` for segments that are absent or shortened, because the
    /// publisher is expected to upload them.
    pub(crate) fn set_upload_deadline(&mut self, deadline: Instant) {
        self.upload_deadline = deadline;
    }

    /// Raises the end of the range to `last_sequence`.
    pub fn extend_to(&mut self, now: Now, outbox: &mut Outbox, last_sequence: u64) {
        let first_sequence = self.last_sequence + 1;
        self.last_sequence = last_sequence.clamp(self.last_sequence, MAX_SEQUENCE);
        for holder in &mut self.search.holders {
            if holder.state == HolderState::Listed && first_sequence <= last_sequence {
                holder.request_listing(
                    now.instant,
                    outbox,
                    self.control.channel(),
                    first_sequence,
                    last_sequence,
                );
            }
        }
        self.update_requests(now, outbox);
    }

    /// Closes every connection and ends the fetch.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.cursor = u64::MAX;
        self.next_tick_at = None;
        for mut holder in self.search.holders.drain(..) {
            holder.disconnect(outbox, HolderState::Failed);
        }
    }

    /// Processes input on a connection that the fetcher opened, and ignores any other.
    pub fn handle_input(&mut self, now: Now, outbox: &mut Outbox, input: Input) {
        let Some((index, input)) = self.route_input(input) else {
            return;
        };
        let holder = &mut self.search.holders[index];
        let result = match input {
            Input::Message {
                message: Message::Archive(ArchiveMessage::Data { request, part }),
                ..
            } => match self.handle_data(now.instant, index, request, part) {
                Ok(false) => return,
                result => result.map(drop),
            },
            Input::Message {
                message: Message::Archive(ArchiveMessage::Sent { token }),
                ..
            } => {
                holder.send_message(outbox, ArchiveMessage::Received { token }.into());
                if let Some(count) = holder.expected_sent_count.checked_sub(1) {
                    holder.expected_sent_count = count;
                    return;
                }
                // Another holder is asked at once. The parts may still follow, from the only copy.
                holder.fault_count += 1;
                self.needs_rescan = true;
                Ok(())
            }
            Input::Message { message, .. } => self.handle_message(now.instant, index, message),
            Input::Connected { peer, .. } => {
                holder.contact.id = peer.or(holder.contact.id);
                return;
            }
            Input::Closed {
                reason: CloseReason::InvalidFrame(rejection),
                ..
            } => Err(rejection),
            Input::Closed { .. } => {
                self.needs_rescan = true;
                holder.disconnect(outbox, HolderState::Failed);
                Ok(())
            }
            Input::Accepted { .. } | Input::Overflowed { .. } => return,
        };
        let holder = &mut self.search.holders[index];
        if let Err(rejection) = result {
            self.needs_rescan = true;
            self.rejections.push_back((holder.contact.id, rejection));
            holder.disconnect(outbox, HolderState::Banned);
        }
        self.update_requests(now, outbox);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(due_at) = self.next_tick_at.take_if(|due_at| *due_at <= now.instant) else {
            return;
        };
        self.needs_rescan = true;
        for holder in &mut self.search.holders {
            if now.instant - due_at >= MAX_TICK_LATENESS {
                holder.record_progress(now.instant);
            } else if holder
                .deadline()
                .is_some_and(|deadline| now.instant >= deadline)
            {
                holder.disconnect(outbox, HolderState::Failed);
            }
        }
        self.update_requests(now, outbox);
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick_at
    }

    fn update_requests(&mut self, now: Now, outbox: &mut Outbox) {
        for holder in self
            .search
            .holders
            .iter_mut()
            .filter(|holder| holder.fault_count >= MAX_FAULT_COUNT)
        {
            holder.disconnect(outbox, HolderState::Failed);
        }
        self.advance_window(now.instant, outbox);
        let is_waiting = self.is_awaiting_publisher(now.instant)
            || self
                .search
                .holders
                .iter()
                .any(|holder| holder.deadline().is_some());
        self.next_tick_at =
            is_waiting.then(|| self.next_tick_at.unwrap_or(now.instant + TICK_INTERVAL));
    }

    fn handle_message(
        &mut self,
        now: Instant,
        index: usize,
        message: Message,
    ) -> Result<(), Rejection> {
        self.needs_rescan = true;
        let holder = &mut self.search.holders[index];
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) => {
                welcome.verify(&self.search.config.authorities, holder.contact.id)?;
                holder.relay = Some(welcome.advertisement);
            }
            Message::Session(SessionMessage::Relays { relays, .. })
                if holder.is_awaiting_relays =>
            {
                holder.is_awaiting_relays = false;
                self.search.order.add_relays(relays)?;
            }
            Message::Control(ControlMessage::Channel { records, .. }) => {
                for record in records.iter().filter(|record| record.channel().is_some()) {
                    self.control.apply_record(record)?;
                }
            }
            Message::Archive(ArchiveMessage::Listing(listing)) if holder.relay.is_some() => {
                holder.handle_listing(now, *listing)
            }
            Message::Archive(ArchiveMessage::NotHeld { request }) => {
                if let Some(download) = holder.downloads.remove(&request) {
                    holder.claims.retain(|&id| id != download.id());
                    holder.fault_count += 1;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Verifies one part, and returns whether it completed a segment.
    fn handle_data(
        &mut self,
        now: Instant,
        index: usize,
        request: u32,
        part: Part,
    ) -> Result<bool, Rejection> {
        let holder = &mut self.search.holders[index];
        let (Some(download), Some(relay)) = (
            holder.downloads.get_mut(&request),
            holder.relay.as_ref().map(|relay| relay.id()),
        ) else {
            return Ok(false);
        };
        let (id, parts) = (download.id(), download.push_part(&mut self.verifier, part)?);
        holder.record_progress(now);
        let Some(parts) = parts else { return Ok(false) };
        holder.downloads.remove(&request);
        holder.expected_sent_count += 1;
        self.control.apply_record(&ControlRecord::Delegation(
            parts[0].header.delegation.clone(),
        ))?;
        for holder in &mut self.search.holders {
            let is_overtaken = holder
                .downloads
                .range(..request)
                .any(|(_, download)| download.id().sequence == id.sequence);
            holder.fault_count += usize::from(is_overtaken);
        }
        if let Some(slot) = self
            .slots
            .get_mut(&id.sequence)
            .filter(|slot| slot.segments.iter().all(|segment| segment.id != id))
        {
            let segment = FetchedSegment {
                id,
                parts,
                relay,
                is_link_broken: false,
                rivals: Vec::new(),
                is_disputed: false,
            };
            if let Some(proof) = slot
                .segments
                .iter()
                .find_map(|other| segment.find_conflict(other))
            {
                self.control.apply_record(&ControlRecord::Conflict(proof))?;
            }
            slot.segments.push(segment);
            let holder = &mut self.search.holders[index];
            holder.fault_count = holder.fault_count.saturating_sub(1);
        }
        Ok(true)
    }

    /// Returns the index of the holder that `input` concerns, and unwraps what a proxy forwarded.
    fn route_input(&self, input: Input) -> Option<(usize, Input)> {
        let connection = input.connection();
        let (relay, input) = match input {
            Input::Message {
                message: Message::Archive(ArchiveMessage::Proxied { relay, message }),
                ..
            } => (
                relay,
                Input::Message {
                    connection,
                    message: Message::Archive((*message).into()),
                },
            ),
            Input::Message {
                message: Message::Archive(ArchiveMessage::ProxyFailed { relay }),
                ..
            } => (
                relay,
                Input::Closed {
                    connection,
                    reason: CloseReason::Disconnected,
                },
            ),
            input => return Some((self.find_holder(connection)?, input)),
        };
        let mut holders = self.search.holders.iter();
        let index = holders.position(|holder| {
            holder.proxy == Some(connection)
                && holder.contact.id == Some(relay)
                && holder.is_usable()
        })?;
        Some((index, input))
    }

    fn find_holder(&self, connection: ConnectionId) -> Option<usize> {
        self.search
            .holders
            .iter()
            .position(|holder| holder.connection == Some(connection))
    }
}

/// A [`RangeFetcher`] as a [`Node`] of its own. It closes its connections after the last item.
#[derive(Debug)]
pub struct Fetcher {
    range: RangeFetcher,
    outbox: Outbox,
}

impl Fetcher {
    /// Starts the fetch that `config` describes.
    pub fn new(now: Now, config: FetchConfig, seed: u64) -> Self {
        let mut outbox = Outbox::default();
        Self {
            range: RangeFetcher::new(now, config, seed, &mut outbox),
            outbox,
        }
    }

    /// See [`RangeFetcher::poll_item`].
    pub fn poll_item(&mut self, now: Now) -> Option<FetchItem> {
        let item = self.range.poll_item(now, &mut self.outbox);
        if self.range.is_finished() {
            self.range.close(&mut self.outbox);
        }
        item
    }

    /// See [`RangeFetcher::poll_rejection`].
    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.range.poll_rejection()
    }

    /// See [`RangeFetcher::is_finished`].
    pub fn is_finished(&self) -> bool {
        self.range.is_finished()
    }

    /// See [`RangeFetcher::control`].
    pub fn control(&self) -> &ChannelControl {
        self.range.control()
    }
}

impl Node for Fetcher {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.range.handle_input(now, &mut self.outbox, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.range.handle_timeout(now, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.range.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
