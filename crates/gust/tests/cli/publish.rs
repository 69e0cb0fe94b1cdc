//! `gust publish` through restarts, outages and revocations.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use gust_log::{RankKey, RelayCertificate, SEARCHED_RANK_COUNT, Signed, compute_storage_order};
use gust_net::client::Publication;
use gust_net::files::TomlFile;
use gust_net::{Clock, DriverOptions, SystemClock};
use gust_publisher::{Credentials, PublisherConfig, PublisherEvent};
use gust_wire::{Network, Now};
use serde_json::Value;

use crate::harness::*;

const SYNTHETIC: &[&str] = &["--synthetic", "--bitrate", "200k"];

pub fn list_sequences(process: &Process, event_name: &str) -> BTreeSet<u64> {
    let events = process.read_events(event_name);
    events
        .iter()
        .map(|event| event["sequence"].as_u64().unwrap())
        .collect()
}

/// Waits until `viewer` is live beyond everything that `publisher` has signed so far.
#[track_caller]
fn wait_until_following(viewer: &Process, publisher: &Process) {
    let sequence = publisher.wait_for_events("published", 1)["sequence"].as_u64();
    wait_until("the viewer plays a new segment", TIMEOUT, || {
        list_sequences(viewer, "play").pop_last() > sequence
    });
    viewer.wait_for_state("live", TIMEOUT);
}

#[track_caller]
fn wait_for_message(process: &Process, expected: &str) {
    wait_until(expected, TIMEOUT, || {
        process.read_stderr().contains(expected)
    });
}

#[track_caller]
fn end_broadcast(publisher: &mut Process, viewer: &mut Process) {
    end_broadcast_with(publisher, viewer, 0);
}

/// A viewer exits 4 after a broadcast that nobody has closed, since its state directory is not used again.
fn end_broadcast_with(publisher: &mut Process, viewer: &mut Process, viewer_exit_code: i32) {
    send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(
        (publisher.wait_for_exit(), viewer.wait_for_exit()),
        (Some(0), Some(viewer_exit_code))
    );
}

fn spawn_delegated_publisher(cluster: &Cluster, name: &str) -> Process {
    let path = format!("{name}.key");
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--output",
        &path,
    ]));
    cluster.spawn_client(
        name,
        &[&["publish", "--session-key", &path], SYNTHETIC].concat(),
    )
}

fn list_spool_files(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let list_paths = |directory| {
        fs::read_dir(directory)
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path())
    };
    list_paths(cluster.path("state/gust"))
        .flat_map(list_paths)
        .filter(|directory| !directory.to_string_lossy().contains("/journal-"))
        .filter(|directory| !directory.to_string_lossy().contains("/spread-"))
        .flat_map(list_paths)
        .collect()
}

#[test]
fn rotation_kills_lost_state_and_a_pause_never_mark_the_channel() {
    let cluster = Cluster::start(7, 3);
    let arguments = [SYNTHETIC, &["--key-lifetime", "2s"]].concat();
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("first", &arguments);
    wait_until_following(&viewer, &publisher);
    for name in ["kept-state", "lost-state"] {
        publisher.child.kill().unwrap();
        publisher.wait_for_exit();
        let last_sequence = list_sequences(&publisher, "published").pop_last();
        if name == "lost-state" {
            fs::remove_dir_all(cluster.path("state")).unwrap();
        }
        publisher = cluster.spawn_publisher(name, &arguments);
        wait_until_following(&viewer, &publisher);
        assert!(list_sequences(&publisher, "published").pop_first() > last_sequence);
    }
    send_signal(publisher.child.id(), Signal::STOP);
    viewer.wait_for_state("stalled", TIMEOUT);
    send_signal(publisher.child.id(), Signal::CONT);
    wait_until_following(&viewer, &publisher);
    end_broadcast_with(&mut publisher, &mut viewer, 4);
    assert_eq!(viewer.read_events("conflict"), Vec::<Value>::new());
}

#[derive(Default)]
struct SteppedClock(AtomicI64);

impl Clock for SteppedClock {
    fn now(&self) -> Now {
        let now = SystemClock.now();
        Now {
            unix_ms: now
                .unix_ms
                .saturating_add_signed(self.0.load(Ordering::Relaxed)),
            ..now
        }
    }
}

#[tokio::test]
async fn clock_steps_in_either_direction_neither_mark_nor_lock_the_channel() {
    let cluster = Cluster::start(7, 3);
    let credentials = Credentials::Identity(gust_log::SecretKey::from_seed([1; 32]));
    let viewer = cluster.spawn_client(
        "viewer",
        &["watch", &credentials.channel().to_string(), "--output", "-"],
    );
    let config = PublisherConfig::new(
        Network::read_file(&cluster.path("network.toml")).unwrap(),
        credentials,
    );
    let clock = Arc::new(SteppedClock::default());
    for offsets_ms in [[3_600_000, -3_600_000], [-7_200_000, 30_000]] {
        clock.0.store(offsets_ms[0], Ordering::Relaxed);
        let options = DriverOptions {
            clock: clock.clone(),
            ..DriverOptions::default()
        };
        let mut publication =
            Publication::open(config.clone(), Some(&cluster.path("state")), options).unwrap();
        for offset_ms in offsets_ms {
            clock.0.store(offset_ms, Ordering::Relaxed);
            let expected_sequence = SystemClock.now().unix_ms / 1000 + 2;
            let publish_until_played = async {
                while list_sequences(&viewer, "play").pop_last() < Some(expected_sequence) {
                    if let PublisherEvent::Published(part) = publication.next_event().await {
                        assert!(
                            part.header.position.sequence * 1000 <= SystemClock.now().unix_ms + 500
                        );
                    }
                }
            };
            tokio::time::timeout(TIMEOUT, publish_until_played)
                .await
                .unwrap();
        }
        publication.close().await;
    }
    assert_eq!(viewer.read_events("conflict"), Vec::<Value>::new());
}

#[test]
fn a_second_encoder_waits_and_then_takes_over() {
    let cluster = Cluster::start(7, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("first", SYNTHETIC);
    // The second encoder has its own state directory, and the third shares the second's.
    for name in ["second", "third"] {
        wait_until_following(&viewer, &publisher);
        let next =
            cluster.spawn_publisher(name, &[SYNTHETIC, &["--state-directory", "other"]].concat());
        wait_for_message(&next, "waiting until it stops");
        wait_until_following(&viewer, &publisher);
        assert!(next.read_events("published").is_empty());
        publisher = next;
    }
    wait_until_following(&viewer, &publisher);
    end_broadcast_with(&mut publisher, &mut viewer, 4);
    assert_eq!(viewer.read_events("conflict"), Vec::<Value>::new());
}

#[test]
fn a_publisher_with_the_identity_key_continues_after_each_revocation() {
    let cluster = Cluster::start(7, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", SYNTHETIC);
    wait_until_following(&viewer, &publisher);
    for count in 1..=2 {
        assert_success(cluster.run(REVOKE));
        let floor = viewer.wait_for_events("revocation", count)["floor"].as_u64();
        assert!(publisher.wait_for_events("key", count + 1)["serial"].as_u64() >= floor);
        wait_until_following(&viewer, &publisher);
    }
    end_broadcast(&mut publisher, &mut viewer);
    assert_eq!(publisher.read_events("revocation").len(), 2);
}

#[test]
fn a_revoked_session_key_stops_with_instructions_and_a_new_one_resumes() {
    let cluster = Cluster::start(7, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = spawn_delegated_publisher(&cluster, "old");
    wait_until_following(&viewer, &publisher);
    assert_success(cluster.run(&[REVOKE, &["--session-key", "old.key"]].concat()));
    assert_eq!(publisher.wait_for_exit(), Some(1));
    wait_for_message(&publisher, "gust key delegate");
    viewer.wait_for_state("revoked", TIMEOUT);
    assert_failure(
        cluster.run(&[
            "publish",
            "--synthetic",
            "--session-key",
            "old.key",
            "--network",
            "network.toml",
        ]),
        1,
        "the session key is revoked",
    );
    let mut publisher = spawn_delegated_publisher(&cluster, "new");
    wait_until_following(&viewer, &publisher);
    end_broadcast(&mut publisher, &mut viewer);
}

#[test]
fn a_revocation_covers_a_live_key_that_is_newer_than_the_revokers_clock() {
    let cluster = Cluster::start(7, 3);
    let directory = gust_net::client::get_channel_directory(
        &cluster.path("state/gust"),
        cluster.channel.parse().unwrap(),
    );
    fs::create_dir_all(&directory).unwrap();
    let paths = ["serial.toml", "confirmed-floor.toml"].map(|name| directory.join(name));
    let text = format!("highest_serial = {}", SystemClock.now().unix_ms + 3_600_000);
    for path in &paths {
        fs::write(path, &text).unwrap();
    }
    let mut publisher = spawn_delegated_publisher(&cluster, "publisher");
    for path in paths {
        fs::remove_file(path).unwrap();
    }
    publisher.wait_for_events("saved", 1);
    assert_success(cluster.run(REVOKE));
    assert_eq!(publisher.wait_for_exit(), Some(1));
}

#[test]
fn two_domains_neither_save_a_stream_nor_confirm_a_revocation() {
    let cluster = Cluster::start(4, 2);
    let mut publisher =
        cluster.spawn_publisher("publisher", &[SYNTHETIC, &["--duration", "1s"]].concat());
    assert_eq!(publisher.wait_for_exit(), Some(1));
    wait_for_message(&publisher, "segments are not saved");
    assert!(publisher.read_events("saved").is_empty());
    assert_failure(
        cluster.run(REVOKE),
        1,
        "only 2 of the required 3 failure domains",
    );
}

#[test]
fn the_spool_carries_every_byte_through_an_outage_and_a_kill() {
    let mut cluster = Cluster::start(5, 3);
    let input = generate_bytes(1, 3_000_000);
    let mut first = cluster.spawn_publisher("first", &["--input", "-"]);
    let mut stdin = first.take_stdin();
    stdin.write_all(&input[..1_000_000]).unwrap();
    first.wait_for_events("saved", 2);
    (0..5).for_each(|index| cluster.kill_relay(index));
    stdin.write_all(&input[1_000_000..2_000_000]).unwrap();
    wait_for_message(&first, "not saved");
    first.child.kill().unwrap();
    first.wait_for_exit();
    // A torn write at the end of the newest spool file.
    let newest_path = list_spool_files(&cluster).pop_last().unwrap();
    fs::File::options()
        .append(true)
        .open(newest_path)
        .unwrap()
        .write_all(&[1; 100])
        .unwrap();

    (0..5).for_each(|index| cluster.restart_relay(index));
    let mut second = cluster.spawn_publisher("second", &["--input", "-"]);
    second.take_stdin().write_all(&input[2_000_000..]).unwrap();
    assert_eq!(second.wait_for_exit(), Some(0));
    let [published, saved] = ["published", "saved"]
        .map(|name| &list_sequences(&first, name) | &list_sequences(&second, name));
    assert_eq!(published, saved);
    assert!(list_spool_files(&cluster).is_empty());

    let sequences = *saved.first().unwrap()..=*saved.last().unwrap();
    let output = run_fetch(&cluster, &cluster.channel, &sequences, &[]);
    // Only with a read quorum does a publisher close its crashed broadcast, and the relays have just started.
    if second.read_stderr().contains("not registered") && output.status.code() == Some(4) {
        assert_failure(output, 4, "has not closed");
    } else {
        assert_success(output);
    }
    assert_success(run_verify(&cluster, &cluster.channel, &[]));
    assert!(fs::read(cluster.path("payload")).unwrap() == input);
}

#[test]
fn a_failing_state_directory_loses_nothing_in_an_outage() {
    let cluster = Cluster::start(5, 3);
    let mut publisher = cluster.spawn_publisher("publisher", SYNTHETIC);
    publisher.wait_for_events("saved", 1);
    let channel_directory = fs::read_dir(cluster.path("state/gust"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| !path.ends_with("peers"))
        .unwrap();
    fs::rename(channel_directory, cluster.path("unmounted")).unwrap();
    wait_for_message(&publisher, "unsaved segments stay in memory");
    publisher.wait_for_events("saved", publisher.read_events("saved").len() + 2);
    (0..5).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    wait_for_message(&publisher, "not saved");
    (0..5).for_each(|index| cluster.signal_relay(index, Signal::CONT));
    send_signal(publisher.child.id(), Signal::TERM);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    assert_eq!(
        list_sequences(&publisher, "published"),
        list_sequences(&publisher, "saved")
    );
}

#[test]
fn a_raid_notice_reaches_a_viewer() {
    let cluster = Cluster::start(12, 3);
    let target = assert_success(cluster.run(&["key", "generate", "--output", "target.key"]));
    let raid = [
        "raid",
        &target,
        "--identity",
        "identity.key",
        "--network",
        "network.toml",
    ];
    let forced_raid = [&raid[..], &["--force"]].concat();
    assert_failure(cluster.run(&forced_raid), 1, "is not live");
    let viewer = cluster.spawn_viewer("viewer", &[]);
    let publisher = cluster.spawn_publisher("publisher", SYNTHETIC);
    wait_until_following(&viewer, &publisher);
    assert_failure(cluster.run(&raid), 1, "it is offline. Pass --force");
    let arguments = [&["publish", "--identity", "target.key"], SYNTHETIC].concat();
    let target_publisher = cluster.spawn_client("target", &arguments);
    target_publisher.wait_for_events("saved", 1);
    assert_success(cluster.run(&raid));
    assert_eq!(viewer.wait_for_events("raid", 1)["target"], target);
}

#[test]
fn the_printed_link_opens_the_player_and_carries_the_advertised_browser_urls() {
    let cluster = Cluster::start(5, 5);
    let path = cluster.path("network.toml");
    let mut network = Network::read_file(&path).unwrap();
    network
        .bootstrap
        .retain(|contact| contact.transport() == gust_wire::Transport::Tls);
    network.player = Some("https://example.org/play/".to_owned().try_into().unwrap());
    fs::remove_file(&path).unwrap();
    network.create_file(&path).unwrap();
    let publisher = cluster.spawn_publisher("publisher", SYNTHETIC);
    let url = crate::video::wait_for_setting(&publisher, "Share link:");
    assert!(
        url.starts_with("https://example.org/play/#gust://") && url.contains("relay=ws://"),
        "{url}"
    );
    publisher.wait_for_events("saved", 1);
    assert!(assert_success(cluster.run(&["status", &url])).contains("state: live"));
}

#[test]
fn every_command_works_while_27_of_30_relays_are_paused() {
    let cluster = Cluster::start(30, 3);
    let keys = Vec::from_iter(cluster.relays.iter().map(|relay| {
        let path = PathBuf::from(&relay.config).with_file_name("certificate.toml");
        RankKey::from(
            Signed::<RelayCertificate>::read_file(&path)
                .unwrap()
                .content(),
        )
    }));
    // The last relay of each domain that can save keeps running.
    let order = compute_storage_order(cluster.channel.parse().unwrap(), &keys, SEARCHED_RANK_COUNT);
    let survivors = BTreeMap::from_iter(
        order
            .into_iter()
            .map(|index| (&cluster.relays[index].domain, index)),
    );
    for index in (0..30).filter(|index| survivors.values().all(|survivor| survivor != index)) {
        cluster.signal_relay(index, Signal::STOP);
    }
    let publisher = cluster.spawn_publisher("publisher", SYNTHETIC);
    wait_until("a saved segment", Duration::from_secs(15), || {
        !publisher.read_events("saved").is_empty()
    });
    let sequence = list_sequences(&publisher, "saved").pop_first().unwrap();
    assert_success(run_fetch(
        &cluster,
        &cluster.channel,
        &(sequence..=sequence),
        &[],
    ));
    let run_command = |arguments: &[&str]| {
        assert_success(cluster.run(&[arguments, &["--network", "network.toml"]].concat()))
    };
    assert!(run_command(&["status", &cluster.channel]).contains("state: live"));
    let target = assert_success(cluster.run(&["key", "generate", "--output", "target.key"]));
    run_command(&["raid", &target, "--identity", "identity.key", "--force"]);
    assert_success(cluster.run(REVOKE));
}

#[test]
fn a_raid_works_while_the_encoder_is_disconnected() {
    let cluster = Cluster::start(5, 3);
    let target = assert_success(cluster.run(&["key", "generate", "--output", "target.key"]));
    let arguments = [
        "publish",
        "--identity",
        "identity.key",
        "--rtmp",
        "127.0.0.1:0",
    ];
    let _publisher = cluster.spawn_client("publisher", &arguments);
    let viewer = cluster.spawn_viewer("viewer", &[]);
    wait_for_message(&viewer, "their encoder sends no video");
    assert_success(cluster.run(&[
        "raid",
        &target,
        "--force",
        "--identity",
        "identity.key",
        "--network",
        "network.toml",
    ]));
    assert_eq!(viewer.wait_for_events("raid", 1)["target"], target);
}
