//! Detects a channel whose registration may be known only to relays that have lapsed.

use gust_log::{
    Advertisement, ChannelId, LeaseDuration, RankKey, RelayLease, SEARCHED_RANK_COUNT, Signed,
    compute_rank_order, compute_storage_order,
};

use super::RecordSet;

/// Ranked relays, and lapsed ones, among which a channel's earlier first ranks are sought.
const CANDIDATE_COUNT: usize = 3 * SEARCHED_RANK_COUNT;

struct Candidate<'a> {
    rank_key: RankKey,
    lease: Option<&'a Signed<RelayLease>>,
    is_lapsed: bool,
    /// It has lapsed, or has missed a renewal. The relays beyond a partition lapse one after another.
    is_silent: bool,
}

impl Candidate<'_> {
    /// A relay that never had a lease counts as silent from the start.
    fn get_last_renewal_seconds(&self) -> u64 {
        self.lease.map_or(0, |lease| lease.signed_at_seconds)
    }
}

/// Returns whether most of the relays that once were the first ranks of `channel` fell silent within one
/// lease, and have neither returned nor settled. They may run beyond a partition, and have registered a broadcast.
pub(super) fn has_lost_most_ranks(
    records: &RecordSet,
    duration: LeaseDuration,
    now_ms: u64,
    channel: ChannelId,
) -> bool {
    let lapsed = records.roster().unsettled_relays();
    if lapsed.is_empty() {
        return false;
    }
    let get_rank_key = |relay: &Advertisement| RankKey::from(relay);
    let heard_from_seconds =
        (now_ms / 1000).saturating_sub(duration.get_majority_window().as_secs());
    let create_candidate = |relay: &Advertisement, is_lapsed| {
        let lease = records.get_lease(relay.id());
        Candidate {
            rank_key: get_rank_key(relay),
            lease,
            is_lapsed,
            is_silent: is_lapsed
                || lease.is_none_or(|lease| lease.signed_at_seconds < heard_from_seconds),
        }
    };
    let ranked = records.roster().rank_order(channel, CANDIDATE_COUNT);
    let lapsed_indices = compute_rank_order(channel, lapsed.rank_keys(), CANDIDATE_COUNT);
    let candidates: Vec<_> = (ranked.iter().map(|relay| create_candidate(relay, false)))
        .chain(
            (lapsed_indices.iter()).map(|&index| create_candidate(&lapsed.relays()[index], true)),
        )
        .collect();
    let mut lapsed = candidates.iter().filter(|candidate| candidate.is_lapsed);
    lapsed.any(|first_lost| is_most_lost_with(first_lost, &candidates, duration, channel))
}

/// Returns whether most of the first ranks at the last renewal of `first_lost` fell silent within one lease of it.
fn is_most_lost_with(
    first_lost: &Candidate,
    candidates: &[Candidate],
    duration: LeaseDuration,
    channel: ChannelId,
) -> bool {
    let start_seconds = first_lost.get_last_renewal_seconds();
    let end_seconds = start_seconds.saturating_add(duration.get_lifetime().as_secs());
    let silent_by_seconds = first_lost.lease.map_or(u64::MAX, |_| {
        start_seconds.saturating_add(duration.get_renewal_interval().as_secs())
    });
    let was_ranked = |candidate: &&Candidate| {
        (candidate.lease).is_none_or(|lease| lease.ranked_since_seconds <= silent_by_seconds)
            && (!candidate.is_lapsed || candidate.get_last_renewal_seconds() >= start_seconds)
    };
    let is_lost = |candidate: &Candidate| {
        candidate.is_silent && candidate.get_last_renewal_seconds() <= end_seconds
    };
    let members: Vec<_> = candidates.iter().filter(was_ranked).collect();
    // Under ordinary churn this spares nearly every order.
    let lost_count = members.iter().filter(|member| is_lost(member)).count();
    if 2 * lost_count <= members.len().min(SEARCHED_RANK_COUNT) {
        return false;
    }
    let rank_keys: Vec<_> = members.iter().map(|member| member.rank_key).collect();
    let ranks = compute_storage_order(channel, &rank_keys, SEARCHED_RANK_COUNT);
    let lost = ranks.iter().filter(|&&index| is_lost(members[index]));
    2 * lost.count() > ranks.len()
}
