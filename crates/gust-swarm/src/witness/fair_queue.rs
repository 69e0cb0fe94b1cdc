//! Shares a budget among sources, so that a flood from some cannot starve the others.

use std::collections::VecDeque;

use gust_wire::ConnectionId;
use rustc_hash::FxHashMap;

/// Items that wait in a source's own queue: twice the burst of headers that a viewer shows.
const MAX_SOURCE_LENGTH: usize = 16;
/// Items in the shared queue, about 12 MB of headers. Beyond it the oldest is dropped.
const MAX_SHARED_LENGTH: usize = 16_384;

/// The party that an item is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Source {
    Connection(ConnectionId),
    /// The excess of every source, and the items of closed connections.
    Shared,
}

#[derive(Debug)]
pub(super) struct FairQueue<T> {
    queues: FxHashMap<Source, SourceQueue<T>>,
    closed_connections: Vec<ConnectionId>,
    turn_count: u64,
}

#[derive(Debug)]
struct SourceQueue<T> {
    /// Never empty.
    items: VecDeque<T>,
    /// The value of `turn_count` when the queue was created or last served.
    last_turn: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            queues: FxHashMap::default(),
            closed_connections: Vec::new(),
            turn_count: 0,
        }
    }
}

impl<T: PartialEq> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Queues `item`, unless an equal one waits in the queue of `connection`.
    pub fn push_item(&mut self, connection: ConnectionId, item: T) {
        self.push_from(Source::Connection(connection), item);
    }

    fn push_from(&mut self, source: Source, item: T) {
        self.turn_count += 1;
        let queue = self.queues.entry(source).or_insert(SourceQueue {
            items: VecDeque::new(),
            last_turn: self.turn_count,
        });
        let items = &mut queue.items;
        if source == Source::Shared {
            if items.len() == MAX_SHARED_LENGTH {
                items.pop_front();
            }
        } else if items.contains(&item) {
            return;
        } else if items.len() == MAX_SOURCE_LENGTH {
            return self.push_from(Source::Shared, item);
        }
        items.push_back(item);
    }

    /// Moves the items of `connection` to the shared queue after the next [`Self::serve_items`].
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.queues.contains_key(&Source::Connection(connection)) {
            self.closed_connections.push(connection);
        }
    }

    /// Offers the sources' first items to `try_process` in turn, and removes those for which it
    /// returns true. A source whose item is refused keeps its turn for the next call.
    pub fn serve_items(&mut self, mut try_process: impl FnMut(&T) -> bool) {
        let mut schedule = self.build_schedule();
        while let Some(source) = schedule.pop_front() {
            if let Some(queue) = self.queues.get_mut(&source)
                && queue.items.pop_front_if(|item| try_process(item)).is_some()
            {
                self.turn_count += 1;
                queue.last_turn = self.turn_count;
                if queue.items.is_empty() {
                    self.queues.remove(&source);
                } else {
                    schedule.push_back(source);
                }
            }
        }
        for connection in std::mem::take(&mut self.closed_connections) {
            let queue = self.queues.remove(&Source::Connection(connection));
            for item in queue.into_iter().flat_map(|queue| queue.items) {
                self.push_from(Source::Shared, item);
            }
        }
    }

    /// Alternates between the shortest queue, which overtakes any number of backlogged sources,
    /// and the one that has waited longest, which bounds every source's delay.
    fn build_schedule(&self) -> VecDeque<Source> {
        let mut by_turn: Vec<_> = self.queues.iter().collect();
        by_turn.sort_unstable_by_key(|(_, queue)| queue.last_turn);
        let mut by_length = by_turn.clone();
        by_length.sort_by_key(|(_, queue)| queue.items.len());
        let pairs = by_length.into_iter().zip(by_turn);
        pairs
            .flat_map(|((&shortest, _), (&oldest, _))| [shortest, oldest])
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_items(queue: &mut FairQueue<(u64, usize)>, connection: u64, count: usize) {
        for index in 0..count {
            queue.push_item(ConnectionId(connection), (connection, index));
        }
    }

    fn take_items(queue: &mut FairQueue<(u64, usize)>, count: usize) -> Vec<(u64, usize)> {
        let mut served = Vec::new();
        queue.serve_items(|&item| {
            let is_admitted = served.len() < count;
            served.extend(is_admitted.then_some(item));
            is_admitted
        });
        served
    }

    #[test]
    fn short_queue_overtakes_backlogged_sources() {
        let mut queue = FairQueue::default();
        (1..=5000).for_each(|connection| push_items(&mut queue, connection, 2));
        push_items(&mut queue, 0, 1);
        assert_eq!(take_items(&mut queue, 1), [(0, 0)]);
    }

    #[test]
    fn long_queue_is_not_starved_by_short_ones() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, 0, 8);
        (1..=5000).for_each(|connection| push_items(&mut queue, connection, 1));
        assert!(take_items(&mut queue, 2).contains(&(0, 0)));
    }

    #[test]
    fn items_of_closed_connections_are_kept_up_to_the_shared_limit() {
        let mut queue = FairQueue::default();
        for connection in 0..2000 {
            push_items(&mut queue, connection, 20);
            queue.remove_connection(ConnectionId(connection));
        }
        take_items(&mut queue, 0);
        assert_eq!(take_items(&mut queue, usize::MAX).len(), MAX_SHARED_LENGTH);
        assert!(queue.is_empty());
    }
}
