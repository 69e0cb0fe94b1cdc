//! The distribution of each kind of wait, up to its last completion.

use serde::Serialize;

use crate::check::summary::{Cohort, Summary};
use crate::distribution::Distribution;

/// When half, 90%, 99% and all of the waits of one kind had ended.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names of the quantiles define them")]
pub struct Tail {
    /// What was awaited.
    pub name: &'static str,
    /// The number of waits.
    pub count: u64,
    /// Those that never ended. They are infinite.
    pub unfinished_count: u64,
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// The longest of those that ended.
    pub last_ms: Option<f64>,
}

/// Returns the kinds of wait that occurred.
pub(super) fn list_tails(summary: &Summary) -> Vec<Tail> {
    let (all, raiders) = (
        summary.cohorts.get(&Cohort::All),
        summary.cohorts.get(&Cohort::Raiders),
    );
    let mut relay_cpu = Distribution::default();
    for usage in summary.relay_usage.values() {
        relay_cpu.record(Some(usage.max_second_cpu_time));
    }
    let distributions = [
        ("part", all.map(|cohort| &cohort.latency)),
        ("part after the first play", Some(&summary.steady_latency)),
        ("slowest part of a session", Some(&summary.slowest_latency)),
        ("join", all.map(|cohort| &cohort.join)),
        ("join in the warm-up", Some(&summary.warmup_join)),
        ("join of a raider", raiders.map(|cohort| &cohort.join)),
        ("start of a rewind", Some(&summary.rewind_start)),
        ("save", Some(&summary.save)),
        ("fetch", Some(&summary.fetch)),
        ("fork detection", Some(&summary.fork_detection)),
        ("spread of a proof", Some(&summary.proof)),
        ("spread of a revocation", Some(&summary.revocation)),
        ("CPU in a relay's busiest second", Some(&relay_cpu)),
    ];
    distributions
        .into_iter()
        .filter_map(|(name, distribution)| Some((name, distribution?)))
        .filter(|(_, distribution)| distribution.count_values() > 0)
        .map(|(name, distribution)| Tail {
            name,
            count: distribution.count_values(),
            unfinished_count: distribution.count_infinite(),
            p50_ms: distribution.get_quantile_ms(0.5),
            p90_ms: distribution.get_quantile_ms(0.9),
            p99_ms: distribution.get_quantile_ms(0.99),
            last_ms: distribution.get_finite_max_ms(),
        })
        .collect()
}
