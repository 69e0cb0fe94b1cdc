//! Clients whose seeds date from long ago, so that most have left and many of the rest collude.

use std::time::Duration;

use gust_net::client::{Fetch, query_shows, query_status};
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{Behaviour, NetworkConfig, Spool, TestNetwork, create_channel, run_fetch};
use gust_viewer::ChannelState;
use gust_viewer::fetch::{Bound, FetchConfig, FetchItem};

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

#[test]
fn publisher_and_quorum_reads_ask_further_seeds_if_their_first_contacts_have_left_or_collude() {
    for colluder_count in [0, 3] {
        let config = NetworkConfig {
            relay_count: 60,
            domain_count: 20,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let (identity, channel) = create_channel(0);
        let order = network.get_storage_order(0, channel);
        let (first, further) = (&order[44..], &order[20..44]);
        network.start_attack(
            &first[..colluder_count],
            &[Behaviour::Lure, Behaviour::AckAndDrop],
        );
        (first[colluder_count..].iter()).for_each(|&index| network.cut_power(index));
        let list_contacts = |indices: &[usize]| {
            Vec::from_iter(indices.iter().map(|&index| network.get_contact(index)))
        };
        let (first, further) = (list_contacts(first), list_contacts(further));

        let mut config = PublisherConfig::new(
            network.get_network().clone(),
            Credentials::Identity(identity),
        );
        (config.network.bootstrap, config.further_seeds) = (first.clone(), further.clone());
        config.connect_timeout = Some(Duration::from_secs(10));
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(20);

        // A list that states no ranks supplies a random 16, so the cache supplies most of the first contacts.
        let mut viewer = network.configure_viewer();
        viewer.bootstrap = first[..8].to_vec();
        viewer.known_peers.cached = first[8..].to_vec();
        let absent = (0..40).map(|index| format!("absent-{index}.test:1").parse().unwrap());
        viewer.known_peers.seeded = vec![absent.chain(further[..8].iter().cloned()).collect()];
        for _ in 0..10 {
            let status = network.run_task(query_status(viewer.clone(), channel));
            assert_eq!(status.unwrap().state, ChannelState::Live);
        }
        assert_eq!(network.wait_until_stopped(publisher), Ok(()));
        for _ in 0..10 {
            let config = viewer.clone();
            let listing = network.run_task(async move { query_shows(&config, channel).await });
            let listing = listing.unwrap();
            assert_eq!((listing.shows.len(), listing.confirmation), (1, Ok(())));
            let fetched = network.run_task(run_fetch(
                viewer.clone(),
                channel,
                Bound::LastBroadcast,
                None,
            ));
            assert_eq!(fetched.exit_code, 0);
        }
    }
}
