//! Tests of the signed log.

mod evolution;
mod placement;
mod vectors;
mod verification;
