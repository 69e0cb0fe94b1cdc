//! Decides which subscriptions a relay serves, and where it refers the others.

use std::ops::Range;

use gust_log::{Advertisement, HOME_COUNT, MAX_RANK_WEIGHT_MBIT};
use gust_wire::{LiveMessage, ReferralReason, Subscription, SubscriptionMode};

use super::channel::Channel;
use super::feed::Feed;
use super::load::get_rate;
use super::placement::get_tier_ranks;
use super::subscribers::{Group, Peer, Role, Subscriber};
use crate::relay::Context;

/// Random relays to which each viewer subscribes. They make a relay's subscribers a sample of the
/// audience.
const SUBSCRIPTIONS_PER_VIEWER: usize = 5;
/// Viewers for each relay that carries a channel. Relay-to-relay traffic is about its inverse.
const VIEWERS_PER_CARRIER: usize = 30;
/// A carrier takes new viewers until the swarm is this many times too narrow for its rank.
const CARRIER_HYSTERESIS: usize = 2;
/// Share of the capacity up to which new viewers are admitted.
const NEW_VIEWER_PERCENT: u64 = 75;
/// The same for a standby viewer whose source has failed.
const STANDBY_VIEWER_PERCENT: u64 = 85;
/// The same for relays, each of which stands for many viewers.
const RELAY_PERCENT: u64 = 95;
/// Share of its capacity that a home gives to the viewers of one channel.
const HOME_VIEWER_PERCENT: u64 = 25;
/// Relays named in a referral. Each costs about 250 bytes.
const REFERRAL_SIZE: usize = 3;
/// Most ranks that are examined for one referral.
const REFERRAL_SAMPLE_SIZE: usize = 12;

/// Returns how many ranks should carry a channel of which one relay sees `viewer_count` viewers.
pub(super) fn compute_swarm_width(viewer_count: usize, relay_count: usize) -> usize {
    (viewer_count * relay_count / (SUBSCRIPTIONS_PER_VIEWER * VIEWERS_PER_CARRIER)).min(relay_count)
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
        if previous.is_none() {
            context.send_channel_records(peer.connection, channel);
            self.subscribers.insert(
                now,
                peer.connection,
                Subscriber {
                    role,
                    mode: SubscriptionMode::Control,
                },
            );
        }
        let previous_mode = previous.map_or(SubscriptionMode::Control, |previous| previous.mode);
        if mode > previous_mode
            && let Err(reason) = self.check_admission(context, peer, subscription, previous_mode)
        {
            return self.refer_subscriber(context, peer, reason, subscription.is_browser);
        }
        self.subscribers
            .insert(now, peer.connection, Subscriber { role, mode });
        let head = self
            .feed
            .as_ref()
            .and_then(|feed| feed.window.latest())
            .map(|latest| latest.to_signed());
        // A relay would take the head of an offline channel for an offer of its parts.
        let head = head.or_else(|| {
            context
                .get_stored_head(channel)
                .filter(|_| role == Role::Viewer)
        });
        context.outbox.send_control(
            peer.connection,
            LiveMessage::Subscribed {
                channel,
                mode,
                head,
            },
        );
        if mode == SubscriptionMode::Control || role == Role::Passive && self.feed.is_none() {
            return;
        }
        let mut carrier = self.start_carrying(context);
        if carrier.feed.upstreams.is_empty() {
            carrier.attach_upstreams();
        }
        if mode == SubscriptionMode::Push {
            carrier.send_backlog(peer, subscription.start);
        }
    }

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
        self.subscribers.insert(
            context.now.instant,
            peer.connection,
            Subscriber {
                role,
                mode: SubscriptionMode::Control,
            },
        );
        context.stats.referrals_total += u64::from(reason == ReferralReason::NotCarried);
        context.stats.refusals_total += u64::from(reason == ReferralReason::Full);
        let relays = if role == Role::Viewer && context.control.is_admitted(self.id) {
            let ranks = self.choose_referral_ranks(context, reason);
            self.sample_relays(context, ranks, is_browser)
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

    fn check_admission(
        &mut self,
        context: &Context,
        peer: Peer,
        subscription: Subscription,
        previous_mode: SubscriptionMode,
    ) -> Result<(), ReferralReason> {
        if context.is_draining {
            return Err(ReferralReason::Full);
        }
        let is_new_viewer = peer.relay.is_none() && previous_mode == SubscriptionMode::Control;
        if is_new_viewer && !subscription.is_insisting && !self.is_in_swarm(context) {
            return Err(ReferralReason::NotCarried);
        }
        self.placement.update(&context.control, self.id, HOME_COUNT);
        let (load, roster) = (&context.load, context.control.records().roster());
        let rate = get_rate(self.feed.as_deref());
        let fits_within =
            |percent| load.total.bytes_per_second + rate <= load.get_capacity_share(percent);
        let has_capacity = match peer.relay {
            // Saving depends on the links between homes.
            Some(relay) => {
                fits_within(RELAY_PERCENT) || self.placement.is_within(roster, relay, HOME_COUNT)
            }
            None if !is_new_viewer => fits_within(STANDBY_VIEWER_PERCENT),
            None => {
                let is_reserved = self.placement.is_home()
                    && roster.len() >= get_tier_ranks(1).end
                    && rate * self.subscribers.group_size(Group::PushViewers) as u64
                        >= load.get_capacity_share(HOME_VIEWER_PERCENT);
                fits_within(NEW_VIEWER_PERCENT) && !is_reserved
            }
        };
        has_capacity.then_some(()).ok_or(ReferralReason::Full)
    }

    fn is_in_swarm(&mut self, context: &Context) -> bool {
        let feed = self.feed.as_deref();
        if feed.is_some_and(|feed| feed.has_publisher() || feed.expected_viewers.is_some()) {
            return true;
        }
        let factor = if feed.is_some_and(Feed::is_attached) {
            CARRIER_HYSTERESIS
        } else {
            1
        };
        let viewer_count = self.subscribers.project_viewer_count(context.now.instant);
        let width = compute_swarm_width(
            viewer_count * factor,
            context.control.records().roster().len(),
        )
        .max(HOME_COUNT);
        self.placement.update(&context.control, self.id, width);
        self.placement.own_rank() < width
    }

    fn choose_referral_ranks(&mut self, context: &Context, reason: ReferralReason) -> Range<usize> {
        // The subscriber that is being referred is here whatever the audience, so it is no evidence.
        let viewer_count = self
            .subscribers
            .project_viewer_count(context.now.instant)
            .saturating_sub(1);
        let relay_count = context.control.records().roster().len();
        let width = compute_swarm_width(viewer_count, relay_count).max(HOME_COUNT);
        if reason != ReferralReason::Full || relay_count <= 2 * HOME_COUNT {
            return 0..(if reason == ReferralReason::Full {
                relay_count
            } else {
                width.min(relay_count)
            });
        }
        // The ranks around a full relay are as busy as it is, so the swarm must grow.
        let start = match self.placement.own_rank() {
            usize::MAX => width,
            rank => rank + 1,
        };
        let start = start.clamp(HOME_COUNT, (relay_count / 3).max(HOME_COUNT));
        start..(start * 3).min(relay_count)
    }

    /// Draws relays from `ranks` in proportion to their capacity.
    fn sample_relays(
        &mut self,
        context: &mut Context,
        ranks: Range<usize>,
        is_browser: bool,
    ) -> Vec<Advertisement> {
        self.placement.update(&context.control, self.id, ranks.end);
        let Context {
            control,
            links,
            rng,
            ..
        } = context;
        let (roster, own_id) = (control.records().roster(), control.advertisement().id());
        let is_eligible = |relay: &Advertisement| {
            relay.id() != own_id && (!is_browser || relay.browser_url.is_some())
        };
        let split = if ranks.is_empty() {
            ranks.start
        } else {
            rng.usize(ranks.clone())
        };
        let rotated = self
            .placement
            .get_relays(roster, split..ranks.end)
            .chain(self.placement.get_relays(roster, ranks.start..split));
        let mut candidates: Vec<_> = rotated
            .filter(|relay| is_eligible(relay) && !links.is_suspected(relay.id()))
            .take(REFERRAL_SAMPLE_SIZE)
            .map(|relay| {
                (
                    rng.u32(..) / relay.certificate.weight_mbit.clamp(1, MAX_RANK_WEIGHT_MBIT),
                    relay,
                )
            })
            .collect();
        if candidates.is_empty() {
            return roster.sample_relays(rng, REFERRAL_SIZE, is_eligible);
        }
        candidates.sort_unstable_by_key(|&(score, _)| score);
        candidates
            .into_iter()
            .take(REFERRAL_SIZE)
            .map(|(_, relay)| relay.clone())
            .collect()
    }
}
