//! Runs one viewer against scripted relays, and checks order on every event.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::{
    Advertisement, ChannelId, ControlRecord, LogWriter, Part, PartDraft, Position, Rejection,
    Revocation, SecretKey, SessionKey, Signed,
};
use gust_testnet::{EventQueue, ScriptedRelays, create_input, create_welcome};
use gust_viewer::{Gap, Play, StartAt, Viewer, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{
    CloseReason, Command, ConnectionId, Contact, ControlMessage, Input, Instant, LiveMessage,
    Message, Network, Node, Now, Subscription, SubscriptionMode,
};

use crate::broadcasts::sign_records;
use crate::relay::{Relay, Subscriber};

/// The first sequence of the default stream.
pub const BASE: u64 = 1_800_000_000;
/// The viewer joins this long after `BASE`.
pub const JOIN_MS: u64 = 20_500;
const STEP_MS: u64 = 10;

pub struct Harness {
    pub viewer: Viewer,
    pub relays: Vec<Relay>,
    /// True time since `BASE`.
    pub elapsed_ms: u64,
    pub clock_error_ms: i64,
    /// Time that the viewer's monotonic clock missed.
    pub suspended_ms: u64,
    pub events: Vec<(u64, ViewerEvent)>,
    /// What the viewer sent, with the index of the relay.
    pub sent: Vec<(usize, Message)>,
    /// The same, with each batch counted once.
    pub message_count: usize,
    pub dialled: Vec<usize>,
    pub received_part_count: usize,
    pub timeout_count: usize,
    /// No event is read while the last of `events` is a raid, as in an application that follows it.
    pub stops_at_raid: bool,
    /// The rate at which each connection carries saved parts.
    pub downlink_bytes_per_ms: Option<u64>,
    downlink_free_at_ms: BTreeMap<ConnectionId, u64>,
    connections: BTreeMap<ConnectionId, (usize, Option<Subscriber>)>,
    /// For each connection with a listing, how many parts of the relay's archive it was told of.
    listed_counts: BTreeMap<ConnectionId, usize>,
    in_flight: EventQueue<u64, Packet>,
    next_position: Option<Position>,
    may_go_back: bool,
}

enum Packet {
    Handshake(ConnectionId),
    ToRelay(ConnectionId, Message),
    ToViewer(ConnectionId, Message),
}

pub fn get_identity() -> SecretKey {
    derive_key("identity", 0)
}

pub fn get_channel() -> ChannelId {
    get_identity().public_key().into()
}

pub fn create_key(serial: u64) -> SessionKey {
    create_session_key(&get_identity(), serial, BASE..=BASE + 600)
}

/// Signs a broadcast over `seconds`, counted from `BASE`.
pub fn create_parts(serial: u64, seconds: RangeInclusive<u64>, variant: u32) -> Vec<Part> {
    create_stream(
        &create_key(serial),
        BASE + seconds.start()..=BASE + seconds.end(),
        variant,
    )
}

pub fn create_revocation(floor: u64) -> ControlRecord {
    ControlRecord::Revocation(Signed::sign(
        Revocation {
            channel: get_channel(),
            floor,
        },
        &get_identity(),
    ))
}

impl Harness {
    /// Creates `relay_count` honest relays with 90 s of stream. The first five are the bootstrap
    /// relays, and a lower index is nearer.
    pub fn new(relay_count: u64, configure: impl FnOnce(&mut ViewerConfig)) -> Self {
        let authority = derive_key("authority", 0);
        static PARTS: LazyLock<Vec<Part>> = LazyLock::new(|| create_parts(1, 0..=89, 0));
        let keys = vec![create_key(1), create_key(2)];
        let roster: Vec<_> = (0..relay_count)
            .map(|index| create_relay(&authority, index, "domain", 100).1)
            .collect();
        let relays = roster
            .iter()
            .zip(1..)
            .map(|(advertisement, distance)| Relay {
                advertisement: advertisement.clone(),
                parts: PARTS.clone(),
                archive: None,
                statements: Vec::new(),
                keys: keys.clone(),
                freshness_key: None,
                records: Vec::new(),
                broadcasts: None,
                unstored_state: gust_log::SaveState::Pending,
                notices: Vec::new(),
                latency_ms: distance * STEP_MS,
                feed_delay_ms: 0,
                memory_ms: 10_000,
                referrals: None,
                sample: roster.iter().rev().cloned().collect(),
                is_frozen: false,
                is_paused: false,
                is_busy: false,
                has_lost_state: false,
                ignores_thinning: false,
                selection: Default::default(),
                filter: None,
            });
        let mut config = ViewerConfig::new(&Network {
            authorities: [authority.public_key()].into(),
            admission: Default::default(),
            bootstrap: roster
                .iter()
                .take(5)
                .map(|relay| Contact::from_relay(relay))
                .collect(),
            ..Network::default()
        });
        configure(&mut config);
        // The relays are the viewer's own sample, as in a peer cache, so it keeps them.
        config.known_peers.cached = config.bootstrap.clone();
        Self {
            viewer: Viewer::new(config, [7; 32]),
            relays: relays.collect(),
            elapsed_ms: JOIN_MS,
            clock_error_ms: 0,
            suspended_ms: 0,
            events: Vec::new(),
            sent: Vec::new(),
            message_count: 0,
            dialled: Vec::new(),
            received_part_count: 0,
            timeout_count: 0,
            stops_at_raid: false,
            downlink_bytes_per_ms: None,
            downlink_free_at_ms: BTreeMap::new(),
            listed_counts: BTreeMap::new(),
            connections: BTreeMap::new(),
            in_flight: EventQueue::default(),
            next_position: None,
            may_go_back: false,
        }
    }

    /// Creates five relays, and a viewer that has been watching for 3 s.
    pub fn start_live(configure: impl FnOnce(&mut ViewerConfig)) -> Self {
        let mut harness = Self::new(5, configure);
        harness.watch_for(3000);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
        harness
    }

    pub fn now(&self) -> Now {
        Now {
            instant: Instant::from_micros((self.elapsed_ms - self.suspended_ms) * 1000),
            unix_ms: self
                .get_true_time_ms()
                .saturating_add_signed(self.clock_error_ms),
        }
    }

    pub fn get_true_time_ms(&self) -> u64 {
        BASE * 1000 + self.elapsed_ms
    }

    pub fn set_parts(&mut self, parts: &[Part]) {
        for relay in &mut self.relays {
            relay.parts = parts.to_vec();
        }
    }

    /// Makes every relay answer listings, with nothing stored.
    pub fn enable_archives(&mut self) {
        (self.relays.iter_mut()).for_each(|relay| relay.archive = Some(Vec::new()));
    }

    /// Makes the records state that the segments which no relay stores were saved, or abandoned.
    pub fn set_unstored_state(&mut self, state: gust_log::SaveState) {
        (self.relays.iter_mut()).for_each(|relay| relay.unstored_state = state);
    }

    /// Gives every relay the records of `parts`, which are all saved.
    pub fn flood_records(&mut self, parts: &[Part]) {
        let records = sign_records(&Vec::from_iter(parts), None, |_| gust_log::SaveState::Saved);
        (self.relays.iter_mut()).for_each(|relay| relay.broadcasts = Some(records.clone()));
    }

    /// Replaces the stream by `drafts`, which start 10 s after `BASE`.
    pub fn set_drafts(&mut self, drafts: impl Iterator<Item = PartDraft>) {
        let mut writer = LogWriter::from_head(&self.relays[0].parts[49].header);
        let key = create_key(1);
        let parts: Vec<_> = drafts
            .map(|draft| writer.append_part(&key, draft).unwrap())
            .collect();
        self.set_parts(&parts);
    }

    pub fn watch_for(&mut self, duration_ms: u64) {
        self.viewer.watch(self.now(), get_channel(), StartAt::Live);
        self.run_for(duration_ms);
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.drain_viewer();
            self.elapsed_ms += STEP_MS;
            self.push_feeds();
            while let Some((_, packet)) = self.in_flight.pop_event(self.elapsed_ms) {
                self.deliver_packet(packet);
                self.drain_viewer();
            }
            let now = self.now();
            if self
                .viewer
                .poll_timeout()
                .is_some_and(|timeout| timeout <= now.instant)
            {
                self.timeout_count += 1;
                self.viewer.handle_timeout(now);
                assert!(self.viewer.poll_timeout() > Some(now.instant));
            }
        }
        self.drain_viewer();
    }

    /// Sends `message` from the relay at `index`, if the viewer is connected to it.
    pub fn send_from(&mut self, index: usize, message: impl Into<Message>) {
        if let Some(connection) = self.find_connection(index) {
            self.send_replies(connection, index, vec![message.into()]);
        }
    }

    pub fn publish_record(&mut self, index: usize, record: ControlRecord) {
        self.relays[index].records.push(record.clone());
        self.send_from(index, ControlMessage::Records(vec![record]));
    }

    pub fn kill_relay(&mut self, index: usize) {
        self.relays[index].is_frozen = true;
        if let Some(connection) = self.find_connection(index) {
            self.connections.remove(&connection);
            self.viewer.handle_input(
                self.now(),
                Input::Closed {
                    connection,
                    reason: CloseReason::Disconnected,
                },
            );
        }
    }

    pub fn find_connection(&self, index: usize) -> Option<ConnectionId> {
        let mut connections = self.connections.iter();
        connections.find_map(|(connection, (relay, _))| (*relay == index).then_some(*connection))
    }

    /// Returns the indices of the relays that hold a subscription in `mode`.
    pub fn list_subscribed(&self, mode: SubscriptionMode) -> Vec<usize> {
        let connections = self.connections.values();
        connections
            .filter_map(|(index, subscriber)| {
                (subscriber.as_ref()?.subscription.mode == mode).then_some(*index)
            })
            .collect()
    }

    pub fn list_plays(&self) -> Vec<(u64, &Play)> {
        let events = self.events.iter();
        events
            .filter_map(|(time_ms, event)| match event {
                ViewerEvent::Play(play) => Some((*time_ms, play)),
                _ => None,
            })
            .collect()
    }

    pub fn get_next_position(&self) -> gust_log::Position {
        let (_, play) = *self.list_plays().last().unwrap();
        play.part.header.next_position()
    }

    pub fn list_gaps(&self) -> Vec<Gap> {
        let events = self.events.iter();
        events
            .filter_map(|(_, event)| match event {
                ViewerEvent::Gap(gap) => Some(*gap),
                _ => None,
            })
            .collect()
    }

    /// Returns the time of the first event equal to `expected`.
    pub fn find_event(&self, expected: &ViewerEvent) -> Option<u64> {
        self.events
            .iter()
            .find_map(|(time_ms, event)| (event == expected).then_some(*time_ms))
    }

    /// Describes the events, for failure messages.
    pub fn describe_events(&self) -> String {
        let lines = self.events.iter().map(|(time_ms, event)| match event {
            ViewerEvent::Play(play) => format!(
                "{time_ms} play {} from {:.4}\n",
                play.part.header.position, play.relay
            ),
            event => format!("{time_ms} {event:?}\n"),
        });
        lines.collect()
    }

    pub fn has_state(&self, state: ViewerState) -> bool {
        self.find_event(&ViewerEvent::State(state)).is_some()
    }

    pub fn has_rejection(&self, expected: Rejection) -> bool {
        let mut events = self.events.iter();
        events.any(|(_, event)| matches!(event, ViewerEvent::Rejected { reason, .. } if *reason == expected))
    }

    /// Returns the highest true latency of the parts released in the last `duration_ms`.
    pub fn get_max_latency_ms(&self, duration_ms: u64) -> u64 {
        let plays = self.list_plays().into_iter();
        plays
            .filter(|(time_ms, _)| time_ms + duration_ms >= self.elapsed_ms)
            .map(|(time_ms, play)| BASE * 1000 + time_ms - play.part.header.capture_time_ms)
            .max()
            .unwrap_or(u64::MAX)
    }

    fn push_feeds(&mut self) {
        let time_ms = self.get_true_time_ms();
        let mut batches = Vec::new();
        for (connection, (index, subscriber)) in &mut self.connections {
            if let Some(count) = self.listed_counts.get_mut(connection) {
                batches.push((
                    *connection,
                    *index,
                    self.relays[*index].announce_segments(count),
                ));
            }
            if let Some(subscriber) = subscriber
                .as_mut()
                .filter(|_| !self.relays[*index].is_paused)
            {
                batches.push((
                    *connection,
                    *index,
                    self.relays[*index].poll_feed(time_ms, subscriber),
                ));
            }
        }
        for (connection, index, messages) in batches {
            self.send_replies(connection, index, messages);
        }
    }

    fn deliver_packet(&mut self, packet: Packet) {
        let (Packet::Handshake(connection)
        | Packet::ToRelay(connection, _)
        | Packet::ToViewer(connection, _)) = packet;
        let (now, time_ms) = (self.now(), self.get_true_time_ms());
        let Some((index, subscriber)) = self.connections.get_mut(&connection) else {
            return;
        };
        let (index, relay) = (*index, &self.relays[*index]);
        match packet {
            _ if relay.is_frozen => {}
            Packet::Handshake(_) | Packet::ToRelay(..) if relay.is_paused => {
                self.send_packet(index, 0, packet)
            }
            Packet::Handshake(_) if relay.is_busy => {
                self.viewer.handle_refusal_records(now, &relay.records);
                let reason = CloseReason::Busy {
                    retry_after: std::time::Duration::from_secs(2),
                };
                self.viewer
                    .handle_input(now, Input::Closed { connection, reason });
            }
            Packet::Handshake(_) => {
                let peer = Some(relay.advertisement.id());
                let welcome = create_welcome(&relay.advertisement, time_ms);
                self.viewer
                    .handle_input(now, Input::Connected { connection, peer });
                self.send_packet(index, 0, Packet::ToViewer(connection, welcome));
                if self.relays[index].has_lost_state {
                    let notice = gust_wire::SessionMessage::LostState(true).into();
                    self.send_packet(index, 0, Packet::ToViewer(connection, notice));
                }
            }
            Packet::ToRelay(_, message) => {
                if let Message::Archive(gust_wire::ArchiveMessage::List { .. }) = message {
                    self.listed_counts
                        .insert(connection, relay.archive.as_ref().map_or(0, Vec::len));
                }
                let replies = relay.handle_message(time_ms, subscriber, message);
                self.send_replies(connection, index, replies);
            }
            Packet::ToViewer(_, message) => {
                self.received_part_count +=
                    usize::from(matches!(message, Message::Live(LiveMessage::Part(_))));
                self.viewer
                    .handle_input(now, create_input(connection, message));
            }
        }
    }

    fn send_replies(&mut self, connection: ConnectionId, index: usize, messages: Vec<Message>) {
        for mut message in messages {
            if let Message::Live(LiveMessage::Part(part)) = &mut message {
                *part = part
                    .select_renditions(self.relays[index].selection.get())
                    .unwrap();
            }
            let filtered = match &mut self.relays[index].filter {
                Some(filter) => filter(message),
                None => vec![(0, message)],
            };
            for (mut delay_ms, message) in filtered {
                if let Some(rate) = self.downlink_bytes_per_ms
                    && let Message::Archive(gust_wire::ArchiveMessage::Data { part, .. }) = &message
                {
                    let free_at_ms = self.downlink_free_at_ms.entry(connection).or_default();
                    *free_at_ms =
                        self.elapsed_ms.max(*free_at_ms) + part.payload.len() as u64 / rate;
                    delay_ms += *free_at_ms - self.elapsed_ms;
                }
                self.send_packet(index, delay_ms, Packet::ToViewer(connection, message));
            }
        }
    }

    fn send_packet(&mut self, index: usize, delay_ms: u64, packet: Packet) {
        let arrival_ms = self.elapsed_ms + self.relays[index].latency_ms + delay_ms;
        self.in_flight.push_event(arrival_ms, packet);
    }

    fn drain_viewer(&mut self) {
        while let Some(command) = self.viewer.poll_command() {
            self.print_command(&command);
            self.execute_command(command);
        }
        while !(self.stops_at_raid
            && matches!(self.events.last(), Some((_, ViewerEvent::Raid { .. }))))
            && let Some(event) = self.viewer.poll_event()
        {
            self.check_order(&event);
            self.events.push((self.elapsed_ms, event));
        }
    }

    /// Prints `command`, which the test runner shows after a failure.
    fn print_command(&self, command: &Command) {
        let (connection, text) = match command {
            Command::Connect { contact, .. } => {
                return println!("{} dial {}", self.elapsed_ms, contact.address);
            }
            Command::Send {
                connection,
                message,
                ..
            } => (
                connection,
                match message {
                    Message::Live(LiveMessage::Subscribe(Subscription {
                        mode,
                        start,
                        is_insisting,
                        ..
                    })) => format!("{mode:?} {start:?}, insisting: {is_insisting}"),
                    Message::Live(LiveMessage::GetParts { first, last, .. }) => {
                        format!("GetParts {first} to {last}")
                    }
                    message => message.message_type().to_string(),
                },
            ),
            Command::Close { connection } => (connection, "close".into()),
            Command::Broadcast { .. } => return,
        };
        if let Some((index, _)) = self.connections.get(connection) {
            println!("{} relay {index}: {text}", self.elapsed_ms);
        }
    }

    /// Plays and gaps must cover consecutive positions. Only a revocation permits going back.
    fn check_order(&mut self, event: &ViewerEvent) {
        let (first, next) = match event {
            ViewerEvent::Play(play) => {
                (play.part.header.position, play.part.header.next_position())
            }
            ViewerEvent::Gap(Gap { first, last, .. }) => match last.part.checked_add(1) {
                Some(part) => (*first, Position::new(last.sequence, part)),
                None => (*first, Position::new(last.sequence + 1, 0)),
            },
            ViewerEvent::State(ViewerState::Starting) => return self.next_position = None,
            ViewerEvent::Revocation(_) => return self.may_go_back = true,
            _ => return,
        };
        let expected = self.next_position.replace(next).unwrap_or(first);
        let may_go_back = std::mem::take(&mut self.may_go_back);
        assert!(first < next, "{event:?} is empty");
        assert!(
            first == expected || may_go_back && first < expected,
            "expected {expected}, got {event:?}"
        );
    }
}

impl ScriptedRelays for Harness {
    fn iter_relays(&self) -> impl Iterator<Item = &Advertisement> {
        self.relays.iter().map(|relay| &relay.advertisement)
    }

    fn handle_dial(&mut self, connection: ConnectionId, index: usize) {
        self.dialled.push(index);
        self.connections.insert(connection, (index, None));
        let delay_ms = 3 * self.relays[index].latency_ms;
        self.send_packet(index, delay_ms, Packet::Handshake(connection));
    }

    fn handle_send(&mut self, connection: ConnectionId, message: Message) {
        let Some(&(index, _)) = self.connections.get(&connection) else {
            return;
        };
        let is_handshake =
            |packet: &Packet| matches!(packet, Packet::Handshake(id) if *id == connection);
        let connected_ms = self.in_flight.find_time(is_handshake).unwrap_or(0);
        let delay_ms = connected_ms.saturating_sub(self.elapsed_ms);
        self.message_count += 1;
        for message in unpack_batch(message) {
            self.sent.push((index, message.clone()));
            self.send_packet(index, delay_ms, Packet::ToRelay(connection, message));
        }
    }

    fn handle_close(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }
}

/// Splits a batch as a relay does.
fn unpack_batch(message: Message) -> Vec<Message> {
    match message {
        Message::Live(LiveMessage::ShowBatch { headers, .. }) => {
            let shows = headers.into_iter().map(LiveMessage::Show);
            shows.map(Message::from).collect()
        }
        message => vec![message],
    }
}
