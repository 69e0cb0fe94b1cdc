//! Applies the faults of relays and paths, and records them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{ChannelId, Signed};
use gust_testnet::{Behaviour, Host, HostState, RelayDisk, TestNetwork, Zone};
use gust_wire::Contact;

use crate::history::{NetworkState, Partition, RelayHistory};
use crate::scenario::{Cut, RelayFault, Side, Target};

const SLOW_DISK_LATENCY: Duration = Duration::from_secs(3);
const MAX_SUCCESSOR_COUNT: usize = 5;
const HEAVY_WEIGHT_MBIT: u32 = 100_000;

pub struct Relays {
    history: RelayHistory,
    state: NetworkState,
    departed: BTreeSet<usize>,
    leaving: BTreeSet<usize>,
    backups: BTreeMap<usize, RelayDisk>,
    disk_latency: Duration,
    other_zone: Zone,
    /// It reaches both sides.
    spanning_zone: Zone,
    /// It reaches no relay.
    isolated_zone: Zone,
}

impl Relays {
    pub fn new(network: &mut TestNetwork, channel: ChannelId) -> Self {
        let no_hosts: [Host; 0] = [];
        let mut relays = Self {
            history: RelayHistory {
                storage_order: network.get_storage_order(0, channel),
                has_default_leases: (network.get_relay_host(0).settings.network.lease).is_default(),
                ..RelayHistory::default()
            },
            state: NetworkState::default(),
            departed: BTreeSet::new(),
            leaving: BTreeSet::new(),
            backups: BTreeMap::new(),
            disk_latency: network.get_relay_host(0).disk_latency,
            other_zone: network.create_zone(no_hosts),
            spanning_zone: network.create_zone(no_hosts),
            isolated_zone: network.partition_hosts(no_hosts),
        };
        relays.record_state(network);
        relays
    }

    pub fn into_history(self) -> RelayHistory {
        self.history
    }

    pub fn get_zone(&self, side: Side) -> Zone {
        match side {
            Side::Main => Zone::MAIN,
            Side::Other => self.other_zone,
        }
    }

    pub fn get_isolated_zone(&self) -> Zone {
        self.isolated_zone
    }

    pub fn resolve_targets(&self, targets: &[Target]) -> Vec<usize> {
        let indices = targets.iter().map(|target| match *target {
            Target::Index(index) => index,
            Target::Rank(rank) => self.history.storage_order[rank],
        });
        indices.collect()
    }

    /// Returns the relays that an operator adds to the network file: the newest one for each that has left for good.
    pub fn list_successors(&self) -> impl Iterator<Item = usize> {
        let count = self.leaving.intersection(&self.departed).count();
        (0..self.state.relay_count)
            .rev()
            .take(count.min(MAX_SUCCESSOR_COUNT))
    }

    /// Appends the present state to the history, if it has changed.
    pub fn record_state(&mut self, network: &TestNetwork) {
        let RelayHistory { ids, states, .. } = &mut self.history;
        ids.extend(
            (ids.len()..network.count_relays()).filter_map(|index| network.get_contact(index).id),
        );
        self.state.relay_count = network.count_relays();
        if states.last().is_none_or(|(_, state)| *state != self.state) {
            states.push((network.now().unix_ms, self.state.clone()));
        }
    }

    pub fn fail_relay(&mut self, network: &mut TestNetwork, index: usize, fault: RelayFault) {
        if self.departed.contains(&index) {
            return;
        }
        match fault {
            RelayFault::Kill if network.get_state(index) == HostState::PoweredOff => {}
            RelayFault::Kill => network.kill_process(index),
            RelayFault::PowerLoss => network.cut_power(index),
            RelayFault::Pause => network.pause_process(index),
            RelayFault::Firewall => network.set_accepts_inbound(index, false),
            RelayFault::SlowDisk => {
                network.update_relay(index, |host, _| host.disk_latency = SLOW_DISK_LATENCY)
            }
            RelayFault::WipeDisk => return self.replace_disk(network, index, RelayDisk::default()),
            RelayFault::RestoreDisk => {
                let backup = self.backups.get(&index).cloned().unwrap_or_default();
                return self.replace_disk(network, index, backup);
            }
            RelayFault::Leave => {
                let probe = network.submit_departure(index);
                network.set_zone(probe, self.spanning_zone);
                self.leaving.insert(index);
            }
            RelayFault::Depart => {
                network.cut_power(index);
                self.departed.insert(index);
                self.history
                    .disk_losses
                    .push((network.now().unix_ms, index));
            }
        }
        self.state.impaired.insert(index);
    }

    pub fn step_clock(&mut self, network: &mut TestNetwork, index: usize, offset_ms: i64) {
        network.set_clock_offset(index, offset_ms);
        self.state.impaired.insert(index);
    }

    pub fn recover_relay(&mut self, network: &mut TestNetwork, index: usize) {
        if self.departed.contains(&index) {
            return;
        }
        network.set_accepts_inbound(index, true);
        network.set_clock_offset(index, 0);
        if self.leaving.remove(&index) {
            network.kill_process(index);
        }
        network.update_relay(index, |host, _| host.disk_latency = self.disk_latency);
        match network.get_state(index) {
            HostState::Running | HostState::Paused => network.resume_process(index),
            HostState::Stopped | HostState::PoweredOff => network.start_relay(index),
        }
        self.state.impaired.remove(&index);
    }

    pub fn back_up_disks(&mut self, network: &TestNetwork) {
        let disks = (0..network.count_relays())
            .map(|index| (index, network.get_relay_host(index).disk.clone()));
        self.backups = disks.collect();
    }

    pub fn join_relay(&mut self, network: &mut TestNetwork, side: Side, is_heavy: bool) {
        let authority = network.get_authority().clone();
        // Nobody can join through a network file whose relays have all left, so the operator gets a newer one.
        let has_left = |contact: &Contact| {
            (contact.id.and_then(|id| network.find_relay(id)))
                .is_some_and(|index| self.departed.contains(&index))
        };
        let successor = (0..network.count_relays())
            .find(|index| !self.departed.contains(index))
            .filter(|_| network.get_network().bootstrap.iter().all(has_left))
            .map(|index| network.get_contact(index));
        let index = network.add_relay_with(|host| {
            host.settings.network.bootstrap.extend(successor);
            if is_heavy {
                let (settings, fields) = (
                    &host.settings,
                    host.settings.advertisement.added_fields().clone(),
                );
                let mut content = settings.advertisement.content().clone();
                let mut certificate = content.certificate.content().clone();
                certificate.weight_mbit = HEAVY_WEIGHT_MBIT;
                content.certificate = Signed::sign(certificate, &authority);
                host.settings.advertisement =
                    Signed::sign_with_fields(content, fields, &settings.key);
            }
        });
        let zone = self.get_zone(side);
        if let Some(partition) = &mut self.state.partition {
            partition.has_join = true;
            partition
                .other_relays
                .extend((side == Side::Other).then_some(index));
            network.set_zone(index, zone);
        }
    }

    pub fn start_collusion(
        &mut self,
        network: &mut TestNetwork,
        indices: &[usize],
        behaviours: &[Behaviour],
    ) {
        network.start_attack(indices, behaviours);
        self.history.colluders.extend(indices);
    }

    pub fn start_partition(&mut self, network: &mut TestNetwork, indices: &[usize], cut: Cut) {
        for index in 0..network.count_relays() {
            let zone = match indices.contains(&index) {
                _ if cut == Cut::SpannedByColluders && self.history.colluders.contains(&index) => {
                    self.spanning_zone
                }
                true => self.other_zone,
                false => Zone::MAIN,
            };
            network.set_zone(index, zone);
        }
        if cut != Cut::FromOther {
            network.block_path(Zone::MAIN, self.other_zone);
        }
        if cut != Cut::FromMain {
            network.block_path(self.other_zone, Zone::MAIN);
        }
        self.state.partition = Some(Partition {
            cut,
            other_relays: indices.iter().copied().collect(),
            has_join: false,
        });
    }

    pub fn heal_partition(&mut self, network: &mut TestNetwork) {
        network.unblock_path(Zone::MAIN, self.other_zone);
        network.unblock_path(self.other_zone, Zone::MAIN);
        self.state.partition = None;
    }

    /// A relay that was running starts again at once.
    fn replace_disk(&mut self, network: &mut TestNetwork, index: usize, disk: RelayDisk) {
        let was_running = network.get_state(index) == HostState::Running;
        network.replace_disk(index, disk);
        self.history
            .disk_losses
            .push((network.now().unix_ms, index));
        if was_running {
            network.start_relay(index);
        }
    }
}
