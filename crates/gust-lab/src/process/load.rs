//! A load host: its share of the streamers, viewers and event clients, one task each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gust_check::{
    FaultKind, MAX_RESUME_DELAY, MILLISECOND, Record, SECOND, Targets, Time, convert_seconds,
};
use gust_net::{Clock, Driver, DriverOptions};
use gust_wire::Now;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};

use super::clock::{HarnessClock, PartyClock};
use super::hosts::Layout;
use super::link::Network;
use super::protocol::{CoordinatorLink, HostMessage, HostRole, Sender, get_fault};
use crate::actors::{ClientActor, Environment, Output};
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
    clients: FxHashMap<Party, mpsc::UnboundedSender<(Time, Action)>>,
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
                self.start_client(party, channel.start_time, move |environment, now| {
                    ClientActor::start_streamer(environment, rank, now)
                });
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
                    (issue_time, action.clone()),
                );
            }
        }
        match action {
            Action::Client { party, .. } => self.forward_action(party, (issue_time, action)),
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
    fn forward_action(&self, party: Party, action: (Time, Action)) {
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

    /// Voids the run if `party` was paused for longer than the checker assumes.
    fn check_resume_delay(&self, party: Party, resume_time: Time) {
        let delay = self.network.clock.read_time() - resume_time;
        if delay > MAX_RESUME_DELAY {
            self.record(Record::Void {
                reason: format!("{party:?} was resumed {} ms late", delay / MILLISECOND),
            });
        }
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
    /// The end of the current pause. It is timed on the clock that stamps this client's records: the
    /// coordinator's `EndFault` would be late by the network delay and the offset between the clocks.
    resume_time: Option<Time>,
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
        let mut driver = Driver::new(actor, options);
        if matches!(party, Party::Streamer(_) | Party::EventClient(_)) {
            driver = driver.with_priority();
        }
        Self {
            shared,
            party,
            clock,
            driver,
            byte_count,
            resume_time: None,
        }
    }

    async fn run_to_end(mut self, mut actions: mpsc::UnboundedReceiver<(Time, Action)>) {
        let clock = self.shared.network.clock;
        let raided_channel = match self.party {
            Party::Streamer(rank) => {
                Some(rank).filter(|&rank| self.shared.environment.plan.get_channel(rank).is_raided)
            }
            _ => None,
        };
        let mut sample_time = 0;
        while !self.driver.node().is_finished() {
            let step = async {
                if let Some(resume_time) = self.resume_time {
                    clock.sleep_until(resume_time).await;
                    self.resume_time = None;
                    self.shared.check_resume_delay(self.party, resume_time);
                }
                self.driver.step().await;
            };
            tokio::select! {
                () = step => {}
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

    fn handle_action(&mut self, (issue_time, action): (Time, Action)) {
        match get_fault(&action) {
            Some((event, FaultKind::Pause { .. }, true)) => {
                let for_s = self.shared.environment.plan.scenario.events[event as usize].for_s;
                let end_time = for_s.map_or(Time::MAX, |for_s| issue_time + convert_seconds(for_s));
                self.resume_time = self.resume_time.max(Some(end_time));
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
                Output::Viewer(..) => {}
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::process::clock::read_unix_time;
    use crate::process::reserve_port;
    use crate::scenario::Scenario;
    use crate::workload::Plan;

    const SCENARIO: &str = r#"
name = "pause"
seed = 1
duration_s = 1
relays = [{ group = "a", count = 1, site = "north", domain = "a", mbit_s = 10, disk_mib = 1 }]
network = { sites = ["north"], rtt_ms = [[0]] }
channels = { count = 1, zipf_s = 1, site_weights = [1], size_kb = [1], size_weights = [1] }
viewers = { count = 1, site_weights = [1], stay_median_s = 9, link_mbit_s = [16], link_rtt_ms = [0], link_weights = [1] }
events = [{ at_s = 0.1, kind = "pause", target = { role = "viewer" }, for_s = 0.5 }]
"#;

    #[tokio::test]
    async fn paused_viewer_resumes_on_its_own_clock_without_an_end_fault() {
        let listener = reserve_port().unwrap().listen(1).unwrap();
        let layout = Layout {
            relay_addresses: vec![listener.local_addr().unwrap().to_string()],
            load_sites: vec![None],
            emulates_links: false,
            clock_uncertainty: 0,
        };
        let plan = Arc::new(Plan::new(Scenario::parse(SCENARIO).unwrap()));
        let clock = HarnessClock::new(read_unix_time() + 600 * SECOND);
        let shared = Arc::new(Shared {
            network: Network::new(&plan, &layout, clock),
            environment: Arc::new(Environment::new(plan, &layout.relay_addresses)),
            coordinator: Sender::spawn(tokio::io::sink()),
            history: mpsc::unbounded_channel().0,
        });
        let mut client = Client::new(shared, Party::Viewer(0), |environment, now| {
            ClientActor::start_viewer(environment, 0, now)
        });
        let (issue_time, targets) = (clock.read_time(), Targets::default());
        let fault = FaultKind::Pause { targets };
        client.handle_action((issue_time, Action::StartFault { event: 0, fault }));
        let (_sender, actions) = mpsc::unbounded_channel();
        tokio::spawn(client.run_to_end(actions));

        let first_dial = tokio::time::timeout(Duration::from_secs(60), listener.accept());
        first_dial.await.unwrap().unwrap();
        assert!(clock.read_time() >= issue_time + SECOND / 2);
    }
}
