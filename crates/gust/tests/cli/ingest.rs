//! The routes other than RTMP by which video reaches `gust publish`, through relays to `gust watch`.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use crate::harness::*;
use crate::video::{decode_frames, run_ffmpeg, wait_for_setting};

/// Returns a cluster whose directory has `source.ts`, with 300 pictures.
fn start_cluster() -> Cluster {
    let cluster = Cluster::start(5, 5);
    assert_success(run_ffmpeg(
        &cluster.path("."),
        "-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 10 -pix_fmt yuv420p \
         -c:v libx264 -preset veryfast -bf 2 -g 60 -c:a aac source.ts",
    ));
    cluster
}

#[test]
fn a_repackaged_pipe_reaches_a_viewer_as_mp4() {
    let cluster = start_cluster();
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-", "--repackage"]);
    viewer.wait_for_events("play", 1);
    let status = Command::new("ffmpeg")
        .args("-v error -re -i source.ts -c copy -f mpegts -".split(' '))
        .current_dir(cluster.path("."))
        .stdin(Stdio::null())
        .stdout(publisher.take_stdin())
        .status();
    assert!(status.unwrap().success());
    for process in [&mut publisher, &mut viewer] {
        assert_eq!(process.wait_for_exit(), Some(0));
    }
    assert_eq!(&viewer.read_stdout()[4..8], b"ftyp");
    let [actual, expected] =
        ["viewer.out", "source.ts"].map(|name| decode_frames(&cluster.path("."), name));
    assert!(
        actual == expected,
        "{} of {} frames",
        actual.len(),
        expected.len()
    );
}

#[test]
fn a_pipe_that_cannot_be_repackaged_fails_the_command() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-", "--repackage"]);
    publisher
        .take_stdin()
        .write_all(&generate_bytes(1, 4000))
        .unwrap();
    assert_eq!(publisher.wait_for_exit(), Some(1));
    assert!(publisher.read_stderr().contains("neither MPEG-TS nor FLV"));
    for (options, expected) in [
        ("--input - --renditions 360p", "needs --repackage"),
        ("--synthetic --repackage", "--repackage"),
    ] {
        let command = format!("publish --network network.toml --identity identity.key {options}");
        assert_failure(
            cluster.run(&Vec::from_iter(command.split(' '))),
            2,
            expected,
        );
    }
}

#[test]
fn a_signal_ends_a_repackaged_pipe_that_stays_open() {
    let cluster = start_cluster();
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-", "--repackage"]);
    viewer.wait_for_events("play", 1);
    let mut stdin = publisher.take_stdin();
    stdin
        .write_all(&std::fs::read(cluster.path("source.ts")).unwrap())
        .unwrap();
    send_signal(publisher.child.id(), Signal::INT);
    for process in [&mut publisher, &mut viewer] {
        assert_eq!(process.wait_for_exit(), Some(0));
    }
    assert_eq!(
        decode_frames(&cluster.path("."), "viewer.out -an").len(),
        300
    );
}

/// Streams `source.ts` with the output options that `format_output` returns for a publisher with `options`.
fn assert_published(options: &str, format_output: impl FnOnce(&Process) -> String) {
    let cluster = start_cluster();
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &Vec::from_iter(options.split(' ')));
    viewer.wait_for_events("play", 1);
    let arguments = format!("-re -i source.ts -c copy {}", format_output(&publisher));
    assert_success(run_ffmpeg(&cluster.path("."), &arguments));
    wait_for_setting(&publisher, "encoder disconnected");
    send_signal(publisher.child.id(), Signal::INT);
    for process in [&mut publisher, &mut viewer] {
        assert_eq!(process.wait_for_exit(), Some(0));
    }
    let [actual, expected] =
        ["viewer.out", "source.ts"].map(|name| decode_frames(&cluster.path("."), name));
    assert!(
        actual == expected,
        "{} of {} frames",
        actual.len(),
        expected.len()
    );
}

#[test]
fn srt_reaches_a_viewer_through_the_address_printed_for_a_wildcard() {
    assert_published(
        "--srt 0.0.0.0:0 --srt-passphrase a-long-passphrase",
        |publisher| {
            let url = wait_for_setting(publisher, "Server:");
            assert!(
                !url.contains("0.0.0.0") && !publisher.read_stderr().contains("a-long-passphrase")
            );
            format!(
                "-f mpegts {}",
                url.replace("PASSPHRASE", "a-long-passphrase")
            )
        },
    );
}

#[test]
fn listener_options_that_conflict_or_are_invalid_are_usage_errors() {
    for (options, expected) in [
        ("--srt --srt-passphrase short", "10 to 79 bytes"),
        ("--srt --input -", "cannot be used with"),
        ("--rtmp --srt --synthetic", "cannot be used with"),
        ("--input - --synthetic", "cannot be used with"),
        ("--srt --duration 1s", "cannot be used with"),
        ("--stream-key key", "required arguments"),
    ] {
        let command = format!("publish {options}");
        assert_failure(
            create_command(&Vec::from_iter(command.split(' ')))
                .output()
                .unwrap(),
            2,
            expected,
        );
    }
}

#[test]
fn rtmps_reaches_a_viewer_from_an_encoder_that_verifies_the_generated_certificate() {
    assert_published("--rtmps 0.0.0.0:0", |publisher| {
        let [server, key, certificate] = ["Server:", "Stream key:", "Certificate:"]
            .map(|label| wait_for_setting(publisher, label));
        let output = format!("-f flv -tls_verify 1 {server}/{key}");
        assert!(
            !run_ffmpeg(
                ".".as_ref(),
                &format!("-f lavfi -i sine=d=1 -c:a aac {output}")
            )
            .status
            .success()
        );
        wait_for_setting(publisher, "the TLS handshake failed");
        format!("-ca_file {certificate} {output}")
    });
}

#[test]
fn the_generated_certificate_survives_a_restart_and_a_given_one_is_checked() {
    let cluster = Cluster::start(3, 3);
    let [first, second] = [(); 2].map(|()| {
        let publisher = cluster.spawn_publisher(
            "publisher",
            &["--rtmps", "127.0.0.1:0", "--state-directory", "own"],
        );
        std::fs::read_to_string(cluster.path(&wait_for_setting(&publisher, "Certificate:")))
            .unwrap()
    });
    assert!(first == second && !first.contains("PRIVATE"));
    assert_eq!(
        cluster.path("own/rtmps/key.pem").metadata().unwrap().mode() & 0o777,
        0o600
    );
    std::fs::write(
        cluster.path("windows.pem"),
        format!("\u{feff}{}", first.replace('\n', "\r\n")),
    )
    .unwrap();
    let options = "--rtmps 127.0.0.1:0 --tls-certificate windows.pem --tls-key own/rtmps/key.pem";
    wait_for_setting(
        &cluster.spawn_publisher("publisher", &Vec::from_iter(options.split(' '))),
        "Stream key:",
    );
    std::fs::write(
        cluster.path("other.pem"),
        rcgen::KeyPair::generate().unwrap().serialize_pem(),
    )
    .unwrap();
    for (options, expected) in [
        ("missing.pem", "cannot read missing.pem"),
        ("other.pem", "no valid certificate"),
        ("windows.pem", "no valid unencrypted private key"),
        (
            "windows.pem --tls-key other.pem",
            "does not fit the certificate",
        ),
    ] {
        let command = format!(
            "publish --network network.toml --identity identity.key --rtmps 127.0.0.1:0 --tls-certificate {options}"
        );
        assert_failure(
            cluster.run(&Vec::from_iter(command.split(' '))),
            1,
            expected,
        );
    }
}
