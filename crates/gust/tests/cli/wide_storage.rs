//! Saved segments outlive every relay that gave a receipt, on real relay processes.

use std::collections::BTreeSet;
use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use crate::harness::{
    Cluster, Process, REVOKE, Signal, TIMEOUT, assert_duration, assert_failure, assert_success,
    generate_bytes, run_fetch, run_verify, wait_until,
};
use crate::storage::{destroy_relay, read_metric};

const RELAY_COUNT: usize = 30;

fn start_publisher(cluster: &Cluster, payload: &[u8]) -> Process {
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(payload, 500_000);
    publisher
}

fn get_sequences(publisher: &Process) -> RangeInclusive<u64> {
    let events = publisher.read_events("published");
    let get_sequence = |index: usize| events[index]["sequence"].as_u64().unwrap();
    get_sequence(0)..=get_sequence(events.len() - 1)
}

/// Returns the indices of the running relays at which the metric `name` is positive.
fn select_relays(cluster: &Cluster, name: &str) -> BTreeSet<usize> {
    (0..RELAY_COUNT)
        .filter(|&index| read_metric(cluster, index, name) > Some(0))
        .collect()
}

/// Destroys every relay with a plain copy, and `holder_count` of those with only shards.
fn destroy_copies(cluster: &Cluster, holder_count: usize) {
    let homes = select_relays(cluster, "stored_segments");
    let holders = select_relays(cluster, "stored_shards");
    for &index in homes
        .iter()
        .chain(holders.difference(&homes).take(holder_count))
    {
        destroy_relay(cluster, index);
    }
}

/// Returns the rewinding viewer once it has written `expected`.
#[track_caller]
fn assert_history(cluster: &Cluster, sequences: &RangeInclusive<u64>, expected: &[u8]) -> Process {
    assert_history_with_quorum(cluster, sequences, expected, true)
}

/// Unless a read quorum runs, `gust verify` must accept the recording and leave its keys unconfirmed.
#[track_caller]
fn assert_history_with_quorum(
    cluster: &Cluster,
    sequences: &RangeInclusive<u64>,
    expected: &[u8],
    has_quorum: bool,
) -> Process {
    let started_at = Instant::now();
    assert_success(run_fetch(cluster, &cluster.channel, sequences, &[]));
    let fetch_duration = started_at.elapsed();
    let verify = run_verify(cluster, &cluster.channel, &["--network", "network.toml"]);
    if has_quorum {
        assert_success(verify);
    } else {
        assert_failure(verify, 4, "unconfirmed: its keys may be revoked");
    }
    assert!(
        fs::read(cluster.path("payload")).unwrap() == expected,
        "the fetch differs"
    );

    // An earlier viewer may still be running.
    let mut names = (0..).map(|index| format!("rewind-{index}"));
    let name = names.find(|name| !cluster.path(&format!("{name}.jsonl")).exists());
    let started_at = Instant::now();
    let viewer = cluster.spawn_viewer(&name.unwrap(), &["--from", &sequences.start().to_string()]);
    viewer.wait_for_events("play", 1);
    let rewind_delay = started_at.elapsed();
    wait_until("the end of the rewind", TIMEOUT, || {
        let is_over = |event: &serde_json::Value| {
            event["state"] == "ended" || event["reason"] == "holders_unreachable"
        };
        let events = viewer.read_all_events();
        (events
            .iter()
            .rev()
            .take_while(|event| event["event"] != "play"))
        .any(is_over)
            && viewer.read_stdout().len() >= expected.len()
    });
    assert!(viewer.read_stdout() == expected, "the rewind differs");
    assert_duration("a fetch", fetch_duration, Duration::from_secs(10));
    assert_duration("a rewind's start", rewind_delay, Duration::from_secs(2));
    viewer
}

/// The rewind exits 0 if a read quorum of the registrars is left, and otherwise 4.
#[track_caller]
fn assert_end(mut viewer: Process, exit_code: i32, expected: &[u8]) {
    assert_eq!(viewer.wait_for_exit(), Some(exit_code));
    assert!(viewer.read_stdout() == expected, "the rewind differs");
}

/// Returns the disk space that the segment stores of all relays take.
fn measure_disk_usage(cluster: &Cluster) -> u64 {
    let directories = cluster
        .relays
        .iter()
        .map(|relay| relay.data_directory.join("segments"));
    let files = directories.flat_map(|directory| fs::read_dir(directory).unwrap());
    files
        .map(|file| file.unwrap().metadata().unwrap())
        .map(|metadata| metadata.len().min(metadata.blocks() * 512))
        .sum()
}

#[test]
fn segments_take_eight_times_their_size_and_outlive_all_homes_and_a_revocation() {
    let (mut cluster, payload) = (Cluster::start(RELAY_COUNT, 6), generate_bytes(1, 8_000_000));
    let mut publisher = start_publisher(&cluster, &payload);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let ratio = measure_disk_usage(&cluster) as f64 / payload.len() as f64;
    assert!((7.5..10.0).contains(&ratio), "{ratio:.2} times the stream");
    let homes = select_relays(&cluster, "stored_segments");
    let mut viewer = assert_history(&cluster, &get_sequences(&publisher), &payload);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    for &index in &homes {
        cluster.kill_relay(index);
        cluster.restart_relay(index);
        cluster.wait_until_ready(index);
    }
    let mut viewer = assert_history(&cluster, &get_sequences(&publisher), &payload);
    assert_eq!(viewer.wait_for_exit(), Some(0));

    destroy_copies(&cluster, 3);
    let earlier_viewer = assert_history(&cluster, &get_sequences(&publisher), &payload);
    assert_success(cluster.run(REVOKE));
    let viewer = assert_history(&cluster, &get_sequences(&publisher), &payload);
    assert_end(earlier_viewer, 0, &payload);
    assert_end(viewer, 0, &payload);
}

#[test]
fn publisher_replaces_a_dead_holder() {
    let (cluster, payload) = (
        Cluster::start(RELAY_COUNT, 6),
        generate_bytes(4, 30_000_000),
    );
    let publisher = start_publisher(&cluster, &payload);
    publisher.wait_for_events("spread", 1);
    let homes = select_relays(&cluster, "stored_segments");
    let holders = select_relays(&cluster, "stored_shards");
    destroy_relay(&cluster, *holders.difference(&homes).next().unwrap());
    wait_until("24 receipts after fewer", 2 * TIMEOUT, || {
        let events = publisher.read_events("spread");
        let is_complete = events.iter().map(|event| event["receipt_count"] == 24);
        is_complete
            .skip_while(|&is_complete| is_complete)
            .any(|is_complete| is_complete)
    });
}

#[test]
fn eight_shards_suffice_after_every_holder_crashed() {
    let (mut cluster, payload) = (Cluster::start(RELAY_COUNT, 6), generate_bytes(2, 2_000_000));
    let mut publisher = start_publisher(&cluster, &payload);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let holder_count = select_relays(&cluster, "stored_shards").len();
    destroy_copies(&cluster, holder_count - 8);
    let survivors = select_relays(&cluster, "stored_shards");
    survivors
        .iter()
        .for_each(|&index| cluster.kill_relay(index));
    survivors
        .iter()
        .for_each(|&index| cluster.restart_relay(index));
    survivors
        .iter()
        .for_each(|&index| cluster.wait_until_ready(index));
    let viewer = assert_history_with_quorum(&cluster, &get_sequences(&publisher), &payload, false);
    assert_end(viewer, 4, &payload);
}

#[test]
fn publisher_uploads_the_shards_itself_when_every_copy_is_lost_first() {
    let (cluster, payload) = (Cluster::start(RELAY_COUNT, 6), generate_bytes(3, 1_000_000));
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    let mut stdin = publisher.take_stdin();
    std::io::Write::write_all(&mut stdin, &payload).unwrap();
    publisher.wait_for_events("saved", 3);
    assert!(publisher.read_events("spread").is_empty());
    let homes = select_relays(&cluster, "stored_segments");
    homes
        .iter()
        .for_each(|&index| cluster.signal_relay(index, Signal::STOP));
    homes
        .iter()
        .for_each(|&index| destroy_relay(&cluster, index));

    let first_sequence = *get_sequences(&publisher).start();
    wait_until("the first block's receipts", 2 * TIMEOUT, || {
        publisher
            .read_events("spread")
            .iter()
            .any(|event| event["sequences"][0] == first_sequence)
    });
    drop(stdin);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let viewer = assert_history(&cluster, &get_sequences(&publisher), &payload);
    assert_end(viewer, 0, &payload);
}
