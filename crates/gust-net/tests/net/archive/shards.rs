//! Wide storage on relays: spreading, rebuilding, repair, and shards that must be refused.

use std::ops::RangeInclusive;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{HOME_COUNT, Part};
use gust_wire::{Block, Message, SHARD_COUNT, ShardMessage};

use super::network::{START, VirtualNetwork, collect_parts, sign_stream};

const SEQUENCES: RangeInclusive<u64> = START - 19..=START;

/// Signs one block of `parts` with the key numbered `serial`, for the ranks after the homes.
fn sign_block(network: &VirtualNetwork, serial: u64, parts: &[Part]) -> Block {
    let key = create_session_key(&derive_key("channel", 0), serial, SEQUENCES);
    let segments: Vec<_> = parts.chunks(5).map(<[Part]>::to_vec).collect();
    let indices = network
        .get_order()
        .into_iter()
        .skip(HOME_COUNT)
        .take(SHARD_COUNT);
    let holders: Vec<_> = indices
        .map(|index| network.hosts[index].advertisement.id())
        .collect();
    Block::sign_blocks(&key, &segments, &holders, Vec::new()).remove(0)
}

/// Returns a network whose homes have spread the stream and then failed, and the other ranks.
fn start_with_shards(relay_count: usize) -> (VirtualNetwork, Vec<usize>, Vec<Part>) {
    let mut network = VirtualNetwork::start(relay_count);
    let (mut order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    let manifest = sign_block(&network, 1, &parts).manifest().clone();
    network.send_messages(
        order[0],
        [ShardMessage::Spread {
            manifest,
            index_mask: u32::MAX,
        }],
    );
    network.run_for_seconds(1);
    assert_eq!(count_shards(&network), SHARD_COUNT as u64);
    order
        .drain(..HOME_COUNT)
        .for_each(|index| network.cut_power(index));
    (network, order, parts)
}

fn count_shards(network: &VirtualNetwork) -> u64 {
    let relays = network.hosts.iter().filter_map(|host| host.relay.as_ref());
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
    order.iter().for_each(|&index| network.cut_power(index));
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
    // Shards stay within the first 39 ranks, and failed relays keep theirs.
    for (lost, expected_count) in order.chunks(6).zip([24, 22, 16]) {
        lost.iter().for_each(|&index| network.cut_power(index));
        network.run_for_seconds(600);
        assert_eq!(count_shards(&network), expected_count);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn altered_shards_and_those_of_a_revoked_key_get_no_receipt() {
    let mut network = VirtualNetwork::start(30);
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
