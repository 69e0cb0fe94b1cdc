//! The rate of repair for small segments, over a long round trip and from a slow holder.

use std::time::Duration;

use gust_wire::{ArchiveMessage, Message};

use super::fixture::ArchiveNetwork;
use super::streams::{START, sign_large_stream, sign_sized_stream, sign_stream};

/// Returns the seconds from the first to the last segment that relay 1 downloads from relay 0, the only holder.
fn measure_repair_seconds(parts: &[gust_log::Part], round_trip: Duration) -> u64 {
    let segment_count = parts
        .iter()
        .filter(|part| part.header.flags.is_last)
        .count() as u64;
    let mut network = ArchiveNetwork::start(2);
    network.store_parts(&[0], parts);
    (0..2).for_each(|index| network.set_delay(index, round_trip / 4));
    let count_repaired =
        |network: &ArchiveNetwork| network.get_relay(1).archive_stats().repaired_count;
    let mut repair_seconds = 0;
    while count_repaired(&network) < segment_count && repair_seconds < 300 {
        network.run_for_seconds(1);
        repair_seconds += u64::from(count_repaired(&network) > 0);
    }
    println!("{segment_count} segments at {round_trip:?}: {repair_seconds} s");
    repair_seconds
}

#[test]
fn two_hours_of_small_segments_are_repaired_within_15_seconds() {
    let parts = sign_stream(1, START - 7199..=START, 0);
    for round_trip_ms in [0, 100] {
        assert!(measure_repair_seconds(&parts, Duration::from_millis(round_trip_ms)) <= 15);
    }
}

#[test]
fn only_holder_supplies_a_gigabyte_within_30_seconds_at_a_round_trip_of_100_ms() {
    let parts = sign_large_stream(4000);
    assert!(measure_repair_seconds(&parts, Duration::from_millis(100)) <= 30);
}

#[test]
fn segments_of_a_slow_holder_arrive_with_one_transfer_each() {
    let mut network = ArchiveNetwork::start(2);
    network.store_parts(&[0], &sign_sized_stream(3, 20));
    // Parts of 50 KB, of which one arrives every 2 s.
    let mut delay = Duration::ZERO;
    network.set_message_filter(0, move |_, message| match message {
        Message::Archive(ArchiveMessage::Data { request, part }) => {
            delay *= u32::from(*request > 1 || part.header.position.part > 0);
            delay += Duration::from_secs(2);
            Some(delay)
        }
        Message::Archive(ArchiveMessage::Sent { .. }) => Some(delay),
        _ => Some(Duration::ZERO),
    });
    network.run_for_seconds(180);
    let [source, receiver] = [0, 1].map(|index| network.get_relay(index).archive_stats());
    assert_eq!((source.served_count, receiver.repaired_count), (3, 3));
}
