//! Relays in virtual time, with one channel and scripted clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::ControlRecord;
use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_log::{
    BroadcastId, ChannelId, LogWriter, Part, PartDraft, PartFlags, Payload, Position, RelayId,
    SecretKey, SessionKey,
};
use gust_swarm::archive::{MemoryStore, Recovered};
use gust_swarm::control::RecordSet;
use gust_swarm::{Relay, RelaySettings};
use gust_testnet::{Dial, Endpoint, NetworkModel, Packet, VirtualNetwork};
use gust_wire::{
    Admission, CheckpointMessage, CloseReason, ConnectionId, Contact, IngestMessage, Input,
    Instant, LiveMessage, Message, Network, Node, Now, ReferralReason, Start, Subscription,
    SubscriptionMode,
};

pub const FIRST_SEQUENCE: u64 = 1_800_000_000;
pub const PART_DURATION: Duration = Duration::from_millis(200);
pub const PART_LENGTH: usize = 50_000;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);

/// Decides the extra delay of a relay's outgoing live message, or drops it with `None`.
pub type Filter = fn(&mut LiveMessage) -> Option<Duration>;

/// Decides whether two ranks can exchange packets.
pub type Reachability = fn(usize, usize) -> bool;

/// The relay's end of a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client(pub Endpoint);

/// The host of every scripted client.
const CLIENTS: usize = usize::MAX;

/// Relays are indexed by their rank for the channel.
pub struct TestNetwork {
    pub now: Now,
    pub identity: SecretKey,
    pub channel: ChannelId,
    pub relays: Vec<Relay>,
    pub filters: BTreeMap<usize, Filter>,
    pub is_reachable: Reachability,
    /// Relays that process nothing.
    pub paused: BTreeSet<usize>,
    /// Ranks that acknowledge every offered header and drop it.
    pub dropping_witnesses: BTreeSet<usize>,
    stores: Vec<MemoryStore>,
    /// The parts that each publisher link supplies on request.
    announced: BTreeMap<(Client, Position), Part>,
    network: VirtualNetwork,
    inboxes: BTreeMap<Client, Vec<Message>>,
}

/// Signs parts, pushes them on its first link and announces them on the others.
pub struct Encoder {
    pub key: SessionKey,
    pub writer: LogWriter,
    pub links: Vec<Client>,
    pub parts: Vec<Part>,
    pub payload: Payload,
}

impl TestNetwork {
    pub fn new(relay_count: u64) -> Self {
        Self::with_settings(relay_count, |_| {})
    }

    pub fn with_settings(relay_count: u64, configure: impl Fn(&mut RelaySettings)) -> Self {
        let (authority, identity) = (derive_key("authority", 0), derive_key("identity", 0));
        let channel = identity.public_key().into();
        let members: Vec<_> = (0..relay_count)
            .map(|index| create_relay(&authority, index, &format!("d{}", index % 7), 1000))
            .collect();
        let records: RecordSet = members
            .iter()
            .map(|(_, relay)| ControlRecord::Advertisement(relay.clone()))
            .collect();
        let network = Network {
            authorities: [authority.public_key()].into(),
            admission: Admission::Open,
            bootstrap: Vec::new(),
            ..Network::default()
        };
        let now = Now {
            instant: Instant::from_micros(1_000_000),
            unix_ms: (FIRST_SEQUENCE - 3) * 1000,
        };
        let ranked = records.roster().rank_order(channel, members.len());
        let relays = ranked.into_iter().zip(0..).map(|(relay, seed)| {
            let (key, _) = members.iter().find(|(_, member)| *member == relay).unwrap();
            let mut settings = RelaySettings::new(key.clone(), relay, network.clone(), seed);
            configure(&mut settings);
            Relay::new(settings, records.clone(), Recovered::default(), now)
        });
        let mut network = Self {
            now,
            identity,
            channel,
            relays: relays.collect(),
            filters: BTreeMap::new(),
            is_reachable: |_, _| true,
            dropping_witnesses: BTreeSet::new(),
            paused: BTreeSet::new(),
            stores: members.iter().map(|_| MemoryStore::new(1 << 40)).collect(),
            announced: BTreeMap::new(),
            network: VirtualNetwork::default(),
            inboxes: BTreeMap::new(),
        };
        network.run_for(Duration::from_secs(3));
        assert!(
            network
                .relays
                .iter()
                .all(|relay| relay.is_ready(network.now))
        );
        network
    }

    pub fn connect_client(&mut self, rank: usize) -> Client {
        let dialler = (CLIENTS, self.allocate_connection());
        let client = Client(self.open_connection(dialler, rank));
        self.inboxes.insert(client, Vec::new());
        client
    }

    pub fn close_client(&mut self, client: Client) {
        if let Some(end) = self.network.find_peer(client.0) {
            self.close_connection(end);
        }
    }

    pub fn send_message(&mut self, client: Client, message: impl Into<Message>) {
        if let Some(end) = self.network.find_peer(client.0) {
            self.transmit_message(end, message.into());
        }
    }

    pub fn subscribe_client(
        &mut self,
        rank: usize,
        mode: SubscriptionMode,
        start: Start,
        is_insisting: bool,
    ) -> Client {
        let client = self.connect_client(rank);
        let subscription = Subscription {
            channel: self.channel,
            mode,
            start,
            is_insisting,
            is_browser: false,
        };
        self.send_message(client, LiveMessage::Subscribe(subscription));
        client
    }

    /// Adds a viewer that is pinned to the relay at `rank`.
    pub fn add_viewer(&mut self, rank: usize) -> Client {
        self.subscribe_client(rank, SubscriptionMode::Push, Start::Keyframe, true)
    }

    /// Connects to the relay at `rank`, proves `key` and sends `Publish`.
    pub fn connect_publisher(&mut self, rank: usize, key: &SessionKey) -> Client {
        let link = self.connect_client(rank);
        let proof = key.sign_publisher_proof(self.relays[rank].advertisement().id());
        self.send_message(link, IngestMessage::Authenticate(proof));
        self.send_message(link, IngestMessage::Publish(key.delegation.channel));
        link
    }

    /// Creates an encoder whose broadcast starts now. Encoders with different `variant`s conflict.
    pub fn add_encoder(&mut self, ranks: impl IntoIterator<Item = usize>, variant: u8) -> Encoder {
        let key = self.create_key(1);
        let links = Vec::from_iter(
            ranks
                .into_iter()
                .map(|rank| self.connect_publisher(rank, &key)),
        );
        Encoder {
            key,
            writer: create_writer(self.now.unix_ms / 1000),
            links,
            parts: Vec::new(),
            payload: Payload::new(vec![variant; PART_LENGTH]),
        }
    }

    pub fn create_key(&self, serial: u64) -> SessionKey {
        create_session_key(
            &self.identity,
            serial,
            FIRST_SEQUENCE..=FIRST_SEQUENCE + 600,
        )
    }

    /// Signs and sends one part, without advancing the time.
    pub fn publish_part(&mut self, encoder: &mut Encoder) {
        let part = encoder.sign_part(self.now);
        for (index, &link) in encoder.links.iter().enumerate() {
            self.announced
                .insert((link, part.header.position), part.clone());
            self.send_message(
                link,
                if index == 0 {
                    LiveMessage::Part(part.clone())
                } else {
                    LiveMessage::Header(part.header.clone())
                },
            );
        }
    }

    pub fn stream_for(&mut self, encoder: &mut Encoder, seconds: u64) {
        for _ in 0..seconds * 5 {
            self.publish_part(encoder);
            self.run_for(PART_DURATION);
        }
    }

    pub fn is_connected(&self, client: Client) -> bool {
        self.inboxes.contains_key(&client)
    }

    pub fn get_messages(&self, client: Client) -> &[Message] {
        &self.inboxes[&client]
    }

    pub fn get_live_messages(&self, client: Client) -> impl Iterator<Item = &LiveMessage> {
        self.get_messages(client)
            .iter()
            .filter_map(|message| match message {
                Message::Live(message) => Some(message),
                _ => None,
            })
    }

    /// Returns the parts that `client` has received, sorted by position, duplicates included.
    pub fn get_parts(&self, client: Client) -> Vec<Part> {
        let mut parts: Vec<_> = self
            .get_live_messages(client)
            .filter_map(|message| match message {
                LiveMessage::Part(part) => Some(part.clone()),
                _ => None,
            })
            .collect();
        parts.sort_by_key(|part| part.header.position);
        parts
    }

    #[track_caller]
    pub fn assert_received(&self, client: Client, expected: &[Part]) {
        let received = self.get_parts(client);
        let missing: Vec<_> = expected
            .iter()
            .filter(|part| !received.contains(part))
            .map(|part| part.header.position.to_string())
            .collect();
        assert!(
            received == expected,
            "{client:?} received {} parts of {}; missing: {missing:?}",
            received.len(),
            expected.len()
        );
    }

    /// Returns the reason and the ranks of the first referral that `client` has received.
    pub fn get_referral(&self, client: Client) -> Option<(ReferralReason, Vec<usize>)> {
        self.get_live_messages(client)
            .find_map(|message| match message {
                LiveMessage::Referral { reason, relays, .. } => Some((
                    *reason,
                    relays
                        .iter()
                        .map(|relay| self.find_rank(&relay.address))
                        .collect(),
                )),
                _ => None,
            })
    }

    pub fn count_carriers(&self) -> usize {
        self.relays
            .iter()
            .map(|relay| relay.stats().channel_count)
            .sum()
    }

    pub fn count_compromised(&self) -> usize {
        self.relays
            .iter()
            .filter(|relay| relay.records().is_compromised(self.channel))
            .count()
    }

    /// Restores reachability. Connections that had data in flight across the cut are reset.
    pub fn heal_partition(&mut self) {
        let is_reachable = std::mem::replace(&mut self.is_reachable, |_, _| true);
        for (
            _,
            Packet {
                sender,
                target,
                input,
            },
        ) in self.network.iter_packets_mut()
        {
            if sender.0 != CLIENTS && !is_reachable(sender.0, *target) {
                *input = Input::Closed {
                    connection: input.connection(),
                    reason: CloseReason::Disconnected,
                };
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now.instant + duration;
        loop {
            let running = (0..self.relays.len()).filter(|rank| !self.paused.contains(rank));
            let (timeout, rank) = running
                .filter_map(|rank| Some((self.relays[rank].poll_timeout()?, rank)))
                .min()
                .unwrap();
            let is_blocked = |&Packet { sender, target, .. }: &Packet| {
                self.paused.contains(&target)
                    || sender.0 != CLIENTS && !(self.is_reachable)(sender.0, target)
            };
            let arrival = self.network.pop_packet(timeout.min(end), is_blocked);
            let time = arrival.as_ref().map_or(timeout, |(time, _)| *time);
            self.now = self.now + (time.min(end) - self.now.instant);
            if time > end {
                return;
            }
            if let Some((
                _,
                Packet {
                    target: rank,
                    input,
                    ..
                },
            )) = arrival
            {
                self.relays[rank].handle_input(self.now, input);
                self.run_commands(rank);
            } else {
                self.relays[rank].handle_timeout(self.now);
                assert!(self.relays[rank].poll_timeout() > Some(self.now.instant));
                self.run_commands(rank);
            }
        }
    }

    fn run_commands(&mut self, rank: usize) {
        while let Some(request) = self.relays[rank].poll_disk_request() {
            for response in self.stores[rank]
                .submit(request)
                .into_iter()
                .chain(self.stores[rank].sync())
            {
                self.relays[rank].handle_disk_response(self.now, response);
            }
        }
        while self.relays[rank].poll_event().is_some() {}
        while let Some(command) = self.relays[rank].poll_command() {
            self.execute_command(rank, command);
        }
    }

    /// Gives a client its input at once. A publisher answers requests for what it has announced.
    fn deliver_to_client(&mut self, client: Client, input: &Input) {
        match input {
            Input::Message { message, .. } => {
                if let Message::Live(LiveMessage::GetParts { first, last, .. }) = *message {
                    let announced = self.announced.range((client, first)..=(client, last));
                    for part in Vec::from_iter(announced.map(|(_, part)| part.clone())) {
                        self.send_message(client, LiveMessage::Part(part));
                    }
                }
                self.inboxes
                    .entry(client)
                    .or_default()
                    .push(message.clone());
            }
            Input::Closed { .. } => drop(self.inboxes.remove(&client)),
            _ => {}
        }
    }

    pub fn allocate_connection(&mut self) -> ConnectionId {
        self.network.allocate_connection()
    }

    fn find_rank(&self, address: &str) -> usize {
        self.relays
            .iter()
            .position(|relay| *relay.advertisement().address == *address)
            .unwrap()
    }
}

impl NetworkModel for TestNetwork {
    fn get_network(&mut self) -> &mut VirtualNetwork {
        &mut self.network
    }

    fn get_relay_id(&self, host: usize) -> Option<RelayId> {
        Some(self.relays.get(host)?.advertisement().id())
    }

    fn answer_dial(&mut self, _host: usize, contact: &Contact) -> Dial {
        Dial::Accepted(self.find_rank(&contact.address))
    }

    fn route_packet(&mut self, packet: &mut Packet) -> Option<Instant> {
        if self.dropping_witnesses.contains(&packet.target)
            && let Input::Message {
                message: Message::Checkpoint(CheckpointMessage::Offer(entries)),
                ..
            } = &mut packet.input
        {
            entries.clear();
        }
        let extra_delay = match (self.filters.get(&packet.sender.0), &mut packet.input) {
            (
                Some(filter),
                Input::Message {
                    message: Message::Live(message),
                    ..
                },
            ) => filter(message)?,
            _ => Duration::ZERO,
        };
        if packet.target == CLIENTS {
            self.deliver_to_client(Client(packet.sender), &packet.input);
            return None;
        }
        Some(self.now.instant + ONE_WAY_DELAY + extra_delay)
    }
}

impl Encoder {
    /// Signs the next part. Every second segment starts with a keyframe.
    pub fn sign_part(&mut self, now: Now) -> Part {
        let Position { sequence, part } = self.writer.next_position();
        let is_keyframe =
            part == 0 && (sequence - self.writer.broadcast().first_sequence).is_multiple_of(2);
        let flags = PartFlags {
            is_keyframe,
            is_last: part == 4,
            ..PartFlags::default()
        };
        let draft = PartDraft {
            payload: self.payload.clone(),
            init: None,
            flags,
            capture_time_ms: now.unix_ms,
        };
        let part = self.writer.append_part(&self.key, draft).unwrap();
        self.parts.push(part.clone());
        part
    }
}

pub fn create_writer(first_sequence: u64) -> LogWriter {
    LogWriter::new(
        BroadcastId {
            first_sequence,
            nonce: 0,
        },
        None,
    )
}
