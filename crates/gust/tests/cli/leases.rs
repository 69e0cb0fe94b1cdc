//! Relays that become unreachable, move or leave, on real processes.

use std::fs;

use crate::harness::{Cluster, TIMEOUT, assert_success, wait_until};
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
