//! Models the receiver's own link, so that no peer is blamed while parts fill it.

use std::time::Duration;

use super::assignment::REQUEST_LIFETIME;
use super::demand::Arrival;
use super::slow_link::{FAST_LINK_FACTOR, SlowLink};
use crate::Instant;

/// Peers must together deliver a backlog at this percentage of the stream's rate. A usable path carries
/// 150%, so the receiver's own link is never taken for a slow peer.
const MIN_RATE_PERCENT: u32 = 120;
/// This many parts in a row above that rate are no coincidence.
const FULL_LINK_PART_COUNT: u8 = 3;
/// A slow link is usually lossy when it is full, and a retransmission waits in its queue.
const SLOW_LINK_MARGIN: Duration = Duration::from_millis(400);
/// The longest part is forgotten in about this much media time.
const MAX_MEMORY_SECONDS: f32 = 8.0;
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
    transfer_micros: u32,
    /// The highest rate at which a part has followed another, in bytes a second.
    peak_rate: f32,
    is_fast: bool,
    slow_link: SlowLink,
    /// A decaying maximum of the parts' durations.
    max_seconds: f32,
}

impl Downlink {
    /// Records a part that was asked for. After a restart, earlier slowness no longer counts.
    /// See [`SlowLink::record_part`] for `latency`.
    pub fn record_part(
        &mut self,
        now: Instant,
        arrival: &Arrival,
        is_restart: bool,
        latency: Duration,
    ) {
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
                self.transfer_micros = (now - previous_at).as_micros() as u32;
            }
        }
        let seconds = arrival.duration.as_secs_f32();
        self.max_seconds = (self.max_seconds * (1.0 - seconds / MAX_MEMORY_SECONDS)).max(seconds);
        self.slow_link.record_part(now, arrival, latency);
    }

    /// Records that no part was missing before `time`.
    pub fn record_idle(&mut self, time: Instant) {
        self.paced_at = self.paced_at.max(time);
    }

    /// Returns the link's time for one part, or zero if it has never been full.
    pub fn transfer_time(&self) -> Duration {
        Duration::from_micros(self.transfer_micros.into())
    }

    /// Returns whether some two parts have arrived at over three times the stream's current rate,
    /// and no late part has refuted that.
    pub fn is_fast(&self) -> bool {
        self.is_fast && !self.is_slow()
    }

    /// See [`SlowLink`].
    pub fn is_slow(&self) -> bool {
        self.slow_link.is_slow()
    }

    /// Returns whether single parts occupy the link for longer than a push's timeout.
    pub fn has_slow_part(&self) -> bool {
        self.slow_link.has_slow_part()
    }

    /// Returns whether any part has arrived.
    pub fn has_received(&self) -> bool {
        self.received_at != Instant::default()
    }

    /// Returns when a slow link has carried a part of `duration`, or a keyframe whose header is unknown.
    /// If it `is_shared`, another peer may be sending a keyframe too.
    pub fn find_slow_deadline(&self, duration: Duration, is_shared: bool) -> Option<Instant> {
        let max_duration = Duration::from_secs_f32(self.max_seconds);
        let duration = duration.max(max_duration) + max_duration * u32::from(is_shared);
        self.has_slow_part()
            .then(|| self.paced_at + get_transfer_limit(duration) + SLOW_LINK_MARGIN)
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
