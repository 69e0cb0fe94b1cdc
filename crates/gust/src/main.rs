//! Peer-to-peer relay network for verified live video.

fn main() {}
