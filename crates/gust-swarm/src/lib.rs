//! Sans-IO state machine of a Gust relay.
//!
//! [`Relay`] is a [`gust_wire::Node`] that composes the control plane, live delivery and the
//! archive. `docs/swarm.md` describes the topology.

pub mod archive;
pub mod broadcasts;
pub mod control;

mod budget;
mod context;
mod dial_budget;
mod directory;
mod growth;
mod links;
mod live;
mod network_clock;
mod publisher_keys;
mod recent_set;
mod relay;
mod settings;
#[cfg(feature = "fixtures")]
mod sharing;
mod sorted_set;
mod stats;
mod witness;

pub use budget::{Budgets, WorkClass};
pub use network_clock::MIN_CLOCK_OFFSET_MS;
pub use relay::{Relay, RelayEvent};
pub use settings::{BufferShares, ChannelPolicy, RelaySettings};
#[cfg(feature = "fixtures")]
pub use sharing::SharedChunks;
pub use stats::{ChannelStats, Offender, RelayStats};
