//! The dialling side of a connection, on rustls's own record layer.

use std::io::{BufRead, ErrorKind, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use gust_log::RelayId;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use super::identity::parse_relay_id;
use crate::TransportError;

pub struct ClientSession {
    connection: ClientConnection,
    expected_peer: Option<RelayId>,
    /// The key that the server has proved, once the handshake has completed.
    peer: Option<RelayId>,
}

/// Relays are identified by key. An IP address as the name suppresses the SNI extension.
pub(super) fn get_server_name() -> ServerName<'static> {
    IpAddr::from(Ipv4Addr::UNSPECIFIED).into()
}

impl ClientSession {
    /// Appends the `ClientHello` to `output`. With `expected_peer`, any other server key is an error.
    pub fn connect(
        config: Arc<ClientConfig>,
        expected_peer: Option<RelayId>,
        output: &mut Vec<u8>,
    ) -> Result<Self, TransportError> {
        let mut connection = ClientConnection::new(config, get_server_name())?;
        // Each `seal` empties the buffer.
        connection.set_buffer_limit(None);
        let mut session = Self {
            connection,
            expected_peer,
            peer: None,
        };
        session.take_records(output)?;
        Ok(session)
    }

    /// Returns the server's key once the handshake has completed.
    pub fn peer(&self) -> Option<RelayId> {
        self.peer
    }

    /// Processes one complete `record`. Handshake messages are appended to `output`.
    pub fn handle_record(
        &mut self,
        mut record: &[u8],
        output: &mut Vec<u8>,
        mut handle_plaintext: impl FnMut(&[u8]) -> Result<(), TransportError>,
    ) -> Result<(), TransportError> {
        while !record.is_empty() && self.connection.read_tls(&mut record)? > 0 {}
        self.connection.process_new_packets()?;
        if self.peer.is_none() {
            if !self.connection.is_handshaking() {
                self.peer = Some(self.check_peer()?);
            }
            self.take_records(output)?;
        }
        let mut reader = self.connection.reader();
        loop {
            let plaintext = match reader.fill_buf() {
                Ok([]) => return Err(TransportError::ClosedByPeer),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            handle_plaintext(plaintext)?;
            let length = plaintext.len();
            reader.consume(length);
        }
    }

    /// Appends `plaintext` to `output` as application data records.
    pub fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), TransportError> {
        self.connection.writer().write_all(plaintext)?;
        self.take_records(output)
    }

    /// Appends the fatal alert of a failed read to `output`, or else a `close_notify` alert.
    pub fn seal_alert(&mut self, output: &mut Vec<u8>) -> Result<(), TransportError> {
        self.connection.send_close_notify();
        self.take_records(output)
    }

    fn check_peer(&self) -> Result<RelayId, TransportError> {
        let certificate = self.connection.peer_certificates().and_then(<[_]>::first);
        let peer = parse_relay_id(certificate.ok_or(rustls::Error::NoCertificatesPresented)?)?;
        match self.expected_peer {
            Some(expected) if expected != peer => Err(TransportError::WrongRelay { expected }),
            _ => Ok(peer),
        }
    }

    fn take_records(&mut self, output: &mut Vec<u8>) -> Result<(), TransportError> {
        while self.connection.wants_write() {
            self.connection.write_tls(output)?;
        }
        Ok(())
    }
}
