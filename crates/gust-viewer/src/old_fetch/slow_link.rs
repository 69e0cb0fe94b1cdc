//! Detects a link that is too slow to complete a message within the timeouts, from the bytes that do arrive.
//!
//! Such a link makes every holder look slow, so all are asked for the same segment. They then share
//! the link, and none finishes. After a short race, only the fastest connection is kept.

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
/// The length of the first race. It doubles whenever a leader does not fill the link.
const MIN_RACE_DURATION: Duration = Duration::from_secs(3);
/// The interval over which a leader's rate is measured. It outlasts the backoff of its retransmissions.
const LEADER_INTERVAL: Duration = Duration::from_secs(10);
/// After this time, a leader loses its role with its next segment, in case the link has become faster.
const LEADER_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct SlowLink {
    connections: BTreeMap<ConnectionId, PartialFrames>,
    saturated_until: Instant,
    phase: Phase,
    /// The bytes of each connection in the current race, or in the leader's current interval.
    byte_counts: BTreeMap<ConnectionId, u64>,
    failed_leader_count: u32,
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Unsaturated,
    Race {
        started_at: Instant,
    },
    Leader {
        connection: ConnectionId,
        chosen_at: Instant,
        measured_at: Instant,
        /// A third of the bytes that all connections together delivered in as long as [`LEADER_INTERVAL`].
        min_byte_count: u64,
    },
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
        let started_at = *frames.started_at.get_or_insert(now);
        if frames.unverified_bytes > MAX_UNVERIFIED_BYTES {
            return;
        }
        if !matches!(self.phase, Phase::Unsaturated) {
            *self.byte_counts.entry(connection).or_default() += byte_count as u64;
        }
        if now - started_at >= MIN_FRAME_DURATION {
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

    pub fn record_segment(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Leader { chosen_at, .. } if now >= chosen_at + LEADER_DURATION)
        {
            self.set_phase(Phase::Unsaturated);
        }
    }

    /// Returns whether the link is busy with a message that takes it over a second.
    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until || self.get_leader().is_some()
    }

    /// Returns the connection on which alone segments are requested, if it has them.
    pub fn get_leader(&self) -> Option<ConnectionId> {
        match self.phase {
            Phase::Leader { connection, .. } => Some(connection),
            _ => None,
        }
    }

    /// Starts or ends a race, and measures the leader. Returns whether one has just been chosen.
    pub fn update_leader(
        &mut self,
        now: Instant,
        is_downloading: impl Fn(ConnectionId) -> bool,
    ) -> bool {
        let leader = self.get_leader();
        self.byte_counts.retain(|&connection, _| {
            is_downloading(connection) && leader.is_none_or(|leader| leader == connection)
        });
        let byte_count: u64 = self.byte_counts.values().sum();
        let race_duration = MIN_RACE_DURATION * (1 << self.failed_leader_count.min(10));
        match self.phase {
            Phase::Unsaturated if now < self.saturated_until => {
                self.set_phase(Phase::Race { started_at: now })
            }
            Phase::Race { started_at } if now >= started_at + race_duration => {
                let duration = now - started_at;
                let is_slow_link =
                    self.byte_counts.len() > 1 && BYTE_DURATION * byte_count as u32 >= duration;
                let fastest = self.byte_counts.iter().max_by_key(|&(_, count)| count);
                self.set_phase(match fastest.filter(|_| is_slow_link) {
                    Some((&connection, _)) => Phase::Leader {
                        connection,
                        chosen_at: now,
                        measured_at: now,
                        min_byte_count: (byte_count as f64
                            * LEADER_INTERVAL.div_duration_f64(3 * duration))
                            as u64,
                    },
                    None => Phase::Unsaturated,
                });
                return is_slow_link;
            }
            Phase::Leader { connection, .. } if !is_downloading(connection) => {
                self.set_phase(Phase::Unsaturated)
            }
            Phase::Leader {
                ref mut measured_at,
                min_byte_count,
                ..
            } if now >= *measured_at + LEADER_INTERVAL => {
                *measured_at = now;
                self.byte_counts.clear();
                if byte_count < min_byte_count {
                    self.failed_leader_count += 1;
                    self.phase = Phase::Unsaturated;
                }
            }
            _ => {}
        }
        false
    }

    fn set_phase(&mut self, phase: Phase) {
        self.phase = phase;
        self.byte_counts.clear();
    }
}
