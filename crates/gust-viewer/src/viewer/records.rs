//! Passes a channel's records on to the relays that lack them. The viewer may be the only honest node on
//! their side of a partition.

use gust_log::{ChannelControl, ConflictProof, ControlRecord};
use gust_wire::{ConnectionId, ControlMessage, Instant};

use super::key_gate::RECORDS_TIMEOUT;
use super::link::Link;
use super::pool::Pool;

#[derive(Debug, Default)]
pub(super) struct RecordExchange {
    /// When the floor or the proof last improved.
    applied_at: Instant,
    /// The links that have sent or been sent the current floor (`false`) or proof (`true`).
    holders: Vec<(ConnectionId, bool)>,
}

impl RecordExchange {
    /// Records that `record` has replaced the version that the relays had.
    pub fn record_update(&mut self, now: Instant, record: &ControlRecord) {
        self.holders.retain(|&(_, kind)| kind != is_proof(record));
        self.applied_at = now;
    }

    /// Records that the relay on `connection` sent `record`, unless `control` holds a higher version.
    pub fn record_holder(
        &mut self,
        connection: ConnectionId,
        record: &ControlRecord,
        control: &ChannelControl,
    ) {
        let version = match record {
            ControlRecord::Conflict(_) => control.proof().map(ConflictProof::lower_serial),
            _ => Some(control.floor()),
        };
        if Some(record.version()) >= version {
            self.insert_holder(connection, record);
        }
    }

    /// Sends the records of `control` to the relays that lack them, and should have had them by now.
    pub fn send_overdue_records(
        &mut self,
        now: Instant,
        control: &ChannelControl,
        pool: &mut Pool,
    ) {
        let applied_at = self.applied_at;
        self.send_records(control, pool, |link| {
            now - link.subscription.first_requested_at().max(applied_at) >= RECORDS_TIMEOUT
        });
    }

    /// Sends the records of `control` to the relays that lack them and match `predicate`.
    pub fn send_records(
        &mut self,
        control: &ChannelControl,
        pool: &mut Pool,
        predicate: impl Fn(&Link) -> bool,
    ) {
        self.holders
            .retain(|&(connection, _)| pool.find_index(connection).is_some());
        for record in control.to_records() {
            for link in pool
                .links
                .iter()
                .filter(|link| link.is_connected() && predicate(link))
            {
                if self.insert_holder(link.connection, &record) {
                    pool.outbox.send_control(
                        link.connection,
                        ControlMessage::Records(vec![record.clone()]),
                    );
                }
            }
        }
    }

    fn insert_holder(&mut self, connection: ConnectionId, record: &ControlRecord) -> bool {
        let holder = (connection, is_proof(record));
        let is_new = !self.holders.contains(&holder);
        self.holders.extend(is_new.then_some(holder));
        is_new
    }
}

fn is_proof(record: &ControlRecord) -> bool {
    matches!(record, ControlRecord::Conflict(_))
}
