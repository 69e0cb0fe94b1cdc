//! Test clips, and ffmpeg as the reference decoder.

use std::io::Write;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use gust_media::transmux::{MediaChunk, Tag, TagKind, Transmuxer};
use gust_media::{OutputAssembler, PlayedPart};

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
            "-f lavfi -i testsrc2=s=160x90:r=30 -f lavfi -i sine=r=44100 -t 4 -pix_fmt yuv420p \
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
    let options = "-autoscale 0 -fps_mode passthrough -enc_time_base:v 1:1000 -f framemd5 -";
    let output = run_ffmpeg(&format!("{input_options} {options}"), stdin);
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let listing = String::from_utf8(output.stdout).unwrap();
    let has_video = listing.contains("#media_type 0: video");
    let mut frames = Frames::default();
    for line in listing.lines().filter(|line| !line.starts_with('#')) {
        let is_video = has_video && line.starts_with('0');
        let track = if is_video {
            &mut frames.video
        } else {
            &mut frames.audio
        };
        track.push(line.rsplit(' ').next().unwrap().to_owned());
    }
    frames
}

pub fn read_tags(file: &Bytes) -> Vec<Tag> {
    let mut rest = file.slice(13..);
    let mut tags = Vec::new();
    while !rest.is_empty() {
        let (tag_type, length) = (rest.get_u8(), rest.get_uint(3) as usize);
        let timestamp_ms = rest.get_u32().rotate_right(8);
        rest.advance(3);
        let body = rest.split_to(length);
        rest.advance(4);
        let kind = match tag_type {
            8 => TagKind::Audio,
            9 => TagKind::Video,
            _ => continue,
        };
        tags.push(Tag {
            kind,
            timestamp_ms,
            body,
        });
    }
    tags
}

pub fn transmux_tags(tags: Vec<Tag>) -> Vec<MediaChunk> {
    let mut transmuxer = Transmuxer::new(FRAGMENT_DURATION);
    for tag in tags {
        transmuxer.push_tag(tag, Instant::now()).unwrap();
    }
    transmuxer.flush().unwrap();
    std::iter::from_fn(|| transmuxer.poll_chunk()).collect()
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
