//! The asynchronous client library. `docs/client-library.md` introduces it.

mod watch;

pub use watch::{StatusError, Watcher, query_status};
