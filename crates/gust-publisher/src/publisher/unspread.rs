//! Counts the saved segments that the publisher gave up before they were spread.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_wire::Instant;

/// Sequences that are kept to detect duplicates. It exceeds those of the two hours in which one can recur.
const MAX_RECENT_COUNT: usize = 8192;
/// The shortest time between two warnings during a broadcast.
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// Counts each segment once, although it may lack both copies and shards.
#[derive(Debug, Default)]
pub(super) struct UnspreadCounter {
    recent: BTreeSet<u64>,
    older_count: usize,
    warned_count: usize,
    next_warning_at: Instant,
}

impl UnspreadCounter {
    pub fn add_segments(&mut self, sequences: impl IntoIterator<Item = u64>) {
        self.recent.extend(sequences);
        while self.recent.len() > MAX_RECENT_COUNT {
            self.recent.pop_first();
            self.older_count += 1;
        }
    }

    pub fn count_segments(&self) -> usize {
        self.older_count + self.recent.len()
    }

    /// Returns the total, if it has grown and a warning is due.
    pub fn poll_warning(&mut self, now: Instant) -> Option<usize> {
        let segment_count = self.count_segments();
        (segment_count > self.warned_count && now >= self.next_warning_at).then(|| {
            (self.warned_count, self.next_warning_at) = (segment_count, now + WARNING_INTERVAL);
            segment_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_show_is_counted_whole_in_limited_memory() {
        let mut counter = UnspreadCounter::default();
        counter.add_segments(0..20_000);
        counter.add_segments(20_000 - 7200..20_000);
        assert_eq!(counter.count_segments(), 20_000);
        assert_eq!(counter.recent.len(), MAX_RECENT_COUNT);
    }
}
