//! One relay that a fetch asks, and the segments that it claims to hold.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, MAX_SEQUENCE, RelayId};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, ConnectionId, Contact, Instant, Listing, MAX_LISTING_LENGTH,
    Message, Outbox, RecordRequest, RelayQuery, SegmentId, SessionMessage,
};

/// A relay that owes an answer and sends nothing for this long has failed.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long other connections' bytes can postpone that timeout: twelve handshakes and answers at 30 kbit/s.
const MAX_FIRST_ANSWER_DELAY: Duration = Duration::from_secs(15);
/// How long in all one relay can keep a search waiting that has enough other answers.
const MAX_TOTAL_DELAY: Duration = Duration::from_secs(8);
/// How long a relay's claims can keep a fetch waiting before it supplies a needed part. Later ones are only tried.
const MAX_CLAIM_DELAY: Duration = Duration::from_secs(4);
/// Sequences in one request for a listing. Their statements fit in the answer.
const PAGE_LENGTH: u64 = MAX_LISTING_LENGTH as u64 / 4;
/// Claims of one relay for one sequence that count. An honest relay stores at most 12 per key.
const MAX_CLAIMS_PER_SEQUENCE: usize = 48;
/// A relay holds little more than two hours of a channel.
const MAX_EXPIRED_CODED_COUNT: usize = 8192;

#[derive(Debug)]
pub struct Holder {
    pub(super) contact: Contact,
    pub(super) connection: Option<ConnectionId>,
    /// The connection to the relay that forwards requests, if this one may not be dialled.
    pub(super) proxy: Option<ConnectionId>,
    /// The relay's roster entry, once its `Welcome` has verified.
    pub(super) relay: Option<Advertisement>,
    pub(super) origin: Origin,
    pub(super) state: HolderState,
    pub(super) record_state: RecordState,
    /// Unanswered requests for roster entries.
    pub(super) pending_query_count: usize,
    /// The length of the storage order that it was last asked for.
    order_length: usize,
    /// The relays whose entries it was asked for.
    pub(super) queried_ids: BTreeSet<RelayId>,
    /// Its latest listing said that it does not carry the channel.
    pub(super) is_blocking: bool,
    /// One of its listings has said that it has caught up on the channel's revocations.
    pub(super) was_synchronized: bool,
    /// The pending query only repeats an earlier one, so the search waits only for sequences that it has not listed.
    pub(super) is_polled: bool,
    /// Repeated queries since the search last started.
    pub(super) poll_count: u32,
    /// When its listing was last repeated. A request for a further page does not count.
    pub(super) polled_at: Instant,
    /// A connection has closed since the relay last supplied a segment.
    pub(super) has_reconnected: bool,
    /// When a listing or the storage order was last requested.
    pub(super) queried_at: Instant,
    /// When the relay last sent a part, behind which a listing may be queued.
    pub(super) progressed_at: Instant,
    /// How long it may send nothing while it owes an answer.
    pub(super) response_timeout: Duration,
    /// When the relay last said that it is busy, and the delay that it asked for.
    pub(super) busy: Option<(Instant, Duration)>,
    /// Its latest listing without the segments and statements, while it is usable.
    pub(super) listing: Option<Listing>,
    /// When its `Welcome` arrived, and its wall clock in Unix milliseconds.
    pub(super) clock: Option<(Instant, u64)>,
    /// How long it has kept the search waiting after enough others had answered.
    pub(super) total_delay: Duration,
    /// How long the fetch has waited for its claims since it last supplied a needed part.
    pub(super) claim_delay: Duration,
    /// Its last listing before it failed, until it is dialled anew.
    final_listing: Option<Listing>,
    dialled_at: Instant,
    connected_at: Instant,
    round_trip: Duration,
    /// Counts the closed connections, each of which voids the pending requests.
    epoch: u32,
    /// Sorted.
    claims: VecDeque<SegmentId>,
    /// The listed segments that the relay then refused, as it does when its queue is full, or failed to send.
    refused: BTreeSet<SegmentId>,
    /// The claims below this sequence have been discarded.
    first_retained_sequence: u64,
    /// The claimed sequences that the relay would have to rebuild from shards.
    coded_sequences: BTreeSet<u64>,
    /// The coded segments past retention that it has listed. Downtime prolongs a relay's retention, so they
    /// are claims only once enough relays have a shard.
    pub(super) expired_coded: BTreeSet<SegmentId>,
    /// The lowest needed sequence that no listing has covered.
    first_unlisted_sequence: u64,
}

/// How the fetch learned of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Bootstrap,
    /// The storage order or a broadcast record.
    Roster,
}

/// Only the first answer with the channel's records is awaited, since a relay drops requests beyond its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecordState {
    Unrequested,
    Awaited,
    Received,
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
    /// Returns the relay's roster entry, once it has verified.
    pub fn relay(&self) -> Option<&Advertisement> {
        self.relay.as_ref()
    }

    /// Returns the shortest time in which the relay sent a listing, capped so that delaying its
    /// listings gains it little time for its downloads.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns a number that changes whenever the relay's pending requests become void.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Returns when the relay last said that it is busy.
    pub fn busy_at(&self) -> Option<Instant> {
        self.busy.map(|(instant, _)| instant)
    }

    /// Returns whether the relay has sent the channel's records.
    pub fn has_records(&self) -> bool {
        self.record_state == RecordState::Received
    }

    /// Returns whether the fetch waits for what the relay claims.
    pub fn is_credible(&self) -> bool {
        self.is_usable() && self.claim_delay < MAX_CLAIM_DELAY
    }

    pub fn is_usable(&self) -> bool {
        !matches!(self.state, HolderState::Failed | HolderState::Banned)
    }

    pub fn is_banned(&self) -> bool {
        self.state == HolderState::Banned
    }

    pub fn can_supply(&self, id: SegmentId) -> bool {
        self.is_usable() && self.get_claims(id.sequence).any(|claim| claim == id)
    }

    /// Returns whether the relay would have to rebuild `sequence` from shards.
    pub fn is_coded(&self, sequence: u64) -> bool {
        self.coded_sequences.contains(&sequence)
    }

    /// Returns the highest sequence that the relay has listed.
    pub fn get_last_claimed_sequence(&self) -> Option<u64> {
        self.claims.back().map(|claim| claim.sequence)
    }

    /// Returns the claims for `sequence`. They remain after a failure.
    pub fn get_claims(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.get_claims_from(sequence)
            .take_while(move |id| id.sequence == sequence)
            .take(MAX_CLAIMS_PER_SEQUENCE)
    }

    pub(super) fn new(contact: Contact, origin: Origin) -> Self {
        Self {
            contact,
            connection: None,
            proxy: None,
            relay: None,
            origin,
            state: HolderState::Failed,
            record_state: RecordState::Unrequested,
            pending_query_count: 0,
            queried_ids: BTreeSet::new(),
            order_length: 0,
            is_blocking: false,
            was_synchronized: false,
            is_polled: false,
            poll_count: 0,
            polled_at: Instant::default(),
            has_reconnected: false,
            queried_at: Instant::default(),
            progressed_at: Instant::default(),
            response_timeout: RESPONSE_TIMEOUT,
            busy: None,
            listing: None,
            clock: None,
            total_delay: Duration::ZERO,
            claim_delay: Duration::ZERO,
            final_listing: None,
            dialled_at: Instant::default(),
            connected_at: Instant::default(),
            round_trip: RESPONSE_TIMEOUT / 10,
            epoch: 0,
            claims: VecDeque::new(),
            refused: BTreeSet::new(),
            first_retained_sequence: 0,
            coded_sequences: BTreeSet::new(),
            expired_coded: BTreeSet::new(),
            first_unlisted_sequence: 0,
        }
    }

    /// Sends `message`, dialling if necessary.
    pub(super) fn send_message(&mut self, outbox: &mut Outbox, message: impl Into<Message>) {
        if let Some((proxy, relay)) = self.proxy.zip(self.contact.id) {
            // Records come from the proxy itself.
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

    pub(super) fn request_records(&mut self, outbox: &mut Outbox, request: RecordRequest) {
        if self.record_state == RecordState::Unrequested && self.proxy.is_none() {
            self.record_state = RecordState::Awaited;
        }
        self.send_message(outbox, BroadcastMessage::GetRecords(request));
    }

    /// Requests the first `count` ranks, unless it has been asked for as many.
    pub(super) fn request_order(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        count: usize,
    ) {
        if self.order_length < count {
            self.order_length = count;
            self.send_query(
                now,
                outbox,
                RelayQuery::StorageOrder { channel, offset: 0 },
                count,
            );
        }
    }

    /// Requests each entry of `ids` once, after the storage order has arrived.
    pub(super) fn request_relays(&mut self, now: Instant, outbox: &mut Outbox, ids: &[RelayId]) {
        if self.pending_query_count == 0 {
            for &id in ids {
                if self.queried_ids.insert(id) {
                    self.send_query(now, outbox, RelayQuery::Relay(id), 1);
                }
            }
        }
    }

    fn send_query(&mut self, now: Instant, outbox: &mut Outbox, query: RelayQuery, count: usize) {
        if !self.is_searching() {
            self.queried_at = now;
        }
        self.pending_query_count += 1;
        let count = count as u16;
        self.send_message(outbox, SessionMessage::GetRelays { query, count });
    }

    /// Requests the first page of `sequences`.
    pub(super) fn request_listing(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        sequences: &RangeInclusive<u64>,
    ) {
        if !self.is_usable() {
            self.refused.extend(self.claims.drain(..));
            self.final_listing = None;
            self.relay.take_if(|_| self.proxy.is_none());
        }
        if !self.is_usable() {
            self.dialled_at = now;
        }
        (self.queried_at, self.is_polled) = (now, false);
        if sequences.is_empty() {
            self.state = HolderState::Listed;
            return;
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
    }

    /// Discards the claims below `remaining`, and requests its next page once half a page is left.
    pub(super) fn continue_listing(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        channel: ChannelId,
        remaining: &RangeInclusive<u64>,
    ) {
        // A search that goes back needs the discarded claims again.
        if *remaining.start()
            < std::mem::replace(&mut self.first_retained_sequence, *remaining.start())
        {
            self.final_listing = None;
        }
        self.refused.retain(|id| id.sequence >= *remaining.start());
        while self
            .expired_coded
            .first()
            .is_some_and(|id| id.sequence < *remaining.start())
        {
            self.expired_coded.pop_first();
        }
        self.claims
            .drain(..self.find_claim_index(*remaining.start()));
        self.coded_sequences
            .extract_if(..*remaining.start(), |_| true)
            .for_each(drop);
        self.first_unlisted_sequence = self.first_unlisted_sequence.max(*remaining.start());
        let unlisted = self.first_unlisted_sequence..=*remaining.end();
        if self.state == HolderState::Listed
            && !unlisted.is_empty()
            && self.find_claim_index(*unlisted.start()) < PAGE_LENGTH as usize / 2
        {
            self.request_listing(now, outbox, channel, &unlisted);
        }
    }

    /// Makes the search wait until the relay has listed the remaining range again.
    pub(super) fn invalidate_listing(&mut self) {
        (self.first_unlisted_sequence, self.is_polled) = (0, false);
    }

    pub(super) fn postpone_first_answer(&mut self, now: Instant) {
        if self.listing.is_none() && now < self.queried_at + MAX_FIRST_ANSWER_DELAY {
            self.progressed_at = now;
        }
    }

    pub(super) fn handle_connected(&mut self, now: Instant, peer: Option<RelayId>) {
        self.contact.id = peer.or(self.contact.id);
        // On a long path the handshake alone takes most of the timeout.
        self.progressed_at = now;
        self.connected_at = now;
    }

    pub(super) fn measure_dial(&self, now: Instant) -> Duration {
        now - self.dialled_at
    }

    /// Takes the claims of `listing`, and returns whether it was requested.
    pub(super) fn handle_listing(&mut self, now: Instant, mut listing: Listing) -> bool {
        let HolderState::AwaitingListing {
            first_sequence,
            last_sequence,
        } = self.state
        else {
            return false;
        };
        // A proxy still forwards the answer to a request that timed out, which was for a later range.
        if listing.previous_sequence >= Some(first_sequence) {
            return false;
        }
        let mut page = std::mem::take(&mut listing.segments);
        page.truncate(MAX_LISTING_LENGTH);
        page.retain(|id| id.sequence >= first_sequence);
        page.sort_unstable();
        page.dedup();
        let last_claimed = page.last().map(|id| id.sequence);
        let has_statements = listing.statements.drain(..).any(|statement| {
            (first_sequence..=last_sequence).contains(statement.sequences().end())
        });
        // A short page is final, or a malicious relay could prolong the search for ever.
        let sequences = page.chunk_by(|id, next| id.sequence == next.sequence);
        let claim_count: usize = sequences
            .map(|ids| ids.len().min(MAX_CLAIMS_PER_SEQUENCE))
            .sum();
        let last_listed =
            if listing.is_truncated && claim_count >= gust_wire::MIN_LISTING_PAGE_LENGTH {
                last_claimed.map_or(last_sequence, |sequence| sequence.min(last_sequence))
            } else if last_sequence - first_sequence == PAGE_LENGTH - 1 && !has_statements {
                let next_claimed = last_claimed.filter(|&sequence| sequence > last_sequence);
                next_claimed.map_or(MAX_SEQUENCE, |sequence| MAX_SEQUENCE.min(sequence - 1))
            } else {
                last_sequence
            };
        if (first_sequence..=last_listed).contains(&self.first_unlisted_sequence) {
            self.first_unlisted_sequence = last_listed + 1;
        }
        (self.refused).retain(|id| !(first_sequence..=last_listed).contains(&id.sequence));
        let is_expired_coded = |id: &mut SegmentId| {
            id.sequence < listing.retained_from_sequence
                && listing.coded_sequences.binary_search(&id.sequence).is_ok()
        };
        let expired = Vec::from_iter(page.extract_if(.., is_expired_coded));
        let capacity = MAX_EXPIRED_CODED_COUNT - self.expired_coded.len();
        self.expired_coded
            .extend(expired.into_iter().take(capacity));
        page.into_iter().for_each(|id| self.insert_claim(id));
        for sequence in listing.coded_sequences.drain(..) {
            if self.get_claims(sequence).next().is_some() {
                self.coded_sequences.insert(sequence);
            }
        }
        self.state = HolderState::Listed;
        self.round_trip = self
            .round_trip
            .min(now - self.queried_at.max(self.connected_at));
        self.is_blocking = listing.is_blocked;
        self.was_synchronized |= listing.is_synchronized;
        self.listing = Some(listing);
        true
    }

    /// An honest relay's overlapping pages add up to under half of the limit.
    pub(super) fn insert_claim(&mut self, id: SegmentId) {
        if let Err(index) = self.claims.binary_search(&id) {
            self.claims.insert(index, id);
            self.claims.truncate(4 * MAX_LISTING_LENGTH);
        }
    }

    /// Turns the expired coded segments that `can_rebuild` into claims.
    pub(super) fn claim_expired(&mut self, can_rebuild: impl Fn(&SegmentId) -> bool) {
        for id in Vec::from_iter(self.expired_coded.iter().copied().filter(can_rebuild)) {
            if self.is_usable()
                && self.claims.len() < 2 * MAX_LISTING_LENGTH
                && !self.refused.contains(&id)
            {
                self.insert_claim(id);
                self.coded_sequences.insert(id.sequence);
            }
        }
    }

    pub(super) fn remove_claim(&mut self, id: SegmentId) {
        self.claims.retain(|&claim| claim != id);
        self.refused.insert(id);
    }

    /// Relays close idle connections, so the claims stay valid and the next request dials again.
    pub(super) fn handle_closed(&mut self, outbox: &mut Outbox) {
        if self.listing.is_none() || self.has_reconnected {
            return self.disconnect(outbox, HolderState::Failed);
        }
        self.has_reconnected = true;
        self.close_connection(outbox, HolderState::Listed);
    }

    /// Returns when the relay fails, if it owes the search an answer.
    pub(super) fn compute_deadline(&self, min_timeout: Duration) -> Option<Instant> {
        self.is_searching().then(|| {
            self.progressed_at.max(self.queried_at) + self.response_timeout.max(min_timeout)
        })
    }

    /// Returns whether the relay has failed, or has not introduced itself in the usual time. A busy
    /// one is not silent: asking more relays would add to the load.
    pub(super) fn is_silent(&self, now: Instant, usual_delay: Duration) -> bool {
        let is_late = self.relay.is_none() && now - self.queried_at >= usual_delay;
        self.proxy.is_none() && self.busy.is_none() && (is_late || !self.is_usable())
    }

    /// Returns whether the relay has owed an answer for longer than a usual request takes, and is not busy.
    pub(super) fn is_late(&self, now: Instant, usual_delay: Duration) -> bool {
        self.busy_at() < Some(self.queried_at)
            && now - self.queried_at.max(self.progressed_at) >= usual_delay
    }

    /// Returns the relay's listing, if that covers `sequences` and it has not failed with a claim among
    /// them that `is_needed`.
    pub(super) fn find_full_answer(
        &self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> Option<&Listing> {
        let mut claims = self
            .get_claims_from(*sequences.start())
            .take_while(|id| id.sequence <= *sequences.end());
        let listing = self.listing.as_ref().or(self.final_listing.as_ref());
        listing.filter(|_| {
            self.first_unlisted_sequence > *sequences.end()
                && !(self.refused.iter())
                    .any(|&id| sequences.contains(&id.sequence) && is_needed(id))
                && (self.is_credible() || !claims.any(is_needed))
        })
    }

    /// Returns whether it has claimed a segment among `sequences` that `is_needed`, and has not been banned.
    pub(super) fn has_listed(
        &self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> bool {
        let claims = self
            .get_claims_from(*sequences.start())
            .take_while(|id| id.sequence <= *sequences.end());
        let refused = self
            .refused
            .iter()
            .copied()
            .filter(|id| sequences.contains(&id.sequence));
        !self.is_banned() && claims.chain(refused).any(is_needed)
    }

    pub fn is_too_slow(&self) -> bool {
        self.total_delay >= MAX_TOTAL_DELAY
    }

    /// Returns whether the search waits for the relay's pending answers.
    fn is_awaited(&self) -> bool {
        (!self.is_polled || self.listing.is_some()) && !self.is_too_slow()
    }

    pub fn is_searching(&self) -> bool {
        self.is_awaiting_introduction() || matches!(self.state, HolderState::AwaitingListing { .. })
    }

    /// Returns the lowest sequence for which the search awaits the relay's answer.
    pub(super) fn find_first_unanswered(&self) -> Option<u64> {
        (self.is_searching() && self.is_awaited()).then(|| self.first_unlisted_sequence())
    }

    fn is_awaiting_introduction(&self) -> bool {
        self.pending_query_count > 0 || self.record_state == RecordState::Awaited
    }

    /// Until the relay has named the holders, further relays may have to list everything.
    pub(super) fn first_unlisted_sequence(&self) -> u64 {
        self.first_unlisted_sequence * u64::from(!self.is_awaiting_introduction())
    }

    pub fn get_claims_from(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.claims
            .range(self.find_claim_index(sequence)..)
            .copied()
    }

    /// Closes the connection, and discards the relay's answers and pending requests.
    pub(super) fn disconnect(&mut self, outbox: &mut Outbox, state: HolderState) {
        self.close_connection(outbox, state);
        self.final_listing = self.listing.take();
    }

    pub(super) fn close_connection(&mut self, outbox: &mut Outbox, state: HolderState) {
        if let Some(connection) = self.connection.take() {
            outbox.close(connection);
        }
        if std::mem::take(&mut self.pending_query_count) > 0 {
            self.order_length = 0;
            self.queried_ids.clear();
        }
        if self.record_state == RecordState::Awaited {
            self.record_state = RecordState::Unrequested;
        }
        self.state = state;
        self.epoch = self.epoch.wrapping_add(1);
    }

    fn find_claim_index(&self, sequence: u64) -> usize {
        self.claims
            .partition_point(|claim| claim.sequence < sequence)
    }
}
