//! Test clips, and ffmpeg as the reference decoder.

use std::io::Write;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_media::transmux::{MediaChunk, Tag, Transmuxer};
use gust_media::{OutputAssembler, OutputWriter, PlayedPart};

pub const FRAGMENT_DURATION: Duration = Duration::from_millis(200);
/// Far below the protocol's 64 KiB, so that the small test fragments span several parts.
const PART_SIZE: usize = 2048;

/// Hashes of the decoded frames of each track.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Frames {
    pub video: Vec<String>,
    pub audio: Vec<String>,
}

pub fn run_ffmpeg(arguments: &str, input: &[u8]) -> Output {
    let mut child = Command::new("ffmpeg")
        .args(["-v", "error"])
        .args(arguments.split_whitespace())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .expect("these tests need ffmpeg on PATH");
    let mut stdin = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    })
}

/// Returns an FLV file: by default 4 s of H.264 with B-frames and 1 s keyframes, and AAC.
pub fn encode_clip(options: &str) -> Bytes {
    let output = run_ffmpeg(
        &format!(
            "-f lavfi -i testsrc2=s=160x90:r=30:d=70 -f lavfi -i sine=r=44100:d=70 -t 4 -pix_fmt yuv420p \
             -c:v libx264 -preset veryfast -bf 2 -g 30 -sc_threshold 0 -c:a aac {options} -f flv -"
        ),
        &[],
    );
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout.into()
}

/// Decodes from a pipe, as `gust watch | mpv -` does.
pub fn decode_frames(file: &[u8]) -> Frames {
    decode_input("-i -", file)
}

pub fn decode_input(input_options: &str, stdin: &[u8]) -> Frames {
    let [video, audio] = decode_timed_frames(input_options, stdin)
        .map(|frames| frames.into_iter().map(|(_, hash)| hash).collect());
    Frames { video, audio }
}

/// Returns the presentation time in milliseconds and the hash of each video and audio frame.
pub fn decode_timed_frames(input_options: &str, stdin: &[u8]) -> [Vec<(i64, String)>; 2] {
    let options = "-copyts -autoscale 0 -fps_mode passthrough -enc_time_base 1:1000 -f framemd5 -";
    let output = run_ffmpeg(&format!("{input_options} {options}"), stdin);
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let listing = String::from_utf8(output.stdout).unwrap();
    let has_video = listing.contains("#media_type 0: video");
    let mut tracks = [Vec::new(), Vec::new()];
    for line in listing.lines().filter(|line| !line.starts_with('#')) {
        let fields: Vec<&str> = line.split(',').map(str::trim).collect();
        let is_audio = !has_video || fields[0] == "1";
        tracks[usize::from(is_audio)].push((fields[2].parse().unwrap(), fields[5].to_owned()));
    }
    tracks
}

pub fn save_file(content: &[u8]) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    file
}

/// Returns one line for each of the ffprobe `entries` of the video in `file`, without consecutive repeats.
pub fn probe_video(file: &[u8], entries: &str) -> Vec<String> {
    let file = save_file(file);
    let output = Command::new("ffprobe")
        .args("-v error -select_streams v -of csv=p=0 -show_entries".split(' '))
        .arg(entries)
        .arg(file.path())
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let listing = String::from_utf8(output.stdout).unwrap();
    let mut lines = Vec::from_iter(
        listing
            .lines()
            .map(|line| line.trim_matches(',').to_owned()),
    );
    lines.retain(|line| !line.is_empty());
    lines.dedup();
    lines
}

/// Returns the body of the first box of type `kind`, at any depth.
pub fn find_box<'a>(file: &'a [u8], kind: &[u8]) -> Option<&'a [u8]> {
    let offset = file.windows(4).position(|window| window == kind)?;
    let size = u32::from_be_bytes(*file[offset - 4..].first_chunk()?);
    file.get(offset + 4..offset - 4 + size as usize)
}

/// Returns the tags of `streams` on one connection, each `interval_ms` after the one before.
pub fn join_streams(streams: impl IntoIterator<Item = Vec<Tag>>, interval_ms: u32) -> Vec<Tag> {
    let shift_stream = |(index, tags): (u32, Vec<Tag>)| {
        tags.into_iter().map(move |tag| Tag {
            timestamp_ms: tag.timestamp_ms + index * interval_ms,
            ..tag
        })
    };
    (0..).zip(streams).flat_map(shift_stream).collect()
}

pub fn read_tags(file: &Bytes) -> Vec<Tag> {
    let mut rest = file.slice(13..);
    std::iter::from_fn(|| Tag::take_from(&mut rest)).collect()
}

pub fn transmux_tags(tags: Vec<Tag>) -> Vec<MediaChunk> {
    transmux_with_warnings(tags).0
}

/// Returns the chunks, and the warnings as lines of text.
pub fn transmux_with_warnings(tags: Vec<Tag>) -> (Vec<MediaChunk>, String) {
    let (mut transmuxer, now) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    for tag in tags {
        transmuxer.push_tag(tag, now).unwrap();
    }
    transmuxer.flush();
    let warnings = std::iter::from_fn(|| transmuxer.poll_warning());
    let warnings = warnings.map(|warning| format!("{warning}\n")).collect();
    (
        std::iter::from_fn(|| transmuxer.poll_chunk()).collect(),
        warnings,
    )
}

/// Writes `parts` to a regular file. Returns its content, and the writer's verdict.
pub fn write_file(parts: &[PlayedPart]) -> (Vec<u8>, Result<(), String>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = OutputWriter::new(file.reopen().unwrap());
    for part in parts {
        writer.write_part(part.clone()).unwrap();
    }
    let result = writer.finish_output().map_err(|error| error.to_string());
    (std::fs::read(file.path()).unwrap(), result)
}

pub fn split_into_parts(chunks: &[MediaChunk]) -> Vec<PlayedPart> {
    let parts = chunks.iter().flat_map(|chunk| {
        chunk
            .data
            .chunks(PART_SIZE)
            .enumerate()
            .map(|(index, payload)| {
                let is_keyframe = chunk.is_keyframe && index == 0;
                let init = is_keyframe.then(|| chunk.init.clone());
                PlayedPart {
                    payload: chunk.data.slice_ref(payload),
                    is_keyframe,
                    is_discontinuity: chunk.is_discontinuity && index == 0,
                    needs_init: true,
                    init,
                    ..PlayedPart::default()
                }
            })
    });
    parts.collect()
}

pub fn write_parts(assembler: &mut OutputAssembler, parts: &[PlayedPart]) -> Vec<u8> {
    parts
        .iter()
        .flat_map(|part| assembler.push_part(part.clone()))
        .flatten()
        .collect()
}

pub fn decode_chunks(chunks: &[MediaChunk]) -> Frames {
    decode_frames(&write_parts(
        &mut OutputAssembler::default(),
        &split_into_parts(chunks),
    ))
}
