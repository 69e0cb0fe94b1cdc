//! The write path: from parts to a durable segment and its receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, ChannelVerifier, Part, Rejection, Signed, SignedHeader,
    Statement, StorageReceipt, VerifiedPart,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Now, SegmentId};

use super::assembly::{Assembler, is_linked};
use super::index::{Entry, has_variant_capacity};
use super::statements;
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
}

impl Upload {
    fn new(now: Instant, channel: ChannelId) -> Self {
        Self {
            verifier: ChannelVerifier::new(channel),
            parts: Vec::new(),
            byte_count: 0,
            updated_at: now,
        }
    }

    fn is_continued_by(&self, part: &Part) -> bool {
        self.parts.last().is_some_and(|last| is_linked(last, part))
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

    /// Stores a seal or vouch, and then acknowledges it to `sender`.
    pub(super) fn store_statement(
        &mut self,
        context: &mut ArchiveContext,
        statement: Statement,
        sender: Option<ConnectionId>,
    ) -> Result<(), Rejection> {
        let (now, channel) = (context.now, statement.channel());
        if self.statements.contains(&statement) {
            acknowledge_statement(context, &statement, sender);
        } else if self.is_storage_candidate(context, channel)
            && !statement.is_void(context.control.records().floor(channel))
            && now.instant >= self.saves.retry_at
        {
            let retained =
                self.compute_retained_from(now)..=now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS;
            let write = statements::PendingWrite { statement, sender };
            let clock_seconds = self.read_retention_clock(now.instant);
            let request = self
                .statements
                .start_write(write, retained, clock_seconds)?;
            self.disk_requests.extend(request);
        }
        Ok(())
    }

    /// `file` is `None` if the write failed.
    pub(super) fn handle_statement_written(
        &mut self,
        context: &mut ArchiveContext,
        token: u64,
        file: Option<u32>,
    ) {
        let Some(statements::PendingWrite { statement, sender }) =
            self.statements.finish_write(token, file)
        else {
            return;
        };
        acknowledge_statement(context, &statement, sender);
        if let (Statement::Seal(seal), Some(sender)) = (&statement, sender)
            && let Some(entry) =
                self.index
                    .find_entry(seal.channel, seal.last.position.sequence, seal.last.hash)
            && self.has_full_retention(context.now, &entry)
        {
            self.send_receipt(context, seal.channel, entry.id, &[Origin::Upload(sender)]);
        }
    }

    /// Returns whether a key that is not revoked signed `last` or vouches for its segment.
    fn is_authorized(&self, context: &ArchiveContext, last: &SignedHeader) -> bool {
        let (channel, link) = (last.channel, last.link());
        let floor = context.control.records().floor(channel);
        let sequences = link.position.sequence..=link.position.sequence;
        let stored = self.statements.iter_range(channel, sequences, floor);
        last.serial() >= floor
            || stored
                .chain(self.statements.iter_pending())
                .any(|statement| {
                    matches!(statement, Statement::Vouch(vouch) if vouch.channel == channel)
                        && !statement.is_void(floor)
                        && statement.names_segment(link)
                })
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
        let is_acceptable = upload.parts.len() == usize::from(position.part)
            && self.saves.upload_bytes < MAX_UPLOAD_BYTES
            && position.sequence <= context.now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS
            && (!is_final || self.is_authorized(context, &part.header))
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
        !entry.is_recovered && now.instant - entry.offer_from < self.settings.expiry_margin() / 2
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
        let offer_until = if origins == [Origin::Repair] {
            self.stats.repaired_count += 1;
            self.estimate_retention_end(now, id.sequence)
        } else {
            now.instant + self.settings.retention
        };
        let entry = Entry {
            id,
            location,
            is_recovered: false,
            offer_from: now.instant + OFFER_DELAY,
            offer_until,
        };
        self.insert_entry(now, channel, entry);
        self.index.insert_head(&last_header);
        self.compare_variants(channel, entry);
        self.send_receipt(context, channel, id, &origins);
    }

    /// Issues no receipt for a segment whose end is not signed. Its seal may still follow.
    fn send_receipt(
        &mut self,
        context: &mut ArchiveContext,
        channel: ChannelId,
        id: SegmentId,
        origins: &[Origin],
    ) {
        let recipients = self.find_recipients(channel, origins);
        let statements = self.statements.get(channel);
        let seal = statements.and_then(|set| set.find_seal(id.link(), id.serial));
        if recipients.is_empty()
            || !id.is_complete && seal.is_none()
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

fn acknowledge_statement(
    context: &mut ArchiveContext,
    statement: &Statement,
    sender: Option<ConnectionId>,
) {
    let (channel, hash) = (statement.channel(), statement.hash());
    if let Some(connection) = sender {
        let message = ArchiveMessage::StatementStored { channel, hash };
        context.outbox.send_control(connection, message);
    }
}
