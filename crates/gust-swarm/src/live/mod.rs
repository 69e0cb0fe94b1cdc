//! Live delivery: routes each message to its channel. `docs/swarm.md` describes the design.
//!
//! Each module uses only those before it: `load`, `placement` and `subscribers`; `scope`; `feed`;
//! `admission`, `referral` and `balance`; `channel`; `table`; `shedding`.

mod admission;
mod balance;
mod channel;
mod cpu_load;
mod deferred;
mod encoder_leases;
mod feed;
mod load;
mod memberships;
mod past_raids;
mod peer_loads;
mod placement;
mod referral;
mod scope;
mod shedding;
mod subscribers;
mod table;

use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, Delegated, RaidNotice, Rejection, RelayId, SignedHeader};
use gust_wire::{
    ConnectionId, IngestMessage, Instant, LiveMessage, Message, Priority, ReferralReason,
    SubscriptionMode,
};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::links::LinkFailure;
use crate::{ChannelStats, RelaySettings, RelayStats};
use admission::try_start_feed;
use channel::refuse_publisher;
use deferred::{Deferred, DeferredMessage};
use encoder_leases::EncoderLeases;
use load::Load;
use memberships::Memberships;
use referral::get_retry_after_ms;
use shedding::Shedder;
use subscribers::Group;
pub(crate) use subscribers::Peer;
use table::ChannelTable;

/// The memory for each entry of the channel table, which takes about a sixteenth of that. A client
/// connection needs twice as much, so connections with one channel fill at most half of the table.
const MEMORY_BYTES_PER_CHANNEL: u64 = 16 << 10;

#[derive(Debug)]
pub(crate) struct Live {
    table: ChannelTable,
    memberships: Memberships,
    max_channel_count: usize,
    /// Exceeds `max_channel_count` after an eviction that freed too little, which amortizes its scan.
    eviction_threshold: usize,
    deferred: Deferred,
    shedder: Shedder,
    encoder_leases: EncoderLeases,
}

impl Live {
    pub fn new(settings: &RelaySettings) -> Self {
        let mut live = Self {
            table: ChannelTable::new(Load::new(settings.bandwidth_mbit, settings.cache_bytes)),
            memberships: Memberships::default(),
            max_channel_count: 0,
            eviction_threshold: 0,
            deferred: Deferred::default(),
            shedder: Shedder::default(),
            encoder_leases: EncoderLeases::default(),
        };
        live.set_limits(settings);
        live
    }

    pub fn set_capacity(&mut self, bandwidth_mbit: u32, cache_bytes: u64) {
        (self.table.load).set_limits(bandwidth_mbit, cache_bytes);
        self.deferred.set_byte_limit(cache_bytes.saturating_mul(2));
    }

    pub fn set_limits(&mut self, settings: &RelaySettings) {
        self.set_capacity(settings.bandwidth_mbit, settings.cache_bytes);
        self.max_channel_count = (settings.memory_bytes / MEMORY_BYTES_PER_CHANNEL) as usize;
        self.eviction_threshold = self.max_channel_count;
    }

    /// Frees a quarter of a full channel table, and returns the connections that must be closed.
    pub fn evict_connections(&mut self, context: &mut Context) -> Vec<ConnectionId> {
        if self.table.len() <= self.eviction_threshold {
            return Vec::new();
        }
        let is_idle = |id| {
            self.table
                .get_feed(id)
                .is_none_or(|feed| feed.head().is_none())
        };
        let mut connections = self.memberships.rank_for_eviction(is_idle);
        let margin = self.max_channel_count / 4;
        connections.retain(|&connection| {
            let is_evicted = self.table.len() + margin > self.max_channel_count;
            if is_evicted {
                self.remove_connection(context, connection);
            }
            is_evicted
        });
        self.eviction_threshold = self.max_channel_count.max(self.table.len() + margin);
        connections
    }

    /// Returns whether `connection` subscribes or publishes to any channel.
    pub fn is_in_use(&self, connection: ConnectionId) -> bool {
        !self.memberships.get_channels(connection).is_empty()
    }

    pub fn is_publisher(&self, connection: ConnectionId) -> bool {
        let ids = self.memberships.get_channels(connection).iter();
        ids.filter_map(|&id| self.table.get_feed(id))
            .any(|feed| feed.iter_publishers().any(|link| link == connection))
            || self.encoder_leases.is_holder(connection)
    }

    /// Returns whether any peer still sends or receives payloads here.
    pub fn has_media_peers(&self) -> bool {
        let total = self.table.load.total();
        total.viewer_count + total.child_count > 0
            || self
                .table
                .iter_carried()
                .any(|(.., feed)| feed.has_publisher())
    }

    /// Returns `stats` with the gauges of live delivery.
    pub fn add_gauges(
        &self,
        silent_relays: impl Iterator<Item = ConnectionId>,
        stats: RelayStats,
    ) -> RelayStats {
        let total = self.table.load.total();
        RelayStats {
            channel_count: total.feed_count,
            channel_entry_count: self.table.len(),
            viewer_count: total.viewer_count,
            child_count: total
                .child_count
                .saturating_sub(self.iter_pushed_channels(silent_relays).count()),
            cache_bytes: total.cache_bytes,
            committed_bytes_per_second: total.bytes_per_second,
            ..stats
        }
    }

    /// Returns a channel for each subscription to payloads on `connections`.
    fn iter_pushed_channels(
        &self,
        connections: impl Iterator<Item = ConnectionId>,
    ) -> impl Iterator<Item = ChannelId> {
        connections.flat_map(move |connection| {
            let ids = self.memberships.get_channels(connection).iter().copied();
            ids.filter(move |&id| {
                let subscriber = self
                    .table
                    .get(id)
                    .and_then(|entry| entry.subscribers.get(connection));
                subscriber.is_some_and(|subscriber| subscriber.mode == SubscriptionMode::Push)
            })
        })
    }

    pub fn channel_stats(
        &self,
        silent_relays: impl Iterator<Item = ConnectionId>,
        context: &Context,
    ) -> Vec<ChannelStats> {
        let mut silent_counts = FxHashMap::<ChannelId, usize>::default();
        for channel in self.iter_pushed_channels(silent_relays) {
            *silent_counts.entry(channel).or_default() += 1;
        }
        let attached = self
            .table
            .iter_carried()
            .filter(|(.., feed)| feed.is_attached());
        let stats = attached.map(|(channel, entry, feed)| ChannelStats {
            channel,
            tier: feed.tier(),
            has_publisher: feed.has_publisher(),
            head: feed.head().map(|head| head.position),
            bytes_per_second: feed.get_current_rate(context.now.instant),
            viewer_count: entry.usage.viewer_count,
            child_count: (entry.usage.child_count)
                .saturating_sub(silent_counts.get(&channel).copied().unwrap_or(0)),
            upstream_count: feed.count_working_upstreams(context.now.instant, &context.links),
        });
        let mut stats: Vec<_> = stats.collect();
        stats.sort_unstable_by_key(|stats| stats.channel);
        stats
    }

    /// Returns the viewers and the head of channel `id`, for a directory.
    pub fn describe_channel(&self, id: ChannelId) -> gust_wire::ChannelReport {
        let entry = self.table.get(id);
        let head = (self.table.get_feed(id)).and_then(|feed| feed.find_media_head());
        gust_wire::ChannelReport {
            pushed_count: entry.map_or(0, |entry| entry.usage.viewer_count as u32),
            subscriber_count: entry.map_or(0, |entry| entry.subscribers.count_unreferred()),
            head: head.map(|head| head.to_signed()),
            ..Default::default()
        }
    }

    pub fn record_cpu_load(&mut self, now: Instant, percent: u8) {
        self.table.load.record_cpu_load(now, percent);
    }

    pub fn set_uplink_limit(&mut self, bytes_per_second: Option<u64>) {
        self.table.load.set_uplink_limit(bytes_per_second);
    }

    pub fn get_client_rate(&self) -> Option<u64> {
        self.table.load.get_client_rate()
    }

    /// Counts egress that is not media, which an overload multiplies.
    pub fn record_overhead(&mut self, byte_count: usize) {
        self.table.load.record_burst(byte_count as u64);
    }

    /// Counts a received header or part, live or stored.
    pub fn record_received(&mut self, byte_count: usize) {
        self.table.load.record_received(byte_count as u64);
    }

    pub fn record_peer_load(&mut self, now: Instant, relay: RelayId, percent: u8) {
        self.table.peer_loads.record_report(now, relay, percent);
    }

    /// Returns this relay's load if a report is due.
    pub fn poll_load_report(&mut self, now: Instant) -> Option<u8> {
        self.table.peer_loads.poll_report(now, &self.table.load)
    }

    /// Returns the report that a newly connected relay has missed.
    pub fn get_load_report(&self) -> Option<u8> {
        self.table.peer_loads.get_own_report()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.table.poll_timeout()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.encoder_leases.record_start(context.now.instant);
        self.table.handle_timeout(context);
    }

    /// Runs the periodic work that belongs to no channel.
    pub fn handle_tick(&mut self, context: &mut Context, interval: Duration) {
        let (now, load) = (context.now.instant, &mut self.table.load);
        if load.is_input_congested() {
            context.budgets.record_congestion(now);
        }
        context
            .budgets
            .set_spare_downlink(load.compute_spare_downlink());
        context.budgets.set_channel_count(load.total().feed_count);
        load.set_read_demand(context.archive.get_read_demand());
        context
            .archive
            .grant_reader_allowance(load.compute_reader_allowance(interval));
        self.shedder.shed_load(context, &mut self.table);
        self.table.load.decay_counters(interval);
        for entry in self.deferred.extract_expired(now) {
            self.refuse_message(
                context,
                entry.peer,
                entry.channel,
                &entry.message,
                ReferralReason::Unsynchronized,
            );
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, connection: ConnectionId) {
        for id in
            context
                .links
                .handle_connected(context.now.instant, &mut context.outbox, connection)
        {
            self.table
                .update_feed(context, id, |feed, scope| feed.subscribe_upstreams(scope));
        }
    }

    /// Closes an outbound link, and replaces it in every channel that used it.
    pub fn close_link(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        failure: LinkFailure,
    ) {
        for id in context.links.close_link(
            context.now.instant,
            &mut context.outbox,
            connection,
            failure,
        ) {
            self.table.update_feed(context, id, |feed, scope| {
                feed.replace_upstream(scope, connection)
            });
        }
    }

    /// Discards the state of an accepted connection.
    pub fn remove_connection(&mut self, context: &mut Context, connection: ConnectionId) {
        self.deferred.remove_connection(connection);
        self.encoder_leases.remove_connection(connection);
        for id in self.memberships.remove_connection(connection) {
            self.table.update_channel(context, id, |channel, scope| {
                scope.subscribers.remove(connection);
                if let Some(feed) = channel.feed_mut() {
                    feed.remove_publisher(connection);
                }
            });
        }
    }

    /// Announces each head again, since the dropped message may have been a broadcast's last.
    pub fn handle_overflow(&self, context: &mut Context, connection: ConnectionId) {
        let ids = self.memberships.get_channels(connection).iter();
        for entry in ids.filter_map(|&id| self.table.get(id)) {
            if entry.subscribers.receives_media(connection)
                && let Some(latest) = entry.channel.feed().and_then(|feed| feed.latest())
            {
                context
                    .outbox
                    .send_control(connection, LiveMessage::Header(latest.to_signed()));
            }
        }
    }

    /// Shows `header` to the publishers of its channel that cannot have signed it.
    pub fn notify_publishers(&self, context: &mut Context, header: SignedHeader) {
        if let Some(feed) = self.table.get_feed(header.channel) {
            let connections = feed.iter_unaware_publishers(&header).collect();
            context
                .outbox
                .broadcast(connections, LiveMessage::Compare(header), Priority::Control);
        }
    }

    /// Applies a record that improved the record set.
    pub fn handle_record(&mut self, context: &mut Context, record: &ControlRecord) {
        let subject = record.key().subject;
        if matches!(record, ControlRecord::Denial(_))
            && subject == context.control.advertisement().id().into()
        {
            return self.drop_uncarriable(context);
        }
        if self.table.get(subject.into()).is_some() {
            self.table
                .update_channel(context, subject.into(), |channel, scope| {
                    if record.channel().is_some()
                        || matches!(record, ControlRecord::ChannelAttribute(_))
                    {
                        channel.handle_record(scope, record);
                    } else if !scope.context.control.is_admitted(scope.channel) {
                        channel.drop_feed(scope, ReferralReason::NotAdmitted);
                    }
                });
        }
    }

    /// Drops every channel that the network or the operator no longer admits.
    pub fn drop_uncarriable(&mut self, context: &mut Context) {
        for id in self.table.list_ids() {
            if !context.is_carriable(id) {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.drop_feed(scope, ReferralReason::NotAdmitted)
                });
            }
        }
    }

    /// Handles a [`Message::Live`] or a [`Message::Ingest`].
    pub fn handle_message(&mut self, context: &mut Context, peer: Peer, message: Message) {
        let id = match &message {
            Message::Live(message) => message.channel(),
            &Message::Ingest(IngestMessage::Publish(id)) => {
                if !context.publisher_keys.has_proof(peer.connection, id) {
                    let reason = ReferralReason::NotAdmitted;
                    return self.refuse_message(context, peer, id, &message, reason);
                }
                id
            }
            &Message::Ingest(IngestMessage::Claim(id)) => {
                self.table.update_feed(context, id, |feed, scope| {
                    feed.handle_claim(scope, peer.connection)
                });
                return;
            }
            &Message::Ingest(IngestMessage::CountClaims(id)) => {
                self.table.update_feed(context, id, |feed, scope| {
                    feed.send_claim_count(scope, peer.connection)
                });
                return;
            }
            Message::Ingest(IngestMessage::Standby(notice)) => {
                self.table
                    .update_feed(context, notice.channel, |feed, scope| {
                        feed.forward_standby(scope, peer.connection, notice)
                    });
                return;
            }
            Message::Ingest(IngestMessage::Lease(request)) => {
                let result =
                    (self.encoder_leases).handle_request(context, peer.connection, request.clone());
                return context.record_result(peer.connection, result);
            }
            &Message::Ingest(IngestMessage::Follow(id)) => {
                self.table.update_feed(context, id, |feed, scope| {
                    feed.handle_follow(scope, peer.connection)
                });
                return;
            }
            _ => return,
        };
        if is_ready_for(context, id, &message) {
            return self.process_message(context, peer, id, message);
        }
        context
            .control
            .request_channel(context.now, &mut context.outbox, id);
        if let Some(message) = self.deferred.push(context.now.instant, peer, id, message) {
            self.refuse_message(context, peer, id, &message, ReferralReason::Unsynchronized);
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
        let mut entries = Vec::from(self.deferred.extract_messages(id, is_ready));
        // The newest header comes first and requests last, so that subscribers resume at the edge.
        entries.sort_by_key(|entry| {
            entry.message.header().is_none() && matches!(entry.message, Message::Live(_))
        });
        if let Some((peer, header)) = entries
            .iter()
            .rev()
            .find_map(|entry| Some((entry.peer, entry.message.header()?.clone())))
        {
            self.process_message(context, peer, id, LiveMessage::Header(header).into());
        }
        for entry in entries {
            self.process_message(context, entry.peer, id, entry.message);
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
        let has_feed = self.table.get_feed(id).is_some();
        if !has_feed && !context.is_carriable(id) {
            return self.refuse_message(context, peer, id, &message, ReferralReason::NotAdmitted);
        }
        let connection = peer.connection;
        match message {
            Message::Live(LiveMessage::Subscribe(subscription))
                if self.memberships.insert(peer, id) =>
            {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.handle_subscribe(scope, peer, subscription)
                });
            }
            Message::Live(LiveMessage::SelectRenditions { renditions, .. })
                if self.memberships.insert(peer, id) =>
            {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.handle_selection(scope, peer, renditions)
                });
            }
            Message::Ingest(_)
                if self.admit_publisher(context, id) && self.memberships.insert(peer, id) =>
            {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.handle_publish(scope, connection)
                });
            }
            Message::Live(LiveMessage::GetParts { first, last, .. }) if has_feed => {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.handle_get_parts(scope, peer, first, last)
                });
            }
            Message::Live(LiveMessage::Raid(notice)) => {
                let result = self.handle_raid(context, notice);
                context.record_result(connection, result);
            }
            Message::Live(
                LiveMessage::Subscribe(_)
                | LiveMessage::Unsubscribe(_)
                | LiveMessage::GetParts { .. },
            )
            | Message::Ingest(_) => {
                self.refuse_message(context, peer, id, &message, ReferralReason::Full);
            }
            Message::Live(message) if has_feed => {
                let result = self.table.update_feed(context, id, |feed, scope| {
                    feed.handle_message(scope, connection, message)
                });
                context.record_result(connection, result.unwrap_or(Ok(())));
            }
            _ => {}
        }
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
                if self.memberships.insert(peer, id) =>
            {
                context.send_channel_records(connection, id);
                self.table.update_channel(context, id, |channel, scope| {
                    channel.refer_subscriber(
                        scope,
                        connection,
                        peer.relay.is_none(),
                        subscription.transport,
                        reason,
                    )
                });
            }
            Message::Live(LiveMessage::Subscribe(_)) => {
                let (relays, retry_after_ms) = (Vec::new(), get_retry_after_ms(reason));
                context.outbox.send_control(
                    connection,
                    LiveMessage::Referral {
                        channel: id,
                        reason,
                        relays,
                        retry_after_ms,
                    },
                );
            }
            Message::Live(LiveMessage::SelectRenditions { renditions, .. })
                if self.memberships.insert(peer, id) =>
            {
                self.table.update_channel(context, id, |channel, scope| {
                    channel.handle_selection(scope, peer, renditions)
                });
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
                self.table.update_feed(context, id, |feed, scope| {
                    feed.replace_upstream(scope, connection)
                });
            }
            Message::Ingest(_) => self.table.update_channel(context, id, |_, scope| {
                refuse_publisher(scope, connection, reason)
            }),
            _ => {}
        }
    }

    fn handle_unsubscribe(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        id: ChannelId,
    ) {
        let is_publishing = self.table.update_channel(context, id, |channel, scope| {
            scope.subscribers.remove(connection);
            channel.feed().is_some_and(|feed| {
                feed.iter_publishers()
                    .any(|publisher| publisher == connection)
            })
        });
        if !is_publishing {
            self.memberships.remove(connection, id);
        }
    }

    /// Forwards a new notice, and starts fetching its target if this relay pushes to any viewer.
    fn handle_raid(
        &mut self,
        context: &mut Context,
        notice: Delegated<RaidNotice>,
    ) -> Result<(), Rejection> {
        let target = notice.target;
        let viewer_count = self
            .table
            .update_feed(context, notice.channel, |feed, scope| {
                let is_moving = feed.forward_raid(scope, notice)?
                    && scope.subscribers.group_size(Group::PushViewers) > 0;
                Ok::<_, Rejection>(
                    is_moving.then(|| scope.subscribers.project_viewer_count(scope.now)),
                )
            });
        if let Some(viewer_count) = viewer_count.unwrap_or(Ok(None))?
            && context.is_carriable(target)
        {
            self.table
                .update_channel(context, target, |channel, scope| {
                    channel
                        .start_feed(scope)
                        .expect_viewers(scope, viewer_count)
                });
        }
        Ok(())
    }

    fn admit_publisher(&mut self, context: &mut Context, id: ChannelId) -> bool {
        !context.is_draining
            && self.table.update_channel(context, id, |channel, scope| {
                try_start_feed(scope, channel.feed(), false)
            })
    }
}

/// A publisher starts above the head that it is told, so the stored head must be known first.
fn is_ready_for(context: &Context, channel: ChannelId, message: &Message) -> bool {
    context
        .control
        .is_channel_synchronized(context.now, channel)
        && (!matches!(message, Message::Ingest(_)) || context.archive.is_ready())
}
