//! Scenarios, simulator and benchmarks for Gust.
