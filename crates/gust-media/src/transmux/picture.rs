//! What the video parsers make of one message.

use super::format::TrackFormat;

#[derive(Debug)]
pub(super) struct Picture {
    pub kind: PictureKind,
    /// The MP4 sample data.
    pub data: Vec<u8>,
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
        }
    }
}
