//! Shows how far a simulation is: as a bar on a terminal, and otherwise in lines, which outlast a run that is killed.

use std::time::{Duration, Instant};

use gust_check::{SECOND, Time};
use indicatif::{ProgressBar, ProgressStyle};

/// The shortest wall time between two lines. A short run prints none.
const LINE_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Progress {
    bar: ProgressBar,
    started_at: Instant,
    printed_at: Instant,
}

impl Progress {
    pub fn new(end_time: Time) -> anyhow::Result<Self> {
        let style =
            ProgressStyle::with_template("simulating {wide_bar} {pos}/{len} s, {eta} left")?;
        Ok(Self {
            bar: ProgressBar::new((end_time / SECOND) as u64).with_style(style),
            started_at: Instant::now(),
            printed_at: Instant::now(),
        })
    }

    pub fn report_time(&mut self, now: Time, event_count: u64) {
        self.bar.set_position((now / SECOND).max(0) as u64);
        if self.bar.is_hidden() && self.printed_at.elapsed() >= LINE_INTERVAL {
            self.printed_at = Instant::now();
            let memory = read_resident_bytes()
                .map(|byte_count| format!(", {:.1} GiB resident", byte_count as f64 / GIB));
            eprintln!(
                "simulated {} of {} s in {} s: {event_count} events{}",
                now / SECOND,
                self.bar.length().unwrap_or_default(),
                self.started_at.elapsed().as_secs(),
                memory.unwrap_or_default()
            );
        }
    }

    pub fn finish(self) {
        self.bar.finish_and_clear();
    }
}

const GIB: f64 = (1 << 30) as f64;

/// Returns `None` on a system without `/proc`.
fn read_resident_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = text.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size())
}
