//! A range of parts that one peer has been asked for.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;

use super::demand::{Demand, Want};
use crate::{ConnectionId, Instant};

/// A peer keeps a request for parts that it lacks for a little longer. It may then be asked again.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Assignment {
    pub connection: ConnectionId,
    pub kind: Kind,
    pub start: Position,
    /// The positions that the peer has yet to send.
    pub first: Position,
    pub last: Position,
    pub asked_at: Instant,
    /// When the peer last sent one of them that was missing.
    pub progressed_at: Option<Instant>,
    pub is_overdue: bool,
    /// The peer of a push has sent neither a part nor any other answer in time.
    pub is_silent: bool,
    /// A push's held parts before this position have been withdrawn.
    pub trimmed_until: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Request,
    /// It ends when an older push resumes.
    Push,
    /// A push that competes with a working one until `ends_at`. It wins with a missing part, or with a
    /// duplicate that is at most `tolerance` late. It loses with one that is `max_wait` late.
    Trial {
        ends_at: Instant,
        tolerance: Duration,
        max_wait: Duration,
    },
}

impl Assignment {
    pub fn new(
        now: Instant,
        connection: ConnectionId,
        kind: Kind,
        positions: RangeInclusive<Position>,
    ) -> Self {
        let (first, last) = positions.into_inner();
        Self {
            connection,
            kind,
            start: first,
            first,
            last,
            asked_at: now,
            progressed_at: None,
            is_overdue: false,
            is_silent: false,
            trimmed_until: Position::default(),
        }
    }

    pub fn covers(&self, position: Position) -> bool {
        (self.first..=self.last).contains(&position)
    }

    /// A push that has begun to deliver stays, since its next part ends the race.
    pub fn has_expired(&self, now: Instant) -> bool {
        let progressed_at = self.progressed_at.filter(|_| self.kind != Kind::Request);
        self.is_overdue && now - progressed_at.unwrap_or(self.asked_at) >= REQUEST_LIFETIME
    }

    pub fn is_pending(&self, position: Position) -> bool {
        !self.is_overdue && self.covers(position)
    }

    pub fn find_want<'a>(&self, demand: &Demand<'a>) -> Option<&'a Want> {
        let mut wants = demand.wants.iter();
        wants.find(|want| {
            *want.positions.start() <= self.last && *want.positions.end() >= self.first
        })
    }
}
