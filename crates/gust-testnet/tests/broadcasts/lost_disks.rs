//! Relays that return together with empty or restored disks.

use gust_log::BroadcastState::Ended;
use gust_log::LeaseDuration;
use gust_testnet::{NetworkConfig, RelayDisk};

use crate::*;

const LEASE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
enum Loss {
    Empty,
    Backup,
}

/// Returns a network that holds one record, and for each relay a disk that lacks it.
fn start_with_show(relay_count: usize, loss: Loss) -> (TestNetwork, Vec<RelayDisk>) {
    let config = NetworkConfig {
        relay_count,
        ..NetworkConfig::default()
    };
    let lease = LeaseDuration::try_from(LEASE.as_secs()).unwrap();
    let mut network =
        TestNetwork::start_with(config, move |settings| settings.network.lease = lease);
    network.run_for(2 * LEASE);
    let disks = Vec::from_iter((0..relay_count).map(|index| match loss {
        Loss::Empty => RelayDisk::default(),
        Loss::Backup => network.get_relay_host(index).disk.clone(),
    }));
    let record = sign_record(&network, &get_identity_key(), 100, Ended);
    register_record(&mut network, 0, &record);
    wait_for_records(&mut network, 5 * SECOND, &[record]);
    network.run_for(LEASE);
    (network, disks)
}

fn restart_with_disks(network: &mut TestNetwork, disks: &[RelayDisk]) {
    for (index, disk) in disks.iter().enumerate() {
        network.replace_disk(index, disk.clone());
    }
    (0..disks.len()).for_each(|index| network.start_relay(index));
}

fn is_counted(network: &TestNetwork, index: usize) -> bool {
    let relay = network.get_relay(index);
    relay.has_quorum_basis(network.now(), get_channel()) && relay.stats().has_all_broadcast_records
}

/// Waits until the first `relay_count` relays count toward quorums, and checks that none does without the record.
#[track_caller]
fn wait_for_recovery(network: &mut TestNetwork, relay_count: usize) {
    network.wait_until(3 * LEASE, |network| {
        let counted = Vec::from_iter((0..relay_count).filter(|&index| is_counted(network, index)));
        for &index in &counted {
            assert_eq!(list_records(network, index).len(), 1, "relay {index}");
        }
        counted.len() == relay_count
    });
}

#[test]
fn side_of_a_partition_that_lost_every_disk_confirms_nothing_until_it_has_the_records_again() {
    for (relay_count, side_count) in [(3, 2), (6, 2), (6, 3), (9, 8), (24, 6), (24, 20)] {
        for loss in [Loss::Empty, Loss::Backup] {
            let (mut network, disks) = start_with_show(relay_count, loss);
            let zone = network.partition_hosts(0..side_count);
            // A larger side renews leases that the other never sees, and lets the other's lapse.
            network.run_for(2 * LEASE);
            restart_with_disks(&mut network, &disks[..side_count]);
            for _ in 0..3 {
                network.run_for(LEASE);
                let listing = list_shows_in(&mut network, zone);
                assert!(
                    listing.confirmation.is_err(),
                    "{side_count} of {relay_count}, {loss:?}"
                );
            }
            network.heal_partitions();
            wait_for_recovery(&mut network, relay_count);
            let listing = list_shows_in(&mut network, zone);
            assert_eq!((listing.shows.len(), listing.confirmation), (1, Ok(())));
        }
    }
}

#[test]
fn relays_that_lost_their_disks_together_wait_for_the_slow_one_that_kept_its_records() {
    for loss in [Loss::Empty, Loss::Backup] {
        let (mut network, disks) = start_with_show(7, loss);
        network.set_message_filter(6, |_, message| match message {
            Message::Broadcast(BroadcastMessage::Differences { .. }) => Some(8 * SECOND),
            _ => Some(Duration::ZERO),
        });
        restart_with_disks(&mut network, &disks[..6]);
        wait_for_recovery(&mut network, 7);
    }
}

#[test]
fn restart_during_a_recovery_does_not_end_the_wait_for_the_records() {
    let (mut network, disks) = start_with_show(7, Loss::Empty);
    network.set_message_filter(6, |_, message| match message {
        Message::Broadcast(BroadcastMessage::Differences { .. }) => Some(15 * SECOND),
        _ => Some(Duration::ZERO),
    });
    restart_with_disks(&mut network, &disks[..6]);
    network.run_for_seconds(7);
    assert!((0..6).all(|index| !network.get_relay(index).has_lost_state()));
    (0..6).for_each(|index| network.start_relay(index));
    wait_for_recovery(&mut network, 7);
}

#[test]
fn new_relay_does_not_end_the_wait_of_a_side_that_lost_every_disk() {
    let (mut network, disks) = start_with_show(9, Loss::Empty);
    let zone = network.partition_hosts(0..4);
    restart_with_disks(&mut network, &disks[..4]);
    let newcomer = network.add_relay();
    network.set_zone(newcomer, zone);
    for _ in 0..3 {
        network.run_for(LEASE);
        assert!(list_shows_in(&mut network, zone).confirmation.is_err());
    }
}

#[test]
fn side_that_lost_every_disk_still_saves_video() {
    let (mut network, disks) = start_with_show(9, Loss::Empty);
    let zone = network.partition_hosts(0..4);
    restart_with_disks(&mut network, &disks[..4]);
    network.run_for(2 * LEASE);
    let publisher = network.start_publisher(&create_channel(1).0);
    network.set_zone(publisher, zone);
    network.run_for_seconds(15);
    assert_eq!(
        network.wait_until_stopped(publisher),
        Err(gust_publisher::PublishError::NotRegistered)
    );
    assert!(network.get_relay(0).archive_stats().segment_count >= 10);
}

#[test]
fn network_that_lost_every_disk_starts_again_once_all_its_relays_run() {
    for relay_count in [1, 3, 24] {
        for loss in [Loss::Empty, Loss::Backup] {
            let (mut network, disks) = start_with_show(relay_count, loss);
            restart_with_disks(&mut network, &disks);
            network.wait_until(LEASE, |network| {
                (0..relay_count).all(|index| is_counted(network, index))
            });
        }
    }
}

#[test]
fn relays_that_lost_their_disks_wait_48_leases_for_one_that_never_returns() {
    let (mut network, disks) = start_with_show(4, Loss::Empty);
    network.cut_power(3);
    restart_with_disks(&mut network, &disks[..3]);
    let is_any_counted = |network: &TestNetwork| (0..3).any(|index| is_counted(network, index));
    assert!(!network.run_until(47 * LEASE, is_any_counted));
    network.wait_until(2 * LEASE, |network| {
        (0..3).all(|index| is_counted(network, index))
    });
}
