//! Finds the keyframe at which an output must begin.

use gust_log::{Position, SignedHeader};

/// Returns the position from which the part of `header` is decoded. If that is an earlier part and no keyframe,
/// its own header leads further back.
///
/// A header names no keyframe of an earlier broadcast, although video continues across a revocation or a pause. A
/// stream without a codec init and without keyframes can be entered at any segment.
pub(crate) fn find_decoding_start(header: &SignedHeader) -> Position {
    let is_continued =
        header.init_hash.is_some() && !header.flags.is_discontinuity && !header.is_takeover();
    match (header.keyframe, header.previous) {
        (Some(keyframe), _) => keyframe,
        _ if !is_continued => Position::new(header.position.sequence, 0),
        (None, Some(previous)) if header.is_broadcast_start() => previous.position,
        (None, _) => Position::new(header.broadcast.first_sequence, 0),
    }
}
