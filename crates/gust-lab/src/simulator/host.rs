//! One machine: its actor, network stack, clock and disk.

use std::borrow::BorrowMut;
use std::fmt::Arguments;
use std::panic::{AssertUnwindSafe, catch_unwind};

use gust_check::{CrashMode, MILLISECOND, Record, RelayIndex, SECOND, Time};
use gust_swarm::{Relay, RelaySettings, SharedChunks};
use gust_wire::{Command, Input, Node, Now};
use rand::prelude::*;

use super::World;
use super::diagnosis::{Hop, Probe, RelaySample};
use super::disk::Disk;
use super::event::{EventKind, HostControl, Scheduler};
use super::shard::Results;
use super::topology::HostId;
use super::trace::{describe_command, describe_input, list_connections};
use super::transport::{Transport, TransportEvent};
use crate::actors::{
    ClientActor, Output, RelayActor, convert_to_instant, convert_to_time, derive_advertisement,
    derive_key,
};
use crate::director::RelayAction;
use crate::prefetch::prefetch_value;
use crate::workload::{Party, SeededRng, derive_rng};

/// The true wall-clock time at the start of load, chosen to make sequences easy to read.
pub(super) const LOAD_START_UNIX_TIME: Time = 1_800_000_000 * SECOND;
/// Real timers have about this resolution. It also keeps a faulty node from stopping time.
const MIN_TIMER_INTERVAL: Time = MILLISECOND;
/// A timer runs on time if the processor is at most this far behind, which saves an event.
const TIMER_HORIZON: Time = 4 * MILLISECOND;

pub(super) struct Host {
    party: Party,
    actor: Option<Actor>,
    transport: Transport,
    next_sequence: u32,
    /// The time of the one `Timeout` event that counts, or `Time::MAX`.
    timer_time: Time,
    /// That event has already been postponed until the processor is free.
    is_timer_postponed: bool,
    clock_offset: Time,
    is_traced: bool,
    /// The events that arrived during a pause, with their sources.
    deferred_events: Vec<(HostId, EventKind)>,
    disk: Option<Box<Disk>>,
    attack: Option<Box<RelayAction>>,
    probe: Option<Box<Probe>>,
}

enum Actor {
    Relay(Box<RelayActor>),
    Client(ClientActor),
}

/// Everything outside a host that one event can touch.
struct Context<'a, 'b> {
    scheduler: &'a mut Scheduler<'b>,
    world: &'a World,
    results: &'a mut Results,
}

impl Actor {
    fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Relay(actor) => &mut **actor,
            Self::Client(actor) => actor,
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        match self {
            Self::Relay(actor) => actor.poll_output(),
            Self::Client(actor) => actor.poll_output(),
        }
    }
}

impl Host {
    /// Processes one event. The host exists from its start until its client has finished.
    pub fn dispatch_event(
        slot: &mut Option<Box<Self>>,
        scheduler: &mut Scheduler,
        world: &World,
        results: &mut Results,
        source: HostId,
        kind: EventKind,
    ) {
        let host = match (&mut *slot, &kind) {
            (Some(host), _) => host,
            (None, EventKind::Control(control))
                if matches!(**control, HostControl::Start | HostControl::Spawn(_)) =>
            {
                slot.insert(Box::new(Self::new(scheduler.host, world)))
            }
            (None, _) => {
                if let EventKind::Transport(event) = kind {
                    Transport::refuse_event(scheduler, source, event);
                }
                return;
            }
        };
        scheduler.next_sequence = host.next_sequence;
        host.transport
            .cpu
            .begin_event(world.topology.get_link(scheduler.host).cores);
        let mut context = Context {
            scheduler,
            world,
            results,
        };
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| {
            host.handle_event(&mut context, source, kind)
        })) {
            let message = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref::<&str>().copied());
            let reason = format!("panicked: {}", message.unwrap_or_default());
            let record = Record::UnexpectedExit {
                process: format!("{:?}", host.party),
                reason,
            };
            context
                .results
                .history
                .record(context.scheduler.now, record);
            host.stop_actor(&mut context, CrashMode::Kill);
        }

        host.transport.cpu.end_event();
        host.next_sequence = scheduler.next_sequence;
        if host.actor.is_none() && !matches!(host.party, Party::Relay(_)) {
            *slot = None;
        }
    }

    /// Starts loading the connection and the actor that `kind` concerns.
    pub fn prefetch_state(&self, kind: &EventKind) {
        if let EventKind::Transport(event) = kind {
            self.transport.prefetch_connection(event);
        }
        if let Some(Actor::Client(actor)) = &self.actor {
            actor.prefetch_role();
        }
        self.probe.as_deref().map(prefetch_value);
    }

    pub fn share_chunks(&mut self, shared: &SharedChunks) {
        if let Some(Actor::Relay(actor)) = &mut self.actor {
            let relay: &mut Relay = (**actor).borrow_mut();
            relay.share_chunks(shared);
        }
    }

    /// Ends the actor at the end of the run.
    pub fn finish(&mut self, time: Time, world: &World, results: &mut Results) {
        let now = self.read_clock(time);
        if let Some(Actor::Client(actor)) = &mut self.actor {
            actor.finish(now);
        }
        self.drain_outputs(time, world.topology.get_host(self.party), world, results);
    }

    fn new(host: HostId, world: &World) -> Self {
        let plan = &world.environment.plan;
        let party = world.topology.get_party(host);
        let rng = derive_rng(plan.scenario.seed, "network", party.to_index());
        Self {
            party,
            actor: None,
            transport: Transport::new(matches!(party, Party::Relay(_)), rng),
            next_sequence: 0,
            timer_time: Time::MAX,
            is_timer_postponed: false,
            clock_offset: plan.draw_clock_offset(party),
            is_traced: world
                .trace_filters
                .iter()
                .any(|filter| filter.matches_party(plan, party)),
            deferred_events: Vec::new(),
            disk: None,
            attack: None,
            probe: (world.is_diagnosed).then(|| Box::new(Probe::new(plan, party, host))),
        }
    }

    fn read_clock(&self, time: Time) -> Now {
        let unix_ms = (LOAD_START_UNIX_TIME + time + self.clock_offset).max(0) / MILLISECOND;
        Now {
            instant: convert_to_instant(time),
            unix_ms: unix_ms as u64,
        }
    }

    fn handle_event(&mut self, context: &mut Context, source: HostId, kind: EventKind) {
        let time = context.scheduler.now;
        let link = context.world.topology.get_link(context.scheduler.host);
        if link.is_paused && self.actor.is_some() && !kind.is_crash() {
            return self.deferred_events.push((source, kind));
        }
        let now = self.read_clock(time);
        if let Some(Actor::Relay(actor)) = &mut self.actor {
            let timer_delay = now.instant - actor.poll_timeout().unwrap_or(now.instant);
            self.transport.refusal_records = actor.get_refusal_records().cloned();
            let relay: &mut Relay = (**actor).borrow_mut();
            relay.handle_input_delay(
                now,
                timer_delay.max(self.transport.measure_input_delay(time)),
            );
            relay.handle_cpu_load(self.transport.cpu.measure_load_percent(time));
            relay.set_uplink_limit(
                self.transport
                    .update_uplink_limit(time, link.bytes_per_micro),
            );
            self.transport.client_rate = relay.get_client_rate();
        }
        let mut earliest_timeout = time;
        match (kind, &mut self.actor) {
            (EventKind::Transport(TransportEvent::Reachable(connection)), Some(actor)) => {
                return actor.get_node().handle_reachable(now, connection);
            }
            (EventKind::Transport(event), Some(_)) => {
                return self.handle_transport_event(context, now, source, event);
            }
            (EventKind::Transport(event), None) if !link.is_offline => {
                Transport::refuse_event(context.scheduler, source, event);
            }
            (EventKind::Timeout, Some(actor)) if self.timer_time <= time => {
                let idle_time = self.transport.cpu.get_idle_time();
                self.is_timer_postponed =
                    !self.is_timer_postponed && idle_time > time + TIMER_HORIZON;
                if self.is_timer_postponed {
                    self.timer_time = idle_time;
                    return context
                        .scheduler
                        .schedule_local(idle_time, EventKind::Timeout);
                }
                self.timer_time = Time::MAX;
                let node = actor.get_node();
                if node
                    .poll_timeout()
                    .is_some_and(|timeout| timeout <= now.instant)
                {
                    self.transport.cpu.charge_timer(time);
                    node.handle_timeout(now);
                    earliest_timeout += MIN_TIMER_INTERVAL;
                }
            }
            (EventKind::DiskDone, Some(Actor::Relay(actor))) => {
                if let Some(disk) = &mut self.disk {
                    self.transport.cpu.charge_disk_batch(time);
                    disk.complete_operations(now, (**actor).borrow_mut());
                }
            }
            (EventKind::Sample, _) => return self.record_usage(context),
            (EventKind::Control(control), _) => self.handle_control(context, now, *control),
            _ => return,
        }
        self.drain_actor(context, earliest_timeout);
    }

    fn handle_transport_event(
        &mut self,
        context: &mut Context,
        now: Now,
        source: HostId,
        event: TransportEvent,
    ) {
        let environment = &context.world.environment;
        let mut first = self
            .transport
            .handle_event(context.scheduler, environment, source, event);
        while let Some(input) = first
            .take()
            .or_else(|| self.transport.poll_input(context.scheduler))
        {
            self.handle_input(context, now, input);
            self.drain_actor(context, context.scheduler.now);
        }
    }

    fn handle_input(&mut self, context: &mut Context, now: Now, input: Input) {
        if !context.world.trace_filters.is_empty() {
            self.trace_input(context, &input);
        }
        if let Some(probe) = &mut self.probe {
            let peer = self.transport.get_peer(input.connection());
            probe.observe_input(
                context.scheduler.now,
                peer,
                &input,
                self.transport.take_received_hop(),
            );
        }
        if let Some(actor) = &mut self.actor {
            if !matches!(actor, Actor::Relay(_))
                && let Some(records) = self.transport.refusal_records.take()
            {
                actor.get_node().handle_refusal_records(now, &records);
            }
            actor.get_node().handle_input(now, input);
        }
    }

    fn handle_control(&mut self, context: &mut Context, now: Now, control: HostControl) {
        if self.is_traced {
            self.trace(
                context,
                format_args!("harness {:.200}", format!("{control:?}")),
            );
        }
        let environment = context.world.environment.clone();
        match (control, self.party, &mut self.actor) {
            (HostControl::Start, Party::Relay(index), None) => {
                self.start_relay(context, now, index)
            }
            (HostControl::Start, Party::Streamer(rank), None) => {
                if environment.plan.get_channel(rank).is_raided {
                    context.scheduler.schedule_local(0, EventKind::Sample);
                }
                self.start_client(ClientActor::start_streamer(environment, rank, now));
            }
            (HostControl::Start, Party::Viewer(client), None) => {
                self.start_client(ClientActor::start_viewer(environment, client, now));
            }
            (HostControl::Spawn(task), party, _) => {
                self.start_client(ClientActor::start_task(environment, party, task, now));
            }
            (HostControl::Crash(mode), ..) => self.stop_actor(context, mode),
            (HostControl::Move, Party::Relay(index), Some(_)) => {
                self.transport.abandon_connections(context.scheduler);
                self.stop_actor(context, CrashMode::Kill);
                self.start_relay(context, now, index)
            }
            (HostControl::Resume, ..) => {
                for (source, kind) in std::mem::take(&mut self.deferred_events) {
                    self.handle_event(context, source, kind);
                }
            }
            (HostControl::StepClock(offset), ..) => self.clock_offset += offset,
            (HostControl::SetDiskFull(is_full), ..) => {
                self.disk.iter_mut().for_each(|disk| disk.set_full(is_full))
            }
            (HostControl::Relay(action), _, actor) => {
                if let Some(Actor::Relay(actor)) = actor {
                    actor.handle_action(now, action.clone());
                }
                self.attack = Some(Box::new(action));
            }
            (HostControl::Client(action), _, Some(Actor::Client(actor))) => {
                actor.handle_action(now, action)
            }
            _ => {}
        }
    }

    fn start_client(&mut self, mut actor: ClientActor) {
        if self.is_traced {
            actor.enable_tracing();
        }
        if matches!(self.probe.as_deref(), Some(Probe::Viewer(_))) {
            actor.enable_diagnosis();
        }
        self.actor = Some(Actor::Client(actor));
    }

    fn start_relay(&mut self, context: &mut Context, now: Now, index: RelayIndex) {
        let environment = &context.world.environment;
        let time = context.scheduler.now;
        let disk = self.disk.get_or_insert_with(|| {
            context
                .scheduler
                .schedule_local(time + SECOND, EventKind::Sample);
            Box::new(Disk::new(context.world, index))
        });
        let address = context.world.topology.get_address(index);
        let advertisement = match address.move_count {
            0 => environment.advertisements[index as usize].clone(),
            _ => derive_advertisement(&environment.plan, index, &address.to_string()),
        };
        let mut settings = RelaySettings::new(
            derive_key(&environment.plan, self.party),
            advertisement,
            environment.build_network(self.party),
            SeededRng::from_seed(environment.derive_seed(self.party, time)).random(),
        );
        settings.retention =
            std::time::Duration::from_secs_f64(environment.plan.scenario.retention_s);
        let mut actor = RelayActor::new(
            environment.clone(),
            index,
            disk.load_relay(settings, now),
            now,
        );
        if let Some(action) = &self.attack {
            actor.handle_action(now, (**action).clone());
        }
        self.actor = Some(Actor::Relay(Box::new(actor)));
    }

    fn stop_actor(&mut self, context: &mut Context, mode: CrashMode) {
        self.actor = None;
        self.timer_time = Time::MAX;
        self.is_timer_postponed = false;
        self.deferred_events.clear();
        self.transport
            .drop_connections(context.scheduler, mode == CrashMode::Kill);
        if let Some(disk) = &mut self.disk {
            disk.crash(mode);
        }
    }

    /// Executes what the actor has queued, and sets its timer.
    fn drain_actor(&mut self, context: &mut Context, earliest_timeout: Time) {
        self.transport.cpu.charge_computation(context.scheduler.now);
        if let (Some(Actor::Relay(actor)), Some(disk)) = (&mut self.actor, &mut self.disk) {
            let request_count =
                disk.accept_requests(context.world, context.scheduler, (**actor).borrow_mut());
            self.transport
                .cpu
                .charge_disk_requests(context.scheduler.now, request_count);
        }
        self.drain_outputs(
            context.scheduler.now,
            context.scheduler.host,
            context.world,
            context.results,
        );
        while let Some(command) = self
            .actor
            .as_mut()
            .and_then(|actor| actor.get_node().poll_command())
        {
            if self.is_traced {
                self.trace_command(context, &command);
            }
            let hop = self.probe_command(context, &command);
            self.transport.execute_command(
                context.scheduler,
                &context.world.environment,
                command,
                hop,
            );
        }
        self.drain_outputs(
            context.scheduler.now,
            context.scheduler.host,
            context.world,
            context.results,
        );
        self.transport.cpu.charge_computation(context.scheduler.now);

        if matches!(&self.actor, Some(Actor::Client(actor)) if actor.is_finished()) {
            return self.stop_actor(context, CrashMode::Kill);
        }
        let timeout = self
            .actor
            .as_mut()
            .and_then(|actor| actor.get_node().poll_timeout());
        let timer_time = timeout
            .map_or(Time::MAX, convert_to_time)
            .max(earliest_timeout);
        if timer_time < self.timer_time && !self.is_timer_postponed {
            self.timer_time = timer_time;
            context
                .scheduler
                .schedule_local(timer_time, EventKind::Timeout);
        }
    }

    /// Shows `command` to the probe, and returns the hop that the command starts.
    fn probe_command(&mut self, context: &Context, command: &Command) -> Option<Box<Hop>> {
        let probe = self.probe.as_mut()?;
        let Scheduler { now, host, .. } = *context.scheduler;
        let peer = self.transport.get_peer(*list_connections(command).first()?);
        let previous = probe.observe_command(now, peer, command)?;
        let is_malicious = context.world.attacks.contains_key(&host);
        Some(Box::new(Hop::new(previous, host, is_malicious, now)))
    }

    fn drain_outputs(&mut self, time: Time, host: HostId, world: &World, results: &mut Results) {
        while let Some(output) = self.actor.as_mut().and_then(Actor::poll_output) {
            if let Some(probe) = &mut self.probe {
                probe.observe_output(time, world, &output, &mut results.diagnosis);
            }
            match output {
                Output::Record(time, record) => results.history.record(time, record),
                Output::Session(log) => results.history.sessions.push(*log),
                Output::Observation(observation) => {
                    results.observations.push((time, host, observation))
                }
                Output::Trace(text) if self.is_traced => results.trace_lines.push((
                    time,
                    host,
                    self.format_line(time, format_args!("{text}")),
                )),
                Output::Trace(_) | Output::Viewer(..) => {}
            }
        }
    }

    fn record_usage(
        &mut self,
        Context {
            scheduler,
            results,
            world,
        }: &mut Context,
    ) {
        let usage = self.transport.take_usage();
        let mut record = |record| results.history.record(scheduler.now, record);
        match self.party {
            Party::Relay(relay) => {
                let sent_bytes = usage.sent_bytes;
                record(Record::RelayTraffic {
                    relay,
                    sent_bytes,
                    payload_bytes: 0,
                    distinct_payload_bytes: 0,
                });
                record(Record::RelayCpu {
                    relay,
                    cpu_time: usage.cpu_times.iter().sum::<f32>() as Time,
                });
                let disk_time = self.disk.as_mut().map_or(0, |disk| disk.take_busy_time());
                if self.probe.is_some() && self.actor.is_some() {
                    results.diagnosis.summary.relay_samples.push(RelaySample {
                        time: scheduler.now,
                        relay,
                        is_malicious: world.attacks.contains_key(&relay),
                        sent_bytes,
                        received_bytes: usage.received_bytes,
                        cpu_times: usage.cpu_times,
                        cores: world.topology.get_link(relay).cores,
                        disk_time,
                        connection_count: self.transport.count_connections(),
                    });
                }
            }
            Party::Streamer(channel) => {
                record(Record::StreamerTraffic {
                    channel,
                    bytes: usage.sent_bytes + usage.received_bytes,
                });
            }
            _ => {}
        }
        scheduler.schedule_local(scheduler.now + SECOND, EventKind::Sample);
    }

    fn trace_input(&self, context: &mut Context, input: &Input) {
        let World {
            environment,
            trace_filters,
            ..
        } = context.world;
        let is_selected = matches!(input, Input::Message { message, .. }
            if trace_filters.iter().any(|filter| filter.matches_message(environment, message)));
        if !self.is_traced && !is_selected {
            return;
        }
        let description = describe_input(environment, input);
        let peer = self.describe_peer(context.world, input.connection());
        self.trace(context, format_args!("<- {peer} {description}"));
    }

    fn trace_command(&self, context: &mut Context, command: &Command) {
        let description = describe_command(&context.world.environment, command);
        let peers = match list_connections(command) {
            [connection] => self.describe_peer(context.world, *connection),
            connections => format!("{} peers", connections.len()),
        };
        self.trace(context, format_args!("-> {peers} {description}"));
    }

    fn describe_peer(&self, world: &World, connection: gust_wire::ConnectionId) -> String {
        let peer = self
            .transport
            .get_peer(connection)
            .map(|host| format!("{:?}", world.topology.get_party(host)));
        format!("{}#{}", peer.unwrap_or_default(), connection.0)
    }

    fn trace(
        &self,
        Context {
            scheduler, results, ..
        }: &mut Context,
        text: Arguments,
    ) {
        results.trace_lines.push((
            scheduler.now,
            scheduler.host,
            self.format_line(scheduler.now, text),
        ));
    }

    fn format_line(&self, time: Time, text: Arguments) -> String {
        format!("{:.4} {:?} {text}", time as f64 / SECOND as f64, self.party)
    }
}
