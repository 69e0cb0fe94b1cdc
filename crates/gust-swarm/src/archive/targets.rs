//! Which relays of a channel's storage order should hold its plain copies.

use gust_log::{
    Advertisement, ChannelId, HOME_COUNT, SAVED_DOMAIN_COUNT, SEARCHED_RANK_COUNT, count_domains,
};
use gust_wire::{Now, compute_copy_count};

use super::environment::Environment;
use super::placement::{MAX_ORDER_LENGTH, SHORT_ORDER_LENGTH};
use super::settings::DEFAULT_RETENTION;

/// Returns the five relays that `is_available` leaves. A relay drops out of the storage order when its
/// certificate expires, so if that happens within the retention, its successor is added beforehand.
pub(super) fn list_targets(
    environment: &mut Environment,
    channel: ChannelId,
    is_available: impl Fn(&Advertisement) -> bool,
) -> Vec<Advertisement> {
    let now = environment.now;
    let mut targets = search_order(environment, channel, &is_available);
    if targets.iter().any(|relay| is_expiring(now, relay)) {
        let mut successors = search_order(environment, channel, |relay| {
            is_available(relay) && !is_expiring(now, relay)
        });
        successors.retain(|relay| targets.iter().all(|target| target.id() != relay.id()));
        targets.append(&mut successors);
    }
    targets
}

/// Returns whether the certificate of `relay` expires within the retention.
pub(super) fn is_expiring(now: Now, relay: &Advertisement) -> bool {
    (relay.certificate).is_expired((now + DEFAULT_RETENTION).unix_ms)
}

/// Returns [`compute_copy_count`] eligible relays, the five copies included.
pub(super) fn list_supplementary_targets(
    environment: &mut Environment,
    channel: ChannelId,
    is_eligible: impl Fn(&Advertisement) -> bool,
) -> Vec<Advertisement> {
    let roster = environment.control.records().roster();
    let copy_count = compute_copy_count(roster.len());
    if copy_count <= HOME_COUNT {
        return Vec::new();
    }
    let order = environment
        .placement
        .get_order(roster, channel, SEARCHED_RANK_COUNT);
    let candidates = order.iter().take(SEARCHED_RANK_COUNT);
    candidates
        .filter(|relay| is_eligible(relay))
        .take(copy_count)
        .cloned()
        .collect()
}

fn search_order(
    environment: &mut Environment,
    channel: ChannelId,
    is_eligible: impl Fn(&Advertisement) -> bool,
) -> Vec<Advertisement> {
    let roster = environment.control.records().roster();
    let mut targets = Vec::new();
    for order_length in [SHORT_ORDER_LENGTH, MAX_ORDER_LENGTH] {
        let order = environment
            .placement
            .get_order(roster, channel, order_length);
        targets = choose_targets(order.iter().filter(|relay| is_eligible(relay)));
        if targets.len() == HOME_COUNT
            && count_domains(targets.iter().map(|relay| relay.domain())) >= SAVED_DOMAIN_COUNT
        {
            break;
        }
    }
    targets
}

/// Returns the first five `candidates` that span three domains, or as many domains as there are.
fn choose_targets<'a>(candidates: impl Iterator<Item = &'a Advertisement>) -> Vec<Advertisement> {
    let (mut targets, mut fallbacks) = (Vec::new(), Vec::new());
    for candidate in candidates {
        targets.push(candidate.clone());
        if targets.len() - count_domains(targets.iter().map(|relay| relay.domain()))
            > HOME_COUNT - SAVED_DOMAIN_COUNT
        {
            fallbacks.extend(targets.pop());
        }
        if targets.len() == HOME_COUNT {
            break;
        }
    }
    targets.append(&mut fallbacks);
    targets.truncate(HOME_COUNT);
    targets
}
