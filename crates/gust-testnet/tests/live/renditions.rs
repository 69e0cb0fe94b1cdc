//! A relay sends and fetches only the renditions that are used.

use gust_log::{Part, Payload, RenditionChunk, RenditionSet};
use gust_wire::{LiveMessage, Start, Subscription, SubscriptionMode};

use super::fixture::{Client, Encoder, Filter, LiveNetwork};

const LENGTHS: [usize; 4] = [40_000, 10_000, 4000, 1000];

fn add_encoder(network: &mut LiveNetwork) -> Encoder {
    let mut chunks = LENGTHS.map(|length| RenditionChunk {
        data: vec![1; length].into(),
        is_keyframe: true,
    });
    Encoder {
        payload: Payload::take_renditions(&mut chunks),
        ..network.add_encoder(0..network.count_relays().min(5), 0)
    }
}

fn select_rendition(network: &mut LiveNetwork, viewer: Client, index: usize) {
    let (channel, renditions) = (network.channel, RenditionSet::from_index(index));
    network.send_message(
        viewer,
        LiveMessage::SelectRenditions {
            channel,
            renditions,
        },
    );
}

fn add_viewer(network: &mut LiveNetwork, rank: usize, index: usize) -> Client {
    let viewer = network.connect_client(rank);
    select_rendition(network, viewer, index);
    let (channel, mode, start) = (network.channel, SubscriptionMode::Push, Start::Keyframe);
    network.send_message(
        viewer,
        LiveMessage::Subscribe(Subscription {
            channel,
            mode,
            start,
            is_insisting: true,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        }),
    );
    viewer
}

fn select_parts(parts: &[Part], index: usize) -> Vec<Part> {
    let renditions = RenditionSet::from_index(index);
    parts
        .iter()
        .map(|part| part.select_renditions(renditions).unwrap())
        .collect()
}

fn list_limits(network: &LiveNetwork, viewer: Client) -> Vec<u8> {
    let limits = network
        .get_live_messages(viewer)
        .filter_map(|message| match message {
            LiveMessage::LimitRenditions { first_index, .. } => Some(*first_index),
            _ => None,
        });
    limits.collect()
}

/// Returns the payload bytes of each part that the relay at `rank` receives in the next second.
fn measure_fetched_length(network: &mut LiveNetwork, encoder: &mut Encoder, rank: usize) -> usize {
    let before = network.get_relay(rank).stats().payload_bytes_total;
    network.stream_for(encoder, 1);
    (network.get_relay(rank).stats().payload_bytes_total - before) as usize / 5
}

#[test]
fn relay_fetches_the_union_of_the_selections_as_they_change() {
    let mut network = LiveNetwork::new(10);
    let viewers = [1, 2].map(|index| add_viewer(&mut network, 8, index));
    let mut encoder = add_encoder(&mut network);
    network.stream_for(&mut encoder, 2);
    assert_eq!(
        measure_fetched_length(&mut network, &mut encoder, 8),
        14_001
    );
    assert_eq!(
        measure_fetched_length(&mut network, &mut encoder, 3),
        55_001
    );
    let mut expected = select_parts(&encoder.parts, 1);
    select_rendition(&mut network, viewers[0], 0);
    network.stream_for(&mut encoder, 4);
    assert_eq!(
        measure_fetched_length(&mut network, &mut encoder, 8),
        44_001
    );
    expected.extend(select_parts(&encoder.parts[expected.len()..], 0));
    network.assert_received(viewers[0], &expected);
    network.assert_received(viewers[1], &select_parts(&encoder.parts, 2));
}

#[test]
fn held_part_that_lacks_a_requested_rendition_is_fetched_again() {
    let mut network = LiveNetwork::new(10);
    let first_viewer = add_viewer(&mut network, 8, 2);
    let mut encoder = add_encoder(&mut network);
    network.stream_for(&mut encoder, 3);
    let second_viewer = add_viewer(&mut network, 8, 0);
    network.stream_for(&mut encoder, 2);
    network.assert_received(first_viewer, &select_parts(&encoder.parts, 2));
    network.assert_received(second_viewer, &select_parts(&encoder.parts[10..], 0));
}

#[test]
fn push_from_a_keyframe_omits_the_parts_before_it() {
    let mut network = LiveNetwork::new(1);
    let mut encoder = add_encoder(&mut network);
    for is_keyframe in [true, false, true] {
        let mut chunks = LENGTHS.map(|length| RenditionChunk {
            data: vec![1; length].into(),
            is_keyframe,
        });
        encoder.payload = Payload::take_renditions(&mut chunks);
        network.stream_for(&mut encoder, 1);
    }
    let viewer = network.connect_client(0);
    select_rendition(&mut network, viewer, 2);
    let subscription = Subscription {
        channel: network.channel,
        mode: SubscriptionMode::Push,
        start: Start::KeyframeFrom(encoder.parts[6].header.position),
        is_insisting: true,
        transport: gust_wire::Transport::Tls,
        join_round_trip_ms: None,
    };
    network.send_message(viewer, LiveMessage::Subscribe(subscription));
    network.stream_for(&mut encoder, 1);
    network.assert_received(viewer, &select_parts(&encoder.parts[10..], 2));
}

#[test]
fn parents_that_send_another_rendition_are_replaced() {
    let send_lowest: Filter = |message| {
        if let LiveMessage::Part(part) = message {
            *part = part
                .select_renditions(RenditionSet::from_index(3))
                .unwrap_or(part.clone());
        }
        Some(std::time::Duration::ZERO)
    };
    let mut network = LiveNetwork::new(10);
    network.set_filter(1..5, send_lowest);
    let viewer = add_viewer(&mut network, 8, 0);
    let mut encoder = add_encoder(&mut network);
    network.stream_for(&mut encoder, 8);
    assert!(
        network
            .get_parts(viewer)
            .ends_with(&select_parts(&encoder.parts[20..], 0))
    );
}

#[test]
fn busy_relay_advises_a_lower_rendition_and_refuses_a_higher_one() {
    let mut network = LiveNetwork::with_settings(1, |_, settings| settings.bandwidth_mbit = 40);
    let mut encoder = add_encoder(&mut network);
    let low_viewer = add_viewer(&mut network, 0, 2);
    network.stream_for(&mut encoder, 2);
    let mut viewers = Vec::new();
    for _ in 0..30 {
        viewers.push(add_viewer(&mut network, 0, 0));
        network.stream_for(&mut encoder, 1);
    }
    let (served, refused): (Vec<_>, Vec<_>) = viewers
        .into_iter()
        .partition(|&viewer| network.get_referral(viewer).is_none());
    assert!(
        !refused.is_empty()
            && refused
                .iter()
                .all(|&viewer| list_limits(&network, viewer) == [1])
    );
    assert!(
        served
            .iter()
            .any(|&viewer| list_limits(&network, viewer).contains(&1))
    );
    select_rendition(&mut network, low_viewer, 0);
    network.stream_for(&mut encoder, 1);
    assert_eq!(list_limits(&network, low_viewer), [2]);
    network.assert_received(low_viewer, &select_parts(&encoder.parts, 2));
}
