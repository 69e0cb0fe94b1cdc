//! Forks that only a viewer holds, shown to a relay that does not carry the channel.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Signed, SignedHeader};
use gust_wire::{CHECKPOINT_INTERVAL, LiveMessage, is_checkpoint};

use super::network::{Encoder, FIRST_SEQUENCE, TestNetwork};

/// Returns a running encoder, and the checkpoints of the first 20 s of a rival branch.
fn start_fork(network: &mut TestNetwork) -> (Encoder, Vec<SignedHeader>) {
    let mut thief = network.add_encoder([], 1);
    let headers = (0..100).map(|_| thief.sign_part(network.now).header);
    let checkpoints = headers.filter(|header| is_checkpoint(header)).collect();
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, CHECKPOINT_INTERVAL);
    (encoder, checkpoints)
}

fn show_header(network: &mut TestNetwork, rank: usize, header: &SignedHeader) {
    let client = network.connect_client(rank);
    network.send_message(client, LiveMessage::Witness(header.clone()));
    network.close_client(client);
}

#[test]
fn rival_among_many_channels_is_found_in_a_network_of_300_relays() {
    let mut network = TestNetwork::new(300);
    let (mut encoder, rivals) = start_fork(&mut network);
    let sequences = FIRST_SEQUENCE..=FIRST_SEQUENCE;
    for index in 0..200 {
        let key = create_session_key(&derive_key("other", index), 1, sequences.clone());
        show_header(
            &mut network,
            299,
            &create_stream(&key, sequences.clone(), 0)[0].header,
        );
    }
    show_header(&mut network, 299, &rivals[0]);
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.count_compromised(), 300);
}

#[test]
fn true_checkpoint_marks_nothing_and_rival_ahead_of_the_head_is_found_in_time() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    let part = encoder
        .parts
        .iter()
        .find(|part| is_checkpoint(&part.header));
    show_header(&mut network, 11, &part.unwrap().header);
    show_header(&mut network, 11, &rivals[3]);
    network.stream_for(&mut encoder, 10);
    assert_eq!(network.count_compromised(), 0);
    network.stream_for(&mut encoder, 6);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn copy_with_a_bad_signature_neither_marks_the_channel_nor_hides_the_rival() {
    for delay in [0, 2].map(Duration::from_secs) {
        let mut network = TestNetwork::new(12);
        let (mut encoder, rivals) = start_fork(&mut network);
        let mut forged = rivals[0].clone();
        forged.record = Signed::from_parts(forged.content().clone(), [7; 64]);
        show_header(&mut network, 11, &forged);
        network.run_for(delay);
        assert_eq!(network.count_compromised(), 0);
        show_header(&mut network, 11, &rivals[0]);
        show_header(&mut network, 11, &forged);
        network.stream_for(&mut encoder, 2);
        assert_eq!(network.count_compromised(), 12, "delay {delay:?}");
    }
}

#[test]
fn rival_from_a_viewer_that_left_is_found_after_a_partition_heals() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.is_reachable = |from, to| (from < 8) == (to < 8);
    show_header(&mut network, 11, &rivals[0]);
    network.stream_for(&mut encoder, 40);
    assert_eq!(network.count_compromised(), 0);
    network.heal_partition();
    network.stream_for(&mut encoder, 6);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn relay_compares_the_checkpoints_of_two_viewers_without_the_homes() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.is_reachable = |from, to| (from < 8) == (to < 8);
    let part = encoder
        .parts
        .iter()
        .find(|part| is_checkpoint(&part.header));
    show_header(&mut network, 11, &part.unwrap().header);
    network.stream_for(&mut encoder, 60);
    show_header(&mut network, 11, &rivals[0]);
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.count_compromised(), 4);
}
