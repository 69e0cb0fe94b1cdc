//! Chooses the relays to which a viewer is sent.

use gust_log::{Advertisement, HOME_COUNT};
use gust_wire::{ConnectionId, LiveMessage, ReferralReason, SubscriptionMode};

use super::admission::{MIN_CARRIER_VIEWER_COUNT, NEW_VIEWER_PERCENT};
use super::channel::Channel;
use super::load::get_rate;
use super::placement::MAX_REACH;
use super::subscribers::{Peer, Role, Subscriber};
use crate::relay::Context;

/// Approximate size of each relay in a referral.
const ADVERTISEMENT_BYTES: u64 = 300;
/// Relays named in a referral.
const REFERRAL_SIZE: usize = 3;
/// The same from a full relay, whose viewer has already lost time.
const FULL_REFERRAL_SIZE: usize = 5;
/// With fewer eligible relays the swarm is widened.
const MIN_REFERRAL_SIZE: usize = 2;
/// Ranks after the homes that are also the next entries of the storage order.
const SUBSTITUTE_COUNT: usize = 2;
/// Most ranks that are examined in one draw.
const MAX_SAMPLE_SIZE: usize = 128;

impl Channel {
    /// Sends a referral, and leaves the subscription in `Control` mode.
    pub fn refer_subscriber(
        &mut self,
        context: &mut Context,
        peer: Peer,
        reason: ReferralReason,
        is_browser: bool,
    ) {
        self.refer_connection(
            context,
            peer.connection,
            peer.relay.is_none(),
            reason,
            is_browser,
        );
    }

    pub fn refer_connection(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        is_viewer: bool,
        reason: ReferralReason,
        is_browser: bool,
    ) {
        let role = if is_viewer {
            Role::Viewer
        } else {
            Role::Passive
        };
        let is_sampled = self
            .subscribers
            .get(connection)
            .is_some_and(|subscriber| subscriber.is_sampled);
        self.subscribers.insert(
            context.now.instant,
            connection,
            Subscriber {
                start: Default::default(),
                role,
                mode: SubscriptionMode::Control,
                is_sampled,
                is_browser,
            },
        );
        context.stats.referrals_total += u64::from(reason == ReferralReason::NotCarried);
        context.stats.refusals_total += u64::from(reason == ReferralReason::Full);
        let relays = if role == Role::Viewer && context.control.is_admitted(self.id) {
            self.choose_relays(context, reason, is_browser)
        } else {
            Vec::new()
        };
        context
            .load
            .record_backlog(relays.len() as u64 * ADVERTISEMENT_BYTES);
        context.outbox.send_control(
            connection,
            LiveMessage::Referral {
                channel: self.id,
                reason,
                relays,
                retry_after_ms: get_retry_after_ms(reason),
            },
        );
    }

    /// Names the relays that are known to deliver the channel, then relays drawn from its swarm.
    fn choose_relays(
        &mut self,
        context: &mut Context,
        reason: ReferralReason,
        is_browser: bool,
    ) -> Vec<Advertisement> {
        let relay_count = context.control.records().roster().len();
        let mut width = self.estimate_width(context);
        let (mut relays, mut size) = (Vec::new(), REFERRAL_SIZE);
        if reason == ReferralReason::Full {
            relays = self.choose_known_relays(context);
            let is_futile = context
                .peer_loads
                .is_network_overloaded(context.now.instant);
            size = if is_futile {
                relays.len().max(MIN_REFERRAL_SIZE)
            } else {
                FULL_REFERRAL_SIZE
            };
            relays.retain(|relay| !is_browser || relay.browser_url.is_some());
        }
        loop {
            self.draw_relays(context, width, is_browser, size, &mut relays);
            // A relay outside the swarm would have to fetch the channel for this one viewer.
            if relays.len() >= MIN_REFERRAL_SIZE || width >= relay_count {
                break;
            }
            width = width * 3 / 2;
        }
        // The publisher moves to the next ranks if every home fails.
        let rank = HOME_COUNT + context.rng.usize(..SUBSTITUTE_COUNT);
        let substitute = self
            .placement
            .get_relay(context.control.records().roster(), rank);
        relays.extend(
            substitute
                .filter(|relay| {
                    width == HOME_COUNT
                        && rank != self.placement.own_rank()
                        && !relays.contains(relay)
                        && (!is_browser || relay.browser_url.is_some())
                })
                .cloned(),
        );
        relays
    }

    /// Returns carriers with room. If there is none, a peer with room becomes one.
    fn choose_known_relays(&mut self, context: &mut Context) -> Vec<Advertisement> {
        let min_spare = get_rate(self.feed.as_deref()) * MIN_CARRIER_VIEWER_COUNT as u64;
        let Some(mut carrier) = self.get_carrier(context) else {
            let peers =
                context
                    .peer_loads
                    .weigh_peers(context.now.instant, NEW_VIEWER_PERCENT, min_spare);
            let peer = remove_weighted(&mut context.rng, &mut peers.collect());
            return Vec::from_iter(
                peer.and_then(|id| context.control.records().roster().get(id).cloned()),
            );
        };
        let carriers = carrier.draw_carriers(REFERRAL_SIZE);
        if carriers.is_empty() {
            return Vec::from_iter(carrier.add_overflow_relay(NEW_VIEWER_PERCENT, min_spare));
        }
        carriers
    }

    /// Fills `relays` up to `size` from a swarm of `width` ranks, in proportion to their capacity.
    fn draw_relays(
        &mut self,
        context: &mut Context,
        width: usize,
        is_browser: bool,
        size: usize,
        relays: &mut Vec<Advertisement>,
    ) {
        let Context {
            now,
            control,
            links,
            peer_loads,
            rng,
            ..
        } = context;
        let (roster, own_id) = (control.records().roster(), control.advertisement().id());
        let depth = if width > HOME_COUNT {
            width * MAX_REACH
        } else {
            width
        }
        .min(roster.len());
        self.placement.update(control, self.id, depth);
        let step = depth.div_ceil(MAX_SAMPLE_SIZE).max(1);
        let mut candidates: Vec<_> = (rng.usize(..step)..depth)
            .step_by(step)
            .filter_map(|rank| {
                let relay = self.placement.get_relay(roster, rank)?;
                let reach = (width * self.placement.compute_reach(relay, width)).min(roster.len());
                let is_eligible = rank < reach
                    && relay.id() != own_id
                    && !relays.contains(relay)
                    && (!is_browser || relay.browser_url.is_some())
                    && !links.is_suspected(relay.id())
                    && !self
                        .feed
                        .as_ref()
                        .is_some_and(|feed| feed.is_failing_upstream(now.instant, relay.id()));
                // A relay that is in more swarms takes less of each.
                is_eligible.then(|| {
                    (
                        self.placement.compute_viewer_capacity(relay)
                            * peer_loads.estimate_spare_percent(now.instant, relay)
                            * links.weigh_proximity(relay)
                            * width as u64
                            / reach as u64,
                        relay,
                    )
                })
            })
            .collect();
        let drawn = std::iter::from_fn(|| remove_weighted(rng, &mut candidates));
        relays.extend(drawn.take(size - relays.len()).cloned());
    }
}

/// Returns how long a refusal for `reason` is likely to hold.
pub(super) fn get_retry_after_ms(reason: ReferralReason) -> u16 {
    match reason {
        ReferralReason::NotCarried | ReferralReason::NotAdmitted => 0,
        ReferralReason::Unsynchronized => 250,
        ReferralReason::Full => 1000,
    }
}

/// Removes a random candidate, each with a probability in proportion to its weight.
pub(super) fn remove_weighted<T>(
    rng: &mut fastrand::Rng,
    candidates: &mut Vec<(u64, T)>,
) -> Option<T> {
    let total: u64 = candidates.iter().map(|&(weight, _)| weight).sum();
    let (point, mut sum) = (rng.u64(..total.max(1)), 0);
    let index = candidates.iter().position(|&(weight, _)| {
        sum += weight;
        point < sum
    })?;
    Some(candidates.swap_remove(index).1)
}
