//! Releases the plain copies that a spread block makes surplus.
//!
//! A relay believes neither the spreader nor a session key. It verifies the receipts, checks the
//! holders against its own roster, and encodes its own copy to compare the Merkle root.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gust_log::{Delegated, HOME_COUNT, Part, Rejection, SAVED_DOMAIN_COUNT, Signed};
use gust_wire::{
    BlockManifest, ConnectionId, DATA_SHARD_COUNT, Instant, SHARD_CANDIDATE_COUNT, SHARD_COUNT,
    ShardReceipt,
};

use super::block_reader::BlockReader;
use super::holder::is_acceptable;
use super::measure_operations;
use crate::WorkClass;
use crate::archive::environment::Environment;
use crate::archive::markers::create_marker;
use crate::archive::settings::ROUND_INTERVAL;

/// One plain copy stays, or two if a shard has no receipt. Beyond this all five stay. A colluding
/// spreader chooses which shards are missing; `journal/wide-storage.md` has the calculation.
pub const MAX_UNCONFIRMED_COUNT: usize = 1;
/// Confirmed shards outside the two largest domains. A save outlasts the loss of two domains, so the
/// shards must too, with two to spare.
const MIN_SURVIVING_COUNT: usize = DATA_SHARD_COUNT + 2;
/// Blocks that wait to be compared: 20 MB.
const MAX_QUEUE_LENGTH: usize = 4096;
/// The share of one connection.
const MAX_REPORTS_PER_SENDER: usize = MAX_QUEUE_LENGTH / 64;

#[derive(Debug, Default)]
pub struct Releaser {
    queue: VecDeque<Report>,
    /// The block that is being compared, and whether this relay's copy is surplus.
    job: Option<(BlockReader, bool)>,
    /// The verified stripes of runs that have further ones.
    stripes: VecDeque<(Delegated<BlockManifest>, bool)>,
}

#[derive(Debug)]
struct Report {
    due_at: Instant,
    /// `None` is this relay.
    sender: Option<ConnectionId>,
    manifest: Delegated<BlockManifest>,
    receipts: Vec<Signed<ShardReceipt>>,
}

impl Releaser {
    /// Queues a block that is reported as spread. It waits for a repair round, since its last segments
    /// may not have reached this relay yet.
    pub fn handle_report(
        &mut self,
        now: Instant,
        sender: Option<ConnectionId>,
        manifest: Delegated<BlockManifest>,
        receipts: Vec<Signed<ShardReceipt>>,
    ) {
        let queued = self
            .queue
            .iter()
            .filter(|report| sender.is_some() && report.sender == sender);
        if self.queue.len() < MAX_QUEUE_LENGTH
            && queued.count() < MAX_REPORTS_PER_SENDER
            && receipts.len() <= SHARD_COUNT
        {
            let due_at = now + ROUND_INTERVAL;
            self.queue.push_back(Report {
                due_at,
                sender,
                manifest,
                receipts,
            });
        }
    }

    /// Starts to compare the next block, if the background budget allows it.
    pub fn advance_job(&mut self, environment: &mut Environment, next_token: &mut u64) {
        let now = environment.now.instant;
        while self.job.is_none()
            && let Some(report) = self.queue.pop_front_if(|report| now >= report.due_at)
        {
            let manifest = report.manifest.clone();
            let Some(entries) = BlockReader::find_entries(environment, &manifest)
                .filter(|entries| entries.iter().any(|entry| !entry.is_spread()))
                .filter(|_| is_acceptable(environment, &manifest))
            else {
                continue;
            };
            let operation_count = measure_operations(manifest.length as usize);
            if !environment
                .budgets
                .try_acquire(now, WorkClass::Repair, operation_count)
            {
                return self.queue.push_front(report);
            }
            if let Ok(Some(keeper_count)) =
                count_confirmed(environment, &manifest, &report.receipts).map(count_keepers)
            {
                let is_surplus = !is_keeper(environment, &manifest, keeper_count);
                self.job = BlockReader::start_reads(environment, manifest, &entries, next_token)
                    .map(|reader| (reader, is_surplus));
            }
        }
    }

    /// Takes one segment, and marks the run as spread once every stripe matches its manifest.
    pub fn handle_segment(&mut self, environment: &mut Environment, token: u64, parts: &[Part]) {
        let is_read = |(reader, _): &mut (BlockReader, bool)| reader.insert_segment(token, parts);
        let Some((reader, is_surplus)) = self.job.take_if(is_read) else {
            return;
        };
        // A stolen session key can commit to other bytes. The identity key is the streamer.
        let manifest = reader.manifest().clone();
        let is_trusted = manifest.delegation.is_for_statements() && reader.is_intact();
        if !is_trusted
            && !reader
                .to_block()
                .is_some_and(|block| block.matches_manifest())
        {
            return;
        }
        let is_same_run = |other: &Delegated<BlockManifest>| {
            (other.serial(), &other.content.segments)
                == (manifest.serial(), &manifest.content.segments)
        };
        self.stripes.truncate(MAX_QUEUE_LENGTH);
        self.stripes.push_front((manifest.clone(), is_surplus));
        let run = self.stripes.iter().filter(|(other, _)| is_same_run(other));
        let indices: BTreeSet<_> = run.clone().map(|(other, _)| other.content.stripe).collect();
        if indices.len() < usize::from(manifest.content.stripe_count) {
            return;
        }
        let is_surplus = run.clone().all(|&(_, is_surplus)| is_surplus);
        self.stripes.retain(|(other, _)| !is_same_run(other));
        let marker = create_marker(manifest, is_surplus, reader.iter_parts());
        environment
            .catalog
            .write_marker(environment.now.instant, marker);
    }
}

/// Returns for each domain the number of shards with a valid receipt from a distinct, eligible holder.
fn count_confirmed(
    environment: &mut Environment,
    manifest: &Delegated<BlockManifest>,
    receipts: &[Signed<ShardReceipt>],
) -> Result<Vec<usize>, Rejection> {
    let (channel, block) = (manifest.channel, manifest.hash());
    manifest
        .delegation
        .check_network(environment.control.network_id())?;
    manifest.verify(channel)?;
    let roster = environment.control.records().roster();
    let order = (environment.placement).get_order(roster, channel, SHARD_CANDIDATE_COUNT);
    let mut eligible: BTreeMap<_, _> = (order.iter().take(SHARD_CANDIDATE_COUNT))
        .map(|relay| (relay.id(), relay.domain()))
        .collect();
    let mut domain_counts = BTreeMap::<_, usize>::new();
    for receipt in receipts.iter().filter(|receipt| receipt.block == block) {
        if let Some(&holder) = manifest.holders.get(usize::from(receipt.index))
            && receipt.verify_signature(holder).is_ok()
            && let Some(domain) = eligible.remove(&holder)
        {
            *domain_counts.entry(domain).or_default() += 1;
        }
    }
    Ok(domain_counts.into_values().collect())
}

/// Returns how many plain copies stay, given the confirmed shards of each domain, or `None` for all.
fn count_keepers(mut domain_counts: Vec<usize>) -> Option<usize> {
    domain_counts.sort_unstable();
    let unconfirmed_count = SHARD_COUNT - domain_counts.iter().sum::<usize>();
    let surviving_count: usize = domain_counts
        .iter()
        .rev()
        .skip(SAVED_DOMAIN_COUNT - 1)
        .sum();
    (unconfirmed_count <= MAX_UNCONFIRMED_COUNT && surviving_count >= MIN_SURVIVING_COUNT)
        .then_some(1 + unconfirmed_count)
}

/// The homes take turns, so that they share the disk space and the readers. A pair of keepers is
/// always the same, or any two colluding homes could form it.
fn is_keeper(environment: &mut Environment, manifest: &BlockManifest, keeper_count: usize) -> bool {
    let roster = environment.control.records().roster();
    let order = environment
        .placement
        .get_order(roster, manifest.channel, HOME_COUNT);
    let first_rank = match keeper_count {
        1 => usize::from(manifest.content.segments[0].last_hash.0[0]),
        _ => 0,
    };
    (first_rank..first_rank + keeper_count)
        .filter_map(|rank| order.get(rank % HOME_COUNT))
        .any(|relay| relay.id() == environment.placement.own_id())
}
