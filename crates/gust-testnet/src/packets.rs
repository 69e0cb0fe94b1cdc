//! Connections and packets in virtual time, for tests of state machines.
//!
//! A test's harness owns the hosts, numbers them, and implements [`NetworkModel`], which says how
//! long each packet takes. It then passes commands in and takes packets out. A test of one client
//! implements [`crate::ScriptedRelays`] instead.

use std::collections::BTreeMap;

use gust_log::RelayId;
use gust_wire::{CloseReason, Command, ConnectionId, Contact, Input, Instant, Message};

use crate::client::create_input;
use crate::queue::EventQueue;

/// One end of a connection: a host, and its ID for the connection.
pub type Endpoint = (usize, ConnectionId);

/// An input on its way to a host.
#[derive(Debug)]
pub struct Packet {
    /// The end that caused it.
    pub sender: Endpoint,
    /// The receiving host.
    pub target: usize,
    /// What that host is told.
    pub input: Input,
}

/// What happens to an attempt to connect.
pub enum Dial {
    /// This host accepts it.
    Accepted(usize),
    /// This host is not listening.
    Refused(usize),
    /// No answer comes.
    Lost,
}

/// The open connections and the packets in flight.
#[derive(Debug, Default)]
pub struct VirtualNetwork {
    peers: BTreeMap<Endpoint, Endpoint>,
    packets: EventQueue<Instant, Packet>,
    accepted_count: u64,
}

impl VirtualNetwork {
    /// Returns an ID for an accepted connection that no host has used.
    pub fn allocate_connection(&mut self) -> ConnectionId {
        self.accepted_count += 1;
        ConnectionId(2 * self.accepted_count - 1)
    }

    /// Returns the other end of an open connection.
    pub fn find_peer(&self, endpoint: Endpoint) -> Option<Endpoint> {
        self.peers.get(&endpoint).copied()
    }

    /// Returns the own and the other end of each connection of `host`, in order of ID.
    pub fn list_connections(&self, host: usize) -> Vec<(Endpoint, Endpoint)> {
        let ends = self.peers.iter().filter(|(end, _)| end.0 == host);
        ends.map(|(&end, &peer)| (end, peer)).collect()
    }

    /// Removes the first packet that has arrived by `deadline` and is not blocked. A blocked packet
    /// stays queued, as it does in TCP.
    pub fn pop_packet(
        &mut self,
        deadline: Instant,
        is_blocked: impl Fn(&Packet) -> bool,
    ) -> Option<(Instant, Packet)> {
        self.packets
            .pop_matching(deadline, |packet| !is_blocked(packet))
    }

    /// Returns the packets in flight, in order of arrival, with their arrival times.
    pub fn iter_packets_mut(&mut self) -> impl Iterator<Item = (Instant, &mut Packet)> {
        self.packets.iter_mut()
    }
}

/// The hosts and links around a [`VirtualNetwork`].
pub trait NetworkModel {
    /// Returns the network.
    fn get_network(&mut self) -> &mut VirtualNetwork;
    /// Returns the key with which `host` authenticates, if it is a relay.
    fn get_relay_id(&self, host: usize) -> Option<RelayId>;
    /// Decides what becomes of a dial by `host`.
    fn answer_dial(&mut self, host: usize, contact: &Contact) -> Dial;
    /// Returns when `packet` arrives, or `None` to lose it. It may alter the packet.
    fn route_packet(&mut self, packet: &mut Packet) -> Option<Instant>;

    /// Executes a command of the node on `host`.
    fn execute_command(&mut self, host: usize, command: Command) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => match self.answer_dial(host, &contact) {
                Dial::Accepted(target) => drop(self.open_connection((host, connection), target)),
                Dial::Refused(target) => {
                    let reason = CloseReason::ConnectFailed;
                    self.send_packet(
                        (target, connection),
                        host,
                        Input::Closed { connection, reason },
                    );
                }
                Dial::Lost => {}
            },
            Command::Send {
                connection,
                message,
                ..
            } => self.transmit_message((host, connection), message),
            Command::Broadcast {
                connections,
                message,
                ..
            } => {
                for &connection in connections.iter() {
                    self.transmit_message((host, connection), message.clone());
                }
            }
            Command::Close { connection } => self.close_connection((host, connection)),
        }
    }

    /// Connects `dialler` to `target`, tells both, and returns the accepted end.
    fn open_connection(&mut self, dialler: Endpoint, target: usize) -> Endpoint {
        let network = self.get_network();
        let accepted = (target, network.allocate_connection());
        network
            .peers
            .extend([(dialler, accepted), (accepted, dialler)]);
        let (connection, peer) = (accepted.1, self.get_relay_id(dialler.0));
        self.send_packet(dialler, target, Input::Accepted { connection, peer });
        let (connection, peer) = (dialler.1, self.get_relay_id(target));
        self.send_packet(accepted, dialler.0, Input::Connected { connection, peer });
        accepted
    }

    /// Sends `message` from `sender`, unless its connection is closed.
    fn transmit_message(&mut self, sender: Endpoint, message: Message) {
        if let Some((target, connection)) = self.get_network().find_peer(sender) {
            self.send_packet(sender, target, create_input(connection, message));
        }
    }

    /// Closes the connection of `endpoint`, and tells its peer.
    fn close_connection(&mut self, endpoint: Endpoint) {
        let peers = &mut self.get_network().peers;
        if let Some((target, connection)) = peers.remove(&endpoint) {
            peers.remove(&(target, connection));
            let reason = CloseReason::Disconnected;
            self.send_packet(endpoint, target, Input::Closed { connection, reason });
        }
    }

    /// Closes every connection of `host`, as the end of its process does.
    fn disconnect_host(&mut self, host: usize) {
        for (endpoint, _) in self.get_network().list_connections(host) {
            self.close_connection(endpoint);
        }
    }

    /// Queues `input` for `target`, unless [`Self::route_packet`] loses it.
    fn send_packet(&mut self, sender: Endpoint, target: usize, input: Input) {
        let mut packet = Packet {
            sender,
            target,
            input,
        };
        if let Some(arrival) = self.route_packet(&mut packet) {
            self.get_network().packets.push_event(arrival, packet);
        }
    }
}
