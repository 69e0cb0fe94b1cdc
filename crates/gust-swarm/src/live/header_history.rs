//! Received headers that are not in their channel's window. They expose a rival while the homes
//! are unreachable, whether or not the relay carries the channel.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, Position, Rejection, SessionRecord, SignedHeader,
    VerifiedHeader, is_conflict,
};
use gust_wire::{
    ConnectionId, Digest, Instant, Now, compute_digest, find_next_checkpoint, is_checkpoint,
};
use rustc_hash::FxHashMap;

use crate::relay::Context;

/// Headers of all channels, about 25 MB.
const MAX_HEADER_COUNT: usize = 32_768;
/// At the limit, a channel that has added no header for this long loses all of them.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Connections that are remembered as a channel's newest witnesses.
const MAX_WITNESS_COUNT: usize = 16;
/// Answers passed on to one of them: from one sender, and in all.
pub(super) const MAX_SENDER_ANSWER_COUNT: usize = 3;
const MAX_ANSWER_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct HeaderHistory {
    channels: FxHashMap<ChannelId, ChannelHistory>,
    header_count: usize,
}

#[derive(Debug, Default)]
struct ChannelHistory {
    /// In position order, with at most one per position.
    entries: VecDeque<Entry>,
    updated_at: Instant,
    /// The connections that showed headers, the newest last.
    witnesses: Vec<Witness>,
}

#[derive(Debug)]
struct Witness {
    connection: ConnectionId,
    /// It is a relay, for which this one is the intermediate.
    is_claimant: bool,
    /// Of the header that it last showed.
    position: Position,
    /// The answers passed on since it last showed a header, each with its sender.
    answers: Vec<(ConnectionId, Digest)>,
}

#[derive(Debug)]
struct Entry {
    /// It may be unverified.
    header: SignedHeader,
    /// It was claimed, or is part of a chain whose checkpoints were.
    is_claimed: bool,
    /// It was listed as unconfirmed.
    is_listed: bool,
}

impl Entry {
    fn new(header: SignedHeader, is_claimed: bool) -> Self {
        Self {
            header,
            is_claimed,
            is_listed: false,
        }
    }
}

impl Context {
    /// Adds `header` to the history, and submits the proof of any conflict. It is verified only if
    /// it disputes a held header, so an invalid one displaces no valid one.
    pub(super) fn record_header(&mut self, header: &SignedHeader) -> Result<(), Rejection> {
        if self.header_history.contains(header) {
            return Ok(());
        }
        header.check_fields()?;
        let is_disputed =
            |held: &SignedHeader| held.position == header.position || is_conflict(held, header);
        if self.header_history.iter_sequence(header).any(is_disputed) {
            header.verify(header.channel)?;
            self.compare_with_history(header);
        }
        self.header_history
            .insert_header(self.now, header.clone(), false);
        Ok(())
    }

    /// Submits a proof for each valid rival of `header`, and removes the invalid ones.
    pub(super) fn compare_with_history(&mut self, header: &SignedHeader) {
        let held = self.header_history.iter_sequence(header);
        let rivals = held.filter(|held| is_conflict(held, header));
        for rival in rivals.cloned().collect::<Vec<_>>() {
            if rival.verify(rival.channel).is_ok() {
                self.submit_rivals(rival, header.clone());
            } else {
                self.header_history.remove_header(&rival);
            }
        }
    }
}

impl HeaderHistory {
    /// Adds headers that leave a window.
    pub(super) fn insert_headers(
        &mut self,
        now: Now,
        headers: impl Iterator<Item = VerifiedHeader>,
    ) {
        for header in headers {
            self.insert_header(now, header.to_signed(), true);
        }
    }

    /// Returns whether `header` is held with the same signatures.
    pub(super) fn contains(&self, header: &SignedHeader) -> bool {
        self.find_entry(header).is_some()
    }

    pub(super) fn is_claimed(&self, header: &SignedHeader) -> bool {
        self.find_entry(header)
            .is_some_and(|entry| entry.is_claimed)
    }

    pub(super) fn set_claimed(&mut self, header: &SignedHeader, is_claimed: bool) {
        if let Some(history) = self.channels.get_mut(&header.channel)
            && let Some(index) = history.find_identical(header)
        {
            history.entries[index].is_claimed = is_claimed;
        }
    }

    /// Remembers a viewer or claimant that showed `header`, if its channel has a history.
    pub fn add_witness(
        &mut self,
        header: &SignedHeader,
        connection: ConnectionId,
        is_claimant: bool,
    ) {
        if let Some(ChannelHistory { witnesses, .. }) = self.channels.get_mut(&header.channel) {
            witnesses.retain(|known| known.connection != connection);
            if witnesses.len() == MAX_WITNESS_COUNT {
                witnesses.remove(0);
            }
            witnesses.push(Witness {
                connection,
                is_claimant,
                position: header.position,
                answers: Vec::new(),
            });
        }
    }

    /// Returns the witnesses to which `header`, an answer from `sender`, is passed on.
    pub(super) fn admit_answer(
        &mut self,
        sender: ConnectionId,
        header: &SignedHeader,
        includes_claimants: bool,
    ) -> Vec<ConnectionId> {
        let Some(history) = self.channels.get_mut(&header.channel) else {
            return Vec::new();
        };
        let (digest, mut recipients) = (compute_digest(header), Vec::new());
        for Witness {
            connection,
            is_claimant,
            position,
            answers,
        } in &mut history.witnesses
        {
            let sender_count = answers.iter().filter(|answer| answer.0 == sender).count();
            if header.position < *position
                && (includes_claimants || !*is_claimant)
                && sender_count < MAX_SENDER_ANSWER_COUNT
                && answers.len() < MAX_ANSWER_COUNT
                && answers.iter().all(|answer| answer.1 != digest)
            {
                answers.push((sender, digest));
                recipients.push(*connection);
            }
        }
        recipients
    }

    /// Returns the held headers of `channel` from `first` on. They may be unverified.
    pub(super) fn iter_from(
        &self,
        channel: ChannelId,
        first: Position,
    ) -> impl Iterator<Item = &SignedHeader> {
        let entries = self.channels.get(&channel).map(|history| {
            let (Ok(index) | Err(index)) = history.find_index(first);
            history.entries.range(index..)
        });
        entries.into_iter().flatten().map(|entry| &entry.header)
    }

    /// Marks `header` as listed. Returns the last held header between it and the preceding checkpoint,
    /// unless `header` links to that or it was listed before. The result may be unverified.
    pub(super) fn take_unlinked_end(&mut self, header: &SignedHeader) -> Option<SignedHeader> {
        let history = self.channels.get_mut(&header.channel)?;
        let result = history.find_index(header.position);
        if let Ok(index) = result {
            history.entries[index].is_listed = true;
        }
        let (Ok(index) | Err(index)) = result;
        let Entry {
            header: end,
            is_listed,
            ..
        } = &mut history.entries[index.checked_sub(1)?];
        let is_unlinked = header.position <= find_next_checkpoint(end)
            && !is_checkpoint(end)
            && header.previous != Some(end.link());
        (is_unlinked && !std::mem::replace(is_listed, true)).then(|| end.clone())
    }

    fn find_entry(&self, header: &SignedHeader) -> Option<&Entry> {
        let history = self.channels.get(&header.channel)?;
        history.entries.get(history.find_identical(header)?)
    }

    /// Replaces a header at the same position, unless that is valid and has a higher serial: a
    /// revoked key must not displace its successor's headers.
    fn insert_header(&mut self, now: Now, header: SignedHeader, is_claimed: bool) {
        let history = self.channels.entry(header.channel).or_default();
        history.updated_at = now.instant;
        match history.find_index(header.position) {
            Ok(index) => {
                let held = &history.entries[index].header;
                if held.serial() <= header.serial() || held.verify(held.channel).is_err() {
                    history.entries[index] = Entry::new(header, is_claimed);
                }
            }
            Err(index) => {
                history
                    .entries
                    .insert(index, Entry::new(header, is_claimed));
                self.header_count += 1;
            }
        }
        if self.header_count > MAX_HEADER_COUNT {
            self.evict_headers(now);
        }
    }

    fn remove_header(&mut self, header: &SignedHeader) {
        if let Some(history) = self.channels.get_mut(&header.channel)
            && let Some(index) = history.find_identical(header)
        {
            history.entries.remove(index);
            self.header_count -= 1;
            if history.entries.is_empty() {
                self.channels.remove(&header.channel);
            }
        }
    }

    /// Returns the held headers with the channel and sequence of `header`.
    fn iter_sequence(&self, header: &SignedHeader) -> impl Iterator<Item = &SignedHeader> {
        let sequence = header.position.sequence;
        let history = self.channels.get(&header.channel).into_iter();
        history
            .flat_map(move |history| history.entries.range(history.count_before(sequence)..))
            .map(|entry| &entry.header)
            .take_while(move |held| held.position.sequence == sequence)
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
    /// Almost every header is above the last, and needs no search.
    fn find_index(&self, position: Position) -> Result<usize, usize> {
        match self.entries.back() {
            Some(last) if last.header.position >= position => self
                .entries
                .binary_search_by_key(&position, |held| held.header.position),
            _ => Err(self.entries.len()),
        }
    }

    fn find_identical(&self, header: &SignedHeader) -> Option<usize> {
        let index = self.find_index(header.position).ok()?;
        is_identical(&self.entries[index].header, header).then_some(index)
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

/// Unlike `==`, compares the signatures too.
fn is_identical(first: &SignedHeader, second: &SignedHeader) -> bool {
    first == second
        && first.record.signature() == second.record.signature()
        && first.delegation.signature() == second.delegation.signature()
}
