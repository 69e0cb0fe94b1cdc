//! Decides which subscriptions a relay serves, and where it refers the others.

use gust_log::HOME_COUNT;
use gust_wire::{LiveMessage, ReferralReason, Start, Subscription, SubscriptionMode};

use super::channel::Channel;
use super::feed::Feed;
use super::load::get_rate;
use super::placement::get_tier_ranks;
use super::subscribers::{Group, Peer, Role, Subscriber};
use crate::WorkClass;
use crate::relay::Context;

/// Random relays to which each viewer subscribes. They make a relay's subscribers a sample of the
/// audience.
const SUBSCRIPTIONS_PER_VIEWER: usize = 5;
/// Viewers that the homes serve alone.
const HOME_AUDIENCE: usize = 150;
/// Viewers for each further relay that carries a channel. Relay-to-relay traffic is about its inverse.
const VIEWERS_PER_CARRIER: usize = 100;
/// Fewest viewers that are worth a stream to a relay outside the swarm.
pub(super) const MIN_CARRIER_VIEWER_COUNT: usize = 6;
/// Share of the capacity up to which new viewers are admitted.
pub(super) const NEW_VIEWER_PERCENT: u64 = 97;
/// The least such share for a viewer that asks five relays at once, and loses little by a referral.
const UNREFERRED_VIEWER_PERCENT: u64 = 90;
/// The same for a viewer that has no source: a standby, or one that insists after a referral.
const FAILOVER_PERCENT: u64 = 99;
/// The same for a channel's first viewer, while the relay's peers are full too.
const LONE_VIEWER_PERCENT: u64 = 85;
/// The same while the relay's repair budget is spent. Below it, faulty upstreams are the likelier
/// cause than congestion, and the viewer may know no other honest relay.
const IDLE_PERCENT: u64 = 30;
/// The same for relays, each of which stands for many viewers. Their parts go first at a peak.
const RELAY_PERCENT: u64 = 103;
/// Share of the capacity that one channel's children beyond tier 1 would take if all asked for
/// parts. Half as many are pushed to.
const CHILD_PERCENT: u64 = 50;
/// The same on a home, whose queue delays the whole audience.
const HOME_CHILD_PERCENT: u64 = 12;
/// Children that even the smallest relay admits, if it has the capacity.
const MIN_CHILD_LIMIT: usize = 10;
/// Share of its capacity that a home gives to the viewers of one channel. In a surge it is a third of
/// that, which keeps room for the new tier 1 and for the earlier viewers' failovers.
const HOME_VIEWER_PERCENT: u64 = 40;

/// What a new feed costs before its viewers can be regrouped: a few seconds of headers and parts.
const FEED_OPERATION_COUNT: u64 = 100;

/// Returns how many ranks should carry a channel of which one relay sees `viewer_count` viewers.
/// The first of them is no evidence: without it the relay would not consider the channel.
pub(super) fn compute_swarm_width(viewer_count: usize, relay_count: usize) -> usize {
    let audience = viewer_count.saturating_sub(1) * relay_count / SUBSCRIPTIONS_PER_VIEWER;
    convert_audience(audience).min(relay_count.max(HOME_COUNT))
}

/// Converts a number of viewers to the ranks that should serve them.
fn convert_audience(audience: usize) -> usize {
    HOME_COUNT
        + audience
            .saturating_sub(HOME_AUDIENCE)
            .div_ceil(VIEWERS_PER_CARRIER)
}

impl Channel {
    pub fn handle_subscribe(
        &mut self,
        context: &mut Context,
        peer: Peer,
        subscription: Subscription,
    ) {
        let (now, channel, mode) = (context.now.instant, self.id, subscription.mode);
        let role = match peer.relay {
            None => Role::Viewer,
            Some(_) if subscription.is_insisting => Role::Child,
            Some(_) => Role::Passive,
        };
        let previous = self.subscribers.get(peer.connection);
        let is_sampled = previous.map_or(
            role == Role::Viewer && !subscription.is_insisting,
            |previous| previous.is_sampled,
        );
        let subscriber = Subscriber {
            start: match subscription.start {
                Start::Position(position) => position,
                Start::Keyframe => Default::default(),
            },
            role,
            mode,
            is_sampled,
            is_browser: subscription.is_browser,
        };
        if previous.is_none() {
            context.send_channel_records(peer.connection, channel);
            self.subscribers.insert(
                now,
                peer.connection,
                Subscriber {
                    mode: SubscriptionMode::Control,
                    ..subscriber
                },
            );
        }
        let previous_mode = previous.map_or(SubscriptionMode::Control, |previous| previous.mode);
        if mode > previous_mode
            && let Err(reason) = self.check_admission(context, peer, subscription, previous_mode)
        {
            return self.refer_subscriber(context, peer, reason, subscription.is_browser);
        }
        self.subscribers.insert(now, peer.connection, subscriber);
        let is_root = |feed: &Feed| feed.has_publisher() || self.placement.is_home();
        let feed = self
            .feed
            .as_deref()
            .filter(|feed| role != Role::Passive || is_root(feed));
        let fetching = feed.filter(|feed| feed.fetching_since.is_some());
        let head = fetching
            .and_then(|feed| feed.window.latest())
            .map(|latest| latest.to_signed());
        // A relay would take the head of an offline channel for an offer of its parts.
        let head = head.or_else(|| {
            context
                .get_stored_head(channel)
                .filter(|_| role == Role::Viewer)
        });
        let offered = feed.and_then(|feed| feed.offered_head());
        let offered = offered.filter(|offered| {
            subscriber.receives_media()
                && head
                    .as_ref()
                    .is_none_or(|head| head.position < offered.position)
        });
        context.outbox.send_control(
            peer.connection,
            LiveMessage::Subscribed {
                channel,
                mode,
                head,
                oldest_sequence: None,
            },
        );
        if let Some(offered) = offered {
            context
                .outbox
                .send_control(peer.connection, LiveMessage::Header(offered.to_signed()));
        }
        if mode == SubscriptionMode::Control || role == Role::Passive && self.feed.is_none() {
            return;
        }
        let is_joining = role == Role::Viewer
            && self.feed.is_none()
            && (previous.is_none() && !subscription.is_insisting);
        let mut carrier = self.start_carrying(context);
        // A relay that joins the swarm by its own estimate is about to become a source.
        if is_joining {
            carrier.fetch_payloads(None);
        }
        if carrier.feed.upstreams.is_empty() {
            carrier.attach_upstreams();
        }
        if mode == SubscriptionMode::Push {
            carrier.send_backlog(peer, subscription.start);
        }
    }

    fn check_admission(
        &mut self,
        context: &mut Context,
        peer: Peer,
        subscription: Subscription,
        previous_mode: SubscriptionMode,
    ) -> Result<(), ReferralReason> {
        if context.is_draining {
            return Err(ReferralReason::Full);
        }
        if peer.relay.is_some()
            && !subscription.is_insisting
            && subscription.mode == SubscriptionMode::Headers
        {
            return Ok(());
        }
        let is_new_viewer = peer.relay.is_none() && previous_mode == SubscriptionMode::Control;
        let is_established = !self.subscribers.has_shrunk()
            && self.subscribers.group_size(Group::PushViewers) >= MIN_CARRIER_VIEWER_COUNT;
        if is_new_viewer
            && !subscription.is_insisting
            && !is_established
            && !self.is_in_swarm(context)
        {
            return Err(ReferralReason::NotCarried);
        }
        self.placement.update(&context.control, self.id, HOME_COUNT);
        let roster = context.control.records().roster();
        let rate = get_rate(self.feed.as_deref());
        let is_expected = self
            .feed
            .as_ref()
            .is_some_and(|feed| feed.expected_viewers.is_some());
        let has_capacity = match peer.relay {
            // Saving depends on the links between homes.
            Some(relay) if self.placement.is_within(roster, relay, HOME_COUNT) => true,
            Some(relay) => {
                context.load.has_lasting_room(rate, RELAY_PERCENT)
                    && (self
                        .placement
                        .is_within(roster, relay, get_tier_ranks(1).end)
                        || self.has_room_for_child(context, subscription.mode, previous_mode))
            }
            // Each viewer of an announced raid frees as much as it takes.
            None if subscription.is_insisting && is_expected => {
                context.load.has_room(rate, RELAY_PERCENT)
            }
            None if is_new_viewer => {
                self.has_room_for_viewer(context, peer, subscription.is_insisting)
            }
            None => self.has_room_for_failover(context, peer),
        };
        let is_admitted = has_capacity && self.try_start_feed(context, true);
        is_admitted.then_some(()).ok_or(ReferralReason::Full)
    }

    /// Stalled viewers and publishers ask every relay that they know. If each started a feed, an
    /// outage would end with every relay carrying every channel.
    pub fn try_start_feed(&mut self, context: &mut Context, is_for_subscriber: bool) -> bool {
        if self
            .feed
            .as_deref()
            .is_some_and(|feed| feed.is_attached() || !feed.publishers.is_empty())
        {
            return true;
        }
        self.placement.update(&context.control, self.id, HOME_COUNT);
        let now = context.now.instant;
        context.load.has_room_for_channel(
            self.placement.is_home(),
            self.placement.is_home() && self.subscribers.len() > 1
                || is_for_subscriber && !self.placement.is_home(),
        ) && (self.placement.is_home()
            || context
                .budgets
                .try_acquire(now, WorkClass::Join, FEED_OPERATION_COUNT))
    }

    fn has_room_for_viewer(&self, context: &Context, peer: Peer, is_insisting: bool) -> bool {
        let (now, load) = (context.now.instant, &context.load);
        let rate = get_rate(self.feed.as_deref());
        let home_percent = if self.subscribers.is_surging() {
            HOME_VIEWER_PERCENT / 3
        } else {
            HOME_VIEWER_PERCENT
        };
        let is_reserved = self.placement.is_home()
            && context.control.records().roster().len() >= get_tier_ranks(1).end
            && rate * self.subscribers.group_size(Group::PushViewers) as u64
                >= load.get_capacity_share(home_percent);
        // A viewer for which the channel must first be fetched costs the network two streams.
        let is_lone = self
            .feed
            .as_ref()
            .is_none_or(|feed| feed.fetching_since.is_none());
        let is_congested = context.repair_budget.is_spent(now)
            && !load.has_lasting_room(rate, IDLE_PERCENT)
            || context.peer_loads.is_network_overloaded(now)
                && !load.has_room(rate, LONE_VIEWER_PERCENT);
        if is_reserved || is_lone && is_congested {
            return false;
        }
        if is_insisting && self.is_sampled(peer) {
            return self.has_room_for_failover(context, peer);
        }
        let percent = if is_insisting || self.placement.is_home() {
            NEW_VIEWER_PERCENT
        } else {
            UNREFERRED_VIEWER_PERCENT.max(context.peer_loads.get_shed_percent())
        };
        // On a small relay a few percent are less than one stream.
        load.has_room(rate + load.get_reserve() / 3, percent)
    }

    /// A viewer's own five relays are its last resort, so they make room for it while the backlogs
    /// of a mass failover fill the others. So does a relay that has admitted its first request.
    pub fn has_room_for_failover(&self, context: &Context, peer: Peer) -> bool {
        let rate = get_rate(self.feed.as_deref());
        let is_admitted = self
            .feed
            .as_ref()
            .is_some_and(|feed| feed.requesters.contains_key(&peer.connection));
        if (is_admitted || self.is_sampled(peer))
            && !context
                .peer_loads
                .is_network_overloaded(context.now.instant)
        {
            context.load.has_lasting_room(rate, FAILOVER_PERCENT)
        } else {
            context.load.has_room(rate, FAILOVER_PERCENT)
        }
    }

    fn is_sampled(&self, peer: Peer) -> bool {
        self.subscribers
            .get(peer.connection)
            .is_some_and(|subscriber| subscriber.is_sampled)
    }

    /// Bounds the fan-out, whatever the children estimate the audience to be.
    fn has_room_for_child(
        &self,
        context: &Context,
        mode: SubscriptionMode,
        previous_mode: SubscriptionMode,
    ) -> bool {
        let fits_within = |count: usize, percent| {
            count < MIN_CHILD_LIMIT
                || get_rate(self.feed.as_deref()) * (count as u64)
                    < context.load.get_capacity_share(percent)
        };
        let push_count = self.subscribers.group_size(Group::PushRelays);
        let count = push_count + self.subscribers.group_size(Group::StandbyRelays);
        let percent = if self.placement.is_home() {
            HOME_CHILD_PERCENT
        } else {
            CHILD_PERCENT
        };
        (previous_mode > SubscriptionMode::Control || fits_within(count, percent))
            && (mode < SubscriptionMode::Push || fits_within(push_count, CHILD_PERCENT / 2))
    }

    /// Returns whether the audience calls for this relay to carry the channel.
    pub fn is_in_swarm(&mut self, context: &Context) -> bool {
        let feed = self.feed.as_deref();
        if feed.is_some_and(|feed| feed.has_publisher() || feed.expected_viewers.is_some()) {
            return true;
        }
        let width = self.estimate_width(context);
        self.placement.update(&context.control, self.id, width);
        let width = width
            * self
                .placement
                .compute_reach(context.control.advertisement(), width);
        self.placement.update(&context.control, self.id, width);
        self.placement.own_rank() < width
    }

    /// Returns how many ranks should carry the channel.
    pub fn estimate_width(&mut self, context: &Context) -> usize {
        let width = compute_swarm_width(
            self.subscribers.project_viewer_count(context.now.instant),
            context.control.records().roster().len(),
        );
        // In a large network, a home's own viewers say more than its sample.
        let viewer_count = self.subscribers.group_size(Group::PushViewers);
        width.max(convert_audience(
            viewer_count * HOME_COUNT * usize::from(self.placement.is_home()),
        ))
    }
}
