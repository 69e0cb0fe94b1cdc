//! Lookups: short connections that ask a relay for the storage order, the time and the channel's
//! control records.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{ChannelId, HOME_COUNT, Rejection, RelayId};
use gust_wire::{
    CloseReason, ConnectionId, Contact, ControlMessage, Input, Instant, MAX_RELAYS_PER_MESSAGE,
    MIN_SEARCH_WIDTH, Message, Network, Outbox, RelayQuery, RetryBudget, SEARCH_STEP_DURATION,
    SessionMessage, Transport, compute_search_width,
};

use crate::clock::ClockCheck;
use crate::directory::Directory;

/// Complete answers that end the first search.
const MIN_ANSWER_COUNT: usize = 3;
/// Entries of the storage order that the first of each [`MIN_SEARCH_WIDTH`] lookups requests, so that
/// substitutes are known before a partition: as deep as relays search for them.
pub(crate) const LONG_QUERY_LENGTH: usize = 6 * HOME_COUNT;
/// Entries that the other lookups request.
const SHORT_QUERY_LENGTH: usize = 2 * HOME_COUNT;
/// Random entries taken from one relay, so that no relay dominates the sample.
const SAMPLE_QUERY_LENGTH: usize = 4;
/// Time for a handshake and one request on a slow path.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Interval between the rounds of a search: a quarter of its age, within these limits.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// Interval between the single lookups that follow changes of the roster.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Lookup {
    connection: ConnectionId,
    contact: Contact,
    peer: Option<RelayId>,
    opened_at: Instant,
}

/// Keeps the [`Directory`] and the [`ClockCheck`] supplied.
#[derive(Debug)]
pub(crate) struct Discovery {
    pub directory: Directory,
    pub clock_check: ClockCheck,
    channel: ChannelId,
    bootstrap: Vec<Contact>,
    /// Tried once every bootstrap relay has been dialled.
    fallback: Vec<Contact>,
    lookups: Vec<Lookup>,
    lookup_count: usize,
    /// Up to [`MIN_ANSWER_COUNT`] synchronized relays that have answered.
    answered: Vec<Lookup>,
    last_round_at: Option<Instant>,
    next_records_at: Instant,
    /// The relay that answered last. While most are down, it is the one most likely to answer.
    responder: Option<Contact>,
    search_started_at: Option<Instant>,
    initial_search_age: Duration,
    has_busy_relay: bool,
    /// Rounds in a row that looked for more relays, as in a partition. Each doubles the interval.
    extension_count: u32,
    rng: Rng,
}

impl Discovery {
    pub fn new(channel: ChannelId, network: &Network, rng: Rng) -> Self {
        Self {
            directory: Directory::new(channel, network.authorities.clone()),
            clock_check: ClockCheck::default(),
            channel,
            bootstrap: select_tls_contacts(network),
            fallback: Vec::new(),
            lookups: Vec::new(),
            lookup_count: 0,
            answered: Vec::new(),
            last_round_at: None,
            next_records_at: Instant::default(),
            responder: None,
            search_started_at: None,
            initial_search_age: Duration::ZERO,
            has_busy_relay: false,
            extension_count: 0,
            rng,
        }
    }

    /// Skips the narrow first step of the search, for a rare command that must not wait.
    pub fn with_wide_search(self) -> Self {
        Self {
            initial_search_age: SEARCH_STEP_DURATION,
            ..self
        }
    }

    /// Adds relays that an earlier run knew. In a partition they may be the only ones in reach.
    pub fn with_fallback(self, fallback: Vec<Contact>) -> Self {
        Self { fallback, ..self }
    }

    /// Returns whether enough relays have answered to rely on the storage order.
    pub fn is_complete(&self) -> bool {
        self.answered.len() >= self.directory.order().len().clamp(1, MIN_ANSWER_COUNT)
    }

    /// Returns whether some relay refused a lookup for lack of capacity, and so is running.
    pub fn has_busy_relay(&self) -> bool {
        self.has_busy_relay
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.lookups
            .iter()
            .any(|lookup| lookup.connection == connection)
    }

    /// Discards what may be stale after a suspend, and searches again.
    pub fn restart_search(&mut self, outbox: &mut Outbox) {
        self.lookups
            .drain(..)
            .for_each(|lookup| outbox.close(lookup.connection));
        self.clock_check = ClockCheck::default();
        self.answered.clear();
        self.last_round_at = None;
        self.search_started_at = None;
    }

    /// Asks one more relay for its time and the channel's control records.
    pub fn request_records(&mut self, now: Instant, budget: &mut RetryBudget, outbox: &mut Outbox) {
        if now >= self.next_records_at
            && self.is_complete()
            && let Some(contact) = self.choose_contact()
            && budget.try_acquire(now)
        {
            self.next_records_at = now + MAX_SEARCH_INTERVAL;
            self.start_lookup(now, contact, 0, outbox);
        }
    }

    /// Expires lookups and starts those that are due. `needs_relays` means that the known part of
    /// the storage order holds too few usable relays. `try_acquire` charges one lookup to a budget.
    pub fn maintain_lookups(
        &mut self,
        now: Instant,
        needs_relays: bool,
        mut try_acquire: impl FnMut() -> bool,
        outbox: &mut Outbox,
    ) {
        let is_expired = |lookup: &mut Lookup| now - lookup.opened_at >= REQUEST_TIMEOUT;
        self.lookups
            .extract_if(.., is_expired)
            .for_each(|lookup| outbox.close(lookup.connection));
        let age = self.initial_search_age + (now - *self.search_started_at.get_or_insert(now));
        let (width, interval) = match (self.is_complete(), needs_relays) {
            (false, _) => (
                compute_search_width(age),
                (age / 4).clamp(MIN_SEARCH_INTERVAL, MAX_SEARCH_INTERVAL),
            ),
            (true, true) => (2, MAX_SEARCH_INTERVAL * (1 << self.extension_count.min(3))),
            (true, false) => (1, REFRESH_INTERVAL),
        };
        if self
            .last_round_at
            .map(|instant| now - instant)
            .is_some_and(|elapsed| {
                elapsed < interval && width <= compute_search_width(age.saturating_sub(elapsed))
            })
        {
            return;
        }
        self.extension_count =
            (self.extension_count + 1) * u32::from(needs_relays && self.is_complete());
        self.last_round_at = Some(now);
        self.next_records_at = now + MAX_SEARCH_INTERVAL;
        let is_exhausted = needs_relays && !self.directory.order().is_empty();
        if let Some(contact) = self.responder.take_if(|_| is_exhausted && try_acquire()) {
            self.start_lookup(now, contact, MAX_RELAYS_PER_MESSAGE, outbox);
        }
        for _ in self.lookups.len()..width {
            let order_length = match self.lookup_count % MIN_SEARCH_WIDTH {
                _ if is_exhausted || width > MIN_SEARCH_WIDTH => MAX_RELAYS_PER_MESSAGE,
                0 => LONG_QUERY_LENGTH,
                _ => SHORT_QUERY_LENGTH,
            };
            if let Some(contact) = self.choose_contact()
                && try_acquire()
            {
                self.lookup_count += 1;
                self.start_lookup(now, contact, order_length, outbox);
            }
        }
    }

    /// Processes input of a lookup. Control records are left to the caller.
    pub fn handle_input(&mut self, now: Instant, input: Input, outbox: &mut Outbox) {
        let connection = input.connection();
        let Some(index) = self
            .lookups
            .iter()
            .position(|lookup| lookup.connection == connection)
        else {
            return;
        };
        match input {
            Input::Connected { peer, .. } => self.lookups[index].peer = peer,
            Input::Closed { reason, .. } => {
                self.has_busy_relay |= matches!(reason, CloseReason::Busy { .. });
                self.lookups.remove(index);
            }
            Input::Message {
                message: Message::Session(message),
                ..
            } => {
                let result = self.handle_message(now, index, message, outbox);
                if result.is_err() {
                    outbox.close(self.lookups.remove(index).connection);
                }
            }
            _ => {}
        }
    }

    fn handle_message(
        &mut self,
        now: Instant,
        index: usize,
        message: SessionMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Rejection> {
        let lookup = &self.lookups[index];
        match message {
            SessionMessage::Welcome(welcome) => {
                welcome.verify(self.directory.authorities(), lookup.peer)?;
                self.clock_check.add_sample(now, lookup.opened_at, &welcome);
            }
            SessionMessage::Relays {
                query: RelayQuery::Random,
                mut relays,
                ..
            } => {
                relays.truncate(SAMPLE_QUERY_LENGTH);
                self.directory.extend_sample(relays)?;
            }
            SessionMessage::Relays {
                relays,
                is_synchronized,
                ..
            } => {
                self.directory.extend_order(relays)?;
                let lookup = self.lookups.remove(index);
                outbox.close(lookup.connection);
                self.responder = Some(lookup.contact.clone());
                let is_new = self
                    .answered
                    .iter()
                    .all(|other| other.contact != lookup.contact);
                if is_synchronized && is_new && self.answered.len() < MIN_ANSWER_COUNT {
                    self.answered.push(lookup);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The first search prefers bootstrap relays, since no relay has chosen them.
    fn choose_contact(&mut self) -> Option<Contact> {
        let is_complete = self.is_complete();
        let answered = self.answered.iter().filter(|_| !is_complete);
        let excluded = self.lookups.iter().chain(answered);
        let is_unused = |contact: &Contact| {
            excluded
                .clone()
                .all(|lookup| lookup.contact.address != contact.address)
        };
        let mut contacts: Vec<_> = self
            .bootstrap
            .iter()
            .filter(|contact| is_unused(contact))
            .cloned()
            .collect();
        if is_complete || contacts.is_empty() {
            let sample = self.directory.sample().iter();
            contacts.extend(
                sample
                    .map(|relay| Contact::from_relay(relay))
                    .chain(self.fallback.iter().filter(|_| !is_complete).cloned())
                    .filter(is_unused),
            );
        }
        self.rng.choice(contacts)
    }

    fn start_lookup(
        &mut self,
        now: Instant,
        contact: Contact,
        order_length: usize,
        outbox: &mut Outbox,
    ) {
        let connection = outbox.connect(contact.clone());
        outbox.send_control(connection, ControlMessage::GetChannel(self.channel));
        outbox.send_control(connection, ControlMessage::GetRelayDenials);
        // The storage order is requested last, because its answer ends the lookup.
        let order_query = RelayQuery::StorageOrder {
            channel: self.channel,
            offset: 0,
        };
        for (query, count) in [
            (RelayQuery::Random, SAMPLE_QUERY_LENGTH.min(order_length)),
            (order_query, order_length),
        ] {
            outbox.send_control(
                connection,
                SessionMessage::GetRelays {
                    query,
                    count: count as u16,
                },
            );
        }
        self.lookups.push(Lookup {
            connection,
            contact,
            peer: None,
            opened_at: now,
        });
    }
}

/// Returns the bootstrap relays whose keys the transport authenticates.
pub(crate) fn select_tls_contacts(network: &Network) -> Vec<Contact> {
    let contacts = network.bootstrap.iter();
    contacts
        .filter(|contact| contact.transport() == Transport::Tls)
        .cloned()
        .collect()
}
