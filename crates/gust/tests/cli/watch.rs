//! `gust watch` and `gust status`.

use std::io::{Read, Write};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{
    Cluster, Process, REVOKE, Signal, TIMEOUT, assert_failure, assert_success, create_command_in,
    generate_bytes, send_signal, wait_until,
};

fn query_status(cluster: &Cluster) -> Value {
    query_status_with_exit_code(cluster, 0)
}

fn query_status_with_exit_code(cluster: &Cluster, exit_code: i32) -> Value {
    let output = cluster.run(&[
        "status",
        &cluster.channel,
        "--network",
        "network.toml",
        "--json",
    ]);
    assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn paused_viewer_process_fills_the_hole_from_the_archive() {
    let cluster = Cluster::start(6, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let expected = generate_bytes(1, 25_000_000);
    publisher.feed_stdin(&expected, 1_000_000);
    viewer.wait_for_events("play", 5);
    send_signal(viewer.child.id(), Signal::STOP);
    publisher.wait_for_events("saved", 20);
    send_signal(viewer.child.id(), Signal::CONT);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert_eq!(viewer.read_events("gap"), [] as [Value; 0]);
    assert!(viewer.read_stdout() == expected);
}

#[test]
fn reader_that_stops_until_the_end_gets_every_byte() {
    let cluster = Cluster::start(6, 3);
    let mut viewer = create_command_in(
        &cluster.path(""),
        &["watch", &cluster.channel, "--network", "network.toml"],
    )
    .stdout(Stdio::piped())
    .stderr(Stdio::null())
    .spawn()
    .unwrap();
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let expected = generate_bytes(2, 20_000_000);
    publisher.feed_stdin(&expected, 1_000_000);
    let exit_code = publisher.wait_for_exit();
    let (mut stdout, (sender, receiver)) =
        (viewer.stdout.take().unwrap(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        let mut output = Vec::new();
        sender.send(stdout.read_to_end(&mut output).map(|_| output))
    });
    let output = receiver.recv_timeout(TIMEOUT);
    viewer.kill().unwrap();
    viewer.wait().unwrap();
    assert_eq!(exit_code, Some(0));
    assert!(output.unwrap().unwrap() == expected);
}

#[test]
fn rewind_plays_from_the_start_and_catches_up() {
    let cluster = Cluster::start(6, 3);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let expected = generate_bytes(3, 2_200_000);
    publisher.feed_stdin(&expected, 100_000);
    publisher.wait_for_events("saved", 14);
    let first_sequence = publisher.read_events("published")[0]["sequence"].to_string();
    let pinned = [
        "--from",
        &first_sequence,
        "--only-relay",
        &cluster.relays[0].address,
    ];
    for mut viewer in [
        cluster.spawn_viewer("absolute", &pinned[..2]),
        cluster.spawn_viewer("relative", &["--from", "-10m"]),
        cluster.spawn_viewer("pinned", &pinned),
    ] {
        assert_eq!(viewer.wait_for_exit(), Some(0));
        assert!(viewer.read_stdout() == expected);
        let states = viewer.read_events("state");
        let states: Vec<_> = states.iter().map(|event| &event["state"]).collect();
        assert_eq!(states, ["starting", "rewind", "live", "ended"]);
    }
    let mut viewer = cluster.spawn_viewer("offline", &["--from", "-10m"]);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert!(viewer.read_stdout() == expected);
}

#[test]
fn status_follows_the_channel() {
    let cluster = Cluster::start(6, 3);
    let status = query_status(&cluster);
    assert_eq!(
        (&status["state"], &status["revocation_floor"]),
        (&"offline".into(), &0.into())
    );
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let saved = publisher.wait_for_events("saved", 1);
    let status = query_status(&cluster);
    assert_eq!(status["state"], "live");
    assert!(status["head_sequence"].as_u64() >= saved["sequence"].as_u64());
    drop(publisher);
    // The killed publisher has signed no end.
    let status = query_status_with_exit_code(&cluster, 4);
    assert_eq!(
        (&status["state"], &status["confirmed"]),
        (&"offline".into(), &false.into())
    );
    assert_success(cluster.run(REVOKE));
    assert!(query_status_with_exit_code(&cluster, 4)["revocation_floor"].as_u64() > Some(0));
}

#[test]
fn name_and_title_reach_viewers_as_text_and_the_next_run_replaces_them() {
    let cluster = Cluster::start(8, 4);
    let viewer = cluster.spawn_viewer("viewer", &[]);
    for (index, title) in ["<b>Speedrun</b> \"any%\"", "Zweiter Anlauf ü"]
        .into_iter()
        .enumerate()
    {
        let publisher = cluster.spawn_publisher(
            &format!("publisher-{index}"),
            &["--synthetic", "--name", "Ada", "--title", title],
        );
        // The first save may be of a segment that the killed run left.
        let first_sequence = publisher.wait_for_events("published", 1)["sequence"].as_u64();
        wait_until("a save of this run", TIMEOUT, || {
            (publisher.read_events("saved").iter())
                .any(|event| event["sequence"].as_u64() >= first_sequence)
        });
        let status = query_status(&cluster);
        assert_eq!([&status["name"], &status["title"]], ["Ada", title]);
        let event = viewer.wait_for_events("profile", index + 1);
        assert_eq!([&event["name"], &event["title"]], ["Ada", title]);
    }
    let mut publisher = cluster.spawn_publisher("escape", &["--synthetic", "--title", "\u{1b}[2J"]);
    assert_eq!(publisher.wait_for_exit(), Some(2));
}

#[test]
fn change_of_name_keeps_the_title_of_a_show_with_an_older_key() {
    let cluster = Cluster::start(3, 3);
    let identity = ["--identity", "identity.key"];
    assert_success(
        cluster.run(
            &[
                &["key", "delegate", "--output", "session.key"],
                &identity[..],
            ]
            .concat(),
        ),
    );
    let delegated_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    wait_until("a later serial", TIMEOUT, || {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() > delegated_seconds
    });
    let mut rehearsal =
        cluster.spawn_publisher("rehearsal", &["--synthetic", "--title", "Private"]);
    rehearsal.wait_for_events("saved", 2);
    send_signal(rehearsal.child.id(), Signal::TERM);
    assert_eq!(rehearsal.wait_for_exit(), Some(0));
    let arguments = [
        "publish",
        "--session-key",
        "session.key",
        "--synthetic",
        "--title",
        "Public",
    ];
    let show = cluster.spawn_client("show", &arguments);
    show.wait_for_events("saved", 2);
    wait_until("the show's title", TIMEOUT, || {
        query_status(&cluster)["title"] == "Public"
    });
    let arguments = ["profile", "--network", "network.toml", "--name", "Ada"];
    assert_success(cluster.run(&[&arguments[..], &identity].concat()));
    let status = query_status(&cluster);
    assert_eq!([&status["name"], &status["title"]], ["Ada", "Public"]);
}

#[test]
fn unreachable_relay_is_one_clear_error() {
    let cluster = Cluster::start(3, 3);
    cluster.kill_relay(0);
    let address = &cluster.relays[0].address;
    for command in ["watch", "status"] {
        let output = cluster.run(&[
            command,
            &cluster.channel,
            "--network",
            "network.toml",
            "--only-relay",
            address,
        ]);
        assert_failure(
            output,
            1,
            &format!("no relay of the network is reachable; the last failure was {address}"),
        );
    }
}

#[test]
fn status_is_offline_while_the_publisher_has_no_input() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let mut stdin = publisher.take_stdin();
    stdin.write_all(b"the only input").unwrap();
    publisher.wait_for_events("saved", 7);
    let status = query_status(&cluster);
    assert_eq!(status["state"], "offline");
    assert_eq!(status["reason"], "encoder_stopped");
}

#[test]
fn watch_outlasts_relays_that_do_not_answer_at_its_start() {
    let cluster = Cluster::start(3, 3);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    let viewer = cluster.spawn_viewer("viewer", &[]);
    assert_eq!(viewer.wait_for_events("stall", 1)["reason"], "unreachable");
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::CONT));
    viewer.wait_for_events("play", 1);
}

#[test]
fn watch_outlasts_relays_that_are_down_at_its_start() {
    let mut cluster = Cluster::start(3, 3);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    (0..3).for_each(|index| cluster.kill_relay(index));
    let viewer = cluster.spawn_viewer("viewer", &[]);
    assert_eq!(viewer.wait_for_events("stall", 1)["reason"], "unreachable");
    (0..3).for_each(|index| cluster.restart_relay(index));
    viewer.wait_for_events("play", 1);
}

#[test]
fn signal_ends_a_viewer_whose_named_pipe_has_no_reader() {
    let cluster = Cluster::start(3, 3);
    let status = Command::new("mkfifo").arg(cluster.path("pipe")).status();
    assert!(status.unwrap().success());
    let options = ["--output", "pipe", "--events", "viewer.jsonl"];
    let arguments = ["watch", &cluster.channel, "--network", "network.toml"];
    let arguments = [&arguments[..], &options].concat();
    let mut viewer = Process::spawn(&cluster.path(""), "viewer", &arguments);
    // The events file is created after the signal handlers.
    wait_until("the events file", TIMEOUT, || {
        cluster.path("viewer.jsonl").exists()
    });
    send_signal(viewer.child.id(), Signal::TERM);
    assert_eq!(viewer.wait_for_exit(), Some(0));
}

#[test]
fn events_pipe_without_a_reader_blocks_neither_playback_nor_shutdown() {
    let cluster = Cluster::start(3, 3);
    let _publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let status = Command::new("mkfifo").arg(cluster.path("pipe")).status();
    assert!(status.unwrap().success());
    let arguments = [
        "watch",
        &cluster.channel,
        "--network",
        "network.toml",
        "--events",
        "pipe",
    ];
    let mut viewer = Process::spawn(&cluster.path(""), "viewer", &arguments);
    wait_until("output", TIMEOUT, || !viewer.read_stdout().is_empty());
    send_signal(viewer.child.id(), Signal::TERM);
    assert_eq!(viewer.wait_for_exit(), Some(0));
}

#[test]
fn revocation_is_kept_for_a_later_run_that_no_relay_tells() {
    let cluster = Cluster::start(3, 3);
    assert_success(cluster.run(REVOKE));
    let mut viewer = cluster.spawn_viewer("first", &[]);
    let expected = viewer.wait_for_events("revocation", 1);
    send_signal(viewer.child.id(), Signal::TERM);
    assert_eq!(viewer.wait_for_exit(), Some(0));

    (0..3).for_each(|index| cluster.kill_relay(index));
    let viewer = cluster.spawn_viewer("second", &[]);
    let floor = viewer.wait_for_events("revocation", 1)["floor"].as_u64();
    assert_eq!(floor.unwrap(), expected["floor"]);
}
