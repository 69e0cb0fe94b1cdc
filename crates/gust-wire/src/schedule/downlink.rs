//! Models the receiver's own link, so that no peer is blamed while parts fill it.

use std::time::Duration;

use super::assignment::REQUEST_LIFETIME;
use super::demand::Arrival;
use crate::Instant;

/// Peers must together deliver a backlog at this percentage of the stream's rate. A usable path carries
/// 150%, so the receiver's own link is never taken for a slow peer.
const MIN_RATE_PERCENT: u32 = 120;
/// This many parts in a row above that rate are no coincidence.
const FULL_LINK_PART_COUNT: u8 = 3;
/// A link is fast if it carries this multiple of the stream's rate.
const FAST_LINK_FACTOR: u32 = 3;
/// The media time of a backlog that measures the link. A shorter one can arrive in one read on any link.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(300);
/// The most time that fast or competing parts earn for a pause.
pub(super) const MAX_CREDIT: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// When a link of `MIN_RATE_PERCENT` would have carried the parts so far, and when the last arrived.
    paced_at: Instant,
    received_at: Instant,
    /// When a part last arrived so soon after another that the link may be full.
    saturated_at: Instant,
    /// How many parts in a row have, as of then.
    prompt_count: u8,
    /// The interval between the last two parts of such a run: the link's time for one part.
    transfer_time: Duration,
    /// The highest rate at which a part has followed another, in bytes a second.
    peak_rate: f32,
    is_fast: bool,
    /// The media time of the parts that have just arrived back to back, and the time that they took.
    backlog_duration: Duration,
    backlog_transfer_time: Duration,
    /// Whether the last measured backlog arrived too slowly for a fast link.
    is_backlog_slow: bool,
}

impl Downlink {
    /// Records a part that was asked for. After a restart, earlier slowness no longer counts.
    pub fn record_part(&mut self, now: Instant, arrival: &Arrival, is_restart: bool) {
        let paced_at = self.paced_at + get_transfer_limit(arrival.duration);
        self.paced_at = paced_at.clamp(
            if is_restart { now } else { paced_at.min(now) },
            now + MAX_CREDIT,
        );
        let previous_at = std::mem::replace(&mut self.received_at, now);
        let length = arrival.length as f32;
        let interval = (now - previous_at).max(Duration::from_micros(100));
        self.peak_rate = self.peak_rate.max(length / interval.as_secs_f32());
        if arrival.length > 0 {
            self.is_fast =
                self.peak_rate * arrival.duration.as_secs_f32() > FAST_LINK_FACTOR as f32 * length;
        }
        if now - previous_at <= get_transfer_limit(arrival.duration) {
            let is_run = std::mem::replace(&mut self.saturated_at, now) == previous_at;
            self.prompt_count =
                (self.prompt_count * u8::from(is_run) + 1).min(FULL_LINK_PART_COUNT);
            if self.prompt_count == FULL_LINK_PART_COUNT {
                self.transfer_time = now - previous_at;
            }
            if !is_run {
                (self.backlog_duration, self.backlog_transfer_time) = Default::default();
            }
            self.backlog_duration += arrival.duration;
            self.backlog_transfer_time += interval;
            if self.backlog_duration >= MIN_BACKLOG_DURATION {
                self.is_backlog_slow =
                    self.backlog_transfer_time * FAST_LINK_FACTOR > self.backlog_duration;
            }
        }
    }

    /// Records that no part was missing before `time`.
    pub fn record_idle(&mut self, time: Instant) {
        self.paced_at = self.paced_at.max(time);
    }

    /// Returns the link's time for one part, or zero if it has never been full.
    pub fn transfer_time(&self) -> Duration {
        self.transfer_time
    }

    /// Returns whether some two parts have arrived at over three times the stream's current rate,
    /// and the last backlog has not refuted that.
    pub fn is_fast(&self) -> bool {
        self.is_fast && !self.is_backlog_slow
    }

    /// Returns whether parts have lately arrived back to back.
    pub fn is_full(&self, now: Instant) -> bool {
        self.prompt_count == FULL_LINK_PART_COUNT && now - self.saturated_at < REQUEST_LIFETIME
    }

    /// Extends the `deadline` of a transfer that began at `started_at`, to `pause` after the link was
    /// last busy. `progressed_at` is when its own peer last delivered.
    pub fn extend_deadline(
        &self,
        deadline: Instant,
        started_at: Instant,
        progressed_at: Option<Instant>,
        pause: Duration,
    ) -> Instant {
        let progressed_at = progressed_at.filter(|&time| time >= started_at);
        let deadline = progressed_at.map_or(deadline, |time| {
            deadline.max(self.paced_at.min(time + MAX_CREDIT) + pause)
        });
        // Other parts may be filling the link. If they clearly do, a hedge would only add more.
        let saturated_until = self.saturated_at + pause;
        match self.prompt_count {
            _ if self.saturated_at < started_at => deadline,
            FULL_LINK_PART_COUNT => deadline.max(saturated_until),
            _ => saturated_until.clamp(deadline, deadline + MAX_CREDIT),
        }
    }
}

/// Returns the longest time in which a usable link carries a part of `duration`.
pub(super) fn get_transfer_limit(duration: Duration) -> Duration {
    duration * 100 / MIN_RATE_PERCENT
}

#[cfg(test)]
mod tests {
    use gust_log::Position;

    use super::*;

    /// Returns whether a link counts as fast after two parts in one read, and then a backlog at `interval_ms`.
    fn is_fast_after_backlog(interval_ms: u64) -> bool {
        let (mut downlink, mut now) = (Downlink::default(), Instant::default());
        for interval_ms in [1000, 0].into_iter().chain([interval_ms; 10]) {
            now += Duration::from_millis(interval_ms);
            let arrival = Arrival {
                position: Position::default(),
                next_position: Position::default(),
                length: 6000,
                duration: Duration::from_millis(50),
                announced_at: now,
                is_new: true,
            };
            downlink.record_part(now, &arrival, false);
        }
        downlink.is_fast()
    }

    #[test]
    fn slow_backlog_refutes_two_parts_in_one_read() {
        assert!(!is_fast_after_backlog(33));
        assert!(is_fast_after_backlog(5));
    }
}
