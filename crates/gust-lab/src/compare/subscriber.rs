//! A client that subscribes and decodes but does not verify, for loads that would otherwise
//! saturate the clients before the relay.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{ChannelId, Hash, Position};
use gust_net::{Driver, DriverOptions};
use gust_wire::{
    Command, ConnectionId, Contact, Input, Instant, LiveMessage, Message, Node, Now, Outbox,
    ReferralReason, Start, Subscription, SubscriptionMode,
};

use super::harness::Progress;

/// Delay before asking again a relay whose CPU the joins have saturated.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct Subscriber {
    outbox: Outbox,
    connection: ConnectionId,
    subscription: Subscription,
    retry_at: Option<Instant>,
    progress: Arc<Progress>,
    is_subscribed: bool,
    /// The last part of the backlog.
    head: Option<Position>,
    received: Option<Position>,
    referral: Option<ReferralReason>,
}

impl Subscriber {
    /// Subscribes, receives the backlog and records the join.
    pub async fn join_channel(
        contact: Contact,
        channel: ChannelId,
        mode: SubscriptionMode,
        progress: Arc<Progress>,
    ) -> anyhow::Result<Driver<Self>> {
        let mut outbox = Outbox::default();
        let connection = outbox.connect(contact);
        let subscription = Subscription {
            channel,
            mode,
            start: Start::Keyframe,
            is_insisting: true,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        };
        outbox.send_control(connection, LiveMessage::Subscribe(subscription));
        if mode == SubscriptionMode::Push {
            outbox.send_control(
                connection,
                LiveMessage::Challenge {
                    channel,
                    nonce: Hash(rand::random()),
                },
            );
        }
        let subscriber = Self {
            outbox,
            connection,
            subscription,
            retry_at: None,
            progress,
            is_subscribed: false,
            head: None,
            received: None,
            referral: None,
        };
        let mut driver = Driver::new(subscriber, DriverOptions::default());
        Self::step_until(&mut driver, |node| {
            node.is_subscribed && node.received >= node.head
        })
        .await?;
        driver.node().progress.record_join();
        Ok(driver)
    }

    pub async fn step_until(
        driver: &mut Driver<Self>,
        condition: fn(&Self) -> bool,
    ) -> anyhow::Result<()> {
        while !condition(driver.node()) {
            driver.step().await;
            if let Some(failure) = driver.last_failure() {
                anyhow::bail!("{failure}");
            }
            if let Some(reason) = driver.node().referral {
                anyhow::bail!("the relay refused a subscription: {reason:?}");
            }
        }
        Ok(())
    }
}

impl Node for Subscriber {
    fn handle_input(&mut self, now: Now, input: Input) {
        let Input::Message {
            message: Message::Live(message),
            ..
        } = input
        else {
            return;
        };
        match message {
            LiveMessage::Subscribed { mode, head, .. } => {
                self.is_subscribed = true;
                self.head = head
                    .header()
                    .filter(|_| mode == SubscriptionMode::Push)
                    .map(|head| head.position);
            }
            LiveMessage::Part(part) => {
                self.received = Some(part.header.position);
                self.progress.record_payload(part.payload.len());
            }
            LiveMessage::Referral {
                reason: ReferralReason::Full,
                ..
            } => self.retry_at = Some(now.instant + RETRY_DELAY),
            LiveMessage::Referral { reason, .. } => self.referral = Some(reason),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        if self.retry_at.take_if(|time| *time <= now.instant).is_some() {
            self.outbox
                .send_control(self.connection, LiveMessage::Subscribe(self.subscription));
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.retry_at
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
