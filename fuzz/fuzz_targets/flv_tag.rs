//! FLV files. Whatever the transmuxer emits must reassemble.
#![no_main]

use std::time::{Duration, Instant};

use gust_fuzz::media::{encode_clip, read_tags};
use gust_media::transmux::Transmuxer;
use gust_media::{FragmentAssembler, PlayedPart};

gust_fuzz::define_target!(
    ["-f flv", "-an -f flv", "-vn -f flv"].map(encode_clip),
    check_input
);

fn check_input(input: &[u8]) -> bool {
    let mut transmuxer = Transmuxer::new(Duration::from_millis(50));
    let result = read_tags(input)
        .into_iter()
        .try_for_each(|tag| transmuxer.push_tag(tag, Instant::now()));
    transmuxer.flush();
    let mut assembler = FragmentAssembler::default();
    while let Some(chunk) = transmuxer.poll_chunk() {
        // The init of several video tracks is a manifest, and their media is not in `data`.
        if !chunk.renditions.is_empty() {
            continue;
        }
        let part = PlayedPart {
            payload: chunk.data,
            is_keyframe: chunk.is_keyframe,
            init: Some(chunk.init),
            ..PlayedPart::default()
        };
        assert!(assembler.push_part(part).unwrap().len() <= 1);
    }
    result.is_ok()
}
