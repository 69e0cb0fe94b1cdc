//! A virtual network of relays with in-memory disks. Messages arrive at once.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::{
    Advertisement, ChannelId, ControlRecord, Part, RelayId, Revocation, SecretKey, Signed,
    Statement,
};
use gust_swarm::archive::{DiskRequest, DiskResponse, MemoryStore};
use gust_swarm::control::RecordSet;
use gust_swarm::{ChannelPolicy, Relay, RelayEvent, RelaySettings};
use gust_testnet::{Dial, Endpoint, NetworkModel, Packet};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher};
use gust_wire::{
    Admission, ArchiveMessage, CloseReason, Command, Contact, ControlMessage, IngestMessage, Input,
    Instant, Message, Network, Node, Now,
};

/// The wall clock when a test starts, in seconds.
pub const START: u64 = 1_800_000_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(250);
/// Node indices of the fetcher, and of the client that [`VirtualNetwork::send_messages`] uses.
const FETCHER: usize = 1000;
const PROBE: usize = 1001;

type MessageFilter = Box<dyn FnMut(ArchiveMessage) -> Option<ArchiveMessage>>;
type DiskFilter = Box<dyn FnMut(&DiskRequest) -> Option<DiskResponse>>;

pub struct Host {
    pub relay: Option<Relay>,
    pub disk: MemoryStore,
    pub is_sync_blocked: bool,
    /// Packets to and from it are lost.
    pub is_unreachable: bool,
    /// Alters or drops the relay's outgoing archive messages.
    pub message_filter: MessageFilter,
    /// Answers disk requests in place of the disk.
    pub disk_filter: DiskFilter,
    pub channel_policy: ChannelPolicy,
    pub advertisement: Advertisement,
    key: SecretKey,
}

pub struct VirtualNetwork {
    pub now: Now,
    pub hosts: Vec<Host>,
    pub fetcher: Option<Fetcher>,
    /// What the probe has received.
    pub replies: Vec<Message>,
    /// The fields in the roster entries of the relays that are added next.
    /// When the certificates of those relays expire.
    pub expires_at_seconds: u64,
    /// The retention of the relays that are started next.
    pub retention: Duration,
    /// Packets between these hosts and the others are lost.
    pub partition: Vec<usize>,
    records: RecordSet,
    /// The unanswered dials, each with the time of its handshake timeout.
    lost_dials: Vec<(Instant, Endpoint)>,
    /// The packets that these send are lost.
    unanswered_endpoints: Vec<Endpoint>,
    network: gust_testnet::VirtualNetwork,
}

pub fn get_channel() -> ChannelId {
    derive_key("channel", 0).public_key().into()
}

/// Signs one broadcast of five parts per sequence with the key numbered `serial`.
pub fn sign_stream(serial: u64, sequences: RangeInclusive<u64>, variant: u32) -> Vec<Part> {
    let key = create_session_key(
        &derive_key("channel", 0),
        serial,
        START - 40_000..=START + 40_000,
    );
    create_stream(&key, sequences, variant)
}

/// Signs a broadcast of `segment_count` segments of 250 KB that ends at [`START`].
pub fn sign_large_stream(segment_count: u64) -> Vec<Part> {
    sign_sized_stream(segment_count, 5)
}

/// The same with `part_count` parts of 50 KB in each segment.
pub fn sign_sized_stream(segment_count: u64, part_count: u64) -> Vec<Part> {
    let first_sequence = START + 1 - segment_count;
    let key = create_session_key(&derive_key("channel", 0), 1, first_sequence..=START);
    let broadcast = gust_log::BroadcastId {
        first_sequence,
        nonce: 0,
    };
    let mut writer = gust_log::LogWriter::new(broadcast, None);
    let payload = gust_log::Payload::new(vec![7; 50_000]);
    let drafts = (0..part_count * segment_count).map(|index| gust_log::PartDraft {
        payload: payload.clone(),
        flags: gust_log::PartFlags {
            is_last: index % part_count == part_count - 1,
            ..Default::default()
        },
        ..Default::default()
    });
    drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect()
}

/// Seals the segment that ends with `parts`, with the key numbered `serial`.
pub fn sign_seal(serial: u64, parts: &[Part]) -> ArchiveMessage {
    let key = create_session_key(&derive_key("channel", 0), serial, 0..=0);
    ArchiveMessage::Statement(Statement::sign_seal(
        &key,
        parts[parts.len() - 1].header.link(),
    ))
}

/// Vouches for the complete segments in `parts`, with the key numbered `serial`.
pub fn sign_vouches(serial: u64, parts: &[Part]) -> Vec<ArchiveMessage> {
    let key = create_session_key(&derive_key("channel", 0), serial, 0..=0);
    let last_parts = parts.iter().filter(|part| part.header.flags.is_last);
    let links: Vec<_> = last_parts.map(|part| part.header.link()).collect();
    let vouches = Statement::sign_vouches(&key, &links);
    vouches.into_iter().map(ArchiveMessage::Statement).collect()
}

/// Returns the parts of every branch of `items`, one list for each branch.
pub fn collect_branches(items: &[FetchItem]) -> Vec<Vec<Part>> {
    let mut branches = Vec::new();
    for item in items {
        if let FetchItem::Segment(segment) = item {
            for branch in segment.rivals.iter().chain([segment]) {
                branches.push(branch.parts.iter().map(|part| part.to_part()).collect());
            }
        }
    }
    branches
}

pub fn sign_revocation(floor: u64) -> ControlRecord {
    ControlRecord::Revocation(Signed::sign(
        Revocation {
            channel: get_channel(),
            floor,
        },
        &derive_key("channel", 0),
    ))
}

/// Returns the parts of `items`, which must all be segments.
#[track_caller]
pub fn collect_parts(items: &[FetchItem]) -> Vec<Part> {
    let mut parts = Vec::new();
    for item in items {
        let FetchItem::Segment(segment) = item else {
            panic!("expected a segment: {item:?}")
        };
        parts.extend(segment.parts.iter().map(|part| part.to_part()));
    }
    parts
}

impl VirtualNetwork {
    /// Starts `relay_count` relays in five domains.
    pub fn start(relay_count: usize) -> Self {
        let mut network = Self {
            now: Now {
                instant: Instant::from_micros(1_000_000),
                unix_ms: START * 1000,
            },
            hosts: Vec::new(),
            fetcher: None,
            replies: Vec::new(),
            expires_at_seconds: gust_log::MAX_SEQUENCE,
            retention: gust_swarm::archive::DEFAULT_RETENTION,
            partition: Vec::new(),
            records: RecordSet::default(),
            lost_dials: Vec::new(),
            unanswered_endpoints: Vec::new(),
            network: Default::default(),
        };
        network.add_relays(relay_count, u64::MAX);
        network
    }

    pub fn add_relays(&mut self, count: usize, quota_bytes: u64) {
        self.add_relays_in_domains(count, quota_bytes, |index| index % 5);
    }

    /// `get_domain` maps the index of a relay to that of its domain.
    pub fn add_relays_in_domains(
        &mut self,
        count: usize,
        quota_bytes: u64,
        get_domain: fn(usize) -> usize,
    ) {
        let indices = self.hosts.len()..self.hosts.len() + count;
        for index in indices.clone() {
            let (key, advertisement) = create_relay(
                &derive_key("authority", 0),
                index as u64,
                &format!("d{}", get_domain(index)),
                1000,
            );
            let mut content = advertisement.content().clone();
            let mut certificate = content.certificate.content().clone();
            certificate.expires_at_seconds = self.expires_at_seconds;
            content.certificate = Signed::sign(certificate, &derive_key("authority", 0));
            let advertisement =
                Signed::sign_with_fields(content, gust_wire::describe_build(), &key);
            self.records
                .insert_verified(ControlRecord::Advertisement(advertisement.clone()));
            let disk = MemoryStore::new(quota_bytes);
            self.hosts.push(Host {
                relay: None,
                disk,
                is_sync_blocked: false,
                is_unreachable: false,
                message_filter: Box::new(Some),
                disk_filter: Box::new(|_| None),
                channel_policy: ChannelPolicy::default(),
                advertisement,
                key,
            });
        }
        indices.for_each(|index| self.start_relay(index));
        self.run_for_seconds(4);
    }

    pub fn start_relay(&mut self, index: usize) {
        let host = &self.hosts[index];
        let mut settings = RelaySettings::new(
            host.key.clone(),
            host.advertisement.clone(),
            self.describe_network(),
            index as u64,
        );
        settings.retention = self.retention;
        settings.channel_policy = host.channel_policy.clone();
        self.hosts[index].relay = Some(Relay::new(
            settings,
            self.records.clone(),
            host.disk.recover_index(),
            self.now,
        ));
    }

    pub fn cut_power(&mut self, index: usize) {
        self.hosts[index].relay = None;
        self.hosts[index].disk.lose_power();
        self.lost_dials.retain(|(_, (host, _))| *host != index);
        self.disconnect_host(index);
        self.deliver_packets();
    }

    /// Switches off the host of a relay. Its peers see no connection end, and their dials time out.
    pub fn remove_host(&mut self, index: usize) {
        self.hosts[index].is_unreachable = true;
        self.cut_power(index);
    }

    pub fn restart_relay(&mut self, index: usize) {
        self.cut_power(index);
        self.start_relay(index);
    }

    pub fn replace_disk(&mut self, index: usize) {
        self.hosts[index].disk = MemoryStore::new(u64::MAX);
        self.restart_relay(index);
    }

    /// Starts a relay with an empty disk and a newer advertisement. Those that dialled its old host notice nothing.
    pub fn replace_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let mut content = host.advertisement.content().clone();
        content.browser_url = Some("wss://moved.example".into());
        host.advertisement =
            Signed::sign_with_fields(content, gust_wire::describe_build(), &host.key);
        host.disk = MemoryStore::new(u64::MAX);
        host.relay = None;
        for (own, peer) in self.network.list_connections(index) {
            match own.1.0 % 2 {
                0 => self.close_link(own),
                _ => self.unanswered_endpoints.push(peer),
            }
        }
        self.start_relay(index);
    }

    pub fn get_relay(&self, index: usize) -> &Relay {
        self.hosts[index].relay.as_ref().unwrap()
    }

    /// Returns the relay indices in the channel's storage order.
    pub fn get_order(&self) -> Vec<usize> {
        let order = self
            .records
            .roster()
            .storage_order(get_channel(), self.hosts.len());
        order
            .iter()
            .map(|relay| self.find_host(&relay.address))
            .collect()
    }

    /// Returns the running relays whose disks hold every one of `sequences`.
    pub fn find_holders(&self, sequences: RangeInclusive<u64>) -> Vec<usize> {
        let is_holder = |host: &Host| {
            host.relay.is_some()
                && sequences
                    .clone()
                    .all(|sequence| host.disk.has_segment(get_channel(), sequence))
        };
        self.get_order()
            .into_iter()
            .filter(|&index| is_holder(&self.hosts[index]))
            .collect()
    }

    /// Sends `messages` to a relay on a new client connection, and returns the replies so far.
    pub fn send_messages<M: Into<Message>>(
        &mut self,
        index: usize,
        messages: impl IntoIterator<Item = M>,
    ) -> Vec<Message> {
        let probe = (PROBE, self.network.allocate_connection());
        self.open_connection(probe, index);
        for message in messages {
            self.transmit_message(probe, message.into());
            self.deliver_packets();
            self.drain_disk(index);
        }
        self.drain_nodes();
        std::mem::take(&mut self.replies)
    }

    /// The same after a proof of a key that no test revokes.
    pub fn send_as_publisher<M: Into<Message>>(
        &mut self,
        index: usize,
        messages: impl IntoIterator<Item = M>,
    ) -> Vec<Message> {
        let key = create_session_key(&derive_key("channel", 0), 1000, START..=START);
        let proof = key.sign_publisher_proof(self.hosts[index].advertisement.id());
        let proof = Message::from(IngestMessage::Authenticate(proof));
        self.send_messages(
            index,
            [proof].into_iter().chain(messages.into_iter().map(M::into)),
        )
    }

    /// Uploads `parts` by `Store`, and returns the replies.
    pub fn store_parts(&mut self, indices: &[usize], parts: &[Part]) -> Vec<Message> {
        let messages = parts.iter().map(|part| ArchiveMessage::Store {
            part: part.clone(),
            is_final: Some(part) == parts.last(),
        });
        indices
            .iter()
            .flat_map(|&index| self.send_as_publisher(index, messages.clone()))
            .collect()
    }

    pub fn revoke_keys(&mut self, floor: u64) {
        self.send_messages(0, [ControlMessage::Submit(sign_revocation(floor))]);
        self.run_for_seconds(1);
    }

    /// Returns the settings of a cold client that knows only the relay `bootstrap`.
    pub fn configure_fetch(&self, bootstrap: usize, sequences: RangeInclusive<u64>) -> FetchConfig {
        let bootstrap = vec![Contact::from_relay(&self.hosts[bootstrap].advertisement)];
        FetchConfig::new(
            &ViewerConfig::new(&Network {
                bootstrap,
                ..self.describe_network()
            }),
            get_channel(),
            sequences,
        )
    }

    pub fn start_fetch(&mut self, config: FetchConfig) {
        self.disconnect_host(FETCHER);
        self.deliver_packets();
        self.fetcher = Some(Fetcher::new(self.now, config, 1));
    }

    /// Runs the fetch to its end, and asserts the promised bound of 10 s.
    pub fn finish_fetch(&mut self) -> Vec<FetchItem> {
        let (mut items, deadline) = (Vec::new(), self.now.instant + Duration::from_secs(10));
        loop {
            self.drain_nodes();
            let fetcher = self.fetcher.as_mut().unwrap();
            match fetcher.poll_item(self.now) {
                Some(item) => items.push(item),
                None if fetcher.is_finished() => return items,
                None => {
                    assert!(
                        fetcher.poll_timeout().is_some(),
                        "the fetch waits without a timer"
                    );
                    assert!(
                        self.now.instant < deadline,
                        "the fetch timed out after {} items",
                        items.len()
                    );
                    self.advance_step();
                }
            }
        }
    }

    /// Fetches `sequences` through the running relay with the worst rank.
    pub fn fetch_range(&mut self, sequences: RangeInclusive<u64>) -> Vec<FetchItem> {
        let bootstrap = self
            .get_order()
            .into_iter()
            .rfind(|&index| self.hosts[index].relay.is_some());
        self.start_fetch(self.configure_fetch(bootstrap.unwrap_or(0), sequences));
        self.finish_fetch()
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        let end = self.now.instant + Duration::from_secs(seconds);
        while self.now.instant < end {
            self.advance_step();
        }
    }

    fn advance_step(&mut self) {
        self.drain_nodes();
        self.now = self.now + STEP;
        self.expire_dials();
        for index in (0..self.hosts.len()).chain([FETCHER]) {
            let now = self.now;
            if let Some(node) = self
                .get_node(index)
                .filter(|node| node.poll_timeout().is_some_and(|due| due <= now.instant))
            {
                node.handle_timeout(now);
            }
        }
        self.drain_nodes();
    }

    fn expire_dials(&mut self) {
        let now = self.now;
        let expired = (self.lost_dials).extract_if(.., |(deadline, _)| now.instant >= *deadline);
        for (_, (host, connection)) in expired.collect::<Vec<_>>() {
            if let Some(node) = self.get_node(host) {
                let reason = CloseReason::ConnectFailed;
                node.handle_input(now, Input::Closed { connection, reason });
            }
        }
    }

    fn is_path_blocked(&self, hosts: [usize; 2]) -> bool {
        let is_unreachable =
            |index: usize| (self.hosts.get(index)).is_some_and(|host| host.is_unreachable);
        hosts.into_iter().any(is_unreachable)
            || self.partition.contains(&hosts[0]) != self.partition.contains(&hosts[1])
    }

    fn drain_nodes(&mut self) {
        let mut has_progress = true;
        while std::mem::take(&mut has_progress) {
            for index in (0..self.hosts.len()).chain([FETCHER]) {
                self.drain_disk(index);
                while let Some(command) = self.get_node(index).and_then(|node| node.poll_command())
                {
                    match &command {
                        Command::Connect {
                            connection,
                            contact,
                        } if self.is_path_blocked([index, self.find_host(&contact.address)]) => {
                            let deadline = self.now.instant + HANDSHAKE_TIMEOUT;
                            self.lost_dials.push((deadline, (index, *connection)));
                        }
                        Command::Close { connection } => {
                            (self.lost_dials).retain(|(_, dial)| *dial != (index, *connection));
                            self.execute_command(index, command);
                        }
                        _ => self.execute_command(index, command),
                    }
                    self.deliver_packets();
                    has_progress = true;
                }
            }
        }
    }

    fn drain_disk(&mut self, index: usize) {
        let Some(Host {
            relay: Some(relay),
            disk,
            disk_filter,
            is_sync_blocked,
            ..
        }) = self.hosts.get_mut(index)
        else {
            return;
        };
        loop {
            if let Some(request) = relay.poll_disk_request() {
                if let Some(response) = disk_filter(&request).or_else(|| disk.submit(request)) {
                    relay.handle_disk_response(self.now, response);
                }
            } else if disk.has_unsynced_writes() && !*is_sync_blocked {
                disk.sync()
                    .into_iter()
                    .for_each(|response| relay.handle_disk_response(self.now, response));
            } else if relay.poll_broadcast_write().is_some() {
                relay.handle_broadcast_write(self.now, true);
            } else {
                match relay.poll_event() {
                    Some(RelayEvent::Persist { batch, .. }) => {
                        relay.handle_persisted(self.now, batch, true)
                    }
                    Some(_) => {}
                    None => return,
                }
            }
        }
    }

    /// Returns the relays' ends of the fetcher's connections, in the order of their dials.
    pub fn list_fetcher_connections(&self) -> Vec<Endpoint> {
        let connections = self.network.list_connections(FETCHER).into_iter();
        connections.map(|(_, peer)| peer).collect()
    }

    /// Closes the connections of [`Self::send_messages`].
    pub fn close_probes(&mut self) {
        self.disconnect_host(PROBE);
        self.deliver_packets();
    }

    pub fn close_link(&mut self, endpoint: Endpoint) {
        self.close_connection(endpoint);
        self.deliver_packets();
    }

    fn deliver_packets(&mut self) {
        let now = self.now;
        while let Some((_, Packet { target, input, .. })) =
            self.network.pop_packet(now.instant, |_| false)
        {
            match (self.get_node(target), input) {
                (Some(node), input) => node.handle_input(now, input),
                (None, Input::Message { message, .. })
                    if target == PROBE
                        && !matches!(message, Message::Session(_) | Message::Control(_)) =>
                {
                    self.replies.push(message)
                }
                _ => {}
            }
        }
    }

    fn get_node(&mut self, index: usize) -> Option<&mut dyn Node> {
        match index {
            FETCHER => Some(self.fetcher.as_mut()?),
            _ => Some(self.hosts.get_mut(index)?.relay.as_mut()?),
        }
    }

    fn find_host(&self, address: &str) -> usize {
        self.hosts
            .iter()
            .position(|host| &*host.advertisement.address == address)
            .unwrap()
    }

    fn describe_network(&self) -> Network {
        Network {
            authorities: [derive_key("authority", 0).public_key()].into(),
            admission: Admission::Open,
            bootstrap: Vec::new(),
            ..Network::default()
        }
    }
}

impl NetworkModel for VirtualNetwork {
    fn get_network(&mut self) -> &mut gust_testnet::VirtualNetwork {
        &mut self.network
    }

    fn get_relay_id(&self, host: usize) -> Option<RelayId> {
        Some(self.hosts.get(host)?.advertisement.id())
    }

    fn answer_dial(&mut self, _host: usize, contact: &Contact) -> Dial {
        let index = self.find_host(&contact.address);
        match self.hosts[index].relay {
            Some(_) => Dial::Accepted(index),
            None => Dial::Refused(index),
        }
    }

    fn route_packet(&mut self, packet: &mut Packet) -> Option<Instant> {
        if let Input::Message {
            message: Message::Archive(message),
            ..
        } = &mut packet.input
            && let Some(host) = self.hosts.get_mut(packet.sender.0)
        {
            *message = (host.message_filter)(message.clone())?;
        }
        let is_lost = self.unanswered_endpoints.contains(&packet.sender)
            || self.is_path_blocked([packet.sender.0, packet.target]);
        (!is_lost).then_some(self.now.instant)
    }
}
