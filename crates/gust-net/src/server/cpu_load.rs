//! Measures how much of their threads established connections take.
//!
//! The measure is elapsed time outside `poll`, not CPU time, so it includes what interrupts, other
//! processes and the hypervisor take from a busy thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Time constant of the moving average: several fan-out bursts, which come once per part.
const SMOOTHING_TIME: Duration = Duration::from_millis(600);
/// Limit on the weight of one busy sample, so that a suspended process does not resume as full.
const MAX_BUSY_SAMPLE: Duration = Duration::from_millis(300);

/// Adds up the time of a thread's work that cannot be postponed.
pub(super) struct BusyTimer {
    resumed_at: Instant,
    busy_nanos: Arc<AtomicU64>,
}

impl BusyTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            resumed_at: now,
            busy_nanos: Arc::default(),
        }
    }

    /// Counts the time before `start` as busy, and the time from there to `end` as spare.
    pub fn exclude_interval(&mut self, start: Instant, end: Instant) {
        let busy_time = start - std::mem::replace(&mut self.resumed_at, end);
        self.busy_nanos
            .fetch_add(busy_time.as_nanos() as u64, Relaxed);
    }

    /// Returns the timer's only reader, which another thread may hold.
    pub fn create_gauge(&self) -> LoadGauge {
        LoadGauge {
            busy_nanos: Arc::clone(&self.busy_nanos),
            busy_share: 0.0,
        }
    }
}

/// The moving average of a [`BusyTimer`].
pub(super) struct LoadGauge {
    busy_nanos: Arc<AtomicU64>,
    busy_share: f64,
}

impl LoadGauge {
    /// Samples the `elapsed` time since the last call, and returns the average, from 0 to 1.
    pub fn update_share(&mut self, elapsed: Duration) -> f64 {
        let busy_time = Duration::from_nanos(self.busy_nanos.swap(0, Relaxed));
        let sample = busy_time.div_duration_f64(elapsed);
        let counted_time = if busy_time > MAX_BUSY_SAMPLE {
            MAX_BUSY_SAMPLE.div_f64(sample)
        } else {
            elapsed
        };
        let weight = 1.0 - (-counted_time.div_duration_f64(SMOOTHING_TIME)).exp();
        self.busy_share = (self.busy_share + weight * (sample - self.busy_share)).min(1.0);
        self.busy_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the load in percent after `cycle_count` cycles of work and sleep.
    fn measure_percent(busy_ms: u64, idle_ms: u64, cycle_count: usize) -> f64 {
        let mut now = Instant::now();
        let mut timer = BusyTimer::new(now);
        let mut gauge = timer.create_gauge();
        let [busy, cycle] = [busy_ms, busy_ms + idle_ms].map(Duration::from_millis);
        for _ in 0..cycle_count {
            timer.exclude_interval(now + busy, now + cycle);
            now += cycle;
            gauge.update_share(cycle);
        }
        (gauge.busy_share * 100.0).round()
    }

    #[test]
    fn load_converges_to_the_busy_share() {
        assert_eq!(measure_percent(60, 140, 30), 30.0);
        assert_eq!(measure_percent(50, 0, 20), 81.0);
    }

    #[test]
    fn suspension_is_not_overload() {
        assert_eq!(measure_percent(60_000, 0, 1), 39.0);
    }
}
