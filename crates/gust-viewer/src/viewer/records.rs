//! Passes a channel's floor and proof on to the relays that lack them. The viewer may be the only
//! honest node on their side of a partition that has them.

use std::time::Duration;

use gust_log::{ChannelControl, ConflictProof, ControlRecord};
use gust_wire::{ControlMessage, Instant};

use super::pool::Pool;
use super::session::Session;

/// A relay that holds a record sends it within this time of the subscription, or of another relay.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
/// Longest wait for the last control link. It covers a lost packet on a long path, and leaves time
/// to become `Live` within 5 s.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_millis(2500);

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
    /// Delays the first part while a control link that has not answered may be the only one to know
    /// of a revocation. A publisher with the identity key ends its broadcast
    /// at a revocation, so that key's freshness proof ends the wait.
    pub fn await_slow_links(&mut self, now: Instant, pool: &Pool) {
        let answered = pool.filter_links(|link| link.feed.has_answered);
        let requested_at = answered.map(|(_, link)| link.feed.first_request_at).min();
        let deadline = requested_at.unwrap_or(self.timeline.started_at()) + SLOW_LINK_TIMEOUT;
        let edge = self.timeline.find_edge(now);
        let clock = &self.timeline.clock;
        let is_proven = edge.is_some_and(|edge| clock.has_identity_proof(edge.header.broadcast));
        self.may_play = self.has_records;
        if is_proven || now >= deadline {
            return;
        }
        self.may_play &= !pool.links.iter().any(|link| {
            link.is_control()
                && !link.feed.has_answered
                && (link.is_connected || !link.has_switched)
        });
    }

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
