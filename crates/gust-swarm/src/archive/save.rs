//! The write path: from parts to a durable segment and its receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, ChannelVerifier, Delegated, Part, Rejection, Signed,
    SignedHeader, StorageEndorsement, StorageReceipt, VerifiedPart,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Now, SegmentId};

use super::assembly::{Assembler, is_linked};
use super::index::{Entry, Provenance, has_variant_capacity};
use super::{Archive, ArchiveContext, DiskError, DiskRequest, Location, MIB, measure_part};

/// Bytes that may wait for the disk: 4 s of 250 typical channels.
const MAX_QUEUED_BYTES: u64 = 256 * MIB;
/// Bytes in unfinished `Store` uploads, over all connections.
const MAX_UPLOAD_BYTES: u64 = 128 * MIB;
/// An upload with no new part for this long is discarded.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the archive refuses repair after a failed write.
const WRITE_FAILURE_BACKOFF: Duration = Duration::from_secs(15);
/// How long a full disk refuses a publisher's segments, which may need this relay's domain to be saved.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Inventories omit a segment for this long, while the other homes receive it from the publisher.
const OFFER_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Saves {
    assembler: Assembler,
    publishers: BTreeSet<(ChannelId, ConnectionId)>,
    published_channels: BTreeMap<ConnectionId, Vec<ChannelId>>,
    uploads: BTreeMap<ConnectionId, Upload>,
    upload_bytes: u64,
    writes: BTreeMap<u64, PendingWrite>,
    queued_bytes: u64,
    next_token: u64,
    refuse_until: Instant,
    retry_at: Instant,
}

/// The segment that a connection is sending by `Store`.
#[derive(Debug)]
struct Upload {
    verifier: ChannelVerifier,
    parts: Vec<Part>,
    byte_count: u64,
    updated_at: Instant,
    endorsement: Option<Delegated<StorageEndorsement>>,
}

impl Upload {
    fn new(now: Instant, channel: ChannelId) -> Self {
        Self {
            verifier: ChannelVerifier::new(channel),
            parts: Vec::new(),
            byte_count: 0,
            updated_at: now,
            endorsement: None,
        }
    }

    fn is_continued_by(&self, part: &Part) -> bool {
        match (self.parts.last(), &self.endorsement) {
            (Some(last), _) => is_linked(last, part),
            (None, endorsement) => endorsement
                .as_ref()
                .is_some_and(|endorsement| endorsement.channel == part.header.channel),
        }
    }

    /// Returns whether a key that `floor` does not revoke signed or endorsed `last`.
    fn is_authorized(&self, last: &SignedHeader, floor: u64) -> bool {
        last.serial() >= floor
            || self.endorsement.as_ref().is_some_and(|endorsement| {
                endorsement.serial() >= floor && endorsement.last == last.link()
            })
    }
}

#[derive(Debug)]
struct PendingWrite {
    id: SegmentId,
    last_header: SignedHeader,
    byte_count: u64,
    origins: Vec<Origin>,
}

/// How a segment arrived, which decides who is told the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Live,
    Upload(ConnectionId),
    Repair,
}

impl Saves {
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.take_upload(connection);
        for channel in self
            .published_channels
            .remove(&connection)
            .unwrap_or_default()
        {
            self.publishers.remove(&(channel, connection));
        }
    }

    fn take_upload(&mut self, connection: ConnectionId) -> Option<Upload> {
        self.uploads
            .remove(&connection)
            .inspect(|upload| self.upload_bytes -= upload.byte_count)
    }
}

impl Archive {
    /// Sends the receipts for live segments of `channel` to `connection` until it closes.
    pub fn add_publisher(&mut self, channel: ChannelId, connection: ConnectionId) {
        if self.saves.publishers.insert((channel, connection)) {
            self.saves
                .published_channels
                .entry(connection)
                .or_default()
                .push(channel);
        }
    }

    /// Returns false while the disk is full, failing or too far behind.
    pub fn is_accepting(&self, now: Now) -> bool {
        now.instant >= self.saves.refuse_until && self.saves.queued_bytes < MAX_QUEUED_BYTES
    }

    /// Returns whether every part that the archive accepted has reached the disk.
    pub fn is_flushed(&self) -> bool {
        self.saves.assembler.is_empty() && self.saves.writes.is_empty()
    }

    /// Takes a part of a channel for which the relay is a home. Parts may come in any order.
    pub fn handle_live_part(&mut self, context: &mut ArchiveContext, part: &VerifiedPart) {
        if let Some(parts) = self.saves.assembler.insert_part(context.now.instant, part) {
            self.save_segment(context, parts, Origin::Live);
        }
    }

    pub(super) fn flush_idle_segments(&mut self, context: &mut ArchiveContext) {
        let now = context.now.instant;
        for parts in self.saves.assembler.flush_idle(now) {
            self.save_segment(context, parts, Origin::Live);
        }
        for (_, upload) in self
            .saves
            .uploads
            .extract_if(.., |_, upload| now - upload.updated_at >= UPLOAD_TIMEOUT)
        {
            self.saves.upload_bytes -= upload.byte_count;
        }
    }

    pub(super) fn handle_endorsement(
        &mut self,
        context: &ArchiveContext,
        connection: ConnectionId,
        endorsement: Delegated<StorageEndorsement>,
    ) -> Result<(), Rejection> {
        if !self.is_storage_candidate(context, endorsement.channel) {
            return Ok(());
        }
        let mut upload = Upload::new(context.now.instant, endorsement.channel);
        endorsement.verify(endorsement.channel)?;
        if self.index.insert_endorsement(&endorsement) {
            self.disk_requests
                .push_back(DiskRequest::WriteEndorsement(endorsement.clone()));
        }
        upload.endorsement = Some(endorsement);
        self.saves.take_upload(connection);
        self.saves.uploads.insert(connection, upload);
        Ok(())
    }

    pub(super) fn handle_store(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        part: Part,
        is_final: bool,
    ) -> Result<(), Rejection> {
        let (channel, position) = (part.header.channel, part.header.position);
        let is_final = is_final || part.header.flags.is_last;
        let mut upload = self
            .saves
            .take_upload(connection)
            .filter(|upload| upload.is_continued_by(&part))
            .unwrap_or_else(|| Upload::new(context.now.instant, channel));
        // Saved segments, and parts that were live before a revocation, are kept without this check.
        let floor = context.control.records().floor(channel);
        let is_acceptable = upload.parts.len() == usize::from(position.part)
            && self.saves.upload_bytes < MAX_UPLOAD_BYTES
            && position.sequence <= context.now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS
            && (!is_final || upload.is_authorized(&part.header, floor))
            && self.is_storage_candidate(context, channel);
        if !is_acceptable {
            if is_final {
                self.send_refusal(
                    context,
                    channel,
                    position.sequence,
                    &[Origin::Upload(connection)],
                );
            }
            return Ok(());
        }
        upload.byte_count += measure_part(&part);
        upload
            .parts
            .push(upload.verifier.verify_part(part)?.to_part());
        upload.updated_at = context.now.instant;
        if is_final {
            self.save_segment(context, upload.parts, Origin::Upload(connection));
        } else {
            self.saves.upload_bytes += upload.byte_count;
            self.saves.uploads.insert(connection, upload);
        }
        Ok(())
    }

    /// Returns whether the relay takes segments of `channel` outside live delivery.
    pub(super) fn is_storage_candidate(
        &mut self,
        context: &ArchiveContext,
        channel: ChannelId,
    ) -> bool {
        let roster = context.control.records().roster();
        self.is_permitted(context.control, channel)
            && context
                .control
                .is_channel_synchronized(context.now, channel)
            && (!self.index.get_entries(channel).is_empty()
                || self
                    .placement
                    .find_rank(roster, channel, self.own_id)
                    .is_some())
    }

    /// Returns the stored segments of one sequence, and those that are being written.
    pub(super) fn list_variants(
        &self,
        channel: ChannelId,
        sequence: u64,
    ) -> impl Iterator<Item = SegmentId> {
        let writes = self.saves.writes.values().filter(move |write| {
            write.id.sequence == sequence && write.last_header.channel == channel
        });
        self.index
            .get_variants(channel, sequence)
            .iter()
            .map(|entry| entry.id)
            .chain(writes.map(|write| write.id))
    }

    /// Stores a verified chain of parts from part 0, unless it is already stored.
    pub(super) fn save_segment(
        &mut self,
        context: &mut ArchiveContext,
        parts: Vec<Part>,
        origin: Origin,
    ) {
        let Some(last_header) = parts.last().map(|part| part.header.clone()) else {
            return;
        };
        let (channel, id) = (
            last_header.channel,
            SegmentId::from_last_header(&last_header),
        );
        if let Some(entry) = self.index.find_entry(channel, id.sequence, id.last_hash)
            && self.has_full_retention(context.now, &entry)
        {
            if origin != Origin::Repair {
                let provenance = Provenance::Published;
                self.index.insert_entry(
                    channel,
                    Entry {
                        provenance,
                        ..entry
                    },
                );
            }
            return self.send_receipt(context, channel, id, &[origin]);
        }
        if let Some(write) = self.saves.writes.values_mut().find(|write| write.id == id) {
            if !write.origins.contains(&origin) {
                write.origins.push(origin);
            }
            return;
        }
        for part in &parts {
            self.compare_header(&part.header);
        }
        let list_variants = || self.list_variants(channel, id.sequence);
        let has_capacity = list_variants().any(|held| held == id)
            || has_variant_capacity(id, origin, list_variants());
        let is_accepting = match origin {
            Origin::Repair => self.is_accepting(context.now),
            Origin::Live | Origin::Upload(_) => {
                context.now.instant >= self.saves.retry_at
                    && self.saves.queued_bytes < MAX_QUEUED_BYTES
            }
        };
        if !has_capacity || !is_accepting {
            return self.send_refusal(context, channel, id.sequence, &[origin]);
        }
        let token = self.saves.next_token;
        let byte_count = parts.iter().map(measure_part).sum();
        self.saves.next_token += 1;
        self.saves.queued_bytes += byte_count;
        self.saves.writes.insert(
            token,
            PendingWrite {
                id,
                last_header,
                byte_count,
                origins: vec![origin],
            },
        );
        let clock_seconds = self.read_retention_clock(context.now.instant);
        self.disk_requests.push_back(DiskRequest::Write {
            token,
            clock_seconds,
            parts,
        });
    }

    /// Returns whether the record of `entry` outlasts a receipt issued now. If not, the segment is
    /// written again, since retention counts from the receipt.
    fn has_full_retention(&self, now: Now, entry: &Entry) -> bool {
        entry.provenance != Provenance::Recovered
            && now.instant - entry.offer_from < self.settings.expiry_margin() / 2
    }

    pub(super) fn handle_written(
        &mut self,
        context: &mut ArchiveContext,
        token: u64,
        result: Result<Location, DiskError>,
    ) {
        let Some(PendingWrite {
            id,
            last_header,
            byte_count,
            origins,
        }) = self.saves.writes.remove(&token)
        else {
            return;
        };
        let (now, channel) = (context.now, last_header.channel);
        self.saves.queued_bytes -= byte_count;
        let Ok(location) = result else {
            self.saves.refuse_until = now.instant + WRITE_FAILURE_BACKOFF;
            // Each write to a failing disk abandons a file, so only a full disk is retried early.
            self.saves.retry_at = match result {
                Err(DiskError::Full) => now.instant + WRITE_RETRY_INTERVAL,
                _ => self.saves.refuse_until,
            };
            return self.send_refusal(context, channel, id.sequence, &origins);
        };
        let (provenance, offer_until) = if origins == [Origin::Repair] {
            self.stats.repaired_count += 1;
            (
                Provenance::Repaired,
                self.estimate_retention_end(now, id.sequence),
            )
        } else {
            (Provenance::Published, now.instant + self.settings.retention)
        };
        let entry = Entry {
            id,
            location,
            provenance,
            offer_from: now.instant + OFFER_DELAY,
            offer_until,
        };
        self.insert_entry(now, channel, entry);
        self.index.insert_head(&last_header);
        // A fragment that is written again outlives its first record, and the endorsement beside it.
        if let Some(endorsement) = self.index.get_endorsement(channel, id) {
            self.disk_requests
                .push_back(DiskRequest::WriteEndorsement(endorsement.clone()));
        }
        self.compare_variants(channel, entry);
        self.send_receipt(context, channel, id, &origins);
    }

    fn send_receipt(
        &mut self,
        context: &mut ArchiveContext,
        channel: ChannelId,
        id: SegmentId,
        origins: &[Origin],
    ) {
        let recipients = self.find_recipients(channel, origins);
        if recipients.is_empty()
            || !context
                .control
                .is_channel_synchronized(context.now, channel)
        {
            return;
        }
        self.stats.receipt_count += 1;
        let receipt = Signed::sign(
            StorageReceipt {
                relay: self.own_id,
                channel,
                last: id.link(),
            },
            &self.settings.key,
        );
        for connection in recipients {
            context
                .outbox
                .send_control(connection, ArchiveMessage::Receipt(receipt.clone()));
        }
    }

    fn send_refusal(
        &mut self,
        context: &mut ArchiveContext,
        channel: ChannelId,
        sequence: u64,
        origins: &[Origin],
    ) {
        self.stats.refusal_count += 1;
        for connection in self.find_recipients(channel, origins) {
            context.outbox.send_control(
                connection,
                ArchiveMessage::StoreRefused { channel, sequence },
            );
        }
    }

    fn find_recipients(&self, channel: ChannelId, origins: &[Origin]) -> BTreeSet<ConnectionId> {
        let mut recipients = BTreeSet::new();
        for origin in origins {
            match *origin {
                Origin::Live => {
                    let publishers = self
                        .saves
                        .publishers
                        .range((channel, ConnectionId(0))..=(channel, ConnectionId(u64::MAX)));
                    recipients.extend(publishers.map(|&(_, connection)| connection));
                }
                Origin::Upload(connection) => recipients.extend([connection]),
                Origin::Repair => {}
            }
        }
        recipients
    }
}
