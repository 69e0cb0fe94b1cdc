//! Inventories and audits: how two holders compare a channel.

use gust_log::{ChannelId, Hash, Part};
use gust_wire::{INVENTORY_BLOCK_LENGTH, Instant, InventoryBlock, MAX_INVENTORY_BLOCKS};

use super::index::{Entry, Index};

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
    entries
        .iter()
        .filter(move |entry| (entry.offer_from..entry.offer_until).contains(&now))
}

/// Summarizes sorted `entries`, keeping the newest [`MAX_INVENTORY_BLOCKS`] blocks.
pub(super) fn summarize_entries<'a>(
    entries: impl Iterator<Item = &'a Entry>,
) -> Vec<InventoryBlock> {
    let mut blocks: Vec<InventoryBlock> = Vec::new();
    for Entry { id, .. } in entries {
        let first_sequence = id.sequence - id.sequence % INVENTORY_BLOCK_LENGTH;
        let sequence_mask = to_mask_bit(id.sequence);
        let digest = u64::from_le_bytes(id.last_hash.0.as_chunks::<8>().0[0]);
        match blocks.last_mut() {
            Some(block) if block.first_sequence == first_sequence => {
                block.sequence_mask |= sequence_mask;
                block.digest ^= digest;
            }
            _ => blocks.push(InventoryBlock {
                first_sequence,
                sequence_mask,
                digest,
            }),
        }
    }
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
    channel: ChannelId,
    offered: &[InventoryBlock],
) -> Difference {
    let mut difference = Difference::default();
    for block in offered {
        let entries = index.get_range(channel, block.first_sequence..=get_last_sequence(block));
        let held = summarize_entries(
            entries
                .iter()
                .filter(|entry| includes_sequence(block, entry.id.sequence)),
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

fn to_mask_bit(sequence: u64) -> u64 {
    1 << (sequence % INVENTORY_BLOCK_LENGTH)
}
