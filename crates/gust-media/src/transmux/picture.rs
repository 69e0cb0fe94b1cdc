//! What the video parsers make of one message.

use super::format::TrackFormat;

#[derive(Debug)]
pub(super) struct Picture {
    pub kind: PictureKind,
    /// The MP4 sample data.
    pub data: Vec<u8>,
    /// `None` if pictures are presented in decode order, or the order is not known.
    pub order: Option<PictureOrder>,
}

/// The position of a picture in presentation order.
#[derive(Debug, Clone, Copy)]
pub(super) struct PictureOrder {
    /// The lowest `bit_count` bits of the picture order count.
    pub count: u32,
    pub bit_count: u32,
    /// The count restarts here.
    pub is_idr: bool,
    /// An odd count may be that of a second field.
    pub allows_fields: bool,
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
            order: None,
        }
    }
}
