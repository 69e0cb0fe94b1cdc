//! The values that cross to JavaScript. `Tsify` derives their TypeScript declarations.

use bytes::Bytes;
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
    Fragment { fragment: Fragment },
    /// About this many seconds of the stream are missing before the next fragment.
    Gap { seconds: u64, reason: &'static str },
    /// Show no further frame of the fragments so far.
    Flush,
    /// The content of a conflict proof file, for `gust verify`.
    Conflict {
        #[tsify(type = "Uint8Array<ArrayBuffer>")]
        proof: Bytes,
    },
    /// A relay sent something that failed verification.
    Rejected { reason: String },
    /// The streamer sends viewers to this channel.
    Raid { channel: String },
    /// Why nothing plays.
    Warning { message: String },
}

/// One `moof` and `mdat`, on a timeline without holes.
#[derive(Debug, Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct Fragment {
    #[tsify(type = "Uint8Array<ArrayBuffer>")]
    pub data: Bytes,
    /// The initialization segment, present exactly if the fragment starts with a keyframe.
    #[tsify(type = "Uint8Array<ArrayBuffer> | undefined")]
    pub init: Option<Bytes>,
    pub has_new_init: bool,
    /// False if only the audio advances, under a still picture or none.
    pub has_video: bool,
    pub mime_type: String,
    pub start_seconds: f64,
    pub end_seconds: f64,
    /// Unix time on the publisher's clock.
    pub capture_time_ms: f64,
    /// Capture time from this fragment to the newest media that a verified header announces.
    pub backlog_ms: u64,
    /// The first sequence of the fragment's broadcast.
    pub first_sequence: u64,
}
