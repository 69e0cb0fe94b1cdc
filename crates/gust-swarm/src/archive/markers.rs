//! What a relay remembers of a spread block: that its segments need no repair, and the signed headers
//! of those that it releases. A rival for one of them then still yields a conflict proof.
//!
//! A marker is stored like a shard, with an index beyond the real ones.

use std::collections::BTreeMap;

use gust_log::{ChannelId, ConflictProof, Delegated, Part, SignedHeader, is_conflict};
use gust_wire::{BlockManifest, SHARD_COUNT, SegmentId, Shard, ShardSummary};

use super::disk::{DiskRequest, Location};

/// The disk requests for markers have tokens from here on, and those for shards lower ones.
pub const FIRST_MARKER_TOKEN: u64 = 1 << 63;
const KEPT_INDEX: u8 = SHARD_COUNT as u8;
const SURPLUS_INDEX: u8 = KEPT_INDEX + 1;
/// Reads that may be pending, and headers that may share one.
const MAX_READ_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub struct Markers {
    /// The marker with the headers of each surplus segment.
    locations: BTreeMap<ChannelId, Vec<(SegmentId, Location)>>,
    writes: BTreeMap<u64, ShardSummary>,
    /// The headers that wait for a comparison.
    reads: BTreeMap<u64, (Location, Vec<SignedHeader>)>,
    token_count: u64,
}

/// Returns the marker of a block with `parts`. It includes their headers if the copy `is_surplus`.
pub fn create_marker<'a>(
    manifest: Delegated<BlockManifest>,
    is_surplus: bool,
    parts: impl Iterator<Item = &'a Part>,
) -> Shard {
    let headers: Vec<_> = parts
        .filter(|_| is_surplus)
        .map(|part| &part.header)
        .collect();
    Shard {
        manifest,
        index: if is_surplus {
            SURPLUS_INDEX
        } else {
            KEPT_INDEX
        },
        path: Vec::new(),
        data: postcard::to_vec(&headers)
            .expect("headers contain only types that postcard encodes")
            .into(),
    }
}

pub fn is_marker(summary: &ShardSummary) -> bool {
    summary.index >= KEPT_INDEX
}

pub fn is_surplus(marker: &ShardSummary) -> bool {
    marker.index == SURPLUS_INDEX
}

impl Markers {
    pub fn start_write(&mut self, marker: Shard, clock_seconds: u64) -> DiskRequest {
        let (token, shard) = (self.allocate_token(), Box::new(marker));
        self.writes.insert(token, shard.to_summary());
        DiskRequest::WriteShard {
            token,
            clock_seconds,
            shard,
        }
    }

    /// `location` is `None` if the write failed.
    pub fn finish_write(&mut self, token: u64, location: Option<Location>) {
        if let Some((marker, location)) = self.writes.remove(&token).zip(location) {
            self.insert_marker(&marker, location);
        }
    }

    pub fn insert_marker(&mut self, marker: &ShardSummary, location: Location) {
        for &id in marker
            .content
            .segments
            .iter()
            .filter(|_| is_surplus(marker))
        {
            let entries = self.locations.entry(marker.channel).or_default();
            entries.insert(
                entries.partition_point(|(other, _)| *other < id),
                (id, location),
            );
        }
    }

    /// Returns the surplus segments of one sequence.
    pub fn iter_variants(
        &self,
        channel: ChannelId,
        sequence: u64,
    ) -> impl Iterator<Item = (SegmentId, Location)> {
        let entries = self.locations.get(&channel).map_or(&[][..], Vec::as_slice);
        let entries = &entries[entries.partition_point(|(id, _)| id.sequence < sequence)..];
        entries
            .iter()
            .copied()
            .take_while(move |(id, _)| id.sequence == sequence)
    }

    /// Queues `header` for a comparison with the marker at `location`, and returns the read that this
    /// needs. Fails if it exceeds a limit.
    pub fn start_read(
        &mut self,
        location: Location,
        header: &SignedHeader,
    ) -> Result<Option<DiskRequest>, ()> {
        let read_count = self.reads.len();
        match self
            .reads
            .values_mut()
            .find(|(other, _)| *other == location)
        {
            Some((_, headers)) if headers.len() < MAX_READ_COUNT => {
                headers.push(header.clone());
                Ok(None)
            }
            None if read_count < MAX_READ_COUNT => {
                let token = self.allocate_token();
                self.reads.insert(token, (location, vec![header.clone()]));
                Ok(Some(DiskRequest::ReadShard { token, location }))
            }
            _ => Err(()),
        }
    }

    /// Returns the headers in `marker`, and a proof if one conflicts with a queued header.
    pub fn finish_read(
        &mut self,
        token: u64,
        marker: Option<Box<Shard>>,
    ) -> (Vec<SignedHeader>, Option<ConflictProof>) {
        let queued = self
            .reads
            .remove(&token)
            .into_iter()
            .flat_map(|read| read.1);
        let stored = marker.and_then(|marker| postcard::from_bytes_exact(&marker.data).ok());
        let stored: Vec<SignedHeader> = stored.unwrap_or_default();
        let mut proofs = queued.filter_map(|second| {
            let first = stored
                .iter()
                .find(|first| is_conflict(first, &second))?
                .clone();
            Some(ConflictProof { first, second })
        });
        // A marker has no checksum.
        let proof = proofs.find(|proof| proof.verify(proof.second.channel).is_ok());
        (stored, proof)
    }

    pub fn expire_files(&mut self, last_file: u32) {
        self.locations.retain(|_, entries| {
            entries.retain(|(_, location)| location.file > last_file);
            !entries.is_empty()
        });
    }

    fn allocate_token(&mut self) -> u64 {
        self.token_count += 1;
        FIRST_MARKER_TOKEN + self.token_count
    }
}
