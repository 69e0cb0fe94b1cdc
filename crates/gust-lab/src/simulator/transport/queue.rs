//! A connection's unsent messages, with the limits of the real server.

use std::collections::VecDeque;
use std::ops::Range;

use gust_check::{SECOND, Time};
use gust_wire::{Message, Priority};

const MIB: u32 = 1 << 20;
/// Charged per frame on top of its length.
const FRAME_OVERHEAD: u32 = 256;
/// How long a queue may stay above its standing limit.
const BURST_DURATION: Time = 3 * SECOND;
/// Number of [`Priority`] values.
pub(super) const PRIORITY_COUNT: usize = 4;

/// Returns the bytes that a queue may hold indefinitely, and for [`BURST_DURATION`].
fn get_limits(priority: Priority) -> (u32, u32) {
    match priority {
        Priority::Control => (8 * MIB, 8 * MIB),
        Priority::Relay => (8 * MIB, 64 * MIB),
        Priority::Viewer => (MIB, 32 * MIB),
        Priority::Bulk => (32 * MIB, 32 * MIB),
    }
}

/// A message and its length on the wire.
#[derive(Clone)]
pub(in crate::simulator) struct Frame {
    pub message: Message,
    pub length: u32,
}

#[derive(Default)]
pub(in crate::simulator) struct SendQueue {
    queues: [FrameQueue; PRIORITY_COUNT],
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<Frame>,
    byte_count: u32,
    burst_start: Option<Time>,
}

impl SendQueue {
    /// Returns `false` if the queue overflowed and was emptied.
    pub(super) fn push(&mut self, now: Time, frame: Frame, priority: Priority) -> bool {
        let queue = &mut self.queues[priority as usize];
        queue.byte_count += frame.length + FRAME_OVERHEAD;
        queue.frames.push_back(frame);
        let (standing_limit, burst_limit) = get_limits(priority);
        if queue.byte_count <= standing_limit {
            queue.burst_start = None;
        } else if queue.byte_count > burst_limit
            || now - *queue.burst_start.get_or_insert(now) > BURST_DURATION
        {
            *queue = FrameQueue::default();
            return false;
        }
        true
    }

    /// Removes the oldest frame of the highest of `priorities`.
    pub(super) fn pop(&mut self, priorities: Range<usize>) -> Option<Frame> {
        let queue = self.queues[priorities]
            .iter_mut()
            .find(|queue| !queue.frames.is_empty())?;
        let frame = queue.frames.pop_front()?;
        queue.byte_count -= frame.length + FRAME_OVERHEAD;
        Some(frame)
    }

    pub(super) fn count_frames(&self, priorities: Range<usize>) -> usize {
        self.queues[priorities]
            .iter()
            .map(|queue| queue.frames.len())
            .sum()
    }
}
