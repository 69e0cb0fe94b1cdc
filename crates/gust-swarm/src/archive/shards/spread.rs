//! A home's side of spreading: it encodes a publisher's block from its own copies, sends each holder
//! its shard, and returns their receipts.

use std::time::Duration;

use gust_log::{Delegated, Hash, Part, Rejection, Signed};
use gust_wire::{BlockManifest, ConnectionId, Instant, Shard, ShardMessage, ShardReceipt};

use super::block_reader::BlockReader;
use super::holder::is_acceptable;
use super::links::{Links, is_link_silent};
use super::measure_operations;
use crate::WorkClass;
use crate::archive::environment::Environment;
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
}

#[derive(Debug)]
struct Job {
    publisher: ConnectionId,
    manifest: Delegated<BlockManifest>,
    index_mask: u32,
    /// `None` once the shards are sent.
    reader: Option<BlockReader>,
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
        next_token: &mut u64,
    ) -> Result<(), Rejection> {
        let (now, channel, block) = (environment.now.instant, manifest.channel, manifest.hash());
        let entries = BlockReader::find_entries(environment, &manifest);
        let is_possible = self.jobs.len() < MAX_JOB_COUNT
            && !self.spread_blocks.contains(&block)
            && is_acceptable(environment, &manifest);
        if is_possible && entries.is_some() {
            manifest
                .delegation
                .check_network(environment.control.network_id())?;
            manifest.verify(channel)?;
        }
        let operation_count = measure_operations(manifest.length as usize);
        let reader = entries
            .filter(|_| {
                is_possible
                    && environment
                        .budgets
                        .try_acquire(now, WorkClass::Repair, operation_count)
            })
            .and_then(|entries| {
                BlockReader::start_reads(environment, manifest.clone(), &entries, next_token)
            });
        if reader.is_none() {
            let receipts = Vec::new();
            environment
                .outbox
                .send_control(publisher, ShardMessage::Receipts { block, receipts });
            return Ok(());
        }
        self.jobs.push(Job {
            publisher,
            manifest,
            index_mask,
            reader,
            pending: Vec::new(),
            receipts: Vec::new(),
            deadline: now + SPREAD_TIMEOUT,
        });
        Ok(())
    }

    /// Takes one segment, and sends the shards once all are read. Returns this relay's own, if it has one.
    pub fn handle_segment(
        &mut self,
        environment: &mut Environment,
        links: &mut Links,
        token: u64,
        parts: &[Part],
    ) -> Option<Shard> {
        let (reader, job) = self.jobs.iter_mut().find_map(|job| {
            let reader = job
                .reader
                .take_if(|reader| reader.insert_segment(token, parts))?;
            Some((reader, job))
        })?;
        let shards = reader.to_block()?.to_shards()?;
        self.spread_blocks.insert(job.manifest.hash());
        let mut own_shard = None;
        for (shard, &holder) in std::iter::zip(shards, &job.manifest.holders) {
            if job.index_mask & (1 << shard.index) == 0 {
                continue;
            }
            if holder == environment.placement.own_id() {
                job.pending.push(None);
                own_shard = Some(shard);
            } else if let Some(relay) = environment.control.records().roster().get(holder)
                && relay.has_storage()
            {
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
        let is_silent = |holder: &Option<ConnectionId>| {
            holder.is_some_and(|connection| is_link_silent(environment, connection))
        };
        let is_finished = |job: &mut Job| {
            job.reader.is_none() && job.pending.iter().all(is_silent) || now >= job.deadline
        };
        let finished: Vec<_> = self.jobs.extract_if(.., is_finished).collect();
        for Job {
            publisher,
            manifest,
            receipts,
            ..
        } in finished
        {
            let block = manifest.hash();
            environment
                .outbox
                .send_control(publisher, ShardMessage::Receipts { block, receipts });
        }
    }
}
