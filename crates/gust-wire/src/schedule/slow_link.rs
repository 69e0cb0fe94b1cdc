//! Recognizes a receiver's link that carries under three times the stream's rate. See `journal/slow-links.md`.
//!
//! Only slowness is evidence. After a lost packet TCP delivers many parts at once, on any link.

use std::time::Duration;

use super::demand::Arrival;
use super::downlink::get_transfer_limit;
use crate::Instant;

/// A link is fast if it carries this multiple of the stream's rate.
pub(super) const FAST_LINK_FACTOR: u32 = 3;
/// A part is late from this time after its announcement. One that lasts as long measures the link by itself.
const LATE_DURATION: Duration = Duration::from_millis(300);
/// A fast link ends a backlog sooner, even in TCP slow start.
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// How long a measurement of a slow link holds. It exceeds a keyframe interval.
const MEMORY_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct SlowLink {
    /// When a part last arrived, and when one last arrived late.
    received_at: Instant,
    late_at: Instant,
    /// Until when the last slow backlog, and the last slow part, are remembered.
    slow_backlog_until: Instant,
    slow_part_until: Instant,
    /// When the current run of late parts began, or the default if none has, and the media time that has arrived since.
    backlog_started_at: Instant,
    backlog_ms: u32,
}

impl SlowLink {
    /// Records a part that could have arrived `latency` after its announcement, on a fast link.
    pub fn record_part(&mut self, now: Instant, arrival: &Arrival, latency: Duration) {
        let (age, duration) = (now - arrival.announced_at, arrival.duration);
        let interval = now - std::mem::replace(&mut self.received_at, now);
        let transfer_time = interval.min(age.saturating_sub(latency));
        // Far below the stream's rate the cause is a peer, unless other parts compete on a slow link.
        let is_slow_part = (duration / FAST_LINK_FACTOR..duration * 3 / 2).contains(&transfer_time)
            || self.has_slow_part() && age >= LATE_DURATION;
        if is_slow_part && duration >= LATE_DURATION {
            self.slow_part_until = now + MEMORY_DURATION;
        }
        let since_late = now - self.late_at;
        if age >= LATE_DURATION {
            self.late_at = now;
        }
        // Between the late parts of one peer, another may send new ones.
        if since_late >= LATE_DURATION && age < LATE_DURATION {
            self.backlog_started_at = Instant::default();
        }
        self.backlog_ms = self.backlog_ms.saturating_add(duration.as_millis() as u32);
        let elapsed =
            (self.backlog_started_at != Instant::default()).then(|| now - self.backlog_started_at);
        if age >= LATE_DURATION && elapsed.is_none_or(|elapsed| elapsed >= MIN_BACKLOG_DURATION) {
            let media_duration = Duration::from_millis(std::mem::take(&mut self.backlog_ms).into());
            // A peer that trails the others sends at the stream's rate, on any link.
            let slow_times = media_duration / FAST_LINK_FACTOR..get_transfer_limit(media_duration);
            if elapsed.is_some_and(|elapsed| slow_times.contains(&elapsed)) {
                self.slow_backlog_until = now + MEMORY_DURATION;
            }
            self.backlog_started_at = now;
        }
    }

    /// Returns whether a single part has shown a slow link. Lost packets on a long path can explain a backlog too.
    pub fn has_slow_part(&self) -> bool {
        self.received_at < self.slow_part_until
    }

    pub fn is_slow(&self) -> bool {
        self.received_at < self.slow_backlog_until || self.has_slow_part()
    }
}

#[cfg(test)]
mod tests {
    use gust_log::Position;

    use super::*;

    /// Returns whether a link is slow after parts of `(interval_ms, age_ms, duration_ms)`.
    fn is_slow_after(parts: impl IntoIterator<Item = (u64, u64, u64)>) -> bool {
        let (mut link, mut now) = (SlowLink::default(), Instant::from_micros(100_000_000));
        for (interval_ms, age_ms, duration_ms) in parts {
            let interval = Duration::from_millis(interval_ms);
            now += interval;
            let arrival = Arrival {
                position: Position::default(),
                next_position: Position::default(),
                length: 6000,
                duration: Duration::from_millis(duration_ms),
                announced_at: now - Duration::from_millis(age_ms),
                is_new: true,
            };
            link.record_part(now, &arrival, Duration::from_millis(20));
        }
        link.is_slow()
    }

    #[test]
    fn lasting_backlog_shows_a_slow_link_although_some_parts_arrive_in_one_read() {
        let create_backlog = |interval_ms| [(0, 900, 50), (interval_ms, 900, 50)].repeat(20);
        assert!(is_slow_after(create_backlog(66)));
        assert!(!is_slow_after(create_backlog(10)), "a fast link");
        assert!(!is_slow_after(create_backlog(100)), "a peer that trails");
    }

    #[test]
    fn large_segments_at_the_pace_of_their_capture_are_no_backlog() {
        assert!(!is_slow_after([(50, 10, 80); 60]));
    }

    #[test]
    fn slow_keyframe_is_remembered_for_a_keyframe_interval() {
        let is_slow = |keyframe_ms, later_part_count| {
            let keyframe = [(400, keyframe_ms, 520)];
            is_slow_after(
                keyframe
                    .into_iter()
                    .chain(vec![(50, 0, 30); later_part_count]),
            )
        };
        assert!(is_slow(370, 170) && !is_slow(370, 210) && !is_slow(60, 0));
    }
}
