//! Keeps the files of spread segments until they are past retention or the spool needs their space.
//!
//! Colluders that name only each other cannot be told from a whole network, so no storage order proves that a segment
//! is spread. If a later order shows that the earlier one was a small part of the network, the files return to the spool.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gust_log::{Advertisement, RelayId, SaveState};
use gust_wire::{Instant, SHARD_COUNT, compute_copy_count};

use super::segment::{RETENTION, Segment};
use super::{READ_RETRY_DELAY, Spool};
use crate::discovery::LONG_QUERY_LENGTH;
use crate::publisher::output::Output;
use crate::{DiskRequest, DiskResponse, SpooledSegment, SpreadFile, StoredState};

/// Spread files leave this fraction of the spool free, and return to it only while it holds less. Uploading them again
/// therefore never pauses live input.
const HEADROOM_DIVISOR: u64 = 4;

#[derive(Debug)]
pub(super) struct SpreadFiles {
    files: BTreeMap<u64, SpreadFile>,
    byte_count: u64,
    /// When the segments were saved whose files have been removed for lack of space, oldest first.
    evicted_save_seconds: VecDeque<u64>,
    /// The start of the storage order by which the segments are spread.
    relay_ids: Vec<RelayId>,
    /// This run has compared `relay_ids` with a confirmed order.
    is_checked: bool,
    /// The sequences of the files that have yet to return to the spool.
    restore_queue: BTreeSet<u64>,
    /// The one of them whose read is in progress.
    reading_sequence: Option<u64>,
    next_read_at: Instant,
    /// The highest sequence that has returned to the spool, and so has not been lost if its file is removed.
    restored_sequence: u64,
}

impl SpreadFiles {
    pub fn new(stored: &StoredState) -> Self {
        let files = (stored.spread_files.iter()).map(|&file| (file.sequence, file));
        let files = BTreeMap::from_iter(files);
        let first_sequence = files.keys().next().copied().unwrap_or(0);
        let records = (stored.journal.iter_records()).chain(&stored.state.unsettled_broadcasts);
        let mut evicted = BTreeSet::new();
        for record in records {
            let start = record.broadcast.first_sequence;
            let end =
                (record.broadcast.compute_sequences(&record.progress).end).min(first_sequence);
            let retained = first_sequence
                .saturating_sub(RETENTION.as_secs())
                .max(start)
                .max(stored.last_unkept_sequence.saturating_add(1))..end;
            evicted.extend(retained.filter(|sequence| {
                record.progress.get_state(sequence - start) == Some(SaveState::Saved)
            }));
        }
        for segment in &stored.segments {
            evicted.remove(&segment.last.position.sequence);
        }
        Self {
            evicted_save_seconds: evicted.into_iter().collect(),
            byte_count: files.values().map(|file| file.byte_count).sum(),
            files,
            relay_ids: stored.state.list_relay_ids(),
            is_checked: false,
            restore_queue: BTreeSet::new(),
            reading_sequence: None,
            next_read_at: Instant::default(),
            restored_sequence: 0,
        }
    }

    pub fn count_queued(&self) -> usize {
        self.restore_queue.len()
    }

    /// Returns whether an earlier run's order must stay in the state, since not all files are known to be spread by
    /// the present one.
    pub fn needs_earlier_order(&self) -> bool {
        !self.files.is_empty() && !self.is_checked || !self.restore_queue.is_empty()
    }

    pub fn add_file(&mut self, file: SpreadFile, output: &mut Output) {
        self.remove_file(file.sequence, output);
        self.byte_count += file.byte_count;
        self.files.insert(file.sequence, file);
        output.request_disk(DiskRequest::KeepSpread(file));
    }

    /// Returns whether the file had yet to return to the spool.
    fn remove_file(&mut self, sequence: u64, output: &mut Output) -> bool {
        if let Some(file) = self.files.remove(&sequence) {
            self.byte_count -= file.byte_count;
            output.request_disk(DiskRequest::RemoveSpread(file));
        }
        self.restore_queue.remove(&sequence)
    }
}

impl Spool {
    /// See [`SpreadFiles::needs_earlier_order`].
    pub fn needs_earlier_order(&self) -> bool {
        self.spread_files.needs_earlier_order()
    }

    /// Compares the confirmed `order` with the previous one, and returns whether the spread files must be uploaded again.
    pub fn check_spread_order(&mut self, now: Instant, order: &[Advertisement]) -> bool {
        let files = &mut self.spread_files;
        let relay_ids = order.iter().take(LONG_QUERY_LENGTH).map(|relay| relay.id());
        let earlier_ids = std::mem::replace(&mut files.relay_ids, relay_ids.collect());
        files.is_checked = true;
        let is_due = !files.files.is_empty() && is_partial_order(&earlier_ids, &files.relay_ids);
        if is_due {
            files.restore_queue.extend(files.files.keys());
            self.progress_at = now;
            let min_saved_seconds =
                (self.expiry_time_ms / 1000).saturating_sub(RETENTION.as_secs());
            let evicted = std::mem::take(&mut files.evicted_save_seconds).into_iter();
            // A lost state shows nothing about the earlier order.
            if !earlier_ids.is_empty() {
                self.dropped_count += evicted
                    .filter(|&seconds| seconds >= min_saved_seconds)
                    .count();
            }
        }
        is_due
    }

    /// Removes the oldest spread files while they are past retention, or exceed the space that the spool leaves.
    pub(super) fn trim_spread_files(&mut self, output: &mut Output) {
        let headroom_bytes = match self.spread_files.restore_queue.is_empty() {
            true => self.max_bytes / HEADROOM_DIVISOR,
            false => 0,
        };
        let max_bytes =
            (self.max_bytes).saturating_sub(self.byte_count + self.retained_bytes + headroom_bytes);
        let min_saved_seconds = (self.expiry_time_ms / 1000).saturating_sub(RETENTION.as_secs());
        while let Some(&file) = self.spread_files.files.values().next()
            && let is_expired = file.saved_at_seconds < min_saved_seconds
            && (is_expired || self.spread_files.byte_count > max_bytes)
        {
            let was_queued = self.spread_files.remove_file(file.sequence, output);
            self.dropped_count += usize::from(was_queued && !is_expired);
            if !was_queued && file.sequence > self.spread_files.restored_sequence {
                (self.spread_files.evicted_save_seconds).push_back(file.saved_at_seconds);
            }
        }
        let evicted = &mut self.spread_files.evicted_save_seconds;
        evicted.drain(..evicted.partition_point(|&seconds| seconds < min_saved_seconds));
    }

    /// Reads the next file that must return to the spool. One at a time, so that appends do not wait for the disk.
    pub(super) fn request_restore(&mut self, now: Instant, output: &mut Output) {
        let files = &mut self.spread_files;
        if files.reading_sequence.is_none()
            && now >= files.next_read_at
            && self.byte_count + self.retained_bytes < self.max_bytes / HEADROOM_DIVISOR
            && let Some(&sequence) = files.restore_queue.first()
        {
            files.reading_sequence = Some(sequence);
            output.request_disk(DiskRequest::ReadSpread(files.files[&sequence]));
        }
    }

    /// Returns the segment in `response` to the spool. Returns `response` if it is not for a spread file.
    pub(super) fn restore_segment(
        &mut self,
        now: Instant,
        response: DiskResponse,
        output: &mut Output,
    ) -> Option<DiskResponse> {
        let (files, sequence) = (&mut self.spread_files, response.sequence);
        if (files
            .reading_sequence
            .take_if(|reading| *reading == sequence))
        .is_none()
        {
            return Some(response);
        }
        if response.has_failed {
            files.next_read_at = now + READ_RETRY_DELAY;
            return None;
        }
        // The spread file stays, since the new one is not yet durable.
        if files.restore_queue.remove(&sequence) {
            let file = files.files[&sequence];
            files.restored_sequence = sequence;
            let is_spooled = self.has_segment(sequence);
            // A power loss can shorten the file.
            let content = SpooledSegment::from_parts(&response.parts)
                .filter(|content| content.byte_count == file.byte_count);
            match content {
                _ if is_spooled => {}
                Some(content) => {
                    for part in response.parts {
                        output.request_disk(DiskRequest::AppendPart(part));
                    }
                    output.request_disk(DiskRequest::SyncSegment(sequence));
                    self.indexes.restore_segment(&content);
                    self.insert_segment(Segment {
                        is_synced: true,
                        earlier_save_ms: Some(file.saved_at_seconds.saturating_mul(1000)),
                        ..Segment::new(content, None, Some(now))
                    });
                }
                None => self.dropped_count += 1,
            }
            self.progress_at = now;
        }
        self.request_restore(now, output);
        None
    }
}

/// Returns whether the relays with `earlier_ids` may have been colluders that hid the order with `relay_ids`: they
/// omit most of it, or a fifth of it could hold all the copies that their number required.
fn is_partial_order(earlier_ids: &[RelayId], relay_ids: &[RelayId]) -> bool {
    let known_count = (relay_ids.iter().filter(|id| earlier_ids.contains(id))).count();
    let max_colluder_count = match relay_ids.len() {
        LONG_QUERY_LENGTH.. => usize::MAX,
        relay_count => relay_count / 5,
    };
    2 * known_count < relay_ids.len()
        || earlier_ids.len() < SHARD_COUNT
            && compute_copy_count(earlier_ids.len()) <= max_colluder_count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_partial(earlier: std::ops::Range<u8>, current: std::ops::Range<u8>) -> bool {
        let [earlier, current] =
            [earlier, current].map(|range| Vec::from_iter(range.map(|byte| RelayId([byte; 32]))));
        is_partial_order(&earlier, &current)
    }

    #[test]
    fn an_order_of_colluders_is_partial_also_with_padding() {
        assert!(is_partial(0..3, 0..15));
        assert!(is_partial(0..14, 0..25));
        assert!(is_partial(0..23, 0..30));
        assert!(is_partial(24..54, 0..30));
    }

    #[test]
    fn growth_churn_and_losses_upload_nothing_again() {
        for count in 1..30 {
            assert!(!is_partial(0..count, 0..count + 1), "count {count}");
            assert!(!is_partial(0..30, 0..count), "count {count}");
        }
        assert!(!is_partial(0..30, 10..40));
    }
}
