//! The harness's clock, and the skewed clocks that the product sees.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use gust_check::{MILLISECOND, Time};
use gust_wire::Now;

use crate::actors::convert_to_instant;

/// Reads the wall clock once, to find the start of load, and counts monotonically from there.
#[derive(Clone, Copy, Debug)]
pub struct HarnessClock {
    start_unix_time: Time,
    origin: Instant,
    origin_time: Time,
}

impl HarnessClock {
    pub fn new(start_unix_time: Time) -> Self {
        // Preemption between the two readings makes the origin too early, so take the best of three.
        let origin = Instant::now();
        let read_origin = |_| read_unix_time() - origin.elapsed().as_micros() as Time;
        Self {
            start_unix_time,
            origin,
            origin_time: (0..3).map(read_origin).fold(Time::MIN, Time::max) - start_unix_time,
        }
    }

    pub fn read_time(&self) -> Time {
        self.origin_time + self.origin.elapsed().as_micros() as Time
    }

    pub async fn sleep_until(self, time: Time) {
        if let Ok(remaining @ 1..) = u64::try_from(time.saturating_sub(self.read_time())) {
            tokio::time::sleep(Duration::from_micros(remaining)).await;
        }
    }
}

/// One party's clocks. Its wall clock is off by `offset`.
pub struct PartyClock {
    harness: HarnessClock,
    offset: AtomicI64,
}

impl PartyClock {
    pub fn new(harness: HarnessClock, offset: Time) -> Self {
        Self {
            harness,
            offset: offset.into(),
        }
    }

    /// Applies a `clock_step` of `offset`, or undoes it.
    pub fn step_wall_clock(&self, offset: Time, is_starting: bool) {
        self.offset
            .fetch_add(if is_starting { offset } else { -offset }, Relaxed);
    }
}

impl gust_net::Clock for PartyClock {
    fn now(&self) -> Now {
        let time = self.harness.read_time();
        let unix_time = self.harness.start_unix_time + time + self.offset.load(Relaxed);
        Now {
            instant: convert_to_instant(time),
            unix_ms: (unix_time / MILLISECOND).max(0) as u64,
        }
    }
}

/// Returns the Unix time in microseconds.
pub fn read_unix_time() -> Time {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as Time
}
