//! Broadcast records on a relay: registration, reading, flooding and expiry. `docs/broadcasts.md` specifies them.
//!
//! It uses the control plane's links and records, and the control plane and live delivery never wait for it.

mod disk;
mod exchange;
mod expiry;
mod ledger;
mod link;
mod table;

use gust_log::{
    ChannelId, MAX_CHANNEL_RECORD_COUNT, REGISTRAR_COUNT, Rejection, SignedBroadcastRecord,
    VerifiedBroadcastRecord,
};
use gust_wire::{
    BroadcastMessage, ConnectionId, Instant, MAX_REGISTERED_RECORD_COUNT, Now, Outbox, Priority,
    RecordRequest, RegistrarAnswer, RegistrarRefusal,
};

use self::disk::Waiter;
pub use self::disk::{BroadcastWrite, StoredBroadcasts};
use self::exchange::Exchange;
pub use self::expiry::ClockReadings;
use self::ledger::{Arrival, Ledger};
use crate::control::ControlPlane;
use crate::{Budgets, WorkClass};

/// A longer answer to `GetRecords` yields to live media.
const MAX_SHORT_ANSWER_COUNT: usize = 16;

/// What [`Broadcasts`] borrows during a call.
pub(crate) struct Environment<'a> {
    pub now: Now,
    pub outbox: &'a mut Outbox,
    pub control: &'a ControlPlane,
    pub budgets: &'a mut Budgets,
}

/// Holds the broadcast records of every channel.
#[derive(Debug)]
pub(crate) struct Broadcasts {
    ledger: Ledger,
    exchange: Exchange,
}

impl Environment<'_> {
    fn try_acquire(&mut self, operation_count: u64) -> bool {
        (self.budgets).try_acquire(self.now.instant, WorkClass::Broadcasts, operation_count)
    }
}

impl Broadcasts {
    pub fn new(now: Instant, rng: fastrand::Rng) -> Self {
        Self {
            ledger: Ledger::new(StoredBroadcasts::default(), now),
            exchange: Exchange::new(now, rng),
        }
    }

    /// Replaces the records with those on the relay's disk, before any input.
    pub fn load_stored(&mut self, stored: StoredBroadcasts, now: Instant) {
        self.ledger = Ledger::new(stored, now);
    }

    pub fn record_count(&self) -> usize {
        self.ledger.table().len()
    }

    /// Returns whether the relay has caught up on records since its start.
    pub fn is_synchronized(&self) -> bool {
        self.exchange.is_synchronized()
    }

    /// Returns the held records of `channel`, revoked ones included.
    pub fn iter_records(
        &self,
        channel: ChannelId,
    ) -> impl Iterator<Item = &VerifiedBroadcastRecord> {
        self.ledger
            .table()
            .iter_channel(channel)
            .map(|(_, record)| record)
    }

    /// Returns the channels that have gained a record since the last call, and at first those with a listed one.
    pub fn take_changed_channels(&mut self) -> Vec<ChannelId> {
        self.ledger.take_changed_channels()
    }

    /// Stores and floods `record`. After `Ok`, the relay holds at least that version.
    pub fn submit_record(
        &mut self,
        environment: &Environment<'_>,
        record: VerifiedBroadcastRecord,
    ) -> Result<(), RegistrarRefusal> {
        let Environment { now, control, .. } = *environment;
        if let Some(insertion) =
            self.ledger
                .insert_record(now, control, record, Arrival::Current)?
        {
            self.exchange.add_record(now.instant, insertion, None);
        }
        Ok(())
    }

    /// Stores the `record` of video that the relay holds, and floods it if the limits admit it.
    pub fn keep_record(
        &mut self,
        environment: &Environment<'_>,
        connection: ConnectionId,
        record: SignedBroadcastRecord,
    ) -> Result<(), Rejection> {
        let record = VerifiedBroadcastRecord::verify(record, environment.control.network_id())?;
        let waiter = Waiter::Keep(record.hash());
        match self.submit_record(environment, record.clone()) {
            Ok(()) => {}
            Err(RegistrarRefusal::Overloaded) if self.ledger.insert_beyond_limits(record) => {}
            Err(_) => return Ok(()),
        }
        // The publisher repeats a request that gets no answer.
        let _ = self.ledger.writes_mut().push_waiter(connection, waiter);
        Ok(())
    }

    /// Asks the relay on `connection`, which has taken over the video of `channel`, to keep its records. Those
    /// beyond the limits of the flood are only on holders.
    pub fn hand_over_records(
        &self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        channel: ChannelId,
    ) {
        for record in self.iter_records(channel) {
            outbox.send_control(connection, BroadcastMessage::Keep(record.to_signed()));
        }
    }

    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        connection: ConnectionId,
        message: BroadcastMessage,
    ) -> Result<(), Rejection> {
        match message {
            BroadcastMessage::Register { channel, records } => {
                let records = verify_records(environment.control, channel, records);
                let result =
                    (records.clone().map_err(|_| RegistrarRefusal::Invalid)).and_then(|records| {
                        self.register_records(environment, connection, channel, records)
                    });
                if let Err(refusal) = result {
                    let answer = self.create_answer(environment, channel, Some(refusal));
                    environment
                        .outbox
                        .send_control(connection, BroadcastMessage::Registered(answer));
                }
                records.map(drop)
            }
            BroadcastMessage::GetRecords(request) => {
                self.send_records(environment, connection, request);
                Ok(())
            }
            message => {
                (self.exchange).handle_message(environment, &mut self.ledger, connection, message)
            }
        }
    }

    #[cfg(feature = "fixtures")]
    pub fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        self.ledger.share_chunks(shared);
    }

    pub fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        self.ledger.expire_records(environment.now);
        self.exchange.handle_tick(environment, &self.ledger);
    }

    pub fn poll_write(&mut self, now: Instant) -> Option<BroadcastWrite> {
        self.ledger.writes_mut().poll_write(now)
    }

    /// Answers the registrations that waited for the write in flight.
    pub fn complete_write(&mut self, environment: &mut Environment<'_>, is_durable: bool) {
        let refusal = (!is_durable).then_some(RegistrarRefusal::StorageFailed);
        for (connection, waiter) in self.ledger.writes_mut().complete_write(is_durable) {
            let message = match waiter {
                Waiter::Register(channel) => {
                    BroadcastMessage::Registered(self.create_answer(environment, channel, refusal))
                }
                Waiter::Keep(hash) if is_durable => BroadcastMessage::Kept(hash),
                Waiter::Keep(_) => continue,
            };
            environment.outbox.send_control(connection, message);
        }
    }

    /// A relay that cannot confirm still stores the records, and floods them once it can.
    fn register_records(
        &mut self,
        environment: &Environment<'_>,
        connection: ConnectionId,
        channel: ChannelId,
        records: Vec<VerifiedBroadcastRecord>,
    ) -> Result<(), RegistrarRefusal> {
        let results = records
            .into_iter()
            .map(|record| self.submit_record(environment, record));
        // A refusal of one record must not keep the others from being stored.
        Vec::from_iter(results)
            .into_iter()
            .collect::<Result<(), _>>()?;
        self.ledger
            .writes_mut()
            .push_waiter(connection, Waiter::Register(channel))
    }

    fn send_records(
        &self,
        environment: &mut Environment<'_>,
        connection: ConnectionId,
        mut request: RecordRequest,
    ) {
        let channel = request.channel;
        let is_admitted = environment.control.is_admitted(channel);
        request.known_ids.truncate(MAX_CHANNEL_RECORD_COUNT);
        let held = (self.ledger.table().iter_channel(channel))
            .filter(|(id, _)| is_admitted && !request.known_ids.contains(id));
        let records: Vec<_> = held.map(|(_, record)| record.to_signed()).collect();
        let priority = if records.len() > MAX_SHORT_ANSWER_COUNT {
            Priority::Bulk
        } else {
            Priority::Control
        };
        let refusal = (!is_admitted).then_some(RegistrarRefusal::NotAdmitted);
        let mut control_records = environment.control.channel_records(channel);
        control_records.retain(|record| record.channel() == Some(channel));
        let mut answer = self.create_answer(environment, channel, refusal);
        answer.registrars.retain(|_| request.needs_registrars);
        let message = BroadcastMessage::Records {
            request_id: request.request_id,
            answer,
            records,
            control_records,
        };
        environment.outbox.send(connection, message, priority);
    }

    fn create_answer(
        &self,
        environment: &Environment<'_>,
        channel: ChannelId,
        refusal: Option<RegistrarRefusal>,
    ) -> RegistrarAnswer {
        let Environment { now, control, .. } = *environment;
        let registrars = control
            .records()
            .roster()
            .storage_order(channel, REGISTRAR_COUNT);
        let is_current = self.is_synchronized() && control.has_quorum_basis(now, channel);
        RegistrarAnswer {
            registrars: registrars.iter().map(|relay| relay.id()).collect(),
            refusal: if is_current {
                refusal
            } else {
                Some(RegistrarRefusal::Unknown)
            },
        }
    }
}

fn verify_records(
    control: &ControlPlane,
    channel: ChannelId,
    records: Vec<SignedBroadcastRecord>,
) -> Result<Vec<VerifiedBroadcastRecord>, Rejection> {
    if !(1..=MAX_REGISTERED_RECORD_COUNT).contains(&records.len()) {
        return Err(Rejection::Malformed("a registration has 1 to 8 records"));
    }
    let verify_record = |record: SignedBroadcastRecord| match record.channel == channel {
        true => VerifiedBroadcastRecord::verify(record, control.network_id()),
        false => Err(Rejection::WrongChannel),
    };
    records.into_iter().map(verify_record).collect()
}
