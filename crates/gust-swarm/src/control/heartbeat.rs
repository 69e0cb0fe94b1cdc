//! When an overlay link is sent a digest, and when its silence counts. See `journal/idle-messages.md`.
//!
//! A digest is answered with one, so it doubles as a probe. A relay probes one quiet link a second, and
//! all of them once that answer is late. A partition thus shows as early as with a digest on every link.

use std::time::Duration;

use gust_wire::{Digest, Instant};

use super::DIGEST_INTERVAL;

/// A digest is not answered this soon after one was sent, which ends the exchange on any path.
const ANSWER_HOLDOFF: Duration = Duration::from_millis(750);
/// Once a probe has been unanswered for this long, every quiet link is probed.
const ESCALATION_DELAY: Duration = Duration::from_millis(500);
/// A link becomes dormant once a probe has been unanswered for this long.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Period of digests on a dormant link. It is long enough for a neighbour that only receives to notice too.
const DORMANT_DIGEST_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Heartbeat {
    heard_at: Instant,
    /// When the first probe since `heard_at` was sent.
    probed_at: Option<Instant>,
    /// The latest digest that was sent, and when.
    sent: Option<(Digest, Instant)>,
    peer_digest: Option<Digest>,
}

impl Heartbeat {
    pub fn new(now: Instant) -> Self {
        Self {
            heard_at: now,
            probed_at: None,
            sent: None,
            peer_digest: None,
        }
    }

    pub fn record_message(&mut self, now: Instant) {
        (self.heard_at, self.probed_at) = (now, None);
    }

    pub fn measure_silence(&self, now: Instant) -> Duration {
        now - self.heard_at
    }

    pub fn is_probe_late(&self, now: Instant) -> bool {
        (self.probed_at).is_some_and(|probed_at| now - probed_at >= ESCALATION_DELAY)
    }

    pub fn has_missed_probe(&self, now: Instant) -> bool {
        (self.probed_at).is_some_and(|probed_at| now - probed_at >= PROBE_TIMEOUT)
    }

    /// Returns whether the link is quiet and not yet probed. Its neighbour is then past [`ANSWER_HOLDOFF`].
    pub fn can_probe(&self, now: Instant) -> bool {
        self.probed_at.is_none() && self.measure_silence(now) >= DIGEST_INTERVAL
    }

    /// Records that `own_digest` is sent as a probe.
    pub fn record_probe(&mut self, now: Instant, own_digest: Digest) {
        (self.probed_at, self.sent) = (Some(now), Some((own_digest, now)));
    }

    /// Records the neighbour's digest, and returns whether to answer it with `own_digest`.
    pub fn try_answer(&mut self, now: Instant, peer_digest: Digest, own_digest: Digest) -> bool {
        self.peer_digest = Some(peer_digest);
        self.try_send(now, own_digest, ANSWER_HOLDOFF)
    }

    /// Returns whether to send `own_digest` again: while a probe is unanswered, or the two sets may differ.
    pub fn try_repeat(&mut self, now: Instant, own_digest: Digest, is_dormant: bool) -> bool {
        let is_settled = !is_dormant
            && self.probed_at.is_none()
            && self.peer_digest == Some(own_digest)
            && self.sent.is_some_and(|(digest, _)| digest == own_digest);
        let interval = match is_dormant {
            true => DORMANT_DIGEST_INTERVAL,
            false => ANSWER_HOLDOFF,
        };
        !is_settled && self.try_send(now, own_digest, interval)
    }

    fn try_send(&mut self, now: Instant, digest: Digest, interval: Duration) -> bool {
        let is_due = (self.sent).is_none_or(|(_, sent_at)| now - sent_at >= interval);
        if is_due {
            self.sent = Some((digest, now));
        }
        is_due
    }
}
