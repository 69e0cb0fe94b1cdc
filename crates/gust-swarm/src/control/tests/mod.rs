mod evolution;
mod harness;
mod overlay;
mod record_set;
