//! Input that waits for the processor. A host that is behind takes turns as the real server does,
//! with its scheduler and its input queue.

use std::collections::VecDeque;
use std::time::Duration;

use gust_check::{MILLISECOND, SECOND, Time};
use gust_log::Hash;
use gust_log::fixtures::{receive_record_copies, tag_serialized_records};
use gust_malicious::inspect::is_background_protocol;
use gust_relay::schedule::{CpuClass, CpuScheduler, InputQueue, QueuedInput};
use gust_wire::{ConnectionId, Input, measure_frame};
use rustc_hash::{FxHashMap, FxHashSet};

use super::connection::{Connection, Remote};
use super::{Packet, Transport, TransportEvent};
use crate::actors::{Environment, convert_to_instant};
use crate::simulator::diagnosis::Hop;
use crate::simulator::event::Scheduler;
use crate::simulator::topology::HostId;

/// Input is handled at once if the processor is at most this far behind, which saves an event.
const READ_HORIZON: Time = 2 * MILLISECOND;
/// The real server's time slice, and the most that it reads from one connection in one turn.
const TIME_SLICE: Time = MILLISECOND / 2;
const READ_BUFFER_LENGTH: u64 = 128 * 1024;
/// A sender stops while this much of its data is unread.
const RECEIVE_WINDOW: u64 = 256 * 1024;
/// The window reopens explicitly. This only bounds the wait if that packet is lost.
const WINDOW_PROBE_INTERVAL: Time = 10 * SECOND;
/// The real server's limits. Once the oldest client has waited for the first time, the newest goes
/// first. A client that has waited for the second, or exceeds the connection limit, is refused.
const MAX_FIFO_DELAY: Time = 250 * MILLISECOND;
const MAX_HANDSHAKE_DELAYS: [Time; 2] = [500 * MILLISECOND, 3 * SECOND];
const MAX_CONSECUTIVE_REFUSAL_COUNT: u8 = 5;
const MAX_CONNECTION_COUNT: usize = 100_000;

#[derive(Default)]
pub(super) struct ReceiveQueue {
    buffers: FxHashMap<ConnectionId, SocketBuffer>,
    /// By [`CpuClass`], the connections with unread data and since when.
    readable: [VecDeque<(ConnectionId, Time)>; CpuClass::ALL.len()],
    /// By whether the client has priority. The two kinds alternate.
    handshakes: [VecDeque<(Time, Remote)>; 2],
    handshake_count: usize,
    refusal_count: u8,
    /// The hosts and tokens of the waiting handshakes whose clients have given up.
    abandoned: FxHashSet<(HostId, u32)>,
    /// The inputs that open a connection, which bypass `inputs`.
    openings: VecDeque<Input>,
    inputs: InputQueue,
    hops: FxHashMap<(ConnectionId, Hash), Box<Hop>>,
    scheduler: CpuScheduler,
    turn: Option<Turn>,
    /// When the next turn is scheduled.
    turn_time: Option<Time>,
    /// When the processor was to finish the previous turn.
    turn_end_time: Time,
}

#[derive(Default)]
struct SocketBuffer {
    packets: VecDeque<Packet>,
    byte_count: u64,
    is_window_closed: bool,
}

#[derive(Clone, Copy)]
struct Turn {
    class: CpuClass,
    start_time: Time,
    delivery_end_time: Time,
}

impl ReceiveQueue {
    /// Notes the reset of a connection that this host may not have accepted yet.
    pub fn abandon_handshake(&mut self, remote: Remote) {
        if self.has_handshakes() {
            self.abandoned.insert((remote.host, remote.token));
        }
    }

    /// Returns how long the oldest input that cannot be deferred has waited.
    pub fn measure_delay(&self, now: Time) -> Duration {
        let urgent = self.readable[..=CpuClass::Live as usize].iter();
        let oldest_time = urgent.filter_map(|queue| Some(queue.front()?.1)).min();
        let read_delay = convert_to_duration(now - oldest_time.unwrap_or(now));
        read_delay.max(self.inputs.measure_delay(convert_to_instant(now)))
    }

    fn has_handshakes(&self) -> bool {
        self.handshakes.iter().any(|waiting| !waiting.is_empty())
    }

    fn has_work(&self, class: CpuClass, can_read: bool) -> bool {
        let has_reads = !self.readable[class as usize].is_empty()
            || class == CpuClass::Join && self.has_handshakes();
        self.inputs.has_input(class) || can_read && has_reads
    }

    /// Returns the next client to answer, and whether it has waited too long.
    fn pop_handshake(&mut self, now: Time) -> Option<(Remote, bool)> {
        loop {
            self.handshake_count += 1;
            let index = [0, 1]
                .map(|offset| (self.handshake_count + offset) % 2)
                .into_iter()
                .find(|&index| !self.handshakes[index].is_empty())?;
            let waiting = &mut self.handshakes[index];
            let delay = now - waiting.front()?.0;
            let max_delay = MAX_HANDSHAKE_DELAYS[index];
            let is_expired = delay >= max_delay
                && (self.refusal_count < MAX_CONSECUTIVE_REFUSAL_COUNT
                    || now - waiting.back()?.0 >= max_delay);
            let (_, remote) = match delay >= MAX_FIFO_DELAY && !is_expired {
                true => waiting.pop_back()?,
                false => waiting.pop_front()?,
            };
            if !self.abandoned.remove(&(remote.host, remote.token)) {
                self.refusal_count = self.refusal_count.saturating_add(1) * u8::from(is_expired);
                return Some((remote, is_expired));
            }
        }
    }
}

impl Transport {
    /// Returns the input for `packet` if the node can take it now, and otherwise leaves the packet
    /// in the socket buffer.
    pub(super) fn receive_packet(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        id: ConnectionId,
        mut packet: Packet,
    ) -> Option<Input> {
        let now = scheduler.now;
        if let Packet::Data(frame) = &mut packet
            && let Some(hop) = &mut frame.hop
        {
            hop.delivery_time = now;
        }
        let class = match self.is_relay {
            true => self.connections.get_mut(&id)?.classify_read(scheduler),
            false => CpuClass::Live,
        };
        if self.is_keeping_up(now) {
            let is_background =
                matches!(&packet, Packet::Data(frame) if is_background_protocol(&frame.content.0));
            self.cpu
                .set_deferrable(class.is_deferrable() || is_background);
            self.cpu.set_weight(id.get_weight());
            self.cpu.charge_read(now, packet.get_length());
            self.cpu.charge_input(now);
            return self.deliver_packet(scheduler, environment, id, packet);
        }
        let connection = self.connections.get(&id)?;
        let queue = self.receive_queue.get_or_insert_default();
        let buffer = queue.buffers.entry(id).or_default();
        if buffer.packets.is_empty() {
            queue.readable[class as usize].push_back((id, now));
        }
        buffer.byte_count += packet.get_length();
        buffer.packets.push_back(packet);
        if buffer.byte_count > RECEIVE_WINDOW {
            buffer.is_window_closed = true;
            connection.send_throttle(scheduler, id, now + WINDOW_PROBE_INTERVAL);
        }
        self.schedule_turn(scheduler);
        None
    }

    pub(super) fn receive_hello(&mut self, scheduler: &mut Scheduler, remote: Remote) {
        // Writes are committed only a little ahead, so their backlog does not show in the idle time.
        let is_writing = self.is_egress_scheduled && self.cpu.get_idle_time() > scheduler.now;
        if self.is_keeping_up(scheduler.now) && !is_writing {
            self.cpu.set_deferrable(true);
            self.answer_hello(scheduler, remote, false);
        } else {
            let index = usize::from(scheduler.topology.has_priority(remote.host));
            let queue = self.receive_queue.get_or_insert_default();
            queue.handshakes[index].push_back((scheduler.now, remote));
            self.schedule_turn(scheduler);
        }
    }

    /// Runs the reads of one turn. Its inputs follow from [`Self::poll_input`].
    pub(super) fn begin_turn(&mut self, scheduler: &mut Scheduler, environment: &Environment) {
        let now = scheduler.now;
        let Some(mut queue) = self
            .receive_queue
            .take_if(|queue| queue.turn_time.is_some_and(|time| time <= now))
        else {
            return;
        };
        queue.turn_time = None;
        // Writes and timers run between turns. They are live work, and may have used up its share.
        let start_time = self.cpu.get_idle_time().max(now);
        let other_time = start_time - queue.turn_end_time.max(now);
        if other_time > 1 {
            queue
                .scheduler
                .select_class(|class| class == CpuClass::Live);
            queue
                .scheduler
                .charge_time(CpuClass::Live, convert_to_duration(other_time));
        }
        let overfull_class = queue.inputs.find_overfull_class();
        let is_writing = other_time > 1 && self.is_egress_scheduled;
        let has_work = CpuClass::ALL.map(|class| {
            queue.has_work(class, overfull_class.is_none()) || class == CpuClass::Live && is_writing
        });
        let class = queue
            .scheduler
            .select_class(|class| has_work[class as usize])
            .unwrap_or(CpuClass::Live);
        self.cpu.set_deferrable(class.is_deferrable());
        if overfull_class.is_none() && !(class == CpuClass::Join && queue.inputs.has_input(class)) {
            self.read_connections(scheduler, environment, &mut queue, class);
        }
        queue.turn = Some(Turn {
            class: overfull_class
                .filter(|_| !queue.inputs.has_input(class))
                .unwrap_or(class),
            start_time,
            delivery_end_time: self.cpu.get_idle_time().max(now) + TIME_SLICE,
        });
        self.receive_queue = Some(queue);
    }

    /// Returns the next input of the current turn. Call it until it returns `None`.
    pub fn poll_input(&mut self, scheduler: &mut Scheduler) -> Option<Input> {
        let (now, queue) = (scheduler.now, self.receive_queue.as_mut()?);
        let turn = queue.turn?;
        if let Some(input) = queue.openings.pop_front() {
            self.cpu.set_weight(input.connection().get_weight());
            return Some(input);
        }
        while self.cpu.get_idle_time() < turn.delivery_end_time
            && let Some(queued) = queue.inputs.pop(convert_to_instant(now), turn.class)
        {
            let QueuedInput::Ready(input) = queued else {
                continue;
            };
            if let Input::Message {
                connection,
                message,
            } = &input
            {
                receive_record_copies(tag_serialized_records(|| measure_frame(message)).1);
                self.received_hop = message
                    .header()
                    .and_then(|header| queue.hops.remove(&(*connection, header.hash())));
            }
            self.cpu.set_weight(input.connection().get_weight());
            self.cpu.charge_input(now);
            return Some(input);
        }
        let duration = convert_to_duration(self.cpu.get_idle_time() - turn.start_time);
        queue.scheduler.charge_time(turn.class, duration);
        queue.turn = None;
        self.schedule_turn(scheduler);
        None
    }

    fn schedule_turn(&mut self, scheduler: &mut Scheduler) {
        if let Some(queue) = &mut self.receive_queue
            && queue.turn_time.is_none()
            && CpuClass::ALL
                .into_iter()
                .any(|class| queue.has_work(class, true))
        {
            queue.turn_end_time = self.cpu.get_idle_time().max(scheduler.now + 1);
            queue.turn_time = Some(queue.turn_end_time);
            scheduler.schedule_transport(queue.turn_end_time, TransportEvent::Turn);
        }
    }

    fn is_keeping_up(&self, now: Time) -> bool {
        self.cpu.get_idle_time() <= now + READ_HORIZON
            && self
                .receive_queue
                .as_ref()
                .is_none_or(|queue| queue.turn_time.is_none())
    }

    fn answer_hello(&mut self, scheduler: &mut Scheduler, remote: Remote, is_expired: bool) {
        let weight = scheduler.topology.get_link(remote.host).weight;
        self.cpu.set_weight(weight.into());
        let now = convert_to_instant(scheduler.now);
        let is_refused = is_expired
            || !(self.client_limiter).try_admit(now, self.client_rate, weight.into())
                && !scheduler.topology.has_priority(remote.host);
        if is_refused || self.connections.sum_weights() >= MAX_CONNECTION_COUNT {
            self.cpu.charge_refusal(scheduler.now);
            let delay = scheduler
                .topology
                .get_path(scheduler.host, remote.host)
                .delay;
            Connection::new(scheduler.now, remote).send_packet(
                scheduler,
                remote.connection,
                scheduler.now + delay,
                Packet::Busy(self.refusal_records.clone()),
            );
        } else {
            self.accept(scheduler, remote);
        }
    }

    /// Runs one time slice of reads, and for `Join` one of handshakes.
    fn read_connections(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        queue: &mut ReceiveQueue,
        class: CpuClass,
    ) {
        let now = scheduler.now;
        let end_time = self.cpu.get_idle_time().max(now) + TIME_SLICE;
        while self.cpu.get_idle_time() < end_time
            && let Some((id, _)) = queue.readable[class as usize].pop_front()
        {
            self.read_connection(scheduler, environment, queue, id, class);
        }
        if class == CpuClass::Join {
            let end_time = self.cpu.get_idle_time().max(now) + TIME_SLICE;
            while self.cpu.get_idle_time() < end_time
                && let Some((remote, is_expired)) = queue.pop_handshake(now)
            {
                self.answer_hello(scheduler, remote, is_expired);
            }
            if !queue.has_handshakes() {
                queue.abandoned.clear();
            }
        }
    }

    /// Moves one read buffer of packets to the input queue.
    fn read_connection(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        queue: &mut ReceiveQueue,
        id: ConnectionId,
        class: CpuClass,
    ) {
        let (now, instant) = (scheduler.now, convert_to_instant(scheduler.now));
        let mut buffer = queue.buffers.remove(&id).unwrap_or_default();
        let mut length = 0;
        self.cpu.set_weight(id.get_weight());
        while length < READ_BUFFER_LENGTH
            && self.connections.get(&id).is_some()
            && let Some(packet) = buffer.packets.pop_front()
        {
            length += packet.get_length();
            match self.deliver_packet(scheduler, environment, id, packet) {
                Some(Input::Message { message, .. }) => {
                    if let Some((hop, header)) = self.received_hop.take().zip(message.header()) {
                        queue.hops.insert((id, header.hash()), hop);
                    }
                    queue
                        .inputs
                        .push_message(instant, id, message, class == CpuClass::Join);
                }
                Some(Input::Closed { reason, .. }) => {
                    queue.inputs.push_closure(instant, id, reason)
                }
                opening => queue.openings.extend(opening),
            }
        }
        self.cpu.charge_read(now, length);
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        buffer.byte_count -= length;
        if buffer.byte_count <= RECEIVE_WINDOW && std::mem::take(&mut buffer.is_window_closed) {
            connection.send_throttle(scheduler, id, now);
        }
        if !buffer.packets.is_empty() {
            queue.buffers.insert(id, buffer);
            queue.readable[class as usize].push_back((id, now));
        }
    }
}

fn convert_to_duration(time: Time) -> Duration {
    Duration::from_micros(time.max(0) as u64)
}
