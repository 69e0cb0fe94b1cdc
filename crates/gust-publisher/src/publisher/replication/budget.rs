//! The uplink that a publisher may use beyond one copy of its stream.

use std::time::Duration;

use gust_wire::Instant;

use super::{SIGNIFICANT_DELAY, STEP_TIMEOUT};

/// The budget holds this many seconds of the stream, which pays for passing four withholding homes.
const CAPACITY_SECONDS: u64 = 8;
/// It gains one byte for this many signed, so that lasting trouble adds a quarter to the upload.
const REFILL_DIVISOR: u64 = 4;
/// One sample moves the estimate of the uplink's rate by at most one part in this many, so that it
/// follows their median.
const RATE_STEP_DIVISOR: u64 = 8;
/// The estimate approaches this rate on a fast uplink.
const MAX_BYTES_PER_MILLISECOND: u64 = 10_000;
/// Streams that an uplink is assumed to carry before the first sample.
const INITIAL_STREAM_COUNT: u64 = 6;

/// Why a further copy is sent. A less urgent class leaves more of the budget to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::publisher) enum CopyClass {
    /// Every earlier recipient has failed.
    Failover,
    /// The primary is new, and may withhold the part.
    Backup,
    /// The part is late, but some recipient is within its deadline.
    Hedge,
    /// A home requested a part that others hold.
    Requested,
    /// The copy of a segment adds no domain that its save needs.
    Spare,
}

/// Limits further copies to a share of the stream, and to the time for which the uplink is idle.
#[derive(Debug, Default)]
pub(in crate::publisher) struct CopyBudget {
    spent_bytes: u64,
    stream_bytes_per_second: u64,
    uplink_bytes_per_second: Option<u64>,
    /// When the uplink will have carried the parts sent so far.
    busy_until: Instant,
    /// The same as of the latest upload from the spool, which no acknowledgement of a live part corrects.
    spool_busy_until: Instant,
    /// The bytes of all live uploads.
    live_bytes: u64,
}

impl CopyBudget {
    /// Charges `byte_count` if `class` may spend more, and returns whether it did.
    pub fn try_acquire(&mut self, now: Instant, class: CopyClass, byte_count: u64) -> bool {
        let seconds = match class {
            CopyClass::Failover => CAPACITY_SECONDS,
            CopyClass::Backup | CopyClass::Hedge => CAPACITY_SECONDS * 3 / 4,
            CopyClass::Requested => CAPACITY_SECONDS / 2,
            CopyClass::Spare => 0,
        };
        let max_queue_duration = match class {
            CopyClass::Failover => Duration::MAX,
            CopyClass::Backup if self.has_spare_uplink() => STEP_TIMEOUT,
            _ => SIGNIFICANT_DELAY,
        };
        let is_allowed = self.spent_bytes <= seconds * self.stream_bytes_per_second
            && self.busy_until - now < max_queue_duration;
        self.spent_bytes += byte_count * u64::from(is_allowed);
        is_allowed
    }

    /// Returns the bytes of `duration` of the stream.
    pub(super) fn estimate_stream_bytes(&self, duration: Duration) -> u64 {
        self.stream_bytes_per_second * duration.as_millis() as u64 / 1000
    }

    /// Charges `byte_count` spare bytes if the uplink is idle and carries them in [`SIGNIFICANT_DELAY`], and
    /// returns whether it did.
    pub(super) fn try_acquire_burst(&mut self, now: Instant, byte_count: u64) -> bool {
        let rate = self.uplink_bytes_per_second.unwrap_or(0);
        let is_allowed = byte_count <= rate * SIGNIFICANT_DELAY.as_millis() as u64 / 1000
            && self.busy_until <= now
            && self.try_acquire(now, CopyClass::Spare, byte_count);
        if is_allowed {
            self.record_live_part(now, byte_count);
        }
        is_allowed
    }

    pub(super) fn refill(&mut self, signed_bytes: u64, stream_bytes_per_second: u64) {
        self.spent_bytes = (self.spent_bytes).saturating_sub(signed_bytes / REFILL_DIVISOR);
        self.stream_bytes_per_second = stream_bytes_per_second;
    }

    /// Records that `byte_count` bytes occupied the uplink for `upload_time`.
    pub(super) fn record_upload(&mut self, byte_count: u64, upload_time: Duration) {
        // The round trip is not known exactly. A fixed allowance would halve the estimate for short parts.
        let millis =
            upload_time.as_millis() as u64 + byte_count.div_ceil(MAX_BYTES_PER_MILLISECOND).max(1);
        let rate = self.estimate_uplink_rate();
        let step = rate.div_ceil(RATE_STEP_DIVISOR);
        self.uplink_bytes_per_second =
            Some((byte_count * 1000 / millis).clamp(rate - step, rate + step));
    }

    fn estimate_uplink_rate(&self) -> u64 {
        let stream_rate = self.stream_bytes_per_second.max(1);
        self.uplink_bytes_per_second
            .map_or(INITIAL_STREAM_COUNT * stream_rate, |rate| {
                rate.max(stream_rate)
            })
    }

    /// Returns whether the uplink carries a second copy of the stream.
    pub fn has_spare_uplink(&self) -> bool {
        self.estimate_uplink_rate() >= 2 * self.stream_bytes_per_second
    }

    /// Returns whether the uplink has carried all that was sent.
    pub fn is_drained(&self, now: Instant) -> bool {
        self.busy_until <= now
    }

    /// Returns whether the uplink has nearly carried what was sent.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.busy_until - now < SIGNIFICANT_DELAY
    }

    /// Records an upload from the spool.
    pub fn record_sent(&mut self, now: Instant, byte_count: u64) {
        self.busy_until = self.estimate_end_time(self.busy_until.max(now), now, byte_count);
        self.spool_busy_until = self.busy_until;
    }

    /// Records the upload of a live part, and returns its end offset among all those.
    pub(super) fn record_live_part(&mut self, now: Instant, byte_count: u64) -> u64 {
        self.busy_until = self.estimate_end_time(self.busy_until.max(now), now, byte_count);
        self.live_bytes += byte_count;
        self.live_bytes
    }

    /// Records that the live uploads up to `end_offset` had left at `time`. Without this correction, an
    /// estimate of the rate that is too low would add up to seconds, and block every copy.
    pub(super) fn record_departure(&mut self, time: Instant, end_offset: u64) {
        let end_time = self.estimate_end_time(time, time, self.live_bytes - end_offset);
        self.busy_until = self.busy_until.min(end_time.max(self.spool_busy_until));
    }

    fn estimate_end_time(&self, start: Instant, now: Instant, byte_count: u64) -> Instant {
        let duration = Duration::from_micros(byte_count * 1_000_000 / self.estimate_uplink_rate());
        (start + duration).min(now + super::PART_LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prompt_acknowledgement_clears_the_estimated_queue_of_live_parts_only() {
        let now = Instant::from_micros(100_000_000);
        let mut budget = CopyBudget::default();
        budget.refill(0, 10_000);
        let end_offset = budget.record_live_part(now, 100_000);
        assert!(!budget.try_acquire(now, CopyClass::Backup, 1000));
        budget.record_departure(now, end_offset);
        assert!(budget.try_acquire(now, CopyClass::Backup, 1000));

        budget.record_sent(now, 100_000);
        budget.record_departure(now, end_offset);
        assert!(!budget.is_idle(now));
    }
}
