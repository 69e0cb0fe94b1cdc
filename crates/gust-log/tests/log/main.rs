//! Tests of the signed log.

mod broadcasts;
mod evolution;
mod limits;
mod placement;
mod profile;
mod renditions;
mod resolver;
mod vectors;
mod verification;
