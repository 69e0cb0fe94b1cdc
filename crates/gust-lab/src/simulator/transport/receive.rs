//! Input that waits for the processor, as in socket buffers. Like the real server, a busy host
//! alternates time slices of relays' and streamers' input, other input, and handshakes.

use std::collections::VecDeque;

use gust_check::{MILLISECOND, SECOND, Time};
use gust_wire::ConnectionId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::connection::Remote;
use super::cpu::{Cpu, READ_COST, RECEIVED_BYTE_COST};
use super::{Packet, Transport, TransportEvent};
use crate::simulator::event::Scheduler;
use crate::simulator::topology::HostId;

/// Input is handled at once if the processor is at most this far behind, which saves an event.
const READ_HORIZON: Time = MILLISECOND;
/// The real server's time slice, and the most that it reads from one connection in one turn.
const READ_SLICE: Time = MILLISECOND / 2;
const READ_BUFFER_LENGTH: u64 = 128 * 1024;
/// A sender stops while this much of its data is unread.
const RECEIVE_WINDOW: u64 = 256 * 1024;
/// The window reopens explicitly. This only bounds the wait if that packet is lost.
const WINDOW_PROBE_INTERVAL: Time = 10 * SECOND;
/// Once the oldest client has waited this long for its handshake, the newest goes first.
const MAX_FIFO_DELAY: Time = 250 * MILLISECOND;
/// Once established connections have waited this long, ordinary handshakes get a small share.
const MAX_BACKLOG_TIME: Time = 100 * MILLISECOND;
const THROTTLED_HANDSHAKE_SHARE: f32 = 0.08;

/// Queues are indexed by whether the peer has priority.
#[derive(Default)]
pub(super) struct ReceiveQueue {
    buffers: FxHashMap<ConnectionId, SocketBuffer>,
    readable: [VecDeque<ConnectionId>; 2],
    handshakes: [VecDeque<(Time, Remote)>; 2],
    /// The hosts and tokens of the waiting handshakes whose clients have given up.
    abandoned: FxHashSet<(HostId, u32)>,
    /// What has been read, and not yet passed to the node.
    batch: VecDeque<(ConnectionId, Packet)>,
    /// When a `ReadReady` event is scheduled.
    read_time: Option<Time>,
    backlogged_since: Option<Time>,
    next_handshake_time: Time,
}

#[derive(Default)]
struct SocketBuffer {
    packets: VecDeque<Packet>,
    byte_count: u64,
    is_window_closed: bool,
}

impl ReceiveQueue {
    pub fn pop_packet(&mut self) -> Option<(ConnectionId, Packet)> {
        self.batch.pop_front()
    }

    /// Notes the reset of a connection that this host may not have accepted yet.
    pub fn abandon_handshake(&mut self, remote: Remote) {
        if self.has_handshakes() {
            self.abandoned.insert((remote.host, remote.token));
        }
    }

    fn has_handshakes(&self) -> bool {
        self.handshakes.iter().any(|waiting| !waiting.is_empty())
    }

    fn pop_handshake(&mut self, now: Time, class: usize) -> Option<Remote> {
        let waiting = &mut self.handshakes[class];
        loop {
            let (_, remote) = match now - waiting.front()?.0 {
                ..MAX_FIFO_DELAY => waiting.pop_front()?,
                _ => waiting.pop_back()?,
            };
            if !self.abandoned.remove(&(remote.host, remote.token)) {
                return Some(remote);
            }
        }
    }
}

impl Transport {
    /// Returns `packet` if the node can take it now, and otherwise leaves it in the socket buffer.
    pub(super) fn receive_packet(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        packet: Packet,
    ) -> Option<Packet> {
        if self.is_keeping_up(scheduler.now) {
            charge_read(&mut self.cpu, scheduler.now, packet.get_length());
            return Some(packet);
        }
        let connection = self.connections.get(&id)?;
        let queue = self.receive_queue.get_or_insert_default();
        let buffer = queue.buffers.entry(id).or_default();
        if buffer.packets.is_empty() {
            let has_priority = scheduler.topology.has_priority(connection.remote.host);
            queue.readable[usize::from(has_priority)].push_back(id);
        }
        buffer.byte_count += packet.get_length();
        buffer.packets.push_back(packet);
        if buffer.byte_count > RECEIVE_WINDOW {
            buffer.is_window_closed = true;
            connection.send_throttle(scheduler, id, scheduler.now + WINDOW_PROBE_INTERVAL);
        }
        self.schedule_read(scheduler);
        None
    }

    pub(super) fn receive_hello(&mut self, scheduler: &mut Scheduler, remote: Remote) {
        if self.is_keeping_up(scheduler.now) {
            self.accept(scheduler, remote);
        } else {
            let class = usize::from(scheduler.topology.has_priority(remote.host));
            let queue = self.receive_queue.get_or_insert_default();
            queue.handshakes[class].push_back((scheduler.now, remote));
            self.schedule_read(scheduler);
        }
    }

    /// Runs one time slice of each kind of input. The packets follow from `poll_input`.
    pub(super) fn read_connections(&mut self, scheduler: &mut Scheduler) {
        let now = scheduler.now;
        let Some(mut queue) = self
            .receive_queue
            .take_if(|queue| queue.read_time == Some(now))
        else {
            return;
        };
        queue.read_time = None;
        for class in [1, 0] {
            let mut capacity = self.cpu.compute_capacity(READ_SLICE);
            while capacity > 0.0
                && let Some(id) = queue.readable[class].pop_front()
            {
                capacity -= self.read_connection(scheduler, &mut queue, id, class);
            }
        }
        let is_backlogged = !queue.buffers.is_empty();
        let since = queue.backlogged_since.unwrap_or(now);
        queue.backlogged_since = is_backlogged.then_some(since);
        let is_throttled = is_backlogged && now - since > MAX_BACKLOG_TIME;
        for class in [1, 0] {
            let mut capacity = self.cpu.compute_capacity(READ_SLICE) / 2.0;
            let is_limited = is_throttled && class == 0;
            while capacity > 0.0
                && !(is_limited && now < queue.next_handshake_time)
                && let Some(remote) = queue.pop_handshake(now, class)
            {
                let cost = self.accept(scheduler, remote);
                capacity -= cost;
                if is_limited {
                    let duration = cost / self.cpu.compute_capacity(1);
                    queue.next_handshake_time =
                        now + (duration / THROTTLED_HANDSHAKE_SHARE) as Time;
                }
            }
        }
        if !queue.has_handshakes() {
            queue.abandoned.clear();
        }
        self.receive_queue = Some(queue);
    }

    /// Schedules the next time slices if input waits.
    pub(super) fn schedule_read(&mut self, scheduler: &mut Scheduler) {
        let Some(queue) = self
            .receive_queue
            .as_mut()
            .filter(|queue| queue.read_time.is_none())
        else {
            return;
        };
        if !queue.buffers.is_empty() || queue.has_handshakes() {
            let time = self.cpu.get_idle_time().max(scheduler.now + 1);
            queue.read_time = Some(time);
            scheduler.schedule_transport(time, TransportEvent::ReadReady);
        }
    }

    fn is_keeping_up(&self, now: Time) -> bool {
        self.cpu.get_idle_time() <= now + READ_HORIZON
            && self
                .receive_queue
                .as_ref()
                .is_none_or(|queue| queue.read_time.is_none())
    }

    /// Moves one read buffer of packets to the batch, and returns the cost.
    fn read_connection(
        &mut self,
        scheduler: &mut Scheduler,
        queue: &mut ReceiveQueue,
        id: ConnectionId,
        class: usize,
    ) -> f32 {
        let buffer = queue
            .buffers
            .get_mut(&id)
            .expect("a readable connection has a buffer");
        let Some(connection) = self.connections.get(&id) else {
            queue.buffers.remove(&id);
            return 0.0;
        };
        let mut length = 0;
        while length < READ_BUFFER_LENGTH
            && let Some(packet) = buffer.packets.pop_front()
        {
            length += packet.get_length();
            queue.batch.push_back((id, packet));
        }
        buffer.byte_count -= length;
        if buffer.byte_count <= RECEIVE_WINDOW && std::mem::take(&mut buffer.is_window_closed) {
            connection.send_throttle(scheduler, id, scheduler.now);
        }
        if buffer.packets.is_empty() {
            queue.buffers.remove(&id);
        } else {
            queue.readable[class].push_back(id);
        }
        charge_read(&mut self.cpu, scheduler.now, length)
    }
}

fn charge_read(cpu: &mut Cpu, now: Time, length: u64) -> f32 {
    let cost = READ_COST + length as f32 * RECEIVED_BYTE_COST;
    cpu.charge_work(now, cost);
    cost
}
