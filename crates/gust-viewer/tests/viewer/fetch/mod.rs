//! The range fetcher against modelled relays, in virtual time.

mod forks;
mod latency;
mod model;
mod network;
mod polling;
mod relay;
