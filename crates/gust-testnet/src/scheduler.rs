//! Runs every host's node in virtual time.

use std::any::Any;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use gust_malicious::encode_invalid_frame;
use gust_wire::{
    CloseReason, Command, ConnectionId, Input, Instant, Message, Node, Now, Priority, decode_frame,
};

use crate::connections::Connections;
use crate::host::{Host, HostMap};
use crate::topology::{HostState, Interface, Topology};

/// The wall clock when a network starts, in Unix seconds.
pub const START_SECONDS: u64 = 1_800_000_000;
/// One day, as on a real host, so that subtracting a timeout from an instant does not saturate.
const START_INSTANT: Instant = Instant::from_micros(86_400_000_000);
/// More steps at one instant mean that nodes loop without a delay.
const MAX_STEPS_PER_INSTANT: u32 = 5_000_000;

pub(crate) type MessageFilter = Box<dyn FnMut(Host, &mut Message) -> Option<Duration>>;
pub(crate) type Observer = Box<dyn FnMut(Now, Host, Option<Host>, &Input)>;

pub(crate) trait AnyNode: Node + Any {}

impl<N: Node + Any> AnyNode for N {}

struct Slot {
    node: Box<dyn AnyNode>,
    /// The earliest entry of this host in the timer heap.
    timer: Option<Instant>,
    clock_offset_ms: i64,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    pub filters: BTreeMap<Host, MessageFilter>,
    pub observer: Option<Observer>,
    /// The hosts whose uplink has no room for [`Priority::Bulk`].
    pub saturated_hosts: BTreeSet<Host>,
    elapsed: Duration,
    step_count: u32,
    slots: HostMap<Slot>,
    timers: BinaryHeap<Reverse<(Instant, Host)>>,
    topology: Topology,
    connections: Connections,
}

impl Scheduler {
    pub fn now(&self) -> Now {
        let start = Now {
            instant: START_INSTANT,
            unix_ms: START_SECONDS * 1000,
        };
        start + self.elapsed
    }

    pub fn add_host(&mut self, host: Host, interface: Interface, node: Box<dyn AnyNode>) {
        let slot = Slot {
            node,
            timer: None,
            clock_offset_ms: 0,
        };
        self.slots.add_host(host, slot);
        self.topology.interfaces.add_host(host, interface);
        self.flush_node(host);
    }

    pub fn get_node<N: Any>(&self, host: Host) -> &N {
        let node: &dyn Any = &*self.slots[host].node;
        node.downcast_ref().expect("the handle has the node's type")
    }

    pub fn update_node<N: Any, T>(
        &mut self,
        host: Host,
        update: impl FnOnce(&mut N, Now) -> T,
    ) -> T {
        let now = self.read_clocks(host);
        let node: &mut dyn Any = &mut *self.slots[host].node;
        let result = update(
            node.downcast_mut().expect("the handle has the node's type"),
            now,
        );
        self.flush_node(host);
        result
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    pub fn update_topology(&mut self, update: impl FnOnce(&mut Topology)) {
        update(&mut self.topology);
        self.connections.retry_stalled(self.now().instant);
    }

    pub fn set_clock_offset(&mut self, host: Host, offset_ms: i64) {
        self.slots[host].clock_offset_ms = offset_ms;
    }

    /// Changes the state of `host`, and ends its connections if its node stops.
    pub fn set_state(&mut self, host: Host, state: HostState) {
        let now = self.now().instant;
        for (id, _) in self.connections.list_connections(host) {
            match state {
                HostState::Stopped => {
                    (self.connections).close_connection(now, &self.topology, (host, id))
                }
                HostState::PoweredOff => self.connections.lose_connection(now, (host, id)),
                HostState::Running | HostState::Paused => {}
            }
        }
        self.update_topology(|topology| topology.interfaces[host].state = state);
        self.flush_node(host);
    }

    pub fn list_connections(&self, host: Host) -> Vec<(ConnectionId, Option<Host>)> {
        self.connections.list_connections(host)
    }

    pub fn reset_connection(&mut self, host: Host, connection: ConnectionId) {
        (self.connections).reset_connection(self.now().instant, (host, connection));
    }

    /// Handles the next event and returns true, or advances to `deadline` if none is due by then.
    pub fn run_step(&mut self, deadline: Instant) -> bool {
        let timer = self.timers.peek().map(|&Reverse((time, _))| time);
        let arrival = self.connections.poll_timeout();
        let next = timer.into_iter().chain(arrival).min();
        let Some(time) = next.filter(|&time| time <= deadline) else {
            self.advance_time(deadline);
            return false;
        };
        self.advance_time(time);
        if arrival == Some(time) {
            let event = (self.connections).handle_event(self.now().instant, &self.topology);
            if let Some((host, sender, input)) = event {
                self.deliver_input(host, sender, input);
            }
        } else if let Some(Reverse((_, host))) = self.timers.pop()
            && self.slots[host]
                .timer
                .take_if(|timer| *timer == time)
                .is_some()
            && self.is_running(host)
        {
            let now = self.read_clocks(host);
            let node = &mut self.slots[host].node;
            if node.poll_timeout().is_some_and(|time| time <= now.instant) {
                node.handle_timeout(now);
            }
            self.flush_node(host);
        }
        true
    }

    fn advance_time(&mut self, time: Instant) {
        let elapsed = time - START_INSTANT;
        if elapsed > self.elapsed {
            (self.elapsed, self.step_count) = (elapsed, 0);
        }
        self.step_count += 1;
        assert!(
            self.step_count < MAX_STEPS_PER_INSTANT,
            "virtual time does not advance beyond {:?}",
            self.elapsed
        );
    }

    fn deliver_input(&mut self, host: Host, sender: Option<Host>, mut input: Input) {
        if let Input::Message {
            connection,
            message,
        } = &input
            && let Some(frame) = encode_invalid_frame(message)
            && let Err(error) = decode_frame(&frame)
        {
            let (connection, reason) = (*connection, CloseReason::InvalidFrame(error.into()));
            (self.connections).close_connection(
                self.now().instant,
                &self.topology,
                (host, connection),
            );
            input = Input::Closed { connection, reason };
        }
        let now = self.now();
        if let Some(observer) = &mut self.observer {
            observer(now, host, sender, &input);
        }
        let now = self.read_clocks(host);
        self.slots[host].node.handle_input(now, input);
        self.flush_node(host);
    }

    /// Executes the commands of the node on `host`, and schedules its timeout.
    fn flush_node(&mut self, host: Host) {
        if !self.is_running(host) {
            return;
        }
        let now = self.now().instant;
        while let Some(command) = self.slots[host].node.poll_command() {
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => (self.connections).dial_contact(
                    now,
                    &self.topology,
                    (host, connection),
                    contact,
                ),
                Command::Send {
                    priority: Priority::Bulk,
                    ..
                } if self.saturated_hosts.contains(&host) => {}
                Command::Send {
                    connection,
                    message,
                    ..
                } => self.send_message(now, host, connection, message),
                Command::Broadcast {
                    connections,
                    message,
                    ..
                } => {
                    for &connection in connections.iter() {
                        self.send_message(now, host, connection, message.clone());
                    }
                }
                Command::Close { connection } => {
                    (self.connections).close_connection(now, &self.topology, (host, connection))
                }
            }
        }
        let slot = &mut self.slots[host];
        if let Some(time) = slot.node.poll_timeout().map(|time| time.max(now))
            && slot.timer.is_none_or(|timer| time < timer)
        {
            slot.timer = Some(time);
            self.timers.push(Reverse((time, host)));
        }
    }

    fn send_message(
        &mut self,
        now: Instant,
        host: Host,
        connection: ConnectionId,
        mut message: Message,
    ) {
        let delay = match self.filters.get_mut(&host) {
            Some(filter) => {
                let receiver = self.connections.find_peer(host, connection);
                receiver.and_then(|receiver| filter(receiver, &mut message))
            }
            None => Some(Duration::ZERO),
        };
        if let Some(delay) = delay {
            (self.connections).send_message(
                now,
                &self.topology,
                (host, connection),
                message,
                delay,
            );
        }
    }

    fn read_clocks(&self, host: Host) -> Now {
        let now = self.now();
        Now {
            unix_ms: (now.unix_ms).saturating_add_signed(self.slots[host].clock_offset_ms),
            ..now
        }
    }

    fn is_running(&self, host: Host) -> bool {
        self.topology.interfaces[host].state == HostState::Running
    }
}
