//! The file of `gust publish --record` survives a kill, a revocation and `gust key vouch`.

use std::fs;
use std::io::Write;
use std::process::Output;

use gust_log::Part;
use gust_log::fixtures::{create_session_key, create_stream};
use gust_viewer::fetch::{RecordingReader, RecordingWriter};

use crate::harness::*;

const RECORD: &[&str] = &["--input", "-", "--record", "recording"];
const VOUCH: &[&str] = &["key", "vouch", "--recording", "recording"];

/// Returns each part of the recording, with the offset of its end.
pub fn read_parts(cluster: &Cluster) -> Vec<(Part, usize)> {
    let mut file = &fs::File::open(cluster.path("recording")).unwrap();
    let mut reader = RecordingReader::new(file, cluster.channel.parse().unwrap()).unwrap();
    let read_part = || {
        Some((
            reader.read_part().unwrap()?.to_part(),
            std::io::Seek::stream_position(&mut file).unwrap() as usize,
        ))
    };
    std::iter::from_fn(read_part).collect()
}

fn run_vouch(cluster: &Cluster, key_arguments: &[&str]) -> Output {
    cluster.run(&[VOUCH, key_arguments].concat())
}

#[test]
fn a_recording_is_complete_only_if_the_publisher_closed_its_show() {
    let cluster = Cluster::start(3, 3);
    for (signal, is_complete) in [(Signal::TERM, true), (Signal::KILL, false)] {
        let mut publisher = cluster.spawn_publisher(
            &format!("publisher-{is_complete}"),
            &["--synthetic", "--record", "recording"],
        );
        publisher.wait_for_events("saved", 2);
        send_signal(publisher.child.id(), signal);
        publisher.wait_for_exit();
        assert_success(run_verify(&cluster, &cluster.channel, &[]));
        let output = run_verify(&cluster, &cluster.channel, &["--complete"]);
        assert_eq!(output.status.success(), is_complete, "{output:?}");
        fs::remove_file(cluster.path("recording")).unwrap();
    }
}

#[test]
fn a_recording_that_ends_inside_a_write_verifies_before_and_after_a_revocation() {
    let cluster = Cluster::start(3, 3);
    let mut publisher =
        cluster.spawn_publisher("publisher", &["--synthetic", "--record", "recording"]);
    wait_until("five seconds of recording", TIMEOUT, || {
        fs::metadata(cluster.path("recording")).is_ok_and(|metadata| metadata.len() > 1_250_000)
    });
    publisher.wait_for_events("saved", 3);
    publisher.child.kill().unwrap();
    publisher.wait_for_exit();
    let (mut parts, mut bytes) = (
        read_parts(&cluster),
        fs::read(cluster.path("recording")).unwrap(),
    );
    parts.pop();
    while parts
        .pop_if(|(part, _)| part.header.flags.is_last)
        .is_some()
    {}
    let (last, length) = parts.last().unwrap();
    let assert_payload = |arguments: &[&str], last_sequence: u64| {
        assert_success(run_verify(&cluster, &cluster.channel, arguments));
        let parts = parts
            .iter()
            .filter(|(part, _)| part.header.position.sequence <= last_sequence);
        let expected: Vec<u8> = parts.flat_map(|(part, _)| part.payload.to_vec()).collect();
        assert!(fs::read(cluster.path("payload")).unwrap() == expected);
    };
    let sequence = last.header.position.sequence;
    bytes.truncate(length + 50);
    for zero_count in [0, 200_000] {
        fs::write(
            cluster.path("recording"),
            [&bytes[..], &vec![0; zero_count]].concat(),
        )
        .unwrap();
        assert_payload(&[], sequence);
    }
    assert_success(cluster.run(REVOKE));
    assert_payload(&["--network", "network.toml"], sequence - 1);
    assert_success(run_vouch(&cluster, &["--identity", "identity.key"]));
    assert_payload(&["--network", "network.toml"], sequence);

    bytes[parts[1].1 - 100] ^= 1;
    fs::write(cluster.path("recording"), bytes).unwrap();
    assert_failure(run_verify(&cluster, &cluster.channel, &[]), 3, "is invalid");
}

#[test]
fn a_vouch_waits_for_a_running_recording_which_then_cannot_be_truncated_unnoticed() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", RECORD);
    publisher.wait_for_events("saved", 2);
    let mut vouch = Process::spawn(
        &cluster.path(""),
        "vouch",
        &[VOUCH, &["--identity", "identity.key"]].concat(),
    );
    wait_until("a message of gust key vouch", TIMEOUT, || {
        !vouch.read_stderr().is_empty()
    });
    publisher.take_stdin().write_all(b"the end").unwrap();
    assert_eq!(
        [publisher.wait_for_exit(), vouch.wait_for_exit()],
        [Some(0); 2]
    );
    assert_success(run_verify(&cluster, &cluster.channel, &[]));
    assert_eq!(fs::read(cluster.path("payload")).unwrap(), b"the end");
    let bytes = fs::read(cluster.path("recording")).unwrap();
    fs::write(cluster.path("recording"), &bytes[..bytes.len() - 1]).unwrap();
    assert_failure(run_verify(&cluster, &cluster.channel, &[]), 3, "truncated");
}

#[test]
fn a_vouch_by_a_key_that_expired_during_the_recording_leaves_it_valid() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", RECORD);
    publisher.wait_for_events("saved", 1);
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--valid-for",
        "1s",
        "--output",
        "short.key",
    ]));
    let expiry = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    wait_until("a segment after the expiry", TIMEOUT, || {
        publisher.read_events("published").last().unwrap()["sequence"].as_u64() > Some(expiry)
    });
    drop(publisher.take_stdin());
    assert_eq!(publisher.wait_for_exit(), Some(0));
    assert_success(run_vouch(&cluster, &["--session-key", "short.key"]));
    assert_success(run_verify(&cluster, &cluster.channel, &[]));
}

#[test]
fn a_vouch_reaches_the_relays_however_old_the_local_clock_makes_its_segments() {
    let cluster = Cluster::start(3, 3);
    let text = fs::read_to_string(cluster.path("identity.key")).unwrap();
    let file: toml::Table = toml::from_str(&text).unwrap();
    let identity = file["secret_key"].clone().try_into().unwrap();
    let sequence = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 30 * 86_400;
    let key = create_session_key(&identity, 1, sequence..=sequence);
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    for part in create_stream(&key, sequence..=sequence, 0) {
        writer.write_part(&part).unwrap();
    }
    fs::write(
        cluster.path("recording"),
        writer.finish(Vec::new()).unwrap(),
    )
    .unwrap();
    let output = run_vouch(
        &cluster,
        &["--identity", "identity.key", "--network", "network.toml"],
    );
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("Relays hold the vouches"), "{stderr}");
}
