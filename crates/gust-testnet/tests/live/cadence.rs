//! Announcements and acknowledgements do not multiply with the parts.

use std::time::Duration;

use gust_log::{Payload, Position};
use gust_testnet::Host;
use gust_wire::{IngestMessage, LiveMessage, Message, Start, SubscriptionMode};

use super::fixture::{Client, Encoder, LiveNetwork};

const PARTS_PER_SEGMENT: u16 = 20;
const PART_DURATION: Duration = Duration::from_millis(50);

fn add_encoder(network: &mut LiveNetwork) -> Encoder {
    Encoder {
        payload: Payload::new(vec![0; 12_500]),
        parts_per_segment: PARTS_PER_SEGMENT,
        ..network.add_encoder(0..5, 0)
    }
}

fn publish_parts(network: &mut LiveNetwork, encoder: &mut Encoder, part_count: usize) {
    for _ in 0..part_count {
        network.publish_part(encoder);
        network.run_for(PART_DURATION);
    }
}

fn list_announced(network: &LiveNetwork, client: Client) -> Vec<Position> {
    let messages = network.get_live_messages(client);
    Vec::from_iter(messages.filter_map(|message| match message {
        LiveMessage::Header(header) => Some(header.position),
        _ => None,
    }))
}

fn list_acknowledged(network: &LiveNetwork, link: Client) -> Vec<(Position, Position)> {
    let messages = network.get_messages(link).iter();
    Vec::from_iter(messages.filter_map(|message| match *message {
        Message::Ingest(IngestMessage::Received { first, last, .. }) => Some((first, last)),
        _ => None,
    }))
}

#[test]
fn healthy_homes_exchange_one_header_a_segment() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = add_encoder(&mut network);
    network.stream_for(&mut encoder, 5);
    network.take_header_count();
    network.stream_for(&mut encoder, 10);
    assert_eq!(network.take_header_count(), 10 * 4 * 4);
}

#[test]
fn homes_acknowledge_every_part_once_and_in_runs() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = add_encoder(&mut network);
    network.stream_for(&mut encoder, 2);
    let skipped_counts =
        Vec::from_iter((encoder.links.iter()).map(|&link| list_acknowledged(&network, link).len()));
    let first_index = encoder.parts.len();
    // The stream stops between two selected parts.
    publish_parts(&mut network, &mut encoder, 3 * 20 + 3);
    network.run_for(Duration::from_millis(200));
    let expected = Vec::from_iter(
        encoder.parts[first_index..]
            .iter()
            .map(|part| part.header.position),
    );
    for (index, &link) in encoder.links.iter().enumerate() {
        let runs = &list_acknowledged(&network, link)[skipped_counts[index]..];
        let covered = runs.iter().flat_map(|&(first, last)| {
            (expected.iter().copied()).filter(move |position| (first..=last).contains(position))
        });
        assert_eq!(Vec::from_iter(covered), expected);
        assert_eq!(
            runs.len(),
            if index == 0 {
                expected.len()
            } else {
                3 * 6 + 2
            }
        );
    }
}

#[test]
fn standby_viewer_gets_ten_headers_a_second_and_the_last_one() {
    let mut network = LiveNetwork::new(5);
    let (channel, mut encoder) = (network.channel, add_encoder(&mut network));
    let [silent, probing] = [(); 2]
        .map(|()| network.subscribe_client(1, SubscriptionMode::Headers, Start::Keyframe, true));
    network.stream_for(&mut encoder, 2);
    let skipped_count = list_announced(&network, silent).len();
    publish_parts(&mut network, &mut encoder, 3 * 20 + 2);
    let announced = list_announced(&network, silent);
    assert_eq!(announced.len() - skipped_count, 3 * 10 + 1);
    let (head, newest) = (
        *announced.last().unwrap(),
        encoder.parts.last().unwrap().header.position,
    );
    assert!(head < newest);

    network.send_message(probing, LiveMessage::ResumeHeaders { channel, head });
    network.run_for(Duration::from_millis(25));
    assert_eq!(list_announced(&network, probing).last(), Some(&newest));
    network.run_for(Duration::from_millis(700));
    assert_eq!(list_announced(&network, silent).last(), Some(&newest));
}

#[test]
fn home_that_the_first_home_excludes_fails_over_to_a_thinned_one() {
    const EXCLUDED_RANK: usize = 3;
    for offset in 0..4 {
        let mut network = LiveNetwork::new(5);
        let mut encoder = add_encoder(&mut network);
        let viewer = network.add_viewer(EXCLUDED_RANK);
        publish_parts(&mut network, &mut encoder, 5 * 20 + offset);
        network.set_message_filter(0, |receiver, message| {
            let is_dropped =
                receiver == Host::Relay(EXCLUDED_RANK) && matches!(message, Message::Live(_));
            (!is_dropped).then_some(Duration::ZERO)
        });
        let withheld_index = encoder.parts.len();
        publish_parts(&mut network, &mut encoder, 5);
        assert!(
            network
                .get_parts(viewer)
                .contains(&encoder.parts[withheld_index]),
            "offset {offset}"
        );
        network.stream_for(&mut encoder, 2);
        network.assert_received(viewer, &encoder.parts);
        let mut messages = network.get_live_messages(encoder.links[EXCLUDED_RANK]);
        assert!(!messages.any(|message| matches!(message, LiveMessage::GetParts { .. })));
    }
}

#[test]
fn relay_without_parts_keeps_one_unbroken_chain_and_offers_only_checkpoints() {
    let mut network = LiveNetwork::new(8);
    let mut encoder = add_encoder(&mut network);
    network.subscribe_client(7, SubscriptionMode::Headers, Start::Keyframe, true);
    network.stream_for(&mut encoder, 10);
    network.take_header_count();
    network.take_offers();
    network.stream_for(&mut encoder, 10);
    assert_eq!(network.take_header_count(), 10 * (4 * 4 + 20 + 2));
    // Each of six relays offers two checkpoints to at most six witnesses, by reference and whole.
    let entry_count: usize = (network.take_offers().iter())
        .map(|(_, entries)| entries.len())
        .sum();
    assert!(entry_count <= 6 * 2 * 6 + 2, "{entry_count} entries");
}
