//! Tests of `gust-relay` on real loopback sockets.

mod operator;
mod overload;
mod probe;
mod refusals;
mod shared_limits;
mod transport;
mod websocket;
mod webtransport;
