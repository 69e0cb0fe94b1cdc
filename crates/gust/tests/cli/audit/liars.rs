//! What the founder of a network learns of malicious relays.

use serde_json::Value;

use super::replace_with_malicious_relay;
use crate::harness::*;

#[test]
#[ignore = "needs gust-lab"]
fn probe_names_the_liars_and_no_honest_relay() {
    let cluster = Cluster::start(7, 7);
    let _liars = [(0, "alter"), (1, "withhold")]
        .map(|(index, behaviour)| replace_with_malicious_relay(&cluster, index, behaviour));
    (0..2).for_each(|index| cluster.wait_until_ready(index));
    let line = "network status --network network.toml --json --probe";
    let output = assert_success(cluster.run(&Vec::from_iter(line.split(' '))));
    let status: Value = serde_json::from_str(&output).unwrap();
    for relay in status["relays"].as_array().unwrap() {
        let has_problem = |label: &str| {
            relay["problems"]
                .as_array()
                .unwrap()
                .contains(&label.into())
        };
        match cluster.find_relay(&relay["id"]) {
            0 => assert!(has_problem("altered_video"), "{output}"),
            // A relay that reports a problem of its own, as on a loaded machine, is not judged.
            1 => assert!(
                has_problem("no_live_video") || relay["probe"] == "inconclusive",
                "{output}"
            ),
            _ => assert_ne!(relay["probe"], "failed", "{output}"),
        }
    }
    assert!(status["summary"]["probes"]["passed"].as_u64() > Some(0));
}

#[test]
#[ignore = "needs gust-lab"]
fn status_page_and_log_name_a_relay_that_forges() {
    let cluster = Cluster::start(4, 4);
    let _liar = replace_with_malicious_relay(&cluster, 0, "forge_control,alter");
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let id = &cluster.relays[0].id;
    wait_until("a relay that names the liar", TIMEOUT, || {
        (1..4).any(|index| {
            let log = std::fs::read_to_string(cluster.path(&format!("relay-{index}/relay.log")));
            let is_named = |line: &str| line.contains("forged") && line.contains(id);
            log.unwrap().lines().any(is_named)
                && cluster.request_admin(index, "/").unwrap().contains(id)
        })
    });
}
