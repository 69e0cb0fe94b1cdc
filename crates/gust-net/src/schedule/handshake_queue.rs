//! Accepted connections that wait for the CPU time of their TLS handshake.
//!
//! See `journal/cpu-overload.md` and `journal/server-scheduling.md`.

use std::collections::BTreeSet;
use std::ops::Sub;
use std::time::Duration;

/// Once the oldest client has waited this long, the newest goes first. In arrival order an
/// overloaded relay would answer every client just after it had given up.
const MAX_FIFO_DELAY: Duration = Duration::from_millis(250);

/// A client that has waited this long is told that the relay is busy, before its own timeout.
/// Waiting is free, while a refusal costs a fifth of a handshake and brings a redial.
const MAX_DELAY: Duration = Duration::from_secs(3);

/// What a client claims in its `ClientHello`. Any client can claim any class, so they take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakeClass {
    /// A relay, a publisher or a submitter of control records.
    Priority,
    /// A client without an established connection, which no revocation can reach.
    FirstConnection,
    /// Any other client.
    Ordinary,
}

impl HandshakeClass {
    /// Every class, in the order of their turns.
    pub const ALL: [Self; 3] = [Self::Priority, Self::FirstConnection, Self::Ordinary];

    /// Returns the class that an honest client claims.
    pub fn classify_client(has_priority: bool, is_connected: bool) -> Self {
        match (has_priority, is_connected) {
            (true, _) => Self::Priority,
            (false, false) => Self::FirstConnection,
            (false, true) => Self::Ordinary,
        }
    }
}

/// The waiting clients `C`, each with the instant `I` at which its first bytes arrived.
#[derive(Debug)]
pub struct HandshakeQueue<I, C> {
    waiters: [BTreeSet<(I, C)>; HandshakeClass::ALL.len()],
    /// Whether each class's latest turn was a refusal.
    has_refused: [bool; HandshakeClass::ALL.len()],
    next_index: usize,
}

impl<I, C> Default for HandshakeQueue<I, C> {
    fn default() -> Self {
        Self {
            waiters: Default::default(),
            has_refused: Default::default(),
            next_index: 0,
        }
    }
}

impl<I: Copy + Ord + Sub<Output = Duration>, C: Copy + Ord> HandshakeQueue<I, C> {
    /// Returns whether no client waits.
    pub fn is_empty(&self) -> bool {
        self.waiters.iter().all(BTreeSet::is_empty)
    }

    /// Queues `client`.
    pub fn push(&mut self, arrival: I, client: C, class: HandshakeClass) {
        self.waiters[class as usize].insert((arrival, client));
    }

    /// Removes `client`, which was queued with `arrival`.
    pub fn remove(&mut self, arrival: I, client: C) {
        for waiters in &mut self.waiters {
            waiters.remove(&(arrival, client));
        }
    }

    /// Returns the next client, and whether it has waited so long that it is to be refused. Refusals
    /// take at most every second turn of a class, so a backlog of them cannot stop its handshakes.
    pub fn pop(&mut self, now: I) -> Option<(C, bool)> {
        let index = (self.next_index..self.waiters.len())
            .chain(0..self.next_index)
            .find(|&index| !self.waiters[index].is_empty())?;
        self.next_index = index + 1;
        let waiters = &mut self.waiters[index];
        let delay = now - waiters.first()?.0;
        let is_refusal_due = delay >= MAX_DELAY && !self.has_refused[index];
        let (arrival, client) = match delay < MAX_FIFO_DELAY || is_refusal_due {
            true => waiters.pop_first()?,
            false => waiters.pop_last()?,
        };
        self.has_refused[index] = now - arrival >= MAX_DELAY;
        Some((client, self.has_refused[index]))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::HandshakeClass::{FirstConnection, Ordinary, Priority};
    use super::*;

    /// Queues slots 0 to 2, and 3 and 4 with priority. Returns those that start after `delay_ms`.
    fn list_started_slots(delay_ms: u64) -> Vec<usize> {
        let (mut queue, start) = (HandshakeQueue::default(), Instant::now());
        (0..6)
            .for_each(|slot| queue.push(start, slot, if slot >= 3 { Priority } else { Ordinary }));
        queue.remove(start, 5);
        let now = start + Duration::from_millis(delay_ms);
        std::iter::from_fn(|| queue.pop(now))
            .filter_map(|(slot, is_expired)| (!is_expired).then_some(slot))
            .collect()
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
    fn client_near_its_timeout_gets_no_handshake() {
        assert!(list_started_slots(3100).is_empty());
    }

    #[test]
    fn first_connection_overtakes_a_backlog_of_refusals() {
        let (mut queue, start) = (HandshakeQueue::default(), Instant::now());
        (0..100).for_each(|slot| queue.push(start, slot, Ordinary));
        let now = start + MAX_DELAY;
        assert_eq!(queue.pop(now), Some((0, true)));
        queue.push(now, 100, FirstConnection);
        assert_eq!(queue.pop(now), Some((100, false)));
    }

    #[test]
    fn handshakes_alternate_with_the_refusals_of_their_class() {
        let (mut queue, start) = (HandshakeQueue::default(), Instant::now());
        let now = start + MAX_DELAY;
        (0..6).for_each(|slot| queue.push(if slot < 4 { start } else { now }, slot, Ordinary));
        let slots: Vec<_> = std::iter::from_fn(|| Some(queue.pop(now)?.0)).collect();
        assert_eq!(slots, [0, 5, 1, 4, 2, 3]);
    }
}
