//! Live delivery through real relay processes, with relays killed and paused.

use std::io::{Read, Write};
use std::process::{Command, Stdio};

use crate::harness::*;

/// 2 Mbit/s.
const BYTES_PER_SECOND: usize = 250_000;

/// Starts a viewer and waits until it has found that the channel has not started.
fn spawn_waiting_viewer(cluster: &Cluster) -> Process {
    let viewer = cluster.spawn_viewer("viewer", &[]);
    viewer.wait_for_state("stalled", TIMEOUT);
    viewer
}

fn spawn_input_publisher(cluster: &Cluster, input: &[u8], bytes_per_second: usize) -> Process {
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(input, bytes_per_second);
    publisher
}

#[track_caller]
fn assert_received(viewer: &mut Process, expected: &[u8]) {
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert_eq!(viewer.read_events("gap"), [] as [serde_json::Value; 0]);
    let received = viewer.read_stdout();
    assert!(
        received == expected,
        "received {} bytes, expected {}",
        received.len(),
        expected.len()
    );
}

#[test]
fn a_viewer_pinned_to_any_of_100_relays_receives_the_channel() {
    let cluster = Cluster::start(100, 10);
    let mut viewers: Vec<Process> = (0..100)
        .map(|index| {
            cluster.spawn_viewer(
                &format!("viewer-{index}"),
                &["--only-relay", &cluster.relays[index].address],
            )
        })
        .collect();
    viewers
        .iter()
        .for_each(|viewer| viewer.wait_for_state("stalled", TIMEOUT));
    let input = generate_bytes(1, 200_000);
    let _publisher = spawn_input_publisher(&cluster, &input, 50_000);
    for (index, viewer) in viewers.iter_mut().enumerate() {
        assert_received(viewer, &input);
        assert!(
            viewer
                .read_events("play")
                .iter()
                .all(|play| cluster.find_relay(&play["relay"]) == index)
        );
    }
}

/// Signals the viewer's source, then the publisher's push home, in mid-stream.
fn check_failover(signal: Signal) {
    let cluster = Cluster::start(100, 10);
    let mut viewer = spawn_waiting_viewer(&cluster);
    let input = generate_bytes(2, 12 * BYTES_PER_SECOND);
    let mut publisher = spawn_input_publisher(&cluster, &input, BYTES_PER_SECOND);
    cluster.signal_relay(
        cluster.find_relay(&viewer.wait_for_events("play", 20)["relay"]),
        signal,
    );
    viewer.wait_for_events("play", 60);
    cluster.signal_relay(
        cluster.find_relay(&publisher.wait_for_events("push_home", 1)["relay"]),
        signal,
    );
    assert_received(&mut viewer, &input);
    assert_eq!(publisher.wait_for_exit(), Some(0));
}

#[test]
fn killing_the_source_and_the_push_home_loses_no_byte() {
    check_failover(Signal::KILL);
}

#[test]
fn pausing_the_source_and_the_push_home_loses_no_byte() {
    check_failover(Signal::STOP);
}

#[test]
fn a_30_kbit_stream_arrives_whole() {
    let cluster = Cluster::start(6, 3);
    let mut viewer = spawn_waiting_viewer(&cluster);
    let input = generate_bytes(3, 15_000);
    let _publisher = spawn_input_publisher(&cluster, &input, 3750);
    assert_received(&mut viewer, &input);
}

#[test]
fn a_20_mbit_stream_arrives_whole_beside_viewers_that_stop_reading() {
    let cluster = Cluster::start(3, 3);
    let (relay, bytes_per_second) = (&cluster.relays[0], 10 * BYTES_PER_SECOND);
    let mut viewers: Vec<Process> = (0..9)
        .map(|index| {
            cluster.spawn_viewer(
                &format!("viewer-{index}"),
                &["--only-relay", &relay.address],
            )
        })
        .collect();
    viewers
        .iter()
        .for_each(|viewer| viewer.wait_for_state("stalled", TIMEOUT));
    let input = generate_bytes(4, 12 * bytes_per_second);
    let _publisher = spawn_input_publisher(&cluster, &input, bytes_per_second);
    for viewer in &viewers[1..] {
        viewer.wait_for_events("play", 1);
        send_signal(viewer.child.id(), Signal::STOP);
    }
    assert_received(&mut viewers[0], &input);
    // A copy of the stream for each stopped viewer would take 240 MB.
    let peak_kb = read_memory_kb(relay.pid, "VmHWM");
    assert!(peak_kb < 100_000, "{peak_kb} kB");
}

/// The resident share of the program file is left out: the kernel chooses it, and all relays share it.
#[test]
fn an_idle_relay_uses_under_6_mb_besides_its_program() {
    let cluster = Cluster::start(10, 5);
    for relay in &cluster.relays {
        let resident_kb = read_memory_kb(relay.pid, "RssAnon");
        assert!(resident_kb < 6000, "{resident_kb} kB");
    }
}

#[test]
fn live_mpeg_ts_crosses_a_key_rotation_unchanged_and_decodes() {
    let cluster = Cluster::start(8, 4);
    let mut viewer = spawn_waiting_viewer(&cluster);
    let mut publisher =
        cluster.spawn_publisher("publisher", &["--input", "-", "--key-lifetime", "5s"]);
    let arguments = "-v error -re -f lavfi -i testsrc2=s=320x180:r=30 -t 12 -c:v libx264 -preset ultrafast -g 60 -f mpegts -";
    let mut encoder = Command::new("ffmpeg")
        .args(arguments.split(' '))
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut source, mut sink) = (encoder.stdout.take().unwrap(), publisher.take_stdin());
    let (mut input, mut buffer) = (Vec::new(), [0; 16384]);
    while let length @ 1.. = source.read(&mut buffer).unwrap() {
        sink.write_all(&buffer[..length]).unwrap();
        input.extend_from_slice(&buffer[..length]);
    }
    drop(sink);
    assert!(encoder.wait().unwrap().success());
    assert_received(&mut viewer, &input);
    assert!(publisher.read_events("key").len() >= 2);

    let arguments = "-v error -count_frames -show_entries stream=nb_read_frames -of csv=p=0";
    let probe = Command::new("ffprobe")
        .args(arguments.split(' '))
        .arg(cluster.path("viewer.out"))
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&probe.stderr), "");
    assert_eq!(assert_success(probe).lines().next(), Some("360"));
}

#[test]
fn the_demo_verifies_a_broadcast_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(&["demo", "--duration", "4s"])
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_success(output);
    assert!(
        stderr
            .lines()
            .any(|line| line.starts_with("ended") && line.contains(" 0 gaps")),
        "{stderr}"
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
