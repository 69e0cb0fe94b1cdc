//! Judges whether the viewer's own link is the bottleneck.
//!
//! Asking a second relay for a part then only delays the first, whose timeout would cause a third
//! request, and so on.

use std::time::Duration;

use gust_wire::Instant;

/// Parts that arrive at this percentage of the stream's rate may be filling the link. An honest
/// path carries at least 150%.
const BUSY_RATE_PERCENT: u32 = 120;
/// A pause of this length beyond that rate shows that the link has room.
const IDLE_DURATION: Duration = Duration::from_millis(300);
/// Parts that get `FAST_LEAD` ahead of this rate show for `FAST_MEMORY` that the link is fast.
const FAST_RATE_PERCENT: u32 = 250;
const FAST_LEAD: Duration = Duration::from_millis(250);
const FAST_MEMORY: Duration = Duration::from_secs(3);
/// Each duplicate adds half of its media duration to every timeout, up to the maximum. The addition
/// decays in `BACKOFF_DECAY_RATIO` times as long.
const MAX_BACKOFF: Duration = Duration::from_millis(600);
const BACKOFF_DECAY_RATIO: u32 = 30;

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// When the parts so far would have arrived at the busy rate, but at most the latest arrival.
    busy_at: Instant,
    /// When they would have arrived at the fast rate.
    fast_at: Instant,
    fast_until: Instant,
    backoff_ends_at: Instant,
}

impl Downlink {
    /// Records a part of `media_duration` at the stream's mean rate, from any relay.
    pub fn record_part(&mut self, now: Instant, media_duration: Duration) {
        let started_at = self.busy_at.max(now - IDLE_DURATION * 2);
        let finished_at = started_at + media_duration * 100 / BUSY_RATE_PERCENT;
        self.busy_at = self.busy_at.max(finished_at.min(now));
        if self.fast_at - now >= FAST_LEAD {
            self.fast_until = now + FAST_MEMORY;
            self.backoff_ends_at = now;
        }
        self.fast_at = self.fast_at.max(now) + media_duration * 100 / FAST_RATE_PERCENT;
    }

    /// Assumes that the link is busy until `time`, since a backlog pauses during TCP slow start.
    pub fn record_backlog_start(&mut self, time: Instant) {
        self.busy_at = self.busy_at.max(time);
    }

    pub fn record_duplicate(&mut self, now: Instant, media_duration: Duration) {
        let backoff = (self.get_backoff(now) + media_duration / 2).min(MAX_BACKOFF);
        self.backoff_ends_at = now + backoff * BACKOFF_DECAY_RATIO;
    }

    /// Returns when the link has shown that it has room, unless more parts arrive.
    pub fn get_idle_time(&self) -> Instant {
        self.busy_at + IDLE_DURATION + self.get_backoff(self.busy_at) / 2
    }

    /// Returns whether the latest parts came through a link that is known to have room to spare.
    pub fn is_fast(&self) -> bool {
        self.busy_at < self.fast_until
    }

    /// Returns the addition to a timeout that starts at `time`.
    pub fn get_backoff(&self, time: Instant) -> Duration {
        ((self.backoff_ends_at - time) / BACKOFF_DECAY_RATIO).min(MAX_BACKOFF)
    }
}
