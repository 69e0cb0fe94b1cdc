//! Tests of `gust-net` on real loopback sockets.

mod archive;
mod operator;
mod overload;
mod probe;
mod transport;
mod websocket;
