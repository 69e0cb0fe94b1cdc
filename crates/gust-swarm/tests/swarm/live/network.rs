//! Relays in virtual time, with one channel and scripted clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::ControlRecord;
use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_log::{
    BroadcastId, ChannelId, LogWriter, Part, PartDraft, PartFlags, Payload, Position, SecretKey,
    SessionKey,
};
use gust_swarm::archive::{MemoryStore, Recovered};
use gust_swarm::control::RecordSet;
use gust_swarm::{Relay, RelaySettings};
use gust_wire::{
    Admission, CloseReason, Command, ConnectionId, IngestMessage, Input, Instant, LiveMessage,
    Message, Network, Node, Now, ReferralReason, Start, Subscription, SubscriptionMode,
};

pub const FIRST_SEQUENCE: u64 = 1_800_000_000;
pub const PART_DURATION: Duration = Duration::from_millis(200);
pub const PART_LENGTH: usize = 50_000;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);

/// Decides the extra delay of a relay's outgoing live message, or drops it with `None`.
pub type Filter = fn(&mut LiveMessage) -> Option<Duration>;

/// Decides whether two ranks can exchange packets.
pub type Reachability = fn(usize, usize) -> bool;

/// A client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client(End);

/// One end of a connection: the relay's rank and its name for the connection.
type End = (usize, ConnectionId);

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
    stores: Vec<MemoryStore>,
    /// The parts that each publisher link supplies on request.
    announced: BTreeMap<(Client, Position), Part>,
    peers: BTreeMap<End, End>,
    inboxes: BTreeMap<Client, Vec<Message>>,
    inputs: BTreeMap<(Instant, u64), (usize, usize, Input)>,
    next_id: u64,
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
            paused: BTreeSet::new(),
            stores: members.iter().map(|_| MemoryStore::new(1 << 40)).collect(),
            announced: BTreeMap::new(),
            peers: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            inputs: BTreeMap::new(),
            next_id: 0,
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
        let connection = self.allocate_connection();
        self.schedule_input(
            rank,
            rank,
            Duration::ZERO,
            Input::Accepted {
                connection,
                peer: None,
            },
        );
        self.inboxes.insert(Client((rank, connection)), Vec::new());
        Client((rank, connection))
    }

    pub fn close_client(&mut self, Client((rank, connection)): Client) {
        self.schedule_input(
            rank,
            rank,
            Duration::ZERO,
            Input::Closed {
                connection,
                reason: CloseReason::Disconnected,
            },
        );
    }

    pub fn send_message(
        &mut self,
        Client((rank, connection)): Client,
        message: impl Into<Message>,
    ) {
        self.schedule_input(
            rank,
            rank,
            Duration::ZERO,
            Input::Message {
                connection,
                message: message.into(),
            },
        );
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

    /// Creates an encoder whose broadcast starts now. Encoders with different `variant`s conflict.
    pub fn add_encoder(&mut self, ranks: impl IntoIterator<Item = usize>, variant: u8) -> Encoder {
        let links: Vec<_> = ranks
            .into_iter()
            .map(|rank| self.connect_client(rank))
            .collect();
        for &link in &links {
            self.send_message(link, IngestMessage::Publish(self.channel));
        }
        Encoder {
            key: self.create_key(1),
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
        for (from, to, input) in self.inputs.values_mut() {
            if from != to && !is_reachable(*from, *to) {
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
            // Blocked input stays queued, as it does in TCP.
            let is_deliverable = |from: usize, to: usize| {
                !self.paused.contains(&to) && (from == to || (self.is_reachable)(from, to))
            };
            let key = self
                .inputs
                .iter()
                .find(|(_, (from, to, _))| is_deliverable(*from, *to))
                .map(|(&key, _)| key);
            let key = key.filter(|&(time, _)| time <= timeout);
            let time = key.map_or(timeout, |(time, _)| time);
            self.now = self.now + (time.min(end) - self.now.instant);
            if time > end {
                return;
            }
            if let Some((_, rank, input)) = key.and_then(|key| self.inputs.remove(&key)) {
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
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => self.connect_relays((rank, connection), self.find_rank(&contact.address)),
                Command::Send {
                    connection,
                    message,
                    ..
                } => self.transmit_message((rank, connection), message),
                Command::Broadcast {
                    connections,
                    message,
                    ..
                } => {
                    for &connection in connections.iter() {
                        self.transmit_message((rank, connection), message.clone());
                    }
                }
                Command::Close { connection } => {
                    self.inboxes.remove(&Client((rank, connection)));
                    if let Some((peer, connection)) = self.peers.remove(&(rank, connection)) {
                        self.schedule_input(
                            rank,
                            peer,
                            Duration::ZERO,
                            Input::Closed {
                                connection,
                                reason: CloseReason::Disconnected,
                            },
                        );
                    }
                }
            }
        }
    }

    fn connect_relays(&mut self, (from, connection): End, to: usize) {
        let accepted = self.allocate_connection();
        self.peers.extend([
            ((from, connection), (to, accepted)),
            ((to, accepted), (from, connection)),
        ]);
        let [from_id, to_id] = [from, to].map(|rank| Some(self.relays[rank].advertisement().id()));
        self.schedule_input(
            from,
            to,
            Duration::ZERO,
            Input::Accepted {
                connection: accepted,
                peer: from_id,
            },
        );
        self.schedule_input(
            to,
            from,
            Duration::ZERO,
            Input::Connected {
                connection,
                peer: to_id,
            },
        );
    }

    fn transmit_message(&mut self, sender: End, mut message: Message) {
        let extra_delay = match (self.filters.get(&sender.0), &mut message) {
            (Some(filter), Message::Live(message)) => filter(message),
            _ => Some(Duration::ZERO),
        };
        let Some(extra_delay) = extra_delay else {
            return;
        };
        if let Message::Live(LiveMessage::GetParts { first, last, .. }) = message {
            let parts: Vec<_> = self
                .announced
                .range((Client(sender), first)..=(Client(sender), last))
                .map(|(_, part)| part.clone())
                .collect();
            for part in parts {
                self.send_message(Client(sender), LiveMessage::Part(part));
            }
        }
        if let Some(inbox) = self.inboxes.get_mut(&Client(sender)) {
            inbox.push(message);
        } else if let Some(&(rank, connection)) = self.peers.get(&sender) {
            self.schedule_input(
                sender.0,
                rank,
                extra_delay,
                Input::Message {
                    connection,
                    message,
                },
            );
        }
    }

    fn schedule_input(&mut self, from: usize, to: usize, extra_delay: Duration, input: Input) {
        self.next_id += 1;
        self.inputs.insert(
            (self.now.instant + ONE_WAY_DELAY + extra_delay, self.next_id),
            (from, to, input),
        );
    }

    pub fn allocate_connection(&mut self) -> ConnectionId {
        self.next_id += 1;
        ConnectionId(self.next_id * 2 + 1)
    }

    fn find_rank(&self, address: &str) -> usize {
        self.relays
            .iter()
            .position(|relay| *relay.advertisement().address == *address)
            .unwrap()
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
