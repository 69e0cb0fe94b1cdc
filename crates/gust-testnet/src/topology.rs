//! Which hosts can reach each other, and how fast.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gust_log::RelayId;
use gust_wire::Contact;

use crate::host::{Host, HostMap, Zone};

/// What a host does with packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostState {
    /// Its node runs.
    Running,
    /// Its kernel keeps the connections, and its node handles nothing.
    Paused,
    /// Its node has stopped, and its kernel refuses connections.
    Stopped,
    /// It answers nothing.
    PoweredOff,
}

pub(crate) struct Interface {
    pub state: HostState,
    pub zone: Zone,
    /// A path takes the mean of its two hosts' delays.
    pub delay: Duration,
    pub accepts_inbound: bool,
    pub relay_id: Option<RelayId>,
}

#[derive(Default)]
pub(crate) struct Topology {
    pub interfaces: HostMap<Interface>,
    pub handshake_round_trips: u32,
    pub addresses: BTreeMap<Arc<str>, Host>,
    /// Packets from the first zone to the second are lost.
    pub blocked_paths: BTreeSet<(Zone, Zone)>,
}

impl Topology {
    /// Gives `host` the address and the ID of `contact`.
    pub fn bind_host(&mut self, host: Host, contact: Contact) {
        self.interfaces[host].relay_id = contact.id;
        self.addresses.retain(|_, bound| *bound != host);
        self.addresses.insert(contact.address, host);
    }

    pub fn get_delay(&self, sender: Host, receiver: Host) -> Duration {
        (self.interfaces[sender].delay + self.interfaces[receiver].delay) / 2
    }

    /// Returns whether a packet of `sender` arrives at the kernel of `receiver`.
    pub fn is_reachable(&self, sender: Host, receiver: Host) -> bool {
        let (sender, receiver) = (&self.interfaces[sender], &self.interfaces[receiver]);
        receiver.state != HostState::PoweredOff
            && !self.blocked_paths.contains(&(sender.zone, receiver.zone))
    }

    /// Returns whether the kernel of `target` answers a dial of `dialler`.
    pub fn is_dial_answered(&self, dialler: Host, target: Host) -> bool {
        let interface = &self.interfaces[target];
        interface.accepts_inbound
            && self.is_reachable(dialler, target)
            && self.is_reachable(target, dialler)
    }
}
