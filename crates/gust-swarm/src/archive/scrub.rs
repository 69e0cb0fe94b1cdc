//! Decides which records are read only to find damage, which repair then replaces. One corrupt
//! record rarely comes alone, so it is followed by the rest of its file, and then the whole disk.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gust_wire::Instant;

use super::disk::Location;
use super::settings::ROUND_INTERVAL;

/// Bytes read in one tick: 32 MB a second, which stays ahead of repair.
const MAX_TICK_BYTES: u64 = 16 << 20;
const MAX_TICK_COUNT: usize = 128;
/// A channel's segments in one file. Sampling every so many records thus finds a lost file.
const SAMPLE_STEP: usize = 60;

/// `T` identifies a record to its owner.
#[derive(Debug)]
pub struct Scrubber<T> {
    /// The files in which damage was found since the last tick.
    damaged_files: BTreeSet<u32>,
    /// The files whose records are in `urgent`.
    urgent_files: BTreeSet<u32>,
    urgent: Vec<(Location, T)>,
    /// A sample, or after damage every record.
    routine: Vec<(Location, T)>,
    /// The records that failed. They are read again, since an I/O error may be transient.
    failed: Vec<(Location, T)>,
    /// The newest file in which damage was found.
    last_damaged_file: Option<u32>,
    next_sample_at: Instant,
    rng: fastrand::Rng,
}

impl<T: Clone> Scrubber<T> {
    pub fn new(seed: u64) -> Self {
        Self {
            damaged_files: BTreeSet::new(),
            urgent_files: BTreeSet::new(),
            urgent: Vec::new(),
            routine: Vec::new(),
            failed: Vec::new(),
            last_damaged_file: None,
            next_sample_at: Instant::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Takes a record that its owner has just removed from its index.
    pub fn record_damage(&mut self, location: Location, record: T) {
        self.damaged_files.insert(location.file);
        self.last_damaged_file = self.last_damaged_file.max(Some(location.file));
        self.failed.push((location, record));
    }

    pub fn expire_files(&mut self, files: RangeInclusive<u32>) {
        // A read that overlaps the deletion of its file fails too, and is no reason to read the whole disk.
        if self
            .last_damaged_file
            .take_if(|file| files.contains(file))
            .is_some()
        {
            self.damaged_files.clear();
            self.routine = Vec::new();
        }
        for records in [&mut self.urgent, &mut self.routine, &mut self.failed] {
            records.retain(|(location, _)| !files.contains(&location.file));
        }
    }

    /// Returns the failed record at `location`, which has now been read intact.
    pub fn take_recovered(&mut self, location: Location) -> Option<T> {
        let index = self
            .failed
            .iter()
            .rposition(|(other, _)| *other == location)?;
        Some(self.failed.swap_remove(index).1)
    }

    /// Returns what to read in this tick. `records` is the owner's index, of which `is_indexed` tests membership.
    pub fn poll_reads(
        &mut self,
        now: Instant,
        records: impl Iterator<Item = (Location, T)> + Clone,
        is_indexed: impl Fn(&T) -> bool,
    ) -> Vec<(Location, T)> {
        let files = &std::mem::take(&mut self.damaged_files) - &self.urgent_files;
        if !files.is_empty() {
            self.urgent.extend(
                records
                    .clone()
                    .filter(|(location, _)| files.contains(&location.file)),
            );
            self.urgent_files.extend(files);
            self.routine = records.collect();
            self.rng.shuffle(&mut self.routine);
        } else if self.urgent.is_empty() {
            self.urgent_files.clear();
            if self.routine.is_empty() && now >= self.next_sample_at {
                self.next_sample_at = now + ROUND_INTERVAL;
                self.failed.retain(|(_, record)| !is_indexed(record));
                self.routine = self.failed.clone();
                let record_count = records.clone().count();
                let step = record_count
                    .clamp(1, SAMPLE_STEP)
                    .max(record_count / MAX_TICK_COUNT);
                self.routine
                    .extend(records.skip(self.rng.usize(..step)).step_by(step));
            }
        }
        let (mut reads, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_TICK_BYTES
            && reads.len() < MAX_TICK_COUNT
            && let Some((location, record)) = self.urgent.pop().or_else(|| self.routine.pop())
        {
            byte_count += u64::from(location.length);
            reads.push((location, record));
        }
        reads
    }
}
