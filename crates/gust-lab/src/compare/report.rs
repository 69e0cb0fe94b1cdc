//! The table and `compare.json`.

use std::collections::BTreeMap;
use std::fmt;

use serde_json::{Value, json};

use super::harness::Sample;
use super::{Case, Load, STREAM_BYTES_PER_SECOND};

/// A named figure of one run.
type Figure = (&'static str, fn(&Sample) -> f64);

/// The names and values of one run's figures.
pub(super) type Figures = Vec<(&'static str, f64)>;

const COST: Figure = ("cpu_seconds_per_gb", |sample| {
    sample.cpu_seconds * 1e9 / sample.delivered_bytes as f64
});
const VIEWERS: Figure = ("viewers_per_core", |sample| {
    sample.delivered_bytes as f64 / STREAM_BYTES_PER_SECOND as f64 / sample.cpu_seconds
});
const DELIVERED_SHARE: Figure = ("delivered_share", |sample| {
    let offered_rate = sample.load.viewer_count * sample.load.bytes_per_second;
    sample.delivered_bytes as f64 / sample.seconds / offered_rate as f64
});
const DELAY: Figure = ("mean_delay_ms", |sample| sample.delay_ms);
const MEMORY: Figure = ("resident_mb", |sample| sample.resident_bytes as f64 / 1e6);
const IDLE_MEMORY: Figure = ("resident_mb_without_viewers", |sample| {
    sample.initial_resident_bytes as f64 / 1e6
});
const CONNECTION_MEMORY: Figure = ("resident_kb_per_connection", |sample| {
    let growth = sample
        .resident_bytes
        .saturating_sub(sample.initial_resident_bytes);
    growth as f64 / 1e3 / sample.load.viewer_count as f64
});
const JOIN_RATE: Figure = ("joins_per_cpu_second", |sample| {
    sample.join_count as f64 / sample.cpu_seconds
});
const JOIN_SIZE: Figure = ("payload_kb_per_join", |sample| {
    sample.delivered_bytes as f64 / 1e3 / sample.join_count as f64
});
const THROUGHPUT: Figure = ("gb_per_second", |sample| {
    sample.delivered_bytes as f64 / 1e9 / sample.seconds
});
const BUSY_CORES: Figure = ("busy_cores", |sample| sample.cpu_seconds / sample.seconds);

pub(super) fn compute_figures(case: Case, sample: &Sample) -> Figures {
    let figures: &[Figure] = match case {
        Case::GustIdle => &[CONNECTION_MEMORY, IDLE_MEMORY],
        Case::GustJoins => &[JOIN_RATE, JOIN_SIZE, BUSY_CORES],
        Case::GustSaturated | Case::GustSaturatedEightCores => &[THROUGHPUT, BUSY_CORES, MEMORY],
        Case::Gust
        | Case::GustAllConnections
        | Case::GustBrowser
        | Case::GustCoalesced
        | Case::GustSkewedChannels => &[COST, VIEWERS, DELIVERED_SHARE, DELAY, MEMORY],
        _ => &[COST, VIEWERS, DELIVERED_SHARE, MEMORY],
    };
    figures
        .iter()
        .map(|&(name, compute)| (name, compute(sample)))
        .collect()
}

/// Returns the system's name if `case` is part of the like-for-like comparison.
fn get_system_name(case: Case) -> Option<String> {
    match case {
        Case::Gust
        | Case::GustAllConnections
        | Case::GustBrowser
        | Case::WriteLoop
        | Case::Nginx
        | Case::MoqRelay => Some(case.to_string()),
        Case::NginxSegments => Some(Case::Nginx.to_string()),
        _ => None,
    }
}

pub(super) struct Report {
    nginx_version: Option<String>,
    cases: BTreeMap<Case, CaseResults>,
}

struct CaseResults {
    load: Load,
    /// Each figure's name, and its value in each run.
    figures: Vec<(&'static str, Vec<f64>)>,
}

impl Report {
    pub fn new(nginx_version: Option<String>) -> Self {
        Self {
            nginx_version,
            cases: BTreeMap::new(),
        }
    }

    pub fn add_run(&mut self, case: Case, load: Load, figures: &Figures) {
        let results = self.cases.entry(case).or_insert_with(|| CaseResults {
            load,
            figures: figures
                .iter()
                .map(|&(name, _)| (name, Vec::new()))
                .collect(),
        });
        for ((_, values), &(_, value)) in results.figures.iter_mut().zip(figures) {
            values.push(value);
        }
    }

    /// Each figure is a list with one value per run.
    pub fn to_json(&self) -> Value {
        let (mut results, mut variants) = (Vec::new(), Vec::new());
        for (&case, CaseResults { load, figures }) in &self.cases {
            let mut entry = json!({ "case": case, "tls": true, "part_ms": load.part_ms });
            entry["viewer_count"] = load.viewer_count.into();
            for (name, values) in figures {
                entry[name] = values.as_slice().into();
            }
            if let Some(system) = get_system_name(case) {
                entry["system"] = system.into();
                results.push(entry);
            } else {
                variants.push(entry);
            }
        }
        json!({ "results": results, "gust_variants": variants, "nginx": self.nginx_version })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<28}{:<28}{:>8}  range",
            "case", "figure", "median"
        )?;
        for (&case, CaseResults { figures, .. }) in &self.cases {
            let mut label = case.to_string();
            for (name, values) in figures {
                let mut values = values.clone();
                values.sort_by(f64::total_cmp);
                let [low, median, high] =
                    [0, values.len() / 2, values.len() - 1].map(|index| values[index]);
                let (label, digits) = (
                    std::mem::take(&mut label),
                    if median < 100.0 { 2 } else { 0 },
                );
                writeln!(
                    formatter,
                    "{label:<28}{name:<28}{median:>8.digits$}  {low:.digits$} to {high:.digits$}"
                )?;
            }
        }
        self.nginx_version
            .iter()
            .try_for_each(|version| writeln!(formatter, "{version}"))
    }
}
