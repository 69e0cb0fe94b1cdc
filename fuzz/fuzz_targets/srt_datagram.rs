//! Datagrams to an SRT listener, each after its 16-bit length. They follow a valid induction, and get the cookie
//! and the socket ID that the listener chose.
#![no_main]

use bytes::{Buf, BufMut};
use gust_fuzz::ingest::run_server;
use gust_fuzz::media::encode_clip;
use gust_ingest::{IngestEvent, Listener, SrtPassphrase};
use tokio::net::UdpSocket;

const COOKIE_OFFSET: usize = 44;
const HANDSHAKE_TYPE: [u8; 2] = [0x80, 0];

gust_fuzz::define_target!([create_seed()], check_input);

/// The first byte selects a passphrase.
fn check_input(mut input: &[u8]) -> bool {
    let passphrase = SrtPassphrase::new("passphrase").filter(|_| input.try_get_u8() == Ok(1));
    let bind = async || {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        (Listener::Srt(socket, passphrase), address)
    };
    let ((), events) = run_server(bind, async |address| {
        let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 2048]);
        socket
            .send_to(&encode_handshake(4, 2, 1, &[]), address)
            .await
            .unwrap();
        socket.recv(&mut reply).await.unwrap();
        while let Some(datagram) = input
            .try_get_u16()
            .ok()
            .and_then(|length| input.split_off(..usize::from(length) % 2048))
        {
            let mut datagram = datagram.to_vec();
            let (target, source) = match datagram.starts_with(&HANDSHAKE_TYPE) {
                true => (COOKIE_OFFSET, COOKIE_OFFSET),
                false => (12, COOKIE_OFFSET - 4),
            };
            if let Some(field) = datagram.get_mut(target..target + 4) {
                field.copy_from_slice(&reply[source..source + 4]);
            }
            socket.send_to(&datagram, address).await.unwrap();
            tokio::task::yield_now().await;
        }
        tokio::task::yield_now().await;
    });
    events
        .iter()
        .any(|event| matches!(event, IngestEvent::Chunk(..)))
}

fn encode_handshake(version: u32, flags: u32, handshake_type: u32, extensions: &[u32]) -> Vec<u8> {
    let fields = [
        1 << 31,
        0,
        0,
        0,
        version,
        flags,
        100,
        1500,
        8192,
        handshake_type,
        7,
        0,
        0,
        0,
        0,
        0,
    ];
    fields
        .iter()
        .chain(extensions)
        .flat_map(|field| field.to_be_bytes())
        .collect()
}

/// A conclusion, data that arrives in reverse order, other control packets, and a shutdown.
fn create_seed() -> Vec<u8> {
    let extensions = [
        0x1_0003,
        0x1_0500,
        0x3f,
        0x78_0078,
        0x5_0001,
        u32::from_le_bytes(*b"key\0"),
    ];
    let mut datagrams = vec![encode_handshake(5, 5, u32::MAX, &extensions)];
    let stream = encode_clip("-f mpegts");
    for (index, payload) in stream.chunks(1316).enumerate().rev() {
        let header = [100 + index as u32, 0xc000_0001 + index as u32, 0, 0];
        datagrams.push([&header.map(u32::to_be_bytes).concat(), payload].concat());
    }
    for control_type in [1, 6, 7, 0x7fff, 5] {
        datagrams.push(
            [1 << 31 | control_type << 16 | 3, 1, 0, 0, 100, 101_u32]
                .map(u32::to_be_bytes)
                .concat(),
        );
    }
    let mut seed = vec![0];
    for datagram in datagrams {
        seed.put_u16(datagram.len() as u16);
        seed.extend(datagram);
    }
    seed
}
