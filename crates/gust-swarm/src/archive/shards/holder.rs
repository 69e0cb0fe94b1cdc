//! Stores the shards that a relay is sent, and reads them back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelId, Delegated, Hash, Rejection, SecretKey, Signed};
use gust_wire::{
    BlockManifest, ConnectionId, Instant, SHARD_COUNT, Shard, ShardMessage, ShardReceipt,
    ShardSummary,
};

use super::audit::compute_repaired_range;
use super::index::ShardEntry;
use crate::archive::disk_queue::DiskClass;
use crate::archive::environment::Environment;
use crate::archive::scrub::Scrubber;
use crate::archive::settings::ROUND_INTERVAL;
use crate::archive::{DiskError, DiskRequest, Location};

/// Writes, and reads, that may wait for the disk: 50 MB of the largest shards.
const MAX_PENDING_COUNT: usize = 256;
/// Blocks of one key that start at one sequence: the stripes of a run, twice over.
const MAX_BLOCKS_PER_SEQUENCE: usize = 32;
/// The longest outage after which a relay that has not observed it still takes repaired shards.
const MAX_UNOBSERVED_OUTAGE_SECONDS: u64 = 24 * 3600;

/// Who waits for a shard from the disk.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    Peer(ConnectionId),
    Rebuild,
    /// The read only verifies the shard.
    Scrub,
}

#[derive(Debug)]
pub struct Holder {
    key: SecretKey,
    /// By token. A write that this relay made for itself has no sender.
    writes: BTreeMap<u64, (ShardSummary, Option<ConnectionId>)>,
    reads: BTreeMap<u64, (ChannelId, Hash, Location, Reader)>,
    scrubber: Scrubber<(ChannelId, Hash)>,
    next_token: u64,
    /// After a failed write: until when audits are told to send no shards.
    full_until: Instant,
}

impl Holder {
    pub fn new(key: SecretKey, seed: u64) -> Self {
        Self {
            key,
            writes: BTreeMap::new(),
            reads: BTreeMap::new(),
            scrubber: Scrubber::new(seed),
            next_token: 0,
            full_until: Instant::default(),
        }
    }

    pub fn has_capacity(&self, environment: &Environment) -> bool {
        environment.control.advertisement().has_storage()
            && environment.now.instant >= self.full_until
            && environment
                .catalog
                .accepts_supplementary(environment.now.instant)
    }

    /// Starts to store `shard`. Returns the receipts if they do not have to wait for the disk.
    pub fn store_shard(
        &mut self,
        environment: &mut Environment,
        shard: Shard,
        sender: Option<ConnectionId>,
        is_from_relay: bool,
    ) -> Result<Option<Vec<Signed<ShardReceipt>>>, Rejection> {
        let summary = shard.to_summary();
        let (channel, first_sequence) = (summary.channel, *summary.content.sequences().start());
        let held = environment
            .shards
            .find_entry(channel, summary.block)
            .cloned();
        // The shard of another relay is a repair, and must not displace this relay's own.
        let is_assigned = shard.manifest.holders.get(usize::from(shard.index))
            == Some(&environment.placement.own_id());
        // A publisher that looks for a spare holder can count any shard that repair has put here first.
        if let Some(held) = &held
            && !held.is_recovered
            && (held.summary.index == summary.index || !is_assigned && !is_from_relay)
        {
            return Ok(Some(vec![self.sign_receipt(&held.summary)]));
        }
        let is_pending = self
            .writes
            .values()
            .any(|(other, _)| other.block == summary.block);
        let later = environment
            .shards
            .get_entries(channel, first_sequence)
            .iter();
        let rivals = later.take_while(|entry| entry.first_sequence() == first_sequence);
        if !is_assigned && sender.is_some() && (held.is_some() || is_pending)
            || rivals
                .filter(|entry| entry.summary.serial == summary.serial)
                .count()
                >= MAX_BLOCKS_PER_SEQUENCE
            || self.writes.len() >= MAX_PENDING_COUNT
            || !environment.catalog.accepts_repair(environment.now.instant)
            || !is_storable(environment, &shard.manifest, is_from_relay)
            // A revocation spares vouched video, so its shards are still repaired.
            || is_revoked(environment, &shard.manifest) && !is_from_relay
        {
            return Ok(Some(Vec::new()));
        }
        shard.verify(environment.control.network_id())?;
        if is_from_relay
            && sender.is_some()
            && summary.content.sequences().end() <= compute_repaired_range(environment).end()
        {
            environment.repair_rate.charge_bytes(
                environment.now.instant,
                shard.data.len() as u64,
                0,
            );
        }
        // They are written first, so the receipt covers them.
        for statement in shard
            .manifest
            .statements
            .iter()
            .filter(|statement| statement.channel() == channel)
        {
            // The signer of the manifest is at fault for an invalid one, not the sender.
            let _ = environment.store_statement(statement.clone(), None);
        }
        let (token, clock_seconds) = (
            self.next_token,
            environment
                .catalog
                .read_retention_clock(environment.now.instant),
        );
        self.next_token += 1;
        self.writes.insert(token, (summary, sender));
        let request = DiskRequest::WriteShard {
            token,
            clock_seconds,
            shard: Box::new(shard),
        };
        environment
            .catalog
            .request_disk(DiskClass::Background, request);
        Ok(None)
    }

    /// Returns the sender of a finished write, with the block and its receipts.
    pub fn handle_written(
        &mut self,
        environment: &mut Environment,
        token: u64,
        result: Result<Location, DiskError>,
    ) -> Option<(Option<ConnectionId>, Hash, Vec<Signed<ShardReceipt>>)> {
        let (summary, sender) = self.writes.remove(&token)?;
        let (block, receipts) = (
            summary.block,
            Vec::from_iter(result.map(|_| self.sign_receipt(&summary))),
        );
        if let Ok(location) = result {
            environment.shards.insert_entry(ShardEntry {
                summary,
                location,
                is_recovered: false,
            });
        } else if result == Err(DiskError::Reserved) {
            environment
                .catalog
                .record_space_shortage(environment.now.instant);
        } else {
            self.full_until = environment.now.instant + ROUND_INTERVAL * SHARD_COUNT as u32;
        }
        Some((sender, block, receipts))
    }

    /// Starts to read this relay's shard of `block`, and returns whether it did.
    pub fn read_shard(
        &mut self,
        environment: &mut Environment,
        channel: ChannelId,
        block: Hash,
        reader: Reader,
    ) -> bool {
        let entry = environment.shards.find_entry(channel, block);
        let Some(&ShardEntry { location, .. }) =
            entry.filter(|_| self.reads.len() < MAX_PENDING_COUNT)
        else {
            return false;
        };
        self.start_read(environment, (channel, block), location, reader);
        true
    }

    /// Starts the next reads that look for damage, once the previous ones are done.
    pub fn scrub_shards(&mut self, environment: &mut Environment) {
        let (now, shards) = (environment.now.instant, &*environment.shards);
        if environment.budgets.is_recovering(now)
            || self
                .reads
                .values()
                .any(|(.., reader)| matches!(reader, Reader::Scrub))
        {
            return;
        }
        let records = shards
            .iter_entries()
            .map(|entry| (entry.location, (entry.summary.channel, entry.summary.block)));
        let is_indexed = |&(channel, block): &_| shards.find_entry(channel, block).is_some();
        for (location, record) in self.scrubber.poll_reads(now, records, is_indexed) {
            self.start_read(environment, record, location, Reader::Scrub);
        }
    }

    pub fn expire_files(&mut self, files: RangeInclusive<u32>) {
        self.scrubber.expire_files(files);
    }

    fn start_read(
        &mut self,
        environment: &mut Environment,
        (channel, block): (ChannelId, Hash),
        location: Location,
        reader: Reader,
    ) {
        let token = self.next_token;
        self.next_token += 1;
        self.reads.insert(token, (channel, block, location, reader));
        environment
            .catalog
            .request_disk(DiskClass::Read, DiskRequest::ReadShard { token, location });
    }

    /// Returns the reader of a finished read, with its answer. A corrupt shard is forgotten, so that
    /// an audit replaces it.
    pub fn handle_read(
        &mut self,
        environment: &mut Environment,
        token: u64,
        result: Result<Box<Shard>, DiskError>,
    ) -> Option<(Reader, ShardMessage)> {
        let (channel, block, location, reader) = self.reads.remove(&token)?;
        let result = result.and_then(|shard| {
            let is_intact = shard.manifest.hash() == block
                && shard.verify(environment.control.network_id()).is_ok();
            is_intact.then_some(shard).ok_or(DiskError::Corrupt)
        });
        let indexed_location = environment
            .shards
            .find_entry(channel, block)
            .map(|entry| entry.location);
        if result == Err(DiskError::Corrupt) && indexed_location == Some(location) {
            environment.stats.corrupt_count += 1;
            environment
                .shards
                .remove_entries(|entry| entry.location == location);
            self.scrubber.record_damage(location, (channel, block));
        } else if let (Ok(shard), None) = (&result, indexed_location)
            && self.scrubber.take_recovered(location).is_some()
        {
            environment.shards.insert_entry(ShardEntry {
                summary: shard.to_summary(),
                location,
                is_recovered: true,
            });
        }
        Some((
            reader,
            ShardMessage::Data {
                block,
                shard: result.ok(),
            },
        ))
    }

    fn sign_receipt(&self, summary: &ShardSummary) -> Signed<ShardReceipt> {
        let ShardSummary { block, index, .. } = *summary;
        Signed::sign(ShardReceipt { block, index }, &self.key)
    }
}

/// Returns whether the relay spreads the block of the unverified `manifest`.
pub fn is_acceptable(environment: &mut Environment, manifest: &Delegated<BlockManifest>) -> bool {
    !is_revoked(environment, manifest) && is_storable(environment, manifest, false)
}

fn is_revoked(environment: &Environment, manifest: &Delegated<BlockManifest>) -> bool {
    manifest.serial() < environment.control.records().floor(manifest.channel)
}

fn is_storable(
    environment: &mut Environment,
    manifest: &BlockManifest,
    is_from_relay: bool,
) -> bool {
    let latest_sequence = environment.now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS;
    let (catalog, now) = (&environment.catalog, environment.now);
    let first_sequence = match is_from_relay {
        true => (catalog.compute_repaired_from(now)).saturating_sub(MAX_UNOBSERVED_OUTAGE_SECONDS),
        false => catalog.compute_retained_from(now),
    };
    (first_sequence..=latest_sequence).contains(manifest.content.sequences().end())
        && environment.accepts_video(manifest.channel)
}
