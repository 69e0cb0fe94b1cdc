//! WebTransport, by which browsers reach a relay that has no certificate from a web authority.
//!
//! A session becomes a stream of the server's workers, so every limit and queue of TCP applies to it. Only the
//! packets are handled on other threads. See `journal/webtransport.md`.

mod certificate;
mod congestion;
mod reachability;
mod readiness;
mod send_window;
mod session;
mod stun;
mod threads;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use gust_log::SecretKey;
use gust_transport::{Clock, tls};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_proto::HashedConnectionIdGenerator;
use rustls::server::NoClientAuth;
use socket2::{Domain, Socket, Type};
use wtransport::quinn::crypto::rustls::QuicServerConfig;
use wtransport::quinn::{
    self, Endpoint, EndpointConfig, Runtime, TokioRuntime, TransportConfig, VarInt,
};

pub use certificate::{build_webtransport_certificate, derive_webtransport_key};
pub use reachability::UdpReachability;
pub(super) use reachability::send_probe;
pub(super) use session::SessionStream;

use certificate::{CertificateKey, CertificateResolver, derive_secret};
use congestion::BoundedBbrFactory;
use reachability::ObservedSocket;
use readiness::Readiness;
use session::{Attempt, SessionContext};
use stun::StunResponder;
use threads::QuicThreads;

/// Handshakes with unproven source addresses, beyond which a client must repeat its first packet with a token.
/// Forged packets thus cannot use up the connections of the server or of another address.
const MAX_UNVALIDATED_COUNT: usize = 32;
/// First packets that wait for the main loop or for their handshake. Further ones are dropped.
const MAX_WAITING_COUNT: usize = 2048;
/// Limit on the further packets of one such client.
const MAX_WAITING_BYTES: u64 = 8 << 10;
/// Unread input of a session. A browser sends only requests.
const RECEIVE_WINDOW_BYTES: u32 = 16 << 10;
/// Below the 30 s after which browsers, and common NATs, forget an idle UDP flow.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT_MS: u32 = 60_000;
/// One socket queues for all sessions. The kernel clamps this to `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// A bound UDP socket that accepts sessions.
pub(super) struct SessionListener {
    endpoint: Endpoint,
    next_attempt: BoxFuture<'static, Option<quinn::Incoming>>,
    readiness: Readiness,
    reachability: UdpReachability,
    /// Each handshake with an unproven source address holds one reference.
    unvalidated_permit: Arc<()>,
    context: Arc<SessionContext>,
}

impl SessionListener {
    pub fn bind(
        address: SocketAddr,
        relay_key: &SecretKey,
        clock: Arc<dyn Clock>,
        core_count: usize,
    ) -> io::Result<Self> {
        let socket = bind_socket(address)?;
        let threads = QuicThreads::start(core_count.max(1))?;
        let runtime = threads.assign_runtime();
        let _runtime_guard = runtime.enter();
        let reachability = UdpReachability::default();
        let socket = ObservedSocket {
            socket: TokioRuntime.wrap_udp_socket(socket)?,
            reachability: reachability.clone(),
            stun_responder: StunResponder::new(),
        };
        let endpoint = Endpoint::new_with_abstract_socket(
            build_endpoint_config(relay_key),
            Some(build_server_config(relay_key, clock)?),
            Arc::new(socket),
            Arc::new(TokioRuntime),
        )?;
        Ok(Self {
            next_attempt: wait_for_attempt(endpoint.clone()).boxed(),
            endpoint,
            readiness: Readiness::new()?,
            reachability,
            unvalidated_permit: Arc::default(),
            context: SessionContext::new(threads),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.endpoint.local_addr()
    }

    pub fn reachability(&self) -> &UdpReachability {
        &self.reachability
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let mut source = SourceFd(&self.readiness.get_descriptor());
        registry.register(&mut source, token, Interest::READABLE)
    }

    /// Returns the next client, like `accept` on TCP. One that must prove its address counts as aborted.
    pub fn accept_stream(&mut self) -> io::Result<(SessionStream, SocketAddr)> {
        let context = &mut self.readiness.create_context();
        let Poll::Ready(incoming) = self.next_attempt.poll_unpin(context) else {
            return Err(io::ErrorKind::WouldBlock.into());
        };
        self.next_attempt = wait_for_attempt(self.endpoint.clone()).boxed();
        let incoming = incoming.ok_or_else(|| io::Error::other("the UDP socket has failed"))?;
        let is_validated = incoming.remote_address_validated();
        if !is_validated && Arc::strong_count(&self.unvalidated_permit) > MAX_UNVALIDATED_COUNT {
            // It fails only for a validated address.
            let _ = incoming.retry();
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let address = incoming.remote_address();
        let attempt = Attempt {
            incoming,
            unvalidated_permit: (!is_validated).then(|| Arc::clone(&self.unvalidated_permit)),
        };
        Ok((
            SessionStream::new(attempt, Arc::clone(&self.context))?,
            address,
        ))
    }

    /// Returns the number of streams that exist.
    pub fn count_sessions(&self) -> usize {
        Arc::strong_count(&self.context) - 1
    }

    /// Returns the server's CPU load, of which its other threads cause `other_share`, after `elapsed` time.
    pub fn update_cpu_load(&self, elapsed: Duration, other_share: f64) -> f64 {
        self.context.threads.update_cpu_load(elapsed, other_share)
    }
}

async fn wait_for_attempt(endpoint: Endpoint) -> Option<quinn::Incoming> {
    endpoint.accept().await
}

fn bind_socket(address: SocketAddr) -> io::Result<std::net::UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The keys outlast the process, so that a restarted relay resets its earlier sessions as TCP would.
fn build_endpoint_config(relay_key: &SecretKey) -> EndpointConfig {
    use aws_lc_rs::hmac;
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &derive_secret(relay_key, "reset"));
    let id_key = u64::from_le_bytes(derive_secret(relay_key, "connection-id").as_chunks().0[0]);
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)));
    config
}

fn build_server_config(
    relay_key: &SecretKey,
    clock: Arc<dyn Clock>,
) -> io::Result<quinn::ServerConfig> {
    let key = CertificateKey::derive(relay_key);
    let certificates = Arc::new(CertificateResolver { key, clock });
    let tls = tls::build_server_config(certificates, Arc::new(NoClientAuth), &[b"h3"]);
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let mut transport = TransportConfig::default();
    transport
        .congestion_controller_factory(Arc::new(BoundedBbrFactory))
        // The request and the session's stream.
        .max_concurrent_bidi_streams(VarInt::from_u32(2))
        // Three of HTTP/3, and one of a reserved type that a browser may open.
        .max_concurrent_uni_streams(VarInt::from_u32(4))
        .receive_window(RECEIVE_WINDOW_BYTES.into())
        .stream_receive_window(RECEIVE_WINDOW_BYTES.into())
        // Browsers require datagram support, which no session uses.
        .datagram_receive_buffer_size(Some(1200))
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()));
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(tls));
    config
        .transport_config(Arc::new(transport))
        .max_incoming(MAX_WAITING_COUNT)
        .incoming_buffer_size(MAX_WAITING_BYTES);
    Ok(config)
}
