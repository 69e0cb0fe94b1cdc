//! Healthy relays regain a read quorum after departures, rejoins, clock errors and lost disks. A minority does not.

use std::time::Duration;

use gust_log::{
    ChannelId, ControlRecord, Denial, LeaseDuration, RecordKind, SEARCHED_RANK_COUNT, Signed,
};
use gust_swarm::control::QuorumObstacle;
use gust_testnet::{NetworkConfig, RelayDisk, TestNetwork, create_channel, run_fetch};
use gust_viewer::fetch::Bound;
use gust_wire::ControlMessage;

const LEASE: Duration = Duration::from_secs(30);
const DAY_MS: i64 = 86_400_000;

fn start_network(relay_count: usize, lease: Duration) -> TestNetwork {
    let config = NetworkConfig {
        relay_count,
        ..NetworkConfig::default()
    };
    let lease = LeaseDuration::try_from(lease.as_secs()).unwrap();
    let mut network =
        TestNetwork::start_with(config, move |settings| settings.network.lease = lease);
    network.run_for(LEASE * 3 / 2);
    network
}

fn get_channel() -> ChannelId {
    create_channel(0).1
}

fn has_quorum_basis(network: &TestNetwork, index: usize) -> bool {
    (network.get_relay(index)).has_quorum_basis(network.now(), get_channel())
}

/// Waits until each of `relays` ranks exactly `relays`, and counts toward quorums.
#[track_caller]
fn wait_for_network_of(network: &mut TestNetwork, timeout: Duration, relays: &[usize]) {
    network.wait_until(timeout, |network| {
        relays.iter().all(|&index| {
            let ranked = network.get_storage_order(index, get_channel());
            ranked.len() == relays.len()
                && ranked.iter().all(|other| relays.contains(other))
                && has_quorum_basis(network, index)
        })
    });
}

fn submit_record(network: &mut TestNetwork, index: usize, record: ControlRecord) {
    let probe = network.connect_probe(index);
    network.send_message(probe, ControlMessage::Submit(record));
}

fn remove_relay(network: &mut TestNetwork, index: usize) {
    network.submit_departure(index);
    network.run_for_seconds(2);
    network.kill_process(index);
}

fn add_relays(network: &mut TestNetwork, count: usize, contact_index: usize) -> Vec<usize> {
    let contact = network.get_contact(contact_index);
    let indices = Vec::from_iter((0..count).map(|_| {
        network.add_relay_with(|host| host.settings.network.bootstrap = vec![contact.clone()])
    }));
    network.run_for_seconds(8);
    indices
}

fn set_clock_offsets(network: &mut TestNetwork, indices: &[usize], offset_ms: i64) {
    (indices.iter()).for_each(|&index| network.set_clock_offset(index, offset_ms));
}

#[test]
fn relays_that_replace_all_others_after_a_lapse_have_a_quorum() {
    for is_denied in [false, true] {
        let mut network = start_network(5, LEASE);
        network.cut_power(0);
        wait_for_network_of(&mut network, 2 * LEASE, &[1, 2, 3, 4]);
        let successors = add_relays(&mut network, 5, 1);
        for index in 1..5 {
            if !is_denied {
                remove_relay(&mut network, index);
                continue;
            }
            let authority = network.get_authority().clone();
            let denial = Denial {
                authority: authority.public_key(),
                subject: network.get_contact(index).id.unwrap().into(),
                serial: network.now().unix_ms,
                is_denied: true,
            };
            let record = ControlRecord::Denial(Signed::sign(denial, &authority));
            submit_record(&mut network, successors[0], record);
            network.run_for_seconds(2);
        }
        wait_for_network_of(&mut network, LEASE / 2, &successors);
    }
}

#[test]
fn relays_that_rejoin_after_a_lapse_have_a_quorum() {
    for has_departed in [false, true] {
        let mut network = start_network(7, LEASE);
        let running = [2, 3, 4, 5, 6];
        [0, 1]
            .into_iter()
            .for_each(|index| network.cut_power(index));
        wait_for_network_of(&mut network, 2 * LEASE, &running);
        for index in [running, running].concat() {
            if has_departed {
                remove_relay(&mut network, index);
            } else {
                network.cut_power(index);
                network.run_for(LEASE * 3 / 2);
            }
            network.start_relay(index);
            wait_for_network_of(&mut network, LEASE / 2, &running);
            network.run_for(LEASE / 2);
        }
    }
}

#[test]
fn relays_that_join_and_leave_beside_a_partition_do_not_hide_the_lost_ranks() {
    let mut network = start_network(30, LEASE);
    let order = network.get_storage_order(0, get_channel());
    let (small, large) = order.split_at(SEARCHED_RANK_COUNT / 2 + 1);
    network.partition_hosts(small.iter().copied());
    network.run_for(2 * LEASE);
    for index in add_relays(&mut network, 15, large[0]) {
        remove_relay(&mut network, index);
    }
    for &index in &large[1..] {
        remove_relay(&mut network, index);
        network.start_relay(index);
        network.run_for_seconds(5);
        assert!(!has_quorum_basis(&network, large[0]));
    }
    assert!((0..30).all(|index| !has_quorum_basis(&network, index)));
    let obstacle = (network.get_relay(small[0])).find_quorum_obstacle(network.now());
    let expected = QuorumObstacle::Minority {
        heard_count: 11,
        member_count: 30,
    };
    assert_eq!(obstacle, Some(expected));
    network.heal_partitions();
    wait_for_network_of(&mut network, LEASE, &Vec::from_iter(0..30));
}

#[test]
fn relay_reports_that_its_channels_have_lost_their_ranks() {
    let mut network = start_network(3, Duration::from_secs(12));
    assert_eq!(
        network.get_relay(0).find_quorum_obstacle(network.now()),
        None
    );
    [1, 2]
        .into_iter()
        .for_each(|index| network.cut_power(index));
    network.run_for_seconds(50 * 12);
    assert_eq!(
        network.get_relay(0).find_quorum_obstacle(network.now()),
        Some(QuorumObstacle::LostRanks {
            channel_percent: 100
        })
    );
}

#[test]
fn relays_have_a_quorum_after_a_clock_error_on_all_of_them() {
    let all = [0, 1, 2, 3, 4];
    for offset_ms in [DAY_MS, -DAY_MS, 60_000] {
        for (seconds, is_restarted) in [(8, false), (8, true), (80, false)] {
            let mut network = start_network(5, LEASE);
            set_clock_offsets(&mut network, &all, offset_ms);
            network.run_for_seconds(seconds);
            for index in all {
                network.set_clock_offset(index, 0);
                if is_restarted {
                    network.start_relay(index);
                }
                network.run_for_seconds(1);
            }
            wait_for_network_of(&mut network, LEASE / 2, &all);
            network.run_for(2 * LEASE);
            wait_for_network_of(&mut network, Duration::ZERO, &all);
        }
    }
}

#[test]
fn fetch_of_an_open_show_has_the_video_beyond_the_relays_slow_clocks() {
    let mut network = start_network(5, LEASE);
    let (identity, channel) = create_channel(0);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(15);
    network.kill_process(publisher);
    let saved_sequences = network.get_client(publisher).list_saved_sequences();
    assert!(saved_sequences.len() > 10);
    for offset_ms in [-10_000, -DAY_MS] {
        set_clock_offsets(&mut network, &[0, 1, 2, 3, 4], offset_ms);
        network.run_for_seconds(3);
        let config = network.configure_viewer();
        let fetched = network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None));
        let last = fetched.list_parts().pop().unwrap().header.position.sequence;
        assert!(
            Some(&last) >= saved_sequences.last(),
            "offset_ms={offset_ms}"
        );
    }
}

#[test]
fn relay_that_stops_during_a_clock_error_lapses_after_the_correction() {
    let mut network = start_network(5, LEASE);
    set_clock_offsets(&mut network, &[0, 1, 2, 3, 4], DAY_MS);
    network.run_for_seconds(8);
    network.cut_power(4);
    set_clock_offsets(&mut network, &[0, 1, 2, 3], 0);
    wait_for_network_of(&mut network, 2 * LEASE, &[0, 1, 2, 3]);
}

#[test]
fn minority_has_no_quorum_after_a_clock_error() {
    for offset_ms in [DAY_MS, 40_000] {
        let mut network = start_network(5, LEASE);
        set_clock_offsets(&mut network, &[0, 1, 2, 3, 4], offset_ms);
        network.run_for_seconds(8);
        network.partition_hosts([0, 1]);
        set_clock_offsets(&mut network, &[0, 1, 2, 3, 4], 0);
        network.run_for_seconds(1);
        let has_quorum =
            |network: &TestNetwork| (0..2).any(|index| has_quorum_basis(network, index));
        assert!(!network.run_until(4 * LEASE, has_quorum));
        wait_for_network_of(&mut network, Duration::ZERO, &[2, 3, 4]);
    }
}

#[test]
fn clock_that_steps_back_to_the_start_of_a_partition_gives_a_minority_no_quorum() {
    for is_restarted in [false, true] {
        let mut network = start_network(5, LEASE);
        network.partition_hosts([0, 1]);
        network.run_for_seconds(60);
        for index in [0, 1] {
            network.set_clock_offset(index, -60_000);
            if is_restarted {
                network.start_relay(index);
            }
            assert!(!network.run_until(LEASE / 10, |network| has_quorum_basis(network, index)));
        }
        assert!(!network.run_until(LEASE, |network| has_quorum_basis(network, 0)));
    }
}

#[test]
fn old_leases_do_not_make_a_relay_with_a_slow_clock_drop_the_others() {
    let mut network = start_network(5, LEASE);
    let stored = network.get_relay_host(0).disk.records.values().cloned();
    let old_leases = Vec::from_iter(stored.filter(|record| record.key().kind == RecordKind::Lease));
    network.run_for(10 * LEASE);
    network.set_clock_offset(0, -60_000);
    network.run_for_seconds(2);
    let probe = network.connect_probe(0);
    network.send_message(probe, ControlMessage::Records(old_leases));
    assert!(!network.run_until(LEASE, |network| has_quorum_basis(network, 0)));
    assert_eq!(network.get_storage_order(0, get_channel()).len(), 5);
}

#[test]
fn relay_that_starts_in_the_second_of_its_departure_joins_again() {
    for (lease, offset_ms, has_stored) in [
        (1800, 0, true),
        (1800, 0, false),
        (1800, -100_000, true),
        (12, 0, true),
    ] {
        let mut network = start_network(5, Duration::from_secs(lease));
        network.run_for(Duration::from_millis(1000 - network.now().unix_ms % 1000));
        let disk = network.get_relay_host(0).disk.clone();
        network.submit_departure(0);
        network.run_for(Duration::from_millis(700));
        assert!(network.get_relay(0).get_handover().is_some());
        if !has_stored {
            network.replace_disk(0, disk);
        }
        network.set_clock_offset(0, offset_ms);
        network.start_relay(0);
        network.run_for_seconds(2);
        wait_for_network_of(&mut network, Duration::from_secs(5), &[0, 1, 2, 3, 4]);
    }
}

#[test]
fn relay_that_started_with_a_fast_clock_obeys_its_departure() {
    let mut network = start_network(5, LEASE);
    network.set_clock_offset(0, DAY_MS);
    network.start_relay(0);
    network.run_for_seconds(8);
    network.set_clock_offset(0, 0);
    network.run_for(LEASE);
    network.submit_departure(0);
    network.run_for(LEASE / 2);
    assert!(network.get_relay(0).get_handover().is_some());
    wait_for_network_of(&mut network, Duration::ZERO, &[1, 2, 3, 4]);
}

#[test]
fn relays_that_lost_their_disks_recover_from_a_survivor_that_missed_their_leases() {
    let mut network = start_network(4, Duration::from_secs(1800));
    let get_version = |network: &TestNetwork, index| {
        let id = network.get_contact(index).id.unwrap();
        network
            .get_relay(index)
            .records()
            .get_lease(id)
            .unwrap()
            .signed_at_seconds
    };
    network.cut_power(0);
    for index in 1..4 {
        let version = get_version(&network, index);
        remove_relay(&mut network, index);
        network.start_relay(index);
        network.run_for_seconds(8);
        assert!(get_version(&network, index) > version);
    }
    for index in 1..4 {
        network.replace_disk(index, RelayDisk::default());
    }
    (0..4).for_each(|index| network.start_relay(index));
    network.run_for_seconds(1);
    assert!(network.get_relay(1).has_lost_state());
    wait_for_network_of(&mut network, Duration::from_secs(20), &[0, 1, 2, 3]);
}
