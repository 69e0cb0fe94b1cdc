//! Clients whose seeds date from long ago, so that most have left and many of the rest collude.

use std::time::Duration;

use gust_net::client::Fetch;
use gust_testnet::{Behaviour, NetworkConfig, TestNetwork, create_channel};
use gust_viewer::fetch::{FetchConfig, FetchItem};

#[test]
fn fetch_finds_the_only_honest_seed_within_four_seconds() {
    let config = NetworkConfig {
        relay_count: 60,
        domain_count: 20,
        bootstrap_count: 16,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let (identity, channel) = create_channel(0);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(8);
    network.wait_until_saved(publisher);
    let sequence = network.get_client(publisher).list_saved_sequences()[1];
    let homes = network.get_storage_order(0, channel)[..5].to_vec();
    let honest_seed = (0..16).find(|index| !homes.contains(index)).unwrap();
    let seeds = Vec::from_iter((0..16).filter(|&index| index != honest_seed));
    let (colluders, departed) = seeds.split_at(12);
    network.start_attack(colluders, &[Behaviour::Lure, Behaviour::AckAndDrop]);
    departed.iter().for_each(|&index| network.cut_power(index));
    for _ in 0..20 {
        let config = FetchConfig::new(&network.configure_viewer(), channel, sequence..=sequence);
        let started_at = network.now().instant;
        let item = network.run_task(async move {
            let mut fetch = Fetch::start(config, Default::default()).unwrap();
            fetch.next_item().await
        });
        let duration = network.now().instant - started_at;
        assert!(matches!(item, Some(FetchItem::Segment(_))), "{item:?}");
        assert!(duration < Duration::from_secs(4), "{duration:?}");
    }
}

#[test]
fn fetch_asks_further_seeds_if_its_first_contacts_have_left_or_collude() {
    let config = NetworkConfig {
        relay_count: 60,
        domain_count: 20,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let (identity, channel) = create_channel(0);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(8);
    network.wait_until_saved(publisher);
    let sequence = network.get_client(publisher).list_saved_sequences()[1];
    let homes = network.get_storage_order(0, channel)[..5].to_vec();
    let seeds = Vec::from_iter((0..60).filter(|index| !homes.contains(index)).take(32));
    let mut viewer = network.configure_viewer();
    viewer.bootstrap.clear();
    viewer.known_peers.seeded =
        vec![(seeds.iter().map(|&index| network.get_contact(index))).collect()];
    // Only the last seed is honest and running, so half of all draws of 16 lack it.
    network.start_attack(&seeds[..12], &[Behaviour::Lure, Behaviour::AckAndDrop]);
    (seeds[12..31].iter()).for_each(|&index| network.cut_power(index));
    for _ in 0..20 {
        let config = FetchConfig::new(&viewer, channel, sequence..=sequence);
        let started_at = network.now().instant;
        let item = network.run_task(async move {
            let mut fetch = Fetch::start(config, Default::default()).unwrap();
            fetch.next_item().await
        });
        let duration = network.now().instant - started_at;
        assert!(matches!(item, Some(FetchItem::Segment(_))), "{item:?}");
        assert!(duration < Duration::from_secs(10), "{duration:?}");
    }
}
