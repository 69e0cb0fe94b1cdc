//! Scenarios, simulator and benchmarks for Gust.

pub mod actors;
pub mod allocator;
pub mod bench;
pub mod compare;
pub mod director;
pub mod explore;
#[cfg(feature = "heap-profile")]
pub mod heap_profile;
pub mod malicious;
mod prefetch;
pub mod process;
pub mod recheck;
pub mod report;
pub mod run;
pub mod scenario;
pub mod simulator;
pub mod workload;
