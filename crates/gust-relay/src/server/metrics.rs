//! Counters of the transport layer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use gust_wire::{Message, MessageCounts, MessageType};

use crate::schedule::CpuClass;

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
    pub received_messages: CounterByType,
    /// Messages queued for sending, once for each recipient.
    pub sent_messages: CounterByType,
    /// Received messages that were dropped because they were too old or their sender had left.
    pub expired_messages: Counter,
    /// Elapsed time of the threads' turns, indexed by [`CpuClass`].
    pub work_nanoseconds: [Counter; CpuClass::ALL.len()],
    /// How late the node was when it last ran, in milliseconds.
    pub input_delay_ms: Counter,
    /// Bytes charged to the connections' memory budget.
    pub buffered_bytes: Counter,
    /// Open connections, in both directions.
    pub connections: Counter,
    /// The WebTransport sessions among them.
    pub webtransport_sessions: Counter,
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

/// One count per message type.
#[derive(Clone, Debug)]
pub struct CounterByType(Arc<[AtomicU64]>);

impl Default for CounterByType {
    fn default() -> Self {
        Self(MessageType::list_all().map(|_| AtomicU64::new(0)).collect())
    }
}

impl CounterByType {
    /// Returns the counts.
    pub fn get(&self) -> MessageCounts {
        let mut counts = MessageCounts::default();
        for (message_type, count) in MessageType::list_all().zip(self.0.iter()) {
            counts.add_count(message_type, count.load(Relaxed));
        }
        counts
    }

    pub(super) fn add(&self, message: &Message, count: usize) {
        self.0[message.message_type().index()].fetch_add(count as u64, Relaxed);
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
