//! Chooses the relays that a referral names from the channel's swarm.

use gust_log::{Advertisement, HOME_COUNT};
use gust_wire::ReferralReason;

use super::admission::estimate_width;
use super::feed::Feed;
use super::placement::MAX_REACH;
use super::scope::Scope;

/// Relays named in a referral. A full relay, whose viewer has already lost time, names two more, and
/// one fewer once its peers are full too.
pub(super) const REFERRAL_SIZE: usize = 3;
/// Most ranks that are examined in one draw.
const MAX_SAMPLE_SIZE: usize = 128;

/// Returns how long a refusal for `reason` is likely to hold.
pub(super) fn get_retry_after_ms(reason: ReferralReason) -> u16 {
    match reason {
        ReferralReason::NotCarried | ReferralReason::NotAdmitted => 0,
        ReferralReason::Unsynchronized => 250,
        ReferralReason::Full => 1000,
    }
}

/// Adds relays drawn from the swarm to `relays`, which are known to deliver the channel.
pub(super) fn complete_referral(
    scope: &mut Scope,
    feed: Option<&Feed>,
    reason: ReferralReason,
    transport: gust_wire::Transport,
    mut relays: Vec<Advertisement>,
) -> Vec<Advertisement> {
    let is_usable = |relay: &Advertisement| transport.can_reach(relay);
    relays.retain(is_usable);
    let size = match reason {
        ReferralReason::Full if scope.peer_loads.is_network_overloaded(scope.now) => {
            REFERRAL_SIZE - 1
        }
        ReferralReason::Full => REFERRAL_SIZE + 2,
        _ => REFERRAL_SIZE,
    };
    let mut width = estimate_width(scope);
    loop {
        draw_relays(scope, feed, width, size, is_usable, &mut relays);
        // A relay outside the swarm would have to fetch the channel for this one viewer.
        if relays.len() >= REFERRAL_SIZE - 1 || width >= scope.roster().len() {
            break;
        }
        width = width * 3 / 2;
    }
    // The publisher moves to the next two ranks if every home fails.
    let rank = HOME_COUNT + scope.context.rng.usize(..2);
    let substitute = scope
        .placement
        .get_relay(scope.roster(), rank)
        .filter(|relay| {
            width == HOME_COUNT
                && rank != scope.placement.own_rank()
                && !relays.contains(relay)
                && is_usable(relay)
        });
    relays.extend(substitute.cloned());
    relays
}

/// Fills `relays` up to `size` from a swarm of `width` ranks, in proportion to their capacity.
fn draw_relays(
    scope: &mut Scope,
    feed: Option<&Feed>,
    width: usize,
    size: usize,
    is_usable: impl Fn(&Advertisement) -> bool,
    relays: &mut Vec<Advertisement>,
) {
    let depth = (width * if width > HOME_COUNT { MAX_REACH } else { 1 }).min(scope.roster().len());
    scope.rank_relays(depth);
    let mut rng = scope.context.rng.fork();
    let (roster, placement, links) = (scope.roster(), &*scope.placement, &scope.context.links);
    let step = depth.div_ceil(MAX_SAMPLE_SIZE).max(1);
    let candidates = (rng.usize(..step)..depth).step_by(step).filter_map(|rank| {
        let relay = placement.get_relay(roster, rank)?;
        let reach = (width * placement.compute_reach(relay, width)).min(roster.len());
        let is_eligible = rank < reach
            && rank != placement.own_rank()
            && !relays.contains(relay)
            && is_usable(relay)
            && !links.is_suspected(relay.id())
            && !feed.is_some_and(|feed| feed.is_failing_upstream(scope.now, relay.id()));
        // A relay that is in more swarms takes less of each.
        is_eligible.then(|| {
            let spare = placement.compute_viewer_capacity(relay)
                * scope.peer_loads.estimate_spare_percent(scope.now, relay);
            (
                spare * links.weigh_proximity(relay) * width as u64 / reach as u64,
                relay,
            )
        })
    });
    let mut candidates = candidates.collect();
    let drawn = std::iter::from_fn(|| remove_weighted(&mut rng, &mut candidates));
    relays.extend(drawn.take(size.saturating_sub(relays.len())).cloned());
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
