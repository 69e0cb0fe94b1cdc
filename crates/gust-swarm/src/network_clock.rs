//! Compares the system clock with those of the dialled neighbours, and compensates for a small error.
//!
//! Publishers sign by the relays' median time, and a relay refuses what is over a minute ahead of its own. Leases
//! tolerate five minutes, so the control plane uses the system clock. So do `Welcome` and `Pong`: relays that
//! reported compensated times could hold each other at a wrong one. See `journal/network-clock.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::CLOCK_TOLERANCE_SECONDS;
use gust_wire::{ConnectionId, Instant, Now, Outbox, SessionMessage};

/// A smaller offset is neither compensated nor reported.
pub const MIN_CLOCK_OFFSET_MS: i64 = CLOCK_TOLERANCE_SECONDS as i64 * 1000 / 2;
/// The documented tolerance. It also bounds how far lying neighbours can move the clock.
pub(crate) const MAX_COMPENSATION_MS: i64 = 300_000;
/// A smaller change is attributed to network delay or drift.
const RESOLUTION_MS: u64 = 5_000;
/// Interval between the readings of a neighbour's clock while it agrees, and while it does not.
const AGREEING_INTERVAL: Duration = Duration::from_secs(300);
const DISAGREEING_INTERVAL: Duration = Duration::from_secs(10);
/// One neighbour cannot show whose clock is wrong.
const MIN_NEIGHBOUR_COUNT: usize = 2;

#[derive(Debug)]
pub(crate) struct NetworkClock {
    system_now: Now,
    /// The neighbours' time minus the system clock, or 0 below [`MIN_CLOCK_OFFSET_MS`].
    offset_ms: i64,
    neighbours: BTreeMap<ConnectionId, Neighbour>,
}

#[derive(Debug)]
struct Neighbour {
    /// Its clock minus the system clock, or `None` until that is measured.
    offset_ms: Option<i64>,
    /// When the oldest unanswered `Ping` was sent.
    pinged_at: Option<Instant>,
    next_ping_at: Instant,
}

impl NetworkClock {
    pub fn new(system_now: Now) -> Self {
        Self {
            system_now,
            offset_ms: 0,
            neighbours: BTreeMap::new(),
        }
    }

    /// Returns the uncompensated time of the call in progress.
    pub fn get_system_now(&self) -> Now {
        self.system_now
    }

    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    /// Records `system_now`, and returns the compensated time. A step of the system clock voids all readings.
    pub fn advance_time(&mut self, system_now: Now) -> Now {
        let previous = std::mem::replace(&mut self.system_now, system_now);
        let expected_ms = (previous + (system_now.instant - previous.instant)).unix_ms;
        if system_now.unix_ms.abs_diff(expected_ms) >= RESOLUTION_MS {
            self.offset_ms = 0;
            for neighbour in self.neighbours.values_mut() {
                (neighbour.offset_ms, neighbour.next_ping_at) = (None, system_now.instant);
            }
        }
        let compensation_ms = (self.offset_ms).clamp(-MAX_COMPENSATION_MS, MAX_COMPENSATION_MS);
        Now {
            unix_ms: system_now.unix_ms.saturating_add_signed(compensation_ms),
            ..system_now
        }
    }

    /// Reads the clock in a `message` from a dialled neighbour. Those that dial in are an adversary's choice.
    pub fn handle_message(
        &mut self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        message: &SessionMessage,
    ) {
        let Now { instant, unix_ms } = self.system_now;
        match *message {
            SessionMessage::Welcome(ref welcome) => {
                let is_agreeing = welcome.unix_ms.abs_diff(unix_ms) < RESOLUTION_MS;
                let neighbour = self.neighbours.entry(connection).or_insert(Neighbour {
                    offset_ms: is_agreeing.then_some(0),
                    pinged_at: None,
                    next_ping_at: instant + AGREEING_INTERVAL,
                });
                // The age of a `Welcome` is unknown.
                if neighbour.offset_ms.is_none() && neighbour.pinged_at.is_none() {
                    neighbour.send_ping(instant, outbox, connection);
                }
            }
            SessionMessage::Pong { unix_ms: peer_ms } => {
                if let Some(neighbour) = self.neighbours.get_mut(&connection)
                    && let Some(pinged_at) = neighbour.pinged_at.take()
                {
                    // The clock was read at some time in the round trip, which a pause of either relay can extend.
                    let min_offset_ms = peer_ms.min(i64::MAX as u64 / 2) as i64 - unix_ms as i64;
                    let max_offset_ms = min_offset_ms + (instant - pinged_at).as_millis() as i64;
                    let offset_ms = self.offset_ms.clamp(min_offset_ms, max_offset_ms);
                    neighbour.offset_ms = Some(offset_ms);
                    if offset_ms.unsigned_abs() < RESOLUTION_MS {
                        neighbour.next_ping_at = instant + AGREEING_INTERVAL;
                    }
                }
            }
            _ => {}
        }
    }

    /// Repeats the readings that are due, and updates the offset. `connections` are the responsive overlay links.
    pub fn handle_tick(
        &mut self,
        outbox: &mut Outbox,
        connections: impl Iterator<Item = ConnectionId>,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        let now = self.system_now.instant;
        self.neighbours.retain(|&connection, _| is_open(connection));
        let mut offsets = Vec::new();
        for connection in connections {
            if let Some(neighbour) = self.neighbours.get_mut(&connection) {
                offsets.push(neighbour.offset_ms.unwrap_or(self.offset_ms));
                if now >= neighbour.next_ping_at {
                    neighbour.send_ping(now, outbox, connection);
                }
            }
        }
        if let Some(offset_ms) = compute_common_offset(offsets)
            && offset_ms.abs_diff(self.offset_ms) >= RESOLUTION_MS
        {
            self.offset_ms = match offset_ms.abs() {
                ..MIN_CLOCK_OFFSET_MS => 0,
                _ => offset_ms,
            };
        }
    }
}

impl Neighbour {
    fn send_ping(&mut self, now: Instant, outbox: &mut Outbox, connection: ConnectionId) {
        self.pinged_at.get_or_insert(now);
        self.next_ping_at = now + DISAGREEING_INTERVAL;
        outbox.send_control(connection, SessionMessage::Ping);
    }
}

/// Returns the largest offset that two thirds of `offsets` reach in one direction, or `None` if they are too few.
/// If that is only half of the clocks, the own one included, the later half keeps its time. Both would otherwise move.
fn compute_common_offset(mut offsets: Vec<i64>) -> Option<i64> {
    if offsets.len() < MIN_NEIGHBOUR_COUNT {
        return None;
    }
    offsets.sort_unstable();
    let outlier_count = offsets.len() / 3;
    let majority_index = offsets.len().div_ceil(2);
    let (low, high) = (
        outlier_count,
        (offsets.len() - 1 - outlier_count).max(majority_index),
    );
    Some(0.clamp(offsets[low], offsets[high]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_needs_two_thirds_of_at_least_two_neighbours() {
        let compute_offset = |wrong_count: usize, count: usize, offset_ms: i64| {
            let offsets = (0..count).map(|index| offset_ms * i64::from(index < wrong_count));
            compute_common_offset(offsets.collect())
        };
        assert_eq!(compute_offset(1, 1, 90_000), None);
        // The required counts of later clocks, of earlier clocks, and the number of neighbours.
        for (later_count, earlier_count, count) in
            [(2, 2, 2), (2, 3, 3), (3, 3, 4), (4, 4, 5), (6, 6, 8)]
        {
            for (required_count, offset_ms) in [(later_count, 90_000), (earlier_count, -90_000)] {
                assert_eq!(
                    compute_offset(required_count - 1, count, offset_ms),
                    Some(0)
                );
                assert_eq!(
                    compute_offset(required_count, count, offset_ms),
                    Some(offset_ms)
                );
            }
        }
    }
}
