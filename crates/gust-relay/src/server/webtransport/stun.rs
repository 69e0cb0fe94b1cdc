//! Answers STUN binding requests (RFC 8489), by which a browser learns that this relay has returned.
//!
//! Chromium delays all WebTransport dials of a page for five minutes after each failed one, so a player cannot
//! poll with dials. See `journal/bug-outage-blocks-chromium.md`.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Mutex, PoisonError};

use gust_wire::{Instant, TokenBucket};
use wtransport::quinn::AsyncUdpSocket;
use wtransport::quinn::udp::{RecvMeta, Transmit};

/// Bounds what forged requests can reflect to about 0.7 Mbit/s.
const RESPONSES_PER_SECOND: u64 = 1000;
/// The type, the length of no attributes, and the magic cookie.
const REQUEST_PREFIX: [u8; 8] = [0x00, 0x01, 0x00, 0x00, 0x21, 0x12, 0xa4, 0x42];
const HEADER_LENGTH: usize = 20;
const SUCCESS_TYPE: [u8; 2] = [0x01, 0x01];
const XOR_MAPPED_ADDRESS_TYPE: [u8; 2] = [0x00, 0x20];

#[derive(Debug)]
pub(super) struct StunResponder {
    start_time: std::time::Instant,
    bucket: Mutex<TokenBucket>,
}

impl StunResponder {
    pub fn new() -> Self {
        Self {
            start_time: std::time::Instant::now(),
            bucket: Mutex::new(TokenBucket::new(RESPONSES_PER_SECOND, RESPONSES_PER_SECOND)),
        }
    }

    /// Answers the datagram in `buffer` if it is a binding request. QUIC discards it afterwards.
    pub fn handle_datagram(&self, socket: &dyn AsyncUdpSocket, buffer: &[u8], metadata: &RecvMeta) {
        // The kernel may have joined several datagrams of `stride` bytes from one sender.
        let datagram = &buffer[..metadata.len.min(metadata.stride)];
        if datagram.len() != HEADER_LENGTH || !datagram.starts_with(&REQUEST_PREFIX) {
            return;
        }
        let now = Instant::from_micros(self.start_time.elapsed().as_micros() as u64);
        let mut bucket = self.bucket.lock().unwrap_or_else(PoisonError::into_inner);
        if bucket.try_acquire(now, 1) {
            // The browser repeats its request if the response is lost.
            let _ = socket.try_send(&Transmit {
                destination: metadata.addr,
                ecn: None,
                contents: &encode_response(datagram, metadata.addr),
                segment_size: None,
                src_ip: metadata.dst_ip,
            });
        }
    }
}

fn encode_response(request: &[u8], sender: SocketAddr) -> Vec<u8> {
    // The magic cookie and the transaction ID.
    let mask = &request[4..];
    let apply_mask = |bytes: &[u8]| Vec::from_iter(bytes.iter().zip(mask).map(|(a, b)| a ^ b));
    let (family, address) = match sender.ip().to_canonical() {
        IpAddr::V4(address) => (1, apply_mask(&address.octets())),
        IpAddr::V6(address) => (2, apply_mask(&address.octets())),
    };
    let value_length = 4 + address.len() as u8;
    [
        &SUCCESS_TYPE[..],
        &[0, 4 + value_length],
        mask,
        &XOR_MAPPED_ADDRESS_TYPE,
        &[0, value_length, 0, family],
        &apply_mask(&sender.port().to_be_bytes()),
        &address,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The transaction ID, the senders and their attributes are those of RFC 5769, sections 2.2 and 2.3.
    #[test]
    fn response_has_the_senders_address() {
        let mask = 0x2112a442_b7e7a701_bc34d686_fa87dfae_u128;
        let request = [&REQUEST_PREFIX[..4], &mask.to_be_bytes()].concat();
        for (sender, length, attribute) in [
            ("192.0.2.1:32853", "0c", "080001a147e112a643"),
            ("[::ffff:192.0.2.1]:32853", "0c", "080001a147e112a643"),
            (
                "[2001:db8:1234:5678:11:2233:4455:6677]:32853",
                "18",
                "140002a1470113a9faa5d3f179bc25f4b5bed2b9d9",
            ),
        ] {
            let response = encode_response(&request, sender.parse().unwrap());
            assert_eq!(
                String::from_iter(response.iter().map(|byte| format!("{byte:02x}"))),
                format!("010100{length}{mask:x}002000{attribute}")
            );
        }
    }
}
