//! What a status query answers after most relays are lost.

use gust_net::client::{StatusError, query_status, query_status_once};
use gust_testnet::{NetworkConfig, TestNetwork, create_channel};
use gust_viewer::StallReason;

#[test]
fn records_are_answered_by_eight_restarted_relays_of_thirty() {
    for seed in 0..10 {
        let config = NetworkConfig {
            seed,
            relay_count: 30,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let (identity, channel) = create_channel(seed);
        let publisher = network.start_publisher(&identity);
        network.run_for_seconds(4);
        network.wait_until_saved(publisher);
        let order = network.get_storage_order(0, channel);
        let survivors = &order[22..];
        (0..30).for_each(|index| network.kill_process(index));
        survivors
            .iter()
            .for_each(|&index| network.start_relay(index));
        network.run_for_seconds(3);
        let mut config = network.configure_viewer();
        config.bootstrap.push(network.get_contact(survivors[0]));
        let query = query_status_once(config.clone(), channel, Default::default());
        let status = network.run_task(query).unwrap();
        assert_ne!(status.reason, Some(StallReason::NotLiveYet), "seed {seed}");
        // So few relays cannot confirm that the channel is offline.
        let result = network.run_task(query_status(config, channel));
        assert!(
            matches!(result, Err(StatusError::SilentRelays(_))),
            "seed {seed}: {result:?}"
        );
    }
}
