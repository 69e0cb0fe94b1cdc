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
/// A change of the roster reaches every relay within this time.
const ROSTER_SPREAD_TIME: Time = 10 * crate::SECOND;

pub struct Topology {
    pub relays: Vec<RelayStatus>,
    /// The relays that run at both the start and the end. The roster has at least those.
    pub permanent_relay_count: usize,
    /// For each pair of sites, when traffic flows both ways.
    links: Vec<Vec<IntervalSet>>,
    /// For each site, when it can reach an honest relay that the seeds name.
    seed_access: Vec<IntervalSet>,
    viewers: FxHashMap<SessionIndex, ViewerFaults>,
    no_viewer_faults: ViewerFaults,
}

pub struct RelayStatus {
    pub site: SiteIndex,
    pub is_honest: bool,
    /// When it is started, not crashed and not paused.
    pub running: IntervalSet,
    /// When it runs and can be dialled at the address in the roster.
    pub listening: IntervalSet,
    /// When its address changed, in ascending order.
    move_times: Vec<Time>,
    pub crashes: Vec<(Time, CrashMode)>,
    pub disk_full: IntervalSet,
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
            listening: IntervalSet::all(),
            move_times: Vec::new(),
            crashes: Vec::new(),
            disk_full: IntervalSet::default(),
        });
        let site_count = setup.sites.len();
        let mut topology = Self {
            relays: relays.collect(),
            permanent_relay_count: 0,
            links: vec![vec![IntervalSet::all(); site_count]; site_count],
            seed_access: Vec::new(),
            viewers: FxHashMap::default(),
            no_viewer_faults: ViewerFaults::default(),
        };
        for (time, fault) in faults {
            let period = *time..fault.end_time.unwrap_or(END_OF_TIME);
            topology.apply_network_fault(period.clone(), &fault.kind);
            topology.apply_viewer_fault(period, &fault.kind);
        }
        for relay in &mut topology.relays {
            relay.listening = relay.listening.intersect(&relay.running);
        }
        topology.permanent_relay_count = (setup.relays.iter().zip(&topology.relays))
            .filter(|(info, status)| {
                info.start_time == 0 && status.running.contains(setup.end_time)
            })
            .count();
        let compute_seed_access = |site| {
            let mut access = IntervalSet::default();
            for &relay in &setup.seed_relays {
                access.extend(topology.compute_listed_reachability(site, relay).iter());
            }
            access
        };
        topology.seed_access = topology.iter_sites().map(compute_seed_access).collect();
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
            FaultKind::Sleep { relays } => relays.iter().for_each(|&relay| {
                let relay = &mut self.relays[relay as usize];
                relay.running = relay.running.subtract(&period.clone().into());
            }),
            FaultKind::Firewall { relays } => relays.iter().for_each(|&relay| {
                let relay = &mut self.relays[relay as usize];
                relay.listening = relay.listening.subtract(&period.clone().into());
            }),
            FaultKind::Move { relays } => relays.iter().for_each(|&relay| {
                let (relay, time) = (&mut self.relays[relay as usize], period.start);
                relay.running = relay.running.subtract(&(time..time + 1).into());
                relay.listening =
                    (relay.listening).subtract(&(time..time + ROSTER_SPREAD_TIME).into());
                relay.crashes.push((time, CrashMode::Kill));
                relay.move_times.push(time);
            }),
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
                    viewer.clock_stepped.insert(period)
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
            relay.listening.intersect(self.get_link(site, relay.site))
        } else {
            IntervalSet::default()
        }
    }

    /// The same at its first address, which links, seeds and network files name.
    pub fn compute_listed_reachability(&self, site: SiteIndex, relay: RelayIndex) -> IntervalSet {
        let move_time = self.get_relay(relay).find_next_move(-END_OF_TIME);
        (self.compute_reachability(site, relay)).clip(-END_OF_TIME..move_time)
    }

    /// Returns when, within `period`, the viewer can reach an honest relay that it was given or has used.
    pub fn compute_access(&self, session: &SessionLog, period: Range<Time>) -> IntervalSet {
        let given = session
            .info
            .bootstrap_relays
            .iter()
            .map(|&relay| (-END_OF_TIME, relay));
        let known = given.chain(session.sources.iter().copied());
        let mut access = self.unite_reachability(
            session,
            |relay| &relay.listening,
            known.map(|(time, relay)| {
                let move_time = self.get_relay(relay).find_next_move(time);
                (relay, time.max(period.start)..move_time.min(period.end))
            }),
        );
        if session.info.follows_link {
            let stopped = &self.get_viewer_faults(session.info.session).stopped;
            access.extend(
                self.seed_access[session.info.site as usize]
                    .subtract(stopped)
                    .iter_within(period),
            );
        }
        access
    }

    /// Returns when control records can reach the viewer: during [`Self::compute_access`] or any working
    /// connection to an honest relay. A viewer that came through a link leaves the relays that it was
    /// given, and is out of reach while every connection that it has is malicious.
    pub fn compute_control_access(&self, session: &SessionLog, period: Range<Time>) -> IntervalSet {
        let openings = session.links.iter().enumerate().filter(|(_, link)| link.2);
        let connections = openings.map(|(index, &(time, relay, _))| {
            let closing = session.links[index..]
                .iter()
                .find(|link| link.1 == relay && !link.2);
            let end_time = closing.map_or(period.end, |link| link.0);
            (
                relay,
                time..end_time.min(self.get_relay(relay).find_incarnation(time).end),
            )
        });
        let mut access = self.compute_access(session, period.clone());
        if session.info.follows_link {
            let [honest, malicious]: [IntervalSet; 2] = [true, false].map(|is_honest| {
                let kind = connections
                    .clone()
                    .filter(|&(relay, _)| self.get_relay(relay).is_honest == is_honest);
                kind.map(|(_, period)| period).collect()
            });
            access = access.subtract(&malicious.subtract(&honest));
        }
        access.extend(
            self.unite_reachability(session, |relay| &relay.running, connections)
                .iter_within(period),
        );
        access
    }

    /// Returns when no event keeps the viewer from every honest relay, whether or not it knows one.
    pub fn compute_possible_access(&self, session: &SessionLog) -> IntervalSet {
        let relays = self.iter_honest_relays();
        let eclipses = &self.get_viewer_faults(session.info.session).eclipses;
        let eclipsed = eclipses.iter().map(|(period, _)| period.clone()).collect();
        self.unite_reachability(
            session,
            |relay| &relay.listening,
            relays.map(|(relay, _)| (relay, 0..END_OF_TIME)),
        )
        .subtract(&eclipsed)
    }

    /// Returns when the viewer can reach any of `relays` during the period given with it. An open
    /// connection needs only a running relay, so `get_usable` selects when a relay counts.
    fn unite_reachability(
        &self,
        session: &SessionLog,
        get_usable: fn(&RelayStatus) -> &IntervalSet,
        relays: impl Iterator<Item = (RelayIndex, Range<Time>)>,
    ) -> IntervalSet {
        let faults = self.get_viewer_faults(session.info.session);
        let mut access = IntervalSet::default();
        for (relay, period) in relays.filter(|(relay, _)| self.get_relay(*relay).is_honest) {
            let status = self.get_relay(relay);
            let eclipses = faults
                .eclipses
                .iter()
                .filter(|(_, reachable)| !reachable.contains(&relay));
            let blocked = eclipses.map(|(period, _)| period.clone()).collect();
            let reachable = get_usable(status)
                .intersect(self.get_link(session.info.site, status.site))
                .subtract(&blocked);
            access.extend(reachable.iter_within(period));
        }
        access.subtract(&faults.stopped)
    }

    /// Returns when the streamer of `channel` is connected to honest storage relays with disk space in three domains.
    pub fn compute_save_quorum(&self, setup: &Setup, channel: &crate::ChannelInfo) -> IntervalSet {
        let mut domains = BTreeMap::<&str, IntervalSet>::new();
        for (index, usable) in self.iter_storage_times(channel) {
            domains
                .entry(&setup.relays[index as usize].domain)
                .or_default()
                .extend(usable.iter());
        }
        compute_overlap(domains.into_values(), SAVE_DOMAIN_COUNT)
    }

    /// Returns when the streamer of `channel` is connected to `count` honest storage relays with disk space.
    pub fn compute_storage_access(
        &self,
        channel: &crate::ChannelInfo,
        count: usize,
    ) -> IntervalSet {
        compute_overlap(
            self.iter_storage_times(channel).map(|(_, usable)| usable),
            count,
        )
    }

    /// Returns the storage relays of `channel`, each with the times at which it is honest and can store an upload.
    fn iter_storage_times(
        &self,
        channel: &crate::ChannelInfo,
    ) -> impl Iterator<Item = (RelayIndex, IntervalSet)> {
        (channel.storage_relays.iter().cloned()).filter_map(|(index, period)| {
            let relay = self.relays.get(index as usize)?;
            let reachable = self.compute_reachability(channel.site, index);
            Some((index, reachable.clip(period).subtract(&relay.disk_full)))
        })
    }
}

/// Returns the times that at least `min_count` of `sets` contain.
fn compute_overlap(sets: impl Iterator<Item = IntervalSet>, min_count: usize) -> IntervalSet {
    // Element n holds the times that at least n sets contain.
    let mut at_least = vec![IntervalSet::default(); min_count + 1];
    at_least[0] = IntervalSet::all();
    for set in sets {
        for count in (0..min_count).rev() {
            let gained = at_least[count].intersect(&set);
            at_least[count + 1].extend(gained.iter());
        }
    }
    at_least.swap_remove(min_count)
}

impl RelayStatus {
    /// Returns until when the address is valid that the relay has at `time`.
    fn find_next_move(&self, time: Time) -> Time {
        let mut move_times = self.move_times.iter().copied();
        (move_times.find(|&move_time| move_time >= time)).unwrap_or(END_OF_TIME)
    }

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
