//! Group commit of control records, and the submitters that wait for it.

use std::collections::BTreeMap;

use gust_log::{ControlRecord, OriginKey};
use gust_wire::{ConnectionId, ControlMessage, Outbox, SubmitRefusal};

use super::ControlEvent;

/// Most submissions that wait for the disk.
const MAX_WAITERS: usize = 4096;

/// Keeps one write in flight and collects the next.
#[derive(Debug, Default)]
pub(super) struct PersistQueue {
    pending: Batch,
    /// Records that join the next write, and cause none until [`Self::flush_deferred`].
    deferred: BTreeMap<OriginKey, ControlRecord>,
    in_flight: Option<Batch>,
    batch_number: u64,
    /// Set by a failed write, so that a full disk is retried once a second.
    is_paused: bool,
}

#[derive(Debug, Default)]
struct Batch {
    records: BTreeMap<OriginKey, ControlRecord>,
    waiters: Vec<(ConnectionId, OriginKey)>,
}

impl PersistQueue {
    pub fn push_record(&mut self, record: ControlRecord) {
        self.deferred.remove(&record.origin_key());
        self.pending.records.insert(record.origin_key(), record);
    }

    pub fn defer_record(&mut self, record: ControlRecord) {
        self.deferred.insert(record.origin_key(), record);
    }

    pub fn flush_deferred(&mut self) {
        self.pending.records.append(&mut self.deferred);
    }

    /// Returns whether a record with `key` waits for a write that has yet to succeed.
    pub fn is_pending(&self, key: OriginKey) -> bool {
        let mut batches = self.in_flight.iter().chain([&self.pending]);
        batches.any(|batch| batch.records.contains_key(&key))
    }

    /// Writes `record`, then acknowledges it on `connection`.
    pub fn push_submission(
        &mut self,
        connection: ConnectionId,
        record: ControlRecord,
    ) -> Result<(), SubmitRefusal> {
        if self.pending.waiters.len() >= MAX_WAITERS {
            return Err(SubmitRefusal::Overloaded);
        }
        self.pending.waiters.push((connection, record.origin_key()));
        self.push_record(record);
        Ok(())
    }

    pub fn poll_write(&mut self) -> Option<ControlEvent> {
        if self.pending.records.is_empty() || self.in_flight.is_some() || self.is_paused {
            return None;
        }
        self.flush_deferred();
        self.batch_number += 1;
        let batch = self.in_flight.insert(std::mem::take(&mut self.pending));
        Some(ControlEvent::Persist {
            batch: self.batch_number,
            records: batch.records.values().cloned().collect(),
        })
    }

    pub fn complete_write(&mut self, outbox: &mut Outbox, batch_number: u64, is_durable: bool) {
        let Some(batch) = self
            .in_flight
            .take_if(|_| batch_number == self.batch_number)
        else {
            return;
        };
        for (connection, origin_key @ (key, _)) in batch.waiters {
            let reply = if is_durable {
                ControlMessage::Stored {
                    key,
                    version: batch.records[&origin_key].version(),
                }
            } else {
                ControlMessage::Refused {
                    key,
                    reason: SubmitRefusal::StorageFailed,
                }
            };
            outbox.send_control(connection, reply);
        }
        if !is_durable {
            self.is_paused = true;
            for (key, record) in batch.records {
                self.pending.records.entry(key).or_insert(record);
            }
        }
    }

    pub fn resume_writes(&mut self) {
        self.is_paused = false;
    }
}
