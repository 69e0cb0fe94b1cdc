//! One budget for all of a relay's memory: as the process nears its cap, the limit of every buffer shrinks.
//!
//! It measures resident memory, so records, the program and the allocator's waste count too. See
//! `journal/memory-budget.md`.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use gust_swarm::BufferShares;
use gust_wire::Instant;

use super::limits::trim_heap;

/// A link of 1 Gbit/s delivers 1% of the lowest cap in this time.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// While memory is short, freed pages are returned this often, so that they do not keep the limits low.
const TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// The percentages of the cap over which the limit of reads shrinks. They can take a quarter of the cap at once.
const READ_RANGE: Range<u64> = 60..80;
/// The same for the other limits.
const OTHER_RANGE: Range<u64> = 85..92;
/// Every buffer still passes one segment at a time, and these remainders fit above [`OTHER_RANGE`].
const MIN_PERCENT: u64 = 4;

pub(super) struct MemoryMonitor {
    /// `/proc/self/statm`.
    statistics: File,
    next_sample_at: Instant,
    next_trim_at: Instant,
}

impl MemoryMonitor {
    pub fn open() -> std::io::Result<Self> {
        Ok(Self {
            statistics: File::open("/proc/self/statm")?,
            next_sample_at: Instant::default(),
            next_trim_at: Instant::default(),
        })
    }

    /// Returns the shares that a cap of `limit_bytes` allows, if a sample is due.
    pub fn poll_shares(&mut self, now: Instant, limit_bytes: u64) -> Option<BufferShares> {
        if now < self.next_sample_at {
            return None;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let shares = compute_shares(self.read_resident_bytes()?, limit_bytes);
        if shares != BufferShares::FULL && now >= self.next_trim_at {
            self.next_trim_at = now + TRIM_INTERVAL;
            trim_heap();
        }
        Some(shares)
    }

    pub fn read_resident_bytes(&self) -> Option<u64> {
        let mut buffer = [0; 64];
        let length = self.statistics.read_at(&mut buffer, 0).ok()?;
        let text = str::from_utf8(&buffer[..length]).ok()?;
        let page_count: u64 = text.split(' ').nth(1)?.parse().ok()?;
        Some(page_count * rustix::param::page_size() as u64)
    }
}

pub(super) fn compute_shares(resident_bytes: u64, limit_bytes: u64) -> BufferShares {
    let used_percent = resident_bytes * 100 / limit_bytes;
    let compute_percent = |range: Range<u64>| {
        let remaining_percent = range.end.saturating_sub(used_percent);
        (remaining_percent * 100 / (range.end - range.start)).clamp(MIN_PERCENT, 100)
    };
    BufferShares {
        read_percent: compute_percent(READ_RANGE),
        other_percent: compute_percent(OTHER_RANGE),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_follow_the_resident_memory_of_the_process() {
        let (mut monitor, now) = (MemoryMonitor::open().unwrap(), Instant::default());
        let allocation = std::hint::black_box(vec![1_u8; 64 << 20]);
        let limit_bytes = allocation.len() as u64;
        let shares = monitor.poll_shares(now, limit_bytes).unwrap();
        assert_eq!(
            [shares.read_percent, shares.other_percent],
            [MIN_PERCENT; 2]
        );
        assert_eq!(monitor.poll_shares(now, limit_bytes), None);
        let shares = monitor.poll_shares(now + SAMPLE_INTERVAL, 1000 * limit_bytes);
        assert_eq!(shares, Some(BufferShares::FULL));
    }
}
