//! When a reader has a quorum, and when it says that it has none.

use gust_log::BroadcastState::Ended;
use gust_net::client::ShowsError;
use gust_testnet::{NetworkConfig, Zone};
use gust_wire::{QuorumError, SessionMessage};

use crate::*;

/// Returns 60 relays that all hold one show, of which the network file names 16, and the channel's storage order.
fn start_with_show(seed: u64) -> (TestNetwork, Vec<usize>) {
    let config = NetworkConfig {
        seed,
        relay_count: 60,
        bootstrap_count: 16,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    wait_for_catch_up(&mut network, 0..60);
    let record = sign_record(&network, &get_identity_key(), 100, Ended);
    register_record(&mut network, 0, &record);
    wait_for_records(&mut network, 5 * SECOND, &[record]);
    let order = network.get_storage_order(0, get_channel());
    (network, order)
}

#[test]
fn eleven_registrars_are_a_quorum_and_ten_are_not() {
    let (mut network, order) = start_with_show(0);
    order[..9]
        .iter()
        .for_each(|&index| network.pause_process(index));
    let started_at = network.now().instant;
    let listing = list_shows(&mut network);
    assert_eq!((listing.shows.len(), listing.confirmation), (1, Ok(())));
    assert!(network.now().instant - started_at < SECOND);

    network.kill_process(order[19]);
    let listing = list_shows(&mut network);
    assert_eq!(
        (listing.shows.len(), listing.confirmation),
        (1, Err(QuorumError::Unreachable))
    );
}

#[test]
fn fast_colluders_that_list_each_other_hide_no_show() {
    let (mut network, order) = start_with_show(1);
    // Three of the introducers, and others that are no registrars.
    let colluders = Vec::from_iter(
        (0..3).chain(
            order[20..]
                .iter()
                .copied()
                .filter(|&index| index >= 16)
                .take(17),
        ),
    );
    let entries = Vec::from_iter(
        colluders
            .iter()
            .map(|&index| network.get_relay(index).advertisement().clone()),
    );
    for index in 0..60 {
        let (entries, is_colluder) = (entries.clone(), colluders.contains(&index));
        network.set_message_filter(index, move |_, message| {
            match message {
                Message::Broadcast(BroadcastMessage::Records { .. }) if !is_colluder => {
                    return Some(2 * SECOND);
                }
                Message::Broadcast(BroadcastMessage::Records {
                    answer, records, ..
                }) => {
                    answer.registrars = entries.iter().map(|entry| entry.id()).collect();
                    records.clear();
                }
                Message::Session(SessionMessage::Relays { relays, .. }) if is_colluder => {
                    relays.clone_from(&entries)
                }
                _ => {}
            }
            Some(Duration::ZERO)
        });
    }
    let listing = list_shows(&mut network);
    assert_eq!((listing.shows.len(), listing.confirmation), (1, Ok(())));
}

#[test]
fn a_reader_in_a_minority_delivers_its_shows_as_unconfirmed() {
    let mut network = start_network(10);
    let older = sign_record(&network, &get_identity_key(), 100, Ended);
    register_record(&mut network, 0, &older);
    wait_for_records(&mut network, 5 * SECOND, &[older]);
    let minority = network.partition_hosts(0..4);
    let newer = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 9, &newer);
    for (zone, show_count, is_confirmed) in [(minority, 1, false), (Zone::MAIN, 2, true)] {
        let config = network.configure_viewer();
        let task =
            network.spawn_task(async move { query_shows(&config, get_channel()).await.unwrap() });
        network.set_zone(task, zone);
        let listing = network.wait_for_task(task);
        assert_eq!(
            (listing.shows.len(), listing.confirmation.is_ok()),
            (show_count, is_confirmed)
        );
    }
}

#[test]
fn one_pinned_relay_is_no_quorum_and_no_relay_is_an_error() {
    let mut network = start_network(5);
    assert_eq!(list_shows(&mut network).confirmation, Ok(()));
    network.run_for_seconds(1);
    network.set_observer(|_, receiver, sender, _| {
        let is_from_client =
            sender.is_some_and(|sender| (0..5).all(|index| sender != index.into()));
        assert!(!is_from_client || receiver == 2.into());
    });
    let config = network
        .configure_viewer()
        .with_only_relay(network.get_contact(2));
    let listing = network.run_task(async move { query_shows(&config, get_channel()).await });
    assert!(listing.unwrap().confirmation.is_err());

    (0..5).for_each(|index| network.kill_process(index));
    let config = network.configure_viewer();
    let listing = network.run_task(async move { query_shows(&config, get_channel()).await });
    assert!(matches!(listing, Err(ShowsError::Unreachable(_))));
}

#[test]
fn a_colluder_is_no_quorum_by_the_list_of_a_relay_that_has_not_caught_up() {
    let mut network = start_network(6);
    let pair = [0, 1].map(|index| network.get_relay(index).advertisement().id());
    (2..6).for_each(|index| network.kill_process(index));
    for (index, refusal) in [(0, None), (1, Some(RegistrarRefusal::Unknown))] {
        network.set_message_filter(index, move |_, message| {
            if let Message::Broadcast(BroadcastMessage::Records { answer, .. }) = message {
                (answer.registrars, answer.refusal) = (pair.to_vec(), refusal);
            }
            Some(Duration::ZERO)
        });
    }
    assert!(list_shows(&mut network).confirmation.is_err());
}

#[test]
fn read_has_a_quorum_although_only_a_third_of_the_registrars_have_room_at_a_time() {
    let mut network = start_network(30);
    for index in 0..30 {
        let mut request_count = index;
        network.set_message_filter(index, move |_, message| {
            if let Message::Broadcast(BroadcastMessage::Records { answer, .. }) = message {
                request_count += 1;
                if request_count % 3 != 0 {
                    answer.refusal = Some(RegistrarRefusal::Overloaded);
                }
            }
            Some(Duration::ZERO)
        });
    }
    for _ in 0..10 {
        assert_eq!(list_shows_in(&mut network, Zone::MAIN).confirmation, Ok(()));
    }
}
