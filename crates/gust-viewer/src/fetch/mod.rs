//! Fetches a range of saved segments from untrusted relays, and reads and writes recordings.
//!
//! A fetch has four stages, and no stage depends on the preferences of a later one:
//!
//! 1. `search` collects the relays' claims of what they hold.
//! 2. `window` retrieves and verifies every claimed segment, into one set of `branches` per sequence.
//! 3. `release` decides when that set is final.
//! 4. `verdict` ranks the set, as a pure function.

mod branches;
mod contents;
mod holder;
mod missing;
mod node;
mod pipeline;
mod proxy;
mod recording;
mod release;
mod search;
mod types;
mod verdict;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelControl, ChannelVerifier, ControlRecord, MAX_SEQUENCE, Part, Rejection,
    RelayId, SignedHeader, StatementSet, VerifiedHeader,
};
use gust_wire::{
    ArchiveMessage, CloseReason, ConnectionId, Contact, ControlMessage, Input, Instant, Message,
    Now, Outbox, SessionMessage,
};

pub use branches::is_link_broken;
pub use contents::{RecordingContents, TrustError};
use holder::HolderState;
pub use node::Fetcher;
use pipeline::Downlink;
pub use recording::{RecordingError, RecordingReader, RecordingWriter};
use search::{POLL_INTERVAL, Search};
pub use types::{FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason};

/// Resolution of the timeouts while a request is pending.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A tick this late means that the client itself was not reading, so no relay is blamed.
const MAX_TICK_LATENESS: Duration = Duration::from_secs(1);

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
    downlink: Downlink,
    /// Claims or holders have changed, so requests within the window may need repeating.
    needs_rescan: bool,
    statements: StatementSet,
    /// The last header that was released.
    previous: Option<SignedHeader>,
    /// When the fetch began to wait for the sequence at the cursor.
    waiting_since: Instant,
    /// The wait for further branches of the sequence at the cursor has timed out.
    is_rival_wait_over: bool,
    /// So has the wait for the next stored sequence.
    is_successor_wait_over: bool,
    /// The cursor when a pinned fetch last lost its relay.
    proxy_loss_sequence: Option<u64>,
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
            verifier: ChannelVerifier::new(config.channel).with_network(config.network_id),
            control: ChannelControl::new(config.channel).with_network(config.network_id),
            cursor: *config.sequences.start(),
            last_sequence: MAX_SEQUENCE.min(*config.sequences.end()),
            downlink: Downlink::new(config.mode),
            search: Search::new(now.instant, config, seed),
            slots: BTreeMap::new(),
            needs_rescan: false,
            statements: StatementSet::default(),
            previous: None,
            waiting_since: now.instant,
            is_rival_wait_over: false,
            is_successor_wait_over: false,
            proxy_loss_sequence: None,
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

    /// Returns the roster entry of a relay that has answered.
    pub fn find_advertisement(&self, id: RelayId) -> Option<&Advertisement> {
        let mut relays = self.search.holders.iter().flat_map(|holder| &holder.relay);
        relays.find(|relay| relay.id() == id)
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
    pub fn set_upload_deadline(&mut self, deadline: Instant) {
        self.upload_deadline = deadline;
    }

    /// Also asks the relays of `contacts`, if none so far has supplied or lists the next sequence.
    pub fn add_bootstrap(&mut self, now: Now, outbox: &mut Outbox, contacts: Vec<Contact>) {
        if self.is_finished() || self.find_next_sequence(self.cursor) == Some(self.cursor) {
            return;
        }
        for contact in contacts {
            self.search
                .add_bootstrap(now.instant, outbox, &self.get_remaining(), contact);
        }
        self.update_requests(now, outbox);
    }

    /// Stops waiting for the relays that have yet to answer. Listed segments are still retrieved.
    pub fn settle_search(&mut self) {
        self.search.first_sequence = self.cursor;
        for holder in &mut self.search.holders {
            holder.is_polled = true;
        }
    }

    /// Drops the relays whose downloads have stalled, until the next search.
    pub fn drop_stalled_holders(&mut self, now: Now, outbox: &mut Outbox) {
        for holder in &mut self.search.holders {
            if holder.pipeline.is_stalled {
                holder.disconnect(outbox, HolderState::Failed);
            }
        }
        self.needs_rescan = true;
        self.update_requests(now, outbox);
    }

    /// Names the header that precedes the next sequence. A segment that continues it is released
    /// without waiting for control records, which the caller must receive by other means.
    pub fn set_previous(&mut self, header: SignedHeader) {
        self.previous = Some(header);
    }

    /// Raises the end of the range to `last_sequence`.
    pub fn extend_to(&mut self, now: Now, outbox: &mut Outbox, last_sequence: u64) {
        if self.is_finished() {
            self.move_cursor(now.instant, self.cursor);
        }
        self.last_sequence = last_sequence.clamp(self.last_sequence, MAX_SEQUENCE);
        self.update_requests(now, outbox);
    }

    /// Omits the unreleased sequences below `sequence`.
    pub fn skip_to(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        if sequence > self.cursor {
            self.move_cursor(now.instant, sequence);
            self.update_requests(now, outbox);
        }
    }

    /// Searches again from `sequence`, which may have been released. Unlike a new fetch, it keeps
    /// the connections, the storage order and the record of which relays misbehaved.
    pub fn retry_from(&mut self, now: Now, outbox: &mut Outbox, sequence: u64) {
        self.move_cursor(now.instant, sequence);
        self.previous = None;
        if !self.is_finished() {
            self.search
                .restart(now.instant, outbox, &self.get_remaining());
        }
        self.update_requests(now, outbox);
    }

    /// Closes every connection and ends the fetch.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.cursor = u64::MAX;
        self.next_tick_at = None;
        self.search.proxy_connections.set_primary(outbox, None, 0);
        for mut holder in self.search.holders.drain(..) {
            holder.disconnect(outbox, HolderState::Failed);
        }
    }

    /// Processes input on a connection that the fetcher opened, and ignores any other.
    pub fn handle_input(&mut self, now: Now, outbox: &mut Outbox, input: Input) {
        let remaining = self.get_remaining();
        if let Input::Closed { connection, .. } = input
            && self
                .search
                .remove_proxy_connection(now.instant, outbox, &remaining, connection)
        {
            self.needs_rescan = true;
            return self.update_requests(now, outbox);
        }
        let Some((index, input)) = self.route_input(input) else {
            return;
        };
        let holder = &mut self.search.holders[index];
        let result = match input {
            Input::Message {
                message: Message::Archive(ArchiveMessage::Data { request, part }),
                ..
            } => match self.handle_data(now.instant, outbox, index, request, part) {
                Ok(false) => return,
                result => result.map(drop),
            },
            Input::Message {
                message: Message::Archive(ArchiveMessage::Sent { token }),
                ..
            } => {
                holder.send_message(outbox, ArchiveMessage::Received { token });
                if holder.pipeline.handle_sent() {
                    return;
                }
                self.needs_rescan = true;
                Ok(())
            }
            Input::Message { message, .. } => self.handle_message(now.instant, index, message),
            Input::Connected { peer, .. } => return holder.handle_connected(now.instant, peer),
            Input::Closed {
                reason: CloseReason::InvalidFrame(rejection),
                ..
            } => Err(rejection),
            Input::Closed { .. } => {
                self.handle_closed(now.instant, outbox, index);
                Ok(())
            }
            Input::Accepted { .. } | Input::Overflowed { .. } => return,
        };
        let holder = &mut self.search.holders[index];
        if let Err(rejection) = result {
            self.needs_rescan = true;
            self.rejections.push_back((holder.contact.id, rejection));
            holder.disconnect(outbox, HolderState::Banned);
        } else if holder.pipeline.has_too_many_faults() {
            holder.disconnect(outbox, HolderState::Failed);
        }
        self.update_requests(now, outbox);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(due_at) = self.next_tick_at.take_if(|due_at| *due_at <= now.instant) else {
            return;
        };
        if now.instant - due_at >= MAX_TICK_LATENESS {
            self.waiting_since = now.instant;
            for holder in &mut self.search.holders {
                holder.restart_timers(now.instant);
            }
        }
        for holder in &mut self.search.holders {
            self.needs_rescan |= holder.handle_timeout(now.instant, outbox, &self.downlink);
        }
        self.enforce_rival_timeout(now.instant, outbox);
        self.update_requests(now, outbox);
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick_at
    }

    fn get_judge(&self) -> verdict::Judge<'_> {
        verdict::Judge {
            control: &self.control,
            statements: &self.statements,
            previous: self.previous.as_ref(),
        }
    }

    fn update_requests(&mut self, now: Now, outbox: &mut Outbox) {
        let now = now.instant;
        self.advance_window(now, outbox);
        let holders = self.search.holders.iter();
        let due_at = holders
            .filter_map(|holder| holder.poll_timeout(&self.downlink))
            .chain(self.needs_polling(now).then(|| now + POLL_INTERVAL / 2))
            .min();
        let tick_at = self.next_tick_at.unwrap_or(now + TICK_INTERVAL);
        self.next_tick_at = due_at.map(|due_at| due_at.max(now).min(tick_at));
    }

    fn handle_closed(&mut self, now: Instant, outbox: &mut Outbox, index: usize) {
        self.needs_rescan = true;
        let holder = &mut self.search.holders[index];
        let Some(proxy) = holder.connection.filter(|_| self.search.config.is_pinned) else {
            return holder.handle_closed(outbox);
        };
        let has_answered = holder.retained_from_sequence.is_some();
        for holder in &mut self.search.holders {
            if (holder.connection == Some(proxy) || holder.proxy.is_some()) && holder.is_usable() {
                holder.disconnect(outbox, HolderState::Failed);
            }
        }
        if has_answered
            && !self.is_finished()
            && self.proxy_loss_sequence.replace(self.cursor) != Some(self.cursor)
        {
            self.search.restart(now, outbox, &self.get_remaining());
        }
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
                let is_requested = holder.handle_listing(now, &listing);
                for statement in listing.statements.iter().filter(|_| is_requested) {
                    self.statements.insert(self.control.channel(), statement)?;
                }
            }
            Message::Archive(ArchiveMessage::NotHeld { request }) => {
                holder.handle_not_held(request)
            }
            _ => {}
        }
        Ok(())
    }

    /// Verifies one part, and returns whether it completed a segment.
    fn handle_data(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        index: usize,
        request: u32,
        part: Part,
    ) -> Result<bool, Rejection> {
        let holder = &self.search.holders[index];
        let relay = holder.relay.as_ref().map(|relay| relay.id());
        let Some((id, relay)) = holder.pipeline.find_id(request).zip(relay) else {
            return Ok(false);
        };
        // A part caches its verification, so the download's own check costs almost nothing.
        let part = self.verifier.verify_part(part)?;
        self.witness_header(outbox, part.to_verified_header())?;
        let slot = self.slots.get_mut(&id.sequence);
        let slot = slot.filter(|slot| slot.branches.needs_segment(id));
        let holder = &mut self.search.holders[index];
        let pipeline = &mut holder.pipeline;
        self.downlink.record_media(now, id);
        self.downlink
            .record_part(now, pipeline, &part, slot.is_some());
        let Some(parts) = pipeline.push_part(now, &mut self.verifier, request, part.to_part())?
        else {
            return Ok(false);
        };
        pipeline.finish_download(request, &mut self.downlink, slot.is_some());
        holder.has_reconnected = false;
        if let Some(slot) = slot {
            slot.branches.insert_segment(id, parts, relay);
        }
        Ok(true)
    }

    /// Applies the revocation floor of `header`, and reports a new conflict to the connected relays.
    fn witness_header(
        &mut self,
        outbox: &mut Outbox,
        header: VerifiedHeader,
    ) -> Result<(), Rejection> {
        self.control
            .apply_record(&ControlRecord::Delegation(header.delegation.clone()))?;
        let slot = self.slots.get_mut(&header.position.sequence);
        let proof = slot.and_then(|slot| slot.branches.compare_header(header));
        if let Some(record) = proof.map(ControlRecord::Conflict)
            && self.control.apply_record(&record)?
        {
            for connection in self
                .search
                .holders
                .iter()
                .filter_map(|holder| holder.connection)
            {
                outbox.send_control(connection, ControlMessage::Records(vec![record.clone()]));
            }
        }
        Ok(())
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
