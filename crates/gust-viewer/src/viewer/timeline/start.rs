//! When a session started, by the network's clock, and what it takes over from a raid.

use gust_log::{BroadcastId, CLOCK_TOLERANCE_SECONDS, PartHeader, Position};
use gust_wire::{Instant, Now};

/// A smaller difference between the relays' clocks and the wall clock may be the delay of their `Welcome`.
pub const MIN_CLOCK_OFFSET_MS: u64 = 2000;
/// A wall clock that is up to this slow does not make a show from before the session's start count as later.
const MAX_SLOW_CLOCK_MS: u64 = 24 * 3600 * 1000;

#[derive(Debug)]
pub struct SessionStart {
    started_at: Instant,
    /// The same in Unix milliseconds by the relays' clocks, if they all differ from the wall clock.
    corrected_ms: Option<u64>,
    /// The session goes back to the keyframe before its first position.
    needs_keyframe: bool,
    raid: Option<Box<RaidEntry>>,
}

/// What a session takes over from the one whose raid it follows.
#[derive(Debug)]
pub struct RaidEntry {
    /// The sequence of the notice.
    pub sequence: u64,
    /// The last part of this channel that played before an earlier raid left it.
    pub left_part: Option<(BroadcastId, Position)>,
}

impl SessionStart {
    pub fn new(started_at: Instant, needs_keyframe: bool) -> Self {
        Self {
            started_at,
            corrected_ms: None,
            needs_keyframe,
            raid: None,
        }
    }

    pub fn started_at(&self) -> Instant {
        self.started_at
    }

    pub fn needs_keyframe(&self) -> bool {
        self.needs_keyframe
    }

    pub fn set_needs_keyframe(&mut self, needs_keyframe: bool) {
        self.needs_keyframe = needs_keyframe;
    }

    /// Records the raid that started the session. After one that `is_late`, the first position is no keyframe.
    pub fn record_raid(&mut self, raid: RaidEntry, is_late: bool) {
        self.raid = Some(Box::new(raid));
        self.needs_keyframe |= is_late;
    }

    /// Returns the sequence of the raid that started the session.
    pub fn get_raid_sequence(&self) -> Option<u64> {
        Some(self.raid.as_ref()?.sequence)
    }

    /// Returns whether the part of `header` is not after the last that played before a raid left the channel.
    pub fn is_played_before_raid(&self, header: &PartHeader) -> bool {
        let left_part = self.raid.as_ref().and_then(|raid| raid.left_part);
        left_part.is_some_and(|(broadcast, position)| {
            header.broadcast == broadcast && header.position <= position
        })
    }

    /// Returns the Unix time of the start, by a clock that reads `time_ms` at `now`.
    pub fn get_start_ms(&self, now: Now, time_ms: u64) -> u64 {
        let session_ms = (now.instant - self.started_at).as_millis() as u64;
        (self.corrected_ms).unwrap_or(time_ms.saturating_sub(session_ms))
    }

    /// Dates the start by relays whose clocks are `offset_ms` ahead of the wall clock. An offline channel has
    /// no freshness proof that could.
    pub fn correct_time(&mut self, now: Now, offset_ms: i64) {
        let max_offset_ms = match offset_ms > 0 {
            true => MAX_SLOW_CLOCK_MS,
            false => CLOCK_TOLERANCE_SECONDS * 1000,
        };
        self.corrected_ms = None;
        if (MIN_CLOCK_OFFSET_MS..=max_offset_ms).contains(&offset_ms.unsigned_abs()) {
            let time_ms = now.unix_ms.saturating_add_signed(offset_ms);
            self.corrected_ms = Some(self.get_start_ms(now, time_ms));
        }
    }
}
