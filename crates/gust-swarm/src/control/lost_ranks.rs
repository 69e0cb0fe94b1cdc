//! Detects a channel whose registration may be known only to relays that have lapsed.

use std::ops::RangeInclusive;

use gust_log::{
    ChannelId, LeaseDuration, RankKey, SEARCHED_RANK_COUNT, compute_rank_order,
    compute_storage_order,
};

use super::RecordSet;
use super::roster::RankState;
use super::roster_table::RosterEntry;

/// Ranked relays, lapsed ones and former members among which a channel's earlier first ranks are sought.
const CANDIDATE_COUNT: usize = 3 * SEARCHED_RANK_COUNT;

struct Candidate {
    rank_key: RankKey,
    /// The periods in which it had ranks, in Unix seconds. The latest has no end, unless it is a former member.
    periods: Vec<RangeInclusive<u64>>,
    has_lease: bool,
    renewal_seconds: u64,
    is_lapsed: bool,
    /// It has lapsed, or has missed a renewal. The relays beyond a partition lapse one after another.
    is_silent: bool,
}

impl Candidate {
    /// Describes the relay of `entry` as one that is not silent. It had no ranks after `end_seconds`.
    fn new(entry: &RosterEntry, end_seconds: u64) -> Self {
        let (lease, renewal_seconds) = (entry.lease.as_ref(), entry.get_renewal_seconds());
        let mut periods = lease.map_or(Vec::new(), |lease| lease.list_earlier_periods());
        if lease.is_none_or(|lease| lease.standing.is_ranked()) {
            let start_seconds = lease.map_or(0, |lease| lease.ranked_since_seconds);
            periods.push(start_seconds.min(renewal_seconds)..=u64::MAX);
        }
        for period in &mut periods {
            *period = *period.start()..=end_seconds.min(*period.end());
        }
        Self {
            rank_key: RankKey::from(&entry.advertisement),
            periods,
            has_lease: lease.is_some(),
            renewal_seconds,
            is_lapsed: false,
            is_silent: false,
        }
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
    let heard_from_seconds =
        (now_ms / 1000).saturating_sub(duration.get_majority_window().as_secs());
    let ranked = records.roster().rank_order(channel, CANDIDATE_COUNT);
    let lapsed_indices = compute_rank_order(channel, lapsed.rank_keys(), CANDIDATE_COUNT);
    let relays = (ranked.iter().map(|relay| (relay, false)))
        .chain((lapsed_indices.iter()).map(|&index| (&lapsed.relays()[index], true)));
    let mut candidates = Vec::from_iter(relays.filter_map(|(relay, is_lapsed)| {
        let entry = records.roster_table().get_entry(relay.id())?;
        Some(Candidate {
            is_lapsed,
            is_silent: is_lapsed || entry.get_version().lease < Some(heard_from_seconds),
            ..Candidate::new(entry, u64::MAX)
        })
    }));
    let is_most_lost = |candidates: &[Candidate]| {
        let mut lapsed = candidates.iter().filter(|candidate| candidate.is_lapsed);
        lapsed.any(|first_lost| is_most_lost_with(first_lost, candidates, duration, channel))
    };
    // Former members can only lower the lost share, and finding them takes a pass over the whole table.
    is_most_lost(&candidates) && {
        candidates.extend(list_former_members(records, channel));
        is_most_lost(&candidates)
    }
}

/// Returns the first relays in the order of `channel` that have departed, or have become unreachable, denied or
/// expired, since the last lapses settled. Each counts only until its last sign of life.
fn list_former_members(records: &RecordSet, channel: ChannelId) -> Vec<Candidate> {
    let settled_seconds = records.horizon().settled_before_seconds;
    let entries = records.roster_table().iter_after(None).filter(|entry| {
        let state = records.roster().get_state(entry.advertisement.id());
        entry.get_renewal_seconds() >= settled_seconds
            && state.is_none_or(|state| state == RankState::Unranked)
    });
    let mut candidates = Vec::from_iter(entries.map(|entry| {
        let exclusion_seconds = records.get_exclusion_seconds(&entry.advertisement);
        Some(Candidate::new(
            entry,
            exclusion_seconds.min(entry.get_renewal_seconds()),
        ))
    }));
    let rank_keys = Vec::from_iter(candidates.iter().flatten().map(|relay| relay.rank_key));
    let indices = compute_rank_order(channel, &rank_keys, CANDIDATE_COUNT).into_iter();
    Vec::from_iter(indices.filter_map(|index| candidates[index].take()))
}

/// Returns whether most of the first ranks at the last renewal of `first_lost` fell silent within one lease of it.
fn is_most_lost_with(
    first_lost: &Candidate,
    candidates: &[Candidate],
    duration: LeaseDuration,
    channel: ChannelId,
) -> bool {
    let start_seconds = first_lost.renewal_seconds;
    let end_seconds = start_seconds.saturating_add(duration.get_lifetime().as_secs());
    let silent_by_seconds = match first_lost.has_lease {
        true => start_seconds.saturating_add(duration.get_renewal_interval().as_secs()),
        false => u64::MAX,
    };
    let was_ranked = |candidate: &&Candidate| {
        (candidate.periods.iter()).any(|period| period.contains(&silent_by_seconds))
            && (!candidate.is_lapsed || candidate.renewal_seconds >= start_seconds)
    };
    let is_lost =
        |candidate: &Candidate| candidate.is_silent && candidate.renewal_seconds <= end_seconds;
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
