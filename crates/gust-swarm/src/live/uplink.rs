//! Measures an uplink that carries less than it is configured for.

use std::time::Duration;

use gust_wire::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Consecutive congested samples that make a measurement. One large segment ends sooner.
const MIN_CONGESTED_SAMPLE_COUNT: u32 = 2;
/// A sample is congested if this share of its bytes left more waiting on their connection.
const CONGESTED_PERCENT: u64 = 75;
/// Time for the queues to drain, after which the limit rises again.
const HOLD_DURATION: Duration = Duration::from_secs(2);

/// A driver's counters since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct UplinkCounters {
    /// Bytes written to all connections.
    pub sent_bytes: u64,
    /// Those of the writes after which the network took no more, while live media was waiting.
    pub blocked_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct UplinkEstimate {
    sample: (Instant, UplinkCounters),
    congested_sample_count: u32,
    /// The rate of the previous sample, in bytes a second.
    previous_rate: u64,
    /// The bytes a second that may be committed, and when they were measured.
    limit: Option<(u64, Instant)>,
}

impl UplinkEstimate {
    /// `is_conclusive` is false if something other than the uplink can explain blocked writes.
    pub fn record_counters(&mut self, now: Instant, counters: UplinkCounters, is_conclusive: bool) {
        let (sampled_at, previous) = self.sample;
        let elapsed = now - sampled_at;
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        self.sample = (now, counters);
        let sent_bytes = counters.sent_bytes.saturating_sub(previous.sent_bytes);
        let blocked_bytes = counters
            .blocked_bytes
            .saturating_sub(previous.blocked_bytes);
        let is_congested = is_conclusive
            && elapsed < SAMPLE_INTERVAL * 2
            && blocked_bytes * 100 > sent_bytes * CONGESTED_PERCENT;
        self.congested_sample_count = if is_congested {
            self.congested_sample_count.saturating_add(1)
        } else {
            0
        };
        let rate = sent_bytes * 1000 / elapsed.as_millis() as u64;
        let mean_rate = std::mem::replace(&mut self.previous_rate, rate).midpoint(rate);
        // An uplink that has recovered shows it at once, when the queues drain.
        if self
            .limit
            .take_if(|(limit, _)| rate / 3 > *limit / 2)
            .is_some()
        {
            self.congested_sample_count = 0;
        }
        if self.congested_sample_count >= MIN_CONGESTED_SAMPLE_COUNT {
            // A driver that applies the limit sends no more, so that rate is no new measurement.
            let limit = self
                .get_limit()
                .filter(|&limit| mean_rate > limit * 93 / 100);
            self.limit = Some((limit.unwrap_or(mean_rate * 90 / 100), now));
        } else if let Some((limit, measured_at)) = &mut self.limit
            && now - *measured_at > HOLD_DURATION
            && !is_congested
        {
            // Slowly at first, since the limit probably still holds.
            let percent =
                ((now - *measured_at - HOLD_DURATION).as_millis() as u64).min(60_000) * 10 / 1000;
            *limit = limit.saturating_add(limit.saturating_mul(percent) / 100);
        }
    }

    /// Returns the bytes a second that the uplink has lately been limited to.
    pub fn get_limit(&self) -> Option<u64> {
        Some(self.limit?.0)
    }
}
