//! One module per subcommand.

pub mod relay;
pub mod status;
pub mod watch;
