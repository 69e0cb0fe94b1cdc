//! Gives a relay the samples of its uplink that the real server takes from its sockets.

use gust_check::{SECOND, Time};
use gust_relay::schedule::{UPLINK_SAMPLE_INTERVAL, UplinkEstimate, UplinkSample};
use gust_wire::Priority;

use super::Transport;

#[derive(Default)]
pub(super) struct UplinkMeter {
    estimate: UplinkEstimate,
    sample_time: Option<Time>,
    /// The bytes sent since then, and the connections whose live media was waiting then.
    pub sent_bytes: u64,
    waiting_count: usize,
    /// The link's highest rate, in bytes a microsecond, which the relay is configured for.
    configured_rate: f32,
}

impl Transport {
    /// Returns the relay's estimate of an uplink that now carries `link_rate` bytes a microsecond.
    pub fn update_uplink_limit(&mut self, now: Time, link_rate: f32) -> Option<u64> {
        let meter = &mut self.uplink_meter;
        meter.configured_rate = meter.configured_rate.max(link_rate);
        let elapsed = now - *meter.sample_time.get_or_insert(now);
        if elapsed >= UPLINK_SAMPLE_INTERVAL.as_micros() as Time {
            meter.sample_time = Some(now);
            let backlogs = &self.backlog[Priority::Relay as usize..=Priority::Viewer as usize];
            let waiting_count = backlogs.iter().map(|backlog| backlog.len()).sum();
            let previous_count = std::mem::replace(&mut meter.waiting_count, waiting_count);
            let rate = std::mem::take(&mut meter.sent_bytes) * SECOND as u64 / elapsed as u64;
            // At the configured rate, or for lack of CPU time, the queue is in the server and not in its sockets.
            let is_full =
                link_rate < meter.configured_rate && rate as f32 > 0.9 * link_rate * SECOND as f32;
            meter.estimate.record_sample(UplinkSample {
                bytes_per_second: rate,
                backlogged_bytes_per_second: rate * u64::from(is_full),
                backlogged_count: waiting_count.min(previous_count) as u64,
            });
        }
        meter.estimate.limit()
    }
}
