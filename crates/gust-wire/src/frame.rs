//! Framing: a little-endian `u32` body length, then the body: a protocol number, a message
//! number, and the postcard encoding of the message's fields.

use gust_log::Rejection;
use postcard::DeserializerError;

use crate::{ArchiveMessage, LiveMessage, Message, MessageType, ShardMessage};

/// Length of the prefix that holds the body length.
pub const FRAME_PREFIX_LENGTH: usize = 4;
/// Length of [`MessageType::code`].
const CODE_LENGTH: usize = 2;
/// Largest frame, prefix included. A part with its codec init takes at most 81 KiB.
pub const MAX_FRAME_LENGTH: usize = 256 * 1024;

/// Why bytes are not a frame. The connection cannot continue after either error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum FrameError {
    #[error("the frame length {0} exceeds the limit of {MAX_FRAME_LENGTH} bytes")]
    Oversized(usize),
    #[error("the frame is truncated or is not a message")]
    Malformed,
}

impl From<FrameError> for Rejection {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Oversized(_) => Self::Oversized,
            FrameError::Malformed => Self::Malformed("the frame is truncated or is not a message"),
        }
    }
}

/// Encodes `message` as one frame.
pub fn encode_frame(message: &Message) -> Vec<u8> {
    // The browser sends only short frames, and measuring would double its code for serialization.
    let mut frame = match cfg!(target_arch = "wasm32") {
        true => Vec::new(),
        false => Vec::with_capacity(measure_frame(message)),
    };
    frame.resize(FRAME_PREFIX_LENGTH, 0);
    postcard::to_extend(message, &mut frame)
        .expect("messages contain only types that postcard encodes");
    let body_length = (frame.len() - FRAME_PREFIX_LENGTH).max(CODE_LENGTH);
    frame.resize(FRAME_PREFIX_LENGTH + body_length, 0);
    frame[..FRAME_PREFIX_LENGTH].copy_from_slice(&(body_length as u32).to_le_bytes());
    // Serde wrote the two variant indices, which differ between builds.
    frame[FRAME_PREFIX_LENGTH..][..CODE_LENGTH].copy_from_slice(&message.message_type().code());
    frame
}

/// Returns the length of the frame for `message` without encoding it.
pub fn measure_frame(message: &Message) -> usize {
    FRAME_PREFIX_LENGTH
        + postcard::serialized_size(message)
            .expect("messages contain only types that postcard encodes")
            .max(CODE_LENGTH)
}

/// Returns about how much memory the decoded `message` holds. Media takes its length, but the
/// elements of a list decode to several times theirs.
pub fn estimate_memory(message: &Message) -> usize {
    /// A longer frame without media has a list.
    const MAX_SCALAR_LENGTH: usize = 1024;
    const LIST_FACTOR: usize = 4;
    let length = measure_frame(message);
    match message {
        Message::Live(LiveMessage::Part(_))
        | Message::Archive(ArchiveMessage::Store { .. } | ArchiveMessage::Data { .. })
        | Message::Shard(ShardMessage::Put(_) | ShardMessage::Data { .. }) => length,
        _ if length > MAX_SCALAR_LENGTH => length * LIST_FACTOR,
        _ => length,
    }
}

/// Returns the length, prefix included, of the frame that starts `buffer`, or `None` if the
/// prefix is incomplete.
pub fn get_frame_length(buffer: &[u8]) -> Result<Option<usize>, FrameError> {
    let Some(prefix) = buffer.first_chunk() else {
        return Ok(None);
    };
    let length = (u32::from_le_bytes(*prefix) as usize).saturating_add(FRAME_PREFIX_LENGTH);
    if length > MAX_FRAME_LENGTH {
        return Err(FrameError::Oversized(length));
    }
    Ok(Some(length))
}

/// Decodes the frame that starts `buffer`. Returns the message and the frame's length, or `None`
/// if the frame is incomplete.
///
/// Bytes after the known fields are ignored. An unknown type, or an unknown enum variant or record
/// version in a field, gives [`Message::Unknown`].
pub fn decode_frame(buffer: &[u8]) -> Result<Option<(Message, usize)>, FrameError> {
    let Some((code, fields, length)) = split_frame(buffer)? else {
        return Ok(None);
    };
    let message_type = MessageType::from_code(code);
    let message = match message_type.decode_fields(&mut postcard::Deserializer::from_bytes(fields))
    {
        Ok(message) => message,
        Err(DeserializerError::Custom(_)) => Message::Unknown,
        Err(_) => return Err(FrameError::Malformed),
    };
    Ok(Some((message, length)))
}

/// The code, the fields and the length of a frame.
type FrameParts<'a> = ([u8; CODE_LENGTH], &'a [u8], usize);

/// Splits the frame that starts `buffer`, or returns `None` if it is incomplete.
pub(crate) fn split_frame(buffer: &[u8]) -> Result<Option<FrameParts<'_>>, FrameError> {
    let Some(frame) = get_frame_length(buffer)?.and_then(|length| buffer.get(..length)) else {
        return Ok(None);
    };
    let (code, fields) = frame[FRAME_PREFIX_LENGTH..]
        .split_first_chunk()
        .ok_or(FrameError::Malformed)?;
    Ok(Some((*code, fields, frame.len())))
}
