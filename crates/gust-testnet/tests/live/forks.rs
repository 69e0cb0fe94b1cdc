use std::time::Duration;

use gust_log::{ControlRecord, Hash, Link, LogWriter, PartHeader, Position, Revocation, Signed};
use gust_wire::{ControlMessage, LiveMessage, Message, Start, SubscriptionMode};

use super::fixture::{
    Client, FIRST_SEQUENCE, LiveNetwork, PART_DURATION, Reachability, create_writer,
};

type Mutation = fn(&mut PartHeader);

fn has_proof(network: &LiveNetwork, client: Client) -> bool {
    network.get_messages(client).iter().any(|message| {
        matches!(message, Message::Control(ControlMessage::Records(records))
            if records.iter().any(|record| matches!(record, ControlRecord::Conflict(_))))
    })
}

pub fn revoke_first_key(network: &mut LiveNetwork, rank: usize) {
    let revocation = Signed::sign(
        Revocation {
            channel: network.channel,
            floor: 2,
        },
        &network.identity,
    );
    let client = network.connect_client(rank);
    network.send_message(
        client,
        ControlMessage::Submit(ControlRecord::Revocation(revocation)),
    );
}

#[test]
fn every_kind_of_rival_marks_every_node_wherever_it_enters() {
    let mutations: [(u64, Mutation); 4] = [
        (1, |header| header.payload_hash = Hash([1; 32])),
        (2, |_| {}),
        (1, |header| {
            header.previous.as_mut().unwrap().hash = Hash([1; 32])
        }),
        (1, |header| {
            header.previous = Some(Link {
                position: header.position,
                hash: Hash([1; 32]),
            });
            header.position.part += 1;
        }),
    ];
    for (serial, mutate) in mutations {
        // The rival is of the newest segment, or of one that only the archive holds.
        for (part_index, rank, is_published) in [
            (74, 2, true),
            (74, 11, true),
            (74, 10, false),
            (74, 11, false),
            (4, 2, true),
            (4, 11, true),
            (4, 10, false),
        ] {
            let mut network = LiveNetwork::new(12);
            let viewers = [
                network.add_viewer(10),
                network.subscribe_client(9, SubscriptionMode::Control, Start::Keyframe, false),
            ];
            let mut encoder = network.add_encoder(0..5, 0);
            network.stream_for(&mut encoder, 15);
            assert_eq!(network.count_compromised(), 0);
            let key = network.create_key(serial);
            let mut rival = PartHeader {
                delegation_hash: key.delegation.hash(),
                ..encoder.parts[part_index].header.content().clone()
            };
            mutate(&mut rival);
            if is_published {
                let link = network.add_encoder([rank], 1).links[0];
                network.send_message(link, LiveMessage::Header(key.sign_record(rival)));
            } else {
                let client = network.connect_client(rank);
                network.send_message(client, LiveMessage::Show(key.sign_record(rival)));
            }
            network.stream_for(&mut encoder, 1);
            assert_eq!(
                network.count_compromised(),
                12,
                "part {part_index} through rank {rank}"
            );
            assert!(
                viewers
                    .iter()
                    .chain(&encoder.links)
                    .all(|&client| has_proof(&network, client))
            );
        }
    }
}

#[test]
fn fork_of_an_unwatched_channel_is_found_after_a_partition_heals() {
    let partitions: [(usize, Reachability); 2] = [
        (11, |from, to| (from < 8) == (to < 8)),
        (4, |from, to| (from < 4) == (to < 4)),
    ];
    for (thief_rank, is_reachable) in partitions {
        let mut network = LiveNetwork::new(12);
        let mut encoder = network.add_encoder(0..4, 0);
        network.stream_for(&mut encoder, 2);
        network.set_reachability(is_reachable);
        let mut thief = network.add_encoder([thief_rank], 1);
        thief.writer = LogWriter::from_head(&encoder.parts[9].header);
        for _ in 0..10 {
            network.publish_part(&mut thief);
            network.publish_part(&mut encoder);
            network.run_for(PART_DURATION);
        }
        network.close_client(thief.links[0]);
        network.stream_for(&mut encoder, 40);
        assert_eq!(network.count_compromised(), 0);
        network.heal_with_resets();
        network.stream_for(&mut encoder, 6);
        assert_eq!(network.count_compromised(), 12);
    }
}

#[test]
fn new_key_is_followed_after_a_thief_jumped_ahead() {
    let mut network = LiveNetwork::new(12);
    let viewer = network.add_viewer(11);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    let mut thief = network.add_encoder(0..5, 1);
    thief.writer = create_writer(FIRST_SEQUENCE + 500);
    network.stream_for(&mut thief, 15);
    revoke_first_key(&mut network, 7);
    network.run_for(PART_DURATION);
    (encoder.key, encoder.writer) = (network.create_key(2), create_writer(FIRST_SEQUENCE + 17));
    encoder.parts.clear();
    network.publish_part(&mut thief);
    network.stream_for(&mut encoder, 1);
    let late_viewer = network.add_viewer(10);
    network.stream_for(&mut encoder, 2);
    let received = network.get_parts(viewer);
    assert!(encoder.parts.iter().all(|part| received.contains(part)));
    assert!(!received.contains(thief.parts.last().unwrap()));
    network.assert_received(late_viewer, &encoder.parts);
}

#[test]
fn resumed_relay_serves_nothing_from_a_key_revoked_meanwhile() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    network.pause_process(0);
    let viewer = network.add_viewer(0);
    let first = Position::new(FIRST_SEQUENCE, 0);
    network.send_message(
        viewer,
        LiveMessage::GetParts {
            channel: network.channel,
            first,
            last: first,
        },
    );
    network.stream_for(&mut encoder, 1);
    revoke_first_key(&mut network, 7);
    network.run_for(Duration::from_secs(1));
    network.resume_relays();
    network.stream_for(&mut encoder, 3);
    network.assert_received(viewer, &[]);
    assert!(matches!(
        network.get_messages(viewer)[1],
        Message::Control(ControlMessage::Records(_))
    ));
    assert_eq!(network.get_referral(viewer), None);
}

#[test]
fn old_rival_is_found_with_and_without_the_homes() {
    let cases: [(u64, Reachability, usize); 3] = [
        (40, |from, to| (from < 5) == (to < 5), 7),
        (80, |from, to| (from < 5) == (to < 5), 7),
        (80, |_, _| true, 12),
    ];
    for (age_seconds, is_reachable, expected_count) in cases {
        let mut network = LiveNetwork::new(12);
        let viewer = network.add_viewer(11);
        let rival = network.add_encoder([], 1).sign_part(network.now());
        let mut encoder = network.add_encoder(0..5, 0);
        network.stream_for(&mut encoder, age_seconds);
        network.set_reachability(is_reachable);
        network.send_message(viewer, LiveMessage::Show(rival.header));
        network.stream_for(&mut encoder, 1);
        assert_eq!(network.count_compromised(), expected_count);
    }
}

#[test]
fn rival_is_found_without_the_homes_after_the_relay_has_left_the_channel() {
    let mut network = LiveNetwork::new(12);
    let viewer = network.add_viewer(11);
    let rival = network.add_encoder([], 1).sign_part(network.now());
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    network.close_client(viewer);
    network.stream_for(&mut encoder, 10);
    assert_eq!(network.count_carriers(), 5);
    network.set_reachability(|from, to| (from < 5) == (to < 5));
    let client = network.connect_client(11);
    network.send_message(client, LiveMessage::Show(rival.header));
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.count_compromised(), 7);
}

#[test]
fn old_rival_shown_to_a_relay_that_never_carried_the_channel_is_found_in_the_archive() {
    let mut network = LiveNetwork::new(12);
    let rival = network.add_encoder([], 1).sign_part(network.now());
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 80);
    let client = network.connect_client(11);
    network.send_message(client, LiveMessage::Show(rival.header));
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.count_compromised(), 12);
}
