//! Runs a server without I/O on a UDP socket.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::Notify;

use crate::source::Admission;

/// Holds a keyframe's burst. The system may grant less, and retransmission then covers an overflow.
const RECEIVE_BUFFER_SIZE: usize = 8 << 20;
/// The system may join the datagrams of one sender in a read.
const READ_BUFFER_SIZE: usize = 64 << 10;
const MAX_DATAGRAM_SIZE: usize = 2048;
/// Past this many peers, the local addresses that they have reached are forgotten until their next datagrams.
const MAX_PEER_COUNT: usize = 4096;
/// Datagrams that are read before the replies are sent.
const MAX_BATCH_COUNT: usize = 64;
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub type Datagram = (SocketAddr, Vec<u8>);

pub trait DatagramServer {
    fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8], now: Instant);

    /// Does what is due, appends the datagrams to send, and returns when to call it again: `None` without a session.
    fn poll_sessions(&mut self, output: &mut Vec<Datagram>, now: Instant) -> Option<Instant>;
}

/// Replies to each peer from the address that the peer has reached. On a wildcard the system would choose one by its
/// routes, and an encoder ignores replies from any other.
struct ReplySocket {
    socket: UdpSocket,
    state: UdpSocketState,
    local_addresses: HashMap<SocketAddr, Option<IpAddr>>,
}

impl ReplySocket {
    fn new(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        let _ = state.set_recv_buffer_size((&socket).into(), RECEIVE_BUFFER_SIZE);
        Ok(Self {
            socket,
            state,
            local_addresses: HashMap::new(),
        })
    }

    fn try_receive(&mut self, buffer: &mut [u8]) -> io::Result<RecvMeta> {
        let (mut buffers, mut metadata) = ([IoSliceMut::new(buffer)], [RecvMeta::default()]);
        self.socket.try_io(Interest::READABLE, || {
            (self.state).recv((&self.socket).into(), &mut buffers, &mut metadata)
        })?;
        if self.local_addresses.len() == MAX_PEER_COUNT {
            self.local_addresses.clear();
        }
        let [metadata] = metadata;
        self.local_addresses.insert(metadata.addr, metadata.dst_ip);
        Ok(metadata)
    }

    async fn send_reply(&self, contents: &[u8], destination: SocketAddr) -> io::Result<()> {
        let transmit = Transmit {
            destination,
            ecn: None,
            contents,
            segment_size: None,
            src_ip: self.local_addresses.get(&destination).copied().flatten(),
        };
        let send_datagram = || self.state.try_send((&self.socket).into(), &transmit);
        self.socket
            .async_io(Interest::WRITABLE, send_datagram)
            .await
    }
}

/// A panic in another task leaves at most one session inconsistent.
pub fn lock_server<S>(server: &Mutex<S>) -> MutexGuard<'_, S> {
    server.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs until the ingest server has stopped and the last session has ended. `waker` makes it poll the sessions.
pub async fn serve_datagrams(
    socket: UdpSocket,
    server: &Mutex<impl DatagramServer>,
    waker: Arc<Notify>,
    admission: Admission,
) {
    let mut socket = match ReplySocket::new(socket) {
        Ok(socket) => socket,
        Err(error) => return tracing::error!(%error, "cannot set up the encoder's UDP socket"),
    };
    let (mut buffer, mut output) = (vec![0; READ_BUFFER_SIZE], Vec::new());
    let timer = tokio::time::sleep(IDLE_INTERVAL);
    tokio::pin!(timer);
    loop {
        tokio::select! {
            _ = socket.socket.readable() => {}
            () = waker.notified() => {}
            () = &mut timer => {}
        }
        // Waiting datagrams go first, so that a pause of this process does not look like the encoder's silence.
        for _ in 0..MAX_BATCH_COUNT {
            // An error other than an empty socket reports the ICMP reply to an earlier datagram.
            let Ok(metadata) = socket.try_receive(&mut buffer) else {
                break;
            };
            for bytes in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                let bytes = &bytes[..bytes.len().min(MAX_DATAGRAM_SIZE)];
                // Anyone can send one, so a panic in a protocol's library must not end the listener.
                let _ = gust_platform::catch_panic(|| {
                    lock_server(server).handle_datagram(metadata.addr, bytes, Instant::now())
                });
            }
        }
        let deadline = lock_server(server).poll_sessions(&mut output, Instant::now());
        for (destination, bytes) in output.drain(..) {
            // Both protocols repeat what is lost.
            let _ = socket.send_reply(&bytes, destination).await;
        }
        if deadline.is_none() && admission.encoders.is_closed() {
            return;
        }
        timer.as_mut().reset(
            deadline
                .unwrap_or_else(|| Instant::now() + IDLE_INTERVAL)
                .into(),
        );
        // `readable` never yields to other tasks while datagrams keep arriving.
        tokio::task::coop::consume_budget().await;
    }
}
