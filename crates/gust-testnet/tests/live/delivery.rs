use std::sync::OnceLock;
use std::time::Duration;

use gust_log::{Part, Payload};
use gust_swarm::Relay;
use gust_wire::{LiveMessage, Start, SubscriptionMode};

use super::fixture::{Client, Encoder, Filter, LiveNetwork, PART_DURATION, PART_LENGTH};

const SETTLE_DURATION: Duration = Duration::from_secs(2);

const WITHHOLD_ALL: Filter =
    |message| matches!(message, LiveMessage::Subscribe(_)).then_some(Duration::ZERO);
const WITHHOLD_PARTS: Filter =
    |message| (!matches!(message, LiveMessage::Part(_))).then_some(Duration::ZERO);
const DELAY_ALL: Filter = |message| {
    Some(Duration::from_secs(
        if matches!(message, LiveMessage::Subscribe(_)) {
            0
        } else {
            6
        },
    ))
};
const ALTER_PARTS: Filter = |message| {
    if let LiveMessage::Part(part) = message {
        part.payload = Payload::new("altered");
    }
    Some(Duration::ZERO)
};

fn count_requests(network: &LiveNetwork, links: &[Client]) -> usize {
    let messages = links
        .iter()
        .flat_map(|&link| network.get_live_messages(link));
    messages
        .filter(|message| matches!(message, LiveMessage::GetParts { .. }))
        .count()
}

fn push_to_every_home(network: &mut LiveNetwork, encoder: &mut Encoder, seconds: u64) {
    for _ in 0..seconds * 5 {
        let part = encoder.sign_part(network.now());
        for &link in &encoder.links {
            network.send_message(link, LiveMessage::Part(part.clone()));
        }
        network.run_for(PART_DURATION);
    }
}

#[test]
fn viewer_waiting_on_any_relay_receives_every_part_once() {
    for relay_count in [1, 2, 6, 40] {
        let mut network = LiveNetwork::new(relay_count as u64);
        let viewers: Vec<_> = (0..relay_count)
            .map(|rank| network.add_viewer(rank))
            .collect();
        network.run_for(Duration::from_secs(70));
        let mut encoder = network.add_encoder(0..relay_count.min(5), 0);
        network.stream_for(&mut encoder, 4);
        for viewer in viewers {
            network.assert_received(viewer, &encoder.parts);
        }
        assert_eq!(count_requests(&network, &encoder.links), 0);
        assert!(
            network
                .iter_relays()
                .all(|relay| relay.stats().duplicate_bytes_total == 0)
        );
    }
}

#[test]
fn new_feed_sends_the_backlog_of_a_failover_in_order() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 3);
    let expected: Vec<_> = (encoder.parts[7..].iter())
        .map(|part| part.header.position)
        .collect();
    let start = Start::Position(expected[0]);
    let viewer = network.subscribe_client(11, SubscriptionMode::Push, start, true);
    network.run_for(SETTLE_DURATION);
    let positions = (network.get_live_messages(viewer)).filter_map(|message| match message {
        LiveMessage::Part(part) => Some(part.header.position),
        _ => None,
    });
    assert_eq!(Vec::from_iter(positions), expected);
}

#[test]
fn new_feed_sends_a_viewer_nothing_before_its_start() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 3);
    let viewers = [7, 12].map(|index| {
        let start = Start::Position(encoder.parts[index].header.position);
        let viewer = network.subscribe_client(11, SubscriptionMode::Push, start, true);
        (viewer, index)
    });
    network.run_for(SETTLE_DURATION);
    for (viewer, index) in viewers {
        assert_eq!(network.get_parts(viewer), &encoder.parts[index..]);
    }
}

#[test]
fn late_viewer_starts_at_the_newest_keyframe_or_its_position() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 8);
    let resume = Start::Position(encoder.parts[22].header.position);
    let joining = [network.add_viewer(2), network.add_viewer(10)];
    let resuming =
        [3, 11].map(|rank| network.subscribe_client(rank, SubscriptionMode::Push, resume, true));
    network.run_for(Duration::from_millis(150));
    network.stream_for(&mut encoder, 2);
    for (joining, resuming) in joining.into_iter().zip(resuming) {
        network.assert_received(joining, &encoder.parts[30..]);
        network.assert_received(resuming, &encoder.parts[22..]);
    }
}

#[test]
fn one_honest_home_is_enough() {
    for filter in [WITHHOLD_ALL, WITHHOLD_PARTS, DELAY_ALL, ALTER_PARTS] {
        for honest_rank in 0..5 {
            let mut network = LiveNetwork::new(12);
            let viewer = network.add_viewer(11);
            let mut encoder = network.add_encoder(0..5, 0);
            network.stream_for(&mut encoder, 3);
            network.set_filter((0..5).filter(|&rank| rank != honest_rank), filter);
            network.stream_for(&mut encoder, 6);
            network.run_for(SETTLE_DURATION);
            network.assert_received(viewer, &encoder.parts);
        }
    }
}

#[test]
fn slow_source_is_replaced() {
    for fast_rank in 0..3 {
        let mut network = LiveNetwork::new(4);
        let viewer = network.add_viewer(3);
        let mut encoder = network.add_encoder(0..3, 0);
        for second in 0..8 {
            if second == 2 {
                let delay: Filter = |message| {
                    Some(Duration::from_millis(
                        if matches!(message, LiveMessage::Part(_)) {
                            250
                        } else {
                            0
                        },
                    ))
                };
                network.set_filter((0..3).filter(|&rank| rank != fast_rank), delay);
            }
            for _ in 0..5 {
                let part = encoder.sign_part(network.now());
                for &link in &encoder.links {
                    network.send_message(link, LiveMessage::Part(part.clone()));
                }
                network.run_for(Duration::from_millis(200));
            }
        }
        network.assert_received(viewer, &encoder.parts);
    }
}

#[test]
fn relays_find_the_substitutes_of_unreachable_homes() {
    let mut network = LiveNetwork::new(30);
    network.set_reachability(|from, to| (from < 5) == (to < 5));
    let viewer = network.add_viewer(29);
    let mut encoder = network.add_encoder(5..10, 0);
    network.stream_for(&mut encoder, 4);
    let received = network.get_parts(viewer);
    assert!(received.len() >= 10 && encoder.parts.ends_with(&received));
    let request_count = count_requests(&network, &encoder.links);
    network.stream_for(&mut encoder, 10);
    assert_eq!(count_requests(&network, &encoder.links), request_count);
    assert!(encoder.parts.ends_with(&network.get_parts(viewer)));
}

#[test]
fn relay_cut_off_from_every_lower_rank_takes_a_detour() {
    let mut network = LiveNetwork::new(12);
    network.set_reachability(|from, to| from.max(to) != 5);
    let mut encoder = network.add_encoder(0..5, 0);
    let viewer = network.add_viewer(5);
    network.stream_for(&mut encoder, 4);
    assert_eq!(network.get_parts(viewer).last(), encoder.parts.last());
    network.close_client(viewer);
    network.stream_for(&mut encoder, 8);
    assert_eq!(network.count_carriers(), 5);
}

#[test]
fn memory_stays_within_the_cache_limit() {
    let limit = 20 * PART_LENGTH as u64;
    let mut network = LiveNetwork::with_settings(1, |_, settings| settings.cache_bytes = limit);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 9);
    assert_eq!(network.get_relay(0).stats().cache_bytes, limit);
    network.close_client(encoder.links[0]);
    network.run_for(Duration::from_secs(35));
    assert_eq!(network.get_relay(0).stats().cache_bytes, 0);
}

#[test]
fn draining_homes_hand_their_children_over_without_loss() {
    let mut network = LiveNetwork::new(12);
    let viewers: Vec<_> = (5..12).map(|rank| network.add_viewer(rank)).collect();
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 3);
    (1..5).for_each(|rank| network.update_state(rank, Relay::begin_drain));
    network.stream_for(&mut encoder, 2);
    assert!((1..5).all(|rank| network.get_relay(rank).is_drained()));
    for viewer in viewers {
        network.assert_received(viewer, &encoder.parts);
    }
}

#[test]
fn congestion_on_every_link_does_not_multiply_the_traffic() {
    let delay: Filter = |message| {
        Some(Duration::from_millis(
            if matches!(message, LiveMessage::Part(_)) {
                1500
            } else {
                0
            },
        ))
    };
    let mut network = LiveNetwork::new(12);
    network.add_viewer(11);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    network.set_filter(0..12, delay);
    network.stream_for(&mut encoder, 40);
    let stats = network.get_relay(11).stats();
    assert!(
        stats.parts_total >= 190 && stats.duplicate_bytes_total < stats.payload_bytes_total / 2,
        "{stats:?}"
    );
}

#[test]
fn cold_relay_soon_gets_past_homes_that_only_accept() {
    let only_accept: Filter = |message| {
        matches!(
            message,
            LiveMessage::Subscribe(_) | LiveMessage::Subscribed { .. }
        )
        .then_some(Duration::ZERO)
    };
    for honest_rank in 0..5 {
        let mut network = LiveNetwork::new(12);
        let mut encoder = network.add_encoder((0..5).map(|offset| (honest_rank + offset) % 5), 0);
        network.stream_for(&mut encoder, 3);
        network.set_filter((0..5).filter(|&rank| rank != honest_rank), only_accept);
        let start = Start::Position(encoder.parts[10].header.position);
        let viewer = network.subscribe_client(11, SubscriptionMode::Push, start, true);
        network.stream_for(&mut encoder, 2);
        network.assert_received(viewer, &encoder.parts[10..]);
    }
}

#[test]
fn relay_on_the_small_side_of_a_partition_finds_a_distant_substitute_within_two_seconds() {
    let mut network = LiveNetwork::new(40);
    let order = network
        .get_relay(0)
        .records()
        .roster()
        .storage_order(network.channel, 40);
    let get_depth = |rank: &usize| {
        order
            .iter()
            .position(|relay| relay == network.get_relay(*rank).advertisement())
    };
    let mut ranks = [36, 37, 38, 39];
    ranks.sort_by_key(get_depth);
    network.set_reachability(|from, to| (from < 36) == (to < 36));
    let viewer = network.add_viewer(ranks[0]);
    let mut encoder = network.add_encoder([ranks[3]], 0);
    network.stream_for(&mut encoder, 2);
    network.assert_received(viewer, &encoder.parts);
}

#[test]
fn source_that_skips_parts_is_replaced_after_the_repair_budget_was_spent() {
    let skip_most: Filter = |message| {
        (!matches!(message, LiveMessage::Part(part) if part.header.position.part > 1))
            .then_some(Duration::ZERO)
    };
    for malicious_rank in 0..5 {
        let mut network = LiveNetwork::new(12);
        let viewer = network.add_viewer(11);
        let mut encoder = network.add_encoder(0..5, 0);
        push_to_every_home(&mut network, &mut encoder, 2);
        network.set_filter(0..5, skip_most);
        push_to_every_home(&mut network, &mut encoder, 40);
        network.remove_filters((0..5).filter(|&rank| rank != malicious_rank));
        push_to_every_home(&mut network, &mut encoder, 4);
        let recovered_index = encoder.parts.len();
        push_to_every_home(&mut network, &mut encoder, 10);
        assert!(
            network
                .get_parts(viewer)
                .ends_with(&encoder.parts[recovered_index..]),
            "malicious rank {malicious_rank}"
        );
    }
}

#[test]
fn replayed_parts_do_not_lengthen_the_failover_timeout() {
    static REPLAYED: OnceLock<Part> = OnceLock::new();
    let replay: Filter = |message| {
        if matches!(message, LiveMessage::Part(_) | LiveMessage::Header(_)) {
            *message = LiveMessage::Part(REPLAYED.get().unwrap().clone());
        }
        Some(Duration::ZERO)
    };
    for malicious_rank in 0..5 {
        let mut network = LiveNetwork::new(12);
        let viewer = network.add_viewer(11);
        let mut encoder = network.add_encoder(0..5, 0);
        push_to_every_home(&mut network, &mut encoder, 2);
        // The relay has to request the parts of this second.
        network.set_filter(0..5, WITHHOLD_PARTS);
        push_to_every_home(&mut network, &mut encoder, 1);
        REPLAYED.get_or_init(|| encoder.parts[10].clone());
        network.remove_filters(0..5);
        network.set_filter([malicious_rank], replay);
        push_to_every_home(&mut network, &mut encoder, 5);
        let accomplices = [1, 2].map(|offset| (malicious_rank + offset) % 5);
        network.set_filter(accomplices, WITHHOLD_PARTS);
        push_to_every_home(&mut network, &mut encoder, 2);
        assert!(
            network.get_parts(viewer).contains(&encoder.parts[40]),
            "malicious rank {malicious_rank}"
        );
    }
}
