//! Virtual time and connections between one client and the scripted relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::*;
use gust_testnet::{EventQueue, ScriptedRelays, create_input, create_welcome};
use gust_wire::*;

use crate::relay::{Behaviour, ScriptedRelay};

pub const ONE_WAY_DELAY: Duration = Duration::from_millis(20);

pub fn get_identity() -> SecretKey {
    derive_key("identity", 0)
}

pub fn get_channel() -> ChannelId {
    get_identity().public_key().into()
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

pub enum Event {
    ToClient(Input),
    ToRelay(ConnectionId, Message),
    /// A relay receives a part from another relay.
    Swap(usize, Part),
    /// A relay's failover timer for an announced part expires.
    Overdue(ConnectionId, Position),
}

pub struct TestNetwork {
    /// True time.
    pub now: Now,
    /// In the channel's storage order.
    pub relays: Vec<ScriptedRelay>,
    pub control: ChannelControl,
    pub connections: BTreeMap<ConnectionId, usize>,
    pub uplink_bytes_per_second: u64,
    pub bootstrap_count: usize,
    /// Every dial fails at once, as it does when no relay is running.
    pub is_refusing: bool,
    /// Every message that the client has sent.
    pub sent_messages: Vec<Message>,
    /// Segments whose connection the client closed before they arrived.
    pub aborted_upload_count: usize,
    /// When the client dialled which relay.
    pub dials: Vec<(Instant, usize)>,
    pub received_count: usize,
    /// Until then all relays are paused: what is sent to them waits, as it does in a socket.
    pub paused_until: Instant,
    uplink_free_at: Instant,
    events: EventQueue<Instant, Event>,
}

impl TestNetwork {
    pub fn new(relay_count: u64, domain_count: u64) -> Self {
        let create_advertisement = |index| {
            let (key, advertisement) = create_relay(
                &derive_key("authority", 0),
                index,
                &format!("d{}", index % domain_count),
                100,
            );
            Signed::sign_with_fields(advertisement.content().clone(), describe_build(), &key)
        };
        let roster: Vec<_> = (0..relay_count).map(create_advertisement).collect();
        let keys: Vec<_> = roster
            .iter()
            .map(|relay| RankKey::from(relay.certificate.content()))
            .collect();
        let order = compute_storage_order(get_channel(), &keys, roster.len());
        Self {
            now: Now {
                instant: Instant::from_micros(86_400_000_000),
                unix_ms: 1_800_000_000_300,
            },
            relays: order
                .iter()
                .map(|&index| ScriptedRelay::new(roster[index].clone()))
                .collect(),
            control: ChannelControl::new(get_channel()),
            connections: BTreeMap::new(),
            uplink_bytes_per_second: 100_000_000,
            bootstrap_count: 5,
            is_refusing: false,
            sent_messages: Vec::new(),
            aborted_upload_count: 0,
            dials: Vec::new(),
            received_count: 0,
            paused_until: Instant::default(),
            uplink_free_at: Instant::default(),
            events: EventQueue::default(),
        }
    }

    /// Returns 30 bootstrap relays, of which only three in distinct domains answer. They rank as
    /// late as possible.
    pub fn with_three_survivors() -> Self {
        Self::with_three_survivors_among(30)
    }

    /// The same, with survivors among the first `rank_count` ranks.
    pub fn with_three_survivors_among(rank_count: usize) -> Self {
        let mut network = Self::new(30, 3);
        network.bootstrap_count = 30;
        network.set_behaviour(rank_count..30, Behaviour::Silent);
        let mut domains = BTreeSet::new();
        for relay in network.relays[..rank_count].iter_mut().rev() {
            if !domains.insert(relay.advertisement.domain().clone()) {
                relay.behaviour = Behaviour::Silent;
            }
        }
        network
    }

    /// The bootstrap relays are the last of the storage order.
    pub fn to_description(&self) -> Network {
        Network {
            authorities: [derive_key("authority", 0).public_key()].into(),
            admission: Admission::Open,
            bootstrap: self
                .relays
                .iter()
                .rev()
                .take(self.bootstrap_count)
                .map(|relay| Contact::from_relay(&relay.advertisement))
                .collect(),
            ..Network::default()
        }
    }

    pub fn set_behaviour(
        &mut self,
        indices: impl IntoIterator<Item = usize>,
        behaviour: Behaviour,
    ) {
        indices
            .into_iter()
            .for_each(|index| self.relays[index].behaviour = behaviour);
    }

    pub fn count_sent_bytes(&self) -> usize {
        self.sent_messages.iter().map(measure_frame).sum()
    }

    pub fn count_copies(&self, position: Position) -> usize {
        self.relays
            .iter()
            .filter(|relay| relay.parts.contains_key(&position))
            .count()
    }

    pub fn flood_record(&mut self, record: ControlRecord) {
        self.control.apply_record(&record).unwrap();
        self.send_from_homes(ControlMessage::Records(vec![record]));
    }

    pub fn send_from_homes(&mut self, message: impl Into<Message> + Clone) {
        (0..self.relays.len()).for_each(|index| self.send_to_publisher(index, message.clone()));
    }

    pub fn send_to_publisher(&mut self, index: usize, message: impl Into<Message>) {
        if let Some(connection) = self.relays[index].publisher {
            self.send_reply(connection, message);
        }
    }

    pub fn send_reply(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        let index = self.connections.get(&connection);
        let delay = index.map_or(ONE_WAY_DELAY, |&index| self.relays[index].delay);
        // No reply overtakes the handshake.
        let handshake = self.events.find_time(|event| {
            matches!(event, Event::ToClient(input @ Input::Connected { .. }) if input.connection() == connection)
        });
        let delay = handshake.map_or(delay, |time| delay.max(time - self.now.instant));
        self.schedule_event(delay, Event::ToClient(create_input(connection, message)));
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        let time = self.now.instant.max(self.paused_until) + delay;
        self.events.push_event(time, event);
    }

    /// Drops the client's connections and the messages on them.
    pub fn disconnect_client(&mut self) {
        self.connections.clear();
        self.events
            .retain_events(|event| matches!(event, Event::Swap(..)));
        self.relays
            .iter_mut()
            .for_each(|relay| relay.publisher = None);
    }

    /// Executes the commands of `node`, and advances to its next input or to `deadline`.
    pub fn poll_input(&mut self, node: &mut impl Node, deadline: Instant) -> Option<Input> {
        while let Some(command) = node.poll_command() {
            self.execute_command(command);
        }
        while let Some((instant, event)) = self.events.pop_event(deadline) {
            self.advance_to(instant);
            match event {
                Event::ToClient(input) if self.connections.contains_key(&input.connection()) => {
                    self.received_count += 1;
                    return Some(input);
                }
                Event::ToClient(_) => {}
                Event::ToRelay(connection, message) => self.handle_message(connection, message),
                Event::Swap(index, part) => self.receive_live_part(index, part, true),
                Event::Overdue(connection, position) => {
                    self.request_overdue_part(connection, position)
                }
            }
        }
        self.advance_to(deadline);
        None
    }

    pub fn advance_to(&mut self, instant: Instant) {
        let instant = instant.max(self.now.instant);
        self.now.unix_ms += instant.as_micros() / 1000 - self.now.instant.as_micros() / 1000;
        self.now.instant = instant;
    }
}

impl ScriptedRelays for TestNetwork {
    fn iter_relays(&self) -> impl Iterator<Item = &Advertisement> {
        self.relays.iter().map(|relay| &relay.advertisement)
    }

    fn handle_send(&mut self, connection: ConnectionId, message: Message) {
        let transfer_micros =
            measure_frame(&message) as u64 * 1_000_000 / self.uplink_bytes_per_second;
        self.uplink_free_at =
            self.uplink_free_at.max(self.now.instant) + Duration::from_micros(transfer_micros);
        self.sent_messages.push(message.clone());
        let sent_at = self.now.instant.max(self.paused_until);
        let mut arrives_at = self.uplink_free_at.max(sent_at);
        if let Some(&index) = self.connections.get(&connection) {
            let relay = &mut self.relays[index];
            if matches!(message, Message::Live(LiveMessage::Part(_))) {
                let count = std::mem::take(&mut relay.slow_start_round_trip_count);
                arrives_at += 2 * count * relay.delay;
            }
            arrives_at = relay.receives_at.max(arrives_at + relay.delay);
            relay.receives_at = arrives_at;
        }
        self.schedule_event(arrives_at - sent_at, Event::ToRelay(connection, message));
    }

    fn handle_close(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    fn handle_dial(&mut self, connection: ConnectionId, index: usize) {
        self.connections.insert(connection, index);
        self.dials.push((self.now.instant, index));
        if self.is_refusing {
            let reason = CloseReason::Disconnected;
            let event = Event::ToClient(Input::Closed { connection, reason });
            return self.schedule_event(ONE_WAY_DELAY, event);
        }
        let relay = &self.relays[index];
        if relay.behaviour != Behaviour::Silent {
            let unix_ms = self
                .now
                .unix_ms
                .saturating_add_signed(relay.clock_offset_ms);
            let welcome = create_input(connection, create_welcome(&relay.advertisement, unix_ms));
            // The handshake crosses any further distance four times.
            let delay = ONE_WAY_DELAY + 4 * (relay.delay - ONE_WAY_DELAY);
            let peer = Some(relay.advertisement.id());
            for input in [Input::Connected { connection, peer }, welcome] {
                self.schedule_event(delay, Event::ToClient(input));
            }
        }
    }
}
