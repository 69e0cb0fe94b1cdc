//! A relay's side of a TLS connection, from records to messages.
//!
//! The input is fed to the handshake as it is. It is also read as a list of inner plaintexts, each
//! after its length byte, which a client encrypts after a real handshake.
#![no_main]

use std::io::Read;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use gust_fuzz::FIXTURE;
use gust_transport::{Buffers, Connection, OutgoingFrame, TransportError, tls};
use gust_wire::{Message, Priority, SessionMessage, encode_frame};
use rustls::crypto::cipher;
use rustls::{ClientConfig, ClientConnection, ConnectionTrafficSecrets, ServerConfig};

/// A prime, so that reads end at varying offsets within record headers.
const READ_LENGTH: usize = 29;
const TAG_LENGTH: usize = 16;

static CLIENT_CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut config = tls::build_client_config(None, false);
    Arc::make_mut(&mut config).enable_secret_extraction = true;
    config
});
static SERVER_CONFIG: LazyLock<Arc<ServerConfig>> =
    LazyLock::new(|| tls::build_relay_server_config(&FIXTURE.relays[0].0));

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    let has_response = Server::new()
        .exchange_bytes(input)
        .is_ok_and(|response| !response.is_empty());
    let (mut client, mut server) = (create_client(), Server::new());
    while client.wants_write() {
        let response = server.exchange_bytes(&take_output(&mut client)).unwrap();
        client.read_tls(&mut &response[..]).unwrap();
        client.process_new_packets().unwrap();
    }
    let _ = server.exchange_bytes(&seal_records(client, input));
    has_response || !server.messages.is_empty()
}

struct Server {
    connection: Connection,
    buffers: Buffers,
    messages: Vec<Message>,
}

impl Server {
    fn new() -> Self {
        let connection = Connection::accept(Some(SERVER_CONFIG.clone()), false).unwrap();
        Self {
            connection,
            buffers: Buffers::default(),
            messages: Vec::new(),
        }
    }

    /// Receives `input`, then sends a message, and returns the bytes written.
    fn exchange_bytes(&mut self, input: &[u8]) -> Result<Vec<u8>, TransportError> {
        let Self {
            connection,
            buffers,
            messages,
        } = self;
        for mut bytes in input.chunks(READ_LENGTH) {
            connection.read_from(buffers, messages, |buffer| bytes.read(buffer))?;
        }
        connection.push_frame(
            OutgoingFrame::encode(&SessionMessage::Ping.into()),
            Priority::Control,
        )?;
        let mut output = Vec::new();
        if connection.pending_priority().is_some() {
            connection.write_to(buffers, Priority::Bulk, |mut bytes| {
                bytes.read_to_end(&mut output)
            })?;
        }
        Ok(output)
    }
}

fn create_client() -> ClientConnection {
    ClientConnection::new(CLIENT_CONFIG.clone(), "relay".try_into().unwrap()).unwrap()
}

fn take_output(client: &mut ClientConnection) -> Vec<u8> {
    let mut output = Vec::new();
    client.write_tls(&mut output).unwrap();
    output
}

/// Bytes after the last complete plaintext are appended unencrypted.
fn seal_records(client: ClientConnection, mut input: &[u8]) -> Vec<u8> {
    let (mut sequence, secrets) = client.dangerous_extract_secrets().unwrap().tx;
    let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
        panic!("expected the AES-128-GCM cipher suite");
    };
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
    let mut output = Vec::new();
    while let Some(&length) = input.split_off_first()
        && let Some(plaintext) = input.split_off(..usize::from(length))
    {
        let [high, low] = ((plaintext.len() + TAG_LENGTH) as u16).to_be_bytes();
        let (header, mut body) = ([23, 3, 3, high, low], plaintext.to_vec());
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(&iv, sequence).0);
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body)
            .unwrap();
        output.extend(header.into_iter().chain(body));
        sequence += 1;
    }
    [&output, input].concat()
}

fn create_seeds() -> [Vec<u8>; 3] {
    let frame = encode_frame(&SessionMessage::Ping.into());
    let padded_data = [&[frame.len() as u8 + 3], &frame[..], &[23, 0, 0]].concat();
    let fragmented_key_update = [3, 24, 0, 22, 4, 0, 1, 1, 22];
    let close_notify = [3, 1, 0, 21];
    [
        take_output(&mut create_client()),
        [&padded_data[..], &fragmented_key_update].concat(),
        [&padded_data[..], &close_notify].concat(),
    ]
}
