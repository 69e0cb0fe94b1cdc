//! Encodes with ffmpeg, runs the result through this crate, and decodes it with ffmpeg again.

mod browser;
mod clips;
mod codecs;
mod encoders;
mod enhanced;
mod frames;
mod geometry;
mod hls;
mod long_runs;
mod outputs;
mod playback;
mod renditions;
#[allow(dead_code, reason = "the tests of gust-ingest use the rest")]
#[path = "../../../gust-ingest/tests/ingest/server.rs"]
mod server;
mod short_fragments;
mod support;
mod timeline;
mod transmux;
