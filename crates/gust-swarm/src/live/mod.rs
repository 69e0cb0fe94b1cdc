//! Live delivery: subscriptions, the tiers of each channel's swarm and ingest.

mod admission;
mod backlog;
mod balance;
mod channel;
mod congestion;
mod cpu_load;
mod deferred;
mod delivery;
mod dispatch;
mod feed;
mod freshness;
mod health;
mod ingest;
mod links;
mod load;
mod peer_loads;
mod placement;
mod raid;
mod referral;
mod repair;
mod source;
mod subscribers;
mod topology;
mod upstream;
mod window;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, SignedHeader};
use gust_wire::{ConnectionId, ControlMessage, Instant, LiveMessage, Priority, ReferralReason};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::ChannelStats;
use crate::relay::Context;
use channel::Channel;
pub(crate) use congestion::RepairBudget;
use deferred::Deferred;
use feed::{Carrier, Feed};
pub(crate) use links::{LinkFailure, Links};
pub(crate) use load::Load;
pub(crate) use peer_loads::PeerLoads;
pub(crate) use subscribers::Peer;

/// A feed is never dropped for lack of capacity once it is this old.
const PROBATION_DURATION: Duration = Duration::from_secs(20);
/// An overload must last this long before feeds are dropped, and again before more are.
const OVERLOAD_DURATION: Duration = Duration::from_millis(750);
/// Timers of one channel run at most this often.
const TIMER_GRANULARITY: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub(crate) struct Live {
    channels: FxHashMap<ChannelId, Channel>,
    /// The channels that each accepted connection subscribes or publishes to.
    memberships: FxHashMap<ConnectionId, SmallVec<[ChannelId; 1]>>,
    /// An entry is stale unless it equals its channel's `timer_at`.
    timers: BinaryHeap<Reverse<(Instant, ChannelId)>>,
    deferred: Deferred,
    shedding: balance::Shedding,
    /// When the load last fitted the capacity, or channels were last shed.
    fitted_at: Instant,
}

impl Live {
    /// Returns whether `connection` subscribes or publishes to any channel.
    pub fn is_in_use(&self, connection: ConnectionId) -> bool {
        self.memberships.contains_key(&connection)
    }

    /// Returns whether any peer still sends or receives payloads here.
    pub fn has_media_peers(&self, context: &Context) -> bool {
        context.load.total.viewer_count + context.load.total.child_count > 0
            || self.channels.values().any(|channel| {
                channel
                    .feed
                    .as_ref()
                    .is_some_and(|feed| feed.has_publisher())
            })
    }

    pub fn channel_stats(&self) -> Vec<ChannelStats> {
        let mut stats: Vec<_> = self
            .channels
            .values()
            .filter_map(Channel::to_stats)
            .collect();
        stats.sort_unstable_by_key(|stats| stats.channel);
        stats
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.peek().map(|&Reverse((deadline, _))| deadline)
    }

    /// Runs the timers of the channels that are due.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(&Reverse((deadline, id))) = self.timers.peek()
            && deadline <= context.now.instant
        {
            self.timers.pop();
            self.update_channel(context, id, |channel, context| {
                if channel
                    .timer_at
                    .take_if(|timer_at| *timer_at == deadline)
                    .is_some()
                {
                    channel.handle_timeout(context);
                }
            });
        }
    }

    /// Runs the periodic work that belongs to no channel.
    pub fn handle_tick(&mut self, context: &mut Context, interval: Duration) {
        context.load.decay_backlog(interval);
        context
            .budgets
            .set_channel_count(context.load.total.feed_count);
        for connection in
            context
                .links
                .check_liveness(context.now.instant, &context.budgets, &mut context.outbox)
        {
            self.close_link(context, connection, LinkFailure::Unreachable);
        }
        context
            .archive
            .grant_reader_allowance(context.load.compute_reader_allowance(interval));
        self.shed_load(context);
        self.shed_channels(context);
        self.expire_deferred(context);
    }

    pub fn handle_connected(&mut self, context: &mut Context, connection: ConnectionId) {
        for id in
            context
                .links
                .handle_connected(context.now.instant, &mut context.outbox, connection)
        {
            self.update_carrier(context, id, |carrier| {
                carrier.subscribe_upstream(connection)
            });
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
            self.update_carrier(context, id, |carrier| {
                carrier.handle_upstream_lost(connection)
            });
        }
    }

    /// Discards the state of an accepted connection.
    pub fn remove_connection(&mut self, context: &mut Context, connection: ConnectionId) {
        self.deferred.remove_connection(connection);
        for id in self.memberships.remove(&connection).unwrap_or_default() {
            self.update_channel(context, id, |channel, context| {
                channel.subscribers.remove(connection);
                if let Some(mut carrier) = channel.get_carrier(context) {
                    carrier.remove_publisher(connection);
                }
            });
        }
    }

    /// Announces each head again, since the dropped message may have been a broadcast's last.
    pub fn handle_overflow(&mut self, context: &mut Context, connection: ConnectionId) {
        let channels = self
            .memberships
            .get(&connection)
            .into_iter()
            .flatten()
            .filter_map(|id| self.channels.get(id));
        for channel in channels {
            if channel
                .subscribers
                .get(connection)
                .is_some_and(|subscriber| subscriber.receives_media())
                && let Some(latest) = channel.feed.as_ref().and_then(|feed| feed.window.latest())
            {
                context
                    .outbox
                    .send_control(connection, LiveMessage::Header(latest.to_signed()));
            }
        }
    }

    /// Shows `header` to the publishers of its channel that cannot have signed it.
    pub fn notify_publishers(&self, context: &mut Context, header: SignedHeader) {
        let publishers = self
            .get_feed(header.channel)
            .into_iter()
            .flat_map(|feed| &feed.publishers);
        let connections = publishers
            .filter(|publisher| !publisher.may_have_signed(&header))
            .map(|publisher| publisher.connection)
            .collect();
        context
            .outbox
            .broadcast(connections, LiveMessage::Witness(header), Priority::Control);
    }

    /// Applies a record that improved the record set.
    pub fn handle_record(&mut self, context: &mut Context, record: &ControlRecord) {
        match record {
            ControlRecord::Denial(denial)
                if denial.subject == context.control.advertisement().id().into() =>
            {
                self.drop_uncarriable(context)
            }
            _ => self.apply_record(context, record.key().subject.into(), record),
        }
    }

    /// Ends delivery of each channel that the network or the operator no longer admits.
    pub fn drop_uncarriable(&mut self, context: &mut Context) {
        let ids = self.channels.keys().copied();
        for id in ids
            .filter(|&id| !context.is_carriable(id))
            .collect::<Vec<_>>()
        {
            self.update_channel(context, id, |channel, context| {
                channel.drop_feed(context, ReferralReason::NotAdmitted)
            });
        }
    }

    fn apply_record(&mut self, context: &mut Context, id: ChannelId, record: &ControlRecord) {
        if !self.channels.contains_key(&id) {
            return;
        }
        self.update_channel(context, id, |channel, context| {
            let subscribers: Vec<_> = channel
                .subscribers
                .iter()
                .map(|(connection, _)| connection)
                .collect();
            let publishers = channel
                .feed
                .iter()
                .flat_map(|feed| &feed.publishers)
                .map(|publisher| publisher.connection);
            if record.channel().is_some() {
                let message = ControlMessage::Records(vec![record.clone()]);
                context.outbox.broadcast(
                    publishers.chain(subscribers).collect(),
                    message,
                    Priority::Control,
                );
                if let Some(mut carrier) = channel.get_carrier(context) {
                    carrier.update_floor();
                }
            } else if !context.control.is_admitted(id) {
                channel.drop_feed(context, ReferralReason::NotAdmitted);
            }
        });
    }

    /// Admission works from estimates. When they were too low, the newest feeds without viewers go.
    fn shed_channels(&mut self, context: &mut Context) {
        let (now, excess_count) = (context.now.instant, context.load.count_excess_feeds());
        if excess_count > 0 && now - self.fitted_at < OVERLOAD_DURATION {
            return;
        }
        self.fitted_at = now;
        if excess_count == 0 {
            return;
        }
        let unwatched = self.channels.values().filter(|channel| {
            channel
                .subscribers
                .group_size(subscribers::Group::PushViewers)
                == 0
        });
        let mut newest: Vec<_> = unwatched
            .filter_map(|channel| {
                let feed = channel
                    .feed
                    .as_ref()
                    .filter(|feed| !feed.publishers.is_empty() || channel.placement.is_home())?;
                Some((now - feed.created_at, channel.id))
                    .filter(|&(age, _)| age < PROBATION_DURATION)
            })
            .collect();
        newest.sort_unstable();
        for (_, id) in newest.into_iter().take(excess_count) {
            self.update_channel(context, id, |channel, context| {
                channel.drop_feed(context, ReferralReason::Full)
            });
        }
    }

    fn get_feed(&self, id: ChannelId) -> Option<&Feed> {
        self.channels.get(&id)?.feed.as_deref()
    }

    /// Runs `update` on a channel, then brings the load, the timer heap and the table up to date.
    fn update_channel<T>(
        &mut self,
        context: &mut Context,
        id: ChannelId,
        update: impl FnOnce(&mut Channel, &mut Context) -> T,
    ) -> T {
        let channel = self.channels.entry(id).or_insert_with(|| Channel::new(id));
        let old_usage = channel.measure_usage();
        let result = update(channel, context);
        context
            .load
            .replace_usage(old_usage, channel.measure_usage());
        if let Some(feed) = &channel.feed {
            let deadline = feed.wake_at.max(context.now.instant + TIMER_GRANULARITY);
            if channel.timer_at.is_none_or(|timer_at| deadline < timer_at) {
                channel.timer_at = Some(deadline);
                self.timers.push(Reverse((deadline, id)));
            }
        } else if channel.is_unused() {
            self.channels.remove(&id);
        }
        result
    }

    /// Runs `update` on a channel if it has a feed.
    fn update_carrier<T>(
        &mut self,
        context: &mut Context,
        id: ChannelId,
        update: impl FnOnce(&mut Carrier) -> T,
    ) -> Option<T> {
        self.update_channel(context, id, |channel, context| {
            channel.get_carrier(context).as_mut().map(update)
        })
    }
}
