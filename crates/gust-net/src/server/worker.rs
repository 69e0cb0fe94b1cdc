//! One thread's event loop over its share of the connections.
//!
//! A worker alternates short time slices of reading, handshaking and writing, so a burst of joins
//! cannot starve delivery and a large fan-out cannot delay a control message for long.
//! Relays and publishers have a slice of their own. When established connections fall behind,
//! newcomers wait.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gust_log::RelayId;
use gust_wire::{ConnectionId, Message, Priority};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::cpu_load::BusyTimer;
use super::entry::{Entry, ReadState, RunQueues};
use super::metrics::TransportMetrics;
use super::rate_limit::EgressLimiter;
use super::throttle::{NewcomerWork, Throttle};
use crate::transport::{
    Buffers, Connection, HANDSHAKE_TIMEOUT, LINGER_TIMEOUT, OutgoingFrame, PRIORITIES, PushOutcome,
    TransportError,
};

/// Tokens outside the range of slab slots.
pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
pub(super) const LISTENER_TOKEN: Token = Token(usize::MAX - 1);

const EVENT_CAPACITY: usize = 1024;
/// Short enough that no kind of work waits for more than a few milliseconds.
const READ_SLICE: Duration = Duration::from_micros(500);
const WRITE_SLICE: Duration = Duration::from_micros(1500);

/// Messages read per second from a client. A 20 Mbit/s publisher sends about 60.
const CLIENT_MESSAGE_RATE: u32 = 2_000;
/// Messages read per second from a peer with a key. One link carries five per channel.
const RELAY_MESSAGE_RATE: u32 = 20_000;

/// Limit on the control and bulk bytes that all connections of a worker have queued. Without it,
/// clients that send requests and read nothing would each hold a full queue.
const QUEUE_BUDGET: usize = 256 << 20;
/// Added for each connection, so that a control record sent to all of them always fits.
const QUEUE_BUDGET_PER_CONNECTION: usize = 4 << 10;

/// What the main loop asks of a worker.
pub(super) enum WorkerCommand {
    /// Adds a connection, whose socket follows in `Attach`.
    Add(ConnectionId, Box<Connection>),
    Attach(ConnectionId, io::Result<TcpStream>),
    Send(ConnectionId, OutgoingFrame, Priority),
    Broadcast(Vec<ConnectionId>, OutgoingFrame, Priority),
    /// Delivers what is queued, then closes.
    Close(ConnectionId),
}

/// What a worker reports about a connection. `Removed` is always its last event.
pub(super) enum WorkerEvent {
    Established {
        peer: Option<RelayId>,
        forwarded_for: Option<IpAddr>,
    },
    Message(Message),
    Overflowed,
    Removed {
        error: TransportError,
        was_established: bool,
    },
}

pub(super) struct Worker {
    poll: Poll,
    poll_events: Events,
    entries: Slab<Entry>,
    slots: FxHashMap<ConnectionId, usize>,
    run_queues: RunQueues,
    pub throttle: Throttle,
    pub busy_timer: BusyTimer,
    /// When to check a slot's deadline and read pause. Stale timers are harmless.
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    buffers: Buffers,
    /// The sum of the entries' `charged_bytes`.
    queued_bytes: usize,
    received_messages: Vec<Message>,
    events: Vec<(ConnectionId, WorkerEvent)>,
    egress: Option<Arc<EgressLimiter>>,
    metrics: TransportMetrics,
}

impl Worker {
    pub fn new(egress: Option<Arc<EgressLimiter>>, metrics: TransportMetrics) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            poll_events: Events::with_capacity(EVENT_CAPACITY),
            entries: Slab::new(),
            slots: FxHashMap::default(),
            run_queues: RunQueues::default(),
            throttle: Throttle::default(),
            busy_timer: BusyTimer::new(Instant::now()),
            timers: BinaryHeap::new(),
            buffers: Buffers::new(),
            queued_bytes: 0,
            received_messages: Vec::new(),
            events: Vec::new(),
            egress,
            metrics,
        })
    }

    /// Creates an empty worker that shares this one's egress cap and metrics.
    pub fn create_sibling(&self) -> io::Result<Self> {
        Self::new(self.egress.clone(), self.metrics.clone())
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn take_events(&mut self) -> Vec<(ConnectionId, WorkerEvent)> {
        std::mem::take(&mut self.events)
    }

    /// Waits until there is work or `timeout` elapses. Returns whether a listener became readable.
    pub fn wait_for_work(&mut self, timeout: Option<Duration>) -> io::Result<bool> {
        let timeout = timeout.into_iter().chain(self.compute_timeout()).min();
        let start = Instant::now();
        let result = self.poll.poll(&mut self.poll_events, timeout);
        let now = Instant::now();
        let sleep_start = if timeout == Some(Duration::ZERO) {
            now
        } else {
            start
        };
        self.busy_timer.exclude_interval(sleep_start, now);
        match result {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(false),
            result => result?,
        }
        let mut is_listener_readable = false;
        // A set, because kqueue reports a slot once for reading and once for writing.
        let mut abandoned_slots = BTreeSet::new();
        for event in &self.poll_events {
            let Token(slot) = event.token();
            is_listener_readable |= event.token() == LISTENER_TOKEN;
            let Some(entry) = self.entries.get_mut(slot) else {
                continue;
            };
            entry.has_hangup |= event.is_read_closed() || event.is_error();
            if event.is_readable() || entry.has_hangup {
                match entry.read_state {
                    ReadState::Accepted | ReadState::AwaitingHandshake(_) if entry.has_hangup => {
                        abandoned_slots.insert(slot);
                    }
                    ReadState::Accepted => self.run_queues.schedule_handshake(slot, entry, now),
                    _ => self.run_queues.schedule_read(slot, entry, now),
                }
            }
            if event.is_writable() && !entry.is_writable {
                entry.is_writable = true;
                self.run_queues.schedule_write(slot, entry);
            }
        }
        if !abandoned_slots.is_empty() {
            for slot in abandoned_slots {
                self.remove_entry(slot, TransportError::Abandoned);
            }
            self.busy_timer.exclude_interval(now, Instant::now());
        }
        self.fire_timers(now);
        Ok(is_listener_readable)
    }

    fn compute_timeout(&self) -> Option<Duration> {
        let queues = &self.run_queues;
        if queues.has_reads() || queues.has_newcomers() || !self.events.is_empty() {
            return Some(Duration::ZERO);
        }
        let now = Instant::now();
        let write = queues
            .next_write_priority()
            .map(|priority| self.compute_egress_delay(priority, now));
        let timer = self
            .timers
            .peek()
            .map(|Reverse((time, _))| time.saturating_duration_since(now));
        write.into_iter().chain(timer).min()
    }

    fn compute_egress_delay(&self, priority: Priority, now: Instant) -> Duration {
        self.egress
            .as_ref()
            .map_or(Duration::ZERO, |egress| egress.compute_delay(priority, now))
    }

    fn fire_timers(&mut self, now: Instant) {
        while let Some(&Reverse((time, slot))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let Some(entry) = self.entries.get_mut(slot) else {
                continue;
            };
            if entry.deadline == Some(time) {
                self.remove_entry(slot, TransportError::Timeout);
            } else if entry.read_state == ReadState::PausedUntil(time) {
                entry.read_state = ReadState::Idle;
                self.run_queues.schedule_read(slot, entry, now);
            }
        }
    }

    pub fn apply_command(&mut self, command: WorkerCommand) {
        match command {
            WorkerCommand::Add(id, connection) => self.add_entry(id, connection),
            WorkerCommand::Attach(id, stream) => {
                self.update_entry(id, |worker, slot| worker.attach_stream(slot, stream?));
            }
            WorkerCommand::Send(id, frame, priority) => {
                self.update_entry(id, |worker, slot| worker.queue_frame(slot, frame, priority));
            }
            WorkerCommand::Broadcast(ids, frame, priority) => {
                for id in ids {
                    self.update_entry(id, |worker, slot| {
                        worker.queue_frame(slot, frame.clone(), priority)
                    });
                }
            }
            WorkerCommand::Close(id) => self.update_entry(id, Self::begin_close),
        }
    }

    fn add_entry(&mut self, id: ConnectionId, connection: Box<Connection>) {
        let slot = self.entries.insert(Entry::new(id, connection));
        self.slots.insert(id, slot);
        self.set_deadline(slot, HANDSHAKE_TIMEOUT);
    }

    /// Runs `update` on the connection, if it still exists, and removes it on error.
    fn update_entry(
        &mut self,
        id: ConnectionId,
        update: impl FnOnce(&mut Self, usize) -> Result<(), TransportError>,
    ) {
        if let Some(&slot) = self.slots.get(&id) {
            let result = update(self, slot);
            self.finish_update(slot, result);
        }
    }

    fn finish_update(&mut self, slot: usize, result: Result<(), TransportError>) {
        if let Err(error) = result {
            return self.remove_entry(slot, error);
        }
        let entry = &mut self.entries[slot];
        self.run_queues.schedule_write(slot, entry);
        self.queued_bytes -= entry.charged_bytes;
        entry.charged_bytes = entry.connection.count_exclusive_bytes();
        self.queued_bytes += entry.charged_bytes;
        let budget = QUEUE_BUDGET + self.entries.len() * QUEUE_BUDGET_PER_CONNECTION;
        if self.queued_bytes > budget {
            // Freeing a quarter at once amortizes the scan.
            self.evict_longest_queues(budget - QUEUE_BUDGET / 4);
        }
    }

    fn evict_longest_queues(&mut self, target_bytes: usize) {
        let mut queues: BinaryHeap<_> = self
            .entries
            .iter()
            .map(|(slot, entry)| (entry.charged_bytes, slot))
            .collect();
        while self.queued_bytes > target_bytes
            && let Some((_, slot)) = queues.pop()
        {
            self.remove_entry(slot, TransportError::QueueBudgetExceeded);
        }
    }

    fn remove_entry(&mut self, slot: usize, error: TransportError) {
        let entry = self.entries.remove(slot);
        self.slots.remove(&entry.id);
        if let ReadState::AwaitingHandshake(arrival) = entry.read_state {
            self.run_queues.handshakes.remove(arrival, slot);
        }
        self.queued_bytes -= entry.charged_bytes;
        let was_established = entry.connection.is_established();
        self.events.push((
            entry.id,
            WorkerEvent::Removed {
                error,
                was_established,
            },
        ));
    }

    /// Sets the deadline unless one is already running.
    fn set_deadline(&mut self, slot: usize, timeout: Duration) {
        let entry = &mut self.entries[slot];
        if entry.deadline.is_none() {
            let deadline = Instant::now() + timeout;
            entry.deadline = Some(deadline);
            self.timers.push(Reverse((deadline, slot)));
        }
    }

    fn attach_stream(&mut self, slot: usize, mut stream: TcpStream) -> Result<(), TransportError> {
        self.registry().register(
            &mut stream,
            Token(slot),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.entries[slot].stream = Some(stream);
        Ok(())
    }

    fn queue_frame(
        &mut self,
        slot: usize,
        frame: OutgoingFrame,
        priority: Priority,
    ) -> Result<(), TransportError> {
        let entry = &mut self.entries[slot];
        if entry.connection.push_frame(frame, priority)? == PushOutcome::Overflowed {
            self.events.push((entry.id, WorkerEvent::Overflowed));
        }
        Ok(())
    }

    fn begin_close(&mut self, slot: usize) -> Result<(), TransportError> {
        let connection = &mut self.entries[slot].connection;
        if !connection.is_established() {
            return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into());
        }
        connection.begin_close();
        self.set_deadline(slot, LINGER_TIMEOUT);
        Ok(())
    }

    /// Runs one time slice of priority reads, and one for other established connections.
    pub fn read_connections(&mut self) {
        self.run_read_slice(|worker, _| worker.run_queues.priority_reads.pop_front());
        self.run_read_slice(|worker, _| worker.run_queues.reads.pop_front());
    }

    /// Runs one time slice of newcomers' reads and one of handshakes.
    ///
    /// This work takes whatever time is spare. If it counted as load, a raid would make every relay
    /// refuse the viewers that it had just spent that time on.
    pub fn serve_newcomers(&mut self) {
        if !self.run_queues.has_newcomers() {
            return;
        }
        let start = Instant::now();
        self.run_read_slice(
            |Self {
                 run_queues,
                 throttle,
                 ..
             },
             _| {
                run_queues
                    .newcomer_reads
                    .pop_front_if(|_| throttle.try_acquire(NewcomerWork::Read))
            },
        );
        self.run_read_slice(
            |Self {
                 run_queues,
                 throttle,
                 entries,
                 ..
             },
             now| {
                let slot = run_queues
                    .handshakes
                    .pop(now, || throttle.try_acquire(NewcomerWork::Handshake))?;
                entries[slot].read_state = ReadState::Scheduled;
                Some(slot)
            },
        );
        self.busy_timer.exclude_interval(start, Instant::now());
    }

    fn run_read_slice(&mut self, pop_slot: fn(&mut Self, Instant) -> Option<usize>) {
        let mut now = Instant::now();
        let end = now + READ_SLICE;
        while now < end
            && let Some(slot) = pop_slot(self, now)
        {
            if let Some(entry) = self.entries.get(slot)
                && entry.read_state == ReadState::Scheduled
            {
                if !entry.is_newcomer {
                    self.throttle.record_operation();
                }
                let result = self.read_entry(slot, now);
                self.finish_update(slot, result);
                now = Instant::now();
            }
        }
    }

    fn read_entry(&mut self, slot: usize, now: Instant) -> Result<(), TransportError> {
        let entry = &mut self.entries[slot];
        let Some(stream) = &mut entry.stream else {
            return Ok(());
        };
        let connection = &mut entry.connection;
        let was_established = connection.is_established();
        let messages = &mut self.received_messages;
        let result =
            connection.read_from(&mut self.buffers, messages, |buffer| stream.read(buffer));

        let (peer, forwarded_for) = (connection.peer(), connection.forwarded_for());
        if !was_established && connection.is_established() {
            entry.deadline = None;
            self.events.push((
                entry.id,
                WorkerEvent::Established {
                    peer,
                    forwarded_for,
                },
            ));
        }
        let message_count = messages.len();
        self.events.extend(
            messages
                .drain(..)
                .map(|message| (entry.id, WorkerEvent::Message(message))),
        );

        if let Err(error) = &result
            && let Some(alert) = connection.take_alert(error)
        {
            // The connection ends whether or not the alert is written.
            let _ = stream.write(&alert);
        }
        let transfer = result?;
        self.metrics.received_bytes.add(transfer.byte_count);
        let rate = if peer.is_some() {
            RELAY_MESSAGE_RATE
        } else {
            CLIENT_MESSAGE_RATE
        };
        entry.read_state = ReadState::Idle;
        entry.last_read_time = now;
        if let Some(resume_time) = entry
            .message_limiter
            .record_messages(message_count, rate, now)
        {
            entry.read_state = ReadState::PausedUntil(resume_time);
            self.timers.push(Reverse((resume_time, slot)));
        } else if !transfer.is_blocked || (entry.has_hangup && transfer.byte_count > 0) {
            self.run_queues.schedule_read(slot, entry, now);
        }
        if entry.connection.is_closing() {
            self.set_deadline(slot, LINGER_TIMEOUT);
        }
        Ok(())
    }

    /// Runs one time slice of writes, highest priority first.
    pub fn write_connections(&mut self) {
        let mut now = Instant::now();
        let end = now + WRITE_SLICE;
        while now < end
            && let Some(priority) = self.run_queues.next_write_priority()
            && let Some(lowest_priority) = self.find_lowest_permitted(priority, now)
            && let Some(slot) = self.run_queues.writes[priority as usize].pop_front()
        {
            if let Some(entry) = self.entries.get_mut(slot)
                && entry.write_priority == Some(priority)
            {
                if entry.connection.has_queued(Priority::Viewer) {
                    (entry.is_newcomer, entry.last_media_time) = (false, Some(now));
                }
                let is_deferrable = priority == Priority::Bulk
                    || (entry.is_newcomer && priority == Priority::Control);
                let result = self.write_entry(slot, lowest_priority, now);
                self.finish_update(slot, result);
                let start = std::mem::replace(&mut now, Instant::now());
                if is_deferrable {
                    self.busy_timer.exclude_interval(start, now);
                } else {
                    self.throttle.record_operation();
                }
            }
        }
        let has_live_writes = now >= end
            && self
                .run_queues
                .next_write_priority()
                .is_some_and(|priority| priority < Priority::Bulk);
        self.throttle
            .record_backlog(now, has_live_writes || self.run_queues.has_reads());
    }

    /// Returns the lowest priority, from `highest` down, that the egress cap lets write now.
    fn find_lowest_permitted(&self, highest: Priority, now: Instant) -> Option<Priority> {
        let mut candidates = PRIORITIES[highest as usize..].iter().copied();
        candidates.rfind(|&priority| self.compute_egress_delay(priority, now).is_zero())
    }

    fn write_entry(
        &mut self,
        slot: usize,
        lowest_priority: Priority,
        now: Instant,
    ) -> Result<(), TransportError> {
        let entry = &mut self.entries[slot];
        entry.write_priority = None;
        let Some(stream) = &mut entry.stream else {
            return Ok(());
        };
        let transfer = entry
            .connection
            .write_to(&mut self.buffers, lowest_priority, |bytes| {
                stream.write(bytes)
            })?;
        entry.is_writable = !transfer.is_blocked;
        self.metrics.sent_bytes.add(transfer.byte_count);
        self.metrics.writes.add(1);
        if let Some(egress) = &self.egress {
            egress.record_bytes(transfer.byte_count, now);
        }
        if entry.connection.is_finished() {
            // Closing with unread input would send a reset that discards the data in flight, so
            // the socket stays open until the peer closes its side.
            stream.shutdown(Shutdown::Write)?;
        }
        Ok(())
    }
}
