//! Video formats at the two ends of a Gust stream. Relays never use this crate.
//!
//! ```text
//! encoder -> rtmp -> transmux -> (publisher, relays, viewer) -> playback -> pipe, hls or browser
//! ```
//!
//! A video stream's payload is a series of fragmented MP4 fragments (`moof` and `mdat`) with H.264
//! and AAC samples. A fragment may span several parts. The initialization segment (`ftyp` and
//! `moov`) is the codec init that accompanies keyframe parts.

#[cfg(not(target_arch = "wasm32"))]
pub mod hls;
mod playback;
#[cfg(not(target_arch = "wasm32"))]
pub mod rtmp;
#[cfg(not(target_arch = "wasm32"))]
pub mod transmux;

pub use playback::{
    Fragment, FragmentAssembler, InitSegment, Mp4Error, OutputAssembler, PlayedPart,
};
