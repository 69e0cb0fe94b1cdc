//! The receiver's side of repair: comparing an offer with the index, and downloading the
//! difference at a limited rate. The receiver pulls, so four offers cause one transfer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Part, Rejection, RelayId, VerifiedPart};
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, InventoryBlock, Listing, MAX_LISTING_LENGTH, Offer,
    Outbox, ReplicaStatus, SegmentDownload, SegmentId,
};

use super::catalog::Origin;
use super::disk::measure_part;
use super::environment::Environment;
use super::inventory::{
    compare_inventory, compute_audit_hash, get_last_sequence, includes_sequence, is_well_formed,
};
use super::reads::ReadPurpose;
use super::settings::{REPLICA_TIMEOUT, TICK_INTERVAL};
use crate::WorkClass;

/// Downloads in progress: the default rate with typical segments at a round trip of 300 ms.
const MAX_DOWNLOADS: usize = 16;
/// Downloads from one relay, so that a slow one cannot occupy every slot.
const MAX_DOWNLOADS_PER_SOURCE: usize = MAX_DOWNLOADS / 4;
/// The budget for reading or downloading a typical segment: five signature checks, and as many hashes.
pub(super) const SEGMENT_OPERATION_COUNT: u64 = 10;
/// Offers being worked on: four holders of each of 500 channels. One relay gets an eighth, and the others come again.
const MAX_JOBS: usize = 2048;
/// Time allowed for a download before its first part.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// Each part extends the deadline by its transfer time at this rate, half of a typical channel's.
const MIN_DOWNLOAD_BYTES_PER_SECOND: u64 = 125_000;
/// For this long after a failed download, a relay's downloads do not exclude other sources.
const SUSPICION_DURATION: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub(super) struct Repairs {
    /// Served round-robin.
    jobs: VecDeque<Job>,
    downloads: BTreeMap<u32, Download>,
    /// When each relay that failed a download is trusted again.
    suspects: BTreeMap<RelayId, Instant>,
    tests: BTreeMap<RelayId, SupplyTest>,
    failed_channels: Vec<ChannelId>,
    next_request: u32,
    bytes_per_second: u64,
    /// When the bytes received so far conform to `bytes_per_second`.
    rate_limited_until: Instant,
}

/// A download from a relay that counts as a copy. An audit shows only that it keeps the data.
#[derive(Debug)]
struct SupplyTest {
    expires_at: Instant,
    has_failed: bool,
}

/// What remains of one relay's offer of one channel. The newest segments go first, since they
/// have the fewest copies and the most retention left.
#[derive(Debug)]
struct Job {
    connection: ConnectionId,
    source: RelayId,
    channel: ChannelId,
    blocks: Vec<InventoryBlock>,
    /// The block whose listing is awaited, and the deadline.
    listing: Option<(InventoryBlock, Instant)>,
    segments: Vec<SegmentId>,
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
}

impl Repairs {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            jobs: VecDeque::new(),
            downloads: BTreeMap::new(),
            suspects: BTreeMap::new(),
            tests: BTreeMap::new(),
            failed_channels: Vec::new(),
            next_request: 0,
            bytes_per_second: bytes_per_second.max(1),
            rate_limited_until: Instant::default(),
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.jobs.retain(|job| job.connection != connection);
        self.downloads
            .retain(|_, download| download.connection != connection);
    }

    /// Returns whether `relay` recently did not supply a segment that it claimed to hold.
    pub fn has_failed_test(&self, relay: RelayId) -> bool {
        self.tests.get(&relay).is_some_and(|test| test.has_failed)
    }

    fn start_download(&mut self, outbox: &mut Outbox, download: Download) {
        let (request, id) = (self.next_request, download.segment.id());
        self.next_request = request.wrapping_add(1);
        let message = ArchiveMessage::Get {
            request,
            channel: download.channel,
            sequence: id.sequence,
            last_hash: id.last_hash,
            renditions: gust_log::RenditionSet::ALL,
        };
        outbox.send_control(download.connection, message);
        self.downloads.insert(request, download);
    }

    /// Returns whether a source that has not failed is sending segment `id`.
    fn is_downloading(&self, id: SegmentId) -> bool {
        self.downloads.values().any(|download| {
            download.segment.id() == id && !self.suspects.contains_key(&download.source)
        })
    }

    fn find_job(&mut self, connection: ConnectionId, channel: ChannelId) -> Option<&mut Job> {
        self.jobs
            .iter_mut()
            .find(|job| job.connection == connection && job.channel == channel)
    }

    fn insert_job(
        &mut self,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        blocks: Vec<InventoryBlock>,
    ) {
        if let Some(job) = self.find_job(connection, channel) {
            job.blocks = blocks;
        } else if self.jobs.len() < MAX_JOBS
            && self.jobs.iter().filter(|job| job.source == source).count() < MAX_JOBS / 8
        {
            self.jobs.push_back(Job {
                connection,
                source,
                channel,
                blocks,
                listing: None,
                segments: Vec::new(),
            });
        }
    }

    fn take_download(&mut self, connection: ConnectionId, request: u32) -> Option<Download> {
        self.downloads
            .extract_if(request..=request, |_, download| {
                download.connection == connection
            })
            .next()
            .map(|(_, download)| download)
    }

    pub fn handle_offer(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: Option<RelayId>,
        offer: &Offer,
    ) -> Result<(), Rejection> {
        if !is_well_formed(&offer.blocks) {
            return Err(Rejection::Malformed(
                "the inventory is empty, too long, unaligned or unsorted",
            ));
        }
        let channel = offer.channel;
        let mut status = self.evaluate_offer(environment, connection, source, offer);
        if let (ReplicaStatus::Complete { .. }, Some(audit)) = (status, offer.audit) {
            let variants = environment
                .catalog
                .index()
                .get_variants(channel, audit.sequence);
            status = match variants
                .iter()
                .find(|entry| entry.id.last_hash == audit.last_hash)
                .copied()
            {
                Some(entry)
                    if environment.catalog.try_read_segment(
                        channel,
                        entry,
                        ReadPurpose::AnswerAudit {
                            connection,
                            nonce: audit.nonce,
                        },
                    ) =>
                {
                    return Ok(());
                }
                Some(_) => ReplicaStatus::Refused,
                // The relay holds another variant of the audited sequence.
                None => ReplicaStatus::Repairing { missing_count: 1 },
            };
        }
        environment
            .outbox
            .send_control(connection, ArchiveMessage::OfferReply { channel, status });
        Ok(())
    }

    /// Keeps `offer` as a pointer, and starts to download what the index lacks.
    fn evaluate_offer(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: Option<RelayId>,
        offer: &Offer,
    ) -> ReplicaStatus {
        let Offer {
            channel,
            ref blocks,
            ..
        } = *offer;
        let roster = environment.control.records().roster();
        let Some(source) = source.filter(|&source| {
            roster.get(source).is_some() && environment.is_storage_candidate(channel)
        }) else {
            return ReplicaStatus::Refused;
        };
        let sequences = blocks[0].first_sequence..=get_last_sequence(&blocks[blocks.len() - 1]);
        environment.placement.insert_pointer(
            environment.now.instant,
            roster,
            channel,
            source,
            sequences,
        );
        let floor = environment.control.records().floor(channel);
        let difference = compare_inventory(
            environment.catalog.index(),
            environment.catalog.statements(),
            channel,
            floor,
            blocks,
        );
        if !difference.blocks.is_empty() {
            if !environment.catalog.accepts_repair(environment.now.instant) {
                return ReplicaStatus::Refused;
            }
            self.insert_job(connection, source, channel, difference.blocks);
            self.advance_jobs(environment);
        }
        match difference.missing_count {
            0 => ReplicaStatus::Complete { audit_hash: None },
            missing_count => ReplicaStatus::Repairing { missing_count },
        }
    }

    pub fn handle_listing(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        listing: Listing,
    ) -> Result<(), Rejection> {
        if let Some(job) = self.find_job(connection, listing.channel)
            && let Some((block, _)) = job.listing.take()
        {
            let listed = listing
                .segments
                .into_iter()
                .filter(|id| includes_sequence(&block, id.sequence))
                .take(MAX_LISTING_LENGTH);
            job.segments.splice(..0, listed);
            for statement in listing.statements {
                environment.store_statement(statement, None)?;
            }
            self.advance_jobs(environment);
        }
        Ok(())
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
        let byte_count = measure_part(&part);
        // Unused time carries over for one tick, which is how often a limited repair resumes.
        self.rate_limited_until = self.rate_limited_until.max(now - TICK_INTERVAL)
            + compute_transfer_time(byte_count, self.bytes_per_second);
        download.deadline += compute_transfer_time(byte_count, MIN_DOWNLOAD_BYTES_PER_SECOND);
        match download.segment.push_part(&mut download.verifier, part) {
            Ok(None) => {
                self.downloads.insert(request, download);
            }
            Ok(Some(_)) if download.is_test => {}
            Ok(Some(parts)) => {
                let parts = parts.iter().map(VerifiedPart::to_part).collect();
                environment
                    .catalog
                    .write_segment(environment.now, parts, Origin::Repair);
                self.advance_jobs(environment);
            }
            Err(rejection) => {
                self.remove_connection(connection);
                self.fail_download(now, &download);
                return Err(rejection);
            }
        }
        Ok(())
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
                let deadline = now.min(download.started_at + REPLICA_TIMEOUT) + DOWNLOAD_TIMEOUT;
                download.deadline = download.deadline.max(deadline);
            }
        }
    }

    /// Returns the next channel of which a relay failed a test.
    pub fn poll_failed_channel(&mut self) -> Option<ChannelId> {
        self.failed_channels.pop()
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        self.suspects.retain(|_, trusted_at| now < *trusted_at);
        self.tests.retain(|_, test| now < test.expires_at);
        let expired = self.downloads.extract_if(.., |_, download| {
            now >= environment.budgets.extend_deadline(download.deadline)
        });
        for (request, download) in expired.collect::<Vec<_>>() {
            environment
                .outbox
                .send_control(download.connection, ArchiveMessage::CancelGet { request });
            self.fail_download(now, &download);
            self.jobs.retain(|job| job.source != download.source);
        }
        // A holder stops offering once five other relays count, as when a restarted home is back.
        self.jobs.retain(|job| {
            job.listing
                .is_none_or(|(_, deadline)| now < environment.budgets.extend_deadline(deadline))
                && environment
                    .placement
                    .has_pointer(now, job.channel, job.source)
        });
        self.advance_jobs(environment);
    }

    /// Downloads segment `id` from `source`, unless it was tested recently or repair needs the slots.
    pub fn test_supply(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        id: SegmentId,
    ) {
        let now = environment.now.instant;
        if self.downloads.len() >= MAX_DOWNLOADS / 2 || self.tests.contains_key(&source) {
            return;
        }
        let test = SupplyTest {
            expires_at: now + SUSPICION_DURATION,
            has_failed: false,
        };
        self.tests.insert(source, test);
        let download = Download {
            connection,
            source,
            channel,
            verifier: ChannelVerifier::new(channel).with_network(environment.control.network_id()),
            segment: SegmentDownload::new(id),
            started_at: now,
            deadline: now + REPLICA_TIMEOUT,
            is_test: true,
        };
        self.start_download(environment.outbox, download);
    }

    fn fail_download(&mut self, now: Instant, download: &Download) {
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

    /// Gives each job a turn until the limits are reached or none can proceed.
    fn advance_jobs(&mut self, environment: &mut Environment) {
        if environment.now.instant < self.rate_limited_until
            || !environment.catalog.accepts_repair(environment.now.instant)
        {
            return;
        }
        let mut blocked_count = 0;
        while self.downloads.len() < MAX_DOWNLOADS
            && blocked_count < self.jobs.len()
            && let Some(mut job) = self.jobs.pop_front()
        {
            let download_count = self
                .downloads
                .values()
                .filter(|download| download.source == job.source)
                .count();
            let download_limit = if self.suspects.contains_key(&job.source) {
                1
            } else {
                MAX_DOWNLOADS_PER_SOURCE
            };
            // The job outlasts the downloads from other sources, which may fail.
            let is_waiting = job.blocks.is_empty()
                && !job.segments.is_empty()
                && job.segments.iter().all(|&id| self.is_downloading(id));
            if job.listing.is_some() || download_count >= download_limit || is_waiting {
                blocked_count += 1;
                self.jobs.push_back(job);
            } else if !environment.budgets.try_acquire(
                environment.now.instant,
                WorkClass::Repair,
                SEGMENT_OPERATION_COUNT,
            ) {
                return self.jobs.push_front(job);
            } else if self.send_next_request(environment, &mut job) {
                blocked_count = 0;
                self.jobs.push_back(job);
            }
        }
    }

    /// Requests the job's next segment or listing, and returns false if the job is finished.
    fn send_next_request(&mut self, environment: &mut Environment, job: &mut Job) -> bool {
        let Job {
            connection,
            source,
            channel,
            ..
        } = *job;
        let deadline = environment.now.instant + DOWNLOAD_TIMEOUT;
        let mut deferred = Vec::new();
        let next_id = std::iter::from_fn(|| job.segments.pop()).find(|&id| {
            let is_downloading = self.is_downloading(id);
            deferred.extend(Some(id).filter(|id| is_downloading && !deferred.contains(id)));
            !is_downloading && environment.catalog.needs_segment(channel, id)
        });
        job.segments.append(&mut deferred);
        if let Some(id) = next_id {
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
            };
            self.start_download(environment.outbox, download);
        } else if let Some(block) = job.blocks.pop() {
            job.listing = Some((block, deadline));
            let request = ArchiveMessage::List {
                channel,
                first_sequence: block.first_sequence,
                last_sequence: get_last_sequence(&block),
            };
            environment.outbox.send_control(connection, request);
        } else {
            return !job.segments.is_empty();
        }
        true
    }
}

/// Answers an offer's audit with the hash of `parts`, which is empty if the read failed.
pub(super) fn answer_audit(
    environment: &mut Environment,
    connection: ConnectionId,
    channel: ChannelId,
    nonce: u64,
    parts: &[Part],
) {
    let audit_hash = (!parts.is_empty()).then(|| compute_audit_hash(nonce, parts));
    let status = ReplicaStatus::Complete { audit_hash };
    environment
        .outbox
        .send_control(connection, ArchiveMessage::OfferReply { channel, status });
}

fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}
