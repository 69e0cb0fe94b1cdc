//! A model of one relay's archive, honest or malicious.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::fixtures::derive_key;
use gust_log::{
    Advertisement, ControlRecord, Hash, Part, Payload, Signed, SignedBroadcastRecord, Statement,
};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, FetchMessage, Listing, Message, RegistrarAnswer,
    RegistrarRefusal, RelayQuery, SegmentId, SessionMessage,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// Flags its answers as unsynchronized.
    CatchUp,
    /// Never completes a handshake.
    Silent,
    /// Lists its segments and ignores `Get`.
    Withhold,
    /// Lists its segments and answers `Get` with `NotHeld` after `delay_ms`.
    Refuse {
        delay_ms: u64,
    },
    /// Sends the parts of each segment `interval_ms` apart.
    Drip {
        interval_ms: u64,
    },
    /// Delays every answer.
    Delay {
        delay_ms: u64,
    },
    /// Names only the relays from `first_rank` on.
    Lure {
        first_rank: usize,
    },
    /// Says every second that it is busy, and answers `Get` after `delay_ms`.
    Busy {
        delay_ms: u64,
    },
    /// Does not carry the channel.
    Block,
    /// Lists false segments at the first `claim_count` sequences of each request, and refuses them after 300 ms.
    Invent {
        claim_count: u64,
    },
    /// Replaces payloads.
    Alter,
    /// Holds its segments only as shards.
    Rebuild,
    /// The same, but too few other shards remain.
    FailRebuild,
    /// Answers `List` after 2.5 s, with a truncated page of false claims for `page_length` sequences.
    Paginate {
        page_length: u64,
    },
}

#[derive(Clone)]
pub struct ModelRelay {
    pub advertisement: Advertisement,
    /// The parts that the relay sends for each claim.
    pub segments: BTreeMap<SegmentId, Vec<Part>>,
    pub statements: Vec<Statement>,
    pub records: Vec<ControlRecord>,
    pub broadcasts: Vec<SignedBroadcastRecord>,
    pub behaviour: Behaviour,
    pub round_trip_ms: u64,
    /// During this interval the relay has no connections and refuses new ones.
    pub downtime_ms: std::ops::Range<u64>,
    pub clock_offset_ms: i64,
    pub started_at_sequence: u64,
    pub retained_from_sequence: u64,
    pub rebuilding_through_sequence: Option<u64>,
}

pub fn get_segment_id(parts: &[Part]) -> SegmentId {
    SegmentId::from_last_header(&parts[parts.len() - 1].header)
}

impl ModelRelay {
    pub fn store_parts(&mut self, parts: &[Part]) {
        for parts in parts.chunk_by(|_, next| next.header.position.part > 0) {
            self.segments.insert(get_segment_id(parts), parts.to_vec());
        }
    }

    pub fn replace_authority(&mut self) {
        let (mut content, authority) = (
            self.advertisement.content().clone(),
            derive_key("authority", 1),
        );
        let mut certificate = content.certificate.content().clone();
        certificate.authority = authority.public_key();
        content.certificate = Signed::sign(certificate, &authority);
        let mut keys = (0..).map(|index| derive_key("relay", index));
        let key = keys.find(|key| content.id() == key.public_key().into());
        self.advertisement = Signed::sign(content, &key.unwrap());
    }

    /// Lists a segment that does not exist, and sends `parts` for it.
    pub fn add_false_claim(&mut self, parts: &[Part], nonce: u64) {
        let id = SegmentId {
            last_hash: Hash::compute(&nonce.to_le_bytes()),
            is_complete: nonce.is_multiple_of(2),
            serial: nonce % 5,
            ..get_segment_id(parts)
        };
        self.segments.insert(id, parts.to_vec());
    }

    /// Returns the answers to `message`, each with its delay in ms.
    pub fn answer_message(&self, message: Message, order: &[Advertisement]) -> Vec<(u64, Message)> {
        let is_get = matches!(message, Message::Archive(ArchiveMessage::Get { .. }));
        let is_list = matches!(message, Message::Archive(ArchiveMessage::List { .. }));
        let compute_delay = |index: u64| match self.behaviour {
            Behaviour::Delay { delay_ms } => delay_ms,
            Behaviour::Refuse { delay_ms } | Behaviour::Busy { delay_ms } if is_get => delay_ms,
            Behaviour::Invent { .. } if is_get => 300,
            Behaviour::Drip { interval_ms } if is_get => interval_ms * index,
            Behaviour::Paginate { .. } if is_list => 2500,
            _ => 0,
        };
        let busy_seconds = match self.behaviour {
            Behaviour::Busy { delay_ms } if is_get => delay_ms / 1000,
            _ => 0,
        };
        let notices = (1..busy_seconds).map(|second| (second * 1000, ArchiveMessage::Busy.into()));
        let answers = (1..)
            .map(compute_delay)
            .zip(self.build_answers(message, order));
        notices.chain(answers).collect()
    }

    /// The same for a request that a proxy forwards.
    pub fn answer_proxied(&self, message: FetchMessage) -> Vec<(u64, Message)> {
        let relay = self.advertisement.id();
        let mut answers = self.answer_message(Message::Archive(message.into()), &[]);
        for (_, answer) in &mut answers {
            if let Message::Archive(inner) = answer {
                let message = Box::new(inner.clone().try_into().unwrap());
                *inner = ArchiveMessage::Proxied { relay, message };
            }
        }
        answers
    }

    fn build_answers(&self, message: Message, order: &[Advertisement]) -> Vec<Message> {
        let is_synchronized = self.behaviour != Behaviour::CatchUp;
        let order = match self.behaviour {
            Behaviour::Lure { first_rank } => order.get(first_rank..).unwrap_or_default(),
            _ => order,
        };
        match message {
            Message::Session(SessionMessage::GetRelays { query, count }) => {
                let selected = (order.iter())
                    .filter(|relay| !matches!(query, RelayQuery::Relay(id) if id != relay.id()));
                let relays = selected.take(count.into()).cloned().collect();
                vec![
                    SessionMessage::Relays {
                        query,
                        relays,
                        is_synchronized,
                    }
                    .into(),
                ]
            }
            Message::Broadcast(BroadcastMessage::GetRecords(request)) => {
                let answer = RegistrarAnswer {
                    registrars: order.iter().take(20).map(|relay| relay.id()).collect(),
                    refusal: (!is_synchronized).then_some(RegistrarRefusal::Unknown),
                };
                let message = BroadcastMessage::Records {
                    request_id: request.request_id,
                    answer,
                    records: self.broadcasts.clone(),
                    control_records: self.records.clone(),
                };
                vec![message.into()]
            }
            Message::Archive(ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            }) => {
                let ids = self.segments.keys().copied();
                let next = ids.clone().find(|id| id.sequence > last_sequence);
                let sequences = first_sequence..=next.map_or(last_sequence, |id| id.sequence);
                let mut listing = Listing {
                    channel,
                    segments: ids.filter(|id| sequences.contains(&id.sequence)).collect(),
                    statements: self.list_statements(&sequences),
                    previous_sequence: self
                        .segments
                        .keys()
                        .map(|id| id.sequence)
                        .rfind(|&sequence| sequence < first_sequence),
                    coded_sequences: Vec::new(),
                    is_truncated: false,
                    retained_from_sequence: self.retained_from_sequence,
                    rebuilding_through_sequence: self.rebuilding_through_sequence,
                    save_ages_seconds: Vec::new(),
                    started_at_sequence: self.started_at_sequence,
                    is_blocked: self.behaviour == Behaviour::Block,
                    is_synchronized,
                };
                if matches!(self.behaviour, Behaviour::Rebuild | Behaviour::FailRebuild) {
                    listing.coded_sequences =
                        listing.segments.iter().map(|id| id.sequence).collect();
                }
                if let Behaviour::Invent { claim_count } = self.behaviour {
                    let create_claim = |sequence| SegmentId {
                        sequence,
                        serial: 9,
                        is_complete: true,
                        last_part: 0,
                        last_hash: Hash::compute(self.advertisement.address.as_bytes()),
                    };
                    listing.segments = (first_sequence..first_sequence + claim_count)
                        .map(create_claim)
                        .collect();
                }
                if let Behaviour::Paginate { page_length } = self.behaviour {
                    let create_claim = |index: u64| SegmentId {
                        sequence: first_sequence + index % page_length,
                        serial: index,
                        is_complete: true,
                        last_part: 0,
                        last_hash: Hash::default(),
                    };
                    listing.segments = (0..512).map(create_claim).collect();
                    listing.is_truncated = true;
                }
                vec![ArchiveMessage::Listing(Box::new(listing)).into()]
            }
            Message::Archive(ArchiveMessage::Get {
                request, last_hash, ..
            }) => self
                .answer_get(request, last_hash)
                .into_iter()
                .map(Message::from)
                .collect(),
            _ => Vec::new(),
        }
    }

    fn list_statements(&self, sequences: &RangeInclusive<u64>) -> Vec<Statement> {
        let is_listed = |statement: &&Statement| {
            statement.sequences().start() <= sequences.end()
                && statement.sequences().end() >= sequences.start()
        };
        self.statements.iter().filter(is_listed).cloned().collect()
    }

    fn answer_get(&self, request: u32, last_hash: Hash) -> Vec<ArchiveMessage> {
        let segment = self
            .segments
            .iter()
            .find(|(id, _)| id.last_hash == last_hash);
        let mut parts = match (self.behaviour, segment) {
            (Behaviour::Withhold, _) => return Vec::new(),
            (Behaviour::Refuse { .. } | Behaviour::FailRebuild | Behaviour::Block, _)
            | (_, None) => {
                return vec![ArchiveMessage::NotHeld { request }];
            }
            (_, Some((_, parts))) => parts.clone(),
        };
        if self.behaviour == Behaviour::Alter {
            let index = request as usize % parts.len();
            parts[index].payload = Payload::new("altered");
        }
        let messages = parts
            .into_iter()
            .map(|part| ArchiveMessage::Data { request, part });
        messages
            .chain([ArchiveMessage::Sent { token: 0 }])
            .collect()
    }
}
