//! What the latency of typical parts and of the slowest ones consists of.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;

use gust_check::{MILLISECOND, Time};

/// The resolution of the percentiles.
const BUCKET_WIDTH: Time = 5 * MILLISECOND;
/// The name of each row, and its range of percentiles.
const ROWS: [(&str, Range<f64>); 5] = [
    ("all", 0.0..100.0),
    ("up to p90", 0.0..90.0),
    ("typical (p45-p55)", 45.0..55.0),
    ("slowest 1%", 99.0..100.0),
    ("slowest 0.01%", 99.99..100.0),
];

/// What a part can spend time on. [`CAUSE_NAMES`] explains each.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Capture,
    Propagation,
    Serialization,
    Queues,
    Cpu,
    Request,
    Malicious,
    Order,
}

const CAUSE_NAMES: [(&str, &str); 8] = [
    ("capture", "first byte captured to part signed"),
    ("propagation", "the paths' delay, jitter and loss"),
    (
        "serialization",
        "the part's own bytes, at the rate of each hop",
    ),
    (
        "queues",
        "other bytes on an uplink, a connection or a downlink, and slow start",
    ),
    ("CPU", "waiting for the processor of a sender or a receiver"),
    (
        "request",
        "an honest sender held the part until a join, a failover or a repair asked for it",
    ),
    ("malicious", "a malicious relay held the part"),
    (
        "order",
        "the viewer held the part, mostly for an earlier one",
    ),
];

pub(super) type CauseTimes = [Time; CAUSE_NAMES.len()];

/// The number of plays and the sums of their times, by latency.
#[derive(Default)]
pub(super) struct Shares(BTreeMap<Time, (Time, CauseTimes)>);

impl Shares {
    pub fn add_play(&mut self, times: &CauseTimes, weight: u8) {
        let (bucket, weight) = (times.iter().sum::<Time>() / BUCKET_WIDTH, weight.into());
        self.add_sums(bucket, weight, times.map(|time| time * weight));
    }

    pub fn merge(&mut self, other: Self) {
        for (bucket, (count, sums)) in other.0 {
            self.add_sums(bucket, count, sums);
        }
    }

    pub fn render_legend() -> String {
        let mut text = String::from("SHARES of the latency of played parts: mean ms/percent.\n");
        for (name, meaning) in CAUSE_NAMES {
            _ = writeln!(text, "  {name:15}{meaning}");
        }
        text + "\n"
    }

    pub fn render(&self, audience: &str) -> String {
        let mut text = format!("{audience:18}{:>8}", "latency");
        text.extend(CAUSE_NAMES.map(|(name, _)| format!("{name:>15}")));
        for (name, percentiles) in ROWS {
            let means_ms = self.compute_means_ms(percentiles);
            let latency_ms: f64 = means_ms.iter().sum();
            _ = write!(text, "\n{name:18}{latency_ms:>8.0}");
            for mean_ms in means_ms {
                let percent = 100.0 * mean_ms / latency_ms.max(f64::MIN_POSITIVE);
                _ = write!(text, "{:>15}", format!("{mean_ms:.1}/{percent:.0}"));
            }
        }
        text + "\n\n"
    }

    fn add_sums(&mut self, bucket: Time, count: Time, sums: CauseTimes) {
        let total = self.0.entry(bucket).or_default();
        total.0 += count;
        (total.1.iter_mut().zip(sums)).for_each(|(total, sum)| *total += sum);
    }

    /// Returns the mean times of the plays within `percentiles` of the latency.
    fn compute_means_ms(&self, percentiles: Range<f64>) -> [f64; CAUSE_NAMES.len()] {
        let play_count: Time = self.0.values().map(|(count, _)| count).sum();
        let (mut means_ms, mut start) = ([0.0; CAUSE_NAMES.len()], 0.0);
        for &(count, sums) in self.0.values() {
            let end = start + 100.0 * count as f64 / play_count as f64;
            let overlap = (end.min(percentiles.end) - percentiles.start.max(start)).max(0.0);
            let share = overlap / (percentiles.end - percentiles.start);
            for (mean_ms, sum) in means_ms.iter_mut().zip(sums) {
                *mean_ms += share * sum as f64 / (count * MILLISECOND) as f64;
            }
            start = end;
        }
        means_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_average_the_weighted_plays_within_their_percentiles() {
        let (mut shares, mut other) = <(Shares, Shares)>::default();
        let convert = |times_ms: [Time; 8]| times_ms.map(|time_ms| time_ms * MILLISECOND);
        other.add_play(&convert([200, 0, 0, 1800, 0, 0, 0, 0]), 1);
        shares.add_play(&convert([200, 100, 0, 0, 0, 0, 0, 0]), 199);
        shares.merge(other);
        let [typical, slowest] = [45.0..55.0, 99.0..100.0].map(|percentiles| {
            shares
                .compute_means_ms(percentiles)
                .map(|mean_ms| mean_ms.round() as Time)
        });
        assert_eq!(typical[..4], [200, 100, 0, 0]);
        assert_eq!(slowest[..4], [200, 50, 0, 900]);
    }
}
