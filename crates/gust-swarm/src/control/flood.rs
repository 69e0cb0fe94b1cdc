//! Verifies incoming records at bounded cost, and floods the improvements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    ControlRecord, LeaseStanding, PublicKey, RecordKey, RecordKind, RelayLease, Signed,
};
use gust_wire::{
    Admission, ConnectionId, ControlMessage, Instant, MAX_RECORDS_PER_MESSAGE, Now, Outbox,
    Priority, SubmitRefusal, TokenBucket,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::record_set::is_valid_on;
use super::roster_exchange::Urgency;
use super::{ControlEvent, ControlPlane};

/// One key is forwarded at most this often. Later versions are coalesced, never dropped.
const FORWARD_INTERVAL: Duration = Duration::from_millis(500);
/// Signature-checked records a second from one client, and repeated improvements of one key from
/// one neighbour: at most 1% of a core.
const VERIFICATION_RATE: u64 = 50;
const VERIFICATION_BURST: u64 = 256;
/// Grants and reconciled records forwarded a second. Neighbours pull the rest, so neither a batch
/// of grants nor a relay that catches up sends every record on every link.
const RECONCILED_FORWARD_RATE: u64 = 64;
/// An open network accepts no new key from an ungranted channel beyond this many records.
const MAX_OPEN_RECORD_COUNT: usize = 400_000;

#[derive(Debug)]
pub(super) struct FloodState {
    recent: BTreeMap<RecordKey, RecentRecord>,
    verification_budgets: FxHashMap<ConnectionId, TokenBucket>,
    /// Connections that sent an invalid record. Their later records are not read, so a flood
    /// costs one signature check per TLS handshake.
    muted: FxHashSet<ConnectionId>,
    reconciled_forward_budget: TokenBucket,
    /// Channels that replaced an attribute in this digest interval. Their next replacement waits
    /// for reconciliation, so all of a channel's attributes together cost one record a second.
    attribute_writers: FxHashSet<PublicKey>,
}

#[derive(Debug)]
struct RecentRecord {
    forwarded_at: Instant,
    has_newer_version: bool,
}

/// How a record arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Pushed,
    Reconciled,
    /// In a neighbour's page of floors whose channels have lost their grant.
    Ungranted,
}

impl FloodState {
    pub fn new() -> Self {
        Self {
            recent: BTreeMap::new(),
            verification_budgets: FxHashMap::default(),
            muted: FxHashSet::default(),
            attribute_writers: FxHashSet::default(),
            reconciled_forward_budget: TokenBucket::new(
                RECONCILED_FORWARD_RATE,
                RECONCILED_FORWARD_RATE,
            ),
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.verification_budgets.remove(&connection);
        self.muted.remove(&connection);
    }

    pub fn reset_attribute_limits(&mut self) {
        self.attribute_writers.clear();
    }

    fn acquire_verification(
        &mut self,
        now: Instant,
        connection: ConnectionId,
    ) -> Result<(), SubmitRefusal> {
        let budget = self
            .verification_budgets
            .entry(connection)
            .or_insert_with(|| TokenBucket::new(VERIFICATION_RATE, VERIFICATION_BURST));
        if budget.try_acquire(now, 1) {
            Ok(())
        } else {
            Err(SubmitRefusal::Overloaded)
        }
    }
}

impl ControlPlane {
    /// Verifies, stores and floods a record that this relay found, and returns whether it
    /// improved the set. A record that improves nothing costs no signature check.
    pub fn submit_record(&mut self, now: Now, outbox: &mut Outbox, record: ControlRecord) -> bool {
        let is_accepted = self.records.is_improved_by(&record)
            && self.check_admission(now, &record, Arrival::Pushed).is_ok()
            && record.verify(&self.network.authorities).is_ok();
        if is_accepted {
            self.accept_record(now, outbox, record, None, Arrival::Pushed);
        }
        is_accepted
    }

    /// Applies records from `connection`, and returns whether any improved the set.
    pub(super) fn receive_records(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        records: &[ControlRecord],
        arrival: Arrival,
    ) -> bool {
        let mut is_improved = false;
        for record in records.iter().take(MAX_RECORDS_PER_MESSAGE) {
            match self.receive_record(now, outbox, connection, record, arrival) {
                Ok(is_accepted) => is_improved |= is_accepted,
                Err(SubmitRefusal::Invalid) => break,
                // Reconciliation offers the record again once it is admissible.
                Err(_) => {}
            }
        }
        is_improved
    }

    /// Handles `Submit`. The held record is written again even if it is unchanged, since its
    /// first write may still be queued or may have failed.
    pub(super) fn receive_submission(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        record: &ControlRecord,
    ) -> Result<(), SubmitRefusal> {
        let is_own = record.key().subject == self.advertisement.id().into();
        match self.receive_record(now, outbox, connection, record, Arrival::Pushed) {
            _ if !self.is_member(now) && !is_own => return Err(SubmitRefusal::NotMember),
            Ok(true) => {}
            Ok(false) => self.flood.acquire_verification(now.instant, connection)?,
            Err(SubmitRefusal::NotAdmitted) if !self.is_synchronized(now) => {
                return Err(SubmitRefusal::Overloaded);
            }
            Err(refusal) => return Err(refusal),
        }
        let held = match record {
            ControlRecord::Lease(lease) => {
                (self.records.get_lease(lease.relay).cloned()).map(ControlRecord::Lease)
            }
            _ => self.records.get(record.key()).cloned(),
        };
        (self.persist).push_submission(connection, held.ok_or(SubmitRefusal::Invalid)?)
    }

    /// Forwards the coalesced versions that are due.
    pub(super) fn forward_coalesced(&mut self, now: Instant, outbox: &mut Outbox) {
        let due: Vec<_> = self
            .flood
            .recent
            .extract_if(.., |_, recent| {
                now - recent.forwarded_at >= FORWARD_INTERVAL
            })
            .collect();
        for (key, _) in due
            .into_iter()
            .filter(|(_, recent)| recent.has_newer_version)
        {
            if let Some(record) = self.records.get(key).cloned() {
                self.flood.recent.insert(
                    key,
                    RecentRecord {
                        forwarded_at: now,
                        has_newer_version: false,
                    },
                );
                self.forward_record(outbox, record, None);
            }
        }
    }

    fn receive_record(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        connection: ConnectionId,
        record: &ControlRecord,
        arrival: Arrival,
    ) -> Result<bool, SubmitRefusal> {
        if self.flood.muted.contains(&connection) {
            return Err(SubmitRefusal::Invalid);
        }
        if !self.records.is_improved_by(record) && self.records.find_superseded(record).is_none()
            || self.is_outdated_replacement(record)
        {
            return Ok(false);
        }
        self.check_admission(now, record, arrival)?;
        let key = record.key();
        let is_attribute_replacement =
            matches!(key.kind, RecordKind::ChannelAttribute(_)) && self.records.get(key).is_some();
        if is_attribute_replacement && self.flood.attribute_writers.contains(&key.subject) {
            return Err(SubmitRefusal::Overloaded);
        }
        let is_neighbour = self.is_overlay_connection(connection);
        if is_neighbour
            && arrival == Arrival::Reconciled
            && self.postpone_proof(now.instant, connection, record)
        {
            return Ok(true);
        }
        // Only an authority can make these, and it sends them by the thousand.
        let is_limited = !matches!(key.kind, RecordKind::Grant | RecordKind::Denial);
        if is_limited && (!is_neighbour || self.flood.recent.contains_key(&key)) {
            self.flood.acquire_verification(now.instant, connection)?;
        }
        if let Err(reason) = record.verify(&self.network.authorities) {
            self.flood.muted.insert(connection);
            self.reject_peer(now, outbox, connection, reason);
            return Err(SubmitRefusal::Invalid);
        }
        if is_attribute_replacement {
            self.flood.attribute_writers.insert(key.subject);
        }
        self.accept_record(now, outbox, record.clone(), Some(connection), arrival);
        Ok(true)
    }

    /// Returns whether `record` is an old lease of a relay whose redated one has not lapsed. This relay's clock
    /// may be the wrong one, and old leases would then make it drop the other members.
    fn is_outdated_replacement(&self, record: &ControlRecord) -> bool {
        let ControlRecord::Lease(lease) = record else {
            return false;
        };
        let window = self.membership.duration().get_majority_window();
        let entry = self.records.roster_table().get_entry(lease.relay);
        (entry.and_then(|entry| entry.redated_seconds)).is_some_and(|redated_seconds| {
            redated_seconds >= self.records.horizon().lapsed_before_seconds
                && lease.signed_at_seconds < redated_seconds.saturating_sub(window.as_secs())
        })
    }

    fn is_in_future(&self, now: Now, lease: &RelayLease) -> bool {
        (self.membership.duration()).is_in_future(lease.signed_at_seconds, now.unix_ms)
    }

    /// Ignores the deny list, which changes over time: the set must not depend on arrival order.
    fn check_admission(
        &self,
        now: Now,
        record: &ControlRecord,
        arrival: Arrival,
    ) -> Result<(), SubmitRefusal> {
        if !is_valid_on(record, &self.network) {
            Err(SubmitRefusal::OtherNetwork)
        } else if matches!(record, ControlRecord::Lease(lease) if self.is_in_future(now, lease)) {
            Err(SubmitRefusal::InFuture)
        } else if !self.records.lacks_grant(record) {
            Ok(())
        } else if self.network.admission == Admission::Granted {
            let RecordKey { subject, kind } = record.key();
            let is_admitted = kind == RecordKind::Floor
                && (self.records.has_lost_grant(subject)
                    || arrival == Arrival::Ungranted && self.records.can_add_ungranted_channel());
            is_admitted.then_some(()).ok_or(SubmitRefusal::NotAdmitted)
        } else if self.records.record_count() >= MAX_OPEN_RECORD_COUNT
            && self.records.get(record.key()).is_none()
        {
            Err(SubmitRefusal::Overloaded)
        } else {
            Ok(())
        }
    }

    pub(super) fn accept_record(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        record: ControlRecord,
        source: Option<ConnectionId>,
        arrival: Arrival,
    ) {
        if let ControlRecord::Lease(lease) = record {
            return self.accept_lease(now, lease);
        }
        if self.network.admission == Admission::Granted && self.records.lacks_grant(&record) {
            self.floor_exchange.record_change(record.origin_key());
            self.records.insert_ungranted(record.clone());
            self.persist.push_record(record.clone());
            return self.events.push_back(ControlEvent::RecordAccepted(record));
        }
        if let Some(superseded) = self.records.find_superseded(&record) {
            self.floor_exchange.record_change(superseded.origin_key());
            if !self.records.is_improved_by(&record) {
                self.records.insert_verified(record.clone());
                return self.persist.push_record(record);
            }
        }
        let admitted_records = match &record {
            ControlRecord::Grant(grant) => self.records.take_ungranted(grant.channel),
            _ => Vec::new(),
        };
        self.store_and_forward(now, outbox, record, source, arrival);
        for record in admitted_records {
            self.floor_exchange.remove_record(record.origin_key());
            self.store_and_forward(now, outbox, record, None, arrival);
        }
    }

    /// A crash that loses a mere renewal only makes the relay answer "unknown" until it has caught up.
    ///
    /// A lease is announced and never pushed. Pulling it takes a path in both directions, so a side that only
    /// receives does not count the other side as heard.
    fn accept_lease(&mut self, now: Now, lease: Signed<RelayLease>) {
        let is_own = lease.relay == self.advertisement.id();
        if is_own {
            self.membership.record_own_lease(now, &lease);
        }
        let window = self.membership.duration().get_majority_window();
        let is_timely = match self.records.get_lease(lease.relay) {
            Some(held) => {
                held.standing == lease.standing
                    && lease.signed_at_seconds.abs_diff(held.signed_at_seconds) <= window.as_secs()
            }
            None => lease.standing == LeaseStanding::Member,
        };
        let is_routine = is_timely && !is_own && self.records.roster().is_ranked(lease.relay);
        let urgency = match is_routine {
            true => Urgency::Routine,
            false => Urgency::Urgent,
        };
        self.roster_exchange.record_change(lease.relay, urgency);
        self.records.replace_lease(lease.clone());
        let record = ControlRecord::Lease(lease);
        if is_own {
            self.unwritten_lease = Some(record);
            self.write_own_lease();
        } else if is_routine {
            self.persist.defer_record(record);
        } else {
            self.persist.push_record(record);
        }
    }

    fn store_and_forward(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        record: ControlRecord,
        source: Option<ConnectionId>,
        arrival: Arrival,
    ) {
        let key = record.key();
        // An announcement cannot spread an advertisement that wins by its certificate and not by its serial.
        let is_announced = key.kind == RecordKind::Advertisement
            && self.records.get(key).map(ControlRecord::version) < Some(record.version());
        self.records.insert_verified(record.clone());
        if key.kind == RecordKind::Denial {
            self.is_denied = self.records.is_denied(self.advertisement.id());
        }
        if let Some(postponed) = &mut self.postponed {
            postponed.tree.insert(record.clone());
        }
        self.persist.push_record(record.clone());
        self.events
            .push_back(ControlEvent::RecordAccepted(record.clone()));
        if is_announced {
            self.roster_exchange
                .record_change(key.subject.into(), Urgency::Urgent);
        }
        if let Some(recent) = self.flood.recent.get_mut(&key) {
            recent.has_newer_version |= !is_announced;
            return;
        }
        self.flood.recent.insert(
            key,
            RecentRecord {
                forwarded_at: now.instant,
                has_newer_version: false,
            },
        );
        let is_forwarded = if is_announced {
            // The neighbours dial a relay back at its own latest address.
            key.subject == self.advertisement.id().into()
                || arrival == Arrival::Pushed
                    && self.catch_up.is_none()
                    && self.roster_exchange.try_push(now.instant)
        } else {
            arrival == Arrival::Pushed && key.kind != RecordKind::Grant
                || (self.flood.reconciled_forward_budget).try_acquire(now.instant, 1)
        };
        if is_forwarded {
            self.forward_record(outbox, record, source);
        }
    }

    fn forward_record(
        &self,
        outbox: &mut Outbox,
        record: ControlRecord,
        source: Option<ConnectionId>,
    ) {
        let connections: Arc<[ConnectionId]> = self
            .overlay
            .established_connections()
            .filter(|&connection| Some(connection) != source)
            .collect();
        outbox.broadcast(
            connections,
            ControlMessage::Records(vec![record]),
            Priority::Control,
        );
    }
}
