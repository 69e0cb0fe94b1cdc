mod address;
mod evolution;
mod harness;
mod membership;
mod overlay;
mod record_set;
mod roster;
