//! One request to a channel's registrars, which registers records or reads them with a quorum.

mod activity;
mod evidence;
mod selection;

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{
    Advertisement, BroadcastSet, ChannelControl, ChannelId, Hash, Quorum, REGISTRAR_COUNT,
    Rejection, RelayId, SignedBroadcastRecord,
};

use self::activity::{Activity, RETRANSMISSION_DELAY};
use self::evidence::Evidence;
use self::selection::{MIN_VIEW_LEAD, Peer, RequestState, RoundKind, Selection, Selector};
use crate::{
    BroadcastMessage, CloseReason, ConnectionId, Contact, Input, Instant, KnownPeers, Message,
    Network, Outbox, RecordRequest, RegistrarAnswer, RegistrarRefusal, RelayQuery, RelayRequests,
    SessionMessage, TokenBucket, Transport, merge_relays,
};

/// Ends a round that keeps making progress. A read transfers about 50 KB, which takes 13 s at 30 kbit/s.
const ROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// After its quorum, a read waits at most this long for the requests that are not overdue, since relays that
/// withhold records answer first.
const READ_GRACE: Duration = Duration::from_millis(500);
/// Resolution of the timeouts and the pacing.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Dials a second, and at once, of a round that shares a live stream's uplink: 400 kbit/s for under a second.
const PACED_DIAL_RATE: u64 = 20;
const PACED_DIAL_BURST: u64 = 5;

/// Asks some introducers, and at most once each the relays that they list as registrars.
///
/// It dials through its owner's [`Outbox`], so it can run inside any state machine.
#[derive(Debug)]
pub struct RegistrarRound {
    /// The records to register. Without any, the round reads.
    registered: Option<Vec<SignedBroadcastRecord>>,
    scope: Scope,
    transport: Transport,
    introducers: Vec<Contact>,
    known_relays: Vec<Advertisement>,
    dial_budget: Option<TokenBucket>,
    evidence: Evidence,
    attempt: Attempt,
}

/// The state that [`RegistrarRound::restart_round`] discards.
#[derive(Debug)]
struct Attempt {
    /// Tells its answers from those of an earlier round on a shared connection.
    request_id: u32,
    requests: RelayRequests,
    /// One for each entry of `requests`.
    peers: Vec<Peer>,
    activity: Activity,
    quorum: Quorum,
    /// One for each answer.
    refusals: Vec<Option<RegistrarRefusal>>,
    busy_count: usize,
    quorum_reached_at: Option<Instant>,
    recheck: Recheck,
    started_at: Instant,
    next_tick_at: Instant,
}

/// Whether a read asks the silent relays again once it has its quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Recheck {
    NotNeeded,
    /// A late answer has preceded the quorum.
    Needed,
    Started,
}

/// The relays that a round may dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scope {
    Registrars,
    Introducers,
    /// Like `Introducers`, and never a quorum, since one relay can claim to be the only registrar.
    Pinned,
}

/// Why a round ended without a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// Most relays that answered did confirm.
    #[error("too few of the channel's first 20 relays answered")]
    Unreachable,
    /// The round was made [`RegistrarRound::with_pinned_relays`].
    #[error("one pinned relay is no read quorum")]
    Pinned,
    /// The most frequent refusal.
    #[error(transparent)]
    Refused(RegistrarRefusal),
}

impl QuorumError {
    /// Returns whether the relays run and may confirm a repetition within seconds.
    pub fn is_transient(self) -> bool {
        use RegistrarRefusal::{Overloaded, Unknown};
        matches!(self, Self::Refused(Unknown | Overloaded))
    }
}

impl Attempt {
    fn new(now: Instant, channel: ChannelId, requests: RelayRequests) -> Self {
        let elapsed = (now - Instant::default()).as_nanos();
        let address = requests
            .first()
            .map_or("", |entry| &entry.contact().address);
        let hash =
            Hash::compute(&[&channel.0[..], &elapsed.to_le_bytes(), address.as_bytes()].concat());
        let peers = requests.iter();
        Self {
            request_id: u32::from_le_bytes(hash.0.as_chunks().0[0]),
            peers: Vec::from_iter(peers.map(|entry| Peer::new(entry.contact().id, true))),
            requests,
            activity: Activity::new(now),
            quorum: Quorum::default(),
            refusals: Vec::new(),
            busy_count: 0,
            quorum_reached_at: None,
            recheck: Recheck::NotNeeded,
            started_at: now,
            next_tick_at: now,
        }
    }
}

impl RegistrarRound {
    /// Prepares a read of the records of `channel` over TLS. Nothing is dialled before [`Self::advance_round`].
    pub fn new(
        now: Instant,
        channel: ChannelId,
        network: &Network,
        introducers: impl IntoIterator<Item = Contact>,
    ) -> Self {
        let introducers = Vec::from_iter(introducers);
        let (authorities, contacts) = (network.authorities.clone(), introducers.iter().cloned());
        let requests = RelayRequests::new(authorities, contacts, ROUND_TIMEOUT);
        Self {
            registered: None,
            scope: Scope::Registrars,
            transport: Transport::Tls,
            introducers,
            known_relays: Vec::new(),
            dial_budget: None,
            evidence: Evidence::new(channel, network.id()),
            attempt: Attempt::new(now, channel, requests),
        }
    }

    /// Registers `records` instead of reading.
    #[must_use]
    pub fn with_registration(mut self, records: Vec<SignedBroadcastRecord>) -> Self {
        self.registered = Some(records);
        self
    }

    /// Uses `transport` instead of TLS. Introducers and registrars that do not offer it count as absent.
    #[must_use]
    pub fn with_transport(mut self, transport: Transport) -> Self {
        self.transport = transport;
        self.reset_attempt(self.attempt.started_at);
        self
    }

    /// Adds further relays of the seeds in `peers`, which are asked only if the first introducers decide nothing.
    #[must_use]
    pub fn with_further_seeds(mut self, peers: &KnownPeers, rng: &mut fastrand::Rng) -> Self {
        peers.append_seeded(&mut self.introducers, self.transport, rng);
        self.reset_attempt(self.attempt.started_at);
        self
    }

    /// Supplies verified roster entries. An introducer is then asked for its entries only if it lists another relay.
    #[must_use]
    pub fn with_known_relays(self, known_relays: Vec<Advertisement>) -> Self {
        Self {
            known_relays,
            ..self
        }
    }

    /// Spreads the dials, so that their handshakes do not delay a stream on the same uplink.
    #[must_use]
    pub fn with_pacing(self) -> Self {
        let dial_budget = Some(TokenBucket::new(PACED_DIAL_RATE, PACED_DIAL_BURST));
        Self {
            dial_budget,
            ..self
        }
    }

    /// Contacts no other relay.
    #[must_use]
    pub fn with_only_introducers(self) -> Self {
        let scope = Scope::Introducers;
        Self { scope, ..self }
    }

    /// Like [`Self::with_only_introducers`], and ends with [`QuorumError::Pinned`] in place of a quorum.
    #[must_use]
    pub fn with_pinned_relays(self) -> Self {
        let scope = Scope::Pinned;
        Self { scope, ..self }
    }

    /// Asks `relay` on the owner's open `connection`, which the round never closes. The owner has verified that
    /// `relay` is its peer. It is an introducer if the owner chose it without any relay's help.
    pub fn add_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        relay: &Advertisement,
        is_introducer: bool,
        outbox: &mut Outbox,
    ) {
        let Some(contact) = Contact::from_advertisement(relay, self.transport) else {
            return;
        };
        let index = self.insert_peer(contact);
        let peer = &mut self.attempt.peers[index];
        if peer.state == RequestState::Unsent {
            (peer.state, peer.is_introducer) =
                (RequestState::Expected, peer.is_introducer || is_introducer);
            (self.attempt.requests).adopt_connection(now, index, connection, relay.clone());
            self.attempt.activity.record_request(now);
            outbox.send_control(connection, self.create_request(index));
        }
    }

    /// Sets the introducers of the next [`Self::restart_round`].
    pub fn set_introducers(&mut self, introducers: Vec<Contact>) {
        self.introducers = introducers;
    }

    /// Begins again with the same introducers and without links. It keeps the records, which relays do not repeat.
    pub fn restart_round(&mut self, now: Instant, outbox: &mut Outbox) {
        self.close_connections(now, outbox);
        self.reset_attempt(now);
    }

    /// Continues a round that has ended with `error`. If relays were busy, the confirmations stay and only the others are
    /// asked, since full relays rarely have room at the same time. Otherwise, or near its timeout, it is restarted.
    pub fn repeat_round(&mut self, now: Instant, error: QuorumError, outbox: &mut Outbox) {
        let attempt = &mut self.attempt;
        if error != QuorumError::Refused(RegistrarRefusal::Overloaded)
            || now - attempt.started_at >= ROUND_TIMEOUT * 2 / 3
        {
            return self.restart_round(now, outbox);
        }
        let is_known = |id: &RelayId| self.known_relays.iter().any(|relay| relay.id() == *id);
        for peer in &mut attempt.peers {
            if peer.state != RequestState::Answered || !peer.view.iter().all(is_known) {
                *peer = Peer::new(peer.id, peer.is_introducer);
            }
        }
        attempt.refusals.retain(Option::is_none);
        (attempt.busy_count, attempt.activity) = (0, Activity::new(now));
    }

    /// Returns when the earliest request was sent whose answer counts.
    pub fn started_at(&self) -> Instant {
        self.attempt.started_at
    }

    fn reset_attempt(&mut self, now: Instant) {
        self.evidence.clear_clocks();
        let authorities = self.attempt.requests.authorities().into();
        let contacts = self.introducers.iter().cloned();
        let requests =
            RelayRequests::with_transport(authorities, contacts, ROUND_TIMEOUT, self.transport);
        self.attempt = Attempt::new(now, self.control().channel(), requests);
    }

    /// Returns the verified records of all answers so far, whether or not those confirmed.
    pub fn records(&self) -> &BroadcastSet {
        self.evidence.records()
    }

    /// Returns the highest floor and proof in those answers.
    pub fn control(&self) -> &ChannelControl {
        self.evidence.control()
    }

    /// Returns the verified roster entries of the relays that answered or were listed, in no order.
    pub fn known_relays(&self) -> &[Advertisement] {
        &self.known_relays
    }

    /// Returns the median wall clock of the introducers that it dialled.
    pub fn estimate_unix_ms(&self, now: Instant) -> Option<u64> {
        self.evidence.estimate_unix_ms(now)
    }

    /// Returns how many relays have answered.
    pub fn count_answers(&self) -> usize {
        self.attempt.refusals.len()
    }

    /// Returns whether the round has a request on `connection`.
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.attempt.requests.find_index(connection).is_some()
    }

    /// Processes `input`, and returns it if it is for the owner. Call [`Self::advance_round`] afterwards.
    pub fn handle_input(
        &mut self,
        now: Instant,
        input: Input,
        outbox: &mut Outbox,
    ) -> Option<Input> {
        let Some(index) = self.attempt.requests.find_index(input.connection()) else {
            return Some(input);
        };
        let is_shared = self.attempt.requests.is_shared(index);
        let owned_input = match &input {
            Input::Message { message, .. } if is_shared && !self.is_reply(message) => {
                return Some(input);
            }
            Input::Message { .. } => None,
            Input::Closed { reason, .. } => {
                let is_busy = matches!(reason, CloseReason::Busy { .. });
                self.attempt.busy_count += usize::from(is_busy);
                self.attempt.peers[index].is_silent &= !is_busy;
                is_shared.then(|| input.clone())
            }
            _ if is_shared => return Some(input),
            Input::Connected { .. } => {
                self.attempt.activity.record_input(now);
                None
            }
            _ => None,
        };
        if let Some((_, relay, message)) = self.attempt.requests.handle_input(now, input, outbox)
            && (self.handle_message(now, index, relay, message)).is_err()
        {
            self.attempt.requests.fail_request(now, index, outbox);
        }
        self.settle_peer(index, outbox);
        owned_input
    }

    /// Postpones the timeouts, since a long answer is arriving on `connection`.
    pub fn handle_partial_frame(&mut self, now: Instant, connection: ConnectionId) {
        if (self.attempt.requests.find_index(connection))
            .is_some_and(|index| !self.attempt.requests.is_shared(index))
        {
            self.attempt.activity.record_bytes(now);
        }
    }

    /// Dials and expires what is due, and returns the result once there is one. All connections are then closed.
    pub fn advance_round(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
    ) -> Option<Result<(), QuorumError>> {
        self.expire_requests(now, outbox);
        let is_reached = self.is_quorum_reached();
        let is_read = self.get_kind() == RoundKind::Read;
        let mut is_paced = false;
        while !(is_paced || is_reached && is_read)
            && let Some(selection) = self.create_selector().select_request()
        {
            is_paced = !self.start_request(now, selection, outbox);
        }
        if is_reached && is_read && self.attempt.recheck == Recheck::Needed {
            self.attempt.recheck = Recheck::Started;
            self.repeat_silent_requests(now, outbox);
        }
        let attempt = &mut self.attempt;
        if now >= attempt.next_tick_at {
            attempt.next_tick_at = now + TICK_INTERVAL;
        }
        attempt.quorum_reached_at = is_reached.then(|| attempt.quorum_reached_at.unwrap_or(now));
        let is_active = match is_reached {
            true => is_read && attempt.peers.iter().any(Peer::has_expected_request),
            false => is_paced || attempt.peers.iter().any(Peer::has_open_request),
        };
        if is_active && now < self.compute_end() {
            return None;
        }
        self.close_connections(now, outbox);
        Some(match (self.has_quorum(0), self.scope) {
            (true, Scope::Pinned) => Err(QuorumError::Pinned),
            (true, _) => Ok(()),
            (false, _) => Err(self.describe_failure()),
        })
    }

    /// Returns when [`Self::advance_round`] is next due.
    pub fn poll_timeout(&self) -> Instant {
        let timeout = self.attempt.next_tick_at.min(self.compute_end());
        (self.attempt.activity.compute_stall_time()).map_or(timeout, |time| time.min(timeout))
    }

    /// Abandons the round.
    pub fn close_connections(&mut self, now: Instant, outbox: &mut Outbox) {
        (self.attempt.requests).expire_requests(now, |_| Duration::ZERO, outbox);
    }

    fn get_kind(&self) -> RoundKind {
        match self.registered {
            Some(_) => RoundKind::Registration,
            None => RoundKind::Read,
        }
    }

    fn compute_end(&self) -> Instant {
        let deadline = self.attempt.started_at + ROUND_TIMEOUT;
        let grace = match self.attempt.recheck {
            Recheck::Started => RETRANSMISSION_DELAY,
            Recheck::NotNeeded | Recheck::Needed => READ_GRACE,
        };
        (self.attempt.quorum_reached_at).map_or(deadline, |time| deadline.min(time + grace))
    }

    fn create_selector(&self) -> Selector<'_> {
        Selector {
            kind: self.get_kind(),
            peers: &self.attempt.peers,
            directory: (self.scope == Scope::Registrars)
                .then_some((&self.known_relays, self.transport)),
            stall_count: self.attempt.activity.stall_count(),
        }
    }

    /// Returns whether there is a quorum that further introducers cannot, or very probably will not, overturn.
    fn is_quorum_reached(&self) -> bool {
        let Attempt { peers, quorum, .. } = &self.attempt;
        let awaited = (peers.iter()).filter(|peer| peer.is_introducer && peer.state.is_open());
        self.has_quorum(awaited.count())
            && (quorum.is_reached(MIN_VIEW_LEAD - 1)
                || self.create_selector().find_unsent_introducer().is_none())
    }

    /// Returns whether there is a quorum if `awaited_count` further introducers disagree.
    fn has_quorum(&self, awaited_count: usize) -> bool {
        let quorum = &self.attempt.quorum;
        quorum.is_reached(awaited_count)
            && (quorum.is_reached(MIN_VIEW_LEAD - 1) || !quorum.is_disputed(self.introducers.len()))
    }

    /// Dials the silent relays again. A late answer shows that a path has returned, and its relay may be the first of
    /// several beyond a partition, while the earlier answers lack what was registered there.
    fn repeat_silent_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        for index in 0..self.attempt.peers.len() {
            let peer = &mut self.attempt.peers[index];
            if peer.is_silent && !self.attempt.requests.is_shared(index) {
                // Its list is not needed, and awaiting that could withdraw the quorum.
                (peer.state, peer.is_introducer) = (RequestState::Repeated, false);
                let request = self.create_request(index).into();
                (self.attempt.requests).start_request(now, index, [request], outbox);
            }
        }
    }

    fn describe_failure(&self) -> QuorumError {
        let Attempt {
            refusals,
            busy_count,
            ..
        } = &self.attempt;
        let answer_count = refusals.len() + busy_count;
        let busy = std::iter::repeat_n(RegistrarRefusal::Overloaded, *busy_count);
        let refusals = Vec::from_iter(refusals.iter().flatten().copied().chain(busy));
        let count_equal =
            |refusal: &&RegistrarRefusal| refusals.iter().filter(|other| other == refusal).count();
        // A few liars must not choose the explanation. Half of the registrars, which prevent a quorum, can be
        // under half of all that answered, so a third suffices for a refusal that only causes a repetition.
        let is_credible = |refusal: &&RegistrarRefusal| {
            let divisor = 2 + usize::from(QuorumError::Refused(**refusal).is_transient());
            divisor * count_equal(refusal) > answer_count
        };
        match (refusals.iter().max_by_key(count_equal)).filter(is_credible) {
            Some(&refusal) => QuorumError::Refused(refusal),
            None if self.scope == Scope::Pinned => QuorumError::Pinned,
            None => QuorumError::Unreachable,
        }
    }

    fn expire_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        let is_stalled = self.attempt.activity.detect_stall(now);
        for index in 0..self.attempt.peers.len() {
            let attempt = &mut self.attempt;
            let peer = &mut attempt.peers[index];
            peer.is_silent |= is_stalled && peer.state == RequestState::Expected;
            for state in [&mut peer.state, &mut peer.lookup] {
                if is_stalled && *state == RequestState::Expected {
                    *state = RequestState::Overdue;
                }
            }
            let opened_at = attempt.requests[index].opened_at();
            if peer.has_open_request()
                && !peer.has_expected_request()
                && opened_at.is_some_and(|time| attempt.activity.is_expired(now, time))
            {
                attempt.requests.fail_request(now, index, outbox);
                self.settle_peer(index, outbox);
            }
        }
    }

    /// Closes a connection that has no further use, and ends the requests of one that is closed.
    fn settle_peer(&mut self, index: usize, outbox: &mut Outbox) {
        let (peer, requests) = (&mut self.attempt.peers[index], &mut self.attempt.requests);
        let is_known = |id: &RelayId| self.known_relays.iter().any(|relay| relay.id() == *id);
        let is_lookup_possible = self.scope == Scope::Registrars
            && peer.lookup == RequestState::Unsent
            && !peer.view.iter().all(is_known);
        if requests[index].connection().is_some() && !peer.has_open_request() && !is_lookup_possible
        {
            requests.complete_request(index, outbox);
        }
        if requests[index].connection().is_none() {
            peer.lookup = RequestState::Failed;
            if peer.state.is_open() {
                peer.state = RequestState::Failed;
            }
        }
    }

    /// Returns the index of the peer at `contact`, which has an ID.
    fn insert_peer(&mut self, contact: Contact) -> usize {
        let id = contact.id;
        let index = self.attempt.requests.insert_contact(contact);
        if index == self.attempt.peers.len() {
            self.attempt.peers.push(Peer::new(id, false));
        }
        index
    }

    fn create_request(&self, index: usize) -> BroadcastMessage {
        let channel = self.control().channel();
        match self.registered.clone() {
            Some(records) => BroadcastMessage::Register { channel, records },
            None => BroadcastMessage::GetRecords(RecordRequest {
                channel,
                request_id: self.attempt.request_id,
                known_ids: self.evidence.record_ids().to_vec(),
                needs_registrars: self.attempt.peers[index].is_introducer,
            }),
        }
    }

    fn create_relay_query(&self) -> RelayQuery {
        RelayQuery::Registrars(self.control().channel())
    }

    /// Returns `false` if the pacing defers the request.
    fn start_request(&mut self, now: Instant, selection: Selection, outbox: &mut Outbox) -> bool {
        let index = match selection {
            Selection::Lookup(index) => {
                self.attempt.peers[index].lookup = RequestState::Expected;
                if let Some(connection) = self.attempt.requests[index].connection() {
                    let (query, count) = (self.create_relay_query(), REGISTRAR_COUNT as u16);
                    outbox.send_control(connection, SessionMessage::GetRelays { query, count });
                }
                self.attempt.activity.record_request(now);
                return true;
            }
            Selection::Peer(index) => index,
            Selection::Listed(contact) => {
                let id = contact.id;
                let index = self.insert_peer(contact);
                if self.attempt.peers[index]
                    .id
                    .is_some_and(|other| Some(other) != id)
                {
                    // An introducer at this address has proved another key.
                    self.known_relays.retain(|relay| Some(relay.id()) != id);
                    return true;
                }
                self.attempt.peers[index].id = id;
                index
            }
        };
        if self.attempt.peers[index].state != RequestState::Unsent {
            return true;
        }
        if (self.dial_budget.as_mut()).is_some_and(|budget| !budget.try_acquire(now, 1)) {
            return false;
        }
        let request = self.create_request(index).into();
        self.attempt.peers[index].state = RequestState::Expected;
        (self.attempt.requests).start_request(now, index, [request], outbox);
        self.attempt.activity.record_request(now);
        true
    }

    fn is_reply(&self, message: &Message) -> bool {
        match (message, self.get_kind()) {
            (Message::Session(SessionMessage::Relays { query, .. }), _) => {
                *query == self.create_relay_query()
            }
            (Message::Broadcast(BroadcastMessage::Records { request_id, .. }), RoundKind::Read) => {
                *request_id == self.attempt.request_id
            }
            (Message::Broadcast(BroadcastMessage::Registered(_)), RoundKind::Registration) => true,
            _ => false,
        }
    }

    fn handle_message(
        &mut self,
        now: Instant,
        index: usize,
        relay: Advertisement,
        message: Message,
    ) -> Result<(), Rejection> {
        let is_reply = self.is_reply(&message);
        let peer = &mut self.attempt.peers[index];
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) if peer.is_introducer => {
                self.evidence.record_clock(now, index, welcome.unix_ms);
                return Ok(());
            }
            _ if !is_reply => return Ok(()),
            Message::Session(SessionMessage::Relays { mut relays, .. })
                if peer.lookup.is_open() =>
            {
                peer.lookup = RequestState::Answered;
                relays.truncate(REGISTRAR_COUNT);
                let authorities = self.attempt.requests.authorities();
                merge_relays(&mut self.known_relays, relays, authorities)?;
            }
            Message::Broadcast(BroadcastMessage::Records {
                answer,
                records,
                control_records,
                ..
            }) if peer.state.is_open() => {
                self.evidence.merge_records(records, &control_records)?;
                self.handle_answer(now, index, relay, answer);
            }
            Message::Broadcast(BroadcastMessage::Registered(answer)) if peer.state.is_open() => {
                self.handle_answer(now, index, relay, answer)
            }
            _ => return Ok(()),
        }
        self.attempt.activity.record_input(now);
        Ok(())
    }

    /// Only introducers' lists count and are followed, so that liars can neither add voters nor lead a client through the roster.
    fn handle_answer(
        &mut self,
        now: Instant,
        index: usize,
        relay: Advertisement,
        mut answer: RegistrarAnswer,
    ) {
        let attempt = &mut self.attempt;
        let (request, peer) = (&attempt.requests[index], &mut attempt.peers[index]);
        let latency = now - request.opened_at().unwrap_or(now);
        if std::mem::take(&mut peer.is_silent)
            && attempt.activity.is_late(latency)
            && (attempt.quorum_reached_at, attempt.recheck) == (None, Recheck::NotNeeded)
        {
            attempt.recheck = Recheck::Needed;
        }
        attempt.activity.record_latency(latency);
        attempt.refusals.push(answer.refusal);
        // Any relay can send a browser another's roster entry, so only the dialled address proves a key.
        let contact @ Contact { id, address } = request.contact();
        let is_proven =
            self.transport == Transport::Tls || id.is_some() || contact.is_advertised_by(&relay);
        let voter = match is_proven {
            true => relay.id(),
            false => RelayId(Hash::compute(address.as_bytes()).0),
        };
        peer.id = Some(voter);
        peer.state = match answer.refusal {
            None => RequestState::Answered,
            Some(_) => RequestState::Failed,
        };
        if answer.refusal.is_none() {
            attempt.quorum.add_confirmation(voter);
        }
        if peer.is_introducer {
            answer.registrars.truncate(REGISTRAR_COUNT);
            // A relay that lost its disk may know only the colluders around it, so its list counts as against.
            peer.is_view_partial = answer.refusal == Some(RegistrarRefusal::Unknown)
                && answer.registrars.len() < REGISTRAR_COUNT;
            let counted = if peer.is_view_partial {
                &[][..]
            } else {
                &answer.registrars
            };
            attempt.quorum.add_view(voter, counted);
            // Each round starts at another registrar, so that readers spread over all of them.
            peer.view = Vec::from_iter(BTreeSet::from_iter(answer.registrars));
            let offset = attempt.request_id as usize % peer.view.len().max(1);
            peer.view.rotate_left(offset);
        }
        if self
            .known_relays
            .iter()
            .all(|known| known.id() != relay.id())
        {
            self.known_relays.push(relay);
        }
    }
}
