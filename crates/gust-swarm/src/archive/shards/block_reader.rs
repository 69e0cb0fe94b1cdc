//! Reads the segments of a block from this relay's plain copies.

use gust_log::{Delegated, Part};
use gust_wire::{Block, BlockManifest};

use crate::archive::environment::Environment;
use crate::archive::index::Entry;
use crate::archive::reads::ReadPurpose;

#[derive(Debug)]
pub struct BlockReader {
    manifest: Delegated<BlockManifest>,
    /// The segments, as far as they have been read. The first has `first_token`.
    segments: Vec<Option<Vec<Part>>>,
    first_token: u64,
}

impl BlockReader {
    /// Returns the entries of the segments that `manifest` names, if all are stored.
    pub fn find_entries(environment: &Environment, manifest: &BlockManifest) -> Option<Vec<Entry>> {
        let index = environment.catalog.index();
        let ids = manifest.content.segments.iter();
        ids.map(|id| {
            let entry = index.find_entry(manifest.channel, id.sequence, id.last_hash);
            entry.filter(|entry| entry.id == *id)
        })
        .collect()
    }

    /// Starts to read `entries`. Returns `None` if that exceeds the limit on reads.
    pub fn start_reads(
        environment: &mut Environment,
        manifest: Delegated<BlockManifest>,
        entries: &[Entry],
        next_token: &mut u64,
    ) -> Option<Self> {
        let first_token = *next_token;
        *next_token += entries.len() as u64;
        let is_reading = (first_token..).zip(entries).all(|(token, entry)| {
            let purpose = ReadPurpose::EncodeBlock(token);
            environment
                .catalog
                .try_read_segment(manifest.channel, *entry, purpose)
        });
        is_reading.then(|| Self {
            manifest,
            segments: vec![None; entries.len()],
            first_token,
        })
    }

    /// Takes the result of the read with `token`, and returns whether it was this block's last.
    pub fn insert_segment(&mut self, token: u64, parts: &[Part]) -> bool {
        let index = token.checked_sub(self.first_token);
        let Some(segment) = index.and_then(|index| self.segments.get_mut(index as usize)) else {
            return false;
        };
        *segment = Some(parts.to_vec());
        self.segments.iter().all(Option::is_some)
    }

    /// Returns the block, unless the manifest describes other lengths.
    pub fn to_block(&self) -> Option<Block> {
        let segments: Vec<_> = self.segments.iter().flatten().cloned().collect();
        Block::from_segments(self.manifest.clone(), &segments)
    }
}
