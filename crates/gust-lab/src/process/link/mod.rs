//! Emulates wide-area links in user space, below TLS, at the end that dials.
//!
//! Each direction of a connection is a [`Pipe`] that reads from one real stream and writes to the
//! other when the emulated network would have delivered the bytes.

mod pipe;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use gust_check::{MILLISECOND, RelayIndex, SECOND, Time};
use gust_net::{ByteStream, Dialer, connect_stream};
use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio_util::io::{InspectReader, InspectWriter};

use self::pipe::Pipe;
use super::clock::HarnessClock;
use super::hosts::Layout;
use super::protocol::get_fault;
use crate::director::Action;
use crate::simulator::topology::{HostId, Reachability, Topology};
use crate::workload::{Party, Plan};

/// The most that a pipe reads at once.
const MAX_CHUNK_BYTES: usize = 64 * 1024;
/// Linux's initial timeouts for data and for a SYN. Each retransmission doubles them.
const RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
const SYN_TIMEOUT: Time = SECOND;
/// Loopback would otherwise grow the receive buffer to megabytes and hide back-pressure.
const RECEIVE_BUFFER_BYTES: usize = 128 * 1024;

/// One process's view of the emulated network.
pub struct Network {
    pub clock: HarnessClock,
    seed: u64,
    emulates_links: bool,
    topology: RwLock<Topology>,
    relays: FxHashMap<String, RelayIndex>,
}

/// A party's link, which all its connections share.
struct Endpoint {
    network: Arc<Network>,
    host: HostId,
    /// Until when the link is busy sending, and receiving.
    busy_times: [AtomicI64; 2],
    pipe_count: AtomicU64,
}

/// Creates connected sockets through one listener. With a listener for each connection, 200
/// relays on one machine exhaust the ephemeral ports.
#[derive(Default)]
struct Loopback {
    listener: Option<TcpListener>,
}

impl Network {
    pub fn new(plan: &Arc<Plan>, layout: &Layout, clock: HarnessClock) -> Arc<Self> {
        Arc::new(Self {
            clock,
            seed: plan.scenario.seed,
            emulates_links: layout.emulates_links,
            topology: RwLock::new(Topology::new(plan.clone())),
            relays: layout.relay_addresses.iter().cloned().zip(0..).collect(),
        })
    }

    pub fn apply_action(&self, action: &Action) {
        let mut topology = self.topology.write().expect("no writer panics");
        if let Some((event, fault, is_starting)) = get_fault(action) {
            topology.set_fault(event, is_starting.then(|| fault.clone()));
        } else if let Action::Spawn { party, site, .. } = *action {
            let host = topology.get_host(party);
            topology.add_host(host, site);
        }
    }

    /// Returns the dialer of a client, which adds the bytes that it transfers to `byte_count`.
    pub fn create_client_dialer(
        self: &Arc<Self>,
        party: Party,
        byte_count: Arc<AtomicU64>,
    ) -> Dialer<Box<dyn ByteStream>> {
        let endpoint = self.create_endpoint(party);
        let count_bytes = move |bytes: &[u8]| _ = byte_count.fetch_add(bytes.len() as u64, Relaxed);
        Arc::new(move |address| {
            let (endpoint, count_bytes) = (endpoint.clone(), count_bytes.clone());
            Box::pin(async move {
                let (relay, remote) = endpoint.connect_relay(address).await?;
                let stream: Box<dyn ByteStream> = if endpoint.network.emulates_links {
                    let (near_end, far_end) = tokio::io::duplex(MAX_CHUNK_BYTES);
                    tokio::spawn(endpoint.transfer_bytes(Some(relay), far_end, remote));
                    Box::new(near_end)
                } else {
                    Box::new(remote)
                };
                Ok(Box::new(InspectReader::new(
                    InspectWriter::new(stream, count_bytes.clone()),
                    count_bytes,
                )) as _)
            })
        })
    }

    /// Returns the dialer of a relay, whose server needs a real socket.
    pub fn create_relay_dialer(self: &Arc<Self>, party: Party) -> Dialer<TcpStream> {
        let endpoint = self.create_endpoint(party);
        let loopback = Arc::new(Mutex::new(Loopback::default()));
        Arc::new(move |address| {
            let (endpoint, loopback) = (endpoint.clone(), loopback.clone());
            Box::pin(async move {
                let (relay, remote) = endpoint.connect_relay(address).await?;
                if !endpoint.network.emulates_links {
                    return Ok(remote);
                }
                let (near_end, far_end) = loopback.lock().await.connect_pair().await?;
                tokio::spawn(endpoint.transfer_bytes(
                    Some(relay),
                    configure_socket(far_end)?,
                    remote,
                ));
                Ok(near_end)
            })
        })
    }

    /// Listens on `public_address` and passes every connection through the link of `party`.
    /// Returns the address on which the relay must listen instead.
    pub async fn start_proxy(
        self: &Arc<Self>,
        party: Party,
        public_address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let (endpoint, listener) = (
            self.create_endpoint(party),
            TcpListener::bind(public_address).await?,
        );
        let reserved_port = super::reserve_port()?;
        let private_address = reserved_port.local_addr()?;
        tokio::spawn(async move {
            let _reserved_port = reserved_port;
            while let Ok((remote, _)) = listener
                .accept()
                .await
                .inspect_err(|error| tracing::error!(%error, "the link proxy failed"))
            {
                let endpoint = endpoint.clone();
                tokio::spawn(async move {
                    let local = connect_stream(private_address.to_string()).await?;
                    endpoint
                        .transfer_bytes(None, configure_socket(local)?, configure_socket(remote)?)
                        .await;
                    io::Result::Ok(())
                });
            }
        });
        Ok(private_address)
    }

    fn create_endpoint(self: &Arc<Self>, party: Party) -> Arc<Endpoint> {
        Arc::new(Endpoint {
            network: self.clone(),
            host: self.read_topology().get_host(party),
            busy_times: [Time::MIN; 2].map(AtomicI64::new),
            pipe_count: AtomicU64::new(0),
        })
    }

    fn read_topology(&self) -> RwLockReadGuard<'_, Topology> {
        self.topology.read().expect("no writer panics")
    }

    /// Retries with exponential backoff from `timeout` until `is_blocked` returns false.
    async fn wait_until_open(&self, mut timeout: Time, is_blocked: impl Fn() -> bool) {
        while is_blocked() {
            self.clock
                .sleep_until(self.clock.read_time() + timeout)
                .await;
            timeout *= 2;
        }
    }
}

impl Loopback {
    async fn connect_pair(&mut self) -> io::Result<(TcpStream, TcpStream)> {
        let listener = match &mut self.listener {
            Some(listener) => listener,
            empty => empty.insert(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?),
        };
        let near_end = connect_stream(listener.local_addr()?.to_string()).await?;
        // A cancelled dial leaves its connection in the backlog.
        loop {
            let (far_end, address) = listener.accept().await?;
            if address == near_end.local_addr()? {
                return Ok((near_end, far_end));
            }
        }
    }
}

fn configure_socket(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&stream, RECEIVE_BUFFER_BYTES)?;
    Ok(stream)
}

impl Endpoint {
    /// Connects to one of the run's own relays, after the emulated TCP handshake.
    async fn connect_relay(&self, address: String) -> io::Result<(HostId, TcpStream)> {
        let network = &self.network;
        let relay = *network
            .relays
            .get(&address)
            .ok_or(io::ErrorKind::HostUnreachable)?;
        if !network.emulates_links {
            return Ok((relay, connect_stream(address).await?));
        }
        let get_paths = || {
            [(self.host, relay), (relay, self.host)]
                .map(|(from, to)| network.read_topology().get_path(from, to))
        };
        network
            .wait_until_open(SYN_TIMEOUT, || {
                get_paths()
                    .iter()
                    .any(|path| path.reachability == Reachability::Blocked)
            })
            .await;
        network
            .clock
            .sleep_until(
                network.clock.read_time() + get_paths().iter().map(|path| path.delay).sum::<Time>(),
            )
            .await;
        Ok((relay, configure_socket(connect_stream(address).await?)?))
    }

    /// Emulates a connection until both directions have ended. Without a `peer`, only this
    /// endpoint's capacity applies.
    async fn transfer_bytes(
        self: Arc<Self>,
        peer: Option<HostId>,
        local: impl ByteStream,
        mut remote: TcpStream,
    ) {
        let ((local_reader, local_writer), (remote_reader, remote_writer)) =
            (tokio::io::split(local), remote.split());
        // An error means that one end is closed, which the other pipe then reads and passes on.
        let _ = tokio::join!(
            Pipe::new(&self, peer, false).run_to_end(local_reader, remote_writer),
            Pipe::new(&self, peer, true).run_to_end(remote_reader, local_writer),
        );
    }
}
