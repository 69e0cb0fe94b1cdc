//! `gust network status` on a running cluster.

use serde_json::Value;

use crate::harness::*;

fn query_status(cluster: &Cluster) -> Value {
    serde_json::from_str(&assert_success(cluster.run(&[
        "network",
        "status",
        "--network",
        "network.toml",
        "--json",
    ])))
    .unwrap()
}

#[test]
fn status_shows_load_and_follows_a_relay_from_up_to_lapsed() {
    let cluster = Cluster::start_with_lease(6, 3, "12s");
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let _viewer = cluster.spawn_viewer("viewer", &[]);
    wait_until("the load of one viewer", TIMEOUT, || {
        let summary = &query_status(&cluster)["summary"];
        summary["states"]["up"] == 6
            && summary["viewer_count"] == 1
            && summary["sent_mbit"].as_f64() > Some(0.1)
            && summary["stored_bytes"].as_u64() > Some(0)
    });
    let summary = &query_status(&cluster)["summary"];
    assert_eq!(summary["versions"][env!("CARGO_PKG_VERSION")], 6);
    assert_eq!(summary["domain_count"], 3);
    assert!(summary["capacity_mbit"].as_f64() > Some(0.0));
    assert_eq!(summary["browser_capacity_mbit"], summary["capacity_mbit"]);
    assert_eq!(summary["websocket_capacity_mbit"], summary["capacity_mbit"]);

    let [killed, denied] = [4, 5].map(|index| cluster.relays[index].id.as_str());
    let get_state = |id: &str| {
        let status = query_status(&cluster);
        let mut relays = status["relays"].as_array().unwrap().iter();
        relays.find(|relay| relay["id"] == id).unwrap()["state"].clone()
    };
    let authority = "cluster-authority.key";
    assert_success(cluster.run(&[
        "network",
        "deny",
        denied,
        "--network",
        "network.toml",
        "--authority",
        authority,
    ]));
    assert_eq!(get_state(denied), "denied");
    cluster.kill_relay(4);
    wait_until("the lapse", TIMEOUT, || {
        let state = get_state(killed);
        assert_ne!(state, "up");
        state == "lapsed"
    });
    let text =
        assert_success(cluster.run(&["network", "status", "--network", "network.toml", "--all"]));
    assert!(
        text.contains("4 up, 0 unreachable, 1 lapsed, 1 denied"),
        "{text}"
    );
    assert!(text.contains(&format!("{killed}  lapsed")), "{text}");
}

#[test]
fn exporter_serves_the_latest_survey_and_no_figure_after_a_failed_one() {
    let cluster = Cluster::start(4, 4);
    cluster.kill_relay(3);
    let line = "network status --network network.toml --listen 127.0.0.1:0 --interval 5s";
    let exporter = Process::spawn(
        &cluster.path("."),
        "exporter",
        &Vec::from_iter(line.split(' ')),
    );
    wait_until("the address", TIMEOUT, || {
        exporter.read_stderr().contains("/metrics")
    });
    let stderr = exporter.read_stderr();
    let address = stderr.split('/').nth(2).unwrap();
    let read_metrics = || request_path(address, "/metrics").unwrap();
    wait_until("the first survey", TIMEOUT, || {
        read_metrics().contains("gust_network_relays{state=\"up\"} 3\n")
    });
    let labels = format!(
        "relay=\"{}\",domain=\"d3\",state=\"unreachable\"",
        cluster.relays[3].id
    );
    assert!(read_metrics().contains(&labels));
    (0..3).for_each(|index| cluster.kill_relay(index));
    wait_until("a failed survey", TIMEOUT, || {
        read_metrics().contains("gust_network_survey_success 0\n")
    });
    assert!(!read_metrics().contains("gust_network_relays"));
}
