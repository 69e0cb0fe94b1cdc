//! Judges whether parts arrive so regularly that a feed needs no other upstream's announcements.

use std::time::Duration;

use gust_log::{PartHeader, Position};
use gust_wire::Instant;

/// Time beyond the longest recent interval after which the next part is late.
const SLACK: Duration = Duration::from_millis(40);
/// A stream with longer intervals is never punctual, so an upstream cannot stretch them to hide a fault.
const MAX_INTERVAL: Duration = Duration::from_millis(300);
/// Time without a late part before a feed is punctual. It spans the usual keyframe interval, and limits
/// the messages of a lasting fault.
const PROBATION: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Punctuality {
    /// The position that should arrive next, and when its predecessor did.
    expected: Option<(Position, Instant)>,
    regular_since: Instant,
    /// The longest interval between parts in the previous and the current period of twice the probation.
    max_intervals: [Duration; 2],
    period_started_at: Instant,
}

impl Punctuality {
    /// Records the first arrival of the part of `header`, or of the header if the feed fetches no parts.
    pub fn record_arrival(&mut self, now: Instant, header: &PartHeader) {
        if now - self.period_started_at >= PROBATION * 2 {
            self.max_intervals = [self.max_intervals[1], Duration::ZERO];
            self.period_started_at = now;
        }
        let is_late = self.get_deadline().is_none_or(|deadline| now > deadline);
        match self.expected.replace((header.next_position(), now)) {
            Some((position, previous_at)) if position == header.position => {
                let interval = (now - previous_at).min(MAX_INTERVAL);
                self.max_intervals[1] = self.max_intervals[1].max(interval);
                if is_late {
                    self.regular_since = now;
                }
            }
            _ => self.regular_since = now,
        }
    }

    /// Returns when the next part is late.
    pub fn get_deadline(&self) -> Option<Instant> {
        let (_, previous_at) = self.expected?;
        Some(previous_at + self.max_intervals[0].max(self.max_intervals[1]) + SLACK)
    }

    pub fn is_punctual(&self, now: Instant) -> bool {
        now - self.regular_since >= PROBATION
            && self.get_deadline().is_some_and(|deadline| now < deadline)
    }
}
