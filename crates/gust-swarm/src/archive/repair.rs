//! The receiver's side of repair: comparing an offer with the index, and downloading the
//! difference at a limited rate. The receiver pulls, so four offers cause one transfer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Part, Rejection, RelayId, VerifiedPart};
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, InventoryBlock, Listing, MAX_LISTING_LENGTH, Offer,
    Outbox, ReplicaStatus, SegmentDownload, SegmentId,
};

use super::index::has_variant_capacity;
use super::inventory::{compare_inventory, get_last_sequence, includes_sequence, is_well_formed};
use super::read::ReadPurpose;
use super::save::Origin;
use super::{Archive, ArchiveContext, TICK_INTERVAL, measure_part};

/// Downloads in progress: the default rate with typical segments at a round trip of 300 ms.
const MAX_DOWNLOADS: usize = 16;
/// Downloads from one relay, so that a slow one cannot occupy every slot.
const MAX_DOWNLOADS_PER_SOURCE: usize = 4;
/// Offers being worked on: four holders of each of 500 channels. The others come again.
const MAX_JOBS: usize = 2048;
/// Offers from one relay being worked on.
const MAX_JOBS_PER_SOURCE: usize = 256;
/// Time allowed for a download before its first part.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// Each part extends the deadline by its transfer time at this rate, half of a typical channel's.
const MIN_DOWNLOAD_BYTES_PER_SECOND: u64 = 125_000;
/// For this long after a failed download, a relay's downloads do not exclude other sources.
const SUSPICION_DURATION: Duration = Duration::from_secs(120);
/// Time allowed for a test download. Its failure adds a copy, so mere overload must not cause it.
const TEST_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Repairs {
    /// Served round-robin.
    jobs: VecDeque<Job>,
    downloads: BTreeMap<u32, Download>,
    /// When each relay that failed a download is trusted again.
    suspects: BTreeMap<RelayId, Instant>,
    tests: BTreeMap<RelayId, SupplyTest>,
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
            && self.jobs.iter().filter(|job| job.source == source).count() < MAX_JOBS_PER_SOURCE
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
}

impl Archive {
    pub(super) fn handle_offer(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        offer: &Offer,
    ) -> Result<(), Rejection> {
        if !is_well_formed(&offer.blocks) {
            return Err(Rejection::Malformed(
                "the inventory is empty, too long, unaligned or unsorted",
            ));
        }
        let channel = offer.channel;
        let mut status = self.evaluate_offer(context, connection, offer);
        if let (ReplicaStatus::Complete { .. }, Some(audit)) = (status, offer.audit) {
            let variants = self.index.get_variants(channel, audit.sequence);
            status = match variants
                .iter()
                .find(|entry| entry.id.last_hash == audit.last_hash)
                .copied()
            {
                Some(entry)
                    if self.try_read_segment(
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
        context
            .outbox
            .send_control(connection, ArchiveMessage::OfferReply { channel, status });
        Ok(())
    }

    /// Keeps `offer` as a pointer, and starts to download what the index lacks.
    fn evaluate_offer(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        offer: &Offer,
    ) -> ReplicaStatus {
        let Offer {
            channel,
            ref blocks,
            ..
        } = *offer;
        let roster = context.control.records().roster();
        let source = self.accepted_peers.get(&connection).copied();
        let Some(source) = source.filter(|&source| {
            roster.get(source).is_some() && self.is_storage_candidate(context, channel)
        }) else {
            return ReplicaStatus::Refused;
        };
        let sequences = blocks[0].first_sequence..=get_last_sequence(&blocks[blocks.len() - 1]);
        self.placement
            .insert_pointer(context.now.instant, roster, channel, source, sequences);
        let floor = context.control.records().floor(channel);
        let difference = compare_inventory(&self.index, &self.statements, channel, floor, blocks);
        if !difference.blocks.is_empty() {
            if !self.is_accepting(context.now) {
                return ReplicaStatus::Refused;
            }
            self.repairs
                .insert_job(connection, source, channel, difference.blocks);
            self.advance_jobs(context);
        }
        match difference.missing_count {
            0 => ReplicaStatus::Complete { audit_hash: None },
            missing_count => ReplicaStatus::Repairing { missing_count },
        }
    }

    pub(super) fn handle_listing(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        listing: Listing,
    ) -> Result<(), Rejection> {
        if let Some(job) = self.repairs.find_job(connection, listing.channel)
            && let Some((block, _)) = job.listing.take()
        {
            let listed = listing
                .segments
                .into_iter()
                .filter(|id| includes_sequence(&block, id.sequence))
                .take(MAX_LISTING_LENGTH);
            job.segments.splice(..0, listed);
            for statement in listing.statements {
                self.store_statement(context, statement, None)?;
            }
            self.advance_jobs(context);
        }
        Ok(())
    }

    pub(super) fn handle_data(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        request: u32,
        part: Part,
    ) -> Result<(), Rejection> {
        let (now, repairs) = (context.now.instant, &mut self.repairs);
        let Some(mut download) = repairs.take_download(connection, request) else {
            return Ok(());
        };
        let byte_count = measure_part(&part);
        // Unused time carries over for one tick, which is how often a limited repair resumes.
        repairs.rate_limited_until = repairs.rate_limited_until.max(now - TICK_INTERVAL)
            + compute_transfer_time(byte_count, repairs.bytes_per_second);
        download.deadline += compute_transfer_time(byte_count, MIN_DOWNLOAD_BYTES_PER_SECOND);
        match download.segment.push_part(&mut download.verifier, part) {
            Ok(None) => {
                repairs.downloads.insert(request, download);
            }
            Ok(Some(_)) if download.is_test => {}
            Ok(Some(parts)) => {
                self.save_segment(
                    context,
                    parts.iter().map(VerifiedPart::to_part).collect(),
                    Origin::Repair,
                );
                self.advance_jobs(context);
            }
            Err(rejection) => {
                repairs.remove_connection(connection);
                self.fail_download(now, &download);
                return Err(rejection);
            }
        }
        Ok(())
    }

    pub(super) fn handle_not_held(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        request: u32,
    ) {
        if let Some(download) = self.repairs.take_download(connection, request) {
            self.fail_download(context.now.instant, &download);
            self.advance_jobs(context);
        }
    }

    pub(super) fn update_repairs(&mut self, context: &mut ArchiveContext) {
        let now = context.now.instant;
        self.repairs
            .suspects
            .retain(|_, trusted_at| now < *trusted_at);
        self.repairs.tests.retain(|_, test| now < test.expires_at);
        let expired = self
            .repairs
            .downloads
            .extract_if(.., |_, download| now >= download.deadline);
        for (_, download) in expired.collect::<Vec<_>>() {
            self.fail_download(now, &download);
            self.repairs
                .jobs
                .retain(|job| job.source != download.source);
        }
        // A holder stops offering once five other relays count, as when a restarted home is back.
        self.repairs.jobs.retain(|job| {
            job.listing.is_none_or(|(_, deadline)| now < deadline)
                && self.placement.has_pointer(now, job.channel, job.source)
        });
        self.advance_jobs(context);
    }

    /// Downloads segment `id` from `source`, unless it was tested recently or repair needs the slots.
    pub(super) fn test_supply(
        &mut self,
        context: &mut ArchiveContext,
        connection: ConnectionId,
        source: RelayId,
        channel: ChannelId,
        id: SegmentId,
    ) {
        let (now, repairs) = (context.now.instant, &mut self.repairs);
        if repairs.downloads.len() >= MAX_DOWNLOADS / 2 || repairs.tests.contains_key(&source) {
            return;
        }
        let test = SupplyTest {
            expires_at: now + SUSPICION_DURATION,
            has_failed: false,
        };
        repairs.tests.insert(source, test);
        let download = Download {
            connection,
            source,
            channel,
            verifier: ChannelVerifier::new(channel),
            segment: SegmentDownload::new(id),
            deadline: now + TEST_TIMEOUT,
            is_test: true,
        };
        repairs.start_download(context.outbox, download);
    }

    fn fail_download(&mut self, now: Instant, download: &Download) {
        let Repairs {
            suspects, tests, ..
        } = &mut self.repairs;
        suspects.insert(download.source, now + SUSPICION_DURATION);
        if let Some(test) = tests.get_mut(&download.source).filter(|_| download.is_test) {
            test.has_failed = true;
            self.replication.request_round(now, download.channel);
        }
    }

    /// Gives each job a turn until the limits are reached or none can proceed.
    fn advance_jobs(&mut self, context: &mut ArchiveContext) {
        if context.now.instant < self.repairs.rate_limited_until || !self.is_accepting(context.now)
        {
            return;
        }
        let mut blocked_count = 0;
        while self.repairs.downloads.len() < MAX_DOWNLOADS
            && blocked_count < self.repairs.jobs.len()
            && let Some(mut job) = self.repairs.jobs.pop_front()
        {
            let download_count = self
                .repairs
                .downloads
                .values()
                .filter(|download| download.source == job.source)
                .count();
            let download_limit = if self.repairs.suspects.contains_key(&job.source) {
                1
            } else {
                MAX_DOWNLOADS_PER_SOURCE
            };
            // The job outlasts the downloads from other sources, which may fail.
            let is_waiting = job.blocks.is_empty()
                && !job.segments.is_empty()
                && job
                    .segments
                    .iter()
                    .all(|&id| self.repairs.is_downloading(id));
            if job.listing.is_some() || download_count >= download_limit || is_waiting {
                blocked_count += 1;
                self.repairs.jobs.push_back(job);
            } else if self.send_next_request(context, &mut job) {
                blocked_count = 0;
                self.repairs.jobs.push_back(job);
            }
        }
    }

    /// Requests the job's next segment or listing, and returns false if the job is finished.
    fn send_next_request(&mut self, context: &mut ArchiveContext, job: &mut Job) -> bool {
        let Job {
            connection,
            source,
            channel,
            ..
        } = *job;
        let deadline = context.now.instant + DOWNLOAD_TIMEOUT;
        let mut deferred = Vec::new();
        let next_id = std::iter::from_fn(|| job.segments.pop()).find(|&id| {
            let is_downloading = self.repairs.is_downloading(id);
            deferred.extend(Some(id).filter(|id| is_downloading && !deferred.contains(id)));
            !is_downloading && self.needs_segment(channel, id)
        });
        job.segments.append(&mut deferred);
        if let Some(id) = next_id {
            let download = Download {
                connection,
                source,
                channel,
                verifier: ChannelVerifier::new(channel),
                segment: SegmentDownload::new(id),
                deadline,
                is_test: false,
            };
            self.repairs.start_download(context.outbox, download);
        } else if let Some(block) = job.blocks.pop() {
            job.listing = Some((block, deadline));
            let request = ArchiveMessage::List {
                channel,
                first_sequence: block.first_sequence,
                last_sequence: get_last_sequence(&block),
            };
            context.outbox.send_control(connection, request);
        } else {
            return !job.segments.is_empty();
        }
        true
    }

    fn needs_segment(&self, channel: ChannelId, id: SegmentId) -> bool {
        !self
            .list_variants(channel, id.sequence)
            .any(|held| held == id)
            && has_variant_capacity(id, Origin::Repair, self.list_variants(channel, id.sequence))
    }
}

fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}
