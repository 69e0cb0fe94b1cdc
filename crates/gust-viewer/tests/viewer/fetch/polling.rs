//! A playback fetch that outlasts an outage, while the publisher uploads its backlog.

use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode, MissingReason};

use super::network::{
    FIRST, ModelNetwork, ROUND_TRIP_MS, collect_parts, configure_fetch, create_relays, sign_branch,
};
use super::relay::{Behaviour, ModelRelay};

fn start_playback(relays: &[ModelRelay], last_sequence: u64) -> ModelNetwork {
    let config = FetchConfig {
        mode: FetchMode::Playback,
        ..configure_fetch(FIRST..=last_sequence)
    };
    ModelNetwork::new(relays, config, 0)
}

#[test]
fn upload_after_a_restart_of_all_relays_arrives_within_three_round_trips() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 15, b"a"));
    relays
        .iter_mut()
        .for_each(|relay| relay.downtime_ms = 0..2000);
    for upload_ms in (3500..4000).step_by(70) {
        let mut network = start_playback(&relays, FIRST + 2);
        network.awaits_upload = true;
        network.run_until(upload_ms);
        network.relays[12].store_parts(&parts);
        assert_eq!(collect_parts(&network.finish_fetch()), parts);
        let delay_ms = network.time_ms - upload_ms;
        assert!(delay_ms <= 3 * ROUND_TRIP_MS, "{delay_ms} ms");
    }
}

#[test]
fn retry_keeps_connections_and_bans() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
    relays[0].store_parts(&parts);
    relays[0].behaviour = Behaviour::Alter;
    let mut network = start_playback(&relays, FIRST);
    assert!(matches!(
        network.finish_fetch()[..],
        [FetchItem::Missing(_)]
    ));
    network.relays[1].store_parts(&parts);
    network.dials.clear();
    let retried_at_ms = network.time_ms;
    network.update_range(|range, now, outbox| range.retry_from(now, outbox, FIRST));
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert_eq!(
        (network.time_ms - retried_at_ms, network.dials.len()),
        (2 * ROUND_TRIP_MS, 0)
    );
}

#[test]
fn range_can_be_extended_and_skipped_while_listings_are_pending() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 25, b"a"));
    relays[0].store_parts(&parts);
    let mut network = start_playback(&relays, FIRST);
    network.run_until(4 * ROUND_TRIP_MS);
    network.update_range(|range, now, outbox| range.extend_to(now, outbox, FIRST + 4));
    network.update_range(|range, now, outbox| range.skip_to(now, outbox, FIRST + 2));
    assert_eq!(collect_parts(&network.finish_fetch()), parts[10..]);
    assert_eq!(network.time_ms, 8 * ROUND_TRIP_MS);
}

#[test]
fn end_of_a_crashed_broadcast_is_not_unreachable_because_homes_lie_or_catch_up() {
    for behaviour in [
        Behaviour::Alter,
        Behaviour::CatchUp,
        Behaviour::Delay { delay_ms: 6000 },
    ] {
        let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 100, b"a"));
        relays[..5]
            .iter_mut()
            .for_each(|relay| relay.store_parts(&parts));
        relays[0].behaviour = behaviour;
        let mut network = ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST + 21), 0);
        let items: Vec<_> = (0..20).flat_map(|_| network.fetch_next()).collect();
        assert_eq!(collect_parts(&items), parts);
        network.run_until(2000);
        if behaviour == Behaviour::CatchUp {
            network.relays[0].behaviour = Behaviour::Honest;
        }
        let items = network.finish_fetch();
        assert!(
            matches!(items[..], [FetchItem::Missing(range)] if range.reason == MissingReason::Unclosed),
            "{behaviour:?}: {items:?}"
        );
    }
}

#[test]
fn holder_that_once_dripped_the_only_copy_does_not_slow_later_hedging() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 60, b"a"));
    relays[0].behaviour = Behaviour::Drip { interval_ms: 2000 };
    relays[1].behaviour = Behaviour::Withhold;
    relays[2].behaviour = Behaviour::Withhold;
    let mut network = start_playback(&relays, FIRST + 11);
    network.awaits_upload = true;
    for (index, segment) in parts.chunks(5).enumerate() {
        for relay in &mut network.relays[..3] {
            relay.store_parts(segment);
        }
        let stored_at_ms = network.time_ms + if index == 0 { 3000 } else { 200 };
        network.run_until(stored_at_ms);
        network.relays[7].store_parts(segment);
        assert_eq!(collect_parts(&[network.fetch_next().unwrap()]), segment);
        let delay_ms = network.time_ms - stored_at_ms;
        println!("segment {index}: {delay_ms} ms");
        assert!(
            delay_ms <= 6 * ROUND_TRIP_MS,
            "segment {index}: {delay_ms} ms"
        );
        network.run_until(network.time_ms + 3500);
    }
}

#[test]
fn newest_segments_are_not_requested_while_older_ones_await_their_upload() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 30, b"a"));
    relays[0].store_parts(&parts[10..]);
    let mut network = start_playback(&relays, FIRST + 5);
    network.awaits_upload = true;
    network.run_until(2000);
    // The first one may show that the older sequences were never published.
    assert_eq!(network.received_bytes, 5);
    network.relays[0].store_parts(&parts);
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
}
