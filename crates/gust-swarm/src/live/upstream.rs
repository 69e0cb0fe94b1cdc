//! A subscription to another relay, and what it has shown first-hand.

use std::time::Duration;

use gust_log::{Advertisement, Position};
use gust_wire::{ConnectionId, Instant};

/// Weight of older samples in the smoothed lateness: about the last second of parts.
const LATENESS_SMOOTHING: u32 = 5;
/// A penalty shrinks by the elapsed time divided by this, so one failure is forgotten in 30 s.
const PENALTY_DECAY_DIVISOR: u32 = 100;
/// Each delivered part shrinks a penalty, so that a slow upstream ranks above one that only announces.
const DELIVERY_CREDIT: Duration = Duration::from_millis(100);
const MAX_PENALTY: Duration = Duration::from_secs(2);
/// An upstream that delivered a part this recently is asked before those that only announce.
const DELIVERY_MEMORY: Duration = Duration::from_secs(2);
/// Added for an upstream that has sent nothing since its acceptance.
const UNPROVEN_DELAY: Duration = Duration::from_millis(200);
/// Cost of each sequence by which an upstream trails the head, beyond the first.
const SEQUENCE_DURATION: Duration = Duration::from_secs(1);
/// Cost of an upstream that leaves challenges unanswered while others answer them.
const UNANSWERED_CHALLENGE_COST: Duration = Duration::from_millis(500);

/// Above this expected delay, distance alone does not explain an upstream's lateness.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(200);
/// A prompt upstream has announced a part within the longest part's duration.
const MAX_PROMPT_SILENCE: Duration = Duration::from_millis(1100);

/// Why a relay subscribes to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UpstreamKind {
    /// A lower rank, which fetches the channel for this relay. These edges form no cycle.
    Parent,
    /// A home or substitute of any rank, which announces only if the channel enters the swarm there.
    Passive,
    /// Any reachable relay, as a last resort. Only a relay's own viewers keep it alive, so a
    /// cycle through it cannot sustain itself.
    Detour,
}

#[derive(Debug)]
pub(super) struct Upstream {
    pub connection: ConnectionId,
    pub relay: Advertisement,
    pub kind: UpstreamKind,
    /// When the current subscription was requested.
    pub requested_at: Instant,
    /// When the newest `Subscribed` arrived.
    pub answered_at: Option<Instant>,
    /// The highest announced position.
    pub head: Option<Position>,
    pub announced_at: Instant,
    /// When it last delivered a part that was missing.
    pub delivered_at: Instant,
    /// The upstream holds nothing below this position.
    pub oldest: Position,
    /// Smoothed delay behind the first announcement of each part.
    pub lateness: Duration,
    /// Added to the cost for recent failures.
    pub penalty: Duration,
    /// Batches that another upstream has answered since this one last answered any.
    pub missed_challenge_count: u8,
}

impl Upstream {
    pub fn new(
        now: Instant,
        connection: ConnectionId,
        relay: Advertisement,
        kind: UpstreamKind,
    ) -> Self {
        Self {
            connection,
            relay,
            kind,
            requested_at: now,
            answered_at: None,
            head: None,
            announced_at: now,
            delivered_at: Instant::default(),
            oldest: Position::default(),
            lateness: Duration::ZERO,
            penalty: Duration::ZERO,
            missed_challenge_count: 0,
        }
    }

    /// A passive upstream that has announced nothing has no route to the publisher.
    pub fn is_challengeable(&self) -> bool {
        self.kind != UpstreamKind::Passive || self.head.is_some()
    }

    pub fn can_supply(&self, position: Position) -> bool {
        self.oldest <= position && Some(position) <= self.head
    }

    /// Records a header or part that was first seen at `seen_at`.
    pub fn record_announcement(&mut self, now: Instant, position: Position, seen_at: Instant) {
        if Some(position) <= self.head {
            return;
        }
        (self.head, self.announced_at) = (Some(position), now);
        // A backlog says nothing about the delay of live parts.
        if self
            .answered_at
            .is_some_and(|answered_at| answered_at <= seen_at)
        {
            self.lateness =
                (self.lateness * (LATENESS_SMOOTHING - 1) + (now - seen_at)) / LATENESS_SMOOTHING;
        }
    }

    pub fn record_delivery(&mut self, now: Instant) {
        self.delivered_at = now;
        self.penalty = self.penalty.saturating_sub(DELIVERY_CREDIT);
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        self.delivered_at != Instant::default() && now - self.delivered_at < DELIVERY_MEMORY
    }

    /// Returns whether the upstream announces each part about as early as any other.
    pub fn is_prompt(&self, now: Instant) -> bool {
        self.head.is_some()
            && now - self.announced_at < MAX_PROMPT_SILENCE
            && self.expected_delay() < MAX_PROMPT_DELAY
    }

    pub fn add_penalty(&mut self, penalty: Duration) {
        self.penalty = (self.penalty + penalty).min(MAX_PENALTY);
    }

    pub fn decay_penalty(&mut self, elapsed: Duration) {
        self.penalty = self.penalty.saturating_sub(elapsed / PENALTY_DECAY_DIVISOR);
    }

    /// Returns the expected delay of a part from this upstream.
    pub fn expected_delay(&self) -> Duration {
        let has_only_answered = self
            .answered_at
            .is_none_or(|answered_at| self.announced_at.max(self.delivered_at) <= answered_at);
        self.lateness + self.penalty + UNPROVEN_DELAY * u32::from(has_only_answered)
    }

    /// Returns how little the upstream is worth keeping while the channel's head is `head`.
    pub fn compute_cost(&self, head: Position) -> Duration {
        let trailing = head
            .sequence
            .saturating_sub(self.head.map_or(0, |own| own.sequence) + 1);
        self.expected_delay()
            + SEQUENCE_DURATION * trailing.min(10) as u32
            + UNANSWERED_CHALLENGE_COST * u32::from(self.missed_challenge_count > 0)
    }
}
