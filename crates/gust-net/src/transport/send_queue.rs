//! A connection's outgoing frames: one queue per priority, each bounded in bytes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use gust_wire::{MAX_FRAME_LENGTH, Priority};

use super::{OutgoingFrame, TransportError};

/// All priorities, highest first.
pub(crate) const PRIORITIES: [Priority; 4] = [
    Priority::Control,
    Priority::Relay,
    Priority::Viewer,
    Priority::Bulk,
];

const MIB: usize = 1 << 20;
/// Charged per frame on top of its length, so that tiny frames are bounded in memory too.
const FRAME_OVERHEAD: usize = 256;
/// How long a queue may stay above its standing limit.
const BURST_DURATION: Duration = Duration::from_secs(3);
/// Frame slots that an empty queue keeps allocated.
const IDLE_CAPACITY: usize = 8;

/// Returns the bytes that a queue may hold indefinitely, and for [`BURST_DURATION`].
fn get_limits(priority: Priority) -> (usize, usize) {
    match priority {
        // Four times a roster of 6,000 relays.
        Priority::Control => (8 * MIB, 8 * MIB),
        // A link between relays carries many channels.
        Priority::Relay => (8 * MIB, 64 * MIB),
        // 4 s at 2 Mbit/s. The burst holds a joiner's backlog: 10 s at 20 Mbit/s.
        Priority::Viewer => (MIB, 32 * MIB),
        // Sent on request, so the reader's request window keeps it below this.
        Priority::Bulk => (32 * MIB, 32 * MIB),
    }
}

/// What happened to a pushed frame.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum PushOutcome {
    Queued,
    /// The frame and all queued frames of its priority were dropped.
    Overflowed,
}

#[derive(Default)]
pub(super) struct SendQueue {
    queues: [FrameQueue; PRIORITIES.len()],
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<OutgoingFrame>,
    byte_count: usize,
    /// When `byte_count` rose above the standing limit.
    burst_start: Option<Instant>,
}

impl SendQueue {
    pub fn push(
        &mut self,
        frame: OutgoingFrame,
        priority: Priority,
    ) -> Result<PushOutcome, TransportError> {
        if frame.len() > MAX_FRAME_LENGTH {
            return Err(TransportError::OversizedMessage(frame.len()));
        }
        let queue = &mut self.queues[priority as usize];
        queue.byte_count += frame.len() + FRAME_OVERHEAD;
        queue.frames.push_back(frame);
        let (standing_limit, burst_limit) = get_limits(priority);
        if queue.byte_count <= standing_limit {
            queue.burst_start = None;
        } else if queue.byte_count > burst_limit
            || queue.burst_start.get_or_insert_with(Instant::now).elapsed() > BURST_DURATION
        {
            if priority == Priority::Control {
                return Err(TransportError::ControlQueueFull);
            }
            *queue = FrameQueue::default();
            return Ok(PushOutcome::Overflowed);
        }
        Ok(PushOutcome::Queued)
    }

    /// Returns the queued bytes that no other connection shares. Live media is shared.
    pub fn count_exclusive_bytes(&self) -> usize {
        self.queues[Priority::Control as usize].byte_count
            + self.queues[Priority::Bulk as usize].byte_count
    }

    pub fn highest_priority(&self) -> Option<Priority> {
        PRIORITIES
            .into_iter()
            .find(|&priority| !self.queues[priority as usize].frames.is_empty())
    }

    /// Removes the oldest frame of the highest priority, unless that is below `lowest_priority`.
    pub fn pop(&mut self, lowest_priority: Priority) -> Option<OutgoingFrame> {
        let queues = &mut self.queues[..=lowest_priority as usize];
        let queue = queues.iter_mut().find(|queue| !queue.frames.is_empty())?;
        let frame = queue.frames.pop_front()?;
        queue.byte_count -= frame.len() + FRAME_OVERHEAD;
        if queue.frames.is_empty() {
            queue.frames.shrink_to(IDLE_CAPACITY);
        }
        Some(frame)
    }
}
