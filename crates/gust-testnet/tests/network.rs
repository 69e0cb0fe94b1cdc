//! The network behaves as its documentation says, and real clients work on it.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hasher};
use std::rc::Rc;
use std::time::Duration;

use gust_net::client::query_status;
use gust_testnet::{
    Behaviour, Client, NetworkConfig, Probe, RelayDisk, TestNetwork, Zone, create_channel,
    run_fetch, run_watch,
};
use gust_viewer::fetch::Bound;
use gust_viewer::{ChannelState, StartAt};
use gust_wire::{Message, RelayQuery, SessionMessage};

const MINUTE: Duration = Duration::from_secs(60);

fn request_relays(network: &mut TestNetwork, probe: Client<Probe>) {
    let (query, count) = (RelayQuery::Random, 1);
    network.send_message(probe, SessionMessage::GetRelays { query, count });
}

fn count_answers(network: &TestNetwork, probe: Client<Probe>) -> usize {
    let messages = network.get_client(probe).messages.iter();
    let is_answer =
        |message: &&Message| matches!(message, Message::Session(SessionMessage::Relays { .. }));
    messages.filter(is_answer).count()
}

fn measure_close_time(network: &mut TestNetwork, probe: Client<Probe>) -> u64 {
    let is_closed = |network: &TestNetwork| !network.get_client(probe).is_connected();
    network.wait_until(2 * MINUTE, is_closed).as_secs()
}

fn connect_answered_probe(network: &mut TestNetwork, index: usize) -> Client<Probe> {
    let probe = network.connect_probe(index);
    request_relays(network, probe);
    network.run_for_seconds(1);
    assert_eq!(count_answers(network, probe), 1);
    probe
}

#[test]
fn viewer_fetch_and_status_work_with_colluding_relays() {
    let mut network = TestNetwork::start(20);
    let (identity, channel) = create_channel(0);
    let order = network.get_storage_order(0, channel);
    network.start_attack(&order[..2], &[Behaviour::Alter, Behaviour::Malformed]);
    let config = network.configure_viewer();
    let viewer = network.spawn_task(run_watch(config.clone(), channel, StartAt::Live, MINUTE));
    network.run_for_seconds(2);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(10);
    let status = network.run_task(query_status(config.clone(), channel));
    assert_eq!(status.unwrap().state, ChannelState::Live);
    network.wait_until_saved(publisher);

    let parts = network.get_client(publisher).list_parts();
    assert!(parts.len() > 50);
    let watched = network.wait_for_task(viewer);
    assert_eq!(
        (watched.exit_code, &watched.list_parts()),
        (Some(0), &parts)
    );
    let fetched = network.run_task(run_fetch(
        config.clone(),
        channel,
        Bound::LastBroadcast,
        None,
    ));
    assert_eq!((fetched.exit_code, &fetched.list_parts()), (0, &parts));
    let status = network.run_task(query_status(config, channel));
    assert_eq!(status.unwrap().state, ChannelState::Offline);
}

#[test]
fn seed_determines_every_input() {
    let hash_run = |seed| {
        let config = NetworkConfig {
            seed,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let hasher = Rc::new(RefCell::new(DefaultHasher::new()));
        let shared_hasher = Rc::clone(&hasher);
        network.set_observer(move |now, receiver, sender, input| {
            let line = format!("{now:?} {receiver} {sender:?} {input:?}");
            shared_hasher.borrow_mut().write(line.as_bytes());
        });
        let (identity, channel) = create_channel(0);
        let config = network.configure_viewer();
        network.start_publisher(&identity);
        network.spawn_task(run_watch(config.clone(), channel, StartAt::Live, MINUTE));
        network.run_for_seconds(4);
        network.cut_power(3);
        network.spawn_task(query_status(config.clone(), channel));
        network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None));
        hasher.borrow().finish()
    };
    assert_eq!(hash_run(1), hash_run(1));
    assert_ne!(hash_run(1), hash_run(2));
}

#[test]
fn dial_is_refused_by_a_killed_relay_and_times_out_at_a_silent_one() {
    let mut network = TestNetwork::start(6);
    network.kill_process(0);
    network.cut_power(1);
    network.pause_process(2);
    network.set_accepts_inbound(3, false);
    let zone = network.create_zone([4]);
    network.block_path(zone, Zone::MAIN);
    for (index, expected_seconds) in [0, 10, 10, 10, 10].into_iter().enumerate() {
        let probe = network.connect_probe(index);
        assert_eq!(measure_close_time(&mut network, probe), expected_seconds);
        assert_eq!(network.get_client(probe).messages, []);
    }
}

#[test]
fn messages_outlast_a_pause_and_a_short_partition() {
    let mut network = TestNetwork::start(5);
    let probes = [0, 1].map(|index| connect_answered_probe(&mut network, index));
    network.pause_process(0);
    network.partition_hosts([1]);
    for probe in probes {
        request_relays(&mut network, probe);
    }
    network.run_for_seconds(2);
    assert_eq!(probes.map(|probe| count_answers(&network, probe)), [1, 1]);
    network.resume_process(0);
    network.heal_partitions();
    network.run_for_seconds(1);
    assert_eq!(probes.map(|probe| count_answers(&network, probe)), [2, 2]);
}

#[test]
fn connection_to_a_lost_host_ends_by_timeout_or_by_its_reset() {
    let mut network = TestNetwork::start(5);
    for (is_sending, is_restarted, expected_seconds) in
        [(true, false, 60), (false, false, 85), (true, true, 0)]
    {
        let probe = connect_answered_probe(&mut network, 0);
        network.cut_power(0);
        if is_restarted {
            network.start_relay(0);
        }
        if is_sending {
            request_relays(&mut network, probe);
        }
        assert_eq!(measure_close_time(&mut network, probe), expected_seconds);
        network.start_relay(0);
        network.run_for_seconds(5);
    }
}

#[test]
fn relay_with_an_empty_or_restored_disk_repairs_its_segments() {
    let mut network = TestNetwork::start(10);
    let (identity, channel) = create_channel(0);
    let order = network.get_storage_order(0, channel);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(4);
    let backup = network.get_relay_host(order[1]).disk.clone();
    network.run_for_seconds(4);
    network.wait_until_saved(publisher);
    let sequences = network.get_client(publisher).list_saved_sequences();
    let has_segments = |network: &TestNetwork, index| {
        let store = &network.get_relay_host(index).disk.segments;
        (sequences.iter()).all(|&sequence| store.has_segment(channel, sequence))
    };
    for (index, disk) in [(order[0], RelayDisk::default()), (order[1], backup)] {
        network.replace_disk(index, disk);
        assert!(!has_segments(&network, index));
        network.start_relay(index);
        network.wait_until(MINUTE, |network| has_segments(network, index));
    }
}
