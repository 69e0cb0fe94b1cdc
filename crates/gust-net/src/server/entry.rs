//! A worker's record of one connection, and the queues in which it waits for its turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use gust_wire::{ConnectionId, Priority};
use mio::net::TcpStream;

use super::handshake_queue::HandshakeQueue;
use super::rate_limit::MessageLimiter;
use crate::transport::{Connection, PRIORITIES, tls};

/// The `ClientHello` of a native client is about 220 bytes long.
const HELLO_PREFIX_LENGTH: usize = 512;
/// A client that gets no live media and sends again within this time is a newcomer: it is joining,
/// or retrying after a refusal. A viewer's idle control connection sends less often.
const NEWCOMER_INTERVAL: Duration = Duration::from_secs(3);

pub(super) struct Entry {
    pub id: ConnectionId,
    /// `None` while the TCP connection is being dialled.
    pub stream: Option<TcpStream>,
    pub connection: Box<Connection>,
    /// When the handshake or the close times out.
    pub deadline: Option<Instant>,
    pub read_state: ReadState,
    /// The connection was dialled, or its client claimed priority.
    pub has_priority: bool,
    /// Whether the latest read was a newcomer's.
    pub is_newcomer: bool,
    pub last_read_time: Instant,
    pub last_media_time: Option<Instant>,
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
        let now = Instant::now();
        let is_dialled = id.0.is_multiple_of(2);
        Self {
            id,
            stream: None,
            connection,
            deadline: None,
            read_state: if is_dialled {
                ReadState::Idle
            } else {
                ReadState::Accepted
            },
            has_priority: is_dialled,
            is_newcomer: !is_dialled,
            last_read_time: now,
            last_media_time: None,
            has_hangup: false,
            message_limiter: MessageLimiter::new(now),
            charged_bytes: 0,
            is_writable: false,
            write_priority: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadState {
    /// The client has sent nothing yet.
    Accepted,
    /// The client's first bytes arrived at this time, and wait in the [`HandshakeQueue`].
    AwaitingHandshake(Instant),
    Idle,
    Scheduled,
    PausedUntil(Instant),
}

/// Slots with work to do, each served round-robin.
#[derive(Default)]
pub(super) struct RunQueues {
    pub reads: VecDeque<usize>,
    pub priority_reads: VecDeque<usize>,
    pub newcomer_reads: VecDeque<usize>,
    pub handshakes: HandshakeQueue,
    pub writes: [VecDeque<usize>; PRIORITIES.len()],
}

impl RunQueues {
    /// Queues a connection whose first bytes have arrived.
    pub fn schedule_handshake(&mut self, slot: usize, entry: &mut Entry, now: Instant) {
        let mut prefix = [0; HELLO_PREFIX_LENGTH];
        let Some(Ok(length)) = entry.stream.as_ref().map(|stream| stream.peek(&mut prefix)) else {
            return;
        };
        entry.has_priority = tls::claims_priority(&prefix[..length]);
        entry.read_state = ReadState::AwaitingHandshake(now);
        self.handshakes.push(now, slot, entry.has_priority);
    }

    pub fn has_reads(&self) -> bool {
        !(self.reads.is_empty() && self.priority_reads.is_empty())
    }

    pub fn has_newcomers(&self) -> bool {
        !(self.newcomer_reads.is_empty() && self.handshakes.is_empty())
    }

    pub fn schedule_read(&mut self, slot: usize, entry: &mut Entry, now: Instant) {
        if entry.read_state == ReadState::Idle {
            entry.read_state = ReadState::Scheduled;
            let is_recent = |time| now - time < NEWCOMER_INTERVAL;
            entry.is_newcomer = !entry.has_priority
                && is_recent(entry.last_read_time)
                && !entry.last_media_time.is_some_and(is_recent);
            let queue = if entry.has_priority {
                &mut self.priority_reads
            } else if entry.is_newcomer {
                &mut self.newcomer_reads
            } else {
                &mut self.reads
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
