//! When a neighbour is sent a digest, and when its silence counts. See `journal/idle-messages.md`.
//!
//! Neighbours send at random times, so some are always about to. One that is late, or the silence of
//! all, therefore shows a partition within about 1.5 s, and the relay then probes them all.

use std::ops::Range;
use std::time::Duration;

use gust_wire::Instant;

/// The time between two unchanged digests on one link.
const INTERVAL_MS: Range<u64> = 2500..4000;
/// That interval, a tick and some jitter.
const MAX_SILENCE: Duration = Duration::from_millis(4500);
/// With fewer neighbours, the first to be late would show a partition too slowly.
const MIN_NEIGHBOUR_COUNT: usize = 8;
/// The silence after which a relay that has a reason probes a link, and the time for the answer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) struct Heartbeat {
    heard_at: Instant,
    /// When the unanswered probe was sent.
    probed_at: Option<Instant>,
    digest_due_at: Instant,
}

impl Heartbeat {
    pub fn new(now: Instant) -> Self {
        Self {
            heard_at: now,
            probed_at: None,
            digest_due_at: now,
        }
    }

    pub fn record_message(&mut self, now: Instant) {
        (self.heard_at, self.probed_at) = (now, None);
    }

    pub fn measure_silence(&self, now: Instant) -> Duration {
        now - self.heard_at
    }

    pub fn has_missed_probe(&self, now: Instant) -> bool {
        (self.probed_at).is_some_and(|probed_at| now - probed_at >= PROBE_TIMEOUT)
    }

    /// Returns whether the link is quiet and not yet probed, and if so records a probe.
    pub fn try_probe(&mut self, now: Instant) -> bool {
        let is_due = self.probed_at.is_none() && self.measure_silence(now) >= PROBE_TIMEOUT;
        self.probed_at = self.probed_at.or(is_due.then_some(now));
        is_due
    }

    pub fn is_digest_due(&self, now: Instant) -> bool {
        now >= self.digest_due_at
    }

    pub fn record_digest(&mut self, now: Instant, rng: &mut fastrand::Rng) {
        self.digest_due_at = now + Duration::from_millis(rng.u64(INTERVAL_MS));
    }
}

/// Returns whether a relay with the `heartbeats` of its responsive neighbours must probe the quiet ones.
pub(super) fn needs_probes<'a>(
    now: Instant,
    mut heartbeats: impl Iterator<Item = &'a Heartbeat> + Clone,
) -> bool {
    heartbeats.clone().count() < MIN_NEIGHBOUR_COUNT
        || (heartbeats.clone()).all(|heartbeat| heartbeat.measure_silence(now) >= PROBE_TIMEOUT)
        || heartbeats.any(|heartbeat| heartbeat.measure_silence(now) >= MAX_SILENCE)
}
