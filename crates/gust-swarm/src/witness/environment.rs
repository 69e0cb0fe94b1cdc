//! What fork detection borrows from the rest of the relay during a call.

use gust_log::{ControlRecord, RelayId, SignedHeader};
use gust_wire::{ConnectionId, Now, Outbox};

use crate::archive::Archive;
use crate::control::ControlPlane;
use crate::links::Links;
use crate::{Budgets, WorkClass};

pub(crate) struct Environment<'a> {
    pub now: Now,
    pub outbox: &'a mut Outbox,
    pub control: &'a mut ControlPlane,
    pub archive: &'a mut Archive,
    pub links: &'a mut Links,
    pub budgets: &'a mut Budgets,
}

impl Environment<'_> {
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

    /// Returns the link to `relay`, if it exists or may be dialled.
    pub(super) fn open_link(&mut self, relay: RelayId, is_retry: bool) -> Option<ConnectionId> {
        let (now, control) = (self.now.instant, &self.control);
        let relay = control.records().roster().get(relay)?;
        let is_allowed =
            self.links.can_dial(now, relay.id()) && (!is_retry || self.budgets.try_retry(now));
        let own = control.advertisement();
        let connection = is_allowed.then(|| self.links.open_link(now, self.outbox, own, relay))?;
        self.links.keep_open(now, connection);
        Some(connection)
    }

    /// Returns whether a link on which an answer is expected is still open, and keeps it so.
    pub(super) fn is_link_open(&mut self, connection: ConnectionId) -> bool {
        self.links
            .await_answer(self.now.instant, self.outbox, connection)
    }
}
