//! The revocations that a relay appends to each refusal of a connection.

use std::sync::Arc;

use gust_log::ControlRecord;
use gust_wire::{ControlMessage, measure_frame};

/// With the HTTP head, a refusal then fits in one packet on any IPv6 path. That is ten revocations.
const MAX_FRAME_BYTES: usize = 1100;

/// The newest first, and one for each channel.
#[derive(Debug, Default)]
pub(super) struct RecentRevocations(Arc<[ControlRecord]>);

impl RecentRevocations {
    pub fn get_records(&self) -> &Arc<[ControlRecord]> {
        &self.0
    }

    /// Inserts the accepted `record` if it raises a channel's floor.
    pub fn insert_record(&mut self, record: &ControlRecord) {
        if !matches!(
            record,
            ControlRecord::Revocation(_) | ControlRecord::Delegation(_)
        ) {
            return;
        }
        let older = self
            .0
            .iter()
            .filter(|other| other.channel() != record.channel());
        let mut records: Vec<_> = [record].into_iter().chain(older).cloned().collect();
        while measure_frame(&ControlMessage::Records(records.clone()).into()) > MAX_FRAME_BYTES {
            records.pop();
        }
        self.0 = records.into();
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::derive_key;
    use gust_log::{Revocation, Signed};

    use super::*;

    fn create_revocation(channel_index: u64, floor: u64) -> ControlRecord {
        let key = derive_key("identity", channel_index);
        let channel = key.public_key().into();
        ControlRecord::Revocation(Signed::sign(Revocation { channel, floor }, &key))
    }

    #[test]
    fn newest_revocations_of_ten_channels_fit_and_one_channel_takes_one_entry() {
        let (mut recent, floor) = (RecentRevocations::default(), 1 << 41);
        (0..50).for_each(|index| recent.insert_record(&create_revocation(index, floor)));
        (1..50).for_each(|step| recent.insert_record(&create_revocation(49, floor + step)));
        assert_eq!(recent.get_records().len(), 10);
        assert_eq!(recent.get_records()[0], create_revocation(49, floor + 49));
        assert_eq!(recent.get_records()[9], create_revocation(40, floor));
    }
}
