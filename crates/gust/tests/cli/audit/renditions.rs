//! Relays that try to keep a viewer at a low quality.

use super::*;
use crate::renditions::start_renditions;

/// Covers the longest interval between two attempts to step up, twice.
const STEP_UP_TIMEOUT: Duration = Duration::from_secs(150);

/// The viewer joins while only the malicious relay runs, so that relay is its source.
fn check_failover(behaviour: &str) {
    let cluster = Cluster::start(3, 3);
    let _malicious = replace_with_malicious_relay(&cluster, 0, behaviour);
    let (publisher, _encoder) = start_renditions(&cluster);
    publisher.wait_for_events("published", 1);
    cluster.wait_until_ready(1);
    cluster.wait_until_ready(2);
    let status = format!("status {} --network network.toml --json", cluster.channel);
    wait_until("the manifest", TIMEOUT, || {
        String::from_utf8_lossy(&cluster.run(&split_arguments(&status)).stdout).contains("\"90p\"")
    });
    let signal_honest_relays =
        |signal| (1..3).for_each(|index| cluster.signal_relay(index, signal));
    signal_honest_relays(Signal::STOP);
    // A viewer chooses automatically unless it writes to a regular file.
    let arguments = ["watch", &cluster.channel, "--output", "/dev/null"];
    let viewer = cluster.spawn_client("viewer", &arguments);
    let first = viewer.wait_for_events("play", 1);
    assert_eq!(cluster.find_relay(&first["relay"]), 0);
    signal_honest_relays(Signal::CONT);

    wait_until("3 s of the highest rendition", STEP_UP_TIMEOUT, || {
        let plays = viewer.read_events("play");
        let is_recovered =
            |play: &&Value| play["rendition"] == "180p" && cluster.find_relay(&play["relay"]) > 0;
        plays.iter().rev().take_while(is_recovered).count() >= 15
    });
}

#[test]
#[ignore = "needs gust-lab"]
fn slow_source_is_replaced_and_the_quality_returns() {
    check_failover("throttle");
}
