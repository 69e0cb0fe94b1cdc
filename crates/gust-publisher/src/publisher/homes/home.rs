//! The state of one link to a home or substitute.

use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT};
use gust_wire::{ConnectionId, IngestMessage, Instant, Outbox, SessionMessage, TokenBucket};

use super::SILENCE_TIMEOUT;
use super::dialer::Attempt;
use super::reputation::Reputation;

/// Time for a substitute to subscribe to the homes and fetch the recent segments from them.
const TAKEOVER_DURATION: Duration = Duration::from_millis(1500);
/// Added to the score for each group of five by which a relay follows the homes. The swarm does
/// not look for a substitute until it misses parts.
pub(super) const SUBSTITUTE_PENALTY: Duration = Duration::from_secs(1);
/// Time beyond the round trip in which a relay with spare CPU time answers a `Ping`.
const MAX_PONG_DELAY: Duration = Duration::from_millis(50);
/// Challenges answered per second. An honest home sends four, and each answer displaces a header.
const QUERY_RATE: u64 = 5;

/// What a publisher uses a link for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::publisher) enum Role {
    /// A home or its substitute.
    Delivery,
    /// A further copy. The relay gets no header, fetches the parts from the swarm,
    /// and sends receipts. It counts toward no decision about delivery or another encoder.
    Storage,
}

/// One link to a home or substitute.
#[derive(Debug)]
pub(in crate::publisher) struct Home {
    pub relay: Advertisement,
    pub connection: ConnectionId,
    pub reputation: Reputation,
    /// It has asked for long parts, for lack of CPU time.
    pub is_busy: bool,
    role: Role,
    /// Index in the storage order.
    rank: usize,
    opened_at: Instant,
    accepted_at: Option<Instant>,
    needed_at: Instant,
    heard_at: Instant,
    /// When the first message since `heard_at` was sent that calls for an answer.
    awaiting_since: Option<Instant>,
    ping_sent_at: Instant,
    is_ping_pending: bool,
    /// Its latest `Pong` was late, so it is probably short of CPU time.
    was_pong_late: bool,
    /// Until then a late answer shows that the relay or the path to it is overloaded.
    slow_until: Instant,
    round_trip: Duration,
    has_sent_receipt: bool,
    is_draining: bool,
    query_limit: TokenBucket,
}

impl Home {
    /// Creates the link whose `Publish` is sent `now`.
    pub(super) fn new(
        now: Instant,
        attempt: Attempt,
        role: Role,
        rank: usize,
        reputation: Reputation,
    ) -> Self {
        let Attempt {
            relay,
            connection,
            opened_at,
            connected_at,
            ..
        } = attempt;
        Self {
            relay,
            connection,
            reputation,
            is_busy: false,
            role,
            rank,
            opened_at,
            accepted_at: None,
            needed_at: now,
            heard_at: now,
            awaiting_since: Some(now),
            ping_sent_at: Instant::default(),
            is_ping_pending: false,
            was_pong_late: false,
            slow_until: Instant::default(),
            // One round trip is for TCP, and one for TLS.
            round_trip: (connected_at.unwrap_or(now) - opened_at) / 2,
            has_sent_receipt: false,
            is_draining: false,
            query_limit: TokenBucket::new(QUERY_RATE, 2 * QUERY_RATE),
        }
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn rank(&self) -> usize {
        self.rank
    }

    pub fn opened_at(&self) -> Instant {
        self.opened_at
    }

    pub fn accepted_at(&self) -> Option<Instant> {
        self.accepted_at
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// Returns the shortest round trip seen.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the expected time until the relay passes on a part that it is sent.
    pub fn compute_score(&self) -> Duration {
        // A suspected home gets no further turn before the first substitutes.
        let group = (self.rank / HOME_COUNT) as u32 + u32::from(self.reputation.is_suspected());
        self.round_trip / 2 + self.reputation.delay() + SUBSTITUTE_PENALTY * group
    }

    pub fn is_accepted(&self) -> bool {
        self.accepted_at.is_some()
    }

    pub fn is_substitute(&self) -> bool {
        self.rank >= HOME_COUNT
    }

    /// A substitute stores nothing until this link has been the first to deliver a header.
    pub fn lacks_standing(&self) -> bool {
        self.is_substitute() && !self.has_sent_receipt
    }

    /// Returns whether the relay was still fetching from the other homes at `instant`.
    pub fn is_joining(&self, instant: Instant) -> bool {
        self.accepted_at
            .is_none_or(|accepted_at| instant < accepted_at + TAKEOVER_DURATION)
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        self.is_accepted() && !self.is_draining && self.measure_silence(now) < SILENCE_TIMEOUT
    }

    /// Returns whether the relay is responsive, or has yet to accept.
    pub fn is_pending_or_responsive(&self, now: Instant) -> bool {
        !self.is_accepted() || self.is_responsive(now)
    }

    pub(super) fn is_slow(&self, now: Instant) -> bool {
        !self.is_responsive(now) || now < self.slow_until
    }

    pub fn is_ping_pending(&self) -> bool {
        self.is_ping_pending
    }

    /// Returns whether further work would probably delay the relay's other channels.
    fn seems_busy(&self) -> bool {
        self.is_busy || self.was_pong_late
    }

    pub fn is_ping_overdue(&self, now: Instant) -> bool {
        self.is_ping_pending && now - self.ping_sent_at > self.round_trip * 3 / 2
    }

    /// Returns whether the pending `Ping` is later than a lost packet or a short queue explains.
    pub fn is_ping_lost(&self, now: Instant) -> bool {
        self.is_ping_pending && now - self.ping_sent_at >= 2 * self.round_trip + SILENCE_TIMEOUT / 6
    }

    /// Returns whether the relay has been silent since a lost `Ping`, although `peer` has promptly answered one
    /// that was no older.
    pub(super) fn has_missed_ping(&self, now: Instant, peer: &Self) -> bool {
        self.is_ping_lost(now)
            && self.heard_at < self.ping_sent_at
            && !peer.is_ping_pending
            && peer.ping_sent_at >= self.ping_sent_at
            && !peer.seems_busy()
    }

    /// Returns whether the relay has answered a `Ping` that was sent after `instant`.
    pub fn has_answered_since(&self, instant: Instant) -> bool {
        !self.is_ping_pending && self.ping_sent_at > instant
    }

    pub fn await_answer(&mut self, now: Instant) {
        self.awaiting_since.get_or_insert(now);
    }

    /// Sends a `Ping`, unless one is pending or was sent after `since`.
    pub fn send_ping(&mut self, now: Instant, since: Instant, outbox: &mut Outbox) {
        if !self.is_ping_pending && self.ping_sent_at <= since {
            (self.ping_sent_at, self.is_ping_pending) = (now, true);
            self.await_answer(now);
            outbox.send_control(self.connection, SessionMessage::Ping);
        }
    }

    pub fn handle_message(&mut self, now: Instant) {
        if self.is_ping_pending && now - self.ping_sent_at >= self.round_trip + SILENCE_TIMEOUT / 6
        {
            self.slow_until = now + 3 * SILENCE_TIMEOUT;
        }
        if self.measure_silence(now) >= SILENCE_TIMEOUT * 2 {
            self.reputation.forget_outage();
        }
        if self.is_accepted() && self.measure_silence(now) >= SILENCE_TIMEOUT {
            // It has been sent nothing since, so it starts over like a new home.
            (self.accepted_at, self.is_ping_pending) = (Some(now), false);
        }
        self.heard_at = now;
        self.awaiting_since.take_if(|_| self.accepted_at.is_some());
    }

    pub fn handle_pong(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_ping_pending) {
            self.round_trip = self.round_trip.min(now - self.ping_sent_at);
            self.was_pong_late = now - self.ping_sent_at > self.round_trip + MAX_PONG_DELAY;
        }
    }

    pub fn handle_receipt(&mut self, now: Instant) {
        self.has_sent_receipt = true;
        self.reputation.record_receipt(now);
    }

    pub fn handle_draining(&mut self) {
        self.is_draining = true;
    }

    pub fn admit_query(&mut self, now: Instant) -> bool {
        self.query_limit.try_acquire(now, 1)
    }

    /// Keeps the link open for now.
    pub fn mark_needed(&mut self, now: Instant) {
        self.needed_at = now;
    }

    /// A repeated SYN inflates the handshake's estimate of the round trip, so this corrects it.
    pub(super) fn accept(&mut self, now: Instant) {
        if self.accepted_at.is_none() {
            self.round_trip = self.round_trip.min(self.measure_silence(now));
            (self.accepted_at, self.awaiting_since) = (Some(now), None);
        }
    }

    /// Keeps the link open for delivery. One that only stored has to accept `channel` again, like a new home,
    /// since nothing has tested it lately.
    pub(super) fn assign_delivery(
        &mut self,
        now: Instant,
        channel: ChannelId,
        outbox: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.role, Role::Delivery) == Role::Storage
            && self.accepted_at.take().is_some()
        {
            (self.opened_at, self.awaiting_since, self.has_sent_receipt) = (now, Some(now), false);
            self.reputation.forget_missing_receipts();
            outbox.send_control(self.connection, IngestMessage::Publish(channel));
        }
        self.needed_at = now;
    }

    /// Keeps the link open for a further copy.
    pub(super) fn assign_storage(&mut self, now: Instant, channel: ChannelId, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.role, Role::Storage) == Role::Delivery && self.is_accepted()
        {
            outbox.send_control(self.connection, IngestMessage::Follow(channel));
        }
        self.needed_at = now;
    }

    pub(super) fn set_rank(&mut self, rank: usize) {
        self.rank = rank;
    }

    pub(super) fn needed_at(&self) -> Instant {
        self.needed_at
    }

    pub fn measure_silence(&self, now: Instant) -> Duration {
        now - self.awaiting_since.unwrap_or(now)
    }

    /// Does not count `duration`, for which the publisher itself did not run.
    pub(super) fn excuse_silence(&mut self, duration: Duration) {
        self.awaiting_since = self.awaiting_since.map(|instant| instant + duration);
    }
}
