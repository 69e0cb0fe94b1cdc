//! `gust relay`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use tempfile::TempDir;

use crate::harness::{
    Cluster, Process, REVOKE, Signal, TIMEOUT, assert_failure, assert_success, create_command_in,
    generate_bytes, send_signal, wait_until,
};

#[test]
fn operator_initializes_checks_runs_and_stops_a_relay() {
    let directory = TempDir::new().unwrap();
    let run = |line: &str| {
        let arguments: Vec<_> = line.split(' ').collect();
        create_command_in(directory.path(), &arguments)
            .output()
            .unwrap()
    };
    assert_failure(
        run("relay init --public-address localhost"),
        2,
        "--public-address",
    );
    let port = crate::network::reserve_port();
    let address = port.local_addr().unwrap();
    let init = format!("relay init --listen {address} --admin-listen 127.0.0.1:0");
    let id = assert_success(run(&init));
    assert_failure(run(&init), 1, "cannot create relay.toml");
    assert_success(run(&format!("network init --bootstrap {address}")));
    assert_failure(run("relay run"), 1, &format!("certify relay {id}"));
    assert_success(run(&format!(
        "network certify {id} --domain d0 --authority authority.key --output certificate.toml"
    )));
    assert!(assert_success(run("relay doctor")).contains("start the relay"));

    let mut relay = Process::spawn(directory.path(), "relay", &["relay", "run"]);
    wait_until("the relay's addresses", TIMEOUT, || {
        relay.read_stdout().ends_with(b"\n")
    });
    let diagnosis = assert_success(run("relay doctor"));
    assert!(diagnosis.contains("reaches this relay") && diagnosis.contains("no other relay"));
    send_signal(relay.child.id(), Signal::TERM);
    assert_eq!(relay.wait_for_exit(), Some(0));
}

#[test]
fn terminating_the_source_twice_leaves_no_gap() {
    let cluster = Cluster::start(8, 4);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    viewer.wait_for_events("state", 1);
    let expected = generate_bytes(1, 2_500_000);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&expected, 250_000);
    for play_count in [20, 50] {
        let source = cluster.find_relay(&viewer.wait_for_events("play", play_count)["relay"]);
        cluster.signal_relay(source, Signal::TERM);
        wait_until("relay exit", TIMEOUT, || {
            cluster.request_admin(source, "/healthz").is_err()
        });
    }
    assert_eq!(
        (publisher.wait_for_exit(), viewer.wait_for_exit()),
        (Some(0), Some(0))
    );
    assert!(viewer.read_events("gap").is_empty());
    assert!(viewer.read_stdout() == expected);
}

const AUTHORITY: [&str; 2] = ["--authority", "cluster-authority.key"];

/// Waits until `/readyz`, the status page, the log and `doctor` all report the problem.
#[track_caller]
pub fn wait_for_problem(cluster: &Cluster, index: usize, label: &str, text: &str, status: &str) {
    wait_until(label, TIMEOUT, || {
        let readiness = cluster.request_admin(index, "/readyz").unwrap_or_default();
        readiness.contains(&format!("\n{label}: ")) && readiness.contains(status)
    });
    let page = cluster.request_admin(index, "/").unwrap();
    assert!(page.contains(text) && !page.contains("<strong>Ready</strong>"));
    assert!(page.contains(env!("CARGO_PKG_VERSION")));
    let metric = format!("gust_problem{{problem=\"{label}\"}} 1");
    assert!(
        cluster
            .request_admin(index, "/metrics")
            .unwrap()
            .contains(&metric)
    );
    wait_for_log(cluster, index, text);
    let output = cluster.run(&["relay", "doctor", "--config", &cluster.relays[index].config]);
    let diagnosis = String::from_utf8_lossy(&output.stdout);
    assert!(
        diagnosis
            .lines()
            .any(|line| line.starts_with("FAILED") && line.contains(text)),
        "{diagnosis}"
    );
    assert_failure(output, 1, "checks failed");
}

#[track_caller]
pub fn wait_for_log(cluster: &Cluster, index: usize, text: &str) {
    let path = cluster.path(&format!("relay-{index}/relay.log"));
    wait_until(text, TIMEOUT, || {
        fs::read_to_string(&path).unwrap().contains(text)
    });
}

#[track_caller]
pub fn wait_until_healthy(cluster: &Cluster, index: usize) {
    wait_until("no problem", TIMEOUT, || {
        let readiness = cluster.request_admin(index, "/readyz").unwrap_or_default();
        readiness.ends_with("\r\nready\n")
    });
}

pub fn reload_config(cluster: &Cluster, index: usize, old_text: &str, new_text: &str) {
    let path = &cluster.relays[index].config;
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old_text));
    fs::write(path, text.replace(old_text, new_text)).unwrap();
    cluster.signal_relay(index, Signal::HUP);
}

#[test]
fn denied_relay_says_so_even_after_losing_its_disk() {
    let mut cluster = Cluster::start(6, 6);
    let id = cluster.relays[0].id.clone();
    let deny = [
        &["network", "deny", &id, "--network", "network.toml"][..],
        &AUTHORITY,
    ]
    .concat();
    assert_success(cluster.run(&deny));
    wait_for_problem(&cluster, 0, "denied", "has denied this relay", " 503 ");

    cluster.kill_relay(0);
    fs::remove_dir_all(&cluster.relays[0].data_directory).unwrap();
    let diagnosis = cluster.run(&["relay", "doctor", "--config", &cluster.relays[0].config]);
    assert_failure(diagnosis, 1, "1 of");
    cluster.restart_relay(0);
    wait_for_problem(&cluster, 0, "denied", "has denied this relay", " 503 ");

    assert_success(cluster.run(&[&deny[..], &["--undo"]].concat()));
    wait_until_healthy(&cluster, 0);
}

#[test]
fn expired_relay_says_so_and_uses_a_renewed_certificate_without_a_restart() {
    let cluster = Cluster::start(3, 3);
    let certify = |lifetime| {
        let id = &cluster.relays[0].id;
        let arguments = [
            "network",
            "certify",
            id,
            "--output",
            "relay-0/certificate.toml",
        ];
        assert_success(
            cluster.run(&[&arguments[..], &AUTHORITY, &["--valid-for", lifetime]].concat()),
        );
    };
    certify("1s");
    wait_for_problem(&cluster, 0, "expired", "certificate has expired", " 503 ");
    certify("100d");
    wait_until_healthy(&cluster, 0);
    // With three domains, nothing is saved unless the others have readmitted the relay.
    let mut publisher = cluster.spawn_publisher("publisher", &["--synthetic", "--duration", "2s"]);
    assert_eq!(publisher.wait_for_exit(), Some(0));
}

#[test]
fn relay_without_any_peer_is_cut_off_until_one_returns() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_relay(1);
    cluster.signal_relay(2, Signal::STOP);
    wait_for_problem(
        &cluster,
        0,
        "cut_off",
        "cut off from every other relay",
        " 503 ",
    );
    cluster.signal_relay(2, Signal::CONT);
    cluster.restart_relay(1);
    wait_until_healthy(&cluster, 0);
}

#[test]
fn full_relay_stays_ready_and_reloads_its_configuration_under_a_viewer() {
    let cluster = Cluster::start(5, 5);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let viewer = cluster.spawn_viewer("viewer", &["--only-relay", &cluster.relays[0].address]);
    viewer.wait_for_events("play", 1);

    reload_config(&cluster, 0, "disk_mb = 100000", "disk_gb = 1");
    wait_for_log(&cluster, 0, "keeping the previous configuration");
    reload_config(&cluster, 0, "disk_gb = 1", "disk_mb = 1\ncores = 1");
    wait_for_log(&cluster, 0, "needs a restart: limits.cores");
    wait_for_problem(&cluster, 0, "storage_full", "storage is full", " 200 ");

    let count_receipts = || {
        let metrics = cluster.request_admin(0, "/metrics").unwrap();
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix("gust_receipts_total "));
        value.unwrap().parse::<u64>().unwrap()
    };
    let receipt_count = count_receipts();
    reload_config(&cluster, 0, "disk_mb = 1\n", "disk_mb = 1000\n");
    wait_until("new receipts", TIMEOUT, || {
        count_receipts() > receipt_count + 4
    });
    viewer.wait_for_state("live", TIMEOUT);
    assert!(viewer.read_events("gap").is_empty());

    reload_config(
        &cluster,
        0,
        "block = []",
        &format!("block = [{:?}]", cluster.channel),
    );
    viewer.wait_for_state("stalled", TIMEOUT);
}

#[test]
fn a_revocation_reaches_relays_that_are_at_their_connection_limit() {
    let mut cluster = Cluster::start(3, 3);
    let mut streams = Vec::new();
    for index in 0..3 {
        let path = cluster.relays[index].config.clone();
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["limits"]["connections"] = 16.into();
        fs::write(path, config.to_string()).unwrap();
        cluster.kill_relay(index);
        cluster.restart_relay(index);
    }
    (0..3).for_each(|index| wait_until_healthy(&cluster, index));
    for relay in &cluster.relays {
        streams.extend((0..16).map(|_| TcpStream::connect(&relay.address).unwrap()));
        let (mut stream, mut status) = (TcpStream::connect(&relay.address).unwrap(), [0; 12]);
        stream.write_all(b"no priority").unwrap();
        stream.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 503");
    }
    assert_success(cluster.run(REVOKE));
    for index in 0..3 {
        let metrics = cluster.request_admin(index, "/metrics").unwrap();
        assert!(
            metrics.contains("refused_connections_total{reason=\"max_connections\"} 1\n"),
            "{metrics}"
        );
    }
}

#[test]
fn a_reload_keeps_the_report_of_a_failed_disk() {
    let cluster = Cluster::start(4, 4);
    let path = cluster.relays[0].data_directory.join("segments");
    fs::remove_dir_all(&path).unwrap();
    fs::write(&path, "").unwrap();
    let publish =
        "publish --identity identity.key --network network.toml --synthetic --duration 2s";
    assert_success(cluster.run(&Vec::from_iter(publish.split(' '))));
    let is_reported = || {
        cluster
            .request_admin(0, "/readyz")
            .unwrap()
            .contains("storage_failed")
    };
    wait_until("storage_failed", TIMEOUT, is_reported);
    // Repair would make another write fail.
    (1..4).for_each(|index| cluster.kill_relay(index));
    cluster.signal_relay(0, Signal::HUP);
    wait_for_log(&cluster, 0, "reloaded the configuration");
    assert!(is_reported());
}

#[test]
fn viewer_waits_among_blocking_relays_until_the_carriers_return() {
    let mut cluster = Cluster::start(9, 9);
    let block = format!("block = [{:?}]", cluster.channel);
    for index in 0..6 {
        reload_config(&cluster, index, "block = []", &block);
    }
    (6..9).for_each(|index| cluster.kill_relay(index));
    let viewer = cluster.spawn_viewer("viewer", &[]);
    wait_until("the warning", TIMEOUT, || {
        viewer.read_stderr().contains("do not admit")
    });
    (6..9).for_each(|index| cluster.restart_relay(index));
    (6..9).for_each(|index| cluster.wait_until_ready(index));
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&[1; 1_000_000], 10_000);
    viewer.wait_for_state("live", TIMEOUT);
}

#[test]
fn status_finds_the_few_relays_that_do_not_block_the_channel() {
    let cluster = Cluster::start(24, 24);
    let block = format!("block = [{:?}]", cluster.channel);
    for index in 0..22 {
        reload_config(&cluster, index, "block = []", &block);
    }
    (0..22).for_each(|index| wait_for_log(&cluster, index, "reloaded the configuration"));
    let arguments = ["status", &cluster.channel, "--network", "network.toml"];
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                assert!(assert_success(cluster.run(&arguments)).contains("state: offline"))
            });
        }
    });
}
