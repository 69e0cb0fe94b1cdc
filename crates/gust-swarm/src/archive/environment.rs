//! What the archive's state machines borrow during a call.

use std::collections::VecDeque;

use gust_log::{
    ChannelId, ConflictProof, ControlRecord, RecordKey, RecordKind, Rejection, RelayId, Statement,
};
use gust_wire::{ConnectionId, Now, Outbox, SilentRelays};

use super::catalog::Catalog;
use super::placement::Placement;
use super::repair_rate::RepairRate;
use super::settings::ArchiveStats;
use super::shards::ShardIndex;
use crate::Budgets;
use crate::control::ControlPlane;
use crate::publisher_keys::PublisherKeys;

/// What the archive borrows from its relay during a call.
#[derive(Debug)]
pub struct ArchiveContext<'a> {
    /// The current time.
    pub now: Now,
    /// The relay's command queue.
    pub outbox: &'a mut Outbox,
    /// The roster, admission and revocation state.
    pub control: &'a ControlPlane,
    /// What repair and redials may spend.
    pub budgets: &'a mut Budgets,
    /// How long the relay has awaited each other one.
    pub silent_relays: &'a mut SilentRelays,
    pub(crate) publisher_keys: &'a PublisherKeys,
}

/// What the archive reports to its relay.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ArchiveEvent {
    /// A header conflicts with a stored one.
    Conflict(ConflictProof),
    /// A message on `connection` was invalid.
    Rejected {
        connection: ConnectionId,
        reason: Rejection,
    },
    /// This relay has departed, and the one on `connection` holds video of `channel` in its place.
    HandedOver {
        connection: ConnectionId,
        channel: ChannelId,
    },
    /// The peer does not read the segments that it requested. The relay closes the connection.
    Unresponsive(ConnectionId),
}

/// An [`ArchiveContext`] with the archive's shared parts.
pub(super) struct Environment<'a> {
    pub now: Now,
    pub outbox: &'a mut Outbox,
    pub control: &'a ControlPlane,
    pub budgets: &'a mut Budgets,
    pub silent_relays: &'a mut SilentRelays,
    pub publisher_keys: &'a PublisherKeys,
    pub catalog: &'a mut Catalog,
    pub shards: &'a mut ShardIndex,
    pub placement: &'a mut Placement,
    pub repair_rate: &'a mut RepairRate,
    pub rng: &'a mut fastrand::Rng,
    pub stats: &'a mut ArchiveStats,
    pub events: &'a mut VecDeque<ArchiveEvent>,
}

impl Environment<'_> {
    /// Returns whether the relay takes segments of `channel` outside live delivery.
    pub fn is_storage_candidate(&mut self, channel: ChannelId) -> bool {
        !self.control.has_departed()
            && self.placement.is_permitted(self.control, channel)
            && self.control.is_channel_synchronized(self.now, channel)
            && self.is_responsible(channel)
    }

    /// Like [`Self::is_storage_candidate`], but false on a relay without storage, which still takes statements.
    pub fn accepts_video(&mut self, channel: ChannelId) -> bool {
        self.control.advertisement().has_storage() && self.is_storage_candidate(channel)
    }

    /// Returns whether a client may ask this relay for the holders of `channel`, even if its operator blocks it.
    pub fn is_responsible(&mut self, channel: ChannelId) -> bool {
        self.control.is_admitted(channel)
            && (!self.catalog.index().get_entries(channel).is_empty()
                || self
                    .placement
                    .is_ranked(self.control.records().roster(), channel))
    }

    /// Returns whether offers of `relay` are taken. A relay outlasts its certificate for this purpose,
    /// since it may hold the only copies of what it acknowledged.
    pub fn is_repair_source(&self, relay: RelayId) -> bool {
        let records = self.control.records();
        let key = RecordKey {
            subject: relay.into(),
            kind: RecordKind::Advertisement,
        };
        !records.is_denied(relay)
            && matches!(records.get(key), Some(ControlRecord::Advertisement(entry))
                if entry.certificate.expires_at_seconds >= self.catalog.compute_retained_from(self.now))
    }

    /// Returns whether this relay's own certificate has expired.
    pub fn is_certificate_expired(&self) -> bool {
        self.control
            .advertisement()
            .certificate
            .is_expired(self.now.unix_ms)
    }

    /// Stores a statement that the relay is responsible for, and then acknowledges it to `sender`.
    pub fn store_statement(
        &mut self,
        statement: Statement,
        sender: Option<ConnectionId>,
    ) -> Result<(), Rejection> {
        let channel = statement.channel();
        statement
            .delegation()
            .check_network(self.control.network_id())?;
        let floor = self.control.records().floor(channel);
        if !self.is_storage_candidate(channel)
            || statement.is_void(floor)
            || sender.is_some() && statement.is_late_vouch(self.now.unix_ms)
        {
            return Ok(());
        }
        self.catalog
            .write_statement(self.now, statement, sender, floor)
    }
}
