//! Hosts, their links, and the faults in force. It changes only between windows, so shards read it
//! without locks.

use std::collections::BTreeMap;

use gust_check::{CrashMode, FaultKind, MILLISECOND, SessionIndex, SiteIndex, Targets, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

use crate::actors::MOVED_ADDRESS_SEPARATOR;
use crate::director::EventIndex;
use crate::scenario::convert_milliseconds;
use crate::workload::{Party, Plan};

/// A host's index: relays first, so that a relay's is its [`gust_check::RelayIndex`].
pub(crate) type HostId = u32;

/// Shortest one-way delay. A scenario's lower delays are raised to it, to bound the window count.
const MIN_DELAY: Time = MILLISECOND / 2;
/// Longest window. The director reacts to observations between windows.
const MAX_WINDOW: Time = 10 * MILLISECOND;
/// The capacity of a link that the scenario does not limit.
const UNLIMITED_MBIT_S: f64 = 10_000.0;
const CLIENT_CORES: f32 = 1.0;

/// A host's capacity and its attachment to the network.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub bytes_per_micro: f32,
    /// The CPU capacity.
    pub cores: f32,
    /// One-way delay of the last mile.
    delay: u32,
    pub site: SiteIndex,
    /// The number of equal hosts that this one stands for.
    pub weight: u8,
    /// The host has no power: it neither acknowledges nor resets.
    pub is_offline: bool,
    pub is_paused: bool,
    is_eclipsed: bool,
    is_firewalled: bool,
}

/// One of the addresses that a relay has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub host: HostId,
    /// How often the relay had moved before.
    pub move_count: u32,
}

/// Whether packets travel from one host to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reachability {
    Open,
    /// Packets arrive, but the receiver is paused or its acknowledgements are lost.
    Unacknowledged,
    Blocked,
}

/// The properties of one direction between two hosts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Path {
    pub delay: Time,
    /// The lower of the two link capacities.
    pub bytes_per_micro: f32,
    /// The probability that one packet is lost.
    pub loss: f32,
    pub reachability: Reachability,
}

/// The relays that an eclipsed viewer reaches.
struct Eclipse {
    colluders: Arc<FxHashSet<HostId>>,
    honest_relays: Vec<HostId>,
}

pub(crate) struct Topology {
    plan: Arc<Plan>,
    links: Vec<Link>,
    /// The links that faults have changed, as they were before.
    original_links: BTreeMap<HostId, Link>,
    /// One-way delays, by source and destination site.
    delays: Vec<Vec<Time>>,
    /// Source and destination sites.
    cuts: Vec<(SiteIndex, SiteIndex)>,
    eclipses: FxHashMap<HostId, Eclipse>,
    faults: BTreeMap<EventIndex, FaultKind>,
    /// How often each relay has moved.
    move_counts: Vec<u32>,
    loss: f32,
    pub jitter: Time,
}

impl Link {
    fn new(site: SiteIndex, mbit_s: f64, rtt_ms: f64) -> Self {
        Self {
            bytes_per_micro: (mbit_s / 8.0) as f32,
            cores: CLIENT_CORES,
            delay: (convert_milliseconds(rtt_ms) / 2) as u32,
            site,
            weight: 1,
            is_offline: false,
            is_paused: false,
            is_eclipsed: false,
            is_firewalled: false,
        }
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.move_count > 0 {
            write!(formatter, "{}{MOVED_ADDRESS_SEPARATOR}", self.move_count)?;
        }
        write!(formatter, "relay-{}:4100", self.host)
    }
}

impl Topology {
    pub fn new(plan: Arc<Plan>) -> Self {
        let (network, viewers) = (&plan.scenario.network, &plan.scenario.viewers);
        let relays = plan.relays.iter().map(|relay| Link {
            cores: relay.cores as f32,
            ..Link::new(relay.site, relay.mbit_s, 0.0)
        });
        let streamers = plan.channels.iter().map(|channel| {
            Link::new(
                channel.site,
                channel.uplink_mbit_s.unwrap_or(UNLIMITED_MBIT_S),
                0.0,
            )
        });
        let clients = plan.sessions.iter().map(|session| {
            let class = session.link_class as usize;
            Link {
                weight: session.weight,
                ..Link::new(
                    session.site,
                    viewers.link_mbit_s[class],
                    viewers.link_rtt_ms[class],
                )
            }
        });
        let halve = |rtt_ms: &f64| (convert_milliseconds(*rtt_ms) / 2).max(MIN_DELAY);
        Self {
            links: relays.chain(streamers).chain(clients).collect(),
            original_links: BTreeMap::new(),
            delays: network
                .rtt_ms
                .iter()
                .map(|row| row.iter().map(halve).collect())
                .collect(),
            cuts: Vec::new(),
            eclipses: FxHashMap::default(),
            faults: BTreeMap::new(),
            move_counts: vec![0; plan.relays.len()],
            loss: (network.loss_percent / 100.0) as f32,
            jitter: convert_milliseconds(network.jitter_ms),
            plan,
        }
    }

    /// Returns the length of a window. Nothing that a host sends arrives within it.
    pub fn compute_window_length(&self) -> Time {
        self.delays
            .iter()
            .flatten()
            .copied()
            .fold(MAX_WINDOW, Time::min)
    }

    pub fn get_host(&self, party: Party) -> HostId {
        let [streamers, viewers, event_clients, auditors] = self.get_first_hosts();
        match party {
            Party::Relay(relay) => relay,
            Party::Streamer(rank) => streamers + rank - 1,
            Party::Viewer(client) => viewers + client,
            Party::EventClient(event) => event_clients + event,
            Party::Auditor(index) => auditors + index,
        }
    }

    pub fn get_party(&self, host: HostId) -> Party {
        match self.get_first_hosts().map(|first| host.checked_sub(first)) {
            [.., Some(index)] => Party::Auditor(index),
            [.., Some(event), _] => Party::EventClient(event),
            [_, Some(client), ..] => Party::Viewer(client),
            [Some(index), ..] => Party::Streamer(index + 1),
            _ => Party::Relay(host),
        }
    }

    pub fn is_relay(&self, host: HostId) -> bool {
        (host as usize) < self.plan.relays.len()
    }

    /// Returns whether `host` claims priority in its handshakes, as all but viewers and fetchers do.
    pub fn has_priority(&self, host: HostId) -> bool {
        !matches!(self.get_party(host), Party::Viewer(_) | Party::Auditor(_))
    }

    fn get_first_hosts(&self) -> [HostId; 4] {
        let plan = &self.plan;
        let mut next = 0;
        [
            plan.relays.len(),
            plan.channels.len(),
            plan.sessions.len(),
            plan.scenario.events.len(),
        ]
        .map(|count| {
            next += count as HostId;
            next
        })
    }

    /// Parses the text of an [`Address`].
    pub fn resolve_address(&self, text: &str) -> Option<Address> {
        let (move_count, name) = (text.split_once(MOVED_ADDRESS_SEPARATOR)).unwrap_or(("0", text));
        let host = name.strip_prefix("relay-")?.strip_suffix(":4100")?;
        let address = Address {
            host: host.parse().ok()?,
            move_count: move_count.parse().ok()?,
        };
        self.is_relay(address.host).then_some(address)
    }

    /// Returns the current address of the relay on `host`.
    pub fn get_address(&self, host: HostId) -> Address {
        let move_count = self.move_counts[host as usize];
        Address { host, move_count }
    }

    /// Returns whether packets that open a connection pass to a host at `address`.
    pub fn is_dialable(&self, address: Address) -> bool {
        self.get_address(address.host) == address && !self.get_link(address.host).is_firewalled
    }

    pub fn list_hosts(&self, targets: &Targets) -> Vec<HostId> {
        let viewers = targets
            .sessions
            .iter()
            .map(|&session| self.get_session_host(session));
        targets.relays.iter().copied().chain(viewers).collect()
    }

    fn get_session_host(&self, session: SessionIndex) -> HostId {
        self.get_host(Party::Viewer(self.plan.sessions[session as usize].client))
    }

    /// Attaches a client that an event starts.
    pub fn add_host(&mut self, host: HostId, site: SiteIndex) {
        let link = Link::new(site, UNLIMITED_MBIT_S, 0.0);
        self.links
            .resize(self.links.len().max(host as usize + 1), link);
        self.links[host as usize] = link;
    }

    pub fn get_link(&self, host: HostId) -> &Link {
        &self.links[host as usize]
    }

    pub fn get_path(&self, source: HostId, destination: HostId) -> Path {
        let (from, to) = (self.get_link(source), self.get_link(destination));
        let is_blocked = to.is_offline
            || self.cuts.contains(&(from.site, to.site))
            || (from.is_eclipsed && self.is_hidden(source, destination))
            || (to.is_eclipsed && self.is_hidden(destination, source));
        let reachability = if is_blocked {
            Reachability::Blocked
        } else if to.is_paused || self.cuts.contains(&(to.site, from.site)) {
            Reachability::Unacknowledged
        } else {
            Reachability::Open
        };
        Path {
            delay: self.delays[from.site as usize][to.site as usize]
                + Time::from(from.delay + to.delay),
            bytes_per_micro: from.bytes_per_micro.min(to.bytes_per_micro),
            loss: if from.site == to.site { 0.0 } else { self.loss },
            reachability,
        }
    }

    fn is_hidden(&self, viewer: HostId, relay: HostId) -> bool {
        let eclipse = &self.eclipses[&viewer];
        !eclipse.colluders.contains(&relay) && !eclipse.honest_relays.contains(&relay)
    }

    /// Starts the fault of `event`, or ends it if `fault` is `None`. Faults may overlap.
    pub fn set_fault(&mut self, event: EventIndex, fault: Option<FaultKind>) {
        if let Some(FaultKind::Move { relays }) = &fault {
            return (relays.iter()).for_each(|&relay| self.move_counts[relay as usize] += 1);
        }
        let mut faults = std::mem::take(&mut self.faults);
        match fault {
            Some(fault) => faults.insert(event, fault),
            None => faults.remove(&event),
        };
        for (host, link) in std::mem::take(&mut self.original_links) {
            self.links[host as usize] = link;
        }
        self.cuts.clear();
        self.eclipses.clear();
        faults.values().for_each(|fault| self.apply_fault(fault));
        self.faults = faults;
    }

    fn apply_fault(&mut self, fault: &FaultKind) {
        match fault {
            FaultKind::Crash { targets, mode } if *mode != CrashMode::Kill => {
                self.change_links(self.list_hosts(targets), |link| link.is_offline = true);
            }
            FaultKind::Pause { targets } => {
                self.change_links(self.list_hosts(targets), |link| link.is_paused = true);
            }
            FaultKind::Sleep { relays } => self.change_links(relays.iter().copied(), |link| {
                (link.is_paused, link.is_offline) = (true, true)
            }),
            FaultKind::Firewall { relays } => {
                self.change_links(relays.iter().copied(), |link| link.is_firewalled = true);
            }
            FaultKind::Degrade {
                targets,
                mbit_s,
                delay,
            } => {
                let cap = mbit_s.map_or(f32::MAX, |mbit_s| (mbit_s / 8.0) as f32);
                self.change_links(self.list_hosts(targets), |link| {
                    link.bytes_per_micro = link.bytes_per_micro.min(cap);
                    link.delay += *delay as u32;
                });
            }
            FaultKind::Starve { relays, share } => {
                self.change_links(relays.iter().copied(), |link| link.cores *= *share as f32);
            }
            FaultKind::Partition { side, one_way } => {
                for other in (0..self.delays.len() as SiteIndex).filter(|site| !side.contains(site))
                {
                    self.cuts.extend(side.iter().map(|&site| (site, other)));
                    self.cuts
                        .extend(side.iter().filter(|_| !one_way).map(|&site| (other, site)));
                }
            }
            FaultKind::Eclipse { relays, viewers } => {
                let colluders: Arc<FxHashSet<_>> = Arc::new(relays.iter().copied().collect());
                for viewer in viewers {
                    let host = self.get_session_host(viewer.session);
                    let eclipse = Eclipse {
                        colluders: colluders.clone(),
                        honest_relays: viewer.honest_relays.clone(),
                    };
                    self.eclipses.insert(host, eclipse);
                    self.change_links([host], |link| link.is_eclipsed = true);
                }
            }
            _ => {}
        }
    }

    fn change_links(
        &mut self,
        hosts: impl IntoIterator<Item = HostId>,
        change: impl Fn(&mut Link),
    ) {
        for host in hosts {
            let link = &mut self.links[host as usize];
            self.original_links.entry(host).or_insert(*link);
            change(link);
        }
    }
}
