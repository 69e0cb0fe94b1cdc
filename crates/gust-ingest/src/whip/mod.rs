//! A WHIP endpoint (RFC 9725) for H.264 and Opus: one HTTP request sets up a WebRTC session.

mod clock;
mod http;
mod offer;
mod session;
mod sessions;

use std::sync::{Arc, Mutex};

use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::Notify;

use crate::datagram::serve_datagrams;
use crate::source::Admission;
pub use http::WHIP_PATH;
use sessions::Sessions;

/// Admits the encoders that post an offer to `listener` and connect to `socket`, until the server stops.
pub(crate) async fn serve_whip(listener: TcpListener, socket: UdpSocket, admission: Admission) {
    let media_port = socket.local_addr().map_or(0, |address| address.port());
    let waker = Arc::new(Notify::new());
    let sessions = Arc::new(Mutex::new(Sessions::new(admission.clone(), waker.clone())));
    tokio::join!(
        http::serve_http(listener, media_port, sessions.clone(), admission.clone()),
        serve_datagrams(socket, &sessions, waker, admission),
    );
}
