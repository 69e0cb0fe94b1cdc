//! Sans-IO state machines that watch and fetch a Gust channel.

mod config;
mod event;
pub mod fetch;
mod keyframe;
mod omission;
mod record_query;
mod shared_connections;
mod viewer;

pub use config::{
    DEFAULT_GAP_TIMEOUT, MAX_RESTART_SECONDS, Playback, RenditionChoice, StartAt, ViewerConfig,
};
pub use event::{
    AvailableRange, Gap, GapReason, Play, PlayedRendition, StallReason, ViewerEvent, ViewerState,
    ViewerWarning,
};
pub use omission::OmissionTracker;
pub use record_query::{RecordQuery, create_record_round};
pub use viewer::{ChannelState, ChannelStatus, StatusDoubt, StatusQuery, Viewer};
