//! Runs a server without I/O on a UDP socket.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::net::UdpSocket;
use tokio::sync::Notify;

use crate::source::Admission;

/// Holds a keyframe's burst. The system may grant less, and retransmission then covers an overflow.
const RECEIVE_BUFFER_SIZE: usize = 8 << 20;
const MAX_DATAGRAM_SIZE: usize = 2048;
/// Datagrams that are read before the replies are sent.
const MAX_BATCH_COUNT: usize = 64;
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub type Datagram = (SocketAddr, Vec<u8>);

pub trait DatagramServer {
    fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8], now: Instant);

    /// Does what is due, appends the datagrams to send, and returns when to call it again: `None` without a session.
    fn poll_sessions(&mut self, output: &mut Vec<Datagram>, now: Instant) -> Option<Instant>;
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
    let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE);
    let (mut buffer, mut output) = ([0; MAX_DATAGRAM_SIZE], Vec::new());
    let timer = tokio::time::sleep(IDLE_INTERVAL);
    tokio::pin!(timer);
    loop {
        tokio::select! {
            _ = socket.readable() => {}
            () = waker.notified() => {}
            () = &mut timer => {}
        }
        // Waiting datagrams go first, so that a pause of this process does not look like the encoder's silence.
        for _ in 0..MAX_BATCH_COUNT {
            // An error other than an empty socket reports the ICMP reply to an earlier datagram.
            let Ok((length, source)) = socket.try_recv_from(&mut buffer) else {
                break;
            };
            // Anyone can send one, so a panic in a protocol's library must not end the listener.
            let _ = gust_platform::catch_panic(|| {
                lock_server(server).handle_datagram(source, &buffer[..length], Instant::now())
            });
        }
        let deadline = lock_server(server).poll_sessions(&mut output, Instant::now());
        for (destination, bytes) in output.drain(..) {
            // Both protocols repeat what is lost.
            let _ = socket.send_to(&bytes, destination).await;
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
