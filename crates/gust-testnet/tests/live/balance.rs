use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{Payload, Position};
use gust_wire::{LiveMessage, ReferralReason, Start, SubscriptionMode};

use super::fixture::{Client, LiveNetwork, PART_LENGTH};

/// Returns the ranks to which any of `viewers` was advised to move.
fn get_advised_ranks(network: &LiveNetwork, viewers: &[Client]) -> BTreeSet<usize> {
    let messages = viewers
        .iter()
        .flat_map(|&viewer| network.get_live_messages(viewer));
    messages
        .flat_map(|message| match message {
            LiveMessage::Regroup { relays, .. } => relays.as_slice(),
            _ => &[],
        })
        .filter_map(|relay| {
            network
                .iter_relays()
                .position(|other| other.advertisement() == relay)
        })
        .collect()
}

/// Adds viewers that ask for no backlog.
fn add_viewers(network: &mut LiveNetwork, rank: usize, count: usize) -> Vec<Client> {
    let start = Start::Position(Position::new(u64::MAX, 0));
    (0..count)
        .map(|_| network.subscribe_client(rank, SubscriptionMode::Push, start, true))
        .collect()
}

#[test]
fn busy_relay_sheds_viewers_only_to_a_peer_that_delivers_and_has_room() {
    let mut network = LiveNetwork::new(5);
    network.set_filter([1], |_| None);
    network.set_filter([2], |_| Some(Duration::from_millis(250)));
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 4);
    add_viewers(&mut network, 3, 300);
    let viewers = add_viewers(&mut network, 0, 380);
    network.stream_for(&mut encoder, 4);
    assert_eq!(get_advised_ranks(&network, &viewers), [4].into());
    network.assert_received(viewers[0], &encoder.parts[20..]);
}

#[test]
fn equally_busy_relays_shed_nothing() {
    let mut network = LiveNetwork::new(5);
    let viewers: Vec<_> = (0..5)
        .flat_map(|rank| add_viewers(&mut network, rank, 330))
        .collect();
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 8);
    assert_eq!(get_advised_ranks(&network, &viewers), [].into());
}

#[test]
fn busy_relay_sheds_viewers_to_a_large_relay_that_is_not_its_parent_if_that_delivers() {
    let create_network = |large_index: usize| {
        let mut weights_mbit = [1000; 12];
        weights_mbit[large_index] = 10_000;
        let network = LiveNetwork::with_weights(&weights_mbit, |_, settings| {
            settings.bandwidth_mbit = settings.advertisement.weight_mbit()
        });
        let large_rank = (network.iter_relays())
            .position(|relay| relay.advertisement().weight_mbit() == 10_000)?;
        // Parents have lower ranks.
        (large_rank > 5).then_some((network, large_rank))
    };
    for is_delivering in [true, false] {
        let (mut network, large_rank) = (0..12).find_map(create_network).unwrap();
        if !is_delivering {
            network.set_filter([large_rank], |_| None);
        }
        let mut encoder = network.add_encoder(0..5, 0);
        network.add_viewer(5);
        network.stream_for(&mut encoder, 2);
        let viewers: Vec<_> = (0..6)
            .map(|rank| add_viewers(&mut network, rank, 330))
            .collect();
        network.stream_for(&mut encoder, 6);
        let ranks = get_advised_ranks(&network, &viewers[5]);
        assert_eq!(ranks.contains(&large_rank), is_delivering, "{ranks:?}");
    }
}

#[test]
fn rate_of_a_channel_does_not_follow_a_run_of_small_segments() {
    let mut network = LiveNetwork::new(1);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 50);
    encoder.payload = Payload::new(vec![0; PART_LENGTH * 85 / 100]);
    network.stream_for(&mut encoder, 10);
    let get_percent = |network: &LiveNetwork| {
        network.get_relay(0).channel_stats()[0].bytes_per_second * 100 / (PART_LENGTH as u64 * 5)
    };
    assert!(get_percent(&network) >= 96, "{}%", get_percent(&network));
    encoder.payload = Payload::new(vec![0; PART_LENGTH / 5]);
    network.stream_for(&mut encoder, 12);
    assert!(get_percent(&network) <= 25, "{}%", get_percent(&network));
}

#[test]
fn lone_viewer_is_handed_to_a_home_that_delivers() {
    let mut network = LiveNetwork::new(30);
    for rank in 1..5 {
        network.set_filter([rank], |_| None);
    }
    let mut encoder = network.add_encoder(0..5, 0);
    let lone_viewer = add_viewers(&mut network, 20, 1);
    let grouped_viewers = add_viewers(&mut network, 21, 10);
    network.stream_for(&mut encoder, 5);
    assert_eq!(get_advised_ranks(&network, &lone_viewer), [0].into());
    assert_eq!(get_advised_ranks(&network, &grouped_viewers), [].into());
}

#[test]
fn relays_that_underestimate_the_audience_do_not_all_attach_to_the_homes() {
    let mut network = LiveNetwork::with_settings(200, |_, settings| settings.bandwidth_mbit = 200);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    let viewers: Vec<_> = (25..200).map(|rank| network.add_viewer(rank)).collect();
    network.stream_for(&mut encoder, 3);
    for home in network.iter_relays().take(5) {
        let child_count = home.stats().child_count;
        assert!(child_count <= 25, "a home pushes to {child_count} relays");
    }
    for viewer in viewers {
        assert!(network.get_parts(viewer).ends_with(&encoder.parts[15..]));
    }
}

#[test]
fn rate_of_a_publisher_that_was_idle_is_known_within_two_seconds() {
    let mut network = LiveNetwork::new(1);
    let mut encoder = network.add_encoder([0], 0);
    let payload = std::mem::replace(&mut encoder.payload, Payload::new(Vec::new()));
    network.stream_for(&mut encoder, 10);
    encoder.payload = payload;
    network.stream_for(&mut encoder, 2);
    assert_eq!(
        network.get_relay(0).channel_stats()[0].bytes_per_second,
        PART_LENGTH as u64 * 5
    );
}

#[test]
fn full_relay_refuses_the_requests_of_a_standby_unless_it_admitted_the_first() {
    let mut network = LiveNetwork::with_settings(1, |_, settings| settings.bandwidth_mbit = 40);
    let [admitted, refused] = [0; 2].map(|rank| {
        network.subscribe_client(rank, SubscriptionMode::Headers, Start::Keyframe, true)
    });
    add_viewers(&mut network, 0, 20);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 2);
    let request = LiveMessage::GetParts {
        channel: network.channel,
        first: encoder.parts[0].header.position,
        last: encoder.parts[9].header.position,
    };
    for standby in [admitted, refused, admitted] {
        network.send_message(standby, request.clone());
    }
    network.run_for(Duration::from_millis(100));
    assert_eq!(
        [admitted, refused].map(|standby| network.get_parts(standby).len()),
        [20, 0]
    );
    assert_eq!(network.get_referral(admitted), None);
    assert_eq!(
        network.get_referral(refused).unwrap().0,
        ReferralReason::Full
    );
}

#[test]
fn request_waits_for_every_part_of_its_range() {
    let mut network = LiveNetwork::new(1);
    let standby = network.subscribe_client(0, SubscriptionMode::Headers, Start::Keyframe, true);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 1);
    let request = LiveMessage::GetParts {
        channel: network.channel,
        first: encoder.parts[4].header.position,
        last: encoder.parts[4].header.next_position(),
    };
    network.send_message(standby, request);
    network.run_for(Duration::from_millis(50));
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.get_parts(standby), encoder.parts[4..6]);
}

#[test]
fn cpu_bound_relay_sheds_a_small_share_of_its_viewers_at_a_time() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = network.add_encoder(0..5, 0);
    encoder.payload = Payload::new(vec![0; 400]);
    add_viewers(&mut network, 0, 400);
    network.stream_for(&mut encoder, 3);
    network.update_state(0, |relay, _| relay.handle_cpu_load(80));
    network.stream_for(&mut encoder, 1);
    let count = network.get_relay(0).stats().regroups_total;
    // The second can include two periods, each of which sheds 8%.
    assert!((1..=70).contains(&count), "{count} viewers were advised");
}

#[test]
fn relay_that_left_the_channel_offers_no_stale_head() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    let first_viewer = network.add_viewer(11);
    // An idle publisher link keeps the feed in memory.
    network.add_encoder([11], 0);
    network.stream_for(&mut encoder, 2);
    network.close_client(first_viewer);
    network.stream_for(&mut encoder, 8);
    let viewer = network.add_viewer(11);
    network.stream_for(&mut encoder, 1);
    assert!(network.get_parts(viewer)[0].header.position >= encoder.parts[40].header.position);
}

#[test]
fn late_part_reaches_only_the_viewers_that_asked_for_it() {
    let mut network = LiveNetwork::new(1);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 1);
    let late = encoder.sign_part(network.now());
    let position = late.header.position;
    let next = late.header.next_position();
    let viewers = [position, next, next].map(|start| {
        network.subscribe_client(0, SubscriptionMode::Push, Start::Position(start), true)
    });
    let (channel, first, last) = (network.channel, position, position);
    network.send_message(
        viewers[1],
        LiveMessage::GetParts {
            channel,
            first,
            last,
        },
    );
    network.stream_for(&mut encoder, 1);
    network.send_message(encoder.links[0], LiveMessage::Part(late.clone()));
    network.run_for(Duration::from_millis(100));
    let count_copies = |viewer| {
        network
            .get_parts(viewer)
            .iter()
            .filter(|&part| *part == late)
            .count()
    };
    assert_eq!(viewers.map(count_copies), [1, 1, 0]);
}

#[test]
fn late_part_reaches_only_the_viewers_that_joined_at_an_earlier_keyframe() {
    let mut network = LiveNetwork::new(1);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 1);
    let late = encoder.sign_part(network.now());
    let earlier_viewer = network.add_viewer(0);
    network.stream_for(&mut encoder, 2);
    let later_viewer = network.add_viewer(0);
    network.run_for(Duration::from_millis(100));
    network.send_message(encoder.links[0], LiveMessage::Part(late.clone()));
    network.run_for(Duration::from_millis(100));
    let has_copy = |viewer| network.get_parts(viewer).contains(&late);
    assert_eq!([earlier_viewer, later_viewer].map(has_copy), [true, false]);
}

#[test]
fn backlog_for_one_viewer_reaches_no_other_in_the_subtree() {
    let mut network = LiveNetwork::new(30);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 4);
    let earliest = encoder.parts[0].header.position;
    let viewers = Vec::from_iter((5..30).map(|rank| network.add_viewer(rank)));
    let newest = encoder.parts.last().unwrap().header.clone();
    let keyframe = newest.keyframe.unwrap_or(newest.position);
    network.stream_for(&mut encoder, 1);
    let start = Start::Position(Position::new(earliest.sequence + 1, 0));
    let resumed = Vec::from_iter(
        (5..25).map(|rank| network.subscribe_client(rank, SubscriptionMode::Push, start, true)),
    );
    network.stream_for(&mut encoder, 1);
    let find_first = |viewer| {
        let parts = network.get_parts(viewer);
        parts.iter().map(|part| part.header.position).min().unwrap()
    };
    assert!(
        resumed
            .into_iter()
            .all(|viewer| find_first(viewer) < keyframe)
    );
    assert!(
        viewers
            .into_iter()
            .all(|viewer| find_first(viewer) >= keyframe)
    );
}
