//! Chooses the relays to which a viewer is sent.

use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT, RelayId};
use gust_wire::{Instant, LiveMessage, ReferralReason, SubscriptionMode};
use rustc_hash::FxHashMap;

use super::admission::{NEW_VIEWER_PERCENT, compute_swarm_width};
use super::channel::Channel;
use super::load::Load;
use super::placement::MAX_REACH;
use super::subscribers::{Peer, Role, Subscriber};
use crate::relay::Context;

/// Relays named in a referral. Each costs about 250 bytes.
const REFERRAL_SIZE: usize = 3;
/// Most ranks that are examined in one draw.
const MAX_SAMPLE_SIZE: usize = 48;
/// How long a `Saturated` notice holds.
const SATURATION_LIFETIME: Duration = Duration::from_secs(4);
/// Period of the notice while the relay stays saturated.
const SATURATION_INTERVAL: Duration = Duration::from_secs(3);
/// A relay reports saturation a little early, since referrals to it are already under way.
const SATURATION_PERCENT: u64 = NEW_VIEWER_PERCENT - 3;

/// Which relays have no room for viewers. A relay speaks only for itself, and a false notice
/// merely sends viewers elsewhere.
#[derive(Debug, Default)]
pub(crate) struct Saturation {
    expiries: FxHashMap<RelayId, Instant>,
    next_notice_at: Instant,
}

impl Saturation {
    pub fn record_notice(&mut self, now: Instant, relay: RelayId) {
        self.expiries.insert(relay, now + SATURATION_LIFETIME);
    }

    /// Returns whether this relay should send its notice now.
    pub fn poll_notice(&mut self, now: Instant, load: &Load) -> bool {
        let is_due = now >= self.next_notice_at && !load.has_room(0, SATURATION_PERCENT);
        if is_due {
            self.next_notice_at = now + SATURATION_INTERVAL;
        }
        is_due
    }

    pub(super) fn is_saturated(&self, now: Instant, relay: RelayId) -> bool {
        self.expiries
            .get(&relay)
            .is_some_and(|&expiry| now < expiry)
    }
}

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

    /// Draws from the swarm, and widens it until enough relays are eligible.
    pub fn choose_relays(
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
            saturation,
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
                self.placement
                    .get_relay(roster, rank)
                    .filter(|relay| rank < width * self.placement.compute_reach(relay))
            })
            .filter(|relay| relay.id() != own_id && (!is_browser || relay.browser_url.is_some()))
            .filter(|relay| {
                !links.is_suspected(relay.id()) && !saturation.is_saturated(now.instant, relay.id())
            })
            .map(|relay| {
                (
                    u64::from(self.placement.compute_viewer_weight(relay)),
                    relay,
                )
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
