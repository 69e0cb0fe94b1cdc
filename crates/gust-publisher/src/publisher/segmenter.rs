//! Cuts queued chunks into parts and segments, never ahead of the clock.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use gust_log::{
    MAX_INIT_LENGTH, MAX_PART_LENGTH, MAX_PARTS_PER_SEGMENT, MAX_RENDITION_COUNT, PartDraft,
    PartFlags, Payload, Position,
};
use gust_wire::{CADENCE_INTERVAL, Instant, TokenBucket};

use crate::clock::BroadcastClock;
use crate::{Chunk, ChunkError, MAX_BYTES_PER_SECOND, SegmentHint};

/// Input held before back-pressure: 3 s at 20 Mbit/s, which covers a start.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_QUEUED_CHUNKS: usize = 4096;
/// Bytes that may be signed at once: a large keyframe. With one second at the highest rate it fills
/// half of a segment's parts.
const RATE_BURST_BYTES: u64 = 2 << 20;
/// Longest silence between parts while there is input. Relays look for other upstreams after 600 ms.
const MIN_IDLE_INTERVAL: Duration = Duration::from_millis(400);
/// Without input the interval grows to one part for each segment, slowly enough for relays and
/// viewers to follow.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_GROWTH_DIVISOR: u32 = 8;
/// From this part index on, the rest of the segment's indices are spread over time and small
/// chunks are joined, so that a source of tiny chunks does not exhaust them.
const JOIN_PART_INDEX: u16 = MAX_PARTS_PER_SEGMENT / 2;
/// Interval between those parts: the remaining 128 then last more than a second.
const JOIN_INTERVAL: Duration = Duration::from_millis(8);
/// While coalescing, a chunk waits for further ones until one arrives this long after its capture. Chunks end at
/// frames, so that gives parts of about [`CADENCE_INTERVAL`].
const COALESCED_DURATION: Duration = Duration::from_millis(160);
/// The chunks of a backlog are joined only if they were captured within this time, so its parts are no longer.
const MAX_COALESCED_SPAN: Duration = Duration::from_millis(180);
/// If no chunk arrives, one waits until this long after its capture.
const MAX_COALESCING_DELAY: Duration = CADENCE_INTERVAL.saturating_add(Duration::from_millis(20));

/// What to do next.
#[derive(Debug)]
pub(super) enum Step {
    Sign(PartDraft),
    WaitUntil(Instant),
}

/// The input queue, and the rules that turn it into drafts.
#[derive(Debug)]
pub(super) struct Segmenter {
    chunks: VecDeque<Chunk>,
    queued_bytes: usize,
    init: Option<Payload>,
    rate_limit: TokenBucket,
    last_part_at: Instant,
    last_payload_at: Instant,
    /// When the newest chunk was queued, and how long after its predecessor.
    pushed_at: Instant,
    push_interval: Duration,
    /// Short chunks are joined into long parts, which cost relays less CPU time.
    is_coalescing: bool,
    is_finishing: bool,
    /// Whether every chunk so far was a keyframe without a codec init. `None` before the first.
    is_byte_stream: Option<bool>,
    /// The next part follows that of another encoder.
    is_discontinuity_pending: bool,
    /// Input was discarded, and the keyframe from which it resumes has not been queued.
    needs_keyframe: bool,
}

impl Segmenter {
    pub fn new(now: Instant) -> Self {
        Self {
            chunks: VecDeque::new(),
            queued_bytes: 0,
            init: None,
            rate_limit: TokenBucket::new(MAX_BYTES_PER_SECOND, RATE_BURST_BYTES),
            last_part_at: now,
            last_payload_at: now,
            pushed_at: now,
            push_interval: Duration::ZERO,
            is_coalescing: false,
            is_finishing: false,
            is_byte_stream: None,
            is_discontinuity_pending: false,
            needs_keyframe: false,
        }
    }

    pub fn has_room(&self) -> bool {
        !self.is_finishing
            && self.queued_bytes < MAX_QUEUED_BYTES
            && self.chunks.len() < MAX_QUEUED_CHUNKS
    }

    /// Returns whether the input has ended before its first chunk.
    pub fn has_empty_input(&self) -> bool {
        self.is_finishing && self.is_byte_stream.is_none()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Makes the queued chunks older by `duration`, which the monotonic clock has not counted.
    pub fn backdate_chunks(&mut self, duration: Duration) {
        for chunk in &mut self.chunks {
            chunk.captured_at = chunk.captured_at - duration;
        }
    }

    /// Returns whether the input has been silent for so long that each segment is one empty part.
    pub fn is_idle(&self) -> bool {
        self.compute_idle_interval() == MAX_IDLE_INTERVAL
    }

    pub fn push_chunk(&mut self, now: Instant, mut chunk: Chunk) -> Result<(), ChunkError> {
        match chunk.init.as_ref().map_or(0, Bytes::len) {
            _ if self.is_finishing => Err(ChunkError::Ended),
            _ if !self.has_room() => Err(ChunkError::QueueFull),
            length if length > MAX_INIT_LENGTH => Err(ChunkError::OversizedInit(length)),
            _ if chunk.renditions.len()
                > MAX_RENDITION_COUNT * usize::from(chunk.data.is_empty()) =>
            {
                Err(ChunkError::InvalidRenditions)
            }
            _ => {
                chunk.is_keyframe &= chunk
                    .renditions
                    .iter()
                    .all(|rendition| rendition.is_keyframe);
                *self.is_byte_stream.get_or_insert(true) &=
                    chunk.is_keyframe && chunk.init.is_none();
                self.queued_bytes += chunk.byte_count();
                self.chunks.push_back(chunk);
                self.push_interval = now - std::mem::replace(&mut self.pushed_at, now);
                self.skip_to_keyframe();
                Ok(())
            }
        }
    }

    /// Discards the live input that another encoder has covered with its part of `capture_time_ms`, except what is
    /// needed to decode the rest. Returns whether there was any.
    pub fn discard_superseded(&mut self, clock: BroadcastClock, capture_time_ms: u64) -> bool {
        let live_count =
            (self.chunks.iter().rposition(|chunk| chunk.is_live)).map_or(0, |index| index + 1);
        let superseded = (self.chunks.range(..live_count))
            .take_while(|chunk| clock.to_unix_ms(chunk.captured_at) <= capture_time_ms);
        let (mut count, mut keyframe_index) = (0, 0);
        for chunk in superseded {
            if chunk.is_keyframe {
                keyframe_index = count;
            }
            count += 1;
        }
        // A keyframe interval that fills the queue would hold the source back for as long as the wait lasts.
        if keyframe_index > 0 || self.has_room() || self.is_finishing {
            count = keyframe_index;
        }
        for chunk in self.chunks.drain(..count) {
            self.queued_bytes -= chunk.byte_count();
        }
        self.needs_keyframe |= count > 0;
        self.skip_to_keyframe();
        count > 0
    }

    fn skip_to_keyframe(&mut self) {
        if !self.needs_keyframe {
            return;
        }
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| !chunk.is_keyframe) {
            self.queued_bytes -= chunk.byte_count();
        }
        if let Some(keyframe) = self.chunks.front_mut() {
            (keyframe.is_discontinuity, self.needs_keyframe) = (true, false);
        }
    }

    /// Starts the next broadcast with an empty discontinuity if it `follows_other_encoder`. Readers then
    /// wait for a keyframe, since the queued media depends on frames before the other encoder's.
    pub fn start_broadcast(&mut self, follows_other_encoder: bool) {
        self.is_discontinuity_pending = follows_other_encoder;
    }

    pub fn set_coalescing(&mut self, is_coalescing: bool) {
        self.is_coalescing = is_coalescing;
    }

    /// Makes the end marker follow the queued chunks.
    pub fn finish_input(&mut self) {
        self.is_finishing = true;
    }

    /// Returns the draft for `position`, or when to ask again. Without a `part_limit`, chunks stay
    /// queued and only empty parts are drafted.
    pub fn poll_draft(
        &mut self,
        now: Instant,
        clock: BroadcastClock,
        position: Position,
        part_limit: Option<usize>,
    ) -> Step {
        let [opens_at, closable_at, overdue_at] =
            [0, 1, 2].map(|offset| clock.to_instant(position.sequence + offset));
        if now < opens_at {
            return Step::WaitUntil(opens_at);
        }
        let idle_at = self.last_part_at + self.compute_idle_interval();
        let is_discontinuity = std::mem::take(&mut self.is_discontinuity_pending)
            && self.is_byte_stream == Some(false)
            && (self.chunks.front()).is_none_or(|chunk| !chunk.is_discontinuity);
        // When an empty part is due, and when the next payload is.
        let (empty_at, payload_at) = match self.chunks.front() {
            _ if is_discontinuity => (now, None),
            None if self.is_finishing => (now, None),
            Some(chunk) if chunk.is_discontinuity && position.part > 0 => {
                (idle_at.min(closable_at), None)
            }
            Some(_) if let Some(part_limit) = part_limit => (
                idle_at,
                Some(self.compute_payload_time(position, part_limit)),
            ),
            _ => (idle_at, None),
        };
        let (mut draft, hint) = if let Some(part_limit) = part_limit
            && payload_at.is_some_and(|instant| instant <= now)
        {
            self.last_payload_at = now;
            self.take_payload(now, clock, position, part_limit)
        } else if empty_at <= now {
            (self.create_empty_draft(now, clock), SegmentHint::None)
        } else {
            return Step::WaitUntil(payload_at.map_or(empty_at, |instant| instant.min(empty_at)));
        };
        // A segment ends only when the next may open, so that a boundary never delays a chunk.
        let ends_at = if hint == SegmentHint::Continues {
            overdue_at
        } else {
            closable_at
        };
        draft.flags.is_discontinuity |= is_discontinuity;
        draft.flags.is_end = self.is_finishing && self.chunks.is_empty();
        draft.flags.is_last =
            draft.flags.is_end || now >= ends_at || position.part == MAX_PARTS_PER_SEGMENT - 1;
        self.last_part_at = now;
        Step::Sign(draft)
    }

    /// An empty part is no newer than the queued input, so it cannot make stale media look live.
    /// In a byte stream it is a keyframe, so a viewer that joins during a pause starts at the edge.
    pub fn create_empty_draft(&self, now: Instant, clock: BroadcastClock) -> PartDraft {
        let captured_at = self
            .chunks
            .front()
            .map_or(now, |chunk| chunk.captured_at.min(now));
        PartDraft {
            init: self.init.clone(),
            flags: PartFlags {
                is_keyframe: self.is_byte_stream == Some(true)
                    && self.chunks.is_empty()
                    && !self.is_finishing,
                ..PartFlags::default()
            },
            capture_time_ms: clock.to_unix_ms(captured_at),
            ..PartDraft::default()
        }
    }

    fn compute_idle_interval(&self) -> Duration {
        let silence =
            (self.last_part_at - self.last_payload_at) * u32::from(self.chunks.is_empty());
        (silence / IDLE_GROWTH_DIVISOR).clamp(MIN_IDLE_INTERVAL, MAX_IDLE_INTERVAL)
    }

    fn compute_payload_time(&self, position: Position, part_limit: usize) -> Instant {
        let interval = if position.part >= JOIN_PART_INDEX {
            JOIN_INTERVAL
        } else {
            Duration::ZERO
        };
        self.rate_limit
            .available_at(MAX_PART_LENGTH as u64)
            .max(self.last_part_at + interval)
            .max(
                self.find_coalescing_deadline(part_limit)
                    .unwrap_or_default(),
            )
    }

    /// Returns until when the queued chunks wait for further ones, if their part has room for them.
    fn find_coalescing_deadline(&self, part_limit: usize) -> Option<Instant> {
        let (first, last) = self.chunks.front().zip(self.chunks.back())?;
        let is_open = self.is_coalescing
            && !self.is_finishing
            && self.push_interval < COALESCED_DURATION
            && self.pushed_at < first.captured_at + COALESCED_DURATION
            && last.segment_hint != SegmentHint::Ends
            && self.queued_bytes + last.byte_count() <= part_limit
            && (self.chunks.iter().skip(1)).all(|next| can_join_chunks(first, next));
        is_open.then(|| first.captured_at.min(self.pushed_at) + MAX_COALESCING_DELAY)
    }

    fn take_payload(
        &mut self,
        now: Instant,
        clock: BroadcastClock,
        position: Position,
        part_limit: usize,
    ) -> (PartDraft, SegmentHint) {
        let mut chunk = self
            .chunks
            .pop_front()
            .expect("a payload is due only if a chunk is queued");
        if position.part >= JOIN_PART_INDEX {
            self.join_following_chunks(&mut chunk, part_limit, Duration::MAX);
        } else if self.is_coalescing {
            self.join_following_chunks(&mut chunk, part_limit, MAX_COALESCED_SPAN);
        }
        self.queued_bytes -= chunk.byte_count();
        let payload = match chunk.renditions.is_empty() {
            true => Payload::new(chunk.data.split_to(chunk.data.len().min(part_limit))),
            false => Payload::take_renditions_up_to(&mut chunk.renditions, part_limit),
        };
        if chunk.byte_count() > 0 {
            self.queued_bytes += chunk.byte_count();
            self.chunks.push_front(Chunk {
                is_keyframe: false,
                is_discontinuity: false,
                ..chunk.clone()
            });
            chunk.segment_hint = SegmentHint::Continues;
        }
        // One microsecond covers the rounding in `available_at`, so the bytes are always charged.
        self.rate_limit
            .try_acquire(now + Duration::from_micros(1), payload.len() as u64);
        if self.init.as_ref().map(Payload::bytes) != chunk.init.as_ref() {
            self.init = chunk.init.map(Payload::new);
        }
        let draft = PartDraft {
            payload,
            init: self.init.clone(),
            flags: PartFlags {
                is_keyframe: chunk.is_keyframe,
                is_discontinuity: chunk.is_discontinuity,
                ..PartFlags::default()
            },
            capture_time_ms: clock.to_unix_ms(chunk.captured_at.min(now)),
        };
        (draft, chunk.segment_hint)
    }

    /// Appends the queued chunks that fit into one part of `part_limit` bytes to `chunk`, as far as they were
    /// captured within `max_span` of it.
    fn join_following_chunks(&mut self, chunk: &mut Chunk, part_limit: usize, max_span: Duration) {
        let (mut byte_count, mut joined) = (chunk.byte_count(), Vec::new());
        while let Some(next) = self.chunks.pop_front_if(|next| {
            byte_count + next.byte_count() <= part_limit
                && next.captured_at - chunk.captured_at <= max_span
                && can_join_chunks(chunk, next)
        }) {
            byte_count += next.byte_count();
            chunk.segment_hint = next.segment_hint;
            joined.push(next);
        }
        if joined.is_empty() {
            return;
        }
        let concatenate = |first: &Bytes, select: &dyn Fn(&Chunk) -> &[u8]| {
            let slices = std::iter::once(&first[..]).chain(joined.iter().map(select));
            Bytes::from(Vec::from_iter(slices).concat())
        };
        chunk.data = concatenate(&chunk.data, &|next| &next.data);
        for (index, rendition) in chunk.renditions.iter_mut().enumerate() {
            rendition.data = concatenate(&rendition.data, &|next| &next.renditions[index].data);
        }
    }
}

/// Returns whether `next` can follow `first` in one part without the loss of a flag.
fn can_join_chunks(first: &Chunk, next: &Chunk) -> bool {
    !next.is_discontinuity
        && next.init == first.init
        && (first.is_keyframe || !next.is_keyframe)
        && first.renditions.len() == next.renditions.len()
        && (first.renditions.iter().zip(&next.renditions))
            .all(|(first, next)| first.is_keyframe || !next.is_keyframe)
}
