//! `gust relay`.

use std::net::TcpListener;

use tempfile::TempDir;

use crate::harness::{
    Cluster, Process, Signal, TIMEOUT, assert_failure, assert_success, create_command_in,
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
    assert_failure(run("relay init"), 2, "--public-address");
    // No other test binds this loopback address, so the port stays free until the relay starts.
    let address = TcpListener::bind("127.0.41.1:0")
        .unwrap()
        .local_addr()
        .unwrap();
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
    for play_count in [10, 25] {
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
