//! Delivery of a raid notice to a channel's homes.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{Delegated, HOME_COUNT, RaidNotice, RelayId};
use gust_wire::{
    Command, ConnectionId, Contact, Input, Instant, LiveMessage, Message, Network, Node, Now,
    Outbox, ReferralReason, SessionMessage, Start, Subscription, SubscriptionMode,
    compute_search_width,
};

use crate::discovery::{Discovery, REQUEST_TIMEOUT};

/// Relays that always get the notice: the homes and their first substitutes.
const TARGET_COUNT: usize = 2 * HOME_COUNT;
const TICK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Target {
    relay: RelayId,
    /// Open until the relay answers or fails.
    connection: Option<ConnectionId>,
    deadline: Instant,
}

/// Sends a raid notice to the homes of the channel that signed it.
#[derive(Debug)]
pub struct RaidSender {
    notice: Delegated<RaidNotice>,
    discovery: Discovery,
    targets: Vec<Target>,
    delivered_count: usize,
    is_forwarded: bool,
    /// When the first notice was sent.
    started_at: Option<Instant>,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl RaidSender {
    /// Starts looking for the homes. `seed` selects the bootstrap relays.
    pub fn new(now: Now, network: &Network, notice: Delegated<RaidNotice>, seed: u64) -> Self {
        Self {
            discovery: Discovery::new(notice.channel, network, Rng::with_seed(seed))
                .with_wide_search(),
            notice,
            targets: Vec::new(),
            delivered_count: 0,
            is_forwarded: false,
            started_at: None,
            next_tick_at: now.instant,
            outbox: Outbox::default(),
        }
    }

    /// Returns how many relays have received the notice.
    pub fn delivered_count(&self) -> usize {
        self.delivered_count
    }

    /// Returns whether a relay has passed the notice on to its subscribers. One that does not carry the channel,
    /// or whose head is far from the notice, receives it and drops it.
    pub fn is_forwarded(&self) -> bool {
        self.is_forwarded
    }

    /// Returns whether every home and substitute has received the notice or failed.
    pub fn is_finished(&self) -> bool {
        self.discovery.is_confirmed()
            && (self.delivered_count >= HOME_COUNT
                || self.targets.len() >= self.discovery.directory.order().len())
            && self
                .targets
                .iter()
                .all(|target| target.connection.is_none())
    }

    /// Walks the storage order as the publisher does, until five relays have answered.
    fn send_notices(&mut self, now: Instant) {
        let depth = match self.started_at {
            Some(instant) if self.delivered_count < HOME_COUNT => {
                compute_search_width(now - instant)
            }
            _ => 0,
        };
        for relay in self
            .discovery
            .directory
            .order()
            .iter()
            .take(depth.max(TARGET_COUNT))
        {
            self.started_at.get_or_insert(now);
            if self.targets.iter().all(|target| target.relay != relay.id()) {
                let connection = self.outbox.connect(Contact::from_relay(relay));
                // The relay then forwards the notice to this connection too, or says that it blocks the channel.
                let subscription = Subscription {
                    channel: self.notice.channel,
                    mode: SubscriptionMode::Control,
                    start: Start::Keyframe,
                    is_insisting: false,
                    transport: gust_wire::Transport::Tls,
                    join_round_trip_ms: None,
                };
                self.outbox
                    .send_control(connection, LiveMessage::Subscribe(subscription));
                self.outbox
                    .send_control(connection, LiveMessage::Raid(self.notice.clone()));
                // Messages are processed in order, so the `Pong` acknowledges the notice.
                self.outbox.send_control(connection, SessionMessage::Ping);
                self.targets.push(Target {
                    relay: relay.id(),
                    connection: Some(connection),
                    deadline: now + REQUEST_TIMEOUT,
                });
            }
        }
    }
}

impl Node for RaidSender {
    fn handle_input(&mut self, now: Now, input: Input) {
        let connection = input.connection();
        let Some(target) = self
            .targets
            .iter_mut()
            .find(|target| target.connection == Some(connection))
        else {
            self.discovery
                .handle_input(now.instant, input, &mut self.outbox);
            return self.send_notices(now.instant);
        };
        match input {
            Input::Message {
                message: Message::Session(SessionMessage::Pong { .. }),
                ..
            } => {
                self.delivered_count += 1;
                self.outbox.close(connection);
                target.connection = None;
            }
            Input::Message {
                message: Message::Live(LiveMessage::Raid(notice) | LiveMessage::PastRaid(notice)),
                ..
            } => {
                self.is_forwarded |= (notice.channel, notice.sequence, notice.target)
                    == (
                        self.notice.channel,
                        self.notice.sequence,
                        self.notice.target,
                    );
            }
            Input::Message {
                message:
                    Message::Live(LiveMessage::Referral {
                        reason: ReferralReason::NotAdmitted,
                        ..
                    }),
                ..
            } => {
                self.outbox.close(connection);
                target.connection = None;
            }
            Input::Closed { .. } => target.connection = None,
            _ => {}
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        self.next_tick_at = now.instant + TICK_INTERVAL;
        self.discovery
            .maintain_lookups(now.instant, false, || true, &mut self.outbox);
        self.send_notices(now.instant);
        for target in &mut self.targets {
            if let Some(connection) = target
                .connection
                .take_if(|_| target.deadline <= now.instant)
            {
                self.outbox.close(connection);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (!self.is_finished()).then_some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
