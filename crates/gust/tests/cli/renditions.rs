//! A stream with a transcoded rendition, from ffmpeg to files.

use std::fs;
use std::process::{Command, Stdio};

use crate::harness::*;
use crate::video::{run_ffmpeg, wait_for_setting};

/// Streams 180p at 2 Mbit/s in a loop, with a transcoded 90p. Returns the publisher and the encoder.
pub fn start_renditions(cluster: &Cluster) -> (Process, ChildGuard) {
    assert_success(run_ffmpeg(
        &cluster.path("."),
        "-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 8 -pix_fmt yuv420p \
         -c:v libx264 -preset ultrafast -g 30 -b:v 2M -maxrate 2M -bufsize 1M \
         -x264-params nal-hrd=cbr -c:a aac source.flv",
    ));
    let arguments = "--rtmp 127.0.0.1:0 --stream-key key --renditions 90p";
    let publisher = cluster.spawn_publisher("publisher", &Vec::from_iter(arguments.split(' ')));
    let encoder = Command::new("ffmpeg")
        .current_dir(cluster.path("."))
        .args("-v error -re -stream_loop -1 -i source.flv -c copy -f flv".split(' '))
        .arg(wait_for_setting(&publisher, "Server:") + "/key")
        .stdin(Stdio::null())
        .stderr(Stdio::null())
        .spawn();
    (publisher, ChildGuard(encoder.unwrap()))
}

/// Returns the type and picture size of each track of `file`, after checking that it decodes.
fn describe_tracks(cluster: &Cluster, file: &str) -> Vec<String> {
    let arguments = format!("-xerror -i {file} -f framemd5 -");
    let output = assert_success(run_ffmpeg(&cluster.path("."), &arguments));
    let lines = output.lines();
    lines
        .filter(|line| line.starts_with("#media_type") || line.starts_with("#dimensions"))
        .map(|line| line.rsplit(' ').next().unwrap().into())
        .collect()
}

#[test]
fn every_rendition_is_saved_and_a_file_keeps_one() {
    let cluster = Cluster::start(3, 3);
    let viewer = cluster.spawn_viewer("viewer", &[]);
    let (mut publisher, encoder) = start_renditions(&cluster);
    // A transcoder that starts late joins the manifest at a later keyframe.
    let mut sequences = Vec::new();
    wait_until("three segments with renditions", TIMEOUT, || {
        let plays = viewer.read_events("play");
        let recent = (plays.iter().rev()).take_while(|play| play["rendition"].is_string());
        sequences = recent.map(|play| play["sequence"].to_string()).collect();
        sequences.dedup();
        sequences.len() > 3
    });
    drop(encoder);
    send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let plays = viewer.read_events("play");
    let mut names = plays.iter().filter_map(|play| play["rendition"].as_str());
    assert!(names.all(|name| name == "180p"));

    let run_line = |line: String| cluster.run(&Vec::from_iter(line.split(' ')));
    let (channel, first, last) = (&cluster.channel, &sequences[3], &sequences[1]);
    assert_success(run_line(format!(
        "fetch {channel} --network network.toml --from {first} --to {last} --output saved"
    )));
    let extract_rendition = |name| {
        let _ = fs::remove_file(cluster.path("saved.mp4"));
        run_line(format!(
            "verify saved --channel {channel} --rendition {name} --output saved.mp4"
        ))
    };
    for (name, expected) in [
        ("highest", &["video", "320x180", "audio"][..]),
        ("90P", &["video", "160x90", "audio"]),
        ("audio", &["audio"]),
    ] {
        assert_success(extract_rendition(name));
        assert_eq!(describe_tracks(&cluster, "saved.mp4"), expected);
    }
    assert_failure(extract_rendition("4k"), 2, "180p, 90p, audio");
}
