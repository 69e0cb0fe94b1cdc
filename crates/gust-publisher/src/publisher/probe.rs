//! Watches the channel's headers through a random relay, to check that the homes pass the stream on.
//! Now and then the relay is made to fetch the payloads too. It then announces only the parts that it holds.
//!
//! A probe also brings the channel's control records, so colluding homes cannot hide a revocation.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{Advertisement, ChannelId};
use gust_wire::{
    Backoff, ConnectionId, Contact, Instant, LiveMessage, Outbox, RetryBudget, Start, Subscription,
    SubscriptionMode,
};

use super::homes::Homes;

/// A probe moves to another relay after one to two times this long. A colluder of the homes
/// can hide their fault until then.
const MIN_PROBE_DURATION: Duration = Duration::from_secs(5);
/// Time for a handshake, and for the relay to subscribe to the channel in turn. A header that
/// returns later does not show that viewers can be live.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Relays asked at once after a probe fails, since the probed relay may itself be at fault.
const CONFIRMATION_WIDTH: usize = 3;
/// Payloads are checked after one to two times this long, since a check costs the relays a copy of the stream.
const MIN_PAYLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// A check lasts over `n` seconds in one case of `n`, so homes cannot evade it by serving each relay briefly.
const MAX_PAYLOAD_CHECK_SECONDS: f64 = 16.0;
/// Half the time for which a relay obeys a `Prefetch`.
const PREFETCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Prober {
    channel: ChannelId,
    connections: Vec<ConnectionId>,
    /// Whether a relay of this round accepted the subscription. Unreachable ones prove nothing.
    has_subscription: bool,
    /// This round confirms a failure of the one before.
    is_confirming: bool,
    /// When the open round fails, or else when the next one starts.
    deadline: Instant,
    rotate_at: Instant,
    /// Each probe makes a relay fetch the channel's headers, which an overloaded network cannot spare.
    backoff: Backoff,
    payload_check_at: Option<Instant>,
    /// The probes that fetch payloads, and from when each one's header passes the check.
    prefetches: Vec<(ConnectionId, Instant)>,
    next_prefetch_at: Instant,
    rng: Rng,
}

impl Prober {
    pub fn new(channel: ChannelId, rng: Rng) -> Self {
        Self {
            channel,
            connections: Vec::new(),
            has_subscription: false,
            is_confirming: false,
            deadline: Instant::default(),
            rotate_at: Instant::default(),
            backoff: Backoff::new(PROBE_TIMEOUT, 12 * MIN_PROBE_DURATION),
            payload_check_at: None,
            prefetches: Vec::new(),
            next_prefetch_at: Instant::default(),
            rng,
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.connections.contains(&connection)
    }

    pub fn handle_subscribed(&mut self) {
        self.has_subscription = true;
    }

    /// Records that a recent header of this publisher arrived, and keeps only that probe.
    pub fn handle_own_header(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) {
        if !self.advance_payload_check(now, connection) {
            return;
        }
        self.connections
            .extract_if(.., |other| *other != connection)
            .for_each(|other| outbox.close(other));
        (self.is_confirming, self.deadline) = (false, now + PROBE_TIMEOUT);
        self.backoff.reset();
        if now >= self.rotate_at {
            self.close_connections(outbox);
            self.deadline = now;
        }
    }

    /// Handles an own header on `connection`, and returns whether it shows that the probe succeeds.
    fn advance_payload_check(&mut self, now: Instant, connection: ConnectionId) -> bool {
        match (
            self.payload_check_at,
            self.prefetches.iter().find(|entry| entry.0 == connection),
        ) {
            (Some(due_at), _) if now < due_at => return true,
            (Some(_), None) => {
                let seconds = self.rng.f64().recip().min(MAX_PAYLOAD_CHECK_SECONDS);
                let end = now + PREFETCH_INTERVAL + Duration::from_secs_f64(seconds);
                self.prefetches.push((connection, end));
                // Each tier above the relay must start to fetch in turn.
                (self.next_prefetch_at, self.deadline) = (now, now + 2 * PROBE_TIMEOUT);
                return false;
            }
            (Some(_), Some(&(_, end))) if now < end => {
                self.deadline = self.deadline.max(now + PROBE_TIMEOUT);
                return false;
            }
            _ => {}
        }
        self.prefetches.clear();
        self.payload_check_at =
            Some(now + MIN_PAYLOAD_CHECK_INTERVAL.mul_f64(1.0 + self.rng.f64()));
        true
    }

    /// Ends the round without a failure. The next starts at a random time after the last such call.
    pub fn suspend_probes(&mut self, now: Instant, outbox: &mut Outbox) {
        self.close_connections(outbox);
        // Otherwise every publisher would check as soon as an outage ends.
        self.payload_check_at.take_if(|due_at| *due_at <= now);
        self.is_confirming = false;
        self.deadline = now + self.draw_duration();
    }

    /// Starts a round if one is due. Returns whether two rounds in a row have just failed.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        sample: &[Advertisement],
        homes: &Homes,
        budget: &mut RetryBudget,
        outbox: &mut Outbox,
    ) -> bool {
        if now < self.deadline {
            self.send_prefetches(now, outbox);
            return false;
        }
        let (has_failed, has_subscription) = (!self.connections.is_empty(), self.has_subscription);
        self.close_connections(outbox);
        if std::mem::replace(&mut self.is_confirming, has_failed) && has_failed {
            self.is_confirming = false;
            self.deadline = now + self.backoff.draw_delay(&mut self.rng);
            return has_subscription;
        }
        let candidates = sample.iter().filter(|relay| {
            homes
                .iter_accepted()
                .all(|home| home.relay.id() != relay.id())
        });
        let width = if has_failed { CONFIRMATION_WIDTH } else { 1 };
        for relay in self.rng.choose_multiple(candidates, width) {
            if !budget.try_acquire(now) {
                break;
            }
            let connection = outbox.connect(Contact::from_relay(relay));
            let subscription = Subscription {
                channel: self.channel,
                mode: SubscriptionMode::Headers,
                start: Start::Keyframe,
                is_insisting: true,
                transport: gust_wire::Transport::Tls,
                join_round_trip_ms: None,
            };
            outbox.send_control(connection, LiveMessage::Subscribe(subscription));
            self.connections.push(connection);
        }
        self.deadline = now + PROBE_TIMEOUT;
        self.rotate_at = now + self.draw_duration();
        false
    }

    fn send_prefetches(&mut self, now: Instant, outbox: &mut Outbox) {
        if now >= self.next_prefetch_at {
            self.next_prefetch_at = now + PREFETCH_INTERVAL;
            for &(connection, _) in &self.prefetches {
                outbox.send_control(connection, LiveMessage::Prefetch(self.channel));
            }
        }
    }

    fn draw_duration(&mut self) -> Duration {
        MIN_PROBE_DURATION.mul_f64(1.0 + self.rng.f64())
    }

    fn close_connections(&mut self, outbox: &mut Outbox) {
        self.connections
            .drain(..)
            .for_each(|connection| outbox.close(connection));
        self.has_subscription = false;
        self.prefetches.clear();
    }
}
