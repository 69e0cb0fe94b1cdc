//! Measures an uplink that carries less than it is configured for. See `journal/measured-uplink.md`.

use std::time::Duration;

/// Time between two samples.
pub const UPLINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Consecutive congested samples that make a measurement. One large segment ends sooner.
const MIN_CONGESTED_SAMPLE_COUNT: u32 = 2;
/// A sample is congested if backlogged connections sent this share of its bytes. Congestion control
/// lets some others keep up. Above half of that share, a limit rises only by its smallest step.
const CONGESTED_PERCENT: u64 = 60;
/// With fewer backlogged connections, their peers' own links are a likely cause.
const MIN_BACKLOGGED_COUNT: u64 = 5;
/// The limit as a share of the measured rate. The rest drains the sockets.
const LIMIT_PERCENT: u64 = 90;
/// Samples without congestion after which the limit rises, by this much more with each further one.
const HOLD_SAMPLE_COUNT: u32 = 3;
const GROWTH_PERCENT: u64 = 6;
/// A limit of this many times the traffic is removed.
const UNUSED_LIMIT_FACTOR: u64 = 4;

/// What the network took from a relay's sockets in one [`UPLINK_SAMPLE_INTERVAL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UplinkSample {
    /// From all connections.
    pub bytes_per_second: u64,
    /// From those that made progress, and had more waiting throughout.
    pub backlogged_bytes_per_second: u64,
    /// The number of those.
    pub backlogged_count: u64,
}

/// Finds the rate above which a queue forms in the network, where no priority applies.
#[derive(Debug, Default)]
pub struct UplinkEstimate {
    limit: Option<u64>,
    previous_rate: u64,
    /// The lengths of the current run of samples with congestion, and without.
    congested_count: u32,
    calm_count: u32,
}

impl UplinkEstimate {
    /// Records the latest sample.
    pub fn record_sample(&mut self, sample: UplinkSample) {
        let rate = sample.bytes_per_second;
        let mean_rate = std::mem::replace(&mut self.previous_rate, rate).midpoint(rate);
        let is_backlogged = |percent| {
            sample.backlogged_count >= MIN_BACKLOGGED_COUNT
                && sample.backlogged_bytes_per_second * 100 > rate * percent
        };
        if is_backlogged(CONGESTED_PERCENT) {
            self.congested_count = self.congested_count.saturating_add(1);
            if self.congested_count >= MIN_CONGESTED_SAMPLE_COUNT {
                // A rate near the limit may be the limit's own effect, and must not lower it further.
                let limit = self.limit.filter(|&limit| {
                    (limit * LIMIT_PERCENT / 100..=limit * 100 / LIMIT_PERCENT).contains(&mean_rate)
                        && self.calm_count == 0
                });
                self.limit = limit.or(Some(mean_rate * LIMIT_PERCENT / 100));
                self.calm_count = 0;
            }
        } else if let Some(limit) = self.limit {
            (self.congested_count, self.calm_count) = (0, self.calm_count + 1);
            if is_backlogged(CONGESTED_PERCENT / 2) {
                self.calm_count = self.calm_count.min(HOLD_SAMPLE_COUNT + 1);
            }
            let step_count = u64::from(self.calm_count.saturating_sub(HOLD_SAMPLE_COUNT));
            self.limit = Some(limit + (limit * step_count * GROWTH_PERCENT).div_ceil(100))
                .filter(|&limit| step_count == 0 || limit < rate * UNUSED_LIMIT_FACTOR);
        } else {
            self.congested_count = 0;
        }
    }

    /// Returns the bytes a second to send and to admit, if the uplink has lately been full.
    pub fn limit(&self) -> Option<u64> {
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 2_500_000;

    fn create_sample(backlogged_percent: u64, backlogged_count: u64) -> UplinkSample {
        UplinkSample {
            bytes_per_second: RATE,
            backlogged_bytes_per_second: RATE * backlogged_percent / 100,
            backlogged_count,
        }
    }

    fn find_limit(samples: &[&[UplinkSample]]) -> Option<u64> {
        let mut estimate = UplinkEstimate::default();
        for sample in samples.concat() {
            estimate.record_sample(sample);
        }
        estimate.limit()
    }

    #[test]
    fn lasting_backlog_of_most_traffic_sets_a_limit_that_ends_with_it() {
        let (full, calm) = (create_sample(95, 16), create_sample(0, 0));
        assert_eq!(find_limit(&[&[full; 2]]), Some(RATE * 9 / 10));
        assert_eq!(find_limit(&[&[full; 50], &[calm; 3]]), Some(RATE * 9 / 10));
        assert_eq!(find_limit(&[&[full; 2], &[calm; 12]]), None);
    }

    #[test]
    fn keyframes_and_slow_peers_set_no_limit() {
        let keyframes = [create_sample(95, 16), create_sample(0, 0)].repeat(10);
        assert_eq!(find_limit(&[&keyframes]), None);
        assert_eq!(find_limit(&[&[create_sample(100, 4); 10]]), None);
        assert_eq!(find_limit(&[&[create_sample(50, 100); 10]]), None);
    }
}
