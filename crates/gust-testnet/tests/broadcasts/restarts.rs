//! Starts that follow an end marker, a revocation or a kill.

use gust_log::fixtures::create_session_key;
use gust_publisher::{Credentials, PublisherConfig, PublisherEvent, PublisherPhase};
use gust_testnet::{Client, Host, NetworkConfig, START_SECONDS, Spool, Streamer};

use crate::publishing::{copy_spool, list_confirmed_shows, start_with_identity};
use crate::*;

pub fn start_seeded_network(seed: u64, relay_count: usize) -> TestNetwork {
    gust_log::fixtures::elide_signing_on_this_thread();
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    wait_for_catch_up(&mut network, 0..relay_count);
    network
}

pub fn count_conflicts(network: &TestNetwork, encoders: &[Client<Streamer>]) -> usize {
    (encoders.iter())
        .flat_map(|&encoder| network.get_client(encoder).get_events())
        .filter(|(_, event)| matches!(event, PublisherEvent::Conflict(_)))
        .count()
}

pub fn is_live(network: &TestNetwork, encoder: Client<Streamer>) -> bool {
    network.get_client(encoder).get_publisher().status().phase == PublisherPhase::Live
}

/// Revokes every key that `encoders` have used.
pub fn revoke_used_keys(network: &mut TestNetwork, encoders: &[Client<Streamer>]) {
    let keys = (encoders.iter())
        .filter_map(|&encoder| network.get_client(encoder).get_publisher().session_key());
    let serial = keys.map(|key| key.delegation.serial).max().unwrap_or(0);
    revoke_keys(network, serial + 1);
}

#[test]
fn an_end_marker_that_arrives_after_a_heal_does_not_start_a_standby_beside_the_next_show() {
    let mut waiting_count = 0;
    for seed in 0..40 {
        let mut network = start_seeded_network(seed, 12);
        let mut rng = fastrand::Rng::with_seed(seed);
        let primary = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(4);
        let standby = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(5);
        let relays = rng.choose_multiple(0..12, 5).into_iter().map(Host::from);
        network.partition_hosts(relays.chain([standby.into()]));
        network.run_for(Duration::from_millis(1400));
        network.update_client(primary, |streamer, now| streamer.finish_input(now));
        network.run_for(Duration::from_millis(rng.u64(2000..5000)));
        network.kill_process(primary);
        let spool = copy_spool(&network, primary);
        let next = start_with_identity(&mut network, spool);
        network.run_for(Duration::from_millis(rng.u64(2000..6000)));
        if is_live(&network, standby) {
            continue;
        }
        waiting_count += 1;
        network.heal_partitions();
        network.run_for_seconds(20);
        assert_eq!(
            count_conflicts(&network, &[standby, next]),
            0,
            "seed {seed}"
        );
        assert_ne!(
            is_live(&network, standby),
            is_live(&network, next),
            "seed {seed}"
        );
    }
    assert!(waiting_count >= 30, "{waiting_count}");
}

#[test]
fn one_of_two_forked_identity_encoders_continues_after_a_revocation() {
    for seed in 0..10 {
        let mut network = start_seeded_network(seed, 10);
        let encoders = [0, 1].map(|_| start_with_identity(&mut network, Spool::default()));
        let zone = network.partition_hosts([3, 4, 7]);
        network.set_zone(encoders[1], zone);
        network.run_for_seconds(20);
        network.heal_partitions();
        network.run_for_seconds(30);
        let conflict_count = count_conflicts(&network, &encoders);
        assert!(conflict_count > 0, "seed {seed}");
        revoke_used_keys(&mut network, &encoders);
        network.run_for_seconds(12);
        assert_eq!(
            count_conflicts(&network, &encoders),
            conflict_count,
            "seed {seed}"
        );
        let [first, second] = encoders.map(|encoder| is_live(&network, encoder));
        assert_ne!(first, second, "seed {seed}");
    }
}

#[test]
fn a_revocation_interrupts_a_primary_for_seconds_and_its_standby_keeps_waiting() {
    let mut network = start_seeded_network(0, 12);
    let primary = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(4);
    let standby = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(5);
    revoke_used_keys(&mut network, &[primary]);
    network.run_for_seconds(2);
    assert!(is_live(&network, primary));
    network.run_for_seconds(20);
    assert!(network.get_client(standby).list_parts().is_empty());
}

#[test]
fn a_quick_restart_with_a_newer_key_closes_the_killed_show() {
    let start_with_key = |network: &mut TestNetwork, serial, spool| {
        let sequences = START_SECONDS..=START_SECONDS + 3600;
        let key = create_session_key(&create_channel(0).0, serial, sequences);
        let config = PublisherConfig::new(network.get_network().clone(), Credentials::Session(key));
        network.start_publisher_with(config, spool)
    };
    for seed in 0..40 {
        let mut network = start_seeded_network(seed, 7);
        let killed = start_with_key(&mut network, 1, Spool::default());
        network.run_for(Duration::from_millis(5100 + 200 * (seed % 5)));
        network.kill_process(killed);
        network.run_for(Duration::from_millis(70 * seed));
        let spool = copy_spool(&network, killed);
        let restarted = match seed % 2 == 0 {
            true => start_with_key(&mut network, 2, spool),
            false => start_with_identity(&mut network, spool),
        };
        network.run_for_seconds(10);
        network.wait_until_saved(restarted);
        let shows = list_confirmed_shows(&mut network);
        assert!(shows.len() == 2 && shows[1].is_closed(), "seed {seed}");
    }
}
