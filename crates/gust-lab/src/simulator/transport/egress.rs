//! The uplink: strict priority between queues, and round robin between connections.

use gust_check::{MILLISECOND, Time};
use gust_log::fixtures::tag_serialized_records;
use gust_malicious::encode_invalid_frame;
use gust_transport::{PushOutcome, SendQueue};
use gust_wire::{
    CloseReason, ConnectionId, LiveMessage, MAX_FRAME_LENGTH, Message, PartRange, Priority,
    measure_delta_frame, measure_frame,
};
use rand::prelude::*;

use super::connection::{Connection, PACKET_LENGTH, Readiness};

use super::{Frame, Packet, Transport, TransportEvent};
use crate::actors::convert_to_instant;
use crate::simulator::diagnosis::Hop;
use crate::simulator::event::{EventKind, Scheduler};
use crate::simulator::topology::{Path, Reachability};

pub(super) const PRIORITIES: [Priority; 4] = [
    Priority::Control,
    Priority::Relay,
    Priority::Viewer,
    Priority::Bulk,
];
/// How far ahead frames are committed to the kernel, where nothing overtakes them.
const COMMIT_HORIZON: Time = 3 * MILLISECOND;
const MAX_VIEWER_BACKLOG: Time = 200 * MILLISECOND;
const SORT_INTERVAL: Time = 50 * MILLISECOND;
/// The server writes again while the kernel holds this much, so its CPU time does not idle the uplink.
const REFILL_LEAD: Time = MILLISECOND;
/// A TLS record adds 22 bytes to at most 16 KiB.
const RECORD_OVERHEAD: usize = 22;
const RECORD_LENGTH: usize = 1 << 14;

const fn add_tls_overhead(length: usize) -> u32 {
    (length + length.div_ceil(RECORD_LENGTH) * RECORD_OVERHEAD) as u32
}

/// Returns the number of the backlog in which frames of `priority` wait.
fn get_class(is_relay: bool, priority: Priority) -> usize {
    if is_relay || priority == Priority::Control {
        priority as usize
    } else {
        Priority::Bulk as usize
    }
}

fn count_frames(queue: &SendQueue<Frame>, is_relay: bool, class: usize) -> usize {
    let priorities = PRIORITIES
        .into_iter()
        .filter(|&priority| get_class(is_relay, priority) == class);
    priorities
        .map(|priority| queue.count_frames(priority))
        .sum()
}

impl Frame {
    pub(super) fn new(message: Message, hop: Option<Box<Hop>>) -> Self {
        let (length, record_tags) = tag_serialized_records(|| measure_frame(&message));
        Self {
            length: add_tls_overhead(measure_delta_frame(&message).unwrap_or(length)),
            is_invalid: encode_invalid_frame(&message).is_some(),
            content: (message, record_tags).into(),
            hop,
        }
    }
}

impl Transport {
    pub(super) fn send_frame(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        mut frame: Frame,
        priority: Priority,
    ) {
        let now = scheduler.now;
        let is_uplink_free =
            !self.is_egress_scheduled && self.get_uplink_idle_time() <= now + COMMIT_HORIZON;
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        if let Some(hop) = &mut frame.hop {
            hop.uplink_wait = -connection.uplink_wait.get();
        }
        if frame.length > add_tls_overhead(MAX_FRAME_LENGTH) {
            return scheduler
                .schedule_transport(now, TransportEvent::Failed(id, CloseReason::Disconnected));
        }
        if is_uplink_free && connection.is_established && connection.queue.is_none() {
            let path = scheduler
                .topology
                .get_path(scheduler.host, connection.remote.host);
            if let Readiness::Ready = connection.check_readiness(now, now + COMMIT_HORIZON, &path) {
                return self.transmit_frame(scheduler, id, &path, frame, priority);
            }
        }
        let queue = connection.queue.get_or_insert_default();
        if let Message::Live(LiveMessage::Cancelled(range)) = frame.content.0 {
            queue.remove_parts(range, |frame| PartRange::from_message(&frame.content.0));
        }
        queue.protect_saved_data(&frame.content.0, priority);
        // The queue's limit on one frame excludes TLS overhead.
        let length = (frame.length as usize).min(MAX_FRAME_LENGTH);
        match queue.push(convert_to_instant(now), frame, length, priority) {
            Ok(PushOutcome::Queued) => {}
            Ok(PushOutcome::Overflowed) => {
                return scheduler.schedule_transport(now, TransportEvent::Overflowed(id));
            }
            Err(_) => {
                return scheduler
                    .schedule_transport(now, TransportEvent::Failed(id, CloseReason::QueueFull));
            }
        }
        let class = get_class(self.is_relay, priority);
        if count_frames(queue, self.is_relay, class) == 1
            && connection.is_established
            && !connection.is_waiting
        {
            self.backlog[class].push_back(id);
            self.drain_backlog(scheduler);
        }
    }

    /// Returns a connection that was not ready to the uplink's backlog.
    pub(super) fn resume_connection(&mut self, scheduler: &mut Scheduler, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.is_waiting = false;
        if let Some(queue) = &connection.queue {
            for index in
                (0..PRIORITIES.len()).filter(|&index| count_frames(queue, self.is_relay, index) > 0)
            {
                self.backlog[index].push_back(id);
            }
            self.drain_backlog(scheduler);
        }
    }

    /// In a lasting backlog, the real server puts the longest-served viewers first.
    fn sort_backlogged_viewers(&mut self, now: Time) {
        let waiting = &mut self.backlog[Priority::Viewer as usize];
        if !waiting.is_empty() && now >= *self.sort_time.get_or_insert(now + MAX_VIEWER_BACKLOG) {
            self.sort_time = Some(now + SORT_INTERVAL);
            let get_start =
                |id: &ConnectionId| Some(self.connections.get(id)?.get_media_start(now));
            waiting.make_contiguous().sort_by_cached_key(get_start);
        }
    }

    pub(super) fn drain_backlog(&mut self, scheduler: &mut Scheduler) {
        self.sort_backlogged_viewers(scheduler.now);
        while !self.is_egress_scheduled
            && let Some(index) = self.backlog.iter().position(|waiting| !waiting.is_empty())
        {
            let idle_time = self.get_uplink_idle_time();
            if idle_time > scheduler.now + COMMIT_HORIZON {
                self.is_egress_scheduled = true;
                let refill_time = (self.egress_idle_time.saturating_sub(REFILL_LEAD))
                    .max(self.cpu.get_idle_time().saturating_sub(MILLISECOND / 10));
                scheduler.schedule_transport(refill_time, TransportEvent::EgressReady);
            } else if let Some(id) = self.backlog[index].pop_front() {
                if let Some(&later) = self.backlog[index].get(1) {
                    self.connections.prefetch_entry(later);
                }
                self.serve_connection(scheduler, id, index);
                if self.backlog[Priority::Viewer as usize].is_empty() {
                    self.sort_time = None;
                }
            }
        }
    }

    /// Sends the queued control messages, then a reset.
    pub(super) fn close_connection(&mut self, scheduler: &mut Scheduler, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let path = scheduler
            .topology
            .get_path(scheduler.host, connection.remote.host);
        if connection.is_established
            && path.reachability != Reachability::Blocked
            && let Some(mut queue) = connection.queue.take()
        {
            while let Some(frame) = queue.pop(Priority::Control) {
                self.transmit_frame(scheduler, id, &path, frame, Priority::Control);
            }
        }
        if let Some(mut connection) = self.connections.remove(&id) {
            connection.send_reset(scheduler, id);
        }
    }

    fn get_uplink_idle_time(&self) -> Time {
        self.egress_idle_time.max(self.cpu.get_idle_time())
    }

    fn serve_connection(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        class: usize,
    ) -> Option<()> {
        let now = scheduler.now;
        let connection = self
            .connections
            .get_mut(&id)
            .filter(|connection| !connection.is_waiting)?;
        let path = scheduler
            .topology
            .get_path(scheduler.host, connection.remote.host);
        match connection.check_readiness(now, now + COMMIT_HORIZON, &path) {
            Readiness::Ready => {
                let queue = connection.queue.as_mut()?;
                if queue.drop_stale_media(convert_to_instant(now)) {
                    scheduler.schedule_transport(now, TransportEvent::Overflowed(id));
                }
                let frame = queue.pop(PRIORITIES[class]);
                if count_frames(queue, self.is_relay, class) > 0 {
                    self.backlog[class].push_back(id);
                } else if queue.highest_priority().is_none() {
                    connection.queue = None;
                }
                self.transmit_frame(scheduler, id, &path, frame?, PRIORITIES[class]);
            }
            Readiness::WaitUntil(time) => {
                connection.is_waiting = true;
                scheduler.schedule_transport(time, TransportEvent::ConnectionReady(id));
            }
            Readiness::TimedOut => {
                scheduler
                    .schedule_transport(now, TransportEvent::Failed(id, CloseReason::Disconnected));
            }
        }
        Some(())
    }

    fn transmit_frame(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        path: &Path,
        mut frame: Frame,
        priority: Priority,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let is_own_write = connection.begin_write(scheduler.now, frame.length);
        self.cpu
            .charge_frame(scheduler.now, frame.length, is_own_write, id.get_weight());
        if matches!(frame.content.0, Message::Shard(_)) {
            self.cpu.charge_coding(scheduler.now, frame.length);
        }
        if priority == Priority::Viewer {
            connection.record_media_write(scheduler.now);
        }
        let first_start = self.egress_idle_time.max(self.cpu.get_idle_time());
        let is_cpu_bound = first_start > self.egress_idle_time;
        let link = scheduler.topology.get_link(scheduler.host);
        // The copies for a weighted peer leave one after the other, and it gets the mean of their times.
        let (duration, weight) = (
            (frame.length as f32 / link.bytes_per_micro) as Time,
            id.get_weight() as Time,
        );
        let start = first_start + duration * (weight - 1) / 2;
        self.egress_idle_time = first_start + duration * weight;
        self.usage.sent_bytes += u64::from(frame.length) * weight as u64;
        self.uplink_meter.sent_bytes += u64::from(frame.length) * weight as u64;
        let packet_count = frame.length.div_ceil(PACKET_LENGTH) as i32;
        let is_lost =
            path.loss > 0.0 && self.rng.random::<f32>() >= (1.0 - path.loss).powi(packet_count);
        let ready_time = connection.get_ready_time();
        let sent_time = connection.pace_bytes(start, frame.length, path);
        let arrival_time = sent_time
            + path.delay
            + self.rng.random_range(0..=scheduler.topology.jitter)
            + if is_lost { 2 * path.delay } else { 0 };
        if let Some(hop) = &mut frame.hop {
            let total_wait = connection.uplink_wait.get() + start - ready_time.max(hop.queued_time);
            let total_wait = connection.uplink_wait.advance_to(total_wait);
            hop.uplink_wait = (hop.uplink_wait + total_wait).min(start - hop.queued_time);
            // The whole wait goes to the resource that was the last to become free.
            hop.cpu_wait = if is_cpu_bound { hop.uplink_wait } else { 0 };
            hop.transmit_duration =
                ((frame.length as f32 / path.bytes_per_micro) as Time).min(sent_time - start);
            (hop.sent_time, hop.arrival_time) = (sent_time, arrival_time);
        }
        connection.send_packet(scheduler, id, arrival_time, Packet::Data(frame));
    }
}

impl Connection {
    /// Sends `packet` after everything sent before. `id` is this end's ID.
    pub(super) fn send_packet(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        arrival_time: Time,
        packet: Packet,
    ) {
        let arrival_time = self.last_arrival_time.advance_to(arrival_time);
        self.schedule_arrival(scheduler, id, arrival_time, packet);
    }

    /// A reset is not retransmitted: a peer that misses it finds out when it next sends.
    pub(super) fn send_reset(&mut self, scheduler: &mut Scheduler, id: ConnectionId) {
        let path = scheduler
            .topology
            .get_path(scheduler.host, self.remote.host);
        if path.reachability != Reachability::Blocked {
            self.send_packet(scheduler, id, scheduler.now + path.delay, Packet::Reset);
        }
    }

    /// Asks the peer to send nothing before `time`.
    pub(super) fn send_throttle(&self, scheduler: &mut Scheduler, id: ConnectionId, time: Time) {
        let delay = scheduler
            .topology
            .get_path(scheduler.host, self.remote.host)
            .delay;
        self.schedule_arrival(scheduler, id, scheduler.now + delay, Packet::Throttle(time));
    }

    fn schedule_arrival(
        &self,
        scheduler: &mut Scheduler,
        reply_to: ConnectionId,
        time: Time,
        packet: Packet,
    ) {
        let (connection, token) = (self.remote.connection, self.remote.token);
        let arrival = TransportEvent::Arrival {
            connection,
            reply_to,
            token,
            packet,
        };
        scheduler.schedule_event(self.remote.host, time, EventKind::Transport(arrival));
    }
}
