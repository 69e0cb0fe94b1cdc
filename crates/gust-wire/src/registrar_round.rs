//! One request to all of a channel's registrars, which registers records or reads them with a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, PublicKey, Quorum, QuorumKind, REGISTRAR_COUNT, SignedBroadcastRecord,
};

use crate::{
    BroadcastMessage, ConnectionId, Contact, Input, Instant, MAX_CONTACT_COUNT, Message, Outbox,
    RegistrarAnswer, RegistrarRefusal, RelayQuery, RelayRequests, SEARCH_STEP_DURATION,
    SessionMessage, merge_relays,
};

/// Time for a handshake and one request on a slow path.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for a request to an introducer, and then to the registrars that it names.
const ROUND_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(2);
/// A read waits this long after its quorum for the other relays, since those that withhold records answer first.
const READ_GRACE: Duration = Duration::from_millis(500);

/// Asks some introducers, and once each every relay that they list as a registrar.
#[derive(Debug)]
pub struct RegistrarRound {
    channel: ChannelId,
    kind: QuorumKind,
    request: BroadcastMessage,
    requests: RelayRequests,
    /// Indexed like the first entries of `requests`.
    introducers: Vec<EntryLookup>,
    known_relays: Vec<Advertisement>,
    quorum: Quorum,
    /// By index in `requests`.
    refusals: BTreeMap<usize, Option<RegistrarRefusal>>,
    quorum_reached_at: Option<Instant>,
    deadline: Instant,
    next_step_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum EntryLookup {
    NotAsked,
    Asked,
    Answered,
}

/// Why a round ended without a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// Too few registrars answered, and none refused.
    #[error("too few of the channel's first relays answered ({answer_count} relays did)")]
    Unreachable {
        /// The relays that answered, registrars or not.
        answer_count: usize,
    },
    /// The most frequent refusal.
    #[error(transparent)]
    Refused(RegistrarRefusal),
}

impl RegistrarRound {
    /// Prepares a read of the records of `channel`. Nothing is dialled before [`Self::advance_round`].
    pub fn new(
        now: Instant,
        channel: ChannelId,
        authorities: Arc<[PublicKey]>,
        introducers: impl IntoIterator<Item = Contact>,
    ) -> Self {
        let requests = RelayRequests::new(authorities, introducers, ROUND_TIMEOUT);
        Self {
            channel,
            kind: QuorumKind::Read,
            request: BroadcastMessage::GetRecords(channel),
            introducers: vec![EntryLookup::NotAsked; requests.len()],
            requests,
            known_relays: Vec::new(),
            quorum: Quorum::new(QuorumKind::Read),
            refusals: BTreeMap::new(),
            quorum_reached_at: None,
            deadline: now + ROUND_TIMEOUT,
            next_step_at: now,
        }
    }

    /// Registers `records` instead of reading.
    #[must_use]
    pub fn with_registration(self, records: Vec<SignedBroadcastRecord>) -> Self {
        let (channel, kind) = (self.channel, QuorumKind::Registration);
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

    /// Returns whether `connection` is one of this round's.
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.requests.find_index(connection).is_some()
    }

    /// Processes input, and returns it if it is a certified relay's `Welcome` or `Records`, whose content the caller
    /// verifies. Call [`Self::advance_round`] afterwards.
    pub fn handle_input(
        &mut self,
        now: Instant,
        input: Input,
        outbox: &mut Outbox,
    ) -> Option<Message> {
        let (connection, is_busy) = (input.connection(), is_busy_refusal(&input));
        if is_busy {
            let index = self.requests.find_index(connection)?;
            self.refusals
                .entry(index)
                .or_insert(Some(RegistrarRefusal::Overloaded));
        }
        let (index, relay, message) = self.requests.handle_input(now, input, outbox)?;
        match (&message, self.kind) {
            (Message::Session(SessionMessage::Welcome(_)), _) => return Some(message),
            (Message::Session(SessionMessage::Relays { relays, .. }), _) => {
                self.handle_relays(now, index, relays, outbox);
                return None;
            }
            (Message::Broadcast(BroadcastMessage::Records { answer, .. }), QuorumKind::Read)
            | (
                Message::Broadcast(BroadcastMessage::Registered(answer)),
                QuorumKind::Registration,
            ) if !self.refusals.contains_key(&index) => {
                if answer.refusal.is_none() {
                    self.quorum.add_confirmation(relay.id());
                }
                if index < self.introducers.len() {
                    self.quorum.add_view(relay.id(), &answer.registrars);
                }
                self.refusals.insert(index, answer.refusal);
                self.follow_answer(now, index, connection, answer, outbox);
            }
            _ => return None,
        }
        Some(message)
    }

    /// Dials and expires what is due, and returns the result once there is one. All connections are then closed.
    pub fn advance_round(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
    ) -> Option<Result<(), QuorumError>> {
        self.requests
            .expire_requests(now, |_| REQUEST_TIMEOUT, outbox);
        let missing_count =
            MAX_CONTACT_COUNT.saturating_sub(self.refusals.range(..self.introducers.len()).count());
        while let Some(index) = self
            .requests
            .select_missing(now, missing_count, |entry| entry.dial_count() == 0)
        {
            self.start_request(now, index, outbox);
        }
        if now >= self.next_step_at {
            self.next_step_at = now + SEARCH_STEP_DURATION;
        }
        let is_open = |index: &usize| self.requests[*index].connection().is_some();
        let open_count = (0..self.requests.len()).filter(is_open).count();
        let awaited =
            (0..self.introducers.len()).filter(|index| !self.refusals.contains_key(index));
        let awaited_count = awaited.filter(is_open).count();
        self.quorum_reached_at =
            (self.quorum.is_reached(awaited_count)).then(|| self.quorum_reached_at.unwrap_or(now));
        if open_count > 0 && now < self.compute_end() {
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
        self.next_step_at.min(self.compute_end())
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
        let refusals = || self.refusals.values().flatten().copied();
        let most_frequent =
            refusals().max_by_key(|&refusal| refusals().filter(|&other| other == refusal).count());
        let answer_count = self.refusals.len();
        // A few liars must not choose the explanation.
        match most_frequent.filter(|_| 2 * refusals().count() >= answer_count) {
            Some(refusal) => QuorumError::Refused(refusal),
            None => QuorumError::Unreachable { answer_count },
        }
    }

    fn create_relay_query(&self) -> SessionMessage {
        SessionMessage::GetRelays {
            query: RelayQuery::Registrars(self.channel),
            count: REGISTRAR_COUNT as u16,
        }
    }

    fn start_request(&mut self, now: Instant, index: usize, outbox: &mut Outbox) {
        let mut messages = vec![self.request.clone().into()];
        if index < self.introducers.len() && self.known_relays.is_empty() {
            self.introducers[index] = EntryLookup::Asked;
            messages.insert(0, self.create_relay_query().into());
        }
        self.requests.start_request(now, index, messages, outbox);
    }

    fn dial_relay(&mut self, now: Instant, relay: &Advertisement, outbox: &mut Outbox) {
        let index = self.requests.insert_contact(Contact::from_relay(relay));
        if self.requests[index].dial_count() == 0 {
            self.start_request(now, index, outbox);
        }
    }

    /// Only introducers' lists are followed, so that liars cannot lead a client through the whole roster.
    fn follow_answer(
        &mut self,
        now: Instant,
        index: usize,
        connection: ConnectionId,
        answer: &RegistrarAnswer,
        outbox: &mut Outbox,
    ) {
        if self.introducers.get(index) == Some(&EntryLookup::NotAsked) {
            let registrars = &answer.registrars[..answer.registrars.len().min(REGISTRAR_COUNT)];
            let mut relays = self.known_relays.clone();
            relays.retain(|relay| registrars.contains(&relay.id()));
            for relay in &relays {
                self.dial_relay(now, relay, outbox);
            }
            if relays.len() < registrars.len() {
                self.introducers[index] = EntryLookup::Asked;
                outbox.send_control(connection, self.create_relay_query());
            }
        }
        if self.introducers.get(index) != Some(&EntryLookup::Asked) {
            self.requests.complete_request(index, outbox);
        }
    }

    fn handle_relays(
        &mut self,
        now: Instant,
        index: usize,
        relays: &[Advertisement],
        outbox: &mut Outbox,
    ) {
        if self.introducers.get(index) != Some(&EntryLookup::Asked) {
            return;
        }
        self.introducers[index] = EntryLookup::Answered;
        let relays = &relays[..relays.len().min(REGISTRAR_COUNT)];
        if merge_relays(
            &mut self.known_relays,
            relays.to_vec(),
            self.requests.authorities(),
        )
        .is_err()
        {
            return self.requests.fail_request(now, index, outbox);
        }
        let mut listed = self.known_relays.clone();
        listed.retain(|known| relays.iter().any(|relay| relay.id() == known.id()));
        for relay in &listed {
            self.dial_relay(now, relay, outbox);
        }
        if self.refusals.contains_key(&index) {
            self.requests.complete_request(index, outbox);
        }
    }
}

fn is_busy_refusal(input: &Input) -> bool {
    matches!(
        input,
        Input::Closed {
            reason: crate::CloseReason::Busy { .. },
            ..
        }
    )
}
