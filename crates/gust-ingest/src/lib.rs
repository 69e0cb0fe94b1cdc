//! The protocols with which an encoder reaches the publisher. Relays and viewers never use this crate.
//!
//! ```text
//! rtmp              -> source (frames; keyframe requests) -> pipeline (transmuxer, transcoder) -> event
//! pipe -> container ->
//! srt  -> mpegts    ->
//! whip              ->
//! ```
//!
//! A protocol only authenticates an encoder and yields its frames. Timing, renditions, replacement by a
//! newer encoder and the end of a stream are the same for all.

mod accept;
mod arrival;
mod container;
mod datagram;
mod event;
pub mod mpegts;
mod pipe;
mod pipeline;
mod queue;
pub mod rtmp;
mod server;
mod source;
mod srt;
mod transcoder;
mod whip;

pub use arrival::Arrival;
pub use container::ContainerDemuxer;
pub use event::{ConnectionError, IngestEvent, MediaConfig};
pub use pipe::spawn_repackager;
pub use rtmp::{TlsIdentity, TlsIdentityError};
pub use server::{Listener, spawn_ingest};
pub use source::Input;
pub use srt::SrtPassphrase;
pub use transcoder::check_ffmpeg;
pub use whip::WHIP_PATH;
