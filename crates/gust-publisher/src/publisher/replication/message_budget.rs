//! Keeps a publisher's rate of messages the same in a fault as in health.
//!
//! Most of its messages are headers that only speed up a failover. They get what is left after
//! freshness answers, pings, lookups and further copies, however many substitutes there are.

use gust_wire::{Instant, TokenBucket};

/// Messages a second beside the first copy of each part. Announcing at the cadence takes 20 to 28.
const MESSAGE_RATE: u64 = 30;
/// Tokens that optional messages leave, so that a burst of required ones is charged in full.
const RESERVE_COUNT: u64 = MESSAGE_RATE / 2;

#[derive(Debug)]
pub(super) struct MessageBudget(TokenBucket);

impl Default for MessageBudget {
    fn default() -> Self {
        Self(TokenBucket::new(MESSAGE_RATE, MESSAGE_RATE + RESERVE_COUNT))
    }
}

impl MessageBudget {
    /// Counts a message that is sent.
    pub fn charge_message(&mut self, now: Instant) {
        self.0.try_acquire(now, 1);
    }

    /// Returns whether `message_count` optional messages may be sent.
    pub fn has_room(&self, now: Instant, message_count: usize) -> bool {
        now >= self.0.available_at(RESERVE_COUNT + message_count as u64)
    }
}
