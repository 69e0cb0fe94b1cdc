//! Datagrams to an SRT listener, each after its 16-bit length. They follow a valid induction, and get the cookie
//! and the socket ID that the listener chose.
#![no_main]

use aws_lc_rs::key_wrap::{self, AesKek, KeyWrap};
use aws_lc_rs::{cipher, pbkdf2};
use bytes::{Buf, BufMut};
use gust_fuzz::ingest::run_server;
use gust_fuzz::media::encode_clip;
use gust_ingest::{IngestEvent, Listener, SrtPassphrase};
use tokio::net::UdpSocket;

const COOKIE_OFFSET: usize = 44;
const PASSPHRASE: &str = "passphrase";
const MEDIA_KEY: [u8; 16] = [7; 16];
const HANDSHAKE_TYPE: [u8; 2] = [0x80, 0];

gust_fuzz::define_target!([false, true].map(create_seed), check_input);

/// The first byte selects a passphrase.
fn check_input(mut input: &[u8]) -> bool {
    let passphrase = SrtPassphrase::new(PASSPHRASE).filter(|_| input.try_get_u8() == Ok(1));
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

/// Returns the message that carries [`MEDIA_KEY`] as the even key, with a salt of zeros.
fn encode_key_material() -> Vec<u32> {
    let (mut wrapping_key, mut wrapped_key) = ([0; 16], [0; 24]);
    let (algorithm, iteration_count) = (pbkdf2::PBKDF2_HMAC_SHA1, 2048.try_into().unwrap());
    pbkdf2::derive(
        algorithm,
        iteration_count,
        &[0; 8],
        PASSPHRASE.as_bytes(),
        &mut wrapping_key,
    );
    let wrapper = AesKek::new(&key_wrap::AES_128, &wrapping_key).unwrap();
    wrapper.wrap(&MEDIA_KEY, &mut wrapped_key).unwrap();
    let mut words = vec![0x1220_2901, 0, 0x0200_0200, 0x404, 0, 0, 0, 0];
    words.extend(
        wrapped_key
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u32::from_be_bytes),
    );
    words
}

fn encrypt_payload(sequence_number: u32, payload: &mut [u8]) {
    let key = cipher::UnboundCipherKey::new(&cipher::AES_128, &MEDIA_KEY).unwrap();
    let counter = (u128::from(sequence_number) << 16).to_be_bytes();
    let context = cipher::EncryptionContext::Iv128(counter.into());
    let key = cipher::EncryptingKey::ctr(key).unwrap();
    key.less_safe_encrypt(payload, context).unwrap();
}

/// A conclusion, data that arrives in reverse order, a key refresh, other control packets, and a shutdown.
fn create_seed(is_encrypted: bool) -> Vec<u8> {
    let mut extensions = vec![
        0x1_0003,
        0x1_0500,
        0x3f,
        0x78_0078,
        0x5_0001,
        u32::from_le_bytes(*b"key\0"),
    ];
    let (key_material, mut flags) = (encode_key_material(), 5);
    if is_encrypted {
        extensions.push(3 << 16 | key_material.len() as u32);
        extensions.extend(&key_material);
        flags |= 2 << 16 | 2;
    }
    let mut datagrams = vec![encode_handshake(5, flags, u32::MAX, &extensions)];
    let stream = encode_clip("-f mpegts");
    for (index, payload) in stream.chunks(1316).enumerate().rev() {
        let mut header = [100 + index as u32, 0xc000_0001 + index as u32, 0, 0];
        let mut payload = payload.to_vec();
        if is_encrypted {
            header[1] |= 1 << 27;
            encrypt_payload(header[0], &mut payload);
        }
        datagrams.push([header.map(u32::to_be_bytes).concat(), payload].concat());
    }
    let refresh = [0xffff_0003, 0, 0, 0].into_iter().chain(key_material);
    datagrams.push(refresh.flat_map(u32::to_be_bytes).collect());
    for control_type in [1, 6, 7, 0x7fff, 5] {
        datagrams.push(
            [1 << 31 | control_type << 16 | 3, 1, 0, 0, 100, 101_u32]
                .map(u32::to_be_bytes)
                .concat(),
        );
    }
    let mut seed = vec![u8::from(is_encrypted)];
    for datagram in datagrams {
        seed.put_u16(datagram.len() as u16);
        seed.extend(datagram);
    }
    seed
}
