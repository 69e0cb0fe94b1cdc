//! Weighted rendezvous hashing: the order of relays for each channel.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Advertisement, ChannelId, Hash, RelayCertificate};

/// Relays that store a channel and root its swarm.
pub const HOME_COUNT: usize = 5;
/// Certified domains whose receipts make a segment saved.
pub const SAVED_DOMAIN_COUNT: usize = 3;
/// Ranks of the storage order that a client asks before it calls a segment absent. Only their receipts
/// count toward a save. Each relay that blocks the channel adds one.
pub const SEARCHED_RANK_COUNT: usize = 20;
/// Largest weight that affects ranks. Inflated claims would otherwise capture the top ranks.
pub const MAX_RANK_WEIGHT_MBIT: u32 = 1000;
/// Largest weight that affects a [`SampleKey`]'s order. Above it CPU limits a relay's introductions and
/// control links, and a certificate states only bandwidth.
pub const MAX_SAMPLE_WEIGHT_MBIT: u32 = 100;
/// A seed list has at most 256 pages for each transport.
pub const MAX_PAGE_BITS: u8 = 8;
/// Most homes in one domain, so that five homes span three domains.
const MAX_HOMES_PER_DOMAIN: usize = 2;
/// Candidates kept beyond those requested, to replace the ones that the domain limit skips.
const SHORTLIST_MARGIN: usize = 12;

/// The fields of a roster entry that ranking reads, packed for a linear scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RankKey {
    salt: u64,
    weight: u16,
    has_storage: bool,
    domain_hash: u32,
}

impl RankKey {
    /// Returns the certified rank salt.
    pub fn salt(&self) -> u64 {
        self.salt
    }

    /// Returns the key with all but its salt erased, for an order that depends on salts alone.
    pub fn to_uniform(&self) -> Self {
        Self {
            salt: self.salt,
            weight: 1,
            has_storage: true,
            domain_hash: 0,
        }
    }
}

impl From<&RelayCertificate> for RankKey {
    fn from(certificate: &RelayCertificate) -> Self {
        Self {
            salt: certificate.rank_salt,
            weight: clamp_weight(certificate.weight_mbit),
            has_storage: true,
            domain_hash: hash_to_u64(certificate.domain.as_bytes()) as u32,
        }
    }
}

impl From<&Advertisement> for RankKey {
    fn from(relay: &Advertisement) -> Self {
        Self {
            weight: clamp_weight(relay.weight_mbit()),
            has_storage: relay.has_storage(),
            ..Self::from(relay.certificate.content())
        }
    }
}

fn clamp_weight(weight_mbit: u32) -> u16 {
    weight_mbit.clamp(1, MAX_RANK_WEIGHT_MBIT) as u16
}

/// Returns the indices into `relays` of the first `count` ranks of `channel`: the homes, then
/// the other relays by score. Swarm tiers follow this order.
pub fn compute_rank_order(channel: ChannelId, relays: &[RankKey], count: usize) -> Vec<usize> {
    let (mut order, mut candidates) = take_groups(channel, relays, HOME_COUNT, count);
    let remaining_count = count.saturating_sub(order.len());
    if remaining_count < candidates.len() {
        candidates.select_nth_unstable(remaining_count);
        candidates.truncate(remaining_count);
    }
    candidates.sort_unstable();
    order.extend(candidates.iter().map(|candidate| candidate.index));
    order.truncate(count);
    order
}

/// Returns the indices into `relays` of the first `count` storage candidates of `channel`: the
/// homes, then further groups of five chosen like them. Unlike the rank order, it reaches a
/// substitute in a small domain within a few entries. Relays without storage come last.
pub fn compute_storage_order(channel: ChannelId, relays: &[RankKey], count: usize) -> Vec<usize> {
    let (mut order, _) = take_groups(channel, relays, count, count);
    order.truncate(count);
    order
}

/// One client's random order of the roster: the relays of one page of a seed list, then those of the
/// other pages. A relay can choose neither its page nor its rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampleKey {
    /// Random bits. The lowest select the page.
    pub value: u64,
    /// The roster has `1 << page_bits` pages. Values above [`MAX_PAGE_BITS`] count as that.
    pub page_bits: u8,
}

impl SampleKey {
    /// Returns the rank of a relay with this certified salt and weight. The lowest is first.
    pub fn compute_rank(self, rank_salt: u64, weight_mbit: u32) -> u64 {
        let own_page = compute_page_index(rank_salt, self.page_bits);
        // Pages that a list with fewer pages would merge are adjacent.
        let distance = (own_page ^ mask_page_key(self.value as u8, self.page_bits)).reverse_bits();
        let weight = u64::from(weight_mbit.clamp(1, MAX_SAMPLE_WEIGHT_MBIT));
        (u64::from(distance) << 56) | ((mix_bits(self.value ^ rank_salt) >> 8) / weight)
    }
}

/// Returns the page that a client with the random `page_key` loads, of `1 << page_bits`.
pub fn mask_page_key(page_key: u8, page_bits: u8) -> u8 {
    (u16::from(page_key) % (1 << page_bits.min(MAX_PAGE_BITS))) as u8
}

/// Returns the page that lists the relay with `rank_salt`, of `1 << page_bits`.
pub fn compute_page_index(rank_salt: u64, page_bits: u8) -> u8 {
    mask_page_key(mix_bits(rank_salt) as u8, page_bits)
}

/// Returns the indices of the first `count` of `relays` that satisfy `is_eligible`, by [`SampleKey::compute_rank`].
pub fn compute_sample_order(
    key: SampleKey,
    relays: &[RankKey],
    count: usize,
    is_eligible: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let mut best: Vec<(u64, usize)> = Vec::with_capacity(count + 1);
    for (index, relay) in relays.iter().enumerate() {
        let entry = (key.compute_rank(relay.salt, relay.weight.into()), index);
        if (best.len() < count || best.last().is_some_and(|last| entry < *last))
            && is_eligible(index)
        {
            best.insert(best.partition_point(|other| *other < entry), entry);
            best.truncate(count);
        }
    }
    #[cfg(feature = "fixtures")]
    crate::fixtures::record_ranking(relays.len(), best.len());
    best.into_iter().map(|(_, index)| index).collect()
}

/// Decides in constant time whether a relay that joins or leaves the roster can change the first ranks of an order.
#[derive(Clone, Copy, Debug, Default)]
pub struct OrderBound {
    seed: u64,
    max_score: u64,
}

impl OrderBound {
    /// `order` indexes `relays`. Its first `grouped_count` ranks were chosen in groups: the homes of a rank
    /// order, or all of a storage order.
    pub fn new(
        channel: ChannelId,
        relays: &[RankKey],
        order: &[usize],
        grouped_count: usize,
    ) -> Self {
        let seed = hash_to_u64(&channel.0);
        let lacks_domains = |group: &[usize]| {
            let domain_hashes = group.iter().map(|&index| relays[index].domain_hash);
            domain_hashes.clone().any(|domain_hash| {
                let members = domain_hashes.clone().filter(|&other| other == domain_hash);
                members.count() > MAX_HOMES_PER_DOMAIN
            })
        };
        let mut groups = order[..grouped_count.min(order.len())].chunks(HOME_COUNT);
        let lacks_storage = |group: &[usize]| group.iter().any(|&index| !relays[index].has_storage);
        // A relay of another domain, or with storage, would enter such a group with any score.
        let max_score = match groups.any(|group| lacks_domains(group) || lacks_storage(group)) {
            true => Some(u64::MAX),
            false => (order
                .iter()
                .map(|&index| compute_score(seed, &relays[index])))
            .max(),
        };
        Self {
            seed,
            max_score: max_score.unwrap_or(0),
        }
    }

    /// Returns `false` if the ranks are the same with and without `relay`.
    pub fn is_affected_by(&self, relay: &RankKey) -> bool {
        compute_score(self.seed, relay) <= self.max_score
    }
}

/// Returns the number of distinct failure domains in `domains`.
pub fn count_domains<'a>(domains: impl Iterator<Item = &'a Arc<str>>) -> usize {
    let mut domains: SmallVec<[_; 16]> = domains.collect();
    domains.sort_unstable();
    domains.dedup();
    domains.len()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    score: u64,
    index: usize,
}

/// Takes groups until they hold `grouped_count` relays. Returns them and the best of the other
/// relays, at least `total_count` in all.
fn take_groups(
    channel: ChannelId,
    relays: &[RankKey],
    grouped_count: usize,
    total_count: usize,
) -> (Vec<usize>, Vec<Candidate>) {
    let seed = hash_to_u64(&channel.0);
    let take_within = |score_bound| {
        let mut candidates = score_relays(seed, relays, score_bound);
        let has_all_relays = candidates.len() == relays.len();
        if !has_all_relays && candidates.len() < total_count {
            return None;
        }
        let mut order = Vec::new();
        while order.len() < grouped_count.min(relays.len()) {
            order.extend(take_group(&mut candidates, relays, has_all_relays)?);
        }
        Some((order, candidates))
    };
    take_within(estimate_score_bound(relays, total_count))
        .or_else(|| take_within(u64::MAX))
        .expect("a group can always be taken from all relays")
}

/// Returns a score that more than `count` relays with storage almost surely reach.
fn estimate_score_bound(relays: &[RankKey], count: usize) -> u64 {
    let count = (count.min(relays.len()) + SHORTLIST_MARGIN) as u64;
    let get_weight = |relay: &RankKey| u64::from(relay.weight) * u64::from(relay.has_storage);
    let total_weight: u64 = relays.iter().map(get_weight).sum();
    (u64::MAX / total_weight.max(1)).saturating_mul(count + 3 * count.isqrt())
}

/// Returns the relays whose score is at most `score_bound`. The score is a uniform draw divided by
/// the weight, and the lowest ranks first.
fn score_relays(seed: u64, relays: &[RankKey], score_bound: u64) -> Vec<Candidate> {
    let mut candidates = Vec::new();
    for (index, relay) in relays.iter().enumerate() {
        let (draw, weight) = (mix_bits(seed ^ relay.salt), u64::from(relay.weight));
        // A multiplication rejects nearly every relay, and costs far less than the division.
        if draw <= score_bound.saturating_mul(weight) {
            candidates.push(Candidate {
                score: compute_score(seed, relay),
                index,
            });
        }
    }
    #[cfg(feature = "fixtures")]
    crate::fixtures::record_ranking(relays.len(), candidates.len());
    candidates
}

fn compute_score(seed: u64, relay: &RankKey) -> u64 {
    mix_bits(seed ^ relay.salt) / u64::from(relay.weight)
}

/// Removes the five best candidates with at most two per domain. If too few domains remain, the
/// best candidates of any domain complete the group, and then those without storage. Returns `None` in
/// that case unless `has_all_relays`, since a better relay may follow the candidates.
fn take_group(
    candidates: &mut Vec<Candidate>,
    relays: &[RankKey],
    has_all_relays: bool,
) -> Option<Vec<usize>> {
    let mut group: Vec<usize> = Vec::with_capacity(HOME_COUNT);
    while group.len() < HOME_COUNT {
        let is_domain_available = |index: usize| {
            let domain_hash = relays[index].domain_hash;
            group
                .iter()
                .filter(|&&member| relays[member].domain_hash == domain_hash)
                .count()
                < MAX_HOMES_PER_DOMAIN
        };
        let has_storage = |index: usize| relays[index].has_storage;
        let is_preferred = |index| has_storage(index) && is_domain_available(index);
        let best = match find_best(candidates, is_preferred) {
            None if !has_all_relays => return None,
            best => (best.or_else(|| find_best(candidates, has_storage)))
                .or_else(|| find_best(candidates, |_| true)),
        };
        let Some(best) = best else { break };
        group.push(candidates.remove(best).index);
    }
    Some(group)
}

fn find_best(candidates: &[Candidate], is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
    let mut best: Option<(usize, u64)> = None;
    for (offset, &candidate) in candidates.iter().enumerate() {
        if best.is_none_or(|(_, score)| candidate.score < score) && is_eligible(candidate.index) {
            best = Some((offset, candidate.score));
        }
    }
    best.map(|(offset, _)| offset)
}

/// The SplitMix64 finalizer. Relays cannot choose their salts, so it need not be cryptographic.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn hash_to_u64(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(Hash::compute(bytes).0.as_chunks::<8>().0[0])
}
