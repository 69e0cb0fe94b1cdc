//! A publish-only RTMP server.

mod chunk;
mod connection;
mod session;

use std::collections::VecDeque;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::source::Admission;
use connection::Connection;
pub use session::{Session, SessionError, SessionEvent};

/// Connections that have not presented the stream key yet. Past it the oldest is closed, so idle
/// sockets cannot lock the encoder out.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 16;
/// Encoders present the stream key within a few round trips.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Prevents a busy loop while `accept` fails, such as at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Admits the encoders that connect to `listener`, until the server stops.
pub(crate) async fn serve_rtmp(listener: TcpListener, admission: Admission) {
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
                tracing::warn!(%error, "cannot accept an RTMP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|handle| !handle.is_finished());
        if handshakes.len() >= MAX_UNAUTHENTICATED_CONNECTIONS {
            handshakes.drain(..1).for_each(|oldest| oldest.abort());
        }
        let admission = admission.clone();
        let task = tokio::spawn(async move {
            // Only a socket that is already closed fails, and its first read says why.
            let _ = socket.set_nodelay(true);
            let mut connection = Connection::new(socket, &admission.stream_key);
            match timeout(AUTHENTICATION_TIMEOUT, connection.wait_for_publish()).await {
                Ok(Ok(true)) => drop(
                    admission
                        .encoders
                        .send((address, Box::new(connection)))
                        .await,
                ),
                Ok(Ok(false)) | Err(_) => {}
                Ok(Err(error)) => {
                    let reason = error.to_string();
                    admission.report_refusal(address, error);
                    connection.wait_for_close(Some(reason)).await;
                }
            }
        });
        handshakes.push_back(task.abort_handle());
    }
    handshakes.iter().for_each(AbortHandle::abort);
}
