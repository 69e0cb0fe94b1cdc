//! The recent headers and parts of one channel, in position order.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Position, SignedHeader, VerifiedHeader, VerifiedPart, is_conflict};
use gust_wire::{ConnectionId, Instant};

use super::repair::REQUEST_LIFETIME;

/// Twice the time that a viewer may lag, so that every failover finds its position in memory.
const MIN_RETENTION: Duration = Duration::from_secs(10);
/// Limit on holding parts for the newest keyframe. OBS's default interval is 8.3 s.
const MAX_RETENTION: Duration = Duration::from_secs(30);
/// Ten seconds at the highest part rate.
const MAX_SLOT_COUNT: usize = 2560;
/// Parts this many sequences behind the head are no longer live, and are left to the archive.
const REPAIR_SEQUENCES: u64 = 5;
/// Shortest span of media from which a rate is computed.
const MIN_RATE_SPAN_MS: u64 = 600;

/// A header, and its part once that has arrived.
#[derive(Debug)]
pub(super) struct Slot {
    pub position: Position,
    pub header: VerifiedHeader,
    pub part: Option<VerifiedPart>,
    pub seen_at: Instant,
    /// The last request for this part or for the hole before it.
    pub request: Option<Box<Request>>,
}

#[derive(Debug)]
pub(super) struct Request {
    pub supplier: ConnectionId,
    pub sent_at: Instant,
    /// Every supplier that was asked, and when.
    history: Vec<(ConnectionId, Instant)>,
    /// The suppliers that sent the part after it had arrived.
    duplicate_senders: Vec<ConnectionId>,
}

/// What a window knows of a header, before any signature is checked.
pub(super) enum Lookup<'a> {
    Held(&'a Slot),
    /// Its position has left the window. No newer key signed it.
    Expired,
    Unknown,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    slots: VecDeque<Slot>,
    /// The last evicted header. Nothing at or below it is accepted again.
    evicted: Option<VerifiedHeader>,
    /// The highest header whose part has been held.
    latest: Option<VerifiedHeader>,
    /// The lowest position that a subscriber has asked for.
    requested_start: Option<Position>,
    /// Repair leaves out the parts before this position.
    repair_start: Position,
    /// Leading slots that are known to need no repair.
    settled_count: usize,
    payload_bytes: u64,
}

impl Window {
    /// Returns the highest known header.
    pub fn head(&self) -> Option<&VerifiedHeader> {
        self.slots
            .back()
            .map(|slot| &slot.header)
            .or(self.evicted.as_ref())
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

    /// Returns the index of `position`, or the index at which it would be inserted.
    pub fn find_index(&self, position: Position) -> Result<usize, usize> {
        match self.slots.back() {
            Some(last) if last.position == position => Ok(self.slots.len() - 1),
            Some(last) if last.position > position => self
                .slots
                .binary_search_by_key(&position, |slot| slot.position),
            _ => Err(self.slots.len()),
        }
    }

    pub fn is_evicted(&self, position: Position) -> bool {
        self.evicted
            .as_ref()
            .is_some_and(|evicted| position <= evicted.position)
    }

    /// Returns the held parts from `first` on.
    pub fn parts_from(&self, first: Position) -> impl Iterator<Item = &VerifiedPart> {
        let (Ok(index) | Err(index)) = self.find_index(first);
        self.slots
            .range(index..)
            .filter_map(|slot| slot.part.as_ref())
    }

    /// Returns whether every part from `first` to `last` is held.
    pub fn has_parts(&self, first: Position, last: Position) -> bool {
        let mut expected = first;
        for part in self.parts_from(first) {
            if part.header.position != expected || expected > last {
                break;
            }
            expected = part.header.next_position();
        }
        expected > last
    }

    /// Returns the position of the oldest held part.
    pub fn oldest_position(&self) -> Option<Position> {
        self.slots
            .iter()
            .find(|slot| slot.part.is_some())
            .map(|slot| slot.position)
    }

    /// Returns a held header that conflicts with `header`. The slots never conflict with each
    /// other, so only the neighbours of its position can.
    pub fn find_rival(&self, header: &SignedHeader) -> Option<&VerifiedHeader> {
        let (Ok(index) | Err(index)) = self.find_index(header.position);
        let next = self.slots.get(index).map(|slot| &slot.header);
        self.header_before(index)
            .into_iter()
            .chain(next)
            .find(|held| is_conflict(held, header))
    }

    /// Inserts `header` at the `index` that [`Self::find_index`] returned.
    pub fn insert_header(&mut self, now: Instant, index: usize, header: VerifiedHeader) {
        let slot = Slot {
            position: header.position,
            header,
            part: None,
            seen_at: now,
            request: None,
        };
        self.slots.insert(index, slot);
        self.settled_count = self.settled_count.min(index);
    }

    /// Stores the part of the slot at `index`, and returns whether it was missing.
    pub fn insert_part(&mut self, index: usize, part: &VerifiedPart) -> bool {
        let slot = &mut self.slots[index];
        if slot.part.is_some() {
            return false;
        }
        slot.part = Some(part.clone());
        self.payload_bytes += part.payload.len() as u64;
        if self
            .latest
            .as_ref()
            .is_none_or(|latest| latest.position < slot.position)
        {
            self.latest = Some(slot.header.clone());
        }
        true
    }

    /// Extends repair back to `position`, for a subscriber that resumes there.
    pub fn request_start(&mut self, position: Position) {
        if position < self.repair_start || self.requested_start.is_none_or(|start| position < start)
        {
            self.requested_start = Some(position);
            self.repair_start = self.repair_start.min(position);
            self.settled_count = 0;
        }
    }

    /// Excludes the parts of the held headers from repair.
    pub fn skip_held_headers(&mut self) {
        self.repair_start = self
            .head()
            .map(|head| head.next_position())
            .unwrap_or_default();
    }

    /// Returns where a new source should start, unless that is the newest keyframe.
    pub fn resume_position(&self) -> Option<Position> {
        let repair_start = Some(self.repair_start).filter(|&start| start != Position::default());
        self.latest()
            .map(|latest| latest.next_position())
            .max(repair_start)
    }

    /// Returns the indices of the slots that may need repair.
    pub fn find_unsettled(&mut self) -> std::ops::Range<usize> {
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
        let last = if slot.part.is_some() {
            slot.header.previous?.position
        } else {
            slot.position
        };
        let head = self.head().filter(|_| last >= self.repair_start)?;
        let keyframe = head.keyframe.unwrap_or(head.position);
        let live_start = Position::new(head.position.sequence.saturating_sub(REPAIR_SEQUENCES), 0);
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
            .max(live_start.min(keyframe))
            .max(self.repair_start);
        (first <= last).then_some(first..=last)
    }

    pub fn record_request(&mut self, now: Instant, index: usize, supplier: ConnectionId) {
        let request = &mut self.slots[index].request;
        let mut history = request
            .take()
            .map(|request| request.history)
            .unwrap_or_default();
        history.push((supplier, now));
        *request = Some(Box::new(Request {
            supplier,
            sent_at: now,
            history,
            duplicate_senders: Vec::new(),
        }));
    }

    /// Returns whether the held part at `index` was requested, and is the first duplicate from `sender`.
    pub fn record_duplicate(&mut self, index: usize, sender: ConnectionId) -> bool {
        match &mut self.slots[index].request {
            Some(request) if !request.duplicate_senders.contains(&sender) => {
                request.duplicate_senders.push(sender);
                true
            }
            _ => false,
        }
    }

    pub fn count_slots_from(&self, first: Position) -> usize {
        let (Ok(index) | Err(index)) = self.find_index(first);
        self.slots.len() - index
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
            self.payload_bytes -= slot.payload_length();
            self.settled_count = self.settled_count.saturating_sub(1);
            self.evicted = self.slots.pop_front().map(|slot| slot.header);
        }
    }

    /// Removes every trace of the keys below `floor`, so that a thief's positions do not shadow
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
        (self.requested_start, self.repair_start) = (None, Position::default());
        self.settled_count = 0;
        self.payload_bytes = self.slots.iter().map(Slot::payload_length).sum();
    }

    /// Returns the media rate in bytes a second over the newest `max_span_ms`. An idle publisher's
    /// empty parts are left out, since its viewers will need the full rate when it resumes.
    pub fn measure_rate(&self, max_span_ms: u64) -> Option<u64> {
        let (mut bytes, mut span_ms) = (0, 0);
        for (earlier, later) in self.slots.iter().zip(self.slots.iter().skip(1)).rev() {
            let step_ms = later
                .header
                .capture_time_ms
                .saturating_sub(earlier.header.capture_time_ms);
            if span_ms >= max_span_ms && step_ms > 0 {
                break;
            }
            // The duration of the parts that share the newest capture time is not known yet.
            if earlier.header.next_position() == later.position
                && span_ms + step_ms > 0
                && earlier.header.length > 0
                && !later.header.is_broadcast_start()
            {
                bytes += u64::from(earlier.header.length);
                span_ms += step_ms;
            }
        }
        (span_ms >= MIN_RATE_SPAN_MS).then(|| bytes * 1000 / span_ms)
    }

    fn header_before(&self, index: usize) -> Option<&VerifiedHeader> {
        match index.checked_sub(1) {
            Some(index) => Some(&self.slots[index].header),
            None => self.evicted.as_ref(),
        }
    }
}

impl Slot {
    pub fn count_requests(&self) -> usize {
        self.request
            .as_ref()
            .map_or(0, |request| request.history.len())
    }

    fn payload_length(&self) -> u64 {
        self.part
            .as_ref()
            .map_or(0, |part| part.payload.len() as u64)
    }
}

impl Request {
    pub fn has_asked(&self, now: Instant, connection: ConnectionId) -> bool {
        self.history
            .iter()
            .any(|&(supplier, sent_at)| supplier == connection && now - sent_at < REQUEST_LIFETIME)
    }
}
