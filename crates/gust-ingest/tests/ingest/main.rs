//! Sends streams with real clients, and decodes the resulting chunks with ffmpeg.

mod first_fragment;
mod manual;
mod mpegts;
mod pipe;
mod proxy;
mod rtmp;
#[allow(dead_code, reason = "the tests of gust-media use the rest")]
mod server;
mod srt;
#[allow(dead_code, reason = "the tests of gust-media use the rest")]
#[path = "../../../gust-media/tests/media/support.rs"]
mod support;
mod whip;
