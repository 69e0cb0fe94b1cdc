//! Downloads an acknowledged segment from each home, since a receipt alone proves no storage.

use std::time::Duration;

use gust_log::{ChannelId, ChannelVerifier, Part, Rejection};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Outbox, SegmentDownload};

use super::homes::{Home, Homes};
use crate::SpooledSegment;

/// Time for a busy relay to start sending, in addition to the transfer.
const START_TIMEOUT: Duration = Duration::from_secs(2);
/// Downloads overlap only up to this size, since they share the downlink with acknowledgements.
const MAX_CONCURRENT_BYTES: u64 = 64 * 1024;
/// With fewer homes that passed, substitutes are tested at once.
const MIN_PASSED_COUNT: usize = 2;
/// Interval between the other downloads, which then add at most 5% to the stream.
const DOWNLOAD_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Debug)]
struct Download {
    connection: ConnectionId,
    request: u32,
    segment: SegmentDownload,
    byte_count: u64,
    deadline: Instant,
}

#[derive(Debug)]
pub(super) struct ReadBack {
    channel: ChannelId,
    verifier: ChannelVerifier,
    downloads: Vec<Download>,
    request_count: u32,
    next_download_at: Instant,
}

impl ReadBack {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            verifier: ChannelVerifier::new(channel),
            downloads: Vec::new(),
            request_count: 0,
            next_download_at: Instant::default(),
        }
    }

    /// Requests `segment`, which `home` has just acknowledged, if a test of that home is due.
    pub fn start_download(
        &mut self,
        now: Instant,
        segment: SpooledSegment,
        home: &Home,
        homes: &Homes,
        outbox: &mut Outbox,
    ) {
        if !home.reputation.needs_read_back(now) || !segment.has_payload() {
            return;
        }
        let passed = homes
            .iter_responsive(now)
            .filter(|home| home.reputation.is_serving());
        let is_urgent = !home.reputation.has_read_back()
            && (!home.is_substitute() || passed.count() < MIN_PASSED_COUNT);
        let pending_bytes: u64 = self.downloads.iter().map(|other| other.byte_count).sum();
        if !is_urgent && now < self.next_download_at
            || pending_bytes > 0 && pending_bytes + segment.byte_count > MAX_CONCURRENT_BYTES
            || self.find_download(home).is_some()
        {
            return;
        }
        self.next_download_at = now + DOWNLOAD_INTERVAL;
        self.request_count = self.request_count.wrapping_add(1);
        let request = ArchiveMessage::Get {
            request: self.request_count,
            channel: self.channel,
            sequence: segment.last.position.sequence,
            last_hash: segment.last.hash,
        };
        outbox.send_control(home.connection, request);
        self.downloads.push(Download {
            connection: home.connection,
            request: self.request_count,
            segment: SegmentDownload::new(segment.to_id()),
            byte_count: segment.byte_count,
            deadline: now + START_TIMEOUT + segment.estimate_transfer_time(),
        });
    }

    /// Processes the next part of the answer to `request`, or `None` if `home` does not hold it.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        home: &mut Home,
        request: u32,
        part: Option<Part>,
    ) {
        let Some(index) = self
            .find_download(home)
            .filter(|&index| self.downloads[index].request == request)
        else {
            return;
        };
        let segment = &mut self.downloads[index].segment;
        let result = part
            .ok_or(Rejection::BrokenLink)
            .and_then(|part| segment.push_part(&mut self.verifier, part));
        if !matches!(result, Ok(None)) {
            home.reputation.record_read_back(now, result.is_ok());
            self.downloads.remove(index);
        }
    }

    /// A download that an outage or a closed link interrupts has no verdict.
    pub fn expire_downloads(&mut self, now: Instant, homes: &mut Homes) {
        self.downloads.retain(|download| {
            let home = homes.get_mut(download.connection);
            let Some(home) = home.filter(|home| home.is_responsive(now)) else {
                return false;
            };
            if now >= download.deadline {
                home.reputation.record_read_back(now, false);
            }
            now < download.deadline
        });
    }

    fn find_download(&self, home: &Home) -> Option<usize> {
        self.downloads
            .iter()
            .position(|download| download.connection == home.connection)
    }
}
