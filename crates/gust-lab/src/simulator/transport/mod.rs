//! One host's network stack: it turns a node's commands into packets, and packets into inputs.

mod connection;
mod cpu;
mod egress;
mod ingress;
mod packed_time;
mod receive;
mod table;
mod uplink_meter;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use gust_check::{MILLISECOND, SECOND, Time};
use gust_log::RelayId;
use gust_log::fixtures::{RecordTags, receive_record_copies};
use gust_malicious::encode_invalid_frame;
use gust_wire::{CloseReason, Command, ConnectionId, Contact, Input, Message, decode_frame};

use self::connection::{Connection, Remote};
use self::cpu::Cpu;
pub(super) use self::cpu::{ACTIVITY_NAMES, ActivityTimes};
use self::egress::PRIORITIES;
use self::ingress::Downlink;
use self::receive::ReceiveQueue;
use self::table::ConnectionTable;
use super::diagnosis::Hop;
use super::event::{EventKind, Scheduler};
use super::topology::{Address, HostId, Reachability};
use crate::actors::Environment;
use crate::workload::SeededRng;

/// The real driver's limit on connecting.
const HANDSHAKE_TIMEOUT: Time = 10 * SECOND;
/// What the real server asks of a client that it refuses.
const BUSY_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Linux repeats its first SYN packets at this interval.
const SYN_INTERVAL: Time = SECOND;
/// About as many cache lines as a core loads at once.
const PREFETCHED_CONNECTION_COUNT: usize = 16;

pub(super) enum TransportEvent {
    /// The TCP handshake is complete and the TLS ClientHello arrives from the event's source.
    Open {
        connection: ConnectionId,
        token: u32,
    },
    /// A packet reaches the downlink. `reply_to` is the sender's ID for the connection.
    Arrival {
        connection: ConnectionId,
        reply_to: ConnectionId,
        token: u32,
        packet: Packet,
    },
    /// The SYN-ACK of a dial arrives. The host handles it.
    Reachable(ConnectionId),
    IngressReady,
    /// The processor is free for input that waits.
    Turn,
    Overflowed(ConnectionId),
    Failed(ConnectionId, CloseReason),
    ConnectionReady(ConnectionId),
    EgressReady,
    HandshakeTimer,
}

pub(super) enum Packet {
    /// The server's handshake flight, with its ID for the connection.
    ServerFinished(ConnectionId),
    ClientFinished,
    Data(Frame),
    /// Stands for congestion control: the sender starts no frame before this time.
    Throttle(Time),
    /// The server refuses the handshake.
    Busy(Option<std::sync::Arc<[gust_log::ControlRecord]>>),
    Reset,
}

/// A message and its length on the wire.
#[derive(Clone)]
pub(super) struct Frame {
    /// Shared, so that events stay small and a broadcast counts one reference per copy.
    content: Arc<(Message, RecordTags)>,
    length: u32,
    /// The receiver gets the bytes of [`encode_invalid_frame`].
    is_invalid: bool,
    /// Follows a part if the run is diagnosed.
    hop: Option<Box<Hop>>,
}

/// Counters since they were last taken.
#[derive(Default)]
pub(super) struct Usage {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub cpu_times: ActivityTimes,
}

struct Dial {
    connection: ConnectionId,
    address: Address,
    start_time: Time,
    is_sent: bool,
}

pub(super) struct Transport {
    connections: ConnectionTable,
    next_accepted: u64,
    /// Outbound handshakes. A `HandshakeTimer` event is scheduled unless this is empty.
    dials: Vec<Dial>,
    /// For each priority, the connections that wait for the uplink.
    backlog: [VecDeque<ConnectionId>; PRIORITIES.len()],
    /// A relay orders media across its connections. A client does so only within each one.
    is_relay: bool,
    is_egress_scheduled: bool,
    /// When to sort the viewers' backlog, unless it is empty before.
    sort_time: Option<Time>,
    egress_idle_time: Time,
    uplink_meter: uplink_meter::UplinkMeter,
    downlink: Downlink,
    /// Allocated when input first has to wait.
    receive_queue: Option<Box<ReceiveQueue>>,
    /// The tokens of the connections at former addresses, by peer. Nothing answers their packets.
    abandoned_connections: BTreeSet<(HostId, u32)>,
    pub cpu: Cpu,
    rng: SeededRng,
    usage: Usage,
    received_hop: Option<Box<Hop>>,
    /// See [`gust_swarm::Relay::get_client_rate`].
    pub client_rate: Option<u64>,
    client_limiter: gust_relay::schedule::ClientLimiter,
    /// What a relay's refusals carry, or what the latest refusal brought a client.
    pub refusal_records: Option<std::sync::Arc<[gust_log::ControlRecord]>>,
}

impl Scheduler<'_> {
    fn schedule_transport(&mut self, time: Time, event: TransportEvent) {
        self.schedule_local(time, EventKind::Transport(event));
    }
}

impl TransportEvent {
    pub fn get_message(&self) -> Option<&Message> {
        match self {
            Self::Arrival {
                packet: Packet::Data(frame),
                ..
            } => Some(&frame.content.0),
            _ => None,
        }
    }
}

impl Transport {
    pub fn new(is_relay: bool, rng: SeededRng) -> Self {
        Self {
            connections: ConnectionTable::default(),
            next_accepted: 1,
            dials: Vec::new(),
            backlog: Default::default(),
            is_relay,
            is_egress_scheduled: false,
            sort_time: None,
            egress_idle_time: Time::MIN,
            uplink_meter: Default::default(),
            downlink: Downlink::default(),
            receive_queue: None,
            abandoned_connections: BTreeSet::new(),
            cpu: Cpu::new(is_relay),
            rng,
            usage: Usage::default(),
            received_hop: None,
            refusal_records: None,
            client_rate: None,
            client_limiter: Default::default(),
        }
    }

    pub fn get_peer(&self, connection: ConnectionId) -> Option<HostId> {
        Some(self.connections.get(&connection)?.remote.host)
    }

    pub fn prefetch_connection(&self, event: &TransportEvent) {
        if let TransportEvent::Arrival { connection, .. }
        | TransportEvent::ConnectionReady(connection) = event
        {
            self.connections.prefetch_entry(*connection);
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.sum_weights()
    }

    /// Returns the hop of the message that [`Self::handle_event`] last returned.
    pub fn take_received_hop(&mut self) -> Option<Box<Hop>> {
        self.received_hop.take()
    }

    pub fn take_usage(&mut self) -> Usage {
        Usage {
            cpu_times: self.cpu.take_used_times(),
            ..std::mem::take(&mut self.usage)
        }
    }

    pub fn execute_command(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        command: Command,
        hop: Option<Box<Hop>>,
    ) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => self.connect(scheduler, environment, connection, &contact),
            Command::Send {
                connection,
                message,
                priority,
            } => {
                self.send_frame(scheduler, connection, Frame::new(message, hop), priority);
            }
            Command::Broadcast {
                connections,
                message,
                priority,
            } => {
                let frame = Frame::new(message, hop);
                for chunk in connections.chunks(PREFETCHED_CONNECTION_COUNT) {
                    chunk
                        .iter()
                        .for_each(|&connection| self.connections.prefetch_entry(connection));
                    for &connection in chunk {
                        self.send_frame(scheduler, connection, frame.clone(), priority);
                    }
                }
            }
            Command::Close { connection } => self.close_connection(scheduler, connection),
        }
    }

    /// Drops every connection. A host with power resets them, as the kernel does for a dead process.
    pub fn drop_connections(&mut self, scheduler: &mut Scheduler, has_power: bool) {
        for (id, mut connection) in std::mem::take(&mut self.connections).into_entries() {
            if has_power {
                connection.send_reset(scheduler, id);
            }
        }
        self.backlog = Default::default();
        self.dials.clear();
        self.downlink = Downlink::default();
        self.receive_queue = None;
        self.is_egress_scheduled = false;
    }

    /// Drops every connection without a reset, now or later, as when the host's address has changed.
    pub fn abandon_connections(&mut self, scheduler: &mut Scheduler) {
        let connections = std::mem::take(&mut self.connections).into_entries();
        let remotes = connections.map(|(_, Connection { remote, .. })| (remote.host, remote.token));
        self.abandoned_connections.extend(remotes);
        self.drop_connections(scheduler, false);
    }

    /// Processes an event from `source`, and returns what the node must be told.
    pub fn handle_event(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        source: HostId,
        event: TransportEvent,
    ) -> Option<Input> {
        match event {
            TransportEvent::Open { connection, token } => {
                self.receive_hello(
                    scheduler,
                    Remote {
                        host: source,
                        connection,
                        token,
                    },
                );
            }
            TransportEvent::Arrival {
                connection,
                reply_to,
                token,
                packet,
            } => {
                let remote = Remote {
                    host: source,
                    connection: reply_to,
                    token,
                };
                let packet = self.admit_packet(scheduler, connection, remote, packet)?;
                return self.receive_packet(scheduler, environment, connection, packet);
            }
            TransportEvent::IngressReady => {
                let (connection, packet) = self.dequeue_packet(scheduler)?;
                return self.receive_packet(scheduler, environment, connection, packet);
            }
            TransportEvent::Reachable(_) => {}
            TransportEvent::Turn => self.begin_turn(scheduler, environment),
            TransportEvent::Overflowed(connection) => {
                return Some(Input::Overflowed { connection });
            }
            TransportEvent::Failed(connection, reason) => {
                return self.fail_connection(scheduler, connection, reason);
            }
            TransportEvent::ConnectionReady(connection) => {
                self.resume_connection(scheduler, connection)
            }
            TransportEvent::EgressReady => {
                self.is_egress_scheduled = false;
                self.drain_backlog(scheduler);
            }
            TransportEvent::HandshakeTimer => self.retry_dials(scheduler),
        }
        None
    }

    /// Returns how long the oldest input that cannot be deferred has waited.
    pub fn measure_input_delay(&self, now: Time) -> Duration {
        let queue = self.receive_queue.as_ref();
        queue.map_or(Duration::ZERO, |queue| queue.measure_delay(now))
    }

    /// Answers an event for a host that has power but runs no process.
    pub fn refuse_event(scheduler: &mut Scheduler, host: HostId, event: TransportEvent) {
        let (connection, token) = match event {
            TransportEvent::Arrival {
                packet: Packet::Reset,
                ..
            } => return,
            TransportEvent::Arrival {
                reply_to, token, ..
            } => (reply_to, token),
            TransportEvent::Open { connection, token } => (connection, token),
            _ => return,
        };
        Connection::new(
            scheduler.now,
            Remote {
                host,
                connection,
                token,
            },
        )
        .send_reset(scheduler, connection);
    }

    fn fail_connection(
        &mut self,
        scheduler: &mut Scheduler,
        connection: ConnectionId,
        reason: CloseReason,
    ) -> Option<Input> {
        self.connections
            .remove(&connection)?
            .send_reset(scheduler, connection);
        Some(Input::Closed { connection, reason })
    }

    fn connect(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        id: ConnectionId,
        contact: &Contact,
    ) {
        let address = (scheduler.topology.resolve_address(&contact.address)).filter(|address| {
            contact.id.is_none() || contact.id == get_relay_id(environment, address.host)
        });
        let remote = Remote {
            host: address.map_or(0, |address| address.host),
            connection: id,
            token: scheduler.take_sequence(),
        };
        self.connections
            .insert(id, Connection::new(scheduler.now, remote));
        let Some(address) = address else {
            let failure = TransportEvent::Failed(id, CloseReason::ConnectFailed);
            return scheduler.schedule_transport(scheduler.now + MILLISECOND, failure);
        };
        if self.dials.is_empty() {
            scheduler
                .schedule_transport(scheduler.now + SYN_INTERVAL, TransportEvent::HandshakeTimer);
        }
        let is_sent = send_open(scheduler, id, address, remote.token);
        self.dials.push(Dial {
            connection: id,
            address,
            start_time: scheduler.now,
            is_sent,
        });
    }

    fn retry_dials(&mut self, scheduler: &mut Scheduler) {
        for mut dial in std::mem::take(&mut self.dials) {
            let connection = self.connections.get(&dial.connection);
            let Some(connection) = connection.filter(|connection| !connection.is_established)
            else {
                continue;
            };
            if scheduler.now - dial.start_time >= HANDSHAKE_TIMEOUT {
                let failure = TransportEvent::Failed(dial.connection, CloseReason::ConnectFailed);
                scheduler.schedule_transport(scheduler.now, failure);
            } else {
                dial.is_sent = dial.is_sent
                    || send_open(
                        scheduler,
                        dial.connection,
                        dial.address,
                        connection.remote.token,
                    );
                self.dials.push(dial);
            }
        }
        if !self.dials.is_empty() {
            scheduler
                .schedule_transport(scheduler.now + SYN_INTERVAL, TransportEvent::HandshakeTimer);
        }
    }

    fn accept(&mut self, scheduler: &mut Scheduler, remote: Remote) {
        let weight = scheduler.topology.get_link(remote.host).weight;
        let id = ConnectionId(self.next_accepted).with_weight(weight);
        self.next_accepted += 2;
        let mut connection = Connection::new(scheduler.now, remote);
        let delay = scheduler
            .topology
            .get_path(scheduler.host, remote.host)
            .delay;
        self.cpu.charge_handshake(scheduler.now);
        let arrival_time = self.cpu.get_idle_time() + delay;
        connection.send_packet(scheduler, id, arrival_time, Packet::ServerFinished(id));
        self.connections.insert(id, connection);
    }

    fn deliver_packet(
        &mut self,
        scheduler: &mut Scheduler,
        environment: &Environment,
        id: ConnectionId,
        packet: Packet,
    ) -> Option<Input> {
        match packet {
            Packet::Data(frame) => {
                self.usage.received_bytes += u64::from(frame.length) * id.get_weight() as u64;
                self.cpu.charge_decoding(scheduler.now);
                if frame.is_invalid
                    && let Err(error) = decode_frame(&encode_invalid_frame(&frame.content.0)?)
                {
                    return self.fail_connection(
                        scheduler,
                        id,
                        CloseReason::InvalidFrame(error.into()),
                    );
                }
                self.received_hop = frame.hop;
                let (message, record_tags) = Arc::unwrap_or_clone(frame.content);
                receive_record_copies(record_tags);
                Some(Input::Message {
                    connection: id,
                    message,
                })
            }
            Packet::ServerFinished(remote_id) => {
                let connection = self.connections.get_mut(&id)?;
                connection.remote.connection = remote_id;
                connection.is_established = true;
                let peer = connection.remote.host;
                let delay = scheduler.topology.get_path(scheduler.host, peer).delay;
                self.cpu.charge_handshake(scheduler.now);
                let arrival_time = self.cpu.get_idle_time() + delay;
                connection.send_packet(scheduler, id, arrival_time, Packet::ClientFinished);
                self.resume_connection(scheduler, id);
                Some(Input::Connected {
                    connection: id,
                    peer: get_relay_id(environment, peer),
                })
            }
            Packet::ClientFinished => {
                let connection = self.connections.get_mut(&id)?;
                connection.is_established = true;
                Some(Input::Accepted {
                    connection: id,
                    peer: get_relay_id(environment, connection.remote.host),
                })
            }
            Packet::Reset => {
                let reason = match self.connections.remove(&id)?.is_established {
                    true => CloseReason::Disconnected,
                    false => CloseReason::ConnectFailed,
                };
                Some(Input::Closed {
                    connection: id,
                    reason,
                })
            }
            Packet::Busy(records) => {
                self.connections.remove(&id)?;
                if !self.is_relay {
                    self.refusal_records = records;
                }
                Some(Input::Closed {
                    connection: id,
                    reason: CloseReason::Busy {
                        retry_after: BUSY_RETRY_DELAY,
                    },
                })
            }
            Packet::Throttle(_) => None,
        }
    }
}

/// Starts the handshake, and returns `false` if its packets are lost in either direction.
fn send_open(
    scheduler: &mut Scheduler,
    connection: ConnectionId,
    address: Address,
    token: u32,
) -> bool {
    let host = address.host;
    let paths = [(scheduler.host, host), (host, scheduler.host)]
        .map(|(from, to)| scheduler.topology.get_path(from, to));
    if !scheduler.topology.is_dialable(address)
        || paths
            .iter()
            .any(|path| path.reachability == Reachability::Blocked)
    {
        return false;
    }
    let open = EventKind::Transport(TransportEvent::Open { connection, token });
    // SYN, SYN-ACK and ClientHello.
    scheduler.schedule_event(host, scheduler.now + 3 * paths[0].delay, open);
    if !scheduler.topology.is_relay(scheduler.host) && !scheduler.topology.get_link(host).is_offline
    {
        let arrival_time = scheduler.now + 2 * paths[0].delay;
        scheduler.schedule_transport(arrival_time, TransportEvent::Reachable(connection));
    }
    true
}

fn get_relay_id(environment: &Environment, host: HostId) -> Option<RelayId> {
    Some(environment.advertisements.get(host as usize)?.id())
}
