//! Accepted connections that wait for the CPU time of their TLS handshake.
//!
//! See `journal/cpu-overload.md`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Once the oldest client has waited this long, the newest goes first. In arrival order an
/// overloaded relay would answer every client just after it had given up.
const MAX_FIFO_DELAY: Duration = Duration::from_millis(250);

/// A client that has waited this long is told that the relay is busy, before it takes the silence for an
/// outage and dials many others.
const MAX_DELAY: Duration = Duration::from_millis(500);
/// The same for relays, publishers and submitters, which need this relay and no other.
const MAX_PRIORITY_DELAY: Duration = Duration::from_secs(3);
/// Refusals after which a handshake goes first. Five cost as much as it does, and a flood of them
/// would otherwise leave no time for any.
const MAX_CONSECUTIVE_REFUSAL_COUNT: u8 = 5;

/// Slots with the arrival time of their first bytes.
type Waiters = BTreeSet<(Instant, usize)>;

#[derive(Default)]
pub(super) struct HandshakeQueue {
    ordinary: Waiters,
    priority: Waiters,
    /// Any client can claim priority, so the two classes alternate.
    is_ordinary_next: bool,
    refusal_count: u8,
}

impl HandshakeQueue {
    pub fn is_empty(&self) -> bool {
        self.ordinary.is_empty() && self.priority.is_empty()
    }

    pub fn push(&mut self, arrival: Instant, slot: usize, has_priority: bool) {
        if has_priority {
            self.priority.insert((arrival, slot));
        } else {
            self.ordinary.insert((arrival, slot));
        }
    }

    pub fn remove(&mut self, arrival: Instant, slot: usize) {
        self.ordinary.remove(&(arrival, slot));
        self.priority.remove(&(arrival, slot));
    }

    /// Returns a slot that has waited too long.
    pub fn pop_expired(&mut self, now: Instant) -> Option<usize> {
        let queues = [
            (&mut self.ordinary, MAX_DELAY),
            (&mut self.priority, MAX_PRIORITY_DELAY),
        ];
        let (waiters, _) = queues.into_iter().find(|(waiters, max_delay)| {
            let is_expired = |entry: Option<&(Instant, usize)>| {
                entry.is_some_and(|&(time, _)| now - time > *max_delay)
            };
            is_expired(waiters.first())
                && (self.refusal_count < MAX_CONSECUTIVE_REFUSAL_COUNT
                    || is_expired(waiters.last()))
        })?;
        self.refusal_count = self.refusal_count.saturating_add(1);
        Some(waiters.pop_first()?.1)
    }

    /// Returns the slot whose handshake starts next.
    pub fn pop(&mut self, now: Instant) -> Option<usize> {
        let is_ordinary =
            !self.ordinary.is_empty() && (self.is_ordinary_next || self.priority.is_empty());
        (self.is_ordinary_next, self.refusal_count) = (!is_ordinary, 0);
        match is_ordinary {
            true => pop_waiter(&mut self.ordinary, now),
            false => pop_waiter(&mut self.priority, now),
        }
    }
}

fn pop_waiter(waiters: &mut Waiters, now: Instant) -> Option<usize> {
    let &(oldest_arrival, _) = waiters.first()?;
    let (_, slot) = if now - oldest_arrival < MAX_FIFO_DELAY {
        waiters.pop_first()?
    } else {
        waiters.pop_last()?
    };
    Some(slot)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues slots 0 to 2, and 3 and 4 with priority. Returns those that start after `delay_ms`.
    fn list_started_slots(delay_ms: u64) -> Vec<usize> {
        let (mut queue, start) = (HandshakeQueue::default(), Instant::now());
        (0..6).for_each(|slot| queue.push(start, slot, slot >= 3));
        queue.remove(start, 5);
        let now = start + Duration::from_millis(delay_ms);
        while queue.pop_expired(now).is_some() {}
        std::iter::from_fn(|| queue.pop(now)).collect()
    }

    #[test]
    fn classes_alternate_in_arrival_order() {
        assert_eq!(list_started_slots(10), [3, 0, 4, 1, 2]);
    }

    #[test]
    fn newest_client_goes_first_after_a_long_wait() {
        assert_eq!(list_started_slots(300), [4, 2, 3, 1, 0]);
    }

    #[test]
    fn ordinary_client_is_refused_within_a_second() {
        assert_eq!(list_started_slots(600), [4, 3]);
    }

    #[test]
    fn refusals_leave_time_for_handshakes() {
        let (mut queue, start) = (HandshakeQueue::default(), Instant::now());
        let now = start + Duration::from_secs(1);
        (0..100).for_each(|slot| queue.push(start, slot, false));
        queue.push(now, 100, false);
        assert_eq!(std::iter::from_fn(|| queue.pop_expired(now)).count(), 5);
        assert_eq!(queue.pop(now), Some(100));
    }

    #[test]
    fn client_near_its_timeout_gets_no_handshake() {
        assert!(list_started_slots(3100).is_empty());
    }
}
