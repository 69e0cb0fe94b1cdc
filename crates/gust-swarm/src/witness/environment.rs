//! What fork detection borrows from the rest of the relay during a call.

use std::time::Duration;

use gust_log::{Advertisement, ControlRecord, RelayId, SignedHeader};
use gust_wire::{ConnectionId, Instant, Now, Outbox, SilentRelays};

use crate::archive::Archive;
use crate::control::ControlPlane;
use crate::links::Links;
use crate::{Budgets, WorkClass};

/// An older header has left its witnesses' memory, so offering it can cost each of them a read.
const MAX_CURRENT_AGE: Duration = Duration::from_secs(30);

pub(crate) struct Environment<'a> {
    pub now: Now,
    pub outbox: &'a mut Outbox,
    pub control: &'a mut ControlPlane,
    pub archive: &'a mut Archive,
    pub links: &'a mut Links,
    pub silent_relays: &'a SilentRelays,
    pub budgets: &'a mut Budgets,
}

impl Environment<'_> {
    pub(super) fn is_current(&self, header: &SignedHeader) -> bool {
        self.measure_age(header) <= MAX_CURRENT_AGE
    }

    /// Returns the distance of the sequence of `header` from the clock, in either direction.
    pub(super) fn measure_age(&self, header: &SignedHeader) -> Duration {
        let seconds = (self.now.unix_ms / 1000).abs_diff(header.position.sequence);
        Duration::from_secs(seconds.min(u32::MAX.into()))
    }

    /// Returns whether a proof that contains `header` could change the record set.
    pub(super) fn can_improve_proof(&self, header: &SignedHeader) -> bool {
        let (control, channel) = (&self.control, header.channel);
        control.records().proof_serial(channel) < Some(header.serial())
            && (control.is_admitted(channel) || !control.is_channel_synchronized(self.now, channel))
    }

    /// Returns whether such a proof would also mark the channel as compromised.
    pub(super) fn can_mark_channel(&self, header: &SignedHeader) -> bool {
        self.can_improve_proof(header)
            && header.serial() >= self.control.records().floor(header.channel)
    }

    /// Stores and floods `record`, and returns whether it was new.
    pub(super) fn submit_record(&mut self, record: ControlRecord) -> bool {
        self.control.submit_record(self.now, self.outbox, record)
    }

    /// Charges the background budget, and returns whether the work may run now.
    pub(super) fn try_acquire(&mut self, operation_count: u64) -> bool {
        let class = WorkClass::ForkComparison;
        self.budgets
            .try_acquire(self.now.instant, class, operation_count)
    }

    /// Returns whether this relay remembers `relay` as unreachable or malicious.
    pub(super) fn has_failed(&self, relay: RelayId) -> bool {
        self.links.is_suspected(relay) || !self.silent_relays.measure_silence(relay).is_zero()
    }

    /// Returns the link to `relay` and its roster entry, if the link exists or may be dialled.
    pub(super) fn open_link(
        &mut self,
        relay: RelayId,
        is_retry: bool,
    ) -> Option<(ConnectionId, Advertisement)> {
        let (now, control) = (self.now.instant, &self.control);
        let relay = control.records().roster().get(relay)?;
        let is_allowed =
            self.links.can_dial(now, relay.id()) && (!is_retry || self.budgets.try_retry(now));
        let own = control.advertisement();
        let connection = is_allowed.then(|| self.links.open_link(now, self.outbox, own, relay))?;
        self.links.keep_open(now, connection);
        Some((connection, relay.clone()))
    }

    /// Returns whether a link on which an answer is expected is still open, and keeps it so.
    pub(super) fn is_link_open(
        &mut self,
        connection: ConnectionId,
        sent_at: Instant,
        queued_at: Instant,
    ) -> bool {
        self.links.await_answer(
            self.now.instant,
            self.outbox,
            connection,
            sent_at,
            queued_at,
        )
    }
}
