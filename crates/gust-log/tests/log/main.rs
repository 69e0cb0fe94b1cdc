//! Tests of the signed log.

mod evolution;
mod placement;
mod profile;
mod renditions;
mod vectors;
mod verification;
