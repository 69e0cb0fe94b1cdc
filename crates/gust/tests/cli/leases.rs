//! Relays that become unreachable, move or leave, on real processes.

use std::fs;

use gust_net::files::TomlFile;
use gust_wire::Network;

use crate::harness::{
    Cluster, TIMEOUT, assert_failure, assert_success, generate_bytes, run_fetch, run_verify,
    wait_until,
};
use crate::relay::{wait_for_problem, wait_until_healthy};

#[track_caller]
fn wait_for_ranked_count(cluster: &Cluster, index: usize, count: usize) {
    wait_until("the number of ranked relays", TIMEOUT, || {
        let metrics = cluster.request_admin(index, "/metrics").unwrap_or_default();
        metrics.contains(&format!("\ngust_roster_relays {count}\n"))
    });
}

fn restart_with_config(cluster: &mut Cluster, index: usize, text: &str) {
    cluster.kill_relay(index);
    fs::write(&cluster.relays[index].config, text).unwrap();
    cluster.restart_relay(index);
}

#[test]
fn unreachable_relay_says_so_and_lapses_and_returns_at_the_address_that_it_learns() {
    let mut cluster = Cluster::start_with_lease(5, 5, "12s");
    let (config, address) = (
        cluster.relays[4].config.clone(),
        cluster.relays[4].address.clone(),
    );
    let text = fs::read_to_string(&config).unwrap();
    let wrong_address = format!(
        "public_address = \"{}\"\n[limits]",
        cluster.relays[0].address
    );
    restart_with_config(&mut cluster, 4, &text.replace("[limits]", &wrong_address));
    wait_until("the problem unreachable", TIMEOUT, || {
        let readiness = cluster.request_admin(4, "/readyz").unwrap_or_default();
        readiness.contains(" 503 ") && readiness.contains("\nunreachable: ")
    });
    let doctor = ["relay", "doctor", "--config", &config];
    let diagnosis = String::from_utf8(cluster.run(&doctor).stdout).unwrap();
    assert!(
        diagnosis.contains("other relays cannot dial 127.0.0.1"),
        "{diagnosis}"
    );
    wait_for_ranked_count(&cluster, 0, 4);

    let wildcard = address.replace("127.0.0.1", "0.0.0.0");
    restart_with_config(&mut cluster, 4, &text.replace(&address, &wildcard));
    wait_for_ranked_count(&cluster, 0, 5);
    wait_until_healthy(&cluster, 4);
    let diagnosis = assert_success(cluster.run(&doctor));
    assert!(
        diagnosis.contains(&format!("other relays reached it at {address}")),
        "{diagnosis}"
    );
}

#[test]
fn relays_that_have_lost_most_of_the_network_report_a_minority() {
    let mut cluster = Cluster::start_with_lease(5, 5, "12s");
    (2..5).for_each(|index| cluster.kill_relay(index));
    wait_for_problem(&cluster, 0, "minority", "half or fewer", " 200 ");
    wait_for_ranked_count(&cluster, 0, 5);
    cluster.restart_relay(2);
    wait_until_healthy(&cluster, 0);
}

#[test]
fn relay_that_leaves_hands_its_video_over_and_joins_again_at_its_next_start() {
    let mut cluster = Cluster::start(6, 6);
    let expected = generate_bytes(1, 200_000);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&expected, 100_000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let saved = publisher.read_events("saved");
    let sequences = saved
        .iter()
        .map(|event| event["sequence"].as_u64().unwrap());
    let sequences = sequences.clone().min().unwrap()..=sequences.max().unwrap();
    let holder = cluster.find_relay(&saved[0]["receipts"][0]["relay"]);
    let config = cluster.relays[holder].config.clone();
    let leave = ["relay", "leave", "--config", &config];

    assert_success(cluster.run(&leave));
    for index in (0..6).filter(|&index| index != holder) {
        let metrics = cluster.request_admin(index, "/metrics").unwrap();
        assert!(metrics.contains("\ngust_roster_relays 5\n"));
        assert!(
            metrics.contains(&format!("\ngust_stored_segments {}\n", saved.len())),
            "{metrics}"
        );
    }
    cluster.kill_relay(holder);
    assert_failure(cluster.run(&leave), 1, "it must run");
    assert_success(run_fetch(&cluster, &cluster.channel, &sequences, &[]));
    assert_success(run_verify(&cluster, &cluster.channel, &[]));
    assert!(fs::read(cluster.path("payload")).unwrap() == expected);

    cluster.restart_relay(holder);
    wait_for_ranked_count(&cluster, (holder + 1) % 6, 6);
    cluster.wait_until_ready(holder);
}

#[test]
fn smaller_cluster_confirms_reads_and_keeps_the_saved_video() {
    let mut cluster = Cluster::start(7, 3);
    let expected = generate_bytes(1, 50_000);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&expected, 100_000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    cluster.restart_cluster(3, 3);
    assert_eq!(cluster.relays.len(), 3);
    (0..3).for_each(|index| wait_for_ranked_count(&cluster, index, 3));
    let channel = &cluster.channel;
    let options = ["--network", "network.toml", "--output", "recording"];
    assert_success(cluster.run(&[&["fetch", channel][..], &options].concat()));
    assert_success(run_verify(&cluster, channel, &[]));
    assert!(fs::read(cluster.path("payload")).unwrap() == expected);
}

#[test]
fn relay_leaves_although_no_bootstrap_relay_runs() {
    let cluster = Cluster::start(4, 4);
    let network_path = cluster.path("relay-network.toml");
    let mut network = Network::read_file(&network_path).unwrap();
    network.bootstrap = vec!["127.0.0.1:1".parse().unwrap()];
    network.write_file(&network_path).unwrap();
    assert_success(cluster.run(&["relay", "leave", "--config", &cluster.relays[3].config]));
    wait_for_ranked_count(&cluster, 0, 3);
}
