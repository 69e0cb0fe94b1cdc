//! The server side of WebSocket (RFC 6455), without I/O.
//!
//! One binary message holds one frame, length prefix included. Server messages are not masked, so
//! browsers are served from the same shared buffers as native viewers. tungstenite parses and formats the
//! headers. Its own connection type is not used, since it copies each payload into buffers of its own.

use std::io::Cursor;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use aws_lc_rs::digest;
use data_encoding::BASE64;
use gust_wire::PROTOCOL_NAME;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::TransportError;

/// Limit on the upgrade request. nginx's default limit on one header line is 8 KiB.
const MAX_REQUEST_LENGTH: usize = 16 * 1024;
const MAX_REQUEST_HEADERS: usize = 64;
/// RFC 6455 section 1.3.
const ACCEPT_GUID: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

const MAX_CONTROL_PAYLOAD: u64 = 125;
const MAX_HEADER_LENGTH: usize = 14;

/// Appends the header of a binary message of `length` bytes.
pub(super) fn append_binary_header(length: usize, output: &mut Vec<u8>) {
    append_header(OpCode::Data(Data::Binary), length, output);
}

/// Returns a close message with status `code`.
pub(super) fn build_close_message(code: CloseCode) -> Vec<u8> {
    let mut output = Vec::new();
    append_control_message(Control::Close, &u16::from(code).to_be_bytes(), &mut output);
    output
}

fn append_control_message(control: Control, payload: &[u8], output: &mut Vec<u8>) {
    append_header(OpCode::Control(control), payload.len(), output);
    output.extend_from_slice(payload);
}

fn append_header(opcode: OpCode, length: usize, output: &mut Vec<u8>) {
    let header = FrameHeader {
        opcode,
        ..FrameHeader::default()
    };
    (header.format(length as u64, output)).expect("a vector accepts every write");
}

/// Parses what a WebSocket client sends: the upgrade request, then masked fragments.
#[derive(Debug, Default)]
pub struct WebSocketDecoder {
    state: State,
    /// The incomplete request, fragment header or control payload, depending on `state`.
    buffer: Vec<u8>,
    /// The HTTP response, until it is taken.
    response: Vec<u8>,
    /// Only the latest ping is answered (RFC 6455 section 5.5.3), which bounds memory.
    ping_payload: Option<Vec<u8>>,
    forwarded_for: Option<IpAddr>,
    is_upgraded: bool,
    /// Whether a fragmented message is incomplete.
    expects_continuation: bool,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Request,
    Header,
    Payload(Fragment),
    Finished,
}

#[derive(Clone, Copy, Debug)]
struct Fragment {
    opcode: OpCode,
    is_final: bool,
    remaining_length: u64,
    /// Rotated so that its first byte applies to the next payload byte.
    mask: [u8; 4],
}

impl WebSocketDecoder {
    /// Consumes `input` and passes the unmasked payload of binary messages to `handle_payload`.
    pub fn decode(
        &mut self,
        mut input: &mut [u8],
        mut handle_payload: impl FnMut(&[u8]) -> Result<(), TransportError>,
    ) -> Result<(), TransportError> {
        while !input.is_empty() {
            let consumed = match self.state {
                State::Request => self.decode_request(input)?,
                State::Header => self.decode_header(input)?,
                State::Payload(fragment) => {
                    self.decode_payload(fragment, input, &mut handle_payload)?
                }
                State::Finished => input.len(),
            };
            input = &mut input[consumed..];
        }
        Ok(())
    }

    /// Whether the upgrade request was accepted.
    pub(super) fn is_upgraded(&self) -> bool {
        self.is_upgraded
    }

    /// Whether the client closed the WebSocket, or its request was refused.
    pub(super) fn is_finished(&self) -> bool {
        matches!(self.state, State::Finished)
    }

    /// The last address in `X-Forwarded-For`: the one that the nearest proxy appended.
    pub fn forwarded_for(&self) -> Option<IpAddr> {
        self.forwarded_for
    }

    pub(super) fn count_buffered_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    pub(super) fn has_reply(&self) -> bool {
        !self.response.is_empty() || self.ping_payload.is_some()
    }

    /// Appends the pending HTTP response and pong to `output`.
    pub(super) fn take_reply(&mut self, output: &mut Vec<u8>) {
        output.extend(std::mem::take(&mut self.response));
        if let Some(payload) = self.ping_payload.take() {
            append_control_message(Control::Pong, &payload, output);
        }
    }

    fn decode_request(&mut self, input: &[u8]) -> Result<usize, TransportError> {
        let previous_length = self.buffer.len();
        let input = &input[..input.len().min(MAX_REQUEST_LENGTH - previous_length)];
        self.buffer.extend_from_slice(input);
        let mut headers = [httparse::EMPTY_HEADER; MAX_REQUEST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let request_length = match request.parse(&self.buffer) {
            Ok(httparse::Status::Complete(length)) => length,
            Ok(httparse::Status::Partial) if self.buffer.len() < MAX_REQUEST_LENGTH => {
                return Ok(input.len());
            }
            _ => {
                return Err(TransportError::WebSocket(
                    "the request is malformed or exceeds 16 KiB",
                ));
            }
        };
        self.forwarded_for = parse_forwarded_for(&request);
        let response = build_upgrade_response(&request);
        self.is_upgraded = response.is_some();
        self.state = if self.is_upgraded {
            State::Header
        } else {
            State::Finished
        };
        self.response = response.unwrap_or_else(build_refusal);
        self.buffer = Vec::new();
        Ok(request_length - previous_length)
    }

    fn decode_header(&mut self, input: &[u8]) -> Result<usize, TransportError> {
        let previous_length = self.buffer.len();
        let input = &input[..input.len().min(MAX_HEADER_LENGTH - previous_length)];
        self.buffer.extend_from_slice(input);
        let Some((fragment, header_length)) = parse_header(&self.buffer)? else {
            return Ok(input.len());
        };
        if let OpCode::Data(data) = fragment.opcode {
            if self.expects_continuation != (data == Data::Continue) {
                return Err(TransportError::WebSocket("fragments are out of order"));
            }
            self.expects_continuation = !fragment.is_final;
        }
        self.buffer.clear();
        self.continue_fragment(fragment);
        Ok(header_length - previous_length)
    }

    fn decode_payload(
        &mut self,
        mut fragment: Fragment,
        input: &mut [u8],
        handle_payload: &mut impl FnMut(&[u8]) -> Result<(), TransportError>,
    ) -> Result<usize, TransportError> {
        let length = fragment.remaining_length.min(input.len() as u64) as usize;
        let payload = &mut input[..length];
        for (byte, mask) in payload.iter_mut().zip(fragment.mask.iter().cycle()) {
            *byte ^= mask;
        }
        match fragment.opcode {
            OpCode::Data(_) => handle_payload(payload)?,
            OpCode::Control(_) => self.buffer.extend_from_slice(payload),
        }
        fragment.mask.rotate_left(length % 4);
        fragment.remaining_length -= length as u64;
        self.continue_fragment(fragment);
        Ok(length)
    }

    /// Waits for the rest of `fragment`, or acts on it if it is complete.
    fn continue_fragment(&mut self, fragment: Fragment) {
        if fragment.remaining_length > 0 {
            self.state = State::Payload(fragment);
            return;
        }
        if fragment.opcode == OpCode::Control(Control::Ping) {
            self.ping_payload = Some(self.buffer.clone());
        }
        self.buffer.clear();
        self.state = if fragment.opcode == OpCode::Control(Control::Close) {
            State::Finished
        } else {
            State::Header
        };
    }
}

/// Returns the 101 response, or `None` if `request` is not a version 13 upgrade.
fn build_upgrade_response(request: &httparse::Request<'_, '_>) -> Option<Vec<u8>> {
    let has_value = |name, expected| {
        list_header_values(request, name).any(|value| value.eq_ignore_ascii_case(expected))
    };
    let is_upgrade = request.method == Some("GET")
        && request.version == Some(1)
        && list_header_values(request, "host").next().is_some()
        && has_value("upgrade", "websocket")
        && has_value("connection", "upgrade")
        && has_value("sec-websocket-version", "13");
    let key = list_header_values(request, "sec-websocket-key")
        .next()
        .filter(|key| {
            is_upgrade
                && BASE64
                    .decode(key.as_bytes())
                    .is_ok_and(|nonce| nonce.len() == 16)
        })?;
    let hash = digest::digest(
        &digest::SHA1_FOR_LEGACY_USE_ONLY,
        &[key.as_bytes(), ACCEPT_GUID].concat(),
    );
    let list_protocols = || list_header_values(request, "sec-websocket-protocol");
    let protocol_header = match list_protocols().next() {
        None => String::new(),
        Some(_) if list_protocols().any(|name| name == PROTOCOL_NAME) => {
            format!("Sec-WebSocket-Protocol: {PROTOCOL_NAME}\r\n")
        }
        Some(_) => return None,
    };
    let response = format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         {protocol_header}Sec-WebSocket-Accept: {}\r\n\r\n",
        BASE64.encode(hash.as_ref())
    );
    Some(response.into_bytes())
}

fn build_refusal() -> Vec<u8> {
    let body = format!(
        "This is the WebSocket endpoint of a Gust relay. It speaks wire protocol {PROTOCOL_NAME}; \
         if the client does not, upgrade the older side.\n"
    );
    format!(
        "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
         Connection: close\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
    .into_bytes()
}

/// Returns the last entry of `X-Forwarded-For`. The client controls the bytes before it. Entries
/// that are no address all count as the unspecified one, so that they share one cap.
fn parse_forwarded_for(request: &httparse::Request<'_, '_>) -> Option<IpAddr> {
    let mut headers = request.headers.iter();
    let header = headers.rfind(|header| header.name.eq_ignore_ascii_case("x-forwarded-for"))?;
    let entries = String::from_utf8_lossy(header.value);
    let entry = entries.rsplit(',').next()?.trim();
    let address = (entry.trim_matches(['[', ']']).parse())
        .or_else(|_| entry.parse().map(|address: SocketAddr| address.ip()));
    Some(address.unwrap_or(Ipv4Addr::UNSPECIFIED.into()))
}

/// Lists the comma-separated values of every header called `name`.
fn list_header_values<'a>(
    request: &'a httparse::Request<'_, '_>,
    name: &'a str,
) -> impl Iterator<Item = &'a str> {
    request
        .headers
        .iter()
        .filter(move |header| header.name.eq_ignore_ascii_case(name))
        .filter_map(|header| str::from_utf8(header.value).ok())
        .flat_map(|values| values.split(',').map(str::trim))
}

/// Returns the fragment that `bytes` starts and its header's length, if the header is complete.
fn parse_header(bytes: &[u8]) -> Result<Option<(Fragment, usize)>, TransportError> {
    let mut cursor = Cursor::new(bytes);
    let unexpected = || TransportError::WebSocket("expected a binary, ping, pong or close message");
    let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(|_| unexpected())? else {
        return Ok(None);
    };
    let mask = (header.mask).ok_or(TransportError::WebSocket("a client fragment is not masked"))?;
    match header.opcode {
        _ if header.rsv1 || header.rsv2 || header.rsv3 => return Err(unexpected()),
        OpCode::Data(Data::Binary | Data::Continue) => {}
        OpCode::Control(Control::Close) if length == 1 => {
            return Err(TransportError::WebSocket("a close status is truncated"));
        }
        OpCode::Control(_) if header.is_final && length <= MAX_CONTROL_PAYLOAD => {}
        _ => return Err(unexpected()),
    }
    let fragment = Fragment {
        opcode: header.opcode,
        is_final: header.is_final,
        remaining_length: length,
        mask,
    };
    Ok(Some((fragment, cursor.position() as usize)))
}
