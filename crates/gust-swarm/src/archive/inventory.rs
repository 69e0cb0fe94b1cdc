//! Inventories and audits: how two holders compare a channel.

use std::collections::BTreeMap;

use gust_log::{ChannelId, Hash, MAX_VOUCH_LENGTH, Part, Statement};
use gust_wire::{INVENTORY_BLOCK_LENGTH, InventoryBlock, MAX_INVENTORY_BLOCKS, SegmentId};

use super::environment::Environment;
use super::settings::ROUND_INTERVAL;

/// Bytes that an audit samples from each part: too many to guess.
const AUDIT_SAMPLE_LENGTH: usize = 32;

/// Summarizes `ids` and `statements`, keeping the newest [`MAX_INVENTORY_BLOCKS`] blocks.
pub(super) fn summarize_inventory<'a>(
    ids: impl Iterator<Item = SegmentId>,
    statements: impl Iterator<Item = &'a Statement>,
) -> Vec<InventoryBlock> {
    let mut blocks = BTreeMap::new();
    for id in ids {
        let block = blocks
            .entry(to_block_start(id.sequence))
            .or_insert_with_key(create_block);
        block.sequence_mask |= to_mask_bit(id.sequence);
        block.digest ^= to_digest(id.last_hash);
    }
    for statement in statements {
        let first_sequence = to_block_start(*statement.sequences().start());
        let block = blocks
            .entry(first_sequence)
            .or_insert_with_key(create_block);
        block.statement_digest ^= to_digest(statement.hash());
    }
    let mut blocks: Vec<_> = blocks.into_values().collect();
    blocks.drain(..blocks.len().saturating_sub(MAX_INVENTORY_BLOCKS));
    blocks
}

/// Returns whether `blocks` are aligned, ascending and within their count limit.
pub(super) fn is_well_formed(blocks: &[InventoryBlock]) -> bool {
    (1..=MAX_INVENTORY_BLOCKS).contains(&blocks.len())
        && blocks.is_sorted_by(|left, right| left.first_sequence < right.first_sequence)
        && blocks
            .iter()
            .all(|block| block.first_sequence.is_multiple_of(INVENTORY_BLOCK_LENGTH))
}

/// Returns the `offered` blocks that differ, each with the mask of the sequences of which no segment is held.
/// `is_settled` says whether everything behind a [`compute_difference_digest`] is held.
pub(super) fn compare_inventory(
    environment: &Environment,
    channel: ChannelId,
    offered: &[InventoryBlock],
    is_supplementary: bool,
    is_settled: impl Fn(u64) -> bool,
) -> Vec<(InventoryBlock, u64)> {
    let (now, catalog) = (environment.now, &*environment.catalog);
    let is_different = |(block, held): &(&InventoryBlock, InventoryBlock)| {
        let last_sequence = get_last_sequence(block);
        let named =
            block.first_sequence..=last_sequence.saturating_add(MAX_VOUCH_LENGTH as u64 - 1);
        // A recent block gains a vouch every second, which would take a listing in every round.
        let is_recent =
            now.unix_ms / 1000 <= last_sequence.saturating_add(ROUND_INTERVAL.as_secs());
        held != *block
            && !(held.sequence_mask == block.sequence_mask
                && is_settled(compute_difference_digest(block, held)))
            && !(is_supplementary && is_recent && held.digest == block.digest)
            && (block.sequence_mask != 0 || catalog.is_retained(now, channel, named))
    };
    std::iter::zip(
        offered,
        summarize_held(environment, channel, offered, is_supplementary),
    )
    .filter(is_different)
    .map(|(block, held)| (*block, block.sequence_mask ^ held.sequence_mask))
    .collect()
}

/// Identifies the statements of an `offered` block, and the segments in which it differs from `held`.
pub(super) fn compute_difference_digest(offered: &InventoryBlock, held: &InventoryBlock) -> u64 {
    offered.statement_digest ^ offered.digest ^ held.digest
}

/// Returns this relay's summary of each `offered` block. Only the offered sequences count, so holders
/// whose ranges differ at the ends still match.
pub(super) fn summarize_held(
    environment: &Environment,
    channel: ChannelId,
    offered: &[InventoryBlock],
    is_supplementary: bool,
) -> Vec<InventoryBlock> {
    let (catalog, floor) = (
        &*environment.catalog,
        environment.control.records().floor(channel),
    );
    let coded = match is_supplementary {
        true => environment.shards.list_segments(channel),
        false => Vec::new(),
    };
    let summarize_block = |block: &InventoryBlock| {
        let sequences = block.first_sequence..=get_last_sequence(block);
        let entries = catalog.index().get_range(channel, sequences.clone()).iter();
        let entries = entries.filter(|entry| is_supplementary || !entry.is_evictable);
        let coded = coded[coded.partition_point(|id| id.sequence < block.first_sequence)..].iter();
        let mut ids: Vec<_> = (entries.map(|entry| entry.id))
            .chain(
                coded
                    .copied()
                    .take_while(|id| sequences.contains(&id.sequence)),
            )
            .filter(|id| includes_sequence(block, id.sequence))
            .collect();
        ids.sort_unstable();
        ids.dedup();
        let statements = catalog.statements().iter_range(channel, sequences, floor);
        (summarize_inventory(ids.into_iter(), statements).pop())
            .filter(|held| held.first_sequence == block.first_sequence)
            .unwrap_or_else(|| create_block(&block.first_sequence))
    };
    offered.iter().map(summarize_block).collect()
}

fn create_block(&first_sequence: &u64) -> InventoryBlock {
    InventoryBlock {
        first_sequence,
        sequence_mask: 0,
        digest: 0,
        statement_digest: 0,
    }
}

pub(super) fn get_last_sequence(block: &InventoryBlock) -> u64 {
    block.first_sequence + (INVENTORY_BLOCK_LENGTH - 1)
}

pub(super) fn includes_sequence(block: &InventoryBlock, sequence: u64) -> bool {
    (block.first_sequence..=get_last_sequence(block)).contains(&sequence)
        && block.sequence_mask & to_mask_bit(sequence) != 0
}

/// Hashes `nonce` and the bytes of each payload from offset `nonce` modulo its length.
pub(super) fn compute_audit_hash(nonce: u64, parts: &[Part]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&nonce.to_le_bytes());
    for Part { payload, .. } in parts {
        let offset = nonce.checked_rem(payload.len() as u64).unwrap_or(0) as usize;
        hasher.update(&payload[offset..payload.len().min(offset + AUDIT_SAMPLE_LENGTH)]);
    }
    Hash(hasher.finalize().into())
}

pub(super) fn to_block_start(sequence: u64) -> u64 {
    sequence - sequence % INVENTORY_BLOCK_LENGTH
}

pub(super) fn to_digest(hash: Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks::<8>().0[0])
}

pub(super) fn to_mask_bit(sequence: u64) -> u64 {
    1 << (sequence % INVENTORY_BLOCK_LENGTH)
}
