//! The range fetcher against modelled relays, in virtual time.

mod completeness;
mod empty_shows;
mod exchange;
mod forks;
mod fragments;
mod latency;
mod legacy;
mod lookup;
mod model;
mod network;
mod overload;
mod polling;
mod reasons;
mod relay;
mod shows;
