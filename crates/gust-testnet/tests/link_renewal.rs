//! A viewer's control links while the honest relays are replaced and the colluders stay.

use std::collections::VecDeque;

use gust_log::LeaseDuration;
use gust_testnet::{Behaviour, Client, Host, NetworkConfig, TestNetwork, create_channel};
use gust_viewer::{Playback, StartAt, Viewer};

const COLLUDER_INDICES: [usize; 5] = [4, 8, 12, 16, 20];
const VIEWER_COUNT: u8 = 20;

/// Returns 25 relays, of which five name only each other, and viewers that have settled.
fn start_audience() -> (TestNetwork, Vec<Client<Viewer>>) {
    let config = NetworkConfig {
        relay_count: 25,
        ..NetworkConfig::default()
    };
    let lease = LeaseDuration::try_from(24).unwrap();
    let mut network =
        TestNetwork::start_with(config, move |settings| settings.network.lease = lease);
    network.start_attack(
        &COLLUDER_INDICES,
        &[Behaviour::Lure, Behaviour::DropControl],
    );
    let viewers = Vec::from_iter((0..VIEWER_COUNT).map(|seed| {
        let mut config = network.configure_viewer();
        config.playback = Playback::Paced;
        let viewer = network.start_client(Viewer::new(config, [seed; 32]));
        network.update_client(viewer, |viewer, now| {
            viewer.watch(now, create_channel(0).1, StartAt::Live)
        });
        viewer
    }));
    network.run_for_seconds(20);
    (network, viewers)
}

fn count_links(network: &TestNetwork, viewer: Client<Viewer>, relays: &VecDeque<usize>) -> usize {
    let connections = network.list_connections(viewer).into_iter();
    let peers = Vec::from_iter(connections.filter_map(|(_, peer)| peer));
    let relays = relays.iter().map(|&index| Host::from(index));
    relays.filter(|relay| peers.contains(relay)).count()
}

#[test]
fn viewers_keep_honest_links_through_three_turnovers() {
    let (mut network, viewers) = start_audience();
    let mut honest = VecDeque::from_iter((0..25).filter(|index| !COLLUDER_INDICES.contains(index)));
    for _ in 0..30 {
        for _ in 0..2 {
            let bootstrap = Vec::from_iter(
                honest
                    .iter()
                    .rev()
                    .take(5)
                    .map(|&index| network.get_contact(index)),
            );
            honest.push_back(
                network.add_relay_with(|host| host.settings.network.bootstrap = bootstrap),
            );
            network.kill_process(honest.pop_front().unwrap());
        }
        network.run_for_seconds(8);
    }
    let counts =
        Vec::from_iter((viewers.iter()).map(|&viewer| count_links(&network, viewer, &honest)));
    assert!(!counts.contains(&0), "{counts:?}");
    assert!(
        counts.iter().sum::<usize>() >= 3 * counts.len(),
        "{counts:?}"
    );
}
