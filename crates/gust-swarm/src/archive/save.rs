//! The publisher's side of the archive: from live parts and uploads to receipts.

use std::collections::{BTreeMap, BTreeSet};

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, ChannelVerifier, Part, Rejection, SecretKey, Signed,
    SignedHeader, Statement, StorageReceipt,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, SegmentId};

use super::assembly::{Assembler, DISCARD_TIMEOUT, is_linked};
use super::catalog::{Origin, is_backlog};
use super::disk::measure_part;
use super::environment::Environment;

#[derive(Debug)]
pub(super) struct Saves {
    /// Signs the receipts.
    key: SecretKey,
    assembler: Assembler,
    publishers: BTreeSet<(ChannelId, ConnectionId)>,
    published_channels: BTreeMap<ConnectionId, Vec<ChannelId>>,
    uploads: BTreeMap<ConnectionId, Upload>,
    upload_bytes: u64,
}

/// The segment that a connection is sending by `Store`.
#[derive(Debug)]
struct Upload {
    verifier: ChannelVerifier,
    parts: Vec<Part>,
    byte_count: u64,
    updated_at: Instant,
}

impl Saves {
    pub fn new(key: SecretKey) -> Self {
        Self {
            key,
            assembler: Assembler::default(),
            publishers: BTreeSet::new(),
            published_channels: BTreeMap::new(),
            uploads: BTreeMap::new(),
            upload_bytes: 0,
        }
    }

    pub fn has_live_parts(&self) -> bool {
        !self.assembler.is_empty()
    }

    pub fn add_publisher(&mut self, channel: ChannelId, connection: ConnectionId) {
        if self.publishers.insert((channel, connection)) {
            self.published_channels
                .entry(connection)
                .or_default()
                .push(channel);
        }
    }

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

    pub fn handle_live_part(&mut self, environment: &mut Environment, part: &Part) {
        if environment.control.has_departed() {
            return;
        }
        if !environment.control.advertisement().has_storage() {
            let header = &part.header;
            if header.flags.is_last {
                self.send_refusal(
                    environment,
                    header.channel,
                    header.position.sequence,
                    &[Origin::Live],
                );
            }
            return;
        }
        let max_bytes = environment.catalog.max_assembly_bytes();
        if let Some(parts) = self
            .assembler
            .insert_part(environment.now.instant, part, max_bytes)
        {
            environment
                .catalog
                .write_segment(environment.now, parts, Origin::Live);
        }
    }

    /// Stores the segments that were cut short, and discards abandoned uploads.
    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        for parts in self.assembler.flush_idle(now) {
            environment
                .catalog
                .write_segment(environment.now, parts, Origin::Live);
        }
        for (_, upload) in self
            .uploads
            .extract_if(.., |_, upload| now - upload.updated_at >= DISCARD_TIMEOUT)
        {
            self.upload_bytes -= upload.byte_count;
        }
    }

    pub fn handle_store(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        part: Part,
        is_final: bool,
    ) -> Result<(), Rejection> {
        let (now, channel, position) = (environment.now, part.header.channel, part.header.position);
        let max_bytes = environment.catalog.max_buffered_bytes() / 2;
        let is_final = is_final || part.header.flags.is_last;
        let origin = Origin::Upload { connection };
        // Parts are public, so anyone could fill the disk with replays.
        let has_key = (environment.publisher_keys)
            .get_serial(environment.control, connection, channel)
            .is_some();
        let mut upload = self
            .take_upload(connection)
            .filter(|upload| {
                upload
                    .parts
                    .last()
                    .is_some_and(|last| is_linked(last, &part))
            })
            .unwrap_or_else(|| Upload {
                verifier: ChannelVerifier::new(channel)
                    .with_network(environment.control.network_id()),
                parts: Vec::new(),
                byte_count: 0,
                updated_at: now.instant,
            });
        let is_acceptable = has_key
            && upload.parts.len() == usize::from(position.part)
            && self.upload_bytes < max_bytes
            && position.sequence <= now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS
            && (!is_final || is_authorized(environment, &part.header))
            && environment.accepts_video(channel);
        if !is_acceptable {
            if is_final {
                self.send_refusal(environment, channel, position.sequence, &[origin]);
            }
            return Ok(());
        }
        upload.byte_count += measure_part(&part);
        upload
            .parts
            .push(upload.verifier.verify_part(part)?.to_part());
        upload.updated_at = now.instant;
        if is_final {
            if is_backlog(now, position.sequence) {
                charge_backlog(environment, connection, &upload);
            }
            environment.catalog.write_segment(now, upload.parts, origin);
        } else {
            self.upload_bytes += upload.byte_count;
            self.uploads.insert(connection, upload);
        }
        Ok(())
    }

    /// Acknowledges a sealed segment, unless the relay has departed, or has yet to catch up on control records.
    pub fn send_receipt(
        &self,
        environment: &mut Environment,
        channel: ChannelId,
        id: SegmentId,
        origins: &[Origin],
    ) {
        let recipients = self.find_recipients(channel, origins);
        if recipients.is_empty()
            || environment.control.has_departed()
            || !environment
                .control
                .is_channel_synchronized(environment.now, channel)
        {
            return;
        }
        environment.stats.receipt_count += 1;
        let (relay, last) = (self.key.public_key().into(), id.link());
        let receipt = Signed::sign(
            StorageReceipt {
                relay,
                channel,
                last,
            },
            &self.key,
        );
        for connection in recipients {
            environment
                .outbox
                .send_control(connection, ArchiveMessage::Receipt(receipt.clone()));
        }
    }

    pub fn send_refusal(
        &self,
        environment: &mut Environment,
        channel: ChannelId,
        sequence: u64,
        origins: &[Origin],
    ) {
        environment.stats.refusal_count += 1;
        for connection in self.find_recipients(channel, origins) {
            environment.outbox.send_control(
                connection,
                ArchiveMessage::StoreRefused { channel, sequence },
            );
        }
    }

    fn take_upload(&mut self, connection: ConnectionId) -> Option<Upload> {
        self.uploads
            .remove(&connection)
            .inspect(|upload| self.upload_bytes -= upload.byte_count)
    }

    fn find_recipients(&self, channel: ChannelId, origins: &[Origin]) -> BTreeSet<ConnectionId> {
        let mut recipients = BTreeSet::new();
        for origin in origins {
            match *origin {
                Origin::Live => {
                    let publishers = self
                        .publishers
                        .range((channel, ConnectionId(0))..=(channel, ConnectionId(u64::MAX)));
                    recipients.extend(publishers.map(|&(_, connection)| connection));
                }
                Origin::Upload { connection } => recipients.extend([connection]),
                Origin::Repair { .. } => {}
            }
        }
        recipients
    }
}

/// An upload that has arrived is always stored. Beyond the budget, its publisher gets a turn behind the others that wait.
fn charge_backlog(environment: &mut Environment, connection: ConnectionId, upload: &Upload) {
    let (now, part_count) = (environment.now.instant, upload.parts.len() as u64);
    let pause = (environment.budgets).charge_backlog(now, part_count, upload.byte_count);
    if let delay_ms @ 1.. = pause.as_millis() as u16 {
        (environment.outbox).send_control(connection, ArchiveMessage::PauseBacklog { delay_ms });
    }
}

/// Returns whether a key that is not revoked signed `last` or vouches for its segment. Saved
/// segments, and parts that were live before a revocation, are kept without this check.
fn is_authorized(environment: &Environment, last: &SignedHeader) -> bool {
    let (channel, link, statements) = (last.channel, last.link(), environment.catalog.statements());
    let floor = environment.control.records().floor(channel);
    let stored = statements.iter_range(
        channel,
        link.position.sequence..=link.position.sequence,
        floor,
    );
    last.serial() >= floor
        || stored.chain(statements.iter_pending()).any(|statement| {
            !matches!(statement, Statement::Seal(_))
                && statement.channel() == channel
                && !statement.is_void(floor)
                && statement.names_segment(link)
        })
}
