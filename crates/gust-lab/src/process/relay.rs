//! The relay process: the product's server and stores around a [`RelayActor`]. It talks to its
//! supervisor on stdin and stdout.

use std::borrow::{Borrow, BorrowMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use gust_check::{CrashMode, FaultKind, Record, RelayIndex, SECOND, Time};
use gust_net::Clock;
use gust_net::files::{RelayKeyFile, TomlFile};
use gust_relay::{RelayConfig, RelayEnvironment, RunningRelay};
use gust_swarm::Relay;
use gust_wire::{Command, Input, Instant, Node, Now};

use super::clock::{HarnessClock, PartyClock};
use super::cpu::{CpuLimiter, exempt_harness_thread, read_cpu_time};
use super::disk::{DATA_DIRECTORY_NAME, EmulatedDisk};
use super::link::Network;
use super::protocol::{Assignment, CoordinatorMessage, HostMessage, Receiver, Sender, get_fault};
use crate::actors::{Environment, Output, RelayActor, derive_certificate, derive_key};
use crate::director::{Action, RelayAction};
use crate::scenario::{EventKind, Role};
use crate::workload::Party;

/// Runs the relay with `index` in `directory` until its supervisor kills it.
pub fn run_relay_process(index: RelayIndex, directory: &Path) -> anyhow::Result<()> {
    // A paused process cannot notice that its supervisor is gone.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(exempt_harness_thread)
        .build()?;
    let result = runtime.block_on(serve_relay(index, directory));
    // The read from stdin cannot be cancelled.
    runtime.shutdown_background();
    result
}

async fn serve_relay(index: RelayIndex, directory: &Path) -> anyhow::Result<()> {
    let (mut receiver, sender) = (
        Receiver::new(tokio::io::stdin()),
        Sender::spawn(tokio::io::stdout()),
    );
    let CoordinatorMessage::Start(assignment) = receiver.receive_message().await? else {
        bail!("expected an assignment on stdin")
    };
    let machine = Machine::new(index, directory, &assignment)?;
    let mut relay = machine
        .start_relay(directory, *assignment, sender.clone())
        .await?;
    let handle = relay.server().handle().clone();
    tokio::spawn(sample_usage(
        index,
        machine.network.clock,
        machine.environment.plan.get_load_end_time(),
        relay.server().metrics().sent_bytes.clone(),
        sender,
    ));
    loop {
        tokio::select! {
            message = receiver.receive_message() => {
                if let CoordinatorMessage::Action(_, action) = message? && let Some(action) = machine.apply_action(action) {
                    handle.submit_task(|host, now| host.node.actor.handle_action(now, action));
                }
            }
            result = relay.wait_for_exit() => return Ok(result?),
        }
    }
}

/// The emulated clock, CPU, link and disk of one relay.
struct Machine {
    index: RelayIndex,
    environment: Arc<Environment>,
    clock: Arc<PartyClock>,
    cpu: Arc<CpuLimiter>,
    network: Arc<Network>,
    /// Present if an event needs it.
    disk: Option<EmulatedDisk>,
}

impl Machine {
    fn new(index: RelayIndex, directory: &Path, assignment: &Assignment) -> anyhow::Result<Self> {
        let environment = assignment.build_environment()?;
        let clock = HarnessClock::new(assignment.start_unix_time);
        let affects_disk = |kind: &EventKind| {
            matches!(
                kind,
                EventKind::DiskFull { .. }
                    | EventKind::Crash {
                        mode: CrashMode::PowerLoss,
                        ..
                    }
            )
        };
        let has_disk_fault = environment
            .plan
            .scenario
            .events
            .iter()
            .any(|event| affects_disk(&event.kind));
        Ok(Self {
            index,
            clock: Arc::new(PartyClock::new(
                clock,
                environment.plan.draw_clock_offset(Party::Relay(index)),
            )),
            cpu: Arc::new(CpuLimiter::new(
                environment.plan.relays[index as usize].cores,
            )),
            network: Network::new(&environment.plan, &assignment.layout, clock),
            disk: has_disk_fault
                .then(|| EmulatedDisk::open(directory))
                .transpose()?,
            environment,
        })
    }

    /// Applies the part of `action` that concerns the machine, and returns the part for the actor.
    fn apply_action(&self, action: Action) -> Option<RelayAction> {
        self.network.apply_action(&action);
        match (get_fault(&action), &self.disk) {
            (Some((_, FaultKind::ClockStep { targets, offset }, is_starting)), _)
                if targets.relays.contains(&self.index) =>
            {
                self.clock.step_wall_clock(*offset, is_starting)
            }
            (Some((_, FaultKind::DiskFull { relays }, is_starting)), Some(disk))
                if relays.contains(&self.index) =>
            {
                disk.set_full(is_starting)
            }
            (Some((event, FaultKind::Starve { relays, share }, is_starting)), _)
                if relays.contains(&self.index) =>
            {
                self.cpu.set_share(event, is_starting.then_some(*share))
            }
            _ => {}
        }
        match action {
            Action::Relay { relay, action } if relay == self.index => Some(action),
            _ => None,
        }
    }

    async fn start_relay(
        &self,
        directory: &Path,
        assignment: Assignment,
        sender: Sender<HostMessage>,
    ) -> anyhow::Result<RunningRelay<ReportingRelay>> {
        let party = Party::Relay(self.index);
        let mut config = self.write_config(directory, &assignment)?;
        // Links are emulated where they are dialled. Only a cap that the relay must not know of
        // needs a proxy in front of its listener.
        let caps_relays = |kind: &EventKind| matches!(kind, EventKind::Degrade { target, mbit_s: Some(_), .. } if target.role == Role::Relay);
        let has_proxy = self
            .environment
            .plan
            .scenario
            .events
            .iter()
            .any(|event| caps_relays(&event.kind));
        if has_proxy {
            config.listen = self.network.start_proxy(party, config.listen).await?;
        }

        let mut relay_environment = RelayEnvironment::open(&config)?;
        relay_environment.retention =
            Duration::from_secs_f64(self.environment.plan.scenario.retention_s);
        relay_environment.server_options.clock = self.clock.clone();
        relay_environment.server_options.broadcast_encoder = gust_malicious::encode_invalid_frame;
        relay_environment.server_options.dialer = self.network.create_relay_dialer(party);
        if let Some(disk) = &self.disk {
            drop(relay_environment.control_store);
            relay_environment.control_store = disk.open_control_store(&config.data_directory)?;
            drop(relay_environment.broadcast_store);
            relay_environment.broadcast_store =
                disk.open_broadcast_store(&config.data_directory)?;
            relay_environment.store_options.file_system = Arc::new(disk.clone());
        }
        let past_actions: Vec<_> = assignment
            .past_actions
            .into_iter()
            .filter_map(|action| self.apply_action(action))
            .collect();
        let wrap_relay = |relay| {
            let mut actor = RelayActor::new(
                self.environment.clone(),
                self.index,
                relay,
                self.clock.now(),
            );
            past_actions
                .into_iter()
                .for_each(|action| actor.handle_action(self.clock.now(), action));
            ReportingRelay {
                actor,
                sender,
                cpu: self.cpu.clone(),
            }
        };
        Ok(RunningRelay::start_with(
            &config,
            relay_environment,
            wrap_relay,
        )?)
    }

    fn write_config(
        &self,
        directory: &Path,
        assignment: &Assignment,
    ) -> anyhow::Result<RelayConfig> {
        let (plan, party) = (&self.environment.plan, Party::Relay(self.index));
        let planned = &plan.relays[self.index as usize];
        let address = &assignment.layout.relay_addresses[self.index as usize];
        let defaults = RelayConfig::default();
        let mut config = RelayConfig {
            listen: select_listen_address(address)?,
            public_address: Some(address.clone()),
            admin_listen: (Ipv4Addr::LOCALHOST, 0).into(),
            network: directory.join(&defaults.network),
            key: directory.join(&defaults.key),
            certificate: directory.join(&defaults.certificate),
            data_directory: directory.join(DATA_DIRECTORY_NAME),
            ..defaults
        };
        config.limits.bandwidth_mbit = NonZeroU32::new(planned.mbit_s.ceil() as u32);
        config.limits.cores = NonZeroUsize::new(planned.cores.ceil() as usize);
        config.limits.disk_mb =
            NonZeroU32::new((planned.disk_bytes / 1_000_000) as u32).unwrap_or(NonZeroU32::MIN);
        // All clients of a load host share its address.
        config.limits.connections_per_address = config.limits.connections;

        // Short random bootstrap lists could split the relays into separate networks.
        let mut network = self.environment.build_network(party);
        let first_relay = (0..)
            .zip(&plan.relays)
            .find(|(_, relay)| relay.start_time == 0);
        network
            .bootstrap
            .extend(first_relay.map(|(index, _)| self.environment.get_contact(index)));
        network.write_file(&config.network)?;
        RelayKeyFile {
            secret_key: derive_key(plan, party),
        }
        .write_file(&config.key)?;
        derive_certificate(plan, self.index).write_file(&config.certificate)?;
        Ok(config)
    }
}

/// A relay that is listed by IP address listens there, and one listed by name on every interface.
fn select_listen_address(address: &str) -> anyhow::Result<SocketAddr> {
    let port = address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    let Some(port) = port else {
        bail!("the relay address {address:?} has no port")
    };
    Ok(address
        .parse()
        .unwrap_or((Ipv4Addr::UNSPECIFIED, port).into()))
}

/// Records the bytes sent in each second from the start of load, and the CPU time until its end.
async fn sample_usage(
    relay: RelayIndex,
    clock: HarnessClock,
    load_end_time: Time,
    sent_bytes: gust_relay::server::Counter,
    sender: Sender<HostMessage>,
) {
    let read_usage = || (sent_bytes.get(), read_cpu_time());
    clock.sleep_until(0).await;
    let mut previous = read_usage();
    loop {
        let time = (clock.read_time() / SECOND + 1) * SECOND;
        clock.sleep_until(time).await;
        let usage = read_usage();
        let record =
            |record| sender.send_message(HostMessage::Output(Output::Record(time, record)));
        record(Record::RelayTraffic {
            relay,
            sent_bytes: usage.0 - previous.0,
            payload_bytes: 0,
            distinct_payload_bytes: 0,
        });
        if time <= load_end_time {
            record(Record::RelayCpu {
                relay,
                cpu_time: usage.1 - previous.1,
            });
        }
        previous = usage;
    }
}

/// Sends the actor's outputs at once, so that a crash loses none.
struct ReportingRelay {
    actor: RelayActor,
    sender: Sender<HostMessage>,
    cpu: Arc<CpuLimiter>,
}

impl Node for ReportingRelay {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.actor.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.actor.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        // The server asks in each iteration of its loop.
        self.cpu.delay_thread();
        self.actor.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.actor.poll_command();
        while let Some(output) = self.actor.poll_output() {
            self.sender.send_message(HostMessage::Output(output));
        }
        command
    }
}

impl Borrow<Relay> for ReportingRelay {
    fn borrow(&self) -> &Relay {
        self.actor.borrow()
    }
}

impl BorrowMut<Relay> for ReportingRelay {
    fn borrow_mut(&mut self) -> &mut Relay {
        self.actor.borrow_mut()
    }
}
