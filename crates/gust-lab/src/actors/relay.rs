//! A relay whose traffic and control state are recorded, and which can turn malicious.

use std::borrow::{Borrow, BorrowMut};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_check::{ChannelRank, Digest, NodeRole, Record, RelayIndex, SECOND, Time};
use gust_log::{ChannelId, ControlRecord, RecordKey, RecordKind, SignedHeader};
use gust_malicious::inspect::{get_part, get_records, iter_headers};
use gust_malicious::{AttackSettings, MaliciousRelay};
use gust_swarm::Relay;
use gust_wire::{ArchiveMessage, Command, Input, Instant, LiveMessage, Message, Node, Now};
use rustc_hash::FxHashSet;

use super::meter::{WorkMeter, sum_weights};
use super::{
    Environment, Output, Recorder, convert_to_instant, convert_to_time, derive_key, digest_hash,
    digest_proof,
};
use crate::director::{Flow, Observation, RelayAction};
use crate::scenario::EventKind;
use crate::workload::Party;

/// A second copy of a part is recognized for at least this many seconds.
const DUPLICATE_WINDOW_SECONDS: i64 = 8;

/// Wraps a [`Relay`]. The backend serves the relay's disk through [`BorrowMut`].
pub struct RelayActor {
    node: MaliciousRelay,
    index: RelayIndex,
    recorder: Recorder,
    meter: WorkMeter,
    /// What has been recorded about each channel that an event names.
    channels: Vec<ObservedChannel>,
    /// The floors and proofs of `channels`.
    refusal_records: Arc<[ControlRecord]>,
    /// Short digests of the parts received in the current and the previous duplicate window.
    received_parts: [FxHashSet<u32>; 2],
    payload_bytes: u64,
    distinct_payload_bytes: u64,
    egress_bytes: BTreeMap<Option<ChannelRank>, u64>,
    next_sample_time: Time,
}

struct ObservedChannel {
    id: ChannelId,
    rank: ChannelRank,
    headers: FxHashSet<Digest>,
    floor: u64,
    proof: Option<[Digest; 2]>,
    is_marked: bool,
}

impl ObservedChannel {
    fn new((id, rank): (ChannelId, ChannelRank)) -> Self {
        Self {
            id,
            rank,
            headers: FxHashSet::default(),
            floor: 0,
            proof: None,
            is_marked: false,
        }
    }
}

impl RelayActor {
    /// Wraps the relay with this `index`, and records the control state that it starts with.
    pub fn new(environment: Arc<Environment>, index: RelayIndex, relay: Relay, now: Now) -> Self {
        let time = convert_to_time(now.instant);
        let channels = environment
            .get_observed_channels()
            .map(ObservedChannel::new);
        let mut actor = Self {
            node: MaliciousRelay::new(relay),
            index,
            channels: channels.collect(),
            refusal_records: Arc::default(),
            recorder: Recorder::new(environment),
            meter: WorkMeter::new(NodeRole::Relay, index, time),
            received_parts: Default::default(),
            payload_bytes: 0,
            distinct_payload_bytes: 0,
            egress_bytes: BTreeMap::new(),
            next_sample_time: time + SECOND,
        };
        actor.record_control_state(time);
        for &ObservedChannel {
            rank: channel,
            floor,
            is_marked,
            ..
        } in &actor.channels
        {
            actor.recorder.record(
                time,
                Record::Restored {
                    relay: index,
                    channel,
                    floor,
                    is_marked,
                },
            );
        }
        actor
    }

    /// Returns the records among which a refused client finds those that it would have asked for.
    pub fn get_refusal_records(&self) -> Option<&Arc<[ControlRecord]>> {
        (!self.node.drops_control()).then_some(&self.refusal_records)
    }

    /// Follows an instruction of the director.
    pub fn handle_action(&mut self, now: Now, action: RelayAction) {
        let environment = &self.recorder.environment;
        let party = Party::Relay(self.index);
        if let RelayAction::StartAttack {
            event,
            colluders,
            leaked_keys,
        } = action
            && let EventKind::Malicious {
                behaviours,
                share,
                delay_s,
                rate_per_s,
                ..
            } = &environment.plan.scenario.events[event as usize].kind
        {
            self.node.start_attack(AttackSettings {
                behaviours: behaviours.clone(),
                share: *share,
                delay: Duration::from_secs_f64(delay_s.unwrap_or_default()),
                flood_rate_per_s: rate_per_s.unwrap_or_default(),
                colluders: colluders
                    .iter()
                    .map(|&relay| environment.advertisements[relay as usize].clone())
                    .collect(),
                leaked_keys,
                key: derive_key(&environment.plan, party),
                seed: environment.derive_seed(party, convert_to_time(now.instant)),
            });
        } else {
            self.node.stop_attack();
        }
    }

    /// Returns the next record or observation. [`Record::RelayTraffic`] has `sent_bytes` 0: the
    /// backend measures those at the sockets and adds its own records.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.recorder.outputs.pop_front()
    }

    /// Records a received message, and returns whether it may change the observed control state.
    fn observe_message(&mut self, time: Time, message: &Message) -> bool {
        if let Message::Live(LiveMessage::Part(part)) = message {
            let digest = digest_hash(part.header.hash()).0 as u32;
            let [current, previous] = &mut self.received_parts;
            self.payload_bytes += part.payload.len() as u64;
            if current.insert(digest) && !previous.contains(&digest) {
                self.distinct_payload_bytes += part.payload.len() as u64;
            }
        }
        if let Message::Archive(ArchiveMessage::Data { part, .. }) = message
            && part.header.flags.is_last
        {
            self.observe_stored(part.header.channel, part.header.position.sequence);
        }
        let mut is_relevant = matches!(message, Message::Control(_));
        for header in iter_headers(message) {
            is_relevant |= self.observe_header(time, header).is_some();
        }
        is_relevant
    }

    /// Starts to observe any other channel against which the relay passes on a proof.
    fn observe_proofs(&mut self, message: &Message) {
        for record in get_records(message) {
            if let ControlRecord::Conflict(_) = record
                && let Some(id) = record.channel()
                && self.channels.iter().all(|channel| channel.id != id)
                && let Some(rank) = self.recorder.environment.find_channel(id)
            {
                self.channels.push(ObservedChannel::new((id, rank)));
            }
        }
    }

    /// A relay holds the segments that it acknowledges and those that it fetches for repair.
    fn observe_stored(&mut self, channel: ChannelId, sequence: u64) {
        if let Some(channel) = self.recorder.environment.find_observed_channel(channel) {
            self.recorder.observe(Observation::Stored {
                relay: self.index,
                channel,
                sequence,
            });
        }
    }

    fn observe_header(&mut self, time: Time, header: &SignedHeader) -> Option<()> {
        let channel = self
            .channels
            .iter_mut()
            .find(|channel| channel.id == header.channel)?;
        let digest = digest_hash(header.hash());
        if self
            .recorder
            .environment
            .plan
            .get_channel(channel.rank)
            .is_contested
            && channel.headers.insert(digest)
        {
            self.recorder.record(
                time,
                Record::Got {
                    relay: self.index,
                    channel: channel.rank,
                    header: digest,
                },
            );
        }
        Some(())
    }

    fn record_control_state(&mut self, time: Time) {
        let node = Borrow::<Relay>::borrow(&self.node);
        let (records, mut has_changed) = (node.records(), false);
        for observed in &mut self.channels {
            let (relay, channel) = (self.index, observed.rank);
            let floor = records.floor(observed.id);
            if std::mem::replace(&mut observed.floor, floor) != floor {
                has_changed = true;
                self.recorder.record(
                    time,
                    Record::Learn {
                        relay,
                        channel,
                        floor,
                    },
                );
            }
            let key = RecordKey {
                subject: observed.id.into(),
                kind: RecordKind::Conflict,
            };
            if let Some(ControlRecord::Conflict(proof)) = records.get(key) {
                let headers = digest_proof(proof);
                if observed.proof.replace(headers) != Some(headers) {
                    self.recorder.record(
                        time,
                        Record::Proof {
                            relay,
                            channel,
                            headers,
                        },
                    );
                    (observed.is_marked, has_changed) = (false, true);
                }
            }
            let is_marked = records.is_compromised(observed.id);
            if !std::mem::replace(&mut observed.is_marked, is_marked) && is_marked {
                self.recorder.record(time, Record::Mark { relay, channel });
            }
        }
        if has_changed {
            self.refusal_records = (self.channels.iter())
                .flat_map(|observed| node.list_refusal_records(&observed.id.0))
                .collect();
        }
    }

    fn record_traffic(&mut self, time: Time) {
        let relay = self.index;
        let payload_bytes = std::mem::take(&mut self.payload_bytes);
        let distinct_payload_bytes = std::mem::take(&mut self.distinct_payload_bytes);
        self.recorder.record(
            time,
            Record::RelayTraffic {
                relay,
                sent_bytes: 0,
                payload_bytes,
                distinct_payload_bytes,
            },
        );
        for (channel, byte_count) in std::mem::take(&mut self.egress_bytes) {
            self.recorder.observe(Observation::Traffic {
                relay,
                flow: Flow::Egress(channel),
                byte_count,
            });
        }
        if time / SECOND % DUPLICATE_WINDOW_SECONDS == 0 {
            self.received_parts.swap(0, 1);
            self.received_parts[0].clear();
        }
    }
}

impl Node for RelayActor {
    fn handle_input(&mut self, now: Now, input: Input) {
        let time = convert_to_time(now.instant);
        let may_change_state =
            matches!(&input, Input::Message { message, .. } if self.observe_message(time, message));
        let call = self.meter.begin_call(time, Some(&input));
        self.node.handle_input(now, input);
        self.meter.end_call(call);
        if may_change_state {
            self.record_control_state(time);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        let time = convert_to_time(now.instant);
        let call = self.meter.begin_call(time, None);
        self.node.handle_timeout(now);
        self.meter.end_call(call);
        if time >= self.next_sample_time {
            self.next_sample_time = time + SECOND;
            self.record_traffic(time);
            let stats = Borrow::<Relay>::borrow(&self.node).stats();
            let load = stats.viewer_count + stats.child_count + stats.channel_count;
            self.recorder
                .record(time, self.meter.take_record(load as u32));
            self.record_control_state(time);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.node
            .poll_timeout()
            .into_iter()
            .chain([convert_to_instant(self.next_sample_time)])
            .min()
    }

    fn poll_command(&mut self) -> Option<Command> {
        let command = self.node.poll_command()?;
        self.meter.count_command(&command);
        let (message, copy_count) = match &command {
            Command::Send {
                connection,
                message,
                ..
            } => (message, connection.get_weight()),
            Command::Broadcast {
                connections,
                message,
                ..
            } => (message, sum_weights(connections)),
            _ => return Some(command),
        };
        if let Message::Archive(ArchiveMessage::Receipt(receipt)) = message {
            self.observe_stored(receipt.channel, receipt.last.position.sequence);
        }
        self.observe_proofs(message);
        if let Some(part) = get_part(message) {
            let channel = self
                .channels
                .iter()
                .find(|channel| channel.id == part.header.channel);
            for flow in [None]
                .into_iter()
                .chain(channel.map(|channel| Some(channel.rank)))
            {
                *self.egress_bytes.entry(flow).or_default() +=
                    (part.payload.len() * copy_count) as u64;
            }
        }
        Some(command)
    }
}

impl Borrow<Relay> for RelayActor {
    fn borrow(&self) -> &Relay {
        self.node.borrow()
    }
}

impl BorrowMut<Relay> for RelayActor {
    fn borrow_mut(&mut self) -> &mut Relay {
        self.node.borrow_mut()
    }
}
