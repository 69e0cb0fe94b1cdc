//! A relay's CPU utilization as a share of what it may use. See `journal/cpu-overload.md`.

use std::time::Duration;

use gust_wire::Instant;

/// The utilization that counts as a full relay. The rest absorbs keyframes and handshakes.
const FULL_UTILIZATION_PERCENT: u64 = 80;
/// The utilization from which a home asks for long parts: 70% of a full relay.
const SCARCE_UTILIZATION_PERCENT: u8 = 56;
/// Long parts about halve the utilization, so the request ends below half of that.
const AMPLE_UTILIZATION_PERCENT: u8 = 25;
/// Time for which the request outlasts a busy CPU. It bounds the rate of changes.
const SCARCE_DURATION: Duration = Duration::from_secs(10);
/// The work that does not grow with the audience, in viewers.
const FIXED_VIEWER_COUNT: u64 = 64;
/// Limit on the extrapolation. Early in a rush, most of the work is backlogs, which are sent once.
const MAX_GROWTH_FACTOR: u64 = 2;
/// The time constant of the utilization that the driver reports.
const SMOOTHING_MS: u64 = 600;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct CpuLoad {
    utilization_percent: u8,
    /// The work behind that utilization, in thousandths of a viewer.
    mean_work: u64,
    sampled_at: Instant,
    /// The earliest time at which CPU time stops counting as scarce, if it does.
    scarce_until: Option<Instant>,
}

impl CpuLoad {
    pub fn record_utilization(&mut self, now: Instant, percent: u8, work: usize) {
        self.utilization_percent = percent;
        if percent >= SCARCE_UTILIZATION_PERCENT {
            self.scarce_until = Some(now + SCARCE_DURATION);
        } else if percent < AMPLE_UTILIZATION_PERCENT {
            self.scarce_until.take_if(|until| now >= *until);
        }
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_INTERVAL {
            let weight = SMOOTHING_MS.min(elapsed.as_millis() as u64);
            self.mean_work = (self.mean_work * (SMOOTHING_MS - weight)
                + compute_work(work) * weight)
                / SMOOTHING_MS;
            self.sampled_at = now;
        }
    }

    /// Scales the utilization, which lags behind a rush of viewers, to the current `work`.
    /// The result stops at 100, so child relays, which take load away, are still admitted.
    pub fn forecast_percent(&self, work: usize) -> u64 {
        self.scale_percent(compute_work(work).min(MAX_GROWTH_FACTOR * self.mean_work))
            .min(100)
    }

    /// The same without limits. An idle relay's fixed work stands in for a measurement.
    pub fn extrapolate_percent(&self, work: usize) -> u64 {
        self.scale_percent(compute_work(work))
    }

    /// Returns whether the relay needs long parts.
    pub fn is_scarce(&self) -> bool {
        self.scarce_until.is_some()
    }

    pub fn is_saturated(&self) -> bool {
        u64::from(self.utilization_percent) >= FULL_UTILIZATION_PERCENT.midpoint(100)
    }

    fn scale_percent(&self, scaled_work: u64) -> u64 {
        u64::from(self.utilization_percent) * 100 * scaled_work
            / (FULL_UTILIZATION_PERCENT * self.mean_work).max(1)
    }
}

fn compute_work(work: usize) -> u64 {
    (work as u64 + FIXED_VIEWER_COUNT) * 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecast_follows_the_viewer_count_before_the_utilization_does() {
        let mut load = CpuLoad::default();
        assert_eq!(load.forecast_percent(1000), 0);
        load.record_utilization(Instant::from_micros(1_000_000), 40, 136);
        assert_eq!(
            [10, 136, 236, 1000].map(|count| load.forecast_percent(count)),
            [18, 50, 75, 100]
        );
        load.record_utilization(Instant::from_micros(1_000_000), 20, 136);
        assert_eq!(load.forecast_percent(1000), 50);
    }
}
