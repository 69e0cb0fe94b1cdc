//! Passes a channel's floor and proof on to the relays that lack them. The viewer may be the only
//! honest node on their side of a partition that has them.

use std::time::Duration;

use gust_log::{ChannelControl, ConflictProof, ControlRecord};
use gust_wire::{ControlMessage, Instant};

use super::pool::Pool;
use super::session::Session;

/// A relay that holds a record sends it within this time of the subscription, or of another relay.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

/// Which of the session's current records a relay has sent or been sent.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SharedRecords {
    has_floor: bool,
    has_proof: bool,
}

impl SharedRecords {
    /// Records that the relay has `record`, unless `control` holds a higher version.
    pub fn insert_record(&mut self, record: &ControlRecord, control: &ChannelControl) {
        let version = match record {
            ControlRecord::Conflict(_) => control.proof().map(ConflictProof::lower_serial),
            _ => Some(control.floor()),
        };
        *self.get_flag(record) |= Some(record.version()) >= version;
    }

    /// Records that `record` has replaced the version that the relay had.
    pub fn remove_superseded(&mut self, record: &ControlRecord) {
        *self.get_flag(record) = false;
    }

    fn get_flag(&mut self, record: &ControlRecord) -> &mut bool {
        match record {
            ControlRecord::Conflict(_) => &mut self.has_proof,
            _ => &mut self.has_floor,
        }
    }
}

impl Session {
    pub fn send_missing_records(&self, now: Instant, pool: &mut Pool) {
        for record in self.control.to_records() {
            for link in &mut pool.links {
                let feed = &mut link.feed;
                if feed.mode.is_some()
                    && now - feed.first_request_at.max(self.record_applied_at) >= RECORD_TIMEOUT
                    && !std::mem::replace(feed.shared_records.get_flag(&record), true)
                {
                    let message = ControlMessage::Records(vec![record.clone()]);
                    pool.outbox.send_control(link.connection, message);
                }
            }
        }
    }
}
