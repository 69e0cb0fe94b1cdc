//! Emulates a relay with less than one core: its thread sleeps in proportion to the CPU time that
//! its process has used. The relay sees that time as work, as it would on a slow processor.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use gust_check::{SECOND, Time};
use rustix::time::{ClockId, clock_gettime};

use crate::director::EventIndex;

/// Shorter sleeps would themselves take a noticeable share of the CPU time.
const MIN_SLEEP_TIME: Time = 3_000;

/// Returns the CPU time that this process has used.
pub fn read_cpu_time() -> Time {
    read_clock(ClockId::ProcessCPUTime)
}

/// The CPU time of the thread that emulates links and reports to the supervisor.
static HARNESS_CPU_TIME: AtomicI64 = AtomicI64::new(0);

/// Exempts the calling thread's CPU time so far from the limit.
pub fn exempt_harness_thread() {
    HARNESS_CPU_TIME.store(read_clock(ClockId::ThreadCPUTime), Relaxed);
}

fn read_clock(clock: ClockId) -> Time {
    let time = clock_gettime(clock);
    time.tv_sec * SECOND + time.tv_nsec / 1000
}

pub struct CpuLimiter(Mutex<State>);

struct State {
    cores: f64,
    /// The `share` of each `starve` event in force.
    shares: BTreeMap<EventIndex, f64>,
    /// The CPU time at the previous call, if the limit applied then.
    cpu_time: Option<Time>,
    owed_time: Time,
}

impl CpuLimiter {
    pub fn new(cores: f64) -> Self {
        Self(Mutex::new(State {
            cores,
            shares: BTreeMap::new(),
            cpu_time: None,
            owed_time: 0,
        }))
    }

    /// Starts the starvation of `event`, or ends it if `share` is `None`.
    pub fn set_share(&self, event: EventIndex, share: Option<f64>) {
        let shares = &mut self.lock_state().shares;
        match share {
            Some(share) => shares.insert(event, share),
            None => shares.remove(&event),
        };
    }

    /// Blocks for as much longer as the work since the previous call takes on the emulated CPU.
    pub fn delay_thread(&self) {
        let owed_time = self.lock_state().update_owed_time();
        if owed_time >= MIN_SLEEP_TIME {
            let start = Instant::now();
            std::thread::sleep(Duration::from_micros(owed_time as u64));
            // A pause during the sleep earns no CPU time.
            let slept_time = (start.elapsed().as_micros() as Time).min(owed_time + MIN_SLEEP_TIME);
            self.lock_state().owed_time -= slept_time;
        }
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, State> {
        self.0.lock().expect("no code panics with the lock held")
    }
}

impl State {
    fn update_owed_time(&mut self) -> Time {
        let cores = self.cores * self.shares.values().product::<f64>();
        let cpu_time = (cores < 1.0).then(|| read_cpu_time() - HARNESS_CPU_TIME.load(Relaxed));
        let previous = std::mem::replace(&mut self.cpu_time, cpu_time);
        self.owed_time = match previous.zip(self.cpu_time) {
            Some((start, end)) => {
                self.owed_time + ((end - start) as f64 * (1.0 / cores - 1.0)) as Time
            }
            None => 0,
        };
        self.owed_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starved_thread_sleeps_for_a_multiple_of_its_work() {
        let limiter = CpuLimiter::new(2.0);
        limiter.set_share(0, Some(0.25));
        limiter.delay_thread();
        let cpu_time = read_cpu_time();
        while read_cpu_time() < cpu_time + 20_000 {}
        let start = Instant::now();
        limiter.delay_thread();
        assert!(start.elapsed() >= Duration::from_millis(20));
        limiter.set_share(0, None);
        assert_eq!(limiter.lock_state().update_owed_time(), 0);
    }
}
