//! No command replaces a file that could not be recreated.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_viewer::fetch::RecordingWriter;

use crate::harness::*;

/// Writes `show.gust`, and returns the command that extracts it to `output`.
fn create_verify_command(directory: &Path, output: &str) -> Command {
    let key = create_session_key(&derive_key("channel", 0), 1, 100..=101);
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    for part in create_stream(&key, 100..=101, 0) {
        writer.write_part(&part).unwrap();
    }
    fs::write(
        directory.join("show.gust"),
        writer.finish(Vec::new()).unwrap(),
    )
    .unwrap();
    let channel = key.delegation.channel.to_string();
    create_command_in(
        directory,
        &[
            "verify",
            "show.gust",
            "--channel",
            &channel,
            "--output",
            output,
        ],
    )
}

#[test]
fn payload_replaces_neither_a_recording_nor_a_network_file() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::os::unix::fs::symlink("show.gust", directory.join("link")).unwrap();
    for (name, text) in [
        ("network.toml", "format = \"gust-network\"\n"),
        (
            "relay.toml",
            "\u{feff}# Edited.\r\nformat='Gust-Relay-Config'\r\n",
        ),
        ("ledger", "\n{\"version\":1,\"time_ms\":1,\"action\":{}}\n"),
    ] {
        fs::write(directory.join(name), text).unwrap();
    }
    for output in ["show.gust", "link", "network.toml", "relay.toml", "ledger"] {
        let mut command = create_verify_command(directory, output);
        let expected = fs::read(directory.join(output)).unwrap();
        assert_failure(command.output().unwrap(), 1, "choose another path");
        assert_eq!(fs::read(directory.join(output)).unwrap(), expected);
    }
}

#[test]
fn output_to_dev_stdout_appends_to_the_redirected_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("payloads");
    fs::write(&path, "earlier").unwrap();
    let mut command = create_verify_command(directory.path(), "/dev/stdout");
    command.stdout(fs::File::options().append(true).open(&path).unwrap());
    assert_success(command.output().unwrap());
    let bytes = fs::read(path).unwrap();
    assert!(
        bytes
            .strip_prefix(b"earlier")
            .is_some_and(|rest| !rest.is_empty())
    );
}

#[test]
fn interrupted_verification_leaves_no_unverified_payload() {
    let directory = tempfile::tempdir().unwrap();
    let key = create_session_key(&derive_key("channel", 0), 1, 100..=101);
    let channel = key.delegation.channel.to_string();
    let arguments = [
        "verify",
        "/dev/stdin",
        "--channel",
        &channel,
        "--output",
        "payload",
    ];
    let mut command = create_command_in(directory.path(), &arguments);
    let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
    let mut writer = RecordingWriter::new(child.stdin.take().unwrap()).unwrap();
    writer
        .write_part(&create_stream(&key, 100..=100, 0)[0])
        .unwrap();
    let list_files = || fs::read_dir(&directory).unwrap().flatten();
    wait_until("a staged payload", TIMEOUT, || {
        list_files().any(|file| file.metadata().unwrap().len() > 0)
    });
    send_signal(child.id(), Signal::TERM);
    assert!(!child.wait().unwrap().success());
    assert_eq!(list_files().count(), 0);
}
