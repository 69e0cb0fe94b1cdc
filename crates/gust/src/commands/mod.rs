//! One module per subcommand.

pub mod key;
pub mod publish;
pub mod raid;
pub mod relay;
pub mod status;
pub mod watch;
