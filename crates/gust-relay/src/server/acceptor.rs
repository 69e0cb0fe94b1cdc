//! Takes connections from the listeners, within the server's limits.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gust_log::SecretKey;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};
use rustls::ServerConfig;
use socket2::SockRef;

use super::listen_backlog::ListenBacklog;
use gust_transport::{Connection, TransportError, socket, tls};

pub(super) const LISTENER_TOKEN: mio::Token = mio::Token(usize::MAX - 1);
/// Delay before accepting again after an error such as `EMFILE`.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Holds the first flight of any client.
const FIRST_FLIGHT_LENGTH: usize = 4096;

/// A bound socket and the protocol spoken on it.
pub struct Listener {
    socket: TcpListener,
    backlog: ListenBacklog,
    address: SocketAddr,
    tls: Option<Arc<ServerConfig>>,
    is_websocket: bool,
    /// When the socket may have a connection to accept.
    accept_time: Option<Instant>,
}

impl Listener {
    /// Binds a listener for native clients and relays, authenticated by `key`.
    pub fn bind_native(address: SocketAddr, key: &SecretKey) -> io::Result<Self> {
        Self::bind(address, Some(tls::build_relay_server_config(key)), false)
    }

    /// Binds a listener for unencrypted WebSocket connections.
    pub fn bind_websocket(address: SocketAddr) -> io::Result<Self> {
        Self::bind(address, None, true)
    }

    pub(crate) fn bind(
        address: SocketAddr,
        tls: Option<Arc<ServerConfig>>,
        is_websocket: bool,
    ) -> io::Result<Self> {
        let socket = TcpListener::from_std(socket::bind_listener(address)?);
        Ok(Self {
            address: socket.local_addr()?,
            socket,
            backlog: ListenBacklog::new(Instant::now()),
            tls,
            is_websocket,
            accept_time: None,
        })
    }

    /// The bound address, with the port that the system chose if 0 was requested.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    fn accept_stream(&mut self, now: Instant) -> Option<(TcpStream, SocketAddr)> {
        self.accept_time.filter(|&time| time <= now)?;
        match self.socket.accept() {
            Ok(accepted) => {
                self.backlog.record_accepted(now);
                return Some(accepted);
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => return None,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.accept_time = None,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                self.accept_time = Some(now + RETRY_DELAY);
            }
        }
        self.backlog.record_empty();
        None
    }
}

/// A connection on which nothing has been read or allocated.
pub(super) struct Incoming {
    pub stream: TcpStream,
    pub address: IpAddr,
    tls: Option<Arc<ServerConfig>>,
    is_websocket: bool,
}

impl Incoming {
    pub fn create_connection(&self) -> Result<Connection, TransportError> {
        Connection::accept(self.tls.clone(), self.is_websocket)
    }
}

/// The listeners of a server, which take turns.
#[derive(Default)]
pub(super) struct Acceptor {
    listeners: Vec<Listener>,
}

impl Acceptor {
    pub fn new(mut listeners: Vec<Listener>, registry: &Registry) -> io::Result<Self> {
        for listener in &mut listeners {
            registry.register(&mut listener.socket, LISTENER_TOKEN, Interest::READABLE)?;
        }
        Ok(Self { listeners })
    }

    /// Records that some listener has become readable.
    pub fn record_readable(&mut self, now: Instant) {
        for listener in &mut self.listeners {
            listener.accept_time.get_or_insert(now);
        }
    }

    /// Returns when [`Self::accept_connection`] may next succeed.
    pub fn get_accept_time(&self) -> Option<Instant> {
        let listeners = self.listeners.iter();
        listeners.filter_map(|listener| listener.accept_time).min()
    }

    pub fn accept_connection(&mut self, now: Instant) -> Option<Incoming> {
        (0..self.listeners.len()).find_map(|_| {
            self.listeners.rotate_left(1);
            let listener = &mut self.listeners[0];
            let (stream, address) = listener.accept_stream(now)?;
            Some(Incoming {
                stream,
                address: address.ip().to_canonical(),
                tls: listener.tls.clone(),
                is_websocket: listener.is_websocket,
            })
        })
    }

    pub fn resize_backlogs(&mut self, now: Instant) -> io::Result<()> {
        for listener in &mut self.listeners {
            if let Some(length) = listener.backlog.poll_length(now) {
                SockRef::from(&listener.socket).listen(length)?;
            }
        }
        Ok(())
    }
}

/// Tells the client of `stream` to come back later, without any cryptography.
pub(super) fn send_busy_response(stream: &mut TcpStream, response: &[u8]) {
    // Closing with unread input would send a reset. The connection ends whatever these return.
    let _ = stream.read(&mut [0; FIRST_FLIGHT_LENGTH]);
    let _ = stream.write(response);
}
