//! Merges a home's acknowledgements of consecutive parts.

use gust_log::{Position, SignedHeader};
use gust_wire::{CADENCE_INTERVAL, Cadence, Instant};
use smallvec::SmallVec;

/// Consecutive parts, both bounds included.
pub(super) type Run = (Position, Position);

#[derive(Debug, Default)]
pub(super) struct Acknowledgements {
    cadence: Cadence,
    pending: Option<Pending>,
    /// The end of the latest run that was returned.
    sent: Option<Position>,
}

#[derive(Debug)]
struct Pending {
    run: Run,
    next_position: Position,
    due_at: Instant,
}

impl Acknowledgements {
    /// Records that the part of `header` is newly held, and returns the runs to acknowledge now. A
    /// publisher times the answer to a part that `is_awaited`, and the last one precedes the receipt.
    pub fn record_part(
        &mut self,
        now: Instant,
        header: &SignedHeader,
        is_awaited: bool,
    ) -> SmallVec<[Run; 2]> {
        let mut runs = SmallVec::new();
        if (self.pending.as_ref()).is_some_and(|pending| pending.next_position != header.position) {
            runs.extend(self.take_run());
        }
        let (first, due_at) = match &self.pending {
            Some(pending) => (pending.run.0, pending.due_at),
            None => (header.position, now + CADENCE_INTERVAL),
        };
        self.pending = Some(Pending {
            run: (first, header.position),
            next_position: header.next_position(),
            due_at,
        });
        if self.cadence.advance(header) || is_awaited || header.flags.is_last {
            runs.extend(self.take_run());
        }
        runs
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.pending.as_ref().map(|pending| pending.due_at)
    }

    /// Returns whether the part at `position` ends the latest acknowledgement.
    pub fn is_latest(&self, position: Position) -> bool {
        self.sent == Some(position)
    }

    /// Removes and returns the unacknowledged parts.
    pub fn take_run(&mut self) -> Option<Run> {
        let run = self.pending.take()?.run;
        self.sent = Some(run.1);
        Some(run)
    }
}
