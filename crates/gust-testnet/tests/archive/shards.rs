//! Wide storage on relays: spreading, rebuilding, repair, and shards that must be refused.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{HOME_COUNT, Part};
use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse, MemoryStore};
use gust_testnet::Host;
use gust_viewer::fetch::FetchItem;
use gust_wire::{
    ArchiveMessage, Block, ConnectionId, Input, Message, Node, SHARD_COUNT, ShardMessage,
};

use super::fixture::ArchiveNetwork;
use super::handover::simulate_outage;
use super::limited_relays::remove_storage;
use super::redundancy::request_listing;
use super::repair::withhold_segments;
use super::scrubbing::damage_files;
use super::streams::{
    START, collect_parts, get_channel, sign_large_stream, sign_stream, sign_vouches,
};

const SEQUENCES: RangeInclusive<u64> = START - 19..=START;

/// Signs one block of `parts` with the key numbered `serial`, for the ranks after the homes.
fn sign_block(network: &ArchiveNetwork, serial: u64, parts: &[Part]) -> Block {
    let key = create_session_key(
        &derive_key("channel", 0),
        serial,
        START - 19..=START + 40_000,
    );
    let segments: Vec<_> = parts.chunks(5).map(<[Part]>::to_vec).collect();
    let indices = network
        .get_order()
        .into_iter()
        .skip(HOME_COUNT)
        .take(SHARD_COUNT);
    let holders: Vec<_> = indices.map(|index| network.get_id(index)).collect();
    Block::sign_blocks(&key, &segments, &holders, Vec::new()).remove(0)
}

/// Returns a network whose homes have spread the stream and then failed, and the other ranks.
fn start_with_shards(relay_count: usize) -> (ArchiveNetwork, Vec<usize>, Vec<Part>) {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(relay_count);
    let (mut order, parts) = (network.get_order(), spread_stream(&mut network));
    order
        .drain(..HOME_COUNT)
        .for_each(|index| network.crash_relay(index));
    (network, order, parts)
}

fn count_shards(network: &ArchiveNetwork) -> u64 {
    let relays =
        (0..network.count_relays()).filter_map(|index| network.get_relay_host(index).get_relay());
    relays.map(|relay| relay.archive_stats().shard_count).sum()
}

fn count_receipts(replies: &[Message]) -> usize {
    let counts = replies.iter().map(|reply| match reply {
        Message::Shard(ShardMessage::Receipts { receipts, .. }) => receipts.len(),
        _ => 0,
    });
    counts.sum()
}

#[test]
fn eight_holders_suffice_after_a_power_loss() {
    let (mut network, order, parts) = start_with_shards(30);
    order.iter().for_each(|&index| network.crash_relay(index));
    order[..SHARD_COUNT]
        .iter()
        .step_by(3)
        .for_each(|&index| network.start_relay(index));
    network.run_for_seconds(10);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn repair_outlasts_the_loss_of_more_holders_than_the_code_tolerates() {
    let (mut network, order, parts) = start_with_shards(50);
    for lost in order.chunks(6).take(3) {
        lost.iter().for_each(|&index| network.crash_relay(index));
        network.run_for_seconds(600);
        assert_eq!(count_shards(&network), SHARD_COUNT as u64);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn altered_shards_and_those_of_a_revoked_key_get_no_receipt() {
    let mut network = ArchiveNetwork::start(30);
    let (holder, parts) = (
        network.get_order()[HOME_COUNT],
        sign_stream(1, SEQUENCES, 0),
    );
    network.revoke_keys(2);
    let [revoked, valid] = [1, 2].map(|serial| {
        sign_block(&network, serial, &parts)
            .to_shards()
            .unwrap()
            .remove(0)
    });
    let mut altered = valid.clone();
    altered.data = altered.data.iter().map(|byte| !byte).collect();
    for (shard, expected_count) in [(revoked, 0), (altered, 0), (valid, 1)] {
        let replies = network.send_messages(holder, [ShardMessage::Put(Box::new(shard))]);
        assert_eq!(count_receipts(&replies), expected_count);
    }
}

/// Stores the stream on the homes, has it spread, and returns it.
fn spread_stream(network: &mut ArchiveNetwork) -> Vec<Part> {
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    spread_block(network, &parts);
    assert_eq!(count_shards(network), SHARD_COUNT as u64);
    parts
}

fn spread_block(network: &mut ArchiveNetwork, parts: &[Part]) {
    let (manifest, index_mask) = (sign_block(network, 1, parts).manifest().clone(), u32::MAX);
    let request = ShardMessage::Spread {
        manifest,
        index_mask,
    };
    network.send_messages(network.get_order()[0], [request]);
    network.run_for_seconds(1);
}

#[test]
fn spread_segments_keep_exactly_five_plain_copies_through_restarts_and_losses() {
    let mut network = ArchiveNetwork::start(30);
    spread_stream(&mut network);
    let order = network.get_order();
    network.run_for_seconds(130);
    assert_eq!(network.find_holders(SEQUENCES), order[..HOME_COUNT]);
    for &index in &order[..2 * HOME_COUNT] {
        network.restart_relay(index);
        network.run_for_seconds(2);
    }
    order[..2]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.run_for_seconds(130);
    assert_eq!(network.find_holders(SEQUENCES), order[2..2 + HOME_COUNT]);

    let sequence = *SEQUENCES.start();
    network.store_parts(&order[2..3], &sign_stream(1, sequence..=sequence, 1));
    assert!(
        network
            .get_relay(order[2])
            .records()
            .is_compromised(get_channel())
    );
}

#[test]
fn spread_segments_and_a_later_vouch_outlast_two_lost_disks_every_30_seconds() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let (parts, order) = (spread_stream(&mut network), network.get_order());
    network.run_for_seconds(130);
    network.revoke_keys(2);
    network.send_messages(order[0], sign_vouches(2, &parts));
    for indices in order.chunks(2).chain(order[..6].chunks(2)) {
        network.run_for_seconds(30);
        indices.iter().for_each(|&index| network.wipe_disk(index));
    }
    network.run_for_seconds(30);
    assert!(network.find_holders(SEQUENCES).len() >= HOME_COUNT);
    let items = network.fetch_range(SEQUENCES);
    assert_eq!(collect_parts(&items), parts);
    let is_vouched =
        |item: &FetchItem| matches!(item, FetchItem::Segment(segment) if !segment.is_revoked);
    assert!(items.iter().all(is_vouched));
}

#[test]
fn spread_segments_outlast_a_network_that_shrinks_below_eight_relays() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let parts = spread_stream(&mut network);
    network.run_for_seconds(130);
    for indices in network.get_order()[..24].chunks(2) {
        indices.iter().for_each(|&index| network.crash_relay(index));
        network.run_for_seconds(30);
    }
    assert!(network.find_holders(SEQUENCES).len() >= HOME_COUNT);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

/// Version 0.5.0 left one plain copy, and on each home a marker with shard index 24 or 25.
#[test]
fn copies_that_an_earlier_version_released_are_served_and_restored() {
    let (mut network, _, parts) = start_with_shards(30);
    let homes = network.get_order()[..HOME_COUNT].to_vec();
    let mut marker = sign_block(&network, 1, &parts)
        .to_shards()
        .unwrap()
        .remove(0);
    for &index in &homes {
        let is_keeper = index == homes[0];
        let mut disk = match is_keeper {
            true => network.get_store(index).clone(),
            false => MemoryStore::new(u64::MAX),
        };
        marker.index = 25 - u8::from(is_keeper);
        disk.submit(DiskRequest::WriteShard {
            token: 0,
            clock_seconds: 5,
            shard: Box::new(marker.clone()),
        });
        disk.sync();
        network.set_store(index, disk);
    }
    homes[1..]
        .iter()
        .for_each(|&index| network.start_relay(index));
    network.run_for_seconds(5);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
    let sequence = *SEQUENCES.start();
    network.store_parts(&homes[1..2], &sign_stream(1, sequence..=sequence, 1));
    network.start_relay(homes[0]);
    network.run_for_seconds(30);
    assert!(
        network
            .get_relay(homes[1])
            .records()
            .is_compromised(get_channel())
    );
    assert_eq!(network.find_holders(SEQUENCES), homes);
    assert_eq!(count_shards(&network), SHARD_COUNT as u64);
}

#[test]
fn segments_of_which_only_shards_remain_get_five_plain_copies_again() {
    let mut network = ArchiveNetwork::start(30);
    let (parts, order) = (spread_stream(&mut network), network.get_order());
    order[..HOME_COUNT]
        .iter()
        .for_each(|&index| network.wipe_disk(index));
    network.run_for_seconds(80);
    let holders = network.find_holders(SEQUENCES);
    assert!(holders.starts_with(&order[..HOME_COUNT]), "{holders:?}");
    assert_eq!(holders.len(), HOME_COUNT + 1);
    for indices in order[..24].chunks(2) {
        indices.iter().for_each(|&index| network.crash_relay(index));
        network.run_for_seconds(30);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn unsealed_prefix_does_not_prevent_the_restoration_of_its_segment() {
    let mut network = ArchiveNetwork::start(30);
    let (parts, order) = (spread_stream(&mut network), network.get_order());
    let shard_holders = &order[HOME_COUNT..2 * HOME_COUNT];
    network.store_parts(shard_holders, &parts[..2]);
    network.run_for_seconds(1);
    let sequence = *SEQUENCES.start();
    assert!(
        network
            .find_holders(sequence..=sequence)
            .ends_with(shard_holders)
    );
    (order[..HOME_COUNT].iter()).for_each(|&index| network.wipe_disk(index));
    network.run_for_seconds(80);
    for indices in order[..24].chunks(2) {
        indices.iter().for_each(|&index| network.crash_relay(index));
        network.run_for_seconds(30);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn lost_shards_go_to_the_domains_that_hold_the_fewest() {
    const LARGE_DOMAIN: usize = 19;
    let mut network = ArchiveNetwork::start_without_supplementary_copies(0);
    network.add_relays_in_domains(39, u64::MAX, |index| index.min(LARGE_DOMAIN));
    spread_stream(&mut network);
    let list_small_holders = |network: &ArchiveNetwork| {
        let has_shard = |&index: &usize| {
            let relay = network.get_relay_host(index).get_relay();
            relay.is_some_and(|relay| relay.archive_stats().shard_count > 0)
        };
        Vec::from_iter((0..LARGE_DOMAIN).filter(has_shard))
    };
    let holders = list_small_holders(&network);
    holders[..5]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.run_for_seconds(300);
    assert_eq!(count_shards(&network), SHARD_COUNT as u64);
    assert_eq!(list_small_holders(&network).len(), holders.len());
}

#[test]
fn shard_repair_keeps_to_the_rate_limit() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_large_stream(240));
    network.store_parts(&order[..HOME_COUNT], &parts);
    for block in parts.chunks(6 * 5) {
        spread_block(&mut network, block);
    }
    order[5..9]
        .iter()
        .for_each(|&index| network.wipe_disk(index));
    let mut samples = Vec::new();
    for _ in 0..120 {
        network.run_for_seconds(1);
        let count_blocks = |index| {
            network
                .get_relay(index)
                .archive_stats()
                .repaired_shard_count
                / 4
        };
        samples.push(Vec::from_iter((0..30).map(count_blocks)));
    }
    assert_eq!(count_shards(&network), 40 * SHARD_COUNT as u64);
    let count_peak = |window: &[Vec<u64>]| {
        (0..30)
            .map(|index| window[4][index] - window[0][index])
            .max()
    };
    let block_count = samples.windows(5).filter_map(count_peak).max().unwrap();
    // A block takes ten shards of 190 KB. Unused time carries over for half a second.
    assert!(
        (block_count - 1) * 1_900_000 <= 12_500_000 * 9 / 2,
        "{block_count} blocks in 4 s"
    );
}

#[test]
fn corrupt_shards_are_found_and_replaced_without_a_reader() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    spread_stream(&mut network);
    let holders = network.get_order()[HOME_COUNT..][..6].to_vec();
    for &index in &holders {
        damage_files(&mut network, index, 0..1);
    }
    network.run_for_seconds(120);
    assert!(
        holders
            .iter()
            .all(|&index| network.get_relay(index).archive_stats().corrupt_count == 1)
    );
    assert_eq!(count_shards(&network), SHARD_COUNT as u64);
}

#[test]
fn key_outside_the_roster_cannot_read_shards() {
    let (mut network, order, parts) = start_with_shards(30);
    let block = sign_block(&network, 1, &parts).manifest().hash();
    let (connection, peer) = (
        ConnectionId(1 << 40),
        Some(derive_key("stranger", 0).public_key().into()),
    );
    let message = ShardMessage::Get {
        channel: get_channel(),
        block,
    }
    .into();
    network.update_relay(order[0], |host, now| {
        let relay = host.get_relay_mut().unwrap();
        relay.handle_input(now, Input::Accepted { connection, peer });
        relay.handle_input(
            now,
            Input::Message {
                connection,
                message,
            },
        );
        assert!(relay.poll_disk_request().is_none());
    });
}

#[test]
fn one_corrupt_shard_makes_its_holder_verify_the_others() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_stream(1, START - 59..=START, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    parts
        .chunks(5)
        .for_each(|block| spread_block(&mut network, block));
    // This rank gets no further copies, so its first 60 files are the shards.
    let index = order[HOME_COUNT + SHARD_COUNT - 1];
    damage_files(&mut network, index, 0..60);
    network.run_for_seconds(30);
    assert_eq!(network.get_relay(index).archive_stats().corrupt_count, 60);
}

#[test]
fn shards_alone_outlast_two_lost_disks_every_30_seconds() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let parts = spread_stream(&mut network);
    network.run_for_seconds(130);
    for indices in network.get_order().chunks(2) {
        indices.iter().for_each(|&index| network.wipe_disk(index));
        network.run_for_seconds(30);
    }
    for index in network.find_holders(SEQUENCES) {
        network.crash_relay(index);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn holders_of_duplicate_shards_take_lost_ones() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    spread_stream(&mut network);
    let holders = network.get_order().split_off(HOME_COUNT);
    holders[..6]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.run_for_seconds(300);
    holders[..6]
        .iter()
        .for_each(|&index| network.start_relay(index));
    assert_eq!(count_shards(&network), 30);
    holders[6..12]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.run_for_seconds(300);
    let running = (0..30).filter(|&index| network.is_running(index));
    let indices: std::collections::BTreeSet<_> = running
        .filter_map(|index| {
            Some(
                network
                    .get_store(index)
                    .recover_index()
                    .shards
                    .pop()?
                    .0
                    .index,
            )
        })
        .collect();
    assert!(
        indices.len() >= SHARD_COUNT - gust_wire::MAX_MISSING_SHARD_COUNT,
        "{indices:?}"
    );
}

#[test]
fn holders_above_two_thirds_of_their_quota_restore_plain_copies() {
    let mut network = ArchiveNetwork::start(30);
    spread_stream(&mut network);
    let order = network.get_order();
    let plain_bytes = network.get_relay(order[0]).archive_stats().stored_bytes;
    for &index in &order[HOME_COUNT..] {
        let shard_bytes = network.get_relay(index).archive_stats().shard_bytes;
        network.set_quota(index, shard_bytes + plain_bytes);
        network.set_disk_filter(index, |request| match *request {
            DiskRequest::Write { token, options, .. } if options.class.is_evictable() => {
                Some(DiskResponse::Written {
                    token,
                    result: Err(DiskError::Reserved),
                })
            }
            _ => None,
        });
    }
    order[..HOME_COUNT]
        .iter()
        .for_each(|&index| network.wipe_disk(index));
    network.run_for_seconds(80);
    assert!(
        network
            .find_holders(SEQUENCES)
            .starts_with(&order[..HOME_COUNT])
    );
}

#[test]
fn block_with_too_few_shards_for_lack_of_space_gets_supplementary_copies() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    for &index in &order[15..] {
        network.set_quota(index, 0);
    }
    network.store_parts(&order[..HOME_COUNT], &parts);
    for &index in &order[..HOME_COUNT] {
        network.set_quota(index, 0);
    }
    spread_block(&mut network, &parts);
    assert_eq!(count_shards(&network), 10);
    network.run_for_seconds(600);
    for &index in &order[2..8] {
        withhold_segments(&mut network, index);
        network.set_store(index, MemoryStore::new(0));
    }
    order[..2]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn vouch_that_only_a_restarted_shard_holder_took_reaches_the_homes_with_few_listings() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let (parts, order) = (spread_stream(&mut network), network.get_order());
    network.send_messages(order[0], sign_vouches(3, &parts));
    network.send_messages(order[20], sign_vouches(2, &parts));
    network.restart_relay(order[20]);
    network.run_for_seconds(40);
    for &index in &order[..HOME_COUNT] {
        assert_eq!(
            request_listing(&mut network, index, SEQUENCES)
                .statements
                .len(),
            2
        );
    }
    network.set_archive_filter(order[20], |message| {
        assert!(!matches!(message, ArchiveMessage::Listing(_)));
        Some(message)
    });
    network.run_for_seconds(30);
}

#[test]
fn block_that_was_spread_in_an_outage_gets_supplementary_copies_within_70_seconds() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    order[10..]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.store_parts(&order[..HOME_COUNT], &parts);
    spread_block(&mut network, &parts);
    assert_eq!(count_shards(&network), 5);
    network.run_for_seconds(70);
    assert_eq!(network.find_holders(SEQUENCES), order[..9]);
}

#[test]
fn block_with_too_few_shards_gets_supplementary_copies_although_its_holders_restarted() {
    let mut network = ArchiveNetwork::start(30);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    let (earlier, last) = parts.split_at(parts.len() - 5);
    network.store_parts(&order[..HOME_COUNT], earlier);
    earlier
        .chunks(5)
        .for_each(|block| spread_block(&mut network, block));
    order[10..]
        .iter()
        .for_each(|&index| network.crash_relay(index));
    network.store_parts(&order[..HOME_COUNT], last);
    spread_block(&mut network, last);
    (order[HOME_COUNT..].iter()).for_each(|&index| network.restart_relay(index));
    network.run_for_seconds(90);
    assert_eq!(network.find_holders(START..=START), order[..9]);
}

/// Returns the lines of the archive's debug output, which prints each table, without the sets of fixed capacity.
fn count_archive_lines(relay: &gust_swarm::Relay) -> usize {
    let text = format!("{relay:#?}");
    let measure_indent = |line: &str| line.len() - line.trim_start().len();
    let mut lines = text
        .lines()
        .skip_while(|line| !line.ends_with("archive: Archive {"));
    let (archive_indent, mut line_count) = (measure_indent(lines.next().unwrap()), 0);
    while let Some(line) = lines
        .next()
        .filter(|line| measure_indent(line) > archive_indent)
    {
        line_count += 1;
        if line.ends_with("RecentSet(") {
            lines.find(|other| measure_indent(other) == measure_indent(line));
        }
    }
    line_count
}

#[test]
fn archive_state_stops_growing_after_the_retention() {
    let mut network = ArchiveNetwork::start(0);
    network.retention = std::time::Duration::from_secs(100);
    network.add_relays(30, u64::MAX);
    let order = network.get_order();
    let mut measure_after_blocks = |block_count: u64| {
        for _ in 0..block_count {
            let sequence = network.now().unix_ms / 1000;
            let parts = sign_stream(1, sequence - 9..=sequence, 0);
            for &index in &order[..HOME_COUNT] {
                network.send_messages(index, sign_vouches(2, &parts));
                network.store_parts(&[index], &parts);
            }
            spread_block(&mut network, &parts);
            network.close_probes();
            network.run_for_seconds(9);
        }
        assert!(count_shards(&network) >= 10 * SHARD_COUNT as u64);
        [1, 5, 20].map(|rank| count_archive_lines(network.get_relay(order[rank])))
    };
    let (first, second) = (measure_after_blocks(48), measure_after_blocks(96));
    assert!(
        std::iter::zip(first, second).all(|(first, second)| second <= first + first / 20),
        "{first:?} lines, then {second:?}"
    );
}

#[test]
fn shards_of_recent_blocks_are_replaced_after_a_restore_from_older_snapshots() {
    const BLOCK_COUNT: u64 = 12;
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let order = network.get_order();
    let holders = &order[HOME_COUNT..][..6];
    let mut snapshots = Vec::new();
    let parts = sign_stream(1, START - 19..=START - 20 + 20 * BLOCK_COUNT, 0);
    for block in parts.chunks(100) {
        snapshots = Vec::from_iter(
            holders
                .iter()
                .map(|&index| network.get_store(index).clone()),
        );
        network.store_parts(&order[..HOME_COUNT], block);
        spread_block(&mut network, block);
        network.run_for_seconds(20);
    }
    let shard_count = BLOCK_COUNT * SHARD_COUNT as u64;
    assert_eq!(count_shards(&network), shard_count);
    for (&index, snapshot) in holders.iter().zip(snapshots) {
        network.set_store(index, snapshot);
        network.restart_relay(index);
    }
    assert_eq!(count_shards(&network), shard_count - 6);
    network.run_for_seconds(180);
    assert_eq!(count_shards(&network), shard_count);
}

#[test]
fn lost_shards_go_only_to_relays_that_store_and_have_not_dropped_one() {
    let (mut network, order, _) = start_with_shards(39);
    let (holders, others) = order.split_at(SHARD_COUNT);
    let (forwarders, dropping) = (&others[..3], &holders[..4]);
    forwarders
        .iter()
        .for_each(|&index| remove_storage(&mut network, index, 1000));
    for &index in dropping {
        network.wipe_disk(index);
        network.set_disk_filter(index, |request| match *request {
            DiskRequest::WriteShard { token, .. } => Some(DiskResponse::Written {
                token,
                result: Err(DiskError::Io),
            }),
            _ => None,
        });
    }
    let put_count = Rc::new(Cell::new(0));
    for &index in holders {
        let (put_count, forwarders) = (
            Rc::clone(&put_count),
            Vec::from_iter(forwarders.iter().copied().map(Host::from)),
        );
        network.set_message_filter(index, move |receiver, message| {
            let is_put = matches!(message, Message::Shard(ShardMessage::Put(_)));
            put_count.set(put_count.get() + u32::from(is_put && forwarders.contains(&receiver)));
            Some(Duration::ZERO)
        });
    }
    network.run_for_seconds(600);
    assert_eq!(
        (count_shards(&network), put_count.get()),
        (SHARD_COUNT as u64, 0)
    );
}

#[test]
fn home_sends_no_shard_to_a_holder_without_storage() {
    let mut network = ArchiveNetwork::start(30);
    let order = network.get_order();
    let forwarder = order[HOME_COUNT];
    remove_storage(&mut network, forwarder, 1000);
    network.run_for_seconds(10);
    for &index in &order[..HOME_COUNT] {
        network.set_message_filter(index, move |receiver, message| {
            assert!(
                receiver != forwarder.into()
                    || !matches!(message, Message::Shard(ShardMessage::Put(_)))
            );
            Some(Duration::ZERO)
        });
    }
    let parts = sign_stream(1, SEQUENCES, 0);
    network.store_parts(&order[..HOME_COUNT], &parts);
    let manifest = sign_block(&network, 1, &parts)
        .to_shards()
        .unwrap()
        .remove(0)
        .manifest;
    network.send_messages(
        order[0],
        [ShardMessage::Spread {
            manifest,
            index_mask: u32::MAX,
        }],
    );
    network.run_for_seconds(5);
    assert_eq!(count_shards(&network), SHARD_COUNT as u64 - 1);
}

#[test]
fn shards_are_repaired_and_restored_to_plain_copies_after_an_outage() {
    let mut network = ArchiveNetwork::start_without_supplementary_copies(30);
    let order = network.get_order();
    spread_stream(&mut network);
    simulate_outage(&mut network);
    for &index in &order[..HOME_COUNT + 6] {
        network.wipe_disk(index);
    }
    network.run_for_seconds(300);
    let holder_count = network.find_holders(SEQUENCES).len();
    assert_eq!(
        (count_shards(&network), holder_count >= HOME_COUNT),
        (SHARD_COUNT as u64, true)
    );
}
