//! The channel's broadcasts, as far as relays have shown them in records and heads.

use std::collections::BTreeMap;

use gust_log::{
    BroadcastId, BroadcastSet, BroadcastState, ChannelId, Hash, MAX_CHANNEL_RECORD_COUNT,
    NetworkId, Rejection, SignedBroadcastRecord, SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{RecordId, RecordRequest};

#[derive(Debug)]
pub(super) struct KnownBroadcasts {
    channel: ChannelId,
    network: NetworkId,
    /// The highest version by each delegation.
    records: BTreeMap<(BroadcastId, Hash), VerifiedBroadcastRecord>,
    /// The highest key serial in a header of each broadcast.
    header_serials: BTreeMap<BroadcastId, u64>,
}

impl KnownBroadcasts {
    pub fn new(channel: ChannelId, network: NetworkId) -> Self {
        Self {
            channel,
            network,
            records: BTreeMap::new(),
            header_serials: BTreeMap::new(),
        }
    }

    /// Returns a request for the records that are not known yet.
    pub fn create_request(&self) -> RecordRequest {
        RecordRequest {
            known_ids: Vec::from_iter(
                self.records
                    .values()
                    .map(|record| RecordId::from_record(record)),
            ),
            needs_registrars: false,
            ..self.channel.into()
        }
    }

    pub fn insert_records(&mut self, records: Vec<SignedBroadcastRecord>) -> Result<(), Rejection> {
        for record in records.into_iter().take(MAX_CHANNEL_RECORD_COUNT) {
            let key = (record.broadcast, record.delegation_hash);
            let known = self.records.get(&key);
            if record.channel != self.channel {
                return Err(Rejection::WrongChannel);
            } else if known.is_some_and(|known| known.hash() == record.hash()) {
                continue;
            }
            let record = VerifiedBroadcastRecord::verify(record, self.network)?;
            if known.is_none_or(|known| record.supersedes(known)) {
                self.records.insert(key, record);
            }
            if self.records.len() > MAX_CHANNEL_RECORD_COUNT {
                self.records.pop_first();
            }
        }
        Ok(())
    }

    /// Adds the broadcast of `header`, which is verified only if that tells something new.
    pub fn insert_header(&mut self, header: &SignedHeader) -> Result<(), Rejection> {
        if self.header_serials.get(&header.broadcast) < Some(&header.serial()) {
            header.delegation.check_network(self.network)?;
            header.verify(self.channel)?;
            self.header_serials
                .insert(header.broadcast, header.serial());
            if self.header_serials.len() > MAX_CHANNEL_RECORD_COUNT {
                self.header_serials.pop_first();
            }
        }
        Ok(())
    }

    /// Returns the records that `floor` does not revoke, by ascending broadcast.
    pub fn iter_records(&self, floor: u64) -> impl Iterator<Item = &VerifiedBroadcastRecord> {
        (self.records.values()).filter(move |record| record.serial() >= floor)
    }

    pub fn to_set(&self) -> BroadcastSet {
        let mut set = BroadcastSet::new(self.channel);
        for record in self.records.values() {
            // Its channel was checked.
            let _ = set.insert_record(record.clone());
        }
        set
    }

    /// Returns the broadcasts of which an unrevoked key has signed a record or a header.
    pub fn iter_ids(&self, floor: u64) -> impl Iterator<Item = BroadcastId> {
        (self.header_serials.iter())
            .filter_map(move |(&id, &serial)| (serial >= floor).then_some(id))
            .chain(self.iter_records(floor).map(|record| record.broadcast))
    }

    /// Returns the latest record of the newest broadcast, unless that is closed.
    pub fn find_open(&self, floor: u64) -> Option<&VerifiedBroadcastRecord> {
        let newest = self.iter_ids(floor).max()?;
        (self.iter_records(floor))
            .filter(|record| record.broadcast == newest)
            .max_by_key(|record| (record.state, record.signed_at_ms))
            .filter(|record| record.state == BroadcastState::Open)
    }
}
