//! The scheduler's inputs and outputs.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;

use crate::Instant;

/// Consecutive parts that are announced and missing.
#[derive(Clone, Debug)]
pub struct Want {
    /// The positions.
    pub positions: RangeInclusive<Position>,
    /// When a header first showed that they exist.
    pub announced_at: Instant,
    /// The length of one of them.
    pub length: u32,
    /// How long that length lasts at the stream's mean rate.
    pub duration: Duration,
    /// No held part lies between this and the preceding want.
    pub is_adjacent: bool,
}

/// A verified part that a peer sent.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// Its position.
    pub position: Position,
    /// The position after it.
    pub next_position: Position,
    /// See [`Want::announced_at`].
    pub announced_at: Instant,
    /// Its length.
    pub length: u32,
    /// See [`Want::duration`].
    pub duration: Duration,
    /// It was missing.
    pub is_new: bool,
}

/// What the receiver lacks.
#[derive(Clone, Copy, Debug)]
pub struct Demand<'a> {
    /// In position order.
    pub wants: &'a [Want],
    /// The position after the highest held part, or `None` if a push should start at a keyframe.
    pub frontier: Option<Position>,
    /// The position after the highest announced part.
    pub edge: Option<Position>,
    /// The usual time between two parts.
    pub part_interval: Duration,
    /// How many standbys are asked at once if every push is silent. It is zero if no further part is due.
    pub max_standby_count: usize,
    /// No deadline passes before this time, because the receiver itself was late.
    pub excused_until: Instant,
}

/// A message to send to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Subscribe to parts, from this position or else from the newest keyframe.
    Push(Option<Position>),
    /// Subscribe to headers instead.
    StopPush,
    /// Request these parts.
    Request(RangeInclusive<Position>),
    /// Withdraw every request for these parts.
    Cancel(RangeInclusive<Position>),
}

impl Demand<'_> {
    pub(super) fn is_beyond_frontier(&self, want: &Want) -> bool {
        self.frontier
            .is_none_or(|frontier| *want.positions.start() >= frontier)
    }
}
