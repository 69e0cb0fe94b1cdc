//! What a read costs, and the clients in which it runs.

use std::collections::VecDeque;

use gust_log::BroadcastState::Ended;
use gust_log::Signed;
use gust_testnet::{Client, NetworkConfig};
use gust_viewer::{ViewerConfig, create_record_round};
use gust_wire::{
    Command, ConnectionId, Contact, Input, Instant, Node, Now, Outbox, QuorumError, RegistrarRound,
    SessionMessage, Transport, measure_frame,
};

use crate::*;

/// Bytes that a client receives in the TCP and TLS handshakes, and around each frame.
const HANDSHAKE_BYTES: usize = 900;
const FRAME_OVERHEAD_BYTES: usize = 90;

/// A client with one round, whose connections share a downlink. It dials `ws://ADDRESS` as `ADDRESS`.
struct Reader {
    round: RegistrarRound,
    result: Option<Result<(), QuorumError>>,
    outbox: Outbox,
    bits_per_second: u64,
    downlink: VecDeque<(Instant, Input)>,
    is_started: bool,
    is_browser: bool,
    dial_count: usize,
    byte_count: usize,
    closed: Vec<ConnectionId>,
    own_inputs: Vec<Input>,
}

impl Node for Reader {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        let byte_count = match &mut input {
            Input::Message { message, .. } => measure_frame(message) + FRAME_OVERHEAD_BYTES,
            Input::Connected { peer, .. } => {
                peer.take_if(|_| self.is_browser);
                HANDSHAKE_BYTES
            }
            _ => 0,
        };
        self.byte_count += byte_count;
        let idle_at =
            (self.downlink.back()).map_or(now.instant, |(time, _)| now.instant.max(*time));
        let duration = Duration::from_micros(byte_count as u64 * 8_000_000 / self.bits_per_second);
        self.downlink.push_back((idle_at + duration, input));
    }

    fn handle_timeout(&mut self, now: Now) {
        while let Some((_, input)) = self.downlink.pop_front_if(|(time, _)| *time <= now.instant) {
            let input = (self.round).handle_input(now.instant, input, &mut self.outbox);
            self.own_inputs.extend(input);
        }
        if self.is_started && self.result.is_none() {
            self.result = self.round.advance_round(now.instant, &mut self.outbox);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let round = (self.is_started && self.result.is_none()).then(|| self.round.poll_timeout());
        let input = self.downlink.front().map(|(time, _)| *time);
        round.into_iter().chain(input).min()
    }

    fn poll_command(&mut self) -> Option<Command> {
        let mut command = self.outbox.poll_command()?;
        match &mut command {
            Command::Connect { contact, .. } => {
                self.dial_count += 1;
                if self.is_browser {
                    let address = contact.address.strip_prefix("ws://").unwrap().into();
                    *contact = Contact { id: None, address };
                }
            }
            Command::Close { connection } => self.closed.push(*connection),
            _ => {}
        }
        Some(command)
    }
}

/// Returns 60 relays with browser URLs that all hold three shows, of which the network file names 16.
fn start_with_shows(seed: u64) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count: 60,
        bootstrap_count: 16,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |settings| {
        let mut content = settings.advertisement.content().clone();
        content.browser_url = Some(format!("ws://{}", content.address).into());
        settings.advertisement = Signed::sign(content, &settings.key);
    });
    wait_for_catch_up(&mut network, 0..60);
    let records = [100, 200, 300].map(|age| sign_record(&network, &get_identity_key(), age, Ended));
    for record in &records {
        register_record(&mut network, 0, record);
    }
    wait_for_records(&mut network, 5 * SECOND, &records);
    network
}

fn create_reader(network: &TestNetwork, config: &ViewerConfig, seed: u64) -> Reader {
    let rng = &mut fastrand::Rng::with_seed(seed);
    Reader {
        round: create_record_round(network.now().instant, config, get_channel(), rng),
        result: None,
        outbox: Outbox::default(),
        bits_per_second: 100_000_000,
        downlink: VecDeque::new(),
        is_started: true,
        is_browser: config.transport == Transport::WebSocket,
        dial_count: 0,
        byte_count: 0,
        closed: Vec::new(),
        own_inputs: Vec::new(),
    }
}

fn wait_for_result(network: &mut TestNetwork, client: Client<Reader>) -> Duration {
    network.wait_until(31 * SECOND, |network| {
        network.get_client(client).result.is_some()
    })
}

fn summarize_read(reader: &Reader) -> (usize, Option<Result<(), QuorumError>>) {
    (reader.round.records().list_shows(0).len(), reader.result)
}

fn configure_browser(network: &TestNetwork) -> ViewerConfig {
    let mut config = network.configure_viewer();
    config.transport = Transport::WebSocket;
    for contact in &mut config.bootstrap {
        *contact = format!("ws://{}", contact.address).parse().unwrap();
    }
    config
}

#[test]
fn a_read_is_small_and_waits_neither_for_silent_relays_nor_fails_on_a_slow_link() {
    let mut network = start_with_shows(0);
    let config = network.configure_viewer();
    for (paused_count, bits_per_second, max_duration) in [
        (0, 100_000_000, SECOND),
        (0, 30_000, 25 * SECOND),
        (12, 100_000_000, 3 * SECOND / 2),
        (12, 30_000, 25 * SECOND),
    ] {
        let (mut dial_count, mut byte_count, mut durations) = (0, 0, Vec::new());
        for seed in 0..20 {
            let paused = fastrand::Rng::with_seed(seed).choose_multiple(0..60, paused_count);
            (paused.iter()).for_each(|&index| network.pause_process(index));
            let client = network.start_client(Reader {
                bits_per_second,
                ..create_reader(&network, &config, seed)
            });
            durations.push(wait_for_result(&mut network, client));
            let reader = network.get_client(client);
            assert_eq!(summarize_read(reader), (3, Some(Ok(()))), "seed {seed}");
            dial_count += reader.dial_count;
            byte_count += reader.byte_count;
            network.kill_process(client);
            (paused.iter()).for_each(|&index| network.resume_process(index));
            network.run_for_seconds(2);
        }
        durations.sort();
        println!(
            "{paused_count} paused, {bits_per_second} bit/s: {} dials, {} bytes, {:?} median, {:?} at most",
            dial_count / 20,
            byte_count / 20,
            durations[10],
            durations[19]
        );
        assert!(durations[19] < max_duration && dial_count / 20 < 26 && byte_count / 20 < 70_000);
    }
}

#[test]
fn a_browser_counts_a_registrar_only_at_its_own_url() {
    let mut network = start_with_shows(1);
    let config = configure_browser(&network);
    let client = network.start_client(create_reader(&network, &config, 0));
    wait_for_result(&mut network, client);
    assert_eq!(
        summarize_read(network.get_client(client)),
        (3, Some(Ok(())))
    );

    // Nine registrars remain, and each introducer that is none claims to be a stopped one.
    let order = network.get_storage_order(0, get_channel());
    let impostors = (0..16).filter(|index| !order[..20].contains(index));
    for (impostor, &victim) in impostors.zip(order[..11].iter().cycle()) {
        let advertisement = network.get_relay(victim).advertisement().clone();
        network.set_message_filter(impostor, move |_, message| {
            if let Message::Session(SessionMessage::Welcome(welcome)) = message {
                welcome.advertisement = advertisement.clone();
            }
            Some(Duration::ZERO)
        });
    }
    (order[..11].iter()).for_each(|&index| network.kill_process(index));
    let client = network.start_client(create_reader(&network, &config, 1));
    wait_for_result(&mut network, client);
    assert_eq!(
        summarize_read(network.get_client(client)),
        (3, Some(Err(QuorumError::Unreachable)))
    );
}

#[test]
fn a_round_shares_its_owners_connections_and_a_repetition_transfers_no_record() {
    let mut network = start_network(5);
    let record = sign_record(&network, &get_identity_key(), 100, Ended);
    register_record(&mut network, 0, &record);
    wait_for_records(&mut network, 5 * SECOND, &[record]);
    let mut reader = create_reader(&network, &network.configure_viewer(), 0);
    reader.is_started = false;
    let links = Vec::from_iter((0..5).map(|index| {
        let relay = network.get_relay(index).advertisement().clone();
        (reader.outbox.connect(Contact::from_relay(&relay)), relay)
    }));
    let client = network.start_client(reader);
    network.run_for_seconds(1);
    let byte_counts = [0, 1].map(|_| {
        network.update_client(client, |reader, now| {
            (reader.is_started, reader.result, reader.byte_count) = (true, None, 0);
            reader.own_inputs.clear();
            let (round, outbox) = (&mut reader.round, &mut reader.outbox);
            round.restart_round(now.instant, outbox);
            for (connection, relay) in &links {
                // The answer to another request must not count for the round.
                let other_request = BroadcastMessage::GetRecords(create_channel(1).1.into());
                outbox.send_control(*connection, other_request);
                round.add_link(now.instant, *connection, relay, true, outbox);
            }
        });
        wait_for_result(&mut network, client);
        network.run_for_seconds(1);
        let reader = network.get_client(client);
        assert_eq!(summarize_read(reader), (1, Some(Ok(()))));
        assert_eq!((reader.dial_count, &reader.closed[..]), (5, &[][..]));
        assert!(reader.own_inputs.len() >= 5);
        reader.byte_count
    });
    assert!(byte_counts[1] + 5 * 300 < byte_counts[0], "{byte_counts:?}");
}
