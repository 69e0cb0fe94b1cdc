//! A relay hands over what it has acknowledged: when it leaves, after an outage, and after a block.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{
    BroadcastState, ControlRecord, Denial, HOME_COUNT, Part, RelayLease, RenditionSet, Signed,
};
use gust_swarm::archive::{DiskRequest, DiskResponse, Handover};
use gust_testnet::{Host, TestNetwork, create_channel};
use gust_viewer::fetch::MissingReason;
use gust_wire::{ArchiveMessage, ControlMessage};

use super::fixture::ArchiveNetwork;
use super::limited_relays::remove_storage;
use super::redundancy::request_listing;
use super::streams::{START, collect_parts, get_channel, sign_stream, sign_vouches};

const SEQUENCES: RangeInclusive<u64> = START - 19..=START;

/// Returns a network whose homes hold the stream, and the storage order.
fn start_with_stream(relay_count: usize) -> (ArchiveNetwork, Vec<usize>, Vec<Part>) {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(relay_count);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    network.run_for_seconds(15);
    (network, order, parts)
}

fn submit_record(network: &mut TestNetwork, index: usize, record: ControlRecord) {
    let probe = network.connect_probe(index);
    network.send_message(probe, ControlMessage::Submit(record));
    network.run_for_seconds(1);
}

fn depart_relay(network: &mut TestNetwork, index: usize) {
    let unix_ms = network.update_relay(index, |_, now| now.unix_ms);
    let lease = RelayLease::sign_departure(&network.get_relay_host(index).settings.key, unix_ms);
    submit_record(network, index, ControlRecord::Lease(lease));
}

/// Returns the handover once no channel is pending, or after a minute.
fn wait_for_handover(network: &mut TestNetwork, index: usize) -> Handover {
    let get_handover = |network: &TestNetwork| network.get_relay(index).get_handover().unwrap();
    network.run_until(Duration::from_secs(60), |network| {
        get_handover(network).pending_channels.is_empty()
    });
    get_handover(network)
}

pub fn leave_network(network: &mut TestNetwork, index: usize) -> Handover {
    depart_relay(network, index);
    wait_for_handover(network, index)
}

fn create_pending_handover() -> Handover {
    Handover {
        pending_channels: vec![get_channel()],
        ..Handover::default()
    }
}

/// Stops every relay, and starts it three hours later by its clock.
pub fn simulate_outage(network: &mut ArchiveNetwork) {
    // Leases lapse only in a network that has run for one.
    network.run_for_seconds(2400);
    let indices = 0..network.count_relays();
    indices.clone().for_each(|index| network.crash_relay(index));
    network.step_clocks(3);
    indices.for_each(|index| network.start_relay(index));
    network.run_for_seconds(10);
}

#[test]
fn holders_that_leave_after_an_outage_hand_their_video_over() {
    let (mut network, order, parts) = start_with_stream(10);
    simulate_outage(&mut network);
    for &index in &order[..HOME_COUNT] {
        assert_eq!(leave_network(&mut network, index), Handover::default());
        network.crash_relay(index);
        assert_eq!(network.find_holders(SEQUENCES).len(), HOME_COUNT);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn repair_after_an_outage_lasts_for_the_rest_of_the_retention_and_no_longer() {
    let (mut network, order, _) = start_with_stream(5);
    simulate_outage(&mut network);
    network.run_for_seconds(4600);
    network.wipe_disk(order[0]);
    network.run_for_seconds(30);
    assert_eq!(network.find_holders(SEQUENCES).len(), HOME_COUNT);
    network.restart_relay(order[0]);
    network.run_for_seconds(600);
    assert_eq!(network.find_holders(SEQUENCES), order[..1]);
}

#[test]
fn rolling_restart_after_an_outage_does_not_end_repair() {
    let (mut network, order, _) = start_with_stream(8);
    simulate_outage(&mut network);
    network.run_for_seconds(2400);
    for &index in &order {
        network.restart_relay(index);
        network.run_for_seconds(20);
    }
    for &index in &order[..2] {
        network.crash_relay(index);
    }
    network.run_for_seconds(30);
    assert_eq!(network.find_holders(SEQUENCES), order[2..2 + HOME_COUNT]);
}

#[test]
fn start_with_a_stale_clock_after_an_outage_does_not_end_repair() {
    // A host boots at its last saved time, or at one from long before the show.
    for boot_error_ms in [0, -86_400_000] {
        let (mut network, order, parts) = start_with_stream(5);
        network.run_for_seconds(2400);
        order.iter().for_each(|&index| network.crash_relay(index));
        for &index in &order {
            network.set_clock_offset(index, boot_error_ms);
            network.start_relay(index);
        }
        network.run_for_seconds(5);
        network.step_clocks(3);
        network.run_for_seconds(40);
        for &index in &order {
            network.wipe_disk(index);
            network.run_for_seconds(35);
            assert_eq!(network.find_holders(SEQUENCES).len(), HOME_COUNT);
        }
        assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
    }
}

#[test]
fn relay_that_was_off_alone_and_boots_with_a_stale_clock_brings_no_expired_video_back() {
    let (mut network, order, _) = start_with_stream(8);
    network.run_for_seconds(2400);
    network.crash_relay(order[0]);
    network.run_for_seconds(9000);
    network.set_clock_offset(order[0], -9_000_000);
    network.start_relay(order[0]);
    network.set_clock_offset(order[0], 0);
    network.run_for_seconds(60);
    assert_eq!(network.find_holders(SEQUENCES), order[..1]);
}

#[test]
fn saved_video_that_no_holder_supplies_has_not_expired_in_an_outage() {
    let (mut network, order, _) = start_with_stream(7);
    // Every relay has some video, and none has that of the registered show.
    let (sequences, holders) = (START - 60..=START - 55, [order[5], order[6], order[0]]);
    network.store_parts(&order[5..], &sign_stream(1, SEQUENCES, 0));
    network.register_broadcast(
        &holders,
        &sign_stream(1, sequences.clone(), 0),
        BroadcastState::Ended,
    );
    simulate_outage(&mut network);
    let items = network.fetch_range(sequences);
    assert_eq!(items[0].get_defect(), Some(MissingReason::Unreachable));
}

/// It cannot tell the network's outage from its own, and so takes its video for expired.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_holder_that_returns_late_after_an_outage_does_not_repair() {
    let (mut network, order, _) = start_with_stream(12);
    network.run_for_seconds(2400);
    (0..12).for_each(|index| network.crash_relay(index));
    network.step_clocks(3);
    (order[HOME_COUNT..].iter()).for_each(|&index| network.start_relay(index));
    network.run_for_seconds(2400);
    network.start_relay(order[0]);
    network.run_for_seconds(120);
    let holders = network.find_holders(SEQUENCES);
    assert!(holders.contains(&order[0]));
    assert!(holders.len() >= HOME_COUNT, "known issue: {holders:?}");
}

#[test]
fn relay_that_was_off_alone_brings_expired_video_back_only_by_leaving() {
    for downtime_seconds in [600, 9000] {
        let (mut network, order, _) = start_with_stream(8);
        network.run_for_seconds(2400);
        network.crash_relay(order[0]);
        network.run_for_seconds(downtime_seconds);
        network.start_relay(order[0]);
        network.run_for_seconds(5200_u64.saturating_sub(downtime_seconds).max(60));
        assert_eq!(network.find_holders(SEQUENCES)[0], order[0]);
        let count_repaired = |index| network.get_relay(index).archive_stats().repaired_count;
        assert_eq!(
            (1..HOME_COUNT)
                .map(|rank| count_repaired(order[rank]))
                .sum::<u64>(),
            0
        );
        assert_eq!(leave_network(&mut network, order[0]), Handover::default());
        assert!(network.find_holders(SEQUENCES).len() > HOME_COUNT);
    }
}

#[test]
fn handover_counts_a_full_home_for_the_segments_that_it_holds() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(8);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..1], &parts[..50]);
    network.set_quota(order[0], 0);
    network.store_parts(&order[1..HOME_COUNT], &parts);
    network.run_for_seconds(30);
    assert_eq!(leave_network(&mut network, order[1]), Handover::default());
    network.crash_relay(order[1]);
    for sequence in SEQUENCES {
        assert!(network.find_holders(sequence..=sequence).len() >= HOME_COUNT);
    }
}

#[test]
fn handover_needs_only_the_relays_that_store() {
    let (mut network, order, _) = start_with_stream(7);
    (order[HOME_COUNT..].iter()).for_each(|&index| remove_storage(&mut network, index, 1000));
    assert_eq!(leave_network(&mut network, order[0]), Handover::default());
}

#[test]
fn handover_is_refused_if_no_relay_has_room_for_the_fifth_copy() {
    let (mut network, order, _) = start_with_stream(6);
    network.set_quota(order[HOME_COUNT], 0);
    let handover = leave_network(&mut network, order[0]);
    assert_eq!(handover.refused_channels, [get_channel()]);
    network.set_quota(order[HOME_COUNT], u64::MAX);
    network.run_for_seconds(40);
    assert_eq!(
        wait_for_handover(&mut network, order[0]),
        Handover::default()
    );
}

#[test]
fn handover_counts_each_holder_once_although_a_certificate_expires_soon() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(5);
    network.expires_at_seconds = START + 3600;
    network.add_relays(1, u64::MAX);
    network.set_archive_filter(0, |message| {
        (!matches!(message, ArchiveMessage::Get { .. })).then_some(message)
    });
    network.store_parts(&[1, 2, 3, 4, 5], &sign_stream(1, SEQUENCES, 0));
    network.run_for_seconds(15);
    assert_eq!(leave_network(&mut network, 1), create_pending_handover());
}

#[test]
fn handover_waits_for_vouches() {
    let (mut network, order, parts) = start_with_stream(6);
    network.store_parts(&order[HOME_COUNT..], &parts);
    network.set_disk_filter(order[1], |request| {
        // It answers no pending request, so the statement stays unwritten.
        matches!(request, DiskRequest::WriteStatement { .. })
            .then_some(DiskResponse::StatementsLost { file: u32::MAX })
    });
    network.send_messages(order[0], sign_vouches(2, &parts));
    assert_eq!(
        leave_network(&mut network, order[0]),
        create_pending_handover()
    );
    network.set_disk_filter(order[1], |_| None);
    network.restart_relay(order[1]);
    assert_eq!(
        wait_for_handover(&mut network, order[0]),
        Handover::default()
    );
    for &index in &order[1..] {
        assert!(
            !request_listing(&mut network, index, SEQUENCES)
                .statements
                .is_empty()
        );
    }
}

#[test]
fn handover_copies_a_further_branch_and_ends_although_successors_have_others() {
    let (mut network, order, parts) = start_with_stream(6);
    network.store_parts(&order[1..], &parts[..2]);
    network.store_parts(&order[..1], &parts[5..8]);
    assert_eq!(leave_network(&mut network, order[0]), Handover::default());
    for &index in &order[1..] {
        assert_eq!(network.get_relay(index).archive_stats().segment_count, 22);
    }
}

#[test]
fn handover_of_a_denied_channel_fails_once_under_three_others_hold_it() {
    let (mut network, order, _) = start_with_stream(10);
    let authority = network.get_authority().clone();
    let denial = Denial {
        authority: authority.public_key(),
        subject: get_channel().into(),
        serial: 1,
        is_denied: true,
    };
    submit_record(
        &mut network,
        0,
        ControlRecord::Denial(Signed::sign(denial, &authority)),
    );
    for &index in &order[..2] {
        assert_eq!(leave_network(&mut network, index), Handover::default());
        network.crash_relay(index);
    }
    let handover = leave_network(&mut network, order[2]);
    assert_eq!(handover.prohibited_channels, [get_channel()]);
    assert_eq!(network.find_holders(SEQUENCES), order[2..HOME_COUNT]);
}

#[test]
fn relay_that_withholds_a_channel_counts_the_other_copies_and_makes_none() {
    for withholding_count in [1, HOME_COUNT] {
        let (mut network, order, _) = start_with_stream(10);
        for &index in &order[..withholding_count] {
            network.update_relay(index, |host, now| {
                let policy = &mut host.settings.channel_policy;
                (policy.blocked, policy.withholds_blocked) = ([get_channel()].into(), true);
                let settings = host.settings.clone();
                host.get_relay_mut().unwrap().apply_settings(now, settings);
            });
        }
        network.run_for_seconds(60);
        let handover = leave_network(&mut network, order[0]);
        network.run_for_seconds(60);
        let served_count = network.get_relay(order[0]).archive_stats().served_count;
        assert_eq!(served_count, 0);
        match withholding_count {
            1 => assert_eq!(handover, Handover::default()),
            _ => assert_eq!(handover.prohibited_channels, [get_channel()]),
        }
    }
}

#[test]
fn home_that_leaves_during_a_show_signs_no_receipt_and_ends_its_handover() {
    let mut network = TestNetwork::start(8);
    let (identity, channel) = create_channel(0);
    let home = network.get_storage_order(0, channel)[0];
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(15);
    depart_relay(&mut network, home);
    let count_receipts =
        |network: &TestNetwork| network.get_relay(home).archive_stats().receipt_count;
    let count_saved =
        |network: &TestNetwork| network.get_client(publisher).list_saved_sequences().len();
    let (receipt_count, saved_count) = (count_receipts(&network), count_saved(&network));
    assert_eq!(wait_for_handover(&mut network, home), Handover::default());
    network.run_for_seconds(5);
    network.set_message_filter(publisher, move |receiver, message| {
        assert!(receiver != Host::from(home) || message.header().is_none());
        Some(Duration::ZERO)
    });
    network.run_for_seconds(20);
    assert_eq!(count_receipts(&network), receipt_count);
    assert!(count_saved(&network) >= saved_count + 20);
    assert_eq!(
        network.get_relay(home).get_handover(),
        Some(Handover::default())
    );
}

#[test]
fn holders_that_block_a_channel_hand_it_over_and_answer_no_reader() {
    let (mut network, order, parts) = start_with_stream(10);
    let homes = &order[..HOME_COUNT];
    network.register_broadcast(homes, &parts, BroadcastState::Aborted);
    (homes.iter()).for_each(|&index| network.restart_with_block(index, true));
    network.run_for_seconds(30);
    let get = ArchiveMessage::Get {
        request: 1,
        channel: get_channel(),
        sequence: *SEQUENCES.start(),
        last_hash: parts[4].header.hash(),
        renditions: RenditionSet::ALL,
    };
    for &index in homes {
        let replies = network.send_messages(index, [get.clone()]);
        assert_eq!(replies, [ArchiveMessage::NotHeld { request: 1 }.into()]);
    }
    assert_eq!(network.find_holders(SEQUENCES), order);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}
