//! TCP and TLS as a node sees them: ordered messages, handshakes, resets and timeouts. Bandwidth is unlimited.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use gust_transport::HANDSHAKE_TIMEOUT;
use gust_wire::{CloseReason, ConnectionId, Contact, Input, Instant, Message};

use crate::host::Host;
use crate::queue::EventQueue;
use crate::topology::{HostState, Topology};

/// The times of a SYN and its retransmissions.
const SYN_SECONDS: [u64; 4] = [0, 1, 3, 7];
/// `TCP_USER_TIMEOUT` of Gust's sockets.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// An idle connection to a lost host lasts this long: the keepalive time, then the timeout above.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(85);
const DIALLER: usize = 0;
const ACCEPTOR: usize = 1;

/// A connection's number, and [`DIALLER`] or [`ACCEPTOR`].
type EndId = (usize, usize);
/// A packet's arrival time, and the number that orders packets with one time as they were sent.
type Arrival = (Instant, u64);

enum Event {
    /// A SYN arrives.
    Dial(usize),
    FailDial(usize),
    Deliver(EndId),
    Send(EndId, Box<Message>),
    /// The sender gives up if this end is still stalled since the given time.
    CheckStall(EndId, Instant),
    Abort(EndId, CloseReason),
}

enum Packet {
    Handshake,
    Message(Box<Message>),
    Close,
    /// The receiver's own kernel ends the connection, so no path is needed.
    Abort(CloseReason),
}

struct End {
    /// `None` for an address that no host has.
    host: Option<Host>,
    /// `None` before the end is accepted, and after it is closed or lost.
    id: Option<ConnectionId>,
    inbox: VecDeque<(Arrival, Packet)>,
    stalled_since: Option<Instant>,
}

struct Connection {
    ends: [End; 2],
    /// Present until the dial is answered.
    contact: Option<Contact>,
    /// Orders each end's handshake before what is sent after the dial.
    handshake_numbers: [u64; 2],
}

#[derive(Default)]
pub(crate) struct Connections {
    connections: Vec<Option<Box<Connection>>>,
    open_ends: BTreeMap<(Host, ConnectionId), EndId>,
    stalled_ends: BTreeSet<EndId>,
    /// Dials that the kernel of a paused host has accepted.
    waiting_dials: BTreeSet<usize>,
    events: EventQueue<Instant, Event>,
}

impl End {
    fn new(host: Option<Host>, id: Option<ConnectionId>) -> Self {
        Self {
            host,
            id,
            inbox: VecDeque::new(),
            stalled_since: None,
        }
    }
}

impl Connections {
    pub fn dial_contact(
        &mut self,
        now: Instant,
        topology: &Topology,
        (host, id): (Host, ConnectionId),
        contact: Contact,
    ) {
        let (number, target) = (
            self.connections.len(),
            topology.addresses.get(&contact.address).copied(),
        );
        let previous = self.open_ends.insert((host, id), (number, DIALLER));
        assert!(previous.is_none(), "{host} reused {id:?}");
        let delay = topology.get_delay(host, target.unwrap_or(host));
        for seconds in SYN_SECONDS {
            let arrival = now + delay + Duration::from_secs(seconds);
            self.events.push_event(arrival, Event::Dial(number));
        }
        (self.events).push_event(now + HANDSHAKE_TIMEOUT, Event::FailDial(number));
        self.connections.push(Some(Box::new(Connection {
            ends: [End::new(Some(host), Some(id)), End::new(target, None)],
            contact: Some(contact),
            handshake_numbers: [(); 2].map(|()| self.events.reserve_key(now).1),
        })));
    }

    /// Returns the host at the other end of an open connection.
    pub fn find_peer(&self, host: Host, id: ConnectionId) -> Option<Host> {
        let &(number, side) = self.open_ends.get(&(host, id))?;
        self.connections[number].as_ref()?.ends[1 - side].host
    }

    /// Returns the open connections of `host`, with their peers.
    pub fn list_connections(&self, host: Host) -> Vec<(ConnectionId, Option<Host>)> {
        let range = (host, ConnectionId(0))..=(host, ConnectionId(u64::MAX));
        let ids = self.open_ends.range(range).map(|(&(_, id), _)| id);
        ids.map(|id| (id, self.find_peer(host, id))).collect()
    }

    /// Sends `message` after `delay`. Later messages overtake it meanwhile.
    pub fn send_message(
        &mut self,
        now: Instant,
        topology: &Topology,
        endpoint: (Host, ConnectionId),
        message: Message,
        delay: Duration,
    ) {
        let Some(&end) = self.open_ends.get(&endpoint) else {
            return;
        };
        match delay.is_zero() {
            true => self.send_packet(now, topology, end, Packet::Message(message.into())),
            false => (self.events).push_event(now + delay, Event::Send(end, message.into())),
        }
    }

    /// Closes a connection after its queued messages.
    pub fn close_connection(
        &mut self,
        now: Instant,
        topology: &Topology,
        endpoint: (Host, ConnectionId),
    ) {
        if let Some(&end) = self.open_ends.get(&endpoint) {
            self.send_packet(now, topology, end, Packet::Close);
            self.remove_end(end);
        }
    }

    /// Ends a connection at both ends at once, and drops what is in flight.
    pub fn reset_connection(&mut self, now: Instant, endpoint: (Host, ConnectionId)) {
        if let Some(&(number, _)) = self.open_ends.get(&endpoint) {
            for side in [DIALLER, ACCEPTOR] {
                self.abort_end(now, (number, side), CloseReason::Disconnected);
            }
        }
    }

    /// Forgets a connection without telling its peer, as a power loss does.
    pub fn lose_connection(&mut self, now: Instant, endpoint: (Host, ConnectionId)) {
        if let Some(&(number, side)) = self.open_ends.get(&endpoint) {
            let peer = (number, 1 - side);
            if let Some(end) = self.get_end(peer) {
                (end.inbox).retain(|(_, packet)| matches!(packet, Packet::Abort(_)));
            }
            let event = Event::Abort(peer, CloseReason::Disconnected);
            self.events.push_event(now + KEEPALIVE_TIMEOUT, event);
            self.remove_end((number, side));
        }
    }

    /// Tries the stalled connections again, after a change of the topology.
    pub fn retry_stalled(&mut self, now: Instant) {
        for number in std::mem::take(&mut self.waiting_dials) {
            self.events.push_event(now, Event::Dial(number));
        }
        for end in std::mem::take(&mut self.stalled_ends) {
            self.schedule_delivery(end);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        Some(self.events.peek_event()?.0)
    }

    /// Handles the next event. Returns the receiver and the sender of the input that it causes.
    pub fn handle_event(
        &mut self,
        now: Instant,
        topology: &Topology,
    ) -> Option<(Host, Option<Host>, Input)> {
        match self.events.pop_event(now)?.1 {
            Event::Deliver(end) => return self.deliver_packet(now, topology, end),
            Event::Dial(number) => self.answer_dial(now, topology, number)?,
            Event::FailDial(number) => {
                self.connections[number].as_ref()?.contact.as_ref()?;
                self.abort_end(now, (number, DIALLER), CloseReason::ConnectFailed);
            }
            Event::Send(end, message) => {
                self.get_end(end)?.id?;
                self.send_packet(now, topology, end, Packet::Message(message));
            }
            Event::CheckStall((number, side), since) => {
                let arrival = self.events.reserve_key(now);
                let end = self.get_end((number, side))?;
                end.stalled_since.take_if(|time| *time == since)?;
                end.inbox = [(arrival, Packet::Close)].into();
                self.abort_end(now, (number, 1 - side), CloseReason::Disconnected);
            }
            Event::Abort(end, reason) => self.abort_end(now, end, reason),
        }
        None
    }

    fn answer_dial(&mut self, now: Instant, topology: &Topology, number: usize) -> Option<()> {
        let connection = self.connections[number].as_mut()?;
        let expected_id = connection.contact.as_ref()?.id;
        let (dialler, target) = (
            connection.ends[DIALLER].host?,
            connection.ends[ACCEPTOR].host?,
        );
        topology.is_dial_answered(dialler, target).then_some(())?;
        let (interface, delay) = (
            &topology.interfaces[target],
            topology.get_delay(dialler, target),
        );
        if interface.state == HostState::Paused {
            self.waiting_dials.insert(number);
            return None;
        }
        if interface.state != HostState::Running
            || expected_id.is_some_and(|id| interface.relay_id != Some(id))
        {
            self.events.push_event(now + delay, Event::FailDial(number));
            return None;
        }
        connection.contact = None;
        let id = ConnectionId(2 * number as u64 + 1);
        connection.ends[ACCEPTOR].id = Some(id);
        self.open_ends.insert((target, id), (number, ACCEPTOR));
        // The SYN has made the first trip. The acceptor also waits for the dialler's last one.
        let trip_count = 2 * topology.handshake_round_trips;
        for (side, trip_count) in [
            (DIALLER, trip_count.saturating_sub(1)),
            (ACCEPTOR, trip_count),
        ] {
            let arrival = (now + delay * trip_count, connection.handshake_numbers[side]);
            (connection.ends[side].inbox).push_front((arrival, Packet::Handshake));
            (self.events).insert_event(arrival, Event::Deliver((number, side)));
        }
        Some(())
    }

    fn send_packet(&mut self, now: Instant, topology: &Topology, sender: EndId, packet: Packet) {
        let (number, side) = sender;
        let Some(connection) = &mut self.connections[number] else {
            return;
        };
        let [Some(first), Some(second)] = connection.ends.each_ref().map(|end| end.host) else {
            return;
        };
        let arrival = self
            .events
            .reserve_key(now + topology.get_delay(first, second));
        let inbox = &mut connection.ends[1 - side].inbox;
        if inbox.is_empty() && connection.contact.is_none() {
            (self.events).insert_event(arrival, Event::Deliver((number, 1 - side)));
        }
        inbox.push_back((arrival, packet));
    }

    fn deliver_packet(
        &mut self,
        now: Instant,
        topology: &Topology,
        (number, side): EndId,
    ) -> Option<(Host, Option<Host>, Input)> {
        let connection = self.connections[number].as_mut()?;
        let sender = connection.ends[1 - side].host;
        let end = &mut connection.ends[side];
        let (host, (arrival, packet)) = (end.host?, end.inbox.front()?);
        if arrival.0 > now {
            (self.events).insert_event(*arrival, Event::Deliver((number, side)));
            return None;
        }
        if !matches!(packet, Packet::Abort(_)) && !topology.is_reachable(sender?, host) {
            if end.stalled_since.is_none() {
                end.stalled_since = Some(now);
                let event = Event::CheckStall((number, side), now);
                self.events.push_event(now + ACKNOWLEDGEMENT_TIMEOUT, event);
            }
            self.stalled_ends.insert((number, side));
            return None;
        }
        end.stalled_since = None;
        let Some(id) = end.id else {
            end.inbox.clear();
            self.send_packet(now, topology, (number, side), Packet::Close);
            return None;
        };
        if topology.interfaces[host].state == HostState::Paused {
            self.stalled_ends.insert((number, side));
            return None;
        }
        let (_, packet) = end.inbox.pop_front()?;
        if let Some(&(arrival, _)) = end.inbox.front() {
            (self.events).insert_event(arrival, Event::Deliver((number, side)));
        }
        let (connection, peer) = (
            id,
            sender.and_then(|host| topology.interfaces[host].relay_id),
        );
        let input = match packet {
            Packet::Handshake if side == DIALLER => Input::Connected { connection, peer },
            Packet::Handshake => Input::Accepted { connection, peer },
            Packet::Message(message) => Input::Message {
                connection,
                message: *message,
            },
            Packet::Close | Packet::Abort(_) => {
                self.remove_end((number, side));
                let reason = match packet {
                    Packet::Abort(reason) => reason,
                    _ => CloseReason::Disconnected,
                };
                Input::Closed { connection, reason }
            }
        };
        Some((host, sender, input))
    }

    fn schedule_delivery(&mut self, id: EndId) {
        if let Some(&(arrival, _)) = self.get_end(id).and_then(|end| end.inbox.front()) {
            self.events.insert_event(arrival, Event::Deliver(id));
        }
    }

    fn abort_end(&mut self, now: Instant, id: EndId, reason: CloseReason) {
        let arrival = self.events.reserve_key(now);
        if let Some(end) = self.get_end(id).filter(|end| end.id.is_some()) {
            end.inbox = [(arrival, Packet::Abort(reason))].into();
            end.stalled_since = None;
            self.schedule_delivery(id);
        }
    }

    fn remove_end(&mut self, (number, side): EndId) {
        let Some(connection) = &mut self.connections[number] else {
            return;
        };
        let end = &mut connection.ends[side];
        if let Some(endpoint) = end.host.zip(end.id.take()) {
            self.open_ends.remove(&endpoint);
        }
        if connection.ends[1 - side].id.is_none() {
            self.connections[number] = None;
        }
    }

    fn get_end(&mut self, (number, side): EndId) -> Option<&mut End> {
        Some(&mut self.connections[number].as_mut()?.ends[side])
    }
}
