//! Encodes with ffmpeg, runs the result through this crate, and decodes it with ffmpeg again.

mod hls;
mod playback;
mod rtmp;
mod support;
mod transmux;
