//! The TLS 1.3 record layer (RFC 8446 section 5) of an accepted connection.
//!
//! rustls copies each record into its own allocation before it encrypts. This layer encrypts from
//! a buffer shared by all viewers straight into the buffer passed to `write`, and keeps no buffer
//! per connection. rustls still derives every key. See `journal/relay-io.md`.

use rustls::crypto::cipher::{Iv, NONCE_LEN, Nonce};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ExtractedSecrets};

use super::cipher::{Cipher, Library};
use crate::TransportError;

const HEADER_LENGTH: usize = 5;
const TAG_LENGTH: usize = 16;
const MAX_PLAINTEXT_LENGTH: usize = 1 << 14;
const MAX_CIPHERTEXT_LENGTH: usize = MAX_PLAINTEXT_LENGTH + 256;

/// Records sealed under one key. RFC 8446 section 5.5 allows AES-GCM 2^24.5.
const RECORDS_PER_KEY: u64 = 1 << 23;

/// Consecutive records without application data. They cost CPU but escape the message rate limit.
const MAX_EMPTY_RECORDS: u8 = 32;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// Type and length of a `KeyUpdate` message. One byte follows: 1 if the peer must update too.
const KEY_UPDATE_HEADER: [u8; 4] = [24, 0, 0, 1];
const CLOSE_NOTIFY: u8 = 0;
const ALERT_LEVEL_WARNING: u8 = 1;
const ALERT_LEVEL_FATAL: u8 = 2;

/// Returns the length, header included, of the record that starts `bytes`, if it is complete.
pub fn measure_record(bytes: &[u8]) -> Result<Option<usize>, TransportError> {
    let Some(&[_, major_version, _, high, low]) = bytes.first_chunk() else {
        return Ok(None);
    };
    let body_length = usize::from(u16::from_be_bytes([high, low]));
    if major_version != 3 {
        return Err(TransportError::InvalidRecord(
            "the header is not a TLS record header",
        ));
    }
    if body_length > MAX_CIPHERTEXT_LENGTH {
        return Err(rustls::Error::PeerSentOversizedRecord.into());
    }
    Ok(Some(HEADER_LENGTH + body_length).filter(|&length| length <= bytes.len()))
}

/// Encrypts and decrypts the records of one connection.
pub struct RecordLayer {
    send_key: TrafficKey,
    receive_key: TrafficKey,
    schedule: Box<KeySchedule>,
    /// The send sequence number at which the send key is replaced.
    key_update_sequence: u64,
    /// Bytes received of a `KeyUpdate` message, which a peer may fragment.
    key_update_offset: usize,
    empty_record_count: u8,
}

impl RecordLayer {
    pub(super) fn new(
        secrets: ExtractedSecrets,
        schedule: KeySchedule,
    ) -> Result<Self, rustls::Error> {
        Ok(Self {
            send_key: TrafficKey::new(secrets.tx)?,
            receive_key: TrafficKey::new(secrets.rx)?,
            schedule: Box::new(schedule),
            key_update_sequence: RECORDS_PER_KEY,
            key_update_offset: 0,
            empty_record_count: 0,
        })
    }

    /// Appends `plaintext` to `output` as application data records.
    pub fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), rustls::Error> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_LENGTH) {
            if self.send_key.sequence >= self.key_update_sequence {
                self.update_send_key(output)?;
            }
            self.send_key.seal(APPLICATION_DATA, fragment, output)?;
        }
        Ok(())
    }

    /// Appends a `close_notify` alert to `output`.
    pub fn seal_close_notify(&mut self, output: &mut Vec<u8>) -> Result<(), rustls::Error> {
        self.send_key
            .seal(ALERT, &[ALERT_LEVEL_WARNING, CLOSE_NOTIFY], output)
    }

    /// Returns the fatal alert record that reports `error`, if it is a fault in the peer's records.
    pub fn seal_alert(&mut self, error: &TransportError) -> Option<Vec<u8>> {
        let description = match error {
            TransportError::Tls(rustls::Error::DecryptError) => AlertDescription::BadRecordMac,
            TransportError::Tls(rustls::Error::PeerSentOversizedRecord) => {
                AlertDescription::RecordOverflow
            }
            TransportError::InvalidRecord(_) => AlertDescription::UnexpectedMessage,
            _ => return None,
        };
        let mut record = Vec::new();
        self.send_key
            .seal(ALERT, &[ALERT_LEVEL_FATAL, description.into()], &mut record)
            .ok()?;
        Some(record)
    }

    /// Decrypts one complete `record` in place and returns its application data, possibly empty.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a mut [u8], TransportError> {
        if self.empty_record_count >= MAX_EMPTY_RECORDS {
            return Err(TransportError::InvalidRecord(
                "32 consecutive records without application data",
            ));
        }
        self.empty_record_count += 1;
        match self.receive_key.open(record)? {
            (HANDSHAKE, content) if !content.is_empty() => {
                self.handle_key_update(content)?;
                Ok(&mut [])
            }
            (APPLICATION_DATA, content) if self.key_update_offset == 0 => {
                if !content.is_empty() {
                    self.empty_record_count = 0;
                }
                Ok(content)
            }
            (ALERT, [_, CLOSE_NOTIFY]) => Err(TransportError::ClosedByPeer),
            (ALERT, [_, description]) => {
                Err(rustls::Error::AlertReceived((*description).into()).into())
            }
            _ => Err(TransportError::InvalidRecord("unexpected content type")),
        }
    }

    fn update_send_key(&mut self, output: &mut Vec<u8>) -> Result<(), rustls::Error> {
        let update_not_requested = [&KEY_UPDATE_HEADER[..], &[0]].concat();
        self.send_key
            .seal(HANDSHAKE, &update_not_requested, output)?;
        self.send_key = TrafficKey::new(self.schedule.derive_send_secret()?)?;
        self.key_update_sequence = RECORDS_PER_KEY;
        Ok(())
    }

    /// `KeyUpdate` is the only legal post-handshake message from a client: relays do not ask for
    /// post-handshake authentication.
    fn handle_key_update(&mut self, fragment: &[u8]) -> Result<(), TransportError> {
        let expected = &KEY_UPDATE_HEADER[self.key_update_offset..];
        if expected.starts_with(fragment) {
            self.key_update_offset += fragment.len();
            return Ok(());
        }
        match fragment.strip_prefix(expected) {
            Some([0]) => {}
            // Requests coalesce into one update, sent before the next application data.
            Some([1]) => self.key_update_sequence = 0,
            _ => {
                return Err(TransportError::InvalidRecord(
                    "unexpected post-handshake message",
                ));
            }
        }
        self.key_update_offset = 0;
        self.receive_key = TrafficKey::new(self.schedule.derive_receive_secret()?)?;
        Ok(())
    }
}

/// rustls's key schedule, which derives the next traffic secrets.
pub(super) enum KeySchedule {
    #[cfg(test)]
    Client(KernelConnection<rustls::client::ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The next record's sequence number, and the key material.
type Secret = (u64, ConnectionTrafficSecrets);

impl KeySchedule {
    fn derive_send_secret(&mut self) -> Result<Secret, rustls::Error> {
        match self {
            #[cfg(test)]
            Self::Client(schedule) => schedule.update_tx_secret(),
            Self::Server(schedule) => schedule.update_tx_secret(),
        }
    }

    fn derive_receive_secret(&mut self) -> Result<Secret, rustls::Error> {
        match self {
            #[cfg(test)]
            Self::Client(schedule) => schedule.update_rx_secret(),
            Self::Server(schedule) => schedule.update_rx_secret(),
        }
    }
}

/// The key and sequence number of one direction.
struct TrafficKey {
    cipher: Cipher,
    iv: Iv,
    sequence: u64,
}

impl TrafficKey {
    fn new(secret: Secret) -> Result<Self, rustls::Error> {
        Self::with_library(secret, Library::select_fastest())
    }

    fn with_library((sequence, secrets): Secret, library: Library) -> Result<Self, rustls::Error> {
        let (cipher, iv) = Cipher::new(secrets, library)?;
        Ok(Self {
            cipher,
            iv,
            sequence,
        })
    }

    fn seal(
        &mut self,
        content_type: u8,
        content: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), rustls::Error> {
        let [high, low] = ((content.len() + 1 + TAG_LENGTH) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        output.extend_from_slice(&header);
        let nonce = self.take_nonce();
        self.cipher
            .seal(nonce, &header, content, content_type, output)
    }

    /// Returns the inner content type and the content, without padding.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a mut [u8]), TransportError> {
        if record[0] != APPLICATION_DATA {
            return Err(TransportError::InvalidRecord(
                "unencrypted record after the handshake",
            ));
        }
        let (header, ciphertext) = record.split_at_mut(HEADER_LENGTH);
        let nonce = self.take_nonce();
        let plaintext = self.cipher.open(nonce, header, ciphertext)?;
        if plaintext.len() > MAX_PLAINTEXT_LENGTH + 1 {
            return Err(rustls::Error::PeerSentOversizedRecord.into());
        }
        let type_index = plaintext
            .iter()
            .rposition(|&byte| byte != 0)
            .ok_or(TransportError::InvalidRecord("missing content type"))?;
        Ok((plaintext[type_index], &mut plaintext[..type_index]))
    }

    fn take_nonce(&mut self) -> [u8; NONCE_LEN] {
        let nonce = Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        nonce.0
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Handshake, build_client_config, build_relay_server_config};
    use super::*;

    /// Returns the client's and the server's record layer after an in-memory handshake.
    fn create_pair() -> [RecordLayer; 2] {
        let key = gust_log::fixtures::derive_key("relay", 0);
        let mut flight = Vec::new();
        let client = Handshake::connect(build_client_config(None, false), &mut flight).unwrap();
        let mut sides = [
            client,
            Handshake::accept(build_relay_server_config(&key)).unwrap(),
        ];
        let mut layers = [None, None];
        for index in [1, 0, 1] {
            for record in split_records(&std::mem::take(&mut flight)) {
                layers[index] = sides[index].handle_record(&record, &mut flight).unwrap();
            }
        }
        layers.map(|layer| layer.unwrap().0)
    }

    fn split_records(mut bytes: &[u8]) -> Vec<Vec<u8>> {
        std::iter::from_fn(|| Some(bytes.split_off(..measure_record(bytes).unwrap()?)?.to_vec()))
            .collect()
    }

    #[test]
    fn send_key_is_replaced_at_its_record_limit() {
        let [mut client, mut server] = create_pair();
        server.send_key.sequence = RECORDS_PER_KEY - 1;
        client.receive_key.sequence = RECORDS_PER_KEY - 1;
        let (expected, mut output) = (vec![7; 3 * MAX_PLAINTEXT_LENGTH], Vec::new());
        server.seal(&expected, &mut output).unwrap();
        let open_record = |mut record: Vec<u8>| client.open(&mut record).unwrap().to_vec();
        let plaintext: Vec<_> = split_records(&output)
            .into_iter()
            .flat_map(open_record)
            .collect();
        assert_eq!(plaintext, expected);
        assert_eq!(
            (server.send_key.sequence, client.receive_key.sequence),
            (2, 2)
        );
    }

    #[test]
    fn altered_and_replayed_records_are_rejected() {
        let [mut client, mut server] = create_pair();
        let mut record = Vec::new();
        client.seal(b"frame", &mut record).unwrap();
        for index in 0..record.len() {
            let mut altered = record.clone();
            altered[index] ^= 1;
            assert!(server.open(&mut altered).is_err(), "byte {index}");
            server.receive_key.sequence = 0;
        }
        assert_eq!(server.open(&mut record.clone()).unwrap(), b"frame");
        let error = server.open(&mut record).unwrap_err();
        let alert = client
            .open(&mut server.seal_alert(&error).unwrap())
            .unwrap_err();
        assert!(alert.to_string().contains("BadRecordMac"));
    }

    #[test]
    fn each_library_opens_only_the_intact_records_of_the_other() {
        let [mut client, mut server] = create_pair();
        for [sealer, opener] in [
            [Library::AwsLc, Library::Ring],
            [Library::Ring, Library::AwsLc],
        ] {
            let secret = client.schedule.derive_send_secret().unwrap();
            client.send_key = TrafficKey::with_library(secret, sealer).unwrap();
            let secret = server.schedule.derive_receive_secret().unwrap();
            server.receive_key = TrafficKey::with_library(secret, opener).unwrap();
            let (expected, mut record) = ([7; MAX_PLAINTEXT_LENGTH], Vec::new());
            client.seal(&expected, &mut record).unwrap();
            assert_eq!(server.open(&mut record.clone()).unwrap(), expected);
            server.receive_key.sequence = 0;
            record[100] ^= 1;
            assert!(server.open(&mut record).is_err());
        }
    }

    #[test]
    fn run_of_key_updates_without_data_is_rejected() {
        let [mut client, mut server] = create_pair();
        let mut output = Vec::new();
        for update_count in [20, 20, 40] {
            (0..update_count).for_each(|_| client.update_send_key(&mut output).unwrap());
            client.seal(b"frame", &mut output).unwrap();
        }
        let failed_index = split_records(&output)
            .iter_mut()
            .position(|record| server.open(record).is_err());
        assert_eq!(failed_index, Some(21 + 21 + 32));
    }

    #[test]
    fn fragmented_key_update_is_followed() {
        let [mut client, mut server] = create_pair();
        let mut output = Vec::new();
        for byte in KEY_UPDATE_HEADER.into_iter().chain([1]) {
            client
                .send_key
                .seal(HANDSHAKE, &[byte], &mut output)
                .unwrap();
        }
        client.send_key = TrafficKey::new(client.schedule.derive_send_secret().unwrap()).unwrap();
        client.seal(b"frame", &mut output).unwrap();
        assert!(
            split_records(&output)
                .iter_mut()
                .all(|record| server.open(record).is_ok())
        );
        output.clear();
        server.seal(b"frame", &mut output).unwrap();
        assert_eq!(
            split_records(&output).len(),
            2,
            "the requested update precedes the data"
        );
    }
}
