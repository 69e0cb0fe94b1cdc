//! Repair: a channel's holders take turns to ask its first ranks for a sample of its blocks. If one
//! lacks too many shards, the holder goes through all blocks and replaces the lost ones.
//!
//! A shard beyond those ranks counts as lost, so shards also follow a growing roster. No holder
//! believes another, so one honest holder is enough.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, Hash, RelayId};
use gust_wire::{
    Block, ConnectionId, DATA_SHARD_COUNT, Instant, MAX_INVENTORY_BLOCKS, MAX_MISSING_SHARD_COUNT,
    MAX_SHARD_LISTING_LENGTH, SHARD_CANDIDATE_COUNT, SHARD_COUNT, Shard, ShardMessage,
    compute_min_shard_count,
};

use super::links::{Links, is_link_silent, list_candidates};
use super::restore::Restorer;
use crate::WorkClass;
use crate::archive::environment::Environment;
use crate::archive::placement::MAX_ORDER_LENGTH;
use crate::archive::settings::ROUND_INTERVAL;
use crate::recent_set::RecentSet;

/// The shards of a block whose last segment is younger may still be on their way.
const MIN_AGE: Duration = Duration::from_secs(40);
/// Blocks in the first request of an audit. A lost disk affects all that precede it.
const SAMPLE_LENGTH: usize = 4;
/// Channels that one relay audits at once, and blocks that it repairs at once.
const MAX_AUDIT_COUNT: usize = 32;
const MAX_REPAIR_COUNT: usize = 4;
/// A relay that hears from under half of the holders is probably cut off itself.
const MIN_ANSWER_COUNT: usize = SHARD_COUNT / 2;
/// Least time between two audits of a channel's new blocks.
const NEW_BLOCK_AUDIT_INTERVAL: Duration = Duration::from_secs(60);
/// After an outage, the other holders get this long to start before the blocks of an earlier run are audited.
const RECOVERED_AUDIT_DELAY: Duration = Duration::from_secs(45);
/// Time for a holder's listing.
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for a holder that was already silent: a handshake and a request, in case it has returned.
const SILENT_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A handshake and a listing, in operations of the budget.
const OPERATIONS_PER_RELAY: u64 = 10;

#[derive(Debug, Default)]
pub struct Auditor {
    /// The Unix time of the latest tick.
    ticked_at_seconds: u64,
    audits: BTreeMap<ChannelId, Audit>,
    /// When the new blocks of each channel were last audited, if that is recent.
    new_block_audit_times: BTreeMap<ChannelId, Instant>,
    repairs: VecDeque<Repair>,
    /// The relays that were sent a shard of a block. One that lacks it later has refused or dropped it, and is
    /// sent no other, since it could attract every repair.
    sent_shards: SentShards,
}

type SentShards = RecentSet<(Hash, RelayId), 8192>;

#[derive(Debug, Default)]
struct Audit {
    /// The first sequence and the hash of the blocks that remain to be asked for.
    blocks: Vec<(u64, Hash)>,
    /// The sample showed a loss, so `blocks` covers the whole channel.
    is_exhaustive: bool,
    /// It covers only the blocks that no earlier audit did.
    is_for_new_blocks: bool,
    /// Ranks asked beyond [`SHARD_CANDIDATE_COUNT`], in place of relays that did not answer.
    extra_rank_count: usize,
    query: Option<Query>,
}

#[derive(Debug)]
struct Query {
    blocks: Vec<(u64, Hash)>,
    /// The candidates in order, each with its answer.
    relays: Vec<(Advertisement, Option<Answer>)>,
    /// The index in `relays` of each that owes an answer.
    pending: BTreeMap<ConnectionId, usize>,
    started_at: Instant,
}

#[derive(Debug)]
struct Answer {
    indices: Vec<Option<u8>>,
    has_capacity: bool,
    plain_masks: Vec<(u64, u64)>,
}

#[derive(Debug)]
struct Repair {
    channel: ChannelId,
    block: Hash,
    lost_indices: Vec<u8>,
    /// The relays that hold no shard of the block and can take one.
    recipients: Vec<Advertisement>,
    /// The relays that hold one.
    holders: Vec<Advertisement>,
    /// A relay with a lower ID holds the same shard as this one, which can therefore take a lost one.
    is_duplicate: bool,
}

impl Auditor {
    pub fn is_awaiting(&self, connection: ConnectionId) -> bool {
        let mut queries = self.audits.values().flat_map(|audit| &audit.query);
        queries.any(|query| query.pending.contains_key(&connection))
    }

    /// Audits the new blocks of `channel` out of turn, because their shards take the place of a supplementary copy.
    pub fn audit_new_blocks(&mut self, environment: &Environment, channel: ChannelId) {
        if self.audits.len() >= MAX_AUDIT_COUNT / 2
            || self.audits.contains_key(&channel)
            || self.new_block_audit_times.contains_key(&channel)
        {
            return;
        }
        let sequences = compute_repaired_range(environment);
        let uptime = environment.catalog.measure_uptime(environment.now.instant);
        let blocks: Vec<_> = (environment.shards.get_entries(channel, 0).iter())
            .filter(|entry| !entry.is_recovered || uptime >= RECOVERED_AUDIT_DELAY)
            .filter(|entry| !environment.shards.is_audited(entry.summary.block))
            .filter(|entry| sequences.contains(entry.summary.content.sequences().end()))
            .map(|entry| (entry.first_sequence(), entry.summary.block))
            .collect();
        if !blocks.is_empty() {
            self.new_block_audit_times
                .insert(channel, environment.now.instant);
            self.audits.insert(
                channel,
                Audit {
                    blocks,
                    is_for_new_blocks: true,
                    ..Audit::default()
                },
            );
        }
    }

    /// Starts to audit the channels in which it is this relay's turn, and advances the other audits.
    pub fn handle_tick(
        &mut self,
        environment: &mut Environment,
        links: &mut Links,
        restorer: &mut Restorer,
        has_capacity: bool,
    ) {
        let (now, now_seconds) = (environment.now.instant, environment.now.unix_ms / 1000);
        let previous_seconds = std::mem::replace(&mut self.ticked_at_seconds, now_seconds);
        (self.new_block_audit_times)
            .retain(|_, started_at| now - *started_at < NEW_BLOCK_AUDIT_INTERVAL);
        // A relay that is late itself would take the others for lost.
        if environment.budgets.is_recovering(now) {
            return self.audits.clear();
        }
        for channel in environment.shards.list_channels() {
            if self.audits.len() < MAX_AUDIT_COUNT
                && is_turn(environment, channel, previous_seconds)
            {
                self.audits.entry(channel).or_insert_with(|| {
                    let mut blocks = list_blocks(environment, channel);
                    blocks.drain(..blocks.len().saturating_sub(SAMPLE_LENGTH));
                    Audit {
                        blocks,
                        ..Audit::default()
                    }
                });
            }
        }
        self.audits.retain(|&channel, audit| {
            if let Some(query) = audit.query.take_if(|query| query.is_finished(environment)) {
                let silent_count = query
                    .relays
                    .iter()
                    .filter(|(_, answer)| answer.is_none())
                    .count();
                let roster_length = environment.control.records().roster().len();
                let spare_count = roster_length
                    .min(MAX_ORDER_LENGTH)
                    .saturating_sub(SHARD_CANDIDATE_COUNT);
                if silent_count > MAX_MISSING_SHARD_COUNT
                    && silent_count.min(spare_count) > audit.extra_rank_count
                {
                    audit.extra_rank_count = silent_count.min(spare_count);
                    audit.blocks.extend(query.blocks);
                } else if query.relays.len() - silent_count >= MIN_ANSWER_COUNT {
                    let answers = query.relays.iter().flat_map(|(_, answer)| answer);
                    let plain_masks = answers.flat_map(|answer| answer.plain_masks.iter().copied());
                    restorer.plan_restoration(environment, channel, plain_masks);
                    let has_degraded = query.mark_degraded(environment, channel, true);
                    let repairs = query.plan_repairs(
                        environment,
                        channel,
                        SHARD_CANDIDATE_COUNT + audit.extra_rank_count,
                        has_capacity,
                        &self.sent_shards,
                    );
                    if (has_degraded || !repairs.is_empty())
                        && !std::mem::replace(&mut audit.is_exhaustive, true)
                    {
                        audit.blocks = list_blocks(environment, channel);
                    }
                    self.repairs.extend(repairs);
                } else if audit.is_for_new_blocks && !audit.is_exhaustive {
                    query.mark_degraded(environment, channel, false);
                }
            }
            // Each page is listed just before its repair, so several holders share the work.
            let is_repairing = self.repairs.iter().any(|repair| repair.channel == channel);
            if audit.query.is_none() && !is_repairing && !audit.blocks.is_empty() {
                let rank_count = SHARD_CANDIDATE_COUNT + audit.extra_rank_count;
                audit.query =
                    Query::start(environment, links, channel, rank_count, &mut audit.blocks);
            }
            audit.query.is_some() || !audit.blocks.is_empty()
        });
    }

    pub fn handle_listing(
        &mut self,
        connection: ConnectionId,
        channel: ChannelId,
        indices: Vec<Option<u8>>,
        has_capacity: bool,
        plain_masks: &[(u64, u64)],
    ) {
        if let Some(query) = self
            .audits
            .get_mut(&channel)
            .and_then(|audit| audit.query.as_mut())
            && indices.len() == query.blocks.len()
            && let Some(index) = query.pending.remove(&connection)
        {
            query.relays[index].1 = Some(Answer {
                indices,
                has_capacity,
                plain_masks: plain_masks
                    .iter()
                    .copied()
                    .take(MAX_INVENTORY_BLOCKS)
                    .collect(),
            });
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        for query in self.audits.values_mut().flat_map(|audit| &mut audit.query) {
            query.pending.remove(&connection);
        }
    }

    /// Returns the blocks that are repaired next.
    pub fn list_repairs(&self) -> Vec<(ChannelId, Hash)> {
        let repairs = self.repairs.iter().take(MAX_REPAIR_COUNT);
        repairs
            .map(|repair| (repair.channel, repair.block))
            .collect()
    }

    /// Sends the lost shards of block `hash`, if it was restored. Each goes to its own holder if that
    /// can take it, and otherwise to the failure domain that holds the fewest. Returns one that replaces
    /// this relay's duplicate.
    pub fn finish_repair(
        &mut self,
        environment: &mut Environment,
        links: &mut Links,
        hash: Hash,
        block: Option<Block>,
    ) -> Option<Shard> {
        let index = self.repairs.iter().position(|repair| repair.block == hash);
        let mut repair = self.repairs.remove(index?)?;
        let mut shards = block
            .and_then(|block| block.to_shards())
            .unwrap_or_default();
        shards.retain(|shard| repair.lost_indices.contains(&shard.index));
        let find_holder = |recipients: &[Advertisement], shard: &Shard| {
            let holder = shard.manifest.holders[usize::from(shard.index)];
            recipients.iter().position(|relay| relay.id() == holder)
        };
        shards.sort_by_key(|shard| find_holder(&repair.recipients, shard).is_none());
        // Holders that repair one block at the same time choose alike, and those of a later cycle do not.
        let cycle = environment.now.unix_ms / 1000 / ROUND_INTERVAL.as_secs() / SHARD_COUNT as u64;
        // The stripes of a run go to the same relays, since a rebuild needs a shard of each.
        let first_sequence = shards
            .first()
            .map_or(0, |shard| *shard.manifest.content.sequences().start());
        let mut rng = fastrand::Rng::with_seed(cycle << 32 ^ first_sequence);
        rng.shuffle(&mut repair.recipients);
        for shard in shards {
            let count_in_domain = |&index: &usize| {
                let domain = repair.recipients[index].domain();
                repair
                    .holders
                    .iter()
                    .filter(|holder| holder.domain() == domain)
                    .count()
            };
            let Some(index) = find_holder(&repair.recipients, &shard)
                .or_else(|| (0..repair.recipients.len()).min_by_key(count_in_domain))
            else {
                return repair.is_duplicate.then_some(shard);
            };
            let relay = repair.recipients.remove(index);
            repair.holders.push(relay.clone());
            self.sent_shards.insert((hash, relay.id()));
            environment.stats.repaired_shard_count += 1;
            links.send_message(environment, &relay, ShardMessage::Put(Box::new(shard)));
        }
        None
    }
}

impl Query {
    /// Asks for the last page of `blocks`, if the background budget allows it.
    fn start(
        environment: &mut Environment,
        links: &mut Links,
        channel: ChannelId,
        rank_count: usize,
        blocks: &mut Vec<(u64, Hash)>,
    ) -> Option<Self> {
        let (now, candidates) = (
            environment.now.instant,
            list_candidates(environment, channel, rank_count),
        );
        let operation_count = OPERATIONS_PER_RELAY * candidates.len() as u64;
        if !environment
            .budgets
            .try_acquire(now, WorkClass::Repair, operation_count)
        {
            return None;
        }
        let blocks = blocks.split_off(blocks.len().saturating_sub(MAX_SHARD_LISTING_LENGTH));
        let send_request = |(index, relay)| {
            let request = ShardMessage::List {
                channel,
                blocks: blocks.clone(),
            };
            (links.send_message(environment, relay, request), index)
        };
        Some(Self {
            pending: candidates.iter().enumerate().map(send_request).collect(),
            relays: candidates.into_iter().map(|relay| (relay, None)).collect(),
            blocks,
            started_at: now,
        })
    }

    fn is_finished(&self, environment: &Environment) -> bool {
        let is_silent = |&connection: &ConnectionId| is_link_silent(environment, connection);
        let timeout = match self.pending.keys().all(is_silent) {
            true => SILENT_QUERY_TIMEOUT,
            false => QUERY_TIMEOUT,
        };
        self.pending.is_empty() || environment.now.instant - self.started_at >= timeout
    }

    /// Marks the blocks that need supplementary copies, because too few of their shards remain.
    /// Returns whether any is or was marked. Unless the query `is_conclusive`, those of an earlier run are omitted.
    fn mark_degraded(
        &self,
        environment: &mut Environment,
        channel: ChannelId,
        is_conclusive: bool,
    ) -> bool {
        let roster_length = environment.control.records().roster().len();
        let min_count = compute_min_shard_count(roster_length);
        let answers = self.relays.iter().flat_map(|(_, answer)| answer);
        let mut has_degraded = false;
        for (position, &(first_sequence, block)) in self.blocks.iter().enumerate() {
            let Some(own_index) = environment
                .shards
                .find_index(channel, first_sequence, block)
            else {
                continue;
            };
            if !is_conclusive
                && (environment.shards.find_entry(channel, block))
                    .is_some_and(|entry| entry.is_recovered)
            {
                continue;
            }
            let claims = answers
                .clone()
                .filter_map(|answer| answer.indices[position]);
            let held_count = BTreeSet::from_iter(claims.chain([own_index])).len();
            has_degraded |= environment
                .shards
                .set_degraded(block, held_count < min_count);
        }
        has_degraded
    }

    fn plan_repairs(
        self,
        environment: &Environment,
        channel: ChannelId,
        rank_count: usize,
        has_capacity: bool,
        sent_shards: &SentShards,
    ) -> Vec<Repair> {
        let answers = self
            .relays
            .iter()
            .filter_map(|(relay, answer)| Some((relay, answer.as_ref()?)));
        let is_candidate = self.relays.len() < rank_count;
        let plan_repair = |(position, &(first_sequence, block)): (usize, &(u64, Hash))| {
            let own_index = environment
                .shards
                .find_index(channel, first_sequence, block)?;
            let claims = answers
                .clone()
                .filter_map(|(_, answer)| answer.indices[position]);
            let held: BTreeSet<_> = claims.chain(is_candidate.then_some(own_index)).collect();
            let lost_indices: Vec<_> = (0..SHARD_COUNT as u8)
                .filter(|index| !held.contains(index))
                .collect();
            let lacking = answers
                .clone()
                .filter(|(_, answer)| answer.has_capacity && answer.indices[position].is_none())
                .filter(|(relay, _)| {
                    relay.has_storage() && !sent_shards.contains(&(block, relay.id()))
                });
            let recipients: Vec<_> = lacking.map(|(relay, _)| relay.clone()).collect();
            let is_duplicate = is_candidate
                && has_capacity
                && answers.clone().any(|(relay, answer)| {
                    answer.indices[position] == Some(own_index)
                        && relay.id() < environment.placement.own_id()
                });
            // A holder that has lost its rank knows that further shards may lie beyond the candidates.
            let is_due = lost_indices.len() > MAX_MISSING_SHARD_COUNT
                && (held.len() >= DATA_SHARD_COUNT || !is_candidate)
                && (!recipients.is_empty() || is_duplicate);
            let holders = answers
                .clone()
                .filter(|(_, answer)| answer.indices[position].is_some());
            is_due.then(|| Repair {
                holders: holders.map(|(relay, _)| relay.clone()).collect(),
                channel,
                block,
                lost_indices,
                recipients,
                is_duplicate,
            })
        };
        self.blocks
            .iter()
            .enumerate()
            .filter_map(plan_repair)
            .collect()
    }
}

/// Returns whether this relay's turn has begun since `previous_seconds`. Each round belongs to the
/// holder of one shard index, and the channels' rounds are out of phase.
fn is_turn(environment: &Environment, channel: ChannelId, previous_seconds: u64) -> bool {
    let phase = u64::from(channel.0[0]);
    let [previous_round, round] = [previous_seconds, environment.now.unix_ms / 1000]
        .map(|seconds| (seconds + phase) / ROUND_INTERVAL.as_secs());
    let oldest = environment.shards.get_entries(channel, 0).first();
    round != previous_round
        && oldest.is_some_and(|entry| u64::from(entry.summary.index) == round % SHARD_COUNT as u64)
}

/// Returns the last sequences that a block can have to be worth a repair.
pub fn compute_repaired_range(environment: &Environment) -> RangeInclusive<u64> {
    let newest_sequence = (environment.now.unix_ms / 1000).saturating_sub(MIN_AGE.as_secs());
    environment.catalog.compute_repaired_from(environment.now)..=newest_sequence
}

/// Returns the blocks that are worth a repair, in random order except that the oldest is last.
fn list_blocks(environment: &mut Environment, channel: ChannelId) -> Vec<(u64, Hash)> {
    let retained = compute_repaired_range(environment);
    let entries = environment.shards.get_entries(channel, 0).iter().rev();
    let mut blocks: Vec<_> = entries
        .filter(|entry| retained.contains(entry.summary.content.sequences().end()))
        .map(|entry| (entry.first_sequence(), entry.summary.block))
        .collect();
    if let Some((_, others)) = blocks.split_last_mut() {
        environment.rng.shuffle(others);
    }
    blocks
}
