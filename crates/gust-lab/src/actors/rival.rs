//! A thief or duplicated encoder: it signs its own chain with a delegated key and hands it to
//! chosen relays. The product's publisher refuses to do this, so it uses the log writer directly.

use gust_check::{Author, ChannelRank, MILLISECOND, RelayIndex, SECOND, Time};
use gust_log::{
    BroadcastId, Hash, Link, LogWriter, Part, PartDraft, PartFlags, PartHeader, Payload, Position,
    SessionKey,
};
use gust_malicious::IngestLinks;
use gust_wire::{Node, Now};
use rand::prelude::*;

use super::client::Role;
use super::{Environment, Recorder, convert_to_time};
use crate::director::{ClientAction, EventIndex, KeyExport};
use crate::scenario::{EquivocateMode, EventKind, LeakMode, convert_seconds};
use crate::workload::{Party, SeededRng};

const PARTS_PER_SEGMENT: u16 = 5;
const PART_INTERVAL: Time = SECOND / PARTS_PER_SEGMENT as Time;
const PAYLOAD_LENGTH: usize = 4096;
/// After its last part the rival keeps its connections open this long, so that the part arrives.
const LINGER_TIME: Time = 5 * SECOND;

pub(super) struct Rival {
    links: IngestLinks,
    channel: ChannelRank,
    author: Author,
    key: SessionKey,
    chain: Chain,
    last_sequence: u64,
    /// Positions up to this one exist already, so a duplicated encoder signs them at once.
    backlog_end: Option<Position>,
    /// Subtracted from the clock to give backdated parts their old capture times.
    backdating_ms: u64,
    next_part_time: Time,
    stop_time: Time,
    is_finished: bool,
    rng: SeededRng,
}

enum Chain {
    OwnMedia(LogWriter),
    /// Copies of the streamer's parts. It holds the hash that the next copy links to.
    Copies(Hash),
}

impl Rival {
    pub fn new(
        environment: &Environment,
        event: EventIndex,
        relays: &[RelayIndex],
        export: KeyExport,
        now: Now,
    ) -> Self {
        let time = convert_to_time(now.instant);
        let mut rng =
            SeededRng::from_seed(environment.derive_seed(Party::EventClient(event), time));
        let event = &environment.plan.scenario.events[event as usize];
        let KeyExport {
            key,
            head,
            first_sequence,
            fork_point,
        } = export;
        let writer = match fork_point {
            Some(header) => LogWriter::from_head(&header),
            None => LogWriter::new(
                BroadcastId {
                    first_sequence,
                    nonce: rng.random(),
                },
                None,
            ),
        };
        let contacts = relays
            .iter()
            .map(|&relay| environment.get_contact(relay))
            .collect();
        let mut rival = Self {
            links: IngestLinks::new(key.clone(), contacts),
            channel: event.kind.get_channel().unwrap_or_default(),
            author: Author::Thief,
            chain: Chain::OwnMedia(writer),
            last_sequence: key.delegation.last_sequence,
            key,
            backlog_end: None,
            backdating_ms: 0,
            next_part_time: time,
            stop_time: event
                .for_s
                .map_or(environment.plan.get_load_end_time(), |for_s| {
                    time + convert_seconds(for_s)
                }),
            is_finished: false,
            rng,
        };
        match event.kind {
            EventKind::LeakKey {
                mode: LeakMode::Backdate,
                ..
            } => {
                rival.backdating_ms = head.position.sequence.saturating_sub(first_sequence) * 1000;
            }
            EventKind::Equivocate { mode, segments, .. } => {
                rival.author = Author::Duplicate;
                rival.last_sequence = rival
                    .last_sequence
                    .min(first_sequence + u64::from(segments) - 1);
                rival.backlog_end = Some(head.position);
                if mode == EquivocateMode::PrevOnly {
                    rival.chain = Chain::Copies(Hash(rival.rng.random()));
                    rival.next_part_time = Time::MAX;
                }
            }
            _ => {}
        }
        rival
    }

    /// Returns `None` past the last sequence.
    fn sign_own_part(&mut self, now: Now) -> Option<Part> {
        let Chain::OwnMedia(writer) = &mut self.chain else {
            return None;
        };
        let position = Some(writer.next_position())
            .filter(|position| position.sequence <= self.last_sequence)?;
        let draft = PartDraft {
            payload: Payload::new(self.rng.random::<[u8; PAYLOAD_LENGTH]>().to_vec()),
            init: None,
            flags: PartFlags {
                is_keyframe: position.part == 0,
                is_last: position.part + 1 >= PARTS_PER_SEGMENT,
                ..PartFlags::default()
            },
            capture_time_ms: now.unix_ms
                - self.backdating_ms
                - (PART_INTERVAL / MILLISECOND) as u64,
        };
        writer.append_part(&self.key, draft).ok()
    }

    /// Returns `None` for a part that has no backlink to change or that the key may not sign.
    fn sign_copy(&mut self, part: Part) -> Option<Part> {
        let Chain::Copies(hash) = &mut self.chain else {
            return None;
        };
        let previous = part
            .header
            .previous
            .filter(|_| part.header.position.sequence <= self.last_sequence)?;
        let header = self.key.sign_record(PartHeader {
            previous: Some(Link {
                hash: *hash,
                ..previous
            }),
            delegation_hash: self.key.delegation.hash(),
            ..part.header.content().clone()
        });
        *hash = header.hash();
        Some(Part { header, ..part })
    }

    fn publish_part(&mut self, time: Time, part: Part, recorder: &mut Recorder) {
        recorder.record(
            time,
            recorder.describe_signature(self.channel, self.author, &part, time),
        );
        self.links.publish_part(part);
    }
}

impl Role for Rival {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.links)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        let time = convert_to_time(now.instant);
        while self.next_part_time <= time {
            let Some(part) = self.sign_own_part(now).filter(|_| time < self.stop_time) else {
                (self.next_part_time, self.stop_time) = (Time::MAX, time);
                break;
            };
            if Some(part.header.position) >= self.backlog_end {
                self.next_part_time += PART_INTERVAL;
            }
            self.publish_part(time, part, recorder);
        }
        self.is_finished = time >= self.stop_time + LINGER_TIME;
        (!self.is_finished).then(|| self.next_part_time.min(self.stop_time + LINGER_TIME))
    }

    fn handle_action(&mut self, now: Now, action: ClientAction, recorder: &mut Recorder) {
        if let ClientAction::CopyPart(part) = action
            && let Some(copy) = self.sign_copy(part)
        {
            self.publish_part(convert_to_time(now.instant), copy, recorder);
        }
    }

    fn is_finished(&self) -> bool {
        self.is_finished
    }
}
