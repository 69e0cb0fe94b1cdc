//! Relays on paths of 10 ms, with one channel and scripted clients.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key};
use gust_log::{
    BroadcastId, ChannelId, ControlRecord, LogWriter, Part, PartDraft, PartFlags, Payload,
    Position, SecretKey, SessionKey,
};
use gust_swarm::control::RecordSet;
use gust_swarm::{Relay, RelaySettings};
use gust_testnet::{
    Host, HostState, NetworkConfig, Probe, START_SECONDS, TestNetwork, Zone, create_channel,
};
use gust_wire::{
    CheckpointMessage, ConnectionId, HeaderReference, IngestMessage, LiveMessage, Message, Now,
    OfferEntry, OfferedHeader, ReferralReason, Start, Subscription, SubscriptionMode,
};

const STARTUP_SECONDS: u64 = 3;
/// The time at which a new network is ready.
pub const FIRST_SEQUENCE: u64 = START_SECONDS + STARTUP_SECONDS;
pub const PART_DURATION: Duration = Duration::from_millis(200);
pub const PART_LENGTH: usize = 50_000;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);

/// Decides the extra delay of a relay's outgoing live message, or drops it with `None`.
pub type Filter = fn(&mut LiveMessage) -> Option<Duration>;

pub const GOSSIP_RANK: u8 = 20;

/// Decides whether two ranks can exchange packets.
pub type Reachability = fn(usize, usize) -> bool;

pub type Client = gust_testnet::Client<Probe>;

/// Relays are indexed by their rank for the channel.
pub struct LiveNetwork {
    pub identity: SecretKey,
    pub channel: ChannelId,
    network: TestNetwork,
    /// One for each relay.
    zones: Vec<Zone>,
    unused_connection: ConnectionId,
    tampering: Rc<RefCell<Tampering>>,
    /// The parts that each publisher link supplies on request.
    announced: BTreeMap<Host, Rc<RefCell<BTreeMap<Position, Part>>>>,
}

#[derive(Default)]
struct Tampering {
    filters: BTreeMap<usize, Filter>,
    /// They acknowledge every offered header and drop it.
    dropping_witnesses: BTreeSet<Host>,
    /// They drop only gossip and the headers for their own rank, and are honest as contacts.
    dropping_homes: BTreeSet<usize>,
    /// The ranks that answer pings, and no offer.
    unanswering_ranks: BTreeSet<usize>,
    /// The receivers and entries of the offers so far, if they are recorded.
    offers: Option<Vec<(Host, Vec<OfferEntry>)>>,
    /// Headers that relays have announced to each other.
    header_count: usize,
}

/// Signs parts, pushes them on its first link and announces them on the others.
pub struct Encoder {
    pub key: SessionKey,
    pub writer: LogWriter,
    pub links: Vec<Client>,
    pub parts: Vec<Part>,
    pub payload: Payload,
    pub parts_per_segment: u16,
}

impl Deref for LiveNetwork {
    type Target = TestNetwork;

    fn deref(&self) -> &TestNetwork {
        &self.network
    }
}

impl DerefMut for LiveNetwork {
    fn deref_mut(&mut self) -> &mut TestNetwork {
        &mut self.network
    }
}

impl Tampering {
    fn filter_message(
        &mut self,
        rank: usize,
        receiver: Host,
        message: &mut Message,
    ) -> Option<Duration> {
        self.header_count += usize::from(matches!(
            (&*message, receiver),
            (Message::Live(LiveMessage::Header(_)), Host::Relay(_))
        ));
        match (message, self.filters.get(&rank)) {
            (Message::Live(message), Some(filter)) => return filter(message),
            (Message::Checkpoint(CheckpointMessage::Offer { entries, .. }), _) => {
                if let Some(offers) = &mut self.offers {
                    offers.push((receiver, entries.clone()));
                }
                if self.dropping_witnesses.contains(&receiver) {
                    entries.clear()
                }
                if let Host::Relay(home) = receiver
                    && self.dropping_homes.contains(&home)
                {
                    let is_dropped = |entry: &&mut OfferEntry| {
                        usize::from(entry.rank) == home || entry.rank == GOSSIP_RANK
                    };
                    // The answer names entries by index, so each is replaced by one that resolves to nothing.
                    for entry in entries.iter_mut().filter(is_dropped) {
                        entry.header = OfferedHeader::Reference(HeaderReference {
                            channel: ChannelId([0; 32]),
                            position: Position::default(),
                            digest: [0; 16],
                        });
                    }
                }
            }
            (Message::Checkpoint(_), _) if self.unanswering_ranks.contains(&rank) => return None,
            _ => {}
        }
        Some(Duration::ZERO)
    }
}

impl LiveNetwork {
    pub fn new(relay_count: u64) -> Self {
        Self::with_settings(relay_count, |_, _| {})
    }

    /// `configure` gets the rank and the settings of each relay.
    pub fn with_settings(relay_count: u64, configure: impl Fn(usize, &mut RelaySettings)) -> Self {
        Self::with_weights(&vec![1000; relay_count as usize], configure)
    }

    /// `weights_mbit` has the certified bandwidth of each relay, in no order of rank.
    pub fn with_weights(
        weights_mbit: &[u32],
        configure: impl Fn(usize, &mut RelaySettings),
    ) -> Self {
        let config = NetworkConfig {
            relay_count: 0,
            delays: ONE_WAY_DELAY..=ONE_WAY_DELAY,
            handshake_round_trips: 0,
            disk_latency: Duration::ZERO,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let (identity, channel) = create_channel(0);
        let members: Vec<_> = (0..)
            .zip(weights_mbit)
            .map(|(index, &weight_mbit)| {
                create_relay(
                    network.get_authority(),
                    index,
                    &format!("d{}", index % 7),
                    weight_mbit,
                )
            })
            .collect();
        let records: RecordSet = members
            .iter()
            .map(|(_, relay)| ControlRecord::Advertisement(relay.clone()))
            .collect();
        let (tampering, mut zones) = (Rc::<RefCell<Tampering>>::default(), Vec::new());
        for relay in records.roster().rank_order(channel, members.len()) {
            let (key, _) = members.iter().find(|(_, member)| *member == relay).unwrap();
            let rank = network.add_relay_with(|host| {
                (host.settings.key, host.settings.advertisement) = (key.clone(), relay);
                configure(zones.len(), &mut host.settings);
                host.disk.write_records(records.iter().cloned());
            });
            let tampering = Rc::clone(&tampering);
            network.set_message_filter(rank, move |receiver, message| {
                tampering
                    .borrow_mut()
                    .filter_message(rank, receiver, message)
            });
            zones.push(network.create_zone([rank]));
        }
        network.run_for_seconds(STARTUP_SECONDS);
        let network = Self {
            identity,
            channel,
            network,
            zones,
            unused_connection: ConnectionId(u64::MAX),
            tampering,
            announced: BTreeMap::new(),
        };
        assert!(
            network
                .iter_relays()
                .all(|relay| relay.is_ready(network.now()))
        );
        network
    }

    /// Returns the relays in the order of their ranks.
    pub fn iter_relays(&self) -> impl Iterator<Item = &Relay> {
        (0..self.count_relays()).map(|rank| self.get_relay(rank))
    }

    /// Calls `update` with the state machine of the relay at `rank`.
    pub fn update_state<T>(&mut self, rank: usize, update: impl FnOnce(&mut Relay, Now) -> T) -> T {
        self.update_relay(rank, |host, now| update(host.get_relay_mut().unwrap(), now))
    }

    /// Returns the ID of an accepted connection that the network does not have.
    pub fn allocate_connection(&mut self) -> ConnectionId {
        self.unused_connection.0 -= 2;
        self.unused_connection
    }

    /// Returns the ID that the relay at `rank` has for the connection of `client`.
    pub fn find_connection(&self, rank: usize, client: Client) -> ConnectionId {
        let mut connections = self.list_connections(rank).into_iter();
        connections
            .find(|(_, peer)| *peer == Some(client.into()))
            .unwrap()
            .0
    }

    pub fn set_filter(&mut self, ranks: impl IntoIterator<Item = usize>, filter: Filter) {
        (self.tampering.borrow_mut().filters).extend(ranks.into_iter().map(|rank| (rank, filter)));
    }

    pub fn remove_filters(&mut self, ranks: impl IntoIterator<Item = usize>) {
        for rank in ranks {
            self.tampering.borrow_mut().filters.remove(&rank);
        }
    }

    /// Makes the relays at `ranks` acknowledge every offered header and drop it.
    pub fn drop_offers(&mut self, ranks: impl IntoIterator<Item = usize>) {
        (self.tampering.borrow_mut().dropping_witnesses).extend(ranks.into_iter().map(Host::Relay));
    }

    /// The same for gossip and the headers of which they are the witnesses. As contacts they are honest.
    pub fn drop_witnessed_offers(&mut self, ranks: impl IntoIterator<Item = usize>) {
        self.tampering.borrow_mut().dropping_homes.extend(ranks);
    }

    /// Makes the relays at `ranks` leave every offer unanswered.
    pub fn withhold_answers(&mut self, ranks: impl IntoIterator<Item = usize>) {
        self.tampering.borrow_mut().unanswering_ranks.extend(ranks);
    }

    /// Returns the receivers and entries of the offers since the previous call.
    pub fn take_offers(&mut self) -> Vec<(Host, Vec<OfferEntry>)> {
        let offers = &mut self.tampering.borrow_mut().offers;
        offers.replace(Vec::new()).unwrap_or_default()
    }

    /// Returns the number of headers between relays since the previous call.
    pub fn take_header_count(&mut self) -> usize {
        std::mem::take(&mut self.tampering.borrow_mut().header_count)
    }

    pub fn pause_relays(&mut self, ranks: impl IntoIterator<Item = usize>) {
        ranks.into_iter().for_each(|rank| self.pause_process(rank));
    }

    pub fn resume_relays(&mut self) {
        (0..self.count_relays()).for_each(|rank| self.resume_process(rank));
    }

    /// Advances the time without running any relay.
    pub fn skip_time(&mut self, duration: Duration) {
        let mut running = Vec::from_iter(0..self.count_relays());
        running.retain(|&rank| self.get_state(rank) == HostState::Running);
        self.pause_relays(running.clone());
        self.run_for(duration);
        running
            .into_iter()
            .for_each(|rank| self.resume_process(rank));
    }

    /// Replaces the partition between relays. Clients reach them all.
    pub fn set_reachability(&mut self, is_reachable: Reachability) {
        self.network.heal_partitions();
        for (from, &sender) in self.zones.iter().enumerate() {
            for (_, &receiver) in
                (self.zones.iter().enumerate()).filter(|&(to, _)| !is_reachable(from, to))
            {
                self.network.block_path(sender, receiver);
            }
        }
    }

    /// Restores reachability, and resets the connections across the cut.
    pub fn heal_with_resets(&mut self) {
        for rank in 0..self.count_relays() {
            for (connection, peer) in self.list_connections(rank) {
                if peer.is_some_and(|peer| !self.is_reachable(rank, peer)) {
                    self.reset_connection(rank, connection);
                }
            }
        }
        self.heal_partitions();
    }

    /// The client answers requests for the parts that it has announced.
    pub fn connect_client(&mut self, rank: usize) -> Client {
        let announced = Rc::<RefCell<BTreeMap<Position, Part>>>::default();
        let (mut probe, parts) = (Probe::new(self.get_contact(rank)), Rc::clone(&announced));
        probe.responder = Box::new(move |message| match *message {
            Message::Live(LiveMessage::GetParts { first, last, .. }) => {
                let parts = parts.borrow();
                let requested = parts.range(first..=last);
                requested
                    .map(|(_, part)| LiveMessage::Part(part.clone()).into())
                    .collect()
            }
            _ => Vec::new(),
        });
        let client = self.start_client(probe);
        self.announced.insert(client.into(), announced);
        client
    }

    pub fn send_message(&mut self, client: Client, message: impl Into<Message>) {
        self.network.send_message(client, message);
    }

    pub fn close_client(&mut self, client: Client) {
        self.update_client(client, |probe, _| probe.close_connection());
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
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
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
        let proof = key.sign_publisher_proof(self.get_relay(rank).advertisement().id());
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
            writer: create_writer(self.now().unix_ms / 1000),
            links,
            parts: Vec::new(),
            payload: Payload::new(vec![variant; PART_LENGTH]),
            parts_per_segment: 5,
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
        let part = encoder.sign_part(self.now());
        let is_announced = part
            .header
            .position
            .part
            .is_multiple_of(encoder.parts_per_segment / 5);
        for (index, &link) in encoder.links.iter().enumerate() {
            (self.announced[&link.into()].borrow_mut()).insert(part.header.position, part.clone());
            if index == 0 {
                self.send_message(link, LiveMessage::Part(part.clone()));
            } else if is_announced {
                self.send_message(link, LiveMessage::Header(part.header.clone()));
            }
        }
    }

    pub fn stream_for(&mut self, encoder: &mut Encoder, seconds: u64) {
        for _ in 0..seconds * u64::from(encoder.parts_per_segment) {
            self.publish_part(encoder);
            self.run_for(Duration::from_secs(1) / encoder.parts_per_segment.into());
        }
    }

    pub fn is_connected(&self, client: Client) -> bool {
        self.get_client(client).is_connected()
    }

    /// Returns what `client` has received, and asserts that its connection is still open.
    #[track_caller]
    pub fn get_messages(&self, client: Client) -> &[Message] {
        assert!(self.is_connected(client), "the connection is closed");
        &self.get_client(client).messages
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
                        .map(|relay| self.find_relay(relay.id()).unwrap())
                        .collect(),
                )),
                _ => None,
            })
    }

    pub fn count_carriers(&self) -> usize {
        self.iter_relays()
            .map(|relay| relay.stats().channel_count)
            .sum()
    }

    pub fn count_compromised(&self) -> usize {
        self.iter_relays()
            .filter(|relay| relay.records().is_compromised(self.channel))
            .count()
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
            is_last: part + 1 == self.parts_per_segment,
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
