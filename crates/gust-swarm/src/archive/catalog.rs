//! What the disk holds, and every change to it: writes, reads, comparison with rivals, and expiry.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, ConflictProof, Part, Rejection, SignedHeader, Statement,
    is_conflict,
};
use gust_wire::{ConnectionId, Digest, Instant, Now, SegmentId, compute_digest};

use super::disk::{
    DiskError, DiskRequest, DiskResponse, Location, Recovered, StoredSegment, WriteClass,
    WriteOptions, measure_part,
};
use super::disk_queue::{DiskClass, DiskQueue};
use super::index::{Entry, Index, has_variant_capacity};
use super::outage_log::{ClockJumpDetector, OutageLog};
use super::reads::{PendingRead, ReadPurpose, Reads};
use super::scrub::Scrubber;
use super::settings::ArchiveSettings;
use super::statements::{self, Statements};
use crate::control::ControlPlane;
use crate::recent_set::RecentSet;

/// A segment is promised to be saved within this time. An older upload belongs to a backlog.
const CURRENT_SEGMENT_SECONDS: u64 = 10;
/// How long the archive refuses repair after a failed write.
const WRITE_FAILURE_BACKOFF: Duration = Duration::from_secs(15);
/// How long a full disk refuses a publisher's segments, which may need this relay's domain to be saved.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long repair brings no shards or supplementary copies once the store has no space to spare.
/// It would otherwise keep replacing what the saves evict.
const SUPPLEMENTARY_BACKOFF: Duration = Duration::from_secs(240);
/// Segments of one sequence beyond which a vouch admits no further one.
const MAX_VOUCHED_VARIANTS: usize = 64;
/// Inventories omit a segment for this long, while the other homes receive it from the publisher.
const OFFER_DELAY: Duration = Duration::from_secs(2);
/// Digests in one generation of [`Catalog::header_digests`], 9 MB: ten minutes of 25 channels at 30 parts a second.
const HEADER_DIGEST_COUNT: usize = 458_000;

#[derive(Debug)]
pub struct Catalog {
    settings: ArchiveSettings,
    index: Index,
    statements: Statements,
    disk: DiskQueue,
    reads: Reads,
    scrubber: Scrubber<(ChannelId, Entry)>,
    writes: BTreeMap<u64, PendingWrite>,
    next_token: u64,
    queued_bytes: u64,
    /// After a failed write: when a publisher's segments are tried again, and when repair is.
    retry_at: Instant,
    repair_at: Instant,
    /// The same for supplementary copies.
    supplementary_at: Instant,
    /// The headers of the segments that were written, or read for a comparison. Their replays need no read.
    header_digests: RecentSet<Digest, HEADER_DIGEST_COUNT>,
    /// When their older generation is dropped, so that none outlasts its segment.
    next_digest_rotation_at: Instant,
    pending_head_count: usize,
    /// When the retention clock had the given value.
    clock_origin: (Instant, u64),
    outage_log: OutageLog,
    jump_detector: ClockJumpDetector,
    /// The network was running when this relay started.
    was_off_alone: bool,
    /// A relay that has departed hands over all that it retains.
    has_departed: bool,
    next_expiry_at: Instant,
    next_renewal_at: Instant,
    events: VecDeque<CatalogEvent>,
}

#[derive(Debug)]
struct PendingWrite {
    id: SegmentId,
    last_header: SignedHeader,
    header_digests: Vec<Digest>,
    byte_count: u64,
    saved_at_seconds: i64,
    origins: Vec<Origin>,
}

impl PendingWrite {
    fn is_evictable(&self) -> bool {
        self.origins[0].is_evictable()
    }
}

/// How a segment arrived, which decides who is told the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Live,
    Upload {
        connection: ConnectionId,
    },
    Repair {
        class: WriteClass,
        /// See [`Entry::saved_at_seconds`].
        saved_at_seconds: i64,
    },
}

impl Origin {
    fn is_evictable(self) -> bool {
        matches!(self, Self::Repair { class, .. } if class.is_evictable())
    }
}

#[derive(Debug)]
pub enum CatalogEvent {
    /// A segment is durable for the whole retention from now, and its end is signed or not.
    Stored {
        channel: ChannelId,
        id: SegmentId,
        origins: Vec<Origin>,
        is_sealed: bool,
    },
    Refused {
        channel: ChannelId,
        sequence: u64,
        origins: Vec<Origin>,
    },
    StatementStored(Statement, ConnectionId),
    /// `parts` is empty if the read failed.
    Read {
        channel: ChannelId,
        purpose: ReadPurpose,
        parts: Vec<Part>,
    },
    Corrupt,
    Conflict(ConflictProof),
}

impl Catalog {
    pub fn new(settings: ArchiveSettings, recovered: Recovered, now: Now) -> Self {
        let mut catalog = Self {
            jump_detector: ClockJumpDetector::new(&recovered, now),
            index: Index::default(),
            statements: Statements::new(recovered.statements),
            disk: DiskQueue::default(),
            reads: Reads::default(),
            scrubber: Scrubber::new(settings.seed),
            writes: BTreeMap::new(),
            next_token: 0,
            queued_bytes: 0,
            retry_at: Instant::default(),
            repair_at: Instant::default(),
            supplementary_at: Instant::default(),
            header_digests: RecentSet::default(),
            next_digest_rotation_at: now.instant + settings.retention / 2,
            pending_head_count: 0,
            clock_origin: (now.instant, recovered.clock_seconds),
            outage_log: OutageLog::default(),
            was_off_alone: false,
            has_departed: false,
            next_expiry_at: now.instant + settings.expiry_interval(),
            next_renewal_at: now.instant,
            events: VecDeque::new(),
            settings,
        };
        if let Some(log) = recovered.outage_log {
            catalog.outage_log = log;
            catalog.write_outage_log();
        }
        for StoredSegment {
            channel,
            id,
            location,
            saved_at_seconds,
            clock_seconds,
            age_seconds,
            is_evictable,
        } in recovered.segments
        {
            let entry = Entry {
                id,
                location,
                is_recovered: true,
                offer_from: now.instant,
                saved_at_seconds: clock_seconds as i64 - i64::from(age_seconds),
                saved_at_unix_seconds: Some(saved_at_seconds.unwrap_or(id.sequence)),
                is_from_publisher: false,
                is_evictable,
            };
            catalog.index.insert_entry(channel, entry);
        }
        for channel in catalog.index.list_channels() {
            catalog.load_heads(channel);
        }
        catalog
    }

    pub fn max_buffered_bytes(&self) -> u64 {
        self.settings.max_buffered_bytes()
    }

    pub fn max_read_bytes(&self) -> u64 {
        self.settings.max_read_bytes()
    }

    pub fn max_assembly_bytes(&self) -> u64 {
        self.settings.max_assembly_bytes()
    }

    pub fn set_buffer_shares(&mut self, shares: crate::BufferShares) {
        self.settings.buffer_shares = shares;
    }

    pub fn set_memory_bytes(&mut self, memory_bytes: u64) {
        self.settings.memory_bytes = memory_bytes;
    }

    pub fn has_stalled_write(&self, now: Instant) -> bool {
        self.disk.measure_save_delay(now).as_secs() >= CURRENT_SEGMENT_SECONDS
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn statements(&self) -> &Statements {
        &self.statements
    }

    /// Returns whether the heads are loaded.
    pub fn is_ready(&self) -> bool {
        self.pending_head_count == 0
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Returns whether a write failed recently.
    pub fn has_failed_write(&self, now: Instant) -> bool {
        now < self.repair_at
    }

    /// Returns false while the disk is full, failing or too far behind.
    pub fn accepts_repair(&self, now: Instant) -> bool {
        !self.has_failed_write(now) && self.queued_bytes < self.max_buffered_bytes() / 2
    }

    pub fn accepts_supplementary(&self, now: Instant) -> bool {
        !self.has_space_shortage(now) && self.accepts_repair(now)
    }

    pub fn has_space_shortage(&self, now: Instant) -> bool {
        now < self.supplementary_at
    }

    pub fn record_space_shortage(&mut self, now: Instant) {
        self.supplementary_at = now + SUPPLEMENTARY_BACKOFF;
    }

    pub fn clear_space_shortage(&mut self) {
        self.supplementary_at = Instant::default();
    }

    /// Returns the entries that an inventory has included for at least `delay`. A shortened segment is
    /// included beside a longer one, since the index cannot tell a prefix from another branch.
    pub fn iter_offered(
        &self,
        channel: ChannelId,
        now: Now,
        delay: Duration,
    ) -> impl Iterator<Item = &Entry> {
        let max_age = (self.settings.retention).saturating_add(self.settings.expiry_margin() / 2);
        self.index.get_entries(channel).iter().filter(move |entry| {
            now.instant >= entry.offer_from + delay && self.measure_age(now, entry) < max_age
        })
    }

    /// Returns for how long relays have retained `entry`. Like expiry it counts running time, which is that of
    /// the network if this relay was off alone. It would otherwise copy its segments back to relays that have expired them.
    pub fn measure_age(&self, now: Now, entry: &Entry) -> Duration {
        let clock_seconds = self.read_retention_clock(now.instant);
        let network_seconds = (entry.saved_at_unix_seconds)
            .filter(|_| self.was_off_alone && !self.has_departed)
            .map_or(0, |seconds| self.measure_network_time(now, seconds));
        let own_seconds = clock_seconds.saturating_sub_signed(entry.saved_at_seconds);
        Duration::from_secs(own_seconds.max(network_seconds))
    }

    /// Takes from `control` what [`Self::measure_age`] depends on.
    pub fn update_membership(&mut self, now: Now, control: &ControlPlane) {
        // A jump counts as a start: what the horizon showed at the earlier time says nothing about it.
        if let Some(downtime) = self.jump_detector.detect_jump(now) {
            let clock_seconds = self.read_retention_clock(now.instant);
            self.outage_log.record_downtime(downtime, clock_seconds);
            self.was_off_alone = false;
            self.write_outage_log();
        }
        self.was_off_alone |= control.has_joined_running_network(now);
        if self.was_off_alone && self.outage_log.remove_latest_downtime() {
            self.write_outage_log();
        }
        self.has_departed = control.has_departed();
    }

    fn write_outage_log(&mut self) {
        let request = DiskRequest::WriteOutageLog(self.outage_log.clone());
        self.request_disk(DiskClass::Current, request);
    }

    /// Returns the seconds for which the network has run since `unix_seconds`.
    fn measure_network_time(&self, now: Now, unix_seconds: u64) -> u64 {
        (self.outage_log).measure_running_time(unix_seconds..now.unix_ms / 1000)
    }

    /// Returns [`Entry::saved_at_seconds`] for a segment of `sequence` that another relay has retained for
    /// `age_seconds`. That is at most the time since `sequence`. An unknown age is the network's running time since then.
    pub fn compute_save_time(&self, now: Now, sequence: u64, age_seconds: Option<u64>) -> i64 {
        let max_age_seconds = (now.unix_ms / 1000).saturating_sub(sequence);
        let age_seconds = age_seconds
            .unwrap_or_else(|| self.measure_network_time(now, sequence))
            .min(max_age_seconds);
        self.read_retention_clock(now.instant) as i64 - age_seconds as i64
    }

    /// Returns the lowest sequence within retention, by the wall clock.
    pub fn compute_retained_from(&self, now: Now) -> u64 {
        (now.unix_ms / 1000).saturating_sub(self.settings.retention.as_secs())
    }

    /// The same by the network's running time.
    pub fn compute_repaired_from(&self, now: Now) -> u64 {
        (self.outage_log)
            .subtract_running_time(now.unix_ms / 1000, self.settings.retention.as_secs())
    }

    /// Returns whether one of `sequences` is within retention, by its number or by the save of a stored segment.
    /// Repair takes no statements about others, which would keep them alive for ever.
    pub fn is_retained(
        &self,
        now: Now,
        channel: ChannelId,
        sequences: RangeInclusive<u64>,
    ) -> bool {
        *sequences.end() >= self.compute_retained_from(now)
            || (self.index.get_range(channel, sequences).iter())
                .any(|entry| self.measure_age(now, entry) < self.settings.retention)
    }

    pub fn poll_event(&mut self) -> Option<CatalogEvent> {
        self.events.pop_front()
    }

    /// Returns the next request for the store. `now` may be that of the latest call.
    pub fn poll_disk_request(&mut self, now: Instant, cpu_percent: u8) -> Option<DiskRequest> {
        self.disk.pop().or_else(|| {
            self.disk.record_cpu_load(cpu_percent);
            self.disk
                .start_requests(now, self.read_retention_clock(now));
            self.disk.pop()
        })
    }

    /// Queues a request whose sender limits how many are outstanding.
    pub fn request_disk(&mut self, class: DiskClass, request: DiskRequest) {
        self.disk.push(class, request, 0);
    }

    /// Requests the expiry of old files, if that is due.
    pub fn expire_files(&mut self, now: Now) {
        if now.instant >= self.next_digest_rotation_at {
            self.next_digest_rotation_at = now.instant + self.settings.retention / 2;
            self.header_digests.start_generation();
        }
        if now.instant >= self.next_expiry_at {
            self.next_expiry_at = now.instant + self.settings.expiry_interval();
            let clock_seconds = self.read_retention_clock(now.instant);
            let lifetime = self
                .settings
                .retention
                .saturating_add(self.settings.expiry_margin());
            let cutoff_seconds = clock_seconds.saturating_sub(lifetime.as_secs());
            self.disk.push(
                DiskClass::Current,
                DiskRequest::Expire {
                    clock_seconds,
                    cutoff_seconds,
                },
                0,
            );
        }
        if now.instant >= self.next_renewal_at {
            self.expire_statements(now);
        }
    }

    /// Returns whether repair should download segment `id`, as one of its five copies or a further one.
    pub fn needs_segment(&self, channel: ChannelId, id: SegmentId, is_supplementary: bool) -> bool {
        let stored = self.index.find_entry(channel, id.sequence, id.last_hash);
        let pending = self.writes.values().filter(|write| write.id == id);
        pending
            .map(PendingWrite::is_evictable)
            .chain(stored.map(|entry| entry.is_evictable))
            .all(|is_evictable| is_evictable && !is_supplementary)
            && self.accepts_variant(channel, id, true)
    }

    /// A newer key's vouch lifts the limit on variants, which a thief can reach first.
    fn accepts_variant(&self, channel: ChannelId, id: SegmentId, is_repair: bool) -> bool {
        let iter_variants = || self.iter_variants(channel, id.sequence);
        let has_vouch = || {
            let (sequences, floor) = (id.sequence..=id.sequence, id.serial.saturating_add(1));
            (self.statements.iter_range(channel, sequences, floor))
                .any(|statement| statement.is_vouch() && statement.names_segment(id.link()))
        };
        iter_variants().any(|held| held == id)
            || has_variant_capacity(id, is_repair, iter_variants())
            || has_vouch() && iter_variants().count() < MAX_VOUCHED_VARIANTS
    }

    /// Stores a verified chain of parts from part 0, unless it is already stored.
    pub fn write_segment(&mut self, now: Now, parts: Vec<Part>, origin: Origin) {
        let Some(last_header) = parts.last().map(|part| part.header.clone()) else {
            return;
        };
        let (channel, id) = (
            last_header.channel,
            SegmentId::from_last_header(&last_header),
        );
        if self.has_full_retention(now, channel, id) {
            return self.report_stored(channel, id, vec![origin]);
        }
        if let Some(write) = (self.writes.values_mut())
            .find(|write| write.id == id && (origin.is_evictable() || !write.is_evictable()))
        {
            if !write.origins.contains(&origin) {
                write.origins.push(origin);
            }
            return;
        }
        for part in &parts {
            self.compare_header(&part.header);
        }
        let has_capacity =
            self.accepts_variant(channel, id, matches!(origin, Origin::Repair { .. }));
        let max_bytes = self.max_buffered_bytes();
        let (class, limit, accepted_at) = match origin {
            Origin::Upload { .. } if is_backlog(now, id.sequence) => {
                (DiskClass::Background, max_bytes / 2, self.retry_at)
            }
            Origin::Live | Origin::Upload { .. } => (DiskClass::Current, max_bytes, self.retry_at),
            Origin::Repair { .. } => (DiskClass::Background, max_bytes / 2, self.repair_at),
        };
        let (sequence, origins) = (id.sequence, vec![origin]);
        if !has_capacity || self.queued_bytes >= limit || now.instant < accepted_at {
            return self.events.push_back(CatalogEvent::Refused {
                channel,
                sequence,
                origins,
            });
        }
        let (token, byte_count) = (self.next_token, parts.iter().map(measure_part).sum());
        self.next_token += 1;
        self.queued_bytes += byte_count;
        let clock_seconds = self.read_retention_clock(now.instant);
        let (write_class, saved_at_seconds) = match origin {
            Origin::Repair {
                class,
                saved_at_seconds,
            } => (class, saved_at_seconds),
            _ => (WriteClass::Required, clock_seconds as i64),
        };
        let age_seconds = clock_seconds.saturating_sub_signed(saved_at_seconds);
        let unix_seconds = (self.outage_log).subtract_running_time(now.unix_ms / 1000, age_seconds);
        let options = WriteOptions {
            saved_at_seconds: (unix_seconds > sequence + CURRENT_SEGMENT_SECONDS)
                .then_some(unix_seconds),
            class: write_class,
            age_seconds: age_seconds.try_into().unwrap_or(u32::MAX),
        };
        self.writes.insert(
            token,
            PendingWrite {
                id,
                last_header,
                header_digests: parts
                    .iter()
                    .map(|part| compute_digest(&part.header))
                    .collect(),
                byte_count,
                saved_at_seconds,
                origins,
            },
        );
        self.disk.push(
            class,
            DiskRequest::Write {
                token,
                clock_seconds,
                parts,
                options,
            },
            byte_count,
        );
    }

    /// Verifies and stores a statement, and then acknowledges it to `sender`. `floor` is the channel's revocation floor.
    pub fn write_statement(
        &mut self,
        now: Now,
        statement: Statement,
        sender: Option<ConnectionId>,
        floor: u64,
    ) -> Result<(), Rejection> {
        let (channel, index) = (statement.channel(), &self.index);
        // `gust key vouch` needs a relay to take all its vouches, even those of expired segments.
        let can_use_reserve = !index.get_range(channel, statement.sequences()).is_empty()
            || (index.get_entries(channel).first()).is_some_and(|entry| entry.id.serial < floor);
        let is_only_full = self.retry_at < self.repair_at;
        if self.statements.contains(&statement)
            && !(sender.is_some() && self.statements.is_volatile(&statement))
        {
            self.events
                .extend(sender.map(|sender| CatalogEvent::StatementStored(statement, sender)));
        } else if now.instant >= self.retry_at || can_use_reserve && is_only_full {
            let retained =
                self.compute_retained_from(now)..=now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS;
            let (write, clock_seconds) = (
                statements::PendingWrite { statement, sender },
                self.read_retention_clock(now.instant),
            );
            if let Some(request) =
                self.statements
                    .start_write(write, retained, clock_seconds, can_use_reserve)?
            {
                self.disk.push(DiskClass::Current, request, 0);
            }
        }
        Ok(())
    }

    pub fn read_segment(
        &mut self,
        class: DiskClass,
        channel: ChannelId,
        entry: Entry,
        purpose: ReadPurpose,
    ) {
        self.reads
            .start_read(&mut self.disk, class, channel, entry, purpose);
    }

    /// Starts the next reads that look for damage, once the previous ones are done.
    pub fn scrub_segments(&mut self, now: Instant) {
        if self.reads.is_scrubbing() {
            return;
        }
        let records = self
            .index
            .iter_entries()
            .map(|(channel, entry)| (entry.location, (channel, *entry)));
        let is_indexed = |&(channel, Entry { id, .. }): &_| {
            self.index
                .find_entry(channel, id.sequence, id.last_hash)
                .is_some()
        };
        for (_, (channel, entry)) in self.scrubber.poll_reads(now, records, is_indexed) {
            self.read_segment(DiskClass::Background, channel, entry, ReadPurpose::Scrub);
        }
    }

    /// Starts a background read that a peer caused, and returns false if it exceeds a limit.
    pub fn try_read_segment(
        &mut self,
        channel: ChannelId,
        entry: Entry,
        purpose: ReadPurpose,
    ) -> bool {
        let has_capacity = self.reads.has_capacity(&entry, &purpose);
        if has_capacity {
            self.read_segment(DiskClass::Background, channel, entry, purpose);
        }
        has_capacity
    }

    /// Returns whether only a read can show that no stored header conflicts with `header`.
    pub fn needs_comparison(&self, header: &SignedHeader) -> bool {
        self.iter_possible_rivals(header).next().is_some()
            && !self.header_digests.contains(&compute_digest(header))
    }

    /// Compares `header` with the stored segments of its sequence. Returns false if a read exceeds a limit.
    pub fn compare_header(&mut self, header: &SignedHeader) -> bool {
        let entries: Vec<_> = self.iter_possible_rivals(header).collect();
        entries.into_iter().all(|entry| {
            self.try_read_segment(
                header.channel,
                entry,
                ReadPurpose::CompareHeader(header.clone()),
            )
        })
    }

    pub fn handle_disk_response(&mut self, now: Now, response: DiskResponse) {
        self.disk.handle_response(&response);
        match response {
            DiskResponse::Written { token, result } => self.handle_written(now, token, result),
            DiskResponse::StatementWritten { token, result } => {
                self.handle_statement_written(now, token, result.ok())
            }
            DiskResponse::Read { token, result } => self.handle_read(token, result),
            DiskResponse::ShardWritten { .. } | DiskResponse::ShardRead { .. } => {}
            DiskResponse::Evicted {
                first_file,
                last_file,
            } => {
                self.record_space_shortage(now.instant);
                self.remove_files(first_file..=last_file, |entry| entry.is_evictable);
            }
            DiskResponse::StatementsLost { file } => self.statements.remove_files(file..=file),
            DiskResponse::Expired { last_file } => {
                self.remove_files(0..=last_file, |_| true);
                self.statements.remove_files(0..=last_file);
                self.expire_statements(now);
            }
        }
    }

    fn remove_files(&mut self, files: RangeInclusive<u32>, is_removed: impl Fn(&Entry) -> bool) {
        for channel in self.index.list_channels() {
            self.index.remove_entries(channel, |entry| {
                files.contains(&entry.location.file) && is_removed(entry)
            });
        }
        self.scrubber.expire_files(files);
    }

    /// Drops the statements of the deleted files, and stores those again whose segments remain or
    /// can be repaired.
    fn expire_statements(&mut self, now: Now) {
        self.next_renewal_at = now.instant + WRITE_FAILURE_BACKOFF;
        let retained_from = self.compute_retained_from(now);
        let is_needed = |statement: &Statement| {
            let entries = self
                .index
                .get_range(statement.channel(), statement.sequences());
            entries
                .iter()
                .any(|entry| statement.names_segment(entry.id.link()))
                || *statement.sequences().end() >= retained_from
        };
        let clock_seconds = self.read_retention_clock(now.instant);
        for request in self.statements.renew_unwritten(clock_seconds, is_needed) {
            self.disk.push(DiskClass::Background, request, 0);
        }
    }

    fn handle_written(&mut self, now: Now, token: u64, result: Result<Location, DiskError>) {
        let Some(PendingWrite {
            id,
            last_header,
            header_digests,
            byte_count,
            saved_at_seconds,
            origins,
        }) = self.writes.remove(&token)
        else {
            return;
        };
        let (channel, sequence) = (last_header.channel, id.sequence);
        self.queued_bytes -= byte_count;
        let Ok(location) = result else {
            if result == Err(DiskError::Reserved) {
                if matches!(origins[0], Origin::Repair { .. }) {
                    self.record_space_shortage(now.instant);
                }
            } else {
                self.repair_at = now.instant + WRITE_FAILURE_BACKOFF;
                // Each write to a failing disk abandons a file, so only a full disk is retried early.
                self.retry_at = match result {
                    Err(DiskError::Full) => now.instant + WRITE_RETRY_INTERVAL,
                    _ => self.repair_at,
                };
            }
            return self.events.push_back(CatalogEvent::Refused {
                channel,
                sequence,
                origins,
            });
        };
        let entry = Entry {
            id,
            location,
            is_recovered: false,
            offer_from: now.instant + OFFER_DELAY,
            saved_at_seconds,
            saved_at_unix_seconds: None,
            is_evictable: origins[0].is_evictable(),
            is_from_publisher: !origins
                .iter()
                .all(|origin| matches!(origin, Origin::Repair { .. })),
        };
        self.index.insert_entry(channel, entry);
        self.index.insert_head(&last_header);
        // The other variants may have been written concurrently.
        if self.index.get_variants(channel, sequence).len() > 1 {
            self.read_segment(
                DiskClass::Background,
                channel,
                entry,
                ReadPurpose::CompareVariants,
            );
        } else {
            header_digests
                .into_iter()
                .for_each(|digest| self.header_digests.insert(digest));
        }
        self.report_stored(channel, id, origins);
    }

    /// `file` is `None` if the write failed.
    fn handle_statement_written(&mut self, now: Now, token: u64, file: Option<u32>) {
        if file.is_none() {
            self.repair_at = now.instant + WRITE_FAILURE_BACKOFF;
        }
        let Some(statements::PendingWrite {
            statement,
            sender: Some(sender),
        }) = self.statements.finish_write(token, file)
        else {
            return;
        };
        // The upload of a segment without a last part may have overtaken the write of its end.
        let channel = statement.channel();
        let entries = self.index.get_range(channel, statement.sequences()).iter();
        let ids = entries.map(|entry| entry.id).filter(|&id| {
            !id.is_complete
                && statement.states_end(id.link(), id.serial)
                && self.has_full_retention(now, channel, id)
        });
        for id in Vec::from_iter(ids) {
            self.report_stored(channel, id, vec![Origin::Upload { connection: sender }]);
        }
        self.events
            .push_back(CatalogEvent::StatementStored(statement, sender));
    }

    fn handle_read(&mut self, token: u64, result: Result<Vec<Part>, DiskError>) {
        let Some(PendingRead {
            channel,
            entry,
            purposes,
        }) = self.reads.finish_read(token)
        else {
            return;
        };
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
                .remove_entries(channel, |other| other.location == entry.location)
        {
            self.scrubber
                .record_damage(entry.location, (channel, entry));
            self.events.push_back(CatalogEvent::Corrupt);
            if purposes.contains(&ReadPurpose::LoadHead) {
                self.load_heads(channel);
            }
        }
        let parts = result.unwrap_or_default();
        if let Some(last) = parts.last()
            && self
                .index
                .find_entry(channel, entry.id.sequence, entry.id.last_hash)
                .is_none()
            && self.scrubber.take_recovered(entry.location).is_some()
        {
            self.index.insert_entry(channel, entry);
            self.index.insert_head(&last.header);
            self.report_stored(channel, entry.id, Vec::new());
        }
        for purpose in purposes {
            match purpose {
                ReadPurpose::LoadHead => {
                    self.pending_head_count -= 1;
                    if let Some(part) = parts.last() {
                        self.index.insert_head(&part.header);
                    }
                }
                ReadPurpose::CompareHeader(second) => {
                    for part in &parts {
                        self.header_digests.insert(compute_digest(&part.header));
                    }
                    if let Some(part) = parts.iter().find(|part| is_conflict(&part.header, &second))
                    {
                        let first = part.header.clone();
                        self.events
                            .push_back(CatalogEvent::Conflict(ConflictProof { first, second }));
                    }
                }
                ReadPurpose::Scrub => {}
                ReadPurpose::CompareVariants => {
                    for part in &parts {
                        self.compare_header(&part.header);
                    }
                }
                purpose => self.events.push_back(CatalogEvent::Read {
                    channel,
                    purpose,
                    parts: parts.clone(),
                }),
            }
        }
    }

    fn report_stored(&mut self, channel: ChannelId, id: SegmentId, origins: Vec<Origin>) {
        let is_sealed = id.is_complete
            || (self
                .statements
                .iter_range(channel, id.sequence..=id.sequence, 0))
            .any(|statement| statement.states_end(id.link(), id.serial));
        self.events.push_back(CatalogEvent::Stored {
            channel,
            id,
            origins,
            is_sealed,
        });
    }

    /// Returns whether `id` is complete, or has a seal or index that is stored or being written.
    pub fn has_signed_end(&self, channel: ChannelId, id: SegmentId) -> bool {
        let stored = self
            .statements
            .iter_range(channel, id.sequence..=id.sequence, 0);
        id.is_complete
            || stored
                .chain(self.statements.iter_pending())
                .any(|statement| statement.states_end(id.link(), id.serial))
    }

    /// Returns the stored segments of one sequence, and those that are being written.
    fn iter_variants(&self, channel: ChannelId, sequence: u64) -> impl Iterator<Item = SegmentId> {
        let writes = self.writes.values().filter(move |write| {
            write.id.sequence == sequence && write.last_header.channel == channel
        });
        let entries = self.index.get_variants(channel, sequence).iter();
        entries
            .map(|entry| entry.id)
            .chain(writes.map(|write| write.id))
    }

    fn iter_possible_rivals(&self, header: &SignedHeader) -> impl Iterator<Item = Entry> {
        let variants = self
            .index
            .get_variants(header.channel, header.position.sequence);
        variants
            .iter()
            .copied()
            .filter(|entry| may_conflict(entry.id, header))
    }

    fn load_heads(&mut self, channel: ChannelId) {
        for entry in self.index.find_head_entries(channel) {
            self.pending_head_count += 1;
            self.read_segment(DiskClass::Current, channel, entry, ReadPurpose::LoadHead);
        }
    }

    /// Returns whether a record of `id` outlasts a receipt issued now. If not, the segment is
    /// written again, since retention counts from the receipt.
    fn has_full_retention(&self, now: Now, channel: ChannelId, id: SegmentId) -> bool {
        self.index
            .find_entry(channel, id.sequence, id.last_hash)
            .is_some_and(|entry| {
                !entry.is_recovered
                    && !entry.is_evictable
                    && self.measure_age(now, &entry) < self.settings.expiry_margin() / 2
            })
    }

    pub fn read_retention_clock(&self, now: Instant) -> u64 {
        self.clock_origin.1 + self.measure_uptime(now).as_secs()
    }

    pub fn measure_uptime(&self, now: Instant) -> Duration {
        now - self.clock_origin.0
    }
}

fn may_conflict(id: SegmentId, header: &SignedHeader) -> bool {
    (id.is_complete || header.position.part <= id.last_part) && id.last_hash != header.hash()
}

/// Returns whether a segment with `sequence` is past the time in which it should have been saved.
pub fn is_backlog(now: Now, sequence: u64) -> bool {
    sequence + CURRENT_SEGMENT_SECONDS < now.unix_ms / 1000
}
