//! Short clips from ffmpeg.

use std::process::Command;
use std::time::{Duration, Instant};

use gust_media::transmux::{Tag, Transmuxer};

/// Returns 0.3 s of H.264 with B-frames, and AAC, in the container that `options` select.
pub fn encode_clip(options: &str) -> Vec<u8> {
    let arguments = format!(
        "-v error -f lavfi -i color=s=16x16:r=20 -f lavfi -i anullsrc=r=16000 -t 0.3 \
         -c:v libx264 -bf 1 -g 3 -bsf:v filter_units=remove_types=6 -c:a aac {options} -"
    );
    let output = Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .output()
        .expect("the media targets need ffmpeg on PATH");
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// Returns the audio and video tags of an FLV file, up to the first truncated tag.
pub fn read_tags(file: &[u8]) -> Vec<Tag> {
    let mut rest = file.get(13..).unwrap_or_default().to_vec().into();
    std::iter::from_fn(|| Tag::take_from(&mut rest)).collect()
}

/// Returns `tags` as a fragmented MP4 file.
pub fn transmux_tags(tags: Vec<Tag>) -> Vec<u8> {
    let mut transmuxer = Transmuxer::new(Duration::from_millis(100));
    for tag in tags {
        transmuxer.push_tag(tag, Instant::now()).unwrap();
    }
    transmuxer.flush();
    let chunks: Vec<_> = std::iter::from_fn(|| transmuxer.poll_chunk()).collect();
    let fragments = chunks.iter().flat_map(|chunk| &chunk.data);
    chunks[0].init.iter().chain(fragments).copied().collect()
}
