//! Starts the hosts together, runs the director, and merges what the hosts record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use gust_check::{History, MILLISECOND, Record, SECOND, SiteIndex, Time, to_seconds};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::Recording;
use super::clock::{HarnessClock, read_unix_time};
use super::hosts::Layout;
use super::protocol::{
    Assignment, CoordinatorMessage, HostMessage, HostRole, PROTOCOL_VERSION, Receiver, Sender,
};
use crate::actors::Output;
use crate::director::{Action, Director};
use crate::workload::{Party, Plan, STREAMER_LEAD_TIME};

/// Relays get this long, plus [`STARTUP_TIME_PER_RELAY`], to find each other before streamers start.
const RELAY_STARTUP_TIME: Time = 4 * SECOND;
const STARTUP_TIME_PER_RELAY: Time = 30 * MILLISECOND;
/// How long after the end of the run the hosts may take to deliver their records.
const COLLECTION_TIMEOUT: Time = 90 * SECOND;
/// The missing hosts are listed after this long without a new one.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The run fails if a host is still missing after this long.
const JOIN_TIMEOUT: Duration = Duration::from_secs(1800);

const EMULATION_NOTE: &str = "Real processes on links that are emulated in user space: delay, jitter, capacity, slow start, \
    one round trip per lost packet, and retransmission backoff while a path is cut.";

enum HostEvent {
    Joined(Sender<CoordinatorMessage>),
    Output(Output),
    Finished,
    Lost(String),
}

pub async fn coordinate_run(
    plan: &Arc<Plan>,
    layout: Layout,
    listener: TcpListener,
) -> anyhow::Result<Recording> {
    layout.validate(plan)?;
    let relays = (0..plan.relays.len() as u32).map(HostRole::Relay);
    let roles: Arc<BTreeSet<_>> = Arc::new(
        relays
            .chain((0..layout.load_sites.len() as u32).map(HostRole::Load))
            .collect(),
    );
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let clock_uncertainty = layout.clock_uncertainty;
    let run = async {
        let hosts = wait_for_hosts(&roles, &mut events, JOIN_TIMEOUT).await?;
        Coordinator::start(plan, layout, hosts)?
            .run_to_end(events)
            .await
    };
    tokio::select! {
        recording = run => recording,
        error = accept_hosts(listener, roles.clone(), clock_uncertainty, event_sender) => bail!("cannot accept a host: {error}"),
    }
}

async fn accept_hosts(
    listener: TcpListener,
    roles: Arc<BTreeSet<HostRole>>,
    clock_uncertainty: Time,
    events: mpsc::UnboundedSender<(HostRole, HostEvent)>,
) -> std::io::Error {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => connections.spawn(serve_host(
                stream,
                roles.clone(),
                clock_uncertainty,
                events.clone(),
            )),
            Err(error) => return error,
        };
    }
}

async fn serve_host(
    stream: TcpStream,
    roles: Arc<BTreeSet<HostRole>>,
    clock_uncertainty: Time,
    events: mpsc::UnboundedSender<(HostRole, HostEvent)>,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    let (mut receiver, sender) = (Receiver::new(reader), Sender::spawn(writer));
    let role = loop {
        sender.send_message(match receiver.receive_message().await? {
            HostMessage::Hello {
                version: PROTOCOL_VERSION,
            } => CoordinatorMessage::Welcome {
                unix_time: read_unix_time(),
                clock_uncertainty,
            },
            HostMessage::Join(role) if roles.contains(&role) => break role,
            HostMessage::Join(_) => {
                CoordinatorMessage::Refusal("the host list has no such index".into())
            }
            _ => {
                CoordinatorMessage::Refusal(format!("expected protocol version {PROTOCOL_VERSION}"))
            }
        });
    };
    let report = |event| drop(events.send((role, event)));
    report(HostEvent::Joined(sender));
    let last_event = loop {
        match receiver.receive_message().await {
            Ok(HostMessage::Output(output)) => report(HostEvent::Output(output)),
            Ok(HostMessage::Finished) => break HostEvent::Finished,
            Ok(message) => break HostEvent::Lost(format!("it sent {message:?}")),
            Err(error) => break HostEvent::Lost(format!("it was lost: {error:#}")),
        }
    };
    report(last_event);
    Ok(())
}

async fn wait_for_hosts(
    roles: &BTreeSet<HostRole>,
    events: &mut mpsc::UnboundedReceiver<(HostRole, HostEvent)>,
    timeout: Duration,
) -> anyhow::Result<BTreeMap<HostRole, Sender<CoordinatorMessage>>> {
    let (mut hosts, start) = (BTreeMap::new(), std::time::Instant::now());
    while hosts.len() < roles.len() {
        match tokio::time::timeout(WAIT_REPORT_INTERVAL.min(timeout), events.recv()).await {
            Ok(Some((role, HostEvent::Joined(sender)))) => ensure!(
                hosts.insert(role, sender).is_none(),
                "two hosts joined as {role}; another run may be using this port"
            ),
            Ok(Some((role, _))) => drop(hosts.remove(&role)),
            _ => {
                let examples: Vec<_> = roles
                    .iter()
                    .filter(|role| !hosts.contains_key(*role))
                    .take(5)
                    .map(HostRole::to_string)
                    .collect();
                let message = format!(
                    "waiting for {} hosts, such as {}",
                    roles.len() - hosts.len(),
                    examples.join(", ")
                );
                ensure!(start.elapsed() < timeout, "timed out {message}");
                eprintln!("{message}");
            }
        }
    }
    Ok(hosts)
}

struct Coordinator {
    plan: Arc<Plan>,
    assignment: Assignment,
    clock: HarnessClock,
    director: Director,
    /// The hosts that are connected and have not finished.
    hosts: BTreeMap<HostRole, Sender<CoordinatorMessage>>,
    spawned_sites: BTreeMap<Party, SiteIndex>,
    history: History,
}

impl Coordinator {
    fn start(
        plan: &Arc<Plan>,
        layout: Layout,
        hosts: BTreeMap<HostRole, Sender<CoordinatorMessage>>,
    ) -> anyhow::Result<Self> {
        let lead_time = STREAMER_LEAD_TIME
            + RELAY_STARTUP_TIME
            + STARTUP_TIME_PER_RELAY * plan.relays.len() as Time;
        let start_unix_time = read_unix_time() + lead_time;
        eprintln!(
            "{plan}; the load starts in {:.1} s, at Unix time {:.3}",
            to_seconds(lead_time),
            to_seconds(start_unix_time)
        );
        let mut history = History::default();
        if layout.emulates_links {
            history.record(
                0,
                Record::Note {
                    text: EMULATION_NOTE.into(),
                },
            );
        }
        let assignment = Assignment {
            scenario: toml::to_string(&plan.scenario)?,
            layout,
            start_unix_time,
            past_actions: Vec::new(),
        };
        for host in hosts.values() {
            host.send_message(CoordinatorMessage::Start(Box::new(assignment.clone())));
        }
        Ok(Self {
            plan: plan.clone(),
            assignment,
            clock: HarnessClock::new(start_unix_time),
            director: Director::new(plan.clone()),
            hosts,
            spawned_sites: BTreeMap::new(),
            history,
        })
    }

    async fn run_to_end(
        mut self,
        mut events: mpsc::UnboundedReceiver<(HostRole, HostEvent)>,
    ) -> anyhow::Result<Recording> {
        let end_time = self.plan.get_shutdown_time();
        let progress = ProgressBar::new((end_time / SECOND) as u64).with_style(
            ProgressStyle::with_template("running {wide_bar} {pos}/{len} s")?,
        );
        while !self.hosts.is_empty() && self.clock.read_time() < end_time + COLLECTION_TIMEOUT {
            let wake_time = self
                .director
                .poll_timeout()
                .unwrap_or(Time::MAX)
                .min(self.clock.read_time() + SECOND);
            tokio::select! {
                Some((role, event)) = events.recv() => self.handle_event(role, event),
                () = self.clock.sleep_until(wake_time) => self.director.handle_timeout(self.clock.read_time()),
            }
            while let Some(action) = self.director.poll_action() {
                self.dispatch_action(action);
            }
            progress.set_position((self.clock.read_time() / SECOND).max(0) as u64);
        }
        progress.finish_and_clear();
        for role in std::mem::take(&mut self.hosts).into_keys() {
            self.record_loss(role, "it did not finish".into());
        }
        self.history.merge(self.director.finish(end_time));
        Ok(Recording {
            start_unix_time: self.assignment.start_unix_time,
            clock_uncertainty: self.assignment.layout.clock_uncertainty,
            history: self.history,
        })
    }

    fn handle_event(&mut self, role: HostRole, event: HostEvent) {
        match event {
            HostEvent::Output(Output::Record(time, record)) => self.history.record(time, record),
            HostEvent::Output(Output::Session(session)) => self.history.sessions.push(*session),
            HostEvent::Output(Output::Observation(observation)) => self
                .director
                .handle_observation(self.clock.read_time(), observation),
            HostEvent::Output(_) => {}
            HostEvent::Finished => drop(self.hosts.remove(&role)),
            HostEvent::Lost(reason) => self.record_loss(role, reason),
            HostEvent::Joined(sender) if matches!(role, HostRole::Relay(_)) => {
                sender.send_message(CoordinatorMessage::Start(Box::new(self.assignment.clone())));
                self.hosts.insert(role, sender);
                self.record_loss(role, "it was restarted".into());
            }
            HostEvent::Joined(sender) => {
                sender.send_message(CoordinatorMessage::Refusal("the run has started".into()))
            }
        }
    }

    /// A lost relay host may rejoin, but a lost load host takes its records with it.
    fn record_loss(&mut self, role: HostRole, reason: String) {
        let record = match role {
            HostRole::Relay(relay) => Record::UnexpectedExit {
                process: super::format_relay_host_name(relay),
                reason,
            },
            HostRole::Load(_) => {
                self.hosts.remove(&role);
                Record::Void {
                    reason: format!("{role}: {reason}"),
                }
            }
        };
        self.history.record(self.clock.read_time(), record);
    }

    fn dispatch_action(&mut self, action: Action) {
        let recipient = match action {
            Action::StartFault { .. } | Action::EndFault { .. } => None,
            Action::Relay { relay, .. } => Some(HostRole::Relay(relay)),
            Action::Client { party, .. } => Some(self.find_load_host(party)),
            Action::Spawn { party, site, .. } => {
                self.spawned_sites.insert(party, site);
                Some(self.find_load_host(party))
            }
        };
        let message = CoordinatorMessage::Action(self.clock.read_time(), action.clone());
        match recipient {
            Some(role) => self
                .hosts
                .get(&role)
                .into_iter()
                .for_each(|host| host.send_message(message.clone())),
            // Load hosts come first, so that they cut a path before its relay is killed.
            None => self
                .hosts
                .values()
                .rev()
                .for_each(|host| host.send_message(message.clone())),
        }
        if !matches!(recipient, Some(HostRole::Load(_))) {
            self.assignment.past_actions.push(action);
        }
    }

    fn find_load_host(&self, party: Party) -> HostRole {
        let site = match party {
            Party::Streamer(rank) => self.plan.get_channel(rank).site,
            Party::Viewer(client) => self.plan.sessions[client as usize].site,
            _ => self.spawned_sites.get(&party).copied().unwrap_or_default(),
        };
        HostRole::Load(self.assignment.layout.select_load_host(party, site))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn missing_or_duplicate_host_fails_the_run() {
        for (join_count, expected) in [
            (1, "timed out waiting for 1 hosts"),
            (2, "two hosts joined"),
        ] {
            let (sender, mut events) = mpsc::unbounded_channel();
            for _ in 0..join_count {
                let event = HostEvent::Joined(Sender::spawn(tokio::io::sink()));
                assert!(sender.send((HostRole::Relay(0), event)).is_ok());
            }
            let roles = [0, 1].map(HostRole::Relay).into();
            let wait = wait_for_hosts(&roles, &mut events, Duration::from_millis(10));
            let result = tokio::time::timeout(Duration::from_secs(30), wait)
                .await
                .unwrap();
            assert!(result.err().unwrap().to_string().contains(expected));
        }
    }
}
