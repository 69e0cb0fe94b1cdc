//! Advises playing viewers: to leave a relay that is busier than its peers or that fetches a channel
//! for too few of them, and to lower their quality when no relay has room.
//!
//! A refusal costs a viewer three round trips without media, and a move costs it nothing. Relays
//! therefore admit viewers until they are full, and restore their headroom afterwards.

use std::cmp::Reverse;
use std::time::Duration;

use gust_log::{Advertisement, RelayId, RenditionSet};
use gust_wire::{ConnectionId, Instant, LiveMessage, SubscriptionMode};
use rustc_hash::FxHashMap;

use super::admission::{
    HOME_VIEWER_PERCENT, MIN_CARRIER_VIEWER_COUNT, compute_home_surplus, get_rates, is_in_swarm,
};
use super::feed::Feed;
use super::load::{HEADER_BYTES_PER_SECOND, NEW_VIEWER_PERCENT};
use super::referral::{REFERRAL_SIZE, remove_weighted};
use super::scope::Scope;
use super::subscribers::{Group, Role, Subscriber};

/// Most viewers sent to one peer in one period, since each move costs it a handshake.
const MAX_BATCH_SIZE: usize = 40;
/// Relays that a channel remembers having shed viewers to.
const MAX_OVERFLOW_COUNT: usize = 4;
/// A viewer is advised at most this often, since it may be unable to follow the advice. A relay checks
/// three times as often whether it has too few viewers.
const ADVICE_INTERVAL: Duration = Duration::from_millis(4200);
/// After its audience has shrunk, a channel is given up below this many viewers.
const MIN_SHRUNK_VIEWER_COUNT: usize = 15;

/// The advice that a relay has given on one channel.
#[derive(Debug, Default)]
pub(super) struct Balancer {
    regrouped_at: Instant,
    advised_at: FxHashMap<ConnectionId, Instant>,
    /// Relays that fetch the channel because viewers were shed to them, the newest last.
    overflow: Vec<RelayId>,
}

impl Balancer {
    /// Hands the few viewers of a relay outside the swarm to an upstream, which saves a stream.
    pub fn regroup_viewers(&mut self, scope: &mut Scope, feed: &Feed) {
        let now = scope.now;
        if now - self.regrouped_at.max(feed.created_at()) < ADVICE_INTERVAL / 3 {
            return;
        }
        self.regrouped_at = now;
        self.advised_at
            .retain(|_, advised_at| now - *advised_at < ADVICE_INTERVAL);
        let min_count = if scope.subscribers.has_shrunk() {
            MIN_SHRUNK_VIEWER_COUNT
        } else {
            MIN_CARRIER_VIEWER_COUNT
        };
        if scope.subscribers.group_size(Group::PushViewers) < min_count
            && scope.subscribers.group_size(Group::PushRelays) == 0
            && !is_in_swarm(scope, Some(feed))
        {
            let relays = self.draw_carriers(scope, Some(feed), REFERRAL_SIZE);
            self.advise_move(scope, &relays, SubscriptionMode::Headers, usize::MAX);
        }
    }

    /// Advises viewers that take up to `excess` bytes a second to move, and returns what they take.
    /// A home also sheds up to `limit` of its surplus, since referrers that underestimate the
    /// audience keep sending more.
    pub fn shed_viewers(&mut self, scope: &mut Scope, feed: &Feed, excess: u64, limit: u64) -> u64 {
        let surplus = get_surplus(scope, Some(feed));
        let (rate, viewer_count) = (
            get_mean_rate(scope, Some(feed)),
            scope.subscribers.group_size(Group::PushViewers),
        );
        let count = (excess.max(surplus.min(limit)).div_ceil(rate) as usize).min(viewer_count);
        if count == 0 {
            return 0;
        }
        let shed_percent = scope.peer_loads.get_shed_percent();
        let percent = if surplus > 0 {
            shed_percent
        } else {
            scope.load.compute_target_percent(shed_percent)
        };
        let mut carriers = self.find_carriers(scope, Some(feed), percent);
        carriers.sort_unstable_by_key(|(spare, relay)| (Reverse(*spare), relay.id()));
        let mut advised_count = 0;
        for (spare, relay) in carriers {
            // Other relays shed to the same peer.
            let limit = count
                .saturating_sub(advised_count)
                .min((spare / 3 / rate) as usize)
                .min(MAX_BATCH_SIZE);
            advised_count += self.advise_move(scope, &[relay], SubscriptionMode::Push, limit);
        }
        // A small excess is rounded up to a batch that is worth another stream.
        let batch_size = count
            .saturating_sub(advised_count)
            .clamp(2 * MIN_CARRIER_VIEWER_COUNT, MAX_BATCH_SIZE);
        if advised_count * 2 < count
            && batch_size + advised_count <= viewer_count
            && let Some(relay) =
                self.add_overflow_relay(scope, percent, rate * batch_size as u64 * 3 / 2)
        {
            advised_count += self.advise_move(scope, &[relay], SubscriptionMode::Push, batch_size);
        }
        rate * advised_count as u64
    }

    /// Advises viewers of `renditions` to step down until that frees `excess` bytes a second, and
    /// returns what it frees.
    pub fn lower_quality(
        &mut self,
        scope: &mut Scope,
        feed: &Feed,
        renditions: RenditionSet,
        excess: u64,
    ) -> u64 {
        let Some(index) = feed.rates().find_lower_index(renditions) else {
            return 0;
        };
        let saving = feed
            .rates()
            .get_rate(renditions)
            .saturating_sub(feed.rates().get_rate(RenditionSet::from_index(index)))
            .max(1);
        let message = LiveMessage::LimitRenditions {
            channel: scope.channel,
            first_index: index as u8,
        };
        let is_eligible = |subscriber: Subscriber| {
            subscriber.mode == SubscriptionMode::Push && subscriber.renditions == renditions
        };
        saving
            * self.advise_viewers(
                scope,
                &message,
                excess.div_ceil(saving) as usize,
                is_eligible,
            ) as u64
    }

    /// Returns carriers with room, for a full relay's referral. If there is none, a peer becomes one.
    pub fn choose_alternatives(
        &mut self,
        scope: &mut Scope,
        feed: Option<&Feed>,
    ) -> Vec<Advertisement> {
        let carriers = self.draw_carriers(scope, feed, REFERRAL_SIZE);
        if !carriers.is_empty() {
            return carriers;
        }
        let min_spare = get_mean_rate(scope, feed) * MIN_CARRIER_VIEWER_COUNT as u64;
        Vec::from_iter(self.add_overflow_relay(scope, NEW_VIEWER_PERCENT, min_spare))
    }

    /// Draws up to `count` known carriers that admit viewers, by spare capacity and proximity.
    fn draw_carriers(
        &self,
        scope: &mut Scope,
        feed: Option<&Feed>,
        count: usize,
    ) -> Vec<Advertisement> {
        let mut carriers = self.find_carriers(scope, feed, NEW_VIEWER_PERCENT);
        for (weight, relay) in &mut carriers {
            *weight *= scope.context.links.weigh_proximity(relay);
        }
        std::iter::from_fn(|| remove_weighted(&mut scope.context.rng, &mut carriers))
            .take(count)
            .collect()
    }

    /// Returns the relays that are known first-hand to deliver this channel's parts, each with the
    /// bytes a second that it can take before its load reaches `percent`.
    fn find_carriers(
        &self,
        scope: &Scope,
        feed: Option<&Feed>,
        percent: u64,
    ) -> Vec<(u64, Advertisement)> {
        // If this home has a surplus, so have the others.
        let upstreams = feed
            .filter(|_| get_surplus(scope, feed) == 0)
            .into_iter()
            .flat_map(|feed| feed.iter_carriers(scope));
        let overflow = self
            .overflow
            .iter()
            .filter_map(|&id| scope.roster().get(id));
        let rate = get_mean_rate(scope, feed);
        let carriers = upstreams.chain(overflow).filter_map(|relay| {
            let spare = scope
                .peer_loads
                .estimate_spare(scope.now, relay.id(), percent)?;
            (spare >= rate).then(|| (spare, relay.clone()))
        });
        carriers.collect()
    }

    /// Chooses a peer that can take `min_spare` bytes a second before its load reaches `percent`.
    fn add_overflow_relay(
        &mut self,
        scope: &mut Scope,
        percent: u64,
        min_spare: u64,
    ) -> Option<Advertisement> {
        let peers = scope.peer_loads.weigh_peers(scope.now, percent, min_spare);
        let mut peers = peers
            .filter(|(_, id)| !self.overflow.contains(id))
            .collect();
        let id = remove_weighted(&mut scope.context.rng, &mut peers)?;
        if self.overflow.len() == MAX_OVERFLOW_COUNT {
            self.overflow.remove(0);
        }
        self.overflow.push(id);
        scope.roster().get(id).cloned()
    }

    /// Advises up to `limit` viewers in `min_mode` or above to move to one of `relays`, and returns how many.
    fn advise_move(
        &mut self,
        scope: &mut Scope,
        relays: &[Advertisement],
        min_mode: SubscriptionMode,
        limit: usize,
    ) -> usize {
        let message = LiveMessage::Regroup {
            channel: scope.channel,
            relays: relays.to_vec(),
        };
        let is_eligible = |subscriber: Subscriber| {
            subscriber.mode >= min_mode
                && relays
                    .iter()
                    .any(|relay| subscriber.transport.can_reach(relay))
        };
        let count = self.advise_viewers(scope, &message, limit, is_eligible);
        scope.context.stats.regroups_total += count as u64;
        count
    }

    fn advise_viewers(
        &mut self,
        scope: &mut Scope,
        message: &LiveMessage,
        limit: usize,
        is_eligible: impl Fn(Subscriber) -> bool,
    ) -> usize {
        let viewers = scope
            .subscribers
            .iter()
            .filter(|&(connection, subscriber)| {
                subscriber.role == Role::Viewer
                    && is_eligible(subscriber)
                    && !self.advised_at.contains_key(&connection)
            });
        let mut advised_count = 0;
        let connections: Vec<_> = viewers
            .map_while(|(connection, _)| {
                (advised_count < limit).then_some(())?;
                advised_count += connection.get_weight();
                Some(connection)
            })
            .collect();
        for connection in connections {
            self.advised_at.insert(connection, scope.now);
            scope.send_control(connection, message.clone());
        }
        advised_count
    }
}

fn get_surplus(scope: &Scope, feed: Option<&Feed>) -> u64 {
    compute_home_surplus(scope, feed, HOME_VIEWER_PERCENT * 55 / 100)
}

/// Returns the mean egress of the channel's pushed viewers.
fn get_mean_rate(scope: &Scope, feed: Option<&Feed>) -> u64 {
    let rates = get_rates(feed);
    let total = scope
        .subscribers
        .sum_rates(Group::PushViewers, |renditions| rates.get_rate(renditions));
    let mean = total.checked_div(scope.subscribers.group_size(Group::PushViewers) as u64);
    mean.unwrap_or(rates.get_rate(RenditionSet::ALL)) + HEADER_BYTES_PER_SECOND
}
