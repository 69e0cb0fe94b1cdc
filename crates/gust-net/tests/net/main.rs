//! Tests of `gust-net` on real loopback sockets.

mod probe;
mod transport;
mod websocket;
