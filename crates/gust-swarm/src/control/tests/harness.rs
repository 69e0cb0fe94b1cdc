//! Bare control planes on the in-memory network. Each handles its inputs every 50 ms.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, RelayId, Revocation, Signed,
};
use gust_testnet::{Client, NetworkConfig, Zone};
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
        marker: None,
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
    /// No packet passes between side 0 and side 1.
    pub side: usize,
    /// The relay is dialled at port 1 of this address, and not at the one that it advertises.
    pub ip: Option<IpAddr>,
    /// The address that the relay reports to its neighbours in place of theirs.
    pub false_report: Option<IpAddr>,
    pub received_bytes: usize,
    pub digest_count: usize,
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
            digest_count: 0,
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
                self.digest_count += usize::from(matches!(
                    message,
                    Message::Control(ControlMessage::Digest(_))
                ));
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
    network: gust_testnet::TestNetwork,
    /// The zone of each side.
    zones: [Zone; 2],
    sockets: Vec<Client<Sockets>>,
}

/// The connections of one control plane. It greets each that it accepts, as a relay does.
struct Sockets {
    advertisement: Advertisement,
    inputs: Vec<Input>,
    commands: VecDeque<Command>,
}

impl TestNetwork {
    /// Starts relays that know only relay 0's address, and waits for a common roster.
    pub fn start(relay_count: usize) -> Self {
        Self::start_with_admission(relay_count, Admission::Open)
    }

    pub fn start_with_admission(relay_count: usize, admission: Admission) -> Self {
        let relays: Vec<_> = (0..relay_count)
            .map(|index| TestRelay::new(index, admission, RecordSet::default(), START))
            .collect();
        let config = NetworkConfig {
            relay_count: 0,
            delays: Duration::ZERO..=Duration::ZERO,
            ..NetworkConfig::default()
        };
        let mut network = gust_testnet::TestNetwork::start_with(config, |_| {});
        let sockets = Vec::from_iter(
            relays
                .iter()
                .map(|relay| network.start_client(Sockets::new(relay))),
        );
        let mut network = Self {
            relays,
            now: START,
            admission,
            zones: [Zone::MAIN, network.partition_hosts(Vec::<usize>::new())],
            network,
            sockets,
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
        self.network.kill_process(self.sockets[index]);
        self.relays[index] = TestRelay::new(index, self.admission, records, self.now);
        self.sockets[index] = self.network.start_client(Sockets::new(&self.relays[index]));
    }

    /// Resets every connection of a relay.
    pub fn disconnect_host(&mut self, index: usize) {
        for (connection, _) in self.network.list_connections(self.sockets[index]) {
            self.network
                .reset_connection(self.sockets[index], connection);
        }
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
            self.exchange_packets();
            self.network.run_for(STEP);
            self.now = self.now + STEP;
        }
    }

    /// Applies each relay's side and address, executes its commands, and moves what arrives to its inbox.
    fn exchange_packets(&mut self) {
        for (relay, &client) in self.relays.iter().zip(&self.sockets) {
            let mut contact = Contact::from_relay(relay.plane.advertisement());
            if let Some(ip) = relay.ip {
                contact.address = format!("{ip}:1").into();
            }
            self.network.bind_client(client, contact);
            self.network.set_zone(client, self.zones[relay.side]);
        }
        for (relay, &client) in self.relays.iter_mut().zip(&self.sockets) {
            let commands = VecDeque::from_iter(std::iter::from_fn(|| relay.outbox.poll_command()));
            let is_dial = |command: &&Command| matches!(command, Command::Connect { .. });
            relay.dial_count += commands.iter().filter(is_dial).count();
            self.network.update_client(client, |sockets, _| {
                (sockets.advertisement, sockets.commands) =
                    (relay.plane.advertisement().clone(), commands);
            });
        }
        self.network.run_for(Duration::ZERO);
        for (relay, &client) in self.relays.iter_mut().zip(&self.sockets) {
            self.network.update_client(client, |sockets, _| {
                relay.inbox.extend(sockets.inputs.drain(..))
            });
        }
    }
}

impl Sockets {
    fn new(relay: &TestRelay) -> Self {
        Self {
            advertisement: relay.plane.advertisement().clone(),
            inputs: Vec::new(),
            commands: VecDeque::new(),
        }
    }
}

impl Node for Sockets {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Input::Accepted { connection, .. } = input {
            let welcome = Welcome {
                advertisement: self.advertisement.clone(),
                unix_ms: now.unix_ms,
            };
            self.commands.push_back(Command::Send {
                connection,
                message: SessionMessage::Welcome(welcome).into(),
                priority: Priority::Control,
            });
        }
        self.inputs.push(input);
    }

    fn handle_timeout(&mut self, _now: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }
}
