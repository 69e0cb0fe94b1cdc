//! Parts of an inventory. A full relay counts as a copy of what it holds, so the next ranks get only the rest.

use std::collections::BTreeMap;

use gust_log::{Advertisement, ChannelId, RelayId};
use gust_wire::InventoryBlock;

use super::index::Index;
use super::inventory::{
    get_last_sequence, includes_sequence, to_block_start, to_digest, to_mask_bit,
};

/// Follows the sequence mask, and stands for all statements of a block.
const STATEMENT_BIT: u128 = 1 << u64::BITS;

/// A non-zero mask for the first sequence of each inventory block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Coverage(BTreeMap<u64, u128>);

impl Coverage {
    pub fn from_blocks(blocks: &[InventoryBlock]) -> Self {
        Self(
            blocks
                .iter()
                .map(|block| (block.first_sequence, to_mask(block)))
                .collect(),
        )
    }

    /// Returns the part of `offered` in which a relay's summary `held` agrees with this relay's `index`.
    pub fn from_reply(
        index: &Index,
        channel: ChannelId,
        offered: &[InventoryBlock],
        held: &[InventoryBlock],
    ) -> Self {
        let mut coverage = Self::default();
        for held in held.iter().take(offered.len()) {
            if let Ok(position) =
                offered.binary_search_by_key(&held.first_sequence, |block| block.first_sequence)
            {
                let mask = u128::from(held.sequence_mask) | STATEMENT_BIT;
                let own = restrict_block(index, channel, &offered[position], mask);
                let segment_mask =
                    u128::from(own.sequence_mask) * u128::from(own.digest == held.digest);
                let statement_mask =
                    STATEMENT_BIT * u128::from(own.statement_digest == held.statement_digest);
                coverage.insert_mask(
                    own.first_sequence,
                    (segment_mask | statement_mask) & to_mask(&own),
                );
            }
        }
        coverage
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn includes_sequence(&self, sequence: u64) -> bool {
        self.get_mask(to_block_start(sequence)) & u128::from(to_mask_bit(sequence)) != 0
    }

    pub fn includes_coverage(&self, other: &Self) -> bool {
        (other.0.iter()).all(|(&first_sequence, mask)| mask & !self.get_mask(first_sequence) == 0)
    }

    /// Adds `other`, and returns whether anything was new.
    pub fn merge_coverage(&mut self, other: &Self) -> bool {
        let mut has_grown = false;
        for (&first_sequence, &mask) in &other.0 {
            has_grown |= mask & !self.get_mask(first_sequence) != 0;
            self.insert_mask(first_sequence, mask);
        }
        has_grown
    }

    /// Returns the covered part of `blocks`.
    pub fn restrict_blocks(
        &self,
        index: &Index,
        channel: ChannelId,
        blocks: &[InventoryBlock],
    ) -> Vec<InventoryBlock> {
        (blocks.iter())
            .filter_map(|block| {
                Some(restrict_block(
                    index,
                    channel,
                    block,
                    *self.0.get(&block.first_sequence)?,
                ))
            })
            .collect()
    }

    fn get_mask(&self, first_sequence: u64) -> u128 {
        self.0.get(&first_sequence).copied().unwrap_or(0)
    }

    fn insert_mask(&mut self, first_sequence: u64, mask: u128) {
        if mask != 0 {
            *self.0.entry(first_sequence).or_default() |= mask;
        }
    }
}

/// Splits `blocks` into groups, each with the relays in `limits` that lack it.
pub(super) fn group_by_lacking(
    blocks: &[InventoryBlock],
    limits: &BTreeMap<RelayId, Coverage>,
) -> Vec<(Vec<RelayId>, Coverage)> {
    let mut groups = vec![(Vec::new(), Coverage::from_blocks(blocks))];
    for (&relay, limit) in limits {
        for (lacking, coverage) in std::mem::take(&mut groups) {
            let (mut held, mut missing) = (Coverage::default(), Coverage::default());
            for (first_sequence, mask) in coverage.0 {
                held.insert_mask(first_sequence, mask & limit.get_mask(first_sequence));
                missing.insert_mask(first_sequence, mask & !limit.get_mask(first_sequence));
            }
            let parts = [
                ([&lacking[..], &[relay]].concat(), missing),
                (lacking, held),
            ];
            groups.extend(parts.into_iter().filter(|(_, part)| !part.is_empty()));
        }
    }
    groups
}

/// Returns the part of `blocks` that each relay should hold. Those in `limits` can hold no more than they
/// do, and `list_targets` returns the holders of something that the given relays lack.
pub(super) fn assign_copies(
    blocks: &[InventoryBlock],
    limits: &BTreeMap<RelayId, Coverage>,
    mut list_targets: impl FnMut(&[RelayId]) -> Vec<Advertisement>,
) -> Vec<(Advertisement, Coverage)> {
    let mut assignments: Vec<(Advertisement, Coverage)> = Vec::new();
    for (lacking, coverage) in group_by_lacking(blocks, limits) {
        for relay in list_targets(&lacking) {
            match assignments
                .iter_mut()
                .find(|(other, _)| other.id() == relay.id())
            {
                Some((_, assigned)) => _ = assigned.merge_coverage(&coverage),
                None => assignments.push((relay, coverage.clone())),
            }
        }
    }
    assignments
}

fn to_mask(block: &InventoryBlock) -> u128 {
    u128::from(block.sequence_mask) | (STATEMENT_BIT * u128::from(block.statement_digest != 0))
}

/// Statements stay in a block of which anything remains, since its listing carries them.
fn restrict_block(
    index: &Index,
    channel: ChannelId,
    block: &InventoryBlock,
    mask: u128,
) -> InventoryBlock {
    let mut part = InventoryBlock {
        sequence_mask: block.sequence_mask & mask as u64,
        ..*block
    };
    if part != *block {
        part.digest = (index
            .get_range(channel, block.first_sequence..=get_last_sequence(block))
            .iter())
        .filter(|entry| includes_sequence(&part, entry.id.sequence))
        .fold(0, |digest, entry| digest ^ to_digest(entry.id.last_hash));
    }
    part
}
