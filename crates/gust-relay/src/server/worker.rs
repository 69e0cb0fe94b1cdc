//! One thread's event loop over its share of the connections.
//!
//! Work runs in short turns of one [`CpuClass`] each, so a burst of joins cannot starve delivery
//! and a large fan-out cannot delay a control message for long.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::io::{self, Read, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use gust_log::RelayId;
use gust_wire::{ConnectionId, LocalHealth, Message, Priority};
use mio::{Events, Poll, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::ServerLimits;
use super::acceptor::LISTENER_TOKEN;
use super::cpu_load::{BusyTimer, LoadGauge};
use super::entry::{Entry, PeerKind, ReadState};
use super::memory_budget::MemoryBudget;
use super::metrics::TransportMetrics;
use super::rate_limit::EgressLimiter;
use super::run_queues::RunQueues;
use super::stream::Stream;
use super::uplink_meter::UplinkMeter;
use crate::schedule::{CpuClass, CpuScheduler, UplinkEstimate};
use gust_transport::read_monotonic_clock;
use gust_transport::{
    Buffers, Connection, HANDSHAKE_TIMEOUT, LINGER_TIMEOUT, OutgoingFrame, PRIORITIES, PushOutcome,
    TransportError,
};

/// A token outside the range of slab slots.
pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);

const EVENT_CAPACITY: usize = 1024;
/// Limit on each step of a turn, so that no kind of work waits for more than a few milliseconds.
pub(super) const TIME_SLICE: Duration = Duration::from_micros(500);
/// Limit on the turns between two polls of the sockets.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Messages read per second from a client. A 20 Mbit/s publisher sends about 60.
const CLIENT_MESSAGE_RATE: u32 = 2_000;
/// Messages read per second from a certified relay. One link carries five per channel.
const RELAY_MESSAGE_RATE: u32 = 20_000;
/// Eviction frees memory down to this share of the budget, which amortizes its scan.
const EVICTION_TARGET_PERCENT: usize = 75;
/// Queued parts outlive the node's cache, so those of a peer that does not read are checked this often.
const MEDIA_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What the main loop asks of a worker.
pub(super) enum WorkerCommand {
    /// Adds a connection, whose socket follows in `Attach`.
    Add(ConnectionId, Box<Connection>),
    Attach(ConnectionId, io::Result<Stream>),
    /// Adds a connection that another worker has released.
    Adopt(Box<Entry>),
    Send(ConnectionId, OutgoingFrame, Priority),
    Broadcast(Vec<ConnectionId>, OutgoingFrame, Priority),
    /// Refuses the connection unless its first bytes claim priority. It precedes `Attach`.
    RequirePriority(ConnectionId),
    /// Records that the peer is a certified relay.
    Promote(ConnectionId),
    /// Delivers what is queued, then closes.
    Close(ConnectionId),
    /// Closes at once, to make room for another connection.
    Displace(ConnectionId),
}

/// What a worker reports about a connection. `Removed` is always its last event.
pub(super) enum WorkerEvent {
    Established {
        peer: Option<RelayId>,
        forwarded_for: Option<IpAddr>,
        has_priority: bool,
    },
    Message {
        message: Message,
        is_newcomer: bool,
    },
    Overflowed,
    /// A refused client has asked for the records of the channel whose ID starts with `prefix`.
    Refused {
        stream: Stream,
        prefix: [u8; 16],
    },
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
    scheduler: CpuScheduler,
    busy_timer: BusyTimer,
    health: LocalHealth,
    /// When to check a slot's deadline and read pause. Stale timers are harmless.
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    buffers: Buffers,
    memory: MemoryBudget,
    received_messages: Vec<Message>,
    events: Vec<(ConnectionId, WorkerEvent)>,
    egress: Arc<EgressLimiter>,
    uplink_meter: UplinkMeter,
    /// Only the first worker has it.
    uplink_estimate: Option<UplinkEstimate>,
    metrics: TransportMetrics,
}

impl Worker {
    pub fn new(metrics: TransportMetrics) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            poll_events: Events::with_capacity(EVENT_CAPACITY),
            entries: Slab::new(),
            slots: FxHashMap::default(),
            run_queues: RunQueues::default(),
            scheduler: CpuScheduler::default(),
            health: LocalHealth::default(),
            busy_timer: BusyTimer::new(Instant::now()),
            timers: BinaryHeap::new(),
            buffers: Buffers::default(),
            memory: MemoryBudget::default(),
            received_messages: Vec::new(),
            events: Vec::new(),
            egress: Arc::new(EgressLimiter::new(Instant::now())),
            uplink_meter: UplinkMeter::new(Instant::now()),
            uplink_estimate: Some(UplinkEstimate::default()),
            metrics,
        })
    }

    /// Creates an empty worker that shares this one's limits and metrics.
    pub fn create_sibling(&self) -> io::Result<Self> {
        Ok(Self {
            egress: Arc::clone(&self.egress),
            memory: self.memory.create_sibling(),
            uplink_meter: self.uplink_meter.create_sibling(),
            uplink_estimate: None,
            ..Self::new(self.metrics.clone())?
        })
    }

    fn refuse_entry(&mut self, slot: usize, error: TransportError) {
        let entry = &mut self.entries[slot];
        if let Some(mut stream) = entry.stream.take() {
            match stream.find_record_request() {
                Some(prefix) if stream.deregister(self.poll.registry()).is_ok() => {
                    (self.events).push((entry.id, WorkerEvent::Refused { stream, prefix }));
                }
                _ => stream.send_busy_response(&[]),
            }
        }
        self.remove_entry(slot, error);
    }

    /// Sets the limits of this worker and its siblings.
    pub fn set_limits(&self, limits: ServerLimits) {
        self.egress.set_rate(limits.egress_bytes_per_second);
        self.memory
            .set_limit(limits.max_buffered_bytes, limits.max_broadcast_bytes);
    }

    /// Returns the counter of the bytes in the queued broadcasts of all workers.
    pub fn clone_broadcast_total(&self) -> Arc<AtomicUsize> {
        self.memory.clone_broadcast_total()
    }

    /// See [`UplinkEstimate::limit`].
    pub fn get_uplink_limit(&self) -> Option<u64> {
        self.uplink_estimate.as_ref()?.limit()
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn create_load_gauge(&self) -> LoadGauge {
        self.busy_timer.create_gauge()
    }

    pub fn measure_read_delay(&self, now: Instant) -> Duration {
        self.run_queues.measure_read_delay(now)
    }

    /// Returns the bytes that the connections of all workers hold.
    pub fn get_buffered_bytes(&self) -> usize {
        self.memory.get_total_bytes()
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
        self.busy_timer.record_sleep(sleep_start, now);
        match result {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(false),
            result => result?,
        }
        let mut is_listener_readable = false;
        // A set, because kqueue reports a slot once for reading and once for writing.
        let mut closing_slots = BTreeSet::new();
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
                        closing_slots.insert(slot);
                    }
                    ReadState::Accepted => {
                        self.run_queues.schedule_handshake(slot, entry, now);
                        if entry.lacks_required_priority() {
                            closing_slots.insert(slot);
                        }
                    }
                    _ => self.run_queues.schedule_read(slot, entry, now),
                }
            }
            if event.is_writable() && !entry.is_writable {
                entry.is_writable = true;
                self.run_queues.schedule_write(slot, entry);
            }
        }
        if !closing_slots.is_empty() {
            for slot in closing_slots {
                let entry = &mut self.entries[slot];
                if entry.has_hangup {
                    self.remove_entry(slot, TransportError::Abandoned);
                } else {
                    self.refuse_entry(slot, TransportError::ConnectionLimit);
                }
            }
            self.busy_timer.record_turn(CpuClass::Join, now.elapsed());
        }
        self.fire_timers(now);
        if let Some(sample) = self.uplink_meter.poll_sample(now, &mut self.entries)
            && let Some(estimate) = &mut self.uplink_estimate
        {
            estimate.record_sample(sample);
            self.egress.set_measured_rate(estimate.limit());
        }
        Ok(is_listener_readable)
    }

    fn compute_timeout(&self) -> Option<Duration> {
        let has_reads = |class| self.run_queues.has_reads(class);
        if CpuClass::ALL.into_iter().any(has_reads) || !self.events.is_empty() {
            return Some(Duration::ZERO);
        }
        let now = Instant::now();
        let writes = CpuClass::ALL
            .into_iter()
            .filter_map(|class| self.compute_write_delay(class, now));
        let timer = self
            .timers
            .peek()
            .map(|Reverse((time, _))| time.saturating_duration_since(now));
        writes.chain(timer).min()
    }

    /// Returns how long the next write of `class` must wait, if there is one.
    fn compute_write_delay(&self, class: CpuClass, now: Instant) -> Option<Duration> {
        let (_, priority) = self.run_queues.find_write_queue(class)?;
        Some(self.egress.compute_delay(priority, now))
    }

    fn fire_timers(&mut self, now: Instant) {
        while let Some(&Reverse((time, slot))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let clock = read_monotonic_clock();
            self.health.record_wakeup(clock, clock - (now - time));
            let Some(entry) = self.entries.get_mut(slot) else {
                continue;
            };
            if entry.media_check_at == Some(time) {
                entry.media_check_at = None;
                if entry.connection.drop_stale_media() {
                    self.events.push((entry.id, WorkerEvent::Overflowed));
                }
                self.finish_update(slot, Ok(()));
            } else if entry.deadline == Some(time) && self.health.is_late(clock) {
                // This thread was not running, so the peer may have answered in time.
                entry.deadline = None;
                self.set_deadline(slot, self.health.late_until() - clock);
            } else if entry.deadline == Some(time) {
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
            WorkerCommand::Adopt(entry) => self.adopt_entry(*entry),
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
            WorkerCommand::RequirePriority(id) => self.update_entry(id, |worker, slot| {
                worker.entries[slot].requires_priority = true;
                Ok(())
            }),
            WorkerCommand::Promote(id) => self.update_entry(id, |worker, slot| {
                worker.entries[slot].peer_kind = PeerKind::Relay;
                Ok(())
            }),
            WorkerCommand::Close(id) => self.update_entry(id, Self::begin_close),
            WorkerCommand::Displace(id) => {
                self.update_entry(id, |_, _| Err(TransportError::Displaced))
            }
        }
    }

    fn add_entry(&mut self, id: ConnectionId, connection: Box<Connection>) {
        let slot = self
            .entries
            .insert(Entry::new(id, connection, Instant::now()));
        self.slots.insert(id, slot);
        self.set_deadline(slot, HANDSHAKE_TIMEOUT);
    }

    /// Removes a connection, for another worker to adopt.
    pub fn release_entry(&mut self, id: ConnectionId) -> Option<Entry> {
        let slot = *self.slots.get(&id)?;
        let stream = self.entries[slot].stream.as_mut()?;
        stream.deregister(self.poll.registry()).ok()?;
        Some(self.take_entry(slot))
    }

    /// Registering the socket reports its readiness, which puts it in the run queues again.
    fn adopt_entry(&mut self, mut entry: Entry) {
        entry.read_state = match entry.read_state {
            ReadState::Accepted | ReadState::AwaitingHandshake(_) => ReadState::Accepted,
            _ => ReadState::Idle,
        };
        (entry.write_queue, entry.media_check_at) = (None, None);
        let (id, deadline, stream) = (entry.id, entry.deadline, entry.stream.take());
        let slot = self.entries.insert(entry);
        self.slots.insert(id, slot);
        self.timers
            .extend(deadline.map(|time| Reverse((time, slot))));
        let result = stream.map_or(Ok(()), |stream| self.attach_stream(slot, stream));
        self.finish_update(slot, result);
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
        let has_queued = |priority| entry.connection.has_queued(priority);
        if !entry.is_writable
            && entry.media_check_at.is_none()
            && (has_queued(Priority::Relay) || has_queued(Priority::Viewer))
        {
            let time = Instant::now() + MEDIA_CHECK_INTERVAL;
            entry.media_check_at = Some(time);
            self.timers.push(Reverse((time, slot)));
        }
        let held_bytes = entry.connection.count_exclusive_bytes()
            + entry
                .stream
                .as_ref()
                .map_or(0, Stream::count_buffered_bytes);
        self.memory
            .update_charge(&mut entry.memory_charge, held_bytes);
        if self.memory.is_above(100) {
            self.evict_connections();
        }
    }

    /// Closes the connections that have held the most memory for longest, clients before relays.
    fn evict_connections(&mut self) {
        let now = Instant::now();
        let mut candidates: BinaryHeap<_> = (self.entries.iter())
            .map(|(slot, entry)| {
                let is_client = entry.peer_kind != PeerKind::Relay;
                (is_client, entry.memory_charge.compute_cost(now), slot)
            })
            .filter(|&(_, cost, _)| cost > 0)
            .collect();
        while self.memory.is_above(EVICTION_TARGET_PERCENT)
            && let Some((_, _, slot)) = candidates.pop()
        {
            self.remove_entry(slot, TransportError::MemoryBudgetExceeded);
        }
    }

    fn take_entry(&mut self, slot: usize) -> Entry {
        let mut entry = self.entries.remove(slot);
        self.slots.remove(&entry.id);
        if let ReadState::AwaitingHandshake(arrival) = entry.read_state {
            self.run_queues.handshakes.remove(arrival, slot);
        }
        self.memory.update_charge(&mut entry.memory_charge, 0);
        entry
    }

    fn remove_entry(&mut self, slot: usize, error: TransportError) {
        let entry = self.take_entry(slot);
        let was_established = entry.connection.is_established();
        if matches!(error, TransportError::ClosedByPeer)
            && entry.connection.is_write_blocked()
            && let Some(stream) = &entry.stream
        {
            // A reset discards the socket's unsent bytes, which would occupy the peer's slow link.
            stream.discard_on_close();
        }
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

    fn attach_stream(&mut self, slot: usize, mut stream: Stream) -> Result<(), TransportError> {
        stream.register(self.registry(), Token(slot))?;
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
        if entry.connection.push_frame(frame, priority)? == PushOutcome::Overflowed
            || !entry.is_writable
                && self.memory.has_excess_broadcasts()
                && entry.connection.drop_delayed_viewer_media()
        {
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

    /// Returns the class of the next turn. `has_other_work` adds the work of the thread's owner.
    pub fn select_class(
        &mut self,
        now: Instant,
        can_read: bool,
        has_other_work: impl Fn(CpuClass) -> bool,
    ) -> Option<CpuClass> {
        let has_work = CpuClass::ALL.map(|class| {
            has_other_work(class)
                || can_read && self.run_queues.has_reads(class)
                || self.compute_write_delay(class, now) == Some(Duration::ZERO)
        });
        self.scheduler
            .select_class(|class| has_work[class as usize])
    }

    /// Records that a turn of `class` ran from `start` until now, and returns that time.
    pub fn finish_turn(&mut self, class: CpuClass, start: Instant) -> Instant {
        let now = Instant::now();
        self.scheduler.charge_time(class, now - start);
        self.metrics.work_nanoseconds[class as usize].add((now - start).as_nanos() as usize);
        self.busy_timer.record_turn(class, now - start);
        now
    }

    /// Records that the timers of the thread's owner ran for `duration`.
    pub fn record_timers(&mut self, duration: Duration) {
        self.busy_timer.record_turn(CpuClass::Live, duration);
    }

    /// Runs one time slice of the reads of `class`, and for `Join` one of handshakes.
    pub fn read_connections(&mut self, class: CpuClass) {
        self.run_read_slice(|worker, _| worker.run_queues.pop_read(class));
        if class == CpuClass::Join {
            self.run_read_slice(Self::pop_handshake);
        }
    }

    /// Returns the slot to handshake next, or the vacant slot of a client that was refused.
    fn pop_handshake(&mut self, now: Instant) -> Option<usize> {
        if let Some(slot) = self.run_queues.handshakes.pop_expired(now) {
            self.refuse_entry(slot, TransportError::HandshakeBacklog);
            return Some(slot);
        }
        let slot = self.run_queues.handshakes.pop(now)?;
        self.entries[slot].read_state = ReadState::Scheduled;
        Some(slot)
    }

    fn run_read_slice(&mut self, pop_slot: impl Fn(&mut Self, Instant) -> Option<usize>) {
        let mut now = Instant::now();
        let end = now + TIME_SLICE;
        while now < end
            && let Some(slot) = pop_slot(self, now)
        {
            let entry = self.entries.get(slot);
            if entry.is_some_and(|entry| entry.read_state == ReadState::Scheduled) {
                let result = self.read_entry(slot, now);
                self.finish_update(slot, result);
            }
            now = Instant::now();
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
                    has_priority: entry.peer_kind != PeerKind::Client,
                },
            ));
        }
        let message_count = messages.len();
        entry.check_priority_claim(messages);
        let is_newcomer = entry.is_newcomer;
        self.events.extend(messages.drain(..).map(|message| {
            (
                entry.id,
                WorkerEvent::Message {
                    message,
                    is_newcomer,
                },
            )
        }));

        if let Err(error) = &result
            && let Some(alert) = entry.connection.take_alert(error)
            && let Some(stream) = &mut entry.stream
        {
            // The connection ends whether or not the alert is written.
            let _ = stream.write(&alert);
        }
        let transfer = result?;
        self.metrics.received_bytes.add(transfer.byte_count);
        let rate = if entry.peer_kind == PeerKind::Relay {
            RELAY_MESSAGE_RATE
        } else {
            CLIENT_MESSAGE_RATE
        };
        entry.read_state = ReadState::Idle;
        entry.record_read(now);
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

    /// Runs one time slice of the writes of `class`, highest priority first.
    pub fn write_connections(&mut self, class: CpuClass) {
        let mut now = Instant::now();
        let end = now + TIME_SLICE;
        if class == CpuClass::Live {
            self.run_queues.sort_backlogged_viewers(&self.entries, now);
        }
        while now < end
            && let Some((queue, priority)) = self.run_queues.find_write_queue(class)
            && let Some(lowest_priority) = self.find_lowest_permitted(priority, now)
            && let Some(slot) = self.run_queues.pop_write(queue)
        {
            let entry = self.entries.get(slot);
            if entry.is_some_and(|entry| entry.write_queue == Some(queue)) {
                let result = self.write_entry(slot, lowest_priority, now);
                self.finish_update(slot, result);
                now = Instant::now();
            }
        }
    }

    /// Returns the lowest priority, from `highest` down, that the egress cap lets write now.
    fn find_lowest_permitted(&self, highest: Priority, now: Instant) -> Option<Priority> {
        let mut candidates = PRIORITIES[highest as usize..].iter().copied();
        candidates.rfind(|&priority| self.egress.compute_delay(priority, now).is_zero())
    }

    fn write_entry(
        &mut self,
        slot: usize,
        lowest_priority: Priority,
        now: Instant,
    ) -> Result<(), TransportError> {
        let entry = &mut self.entries[slot];
        entry.write_queue = None;
        if entry.connection.drop_stale_media() {
            self.events.push((entry.id, WorkerEvent::Overflowed));
        }
        if entry.connection.has_queued(Priority::Viewer) {
            entry.record_media_write(now);
        }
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
        let written_bytes = &mut entry.socket_counts.written_bytes;
        *written_bytes = written_bytes.saturating_add(transfer.byte_count as u32);
        self.metrics.writes.add(1);
        self.egress.record_bytes(transfer.byte_count, now);
        if entry.connection.is_finished() {
            // Closing with unread input would send a reset that discards the data in flight, so
            // the socket stays open until the peer closes its side.
            stream.shut_down_output()?;
        }
        Ok(())
    }
}
