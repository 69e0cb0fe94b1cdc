//! When the frames of a connection reached this process, which may be long before the pipeline reads them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Over a minute of video and audio. The transmuxer holds a frame for a few seconds at most.
const MAX_ENTRY_COUNT: usize = 8192;

/// The arrival of a chunk's oldest frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// When it was received.
    pub instant: Instant,
    /// For how long before that the connection was not read at all, if this is its first chunk.
    pub unread_duration: Duration,
    /// The size of the connection's input up to the end of that frame.
    pub byte_count: u64,
}

/// Maps the time at which the transmuxer got a frame to its arrival.
#[derive(Debug, Default)]
pub(crate) struct ArrivalLog {
    /// When each input was read, when it arrived, and the size up to its end. Oldest first.
    entries: VecDeque<(Instant, Instant, u64)>,
    unread_duration: Duration,
}

impl ArrivalLog {
    pub fn new(unread_duration: Duration) -> Self {
        Self {
            entries: VecDeque::new(),
            unread_duration,
        }
    }

    /// `arrived_at` is known if the source has queued the input, and has thus never left any unread.
    pub fn record_input(&mut self, read_at: Instant, arrived_at: Option<Instant>, size: usize) {
        if arrived_at.is_some() {
            self.unread_duration = Duration::ZERO;
        }
        let arrived_at = arrived_at.unwrap_or(read_at);
        let byte_count = self.entries.back().map_or(0, |entry| entry.2) + size as u64;
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back((read_at, arrived_at, byte_count));
    }

    /// Returns the arrival of the next chunk, whose oldest frame was read at `read_at`.
    pub fn take_arrival(&mut self, read_at: Instant) -> Arrival {
        let count = self.entries.partition_point(|entry| entry.0 <= read_at);
        let entry = self.entries.get(count.saturating_sub(1)).copied();
        let (entry_read_at, arrived_at, byte_count) = entry.unwrap_or((read_at, read_at, 0));
        Arrival {
            // The marker of a still has a time after that of its picture.
            instant: arrived_at + read_at.saturating_duration_since(entry_read_at),
            unread_duration: std::mem::take(&mut self.unread_duration),
            byte_count,
        }
    }
}
