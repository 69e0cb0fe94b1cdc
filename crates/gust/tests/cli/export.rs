//! `gust export`, checked by ffmpeg, c2pa-python and `gust verify`.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;

use crate::harness::*;
use crate::recordings::read_parts;
use crate::video::{decode_frames, run_ffmpeg, wait_for_setting};

/// Broadcasts one clip for each entry of `options`, from consecutive encoders, into `recording`.
/// The clips are `0.flv`, `1.flv` and so on, and a viewer's file is `viewer.out`.
fn record_broadcast(cluster: &Cluster, options: &[&str]) {
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher(
        "publisher",
        &["--rtmp", "127.0.0.1:0", "--stream-key", "key"],
    );
    let server = wait_for_setting(&publisher, "Server:");
    viewer.wait_for_events("play", 1);
    for (index, options) in options.iter().enumerate() {
        for arguments in [
            format!(
                "-f lavfi -i testsrc2=s=320x180:r=30:d=2 -f lavfi -i sine=r=48000:d=2 -pix_fmt yuv420p -c:v libx264 -g 30 -qp 1 -c:a aac {options} {index}.flv"
            ),
            format!("-re -i {index}.flv -c copy -f flv {server}/key"),
        ] {
            assert_success(run_ffmpeg(&cluster.path("."), &arguments));
        }
    }
    wait_until("the last encoder's end", TIMEOUT, || {
        publisher
            .read_stderr()
            .matches("encoder disconnected")
            .count()
            == options.len()
    });
    send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(
        [publisher.wait_for_exit(), viewer.wait_for_exit()],
        [Some(0); 2]
    );
    let published = publisher.read_events("published");
    let [first, last] =
        [&published[0], published.last().unwrap()].map(|event| event["sequence"].as_u64().unwrap());
    assert_success(run_fetch(cluster, &cluster.channel, &(first..=last), &[]));
}

fn run_with_channel(cluster: &Cluster, command: &str) -> Output {
    let command = format!("{command} --channel {}", cluster.channel);
    cluster.run(&command.split(' ').collect::<Vec<_>>())
}

fn run_c2pa_tool(cluster: &Cluster, arguments: &[&str]) -> String {
    let mut command = Command::new("python3");
    command
        .current_dir(cluster.path("."))
        .args(["-c", include_str!("c2pa_tool.py")])
        .args(arguments);
    assert_success(
        command
            .output()
            .expect("this test needs python3 with c2pa-python; see scripts/test"),
    )
}

/// Returns c2pa-python's validation state and failure codes, and the Gust assertion.
fn validate_credentials(cluster: &Cluster, file: &str) -> (String, Value) {
    let store: Value = serde_json::from_str(&run_c2pa_tool(cluster, &["validate", file])).unwrap();
    let codes = store["validation_status"]
        .as_array()
        .unwrap()
        .iter()
        .map(|status| &status["code"]);
    let verdict: Vec<&str> = [&store["validation_state"]]
        .into_iter()
        .chain(codes)
        .map(|value| value.as_str().unwrap())
        .collect();
    let assertions = &store["manifests"][store["active_manifest"].as_str().unwrap()]["assertions"];
    let mut assertions = assertions.as_array().unwrap().iter();
    let assertion = assertions.find(|assertion| assertion["label"] == "org.gust.recording");
    (verdict.join(" "), assertion.unwrap()["data"].clone())
}

fn find_bytes(file: &[u8], pattern: &[u8]) -> usize {
    file.windows(pattern.len())
        .rposition(|window| window == pattern)
        .unwrap()
}

#[test]
fn c2pa_python_and_gust_agree_on_exported_and_altered_clips() {
    const VALID: &str = "Valid signingCredential.untrusted";
    let cluster = &Cluster::start(3, 3);
    record_broadcast(cluster, &[""]);
    for (option, exporter, expected) in [
        ("", "other", "someone other"),
        (" --identity identity.key", "streamer", "by the streamer"),
    ] {
        assert_success(run_with_channel(
            cluster,
            &format!("export recording --output clip.mp4{option}"),
        ));
        let (verdict, assertion) = validate_credentials(cluster, "clip.mp4");
        assert_eq!(verdict, VALID);
        assert_eq!(
            [&assertion["channel"], &assertion["exported_by"]],
            [&cluster.channel[..], exporter]
        );
        assert_failure(run_with_channel(cluster, "verify clip.mp4"), 0, expected);
    }
    let directory = &cluster.path(".");
    assert_eq!(
        decode_frames(directory, "clip.mp4"),
        decode_frames(directory, "0.flv")
    );
    let (clip, (_, mut assertion)) = (
        fs::read(cluster.path("clip.mp4")).unwrap(),
        validate_credentials(cluster, "clip.mp4"),
    );

    // Only the certificate can show that the streamer exported a file.
    run_c2pa_tool(
        cluster,
        &["sign", "clip.mp4", "claimed.mp4", &assertion.to_string()],
    );
    assert_failure(
        run_with_channel(cluster, "verify claimed.mp4"),
        3,
        "exporter",
    );
    assertion["exported_by"] = "other".into();
    run_c2pa_tool(
        cluster,
        &["sign", "clip.mp4", "resigned.mp4", &assertion.to_string()],
    );
    assert_failure(
        run_with_channel(cluster, "verify resigned.mp4"),
        0,
        "someone other",
    );

    // A media byte, a sample duration, and a byte of the signed chain.
    for offset in [
        clip.len() / 2,
        find_bytes(&clip, b"stts") + 19,
        clip.len() - 1,
    ] {
        let mut altered = clip.clone();
        altered[offset] ^= 1;
        fs::write(cluster.path("altered.mp4"), altered).unwrap();
        assert!(
            validate_credentials(cluster, "altered.mp4")
                .0
                .starts_with("Invalid")
        );
        let fresh = &format!("fresh-{offset}.mp4");
        run_c2pa_tool(
            cluster,
            &["sign", "altered.mp4", fresh, &assertion.to_string()],
        );
        assert_eq!(validate_credentials(cluster, fresh).0, VALID);
        for file in ["altered.mp4", fresh] {
            assert_failure(run_with_channel(cluster, &format!("verify {file}")), 3, "");
        }
    }

    let mut retitled = clip.clone();
    retitled[find_bytes(&clip, b"Broadcast of")] = b'b';
    fs::write(cluster.path("retitled.mp4"), retitled).unwrap();
    assert_failure(
        run_with_channel(cluster, "verify retitled.mp4"),
        3,
        "credentials are invalid",
    );
    assert_success(run_ffmpeg(directory, "-i clip.mp4 -c copy remuxed.mp4"));
    assert_failure(
        run_with_channel(cluster, "verify remuxed.mp4"),
        3,
        "no Gust signatures",
    );
    let other = assert_success(cluster.run(&["key", "generate", "--output", "other.key"]));
    assert_failure(
        cluster.run(&["verify", "clip.mp4", "--channel", other.trim()]),
        3,
        "",
    );
    assert_failure(
        run_with_channel(
            cluster,
            "export recording --output x.mp4 --identity other.key",
        ),
        2,
        "not the key of",
    );
}

#[test]
fn every_file_holds_a_track_that_starts_late_and_changes_format() {
    let cluster = &Cluster::start(3, 3);
    record_broadcast(cluster, &["-an", "", "-s 160x90 -ar 44100 -ac 2"]);
    for command in [
        "export recording --output clip.mp4",
        "verify recording --output a.mp4",
        "verify clip.mp4 --output b.mp4",
    ] {
        assert_success(run_with_channel(cluster, command));
    }
    let directory = &cluster.path(".");
    let expected = ["0.flv -an", "1.flv -an", "2.flv -an"]
        .map(|input| decode_frames(directory, input))
        .concat();
    for file in ["clip.mp4", "a.mp4", "b.mp4", "viewer.out"] {
        assert_eq!(
            decode_frames(directory, &format!("{file} -an -autoscale 0")),
            expected,
            "{file}"
        );
        // 95 frames at 48 kHz and 88 at 44.1 kHz. The resampler may add one when it drains.
        let audio_frame_count = decode_frames(directory, &format!("{file} -vn")).len();
        assert!(
            (183..=184).contains(&audio_frame_count),
            "{file}: {audio_frame_count}"
        );
    }
}

#[test]
fn clip_of_a_killed_publisher_verifies_after_a_revocation() {
    let cluster = &Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher(
        "publisher",
        &[
            "--rtmp",
            "127.0.0.1:0",
            "--stream-key",
            "key",
            "--record",
            "recording",
        ],
    );
    let server = wait_for_setting(&publisher, "Server:");
    let arguments = format!(
        "-re -f lavfi -i testsrc2=s=320x180:r=30:d=6 -pix_fmt yuv420p -c:v libx264 -tune zerolatency -f flv {server}/key"
    );
    assert_success(run_ffmpeg(&cluster.path("."), &arguments));
    let vouched_sequence = publisher.wait_for_events("saved", 4)["sequence"]
        .as_u64()
        .unwrap();
    let next_sequence = publisher.wait_for_events("published", 1)["sequence"]
        .as_u64()
        .unwrap()
        + 1;
    wait_until("a recorded part that follows the vouch", TIMEOUT, || {
        (read_parts(cluster).iter()).any(|(part, _)| part.header.position.sequence >= next_sequence)
    });
    publisher.child.kill().unwrap();
    publisher.wait_for_exit();
    let parts = read_parts(cluster);
    let (_, length) = (parts.iter())
        .find(|(part, _)| part.header.position.sequence > vouched_sequence)
        .unwrap();
    // A vouch precedes the next segment's first part, or after a slow save follows it.
    let bytes = fs::read(cluster.path("recording")).unwrap();
    let start = gust_viewer::fetch::RECORDING_MAGIC.len() + 1;
    let [kept_parts, statements] = [
        select_entries(&bytes[start..*length], PART_TAG),
        select_entries(&bytes[start..], STATEMENT_TAG),
    ];
    let early = [
        &bytes[..*length],
        &select_entries(&bytes[*length..], STATEMENT_TAG),
    ]
    .concat();
    let late = [&bytes[..start], &kept_parts, &statements].concat();
    let cases = [
        ("early", &early, ""),
        ("late", &late, ""),
        ("cut", &late, " --from 0"),
    ];
    let exports = cases.map(|(name, recording, options)| {
        fs::write(cluster.path("recording"), recording).unwrap();
        let command = format!("export recording --output {name}.mp4{options}");
        (name, run_with_channel(cluster, &command))
    });
    assert_success(cluster.run(REVOKE));
    for (name, export) in exports {
        let command = format!("verify {name}.mp4 --network network.toml");
        assert_success(run_with_channel(cluster, &command));
        // Relays keep the vouches for only two hours, so the clip needs its own.
        let mut file = fs::File::open(cluster.path(&format!("{name}.mp4"))).unwrap();
        let clip = gust_media::clip::verify_clip(&mut file, cluster.channel.parse().unwrap());
        let mut contents = clip.unwrap().contents;
        contents.floor = contents.segments.last().unwrap().serial + 1;
        assert_eq!(contents.check_trust(), Ok(()), "{name}");
        let expected = match name {
            "cut" => format!("to {vouched_sequence}\n"),
            _ => "is left out".into(),
        };
        assert_failure(export, 0, &expected);
    }
}

const PART_TAG: u8 = 0;
const STATEMENT_TAG: u8 = 3;

/// Returns the whole entries of a recording's `bytes` that have `tag`.
fn select_entries(mut bytes: &[u8], tag: u8) -> Vec<u8> {
    let entries = std::iter::from_fn(|| {
        let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        bytes.split_off(..4 + length)
    });
    Vec::from_iter(entries.filter(|entry| entry[4] == tag)).concat()
}

#[test]
fn a_cut_clip_verifies_and_has_the_frames_from_the_preceding_keyframe_on() {
    let cluster = &Cluster::start(3, 3);
    record_broadcast(cluster, &["-g 45", "-g 45 -vf hflip"]);
    let list_pictures = |file: &str| {
        let mut frames = decode_frames(&cluster.path("."), file);
        frames.retain(|frame| frame.starts_with('0'));
        frames
    };
    let whole = [list_pictures("0.flv"), list_pictures("1.flv")].concat();
    let mut reader = gust_viewer::fetch::RecordingReader::new(
        fs::File::open(cluster.path("recording")).unwrap(),
        cluster.channel.parse().unwrap(),
    )
    .unwrap();
    let parts = std::iter::from_fn(|| reader.read_part().unwrap());
    let last_media = parts
        .filter(|part| !part.payload.is_empty())
        .last()
        .unwrap();
    let sequence = last_media.header.position.sequence;
    let command = format!("export recording --output clip.mp4 --from {sequence} --to -0s");
    assert_success(run_with_channel(cluster, &command));
    assert_success(run_with_channel(cluster, "verify clip.mp4"));
    let pictures = list_pictures("clip.mp4");
    assert!(
        [15, 60, 75, 120].contains(&pictures.len()),
        "{}",
        pictures.len()
    );
    assert!(whole.ends_with(&pictures));
    let command = "export recording --output late.mp4 --from 1:00:00";
    assert_failure(run_with_channel(cluster, command), 2, "has nothing from");
    assert!(!cluster.path("late.mp4").exists());
}
