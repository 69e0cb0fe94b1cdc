mod address;
mod evolution;
mod harness;
mod heartbeat;
mod membership;
mod overlay;
mod record_set;
mod roster;
