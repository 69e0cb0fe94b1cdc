//! What readers and publishers claim on one side of a partition, and while it heals.

use gust_log::BroadcastState::Ended;
use gust_publisher::{PublisherEvent, PublisherWarning};
use gust_testnet::{Behaviour, NetworkConfig, RelayDisk, Spool, run_fetch};
use gust_viewer::fetch::Bound;

use crate::publishing::{copy_spool, get_last_sequence, start_with_identity};
use crate::takeover::{finish_publisher, list_abandoned};
use crate::*;

#[test]
fn colluders_that_are_alone_with_one_wiped_relay_confirm_no_empty_list() {
    for colluder_count in [1, 2, 3] {
        let config = NetworkConfig {
            relay_count: 15,
            bootstrap_count: 8,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let publisher = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(10);
        network.wait_until_saved(publisher);
        let colluders = Vec::from_iter(0..colluder_count);
        network.start_attack(&colluders, &[Behaviour::HideSegments]);
        let zone = network.partition_hosts(0..=colluder_count);
        for index in 0..=colluder_count {
            network.replace_disk(index, RelayDisk::default());
        }
        (0..=colluder_count).for_each(|index| network.start_relay(index));
        network.run_for_seconds(15);
        let listing = list_shows_in(&mut network, zone);
        assert!(listing.shows.is_empty());
        assert!(listing.confirmation.is_err(), "{colluder_count} colluders");
    }
}

#[test]
fn list_that_is_read_while_a_partition_heals_has_the_show_that_near_colluders_hide() {
    let mut network = start_network(20);
    network.start_attack(&[9, 10, 11, 12], &[Behaviour::HideSegments]);
    for index in 9..20 {
        let delay_ms = if index < 13 { 1 } else { 200 };
        network.set_delay(index, Duration::from_millis(delay_ms));
    }
    let zone = network.partition_hosts(0..9);
    network.heal_partitions();
    let main_zone = network.create_zone(9..20);
    let mut confirmed_count = 0;
    for (index, duration_ms) in (900..4000).step_by(200).enumerate() {
        network.block_path(zone, main_zone);
        network.block_path(main_zone, zone);
        let record = sign_record(&network, &get_identity_key(), 20, Ended);
        for relay in 9..20 {
            assert_eq!(register_record(&mut network, relay, &record), None);
        }
        let config = network.configure_viewer();
        let task = network.spawn_task(async move { query_shows(&config, get_channel()).await });
        network.set_zone(task, zone);
        network.run_for(Duration::from_millis(duration_ms));
        network.heal_partitions();
        let listing = network.wait_for_task(task).unwrap();
        if listing.confirmation.is_ok() {
            assert_eq!(listing.shows.len(), index + 1, "after {duration_ms} ms");
            confirmed_count += 1;
        }
        network.run_for_seconds(20);
    }
    assert!(confirmed_count >= 10, "{confirmed_count}");
}

#[test]
fn restored_backup_does_not_call_a_segment_unsaved_whose_holders_are_out_of_reach() {
    let mut network = start_network(12);
    let order = network.get_storage_order(0, get_channel());
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(5500));
    let mut backup = copy_spool(&network, first);
    let sequence = get_last_sequence(&network, first).unwrap();
    backup.erase_segments([sequence]);
    let zone = network.partition_hosts(order[5..].iter().copied());
    network.run_for_seconds(3);
    let _ = finish_publisher(&mut network, first);
    assert!((network.get_client(first).list_saved_sequences()).contains(&sequence));

    let second = start_with_identity(&mut network, backup);
    network.set_zone(second, zone);
    network.run_for_seconds(40);
    let result = finish_publisher(&mut network, second);
    assert!(result.is_err_and(|error| error.is_unconfirmed()));
    assert_eq!(list_abandoned(&network, second), []);
    let stored = copy_spool(&network, second).load_state();
    assert_eq!(stored.unreadable_sequences, [sequence]);
}

/// The majority's relays behave exactly as if the minority had departed, and a fetch must then exit 0. Only the
/// publisher can tell that its show is not confirmed.
#[test]
fn show_that_a_minority_has_saved_is_unconfirmed_until_the_next_run() {
    let mut network = start_network(20);
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(5);
    network.wait_until_saved(first);
    let zone = network.partition_hosts(0..4);
    let spool = copy_spool(&network, first);
    let second = start_with_identity(&mut network, spool);
    network.set_zone(second, zone);
    network.run_for_seconds(30);
    let result = finish_publisher(&mut network, second);
    assert!(result.is_err_and(|error| error.is_unconfirmed()));
    let mut events = network.get_client(second).get_events().iter();
    assert!(events.any(|(_, event)| matches!(
        event,
        PublisherEvent::Warning(PublisherWarning::NotRegistered(_))
    )));

    network.heal_partitions();
    network.run_for_seconds(15);
    let parts = network.get_client(second).list_parts();
    let spool = copy_spool(&network, second);
    let third = start_with_identity(&mut network, spool);
    network.run_for_seconds(3);
    network.wait_until_saved(third);
    let mut events = network.get_client(third).get_events().iter();
    assert!(events.any(|(_, event)| matches!(
        event,
        PublisherEvent::Registered(record) if record.broadcast == parts[0].header.broadcast
    )));
    let stored = copy_spool(&network, third).load_state();
    assert!(stored.segments.is_empty() && stored.state.unsettled_broadcasts.is_empty());

    let [first, last] = [&parts[0], &parts[parts.len() - 1]]
        .map(|part| Bound::Sequence(part.header.position.sequence));
    let config = network.configure_viewer();
    let outcome = network.run_task(run_fetch(config, get_channel(), first, Some(last)));
    assert_eq!(outcome.exit_code, 0, "{:?}", outcome.messages);
    assert!(outcome.list_parts() == parts);
}
