//! Delivers headers to witnesses, in batches and over few links.
//!
//! The witness of rank `r` is that relay of the channel's storage order. While it is silent, rank
//! `r + 5` is offered its headers too. In a large network the certified salts divide the relays
//! into groups, and a witness in another group is reached through a contact in that group.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId, SignedHeader};
use gust_wire::{
    Backoff, CheckpointMessage, ConnectionId, Instant, MAX_OFFER_LENGTH, OfferEntry, OfferedHeader,
};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use super::is_current;
use super::offers::{Item, OfferQueue};
use crate::control::{CachedOrder, OrderKind};

/// Ranks that can be witnesses: the homes, and three substitutes for each.
pub(super) const RANK_COUNT: usize = 4 * HOME_COUNT;
/// The rank of an entry that is for the receiving neighbour and its own neighbours.
pub(super) const GOSSIP_RANK: usize = RANK_COUNT;
/// Entries of other relays that a hop remembers, to report if its witness is silent.
const MAX_FORWARDED_COUNT: usize = 4096;
/// Up to this size a network is one group.
const MAX_GROUP_SIZE: usize = 64;
/// Shortest interval between offers to one hop, apart from those that complete or continue one.
const OFFER_INTERVAL: Duration = Duration::from_millis(750);
/// Covers a dial and an answer on the longest path.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Further time for a busy peer, to which offers are the lowest class of work.
const BUSY_TIMEOUT: Duration = Duration::from_secs(20);
/// A contact is chosen again after this many offers on average, since it may drop them.
const MEAN_OFFERS_PER_CONTACT: u32 = 128;
/// Cached storage orders. A relay serves about 1,400 channels at the target scale.
const MAX_ORDER_COUNT: usize = 8192;

#[derive(Debug)]
pub(super) struct Routes {
    /// The bits of a salt that name its group.
    group_mask: u32,
    orders: FxHashMap<ChannelId, CachedOrder>,
    hops: FxHashMap<HopId, Hop>,
    /// The hop of each connection with an unanswered offer.
    pending: FxHashMap<ConnectionId, HopId>,
    /// Headers whose home of that rank is silent, until [`Self::take_undelivered`].
    undelivered: Vec<(SignedHeader, usize)>,
    rng: fastrand::Rng,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum HopId {
    Witness(RelayId),
    Group(u32),
}

#[derive(Debug)]
struct Hop {
    queue: OfferQueue,
    /// What other relays have offered for this home since it last answered.
    forwarded: Vec<(ConnectionId, OfferEntry)>,
    /// The witness, or the current contact.
    relay: Option<RelayId>,
    /// The link of the unanswered offer.
    connection: Option<ConnectionId>,
    /// When the offer times out, or the next one may be sent.
    due_at: Instant,
    /// Its last offer was not answered in time.
    is_silent: bool,
    backoff: Backoff,
}

impl Routes {
    pub fn new(seed: u64) -> Self {
        Self {
            group_mask: 0,
            orders: FxHashMap::default(),
            hops: FxHashMap::default(),
            pending: FxHashMap::default(),
            undelivered: Vec::new(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Queues `header` for the witness of `rank`, and returns whether that is this relay.
    pub fn queue_header(
        &mut self,
        environment: &Environment,
        header: &SignedHeader,
        rank: usize,
    ) -> bool {
        let own = environment.control.advertisement();
        for rank in (rank..RANK_COUNT).step_by(HOME_COUNT) {
            let Some(witness) = self.find_witness(environment, header.channel, rank) else {
                break;
            };
            if witness.id() == own.id() {
                return true;
            }
            let id = match get_salt(&witness) & self.group_mask {
                group if group == get_salt(own) & self.group_mask => HopId::Witness(witness.id()),
                group => HopId::Group(group),
            };
            let hop = self.hops.entry(id).or_insert_with(Hop::new);
            hop.queue.push_item(Item {
                header: header.clone(),
                rank: rank as u8,
                queued_at: environment.now.instant,
                is_old: !is_current(environment, header),
            });
            if !hop.is_silent {
                break;
            }
            if rank < HOME_COUNT {
                self.undelivered.push((header.clone(), rank));
            }
        }
        false
    }

    /// Queues `headers` for `neighbour`, and returns false if it has earlier ones to acknowledge.
    pub fn queue_gossip<'a>(
        &mut self,
        now: Instant,
        neighbour: RelayId,
        headers: impl Iterator<Item = &'a SignedHeader>,
    ) -> bool {
        let hop = (self.hops.entry(HopId::Witness(neighbour))).or_insert_with(Hop::new);
        if hop.queue.iter_items().nth(MAX_OFFER_LENGTH).is_some() {
            return false;
        }
        for header in headers {
            hop.queue.push_item(Item {
                header: header.clone(),
                rank: GOSSIP_RANK as u8,
                queued_at: now,
                is_old: false,
            });
        }
        true
    }

    /// Remembers that `sender` relies on this relay to deliver `header` to the home of `rank`.
    pub fn record_sender(
        &mut self,
        environment: &Environment,
        sender: ConnectionId,
        header: &SignedHeader,
        rank: u8,
    ) {
        if let Some(home) = self.find_witness(environment, header.channel, rank.into())
            && let Some(hop) = self.hops.get_mut(&HopId::Witness(home.id()))
            && !hop.queue.is_empty()
            && hop.forwarded.len() < MAX_FORWARDED_COUNT
        {
            let header = OfferedHeader::create_reference(header);
            hop.forwarded.push((sender, OfferEntry { rank, header }));
        }
    }

    /// Returns the headers that a home has newly failed to acknowledge, each with that home's rank.
    pub fn take_undelivered(&mut self) -> Vec<(SignedHeader, usize)> {
        std::mem::take(&mut self.undelivered)
    }

    pub fn is_home(&mut self, environment: &Environment, channel: ChannelId) -> bool {
        let own = environment.control.advertisement().id();
        let mut homes =
            (0..HOME_COUNT).filter_map(|rank| self.find_witness(environment, channel, rank));
        homes.any(|home| home.id() == own)
    }

    pub fn handle_want(&mut self, now: Instant, connection: ConnectionId, indices: &[u16]) {
        if let Some(id) = self.pending.remove(&connection)
            && let Some(hop) = self.hops.get_mut(&id)
        {
            hop.queue.handle_want(indices);
            hop.due_at = if hop.queue.is_urgent() {
                now
            } else {
                hop.due_at - ANSWER_TIMEOUT + OFFER_INTERVAL
            };
            (hop.connection, hop.is_silent) = (None, false);
            hop.forwarded = Vec::new();
            hop.backoff.reset();
        }
    }

    /// Sends the offers that are due, and passes those of newly silent hops to the next ranks.
    pub fn send_offers(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        let mut undelivered = Vec::new();
        let mut reports: BTreeMap<ConnectionId, Vec<OfferEntry>> = BTreeMap::new();
        self.hops.retain(|&id, hop| {
            if hop.has_failed(environment) {
                if !std::mem::replace(&mut hop.is_silent, true) {
                    undelivered.extend(hop.queue.iter_items().cloned());
                }
                // A witness answers once it runs again, so its offer stands as long as its link.
                if let Some(connection) = hop.connection.take_if(|connection| {
                    matches!(id, HopId::Group(_)) || !environment.is_link_open(*connection)
                }) {
                    self.pending.remove(&connection);
                    hop.relay = None;
                    hop.due_at = now + hop.backoff.draw_delay(&mut self.rng);
                }
            }
            if hop.is_silent {
                hop.queue.thin_backlog(now);
                for (sender, entry) in std::mem::take(&mut hop.forwarded) {
                    reports.entry(sender).or_default().push(entry);
                }
            }
            if hop.connection.is_some() || hop.queue.is_empty() || now < hop.due_at {
                return true;
            }
            if hop.relay.is_none() || self.rng.u32(..MEAN_OFFERS_PER_CONTACT) == 0 {
                hop.relay = choose_relay(environment, id, self.group_mask, &mut self.rng);
            }
            let link = hop
                .relay
                .and_then(|relay| environment.open_link(relay, hop.is_silent));
            if let Some(connection) = link.filter(|link| !self.pending.contains_key(link)) {
                let offer = CheckpointMessage::Offer(hop.queue.build_offer());
                environment.outbox.send_control(connection, offer);
                self.pending.insert(connection, id);
                (hop.connection, hop.due_at) = (link, now + ANSWER_TIMEOUT);
                return true;
            }
            if !std::mem::replace(&mut hop.is_silent, true) {
                undelivered.extend(hop.queue.iter_items().cloned());
            }
            hop.due_at = now + hop.backoff.draw_delay(&mut self.rng);
            hop.relay.take().is_some()
        });
        for Item { header, rank, .. } in undelivered {
            self.queue_header(environment, &header, usize::from(rank) + HOME_COUNT);
            if usize::from(rank) < HOME_COUNT {
                self.undelivered.push((header, rank.into()));
            }
        }
        for (sender, mut entries) in reports {
            entries.truncate(MAX_OFFER_LENGTH);
            let report = CheckpointMessage::Undelivered(entries);
            environment.outbox.send_control(sender, report);
        }
    }

    fn find_witness(
        &mut self,
        environment: &Environment,
        channel: ChannelId,
        rank: usize,
    ) -> Option<Advertisement> {
        let roster = environment.control.records().roster();
        self.group_mask = count_groups(roster.len()) - 1;
        if self.orders.len() > MAX_ORDER_COUNT {
            self.orders.clear();
        }
        let order = self.orders.entry(channel).or_default();
        let count = (rank + 1).next_multiple_of(HOME_COUNT);
        order.update(roster, channel, OrderKind::Storage, count);
        order.get_relay(roster, rank).cloned()
    }
}

impl Hop {
    fn new() -> Self {
        Self {
            queue: OfferQueue::default(),
            forwarded: Vec::new(),
            relay: None,
            connection: None,
            due_at: Instant::default(),
            is_silent: false,
            backoff: Backoff::new(OFFER_INTERVAL, OFFER_INTERVAL * 8),
        }
    }

    /// Returns whether the unanswered offer has timed out or lost its link. A peer that answers
    /// pings is only busy, and is given longer.
    fn has_failed(&self, environment: &mut Environment) -> bool {
        let now = environment.now.instant;
        self.connection.is_some_and(|connection| {
            let is_unresponsive = environment.links.is_unresponsive(now, connection);
            let deadline = self.due_at + BUSY_TIMEOUT * u32::from(!is_unresponsive);
            !environment.is_link_open(connection)
                || now >= deadline && !environment.budgets.is_late(now)
        })
    }
}

/// Returns the hop's witness or a random member of its group, unless it has left the roster.
fn choose_relay(
    environment: &Environment,
    id: HopId,
    group_mask: u32,
    rng: &mut fastrand::Rng,
) -> Option<RelayId> {
    let roster = environment.control.records().roster();
    let relay = match id {
        HopId::Witness(relay) => roster.get(relay),
        HopId::Group(group) => rng.choice(roster.iter_group(group_mask, group).collect::<Vec<_>>()),
    };
    relay.map(|relay| relay.id())
}

/// Returns a power of two near the square root, which minimizes the links of a relay.
fn count_groups(relay_count: usize) -> u32 {
    if relay_count <= MAX_GROUP_SIZE {
        return 1;
    }
    (relay_count as u32 / 2).isqrt().next_power_of_two()
}

/// The authority chooses it, so a relay cannot choose its group.
fn get_salt(relay: &Advertisement) -> u32 {
    relay.certificate.rank_salt as u32
}
