//! A full relay counts as a copy of the segments that it holds.

use std::ops::RangeInclusive;

use gust_log::HOME_COUNT;
use gust_viewer::fetch::FetchItem;
use gust_wire::ArchiveMessage;

use super::fixture::ArchiveNetwork;
use super::repair::withhold_segments;
use super::streams::{START, collect_parts, sign_large_stream, sign_stream, sign_vouches};

const SEGMENT_COUNT: u64 = 100;
const SEQUENCES: RangeInclusive<u64> = START + 1 - SEGMENT_COUNT..=START;

/// Returns a network in which the first home holds every segment, and the others are full after 90 to 60.
fn start_with_full_homes(relay_count: usize) -> ArchiveNetwork {
    let mut network = ArchiveNetwork::start(relay_count);
    let parts = sign_large_stream(SEGMENT_COUNT);
    for (rank, &index) in network.get_order()[..HOME_COUNT].iter().enumerate() {
        network.store_parts(&[index], &parts[..parts.len() - 50 * rank]);
        let stored_bytes = network.get_relay(index).archive_stats().stored_bytes;
        network.set_quota(index, stored_bytes);
    }
    network
}

#[track_caller]
fn assert_copy_count(network: &ArchiveNetwork, expected_count: usize) {
    for sequence in SEQUENCES {
        let holders = network.find_holders(sequence..=sequence);
        assert_eq!(holders.len(), expected_count, "{sequence}: {holders:?}");
    }
}

#[test]
fn next_ranks_get_only_the_segments_that_full_homes_lack() {
    let mut network = start_with_full_homes(14);
    network.run_for_seconds(120);
    assert_copy_count(&network, HOME_COUNT);
    for indices in network.get_order()[..6].chunks(2) {
        indices.iter().for_each(|&index| network.crash_relay(index));
        network.run_for_seconds(30);
        assert_copy_count(&network, HOME_COUNT);
    }
    assert!(collect_parts(&network.fetch_range(SEQUENCES)) == sign_large_stream(SEGMENT_COUNT));
}

#[test]
fn segments_of_full_homes_get_their_supplementary_copies() {
    let mut network = start_with_full_homes(20);
    network.run_for_seconds(120);
    assert!(
        SEQUENCES
            .clone()
            .all(|sequence| network.find_holders(sequence..=sequence).len() >= 7)
    );
    let stats = (0..20).map(|index| network.get_relay(index).archive_stats());
    let required_bytes: u64 = stats
        .map(|stats| stats.stored_bytes - stats.evictable_bytes)
        .sum();
    let stream_bytes = network
        .get_relay(network.get_order()[0])
        .archive_stats()
        .stored_bytes;
    assert_eq!(required_bytes, HOME_COUNT as u64 * stream_bytes);
}

#[test]
fn full_relay_that_answers_no_audit_counts_as_no_copy() {
    let mut network = start_with_full_homes(14);
    let liar = network.get_order()[1];
    network.set_archive_filter(liar, |mut message| {
        if let ArchiveMessage::OfferReply {
            partial: Some(partial),
            ..
        } = &mut message
        {
            partial.audit_hash = None;
        }
        Some(message)
    });
    network.run_for_seconds(120);
    network.crash_relay(liar);
    assert_copy_count(&network, HOME_COUNT);
}

#[test]
fn full_relay_does_not_claim_to_be_rebuilding() {
    let mut network = start_with_full_homes(8);
    let index = network.get_order()[HOME_COUNT - 1];
    for _ in 0..60 {
        network.run_for_seconds(1);
        assert_eq!(network.get_relay(index).archive_stats().missing_count, 0);
    }
}

#[test]
fn full_relays_do_not_hide_the_holders_beyond_the_searched_ranks() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let (order, sequences) = (network.get_order(), START - 4..=START);
    let parts = sign_stream(1, sequences.clone(), 0);
    for (&index, sequence) in order[..20].iter().zip(START - 30..) {
        network.store_parts(&[index], &sign_stream(1, sequence..=sequence, 0));
        network.set_quota(index, 0);
    }
    network.store_parts(&order[20..23], &parts);
    network.run_for_seconds(40);
    assert_eq!(collect_parts(&network.fetch_range(sequences)), parts);
}

#[test]
fn after_a_loss_full_relays_that_serve_nothing_are_replaced() {
    let mut network = start_with_full_homes(14);
    let order = network.get_order();
    (order[1..4].iter()).for_each(|&index| withhold_segments(&mut network, index));
    network.crash_relay(order[4]);
    network.run_for_seconds(120);
    let mut holders = network.find_holders(*SEQUENCES.start()..=*SEQUENCES.start());
    holders.retain(|index| !order[1..4].contains(index));
    assert!(holders.len() >= 3, "{holders:?}");
}

#[test]
fn full_relays_take_the_vouches_for_their_revoked_segments() {
    let (mut network, parts) = (
        ArchiveNetwork::start(3),
        sign_stream(1, START - 299..=START, 0),
    );
    let unstored = sign_stream(1, START - 320..=START - 301, 0);
    for index in 0..3 {
        network.store_parts(&[index], &parts);
        let stored_bytes = network.get_relay(index).archive_stats().stored_bytes;
        network.set_quota(index, stored_bytes + stored_bytes / 100);
        let vouches = unstored.chunks(5).flat_map(|parts| sign_vouches(2, parts));
        assert!(network.send_messages(index, vouches).len() < 20);
    }
    network.revoke_keys(2);
    for index in 0..3 {
        network.store_parts(&[index], &sign_stream(2, START..=START, 0));
        let vouches = [&unstored[..10], &parts[..10]].map(|parts| sign_vouches(2, parts));
        assert_eq!(network.send_messages(index, vouches.concat()).len(), 2);
    }
    let items = network.fetch_range(START - 299..=START - 298);
    assert_eq!(collect_parts(&items), parts[..10]);
    assert!(
        (items.iter())
            .all(|item| matches!(item, FetchItem::Segment(segment) if !segment.is_revoked))
    );
}

#[test]
fn relays_above_their_quota_take_the_vouches_for_their_revoked_segments() {
    let (mut network, sequences) = (ArchiveNetwork::start(3), START - 299..=START);
    let parts = sign_stream(1, sequences.clone(), 0);
    network.store_parts(&[0, 1, 2], &parts);
    network.revoke_keys(2);
    for index in 0..3 {
        let stored_bytes = network.get_relay(index).archive_stats().stored_bytes;
        network.set_quota(index, stored_bytes / 2);
        network.store_parts(&[index], &sign_stream(2, START + 1..=START + 1, 0));
        let vouches = sign_vouches(2, &parts);
        let replies = network.send_messages(index, vouches.clone());
        assert_eq!(replies.len(), vouches.len());
    }
    let items = network.fetch_range(sequences);
    assert_eq!(collect_parts(&items), parts);
    assert!(
        (items.iter())
            .all(|item| matches!(item, FetchItem::Segment(segment) if !segment.is_revoked))
    );
}
