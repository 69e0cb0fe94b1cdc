//! Inventories and audits: how two holders compare a channel.

use std::collections::BTreeMap;

use gust_log::{ChannelId, Hash, Part, Statement};
use gust_wire::{INVENTORY_BLOCK_LENGTH, Instant, InventoryBlock, MAX_INVENTORY_BLOCKS};

use super::index::{Entry, Index};
use super::statements::Statements;

/// Bytes that an audit samples from each part: too many to guess.
const AUDIT_SAMPLE_LENGTH: usize = 32;

/// How an offered inventory differs from the index.
#[derive(Debug, Default)]
pub(super) struct Difference {
    /// The offered blocks that differ, in ascending order.
    pub blocks: Vec<InventoryBlock>,
    /// Offered sequences of which no segment is held.
    pub missing_count: u32,
}

/// Returns the entries that an inventory includes at `now`. A shortened segment is included beside a
/// longer one, since the index cannot tell a prefix from another branch.
pub(super) fn select_offered(entries: &[Entry], now: Instant) -> impl Iterator<Item = &Entry> {
    entries.iter().filter(move |entry| {
        !entry.is_spread() && (entry.offer_from..entry.offer_until).contains(&now)
    })
}

/// Summarizes `entries` and `statements`, keeping the newest [`MAX_INVENTORY_BLOCKS`] blocks. A block
/// without segments is included only from `retained_from_sequence` on, so that repair revives nothing.
pub(super) fn summarize_inventory<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    statements: impl Iterator<Item = &'a Statement>,
    retained_from_sequence: u64,
) -> Vec<InventoryBlock> {
    let mut blocks = BTreeMap::new();
    let create_block = |&first_sequence: &u64| InventoryBlock {
        first_sequence,
        sequence_mask: 0,
        digest: 0,
        statement_digest: 0,
    };
    for Entry { id, .. } in entries {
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
    blocks.retain(|block| {
        block.sequence_mask != 0 || get_last_sequence(block) >= retained_from_sequence
    });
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

/// Compares only the offered sequences, so holders whose ranges differ at the ends still match.
pub(super) fn compare_inventory(
    index: &Index,
    statements: &Statements,
    channel: ChannelId,
    floor: u64,
    offered: &[InventoryBlock],
) -> Difference {
    let mut difference = Difference::default();
    for block in offered {
        let sequences = block.first_sequence..=get_last_sequence(block);
        let entries = index.get_range(channel, sequences.clone()).iter();
        let held = summarize_inventory(
            entries.filter(|entry| includes_sequence(block, entry.id.sequence)),
            statements.iter_range(channel, sequences, floor),
            block.first_sequence,
        )
        .pop();
        if held != Some(*block) {
            difference.blocks.push(*block);
            difference.missing_count +=
                (block.sequence_mask ^ held.map_or(0, |held| held.sequence_mask)).count_ones();
        }
    }
    difference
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

fn to_block_start(sequence: u64) -> u64 {
    sequence - sequence % INVENTORY_BLOCK_LENGTH
}

fn to_digest(hash: Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks::<8>().0[0])
}

fn to_mask_bit(sequence: u64) -> u64 {
    1 << (sequence % INVENTORY_BLOCK_LENGTH)
}
