//! Live delivery on a network of relays in virtual time, with scripted publishers and viewers.

mod admission;
mod balance;
mod cadence;
mod checkpoints;
mod coalescing;
mod comparison;
mod delivery;
mod fixture;
mod floods;
mod forks;
mod freshness;
mod full_uplink;
mod hostile_clients;
mod joins;

mod outage;
mod queries;
mod renditions;
mod stats;
mod substitutes;
mod thinning;
