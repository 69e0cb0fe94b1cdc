//! Control planes joined by an in-memory network with 50 ms links.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::{ChannelId, ConflictProof, ControlRecord, RelayId, Revocation, Signed};
use gust_testnet::{Dial, NetworkModel, Packet, VirtualNetwork};
use gust_wire::*;

use crate::Budgets;
use crate::control::*;

const STEP: Duration = Duration::from_millis(50);
pub const START: Now = Now {
    instant: Instant::from_micros(0),
    unix_ms: 1_800_000_000_000,
};

pub fn get_channel(index: u64) -> ChannelId {
    derive_key("identity", index).public_key().into()
}

pub fn create_revocation(index: u64, floor: u64) -> ControlRecord {
    let identity = derive_key("identity", index);
    ControlRecord::Revocation(Signed::sign(
        Revocation {
            channel: identity.public_key().into(),
            floor,
        },
        &identity,
    ))
}

pub fn create_proof(index: u64, serials: [u64; 2]) -> ControlRecord {
    let [first, second] = [0, 1].map(|variant| {
        let key = create_session_key(&derive_key("identity", index), serials[variant], 1..=9);
        create_stream(&key, 1..=1, variant as u32).remove(0).header
    });
    ControlRecord::Conflict(ConflictProof { first, second })
}

pub fn create_config(index: usize, admission: Admission) -> ControlConfig {
    let authority = derive_key("authority", 0);
    let (key, advertisement) =
        create_relay(&authority, index as u64, &format!("d{}", index % 5), 100);
    let network = Network {
        authorities: [authority.public_key()].into(),
        admission,
        bootstrap: vec!["relay-0:1".parse().unwrap()],
        ..Network::default()
    };
    ControlConfig {
        key,
        advertisement,
        learned_port: None,
        network,
        seed: index as u64,
    }
}

pub struct TestRelay {
    pub plane: ControlPlane,
    pub outbox: Outbox,
    pub budgets: Budgets,
    pub is_paused: bool,
    pub drops_records: bool,
    /// Relays on different sides lose each other's messages.
    pub side: usize,
    /// The relay is dialled at port 1 of this address, and not at the one that it advertises.
    pub ip: Option<IpAddr>,
    /// The address that the relay reports to its neighbours in place of theirs.
    pub false_report: Option<IpAddr>,
    pub received_bytes: usize,
    pub dial_count: usize,
    /// How long each input waits in a queue, while the timers run on time.
    pub input_delay: Duration,
    inbox: VecDeque<Input>,
    queue: VecDeque<(Instant, Input)>,
}

impl TestRelay {
    fn new(index: usize, admission: Admission, records: RecordSet, now: Now) -> Self {
        Self {
            plane: ControlPlane::new(create_config(index, admission), records, now),
            outbox: Outbox::default(),
            budgets: Budgets::default(),
            is_paused: false,
            drops_records: false,
            side: 0,
            ip: None,
            false_report: None,
            received_bytes: 0,
            dial_count: 0,
            input_delay: Duration::ZERO,
            inbox: VecDeque::new(),
            queue: VecDeque::new(),
        }
    }

    /// `get_ip` returns the address of a relay that has one.
    fn process_inputs(&mut self, now: Now, get_ip: impl Fn(RelayId) -> Option<IpAddr>) {
        let due_at = now.instant + self.input_delay;
        self.queue
            .extend(self.inbox.drain(..).map(|input| (due_at, input)));
        while let Some((_, mut input)) = self
            .queue
            .pop_front_if(|(due_at, _)| *due_at <= now.instant)
        {
            if let Input::Message { message, .. } = &mut input {
                self.received_bytes += measure_frame(message);
                if self.drops_records
                    && let Message::Control(
                        ControlMessage::Records(records)
                        | ControlMessage::Answer {
                            answer: RecordAnswer::Records { records, .. },
                            ..
                        },
                    ) = message
                {
                    records.retain(|record| record.channel().is_none());
                }
            }
            let connection = input.connection();
            let peer_ip = match input {
                Input::Accepted { peer, .. } => self.false_report.or(peer.and_then(&get_ip)),
                _ => None,
            };
            self.plane.handle_input(now, &mut self.outbox, input);
            if let Some(ip) = peer_ip {
                self.plane.record_peer_address(connection, ip);
            }
        }
        self.plane
            .handle_timeout(now, &mut self.outbox, &mut self.budgets);
        while self.plane.poll_event().is_some() {}
    }
}

pub struct TestNetwork {
    pub relays: Vec<TestRelay>,
    pub now: Now,
    admission: Admission,
    network: VirtualNetwork,
}

impl TestNetwork {
    /// Starts relays that know only relay 0's address, and waits for a common roster.
    pub fn start(relay_count: usize) -> Self {
        Self::start_with_admission(relay_count, Admission::Open)
    }

    pub fn start_with_admission(relay_count: usize, admission: Admission) -> Self {
        let relays = (0..relay_count)
            .map(|index| TestRelay::new(index, admission, RecordSet::default(), START))
            .collect();
        let mut network = Self {
            relays,
            now: START,
            admission,
            network: VirtualNetwork::default(),
        };
        network.run_until(|network| {
            network.relays.iter().all(|relay| {
                relay.plane.is_synchronized(network.now)
                    && relay.plane.records().roster().len() == relay_count
            })
        });
        network.run_for(Duration::from_secs(2));
        network
    }

    pub fn restart_relay(&mut self, index: usize, records: RecordSet) {
        self.disconnect_host(index);
        self.deliver_packets();
        self.relays[index] = TestRelay::new(index, self.admission, records, self.now);
    }

    pub fn submit_record(&mut self, index: usize, record: ControlRecord) {
        let relay = &mut self.relays[index];
        assert!(
            relay
                .plane
                .submit_record(self.now, &mut relay.outbox, record)
        );
    }

    /// Returns the virtual time until `condition` holds, and panics after the promised 10 s.
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now.instant;
        while !condition(self) {
            assert!(
                self.now.instant - start < Duration::from_secs(10),
                "the condition does not hold after 10 s"
            );
            self.run_for(STEP);
        }
        self.now.instant - start
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            let ips = BTreeMap::from_iter(
                (self.relays.iter())
                    .filter_map(|relay| Some((relay.plane.advertisement().id(), relay.ip?))),
            );
            for relay in self.relays.iter_mut().filter(|relay| !relay.is_paused) {
                relay.process_inputs(self.now, |id| ips.get(&id).copied());
            }
            for index in 0..self.relays.len() {
                while let Some(command) = self.relays[index].outbox.poll_command() {
                    self.execute_command(index, command);
                    self.deliver_packets();
                }
            }
            self.now = self.now + STEP;
        }
    }

    /// Moves every packet to its relay's inbox. A relay greets each connection that it accepts.
    fn deliver_packets(&mut self) {
        while let Some((_, Packet { target, input, .. })) =
            self.network.pop_packet(self.now.instant, |_| false)
        {
            if let Input::Accepted { connection, .. } = input {
                let advertisement = self.relays[target].plane.advertisement().clone();
                let welcome = Welcome {
                    advertisement,
                    unix_ms: self.now.unix_ms,
                };
                self.transmit_message(
                    (target, connection),
                    SessionMessage::Welcome(welcome).into(),
                );
            }
            self.relays[target].inbox.push_back(input);
        }
    }
}

impl NetworkModel for TestNetwork {
    fn get_network(&mut self) -> &mut VirtualNetwork {
        &mut self.network
    }

    fn get_relay_id(&self, host: usize) -> Option<RelayId> {
        Some(self.relays[host].plane.advertisement().id())
    }

    fn answer_dial(&mut self, host: usize, contact: &Contact) -> Dial {
        self.relays[host].dial_count += 1;
        let mut relays = self.relays.iter();
        let target = relays.position(|relay| match relay.ip {
            Some(ip) => format!("{ip}:1") == *contact.address,
            None => relay.plane.advertisement().address == contact.address,
        });
        target
            .filter(|&target| self.relays[target].side == self.relays[host].side)
            .map_or(Dial::Lost, Dial::Accepted)
    }

    fn route_packet(&mut self, packet: &mut Packet) -> Option<Instant> {
        (self.relays[packet.sender.0].side == self.relays[packet.target].side)
            .then_some(self.now.instant)
    }
}
