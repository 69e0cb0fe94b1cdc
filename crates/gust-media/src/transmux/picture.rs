//! What the video parsers make of one message.

use super::format::TrackFormat;
use crate::h264::SliceHeader;

#[derive(Debug)]
pub(super) struct Picture {
    pub kind: PictureKind,
    /// The MP4 sample data.
    pub data: Vec<u8>,
    /// That of its first slice, if it is H.264.
    pub slice_header: Option<SliceHeader>,
}

#[derive(Debug)]
pub(super) struct TimedPicture {
    pub picture: Picture,
    /// The decode time, and the presentation time relative to it.
    pub time_ms: u64,
    pub offset_ms: i32,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum PictureKind {
    /// The message holds no picture.
    Absent,
    /// The decoder configuration of the picture has not arrived.
    Unconfigured,
    /// Decoding can start here, in this format.
    Sync(TrackFormat),
    Dependent {
        is_bidirectional: bool,
    },
    /// Further slices of the previous picture.
    Continuation,
}

impl Picture {
    pub fn from_kind(kind: PictureKind) -> Self {
        Self {
            kind,
            data: Vec::new(),
            slice_header: None,
        }
    }
}
