//! The downlink. Frames that exceed its rate wait in one queue, which stands for the senders'
//! socket buffers, and a long queue stops those senders as congestion control would.

use std::collections::VecDeque;

use gust_check::{MILLISECOND, Time};
use gust_log::MAX_PART_LENGTH;
use gust_wire::ConnectionId;

use super::connection::{Connection, PACKET_LENGTH, Remote};
use super::{Packet, Transport, TransportEvent};
use crate::simulator::event::Scheduler;

/// The buffer in front of the downlink.
const INGRESS_BUFFER: Time = 30 * MILLISECOND;

pub(super) struct Downlink {
    queue: VecDeque<(ConnectionId, Packet)>,
    queued_bytes: u64,
    /// When the link finished the packets that have been delivered.
    idle_time: Time,
}

impl Default for Downlink {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            queued_bytes: 0,
            idle_time: Time::MIN,
        }
    }
}

impl Packet {
    pub(super) fn get_length(&self) -> u64 {
        match self {
            Self::Data(frame) => frame.length.into(),
            _ => 0,
        }
    }

    /// Returns the length of all the packets that this one stands for on connection `id`.
    fn get_weighted_length(&self, id: ConnectionId) -> u64 {
        self.get_length() * id.get_weight() as u64
    }
}

impl Scheduler<'_> {
    fn compute_receive_time(&self, byte_count: u64) -> Time {
        (byte_count as f32 / self.topology.get_link(self.host).bytes_per_micro) as Time
    }
}

impl Transport {
    /// Passes a packet through the downlink. Returns it unless it must wait or is unexpected.
    pub(super) fn admit_packet(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        remote: Remote,
        packet: Packet,
    ) -> Option<Packet> {
        let now = scheduler.now;
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| {
            (connection.remote.host, connection.remote.token) == (remote.host, remote.token)
        }) else {
            match (packet, &mut self.receive_queue) {
                (Packet::Reset, Some(queue)) => queue.abandon_handshake(remote),
                (Packet::Reset | Packet::Throttle(_) | Packet::Busy(_), _) => {}
                _ if (self.abandoned_connections).contains(&(remote.host, remote.token)) => {}
                _ => Connection::new(now, remote).send_reset(scheduler, id),
            }
            return None;
        };
        if let Packet::Throttle(time) = packet {
            connection.throttled_until = time.into();
            self.resume_connection(scheduler, id);
            return None;
        }
        let (downlink, length) = (&mut self.downlink, packet.get_weighted_length(id));
        let end_time = downlink.idle_time + scheduler.compute_receive_time(length);
        let is_idle = downlink.queue.is_empty();
        // A single packet on another connection waits only for the buffer, which is neglected.
        let overtakes = packet.get_length() <= PACKET_LENGTH.into()
            && connection.waiting_packet_count == 0
            && end_time <= now + INGRESS_BUFFER;
        if overtakes || (is_idle && end_time <= now) {
            // A frame may be arriving around a single packet, and its sender has already paced it.
            downlink.idle_time = match (is_idle, overtakes) {
                (true, true) => {
                    end_time.max(now - scheduler.compute_receive_time(MAX_PART_LENGTH as u64))
                }
                (true, false) => now,
                (false, _) => end_time,
            };
            return Some(packet);
        }
        if is_idle {
            scheduler.schedule_transport(end_time, TransportEvent::IngressReady);
        }
        downlink.queue.push_back((id, packet));
        downlink.queued_bytes += length;
        connection.waiting_packet_count += 1;
        let delivery_time =
            downlink.idle_time + scheduler.compute_receive_time(downlink.queued_bytes);
        let delay = scheduler
            .topology
            .get_path(scheduler.host, remote.host)
            .delay;
        if delivery_time > now + INGRESS_BUFFER + 2 * delay {
            connection.is_peer_throttled = true;
            connection.send_throttle(scheduler, id, delivery_time - delay);
        }
        None
    }

    /// Removes the oldest waiting packet, if the link has had the time to carry it.
    pub(super) fn dequeue_packet(
        &mut self,
        scheduler: &mut Scheduler,
    ) -> Option<(ConnectionId, Packet)> {
        let downlink = &mut self.downlink;
        let mut delivered = None;
        while let Some(&(id, ref packet)) = downlink.queue.front() {
            let length = packet.get_weighted_length(id);
            let connection = self.connections.get_mut(&id);
            let end_time = downlink.idle_time + scheduler.compute_receive_time(length);
            if connection.is_some() && (delivered.is_some() || end_time > scheduler.now) {
                scheduler.schedule_transport(end_time, TransportEvent::IngressReady);
                return delivered;
            }
            downlink.queued_bytes -= length;
            let entry = downlink.queue.pop_front();
            if let Some(connection) = connection {
                (downlink.idle_time, delivered) = (end_time, entry);
                connection.waiting_packet_count -= 1;
                if connection.waiting_packet_count == 0
                    && std::mem::take(&mut connection.is_peer_throttled)
                {
                    connection.send_throttle(scheduler, id, scheduler.now);
                }
            }
        }
        downlink.queue.shrink_to_fit();
        delivered
    }
}
