//! A viewing client: one [`Viewer`] through the chain of its planned sessions.

use std::collections::VecDeque;

use gust_check::{
    Digest, Record, RelayIndex, SECOND, SessionIndex, SessionLog, Time, ViewerRecord,
};
use gust_log::{ChannelId, RecordKey, RecordKind, RelayId};
use gust_malicious::inspect::{get_records, iter_headers};
use gust_viewer::{Playback, StartAt, Viewer, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{Command, ConnectionId, Input, Message, Node, Now};

use super::client::Role;
use super::media::describe_rendition;
use super::{
    Environment, Output, Recorder, convert_position, convert_to_time, digest_hash, digest_proof,
};
use crate::director::ClientAction;
use crate::workload::Party;

/// How long a rewind session waits for the director to name its segment before it starts live.
const REWIND_INSTRUCTION_TIMEOUT: Time = SECOND;

const RECENT_HEADER_COUNT: usize = 32;

pub(super) struct ViewingClient {
    party: Party,
    viewer: Option<Viewer>,
    /// The current session, or `None` after the last.
    session: Option<SessionIndex>,
    log: Option<SessionLog>,
    /// When the session starts or ends.
    deadline: Time,
    source: Option<RelayId>,
    rewind_start: Option<(SessionIndex, StartAt)>,
    /// Recently recorded headers. Most arrive from several relays, and only the first counts.
    recent_headers: VecDeque<Digest>,
    /// When the raid notice arrived that starts the next session.
    notice_time: Option<Time>,
    is_crashed: bool,
    /// The session's channel, if an event names it.
    observed_channel: Option<ChannelId>,
    /// The established connections.
    links: Vec<(ConnectionId, RelayIndex)>,
    /// The time of the latest call.
    time: Time,
    /// A restarted viewer remembers nothing, so the checker must see a new client.
    restart_time: Option<Time>,
}

impl ViewingClient {
    pub fn new(client: u32) -> Self {
        Self {
            party: Party::Viewer(client),
            viewer: None,
            session: Some(client),
            log: None,
            deadline: Time::MIN,
            source: None,
            rewind_start: None,
            recent_headers: VecDeque::new(),
            notice_time: None,
            is_crashed: false,
            observed_channel: None,
            links: Vec::new(),
            time: 0,
            restart_time: None,
        }
    }

    fn follow_plan(&mut self, now: Now, recorder: &mut Recorder) {
        let time = convert_to_time(now.instant);
        while let Some(session) = self.session {
            let planned = recorder.environment.plan.sessions[session as usize];
            self.deadline = planned.leave_time;
            if self.log.is_none() && !self.is_crashed {
                let instruction_deadline = self
                    .deadline
                    .min(planned.join_time + REWIND_INSTRUCTION_TIMEOUT);
                let start = self
                    .rewind_start
                    .filter(|(index, _)| *index == session)
                    .map(|(_, start)| start);
                if planned.is_rewind && start.is_none() && time < instruction_deadline {
                    self.deadline = instruction_deadline;
                    return;
                }
                self.start_session(
                    now,
                    session,
                    start.unwrap_or_default(),
                    &recorder.environment,
                );
            }
            if time < planned.leave_time && self.notice_time.is_none() {
                return;
            }
            self.end_session(time, recorder);
            self.session = planned.next_session;
        }
        if let Some(viewer) = &mut self.viewer {
            viewer.leave();
        }
    }

    fn start_session(
        &mut self,
        now: Now,
        session: SessionIndex,
        start: StartAt,
        environment: &Environment,
    ) {
        let mut info = environment.plan.build_session_info(session);
        let viewer = self
            .viewer
            .get_or_insert_with(|| create_viewer(environment, info.client, now));
        viewer.watch(now, environment.get_channel_id(info.channel), start);
        if let StartAt::Sequence(sequence) = start {
            info.rewind_sequence = Some(sequence);
        }
        info.join_time = self.notice_time.take().unwrap_or(info.join_time);
        if let Some(restart_time) = self.restart_time {
            info.join_time = info.join_time.max(restart_time);
            info.client = !info.client;
        }
        let channel = environment.get_channel_id(info.channel);
        self.observed_channel = environment.find_observed_channel(channel).map(|_| channel);
        let log = self.log.insert(SessionLog::new(info));
        self.time = convert_to_time(now.instant);
        for &(_, relay) in self
            .links
            .iter()
            .filter(|_| self.observed_channel.is_some())
        {
            log.record(
                self.time,
                ViewerRecord::Link {
                    relay,
                    is_open: true,
                },
            );
        }
        self.source = None;
        self.recent_headers.clear();
    }

    fn end_session(&mut self, time: Time, recorder: &mut Recorder) {
        self.record_events(time, recorder);
        if let Some(mut log) = self.log.take() {
            recorder.record_viewer(&mut log, time, ViewerRecord::Leave);
            recorder.outputs.push_back(Output::Session(Box::new(log)));
        }
    }

    /// Records the revocations and headers in `message`, whatever the viewer makes of them.
    fn record_receipt(&mut self, time: Time, message: &Message, recorder: &mut Recorder) {
        let Some((log, channel)) = self.log.as_mut().zip(self.observed_channel) else {
            return;
        };
        for record in get_records(message) {
            if record.key()
                == (RecordKey {
                    subject: channel.into(),
                    kind: RecordKind::Floor,
                })
                && record.verify(&[]).is_ok()
            {
                recorder.record_viewer(
                    log,
                    time,
                    ViewerRecord::Learn {
                        floor: record.version(),
                    },
                );
            }
        }
        let is_contested = recorder
            .environment
            .plan
            .get_channel(log.info.channel)
            .is_contested;
        for header in
            iter_headers(message).filter(|header| is_contested && header.channel == channel)
        {
            let header = digest_hash(header.hash());
            if !self.recent_headers.contains(&header) {
                self.recent_headers.truncate(RECENT_HEADER_COUNT - 1);
                self.recent_headers.push_front(header);
                recorder.record_viewer(log, time, ViewerRecord::Got { header });
            }
        }
    }

    fn record_link(&mut self, time: Time, relay: RelayIndex, is_open: bool) {
        if let Some(log) = self
            .log
            .as_mut()
            .filter(|_| self.observed_channel.is_some())
        {
            log.record(time, ViewerRecord::Link { relay, is_open });
        }
    }

    fn remove_link(&mut self, time: Time, connection: ConnectionId) {
        if let Some(index) = self.links.iter().position(|link| link.0 == connection) {
            let (_, relay) = self.links.swap_remove(index);
            // A rewind has a second connection to some relays, and the checker takes a closure for the last.
            if self.links.iter().all(|link| link.1 != relay) {
                self.record_link(time, relay, false);
            }
        }
    }

    fn record_events(&mut self, time: Time, recorder: &mut Recorder) {
        while let Some(event) = self.viewer.as_mut().and_then(Viewer::poll_event) {
            if !matches!(event, ViewerEvent::Play(_) | ViewerEvent::Header(_)) {
                recorder.trace(format_args!("{event:?}"));
            }
            let Some(log) = &mut self.log else {
                continue;
            };
            let record = match event {
                ViewerEvent::Play(play) => {
                    if recorder.is_traced {
                        recorder.trace(format_args!(
                            "Play {}, lag {} ms",
                            play.part.header.position, play.lag_ms
                        ));
                    }
                    // A pinned client cannot contact the holders that its relay is a proxy for.
                    if self.source.replace(play.relay) != Some(play.relay)
                        && !recorder.environment.plan.is_pinned(self.party)
                        && let Some(relay) = recorder.environment.find_relay(play.relay)
                    {
                        log.record(time, ViewerRecord::Source { relay });
                    }
                    let mut part = recorder.describe_part(&play.part);
                    if let Some((index, payload)) = describe_rendition(&play) {
                        log.record(time, ViewerRecord::Rendition { index });
                        part.payload = payload;
                    }
                    ViewerRecord::Play(part)
                }
                ViewerEvent::Gap(gap) => ViewerRecord::Gap {
                    first: convert_position(gap.first),
                    last: convert_position(gap.last),
                },
                ViewerEvent::Flush => ViewerRecord::Flush,
                ViewerEvent::State(state) => ViewerRecord::State(convert_state(state)),
                ViewerEvent::Revocation(record) => ViewerRecord::Learn {
                    floor: record.version(),
                },
                ViewerEvent::Conflict(proof) => ViewerRecord::Proof {
                    headers: digest_proof(&proof),
                },
                ViewerEvent::Header(_) => continue,
                ViewerEvent::Raid { target } => {
                    if is_notice_awaited(&recorder.environment, log.info.session, target) {
                        self.notice_time = Some(time);
                    }
                    continue;
                }
                ViewerEvent::Rejected { .. }
                | ViewerEvent::Warning(_)
                | ViewerEvent::Stall(_)
                | ViewerEvent::Shows
                | ViewerEvent::Profile(_) => {
                    continue;
                }
            };
            recorder.record_viewer(log, time, record);
        }
    }
}

impl Role for ViewingClient {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(self.viewer.as_mut()?)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        let time = convert_to_time(now.instant);
        self.time = time;
        if time >= self.deadline {
            self.follow_plan(now, recorder);
        }
        self.record_events(time, recorder);
        // A real driver takes it for the peer cache.
        self.viewer.as_mut().and_then(Viewer::take_peer_sample);
        if self.notice_time.is_some() {
            self.follow_plan(now, recorder);
            self.record_events(time, recorder);
        }
        self.session.map(|_| self.deadline)
    }

    fn handle_action(&mut self, now: Now, action: ClientAction, recorder: &mut Recorder) {
        let time = convert_to_time(now.instant);
        match action {
            ClientAction::Rewind { session, sequence } => {
                self.rewind_start =
                    Some((session, sequence.map_or(StartAt::Live, StartAt::Sequence)));
            }
            ClientAction::Crash => {
                self.end_session(time, recorder);
                (self.viewer, self.is_crashed) = (None, true);
                self.links.clear();
            }
            ClientAction::Restart => (self.restart_time, self.is_crashed) = (Some(time), false),
            _ => {}
        }
        self.deadline = time;
    }

    fn observe_input(&mut self, now: Now, input: &Input, recorder: &mut Recorder) {
        let time = convert_to_time(now.instant);
        match *input {
            Input::Message { ref message, .. } => self.record_receipt(time, message, recorder),
            Input::Connected { connection, peer } => {
                if let Some(relay) = peer.and_then(|id| recorder.environment.find_relay(id)) {
                    self.links.push((connection, relay));
                    self.record_link(time, relay, true);
                }
            }
            Input::Closed { connection, .. } => self.remove_link(time, connection),
            _ => {}
        }
    }

    fn observe_command(&mut self, command: &Command, recorder: &mut Recorder) {
        match (command, &self.log) {
            (Command::Close { connection }, _) => self.remove_link(self.time, *connection),
            (Command::Connect { contact, .. }, Some(log))
                if !recorder.environment.is_relay_address(contact) =>
            {
                let channel = log.info.channel;
                recorder.record(self.time, Record::StreamerContact { channel });
            }
            _ => {}
        }
    }

    fn is_finished(&self) -> bool {
        self.session.is_none()
    }

    fn finish(&mut self, now: Now, recorder: &mut Recorder) {
        self.end_session(convert_to_time(now.instant).min(self.deadline), recorder);
    }
}

fn is_notice_awaited(environment: &Environment, session: SessionIndex, target: ChannelId) -> bool {
    let sessions = &environment.plan.sessions;
    let next = sessions[session as usize]
        .next_session
        .map(|index| sessions[index as usize]);
    next.is_some_and(|next| {
        next.follows_notice && environment.get_channel_id(next.channel) == target
    })
}

fn create_viewer(environment: &Environment, client: u32, now: Now) -> Viewer {
    let plan = &environment.plan;
    let party = Party::Viewer(client);
    let get_session = |index: SessionIndex| plan.sessions[index as usize];
    let mut sessions = std::iter::successors(Some(get_session(client)), |session| {
        session.next_session.map(get_session)
    });
    let is_contested = sessions.any(|session| plan.get_channel(session.channel).is_contested);
    let config = ViewerConfig {
        playback: if plan.is_lossless(party) {
            Playback::Lossless
        } else {
            Playback::Paced
        },
        is_pinned: plan.is_pinned(party),

        keeps_headers: is_contested,
        known_peers: environment.build_known_peers(party),
        ..ViewerConfig::new(&environment.build_network(party))
    };
    Viewer::new(
        config,
        environment.derive_seed(party, convert_to_time(now.instant)),
    )
}

fn convert_state(state: ViewerState) -> gust_check::ViewerState {
    use gust_check::ViewerState as Recorded;
    match state {
        ViewerState::Starting => Recorded::Starting,
        ViewerState::Live => Recorded::Live,
        ViewerState::Rewind => Recorded::Rewind,
        ViewerState::Stalled => Recorded::Stalled,
        ViewerState::Ended => Recorded::Ended,
        ViewerState::Revoked => Recorded::Revoked,
        ViewerState::Compromised => Recorded::Compromised,
    }
}
