//! Frames on their way to a socket, and the reassembly of frames from one.

use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use gust_log::Part;
use gust_wire::{
    DeltaContext, FRAME_PREFIX_LENGTH, LiveMessage, Message, PartRange, encode_delta_frame,
    encode_frame, get_frame_length, measure_frame,
};

use super::TransportError;

/// A queued message.
#[derive(Clone)]
pub enum OutgoingFrame {
    /// Encoded once for all recipients of a broadcast.
    Encoded(Arc<EncodedFrame>),
    /// Encoded when it is written. Until then its payload stays shared with the node's cache, so
    /// the backlogs of thousands of joiners cost one copy.
    Deferred {
        /// The message.
        message: Box<Message>,
        /// The length of its encoding.
        length: usize,
    },
}

pub struct EncodedFrame {
    encoding: Encoding,
    length: usize,
    /// Includes `length` until the last recipient has sent or dropped the frame.
    total_bytes: Option<Arc<AtomicUsize>>,
}

enum Encoding {
    Other(Vec<u8>),
    /// A live part is encoded on demand, since most are needed only as a delta.
    Part {
        part: Part,
        whole: OnceLock<Vec<u8>>,
        delta: OnceLock<Vec<u8>>,
    },
}

impl Drop for EncodedFrame {
    fn drop(&mut self) {
        if let Some(total_bytes) = &self.total_bytes {
            total_bytes.fetch_sub(self.length, Relaxed);
        }
    }
}

impl OutgoingFrame {
    /// Encodes `message` once, however often the frame is cloned.
    pub fn encode(message: &Message) -> Self {
        Self::from_encoding(message, None, None)
    }

    /// Uses `bytes`, if given, in place of the encoding of `message`. The frame's length counts towards
    /// `total_bytes` for as long as it exists.
    pub fn from_encoding(
        message: &Message,
        bytes: Option<Vec<u8>>,
        total_bytes: Option<Arc<AtomicUsize>>,
    ) -> Self {
        let length = bytes
            .as_ref()
            .map_or_else(|| measure_frame(message), Vec::len);
        if let Some(total_bytes) = &total_bytes {
            total_bytes.fetch_add(length, Relaxed);
        }
        let encoding = match get_live_part(message) {
            Some(part) => {
                let whole = bytes.map_or_else(OnceLock::new, OnceLock::from);
                let (part, delta) = (part.clone(), whole.clone());
                Encoding::Part { part, whole, delta }
            }
            None => Encoding::Other(bytes.unwrap_or_else(|| encode_frame(message))),
        };
        Self::Encoded(Arc::new(EncodedFrame {
            encoding,
            length,
            total_bytes,
        }))
    }

    /// Queues `message` without encoding it.
    pub fn defer(message: Message) -> Self {
        Self::Deferred {
            length: measure_frame(&message),
            message: Box::new(message),
        }
    }

    /// Returns the encoded length, which that of a delta frame does not exceed.
    #[allow(clippy::len_without_is_empty, reason = "a frame is never empty")]
    pub fn len(&self) -> usize {
        match self {
            Self::Encoded(frame) => frame.length,
            Self::Deferred { length, .. } => *length,
        }
    }

    /// Returns whether the frame is a broadcast, or a live part that the node's cache holds too.
    pub fn is_shared(&self) -> bool {
        match self {
            Self::Encoded(_) => true,
            Self::Deferred { message, .. } => {
                get_live_part(message).is_some_and(|part| part.payload.is_shared())
            }
        }
    }

    /// Returns the encoding for the connection that has `context`, on which it must be written next.
    pub fn to_bytes(&self, context: &mut DeltaContext) -> Cow<'_, [u8]> {
        match self {
            Self::Encoded(frame) => Cow::Borrowed(match &frame.encoding {
                Encoding::Other(bytes) => bytes,
                Encoding::Part { part, delta, .. } if context.record_sent(&part.header) => {
                    delta.get_or_init(|| encode_delta_frame(part))
                }
                Encoding::Part { part, whole, .. } => {
                    whole.get_or_init(|| encode_frame(&LiveMessage::Part(part.clone()).into()))
                }
            }),
            Self::Deferred { message, .. } => Cow::Owned(match get_live_part(message) {
                Some(part) if context.record_sent(&part.header) => encode_delta_frame(part),
                _ => encode_frame(message),
            }),
        }
    }

    /// Returns the live part that the frame carries.
    pub fn get_part(&self) -> Option<PartRange> {
        match self {
            Self::Encoded(frame) => match &frame.encoding {
                Encoding::Part { part, .. } => Some(PartRange::from_part(part)),
                Encoding::Other(_) => None,
            },
            Self::Deferred { message, .. } => PartRange::from_message(message),
        }
    }

    /// Returns the parts that queueing this frame removes.
    pub fn get_cancelled_parts(&self) -> Option<PartRange> {
        if let Self::Deferred { message, .. } = self
            && let Message::Live(LiveMessage::Cancelled(range)) = **message
        {
            return Some(range);
        }
        None
    }
}

fn get_live_part(message: &Message) -> Option<&Part> {
    match message {
        Message::Live(LiveMessage::Part(part)) => Some(part),
        _ => None,
    }
}

/// Reassembles messages from a byte stream. It holds a buffer only while a frame is incomplete.
#[derive(Default)]
pub(super) struct FrameAssembler {
    incomplete_frame: Vec<u8>,
    context: DeltaContext,
}

impl FrameAssembler {
    pub fn count_buffered_bytes(&self) -> usize {
        self.incomplete_frame.capacity()
    }

    /// Consumes `bytes` and appends the messages that they complete to `messages`.
    pub fn push(
        &mut self,
        mut bytes: &[u8],
        messages: &mut Vec<Message>,
    ) -> Result<(), TransportError> {
        let frame = &mut self.incomplete_frame;
        while !bytes.is_empty() {
            if frame.is_empty()
                && let Some((message, length)) = self.context.decode_frame(bytes)?
            {
                messages.push(message);
                bytes = &bytes[length..];
                continue;
            }
            let missing_length =
                get_frame_length(frame)?.unwrap_or(FRAME_PREFIX_LENGTH) - frame.len();
            let fragment;
            (fragment, bytes) = bytes.split_at(missing_length.min(bytes.len()));
            frame.reserve_exact(missing_length);
            frame.extend_from_slice(fragment);
            if let Some((message, _)) = self.context.decode_frame(frame)? {
                messages.push(message);
                *frame = Vec::new();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gust_wire::SessionMessage;

    use super::*;

    #[test]
    fn every_fragment_length_yields_the_same_messages() {
        let expected: Vec<Message> = (0..20)
            .map(|shift| {
                SessionMessage::Pong {
                    unix_ms: 1 << (3 * shift),
                }
                .into()
            })
            .collect();
        let stream: Vec<u8> = expected.iter().flat_map(encode_frame).collect();
        for fragment_length in 1..=stream.len() {
            let (mut assembler, mut messages) = (FrameAssembler::default(), Vec::new());
            for fragment in stream.chunks(fragment_length) {
                assembler.push(fragment, &mut messages).unwrap();
            }
            assert_eq!(messages, expected);
            assert_eq!(assembler.incomplete_frame.capacity(), 0);
        }
    }
}
