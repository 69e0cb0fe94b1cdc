//! The headers that a relay has received, against which it compares each new one.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, Position, Rejection, SessionRecord, SignedHeader,
    is_conflict,
};
use gust_wire::{HeaderReference, Instant, Now, compute_digest, is_anchor};
use rustc_hash::FxHashMap;

use crate::growth::ReserveOne;

/// Headers of all channels, about 25 MB.
const MAX_HEADER_COUNT: usize = 32_768;
/// A channel that has added no header for this long is forgotten first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// A set of witnesses, with one bit for each index in a channel's storage order.
pub(super) type Ranks = u32;

/// A header is verified only when something depends on it, so an invalid one displaces no valid one.
#[derive(Debug, Default)]
pub(super) struct History {
    channels: FxHashMap<ChannelId, ChannelHistory>,
    header_count: usize,
}

#[derive(Debug, Default)]
struct ChannelHistory {
    /// In position order, with at most one per position.
    entries: VecDeque<Entry>,
    updated_at: Instant,
}

#[derive(Debug)]
struct Entry {
    header: SignedHeader,
    /// The witnesses for which it has been queued.
    offered_ranks: Ranks,
    /// The witnesses at which its lanes have failed.
    failed_ranks: u16,
    is_verified: bool,
    /// It has been held with its verified predecessors, back to an anchor.
    has_chain: bool,
}

impl History {
    /// Returns the header at `position`, which may be unverified.
    pub fn get_header(&self, channel: ChannelId, position: Position) -> Option<&SignedHeader> {
        Some(&self.get_entry(channel, position)?.header)
    }

    /// Returns the held copy of `header`, if its signatures are the same too.
    pub fn find_identical(&self, header: &SignedHeader) -> Option<&SignedHeader> {
        self.get_header(header.channel, header.position)
            .filter(|held| is_identical(held, header))
    }

    /// Returns whether a valid held header links to `header`, and so stands for it.
    pub fn has_successor(&mut self, header: &SignedHeader) -> bool {
        let next = self.get_header(header.channel, header.next_position());
        (next
            .filter(|next| next.previous == Some(header.link()))
            .cloned())
        .is_some_and(|next| self.is_valid(&next))
    }

    /// Returns whether `header` has been held with every header that it stands for.
    pub fn has_chain(&self, header: &SignedHeader) -> bool {
        self.get_entry(header.channel, header.position)
            .is_some_and(|entry| entry.has_chain && entry.header == *header)
    }

    /// Returns the valid held header that `reference` names.
    pub fn resolve_reference(&mut self, reference: &HeaderReference) -> Option<SignedHeader> {
        let held = self.get_header(reference.channel, reference.position)?;
        let held = (compute_digest(held) == reference.digest).then(|| held.clone())?;
        self.is_valid(&held).then_some(held)
    }

    pub fn verify_header(&mut self, header: &SignedHeader) -> Result<(), Rejection> {
        match self.channels.get_mut(&header.channel) {
            Some(history) => history.verify_header(header),
            None => header.verify(header.channel),
        }
    }

    pub fn is_valid(&mut self, header: &SignedHeader) -> bool {
        self.verify_header(header).is_ok()
    }

    /// Returns the held header that `header` links to, which may be unverified.
    pub fn get_predecessor(&self, header: &SignedHeader) -> Option<&SignedHeader> {
        let link = header.previous?;
        self.get_header(header.channel, link.position)
            .filter(|held| held.link() == link)
    }

    /// Returns the witnesses for which `header` has been queued.
    pub fn get_offered_ranks(&self, header: &SignedHeader) -> Ranks {
        self.get_entry(header.channel, header.position)
            .filter(|entry| entry.header == *header)
            .map_or(0, |entry| entry.offered_ranks)
    }

    pub fn add_offered_ranks(&mut self, header: &SignedHeader, ranks: Ranks) {
        if let Some(entry) = self.find_entry_mut(header) {
            entry.offered_ranks |= ranks;
        }
    }

    /// Returns the ranks at which the lanes of `header` have failed.
    pub fn get_failed_ranks(&self, header: &SignedHeader) -> Ranks {
        self.get_entry(header.channel, header.position)
            .filter(|entry| entry.header == *header)
            .map_or(0, |entry| entry.failed_ranks.into())
    }

    /// `rank` is at most 15.
    pub fn add_failed_rank(&mut self, header: &SignedHeader, rank: usize) {
        if let Some(entry) = self.find_entry_mut(header) {
            entry.failed_ranks |= 1 << rank;
        }
    }

    fn find_entry_mut(&mut self, header: &SignedHeader) -> Option<&mut Entry> {
        let history = self.channels.get_mut(&header.channel)?;
        let index = history.find_index(header.position).ok()?;
        Some(&mut history.entries[index]).filter(|entry| entry.header == *header)
    }

    /// Holds `header` and returns its valid rivals. Of two headers at one position it keeps the
    /// higher serial, which is revoked last.
    pub fn insert_header(
        &mut self,
        now: Now,
        header: &SignedHeader,
    ) -> Result<Vec<SignedHeader>, Rejection> {
        header.check_fields()?;
        let history = self.channels.entry(header.channel).or_default();
        let old_count = history.entries.len();
        let rivals = history.insert_header(header)?;
        history.updated_at = now.instant;
        self.header_count = self.header_count + history.entries.len() - old_count;
        if self.header_count > MAX_HEADER_COUNT {
            self.evict_headers(now);
        }
        Ok(rivals)
    }

    fn get_entry(&self, channel: ChannelId, position: Position) -> Option<&Entry> {
        let history = self.channels.get(&channel)?;
        history.entries.get(history.find_index(position).ok()?)
    }

    /// Drops half of each channel that has at least half the mean count. That frees a quarter of
    /// the limit or more, and a channel with many parts cannot displace the others.
    fn evict_headers(&mut self, now: Now) {
        let mean_count = self.header_count / self.channels.len();
        self.header_count = 0;
        self.channels.retain(|_, history| {
            if now.instant - history.updated_at >= IDLE_TIMEOUT {
                return false;
            }
            if history.entries.len() * 2 >= mean_count {
                history.drop_half(now);
            }
            self.header_count += history.entries.len();
            !history.entries.is_empty()
        });
    }
}

impl ChannelHistory {
    fn insert_header(&mut self, header: &SignedHeader) -> Result<Vec<SignedHeader>, Rejection> {
        let is_disputed =
            |held: &SignedHeader| held.position == header.position || is_conflict(held, header);
        let sequence = header.position.sequence;
        let mut rivals = Vec::new();
        if self.iter_sequence(sequence).any(is_disputed) {
            header.verify(header.channel)?;
            self.entries.retain(|held| {
                !is_disputed(&held.header) || held.is_verified || is_valid(&held.header)
            });
            let held = self.iter_sequence(sequence);
            rivals.extend(held.filter(|held| is_conflict(held, header)).cloned());
        }
        let mut entry = Entry {
            header: header.clone(),
            offered_ranks: 0,
            failed_ranks: 0,
            is_verified: header.record.is_verified() && is_valid(header),
            has_chain: false,
        };
        let found = self.find_index(header.position);
        let (Ok(index) | Err(index)) = found;
        // One copy of a delegation halves the memory, and is verified once.
        if let Some(held) = self.get_previous(index).map(|held| &held.header.delegation)
            && *held == header.delegation
            && held.signature() == header.delegation.signature()
        {
            entry.header.delegation = held.clone();
        }
        if found.is_err() {
            self.entries.reserve_one();
            self.entries.insert(index, entry);
        } else if self.entries[index].header.serial() < header.serial() {
            self.entries[index] = entry;
        }
        self.mark_chain(index);
        for index in index + 1..self.entries.len() {
            if !self.mark_chain(index) {
                break;
            }
        }
        Ok(rivals)
    }

    /// Sets `has_chain` of the entry at `index` if it holds, and returns whether that is new.
    fn mark_chain(&mut self, index: usize) -> bool {
        let entry = &self.entries[index];
        let is_linked = |previous: &Entry| {
            previous.is_verified
                && (previous.has_chain || is_anchor(&previous.header))
                && entry.header.previous == Some(previous.header.link())
        };
        let is_new = !entry.has_chain
            && entry.is_verified
            && (entry.header.is_broadcast_start()
                || self.get_previous(index).is_some_and(is_linked));
        self.entries[index].has_chain |= is_new;
        is_new
    }

    /// Verifies `header`, without repeating what has been checked for the held ones.
    fn verify_header(&mut self, header: &SignedHeader) -> Result<(), Rejection> {
        let found = self.find_index(header.position);
        let (Ok(index) | Err(index)) = found;
        let is_held = found.is_ok() && is_identical(&self.entries[index].header, header);
        if is_held && self.entries[index].is_verified {
            return Ok(());
        }
        if let Some(previous) = self.get_previous(index).filter(|held| held.is_verified) {
            (header.delegation).copy_verification(&previous.header.delegation);
        }
        header.verify(header.channel)?;
        if is_held {
            self.entries[index].is_verified = true;
        }
        Ok(())
    }

    fn get_previous(&self, index: usize) -> Option<&Entry> {
        self.entries.get(index.checked_sub(1)?)
    }

    /// Almost every header is at or above the last, and needs no search.
    fn find_index(&self, position: Position) -> Result<usize, usize> {
        match self.entries.back().map(|last| last.header.position) {
            Some(last) if last == position => Ok(self.entries.len() - 1),
            Some(last) if last > position => self
                .entries
                .binary_search_by_key(&position, |held| held.header.position),
            _ => Err(self.entries.len()),
        }
    }

    /// Returns the headers of `sequence`, the highest first.
    fn iter_sequence(&self, sequence: u64) -> impl Iterator<Item = &SignedHeader> {
        let end = self.count_before(sequence.saturating_add(1));
        let headers = self.entries.range(..end).rev().map(|entry| &entry.header);
        headers.take_while(move |held| held.position.sequence == sequence)
    }

    fn count_before(&self, sequence: u64) -> usize {
        let (Ok(index) | Err(index)) = self.find_index(Position::new(sequence, 0));
        index
    }

    /// Drops the headers far ahead of the clock first, since a thief can sign any number of those
    /// without a conflict, and then the oldest.
    fn drop_half(&mut self, now: Now) {
        let kept_count = self.entries.len() / 2;
        let due_count = self.count_before(now.unix_ms / 1000 + CLOCK_TOLERANCE_SECONDS);
        self.entries.truncate(due_count.max(kept_count));
        self.entries.drain(..self.entries.len() - kept_count);
        self.entries.shrink_to_fit();
    }
}

fn is_valid(header: &SignedHeader) -> bool {
    header.verify(header.channel).is_ok()
}

/// Unlike `==`, compares the signatures too.
fn is_identical(first: &SignedHeader, second: &SignedHeader) -> bool {
    first == second
        && first.record.signature() == second.record.signature()
        && first.delegation.signature() == second.delegation.signature()
}
