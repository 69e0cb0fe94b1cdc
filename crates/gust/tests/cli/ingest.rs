//! The routes other than RTMP by which video reaches `gust publish`, through relays to `gust watch`.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::harness::*;
use crate::video::{decode_frames, run_ffmpeg};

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
