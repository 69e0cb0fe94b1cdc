//! Watches the channel's headers through a random relay, to check that the homes pass the stream on.
//!
//! A probe also brings the channel's control records, so colluding homes cannot hide a revocation.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{Advertisement, ChannelId};
use gust_wire::{
    ConnectionId, Contact, Instant, LiveMessage, Outbox, Start, Subscription, SubscriptionMode,
};

use super::homes::Homes;

/// A probe moves to another relay after one to two times this long. A colluder of the homes
/// can hide their fault until then.
const MIN_PROBE_DURATION: Duration = Duration::from_secs(5);
/// No probe starts for this long after the uplink was saturated.
const SUSPENSION_DURATION: Duration = Duration::from_secs(5);
/// Time for a handshake, and for the relay to subscribe to the channel in turn. It also exceeds
/// the interval between a busy relay's headers.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A header that returns later than this does not show that viewers can be live.
pub(super) const MAX_HEADER_AGE: Duration = Duration::from_secs(2);
/// Relays asked at once after a probe fails, since the probed relay may itself be at fault.
const CONFIRMATION_WIDTH: usize = 3;

#[derive(Debug)]
pub(super) struct Prober {
    channel: ChannelId,
    connections: Vec<ConnectionId>,
    /// Whether a relay of this round accepted the subscription. Unreachable ones prove nothing.
    has_subscription: bool,
    /// When the open round fails, or else when the next one starts.
    deadline: Instant,
    rotate_at: Instant,
    failed_round_count: u32,
    rng: Rng,
}

impl Prober {
    pub fn new(channel: ChannelId, rng: Rng) -> Self {
        Self {
            channel,
            connections: Vec::new(),
            has_subscription: false,
            deadline: Instant::default(),
            rotate_at: Instant::default(),
            failed_round_count: 0,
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
        (self.failed_round_count, self.deadline) = (0, now + PROBE_TIMEOUT);
        if now >= self.rotate_at {
            self.close_connections(outbox);
            self.deadline = now;
        }
    }

    /// Ends the round without a failure.
    pub fn suspend_probes(&mut self, now: Instant, outbox: &mut Outbox) {
        self.close_connections(outbox);
        self.failed_round_count = 0;
        self.deadline = now + SUSPENSION_DURATION;
    }

    /// Starts a round if one is due, and adds homes after every second failed round.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        sample: &[Advertisement],
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) {
        // Other relays then need time to find the substitutes, and more of those would not help.
        if homes.is_cut_off(now) {
            (self.failed_round_count, self.has_subscription) = (0, false);
        }
        if now < self.deadline {
            return;
        }
        let has_failed = !self.connections.is_empty();
        if self.has_subscription {
            self.failed_round_count += 1;
            if self.failed_round_count.is_multiple_of(2) {
                homes.add_extra_homes(now);
            }
        }
        self.close_connections(outbox);
        let candidates = sample.iter().filter(|relay| {
            homes
                .iter_accepted()
                .all(|home| home.relay.id() != relay.id())
        });
        for relay in self
            .rng
            .choose_multiple(candidates, if has_failed { CONFIRMATION_WIDTH } else { 1 })
        {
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
        self.rotate_at = now + MIN_PROBE_DURATION.mul_f64(1.0 + self.rng.f64());
    }

    fn close_connections(&mut self, outbox: &mut Outbox) {
        self.connections
            .drain(..)
            .for_each(|connection| outbox.close(connection));
        self.has_subscription = false;
    }
}
