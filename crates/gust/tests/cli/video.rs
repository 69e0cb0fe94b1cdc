//! Real video from ffmpeg, through `gust publish --rtmp` and relays, to `gust watch`.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use crate::harness::*;

pub fn run_ffmpeg(directory: &Path, arguments: &str) -> Output {
    Command::new("ffmpeg")
        .current_dir(directory)
        .args(["-v", "error", "-nostdin"])
        .args(arguments.split_whitespace())
        .output()
        .expect("these tests need ffmpeg on PATH")
}

/// Returns the stream index and hash of each decoded frame, grouped by stream.
pub fn decode_frames(directory: &Path, input: &str) -> Vec<String> {
    let arguments =
        format!("-i {input} -fps_mode passthrough -enc_time_base:v 1:1000 -f framemd5 -");
    let output = run_ffmpeg(directory, &arguments);
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let mut frames: Vec<String> = assert_success(output)
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| format!("{} {}", &line[..1], line.rsplit(' ').next().unwrap()))
        .collect();
    frames.sort_by_key(|frame| frame.as_bytes()[0]);
    frames
}

/// Waits for a complete line of standard error with `label`, and returns the text after it.
pub fn wait_for_setting(process: &Process, label: &str) -> String {
    let find_value = || {
        Some(
            process
                .read_stderr()
                .split_once(label)?
                .1
                .split_once('\n')?
                .0
                .trim()
                .to_owned(),
        )
    };
    wait_until(label, TIMEOUT, || find_value().is_some());
    find_value().unwrap()
}

#[test]
fn video_decodes_to_identical_frames_from_every_output() {
    let cluster = Cluster::start(5, 5);
    let directory = &cluster.path(".");
    // At 4 Mbit/s each fragment spans two parts.
    assert_success(run_ffmpeg(
        directory,
        "-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 8 -pix_fmt yuv420p \
         -c:v libx264 -preset veryfast -bf 2 -g 60 -b:v 4M -maxrate 4M -bufsize 4M \
         -x264-params nal-hrd=cbr -c:a aac source.flv",
    ));
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let gateway = cluster.spawn_client("gateway", &["watch", &cluster.channel, "--hls"]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--rtmp", "127.0.0.1:0"]);
    let server = wait_for_setting(&publisher, "Server:");
    let stream_key = wait_for_setting(&publisher, "Stream key:");
    viewer.wait_for_events("play", 1);
    gateway.wait_for_events("play", 1);

    let stream_clip = |key| {
        run_ffmpeg(
            directory,
            &format!("-re -i source.flv -c copy -f flv {server}/{key}"),
        )
    };
    assert!(String::from_utf8_lossy(&stream_clip("wrong").stderr).contains("wrong stream key"));
    let mut late_viewer = std::thread::scope(|scope| {
        scope.spawn(|| assert_success(stream_clip(&stream_key)));
        wait_until("5 s of video", TIMEOUT, || {
            viewer.read_stdout().len() > 2_500_000
        });
        let late_viewer = cluster.spawn_viewer("late", &[]);
        late_viewer.wait_for_events("play", 1);
        late_viewer
    });
    wait_for_setting(&publisher, "encoder disconnected");
    send_signal(publisher.child.id(), Signal::INT);
    gateway.wait_for_state("ended", TIMEOUT);
    let gateway_frames = decode_frames(directory, &wait_for_setting(&gateway, "HLS playlist:"));
    for process in [&mut publisher, &mut viewer, &mut late_viewer] {
        assert_eq!(process.wait_for_exit(), Some(0));
    }

    let expected = decode_frames(directory, "source.flv");
    assert_eq!(gateway_frames, expected);
    assert_eq!(decode_frames(directory, "viewer.out"), expected);
    let late_frames = decode_frames(directory, "late.out -an");
    assert!(
        (60..240).contains(&late_frames.len()),
        "{} frames",
        late_frames.len()
    );
    assert!(expected[..240].ends_with(&late_frames));

    let published = publisher.read_events("published");
    let [first, last] = [&published[0], published.last().unwrap()].map(|event| &event["sequence"]);
    let channel = &cluster.channel;
    for command in [
        format!("fetch {channel} --network network.toml --from {first} --to {last} --output saved"),
        format!("verify saved --channel {channel} --output saved.mp4"),
    ] {
        assert_success(cluster.run(&command.split(' ').collect::<Vec<_>>()));
    }
    assert!(fs::read(cluster.path("saved.mp4")).unwrap() == viewer.read_stdout());
}

#[test]
fn renditions_without_ffmpeg_are_refused_with_the_cause() {
    let cluster = Cluster::start(3, 3);
    let publish_renditions = |heights| {
        let options = "publish --network network.toml --identity identity.key --rtmp 127.0.0.1:0 --stream-key key --renditions";
        let arguments: Vec<&str> = options.split(' ').chain([heights]).collect();
        create_command_in(&cluster.path("."), &arguments)
            .env("PATH", "")
            .output()
            .unwrap()
    };
    assert_failure(publish_renditions("720p,360p"), 1, "needs ffmpeg");
    assert_failure(publish_renditions("hd"), 2, "such as 720p");
}

#[test]
fn the_generated_stream_key_is_random_and_survives_a_restart() {
    let cluster = Cluster::start(3, 3);
    let [first, restarted, other] = ["state-a", "state-a", "state-b"].map(|state_directory| {
        let arguments = [
            "--rtmp",
            "127.0.0.1:0",
            "--state-directory",
            state_directory,
        ];
        wait_for_setting(
            &cluster.spawn_publisher("publisher", &arguments),
            "Stream key:",
        )
    });
    assert_eq!(first.len(), 32);
    assert_eq!(first, restarted);
    assert_ne!(first, other);
}
