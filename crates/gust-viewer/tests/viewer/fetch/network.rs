//! Connects a fetcher to modelled relays, with handshakes, round trips and a shared downlink.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_log::{
    Advertisement, BroadcastId, ChannelId, ControlRecord, LogWriter, Part, PartDraft, PartFlags,
    Payload, Revocation, SessionKey, Signed, Statement,
};
use gust_testnet::{EventQueue, ScriptedRelays, create_input, create_welcome};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{
    FetchConfig, FetchItem, FetchMode, FetchedSegment, Fetcher, MissingReason, RangeFetcher,
};
use gust_wire::{
    Admission, ArchiveMessage, CloseReason, Command, ConnectionId, Contact, ControlMessage, Input,
    Instant, Message, Network, Node, Now, Outbox, SegmentId, StorageOrder,
};

use super::relay::{Behaviour, ModelRelay};

/// The first sequence of every stream, an hour before the fetch.
pub const FIRST: u64 = 1_800_000_000;
pub const RELAY_COUNT: usize = 25;
pub const ROUND_TRIP_MS: u64 = 100;
/// TCP and TLS.
const HANDSHAKE_ROUND_TRIPS: u64 = 2;

/// In storage order.
static ROSTER: LazyLock<Vec<Advertisement>> = LazyLock::new(|| {
    let authority = derive_key("authority", 0);
    let relays = (0..RELAY_COUNT as u64)
        .map(|index| create_relay(&authority, index, &format!("d{index}"), 1000).1);
    let mut order = StorageOrder::new(get_channel(), [authority.public_key()].into());
    order.add_relays(relays.collect()).unwrap();
    order.to_vec()
});

/// Indexed by serial.
static KEYS: LazyLock<[SessionKey; 4]> = LazyLock::new(|| {
    [0, 1, 2, 3]
        .map(|serial| create_session_key(&derive_key("channel", 0), serial, FIRST..=FIRST + 7200))
});

pub struct ModelNetwork {
    /// In storage order.
    pub relays: Vec<ModelRelay>,
    client: Client,
    /// A viewer takes no item with a defect, since it expects an upload.
    pub awaits_upload: bool,
    pub time_ms: u64,
    /// Shared equally by the connections that have data in transit.
    pub downlink_bytes_per_ms: usize,
    pub received_bytes: usize,
    /// The index of each dialled relay.
    pub dials: Vec<usize>,
    /// The control records that the fetcher sent.
    pub reported_records: Vec<ControlRecord>,
    connections: BTreeMap<ConnectionId, Connection>,
}

/// A viewer drives its range itself.
enum Client {
    Fetch(Box<Fetcher>),
    Playback(Box<RangeFetcher>, Outbox),
}

struct Connection {
    relay_index: usize,
    established_at_ms: u64,
    /// Each input with its earliest arrival time.
    inputs: EventQueue<u64, Input>,
    /// Bytes of the next inputs that have crossed the downlink.
    transferred_bytes: usize,
    /// The end of the listed range, and the segments that the relay has listed or announced.
    watch: Option<(u64, BTreeSet<SegmentId>)>,
}

pub fn get_channel() -> ChannelId {
    KEYS[0].delegation.channel
}

/// Returns honest relays with empty disks.
pub fn create_relays() -> Vec<ModelRelay> {
    let create_model = |advertisement| ModelRelay {
        advertisement,
        segments: BTreeMap::new(),
        statements: Vec::new(),
        records: Vec::new(),
        broadcasts: Vec::new(),
        behaviour: Behaviour::Honest,
        round_trip_ms: ROUND_TRIP_MS,
        downtime_ms: 0..0,
        clock_offset_ms: 0,
        started_at_sequence: 0,
        retained_from_sequence: 0,
        rebuilding_through_sequence: None,
    };
    ROSTER.iter().cloned().map(create_model).collect()
}

/// Returns the settings of a cold client that knows the five relays of the worst ranks.
pub fn configure_fetch(sequences: RangeInclusive<u64>) -> FetchConfig {
    let network = Network {
        authorities: [ROSTER[0].certificate.authority].into(),
        admission: Admission::Open,
        bootstrap: ROSTER[RELAY_COUNT - 5..]
            .iter()
            .map(|relay| Contact::from_relay(relay))
            .collect(),
        ..Network::default()
    };
    FetchConfig::new(&ViewerConfig::new(&network), get_channel(), sequences)
}

pub fn start_broadcast(first_sequence: u64, nonce: u32) -> LogWriter {
    LogWriter::new(
        BroadcastId {
            first_sequence,
            nonce,
        },
        None,
    )
}

/// Appends `part_count` parts with `payload`, five to a segment, with the key numbered `serial`.
pub fn sign_parts(
    mut writer: LogWriter,
    serial: u64,
    part_count: usize,
    payload: &[u8],
) -> Vec<Part> {
    let payload = Payload::new(payload.to_vec());
    let sign_part = |_| {
        let draft = PartDraft {
            payload: payload.clone(),
            flags: PartFlags {
                is_last: writer.next_position().part == 4,
                ..PartFlags::default()
            },
            ..PartDraft::default()
        };
        writer.append_part(&KEYS[serial as usize], draft).unwrap()
    };
    (0..part_count).map(sign_part).collect()
}

/// Returns `prefix` and `part_count` further parts. Without a prefix, the broadcast starts at [`FIRST`].
pub fn sign_branch(prefix: &[Part], serial: u64, part_count: usize, payload: &[u8]) -> Vec<Part> {
    let writer = prefix.last().map_or(start_broadcast(FIRST, 0), |last| {
        LogWriter::from_head(&last.header)
    });
    [prefix, &sign_parts(writer, serial, part_count, payload)].concat()
}

/// Signs that a segment ends with `parts`.
pub fn sign_seal(parts: &[Part], serial: u64) -> Statement {
    Statement::sign_seal(&KEYS[serial as usize], parts[parts.len() - 1].header.link())
}

/// Vouches for the segments in `parts`.
pub fn sign_vouches(parts: &[Part], serial: u64) -> Vec<Statement> {
    let segments = parts.chunk_by(|_, next| next.header.position.part > 0);
    let links: Vec<_> = segments
        .map(|parts| parts[parts.len() - 1].header.link())
        .collect();
    Statement::sign_vouches(&KEYS[serial as usize], &links)
}

pub fn sign_revocation(floor: u64) -> ControlRecord {
    let revocation = Revocation {
        channel: get_channel(),
        floor,
    };
    ControlRecord::Revocation(Signed::sign(revocation, &derive_key("channel", 0)))
}

#[track_caller]
pub fn expect_segment(item: &FetchItem) -> &FetchedSegment {
    match item {
        FetchItem::Segment(segment) => segment,
        FetchItem::Missing(range) => panic!("expected a segment, but {range}"),
    }
}

pub fn is_disputed(segment: &FetchedSegment) -> bool {
    segment.defect == Some(MissingReason::Forked)
}

/// Returns the parts of `items`, which must all be segments.
pub fn collect_parts(items: &[FetchItem]) -> Vec<Part> {
    let parts = items.iter().flat_map(|item| &expect_segment(item).parts);
    parts.map(|part| part.to_part()).collect()
}

impl ModelNetwork {
    pub fn new(relays: &[ModelRelay], config: FetchConfig, seed: u64) -> Self {
        let (now, mut outbox) = (convert_to_now(0), Outbox::default());
        let client = match config.mode {
            FetchMode::Playback => Client::Playback(
                RangeFetcher::new(now, config, seed, &mut outbox).into(),
                outbox,
            ),
            _ => Client::Fetch(Fetcher::new(now, config, seed).into()),
        };
        Self {
            relays: relays.to_vec(),
            client,
            awaits_upload: false,
            time_ms: 0,
            downlink_bytes_per_ms: 1 << 30,
            received_bytes: 0,
            dials: Vec::new(),
            reported_records: Vec::new(),
            connections: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> Now {
        convert_to_now(self.time_ms)
    }

    pub fn get_fetcher(&self) -> &Fetcher {
        match &self.client {
            Client::Fetch(fetcher) => fetcher,
            Client::Playback(..) => panic!("expected a fetch"),
        }
    }

    pub fn get_range(&self) -> &RangeFetcher {
        match &self.client {
            Client::Fetch(fetcher) => fetcher.range(),
            Client::Playback(range, _) => range,
        }
    }

    pub fn update_range(&mut self, update: impl FnOnce(&mut RangeFetcher, Now, &mut Outbox)) {
        match &mut self.client {
            Client::Playback(range, outbox) => update(range, convert_to_now(self.time_ms), outbox),
            Client::Fetch(_) => panic!("expected a playback"),
        }
    }

    pub fn poll_item(&mut self) -> Option<FetchItem> {
        let now = self.now();
        match &mut self.client {
            Client::Fetch(fetcher) => fetcher.poll_item(now),
            Client::Playback(range, outbox) => {
                let has_defect = range.peek_item(now, outbox)?.get_defect().is_some();
                (!has_defect || !self.awaits_upload).then(|| range.take_item(now, outbox))?
            }
        }
    }

    pub fn finish_fetch(&mut self) -> Vec<FetchItem> {
        std::iter::from_fn(|| self.fetch_next()).collect()
    }

    pub fn fetch_next(&mut self) -> Option<FetchItem> {
        let deadline_ms = self.time_ms + 120_000;
        loop {
            let item = self.poll_item();
            if item.is_some() || self.client.is_finished() {
                return item;
            }
            assert!(
                self.client.poll_timeout().is_some(),
                "the fetch waits without a timer"
            );
            assert!(self.time_ms < deadline_ms, "the fetch makes no progress");
            self.advance_time(deadline_ms);
        }
    }

    /// Runs the network without consuming items.
    pub fn run_until(&mut self, time_ms: u64) {
        while self.time_ms < time_ms {
            if self.awaits_upload {
                self.update_range(|range, now, outbox| _ = range.peek_item(now, outbox));
            }
            self.advance_time(time_ms);
        }
    }

    fn advance_time(&mut self, limit_ms: u64) {
        while let Some(command) = self.client.poll_command() {
            self.execute_command(command);
        }
        self.announce_segments();
        self.time_ms = self.find_next_event().clamp(self.time_ms + 1, limit_ms);
        let now = self.now();
        for input in self.take_inputs() {
            self.received_bytes += measure_input(&input);
            self.client.handle_input(now, input);
        }
        self.client.handle_timeout(now);
    }

    fn announce_segments(&mut self) {
        for (&connection, state) in &mut self.connections {
            let (relay, Some((last_sequence, known))) =
                (&self.relays[state.relay_index], &mut state.watch)
            else {
                continue;
            };
            for &id in relay
                .segments
                .keys()
                .filter(|id| id.sequence <= *last_sequence && known.insert(**id))
            {
                let message = ArchiveMessage::Stored {
                    channel: get_channel(),
                    id,
                };
                let due_ms = self.time_ms + relay.round_trip_ms / 2;
                state
                    .inputs
                    .push_event(due_ms, create_input(connection, message));
            }
        }
    }

    fn find_next_event(&self) -> u64 {
        let timer = self
            .client
            .poll_timeout()
            .map(|due_at| (due_at - convert_to_now(0).instant).as_millis() as u64);
        let events = self.connections.values().flat_map(|connection| {
            let crash_ms = self.relays[connection.relay_index].downtime_ms.start;
            let arrival_ms = connection.inputs.peek_event().map(|(time_ms, _)| time_ms);
            [arrival_ms, (crash_ms > self.time_ms).then_some(crash_ms)]
        });
        events.chain([timer]).flatten().min().unwrap_or(u64::MAX)
    }

    fn take_inputs(&mut self) -> Vec<Input> {
        let time_ms = self.time_ms;
        let is_active = |state: &Connection| {
            state
                .inputs
                .peek_event()
                .is_some_and(|(due_ms, _)| due_ms <= time_ms)
        };
        let active_count = self
            .connections
            .values()
            .filter(|state| is_active(state))
            .count();
        let mut inputs = Vec::new();
        self.connections.retain(|&connection, state| {
            if self.relays[state.relay_index].downtime_ms.start == time_ms {
                inputs.push(Input::Closed {
                    connection,
                    reason: CloseReason::Disconnected,
                });
                return false;
            }
            state.transferred_bytes += self.downlink_bytes_per_ms / active_count.max(1);
            while state
                .inputs
                .peek_event()
                .is_some_and(|(_, input)| measure_input(input) <= state.transferred_bytes)
                && let Some((_, input)) = state.inputs.pop_event(time_ms)
            {
                state.transferred_bytes -= measure_input(&input);
                inputs.push(input);
            }
            if !is_active(state) {
                state.transferred_bytes = 0;
            } else {
                let byte_count = self.downlink_bytes_per_ms / active_count.max(1);
                self.client
                    .handle_partial_frame(convert_to_now(time_ms), connection, byte_count);
            }
            true
        });
        inputs
    }
}

impl Client {
    fn is_finished(&self) -> bool {
        match self {
            Self::Fetch(fetcher) => fetcher.is_finished(),
            Self::Playback(range, _) => range.is_finished(),
        }
    }
}

impl Node for Client {
    fn handle_input(&mut self, now: Now, input: Input) {
        match self {
            Self::Fetch(fetcher) => fetcher.handle_input(now, input),
            Self::Playback(range, outbox) => range.handle_input(now, outbox, input),
        }
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, byte_count: usize) {
        match self {
            Self::Fetch(fetcher) => fetcher.handle_partial_frame(now, connection, byte_count),
            Self::Playback(range, _) => range.handle_partial_frame(now, connection, byte_count),
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        match self {
            Self::Fetch(fetcher) => fetcher.handle_timeout(now),
            Self::Playback(range, outbox) => range.handle_timeout(now, outbox),
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        match self {
            Self::Fetch(fetcher) => fetcher.poll_timeout(),
            Self::Playback(range, _) => range.poll_timeout(),
        }
    }

    fn poll_command(&mut self) -> Option<Command> {
        match self {
            Self::Fetch(fetcher) => fetcher.poll_command(),
            Self::Playback(_, outbox) => outbox.poll_command(),
        }
    }
}

impl ScriptedRelays for ModelNetwork {
    fn iter_relays(&self) -> impl Iterator<Item = &Advertisement> {
        ROSTER.iter()
    }

    fn handle_dial(&mut self, connection: ConnectionId, relay_index: usize) {
        let relay = &self.relays[relay_index];
        self.dials.push(relay_index);
        let established_at_ms = self.time_ms + HANDSHAKE_ROUND_TRIPS * relay.round_trip_ms;
        let mut inputs = EventQueue::default();
        if relay.behaviour == Behaviour::Silent {
            return;
        } else if relay.downtime_ms.contains(&self.time_ms) {
            let reason = CloseReason::ConnectFailed;
            inputs.push_event(
                self.time_ms + relay.round_trip_ms,
                Input::Closed { connection, reason },
            );
        } else {
            let peer = Some(relay.advertisement.id());
            let welcome = create_welcome(
                &relay.advertisement,
                (self.now().unix_ms).saturating_add_signed(relay.clock_offset_ms),
            );
            inputs.push_event(established_at_ms, Input::Connected { connection, peer });
            inputs.push_event(
                established_at_ms + relay.round_trip_ms,
                create_input(connection, welcome),
            );
        }
        let state = Connection {
            relay_index,
            established_at_ms,
            inputs,
            transferred_bytes: 0,
            watch: None,
        };
        self.connections.insert(connection, state);
    }

    fn handle_send(&mut self, connection: ConnectionId, message: Message) {
        if let Message::Control(ControlMessage::Records(records)) = message {
            return self.reported_records.extend(records);
        }
        let Some(state) = self.connections.get_mut(&connection) else {
            return;
        };
        let relay = &self.relays[state.relay_index];
        if let Message::Archive(ArchiveMessage::List { last_sequence, .. }) = message {
            state.watch = Some((last_sequence, relay.segments.keys().copied().collect()));
        }
        let arrival_ms = self.time_ms.max(state.established_at_ms) + relay.round_trip_ms;
        let order = Vec::from_iter(self.relays.iter().map(|relay| relay.advertisement.clone()));
        let answers = match message {
            Message::Archive(ArchiveMessage::Proxied { relay, message }) => {
                let index = order
                    .iter()
                    .position(|holder| holder.id() == relay)
                    .unwrap();
                self.relays[index].answer_proxied(*message)
            }
            message => relay.answer_message(message, &order),
        };
        for (delay_ms, message) in answers {
            state
                .inputs
                .push_event(arrival_ms + delay_ms, create_input(connection, message));
        }
    }

    fn handle_close(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }
}

pub fn convert_to_now(time_ms: u64) -> Now {
    Now {
        instant: Instant::from_micros((60_000 + time_ms) * 1000),
        unix_ms: (FIRST + 3600) * 1000 + time_ms,
    }
}

fn measure_input(input: &Input) -> usize {
    match input {
        Input::Message {
            message: Message::Archive(ArchiveMessage::Data { part, .. }),
            ..
        } => part.payload.len(),
        Input::Message {
            message: Message::Archive(ArchiveMessage::Proxied { message, .. }),
            ..
        } if let gust_wire::FetchMessage::Data { part, .. } = &**message => part.payload.len(),
        _ => 0,
    }
}
