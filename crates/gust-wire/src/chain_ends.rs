//! Selects the few headers whose hashes cover every header that a node has received.
//!
//! Two branches differ from their fork to the end of their overlap. That overlap therefore contains
//! a checkpoint of both, or the last header of one.

use std::time::Duration;

use gust_log::{PartHeader, SignedHeader};

use crate::{Instant, TokenBucket};

/// Sequences from one checkpoint to the next. It is half of the 10 s in which forks must meet.
pub const CHECKPOINT_INTERVAL: u64 = 5;
/// A header that no other has followed for this long ends its chain.
pub const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(3);
/// A chain that avoids checkpoints is due after this long.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(CHECKPOINT_INTERVAL + 1);
/// Chains that wait, and the burst in which they are returned. Only replays cause more.
pub const MAX_CHAIN_END_COUNT: usize = 8;
/// Headers returned a second.
const RATE: u64 = 2;

/// Returns whether `header` is part 0 of a fifth sequence. The phase differs by channel, which
/// spreads the load.
pub fn is_checkpoint(header: &PartHeader) -> bool {
    let phase = u64::from(header.channel.0[0]) % CHECKPOINT_INTERVAL;
    header.position.part == 0 && header.position.sequence % CHECKPOINT_INTERVAL == phase
}

/// Returns whether every holder passes `header` on, even one that holds its successor. A short rival
/// broadcast may overlap the true one only at its start.
pub fn is_anchor(header: &PartHeader) -> bool {
    is_checkpoint(header) || header.is_broadcast_start()
}

/// The checkpoints and chain ends of one channel that are not yet passed on. Beyond its limit it
/// drops the lowest `Priority`, and then the lowest position.
#[derive(Debug)]
pub struct ChainEnds<Priority = ()> {
    ends: Vec<ChainEnd<Priority>>,
    budget: TokenBucket,
}

/// The last header of a run of linked headers.
#[derive(Debug)]
struct ChainEnd<Priority> {
    header: SignedHeader,
    priority: Priority,
    /// A successor does not replace it.
    is_pinned: bool,
    started_at: Instant,
    due_at: Instant,
}

impl<Priority> Default for ChainEnds<Priority> {
    fn default() -> Self {
        Self {
            ends: Vec::new(),
            budget: TokenBucket::new(RATE, MAX_CHAIN_END_COUNT as u64),
        }
    }
}

impl<Priority: Copy + Ord> ChainEnds<Priority> {
    /// Records a header's first copy. `has_successor` says that a recorded header links to it.
    pub fn insert_header(
        &mut self,
        now: Instant,
        header: &SignedHeader,
        mut priority: Priority,
        has_successor: bool,
    ) {
        let mut started_at = now;
        self.ends.retain(|end| {
            let is_covered = end.header == *header
                || header.previous == Some(end.header.link()) && !end.is_pinned;
            if is_covered {
                started_at = started_at.min(end.started_at);
                priority = priority.max(end.priority);
            }
            !is_covered
        });
        if is_anchor(header) {
            self.pin_header(now, header, priority);
        } else if !has_successor {
            self.push_end(ChainEnd {
                header: header.clone(),
                priority,
                is_pinned: false,
                started_at,
                due_at: (now + SUCCESSOR_TIMEOUT).min(started_at + CHECKPOINT_TIMEOUT),
            });
        }
    }

    /// Makes `header` due at once, whatever follows it.
    pub fn pin_header(&mut self, now: Instant, header: &SignedHeader, priority: Priority) {
        self.push_end(ChainEnd {
            header: header.clone(),
            priority,
            is_pinned: true,
            started_at: now,
            due_at: now,
        });
    }

    /// Removes and returns the due header of highest priority.
    pub fn poll_due(&mut self, now: Instant) -> Option<SignedHeader> {
        let due = self.iter_by_priority();
        let (_, index) = due.filter(|entry| self.ends[entry.1].due_at <= now).max()?;
        let is_allowed = self.budget.try_acquire(now, 1);
        is_allowed.then(|| self.ends.remove(index).header)
    }

    /// Returns whether some header is due at `now`.
    pub fn has_due(&self, now: Instant) -> bool {
        self.ends.iter().any(|end| end.due_at <= now)
    }

    /// Returns whether no header waits.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    fn push_end(&mut self, end: ChainEnd<Priority>) {
        if self.ends.len() == MAX_CHAIN_END_COUNT {
            let lowest = self.iter_by_priority().min().map_or(0, |entry| entry.1);
            self.ends.remove(lowest);
        }
        self.ends.reserve_exact(1);
        self.ends.push(end);
    }

    fn iter_by_priority(&self) -> impl Iterator<Item = (impl Ord + use<Priority>, usize)> {
        let keys = self
            .ends
            .iter()
            .map(|end| (end.priority, end.header.position));
        keys.zip(0..)
    }
}
