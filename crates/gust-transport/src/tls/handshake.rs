//! Drives a rustls handshake to the point where its traffic keys can be extracted.

use std::sync::Arc;

use gust_log::RelayId;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{CommonState, ServerConfig};

use super::identity::parse_relay_id;
use super::record::{KeySchedule, RecordLayer};
use crate::TransportError;

/// Limit on the bytes a peer may send during a handshake. A browser sends about 2 KiB.
const MAX_HANDSHAKE_BYTES: usize = 32 * 1024;

/// A TLS handshake in progress.
///
/// It is fed one record at a time, so rustls never consumes application data that follows the
/// peer's `Finished` message in the same read.
pub struct Handshake {
    /// `None` once the handshake has completed.
    side: Option<Side>,
    /// Records that rustls has not discarded yet: fragments of an incomplete handshake message.
    retained: Vec<u8>,
    received_bytes: usize,
}

enum Side {
    /// The peer in the tests of the record layer.
    #[cfg(test)]
    Client(rustls::client::UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Handshake {
    /// Starts a client handshake and appends the `ClientHello` to `output`.
    #[cfg(test)]
    pub fn connect(
        config: Arc<rustls::ClientConfig>,
        output: &mut Vec<u8>,
    ) -> Result<Self, TransportError> {
        let name = super::client::get_server_name();
        let mut side = Side::Client(rustls::client::UnbufferedClientConnection::new(
            config, name,
        )?);
        side.advance(&mut Vec::new(), output)?;
        Ok(Self::new(side))
    }

    /// Starts a server handshake.
    pub fn accept(config: Arc<ServerConfig>) -> Result<Self, TransportError> {
        Ok(Self::new(Side::Server(UnbufferedServerConnection::new(
            config,
        )?)))
    }

    fn new(side: Side) -> Self {
        Self {
            side: Some(side),
            retained: Vec::new(),
            received_bytes: 0,
        }
    }

    /// Processes one complete record and appends any response to `output`. After the last record
    /// it returns the record layer, and the relay key that the peer proved, if it presented one.
    pub fn handle_record(
        &mut self,
        record: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(RecordLayer, Option<RelayId>)>, TransportError> {
        self.received_bytes += record.len();
        if self.received_bytes > MAX_HANDSHAKE_BYTES {
            return Err(TransportError::InvalidRecord(
                "the handshake exceeds 32 KiB",
            ));
        }
        self.retained.extend_from_slice(record);
        if let Some(side) = &mut self.side {
            side.advance(&mut self.retained, output)?;
        }
        let completed = self
            .side
            .take_if(|side| !side.common_state().is_handshaking());
        // An ACME validation consists of the handshake alone (RFC 8737 section 4).
        let protocol = completed
            .as_ref()
            .and_then(|side| side.common_state().alpn_protocol());
        if protocol == Some(b"acme-tls/1") {
            return Err(TransportError::ClosedByPeer);
        }
        Ok(completed.map(Side::extract_keys).transpose()?)
    }

    /// Returns the records that rustls queued when [`Self::handle_record`] failed.
    pub fn take_alert(&mut self) -> Option<Vec<u8>> {
        let mut side = self
            .side
            .take_if(|side| side.common_state().wants_write())?;
        let mut output = Vec::new();
        while side.common_state().wants_write() {
            side.process_once(&mut self.retained, &mut output).ok()?;
        }
        Some(output)
    }
}

impl Side {
    /// Runs rustls until it needs another record.
    fn advance(&mut self, input: &mut Vec<u8>, output: &mut Vec<u8>) -> Result<(), TransportError> {
        loop {
            let progress = self.process_once(input, output)?;
            input.drain(..progress.discarded_bytes);
            if progress.is_blocked {
                return Ok(());
            }
        }
    }

    fn process_once(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
    ) -> Result<Progress, TransportError> {
        match self {
            #[cfg(test)]
            Self::Client(client) => apply_status(client.process_tls_records(input), output),
            Self::Server(server) => apply_status(server.process_tls_records(input), output),
        }
    }

    fn extract_keys(self) -> Result<(RecordLayer, Option<RelayId>), rustls::Error> {
        let certificate = self
            .common_state()
            .peer_certificates()
            .and_then(<[_]>::first);
        let peer = certificate.map(|key| parse_relay_id(key)).transpose()?;
        let (secrets, schedule) = match self {
            #[cfg(test)]
            Self::Client(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Client(schedule))
            }
            Self::Server(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Server(schedule))
            }
        };
        Ok((RecordLayer::new(secrets, schedule)?, peer))
    }

    fn common_state(&self) -> &CommonState {
        match self {
            #[cfg(test)]
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }
}

struct Progress {
    discarded_bytes: usize,
    is_blocked: bool,
}

fn apply_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> Result<Progress, TransportError> {
    let is_blocked = match status.state? {
        ConnectionState::EncodeTlsData(data) => {
            append_record(data, output)?;
            false
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            false
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => true,
        _ => return Err(TransportError::ClosedByPeer),
    };
    Ok(Progress {
        discarded_bytes: status.discard,
        is_blocked,
    })
}

fn append_record<Data>(
    mut data: EncodeTlsData<'_, Data>,
    output: &mut Vec<u8>,
) -> Result<(), rustls::Error> {
    let start = output.len();
    // rustls reports a record's size only as the error of an undersized buffer.
    if let Err(EncodeError::InsufficientSize(error)) = data.encode(&mut []) {
        output.resize(start + error.required_size, 0);
    }
    data.encode(&mut output[start..])
        .map_err(|error| rustls::Error::General(error.to_string()))?;
    Ok(())
}
