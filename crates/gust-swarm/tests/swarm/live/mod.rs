//! Live delivery on a network of relays in virtual time, with scripted publishers and viewers.

mod admission;
mod balance;
mod checkpoints;
mod delivery;
mod forks;
mod freshness;
mod network;
