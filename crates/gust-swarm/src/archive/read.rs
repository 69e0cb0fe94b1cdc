//! The read path: disk reads, what each is for, and comparison of late headers with stored ones.

use gust_log::{ChannelId, ConflictProof, Part, Position, SignedHeader, is_conflict};
use gust_wire::{ArchiveMessage, Audit, ConnectionId, Digest, ReplicaStatus, compute_digest};
use rustc_hash::FxHashMap;

use super::index::Entry;
use super::inventory::compute_audit_hash;
use super::{Archive, ArchiveContext, ArchiveEvent, DiskError, DiskRequest, Location};
use crate::recent_set::RecentSet;

/// Pending reads above which the comparison of late headers waits.
const MAX_READS_FOR_WITNESS: usize = 4096;
/// Pending reads above which audits are not answered.
const MAX_READS_FOR_QUERY: usize = 1024;
/// Headers and queries that may share one read: a rival for each part, twice over.
const MAX_PURPOSES_PER_READ: usize = 512;
/// Digests in one generation of [`Reads::header_digests`], 9 MB: two hours of twelve channels.
const HEADER_DIGEST_COUNT: usize = 458_000;

#[derive(Debug, Default)]
pub(super) struct Reads {
    /// The headers of the segments that were read for a comparison. Their replays need no read.
    header_digests: RecentSet<Digest, HEADER_DIGEST_COUNT>,
    pending: FxHashMap<u64, PendingRead>,
    tokens: FxHashMap<Location, u64>,
    next_token: u64,
    pending_head_count: usize,
}

/// One disk read, shared by everything that needs the segment while it is in progress.
#[derive(Debug)]
struct PendingRead {
    channel: ChannelId,
    entry: Entry,
    purposes: Vec<ReadPurpose>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ReadPurpose {
    LoadHead,
    Serve {
        connection: ConnectionId,
        request: u32,
        token: u64,
    },
    CompareHeader(SignedHeader),
    CompareVariants,
    PrepareAudit(Audit),
    AnswerAudit {
        connection: ConnectionId,
        nonce: u64,
    },
}

impl Archive {
    /// Returns whether the heads are loaded, so that [`Self::head`] reflects the disk.
    pub fn is_ready(&self) -> bool {
        self.reads.pending_head_count == 0
    }

    /// Returns whether only a read can show that no stored header conflicts with `header`.
    pub fn needs_comparison(&self, header: &SignedHeader) -> bool {
        self.iter_possible_rivals(header).next().is_some()
            && !self.reads.header_digests.contains(&compute_digest(header))
    }

    /// Compares `header` with the stored segments of its sequence. A rival yields
    /// [`ArchiveEvent::Conflict`]. Returns false if a read exceeds a limit.
    pub fn compare_header(&mut self, header: &SignedHeader) -> bool {
        let entries: Vec<_> = self.iter_possible_rivals(header).collect();
        entries.into_iter().all(|entry| {
            let purpose = ReadPurpose::CompareHeader(header.clone());
            self.try_read_segment(header.channel, entry, purpose)
        })
    }

    fn iter_possible_rivals(&self, header: &SignedHeader) -> impl Iterator<Item = Entry> {
        let Position { sequence, part } = header.position;
        let variants = self.index.get_variants(header.channel, sequence);
        variants.iter().copied().filter(move |Entry { id, .. }| {
            (id.is_complete || part <= id.last_part) && id.last_hash != header.hash()
        })
    }

    /// Compares a new `entry` with the other variants, which may have been written concurrently.
    pub(super) fn compare_variants(&mut self, channel: ChannelId, entry: Entry) {
        if self.index.get_variants(channel, entry.id.sequence).len() > 1 {
            self.read_segment(channel, entry, ReadPurpose::CompareVariants);
        }
    }

    pub(super) fn load_heads(&mut self, channel: ChannelId) {
        for entry in self.index.find_head_entries(channel) {
            self.reads.pending_head_count += 1;
            self.read_segment(channel, entry, ReadPurpose::LoadHead);
        }
    }

    /// Starts a read that a peer caused, and returns false if it exceeds a limit.
    pub(super) fn try_read_segment(
        &mut self,
        channel: ChannelId,
        entry: Entry,
        purpose: ReadPurpose,
    ) -> bool {
        let shared_read = self
            .reads
            .tokens
            .get(&entry.location)
            .and_then(|token| self.reads.pending.get(token));
        let has_capacity = match (shared_read, &purpose) {
            (Some(read), _) if read.purposes.contains(&purpose) => return true,
            (Some(read), _) => read.purposes.len() < MAX_PURPOSES_PER_READ,
            (None, ReadPurpose::CompareHeader(_)) => {
                self.reads.pending.len() < MAX_READS_FOR_WITNESS
            }
            (None, _) => self.reads.pending.len() < MAX_READS_FOR_QUERY,
        };
        if has_capacity {
            self.read_segment(channel, entry, purpose);
        }
        has_capacity
    }

    pub(super) fn read_segment(&mut self, channel: ChannelId, entry: Entry, purpose: ReadPurpose) {
        let token = *self.reads.tokens.entry(entry.location).or_insert_with(|| {
            let token = self.reads.next_token;
            self.reads.next_token += 1;
            self.disk_requests.push_back(DiskRequest::Read {
                token,
                location: entry.location,
            });
            token
        });
        let read = self.reads.pending.entry(token).or_insert(PendingRead {
            channel,
            entry,
            purposes: Vec::new(),
        });
        read.purposes.push(purpose);
    }

    pub(super) fn handle_read(
        &mut self,
        context: &mut ArchiveContext,
        token: u64,
        result: Result<Vec<Part>, DiskError>,
    ) {
        let Some(PendingRead {
            channel,
            entry,
            purposes,
        }) = self.reads.pending.remove(&token)
        else {
            return;
        };
        self.reads.tokens.remove(&entry.location);
        let result = result.and_then(|parts| {
            let is_expected = parts
                .last()
                .is_some_and(|part| part.header.hash() == entry.id.last_hash);
            is_expected.then_some(parts).ok_or(DiskError::Corrupt)
        });
        // Without its entry the segment differs from the next offer, and is repaired from there.
        if matches!(result, Err(DiskError::Corrupt))
            && self
                .index
                .remove_entries(channel, |location| location == entry.location)
        {
            self.stats.corrupt_count += 1;
            if purposes.contains(&ReadPurpose::LoadHead) {
                self.load_heads(channel);
            }
        }
        let parts = result.unwrap_or_default();
        for purpose in purposes {
            self.complete_read(context, channel, purpose, &parts);
        }
    }

    /// `parts` is empty if the read failed.
    fn complete_read(
        &mut self,
        context: &mut ArchiveContext,
        channel: ChannelId,
        purpose: ReadPurpose,
        parts: &[Part],
    ) {
        let hash_samples = |nonce| (!parts.is_empty()).then(|| compute_audit_hash(nonce, parts));
        match purpose {
            ReadPurpose::LoadHead => {
                self.reads.pending_head_count -= 1;
                if let Some(part) = parts.last() {
                    self.index.insert_head(&part.header);
                }
            }
            ReadPurpose::Serve {
                connection,
                request,
                token,
            } => self.send_segment(context, connection, request, token, parts),
            ReadPurpose::CompareHeader(second) => {
                for part in parts {
                    self.reads
                        .header_digests
                        .insert(compute_digest(&part.header));
                }
                if let Some(part) = parts.iter().find(|part| is_conflict(&part.header, &second)) {
                    self.events.push_back(ArchiveEvent::Conflict(ConflictProof {
                        first: part.header.clone(),
                        second,
                    }));
                }
            }
            ReadPurpose::CompareVariants => {
                for part in parts {
                    self.compare_header(&part.header);
                }
            }
            ReadPurpose::PrepareAudit(audit) => self.start_round(
                context,
                channel,
                hash_samples(audit.nonce).map(|hash| (audit, hash)),
            ),
            ReadPurpose::AnswerAudit { connection, nonce } => {
                let status = ReplicaStatus::Complete {
                    audit_hash: hash_samples(nonce),
                };
                context
                    .outbox
                    .send_control(connection, ArchiveMessage::OfferReply { channel, status });
            }
        }
    }
}
