//! What a publisher has to state about its broadcasts, and which of it relays have yet to register.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use gust_log::{
    BroadcastId, BroadcastRecord, BroadcastSet, BroadcastState, MAX_HOLDER_COUNT,
    MAX_INDEX_RUN_COUNT, MAX_RECORD_RUN_COUNT, NetworkId, Progress, RECORD_RENEWAL_INTERVAL,
    RelayId, SaveState, SessionKey, SignedBroadcastRecord, SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{Instant, MAX_REGISTERED_RECORD_COUNT};

use crate::StoredState;

/// A change waits this long for those that follow it, such as the other homes after the first, or the last receipts after the end.
const COALESCING_DELAY: Duration = Duration::from_secs(1);
/// Shortest time between versions that only name other holders. Relays admit no more.
const HOLDER_CHANGE_INTERVAL: Duration = Duration::from_secs(10);
/// Most broadcasts that await their registration. Older ones are dropped, and stay unregistered or open.
const MAX_ENTRY_COUNT: usize = 64;

/// The broadcasts whose last record is not yet registered, oldest first.
#[derive(Debug)]
pub(super) struct ShowLog {
    key: SessionKey,
    network: NetworkId,
    title: String,
    entries: VecDeque<Entry>,
    /// The broadcasts that an earlier run left, until relays have said what they hold of them.
    recovered: Vec<Entry>,
    /// The broadcast of the last part that an earlier run signed.
    recovered_broadcast: Option<BroadcastId>,
    /// No earlier run of this state directory has signed a higher sequence.
    recovered_high_water: u64,
    /// The newest sequence that the homes or the spool showed at this run's start.
    inherited_sequence: Option<u64>,
    show: Option<BroadcastId>,
    newest_broadcast: Option<BroadcastId>,
}

#[derive(Debug)]
struct Entry {
    /// The current facts, with the time and the holders of the last version.
    content: BroadcastRecord,
    /// The highest sequence that has a part. `None` unless this run can still add parts.
    running_sequence: Option<u64>,
    /// The segments that this run will save or abandon.
    awaited: BTreeSet<u64>,
    /// The relays that gave a receipt since the last version, and are not among its holders.
    new_holders: Vec<RelayId>,
    /// When the next version is signed.
    due_at: Instant,
    /// When the last version was signed.
    signed_at: Instant,
    /// The last version, until it is registered.
    unregistered: Option<SignedBroadcastRecord>,
    /// The last version was signed after the last change.
    is_settled: bool,
}

impl ShowLog {
    pub fn new(key: SessionKey, network: NetworkId, title: &str, stored: &StoredState) -> Self {
        let spooled = stored
            .segments
            .iter()
            .map(|segment| segment.last.position.sequence);
        let spooled: BTreeSet<u64> = spooled
            .chain(stored.unreadable_sequences.iter().copied())
            .collect();
        let mut contents = stored.state.unsettled_broadcasts.clone();
        contents.retain(|content| content.network == network);
        let recover_entry = |content: BroadcastRecord| {
            let mut sequences = content.broadcast.compute_sequences(&content.progress);
            if content.state == BroadcastState::Open
                && stored.state.broadcast == Some(content.broadcast)
            {
                sequences.end = sequences
                    .end
                    .max(stored.state.high_water_sequence.saturating_add(1));
            }
            Entry {
                awaited: spooled.range(sequences).copied().collect(),
                ..Entry::new(content, Instant::default())
            }
        };
        Self {
            key,
            network,
            title: title.into(),
            entries: VecDeque::new(),
            recovered: contents.into_iter().map(recover_entry).collect(),
            recovered_broadcast: stored.state.broadcast,
            recovered_high_water: stored.state.high_water_sequence,
            inherited_sequence: None,
            show: None,
            newest_broadcast: stored.state.broadcast,
        }
    }

    /// Returns whether an earlier run's broadcasts wait for [`Self::merge_recovered`].
    pub fn has_recovered(&self) -> bool {
        !self.recovered.is_empty()
    }

    /// Returns whether every version that is due is registered.
    pub fn is_registered(&self, now: Instant) -> bool {
        (self.entries.iter()).all(|entry| entry.unregistered.is_none() && now < entry.due_at)
    }

    /// Returns whether `stored` has the broadcasts of [`Self::list_unsettled`] with their states, whatever their progress.
    pub fn is_stored(&self, stored: &[BroadcastRecord]) -> bool {
        let get_key = |content: &BroadcastRecord| (content.broadcast, content.state);
        self.iter_unsettled()
            .map(get_key)
            .eq(stored.iter().map(get_key))
    }

    /// Returns what the next run needs in order to finish these broadcasts' records.
    pub fn list_unsettled(&self) -> Vec<BroadcastRecord> {
        let limit_progress = |content: &BroadcastRecord| BroadcastRecord {
            progress: content.progress.limit_runs(MAX_INDEX_RUN_COUNT),
            ..content.clone()
        };
        self.iter_unsettled().map(limit_progress).collect()
    }

    fn iter_unsettled(&self) -> impl Iterator<Item = &BroadcastRecord> {
        let dropped_count =
            (self.recovered.len() + self.entries.len()).saturating_sub(MAX_ENTRY_COUNT);
        (self
            .recovered
            .iter()
            .chain(&self.entries)
            .skip(dropped_count))
        .map(|entry| &entry.content)
    }

    pub fn add_part(&mut self, now: Instant, header: &SignedHeader) {
        if header.is_broadcast_start() {
            self.open_broadcast(now, header);
        }
        let Some(entry) = self.entries.back_mut() else {
            return;
        };
        let sequence = header.position.sequence;
        entry.running_sequence = Some(sequence);
        entry.awaited.insert(sequence);
        if header.flags.is_last {
            entry.raise_state(sequence, SaveState::Pending);
        }
        if header.flags.is_end {
            entry.close(now, BroadcastState::Ended);
        }
    }

    pub fn add_receipt(&mut self, now: Instant, sequence: u64, relay: RelayId) {
        let mut entries = self.recovered.iter_mut().chain(&mut self.entries);
        if let Some(entry) = entries.find(|entry| entry.awaited.contains(&sequence))
            && !entry.content.holders.contains(&relay)
            && !entry.new_holders.contains(&relay)
        {
            entry.new_holders.push(relay);
            entry.schedule_version(
                (now + COALESCING_DELAY).max(entry.signed_at + HOLDER_CHANGE_INTERVAL),
            );
        }
    }

    /// Records that `sequence` is saved or abandoned.
    pub fn resolve_segment(&mut self, now: Instant, sequence: u64, state: SaveState) {
        for entry in self.recovered.iter_mut().chain(&mut self.entries) {
            if entry.awaited.remove(&sequence) {
                entry.raise_state(sequence, state);
                if entry.is_complete() {
                    entry.schedule_version(now);
                }
            }
        }
    }

    /// Notes that this run signs no more parts and waits for no more receipts. Returns whether that needs a new version.
    pub fn stop_show(&mut self, now: Instant) -> bool {
        for entry in &mut self.entries {
            entry.close(now, BroadcastState::Aborted);
            if !entry.is_settled {
                entry.schedule_version(now);
            }
        }
        self.entries.iter().any(|entry| !entry.is_settled)
    }

    /// Takes over an earlier run's broadcasts, given a read quorum's `records`. One is closed unless they or the homes
    /// show that another copy of the state directory has continued it, as after the restoration of a backup.
    pub fn merge_recovered(&mut self, now: Instant, records: &BroadcastSet, floor: u64) {
        let mut recovered = std::mem::take(&mut self.recovered);
        let own_ids = recovered
            .iter()
            .map(|entry| (entry.content.show, entry.content.broadcast));
        let held_ids = records
            .iter_broadcasts(floor)
            .map(|held| (held.record.show, held.id()));
        let known_ids = Vec::from_iter(own_ids.chain(held_ids));
        let has_successor = |content: &BroadcastRecord| {
            (known_ids.iter()).any(|&(show, id)| show == content.show && id > content.broadcast)
        };
        recovered.retain_mut(|entry| {
            let id = entry.content.broadcast;
            if let Some(held) = records
                .merge_broadcast(id, floor)
                .filter(|held| !held.is_revoked)
            {
                if held.sequences().end > self.recovered_high_water.saturating_add(1)
                    || held.is_final
                {
                    return false;
                }
                let content = &mut entry.content;
                content.progress = content.progress.merge(&held.progress);
                content.state = content.state.max(held.state);
                content.signed_at_ms = content.signed_at_ms.max(held.record.signed_at_ms);
                content.former_holders.extend(held.holders);
            }
            let known_sequences = id.first_sequence..=self.recovered_high_water;
            // The mark says nothing about a broadcast that an earlier restart left open.
            let head = (self.inherited_sequence).filter(|sequence| {
                known_sequences.contains(sequence) && self.recovered_broadcast == Some(id)
            });
            match (entry.content.state, head) {
                _ if has_successor(&entry.content) => {}
                (BroadcastState::Interrupted, _) => entry.content.state = BroadcastState::Aborted,
                (BroadcastState::Open, Some(head)) => {
                    // The mark is written one segment ahead.
                    entry.raise_state(
                        head.max(self.recovered_high_water.saturating_sub(1)),
                        SaveState::Pending,
                    );
                    entry.content.state = BroadcastState::Aborted;
                }
                _ => {}
            }
            entry.due_at = now;
            true
        });
        for entry in recovered.into_iter().rev() {
            self.entries.push_front(entry);
        }
    }

    /// Signs the versions that are due, and returns whether there were any. `homes` receive the segments now.
    pub fn sign_versions(&mut self, now: Instant, unix_ms: u64, homes: &[RelayId]) -> bool {
        let mut has_signed = false;
        self.entries.retain_mut(|entry| {
            if now < entry.due_at {
                return true;
            }
            has_signed = true;
            let record = self
                .key
                .sign_record(entry.create_version(now, unix_ms, homes, &self.key));
            // An exported key cannot speak for later sequences than its own, or long after its expiry.
            entry.unregistered = VerifiedBroadcastRecord::verify(record, self.network)
                .ok()
                .map(|record| record.to_signed());
            entry.unregistered.is_some()
        });
        has_signed
    }

    /// Returns the newest versions that await their registration.
    pub fn list_unregistered(&self) -> Vec<SignedBroadcastRecord> {
        let records = self
            .entries
            .iter()
            .rev()
            .filter_map(|entry| entry.unregistered.clone());
        records.take(MAX_REGISTERED_RECORD_COUNT).collect()
    }

    pub fn mark_registered(&mut self, records: &[SignedBroadcastRecord]) {
        self.entries.retain_mut(|entry| {
            entry
                .unregistered
                .take_if(|record| records.contains(record));
            entry.unregistered.is_some() || !entry.is_settled
        });
    }

    fn open_broadcast(&mut self, now: Instant, header: &SignedHeader) {
        if let Some(entry) = self.entries.back_mut() {
            entry.close(now, BroadcastState::Interrupted);
        }
        if self.show.is_none() {
            self.inherited_sequence = header.previous.map(|link| link.position.sequence);
        }
        let broadcast = header.broadcast;
        let previous = self.newest_broadcast.replace(broadcast);
        let content = BroadcastRecord {
            channel: header.channel,
            delegation_hash: self.key.delegation.hash(),
            delegated_sequence: self.key.delegation.first_sequence,
            network: self.network,
            broadcast,
            show: *self.show.get_or_insert(broadcast),
            previous: previous
                .filter(|previous| previous.first_sequence < broadcast.first_sequence),
            signed_at_ms: 0,
            state: BroadcastState::Open,
            progress: Progress::default(),
            holders: Vec::new(),
            former_holders: Vec::new(),
            title: self.title.clone(),
        };
        self.entries
            .push_back(Entry::new(content, now + COALESCING_DELAY));
        self.entries
            .drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
    }
}

impl Entry {
    fn new(content: BroadcastRecord, due_at: Instant) -> Self {
        Self {
            content,
            running_sequence: None,
            awaited: BTreeSet::new(),
            new_holders: Vec::new(),
            due_at,
            signed_at: Instant::default(),
            unregistered: None,
            is_settled: false,
        }
    }

    /// Returns whether this run will learn nothing more about the broadcast.
    fn is_complete(&self) -> bool {
        self.running_sequence.is_none() && self.awaited.is_empty()
    }

    fn schedule_version(&mut self, due_at: Instant) {
        self.due_at = self.due_at.min(due_at);
    }

    fn raise_state(&mut self, sequence: u64, state: SaveState) {
        if let Some(offset) = sequence.checked_sub(self.content.broadcast.first_sequence) {
            self.content.progress.raise_state(offset, state);
        }
    }

    /// Closes the broadcast if it is running. A segment without a last part ends where it is.
    fn close(&mut self, now: Instant, state: BroadcastState) {
        if let Some(sequence) = self.running_sequence.take() {
            self.raise_state(sequence, SaveState::Pending);
            self.content.state = state;
            self.schedule_version(now + COALESCING_DELAY);
        }
    }

    fn create_version(
        &mut self,
        now: Instant,
        unix_ms: u64,
        homes: &[RelayId],
        key: &SessionKey,
    ) -> BroadcastRecord {
        (self.signed_at, self.due_at) = (now, now + RECORD_RENEWAL_INTERVAL);
        self.is_settled = self.is_complete();
        let content = &mut self.content;
        let last_sequence = content.broadcast.compute_sequences(&content.progress).max();
        let min_time_ms = last_sequence
            .unwrap_or(content.broadcast.first_sequence)
            .saturating_mul(1000);
        content.signed_at_ms = unix_ms
            .max(min_time_ms)
            .max(content.signed_at_ms.saturating_add(1));
        (content.delegation_hash, content.delegated_sequence) =
            (key.delegation.hash(), key.delegation.first_sequence);

        let mut holders = std::mem::take(&mut self.new_holders);
        // A broadcast that has ended keeps the holders that it had.
        let current = if self.running_sequence.is_some() || content.holders.is_empty() {
            homes
        } else {
            &content.holders
        };
        holders.extend(current);
        let mut named = BTreeSet::new();
        let mut is_new = |relay: &RelayId| named.len() < MAX_HOLDER_COUNT && named.insert(*relay);
        holders.retain(&mut is_new);
        let earlier = content.holders.iter().chain(&content.former_holders);
        content.former_holders = earlier.copied().filter(is_new).collect();
        content.holders = holders;
        BroadcastRecord {
            progress: content.progress.limit_runs(MAX_RECORD_RUN_COUNT),
            ..content.clone()
        }
    }
}
