//! Repair: now and then a holder lists a channel's shards on all other holders, and replaces lost ones.
//!
//! Each of a channel's holders does so at its own times and believes no other, so one honest holder
//! is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, Hash};
use gust_wire::{
    Block, ConnectionId, DATA_SHARD_COUNT, Instant, MAX_MISSING_SHARD_COUNT,
    MAX_SHARD_LISTING_LENGTH, SHARD_COUNT, ShardMessage,
};

use super::links::{Links, list_candidates};
use crate::WorkClass;
use crate::archive::environment::Environment;

/// Audits of one channel by one holder within the retention. All its holders together then list each
/// block every few minutes.
const AUDITS_PER_RETENTION: u32 = 6;
const LISTING_TIMEOUT: Duration = Duration::from_secs(4);
/// A relay's stores of younger blocks may still be under way. Short retentions scale it down.
const MIN_AGE: Duration = Duration::from_secs(120);
/// A handshake and a listing, in operations of the budget.
const OPERATIONS_PER_RELAY: u64 = 10;

#[derive(Debug)]
pub struct Auditor {
    interval: Duration,
    audited_at: Instant,
    audit: Option<Audit>,
    /// The blocks that the latest audit found short, with a recipient for each lost shard.
    repairs: Vec<Repair>,
}

#[derive(Debug)]
struct Audit {
    channel: ChannelId,
    first_sequence: u64,
    pending: BTreeMap<ConnectionId, Advertisement>,
    listings: Vec<(Advertisement, BTreeMap<Hash, u8>)>,
    deadline: Instant,
}

#[derive(Debug)]
struct Repair {
    channel: ChannelId,
    block: Hash,
    lost_indices: Vec<u8>,
    /// The relays that answered and hold no shard of the block.
    recipients: Vec<Advertisement>,
}

impl Auditor {
    pub fn new(now: Instant, retention: Duration) -> Self {
        Self {
            interval: retention / AUDITS_PER_RETENTION,
            audited_at: now,
            audit: None,
            repairs: Vec::new(),
        }
    }

    pub fn is_awaiting(&self, connection: ConnectionId) -> bool {
        self.audit
            .iter()
            .any(|audit| audit.pending.contains_key(&connection))
    }

    /// Audits a random channel, on average once per interval each, unless a repair is in progress.
    pub fn handle_tick(&mut self, environment: &mut Environment, links: &mut Links) {
        let now = environment.now.instant;
        if let Some(audit) = self
            .audit
            .take_if(|audit| audit.pending.is_empty() || now >= audit.deadline)
        {
            self.repairs = audit.plan_repairs(environment, MIN_AGE.min(self.interval));
        }
        let elapsed = now - std::mem::replace(&mut self.audited_at, now);
        let channels = environment.shards.list_channels();
        let is_due = environment.rng.f64() * self.interval.as_secs_f64()
            < elapsed.as_secs_f64() * channels.len() as f64;
        let is_idle =
            self.audit.is_none() && self.repairs.is_empty() && !environment.budgets.is_late(now);
        let Some(channel) = environment
            .rng
            .choice(channels)
            .filter(|_| is_due && is_idle)
        else {
            return;
        };
        let candidates = list_candidates(environment, channel);
        if !environment.budgets.try_acquire(
            now,
            WorkClass::Repair,
            OPERATIONS_PER_RELAY * candidates.len() as u64,
        ) {
            return;
        }
        let pages = environment
            .shards
            .get_entries(channel, 0)
            .chunks(MAX_SHARD_LISTING_LENGTH / 2);
        let first_sequence = environment
            .rng
            .choice(pages)
            .map_or(0, |page| page[0].first_sequence());
        let request = ShardMessage::List {
            channel,
            first_sequence,
        };
        let pending = candidates.into_iter().map(|relay| {
            (
                links.send_message(environment, &relay, request.clone()),
                relay,
            )
        });
        self.audit = Some(Audit {
            channel,
            first_sequence,
            pending: pending.collect(),
            listings: Vec::new(),
            deadline: now + LISTING_TIMEOUT,
        });
    }

    pub fn handle_listing(
        &mut self,
        connection: ConnectionId,
        channel: ChannelId,
        shards: Vec<(Hash, u8)>,
    ) {
        if let Some(audit) = self.audit.as_mut().filter(|audit| audit.channel == channel)
            && let Some(relay) = audit.pending.remove(&connection)
        {
            let shards = shards.into_iter().take(MAX_SHARD_LISTING_LENGTH);
            audit.listings.push((relay, shards.collect()));
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(audit) = &mut self.audit {
            audit.pending.remove(&connection);
        }
    }

    /// Returns the block that is repaired next.
    pub fn next_repair(&self) -> Option<(ChannelId, Hash)> {
        self.repairs
            .last()
            .map(|repair| (repair.channel, repair.block))
    }

    /// Sends the lost shards of that block, if it was restored. Each goes to its own holder if that
    /// can take it.
    pub fn finish_repair(
        &mut self,
        environment: &mut Environment,
        links: &mut Links,
        block: Option<Block>,
    ) {
        let Some(mut repair) = self.repairs.pop() else {
            return;
        };
        let mut shards = block
            .and_then(|block| block.to_shards())
            .unwrap_or_default();
        shards.retain(|shard| repair.lost_indices.contains(&shard.index));
        let find_holder = |recipients: &[Advertisement], shard: &gust_wire::Shard| {
            let holder = shard.manifest.holders[usize::from(shard.index)];
            recipients.iter().position(|relay| relay.id() == holder)
        };
        shards.sort_by_key(|shard| find_holder(&repair.recipients, shard).is_none());
        for shard in shards.into_iter().take(repair.recipients.len()) {
            let index = find_holder(&repair.recipients, &shard)
                .unwrap_or_else(|| environment.rng.usize(..repair.recipients.len()));
            let relay = repair.recipients.swap_remove(index);
            environment.stats.repaired_shard_count += 1;
            links.send_message(environment, &relay, ShardMessage::Put(Box::new(shard)));
        }
    }
}

impl Audit {
    /// A relay that hears from under half of the holders is probably cut off itself, and plans nothing.
    fn plan_repairs(self, environment: &Environment, min_age: Duration) -> Vec<Repair> {
        let newest_sequence = (environment.now.unix_ms / 1000).saturating_sub(min_age.as_secs());
        let retained = environment.catalog.compute_retained_from(environment.now)..=newest_sequence;
        let entries = environment
            .shards
            .get_entries(self.channel, self.first_sequence)
            .iter();
        let summaries = entries
            .take(MAX_SHARD_LISTING_LENGTH / 2)
            .map(|entry| &entry.summary);
        let repairs = summaries.filter_map(|summary| {
            let claims = self
                .listings
                .iter()
                .filter_map(|(_, shards)| shards.get(&summary.block));
            let held: BTreeSet<_> = claims.copied().chain([summary.index]).collect();
            let lost_indices: Vec<_> = (0..SHARD_COUNT as u8)
                .filter(|index| !held.contains(index))
                .collect();
            let lacking = self
                .listings
                .iter()
                .filter(|(_, shards)| !shards.contains_key(&summary.block));
            let recipients: Vec<_> = lacking.map(|(relay, _)| relay.clone()).collect();
            let is_due = (MAX_MISSING_SHARD_COUNT + 1..=SHARD_COUNT - DATA_SHARD_COUNT)
                .contains(&lost_indices.len())
                && !recipients.is_empty()
                && retained.contains(summary.content.sequences().end());
            is_due.then_some(Repair {
                channel: self.channel,
                block: summary.block,
                lost_indices,
                recipients,
            })
        });
        repairs
            .filter(|_| self.listings.len() >= SHARD_COUNT / 2)
            .collect()
    }
}
