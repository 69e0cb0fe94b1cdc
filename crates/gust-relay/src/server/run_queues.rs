//! The queues in which a worker's connections wait for their turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use gust_wire::Priority;
use slab::Slab;

use super::entry::{Entry, PeerKind, ReadState, WriteQueue};
use super::handshake_queue::HandshakeQueue;
use crate::schedule::CpuClass;
use gust_transport::{PRIORITIES, tls};

/// The `ClientHello` of a native client is about 220 bytes long.
const HELLO_PREFIX_LENGTH: usize = 512;
/// Writes for viewers that stay pending for a part's interval exceed the CPU or the egress cap.
const MAX_VIEWER_BACKLOG: Duration = Duration::from_millis(200);
const SORT_INTERVAL: Duration = Duration::from_millis(50);

/// Slots with work to do, each served round-robin.
#[derive(Default)]
pub(super) struct RunQueues {
    /// Indexed by `CpuClass`, up to `Join`. Each slot has the time at which it was queued.
    reads: [VecDeque<(usize, Instant)>; 3],
    pub handshakes: HandshakeQueue,
    writes: [VecDeque<usize>; PRIORITIES.len() + 1],
    /// When to sort the viewers' write queue, unless it is empty before.
    sort_time: Option<Instant>,
}

impl RunQueues {
    /// Queues a connection whose first bytes have arrived.
    pub fn schedule_handshake(&mut self, slot: usize, entry: &mut Entry, now: Instant) {
        let mut prefix = [0; HELLO_PREFIX_LENGTH];
        let Some(Ok(length)) = entry.stream.as_ref().map(|stream| stream.peek(&mut prefix)) else {
            return;
        };
        let has_priority = tls::claims_priority(&prefix[..length]);
        if has_priority {
            (entry.peer_kind, entry.is_newcomer) = (PeerKind::PriorityClient, false);
        }
        entry.read_state = ReadState::AwaitingHandshake(now);
        self.handshakes.push(now, slot, has_priority);
    }

    /// Any message from a relay may be a control record, so its connection is read in that class.
    pub fn schedule_read(&mut self, slot: usize, entry: &mut Entry, now: Instant) {
        if entry.read_state == ReadState::Idle {
            entry.read_state = ReadState::Scheduled;
            entry.update_newcomer_status(now);
            let class = match entry.peer_kind {
                PeerKind::Relay => CpuClass::Control,
                _ if entry.is_newcomer => CpuClass::Join,
                _ => CpuClass::Live,
            };
            self.reads[class as usize].push_back((slot, now));
        }
    }

    pub fn has_reads(&self, class: CpuClass) -> bool {
        let queue = self.reads.get(class as usize);
        queue.is_some_and(|queue| !queue.is_empty())
            || class == CpuClass::Join && !self.handshakes.is_empty()
    }

    pub fn pop_read(&mut self, class: CpuClass) -> Option<usize> {
        Some(self.reads.get_mut(class as usize)?.pop_front()?.0)
    }

    /// Returns how long an established connection has been readable without being read.
    pub fn measure_read_delay(&self, now: Instant) -> Duration {
        let queues = &self.reads[..=CpuClass::Live as usize];
        let oldest = queues
            .iter()
            .filter_map(|queue| Some(queue.front()?.1))
            .min();
        oldest.map_or(Duration::ZERO, |time| now - time)
    }

    pub fn schedule_write(&mut self, slot: usize, entry: &mut Entry) {
        let queue = entry.select_write_queue();
        if let Some(changed) = queue.filter(|_| queue != entry.write_queue) {
            self.writes[get_index(changed)].push_back(slot);
        }
        entry.write_queue = queue;
    }

    /// Returns the first write queue of `class` that is not empty, and the priority of its frames.
    pub fn find_write_queue(&self, class: CpuClass) -> Option<(WriteQueue, Priority)> {
        let priorities: &[Priority] = match class {
            CpuClass::Control | CpuClass::Join => &[Priority::Control],
            CpuClass::Live => &[Priority::Relay, Priority::Viewer],
            CpuClass::Bulk => &[Priority::Bulk],
            CpuClass::Background => &[],
        };
        let select_queue = |&priority| match class {
            CpuClass::Join => (WriteQueue::Newcomer, priority),
            _ => (WriteQueue::Established(priority), priority),
        };
        let mut queues = priorities.iter().map(select_queue);
        queues.find(|&(queue, _)| !self.writes[get_index(queue)].is_empty())
    }

    pub fn pop_write(&mut self, queue: WriteQueue) -> Option<usize> {
        let slot = self.writes[get_index(queue)].pop_front();
        if self.writes[Priority::Viewer as usize].is_empty() {
            self.sort_time = None;
        }
        slot
    }

    /// In a lasting backlog, puts the longest-served viewers first. Round-robin would make every
    /// viewer late; this way the newest take the whole shortage, and leave.
    pub fn sort_backlogged_viewers(&mut self, entries: &Slab<Entry>, now: Instant) {
        let queue = &mut self.writes[Priority::Viewer as usize];
        if !queue.is_empty() && now >= *self.sort_time.get_or_insert(now + MAX_VIEWER_BACKLOG) {
            self.sort_time = Some(now + SORT_INTERVAL);
            let get_start =
                |&slot: &usize| entries.get(slot).map(|entry| entry.get_media_start(now));
            queue.make_contiguous().sort_by_cached_key(get_start);
        }
    }
}

fn get_index(queue: WriteQueue) -> usize {
    match queue {
        WriteQueue::Established(priority) => priority as usize,
        WriteQueue::Newcomer => PRIORITIES.len(),
    }
}
