//! Gust's client library: watching, publishing, fetching and querying from a tokio program.
//!
//! The state machines of the other crates perform no I/O. [`Driver`] runs a client's on tokio.

pub mod client;
pub mod files;

/// Compiles the manual's example.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client-library.md")]
struct ClientLibraryManual;

pub use gust_transport::{
    ByteStream, Clock, ConnectionFailure, Dialer, Driver, DriverOptions, SystemClock,
    TransportError, connect_stream, read_boot_clock,
};
