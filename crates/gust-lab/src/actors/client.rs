//! The one node type behind every client: streamer, viewer, rival encoder, revoker and auditor.

use std::sync::Arc;

use gust_check::{ChannelRank, Fetch, FetchWarning, NodeRole, Time};
use gust_wire::{Command, ConnectionId, Input, Instant, Node, Now};

use super::announcer::Announcer;
use super::auditor::Auditor;
use super::meter::WorkMeter;
use super::revoker::Revoker;
use super::rival::Rival;
use super::streamer::Streamer;
use super::viewer::ViewingClient;
use super::{Environment, Output, Recorder, convert_to_instant, convert_to_time};
use crate::director::{ClientAction, ClientTask};
use crate::prefetch::prefetch_value;
use crate::workload::Party;

/// The part of a client that depends on its job.
pub(super) trait Role: Send {
    /// Returns the state machine, unless it is not running.
    fn get_node(&mut self) -> Option<&mut dyn Node>;
    /// Performs the workload that is due and records the state machine's events. Returns when the
    /// workload is next due.
    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time>;
    fn handle_action(&mut self, _now: Now, _action: ClientAction, _recorder: &mut Recorder) {}
    fn observe_input(&mut self, _now: Now, _input: &Input, _recorder: &mut Recorder) {}
    fn observe_command(&mut self, _command: &Command, _recorder: &mut Recorder) {}
    fn is_finished(&self) -> bool;
    /// Records what is still open when the run ends.
    fn finish(&mut self, _now: Now, _recorder: &mut Recorder) {}
}

/// A client that follows the workload. It only dials out.
pub struct ClientActor {
    role: Box<dyn Role>,
    recorder: Recorder,
    /// Present until the work is recorded. A thief or revoker has none.
    meter: Option<WorkMeter>,
    timeout: Option<Instant>,
    /// Added to the state machine's connection IDs, which start again at 0 after a crash.
    connection_offset: u64,
    next_connection: u64,
    /// Connections from this one up to `connection_offset` belong to a crashed state machine.
    next_orphan: u64,
}

impl ClientActor {
    /// Starts a viewing client. Call it at the `join_time` of session number `client`.
    pub fn start_viewer(environment: Arc<Environment>, client: u32, now: Now) -> Self {
        Self::start(
            Box::new(ViewingClient::new(client)),
            Party::Viewer(client),
            environment,
            now,
        )
    }

    /// Starts the client of a [`crate::director::Action::Spawn`].
    pub fn start_task(
        environment: Arc<Environment>,
        party: Party,
        task: ClientTask,
        now: Now,
    ) -> Self {
        let role: Box<dyn Role> = match task {
            ClientTask::PublishRival {
                event,
                relays,
                export,
            } => Box::new(Rival::new(&environment, event, &relays, *export, now)),
            ClientTask::Revoke { channel, floor } => {
                Box::new(Revoker::new(&environment, party, channel, floor, now))
            }
            ClientTask::AnnounceRaid {
                channels,
                serial,
                sequence,
            } => Box::new(Announcer::new(
                &environment,
                party,
                channels,
                serial,
                sequence,
                now,
            )),
            ClientTask::Fetch {
                channel,
                sequence,
                site,
                start_time,
            } => {
                let bootstrap_relays = environment.plan.draw_bootstrap_relays(party);
                let fetch = Fetch {
                    channel,
                    sequence,
                    start_time,
                    site,
                    bootstrap_relays,
                    result: Ok(Vec::new()),
                    rival_results: Vec::new(),
                    warning: FetchWarning::None,
                };
                Box::new(Auditor::new(&environment, party, fetch, now))
            }
        };
        Self::start(role, party, environment, now)
    }

    /// Starts a channel's streamer. Call it at the channel's `start_time`.
    pub fn start_streamer(environment: Arc<Environment>, channel: ChannelRank, now: Now) -> Self {
        Self::start(
            Box::new(Streamer::new(&environment, channel, now)),
            Party::Streamer(channel),
            environment,
            now,
        )
    }

    fn start(role: Box<dyn Role>, party: Party, environment: Arc<Environment>, now: Now) -> Self {
        let node = match party {
            Party::Viewer(client) => Some((NodeRole::Viewer, client)),
            Party::Streamer(rank) => Some((NodeRole::Streamer, rank)),
            Party::Auditor(index) => Some((NodeRole::Fetcher, index)),
            _ => None,
        };
        let recorder = Recorder::new(environment);
        let mut actor = Self {
            role,
            recorder,
            meter: node
                .map(|(role, index)| WorkMeter::new(role, index, convert_to_time(now.instant))),
            timeout: None,
            connection_offset: 0,
            next_connection: 0,
            next_orphan: 0,
        };
        actor.advance(now);
        actor
    }

    /// Makes the actor emit [`Output::Trace`].
    pub fn enable_tracing(&mut self) {
        self.recorder.is_traced = true;
    }

    /// Makes a viewer emit [`Output::Viewer`], and [`Output::Trace`] for events other than plays.
    pub fn enable_diagnosis(&mut self) {
        self.recorder.is_diagnosed = true;
    }

    pub(crate) fn prefetch_role(&self) {
        prefetch_value(&*self.role);
    }

    /// Follows an instruction of the director.
    pub fn handle_action(&mut self, now: Now, action: ClientAction) {
        if matches!(action, ClientAction::Crash) {
            self.connection_offset = self.next_connection;
        }
        self.role.handle_action(now, action, &mut self.recorder);
        self.advance(now);
    }

    /// Returns the next record or observation.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.recorder.outputs.pop_front()
    }

    /// Returns whether the backend may drain this actor, close its connections and drop it.
    pub fn is_finished(&self) -> bool {
        self.role.is_finished()
    }

    /// Ends the actor at the end of the run. Drain its outputs afterwards.
    pub fn finish(&mut self, now: Now) {
        self.role.finish(now, &mut self.recorder);
        self.record_work(now);
    }

    fn record_work(&mut self, now: Now) {
        if let Some(meter) = self.meter.take() {
            self.recorder
                .record(convert_to_time(now.instant), meter.finish());
        }
    }

    /// Passes `input`, or else a timeout, to the node, and counts its work.
    fn call_node(&mut self, now: Now, input: Option<Input>) {
        let time = convert_to_time(now.instant);
        let call = self
            .meter
            .as_mut()
            .map(|meter| meter.begin_call(time, input.as_ref()));
        match (self.role.get_node(), input) {
            (Some(node), Some(input)) => node.handle_input(now, input),
            (Some(node), None) => node.handle_timeout(now),
            (None, _) => {}
        }
        if let Some((meter, call)) = self.meter.as_mut().zip(call) {
            meter.end_call(call);
        }
        self.advance(now);
    }

    fn advance(&mut self, now: Now) {
        let workload_timeout = self
            .role
            .advance(now, &mut self.recorder)
            .map(convert_to_instant);
        let node_timeout = self.role.get_node().and_then(|node| node.poll_timeout());
        self.timeout = workload_timeout.into_iter().chain(node_timeout).min();
        if workload_timeout.is_none() && self.role.is_finished() {
            self.record_work(now);
        }
    }
}

impl Node for ClientActor {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        let (Input::Connected { connection, .. }
        | Input::Accepted { connection, .. }
        | Input::Message { connection, .. }
        | Input::Overflowed { connection }
        | Input::Closed { connection, .. }) = &mut input;
        if let Some(id) = connection.0.checked_sub(self.connection_offset) {
            connection.0 = id;
            self.role.observe_input(now, &input, &mut self.recorder);
            self.call_node(now, Some(input));
        }
    }

    fn handle_reachable(&mut self, now: Now, connection: ConnectionId) {
        let id = connection.0.checked_sub(self.connection_offset);
        if let Some((node, id)) = self.role.get_node().zip(id) {
            node.handle_reachable(now, ConnectionId(id));
        }
    }

    fn handle_refusal_records(&mut self, now: Now, records: &[gust_log::ControlRecord]) {
        if let Some(node) = self.role.get_node() {
            node.handle_refusal_records(now, records);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        // Media that is due reaches the publisher before its own timers run.
        self.role.advance(now, &mut self.recorder);
        self.call_node(now, None);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.timeout
    }

    fn poll_command(&mut self) -> Option<Command> {
        let offset = self.connection_offset;
        if self.next_orphan < offset {
            self.next_orphan += 2;
            return Some(Command::Close {
                connection: ConnectionId(self.next_orphan - 2),
            });
        }
        let mut command = self.role.get_node()?.poll_command()?;
        self.role.observe_command(&command, &mut self.recorder);
        if let Some(meter) = &mut self.meter {
            meter.count_command(&command);
        }
        match &mut command {
            Command::Connect { connection, .. } => {
                connection.0 += offset;
                self.next_connection = self.next_connection.max(connection.0 + 2);
            }
            Command::Send { connection, .. } | Command::Close { connection } => {
                connection.0 += offset
            }
            Command::Broadcast { connections, .. } => {
                *connections = connections
                    .iter()
                    .map(|id| ConnectionId(id.0 + offset))
                    .collect();
            }
        }
        Some(command)
    }
}

#[cfg(test)]
mod tests {
    use gust_check::Record;

    use super::*;
    use crate::scenario::Scenario;
    use crate::workload::Plan;

    fn create_environment() -> Environment {
        let plan =
            Plan::new(Scenario::parse(include_str!("../../../../scenarios/smoke.toml")).unwrap());
        let addresses: Vec<_> = (0..plan.relays.len())
            .map(|index| format!("relay-{index}:1"))
            .collect();
        Environment::new(Arc::new(plan), &addresses)
    }

    fn get_now() -> Now {
        Now {
            instant: convert_to_instant(0),
            unix_ms: 1_800_000_000_000,
        }
    }

    fn has_recorded_contact(actor: &mut ClientActor) -> bool {
        std::iter::from_fn(|| actor.poll_output())
            .any(|output| matches!(output, Output::Record(_, Record::StreamerContact { .. })))
    }

    #[test]
    fn connection_to_a_streamer_is_recorded() {
        let mut actor = ClientActor::start_streamer(Arc::new(create_environment()), 1, get_now());
        assert!(!has_recorded_contact(&mut actor));
        actor.handle_input(
            get_now(),
            Input::Accepted {
                connection: ConnectionId(1),
                peer: None,
            },
        );
        assert!(has_recorded_contact(&mut actor));
    }

    #[test]
    fn dial_of_a_viewer_is_recorded_unless_it_goes_to_a_relay() {
        for address in ["relay-0:1", "streamer:1"] {
            let mut actor = ClientActor::start_viewer(Arc::new(create_environment()), 0, get_now());
            let contact = gust_wire::Contact {
                id: None,
                address: address.into(),
            };
            let command = Command::Connect {
                connection: ConnectionId(0),
                contact,
            };
            actor.role.observe_command(&command, &mut actor.recorder);
            assert_eq!(has_recorded_contact(&mut actor), address == "streamer:1");
        }
    }
}
