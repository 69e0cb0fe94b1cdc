//! Measures how much of the CPU time available to a thread is taken by work that cannot wait.
//!
//! The measure is elapsed time outside `poll`, not CPU time, so it includes what interrupts, other
//! processes and the hypervisor take from a busy thread. The wait for a core after a wake-up passes
//! inside `poll`, and comes from the kernel. See `journal/server-scheduling.md`.

use std::cell::LazyCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::schedule::CpuClass;

/// Time constant of the moving average: several fan-out bursts, which come once per part.
const SMOOTHING_TIME: Duration = Duration::from_millis(600);
/// Limit on the weight of one busy sample, so that a suspended process does not resume as full.
const MAX_BUSY_SAMPLE: Duration = Duration::from_millis(300);

/// How long Linux lets a thread run before a competitor's turn.
const TIME_SLICE: Duration = Duration::from_millis(3);
const KERNEL_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static SCHEDSTAT: LazyCell<Option<File>> =
        LazyCell::new(|| File::open("/proc/thread-self/schedstat").ok());
}

/// The kernel's totals for one thread.
#[derive(Clone, Copy, Default)]
struct SchedulerTotals {
    run_time: Duration,
    wait_time: Duration,
    turn_count: u64,
}

impl SchedulerTotals {
    fn read_current_thread() -> Option<Self> {
        let mut buffer = [0; 64];
        let length = SCHEDSTAT.with(|file| file.as_ref()?.read_at(&mut buffer, 0).ok())?;
        let text = str::from_utf8(&buffer[..length]).ok()?;
        let mut fields = text.split_whitespace().flat_map(str::parse);
        Some(Self {
            run_time: Duration::from_nanos(fields.next()?),
            wait_time: Duration::from_nanos(fields.next()?),
            turn_count: fields.next()?,
        })
    }

    /// Returns the elapsed time that the work since `earlier` took of what the thread could have
    /// had. Each wait buys a whole time slice, so it counts by the share of the slice that was used.
    fn compute_busy_time(self, earlier: Self) -> Duration {
        let run_time = self.run_time.saturating_sub(earlier.run_time);
        let turn_count = self.turn_count.saturating_sub(earlier.turn_count).max(1);
        let used_share = run_time.div_duration_f64(TIME_SLICE) / turn_count as f64;
        let wait_time = self.wait_time.saturating_sub(earlier.wait_time);
        run_time + wait_time.mul_f64(used_share.min(1.0))
    }
}

/// Adds up the time of a thread's work that cannot be postponed.
///
/// Work that takes only spare time is not load. If it were, a raid would make every relay refuse the
/// viewers that it had just spent that time on. The time between turns (polling, routing, a quota's
/// throttling) is caused by both kinds, so it counts in proportion to their recent turns.
pub(super) struct BusyTimer {
    resumed_at: Instant,
    busy_nanos: Arc<AtomicU64>,
    totals: Option<SchedulerTotals>,
    /// When `totals` were read, and the time outside `poll` since then.
    sampled_at: Instant,
    awake_time: Duration,
    /// The durations of recent turns. Each sample halves them.
    urgent_time: Duration,
    deferrable_time: Duration,
}

impl BusyTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            resumed_at: now,
            busy_nanos: Arc::default(),
            totals: None,
            sampled_at: now,
            awake_time: Duration::ZERO,
            urgent_time: Duration::ZERO,
            deferrable_time: Duration::ZERO,
        }
    }

    pub fn record_turn(&mut self, class: CpuClass, duration: Duration) {
        match class.is_deferrable() {
            true => self.deferrable_time += duration,
            false => self.urgent_time += duration,
        }
    }

    /// Records a call of `poll`. Call this on the thread that the timer measures.
    pub fn record_sleep(&mut self, start: Instant, end: Instant) {
        self.record_awake_time(start, end);
        if end - self.sampled_at >= KERNEL_SAMPLE_INTERVAL {
            self.sampled_at = end;
            self.add_unseen_time(SchedulerTotals::read_current_thread());
        }
    }

    /// Counts the time until `sleep_start`. The thread was idle from then until `sleep_end`.
    fn record_awake_time(&mut self, sleep_start: Instant, sleep_end: Instant) {
        let awake_time = sleep_start - std::mem::replace(&mut self.resumed_at, sleep_end);
        self.awake_time += awake_time;
        self.add_urgent_share(awake_time);
    }

    /// Adds the busy time that only the kernel saw.
    fn add_unseen_time(&mut self, totals: Option<SchedulerTotals>) {
        let awake_time = std::mem::take(&mut self.awake_time);
        let earlier = std::mem::replace(&mut self.totals, totals);
        if let Some((totals, earlier)) = totals.zip(earlier) {
            self.add_urgent_share(totals.compute_busy_time(earlier).saturating_sub(awake_time));
        }
        self.urgent_time /= 2;
        self.deferrable_time /= 2;
    }

    fn add_urgent_share(&self, time: Duration) {
        let turn_time = (self.urgent_time + self.deferrable_time).max(Duration::from_nanos(1));
        let time = time.mul_f64(1.0 - self.deferrable_time.div_duration_f64(turn_time));
        self.busy_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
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
#[derive(Default)]
pub(super) struct LoadGauge {
    busy_nanos: Arc<AtomicU64>,
    busy_share: f64,
}

impl LoadGauge {
    pub fn get_share(&self) -> f64 {
        self.busy_share
    }

    /// Adds `time` to a gauge that has no timer.
    pub fn record_busy_time(&self, time: Duration) {
        self.busy_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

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
            timer.record_awake_time(now + busy, now + cycle);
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
    fn time_between_turns_counts_by_the_share_of_urgent_turns() {
        let (start, period) = (Instant::now(), Duration::from_millis(50));
        let mut timer = BusyTimer::new(start);
        let mut gauge = timer.create_gauge();
        for index in 1..=100 {
            timer.record_turn(CpuClass::Live, Duration::from_millis(1));
            timer.record_turn(CpuClass::Join, Duration::from_millis(3));
            timer.record_awake_time(start + period * index, start + period * index);
            gauge.update_share(period);
        }
        assert_eq!((gauge.get_share() * 100.0).round(), 25.0);
    }

    #[test]
    fn wait_for_a_core_counts_by_the_used_share_of_each_turn() {
        // One of five relays on a full core, and an almost idle relay beside a busy process.
        for (run_ms, wait_ms, turn_count, expected_ms) in [(180, 720, 60, 900), (9, 900, 300, 18)] {
            let totals = SchedulerTotals {
                run_time: Duration::from_millis(run_ms),
                wait_time: Duration::from_millis(wait_ms),
                turn_count,
            };
            let busy_time = totals.compute_busy_time(SchedulerTotals::default());
            assert_eq!(
                (busy_time.as_secs_f64() * 1e3).round(),
                f64::from(expected_ms)
            );
        }
    }

    #[test]
    fn suspension_is_not_overload() {
        assert_eq!(measure_percent(60_000, 0, 1), 39.0);
    }
}
