//! Judges whether the viewer's own link is the bottleneck.
//!
//! Asking a second relay for a part then only delays the first, whose timeout would cause a third
//! request, and so on.

use std::time::Duration;

use gust_wire::Instant;

/// Suppliers must deliver a backlog at this percentage of the stream's rate, less `MAX_OFFSET`.
const MIN_RATE_PERCENT: u32 = 120;
const MAX_OFFSET: Duration = Duration::from_millis(300);
/// Parts that arrive at this rate may be filling the link: an honest path carries at least 150%.
/// After a burst, the link counts as busy for at most `MAX_LEAD` longer.
const BUSY_RATE_PERCENT: u32 = 135;
const MAX_LEAD: Duration = Duration::from_millis(100);
/// Parts that get `MAX_OFFSET` ahead of this rate show that the link is not the bottleneck.
const FAST_RATE_PERCENT: u32 = 200;
/// Each duplicate adds half of its media duration to every timeout, up to the maximum. The addition
/// decays in `BACKOFF_DECAY_RATIO` times as long.
const MAX_BACKOFF: Duration = Duration::from_millis(600);
const BACKOFF_DECAY_RATIO: u32 = 20;
/// Two parts can arrive together by chance.
const MIN_PROMPT_COUNT: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// When the parts so far would have arrived at the lowest rate.
    paced_at: Instant,
    /// When they would have arrived at the busy and the fast rate, each starting at its arrival.
    busy_until: Instant,
    fast_until: Instant,
    backoff_ends_at: Instant,
    /// When the latest part arrived, and how many in a row have each arrived above the lowest rate.
    received_at: Instant,
    prompt_count: u8,
}

impl Downlink {
    /// Records a part of `media_duration` at the stream's mean rate, from any relay.
    pub fn record_part(&mut self, now: Instant, media_duration: Duration) {
        let transfer_time = media_duration * 100 / MIN_RATE_PERCENT;
        let is_prompt = now - std::mem::replace(&mut self.received_at, now) <= transfer_time;
        self.prompt_count = self.prompt_count.saturating_add(1) * u8::from(is_prompt);
        let finished_at = self.paced_at.max(now - (MAX_OFFSET + MAX_BACKOFF)) + transfer_time;
        self.paced_at = self.paced_at.max(finished_at.min(now + MAX_OFFSET));
        self.busy_until =
            self.busy_until.clamp(now, now + MAX_LEAD) + media_duration * 100 / BUSY_RATE_PERCENT;
        if self.fast_until - now >= MAX_OFFSET {
            self.backoff_ends_at = now;
            self.paced_at = self.paced_at.min(now + MAX_LEAD);
        }
        self.fast_until = self.fast_until.max(now) + media_duration * 100 / FAST_RATE_PERCENT;
    }

    /// Excuses a pause until `time`, as a backlog has during TCP slow start.
    pub fn record_backlog_start(&mut self, time: Instant) {
        self.paced_at = self.paced_at.max(time);
    }

    pub fn record_duplicate(&mut self, now: Instant, media_duration: Duration) {
        let backoff = (self.get_backoff(now) + media_duration / 2).min(MAX_BACKOFF);
        self.backoff_ends_at = now + backoff * BACKOFF_DECAY_RATIO;
    }

    /// Returns when the suppliers together are too slow to catch up, unless more parts arrive.
    pub fn get_pace_deadline(&self) -> Instant {
        self.paced_at + MAX_OFFSET + self.get_backoff(self.paced_at) / 2
    }

    /// Returns when the latest part arrived, if parts now arrive above the lowest rate. An earlier
    /// pause then says nothing about the suppliers.
    pub fn get_prompt_time(&self) -> Option<Instant> {
        (self.prompt_count >= MIN_PROMPT_COUNT).then_some(self.received_at)
    }

    /// Returns whether parts arrive at most singly, so that further requests delay nothing.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.prompt_count == 0 || now - self.received_at >= MAX_OFFSET
    }

    /// Returns whether duplicates have arrived since the link last proved fast.
    pub fn is_congested(&self, now: Instant) -> bool {
        now < self.backoff_ends_at
    }

    /// Postpones `deadline` while other parts may be filling the link.
    pub fn extend_deadline(&self, deadline: Instant) -> Instant {
        self.busy_until.clamp(deadline, deadline + MAX_OFFSET)
    }

    /// Returns the addition to a timeout that starts at `time`.
    pub fn get_backoff(&self, time: Instant) -> Duration {
        ((self.backoff_ends_at - time) / BACKOFF_DECAY_RATIO).min(MAX_BACKOFF)
    }
}
