//! The recent headers and parts of one channel, in position order.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use gust_log::{
    MAX_RENDITION_COUNT, Part, Payload, Position, RenditionSet, SignedHeader, VerifiedHeader,
    VerifiedPart, is_conflict,
};
use gust_wire::Instant;

use crate::growth::ReserveOne;

/// A supplier keeps a request for this long, and links are reliable, so it is not repeated sooner.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_millis(2500);
/// Parts this many sequences behind the head are no longer live, and are left to the archive.
pub(super) const LIVE_SEQUENCES: u64 = 5;
/// Every failover finds its position in memory.
const MIN_RETENTION: Duration = Duration::from_secs(2 * LIVE_SEQUENCES);
/// Limit on holding parts for the newest keyframe. OBS's default interval is 8.3 s.
const MAX_RETENTION: Duration = Duration::from_secs(30);
/// Ten seconds at the highest part rate.
const MAX_SLOT_COUNT: usize = 2560;
/// Shortest span of media from which a rate is computed.
const MIN_RATE_SPAN_MS: u64 = 600;

/// A header, and its part once that has arrived.
#[derive(Debug)]
pub(super) struct Slot {
    position: Position,
    header: VerifiedHeader,
    /// The part, and the renditions in it.
    part: Option<(VerifiedPart, RenditionSet)>,
    /// Selections from the part, which all their recipients share.
    subsets: Box<[(RenditionSet, Part)]>,
    pub seen_at: Instant,
    /// When an upstream first announced this position or a later one.
    pub offered_at: Option<Instant>,
    /// When this part, or the hole before it, was last requested from a publisher.
    pub requested_at: Option<Instant>,
}

/// What a window knows of a header, before any signature is checked.
pub(super) enum Lookup<'a> {
    Held(&'a Slot),
    /// Its position has left the window, and no newer key signed it.
    Expired,
    Unknown,
}

/// The result of [`Window::insert_part`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Insertion {
    /// It was missing, or it replaced a part with these renditions.
    New(Option<RenditionSet>),
    Duplicate,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    slots: VecDeque<Slot>,
    /// The last evicted header. Nothing at or below it is accepted again.
    evicted: Option<VerifiedHeader>,
    /// The highest header whose part has been held.
    latest: Option<VerifiedHeader>,
    /// A part that lacks one of these counts as missing.
    renditions: RenditionSet,
    /// The lowest position that a subscriber has asked for.
    requested_start: Option<Position>,
    /// The parts before this position are not fetched.
    fetch_start: Position,
    /// Leading slots that are known to lack nothing.
    settled_count: usize,
    payload_bytes: u64,
}

impl Window {
    /// Returns the highest known header.
    pub fn head(&self) -> Option<&VerifiedHeader> {
        self.slots
            .back()
            .map(Slot::header)
            .or(self.evicted.as_ref())
    }

    /// Returns where a player would start.
    pub fn keyframe(&self) -> Option<Position> {
        self.head()
            .map(|head| head.keyframe.unwrap_or(head.position))
    }

    /// Returns the newest keyframe of `renditions` and its manifest, if that follows [`Self::keyframe`].
    pub fn find_rendition_keyframe(&self, renditions: RenditionSet) -> Option<(Position, Payload)> {
        let keyframe = self
            .keyframe()
            .filter(|_| renditions != RenditionSet::ALL)?;
        let slots = (self.slots.iter().rev()).take_while(|slot| slot.position >= keyframe);
        let entry = slots
            .clone()
            .find(|slot| slot.header.is_keyframe_of(renditions))
            .filter(|slot| slot.position > keyframe)?;
        let init = slots
            .filter(|slot| slot.header.init_hash == entry.header.init_hash)
            .find_map(|slot| slot.part()?.init.clone())?;
        Some((entry.position, init))
    }

    /// Returns the highest header whose part has been held.
    pub fn latest(&self) -> Option<&VerifiedHeader> {
        self.latest.as_ref()
    }

    /// Returns whether a part above `position` has been held.
    pub fn is_behind_latest(&self, position: Position) -> bool {
        self.latest()
            .is_some_and(|latest| position < latest.position)
    }

    pub fn find_media_head(&self) -> Option<&VerifiedHeader> {
        (self.slots.iter().rev().map(Slot::header))
            .find(|header| header.length > 0 || header.flags.is_end)
    }

    pub fn renditions(&self) -> RenditionSet {
        self.renditions
    }

    pub fn payload_bytes(&self) -> u64 {
        self.payload_bytes
    }

    pub fn slot(&self, index: usize) -> &Slot {
        &self.slots[index]
    }

    pub fn get(&self, position: Position) -> Option<&Slot> {
        self.find_index(position)
            .ok()
            .map(|index| &self.slots[index])
    }

    pub fn find_header(&self, header: &SignedHeader) -> Lookup<'_> {
        let is_expired = |evicted: &VerifiedHeader| {
            header.position <= evicted.position && header.serial() <= evicted.serial()
        };
        match self.get(header.position) {
            Some(slot) if *slot.header == *header => Lookup::Held(slot),
            _ if self.evicted.as_ref().is_some_and(is_expired) => Lookup::Expired,
            _ => Lookup::Unknown,
        }
    }

    /// Returns the indices of the slots within `positions`.
    pub fn find_indices(&self, positions: &RangeInclusive<Position>) -> Range<usize> {
        let (Ok(start) | Err(start)) = self.find_index(*positions.start());
        let end = self
            .find_index(*positions.end())
            .map_or_else(|index| index, |index| index + 1);
        start..end.max(start)
    }

    pub fn is_evicted(&self, position: Position) -> bool {
        self.evicted
            .as_ref()
            .is_some_and(|evicted| position <= evicted.position)
    }

    /// Returns whether every part of `positions` is held with `renditions`.
    pub fn has_parts(
        &self,
        positions: &RangeInclusive<Position>,
        renditions: RenditionSet,
    ) -> bool {
        let mut expected = *positions.start();
        for slot in self.slots.range(self.find_indices(positions)) {
            if slot.position != expected || !slot.has_renditions(renditions) {
                break;
            }
            expected = slot.header.next_position();
        }
        expected > *positions.end()
    }

    /// Returns the position of the oldest held part.
    pub fn oldest_position(&self) -> Option<Position> {
        Some(self.slots.iter().find(|slot| slot.part.is_some())?.position)
    }

    /// Returns the part at `position` with exactly `renditions`, if it is held with them.
    pub fn select_part(&mut self, position: Position, renditions: RenditionSet) -> Option<Part> {
        let index = self.find_index(position).ok()?;
        let slot = &mut self.slots[index];
        let renditions = renditions.fill_beyond(slot.header.rendition_count());
        if let Some((_, subset)) = slot.subsets.iter().find(|(set, _)| *set == renditions) {
            return Some(subset.clone());
        }
        let (part, _) = slot.part.as_ref()?;
        let subset = part.select_renditions(renditions)?.to_part();
        if subset.payload.len() < part.payload.len() && slot.subsets.len() < MAX_RENDITION_COUNT {
            self.payload_bytes += subset.payload.len() as u64;
            let subsets = std::mem::take(&mut slot.subsets).into_iter();
            slot.subsets = subsets.chain([(renditions, subset.clone())]).collect();
        }
        Some(subset)
    }

    /// Returns the index of the slot of `header`, which is inserted if it is new. Returns `None` if
    /// it has been evicted or has a rival. The slots never conflict with each other, so only the
    /// neighbours of its position can be rivals.
    pub fn insert_header(&mut self, now: Instant, header: &VerifiedHeader) -> Option<usize> {
        let index = match self.find_index(header.position) {
            Ok(index) => return (self.slots[index].header == *header).then_some(index),
            Err(index) => index,
        };
        let mut neighbours = self
            .header_before(index)
            .into_iter()
            .chain(self.slots.get(index).map(Slot::header));
        if self.is_evicted(header.position) || neighbours.any(|held| is_conflict(held, header)) {
            return None;
        }
        let slot = Slot {
            position: header.position,
            header: header.clone(),
            part: None,
            subsets: Box::default(),
            seen_at: now,
            offered_at: self.slots.get(index).and_then(|next| next.offered_at),
            requested_at: None,
        };
        self.slots.reserve_one();
        self.slots.insert(index, slot);
        self.settled_count = self.settled_count.min(index);
        Some(index)
    }

    /// Stores the part of the slot at `index`, unless the held one is as useful.
    pub fn insert_part(&mut self, index: usize, part: &VerifiedPart) -> Insertion {
        let (slot, renditions) = (&mut self.slots[index], part.renditions());
        if !slot.is_improved_by(renditions, self.renditions) {
            return Insertion::Duplicate;
        }
        self.payload_bytes -= slot.count_bytes();
        let previous = slot.part.replace((part.clone(), renditions));
        self.payload_bytes += slot.count_bytes();
        if self
            .latest
            .as_ref()
            .is_none_or(|latest| latest.position < slot.position)
        {
            self.latest = Some(slot.header.clone());
        }
        Insertion::New(previous.map(|(_, renditions)| renditions))
    }

    /// Records that an upstream has announced the slot at `index`, and returns when one first did.
    pub fn record_offer(&mut self, now: Instant, index: usize) -> Instant {
        for slot in self
            .slots
            .range_mut(..=index)
            .rev()
            .take_while(|slot| slot.offered_at.is_none())
        {
            slot.offered_at = Some(now);
        }
        self.slots[index].offered_at.unwrap_or(now)
    }

    pub fn record_request(&mut self, now: Instant, index: usize) {
        self.slots[index].requested_at = Some(now);
    }

    /// Changes the renditions that the parts from now on must have.
    pub fn set_renditions(&mut self, renditions: RenditionSet) {
        if !self.renditions.is_superset(renditions) {
            self.fetch_start = self.resume_position().unwrap_or_default();
        }
        self.renditions = renditions;
    }

    /// Extends fetching back to `position`, for a subscriber that resumes there.
    pub fn request_start(&mut self, position: Position) {
        if position < self.fetch_start || self.requested_start.is_none_or(|start| position < start)
        {
            self.requested_start = Some(position);
            self.fetch_start = self.fetch_start.min(position);
            self.settled_count = 0;
        }
    }

    /// Excludes the parts before `position` from fetching.
    pub fn skip_before(&mut self, position: Position) {
        self.fetch_start = self.fetch_start.max(position);
    }

    /// Excludes the parts of the held headers from fetching.
    pub fn skip_held_headers(&mut self) {
        self.fetch_start = self
            .head()
            .map(|head| head.next_position())
            .unwrap_or_default();
    }

    /// Returns the lowest position that a subscriber has asked for.
    pub fn requested_start(&self) -> Option<Position> {
        self.requested_start
    }

    /// Returns where a new source should start, unless that is the newest keyframe.
    pub fn resume_position(&self) -> Option<Position> {
        let fetch_start = Some(self.fetch_start).filter(|&start| start != Position::default());
        let position = self
            .latest()
            .map(|latest| latest.next_position())
            .max(fetch_start)
            .or(self
                .requested_start
                .filter(|&start| Some(start) <= self.head().map(|head| head.next_position())))?;
        Some(position.max(self.get_live_start()))
    }

    /// Returns the indices of the slots that may lack something.
    pub fn find_unsettled(&mut self) -> Range<usize> {
        while self.settled_count < self.slots.len()
            && self.find_missing(self.settled_count).is_none()
        {
            self.settled_count += 1;
        }
        self.settled_count..self.slots.len()
    }

    /// Returns what is missing of the slot at `index` and of the hole before it.
    pub fn find_missing(&self, index: usize) -> Option<RangeInclusive<Position>> {
        let slot = &self.slots[index];
        let last = if slot.has_renditions(self.renditions) {
            slot.header.previous?.position
        } else {
            slot.position
        };
        let head = self.head().filter(|_| last >= self.fetch_start)?;
        let keyframe = head.keyframe.unwrap_or(head.position);
        let first = match self.header_before(index) {
            Some(previous) => previous.next_position(),
            None => self
                .requested_start
                .unwrap_or(keyframe)
                .min(keyframe)
                .min(slot.position),
        };
        let broadcast_start = Position::new(slot.header.broadcast.first_sequence, 0);
        let first = first
            .max(broadcast_start)
            .max(self.get_live_start())
            .max(self.fetch_start);
        (first <= last).then_some(first..=last)
    }

    /// Evicts the slots that are past their retention or exceed `byte_limit`.
    pub fn evict_slots(&mut self, now: Instant, byte_limit: u64) {
        let keyframe = self.head().and_then(|head| head.keyframe);
        while let Some(slot) = self.slots.front() {
            let is_after_keyframe = keyframe.is_some_and(|keyframe| slot.position >= keyframe);
            let retention = if is_after_keyframe {
                MAX_RETENTION
            } else {
                MIN_RETENTION
            };
            if now - slot.seen_at < retention
                && self.payload_bytes <= byte_limit
                && self.slots.len() <= MAX_SLOT_COUNT
            {
                break;
            }
            self.payload_bytes -= slot.count_bytes();
            self.settled_count = self.settled_count.saturating_sub(1);
            self.evicted = self.slots.pop_front().map(|slot| slot.header);
        }
    }

    /// Removes every trace of the keys below `floor`, so that a stolen key's positions do not shadow
    /// those of the new key.
    pub fn remove_revoked(&mut self, floor: u64) {
        self.slots.retain(|slot| slot.header.serial() >= floor);
        self.evicted.take_if(|header| header.serial() < floor);
        if self
            .latest
            .take_if(|header| header.serial() < floor)
            .is_some()
        {
            self.latest = self
                .slots
                .iter()
                .rfind(|slot| slot.part.is_some())
                .map(|slot| slot.header.clone());
        }
        (self.requested_start, self.fetch_start) = (None, Position::default());
        self.settled_count = 0;
        self.payload_bytes = self.slots.iter().map(Slot::count_bytes).sum();
    }

    /// Returns the bytes a second of `renditions` over the newest `max_span_ms`. An idle publisher's
    /// empty parts are left out, since its viewers will need the full rate when it resumes.
    pub fn measure_rate(&self, renditions: RenditionSet, max_span_ms: u64) -> Option<u64> {
        let (mut bytes, mut span_ms) = (0, 0);
        for (earlier, later) in self.slots.iter().zip(self.slots.iter().skip(1)).rev() {
            let (earlier, later) = (&earlier.header, &later.header);
            let step_ms = later
                .capture_time_ms
                .saturating_sub(earlier.capture_time_ms);
            if span_ms >= max_span_ms && step_ms > 0 {
                break;
            }
            // The duration of the parts that share the newest capture time is not known yet.
            if earlier.next_position() == later.position
                && span_ms + step_ms > 0
                && earlier.length > 0
                && !later.is_broadcast_start()
            {
                bytes += u64::from(earlier.measure_payload(renditions));
                span_ms += step_ms;
            }
        }
        (span_ms >= MIN_RATE_SPAN_MS).then(|| bytes * 1000 / span_ms)
    }

    /// Returns whether a header with a payload has arrived lately.
    pub fn has_recent_media(&self, now: Instant) -> bool {
        let newest = self.slots.iter().rfind(|slot| slot.header.length > 0);
        newest.is_some_and(|slot| now - slot.seen_at < Duration::from_secs(LIVE_SEQUENCES))
    }

    /// Returns the oldest position that a live viewer can need.
    fn get_live_start(&self) -> Position {
        self.head().map_or_else(Position::default, |head| {
            let start = Position::new(head.position.sequence.saturating_sub(LIVE_SEQUENCES), 0);
            start.min(head.keyframe.unwrap_or(head.position))
        })
    }

    /// Returns the index of `position`, or the index at which it would be inserted.
    fn find_index(&self, position: Position) -> Result<usize, usize> {
        match self.slots.back() {
            Some(last) if last.position == position => Ok(self.slots.len() - 1),
            Some(last) if last.position > position => self
                .slots
                .binary_search_by_key(&position, |slot| slot.position),
            _ => Err(self.slots.len()),
        }
    }

    fn header_before(&self, index: usize) -> Option<&VerifiedHeader> {
        match index.checked_sub(1) {
            Some(index) => Some(&self.slots[index].header),
            None => self.evicted.as_ref(),
        }
    }
}

impl Slot {
    pub fn header(&self) -> &VerifiedHeader {
        &self.header
    }

    pub fn part(&self) -> Option<&VerifiedPart> {
        self.part.as_ref().map(|(part, _)| part)
    }

    pub fn has_renditions(&self, renditions: RenditionSet) -> bool {
        self.part
            .as_ref()
            .is_some_and(|(_, held)| held.is_superset(renditions))
    }

    /// Returns whether a part with `offered` renditions should replace the held one.
    pub fn is_improved_by(&self, offered: RenditionSet, needed: RenditionSet) -> bool {
        self.part.is_none() || !self.has_renditions(needed) && offered.is_superset(needed)
    }

    fn count_bytes(&self) -> u64 {
        let subsets = self.subsets.iter().map(|(_, subset)| subset.payload.len());
        (self.part().map_or(0, |part| part.payload.len()) + subsets.sum::<usize>()) as u64
    }
}
