//! The browsers that a full server admits only to send them their channel's revocation and proof. A page can
//! neither name the channel before its handshake nor read a refusal.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::{ConnectionId, Instant, TokenBucket};

/// Admissions a second, and at once. With [`LIFETIME`] they leave six of the excess connections to commands.
const ADMISSION_RATE: u64 = 6;
const ADMISSION_BURST: u64 = 8;
/// Covers a handshake, an upgrade and a subscription on a long path.
const LIFETIME: Duration = Duration::from_secs(3);

pub(super) struct RecordReaders {
    /// Each with its deadline, the earliest first.
    entries: VecDeque<(Instant, ConnectionId)>,
    budget: TokenBucket,
}

impl RecordReaders {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            budget: TokenBucket::new(ADMISSION_RATE, ADMISSION_BURST),
        }
    }

    pub fn contains(&self, id: ConnectionId) -> bool {
        self.entries.iter().any(|entry| entry.1 == id)
    }

    /// Adds `id` if the budget allows it, and returns whether it is a reader.
    pub fn try_insert(&mut self, now: Instant, id: ConnectionId) -> bool {
        if !self.contains(id) && self.budget.try_acquire(now, 1) {
            self.entries.push_back((now + LIFETIME, id));
        }
        self.contains(id)
    }

    /// Returns a connection that must be closed, if it is still open.
    pub fn pop_expired(&mut self, now: Instant) -> Option<ConnectionId> {
        Some(self.entries.pop_front_if(|entry| entry.0 <= now)?.1)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.entries.front()?.0)
    }
}
