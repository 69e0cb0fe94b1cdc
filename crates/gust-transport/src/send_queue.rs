//! A connection's outgoing frames: one queue per priority, bounded in bytes and in delay.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::{ArchiveMessage, Instant, MAX_FRAME_LENGTH, Message, PartRange, Priority};

use super::TransportError;

/// All priorities, highest first.
pub const PRIORITIES: [Priority; 4] = [
    Priority::Control,
    Priority::Relay,
    Priority::Viewer,
    Priority::Bulk,
];

const MIB: usize = 1 << 20;
/// Charged per frame on top of its length, so that tiny frames are bounded in memory too.
const FRAME_OVERHEAD: usize = 256;
/// Frame slots that an empty queue keeps allocated.
const IDLE_CAPACITY: usize = 4;
/// A viewer's delay limit while the server is short of memory.
const SHORT_DELAY_LIMIT: Duration = Duration::from_secs(1);

fn get_byte_limit(priority: Priority) -> usize {
    match priority {
        // Four times a roster of 6,000 relays.
        Priority::Control => 8 * MIB,
        // A link between relays carries many channels.
        Priority::Relay => 64 * MIB,
        // A joiner's backlog of 10 s at 20 Mbit/s, or several of a fetcher's request windows.
        Priority::Viewer | Priority::Bulk => 32 * MIB,
    }
}

/// Live media that waits longer than this cannot be played within the 5 s lag bound.
fn get_delay_limit(priority: Priority) -> Option<Duration> {
    match priority {
        Priority::Relay => Some(Duration::from_secs(4)),
        Priority::Viewer => Some(Duration::from_secs(3)),
        Priority::Control | Priority::Bulk => None,
    }
}

/// What happened to a pushed frame.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PushOutcome {
    /// The frame was queued.
    Queued,
    /// The frame and all queued frames of its priority were dropped.
    Overflowed,
}

/// The queueing policy of one connection. It performs no I/O, so the simulator uses it too.
pub struct SendQueue<F> {
    queues: [FrameQueue<F>; PRIORITIES.len()],
}

impl<F> Default for SendQueue<F> {
    fn default() -> Self {
        Self {
            queues: PRIORITIES.map(|_| FrameQueue::new()),
        }
    }
}

impl<F> SendQueue<F> {
    /// Queues a `frame` of `length` bytes. After an error the connection must be closed.
    pub fn push(
        &mut self,
        now: Instant,
        frame: F,
        length: usize,
        priority: Priority,
    ) -> Result<PushOutcome, TransportError> {
        self.push_frame(now, frame, length, priority, true)
    }

    /// Like [`Self::push`]. Live media that `is_shared` is left out of the exclusive bytes.
    pub(super) fn push_frame(
        &mut self,
        now: Instant,
        frame: F,
        length: usize,
        priority: Priority,
        is_shared: bool,
    ) -> Result<PushOutcome, TransportError> {
        if length > MAX_FRAME_LENGTH {
            return Err(TransportError::OversizedMessage(length));
        }
        let queue = &mut self.queues[priority as usize];
        let cost = length + FRAME_OVERHEAD;
        let is_exclusive = !is_shared || get_delay_limit(priority).is_none();
        queue.byte_count += cost;
        queue.exclusive_bytes += cost * usize::from(is_exclusive);
        queue.entries.push_back(Entry {
            frame,
            cost,
            is_exclusive,
            queued_at: now,
            popped_bytes_at_push: queue.popped_bytes,
        });
        let is_stale = get_delay_limit(priority).is_some_and(|limit| queue.is_stale(now, limit));
        if queue.byte_count <= get_byte_limit(priority) && !is_stale {
            return Ok(PushOutcome::Queued);
        }
        if priority == Priority::Control {
            return Err(TransportError::ControlQueueFull);
        }
        *queue = FrameQueue::new();
        Ok(PushOutcome::Overflowed)
    }

    /// Call this before pushing `message`. A saved segment is useful at any age, and nothing would send its
    /// rest again, so a live queue that it overtakes in is not stale until it has left.
    pub fn protect_saved_data(&mut self, message: &Message, priority: Priority) {
        if let Message::Archive(ArchiveMessage::Data { .. } | ArchiveMessage::Sent { .. }) = message
        {
            let queue = &mut self.queues[priority as usize];
            queue.protected_count = queue.entries.len() + 1;
        }
    }

    /// Drops each live queue that [`Self::push`] would, and returns whether there was one. Calling
    /// it before a write saves encrypting what a pause has made useless.
    pub fn drop_stale_media(&mut self, now: Instant) -> bool {
        let mut has_dropped = false;
        for (queue, priority) in self.queues.iter_mut().zip(PRIORITIES) {
            if get_delay_limit(priority).is_some_and(|limit| queue.is_stale(now, limit)) {
                (*queue, has_dropped) = (FrameQueue::new(), true);
            }
        }
        has_dropped
    }

    /// Drops the viewer queue if it is stale by [`SHORT_DELAY_LIMIT`], and returns whether it was.
    pub(super) fn drop_delayed_viewer_media(&mut self, now: Instant) -> bool {
        let queue = &mut self.queues[Priority::Viewer as usize];
        let is_stale = queue.is_stale(now, SHORT_DELAY_LIMIT);
        if is_stale {
            *queue = FrameQueue::new();
        }
        is_stale
    }

    /// Removes the oldest frame of the highest priority, unless that is below `lowest_priority`.
    pub fn pop(&mut self, lowest_priority: Priority) -> Option<F> {
        self.queues[..=lowest_priority as usize]
            .iter_mut()
            .find_map(FrameQueue::pop)
    }

    /// Removes the live parts in `range`. `get_part` returns the part that a frame carries.
    pub fn remove_parts(&mut self, range: PartRange, get_part: impl Fn(&F) -> Option<PartRange>) {
        for priority in [Priority::Relay, Priority::Viewer] {
            let queue = &mut self.queues[priority as usize];
            queue.entries.retain(|entry| {
                let is_removed = get_part(&entry.frame).is_some_and(|part| range.contains(&part));
                queue.byte_count -= entry.cost * usize::from(is_removed);
                queue.exclusive_bytes -= entry.cost * usize::from(is_removed && entry.is_exclusive);
                !is_removed
            });
        }
    }

    /// The highest priority that has a frame.
    pub fn highest_priority(&self) -> Option<Priority> {
        PRIORITIES
            .into_iter()
            .find(|&priority| self.count_frames(priority) > 0)
    }

    /// Returns the number of frames queued at `priority`.
    pub fn count_frames(&self, priority: Priority) -> usize {
        self.queues[priority as usize].entries.len()
    }

    /// Returns the queued bytes that no other connection shares.
    pub(super) fn count_exclusive_bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.exclusive_bytes).sum()
    }
}

struct FrameQueue<F> {
    entries: VecDeque<Entry<F>>,
    byte_count: usize,
    exclusive_bytes: usize,
    popped_bytes: u64,
    /// The leading entries that end with the last frame of a saved segment.
    protected_count: usize,
}

struct Entry<F> {
    frame: F,
    cost: usize,
    is_exclusive: bool,
    queued_at: Instant,
    popped_bytes_at_push: u64,
}

impl<F> FrameQueue<F> {
    fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            byte_count: 0,
            exclusive_bytes: 0,
            popped_bytes: 0,
            protected_count: 0,
        }
    }

    fn pop(&mut self) -> Option<F> {
        let entry = self.entries.pop_front()?;
        self.byte_count -= entry.cost;
        self.exclusive_bytes -= entry.cost * usize::from(entry.is_exclusive);
        self.protected_count = self
            .protected_count
            .saturating_sub(1)
            .min(self.entries.len());
        self.popped_bytes += entry.cost as u64;
        if self.entries.is_empty() {
            self.entries.shrink_to(IDLE_CAPACITY);
        }
        Some(entry.frame)
    }

    /// Returns whether the oldest frame has waited longer than `limit` and, at the rate since it
    /// was queued, the newest will too. The second condition spares a joiner that is catching up.
    fn is_stale(&self, now: Instant, limit: Duration) -> bool {
        self.entries.front().is_some_and(|oldest| {
            let age = now - oldest.queued_at;
            let drained_bytes = u128::from(self.popped_bytes - oldest.popped_bytes_at_push);
            age > limit
                && self.protected_count == 0
                && self.byte_count as u128 * age.as_micros() > drained_bytes * limit.as_micros()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues `backlog_count` parts and then five a second, for a reader that takes one every
    /// `read_interval_ms`. Returns the time of the first overflow within a minute.
    fn find_overflow_ms(
        priority: Priority,
        backlog_count: usize,
        read_interval_ms: u64,
    ) -> Option<u64> {
        let mut queue = SendQueue::default();
        for _ in 0..backlog_count {
            queue
                .push(Instant::default(), (), 50_000, priority)
                .unwrap();
        }
        (1..60_000).find(|time_ms| {
            if time_ms % read_interval_ms == 0 {
                queue.pop(Priority::Bulk);
            }
            let now = Instant::from_micros(time_ms * 1000);
            time_ms % 200 == 0
                && queue.push(now, (), 50_000, priority).unwrap() == PushOutcome::Overflowed
        })
    }

    #[test]
    fn live_media_is_dropped_once_it_is_stale() {
        assert_eq!(find_overflow_ms(Priority::Viewer, 1, u64::MAX), Some(3200));
        assert_eq!(find_overflow_ms(Priority::Relay, 1, u64::MAX), Some(4200));
        assert_eq!(find_overflow_ms(Priority::Viewer, 1, 400), Some(6200));
        assert_eq!(find_overflow_ms(Priority::Bulk, 1, u64::MAX), None);
    }

    #[test]
    fn cancelled_parts_leave_the_queue_and_others_stay() {
        let create_range = |channel, first, last| PartRange {
            channel: gust_log::fixtures::derive_key("channel", channel)
                .public_key()
                .into(),
            first: gust_log::Position::new(first, 0),
            last: gust_log::Position::new(last, 0),
        };
        let frames = [(0, 1), (0, 2), (1, 2), (0, 3), (0, 4)]
            .map(|(channel, sequence)| create_range(channel, sequence, sequence));
        let mut queue = SendQueue::default();
        for frame in frames {
            queue
                .push(Instant::default(), frame, 100, Priority::Viewer)
                .unwrap();
        }
        queue.remove_parts(create_range(0, 2, 3), |&frame| Some(frame));
        let remaining: Vec<_> = std::iter::from_fn(|| queue.pop(Priority::Bulk)).collect();
        assert_eq!(remaining, [frames[0], frames[2], frames[4]]);
        assert_eq!(queue.queues[Priority::Viewer as usize].byte_count, 0);
    }

    #[test]
    fn pause_drops_live_media_and_nothing_else() {
        let mut queue = SendQueue::default();
        for priority in PRIORITIES {
            queue
                .push(Instant::default(), priority, 100, priority)
                .unwrap();
        }
        assert!(!queue.drop_stale_media(Instant::from_micros(1_000_000)));
        assert!(queue.drop_stale_media(Instant::from_micros(10_000_000)));
        let remaining: Vec<_> = std::iter::from_fn(|| queue.pop(Priority::Bulk)).collect();
        assert_eq!(remaining, [Priority::Control, Priority::Bulk]);
    }

    #[test]
    fn saved_data_is_not_dropped_as_stale() {
        let (mut queue, late) = (SendQueue::default(), Instant::from_micros(10_000_000));
        queue.protect_saved_data(&ArchiveMessage::Sent { token: 0 }.into(), Priority::Viewer);
        for frame in ["saved", "live"] {
            queue
                .push(Instant::default(), frame, 100, Priority::Viewer)
                .unwrap();
        }
        assert!(!queue.drop_stale_media(late));
        assert_eq!(queue.pop(Priority::Bulk), Some("saved"));
        assert!(queue.drop_stale_media(late));
    }

    #[test]
    fn long_backlog_is_kept_only_for_a_joiner_that_catches_up() {
        assert_eq!(find_overflow_ms(Priority::Viewer, 42, 100), None);
        assert_eq!(find_overflow_ms(Priority::Viewer, 42, 190), Some(3200));
    }
}
