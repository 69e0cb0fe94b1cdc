//! The protocol state of one connection, independent of its socket.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;

use gust_log::RelayId;
use gust_wire::{Message, Priority};
use rustls::{ClientConfig, ServerConfig};
use tungstenite::protocol::frame::coding::CloseCode;

use super::busy::parse_busy_response;
use super::frame::{FrameAssembler, OutgoingFrame};
use super::send_queue::{PushOutcome, SendQueue};
use super::tls::{ClientSession, Handshake, RecordLayer, measure_record};
use super::{TransportError, WebSocketDecoder, websocket};
use crate::clock::read_monotonic_clock;

/// Bytes per `read`. It holds a maximum-size part, and bounds the work of one connection's turn.
const READ_BUFFER_LENGTH: usize = 128 * 1024;
/// Frames are added to one `write` until it reaches this size. An encrypted frame can no longer
/// be overtaken or dropped.
const WRITE_BATCH_LENGTH: usize = 64 * 1024;

/// A shorter frame is copied to share a TLS record with its neighbours, which costs less than
/// another record.
const MIN_UNCOPIED_LENGTH: usize = 4 * 1024;

/// Scratch memory shared by the connections of one thread, so that it stays in the CPU cache and
/// an idle connection owns no buffer.
pub struct Buffers {
    input: Box<[u8]>,
    plaintext: Vec<u8>,
    output: Vec<u8>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self {
            input: vec![0; READ_BUFFER_LENGTH].into(),
            plaintext: Vec::new(),
            output: Vec::new(),
        }
    }
}

/// The result of one `read` or `write`.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub byte_count: usize,
    /// Whether the socket must signal readiness before another call can make progress.
    pub is_blocked: bool,
}

/// Converts between the bytes of a socket and messages.
pub struct Connection {
    encryption: Encryption,
    websocket: Option<Box<WebSocketDecoder>>,
    /// The key that the peer has proved.
    peer: Option<RelayId>,
    incomplete_record: Vec<u8>,
    assembler: FrameAssembler,
    queue: SendQueue<OutgoingFrame>,
    sent_parts: gust_wire::DeltaContext,
    /// Final socket bytes that no `write` has accepted yet.
    unwritten: Vec<u8>,
    phase: Phase,
}

enum Encryption {
    Dialled(Box<ClientSession>),
    Handshaking(Box<Handshake>),
    Established(RecordLayer),
    /// A WebSocket on loopback or behind a proxy that terminates TLS, or a stream that QUIC encrypts.
    Disabled,
    /// QUIC performs the handshake. The client's first byte shows that it has finished.
    AwaitingPreface,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Active,
    /// Closed locally, with queued frames left to send.
    Draining,
    /// The close notification is encoded; nothing follows it.
    Finished,
}

impl Connection {
    /// Starts an outgoing connection. With `expected_peer`, any other server key is an error.
    pub fn connect(
        config: Arc<ClientConfig>,
        expected_peer: Option<RelayId>,
    ) -> Result<Self, TransportError> {
        let mut unwritten = Vec::new();
        let session = ClientSession::connect(config, expected_peer, &mut unwritten)?;
        Ok(Self {
            unwritten,
            ..Self::new(Encryption::Dialled(Box::new(session)))
        })
    }

    /// Takes over the frames of `refused`, which never completed its handshake.
    pub(crate) fn adopt_queue(&mut self, refused: Self) {
        self.queue = refused.queue;
    }

    /// Starts an incoming connection, unencrypted if `config` is `None`.
    pub fn accept(
        config: Option<Arc<ServerConfig>>,
        is_websocket: bool,
    ) -> Result<Self, TransportError> {
        let encryption = match config {
            Some(config) => Encryption::Handshaking(Box::new(Handshake::accept(config)?)),
            None => Encryption::Disabled,
        };
        Ok(Self {
            websocket: is_websocket.then(Box::default),
            ..Self::new(encryption)
        })
    }

    /// Starts an incoming connection on a WebTransport stream, which begins with one byte of no meaning.
    pub fn accept_webtransport() -> Self {
        Self::new(Encryption::AwaitingPreface)
    }

    fn new(encryption: Encryption) -> Self {
        Self {
            encryption,
            websocket: None,
            peer: None,
            incomplete_record: Vec::new(),
            assembler: FrameAssembler::default(),
            queue: SendQueue::default(),
            sent_parts: Default::default(),
            unwritten: Vec::new(),
            phase: Phase::Active,
        }
    }

    /// Whether every handshake has completed.
    pub fn is_established(&self) -> bool {
        !self.encryption.is_handshaking()
            && self
                .websocket
                .as_ref()
                .is_none_or(|websocket| websocket.is_upgraded())
    }

    /// The relay key that the peer of an established connection proved.
    pub fn peer(&self) -> Option<RelayId> {
        self.peer.filter(|_| self.is_established())
    }

    /// The client address that a reverse proxy reported.
    pub fn forwarded_for(&self) -> Option<IpAddr> {
        self.websocket.as_ref()?.forwarded_for()
    }

    /// Queues `frame`. Frames queued during the handshake are sent after it.
    pub fn push_frame(
        &mut self,
        frame: OutgoingFrame,
        priority: Priority,
    ) -> Result<PushOutcome, TransportError> {
        if self.is_closing() {
            return Ok(PushOutcome::Queued);
        }
        if let Some(range) = frame.get_cancelled_parts() {
            self.queue.remove_parts(range, OutgoingFrame::get_part);
        }
        if let OutgoingFrame::Deferred { message, .. } = &frame {
            self.queue.protect_saved_data(message, priority);
        }
        let (length, is_shared) = (frame.len(), frame.is_shared());
        self.queue
            .push_frame(read_monotonic_clock(), frame, length, priority, is_shared)
    }

    /// Returns whether a frame of `priority` is queued.
    pub fn has_queued(&self, priority: Priority) -> bool {
        self.queue.count_frames(priority) > 0
    }

    /// Drops queued live media that is too old to play, and returns whether there was any.
    pub fn drop_stale_media(&mut self) -> bool {
        self.queue.drop_stale_media(read_monotonic_clock())
    }

    /// Like [`Self::drop_stale_media`], with the shorter delay of a server that is short of memory.
    pub fn drop_delayed_viewer_media(&mut self) -> bool {
        self.queue.drop_delayed_viewer_media(read_monotonic_clock())
    }

    /// Returns the buffered bytes that closing this connection would free.
    pub fn count_exclusive_bytes(&self) -> usize {
        let websocket = self.websocket.as_deref();
        self.queue.count_exclusive_bytes()
            + self.assembler.count_buffered_bytes()
            + websocket.map_or(0, WebSocketDecoder::count_buffered_bytes)
            + self.incomplete_record.capacity()
            + self.unwritten.capacity()
    }

    /// Returns the last bytes for the peer after a read's `error`, if any can be sent now.
    pub fn take_alert(&mut self, error: &TransportError) -> Option<Vec<u8>> {
        let is_protocol_error = matches!(
            error,
            TransportError::WebSocket(_) | TransportError::Frame(_)
        );
        let message = (is_protocol_error && self.websocket.is_some() && self.is_established())
            .then(|| websocket::build_close_message(CloseCode::Protocol));
        match &mut self.encryption {
            Encryption::Handshaking(handshake) => handshake.take_alert(),
            Encryption::AwaitingPreface => None,
            _ if !self.unwritten.is_empty() || self.phase == Phase::Finished => None,
            Encryption::Dialled(session) => {
                let mut output = Vec::new();
                session.seal_alert(&mut output).ok().map(|()| output)
            }
            Encryption::Disabled => message,
            Encryption::Established(records)
                if is_protocol_error || matches!(error, TransportError::ClosedByPeer) =>
            {
                let mut output = Vec::new();
                if let Some(message) = message {
                    records.seal(&message, &mut output).ok()?;
                }
                records.seal_close_notify(&mut output).ok()?;
                Some(output)
            }
            Encryption::Established(records) => records.seal_alert(error),
        }
    }

    /// Stops receiving. Queued frames and a close notification are still sent.
    pub fn begin_close(&mut self) {
        if self.phase == Phase::Active {
            self.phase = Phase::Draining;
        }
    }

    /// Whether the socket has refused bytes that it has not accepted since.
    pub fn is_write_blocked(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Whether the connection was closed, although queued bytes may remain.
    pub fn is_closing(&self) -> bool {
        self.phase != Phase::Active
    }

    /// Whether the connection was closed and its last byte written.
    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished && self.unwritten.is_empty()
    }

    /// The highest priority that has bytes to write.
    pub fn pending_priority(&self) -> Option<Priority> {
        let has_reply = self
            .websocket
            .as_ref()
            .is_some_and(|websocket| websocket.has_reply());
        if has_reply || !self.unwritten.is_empty() {
            return Some(Priority::Control);
        }
        let close_notification = (self.phase == Phase::Draining).then_some(Priority::Control);
        self.sendable_priority().or(close_notification)
    }

    fn sendable_priority(&self) -> Option<Priority> {
        self.queue
            .highest_priority()
            .filter(|_| self.is_established())
    }

    /// Calls `read` once and appends the completed messages to `messages`. Messages that precede
    /// an error are appended too.
    pub fn read_from(
        &mut self,
        buffers: &mut Buffers,
        messages: &mut Vec<Message>,
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> Result<Transfer, TransportError> {
        let offset = self.incomplete_record.len();
        let byte_count = match read(&mut buffers.input[offset..]) {
            Ok(0) => return Err(TransportError::ClosedByPeer),
            result => count_transferred(result)?,
        };
        let end = offset + byte_count;
        if byte_count > 0 && !self.is_closing() {
            buffers.input[..offset].copy_from_slice(&self.incomplete_record);
            self.handle_bytes(&mut buffers.input[..end], messages)?;
        }
        Ok(Transfer {
            byte_count,
            is_blocked: end < READ_BUFFER_LENGTH,
        })
    }

    fn handle_bytes(
        &mut self,
        mut bytes: &mut [u8],
        messages: &mut Vec<Message>,
    ) -> Result<(), TransportError> {
        if matches!(self.encryption, Encryption::AwaitingPreface) {
            (self.encryption, bytes) = (Encryption::Disabled, &mut bytes[1..]);
        }
        if matches!(self.encryption, Encryption::Disabled) {
            return self.handle_plaintext(bytes, messages);
        }
        if self.encryption.is_handshaking()
            && let Some(refusal) = parse_busy_response(bytes)
        {
            if let Poll::Ready(error) = refusal {
                return Err(error);
            }
            self.incomplete_record = bytes.to_vec();
            return Ok(());
        }
        while let Some(length) = measure_record(bytes)? {
            let record;
            (record, bytes) = bytes.split_at_mut(length);
            match &mut self.encryption {
                Encryption::Dialled(session) => {
                    let assemble = |plaintext: &[u8]| self.assembler.push(plaintext, messages);
                    let result = session.handle_record(record, &mut self.unwritten, assemble);
                    self.peer = session.peer();
                    result?;
                }
                Encryption::Established(records) => {
                    let plaintext = records.open(record)?;
                    self.handle_plaintext(plaintext, messages)?;
                }
                _ => self.advance_handshake(record)?,
            }
        }
        self.incomplete_record = bytes.to_vec();
        Ok(())
    }

    fn advance_handshake(&mut self, record: &[u8]) -> Result<(), TransportError> {
        if let Encryption::Handshaking(handshake) = &mut self.encryption
            && let Some((records, peer)) = handshake.handle_record(record, &mut self.unwritten)?
        {
            self.peer = peer;
            self.encryption = Encryption::Established(records);
        }
        Ok(())
    }

    fn handle_plaintext(
        &mut self,
        plaintext: &mut [u8],
        messages: &mut Vec<Message>,
    ) -> Result<(), TransportError> {
        let Some(websocket) = &mut self.websocket else {
            return self.assembler.push(plaintext, messages);
        };
        websocket.decode(plaintext, |payload| self.assembler.push(payload, messages))?;
        if websocket.is_finished() {
            if websocket.is_upgraded() && self.is_write_blocked() {
                return Err(TransportError::ClosedByPeer);
            }
            self.queue = SendQueue::default();
            self.begin_close();
        }
        Ok(())
    }

    /// Calls `write` once, with frames of `lowest_priority` or higher.
    pub fn write_to(
        &mut self,
        buffers: &mut Buffers,
        lowest_priority: Priority,
        write: impl FnOnce(&[u8]) -> io::Result<usize>,
    ) -> Result<Transfer, TransportError> {
        let bytes = if self.unwritten.is_empty() {
            self.encode_batch(buffers, lowest_priority)?;
            &buffers.output
        } else {
            &self.unwritten
        };
        let byte_count = count_transferred(write(bytes))?;
        self.unwritten = bytes[byte_count..].to_vec();
        Ok(Transfer {
            byte_count,
            is_blocked: !self.unwritten.is_empty(),
        })
    }

    /// Fills `buffers.output` with the bytes of the next write.
    fn encode_batch(
        &mut self,
        buffers: &mut Buffers,
        lowest_priority: Priority,
    ) -> Result<(), TransportError> {
        let Buffers {
            plaintext, output, ..
        } = buffers;
        plaintext.clear();
        output.clear();
        if let Some(websocket) = &mut self.websocket {
            websocket.take_reply(plaintext);
        }
        while self.is_established()
            && output.len() + plaintext.len() < WRITE_BATCH_LENGTH
            && let Some(frame) = self.queue.pop(lowest_priority)
        {
            let bytes = frame.to_bytes(&mut self.sent_parts);
            if self.websocket.is_some() {
                websocket::append_binary_header(bytes.len(), plaintext);
            }
            if bytes.len() < MIN_UNCOPIED_LENGTH {
                plaintext.extend_from_slice(&bytes);
            } else {
                // The fan-out path: encrypt from the shared buffer without copying it.
                self.encryption.seal(plaintext, output)?;
                plaintext.clear();
                self.encryption.seal(&bytes, output)?;
            }
        }
        let is_last_batch = self.phase == Phase::Draining && self.sendable_priority().is_none();
        if is_last_batch && self.websocket.is_some() && self.is_established() {
            plaintext.extend(websocket::build_close_message(CloseCode::Normal));
        }
        self.encryption.seal(plaintext, output)?;
        if is_last_batch {
            self.phase = Phase::Finished;
            match &mut self.encryption {
                Encryption::Dialled(session) => session.seal_alert(output)?,
                Encryption::Established(records) => records.seal_close_notify(output)?,
                _ => {}
            }
        }
        Ok(())
    }
}

impl Encryption {
    fn is_handshaking(&self) -> bool {
        match self {
            Self::Dialled(session) => session.peer().is_none(),
            Self::Handshaking(_) | Self::AwaitingPreface => true,
            Self::Established(_) | Self::Disabled => false,
        }
    }

    fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), TransportError> {
        match self {
            Self::Dialled(session) => session.seal(plaintext, output)?,
            Self::Established(records) => records.seal(plaintext, output)?,
            Self::Disabled => output.extend_from_slice(plaintext),
            Self::Handshaking(_) | Self::AwaitingPreface => {
                return Err(rustls::Error::HandshakeNotComplete.into());
            }
        }
        Ok(())
    }
}

/// Treats a call that would block as a transfer of zero bytes.
fn count_transferred(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
