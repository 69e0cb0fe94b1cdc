//! Black-box workloads whose recorded input, output and events are checked against the promises
//! in `docs/security.md`. They use the binaries only, and no Gust library.
//!
//! The ignored tests are long, or need `gust-lab`, libfaketime, nftables and root. To run all:
//!
//! ```sh
//! cargo test --workspace audit:: -- --include-ignored
//! ```

mod clocks;
mod faults;
mod keys;
mod liars;
mod partitions;
mod record;
mod renditions;
mod sessions;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::harness::*;

/// 2 Mbit/s.
const BYTES_PER_SECOND: usize = 250_000;
/// The promised bound on the spread of a revocation or conflict proof.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The promised bound from regaining an honest path to the state `live`.
const LIVE_TIMEOUT: Duration = Duration::from_secs(5);
const IDENTITY: &str = "--identity identity.key";

fn split_arguments(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

fn sleep_seconds(seconds: u64) {
    std::thread::sleep(Duration::from_secs(seconds));
}

/// Runs `gust LINE`, asserts success and returns its standard output.
#[track_caller]
fn run_gust(cluster: &Cluster, line: &str) -> String {
    assert_success(cluster.run(&split_arguments(line)))
}

fn delegate_key(cluster: &Cluster, file_name: &str) {
    let line = format!("key delegate --identity identity.key --valid-for 4h --output {file_name}");
    run_gust(cluster, &line);
}

fn revoke_keys(cluster: &Cluster) {
    run_gust(
        cluster,
        "key revoke --identity identity.key --network network.toml",
    );
}

fn pin_to_relay(cluster: &Cluster, index: usize) -> String {
    format!("--only-relay {}", cluster.relays[index].address)
}

/// Waits until `gust status` through each relay satisfies `condition`.
fn wait_for_every_status(cluster: &Cluster, condition: fn(&Value) -> bool) {
    std::thread::scope(|scope| {
        for index in 0..cluster.relays.len() {
            let pin = pin_to_relay(cluster, index);
            let line = format!(
                "status {} --network network.toml --json {pin}",
                cluster.channel
            );
            scope.spawn(move || {
                wait_until(&line, SPREAD_TIMEOUT, || {
                    let output = cluster.run(&split_arguments(&line));
                    // One relay is no read quorum, so it cannot confirm that a channel is offline.
                    assert!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
                    condition(&serde_json::from_slice(&output.stdout).unwrap())
                })
            });
        }
    });
}

#[track_caller]
fn wait_for_every_state(viewers: &[(String, Process)], state: &str, timeout: Duration) {
    let mut remaining = Vec::from_iter(viewers);
    wait_until(&format!("state {state} of every viewer"), timeout, || {
        remaining.retain(|(_, viewer)| !viewer.has_state(state));
        remaining.is_empty()
    });
}

fn spawn_lab(cluster: &Cluster, arguments: &[&str]) -> ChildGuard {
    let mut options = std::fs::File::options();
    let log = (options
        .create(true)
        .append(true)
        .open(cluster.path("lab.log")))
    .unwrap();
    let child = Command::new(Path::new(env!("CARGO_BIN_EXE_gust")).with_file_name("gust-lab"))
        .args(arguments)
        .current_dir(cluster.path(""))
        .stdout(Stdio::null())
        .stderr(log)
        .spawn();
    ChildGuard(child.expect("gust-lab is not built; run cargo test with --workspace"))
}

fn replace_with_malicious_relay(cluster: &Cluster, index: usize, behaviours: &str) -> ChildGuard {
    cluster.kill_relay(index);
    let relay = &cluster.relays[index];
    let process = spawn_lab(
        cluster,
        &[
            "relay",
            "--config",
            &relay.config,
            "--behaviours",
            behaviours,
        ],
    );
    wait_until("malicious relay start", TIMEOUT, || {
        std::net::TcpStream::connect(&relay.address).is_ok()
    });
    process
}
