//! Who was honest, running and connected at each time, computed from the faults alone.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::interval::{END_OF_TIME, IntervalSet};
use crate::{
    CrashMode, Fault, FaultKind, RelayIndex, SessionIndex, SessionLog, Setup, SiteIndex, Time,
};

/// A segment is saved by relays in this many failure domains.
pub const SAVE_DOMAIN_COUNT: usize = 3;
/// An honest path needs a link of this many times the channel's rate.
const LINK_HEADROOM: f64 = 1.5;

pub struct Topology {
    pub relays: Vec<RelayStatus>,
    /// For each pair of sites, when traffic flows both ways.
    links: Vec<Vec<IntervalSet>>,
    viewers: FxHashMap<SessionIndex, ViewerFaults>,
    no_viewer_faults: ViewerFaults,
}

pub struct RelayStatus {
    pub site: SiteIndex,
    pub is_honest: bool,
    /// When it is started, not crashed and not paused.
    pub running: IntervalSet,
    pub crashes: Vec<(Time, CrashMode)>,
    disk_full: IntervalSet,
}

#[derive(Default)]
pub struct ViewerFaults {
    /// When it is paused or crashed.
    pub stopped: IntervalSet,
    pub clock_stepped: IntervalSet,
    /// Each eclipse, with the honest relays that it leaves reachable.
    pub eclipses: Vec<(Range<Time>, Vec<RelayIndex>)>,
    link_caps: Vec<(Range<Time>, f64)>,
}

impl Topology {
    pub fn new(setup: &Setup, faults: &[(Time, Fault)]) -> Self {
        let relays = setup.relays.iter().map(|relay| RelayStatus {
            site: relay.site,
            is_honest: true,
            running: (relay.start_time..END_OF_TIME).into(),
            crashes: Vec::new(),
            disk_full: IntervalSet::default(),
        });
        let site_count = setup.sites.len();
        let mut topology = Self {
            relays: relays.collect(),
            links: vec![vec![IntervalSet::all(); site_count]; site_count],
            viewers: FxHashMap::default(),
            no_viewer_faults: ViewerFaults::default(),
        };
        for (time, fault) in faults {
            let period = *time..fault.end_time.unwrap_or(END_OF_TIME);
            topology.apply_network_fault(period.clone(), &fault.kind);
            topology.apply_viewer_fault(period, &fault.kind);
        }
        topology
    }

    fn apply_network_fault(&mut self, period: Range<Time>, kind: &FaultKind) {
        match kind {
            FaultKind::Malicious { relays } => relays
                .iter()
                .for_each(|&relay| self.relays[relay as usize].is_honest = false),
            FaultKind::Crash { targets, .. } | FaultKind::Pause { targets } => {
                for &relay in &targets.relays {
                    let relay = &mut self.relays[relay as usize];
                    relay.running = relay.running.subtract(&period.clone().into());
                    if let FaultKind::Crash { mode, .. } = kind {
                        relay.crashes.push((period.start, *mode));
                    }
                }
            }
            FaultKind::DiskFull { relays } => relays
                .iter()
                .for_each(|&relay| self.relays[relay as usize].disk_full.insert(period.clone())),
            // A byte stream needs both directions, so a one-way partition disconnects as well.
            FaultKind::Partition { side, .. } => {
                for (from, links) in (0..).zip(&mut self.links) {
                    for (to, link) in (0..).zip(links) {
                        if side.contains(&from) != side.contains(&to) {
                            *link = link.subtract(&period.clone().into());
                        }
                    }
                }
            }
            _ => {}
        }
    }

    fn apply_viewer_fault(&mut self, period: Range<Time>, kind: &FaultKind) {
        let mut update_viewers =
            |sessions: &[SessionIndex], update: &dyn Fn(&mut ViewerFaults, Range<Time>)| {
                sessions.iter().for_each(|&session| {
                    update(self.viewers.entry(session).or_default(), period.clone())
                });
            };
        match kind {
            FaultKind::Crash { targets, .. } | FaultKind::Pause { targets } => {
                update_viewers(&targets.sessions, &|viewer, period| {
                    viewer.stopped.insert(period)
                })
            }
            FaultKind::ClockStep { targets, .. } => {
                update_viewers(&targets.sessions, &|viewer, period| {
                    viewer.clock_stepped.insert(period.start..END_OF_TIME)
                })
            }
            FaultKind::Degrade {
                targets,
                mbit_s: Some(mbit_s),
                ..
            } => update_viewers(&targets.sessions, &|viewer, period| {
                viewer.link_caps.push((period, *mbit_s))
            }),
            FaultKind::Eclipse { viewers, .. } => {
                for victim in viewers {
                    update_viewers(&[victim.session], &|viewer, period| {
                        viewer.eclipses.push((period, victim.honest_relays.clone()))
                    });
                }
            }
            _ => {}
        }
    }

    pub fn get_relay(&self, relay: RelayIndex) -> &RelayStatus {
        &self.relays[relay as usize]
    }

    pub fn iter_honest_relays(&self) -> impl Iterator<Item = (RelayIndex, &RelayStatus)> {
        (0..).zip(&self.relays).filter(|(_, relay)| relay.is_honest)
    }

    pub fn iter_sites(&self) -> Range<SiteIndex> {
        0..self.links.len() as SiteIndex
    }

    /// Returns when two sites are connected. Partitions split the sites into classes, so a chain
    /// of relays joins two sites exactly when they are joined directly.
    pub fn get_link(&self, from: SiteIndex, to: SiteIndex) -> &IntervalSet {
        &self.links[from as usize][to as usize]
    }

    pub fn get_viewer_faults(&self, session: SessionIndex) -> &ViewerFaults {
        self.viewers.get(&session).unwrap_or(&self.no_viewer_faults)
    }

    /// Returns when `relay` is honest, running and reachable from `site`.
    pub fn compute_reachability(&self, site: SiteIndex, relay: RelayIndex) -> IntervalSet {
        let relay = self.get_relay(relay);
        if relay.is_honest {
            relay.running.intersect(self.get_link(site, relay.site))
        } else {
            IntervalSet::default()
        }
    }

    /// Returns when, within `period`, the viewer can reach an honest relay that it was given or has used.
    pub fn compute_access(&self, session: &SessionLog, period: Range<Time>) -> IntervalSet {
        let faults = self.get_viewer_faults(session.info.session);
        let given = session
            .info
            .bootstrap_relays
            .iter()
            .map(|&relay| (period.start, relay));
        let mut access = IntervalSet::default();
        for (known_since, relay) in given.chain(session.sources.iter().copied()) {
            let eclipses = faults
                .eclipses
                .iter()
                .filter(|(_, reachable)| !reachable.contains(&relay));
            let blocked = eclipses.map(|(period, _)| period.clone()).collect();
            let reachable = self
                .compute_reachability(session.info.site, relay)
                .subtract(&blocked);
            access.extend(reachable.iter_within(known_since..period.end));
        }
        access.subtract(&faults.stopped)
    }

    /// Returns when `site` is connected to honest relays with disk space in three domains.
    pub fn compute_save_quorum(&self, setup: &Setup, site: SiteIndex) -> IntervalSet {
        let mut domains = BTreeMap::<&str, IntervalSet>::new();
        for (index, relay) in self.iter_honest_relays() {
            let usable = self
                .compute_reachability(site, index)
                .subtract(&relay.disk_full);
            domains
                .entry(&setup.relays[index as usize].domain)
                .or_default()
                .extend(usable.iter());
        }
        // Element n holds the times at which at least n domains are usable.
        let mut at_least = vec![IntervalSet::default(); SAVE_DOMAIN_COUNT + 1];
        at_least[0] = IntervalSet::all();
        for usable in domains.values() {
            for count in (0..SAVE_DOMAIN_COUNT).rev() {
                let gained = at_least[count].intersect(usable);
                at_least[count + 1].extend(gained.iter());
            }
        }
        at_least.swap_remove(SAVE_DOMAIN_COUNT)
    }
}

impl RelayStatus {
    /// Returns the period between the crashes that surround `time`.
    pub fn find_incarnation(&self, time: Time) -> Range<Time> {
        let crash_times = || self.crashes.iter().map(|&(crash_time, _)| crash_time);
        let start = crash_times().filter(|&crash_time| crash_time < time).max();
        let end = crash_times().filter(|&crash_time| crash_time >= time).min();
        start.unwrap_or(-END_OF_TIME)..end.unwrap_or(END_OF_TIME)
    }
}

impl ViewerFaults {
    /// Returns when a link of `link_mbit_s` is too slow for a channel of `channel_mbit_s`.
    pub fn compute_slow_link(&self, link_mbit_s: f64, channel_mbit_s: f64) -> IntervalSet {
        let caps = self
            .link_caps
            .iter()
            .cloned()
            .chain([(-END_OF_TIME..END_OF_TIME, link_mbit_s)]);
        caps.filter(|(_, mbit_s)| *mbit_s < LINK_HEADROOM * channel_mbit_s)
            .map(|(period, _)| period)
            .collect()
    }
}
