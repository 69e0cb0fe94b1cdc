//! How much later than a round trip the homes' acknowledgements have arrived.

use std::time::Duration;

use gust_wire::Instant;

use super::STEP_TIMEOUT;

/// Timers and a relay's scheduler add this much even on a steady path.
const MARGIN: Duration = Duration::from_millis(30);
/// The highest sample loses this share of the time that passes: 100 ms in 10 s.
const DECAY_DIVISOR: u32 = 100;

/// A slowly decaying maximum. A needless failover costs more than it saves, so a path with losses or a busy
/// host keeps long deadlines between its incidents.
#[derive(Debug, Default)]
pub(super) struct Lateness {
    peak: Duration,
    sampled_at: Instant,
}

impl Lateness {
    pub fn add_sample(&mut self, now: Instant, sample: Duration) {
        let decay = (now - std::mem::replace(&mut self.sampled_at, now)) / DECAY_DIVISOR;
        self.peak = (self.peak.saturating_sub(decay)).max(sample.min(STEP_TIMEOUT));
    }

    /// Returns the lateness from which an acknowledgement is overdue.
    pub fn get_tolerance(&self) -> Duration {
        self.peak + MARGIN
    }
}
