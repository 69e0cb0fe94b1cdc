//! The values that cross to JavaScript. `Tsify` derives their TypeScript declarations.

use bytes::Bytes;
use gust_media::{FrameFormat, TrackFrames};
use serde::Serialize;
use tsify::Tsify;

/// A network command or a playback event.
#[derive(Debug, Serialize, Tsify)]
#[serde(tag = "kind", rename_all = "camelCase")]
pub enum Output {
    /// Open a WebSocket with this subprotocol.
    Connect {
        connection: u32,
        url: String,
        protocol: &'static str,
    },
    /// Send one binary message, once the WebSocket is open.
    Send {
        connection: u32,
        #[tsify(type = "Uint8Array<ArrayBuffer>")]
        frame: Bytes,
    },
    /// Close a WebSocket, without reporting it.
    Close { connection: u32 },
    /// Play this verified fragment after the previous one.
    Fragment { fragment: Box<Fragment> },
    /// The name and MIME type of each quality, highest first.
    Renditions { types: Vec<(String, String)> },
    /// Show no further frame of the fragments so far.
    Flush {
        /// `revoked` or `compromised`. Absent if a seek restarts the session.
        reason: Option<&'static str>,
    },
    /// The content of a conflict proof file, for `gust verify`.
    Conflict {
        #[tsify(type = "Uint8Array<ArrayBuffer>")]
        proof: Bytes,
    },
    /// A relay sent something that failed verification.
    Rejected { reason: String },
    /// The streamer sends viewers to this channel.
    Raid { channel: String },
    /// The key that signed the last raid is revoked or compromised.
    RaidWithdrawn,
}

/// The media of a fragment.
#[derive(Debug, Serialize, Tsify)]
#[serde(tag = "kind", rename_all = "camelCase")]
pub enum Media {
    /// For Media Source Extensions.
    Boxes {
        /// One `moof` and its `mdat`.
        #[tsify(type = "Uint8Array<ArrayBuffer>")]
        data: Bytes,
        /// The initialization segment, if the fragment starts with a keyframe.
        #[tsify(type = "Uint8Array<ArrayBuffer> | undefined")]
        init: Option<Bytes>,
    },
    /// For WebCodecs.
    Frames {
        video: Option<Track>,
        audio: Option<Track>,
    },
}

/// A [`gust_media::TrackFrames`].
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct Track {
    pub codec: String,
    #[tsify(type = "Uint8Array<ArrayBuffer> | undefined")]
    pub description: Option<Bytes>,
    /// The coded width and height of video, or the sample rate and channel count of audio.
    pub dimensions: (u32, u32),
    /// The width of a pixel divided by its height.
    pub pixel_aspect: f64,
    pub frames: Vec<Frame>,
}

/// A [`gust_media::EncodedFrame`], with the field names of WebCodecs. Times are microseconds.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct Frame {
    #[tsify(type = "Uint8Array<ArrayBuffer>")]
    pub data: Bytes,
    pub timestamp: f64,
    pub decode_timestamp: f64,
    #[tsify(type = "\"key\" | \"delta\"")]
    pub r#type: &'static str,
}

impl From<TrackFrames> for Track {
    fn from(track: TrackFrames) -> Self {
        let (dimensions, (width, height)) = match track.format {
            FrameFormat::Video {
                coded_size: (width, height),
                pixel_aspect,
            } => ((width.into(), height.into()), pixel_aspect),
            FrameFormat::Audio {
                sample_rate,
                channel_count,
            } => ((sample_rate, channel_count), (1, 1)),
        };
        let frames = track.frames.into_iter().map(|frame| Frame {
            data: frame.data,
            timestamp: frame.time_us as f64,
            decode_timestamp: frame.decode_time_us as f64,
            r#type: if frame.is_key { "key" } else { "delta" },
        });
        Self {
            codec: track.codec,
            description: track.description,
            dimensions,
            pixel_aspect: f64::from(width) / f64::from(height),
            frames: frames.collect(),
        }
    }
}

/// Consecutive frames, on a timeline without holes.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct Fragment {
    pub media: Media,
    /// Playback can start at it.
    pub is_keyframe: bool,
    /// It is the first, or follows a gap or an encoder restart.
    pub is_discontinuity: bool,
    pub has_new_init: bool,
    /// False if only the audio advances, under a still picture or none.
    pub has_video: bool,
    pub mime_type: String,
    /// The rotation and flip of its pictures, as matrix entries.
    pub orientation: [i32; 4],
    /// The name of its quality, if the stream has several.
    pub rendition: Option<String>,
    pub start_seconds: f64,
    pub end_seconds: f64,
    /// The time from which the display is no older than `capture_time_ms`.
    pub display_seconds: f64,
    /// Unix time on the publisher's clock.
    pub capture_time_ms: f64,
    /// Capture time from this fragment to the newest media that a verified header announces.
    pub backlog_ms: u64,
    /// The sequence of its part, which tells its show.
    pub sequence: u64,
    /// The fragment starts at or before the target of a seek.
    pub is_preroll: bool,
    /// The captions on screen at its end, if the stream has had any.
    pub caption: Option<String>,
    /// What is missing before the fragment.
    pub gap: Option<Gap>,
}

/// An interruption of the video.
#[derive(Debug, Serialize, Tsify)]
pub struct Gap {
    pub seconds: f64,
    /// As in event files, or `encoder` if the streamer's encoder reconnected.
    pub reason: &'static str,
}

/// Missing video that no fragment follows.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct FinalGap {
    /// Unix time on the publisher's clock.
    pub end_capture_time_ms: u64,
    pub reason: &'static str,
}

/// The state of a session.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct SessionStatus {
    /// Named as in event files.
    pub state: &'static str,
    /// Why no live video plays: named as in event files, or `not_video`.
    pub reason: Option<&'static str>,
    /// The `did:key` of the channel.
    pub channel: String,
    /// The streamer's signed claims.
    pub name: Option<String>,
    pub title: Option<String>,
    /// The age of the frame on display.
    pub lag_ms: Option<u64>,
    /// To the relay that sends the live video.
    pub round_trip_ms: Option<u64>,
    pub range: Option<Range>,
    /// The retained shows, oldest first.
    pub shows: Vec<ShowSpan>,
    /// `shows` rests on the channel's records, and not only on its newest header.
    pub has_show_records: bool,
    /// The highest sequence that the session has played or skipped.
    pub passed_sequence: Option<u64>,
    /// The names of the stream's qualities, highest first.
    pub renditions: Vec<String>,
    /// The target of a seek has not arrived.
    pub is_seeking: bool,
}

/// The sequences that can be played. A sequence is about a Unix second.
#[derive(Debug, Clone, Copy, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct Range {
    pub first: u64,
    pub last: u64,
    /// The first sequence of the newest broadcast.
    pub broadcast_start: u64,
    pub has_ended: bool,
}

/// The sequences of a show.
#[derive(Debug, Clone, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct ShowSpan {
    pub first: u64,
    pub last: u64,
    /// The last title that the session has seen for it, or else the one in its signed record.
    pub title: Option<String>,
    /// Only revoked keys signed its records. The streamer may have vouched for its video.
    pub is_revoked: bool,
}

/// A recording or clip whose signatures are valid.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct VerifiedFile {
    pub channel: String,
    pub first_sequence: u64,
    /// It is an exported clip, which may have C2PA credentials.
    pub is_clip: bool,
    /// The streamer's closed records show that it has every segment of a show.
    pub is_whole_show: bool,
    /// Each interruption, with its time in `movie` in seconds.
    pub gaps: Vec<(f64, Gap)>,
    /// Each change of the captions, with its time in `movie` in seconds.
    pub captions: Vec<(f64, String)>,
    /// Why the signed payload is not video, in which case `movie` is empty.
    pub media_error: Option<String>,
    /// Its video, as an unfragmented MP4 file without a `moov`.
    #[tsify(type = "Uint8Array<ArrayBuffer>")]
    pub movie: Bytes,
    /// One for each consecutive audio format.
    pub sections: Vec<FileSection>,
}

/// A [`gust_media::clip::ClipSection`] with times in seconds.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct FileSection {
    pub base_seconds: f64,
    pub start_seconds: f64,
    pub end_seconds: f64,
    #[tsify(type = "Uint8Array<ArrayBuffer>")]
    pub moov: Bytes,
}
