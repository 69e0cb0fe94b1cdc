//! The shards on the disk, and the segments that the relay can therefore rebuild.

use std::collections::{BTreeMap, BTreeSet};

use gust_log::{ChannelId, Hash};
use gust_wire::{SegmentId, ShardSummary};

use crate::archive::Location;
use crate::growth::ReserveOne;

#[derive(Debug, Default)]
pub struct ShardIndex {
    /// Each in ascending order of first sequence.
    channels: BTreeMap<ChannelId, Vec<ShardEntry>>,
    /// Whether the latest audit of each block found it degraded: with too few shards to outlast the
    /// colluders and two crashes.
    audit_results: BTreeMap<Hash, bool>,
}

#[derive(Clone, Debug)]
pub struct ShardEntry {
    pub summary: ShardSummary,
    pub location: Location,
    /// An earlier run wrote it, and may have lost power before it was durable.
    pub is_recovered: bool,
}

impl ShardEntry {
    pub fn first_sequence(&self) -> u64 {
        *self.summary.content.sequences().start()
    }
}

impl ShardIndex {
    /// Adds `entry`, in place of any other shard of its block.
    pub fn insert_entry(&mut self, entry: ShardEntry) {
        let entries = self.channels.entry(entry.summary.channel).or_default();
        let start =
            entries.partition_point(|other| other.first_sequence() < entry.first_sequence());
        match entries[start..]
            .iter_mut()
            .find(|other| other.summary.block == entry.summary.block)
        {
            Some(other) => *other = entry,
            None => {
                entries.reserve_one();
                entries.insert(start, entry);
            }
        }
    }

    pub fn remove_entries(&mut self, predicate: impl Fn(&ShardEntry) -> bool) {
        self.channels.retain(|_, entries| {
            for entry in entries.extract_if(.., |entry| predicate(entry)) {
                self.audit_results.remove(&entry.summary.block);
            }
            !entries.is_empty()
        });
    }

    /// Records the result of an audit of the indexed `block`. Returns whether it is or was degraded.
    pub fn set_degraded(&mut self, block: Hash, is_degraded: bool) -> bool {
        self.audit_results.insert(block, is_degraded) == Some(true) || is_degraded
    }

    pub fn is_audited(&self, block: Hash) -> bool {
        self.audit_results.contains_key(&block)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &ShardEntry> + Clone {
        self.channels.values().flatten()
    }

    pub fn list_channels(&self) -> Vec<ChannelId> {
        self.channels.keys().copied().collect()
    }

    /// Returns the entries whose blocks start at `first_sequence` or later.
    pub fn get_entries(&self, channel: ChannelId, first_sequence: u64) -> &[ShardEntry] {
        let entries = self.channels.get(&channel).map_or(&[][..], Vec::as_slice);
        &entries[entries.partition_point(|entry| entry.first_sequence() < first_sequence)..]
    }

    pub fn find_entry(&self, channel: ChannelId, block: Hash) -> Option<&ShardEntry> {
        let mut entries = self.get_entries(channel, 0).iter();
        entries.rfind(|entry| entry.summary.block == block)
    }

    /// Returns the index of this relay's shard of `block`, which starts at `first_sequence`.
    pub fn find_index(&self, channel: ChannelId, first_sequence: u64, block: Hash) -> Option<u8> {
        let entries = self.get_entries(channel, first_sequence).iter();
        entries
            .take_while(|entry| entry.first_sequence() == first_sequence)
            .find(|entry| entry.summary.block == block)
            .map(|entry| entry.summary.index)
    }

    /// Returns the segments in the blocks of `channel`, in no particular order.
    pub fn iter_segments(&self, channel: ChannelId) -> impl Iterator<Item = SegmentId> + Clone {
        let entries = self.get_entries(channel, 0).iter();
        entries.flat_map(|entry| entry.summary.content.segments.iter().copied())
    }

    /// Returns the segments whose shards make a supplementary copy unnecessary, in ascending order.
    pub fn list_segments(&self, channel: ChannelId) -> Vec<SegmentId> {
        let mut ids: Vec<_> = (self.get_entries(channel, 0).iter())
            .filter(|entry| self.audit_results.get(&entry.summary.block) != Some(&true))
            .flat_map(|entry| entry.summary.content.segments.iter().copied())
            .collect();
        ids.sort_unstable();
        ids
    }

    /// Returns the sequences in the blocks that the key with `serial` signed.
    pub fn list_sequences(&self, channel: ChannelId, serial: u64) -> BTreeSet<u64> {
        (self.get_entries(channel, 0).iter())
            .filter(|entry| entry.summary.serial == serial)
            .flat_map(|entry| entry.summary.content.segments.iter().map(|id| id.sequence))
            .collect()
    }

    /// Returns all the stripes of a run that includes segment `id`, in order and none of them `excluded`.
    /// The newest key's run is preferred, since a stolen key can describe garbage.
    pub fn find_stripes(
        &self,
        channel: ChannelId,
        id: SegmentId,
        excluded: &[Hash],
    ) -> Option<Vec<Hash>> {
        let summaries = self
            .get_entries(channel, 0)
            .iter()
            .map(|entry| &entry.summary);
        let mut candidates: Vec<_> = summaries
            .filter(|summary| {
                summary.content.segments.contains(&id) && !excluded.contains(&summary.block)
            })
            .collect();
        candidates.sort_by_key(|summary| std::cmp::Reverse(summary.serial));
        candidates.iter().find_map(|first| {
            let find_stripe = |stripe| {
                let is_match = |other: &&&ShardSummary| {
                    (other.serial, other.content.stripe) == (first.serial, stripe)
                        && other.content.segments == first.content.segments
                };
                Some(candidates.iter().find(is_match)?.block)
            };
            (0..first.content.stripe_count).map(find_stripe).collect()
        })
    }

    /// Returns the number and the total length of the stored shards.
    pub fn measure_shards(&self) -> (u64, u64) {
        let entries = self.channels.values().flatten();
        entries.fold((0, 0), |(count, length), entry| {
            (count + 1, length + u64::from(entry.location.length))
        })
    }
}
