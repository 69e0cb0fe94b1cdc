//! A relay without storage and a relay with a traffic quota, on a running cluster.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::*;
use crate::storage::{fetch_payload, publish_payload, read_metric};

/// Replaces `old` by `new` in the configuration of a relay, which then reloads it.
fn edit_config(cluster: &Cluster, index: usize, old: &str, new: &str) {
    let path = &cluster.relays[index].config;
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(path, text.replace(old, new)).unwrap();
    cluster.signal_relay(index, Signal::HUP);
}

/// Waits until `gust network status` shows this weight and storage for a relay.
fn wait_for_advertisement(cluster: &Cluster, index: usize, weight_mbit: u32, has_storage: bool) {
    wait_until("the advertisement", TIMEOUT, || {
        let output = cluster.run(&["network", "status", "--network", "network.toml", "--json"]);
        let status: Value = serde_json::from_str(&assert_success(output)).unwrap();
        status["relays"].as_array().unwrap().iter().any(|relay| {
            relay["id"] == cluster.relays[index].id
                && relay["weight_mbit"] == weight_mbit
                && relay["has_storage"] == has_storage
        })
    });
}

#[test]
fn quota_outlasts_a_crash_and_a_spent_relay_still_serves_what_it_saved() {
    let mut cluster = Cluster::start(6, 6);
    edit_config(&cluster, 0, "storage = true", "storage = false");
    edit_config(&cluster, 1, "#monthly_traffic_gb", "monthly_traffic_gb");
    wait_for_advertisement(&cluster, 0, 10_000, false);
    wait_for_advertisement(&cluster, 1, 5, true);
    let payload = generate_bytes(1, 300_000);
    let sequences = publish_payload(&cluster, "publisher", &payload);
    let address = cluster.relays[1].address.clone();
    let only_relay = ["--only-relay", &address, "--no-proxy"];
    wait_until("a copy on the relay with a quota", TIMEOUT, || {
        read_metric(&cluster, 1, "stored_bytes") >= Some(payload.len() as u64)
            && run_fetch(&cluster, &cluster.channel, &sequences, &only_relay)
                .status
                .success()
    });
    assert_eq!(read_metric(&cluster, 0, "stored_segments"), Some(0));

    let credit_path = cluster.path("relay-1/relay.key.traffic");
    wait_until("the credit file", TIMEOUT, || credit_path.exists());
    cluster.kill_relay(1);
    let mut credit: toml::Table = fs::read_to_string(&credit_path).unwrap().parse().unwrap();
    // Two days of 2,000 GB a month, less one minute at the full rate.
    assert!(
        (105_000_000_000..110_000_000_000).contains(&credit["byte_count"].as_integer().unwrap()),
        "{credit}"
    );
    credit["byte_count"] = 0.into();
    fs::write(&credit_path, credit.to_string()).unwrap();
    cluster.restart_relay(1);
    cluster.wait_until_ready(1);
    assert!(
        cluster
            .request_admin(1, "/readyz")
            .unwrap()
            .contains("traffic_exhausted")
    );
    wait_for_advertisement(&cluster, 1, 1, false);
    assert!(fetch_payload(&cluster, &cluster.channel, &sequences, &only_relay) == payload);

    edit_config(&cluster, 1, "monthly_traffic_gb", "#monthly_traffic_gb");
    wait_for_advertisement(&cluster, 1, 10_000, true);
}
