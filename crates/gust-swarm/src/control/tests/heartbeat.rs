use std::time::Duration;

use gust_wire::Instant;

use super::harness::*;
use crate::control::heartbeat::Heartbeat;

/// Returns a network whose start has ended `offset_ms` ago.
fn start_idle_network(offset_ms: u64) -> TestNetwork {
    let mut network = TestNetwork::start(40);
    network.run_for(Duration::from_millis(10_000 + offset_ms));
    network
}

#[test]
fn an_idle_relay_receives_two_digests_a_second() {
    let mut network = start_idle_network(0);
    (network.relays.iter_mut()).for_each(|relay| relay.digest_count = 0);
    network.run_for(Duration::from_secs(20));
    let count: usize = network.relays.iter().map(|relay| relay.digest_count).sum();
    let rate = count as f64 / (network.relays.len() * 20) as f64;
    assert!((1.5..=2.5).contains(&rate), "{rate} digests a second");
}

#[test]
fn a_relay_notices_its_isolation_within_three_seconds_and_a_tick() {
    for offset_ms in (0..1000).step_by(200) {
        let mut network = start_idle_network(offset_ms);
        network.relays[1].side = 1;
        let delay = network.run_until(|network| network.relays[1].plane.neighbour_count() == 0);
        assert!(delay <= Duration::from_millis(3250), "{delay:?}");
    }
}

#[test]
fn every_relay_on_a_small_side_notices_the_partition_within_five_seconds() {
    let mut network = start_idle_network(0);
    (network.relays[32..].iter_mut()).for_each(|relay| relay.side = 1);
    let side =
        Vec::from_iter((network.relays[32..].iter()).map(|it| it.plane.advertisement().id()));
    let delay = network.run_until(|network| {
        let planes = network.relays[32..].iter().map(|relay| &relay.plane);
        (planes.flat_map(|plane| plane.iter_neighbours())).all(|relay| side.contains(&relay))
    });
    assert!(delay <= Duration::from_secs(5), "{delay:?}");
}

#[test]
fn a_record_that_was_not_flooded_reaches_every_neighbour_within_a_second_and_a_pull() {
    let mut network = start_idle_network(0);
    let neighbours = Vec::from_iter(network.relays[1].plane.iter_neighbours());
    (network.relays[1].plane.records).insert_verified(create_revocation(0, 5));
    let delay = network.run_until(|network| {
        let planes = network.relays.iter().map(|relay| &relay.plane);
        (planes.filter(|plane| neighbours.contains(&plane.advertisement().id())))
            .all(|plane| plane.records().floor(get_channel(0)) == 5)
    });
    assert!(delay <= Duration::from_millis(1500), "{delay:?}");
}

/// Earlier releases do so, and replace a neighbour after 3 s of silence.
#[test]
fn a_neighbour_that_sends_a_digest_every_second_gets_an_answer_to_each() {
    let mut heartbeat = Heartbeat::new(Instant::default());
    for time_ms in [0, 1100, 1950, 3000] {
        let now = Instant::default() + Duration::from_millis(time_ms);
        assert!(heartbeat.try_answer(now, [0; 16], [0; 16]));
        assert!(!heartbeat.try_answer(now + Duration::from_millis(600), [0; 16], [0; 16]));
    }
}
