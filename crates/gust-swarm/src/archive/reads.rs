//! Disk reads in progress, and what each is for. Everything that needs one segment shares its read.

use gust_log::{ChannelId, SignedHeader};
use gust_wire::{Audit, ConnectionId};
use rustc_hash::FxHashMap;

use super::disk::{DiskRequest, Location};
use super::disk_queue::{DiskClass, DiskQueue};
use super::index::Entry;

/// Pending reads above which peers can cause no more, except by `Get`.
const MAX_READ_COUNT: usize = 4096;
/// Headers and queries that may share one read: a rival for each part, twice over.
const MAX_PURPOSES_PER_READ: usize = 2 * gust_log::MAX_PARTS_PER_SEGMENT as usize;

#[derive(Debug, Default)]
pub struct Reads {
    pending: FxHashMap<u64, PendingRead>,
    tokens: FxHashMap<Location, u64>,
    next_token: u64,
}

#[derive(Debug)]
pub struct PendingRead {
    pub channel: ChannelId,
    pub entry: Entry,
    pub purposes: Vec<ReadPurpose>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ReadPurpose {
    LoadHead,
    Serve {
        connection: ConnectionId,
        request: u32,
        token: u64,
    },
    CompareHeader(SignedHeader),
    CompareVariants,
    Scrub,
    PrepareAudit(Audit),
    AnswerAudit {
        connection: ConnectionId,
        nonce: u64,
        /// What the relay holds of the offer, unless that is all of it.
        held_blocks: Option<Vec<gust_wire::InventoryBlock>>,
    },
    /// For a `BlockReader`, with its token.
    EncodeBlock(u64),
}

impl Reads {
    /// Returns whether a peer may cause a read of `entry` for `purpose`.
    pub fn has_capacity(&self, entry: &Entry, purpose: &ReadPurpose) -> bool {
        match self
            .tokens
            .get(&entry.location)
            .and_then(|token| self.pending.get(token))
        {
            Some(read) => {
                read.purposes.len() < MAX_PURPOSES_PER_READ || read.purposes.contains(purpose)
            }
            // Audits must leave room for the comparison of headers.
            None if matches!(purpose, ReadPurpose::CompareHeader(_)) => {
                self.pending.len() < MAX_READ_COUNT
            }
            None => self.pending.len() < MAX_READ_COUNT / 4,
        }
    }

    pub fn is_scrubbing(&self) -> bool {
        self.pending
            .values()
            .any(|read| read.purposes.contains(&ReadPurpose::Scrub))
    }

    pub fn start_read(
        &mut self,
        disk: &mut DiskQueue,
        class: DiskClass,
        channel: ChannelId,
        entry: Entry,
        purpose: ReadPurpose,
    ) {
        let location = entry.location;
        let token = *self.tokens.entry(location).or_insert_with(|| {
            let token = self.next_token;
            self.next_token += 1;
            disk.push(
                class,
                DiskRequest::Read { token, location },
                location.length.into(),
            );
            token
        });
        let purposes = Vec::new();
        let read = self.pending.entry(token).or_insert(PendingRead {
            channel,
            entry,
            purposes,
        });
        if purpose == ReadPurpose::LoadHead || !read.purposes.contains(&purpose) {
            read.purposes.push(purpose);
        }
    }

    pub fn finish_read(&mut self, token: u64) -> Option<PendingRead> {
        let read = self.pending.remove(&token)?;
        self.tokens.remove(&read.entry.location);
        Some(read)
    }
}
