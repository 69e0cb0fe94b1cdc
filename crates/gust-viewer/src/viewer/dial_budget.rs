//! Limits the rate of dials. If they all time out, the cause may be overload, which more handshakes
//! would only prolong.

use std::time::Duration;

use gust_wire::Instant;

/// Dials that may time out before the rate is limited.
const BURST_COUNT: u32 = 18;
/// What a dial costs if its handshake is prompt: at most two such dials a second are sustained.
const HANDSHAKE_COST: Duration = Duration::from_millis(500);

/// A token bucket, measured in the time that it takes to refill.
#[derive(Debug)]
pub(super) struct DialBudget {
    /// The sustained interval between dials that time out.
    timeout_cost: Duration,
    refilled_at: Instant,
}

impl DialBudget {
    pub fn new(timeout_cost: Duration) -> Self {
        Self {
            timeout_cost,
            refilled_at: Instant::default(),
        }
    }

    /// Returns whether `dial_count` dials may start now.
    pub fn has_room(&self, now: Instant, dial_count: u32) -> bool {
        self.refilled_at - now + self.timeout_cost * dial_count <= self.timeout_cost * BURST_COUNT
    }

    /// Charges a dial as if it will time out.
    pub fn charge_dial(&mut self, now: Instant) {
        self.refilled_at = self.refilled_at.max(now) + self.timeout_cost;
    }

    /// Refunds most of a dial that connected or failed promptly.
    pub fn refund_dial(&mut self) {
        self.refilled_at = self.refilled_at - (self.timeout_cost - HANDSHAKE_COST);
    }
}
