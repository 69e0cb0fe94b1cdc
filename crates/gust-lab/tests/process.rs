//! The process backend, through the command line.
//!
//! These runs are in real time. They have their own test binary because the simulator's tests, with
//! a thread per scenario, would starve them of CPU on a small machine.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::Value;

const SMALL_SCENARIO: &str = r#"
name = "hosts"
seed = 1
duration_s = 12
warmup_s = 1
drain_s = 1
relays = [
  { group = "a", count = 2, site = "north", domain = "a", mbit_s = 100, disk_mib = 64 },
  { group = "b", count = 1, site = "north", domain = "b", mbit_s = 100, disk_mib = 64 },
  { group = "c", count = 1, site = "north", domain = "c", mbit_s = 100, disk_mib = 64 },
]
network = { sites = ["north", "south"], rtt_ms = [[2, 200], [200, 2]] }
channels = { count = 1, zipf_s = 1, site_weights = [1, 0], part_ms = 200, size_kb = [20], size_weights = [1] }
viewers = { count = 4, site_weights = [0, 1], stay_median_s = 60, link_mbit_s = [20], link_rtt_ms = [0], link_weights = [1] }
"#;

/// Kills its process when a test ends early.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gust-lab"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("output/report.json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_succeeds(mut command: Command) {
    let output = command.output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stderr, output.stdout].concat())
    );
}

fn read_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
fn smoke_scenario_passes_and_exercises_every_property() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(
        directory.path().join("scenario.toml"),
        include_str!("../../../scenarios/smoke.toml"),
    )
    .unwrap();
    assert_succeeds(build_command(
        directory.path(),
        "run scenario.toml --backend process --output output",
    ));
    for property in read_report(directory.path())["properties"]
        .as_array()
        .unwrap()
    {
        assert_ne!(property["check_count"], 0, "{property}");
    }
}

#[test]
fn relays_recover_from_starvation_and_from_a_pause() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(
        directory.path().join("scenario.toml"),
        include_str!("../../../scenarios/outage-small.toml"),
    )
    .unwrap();
    assert_succeeds(build_command(
        directory.path(),
        "run scenario.toml --backend process --output output",
    ));
}

#[test]
fn hosts_started_by_hand_are_merged_and_an_outside_crash_must_be_declared() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let ports = [(); 4].map(|()| gust_lab::process::reserve_port().unwrap());
    let addresses = ports
        .each_ref()
        .map(|port| port.local_addr().unwrap().to_string());
    fs::write(directory.join("scenario.toml"), SMALL_SCENARIO).unwrap();
    fs::write(
        directory.join("hosts.toml"),
        format!("listen = '127.0.0.1:0'\nrelays = {addresses:?}\nload_sites = ['north', 'south']"),
    )
    .unwrap();

    let mut command = build_command(
        directory,
        "run scenario.toml --backend process --hosts hosts.toml --output output",
    );
    let mut coordinator = Process(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(coordinator.0.stderr.take().unwrap()).lines();
    let mut read_word_after = |prefix| {
        lines
            .next()
            .unwrap()
            .unwrap()
            .split_once(prefix)
            .unwrap()
            .1
            .split(' ')
            .next()
            .unwrap()
            .to_owned()
    };
    let address = read_word_after("waiting on ");
    let start_host = |role: String| {
        Process(
            build_command(directory, &format!("host --coordinator {address} {role}"))
                .spawn()
                .unwrap(),
        )
    };
    let start_relay = |index| start_host(format!("--relay {index} --directory relay-{index}"));
    let _load_hosts = [0, 1].map(|index| start_host(format!("--load {index}")));
    let [first_relay, _other_relays @ ..] = [0, 1, 2, 3].map(start_relay);

    let start_unix_s: f64 = read_word_after("Unix time ").parse().unwrap();
    std::thread::sleep(Duration::from_secs_f64(
        start_unix_s + 3.0 - read_unix_seconds(),
    ));
    let crash_unix_s = read_unix_seconds();
    drop(first_relay);
    std::thread::sleep(Duration::from_secs(1));
    let _restarted_relay = start_relay(0);
    assert_eq!(coordinator.0.wait().unwrap().code(), Some(1));
    assert_eq!(
        read_report(directory)["violations"][0]["property"],
        "Stability"
    );

    let fault = format!(
        "[[faults]]\nkind = 'crash'\nmode = 'kill'\nrelays = [0]\nstart_unix_s = {crash_unix_s}\nend_unix_s = {}",
        crash_unix_s + 1.0
    );
    fs::write(directory.join("faults.toml"), fault).unwrap();
    assert_succeeds(build_command(
        directory,
        "check output --faults faults.toml",
    ));
    let report = read_report(directory);
    assert_eq!(report["peak_viewer_count"], 4);
    // A part takes 200 ms to capture, and 100 ms to cross from north to south.
    assert!(report["latency_p50_ms"].as_f64().unwrap() >= 300.0);
}
