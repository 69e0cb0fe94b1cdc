//! One module per subcommand.

pub mod cluster;
pub mod demo;
pub mod directory;
pub mod export;
pub mod fetch;
pub mod key;
mod key_show;
pub mod list;
pub mod network;
pub mod player;
pub mod profile;
pub mod publish;
pub mod raid;
pub mod relay;
pub mod shows;
pub mod status;
pub mod verify;
pub mod vouch;
pub mod watch;
