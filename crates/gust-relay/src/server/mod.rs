//! A multi-core server for any [`Node`].
//!
//! ```text
//!  listeners ─▶ main loop: the node, and the first connections ◀─ ServerHandle (disk, admin)
//!                  │ commands        ▲ events
//!                  ▼                 │
//!               worker threads: TLS, framing and send queues of all other connections
//! ```
//!
//! The node runs on one thread and never waits for I/O. A broadcast is encoded once, and every
//! worker encrypts it from the same buffer. A lightly loaded server starts no worker thread. Each
//! thread divides its time by [`crate::schedule`].

mod acceptor;
mod address_limit;
mod cpu_load;
mod entry;
mod excess;
mod handshake_queue;
mod listen_backlog;
mod main_loop;
mod memory_budget;
mod metrics;
mod pool;
mod rate_limit;
mod record_readers;
mod run_queues;
mod stream;
mod uplink_meter;
mod webtransport;
mod worker;

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use gust_log::{RelayId, SecretKey};
use gust_wire::{Message, Node, Now};
use mio::Waker;
use tokio::sync::oneshot;

pub use acceptor::Listener;
pub(crate) use memory_budget::UNCHARGED_BYTES_PER_CONNECTION;
pub use metrics::{Counter, CounterByReason, CounterByType, TransportMetrics};
pub use webtransport::{UdpReachability, build_webtransport_certificate, derive_webtransport_key};

use gust_transport::socket;
use gust_transport::{Clock, Dialer, SystemClock};
use main_loop::{MainLoop, Request};

/// Five connections for each viewer of a 40 Gbit/s relay.
pub(crate) const DEFAULT_MAX_CONNECTIONS: usize = 100_000;
/// A carrier-grade NAT puts hundreds of subscribers behind one address.
pub(crate) const DEFAULT_MAX_PER_ADDRESS: usize = 256;

/// A [`Node`] that a [`Server`] runs.
pub trait ServedNode: Node + Send + 'static {
    /// Returns whether the network's authority has certified `peer`. Only then does its connection
    /// get a relay's message rate and scheduling: anyone can make a key.
    fn is_certified_relay(&self, peer: RelayId) -> bool;

    /// Returns whether a connection serves others, and so never gives way at the connection limit.
    fn is_protected(&self, _connection: gust_wire::ConnectionId) -> bool {
        false
    }

    /// Reports the source address of a connection that was just accepted, and has authenticated a key.
    fn record_peer_address(&mut self, _connection: gust_wire::ConnectionId, _ip: std::net::IpAddr) {
    }

    /// Returns the connections a second to accept from clients without priority, if there is a limit.
    fn get_client_rate(&self) -> Option<u64> {
        None
    }

    /// Returns the revocation and proof of the channel whose ID starts with `prefix`, for a client that is refused.
    fn list_refusal_records(&self, _prefix: &[u8]) -> Vec<gust_log::ControlRecord> {
        Vec::new()
    }

    /// Reports the server's load. It is called before each batch of input.
    fn handle_load(&mut self, now: Now, load: ServerLoad);
}

/// How busy a server is.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerLoad {
    /// The share of the available CPU time that control records and live delivery take.
    pub cpu_percent: u8,
    /// How long the oldest input of those classes, or a timer that is due, has waited.
    pub input_delay: Duration,
    /// The bytes a second that the uplink carries, if it has lately been full.
    pub uplink_limit: Option<u64>,
}

/// A server's limits and environment.
#[derive(Clone)]
pub struct ServerOptions {
    /// The time passed to the node.
    pub clock: Arc<dyn Clock>,
    /// Opens outgoing connections.
    pub dialer: Dialer<tokio::net::TcpStream>,
    /// Returns bytes to broadcast in place of a message's frame. Test doubles send invalid frames with it.
    pub broadcast_encoder: fn(&Message) -> Option<Vec<u8>>,
    /// Cores to use. With 1, everything runs on the node's thread.
    pub core_count: usize,
    /// Connections that each thread then holds before another thread starts.
    pub connections_per_thread: usize,
    /// The node's thread keeps every connection until it has once had work pending for this long.
    /// Waking another thread costs more than a few writes.
    pub max_local_backlog: Duration,
    /// The initial limits.
    pub limits: ServerLimits,
}

/// The limits that can change while a server runs.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// Open connections beyond which incoming ones are refused as busy.
    pub max_connections: usize,
    /// The same, for one IPv4 address or IPv6 /64. Loopback is exempt.
    pub max_connections_per_address: usize,
    /// The same, for WebTransport sessions, which take more memory.
    pub max_sessions: usize,
    /// Cap on partial frames and unshared output, over all connections. Past it, those that have
    /// held the most for longest are closed.
    pub max_buffered_bytes: usize,
    /// Threshold on the queued broadcasts, each counted once. Past it, viewers that fall behind lose
    /// their queued media sooner.
    pub max_broadcast_bytes: usize,
    /// Cap on the messages that have been read and wait for the node. Past it, reading pauses.
    pub max_input_bytes: usize,
    /// Cap on the bytes sent per second, served in priority order.
    pub egress_bytes_per_second: Option<u64>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            clock: Arc::new(SystemClock),
            dialer: Arc::new(|address| Box::pin(socket::connect_stream(address))),
            broadcast_encoder: |_| None,
            core_count: thread::available_parallelism().map_or(1, usize::from),
            // Writing a part to this many viewers takes about 5 ms.
            connections_per_thread: 256,
            max_local_backlog: Duration::from_millis(25),
            limits: ServerLimits::default(),
        }
    }
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            max_connections: DEFAULT_MAX_CONNECTIONS,
            max_connections_per_address: DEFAULT_MAX_PER_ADDRESS,
            max_sessions: DEFAULT_MAX_CONNECTIONS,
            max_buffered_bytes: 256 << 20,
            max_broadcast_bytes: 256 << 20,
            max_input_bytes: crate::schedule::MAX_INPUT_BYTES,
            egress_bytes_per_second: None,
        }
    }
}

/// A running server. Dropping it closes every connection at once, as a crash would.
pub struct Server<N> {
    handle: ServerHandle<N>,
    exit: Option<oneshot::Receiver<io::Result<()>>>,
}

impl<N: ServedNode> Server<N> {
    /// Starts serving the node that `create_node` returns. `key` authenticates outgoing
    /// connections. Call this inside a tokio runtime, which resolves names and dials.
    pub fn start(
        key: &SecretKey,
        listeners: Vec<Listener>,
        options: ServerOptions,
        create_node: impl FnOnce(&ServerHandle<N>) -> N,
    ) -> io::Result<Self> {
        let metrics = TransportMetrics::default();
        let main_loop = MainLoop::new(key, listeners, options, metrics, create_node)?;
        let handle = main_loop.handle().clone();
        let (exit_sender, exit) = oneshot::channel();
        thread::Builder::new()
            .name("gust-main".into())
            .spawn(|| exit_sender.send(main_loop.run()))?;
        Ok(Self {
            handle,
            exit: Some(exit),
        })
    }
}

impl<N> Server<N> {
    /// The handle through which other threads reach the node.
    pub fn handle(&self) -> &ServerHandle<N> {
        &self.handle
    }

    /// The transport counters.
    pub fn metrics(&self) -> &TransportMetrics {
        self.handle.metrics()
    }

    /// Waits until the server's threads exit, which without [`Self::close`] means a failure.
    /// Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> io::Result<()> {
        let Some(exit) = &mut self.exit else {
            return Ok(());
        };
        let result = exit.await;
        self.exit = None;
        result.map_err(|_| io::Error::other("the server's main thread panicked"))?
    }

    /// Stops accepting, delivers what is queued (for at most 5 s), and drops the node.
    pub async fn close(mut self) -> io::Result<()> {
        self.handle.send_request(Request::Close);
        self.wait_for_exit().await
    }
}

impl<N> Drop for Server<N> {
    fn drop(&mut self) {
        self.handle.send_request(Request::Abort);
    }
}

/// Runs closures on the node's thread. They must not block.
pub struct ServerHandle<N> {
    requests: mpsc::Sender<Request<N>>,
    waker: Arc<Waker>,
    metrics: TransportMetrics,
}

impl<N> Clone for ServerHandle<N> {
    fn clone(&self) -> Self {
        Self {
            requests: self.requests.clone(),
            waker: Arc::clone(&self.waker),
            metrics: self.metrics.clone(),
        }
    }
}

impl<N> ServerHandle<N> {
    /// The transport counters.
    pub fn metrics(&self) -> &TransportMetrics {
        &self.metrics
    }

    /// Replaces the limits. Connections beyond a lowered limit on their number stay open.
    pub fn set_limits(&self, limits: ServerLimits) {
        self.send_request(Request::SetLimits(limits));
    }

    /// Queues `task` for the node. Tasks run in order; none runs after the server has stopped.
    pub fn submit_task(&self, task: impl FnOnce(&mut N, Now) + Send + 'static) {
        self.send_request(Request::Task(Box::new(task)));
    }

    /// Runs `query` on the node and returns its result, or `None` if the server has stopped.
    pub async fn query_node<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut N, Now) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.submit_task(|node, now| drop(sender.send(query(node, now))));
        receiver.await.ok()
    }

    fn send_request(&self, request: Request<N>) {
        if self.requests.send(request).is_ok()
            && let Err(error) = self.waker.wake()
        {
            tracing::error!(%error, "cannot wake the server's main thread");
        }
    }
}
