//! Restores blocks from the shards of other relays, for a reader or for repair.
//!
//! A reader thus needs no decoder and no further connections: it asks one holder for a segment, as
//! it would ask a home, and verifies the parts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, ChannelVerifier, Hash, Part, Rejection, RelayId};
use gust_wire::{
    Block, ConnectionId, DATA_SHARD_COUNT, Instant, MAX_BLOCK_LENGTH, SegmentDownload, SegmentId,
    Shard, ShardMessage,
};

use super::holder::{Holder, Reader};
use super::links::{Links, list_candidates};
use super::measure_operations;
use crate::WorkClass;
use crate::archive::environment::Environment;
use crate::archive::placement::MAX_ORDER_LENGTH;
use crate::archive::settings::CANDIDATE_TIMEOUT;

/// Holders asked beyond those needed, since a fifth may never answer.
const EXTRA_REQUEST_COUNT: usize = 3;
/// The bounds on the time after which a holder that has not answered is replaced, though its answer
/// still counts. Between them it is twice the time of the slowest answer, since busy uplinks delay all.
const HEDGE_DELAY: Duration = Duration::from_millis(400);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
const REBUILD_TIMEOUT: Duration = Duration::from_secs(6);
/// Blocks that are being restored, and restored ones that are kept: enough for the largest segment.
const MAX_BLOCK_COUNT: usize = 16;
/// A restored block is kept for this long after its last use, for its other segments and other readers.
const CACHE_LIFETIME: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Rebuilder {
    jobs: BTreeMap<Hash, Job>,
    /// The outcomes of recent jobs, the least recently used first.
    results: VecDeque<(Hash, Option<Block>, Instant)>,
}

#[derive(Debug)]
struct Job {
    channel: ChannelId,
    shards: Vec<Shard>,
    unasked: VecDeque<Advertisement>,
    /// This relay and the candidates.
    known: Vec<RelayId>,
    /// When each awaited holder was asked. `None` is this relay's disk.
    pending: BTreeMap<Option<ConnectionId>, Instant>,
    /// The longest time in which another relay has sent its shard.
    answer_delay: Option<Duration>,
    deadline: Instant,
    /// What each request is charged to the rate limit of repair, or 0 for a reader.
    charged_bytes: u64,
    /// The requests that were charged at the start and are not yet sent.
    prepaid_count: usize,
}

/// How far the restoration of something has come.
#[derive(Debug)]
pub enum Progress<T> {
    Pending,
    Done(T),
    Failed,
}

impl Rebuilder {
    pub fn is_awaiting(&self, connection: ConnectionId) -> bool {
        self.jobs
            .values()
            .any(|job| job.pending.contains_key(&Some(connection)))
    }

    /// Returns `block` once it is restored, and starts on that as soon as `class` has the budget.
    pub fn poll_block(
        &mut self,
        environment: &mut Environment,
        holder: &mut Holder,
        (channel, block): (ChannelId, Hash),
        class: WorkClass,
    ) -> Progress<Block> {
        let now = environment.now.instant;
        if let Some(index) = self.results.iter().position(|result| result.0 == block) {
            let Some(restored) = self.results[index].1.clone() else {
                return Progress::Failed;
            };
            self.results.remove(index);
            (self.results).push_back((block, Some(restored.clone()), now + CACHE_LIFETIME));
            return Progress::Done(restored);
        }
        if !self.jobs.contains_key(&block)
            && self.jobs.len() < MAX_BLOCK_COUNT
            && !(class == WorkClass::Repair && environment.repair_rate.is_exhausted(now))
            && environment
                .budgets
                .try_acquire(now, class, measure_operations(MAX_BLOCK_LENGTH))
        {
            let charged_bytes = (environment.shards.find_entry(channel, block))
                .filter(|_| class == WorkClass::Repair)
                .map_or(0, |entry| u64::from(entry.location.length));
            let prepaid_count = DATA_SHARD_COUNT + EXTRA_REQUEST_COUNT;
            environment
                .repair_rate
                .charge_bytes(now, charged_bytes * prepaid_count as u64, 0);
            let is_reading = holder.read_shard(environment, channel, block, Reader::Rebuild);
            let mut candidates = list_candidates(environment, channel, MAX_ORDER_LENGTH);
            candidates.sort_by_key(|relay| {
                environment.silent_relays.measure_silence(relay.id()) >= CANDIDATE_TIMEOUT
            });
            let known = candidates.iter().map(|relay| relay.id());
            let job = Job {
                channel,
                shards: Vec::new(),
                known: known.chain([environment.placement.own_id()]).collect(),
                unasked: candidates.into(),
                pending: is_reading.then_some((None, now)).into_iter().collect(),
                answer_delay: None,
                deadline: now + REBUILD_TIMEOUT,
                charged_bytes,
                prepaid_count,
            };
            self.jobs.insert(block, job);
        }
        Progress::Pending
    }

    /// Returns the verified parts of segment `id`. Blocks that do not yield it are added to `excluded`.
    pub fn poll_segment(
        &mut self,
        environment: &mut Environment,
        holder: &mut Holder,
        (channel, id): (ChannelId, SegmentId),
        excluded: &mut Vec<Hash>,
        class: WorkClass,
    ) -> Progress<Vec<Part>> {
        while let Some(stripes) = environment.shards.find_stripes(channel, id, excluded) {
            let (mut blocks, mut is_pending) = (Vec::new(), false);
            for &stripe in &stripes {
                match self.poll_block(environment, holder, (channel, stripe), class) {
                    Progress::Done(block) => blocks.push(block),
                    Progress::Pending => is_pending = true,
                    Progress::Failed => {}
                }
            }
            if is_pending {
                return Progress::Pending;
            }
            let verifier =
                ChannelVerifier::new(channel).with_network(environment.control.network_id());
            if let Some(parts) = extract_segment(&blocks, id, verifier) {
                return Progress::Done(parts);
            }
            excluded.extend(stripes);
        }
        Progress::Failed
    }

    /// Takes the answer of a holder, or of this relay's disk.
    pub fn handle_shard(
        &mut self,
        environment: &Environment,
        holder: Option<ConnectionId>,
        block: Hash,
        shard: Option<Box<Shard>>,
    ) -> Result<(), Rejection> {
        if let Some(job) = self.jobs.get_mut(&block)
            && let Some(asked_at) = job.pending.remove(&holder)
            && let Some(shard) = shard.filter(|shard| shard.manifest.hash() == block)
            && job.shards.iter().all(|other| other.index != shard.index)
        {
            shard.verify(environment.control.network_id())?;
            let delay = holder.map(|_| environment.now.instant - asked_at);
            job.answer_delay = job.answer_delay.max(delay);
            // The manifest's holders come first, since the roster may have outgrown their ranks.
            if job.shards.is_empty() {
                let roster = environment.control.records().roster();
                let is_new = |holder: &&RelayId| !job.known.contains(holder);
                let holders = shard.manifest.holders.iter().filter(is_new);
                for relay in holders.filter_map(|&holder| roster.get(holder)) {
                    job.unasked.push_front(relay.clone());
                }
            }
            job.shards.push(*shard);
        }
        Ok(())
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        for job in self.jobs.values_mut() {
            job.pending.remove(&Some(connection));
        }
    }

    /// Asks further holders, and finishes the jobs that have enough shards or cannot get them.
    pub fn advance_jobs(&mut self, environment: &mut Environment, links: &mut Links) {
        let now = environment.now.instant;
        self.results.retain(|(_, _, expires_at)| now < *expires_at);
        self.jobs.retain(|&block, job| {
            let needed_count = DATA_SHARD_COUNT.saturating_sub(job.shards.len());
            if needed_count == 0
                || now >= job.deadline
                || job.pending.is_empty() && job.unasked.is_empty()
            {
                let result = Block::from_shards(&job.shards);
                let lifetime = if result.is_some() {
                    CACHE_LIFETIME
                } else {
                    HEDGE_DELAY
                };
                self.results.push_back((block, result, now + lifetime));
                return false;
            }
            let hedge_delay = (job.answer_delay).map_or(MAX_HEDGE_DELAY, |delay| {
                (2 * delay).clamp(HEDGE_DELAY, MAX_HEDGE_DELAY)
            });
            let recent = job
                .pending
                .values()
                .filter(|&&asked_at| now - asked_at < hedge_delay);
            for _ in recent.count()..needed_count + EXTRA_REQUEST_COUNT {
                if let Some(relay) = job.unasked.pop_front() {
                    match job.prepaid_count {
                        0 => environment
                            .repair_rate
                            .charge_bytes(now, job.charged_bytes, 0),
                        _ => job.prepaid_count -= 1,
                    }
                    let request = ShardMessage::Get {
                        channel: job.channel,
                        block,
                    };
                    job.pending
                        .insert(Some(links.send_message(environment, &relay, request)), now);
                }
            }
            true
        });
        self.results
            .drain(..self.results.len().saturating_sub(MAX_BLOCK_COUNT));
    }
}

/// A stolen key can sign a block of anything, and a reader would blame this relay for passing it on.
fn extract_segment(
    blocks: &[Block],
    id: SegmentId,
    mut verifier: ChannelVerifier,
) -> Option<Vec<Part>> {
    let index = blocks
        .first()?
        .manifest()
        .content
        .segments
        .iter()
        .position(|other| *other == id)?;
    let parts = Block::decode_segments(blocks)?.into_iter().nth(index)?;
    let mut download = SegmentDownload::new(id);
    for part in parts {
        if let Some(verified) = download.push_part(&mut verifier, part).ok()? {
            return Some(verified.iter().map(|part| part.to_part()).collect());
        }
    }
    None
}
