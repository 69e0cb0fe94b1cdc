//! Tests of the signed log.

mod placement;
mod vectors;
mod verification;
