//! Tests of the viewer against scripted relays, in virtual time.

mod backfill;
mod control;
mod control_links;
mod cut_paths;
mod delivery;
mod fetch;
mod freshness;
mod handover;
mod harness;
mod integrity;
mod introduction;
mod join;
mod known_issues;
mod long_parts;
mod lossless;
mod outage;
mod partition;
mod raid;
mod record_quorum;
mod recovery;
mod relay;
mod renditions;
mod stall_reasons;
mod starvation;
mod thinning;
mod witness;
