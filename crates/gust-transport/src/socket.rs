//! TCP socket options, listening and dialling.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, select_ok};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};

use crate::resolver::SYSTEM_RESOLVER;

/// The kernel clamps this to `net.core.somaxconn`. A raid delivers thousands of SYNs at once.
pub const LISTEN_BACKLOG: i32 = 65_535;
/// Idle time before keepalive probes, below the mapping timeout of common NATs.
const KEEPALIVE_TIME: Duration = Duration::from_secs(25);
/// Delay between attempts on the addresses of one DNS name (RFC 8305 section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// Limit on the addresses tried for one DNS name.
const MAX_ATTEMPTS: u32 = 8;

/// Opens a stream to a `host:port`. Replace [`connect_stream`] to use a proxy or emulate a link.
pub type Dialer<S> = Arc<dyn Fn(String) -> BoxFuture<'static, io::Result<S>> + Send + Sync>;

/// A reliable byte stream, over which the client driver runs TLS.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

/// Binds a non-blocking listener. Accepted sockets inherit its options. `[::]` accepts IPv4 too.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    // `listen` resets this option.
    gust_platform::delay_acknowledgements(&socket)?;
    Ok(socket.into())
}

/// Connects to `address`, a `host:port` whose host is an IP address or a DNS name.
pub async fn connect_stream(address: String) -> io::Result<TcpStream> {
    let attempts: Vec<_> = SYSTEM_RESOLVER
        .resolve_address(&address)
        .await?
        .iter()
        .copied()
        .zip(0..MAX_ATTEMPTS)
        .map(|(address, index)| Box::pin(connect_after(ATTEMPT_DELAY * index, address)))
        .collect();
    if attempts.is_empty() {
        return Err(io::Error::other(format!(
            "{address} resolves to no address"
        )));
    }
    Ok(select_ok(attempts).await?.0)
}

async fn connect_after(delay: Duration, address: SocketAddr) -> io::Result<TcpStream> {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    TcpSocket::from_std_stream(create_socket(address)?.into())
        .connect(address)
        .await
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    gust_platform::tune_socket(&socket)?;
    Ok(socket)
}
