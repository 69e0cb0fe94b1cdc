//! A client that subscribes and decodes but does not verify, for loads that would otherwise
//! saturate the clients before the relay.

use std::sync::Arc;

use gust_log::{ChannelId, Hash, Position};
use gust_net::{Driver, DriverOptions};
use gust_wire::{
    Command, Contact, Input, Instant, LiveMessage, Message, Node, Now, Outbox, ReferralReason,
    Start, Subscription, SubscriptionMode,
};

use super::harness::Progress;

pub(super) struct Subscriber {
    outbox: Outbox,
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
            is_browser: false,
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
    fn handle_input(&mut self, _: Now, input: Input) {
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
                    .filter(|_| mode == SubscriptionMode::Push)
                    .map(|head| head.position);
            }
            LiveMessage::Part(part) => {
                self.received = Some(part.header.position);
                self.progress.record_payload(part.payload.len());
            }
            LiveMessage::Referral { reason, .. } => self.referral = Some(reason),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
