//! Scenarios, simulator and benchmarks for Gust.

pub mod scenario;
pub mod workload;
