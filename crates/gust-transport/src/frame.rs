//! Frames on their way to a socket, and the reassembly of frames from one.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use gust_wire::{
    FRAME_PREFIX_LENGTH, LiveMessage, Message, PartRange, decode_frame, encode_frame,
    get_frame_length, measure_frame,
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
    bytes: Vec<u8>,
    part: Option<PartRange>,
    /// Includes `bytes` until the last recipient has sent or dropped the frame.
    total_bytes: Option<Arc<AtomicUsize>>,
}

impl Drop for EncodedFrame {
    fn drop(&mut self) {
        if let Some(total_bytes) = &self.total_bytes {
            total_bytes.fetch_sub(self.bytes.len(), Relaxed);
        }
    }
}

impl OutgoingFrame {
    /// Encodes `message` now.
    pub fn encode(message: &Message) -> Self {
        Self::from_encoding(message, encode_frame(message), None)
    }

    /// The frame's length counts towards `total_bytes` for as long as it exists.
    pub fn from_encoding(
        message: &Message,
        bytes: Vec<u8>,
        total_bytes: Option<Arc<AtomicUsize>>,
    ) -> Self {
        if let Some(total_bytes) = &total_bytes {
            total_bytes.fetch_add(bytes.len(), Relaxed);
        }
        let part = PartRange::from_message(message);
        Self::Encoded(Arc::new(EncodedFrame {
            bytes,
            part,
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

    /// Returns the encoded length.
    #[allow(clippy::len_without_is_empty, reason = "a frame is never empty")]
    pub fn len(&self) -> usize {
        match self {
            Self::Encoded(frame) => frame.bytes.len(),
            Self::Deferred { length, .. } => *length,
        }
    }

    /// Returns whether the frame is a broadcast, or a live part that the node's cache holds too.
    pub fn is_shared(&self) -> bool {
        match self {
            Self::Encoded(_) => true,
            Self::Deferred { message, .. } => {
                matches!(&**message, Message::Live(LiveMessage::Part(part)) if part.payload.is_shared())
            }
        }
    }

    /// Returns the encoding.
    pub fn to_bytes(&self) -> Cow<'_, [u8]> {
        match self {
            Self::Encoded(frame) => Cow::Borrowed(&frame.bytes),
            Self::Deferred { message, .. } => encode_frame(message).into(),
        }
    }

    /// Returns the live part that the frame carries.
    pub fn get_part(&self) -> Option<PartRange> {
        match self {
            Self::Encoded(frame) => frame.part,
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

/// Reassembles messages from a byte stream. It holds memory only while a frame is incomplete.
#[derive(Default)]
pub(super) struct FrameAssembler {
    incomplete_frame: Vec<u8>,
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
                && let Some((message, length)) = decode_frame(bytes)?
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
            if let Some((message, _)) = decode_frame(frame)? {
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
