//! Hedged uploads: unrequested copies of the parts that have not reached the homes in time.
//!
//! Finding a push home that forwards takes up to 1.5 s for each one that does not. Hedging bounds
//! each part's delay however long that search takes. See `journal/publisher-failover.md`.

use std::time::Duration;

use gust_log::HOME_COUNT;
use gust_wire::{Instant, Outbox};

use super::Delivery;
use super::entry::{Entry, TransferKind};
use crate::disk::measure_part;
use crate::publisher::homes::{Home, Homes};
use crate::publisher::push_home::{Forwarding, rank_candidate};

/// Age at which a part goes to a second home. One successful failover takes less on short paths.
const MIN_HEDGE_AGE: Duration = Duration::from_millis(1000);
/// It goes to one more home after each such interval.
const HEDGE_INTERVAL_MS: u128 = 300;
/// An older part would reach the viewers too late.
const MAX_HEDGE_AGE: Duration = Duration::from_millis(3500);
/// With a fifth of the relays malicious, four homes include an honest one 99.8% of the time.
const MAX_RECIPIENT_COUNT: usize = HOME_COUNT - 1;
/// Seconds of the stream in the budget. With 10, a failover during a raid exceeded the bound of P7.
const BUDGET_SECONDS: u64 = 2;
/// Further seconds for the parts that no home has passed on by the next constant's age.
const RESERVE_SECONDS: u64 = 8;
const URGENT_AGE: Duration = Duration::from_millis(1500);
/// The budget gains one byte for this many signed, so that lasting overload cannot multiply the upload.
const REFILL_DIVISOR: u64 = 8;
/// Uplink time that may be used at once, since the timer has this resolution.
const PACING_BURST: Duration = Duration::from_millis(100);

/// Limits hedged uploads to the spare uplink, and their total to the budget.
#[derive(Debug, Default)]
pub(super) struct HedgeLimit {
    spent_bytes: u64,
    next_upload_at: Instant,
}

impl HedgeLimit {
    pub fn refill_budget(&mut self, signed_bytes: u64) {
        self.spent_bytes = self
            .spent_bytes
            .saturating_sub(signed_bytes / REFILL_DIVISOR);
    }

    /// Charges an upload of `entry` if both limits allow it. The rates are in bytes per second.
    fn try_acquire(
        &mut self,
        now: Instant,
        entry: &Entry,
        stream_rate: u64,
        spare_rate: u64,
    ) -> bool {
        let byte_count = measure_part(&entry.part);
        let is_urgent = now - entry.signed_at >= URGENT_AGE && entry.spread.is_none();
        let budget_seconds = BUDGET_SECONDS + RESERVE_SECONDS * u64::from(is_urgent);
        let is_allowed = spare_rate > stream_rate / 2
            && now >= self.next_upload_at
            && self.spent_bytes < stream_rate * budget_seconds;
        if is_allowed {
            self.spent_bytes += byte_count;
            self.next_upload_at = self.next_upload_at.max(now - PACING_BURST)
                + Duration::from_micros(byte_count * 1_000_000 / spare_rate);
        }
        is_allowed
    }
}

impl Delivery {
    /// Sends the oldest parts first, since a viewer plays nothing after a missing one.
    pub(super) fn hedge_late_parts(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        for index in 0..self.entries.len() {
            while let Some(home) = choose_recipient(now, &self.entries[index], homes) {
                let (stream_rate, spare_rate) =
                    (self.measure_stream_rate(now), self.estimate_spare_rate(now));
                let entry = &mut self.entries[index];
                if !self
                    .hedge_limit
                    .try_acquire(now, entry, stream_rate, spare_rate)
                {
                    return;
                }
                entry.send_payload(now, home.connection, TransferKind::Hedge, outbox);
            }
        }
    }
}

/// Returns the next home for `entry`, if it has reached fewer than its age calls for. A home that
/// seems slow is eligible, because TCP slow start on a long path looks the same.
fn choose_recipient<'a>(now: Instant, entry: &Entry, homes: &'a Homes) -> Option<&'a Home> {
    let age = now - entry.signed_at;
    if !(MIN_HEDGE_AGE..MAX_HEDGE_AGE).contains(&age) {
        return None;
    }
    let iter_running = || {
        homes
            .iter_responsive(now)
            .filter(|home| !home.is_ping_pending())
    };
    let iter_trusted = || iter_running().filter(|home| !home.reputation.is_suspected());
    let is_requester = |home: &Home| entry.requesters.contains(&home.connection);
    // A home that has just joined fetches the recent parts from the others.
    let is_joining = |home: &Home| home.is_joining(entry.signed_at);
    if !entry.is_scarce() && !iter_trusted().any(|home| is_requester(home) && !is_joining(home)) {
        return None;
    }
    let target_count = 2 + ((age - MIN_HEDGE_AGE).as_millis() / HEDGE_INTERVAL_MS) as usize;
    // A distant home is silent while its first part is in TCP slow start.
    let is_receiving = |home: &Home| {
        let transfer = entry.find_transfer(home.connection);
        transfer.is_some_and(|transfer| now - transfer.sent_at < MIN_HEDGE_AGE)
    };
    let reached = homes.iter_accepted().filter(|home| {
        !home.reputation.is_suspected()
            && (entry.holders.contains(&home.connection) || is_receiving(home))
    });
    if reached.count() >= target_count.min(MAX_RECIPIENT_COUNT) {
        return None;
    }
    let is_withheld = entry.spread.is_none() && entry.holders.len() > HOME_COUNT / 2;
    iter_running()
        .filter(|home| !entry.has_reached(home.connection))
        .filter(|home| !home.reputation.is_suspected() || entry.spread.is_none())
        .filter(|home| !is_joining(home) || is_requester(home) || is_withheld)
        .min_by_key(|home| rank_candidate(now, home, Forwarding::Untested))
}
