//! Keeps a viewer's recent messages, and writes them out when it was not live for long.

use std::collections::VecDeque;
use std::fmt::Write;

use gust_check::{Digest, MILLISECOND, SECOND, SessionIndex, Time, ViewerRecord, ViewerState};
use gust_log::Position;
use gust_wire::{Command, ConnectionId, Input, LiveMessage, Message};

use super::hop::{Hop, STAGE_NAMES, describe_host};
use super::summary::{LATE_LATENCY, PlaySample, find_longest_stage};
use super::{Diagnosis, Finding};
use crate::actors::Output;
use crate::scenario::{convert_milliseconds, convert_seconds};
use crate::simulator::World;
use crate::simulator::topology::HostId;
use crate::simulator::trace::{describe_command, describe_input};

pub(super) const INCIDENT_COLUMNS: &str = "session\tkind\tstart_s\tduration_s\tfirst_play_s\tchannel\tsite\tlink_mbit_s\tis_raider\tis_traced";

/// A viewer is healthy whenever it is live and plays a part that is at most this old.
const HEALTHY_LATENCY: Time = 1500 * MILLISECOND;
/// An incident is at least this long without being healthy.
const MIN_INCIDENT_DURATION: Time = 2 * SECOND;
/// Incidents of this length are always traced. Shorter ones are sampled.
const SEVERE_INCIDENT_DURATION: Time = 3 * SECOND;
/// About this many sessions have their shorter incidents and their late parts written.
pub(super) const SAMPLED_SESSION_COUNT: usize = 50_000;
/// How much of the time before an incident is traced.
const CONTEXT_DURATION: Time = 600 * MILLISECOND;
/// The same for a rewind, whose requests precede its plays by seconds.
const REWIND_CONTEXT_DURATION: Time = 3 * SECOND;
/// A viewer that keeps no context starts its trace once it has not been healthy for this long.
const TRACE_DELAY: Time = 700 * MILLISECOND;
/// A trace ends after this many entries.
const MAX_ENTRY_COUNT: usize = 1000;
/// Most parts that are remembered between their arrival and their play.
const MAX_ROUTE_COUNT: usize = 64;

pub(in crate::simulator) struct SessionProbe {
    host: HostId,
    keeps_context: bool,
    session: Option<Session>,
    entries: VecDeque<(Time, Option<HostId>, Entry)>,
    /// The last hops of parts that have not been played, by header digest.
    routes: VecDeque<(Digest, Box<Hop>)>,
}

struct Session {
    index: SessionIndex,
    state: ViewerState,
    is_rewind: bool,
    first_play_time: Option<Time>,
    /// When the viewer was last healthy.
    healthy_time: Option<Time>,
    /// When the newest line of `late-parts.log` was written.
    late_part_time: Time,
}

enum Entry {
    /// The name of a part or header message. These are too frequent to keep whole.
    Media(&'static str, ConnectionId, Position),
    Input(Box<Input>),
    Command(Box<Command>),
    Event(String),
    Play(gust_check::Position, Option<Box<Hop>>),
}

impl SessionProbe {
    pub fn new(host: HostId, keeps_context: bool) -> Self {
        Self {
            host,
            keeps_context,
            session: None,
            entries: VecDeque::new(),
            routes: VecDeque::new(),
        }
    }

    pub fn observe_input(
        &mut self,
        time: Time,
        peer: Option<HostId>,
        input: &Input,
        route: Option<(Digest, Box<Hop>)>,
    ) {
        if let Some(route) = route {
            self.routes.truncate(MAX_ROUTE_COUNT - 1);
            self.routes.push_front(route);
        }
        self.push_entry(time, peer, || match input {
            Input::Message {
                connection,
                message: Message::Live(LiveMessage::Part(part)),
            } => Entry::Media("Part", *connection, part.header.position),
            Input::Message {
                connection,
                message: Message::Live(LiveMessage::Header(header)),
            } => Entry::Media("Header", *connection, header.position),
            _ => Entry::Input(Box::new(input.clone())),
        });
    }

    pub fn observe_command(&mut self, time: Time, peer: Option<HostId>, command: &Command) {
        self.push_entry(time, peer, || Entry::Command(Box::new(command.clone())));
    }

    pub fn observe_output(
        &mut self,
        time: Time,
        world: &World,
        output: &Output,
        diagnosis: &mut Diagnosis,
    ) {
        let (index, record) = match output {
            Output::Trace(text) => {
                return self.push_entry(time, None, || Entry::Event(text.clone()));
            }
            Output::Viewer(index, record) => (*index, record),
            _ => return,
        };
        let mut session = self.session.take().unwrap_or_else(|| Session {
            index,
            state: ViewerState::Starting,
            is_rewind: world.environment.plan.sessions[index as usize].is_rewind,
            first_play_time: None,
            healthy_time: None,
            late_part_time: Time::MIN,
        });
        let is_healthy = match record {
            ViewerRecord::Play(part) => {
                self.observe_play(time, world, &mut session, part, diagnosis)
            }
            ViewerRecord::State(state) => {
                use ViewerState::*;
                let previous = std::mem::replace(&mut session.state, *state);
                if matches!(previous, Ended | Revoked | Compromised) {
                    session.healthy_time = Some(time);
                }
                matches!(state, Ended | Revoked | Compromised)
            }
            ViewerRecord::Leave => {
                matches!(
                    session.state,
                    ViewerState::Starting | ViewerState::Stalled | ViewerState::Live
                )
            }
            _ => false,
        };
        if is_healthy {
            self.report_incident(time, world, &session, diagnosis);
            session.healthy_time = Some(time);
            self.drop_old_entries(time, session.is_rewind);
        }
        self.session = (*record != ViewerRecord::Leave).then_some(session);
    }

    fn push_entry(&mut self, time: Time, peer: Option<HostId>, create: impl FnOnce() -> Entry) {
        let is_traced = self.keeps_context
            || self.session.as_ref().is_none_or(|session| {
                session.is_rewind || session.healthy_time < Some(time - TRACE_DELAY)
            });
        if is_traced && self.entries.len() < MAX_ENTRY_COUNT {
            self.entries.push_back((time, peer, create()));
        }
    }

    fn drop_old_entries(&mut self, now: Time, is_rewind: bool) {
        let start_time = match (is_rewind, self.keeps_context) {
            (true, _) => now - REWIND_CONTEXT_DURATION,
            (false, true) => now - CONTEXT_DURATION,
            (false, false) => Time::MAX,
        };
        while self
            .entries
            .pop_front_if(|(time, ..)| *time < start_time)
            .is_some()
        {}
        while self
            .routes
            .pop_back_if(|(_, hop)| hop.delivery_time < now - HEALTHY_LATENCY)
            .is_some()
        {}
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
        if self.routes.capacity() > 4 * self.routes.len().max(1) {
            self.routes.shrink_to(4);
        }
    }

    /// Returns whether the play shows that the viewer is healthy.
    fn observe_play(
        &mut self,
        time: Time,
        world: &World,
        session: &mut Session,
        part: &gust_check::Part,
        diagnosis: &mut Diagnosis,
    ) -> bool {
        session.first_play_time.get_or_insert(time);
        let index = self
            .routes
            .iter()
            .rposition(|(header, _)| *header == part.header);
        let hop = index
            .and_then(|index| self.routes.remove(index))
            .map(|(_, hop)| hop);
        let is_fresh = hop
            .as_ref()
            .is_some_and(|hop| time - hop.capture_time <= HEALTHY_LATENCY);
        if let Some(hop) = &hop {
            self.measure_play(time, world, session, hop, diagnosis);
        }
        self.push_entry(time, None, || Entry::Play(part.position, hop));
        match session.state {
            ViewerState::Live => is_fresh,
            state => session.is_rewind || state == ViewerState::Rewind,
        }
    }

    /// Like the checker, counts the parts that were offered after both the join and the warm-up.
    fn measure_play(
        &self,
        time: Time,
        world: &World,
        session: &mut Session,
        hop: &Hop,
        diagnosis: &mut Diagnosis,
    ) {
        let plan = &world.environment.plan;
        let planned = &plan.sessions[session.index as usize];
        let offer_time =
            hop.capture_time + convert_milliseconds(plan.scenario.channels.part_ms.into());
        if planned.is_rewind
            || offer_time
                < planned
                    .join_time
                    .max(convert_seconds(plan.scenario.warmup_s))
        {
            return;
        }
        let latency = time - hop.capture_time;
        let sample = PlaySample {
            offer_time,
            is_joining: session.first_play_time > Some(offer_time),
            is_raider: planned.is_raider,
            channel: planned.channel,
            site: planned.site,
            hop_count: hop.count,
            malicious_count: hop.malicious_count,
            latency,
            weight: planned.weight,
            cause_times: hop.attribute_latency(time),
            stage_times: (latency > LATE_LATENCY).then(|| hop.split_latency(time)),
        };
        diagnosis.summary.add_play(&sample);
        if let Some(stage_times) = &sample.stage_times
            && is_sampled(world, session)
            && time > session.late_part_time + SECOND
        {
            session.late_part_time = time;
            let line = format!(
                "{:.3} session:{} channel:{} {} {} ms {}: {}",
                convert_to_seconds(time),
                session.index,
                planned.channel,
                if sample.is_joining {
                    "joining"
                } else {
                    "playing"
                },
                latency / MILLISECOND,
                STAGE_NAMES[find_longest_stage(stage_times)].0,
                hop.describe_route(world, time),
            );
            diagnosis
                .findings
                .push((time, self.host, Finding::LatePart(line)));
        }
    }

    /// Reports the time since the viewer was last healthy, if that is an incident.
    fn report_incident(
        &self,
        time: Time,
        world: &World,
        session: &Session,
        diagnosis: &mut Diagnosis,
    ) {
        let plan = &world.environment.plan;
        let planned = &plan.sessions[session.index as usize];
        let start_time = session.healthy_time.unwrap_or(planned.join_time);
        let duration = time - start_time;
        if duration < MIN_INCIDENT_DURATION {
            return;
        }
        let is_traced = duration >= SEVERE_INCIDENT_DURATION || is_sampled(world, session);
        let join_duration = session.first_play_time.map(|time| time - planned.join_time);
        let row = format!(
            "session:{}\t{}\t{:.3}\t{:.3}\t{:.3}\t{}\t{}\t{}\t{}\t{is_traced}",
            session.index,
            match (planned.is_rewind, session.healthy_time) {
                (true, _) => "rewind",
                (false, Some(_)) => "outage",
                (false, None) => "join",
            },
            convert_to_seconds(start_time),
            convert_to_seconds(duration),
            join_duration.map_or(f64::INFINITY, convert_to_seconds),
            planned.channel,
            plan.scenario.network.sites[planned.site as usize],
            plan.scenario.viewers.link_mbit_s[planned.link_class as usize],
            planned.is_raider,
        );
        if is_traced {
            let trace = format!("== {row}\n{}", self.format_entries(world));
            diagnosis
                .findings
                .push((time, self.host, Finding::SessionTrace(trace)));
        }
        diagnosis
            .findings
            .push((time, self.host, Finding::Incident(row)));
    }

    fn format_entries(&self, world: &World) -> String {
        let environment = &world.environment;
        let mut text = String::new();
        for (time, peer, entry) in &self.entries {
            let mut name = peer
                .map(|peer| describe_host(world, peer))
                .unwrap_or_default();
            if let Some(event) = peer.and_then(|peer| world.attacks.get(&peer)) {
                _ = write!(name, "!{event}");
            }
            _ = write!(text, "{:.3} ", convert_to_seconds(*time));
            _ = match entry {
                Entry::Media(kind, connection, position) => {
                    writeln!(text, "<- {name}#{} {kind} {position}", connection.0)
                }
                Entry::Input(input) => {
                    writeln!(
                        text,
                        "<- {name}#{} {}",
                        input.connection().0,
                        describe_input(environment, input)
                    )
                }
                Entry::Command(command) => {
                    writeln!(text, "-> {name} {}", describe_command(environment, command))
                }
                Entry::Event(event) => writeln!(text, "{event}"),
                Entry::Play(position, None) => writeln!(text, "Play {position}"),
                Entry::Play(position, Some(hop)) => {
                    let latency_ms = (time - hop.capture_time) / MILLISECOND;
                    writeln!(
                        text,
                        "Play {position} {latency_ms} ms: {}",
                        hop.describe_route(world, *time)
                    )
                }
            };
        }
        text
    }
}

fn is_sampled(world: &World, session: &Session) -> bool {
    let stride = world
        .environment
        .plan
        .sessions
        .len()
        .div_ceil(SAMPLED_SESSION_COUNT);
    (session.index as usize).is_multiple_of(stride)
}

fn convert_to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}
