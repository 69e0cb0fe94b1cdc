//! The subset of fragmented MP4 that Gust publishes (ISO/IEC 14496-12, as Media Source Extensions
//! restrict it). A streamer can sign anything, so malformed input is an error and never a panic.

pub(crate) mod boxes;
mod fragment;
mod geometry;
mod init;
#[cfg(not(target_arch = "wasm32"))]
mod last_picture;

pub(crate) use fragment::{Run, Sample, decode_fragment, encode_fragment};
#[cfg(not(target_arch = "wasm32"))]
pub(crate) use geometry::{Geometry, Orientation};
pub use init::InitSegment;
pub(crate) use init::{Codec, Track, write_movie_header};
#[cfg(not(target_arch = "wasm32"))]
pub(crate) use init::{encode_init, replace_sample_entry};
#[cfg(not(target_arch = "wasm32"))]
pub(crate) use last_picture::LastPicture;

/// Why a payload is not playable video.
#[derive(Debug, thiserror::Error)]
pub enum Mp4Error {
    /// A required box is absent.
    #[error("missing or truncated MP4 box {0}")]
    MissingBox(mp4_atom::FourCC),
    /// A box is malformed.
    #[error("invalid MP4 box: {0}")]
    InvalidBox(#[from] mp4_atom::Error),
    /// The stream is outside the subset of MP4 that Gust publishes.
    #[error("unsupported MP4: {0}")]
    Unsupported(&'static str),
}
