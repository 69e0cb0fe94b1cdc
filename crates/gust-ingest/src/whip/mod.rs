//! A WHIP endpoint (RFC 9725) for H.264 and Opus: one HTTP request sets up a WebRTC session.

mod clock;
mod http;
mod offer;
mod session;
mod sessions;
mod stun;

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};

use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::Notify;

use crate::datagram::serve_datagrams;
use crate::source::Admission;
pub use http::WHIP_PATH;
use sessions::Sessions;

/// Admits the encoders that post an offer to `listener` and connect to `socket`, until the server stops.
pub(crate) async fn serve_whip(listener: TcpListener, socket: UdpSocket, admission: Admission) {
    let bound_address = (socket.local_addr()).unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
    let waker = Arc::new(Notify::new());
    let sessions = Arc::new(Mutex::new(Sessions::new(admission.clone(), waker.clone())));
    tokio::join!(
        http::serve_http(listener, bound_address, sessions.clone(), admission.clone()),
        serve_datagrams(socket, &sessions, waker, admission),
    );
}
