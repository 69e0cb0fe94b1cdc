//! Saved segments on real relay processes: losses, repair, full and corrupt disks, and the
//! `fetch` and `verify` commands.

use std::fs;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{
    Cluster, Process, REVOKE, Signal, TIMEOUT, assert_duration, assert_failure, assert_success,
    generate_bytes, run_fetch, run_verify, wait_until,
};

fn get_sequence(event: &Value) -> u64 {
    event["sequence"].as_u64().unwrap()
}

/// Fetches `sequences` with a cold client within the promised 10 s, and returns their payload.
#[track_caller]
pub fn fetch_payload(
    cluster: &Cluster,
    channel: &str,
    sequences: &RangeInclusive<u64>,
    arguments: &[&str],
) -> Vec<u8> {
    let start = Instant::now();
    assert_success(run_fetch(cluster, channel, sequences, arguments));
    assert_duration("a fetch", start.elapsed(), Duration::from_secs(10));
    assert_success(run_verify(cluster, channel, &[]));
    fs::read(cluster.path("payload")).unwrap()
}

/// Publishes `payload` over about three seconds until it is saved, and returns its sequences.
pub fn publish_payload(cluster: &Cluster, name: &str, payload: &[u8]) -> RangeInclusive<u64> {
    let mut publisher = cluster.spawn_publisher(name, &["--input", "-"]);
    publisher.feed_stdin(payload, payload.len() / 3);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let events = publisher.read_events("published");
    get_sequence(&events[0])..=get_sequence(events.last().unwrap())
}

pub fn read_metric(cluster: &Cluster, index: usize, name: &str) -> Option<u64> {
    let text = cluster.request_admin(index, "/metrics").ok()?;
    text.lines()
        .find_map(|line| line.strip_prefix(&format!("gust_{name} "))?.parse().ok())
}

pub fn destroy_relay(cluster: &Cluster, index: usize) {
    cluster.kill_relay(index);
    fs::remove_dir_all(&cluster.relays[index].data_directory).unwrap();
}

/// A channel that is publishing known bytes.
struct Stream {
    channel: String,
    publisher: Process,
    input: Vec<u8>,
}

impl Stream {
    fn start(cluster: &Cluster, index: u64) -> Self {
        let name = format!("stream-{index}");
        let identity = format!("{name}.key");
        let channel = assert_success(cluster.run(&["key", "generate", "--output", &identity]));
        let mut publisher =
            cluster.spawn_client(&name, &["publish", "--identity", &identity, "--input", "-"]);
        let input = generate_bytes(index, 15_000_000);
        publisher.feed_stdin(&input, 250_000);
        Self {
            channel,
            publisher,
            input,
        }
    }

    /// Returns each saved sequence with the input bytes that went into it.
    fn list_saved_segments(&self) -> Vec<(u64, &[u8])> {
        let parts = self.publisher.read_events("published");
        let find_offset = |sequence: u64| {
            parts
                .iter()
                .filter(|part| get_sequence(part) < sequence)
                .map(|part| part["length"].as_u64().unwrap() as usize)
                .sum::<usize>()
        };
        let saved = self.publisher.read_events("saved");
        saved
            .iter()
            .map(get_sequence)
            .map(|sequence| {
                (
                    sequence,
                    &self.input[find_offset(sequence)..find_offset(sequence + 1)],
                )
            })
            .collect()
    }

    #[track_caller]
    fn assert_fetchable(&self, cluster: &Cluster) {
        for (sequence, expected) in self.list_saved_segments() {
            assert!(
                fetch_payload(cluster, &self.channel, &(sequence..=sequence), &[]) == expected,
                "sequence {sequence}"
            );
        }
    }
}

#[test]
fn saved_segments_survive_two_lost_ackers_and_two_more_holders_30_seconds_later() {
    let cluster = Cluster::start(10, 5);
    let mut streams: Vec<_> = (0..4).map(|index| Stream::start(&cluster, index)).collect();
    let _viewers: Vec<_> = (0..8)
        .map(|index| {
            cluster.spawn_client(
                &format!("viewer-{index}"),
                &["watch", &streams[index % 4].channel, "--output", "-"],
            )
        })
        .collect();
    for stream in &streams {
        stream.publisher.wait_for_events("saved", 3);
    }
    let saved_count = streams[0].publisher.read_events("saved").len();
    let saved = streams[0]
        .publisher
        .wait_for_events("saved", saved_count + 1);
    let ackers = [0, 1].map(|index| cluster.find_relay(&saved["receipts"][index]["relay"]));
    ackers
        .iter()
        .for_each(|&index| cluster.signal_relay(index, Signal::KILL));
    streams
        .iter_mut()
        .for_each(|stream| stream.publisher.child.kill().unwrap());
    let lost_at = Instant::now();
    ackers
        .iter()
        .for_each(|&index| destroy_relay(&cluster, index));
    streams
        .iter()
        .for_each(|stream| stream.assert_fetchable(&cluster));

    std::thread::sleep(Duration::from_secs(30).saturating_sub(lost_at.elapsed()));
    let sequences = get_sequence(&saved)..=get_sequence(&saved);
    let is_holder = |&index: &usize| {
        run_fetch(
            &cluster,
            &streams[0].channel,
            &sequences,
            &["--only-relay", &cluster.relays[index].address, "--no-proxy"],
        )
        .status
        .success()
    };
    let mut holders: Vec<_> = (0..10).filter(is_holder).collect();
    assert!(holders.len() >= 5, "{holders:?}");
    holders.sort_by_key(|&index| saved["receipts"][2]["relay"] != cluster.relays[index].id);
    holders[..2]
        .iter()
        .for_each(|&index| destroy_relay(&cluster, index));
    streams
        .iter()
        .for_each(|stream| stream.assert_fetchable(&cluster));
}

#[test]
fn saved_segments_survive_a_kill_of_every_relay_and_then_two_pauses() {
    let mut cluster = Cluster::start(5, 5);
    let mut stream = Stream::start(&cluster, 0);
    stream.publisher.wait_for_events("saved", 3);
    (0..5).for_each(|index| cluster.signal_relay(index, Signal::KILL));
    stream.publisher.child.kill().unwrap();
    for index in 0..5 {
        cluster.kill_relay(index);
        cluster.restart_relay(index);
    }
    wait_until("ready relays", TIMEOUT, || {
        (0..5).all(|index| read_metric(&cluster, index, "ready") == Some(1))
    });
    (0..2).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    stream.assert_fetchable(&cluster);
}

#[test]
fn corrupt_record_is_not_served_and_is_repaired() {
    let cluster = Cluster::start(3, 3);
    let payload = generate_bytes(1, 600_000);
    let sequences = publish_payload(&cluster, "publisher", &payload);
    let path = cluster.relays[0]
        .data_directory
        .join("segments/0000000000.segments");
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"corruption", 300).unwrap();

    let only_relay = ["--only-relay", &cluster.relays[0].address, "--no-proxy"];
    // This succeeds only if an audit has already found the record, and repair has replaced it.
    run_fetch(&cluster, &cluster.channel, &sequences, &only_relay);
    assert_eq!(read_metric(&cluster, 0, "corrupt_segments_total"), Some(1));
    assert!(fetch_payload(&cluster, &cluster.channel, &sequences, &[]) == payload);
    wait_until("repair", Duration::from_secs(30), || {
        read_metric(&cluster, 0, "repaired_segments_total") >= Some(1)
    });
    assert!(fetch_payload(&cluster, &cluster.channel, &sequences, &only_relay) == payload);
}

#[test]
fn full_relay_issues_no_receipt_evicts_nothing_and_keeps_relaying() {
    let mut cluster = Cluster::start(4, 4);
    let (old_payload, new_payload) = (generate_bytes(1, 1_100_000), generate_bytes(2, 600_000));
    let old_sequences = publish_payload(&cluster, "first", &old_payload);
    wait_until("a full copy", TIMEOUT, || {
        read_metric(&cluster, 0, "stored_segments") >= Some(old_sequences.clone().count() as u64)
    });
    cluster.kill_relay(0);
    let mut config: toml::Table = fs::read_to_string(&cluster.relays[0].config)
        .unwrap()
        .parse()
        .unwrap();
    config["limits"]
        .as_table_mut()
        .unwrap()
        .insert("disk_mb".into(), 1.into());
    fs::write(&cluster.relays[0].config, config.to_string()).unwrap();
    cluster.restart_relay(0);
    wait_until("a ready relay", TIMEOUT, || {
        read_metric(&cluster, 0, "ready") == Some(1)
    });

    let only_relay = ["--only-relay", &cluster.relays[0].address];
    let mut publisher = cluster.spawn_publisher("second", &["--input", "-"]);
    let mut stdin = publisher.take_stdin();
    std::io::Write::write_all(&mut stdin, &new_payload[..1]).unwrap();
    publisher.wait_for_events("saved", 1);
    let mut viewer = cluster.spawn_viewer("viewer", &only_relay);
    viewer.wait_for_state("live", TIMEOUT);
    std::io::Write::write_all(&mut stdin, &new_payload[1..]).unwrap();
    drop(stdin);
    assert_eq!(
        (publisher.wait_for_exit(), viewer.wait_for_exit()),
        (Some(0), Some(0))
    );
    assert!(viewer.read_stdout().ends_with(&new_payload[1..]));
    assert_eq!(read_metric(&cluster, 0, "receipts_total"), Some(0));
    assert!(
        fetch_payload(
            &cluster,
            &cluster.channel,
            &old_sequences,
            &[&only_relay[..], &["--no-proxy"]].concat()
        ) == old_payload
    );
    let both_broadcasts = *old_sequences.start()..=u64::MAX;
    assert!(
        fetch_payload(&cluster, &cluster.channel, &both_broadcasts, &[])
            == [old_payload, new_payload].concat()
    );
}

#[test]
fn any_single_relay_supplies_a_fetch_and_a_rewind() {
    let cluster = Cluster::start(9, 3);
    let payload = generate_bytes(1, 600_000);
    let sequences = publish_payload(&cluster, "publisher", &payload);
    for (index, relay) in cluster.relays.iter().enumerate() {
        let arguments = [
            "--only-relay",
            &relay.address,
            "--from",
            &sequences.start().to_string(),
        ];
        assert!(fetch_payload(&cluster, &cluster.channel, &sequences, &arguments[..2]) == payload);
        let mut viewer = cluster.spawn_viewer(&format!("viewer-{index}"), &arguments);
        // One relay cannot rule out a later show.
        assert_eq!(viewer.wait_for_exit(), Some(4));
        assert!(viewer.read_stdout() == payload);
    }
}

#[test]
fn each_failed_fetch_names_its_cause_and_leaves_the_output_unchanged() {
    let cluster = Cluster::start(3, 3);
    let sequences = publish_payload(&cluster, "publisher", &generate_bytes(1, 90_000));
    let (first, last) = (*sequences.start(), *sequences.end());
    fs::write(cluster.path("recording"), "earlier content").unwrap();
    let fetch_range = |sequences| run_fetch(&cluster, &cluster.channel, &sequences, &[]);
    assert_failure(fetch_range(first - 9000..=first - 8000), 1, "expired");
    assert_failure(
        fetch_range(first - 100..=first - 1),
        1,
        "no registered show",
    );
    assert_failure(fetch_range(last + 1..=last + 100), 1, "not found");
    assert_failure(fetch_range(last + 1..=first), 2, "greater than --to");
    (0..3).for_each(|index| cluster.kill_relay(index));
    assert_failure(fetch_range(sequences), 1, "unreachable");
    assert_eq!(
        fs::read(cluster.path("recording")).unwrap(),
        b"earlier content"
    );
}

#[test]
fn altered_and_revoked_recordings_yield_no_payload() {
    let cluster = Cluster::start(3, 3);
    let channel = &cluster.channel;
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--output",
        "session.key",
    ]));
    let arguments = [
        "publish",
        "--session-key",
        "session.key",
        "--synthetic",
        "--duration",
        "3s",
    ];
    let mut publisher = cluster.spawn_client("publisher", &arguments);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let events = publisher.read_events("published");
    let sequences = get_sequence(&events[0])..=get_sequence(events.last().unwrap());
    assert_success(run_fetch(&cluster, channel, &sequences, &[]));
    let recording = fs::read(cluster.path("recording")).unwrap();
    let other_channel = assert_success(cluster.run(&["key", "generate", "--output", "other.key"]));
    assert_failure(
        run_verify(&cluster, &other_channel, &[]),
        3,
        "another channel",
    );

    assert_success(cluster.run(REVOKE));
    assert_failure(
        run_verify(&cluster, channel, &["--network", "network.toml"]),
        3,
        "is revoked",
    );
    assert_failure(
        run_fetch(&cluster, channel, &sequences, &[]),
        3,
        "revoked key",
    );
    fs::remove_file(cluster.path("recording")).unwrap();
    assert_success(run_fetch(
        &cluster,
        channel,
        &sequences,
        &["--all-branches"],
    ));
    fs::rename(cluster.path("recording"), cluster.path("evidence")).unwrap();
    let entry = fs::read_dir(cluster.path("evidence"))
        .unwrap()
        .next()
        .unwrap();
    fs::rename(entry.unwrap().path(), cluster.path("recording")).unwrap();
    assert_failure(run_verify(&cluster, channel, &[]), 3, "is revoked");

    let mut altered = recording.clone();
    altered[100] ^= 1;
    for (bytes, expected) in [
        (&altered[..], "is invalid"),
        (&recording[..50_000], "truncated"),
        (b"text", "not a Gust recording"),
    ] {
        fs::write(cluster.path("recording"), bytes).unwrap();
        assert_failure(run_verify(&cluster, channel, &[]), 3, expected);
    }
    assert!(!cluster.path("payload").exists());
}

#[test]
fn conflict_proof_verifies_offline() {
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};

    let key = create_session_key(&derive_key("channel", 0), 1, 1..=1);
    let [parts, rival] = [0, 1].map(|variant| create_stream(&key, 1..=1, variant));
    let directory = tempfile::tempdir().unwrap();
    let verify_proof = |second: &gust_log::Part| {
        let proof = gust_log::ConflictProof {
            first: parts[0].header.clone(),
            second: second.header.clone(),
        };
        fs::write(directory.path().join("proof"), proof.to_file_bytes()).unwrap();
        crate::harness::create_command_in(
            directory.path(),
            &[
                "verify",
                "proof",
                "--channel",
                &key.delegation.channel.to_string(),
            ],
        )
        .output()
        .unwrap()
    };
    assert_success(verify_proof(&rival[0]));
    assert_failure(verify_proof(&parts[1]), 3, "do not conflict");
}
