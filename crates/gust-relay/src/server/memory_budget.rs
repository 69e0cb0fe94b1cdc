//! One limit on the bytes that all connections hold: partial frames, and output that is not shared.
//! Broadcasts have a limit of their own, since no single connection holds them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

/// Not charged, so that a control record for every connection always fits. The connection limit
/// bounds the sum.
pub(crate) const UNCHARGED_BYTES_PER_CONNECTION: usize = 4 << 10;

/// One connection's share of the budget.
pub(super) struct MemoryCharge {
    byte_count: usize,
    since: Instant,
}

impl MemoryCharge {
    pub fn new(now: Instant) -> Self {
        Self {
            byte_count: 0,
            since: now,
        }
    }

    /// Returns the byte-seconds held. A healthy connection holds its bytes for milliseconds.
    pub fn compute_cost(&self, now: Instant) -> u64 {
        self.byte_count as u64 * (1 + (now - self.since).as_secs())
    }
}

/// One worker's view of the budget.
#[derive(Default)]
pub(super) struct MemoryBudget {
    own_bytes: usize,
    /// Each worker holds one reference.
    shared: Arc<SharedBudget>,
}

#[derive(Default)]
struct SharedBudget {
    limit: AtomicUsize,
    total_bytes: AtomicUsize,
    broadcast_limit: AtomicUsize,
    broadcast_bytes: Arc<AtomicUsize>,
}

impl MemoryBudget {
    /// Returns the view of another worker.
    pub fn create_sibling(&self) -> Self {
        Self {
            own_bytes: 0,
            shared: Arc::clone(&self.shared),
        }
    }

    pub fn set_limit(&self, limit: usize, broadcast_limit: usize) {
        self.shared.limit.store(limit, Relaxed);
        self.shared.broadcast_limit.store(broadcast_limit, Relaxed);
    }

    pub fn clone_broadcast_total(&self) -> Arc<AtomicUsize> {
        Arc::clone(&self.shared.broadcast_bytes)
    }

    pub fn has_excess_broadcasts(&self) -> bool {
        self.shared.broadcast_bytes.load(Relaxed) > self.shared.broadcast_limit.load(Relaxed)
    }

    /// Records that the connection of `charge` now holds `held_bytes`.
    pub fn update_charge(&mut self, charge: &mut MemoryCharge, held_bytes: usize) {
        let byte_count = held_bytes.saturating_sub(UNCHARGED_BYTES_PER_CONNECTION);
        if byte_count == charge.byte_count {
            return;
        }
        if charge.byte_count == 0 {
            charge.since = Instant::now();
        }
        let change = byte_count.wrapping_sub(charge.byte_count);
        self.own_bytes = self.own_bytes.wrapping_add(change);
        self.shared.total_bytes.fetch_add(change, Relaxed);
        charge.byte_count = byte_count;
    }

    pub fn get_total_bytes(&self) -> usize {
        self.shared.total_bytes.load(Relaxed)
    }

    /// Returns whether the total exceeds `percent` of the limit, and this worker its equal share.
    pub fn is_above(&self, percent: usize) -> bool {
        let threshold = self.shared.limit.load(Relaxed) / 100 * percent;
        self.get_total_bytes() > threshold
            && self.own_bytes > threshold / Arc::strong_count(&self.shared)
    }
}
