//! Routes each live and ingest message to its channel.

use gust_log::{ChannelId, Delegated, RaidNotice, Rejection};
use gust_wire::{ConnectionId, IngestMessage, LiveMessage, Message, ReferralReason};

use super::Live;
use super::deferred::DeferredMessage;
use super::referral::get_retry_after_ms;
use super::subscribers::Peer;
use crate::relay::Context;

/// Channels on one client connection: a wall of players, or a raid in progress.
const MAX_CLIENT_CHANNEL_COUNT: usize = 16;
/// Channels on one relay link. In a small network two relays share every channel.
const MAX_RELAY_CHANNEL_COUNT: usize = 4096;
/// Channels with any state: twice the target network's total.
const MAX_CHANNEL_COUNT: usize = 65_536;

impl Live {
    /// Handles a [`Message::Live`] or a [`Message::Ingest`].
    pub fn handle_message(&mut self, context: &mut Context, peer: Peer, message: Message) {
        let id = match &message {
            Message::Live(message) => message.channel(),
            Message::Ingest(IngestMessage::Publish(channel)) => *channel,
            _ => return,
        };
        if is_ready_for(context, id, &message) {
            self.process_message(context, peer, id, message);
        } else {
            context
                .control
                .request_channel(context.now, &mut context.outbox, id);
            if let Some(message) = self.deferred.push(context.now.instant, peer, id, message) {
                self.refuse_message(context, peer, id, &message, ReferralReason::Unsynchronized);
            }
        }
    }

    /// Handles the deferred messages of every channel that has caught up.
    pub fn resume_deferred(&mut self, context: &mut Context) {
        for id in self.deferred.list_channels() {
            self.resume_channel(context, id);
        }
    }

    /// Handles the deferred messages of channel `id`, if it has caught up.
    pub fn resume_channel(&mut self, context: &mut Context, id: ChannelId) {
        let is_ready = |entry: &DeferredMessage| is_ready_for(context, id, &entry.message);
        for entry in self.deferred.extract_messages(id, is_ready) {
            self.process_message(context, entry.peer, id, entry.message);
        }
    }

    pub(super) fn expire_deferred(&mut self, context: &mut Context) {
        for entry in self.deferred.extract_expired(context.now.instant) {
            let reason = ReferralReason::Unsynchronized;
            self.refuse_message(context, entry.peer, entry.channel, &entry.message, reason);
        }
    }

    fn process_message(
        &mut self,
        context: &mut Context,
        peer: Peer,
        id: ChannelId,
        message: Message,
    ) {
        // A denial removes the feed, so the data path needs no look-up in the record set.
        let has_feed = self
            .channels
            .get(&id)
            .is_some_and(|channel| channel.feed.is_some());
        if !has_feed && !context.is_carriable(id) {
            return self.refuse_message(context, peer, id, &message, ReferralReason::NotAdmitted);
        }
        match message {
            Message::Live(LiveMessage::Subscribe(subscription))
                if self.add_membership(peer, id) =>
            {
                self.update_channel(context, id, |channel, context| {
                    channel.handle_subscribe(context, peer, subscription)
                });
            }
            Message::Ingest(_)
                if self.admit_publisher(context, id) && self.add_membership(peer, id) =>
            {
                context.send_channel_records(peer.connection, id);
                self.update_channel(context, id, |channel, context| {
                    channel
                        .start_carrying(context)
                        .handle_publish(peer.connection)
                });
            }
            Message::Live(LiveMessage::Subscribe(_)) => {
                self.refuse_message(context, peer, id, &message, ReferralReason::Full)
            }
            Message::Live(message) if has_feed => {
                let result = self.process_feed_message(context, peer, id, message);
                context.record_result(peer.connection, result);
            }
            _ => self.refuse_message(context, peer, id, &message, ReferralReason::Full),
        }
    }

    fn process_feed_message(
        &mut self,
        context: &mut Context,
        peer: Peer,
        id: ChannelId,
        message: LiveMessage,
    ) -> Result<(), Rejection> {
        let sender = peer.connection;
        match message {
            LiveMessage::Raid(notice) => return self.handle_raid(context, notice),
            LiveMessage::Unsubscribe(_) => self.handle_unsubscribe(context, sender, id),
            LiveMessage::GetParts { first, last, .. } => {
                self.update_channel(context, id, |channel, context| {
                    channel.handle_get_parts(context, peer, first, last)
                })
            }
            _ => {}
        }
        let result = self.update_carrier(context, id, |carrier| {
            match message {
                LiveMessage::Part(part) => carrier.handle_part(sender, part)?,
                LiveMessage::Header(header) => carrier.handle_header(sender, header)?,
                LiveMessage::Subscribed { head, .. } => carrier.handle_subscribed(sender, head)?,
                LiveMessage::Freshness {
                    nonce,
                    path,
                    statement,
                } => carrier.handle_freshness(sender, nonce, &path, &statement)?,
                LiveMessage::Challenge { nonce, .. } => carrier.handle_challenge(sender, nonce),
                LiveMessage::Unavailable {
                    position, oldest, ..
                } => carrier.handle_unavailable(sender, position, oldest),
                LiveMessage::Referral { .. } => carrier.handle_upstream_refusal(sender),
                LiveMessage::Cancel(range) => carrier.cancel_requests(sender, range),
                _ => {}
            }
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    /// Answers a request that the relay cannot serve, and applies what only removes state.
    fn refuse_message(
        &mut self,
        context: &mut Context,
        peer: Peer,
        id: ChannelId,
        message: &Message,
        reason: ReferralReason,
    ) {
        let connection = peer.connection;
        match *message {
            Message::Live(LiveMessage::Subscribe(subscription))
                if self.add_membership(peer, id) =>
            {
                context.send_channel_records(connection, id);
                self.update_channel(context, id, |channel, context| {
                    channel.refer_subscriber(context, peer, reason, subscription.is_browser)
                });
            }
            Message::Live(LiveMessage::Subscribe(_)) => {
                context.outbox.send_control(
                    connection,
                    LiveMessage::Referral {
                        channel: id,
                        reason,
                        relays: Vec::new(),
                        retry_after_ms: get_retry_after_ms(reason),
                    },
                );
            }
            Message::Live(LiveMessage::GetParts { first, .. })
                if reason != ReferralReason::Unsynchronized =>
            {
                context.outbox.send_control(
                    connection,
                    LiveMessage::Unavailable {
                        channel: id,
                        position: first,
                        oldest: None,
                    },
                );
            }
            Message::Live(LiveMessage::Unsubscribe(_)) => {
                self.handle_unsubscribe(context, connection, id)
            }
            Message::Live(LiveMessage::Referral { .. }) => {
                self.update_carrier(context, id, |carrier| {
                    carrier.handle_upstream_lost(connection)
                });
            }
            Message::Ingest(_) => context.outbox.send_control(
                connection,
                IngestMessage::Refused {
                    channel: id,
                    reason,
                    retry_after_ms: get_retry_after_ms(reason),
                },
            ),
            _ => {}
        }
    }

    fn handle_unsubscribe(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        id: ChannelId,
    ) {
        let is_publishing = self.update_channel(context, id, |channel, _| {
            channel.subscribers.remove(connection);
            channel
                .feed
                .as_mut()
                .is_some_and(|feed| feed.find_publisher(connection).is_some())
        });
        if !is_publishing && let Some(channels) = self.memberships.get_mut(&connection) {
            channels.retain(|channel| *channel != id);
            if channels.is_empty() {
                self.memberships.remove(&connection);
            }
        }
    }

    fn handle_raid(
        &mut self,
        context: &mut Context,
        notice: Delegated<RaidNotice>,
    ) -> Result<(), Rejection> {
        if let Some(result) = self.update_carrier(context, notice.channel, |carrier| {
            carrier.handle_raid(notice)
        }) && let Some(migration) = result?
            && context.is_carriable(migration.target)
            && self.has_room_for(migration.target)
        {
            self.update_channel(context, migration.target, |channel, context| {
                channel
                    .start_carrying(context)
                    .expect_viewers(migration.viewer_count);
            });
        }
        Ok(())
    }

    /// Records that `peer` uses channel `id`, unless that exceeds a limit.
    fn add_membership(&mut self, peer: Peer, id: ChannelId) -> bool {
        if !self.has_room_for(id) {
            return false;
        }
        let limit = if peer.relay.is_some() {
            MAX_RELAY_CHANNEL_COUNT
        } else {
            MAX_CLIENT_CHANNEL_COUNT
        };
        let channels = self.memberships.entry(peer.connection).or_default();
        if !channels.contains(&id) {
            if channels.len() >= limit {
                return false;
            }
            channels.push(id);
        }
        true
    }

    fn admit_publisher(&mut self, context: &mut Context, id: ChannelId) -> bool {
        !context.is_draining
            && self.has_room_for(id)
            && self.update_channel(context, id, |channel, context| {
                channel.try_start_feed(context, false)
            })
    }

    fn has_room_for(&self, id: ChannelId) -> bool {
        self.channels.len() < MAX_CHANNEL_COUNT || self.channels.contains_key(&id)
    }
}

/// A publisher starts above the head that it is told, so the stored head must be known first.
fn is_ready_for(context: &Context, channel: ChannelId, message: &Message) -> bool {
    context
        .control
        .is_channel_synchronized(context.now, channel)
        && (!matches!(message, Message::Ingest(_)) || context.archive.is_ready())
}
