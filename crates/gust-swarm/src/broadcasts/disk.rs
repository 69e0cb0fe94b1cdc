//! Group commit of records, and the registrations that wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelId, Hash, VerifiedBroadcastRecord};
use gust_wire::{ConnectionId, Instant, RecordId, RegistrarRefusal};

use super::expiry::ClockReadings;

/// Changes that nobody waits for are written this often. Neighbours supply those that a crash loses.
const WRITE_INTERVAL: Duration = Duration::from_secs(5);
/// Most registrations that wait for the disk.
const MAX_WAITER_COUNT: usize = 4096;

/// The broadcast records on a relay's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredBroadcasts {
    /// The records.
    pub records: BTreeMap<RecordId, VerifiedBroadcastRecord>,
    /// The clock that ages them.
    pub readings: ClockReadings,
}

/// Changes that the host makes durable together. It then calls [`crate::Relay::handle_broadcast_write`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BroadcastWrite {
    /// The records to store, or `None` for one to delete.
    pub records: BTreeMap<RecordId, Option<VerifiedBroadcastRecord>>,
    /// Replaces the stored readings.
    pub readings: Option<ClockReadings>,
}

/// Keeps one write in flight and collects the next.
#[derive(Debug, Default)]
pub(super) struct WriteQueue {
    pending: Batch,
    in_flight: Option<Batch>,
    next_write_at: Instant,
}

#[derive(Debug, Default)]
struct Batch {
    write: BroadcastWrite,
    waiters: Vec<(ConnectionId, Waiter)>,
}

/// A request that is answered once a write is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Waiter {
    Register(ChannelId),
    /// With the hash of the record.
    Keep(Hash),
}

impl StoredBroadcasts {
    /// Applies `write`, as a disk in memory does.
    pub fn apply_write(&mut self, write: BroadcastWrite) {
        for (id, record) in write.records {
            match record {
                Some(record) => self.records.insert(id, record),
                None => self.records.remove(&id),
            };
        }
        if let Some(readings) = write.readings {
            self.readings = readings;
        }
    }
}

impl WriteQueue {
    pub fn push_record(&mut self, id: RecordId, record: Option<VerifiedBroadcastRecord>) {
        self.pending.write.records.insert(id, record);
    }

    pub fn push_readings(&mut self, readings: ClockReadings) {
        self.pending.write.readings = Some(readings);
    }

    /// Makes [`Self::complete_write`] return the registration once every change so far is durable.
    pub fn push_waiter(
        &mut self,
        connection: ConnectionId,
        waiter: Waiter,
    ) -> Result<(), RegistrarRefusal> {
        if self.pending.waiters.len() >= MAX_WAITER_COUNT {
            return Err(RegistrarRefusal::Overloaded);
        }
        self.pending.waiters.push((connection, waiter));
        Ok(())
    }

    pub fn poll_write(&mut self, now: Instant) -> Option<BroadcastWrite> {
        let Batch { write, waiters } = &self.pending;
        let has_changes = !write.records.is_empty() || write.readings.is_some();
        let is_due = !waiters.is_empty() || has_changes && now >= self.next_write_at;
        if !is_due || self.in_flight.is_some() {
            return None;
        }
        self.next_write_at = now + WRITE_INTERVAL;
        Some(
            self.in_flight
                .insert(std::mem::take(&mut self.pending))
                .write
                .clone(),
        )
    }

    /// Returns the registrations that waited for the write in flight. Its changes are repeated if it failed.
    pub fn complete_write(&mut self, is_durable: bool) -> Vec<(ConnectionId, Waiter)> {
        let Batch { write, waiters } = self.in_flight.take().unwrap_or_default();
        if !is_durable {
            let pending = &mut self.pending.write;
            pending.readings = pending.readings.take().or(write.readings);
            let later_records = std::mem::replace(&mut pending.records, write.records);
            pending.records.extend(later_records);
        }
        waiters
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_broadcast_record, derive_key};
    use gust_log::{BroadcastState, NetworkId, SessionKey};

    use super::*;

    #[test]
    fn a_failed_write_is_repeated_with_later_changes_before_a_later_registration_is_answered() {
        let key = SessionKey::from_identity(&derive_key("identity", 0));
        let content = create_broadcast_record(&key, NetworkId([0; 32]), 1, 0, BroadcastState::Open);
        let record = VerifiedBroadcastRecord::from_own_storage(key.sign_record(content));
        let [kept, deleted] = [1, 2].map(|byte| RecordId([byte; 12]));
        let [first, second] =
            [1, 3].map(|number| (ConnectionId(number), Waiter::Register(record.channel)));
        let (mut queue, now) = (WriteQueue::default(), Instant::default());
        queue.push_record(kept, Some(record.clone()));
        queue.push_record(deleted, Some(record.clone()));
        queue.push_waiter(first.0, first.1).unwrap();
        queue.poll_write(now).unwrap();

        queue.push_record(deleted, None);
        queue.push_waiter(second.0, second.1).unwrap();
        assert_eq!(queue.poll_write(now), None);
        assert_eq!(queue.complete_write(false), [first]);
        let write = queue.poll_write(now).unwrap();
        assert_eq!(
            write.records,
            [(kept, Some(record)), (deleted, None)].into()
        );
        assert_eq!(queue.complete_write(true), [second]);
    }

    #[test]
    fn registrations_beyond_the_limit_are_refused_until_a_write_starts() {
        let (connection, waiter) = (ConnectionId(1), Waiter::Register(ChannelId([0; 32])));
        let mut queue = WriteQueue::default();
        for _ in 0..MAX_WAITER_COUNT {
            queue.push_waiter(connection, waiter).unwrap();
        }
        assert_eq!(
            queue.push_waiter(connection, waiter),
            Err(RegistrarRefusal::Overloaded)
        );
        queue.poll_write(Instant::default()).unwrap();
        assert_eq!(queue.push_waiter(connection, waiter), Ok(()));
        assert_eq!(queue.complete_write(true).len(), MAX_WAITER_COUNT);
    }
}
