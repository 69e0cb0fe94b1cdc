//! Reassembles messages from the RTMP chunk stream (RTMP 1.0 section 5.3). The decoder of `rtmp-rs`
//! requires the extended timestamp in continuation chunks, which older librtmp omits.

use std::collections::BTreeMap;

use bytes::{Buf, BytesMut};
use rtmp_rs::protocol::chunk::RtmpChunk;
use rtmp_rs::protocol::constants::{DEFAULT_CHUNK_SIZE, EXTENDED_TIMESTAMP_THRESHOLD};

/// Encoders use up to six chunk streams, and one more for each track. Each can buffer 16 MiB.
pub(super) const MAX_CHUNK_STREAM_COUNT: usize = 32;

/// The client opened more than [`MAX_CHUNK_STREAM_COUNT`] chunk streams.
pub(super) struct TooManyStreams;

pub(super) struct ChunkDecoder {
    chunk_size: usize,
    streams: BTreeMap<u32, ChunkStream>,
}

#[derive(Default)]
struct ChunkStream {
    header: MessageHeader,
    payload: BytesMut,
}

#[derive(Default, Clone, Copy)]
struct MessageHeader {
    timestamp: u32,
    /// The timestamp or delta of the last chunk that had one.
    time_field: u32,
    is_extended: bool,
    length: usize,
    message_type: u8,
}

impl ChunkDecoder {
    pub fn new() -> Self {
        Self {
            chunk_size: DEFAULT_CHUNK_SIZE as usize,
            streams: BTreeMap::new(),
        }
    }

    pub fn set_chunk_size(&mut self, size: u32) {
        self.chunk_size = size as usize;
    }

    pub fn abort_message(&mut self, chunk_stream_id: u32) {
        if let Some(stream) = self.streams.get_mut(&chunk_stream_id) {
            stream.payload.clear();
        }
    }

    /// Consumes one chunk if `input` holds all of it, and returns the message that it completes.
    pub fn decode_chunk(
        &mut self,
        input: &mut BytesMut,
    ) -> Result<Option<RtmpChunk>, TooManyStreams> {
        let mut rest = &input[..];
        let Some((format, csid)) = read_basic_header(&mut rest) else {
            return Ok(None);
        };
        if self.streams.len() == MAX_CHUNK_STREAM_COUNT && !self.streams.contains_key(&csid) {
            return Err(TooManyStreams);
        }
        let stream = self.streams.entry(csid).or_default();
        let is_continuation = format == 3 && !stream.payload.is_empty();
        let Some(header) = stream
            .header
            .read_update(format, is_continuation, &mut rest)
        else {
            return Ok(None);
        };
        let received_length = if is_continuation {
            stream.payload.len()
        } else {
            0
        };
        let Some(data) = rest.split_off(..self.chunk_size.min(header.length - received_length))
        else {
            return Ok(None);
        };
        stream.header = header;
        stream.payload.truncate(received_length);
        stream.payload.extend_from_slice(data);
        input.advance(input.len() - rest.len());
        Ok((stream.payload.len() == header.length).then(|| RtmpChunk {
            csid,
            timestamp: header.timestamp,
            message_type: header.message_type,
            stream_id: 0,
            payload: stream.payload.split().freeze(),
        }))
    }
}

impl MessageHeader {
    /// Returns this header with the fields that a chunk of `format` replaces.
    fn read_update(mut self, format: u8, is_continuation: bool, input: &mut &[u8]) -> Option<Self> {
        let mut fields = input.split_off(..[11, 7, 3, 0][usize::from(format)])?;
        if format < 3 {
            self.time_field = fields.get_uint(3) as u32;
            self.is_extended = self.time_field == EXTENDED_TIMESTAMP_THRESHOLD;
            if self.is_extended {
                self.time_field = input.try_get_u32().ok()?;
            }
        } else if self.is_extended {
            // Senders repeat the field, write the absolute time in it, or omit it.
            let prefix = &input[..input.len().min(4)];
            let next_timestamp = self.timestamp.wrapping_add(self.time_field);
            let values = [self.time_field, self.timestamp, next_timestamp];
            if values
                .iter()
                .any(|value| value.to_be_bytes().starts_with(prefix))
            {
                input.try_get_u32().ok()?;
            }
        }
        if format < 2 {
            (self.length, self.message_type) = (fields.get_uint(3) as usize, fields.get_u8());
        }
        if !is_continuation {
            let base = if format == 0 { 0 } else { self.timestamp };
            self.timestamp = base.wrapping_add(self.time_field);
        }
        Some(self)
    }
}

/// Returns the format and the chunk stream ID.
fn read_basic_header(input: &mut &[u8]) -> Option<(u8, u32)> {
    let first_byte = input.try_get_u8().ok()?;
    let csid = match first_byte & 0x3f {
        0 => 64 + u32::from(input.try_get_u8().ok()?),
        1 => 64 + u32::from(input.try_get_u16_le().ok()?),
        id => id.into(),
    };
    Some((first_byte >> 6, csid))
}
