//! A load host: its share of the streamers, viewers and event clients, one task each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gust_check::{FaultKind, MILLISECOND, Record, SECOND, Targets, Time};
use gust_net::{Clock, Driver, DriverOptions};
use gust_wire::Now;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};

use super::clock::{HarnessClock, PartyClock};
use super::hosts::Layout;
use super::link::Network;
use super::protocol::{CoordinatorLink, HostMessage, HostRole, Sender, get_fault};
use crate::actors::{ClientActor, Environment, Output, STREAMER_LEAD_TIME};
use crate::director::{Action, ClientAction};
use crate::workload::Party;

/// An event that reaches its host later than this did not happen as recorded, so the run is void.
const MAX_ACTION_DELAY: Time = SECOND;

pub async fn run_load(coordinator: String, index: u32) -> anyhow::Result<()> {
    let role = HostRole::Load(index);
    let (mut link, assignment) = CoordinatorLink::join_run(&coordinator, role).await?;
    let environment = assignment.build_environment()?;
    let (clock, end_time) = (
        HarnessClock::new(assignment.start_unix_time),
        environment.plan.get_shutdown_time(),
    );
    // Records wait here until the end, so that they do not compete with the load for the network.
    let (history, mut outputs) = mpsc::unbounded_channel();
    let network = Network::new(&environment.plan, &assignment.layout, clock);
    let shared = Arc::new(Shared {
        environment,
        network,
        coordinator: link.sender.clone(),
        history,
    });
    let mut host = LoadHost {
        role,
        shared,
        clients: FxHashMap::default(),
        tasks: JoinSet::new(),
    };
    host.start_planned_clients(&assignment.layout, index);
    while clock.read_time() < end_time {
        tokio::select! {
            action = link.receive_action() => host.handle_action(action?),
            Some(result) = host.tasks.join_next() => host.handle_exit(result),
            () = clock.sleep_until(end_time) => {}
        }
    }
    host.clients.clear();
    while let Some(result) = host.tasks.join_next().await {
        host.handle_exit(result);
    }
    while let Ok(output) = outputs.try_recv() {
        link.sender.send_message(HostMessage::Output(output));
    }
    link.finish_run().await;
    Ok(())
}

struct LoadHost {
    role: HostRole,
    shared: Arc<Shared>,
    /// A client stops when its sender is dropped.
    clients: FxHashMap<Party, mpsc::UnboundedSender<Action>>,
    tasks: JoinSet<Party>,
}

struct Shared {
    environment: Arc<Environment>,
    network: Arc<Network>,
    coordinator: Sender<HostMessage>,
    history: mpsc::UnboundedSender<Output>,
}

impl LoadHost {
    fn start_planned_clients(&mut self, layout: &Layout, index: u32) {
        let plan = self.shared.environment.plan.clone();
        for channel in &plan.channels {
            let (rank, party) = (channel.rank, Party::Streamer(channel.rank));
            if layout.select_load_host(party, channel.site) == index {
                self.start_client(
                    party,
                    channel.phase % SECOND - STREAMER_LEAD_TIME,
                    move |environment, now| ClientActor::start_streamer(environment, rank, now),
                );
            }
        }
        for (client, session) in (0..)
            .zip(&plan.sessions)
            .filter(|(index, session)| session.client == *index)
        {
            if layout.select_load_host(Party::Viewer(client), session.site) == index {
                self.start_client(
                    Party::Viewer(client),
                    session.join_time,
                    move |environment, now| ClientActor::start_viewer(environment, client, now),
                );
            }
        }
    }

    fn start_client(
        &mut self,
        party: Party,
        start_time: Time,
        create_actor: impl FnOnce(Arc<Environment>, Now) -> ClientActor + Send + 'static,
    ) {
        let (sender, actions) = mpsc::unbounded_channel();
        self.clients.insert(party, sender);
        let shared = self.shared.clone();
        self.tasks.spawn(async move {
            shared.network.clock.sleep_until(start_time).await;
            shared.record_lateness(start_time);
            Client::new(shared, party, create_actor)
                .run_to_end(actions)
                .await;
            party
        });
    }

    fn handle_action(&mut self, (issue_time, action): (Time, Action)) {
        let delay = self.shared.network.clock.read_time() - issue_time;
        if delay > MAX_ACTION_DELAY
            && !matches!(
                action,
                Action::Client {
                    action: ClientAction::Rewind { .. },
                    ..
                }
            )
        {
            self.shared.record(Record::Void {
                reason: format!(
                    "{} received an event over {} ms late",
                    self.role,
                    MAX_ACTION_DELAY / MILLISECOND
                ),
            });
        }
        self.shared.network.apply_action(&action);
        if let Some((
            _,
            FaultKind::Pause {
                targets: Targets { sessions, .. },
            }
            | FaultKind::ClockStep {
                targets: Targets { sessions, .. },
                ..
            },
            _,
        )) = get_fault(&action)
        {
            for &session in sessions {
                self.forward_action(
                    Party::Viewer(self.shared.environment.plan.sessions[session as usize].client),
                    action.clone(),
                );
            }
        }
        match action {
            Action::Client { party, .. } => self.forward_action(party, action),
            Action::Spawn { party, task, .. } => {
                let start_time = self.shared.network.clock.read_time();
                self.start_client(party, start_time, move |environment, now| {
                    ClientActor::start_task(environment, party, *task, now)
                });
            }
            _ => {}
        }
    }

    /// Does nothing if `party` runs on another host or has finished.
    fn forward_action(&self, party: Party, action: Action) {
        if let Some(client) = self.clients.get(&party) {
            let _ = client.send(action);
        }
    }

    fn handle_exit(&mut self, result: Result<Party, JoinError>) {
        match result {
            Ok(party) => drop(self.clients.remove(&party)),
            Err(error) => self.shared.record(Record::UnexpectedExit {
                process: format!("a client on {}", self.role),
                reason: error.to_string(),
            }),
        }
    }
}

impl Shared {
    fn record(&self, record: Record) {
        self.handle_output(Output::Record(self.network.clock.read_time(), record));
    }

    fn record_lateness(&self, due_time: Time) {
        self.record(Record::Lateness {
            delay: self.network.clock.read_time() - due_time,
        });
    }

    fn handle_output(&self, output: Output) {
        match output {
            Output::Observation(_) => {
                return self.coordinator.send_message(HostMessage::Output(output));
            }
            Output::Record(due_time, Record::Offer { .. }) => self.record_lateness(due_time),
            _ => {}
        }
        // The receiver is gone only if the host is already failing.
        let _ = self.history.send(output);
    }
}

/// One actor on the product's client driver.
struct Client {
    shared: Arc<Shared>,
    party: Party,
    clock: Arc<PartyClock>,
    driver: Driver<ClientActor>,
    /// Bytes sent plus received since the last sample.
    byte_count: Arc<AtomicU64>,
    pause_count: i32,
}

impl Client {
    fn new(
        shared: Arc<Shared>,
        party: Party,
        create_actor: impl FnOnce(Arc<Environment>, Now) -> ClientActor,
    ) -> Self {
        let clock = Arc::new(PartyClock::new(
            shared.network.clock,
            shared.environment.plan.draw_clock_offset(party),
        ));
        let byte_count = Arc::<AtomicU64>::default();
        let options = DriverOptions {
            clock: clock.clone(),
            dialer: shared
                .network
                .create_client_dialer(party, byte_count.clone()),
        };
        let mut actor = create_actor(shared.environment.clone(), clock.now());
        if tracing::enabled!(tracing::Level::TRACE) {
            actor.enable_tracing();
        }
        Self {
            shared,
            party,
            clock,
            driver: Driver::new(actor, options),
            byte_count,
            pause_count: 0,
        }
    }

    async fn run_to_end(mut self, mut actions: mpsc::UnboundedReceiver<Action>) {
        let clock = self.shared.network.clock;
        let raided_channel = match self.party {
            Party::Streamer(rank) => {
                Some(rank).filter(|&rank| self.shared.environment.plan.get_channel(rank).is_raided)
            }
            _ => None,
        };
        let mut sample_time = 0;
        while !self.driver.node().is_finished() {
            tokio::select! {
                () = self.driver.step(), if self.pause_count == 0 => {}
                action = actions.recv() => match action {
                    Some(action) => self.handle_action(action),
                    None => break,
                },
            }
            self.drain_outputs();
            if let Some(channel) = raided_channel
                && clock.read_time() >= sample_time
            {
                sample_time += SECOND;
                self.shared.record(Record::StreamerTraffic {
                    channel,
                    bytes: self.byte_count.swap(0, Relaxed),
                });
            }
        }
        if !self.driver.node().is_finished() {
            self.driver.node_mut().finish(self.clock.now());
        }
        self.drain_outputs();
    }

    fn handle_action(&mut self, action: Action) {
        match get_fault(&action) {
            Some((_, FaultKind::Pause { .. }, is_starting)) => {
                self.pause_count += if is_starting { 1 } else { -1 }
            }
            Some((_, FaultKind::ClockStep { offset, .. }, is_starting)) => {
                self.clock.step_wall_clock(*offset, is_starting)
            }
            _ => {}
        }
        if let Action::Client { action, .. } = action {
            self.driver
                .node_mut()
                .handle_action(self.clock.now(), action);
        }
    }

    fn drain_outputs(&mut self) {
        while let Some(output) = self.driver.node_mut().poll_output() {
            match output {
                Output::Trace(text) => tracing::trace!(
                    "{:.4} {:?} {text}",
                    gust_check::to_seconds(self.shared.network.clock.read_time()),
                    self.party
                ),
                output => self.shared.handle_output(output),
            }
        }
    }
}
