//! Compares the segments of a recording with the records and indexes in it.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use gust_log::{
    BroadcastId, BroadcastSet, BroadcastState, IDENTITY_SERIAL, Progress, SaveState, SignedHeader,
    Statement, VerifiedBroadcastRecord,
};

/// What a recording holds of each broadcast, and what the streamer states in it.
#[derive(Clone, Debug, Default)]
pub struct RecordedProgress {
    records: Vec<VerifiedBroadcastRecord>,
    /// By broadcast and signer's serial.
    stated: BTreeMap<(BroadcastId, u64), Progress>,
    held: BTreeMap<BroadcastId, HeldBroadcast>,
}

#[derive(Clone, Debug, Default)]
struct HeldBroadcast {
    runs: Vec<Range<u64>>,
    has_end_marker: bool,
    /// The lowest serial whose statements about it count.
    min_serial: u64,
}

/// Why a recording is not the whole of a show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShowError {
    /// The records are incomplete, open or signed by a lesser key than the video.
    #[error("its records do not close the show")]
    NotClosed,
    /// The first sequence that is absent or cut short.
    #[error("the streamer's closed record counts sequence {0}, which it lacks")]
    MissingSegment(u64),
}

impl RecordedProgress {
    /// Adds the next part's header.
    pub fn add_header(&mut self, header: &SignedHeader) {
        let (held, sequence) = (
            self.held.entry(header.broadcast).or_default(),
            header.position.sequence,
        );
        match held.runs.last_mut() {
            Some(run) if run.end >= sequence => run.end = sequence + 1,
            _ => held.runs.push(sequence..sequence + 1),
        }
        held.has_end_marker = header.flags.is_end;
        held.min_serial = held.min_serial.max(get_min_serial(header));
    }

    /// Adds a verified statement. Only an index has progress.
    pub fn add_statement(&mut self, statement: &Statement) {
        if let Statement::Index(index) = statement {
            self.merge_progress(index.broadcast, index.serial(), &index.progress);
        }
    }

    /// Adds a record.
    pub fn add_record(&mut self, record: VerifiedBroadcastRecord) {
        self.merge_progress(record.broadcast, record.serial(), &record.progress);
        self.records.push(record);
    }

    /// Returns the lowest state of `sequences`, which precede `next` in its broadcast. Returns `None` if one is stated
    /// as saved or is not counted, so that the recording may not omit them.
    pub fn find_omitted_state(
        &self,
        sequences: RangeInclusive<u64>,
        next: &SignedHeader,
    ) -> Option<SaveState> {
        let first_sequence = next.broadcast.first_sequence;
        let offsets =
            sequences.start().checked_sub(first_sequence)?..sequences.end() + 1 - first_sequence;
        let progress = self.merge_stated(next.broadcast, get_min_serial(next));
        let runs = progress
            .iter_runs()
            .filter(|(run, _)| run.start < offsets.end && offsets.start < run.end);
        let states = Vec::from_iter(runs.map(|(_, state)| state));
        (states.iter().copied().min()).filter(|_| {
            offsets.end <= progress.segment_count() && !states.contains(&SaveState::Saved)
        })
    }

    /// Checks that the records close the show `id`, and that each segment of it is held or abandoned. Returns the lowest
    /// serial among their keys, or `None` if the recording also holds a broadcast of another show.
    pub fn check_show(&self, id: BroadcastId) -> Result<Option<u64>, ShowError> {
        let records = self.records.iter().filter(|record| record.show == id);
        let held = records
            .clone()
            .filter_map(|record| self.held.get(&record.broadcast));
        let min_serial = (held.map(|held| held.min_serial).max()).ok_or(ShowError::NotClosed)?;
        let mut set = BroadcastSet::new(self.records[0].channel);
        for record in records.filter(|record| record.serial() >= min_serial) {
            set.insert_record(record.clone())
                .map_err(|_| ShowError::NotClosed)?;
        }
        let show =
            (set.list_shows(0).pop().filter(|show| show.is_whole())).ok_or(ShowError::NotClosed)?;
        for broadcast in show.broadcasts() {
            let (id, held) = (broadcast.id(), self.held.get(&broadcast.id()));
            let runs = held.map_or(&[][..], |held| &held.runs);
            let progress = self.merge_stated(id, min_serial);
            for (offsets, _) in progress
                .iter_runs()
                .filter(|(_, state)| *state != SaveState::Abandoned)
            {
                let (start, end) = (
                    id.first_sequence + offsets.start,
                    id.first_sequence + offsets.end,
                );
                let held_end = runs
                    .iter()
                    .find(|run| run.contains(&start))
                    .map_or(start, |run| run.end);
                let lacks_end_marker = broadcast.state == BroadcastState::Ended
                    && end == broadcast.sequences().end
                    && held.is_some_and(|held| !held.has_end_marker);
                if held_end < end || lacks_end_marker {
                    return Err(ShowError::MissingSegment(held_end.min(end - 1)));
                }
            }
        }
        let serials = show
            .broadcasts()
            .iter()
            .map(|broadcast| broadcast.record.serial());
        let is_own = |&id: &BroadcastId| show.broadcasts().iter().any(|own| own.id() == id);
        Ok(serials.min().filter(|_| self.held.keys().all(is_own)))
    }

    fn merge_progress(&mut self, broadcast: BroadcastId, serial: u64, progress: &Progress) {
        let stated = self.stated.entry((broadcast, serial)).or_default();
        *stated = stated.merge(progress);
    }

    fn merge_stated(&self, broadcast: BroadcastId, min_serial: u64) -> Progress {
        (self
            .stated
            .range((broadcast, min_serial)..=(broadcast, u64::MAX)))
        .fold(Progress::default(), |merged, (_, progress)| {
            merged.merge(progress)
        })
    }
}

/// Only the identity key speaks for a key that was never exported, whatever the serials.
fn get_min_serial(header: &SignedHeader) -> u64 {
    match header.delegation.may_sign_freshness() {
        true => header.serial(),
        false => IDENTITY_SERIAL,
    }
}
