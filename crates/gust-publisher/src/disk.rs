//! What a publisher stores, and an in-memory store for simulations and tests.
//!
//! Signing never waits for the disk: the clock rules alone keep positions unique, and the stored
//! state is a second safeguard. No private key is stored.

use std::collections::BTreeMap;

use gust_log::{BroadcastId, BroadcastRecord, Link, Part, RelayId, SaveState};
use gust_wire::Contact;
use serde::{Deserialize, Serialize};

use crate::{Journal, JournalEntry};

/// Spool bytes charged for a part's header and delegation.
const PART_OVERHEAD_BYTES: usize = 600;

/// What a publisher remembers between runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherState {
    /// No higher sequence was signed. During a broadcast it is written one segment ahead.
    pub high_water_sequence: u64,
    /// The highest sequence whose last part was signed.
    #[serde(default)]
    pub completed_sequence: u64,
    /// The highest key serial that was used.
    pub key_serial: u64,
    /// The newest broadcast.
    pub broadcast: Option<BroadcastId>,
    /// The start of the storage order. A restart contacts it too, in case the bootstrap relays are
    /// out of reach.
    #[serde(default)]
    pub relays: Vec<Contact>,
    /// The Unix time, rounded down, at which this publisher last knew of another encoder, unless it has forgotten that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paired_at_seconds: Option<u64>,
    /// What is known of the broadcasts whose last record is not yet registered. The next run finishes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsettled_broadcasts: Vec<BroadcastRecord>,
    /// The relays on which another copy of this state may have continued those broadcasts. See [`Self::mark_copied`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub possible_holders: Vec<RelayId>,
}

/// Describes the file of a spread segment, which is kept beside the spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpreadFile {
    /// The segment.
    pub sequence: u64,
    /// A Unix time by which it was saved.
    pub saved_at_seconds: u64,
    /// The spool bytes that its parts are charged.
    pub byte_count: u64,
}

/// Describes one segment in the spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpooledSegment {
    pub(crate) broadcast: BroadcastId,
    pub(crate) last: Link,
    pub(crate) has_last_part: bool,
    pub(crate) key_serial: u64,
    pub(crate) byte_count: u64,
}

/// The content of a publisher's disk at its start. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// The last state written.
    pub state: PublisherState,
    /// The spool.
    pub segments: Vec<SpooledSegment>,
    /// The segments of the spool of which no part could be read.
    pub unreadable_sequences: Vec<u64>,
    /// Those of them whose read failed, which says nothing about the file.
    pub failed_sequences: Vec<u64>,
    /// The record of signed segments.
    pub journal: Journal,
    /// The files of [`DiskRequest::KeepSpread`].
    pub spread_files: Vec<SpreadFile>,
    /// Up to this sequence, a release that kept no such files may have published. Their absence shows no removal.
    pub last_unkept_sequence: u64,
}

/// An output of [`crate::Publisher::poll_disk_request`]. Appends and reads are executed in order,
/// and never wait for a request that needs fsync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskRequest {
    /// Replaces the state durably.
    WriteState(PublisherState),
    /// Appends a part to its segment. It need not survive power loss before `SyncSegment`.
    AppendPart(Part),
    /// Makes the segment with this sequence durable, because it is not spread in time.
    SyncSegment(u64),
    /// Reads the segment with this sequence. Answered by a [`DiskResponse`].
    ReadSegment(u64),
    /// Deletes the segment with this sequence.
    RemoveSegment(u64),
    /// Moves the segments with these ascending sequences from the spool to a durable recording.
    SetAside(Vec<u64>),
    /// Appends to the record of signed segments. It need not survive power loss.
    AppendJournal(JournalEntry),
    /// Keeps a segment's file beyond the `RemoveSegment` that follows. It need not survive power loss.
    KeepSpread(SpreadFile),
    /// Reads such a file. Answered by a [`DiskResponse`].
    ReadSpread(SpreadFile),
    /// Deletes such a file.
    RemoveSpread(SpreadFile),
}

/// The answer to [`DiskRequest::ReadSegment`] or [`DiskRequest::ReadSpread`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskResponse {
    /// The segment.
    pub sequence: u64,
    /// Its readable parts, in order from part 0.
    pub parts: Vec<Part>,
    /// The read failed, so `parts` is empty and says nothing about the file.
    pub has_failed: bool,
}

/// A publisher's disk, held in memory. It shares payloads instead of copying them.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    state: PublisherState,
    segments: BTreeMap<u64, Vec<Part>>,
    journal: Journal,
    set_aside: Vec<Part>,
    spread_files: BTreeMap<u64, (SpreadFile, Vec<Part>)>,
}

impl PublisherState {
    /// Notes that this state may be older than its run's last, as a restored backup is. The original may have saved further
    /// video on any relay of the storage order, without a record that names it.
    pub fn mark_copied(&mut self) {
        if self.possible_holders.is_empty() {
            self.possible_holders = self.list_relay_ids();
        }
    }

    pub(crate) fn list_relay_ids(&self) -> Vec<RelayId> {
        self.relays.iter().filter_map(|relay| relay.id).collect()
    }

    /// Returns whether a publisher can have written these sequences. Version 0.4.0 has no
    /// `completed_sequence`.
    pub fn is_consistent(&self) -> bool {
        let first_sequence = self
            .broadcast
            .map_or(0, |broadcast| broadcast.first_sequence);
        let sequence = self.completed_sequence.max(first_sequence);
        self.completed_sequence == 0
            || (sequence..=sequence.saturating_add(2)).contains(&self.high_water_sequence)
    }
}

impl StoredState {
    /// Returns a Unix time in milliseconds by which an earlier run had saved `segment`, if a record says that it did.
    pub(crate) fn find_save_time(&self, segment: &SpooledSegment) -> Option<u64> {
        let offset =
            (segment.last.position.sequence).checked_sub(segment.broadcast.first_sequence)?;
        let is_saved = |record: &&BroadcastRecord| {
            record.broadcast == segment.broadcast
                && record.progress.get_state(offset) == Some(SaveState::Saved)
        };
        let signed = self.journal.find_record(segment.broadcast).filter(is_saved);
        // The state's progress is newer than its record's time.
        let unsettled = self.state.unsettled_broadcasts.iter().find(is_saved);
        (signed.map(|record| record.signed_at_ms)).or(unsettled.map(|_| u64::MAX))
    }
}

impl SpooledSegment {
    /// Describes the segment that consists of `parts`, or returns `None` if there are none.
    pub fn from_parts(parts: &[Part]) -> Option<Self> {
        Some(Self {
            byte_count: parts.iter().map(measure_part).sum(),
            ..Self::from_part(parts.last()?)
        })
    }

    /// Returns the position of the last part in its file.
    pub fn last_position(&self) -> gust_log::Position {
        self.last.position
    }

    pub(crate) fn from_part(part: &Part) -> Self {
        Self {
            broadcast: part.header.broadcast,
            last: part.header.link(),
            has_last_part: part.header.flags.is_last,
            key_serial: part.header.serial(),
            byte_count: measure_part(part),
        }
    }
}

impl MemoryDisk {
    /// Executes one request.
    pub fn execute_request(&mut self, request: DiskRequest) -> Option<DiskResponse> {
        match request {
            DiskRequest::WriteState(state) => self.state = state,
            DiskRequest::AppendPart(part) => {
                let sequence = part.header.position.sequence;
                self.segments.entry(sequence).or_default().push(part);
            }
            DiskRequest::SyncSegment(_) => {}
            DiskRequest::ReadSegment(sequence) => {
                let parts = self.segments.get(&sequence).cloned().unwrap_or_default();
                return Some(DiskResponse {
                    sequence,
                    parts,
                    has_failed: false,
                });
            }
            DiskRequest::RemoveSegment(sequence) => drop(self.segments.remove(&sequence)),
            DiskRequest::SetAside(sequences) => {
                let segments = sequences
                    .iter()
                    .filter_map(|sequence| self.segments.remove(sequence));
                self.set_aside.extend(segments.flatten());
            }
            DiskRequest::AppendJournal(entry) => {
                self.journal.apply_entry(entry);
                let oldest_spooled = self.segments.keys().next().copied();
                self.journal
                    .remove_vouched(oldest_spooled.unwrap_or(u64::MAX));
            }
            DiskRequest::KeepSpread(file) => {
                let parts = self.segments.get(&file.sequence)?.clone();
                self.spread_files.insert(file.sequence, (file, parts));
            }
            DiskRequest::ReadSpread(SpreadFile { sequence, .. }) => {
                let parts = self.spread_files.get(&sequence).map(|(_, parts)| parts);
                return Some(DiskResponse {
                    sequence,
                    parts: parts.cloned().unwrap_or_default(),
                    has_failed: false,
                });
            }
            DiskRequest::RemoveSpread(file) => drop(self.spread_files.remove(&file.sequence)),
        }
        None
    }

    /// Removes every journal entry.
    pub fn clear_journal(&mut self) {
        self.journal = Journal::default();
    }

    /// Returns the parts of every [`DiskRequest::SetAside`].
    pub fn get_set_aside(&self) -> &[Part] {
        &self.set_aside
    }

    /// Returns what a restarted publisher finds.
    pub fn load_state(&self) -> StoredState {
        let segments = self.segments.values();
        StoredState {
            state: self.state.clone(),
            journal: self.journal.clone(),
            unreadable_sequences: Vec::new(),
            failed_sequences: Vec::new(),
            last_unkept_sequence: 0,
            spread_files: self.spread_files.values().map(|(file, _)| *file).collect(),
            segments: segments
                .filter_map(|parts| SpooledSegment::from_parts(parts))
                .collect(),
        }
    }
}

/// Returns an upper bound on the encoded size of `part`.
pub(crate) fn measure_part(part: &Part) -> u64 {
    let init_length = part.init.as_ref().map_or(0, |init| init.len());
    (PART_OVERHEAD_BYTES + init_length + part.payload.len()) as u64
}
