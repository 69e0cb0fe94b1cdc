//! Tests of `gust-net` on real loopback sockets.

mod operator;
mod probe;
mod transport;
mod websocket;
