//! A publish-only RTMP server, with or without TLS.

mod chunk;
mod connection;
mod session;
mod tls;

use std::io::ErrorKind;
use std::net::SocketAddr;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite};
use tokio::net::TcpListener;

use crate::accept::accept_connections;
use crate::event::ConnectionError;
use crate::source::Admission;
use connection::Connection;
pub use session::{Session, SessionError, SessionEvent};
pub use tls::{TlsIdentity, TlsIdentityError};

/// Admits the encoders that connect to `listener`, until the server stops.
pub(crate) async fn serve_rtmp(listener: TcpListener, admission: Admission) {
    accept_connections(listener, &admission, |socket, address| {
        admit_encoder(socket, address, admission.clone())
    })
    .await;
}

/// The same over TLS.
pub(crate) async fn serve_rtmps(
    listener: TcpListener,
    identity: TlsIdentity,
    admission: Admission,
) {
    accept_connections(listener, &admission, |socket, address| {
        let (handshake, admission) = (identity.0.accept(socket), admission.clone());
        async move {
            // A client that rejects the certificate may send no alert, and leave after the handshake.
            let accept_socket = async {
                let mut socket = handshake.await?;
                match socket.fill_buf().await? {
                    [] => Err(std::io::Error::from(ErrorKind::UnexpectedEof)),
                    _ => Ok(socket),
                }
            };
            match accept_socket.await {
                Ok(socket) => admit_encoder(socket, address, admission).await,
                Err(error) => {
                    let cause = if error.kind() == ErrorKind::InvalidData { error.to_string() } else { "the client left".into() };
                    let message = format!("the TLS handshake failed ({cause}); the encoder must use rtmps:// and trust the certificate");
                    admission.report_refusal(address, ConnectionError::from_protocol(message));
                }
            }
        }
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
