//! Relays, a publisher and viewers in virtual time, with every message passed through a filter.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ControlRecord, Part, SessionKey};
use gust_publisher::{
    Chunk, Credentials, MemoryDisk, Publisher, PublisherConfig, PublisherEvent, StoredState,
};
use gust_swarm::archive::MemoryStore;
use gust_swarm::control::RecordSet;
use gust_swarm::{Relay, RelayEvent, RelaySettings};
use gust_viewer::{Playback, StartAt, Viewer, ViewerConfig, ViewerEvent};
use gust_wire::{
    CloseReason, Command, ConnectionId, FRAME_PREFIX_LENGTH, Input, Instant, Message, Node, Now,
    encode_frame,
};

use crate::{FIRST_SEQUENCE, FIXTURE, RELAY_COUNT};

const STEP_DURATION: Duration = Duration::from_millis(250);
const STEP_COUNT: usize = 32;
/// The first viewer watches live from the start. The second rewinds at this step.
const REWIND_STEP: usize = 20;
const END_OF_INPUT_STEP: usize = 26;
/// Node indices: the relays, the publisher, then two viewers.
const PUBLISHER_INDEX: usize = RELAY_COUNT;
const NODE_COUNT: usize = RELAY_COUNT + 3;
/// Round trips within one step. More than this is a message loop.
const MAX_ROUND_COUNT: usize = 5000;

/// The indices of a message's protocol and variant.
pub type MessageKind = [u8; 2];
type Endpoint = (usize, ConnectionId);

/// What a filter does on the connection of a message.
pub enum Delivery {
    Forward(Message),
    /// Delivers to the sender.
    Reflect(Message),
    Disconnect,
}

pub fn get_message_kind(message: &Message) -> MessageKind {
    *encode_frame(message)[FRAME_PREFIX_LENGTH..]
        .first_chunk()
        .unwrap()
}

/// Runs one deterministic broadcast, and returns how many parts each viewer played. `filter` also
/// gets the publisher's key. With `is_signer_honest`, viewers must play published parts in order.
pub fn run_broadcast(
    is_signer_honest: bool,
    filter: impl FnMut(Message, Option<&SessionKey>) -> Vec<Delivery>,
) -> [usize; 2] {
    let mut network = VirtualNetwork::new(filter);
    for step in 0..STEP_COUNT {
        network.run_step(step);
    }
    for played_parts in network.played_parts.iter().filter(|_| is_signer_honest) {
        let mut published_parts = network.published_parts.iter();
        for part in played_parts {
            assert!(
                published_parts.any(|published| published == part),
                "unexpected part {}",
                part.header.position
            );
        }
    }
    assert!(
        !(is_signer_honest && network.has_conflict),
        "an honest channel was marked"
    );
    network.played_parts.map(|parts| parts.len())
}

struct VirtualNetwork<Filter> {
    now: Now,
    filter: Filter,
    relays: Vec<(Relay, MemoryStore)>,
    publisher: Publisher,
    publisher_disk: MemoryDisk,
    viewers: [Viewer; 2],
    links: BTreeMap<Endpoint, Endpoint>,
    next_connection: u64,
    published_parts: Vec<Part>,
    played_parts: [Vec<Part>; 2],
    has_conflict: bool,
}

impl<Filter: FnMut(Message, Option<&SessionKey>) -> Vec<Delivery>> VirtualNetwork<Filter> {
    fn new(filter: Filter) -> Self {
        let now = Now {
            instant: Instant::from_micros(1_000_000),
            unix_ms: FIRST_SEQUENCE * 1000,
        };
        let config = PublisherConfig::new(
            FIXTURE.network.clone(),
            Credentials::Identity(FIXTURE.identity.clone()),
        );
        let create_viewer = |playback| {
            Viewer::new(
                ViewerConfig {
                    playback,
                    ..ViewerConfig::new(&FIXTURE.network)
                },
                [playback as u8; 32],
            )
        };
        Self {
            now,
            filter,
            relays: create_relays(now),
            publisher: Publisher::new(now, config, StoredState::default(), [0; 32]),
            publisher_disk: MemoryDisk::default(),
            viewers: [Playback::Paced, Playback::Lossless].map(create_viewer),
            links: BTreeMap::new(),
            next_connection: 1,
            published_parts: Vec::new(),
            played_parts: Default::default(),
            has_conflict: false,
        }
    }

    fn run_step(&mut self, step: usize) {
        self.now = self.now + STEP_DURATION;
        let now = self.now;
        match step {
            0 => self.viewers[0].watch(now, FIXTURE.channel, StartAt::Live),
            REWIND_STEP => {
                self.viewers[1].watch(now, FIXTURE.channel, StartAt::Sequence(FIRST_SEQUENCE))
            }
            END_OF_INPUT_STEP => self.publisher.finish(now),
            // A publisher that has ended refuses the chunk.
            _ if step % 2 == 1 => {
                _ = self
                    .publisher
                    .push_chunk(now, Chunk::from_bytes(step.to_string(), now.instant))
            }
            _ => {}
        }
        for index in 0..NODE_COUNT {
            self.get_node(index).handle_timeout(now);
        }
        assert!(
            (0..MAX_ROUND_COUNT).any(|_| self.drain_commands() == 0),
            "nodes exchange messages without end"
        );
    }

    /// Returns the number of commands executed.
    fn drain_commands(&mut self) -> usize {
        self.drain_relay_outputs();
        self.drain_client_outputs();
        let mut command_count = 0;
        for index in 0..NODE_COUNT {
            while let Some(command) = self.get_node(index).poll_command() {
                self.execute_command(index, command);
                command_count += 1;
            }
        }
        command_count
    }

    fn drain_relay_outputs(&mut self) {
        for (relay, store) in &mut self.relays {
            while let Some(request) = relay.poll_disk_request() {
                for response in store.submit(request).into_iter().chain(store.sync()) {
                    relay.handle_disk_response(self.now, response);
                }
            }
            if relay.poll_broadcast_write().is_some() {
                relay.handle_broadcast_write(self.now, true);
            }
            while let Some(event) = relay.poll_event() {
                match event {
                    RelayEvent::Persist { batch, .. } => {
                        relay.handle_persisted(self.now, batch, true)
                    }
                    RelayEvent::RecordAccepted(ControlRecord::Conflict(_)) => {
                        self.has_conflict = true
                    }
                    _ => {}
                }
            }
        }
    }

    fn drain_client_outputs(&mut self) {
        while let Some(request) = self.publisher.poll_disk_request() {
            if let Some(response) = self.publisher_disk.execute_request(request) {
                self.publisher.handle_disk_response(self.now, response);
            }
        }
        while let Some(event) = self.publisher.poll_event() {
            if let PublisherEvent::Published(part) = event {
                self.published_parts.push(part);
            }
        }
        for (viewer, played_parts) in self.viewers.iter_mut().zip(&mut self.played_parts) {
            while let Some(event) = viewer.poll_event() {
                match event {
                    ViewerEvent::Play(play) => played_parts.push(play.part.to_part()),
                    ViewerEvent::Conflict(_) => self.has_conflict = true,
                    _ => {}
                }
            }
        }
    }

    fn execute_command(&mut self, index: usize, command: Command) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => self.open_link((index, connection), &contact.address),
            Command::Send {
                connection,
                message,
                ..
            } => self.route_message((index, connection), message),
            Command::Broadcast {
                connections,
                message,
                ..
            } => {
                for &connection in connections.iter() {
                    self.route_message((index, connection), message.clone());
                }
            }
            Command::Close { connection } => self.close_link((index, connection)),
        }
    }

    fn open_link(&mut self, dialer: Endpoint, address: &str) {
        let Some(index) = FIXTURE
            .relays
            .iter()
            .position(|(_, relay)| &*relay.address == address)
        else {
            return self.report_closure(dialer, CloseReason::ConnectFailed);
        };
        let connection = ConnectionId(self.next_connection);
        self.next_connection += 2;
        self.links
            .extend([(dialer, (index, connection)), ((index, connection), dialer)]);
        let get_relay_id = |index: usize| FIXTURE.relays.get(index).map(|(_, relay)| relay.id());
        self.deliver_input(
            index,
            Input::Accepted {
                connection,
                peer: get_relay_id(dialer.0),
            },
        );
        self.deliver_input(
            dialer.0,
            Input::Connected {
                connection: dialer.1,
                peer: get_relay_id(index),
            },
        );
    }

    fn route_message(&mut self, sender: Endpoint, message: Message) {
        let Some(&receiver) = self.links.get(&sender) else {
            return;
        };
        for delivery in (self.filter)(message, self.publisher.session_key()) {
            let ((index, connection), message) = match delivery {
                Delivery::Forward(message) => (receiver, message),
                Delivery::Reflect(message) => (sender, message),
                Delivery::Disconnect => {
                    self.close_link(sender);
                    return self.report_closure(sender, CloseReason::Disconnected);
                }
            };
            self.deliver_input(
                index,
                Input::Message {
                    connection,
                    message,
                },
            );
        }
    }

    fn close_link(&mut self, endpoint: Endpoint) {
        if let Some(peer) = self.links.remove(&endpoint) {
            self.links.remove(&peer);
            self.report_closure(peer, CloseReason::Disconnected);
        }
    }

    fn report_closure(&mut self, (index, connection): Endpoint, reason: CloseReason) {
        self.deliver_input(index, Input::Closed { connection, reason });
    }

    fn deliver_input(&mut self, index: usize, input: Input) {
        let now = self.now;
        self.get_node(index).handle_input(now, input);
    }

    fn get_node(&mut self, index: usize) -> &mut dyn Node {
        match index {
            ..PUBLISHER_INDEX => &mut self.relays[index].0,
            PUBLISHER_INDEX => &mut self.publisher,
            _ => &mut self.viewers[index - PUBLISHER_INDEX - 1],
        }
    }
}

fn create_relays(now: Now) -> Vec<(Relay, MemoryStore)> {
    let mut records = RecordSet::default();
    for (_, advertisement) in &FIXTURE.relays {
        records.insert_verified(ControlRecord::Advertisement(advertisement.clone()));
    }
    let create_relay = |((key, advertisement), seed)| {
        let settings = RelaySettings::new(key, advertisement, FIXTURE.network.clone(), seed);
        let store = MemoryStore::new(u64::MAX);
        (
            Relay::new(settings, records.clone(), store.recover_index(), now),
            store,
        )
    };
    FIXTURE
        .relays
        .iter()
        .cloned()
        .zip(0..)
        .map(create_relay)
        .collect()
}
