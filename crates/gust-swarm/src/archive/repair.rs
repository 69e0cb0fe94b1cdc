//! The receiver's side of repair: comparing an offer with the index, and downloading the
//! difference at a limited rate. The receiver pulls, so four offers cause one transfer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Part, Rejection, RelayId, VerifiedPart};
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, InventoryBlock, Listing, MAX_LISTING_LENGTH, Offer,
    ReplicaStatus, SegmentDownload, SegmentId,
};

use super::index::{has_variant_capacity, is_superseded};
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

#[derive(Debug)]
pub(super) struct Repairs {
    /// Served round-robin.
    jobs: VecDeque<Job>,
    downloads: BTreeMap<u32, Download>,
    /// When each relay that failed a download is trusted again.
    suspects: BTreeMap<RelayId, Instant>,
    next_request: u32,
    bytes_per_second: u64,
    /// When the bytes received so far conform to `bytes_per_second`.
    rate_limited_until: Instant,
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
    verifier: ChannelVerifier,
    segment: SegmentDownload,
    deadline: Instant,
}

impl Repairs {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            jobs: VecDeque::new(),
            downloads: BTreeMap::new(),
            suspects: BTreeMap::new(),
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
        let difference = compare_inventory(&self.index, channel, blocks);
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
    ) {
        if let Some(job) = self.repairs.find_job(connection, listing.channel)
            && let Some((block, _)) = job.listing.take()
        {
            job.segments = listing
                .segments
                .into_iter()
                .filter(|id| includes_sequence(&block, id.sequence))
                .take(MAX_LISTING_LENGTH)
                .collect();
            self.advance_jobs(context);
        }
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
            Ok(Some(parts)) => {
                self.save_segment(
                    context,
                    parts.iter().map(VerifiedPart::to_part).collect(),
                    Origin::Repair,
                );
                self.advance_jobs(context);
            }
            Err(rejection) => {
                repairs
                    .suspects
                    .insert(download.source, now + SUSPICION_DURATION);
                repairs.remove_connection(connection);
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
            self.repairs
                .suspects
                .insert(download.source, context.now.instant + SUSPICION_DURATION);
            self.advance_jobs(context);
        }
    }

    pub(super) fn update_repairs(&mut self, context: &mut ArchiveContext) {
        let now = context.now.instant;
        let Repairs {
            jobs,
            downloads,
            suspects,
            ..
        } = &mut self.repairs;
        suspects.retain(|_, trusted_at| now < *trusted_at);
        for (_, download) in downloads.extract_if(.., |_, download| now >= download.deadline) {
            suspects.insert(download.source, now + SUSPICION_DURATION);
            jobs.retain(|job| job.source != download.source);
        }
        // A holder stops offering once five other relays count, as when a restarted home is back.
        jobs.retain(|job| {
            job.listing.is_none_or(|(_, deadline)| now < deadline)
                && self.placement.has_pointer(now, job.channel, job.source)
        });
        self.advance_jobs(context);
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
            if job.listing.is_some() || download_count >= download_limit {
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
        let message = if let Some(id) =
            std::iter::from_fn(|| job.segments.pop()).find(|&id| self.needs_segment(channel, id))
        {
            let request = self.repairs.next_request;
            self.repairs.next_request = request.wrapping_add(1);
            let download = Download {
                connection,
                source,
                verifier: ChannelVerifier::new(channel),
                segment: SegmentDownload::new(id),
                deadline,
            };
            self.repairs.downloads.insert(request, download);
            ArchiveMessage::Get {
                request,
                channel,
                sequence: id.sequence,
                last_hash: id.last_hash,
            }
        } else if let Some(block) = job.blocks.pop() {
            job.listing = Some((block, deadline));
            ArchiveMessage::List {
                channel,
                first_sequence: block.first_sequence,
                last_sequence: get_last_sequence(&block),
            }
        } else {
            return false;
        };
        context.outbox.send_control(connection, message);
        true
    }

    fn needs_segment(&self, channel: ChannelId, id: SegmentId) -> bool {
        let Repairs {
            downloads,
            suspects,
            ..
        } = &self.repairs;
        !downloads
            .values()
            .any(|download| download.segment.id() == id && !suspects.contains_key(&download.source))
            && !self
                .list_variants(channel, id.sequence)
                .any(|held| held == id)
            && !is_superseded(id, self.index.get_variants(channel, id.sequence))
            && has_variant_capacity(id, self.list_variants(channel, id.sequence))
    }
}

fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}
