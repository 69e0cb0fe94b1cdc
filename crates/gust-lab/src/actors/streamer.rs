//! A channel's encoder: it offers media to a [`Publisher`] on the plan's fixed schedule.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_check::{Author, ChannelRank, MILLISECOND, Record, RelayIndex, SECOND, Time};
use gust_log::{Delegation, Part};
use gust_publisher::{
    Credentials, DiskRequest, MemoryDisk, Publisher, PublisherConfig, PublisherEvent,
};
use gust_wire::{Command, ConnectionId, Input, Node, Now, measure_frame};

use super::client::Role;
use super::key_export::KeyExporter;
use super::media::{build_chunk, list_slices};
use super::{Environment, Recorder, convert_to_time, derive_key, digest_hash};
use crate::director::{ClientAction, Flow, Observation};
use crate::scenario::Behaviour;
use crate::workload::{Offer, Party};

pub(super) struct Streamer {
    channel: ChannelRank,
    publisher: Option<Box<Publisher>>,
    disk: MemoryDisk,
    next_offer: Option<Offer>,
    offer_count: u32,
    /// Offers that the publisher has had no room for.
    waiting_offers: VecDeque<Offer>,
    /// The capture time and unsigned length of each offer that the publisher has accepted.
    unsigned_offers: VecDeque<(Time, usize)>,
    is_ended: bool,
    /// The one explicit rotation that gives routine renewal its phase.
    renewal_time: Option<Time>,
    /// Present if an event names the channel.
    observer: Option<Box<Observer>>,
}

/// What the director needs to know about a channel that an event names.
#[derive(Default)]
struct Observer {
    exporter: KeyExporter,
    relays: BTreeMap<ConnectionId, RelayIndex>,
}

impl Streamer {
    pub fn new(environment: &Environment, channel: ChannelRank, now: Now) -> Self {
        let mut streamer = Self {
            channel,
            publisher: None,
            disk: MemoryDisk::default(),
            next_offer: environment.plan.get_offer(channel, 0),
            offer_count: 0,
            waiting_offers: VecDeque::new(),
            unsigned_offers: VecDeque::new(),
            is_ended: false,
            renewal_time: Some(environment.plan.get_channel(channel).first_renewal_time),
            observer: environment
                .find_observed_channel(environment.get_channel_id(channel))
                .map(|_| Box::default()),
        };
        streamer.start_publisher(environment, now);
        streamer
    }

    fn start_publisher(&mut self, environment: &Environment, now: Now) {
        let party = Party::Streamer(self.channel);
        let credentials = Credentials::Identity(derive_key(&environment.plan, party));
        let config = PublisherConfig {
            key_lifetime: Duration::from_secs_f64(environment.plan.scenario.key_lifetime_s),
            uses_wide_storage: environment.plan.scenario.wide_storage.unwrap_or(true),
            ..PublisherConfig::new(environment.build_network(party), credentials)
        };
        let seed = environment.derive_seed(party, convert_to_time(now.instant));
        self.publisher = Some(Box::new(Publisher::new(
            now,
            config,
            self.disk.load_state(),
            seed,
        )));
    }

    fn offer_media(&mut self, now: Now, recorder: &mut Recorder) {
        let (channel, time) = (self.channel, convert_to_time(now.instant));
        while let Some(offer) = self.next_offer.filter(|offer| offer.due_time <= time) {
            self.offer_count += 1;
            self.next_offer = recorder
                .environment
                .plan
                .get_offer(channel, self.offer_count);
            if self.publisher.is_some() && !self.is_ended {
                let Offer {
                    capture_time,
                    length,
                    ..
                } = offer;
                recorder.record(
                    offer.due_time,
                    Record::Offer {
                        channel,
                        capture_time,
                        length,
                    },
                );
                self.waiting_offers.push_back(offer);
            }
        }
        let Some(publisher) = &mut self.publisher else {
            return;
        };
        while publisher.is_accepting_input()
            && let Some(offer) = self.waiting_offers.front()
            && publisher
                .push_chunk(now, build_chunk(&recorder.environment, offer))
                .is_ok()
        {
            self.unsigned_offers
                .push_back((offer.capture_time, offer.length as usize));
            self.waiting_offers.pop_front();
        }
        if self
            .renewal_time
            .take_if(|renewal_time| *renewal_time <= time)
            .is_some()
        {
            publisher.rotate_key(now);
        }
    }

    fn record_event(&mut self, now: Now, event: PublisherEvent, recorder: &mut Recorder) {
        let (channel, time) = (self.channel, convert_to_time(now.instant));
        match event {
            PublisherEvent::Published(part) => self.record_part(time, part, recorder),
            PublisherEvent::KeyChanged(delegation) => {
                recorder.record(time, describe_delegation(now, channel, &delegation));
                let key = self
                    .publisher
                    .as_ref()
                    .and_then(|publisher| publisher.session_key());
                if let Some(key) = key
                    && recorder
                        .environment
                        .plan
                        .scenario
                        .has_behaviour(Behaviour::BackdateFreshness)
                {
                    recorder.observe(Observation::KeyLeaked {
                        channel,
                        key: Box::new(key.clone()),
                    });
                }
                if self.observer.is_some() {
                    recorder.observe(Observation::KeyUsed {
                        channel,
                        serial: delegation.serial,
                    });
                }
            }
            PublisherEvent::Stated(vouch) if vouch.is_vouch() && self.observer.is_some() => {
                let headers = vouch
                    .last_hashes()
                    .iter()
                    .copied()
                    .map(digest_hash)
                    .collect();
                recorder.record(
                    time,
                    Record::Vouch {
                        channel,
                        key: vouch.serial(),
                        headers,
                    },
                );
            }
            PublisherEvent::Recorded(record) => {
                let relays = (record.holders.iter().chain(&record.former_holders))
                    .filter_map(|&relay| recorder.environment.find_relay(relay))
                    .collect();
                recorder.record(time, Record::Holders { channel, relays });
            }
            PublisherEvent::Receipt(receipt) => {
                let (sequence, header) = (
                    receipt.record.last.position.sequence,
                    digest_hash(receipt.record.last.hash),
                );
                if let Some(relay) = recorder.environment.find_relay(receipt.record.relay) {
                    recorder.record(
                        time,
                        Record::Ack {
                            relay,
                            channel,
                            sequence,
                            header,
                        },
                    );
                }
            }
            PublisherEvent::Saved { last, receipts } => {
                let sequence = last.position.sequence;
                let ackers = receipts
                    .iter()
                    .filter_map(|receipt| recorder.environment.find_relay(receipt.record.relay));
                recorder.observe(Observation::Saved {
                    channel,
                    sequence,
                    ackers: ackers.collect(),
                });
                recorder.record(time, Record::Saved { channel, sequence });
                recorder.trace(format_args!("Saved {sequence}"));
            }
            PublisherEvent::Spread { sequences, holders } => {
                let holders = holders
                    .into_iter()
                    .filter_map(|holder| recorder.environment.find_relay(holder))
                    .collect();
                recorder.record(
                    time,
                    Record::Spread {
                        channel,
                        sequences,
                        holders,
                    },
                );
            }
            PublisherEvent::Stopped(Err(error)) if !self.is_ended => {
                let process = format!("{:?}", Party::Streamer(channel));
                recorder.record(
                    time,
                    Record::UnexpectedExit {
                        process,
                        reason: error.to_string(),
                    },
                );
            }
            other => recorder.trace(format_args!("{other:?}")),
        }
    }

    fn record_part(&mut self, time: Time, part: Part, recorder: &mut Recorder) {
        let slices = list_slices(&part);
        // The first byte of a payload with slices names them.
        let (position, length) = (
            part.header.position,
            part.payload.len() - usize::from(!slices.is_empty()),
        );
        let capture_time = self.consume_offers(length).unwrap_or(time);
        if !slices.is_empty() {
            let (channel, header) = (self.channel, digest_hash(part.header.hash()));
            recorder.record(
                time,
                Record::Slices {
                    channel,
                    header,
                    slices,
                },
            );
        }
        recorder.trace(format_args!(
            "Signed {position}, {length} bytes captured at {capture_time} us"
        ));
        recorder.record(
            time,
            recorder.describe_signature(self.channel, Author::Streamer, &part, capture_time),
        );
        if let Some(observer) = &mut self.observer {
            if part.header.flags.is_last {
                recorder.observe(Observation::Signed {
                    channel: self.channel,
                });
            }
            if recorder
                .environment
                .plan
                .get_channel(self.channel)
                .is_contested
            {
                let key = self
                    .publisher
                    .as_ref()
                    .and_then(|publisher| publisher.session_key());
                observer.exporter.add_part(part, key, recorder);
            }
        }
    }

    /// Removes `length` bytes from the unsigned offers, and returns the capture time of the first.
    /// An empty part that is signed ahead of queued media is as old as that media.
    fn consume_offers(&mut self, mut length: usize) -> Option<Time> {
        let capture_time = self.unsigned_offers.front()?.0;
        while let Some((_, offer_length)) =
            self.unsigned_offers.pop_front_if(|offer| offer.1 <= length)
        {
            length -= offer_length;
        }
        if let Some((_, offer_length)) = self.unsigned_offers.front_mut() {
            *offer_length -= length;
        }
        Some(capture_time)
    }
}

impl Role for Streamer {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(self.publisher.as_deref_mut()?)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        self.offer_media(now, recorder);
        while let Some(publisher) = &mut self.publisher {
            while let Some(request) = publisher.poll_disk_request() {
                if let DiskRequest::RemoveSegment(sequence) = request {
                    let (channel, time) = (self.channel, convert_to_time(now.instant));
                    recorder.record(time, Record::Removed { channel, sequence });
                }
                if let Some(response) = self.disk.execute_request(request) {
                    publisher.handle_disk_response(now, response);
                }
            }
            let Some(event) = publisher.poll_event() else {
                break;
            };
            self.record_event(now, event, recorder);
        }
        self.next_offer.map(|offer| offer.due_time)
    }

    fn handle_action(&mut self, now: Now, action: ClientAction, recorder: &mut Recorder) {
        match (action, &mut self.publisher) {
            (ClientAction::Crash, _) => {
                self.publisher = None;
                self.waiting_offers.clear();
                self.unsigned_offers.clear();
            }
            (ClientAction::Restart, None) if !self.is_ended => {
                self.start_publisher(&recorder.environment, now)
            }
            (ClientAction::EndStream, publisher) => {
                self.is_ended = true;
                publisher
                    .iter_mut()
                    .for_each(|publisher| publisher.finish(now));
            }
            (ClientAction::RotateKey, Some(publisher)) => publisher.rotate_key(now),
            (ClientAction::ExportKey { event }, _) => {
                self.observer.get_or_insert_default().exporter.export_key(
                    now,
                    self.channel,
                    event,
                    recorder,
                );
            }
            _ => {}
        }
    }

    fn observe_input(&mut self, now: Now, input: &Input, recorder: &mut Recorder) {
        if matches!(input, Input::Accepted { .. }) {
            let channel = self.channel;
            recorder.record(
                convert_to_time(now.instant),
                Record::StreamerContact { channel },
            );
        }
    }

    fn observe_command(&mut self, command: &Command, recorder: &mut Recorder) {
        let Some(observer) = &mut self.observer else {
            return;
        };
        let (connections, message) = match command {
            Command::Connect {
                connection,
                contact,
            } => {
                let relay = contact
                    .id
                    .and_then(|id| recorder.environment.find_relay(id));
                return observer
                    .relays
                    .extend(relay.map(|relay| (*connection, relay)));
            }
            Command::Send {
                connection,
                message,
                ..
            } => (std::slice::from_ref(connection), message),
            Command::Broadcast {
                connections,
                message,
                ..
            } => (&connections[..], message),
            Command::Close { .. } => return,
        };
        let byte_count = measure_frame(message) as u64;
        for &relay in connections
            .iter()
            .filter_map(|connection| observer.relays.get(connection))
        {
            recorder.observe(Observation::Traffic {
                relay,
                flow: Flow::Ingest(self.channel),
                byte_count,
            });
        }
    }

    fn is_finished(&self) -> bool {
        false
    }
}

pub(super) fn describe_delegation(
    now: Now,
    channel: ChannelRank,
    delegation: &Delegation,
) -> Record {
    let Delegation {
        serial,
        first_sequence,
        last_sequence,
        ..
    } = *delegation;
    let remaining_time = (last_sequence + 1) as Time * SECOND - now.unix_ms as Time * MILLISECOND;
    let expiry_time = convert_to_time(now.instant) + remaining_time;
    Record::Delegate {
        channel,
        session_key: gust_check::Digest::from_bytes(&delegation.session_key.0),
        key: serial,
        first_sequence,
        last_sequence,
        expiry_time,
    }
}
