//! What the relays of a round have proved or claimed, apart from their votes.

use std::collections::BTreeMap;

use gust_log::{
    BroadcastSet, ChannelControl, ChannelId, ControlRecord, MAX_CHANNEL_RECORD_COUNT, NetworkId,
    Rejection, SignedBroadcastRecord, VerifiedBroadcastRecord,
};

use crate::{Instant, RecordId};

/// A channel's floor and proof.
const MAX_CONTROL_RECORD_COUNT: usize = 2;

#[derive(Debug)]
pub(super) struct Evidence {
    network: NetworkId,
    records: BroadcastSet,
    /// The latest that were added to `records`, which relays need not send again.
    record_ids: Vec<RecordId>,
    control: ChannelControl,
    /// The wall clock of the peer at each index, and when it arrived.
    clocks: BTreeMap<usize, (u64, Instant)>,
}

impl Evidence {
    pub fn new(channel: ChannelId, network: NetworkId) -> Self {
        Self {
            network,
            records: BroadcastSet::new(channel),
            record_ids: Vec::new(),
            control: ChannelControl::new(channel).with_network(network),
            clocks: BTreeMap::new(),
        }
    }

    pub fn records(&self) -> &BroadcastSet {
        &self.records
    }

    pub fn record_ids(&self) -> &[RecordId] {
        &self.record_ids
    }

    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    /// A record that this version cannot verify fails the answer, which then does not count as complete.
    pub fn merge_records(
        &mut self,
        records: Vec<SignedBroadcastRecord>,
        control_records: &[ControlRecord],
    ) -> Result<(), Rejection> {
        for record in control_records.iter().take(MAX_CONTROL_RECORD_COUNT) {
            self.control.apply_record(record)?;
        }
        for record in records.into_iter().take(MAX_CHANNEL_RECORD_COUNT) {
            if !(self.records).contains_record(record.broadcast, record.hash()) {
                let id = RecordId::from_record(&record);
                (self.records)
                    .insert_record(VerifiedBroadcastRecord::verify(record, self.network)?)?;
                if self.record_ids.len() == MAX_CHANNEL_RECORD_COUNT {
                    self.record_ids.remove(0);
                }
                self.record_ids.push(id);
            }
        }
        Ok(())
    }

    pub fn record_clock(&mut self, now: Instant, index: usize, unix_ms: u64) {
        self.clocks.insert(index, (unix_ms, now));
    }

    pub fn clear_clocks(&mut self) {
        self.clocks.clear();
    }

    pub fn estimate_unix_ms(&self, now: Instant) -> Option<u64> {
        let mut readings =
            Vec::from_iter(self.clocks.values().map(|&(unix_ms, read_at)| {
                unix_ms.saturating_add((now - read_at).as_millis() as u64)
            }));
        readings.sort_unstable();
        readings.get(readings.len() / 2).copied()
    }
}
