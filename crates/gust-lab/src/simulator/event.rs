//! The events of the simulation, and their total order.

use gust_check::{CrashMode, Time};
use gust_wire::Message;

use super::topology::{HostId, Topology};
use super::transport::TransportEvent;
use crate::director::{ClientAction, ClientTask, RelayAction};

/// The order of one host's events. It does not depend on how hosts are divided among threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EventKey {
    pub time: Time,
    /// The host that scheduled the event.
    pub source: HostId,
    /// Counts the events that `source` has scheduled.
    pub sequence: u32,
}

pub(super) struct Event {
    pub host: HostId,
    pub key: EventKey,
    pub kind: EventKind,
}

pub(super) enum EventKind {
    Transport(TransportEvent),
    /// The actor's timer may be due.
    Timeout,
    /// The disk finished its current operations.
    DiskDone,
    /// Traffic and CPU counters are recorded.
    Sample,
    Control(Box<HostControl>),
}

impl EventKind {
    pub fn get_message(&self) -> Option<&Message> {
        match self {
            Self::Transport(event) => event.get_message(),
            _ => None,
        }
    }

    pub fn is_crash(&self) -> bool {
        matches!(self, Self::Control(control) if matches!(**control, HostControl::Crash(_)))
    }
}

/// What the harness does to a host.
#[derive(Clone, Debug)]
pub(super) enum HostControl {
    /// Starts or restarts the host's planned actor.
    Start,
    Spawn(ClientTask),
    Crash(CrashMode),
    /// Processes the events that arrived during a pause.
    Resume,
    /// Restarts a relay at its new address.
    Move,
    StepClock(Time),
    SetDiskFull(bool),
    Relay(RelayAction),
    Client(ClientAction),
}

/// Lets the host that is being run read the network and schedule events.
pub(super) struct Scheduler<'a> {
    pub now: Time,
    pub host: HostId,
    pub topology: &'a Topology,
    pub next_sequence: u32,
    pub events: &'a mut Vec<Event>,
}

impl Scheduler<'_> {
    pub fn schedule_event(&mut self, host: HostId, time: Time, kind: EventKind) {
        let key = EventKey {
            time: time.max(self.now),
            source: self.host,
            sequence: self.take_sequence(),
        };
        self.events.push(Event { host, key, kind });
    }

    pub fn schedule_local(&mut self, time: Time, kind: EventKind) {
        self.schedule_event(self.host, time, kind);
    }

    /// Returns a number that this host has not used, not even before a restart.
    pub fn take_sequence(&mut self) -> u32 {
        self.next_sequence += 1;
        self.next_sequence
    }
}
