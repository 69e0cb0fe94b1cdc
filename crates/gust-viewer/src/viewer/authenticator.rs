//! Decides which keys of a channel are trusted: verifies its records, compares its headers, and passes
//! both on to the relays.

use gust_log::{
    ChannelControl, ChannelProfile, ChannelVerifier, ControlRecord, Part, Rejection, SessionRecord,
    SignedHeader, VerifiedHeader, VerifiedPart,
};
use gust_wire::{ConnectionId, Instant};

use super::context::Context;
use super::delivery::Delivery;
use super::events::EventQueue;
use super::key_gate::KeyGate;
use super::pool::Pool;
use super::records::RecordExchange;
use super::timeline::Timeline;
use super::witness::{Relevance, Witness};
use crate::ViewerEvent;

/// What a new record changed.
#[derive(Clone, Copy, Debug)]
pub(super) enum TrustChange {
    /// The keys below `floor` are revoked.
    Revocation { floor: u64 },
    /// A conflict is proven. It `compromises` the channel unless that already was, or the key is revoked.
    Conflict { compromises: bool },
}

#[derive(Debug)]
pub(super) struct Authenticator {
    verifier: ChannelVerifier,
    control: ChannelControl,
    gate: Box<KeyGate>,
    /// The gate allows the key of the profile in `control`.
    is_profile_allowed: bool,
    records: Box<RecordExchange>,
    witness: Box<Witness>,
}

impl Authenticator {
    /// A prepared raid `has_records` from the start.
    pub fn new(control: ChannelControl, has_records: bool, keeps_headers: bool) -> Self {
        Self {
            verifier: control.create_verifier(),
            control,
            gate: Box::new(KeyGate::new(has_records)),
            is_profile_allowed: false,
            records: Box::default(),
            witness: Box::new(Witness::new(keeps_headers)),
        }
    }

    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    pub fn gate(&self) -> &KeyGate {
        &self.gate
    }

    /// Counts the relays' answers. If the session `needs_source_check`, it also advances that.
    pub fn update_gate(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
        needs_source_check: impl FnOnce(&KeyGate) -> bool,
    ) {
        let now = context.now.instant;
        self.gate.observe_links(now, context.pool, timeline);
        let is_checking = context.pool.control_links.has_source_check()
            && needs_source_check(&self.gate)
            && context.pool.poll_source_check(now);
        self.gate.set_checking_sources(is_checking);
        if !self.is_profile_allowed && self.check_profile_key() {
            self.report_profile(ChannelProfile::default(), context.events);
        }
    }

    /// Returns the streamer's name and title, unless their key is revoked or may not be used yet.
    pub fn get_profile(&self) -> ChannelProfile {
        match self.is_profile_allowed {
            true => self.control.profile(),
            false => ChannelProfile::default(),
        }
    }

    pub fn get_profile_origin(&self) -> Option<(u64, u64)> {
        (self.control.profile_record())
            .filter(|record| self.is_profile_allowed && !self.control.is_revoked(record.serial()))
            .map(|record| (record.serial(), record.sequence()))
    }

    fn check_profile_key(&mut self) -> bool {
        self.is_profile_allowed = (self.control.profile_record())
            .is_some_and(|record| self.gate.allows_key(&record.delegation));
        self.is_profile_allowed
    }

    /// Checks no signature that the session has checked before: after a stall, relays repeat seconds of headers.
    pub fn verify_header(
        &mut self,
        header: SignedHeader,
        timeline: &Timeline,
    ) -> Result<VerifiedHeader, Rejection> {
        let mut known = self.witness.iter_neighbours(header.position, timeline);
        if let Some(known) = known.find(|known| ***known == header) {
            return Ok(known.clone());
        }
        self.verifier.verify_header(header)
    }

    pub fn verify_part(&mut self, part: Part) -> Result<VerifiedPart, Rejection> {
        self.verifier.verify_partial_part(part)
    }

    /// Verifies and applies a record from the relay on `connection`.
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        record: ControlRecord,
    ) -> Result<Option<TrustChange>, Rejection> {
        let previous = self.get_profile();
        if self.control.apply_profile(&record)? {
            self.check_profile_key();
            self.report_profile(previous, context.events);
        } else if record.channel() == Some(self.control.channel()) {
            let change = self.apply_record(context, record.clone())?;
            self.records
                .record_holder(connection, &record, &self.control);
            return Ok(change);
        }
        Ok(None)
    }

    /// Applies a record built from verified headers and, if it is new, sends it to every relay.
    pub fn spread_record(
        &mut self,
        context: &mut Context,
        record: ControlRecord,
    ) -> Option<TrustChange> {
        let change = self.apply_record(context, record).ok()??;
        self.records
            .send_records(&self.control, context.pool, |_| true);
        Some(change)
    }

    /// Applies the floor that `header` carries, if that is newer.
    pub fn apply_floor(
        &mut self,
        context: &mut Context,
        header: &VerifiedHeader,
    ) -> Option<TrustChange> {
        let delegation = &header.delegation;
        (delegation.revocation_floor > self.control.floor())
            .then(|| self.spread_record(context, ControlRecord::Delegation(delegation.clone())))?
    }

    /// Compares `header` with the earlier ones, and keeps it for comparison with later ones.
    pub fn compare_header(
        &mut self,
        context: &mut Context,
        header: &VerifiedHeader,
        relevance: Relevance,
        timeline: &Timeline,
    ) -> Option<TrustChange> {
        let proof = self.witness.find_conflict(header, timeline);
        if !self.control.is_revoked(header.serial()) {
            self.witness
                .insert_header(context.now, header, relevance, timeline);
        }
        self.spread_record(context, ControlRecord::Conflict(proof?))
    }

    /// Sends the records to the relay on `connection`, which has sent a revoked key's header.
    pub fn send_records(&mut self, pool: &mut Pool, connection: ConnectionId) {
        self.records
            .send_records(&self.control, pool, |link| link.connection == connection);
    }

    /// Sends the checkpoints, chain ends and records that are due.
    pub fn inform_relays(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        delivery: &Delivery,
        timeline: &Timeline,
    ) {
        self.witness.show_due_headers(now, pool, delivery, timeline);
        self.records.send_overdue_records(now, &self.control, pool);
    }

    fn apply_record(
        &mut self,
        context: &mut Context,
        record: ControlRecord,
    ) -> Result<Option<TrustChange>, Rejection> {
        let (was_compromised, profile) = (self.control.is_compromised(), self.get_profile());
        if !self.control.apply_record(&record)? {
            return Ok(None);
        }
        self.report_profile(profile, context.events);
        self.records.record_update(context.now.instant, &record);
        let change = if matches!(record, ControlRecord::Conflict(_)) {
            let compromises = self.control.is_compromised() && !was_compromised;
            TrustChange::Conflict { compromises }
        } else {
            let floor = self.control.floor();
            self.witness.remove_revoked(floor);
            TrustChange::Revocation { floor }
        };
        context.events.push_record(record);
        Ok(Some(change))
    }

    fn report_profile(&self, previous: ChannelProfile, events: &mut EventQueue) {
        let profile = self.get_profile();
        if profile != previous {
            events.push(ViewerEvent::Profile(profile));
        }
    }
}
