//! Repair among relays that have left without a denial, and whose hosts drop every packet.

use std::ops::RangeInclusive;

use gust_log::HOME_COUNT;

use super::fixture::ArchiveNetwork;
use super::streams::{START, sign_stream};

const SEQUENCES: RangeInclusive<u64> = START - 9..=START;

/// Returns a network whose homes hold the stream, and the storage order.
fn start_with_stream(relay_count: usize) -> (ArchiveNetwork, Vec<usize>) {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(relay_count);
    let order = network.get_order();
    network.store_parts(&order[..HOME_COUNT], &sign_stream(1, SEQUENCES, 0));
    network.run_for_seconds(15);
    (network, order)
}

/// Removes the two holders with the worst ranks, and returns the seconds until five hold the stream again.
fn measure_repair_seconds(network: &mut ArchiveNetwork) -> u64 {
    let holders = network.find_holders(SEQUENCES);
    for &index in &holders[HOME_COUNT - 2..] {
        network.cut_power(index);
    }
    let repair_seconds = (1..=30).find(|_| {
        network.run_for_seconds(1);
        network.find_holders(SEQUENCES).len() >= HOME_COUNT
    });
    network.run_for_seconds(30 - repair_seconds.unwrap_or(30));
    repair_seconds.unwrap_or(u64::MAX)
}

#[test]
fn five_copies_return_within_30_seconds_behind_any_number_of_departed_ranks() {
    for departed_count in [0, 13, 36] {
        let (mut network, order) = start_with_stream(HOME_COUNT + departed_count + 14);
        for &index in &order[HOME_COUNT..][..departed_count] {
            network.cut_power(index);
        }
        let durations = Vec::from_iter((0..6).map(|_| measure_repair_seconds(&mut network)));
        println!("{departed_count} departed ranks: {durations:?} s");
        assert!(durations.iter().all(|&seconds| seconds <= 25));
        assert_eq!(network.find_holders(SEQUENCES).len(), HOME_COUNT);
    }
}

#[test]
fn silent_relays_that_return_are_refilled_within_two_rounds() {
    let (mut network, order) = start_with_stream(12);
    (order[4..8].iter()).for_each(|&index| network.cut_power(index));
    network.run_for_seconds(120);
    assert!(network.find_holders(SEQUENCES).contains(&order[8]));
    for index in [order[5], order[4]] {
        network.wipe_disk(index);
        network.run_for_seconds(22);
        assert!(network.find_holders(SEQUENCES).contains(&index));
    }
}

#[test]
fn end_of_a_partition_adds_few_copies() {
    for reachable_count in [1, 2, 3] {
        let (mut network, order) = start_with_stream(40);
        network.partition_hosts(order[..reachable_count].to_vec());
        network.run_for_seconds(60);
        network.heal_partitions();
        network.run_for_seconds(60);
        let holder_count = network.find_holders(SEQUENCES).len();
        println!("{reachable_count} holders cut off: {holder_count} copies");
        assert!(holder_count <= 2 * HOME_COUNT);
    }
}
