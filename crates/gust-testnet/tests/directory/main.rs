//! Listed channels and audiences, from the publisher through the relays to a directory.

mod audience;
mod listing;

use std::time::Duration;

use gust_log::{ChannelProfile, DirectoryListing};
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{Client, NetworkConfig, Spool, Streamer, TestNetwork, create_channel};
use gust_wire::{DirectoryMessage, Message};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a network whose relays have all caught up on broadcast records.
fn start_network(relay_count: usize, seed: u64) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count,
        domain_count: relay_count,
        bootstrap_count: 10,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    network.wait_until(60 * SECOND, |network| {
        (0..relay_count).all(|index| network.get_relay(index).stats().has_all_broadcast_records)
    });
    network
}

fn configure_listed(network: &TestNetwork, credentials: Credentials) -> PublisherConfig {
    PublisherConfig {
        profile: ChannelProfile::new("Gunnvor", "Speedrun").unwrap(),
        listing: Some(DirectoryListing::new("Games", "nb-NO").unwrap()),
        ..PublisherConfig::new(network.get_network().clone(), credentials)
    }
}

/// Starts `gust publish --listed` for the test channel with `index`.
fn start_listed(network: &mut TestNetwork, index: u64) -> Client<Streamer> {
    let config = configure_listed(network, Credentials::Identity(create_channel(index).0));
    network.start_publisher_with(config, Spool::default())
}

/// Returns the answers of the relays at `indices` to `request`.
fn send_requests(
    network: &mut TestNetwork,
    indices: &[usize],
    request: &DirectoryMessage,
) -> Vec<DirectoryMessage> {
    let probes = Vec::from_iter(indices.iter().map(|&index| network.connect_probe(index)));
    for &probe in &probes {
        network.send_message(probe, request.clone());
    }
    network.run_for(SECOND / 2);
    let take_answer = |probe| {
        network.kill_process(probe);
        let mut messages = network
            .get_client::<gust_testnet::Probe>(probe)
            .messages
            .iter();
        let answer = messages.find_map(|message| match message {
            Message::Directory(answer) => Some(answer.clone()),
            _ => None,
        });
        answer.expect("the relay answers")
    };
    probes.into_iter().map(take_answer).collect()
}
