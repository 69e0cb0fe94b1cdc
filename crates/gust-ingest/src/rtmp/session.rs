//! The server side of one publish-only RTMP connection, without I/O.
//!
//! The handshake and the encoding of replies come from `rtmp-rs`. Script data and command objects are
//! never decoded, so an encoder's private extensions cannot fail a stream.

use bytes::{Buf, Bytes, BytesMut};
use gust_media::transmux::{Tag, TrackKind};
use rtmp_rs::amf::AmfValue;
use rtmp_rs::media::{AudioFourCc, VideoFourCc};
use rtmp_rs::protocol::chunk::{ChunkEncoder, RtmpChunk};
use rtmp_rs::protocol::constants as rtmp;
use rtmp_rs::protocol::handshake::{Handshake, HandshakeRole};
use rtmp_rs::protocol::message::{Command, ConnectResponseBuilder, RtmpMessage, UserControlEvent};
use rtmp_rs::protocol::{CapsEx, EnhancedCapabilities, FourCcCapability};

use super::chunk::{ChunkDecoder, MAX_CHUNK_STREAM_COUNT};
use crate::source::is_stream_key;

/// Input accepted before the stream key: a 3 KiB handshake and a few short commands.
const MAX_UNAUTHENTICATED_SIZE: u64 = 64 << 10;
/// Every reply fits in one chunk; some clients cannot reassemble a split command.
const OUTPUT_CHUNK_SIZE: u32 = 4096;
/// The one message stream that a connection gets.
const STREAM_ID: u32 = 1;
const AMF0_NUMBER: u8 = 0;
const AMF0_STRING: u8 = 2;

/// Why a connection must be closed.
#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    /// The stream name of the `publish` command is not the stream key.
    #[error("wrong stream key")]
    WrongStreamKey,
    /// The client sent a `play` command.
    #[error("RTMP playback is not available; use `gust watch`")]
    PlaybackRefused,
    /// The client sent media, or too much input, before a stream key.
    #[error("no stream key before media or within {MAX_UNAUTHENTICATED_SIZE} bytes")]
    Unauthenticated,
    /// The client opened too many chunk streams.
    #[error("more than {MAX_CHUNK_STREAM_COUNT} RTMP chunk streams")]
    TooManyChunkStreams,
    /// The client set a chunk size with which no message can complete (RTMP 1.0 section 5.4.1).
    #[error("the RTMP chunk size is 0")]
    ZeroChunkSize,
    /// The handshake, a chunk or a control message is malformed.
    #[error("invalid RTMP: {0}")]
    Protocol(#[from] rtmp_rs::error::Error),
}

/// What the encoder did.
#[derive(Debug, PartialEq, Eq)]
pub enum SessionEvent {
    /// It presented the correct stream key.
    Published,
    /// It sent audio or video.
    Tag(Tag),
    /// It closed its stream.
    Unpublished,
}

/// Call [`push_input`](Self::push_input), then [`poll_event`](Self::poll_event) until it returns
/// `None`, then send [`take_output`](Self::take_output) to the client.
pub struct Session {
    stream_key: String,
    handshake: Handshake,
    decoder: ChunkDecoder,
    encoder: ChunkEncoder,
    /// The `app` property of the `connect` command.
    application: Vec<u8>,
    /// The remaining tags of an aggregate message, and that message's timestamp minus the first's.
    aggregate: (Bytes, u32),
    input: BytesMut,
    output: BytesMut,
    received_size: u64,
    acknowledged_size: u64,
    /// Acknowledgements are sent only to a client that announced a window. ffmpeg can exit with one
    /// unread, which resets the connection and discards the end of its stream.
    window_size: Option<u32>,
    is_publishing: bool,
}

impl Session {
    /// Creates a session that accepts only `stream_key`.
    pub fn new(stream_key: &str) -> Self {
        let mut handshake = Handshake::new(HandshakeRole::Server);
        handshake.generate_initial();
        Self {
            stream_key: stream_key.to_owned(),
            handshake,
            decoder: ChunkDecoder::new(),
            encoder: ChunkEncoder::new(),
            application: Vec::new(),
            aggregate: Default::default(),
            input: BytesMut::new(),
            output: BytesMut::new(),
            received_size: 0,
            acknowledged_size: 0,
            window_size: None,
            is_publishing: false,
        }
    }

    /// Buffers bytes from the client.
    pub fn push_input(&mut self, data: &[u8]) {
        self.input.extend_from_slice(data);
        self.received_size += data.len() as u64;
        let unacknowledged_size = self.received_size - self.acknowledged_size;
        if self
            .window_size
            .is_some_and(|size| unacknowledged_size >= u64::from(size))
        {
            self.acknowledged_size = self.received_size;
            // The 32-bit sequence number wraps.
            self.send_control(RtmpMessage::Acknowledgement {
                sequence: self.received_size as u32,
            });
        }
    }

    /// Processes buffered input up to the next event.
    pub fn poll_event(&mut self) -> Result<Option<SessionEvent>, SessionError> {
        loop {
            if let Some(mut tag) = Tag::take_from(&mut self.aggregate.0) {
                tag.timestamp_ms = tag.timestamp_ms.wrapping_add(self.aggregate.1);
                return Ok(Some(SessionEvent::Tag(tag)));
            }
            let previous_length = self.input.len();
            if !self.handshake.is_done() {
                self.advance_handshake()?;
            } else if let Some(event) = self.decode_chunk()? {
                return Ok(Some(event));
            }
            if self.input.len() == previous_length {
                break;
            }
        }
        if !self.is_publishing && self.received_size > MAX_UNAUTHENTICATED_SIZE {
            return Err(SessionError::Unauthenticated);
        }
        Ok(None)
    }

    /// Queues an error status, which encoders show to their user.
    pub fn send_refusal(&mut self, reason: &str) {
        self.send_command(Command::on_status(
            STREAM_ID,
            "error",
            rtmp::NS_PUBLISH_BAD_NAME,
            reason,
        ));
    }

    /// Returns the bytes to send to the client.
    pub fn take_output(&mut self) -> Bytes {
        self.output.split().freeze()
    }

    fn advance_handshake(&mut self) -> Result<(), SessionError> {
        if self.input.len() >= self.handshake.bytes_needed() {
            let mut remainder = Bytes::copy_from_slice(&self.input);
            let response = self.handshake.process(&mut remainder)?;
            self.input.advance(self.input.len() - remainder.len());
            self.output.extend(response);
        }
        Ok(())
    }

    fn decode_chunk(&mut self) -> Result<Option<SessionEvent>, SessionError> {
        let result = self.decoder.decode_chunk(&mut self.input);
        let Some(message) = result.map_err(|_| SessionError::TooManyChunkStreams)? else {
            return Ok(None);
        };
        let kind = match message.message_type {
            rtmp::MSG_AUDIO => TrackKind::Audio,
            rtmp::MSG_VIDEO => TrackKind::Video,
            rtmp::MSG_COMMAND_AMF0 => return self.handle_command(&message.payload),
            // A format selector byte precedes the AMF0 values.
            rtmp::MSG_COMMAND_AMF3 => {
                return self.handle_command(message.payload.get(1..).unwrap_or_default());
            }
            rtmp::MSG_SET_CHUNK_SIZE..=rtmp::MSG_WINDOW_ACK_SIZE => {
                self.handle_control(RtmpMessage::from_chunk(&message)?)?;
                return Ok(None);
            }
            // RTMP 1.0 section 7.1.6.
            rtmp::MSG_AGGREGATE if self.is_publishing => {
                let first_field = message
                    .payload
                    .get(4..8)
                    .map_or(0, |mut field| field.get_u32());
                let offset_ms = message.timestamp.wrapping_sub(first_field.rotate_right(8));
                self.aggregate = (message.payload, offset_ms);
                return Ok(None);
            }
            _ => return Ok(None),
        };
        if !self.is_publishing {
            return Err(SessionError::Unauthenticated);
        }
        let tag = Tag {
            kind,
            timestamp_ms: message.timestamp,
            body: message.payload,
        };
        Ok(Some(SessionEvent::Tag(tag)))
    }

    fn handle_control(&mut self, message: RtmpMessage) -> Result<(), SessionError> {
        match message {
            RtmpMessage::SetChunkSize(0) => return Err(SessionError::ZeroChunkSize),
            RtmpMessage::SetChunkSize(size) => self.decoder.set_chunk_size(size),
            RtmpMessage::Abort { csid } => self.decoder.abort_message(csid),
            RtmpMessage::WindowAckSize(size) => self.window_size = Some(size),
            RtmpMessage::UserControl(UserControlEvent::PingRequest(time)) => {
                self.send_control(RtmpMessage::UserControl(UserControlEvent::PingResponse(
                    time,
                )));
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_command(&mut self, mut values: &[u8]) -> Result<Option<SessionEvent>, SessionError> {
        let name = read_amf0_string(&mut values).unwrap_or_default();
        let transaction_id = read_amf0_number(&mut values).unwrap_or_default();
        match name {
            b"connect" => {
                self.application = find_application(values).unwrap_or_default().to_vec();
                self.send_control(RtmpMessage::SetChunkSize(OUTPUT_CHUNK_SIZE));
                self.encoder.set_chunk_size(OUTPUT_CHUNK_SIZE);
                self.send_command(build_connect_response(transaction_id));
            }
            b"createStream" => {
                let stream_id = AmfValue::Number(STREAM_ID.into());
                self.send_command(Command::result(transaction_id, AmfValue::Null, stream_id));
            }
            // A one-byte null command object precedes the stream name.
            b"publish" if !self.is_publishing => {
                let name = values
                    .get(1..)
                    .and_then(|mut rest| read_amf0_string(&mut rest));
                return self
                    .authenticate_publisher(name.unwrap_or_default())
                    .map(Some);
            }
            b"play" | b"play2" => return Err(SessionError::PlaybackRefused),
            b"deleteStream" | b"closeStream" => return Ok(Some(SessionEvent::Unpublished)),
            _ => {}
        }
        Ok(None)
    }

    fn authenticate_publisher(&mut self, stream_name: &[u8]) -> Result<SessionEvent, SessionError> {
        let key =
            get_last_path_segment(stream_name).or_else(|| get_last_path_segment(&self.application));
        if !is_stream_key(key.unwrap_or_default(), &self.stream_key) {
            return Err(SessionError::WrongStreamKey);
        }
        self.is_publishing = true;
        self.send_control(RtmpMessage::UserControl(UserControlEvent::StreamBegin(
            STREAM_ID,
        )));
        self.send_command(Command::on_status(
            STREAM_ID,
            "status",
            rtmp::NS_PUBLISH_START,
            "Publishing",
        ));
        Ok(SessionEvent::Published)
    }

    fn send_control(&mut self, message: RtmpMessage) {
        self.send_message(rtmp::CSID_PROTOCOL_CONTROL, 0, message);
    }

    fn send_command(&mut self, command: Command) {
        self.send_message(
            rtmp::CSID_COMMAND,
            command.stream_id,
            RtmpMessage::Command(command),
        );
    }

    fn send_message(&mut self, csid: u32, stream_id: u32, message: RtmpMessage) {
        let (message_type, payload) = message.encode();
        let chunk = RtmpChunk {
            csid,
            timestamp: 0,
            message_type,
            stream_id,
            payload,
        };
        self.encoder.encode(&chunk, &mut self.output);
    }
}

/// States the codecs and extensions of Enhanced RTMP that are carried, as its specification asks of a server.
fn build_connect_response(transaction_id: f64) -> Command {
    let forward = FourCcCapability::forward();
    let video_codecs = [VideoFourCc::Avc, VideoFourCc::Hevc, VideoFourCc::Av1];
    let capabilities = EnhancedCapabilities {
        enabled: true,
        caps_ex: CapsEx::from_bits(CapsEx::MULTITRACK | CapsEx::MODEX),
        video_codecs: video_codecs.map(|codec| (codec, forward)).into(),
        audio_codecs: [(AudioFourCc::Aac, forward), (AudioFourCc::Opus, forward)].into(),
        ..EnhancedCapabilities::new()
    };
    (ConnectResponseBuilder::new().enhanced_capabilities(&capabilities)).build(transaction_id)
}

/// Encoders split a URL into application and stream name in different ways, and keep its query.
fn get_last_path_segment(name: &[u8]) -> Option<&[u8]> {
    let path = name.split(|&byte| byte == b'?').next()?;
    path.rsplit(|&byte| byte == b'/')
        .map(<[u8]>::trim_ascii)
        .find(|segment| !segment.is_empty())
}

fn find_application(command_object: &[u8]) -> Option<&[u8]> {
    const PROPERTY_NAME: &[u8] = b"\0\x03app";
    let offset = memchr::memmem::find(command_object, PROPERTY_NAME)?;
    read_amf0_string(&mut &command_object[offset + PROPERTY_NAME.len()..])
}

fn read_amf0_string<'a>(values: &mut &'a [u8]) -> Option<&'a [u8]> {
    values
        .try_get_u8()
        .ok()
        .filter(|marker| *marker == AMF0_STRING)?;
    let length = usize::from(values.try_get_u16().ok()?);
    values.split_off(..length)
}

fn read_amf0_number(values: &mut &[u8]) -> Option<f64> {
    values
        .try_get_u8()
        .ok()
        .filter(|marker| *marker == AMF0_NUMBER)?;
    values.try_get_f64().ok()
}
