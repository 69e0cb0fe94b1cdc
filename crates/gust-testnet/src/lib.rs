//! Real relays and clients on an in-memory network, in virtual time. `docs/testing.md` is the manual.
//!
//! ```
//! use gust_testnet::{TestNetwork, create_channel, run_fetch};
//! use gust_viewer::fetch::Bound;
//!
//! let mut network = TestNetwork::start(10);
//! let (identity, channel) = create_channel(0);
//! let publisher = network.start_publisher(&identity);
//! network.run_for_seconds(10);
//! network.wait_until_saved(publisher);
//! network.cut_power(network.get_storage_order(0, channel)[0]);
//! let config = network.configure_viewer();
//! let outcome = network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None));
//! assert_eq!(outcome.list_parts(), network.get_client(publisher).list_parts());
//! ```

mod client;
mod commands;
mod connections;
mod host;
mod network;

mod probe;
mod queue;
mod relay;
mod scheduler;
mod streamer;
mod task;
mod topology;

use gust_log::{ChannelId, SecretKey};
pub use gust_malicious::{AttackSettings, Behaviour};

pub use self::client::{ScriptedRelays, create_input, create_welcome};
pub use self::commands::{FetchOutcome, WatchOutcome, run_fetch, run_watch};
pub use self::host::{Client, Host, Zone};
pub use self::network::{NetworkConfig, TestNetwork};

pub use self::probe::Probe;
pub use self::queue::EventQueue;
pub use self::relay::{RelayDisk, RelayHost};
pub use self::scheduler::START_SECONDS;
pub use self::streamer::{Spool, Streamer};
pub use self::task::Task;
pub use self::topology::HostState;

/// Returns the identity key and the ID of the test channel with `index`.
pub fn create_channel(index: u64) -> (SecretKey, ChannelId) {
    let identity = gust_log::fixtures::derive_key("identity", index);
    let channel = identity.public_key().into();
    (identity, channel)
}
