//! Delivers headers to witnesses, in batches and over few links.
//!
//! The witness of rank `r` is that relay of the channel's storage order. While it is silent, rank
//! `r + 5` is offered its headers too. Those ranks form a lane, which has failed for a header if its
//! first two relays are silent, or if the home may have received a rival before it fell silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, HOME_COUNT, RelayId, SignedHeader};
use gust_wire::{
    Backoff, CHECKPOINT_INTERVAL, CheckpointMessage, ConnectionId, HeaderReference, Instant,
    MAX_OFFER_LENGTH, OfferEntry, OfferedHeader, compute_digest,
};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use super::offers::{Form, Item, OfferQueue};
use super::placement::{HopId, Placement, get_salt};
use super::queries::{Answers, EntryStatus, Origin, QueryQueue};

/// Ranks that can be witnesses: the homes, and three substitutes for each.
pub(super) const RANK_COUNT: usize = 4 * HOME_COUNT;
/// The rank of an entry that is for the receiving neighbour and its own neighbours.
pub(super) const GOSSIP_RANK: usize = RANK_COUNT;
/// The ranks whose silence can make a lane fail: the homes and their first substitutes.
pub(super) const REPORTED_RANK_COUNT: usize = 2 * HOME_COUNT;
/// A silent home is replaced for the headers that were signed at least this long after it fell silent.
const SILENCE_MARGIN: Duration = Duration::from_secs(2 * CHECKPOINT_INTERVAL);
/// The newest entries of other relays that a hop remembers, to report if their lane fails.
const MAX_SENDER_COUNT: usize = 128;
/// Interval between offers to one hop.
const OFFER_INTERVAL: Duration = Duration::from_millis(750);
/// The same for an offer that completes or continues one. It is within the peer's rate limit.
const URGENT_OFFER_INTERVAL: Duration = Duration::from_millis(125);
/// Covers a dial and an answer on the longest path.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A contact that answers pings and no offer is replaced after this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(4);
/// That timeout doubles, up to 16 times, with each this many replacements since any offer was answered. The
/// cause is then this relay or an overload of all, and further dials would add to it.
const REPLACEMENTS_PER_DOUBLING: u32 = 12;
/// The backlog of such a hop is thinned after this long. Offers are a relay's lowest class of work.
const BUSY_TIMEOUT: Duration = Duration::from_secs(20);
/// A contact is chosen again after this many offers on average, since it may drop them.
const MEAN_OFFERS_PER_CONTACT: u32 = 96;

#[derive(Debug)]
pub(super) struct Routes {
    placement: Placement,
    hops: FxHashMap<HopId, Hop>,
    /// The hop of each unanswered offer, by its ID.
    pending: FxHashMap<u32, HopId>,
    last_offer_id: u32,
    /// Contacts that have been replaced since any offer was answered.
    replacement_count: u32,
    answers: Answers,
    /// Headers whose lane has failed at that rank, until [`Self::take_undelivered`].
    undelivered: Vec<(SignedHeader, usize)>,
    /// The next `Undelivered` for each sender.
    reports: BTreeMap<ConnectionId, Vec<OfferEntry>>,
    rng: fastrand::Rng,
}

#[derive(Debug)]
struct Hop {
    queue: OfferQueue,
    queries: QueryQueue,
    /// What other relays have handed over for this witness since it last answered.
    senders: VecDeque<(ConnectionId, SignedHeader, u8)>,
    /// The witness, or the current contact.
    relay: Option<RelayId>,
    /// The link and the ID of the unanswered offer.
    offer: Option<(ConnectionId, u32)>,
    sent_at: Instant,
    /// When the next offer may be sent.
    due_at: Instant,
    /// Since when its relay has answered neither an offer nor a ping.
    silent_since: Option<Instant>,
    backoff: Backoff,
}

/// What an entry asks of a contact that lacks the header.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Query,
    /// The witness probably lacks it too.
    HandOver,
}

impl Routes {
    pub fn new(seed: u64) -> Self {
        Self {
            placement: Placement::default(),
            hops: FxHashMap::default(),
            pending: FxHashMap::default(),
            last_offer_id: 0,
            replacement_count: 0,
            answers: Answers::default(),
            undelivered: Vec::new(),
            reports: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Queues `header` for the witness of `rank`, and returns whether that is this relay.
    pub fn queue_header(
        &mut self,
        environment: &mut Environment,
        header: &SignedHeader,
        rank: usize,
    ) -> bool {
        // The homes supply the further witness, before the queries of other relays reach it.
        let is_expected = environment.is_current(header)
            && (rank < HOME_COUNT || !self.is_home(environment, header.channel));
        let request = match is_expected {
            true => Request::Query,
            false => Request::HandOver,
        };
        self.queue_in_lane(environment, header, rank, request)
    }

    /// Returns whether `neighbour` has acknowledged all that was gossiped to it.
    pub fn is_ready_for_gossip(&self, neighbour: RelayId) -> bool {
        let items = self.hops.get(&HopId::Relay(neighbour)).into_iter();
        !(items.flat_map(|hop| hop.queue.iter_items()))
            .any(|item| usize::from(item.rank) == GOSSIP_RANK)
    }

    pub fn queue_gossip<'a>(
        &mut self,
        now: Instant,
        neighbour: RelayId,
        headers: impl Iterator<Item = &'a SignedHeader>,
    ) {
        let hop = (self.hops.entry(HopId::Relay(neighbour))).or_insert_with(Hop::new);
        for header in headers {
            hop.queue.push_item(Item {
                header: header.clone(),
                rank: GOSSIP_RANK as u8,
                form: Form::Reference,
                queued_at: now,
                is_old: false,
            });
        }
    }

    /// Queues a query for the member of this group with the salt `witness`, if a timely answer can be expected.
    pub fn queue_query(
        &mut self,
        environment: &Environment,
        witness: u32,
        rank: u8,
        reference: &HeaderReference,
        origin: Origin,
    ) -> EntryStatus {
        let Some(relay) = self.placement.find_member(environment, witness) else {
            return EntryStatus::Wanted;
        };
        if environment.links.has_misbehaved(relay) {
            return EntryStatus::Acknowledged;
        }
        let hop = (self.hops.entry(HopId::Relay(relay))).or_insert_with(Hop::new);
        match !hop.is_stalled(environment.now.instant)
            && hop.queries.push_query(rank, reference, origin)
        {
            true => EntryStatus::Queried,
            false => EntryStatus::Wanted,
        }
    }

    /// Answers an offer with `indices`, once its `query_count` queries have their results.
    pub fn answer_offer(
        &mut self,
        environment: &mut Environment,
        sender: ConnectionId,
        id: u32,
        indices: Vec<u16>,
        query_count: usize,
    ) {
        let (now, outbox) = (environment.now.instant, &mut *environment.outbox);
        self.answers
            .start_answer(now, outbox, sender, id, indices, query_count);
    }

    /// Remembers that `sender` relies on this relay to deliver `header` to the witness of `rank`.
    pub fn record_sender(
        &mut self,
        environment: &Environment,
        sender: ConnectionId,
        header: &SignedHeader,
        rank: u8,
    ) {
        if let Some(hop) = self.find_direct_hop(environment, header.channel, rank.into())
            && hop.queue.count_items() > 0
        {
            hop.push_sender(sender, header, rank);
        }
    }

    /// Tells the relays that rely on this one that the lane of `header` has failed at `rank`.
    pub fn report_to_senders(
        &mut self,
        environment: &Environment,
        header: &SignedHeader,
        rank: usize,
    ) {
        let Some(hop) = self.find_direct_hop(environment, header.channel, rank) else {
            return;
        };
        let mut senders = Vec::new();
        hop.senders.retain(|(sender, other, _)| {
            senders.extend((other == header).then_some(*sender));
            other != header
        });
        for sender in senders {
            self.queue_report(sender, header, rank as u8);
        }
    }

    /// Tells `sender` at the next tick that the lane of `header` has failed at `rank`.
    pub fn queue_report(&mut self, sender: ConnectionId, header: &SignedHeader, rank: u8) {
        let entries = self.reports.entry(sender).or_default();
        if entries.len() < MAX_OFFER_LENGTH {
            let header = OfferedHeader::Reference(HeaderReference::new(header));
            entries.push(OfferEntry { rank, header });
        }
    }

    pub fn send_reports(&mut self, environment: &mut Environment) {
        for (sender, entries) in std::mem::take(&mut self.reports) {
            let report = CheckpointMessage::Undelivered(entries);
            environment.outbox.send_control(sender, report);
        }
    }

    /// Returns the headers whose lanes have newly failed, each with the rank of the silent witness.
    pub fn take_undelivered(&mut self) -> Vec<(SignedHeader, usize)> {
        std::mem::take(&mut self.undelivered)
    }

    pub fn is_home(&mut self, environment: &Environment, channel: ChannelId) -> bool {
        self.placement.is_home(environment, channel)
    }

    pub fn handle_want(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        offer_id: u32,
        indices: &[u16],
    ) {
        let Some(&id) = self.pending.get(&offer_id) else {
            return;
        };
        let Some(hop) =
            (self.hops.get_mut(&id)).filter(|hop| hop.offer == Some((connection, offer_id)))
        else {
            return;
        };
        self.pending.remove(&offer_id);
        self.replacement_count = 0;
        let mut is_wanted = [false; MAX_OFFER_LENGTH];
        for &index in indices {
            if let Some(flag) = is_wanted.get_mut(usize::from(index)) {
                *flag = true;
            }
        }
        let is_wanted =
            (hop.queries).handle_want(&is_wanted, &mut self.answers, environment.outbox);
        hop.queue.handle_want(is_wanted);
        (hop.offer, hop.silent_since) = (None, None);
        hop.senders = VecDeque::new();
        hop.backoff.reset();
        if hop.queue.is_urgent() {
            self.send_offer(environment, id);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.answers.remove_connection(connection);
    }

    /// Sends the offers and answers that are due.
    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        if !environment.budgets.is_late(now) {
            self.answers.send_overdue(now, environment.outbox);
        }
        let is_active = |hop: &Hop| hop.offer.is_some() || hop.has_entries();
        let active = self.hops.iter().filter(|(_, hop)| is_active(hop));
        for id in Vec::from_iter(active.map(|(&id, _)| id)) {
            self.drop_misbehaving_relay(environment, id);
            self.check_offer(environment, id);
            self.send_offer(environment, id);
        }
        for hop in self.hops.values_mut() {
            if hop.is_silent() || hop.queue.measure_delay(now) >= BUSY_TIMEOUT {
                hop.queue.thin_backlog(now);
            }
        }
    }

    /// Returns the hop of the witness of `rank`, unless a contact leads to it.
    fn find_direct_hop(
        &mut self,
        environment: &Environment,
        channel: ChannelId,
        rank: usize,
    ) -> Option<&mut Hop> {
        let witness = self.placement.find_witness(environment, channel, rank)?;
        self.hops.get_mut(&HopId::Relay(witness.id()))
    }

    /// Queues `header` for `first_rank`, and for every fifth rank after it up to one that is not silent.
    fn queue_in_lane(
        &mut self,
        environment: &mut Environment,
        header: &SignedHeader,
        first_rank: usize,
        request: Request,
    ) -> bool {
        for rank in (first_rank..RANK_COUNT).step_by(HOME_COUNT) {
            let Some(witness) = (self.placement).find_witness(environment, header.channel, rank)
            else {
                break;
            };
            if witness.id() == environment.control.advertisement().id() {
                return true;
            }
            // It would drop the header, and its absence is no sign of an outage.
            if environment.links.has_misbehaved(witness.id()) {
                break;
            }
            let id = self.placement.select_hop(environment, &witness);
            let hop = self.hops.entry(id).or_insert_with(Hop::new);
            let form = match id {
                HopId::Group(_) if request == Request::Query && rank == first_rank => {
                    Form::Query(get_salt(&witness).to_le_bytes())
                }
                _ if hop.queries.take_wanted(&compute_digest(header)) => Form::Whole,
                _ => Form::Reference,
            };
            hop.queue.push_item(Item {
                header: header.clone(),
                rank: rank as u8,
                form,
                queued_at: environment.now.instant,
                is_old: !environment.is_current(header),
            });
            let Some(silent_since) = hop.silent_since else {
                if form == Form::Whole {
                    self.send_offer(environment, id);
                }
                break;
            };
            // A rival of a header that is newer than the home's silence goes to the substitute too.
            let is_replaced = rank < HOME_COUNT
                && environment.now.instant - silent_since
                    > environment.measure_age(header) + SILENCE_MARGIN;
            if rank < REPORTED_RANK_COUNT && !is_replaced {
                self.undelivered.push((header.clone(), rank));
            }
        }
        false
    }

    /// Forgets a witness that has misbehaved, and replaces such a contact.
    fn drop_misbehaving_relay(&mut self, environment: &Environment, id: HopId) {
        let Some(hop) = self.hops.get_mut(&id) else {
            return;
        };
        match id {
            HopId::Relay(relay) if environment.links.has_misbehaved(relay) => {
                hop.cancel_offer(&mut self.pending);
                self.hops.remove(&id);
            }
            HopId::Group(_)
                if hop
                    .relay
                    .is_some_and(|relay| environment.links.has_misbehaved(relay)) =>
            {
                hop.cancel_offer(&mut self.pending)
            }
            _ => {}
        }
    }

    /// Cancels the hop's offer if no answer will come. A peer that answers pings is only busy, or
    /// malicious, and neither is a reason for substitutes or gossip.
    fn check_offer(&mut self, environment: &mut Environment, id: HopId) {
        let Some(hop) = self.hops.get_mut(&id) else {
            return;
        };
        let Some((connection, _)) = hop.offer else {
            return;
        };
        let now = environment.now.instant;
        let is_late = environment.budgets.is_late(now);
        let has_waited = |timeout| now - hop.sent_at >= timeout && !is_late;
        let is_open = environment.is_link_open(connection, hop.sent_at, hop.queue.get_push_time());
        let is_silent = !is_open
            || has_waited(ANSWER_TIMEOUT) && environment.links.is_unresponsive(now, connection);
        // A witness answers once it runs again, so its offer stands as long as its link.
        let is_cancelled = match id {
            HopId::Relay(_) => !is_open,
            HopId::Group(_) => {
                let doubling_count = (self.replacement_count / REPLACEMENTS_PER_DOUBLING).min(4);
                let is_replaced = !is_silent
                    && has_waited(CONTACT_TIMEOUT * (1 << doubling_count))
                    && environment.budgets.try_speculative_retry(now);
                self.replacement_count = self.replacement_count.saturating_add(is_replaced.into());
                is_silent || is_replaced
            }
        };
        if is_cancelled {
            hop.cancel_offer(&mut self.pending);
            if is_silent {
                hop.due_at = now + hop.backoff.draw_delay(&mut self.rng);
            }
        }
        if is_silent {
            self.record_silence(environment, id);
        }
    }

    /// Sends the hop's next offer if it is due.
    fn send_offer(&mut self, environment: &mut Environment, id: HopId) {
        let now = environment.now.instant;
        let Some(hop) = self.hops.get_mut(&id).filter(|hop| hop.is_due(now)) else {
            return;
        };
        if hop.relay.is_none() || self.rng.u32(..MEAN_OFFERS_PER_CONTACT) == 0 {
            hop.relay = self.placement.choose_relay(environment, id, &mut self.rng);
        }
        let link = (hop.relay).and_then(|relay| environment.open_link(relay, hop.is_silent()));
        if let Some((connection, relay)) = link {
            let mut entries = hop.queries.build_entries(get_salt(&relay));
            hop.queue.extend_offer(&mut entries);
            self.last_offer_id = self.last_offer_id.wrapping_add(1);
            self.pending.insert(self.last_offer_id, id);
            hop.offer = Some((connection, self.last_offer_id));
            (hop.sent_at, hop.due_at) = (now, now + OFFER_INTERVAL);
            let id = self.last_offer_id;
            let offer = CheckpointMessage::Offer { id, entries };
            return environment.outbox.send_control(connection, offer);
        }
        hop.queries = QueryQueue::default();
        hop.due_at = now + hop.backoff.draw_delay(&mut self.rng);
        let has_left_roster = hop.relay.take().is_none();
        self.record_silence(environment, id);
        if has_left_roster {
            self.hops.remove(&id);
        }
    }

    /// Passes the headers of a newly silent hop to the next ranks.
    fn record_silence(&mut self, environment: &mut Environment, id: HopId) {
        let Some(hop) = self.hops.get_mut(&id).filter(|hop| !hop.is_silent()) else {
            return;
        };
        hop.silent_since = Some(environment.now.instant);
        for Item { header, rank, .. } in Vec::from_iter(hop.queue.iter_items().cloned()) {
            let rank = usize::from(rank);
            self.queue_in_lane(environment, &header, rank + HOME_COUNT, Request::HandOver);
            if rank < REPORTED_RANK_COUNT {
                self.undelivered.push((header, rank));
            }
        }
    }
}

impl Hop {
    fn push_sender(&mut self, sender: ConnectionId, header: &SignedHeader, rank: u8) {
        if self.senders.len() == MAX_SENDER_COUNT {
            self.senders.pop_front();
        }
        self.senders.push_back((sender, header.clone(), rank));
    }

    fn new() -> Self {
        Self {
            queue: OfferQueue::default(),
            queries: QueryQueue::default(),
            senders: VecDeque::new(),
            relay: None,
            offer: None,
            sent_at: Instant::default(),
            due_at: Instant::default(),
            silent_since: None,
            backoff: Backoff::new(OFFER_INTERVAL, OFFER_INTERVAL * 8),
        }
    }

    /// Keeps the entries for another relay or another link. The origins of the queries time out.
    fn cancel_offer(&mut self, pending: &mut FxHashMap<u32, HopId>) {
        if let Some((_, offer_id)) = self.offer.take() {
            pending.remove(&offer_id);
        }
        (self.relay, self.queries) = (None, QueryQueue::default());
        self.queue.cancel_offer();
    }

    fn is_silent(&self) -> bool {
        self.silent_since.is_some()
    }

    fn has_entries(&self) -> bool {
        self.queue.count_items() > 0 || !self.queries.is_empty()
    }

    fn is_due(&self, now: Instant) -> bool {
        let is_urgent = self.queue.is_urgent() && !self.is_silent();
        self.offer.is_none()
            && self.has_entries()
            && (now >= self.due_at || is_urgent && now - self.sent_at >= URGENT_OFFER_INTERVAL)
    }

    /// Returns whether the hop is silent, or has left an offer unanswered for too long.
    fn is_stalled(&self, now: Instant) -> bool {
        self.is_silent() || self.offer.is_some() && now - self.sent_at >= ANSWER_TIMEOUT
    }
}

#[cfg(test)]
mod tests {

    use gust_log::fixtures::{create_session_key, create_stream, derive_key};

    use super::*;

    #[test]
    fn hop_remembers_only_its_newest_senders() {
        let key = create_session_key(&derive_key("identity", 0), 1, 1..=1);
        let (mut hop, parts) = (Hop::new(), create_stream(&key, 1..=1, 0));
        (0..1000).for_each(|number| hop.push_sender(ConnectionId(number), &parts[0].header, 0));
        let numbers = hop.senders.iter().map(|(sender, ..)| sender.0);
        assert!(numbers.eq(1000 - MAX_SENDER_COUNT as u64..1000));
    }
}
