//! Samples what the network takes from the workers' sockets.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use slab::Slab;

use super::entry::Entry;
use crate::schedule::{UPLINK_SAMPLE_INTERVAL, UplinkSample};

/// A worker asks the kernel about at most twice this many busy sockets, which stand for the others.
const SAMPLED_SOCKET_COUNT: usize = 64;
/// Pacing can hold back fewer unsent bytes on any link.
const MIN_BACKLOG_BYTES: u32 = 8 << 10;

/// One connection's part of a sample.
#[derive(Default)]
pub(super) struct SocketCounts {
    /// The bytes written since the last sample, and those that the socket had not sent then.
    pub written_bytes: u32,
    unsent_bytes: u32,
}

pub(super) struct UplinkMeter {
    sampled_at: Instant,
    /// The latest sample of each worker, and the index of this one's.
    samples: Arc<Mutex<Vec<(Instant, UplinkSample)>>>,
    index: usize,
}

impl UplinkMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            sampled_at: now,
            samples: Arc::new(Mutex::new(vec![(now, UplinkSample::default())])),
            index: 0,
        }
    }

    pub fn create_sibling(&self) -> Self {
        let mut samples = self.samples.lock().unwrap_or_else(PoisonError::into_inner);
        samples.push((self.sampled_at, UplinkSample::default()));
        Self {
            sampled_at: self.sampled_at,
            samples: Arc::clone(&self.samples),
            index: samples.len() - 1,
        }
    }

    /// Takes this worker's sample if it is due, and then returns the sum over all workers.
    pub fn poll_sample(&mut self, now: Instant, entries: &mut Slab<Entry>) -> Option<UplinkSample> {
        let elapsed = now.saturating_duration_since(self.sampled_at);
        if elapsed < UPLINK_SAMPLE_INTERVAL {
            return None;
        }
        self.sampled_at = now;
        let sample = sample_sockets(entries, elapsed.as_millis() as u64);
        let mut samples = self.samples.lock().unwrap_or_else(PoisonError::into_inner);
        // A worker that did not run has not kept its sockets filled.
        let is_timely = elapsed < UPLINK_SAMPLE_INTERVAL * 2;
        samples[self.index] = (
            now,
            if is_timely {
                sample
            } else {
                UplinkSample::default()
            },
        );
        let mut sum = UplinkSample::default();
        for (sampled_at, sample) in samples.iter() {
            if now.saturating_duration_since(*sampled_at) < UPLINK_SAMPLE_INTERVAL * 2 {
                sum.bytes_per_second += sample.bytes_per_second;
                sum.backlogged_bytes_per_second += sample.backlogged_bytes_per_second;
                sum.backlogged_count += sample.backlogged_count;
            }
        }
        Some(sum)
    }
}

fn sample_sockets(entries: &mut Slab<Entry>, elapsed_ms: u64) -> UplinkSample {
    let is_busy =
        |counts: &SocketCounts| counts.written_bytes.max(counts.unsent_bytes) >= MIN_BACKLOG_BYTES;
    let busy_count = entries
        .iter()
        .filter(|(_, entry)| is_busy(&entry.socket_counts))
        .count();
    // An odd stride does not select one kind from connections that alternate.
    let stride = (busy_count / SAMPLED_SOCKET_COUNT) | 1;
    let (mut sent_bytes, mut backlogged_bytes, mut backlogged_count) = (0, 0, 0);
    for (slot, entry) in entries.iter_mut() {
        let counts = std::mem::take(&mut entry.socket_counts);
        if !is_busy(&counts) {
            sent_bytes += u64::from(counts.written_bytes);
        } else if let Some(stream) = entry.stream.as_ref().filter(|_| slot % stride == 0) {
            let unsent_bytes = stream.count_unsent_bytes();
            entry.socket_counts.unsent_bytes = unsent_bytes;
            let byte_count = counts
                .unsent_bytes
                .saturating_add(counts.written_bytes)
                .saturating_sub(unsent_bytes);
            let byte_count = u64::from(byte_count) * stride as u64;
            sent_bytes += byte_count;
            // A peer that takes nothing has failed or is cut off.
            if byte_count > 0 && unsent_bytes.min(counts.unsent_bytes) >= MIN_BACKLOG_BYTES {
                backlogged_bytes += byte_count;
                backlogged_count += stride as u64;
            }
        }
    }
    UplinkSample {
        bytes_per_second: sent_bytes * 1000 / elapsed_ms,
        backlogged_bytes_per_second: backlogged_bytes * 1000 / elapsed_ms,
        backlogged_count,
    }
}
