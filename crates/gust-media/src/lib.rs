//! Video formats at the two ends of a Gust stream. Relays never use this crate.
//!
//! ```text
//! (gust-ingest) -> transmux -> (publisher, relays, viewer) -> playback -> file, hls or browser
//! ```
//!
//! A video stream's payload is a series of fragmented MP4 fragments (`moof` and `mdat`), each with
//! at most one video and one audio track. A fragment may span several parts. The initialization
//! segment (`ftyp` and `moov`) is the codec init that accompanies keyframe parts. The duration of a
//! fragment's last picture may be an estimate: the next fragment's decode time states the true one.

mod aac;
mod bits;
pub mod clip;
mod h264;
#[cfg(not(target_arch = "wasm32"))]
pub mod hls;
mod mp4;
#[cfg(not(target_arch = "wasm32"))]
mod output;
mod playback;
#[cfg(not(target_arch = "wasm32"))]
pub mod transmux;

pub use mp4::{InitSegment, Mp4Error};
#[cfg(not(target_arch = "wasm32"))]
pub use output::{OutputAssembler, OutputError, OutputWriter};
pub use playback::{
    CaptionDecoder, EncodedFrame, Fragment, FragmentAssembler, FrameFormat, PlayedPart,
    PlayerAdapter, TrackFrames,
};
