//! Detects a firewall or NAT that passes a relay's TCP port and not its UDP port.
//!
//! A relay sends one datagram with each TCP connection that it opens, and dial-backs open several in each lease.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use wtransport::quinn::udp::{RecvMeta, Transmit};
use wtransport::quinn::{AsyncUdpSocket, UdpPoller};

use super::stun::StunResponder;

/// Relays' connections whose datagrams must all be missing.
const MIN_DIAL_COUNT: usize = 3;

/// Sends a datagram to the relay at `address`. It leaves from a new port, since one from the listener's would
/// open this host's firewall for the other relay's datagram.
pub(in crate::server) fn send_probe(address: SocketAddr) -> io::Result<()> {
    let wildcard: IpAddr = match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    UdpSocket::bind((wildcard, 0))?
        .send_to(&[0], address)
        .map(drop)
}

/// What has reached a WebTransport listener. Clones share the value.
#[derive(Clone, Debug, Default)]
pub struct UdpReachability(Arc<Mutex<Arrivals>>);

#[derive(Debug, Default)]
struct Arrivals {
    datagram_time: Option<Instant>,
    /// The connections from certified relays since then.
    dial_count: usize,
}

impl UdpReachability {
    /// Returns whether relays have connected, and no datagram has arrived within `period`. Colluders that omit
    /// their datagrams achieve nothing if `period` spans an honest dial-back.
    pub fn is_blocked(&self, period: Duration) -> bool {
        let arrivals = self.lock_arrivals();
        arrivals.dial_count >= MIN_DIAL_COUNT
            && (arrivals.datagram_time).is_none_or(|time| time.elapsed() >= period)
    }

    pub(in crate::server) fn record_relay_dial(&self) {
        self.lock_arrivals().dial_count += 1;
    }

    fn record_datagram(&self) {
        *self.lock_arrivals() = Arrivals {
            datagram_time: Some(Instant::now()),
            dial_count: 0,
        };
    }

    fn lock_arrivals(&self) -> MutexGuard<'_, Arrivals> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A socket that records each arrival, and answers STUN requests.
#[derive(Debug)]
pub(super) struct ObservedSocket {
    pub socket: Arc<dyn AsyncUdpSocket>,
    pub reachability: UdpReachability,
    pub stun_responder: StunResponder,
}

impl AsyncUdpSocket for ObservedSocket {
    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(context, buffers, metadata))?;
        self.reachability.record_datagram();
        for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
            (self.stun_responder).handle_datagram(&*self.socket, buffer, metadata);
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Arc::clone(&self.socket).create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.socket.try_send(transmit)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_is_blocked_only_after_dials_and_a_period_without_datagrams() {
        let (reachability, period) = (UdpReachability::default(), Duration::from_secs(3600));
        let record_dials = || (0..MIN_DIAL_COUNT).for_each(|_| reachability.record_relay_dial());
        assert!(!reachability.is_blocked(period));
        record_dials();
        assert!(reachability.is_blocked(period));
        reachability.record_datagram();
        assert!(!reachability.is_blocked(Duration::ZERO));
        record_dials();
        assert!(!reachability.is_blocked(period) && reachability.is_blocked(Duration::ZERO));
    }
}
