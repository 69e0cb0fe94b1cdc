//! No client takes a relay's ignorance of the head for the absence of a broadcast.

use std::time::Duration;

use gust_net::client::{StatusError, query_status};
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{Client, NetworkConfig, Spool, Streamer, TestNetwork, Zone, create_channel};
use gust_viewer::StallReason;
use gust_wire::{Head, IngestMessage, LiveMessage, Message, ReferralReason};

/// Returns a network, and the storage order of channel 0.
fn start_network(relay_count: usize, seed: u64) -> (TestNetwork, Vec<usize>) {
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    let network = TestNetwork::start_with(config, |_| {});
    let order = network.get_storage_order(0, create_channel(0).1);
    (network, order)
}

/// Starts a publisher of channel 0 that knows the relays `bootstrap`.
fn start_publisher(network: &mut TestNetwork, bootstrap: &[usize]) -> Client<Streamer> {
    let mut description = network.get_network().clone();
    description.bootstrap =
        Vec::from_iter(bootstrap.iter().map(|&index| network.get_contact(index)));
    let config = PublisherConfig::new(description, Credentials::Identity(create_channel(0).0));
    network.start_publisher_with(config, Spool::default())
}

/// Starts a publisher that reaches only `relays`, which reach all others.
fn start_standby(network: &mut TestNetwork, relays: &[usize]) -> Client<Streamer> {
    let standby = start_publisher(network, relays);
    let zone = network.create_zone([standby]);
    network.block_path(zone, Zone::MAIN);
    network.create_zone(relays.iter().copied());
    standby
}

fn has_started(network: &TestNetwork, publisher: Client<Streamer>) -> bool {
    (network.get_client(publisher).get_publisher().status().head).is_some()
}

fn measure_start(network: &mut TestNetwork, publisher: Client<Streamer>) -> Duration {
    network.wait_until(Duration::from_secs(30), |network| {
        has_started(network, publisher)
    })
}

/// Makes `relays` state `claim` in place of each head, and announce nothing.
fn falsify_heads(network: &mut TestNetwork, relays: &[usize], claim: Head) {
    for &index in relays {
        let claim = claim.clone();
        network.set_message_filter(index, move |_, message| {
            if let Message::Ingest(IngestMessage::Accepted { head, .. })
            | Message::Live(LiveMessage::Subscribed { head, .. }) = message
            {
                *head = claim.clone();
            }
            message.header().is_none().then_some(Duration::ZERO)
        });
    }
}

#[test]
fn standby_that_reaches_only_late_ranks_waits_for_the_primary_and_then_for_a_quorum() {
    for (seed, ranks) in (0..).zip([5..8, 9..12, 15..18, 24..25, 20..25]) {
        let (mut network, order) = start_network(25, seed);
        let primary = start_publisher(&mut network, &order[..5]);
        network.run_for_seconds(5);
        let standby = start_standby(&mut network, &order[ranks.clone()]);
        network.run_for_seconds(25);
        assert!(!has_started(&network, standby), "ranks {ranks:?}");
        network.kill_process(primary);
        network.run_for_seconds(30);
        assert!(!has_started(&network, standby), "ranks {ranks:?}");
        network.heal_partitions();
        measure_start(&mut network, standby);
    }
}

#[test]
fn standby_on_late_ranks_waits_for_a_primary_that_is_silent_for_seconds() {
    let (mut network, order) = start_network(25, 0);
    let primary = start_publisher(&mut network, &order[..5]);
    network.run_for_seconds(5);
    let standby = start_standby(&mut network, &order[15..18]);
    network.run_for_seconds(10);
    assert!(!has_started(&network, standby));
    network.partition_hosts([primary]);
    network.run_for_seconds(15);
    let [primary_head, standby_start] =
        [(primary, true), (standby, false)].map(|(client, is_last)| {
            let parts = network.get_client(client).list_parts();
            let part = if is_last { parts.last() } else { parts.first() };
            part.map(|part| part.header.position.sequence)
        });
    assert!(
        standby_start.is_none() || standby_start > primary_head,
        "both encoders signed sequence {standby_start:?}"
    );
}

#[test]
fn standby_asks_the_holders_of_an_open_record_that_the_homes_have_not_seen() {
    let (mut network, order) = start_network(15, 0);
    let homes = network.partition_hosts(order[..5].iter().copied());
    let primary = start_publisher(&mut network, &order[10..]);
    measure_start(&mut network, primary);
    network.run_for_seconds(10);
    let standby = start_publisher(&mut network, &order[10..]);
    let zone = network.create_zone([standby]);
    network.unblock_path(zone, homes);
    network.unblock_path(homes, zone);
    network.run_for_seconds(20);
    assert!(!has_started(&network, standby));
}

#[test]
fn one_honest_late_rank_shows_a_primary_that_a_colluding_fifth_denies() {
    for (seed, liar_ranks) in (0..).zip([[0, 1, 2, 15, 16], [0, 1, 15, 16, 17]]) {
        let (mut network, order) = start_network(25, seed);
        start_publisher(&mut network, &order[..5]);
        network.run_for_seconds(5);
        falsify_heads(
            &mut network,
            &liar_ranks.map(|rank| order[rank]),
            Head::NoBroadcast,
        );
        let standby = start_standby(&mut network, &order[15..19]);
        network.run_for_seconds(25);
        assert!(!has_started(&network, standby), "{liar_ranks:?}");
    }
}

#[test]
fn stored_segments_of_an_earlier_show_do_not_hide_a_primary() {
    let (mut network, order) = start_network(20, 0);
    let earlier = start_publisher(&mut network, &order[..5]);
    network.run_for_seconds(5);
    network.wait_until_saved(earlier);
    network.run_for_seconds(30);
    assert!(network.get_relay(order[6]).archive_stats().segment_count > 0);
    start_publisher(&mut network, &order[..5]);
    network.run_for_seconds(2);
    let standby = start_standby(&mut network, &order[5..8]);
    network.run_for_seconds(20);
    assert!(!has_started(&network, standby));
}

#[test]
fn publisher_starts_whichever_homes_are_gone() {
    for (relay_count, gone_count) in [
        (1, 0),
        (2, 1),
        (3, 2),
        (6, 5),
        (25, 0),
        (25, 1),
        (25, 3),
        (25, 5),
        (10, 5),
        (15, 5),
    ] {
        for seed in 0..3 {
            let (mut network, order) = start_network(relay_count, seed);
            order[..gone_count]
                .iter()
                .for_each(|&index| network.cut_power(index));
            let publisher = start_publisher(&mut network, &order[gone_count..]);
            let delay = measure_start(&mut network, publisher);
            println!("{gone_count} of {relay_count} gone: {delay:?}");
            assert!(delay <= Duration::from_secs(if gone_count < 5 { 4 } else { 6 }));
        }
    }
}

#[test]
fn refusals_of_other_substitutes_do_not_delay_a_start_without_homes() {
    let (mut network, order) = start_network(15, 0);
    order[..5]
        .iter()
        .for_each(|&index| network.cut_power(index));
    for &index in &order[5..] {
        network.set_message_filter(index, |_, message| {
            if let Message::Live(LiveMessage::Subscribed { channel, .. }) = *message {
                *message = Message::Live(LiveMessage::Referral {
                    channel,
                    reason: ReferralReason::Full,
                    relays: Vec::new(),
                    retry_after_ms: 0,
                });
            }
            Some(Duration::ZERO)
        });
    }
    let publisher = start_publisher(&mut network, &order[10..]);
    assert!(measure_start(&mut network, publisher) <= Duration::from_secs(6));
}

#[test]
fn homes_that_claim_not_to_know_only_delay_a_start() {
    for (liar_count, max_seconds) in [(2, 3), (4, 10), (5, 14)] {
        let (mut network, order) = start_network(25, 0);
        falsify_heads(&mut network, &order[..liar_count], Head::Unknown);
        let publisher = start_publisher(&mut network, &order[..5]);
        let delay = measure_start(&mut network, publisher);
        println!("{liar_count} homes lie: {delay:?}");
        assert!(delay <= Duration::from_secs(max_seconds));
    }
}

#[test]
fn only_a_relay_with_an_upstream_shows_that_a_channel_was_never_live() {
    for lacks_upstream in [false, true] {
        let (mut network, order) = start_network(40, 0);
        let index = order[39];
        if lacks_upstream {
            network.set_message_filter(index, |_, message| {
                let is_subscription = matches!(message, Message::Live(LiveMessage::Subscribe(_)));
                (!is_subscription).then_some(Duration::ZERO)
            });
        }
        let config = (network.configure_viewer()).with_only_relay(network.get_contact(index));
        let status = network.run_task(query_status(config, create_channel(0).1));
        let reason = match status {
            Ok(status) => panic!("one relay confirmed {status:?}"),
            Err(StatusError::UnconfirmedOffline { status, .. }) => status.reason,
            Err(_) => None,
        };
        assert_eq!(reason, (!lacks_upstream).then_some(StallReason::NotLiveYet));
    }
}
