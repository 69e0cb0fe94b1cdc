//! Gust's relay server and client library.
//!
//! The state machines of the other crates perform no I/O. [`Driver`] runs a client's on tokio, and
//! [`server::Server`] runs a relay's on all cores.

pub mod client;
mod clock;
mod driver;
pub mod files;
mod http;
mod random;
pub mod relay;
pub mod schedule;
pub mod server;
mod transport;

/// Compiles the manual's example.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client-library.md")]
struct ClientLibraryManual;

pub use clock::{Clock, SystemClock, read_boot_clock};
pub use driver::{ConnectionFailure, Driver, DriverOptions};
pub use http::serve_http;
pub use transport::socket::{ByteStream, Dialer, connect_stream};
pub use transport::{PushOutcome, SendQueue, TransportError, WebSocketDecoder};
