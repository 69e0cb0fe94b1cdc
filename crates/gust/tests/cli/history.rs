//! Saved video across revocations, forks, crashes and an upgrade, and the ranges of `gust fetch`.

use std::fs;
use std::ops::RangeInclusive;
use std::process::{Command, Output};
use std::time::{Duration, UNIX_EPOCH};

use gust_log::SessionKey;
use gust_log::fixtures::{create_stream, derive_key};
use gust_net::files::TomlFile;

use crate::forked_fetch::store_parts_with_key;
use crate::harness::{
    Cluster, Process, REVOKE, Signal, TIMEOUT, assert_failure, assert_success, generate_bytes,
    run_fetch, run_verify, send_signal, wait_until,
};

const IDENTITY: &str = "--identity identity.key";
const NETWORK: &str = "--network network.toml";

/// One run of `gust publish`, with a state directory called `name`.
struct Show {
    publisher: Process,
    input: Vec<u8>,
}

impl Show {
    fn start(cluster: &Cluster, name: &str, options: &str, seconds: usize) -> Self {
        let line = format!("publish --input - --state-directory {name} {options}");
        let mut publisher = cluster.spawn_client(name, &Vec::from_iter(line.split_whitespace()));
        let input = generate_bytes(name.len() as u64 + seconds as u64 * 100, seconds * 20_000);
        publisher.feed_stdin(&input, 20_000);
        Self { publisher, input }
    }

    fn finish(mut self) -> Self {
        assert_eq!(self.publisher.wait_for_exit(), Some(0));
        self
    }

    /// Kills the publisher in mid-segment, once three segments are saved.
    fn kill(mut self) -> Self {
        self.publisher.wait_for_events("saved", 3);
        wait_until(
            "an early part that follows a saved segment",
            TIMEOUT,
            || {
                let last = self.publisher.read_events("published").pop().unwrap();
                (Some(1)..Some(5)).contains(&last["part"].as_u64())
                    && last["sequence"] == self.get_sequences("saved").end() + 1
            },
        );
        send_signal(self.publisher.child.id(), Signal::KILL);
        self.publisher.wait_for_exit();
        self
    }

    fn get_sequences(&self, event_name: &str) -> RangeInclusive<u64> {
        let events = self.publisher.read_events(event_name);
        let sequences = events
            .iter()
            .map(|event| event["sequence"].as_u64().unwrap());
        sequences.clone().min().unwrap()..=sequences.max().unwrap()
    }

    /// Returns the input of the sequences up to `last_sequence`.
    fn get_input(&self, last_sequence: u64) -> &[u8] {
        let mut events = self.publisher.read_events("published");
        events.retain(|event| event["sequence"].as_u64().unwrap() <= last_sequence);
        &self.input[..events
            .iter()
            .map(|event| event["length"].as_u64().unwrap() as usize)
            .sum()]
    }
}

fn run_line(cluster: &Cluster, line: &str) -> Output {
    cluster.run(&Vec::from_iter(line.split_whitespace()))
}

fn delegate_key(cluster: &Cluster, path: &str) {
    assert_success(run_line(
        cluster,
        &format!("key delegate {IDENTITY} --output {path}"),
    ));
}

/// Verifies the file `name`, and returns its payload.
#[track_caller]
fn verify_file(cluster: &Cluster, name: &str, options: &str) -> Vec<u8> {
    let line = format!(
        "verify {name} --channel {} --output payload {options}",
        cluster.channel
    );
    assert_success(run_line(cluster, &line));
    fs::read(cluster.path("payload")).unwrap()
}

/// Fetches `range`, and returns the payload after an offline and an online check, with the notes.
#[track_caller]
fn fetch_payload(cluster: &Cluster, range: &str) -> (Vec<u8>, String) {
    fetch_with_exit_code(cluster, range, 0)
}

#[track_caller]
fn fetch_with_exit_code(cluster: &Cluster, range: &str, exit_code: i32) -> (Vec<u8>, String) {
    let output = run_line(
        cluster,
        &format!(
            "fetch {} {NETWORK} --output recording {range}",
            cluster.channel
        ),
    );
    let notes = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_failure(output, exit_code, "saved");
    verify_file(cluster, "recording", NETWORK);
    (verify_file(cluster, "recording", ""), notes)
}

/// Asserts that a rewind and a fetch of the last ten minutes both yield exactly `expected`.
#[track_caller]
fn assert_history(cluster: &Cluster, expected: &[u8]) {
    let mut viewer = cluster.spawn_viewer("rewind", &["--from", "-10m"]);
    assert!(
        fetch_payload(cluster, "--from -10m").0 == expected,
        "the fetch differs"
    );
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert!(viewer.read_stdout() == expected, "the rewind differs");
}

#[test]
fn revocations_spare_the_streamers_video_and_void_a_thiefs() {
    let cluster = Cluster::start(5, 5);
    delegate_key(&cluster, "stolen.key");
    let thief = Show::start(&cluster, "thief", "--session-key stolen.key", 2).finish();
    let stolen = thief.get_sequences("published");
    assert_success(run_fetch(&cluster, &cluster.channel, &stolen, &[]));
    fs::rename(cluster.path("recording"), cluster.path("stolen")).unwrap();

    let show = Show::start(&cluster, "streamer", IDENTITY, 8);
    show.publisher.wait_for_events("saved", 2);
    // No vouch exists yet, so only the network can restore this recording.
    let early = show.get_sequences("saved");
    assert_success(run_fetch(&cluster, &cluster.channel, &early, &[]));
    fs::rename(cluster.path("recording"), cluster.path("early")).unwrap();
    let show = show.finish();

    delegate_key(&cluster, "unused.key");
    for options in [&["--session-key", "unused.key"][..], &[]] {
        let output = cluster.run(&[REVOKE, options].concat());
        assert!(String::from_utf8_lossy(&output.stderr).contains("gust key vouch"));
        assert_success(output);
        assert_history(&cluster, &show.input);
        assert!(verify_file(&cluster, "early", NETWORK) == show.get_input(*early.end()));
        assert!(fetch_payload(&cluster, "").0 == show.input);
        assert_failure(
            run_fetch(&cluster, &cluster.channel, &stolen, &[]),
            3,
            "revoked key",
        );
        let line = format!("verify stolen --channel {} {NETWORK}", cluster.channel);
        assert_failure(run_line(&cluster, &line), 3, "is revoked");
    }

    assert_success(cluster.run(&[REVOKE, &["--retire-channel"]].concat()));
    assert_failure(
        run_verify(&cluster, &cluster.channel, &["--network", "network.toml"]),
        3,
        "is revoked",
    );
}

/// Starts a rewind of a revoked show without vouches, and returns once it has stalled there.
fn start_revoked_rewind(cluster: &Cluster) -> (Show, Process) {
    // It has no end marker, at which the rewind would stop.
    let earlier = Show::start(cluster, "earlier", IDENTITY, 61).kill();
    let line = format!("key vouch {IDENTITY} {NETWORK} --state-directory earlier");
    assert_success(run_line(cluster, &line));
    delegate_key(cluster, "exported.key");
    let show = Show::start(cluster, "streamer", "--session-key exported.key", 60).kill();
    assert_success(cluster.run(REVOKE));
    let viewer = cluster.spawn_viewer(
        "rewind",
        &[
            "--from",
            &earlier.get_sequences("published").start().to_string(),
        ],
    );
    wait_until("the earlier show", TIMEOUT, || {
        viewer
            .read_stdout()
            .starts_with(earlier.get_input(*earlier.get_sequences("saved").end()))
    });
    wait_until("the stall at the revoked segments", TIMEOUT, || {
        (viewer.read_events("stall").iter()).any(|stall| stall["reason"] == "revoked")
    });
    (show, viewer)
}

#[test]
fn rewind_returns_to_revoked_segments_whose_vouch_follows() {
    let cluster = Cluster::start(5, 5);
    let (show, viewer) = start_revoked_rewind(&cluster);
    let line = format!("key vouch {IDENTITY} {NETWORK} --state-directory streamer");
    assert_success(run_line(&cluster, &line));
    let expected = show.get_input(*show.get_sequences("saved").end());
    wait_until("the vouched segments", TIMEOUT, || {
        viewer
            .read_stdout()
            .windows(expected.len())
            .any(|bytes| bytes == expected)
    });
}

#[test]
fn rewind_names_a_revocation_as_the_reason_of_its_gap() {
    let cluster = Cluster::start(5, 5);
    let (show, mut viewer) = start_revoked_rewind(&cluster);
    let next = Show::start(&cluster, "next", IDENTITY, 4).finish();
    // The earlier show was killed, and nobody has closed it.
    assert_eq!(viewer.wait_for_exit(), Some(4));
    let output = viewer.read_stdout();
    assert!(output.ends_with(&next.input));
    assert!(
        !output
            .windows(100)
            .any(|bytes| show.input.starts_with(bytes))
    );
    let gaps = viewer.read_events("gap");
    for sequence in show.get_sequences("saved") {
        let has_sequence = |gap: &&serde_json::Value| {
            (gap["first_sequence"].as_u64()..=gap["last_sequence"].as_u64())
                .contains(&Some(sequence))
        };
        assert_eq!(gaps.iter().find(has_sequence).unwrap()["reason"], "revoked");
    }
    assert!(
        gaps.iter()
            .all(|gap| gap["reason"] != "restart" && gap["reason"] != "late")
    );
}

#[test]
fn key_of_another_network_restores_no_revoked_video() {
    let cluster = Cluster::start(3, 3);
    delegate_key(&cluster, "stolen.key");
    let thief = Show::start(&cluster, "thief", "--session-key stolen.key", 2).finish();
    let stolen = thief.get_sequences("published");
    assert_success(run_fetch(&cluster, &cluster.channel, &stolen, &[]));
    assert_success(cluster.run(REVOKE));

    let other = format!(
        "authorities = [\"{}\"]\nbootstrap = []",
        derive_key("authority", 0).public_key()
    );
    fs::write(cluster.path("other.toml"), other).unwrap();
    assert_success(run_line(
        &cluster,
        &format!("key delegate {IDENTITY} --network other.toml --output other.key"),
    ));
    assert_success(run_line(
        &cluster,
        "key vouch --session-key other.key --recording recording",
    ));
    let verify = run_verify(&cluster, &cluster.channel, &["--network", "network.toml"]);
    assert_failure(verify, 3, "is revoked");
}

#[test]
fn plain_fetch_returns_the_owners_bytes_after_a_fork_and_its_revocation() {
    let cluster = Cluster::start(5, 5);
    delegate_key(&cluster, "stolen.key");
    let stolen_key = SessionKey::read_file(&cluster.path("stolen.key")).unwrap();
    let show = Show::start(&cluster, "streamer", IDENTITY, 12);
    show.publisher.wait_for_events("saved", 3);
    let saved = show.get_sequences("saved");
    let rival = create_stream(&stolen_key, saved.start() - 5..=saved.end() + 2, 0);
    store_parts_with_key(&cluster, 5, stolen_key, &rival);
    show.publisher.wait_for_events("conflict", 1);
    assert_success(cluster.run(REVOKE));
    let show = show.finish();
    assert_history(&cluster, &show.input);
    let (payload, notes) = fetch_payload(&cluster, &format!("--from {}", saved.start()));
    assert!(payload == show.input && notes.contains("forked"), "{notes}");
}

#[test]
fn streamer_with_an_exported_key_vouches_from_its_record_a_recording_or_a_new_key() {
    let cluster = Cluster::start(3, 3);
    delegate_key(&cluster, "old.key");
    let shows = ["encoder", "lost", "returning"]
        .map(|name| Show::start(&cluster, name, "--session-key old.key", 2).finish());
    let ranges = shows.each_ref().map(|show| {
        let sequences = show.get_sequences("published");
        format!("--from {} --to {}", sequences.start(), sequences.end())
    });
    assert_success(cluster.run(REVOKE));
    let fetch_line = format!("fetch {} {NETWORK} --output evidence", cluster.channel);
    assert_failure(
        run_line(&cluster, &format!("{fetch_line} --from -10m")),
        3,
        "gust key vouch",
    );
    assert_failure(
        run_line(&cluster, &format!("key vouch {IDENTITY} {NETWORK}")),
        1,
        "no record",
    );

    assert_success(run_line(
        &cluster,
        &format!("key vouch {IDENTITY} {NETWORK} --state-directory encoder"),
    ));
    assert!(fetch_payload(&cluster, "--from -10m").0 == shows[0].input);
    assert!(fetch_payload(&cluster, "").0 == shows[0].input);

    assert_success(run_line(
        &cluster,
        &format!("{fetch_line} {} --all-branches", ranges[1]),
    ));
    let path = fs::read_dir(cluster.path("evidence"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    fs::rename(path, cluster.path("recording")).unwrap();
    assert_failure(
        run_verify(&cluster, &cluster.channel, &["--review"]),
        3,
        "is revoked",
    );
    assert!(fs::read(cluster.path("payload")).unwrap() == shows[1].input);
    assert_failure(
        run_line(
            &cluster,
            "key vouch --session-key old.key --recording recording",
        ),
        1,
        "is revoked",
    );
    assert_success(run_line(
        &cluster,
        &format!("key vouch {IDENTITY} {NETWORK} --recording recording"),
    ));
    assert!(verify_file(&cluster, "recording", "") == shows[1].input);
    assert!(fetch_payload(&cluster, &ranges[1]).0 == shows[1].input);

    delegate_key(&cluster, "new.key");
    let last = Show::start(&cluster, "returning", "--session-key new.key", 1).finish();
    let inputs = Vec::from_iter(shows.iter().chain([&last]).map(|show| &show.input[..]));
    assert!(fetch_payload(&cluster, "--from -10m").0 == inputs.concat());

    // The new key's vouch ends with it.
    assert_success(cluster.run(REVOKE));
    assert!(fetch_payload(&cluster, "--from -10m").0 == inputs[..2].concat());
}

#[test]
fn dead_publishers_show_is_fetched_recorded_and_survives_a_revocation() {
    let cluster = Cluster::start(5, 5);
    let show = Show::start(
        &cluster,
        "streamer",
        &format!("{IDENTITY} --record show"),
        60,
    )
    .kill();
    let (first, last) = show.get_sequences("published").into_inner();
    assert!(verify_file(&cluster, "show", "").starts_with(show.get_input(last - 1)));

    cluster.kill_relay(0);
    let range = format!("--from {} --to {}", first - 9000, last + 100);
    let (payload, notes) = fetch_with_exit_code(&cluster, &range, 4);
    assert!(
        notes.contains(&format!("{last} to ")) && notes.contains("has not closed"),
        "{notes}"
    );
    assert!(payload == show.get_input(last - 1));
    assert!(
        notes.contains("have expired") && notes.contains("were not found"),
        "{notes}"
    );
    assert_failure(
        run_fetch(&cluster, &cluster.channel, &(last..=last), &[]),
        1,
        "has not closed",
    );

    assert_success(cluster.run(&[REVOKE, &["--state-directory", "streamer"]].concat()));
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(first));
    assert!(fetch_with_exit_code(&cluster, &format!("--from {time}"), 4).0 == payload);

    // Only the publisher can seal its last segment.
    let killed_recording = fs::read(cluster.path("show")).unwrap();
    let next = Show::start(
        &cluster,
        "streamer",
        &format!("{IDENTITY} --record show"),
        2,
    )
    .finish();
    assert!(fs::read(cluster.path("show")).unwrap() == killed_recording);
    let repeat = format!("publish {IDENTITY} {NETWORK} --synthetic --record show.restart-1");
    assert_failure(run_line(&cluster, &repeat), 1, "exists");
    let (payload, notes) = fetch_payload(&cluster, "--from -10m");
    let restored = payload.strip_suffix(&next.input[..]).unwrap();
    assert!(
        show.input.starts_with(restored) && restored.len() > show.get_input(last - 1).len(),
        "{notes}"
    );
    assert!(fetch_payload(&cluster, "--from last").0 == next.input);
    assert_success(cluster.run(REVOKE));
    assert!(verify_file(&cluster, "show.restart-1", NETWORK) == next.input);
}

#[test]
fn segments_endorsements_revocations_and_recordings_of_0_4_0_open_whole() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_relay(0);
    fs::remove_dir_all(&cluster.relays[0].data_directory).unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/history-0.4.0.tar.gz"
    );
    assert_success(
        Command::new("tar")
            .args(["-xzf", archive])
            .current_dir(cluster.path(""))
            .output()
            .unwrap(),
    );
    fs::rename(cluster.path("data"), &cluster.relays[0].data_directory).unwrap();
    cluster.channel = fs::read_to_string(cluster.path("channel"))
        .unwrap()
        .trim()
        .into();
    cluster.restart_relay(0);
    cluster.wait_until_ready(0);

    let [revoked, valid] = ["revoked", "valid"]
        .map(|name| fs::read(cluster.path(&format!("{name}.payload"))).unwrap());
    assert!(verify_file(&cluster, "valid.gust", NETWORK) == valid);
    assert!(verify_file(&cluster, "revoked.gust", "") == revoked);
    let line = format!(
        "verify revoked.gust --channel {} {NETWORK}",
        cluster.channel
    );
    assert_failure(run_line(&cluster, &line), 3, "is revoked");
    let range = "--from 0 --to 1099511627776";
    let (payload, notes) = fetch_payload(&cluster, range);
    assert!(payload == valid && notes.contains("cut short"), "{notes}");

    assert_success(run_line(
        &cluster,
        &format!("key vouch {IDENTITY} --recording revoked.gust"),
    ));
    assert!(verify_file(&cluster, "revoked.gust", NETWORK) == revoked);
}

#[test]
fn fetch_keeps_trying_beside_rewinders_that_fill_the_relays_uplinks() {
    let mut cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher(
        "publisher",
        &["--synthetic", "--bitrate", "2M", "--duration", "8s"],
    );
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let first = publisher.read_events("published")[0]["sequence"]
        .as_u64()
        .unwrap();
    for index in 0..3 {
        cluster.kill_relay(index);
        let config = fs::read_to_string(&cluster.relays[index].config).unwrap();
        let config = match config.split_once("[limits]") {
            Some((head, tail)) => format!("{head}[limits]\nbandwidth_mbit = 4{tail}"),
            None => format!("{config}\n[limits]\nbandwidth_mbit = 4\n"),
        };
        fs::write(&cluster.relays[index].config, config).unwrap();
        cluster.restart_relay(index);
    }
    (0..3).for_each(|index| cluster.wait_until_ready(index));
    let viewers = Vec::from_iter((0..20).map(|index| {
        cluster.spawn_viewer(&format!("rewind-{index}"), &["--from", &first.to_string()])
    }));
    viewers[0].wait_for_events("play", 1);
    assert_success(run_fetch(
        &cluster,
        &cluster.channel,
        &(first..=first + 1),
        &[],
    ));
    assert!(
        viewers
            .iter()
            .all(|viewer| viewer.read_events("gap").is_empty())
    );
}

#[test]
fn default_fetch_and_status_work_without_three_departed_relays() {
    let (cluster, payload) = (Cluster::start(8, 8), generate_bytes(1, 100_000));
    (5..8).for_each(|index| cluster.kill_relay(index));
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&payload, 100_000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let status = ["status", &cluster.channel, "--network", "network.toml"];
    assert!(assert_success(cluster.run(&status)).contains("ended the broadcast"));
    assert!(fetch_payload(&cluster, "").0 == payload);
    assert!(fetch_payload(&cluster, "--from -10m").0 == payload);
}

#[test]
fn show_is_fetched_by_its_id_with_a_signed_end() {
    let cluster = Cluster::start(5, 5);
    let shows = [2, 3].map(|seconds| Show::start(&cluster, "streamer", IDENTITY, seconds).finish());
    let listing = assert_success(run_line(
        &cluster,
        &format!("shows {} {NETWORK} --json", cluster.channel),
    ));
    let listing: serde_json::Value = serde_json::from_str(&listing).unwrap();
    let option = format!("--show {}", listing[1]["id"].as_str().unwrap());
    assert!(fetch_payload(&cluster, &option).0 == shows[0].input);
    assert!(verify_file(&cluster, "recording", "--complete") == shows[0].input);

    let first = *shows[1].get_sequences("saved").start();
    fetch_payload(&cluster, &format!("--from {first} --to {first}"));
    let verify = format!("verify recording --channel {} --complete", cluster.channel);
    assert_failure(run_line(&cluster, &verify), 3, "whole show");
    let fetch = format!(
        "fetch {} {NETWORK} --output recording --show",
        cluster.channel
    );
    assert_failure(
        run_line(&cluster, &format!("{fetch} 1-00000000")),
        1,
        "has no show",
    );
    assert_failure(
        run_line(&cluster, &format!("{fetch} last")),
        2,
        "gust shows",
    );

    // One relay gives no read quorum, which only a final show that is named does not need.
    let pinned = format!("--only-relay {}", cluster.relays[0].address);
    assert!(fetch_payload(&cluster, &format!("{option} {pinned}")).0 == shows[0].input);
    assert!(fetch_with_exit_code(&cluster, &pinned, 4).0 == shows[1].input);
}
