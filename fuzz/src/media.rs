//! Short clips from ffmpeg.

use std::process::Command;

use gust_media::transmux::{Tag, TagKind};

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
    let (mut rest, mut tags) = (file.get(9..).unwrap_or_default(), Vec::new());
    // Each tag header follows the four-byte size of the previous tag.
    while let Some([_, _, _, _, header @ ..]) = rest.split_off(..15)
        && let Some(body) =
            rest.split_off(..usize::from(u16::from_be_bytes([header[2], header[3]])))
    {
        let kind = match header[0] {
            8 => TagKind::Audio,
            9 => TagKind::Video,
            _ => continue,
        };
        let timestamp_ms = u32::from_be_bytes([header[7], header[4], header[5], header[6]]);
        tags.push(Tag {
            kind,
            timestamp_ms,
            body: body.to_vec().into(),
        });
    }
    tags
}
