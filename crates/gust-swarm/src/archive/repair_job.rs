//! What remains to be downloaded of each offer, and in which order: the segments with the fewest
//! copies first.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::hash::BuildHasher;

use gust_log::{ChannelId, RelayId};
use gust_wire::{ConnectionId, Instant, InventoryBlock, SegmentId};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::inventory::{to_block_start, to_mask_bit};
use super::settings::ROUND_INTERVAL;

/// How many relays offer a segment, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairPriority {
    OneCopy,
    TwoCopies,
    Normal,
    /// The segment has five copies without this relay's.
    Supplementary,
}

/// What remains of one relay's offer of one channel.
#[derive(Debug)]
pub(super) struct Job {
    pub connection: ConnectionId,
    pub source: RelayId,
    pub channel: ChannelId,
    /// The block whose listing is awaited, and the deadline.
    pub listing: Option<(InventoryBlock, Instant)>,
    /// The length of the latest download, which is expected of the next.
    pub segment_bytes: Option<u64>,
    is_supplementary: bool,
    created_at: Instant,
    offered_at: Instant,
    /// Orders urgent work differently on each relay, so that they do not all lack the same segments.
    order_seed: u64,
    /// In ascending order.
    blocks: Vec<OfferedBlock>,
    /// The next download is last.
    segments: Vec<ListedSegment>,
    /// The index in `blocks` of the next one to list.
    next_block_index: Option<usize>,
}

#[derive(Debug)]
struct OfferedBlock {
    block: InventoryBlock,
    missing_mask: u64,
    /// The missing sequences that at most one relay offers, and that at most two do.
    scarce_masks: [u64; 2],
    is_listed: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ListedSegment {
    pub id: SegmentId,
    pub saved_at_seconds: i64,
}

pub(super) enum RepairRequest {
    Segment(ListedSegment, RepairPriority),
    Listing(InventoryBlock),
}

impl RepairPriority {
    pub const ALL: [Self; 4] = [
        Self::OneCopy,
        Self::TwoCopies,
        Self::Normal,
        Self::Supplementary,
    ];

    /// Returns whether two crashes could destroy the segment.
    pub fn is_urgent(self) -> bool {
        self < Self::Normal
    }
}

impl Job {
    pub fn new(
        now: Instant,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        order_seed: u64,
    ) -> Self {
        Self {
            connection,
            source,
            channel,
            listing: None,
            segment_bytes: None,
            is_supplementary: false,
            created_at: now,
            offered_at: now,
            order_seed,
            blocks: Vec::new(),
            segments: Vec::new(),
            next_block_index: None,
        }
    }

    pub fn record_offer(&mut self, now: Instant) {
        self.offered_at = now;
    }

    /// Returns whether the source has missed at most two rounds of offers.
    pub fn is_offered(&self, now: Instant) -> bool {
        now - self.offered_at < super::settings::ROUND_INTERVAL * 7 / 2
    }

    pub fn is_supplementary(&self) -> bool {
        self.is_supplementary
    }

    /// Takes the `differences` of a new offer, each with the mask of its missing sequences.
    pub fn set_blocks(&mut self, differences: &[(InventoryBlock, u64)], is_supplementary: bool) {
        if std::mem::replace(&mut self.is_supplementary, is_supplementary) != is_supplementary {
            self.segments.clear();
        }
        let create_block = |&(block, missing_mask)| OfferedBlock {
            block,
            missing_mask,
            scarce_masks: [0; 2],
            is_listed: false,
        };
        self.blocks = differences.iter().map(create_block).collect();
        self.update_order();
    }

    pub fn add_segments(&mut self, segments: impl Iterator<Item = ListedSegment>) {
        self.segments.extend(segments);
        self.update_order();
        self.segments.dedup_by_key(|segment| segment.id);
    }

    pub fn mark_stored(&mut self, sequence: u64) {
        if let Some(index) = self.find_block_index(sequence) {
            self.blocks[index].missing_mask &= !to_mask_bit(sequence);
        }
    }

    /// Returns the number of offered sequences that the relay lacks, and the highest of them.
    pub fn measure_missing(&self) -> Option<(u64, u64)> {
        let last = self.blocks.iter().rfind(|block| block.missing_mask != 0)?;
        let counts = self
            .blocks
            .iter()
            .map(|block| u64::from(block.missing_mask.count_ones()));
        Some((
            counts.sum(),
            last.block.first_sequence + u64::from(last.missing_mask.ilog2()),
        ))
    }

    /// Returns the priority of the next request, or `None` if the job is finished.
    pub fn get_priority(&self) -> Option<RepairPriority> {
        let segment = self
            .segments
            .last()
            .map(|segment| self.get_segment_priority(segment));
        let block = self
            .next_block_index
            .map(|index| self.compute_priority(Some(index), u64::MAX));
        segment.into_iter().chain(block).min()
    }

    /// Returns the number of parts that the source claims for the most urgent listed segment.
    pub fn get_next_part_count(&self) -> Option<u64> {
        Some(u64::from(self.segments.last()?.id.last_part) + 1)
    }

    /// Returns whether all that remains `is_downloading` from other sources, which may fail.
    pub fn is_waiting(&self, is_downloading: impl Fn(SegmentId) -> bool) -> bool {
        self.next_block_index.is_none()
            && self
                .segments
                .iter()
                .all(|segment| is_downloading(segment.id))
    }

    /// Returns the most urgent request. Segments that the relay no longer needs are dropped.
    pub fn pop_request(
        &mut self,
        is_downloading: impl Fn(SegmentId) -> bool,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> Option<RepairRequest> {
        let next_index = loop {
            let index = (self.segments.iter()).rposition(|segment| !is_downloading(segment.id));
            match index {
                Some(index) if !is_needed(self.segments[index].id) => self.segments.remove(index),
                _ => break index,
            };
        };
        let block_priority = self
            .next_block_index
            .map(|index| self.compute_priority(Some(index), u64::MAX));
        if let Some(index) = next_index {
            let priority = self.get_segment_priority(&self.segments[index]);
            if block_priority.is_none_or(|block_priority| priority <= block_priority)
                || self.segments.len() >= gust_wire::MAX_LISTING_LENGTH
            {
                return Some(RepairRequest::Segment(
                    self.segments.remove(index),
                    priority,
                ));
            }
        }
        let index = self.next_block_index?;
        self.blocks[index].is_listed = true;
        self.update_order();
        Some(RepairRequest::Listing(self.blocks[index].block))
    }

    fn update_order(&mut self) {
        let unlisted = (0..self.blocks.len()).filter(|&index| !self.blocks[index].is_listed);
        self.next_block_index = unlisted.max_by_key(|&index| {
            let priority = self.compute_priority(Some(index), u64::MAX);
            self.compute_order_key(priority, self.blocks[index].block.first_sequence)
        });
        let mut segments = std::mem::take(&mut self.segments);
        segments.sort_by_cached_key(|segment| {
            let priority = self.get_segment_priority(segment);
            (
                self.compute_order_key(priority, segment.id.sequence),
                segment.id,
            )
        });
        self.segments = segments;
    }

    /// The greatest key goes first. Unless it is urgent that is the newest, which has the most retention left.
    fn compute_order_key(
        &self,
        priority: RepairPriority,
        sequence: u64,
    ) -> (Reverse<RepairPriority>, u64) {
        let rank = match priority.is_urgent() {
            true => FxBuildHasher.hash_one((sequence, self.order_seed)),
            false => sequence,
        };
        (Reverse(priority), rank)
    }

    fn get_segment_priority(&self, segment: &ListedSegment) -> RepairPriority {
        let sequence = segment.id.sequence;
        self.compute_priority(self.find_block_index(sequence), to_mask_bit(sequence))
    }

    /// Returns the highest priority among the sequences of `mask` in the block at `index`.
    fn compute_priority(&self, index: Option<usize>, mask: u64) -> RepairPriority {
        let block = index.map(|index| &self.blocks[index]);
        let is_scarce = block.map(|block| {
            block
                .scarce_masks
                .map(|scarce_mask| scarce_mask & block.missing_mask & mask != 0)
        });
        match is_scarce {
            _ if self.is_supplementary => RepairPriority::Supplementary,
            Some([true, _]) => RepairPriority::OneCopy,
            Some([_, true]) => RepairPriority::TwoCopies,
            _ => RepairPriority::Normal,
        }
    }

    fn find_block_index(&self, sequence: u64) -> Option<usize> {
        (self
            .blocks
            .binary_search_by_key(&to_block_start(sequence), |offered| {
                offered.block.first_sequence
            }))
        .ok()
    }
}

/// Counts the relays that offer each missing sequence, and orders `jobs` by that. A channel is
/// counted once all its holders have had a round in which to offer it.
pub(super) fn update_priorities(
    jobs: &mut VecDeque<Job>,
    now: Instant,
    is_suspect: impl Fn(RelayId) -> bool,
) {
    // Element `i` has the sequences that more than `i` relays offer.
    let mut copy_masks = FxHashMap::<_, [u64; 3]>::default();
    let mut counted_channels = FxHashSet::default();
    for job in jobs.iter().filter(|job| !job.is_supplementary) {
        counted_channels.extend((now - job.created_at >= ROUND_INTERVAL).then_some(job.channel));
        for offered in job.blocks.iter().filter(|_| !is_suspect(job.source)) {
            let masks = copy_masks
                .entry((job.channel, offered.block.first_sequence))
                .or_default();
            masks[2] |= masks[1] & offered.missing_mask;
            masks[1] |= masks[0] & offered.missing_mask;
            masks[0] |= offered.missing_mask;
        }
    }
    for job in jobs
        .iter_mut()
        .filter(|job| counted_channels.contains(&job.channel))
    {
        for offered in &mut job.blocks {
            let masks = copy_masks.get(&(job.channel, offered.block.first_sequence));
            offered.scarce_masks = masks.map_or([u64::MAX; 2], |masks| [!masks[1], !masks[2]]);
        }
        job.update_order();
    }
}
