//! Encodes with ffmpeg, runs the result through this crate, and decodes it with ffmpeg again.

mod browser;
mod clips;
mod codecs;
mod encoders;
mod hls;
mod playback;
mod renditions;
mod rtmp;
mod support;
mod transmux;
