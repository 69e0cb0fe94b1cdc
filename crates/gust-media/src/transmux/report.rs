//! What the streamer is told about an encoder's stream.

use super::frame::TrackKind;

/// Why an encoder's stream cannot be carried.
#[derive(Debug, thiserror::Error)]
pub enum TransmuxError {
    /// The video codec is not H.264, HEVC or AV1.
    #[error("video codec {0} is not supported; set the encoder to H.264")]
    VideoCodec(String),
    /// The audio codec is not AAC or Opus.
    #[error("audio codec {0} is not supported; set the encoder to AAC")]
    AudioCodec(String),
    /// The named header is malformed.
    #[error("the {0} is invalid")]
    InvalidConfig(&'static str),
    /// A decoder configuration exceeds this many bytes.
    #[error("a decoder configuration exceeds {0} bytes")]
    OversizedConfig(usize),
    /// A video message has more than this many frames.
    #[error("a video message holds over {0} frames; send one frame in each message")]
    TooManyPictures(usize),
    /// A frame is shorter than its fields. The transmuxer skips it with a warning.
    #[error("truncated frame: {0}")]
    Truncated(#[from] bytes::TryGetError),
    /// A metadata packet is not AMF0. The transmuxer skips it with a warning.
    #[error("a metadata packet is not valid AMF0")]
    MalformedMetadata,
    /// A decoder configuration cannot be represented in MP4.
    #[error("invalid decoder configuration: {0}")]
    Mp4(#[from] mp4_atom::Error),
}

impl TransmuxError {
    /// Returns the warning with which a frame of `kind` is skipped, or this error if it ends the stream.
    pub fn into_warning(self, kind: TrackKind) -> Result<TransmuxWarning, Self> {
        match self {
            Self::Truncated(_) | Self::MalformedMetadata => {
                Ok(TransmuxWarning::MalformedFrame(kind.get_name()))
            }
            error => Err(error),
        }
    }
}

/// A property of a stream that is carried, but that viewers will notice.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum TransmuxWarning {
    #[error(
        "the video is HEVC (H.265), which plays in Safari, and in Chrome, Edge and Firefox only with a hardware decoder; H.264 plays everywhere"
    )]
    Hevc,
    #[error(
        "the video is AV1, which Safari plays only on devices with a hardware decoder; H.264 plays everywhere"
    )]
    Av1,
    #[error(
        "the audio is Opus, which older versions of Safari and many HLS players cannot play; AAC plays everywhere"
    )]
    Opus,
    #[error(
        "the video is not 8-bit 4:2:0 (H.264 profile {0}), which many browsers cannot play; in ffmpeg, add -pix_fmt yuv420p"
    )]
    VideoProfile(u8),
    #[error(
        "the video uses intra refresh instead of keyframes, so some browsers show no picture to a viewer who joins late, and a change of quality freezes the picture; turn off intra refresh in the encoder"
    )]
    IntraRefresh,
    #[error(
        "the audio is AAC of object type {0}, which browsers cannot play; set the encoder to AAC-LC"
    )]
    AudioProfile(u32),
    #[error(
        "the AAC audio has a nonstandard layout of {0} channels, such as 5.1(side), which some browsers and HLS players cannot play; in ffmpeg, add -ac 2"
    )]
    ChannelLayout(u32),
    #[error(
        "the AAC audio has no valid sequence header; from its frames, assuming {0} Hz and {1} channels"
    )]
    GuessedAudioFormat(u32, u32),
    #[error(
        "the Opus sequence header is empty; assuming that its {0} channels are coded as libopus codes them"
    )]
    GuessedOpusStreams(u8),
    #[error("the {0} has no sequence header or parameter sets; it is skipped until they arrive")]
    MissingConfig(&'static str),
    #[error("the video does not start with a keyframe; it is skipped until one arrives")]
    MissingKeyframe,
    #[error(
        "the encoder sends its {0} over a second after the other track, which delays the stream as much; reduce the encoder's lookahead, or make it interleave the tracks"
    )]
    LaggingTrack(&'static str),
    #[error("the encoder sent a malformed {0} message, which was skipped")]
    MalformedFrame(&'static str),
    #[error(
        "some {0} was lost on its way from the encoder, which viewers notice as a short freeze or silence"
    )]
    LostData(&'static str),
    #[error("the MPEG-TS stream may end inside its last picture, which is dropped")]
    TruncatedPicture,
    #[error(
        "{0} is late or has stopped, so viewers do without it for now; if it is transcoded, the machine may be too slow"
    )]
    LateRendition(String),
    #[error(
        "{0} has no keyframes at those of the first track, so viewers do without it; give every track the same keyframe interval, without scene detection"
    )]
    UnalignedKeyframes(String),
    #[error("the {0}p rendition is not produced while the encoder's picture is no higher")]
    NeedlessRendition(u16),
    #[error("ffmpeg failed to produce the {0}p rendition: {1}")]
    TranscoderFailed(u16, String),
    #[error(
        "{0} track {1} is not published; a stream has one audio track and up to seven video tracks"
    )]
    ExtraTrack(&'static str, u8),
    #[error("the MPEG-TS stream has several programs; only the first is published")]
    ExtraPrograms,
    #[error(
        "the timestamps of audio and video have different bases; the tracks are aligned by arrival"
    )]
    DifferentTimeBases,
    #[error(
        "the video's timestamps do not advance, so its frames are timed by the audio, or by their arrival"
    )]
    StuckTimestamps,
    #[error(
        "audio messages are further apart than one frame lasts, so browsers may not play the stream; check the encoder's sample rate, and send one AAC frame in each message"
    )]
    SparseAudio,
    #[error(
        "the encoder sent nothing while one track paused, so viewers stalled; in ffmpeg, add -max_interleave_delta 500000, and with libx264 -tune zerolatency"
    )]
    WithheldTrack,
}

/// The warnings of one connection. Each kind is reported once.
#[derive(Debug, Default)]
pub(super) struct Warnings {
    warnings: Vec<TransmuxWarning>,
    reported_count: usize,
}

impl Warnings {
    pub fn add_warning(&mut self, warning: TransmuxWarning) {
        if !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }

    pub fn poll_warning(&mut self) -> Option<TransmuxWarning> {
        let warning = self.warnings.get(self.reported_count)?;
        self.reported_count += 1;
        Some(warning.clone())
    }
}
