//! A UDP proxy that delays and drops datagrams.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::UdpSocket;
use tokio::sync::mpsc;

/// Forwards between one client and `server`, each way after `delay`. Returns the proxy's address.
/// `is_dropped` gets each datagram, and whether it is the client's.
pub async fn spawn_proxy(
    server: SocketAddr,
    delay: Duration,
    mut is_dropped: impl FnMut(&[u8], bool) -> bool + Send + 'static,
) -> SocketAddr {
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let (address, writer) = (socket.local_addr().unwrap(), socket.clone());
    let (sender, mut delayed) = mpsc::unbounded_channel::<(Instant, SocketAddr, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due_at, destination, bytes)) = delayed.recv().await {
            tokio::time::sleep_until(due_at.into()).await;
            let _ = writer.send_to(&bytes, destination).await;
        }
    });
    tokio::spawn(async move {
        let (mut buffer, mut client) = ([0; 2048], server);
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            let is_from_client = source != server;
            client = if is_from_client { source } else { client };
            if !is_dropped(&buffer[..length], is_from_client) {
                let destination = if is_from_client { server } else { client };
                let _ = sender.send((
                    Instant::now() + delay,
                    destination,
                    buffer[..length].to_vec(),
                ));
            }
        }
    });
    address
}
