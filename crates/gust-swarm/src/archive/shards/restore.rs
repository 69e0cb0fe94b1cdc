//! Stores a plain copy of the segments of which only shards remain. Ordinary
//! repair then makes five of it.

use std::collections::BTreeMap;

use gust_log::{ChannelId, Hash};
use gust_wire::SegmentId;

use super::audit::compute_repaired_range;
use super::holder::Holder;
use super::rebuild::{Progress, Rebuilder};
use crate::WorkClass;
use crate::archive::WriteClass;
use crate::archive::catalog::Origin;
use crate::archive::environment::Environment;
use crate::archive::inventory::{summarize_inventory, to_block_start, to_mask_bit};

/// Blocks for each audit: about half of what the rate limit allows until the next holder's.
const MAX_BLOCK_COUNT: usize = 32;

#[derive(Debug, Default)]
pub struct Restorer {
    /// The next segment of each channel is last.
    channels: BTreeMap<ChannelId, Vec<SegmentId>>,
    /// The blocks that could not be rebuilt.
    excluded: Vec<Hash>,
}

impl Restorer {
    /// Queues the segments that neither this relay nor any of `plain_masks` has.
    pub fn plan_restoration(
        &mut self,
        environment: &mut Environment,
        channel: ChannelId,
        plain_masks: impl Iterator<Item = (u64, u64)>,
    ) {
        let own_masks = list_plain_masks(environment, channel);
        let mut masks = BTreeMap::<u64, u64>::new();
        for (first_sequence, mask) in plain_masks.chain(own_masks) {
            *masks.entry(first_sequence).or_default() |= mask;
        }
        let is_missing = |id: &SegmentId| {
            (masks.get(&to_block_start(id.sequence)))
                .is_none_or(|mask| mask & to_mask_bit(id.sequence) == 0)
        };
        let sequences = compute_repaired_range(environment);
        let mut summaries: Vec<_> = (environment.shards.get_entries(channel, 0).iter())
            .map(|entry| &entry.summary)
            .filter(|summary| summary.content.segments.iter().any(is_missing))
            .filter(|summary| sequences.contains(summary.content.sequences().end()))
            .collect();
        environment.rng.shuffle(&mut summaries);
        let ids = summaries
            .iter()
            .take(MAX_BLOCK_COUNT)
            .flat_map(|summary| summary.content.segments.iter().copied());
        self.channels
            .insert(channel, ids.filter(is_missing).collect());
    }

    /// Restores one block at a time.
    pub fn advance_jobs(
        &mut self,
        environment: &mut Environment,
        holder: &mut Holder,
        rebuilder: &mut Rebuilder,
    ) {
        let now = environment.now;
        while let Some(mut entry) = self.channels.first_entry() {
            let (channel, ids) = (*entry.key(), entry.get_mut());
            let Some(id) = ids
                .pop()
                .filter(|_| environment.catalog.accepts_repair(now.instant))
            else {
                entry.remove();
                continue;
            };
            if !environment.catalog.needs_segment(channel, id, true) {
                continue;
            }
            match rebuilder.poll_segment(
                environment,
                holder,
                (channel, id),
                &mut self.excluded,
                WorkClass::Repair,
            ) {
                Progress::Pending => return ids.push(id),
                Progress::Done(parts) => {
                    let origin = Origin::Repair {
                        class: WriteClass::Required,
                        saved_at_seconds: (environment.catalog).compute_save_time(
                            now,
                            id.sequence,
                            None,
                        ),
                    };
                    environment.catalog.write_segment(now, parts, origin);
                }
                Progress::Failed => {}
            }
        }
        self.excluded.clear();
    }
}

/// Returns the sequences of this relay's plain copies as the first sequence and mask of each inventory block.
pub fn list_plain_masks(environment: &Environment, channel: ChannelId) -> Vec<(u64, u64)> {
    let entries = environment.catalog.index().get_entries(channel).iter();
    // A relay may hold only the prefix that it stored while the publisher paused.
    let ids = (entries.map(|entry| entry.id))
        .filter(|&id| environment.catalog.has_signed_end(channel, id));
    let blocks = summarize_inventory(ids, std::iter::empty());
    blocks
        .iter()
        .map(|block| (block.first_sequence, block.sequence_mask))
        .collect()
}
