//! A worker's record of one connection, and the queues in which it waits for its turn.

use std::collections::VecDeque;
use std::time::Instant;

use gust_wire::{ConnectionId, Priority};
use mio::net::TcpStream;

use super::rate_limit::MessageLimiter;
use crate::transport::{Connection, PRIORITIES};

pub(super) struct Entry {
    pub id: ConnectionId,
    /// `None` while the TCP connection is being dialled.
    pub stream: Option<TcpStream>,
    pub connection: Box<Connection>,
    /// When the handshake or the close times out.
    pub deadline: Option<Instant>,
    pub read_state: ReadState,
    /// The peer has closed: a short read does not mean that the end of the stream was seen.
    pub has_hangup: bool,
    pub message_limiter: MessageLimiter,
    /// This connection's share of the queue budget.
    pub charged_bytes: usize,
    pub is_writable: bool,
    /// The write queue that holds this entry. Its slot in any other queue is stale.
    pub write_priority: Option<Priority>,
}

impl Entry {
    pub fn new(id: ConnectionId, connection: Box<Connection>) -> Self {
        Self {
            id,
            stream: None,
            connection,
            deadline: None,
            read_state: ReadState::Idle,
            has_hangup: false,
            message_limiter: MessageLimiter::new(Instant::now()),
            charged_bytes: 0,
            is_writable: false,
            write_priority: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadState {
    Idle,
    Scheduled,
    PausedUntil(Instant),
}

/// Slots with work to do, each served round-robin.
#[derive(Default)]
pub(super) struct RunQueues {
    pub reads: VecDeque<usize>,
    pub handshakes: VecDeque<usize>,
    pub writes: [VecDeque<usize>; PRIORITIES.len()],
}

impl RunQueues {
    pub fn schedule_read(&mut self, slot: usize, entry: &mut Entry) {
        if entry.read_state == ReadState::Idle {
            entry.read_state = ReadState::Scheduled;
            let is_established = entry.connection.is_established();
            let queue = if is_established {
                &mut self.reads
            } else {
                &mut self.handshakes
            };
            queue.push_back(slot);
        }
    }

    pub fn schedule_write(&mut self, slot: usize, entry: &mut Entry) {
        let priority = entry
            .connection
            .pending_priority()
            .filter(|_| entry.is_writable);
        if let Some(changed) = priority.filter(|_| priority != entry.write_priority) {
            self.writes[changed as usize].push_back(slot);
        }
        entry.write_priority = priority;
    }

    pub fn next_write_priority(&self) -> Option<Priority> {
        PRIORITIES
            .into_iter()
            .find(|&priority| !self.writes[priority as usize].is_empty())
    }
}
