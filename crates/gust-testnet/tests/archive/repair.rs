//! Five copies without a publisher: losses, malicious relays, corruption and roster changes.

use std::ops::RangeInclusive;

use gust_log::{Part, Payload};
use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse, Location, MemoryStore};
use gust_viewer::fetch::FetchItem;
use gust_wire::{ArchiveMessage, ReplicaStatus};

use super::fixture::ArchiveNetwork;
use super::streams::{
    START, collect_branches, collect_parts, sign_large_stream, sign_seal, sign_stream, sign_vouches,
};

const SEQUENCES: RangeInclusive<u64> = START - 99..=START;

/// Returns a network whose first `holder_count` ranks hold the stream, and the storage order.
fn start_with_stream(
    relay_count: usize,
    holder_count: usize,
) -> (ArchiveNetwork, Vec<usize>, Vec<Part>) {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(relay_count);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..holder_count], &parts);
    (network, order, parts)
}

#[test]
fn one_copy_becomes_exactly_five_with_one_transfer_each() {
    let (mut network, order, _) = start_with_stream(12, 1);
    network.run_for_seconds(60);
    assert_eq!(network.find_holders(SEQUENCES), order[..5]);
    assert_eq!(
        (0..12)
            .map(|index| network.get_relay(index).archive_stats().served_count)
            .sum::<u64>(),
        400
    );
}

#[test]
fn data_survives_two_losses_every_thirty_seconds() {
    let (mut network, _, parts) = start_with_stream(20, 3);
    for _ in 0..6 {
        network.find_holders(SEQUENCES)[..2]
            .iter()
            .for_each(|&index| network.crash_relay(index));
        assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
        network.run_for_seconds(30);
        assert!(network.find_holders(SEQUENCES).len() >= 5);
    }
}

#[test]
fn liars_do_not_count_as_copies() {
    let (mut network, order, parts) = start_with_stream(15, 1);
    network.set_disk_filter(order[1], |request| match *request {
        DiskRequest::Write { token, .. } => Some(DiskResponse::Written {
            token,
            result: Ok(Location {
                file: token as u32,
                offset: 0,
                length: 1,
            }),
        }),
        DiskRequest::Read { token, .. } => Some(DiskResponse::Read {
            token,
            result: Err(DiskError::Io),
        }),
        _ => None,
    });
    let false_statuses = [
        Some(ReplicaStatus::Complete {
            audit_hash: Some(Default::default()),
        }),
        Some(ReplicaStatus::Repairing { missing_count: 1 }),
        None,
    ];
    for (&index, status) in order[2..].iter().zip(false_statuses) {
        network.set_quota(index, 0);
        network.set_archive_filter(index, move |message| match message {
            ArchiveMessage::OfferReply { channel, .. } => Some(ArchiveMessage::OfferReply {
                channel,
                status: status?,
                partial: None,
            }),
            message => Some(message),
        });
    }
    network.store_parts(&order[1..2], &parts);
    network.run_for_seconds(30);
    assert!(network.find_holders(SEQUENCES).len() >= 5);
    network.crash_relay(order[0]);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn claimed_progress_is_bounded_by_the_offer() {
    let (mut network, order, _) = start_with_stream(10, 4);
    let mut missing_count = 1_000_000;
    network.set_quota(order[4], 0);
    network.set_archive_filter(order[4], move |message| {
        let ArchiveMessage::OfferReply { channel, .. } = message else {
            return None;
        };
        missing_count -= 1000;
        Some(ArchiveMessage::OfferReply {
            channel,
            status: ReplicaStatus::Repairing { missing_count },
            partial: None,
        })
    });
    network.run_for_seconds(30);
    assert!(network.find_holders(SEQUENCES).len() >= 5);
}

#[test]
fn withholding_and_altering_sources_do_not_block_repair() {
    let (mut network, order, parts) = start_with_stream(10, 3);
    withhold_segments(&mut network, order[0]);
    network.set_archive_filter(order[1], |mut message| {
        if let ArchiveMessage::Data { part, .. } = &mut message {
            part.payload = Payload::new("altered");
        }
        Some(message)
    });
    network.run_for_seconds(30);
    order[..3]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

pub fn withhold_segments(network: &mut ArchiveNetwork, index: usize) {
    network.set_archive_filter(index, |message| {
        (!matches!(message, ArchiveMessage::Data { .. })).then_some(message)
    });
}

#[test]
fn after_a_loss_relays_that_keep_data_and_serve_none_are_replaced() {
    let (mut network, order, parts) = start_with_stream(15, 5);
    for rank in [0, 5, 6] {
        withhold_segments(&mut network, order[rank]);
    }
    for ranks in [[1, 2], [3, 4]] {
        network.run_for_seconds(30);
        ranks
            .iter()
            .for_each(|&rank| network.crash_relay(order[rank]));
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn segments_that_one_source_withholds_come_from_another_without_a_new_offer() {
    let (mut network, order, _) = start_with_stream(5, 4);
    for &index in &order[1..4] {
        withhold_segments(&mut network, index);
    }
    while network.get_relay(order[0]).archive_stats().served_count == 0 {
        network.run_for_seconds(1);
    }
    network.run_for_seconds(8);
    assert!(network.find_holders(SEQUENCES).contains(&order[4]));
}

#[test]
fn emptied_home_is_refilled() {
    let (mut network, order, _) = start_with_stream(8, 5);
    network.crash_relay(order[0]);
    network.set_store(order[0], MemoryStore::new(u64::MAX));
    network.start_relay(order[0]);
    network.run_for_seconds(20);
    assert!(network.find_holders(SEQUENCES).contains(&order[0]));
}

#[test]
fn corrupt_record_is_fetched_elsewhere_and_repaired() {
    let (mut network, order, parts) = start_with_stream(8, 5);
    network.set_disk_filter(order[0], |request| match *request {
        DiskRequest::Read { token, location } if location.file == 7 => Some(DiskResponse::Read {
            token,
            result: Err(DiskError::Corrupt),
        }),
        _ => None,
    });
    let header = &parts[7 * 5 + 4].header;
    let get = ArchiveMessage::Get {
        request: 1,
        channel: header.channel,
        sequence: header.position.sequence,
        last_hash: header.hash(),
        renditions: gust_log::RenditionSet::ALL,
    };
    assert_eq!(
        network.send_messages(order[0], [get.clone()]),
        [ArchiveMessage::NotHeld { request: 1 }.into()]
    );
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);

    network.run_for_seconds(15);
    let stats = network.get_relay(order[0]).archive_stats();
    assert_eq!(
        (
            stats.corrupt_count,
            stats.repaired_count,
            stats.segment_count
        ),
        (1, 1, 100)
    );
    assert_eq!(
        network.send_messages(order[0], [get])[0],
        ArchiveMessage::Data {
            request: 1,
            part: parts[35].clone()
        }
        .into()
    );
}

#[test]
fn data_stays_findable_when_full_relays_take_every_searched_rank() {
    let (mut network, _, parts) = start_with_stream(2, 2);
    while network.get_order().iter().take(20).any(|&index| index < 2) {
        network.add_relays(network.count_relays().min(20), 0);
    }
    network.run_for_seconds(15);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn data_is_findable_as_soon_as_the_roster_has_doubled() {
    let (mut network, _, parts) = start_with_stream(15, 3);
    network.add_relays(15, u64::MAX);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
    network.run_for_seconds(20);
    assert_eq!(
        network.find_holders(SEQUENCES)[..5],
        network.get_order()[..5]
    );
}

#[test]
fn both_branches_of_a_fork_and_its_vouch_are_repaired_and_the_vouched_one_is_fetched() {
    for (rival_serial, floor) in [(1, 1), (2, 1), (1, 3), (2, 3)] {
        let (mut network, order, parts) = start_with_stream(8, 3);
        let rival = sign_stream(rival_serial, SEQUENCES, 1);
        network.store_parts(&order[7..], &rival);
        network.send_messages(order[0], sign_vouches(3, &parts));
        network.revoke_keys(floor);
        network.run_for_seconds(30);
        for index in [order[0], order[1], order[7]] {
            network.crash_relay(index);
        }
        let items = network.fetch_range(SEQUENCES);
        assert_eq!(collect_parts(&items), parts);
        let is_trusted = |item: &FetchItem| matches!(item, FetchItem::Segment(segment) if segment.defect.is_none() && !segment.is_revoked);
        assert!(items.iter().all(is_trusted));
        let branches = collect_branches(&items);
        assert!(
            rival
                .chunks(5)
                .all(|parts| branches.contains(&parts.to_vec()))
        );
    }
}

#[test]
fn shortened_branch_is_repaired_beside_a_complete_one_of_the_same_key() {
    let mut network = ArchiveNetwork::start(8);
    let order = network.get_order();
    let [parts, rival] = [0, 1].map(|variant| sign_stream(1, START..=START, variant));
    network.store_parts(&order[..3], &parts[..3]);
    network.store_parts(&order[..5], &rival);
    network.run_for_seconds(30);
    order[..3]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    let branches = collect_branches(&network.fetch_range(START..=START));
    assert!(branches.contains(&parts[..3].to_vec()));
}

#[test]
fn third_complete_branch_of_one_key_survives_the_loss_of_its_ackers() {
    let mut network = ArchiveNetwork::start(8);
    let order = network.get_order();
    for (variant, ranks) in [(0, 0..5), (1, 0..5), (2, 5..8)] {
        network.store_parts(&order[ranks], &sign_stream(1, SEQUENCES, variant));
    }
    network.run_for_seconds(30);
    order[5..]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    for item in network.fetch_range(SEQUENCES) {
        assert!(matches!(item, FetchItem::Segment(segment) if segment.rivals.len() == 2));
    }
}

#[test]
fn shorter_fragments_do_not_exclude_a_saved_one_from_repair() {
    let mut network = ArchiveNetwork::start(5);
    for variant in 1..=4 {
        network.store_parts(&[3, 4], &sign_stream(1, START..=START, variant)[..1]);
    }
    let parts = sign_stream(1, START..=START, 0);
    network.store_parts(&[0, 1, 2], &parts[..4]);
    network.run_for_seconds(30);
    (0..3).for_each(|index| network.crash_relay(index));
    let items = network.fetch_range(START..=START);
    assert!(matches!(&items[..], [FetchItem::Segment(segment)] if segment.rivals.len() == 4));
}

#[test]
fn repair_keeps_to_its_rate_limit() {
    let mut network = ArchiveNetwork::start(4);
    network.store_parts(&[0, 2, 3], &sign_large_stream(400));

    let mut repair_seconds = 0;
    for _ in 0..30 {
        network.run_for_seconds(1);
        repair_seconds +=
            u32::from((1..400).contains(&network.get_relay(1).archive_stats().repaired_count));
    }
    assert_eq!(network.get_relay(1).archive_stats().repaired_count, 400);
    assert!(
        (7..=9).contains(&repair_seconds),
        "100 MB at 12.5 MB/s took {repair_seconds} s"
    );
}

#[test]
fn seal_outlasts_its_first_holder_and_passes_a_proxy() {
    let mut network = ArchiveNetwork::start(12);
    let (order, sequences) = (network.get_order(), START - 9..=START - 9);
    let parts = sign_stream(1, START - 9..=START - 8, 0);
    network.store_parts(&order[..1], &parts[..3]);
    network.store_parts(&order[..1], &parts[5..]);
    assert!(matches!(
        network.fetch_range(sequences.clone())[..],
        [FetchItem::Missing(_)]
    ));

    let seal = sign_seal(1, &parts[..3]);
    network.send_messages(order[0], [seal]);
    network.run_for_seconds(30);
    network.crash_relay(order[0]);
    for is_pinned in [false, true] {
        let mut config = network.configure_fetch(order[11], sequences.clone());
        config.is_pinned = is_pinned;
        network.start_fetch(config);
        assert_eq!(collect_parts(&network.finish_fetch()), parts[..3]);
    }
}

#[test]
fn seal_outlasts_a_power_loss_of_every_relay() {
    let mut network = ArchiveNetwork::start(12);
    let order = network.get_order();
    let parts = sign_stream(1, START - 9..=START - 8, 0);
    network.store_parts(&order[..1], &parts[..3]);
    network.store_parts(&order[..1], &parts[5..]);
    let seal = sign_seal(1, &parts[..3]);
    network.send_messages(order[0], [seal]);
    (0..12).for_each(|index| network.crash_relay(index));
    (0..12).for_each(|index| network.start_relay(index));
    network.run_for_seconds(5);
    assert_eq!(
        collect_parts(&network.fetch_range(START - 9..=START - 9)),
        parts[..3]
    );
}
