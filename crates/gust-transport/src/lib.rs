//! Turns a TCP byte stream into messages: TLS, WebSocket, framing and priority queues.
//!
//! [`Connection`] performs no I/O itself, so the tokio [`Driver`] of a client and the relay's event loops
//! share it.

mod busy;
mod clock;
mod connection;
mod driver;
mod frame;
mod resolver;
mod send_queue;
pub mod socket;
pub mod tls;
pub mod virtual_host;
mod websocket;

use std::io;
use std::time::Duration;

use gust_log::RelayId;
use gust_wire::{CloseReason, MAX_FRAME_LENGTH, PROTOCOL_NAME};

pub use busy::format_busy_response;
pub use clock::{BootClock, Clock, SystemClock, read_boot_clock, read_monotonic_clock, sleep};
pub use connection::{Buffers, Connection};
pub use driver::{ConnectionFailure, Driver, DriverOptions};
pub use frame::OutgoingFrame;
pub use send_queue::PRIORITIES;
pub use send_queue::{PushOutcome, SendQueue};
pub use socket::{ByteStream, Dialer, connect_stream};
pub use websocket::WebSocketDecoder;

/// Limit on DNS resolution, the TCP handshake, the TLS handshake and the WebSocket upgrade
/// together. It allows three SYN retransmissions; nodes that need less set their own timers.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Limit on the time a closed connection spends delivering what was queued before the close.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The peer closed the connection.
    #[error("connection closed by the peer")]
    ClosedByPeer,
    /// The client closed the connection before the server had started its handshake.
    #[error("connection closed by the peer before the handshake")]
    Abandoned,
    /// The server refused the connection before the handshake.
    #[error("the relay is busy; retry after {retry_after:?}")]
    Busy {
        /// The delay that the server asked for.
        retry_after: Duration,
        /// The unverified revocation and proof that the client asked for.
        records: Vec<gust_log::ControlRecord>,
    },
    /// The server refused a client that had waited too long for its handshake.
    #[error("no CPU time for the handshake")]
    HandshakeBacklog,
    /// The server was at its connection limit, and the client claimed no priority.
    #[error("the server is at its connection limit")]
    ConnectionLimit,
    /// Name resolution or the socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The handshake, or the delivery of queued messages after a close, did not finish in time.
    #[error("connection timed out")]
    Timeout,
    /// The node gave up the dial before the name server had answered.
    #[error("the DNS lookup was not answered in time")]
    UnresolvedName,
    /// The TLS handshake or a record's authentication failed.
    #[error("TLS error: {0}")]
    Tls(#[source] rustls::Error),
    /// The two sides have no version of the wire protocol in common.
    #[error("the peer does not speak wire protocol {PROTOCOL_NAME}; upgrade the older side")]
    IncompatibleProtocol,
    /// The peer violated the TLS record protocol.
    #[error("invalid TLS record: {0}")]
    InvalidRecord(&'static str),
    /// The server proved a different key than the contact names.
    #[error("the server does not hold the key of relay {expected}")]
    WrongRelay {
        /// The relay that was dialled.
        expected: RelayId,
    },
    /// The peer violated the WebSocket protocol.
    #[error("WebSocket error: {0}")]
    WebSocket(&'static str),
    /// A frame was oversized or did not hold a message.
    #[error(transparent)]
    Frame(#[from] gust_wire::FrameError),
    /// The local node sent a message that no peer would accept.
    #[error("cannot send a frame of {0} bytes: the limit is {MAX_FRAME_LENGTH}")]
    OversizedMessage(usize),
    /// The peer reads too slowly for its control messages, which are never dropped.
    #[error("the control queue is full")]
    ControlQueueFull,
    /// The server's memory budget was spent, and this connection had held the most for longest.
    #[error("the server's memory budget is spent")]
    MemoryBudgetExceeded,
    /// The server was at its connection limit, and this peer's address had the most connections.
    #[error("the connection made room for an address that had fewer")]
    Displaced,
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol) => {
                Self::IncompatibleProtocol
            }
            error => Self::Tls(error),
        }
    }
}

impl TransportError {
    /// Logs the end of the connection with `peer`: a protocol violation as information, anything
    /// routine for debugging only.
    pub fn log_closure(&self, peer: &dyn std::fmt::Debug) {
        match self {
            Self::ClosedByPeer
            | Self::Abandoned
            | Self::Io(_)
            | Self::Timeout
            | Self::UnresolvedName
            | Self::Busy { .. }
            | Self::ConnectionLimit
            | Self::HandshakeBacklog => {
                tracing::debug!(?peer, error = %self, "connection ended");
            }
            _ => tracing::info!(?peer, error = %self, "connection failed"),
        }
    }

    /// Returns the reason that is reported to the node.
    pub fn to_close_reason(&self, was_established: bool) -> CloseReason {
        match self {
            Self::Frame(error) => CloseReason::InvalidFrame((*error).into()),
            Self::ControlQueueFull | Self::MemoryBudgetExceeded => CloseReason::QueueFull,
            &Self::Busy { retry_after, .. } => CloseReason::Busy { retry_after },
            _ if was_established => CloseReason::Disconnected,
            _ => CloseReason::ConnectFailed,
        }
    }

    /// Returns the `reason` label of the closed-connections metric.
    pub fn as_label(&self) -> &'static str {
        match self {
            Self::ClosedByPeer => "closed_by_peer",
            Self::Abandoned => "abandoned",
            Self::Io(_) => "io",
            Self::Timeout | Self::UnresolvedName => "timeout",
            Self::Tls(_) | Self::InvalidRecord(_) => "tls",
            Self::IncompatibleProtocol => "incompatible_protocol",
            Self::WrongRelay { .. } => "wrong_relay",
            Self::WebSocket(_) => "websocket",
            Self::Frame(_) | Self::OversizedMessage(_) => "invalid_frame",
            Self::ControlQueueFull => "control_queue_full",
            Self::MemoryBudgetExceeded => "queue_budget_exceeded",
            Self::Displaced => "displaced",
            Self::ConnectionLimit => "max_connections",
            Self::Busy { .. } => "peer_busy",
            Self::HandshakeBacklog => "handshake_backlog",
        }
    }
}
