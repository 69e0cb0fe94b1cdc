//! Bounds the lag between a revocation and the first freshness proof of the next broadcast.
//!
//! A revocation drops the buffer, and the last frame stays on display as it does in any other
//! interruption. Its lag remains provable if a key that is not revoked, in practice the identity
//! key, has proven the clock of its broadcast. A thief's own broadcast has no such proof.

use std::time::Duration;

use gust_log::BroadcastId;
use gust_wire::Instant;

use super::clock::PublisherClock;

/// The next broadcast starts within 1 s, and relays deliver its first header within 500 ms.
const FIRST_HEADER_TIMEOUT: Duration = Duration::from_millis(1500);

/// The frame that was on display when a revocation arrived.
#[derive(Debug)]
pub(super) struct Handover {
    pub broadcast: BroadcastId,
    pub capture_time_ms: i64,
    /// The latest possible capture, since a thief can sign a `capture_time_ms` in the future.
    pub captured_at: Instant,
    pub started_at: Instant,
}

impl Handover {
    /// Returns the proven lag of that frame, or of the one captured at `displayed_ms` if that is
    /// older. Newer frames do not lower it, because their broadcast's clock is not proven yet.
    pub fn get_lag_ms(
        &self,
        now: Instant,
        clock: &PublisherClock,
        displayed_ms: Option<i64>,
    ) -> Option<i64> {
        let capture_time_ms = self.capture_time_ms.min(displayed_ms.unwrap_or(i64::MAX));
        let lag_ms = clock.get_upper_bound_ms(now, self.broadcast)? - capture_time_ms;
        Some(lag_ms.max((now - self.captured_at).as_millis() as i64))
    }

    /// Returns whether honest relays may still have no header to send.
    pub fn is_awaiting_broadcast(&self, now: Instant) -> bool {
        now - self.started_at < FIRST_HEADER_TIMEOUT
    }
}
