//! Counters of the transport layer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

/// A server's transport counters. Clones share their values.
#[derive(Clone, Debug, Default)]
pub struct TransportMetrics {
    /// Bytes written to sockets, TLS overhead included.
    pub sent_bytes: Counter,
    /// Bytes read from sockets, TLS overhead included.
    pub received_bytes: Counter,
    /// `write` system calls.
    pub writes: Counter,
    /// Messages received.
    pub received_messages: Counter,
    /// Open connections, in both directions.
    pub connections: Counter,
    /// Completed handshakes, in both directions.
    pub handshakes: Counter,
    /// The recent share of time that established connections took, from 0 to 100.
    pub cpu_load_percent: Counter,
    /// Times that queued media was dropped because a peer read too slowly.
    pub overflows: Counter,
    /// Connections that ended.
    pub closed_connections: CounterByReason,
    /// Incoming connections that were refused.
    pub refused_connections: CounterByReason,
}

/// A number that threads share.
#[derive(Clone, Debug, Default)]
pub struct Counter(Arc<AtomicU64>);

impl Counter {
    /// Returns the value.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(super) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub(super) fn set(&self, value: usize) {
        self.0.store(value as u64, Relaxed);
    }
}

/// One count per reason.
#[derive(Clone, Debug, Default)]
pub struct CounterByReason(Arc<Mutex<BTreeMap<&'static str, u64>>>);

impl CounterByReason {
    /// Returns the counts.
    pub fn get(&self) -> BTreeMap<&'static str, u64> {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    pub(super) fn increment(&self, reason: &'static str) {
        *self
            .0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(reason)
            .or_default() += 1;
    }
}
