//! Connection attempts to relays, within the publisher's retry budget.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{Advertisement, HOME_COUNT, RelayId};
use gust_wire::{Backoff, ConnectionId, Contact, Instant, Outbox, RetryBudget};

use crate::discovery::REQUEST_TIMEOUT;
use crate::publisher::output::Output;

const HOME_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));
/// There are five times as many substitutes, and together they must leave the homes some budget.
const SUBSTITUTE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(8), Duration::from_secs(16));
/// While every relay refuses connections, one home is dialled this often, since all viewers wait.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A relay that sent an invalid message is not dialled for this long. No relay can ask for longer.
const BAN_DURATION: Duration = Duration::from_secs(30);

/// Why a link or an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::publisher) enum LinkFailure {
    Transient,
    /// The relay has no capacity, and asks for no further attempt within this time.
    Busy(Duration),
    NotAdmitted,
    InvalidMessage,
}

#[derive(Debug)]
pub(super) struct Attempt {
    pub relay: Advertisement,
    pub connection: ConnectionId,
    pub opened_at: Instant,
    pub connected_at: Option<Instant>,
    /// The relay's previous link or attempt failed.
    pub is_retry: bool,
}

#[derive(Debug)]
struct Retry {
    backoff: Backoff,
    retry_at: Instant,
    failure: LinkFailure,
}

#[derive(Debug)]
pub(super) struct Dialer {
    attempts: Vec<Attempt>,
    /// The connections of busy relays, with their round trips. The next attempt uses them, and so costs no handshake.
    idle_connections: BTreeMap<RelayId, (ConnectionId, Duration)>,
    retries: BTreeMap<RelayId, Retry>,
    dialled_at: Instant,
    rng: Rng,
}

impl Dialer {
    pub fn new(rng: Rng) -> Self {
        Self {
            attempts: Vec::new(),
            idle_connections: BTreeMap::new(),
            retries: BTreeMap::new(),
            dialled_at: Instant::default(),
            rng,
        }
    }

    /// Returns the attempt to reach `relay`, and starts one if its backoff and `budget` allow it.
    pub fn dial_relay(
        &mut self,
        now: Instant,
        relay: &Advertisement,
        budget: &mut RetryBudget,
        output: &mut Output,
    ) -> Option<&Attempt> {
        let is_match = |attempt: &&Attempt| attempt.relay.id() == relay.id();
        let retry = self.retries.get(&relay.id());
        if !self.attempts.iter().any(|attempt| is_match(&attempt))
            && retry.is_none_or(|retry| now >= retry.retry_at)
            && budget.try_acquire(now)
        {
            self.dialled_at = now;
            let (connection, opened_at, connected_at) =
                match self.idle_connections.remove(&relay.id()) {
                    Some((connection, round_trip)) => (connection, now - 2 * round_trip, Some(now)),
                    None => (output.outbox.connect(Contact::from_relay(relay)), now, None),
                };
            self.attempts.push(Attempt {
                relay: relay.clone(),
                connection,
                opened_at,
                connected_at,
                is_retry: retry.is_some(),
            });
        }
        self.attempts.iter().find(is_match)
    }

    /// Keeps `connection`, on which `relay` has refused the channel, for the next attempt.
    pub fn keep_connection(
        &mut self,
        relay: RelayId,
        connection: ConnectionId,
        round_trip: Duration,
        outbox: &mut Outbox,
    ) {
        if let Some((previous, _)) = self
            .idle_connections
            .insert(relay, (connection, round_trip))
        {
            outbox.close(previous);
        }
    }

    /// Closes the kept connections for which `predicate` holds.
    pub fn close_idle_connections(
        &mut self,
        predicate: impl Fn(RelayId, ConnectionId) -> bool,
        outbox: &mut Outbox,
    ) {
        let closed = (self.idle_connections).extract_if(.., |&relay, &mut (connection, _)| {
            predicate(relay, connection)
        });
        closed.for_each(|(_, (connection, _))| outbox.close(connection));
    }

    pub fn handle_connected(&mut self, now: Instant, connection: ConnectionId) {
        let mut attempts = self.attempts.iter_mut();
        if let Some(attempt) = attempts.find(|attempt| attempt.connection == connection) {
            attempt.connected_at = Some(now);
        }
    }

    /// Removes and returns the attempts for which `predicate` holds.
    pub fn take_attempts(&mut self, predicate: impl Fn(&Attempt) -> bool) -> Vec<Attempt> {
        let attempts = self.attempts.extract_if(.., |attempt| predicate(attempt));
        attempts.collect()
    }

    pub fn find_expired(&self, now: Instant) -> Option<ConnectionId> {
        let is_expired = |attempt: &&Attempt| now - attempt.opened_at >= REQUEST_TIMEOUT;
        Some(self.attempts.iter().find(is_expired)?.connection)
    }

    pub fn record_failure(
        &mut self,
        now: Instant,
        relay: RelayId,
        rank: usize,
        failure: LinkFailure,
    ) {
        let mut backoff = match self.retries.get(&relay) {
            Some(retry) => retry.backoff,
            None if rank < HOME_COUNT => HOME_BACKOFF,
            None => SUBSTITUTE_BACKOFF,
        };
        let min_delay = match failure {
            LinkFailure::Busy(delay) => delay.min(BAN_DURATION),
            LinkFailure::InvalidMessage => BAN_DURATION,
            LinkFailure::Transient | LinkFailure::NotAdmitted => Duration::ZERO,
        };
        let retry = Retry {
            retry_at: now + min_delay + backoff.draw_delay(&mut self.rng),
            backoff,
            failure,
        };
        self.retries.insert(relay, retry);
    }

    /// Ends the wait for one of `homes` if no attempt is pending or recent.
    pub fn poll_homes(&mut self, now: Instant, homes: &[RelayId]) {
        if self.attempts.is_empty()
            && now - self.dialled_at >= OUTAGE_POLL_INTERVAL
            && let Some(&relay) = self.rng.choice(homes)
        {
            self.expedite_retry(now, relay);
        }
    }

    /// Ends the wait for `relay`, unless the relay asked for it or deserved it.
    pub fn expedite_retry(&mut self, now: Instant, relay: RelayId) {
        if let Some(retry) = self.retries.get_mut(&relay)
            && retry.failure == LinkFailure::Transient
        {
            retry.retry_at = now;
        }
    }

    pub fn get_failure(&self, relay: RelayId) -> Option<LinkFailure> {
        Some(self.retries.get(&relay)?.failure)
    }

    pub fn is_busy(&self, relay: RelayId) -> bool {
        matches!(self.get_failure(relay), Some(LinkFailure::Busy(_)))
    }

    /// Forgets the failures of the relays for which `predicate` does not hold.
    pub fn retain_failures(&mut self, predicate: impl Fn(RelayId) -> bool) {
        self.retries.retain(|relay, _| predicate(*relay));
    }

    /// Returns the latest failure of each relay that has one.
    pub fn iter_failures(&self) -> impl Iterator<Item = LinkFailure> {
        self.retries.values().map(|retry| retry.failure)
    }
}
