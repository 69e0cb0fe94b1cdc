//! Finds the headers of a window that no checkpoint covers: a lone head, or the last one before a
//! hole or a stall. A malicious upstream may have sent a branch that ends there.

use gust_log::VerifiedHeader;
use gust_wire::{CHECKPOINT_TIMEOUT, Instant, SUCCESSOR_TIMEOUT, is_checkpoint};

/// Beyond this many ends, the oldest is due at once.
const MAX_END_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct UnclaimedEnds(Vec<End>);

/// The last header of a run of linked headers, none of which has been claimed.
#[derive(Debug)]
struct End {
    header: VerifiedHeader,
    started_at: Instant,
    due_at: Instant,
}

impl UnclaimedEnds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records a header that enters the window. `has_successor` says that a held one links to it.
    pub fn insert_header(&mut self, now: Instant, header: &VerifiedHeader, has_successor: bool) {
        let is_predecessor = |end: &End| header.previous == Some(end.header.link());
        let index = self.0.iter().position(is_predecessor);
        let started_at = index.map_or(now, |index| self.0.remove(index).started_at);
        if !has_successor && !is_checkpoint(header) {
            self.0.push(End {
                header: header.clone(),
                started_at,
                due_at: (now + SUCCESSOR_TIMEOUT).min(started_at + CHECKPOINT_TIMEOUT),
            });
        }
    }

    /// Removes and returns a header that needs a claim.
    pub fn poll_due(&mut self, now: Instant) -> Option<VerifiedHeader> {
        let is_full = self.0.len() > MAX_END_COUNT;
        let index = self.0.iter().position(|end| is_full || end.due_at <= now)?;
        Some(self.0.remove(index).header)
    }
}
