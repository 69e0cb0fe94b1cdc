//! Relays on a network without delays, with a client that sends single messages and one that fetches.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use gust_log::fixtures::{create_broadcast_record, create_relay, create_session_key, derive_key};
use gust_log::{BroadcastRecord, BroadcastState, ControlRecord, Part, RelayId, SessionKey, Signed};
use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse, MemoryStore};
use gust_swarm::control::RecordSet;
use gust_testnet::{Client, NetworkConfig, Probe, RelayDisk, TestNetwork};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, ControlMessage, IngestMessage, Message, Node, Now,
};

use super::streams::{START, get_channel, sign_revocation};

/// How often the consumer of a fetch takes its items.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Each relay has the roster on its disk, and needs no bootstrap relay.
pub struct ArchiveNetwork {
    /// When the certificates of the relays that are added next expire.
    pub expires_at_seconds: u64,
    /// The retention of those relays.
    pub retention: Duration,
    network: TestNetwork,
    roster: RecordSet,
    clock_offset_ms: i64,
    refuses_supplementary_copies: bool,
    probes: Vec<Client<Probe>>,
    replies: Rc<RefCell<Vec<Message>>>,
    fetcher: Option<Client<Fetcher>>,
}

impl Deref for ArchiveNetwork {
    type Target = TestNetwork;

    fn deref(&self) -> &TestNetwork {
        &self.network
    }
}

impl DerefMut for ArchiveNetwork {
    fn deref_mut(&mut self) -> &mut TestNetwork {
        &mut self.network
    }
}

impl ArchiveNetwork {
    /// Starts `relay_count` relays in five domains.
    pub fn start(relay_count: usize) -> Self {
        let config = NetworkConfig {
            relay_count: 0,
            delays: Duration::ZERO..=Duration::ZERO,
            disk_latency: Duration::ZERO,
            ..NetworkConfig::default()
        };
        let mut network = Self {
            expires_at_seconds: gust_log::MAX_SEQUENCE,
            retention: gust_swarm::archive::DEFAULT_RETENTION,
            network: TestNetwork::start_with(config, |_| {}),
            roster: RecordSet::default(),
            clock_offset_ms: 0,
            refuses_supplementary_copies: false,
            probes: Vec::new(),
            replies: Rc::default(),
            fetcher: None,
        };
        network.add_relays(relay_count, u64::MAX);
        network
    }

    /// Like [`Self::start`], but no disk has space for a copy beyond the five, which would mask
    /// a missing repair or a missing shard.
    pub fn start_without_supplementary_copies(relay_count: usize) -> Self {
        let mut network = Self::start(relay_count);
        network.refuses_supplementary_copies = true;
        (0..relay_count).for_each(|index| network.set_disk_filter(index, |_| None));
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
        let (authority, first_index) = (self.get_authority().clone(), self.count_relays());
        let advertisements = Vec::from_iter((first_index..first_index + count).map(|index| {
            let domain = format!("d{}", get_domain(index));
            let (key, advertisement) = create_relay(&authority, index as u64, &domain, 1000);
            let mut content = advertisement.content().clone();
            let mut certificate = content.certificate.content().clone();
            certificate.expires_at_seconds = self.expires_at_seconds;
            content.certificate = Signed::sign(certificate, &authority);
            Signed::sign_with_fields(content, gust_wire::describe_build(), &key)
        }));
        for advertisement in &advertisements {
            (self.roster).insert_verified(ControlRecord::Advertisement(advertisement.clone()));
        }
        for advertisement in advertisements {
            let (disk, retention) = (self.create_disk(quota_bytes), self.retention);
            let index = self.add_relay_with(|host| {
                (host.settings.advertisement, host.settings.retention) = (advertisement, retention);
                host.disk = disk;
            });
            self.set_disk_filter(index, |_| None);
        }
        self.run_for_seconds(4);
    }

    pub fn restart_relay(&mut self, index: usize) {
        self.crash_relay(index);
        self.start_relay(index);
    }

    /// Restarts a relay with a disk that has only the roster.
    pub fn wipe_disk(&mut self, index: usize) {
        self.crash_relay(index);
        let disk = self.create_disk(u64::MAX);
        self.replace_disk(index, disk);
        self.start_relay(index);
    }

    /// Moves a relay to a host with an empty disk and a newer advertisement. Its old host answers nothing.
    pub fn replace_host(&mut self, index: usize) {
        let mut settings = self.get_relay_host(index).settings.clone();
        let mut content = settings.advertisement.content().clone();
        content.browser_url = Some("wss://moved.example".into());
        settings.advertisement =
            Signed::sign_with_fields(content, gust_wire::describe_build(), &settings.key);
        self.cut_power(index);
        let disk = self.create_disk(u64::MAX);
        self.add_relay_with(|host| (host.settings, host.disk) = (settings, disk));
    }

    /// Reads the hosts' clocks.
    pub fn now(&self) -> Now {
        let mut now = self.network.now();
        now.unix_ms = now.unix_ms.strict_add_signed(self.clock_offset_ms);
        now
    }

    /// Steps the wall clock of every relay.
    pub fn step_clocks(&mut self, hour_count: i64) {
        self.clock_offset_ms += hour_count * 3_600_000;
        for index in 0..self.count_relays() {
            self.network.set_clock_offset(index, self.clock_offset_ms);
        }
    }

    pub fn get_id(&self, index: usize) -> RelayId {
        self.get_relay_host(index).settings.advertisement.id()
    }

    pub fn get_store(&self, index: usize) -> &MemoryStore {
        &self.get_relay_host(index).disk.segments
    }

    /// Replaces a relay's segment store, without its knowledge.
    pub fn set_store(&mut self, index: usize, store: MemoryStore) {
        self.update_relay(index, |host, _| host.disk.segments = store);
    }

    pub fn set_quota(&mut self, index: usize, quota_bytes: u64) {
        self.update_relay(index, |host, _| host.disk.segments.set_quota(quota_bytes));
    }

    pub fn set_sync_blocked(&mut self, index: usize, is_blocked: bool) {
        self.update_relay(index, |host, _| host.is_sync_blocked = is_blocked);
    }

    /// `filter` answers disk requests in place of the disk.
    pub fn set_disk_filter(
        &mut self,
        index: usize,
        mut filter: impl FnMut(&DiskRequest) -> Option<DiskResponse> + 'static,
    ) {
        let is_refused = self.refuses_supplementary_copies;
        let filter = move |request: &DiskRequest| match *request {
            DiskRequest::Write { token, options, .. }
                if is_refused && options.class.is_evictable() =>
            {
                let result = Err(DiskError::Reserved);
                Some(DiskResponse::Written { token, result })
            }
            _ => filter(request),
        };
        self.update_relay(index, |host, _| host.disk_filter = Box::new(filter));
    }

    /// `filter` alters or drops the relay's outgoing archive messages.
    pub fn set_archive_filter(
        &mut self,
        index: usize,
        mut filter: impl FnMut(ArchiveMessage) -> Option<ArchiveMessage> + 'static,
    ) {
        self.set_message_filter(index, move |_, message| {
            if let Message::Archive(message) = message {
                *message = filter(message.clone())?;
            }
            Some(Duration::ZERO)
        });
    }

    /// Restarts a relay, which then blocks the channel or carries it.
    pub fn restart_with_block(&mut self, index: usize, is_blocked: bool) {
        let blocked = is_blocked.then(get_channel).into_iter().collect();
        self.update_relay(index, |host, _| {
            host.settings.channel_policy.blocked = blocked
        });
        self.restart_relay(index);
    }

    /// Returns the relay indices in the channel's storage order.
    pub fn get_order(&self) -> Vec<usize> {
        let order = self
            .roster
            .roster()
            .storage_order(get_channel(), self.count_relays());
        order
            .iter()
            .filter_map(|relay| self.find_relay(relay.id()))
            .collect()
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.get_relay_host(index).get_relay().is_some()
    }

    /// Returns the running relays whose disks hold every one of `sequences`.
    pub fn find_holders(&self, sequences: RangeInclusive<u64>) -> Vec<usize> {
        let mut order = self.get_order();
        order.retain(|&index| {
            let has_segment = |sequence| self.get_store(index).has_segment(get_channel(), sequence);
            self.is_running(index) && sequences.clone().all(has_segment)
        });
        order
    }

    /// Sends `messages` to a relay on a new client connection, and takes the replies so far.
    pub fn send_messages<M: Into<Message>>(
        &mut self,
        index: usize,
        messages: impl IntoIterator<Item = M>,
    ) -> Vec<Message> {
        let (mut probe, replies) = (
            Probe::new(self.get_contact(index)),
            Rc::clone(&self.replies),
        );
        probe.responder = Box::new(move |message| {
            if !matches!(message, Message::Session(_) | Message::Control(_)) {
                replies.borrow_mut().push(message.clone());
            }
            Vec::new()
        });
        let probe = self.start_client(probe);
        self.probes.push(probe);
        for message in messages {
            self.send_message(probe, message);
            self.run_for(Duration::ZERO);
        }
        self.take_replies()
    }

    /// Takes what has arrived on every connection of [`Self::send_messages`].
    pub fn take_replies(&mut self) -> Vec<Message> {
        self.replies.take()
    }

    /// Like [`Self::send_messages`], after a proof of a key that no test revokes.
    pub fn send_as_publisher<M: Into<Message>>(
        &mut self,
        index: usize,
        messages: impl IntoIterator<Item = M>,
    ) -> Vec<Message> {
        let key = create_session_key(&derive_key("channel", 0), 1000, START..=START);
        let proof = Message::from(IngestMessage::Authenticate(
            key.sign_publisher_proof(self.get_id(index)),
        ));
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

    /// Floods a record of the identity key that states the broadcast of `parts` as saved on `holders`.
    pub fn register_broadcast(&mut self, holders: &[usize], parts: &[Part], state: BroadcastState) {
        let key = SessionKey::from_identity(&derive_key("channel", 0));
        let (broadcast, last) = (parts[0].header.broadcast, &parts[parts.len() - 1].header);
        let (first_sequence, network) =
            (broadcast.first_sequence, self.configure_viewer().network_id);
        let saved_count = last.position.sequence + 1 - first_sequence;
        let records = vec![key.sign_record(BroadcastRecord {
            broadcast,
            show: broadcast,
            holders: Vec::from_iter(holders.iter().map(|&index| self.get_id(index))),
            ..create_broadcast_record(&key, network, first_sequence, saved_count, state)
        })];
        let channel = get_channel();
        self.send_messages(
            holders[0],
            [BroadcastMessage::Register { channel, records }],
        );
        self.run_for_seconds(3);
    }

    /// Closes the connections of [`Self::send_messages`].
    pub fn close_probes(&mut self) {
        for probe in std::mem::take(&mut self.probes) {
            self.kill_process(probe);
        }
    }

    pub fn revoke_keys(&mut self, floor: u64) {
        self.send_messages(0, [ControlMessage::Submit(sign_revocation(floor))]);
        self.run_for_seconds(1);
    }

    /// Returns the settings of a cold client that knows only the relay `bootstrap`.
    pub fn configure_fetch(&self, bootstrap: usize, sequences: RangeInclusive<u64>) -> FetchConfig {
        let viewer = ViewerConfig {
            bootstrap: vec![self.get_contact(bootstrap)],
            ..self.configure_viewer()
        };
        FetchConfig::new(&viewer, get_channel(), sequences)
    }

    /// Starts a fetch in place of the last one.
    pub fn start_fetch(&mut self, config: FetchConfig) -> Client<Fetcher> {
        if let Some(fetcher) = self.fetcher {
            self.kill_process(fetcher);
        }
        let fetcher = self
            .network
            .start_client(Fetcher::new(self.now(), config, 1));
        self.network.set_clock_offset(fetcher, self.clock_offset_ms);
        *self.fetcher.insert(fetcher)
    }

    /// Runs the fetch to its end, and asserts the promised bound of 10 s.
    pub fn finish_fetch(&mut self) -> Vec<FetchItem> {
        let (client, deadline) = (
            self.fetcher.unwrap(),
            self.now().instant + Duration::from_secs(10),
        );
        let mut items = Vec::new();
        loop {
            self.run_for(Duration::ZERO);
            let item = self.update_client(client, Fetcher::poll_item);
            let fetcher = self.get_client(client);
            match item {
                Some(item) => items.push(item),
                None if fetcher.is_finished() => return items,
                None => {
                    assert!(
                        fetcher.poll_timeout().is_some(),
                        "the fetch waits without a timer"
                    );
                    assert!(
                        self.now().instant < deadline,
                        "the fetch timed out after {} items",
                        items.len()
                    );
                    self.run_for(POLL_INTERVAL);
                }
            }
        }
    }

    /// Fetches `sequences` through the running relay with the worst rank.
    pub fn fetch_range(&mut self, sequences: RangeInclusive<u64>) -> Vec<FetchItem> {
        let bootstrap = self
            .get_order()
            .into_iter()
            .rfind(|&index| self.is_running(index));
        self.start_fetch(self.configure_fetch(bootstrap.unwrap_or(0), sequences));
        self.finish_fetch()
    }

    fn create_disk(&self, quota_bytes: u64) -> RelayDisk {
        let mut disk = RelayDisk::default();
        disk.segments.set_quota(quota_bytes);
        disk.write_records(self.roster.iter().cloned());
        disk
    }
}
