//! The control records on a relay's disk. An insertion copies part of the roster that all disks
//! share at first, so the records wait in a log until it is long.

use gust_log::ControlRecord;
use gust_swarm::control::RecordSet;

const MAX_LOG_LENGTH: usize = 2048;

#[derive(Default)]
pub(super) struct RecordLog {
    compacted: RecordSet,
    appended: Vec<ControlRecord>,
}

impl RecordLog {
    pub fn new(compacted: RecordSet) -> Self {
        Self {
            compacted,
            appended: Vec::new(),
        }
    }

    pub fn append_records(&mut self, records: impl IntoIterator<Item = ControlRecord>) {
        self.appended.extend(records);
        if self.appended.len() > MAX_LOG_LENGTH {
            *self = Self::new(self.to_record_set());
        }
    }

    pub fn to_record_set(&self) -> RecordSet {
        let mut records = self.compacted.clone();
        for record in &self.appended {
            records.insert_verified(record.clone());
        }
        records
    }
}
