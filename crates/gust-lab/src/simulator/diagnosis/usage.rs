//! The tables of `summary.txt` on the use of relays' processors, links and disks.

use std::collections::BTreeMap;
use std::fmt::Write;

use gust_check::{RelayIndex, SECOND, Time};

use super::summary::PERIOD_SECONDS;
use crate::scenario::convert_seconds;
use crate::simulator::transport::{ACTIVITY_NAMES, ActivityTimes};
use crate::workload::Plan;

/// One second of one relay.
pub(in crate::simulator) struct RelaySample {
    pub time: Time,
    pub relay: RelayIndex,
    pub is_malicious: bool,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub cpu_times: ActivityTimes,
    pub cores: f32,
    /// How long a disk request was outstanding.
    pub disk_time: Time,
    pub connection_count: usize,
}

impl RelaySample {
    fn sum_cpu_time(&self) -> f64 {
        self.cpu_times.iter().sum::<f32>().into()
    }

    fn compute_cpu_percent(&self, cpu_time: f64) -> f64 {
        100.0 * cpu_time / (f64::from(self.cores) * SECOND as f64)
    }

    fn compute_link_percent(&self, plan: &Plan, byte_count: u64) -> f64 {
        byte_count as f64 * 8e-4 / plan.relays[self.relay as usize].mbit_s
    }
}

pub(super) fn render_load(plan: &Plan, samples: &[RelaySample]) -> String {
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for sample in samples.iter().filter(|sample| sample.time >= 0) {
        let mbit_s = plan.relays[sample.relay as usize].mbit_s as u64;
        let class = (
            sample.is_malicious,
            if sample.is_malicious { 0 } else { mbit_s },
        );
        let second = sample.time / (PERIOD_SECONDS * SECOND) * PERIOD_SECONDS;
        classes
            .entry((Some(class), Some(second)))
            .or_default()
            .push(sample);
        if !sample.is_malicious
            && sample.time >= convert_seconds(plan.scenario.warmup_s)
            && sample.time < convert_seconds(plan.scenario.duration_s)
        {
            for class in [None, Some(class)] {
                classes.entry((class, None)).or_default().push(sample);
            }
        }
    }
    let mut text = format!(
        "\n\nLOAD of honest relays by capacity, and of malicious ones: p10/p50/p90/p99 of one-second samples. \
             The rows named load cover the time from the warm-up to the drain.\n\n\
             {:18}{:>24}{:>24}{:>24}{:>24}\n",
        "", "uplink %", "downlink %", "CPU, % of a core", "connections",
    );
    for ((class, second), samples) in classes {
        let format_percentiles = |measure: &dyn Fn(&RelaySample) -> u64| {
            let mut values: Vec<_> = samples.iter().map(|sample| measure(sample)).collect();
            values.sort_unstable();
            [10, 50, 90, 99]
                .map(|percent| values[values.len() * percent / 100].to_string())
                .join("/")
        };
        _ = writeln!(
            text,
            "{:13}{:>5}{:>24}{:>24}{:>24}{:>24}",
            match class {
                None => "honest".into(),
                Some((true, _)) => "malicious".into(),
                Some((false, mbit_s)) => format!("{mbit_s} Mbit/s"),
            },
            second.map_or("load".into(), |second| format!("{second} s")),
            format_percentiles(
                &|sample| sample.compute_link_percent(plan, sample.sent_bytes) as u64
            ),
            format_percentiles(
                &|sample| sample.compute_link_percent(plan, sample.received_bytes) as u64
            ),
            format_percentiles(&|sample| (sample.sum_cpu_time() / 1e4) as u64),
            format_percentiles(&|sample| sample.connection_count as u64),
        );
    }
    text
}

pub(super) fn render_activities(plan: &Plan, samples: &[RelaySample]) -> String {
    let mut periods = BTreeMap::<_, Vec<_>>::new();
    for sample in samples.iter().filter(|sample| !sample.is_malicious) {
        let second = sample.time.div_euclid(PERIOD_SECONDS * SECOND) * PERIOD_SECONDS;
        periods.entry(second).or_default().push(sample);
    }
    let mut text = String::from(
        "\nTIME of honest relays: the mean percentage of each one's cores, and of the time in which its uplink sent \
         and its disk had a request. The busiest relay is the one that used most of its cores in one second.\n\n      ",
    );
    let names = ACTIVITY_NAMES
        .iter()
        .chain(&["idle", "uplink", "disk wait"]);
    text.extend(names.map(|name| format!("{name:>11}")));
    text += "  busiest\n";
    for (second, samples) in periods {
        let compute_mean = |measure: &dyn Fn(&RelaySample) -> f64| {
            samples.iter().map(|sample| measure(sample)).sum::<f64>() / samples.len() as f64
        };
        let compute_busy_percent =
            |sample: &RelaySample| sample.compute_cpu_percent(sample.sum_cpu_time());
        let cpu_percents = (0..ACTIVITY_NAMES.len()).map(|index| {
            compute_mean(&|sample| sample.compute_cpu_percent(sample.cpu_times[index].into()))
        });
        let other_percents = [
            100.0 - compute_mean(&compute_busy_percent),
            compute_mean(&|sample| sample.compute_link_percent(plan, sample.sent_bytes)),
            compute_mean(&|sample| 100.0 * sample.disk_time as f64 / SECOND as f64),
        ];
        _ = write!(text, "{second:>4} s");
        text.extend(
            cpu_percents
                .chain(other_percents)
                .map(|percent| format!("{percent:>11.1}")),
        );
        let percents = samples
            .iter()
            .map(|sample| (compute_busy_percent(sample) as u64, sample.relay));
        let (percent, relay) = percents.max().unwrap_or_default();
        _ = writeln!(text, "  relay:{relay} {percent}");
    }
    text
}
