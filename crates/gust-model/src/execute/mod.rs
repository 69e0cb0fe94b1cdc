//! Runs a scenario on the in-memory network, and records its history.

mod keys;
mod publishers;
mod readers;
mod relays;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelId, LeaseDuration};
use gust_publisher::PublisherEvent;
use gust_testnet::{
    Client, Host, HostState, START_SECONDS, Task, TestNetwork, Zone, create_channel,
};
use gust_viewer::ViewerConfig;
use gust_wire::Network;

pub use self::keys::RAID_TARGET_INDEX;
use self::publishers::{Channel, Publishers};
use self::relays::Relays;
use crate::history::{History, Machine, Outcome, Read, Request, Revocation, Run};
use crate::scenario::{Action, Phase, ReadKind, Role, Scenario, Side};

/// Relays that a client knows besides those of the network file, as from a seed list.
const KNOWN_PEER_COUNT: usize = 5;
/// A fetch keeps trying for five minutes while relays are busy.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(1500);
/// A default revocation raises an earlier floor by at least this much.
const FLOOR_MARGIN: u64 = 1000;

/// The messages that a replay prints.
pub struct MessageTrace {
    /// The sender or receiver, such as `relay-3`.
    pub host: String,
    /// The seconds since the start.
    pub seconds: Range<u64>,
}

/// Ends with its time and outcome.
type ReadTask = Client<Task<(u64, Outcome)>>;
/// Ends with a time or a sequence, if its command succeeds.
type StreamerTask = Client<Task<Option<u64>>>;

struct Execution {
    network: TestNetwork,
    rng: Rng,
    stop_ms: u64,
    part_duration: Duration,
    channels: Vec<Channel>,
    relays: Relays,
    publishers: Publishers,
    reads: Vec<(ReadTask, Read)>,
    revocations: Vec<(StreamerTask, Revocation)>,
    vouches: Vec<StreamerTask>,
    raids: Vec<StreamerTask>,
    /// When each client's outage ends, and the zone to which it returns.
    outages: BTreeMap<Host, (u64, Zone)>,
    recovered_ms: Option<u64>,
}

pub fn run_scenario(scenario: Scenario, trace: Option<MessageTrace>) -> History {
    gust_log::fixtures::elide_signing_on_this_thread();
    let mut execution = Execution::start(&scenario, trace);
    let (start_ms, mut actions) = (execution.network.now().unix_ms, Vec::new());
    for (offset_ms, action) in &scenario.steps {
        execution.advance_time(start_ms + offset_ms);
        if let Some(description) = execution.describe_action(action) {
            actions.push((start_ms + offset_ms, description));
        }
        execution.execute_action(action.clone());
        execution.relays.record_state(&execution.network);
    }
    execution.finish_history(scenario, actions)
}

impl Execution {
    fn start(scenario: &Scenario, trace: Option<MessageTrace>) -> Self {
        let lease = scenario.lease_seconds.map(LeaseDuration::try_from);
        let lease = lease
            .transpose()
            .expect("the lease is in range")
            .unwrap_or_default();
        let mut network = TestNetwork::start_with(scenario.network.clone(), move |settings| {
            settings.network.lease = lease
        });
        if let Some(trace) = trace {
            network.set_observer(move |now, receiver, sender, input| {
                let elapsed_ms = now.unix_ms - START_SECONDS * 1000;
                let names = [sender.unwrap_or(receiver), receiver].map(|host| host.to_string());
                if trace.seconds.contains(&(elapsed_ms / 1000)) && names.contains(&trace.host) {
                    println!(
                        "{:9.3} {} > {} {:.400}",
                        elapsed_ms as f64 / 1e3,
                        names[0],
                        names[1],
                        format!("{input:?}")
                    );
                }
            });
        }
        let (start_ms, seed) = (network.now().unix_ms, scenario.network.seed);
        let channels = (scenario.channel_keys.iter().zip(0..)).map(|(&kind, index)| {
            Channel::new(create_channel(seed << 8 | index).0, kind, start_ms)
        });
        let channels = Vec::from_iter(channels);
        Self {
            relays: Relays::new(&mut network, channels[0].identity.public_key().into()),
            network,
            rng: Rng::with_seed(!seed),
            stop_ms: start_ms + scenario.steps.last().map_or(0, |(offset_ms, _)| *offset_ms),
            part_duration: Duration::from_millis(scenario.part_duration_ms),
            channels,
            publishers: Publishers::default(),
            reads: Vec::new(),
            revocations: Vec::new(),
            vouches: Vec::new(),
            raids: Vec::new(),
            outages: BTreeMap::new(),
            recovered_ms: None,
        }
    }

    /// Runs until `unix_ms`, and ends the clients' outages on the way.
    fn advance_time(&mut self, unix_ms: u64) {
        loop {
            let outages = self
                .outages
                .iter()
                .map(|(&host, &(end_ms, zone))| (end_ms, host, zone));
            let outage = outages.min().filter(|(end_ms, ..)| *end_ms <= unix_ms);
            let deadline_ms = outage.map_or(unix_ms, |(end_ms, ..)| end_ms);
            (self.network).run_for(Duration::from_millis(
                deadline_ms.saturating_sub(self.network.now().unix_ms),
            ));
            let Some((_, host, zone)) = outage else {
                return;
            };
            self.outages.remove(&host);
            self.network.set_zone(host, zone);
            self.network.resume_process(host);
        }
    }

    /// Runs and reads have their own lines in a trace.
    fn describe_action(&self, action: &Action) -> Option<String> {
        let resolve = |targets| self.relays.resolve_targets(targets);
        Some(match action {
            Action::Publish { .. } | Action::Read { .. } => return None,
            Action::Fail { targets, fault } => {
                format!("{fault:?} of relays {:?}", resolve(targets))
            }
            Action::Recover { targets } => format!("Recover relays {:?}", resolve(targets)),
            Action::Collude {
                targets,
                behaviours,
            } => format!("Relays {:?} collude: {behaviours:?}", resolve(targets)),
            Action::Partition { targets, cut } => format!(
                "Partition {cut:?}, with relays {:?} on Other",
                resolve(targets)
            ),
            action => format!("{action:?}"),
        })
    }

    fn execute_action(&mut self, action: Action) {
        let Self {
            network, relays, ..
        } = self;
        match action {
            Action::Publish {
                channel,
                role,
                side,
                spool,
            } => {
                let (file, _) = self.draw_network_file();
                let keys = (channel, &mut self.channels[channel]);
                let client =
                    (self.publishers).start_run(&mut self.network, file, keys, (role, side, spool));
                self.network.set_zone(client, self.relays.get_zone(side));
                (self.network).update_client(client, |streamer, _| {
                    streamer.set_chunk_interval(self.part_duration)
                });
            }
            Action::EndRun {
                channel,
                role,
                ending,
            } => self.publishers.end_run(network, channel, role, ending),
            Action::BackUpSpool => self.channels[0].backup = self.publishers.copy_spool(network, 0),
            Action::PauseStreamer { duration_ms } => {
                if let Some(host) = self.start_streamer_outage(duration_ms) {
                    self.network.pause_process(host);
                }
            }
            Action::IsolateStreamer { duration_ms } => {
                if let Some(host) = self.start_streamer_outage(duration_ms) {
                    self.network.set_zone(host, self.relays.get_isolated_zone());
                }
            }
            Action::DelayUploads { delay_ms } => self
                .publishers
                .delay_uploads(network, Duration::from_millis(delay_ms)),
            Action::IsolateViewers { duration_ms } => self.isolate_viewers(duration_ms),
            Action::Revoke => self.start_revocation(),
            Action::Vouch => {
                let journal = self.publishers.copy_spool(network, 0).load_state().journal;
                let ((file, _), identity) =
                    (self.draw_network_file(), self.channels[0].identity.clone());
                let task =
                    self.spawn_streamer_task(keys::vouch_for_journal(file, identity, journal));
                self.vouches.push(task);
            }
            Action::Raid => _ = self.start_raid(),
            Action::Read {
                channel,
                kind,
                side,
                phase,
            } => _ = self.start_read(channel, kind, side, phase),
            Action::Fail { targets, fault } => {
                for index in relays.resolve_targets(&targets) {
                    relays.fail_relay(network, index, fault);
                }
            }
            Action::Recover { targets } => {
                for index in relays.resolve_targets(&targets) {
                    relays.recover_relay(network, index);
                }
            }
            Action::StepClock { targets, offset_ms } => {
                for index in relays.resolve_targets(&targets) {
                    relays.step_clock(network, index, offset_ms);
                }
            }
            Action::BackUpRelays => relays.back_up_disks(network),
            Action::Join {
                count,
                side,
                is_heavy,
            } => (0..count).for_each(|_| relays.join_relay(network, side, is_heavy)),
            Action::Collude {
                targets,
                behaviours,
            } => relays.start_collusion(network, &relays.resolve_targets(&targets), &behaviours),
            Action::Partition { targets, cut } => {
                relays.start_partition(network, &relays.resolve_targets(&targets), cut)
            }
            Action::Heal => relays.heal_partition(network),
            Action::RecoverAll => {
                relays.heal_partition(network);
                (0..network.count_relays()).for_each(|index| relays.recover_relay(network, index));
                self.publishers.remove_delays(network);
                let now_ms = network.now().unix_ms;
                self.outages
                    .values_mut()
                    .for_each(|(end_ms, _)| *end_ms = now_ms);
                self.recovered_ms = Some(now_ms);
            }
            Action::Stop => {}
        }
    }

    /// Returns a client's network file, and the relays that it names.
    fn draw_network_file(&mut self) -> (Network, Vec<usize>) {
        let mut file = self.network.get_network().clone();
        let peers = (0..KNOWN_PEER_COUNT).map(|_| self.rng.usize(..self.network.count_relays()));
        let mut contacts = BTreeSet::from_iter((0..file.bootstrap.len()).chain(peers));
        contacts.extend(self.relays.list_successors());
        let contacts = Vec::from_iter(contacts);
        file.bootstrap = contacts
            .iter()
            .map(|&index| self.network.get_contact(index))
            .collect();
        (file, contacts)
    }

    fn start_read(
        &mut self,
        channel: usize,
        kind: ReadKind,
        side: Side,
        phase: Phase,
    ) -> Option<()> {
        let started_ms = self.network.now().unix_ms;
        let shows = self.publishers.list_shows(&self.network, channel);
        let request = readers::draw_request(&mut self.rng, kind, &shows, started_ms / 1000)?;
        let (file, mut contacts) = self.draw_network_file();
        let mut config = ViewerConfig::new(&file);
        if kind == ReadKind::PinnedStatus {
            contacts = vec![self.rng.usize(..self.network.count_relays())];
            config = config.with_only_relay(self.network.get_contact(contacts[0]));
        }
        let id = self.channels[channel].identity.public_key().into();
        let timeout = Duration::from_millis(self.stop_ms - started_ms);
        let task = (self.network).spawn_task(readers::run_read(
            config,
            id,
            (kind, request.clone()),
            timeout,
        ));
        self.network.set_zone(task, self.relays.get_zone(side));
        let read = Read {
            machine: Machine {
                host: task.into(),
                side,
                started_ms,
                outages: Vec::new(),
            },
            channel,
            kind,
            phase,
            request,
            contacts,
            ended_ms: u64::MAX,
            outcome: Outcome::Timeout,
        };
        self.reads.push((task, read));
        Some(())
    }

    fn start_streamer_outage(&mut self, duration_ms: u64) -> Option<Host> {
        let (_, Run { machine, .. }) = self.publishers.find_run_mut(0, Role::Streamer)?;
        let zone = self.relays.get_zone(machine.side);
        add_outage(
            &mut self.outages,
            machine,
            zone,
            self.network.now().unix_ms,
            duration_ms,
        );
        Some(machine.host)
    }

    fn isolate_viewers(&mut self, duration_ms: u64) {
        let now_ms = self.network.now().unix_ms;
        for (
            _,
            Read {
                machine, request, ..
            },
        ) in &mut self.reads
        {
            if matches!(request, Request::Watch(_)) {
                let zone = self.relays.get_zone(machine.side);
                add_outage(&mut self.outages, machine, zone, now_ms, duration_ms);
                self.network
                    .set_zone(machine.host, self.relays.get_isolated_zone());
            }
        }
    }

    fn spawn_streamer_task<T: 'static>(
        &mut self,
        future: impl Future<Output = T> + 'static,
    ) -> Client<Task<T>> {
        let task = self.network.spawn_task(future);
        if let Some((_, run)) = self.publishers.find_run_mut(0, Role::Streamer) {
            self.network
                .set_zone(task, self.relays.get_zone(run.machine.side));
        }
        task
    }

    fn start_revocation(&mut self) {
        let (submitted_ms, (file, _)) = (self.network.now().unix_ms, self.draw_network_file());
        let journal = self
            .publishers
            .copy_spool(&self.network, 0)
            .load_state()
            .journal;
        let channel = &mut self.channels[0];
        let floor =
            (submitted_ms + CLOCK_TOLERANCE_SECONDS * 1000).max(channel.floor + FLOOR_MARGIN) + 1;
        channel.floor = floor;
        let future = keys::revoke_keys(file, channel.identity.clone(), floor, journal);
        let task = self.spawn_streamer_task(future);
        self.revocations.push((
            task,
            Revocation {
                floor,
                submitted_ms,
                confirmed_ms: None,
            },
        ));
    }

    fn start_raid(&mut self) -> Option<()> {
        let &mut (client, _) = self.publishers.find_run_mut(0, Role::Streamer)?;
        let publisher = self.network.get_client(client).get_publisher();
        let key = publisher.session_key()?.clone();
        let (file, _) = self.draw_network_file();
        let task = self.spawn_streamer_task(keys::send_raid(file, key));
        self.raids.push(task);
        Some(())
    }

    fn finish_history(mut self, scenario: Scenario, actions: Vec<(u64, String)>) -> History {
        let network = &mut self.network;
        let runs = self.publishers.stop_runs(network);
        let stored_sequences = (self.channels.iter().enumerate()).map(|(index, channel)| {
            let runs = runs.iter().filter(|run| run.channel == index);
            list_stored_sequences(network, channel.identity.public_key().into(), runs)
        });
        let stored_sequences = stored_sequences.collect();
        network.run_until(COMMAND_TIMEOUT, |network| {
            (self.reads.iter()).all(|&(task, _)| network.get_client(task).get_output().is_some())
        });
        let reads = self.reads.into_iter().map(|(task, read)| {
            match network.update_client(task, |task, _| task.take_output()) {
                Some((ended_ms, outcome)) => Read {
                    ended_ms,
                    outcome,
                    ..read
                },
                None => read,
            }
        });
        let reads = reads.collect();
        let get_output = |task| {
            network
                .get_client::<Task<Option<u64>>>(task)
                .get_output()
                .copied()
                .flatten()
        };
        let revocations = (self.revocations.into_iter()).map(|(task, revocation)| Revocation {
            confirmed_ms: get_output(task),
            ..revocation
        });
        History {
            scenario,
            actions,
            relays: self.relays.into_history(),
            runs,
            reads,
            revocations: revocations.collect(),
            vouch_times: self.vouches.into_iter().filter_map(get_output).collect(),
            raid_sequences: self.raids.into_iter().filter_map(get_output).collect(),
            stored_sequences,
            recovered_ms: self.recovered_ms,
            stopped_ms: self.stop_ms,
        }
    }
}

fn add_outage(
    outages: &mut BTreeMap<Host, (u64, Zone)>,
    machine: &mut Machine,
    zone: Zone,
    now_ms: u64,
    duration_ms: u64,
) {
    let (end_ms, _) = outages.entry(machine.host).or_insert((0, zone));
    *end_ms = (now_ms + duration_ms).max(*end_ms);
    machine.outages.push(now_ms..*end_ms);
}

/// Returns the sequences that `runs` saved, and that a running honest relay has on its disk.
fn list_stored_sequences<'a>(
    network: &TestNetwork,
    channel: ChannelId,
    runs: impl Iterator<Item = &'a Run>,
) -> BTreeSet<u64> {
    let running =
        (0..network.count_relays()).filter(|&index| network.get_state(index) == HostState::Running);
    let hosts = Vec::from_iter(
        running
            .map(|index| network.get_relay_host(index))
            .filter(|host| !host.is_malicious()),
    );
    let saved = runs
        .flat_map(|run| &run.events)
        .filter_map(|(_, event)| match event {
            PublisherEvent::Saved { last, .. } => Some(last.position.sequence),
            _ => None,
        });
    saved
        .filter(|&sequence| {
            hosts
                .iter()
                .any(|host| host.disk.segments.has_segment(channel, sequence))
        })
        .collect()
}
