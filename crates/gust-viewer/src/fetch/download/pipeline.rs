//! The downloads from one relay, and when each is expected to finish.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelVerifier, Part, Rejection, VerifiedPart};
use gust_wire::schedule::PeerEstimate;
use gust_wire::{Instant, MAX_PENDING_GETS, SegmentDownload, SegmentId};

use crate::fetch::search::RESPONSE_TIMEOUT;

/// Work that a relay is given in advance, beyond one round trip.
const QUEUE_DURATION: Duration = Duration::from_secs(1);
/// How long a relay may keep requests waiting by saying that it is busy.
pub const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// On a link of this rate, 200 kbit/s, five holders complete their parts within the timeouts.
const FAST_BYTES_PER_SECOND: u32 = 25_000;

#[derive(Debug)]
pub(super) struct Pipeline {
    /// In the order of their requests, which is the order in which a relay serves them.
    downloads: VecDeque<Download>,
    /// The [`crate::fetch::search::Holder::epoch`] of the requests.
    epoch: u32,
    round_trip: Duration,
    estimate: PeerEstimate,
    /// The time that the relay takes for a part. Until `is_measured` it is an assumption.
    part_interval: Duration,
    is_measured: bool,
    /// When a segment last arrived at [`FAST_BYTES_PER_SECOND`] or more, counted from the request.
    fast_at: Option<Instant>,
    /// It has left a request unanswered, so it is no longer assumed to be as fast as the best relay.
    is_suspected: bool,
    /// When the relay could start on its current segment.
    started_at: Instant,
    /// When the last part arrived, or the first pending request was sent.
    progressed_at: Instant,
    /// The time that its refusals have cost.
    fault_duration: Duration,
}

#[derive(Debug)]
struct Download {
    request: u32,
    segment: SegmentDownload,
    received_count: u32,
    requested_at: Instant,
    due_at: Instant,
    is_cancelled: bool,
}

impl Download {
    fn count_remaining(&self) -> u32 {
        count_parts(self.segment.id()) - self.received_count
    }
}

impl Pipeline {
    pub fn new(part_interval: Duration) -> Self {
        Self {
            downloads: VecDeque::new(),
            epoch: 0,
            round_trip: Duration::ZERO,
            estimate: PeerEstimate::new(Duration::ZERO),
            part_interval,
            is_measured: false,
            fast_at: None,
            is_suspected: false,
            started_at: Instant::default(),
            progressed_at: Instant::default(),
            fault_duration: Duration::ZERO,
        }
    }

    /// Follows the holder's connection. What a closed one left unanswered counts as its speed.
    pub fn update_connection(&mut self, now: Instant, epoch: u32, round_trip: Duration) {
        self.round_trip = round_trip;
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.part_interval = self.estimate_interval(now).max(self.measure_lateness(now));
            self.is_suspected |= !self.is_empty();
            self.fault_duration = Duration::ZERO;
            self.downloads.clear();
        }
    }

    /// Returns the time that the relay takes for a part, once that is measured.
    pub fn measured_interval(&self) -> Option<Duration> {
        self.is_measured.then_some(self.part_interval)
    }

    /// Returns the time that the relay takes for a part, once it has finished or abandoned a request.
    pub fn observed_interval(&self) -> Option<Duration> {
        (self.is_measured || self.is_suspected).then_some(self.part_interval)
    }

    /// Assumes that the relay takes `interval` for a part, unless something is known of it.
    pub fn assume_interval(&mut self, interval: Duration) {
        if !self.is_measured && !self.is_suspected {
            self.part_interval = interval;
        }
    }

    pub fn is_fast(&self, now: Instant) -> bool {
        self.fast_at
            .is_some_and(|instant| now - instant < 2 * RESPONSE_TIMEOUT)
    }

    pub fn extend_timeout(&mut self, now: Instant) {
        self.progressed_at = now;
    }

    pub fn request_count(&self) -> usize {
        self.downloads.len()
    }

    pub fn is_empty(&self) -> bool {
        self.downloads.is_empty()
    }

    /// Returns whether it has downloads, and all are cancelled.
    pub fn is_cancelled(&self) -> bool {
        !self.is_empty() && self.downloads.iter().all(|download| download.is_cancelled)
    }

    /// Returns the parts that cancelled downloads may still bring.
    pub fn count_cancelled_parts(&self) -> u32 {
        let cancelled = (self.downloads.iter()).filter(|download| download.is_cancelled);
        cancelled.map(Download::count_remaining).sum()
    }

    pub fn find_id(&self, request: u32) -> Option<SegmentId> {
        Some(self.downloads[self.find_index(request)?].segment.id())
    }

    /// Returns when segment `id` was requested, if it is pending.
    pub fn find_request_time(&self, id: SegmentId) -> Option<Instant> {
        let mut downloads = self.downloads.iter();
        Some(
            downloads
                .find(|download| download.segment.id() == id && !download.is_cancelled)?
                .requested_at,
        )
    }

    /// Returns the expected time until segment `id` has arrived, whether it is pending or is requested now.
    pub fn estimate_delay(&self, now: Instant, id: SegmentId) -> Duration {
        let (mut part_count, mut starts_at) = (0, now + self.round_trip);
        let mut remaining_count = count_parts(id);
        for download in &self.downloads {
            if download.segment.id() == id && !download.is_cancelled {
                remaining_count = download.count_remaining();
                starts_at = download.requested_at + self.round_trip;
                break;
            }
            part_count += download.count_remaining();
        }
        let interval = self.estimate_interval(now);
        (interval * part_count).max(starts_at - now)
            + interval * remaining_count
            + self.measure_lateness(now)
            + self.fault_duration
    }

    /// Returns whether the relay takes over twice as long as `expected_interval`, or is overdue.
    pub fn is_slow(&self, now: Instant, expected_interval: Duration) -> bool {
        self.estimate_interval(now).max(self.measure_lateness(now)) > 2 * expected_interval
    }

    /// Returns whether the relay would soon be idle. Half of its queue is left for urgent requests.
    pub fn has_capacity(&self, now: Instant, is_urgent: bool) -> bool {
        let part_count: u32 = self.downloads.iter().map(Download::count_remaining).sum();
        let is_short = self.estimate_interval(now) * part_count < self.round_trip + QUEUE_DURATION;
        match is_urgent {
            true => self.downloads.len() < MAX_PENDING_GETS,
            false => {
                self.downloads.len() < 2 || is_short && self.downloads.len() < MAX_PENDING_GETS / 2
            }
        }
    }

    /// Returns whether the relay has sent no part for `timeout`, or has refused too much. `busy_at` is when it
    /// last said that it is busy.
    pub fn has_failed(&self, now: Instant, timeout: Duration, busy_at: Option<Instant>) -> bool {
        let excused_at = busy_at
            .unwrap_or_default()
            .min(self.progressed_at + BUSY_TIMEOUT);
        self.fault_duration >= RESPONSE_TIMEOUT
            || !self.is_empty() && now >= self.progressed_at.max(excused_at) + timeout
    }

    /// Forgets the time for which the client itself was not reading.
    pub fn restart_timers(&mut self, now: Instant) {
        let delay = now - self.progressed_at;
        (self.progressed_at, self.started_at) = (now, self.started_at + delay);
        for download in &mut self.downloads {
            download.due_at += delay;
        }
    }

    pub fn start_download(&mut self, now: Instant, request: u32, segment: SegmentDownload) {
        let id = segment.id();
        if self.is_empty() {
            (self.progressed_at, self.started_at) = (now, now + self.round_trip);
        }
        self.downloads.push_back(Download {
            request,
            segment,
            received_count: 0,
            requested_at: now,
            due_at: now + self.estimate_delay(now, id),
            is_cancelled: false,
        });
    }

    /// Returns the requests that nobody needs any more. They stay pending until they are answered.
    pub fn cancel_downloads(&mut self, is_needed: impl Fn(SegmentId) -> bool) -> Vec<u32> {
        let is_cancelled =
            |download: &&mut Download| !download.is_cancelled && !is_needed(download.segment.id());
        let cancel_download = |download: &mut Download| {
            download.is_cancelled = true;
            (download.received_count == 0).then_some(download.request)
        };
        self.downloads
            .iter_mut()
            .filter(is_cancelled)
            .filter_map(cancel_download)
            .collect()
    }

    /// Verifies the next part of `request`, and returns all parts once the segment is whole.
    pub fn push_part(
        &mut self,
        now: Instant,
        verifier: &mut ChannelVerifier,
        request: u32,
        part: Part,
    ) -> Result<Option<Vec<VerifiedPart>>, Rejection> {
        let Some(index) = self.find_index(request) else {
            return Ok(None);
        };
        let download = &mut self.downloads[index];
        let parts = download.segment.push_part(verifier, part)?;
        download.received_count += 1;
        self.progressed_at = now;
        if let Some(parts) = &parts {
            let started_at = self.started_at.max(download.requested_at + self.round_trip);
            // A signed header takes about 400 bytes.
            let byte_count: u64 = parts
                .iter()
                .map(|part| 400 + part.payload.len() as u64)
                .sum();
            self.estimate
                .record_delivery(byte_count, Some(now - started_at));
            self.part_interval =
                self.estimate.estimate_transfer(byte_count) / download.received_count;
            self.is_measured = true;
            if now - download.requested_at
                <= Duration::from_secs(byte_count) / FAST_BYTES_PER_SECOND
            {
                self.fast_at = Some(now);
            }
            self.started_at = now;
            self.downloads.remove(index);
        }
        Ok(parts)
    }

    /// Removes a refused request, and returns its segment unless the client had cancelled it.
    pub fn handle_refusal(&mut self, now: Instant, request: u32) -> Option<SegmentId> {
        let interval = self.estimate_interval(now);
        let download = self.downloads.remove(self.find_index(request)?)?;
        if download.is_cancelled {
            (self.part_interval, self.is_suspected) = (interval, true);
            return None;
        }
        self.fault_duration += (now - download.requested_at).max(RESPONSE_TIMEOUT / 8);
        Some(download.segment.id())
    }

    /// A relay that has finished nothing is judged by its first segment so far.
    fn estimate_interval(&self, now: Instant) -> Duration {
        match self.downloads.front().filter(|_| !self.is_measured) {
            Some(first) if first.received_count > 0 => {
                (now - self.started_at) / first.received_count
            }
            Some(_) => self.part_interval.max(now - self.started_at),
            None => self.part_interval,
        }
    }

    fn measure_lateness(&self, now: Instant) -> Duration {
        let due_at = self.downloads.iter().map(|download| download.due_at).min();
        due_at.map_or(Duration::ZERO, |due_at| now - due_at)
    }

    fn find_index(&self, request: u32) -> Option<usize> {
        self.downloads
            .iter()
            .position(|download| download.request == request)
    }
}

fn count_parts(id: SegmentId) -> u32 {
    u32::from(id.last_part) + 1
}
