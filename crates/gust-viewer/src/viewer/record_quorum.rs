//! Decides whether enough relays have sent a channel's records to rule out a revocation.

use std::time::Duration;

use gust_log::RelayId;
use gust_wire::Instant;

use super::introduction::Introduction;
use super::link::AddressKey;
use super::pool::Pool;

/// Longest wait while most of the relays that the viewer chose itself are silent.
const SILENT_MAJORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// Silent relays that are no majority in any case, since any two may have crashed.
const TOLERATED_SILENT_COUNT: usize = 2;
/// A relay that has not refused its connection within this time may be running.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Relays of each kind that a [`RecordQuorum`] remembers.
const MAX_QUORUM_SIZE: usize = 16;

/// The relays that have and have not sent the channel's records, closed links included.
#[derive(Debug, Default)]
pub(super) struct RecordQuorum {
    answered: Vec<(AddressKey, RelayId)>,
    silent: Vec<AddressKey>,
    first_answer_at: Option<Instant>,
    has_refusal: bool,
}

impl RecordQuorum {
    pub fn has_answer(&self) -> bool {
        self.first_answer_at.is_some()
    }

    pub fn count_answers(&self) -> usize {
        self.answered.len()
    }

    pub fn observe_links(&mut self, now: Instant, pool: &Pool) {
        // A busy relay runs, and may hold a revocation.
        for address in pool.iter_busy_relays() {
            if !self.silent.contains(&address)
                && self.answered.iter().all(|answer| answer.0 != address)
                && self.silent.len() < MAX_QUORUM_SIZE
            {
                self.silent.push(address);
                self.has_refusal = true;
            }
        }
        for link in &pool.links {
            let is_counted = |&(address, relay): &(AddressKey, RelayId)| {
                address == link.address || Some(relay) == link.relay()
            };
            let is_counted = self.answered.iter().any(is_counted);
            if let Some(relay) = link.relay().filter(|_| link.has_sent_records()) {
                self.first_answer_at.get_or_insert(now);
                self.silent.retain(|&address| address != link.address);
                if !is_counted && self.answered.len() < MAX_QUORUM_SIZE {
                    self.answered.push((link.address, relay));
                }
            } else if link.is_control()
                && !is_counted
                && now - link.dialled_at() >= REFUSAL_TIMEOUT
                && !self.silent.contains(&link.address)
                && self.silent.len() < MAX_QUORUM_SIZE
            {
                self.silent.push(link.address);
            }
        }
    }

    /// One relay's word never suffices while more are silent than may have crashed. Relays that the first
    /// answers named may collude with them, so they do not outweigh silent introducers before the timeout.
    pub fn is_reached(&self, now: Instant, pool: &Pool) -> bool {
        let introduction = pool.control_links.introduction();
        let is_overdue =
            (self.first_answer_at).is_some_and(|instant| now - instant >= SILENT_MAJORITY_TIMEOUT);
        if self.answered.len() <= 1 {
            return self.has_answer()
                && self.silent.len() <= TOLERATED_SILENT_COUNT * usize::from(is_overdue)
                && !(self.has_refusal && introduction.is_some());
        }
        let independent_count = introduction.map_or(usize::MAX, Introduction::count_answers);
        // A busy relay times out, since its refusals carry the records. One that lost its state may get them back.
        is_overdue && pool.count_links(|link| link.has_lost_state) <= self.answered.len()
            || self.silent.len()
                <= TOLERATED_SILENT_COUNT.max(self.answered.len().min(independent_count))
    }
}
