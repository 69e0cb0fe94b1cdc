//! Invalid frames. A state machine can only send messages, so the relay marks a part, and the
//! backend's encoder damages the frame of each marked part.

use gust_log::{Part, Payload};
use gust_wire::{FRAME_PREFIX_LENGTH, MAX_FRAME_LENGTH, Message, encode_frame};
use rand::prelude::*;

use crate::SeededRng;
use crate::inspect::get_part;

/// The payloads that mark a part.
const TRUNCATED: &[u8] = b"gust-lab: truncate this frame";
const SHORTENED: &[u8] = b"gust-lab: remove the last byte of this frame";
const OVERSIZED: &[u8] = b"gust-lab: extend this frame past the limit";
const EMPTY: &[u8] = b"gust-lab: empty this frame";
const MARKERS: [&[u8]; 4] = [TRUNCATED, SHORTENED, OVERSIZED, EMPTY];

pub(super) fn mark_part(rng: &mut SeededRng, part: &mut Part) {
    part.payload = Payload::new(MARKERS[rng.random_range(..MARKERS.len())]);
}

/// Returns the invalid frame that stands for `message`, if it holds a marked part.
pub fn encode_invalid_frame(message: &Message) -> Option<Vec<u8>> {
    let payload = &get_part(message)?.payload[..];
    let marker = MARKERS.into_iter().find(|marker| *marker == payload)?;
    let mut frame = encode_frame(message);
    let length = match marker {
        TRUNCATED => frame.len() / 2,
        SHORTENED => frame.len() - 1,
        OVERSIZED => MAX_FRAME_LENGTH + 1,
        _ => FRAME_PREFIX_LENGTH,
    };
    // The sender's own queue refuses more bytes than the limit, so only the prefix exceeds it.
    frame.resize(length.min(frame.len() + 1), 0);
    frame[..FRAME_PREFIX_LENGTH]
        .copy_from_slice(&((length - FRAME_PREFIX_LENGTH) as u32).to_le_bytes());
    Some(frame)
}
