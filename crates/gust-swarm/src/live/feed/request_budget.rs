//! Limits the parts that one connection may request beside its push. They count as egress from the
//! moment that they are queued, whether or not the peer ever reads them.

use std::time::Duration;

use gust_wire::ConnectionId;
use rustc_hash::FxHashMap;

/// A viewer that requests every part needs the stream's rate. The rest is for repeated requests.
const RATE_PERCENT: u64 = 150;
/// The seconds of the stream that may be requested at once: the longest window.
const BURST_SECONDS: u64 = 30;
/// The least rate assumed, since that of a nearly still picture can rise at any time.
const MIN_BYTES_PER_SECOND: u64 = 50_000;

#[derive(Debug, Default)]
pub(super) struct RequestBudget {
    /// The bytes that each connection has been sent beyond its rate.
    debts: FxHashMap<ConnectionId, u64>,
}

impl RequestBudget {
    /// Returns whether `connection` may make another request, on a stream of `bytes_per_second`.
    pub fn has_room(&self, connection: ConnectionId, bytes_per_second: u64) -> bool {
        let limit = bytes_per_second.max(MIN_BYTES_PER_SECOND) * BURST_SECONDS;
        self.debts.get(&connection).is_none_or(|&debt| debt < limit)
    }

    pub fn record_bytes(&mut self, connection: ConnectionId, byte_count: u64) {
        *self.debts.entry(connection).or_default() += byte_count;
    }

    /// Credits every connection for `elapsed` of a stream of `bytes_per_second`.
    pub fn reduce_debts(&mut self, elapsed: Duration, bytes_per_second: u64) {
        let rate = bytes_per_second.max(MIN_BYTES_PER_SECOND) * RATE_PERCENT / 100;
        let credit = rate * elapsed.as_millis() as u64 / 1000;
        self.debts.retain(|_, debt| {
            *debt = debt.saturating_sub(credit);
            *debt > 0
        });
    }
}
