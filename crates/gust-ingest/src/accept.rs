//! Accepts TCP connections from clients that have not presented the stream key yet.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::source::Admission;

/// Past it the oldest is closed, so idle sockets cannot lock the encoder out.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 16;
/// Encoders present the stream key within a few round trips.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Prevents a busy loop while `accept` fails, such as at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs `authenticate` in a task for each connection, until the server stops.
pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    admission: &Admission,
    authenticate: impl Fn(TcpStream, SocketAddr) -> F,
) {
    // Oldest first.
    let mut handshakes = VecDeque::<AbortHandle>::new();
    loop {
        let accepted = tokio::select! {
            () = admission.encoders.closed() => break,
            accepted = listener.accept() => accepted,
        };
        let (socket, address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an encoder's connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|handle| !handle.is_finished());
        if handshakes.len() >= MAX_UNAUTHENTICATED_CONNECTIONS {
            handshakes.drain(..1).for_each(|oldest| oldest.abort());
        }
        // Only a socket that is already closed fails, and its first read says why.
        let _ = socket.set_nodelay(true);
        let task = tokio::spawn(timeout(
            AUTHENTICATION_TIMEOUT,
            gust_platform::catch_future_panic(authenticate(socket, address)),
        ));
        handshakes.push_back(task.abort_handle());
    }
    handshakes.iter().for_each(AbortHandle::abort);
}
