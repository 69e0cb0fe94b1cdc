//! Names of hosts.

use std::cmp::Ordering;
use std::fmt;
use std::marker::PhantomData;

/// A machine that runs one node. A relay's index and a [`Client`] convert to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Host {
    /// The relay with this index.
    Relay(usize),
    /// The client with this index.
    Client(usize),
}

/// A client whose node has the type `N`.
pub struct Client<N> {
    index: usize,
    node_type: PhantomData<fn() -> N>,
}

/// A set of hosts that a partition treats alike. Every host starts in [`Zone::MAIN`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Zone(pub(crate) usize);

impl Zone {
    /// The zone of every new host.
    pub const MAIN: Self = Self(0);
}

impl<N> Client<N> {
    pub(crate) fn new(index: usize) -> Self {
        Self {
            index,
            node_type: PhantomData,
        }
    }
}

impl<N> Clone for Client<N> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<N> Copy for Client<N> {}

impl<N> PartialEq for Client<N> {
    fn eq(&self, other: &Self) -> bool {
        self.index == other.index
    }
}

impl<N> Eq for Client<N> {}

impl<N> PartialOrd for Client<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<N> Ord for Client<N> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.index.cmp(&other.index)
    }
}

impl<N> fmt::Debug for Client<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Host::from(*self), formatter)
    }
}

impl<N> From<Client<N>> for Host {
    fn from(client: Client<N>) -> Self {
        Self::Client(client.index)
    }
}

impl From<usize> for Host {
    fn from(index: usize) -> Self {
        Self::Relay(index)
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(index) => write!(formatter, "relay-{index}"),
            Self::Client(index) => write!(formatter, "client-{index}"),
        }
    }
}

/// One value for each host.
pub(crate) struct HostMap<T> {
    relays: Vec<T>,
    clients: Vec<T>,
}

impl<T> Default for HostMap<T> {
    fn default() -> Self {
        Self {
            relays: Vec::new(),
            clients: Vec::new(),
        }
    }
}

impl<T> HostMap<T> {
    /// Adds `host`, which must have the next index of its kind.
    pub fn add_host(&mut self, host: Host, value: T) {
        match host {
            Host::Relay(_) => self.relays.push(value),
            Host::Client(_) => self.clients.push(value),
        }
    }
}

impl<T> std::ops::Index<Host> for HostMap<T> {
    type Output = T;

    fn index(&self, host: Host) -> &T {
        match host {
            Host::Relay(index) => &self.relays[index],
            Host::Client(index) => &self.clients[index],
        }
    }
}

impl<T> std::ops::IndexMut<Host> for HostMap<T> {
    fn index_mut(&mut self, host: Host) -> &mut T {
        match host {
            Host::Relay(index) => &mut self.relays[index],
            Host::Client(index) => &mut self.clients[index],
        }
    }
}
