//! Judges whether a feed follows the live edge.

use std::time::Duration;

use gust_log::{BroadcastId, FreshnessStatement, SignedHeader, VerifiedHeader};
use gust_wire::{Instant, Now};

/// Shorter parts are announced no more often. It is also assumed until two headers have arrived.
const MIN_PART_DURATION_MS: u64 = 200;
/// A segment lasts one second.
const MAX_PART_DURATION_MS: u64 = 1000;
/// Silence beyond one part's duration after which a feed is starved.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// A part that one failover has not obtained suggests that every upstream only announces.
const PAYLOAD_TIMEOUT: Duration = Duration::from_millis(700);
/// A header that arrives this long after it was signed is late.
const MAX_HEADER_AGE_MS: i64 = 1000;
/// A part of this age would reach a viewer too late to keep it live.
const MAX_PUSHED_AGE_MS: i64 = 2700;
/// Consecutive late headers after which a feed is starved. One may be a lost packet.
const MAX_LATE_COUNT: u8 = 2;
/// Clock bounds are replaced after this long, since clocks drift.
const CLOCK_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Health {
    /// Since when an announced part has been missing.
    pub awaited_since: Option<Instant>,
    /// When the head last advanced, or the feed was attached.
    pub advanced_at: Instant,
    /// A decaying maximum of the intervals between capture times.
    part_duration_ms: u64,
    late_count: u8,
    clock: Option<ClockBounds>,
}

/// Bounds on the publisher's clock minus this relay's monotonic clock.
#[derive(Clone, Copy, Debug)]
struct ClockBounds {
    broadcast: BroadcastId,
    min_offset_ms: i64,
    max_offset_ms: i64,
    created_at: Instant,
}

impl Health {
    /// Starts judging anew.
    pub fn reset(&mut self, now: Instant) {
        *self = Self {
            advanced_at: now,
            ..Self::default()
        };
    }

    /// Returns the usual time between two parts.
    pub fn get_part_interval(&self) -> Duration {
        Duration::from_millis(match self.part_duration_ms {
            0 => MIN_PART_DURATION_MS,
            duration_ms => duration_ms,
        })
    }

    /// Returns when the feed is starved, unless a fresh header arrives first.
    pub fn starved_at(&self) -> Instant {
        if self.late_count >= MAX_LATE_COUNT {
            return self.advanced_at;
        }
        let silent_at = self.advanced_at
            + Duration::from_millis(self.part_duration_ms.max(MIN_PART_DURATION_MS))
            + SILENCE_TIMEOUT;
        self.awaited_since
            .map_or(silent_at, |since| silent_at.min(since + PAYLOAD_TIMEOUT))
    }

    /// Returns whether the part of `header` is not worth pushing. A stream that `is_resuming` must
    /// start with slack, or any further delay would stall its viewers again.
    pub fn is_stale(&self, now: Now, header: &SignedHeader, is_resuming: bool) -> bool {
        let age_ms =
            self.estimate_publisher_time(now, header.broadcast) - header.capture_time_ms as i64;
        age_ms > MAX_PUSHED_AGE_MS / if is_resuming { 2 } else { 1 }
    }

    /// Records that `head` has replaced `previous`.
    pub fn record_head(
        &mut self,
        now: Now,
        previous: Option<&VerifiedHeader>,
        head: &VerifiedHeader,
    ) {
        self.advanced_at = now.instant;
        if let Some(previous) =
            previous.filter(|previous| previous.next_position() == head.position)
        {
            let interval_ms = head
                .capture_time_ms
                .saturating_sub(previous.capture_time_ms);
            self.part_duration_ms = interval_ms
                .max(self.part_duration_ms * 15 / 16)
                .min(MAX_PART_DURATION_MS);
        }
        let signed_at_ms =
            (head.capture_time_ms + self.part_duration_ms.max(MIN_PART_DURATION_MS)) as i64;
        let is_late =
            self.estimate_publisher_time(now, head.broadcast) - signed_at_ms > MAX_HEADER_AGE_MS;
        self.late_count = if is_late {
            self.late_count.saturating_add(1)
        } else {
            0
        };
    }

    /// Narrows the clock bounds with a statement that was signed between `sent_at` and `now`.
    pub fn record_statement(
        &mut self,
        now: Instant,
        sent_at: Instant,
        statement: &FreshnessStatement,
    ) {
        let mut bounds = ClockBounds {
            broadcast: statement.broadcast,
            min_offset_ms: statement.time_ms as i64 - to_millis(now),
            max_offset_ms: statement.time_ms as i64 - to_millis(sent_at),
            created_at: now,
        };
        if let Some(known) = self.clock
            && known.broadcast == bounds.broadcast
            && now - known.created_at < CLOCK_LIFETIME
        {
            bounds.min_offset_ms = bounds.min_offset_ms.max(known.min_offset_ms);
            bounds.max_offset_ms = bounds.max_offset_ms.min(known.max_offset_ms);
            bounds.created_at = known.created_at;
        }
        self.clock = Some(bounds);
    }

    /// Trusts the wall clock only within the bounds that freshness statements have proved.
    fn estimate_publisher_time(&self, now: Now, broadcast: BroadcastId) -> i64 {
        let (wall_ms, monotonic_ms) = (now.unix_ms as i64, to_millis(now.instant));
        match self.clock.filter(|clock| clock.broadcast == broadcast) {
            Some(clock) => wall_ms
                .max(monotonic_ms + clock.min_offset_ms)
                .min(monotonic_ms + clock.max_offset_ms),
            None => wall_ms,
        }
    }
}

fn to_millis(instant: Instant) -> i64 {
    (instant.as_micros() / 1000) as i64
}
