//! Upgrades: from the files of 0.4.0, and of a running network to a later protocol.

mod later_relay;

use std::fs;
use std::path::Path;
use std::process::Command;

use gust_log::{ChannelAttribute, ControlRecord, SessionKey};
use gust_net::DriverOptions;
use gust_net::client::submit_record;
use gust_net::files::TomlFile;
use gust_wire::Network;
use serde_json::Value;
use tempfile::TempDir;

use self::later_relay::{LaterRelay, Note};
use crate::harness::*;

const VIEWER_COUNT: usize = 6;

/// A publisher and viewers that are live.
struct Load {
    publisher: Process,
    viewers: Vec<Process>,
}

impl Load {
    fn start(cluster: &Cluster) -> Self {
        let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
        publisher.wait_for_events("saved", 1);
        let viewers: Vec<_> = (0..VIEWER_COUNT)
            .map(|index| cluster.spawn_viewer(&format!("viewer-{index}"), &[]))
            .collect();
        viewers
            .iter()
            .for_each(|viewer| viewer.wait_for_state("live", TIMEOUT));
        Self { publisher, viewers }
    }

    /// Waits until more is saved and played than now.
    fn wait_for_progress(&self) {
        self.publisher
            .wait_for_events("saved", self.publisher.read_events("saved").len() + 2);
        for viewer in &self.viewers {
            viewer.wait_for_events("play", viewer.read_events("play").len() + 2);
        }
    }

    fn assert_undisturbed(&self) {
        for viewer in &self.viewers {
            let events = viewer.read_events("state");
            let states = events.iter().map(|event| event["state"].as_str().unwrap());
            assert_eq!(
                Vec::from_iter(states.skip_while(|&state| state != "live")),
                ["live"]
            );
            assert_eq!(
                [viewer.read_events("gap"), viewer.read_events("rejected")].concat(),
                [] as [Value; 0]
            );
        }
    }
}

/// Returns the sum of the samples whose name and labels contain all of `patterns`.
fn sum_metric(cluster: &Cluster, index: usize, patterns: &[&str]) -> f64 {
    let response = cluster.request_admin(index, "/metrics").unwrap();
    (response.lines())
        .filter(|line| {
            !line.starts_with('#') && patterns.iter().all(|pattern| line.contains(pattern))
        })
        .map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap())
        .sum()
}

/// Only a bad signature, a malformed frame or the like is a penalty. A late duplicate is not.
fn assert_no_penalty(cluster: &Cluster, index: usize) {
    let [all, replayed] = [&["rejections_total"][..], &["rejections_total", "replayed"]]
        .map(|patterns| sum_metric(cluster, index, patterns));
    assert_eq!(
        all,
        replayed,
        "relay {index}: {}",
        cluster.request_admin(index, "/metrics").unwrap()
    );
}

/// Drains the relay at `index`, and starts the later version in its place.
fn upgrade_relay(cluster: &Cluster, index: usize) -> LaterRelay {
    cluster.signal_relay(index, Signal::TERM);
    cluster.wait_for_relay_exit(index);
    let relay = LaterRelay::spawn(&cluster.relays[index].config);
    cluster.wait_until_ready(index);
    relay
}

#[test]
fn a_later_version_joins_a_loaded_network_and_its_record_crosses_the_older_relays() {
    let cluster = Cluster::start(6, 3);
    let load = Load::start(&cluster);
    let [sender, receiver] = [0, 1].map(|index| upgrade_relay(&cluster, index));
    load.wait_for_progress();
    // The two never run together from here on, so only older relays can carry the record.
    drop(receiver);
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--output",
        "session.key",
    ]));
    let key = SessionKey::read_file(&cluster.path("session.key")).unwrap();
    let attribute = ChannelAttribute::sign(
        &key,
        key.delegation.first_sequence,
        &Note("from a later version".into()),
    );
    let network = Network {
        bootstrap: vec![cluster.relays[0].address.parse().unwrap()],
        ..Network::read_file(&cluster.path("network.toml")).unwrap()
    };
    let submission = submit_record(
        &network,
        ControlRecord::ChannelAttribute(attribute),
        DriverOptions::default(),
        |_| {},
    );
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(submission)
        .unwrap();
    sender.wait_for_note("from a later version");
    load.wait_for_progress();
    assert_no_penalty(&cluster, 0);
    drop(sender);
    let receiver = LaterRelay::spawn(&cluster.relays[1].config);
    receiver.wait_for_note("from a later version");
    load.wait_for_progress();
    load.assert_undisturbed();
    for index in 2..6 {
        assert!(sum_metric(&cluster, index, &["received", "Unknown"]) > 0.0);
        assert_no_penalty(&cluster, index);
    }
}

#[test]
fn no_viewer_leaves_live_while_every_relay_restarts_onto_a_later_version() {
    let cluster = Cluster::start(6, 3);
    let load = Load::start(&cluster);
    let mut relays = Vec::new();
    for index in 0..6 {
        assert_no_penalty(&cluster, index);
        relays.push(upgrade_relay(&cluster, index));
        load.wait_for_progress();
    }
    load.assert_undisturbed();
    (0..6).for_each(|index| assert_no_penalty(&cluster, index));
}

/// Gives each port of the fixture's relays a free one, in every file that names it.
fn replace_ports(directory: &Path) -> Vec<tokio::net::TcpSocket> {
    let configs = [0, 1, 2].map(|index| format!("relay-{index}/relay.toml"));
    let mut replacements = Vec::new();
    let mut reservations = Vec::new();
    for config in &configs {
        let table: toml::Table = fs::read_to_string(directory.join(config))
            .unwrap()
            .parse()
            .unwrap();
        for address in [
            &table["listen"],
            &table["admin_listen"],
            &table["browser"]["listen"],
        ] {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket.set_reuseaddr(true).unwrap();
            // The marker keeps a new port from being taken for an old one.
            let new_address = format!("NEW:{}", socket.local_addr().unwrap().port());
            replacements.push((address.as_str().unwrap().to_owned(), new_address));
            reservations.push(socket);
        }
    }
    for name in
        configs
            .iter()
            .map(String::as_str)
            .chain(["network.toml", "relay-network.toml", "link.txt"])
    {
        let text = fs::read_to_string(directory.join(name)).unwrap();
        let text = replacements
            .iter()
            .fold(text, |text, (old, new)| text.replace(old, new));
        fs::write(directory.join(name), text.replace("NEW:", "127.0.0.1:")).unwrap();
    }
    reservations
}

#[test]
fn the_cluster_keys_recording_and_link_of_0_4_0_still_work() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/upgrade-0.4.0.tar.gz"
    );
    assert_success(
        Command::new("tar")
            .args(["-xzf", archive])
            .current_dir(directory)
            .output()
            .unwrap(),
    );
    let _reservations = replace_ports(directory);
    let read_text = |name| {
        fs::read_to_string(directory.join(name))
            .unwrap()
            .trim()
            .to_owned()
    };
    let split_line = |line: &str| line.split(' ').map(str::to_owned).collect::<Vec<_>>();
    let run_line = |line: &str| {
        create_command_in(directory, &[])
            .args(split_line(line))
            .output()
            .unwrap()
    };
    let spawn_line = |name: &str, line: &str| {
        Process::spawn(directory, name, &line.split(' ').collect::<Vec<_>>())
    };
    let (channel, link) = (read_text("channel.txt"), read_text("link.txt"));
    let old_status: Value = serde_json::from_str(&read_text("status.json")).unwrap();
    let assert_revoked = |target: &str| {
        let status: Value = serde_json::from_str(&assert_success(run_line(&format!(
            "status {target} --json"
        ))))
        .unwrap();
        assert_eq!(status["revocation_floor"], old_status["revocation_floor"]);
    };

    assert_success(run_line(&format!(
        "verify recording --channel {channel} --output extracted.txt"
    )));
    assert_eq!(read_text("extracted.txt"), read_text("payload.txt"));

    let relays = [0, 1, 2].map(|index| {
        spawn_line(
            &format!("run-{index}"),
            &format!("relay run --config relay-{index}/relay.toml"),
        )
    });
    wait_until("the relays answer", TIMEOUT, || {
        run_line(&format!("status {link}")).status.success()
    });
    assert_revoked(&link);
    let publish = "publish --network network.toml --synthetic --duration 1s";
    assert_failure(
        run_line(&format!("{publish} --identity denied.key")),
        1,
        "admit",
    );
    assert_failure(
        run_line(&format!("{publish} --session-key revoked.key")),
        1,
        "session key",
    );

    let viewer = spawn_line(
        "viewer",
        &format!("watch {link} --output - --events viewer.jsonl"),
    );
    let mut publisher = spawn_line(
        "publisher",
        "publish --network network.toml --identity identity.key --synthetic",
    );
    viewer.wait_for_state("live", TIMEOUT);
    // The status of a registered show without a signed end would be unconfirmed.
    send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    drop((viewer, relays));

    fs::remove_file(directory.join("network.toml")).unwrap();
    let mut cluster = spawn_line("cluster", "cluster up --relays 3 --domains 3 --directory .");
    wait_until("cluster.json", TIMEOUT, || {
        directory.join("cluster.json").exists()
    });
    assert_revoked(&format!("{channel} --network network.toml"));
    send_signal(cluster.child.id(), Signal::TERM);
    assert_eq!(cluster.wait_for_exit(), Some(0));
}
