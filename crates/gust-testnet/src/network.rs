//! The interface of the in-memory network.

use std::any::Any;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{ChannelId, ControlRecord, RelayId, RelayLease, SecretKey, Signed};
use gust_malicious::{AttackSettings, Behaviour};
use gust_publisher::{Credentials, PublisherConfig};
use gust_swarm::{Relay, RelaySettings};
use gust_viewer::ViewerConfig;
use gust_wire::{
    Admission, ConnectionId, Contact, ControlMessage, Input, Message, Network, Node, Now,
};

use crate::host::{Client, Host, Zone};
use crate::probe::Probe;
use crate::relay::{RelayDisk, RelayHost};
use crate::scheduler::{AnyNode, Scheduler};
use crate::streamer::{Spool, Streamer};
use crate::task::Task;
use crate::topology::{HostState, Interface};

/// How often [`TestNetwork::wait_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const TASK_TIMEOUT: Duration = Duration::from_secs(3600);
const WEIGHT_MBIT: u32 = 1000;
/// [`AttackSettings::delay`] of [`TestNetwork::start_attack`].
const ATTACK_DELAY: Duration = Duration::from_secs(3);

/// The settings of a [`TestNetwork`].
#[derive(Clone, Debug)]
pub struct NetworkConfig {
    /// The seed of every random choice. Equal settings and calls give equal runs.
    pub seed: u64,
    /// The relays that start with the network.
    pub relay_count: usize,
    /// Relay `i` is in the failure domain `d{i % domain_count}`.
    pub domain_count: usize,
    /// The network file names this many of the first relays.
    pub bootstrap_count: usize,
    /// Each host draws a one-way delay from this range. A path takes the mean of its two hosts' delays.
    pub delays: RangeInclusive<Duration>,
    /// Two stand for TCP and TLS. With none, a connection opens as soon as its dial arrives.
    pub handshake_round_trips: u32,
    /// The latency of each new host's disk.
    pub disk_latency: Duration,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            relay_count: 10,
            domain_count: 5,
            bootstrap_count: 5,
            delays: Duration::from_millis(5)..=Duration::from_millis(40),
            handshake_round_trips: 2,
            disk_latency: Duration::from_millis(5),
        }
    }
}

/// Real relays and clients on in-memory connections and disks, in virtual time.
///
/// Time passes only in the methods that start with `run_` or `wait_`. A relay is named by its index.
pub struct TestNetwork {
    config: NetworkConfig,
    rng: fastrand::Rng,
    authority: SecretKey,
    network: Network,
    relay_count: usize,
    client_count: usize,
    zone_count: usize,
    configure_relay: Box<dyn Fn(&mut RelaySettings)>,
    scheduler: Scheduler,
}

/// Creation and time.
impl TestNetwork {
    /// Starts `relay_count` relays with the default settings, and waits until they are ready.
    pub fn start(relay_count: usize) -> Self {
        let config = NetworkConfig {
            relay_count,
            ..NetworkConfig::default()
        };
        Self::start_with(config, |_| {})
    }

    /// Starts the relays with empty disks, and waits until each is ready and knows all the others.
    /// `configure_relay` changes the settings of each, and of those that are added later.
    pub fn start_with(
        config: NetworkConfig,
        configure_relay: impl Fn(&mut RelaySettings) + 'static,
    ) -> Self {
        let authority = derive_key("authority", 0);
        let bootstrap = (0..config.bootstrap_count.min(config.relay_count)).map(|index| {
            Contact::from_relay(&create_relay(&authority, index as u64, "d0", WEIGHT_MBIT).1)
        });
        let mut network = Self {
            rng: fastrand::Rng::with_seed(config.seed),
            network: Network {
                authorities: [authority.public_key()].into(),
                admission: Admission::Open,
                bootstrap: bootstrap.collect(),
                ..Network::default()
            },
            authority,
            relay_count: 0,
            client_count: 0,
            zone_count: 1,
            configure_relay: Box::new(configure_relay),
            scheduler: Scheduler::default(),
            config,
        };
        let round_trips = network.config.handshake_round_trips;
        (network.scheduler)
            .update_topology(|topology| topology.handshake_round_trips = round_trips);
        for _ in 0..network.config.relay_count {
            network.add_relay();
        }
        network.wait_until(STARTUP_TIMEOUT, |network| {
            (0..network.relay_count).all(|index| {
                let relay = network.get_relay(index);
                relay.is_ready(network.now())
                    && relay.records().roster().len() == network.relay_count
            })
        });
        network
    }

    /// Reads the virtual clocks.
    pub fn now(&self) -> Now {
        self.scheduler.now()
    }

    /// Advances the time by `duration`. With zero, it handles what is due now.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now().instant + duration;
        while self.scheduler.run_step(deadline) {}
    }

    /// Advances the time by `seconds`.
    pub fn run_for_seconds(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    /// Runs until `condition` holds or `timeout` has passed. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.now().instant + timeout;
        while !condition(self) {
            if self.now().instant >= deadline {
                return false;
            }
            self.run_for(POLL_INTERVAL.min(deadline - self.now().instant));
        }
        true
    }

    /// Runs until `condition` holds, and returns how long that took. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let start = self.now().instant;
        let is_met = self.run_until(timeout, condition);
        assert!(is_met, "the condition does not hold after {timeout:?}");
        self.now().instant - start
    }

    /// Returns the content of the network file.
    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Returns the key that certifies the relays.
    pub fn get_authority(&self) -> &SecretKey {
        &self.authority
    }

    fn add_host(&mut self, host: Host, node: Box<dyn AnyNode>) {
        let [min_us, max_us] = [self.config.delays.start(), self.config.delays.end()]
            .map(|delay| delay.as_micros() as u64);
        let interface = Interface {
            state: HostState::Running,
            zone: Zone::MAIN,
            delay: Duration::from_micros(self.rng.u64(min_us..=max_us)),
            accepts_inbound: true,
            relay_id: None,
        };
        self.scheduler.add_host(host, interface, node);
    }
}

/// Relays.
impl TestNetwork {
    /// Certifies and starts a new relay with an empty disk, and returns its index.
    pub fn add_relay(&mut self) -> usize {
        self.add_relay_with(|_| {})
    }

    /// The same, after `configure` has changed its settings or its disk.
    pub fn add_relay_with(&mut self, configure: impl FnOnce(&mut RelayHost)) -> usize {
        let index = self.relay_count;
        let domain = format!("d{}", index % self.config.domain_count);
        let (key, advertisement) =
            create_relay(&self.authority, index as u64, &domain, WEIGHT_MBIT);
        let content = advertisement.content().clone();
        let advertisement = Signed::sign_with_fields(content, gust_wire::describe_build(), &key);
        let mut settings = RelaySettings::new(key, advertisement, self.network.clone(), 0);
        (self.configure_relay)(&mut settings);
        let mut host = RelayHost::new(settings, self.config.disk_latency);
        configure(&mut host);
        self.relay_count += 1;

        self.add_host(index.into(), Box::new(host));
        self.start_relay(index);
        index
    }

    /// Starts a relay from its disk and settings, at their address. One that runs is killed first.
    pub fn start_relay(&mut self, index: usize) {
        self.kill_process(index);
        let contact = self.get_contact(index);
        self.scheduler
            .update_topology(|topology| topology.bind_host(index.into(), contact));
        self.scheduler.set_state(index.into(), HostState::Running);
        let seed = self.rng.u64(..);
        self.update_relay(index, |host, now| host.start_process(now, seed));
    }

    /// Cuts a relay's power, and replaces its disk: with a clone of an earlier one, or the default, which is empty.
    pub fn replace_disk(&mut self, index: usize, disk: RelayDisk) {
        self.cut_power(index);
        self.update_relay(index, |host, _| host.replace_disk(disk));
    }

    /// Sends a running relay its departure, as `gust relay leave` signs it, from the returned probe.
    pub fn submit_departure(&mut self, index: usize) -> Client<Probe> {
        let settings = &self.get_relay_host(index).settings;
        let previous = (self.get_relay(index).records()).get_lease(settings.advertisement.id());
        let (duration, now_ms) = (settings.network.lease, self.now().unix_ms);
        let lease = RelayLease::sign_departure_after(previous, &settings.key, duration, now_ms);
        let probe = self.connect_probe(index);
        self.send_message(probe, ControlMessage::Submit(ControlRecord::Lease(lease)));
        probe
    }

    /// Makes the relays at `indices` collude, with each of `behaviours` at every opportunity.
    pub fn start_attack(&mut self, indices: &[usize], behaviours: &[Behaviour]) {
        let colluders = (indices.iter())
            .map(|&index| self.get_relay_host(index).settings.advertisement.clone());
        let colluders = Vec::from_iter(colluders);
        for &index in indices {
            let settings = AttackSettings {
                behaviours: behaviours.to_vec(),
                share: 1.0,
                delay: ATTACK_DELAY,
                flood_rate_per_s: 100.0,
                colluders: colluders.clone(),
                leaked_keys: Vec::new(),
                key: self.get_relay_host(index).settings.key.clone(),
                seed: std::array::from_fn(|_| self.rng.u8(..)),
            };
            self.update_relay(index, |host, _| host.set_attack(Some(settings)));
        }
    }

    /// Returns the number of relays that were ever added.
    pub fn count_relays(&self) -> usize {
        self.relay_count
    }

    /// Returns the state machine of a relay. Panics if it has stopped.
    #[track_caller]
    pub fn get_relay(&self, index: usize) -> &Relay {
        let relay = self.get_relay_host(index).get_relay();
        relay.expect("the relay has not stopped")
    }

    /// Returns a relay's settings and disk.
    pub fn get_relay_host(&self, index: usize) -> &RelayHost {
        self.scheduler.get_node(index.into())
    }

    /// Calls `update` with a relay's machine and its clocks.
    pub fn update_relay<T>(
        &mut self,
        index: usize,
        update: impl FnOnce(&mut RelayHost, Now) -> T,
    ) -> T {
        self.scheduler
            .update_node(index.into(), |host: &mut RelayHost, now| {
                let result = update(host, now);
                host.submit_requests(now.instant);
                result
            })
    }

    /// Returns the ID and address of a relay.
    pub fn get_contact(&self, index: usize) -> Contact {
        Contact::from_relay(&self.get_relay_host(index).settings.advertisement)
    }

    /// Returns the index of the newest relay with `id`.
    pub fn find_relay(&self, id: RelayId) -> Option<usize> {
        let interfaces = &self.scheduler.get_topology().interfaces;
        (0..self.relay_count).rfind(|&index| interfaces[index.into()].relay_id == Some(id))
    }

    /// Returns the relays in the storage order of `channel`, by the roster of the relay at `index`. The first five
    /// are its homes.
    pub fn get_storage_order(&self, index: usize, channel: ChannelId) -> Vec<usize> {
        let roster = self.get_relay(index).records().roster();
        let order = roster.storage_order(channel, self.relay_count);
        (order.iter().filter_map(|relay| self.find_relay(relay.id()))).collect()
    }
}

/// Clients. Each gets a new host in [`Zone::MAIN`], and sends nothing before the time next advances.
impl TestNetwork {
    /// Returns the default settings of a viewer, a fetch or a status query.
    pub fn configure_viewer(&self) -> ViewerConfig {
        ViewerConfig::new(&self.network)
    }

    /// Starts `gust publish` with the key `identity` and an empty state directory.
    pub fn start_publisher(&mut self, identity: &SecretKey) -> Client<Streamer> {
        let credentials = Credentials::Identity(identity.clone());
        let config = PublisherConfig::new(self.network.clone(), credentials);
        self.start_publisher_with(config, Spool::default())
    }

    /// The same with any settings, and for a restart with a clone of an earlier run's `spool`.
    pub fn start_publisher_with(
        &mut self,
        config: PublisherConfig,
        spool: Spool,
    ) -> Client<Streamer> {
        let (now, latency) = (self.now(), self.config.disk_latency);
        let streamer = Streamer::new(now, config, spool, latency, &mut self.rng);
        self.start_client(streamer)
    }

    /// Ends the input of a publisher, and runs until it exits. Panics if it fails or takes over a minute.
    #[track_caller]
    pub fn wait_until_saved(&mut self, client: Client<Streamer>) {
        assert_eq!(self.wait_until_stopped(client), Ok(()));
    }

    /// Ends the input of a publisher, and returns its result. Panics after a minute.
    #[track_caller]
    pub fn wait_until_stopped(
        &mut self,
        client: Client<Streamer>,
    ) -> Result<(), gust_publisher::PublishError> {
        self.update_client(client, Streamer::finish_input);
        let get_result = |network: &Self| network.get_client(client).get_result();
        self.wait_until(Duration::from_secs(60), |network| {
            get_result(network).is_some()
        });
        get_result(self).expect("the publisher has stopped")
    }

    /// Starts a program that uses the client library, `gust_net::client`. It has no tokio runtime, so it waits with
    /// [`gust_transport::sleep`], and must create its drivers within `future`.
    pub fn spawn_task<T: 'static>(
        &mut self,
        future: impl Future<Output = T> + 'static,
    ) -> Client<Task<T>> {
        let task = Task::new(self.now(), future, self.rng.u64(..));
        self.start_client(task)
    }

    /// Runs until a task ends, and takes its value. Panics after an hour.
    #[track_caller]
    pub fn wait_for_task<T: 'static>(&mut self, task: Client<Task<T>>) -> T {
        let deadline = self.now().instant + TASK_TIMEOUT;
        while self.get_client(task).get_output().is_none() && self.scheduler.run_step(deadline) {}
        let output = self.update_client(task, |task, _| task.take_output());
        output.expect("the task ends within an hour")
    }

    /// Starts a task, and waits for it.
    #[track_caller]
    pub fn run_task<T: 'static>(&mut self, future: impl Future<Output = T> + 'static) -> T {
        let task = self.spawn_task(future);
        self.wait_for_task(task)
    }

    /// Opens a connection to the relay at `index`, on which [`Self::send_message`] sends.
    pub fn connect_probe(&mut self, index: usize) -> Client<Probe> {
        self.start_client(Probe::new(self.get_contact(index)))
    }

    /// Sends `message` from `probe`.
    pub fn send_message(&mut self, probe: Client<Probe>, message: impl Into<Message>) {
        self.update_client(probe, |probe, _| probe.send_message(message));
    }

    /// Starts any state machine.
    pub fn start_client<N: Node + Any>(&mut self, node: N) -> Client<N> {
        let client = Client::new(self.client_count);
        self.client_count += 1;
        self.add_host(client.into(), Box::new(node));
        client
    }

    /// Lets the node of `client` play a relay: it accepts dials at the address of `contact`, in place of any earlier
    /// one, and authenticates with its ID.
    pub fn bind_client<N>(&mut self, client: Client<N>, contact: Contact) {
        self.scheduler
            .update_topology(|topology| topology.bind_host(client.into(), contact));
    }

    /// Returns the node of a client, also after it has stopped.
    pub fn get_client<N: Any>(&self, client: Client<N>) -> &N {
        self.scheduler.get_node(client.into())
    }

    /// Calls `update` with the node of a client and its clocks.
    pub fn update_client<N: Any, T>(
        &mut self,
        client: Client<N>,
        update: impl FnOnce(&mut N, Now) -> T,
    ) -> T {
        self.scheduler.update_node(client.into(), update)
    }
}

/// Faults.
impl TestNetwork {
    /// Returns whether a host runs.
    pub fn get_state(&self, host: impl Into<Host>) -> HostState {
        self.scheduler.get_topology().interfaces[host.into()].state
    }

    /// Ends a process as SIGKILL does: peers see its connections close, and dials are refused.
    pub fn kill_process(&mut self, host: impl Into<Host>) {
        let host = host.into();
        self.scheduler.set_state(host, HostState::Stopped);
        if let Host::Relay(index) = host {
            self.update_relay(index, |host, now| host.kill_process(now.instant));
        }
    }

    /// Switches a host off, for a time or for good: it answers nothing, and a relay loses its unsynced writes.
    /// For a publisher's, call [`Spool::lose_power`].
    pub fn cut_power(&mut self, host: impl Into<Host>) {
        let host = host.into();
        self.scheduler.set_state(host, HostState::PoweredOff);
        if let Host::Relay(index) = host {
            self.update_relay(index, |host, _| host.lose_power());
        }
    }

    /// Like [`Self::cut_power`] for a relay's disk, but like [`Self::kill_process`] for its peers.
    pub fn crash_relay(&mut self, index: usize) {
        self.scheduler.set_state(index.into(), HostState::Stopped);
        self.update_relay(index, |host, _| host.lose_power());
    }

    /// Pauses a running process as SIGSTOP does.
    pub fn pause_process(&mut self, host: impl Into<Host>) {
        let host = host.into();
        if self.get_state(host) == HostState::Running {
            self.scheduler.set_state(host, HostState::Paused);
        }
    }

    /// Resumes a paused process.
    pub fn resume_process(&mut self, host: impl Into<Host>) {
        let host = host.into();
        if self.get_state(host) == HostState::Paused {
            self.scheduler.set_state(host, HostState::Running);
        }
    }

    /// Moves `hosts` to a new zone that exchanges no packet with any earlier one.
    pub fn partition_hosts(&mut self, hosts: impl IntoIterator<Item = impl Into<Host>>) -> Zone {
        let zone = self.create_zone(hosts);
        for other in (0..zone.0).map(Zone) {
            self.block_path(zone, other);
            self.block_path(other, zone);
        }
        zone
    }

    /// Moves `hosts` to a new zone that reaches every other, and so spans the earlier partitions.
    pub fn create_zone(&mut self, hosts: impl IntoIterator<Item = impl Into<Host>>) -> Zone {
        let zone = Zone(self.zone_count);
        self.zone_count += 1;
        hosts.into_iter().for_each(|host| self.set_zone(host, zone));
        zone
    }

    /// Moves a host to `zone`.
    pub fn set_zone(&mut self, host: impl Into<Host>, zone: Zone) {
        (self.scheduler).update_topology(|topology| topology.interfaces[host.into()].zone = zone);
    }

    /// Loses the packets from `sender` to `receiver`, but not those in the other direction. No dial between them
    /// succeeds. An open connection keeps the blocked messages, and times out after 60 s.
    pub fn block_path(&mut self, sender: Zone, receiver: Zone) {
        (self.scheduler)
            .update_topology(|topology| _ = topology.blocked_paths.insert((sender, receiver)));
    }

    /// Reverses [`Self::block_path`].
    pub fn unblock_path(&mut self, sender: Zone, receiver: Zone) {
        (self.scheduler)
            .update_topology(|topology| _ = topology.blocked_paths.remove(&(sender, receiver)));
    }

    /// Unblocks every path. Hosts stay in their zones.
    pub fn heal_partitions(&mut self) {
        (self.scheduler).update_topology(|topology| topology.blocked_paths.clear());
    }

    /// Returns whether the two hosts have power, and packets pass between them in both directions.
    pub fn is_reachable(&self, first: impl Into<Host>, second: impl Into<Host>) -> bool {
        let (topology, first, second) =
            (self.scheduler.get_topology(), first.into(), second.into());
        topology.is_reachable(first, second) && topology.is_reachable(second, first)
    }

    /// With `false`, a firewall drops every dial of the relay at `index`. The relay can still dial out.
    pub fn set_accepts_inbound(&mut self, index: usize, accepts_inbound: bool) {
        self.scheduler.update_topology(|topology| {
            topology.interfaces[index.into()].accepts_inbound = accepts_inbound
        });
    }

    /// Replaces the delay that a host drew from [`NetworkConfig::delays`].
    pub fn set_delay(&mut self, host: impl Into<Host>, delay: Duration) {
        (self.scheduler).update_topology(|topology| topology.interfaces[host.into()].delay = delay);
    }

    /// Sets a host's wall clock ahead by `offset_ms`.
    pub fn set_clock_offset(&mut self, host: impl Into<Host>, offset_ms: i64) {
        self.scheduler.set_clock_offset(host.into(), offset_ms);
    }

    /// Passes the receiver and each message that `sender` sends to `filter`, in place of any earlier one. It may alter
    /// the message, and returns its extra delay, or `None` to drop it.
    pub fn set_message_filter(
        &mut self,
        sender: impl Into<Host>,
        filter: impl FnMut(Host, &mut Message) -> Option<Duration> + 'static,
    ) {
        self.scheduler
            .filters
            .insert(sender.into(), Box::new(filter));
    }

    /// Drops what `sender` sends at the lowest priority, as if live media filled its uplink.
    pub fn saturate_uplink(&mut self, sender: impl Into<Host>) {
        self.scheduler.saturated_hosts.insert(sender.into());
    }

    /// Removes the filter of `sender`.
    pub fn remove_message_filter(&mut self, sender: impl Into<Host>) {
        self.scheduler.filters.remove(&sender.into());
    }

    /// Calls `observer` with the time, the receiver, the sender and each input, for a trace or a count.
    pub fn set_observer(
        &mut self,
        observer: impl FnMut(Now, Host, Option<Host>, &Input) + 'static,
    ) {
        self.scheduler.observer = Some(Box::new(observer));
    }

    /// Returns the connections of a host that are open or being opened, with their peers.
    pub fn list_connections(&self, host: impl Into<Host>) -> Vec<(ConnectionId, Option<Host>)> {
        self.scheduler.list_connections(host.into())
    }

    /// Resets one of those connections at both ends.
    pub fn reset_connection(&mut self, host: impl Into<Host>, connection: ConnectionId) {
        self.scheduler.reset_connection(host.into(), connection);
    }
}
