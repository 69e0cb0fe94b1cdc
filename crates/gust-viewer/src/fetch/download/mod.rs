//! Decides who sends each segment: the holder from which it is expected first. A request is repeated
//! once another holder is expected in half the time, and the loser is cancelled.
//!
//! A slow or overloaded link delays every holder alike, so it causes no repeats.

mod pipeline;
mod throughput;

use std::time::Duration;

use gust_log::{
    ChannelVerifier, HOME_COUNT, Part, Rejection, RenditionSet, VerifiedHeader, VerifiedPart,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant, Outbox, SegmentDownload, SegmentId};

pub use self::pipeline::BUSY_TIMEOUT;
use self::pipeline::Pipeline;
use self::throughput::Throughput;
use super::search::{RESPONSE_TIMEOUT, Search};
use super::slow_link::SlowLink;
use super::types::{FetchConfig, FetchMode};

/// The time assumed for a part before any is measured. A viewer's link carries a 200 ms part in
/// less than twice this time. That of any other client may be three times slower.
const PLAYBACK_PART_INTERVAL: Duration = Duration::from_millis(100);
/// Parts that repeats may waste at once. Each needed part then allows a sixteenth of another.
const MAX_WASTED_PARTS: i32 = 16;
/// A repeat must save this much time. Smaller differences between estimates are scheduling noise.
const MIN_REPEAT_GAIN: Duration = Duration::from_millis(10);
/// A holder that rebuilds a block is expected to take this long. A plain copy is therefore preferred
/// until it is overdue, and so is the holder that already rebuilds the neighbouring segments.
const REBUILD_DELAY: Duration = Duration::from_millis(400);
/// While a plain copy is on offer, a viewer asks one further holder to rebuild a segment in this time.
const REBUILD_INTERVAL: Duration = Duration::from_millis(1500);
/// From this rate of needed parts, the client's own link may be what delays a download: 1 Mbit/s.
const SATURATION_BYTES_PER_SECOND: u32 = 125_000;
/// Downloads that together deliver a second of media in this time outpace the stream.
const CATCH_UP_DURATION: Duration = Duration::from_millis(800);

#[derive(Debug)]
pub struct Downloads {
    pub throughput: Throughput,
    /// Indexed like the holders.
    pipelines: Vec<Pipeline>,
    slow_link: SlowLink,
    verifier: ChannelVerifier,
    assumed_interval: Duration,
    renditions: RenditionSet,
    /// In units of one over [`MAX_WASTED_PARTS`] parts. While it is negative, repeats need a far larger gain.
    waste_allowance: i32,
    /// Until then, needed parts have arrived at [`SATURATION_BYTES_PER_SECOND`].
    saturated_until: Instant,
    /// When the parts so far would have arrived at the pace of [`CATCH_UP_DURATION`].
    paced_at: Instant,
}

/// How much depends on a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It is read ahead.
    Prefetch,
    /// The next item depends on it.
    Next,
    /// The wait for it is about to end, so every holder is asked.
    LastChance,
}

/// A verified part of a requested segment.
#[derive(Debug)]
pub struct ReceivedPart {
    pub id: SegmentId,
    pub header: VerifiedHeader,
    /// All parts, if this one completed the segment.
    pub parts: Option<Vec<VerifiedPart>>,
}

impl Downloads {
    pub fn new(config: &FetchConfig) -> Self {
        Self {
            throughput: Throughput::default(),
            pipelines: Vec::new(),
            slow_link: SlowLink::default(),
            verifier: ChannelVerifier::new(config.channel).with_network(config.network_id),
            assumed_interval: PLAYBACK_PART_INTERVAL
                * if config.mode == FetchMode::Playback {
                    1
                } else {
                    3
                },
            renditions: RenditionSet::ALL,
            waste_allowance: MAX_WASTED_PARTS.pow(2),
            saturated_until: Instant::default(),
            paced_at: Instant::default(),
        }
    }

    /// Sets the renditions that later requests ask for.
    pub fn set_renditions(&mut self, renditions: RenditionSet) {
        self.renditions = renditions;
    }

    /// Follows the holders of `search`, and drops those whose downloads have failed.
    pub fn update_holders(&mut self, now: Instant, search: &mut Search, outbox: &mut Outbox) {
        self.pipelines.resize_with(search.holders().len(), || {
            Pipeline::new(self.assumed_interval)
        });
        // An untried relay is assumed to be as fast as the best, or it would never be tried.
        let measured = self
            .pipelines
            .iter()
            .filter_map(Pipeline::measured_interval);
        let best_interval = measured.fold(self.assumed_interval, Duration::min);
        // If even the best relay is slow, the client's link may be, and the homes then share it.
        let observed = self
            .pipelines
            .iter()
            .filter_map(Pipeline::observed_interval);
        let timeout = (observed.min().unwrap_or_default() * HOME_COUNT as u32)
            .clamp(RESPONSE_TIMEOUT, BUSY_TIMEOUT);
        // A viewer cannot wait for every relay that claims a segment and says that it is busy.
        let excuses_busy =
            search.config().mode != FetchMode::Playback || search.holders().is_overloaded(now);
        for (index, pipeline) in self.pipelines.iter_mut().enumerate() {
            pipeline.assume_interval(best_interval);
            let timeout = pipeline
                .observed_interval()
                .map_or(RESPONSE_TIMEOUT, |_| timeout);
            search.set_part_timeout(index, (!pipeline.is_empty()).then_some(timeout));
            let holder = &search.holders()[index];
            pipeline.update_connection(now, holder.epoch(), holder.round_trip());
            if pipeline.has_failed(now, timeout, holder.busy_at().filter(|_| excuses_busy)) {
                search.fail_holder(outbox, index);
                let holder = &search.holders()[index];
                pipeline.update_connection(now, holder.epoch(), holder.round_trip());
            }
        }
    }

    /// Sends the requests for segment `id` that are due, and returns whether one is pending.
    pub fn request_segment(
        &mut self,
        now: Instant,
        search: &mut Search,
        outbox: &mut Outbox,
        id: SegmentId,
        urgency: Urgency,
    ) -> bool {
        let pending_count = self.iter_pending(id).count();
        let pending_delay = self
            .iter_pending(id)
            .map(|pipeline| pipeline.estimate_delay(now, id))
            .min();
        let required_gain = if self.waste_allowance >= 0 { 2 } else { 8 };
        // Each round triples the requests, so that four withholding holders cost two rounds.
        let request_count = match urgency {
            Urgency::Prefetch => 1,
            Urgency::Next => (2 * pending_count).max(1),
            Urgency::LastChance => usize::MAX,
        };
        // A rebuild moves a whole block between relays, so reading ahead waits for a plain copy.
        let has_plain_copy =
            std::iter::zip(&self.pipelines, search.holders()).any(|(pipeline, holder)| {
                holder.can_supply(id)
                    && !holder.is_coded(id.sequence)
                    && !pipeline.is_slow(now, self.assumed_interval)
            });
        let allows_rebuild = urgency != Urgency::Prefetch
            || !has_plain_copy && search.count_settled_homes() + 1 >= HOME_COUNT;
        // On a slow link every untried holder looks faster than a busy one, and would repeat what is read ahead.
        let requires_measurement = pending_count > 0
            && urgency == Urgency::Prefetch
            && search.config().mode == FetchMode::Playback;
        let leader = (self.slow_link.get_leader())
            .and_then(|connection| search.find_holder_index(connection))
            .filter(|&index| search.holders()[index].can_supply(id));
        let mut candidates: Vec<_> = std::iter::zip(&self.pipelines, search.holders())
            .enumerate()
            .filter(|&(index, (pipeline, holder))| {
                holder.can_supply(id)
                    && leader.is_none_or(|leader| leader == index)
                    && (allows_rebuild || !holder.is_coded(id.sequence))
                    && pipeline.find_request_time(id).is_none()
                    && (!requires_measurement || pipeline.measured_interval().is_some())
            })
            .map(|(index, (pipeline, holder))| {
                let is_cold = holder.is_coded(id.sequence) && pipeline.is_empty();
                (
                    pipeline.estimate_delay(now, id) + REBUILD_DELAY * u32::from(is_cold),
                    index,
                )
            })
            .filter(|&(delay, _)| {
                urgency == Urgency::LastChance
                    || pending_delay.is_none_or(|pending| {
                        (delay * required_gain).max(delay + MIN_REPEAT_GAIN) < pending
                    })
            })
            .collect();
        let holder_count = self.pipelines.len() as u64;
        candidates.sort_by_key(|&(delay, index)| {
            (
                delay,
                self.pipelines[index].request_count(),
                (index as u64).wrapping_add(id.sequence) % holder_count,
            )
        });
        let is_coded = |index: usize| search.holders()[index].is_coded(id.sequence);
        // All clients try the rebuilders in the storage order, so that one restored block serves many.
        let is_untried = |index: usize| {
            let pipeline = &self.pipelines[index];
            is_coded(index) && pipeline.is_empty() && pipeline.observed_interval().is_none()
        };
        let untried = candidates.iter().filter(|it| is_untried(it.1));
        let mut untried = Vec::from_iter(untried.map(|it| (search.find_rank(it.1), it.1)));
        untried.sort_unstable();
        std::iter::zip(candidates.iter_mut().filter(|it| is_untried(it.1)), untried)
            .for_each(|(candidate, (_, index))| candidate.1 = index);
        let mut rebuild_slots = 0..self.count_rebuild_slots(now, search, id);
        candidates.retain(|&(_, index)| {
            urgency == Urgency::LastChance || !is_coded(index) || rebuild_slots.next().is_some()
        });
        for (_, index) in candidates.into_iter().take(request_count) {
            if self.pipelines[index].has_capacity(now, urgency != Urgency::Prefetch) {
                let config = search.config();
                if config.mode != FetchMode::Playback
                    && !config.is_pinned
                    && self.pipelines[index].is_empty()
                {
                    search.send_message(outbox, index, ArchiveMessage::Expedite);
                }
                if self.is_empty() {
                    let round_trip = search.holders()[index].round_trip();
                    self.throughput.record_idle(now + round_trip);
                }
                let request = search.allocate_request();
                self.pipelines[index].start_download(
                    now,
                    request,
                    SegmentDownload::with_renditions(id, self.renditions),
                );
                let (channel, sequence, last_hash) =
                    (self.verifier.channel(), id.sequence, id.last_hash);
                search.send_message(
                    outbox,
                    index,
                    ArchiveMessage::Get {
                        request,
                        channel,
                        sequence,
                        last_hash,
                        renditions: self.renditions,
                    },
                );
            }
        }
        self.iter_pending(id).next().is_some()
    }

    /// Returns how many further holders may rebuild segment `id`. Rebuilds have rounds of their own, so that
    /// slow plain copies do not start a dozen at once.
    fn count_rebuild_slots(&self, now: Instant, search: &Search, id: SegmentId) -> usize {
        let request_times = std::iter::zip(&self.pipelines, search.holders())
            .filter(|(_, holder)| holder.is_coded(id.sequence))
            .filter_map(|(pipeline, _)| pipeline.find_request_time(id));
        let has_plain_claim = (search.holders().iter())
            .any(|holder| holder.can_supply(id) && !holder.is_coded(id.sequence));
        // A whole audience finds the same homes busy, and its rebuilds would make every relay busy.
        match has_plain_claim && search.config().mode == FetchMode::Playback {
            true => usize::from(
                request_times
                    .max()
                    .is_none_or(|it| now - it >= REBUILD_INTERVAL),
            ),
            false => 2 * request_times.count().max(1),
        }
    }

    /// Cancels the pending requests for which `is_needed` is false. A relay finishes a segment that it has started,
    /// so if over [`MAX_WASTED_PARTS`] are to come, the connections that carry nothing else are closed.
    pub fn cancel_unneeded(
        &mut self,
        now: Instant,
        search: &mut Search,
        outbox: &mut Outbox,
        is_needed: impl Fn(SegmentId) -> bool,
    ) {
        for (index, pipeline) in self.pipelines.iter_mut().enumerate() {
            for request in pipeline.cancel_downloads(&is_needed) {
                search.send_message(outbox, index, ArchiveMessage::CancelGet { request });
            }
        }
        let wasted_count: u32 = (self.pipelines.iter().map(Pipeline::count_cancelled_parts)).sum();
        if wasted_count > MAX_WASTED_PARTS as u32 {
            for (index, pipeline) in self.pipelines.iter_mut().enumerate() {
                if pipeline.is_cancelled() {
                    search.reset_connection(outbox, index);
                    let holder = &search.holders()[index];
                    pipeline.update_connection(now, holder.epoch(), holder.round_trip());
                }
            }
        }
    }

    /// Verifies a part from the holder at `index`. Returns `None` if it was not requested.
    pub fn handle_part(
        &mut self,
        now: Instant,
        index: usize,
        request: u32,
        part: Part,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> Result<Option<ReceivedPart>, Rejection> {
        let Some(id) = self
            .pipelines
            .get(index)
            .and_then(|pipeline| pipeline.find_id(request))
        else {
            return Ok(None);
        };
        // A part caches its verification, so the download's own check costs almost nothing.
        let part = self.verifier.verify_partial_part(part)?;
        let parts =
            self.pipelines[index].push_part(now, &mut self.verifier, request, part.to_part())?;
        let limit = MAX_WASTED_PARTS.pow(2);
        if parts.is_some() {
            self.slow_link.record_segment(now);
        }
        if is_needed(id) {
            let media_duration = Duration::from_secs(1) / (u32::from(id.last_part) + 1);
            self.throughput
                .record_part(now, part.payload.len(), media_duration);
            self.waste_allowance = limit.min(self.waste_allowance + 1);
            let duration =
                Duration::from_secs(part.payload.len() as u64) / SATURATION_BYTES_PER_SECOND;
            self.saturated_until =
                (self.saturated_until.max(now) + duration).min(now + Duration::from_secs(2));
        } else {
            self.waste_allowance = (self.waste_allowance - MAX_WASTED_PARTS).max(-limit);
        }
        let duration = CATCH_UP_DURATION / (u32::from(id.last_part) + 1);
        self.paced_at = (self.paced_at.max(now) + duration).min(now + CATCH_UP_DURATION);
        let header = part.to_verified_header();
        Ok(Some(ReceivedPart { id, header, parts }))
    }

    pub fn handle_refusal(
        &mut self,
        now: Instant,
        search: &mut Search,
        index: usize,
        request: u32,
    ) {
        if let Some(id) = self
            .pipelines
            .get_mut(index)
            .and_then(|pipeline| pipeline.handle_refusal(now, request))
        {
            search.remove_claim(index, id);
        }
    }

    /// Forgets the time for which the client itself was not reading.
    pub fn restart_timers(&mut self, now: Instant) {
        self.pipelines
            .iter_mut()
            .for_each(|pipeline| pipeline.restart_timers(now));
    }

    /// See [`gust_wire::Node::handle_partial_frame`].
    pub fn record_bytes(&mut self, now: Instant, connection: ConnectionId, byte_count: usize) {
        // A relay that sends slowly must not suspend the timeouts on a fast link.
        if !self.pipelines.iter().any(|pipeline| pipeline.is_fast(now)) {
            self.slow_link.record_bytes(now, connection, byte_count);
        }
    }

    /// Records a whole message on `connection`.
    pub fn record_message(&mut self, connection: ConnectionId) {
        self.slow_link.record_message(connection);
    }

    /// Records a part that no holder had sent before.
    pub fn record_needed_part(&mut self) {
        self.slow_link.record_needed_part();
    }

    /// Returns whether a download is pending on `connection`.
    pub fn is_downloading(&self, search: &Search, connection: ConnectionId) -> bool {
        has_download(&self.pipelines, search, connection)
    }

    /// Leaves a slow link to one holder. Returns whether the link is so slow that no timeout may run.
    pub fn update_link(&mut self, now: Instant, search: &mut Search, outbox: &mut Outbox) -> bool {
        let is_downloading = |connection| has_download(&self.pipelines, search, connection);
        if self.slow_link.update_leader(now, is_downloading) {
            let leader = (self.slow_link.get_leader())
                .and_then(|connection| search.find_holder_index(connection));
            for (index, pipeline) in self.pipelines.iter().enumerate() {
                if !pipeline.is_empty() && leader.is_some_and(|leader| leader != index) {
                    search.reset_connection(outbox, index);
                }
            }
        }
        let is_saturated = self.slow_link.is_saturated(now);
        if is_saturated {
            (self.pipelines.iter_mut()).for_each(|pipeline| pipeline.extend_timeout(now));
        }
        is_saturated
    }

    /// Restarts the timeouts of the holders at `indexes`, but not the measurements of speed.
    pub fn extend_timeouts_of(&mut self, now: Instant, indexes: &[usize]) {
        for &index in indexes {
            if let Some(pipeline) = self.pipelines.get_mut(index) {
                pipeline.extend_timeout(now);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pipelines.iter().all(Pipeline::is_empty)
    }

    /// Returns whether segment `id` is pending, and at most half of the holders that were asked are slow.
    pub fn is_arriving(&self, now: Instant, id: SegmentId) -> bool {
        let slow = self
            .iter_pending(id)
            .filter(|pipeline| pipeline.is_slow(now, self.assumed_interval));
        self.is_pending(id) && 2 * slow.count() <= self.iter_pending(id).count()
    }

    pub fn is_pending(&self, id: SegmentId) -> bool {
        self.iter_pending(id).next().is_some()
    }

    /// Returns the indices of the holders that have owed one of `ids` since `instant`.
    pub fn list_owing(&self, ids: &[SegmentId], instant: Instant) -> Vec<usize> {
        let is_owing = |&index: &usize| {
            let mut request_times = ids
                .iter()
                .filter_map(|&id| self.pipelines[index].find_request_time(id));
            request_times.any(|requested_at| requested_at <= instant)
        };
        (0..self.pipelines.len()).filter(is_owing).collect()
    }

    /// Returns whether the client's own link may be what delays a download.
    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }

    /// Returns whether all downloads together gain on the stream.
    pub fn is_faster_than_stream(&self, now: Instant) -> bool {
        self.paced_at - now >= CATCH_UP_DURATION / 4
    }

    fn iter_pending(&self, id: SegmentId) -> impl Iterator<Item = &Pipeline> {
        self.pipelines
            .iter()
            .filter(move |pipeline| pipeline.find_request_time(id).is_some())
    }
}

fn has_download(pipelines: &[Pipeline], search: &Search, connection: ConnectionId) -> bool {
    let pipeline = (search.find_holder_index(connection)).and_then(|index| pipelines.get(index));
    pipeline.is_some_and(|pipeline| !pipeline.is_empty())
}
