//! Ordinary use on an honest cluster.

use std::fs::{self, File};
use std::io::{Read, Write};

use super::record::*;
use super::*;

#[test]
fn input_written_at_once_reaches_a_viewer_started_with_the_publisher() {
    for length in [0, 1, 20_000_000] {
        let cluster = Cluster::start(6, 3);
        let mut viewer = start_viewer(&cluster, "viewer", "");
        let input = generate_bytes(1, length);
        let mut broadcast = Broadcast::start_unfed(&cluster, "publisher", IDENTITY, input);
        broadcast
            .process
            .take_stdin()
            .write_all(&broadcast.input)
            .unwrap();
        broadcast.check_saved(&cluster, &cluster.channel);
        assert_eq!(viewer.wait_for_exit(), Some(0));
        ViewerRecord::read(&cluster, "viewer")
            .check_safety(&[&broadcast])
            .check_output(&broadcast.input)
            .check_no_rejection();
    }
}

#[test]
fn a_single_relay_delivers_but_does_not_save() {
    let cluster = Cluster::start(1, 1);
    let mut viewer = start_viewer(&cluster, "viewer", "");
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 3);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert_eq!(broadcast.process.wait_for_exit(), Some(1));
    assert!(broadcast.read_sequences("saved").is_empty());
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&broadcast])
        .check_output(&broadcast.input);
}

#[test]
fn a_viewer_started_after_an_end_plays_only_the_next_broadcast() {
    let cluster = Cluster::start(6, 3);
    for name in ["first", "second", "third"] {
        let viewer_name = format!("viewer-{name}");
        let mut viewer = start_viewer(&cluster, &viewer_name, "");
        let mut broadcast = Broadcast::start(&cluster, name, IDENTITY, 2);
        assert_eq!(broadcast.process.wait_for_exit(), Some(0));
        assert_eq!(viewer.wait_for_exit(), Some(0));
        ViewerRecord::read(&cluster, &viewer_name)
            .check_output(&broadcast.input)
            .check_safety(&[&broadcast]);
    }
}

#[test]
fn a_rewind_of_two_ended_broadcasts_exits_after_every_relay_restarted() {
    let mut cluster = Cluster::start(6, 3);
    let [first, second] = ["first", "second"].map(|name| {
        let mut broadcast = Broadcast::start(&cluster, name, IDENTITY, 2);
        broadcast.check_saved(&cluster, &cluster.channel);
        broadcast
    });
    (0..6).for_each(|index| cluster.kill_relay(index));
    sleep_seconds(10);
    (0..6).for_each(|index| cluster.restart_relay(index));
    (0..6).for_each(|index| cluster.wait_until_ready(index));
    assert_eq!(
        start_viewer(&cluster, "viewer", "--from -10m").wait_for_exit(),
        Some(0)
    );
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&first, &second])
        .check_output(&[&first.input[..], &second.input].concat());
}

#[test]
fn a_viewer_that_joins_while_the_input_is_idle_gets_no_stale_bytes() {
    let cluster = Cluster::start(6, 3);
    let mut broadcast =
        Broadcast::start_unfed(&cluster, "publisher", IDENTITY, generate_bytes(2, 200_000));
    let mut stdin = broadcast.process.take_stdin();
    let (before_pause, after_pause) = broadcast.input.split_at(100_000);
    stdin.write_all(before_pause).unwrap();
    broadcast.process.wait_for_events("saved", 10);
    let mut viewer = start_viewer(&cluster, "viewer", "");
    viewer.wait_for_state("stalled", TIMEOUT);
    assert_eq!(
        viewer.wait_for_events("stall", 1)["reason"],
        "encoder_stopped"
    );
    stdin.write_all(after_pause).unwrap();
    drop(stdin);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert_eq!(broadcast.process.wait_for_exit(), Some(0));
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&broadcast])
        .check_output(after_pause);
}

#[test]
fn a_slow_consumer_gets_every_byte_and_is_not_reported_live() {
    let cluster = Cluster::start(6, 3);
    assert_success(
        Command::new("mkfifo")
            .arg(cluster.path("pipe"))
            .output()
            .unwrap(),
    );
    let mut viewer =
        cluster.spawn_client("viewer", &["watch", &cluster.channel, "--output", "pipe"]);
    let mut pipe = File::open(cluster.path("pipe")).unwrap();
    let broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 8);
    let (mut output, mut buffer) = (Vec::new(), [0; BYTES_PER_SECOND / 25]);
    while let length @ 1.. = pipe.read(&mut buffer).unwrap() {
        output.extend_from_slice(&buffer[..length]);
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(viewer.wait_for_exit(), Some(0));
    fs::write(cluster.path("viewer.out"), output).unwrap();
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&broadcast])
        .check_output(&broadcast.input);
}
