//! One request to all of a channel's registrars, which registers records or reads them with a quorum.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{
    Advertisement, BroadcastSet, ChannelControl, ChannelId, ControlRecord,
    MAX_CHANNEL_RECORD_COUNT, NetworkId, Quorum, QuorumKind, REGISTRAR_COUNT, Rejection, RelayId,
    SignedBroadcastRecord, VerifiedBroadcastRecord,
};

use crate::{
    BroadcastMessage, CloseReason, ConnectionId, Contact, Input, Instant, MAX_CONTACT_COUNT,
    Message, Network, Outbox, RegistrarAnswer, RegistrarRefusal, RelayQuery, RelayRequests,
    SessionMessage, TokenBucket, merge_relays,
};

/// Time for a handshake and one request on a slow path.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for a request to an introducer, and then to the registrars that it names.
const ROUND_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(2);
/// A read waits this long after its quorum for the other relays, since those that withhold records answer first.
const READ_GRACE: Duration = Duration::from_millis(500);
/// Resolution of the timeouts, the hedges and the pacing.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Dials a second, and at once, of a round that shares a live stream's uplink: 400 kbit/s for under a second.
const PACED_DIAL_RATE: u64 = 20;
const PACED_DIAL_BURST: u64 = 5;
/// A channel's floor and proof.
const MAX_CONTROL_RECORD_COUNT: usize = 2;

/// Asks some introducers, and once each every relay that they list as a registrar.
#[derive(Debug)]
pub struct RegistrarRound {
    network: NetworkId,
    kind: QuorumKind,
    request: BroadcastMessage,
    requests: RelayRequests,
    /// One for each introducer. They are the first entries of `requests`.
    lookups: Vec<EntryLookup>,
    known_relays: Vec<Advertisement>,
    /// The indices of the listed relays that wait for a dial. `None` if only introducers may be dialled.
    listed: Option<VecDeque<usize>>,
    dial_budget: Option<TokenBucket>,
    quorum: Quorum,
    /// The refusal in each answer, by index in `requests`.
    answers: BTreeMap<usize, Option<RegistrarRefusal>>,
    busy_count: usize,
    records: BroadcastSet,
    control: ChannelControl,
    quorum_reached_at: Option<Instant>,
    deadline: Instant,
    next_tick_at: Instant,
}

/// Whether an introducer was asked for the roster entries of the registrars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum EntryLookup {
    NotAsked,
    Asked,
    Answered,
}

/// Why a round ended without a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// Most relays that answered did confirm.
    #[error("too few of the channel's first 20 relays answered")]
    Unreachable,
    /// The most frequent refusal.
    #[error(transparent)]
    Refused(RegistrarRefusal),
}

impl RegistrarRound {
    /// Prepares a read of the records of `channel`. Nothing is dialled before [`Self::advance_round`].
    pub fn new(
        now: Instant,
        channel: ChannelId,
        network: &Network,
        introducers: impl IntoIterator<Item = Contact>,
    ) -> Self {
        let requests = RelayRequests::new(network.authorities.clone(), introducers, ROUND_TIMEOUT);
        Self {
            network: network.id(),
            kind: QuorumKind::Read,
            request: BroadcastMessage::GetRecords(channel),
            lookups: vec![EntryLookup::NotAsked; requests.len()],
            requests,
            known_relays: Vec::new(),
            listed: Some(VecDeque::new()),
            dial_budget: None,
            quorum: Quorum::new(QuorumKind::Read),
            answers: BTreeMap::new(),
            busy_count: 0,
            records: BroadcastSet::new(channel),
            control: ChannelControl::new(channel).with_network(network.id()),
            quorum_reached_at: None,
            deadline: now + ROUND_TIMEOUT,
            next_tick_at: now,
        }
    }

    /// Registers `records` instead of reading.
    #[must_use]
    pub fn with_registration(self, records: Vec<SignedBroadcastRecord>) -> Self {
        let (channel, kind) = (self.control.channel(), QuorumKind::Registration);
        Self {
            kind,
            request: BroadcastMessage::Register { channel, records },
            quorum: Quorum::new(kind),
            ..self
        }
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
        Self {
            listed: None,
            ..self
        }
    }

    /// Returns the verified records of all answers so far, whether or not those confirmed.
    pub fn records(&self) -> &BroadcastSet {
        &self.records
    }

    /// Returns the highest floor and proof in those answers.
    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    /// Returns how many relays have answered.
    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }

    /// Returns whether `connection` is one of this round's.
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.requests.find_index(connection).is_some()
    }

    /// Processes input. Call [`Self::advance_round`] afterwards.
    pub fn handle_input(&mut self, now: Instant, input: Input, outbox: &mut Outbox) {
        let is_busy = matches!(
            input,
            Input::Closed {
                reason: CloseReason::Busy { .. },
                ..
            }
        );
        self.busy_count += usize::from(is_busy);
        let Some((index, relay, message)) = self.requests.handle_input(now, input, outbox) else {
            return;
        };
        let result = match (message, self.kind) {
            (Message::Session(SessionMessage::Relays { relays, .. }), _) => {
                self.handle_relays(index, relays)
            }
            _ if self.answers.contains_key(&index) => Ok(()),
            (
                Message::Broadcast(BroadcastMessage::Records {
                    answer,
                    records,
                    control_records,
                }),
                QuorumKind::Read,
            ) => (self.merge_records(records, &control_records))
                .map(|()| self.handle_answer(index, relay.id(), answer, outbox)),
            (
                Message::Broadcast(BroadcastMessage::Registered(answer)),
                QuorumKind::Registration,
            ) => {
                self.handle_answer(index, relay.id(), answer, outbox);
                Ok(())
            }
            _ => Ok(()),
        };
        if result.is_err() {
            self.requests.fail_request(now, index, outbox);
        } else if self.answers.contains_key(&index)
            && self.lookups.get(index) != Some(&EntryLookup::Asked)
        {
            self.requests.complete_request(index, outbox);
        }
    }

    /// Dials and expires what is due, and returns the result once there is one. All connections are then closed.
    pub fn advance_round(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
    ) -> Option<Result<(), QuorumError>> {
        self.requests
            .expire_requests(now, |_| REQUEST_TIMEOUT, outbox);
        while let Some(index) = self.select_relay(now)
            && (self.dial_budget.as_mut()).is_none_or(|budget| budget.try_acquire(now, 1))
        {
            self.start_request(now, index, outbox);
        }
        if now >= self.next_tick_at {
            self.next_tick_at = now + TICK_INTERVAL;
        }
        let is_open = |index: &usize| self.requests[*index].connection().is_some();
        let unanswered = (0..self.lookups.len()).filter(|index| !self.answers.contains_key(index));
        let is_reached = self.quorum.is_reached(unanswered.filter(is_open).count());
        self.quorum_reached_at = is_reached.then(|| self.quorum_reached_at.unwrap_or(now));
        let is_active = (0..self.requests.len()).any(|index| is_open(&index))
            || self.select_relay(now).is_some();
        if is_active && now < self.compute_end() {
            return None;
        }
        self.close_connections(now, outbox);
        Some(
            self.quorum
                .is_reached(0)
                .then_some(())
                .ok_or_else(|| self.describe_failure()),
        )
    }

    /// Returns when [`Self::advance_round`] is next due.
    pub fn poll_timeout(&self) -> Instant {
        self.next_tick_at.min(self.compute_end())
    }

    /// Abandons the round.
    pub fn close_connections(&mut self, now: Instant, outbox: &mut Outbox) {
        self.requests
            .expire_requests(now, |_| Duration::ZERO, outbox);
    }

    fn compute_end(&self) -> Instant {
        let grace = match self.kind {
            QuorumKind::Read => READ_GRACE,
            QuorumKind::Registration => Duration::ZERO,
        };
        (self.quorum_reached_at).map_or(self.deadline, |instant| self.deadline.min(instant + grace))
    }

    fn describe_failure(&self) -> QuorumError {
        let busy = std::iter::repeat_n(RegistrarRefusal::Overloaded, self.busy_count);
        let refusals = Vec::from_iter(self.answers.values().flatten().copied().chain(busy));
        let count_equal =
            |refusal: &&RegistrarRefusal| refusals.iter().filter(|other| other == refusal).count();
        // A few liars must not choose the explanation.
        (refusals.iter().max_by_key(count_equal))
            .filter(|refusal| 2 * count_equal(refusal) > self.answers.len() + self.busy_count)
            .map_or(QuorumError::Unreachable, |&refusal| {
                QuorumError::Refused(refusal)
            })
    }

    /// Introducers go first, since nothing is decided without them.
    fn select_relay(&mut self, now: Instant) -> Option<usize> {
        let missing_count =
            MAX_CONTACT_COUNT.saturating_sub(self.answers.range(..self.lookups.len()).count());
        let introducer =
            (self.requests).select_missing(now, missing_count, |entry| entry.dial_count() == 0);
        introducer.or_else(|| {
            let listed = self.listed.as_mut()?;
            listed.retain(|&index| self.requests[index].dial_count() == 0);
            listed.front().copied()
        })
    }

    fn create_relay_query(&self) -> SessionMessage {
        SessionMessage::GetRelays {
            query: RelayQuery::Registrars(self.control.channel()),
            count: REGISTRAR_COUNT as u16,
        }
    }

    fn start_request(&mut self, now: Instant, index: usize, outbox: &mut Outbox) {
        let mut messages = vec![self.request.clone().into()];
        if index < self.lookups.len() && self.known_relays.is_empty() && self.listed.is_some() {
            self.lookups[index] = EntryLookup::Asked;
            messages.insert(0, self.create_relay_query().into());
        }
        self.requests.start_request(now, index, messages, outbox);
    }

    /// Queues the dials of `relays`, and returns whether all their addresses are known.
    fn queue_relays(&mut self, relays: &[RelayId]) -> bool {
        let Some(listed) = &mut self.listed else {
            return true;
        };
        let find_entry = |&id: &RelayId| self.known_relays.iter().find(|relay| relay.id() == id);
        for relay in relays.iter().filter_map(find_entry) {
            listed.push_back(self.requests.insert_contact(Contact::from_relay(relay)));
        }
        relays.iter().all(|id| find_entry(id).is_some())
    }

    /// Only introducers' lists count and are followed, so that liars can neither add voters nor lead a client through the roster.
    fn handle_answer(
        &mut self,
        index: usize,
        relay: RelayId,
        mut answer: RegistrarAnswer,
        outbox: &mut Outbox,
    ) {
        self.answers.insert(index, answer.refusal);
        if answer.refusal.is_none() {
            self.quorum.add_confirmation(relay);
        }
        let Some(&lookup) = self.lookups.get(index) else {
            return;
        };
        answer.registrars.truncate(REGISTRAR_COUNT);
        self.quorum.add_view(relay, &answer.registrars);
        if !self.queue_relays(&answer.registrars)
            && lookup == EntryLookup::NotAsked
            && let Some(connection) = self.requests[index].connection()
        {
            self.lookups[index] = EntryLookup::Asked;
            outbox.send_control(connection, self.create_relay_query());
        }
    }

    fn handle_relays(
        &mut self,
        index: usize,
        mut relays: Vec<Advertisement>,
    ) -> Result<(), Rejection> {
        if let Some(lookup @ EntryLookup::Asked) = self.lookups.get_mut(index) {
            *lookup = EntryLookup::Answered;
            relays.truncate(REGISTRAR_COUNT);
            let ids = Vec::from_iter(relays.iter().map(|relay| relay.id()));
            merge_relays(&mut self.known_relays, relays, self.requests.authorities())?;
            self.queue_relays(&ids);
        }
        Ok(())
    }

    /// A record that this version cannot verify fails the answer, which then does not count as complete.
    fn merge_records(
        &mut self,
        records: Vec<SignedBroadcastRecord>,
        control_records: &[ControlRecord],
    ) -> Result<(), Rejection> {
        for record in control_records.iter().take(MAX_CONTROL_RECORD_COUNT) {
            self.control.apply_record(record)?;
        }
        for record in records.into_iter().take(MAX_CHANNEL_RECORD_COUNT) {
            if !self
                .records
                .contains_record(record.broadcast, record.hash())
            {
                self.records
                    .insert_record(VerifiedBroadcastRecord::verify(record, self.network)?)?;
            }
        }
        Ok(())
    }
}
