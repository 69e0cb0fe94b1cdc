//! Estimates the uplink's rate from the time between a `Pong` and the acknowledgement of the part
//! that was sent directly after its `Ping`.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::Instant;

/// The median of five samples discards two that a lost packet distorted.
const MAX_SAMPLE_COUNT: usize = 5;
/// A slow home or TCP slow start lowers the samples, so the highest median of this period counts.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct UplinkEstimate {
    /// In bytes per second, the newest first.
    samples: VecDeque<u64>,
    /// One for each recent sample, of which there is about one a second.
    medians: VecDeque<(Instant, u64)>,
}

impl UplinkEstimate {
    pub fn record_upload(&mut self, now: Instant, byte_count: u64, duration: Duration) {
        self.samples
            .push_front(byte_count * 1_000_000 / (duration.as_micros() as u64).max(1));
        self.samples.truncate(MAX_SAMPLE_COUNT);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.resize(MAX_SAMPLE_COUNT, 0);
        sorted.sort_unstable();
        self.medians
            .retain(|&(instant, _)| now - instant < ESTIMATE_LIFETIME);
        self.medians.push_back((now, sorted[MAX_SAMPLE_COUNT / 2]));
    }

    /// Returns bytes per second, or 0 before the third sample.
    pub fn get_rate(&self) -> u64 {
        self.medians
            .iter()
            .map(|&(_, rate)| rate)
            .max()
            .unwrap_or(0)
    }
}
