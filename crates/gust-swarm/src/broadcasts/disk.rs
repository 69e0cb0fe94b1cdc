//! Group commit of records, and the registrations that wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelId, VerifiedBroadcastRecord};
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
    waiters: Vec<(ConnectionId, ChannelId)>,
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
        channel: ChannelId,
    ) -> Result<(), RegistrarRefusal> {
        if self.pending.waiters.len() >= MAX_WAITER_COUNT {
            return Err(RegistrarRefusal::Overloaded);
        }
        self.pending.waiters.push((connection, channel));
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
    pub fn complete_write(&mut self, is_durable: bool) -> Vec<(ConnectionId, ChannelId)> {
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
