//! Wide storage: a relay as the spreader of a publisher's blocks, and as the holder of one shard of each.
//!
//! [`Shards`] only routes between `holder`, `spread`, `rebuild`, `restore` and `audit`.

mod audit;
mod block_reader;
mod holder;
mod index;
mod links;
mod rebuild;
mod restore;
mod spread;

use std::time::Duration;

use gust_log::{ChannelId, Hash, Part, Rejection, Signed};
use gust_wire::{
    ConnectionId, Instant, MAX_SHARD_LISTING_LENGTH, Priority, SHARD_COUNT, SegmentId, Shard,
    ShardMessage, ShardReceipt,
};

use self::audit::Auditor;
use self::holder::{Holder, Reader};
pub use self::index::{ShardEntry, ShardIndex};
use self::links::Links;
use self::rebuild::{Progress, Rebuilder};
use self::restore::{Restorer, list_plain_masks};
use self::spread::Spreader;
use super::environment::Environment;
use super::{ArchiveSettings, DiskResponse};
use crate::WorkClass;

/// A reader that has waited this long for a rebuilt segment is told that the relay cannot supply it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A reader's request for a segment that the relay holds only a shard of.
#[derive(Debug)]
pub struct SegmentRequest {
    pub connection: ConnectionId,
    pub request: u32,
    pub token: u64,
    pub channel: ChannelId,
    pub id: SegmentId,
    pub started_at: Instant,
}

#[derive(Debug)]
pub struct Shards {
    links: Links,
    holder: Holder,
    spreader: Spreader,
    next_read_token: u64,
    rebuilder: Rebuilder,
    auditor: Auditor,
    restorer: Restorer,
    /// Each with the blocks that have failed it.
    requests: Vec<(SegmentRequest, Vec<Hash>)>,
    /// Something has happened that a job may be waiting for.
    has_changed: bool,
}

impl Shards {
    pub fn new(settings: &ArchiveSettings) -> Self {
        Self {
            links: Links::default(),
            holder: Holder::new(settings.key.clone(), settings.seed),
            spreader: Spreader::default(),
            next_read_token: 0,
            rebuilder: Rebuilder::default(),
            auditor: Auditor::default(),
            restorer: Restorer::default(),
            requests: Vec::new(),
            has_changed: false,
        }
    }

    pub fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.links.is_dialled(connection)
    }

    /// Only another relay (`is_relay`) may read or list shards.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        is_relay: bool,
        message: ShardMessage,
    ) -> Result<(), Rejection> {
        self.has_changed = true;
        self.links
            .record_answer(environment.now.instant, connection);
        let is_readable = |channel| {
            is_relay
                && !environment
                    .placement
                    .is_blocked(environment.control, channel)
        };
        match message {
            ShardMessage::Spread {
                manifest,
                index_mask,
            } => self.spreader.handle_request(
                environment,
                connection,
                manifest,
                index_mask,
                &mut self.next_read_token,
            )?,
            ShardMessage::Put(shard) => {
                self.store_shard(environment, *shard, Some(connection), is_relay)?
            }
            ShardMessage::Receipts { block, receipts } => {
                self.spreader
                    .handle_receipts(Some(connection), block, receipts)
            }
            ShardMessage::Get { channel, block } => {
                if !(is_readable(channel)
                    && self.holder.read_shard(
                        environment,
                        channel,
                        block,
                        Reader::Peer(connection),
                    ))
                {
                    environment
                        .outbox
                        .send_control(connection, ShardMessage::Data { block, shard: None });
                }
            }
            ShardMessage::Data { block, shard } => {
                self.rebuilder
                    .handle_shard(environment, Some(connection), block, shard)?
            }
            ShardMessage::List { channel, blocks } if is_readable(channel) => {
                let blocks = blocks.into_iter().take(MAX_SHARD_LISTING_LENGTH);
                let listing = ShardMessage::Listing {
                    channel,
                    indices: blocks
                        .map(|(sequence, block)| {
                            environment.shards.find_index(channel, sequence, block)
                        })
                        .collect(),
                    has_capacity: self.holder.has_capacity(environment),
                    plain_masks: list_plain_masks(environment, channel),
                };
                environment.outbox.send_control(connection, listing);
            }
            ShardMessage::List { .. } => {}
            ShardMessage::Listing {
                channel,
                indices,
                has_capacity,
                plain_masks,
            } => self.auditor.handle_listing(
                connection,
                channel,
                indices,
                has_capacity,
                &plain_masks,
            ),
        }
        Ok(())
    }

    pub fn handle_supplementary_offer(&mut self, environment: &Environment, channel: ChannelId) {
        self.auditor.audit_new_blocks(environment, channel);
    }

    pub fn request_segment(&mut self, request: SegmentRequest) {
        self.has_changed = true;
        self.requests.push((request, Vec::new()));
    }

    /// Takes a segment that was read for a block. It has no parts if the read failed.
    pub fn handle_segment(&mut self, environment: &mut Environment, token: u64, parts: Vec<Part>) {
        self.has_changed = true;
        if let Some(shard) =
            self.spreader
                .handle_segment(environment, &mut self.links, token, &parts)
        {
            self.store_shard(environment, shard, None, true)
                .expect("the shard was encoded for a verified manifest");
        }
    }

    /// Processes a response that concerns shards, and returns any other.
    pub fn handle_disk_response(
        &mut self,
        environment: &mut Environment,
        response: DiskResponse,
    ) -> Option<DiskResponse> {
        match response {
            DiskResponse::ShardWritten { token, result } => {
                let (sender, block, receipts) =
                    self.holder.handle_written(environment, token, result)?;
                self.send_receipts(environment, sender, block, receipts);
            }
            DiskResponse::ShardRead { token, result } => {
                match self.holder.handle_read(environment, token, result)? {
                    (Reader::Peer(connection), answer) => {
                        environment.outbox.send(connection, answer, Priority::Bulk)
                    }
                    (Reader::Rebuild, ShardMessage::Data { block, shard }) => {
                        let _ = self.rebuilder.handle_shard(environment, None, block, shard);
                    }
                    (Reader::Rebuild | Reader::Scrub, _) => {}
                }
            }
            DiskResponse::Evicted {
                first_file,
                last_file,
            } => {
                self.holder.expire_files(first_file..=last_file);
                environment.shards.remove_entries(|entry| {
                    (first_file..=last_file).contains(&entry.location.file)
                });
                return Some(response);
            }
            DiskResponse::Expired { last_file } => {
                self.holder.expire_files(0..=last_file);
                environment
                    .shards
                    .remove_entries(|entry| entry.location.file <= last_file);
                return Some(response);
            }
            _ => return Some(response),
        }
        self.has_changed = true;
        None
    }

    /// Lets the repairs proceed that waited for the rate limit.
    pub fn resume_jobs(&mut self) {
        self.has_changed = true;
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        self.has_changed = true;
        self.holder.scrub_shards(environment);
        let has_capacity = self.holder.has_capacity(environment);
        self.auditor.handle_tick(
            environment,
            &mut self.links,
            &mut self.restorer,
            has_capacity,
        );
        self.links.close_idle(environment, |connection| {
            self.spreader.is_awaiting(connection)
                || self.rebuilder.is_awaiting(connection)
                || self.auditor.is_awaiting(connection)
        });
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.requests
            .retain(|(request, _)| request.connection != connection);
        if self.links.is_dialled(connection) {
            self.has_changed = true;
            self.links.remove_connection(connection);
            self.spreader.remove_connection(connection);
            self.rebuilder.remove_connection(connection);
            self.auditor.remove_connection(connection);
        }
    }

    /// Advances every job. Returns the requests that are finished, without parts if they failed.
    pub fn advance_jobs(
        &mut self,
        environment: &mut Environment,
    ) -> Vec<(SegmentRequest, Vec<Part>)> {
        let mut finished = Vec::new();
        if !std::mem::take(&mut self.has_changed) {
            return finished;
        }
        self.spreader.finish_jobs(environment);
        self.rebuilder.advance_jobs(environment, &mut self.links);
        for (request, mut excluded) in std::mem::take(&mut self.requests) {
            let segment = (request.channel, request.id);
            match self.rebuilder.poll_segment(
                environment,
                &mut self.holder,
                segment,
                &mut excluded,
                WorkClass::Read,
            ) {
                Progress::Done(parts) => finished.push((request, parts)),
                Progress::Pending
                    if environment.now.instant - request.started_at < REQUEST_TIMEOUT =>
                {
                    self.requests.push((request, excluded))
                }
                _ => finished.push((request, Vec::new())),
            }
        }
        for (channel, hash) in self.auditor.list_repairs() {
            let block = match self.rebuilder.poll_block(
                environment,
                &mut self.holder,
                (channel, hash),
                WorkClass::Repair,
            ) {
                Progress::Pending => continue,
                Progress::Done(block) => Some(block),
                Progress::Failed => None,
            };
            if let Some(shard) =
                self.auditor
                    .finish_repair(environment, &mut self.links, hash, block)
            {
                self.store_shard(environment, shard, None, true)
                    .expect("the shard was encoded for a verified manifest");
            }
            self.has_changed = true;
        }
        self.restorer
            .advance_jobs(environment, &mut self.holder, &mut self.rebuilder);
        // Sends the first requests of the jobs that have just started.
        self.rebuilder.advance_jobs(environment, &mut self.links);
        finished
    }

    fn store_shard(
        &mut self,
        environment: &mut Environment,
        shard: Shard,
        sender: Option<ConnectionId>,
        is_from_relay: bool,
    ) -> Result<(), Rejection> {
        let block = shard.manifest.hash();
        if let Some(receipts) =
            self.holder
                .store_shard(environment, shard, sender, is_from_relay)?
        {
            self.send_receipts(environment, sender, block, receipts);
        }
        Ok(())
    }

    fn send_receipts(
        &mut self,
        environment: &mut Environment,
        sender: Option<ConnectionId>,
        block: Hash,
        mut receipts: Vec<Signed<ShardReceipt>>,
    ) {
        receipts.retain(|_| !environment.control.has_departed());
        match sender {
            Some(sender) => environment
                .outbox
                .send_control(sender, ShardMessage::Receipts { block, receipts }),
            None => self.spreader.handle_receipts(None, block, receipts),
        }
    }
}

/// Returns the operations of the budget that coding, hashing and sending a block of `length` bytes take.
fn measure_operations(length: usize) -> u64 {
    (SHARD_COUNT + length / 10_000) as u64
}
