//! Local TCP listeners and port reservations.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket};

/// Loopback, on a port that the system chooses.
pub const EPHEMERAL_ADDRESS: &str = "127.0.0.1:0";

/// Binds `address`, which is the value of the command-line option `option`.
pub async fn bind_listener(option: &str, address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address.trim())
        .await
        .with_context(|| describe_bind_failure(option, address))
}

pub fn describe_bind_failure(option: &str, address: &str) -> String {
    format!("cannot listen on {address:?} ({option} HOST:PORT)")
}

/// Returns at least one address at which `bound_address` is reached. For a wildcard, those of other machines come first.
pub fn list_reachable_addresses(bound_address: SocketAddr) -> Vec<SocketAddr> {
    if !bound_address.ip().is_unspecified() {
        return vec![bound_address];
    }
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    let usable = interfaces.filter(|interface| {
        interface.is_oper_up() && !interface.is_loopback() && !interface.is_link_local()
    });
    let addresses = usable.map(|interface| SocketAddr::new(interface.ip(), bound_address.port()));
    (addresses.filter(|address| address.is_ipv4() == bound_address.is_ipv4()))
        .chain([replace_wildcard(bound_address)])
        .collect()
}

/// Returns the address at which this machine reaches `listener`.
pub fn get_local_address(listener: &TcpListener) -> std::io::Result<SocketAddr> {
    listener.local_addr().map(replace_wildcard)
}

fn replace_wildcard(address: SocketAddr) -> SocketAddr {
    match address {
        _ if !address.ip().is_unspecified() => address,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
    }
}

/// Serves `router` until the process exits, and returns its base URL.
pub async fn spawn_http_server(
    option: &str,
    address: &str,
    router: axum::Router,
) -> anyhow::Result<String> {
    Ok(spawn_router(bind_listener(option, address).await?, router)?)
}

/// Like [`spawn_http_server`], on a listener that is already bound.
pub fn spawn_router(listener: TcpListener, router: axum::Router) -> std::io::Result<String> {
    let url = format!("http://{}", get_local_address(&listener)?);
    tokio::spawn(gust_relay::serve_http(listener, router));
    Ok(url)
}

/// Like [`reserve_port`], for a port that is also free for UDP. That part cannot be reserved.
pub fn reserve_relay_port() -> std::io::Result<TcpSocket> {
    loop {
        let socket = reserve_port()?;
        match std::net::UdpSocket::bind(socket.local_addr()?) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            result => return result.map(|_| socket),
        }
    }
}

/// Binds a free port without listening. A child can still listen on it, and the kernel gives it
/// to nobody else, also while that child is down.
pub fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}
