//! A state directory from before a failover does not close the show that substitutes have saved more of.

use gust_log::{BroadcastState, RECORD_LIFETIME};
use gust_publisher::PublisherEvent;
use gust_testnet::{NetworkConfig, Spool, run_fetch};
use gust_viewer::fetch::Bound;

use crate::publishing::{copy_spool, start_with_identity};
use crate::takeover::finish_publisher;
use crate::*;

/// Cuts a publisher off with `holder_count` holders and as many other relays as make three, and restarts the state of
/// that moment on the other side. Returns the exit code of a fetch there, which lacks saved video.
fn fetch_after_restore(
    relay_count: usize,
    holder_count: usize,
    restore: fn(&Spool) -> Spool,
) -> i32 {
    let ranks = Vec::from_iter((0..holder_count).chain(5..8 - holder_count));
    fetch_after_failover(relay_count, &ranks, restore)
}

/// The same with the relays of `minority_ranks`.
fn fetch_after_failover(
    relay_count: usize,
    minority_ranks: &[usize],
    restore: fn(&Spool) -> Spool,
) -> i32 {
    let config = NetworkConfig {
        relay_count,
        domain_count: relay_count,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    wait_for_catch_up(&mut network, 0..relay_count);
    let order = network.get_storage_order(0, get_channel());
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(5500));
    let zone = network.partition_hosts(minority_ranks.iter().map(|&rank| order[rank]));
    network.set_zone(first, zone);
    let backup = restore(&copy_spool(&network, first));
    network.run_for_seconds(25);
    let streamer = network.get_client(first);
    let first_sequence = streamer.list_parts()[0].header.position.sequence;
    let last_sequence = streamer.list_saved_sequences().into_iter().max().unwrap();
    assert!(last_sequence > first_sequence + 10);
    network.kill_process(first);

    let second = start_with_identity(&mut network, backup);
    network.run_for_seconds(30);
    let _ = finish_publisher(&mut network, second);
    let [first, last] = [first_sequence, last_sequence].map(Bound::Sequence);
    let config = network.configure_viewer();
    let outcome = network.run_task(run_fetch(config, get_channel(), first, Some(last)));
    let parts = outcome.list_parts();
    assert!(
        parts
            .iter()
            .all(|part| part.header.position.sequence < last_sequence)
    );
    outcome.exit_code
}

#[test]
fn snapshot_does_not_close_a_show_whose_silent_holder_may_have_two_substitutes() {
    assert_eq!(fetch_after_restore(9, 1, Spool::clone), 4);
}

#[test]
fn copied_state_does_not_close_a_show_while_three_relays_are_silent() {
    for relay_count in [9, 14] {
        assert_eq!(fetch_after_restore(relay_count, 0, Spool::copy_files), 4);
    }
}

#[test]
fn copied_state_closes_a_killed_show_with_two_other_relays_down() {
    let mut network = start_network(14);
    let order = network.get_storage_order(0, get_channel());
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(5500));
    let backup = copy_spool(&network, first).copy_files();
    network.kill_process(first);
    (order[12..].iter()).for_each(|&index| network.cut_power(index));
    let second = start_with_identity(&mut network, backup);
    network.run_for_seconds(10);
    assert_eq!(finish_publisher(&mut network, second), Ok(()));
    let state = copy_spool(&network, second).load_state().state;
    assert!(state.possible_holders.is_empty() && state.unsettled_broadcasts.is_empty());
}

/// The relays give the same answers as after a kill with three others down.
#[test]
fn disk_snapshot_does_not_close_a_show_that_three_substitutes_have_continued() {
    assert_eq!(fetch_after_restore(14, 0, Spool::clone), 4);
}

#[test]
fn disk_snapshot_does_not_close_a_show_whose_substitutes_follow_the_ranks_that_it_names() {
    assert_eq!(fetch_after_failover(45, &[6, 38, 42], Spool::clone), 4);
}

#[test]
fn restart_after_a_kill_closes_the_show_with_a_fifth_of_the_relays_down() {
    let mut network = start_network(20);
    let order = network.get_storage_order(0, get_channel());
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(5500));
    network.kill_process(first);
    (order[16..].iter()).for_each(|&index| network.cut_power(index));
    let spool = copy_spool(&network, first);
    let second = start_with_identity(&mut network, spool);
    network.run_for_seconds(10);
    assert_eq!(finish_publisher(&mut network, second), Ok(()));
}

#[test]
fn restart_after_a_power_loss_closes_the_show_if_the_whole_order_answers() {
    for relay_count in [30, 70] {
        let mut network = start_network(relay_count);
        let first = start_with_identity(&mut network, Spool::default());
        network.run_for(Duration::from_millis(5500));
        network.cut_power(first);
        let spool = copy_spool(&network, first).copy_files();
        let second = start_with_identity(&mut network, spool);
        network.run_for_seconds(15);
        assert_eq!(finish_publisher(&mut network, second), Ok(()));
    }
}

#[test]
fn restart_after_four_hours_does_not_close_a_show_whose_holders_are_silent() {
    let mut network = start_network(9);
    let order = network.get_storage_order(0, get_channel());
    let first = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(5500));
    network.kill_process(first);
    let broadcast = network.get_client(first).list_parts()[0].header.broadcast;
    (0..9).for_each(|index| network.kill_process(index));
    network.run_for(RECORD_LIFETIME + Duration::from_secs(60));
    (order[3..].iter()).for_each(|&index| network.start_relay(index));
    network.run_for_seconds(30);
    let spool = copy_spool(&network, first);
    let second = start_with_identity(&mut network, spool);
    network.run_for_seconds(30);
    assert_eq!(finish_publisher(&mut network, second), Ok(()));
    let is_close = |(_, event): &(_, PublisherEvent)| {
        matches!(event, PublisherEvent::Recorded(record)
            if record.broadcast == broadcast && record.state != BroadcastState::Open)
    };
    assert!(!network.get_client(second).get_events().iter().any(is_close));
}
