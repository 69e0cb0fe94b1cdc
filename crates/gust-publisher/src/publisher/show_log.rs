//! What a publisher has to state about its broadcasts, and which of it relays have yet to register.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use gust_log::{
    AddedFields, BroadcastId, BroadcastRecord, BroadcastSet, BroadcastState, DirectoryListing,
    Hash, MAX_HOLDER_COUNT, MAX_INDEX_RUN_COUNT, MAX_RECORD_RUN_COUNT, MIN_SAVE_DELAY_SECONDS,
    NetworkId, Progress, RECORD_RENEWAL_INTERVAL, RelayId, SaveDelay, SaveState, SessionKey,
    SignedBroadcastRecord, SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{ConnectionId, Instant, MAX_REGISTERED_RECORD_COUNT};

use super::holder_records::HolderRecords;
use super::output::Output;
use super::spool::Findings;
use crate::journal::cut_unvouched;
use crate::{DiskRequest, JournalEntry, PublisherEvent, SpooledSegment, StoredState};

/// A change waits this long for those that follow it, such as the other homes after the first, or the last receipts after the end.
const COALESCING_DELAY: Duration = Duration::from_secs(1);
/// Shortest time between versions that only state abandoned segments. Relays admit no more.
pub(super) const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// Most broadcasts that await their registration. Older ones are dropped, and stay unregistered or open.
const MAX_ENTRY_COUNT: usize = 64;

/// The broadcasts whose last record is not yet registered, oldest first.
#[derive(Debug)]
pub(super) struct ShowLog {
    key: SessionKey,
    network: NetworkId,
    title: String,
    listing: Option<DirectoryListing>,
    entries: VecDeque<Entry>,
    /// The last versions of the newest broadcasts that have left `entries` as registered, in this run or an earlier one.
    settled: VecDeque<BroadcastRecord>,
    /// The highest key serial of an earlier run.
    recovered_serial: u64,
    /// See [`crate::Journal::find_vouch_end`]. It grows with the recovered segments that this run journals and saves.
    vouch_end: Option<u64>,
    /// The first sequence of an encoder that took over from an earlier run, or this one.
    successor_sequence: Option<u64>,
    /// A segment has been abandoned since [`Self::take_unsettled`].
    has_unstored_loss: bool,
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
    holder_records: HolderRecords,
    /// When the next version is signed, unless a holder needs one earlier.
    due_at: Option<Instant>,
    /// The last version, and when it was signed.
    latest: Option<(SignedBroadcastRecord, Instant)>,
    /// The version that awaits its registration.
    unregistered: Option<SignedBroadcastRecord>,
    /// This run has registered a version.
    is_registered: bool,
    /// An earlier run left it, and relays have yet to say what they hold of it.
    is_recovered: bool,
    /// If it is recovered: that run signed no higher sequence of it, and all lower ones.
    high_water_sequence: u64,
    /// The last version was signed after the last change.
    is_settled: bool,
    /// See [`SaveDelay`].
    save_delay_seconds: u64,
}

impl ShowLog {
    pub fn new(
        key: SessionKey,
        network: NetworkId,
        title: &str,
        listing: Option<DirectoryListing>,
        stored: &StoredState,
        unix_ms: u64,
    ) -> Self {
        let mut contents = stored.state.unsettled_broadcasts.clone();
        contents.retain(|content| content.network == network);
        // The state lacks a broadcast that was withheld from its start, or whose first part a kill followed at once.
        let is_unreleased = |segment: &&SpooledSegment| {
            (stored.journal.find_segment(segment.last.position.sequence)).is_none()
        };
        for broadcast in BTreeSet::from_iter(
            stored
                .segments
                .iter()
                .filter(is_unreleased)
                .map(|segment| segment.broadcast),
        ) {
            if Some(broadcast) >= stored.state.broadcast
                && contents
                    .iter()
                    .all(|content| content.broadcast != broadcast)
            {
                // An earlier run may have settled it as part of a show.
                let mut content = create_record(&key, network, broadcast, stored.state.broadcast);
                let mut records = stored.journal.iter_records();
                if let Some(settled) = records.find(|record| record.broadcast == broadcast) {
                    (content.show, content.previous) = (settled.show, settled.previous);
                    content.title.clone_from(&settled.title);
                }
                contents.push(content);
            }
        }
        let recover_entry = |content: BroadcastRecord| {
            let mut sequences = content.broadcast.compute_sequences(&content.progress);
            let mut high_water_sequence = sequences.end;
            if content.state == BroadcastState::Open
                && stored.state.broadcast <= Some(content.broadcast)
            {
                sequences.end = u64::MAX;
                high_water_sequence = high_water_sequence.max(stored.state.high_water_sequence);
            }
            let spooled = (stored.segments.iter())
                .filter(|segment| segment.broadcast == content.broadcast)
                .map(|segment| segment.last.position.sequence);
            let unreadable = (stored.unreadable_sequences.iter().copied())
                .filter(|sequence| sequences.contains(sequence));
            // A saved segment stays in the spool until it is spread.
            let is_unsaved = |sequence: &u64| {
                let offset = sequence.saturating_sub(content.broadcast.first_sequence);
                content.progress.get_state(offset) != Some(SaveState::Saved)
            };
            Entry {
                high_water_sequence: spooled.clone().fold(high_water_sequence, u64::max),
                awaited: spooled.chain(unreadable).filter(is_unsaved).collect(),
                is_recovered: true,
                ..Entry::new(content, None)
            }
        };
        // This run vouches for an older key's segments, so their broadcasts need its record too.
        let first_unvouched = stored
            .journal
            .get_unvouched()
            .first()
            .map(|segment| segment.last.position);
        let mut countersigned = (stored.journal).list_records(unix_ms, |segment| {
            segment.key_serial < key.delegation.serial
        });
        countersigned.retain(|record| {
            let end_sequence = record.broadcast.compute_sequences(&record.progress).end;
            record.delegation_hash != key.delegation.hash()
                && first_unvouched.is_some_and(|position| position.sequence < end_sequence)
                && contents
                    .iter()
                    .all(|content| content.broadcast != record.broadcast)
        });
        // Readers take a predecessor without a record to have an unknown end. One of a release without records is
        // therefore named only while its video is still to be uploaded.
        let newest_broadcast = stored.state.broadcast.filter(|&id| {
            stored.journal.has_record(id)
                || contents.iter().any(|content| content.broadcast == id)
                || stored
                    .segments
                    .iter()
                    .any(|segment| segment.broadcast == id)
        });
        let entries: VecDeque<_> = (countersigned.into_iter())
            .map(|content| Entry::new(content, Some(Instant::default())))
            .chain(contents.into_iter().map(recover_entry))
            .collect();
        let settled = stored.journal.iter_records().filter(|record| {
            let sequences = record.broadcast.compute_sequences(&record.progress);
            let spooled = (stored.segments.iter()).map(|segment| segment.last.position.sequence);
            (stored.spread_files.iter().map(|file| file.sequence))
                .chain(spooled)
                .any(|sequence| sequences.contains(&sequence))
                && (entries.iter()).all(|entry| entry.content.broadcast != record.broadcast)
        });
        Self {
            settled: settled.cloned().collect(),
            vouch_end: stored.journal.find_vouch_end(&key),
            key,
            network,
            title: title.into(),
            listing,
            entries,
            recovered_serial: stored.state.key_serial,
            has_unstored_loss: false,
            successor_sequence: None,
            show: None,
            newest_broadcast,
        }
    }

    /// Returns whether every version that is due is registered.
    pub fn is_registered(&self, now: Instant) -> bool {
        (self.entries.iter()).all(|entry| entry.unregistered.is_none() && !entry.is_due(now))
    }

    /// Returns whether a version of the record that counts `sequence` is known to be registered.
    pub fn is_sequence_registered(&self, sequence: u64) -> bool {
        let entries = self.entries.iter().filter(|entry| entry.is_registered);
        (entries.map(|entry| &entry.content).chain(&self.settled)).any(|content| {
            (content.broadcast.compute_sequences(&content.progress)).contains(&sequence)
        })
    }

    /// Returns whether `stored` has the broadcasts of [`Self::take_unsettled`] with their states and abandoned segments.
    pub fn is_stored(&self, stored: &[BroadcastRecord]) -> bool {
        let get_key = |content: &BroadcastRecord| (content.broadcast, content.state);
        !self.has_unstored_loss
            && self
                .iter_unsettled()
                .map(get_key)
                .eq(stored.iter().map(get_key))
    }

    /// Returns what the next run needs in order to finish these broadcasts' records.
    pub fn take_unsettled(&mut self) -> Vec<BroadcastRecord> {
        self.has_unstored_loss = false;
        let limit_progress = |content: &BroadcastRecord| BroadcastRecord {
            progress: content.progress.limit_runs(MAX_INDEX_RUN_COUNT),
            ..content.clone()
        };
        self.iter_unsettled().map(limit_progress).collect()
    }

    fn iter_unsettled(&self) -> impl Iterator<Item = &BroadcastRecord> {
        self.entries.iter().map(|entry| &entry.content)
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

    /// See [`HolderRecords::require_record`]. Spare copies of a complete broadcast require none, nor does
    /// one about which this key can sign nothing.
    pub fn require_record(
        &mut self,
        broadcast: BroadcastId,
        connection: ConnectionId,
        relay: RelayId,
    ) -> bool {
        (self.entries.iter_mut())
            .find(|entry| entry.content.broadcast == broadcast && !entry.is_complete())
            .is_none_or(|entry| entry.holder_records.require_record(connection, relay))
    }

    pub fn handle_kept(&mut self, connection: ConnectionId, hash: Hash) {
        for entry in &mut self.entries {
            entry.holder_records.handle_kept(connection, hash);
        }
    }

    /// Records that `sequence` was saved at `unix_ms`. The stated delay doubles, so a long backlog needs few versions.
    pub fn record_save_time(&mut self, now: Instant, sequence: u64, unix_ms: u64) {
        let delay_seconds = (unix_ms / 1000).saturating_sub(sequence);
        for entry in &mut self.entries {
            if entry.awaited.contains(&sequence)
                && delay_seconds > entry.save_delay_seconds.max(MIN_SAVE_DELAY_SECONDS)
            {
                entry.save_delay_seconds = delay_seconds.next_power_of_two();
                let earliest = entry.compute_next_time(UPDATE_INTERVAL);
                entry.schedule_version(earliest.max(now + COALESCING_DELAY));
            }
        }
    }

    /// Records that `sequence` is saved or abandoned.
    pub fn resolve_segment(&mut self, now: Instant, sequence: u64, state: SaveState) {
        for entry in &mut self.entries {
            if entry.awaited.remove(&sequence) {
                entry.raise_state(sequence, state);
                if entry.is_recovered && state == SaveState::Saved {
                    self.vouch_end = self.vouch_end.map(|end| end.max(sequence + 1));
                }
                self.has_unstored_loss |= state == SaveState::Abandoned;
                if entry.is_complete() {
                    entry.schedule_version(now);
                } else if state == SaveState::Abandoned {
                    let earliest = entry.compute_next_time(UPDATE_INTERVAL);
                    entry.schedule_version(earliest.max(now + COALESCING_DELAY));
                }
            }
        }
    }

    /// Ends the show before `successor`, which is another encoder's. Further parts begin a new show.
    pub fn abort_show(&mut self, now: Instant, successor: BroadcastId) {
        let end_sequence = successor.first_sequence;
        (self.entries).retain(|entry| entry.content.broadcast.first_sequence < end_sequence);
        for entry in &mut self.entries {
            entry.awaited.retain(|&sequence| sequence < end_sequence);
            entry.close(now, BroadcastState::Aborted);
        }
        self.successor_sequence.get_or_insert(end_sequence);
        self.show = None;
        self.newest_broadcast = (self.entries.back()).map(|entry| entry.content.broadcast);
    }

    /// Notes that this run signs no more parts and waits for no more receipts.
    pub fn stop_show(&mut self, now: Instant) {
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_recovered) {
            entry.close(now, BroadcastState::Aborted);
            if !entry.is_settled {
                entry.schedule_version(now);
            }
        }
    }

    /// Takes over an earlier run's broadcasts, given the holders' `findings` and the `records` of the relays in reach.
    /// One is closed unless those show that another copy of the state directory has continued it, as after the restoration of a backup.
    pub fn merge_recovered(
        &mut self,
        now: Instant,
        findings: &Findings,
        records: &BroadcastSet,
        floor: u64,
    ) {
        let own_ids =
            (self.entries.iter()).map(|entry| (entry.content.show, entry.content.broadcast));
        let held_ids = records
            .iter_broadcasts(floor)
            .map(|held| (held.record.show, held.id()));
        let known_ids = Vec::from_iter(own_ids.chain(held_ids));
        let has_successor = |content: &BroadcastRecord| {
            (known_ids.iter()).any(|&(show, id)| show == content.show && id > content.broadcast)
        };
        self.entries.retain_mut(|entry| {
            if !std::mem::take(&mut entry.is_recovered) {
                return true;
            }
            let id = entry.content.broadcast;
            (entry.awaited).retain(|sequence| !findings.saved_sequences.contains(sequence));
            if let Some(held) = records
                .merge_broadcast(id, floor)
                .filter(|held| !held.is_revoked)
            {
                if held.sequences().end > entry.high_water_sequence.saturating_add(1)
                    || held.is_final && entry.content.state == BroadcastState::Open
                {
                    return false;
                }
                entry.save_delay_seconds =
                    (entry.save_delay_seconds).max(held.record.get_save_delay_seconds());
                let content = &mut entry.content;
                content.progress = content.progress.merge(&held.progress);
                content.state = content.state.max(held.state);
                content.signed_at_ms = content.signed_at_ms.max(held.record.signed_at_ms);
                content.former_holders.extend(held.holders);
            }
            let listed = findings.progress.get(&id);
            if let Some(progress) = listed {
                if id.compute_sequences(progress).end > entry.high_water_sequence.saturating_add(1)
                {
                    return false;
                }
                entry.content.progress = entry.content.progress.merge(progress);
            }
            // Relays that hold nothing of saved video cannot show where it ends. Of a revoked key they show nothing.
            let is_end_known = listed.is_some()
                || self.recovered_serial < floor
                || (entry.content.progress.iter_runs()).all(|(_, state)| state != SaveState::Saved);
            match entry.content.state {
                _ if has_successor(&entry.content)
                    || findings.unconfirmed_broadcasts.contains(&id) => {}
                BroadcastState::Interrupted => entry.content.state = BroadcastState::Aborted,
                BroadcastState::Open if is_end_known => {
                    let later_starts = (known_ids.iter()).map(|(_, other)| other.first_sequence);
                    entry.count_signed(later_starts.chain(self.successor_sequence));
                    entry.content.state = BroadcastState::Aborted;
                }
                _ => {}
            }
            entry.resolve_missing(findings);
            if let Some(end_sequence) = self.vouch_end {
                // This run journals the segments that it uploads.
                let awaited_end = entry.awaited.last().map_or(0, |sequence| sequence + 1);
                cut_unvouched(&mut entry.content, end_sequence.max(awaited_end));
            }
            entry.schedule_version(now);
            true
        });
    }

    /// Signs the versions that are due, and sends them to the holders that wait for one on a connection that `is_open`.
    /// `homes` receive the segments now. Returns whether a new version does more than name other holders.
    pub fn sign_versions(
        &mut self,
        now: Instant,
        unix_ms: u64,
        homes: &[RelayId],
        is_open: impl Fn(ConnectionId) -> bool,
        output: &mut Output,
    ) -> bool {
        let mut has_urgent = false;
        self.entries.retain_mut(|entry| {
            entry.holder_records.retain_connections(&is_open);
            entry.send_requests(now, output);
            let is_due = entry.is_due(now);
            let has_new_holder = entry.holder_records.iter_unnamed().next().is_some();
            if !is_due && (!has_new_holder || now < entry.compute_next_time(COALESCING_DELAY)) {
                return true;
            }
            has_urgent |= is_due || entry.latest.is_none();
            let fields = match entry.save_delay_seconds {
                0 => AddedFields::default(),
                seconds => AddedFields::default().with_field(&SaveDelay(seconds)),
            };
            let content = entry.create_version(unix_ms, homes, &self.key);
            let record = self.key.sign_with_fields(content, fields);
            // An exported key cannot speak for later sequences than its own, or long after its expiry.
            if VerifiedBroadcastRecord::verify(record.clone(), self.network).is_err() {
                return false;
            }
            entry.is_settled = entry.is_complete() && !entry.is_recovered;
            entry.unregistered = Some(record.clone());
            entry.due_at = Some(now + RECORD_RENEWAL_INTERVAL);
            let journal_entry = JournalEntry::Recorded(Box::new(BroadcastRecord::clone(&record)));
            output.request_disk(DiskRequest::AppendJournal(journal_entry));
            output.emit_event(PublisherEvent::Recorded(record.clone()));
            entry.latest = Some((record, now));
            entry.send_requests(now, output);
            true
        });
        has_urgent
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
            entry.is_registered |=
                (records.iter()).any(|record| record.broadcast == entry.content.broadcast);
            entry
                .unregistered
                .take_if(|record| records.contains(record));
            let is_kept = entry.unregistered.is_some() || !entry.is_settled;
            (self.settled).extend((!is_kept).then(|| entry.content.clone()));
            is_kept
        });
        (self.settled).drain(..self.settled.len().saturating_sub(MAX_ENTRY_COUNT));
    }

    /// Registers every broadcast again, since its registrars may have been colluders.
    pub fn repeat_registrations(&mut self, now: Instant) {
        for content in std::mem::take(&mut self.settled).into_iter().rev() {
            self.entries.push_front(Entry::new(content, None));
        }
        (self.entries).drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_recovered) {
            entry.is_settled = false;
            entry.schedule_version(now);
        }
    }

    fn open_broadcast(&mut self, now: Instant, header: &SignedHeader) {
        if let Some(entry) = self.entries.back_mut() {
            entry.close(now, BroadcastState::Interrupted);
        }
        // A version that follows another show's start tells readers that the uploads go on.
        let uploading = self.entries.iter_mut().filter(|entry| !entry.is_complete());
        for entry in uploading.filter(|_| self.show.is_none()) {
            entry.schedule_version(now + COALESCING_DELAY);
        }
        // The state's mark is about to move, and a further crash may precede the holders' answers.
        for entry in &mut self.entries {
            if entry.is_recovered && entry.content.state == BroadcastState::Open {
                entry.count_signed(self.successor_sequence.into_iter());
            }
        }
        let broadcast = header.broadcast;
        let previous = self.newest_broadcast.replace(broadcast);
        let content = BroadcastRecord {
            show: *self.show.get_or_insert(broadcast),
            title: self.title.clone(),
            listing: self.listing.clone(),
            ..create_record(&self.key, self.network, broadcast, previous)
        };
        self.entries
            .push_back(Entry::new(content, Some(now + COALESCING_DELAY)));
        self.entries
            .drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
    }
}

impl Entry {
    fn new(content: BroadcastRecord, due_at: Option<Instant>) -> Self {
        Self {
            content,
            running_sequence: None,
            awaited: BTreeSet::new(),
            holder_records: HolderRecords::default(),
            due_at,
            latest: None,
            unregistered: None,
            is_registered: false,
            is_recovered: false,
            high_water_sequence: 0,
            is_settled: false,
            save_delay_seconds: 0,
        }
    }

    /// Returns whether this run will learn nothing more about the broadcast.
    fn is_complete(&self) -> bool {
        self.running_sequence.is_none() && self.awaited.is_empty()
    }

    fn schedule_version(&mut self, due_at: Instant) {
        self.due_at = Some(self.due_at.map_or(due_at, |other| other.min(due_at)));
    }

    fn is_due(&self, now: Instant) -> bool {
        self.due_at.is_some_and(|due_at| now >= due_at)
    }

    /// Returns when `interval` has passed since the last version.
    fn compute_next_time(&self, interval: Duration) -> Instant {
        (self.latest.as_ref()).map_or(Instant::default(), |(_, signed_at)| *signed_at + interval)
    }

    fn send_requests(&mut self, now: Instant, output: &mut Output) {
        if let Some((record, _)) = &self.latest {
            self.holder_records.send_requests(now, record, output);
        }
    }

    fn raise_state(&mut self, sequence: u64, state: SaveState) {
        if let Some(offset) = sequence.checked_sub(self.content.broadcast.first_sequence) {
            self.content.progress.raise_state(offset, state);
        }
    }

    /// Counts what an earlier run signed before any of `later_starts`. Its mark was written one segment ahead, and
    /// what it signed from a takeover on was never released.
    fn count_signed(&mut self, later_starts: impl Iterator<Item = u64>) {
        let first_sequence = self.content.broadcast.first_sequence;
        let end_sequence = (later_starts.filter(|&sequence| sequence > first_sequence))
            .fold(self.high_water_sequence, u64::min);
        let last_awaited = self.awaited.last().copied().unwrap_or(0);
        self.raise_state(
            last_awaited.max(end_sequence.saturating_sub(1)),
            SaveState::Pending,
        );
    }

    /// Resolves the pending segments that this run cannot upload. A stated one that too few relays list stays
    /// pending, since it may have left the spool as saved.
    fn resolve_missing(&mut self, findings: &Findings) {
        let first_sequence = self.content.broadcast.first_sequence;
        let pending = (self.content.progress.iter_runs())
            .filter(|(_, state)| *state == SaveState::Pending)
            .flat_map(|(offsets, _)| {
                (first_sequence + offsets.start).max(findings.first_sequence)
                    ..first_sequence + offsets.end
            })
            .filter(|sequence| !self.awaited.contains(sequence));
        for sequence in Vec::from_iter(pending) {
            if findings.saved_sequences.contains(&sequence) {
                self.raise_state(sequence, SaveState::Saved);
            } else if !findings.stated_sequences.contains(&sequence) {
                self.raise_state(sequence, SaveState::Abandoned);
            }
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
        unix_ms: u64,
        homes: &[RelayId],
        key: &SessionKey,
    ) -> BroadcastRecord {
        let content = &mut self.content;
        let last_sequence = content.broadcast.compute_sequences(&content.progress).max();
        let min_time_ms = last_sequence
            .unwrap_or(content.broadcast.first_sequence)
            .saturating_mul(1000);
        content.signed_at_ms = unix_ms
            .max(min_time_ms)
            .max(content.signed_at_ms.saturating_add(1));

        let mut holders = Vec::from_iter(self.holder_records.iter_unnamed());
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
            delegation_hash: key.delegation.hash(),
            delegated_sequence: key.delegation.first_sequence,
            progress: content.progress.limit_runs(MAX_RECORD_RUN_COUNT),
            ..content.clone()
        }
    }
}

/// Returns the first record of a show that starts with `broadcast`.
fn create_record(
    key: &SessionKey,
    network: NetworkId,
    broadcast: BroadcastId,
    previous: Option<BroadcastId>,
) -> BroadcastRecord {
    BroadcastRecord {
        channel: key.delegation.channel,
        delegation_hash: key.delegation.hash(),
        delegated_sequence: key.delegation.first_sequence,
        network,
        broadcast,
        show: broadcast,
        previous: previous.filter(|previous| previous.first_sequence < broadcast.first_sequence),
        signed_at_ms: 0,
        state: BroadcastState::Open,
        progress: Progress::default(),
        holders: Vec::new(),
        former_holders: Vec::new(),
        title: String::new(),
        listing: None,
    }
}
