//! Counters of the transport layer.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type CounterByReason = Family<[(&'static str, &'static str); 1], Counter>;

/// A server's transport counters. Clones share their values.
#[derive(Clone, Debug, Default)]
pub struct TransportMetrics {
    /// Bytes written to sockets, TLS overhead included.
    pub sent_bytes: Counter,
    /// Bytes read from sockets, TLS overhead included.
    pub received_bytes: Counter,
    /// `write` system calls.
    pub writes: Counter,
    /// Messages passed to the node.
    pub received_messages: Counter,
    /// Open connections, in both directions.
    pub connections: Gauge,
    /// Completed handshakes, in both directions.
    pub handshakes: Counter,
    /// Times that queued media was dropped because a peer read too slowly.
    pub overflows: Counter,
    pub(super) closed_connections: CounterByReason,
    pub(super) refused_connections: CounterByReason,
}

impl TransportMetrics {
    /// Adds every counter to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        let metrics = self.clone();
        registry.register("sent_bytes", "Bytes written to sockets", metrics.sent_bytes);
        registry.register(
            "received_bytes",
            "Bytes read from sockets",
            metrics.received_bytes,
        );
        registry.register("writes", "Socket write calls", metrics.writes);
        registry.register(
            "received_messages",
            "Messages received",
            metrics.received_messages,
        );
        registry.register("connections", "Open connections", metrics.connections);
        registry.register("handshakes", "Completed handshakes", metrics.handshakes);
        registry.register(
            "overflows",
            "Send queues dropped for slow peers",
            metrics.overflows,
        );
        registry.register(
            "closed_connections",
            "Connections ended",
            metrics.closed_connections,
        );
        registry.register(
            "refused_connections",
            "Connections over a cap",
            metrics.refused_connections,
        );
    }
}
