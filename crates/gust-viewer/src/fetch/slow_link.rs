//! Detects a link that is too slow to complete a message within the timeouts, from the bytes that do arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_wire::{ConnectionId, Instant};

/// The time that a byte excuses, so that a link needs 8 kbit/s.
const BYTE_DURATION: Duration = Duration::from_millis(1);
/// The longest pause that earlier bytes excuse.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// Bytes of one connection that count before the next needed part: two of the largest parts.
const MAX_UNVERIFIED_BYTES: usize = 160 * 1024;
/// A faster link completes every message within this time.
const MIN_FRAME_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct SlowLink {
    connections: BTreeMap<ConnectionId, PartialFrames>,
    saturated_until: Instant,
}

#[derive(Debug, Default)]
struct PartialFrames {
    /// When the first bytes of the incomplete message arrived.
    started_at: Option<Instant>,
    unverified_bytes: usize,
}

impl SlowLink {
    pub fn record_bytes(&mut self, now: Instant, connection: ConnectionId, byte_count: usize) {
        let frames = self.connections.entry(connection).or_default();
        frames.unverified_bytes += byte_count;
        if now - *frames.started_at.get_or_insert(now) >= MIN_FRAME_DURATION
            && frames.unverified_bytes <= MAX_UNVERIFIED_BYTES
        {
            let excused_until = self.saturated_until.max(now) + BYTE_DURATION * byte_count as u32;
            self.saturated_until = excused_until.min(now + MAX_PAUSE);
        }
    }

    pub fn record_message(&mut self, connection: ConnectionId) {
        if let Some(frames) = self.connections.get_mut(&connection) {
            frames.started_at = None;
        }
    }

    pub fn record_needed_part(&mut self) {
        self.connections.retain(|_, frames| {
            frames.unverified_bytes = 0;
            frames.started_at.is_some()
        });
    }

    /// Returns whether the link is busy with a message that takes it over a second.
    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }
}
