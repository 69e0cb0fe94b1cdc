//! Watches the channel's headers through a random relay, to check that the homes pass the stream on.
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

    /// Ends the round without a failure. The next starts at a random time after the last such call.
    pub fn suspend_probes(&mut self, now: Instant, outbox: &mut Outbox) {
        self.close_connections(outbox);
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
                is_browser: false,
            };
            outbox.send_control(connection, LiveMessage::Subscribe(subscription));
            self.connections.push(connection);
        }
        self.deadline = now + PROBE_TIMEOUT;
        self.rotate_at = now + self.draw_duration();
        false
    }

    fn draw_duration(&mut self) -> Duration {
        MIN_PROBE_DURATION.mul_f64(1.0 + self.rng.f64())
    }

    fn close_connections(&mut self, outbox: &mut Outbox) {
        self.connections
            .drain(..)
            .for_each(|connection| outbox.close(connection));
        self.has_subscription = false;
    }
}
