//! Chooses the relays to which a viewer is sent.

use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT};
use gust_wire::{LiveMessage, ReferralReason, SubscriptionMode};

use super::admission::{VIEWERS_PER_CARRIER, compute_swarm_width};
use super::channel::Channel;
use super::placement::MAX_REACH;
use super::subscribers::{Group, Peer, Role, Subscriber};
use crate::relay::Context;

/// Relays named in a referral. Each costs about 250 bytes.
const REFERRAL_SIZE: usize = 3;
/// Most ranks that are examined in one draw.
const MAX_SAMPLE_SIZE: usize = 128;
/// Period of the advice to regroup. A viewer moves its source and its standby one at a time.
const REGROUP_INTERVAL: Duration = Duration::from_secs(5);

impl Channel {
    /// Sends a referral, and leaves the subscription in `Control` mode.
    pub fn refer_subscriber(
        &mut self,
        context: &mut Context,
        peer: Peer,
        reason: ReferralReason,
        is_browser: bool,
    ) {
        let role = if peer.relay.is_some() {
            Role::Passive
        } else {
            Role::Viewer
        };
        let is_sampled = self
            .subscribers
            .get(peer.connection)
            .is_some_and(|subscriber| subscriber.is_sampled);
        self.subscribers.insert(
            context.now.instant,
            peer.connection,
            Subscriber {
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
        context.outbox.send_control(
            peer.connection,
            LiveMessage::Referral {
                channel: self.id,
                reason,
                relays,
            },
        );
    }

    /// Advises the few viewers that a shrunken audience has left here to move to lower ranks.
    pub fn regroup_viewers(&mut self, context: &mut Context) {
        let now = context.now.instant;
        let Some(feed) = self
            .feed
            .as_mut()
            .filter(|feed| now - feed.regrouped_at >= REGROUP_INTERVAL)
        else {
            return;
        };
        feed.regrouped_at = now;
        if !self.subscribers.has_shrunk()
            || self.subscribers.group_size(Group::PushViewers) >= VIEWERS_PER_CARRIER / 2
            || self.is_in_swarm(context)
        {
            return;
        }
        let viewers = self.subscribers.iter().filter(|(_, subscriber)| {
            subscriber.role == Role::Viewer && subscriber.receives_media()
        });
        for (connection, viewer) in viewers.collect::<Vec<_>>() {
            let relays = self.choose_relays(context, ReferralReason::NotCarried, viewer.is_browser);
            context.outbox.send_control(
                connection,
                LiveMessage::Regroup {
                    channel: self.id,
                    relays,
                },
            );
        }
    }

    /// Draws from the swarm, and widens it until enough relays are eligible.
    fn choose_relays(
        &mut self,
        context: &mut Context,
        reason: ReferralReason,
        is_browser: bool,
    ) -> Vec<Advertisement> {
        // The subscriber that is being referred is here whatever the audience, so it is no evidence.
        let viewer_count = self
            .subscribers
            .project_viewer_count(context.now.instant)
            .saturating_sub(1);
        let relay_count = context.control.records().roster().len();
        let mut width = compute_swarm_width(viewer_count, relay_count).max(HOME_COUNT);
        if reason == ReferralReason::Full {
            // A full relay shows that the swarm must be wider than its own rank.
            let own_rank = Some(self.placement.own_rank()).filter(|&rank| rank < relay_count);
            let reach = self
                .placement
                .compute_reach(context.control.advertisement());
            width = width.max(own_rank.unwrap_or(0) / reach) * 3 / 2;
        }
        loop {
            let relays = self.draw_relays(context, width, is_browser);
            if relays.len() == REFERRAL_SIZE || width >= relay_count {
                return relays;
            }
            width = width * 3 / 2;
        }
    }

    /// Draws eligible relays from a swarm of `width` ranks, in proportion to their capacity.
    fn draw_relays(
        &mut self,
        context: &mut Context,
        width: usize,
        is_browser: bool,
    ) -> Vec<Advertisement> {
        let Context {
            now,
            control,
            links,
            peer_loads,
            rng,
            ..
        } = context;
        let (roster, own_id) = (control.records().roster(), control.advertisement().id());
        let depth = (width * MAX_REACH).min(roster.len());
        self.placement.update(control, self.id, depth);
        let step = depth.div_ceil(MAX_SAMPLE_SIZE).max(1);
        let mut candidates: Vec<_> = (rng.usize(..step)..depth)
            .step_by(step)
            .filter_map(|rank| {
                let relay = self.placement.get_relay(roster, rank)?;
                let reach = (width * self.placement.compute_reach(relay)).min(roster.len());
                let is_eligible = rank < reach
                    && relay.id() != own_id
                    && (!is_browser || relay.browser_url.is_some())
                    && !links.is_suspected(relay.id());
                // A relay that is in more swarms takes less of each.
                is_eligible.then(|| {
                    (
                        self.placement.compute_viewer_capacity(relay)
                            * peer_loads.estimate_spare_percent(now.instant, relay.id())
                            * width as u64
                            / reach as u64,
                        relay,
                    )
                })
            })
            .collect();
        std::iter::from_fn(|| remove_weighted(rng, &mut candidates))
            .take(REFERRAL_SIZE)
            .cloned()
            .collect()
    }
}

/// Removes a random candidate, each with a probability in proportion to its weight.
fn remove_weighted<T>(rng: &mut fastrand::Rng, candidates: &mut Vec<(u64, T)>) -> Option<T> {
    let total: u64 = candidates.iter().map(|&(weight, _)| weight).sum();
    let (point, mut sum) = (rng.u64(..total.max(1)), 0);
    let index = candidates.iter().position(|&(weight, _)| {
        sum += weight;
        point < sum
    })?;
    Some(candidates.swap_remove(index).1)
}
