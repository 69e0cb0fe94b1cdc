//! Decides which subscriptions and channels a relay takes.

use std::time::Duration;

use gust_log::{HOME_COUNT, RenditionSet};
use gust_wire::{ConnectionId, ReferralReason, Subscription, SubscriptionMode};

use super::feed::{Feed, Rates};
use super::load::NEW_VIEWER_PERCENT;
use super::placement::convert_audience;
use super::scope::Scope;
use super::subscribers::{Group, Peer};
use crate::WorkClass;

/// Fewest viewers that are worth a stream to a relay outside the swarm.
pub(super) const MIN_CARRIER_VIEWER_COUNT: usize = 6;
/// Subscribers of a channel above which a relay takes only its share of those that it introduces.
const CROWD_SIZE: usize = 50;
/// The least load up to which a viewer that asks five relays at once, and loses little by a
/// referral, is admitted. It is also the limit for a failover while demand is far above the capacity.
const UNREFERRED_VIEWER_PERCENT: u64 = 90;
/// The limit for a new viewer then.
const OVERLOAD_PERCENT: u64 = 86;
/// The load up to which a viewer that has no source is admitted: a standby, or one that insists.
const FAILOVER_PERCENT: u64 = 99;
/// The same for relays, each of which stands for many viewers. Their parts go first at a peak.
const RELAY_PERCENT: u64 = 103;
/// The same for a higher rendition, which leaves room for others to join at the lowest.
pub(super) const UPGRADE_PERCENT: u64 = 75;
/// Share of the capacity that one channel's children beyond tier 1 would take if all asked for
/// parts. Half as many are pushed to. A home, whose queue delays the whole audience, gives a quarter.
const CHILD_PERCENT: u64 = 50;
/// Children that even the smallest relay admits, if it has the capacity.
const MIN_CHILD_LIMIT: usize = 10;
/// Share of its capacity that a home gives to the viewers of one channel. In a surge it is a third of
/// that, which keeps room for the new tier 1 and for the earlier viewers' failovers.
pub(super) const HOME_VIEWER_PERCENT: u64 = 40;
/// The load up to which a relay outside the swarm serves a join.
const BRIDGE_PERCENT: u64 = 70;
/// A faster referral delivers before the viewer has finished its check for revocations.
const SLOW_REFERRAL_DELAY: Duration = Duration::from_millis(240);
/// No feed is started for a join while this many have yet to receive a header. Slow upstreams and a
/// mass arrival therefore lower the rate of new feeds.
const MAX_STARTING_FEED_COUNT: usize = 2;
/// What a new feed costs before its viewers can be regrouped: a few seconds of headers and parts.
const FEED_OPERATION_COUNT: u64 = 100;

pub(super) fn get_rates(feed: Option<&Feed>) -> &Rates {
    static ASSUMED: Rates = Rates::ASSUMED;
    feed.map_or(&ASSUMED, Feed::rates)
}

/// Checks a subscription that asks for more than `previous_mode`.
pub(super) fn check_subscription(
    scope: &mut Scope,
    feed: Option<&Feed>,
    peer: Peer,
    subscription: Subscription,
    previous_mode: SubscriptionMode,
) -> Result<(), ReferralReason> {
    let Subscription {
        mode, is_insisting, ..
    } = subscription;
    if scope.context.is_draining {
        return Err(ReferralReason::Full);
    }
    scope.rank_relays(HOME_COUNT);
    if peer.relay.is_some() && !is_insisting && mode == SubscriptionMode::Headers {
        return Ok(());
    }
    let is_new_viewer = peer.relay.is_none() && previous_mode == SubscriptionMode::Control;
    let is_established = !scope.subscribers.has_shrunk()
        && scope.subscribers.group_size(Group::PushViewers) >= MIN_CARRIER_VIEWER_COUNT;
    if is_new_viewer
        && !is_insisting
        && !is_established
        && !is_in_swarm(scope, feed)
        && !should_bridge_join(scope, feed, peer, subscription)
    {
        return Err(ReferralReason::NotCarried);
    }
    // A crowd from one link must not settle on the few relays that introduce it.
    let is_crowded = scope.subscribers.len() * peer.connection.get_weight() > CROWD_SIZE;
    if is_new_viewer && peer.is_surplus && !is_insisting && is_crowded {
        return Err(ReferralReason::NotCarried);
    }
    if feed.is_some_and(|feed| feed.is_refused(scope)) {
        return Err(ReferralReason::Full);
    }
    let rate = get_rate(scope, feed, peer);
    // A child displaces viewers, which in an overload find no other relay.
    let has_room_for_relay = match scope.load.is_demand_excessive() {
        true => scope.load.has_room(rate, NEW_VIEWER_PERCENT),
        false => scope.load.has_lasting_room(rate, RELAY_PERCENT),
    };
    let has_capacity = match peer.relay {
        // Saving depends on the links between homes. A full home feeds one, which feeds the next.
        Some(relay) if scope.is_home(relay) => {
            mode < SubscriptionMode::Push
                || !scope.subscribers.has_pushed_home()
                || scope.load.has_bandwidth(rate)
        }
        Some(relay) => {
            has_room_for_relay
                && (scope.is_within(relay, scope.tier_shape().get_ranks(1).end)
                    || has_room_for_child(scope, rate, mode, previous_mode))
        }
        // Each viewer of an announced raid frees as much as it takes.
        None if is_insisting && feed.is_some_and(Feed::is_expecting_viewers) => {
            scope.load.has_room(rate, RELAY_PERCENT)
        }
        None if is_new_viewer => has_room_for_viewer(scope, feed, peer, is_insisting),
        None => has_room_for_failover(scope, feed, peer),
    };
    let is_admitted = has_capacity && try_start_feed(scope, feed, true);
    is_admitted.then_some(()).ok_or(ReferralReason::Full)
}

/// Returns whether the relay carries the channel or may start to, for a publisher unless
/// `is_for_subscriber`. Stalled viewers and publishers ask every relay that they know. If each
/// started a feed, an outage would end with every relay carrying every channel.
pub(super) fn try_start_feed(
    scope: &mut Scope,
    feed: Option<&Feed>,
    is_for_subscriber: bool,
) -> bool {
    if feed.is_some_and(|feed| feed.is_attached() || feed.iter_publishers().next().is_some()) {
        return true;
    }
    scope.rank_relays(HOME_COUNT);
    if scope.placement.is_home() {
        // Once other homes have admitted a channel, its saves need this one.
        return scope
            .load
            .has_room_for_channel(true, scope.subscribers.len() > 1);
    }
    scope.load.has_room_for_channel(false, is_for_subscriber)
        && scope
            .context
            .budgets
            .try_acquire(scope.now, WorkClass::Join, FEED_OPERATION_COUNT)
}

/// Returns whether a relay outside the swarm serves a join until the viewer has moved to a carrier. That costs
/// a few seconds of a stream, so it takes spare capacity and a slow referral. See `journal/fast-joins.md`.
fn should_bridge_join(
    scope: &Scope,
    feed: Option<&Feed>,
    peer: Peer,
    subscription: Subscription,
) -> bool {
    let Some(round_trip_ms) = subscription.join_round_trip_ms else {
        return false;
    };
    let homes = scope.placement.get_relays(scope.roster(), 0..HOME_COUNT);
    let links = &scope.context.links;
    let home_round_trip = (homes.filter(|home| !links.is_suspected(home.id())))
        .filter_map(|home| links.estimate_round_trip(home))
        .min();
    // A dial and a subscription take three round trips, on a path that is longer by the distance to the carrier.
    let referral_delay =
        (Duration::from_millis(round_trip_ms.into()) + home_round_trip.unwrap_or_default()) * 3;
    let has_room_for_feed = feed.is_some_and(Feed::is_attached)
        || scope.load.total().starting_feed_count < MAX_STARTING_FEED_COUNT
            && scope.load.has_room_for_channel(false, false);
    (referral_delay >= SLOW_REFERRAL_DELAY || feed.is_some_and(Feed::is_fetching))
        && has_room_for_feed
        && (scope.load).has_room(get_rate(scope, feed, peer), BRIDGE_PERCENT)
        && u64::from(scope.context.budgets.cpu_percent()) < BRIDGE_PERCENT
        && !scope.context.budgets.is_recovering(scope.now)
}

/// A viewer's own five relays are its last resort, so they make room for it while the backlogs of a
/// mass failover fill the others. So does a relay that has admitted its first request.
pub(super) fn has_room_for_failover(scope: &Scope, feed: Option<&Feed>, peer: Peer) -> bool {
    let rate = get_rate(scope, feed, peer);
    let is_known =
        feed.is_some_and(|feed| feed.is_requester(peer.connection)) || is_sampled(scope, peer);
    if scope.load.is_demand_excessive() {
        scope.load.has_room(rate, UNREFERRED_VIEWER_PERCENT)
    } else if is_known && !scope.peer_loads.is_network_overloaded(scope.now) {
        scope.load.has_lasting_room(rate, FAILOVER_PERCENT)
    } else {
        scope.load.has_room(rate, FAILOVER_PERCENT)
    }
}

/// Returns whether the relay may fetch parts that `subscriber` does not download.
pub(super) fn can_prefetch(scope: &Scope, feed: &Feed, subscriber: ConnectionId) -> bool {
    scope.subscribers.receives_media(subscriber)
        && !scope.peer_loads.is_network_overloaded(scope.now)
        && (scope.load).has_room(feed.rates().get_rate(RenditionSet::ALL), UPGRADE_PERCENT)
}

/// Checks that a pushed viewer may change to `renditions`. The error is the highest quality that fits.
pub(super) fn check_selection(
    scope: &Scope,
    feed: Option<&Feed>,
    peer: Peer,
    renditions: RenditionSet,
) -> Result<(), usize> {
    let (rates, old_rate) = (get_rates(feed), get_rate(scope, feed, peer));
    let fits = |rate: u64| {
        let rate = rate * peer.connection.get_weight() as u64;
        rate <= old_rate
            || scope.load.has_room(rate - old_rate, UPGRADE_PERCENT)
                && scope.load.forecast_cpu_percent() < UPGRADE_PERCENT
    };
    let is_pushed = scope
        .subscribers
        .get(peer.connection)
        .is_some_and(|subscriber| subscriber.mode == SubscriptionMode::Push);
    if peer.relay.is_some() || !is_pushed || fits(rates.get_rate(renditions)) {
        return Ok(());
    }
    Err(rates.find_fitting_index(fits))
}

/// Returns whether the audience calls for this relay to carry the channel.
pub(super) fn is_in_swarm(scope: &mut Scope, feed: Option<&Feed>) -> bool {
    if feed.is_some_and(|feed| feed.has_publisher() || feed.is_expecting_viewers()) {
        return true;
    }
    let width = estimate_width(scope);
    scope.rank_relays(width);
    let width = width
        * scope
            .placement
            .compute_reach(scope.own_advertisement(), width);
    scope.rank_relays(width);
    scope.placement.own_rank() < width
}

/// Returns how many ranks should carry the channel.
pub(super) fn estimate_width(scope: &mut Scope) -> usize {
    scope.rank_relays(HOME_COUNT);
    let sample_size = scope.subscribers.project_viewer_count(scope.now);
    let width = (scope.placement).compute_swarm_width(&scope.context.control, sample_size);
    // In a large network, a home's own viewers say more than its sample.
    let viewer_count = scope.subscribers.group_size(Group::PushViewers);
    width.max(convert_audience(
        viewer_count * HOME_COUNT * usize::from(scope.placement.is_home()),
    ))
}

/// Returns the bytes a second by which a home's viewers of the channel exceed `percent` of its
/// capacity. In a network without a full tier 1 there is no such limit.
pub(super) fn compute_home_surplus(scope: &Scope, feed: Option<&Feed>, percent: u64) -> u64 {
    if !scope.placement.is_home() || scope.roster().len() < scope.tier_shape().get_ranks(1).end {
        return 0;
    }
    let rates = get_rates(feed);
    let rate = scope
        .subscribers
        .sum_rates(Group::PushViewers, |renditions| rates.get_rate(renditions));
    rate.saturating_sub(scope.load.get_capacity_share(percent))
}

fn has_room_for_viewer(scope: &Scope, feed: Option<&Feed>, peer: Peer, is_insisting: bool) -> bool {
    let home_percent = HOME_VIEWER_PERCENT / if scope.subscribers.is_surging() { 3 } else { 1 };
    if compute_home_surplus(scope, feed, home_percent) > 0 {
        return false;
    }
    // A viewer for which the channel must first be fetched costs the network two streams.
    let is_wasteful =
        !feed.is_some_and(Feed::is_fetching) && scope.peer_loads.is_network_overloaded(scope.now);
    let percent = if is_wasteful || scope.load.is_demand_excessive() {
        OVERLOAD_PERCENT
    } else if is_insisting && is_sampled(scope, peer) {
        return has_room_for_failover(scope, feed, peer);
    } else if is_insisting || scope.placement.is_home() {
        NEW_VIEWER_PERCENT
    } else {
        UNREFERRED_VIEWER_PERCENT.max(scope.peer_loads.get_shed_percent())
    };
    // On a small relay a few percent are less than one stream.
    scope.load.has_room(
        get_rate(scope, feed, peer) + scope.load.get_reserve() / 3,
        percent,
    )
}

/// Bounds the fan-out, whatever the children estimate the audience to be.
fn has_room_for_child(
    scope: &Scope,
    rate: u64,
    mode: SubscriptionMode,
    previous_mode: SubscriptionMode,
) -> bool {
    let fits_within = |count: usize, percent| {
        count < MIN_CHILD_LIMIT || rate * (count as u64) < scope.load.get_capacity_share(percent)
    };
    let push_count = scope.subscribers.group_size(Group::PushRelays);
    let count = push_count + scope.subscribers.group_size(Group::StandbyRelays);
    let percent = CHILD_PERCENT / if scope.placement.is_home() { 4 } else { 1 };
    (previous_mode > SubscriptionMode::Control || fits_within(count, percent))
        && (mode < SubscriptionMode::Push || fits_within(push_count, CHILD_PERCENT / 2))
}

/// Returns the egress to set aside for `peer`. The margin leaves the smallest relay room for one.
fn get_rate(scope: &Scope, feed: Option<&Feed>, peer: Peer) -> u64 {
    let rates = get_rates(feed);
    let rate = rates.get_rate(scope.subscribers.get_selection(peer.connection));
    let limit = rate.max(scope.load.get_capacity_share(50));
    (rates.compute_reservation(rate, scope.placement.is_home())).min(limit)
        + rate * (peer.connection.get_weight() as u64 - 1)
}

fn is_sampled(scope: &Scope, peer: Peer) -> bool {
    scope
        .subscribers
        .get(peer.connection)
        .is_some_and(|subscriber| subscriber.is_sampled)
}
