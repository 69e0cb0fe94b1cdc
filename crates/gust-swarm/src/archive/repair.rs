//! The receiver's side of repair: comparing an offer with the index, and downloading the
//! difference at a limited rate. The receiver pulls, so four offers cause one transfer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Hash, Part, Rejection, RelayId, VerifiedPart};
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, InventoryBlock, Listing, MAX_LISTING_LENGTH, Offer,
    PartialReplica, ReplicaStatus, SegmentDownload,
};

use super::catalog::Origin;
use super::disk::{DiskRequest, WriteClass, measure_part};
use super::disk_queue::DiskClass;
use super::environment::Environment;
use super::index::Entry;
use super::inventory::{
    compare_inventory, compute_difference_digest, get_last_sequence, includes_sequence,
    is_well_formed, summarize_held,
};
use super::reads::ReadPurpose;
use super::rebuild_status::RebuildStatus;
use super::repair_job::{Job, ListedSegment, RepairPriority, RepairRequest, update_priorities};
use super::repair_rate::{RepairRate, compute_transfer_time};
use super::repair_window::{BASE_DOWNLOAD_COUNT, DownloadLoad, SourceWindows};
use super::settings::REPLICA_TIMEOUT;
use crate::recent_set::RecentSet;

/// The budget for reading or listing a typical segment: five signature checks, and as many hashes.
pub(super) const SEGMENT_OPERATION_COUNT: u64 = 10;
/// The most parts for which a download is charged, since its source could claim any number.
const MAX_CHARGED_PART_COUNT: u64 = 64;
/// Offers being worked on: four holders of each of 500 channels. One relay gets an eighth, and the others come again.
const MAX_JOBS: usize = 2048;
/// Time for a download before its first part. An overdue one goes on, but other sources are asked too.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// Each part extends the deadline by its transfer time at this rate, half of a typical channel's.
const MIN_DOWNLOAD_BYTES_PER_SECOND: u64 = 125_000;
/// For this long after a failed download, a relay's downloads do not exclude other sources.
const SUSPICION_DURATION: Duration = Duration::from_secs(120);
/// A relay that lacks no more sequences than this downloads them before it answers the offer. One that
/// follows a live channel by repair always lacks the newest, and would otherwise never be complete.
const MAX_DEFERRED_MISSING_COUNT: u32 = 32;
/// How long it may defer that answer, which leaves time for the audit within [`REPLICA_TIMEOUT`].
const MAX_REPLY_DELAY: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct Repairs {
    /// Served round-robin.
    jobs: VecDeque<Job>,
    downloads: BTreeMap<u32, Download>,
    windows: SourceWindows,
    /// Downloads that have finished since the jobs last advanced.
    finished_count: usize,
    /// When each relay that failed a download is trusted again.
    suspects: BTreeMap<RelayId, Instant>,
    tests: BTreeMap<RelayId, SupplyTest>,
    failed_channels: Vec<ChannelId>,
    next_request: u32,
    /// Limits the segments that have under three copies, apart from all other repair.
    urgent_rate: RepairRate,
    /// The incomplete blocks of the offers that await an answer, with its deadline.
    deferred_offers: BTreeMap<(ConnectionId, ChannelId), (RelayId, Offer, Instant)>,
    /// The offered blocks whose statements and variants are all held. Their digests still differ if the
    /// relay has further ones, which would cause a listing for each offer.
    settled_blocks: RecentSet<(RelayId, u64), 65_536>,
    status: RebuildStatus,
}

/// A download from a relay that counts as a copy. An audit shows only that it keeps the data.
#[derive(Debug)]
struct SupplyTest {
    expires_at: Instant,
    has_failed: bool,
    /// The download, while it waits for the rate limit.
    download: Option<Download>,
}

#[derive(Debug)]
struct Download {
    connection: ConnectionId,
    source: RelayId,
    channel: ChannelId,
    verifier: ChannelVerifier,
    segment: SegmentDownload,
    started_at: Instant,
    deadline: Instant,
    is_test: bool,
    priority: RepairPriority,
    saved_at_seconds: i64,
    /// Charged at the start, since all downloads could otherwise begin within the limit and exceed it together.
    reserved_bytes: u64,
    received_bytes: u64,
}

impl Repairs {
    pub fn new(status: RebuildStatus, bytes_per_second: u64) -> Self {
        Self {
            jobs: VecDeque::new(),
            downloads: BTreeMap::new(),
            windows: SourceWindows::default(),
            finished_count: 0,
            suspects: BTreeMap::new(),
            tests: BTreeMap::new(),
            failed_channels: Vec::new(),
            next_request: 0,
            urgent_rate: RepairRate::new(bytes_per_second),
            deferred_offers: BTreeMap::new(),
            settled_blocks: RecentSet::default(),
            status,
        }
    }

    pub fn status(&self) -> &RebuildStatus {
        &self.status
    }

    /// Records that a download of `channel` has reached the disk.
    pub fn record_progress(&mut self, now: Instant, channel: ChannelId) {
        self.status.record_download(now, channel);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.deferred_offers
            .retain(|&(other, _), _| other != connection);
        self.jobs.retain(|job| job.connection != connection);
        self.tests.retain(|_, test| {
            (test.download.as_ref()).is_none_or(|download| download.connection != connection)
        });
        self.downloads
            .retain(|_, download| download.connection != connection);
    }

    /// Returns whether `relay` recently did not supply a segment that it claimed to hold.
    pub fn has_failed_test(&self, relay: RelayId) -> bool {
        self.tests.get(&relay).is_some_and(|test| test.has_failed)
    }

    fn start_download(&mut self, environment: &mut Environment, download: Download) {
        let now = environment.now.instant;
        let (rate, min_bytes_per_second) = self.get_rate(environment, download.priority);
        rate.charge_bytes(now, download.reserved_bytes, min_bytes_per_second);
        self.windows.record_activity(now, download.source);
        let (request, id) = (self.next_request, download.segment.id());
        self.next_request = request.wrapping_add(1);
        let message = ArchiveMessage::Get {
            request,
            channel: download.channel,
            sequence: id.sequence,
            last_hash: id.last_hash,
            renditions: gust_log::RenditionSet::ALL,
        };
        environment
            .outbox
            .send_control(download.connection, message);
        self.downloads.insert(request, download);
    }

    /// Returns the limit for `priority`, and the bytes a second that it allows at least.
    fn get_rate<'a>(
        &'a mut self,
        environment: &'a mut Environment,
        priority: RepairPriority,
    ) -> (&'a mut RepairRate, u64) {
        match priority.is_urgent() {
            true => (
                &mut self.urgent_rate,
                environment.budgets.get_background_downlink(),
            ),
            false => (environment.repair_rate, 0),
        }
    }

    fn find_job(&mut self, connection: ConnectionId, channel: ChannelId) -> Option<&mut Job> {
        self.jobs
            .iter_mut()
            .find(|job| job.connection == connection && job.channel == channel)
    }

    /// Returns the job of `channel` on `connection`, which is new unless that exceeds a limit.
    fn get_or_insert_job(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        is_supplementary: bool,
    ) -> Option<&mut Job> {
        let max_count = MAX_JOBS >> u32::from(is_supplementary);
        if self.find_job(connection, channel).is_none()
            && self.jobs.len() < max_count
            && self.jobs.iter().filter(|job| job.source == source).count() < max_count / 8
        {
            let (now, order_seed) = (environment.now.instant, environment.rng.u64(..));
            self.jobs
                .push_back(Job::new(now, connection, source, channel, order_seed));
        }
        self.find_job(connection, channel)
    }

    fn take_download(&mut self, connection: ConnectionId, request: u32) -> Option<Download> {
        self.downloads
            .extract_if(request..=request, |_, download| {
                download.connection == connection
            })
            .next()
            .map(|(_, download)| download)
    }

    /// Starts to download what the relay lacks of `offer`.
    pub fn handle_offer(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: Option<RelayId>,
        mut offer: Offer,
        is_supplementary: bool,
    ) -> Result<(), Rejection> {
        if !is_well_formed(&offer.blocks) {
            return Err(Rejection::Malformed(
                "the inventory is empty, too long, unaligned or unsorted",
            ));
        }
        let (now, channel, blocks) = (environment.now.instant, offer.channel, &offer.blocks);
        let source = source.filter(|&source| environment.is_repair_source(source));
        // A departing relay asks who else holds a channel that nobody may copy.
        if source.is_some()
            && !environment.control.is_admitted(channel)
            && environment.placement.allows_handover(channel)
        {
            let held_blocks = summarize_held(environment, channel, blocks, is_supplementary);
            start_audit(environment, connection, &offer, Some(held_blocks));
            return Ok(());
        }
        let Some(source) = source.filter(|_| environment.is_responsible(channel)) else {
            send_status(environment, connection, channel, ReplicaStatus::Refused);
            return Ok(());
        };
        for job in &mut self.jobs {
            if (job.source, job.channel) == (source, channel) {
                job.record_offer(now);
            }
        }
        if !environment.accepts_video(channel) {
            send_status(environment, connection, channel, ReplicaStatus::Refused);
            return Ok(());
        }
        let is_settled = |digest| self.settled_blocks.contains(&(source, digest));
        let differences =
            compare_inventory(environment, channel, blocks, is_supplementary, is_settled);
        if !differences.is_empty() {
            let has_capacity = match is_supplementary {
                true => environment.catalog.accepts_supplementary(now),
                false => environment.catalog.accepts_repair(now),
            };
            if !has_capacity {
                let held_blocks = summarize_held(environment, channel, blocks, is_supplementary);
                start_audit(environment, connection, &offer, Some(held_blocks));
                return Ok(());
            }
            if let Some(job) =
                self.get_or_insert_job(environment, connection, source, channel, is_supplementary)
            {
                job.set_blocks(&differences, is_supplementary);
            }
            self.advance_jobs(environment);
        }
        let missing_count = count_missing(environment, source, &differences);
        if !is_supplementary
            && (1..=MAX_DEFERRED_MISSING_COUNT).contains(&missing_count)
            && self.deferred_offers.len() < MAX_JOBS
        {
            let incomplete = differences
                .iter()
                .filter(|&&difference| count_missing(environment, source, &[difference]) != 0);
            offer.blocks = incomplete.map(|&(block, _)| block).collect();
            self.deferred_offers.insert(
                (connection, channel),
                (source, offer, now + MAX_REPLY_DELAY),
            );
        } else {
            answer_offer(environment, connection, &offer, missing_count);
        }
        Ok(())
    }

    /// Returns whether `listing` has a new statement that its source offered without segments.
    pub fn handle_listing(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        listing: Listing,
    ) -> Result<bool, Rejection> {
        let mut has_new_statement = false;
        if let Some(job) = self.find_job(connection, listing.channel)
            && let Some((block, _)) = job.listing.take()
        {
            let (now, catalog) = (environment.now, &*environment.catalog);
            let coded = match job.is_supplementary() {
                true => environment.shards.list_segments(listing.channel),
                false => Vec::new(),
            };
            let mut ages = listing.save_ages_seconds.into_iter();
            let listed = listing.segments.into_iter().map(|id| ListedSegment {
                id,
                saved_at_seconds: catalog.compute_save_time(now, id.sequence, ages.next()),
            });
            let is_requested = |ListedSegment { id, .. }: &ListedSegment| {
                includes_sequence(&block, id.sequence) && coded.binary_search(id).is_err()
            };
            let listed = Vec::from_iter(listed.filter(is_requested).take(MAX_LISTING_LENGTH));
            let (source, is_supplementary) = (job.source, job.is_supplementary());
            let needs_segment = (listed.iter()).any(|segment| {
                catalog.needs_segment(listing.channel, segment.id, is_supplementary)
            });
            job.add_segments(listed.into_iter());
            for statement in listing.statements {
                let (now, catalog) = (environment.now, &*environment.catalog);
                has_new_statement |= !catalog.statements().contains(&statement);
                if block.sequence_mask != 0
                    || catalog.is_retained(now, statement.channel(), statement.sequences())
                {
                    environment.store_statement(statement, None)?;
                }
            }
            if !has_new_statement {
                let held = match needs_segment {
                    true => block,
                    false => {
                        summarize_held(environment, listing.channel, &[block], is_supplementary)[0]
                    }
                };
                (self.settled_blocks).insert((source, compute_difference_digest(&block, &held)));
            }
            has_new_statement &= block.sequence_mask == 0;
            self.advance_jobs(environment);
        }
        Ok(has_new_statement)
    }

    pub fn handle_data(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        request: u32,
        part: Part,
    ) -> Result<(), Rejection> {
        let now = environment.now.instant;
        let Some(mut download) = self.take_download(connection, request) else {
            return Ok(());
        };
        self.windows.record_activity(now, download.source);
        let byte_count = measure_part(&part);
        let charged_bytes = download.reserved_bytes.max(download.received_bytes);
        download.received_bytes += byte_count;
        let (rate, min_bytes_per_second) = self.get_rate(environment, download.priority);
        if download.received_bytes > charged_bytes {
            rate.charge_bytes(
                now,
                download.received_bytes - charged_bytes,
                min_bytes_per_second,
            );
        }
        download.deadline += compute_transfer_time(byte_count, MIN_DOWNLOAD_BYTES_PER_SECOND);
        match download.segment.push_part(&mut download.verifier, part) {
            Ok(None) => {
                self.downloads.insert(request, download);
            }
            Ok(Some(_)) if download.is_test => {}
            Ok(Some(parts)) => {
                (self.windows).record_download(download.source, now - download.started_at);
                // The only holder may have stalled once, and has since been fast a dozen times.
                if self.windows.get_length(download.source) >= BASE_DOWNLOAD_COUNT {
                    self.suspects.remove(&download.source);
                }
                self.store_download(environment, &download, &parts);
                // A pass visits every job and download, so wide windows are refilled in batches.
                self.finished_count += 1;
                if self.finished_count > self.downloads.len() / BASE_DOWNLOAD_COUNT {
                    self.advance_jobs(environment);
                }
            }
            Err(rejection) => {
                self.remove_connection(connection);
                self.fail_download(now, &download);
                return Err(rejection);
            }
        }
        Ok(())
    }

    fn store_download(
        &mut self,
        environment: &mut Environment,
        download: &Download,
        parts: &[VerifiedPart],
    ) {
        let Download {
            channel,
            saved_at_seconds,
            ..
        } = *download;
        let class = match download.priority {
            RepairPriority::Supplementary => WriteClass::Supplementary,
            _ => WriteClass::Required,
        };
        // Another source may have overtaken an overdue download.
        if (environment.catalog).needs_segment(channel, download.segment.id(), class.is_evictable())
        {
            let parts = parts.iter().map(VerifiedPart::to_part).collect();
            environment.catalog.write_segment(
                environment.now,
                parts,
                Origin::Repair {
                    class,
                    saved_at_seconds,
                },
            );
        }
        for job in self.jobs.iter_mut().filter(|job| job.channel == channel) {
            job.mark_stored(download.segment.id().sequence);
            if job.connection == download.connection {
                job.segment_bytes = Some(download.received_bytes);
            }
        }
        let (rate, min_bytes_per_second) = self.get_rate(environment, download.priority);
        rate.refund_bytes(
            download
                .reserved_bytes
                .saturating_sub(download.received_bytes),
            min_bytes_per_second,
        );
    }

    pub fn handle_not_held(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        request: u32,
    ) {
        if let Some(download) = self.take_download(connection, request) {
            self.fail_download(environment.now.instant, &download);
            self.advance_jobs(environment);
        }
    }

    /// A busy source gets further time, but not for a test, which it could otherwise always pass.
    pub fn handle_busy(&mut self, now: Instant, connection: ConnectionId) {
        for download in self.downloads.values_mut() {
            if download.connection == connection && !download.is_test {
                self.windows.record_activity(now, download.source);
                let deadline = now.min(download.started_at + REPLICA_TIMEOUT) + DOWNLOAD_TIMEOUT;
                download.deadline = download.deadline.max(deadline);
            }
        }
    }

    /// Returns the next channel of which a relay failed a test.
    pub fn poll_failed_channel(&mut self) -> Option<ChannelId> {
        self.failed_channels.pop()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.urgent_rate.poll_timeout()
    }

    /// Starts the downloads that waited for a rate limit.
    pub fn resume_jobs(&mut self, environment: &mut Environment) {
        self.urgent_rate.handle_timeout(environment.now.instant);
        environment
            .repair_rate
            .handle_timeout(environment.now.instant);
        self.advance_jobs(environment);
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        self.suspects.retain(|_, trusted_at| now < *trusted_at);
        self.tests.retain(|_, test| now < test.expires_at);
        self.expire_downloads(environment);
        // A holder stops offering once five other relays count, as when a restarted home is back.
        self.jobs.retain(|job| {
            job.listing
                .is_none_or(|(_, deadline)| now < environment.budgets.extend_deadline(deadline))
                && job.is_offered(now)
                && !environment.catalog.has_failed_write(now)
                && (!job.is_supplementary() || environment.catalog.accepts_supplementary(now))
        });
        update_priorities(&mut self.jobs, now, |source| {
            self.suspects.contains_key(&source)
        });
        self.advance_jobs(environment);
        self.deferred_offers
            .retain(|&(connection, channel), (source, offer, deadline)| {
                let is_settled = |digest| self.settled_blocks.contains(&(*source, digest));
                let differences =
                    compare_inventory(environment, channel, &offer.blocks, false, is_settled);
                let missing_count = count_missing(environment, *source, &differences);
                let is_due = missing_count == 0 || now >= *deadline;
                if is_due {
                    answer_offer(environment, connection, offer, missing_count);
                }
                !is_due
            });
        self.update_status(environment);
    }

    fn update_status(&mut self, environment: &mut Environment) {
        let offered = (self.jobs.iter())
            .filter(|job| !job.is_supplementary())
            .filter_map(|job| Some((job.channel, job.measure_missing()?)));
        let downloading = (self.downloads.values())
            .filter(|download| !download.is_test && download.priority <= RepairPriority::Normal)
            .map(|download| (download.channel, (1, download.segment.id().sequence)));
        let is_synchronized = environment.control.is_synchronized(environment.now);
        self.status.handle_tick(
            environment.now.instant,
            is_synchronized,
            offered.chain(downloading),
        );
        if self.status.poll_caught_up() {
            (environment.catalog).request_disk(DiskClass::Current, DiskRequest::MarkCaughtUp);
        }
    }

    /// Downloads segment `id` from `source`, unless it was tested recently or repair needs the slots.
    pub fn test_supply(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        Entry { id, location, .. }: Entry,
    ) {
        let now = environment.now.instant;
        if self.downloads.len() >= BASE_DOWNLOAD_COUNT / 2 || self.tests.contains_key(&source) {
            return;
        }
        let download = Download {
            connection,
            source,
            channel,
            verifier: ChannelVerifier::new(channel).with_network(environment.control.network_id()),
            segment: SegmentDownload::new(id),
            started_at: now,
            deadline: now + REPLICA_TIMEOUT,
            is_test: true,
            priority: RepairPriority::Normal,
            saved_at_seconds: 0,
            reserved_bytes: location.length.into(),
            received_bytes: 0,
        };
        let test = SupplyTest {
            expires_at: now + SUSPICION_DURATION,
            has_failed: false,
            download: Some(download),
        };
        self.tests.insert(source, test);
        self.start_tests(environment);
    }

    fn start_tests(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        while self.downloads.len() < BASE_DOWNLOAD_COUNT / 2
            && !environment.repair_rate.is_exhausted(now)
            && let Some(mut download) = self
                .tests
                .values_mut()
                .find_map(|test| test.download.take())
        {
            download.deadline = now + REPLICA_TIMEOUT;
            self.start_download(environment, download);
        }
    }

    /// An overdue download makes its source a suspect, and goes on unless the source has stopped or memory is
    /// short: it may be the only holder, and would be no faster the next time.
    fn expire_downloads(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        self.windows.remove_silent(now);
        let mut free_bytes = environment.catalog.max_buffered_bytes() / 4;
        let expired = self.downloads.extract_if(.., |_, download| {
            if now < environment.budgets.extend_deadline(download.deadline) {
                return false;
            }
            self.suspects
                .insert(download.source, now + SUSPICION_DURATION);
            self.windows.reset_window(download.source);
            let has_memory = free_bytes > 0;
            free_bytes = free_bytes.saturating_sub(download.received_bytes);
            download.is_test || !has_memory || !self.windows.is_active(download.source)
        });
        for (request, download) in expired.collect::<Vec<_>>() {
            environment
                .outbox
                .send_control(download.connection, ArchiveMessage::CancelGet { request });
            self.fail_download(now, &download);
            self.jobs.retain(|job| job.source != download.source);
        }
    }

    fn fail_download(&mut self, now: Instant, download: &Download) {
        self.windows.reset_window(download.source);
        // A source that sends nothing must not keep reserving the rate.
        if let Some(job) = self.find_job(download.connection, download.channel) {
            job.segment_bytes = None;
        }
        self.suspects
            .insert(download.source, now + SUSPICION_DURATION);
        if let Some(test) = self
            .tests
            .get_mut(&download.source)
            .filter(|_| download.is_test)
        {
            test.has_failed = true;
            self.failed_channels.push(download.channel);
        }
    }

    /// Starts requests, the most urgent first, until the limits are reached or no job can proceed.
    fn advance_jobs(&mut self, environment: &mut Environment) {
        self.start_tests(environment);
        self.finished_count = 0;
        let mut load = DownloadLoad::new(environment.catalog.max_buffered_bytes());
        for download in self.downloads.values() {
            self.count_download(&mut load, download);
        }
        for priority in RepairPriority::ALL {
            if environment.catalog.accepts_repair(environment.now.instant) {
                self.rotate_jobs(environment, &mut load, priority);
            }
        }
    }

    fn count_download(&self, load: &mut DownloadLoad, download: &Download) {
        let is_suspect = self.suspects.contains_key(&download.source);
        load.add_download(
            download.source,
            download.segment.id(),
            download.reserved_bytes,
            is_suspect,
        );
    }

    /// Gives each job of at least `priority` a turn, for as long as one can proceed.
    fn rotate_jobs(
        &mut self,
        environment: &mut Environment,
        load: &mut DownloadLoad,
        priority: RepairPriority,
    ) {
        let (now, mut blocked_count) = (environment.now.instant, 0);
        while !load.is_full()
            && !self.get_rate(environment, priority).0.is_exhausted(now)
            && blocked_count < self.jobs.len()
            && let Some(mut job) = self.jobs.pop_front()
        {
            if job.listing.is_none() && job.get_priority().is_none() {
                continue;
            }
            let window_length = match self.suspects.contains_key(&job.source) {
                true => 1,
                false => self.windows.get_length(job.source),
            };
            if job.listing.is_some()
                || job.get_priority() > Some(priority)
                || load.is_source_full(job.source, window_length)
                || job.segment_bytes.is_none()
                    && (!load.has_unknown_length_slot()
                        || self.downloads.values().any(|download| {
                            download.connection == job.connection && download.channel == job.channel
                        }))
                || job.is_waiting(|id| load.is_downloading(id, false))
            {
                blocked_count += 1;
            } else if environment.budgets.try_acquire_download(
                now,
                (job.get_next_part_count()).map_or(SEGMENT_OPERATION_COUNT, |part_count| {
                    1 + part_count.min(MAX_CHARGED_PART_COUNT)
                }),
                job.segment_bytes.unwrap_or(0),
            ) {
                self.send_next_request(environment, load, &mut job);
                blocked_count = 0;
            } else {
                return self.jobs.push_front(job);
            }
            self.jobs.push_back(job);
        }
    }

    /// Requests the job's next segment or listing, if it has one.
    fn send_next_request(
        &mut self,
        environment: &mut Environment,
        load: &mut DownloadLoad,
        job: &mut Job,
    ) {
        let Job {
            connection,
            source,
            channel,
            ..
        } = *job;
        let deadline = environment.now.instant + DOWNLOAD_TIMEOUT;
        let is_supplementary = job.is_supplementary();
        let is_needed = |id| {
            environment
                .catalog
                .needs_segment(channel, id, is_supplementary)
        };
        // Slow sources share the segments among them, and duplicate each other only at the end.
        let avoids_suspects = self.suspects.contains_key(&source)
            && !job.is_waiting(|id| load.is_downloading(id, true));
        match job.pop_request(|id| load.is_downloading(id, avoids_suspects), is_needed) {
            Some(RepairRequest::Segment(
                ListedSegment {
                    id,
                    saved_at_seconds,
                },
                priority,
            )) => {
                let download = Download {
                    connection,
                    source,
                    channel,
                    verifier: ChannelVerifier::new(channel)
                        .with_network(environment.control.network_id()),
                    segment: SegmentDownload::new(id),
                    started_at: environment.now.instant,
                    deadline,
                    is_test: false,
                    priority,
                    saved_at_seconds,
                    reserved_bytes: job.segment_bytes.unwrap_or(0),
                    received_bytes: 0,
                };
                self.count_download(load, &download);
                self.start_download(environment, download);
            }
            Some(RepairRequest::Listing(block)) => {
                job.listing = Some((block, deadline));
                let request = ArchiveMessage::List {
                    channel,
                    first_sequence: block.first_sequence,
                    last_sequence: get_last_sequence(&block),
                };
                environment.outbox.send_control(connection, request);
            }
            None => {}
        }
    }
}

/// Counts the missing sequences. A `source` without ranks may stop once it is told that none is, so for it a block
/// that differs only in statements or variants counts too.
fn count_missing(
    environment: &Environment,
    source: RelayId,
    differences: &[(InventoryBlock, u64)],
) -> u32 {
    let min_count = u32::from(!environment.control.records().roster().is_ranked(source));
    differences
        .iter()
        .map(|(_, missing_mask)| missing_mask.count_ones().max(min_count))
        .sum()
}

/// Answers `offer`, after the read for its audit if `missing_count` is 0.
fn answer_offer(
    environment: &mut Environment,
    connection: ConnectionId,
    offer: &Offer,
    missing_count: u32,
) {
    match missing_count {
        0 => start_audit(environment, connection, offer, None),
        _ => send_status(
            environment,
            connection,
            offer.channel,
            ReplicaStatus::Repairing { missing_count },
        ),
    }
}

/// Answers `offer` once its audited segment is read. `held_blocks` is `None` if no sequence is missing.
fn start_audit(
    environment: &mut Environment,
    connection: ConnectionId,
    offer: &Offer,
    held_blocks: Option<Vec<InventoryBlock>>,
) {
    let (channel, catalog) = (offer.channel, &mut *environment.catalog);
    let Some(audit) = offer.audit else {
        return answer_audit(environment, connection, channel, None, held_blocks);
    };
    let status = match catalog
        .index()
        .find_entry(channel, audit.sequence, audit.last_hash)
    {
        Some(entry) => {
            let purpose = ReadPurpose::AnswerAudit {
                connection,
                nonce: audit.nonce,
                held_blocks,
            };
            if catalog.try_read_segment(channel, entry, purpose) {
                return;
            }
            ReplicaStatus::Refused
        }
        None if held_blocks.is_some() => {
            return answer_audit(environment, connection, channel, None, held_blocks);
        }
        // The relay holds another variant of the audited sequence.
        None => ReplicaStatus::Repairing { missing_count: 1 },
    };
    send_status(environment, connection, channel, status);
}

/// Answers an offer of which the relay holds `held_blocks`, or everything if that is `None`.
pub(super) fn answer_audit(
    environment: &mut Environment,
    connection: ConnectionId,
    channel: ChannelId,
    audit_hash: Option<Hash>,
    held_blocks: Option<Vec<InventoryBlock>>,
) {
    let status = match held_blocks {
        Some(_) => ReplicaStatus::Refused,
        None => ReplicaStatus::Complete { audit_hash },
    };
    let partial = held_blocks.map(|blocks| Box::new(PartialReplica { blocks, audit_hash }));
    (environment.outbox).send_control(
        connection,
        ArchiveMessage::OfferReply {
            channel,
            status,
            partial,
        },
    );
}

fn send_status(
    environment: &mut Environment,
    connection: ConnectionId,
    channel: ChannelId,
    status: ReplicaStatus,
) {
    environment.outbox.send_control(
        connection,
        ArchiveMessage::OfferReply {
            channel,
            status,
            partial: None,
        },
    );
}
