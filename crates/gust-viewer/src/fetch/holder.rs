//! One relay that a fetch asks, and the segments that it claims to hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use gust_log::{Advertisement, ChannelId};
use gust_wire::{
    ArchiveMessage, ConnectionId, Contact, Instant, Listing, MAX_LISTING_LENGTH,
    MAX_LISTING_POINTERS, Message, Outbox, SEARCH_STEP_DURATION, SegmentDownload, SegmentId,
};

/// A relay that owes an answer and makes no progress for this long has failed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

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
    pub is_synchronized: bool,
    pub retained_from_sequence: Option<u64>,
    pub pointers: Vec<Advertisement>,
    /// Sorted by ID.
    pub claims: VecDeque<SegmentId>,
    /// The claims that came to the relay by repair.
    pub repaired_claims: BTreeSet<SegmentId>,
    pub downloads: BTreeMap<u32, SegmentDownload>,
    /// Requests that the relay refused, or that another relay had to answer for it.
    pub fault_count: usize,
    /// Whole segments whose `Sent` has yet to arrive. Any other `Sent` is a fault.
    pub expected_sent_count: usize,
    /// When the whole remaining range was last requested from it.
    pub queried_at: Instant,
    progressed_at: Instant,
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
    },
    /// Its claims continue at `next_sequence`.
    Truncated {
        next_sequence: u64,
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
            is_synchronized: false,
            retained_from_sequence: None,
            pointers: Vec::new(),
            claims: VecDeque::new(),
            repaired_claims: BTreeSet::new(),
            downloads: BTreeMap::new(),
            fault_count: 0,
            expected_sent_count: 0,
            queried_at: Instant::default(),
            progressed_at: Instant::default(),
        }
    }

    pub fn with_proxy(self, proxy: ConnectionId, relay: Advertisement) -> Self {
        Self {
            proxy: Some(proxy),
            relay: Some(relay),
            ..self
        }
    }

    /// Sends `message`, dialling if necessary. Call it before recording the request as pending.
    pub fn send_request(&mut self, now: Instant, outbox: &mut Outbox, message: impl Into<Message>) {
        if self.deadline().is_none() {
            self.progressed_at = now;
        }
        self.send_message(outbox, message.into());
    }

    pub fn send_message(&mut self, outbox: &mut Outbox, message: Message) {
        if let Some((proxy, relay)) = self.proxy.zip(self.contact.id) {
            // Control records come from the proxy itself.
            if let Message::Archive(message) = message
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

    pub fn request_listing(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        first_sequence: u64,
        last_sequence: u64,
    ) {
        self.send_request(
            now,
            outbox,
            ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            },
        );
        self.state = HolderState::AwaitingListing { first_sequence };
    }

    pub fn handle_listing(&mut self, now: Instant, listing: Listing) {
        let HolderState::AwaitingListing { first_sequence } = self.state else {
            return;
        };
        self.repaired_claims.extend(
            listing
                .repaired_indices
                .iter()
                .filter_map(|&index| listing.segments.get(usize::from(index))),
        );
        let mut claims: Vec<_> = self.claims.drain(..).chain(listing.segments).collect();
        claims.sort_unstable();
        claims.dedup();
        self.claims = claims.into();
        // A short page is final, or a malicious relay could prolong the search for ever.
        let is_truncated = listing.is_truncated
            && self.get_claims_from(first_sequence).count() >= MAX_LISTING_LENGTH / 2;
        self.state = match self.claims.back() {
            Some(last) if is_truncated => HolderState::Truncated {
                next_sequence: last.sequence.saturating_add(1),
            },
            _ => HolderState::Listed,
        };
        self.is_synchronized = listing.is_synchronized;
        self.retained_from_sequence = Some(listing.retained_from_sequence);
        self.pointers = listing.pointers;
        self.pointers.truncate(MAX_LISTING_POINTERS);
        if self.downloads.is_empty() {
            self.record_progress(now);
        }
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.progressed_at = now;
    }

    /// Returns when the relay fails, if it owes an answer.
    pub fn deadline(&self) -> Option<Instant> {
        (self.is_searching() || !self.downloads.is_empty())
            .then(|| self.progressed_at + RESPONSE_TIMEOUT)
    }

    /// Returns whether the relay has failed, or has not introduced itself in the usual time.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.relay.is_none() && now - self.progressed_at >= SEARCH_STEP_DURATION
    }

    pub fn is_searching(&self) -> bool {
        self.is_awaiting_relays || matches!(self.state, HolderState::AwaitingListing { .. })
    }

    pub fn is_usable(&self) -> bool {
        !matches!(self.state, HolderState::Failed | HolderState::Banned)
    }

    pub fn is_downloading(&self, sequence: u64) -> bool {
        self.downloads
            .values()
            .any(|download| download.id().sequence == sequence)
    }

    pub fn discard_claims_before(&mut self, sequence: u64) {
        while let Some(id) = self.claims.pop_front_if(|id| id.sequence < sequence) {
            self.repaired_claims.remove(&id);
        }
    }

    pub fn get_claims(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.get_claims_from(sequence)
            .take_while(move |id| id.sequence == sequence)
    }

    /// Returns the claims from `sequence` on.
    pub fn get_claims_from(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.claims
            .range(self.claims.partition_point(|id| id.sequence < sequence)..)
            .copied()
    }

    /// Closes the connection, and discards the relay's claims and pending requests.
    pub fn disconnect(&mut self, outbox: &mut Outbox, state: HolderState) {
        if let Some(connection) = self.connection {
            outbox.close(connection);
        }
        *self = Self {
            state,
            proxy: self.proxy,
            relay: self.relay.take().filter(|_| self.proxy.is_some()),
            ..Self::new(self.contact.clone(), self.origin)
        };
    }
}
