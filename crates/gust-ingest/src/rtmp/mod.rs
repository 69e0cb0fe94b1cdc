//! A publish-only RTMP server.

mod chunk;
mod connection;
mod session;

use std::net::SocketAddr;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;

use crate::accept::accept_connections;
use crate::source::Admission;
use connection::Connection;
pub use session::{Session, SessionError, SessionEvent};

/// Admits the encoders that connect to `listener`, until the server stops.
pub(crate) async fn serve_rtmp(listener: TcpListener, admission: Admission) {
    accept_connections(listener, &admission, |socket, address| {
        admit_encoder(socket, address, admission.clone())
    })
    .await;
}

async fn admit_encoder(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    address: SocketAddr,
    admission: Admission,
) {
    let mut connection = Connection::new(socket, &admission.stream_key);
    match connection.wait_for_publish().await {
        Ok(true) => drop(
            admission
                .encoders
                .send((address, Box::new(connection)))
                .await,
        ),
        Ok(false) => {}
        Err(error) => {
            let reason = error.to_string();
            admission.report_refusal(address, error);
            connection.wait_for_close(Some(reason)).await;
        }
    }
}
