//! Selects the headers to show to relays, so that the hash chain covers every received one.

use gust_log::{Position, VerifiedHeader};
use gust_wire::{CHECKPOINT_TIMEOUT, Instant, SUCCESSOR_TIMEOUT, TokenBucket, is_checkpoint};

/// Chains that wait to be shown. Beyond it the one of lowest priority is dropped.
const MAX_END_COUNT: usize = 8;
/// Headers shown a second. Only a relay that replays old headers causes more.
const SHOW_RATE: u64 = 2;
const SHOW_BURST: u64 = 8;
/// Shown headers that are recognized when another relay repeats them.
const SHOWN_COUNT: usize = 2;

#[derive(Debug)]
pub(super) struct ChainEnds {
    ends: Vec<ChainEnd>,
    /// The newest last.
    shown: Vec<VerifiedHeader>,
    budget: TokenBucket,
}

/// How likely the viewer is to play a header. Replays must not displace the played chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relevance {
    Unplayable,
    Live,
    /// It is played from the archive now.
    Saved,
}

/// The last header of a run of linked headers, none of which has been shown.
#[derive(Debug)]
struct ChainEnd {
    header: VerifiedHeader,
    relevance: Relevance,
    started_at: Instant,
    due_at: Instant,
}

impl ChainEnd {
    fn priority(&self) -> (Relevance, Position) {
        (self.relevance, self.header.position)
    }
}

impl Default for ChainEnds {
    fn default() -> Self {
        Self {
            ends: Vec::new(),
            shown: Vec::new(),
            budget: TokenBucket::new(SHOW_RATE, SHOW_BURST),
        }
    }
}

impl ChainEnds {
    /// Records a header's first copy. `has_successor` says that a recorded header links to it.
    pub fn insert_header(
        &mut self,
        now: Instant,
        header: &VerifiedHeader,
        mut relevance: Relevance,
        has_successor: bool,
    ) {
        let mut started_at = now;
        self.ends.retain(|end| {
            let is_covered = header.previous == Some(end.header.link()) || end.header == *header;
            if is_covered {
                started_at = started_at.min(end.started_at);
                relevance = relevance.max(end.relevance);
            }
            !is_covered
        });
        // A short rival broadcast may overlap the true one only at its start.
        let is_always_shown = is_checkpoint(header) || header.is_broadcast_start();
        if has_successor && !is_always_shown || self.shown.contains(header) {
            return;
        }
        let due_at = if is_always_shown {
            now
        } else {
            (now + SUCCESSOR_TIMEOUT).min(started_at + CHECKPOINT_TIMEOUT)
        };
        if self.ends.len() == MAX_END_COUNT {
            self.remove_lowest_end();
        }
        self.ends.reserve_exact(1);
        self.ends.push(ChainEnd {
            header: header.clone(),
            relevance,
            started_at,
            due_at,
        });
    }

    /// Returns the due header of highest priority.
    pub fn poll_due(&mut self, now: Instant) -> Option<VerifiedHeader> {
        let due = (0..self.ends.len()).filter(|&index| self.ends[index].due_at <= now);
        let index = due.max_by_key(|&index| self.ends[index].priority())?;
        if !self.budget.try_acquire(now, 1) {
            return None;
        }
        if self.shown.len() == SHOWN_COUNT {
            self.shown.remove(0);
        }
        self.shown.push(self.ends.remove(index).header);
        self.last_shown().cloned()
    }

    pub fn last_shown(&self) -> Option<&VerifiedHeader> {
        self.shown.last()
    }

    fn remove_lowest_end(&mut self) {
        let indices = 0..self.ends.len();
        if let Some(index) = indices.min_by_key(|&index| self.ends[index].priority()) {
            self.ends.remove(index);
        }
    }
}
