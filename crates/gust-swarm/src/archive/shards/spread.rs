//! A home's side of spreading: it encodes a publisher's block from its own copies, sends each holder
//! its shard, and returns their receipts.

use std::time::Duration;

use gust_log::{Delegated, Hash, Part, Rejection, Signed};
use gust_wire::{Block, BlockManifest, ConnectionId, Instant, Shard, ShardMessage, ShardReceipt};

use super::holder::is_acceptable;
use super::links::Links;
use super::measure_operations;
use crate::WorkClass;
use crate::archive::environment::Environment;
use crate::archive::reads::ReadPurpose;
use crate::recent_set::RecentSet;

/// Time for the reads, a handshake, slow start and the holder's fsync.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(4);
/// Each job holds up to 5 MB of shards in the send queues.
const MAX_JOB_COUNT: usize = 8;

#[derive(Debug, Default)]
pub struct Spreader {
    jobs: Vec<Job>,
    /// Anyone can replay a manifest, so each is spread once.
    spread_blocks: RecentSet<Hash, 16_384>,
    next_token: u64,
}

#[derive(Debug)]
struct Job {
    publisher: ConnectionId,
    manifest: Delegated<BlockManifest>,
    index_mask: u32,
    /// The segments, as far as they have been read. The first has `first_token`.
    segments: Vec<Option<Vec<Part>>>,
    first_token: u64,
    /// The holders that owe an answer. `None` is this relay.
    pending: Vec<Option<ConnectionId>>,
    receipts: Vec<Signed<ShardReceipt>>,
    deadline: Instant,
}

impl Spreader {
    pub fn is_awaiting(&self, connection: ConnectionId) -> bool {
        self.jobs
            .iter()
            .any(|job| job.pending.contains(&Some(connection)))
    }

    pub fn handle_request(
        &mut self,
        environment: &mut Environment,
        publisher: ConnectionId,
        manifest: Delegated<BlockManifest>,
        index_mask: u32,
    ) -> Result<(), Rejection> {
        let (now, channel, block) = (environment.now.instant, manifest.channel, manifest.hash());
        let ids = manifest.content.segments.iter();
        let index = environment.catalog.index();
        let entries: Option<Vec<_>> = ids
            .map(|id| index.find_entry(channel, id.sequence, id.last_hash))
            .collect();
        let is_possible = self.jobs.len() < MAX_JOB_COUNT
            && !self.spread_blocks.contains(&block)
            && is_acceptable(environment, &manifest);
        if is_possible && entries.is_some() {
            manifest
                .delegation
                .check_network(environment.control.network_id())?;
            manifest.verify(channel)?;
        }
        let Some(entries) = entries.filter(|_| {
            is_possible
                && environment.budgets.try_acquire(
                    now,
                    WorkClass::Repair,
                    measure_operations(manifest.length as usize),
                )
        }) else {
            let receipts = Vec::new();
            environment
                .outbox
                .send_control(publisher, ShardMessage::Receipts { block, receipts });
            return Ok(());
        };
        let first_token = self.next_token;
        self.next_token += entries.len() as u64;
        let mut reads = (first_token..).zip(&entries);
        let is_reading = reads.all(|(token, entry)| {
            environment
                .catalog
                .try_read_segment(channel, *entry, ReadPurpose::Spread(token))
        });
        self.jobs.push(Job {
            publisher,
            manifest,
            index_mask,
            segments: vec![None; entries.len()],
            first_token,
            pending: Vec::new(),
            receipts: Vec::new(),
            deadline: now + SPREAD_TIMEOUT * u32::from(is_reading),
        });
        Ok(())
    }

    /// Takes one segment, and sends the shards once all are read. Returns this relay's own, if it has one.
    pub fn handle_segment(
        &mut self,
        environment: &mut Environment,
        links: &mut Links,
        token: u64,
        parts: Vec<Part>,
    ) -> Option<Shard> {
        let job = self.jobs.iter_mut().rfind(|job| job.first_token <= token)?;
        *job.segments.get_mut((token - job.first_token) as usize)? = Some(parts);
        if job.segments.contains(&None) {
            return None;
        }
        let segments: Vec<_> = job.segments.drain(..).flatten().collect();
        let shards = Block::from_segments(job.manifest.clone(), &segments)?.to_shards()?;
        self.spread_blocks.insert(job.manifest.hash());
        let mut own_shard = None;
        for (shard, &holder) in std::iter::zip(shards, &job.manifest.holders) {
            if job.index_mask & (1 << shard.index) == 0 {
                continue;
            }
            if holder == environment.placement.own_id() {
                job.pending.push(None);
                own_shard = Some(shard);
            } else if let Some(relay) = environment.control.records().roster().get(holder) {
                let connection =
                    links.send_message(environment, relay, ShardMessage::Put(Box::new(shard)));
                job.pending.push(Some(connection));
            }
        }
        own_shard
    }

    /// Takes the answer of a holder, or of this relay. The publisher verifies the receipt.
    pub fn handle_receipts(
        &mut self,
        holder: Option<ConnectionId>,
        block: Hash,
        receipts: Vec<Signed<ShardReceipt>>,
    ) {
        if let Some(job) = self
            .jobs
            .iter_mut()
            .find(|job| job.manifest.hash() == block)
            && job.pending.extract_if(.., |other| *other == holder).count() > 0
        {
            job.receipts.extend(receipts.into_iter().next());
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        for job in &mut self.jobs {
            job.pending.retain(|holder| *holder != Some(connection));
        }
    }

    /// Answers the publishers whose jobs are complete or overdue.
    pub fn finish_jobs(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        let is_finished = |job: &mut Job| {
            job.segments.is_empty() && job.pending.is_empty() || now >= job.deadline
        };
        for Job {
            publisher,
            manifest,
            receipts,
            ..
        } in self.jobs.extract_if(.., is_finished)
        {
            let block = manifest.hash();
            environment
                .outbox
                .send_control(publisher, ShardMessage::Receipts { block, receipts });
        }
    }
}
