//! A relay outside the swarm serves a join whose referral would be slow.

use std::time::Duration;

use gust_log::ChannelId;
use gust_testnet::create_channel;
use gust_wire::{LiveMessage, ReferralReason, Start, Subscription, SubscriptionMode, Transport};

use super::fixture::{Client, Encoder, LiveNetwork};

const OUTSIDE_RANK: usize = 20;

fn start_network() -> LiveNetwork {
    let mut network = LiveNetwork::new(30);
    // A relay that has just started counts as recovering.
    network.run_for_seconds(8);
    network
}

fn start_stream() -> (LiveNetwork, Encoder) {
    let mut network = start_network();
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    (network, encoder)
}

fn create_join(channel: ChannelId, round_trip_ms: u16) -> Subscription {
    Subscription {
        channel,
        mode: SubscriptionMode::Push,
        start: Start::Keyframe,
        is_insisting: false,
        transport: Transport::Tls,
        join_round_trip_ms: Some(round_trip_ms),
    }
}

fn send_join(network: &mut LiveNetwork, channel: ChannelId, round_trip_ms: u16) -> Client {
    let viewer = network.connect_client(OUTSIDE_RANK);
    let subscription = create_join(channel, round_trip_ms);
    network.send_message(viewer, LiveMessage::Subscribe(subscription));
    viewer
}

#[test]
fn distant_viewer_is_served_and_then_advised_to_move() {
    let (mut network, mut encoder) = start_stream();
    let channel = network.channel;
    let viewer = send_join(&mut network, channel, 100);
    network.stream_for(&mut encoder, 3);
    assert_eq!(network.get_referral(viewer), None);
    assert_eq!(network.get_parts(viewer).last(), encoder.parts.last());
    let mut messages = network.get_live_messages(viewer);
    assert!(messages.any(|message| matches!(message, LiveMessage::Regroup { .. })));
}

#[test]
fn near_viewer_is_referred_to_near_homes() {
    let (mut network, mut encoder) = start_stream();
    let channel = network.channel;
    let viewer = send_join(&mut network, channel, 20);
    network.stream_for(&mut encoder, 1);
    let (reason, _) = network.get_referral(viewer).unwrap();
    assert_eq!(reason, ReferralReason::NotCarried);
    assert_eq!(network.count_carriers(), 5);
}

#[test]
fn relay_that_loses_a_join_stops_fetching_at_once() {
    let (mut network, mut encoder) = start_stream();
    let channel = network.channel;
    let viewer = send_join(&mut network, channel, 100);
    network.run_for(Duration::from_millis(200));
    let subscription = Subscription {
        mode: SubscriptionMode::Headers,
        ..create_join(channel, 100)
    };
    network.send_message(viewer, LiveMessage::Subscribe(subscription));
    network.run_for(Duration::from_millis(100));
    let count_parts = |network: &LiveNetwork| network.get_relay(OUTSIDE_RANK).stats().parts_total;
    let part_count = count_parts(&network);
    assert!(part_count > 0);
    network.stream_for(&mut encoder, 1);
    assert_eq!(count_parts(&network), part_count);
}

#[test]
fn joins_of_many_channels_start_at_most_two_feeds_at_once() {
    let mut network = start_network();
    let own_id = network.get_relay(OUTSIDE_RANK).advertisement().id();
    let roster = network.get_relay(0).records().roster().clone();
    let channels = (1..40)
        .map(|index| create_channel(index).1)
        .filter(|&channel| (roster.rank_order(channel, 5).iter()).all(|home| home.id() != own_id));
    let viewers: Vec<_> = channels
        .map(|channel| send_join(&mut network, channel, 100))
        .collect();
    network.run_for(Duration::from_millis(200));
    let accepted = viewers
        .iter()
        .filter(|&&viewer| network.get_referral(viewer).is_none());
    assert_eq!(accepted.count(), 2);
}
