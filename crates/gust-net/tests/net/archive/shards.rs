//! Wide storage on relays: spreading, rebuilding, repair, and shards that must be refused.

use std::ops::RangeInclusive;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{HOME_COUNT, Part, RelayId, Signed};
use gust_swarm::archive::MemoryStore;
use gust_wire::{Block, BlockManifest, Message, SHARD_COUNT, ShardMessage, ShardReceipt};

use super::network::{START, VirtualNetwork, collect_parts, get_channel, sign_stream};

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

/// Returns a network in which the homes hold the stream, and the other ranks its shards.
fn start_and_release(relay_count: usize) -> (VirtualNetwork, Vec<usize>, Vec<Part>) {
    let mut network = VirtualNetwork::start(relay_count);
    let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&order[..HOME_COUNT], &parts);
    let manifest = sign_block(&network, 1, &parts).manifest().clone();
    let index_mask = u32::MAX;
    network.send_messages(
        order[0],
        [ShardMessage::Spread {
            manifest,
            index_mask,
        }],
    );
    network.run_for_seconds(130);
    assert_eq!(count_copies(&network), 1);
    (network, order, parts)
}

/// Returns the number of relays with a plain copy of the first segment.
fn count_copies(network: &VirtualNetwork) -> usize {
    network
        .find_holders(*SEQUENCES.start()..=*SEQUENCES.start())
        .len()
}

#[test]
fn released_copies_stay_released_after_a_restart_and_a_rival_still_yields_a_proof() {
    let (mut network, order, _) = start_and_release(30);
    for &index in &order[..HOME_COUNT] {
        network.cut_power(index);
        network.start_relay(index);
    }
    network.run_for_seconds(130);
    let sequences = *SEQUENCES.start()..=*SEQUENCES.start();
    let [keeper] = network.find_holders(sequences.clone())[..] else {
        panic!("expected one copy");
    };
    network.cut_power(keeper);
    let home = *order.iter().find(|&&index| index != keeper).unwrap();
    network.store_parts(&[home], &sign_stream(1, sequences, 1));
    assert!(
        network
            .get_relay(home)
            .records()
            .is_compromised(get_channel())
    );
}

#[test]
fn homes_keep_their_copies_unless_distinct_holders_confirm_the_right_shards() {
    type Edit = fn(&mut BlockManifest);
    let cases: [(&str, Edit, usize, usize); 8] = [
        ("complete", |_| {}, 24, 1),
        ("one receipt missing", |_| {}, 23, 2),
        ("two missing", |_| {}, 22, 5),
        ("three missing", |_| {}, 21, 5),
        ("other root", |manifest| manifest.root.0[0] ^= 1, 24, 5),
        ("other length", |manifest| manifest.length -= 1, 24, 5),
        (
            "repeated holders",
            |manifest| manifest.holders.copy_within(..3, 3),
            24,
            5,
        ),
        (
            "unknown holders",
            |manifest| {
                manifest.holders[..3]
                    .iter_mut()
                    .zip(100..)
                    .for_each(|(holder, index)| {
                        *holder = derive_key("relay", index).public_key().into()
                    })
            },
            24,
            5,
        ),
    ];
    for (name, edit_manifest, receipt_count, expected_count) in cases {
        let mut network = VirtualNetwork::start(30);
        let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
        network.store_parts(&order[..HOME_COUNT], &parts);
        let mut manifest = sign_block(&network, 1, &parts).manifest().content().clone();
        edit_manifest(&mut manifest);
        let manifest =
            create_session_key(&derive_key("channel", 0), 1, SEQUENCES).sign_record(manifest);
        let sign_receipt = |(index, holder): (u8, &RelayId)| {
            let mut keys = (0..).map(|index| derive_key("relay", index));
            let key = keys
                .find(|key| RelayId::from(key.public_key()) == *holder)
                .unwrap();
            Signed::sign(
                ShardReceipt {
                    block: manifest.hash(),
                    index,
                },
                &key,
            )
        };
        let mut receipts: Vec<_> = (0..)
            .zip(&manifest.holders)
            .take(receipt_count)
            .map(sign_receipt)
            .collect();
        // A colluder signs for the holders that gave no receipt.
        let forge_receipt = |index| sign_receipt((index as u8, &manifest.holders[0]));
        receipts.extend((receipt_count..SHARD_COUNT).map(forge_receipt));
        for &index in &order[..HOME_COUNT] {
            let (manifest, receipts) = (manifest.clone(), receipts.clone());
            network.send_messages(index, [ShardMessage::Release { manifest, receipts }]);
        }
        network.run_for_seconds(130);
        assert_eq!(count_copies(&network), expected_count, "{name}");
    }
}

#[test]
fn released_segments_outlast_two_lost_disks_every_30_seconds() {
    let (mut network, order, parts) = start_and_release(30);
    for indices in order.chunks(2) {
        for &index in indices {
            network.cut_power(index);
            network.hosts[index].disk = MemoryStore::new(u64::MAX);
            network.start_relay(index);
        }
        network.run_for_seconds(30);
    }
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn homes_keep_their_copies_if_the_shards_would_not_outlast_two_domains() {
    let one_large_domain: fn(usize) -> usize = |index| index.min(4);
    for get_domain in [one_large_domain, |index| index % 3] {
        let mut network = VirtualNetwork::start(3);
        network.add_relays_in_domains(27, u64::MAX, get_domain);
        network.run_for_seconds(10);
        let (order, parts) = (network.get_order(), sign_stream(1, SEQUENCES, 0));
        network.store_parts(&order[..HOME_COUNT], &parts);
        let (manifest, index_mask) = (sign_block(&network, 1, &parts).manifest().clone(), u32::MAX);
        network.send_messages(
            order[0],
            [ShardMessage::Spread {
                manifest,
                index_mask,
            }],
        );
        network.run_for_seconds(130);
        assert_eq!(count_shards(&network), SHARD_COUNT as u64);
        assert_eq!(count_copies(&network), HOME_COUNT);
    }
}
