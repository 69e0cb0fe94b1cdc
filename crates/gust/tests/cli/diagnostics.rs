//! Commands whose standard error or events file fails or is not read.

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use crate::harness::*;

const PUBLISH: &[&str] = &[
    "publish",
    "--identity",
    "identity.key",
    "--network",
    "network.toml",
    "--synthetic",
    "--bitrate",
    "200k",
    "--duration",
    "3s",
];

fn spawn_with_stderr(cluster: &Cluster, arguments: &[&str], stderr: Stdio) -> ChildGuard {
    let mut command = create_command_in(&cluster.path(""), arguments);
    ChildGuard(
        command
            .stdout(Stdio::null())
            .stderr(stderr)
            .env("TERM", "xterm")
            .spawn()
            .unwrap(),
    )
}

/// Restarts one of three relays and publishes, both with this standard error. Saving needs all three.
fn assert_broadcast_is_saved(create_stderr: impl Fn() -> Stdio) {
    let cluster = Cluster::start(3, 3);
    cluster.kill_relay(0);
    let arguments = ["relay", "run", "--config", &cluster.relays[0].config];
    let _relay = spawn_with_stderr(&cluster, &arguments, create_stderr());
    cluster.wait_until_ready(0);
    let mut publisher = spawn_with_stderr(
        &cluster,
        &[PUBLISH, &["--events", "publisher.jsonl"]].concat(),
        create_stderr(),
    );
    wait_until("publisher exit", TIMEOUT, || {
        publisher.0.try_wait().unwrap().is_some()
    });
    assert_eq!(publisher.0.wait().unwrap().code(), Some(0));
}

#[test]
fn full_standard_error_stops_no_command() {
    assert_broadcast_is_saved(|| File::create("/dev/full").unwrap().into());
}

#[test]
fn unread_standard_error_blocks_no_command() {
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![0; capacity]).unwrap();
    assert_broadcast_is_saved(|| writer.try_clone().unwrap().into());
}

#[test]
fn stopped_terminal_blocks_no_command() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let controller = openpt(flags).unwrap();
    unlockpt(&controller).unwrap();
    let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
    rustix::termios::tcflow(&terminal, rustix::termios::Action::OOff).unwrap();
    assert_broadcast_is_saved(|| terminal.try_clone().unwrap().into());
}

#[test]
fn failed_events_file_fails_the_command_after_the_broadcast() {
    let cluster = Cluster::start(3, 3);
    let output = cluster.run(&[PUBLISH, &["--events", "/dev/full"]].concat());
    assert_failure(output.clone(), 1, "Saved through sequence");
    assert_failure(output, 1, "the events file is incomplete");
}

#[test]
fn full_standard_output_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in [
        &["key", "generate", "--output", "key"][..],
        &["completions", "bash"],
    ] {
        let mut command = create_command_in(directory.path(), arguments);
        let output = command.stdout(File::create("/dev/full").unwrap()).output();
        assert_failure(output.unwrap(), 1, "No space left");
    }
}

#[test]
fn a_relay_starts_although_its_standard_output_is_full() {
    let cluster = Cluster::start(2, 2);
    cluster.kill_relay(0);
    let arguments = ["relay", "run", "--config", &cluster.relays[0].config];
    let mut command = create_command_in(&cluster.path(""), &arguments);
    command
        .stdout(File::create("/dev/full").unwrap())
        .stderr(Stdio::null());
    let _relay = ChildGuard(command.spawn().unwrap());
    wait_until("readiness", TIMEOUT, || {
        (cluster.request_admin(0, "/readyz")).is_ok_and(|text| text.contains(" 200 "))
    });
}
