//! The figures of a sweep, and their comparison with those of a baseline on the same seeds.

use std::fmt;

use gust_check::report::format_figure;
use serde::Serialize;
use serde_json::Value;

/// A figure changes for one seed if it moves by more than this share.
const SIGNIFICANT_CHANGE: f64 = 0.05;

/// One run's figures. Lower is better for all, and an infinite one is serialized as `null`.
#[derive(Clone, Debug, Serialize)]
pub struct RunFigures {
    pub seed: u64,
    pub has_violation: bool,
    latency_p99_ms: f64,
    worst_cohort_latency_p99_ms: f64,
    /// Without the parts that were offered before a viewer's first play.
    steady_latency_p99_ms: f64,
    /// The p99 of the worst second over that of the median second.
    latency_spike_ms: f64,
    join_p99_ms: f64,
    /// Parts per million of honest-path viewer time.
    outage_ppm: f64,
    longest_outage_s: f64,
    save_p99_ms: f64,
    overhead: f64,
    relay_cpu_seconds_per_gb: f64,
}

impl RunFigures {
    /// Reads a `report.json`, which may be that of another version.
    pub fn from_report(report: &Value) -> Self {
        let read = |value: &Value| value.as_f64().unwrap_or(f64::INFINITY);
        let points = report["timeline"].as_array().into_iter().flatten();
        let judged = points.filter(|point| point["latency_p50_ms"].is_number());
        let latencies = sort_values(judged.map(|point| read(&point["latency_p99_ms"])));
        let worst_latency = get_quantile(&latencies, 1.0);
        Self {
            seed: report["seed"].as_u64().unwrap_or_default(),
            has_violation: !report["violations"][0].is_null(),
            latency_p99_ms: read(&report["latency_p99_ms"]),
            worst_cohort_latency_p99_ms: read(&report["worst_cohort_latency_p99_ms"]),
            steady_latency_p99_ms: read(&report["steady_latency_p99_ms"]),
            latency_spike_ms: worst_latency - get_quantile(&latencies, 0.5).min(f64::MAX),
            join_p99_ms: read(&report["join_p99_ms"]),
            outage_ppm: 1e6 * (1.0 - report["live_share"].as_f64().unwrap_or(1.0)),
            longest_outage_s: report["worst_outages"][0]["duration_s"]
                .as_f64()
                .unwrap_or(0.0),
            save_p99_ms: read(&report["save_p99_ms"]),
            overhead: read(&report["overhead"]),
            relay_cpu_seconds_per_gb: read(&report["relay_cpu_seconds_per_gb"]),
        }
    }

    fn list_values(&self) -> [(&'static str, f64); 10] {
        [
            ("latency p99, ms", self.latency_p99_ms),
            ("worst cohort p99, ms", self.worst_cohort_latency_p99_ms),
            ("p99 after first play, ms", self.steady_latency_p99_ms),
            ("spike in p99, ms", self.latency_spike_ms),
            ("join p99, ms", self.join_p99_ms),
            ("outage, ppm", self.outage_ppm),
            ("longest outage, s", self.longest_outage_s),
            ("save p99, ms", self.save_p99_ms),
            ("overhead", self.overhead),
            ("relay CPU, s/GB", self.relay_cpu_seconds_per_gb),
        ]
    }

    fn list_misses(&self) -> [(&'static str, bool); 7] {
        [
            ("a violation", self.has_violation),
            ("p99 over 0.7 s", self.latency_p99_ms > 700.0),
            (
                "a cohort over 1 s",
                self.worst_cohort_latency_p99_ms > 1000.0,
            ),
            (
                "an infinite cohort",
                self.worst_cohort_latency_p99_ms.is_infinite(),
            ),
            ("a spike over 0.4 s", self.latency_spike_ms > 400.0),
            ("any outage", self.longest_outage_s > 0.0),
            ("an outage over 5 s", self.longest_outage_s > 5.0),
        ]
    }
}

/// The runs of a sweep. `baseline` is empty, or has the same seeds in the same order.
#[derive(Debug, Default)]
pub struct Comparison {
    pub runs: Vec<RunFigures>,
    pub baseline: Vec<RunFigures>,
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(first) = self.runs.first() else {
            return Ok(());
        };
        let columns = [("this build", &self.runs), ("baseline", &self.baseline)];
        let columns = || columns.iter().filter(|(_, runs)| !runs.is_empty());
        write!(formatter, "{:24}", "median, p90, maximum")?;
        columns().try_for_each(|(name, _)| write!(formatter, "{name:>30}"))?;
        for (index, (name, _)) in first.list_values().into_iter().enumerate() {
            let get_value = |run: &RunFigures| run.list_values()[index].1;
            write!(formatter, "\n{name:24}")?;
            for (_, runs) in columns() {
                let values = sort_values(runs.iter().map(get_value));
                for value in [0.5, 0.9, 1.0].map(|share| get_quantile(&values, share)) {
                    write!(
                        formatter,
                        "{:>10}",
                        format_figure(Some(value), if value < 100.0 { 2 } else { 0 }, "")
                    )?;
                }
            }
            let count_lower = |left: &[RunFigures], right: &[RunFigures]| {
                let pairs = left.iter().zip(right);
                pairs
                    .filter(|(left, right)| {
                        get_value(left) * (1.0 + SIGNIFICANT_CHANGE) < get_value(right)
                    })
                    .count()
            };
            if !self.baseline.is_empty() {
                let [better, worse] = [
                    count_lower(&self.runs, &self.baseline),
                    count_lower(&self.baseline, &self.runs),
                ];
                write!(formatter, "   {better} better, {worse} worse")?;
            }
        }
        write!(formatter, "\nscenarios of {} with", self.runs.len())?;
        for (index, (name, _)) in first.list_misses().into_iter().enumerate() {
            write!(formatter, "\n  {name:22}")?;
            for (_, runs) in columns() {
                write!(
                    formatter,
                    "{:>30}",
                    runs.iter().filter(|run| run.list_misses()[index].1).count()
                )?;
            }
        }
        Ok(())
    }
}

fn sort_values(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

fn get_quantile(sorted: &[f64], share: f64) -> f64 {
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
}
