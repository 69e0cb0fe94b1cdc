//! Signed streams whose tracks and formats change, written to a file and to a pipe.
//!
//! Each `ftyp` box in the input starts a codec init, and each `moof` box a part.
#![no_main]

use bytes::Bytes;
use gust_fuzz::media::{encode_clip, read_tags, transmux_tags};
use gust_media::{OutputAssembler, OutputWriter, PlayedPart};

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    let mut writer = OutputWriter::new(tempfile::tempfile().unwrap());
    let mut pipe = OutputAssembler::with_placeholder();
    let mut init = None;
    for bytes in split_boxes(input) {
        if bytes[4..].starts_with(b"ftyp") {
            init = Some(bytes);
            continue;
        }
        let part = PlayedPart {
            payload: bytes,
            is_keyframe: init.is_some(),
            is_discontinuity: init.is_some(),
            needs_init: true,
            init: init.take(),
            ..PlayedPart::default()
        };
        pipe.push_part(part.clone());
        writer.write_part(part).unwrap();
    }
    writer.finish_output().is_ok()
}

fn split_boxes(input: &[u8]) -> Vec<Bytes> {
    let mut offsets: Vec<usize> = Vec::new();
    for (offset, header) in input.windows(8).enumerate() {
        if header.ends_with(b"ftyp") || header.ends_with(b"moof") {
            offsets.push(offset);
        }
    }
    offsets.push(input.len());
    let ranges = offsets.windows(2).map(|pair| pair[0]..pair[1]);
    (ranges.filter(|range| range.len() >= 8))
        .map(|range| Bytes::copy_from_slice(&input[range]))
        .collect()
}

/// The audio format changes, the picture size changes, and each track starts late.
fn create_seeds() -> [Vec<u8>; 4] {
    let create_stream = |options| transmux_tags(read_tags(&encode_clip(options)));
    [
        ["-f flv", "-ar 22050 -ac 1 -f flv"],
        ["-f flv", "-s 32x16 -f flv"],
        ["-vn -f flv", "-f flv"],
        ["-an -f flv", "-f flv"],
    ]
    .map(|options| options.map(create_stream).concat())
}
