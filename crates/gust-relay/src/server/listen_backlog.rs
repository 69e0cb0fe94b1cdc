//! Sizes a listener's backlog so that its clients have not timed out when they are accepted.
//!
//! The kernel's queue is first in, first out. If a raid outpaces `accept`, a long queue holds only
//! clients that have timed out. Beyond a short one the kernel drops the SYN, which costs least.

use std::time::{Duration, Instant};

use gust_transport::socket::LISTEN_BACKLOG;

/// The backlog holds what is accepted in this time: a sixth of a viewer's connect timeout.
const TARGET_DELAY: Duration = Duration::from_millis(250);
const MIN_LENGTH: i32 = 16;

pub(super) struct ListenBacklog {
    length: i32,
    interval_start: Instant,
    accepted_count: i32,
    /// Since when `accept` has never found the queue empty.
    nonempty_since: Option<Instant>,
}

impl ListenBacklog {
    pub fn new(now: Instant) -> Self {
        Self {
            length: LISTEN_BACKLOG,
            interval_start: now,
            accepted_count: 0,
            nonempty_since: None,
        }
    }

    pub fn record_accepted(&mut self, now: Instant) {
        self.accepted_count += 1;
        self.nonempty_since.get_or_insert(now);
    }

    pub fn record_empty(&mut self) {
        self.nonempty_since = None;
    }

    /// Returns the length to pass to `listen`, if it has changed.
    pub fn poll_length(&mut self, now: Instant) -> Option<i32> {
        if now - self.interval_start < TARGET_DELAY {
            return None;
        }
        let length = if self
            .nonempty_since
            .is_some_and(|since| since <= self.interval_start)
        {
            self.accepted_count
        } else {
            2 * self.length
        }
        .clamp(MIN_LENGTH, LISTEN_BACKLOG);
        (self.interval_start, self.accepted_count) = (now, 0);
        (std::mem::replace(&mut self.length, length) != length).then_some(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_shrinks_only_while_the_queue_never_drains() {
        let start = Instant::now();
        let mut backlog = ListenBacklog::new(start);
        let lengths =
            [(0, true), (1, false), (2, false), (3, true), (4, true)].map(|(index, is_drained)| {
                (0..40).for_each(|_| backlog.record_accepted(start + TARGET_DELAY * index));
                if is_drained {
                    backlog.record_empty();
                }
                backlog.poll_length(start + TARGET_DELAY * (index + 1))
            });
        assert_eq!(lengths, [None, Some(40), None, Some(80), Some(160)]);
    }
}
