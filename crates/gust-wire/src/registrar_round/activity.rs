//! Tells a silent relay from a slow link: only the link delays all of a round's connections, and still delivers.

use std::time::Duration;

use crate::{Instant, SEARCH_STEP_DURATION};

/// A request fails once it and the round's latest input are this old, or up to three times that if most answers are slow.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Lower bound of the hedge delay, above the scheduling jitter of a local network.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// TCP repeats an unanswered dial after this long (RFC 6298).
pub(super) const RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

/// When a round last made progress. A **stall** is a hedge delay without a request or an input, and makes
/// every open request overdue.
#[derive(Debug)]
pub(super) struct Activity {
    received_at: Instant,
    /// The latest request or expected input. `None` after a stall.
    progressed_at: Option<Instant>,
    /// The time from each request to its answer, in ascending order.
    latencies: Vec<Duration>,
    stall_count: usize,
}

impl Activity {
    pub fn new(now: Instant) -> Self {
        Self {
            received_at: now,
            progressed_at: None,
            latencies: Vec::new(),
            stall_count: 0,
        }
    }

    pub fn record_request(&mut self, now: Instant) {
        self.progressed_at = Some(now);
    }

    /// Records an input that each connection can cause only once.
    pub fn record_input(&mut self, now: Instant) {
        (self.received_at, self.progressed_at) = (now, Some(now));
    }

    /// Records part of a frame. It postpones no stall, since a relay can send such bytes without end.
    pub fn record_bytes(&mut self, now: Instant) {
        self.received_at = now;
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let index = self.latencies.partition_point(|&other| other < latency);
        self.latencies.insert(index, latency);
    }

    /// Returns whether an answer after `latency` may have needed a retransmission, and took three times the median.
    pub fn is_late(&self, latency: Duration) -> bool {
        (self.find_median()).is_some_and(|median| latency >= RETRANSMISSION_DELAY.max(3 * median))
    }

    fn find_median(&self) -> Option<Duration> {
        self.latencies.get(self.latencies.len() / 2).copied()
    }

    /// Returns `true` once for each stall.
    pub fn detect_stall(&mut self, now: Instant) -> bool {
        let is_stalled = self.compute_stall_time().is_some_and(|time| now >= time);
        if is_stalled {
            self.progressed_at = None;
            self.stall_count += 1;
        }
        is_stalled
    }

    pub fn stall_count(&self) -> usize {
        self.stall_count
    }

    pub fn compute_stall_time(&self) -> Option<Instant> {
        let delay =
            (self.find_median()).map_or(SEARCH_STEP_DURATION, |median| median.max(MIN_HEDGE_DELAY));
        Some(self.progressed_at? + delay.min(IDLE_TIMEOUT))
    }

    pub fn is_expired(&self, now: Instant, requested_at: Instant) -> bool {
        let timeout = self.find_median().map_or(IDLE_TIMEOUT, |median| {
            (3 * median).clamp(IDLE_TIMEOUT, 3 * IDLE_TIMEOUT)
        });
        now - requested_at.max(self.received_at) >= timeout
    }
}
