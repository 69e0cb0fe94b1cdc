//! How many copies repair keeps, for how long, and how fast it restores them.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use gust_log::HOME_COUNT;
use gust_swarm::archive::{DiskResponse, MemoryStore};
use gust_viewer::fetch::{FetchItem, MissingReason};
use gust_wire::{ArchiveMessage, Listing, Message};

use super::fixture::ArchiveNetwork;
use super::repair::withhold_segments;
use super::streams::{
    START, collect_parts, get_channel, sign_large_stream, sign_seal, sign_sized_stream,
    sign_stream, sign_vouches,
};

const SEQUENCES: RangeInclusive<u64> = START - 9..=START;

pub fn request_listing(
    network: &mut ArchiveNetwork,
    index: usize,
    sequences: RangeInclusive<u64>,
) -> Listing {
    let request = ArchiveMessage::List {
        channel: get_channel(),
        first_sequence: *sequences.start(),
        last_sequence: *sequences.end(),
    };
    match network.send_messages(index, [request]).pop() {
        Some(Message::Archive(ArchiveMessage::Listing(listing))) => *listing,
        reply => panic!("expected a listing: {reply:?}"),
    }
}

#[test]
fn late_backlog_is_repaired_for_the_retention_despite_restarts_and_then_expires() {
    let mut network = ArchiveNetwork::start(5);
    let sequences = START - 10_809..=START - 10_800;
    network.store_parts(&[0, 1, 2, 3, 4], &sign_stream(1, sequences.clone(), 0));
    for delay_seconds in [30, 6800] {
        network.run_for_seconds(delay_seconds);
        for indices in [0, 1, 2, 3, 4].chunks(2) {
            (0..5).for_each(|index| network.restart_relay(index));
            indices.iter().for_each(|&index| network.wipe_disk(index));
            network.run_for_seconds(30);
            assert_eq!(network.find_holders(sequences.clone()).len(), 5);
        }
    }
    // A repaired copy inherits the time of the save, so repair cannot keep a segment for ever.
    network.run_for_seconds(400);
    (1..5).for_each(|index| network.restart_relay(index));
    network.wipe_disk(0);
    network.run_for_seconds(30);
    assert_eq!(network.find_holders(sequences).len(), 4);
}

#[test]
fn relay_that_started_with_a_fast_clock_repairs_once_the_clock_is_corrected() {
    let mut network = ArchiveNetwork::start(3);
    network.store_parts(&[0], &sign_stream(1, SEQUENCES, 0));
    network.step_clocks(3);
    network.restart_relay(0);
    network.run_for_seconds(5);
    network.step_clocks(-3);
    network.run_for_seconds(30);
    assert_eq!(network.find_holders(SEQUENCES).len(), 3);
}

#[test]
fn segments_without_shards_outlast_a_withholding_fifth_and_two_crashes() {
    for (relay_count, delay_seconds) in [(15, 15), (23, 15), (30, 75)] {
        let mut network = ArchiveNetwork::start(relay_count);
        let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
        let colluder_count = relay_count / 5;
        network.store_parts(&order[..HOME_COUNT], &parts);
        network.run_for_seconds(delay_seconds);
        assert_eq!(network.find_holders(SEQUENCES), order[..colluder_count + 3]);
        for &index in &order[2..2 + colluder_count] {
            withhold_segments(&mut network, index);
        }
        order[..2]
            .iter()
            .for_each(|&index| network.crash_relay(index));
        assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
    }
}

#[test]
fn supplementary_copy_is_evicted_for_a_save_unless_it_became_required() {
    for (has_receipt, is_home_lost) in [(false, false), (true, false), (false, true)] {
        let mut network = ArchiveNetwork::start(15);
        let (order, parts) = (network.get_order(), &sign_stream(1, SEQUENCES, 0));
        let (holder, later_sequences) = (order[HOME_COUNT], START + 45..=START + 49);
        network.store_parts(&order[..HOME_COUNT], parts);
        network.run_for_seconds(15);
        assert!(network.find_holders(SEQUENCES).contains(&holder));
        let stored_bytes = network.get_relay(holder).archive_stats().stored_bytes;
        if has_receipt {
            network.store_parts(&[holder], parts);
        }
        network.restart_relay(holder);
        if is_home_lost {
            network.crash_relay(order[0]);
        }
        network.run_for_seconds(30);
        let is_required = has_receipt || is_home_lost;
        let evictable_bytes = network.get_relay(holder).archive_stats().evictable_bytes;
        assert_eq!(evictable_bytes, stored_bytes * u64::from(!is_required));
        network.set_quota(holder, stored_bytes);
        network.store_parts(&[holder], &sign_stream(1, later_sequences.clone(), 0));
        let [is_kept, is_saved] = [SEQUENCES, later_sequences]
            .map(|sequences| network.find_holders(sequences).contains(&holder));
        assert_eq!((is_kept, is_saved), (is_required, !is_required));
    }
}

#[test]
fn nearly_full_relay_takes_a_supplementary_copy_and_hands_it_on_after_an_eviction() {
    let mut network = ArchiveNetwork::start(15);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    let stored_bytes = network.get_relay(order[0]).archive_stats().stored_bytes;
    for &index in &order[HOME_COUNT..] {
        network.set_quota(index, stored_bytes);
    }
    network.run_for_seconds(15);
    assert_eq!(network.find_holders(SEQUENCES), order[..=HOME_COUNT]);
    let get_stats = |network: &ArchiveNetwork| network.get_relay(order[HOME_COUNT]).archive_stats();
    assert!(!get_stats(&network).has_space_shortage);

    network.store_parts(
        &[order[HOME_COUNT]],
        &sign_stream(1, START + 14..=START + 23, 0),
    );
    let stats = get_stats(&network);
    assert_eq!((stats.segment_count, stats.evictable_bytes), (10, 0));
    assert!(stats.has_space_shortage);
    network.run_for_seconds(15);
    assert_eq!(
        network
            .get_relay(order[HOME_COUNT + 1])
            .archive_stats()
            .segment_count,
        10
    );
}

#[test]
fn substitute_that_follows_a_live_channel_by_repair_counts_as_a_copy() {
    let mut network = ArchiveNetwork::start(20);
    let (order, parts) = (network.get_order(), sign_stream(1, START..=START + 119, 0));
    network.crash_relay(order[4]);
    for segment in parts.chunks(5) {
        network.store_parts(&order[..4], segment);
        network.run_for_seconds(1);
    }
    // A fifth of the relays and three more hold a segment without shards.
    assert_eq!(network.find_holders(START..=START).len(), 7);
    assert_eq!(network.find_holders(START..=START + 100).len(), 7);
}

/// Returns a network in which only the certificates of the first three relays outlast 100 s.
fn start_with_expiring_certificates() -> ArchiveNetwork {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(3);
    network.expires_at_seconds = START + 100;
    network.add_relays(12, u64::MAX);
    network.store_parts(&[3, 4, 5], &sign_stream(1, SEQUENCES, 0));
    network
}

#[test]
fn segments_reach_other_relays_before_the_certificates_of_their_holders_expire() {
    let mut network = start_with_expiring_certificates();
    network.run_for_seconds(30);
    let holders = network.find_holders(SEQUENCES);
    assert!((0..3).all(|index| holders.contains(&index)), "{holders:?}");
}

#[test]
fn holders_hand_over_their_segments_after_their_certificates_expired() {
    let mut network = start_with_expiring_certificates();
    (0..3).for_each(|index| network.crash_relay(index));
    network.run_for_seconds(200);
    (0..3).for_each(|index| network.start_relay(index));
    network.run_for_seconds(60);
    let holders = network.find_holders(SEQUENCES);
    assert!((0..3).all(|index| holders.contains(&index)), "{holders:?}");
    assert_eq!(
        collect_parts(&network.fetch_range(SEQUENCES)),
        sign_stream(1, SEQUENCES, 0)
    );
}

#[test]
fn segments_with_under_three_copies_are_repaired_first_and_beyond_the_rate_limit() {
    let mut network = ArchiveNetwork::start(4);
    let (parts, rare_sequences) = (sign_large_stream(3000), START - 2999..=START - 1400);
    network.store_parts(&[0], &parts);
    network.store_parts(&[1, 2], &parts[1600 * 5..]);
    (1..3).for_each(|index| network.set_quota(index, 0));
    // The 400 MB with one copy take 32 s at the rate limit.
    network.run_for_seconds(30);
    assert!(network.find_holders(rare_sequences).contains(&3));
    assert!(network.get_relay(3).archive_stats().segment_count < 3000);
}

/// Returns the most bytes that an empty relay repairs in five seconds, with segments of 4.7 MB.
fn measure_peak_repair_bytes() -> u64 {
    let mut network = ArchiveNetwork::start(5);
    network.store_parts(&[0, 1, 2, 3], &sign_sized_stream(30, 94));
    let mut samples = vec![0; 5];
    for _ in 0..25 {
        network.run_for_seconds(1);
        samples.push(network.get_relay(4).archive_stats().stored_bytes);
    }
    assert_eq!(network.get_relay(4).archive_stats().segment_count, 30);
    samples
        .windows(6)
        .map(|window| window[5] - window[0])
        .max()
        .unwrap()
}

#[test]
fn repair_of_large_segments_keeps_to_the_rate_limit_in_any_five_seconds() {
    let peak_bytes = measure_peak_repair_bytes();
    assert!(peak_bytes <= 5 * 12_500_000, "{peak_bytes}");
}

#[test]
fn test_downloads_wait_for_the_rate_limit() {
    let mut network = ArchiveNetwork::start(6);
    let order = network.get_order();
    network.store_parts(&order, &sign_sized_stream(1, 200));
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    network.set_archive_filter(order[1], move |message| {
        counter.set(counter.get() + u32::from(matches!(message, ArchiveMessage::Get { .. })));
        Some(message)
    });
    network.crash_relay(order[0]);
    let counts = Vec::from_iter((0..40).map(|_| {
        network.run_for_seconds(1);
        request_count.take()
    }));
    assert_eq!(counts.iter().sum::<u32>(), 4);
    assert!(counts.iter().all(|&count| count <= 2), "{counts:?}");
}

#[test]
fn last_segments_of_a_dead_publisher_get_further_copies_within_20_seconds() {
    let mut network = ArchiveNetwork::start(30);
    let (order, sequences) = (network.get_order(), START + 4..=START + 33);
    let parts = sign_stream(1, sequences.clone(), 0);
    for segment in parts.chunks(5) {
        network.store_parts(&order[..HOME_COUNT], segment);
        network.run_for_seconds(1);
    }
    assert_eq!(
        network.find_holders(START + 4..=START + 4),
        order[..HOME_COUNT]
    );
    for &index in &order[2..8] {
        withhold_segments(&mut network, index);
    }
    network.run_for_seconds(19);
    order[..2]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    assert_eq!(collect_parts(&network.fetch_range(sequences)), parts);
}

#[test]
fn colluders_that_pass_every_audit_and_withhold_later_cause_no_loss() {
    let mut network = ArchiveNetwork::start(23);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    let (colluders, honest) = order.split_at(4);
    network.store_parts(&order[..HOME_COUNT], &parts);
    for indices in honest[..10].chunks(2) {
        network.run_for_seconds(30);
        indices.iter().for_each(|&index| network.crash_relay(index));
    }
    for &index in colluders {
        withhold_segments(&mut network, index);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn listing_of_an_emptied_relay_shows_no_absence_until_it_is_refilled() {
    let mut network = ArchiveNetwork::start(4);
    let sequences = START - 1199..=START;
    network.store_parts(&[0, 1, 2], &sign_large_stream(1200));
    network.wipe_disk(3);
    let shows_absence = |network: &mut ArchiveNetwork| {
        request_listing(network, 3, 0..=0).shows_absence_of(*sequences.start())
    };
    while network.get_relay(3).archive_stats().segment_count < 1200 {
        assert!(!shows_absence(&mut network));
        network.run_for_seconds(1);
    }
    network.run_for_seconds(2);
    assert!(shows_absence(&mut network));
}

#[test]
fn listing_carries_a_vouch_and_a_seal_for_each_sequence_of_a_page() {
    let mut network = ArchiveNetwork::start(1);
    let sequences = START - 255..=START;
    let parts = sign_stream(1, sequences.clone(), 0);
    network.store_parts(&[0], &parts);
    for segment in parts.chunks(5) {
        network.send_messages(
            0,
            sign_vouches(2, segment)
                .into_iter()
                .chain([sign_seal(2, segment)]),
        );
    }
    assert_eq!(
        request_listing(&mut network, 0, sequences).statements.len(),
        512
    );
}

#[test]
fn vouch_lasts_as_long_as_its_segment_even_on_a_full_disk() {
    let mut network = ArchiveNetwork::start(1);
    let parts = sign_stream(1, START..=START, 0);
    network.send_messages(0, sign_vouches(2, &parts));
    network.run_for_seconds(600);
    network.store_parts(&[0], &parts);
    network.set_quota(0, 0);
    network.run_for_seconds(7000);
    assert_eq!(
        request_listing(&mut network, 0, SEQUENCES).statements.len(),
        1
    );
    network.set_quota(0, u64::MAX);
    network.run_for_seconds(100);
    network.restart_relay(0);
    assert_eq!(
        request_listing(&mut network, 0, SEQUENCES).statements.len(),
        1
    );
}

#[test]
fn stolen_key_cannot_exclude_a_vouched_segment_of_the_same_key() {
    let mut network = ArchiveNetwork::start(2);
    for (index, variants) in [(0, [1, 2]), (1, [3, 4])] {
        for variant in variants {
            network.store_parts(&[index], &sign_stream(1, START..=START, variant));
        }
    }
    network.run_for_seconds(20);
    let parts = sign_stream(1, START..=START, 0);
    network.send_messages(0, sign_vouches(1, &parts));
    network.store_parts(&[0], &parts);
    assert_eq!(network.get_relay(0).archive_stats().segment_count, 4);
    network.send_messages(0, sign_vouches(2, &parts));
    network.store_parts(&[0], &parts);
    network.run_for_seconds(30);
    let counts = [0, 1].map(|index| network.get_relay(index).archive_stats().segment_count);
    assert_eq!(counts, [5, 5]);
}

#[test]
fn fetch_reports_new_segments_unreachable_until_one_of_two_crashed_honest_homes_returns() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    assert_eq!(network.find_holders(SEQUENCES), order[..HOME_COUNT]);
    for &index in &order[2..HOME_COUNT] {
        withhold_segments(&mut network, index);
    }
    order[..2]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.register_broadcast(
        &order[2..HOME_COUNT],
        &parts,
        gust_log::BroadcastState::Aborted,
    );
    let items = network.fetch_range(SEQUENCES);
    assert!(
        matches!(&items[..], [FetchItem::Missing(range)] if range.reason == MissingReason::Unreachable),
        "{items:?}"
    );
    network.start_relay(order[0]);
    network.run_for_seconds(5);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn thief_who_fills_the_slots_of_a_sequence_is_exposed_and_only_delays_the_save() {
    let mut network = ArchiveNetwork::start(1);
    for variant in 1..=8 {
        network.store_parts(&[0], &sign_stream(1, START..=START, variant));
    }
    let is_saved = |network: &mut ArchiveNetwork| {
        let replies = network.store_parts(&[0], &sign_stream(1, START..=START, 0));
        replies
            .iter()
            .any(|reply| matches!(reply, Message::Archive(ArchiveMessage::Receipt(_))))
    };
    assert!(!is_saved(&mut network));
    assert!(network.get_relay(0).records().is_compromised(get_channel()));
    network.revoke_keys(2);
    network.send_messages(0, sign_vouches(2, &sign_stream(1, START..=START, 0)));
    assert!(is_saved(&mut network));
}

#[test]
fn vouch_on_a_relay_without_segments_reaches_the_homes() {
    for is_restarted in [false, true] {
        let mut network = ArchiveNetwork::start(8);
        let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
        network.store_parts(&order[..HOME_COUNT], &parts);
        network.send_messages(order[7], sign_vouches(2, &parts));
        if is_restarted {
            network.restart_relay(order[7]);
        }
        network.run_for_seconds(20);
        for &index in &order[..HOME_COUNT] {
            assert_eq!(
                request_listing(&mut network, index, SEQUENCES)
                    .statements
                    .len(),
                1
            );
        }
    }
}

#[test]
fn vouch_of_a_lost_file_is_written_again_once_the_disk_has_room() {
    let mut network = ArchiveNetwork::start(1);
    network.send_messages(0, sign_vouches(2, &sign_stream(1, SEQUENCES, 0)));
    network.set_store(0, MemoryStore::new(0));
    network.update_relay(0, |host, now| {
        let relay = host.get_relay_mut().unwrap();
        relay.handle_disk_response(now, DiskResponse::StatementsLost { file: 0 })
    });
    network.run_for_seconds(20);
    assert_eq!(
        network.send_messages(0, sign_vouches(2, &sign_stream(1, SEQUENCES, 0))),
        []
    );
    network.set_quota(0, u64::MAX);
    network.run_for_seconds(20);
    assert_eq!(network.get_store(0).recover_index().statements.len(), 1);
}

#[test]
fn vouch_of_a_late_backlog_reaches_the_homes_and_expires_with_its_segments() {
    let (mut network, sequences) = (ArchiveNetwork::start(8), START - 10_809..=START - 10_800);
    let (order, parts) = (network.get_order(), sign_stream(1, sequences.clone(), 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    network.send_messages(order[7], sign_vouches(2, &parts));
    network.run_for_seconds(30);
    let [other_count, home_count] = [order[7], order[0]].map(|index| {
        request_listing(&mut network, index, sequences.clone())
            .statements
            .len()
    });
    assert_eq!(other_count, 1);
    assert_eq!(home_count, 1);
    network.run_for_seconds(3600);
    network.wipe_disk(order[0]);
    network.run_for_seconds(3900);
    let [repaired_count, expired_count] = [order[0], order[1]].map(|index| {
        request_listing(&mut network, index, sequences.clone())
            .statements
            .len()
    });
    assert_eq!((repaired_count, expired_count), (1, 0));
}

#[test]
fn vouch_that_full_homes_refused_reaches_them_after_its_acknowledger_is_lost() {
    let mut network = ArchiveNetwork::start(8);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    let homes = &order[..HOME_COUNT];
    network.store_parts(homes, &parts);
    (homes.iter()).for_each(|&index| network.set_quota(index, 0));
    network.send_messages(order[7], sign_vouches(2, &parts));
    network.run_for_seconds(30);
    network.wipe_disk(order[7]);
    (homes.iter()).for_each(|&index| network.set_quota(index, u64::MAX));
    network.run_for_seconds(30);
    assert_eq!(
        request_listing(&mut network, homes[0], SEQUENCES)
            .statements
            .len(),
        1
    );
}

/// Returns whether a fetch finds a show that is saved on two crashed homes and three relays beyond
/// rank 20, while all others block the channel.
fn is_found_behind_blocking_relays(has_earlier_show: bool, delay_seconds: u64) -> bool {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    let carriers = [&order[..2], &order[24..27]].concat();
    for &index in order.iter().filter(|index| !carriers.contains(index)) {
        network.restart_with_block(index, true);
    }
    if has_earlier_show {
        network.store_parts(&carriers, &sign_stream(1, START - 500..=START - 500, 0));
    }
    network.run_for_seconds(15);
    network.store_parts(&carriers, &parts);
    network.run_for_seconds(delay_seconds);
    order[..2]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    let items = network.fetch_range(SEQUENCES);
    matches!(items[0], FetchItem::Segment(_)) && collect_parts(&items) == parts
}

#[test]
fn relays_that_block_a_channel_point_to_its_holders_beyond_the_searched_ranks() {
    assert!(is_found_behind_blocking_relays(false, 15));
    assert!(is_found_behind_blocking_relays(true, 0));
}

#[test]
fn show_is_found_just_after_the_relays_that_blocked_it_restart_without_the_block() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(60);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    for is_blocked in [true, false] {
        for &index in &order[..50] {
            network.restart_with_block(index, is_blocked);
        }
        network.run_for_seconds(1);
        network.store_parts(&order[50..53], &parts);
        network.start_fetch(network.configure_fetch(order[0], SEQUENCES));
        let items = network.finish_fetch();
        assert!(matches!(items[0], FetchItem::Segment(_)), "{items:?}");
        assert!(collect_parts(&items) == parts);
    }
}

#[test]
fn segments_whose_holders_block_and_withhold_the_channel_are_unreachable() {
    let mut network = ArchiveNetwork::start(10);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    network.register_broadcast(
        &order[..HOME_COUNT],
        &parts,
        gust_log::BroadcastState::Aborted,
    );
    for &index in &order[..HOME_COUNT] {
        assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
        network.update_relay(index, |host, _| {
            host.settings.channel_policy.withholds_blocked = true
        });
        network.restart_with_block(index, true);
    }
    network.run_for_seconds(30);
    for item in network.fetch_range(SEQUENCES) {
        assert!(
            matches!(item, FetchItem::Missing(range) if range.reason == MissingReason::Unreachable),
            "{item:?}"
        );
    }
}

#[test]
fn relay_on_a_new_host_is_refilled_although_its_old_connections_stay_open() {
    let mut network = ArchiveNetwork::start(3);
    network.store_parts(&[0, 1, 2], &sign_stream(1, SEQUENCES, 0));
    network.run_for_seconds(15);
    network.replace_host(0);
    network.run_for_seconds(15);
    assert_eq!(network.find_holders(SEQUENCES).len(), 3);
}
