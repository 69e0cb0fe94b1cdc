//! The downloads from one relay, and the detection of a relay that has stopped sending.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelVerifier, Part, Rejection, VerifiedPart};
use gust_wire::{Instant, MAX_PENDING_GETS, SegmentDownload, SegmentId};

use super::FetchMode;

/// Requests to a relay that has supplied nothing yet. A `Get` cannot be cancelled, so this bounds
/// what is downloaded twice if the relay is slow.
const INITIAL_REQUEST_LIMIT: usize = 4;
/// Leaves half of the relay's queue for requests that the consumer is waiting for.
const MAX_REQUEST_LIMIT: usize = MAX_PENDING_GETS / 2;
/// Faults after which a relay's remaining claims are ignored.
const MAX_FAULT_COUNT: usize = 8;
/// A fault weighs as much as this many pending downloads when a holder is chosen.
const FAULT_WEIGHT: usize = 16;
/// The same for a relay that has supplied nothing since it last stalled.
const UNPROVEN_WEIGHT: usize = 2;
/// Allowance for a disk read and for scheduling, on top of the expected interval between parts.
const STALL_MARGIN: Duration = Duration::from_millis(60);
/// The interval assumed until parts arrive, for a viewer: its link carries a 200 ms part in less
/// than twice this time.
const PLAYBACK_PART_INTERVAL: Duration = Duration::from_millis(100);
/// The same for any other client, whose link may carry only 1 Mbit/s.
const DEFAULT_PART_INTERVAL: Duration = Duration::from_millis(300);
/// From this rate of needed parts, the client's own link may be what delays a download: 1 Mbit/s.
const BUSY_BYTES_PER_SECOND: u32 = 125_000;
/// Most time for which past parts count toward that rate.
const MAX_BUSY_DURATION: Duration = Duration::from_secs(2);
/// Parts that together arrive at this percentage of the stream's rate may be filling the client's link.
const CATCH_UP_PERCENT: u32 = 125;
/// They must be this far ahead of that rate. The maximum bridges the pauses between bursts.
const MIN_CATCH_UP_LEAD: Duration = Duration::from_millis(200);
const MAX_CATCH_UP_LEAD: Duration = Duration::from_millis(700);
/// Interval between hedged requests on such a link, unless one wins. Each costs it a second of media.
const HEDGE_BACKOFF: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Pipeline {
    downloads: BTreeMap<u32, Download>,
    /// When the last part arrived, or the first pending request was sent.
    pub progressed_at: Instant,
    /// Its pending requests are repeated elsewhere. It lasts until the relay finishes a segment.
    pub is_stalled: bool,
    pub has_sent_part: bool,
    is_proven: bool,
    /// The longest wait for one of its parts since it last finished a segment.
    longest_interval: Duration,
    request_limit: usize,
    fault_count: usize,
    /// Whole segments whose `Sent` has yet to arrive.
    expected_sent_count: usize,
}

#[derive(Debug)]
struct Download {
    segment: SegmentDownload,
    requested_at: Instant,
}

/// What arrives from all relays together, which distinguishes a slow relay from a slow client.
#[derive(Debug)]
pub(super) struct Downlink {
    received_at: Instant,
    /// The longest recent wait for a needed part. It decays with time and not with each part, since
    /// connections that share a slow link finish their parts in bursts.
    part_interval: Duration,
    initial_interval: Duration,
    /// The latest request time of a finished download.
    answered_request_at: Instant,
    /// Until then, needed parts have arrived at [`BUSY_BYTES_PER_SECOND`].
    pub busy_until: Instant,
    /// When the parts so far would have arrived at [`CATCH_UP_PERCENT`].
    paced_at: Instant,
    /// The latest request that was hedged at that rate, and when, unless it won.
    hedge: Option<(u32, Instant)>,
}

impl Pipeline {
    pub fn new() -> Self {
        Self {
            downloads: BTreeMap::new(),
            progressed_at: Instant::default(),
            is_stalled: false,
            has_sent_part: false,
            is_proven: false,
            longest_interval: Duration::ZERO,
            request_limit: INITIAL_REQUEST_LIMIT,
            fault_count: 0,
            expected_sent_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.downloads.is_empty()
    }

    pub fn is_downloading(&self, id: SegmentId) -> bool {
        self.find_request_time(id).is_some()
    }

    pub fn find_request_time(&self, id: SegmentId) -> Option<Instant> {
        let download = self
            .downloads
            .values()
            .find(|download| download.segment.id() == id)?;
        Some(download.requested_at)
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn find_id(&self, request: u32) -> Option<SegmentId> {
        Some(self.downloads.get(&request)?.segment.id())
    }

    pub fn has_capacity(&self, is_urgent: bool) -> bool {
        if is_urgent {
            self.downloads.len() < MAX_PENDING_GETS
        } else {
            !self.is_stalled && self.downloads.len() < self.request_limit
        }
    }

    /// Returns whether the relay supplies segments, and would soon start on a further one.
    pub fn has_short_queue(&self) -> bool {
        self.is_proven && self.downloads.len() < INITIAL_REQUEST_LIMIT
    }

    pub fn has_too_many_faults(&self) -> bool {
        self.fault_count >= MAX_FAULT_COUNT
    }

    /// Returns the cost of a further request, in pending downloads.
    pub fn compute_load(&self) -> usize {
        self.downloads.len()
            + self.fault_count * FAULT_WEIGHT
            + usize::from(!self.is_proven) * UNPROVEN_WEIGHT
    }

    /// Returns when the relay stalls. While parts arrive from other relays, its own may be queued
    /// behind them, unless one of those relays has already answered a later request.
    pub fn compute_stall_time(&self, downlink: &Downlink, round_trip: Duration) -> Option<Instant> {
        let silent_since = if downlink.answered_request_at >= self.progressed_at {
            self.progressed_at
        } else {
            self.progressed_at.max(downlink.received_at)
        };
        (!self.is_stalled && !self.is_empty())
            .then(|| silent_since + 2 * round_trip.max(downlink.part_interval) + STALL_MARGIN)
    }

    pub fn start_download(&mut self, now: Instant, request: u32, id: SegmentId) {
        if self.is_empty() {
            (self.progressed_at, self.is_stalled) = (now, false);
        }
        let download = Download {
            segment: SegmentDownload::new(id),
            requested_at: now,
        };
        self.downloads.insert(request, download);
    }

    /// Verifies the next part of `request`, and returns all parts once the segment is whole.
    pub fn push_part(
        &mut self,
        now: Instant,
        verifier: &mut ChannelVerifier,
        request: u32,
        part: Part,
    ) -> Result<Option<Vec<VerifiedPart>>, Rejection> {
        let Some(download) = self.downloads.get_mut(&request) else {
            return Ok(None);
        };
        self.longest_interval = self.longest_interval.max(now - self.progressed_at);
        (self.progressed_at, self.has_sent_part) = (now, true);
        download.segment.push_part(verifier, part)
    }

    /// `is_needed` is false if another relay supplied the segment first.
    pub fn finish_download(&mut self, request: u32, downlink: &mut Downlink, is_needed: bool) {
        if let Some(download) = self.downloads.remove(&request) {
            downlink.answered_request_at = downlink.answered_request_at.max(download.requested_at);
        }
        // A longer wait was not the link's. A dripping relay would otherwise raise every stall timeout.
        let interval = std::mem::take(&mut self.longest_interval).max(downlink.initial_interval);
        downlink.part_interval = downlink.part_interval.min(interval);
        self.expected_sent_count += 1;
        self.is_stalled &= !is_needed && !self.is_empty();
        self.is_proven = is_needed;
        if is_needed {
            downlink.hedge.take_if(|(hedged, _)| *hedged == request);
            self.request_limit = (self.request_limit + 2).min(MAX_REQUEST_LIMIT);
        }
    }

    /// Returns whether the `Sent` follows a whole segment. Any other stalls the relay, but its
    /// downloads continue, since the parts may still follow from the only copy.
    pub fn handle_sent(&mut self) -> bool {
        let is_expected = self.expected_sent_count > 0;
        if is_expected {
            self.expected_sent_count -= 1;
        } else if !self.is_empty() {
            self.mark_stalled();
        }
        is_expected
    }

    /// Removes a refused request, and returns its segment. A late refusal counts as several faults,
    /// since it has delayed the fetch.
    pub fn handle_not_held(&mut self, request: u32) -> Option<SegmentId> {
        let download = self.downloads.remove(&request)?;
        self.fault_count += if self.is_stalled {
            MAX_FAULT_COUNT / 2
        } else {
            1
        };
        self.is_stalled &= !self.is_empty();
        Some(download.segment.id())
    }

    pub fn mark_stalled(&mut self) {
        (self.is_stalled, self.is_proven) = (true, false);
        self.request_limit = self.request_limit.div_ceil(2);
    }

    /// Discards the requests of a closed connection. A relay that misbehaved on it keeps one fault.
    pub fn reset(&mut self) {
        *self = Self {
            fault_count: usize::from(self.is_stalled || self.fault_count > 0),
            is_proven: self.is_proven && self.is_empty(),
            ..Self::new()
        };
    }
}

impl Downlink {
    pub fn new(mode: FetchMode) -> Self {
        let initial_interval = match mode {
            FetchMode::Playback => PLAYBACK_PART_INTERVAL,
            FetchMode::Recording | FetchMode::Evidence => DEFAULT_PART_INTERVAL,
        };
        Self {
            received_at: Instant::default(),
            part_interval: initial_interval,
            initial_interval,
            answered_request_at: Instant::default(),
            busy_until: Instant::default(),
            paced_at: Instant::default(),
            hedge: None,
        }
    }

    /// Records a part of the segment `id`, which lasts one second.
    pub fn record_media(&mut self, now: Instant, id: SegmentId) {
        let duration = Duration::from_secs(100) / CATCH_UP_PERCENT / (u32::from(id.last_part) + 1);
        self.paced_at = (self.paced_at.max(now) + duration).min(now + MAX_CATCH_UP_LEAD);
    }

    /// Returns whether all downloads together gain on the stream. A slow one then probably has its
    /// share of a full link.
    pub fn is_faster_than_stream(&self, now: Instant) -> bool {
        self.paced_at - now >= MIN_CATCH_UP_LEAD
    }

    /// Returns whether `request` may repeat a slow download. On a full link, every repeat would slow
    /// the others until they are repeated too.
    pub fn try_hedge(&mut self, now: Instant, request: u32) -> bool {
        if !self.is_faster_than_stream(now) {
            return true;
        }
        self.hedge
            .take_if(|(_, sent_at)| now - *sent_at >= HEDGE_BACKOFF);
        self.hedge.get_or_insert((request, now)).0 == request
    }

    /// Call it before `pipeline` receives `part`.
    pub fn record_part(&mut self, now: Instant, pipeline: &Pipeline, part: &Part, is_needed: bool) {
        if is_needed {
            let interval = now - self.received_at.max(pipeline.progressed_at);
            self.part_interval = interval.max(self.part_interval.saturating_sub(interval / 8));
            let duration = Duration::from_secs(part.payload.len() as u64) / BUSY_BYTES_PER_SECOND;
            self.busy_until = (self.busy_until.max(now) + duration).min(now + MAX_BUSY_DURATION);
        }
        self.received_at = now;
    }
}
