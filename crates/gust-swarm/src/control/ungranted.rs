//! Spreads the floors of channels whose grant has ended with its authority.
//!
//! A relay with an empty disk cannot tell them from floors of invented channels, so it accepts a
//! limited number. Sets with a limit need not converge, which is why no digest covers them.
//!
//! The same pages carry the records that another authority has superseded, since a digest has one version per register.

use std::collections::{BTreeMap, VecDeque};

use gust_log::{ControlRecord, OriginKey};
use gust_wire::{ConnectionId, ControlMessage, MAX_RECORDS_PER_MESSAGE, Now, Outbox};
use rustc_hash::FxHashMap;

use super::flood::Arrival;
use super::{ControlPlane, RecordSet};

/// Sends each neighbour every change once, with one page in flight.
#[derive(Debug, Default)]
pub(super) struct FloorExchange {
    /// The latest change of each floor, by its number.
    changes: BTreeMap<u64, OriginKey>,
    change_numbers: BTreeMap<OriginKey, u64>,
    change_count: u64,
    cursors: FxHashMap<ConnectionId, Cursor>,
    /// Senders of pages with new floors. One is acknowledged in each tick, which bounds the signature checks.
    unacknowledged: VecDeque<ConnectionId>,
}

#[derive(Debug, Default)]
struct Cursor {
    next_number: u64,
    has_page_in_flight: bool,
}

impl FloorExchange {
    pub fn new(records: &RecordSet) -> Self {
        let mut exchange = Self::default();
        for key in records.iter_undigested_keys() {
            exchange.record_change(key);
        }
        exchange
    }

    pub fn record_change(&mut self, key: OriginKey) {
        self.remove_record(key);
        self.changes.insert(self.change_count, key);
        self.change_numbers.insert(key, self.change_count);
        self.change_count += 1;
    }

    pub fn remove_record(&mut self, key: OriginKey) {
        if let Some(number) = self.change_numbers.remove(&key) {
            self.changes.remove(&number);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.cursors.remove(&connection);
        self.unacknowledged.retain(|&other| other != connection);
    }
}

impl ControlPlane {
    pub(super) fn exchange_ungranted_floors(&mut self, outbox: &mut Outbox) {
        let exchange = &mut self.floor_exchange;
        if let Some(connection) = exchange.unacknowledged.pop_front() {
            outbox.send_control(connection, ControlMessage::UngrantedFloorsReceived);
        }
        if exchange.changes.is_empty() {
            return;
        }
        for connection in self.overlay.established_connections().collect::<Vec<_>>() {
            self.send_ungranted_floors(outbox, connection);
        }
    }

    pub(super) fn send_ungranted_floors(&mut self, outbox: &mut Outbox, connection: ConnectionId) {
        let exchange = &mut self.floor_exchange;
        let cursor = exchange.cursors.entry(connection).or_default();
        if cursor.has_page_in_flight {
            return;
        }
        let changes = exchange.changes.range(cursor.next_number..);
        let mut page = Vec::new();
        for (&number, &key) in changes.take(MAX_RECORDS_PER_MESSAGE) {
            page.extend(self.records.get_undigested(key).cloned());
            cursor.next_number = number + 1;
        }
        if !page.is_empty() {
            cursor.has_page_in_flight = true;
            outbox.send_control(connection, ControlMessage::UngrantedFloors(page));
        }
    }

    pub(super) fn receive_ungranted_floors(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        page: &[ControlRecord],
    ) {
        let link = self.overlay.links.get(&connection);
        if !link.is_some_and(|link| link.is_established())
            || self.floor_exchange.unacknowledged.contains(&connection)
        {
            return;
        }
        if self.receive_records(now, outbox, connection, page, Arrival::Ungranted) {
            self.floor_exchange.unacknowledged.push_back(connection);
        } else {
            outbox.send_control(connection, ControlMessage::UngrantedFloorsReceived);
        }
    }

    pub(super) fn complete_floor_page(&mut self, connection: ConnectionId) {
        if let Some(cursor) = self.floor_exchange.cursors.get_mut(&connection) {
            cursor.has_page_in_flight = false;
        }
    }
}
