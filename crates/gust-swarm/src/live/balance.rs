//! Moves viewers between relays while they keep playing: off a relay that is busier than its
//! peers, and off a relay that fetches a channel for too few of them.
//!
//! A refusal costs a viewer three round trips without media, and a move costs it nothing. Relays
//! therefore admit viewers until they are full, and restore their headroom afterwards.

use std::cmp::Reverse;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, RelayId};
use gust_wire::{ConnectionId, Instant, LiveMessage, SubscriptionMode};
use rustc_hash::FxHashMap;

use super::Live;
use super::admission::{MIN_CARRIER_VIEWER_COUNT, NEW_VIEWER_PERCENT};
use super::channel::Channel;
use super::feed::{Carrier, Feed};
use super::load::{HEADER_BYTES_PER_SECOND, get_rate};
use super::placement::{Placement, get_tier_ranks};
use super::referral::remove_weighted;
use super::subscribers::{Group, Role, Subscribers};
use crate::relay::Context;

/// Period of load shedding. Most viewers have moved within two periods.
const SHED_INTERVAL: Duration = Duration::from_secs(1);
/// Largest share of the egress that is shed in one period. A share of the capacity could be the whole
/// audience of a CPU-bound relay, and each move costs a handshake.
const MAX_SHED_PERCENT: u64 = 8;
/// Most viewers sent to one peer in one period, for the same reason.
const MAX_BATCH_SIZE: usize = 40;
/// A home sheds one channel's viewers beyond this share of its capacity whatever its load, since
/// referrers that underestimate the audience keep sending more.
const HOME_SHARE_PERCENT: u64 = 22;
/// Channels examined in one period, those with most egress first.
const MAX_SHED_CHANNEL_COUNT: usize = 24;
/// A peer is sent its spare capacity divided by this, since other relays shed to it too.
const SPARE_DIVISOR: u64 = 3;
/// Fewest viewers for which a peer is made to fetch another channel.
const MIN_BATCH_SIZE: usize = 2 * MIN_CARRIER_VIEWER_COUNT;
/// Relays that a feed remembers having shed viewers to.
const MAX_OVERFLOW_COUNT: usize = 4;
/// Period of the check for too few viewers.
const REGROUP_INTERVAL: Duration = Duration::from_millis(1500);
/// After its audience has shrunk, a channel is given up below this many viewers.
const MIN_SHRUNK_VIEWER_COUNT: usize = 15;
/// A viewer is advised at most this often, since it may be unable to reach the other relay.
const ADVICE_INTERVAL: Duration = Duration::from_millis(4200);

/// When the relay last shed load, and how many bytes a second.
#[derive(Debug, Default)]
pub(super) struct Shedding {
    shed_at: Instant,
    rate: u64,
}

/// The advice that one feed has given.
#[derive(Debug)]
pub(super) struct Advice {
    regrouped_at: Instant,
    advised_at: FxHashMap<ConnectionId, Instant>,
    /// Relays that fetch the channel because viewers were shed to them, the newest last.
    pub overflow: Vec<RelayId>,
}

impl Advice {
    pub fn new(now: Instant) -> Self {
        Self {
            regrouped_at: now,
            advised_at: FxHashMap::default(),
            overflow: Vec::new(),
        }
    }
}

impl Live {
    /// Advises viewers to move until the load is close to that of the relay's peers.
    pub(super) fn shed_load(&mut self, context: &mut Context) {
        let now = context.now.instant;
        if now - self.shedding.shed_at < SHED_INTERVAL {
            return;
        }
        context.peer_loads.update_level(now);
        let limit = context.load.total.bytes_per_second * MAX_SHED_PERCENT / 100;
        let excess = context
            .load
            .compute_excess(context.peer_loads.get_shed_percent())
            .saturating_sub(self.shedding.rate / 2)
            .min(limit);
        let mut rate = 0;
        for (id, surplus) in self.find_largest_channels(context) {
            let excess = excess.saturating_sub(rate).max(surplus.min(limit));
            if excess > 0 {
                rate += self
                    .update_carrier(context, id, |carrier| carrier.shed_viewers(excess))
                    .unwrap_or(0);
            }
        }
        self.shedding = Shedding { shed_at: now, rate };
    }

    /// Returns each channel with its surplus. A large channel has most other carriers, and its peaks
    /// need most headroom.
    fn find_largest_channels(&self, context: &Context) -> Vec<(ChannelId, u64)> {
        let mut channels: Vec<_> = self
            .channels
            .values()
            .filter(|channel| channel.subscribers.group_size(Group::PushViewers) > 0)
            .map(|channel| {
                (
                    Reverse(channel.measure_usage().bytes_per_second),
                    channel.id,
                )
            })
            .collect();
        channels.sort_unstable();
        channels.truncate(MAX_SHED_CHANNEL_COUNT);
        channels
            .into_iter()
            .map(|(_, id)| {
                let Channel {
                    subscribers,
                    placement,
                    feed,
                    ..
                } = &self.channels[&id];
                (
                    id,
                    compute_home_surplus(context, placement, subscribers, feed.as_deref()),
                )
            })
            .collect()
    }
}

impl Channel {
    /// Hands the few viewers of a relay outside the swarm to an upstream, which saves a stream.
    pub fn regroup_viewers(&mut self, context: &mut Context) {
        let now = context.now.instant;
        let Some(feed) = self
            .feed
            .as_mut()
            .filter(|feed| now - feed.advice.regrouped_at >= REGROUP_INTERVAL)
        else {
            return;
        };
        feed.advice.regrouped_at = now;
        feed.advice
            .advised_at
            .retain(|_, advised_at| now - *advised_at < ADVICE_INTERVAL);
        let min_count = if self.subscribers.has_shrunk() {
            MIN_SHRUNK_VIEWER_COUNT
        } else {
            MIN_CARRIER_VIEWER_COUNT
        };
        if self.subscribers.group_size(Group::PushViewers) >= min_count
            || self.subscribers.group_size(Group::PushRelays) > 0
            || self.is_in_swarm(context)
        {
            return;
        }
        let mut carrier = self.start_carrying(context);
        if let Some(relay) = carrier.draw_carriers(1).pop() {
            carrier.advise_viewers(&relay, SubscriptionMode::Headers, usize::MAX);
        }
    }
}

impl Carrier<'_> {
    /// Advises viewers that take up to `excess` bytes a second, and returns what they take.
    fn shed_viewers(&mut self, excess: u64) -> u64 {
        let rate = get_rate(Some(self.feed)) + HEADER_BYTES_PER_SECOND;
        let count =
            (excess.div_ceil(rate) as usize).min(self.subscribers.group_size(Group::PushViewers));
        let shed_percent = self.context.peer_loads.get_shed_percent();
        let percent = if self.has_home_surplus() {
            shed_percent
        } else {
            self.context.load.compute_target_percent(shed_percent)
        };
        let mut carriers = self.find_carriers(percent);
        carriers.sort_unstable_by_key(|(spare, relay)| (Reverse(*spare), relay.id()));
        let mut advised_count = 0;
        for (spare, relay) in carriers {
            let limit = (count - advised_count)
                .min((spare / SPARE_DIVISOR / rate) as usize)
                .min(MAX_BATCH_SIZE);
            advised_count += self.advise_viewers(&relay, SubscriptionMode::Push, limit);
        }
        // A small excess is rounded up to a batch that is worth another stream.
        let batch_size = (count - advised_count).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE);
        if advised_count * 2 < count
            && batch_size + advised_count <= self.subscribers.group_size(Group::PushViewers)
            && let Some(relay) = self.add_overflow_relay(percent, rate * batch_size as u64 * 3 / 2)
        {
            advised_count += self.advise_viewers(&relay, SubscriptionMode::Push, batch_size);
        }
        rate * advised_count as u64
    }

    /// Draws up to `count` known carriers that admit viewers, by spare capacity and proximity.
    pub fn draw_carriers(&mut self, count: usize) -> Vec<Advertisement> {
        let mut carriers = self.find_carriers(NEW_VIEWER_PERCENT);
        for (weight, relay) in &mut carriers {
            *weight *= self.context.links.weigh_proximity(relay);
        }
        std::iter::from_fn(|| remove_weighted(&mut self.context.rng, &mut carriers))
            .take(count)
            .collect()
    }

    /// Returns the relays that are known first-hand to deliver this channel's parts, each with the
    /// bytes a second that it can take before its load reaches `percent`.
    fn find_carriers(&self, percent: u64) -> Vec<(u64, Advertisement)> {
        let roster = self.context.control.records().roster();
        // The other homes then have a surplus too.
        let has_surplus = self.has_home_surplus();
        let upstreams = self.feed.upstreams.iter().filter(|upstream| {
            !has_surplus
                && upstream.is_prompt(self.now)
                && (self.feed.source.connection == Some(upstream.connection)
                    || self.get_homes().any(|home| *home == upstream.relay))
        });
        let overflow = self.feed.advice.overflow.iter();
        upstreams
            .map(|upstream| &upstream.relay)
            .chain(overflow.filter_map(|&id| roster.get(id)))
            .filter_map(|relay| {
                let spare =
                    self.context
                        .peer_loads
                        .estimate_spare(self.now, relay.id(), percent)?;
                (spare >= get_rate(Some(self.feed))).then(|| (spare, relay.clone()))
            })
            .collect()
    }

    pub fn has_home_surplus(&self) -> bool {
        compute_home_surplus(
            self.context,
            self.placement,
            self.subscribers,
            Some(self.feed),
        ) > 0
    }

    /// Chooses a peer that can take `min_spare` bytes a second before its load reaches `percent`.
    pub fn add_overflow_relay(&mut self, percent: u64, min_spare: u64) -> Option<Advertisement> {
        let mut peers: Vec<_> = self
            .context
            .peer_loads
            .weigh_peers(self.now, percent, min_spare)
            .filter(|(_, id)| !self.feed.advice.overflow.contains(id))
            .collect();
        let id = remove_weighted(&mut self.context.rng, &mut peers)?;
        let overflow = &mut self.feed.advice.overflow;
        if overflow.len() == MAX_OVERFLOW_COUNT {
            overflow.remove(0);
        }
        overflow.push(id);
        self.context.control.records().roster().get(id).cloned()
    }

    /// Advises up to `limit` viewers in `min_mode` or above to move to `relay`, and returns how many.
    fn advise_viewers(
        &mut self,
        relay: &Advertisement,
        min_mode: SubscriptionMode,
        limit: usize,
    ) -> usize {
        let advised_at = &mut self.feed.advice.advised_at;
        let viewers = self.subscribers.iter().filter(|(connection, subscriber)| {
            subscriber.role == Role::Viewer
                && subscriber.mode >= min_mode
                && (!subscriber.is_browser || relay.browser_url.is_some())
                && !advised_at.contains_key(connection)
        });
        let connections: Vec<_> = viewers
            .map(|(connection, _)| connection)
            .take(limit)
            .collect();
        for &connection in &connections {
            advised_at.insert(connection, self.now);
            self.context.outbox.send_control(
                connection,
                LiveMessage::Regroup {
                    channel: self.channel,
                    relays: vec![relay.clone()],
                },
            );
        }
        self.context.stats.regroups_total += connections.len() as u64;
        connections.len()
    }
}

/// Returns the bytes a second that a home gives to the channel's viewers beyond its share. In a
/// network without a full tier 1 there is no such limit.
fn compute_home_surplus(
    context: &Context,
    placement: &Placement,
    subscribers: &Subscribers,
    feed: Option<&Feed>,
) -> u64 {
    if !placement.is_home() || context.control.records().roster().len() < get_tier_ranks(1).end {
        return 0;
    }
    (get_rate(feed) * subscribers.group_size(Group::PushViewers) as u64)
        .saturating_sub(context.load.get_capacity_share(HOME_SHARE_PERCENT))
}
