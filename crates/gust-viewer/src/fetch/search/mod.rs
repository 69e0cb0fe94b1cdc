//! Finds who holds what: bootstrap relays, the holders that records name and the homes, then further ranks. It owns
//! a fetch's connections, and the evidence that arrives on them.

mod holder;
mod holders;
mod proxy;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    Advertisement, ControlRecord, HOME_COUNT, Rejection, RelayId, SAVED_DOMAIN_COUNT,
    SEARCHED_RANK_COUNT, count_domains,
};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, CloseReason, ConnectionId, Contact, ControlMessage,
    DATA_SHARD_COUNT, Input, Instant, LISTING_WATCH_DURATION, Listing, MAX_CONTACT_COUNT,
    MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH, Message, Outbox, RegistrarRound, RelayQuery,
    RetryBudget, SegmentId, SessionMessage, StorageOrder, compute_search_width, merge_relays,
};

pub use self::holder::{Holder, RESPONSE_TIMEOUT};
use self::holder::{HolderState, Origin, RecordState};
pub use self::holders::Holders;
use self::proxy::{ProxyConnections, route_input};
use super::evidence::Evidence;
use super::types::{FetchConfig, FetchMode};

/// The first interval between repeated queries of one relay.
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Relays that one fetch asks in all: every rank, as many introducers, and the holders of many shows.
const MAX_HOLDER_COUNT: usize = 4 * MAX_RELAYS_PER_MESSAGE;

/// Which relays a search asks, besides its introducers. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// The homes, and the holders that records name.
    Holders,
    /// The ranks that hold further copies and shards.
    FirstRanks,
    /// Every rank to which repair can move a copy, by the order of every introducer.
    AllRanks,
}

#[derive(Debug)]
pub struct Search {
    config: FetchConfig,
    /// The sequences that are still needed.
    sequences: RangeInclusive<u64>,
    holders: Holders,
    order: StorageOrder,
    /// The holders that records name for the first needed sequence.
    named_ids: Vec<RelayId>,
    /// The named holders of a broadcast that homes in three domains list. The homes answer for those that have no rank.
    handed_over_ids: Vec<RelayId>,
    /// The roster entries of named holders that `order` lacked.
    named_relays: Vec<Advertisement>,
    evidence: Evidence,
    /// When the search last started.
    started_at: Instant,
    scope: Scope,
    /// Bootstrap relays asked at once. It grows while most relays are silent.
    width: usize,
    unused_bootstrap: Vec<Contact>,
    proxy_connections: ProxyConnections,
    /// The first needed sequence when a pinned fetch last lost its relay.
    proxy_loss_sequence: Option<u64>,
    redials: RetryBudget,
    rng: fastrand::Rng,
    rejections: VecDeque<(Option<RelayId>, Rejection)>,
    /// It starts at a random value, since a shared connection may still carry the answers to an earlier fetch.
    next_request: u32,
    has_changed: bool,
    last_tick_at: Instant,
}

impl Search {
    pub fn new(now: Instant, config: FetchConfig, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut unused_bootstrap =
            (config.known_peers).order_contacts(&config.bootstrap, config.transport, &mut rng);
        (config.known_peers).append_seeded(&mut unused_bootstrap, config.transport, &mut rng);
        unused_bootstrap.reverse();
        Self {
            sequences: config.sequences.clone(),
            holders: Holders::default(),
            order: StorageOrder::new(config.channel, config.authorities.clone()),
            named_ids: Vec::new(),
            handed_over_ids: Vec::new(),
            named_relays: Vec::new(),
            evidence: Evidence::new(&config),
            started_at: now,
            scope: Scope::Holders,
            width: MIN_SEARCH_WIDTH,
            unused_bootstrap,
            proxy_connections: ProxyConnections::default(),
            proxy_loss_sequence: None,
            redials: RetryBudget::new(HOME_COUNT as u64, 2 * MAX_RELAYS_PER_MESSAGE as u64),
            rng,
            rejections: VecDeque::new(),
            next_request: seed as u32,
            has_changed: false,
            last_tick_at: now,
            config,
        }
    }

    pub fn config(&self) -> &FetchConfig {
        &self.config
    }

    pub fn holders(&self) -> &Holders {
        &self.holders
    }

    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub fn evidence_mut(&mut self) -> &mut Evidence {
        &mut self.evidence
    }

    /// Returns when the search last started.
    pub fn started_at(&self) -> Instant {
        self.started_at
    }

    pub fn scope(&self) -> Scope {
        self.scope
    }

    /// Raises the scope to at least `scope`, and returns whether that has changed it.
    pub fn widen_scope(&mut self, scope: Scope) -> bool {
        let is_wider = scope > self.scope;
        self.scope = self.scope.max(scope);
        is_wider
    }

    /// Takes the verified results of a read, which has run for `duration`. If it precedes the search,
    /// that dials introducers only once the holders do not suffice.
    pub fn add_round(&mut self, now: Instant, round: &RegistrarRound, duration: Duration) {
        let _ = self.order.add_relays(round.known_relays().to_vec());
        self.evidence.add_broadcasts(round.records());
        for record in round.control().to_records() {
            let _ = self.evidence.add_control_record(&record);
        }
        if let Some(unix_ms) =
            (round.estimate_unix_ms(now)).filter(|_| round.count_answers() >= SAVED_DOMAIN_COUNT)
        {
            self.holders.set_clock(now, unix_ms);
        }
        if self.holders.is_empty() && self.order.len() >= SAVED_DOMAIN_COUNT {
            (self.width, self.started_at) = (0, now);
            (self.holders).record_handshake(duration / 2);
        }
    }

    /// Returns whether claims, holders or records have changed since the previous call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub fn poll_rejection(&mut self) -> Option<(Option<RelayId>, Rejection)> {
        self.rejections.pop_front()
    }

    /// Sets the sequences that are still needed.
    pub fn set_sequences(&mut self, sequences: RangeInclusive<u64>) {
        self.sequences = sequences;
    }

    /// Contacts the relays that the search now includes, and continues their listings.
    pub fn send_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        self.named_ids = match self.sequences.is_empty() {
            true => Vec::new(),
            false => self.evidence.list_holders(*self.sequences.start()),
        };
        let first_sequence = *self.sequences.start();
        if self.handed_over_ids != self.named_ids
            && self.is_withheld(&(first_sequence..=first_sequence), |_| true)
        {
            self.handed_over_ids = self.named_ids.clone();
        }
        self.update_width(now);
        while self.needs_introducer(now)
            && let Some(contact) = self.unused_bootstrap.pop()
        {
            self.add_holder(now, outbox, Holder::new(contact, Origin::Bootstrap));
        }
        self.update_proxy_connections(outbox);
        let depth = self.compute_depth();
        self.request_entries(now, outbox, depth);
        let named = self.named_ids.iter().filter_map(|&id| self.find_entry(id));
        let unasked = (named.chain(self.order.iter().take(depth)))
            .filter(|relay| self.holders.find_holder(relay).is_none());
        for relay in Vec::from_iter(unasked.cloned()) {
            if !self.config.is_pinned {
                if let Some(contact) = Contact::from_advertisement(&relay, self.config.transport) {
                    self.add_holder(now, outbox, Holder::new(contact, Origin::Roster));
                }
            } else if let Some(proxy) = self.find_proxy() {
                let mut holder = Holder::new(Contact::from_relay(&relay), Origin::Roster);
                (holder.proxy, holder.relay) = (Some(proxy), Some(relay));
                self.add_holder(now, outbox, holder);
            }
        }
        for holder in self.holders.iter_mut() {
            holder.continue_listing(now, outbox, self.config.channel, &self.sequences);
        }
    }

    /// Asks every relay again, the failed ones included, because listings age and relays return.
    pub fn restart(&mut self, now: Instant, outbox: &mut Outbox) {
        self.started_at = now;
        for index in 0..self.holders.len() {
            let holder = &self.holders[index];
            let state = holder.state;
            let is_redial =
                state == HolderState::Failed || holder.is_polled && holder.listing.is_none();
            self.holders[index].invalidate_listing();
            if state == HolderState::Listed
                || state == HolderState::Failed && self.try_redial(now, index)
            {
                self.query_holder(now, outbox, index);
            }
            // No search waits twice for the same silent relay.
            self.holders[index].is_polled = is_redial;
        }
    }

    /// Repeats listings at growing intervals, and redials failed relays within the retry budget. A
    /// relay announces what it stores in between. The search does not wait for these answers.
    pub fn poll_holders(&mut self, now: Instant, outbox: &mut Outbox) {
        // All listings together then take one request in each interval.
        let max_interval =
            (POLL_INTERVAL * self.holders.len() as u32).min(LISTING_WATCH_DURATION / 2);
        let first_index = self.rng.usize(..self.holders.len().max(1));
        for index in (first_index..self.holders.len()).chain(0..first_index) {
            let holder = &mut self.holders[index];
            let interval = POLL_INTERVAL.saturating_mul(2_u32.saturating_pow(holder.poll_count));
            let (state, age) = (holder.state, now - holder.queried_at);
            let due_at = holder.polled_at.max(self.started_at) + interval.min(max_interval);
            if state == HolderState::Listed && now >= due_at {
                (holder.poll_count, holder.polled_at) = (holder.poll_count + 1, now);
                holder.request_records(outbox, self.evidence.create_request());
                holder.request_listing(now, outbox, self.config.channel, &self.sequences);
            } else if state == HolderState::Failed
                && age >= POLL_INTERVAL.mul_f64(1.5 + 2.0 * self.rng.f64())
                && self.try_redial(now, index)
            {
                self.query_holder(now, outbox, index);
            } else {
                continue;
            }
            self.holders[index].is_polled = true;
        }
    }

    /// Asks `contact` like a bootstrap relay, unless the search already includes it.
    pub fn add_bootstrap(&mut self, now: Instant, outbox: &mut Outbox, contact: Contact) {
        if !self.config.is_pinned && self.holders.len() < MAX_RELAYS_PER_MESSAGE {
            self.add_holder(now, outbox, Holder::new(contact, Origin::Bootstrap));
        }
    }

    /// Closes every connection.
    pub fn close(&mut self, outbox: &mut Outbox) {
        self.proxy_connections.set_primary(outbox, None, 0);
        self.fail_holders(outbox, |_| true);
    }

    /// Returns the ID for a `Get`.
    pub fn allocate_request(&mut self) -> u32 {
        self.next_request = self.next_request.wrapping_add(1);
        self.next_request
    }

    pub fn send_message(&mut self, outbox: &mut Outbox, index: usize, message: ArchiveMessage) {
        self.holders[index].send_message(outbox, message);
    }

    /// Verifies and applies `record`. A new conflict proof is reported to the connected relays.
    pub fn add_record(
        &mut self,
        outbox: &mut Outbox,
        record: ControlRecord,
    ) -> Result<(), Rejection> {
        if self.evidence.add_control_record(&record)?
            && matches!(record, ControlRecord::Conflict(_))
        {
            for connection in self.holders.iter().filter_map(|holder| holder.connection) {
                outbox.send_control(connection, ControlMessage::Records(vec![record.clone()]));
            }
        }
        Ok(())
    }

    /// Records that the holder at `index` has sent a part that was still needed.
    pub fn record_needed_part(&mut self, index: usize) {
        self.holders[index].claim_delay = Duration::ZERO;
    }

    /// Records that the fetch has waited for `delay` on a claim of the holder at `index`.
    pub fn charge_claim(&mut self, index: usize, delay: Duration) {
        self.holders[index].claim_delay += delay;
    }

    /// Records that a relay sent a requested part, which `completes_segment` or not.
    pub fn record_part(&mut self, now: Instant, index: usize, completes_segment: bool) {
        for queued in self.list_queued_with(index) {
            self.holders[queued].progressed_at = now;
        }
        self.holders[index].has_reconnected &= !completes_segment;
    }

    /// Returns the holders whose answers share a connection with those of the one at `index`, itself included.
    pub fn list_queued_with(&self, index: usize) -> Vec<usize> {
        let get_connection =
            |index: usize| self.holders[index].proxy.or(self.holders[index].connection);
        (0..self.holders.len())
            .filter(|&other| {
                other == index
                    || get_connection(other)
                        .is_some_and(|connection| Some(connection) == get_connection(index))
            })
            .collect()
    }

    /// Restarts the timeouts of first answers, since handshakes or other answers are filling the link.
    pub fn postpone_first_answers(&mut self, now: Instant) {
        for index in 0..self.holders.len() {
            self.holders[index].postpone_first_answer(now);
        }
    }

    /// Sets the `timeout` for a part while one is pending, since a listing may be queued behind it.
    pub fn set_part_timeout(&mut self, index: usize, timeout: Option<Duration>) {
        self.holders[index].response_timeout = timeout.unwrap_or(RESPONSE_TIMEOUT);
    }

    pub fn remove_claim(&mut self, index: usize, id: SegmentId) {
        self.holders[index].remove_claim(id);
        self.has_changed = true;
    }

    /// Returns the index in the storage order of the holder at `index`, or `usize::MAX`.
    pub fn find_rank(&self, index: usize) -> usize {
        let id = self.holders[index].relay().map(|relay| relay.id());
        (self.order.iter().position(|relay| Some(relay.id()) == id)).unwrap_or(usize::MAX)
    }

    /// Returns the index of the holder that was dialled on `connection`.
    pub fn find_holder_index(&self, connection: ConnectionId) -> Option<usize> {
        (self.holders.iter()).position(|holder| holder.connection == Some(connection))
    }

    /// Stops the transfers of a holder by closing its connection. Its claims stay valid.
    pub fn reset_connection(&mut self, outbox: &mut Outbox, index: usize) {
        let holder = &mut self.holders[index];
        if holder.listing.is_some() && !self.config.is_pinned {
            holder.close_connection(outbox, HolderState::Listed);
        }
    }

    /// Drops a relay until the next search.
    pub fn fail_holder(&mut self, outbox: &mut Outbox, index: usize) {
        if self.holders[index].is_usable() {
            self.holders[index].disconnect(outbox, HolderState::Failed);
            self.has_changed = true;
        }
    }

    /// Drops a relay that sent something invalid, for the whole fetch.
    pub fn ban_holder(&mut self, outbox: &mut Outbox, index: usize, rejection: Rejection) {
        self.rejections
            .push_back((self.holders[index].contact.id, rejection));
        self.holders[index].disconnect(outbox, HolderState::Banned);
        self.has_changed = true;
    }

    /// Drops the relays that have owed the search an answer since `instant`.
    pub fn fail_unanswered(&mut self, outbox: &mut Outbox, instant: Instant) {
        self.fail_holders(outbox, |holder| {
            holder.find_first_unanswered().is_some() && holder.queried_at <= instant
        });
    }

    /// Processes input on a connection that the search opened. Returns a message for another stage,
    /// with the index of its holder.
    pub fn handle_input(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        input: Input,
    ) -> Option<(usize, ArchiveMessage)> {
        if let Input::Closed { connection, .. } = input
            && self.proxy_connections.remove_connection(connection)
        {
            for index in 0..self.holders.len() {
                if self.holders[index].proxy == Some(connection) && self.holders[index].is_usable()
                {
                    self.fail_holder(outbox, index);
                    self.query_holder(now, outbox, index);
                }
            }
            return None;
        }
        let (index, input) = route_input(&self.holders, input)?;
        let mut result = Ok(None);
        match input {
            Input::Message { message, .. } => result = self.handle_message(now, index, message),
            Input::Connected { peer, .. } => {
                let duration = self.holders[index].measure_dial(now);
                self.holders.record_handshake(duration);
                self.holders[index].handle_connected(now, peer);
            }
            Input::Closed {
                reason: CloseReason::InvalidFrame(rejection),
                ..
            } => result = Err(rejection),
            Input::Closed {
                reason: CloseReason::Busy { retry_after },
                ..
            } => {
                self.holders[index].busy = Some((now, retry_after.min(RESPONSE_TIMEOUT)));
                self.fail_holder(outbox, index);
            }
            Input::Closed { .. } => self.handle_closed(now, outbox, index),
            Input::Accepted { .. } | Input::Overflowed { .. } => {}
        }
        let result = result.inspect_err(|&rejection| self.ban_holder(outbox, index, rejection));
        Some((index, result.ok()??))
    }

    /// Drops the relays whose answer is overdue. A client that `is_late` itself blames none.
    pub fn handle_timeout(&mut self, now: Instant, outbox: &mut Outbox, is_late: bool) {
        if is_late {
            self.holders
                .iter_mut()
                .for_each(|holder| holder.progressed_at = now);
        }
        let elapsed = now - std::mem::replace(&mut self.last_tick_at, now);
        self.charge_delay(elapsed.min(POLL_INTERVAL));
        let min_timeout = self.holders.get_usual_delay() * 3;
        let is_overdue = |holder: &Holder| {
            (holder.compute_deadline(min_timeout)).is_some_and(|deadline| now >= deadline)
        };
        let overdue_count = self
            .holders
            .iter()
            .filter(|holder| is_overdue(holder))
            .count();
        let answered_count = self
            .holders
            .iter()
            .filter(|holder| holder.relay.is_some())
            .count();
        self.fail_holders(outbox, is_overdue);
        // The client's own link may be the cause, and redials would fill it. A viewer must notice the end of an outage.
        if overdue_count > answered_count && self.config.mode != FetchMode::Playback {
            self.holders.double_usual_delay();
        }
    }

    /// Returns whether every contacted relay has failed, or has listed the first two needed sequences.
    pub fn is_settled(&self) -> bool {
        self.holders.find_first_unanswered(None) > self.sequences.start().saturating_add(1)
    }

    /// The same for the relays that are not late.
    pub fn is_answered(&self, now: Instant) -> bool {
        self.holders.find_first_unanswered(Some(now)) > self.sequences.start().saturating_add(1)
    }

    /// Returns how many homes have answered or failed.
    pub fn count_settled_homes(&self) -> usize {
        let homes = self.order.iter().take(HOME_COUNT);
        let holders = homes.filter_map(|relay| self.holders.find_holder(relay));
        holders.filter(|home| !home.is_searching()).count()
    }

    /// Returns how many homes have failed, or have listed `sequence` and do not offer it.
    pub fn count_homes_without(&self, sequence: u64) -> usize {
        let homes = self.order.iter().take(HOME_COUNT);
        let holders = homes.filter_map(|relay| self.holders.find_holder(relay));
        let lacks_segment = |home: &&Holder| {
            !home.is_usable()
                || home.first_unlisted_sequence() > sequence
                    && home.get_claims(sequence).next().is_none()
        };
        holders.filter(lacks_segment).count()
    }

    /// Returns how many domains the first ranks span.
    pub fn count_known_domains(&self) -> usize {
        count_domains(self.order.iter().map(|relay| relay.domain()))
    }

    /// Returns whether `sequences` precede every record and the start of most relays, and under two homes have listed
    /// them. A release without records may have run then, and it copied its video to every home.
    pub fn lacks_home_answers(&self, sequences: &RangeInclusive<u64>) -> bool {
        let homes = self.order.iter().take(HOME_COUNT);
        let holders = homes.filter_map(|relay| self.holders.find_holder(relay));
        let answers = holders.filter_map(|home| home.find_full_answer(sequences, |_| false));
        self.evidence.count_started(*sequences.start()) == 0
            && *sequences.start() < self.holders.estimate_start_sequence()
            && answers.count() < 2
    }

    /// Returns the holders of `sequences`, by their records or else the homes, that may have acknowledged a segment
    /// that `is_needed` and do not offer it: because they are silent or refuse it (`true`), or are rebuilding.
    pub fn list_possible_holders(
        &self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> Vec<(&Advertisement, bool)> {
        // A relay that has kept running rebuilds only what it never acknowledged.
        let shows_absence = |listing: &Listing| {
            listing.shows_absence_of(*sequences.start())
                || listing.started_at_sequence <= *sequences.start()
        };
        let mut relays =
            Vec::from_iter(self.named_ids.iter().filter_map(|&id| self.find_entry(id)));
        let named_count = relays.len();
        if (self.named_ids.iter()).all(|id| self.handed_over_ids.contains(id)) {
            relays.retain(|relay| self.order.iter().any(|ranked| ranked.id() == relay.id()));
        }
        if self.lacks_home_answers(sequences) {
            relays.clear();
        }
        if relays.len() < named_count.max(1) {
            let homes = self.order.iter().take(HOME_COUNT);
            let is_new = |home: &&Advertisement| relays.iter().all(|relay| relay.id() != home.id());
            relays.extend(Vec::from_iter(homes.filter(is_new)));
        }
        let classify_relay = |relay| {
            let holder = self.holders.find_holder(relay);
            match holder.and_then(|holder| holder.find_full_answer(sequences, &is_needed)) {
                Some(listing) if shows_absence(listing) => None,
                None if holder.is_some_and(Holder::is_banned) => None,
                answer => Some((relay, answer.is_none())),
            }
        };
        relays.into_iter().filter_map(classify_relay).collect()
    }

    /// Returns whether those span too few domains to have saved such a segment. If none is silent, no wait can reveal more.
    pub fn has_denial(
        &self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> bool {
        let is_synchronized = |holder: &Holder| {
            (holder.find_full_answer(sequences, &is_needed))
                .is_some_and(|listing| listing.is_synchronized)
        };
        let possible = self.list_possible_holders(sequences, &is_needed);
        self.holders.iter().any(is_synchronized)
            && (self.config.is_single_disk()
                || possible.iter().all(|&(_, is_silent)| !is_silent)
                || count_domains(possible.iter().map(|(relay, _)| relay.domain()))
                    < SAVED_DOMAIN_COUNT)
    }

    /// Returns whether homes in three domains have listed such a segment.
    pub fn is_withheld(
        &self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> bool {
        let claimants = self.order.iter().take(HOME_COUNT).filter(|relay| {
            (self.holders.find_holder(relay))
                .is_some_and(|home| home.has_listed(sequences, &is_needed))
        });
        count_domains(claimants.map(|relay| relay.domain())) >= SAVED_DOMAIN_COUNT
    }

    /// Returns whether records name holders, and no roster at hand has any of them.
    pub fn lacks_holder_entries(&self) -> bool {
        !self.named_ids.is_empty()
            && (self.named_ids.iter()).all(|&id| self.find_entry(id).is_none())
    }

    fn find_entry(&self, id: RelayId) -> Option<&Advertisement> {
        (self.order.iter().chain(&self.named_relays)).find(|relay| relay.id() == id)
    }

    /// Adds `delay` to the total of the relays that keep the search from settling although it has enough
    /// other answers. A viewer's fetch lasts for its session, and bounds each wait itself.
    fn charge_delay(&mut self, delay: Duration) {
        let sequence = *self.sequences.start();
        if self.config.mode == FetchMode::Playback
            || self.is_settled()
            || !self.has_denial(&(sequence..=sequence), |_| true)
        {
            return;
        }
        for holder in self.holders.iter_mut() {
            if holder
                .find_first_unanswered()
                .is_some_and(|first| first <= sequence + 1)
            {
                holder.total_delay += delay;
            }
        }
    }

    fn handle_message(
        &mut self,
        now: Instant,
        index: usize,
        message: Message,
    ) -> Result<Option<ArchiveMessage>, Rejection> {
        let holder = &mut self.holders[index];
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) => {
                welcome.verify(&self.config.authorities, holder.contact.id)?;
                holder.clock = Some((now, welcome.unix_ms));
                holder.relay = Some(welcome.advertisement);
            }
            Message::Session(SessionMessage::Relays {
                query, mut relays, ..
            }) if holder.pending_query_count > 0 => {
                holder.pending_query_count -= 1;
                match query {
                    RelayQuery::Relay(id) => {
                        relays.retain(|relay| relay.id() == id && holder.queried_ids.contains(&id));
                        merge_relays(&mut self.named_relays, relays, &self.config.authorities)?;
                    }
                    _ => self.order.add_relays(relays)?,
                }
            }
            Message::Broadcast(BroadcastMessage::Records {
                records,
                control_records,
                ..
            }) => {
                holder.record_state = RecordState::Received;
                for record in control_records
                    .iter()
                    .filter(|record| record.channel().is_some())
                {
                    self.evidence.add_control_record(record)?;
                }
                self.evidence.add_records(records)?;
            }
            Message::Archive(_) if holder.relay.is_none() => return Ok(None),
            Message::Archive(ArchiveMessage::Listing(mut listing)) => {
                if self.config.is_single_disk() {
                    let coded = BTreeSet::from_iter(listing.coded_sequences.drain(..));
                    listing.segments.retain(|id| !coded.contains(&id.sequence));
                }
                let statements = listing.statements.clone();
                let is_requested = holder.handle_listing(now, *listing);
                if !holder.expired_coded.is_empty() {
                    self.claim_rebuildable();
                }
                if is_requested {
                    self.evidence.add_statements(&statements)?;
                }
            }
            Message::Archive(ArchiveMessage::Stored { id, .. }) => {
                holder.insert_claim(id);
                // Only a listing carries a seal.
                holder.poll_count *= u32::from(id.is_complete);
            }
            Message::Archive(ArchiveMessage::Busy) => {
                holder.busy = Some((now, Duration::ZERO));
                // The holders behind a proxy answer through its queue.
                if holder.proxy.is_none() {
                    let proxied = self
                        .holders
                        .iter_mut()
                        .filter(|other| other.proxy.is_some());
                    proxied.for_each(|other| other.busy = Some((now, Duration::ZERO)));
                }
                return Ok(None);
            }
            Message::Archive(message) => return Ok(Some(message)),
            _ => return Ok(None),
        }
        self.has_changed = true;
        Ok(None)
    }

    fn claim_rebuildable(&mut self) {
        let mut shard_counts = BTreeMap::<SegmentId, usize>::new();
        for &id in self.holders.iter().flat_map(|holder| &holder.expired_coded) {
            *shard_counts.entry(id).or_default() += 1;
        }
        for holder in self.holders.iter_mut() {
            holder.claim_expired(|id| shard_counts[id] >= DATA_SHARD_COUNT);
        }
    }

    fn handle_closed(&mut self, now: Instant, outbox: &mut Outbox, index: usize) {
        self.has_changed = true;
        let holder = &mut self.holders[index];
        let Some(proxy) = holder.connection.filter(|_| self.config.is_pinned) else {
            return holder.handle_closed(outbox);
        };
        let (has_answered, sequence) = (holder.listing.is_some(), *self.sequences.start());
        self.fail_holders(outbox, |holder| {
            holder.connection == Some(proxy) || holder.proxy.is_some()
        });
        if has_answered
            && !self.sequences.is_empty()
            && self.proxy_loss_sequence.replace(sequence) != Some(sequence)
        {
            self.restart(now, outbox);
        }
    }

    fn fail_holders(&mut self, outbox: &mut Outbox, predicate: impl Fn(&Holder) -> bool) {
        for index in 0..self.holders.len() {
            if predicate(&self.holders[index]) {
                self.fail_holder(outbox, index);
            }
        }
    }

    fn try_redial(&mut self, now: Instant, index: usize) -> bool {
        self.holders[index]
            .busy
            .is_none_or(|(refused_at, delay)| now >= refused_at + delay)
            && self.redials.try_acquire(now)
    }

    /// The first contacts may all have left or collude, above all those of an old seed list. Finding
    /// the holders then needs those of every source.
    fn needs_introducer(&self, now: Instant) -> bool {
        let introducers = (self.holders.iter()).filter(|holder| holder.origin == Origin::Bootstrap);
        let usable = introducers.clone().filter(|holder| holder.is_usable());
        let expected = introducers
            .clone()
            .filter(|holder| !holder.is_silent(now, self.holders.get_usual_delay()));
        usable.count() < self.width
            || self.scope > Scope::Holders
                && expected.count() < MAX_CONTACT_COUNT
                && introducers.count() < MAX_RELAYS_PER_MESSAGE
    }

    fn update_width(&mut self, now: Instant) {
        if self.scope > Scope::Holders
            || self
                .named_ids
                .iter()
                .any(|&id| self.find_entry(id).is_none())
        {
            self.width = self.width.max(MIN_SEARCH_WIDTH);
        }
        // Refused connections settle a search before any time has passed.
        let width = match self.scope > Scope::Holders && self.is_settled() {
            true => MAX_RELAYS_PER_MESSAGE,
            false => compute_search_width(now - self.started_at),
        };
        let silent = self
            .holders
            .iter()
            .filter(|holder| holder.is_silent(now, self.holders.get_usual_delay()));
        if silent.count() * 2 > self.holders.len() {
            self.width = self.width.max(width);
        }
    }

    /// Returns how many ranks are asked. Those that block the channel do not count.
    fn compute_depth(&self) -> usize {
        match self.scope {
            Scope::Holders => HOME_COUNT,
            Scope::FirstRanks => {
                (SEARCHED_RANK_COUNT + self.holders.count_blocking()).max(self.width)
            }
            Scope::AllRanks => MAX_RELAYS_PER_MESSAGE,
        }
    }

    /// Asks each introducer for the first `depth` ranks, and then for the named holders that no answer had.
    fn request_entries(&mut self, now: Instant, outbox: &mut Outbox, depth: usize) {
        let is_unknown = |&id: &RelayId| self.find_entry(id).is_none();
        let unknown_ids = Vec::from_iter(self.named_ids.iter().copied().filter(is_unknown));
        let count = match depth > SEARCHED_RANK_COUNT {
            true => MAX_RELAYS_PER_MESSAGE,
            false => SEARCHED_RANK_COUNT,
        };
        for holder in self.holders.iter_mut() {
            if holder.origin == Origin::Bootstrap && holder.is_usable() && holder.proxy.is_none() {
                holder.request_order(now, outbox, self.config.channel, count);
                holder.request_relays(now, outbox, &unknown_ids);
            }
        }
    }

    /// Follows a change of a pinned fetch's connection to its relay, and fails the holders behind the old one.
    fn update_proxy_connections(&mut self, outbox: &mut Outbox) {
        if !self.config.is_pinned || !self.config.allows_proxy {
            return;
        }
        let direct = self
            .holders
            .iter()
            .find_map(|holder| Some((holder.connection?, &holder.contact)));
        let is_playback = self.config.mode == FetchMode::Playback;
        let connection_count = if is_playback { HOME_COUNT } else { 1 };
        if self
            .proxy_connections
            .set_primary(outbox, direct, connection_count)
        {
            self.fail_holders(outbox, |holder| holder.proxy.is_some());
        }
    }

    /// Returns the connection through which a pinned fetch reaches what its relay does not hold.
    fn find_proxy(&self) -> Option<ConnectionId> {
        let connection = self.holders.iter().find_map(|holder| holder.connection);
        connection.filter(|_| self.scope > Scope::Holders && self.config.allows_proxy)
    }

    fn add_holder(&mut self, now: Instant, outbox: &mut Outbox, holder: Holder) {
        let is_same = |known: &&mut Holder| {
            known.contact.address == holder.contact.address
                && known
                    .contact
                    .id
                    .is_none_or(|id| Some(id) == holder.contact.id)
        };
        let is_full = self.holders.len() >= MAX_HOLDER_COUNT;
        match self.holders.iter_mut().find(is_same) {
            // Colluders must not keep an introducer from being asked by naming it.
            Some(known) if holder.origin == Origin::Bootstrap => known.origin = Origin::Bootstrap,
            Some(_) => {}
            None if is_full => {}
            None => {
                self.holders.push(holder);
                self.query_holder(now, outbox, self.holders.len() - 1);
            }
        }
    }

    fn query_holder(&mut self, now: Instant, outbox: &mut Outbox, index: usize) {
        self.update_proxy_connections(outbox);
        let (channel, proxy) = (self.config.channel, self.find_proxy());
        let holder = &mut self.holders[index];
        if holder.proxy.is_some() {
            let Some(proxy) = proxy else { return };
            // Its pending answers would not follow it to another connection.
            if !holder.is_usable() {
                holder.proxy = self
                    .proxy_connections
                    .choose_connection(index)
                    .or(Some(proxy));
            }
        }
        holder.poll_count = 0;
        holder.invalidate_listing();
        holder.request_records(outbox, self.evidence.create_request());
        holder.request_listing(now, outbox, channel, &self.sequences);
    }
}
