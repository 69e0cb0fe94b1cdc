//! Finds who holds what: bootstrap relays, then the homes, then further ranks and pointers. It owns
//! a fetch's connections, and the signed records that arrive on them.

mod answers;
mod holder;
mod proxy;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelControl, ControlRecord, HOME_COUNT, Rejection, RelayId, StatementSet,
};
use gust_wire::{
    ArchiveMessage, CloseReason, ConnectionId, Contact, ControlMessage, DATA_SHARD_COUNT, Input,
    Instant, LISTING_WATCH_DURATION, MAX_CONTACT_COUNT, MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH,
    Message, Outbox, RetryBudget, SegmentId, SessionMessage, StorageOrder, compute_search_width,
};

use self::answers::{Answers, WIDE_SEARCH_DEPTH};
pub use self::holder::{Holder, RESPONSE_TIMEOUT};
use self::holder::{HolderState, Origin};
use self::proxy::{ProxyConnections, route_input};
use super::types::{FetchConfig, FetchMode};

/// The first interval between repeated queries of one relay.
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct Search {
    config: FetchConfig,
    /// The sequences that are still needed.
    sequences: RangeInclusive<u64>,
    holders: Vec<Holder>,
    order: StorageOrder,
    control: ChannelControl,
    statements: StatementSet,
    /// When the search last started, and the first sequence that it then needed.
    start: (Instant, u64),
    is_wide: bool,
    /// Bootstrap relays asked at once. It grows while most relays are silent.
    width: usize,
    unused_bootstrap: Vec<Contact>,
    proxy_connections: ProxyConnections,
    /// The first needed sequence when a pinned fetch last lost its relay.
    proxy_loss_sequence: Option<u64>,
    redials: RetryBudget,
    rng: fastrand::Rng,
    rejections: VecDeque<(Option<RelayId>, Rejection)>,
    has_changed: bool,
    last_tick_at: Instant,
}

impl Search {
    pub fn new(now: Instant, mut config: FetchConfig, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let bootstrap = std::mem::take(&mut config.bootstrap);
        let mut unused_bootstrap =
            config
                .known_peers
                .order_contacts(&bootstrap, config.transport, &mut rng);
        unused_bootstrap.reverse();
        let mut control = ChannelControl::new(config.channel).with_network(config.network_id);
        config
            .records
            .retain(|record| control.apply_record(record).is_ok());
        Self {
            sequences: config.sequences.clone(),
            holders: Vec::new(),
            order: StorageOrder::new(config.channel, config.authorities.clone()),
            control,
            statements: StatementSet::default(),
            start: (now, *config.sequences.start()),
            is_wide: false,
            width: MIN_SEARCH_WIDTH,
            unused_bootstrap,
            proxy_connections: ProxyConnections::default(),
            proxy_loss_sequence: None,
            redials: RetryBudget::new(HOME_COUNT as u64, 2 * MAX_RELAYS_PER_MESSAGE as u64),
            rng,
            rejections: VecDeque::new(),
            has_changed: false,
            last_tick_at: now,
            config,
        }
    }

    pub fn config(&self) -> &FetchConfig {
        &self.config
    }

    /// Returns the relays that were asked. Their indices never change.
    pub fn holders(&self) -> &[Holder] {
        &self.holders
    }

    pub fn answers(&self) -> Answers<'_> {
        Answers::new(&self.holders, &self.order, &self.config)
    }

    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    pub fn statements(&self) -> &StatementSet {
        &self.statements
    }

    /// Returns when the search last started, and the first sequence that it then needed.
    pub fn start(&self) -> (Instant, u64) {
        self.start
    }

    pub fn is_wide(&self) -> bool {
        self.is_wide
    }

    /// Includes the ranks beyond the homes, and pointers.
    pub fn widen(&mut self) {
        self.is_wide = true;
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

    /// Drops the statements about sequences that are no longer needed.
    pub fn remove_passed_statements(&mut self) {
        self.statements.remove_before(*self.sequences.start());
    }

    /// Contacts the relays that the search now includes, and continues their listings.
    pub fn send_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        self.update_width(now, outbox);
        while self.needs_introducer(now)
            && let Some(contact) = self.unused_bootstrap.pop()
        {
            self.add_holder(now, outbox, Holder::new(contact, Origin::Bootstrap));
        }
        self.update_proxy_connections(outbox);
        let wide_depth = self.compute_wide_depth(now);
        let depth = match self.is_wide {
            true => wide_depth.max(self.width),
            false => HOME_COUNT,
        };
        if wide_depth > WIDE_SEARCH_DEPTH && self.order.len() >= WIDE_SEARCH_DEPTH {
            self.extend_order(now, outbox);
        }
        let is_asked = |relay: &&Advertisement| {
            self.answers()
                .find_holder(relay)
                .is_some_and(|holder| holder.origin != Origin::Pointer)
        };
        let unasked = self
            .order
            .iter()
            .take(depth)
            .filter(|relay| !is_asked(relay));
        let mut relays: Vec<_> = unasked
            .map(|relay| (relay.clone(), Origin::StorageOrder))
            .collect();
        relays.extend(
            self.take_pointers()
                .into_iter()
                .map(|relay| (relay, Origin::Pointer)),
        );
        for (relay, origin) in relays {
            if !self.config.is_pinned {
                if let Some(contact) = Contact::from_advertisement(&relay, self.config.transport) {
                    self.add_holder(now, outbox, Holder::new(contact, origin));
                }
            } else if let Some(proxy) = self.find_proxy() {
                let mut holder = Holder::new(Contact::from_relay(&relay), origin);
                (holder.proxy, holder.relay) = (Some(proxy), Some(relay));
                self.add_holder(now, outbox, holder);
            }
        }
        for holder in &mut self.holders {
            holder.continue_listing(now, outbox, self.config.channel, &self.sequences);
        }
    }

    /// Asks every relay again, the failed ones included, because listings age and relays return.
    pub fn restart(&mut self, now: Instant, outbox: &mut Outbox) {
        self.start = (now, *self.sequences.start());
        let may_omit_failed = !self.config.retry_duration.is_zero()
            || self.config.mode == FetchMode::Playback
                && self.answers().is_conclusive(now, *self.sequences.start());
        for index in 0..self.holders.len() {
            let holder = &self.holders[index];
            let state = holder.state;
            let is_redial =
                state == HolderState::Failed || holder.is_polled && holder.listing.is_none();
            self.holders[index].invalidate_listing();
            match state {
                HolderState::AwaitingListing { .. } => {
                    self.holders[index].request_records(outbox, self.config.channel)
                }
                HolderState::Listed => self.query_holder(now, outbox, index),
                HolderState::Failed if self.try_redial(now, index) => {
                    self.query_holder(now, outbox, index);
                }
                HolderState::Failed | HolderState::Banned => {}
            }
            // A viewer, or a fetch that retries, waits for a relay that has failed only if it has no quorum without it.
            self.holders[index].is_polled = is_redial && may_omit_failed;
        }
    }

    /// Repeats listings at growing intervals, and redials failed relays within the retry budget. A
    /// relay announces what it stores in between. The search does not wait for these answers.
    pub fn poll_holders(&mut self, now: Instant, outbox: &mut Outbox) {
        self.start.1 = *self.sequences.start();
        // All listings together then take one request in each interval.
        let max_interval =
            (POLL_INTERVAL * self.holders.len() as u32).min(LISTING_WATCH_DURATION / 2);
        let first_index = self.rng.usize(..self.holders.len().max(1));
        for index in (first_index..self.holders.len()).chain(0..first_index) {
            let holder = &mut self.holders[index];
            let interval = POLL_INTERVAL.saturating_mul(2_u32.saturating_pow(holder.poll_count));
            let (state, age) = (holder.state, now - holder.queried_at);
            if state == HolderState::Listed && age >= interval.min(max_interval) {
                holder.poll_count += 1;
                if !holder.has_records {
                    holder.request_records(outbox, self.config.channel);
                }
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

    /// Stops waiting for the relays that have yet to answer.
    pub fn settle(&mut self) {
        self.start.1 = *self.sequences.start();
        for holder in &mut self.holders {
            holder.is_polled = true;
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

    pub fn send_message(&mut self, outbox: &mut Outbox, index: usize, message: ArchiveMessage) {
        self.holders[index].send_message(outbox, message);
    }

    /// Verifies and applies `record`. A new conflict proof is reported to the connected relays.
    pub fn add_record(
        &mut self,
        outbox: &mut Outbox,
        record: ControlRecord,
    ) -> Result<(), Rejection> {
        if self.control.apply_record(&record)? && matches!(record, ControlRecord::Conflict(_)) {
            for connection in self.holders.iter().filter_map(|holder| holder.connection) {
                outbox.send_control(connection, ControlMessage::Records(vec![record.clone()]));
            }
        }
        Ok(())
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

    /// Sets the `timeout` for a part while one is pending, since a listing may be queued behind it.
    pub fn set_part_timeout(&mut self, index: usize, timeout: Option<Duration>) {
        self.holders[index].response_timeout = timeout.unwrap_or(RESPONSE_TIMEOUT);
    }

    pub fn remove_claim(&mut self, index: usize, id: SegmentId) {
        self.holders[index].remove_claim(id);
        self.has_changed = true;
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
        self.holders[index].has_other_authority = rejection == Rejection::UnknownAuthority;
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
            Input::Connected { peer, .. } => self.holders[index].handle_connected(now, peer),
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
        self.fail_holders(outbox, |holder| {
            holder
                .compute_deadline()
                .is_some_and(|deadline| now >= deadline)
        });
    }

    /// Returns whether every contacted relay has failed, or has listed the first two needed sequences.
    pub fn is_settled(&self) -> bool {
        self.answers().find_first_unanswered() > self.sequences.start().saturating_add(1)
    }

    /// Adds `delay` to the total of the relays that keep the search from settling although it has enough
    /// other answers. A viewer's fetch lasts for its session, and bounds each wait itself.
    fn charge_delay(&mut self, delay: Duration) {
        let sequence = *self.sequences.start();
        if self.config.mode == FetchMode::Playback
            || self.is_settled()
            || !self
                .answers()
                .has_enough_listings(sequence..=sequence, |_| true)
        {
            return;
        }
        for holder in &mut self.holders {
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
        let (holder, channel) = (&mut self.holders[index], self.config.channel);
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) => {
                welcome.verify(&self.config.authorities, holder.contact.id)?;
                holder.clock = Some((now, welcome.unix_ms));
                holder.relay = Some(welcome.advertisement);
            }
            Message::Session(SessionMessage::Relays { relays, .. })
                if holder.is_awaiting_relays =>
            {
                (holder.is_awaiting_relays, holder.has_named_order) = (false, true);
                self.order.add_relays(relays)?;
            }
            Message::Control(ControlMessage::Channel {
                records,
                is_synchronized,
                ..
            }) => {
                holder.has_records = is_synchronized && holder.relay.is_some();
                for record in records.iter().filter(|record| record.channel().is_some()) {
                    self.control.apply_record(record)?;
                }
            }
            Message::Archive(_) if holder.relay.is_none() => return Ok(None),
            Message::Archive(ArchiveMessage::Listing(mut listing)) => {
                if self.config.is_single_disk() {
                    let coded = BTreeSet::from_iter(listing.coded_sequences.drain(..));
                    listing.segments.retain(|id| !coded.contains(&id.sequence));
                }
                // A fetch decides by seals and vouches.
                (listing.statements)
                    .retain(|statement| !statement.is_index() || statement.is_vouch());
                let statements = listing.statements.clone();
                let is_requested = holder.handle_listing(now, *listing);
                if !holder.expired_coded.is_empty() {
                    self.claim_rebuildable();
                }
                for statement in statements.iter().filter(|_| is_requested) {
                    statement
                        .delegation()
                        .check_network(self.config.network_id)?;
                    self.statements.insert(channel, statement)?;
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
        for holder in &mut self.holders {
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

    /// The first contacts may all come from one seed or cache, and collude. They suffice to start
    /// playback, but absence and a recording need those of every source.
    fn needs_introducer(&self, now: Instant) -> bool {
        let introducers = (self.holders.iter()).filter(|holder| holder.origin == Origin::Bootstrap);
        let usable = introducers.clone().filter(|holder| holder.is_usable());
        let expected = introducers.clone().filter(|holder| !holder.is_silent(now));
        usable.count() < self.width
            || (self.is_wide || self.config.mode != FetchMode::Playback)
                && expected.count() < MAX_CONTACT_COUNT
                && introducers.count() < MAX_RELAYS_PER_MESSAGE
    }

    fn update_width(&mut self, now: Instant, outbox: &mut Outbox) {
        // Refused connections settle a search before any time has passed.
        let width = match self.is_wide && self.is_settled() {
            true => MAX_RELAYS_PER_MESSAGE,
            false => compute_search_width(now - self.start.0),
        };
        let silent = self.holders.iter().filter(|holder| holder.is_silent(now));
        if width <= self.width || silent.count() * 2 <= self.holders.len() {
            return;
        }
        self.width = width;
        for holder in &mut self.holders {
            if holder.origin == Origin::Bootstrap && holder.is_usable() && holder.relay.is_some() {
                holder.request_order(now, outbox, self.config.channel, MAX_RELAYS_PER_MESSAGE);
            }
        }
    }

    /// Returns how many ranks a wide search asks. Without pointers it asks all, unless it is a viewer's
    /// search of a channel that the homes store: after an outage, every viewer runs one.
    fn compute_wide_depth(&self, now: Instant) -> usize {
        let answers = self.answers();
        if self.is_wide
            && (self.config.mode != FetchMode::Playback || !answers.has_home_claim())
            && answers.may_lack_pointers(now)
        {
            return MAX_RELAYS_PER_MESSAGE;
        }
        answers.compute_search_depth()
    }

    /// Asks the introducers for the ranks beyond those that they have named.
    fn extend_order(&mut self, now: Instant, outbox: &mut Outbox) {
        for holder in &mut self.holders {
            if holder.origin == Origin::Bootstrap
                && holder.is_usable()
                && holder.proxy.is_none()
                && holder.order_length < MAX_RELAYS_PER_MESSAGE
            {
                holder.has_named_order = false;
                holder.request_order(now, outbox, self.config.channel, MAX_RELAYS_PER_MESSAGE);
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
        connection.filter(|_| self.is_wide && self.config.allows_proxy)
    }

    /// Pointers are followed one hop, which bounds the dials that a malicious relay can cause.
    fn take_pointers(&mut self) -> Vec<Advertisement> {
        let holders = self.holders.iter_mut();
        holders
            .filter(|holder| self.is_wide && holder.origin != Origin::Pointer)
            .flat_map(|holder| &mut holder.listing)
            .flat_map(|listing| {
                listing.pointers.extract_if(.., |relay| {
                    self.config
                        .authorities
                        .contains(&relay.certificate.authority)
                })
            })
            .filter(|relay| relay.verify(&self.config.authorities).is_ok())
            .collect()
    }

    fn add_holder(&mut self, now: Instant, outbox: &mut Outbox, holder: Holder) {
        let is_same = |known: &&mut Holder| {
            known.contact.address == holder.contact.address
                && known
                    .contact
                    .id
                    .is_none_or(|id| Some(id) == holder.contact.id)
        };
        match self.holders.iter_mut().find(is_same) {
            Some(known) if known.origin == Origin::Pointer => known.origin = holder.origin,
            Some(known) if known.origin != holder.origin && holder.origin == Origin::Bootstrap => {
                // Colluders must not keep an introducer from being asked by naming it.
                known.origin = Origin::Bootstrap;
                if known.is_usable() && known.proxy.is_none() {
                    known.request_order(now, outbox, self.config.channel, WIDE_SEARCH_DEPTH);
                }
            }
            Some(_) => {}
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
        holder.send_message(outbox, ControlMessage::GetChannel(channel));
        // A holder outside the known order suggests that the bootstrap relays concealed entries.
        if holder.origin != Origin::StorageOrder && holder.proxy.is_none() {
            holder.request_order(now, outbox, channel, WIDE_SEARCH_DEPTH.max(self.width));
        }
        holder.request_listing(now, outbox, channel, &self.sequences);
    }
}
