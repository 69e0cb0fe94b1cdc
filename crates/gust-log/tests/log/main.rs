//! Tests of the signed log.

mod evolution;
mod placement;
mod renditions;
mod vectors;
mod verification;
