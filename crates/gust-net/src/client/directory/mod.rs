//! Finds the listed channels that are live, and estimates audiences. `docs/directory.md` describes the method.

mod audience;
mod catalog;
mod connections;
mod estimate;
mod exchange;
mod live_channel;
mod source;
mod survey;
mod tracker;

pub use audience::AudienceQuery;
pub use estimate::{RelayCounts, bound_audience, estimate_audience};
pub use live_channel::{ChannelChange, LiveChannel};
pub use tracker::{ChannelList, follow_channels, list_channels};
