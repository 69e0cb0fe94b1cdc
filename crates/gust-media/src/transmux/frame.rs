//! The codec-level input of the transmuxer, which every ingest protocol and container yields.

use bytes::Bytes;

/// Coded media or a decoder configuration, for one track.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Frame {
    /// Whether the track is audio or video.
    pub kind: TrackKind,
    /// Tells the tracks of one kind apart. A stream's only track has the ID 0.
    pub track_id: u8,
    /// The codec of `data`.
    pub codec: Codec,
    /// Decode time on the encoder's clock, modulo 2^32.
    pub timestamp_ms: u32,
    /// Unset for a picture that the container gives no time, which then follows the previous one at the frame rate.
    pub has_timestamp: bool,
    /// What `data` is.
    pub content: Content,
    /// Empty only for an Opus configuration, which then means stereo.
    pub data: Bytes,
    /// Data of this track was lost just before. Video is then skipped up to the next keyframe.
    pub follows_loss: bool,
}

/// Whether a track holds audio or video.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names describe the variants")]
pub enum TrackKind {
    Audio,
    Video,
}

/// The FourCC of a codec, as in Enhanced RTMP. Only those with a constant are carried.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Codec(pub [u8; 4]);

/// What the data of a [`Frame`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Content {
    /// A decoder configuration. Only Opus and raw AAC need one: the others may carry theirs in-band.
    Config,
    /// From Enhanced RTMP: the name-value pairs of video, or the `MultichannelConfig` of audio.
    Metadata,
    /// Pictures or audio samples.
    Coded {
        /// The container marks it as a keyframe. This is only a hint, since the bitstream decides.
        is_keyframe: bool,
        /// Presentation time minus decode time.
        composition_offset_ms: i32,
    },
}

impl Frame {
    /// Creates a coded frame of track 0 that is presented at its decode time.
    pub fn new(kind: TrackKind, codec: Codec, timestamp_ms: u32, data: Bytes) -> Self {
        Self {
            kind,
            track_id: 0,
            codec,
            timestamp_ms,
            has_timestamp: true,
            content: Content::Coded {
                is_keyframe: false,
                composition_offset_ms: 0,
            },
            data,
            follows_loss: false,
        }
    }
}

impl TrackKind {
    /// Returns `audio` or `video`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Audio => "audio",
            Self::Video => "video",
        }
    }
}

impl Codec {
    /// NAL units with start codes or length prefixes.
    pub const H264: Self = Self(*b"avc1");
    /// The NAL units of one picture, with start codes or length prefixes.
    pub const HEVC: Self = Self(*b"hvc1");
    /// One temporal unit.
    pub const AV1: Self = Self(*b"av01");
    /// Whole frames, raw or in ADTS.
    pub const AAC: Self = Self(*b"mp4a");
    /// One packet.
    pub const OPUS: Self = Self(*b"Opus");

    pub(super) fn format_name(self) -> String {
        match &self.0 {
            b"vp08" => "VP8".into(),
            b"vp09" => "VP9".into(),
            b".mp3" => "MP3".into(),
            other => other.escape_ascii().to_string(),
        }
    }
}

impl Content {
    pub(super) fn is_coded(self) -> bool {
        matches!(self, Self::Coded { .. })
    }
}
