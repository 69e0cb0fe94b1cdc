//! One relay that a fetch asks, and the segments that it claims to hold.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, MAX_SEQUENCE, RelayId};
use gust_wire::{
    ArchiveMessage, ConnectionId, Contact, Instant, Listing, MAX_LISTING_LENGTH,
    MAX_LISTING_POINTERS, Message, Outbox, RelayQuery, SEARCH_STEP_DURATION, SegmentId,
    SessionMessage,
};

use super::pipeline::{Downlink, Pipeline};

/// A relay that owes an answer and makes no progress for this long has failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits the time that a relay gains for its downloads by delaying its listing.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Sequences in one request for a listing. Their statements fit in the answer.
const PAGE_LENGTH: u64 = 256;
/// The next page is requested when fewer claims than this remain.
const MIN_PAGE_LENGTH: usize = PAGE_LENGTH as usize / 2;
/// Claims kept for one relay. An honest relay's overlapping pages add up to under half of this.
const MAX_CLAIM_COUNT: usize = 4 * MAX_LISTING_LENGTH;
/// Claims of one relay for one sequence that count. An honest relay stores at most 12 per key.
const MAX_CLAIMS_PER_SEQUENCE: usize = 48;

#[derive(Debug)]
pub(super) struct Holder {
    pub contact: Contact,
    pub connection: Option<ConnectionId>,
    /// The connection to the relay that forwards requests, if this one may not be dialled.
    pub proxy: Option<ConnectionId>,
    /// The relay's roster entry, once its `Welcome` has verified.
    pub relay: Option<Advertisement>,
    pub origin: Origin,
    pub state: HolderState,
    pub is_awaiting_relays: bool,
    /// The pending query only repeats an earlier one, so the search does not wait for it.
    pub is_polled: bool,
    pub is_synchronized: bool,
    /// It has sent a listing since it was last dialled anew, even if it then failed.
    has_listed: bool,
    /// The same for a completed handshake.
    pub has_connected: bool,
    /// Known once the relay has sent a listing.
    pub retained_from_sequence: Option<u64>,
    pub pointers: Vec<Advertisement>,
    pub pipeline: Pipeline,
    /// A connection has closed since the relay last supplied a segment.
    pub has_reconnected: bool,
    pub round_trip: Duration,
    /// When a listing or the storage order was last requested.
    pub queried_at: Instant,
    connected_at: Instant,
    /// Sorted.
    claims: VecDeque<SegmentId>,
    /// The lowest needed sequence that no listing has covered.
    first_unlisted_sequence: u64,
}

/// How the fetch learned of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Bootstrap,
    StorageOrder,
    Pointer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HolderState {
    AwaitingListing {
        first_sequence: u64,
        last_sequence: u64,
    },
    Listed,
    /// It timed out or disconnected. The next search tries it again.
    Failed,
    /// It sent something invalid, and is not asked again.
    Banned,
}

impl Holder {
    pub fn new(contact: Contact, origin: Origin) -> Self {
        Self {
            contact,
            connection: None,
            proxy: None,
            relay: None,
            origin,
            state: HolderState::Failed,
            is_awaiting_relays: false,
            is_polled: false,
            is_synchronized: false,
            has_listed: false,
            has_connected: false,
            retained_from_sequence: None,
            pointers: Vec::new(),
            pipeline: Pipeline::new(),
            has_reconnected: false,
            round_trip: MAX_ROUND_TRIP,
            queried_at: Instant::default(),
            connected_at: Instant::default(),
            claims: VecDeque::new(),
            first_unlisted_sequence: 0,
        }
    }

    pub fn with_proxy(self, proxy: ConnectionId, relay: Advertisement) -> Self {
        Self {
            proxy: Some(proxy),
            relay: Some(relay),
            ..self
        }
    }

    /// Sends `message`, dialling if necessary.
    pub fn send_message(&mut self, outbox: &mut Outbox, message: impl Into<Message>) {
        if let Some((proxy, relay)) = self.proxy.zip(self.contact.id) {
            // Control records come from the proxy itself.
            if let Message::Archive(message) = message.into()
                && let Ok(message) = message.try_into().map(Box::new)
            {
                outbox.send_control(proxy, ArchiveMessage::Proxied { relay, message });
            }
            return;
        }
        let connection = *self
            .connection
            .get_or_insert_with(|| outbox.connect(self.contact.clone()));
        outbox.send_control(connection, message);
    }

    pub fn request_order(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        count: usize,
    ) {
        if !std::mem::replace(&mut self.is_awaiting_relays, true) {
            let (query, count) = (
                RelayQuery::StorageOrder { channel, offset: 0 },
                count as u16,
            );
            self.send_message(outbox, SessionMessage::GetRelays { query, count });
            self.queried_at = now;
        }
    }

    pub fn request_listing(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        sequences: &RangeInclusive<u64>,
    ) {
        if !self.is_usable() {
            self.claims.clear();
            (self.has_listed, self.has_connected) = (false, false);
            self.relay.take_if(|_| self.proxy.is_none());
        }
        let first_sequence = *sequences.start();
        let last_sequence = first_sequence
            .saturating_add(PAGE_LENGTH - 1)
            .min(*sequences.end());
        self.send_message(
            outbox,
            ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            },
        );
        self.state = HolderState::AwaitingListing {
            first_sequence,
            last_sequence,
        };
        self.first_unlisted_sequence = self.first_unlisted_sequence.max(first_sequence);
        (self.queried_at, self.is_polled) = (now, false);
    }

    /// Discards the claims below `remaining`, and requests its unlisted end once few claims are left.
    pub fn continue_listing(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        remaining: &RangeInclusive<u64>,
    ) {
        self.claims
            .drain(..self.find_claim_index(*remaining.start()));
        self.first_unlisted_sequence = self.first_unlisted_sequence.max(*remaining.start());
        let unlisted = self.first_unlisted_sequence..=*remaining.end();
        if self.state == HolderState::Listed
            && !unlisted.is_empty()
            && self.find_claim_index(*unlisted.start()) < MIN_PAGE_LENGTH
        {
            self.request_listing(now, outbox, channel, &unlisted);
        }
    }

    /// Makes the search wait until the relay has listed the remaining range again.
    pub fn invalidate_listing(&mut self) {
        (self.first_unlisted_sequence, self.is_polled) = (0, false);
    }

    pub fn handle_connected(&mut self, now: Instant, peer: Option<RelayId>) {
        self.contact.id = peer.or(self.contact.id);
        (self.connected_at, self.has_connected) = (now, true);
    }

    /// Returns whether the listing was requested.
    pub fn handle_listing(&mut self, now: Instant, listing: &Listing) -> bool {
        let HolderState::AwaitingListing {
            first_sequence,
            mut last_sequence,
        } = self.state
        else {
            return false;
        };
        let listed = listing.segments.iter().take(MAX_LISTING_LENGTH).copied();
        let page = normalize_claims(listed.filter(|id| id.sequence >= first_sequence).collect());
        // A short page is final, or a malicious relay could prolong the search for ever.
        if listing.is_truncated && page.len() >= MIN_PAGE_LENGTH {
            last_sequence = last_sequence.min(page[page.len() - 1].sequence);
        } else if last_sequence - first_sequence == PAGE_LENGTH - 1 {
            // The relay holds nothing up to its next sequence.
            let next = page.last().filter(|id| id.sequence > last_sequence);
            last_sequence = next.map_or(MAX_SEQUENCE, |id| MAX_SEQUENCE.min(id.sequence - 1));
        }
        if (first_sequence..=last_sequence).contains(&self.first_unlisted_sequence) {
            self.first_unlisted_sequence = last_sequence + 1;
        }
        let claims = self.claims.drain(..).chain(page).collect();
        self.claims = normalize_claims(claims).into();
        self.state = HolderState::Listed;
        self.round_trip = self
            .round_trip
            .min(now - self.queried_at.max(self.connected_at));
        self.is_synchronized = listing.is_synchronized;
        self.has_listed = true;
        self.retained_from_sequence = Some(listing.retained_from_sequence);
        self.pointers = listing
            .pointers
            .iter()
            .take(MAX_LISTING_POINTERS)
            .cloned()
            .collect();
        true
    }

    pub fn handle_not_held(&mut self, request: u32) {
        if let Some(id) = self.pipeline.handle_not_held(request) {
            self.claims.retain(|&claim| claim != id);
        }
    }

    /// Relays close idle connections, so the claims stay valid and the next request dials again.
    pub fn handle_closed(&mut self, outbox: &mut Outbox) {
        if self.retained_from_sequence.is_none() || self.has_reconnected {
            return self.disconnect(outbox, HolderState::Failed);
        }
        self.has_reconnected = true;
        self.close_connection(outbox, HolderState::Listed);
    }

    /// Returns whether the relay has now failed or stalled.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        downlink: &Downlink,
    ) -> bool {
        if self
            .poll_timeout(downlink)
            .is_none_or(|due_at| now < due_at)
        {
            return false;
        }
        if self
            .compute_deadline()
            .is_some_and(|deadline| now >= deadline)
        {
            self.disconnect(outbox, HolderState::Failed);
        } else {
            self.pipeline.mark_stalled();
        }
        true
    }

    /// Returns when the relay fails or stalls, if it owes an answer.
    pub fn poll_timeout(&self, downlink: &Downlink) -> Option<Instant> {
        let stall_time = self.pipeline.compute_stall_time(downlink, self.round_trip);
        self.compute_deadline().into_iter().chain(stall_time).min()
    }

    pub fn restart_timers(&mut self, now: Instant) {
        self.pipeline.progressed_at = now;
    }

    /// Returns whether the relay has failed, or has not introduced itself in the usual time.
    pub fn is_silent(&self, now: Instant) -> bool {
        let is_late = self.relay.is_none() && now - self.queried_at >= SEARCH_STEP_DURATION;
        self.proxy.is_none() && (is_late || !self.is_usable())
    }

    /// Returns whether nothing has arrived from the relay since it was last dialled anew.
    pub fn is_unreachable(&self) -> bool {
        !self.has_connected && !self.has_listed && self.state != HolderState::Banned
    }

    pub fn is_searching(&self) -> bool {
        self.is_awaiting_relays || matches!(self.state, HolderState::AwaitingListing { .. })
    }

    /// Returns the lowest sequence for which the search awaits the relay's answer.
    pub fn find_first_unanswered(&self) -> Option<u64> {
        let sequence = if self.is_awaiting_relays {
            0
        } else {
            self.first_unlisted_sequence
        };
        (self.is_searching() && !self.is_polled).then_some(sequence)
    }

    pub fn is_usable(&self) -> bool {
        !matches!(self.state, HolderState::Failed | HolderState::Banned)
    }

    pub fn can_supply(&self, id: SegmentId) -> bool {
        self.is_usable() && self.get_claims(id.sequence).any(|claim| claim == id)
    }

    pub fn get_claims(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.get_claims_from(sequence)
            .take_while(move |id| id.sequence == sequence)
            .take(MAX_CLAIMS_PER_SEQUENCE)
    }

    /// Returns the claims from `sequence` on.
    pub fn get_claims_from(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.claims
            .range(self.find_claim_index(sequence)..)
            .copied()
    }

    /// Closes the connection, and discards the relay's answers and pending requests.
    pub fn disconnect(&mut self, outbox: &mut Outbox, state: HolderState) {
        self.close_connection(outbox, state);
        (self.is_synchronized, self.retained_from_sequence) = (false, None);
        self.pointers.clear();
    }

    fn close_connection(&mut self, outbox: &mut Outbox, state: HolderState) {
        if let Some(connection) = self.connection.take() {
            outbox.close(connection);
        }
        (self.state, self.is_awaiting_relays) = (state, false);
        self.pipeline.reset();
    }

    /// A listing does not extend the deadline of a download.
    fn compute_deadline(&self) -> Option<Instant> {
        let progressed_at = self.pipeline.progressed_at;
        if !self.pipeline.is_empty() {
            return Some(progressed_at + RESPONSE_TIMEOUT);
        }
        self.is_searching()
            .then(|| progressed_at.max(self.queried_at) + RESPONSE_TIMEOUT)
    }

    fn find_claim_index(&self, sequence: u64) -> usize {
        self.claims
            .partition_point(|claim| claim.sequence < sequence)
    }
}

fn normalize_claims(mut claims: Vec<SegmentId>) -> Vec<SegmentId> {
    claims.sort_unstable();
    claims.dedup();
    claims.truncate(MAX_CLAIM_COUNT);
    claims
}
