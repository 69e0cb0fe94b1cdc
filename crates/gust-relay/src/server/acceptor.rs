//! Takes connections from the listeners, within the server's limits.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gust_log::SecretKey;
use mio::net::TcpListener;
use mio::{Interest, Registry};
use rustls::ServerConfig;
use socket2::SockRef;

use super::ServerOptions;
use super::listen_backlog::ListenBacklog;
use super::stream::Stream;
use super::webtransport::{SessionListener, UdpReachability};
use gust_transport::{Connection, TransportError, socket, tls};

pub(super) const LISTENER_TOKEN: mio::Token = mio::Token(usize::MAX - 1);
/// Delay before accepting again after an error such as `EMFILE`.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A bound socket and the protocol spoken on it.
pub struct Listener {
    socket: ListeningSocket,
    address: SocketAddr,
    protocol: Protocol,
    /// When the socket may have a connection to accept.
    accept_time: Option<Instant>,
}

enum ListeningSocket {
    Tcp(TcpListener, ListenBacklog),
    Udp(SessionListener),
}

#[derive(Clone)]
enum Protocol {
    Native(Arc<ServerConfig>),
    WebSocket(Option<Arc<ServerConfig>>),
    WebTransport,
}

impl Listener {
    /// Binds a listener for native clients and relays, authenticated by `key`.
    pub fn bind_native(address: SocketAddr, key: &SecretKey) -> io::Result<Self> {
        Self::bind_tcp(
            address,
            Protocol::Native(tls::build_relay_server_config(key)),
        )
    }

    /// Binds a listener for unencrypted WebSocket connections.
    pub fn bind_websocket(address: SocketAddr) -> io::Result<Self> {
        Self::bind_websocket_with(address, None)
    }

    /// Binds a listener for WebSocket connections, which are encrypted if there is a `tls` configuration.
    pub fn bind_websocket_with(
        address: SocketAddr,
        tls: Option<Arc<ServerConfig>>,
    ) -> io::Result<Self> {
        Self::bind_tcp(address, Protocol::WebSocket(tls))
    }

    /// Binds a UDP listener for WebTransport sessions, whose certificates follow from `key`.
    pub fn bind_webtransport(
        address: SocketAddr,
        key: &SecretKey,
        options: &ServerOptions,
    ) -> io::Result<Self> {
        let socket =
            SessionListener::bind(address, key, Arc::clone(&options.clock), options.core_count)?;
        Ok(Self {
            address: socket.get_local_address()?,
            socket: ListeningSocket::Udp(socket),
            protocol: Protocol::WebTransport,
            accept_time: None,
        })
    }

    fn bind_tcp(address: SocketAddr, protocol: Protocol) -> io::Result<Self> {
        let socket = TcpListener::from_std(socket::bind_listener(address)?);
        Ok(Self {
            address: socket.local_addr()?,
            socket: ListeningSocket::Tcp(socket, ListenBacklog::new(Instant::now())),
            protocol,
            accept_time: None,
        })
    }

    /// The bound address, with the port that the system chose if 0 was requested.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// What has reached a WebTransport listener.
    pub fn reachability(&self) -> Option<&UdpReachability> {
        self.as_session_listener()
            .map(SessionListener::reachability)
    }

    fn as_session_listener(&self) -> Option<&SessionListener> {
        match &self.socket {
            ListeningSocket::Udp(listener) => Some(listener),
            ListeningSocket::Tcp(..) => None,
        }
    }

    fn accept_stream(&mut self, now: Instant) -> Option<(Stream, SocketAddr)> {
        self.accept_time.filter(|&time| time <= now)?;
        match self.socket.accept_stream(now) {
            Ok(accepted) => return Some(accepted),
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.accept_time = None,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                self.accept_time = Some(now + RETRY_DELAY);
            }
        }
        None
    }
}

impl ListeningSocket {
    fn accept_stream(&mut self, now: Instant) -> io::Result<(Stream, SocketAddr)> {
        match self {
            Self::Tcp(socket, backlog) => {
                let result = socket.accept();
                match &result {
                    Ok(_) => backlog.record_accepted(now),
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                    Err(_) => backlog.record_empty(),
                }
                result.map(|(stream, address)| (Stream::Tcp(stream), address))
            }
            Self::Udp(listener) => (listener.accept_stream())
                .map(|(stream, address)| (Stream::WebTransport(Box::new(stream)), address)),
        }
    }
}

/// A connection that has had no handshake.
pub(super) struct Incoming {
    pub stream: Stream,
    pub address: IpAddr,
    /// The listener's WebTransport sessions before this one, if it is one.
    pub session_count: Option<usize>,
    protocol: Protocol,
}

impl Incoming {
    pub fn is_browser(&self) -> bool {
        !matches!(self.protocol, Protocol::Native(_))
    }

    pub fn create_connection(&self) -> Result<Connection, TransportError> {
        match self.protocol.clone() {
            Protocol::Native(tls) => Connection::accept(Some(tls), false),
            Protocol::WebSocket(tls) => Connection::accept(tls, true),
            Protocol::WebTransport => Ok(Connection::accept_webtransport()),
        }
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
            match &mut listener.socket {
                ListeningSocket::Tcp(socket, _) => {
                    registry.register(socket, LISTENER_TOKEN, Interest::READABLE)?
                }
                ListeningSocket::Udp(socket) => socket.register(registry, LISTENER_TOKEN)?,
            }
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
            let session_count =
                (listener.as_session_listener()).map(SessionListener::count_sessions);
            let (stream, address) = listener.accept_stream(now)?;
            Some(Incoming {
                stream,
                address: address.ip().to_canonical(),
                session_count,
                protocol: listener.protocol.clone(),
            })
        })
    }

    pub fn find_session_listener(&self) -> Option<&SessionListener> {
        self.listeners
            .iter()
            .find_map(Listener::as_session_listener)
    }

    pub fn resize_backlogs(&mut self, now: Instant) -> io::Result<()> {
        for listener in &mut self.listeners {
            if let ListeningSocket::Tcp(socket, backlog) = &mut listener.socket
                && let Some(length) = backlog.poll_length(now)
            {
                SockRef::from(&*socket).listen(length)?;
            }
        }
        Ok(())
    }
}
