//! Floods records over the control overlay, and catches up on them, with one protocol: a neighbour names IDs,
//! and the relay requests those that it lacks from one neighbour at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Rejection, SignedBroadcastRecord, VerifiedBroadcastRecord};
use gust_wire::{
    BroadcastMessage, Comparison, ConnectionId, Instant, MAX_WANTED_RECORD_COUNT, Message,
    Priority, RecordId, TokenBucket, measure_frame,
};
use rustc_hash::FxHashMap;

use super::Environment;
use super::ledger::{Arrival, Insertion, Ledger};
use super::link::{Availability, InboundRequest, Link, NextRequest};
use crate::control::DiskState;

/// Another neighbour is asked for a record that one has not delivered in this time.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A record that was refused or replaced is not requested for this long, so that it does not arrive on each link.
const DISCARD_MEMORY: Duration = Duration::from_secs(10);
/// One link repeats its comparison this often. It repairs dropped offers, and records that were refused at first.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(120);
/// A relay that recovers from a lost disk repeats a comparison with a partial answer this often.
const PARTIAL_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A comparison after the catch-up leaves out records this close to their expiry, on which neighbours disagree.
const EXPIRY_MARGIN_MS: u64 = 600_000;
/// Once half of its links have caught up, a relay waits for the others while they supply a record this often.
const CATCH_UP_GRACE: Duration = Duration::from_secs(2);
/// Longest wait for them: twice the time for the records of 30,000 two-hour shows at the full budget.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(180);
/// A relay that has lately supplied this many more records than it has accepted skips every second offer.
const MAX_SUPPLIED_SURPLUS: usize = 64;
/// Operations of [`crate::WorkClass::Broadcasts`]: a record has two signatures, and a comparison reads up to 4,096 records.
const RECORD_COST: u64 = 2;
const COMPARISON_COST: u64 = 8;
/// The bytes a second, and at once, of catch-up messages that precede media. Any neighbour can claim to catch up.
const URGENT_BYTES_PER_SECOND: u64 = 32_000;
const URGENT_BURST_BYTES: u64 = 256_000;

#[derive(Debug)]
pub(super) struct Exchange {
    links: BTreeMap<ConnectionId, Link>,
    /// The IDs that are not to be requested now, and until when.
    deferred: FxHashMap<RecordId, (Deferral, Instant)>,
    /// `None` once the relay has caught up since its start. A later pause or partition loses nothing that it confirmed.
    catch_up: Option<CatchUp>,
    next_comparison_at: Instant,
    supplied_surplus: usize,
    has_skipped_offer: bool,
    urgent_bytes: TokenBucket,
    rng: fastrand::Rng,
}

#[derive(Clone, Copy, Debug)]
enum Deferral {
    Requested(ConnectionId),
    Discarded,
}

#[derive(Debug)]
struct CatchUp {
    /// Since when half of the links have caught up.
    half_reached_at: Option<Instant>,
    /// When another link last supplied a record.
    progress_at: Instant,
    next_partial_comparison_at: Instant,
}

impl Exchange {
    pub fn new(now: Instant, rng: fastrand::Rng) -> Self {
        Self {
            links: BTreeMap::new(),
            deferred: FxHashMap::default(),
            catch_up: Some(CatchUp {
                half_reached_at: None,
                progress_at: now,
                next_partial_comparison_at: now,
            }),
            next_comparison_at: now + COMPARISON_INTERVAL,
            supplied_surplus: 0,
            has_skipped_offer: false,
            urgent_bytes: TokenBucket::new(URGENT_BYTES_PER_SECOND, URGENT_BURST_BYTES),
            rng,
        }
    }

    pub fn is_synchronized(&self) -> bool {
        self.catch_up.is_none()
    }

    /// Offers a newly accepted record to the neighbours, other than its `source`, that have not named it.
    pub fn add_record(&mut self, now: Instant, insertion: Insertion, source: Option<ConnectionId>) {
        let others = self
            .links
            .iter_mut()
            .filter(|(other, _)| Some(**other) != source);
        others.for_each(|(_, link)| link.add_record(insertion.id));
        let deferral = (Deferral::Discarded, now + DISCARD_MEMORY);
        self.deferred
            .extend(insertion.replaced.map(|id| (id, deferral)));
        self.supplied_surplus = self.supplied_surplus.saturating_sub(1);
    }

    /// Follows the overlay's links, and sends what is due.
    pub fn handle_tick(&mut self, environment: &mut Environment<'_>, ledger: &Ledger) {
        let (now, control) = (environment.now.instant, environment.control);
        self.links
            .retain(|&connection, _| control.is_neighbour(connection));
        for connection in control.iter_neighbour_connections() {
            self.links.entry(connection).or_default();
        }
        self.deferred.retain(|_, (_, until)| now < *until);
        self.deferred.shrink_to(2 * self.deferred.len());
        if now >= self.next_comparison_at {
            self.next_comparison_at = now + COMPARISON_INTERVAL;
            if let Some(link) = self.rng.choice(self.links.values_mut()) {
                link.repeat_comparison();
            }
        }
        if let Some(catch_up) = &mut self.catch_up
            && control.disk_state() == DiskState::Recovering
            && now >= catch_up.next_partial_comparison_at
        {
            catch_up.next_partial_comparison_at = now + PARTIAL_COMPARISON_INTERVAL;
            let partial_links = self.links.values_mut().filter(|link| link.is_partial());
            partial_links.for_each(Link::repeat_comparison);
        }
        self.send_offer(environment);
        self.advance_links(environment, ledger);
    }

    /// Processes a neighbour's message. Anyone else's is ignored, so that clients cannot enumerate channels.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        ledger: &mut Ledger,
        connection: ConnectionId,
        message: BroadcastMessage,
    ) -> Result<(), Rejection> {
        if !environment.control.is_neighbour(connection) {
            return Ok(());
        }
        let link = self.links.entry(connection).or_default();
        let is_held = |id| ledger.table().get(id).is_some();
        match message {
            BroadcastMessage::Compare(comparison) => {
                link.neighbour_catch_up_until = environment.now.instant
                    + MAX_CATCH_UP_DURATION * u32::from(!comparison.is_synchronized);
                link.inbound_request = Some(InboundRequest::Compare(comparison))
            }
            BroadcastMessage::Want(mut ids) => {
                ids.truncate(MAX_WANTED_RECORD_COUNT);
                link.inbound_request = Some(InboundRequest::Want(ids));
            }
            BroadcastMessage::Offer(ids) => link.add_offer(&ids, is_held),
            BroadcastMessage::Differences {
                after,
                last,
                ids,
                is_partial,
            } => {
                let is_expected = link.complete_comparison(after, last, is_partial);
                link.add_offer(if is_expected { &ids } else { &[] }, is_held);
            }
            BroadcastMessage::Delivery(records) => {
                self.receive_records(environment, ledger, connection, records)?;
                self.advance_links(environment, ledger);
                return Ok(());
            }
            _ => {}
        }
        self.advance_link(environment, ledger, connection);
        self.update_catch_up(environment);
        Ok(())
    }

    /// Sends one offer in each tick, however many neighbours there are, so that every relay supplies a like share.
    fn send_offer(&mut self, environment: &mut Environment<'_>) {
        self.has_skipped_offer =
            !self.has_skipped_offer && self.supplied_surplus >= MAX_SUPPLIED_SURPLUS;
        let turns = (self.links.iter_mut())
            .filter_map(|(&connection, link)| Some((link.get_offer_turn()?, connection, link)));
        if let Some((_, connection, link)) = turns.min_by_key(|(offered_at, ..)| *offered_at)
            && !self.has_skipped_offer
        {
            let offer = BroadcastMessage::Offer(link.take_offer(environment.now.instant));
            environment.outbox.send(connection, offer, Priority::Bulk);
        }
    }

    fn get_arrival(&self) -> Arrival {
        if self.is_synchronized() {
            Arrival::Current
        } else {
            Arrival::CatchUp
        }
    }

    fn receive_records(
        &mut self,
        environment: &Environment<'_>,
        ledger: &mut Ledger,
        connection: ConnectionId,
        records: Vec<SignedBroadcastRecord>,
    ) -> Result<(), Rejection> {
        let (now, control) = (environment.now, environment.control);
        let link = self.links.entry(connection).or_default();
        let (mut ids, had_caught_up) = (link.complete_want(), link.has_caught_up());
        for id in &ids {
            if matches!(self.deferred.get(id), Some((Deferral::Requested(source), _)) if *source == connection)
            {
                self.deferred.remove(id);
            }
        }
        let arrival = match self.get_arrival() {
            Arrival::Current if !had_caught_up => Arrival::NewLink,
            arrival => arrival,
        };
        for record in records {
            let id = RecordId::from_record(&record);
            let Some(index) = ids.iter().position(|&requested| requested == id) else {
                continue;
            };
            ids.swap_remove(index);
            let record = match VerifiedBroadcastRecord::verify(record, control.network_id()) {
                Err(reason) if reason.is_misbehaviour() => return Err(reason),
                result => result.ok(),
            };
            let result = record.map(|record| ledger.insert_record(now, control, record, arrival));
            let Some(Ok(Some(insertion))) = result else {
                self.deferred
                    .insert(id, (Deferral::Discarded, now.instant + DISCARD_MEMORY));
                continue;
            };
            self.add_record(now.instant, insertion, Some(connection));
            if let Some(catch_up) = self.catch_up.as_mut().filter(|_| !had_caught_up) {
                catch_up.progress_at = now.instant;
            }
        }
        Ok(())
    }

    /// The order is random, so that neighbours that name a record and withhold it cannot pass it between them.
    fn advance_links(&mut self, environment: &mut Environment<'_>, ledger: &Ledger) {
        let mut connections = Vec::from_iter(self.links.keys().copied());
        self.rng.shuffle(&mut connections);
        for connection in connections {
            self.advance_link(environment, ledger, connection);
        }
        self.update_catch_up(environment);
    }

    /// Does nothing during a catch-up on control records, which goes first and says what is granted and revoked.
    fn advance_link(
        &mut self,
        environment: &mut Environment<'_>,
        ledger: &Ledger,
        connection: ConnectionId,
    ) {
        if environment.control.is_synchronized(environment.now) {
            if let Some(answer) = self.create_answer(environment, ledger, connection) {
                let is_catch_up =
                    environment.now.instant < self.links[&connection].neighbour_catch_up_until;
                self.send_message(environment, connection, answer, is_catch_up);
            }
            if let Some(request) = self.create_request(environment, ledger, connection) {
                self.send_message(environment, connection, request, !self.is_synchronized());
            }
        }
    }

    /// A relay confirms nothing until it has caught up, so a message that `is_catch_up` does not wait for an idle uplink.
    fn send_message(
        &mut self,
        environment: &mut Environment<'_>,
        connection: ConnectionId,
        message: BroadcastMessage,
        is_catch_up: bool,
    ) {
        let (now, message) = (environment.now.instant, Message::from(message));
        let is_urgent =
            is_catch_up && (self.urgent_bytes).try_acquire(now, measure_frame(&message) as u64);
        let priority = match is_urgent {
            true => Priority::Control,
            false => Priority::Bulk,
        };
        environment.outbox.send(connection, message, priority);
    }

    fn create_answer(
        &mut self,
        environment: &mut Environment<'_>,
        ledger: &Ledger,
        connection: ConnectionId,
    ) -> Option<BroadcastMessage> {
        let (is_synchronized, table) = (self.is_synchronized(), ledger.table());
        let link = self.links.get_mut(&connection)?;
        let request = link.inbound_request.take_if(|request| match request {
            // It would list the versions that its neighbours have replaced while it was off.
            InboundRequest::Compare(comparison)
                if comparison.is_synchronized && !is_synchronized =>
            {
                false
            }
            InboundRequest::Compare(_) => environment.try_acquire(COMPARISON_COST),
            InboundRequest::Want(ids) => environment.try_acquire(ids.len().div_ceil(2) as u64),
        })?;
        Some(match request {
            InboundRequest::Compare(comparison) => {
                link.begin_offers();
                let (last, ids) = table.list_differences(&comparison);
                BroadcastMessage::Differences {
                    after: comparison.after,
                    last,
                    ids,
                    is_partial: !is_synchronized
                        && environment.control.disk_state() != DiskState::Intact,
                }
            }
            InboundRequest::Want(ids) => {
                self.supplied_surplus =
                    (self.supplied_surplus + ids.len()).min(2 * MAX_SUPPLIED_SURPLUS);
                let records = ids.into_iter().filter_map(|id| table.get(id));
                BroadcastMessage::Delivery(
                    records.map(VerifiedBroadcastRecord::to_signed).collect(),
                )
            }
        })
    }

    fn create_request(
        &mut self,
        environment: &mut Environment<'_>,
        ledger: &Ledger,
        connection: ConnectionId,
    ) -> Option<BroadcastMessage> {
        let (now, arrival) = (environment.now, self.get_arrival());
        let link = self.links.get_mut(&connection)?;
        let request = link.select_request(now.instant, |id| match self.deferred.get(&id) {
            Some((Deferral::Requested(_), _)) => Availability::Requested,
            None if ledger.table().get(id).is_none() => Availability::Missing,
            _ => Availability::Received,
        })?;
        let cost = match &request {
            NextRequest::Compare { .. } => COMPARISON_COST,
            NextRequest::Want(ids) => RECORD_COST * ids.len() as u64,
        };
        environment
            .try_acquire(cost)
            .then(|| link.record_request(now.instant, &request))?;
        Some(match request {
            NextRequest::Compare { after } => {
                let is_synchronized = arrival == Arrival::Current;
                let since_ms = ledger.compute_min_time_ms(now, arrival)
                    + EXPIRY_MARGIN_MS * u64::from(is_synchronized);
                let salt = self.rng.u64(..);
                let ranges = ledger.table().compute_ranges(after, since_ms, salt);
                BroadcastMessage::Compare(Comparison {
                    since_ms,
                    is_synchronized,
                    salt,
                    after,
                    ranges,
                })
            }
            NextRequest::Want(ids) => {
                let deferral = (Deferral::Requested(connection), now.instant + HEDGE_DELAY);
                self.deferred.extend(ids.iter().map(|&id| (id, deferral)));
                BroadcastMessage::Want(ids)
            }
        })
    }

    fn update_catch_up(&mut self, environment: &Environment<'_>) {
        let (now, control) = (environment.now.instant, environment.control);
        let Some(catch_up) = self
            .catch_up
            .as_mut()
            .filter(|_| control.is_synchronized(environment.now) && !control.has_lost_state())
        else {
            return;
        };
        let has_caught_up =
            |connection: &ConnectionId| self.links.get(connection).is_some_and(Link::has_caught_up);
        // Relays that have lost their records together must not catch up with each other.
        let is_source = |connection: &ConnectionId| {
            control.disk_state() != DiskState::Recovering
                || !self.links.get(connection).is_some_and(Link::is_partial)
        };
        let iter_sources = || control.iter_neighbour_connections().filter(is_source);
        let link_count = iter_sources().count();
        let done_count = iter_sources().filter(has_caught_up).count();
        let has_half = 2 * done_count >= link_count && (done_count > 0 || control.is_only_ranked());
        catch_up.half_reached_at = has_half.then(|| catch_up.half_reached_at.unwrap_or(now));
        if catch_up.half_reached_at.is_some_and(|reached_at| {
            let idle_at = reached_at.max(catch_up.progress_at) + CATCH_UP_GRACE;
            done_count == link_count || now >= idle_at.min(reached_at + MAX_CATCH_UP_DURATION)
        }) {
            self.catch_up = None;
        }
    }
}
