//! TCP and TLS as a node sees them: ordered messages, handshakes, resets and timeouts. Bandwidth is unlimited.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use gust_transport::HANDSHAKE_TIMEOUT;
use gust_wire::{CloseReason, ConnectionId, Contact, Input, Instant, Message};

use crate::host::Host;
use crate::queue::EventQueue;
use crate::topology::{HostState, Topology};

/// The first retransmission of a SYN. Each further one takes twice as long.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// `TCP_USER_TIMEOUT` of Gust's sockets.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// An idle connection to a lost host lasts this long: the keepalive time, then the timeout above.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(85);
const DIALLER: usize = 0;
const ACCEPTOR: usize = 1;

/// A connection's number, and [`DIALLER`] or [`ACCEPTOR`].
type EndId = (usize, usize);

enum Event {
    /// A SYN arrives. The next one follows after this time.
    Dial(usize, Duration),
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
    inbox: VecDeque<(Instant, Packet)>,
    stalled_since: Option<Instant>,
}

struct Connection {
    ends: [End; 2],
    /// Present until the dial is answered.
    contact: Option<Contact>,
}

#[derive(Default)]
pub(crate) struct Connections {
    connections: Vec<Option<Box<Connection>>>,
    open_ends: BTreeMap<(Host, ConnectionId), EndId>,
    stalled_ends: BTreeSet<EndId>,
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
        self.connections.push(Some(Box::new(Connection {
            ends: [End::new(Some(host), Some(id)), End::new(target, None)],
            contact: Some(contact),
        })));
        let delay = topology.get_delay(host, target.unwrap_or(host));
        (self.events).push_event(now + delay, Event::Dial(number, SYN_TIMEOUT));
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
        for end in std::mem::take(&mut self.stalled_ends) {
            self.events.push_event(now, Event::Deliver(end));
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
            Event::Dial(number, timeout) => self.answer_dial(now, topology, number, timeout)?,
            Event::Send(end, message) => {
                self.get_end(end)?.id?;
                self.send_packet(now, topology, end, Packet::Message(message));
            }
            Event::CheckStall((number, side), since) => {
                let end = self.get_end((number, side))?;
                end.stalled_since.take_if(|time| *time == since)?;
                end.inbox = [(now, Packet::Close)].into();
                self.abort_end(now, (number, 1 - side), CloseReason::Disconnected);
            }
            Event::Abort(end, reason) => self.abort_end(now, end, reason),
        }
        None
    }

    fn answer_dial(
        &mut self,
        now: Instant,
        topology: &Topology,
        number: usize,
        timeout: Duration,
    ) -> Option<()> {
        let connection = self.connections[number].as_mut()?;
        let dialler = connection.ends[DIALLER].host?;
        let failure = Event::Abort((number, DIALLER), CloseReason::ConnectFailed);
        let target = connection.ends[ACCEPTOR].host;
        let Some(target) = target.filter(|&target| topology.is_dial_answered(dialler, target))
        else {
            let elapsed = timeout - SYN_TIMEOUT;
            match elapsed + timeout < HANDSHAKE_TIMEOUT {
                true => (self.events).push_event(now + timeout, Event::Dial(number, 2 * timeout)),
                false => (self.events).push_event(now + (HANDSHAKE_TIMEOUT - elapsed), failure),
            }
            return None;
        };
        let (interface, delay) = (
            &topology.interfaces[target],
            topology.get_delay(dialler, target),
        );
        let expected_id = connection.contact.as_ref()?.id;
        if interface.state != HostState::Running
            || expected_id.is_some_and(|id| interface.relay_id != Some(id))
        {
            self.events.push_event(now + delay, failure);
            return None;
        }
        connection.contact = None;
        let id = ConnectionId(2 * number as u64 + 1);
        connection.ends[ACCEPTOR].id = Some(id);
        self.open_ends.insert((target, id), (number, ACCEPTOR));
        // The SYN has arrived. The two handshakes take the dialler three more trips, and the acceptor four.
        for (side, trip_count) in [(DIALLER, 3), (ACCEPTOR, 4)] {
            let arrival = now + delay * trip_count;
            (connection.ends[side].inbox).push_front((arrival, Packet::Handshake));
            (self.events).push_event(arrival, Event::Deliver((number, side)));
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
        let arrival = now + topology.get_delay(first, second);
        let inbox = &mut connection.ends[1 - side].inbox;
        if inbox.is_empty() && connection.contact.is_none() {
            (self.events).push_event(arrival, Event::Deliver((number, 1 - side)));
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
        if *arrival > now {
            (self.events).push_event(*arrival, Event::Deliver((number, side)));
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
            (self.events).push_event(arrival.max(now), Event::Deliver((number, side)));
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

    fn abort_end(&mut self, now: Instant, id: EndId, reason: CloseReason) {
        if let Some(end) = self.get_end(id).filter(|end| end.id.is_some()) {
            end.inbox = [(now, Packet::Abort(reason))].into();
            end.stalled_since = None;
            self.events.push_event(now, Event::Deliver(id));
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
