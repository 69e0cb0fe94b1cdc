//! Answers the requests for one channel, and starts and drops its feed.

use gust_log::{ControlRecord, HOME_COUNT, Position, RenditionSet};
use gust_wire::{
    ConnectionId, ControlMessage, Head, IngestMessage, LiveMessage, Priority, ReferralReason,
    Start, Subscription, SubscriptionMode,
};

use super::admission::{
    check_selection, check_subscription, get_rates, has_room_for_failover, is_in_swarm,
};
use super::balance::Balancer;
use super::feed::Feed;
use super::load::{HEADER_BYTES_PER_SECOND, Usage};
use super::referral::{complete_referral, get_retry_after_ms};
use super::scope::Scope;
use super::subscribers::{Group, Peer, Role, Subscriber, Subscribers};

/// Most channels have only subscribers to control records, and no feed.
#[derive(Debug, Default)]
pub(super) struct Channel {
    feed: Option<Box<Feed>>,
    balancer: Balancer,
}

impl Channel {
    pub fn feed(&self) -> Option<&Feed> {
        self.feed.as_deref()
    }

    pub fn feed_mut(&mut self) -> Option<&mut Feed> {
        self.feed.as_deref_mut()
    }

    /// Returns the feed, and creates it if there is none.
    pub fn start_feed(&mut self, scope: &Scope) -> &mut Feed {
        self.feed.get_or_insert_with(|| {
            let floor = scope.context.control.records().floor(scope.channel);
            Box::new(Feed::new(scope.now, scope.channel, floor))
        })
    }

    pub fn measure_usage(&self, subscribers: &Subscribers, is_home: bool) -> Usage {
        let rates = get_rates(self.feed());
        let sum_rates =
            |group| subscribers.sum_rates(group, |renditions| rates.get_rate(renditions));
        let [viewer_count, child_count] =
            [Group::PushViewers, Group::PushRelays].map(|group| subscribers.group_size(group));
        let standby_count = subscribers.group_size(Group::StandbyViewers)
            + subscribers.group_size(Group::ThinnedViewers)
            + subscribers.group_size(Group::StandbyRelays)
            + subscribers.group_size(Group::ThinnedRelays);
        let media_rate = sum_rates(Group::PushViewers) + sum_rates(Group::PushRelays);
        Usage {
            deviation_bytes_per_second: rates.compute_deviation(media_rate),
            bytes_per_second: rates.compute_reservation(media_rate, is_home)
                + HEADER_BYTES_PER_SECOND * (viewer_count + child_count + standby_count) as u64,
            leaf_home_count: (is_home && self.feed.is_some() && !subscribers.has_pushed_home())
                .into(),
            viewer_count,
            child_count,
            ..self.feed().map(Feed::measure_usage).unwrap_or_default()
        }
    }

    pub fn handle_timeout(&mut self, scope: &mut Scope) {
        self.feed.take_if(|feed| !feed.handle_timeout(scope));
        // Waiting subscribers would hold capacity, and keep the feed searching.
        if scope.subscribers.has_demand()
            && self.feed().is_some_and(|feed| feed.is_unobtainable(scope))
        {
            self.refer_subscribers(scope, ReferralReason::Full);
        }
        // Its viewers would take the silence of an expired or denied relay for the streamer's.
        if !scope.context.control.is_member(scope.context.now) {
            self.refer_subscribers(scope, ReferralReason::Unsynchronized);
        }
        if let Some(feed) = &self.feed {
            self.balancer.regroup_viewers(scope, feed);
        }
    }

    /// See [`Balancer::shed_viewers`].
    pub fn shed_viewers(&mut self, scope: &mut Scope, excess: u64, limit: u64) -> u64 {
        self.feed.as_ref().map_or(0, |feed| {
            self.balancer.shed_viewers(scope, feed, excess, limit)
        })
    }

    /// See [`Balancer::lower_quality`].
    pub fn lower_quality(
        &mut self,
        scope: &mut Scope,
        renditions: RenditionSet,
        excess: u64,
    ) -> u64 {
        self.feed.as_ref().map_or(0, |feed| {
            self.balancer.lower_quality(scope, feed, renditions, excess)
        })
    }

    pub fn handle_subscribe(&mut self, scope: &mut Scope, peer: Peer, subscription: Subscription) {
        let Subscription {
            mode,
            is_insisting,
            transport,
            ..
        } = subscription;
        let (now, connection) = (scope.now, peer.connection);
        let role = match peer.relay {
            None => Role::Viewer,
            Some(_) if is_insisting => Role::Child,
            Some(_) => Role::Passive,
        };
        let previous = scope.subscribers.get(connection);
        let is_random_arrival =
            previous.is_none() && role == Role::Viewer && !is_insisting && !peer.is_surplus;
        let subscriber = Subscriber {
            role,
            mode,
            is_sampled: previous.map_or(is_random_arrival, |previous| previous.is_sampled),
            is_unreferred: previous.map_or(role == Role::Viewer && !is_insisting, |previous| {
                previous.is_unreferred
            }),
            transport,
            is_home: peer.relay.is_some_and(|relay| {
                scope.rank_relays(HOME_COUNT);
                scope.placement.is_home() && scope.is_home(relay)
            }),
            is_thinned: false,
            is_coalescing_requested: false,
            start: match subscription.start {
                Start::Position(position) | Start::KeyframeFrom(position) => Some(position),
                Start::Keyframe => (self.feed().and_then(Feed::head))
                    .map(|head| head.keyframe.unwrap_or(head.position)),
            },
            renditions: scope.subscribers.get_selection(connection),
        };
        if previous.is_none() {
            scope
                .context
                .send_channel_records(connection, scope.channel);
            if let Some(notice) = scope.find_past_raid().cloned() {
                scope.send_control(connection, LiveMessage::PastRaid(notice));
            }
            scope.subscribers.insert(
                now,
                connection,
                Subscriber {
                    mode: SubscriptionMode::Control,
                    ..subscriber
                },
            );
        }
        let previous_mode = previous.map_or(SubscriptionMode::Control, |previous| previous.mode);
        if mode > previous_mode
            && let Err(reason) =
                check_subscription(scope, self.feed(), peer, subscription, previous_mode)
        {
            return self.refer_subscriber(
                scope,
                connection,
                role == Role::Viewer,
                transport,
                reason,
            );
        }
        scope.subscribers.insert(now, connection, subscriber);
        let is_head_unknown = self.send_acceptance(scope, connection, subscriber);
        match (self.feed(), subscription.start) {
            (Some(feed), Start::Position(position) | Start::KeyframeFrom(position)) => {
                feed.repeat_raid(scope, connection, Some(position))
            }
            // A viewer that joins after a raid stays, but a relay may have viewers that return.
            (Some(feed), Start::Keyframe) if role != Role::Viewer => {
                feed.repeat_raid(scope, connection, None)
            }
            _ => {}
        }
        if mode == SubscriptionMode::Control || role == Role::Passive && self.feed.is_none() {
            return;
        }
        // A relay that has lost the race of a join would fetch for nobody.
        if previous_mode > mode && role == Role::Viewer && !is_in_swarm(scope, self.feed()) {
            self.start_feed(scope).release_payloads(scope);
        }
        // A relay that joins the swarm by its own estimate is about to become a source.
        let is_joining = is_random_arrival && self.feed.is_none();
        let feed = self.start_feed(scope);
        if is_head_unknown && role != Role::Passive {
            feed.mark_uninformed_subscriber();
        }
        feed.update_renditions(scope);
        if mode == SubscriptionMode::Push {
            feed.start_push(scope, peer, subscription.start);
        } else if is_joining {
            feed.fetch_payloads(scope, None);
        }
        if feed.upstream_count() == 0 {
            feed.attach_upstreams(scope);
        }
    }

    pub fn handle_selection(&mut self, scope: &mut Scope, peer: Peer, renditions: RenditionSet) {
        if let Err(index) = check_selection(scope, self.feed(), peer, renditions) {
            return send_rendition_limit(scope, peer.connection, index);
        }
        scope
            .subscribers
            .set_selection(scope.now, peer.connection, renditions);
        if let Some(feed) = self.feed_mut() {
            feed.update_renditions(scope);
        }
    }

    /// A full relay refers a viewer that it does not push to. Otherwise the viewers of one congested
    /// relay would congest their standbys, and the viewers of those the next.
    pub fn handle_get_parts(
        &mut self,
        scope: &mut Scope,
        peer: Peer,
        first: Position,
        last: Position,
    ) {
        match scope.subscribers.get(peer.connection) {
            Some(subscriber)
                if subscriber.role == Role::Viewer
                    && subscriber.mode != SubscriptionMode::Push
                    && !has_room_for_failover(scope, self.feed(), peer) =>
            {
                self.refer_subscriber(
                    scope,
                    peer.connection,
                    true,
                    subscriber.transport,
                    ReferralReason::Full,
                );
            }
            _ => self
                .start_feed(scope)
                .serve_request(scope, peer, first..=last),
        }
    }

    pub fn handle_publish(&mut self, scope: &mut Scope, connection: ConnectionId) {
        scope
            .context
            .send_channel_records(connection, scope.channel);
        if let Some(evicted) = self.start_feed(scope).add_publisher(scope, connection) {
            refuse_publisher(scope, evicted, ReferralReason::Full);
        }
    }

    /// Passes a record of this channel to its publishers and subscribers.
    pub fn handle_record(&mut self, scope: &mut Scope, record: &ControlRecord) {
        let publishers = self.feed().into_iter().flat_map(Feed::iter_publishers);
        let connections = publishers
            .chain(scope.subscribers.iter().map(|(connection, _)| connection))
            .collect();
        scope.context.outbox.broadcast(
            connections,
            ControlMessage::Records(vec![record.clone()]),
            Priority::Control,
        );
        if let Some(feed) = self.feed_mut() {
            feed.update_floor(scope);
        }
    }

    /// Sends a referral, and leaves the subscription in `Control` mode.
    pub fn refer_subscriber(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        is_viewer: bool,
        transport: gust_wire::Transport,
        reason: ReferralReason,
    ) {
        let (channel, renditions) = (scope.channel, scope.subscribers.get_selection(connection));
        let subscriber = Subscriber {
            role: if is_viewer {
                Role::Viewer
            } else {
                Role::Passive
            },
            mode: SubscriptionMode::Control,
            is_sampled: scope
                .subscribers
                .get(connection)
                .is_some_and(|subscriber| subscriber.is_sampled),
            is_unreferred: (scope.subscribers.get(connection)).is_some_and(|it| it.is_unreferred),
            transport,
            is_home: false,
            is_thinned: false,
            is_coalescing_requested: false,
            start: None,
            renditions,
        };
        scope.subscribers.insert(scope.now, connection, subscriber);
        let is_full = reason == ReferralReason::Full;
        scope.context.stats.referrals_total += u64::from(reason == ReferralReason::NotCarried);
        scope.context.stats.refusals_total += u64::from(is_full);
        let (feed, mut relays, mut retry_after_ms) =
            (self.feed.as_deref(), Vec::new(), get_retry_after_ms(reason));
        if is_viewer && scope.context.control.is_admitted(channel) {
            if is_full {
                scope.load.record_refusals(connection.get_weight());
                relays = self.balancer.choose_alternatives(scope, feed);
            }
            if is_full
                && scope.peer_loads.is_network_busy()
                && let Some(index) = get_rates(feed).find_lower_index(renditions)
            {
                send_rendition_limit(scope, connection, index);
                retry_after_ms = 0;
            }
            relays = complete_referral(scope, feed, reason, transport, relays);
        }
        scope.send_control(
            connection,
            LiveMessage::Referral {
                channel,
                reason,
                relays,
                retry_after_ms,
            },
        );
    }

    /// Refuses every publisher and subscriber, and stops carrying the channel.
    pub fn drop_feed(&mut self, scope: &mut Scope, reason: ReferralReason) {
        self.refer_subscribers(scope, reason);
        if let Some(mut feed) = self.feed.take() {
            feed.iter_publishers()
                .for_each(|connection| refuse_publisher(scope, connection, reason));
            feed.leave_swarm(scope);
        }
    }

    fn refer_subscribers(&mut self, scope: &mut Scope, reason: ReferralReason) {
        for (connection, subscriber) in Vec::from_iter(scope.subscribers.iter()) {
            if subscriber.receives_media() || reason == ReferralReason::NotAdmitted {
                self.refer_subscriber(
                    scope,
                    connection,
                    subscriber.role == Role::Viewer,
                    subscriber.transport,
                    reason,
                );
            }
        }
    }

    /// Sends `Subscribed`, and returns whether its head is [`Head::Unknown`].
    fn send_acceptance(
        &self,
        scope: &mut Scope,
        connection: ConnectionId,
        subscriber: Subscriber,
    ) -> bool {
        let (channel, mode) = (scope.channel, subscriber.mode);
        let feed = self
            .feed()
            .filter(|feed| subscriber.role != Role::Passive || feed.is_root(scope));
        let latest = feed
            .filter(|feed| feed.is_fetching())
            .and_then(Feed::latest);
        // A relay would take the head of an offline channel for an offer of its parts.
        let head = latest.map(|latest| latest.to_signed()).or_else(|| {
            scope
                .context
                .get_playable_head(channel)
                .filter(|_| subscriber.role == Role::Viewer)
        });
        let late_end = feed.and_then(|feed| feed.find_late_end(scope));
        let offered = late_end.or_else(|| Some(feed?.get_offered_head()?.to_signed()));
        let offered = offered.filter(|offered| {
            subscriber.receives_media()
                && head
                    .as_ref()
                    .is_none_or(|head| head.position < offered.position)
        });
        let is_informed =
            scope.placement.is_home() || feed.is_some_and(|feed| feed.is_informed(scope));
        let head = match head {
            Some(header) => Head::Known(header),
            None if is_informed && offered.is_none() => Head::NoBroadcast,
            None => Head::Unknown,
        };
        let is_head_unknown = head == Head::Unknown;
        let stored = scope
            .context
            .archive
            .get_oldest_sequence(channel)
            .filter(|_| self.feed().is_none_or(|feed| feed.is_root(scope)));
        let oldest_sequence = stored.or_else(|| self.feed()?.get_oldest_stored_sequence());
        scope.send_control(
            connection,
            LiveMessage::Subscribed {
                channel,
                mode,
                head,
                oldest_sequence,
            },
        );
        if let Some(offered) = offered {
            scope.send_control(connection, LiveMessage::Header(offered));
        }
        is_head_unknown
    }
}

pub(super) fn refuse_publisher(
    scope: &mut Scope,
    connection: ConnectionId,
    reason: ReferralReason,
) {
    let (channel, retry_after_ms) = (scope.channel, get_retry_after_ms(reason));
    scope.send_control(
        connection,
        IngestMessage::Refused {
            channel,
            reason,
            retry_after_ms,
        },
    );
}

fn send_rendition_limit(scope: &mut Scope, connection: ConnectionId, index: usize) {
    let (channel, first_index) = (scope.channel, index as u8);
    scope.send_control(
        connection,
        LiveMessage::LimitRenditions {
            channel,
            first_index,
        },
    );
}
