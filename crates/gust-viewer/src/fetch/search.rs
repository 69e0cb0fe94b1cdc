//! Discovery of holders: bootstrap relays, then the homes, then further ranks and pointers.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{
    ConnectionId, Contact, ControlMessage, Instant, MAX_RELAYS_PER_MESSAGE, MIN_SEARCH_WIDTH,
    Outbox, StorageOrder, compute_search_width,
};

use super::holder::{Holder, HolderState, Origin};
use super::proxy::ProxyConnections;
use super::{FetchConfig, FetchMode};

/// Ranks that a wide search asks. They include an old home unless the roster has grown tenfold.
const WIDE_SEARCH_DEPTH: usize = 20;
/// Shortest interval between listings from one relay while an upload is awaited.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Shortest interval between dials of one failed relay while an upload is awaited.
const REDIAL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub(super) struct Search {
    pub config: FetchConfig,
    pub holders: Vec<Holder>,
    pub started_at: Instant,
    /// The first sequence that was still needed when the search started.
    pub first_sequence: u64,
    pub is_wide: bool,
    unused_bootstrap: Vec<Contact>,
    pub order: StorageOrder,
    pub proxy_connections: ProxyConnections,
    /// Bootstrap relays asked at once. It grows while most relays are silent.
    width: usize,
}

impl Search {
    pub fn new(now: Instant, mut config: FetchConfig, seed: u64) -> Self {
        let mut unused_bootstrap = config.known_peers.order_contacts(
            &std::mem::take(&mut config.bootstrap),
            config.transport,
            &mut fastrand::Rng::with_seed(seed),
        );
        unused_bootstrap.reverse();
        Self {
            first_sequence: *config.sequences.start(),
            order: StorageOrder::new(config.channel, config.authorities.clone()),
            config,
            holders: Vec::new(),
            proxy_connections: ProxyConnections::default(),
            started_at: now,
            is_wide: false,
            unused_bootstrap,
            width: MIN_SEARCH_WIDTH,
        }
    }

    /// Contacts the relays that the search now includes, and continues their listings.
    pub fn send_requests(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        remaining: &RangeInclusive<u64>,
    ) {
        self.update_width(now, outbox, *remaining.start());
        while self
            .holders
            .iter()
            .filter(|holder| holder.origin == Origin::Bootstrap && holder.is_usable())
            .count()
            < self.width
            && let Some(contact) = self.unused_bootstrap.pop()
        {
            self.add_holder(
                now,
                outbox,
                remaining,
                Holder::new(contact, Origin::Bootstrap),
            );
        }
        self.update_proxy_connections(outbox);
        let depth = if self.is_wide {
            WIDE_SEARCH_DEPTH.max(self.width)
        } else {
            HOME_COUNT
        };
        let ranked = self
            .order
            .iter()
            .take(depth)
            .map(|relay| (relay.clone(), Origin::StorageOrder))
            .collect::<Vec<_>>();
        for (relay, origin) in ranked.into_iter().chain(
            self.take_pointers()
                .into_iter()
                .map(|relay| (relay, Origin::Pointer)),
        ) {
            if !self.config.is_pinned {
                if let Some(contact) = Contact::from_advertisement(&relay, self.config.transport) {
                    self.add_holder(now, outbox, remaining, Holder::new(contact, origin));
                }
            } else if let Some(proxy) = self.find_proxy() {
                let holder = Holder::new(Contact::from_relay(&relay), origin);
                self.add_holder(now, outbox, remaining, holder.with_proxy(proxy, relay));
            }
        }
        for holder in &mut self.holders {
            holder.continue_listing(now, outbox, self.config.channel, remaining);
        }
    }

    /// Asks every relay again, the failed ones included, because listings age and relays return.
    pub fn restart(&mut self, now: Instant, outbox: &mut Outbox, remaining: &RangeInclusive<u64>) {
        (self.started_at, self.first_sequence) = (now, *remaining.start());
        for index in 0..self.holders.len() {
            match self.holders[index].state {
                HolderState::Banned => {}
                HolderState::AwaitingListing { .. } => self.holders[index].invalidate_listing(),
                HolderState::Listed | HolderState::Failed => {
                    self.query_holder(now, outbox, remaining, index)
                }
            }
        }
    }

    /// Lists `sequences` again wherever the last request has aged, and redials failed relays.
    /// The search does not wait for these answers.
    pub fn poll_holders(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        sequences: &RangeInclusive<u64>,
    ) {
        self.first_sequence = *sequences.start();
        for index in 0..self.holders.len() {
            let holder = &mut self.holders[index];
            match (holder.state, now - holder.queried_at) {
                (HolderState::Listed, age) if age >= POLL_INTERVAL => {
                    holder.request_listing(now, outbox, self.config.channel, sequences)
                }
                (HolderState::Failed, age) if age >= REDIAL_INTERVAL => {
                    self.query_holder(now, outbox, sequences, index)
                }
                _ => continue,
            }
            self.holders[index].is_polled = true;
        }
    }

    /// Asks `contact` like a bootstrap relay, unless the search already includes it.
    pub fn add_bootstrap(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        remaining: &RangeInclusive<u64>,
        contact: Contact,
    ) {
        if !self.config.is_pinned && self.holders.len() < MAX_RELAYS_PER_MESSAGE {
            self.add_holder(
                now,
                outbox,
                remaining,
                Holder::new(contact, Origin::Bootstrap),
            );
        }
    }

    /// If `connection` was a further one to the proxy, moves its holders to the others and returns true.
    pub fn remove_proxy_connection(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        remaining: &RangeInclusive<u64>,
        connection: ConnectionId,
    ) -> bool {
        if !self.proxy_connections.remove_connection(connection) {
            return false;
        }
        for index in 0..self.holders.len() {
            let holder = &mut self.holders[index];
            if holder.proxy == Some(connection) && holder.is_usable() {
                holder.disconnect(outbox, HolderState::Failed);
                self.query_holder(now, outbox, remaining, index);
            }
        }
        true
    }

    /// Returns whether every contacted relay has failed, or has listed `sequence` and the next.
    pub fn is_settled(&self, sequence: u64) -> bool {
        self.find_first_unanswered() > sequence.saturating_add(1)
    }

    /// Returns the lowest sequence for which an answer is awaited, or `u64::MAX`.
    pub fn find_first_unanswered(&self) -> u64 {
        let sequences = self
            .holders
            .iter()
            .filter_map(Holder::find_first_unanswered);
        sequences.min().unwrap_or(u64::MAX)
    }

    pub fn is_awaiting_bootstrap(&self) -> bool {
        self.holders
            .iter()
            .any(|holder| holder.origin == Origin::Bootstrap && holder.is_searching())
    }

    /// Returns how many homes have answered or failed.
    pub fn count_settled_homes(&self) -> usize {
        let is_settled = |home: &&Advertisement| {
            self.holders
                .iter()
                .any(|holder| holder.contact.id == Some(home.id()) && !holder.is_searching())
        };
        self.order
            .iter()
            .take(HOME_COUNT)
            .filter(is_settled)
            .count()
    }

    pub fn count_synchronized(&self) -> usize {
        self.holders
            .iter()
            .filter(|holder| holder.is_synchronized)
            .count()
    }

    /// Returns whether enough homes answered that one of them must hold any saved segment.
    pub fn has_home_quorum(&self) -> bool {
        let (answered_count, silent_count) = self.count_homes();
        answered_count > 0 && silent_count < SAVED_DOMAIN_COUNT
    }

    /// Returns whether a home has answered while it was catching up after a start.
    pub fn has_unsynchronized_home(&self) -> bool {
        self.iter_homes()
            .any(|holder| holder.retained_from_sequence.is_some() && !holder.is_synchronized)
    }

    fn iter_homes(&self) -> impl Iterator<Item = &Holder> {
        self.order.iter().take(HOME_COUNT).filter_map(|relay| {
            self.holders
                .iter()
                .find(|holder| holder.contact.id == Some(relay.id()))
        })
    }

    /// Returns how many homes have answered, and how many have not.
    fn count_homes(&self) -> (usize, usize) {
        let homes = &self.order[..self.order.len().min(HOME_COUNT)];
        let answered_count = homes.iter().filter(|home| self.has_answered(home)).count();
        (answered_count, homes.len() - answered_count)
    }

    /// Returns the median of the relays' retention boundaries, which a minority cannot move.
    pub fn estimate_retained_from(&self) -> u64 {
        let mut sequences: Vec<_> = self
            .holders
            .iter()
            .filter_map(|holder| holder.retained_from_sequence)
            .collect();
        sequences.sort_unstable();
        sequences
            .get(sequences.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0)
    }

    /// Returns whether the unreachable relays among the first ranks could together have saved a segment.
    pub fn may_be_partitioned(&self) -> bool {
        let unreachable = self.order.iter().take(WIDE_SEARCH_DEPTH).filter(|relay| {
            let holders = self.holders.iter();
            holders
                .filter(|holder| holder.contact.id == Some(relay.id()))
                .all(Holder::is_unreachable)
        });
        self.order.is_empty()
            || count_domains(unreachable.map(|relay| relay.domain())) >= SAVED_DOMAIN_COUNT
    }

    /// Returns the lowest claimed sequence from `sequence` on.
    pub fn find_next_claimed(&self, sequence: u64) -> Option<u64> {
        self.holders
            .iter()
            .filter(|holder| holder.is_usable())
            .filter_map(|holder| holder.get_claims_from(sequence).next())
            .map(|id| id.sequence)
            .min()
    }

    fn has_answered(&self, relay: &Advertisement) -> bool {
        let synchronized = self.holders.iter().filter(|holder| holder.is_synchronized);
        synchronized
            .flat_map(|holder| &holder.relay)
            .any(|answered| answered.id() == relay.id())
    }

    fn update_width(&mut self, now: Instant, outbox: &mut Outbox, sequence: u64) {
        // Refused connections settle a search before any time has passed.
        let width = if self.is_wide && self.is_settled(sequence) {
            MAX_RELAYS_PER_MESSAGE
        } else {
            compute_search_width(now - self.started_at)
        };
        let silent_count = self
            .holders
            .iter()
            .filter(|holder| holder.is_silent(now))
            .count();
        if width <= self.width || silent_count * 2 <= self.holders.len() {
            return;
        }
        self.width = width;
        for holder in &mut self.holders {
            if holder.origin == Origin::Bootstrap && holder.is_usable() && holder.relay.is_some() {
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
            .find(|holder| holder.connection.is_some());
        let direct = direct.and_then(|holder| Some((holder.connection?, &holder.contact)));
        let is_playback = self.config.mode == FetchMode::Playback;
        let connection_count = if is_playback { HOME_COUNT } else { 1 };
        if self
            .proxy_connections
            .set_primary(outbox, direct, connection_count)
        {
            for holder in &mut self.holders {
                if holder.proxy.is_some() && holder.is_usable() {
                    holder.disconnect(outbox, HolderState::Failed);
                }
            }
        }
    }

    /// Returns the connection through which a pinned fetch reaches what its relay does not hold.
    fn find_proxy(&self) -> Option<ConnectionId> {
        self.holders
            .iter()
            .find_map(|holder| holder.connection)
            .filter(|_| self.is_wide && self.config.allows_proxy)
    }

    /// Pointers are followed one hop, which bounds the dials that a malicious relay can cause.
    fn take_pointers(&mut self) -> Vec<Advertisement> {
        let holders = self
            .holders
            .iter_mut()
            .filter(|holder| self.is_wide && holder.origin != Origin::Pointer);
        holders
            .flat_map(|holder| holder.pointers.drain(..))
            .filter(|relay| relay.verify(&self.config.authorities).is_ok())
            .collect()
    }

    fn add_holder(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        remaining: &RangeInclusive<u64>,
        holder: Holder,
    ) {
        let (contact, origin) = (&holder.contact, holder.origin);
        let is_same = |holder: &&mut Holder| {
            holder.contact.address == contact.address
                && holder.contact.id.is_none_or(|id| Some(id) == contact.id)
        };
        if let Some(holder) = self.holders.iter_mut().find(is_same) {
            if holder.origin == Origin::Pointer {
                holder.origin = origin;
            }
            return;
        }
        self.holders.push(holder);
        self.query_holder(now, outbox, remaining, self.holders.len() - 1);
    }

    fn query_holder(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        sequences: &RangeInclusive<u64>,
        index: usize,
    ) {
        self.update_proxy_connections(outbox);
        let (channel, proxy) = (self.config.channel, self.find_proxy());
        let holder = &mut self.holders[index];
        let is_usable = holder.is_usable();
        if let Some(previous_proxy) = &mut holder.proxy {
            let Some(proxy) = proxy else { return };
            // Its pending answers would not follow it to another connection.
            if !is_usable {
                *previous_proxy = self
                    .proxy_connections
                    .choose_connection(index)
                    .unwrap_or(proxy);
            }
        }
        holder.invalidate_listing();
        holder.send_message(outbox, ControlMessage::GetChannel(channel));
        // A holder outside the known order suggests that the bootstrap relays concealed entries.
        if holder.origin != Origin::StorageOrder && holder.proxy.is_none() {
            holder.request_order(now, outbox, channel, WIDE_SEARCH_DEPTH.max(self.width));
        }
        holder.request_listing(now, outbox, channel, sequences);
    }
}
