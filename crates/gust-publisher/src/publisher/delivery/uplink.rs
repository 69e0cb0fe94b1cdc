//! Estimates the uplink's rate, and how much of it is in use.
//!
//! A sample is a push's length over the time by which its acknowledgement exceeds the link's
//! minimum round trip. Queues, losses and a busy home lower it. A push home that delays every `Pong`
//! raises it, to at most 16 lengths per round trip, so hedges and offers have fixed limits too.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::Instant;

/// The median of five samples discards two outliers.
const MAX_SAMPLE_COUNT: usize = 5;
/// A slow home or TCP slow start lowers the samples, so the highest median of this period counts.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(10);
/// The measured round trip may exceed the true one by one part in this many.
const ROUND_TRIP_ERROR_DIVISOR: u32 = 16;
/// The uplink has room if one part in this many of its rate would have carried everything sent.
const UTILIZATION_DIVISOR: u64 = 2;
/// Backlog at that fraction of the rate that still counts as room: a keyframe, or one small segment.
const BURST_DURATION: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(in crate::publisher) struct UplinkEstimate {
    /// In bytes per second, the newest first.
    samples: VecDeque<u64>,
    /// The recent medians that no later one has reached, the oldest and highest first.
    medians: VecDeque<(Instant, u64)>,
    /// When that fraction of the rate will have carried everything sent.
    busy_until: Instant,
}

impl UplinkEstimate {
    pub fn record_sample(&mut self, now: Instant, rate: u64) {
        self.samples.push_front(rate);
        self.samples.truncate(MAX_SAMPLE_COUNT);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.resize(MAX_SAMPLE_COUNT, 0);
        sorted.sort_unstable();
        let median = sorted[MAX_SAMPLE_COUNT / 2];
        self.medians
            .retain(|&(instant, rate)| rate > median && now - instant < ESTIMATE_LIFETIME);
        self.medians.push_back((now, median));
    }

    /// Returns bytes per second, or 0 before the third sample.
    pub fn get_rate(&self) -> u64 {
        self.medians.front().map_or(0, |&(_, rate)| rate)
    }

    /// Counts bytes sent on any connection. At most one second of the full rate stays counted, since
    /// those for a dead link never use the uplink.
    pub fn record_sent_bytes(&mut self, now: Instant, byte_count: u64) {
        // The highest median would hide for 10 s that the uplink has narrowed.
        let latest_rate = self.medians.back().map_or(0, |&(_, rate)| rate);
        let micros = (byte_count * UTILIZATION_DIVISOR * 1_000_000)
            .checked_div(latest_rate)
            .unwrap_or(0);
        self.busy_until = (self.busy_until.max(now) + Duration::from_micros(micros))
            .min(now + Duration::from_secs(UTILIZATION_DIVISOR));
    }

    /// Returns whether too little was sent for the uplink to be a bottleneck.
    pub fn has_room(&self, now: Instant) -> bool {
        self.get_rate() > 0 && self.busy_until - now < BURST_DURATION
    }
}

/// Returns the rate in bytes per second at which `byte_count` bytes were acknowledged `latency`
/// after they were sent, on a link with the minimum `round_trip`.
pub(super) fn compute_rate(byte_count: u64, latency: Duration, round_trip: Duration) -> u64 {
    let duration = latency.saturating_sub(round_trip) + round_trip / ROUND_TRIP_ERROR_DIVISOR;
    byte_count * 1_000_000 / (duration.as_micros() as u64).max(1)
}
