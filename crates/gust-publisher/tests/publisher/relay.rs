//! Scripted relays: the relay side of the protocol, with switchable faults.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::fixtures::derive_key;
use gust_log::*;
use gust_wire::*;

use crate::network::{Event, ONE_WAY_DELAY, TestNetwork, get_channel};

pub const BUSY_RETRY_AFTER_MS: u16 = 4000;
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// Paused or cut off: connections stay open, and nothing is answered.
    Silent,
    /// Acknowledges parts and forwards none.
    Withhold,
    /// Forwards all parts but the second of each segment.
    WithholdSome,
    /// Forwards parts only to other colluders.
    Collude,
    /// Like `Collude`, but announces each header to the swarm.
    AnnounceOnly,
    /// Is on the deny list, and acts as a member.
    Denied,
    /// Names only other such relays.
    Lure,
    /// Forwards parts a second late.
    Delay,
    /// Forwards parts just inside the failover timeout.
    DelaySlightly,
    /// Forwards parts so late that the other homes request them.
    Overloaded,
    /// Accepts subscriptions and sends them nothing.
    IgnoreSubscribers,
    /// Requests every part from the publisher, repeatedly.
    RequestAll,
    /// Takes segments only as uploads.
    IgnoreLiveParts,
    DiskFull,
    OmitReceipts,
    /// Stores segments, but no seal or vouch.
    DropStatements,
    ForgeReceipts,
    /// Forwards parts, but signs each receipt before it acknowledges the last part.
    SignReceiptsEarly,
    NotAdmitting,
    /// Refuses the channel for lack of capacity.
    Busy,
}

pub struct ScriptedRelay {
    pub advertisement: Advertisement,
    pub behaviour: Behaviour,
    pub clock_offset_ms: i64,
    /// One-way delay to the client and to the other relays.
    pub delay: Duration,
    /// Further round trips that the next part from the client takes.
    pub slow_start_round_trip_count: u32,
    /// When the client's latest message arrives. Later ones cannot overtake it.
    pub receives_at: Instant,
    pub publisher: Option<ConnectionId>,
    pub authenticated: Vec<ConnectionId>,
    /// The probe that last asked the relay to announce only the parts that it can fetch.
    prefetcher: Option<ConnectionId>,
    /// The claims of other encoders that precede that of the client.
    pub older_claim_count: u8,
    /// The links of other encoders that claim nothing.
    pub other_link_count: u8,
    pub statements: gust_log::StatementSet,
    /// Each part with its arrival time in Unix milliseconds.
    pub parts: BTreeMap<Position, (Part, u64)>,
}

impl ScriptedRelay {
    pub fn new(advertisement: Advertisement) -> Self {
        Self {
            advertisement,
            behaviour: Behaviour::Honest,
            clock_offset_ms: 0,
            delay: ONE_WAY_DELAY,
            slow_start_round_trip_count: 0,
            receives_at: Instant::default(),
            publisher: None,
            authenticated: Vec::new(),
            prefetcher: None,
            older_claim_count: 0,
            other_link_count: 0,
            statements: Default::default(),
            parts: BTreeMap::new(),
        }
    }

    fn iter_segment(&self, sequence: u64) -> impl Iterator<Item = &Part> {
        let positions = Position::new(sequence, 0)..Position::new(sequence + 1, 0);
        self.parts.range(positions).map(|(_, (part, _))| part)
    }

    fn get_head(&self) -> Option<SignedHeader> {
        self.parts
            .values()
            .next_back()
            .map(|(part, _)| part.header.clone())
    }

    pub fn sign_receipt(&self, last: Link) -> Signed<StorageReceipt> {
        let index = self
            .advertisement
            .address
            .trim_start_matches("relay-")
            .trim_end_matches(":1");
        let label = if self.behaviour == Behaviour::ForgeReceipts {
            "forger"
        } else {
            "relay"
        };
        let receipt = StorageReceipt {
            relay: self.advertisement.id(),
            channel: get_channel(),
            last,
        };
        Signed::sign(receipt, &derive_key(label, index.parse().unwrap()))
    }
}

impl TestNetwork {
    pub fn handle_message(&mut self, connection: ConnectionId, message: Message) {
        let Some(index) = self.find_running_relay(connection) else {
            self.aborted_upload_count += usize::from(
                !self.connections.contains_key(&connection)
                    && matches!(
                        message,
                        Message::Archive(ArchiveMessage::Store { is_final: true, .. })
                    ),
            );
            return;
        };
        let (channel, behaviour) = (self.control.channel(), self.relays[index].behaviour);
        let reply: Message = match message {
            Message::Session(SessionMessage::GetRelays { query, count }) => {
                let mut relays: Vec<_> = self
                    .relays
                    .iter()
                    .filter(|relay| behaviour != Behaviour::Lure || relay.behaviour == behaviour)
                    .map(|relay| relay.advertisement.clone())
                    .collect();
                if query == RelayQuery::Random {
                    fastrand::Rng::with_seed(connection.0).shuffle(&mut relays);
                }
                relays.truncate(count.into());
                SessionMessage::Relays {
                    query,
                    relays,
                    is_synchronized: true,
                }
                .into()
            }
            Message::Session(SessionMessage::Ping) => SessionMessage::Pong {
                unix_ms: self.now.unix_ms,
            }
            .into(),
            Message::Broadcast(BroadcastMessage::Keep(record)) => {
                BroadcastMessage::Kept(record.hash()).into()
            }
            Message::Broadcast(request) => {
                let registrars = self.relays.iter().take(gust_log::REGISTRAR_COUNT);
                let answer = gust_wire::RegistrarAnswer {
                    registrars: registrars.map(|relay| relay.advertisement.id()).collect(),
                    refusal: None,
                };
                match request {
                    gust_wire::BroadcastMessage::GetRecords(request) => {
                        gust_wire::BroadcastMessage::Records {
                            request_id: request.request_id,
                            answer,
                            records: Vec::new(),
                            control_records: Vec::new(),
                        }
                    }
                    _ => gust_wire::BroadcastMessage::Registered(answer),
                }
                .into()
            }
            Message::Control(ControlMessage::GetRelayDenials) => {
                let authority = derive_key("authority", 0);
                let denied = self
                    .relays
                    .iter()
                    .filter(|relay| relay.behaviour == Behaviour::Denied);
                let records: Vec<_> = denied
                    .map(|relay| {
                        let denial = Denial {
                            authority: authority.public_key(),
                            subject: relay.advertisement.id().into(),
                            serial: 1,
                            is_denied: true,
                        };
                        ControlRecord::Denial(Signed::sign(denial, &authority))
                    })
                    .collect();
                if records.is_empty() {
                    return;
                }
                ControlMessage::Records(records).into()
            }
            Message::Control(ControlMessage::GetChannel(_)) => ControlMessage::Channel {
                channel,
                records: self.control.to_records(),
                is_synchronized: true,
            }
            .into(),
            Message::Control(ControlMessage::Submit(record))
                if behaviour == Behaviour::NotAdmitting =>
            {
                ControlMessage::Refused {
                    key: record.key(),
                    reason: SubmitRefusal::NotAdmitted,
                }
                .into()
            }
            Message::Control(ControlMessage::Submit(record)) => ControlMessage::Stored {
                key: record.key(),
                version: record.version(),
            }
            .into(),
            Message::Ingest(IngestMessage::Publish(_)) if behaviour == Behaviour::NotAdmitting => {
                IngestMessage::Refused {
                    channel,
                    reason: ReferralReason::NotAdmitted,
                    retry_after_ms: 0,
                }
                .into()
            }
            Message::Ingest(IngestMessage::Publish(_)) if behaviour == Behaviour::Busy => {
                IngestMessage::Refused {
                    channel,
                    reason: ReferralReason::Full,
                    retry_after_ms: BUSY_RETRY_AFTER_MS,
                }
                .into()
            }
            Message::Ingest(IngestMessage::Authenticate(proof)) => {
                proof.verify(channel).unwrap();
                assert_eq!(proof.relay, self.relays[index].advertisement.id());
                return self.relays[index].authenticated.push(connection);
            }
            Message::Ingest(IngestMessage::Lease(_)) => IngestMessage::Leases {
                channel,
                is_leased: false,
                takeovers: Vec::new(),
            }
            .into(),
            Message::Ingest(IngestMessage::Claim(_)) => IngestMessage::Claimed {
                channel,
                index: self.relays[index].older_claim_count,
                other_link_count: self.relays[index].other_link_count,
            }
            .into(),
            Message::Ingest(IngestMessage::Publish(_)) => {
                self.relays[index].publisher = Some(connection);
                IngestMessage::Accepted {
                    channel,
                    head: self.relays[index]
                        .get_head()
                        .map_or(Head::NoBroadcast, Head::Known),
                }
                .into()
            }
            Message::Live(LiveMessage::Prefetch(_)) => {
                self.relays[index].prefetcher = Some(connection);
                return;
            }
            Message::Live(LiveMessage::Subscribe(Subscription {
                mode: gust_wire::SubscriptionMode::Control,
                ..
            })) if behaviour == Behaviour::NotAdmitting => LiveMessage::Referral {
                channel,
                reason: ReferralReason::NotAdmitted,
                relays: Vec::new(),
                retry_after_ms: 0,
            }
            .into(),
            Message::Live(request @ LiveMessage::Subscribe(Subscription { mode, .. })) => {
                // The repeated answer stands for the subscription's headers.
                self.schedule_event(
                    Duration::from_secs(1),
                    Event::ToRelay(connection, request.into()),
                );
                let honest = self.relays.iter().filter(|relay| {
                    matches!(
                        relay.behaviour,
                        Behaviour::Honest | Behaviour::DelaySlightly | Behaviour::Overloaded
                    ) || relay.behaviour == Behaviour::AnnounceOnly
                        && self.relays[index].prefetcher != Some(connection)
                });
                let head = honest
                    .filter_map(ScriptedRelay::get_head)
                    .max_by_key(|head| head.position)
                    .filter(|_| behaviour != Behaviour::IgnoreSubscribers);
                LiveMessage::Subscribed {
                    channel,
                    mode,
                    head: head.map_or(Head::NoBroadcast, Head::Known),
                    oldest_sequence: None,
                }
                .into()
            }
            Message::Live(LiveMessage::Part(part)) => {
                return self.receive_live_part(index, part, false);
            }
            Message::Live(LiveMessage::Header(header)) if behaviour == Behaviour::RequestAll => {
                LiveMessage::GetParts {
                    channel,
                    first: Position::default(),
                    last: header.position,
                }
                .into()
            }
            Message::Live(LiveMessage::Header(header)) => {
                return self.schedule_event(
                    FAILOVER_TIMEOUT,
                    Event::Overdue(connection, header.position),
                );
            }
            Message::Archive(ArchiveMessage::Statement(_))
                if behaviour == Behaviour::DropStatements =>
            {
                return;
            }
            Message::Archive(ArchiveMessage::Statement(statement)) => {
                assert!(!statement.is_void(self.control.floor()));
                self.relays[index]
                    .statements
                    .insert(channel, &statement)
                    .unwrap();
                let hash = statement.hash();
                ArchiveMessage::StatementStored { channel, hash }.into()
            }
            Message::Archive(ArchiveMessage::List {
                first_sequence,
                last_sequence,
                ..
            }) => {
                let (relay, sequences) = (&self.relays[index], first_sequence..=last_sequence);
                let last_parts =
                    (sequences.clone()).filter_map(|sequence| relay.iter_segment(sequence).last());
                ArchiveMessage::Listing(Box::new(Listing {
                    channel,
                    segments: Vec::from_iter(
                        last_parts.map(|part| SegmentId::from_last_header(&part.header)),
                    ),
                    coded_sequences: Default::default(),
                    statements: Vec::from_iter(relay.statements.iter_range(sequences).cloned()),
                    previous_sequence: Default::default(),
                    is_truncated: Default::default(),
                    retained_from_sequence: Default::default(),
                    is_synchronized: true,
                    rebuilding_through_sequence: Default::default(),
                    save_ages_seconds: Default::default(),
                    started_at_sequence: Default::default(),
                    is_blocked: false,
                }))
                .into()
            }
            Message::Archive(ArchiveMessage::Get {
                request, sequence, ..
            }) => {
                for part in Vec::from_iter(self.relays[index].iter_segment(sequence).cloned()) {
                    self.send_reply(connection, ArchiveMessage::Data { request, part });
                }
                ArchiveMessage::Sent { token: 0 }.into()
            }
            Message::Archive(ArchiveMessage::Store { part, is_final }) => {
                let sequence = part.header.position.sequence;
                let (statements, last) = (&self.relays[index].statements, part.header.link());
                let is_sealed = part.header.flags.is_last
                    || statements
                        .find_signed_end(last, part.header.serial())
                        .is_some();
                if is_final
                    && self.control.is_revoked(part.header.serial())
                    && statements.find_vouch(last, self.control.floor()).is_none()
                {
                    return;
                }
                self.insert_part(index, part);
                if is_final && is_sealed {
                    self.acknowledge_segment(index, sequence, true);
                }
                return;
            }
            _ => return,
        };
        self.send_reply(connection, reply);
    }

    pub fn request_overdue_part(&mut self, connection: ConnectionId, position: Position) {
        if self
            .find_running_relay(connection)
            .is_some_and(|index| !self.relays[index].parts.contains_key(&position))
        {
            self.send_reply(
                connection,
                LiveMessage::GetParts {
                    channel: self.control.channel(),
                    first: position,
                    last: position,
                },
            );
        }
    }

    pub fn receive_live_part(&mut self, index: usize, part: Part, is_swapped: bool) {
        let (behaviour, position) = (self.relays[index].behaviour, part.header.position);
        if matches!(behaviour, Behaviour::Silent | Behaviour::IgnoreLiveParts)
            || is_swapped && behaviour == Behaviour::RequestAll
            || self.control.is_revoked(part.header.serial())
            || self.control.is_compromised()
        {
            return;
        }
        self.insert_part(index, part.clone());
        if behaviour == Behaviour::SignReceiptsEarly {
            self.acknowledge_segment(index, position.sequence, false);
        }
        self.send_to_publisher(
            index,
            IngestMessage::Received {
                channel: part.header.channel,
                first: position,
                last: position,
            },
        );
        self.acknowledge_segment(index, position.sequence, false);
        let delay = match behaviour {
            _ if is_swapped => return,
            Behaviour::Withhold => return,
            Behaviour::WithholdSome if position.part == 1 => return,
            Behaviour::Delay => Duration::from_secs(1),
            Behaviour::DelaySlightly => Duration::from_millis(250),
            Behaviour::Overloaded => Duration::from_millis(700),
            _ => self.relays[index].delay,
        };
        for other in (0..self.relays.len()).filter(|&other| other != index) {
            let is_excluded = matches!(behaviour, Behaviour::Collude | Behaviour::AnnounceOnly)
                && self.relays[other].behaviour != behaviour;
            if !is_excluded
                && self.relays[other]
                    .publisher
                    .is_some_and(|connection| self.connections.contains_key(&connection))
            {
                self.schedule_event(delay, Event::Swap(other, part.clone()));
            }
        }
    }

    pub fn insert_part(&mut self, index: usize, part: Part) {
        ChannelVerifier::new(self.control.channel())
            .verify_part(part.clone())
            .unwrap();
        self.relays[index]
            .parts
            .entry(part.header.position)
            .or_insert((part, self.now.unix_ms));
    }

    fn acknowledge_segment(&mut self, index: usize, sequence: u64, is_final: bool) {
        let relay = &self.relays[index];
        let parts: Vec<_> = relay
            .parts
            .range(Position::new(sequence, 0)..Position::new(sequence + 1, 0))
            .collect();
        let (position, (last, _)) = parts[parts.len() - 1];
        if usize::from(position.part) + 1 != parts.len() || !(is_final || last.header.flags.is_last)
        {
            return;
        }
        let message = match relay.behaviour {
            Behaviour::OmitReceipts => return,
            Behaviour::DiskFull => ArchiveMessage::StoreRefused {
                channel: last.header.channel,
                sequence,
            },
            _ => ArchiveMessage::Receipt(relay.sign_receipt(last.header.link())),
        };
        self.send_to_publisher(index, message);
    }

    fn find_running_relay(&self, connection: ConnectionId) -> Option<usize> {
        self.connections
            .get(&connection)
            .copied()
            .filter(|&index| self.relays[index].behaviour != Behaviour::Silent)
    }
}
