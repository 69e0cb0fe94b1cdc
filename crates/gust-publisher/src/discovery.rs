//! Lookups: short connections that ask a relay for the storage order, the time and the channel's
//! control records.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{Advertisement, ChannelId, HOME_COUNT};
use gust_wire::{
    BroadcastMessage, ConnectionId, Contact, ControlMessage, Deferral, Input, Instant,
    MAX_CONTACT_COUNT, MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH, Message, Network, Outbox,
    RecordRequest, RelayQuery, RelayRequests, RetryBudget, SessionMessage,
};

use crate::clock::ClockCheck;
use crate::directory::Directory;

/// Bootstrap relays that one client uses.
const MAX_BOOTSTRAP_COUNT: usize = 128;
/// Complete answers that end the first search.
const MIN_ANSWER_COUNT: usize = 3;
/// Answers that confirm the order. The seeds, the cache and an earlier run's homes together supply fewer.
const CONFIRMATION_COUNT: usize = MAX_CONTACT_COUNT + HOME_COUNT;
/// With fewer answers from the bootstrap relays, further seeds are asked. So many all collude in 6 of 100,000 starts.
const MIN_BOOTSTRAP_ANSWER_COUNT: usize = 6;
/// Entries of the storage order that the first search and one in [`MIN_SEARCH_WIDTH`] later lookups request, so that
/// substitutes are known before a partition: as deep as relays search for them.
pub(crate) const LONG_QUERY_LENGTH: usize = 6 * HOME_COUNT;
/// Entries that the other lookups request.
const SHORT_QUERY_LENGTH: usize = 2 * HOME_COUNT;
/// Random entries taken from one relay, so that no relay dominates the sample.
const SAMPLE_QUERY_LENGTH: usize = 4;
/// Time for a handshake and one request on a slow path.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Delay before the first search repeats a lookup that failed or found an unsynchronized relay.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Shortest interval between the lookups that follow the first search.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// Interval between the single lookups that follow changes of the roster.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// One refresh in this many asks a bootstrap relay or a relay of the sample.
const UNRANKED_REFRESH_PERIOD: usize = 4;
/// Relays that the first search asks at once for a rare command that must not wait.
const WIDE_SEARCH_WIDTH: usize = 4 * MIN_SEARCH_WIDTH;

/// A relay that has proved its certified key to a client.
#[derive(Clone, Debug)]
pub struct AnsweringRelay {
    /// The address that was dialled, which may differ from the advertised one.
    pub contact: Contact,
    /// The relay's roster entry.
    pub advertisement: Advertisement,
}

/// Keeps the [`Directory`] and the [`ClockCheck`] supplied.
#[derive(Debug)]
pub(crate) struct Discovery {
    pub directory: Directory,
    pub clock_check: ClockCheck,
    channel: ChannelId,
    network: Network,
    /// Sent with each lookup. Its answer is left to the caller.
    record_request: Option<RecordRequest>,
    /// Tried once every bootstrap relay has been dialled.
    fallback: Vec<Contact>,
    /// See [`crate::PublisherConfig::further_seeds`].
    further_seeds: Vec<Contact>,
    lookups: RelayRequests,
    /// The first [`MAX_BOOTSTRAP_COUNT`] relays that have answered a lookup.
    answering_relays: Vec<AnsweringRelay>,
    lookup_count: usize,
    search_width: usize,
    /// The synchronized relays that have answered the first search.
    answer_count: usize,
    is_confirmed: bool,
    last_round_at: Instant,
    next_records_at: Instant,
    /// The relay that answered last. While most are down, it is the one most likely to answer.
    responder: Option<Contact>,
    /// Rounds in a row that looked for more relays, as in a partition. Each doubles the interval.
    extension_count: u32,
    /// The most entries of the storage order that one answer held.
    max_answer_length: usize,
    /// The connections of the open lookups for every rank. `None` once one has been answered.
    wide_lookups: Option<Vec<ConnectionId>>,
    rng: Rng,
}

impl Discovery {
    pub fn new(channel: ChannelId, network: &Network, mut rng: Rng) -> Self {
        Self {
            directory: Directory::new(channel, network.authorities.clone()),
            clock_check: ClockCheck::default(),
            channel,
            network: network.clone(),
            record_request: None,
            fallback: Vec::new(),
            further_seeds: Vec::new(),
            lookups: queue_bootstrap_relays(network, RETRY_DELAY, &mut rng),
            answering_relays: Vec::new(),
            lookup_count: 0,
            search_width: MIN_SEARCH_WIDTH,
            answer_count: 0,
            is_confirmed: false,
            last_round_at: Instant::default(),
            next_records_at: Instant::default(),
            responder: None,
            extension_count: 0,
            max_answer_length: 0,
            wide_lookups: Some(Vec::new()),
            rng,
        }
    }

    /// Skips the narrow first step of the search, for a rare command that must not wait.
    pub fn with_wide_search(self) -> Self {
        Self {
            search_width: WIDE_SEARCH_WIDTH,
            ..self
        }
    }

    /// Adds relays that an earlier run knew. In a partition they may be the only ones in reach.
    pub fn with_fallback(self, fallback: Vec<Contact>) -> Self {
        Self { fallback, ..self }
    }

    /// Adds relays that count as bootstrap relays once too few of those have answered.
    pub fn with_further_seeds(self, further_seeds: Vec<Contact>) -> Self {
        Self {
            further_seeds,
            ..self
        }
    }

    /// Makes further lookups ask for broadcast records too.
    pub fn set_record_request(&mut self, request: Option<RecordRequest>) {
        self.record_request = request;
    }

    /// Returns whether enough relays have answered to start with the storage order.
    pub fn is_complete(&self) -> bool {
        self.answer_count >= self.directory.order().len().clamp(1, MIN_ANSWER_COUNT)
    }

    /// Returns whether the order may decide what is saved or absent. The first answers may all come from
    /// colluders, so this takes every bootstrap relay's answer or failure, up to [`CONFIRMATION_COUNT`].
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Returns whether a query's length may have truncated the order, and the lookups for more have yet to end.
    pub fn is_order_truncated(&self) -> bool {
        matches!(
            self.max_answer_length,
            SHORT_QUERY_LENGTH | LONG_QUERY_LENGTH
        ) && self.extension_count < 2
    }

    /// Returns whether an answer shows that no query's length has truncated the order.
    pub fn is_order_whole(&self) -> bool {
        self.wide_lookups.is_none()
            || !matches!(
                self.max_answer_length,
                SHORT_QUERY_LENGTH | LONG_QUERY_LENGTH
            )
    }

    /// Returns whether some relay refused a lookup for lack of capacity, and so is running.
    pub fn has_busy_relay(&self) -> bool {
        self.lookups.has_busy_relay()
    }

    pub fn answering_relays(&self) -> &[AnsweringRelay] {
        &self.answering_relays
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.lookups.find_index(connection).is_some()
    }

    /// Discards what may be stale after a suspend, and searches again.
    pub fn restart_search(&mut self, now: Instant, outbox: &mut Outbox) {
        self.lookups
            .expire_requests(now, |_| Duration::ZERO, outbox);
        self.lookups = queue_bootstrap_relays(&self.network, RETRY_DELAY, &mut self.rng);
        self.clock_check = ClockCheck::default();
        self.answer_count = 0;
    }

    /// Asks one more relay for its time and the channel's control records.
    pub fn request_records(&mut self, now: Instant, budget: &mut RetryBudget, outbox: &mut Outbox) {
        if now >= self.next_records_at
            && self.is_complete()
            && let Some(index) = self.choose_random_relay()
            && budget.try_acquire(now)
        {
            // An answer without the order must not count as a confirmation.
            let order_length = LONG_QUERY_LENGTH * usize::from(!self.is_confirmed);
            self.start_lookup(now, index, order_length, outbox);
        }
    }

    /// Makes one of `responsive` the next relay that is asked for further ranks. They take turns.
    pub fn select_responder<'a>(&mut self, responsive: impl Iterator<Item = &'a Advertisement>) {
        let relays = Vec::from_iter(responsive);
        if let Some(index) = (self.extension_count as usize).checked_rem(relays.len()) {
            self.responder = Some(Contact::from_relay(relays[index]));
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
        self.lookups
            .expire_requests(now, |_| REQUEST_TIMEOUT, outbox);
        self.add_further_seeds();
        let is_exhausted = needs_relays && !self.directory.order().is_empty();
        while !self.is_complete()
            && let Some(index) = self.choose_next_relay(now)
            && try_acquire()
        {
            let is_wide = is_exhausted || self.search_width.max(index) > MIN_SEARCH_WIDTH;
            let order_length = self.choose_order_length(is_wide);
            self.start_lookup(now, index, order_length, outbox);
            self.last_round_at = now;
        }
        self.confirm_order(now, &mut try_acquire, outbox);
        let (width, interval) = match needs_relays {
            true => (2, MIN_LOOKUP_INTERVAL * (1 << self.extension_count.min(3))),
            false => (1, REFRESH_INTERVAL),
        };
        if !self.is_complete() || now - self.last_round_at < interval {
            return;
        }
        self.extension_count = (self.extension_count + 1) * u32::from(needs_relays);
        self.last_round_at = now;
        let open_count = (self.lookups.iter())
            .flat_map(|entry| entry.connection())
            .count();
        if open_count == 0 && self.is_confirmed && self.answer_count >= MIN_ANSWER_COUNT {
            // The queue would otherwise keep every relay that a long broadcast has asked.
            self.lookups = queue_bootstrap_relays(&self.network, RETRY_DELAY, &mut self.rng);
        }
        for _ in open_count..width {
            let responder = self.responder.take_if(|_| is_exhausted);
            if let Some(index) = (responder.map(|contact| self.lookups.insert_contact(contact)))
                .or_else(|| (!needs_relays).then(|| self.choose_ranked_relay())?)
                .or_else(|| self.choose_random_relay())
                && try_acquire()
            {
                let order_length = self.choose_order_length(is_exhausted);
                self.start_lookup(now, index, order_length, outbox);
            }
        }
    }

    /// Processes input of a lookup. Control records are left to the caller.
    pub fn handle_input(&mut self, now: Instant, input: Input, outbox: &mut Outbox) {
        let Some((index, _, Message::Session(message))) =
            self.lookups.handle_input(now, input, outbox)
        else {
            return;
        };
        match message {
            SessionMessage::Welcome(welcome) => {
                let opened_at = self.lookups[index].opened_at().unwrap_or(now);
                self.clock_check.add_sample(now, opened_at, &welcome);
                let (contact, relays) = (self.lookups[index].contact(), &mut self.answering_relays);
                if relays.len() < MAX_BOOTSTRAP_COUNT
                    && relays.iter().all(|relay| relay.contact != *contact)
                {
                    relays.push(AnsweringRelay {
                        contact: contact.clone(),
                        advertisement: welcome.advertisement,
                    });
                }
            }
            SessionMessage::Relays {
                query: RelayQuery::Random,
                mut relays,
                ..
            } => {
                relays.truncate(SAMPLE_QUERY_LENGTH);
                if self.directory.extend_sample(relays).is_err() {
                    self.lookups.fail_request(now, index, outbox);
                }
            }
            SessionMessage::Relays {
                relays,
                is_synchronized,
                ..
            } => {
                self.max_answer_length = self.max_answer_length.max(relays.len());
                if self.is_confirmed && is_synchronized {
                    let lengths = [
                        SHORT_QUERY_LENGTH,
                        LONG_QUERY_LENGTH,
                        MAX_RELAYS_PER_MESSAGE,
                    ];
                    (self.directory).record_omissions(&relays, lengths.contains(&relays.len()));
                }
                if self.directory.extend_order(relays).is_err() {
                    return self.lookups.fail_request(now, index, outbox);
                }
                self.responder = Some(self.lookups[index].contact().clone());
                if is_synchronized {
                    let connection = self.lookups[index].connection();
                    (self.wide_lookups)
                        .take_if(|wide| connection.is_some_and(|id| wide.contains(&id)));
                    self.lookups.complete_request(index, outbox);
                    self.answer_count = self.answer_count.max(self.lookups.count_answers());
                } else {
                    (self.lookups).defer_request(now, index, Deferral::Unsynchronized, outbox);
                }
            }
            _ => {}
        }
    }

    /// Busy relays are running, and more dials would add to their load.
    fn add_further_seeds(&mut self) {
        if !self.further_seeds.is_empty()
            && !self.is_confirmed
            && self.answer_count < MIN_BOOTSTRAP_ANSWER_COUNT
            && self.lookups.has_tried_introducers()
            && !self.has_busy_relay()
        {
            self.network
                .bootstrap
                .extend_from_slice(&self.further_seeds);
            (self.lookups).add_introducers(std::mem::take(&mut self.further_seeds));
        }
    }

    /// A relay's first two dials are not charged, since the homes need the budget at the same time.
    fn confirm_order(
        &mut self,
        now: Instant,
        mut try_acquire: impl FnMut() -> bool,
        outbox: &mut Outbox,
    ) {
        self.is_confirmed = self.is_confirmed || self.lookups.is_confirmed(CONFIRMATION_COUNT);
        while !self.is_confirmed
            && self.answer_count > 0
            && let Some(index) = self.lookups.select_unconfirmed(now, CONFIRMATION_COUNT)
            && (self.lookups[index].dial_count() < 2 || try_acquire())
        {
            self.start_lookup(now, index, LONG_QUERY_LENGTH, outbox);
        }
    }

    /// The first search prefers bootstrap relays, since no relay has chosen them.
    fn choose_next_relay(&mut self, now: Instant) -> Option<usize> {
        if self.lookups.iter().all(|entry| entry.dial_count() > 0) {
            let sample = (self.directory.sample().iter()).map(|relay| Contact::from_relay(relay));
            for contact in sample.chain(self.fallback.iter().cloned()) {
                self.lookups.insert_contact(contact);
            }
        }
        let missing_count = self.search_width.saturating_sub(self.answer_count);
        self.lookups.select_missing(now, missing_count, |_| true)
    }

    /// Returns a bootstrap relay or a relay of the sample, without an open lookup.
    fn choose_random_relay(&mut self) -> Option<usize> {
        for relay in self.directory.sample() {
            self.lookups.insert_contact(Contact::from_relay(relay));
        }
        let indices: Vec<_> = (0..self.lookups.len())
            .filter(|&index| self.lookups[index].connection().is_none())
            .collect();
        self.rng.choice(indices)
    }

    /// Returns one of the first ranks for most refreshes. The sample comes from earlier answers, so colluders
    /// that name only one another take it over in time, and the order then forgets every honest relay. They
    /// cannot forge a rank. The other refreshes can correct an order that has only colluders.
    fn choose_ranked_relay(&mut self) -> Option<usize> {
        if self.rng.usize(..UNRANKED_REFRESH_PERIOD) == 0 {
            return None;
        }
        let order = self.directory.order();
        let relay = self
            .rng
            .choice(&order[..order.len().min(LONG_QUERY_LENGTH)])?;
        Some(self.lookups.insert_contact(Contact::from_relay(relay)))
    }

    fn choose_order_length(&mut self, is_wide: bool) -> usize {
        self.lookup_count += 1;
        match self.lookup_count % MIN_SEARCH_WIDTH {
            _ if is_wide => MAX_RELAYS_PER_MESSAGE,
            // Any one of the first answers must show how many copies or shards the network's size calls for.
            _ if !self.is_confirmed => LONG_QUERY_LENGTH,
            1 => LONG_QUERY_LENGTH,
            _ => SHORT_QUERY_LENGTH,
        }
    }

    fn start_lookup(
        &mut self,
        now: Instant,
        index: usize,
        order_length: usize,
        outbox: &mut Outbox,
    ) {
        let create_query = |query, count: usize| {
            let count = count as u16;
            SessionMessage::GetRelays { query, count }.into()
        };
        let channel = self.channel;
        let messages = [
            ControlMessage::GetChannel(channel).into(),
            ControlMessage::GetRelayDenials.into(),
            create_query(RelayQuery::Random, SAMPLE_QUERY_LENGTH.min(order_length)),
            // The storage order is requested last, because its answer ends the lookup.
            create_query(
                RelayQuery::StorageOrder { channel, offset: 0 },
                order_length,
            ),
        ];
        let record_request = (self.record_request.clone())
            .map(|request| BroadcastMessage::GetRecords(request).into());
        let messages = record_request.into_iter().chain(messages);
        self.lookups.start_request(now, index, messages, outbox);
        if let Some(wide) =
            (self.wide_lookups.as_mut()).filter(|_| order_length > LONG_QUERY_LENGTH)
        {
            wide.retain(|&id| {
                self.lookups
                    .iter()
                    .any(|entry| entry.connection() == Some(id))
            });
            wide.extend(self.lookups[index].connection());
        }
        self.next_records_at = now + MIN_LOOKUP_INTERVAL;
    }
}

/// Queues the bootstrap relays of `network` in a random order.
pub(crate) fn queue_bootstrap_relays(
    network: &Network,
    retry_delay: Duration,
    rng: &mut Rng,
) -> RelayRequests {
    let mut contacts = network.bootstrap.clone();
    rng.shuffle(&mut contacts);
    contacts.truncate(MAX_BOOTSTRAP_COUNT);
    RelayRequests::new(network.authorities.clone(), contacts, retry_delay)
}

#[cfg(test)]
mod tests;
