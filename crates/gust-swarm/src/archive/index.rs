//! The in-memory index of durable segments.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::{ChannelId, Hash, SignedHeader};
use gust_wire::{Instant, SegmentId};

use super::disk::Location;
use super::settings::ArchiveStats;
use crate::growth::ReserveOne;

/// Complete segments per sequence and key: both branches of a fork. The limits are per key, so a
/// thief cannot use up the space of the key that replaces the stolen one.
const MAX_COMPLETE_VARIANTS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub id: SegmentId,
    pub location: Location,
    /// An earlier run wrote the record, so its remaining retention is unknown.
    pub is_recovered: bool,
    /// When inventories start to include the segment.
    pub offer_from: Instant,
    /// The retention clock at the save, which is negative if repair brought a segment older than this disk.
    /// Restarts and repair preserve the age, so repair cannot prolong itself.
    pub saved_at_seconds: i64,
    /// The same in Unix time. It is known only for a recovered entry.
    pub saved_at_unix_seconds: Option<u64>,
    /// This run stored it for a publisher.
    pub is_from_publisher: bool,
    /// A save may take its space, so it earns no receipt and is none of the five copies.
    pub is_evictable: bool,
}

impl Entry {
    fn measure_evictable(&self) -> u64 {
        u64::from(self.location.length) * u64::from(self.is_evictable)
    }
}

#[derive(Debug, Default)]
pub(super) struct Index {
    channels: BTreeMap<ChannelId, ChannelIndex>,
    segment_count: u64,
    stored_bytes: u64,
    evictable_bytes: u64,
}

#[derive(Debug, Default)]
struct ChannelIndex {
    /// Sorted by ID.
    entries: Vec<Entry>,
    /// The headers that are the newest for some revocation floor. Usually there is one.
    heads: Vec<SignedHeader>,
}

impl Index {
    /// Returns `stats` with the gauges of the index.
    pub fn add_gauges(&self, stats: ArchiveStats) -> ArchiveStats {
        ArchiveStats {
            channel_count: self.channels.len() as u64,
            segment_count: self.segment_count,
            stored_bytes: self.stored_bytes,
            evictable_bytes: self.evictable_bytes,
            ..stats
        }
    }

    pub fn get_entries(&self, channel: ChannelId) -> &[Entry] {
        self.channels
            .get(&channel)
            .map_or(&[], |index| &index.entries)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (ChannelId, &Entry)> + Clone {
        (self.channels.iter())
            .flat_map(|(&channel, index)| index.entries.iter().map(move |entry| (channel, entry)))
    }

    pub fn get_range(&self, channel: ChannelId, sequences: RangeInclusive<u64>) -> &[Entry] {
        let entries = self.get_entries(channel);
        let entries =
            &entries[entries.partition_point(|entry| entry.id.sequence < *sequences.start())..];
        &entries[..entries.partition_point(|entry| entry.id.sequence <= *sequences.end())]
    }

    pub fn get_variants(&self, channel: ChannelId, sequence: u64) -> &[Entry] {
        self.get_range(channel, sequence..=sequence)
    }

    pub fn find_entry(&self, channel: ChannelId, sequence: u64, last_hash: Hash) -> Option<Entry> {
        self.get_variants(channel, sequence)
            .iter()
            .find(|entry| entry.id.last_hash == last_hash)
            .copied()
    }

    /// Adds `entry`, replacing an earlier record of the same segment.
    pub fn insert_entry(&mut self, channel: ChannelId, entry: Entry) {
        let entries = &mut self.channels.entry(channel).or_default().entries;
        match entries.binary_search_by_key(&entry.id, |entry| entry.id) {
            Ok(index) if entry.is_evictable && !entries[index].is_evictable => return,
            Ok(index) => {
                self.stored_bytes -= u64::from(entries[index].location.length);
                self.evictable_bytes -= entries[index].measure_evictable();
                entries[index] = entry;
            }
            Err(index) => {
                self.segment_count += 1;
                entries.reserve_one();
                entries.insert(index, entry);
            }
        }
        self.stored_bytes += u64::from(entry.location.length);
        self.evictable_bytes += entry.measure_evictable();
    }

    /// Removes the entries of `channel` that match, and returns whether any did.
    pub fn remove_entries(
        &mut self,
        channel: ChannelId,
        is_removed: impl Fn(&Entry) -> bool,
    ) -> bool {
        let Some(index) = self.channels.get_mut(&channel) else {
            return false;
        };
        let previous_count = self.segment_count;
        for entry in index.entries.extract_if(.., |entry| is_removed(entry)) {
            self.segment_count -= 1;
            self.stored_bytes -= u64::from(entry.location.length);
            self.evictable_bytes -= entry.measure_evictable();
        }
        if index.entries.is_empty() {
            self.channels.remove(&channel);
        }
        self.segment_count < previous_count
    }

    pub fn list_channels(&self) -> Vec<ChannelId> {
        self.channels.keys().copied().collect()
    }

    pub fn get_head(&self, channel: ChannelId, floor: u64) -> Option<&SignedHeader> {
        let heads = self.channels.get(&channel)?.heads.iter();
        heads
            .filter(|head| head.serial() >= floor)
            .max_by_key(|head| head.position)
    }

    pub fn insert_head(&mut self, header: &SignedHeader) {
        let Some(index) = self.channels.get_mut(&header.channel) else {
            return;
        };
        let supersedes = |newer: &SignedHeader, older: &SignedHeader| {
            newer.serial() >= older.serial() && newer.position >= older.position
        };
        if !index.heads.iter().any(|head| supersedes(head, header)) {
            index.heads.retain(|head| !supersedes(header, head));
            index.heads.push(header.clone());
        }
    }

    /// Returns the entries whose last header is the newest for some revocation floor.
    pub fn find_head_entries(&self, channel: ChannelId) -> Vec<Entry> {
        let mut heads: Vec<Entry> = Vec::new();
        for entry in self.get_entries(channel).iter().rev() {
            if heads
                .last()
                .is_none_or(|head| entry.id.serial > head.id.serial)
            {
                heads.push(*entry);
            }
        }
        heads
    }
}

/// Returns whether `id` may be stored beside the `existing` segments of its channel.
pub(super) fn has_variant_capacity(
    id: SegmentId,
    is_repair: bool,
    existing: impl Iterator<Item = SegmentId>,
) -> bool {
    let get_class = |id: SegmentId| (id.sequence, id.serial, id.is_complete);
    let variants: Vec<_> = existing
        .filter(|&other| get_class(other) == get_class(id))
        .collect();
    let factor = match id.is_complete {
        // One that comes by repair may be saved on other relays.
        true => 1 + usize::from(is_repair),
        // Anyone can submit each prefix of a valid segment, and those must not exclude a longer one.
        false if variants.iter().all(|other| other.last_part < id.last_part) => 4,
        false => 2,
    };
    variants.len() < factor * MAX_COMPLETE_VARIANTS
}
